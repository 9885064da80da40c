use sodalis_sketch::Attributes;

use super::*;

const EPOCHS_PER_DAY: u64 = 1440;
/// The first epoch of 2027-01-15.
const FIRST_EPOCH: u64 = 20_833 * EPOCHS_PER_DAY;

/// `11.0.0.1` is in every epoch, and `11.0.0.200` in every tenth.
fn create_source(epoch: u64) -> Source {
    let hosts = ["11.0.0.1/32", "11.0.0.200/32"].map(|text| text.parse().unwrap());
    let source = Source::new("11.0.0.0/24".parse().unwrap(), 3, Attributes::default());
    source.with_hosts(hosts.into_iter().take(1 + usize::from(epoch.is_multiple_of(10))))
}

#[test]
fn restart_repeats_only_retained_epochs_and_keeps_the_missing_periods() {
    let directory = tempfile::TempDir::new().unwrap();
    let (store, first) = (open_with_retention(&directory, 20 * 60), Epoch(FIRST_EPOCH));
    (0..3).chain(5..50).for_each(|offset| index_sources(&store, first + offset, &[]));
    drop(store);
    let store = open_with_retention(&directory, 20 * 60);
    assert!(store.addresses.get_next_epoch() >= first + 30);
    let history = store.addresses.read_history("11.0.0.1/32".parse().unwrap()).unwrap();
    let get_start_time = |epoch: Epoch| Timestamp::from_second(60 * epoch.0 as i64).unwrap();
    let is_excluded =
        |offset| history.excludes_epoch(first + offset, get_start_time(first + offset));
    assert_eq!([2, 3, 4, 5].map(is_excluded), [true, false, false, true]);
}

#[test]
fn counts_are_exact_across_flushes_restarts_and_retention() {
    let directory = tempfile::TempDir::new().unwrap();
    let add_epochs_until = |end_offset| {
        let store = open_with_retention(&directory, 2 * 86_400);
        for epoch in store.addresses.get_next_epoch().0.max(FIRST_EPOCH)..FIRST_EPOCH + end_offset {
            index_sources(&store, Epoch(epoch), &[create_source(epoch)]);
        }
        store.addresses
    };
    drop(add_epochs_until(EPOCHS_PER_DAY + 500));
    let index = add_epochs_until(3 * EPOCHS_PER_DAY + 400);
    let read_history = |text: &str| index.read_history(text.parse().unwrap()).unwrap();
    let list_counts = |text| {
        Vec::from_iter(read_history(text).days.iter().map(|day| day.releases.counts.epoch_count))
    };
    for text in ["11.0.0.1/32", "11.0.0.0/24", "11.0.0.0/8"] {
        assert_eq!(list_counts(text), [1440, 1440, 400], "prefix={text}");
    }
    assert_eq!(list_counts("11.0.0.128/25"), [144, 144, 40]);

    let total = read_history("11.0.0.200/32").total.unwrap();
    assert_eq!(total.first_seen.to_string(), "2027-01-16T00:00:00Z");
    assert_eq!(total.last_seen.to_string(), "2027-01-18T06:31:00Z");
    let neighbor = read_history("11.0.0.0/32");
    assert!(neighbor.total.is_none() && neighbor.enclosing_source.is_some());
    assert_eq!((neighbor.host_count, neighbor.neighbor_count), (0, 2));
    assert!(read_history("11.0.1.1/32").enclosing_source.is_none());
}

fn open_with_retention(directory: &TempDir, retention_seconds: u64) -> Store {
    let disk = Arc::new(SystemDisk::open_directory(directory.path()).unwrap());
    let store = Store::new(
        disk,
        Timing { epoch_seconds: 60, ..Timing::default() },
        Duration::from_secs(retention_seconds),
    );
    store.load_position().unwrap();
    store
}

fn index_sources(store: &Store, epoch: Epoch, sources: &[Source]) {
    let update = EpochUpdate { expected_epoch: Epoch(0), ..create_epoch_update(epoch, sources) };
    store.index_epoch(0, &update).unwrap();
}

#[test]
fn stored_rows_of_both_families_are_found_at_every_block_boundary() {
    let directory = TempDir::new().unwrap();
    let store = open_with_retention(&directory, 240);
    let create_source = |(prefix, host): (String, String)| {
        Source::new(prefix.parse().unwrap(), 3, Attributes::default())
            .with_hosts([host.parse().unwrap()])
    };
    let ipv4 = (0..1100).map(|index| format!("11.{}.{}", index / 256, index % 256));
    let ipv4 = ipv4.map(|start| (format!("{start}.0/24"), format!("{start}.255/32")));
    let ipv6 = (0..1100)
        .map(|index| (format!("2a00:1:{index:x}::/48"), format!("2a00:1:{index:x}:ffff::/64")));
    let sources = Vec::from_iter(ipv4.chain(ipv6).map(create_source));
    index_sources(&store, Epoch(FIRST_EPOCH), &sources);
    index_sources(&store, Epoch(FIRST_EPOCH + 1), &[]);
    for source in &sources {
        let history = store.addresses.read_history(source.hosts[0]).unwrap();
        assert_eq!(history.enclosing_source.unwrap().prefix, source.prefix);
        assert_eq!((history.host_count, history.neighbor_count), (1, 0), "{}", source.prefix);
    }
    for range in ["11.0.0.0/8", "2a00::/16"] {
        assert_eq!(store.addresses.read_history(range.parse().unwrap()).unwrap().host_count, 1100);
    }
}

#[test]
fn hosts_of_many_ranges_are_listed_once_across_blocks_and_segments() {
    let directory = TempDir::new().unwrap();
    let store = open_with_retention(&directory, 240);
    let create_prefix = |index: u32, length| {
        ipnet::IpNet::new_assert(std::net::Ipv4Addr::from_bits((11 << 24) + index).into(), length)
    };
    let create_source = |index: u32| {
        let hosts = [1, 200].map(|octet| create_prefix(256 * index + octet, 32));
        Source::new(create_prefix(256 * index, 24), 3, Attributes::default()).with_hosts(hosts)
    };
    for (offset, source_count) in [(0, 2000), (1, 1500), (2, 10)] {
        let sources = Vec::from_iter((0..source_count).map(create_source));
        index_sources(&store, Epoch(FIRST_EPOCH + offset), &sources);
    }
    // The lower half of every third /24.
    let ranges = Vec::from_iter((0..700).map(|index| create_prefix(768 * index, 25)));
    for (offset, expected_count) in [(0, 667), (1, 500), (2, 4), (3, 0)] {
        let hosts = store.addresses.list_hosts(&ranges, Epoch(FIRST_EPOCH + offset)).unwrap().hosts;
        let expected = (0..expected_count).map(|index| create_prefix(768 * index + 1, 32));
        assert!(hosts.iter().map(|host| host.prefix).eq(expected), "offset={offset}");
        assert!(
            hosts.first().is_none_or(|it| u64::from(it.releases.counts.epoch_count) == 3 - offset)
        );
    }
}
