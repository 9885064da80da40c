//! The totals against sums over the results.

use std::time::Instant;

use sodalis_blocklist::Asn;
use sodalis_sketch::{Attributes, Flood, Kind, Port, Protocol, Service, Vector};

use super::*;

const EPOCHS_PER_HOUR: u64 = 360;
/// The first of a UTC day.
const FIRST_EPOCH: u64 = 20_800 * 24 * EPOCHS_PER_HOUR;

fn open_store(directory: &TempDir) -> Store {
    let disk = Arc::new(SystemDisk::open_directory(directory.path()).unwrap());
    let store = Store::new(disk, Timing::default(), Duration::from_secs(7 * 86_400));
    store.load_position().unwrap();
    store
}

fn get_time(epoch: u64) -> Timestamp {
    Timestamp::from_second(10 * epoch as i64).unwrap()
}

fn get_port(number: u16) -> Port {
    Port { protocol: Protocol::Udp, number }
}

fn create_sources(count: u64, attributes: Attributes) -> Vec<Source> {
    let get_prefix = |index| ipnet::IpNet::new_assert([11, 0, index as u8, 0].into(), 24);
    (0..count).map(|index| Source::new(get_prefix(index), 3, attributes)).collect()
}

/// Adds `epoch`, unless the store has it.
fn add_epoch(store: &Store, epoch: u64, sources: &[Source], activity: &Activity) {
    let mut update = create_epoch_update(Epoch(epoch), sources);
    update.expected_epoch = Epoch(0);
    if let EpochFindings::Published { activity: field, .. } = &mut update.findings {
        *field = activity;
    }
    store.index_epoch(0, &update).unwrap();
}

#[test]
fn series_and_rankings_equal_the_sums_over_the_results_across_restarts() {
    let directory = TempDir::new().unwrap();
    let mut store = open_store(&directory);
    // Three days, without the hours 30 to 39. The ports fill several blocks.
    let epochs = (FIRST_EPOCH..FIRST_EPOCH + 72 * EPOCHS_PER_HOUR).step_by(97);
    let epochs = Vec::from_iter(epochs.filter(|it| (it - FIRST_EPOCH) / EPOCHS_PER_HOUR / 10 != 3));
    let list_ports = |epoch: u64| (0..900).filter(move |port| (epoch + port) % (port + 2) < 300);
    let attributes = (Attributes::default().with_kind(Kind::Scan))
        .with_services([Service::Telnet].into_iter().collect());
    for index in 0..epochs.len() {
        if index % 50 == 49 {
            drop(store);
            store = open_store(&directory);
        }
        for &epoch in &epochs[index.saturating_sub(10)..=index] {
            let activity = Activity {
                probed_ports: list_ports(epoch).map(|port| get_port(port as u16)).collect(),
                floods: vec![Flood { vector: Vector::Ntp, min_packets_per_second: epoch % 1000 }],
                ..Activity::default()
            };
            add_epoch(&store, epoch, &create_sources(epoch % 7, attributes), &activity);
        }
    }
    let now = get_time(*epochs.last().unwrap());
    let list_epochs = |times: std::ops::Range<Timestamp>| {
        Vec::from_iter(epochs.iter().copied().filter(|&epoch| times.contains(&get_time(epoch))))
    };
    let count_port = |epochs: &[u64], port| {
        epochs.iter().filter(|&&epoch| list_ports(epoch).any(|it| it == port)).count() as u64
    };
    for (step, hour_count) in [(Step::Hour, 1), (Step::Day, 24)] {
        let read_points = |subject| {
            let times = get_time(FIRST_EPOCH + 1)..Timestamp::MAX;
            store.trends.read_series(subject, times, Some(step), now).unwrap().points
        };
        let subjects =
            [Service::Telnet.into(), Vector::Ntp.into(), get_port(777).into(), Asn(1).into()];
        let [telnet, ntp, port, unknown] = subjects.map(read_points);
        assert_eq!(telnet.len() as i64, 72 / hour_count);
        for (index, &Point { time, published_epochs, totals }) in telnet.iter().enumerate() {
            let epochs = list_epochs(time..time + jiff::SignedDuration::from_hours(hour_count));
            let counts = epochs.iter().map(|epoch| epoch % 7).filter(|&count| count > 0);
            let expected = Totals {
                epochs: counts.clone().count() as u64,
                releases: counts.clone().sum(),
                peak_sources: counts.max().unwrap_or(0),
                peak_packets_per_second: 0,
            };
            assert_eq!((published_epochs, totals), (epochs.len() as u64, expected), "{time}");
            let peak_rate = epochs.iter().map(|epoch| epoch % 1000).max().unwrap_or(0);
            assert_eq!(ntp[index].totals.peak_packets_per_second, peak_rate, "{time}");
            assert_eq!(port[index].totals.epochs, count_port(&epochs, 777), "{time}");
            assert_eq!(unknown[index].published_epochs, 0, "there is no database");
        }
    }
    // The period has single hours and a whole day.
    let [start, middle, end] =
        [18, 45, 72].map(|hour| get_time(FIRST_EPOCH + hour * EPOCHS_PER_HOUR));
    let (current, previous) = (list_epochs(middle..end), list_epochs(start..middle));
    for order in [RankingOrder::Total, RankingOrder::Increase] {
        let ranking =
            store.trends.read_ranking(Dimension::Port, middle..end, order, 1000, now).unwrap();
        assert_eq!(ranking.published_epochs, current.len() as u64);
        assert_eq!(ranking.previous_published_epochs, previous.len() as u64);
        assert_eq!(ranking.rows.len(), 900);
        let scores = ranking.rows.iter().map(|row| {
            let port = row.key.parse::<Port>().unwrap().number.into();
            let expected = [count_port(&current, port), count_port(&previous, port)];
            assert_eq!([row.totals.epochs, row.previous.epochs], expected, "{}", row.key);
            let baseline = if order == RankingOrder::Total { 0 } else { expected[1] };
            (baseline * current.len() as u64) as i64 - (expected[0] * previous.len() as u64) as i64
        });
        assert!(scores.is_sorted(), "{order:?}");
    }
}

#[test]
fn totals_outlast_the_results_and_are_deleted_after_400_days() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    let get_epoch = |day: u64| FIRST_EPOCH + day * 24 * EPOCHS_PER_HOUR;
    for day in [0, 1, 401, 402] {
        add_epoch(&store, get_epoch(day), &[], &Activity::default());
    }
    for step in [Step::Hour, Step::Day] {
        let (times, now) = (get_time(get_epoch(0))..Timestamp::MAX, get_time(get_epoch(400)));
        let series =
            store.trends.read_series(Subject::ALL_SOURCES, times, Some(step), now).unwrap();
        let known_points = series.points.iter().filter(|point| point.published_epochs > 0);
        assert_eq!(Vec::from_iter(known_points.map(|point| point.time)), [get_time(get_epoch(1))]);
    }
}

fn add_half_hours(store: &Store, indexes: std::ops::Range<u64>) {
    for index in indexes {
        add_epoch(store, FIRST_EPOCH + index * EPOCHS_PER_HOUR / 2, &[], &Activity::default());
    }
    store.save_history(0).unwrap();
}

fn back_up_store(store: &Store, disk: &SystemDisk) -> PreviousSnapshot {
    let mut stream = Vec::new();
    store.write_snapshot(&mut stream).unwrap();
    save_snapshot(&stream[..], disk).unwrap()
}

#[test]
fn backup_adds_the_two_parts_of_an_hour_in_which_the_gateway_has_lost_its_store() {
    let [original, replacement, backup] = [(); 3].map(|()| TempDir::new().unwrap());
    let disk = SystemDisk::open_directory(backup.path()).unwrap();
    for (directory, index) in [(&original, 0), (&replacement, 1)] {
        let store = open_store(directory);
        add_half_hours(&store, index..index + 1);
        back_up_store(&store, &disk);
    }
    let (start, end) = (get_time(FIRST_EPOCH), get_time(FIRST_EPOCH + EPOCHS_PER_HOUR));
    let trends = open_store(&backup).trends;
    let series = trends.read_series(Subject::ALL_SOURCES, start..end, Some(Step::Hour), end);
    assert_eq!(series.unwrap().points[0].published_epochs, 2, "the hour lacks an epoch");
}

/// Applies the epochs at `offsets` as a running gateway does. Each has as many sources as its offset.
fn apply_epochs(store: &Store, offsets: std::ops::Range<u64>, is_available: impl Fn(u64) -> bool) {
    for offset in offsets {
        let sources = create_sources(offset, Attributes::default());
        let mut update = create_epoch_update(Epoch(FIRST_EPOCH + offset), &sources);
        update.expected_epoch = Epoch(0);
        if !is_available(offset) {
            update.findings = EpochFindings::Unavailable;
        }
        let time = get_time(FIRST_EPOCH + offset);
        store
            .apply_update(Update { generation: 0, time, epoch: Some(update), list: None })
            .unwrap();
    }
}

/// Checks that the first hour and the first day have exactly the epochs at `offsets`.
fn check_totals(store: &Store, offsets: impl Iterator<Item = u64> + Clone) {
    let (start, end) = (get_time(FIRST_EPOCH), get_time(FIRST_EPOCH + EPOCHS_PER_HOUR));
    for step in [Step::Hour, Step::Day] {
        let series = store.trends.read_series(Subject::ALL_SOURCES, start..end, Some(step), end);
        let Point { published_epochs, totals, .. } = series.unwrap().points[0];
        let expected = (offsets.clone().count() as u64, offsets.clone().sum());
        assert_eq!((published_epochs, totals.releases), expected, "{step:?}");
    }
}

#[test]
fn trends_keep_the_results_that_a_damaged_ledger_has_lost() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    apply_epochs(&store, 0..5, |_| true);
    store.save_history(0).unwrap();
    apply_epochs(&store, 5..20, |_| true);
    drop(store);
    // The ledger has lost the entries before 10, and later findings.
    for end_offset in [22, 24, 26] {
        let store = open_store(&directory);
        apply_epochs(&store, 10..end_offset, |offset| ![12, 19].contains(&offset));
        check_totals(&store, 0..end_offset);
        if end_offset == 24 {
            store.save_history(0).unwrap();
        }
    }
}

#[test]
fn backups_unite_the_parts_of_an_hour_wherever_the_new_store_starts() {
    for first_offset in [5, 10, 12, 15, 18] {
        let [original, replacement, backup] = [(); 3].map(|()| TempDir::new().unwrap());
        let disk = SystemDisk::open_directory(backup.path()).unwrap();
        let store = open_store(&original);
        apply_epochs(&store, 0..10, |_| true);
        store.save_history(0).unwrap();
        apply_epochs(&store, 10..15, |_| true);
        back_up_store(&store, &disk);
        // Each backup follows a restart.
        for offsets in [first_offset..20, 20..22, 22..60] {
            let store = open_store(&replacement);
            apply_epochs(&store, offsets, |_| true);
            store.save_history(0).unwrap();
            back_up_store(&store, &disk);
        }
        check_totals(&open_store(&backup), (0..60).filter(|it| !(15..first_offset).contains(it)));
    }
}

#[test]
fn only_an_hour_that_lacks_results_keeps_the_totals_of_single_ones() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    for epoch in FIRST_EPOCH + 350..FIRST_EPOCH + 3 * EPOCHS_PER_HOUR {
        add_epoch(&store, epoch, &[], &Activity::default());
    }
    store.save_history(0).unwrap();
    let rows = store.database.read_snapshot(|snapshot| {
        crate::tables::read_sequence::<(Epoch, u32, Vec<[u64; 3]>)>(snapshot, "totals by epoch")
    });
    let offsets = rows.unwrap().into_iter().map(|row| row.0.0 - FIRST_EPOCH);
    assert_eq!(Vec::from_iter(offsets), Vec::from_iter(350..EPOCHS_PER_HOUR));
}

#[test]
fn backup_keeps_the_totals_that_the_gateway_has_lost() {
    let [original, replacement, backup] = [(); 3].map(|()| TempDir::new().unwrap());
    let disk = SystemDisk::open_directory(backup.path()).unwrap();
    let run_backup = |store: &Store| back_up_store(store, &disk);
    let store = open_store(&original);
    add_half_hours(&store, 0..71);
    assert_eq!(run_backup(&store), PreviousSnapshot::Superseded);

    // The new database is rebuilt from a ledger that starts within an hour of the second day.
    let store = open_store(&replacement);
    assert_eq!(run_backup(&store), PreviousSnapshot::Kept);
    store.check_for_loss(true, None, get_time(FIRST_EPOCH)).unwrap();
    add_half_hours(&store, 61..65);
    assert_eq!(run_backup(&store), PreviousSnapshot::Kept);
    add_half_hours(&store, 65..80);
    assert_eq!(run_backup(&store), PreviousSnapshot::Moved);
    add_half_hours(&store, 80..144);
    assert_eq!(run_backup(&store), PreviousSnapshot::Superseded);
    assert_eq!(backup.path().join(REPLACED_SNAPSHOT_DIRECTORY).read_dir().unwrap().count(), 1);

    let restored = open_store(&backup);
    let (times, now) =
        (get_time(FIRST_EPOCH)..Timestamp::MAX, get_time(FIRST_EPOCH + 72 * EPOCHS_PER_HOUR - 1));
    for (step, expected) in [(Step::Hour, vec![2; 72]), (Step::Day, vec![48; 3])] {
        let series =
            restored.trends.read_series(Subject::ALL_SOURCES, times.clone(), Some(step), now);
        let counts = series.unwrap().points.into_iter().map(|point| point.published_epochs);
        assert_eq!(Vec::from_iter(counts), expected, "{step:?}");
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_trends_of_13_months() {
    let port_count = std::env::var("PORT_COUNT").map_or(10_000, |text| text.parse().unwrap());
    let directory = TempDir::new().unwrap();
    let (store, mut random) = (open_store(&directory), 1_u64);
    let end_epoch = FIRST_EPOCH + 397 * 24 * EPOCHS_PER_HOUR;
    // Four epochs an hour, each with a random half of the ports.
    for epoch in (FIRST_EPOCH..end_epoch).step_by(90) {
        let ports = (0..port_count).filter(|_| {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            random >> 63 == 1
        });
        let activity =
            Activity { probed_ports: ports.map(get_port).collect(), ..Default::default() };
        add_epoch(&store, epoch, &[], &activity);
    }
    drop(store);
    let file_bytes = directory.path().join(Store::FILE_NAME).metadata().unwrap().len();
    let (start, store) = (Instant::now(), open_store(&directory));
    println!("{port_count} ports: {file_bytes} bytes, opened in {:?}", start.elapsed());
    let (times, now) = (get_time(FIRST_EPOCH)..Timestamp::MAX, get_time(end_epoch));
    for step in [Step::Hour, Step::Day] {
        let (start, subject) = (Instant::now(), get_port(port_count / 2).into());
        let series = store.trends.read_series(subject, times.clone(), Some(step), now).unwrap();
        println!("series of {} points: {:?}", series.points.len(), start.elapsed());
    }
    let start = Instant::now();
    store.trends.read_ranking(Dimension::Port, times, RankingOrder::Increase, 20, now).unwrap();
    println!("ranking: {:?}", start.elapsed());
}

/// Returns the results in the trends of a store that has saved `saved_count` of 20, and then lost its metadata.
fn count_salvaged_epochs(saved_count: u64, first_ledger_offset: u64) -> u64 {
    let directory = TempDir::new().unwrap();
    let add_epochs = |store: &Store, offsets: std::ops::Range<u64>| {
        for offset in offsets {
            // The segment ends with two results without sources.
            let sources =
                create_sources(u64::from(!(8..10).contains(&offset)), Attributes::default());
            add_epoch(store, FIRST_EPOCH + offset, &sources, &Activity::default());
        }
    };
    let store = open_store(&directory);
    add_epochs(&store, 0..saved_count);
    store.save_history(0).unwrap();
    add_epochs(&store, saved_count..20);
    drop(store);
    let path = directory.path().join(Store::FILE_NAME);
    let (mut file, key) = (std::fs::read(&path).unwrap(), b"format");
    while let Some(offset) = file.windows(key.len()).position(|it| it == key) {
        file[offset] ^= 1;
    }
    std::fs::write(path, file).unwrap();

    let disk = Arc::new(SystemDisk::open_directory(directory.path()).unwrap());
    let store = Store::new(disk, Timing::default(), Duration::from_secs(7 * 86_400));
    store.follow_ledger(move || Epoch(FIRST_EPOCH + first_ledger_offset)..Epoch(FIRST_EPOCH + 20));
    store.load_position().unwrap();
    add_epochs(&store, first_ledger_offset..20);
    let (start, end) = (get_time(FIRST_EPOCH), get_time(FIRST_EPOCH + EPOCHS_PER_HOUR));
    let series = store.trends.read_series(Subject::ALL_SOURCES, start..end, Some(Step::Hour), end);
    assert!(directory.path().join("events-v1.redb.corrupt").exists());
    series.unwrap().points[0].published_epochs
}

#[test]
fn lost_metadata_neither_omits_nor_repeats_a_result_in_an_hour_that_the_ledger_has_in_part() {
    assert_eq!(count_salvaged_epochs(10, 5), 20);
    assert_eq!(count_salvaged_epochs(0, 8), 12);
}
