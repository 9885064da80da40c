//! Damages each page of a store in turn.

use std::collections::BTreeSet;
use std::ops::Range;

use ipnet::IpNet;
use redb::ReadableDatabase;
use sodalis_blocklist::{Blocklist, BlocklistSettings, Listings, PrefixSet};
use sodalis_sketch::{Attributes, Kind, Port, Protocol};

use super::*;
use crate::events::{Tracker, rebuild_event_log};

const PAGE_BYTES: usize = 4096;
const EPOCHS_PER_HOUR: u64 = 360;
const FIRST_HOUR: u64 = 20_800 * 24;
const HOUR_COUNT: u64 = 96;
const RETAINED_HOURS: Range<u64> = HOUR_COUNT - 25..HOUR_COUNT;

/// Each hour has one result, in its first epoch.
fn get_epoch(hour: u64) -> Epoch {
    Epoch((FIRST_HOUR + hour) * EPOCHS_PER_HOUR)
}

fn get_time(hour: u64) -> Timestamp {
    Timestamp::from_second(10 * get_epoch(hour).0 as i64).unwrap()
}

/// The first prefix is in every result.
fn list_prefixes(hour: u64) -> impl Iterator<Item = IpNet> {
    let networks = (0..20).map(move |index| [12, hour as u8, index, 0]);
    [[11, 0, 0, 0]].into_iter().chain(networks).map(|it| IpNet::new_assert(it.into(), 24))
}

fn open_store(directory: &TempDir) -> Store {
    let disk = Arc::new(SystemDisk::open_directory(directory.path()).unwrap());
    Store::new(disk, Timing::default(), Duration::from_secs(86_400))
}

/// Applies the results of `hours` as a gateway does whose ledger has only those.
fn apply_results(store: &Store, hours: Range<u64>) {
    let Position { generation, next_epoch, .. } = store.load_position().unwrap();
    let settings = BlocklistSettings { include_prefixes: true, ..Default::default() };
    for hour in hours.clone() {
        let (epoch, attributes) = (get_epoch(hour), Attributes::default().with_kind(Kind::Scan));
        let sources = Vec::from_iter(list_prefixes(hour).map(|it| Source::new(it, 3, attributes)));
        let create_port = |index: u64| Port {
            protocol: Protocol::Udp,
            number: (index * 500 + (index + hour).pow(3) % 499) as u16,
        };
        let ports =
            Activity { probed_ports: (0..100).map(create_port).collect(), ..Default::default() };
        let mut update = create_epoch_update(epoch, &sources);
        update.expected_epoch = Epoch(0);
        if let EpochFindings::Published { activity, .. } = &mut update.findings {
            *activity = &ports;
        }
        if Some(epoch) < next_epoch && hour + 1 < hours.end {
            store.index_epoch(generation, &update).unwrap();
            continue;
        }
        let mut listings = Listings::default();
        listings.add_sources(epoch, &sources, Epoch(0), 0, &settings);
        let blocklist = &Blocklist::from_listings(
            listings.list_unexpired(Epoch(0), 3),
            std::iter::empty(),
            &PrefixSet::default(),
            &settings,
            |_| get_time(hour),
        );
        let list = Some(ListUpdate { blocklist, next_epoch: epoch + 1, past_time: None });
        let time = get_time(if next_epoch.is_some() { HOUR_COUNT - 1 } else { hour });
        store.apply_update(Update { generation, time, epoch: Some(update), list }).unwrap();
    }
    store.save_history(generation).unwrap();
}

/// Returns `None` if the log refuses `after_id`.
fn read_events(store: &Store, after_id: EventId) -> Option<Vec<Event>> {
    let (mut cursor, mut events) = (EventCursor { after_id, ..Default::default() }, Vec::new());
    loop {
        let batch = store.events.read_batch(cursor.after_id).unwrap();
        cursor.advance_past(&batch).then_some(())?;
        if batch.lines.is_empty() {
            return Some(events);
        }
        events.extend(batch.lines.lines().map(|line| serde_json::from_str::<Event>(line).unwrap()));
    }
}

fn replay_events<'a>(events: impl IntoIterator<Item = &'a Event>) -> BTreeSet<IpNet> {
    let mut prefixes = BTreeSet::new();
    for event in events {
        match &event.change {
            Change::SourceListed(entry) => prefixes.insert(entry.prefix),
            Change::SourceExpired { prefix, .. } => prefixes.remove(prefix),
            change => panic!("unexpected event {change:?}"),
        };
    }
    prefixes
}

/// Returns the number of epochs in each period, and checks its totals against that.
fn count_trend_epochs(store: &Store, step: Step) -> Vec<u64> {
    let (times, now) = (get_time(0)..get_time(HOUR_COUNT), get_time(HOUR_COUNT));
    let series = store.trends.read_series(Subject::ALL_SOURCES, times, Some(step), now).unwrap();
    let count_epochs = |Point { time, published_epochs, totals }| {
        assert!(published_epochs <= step as u64, "{time} has {published_epochs} epochs");
        assert_eq!(totals.releases, 21 * published_epochs, "{time}");
        let times = time..time + jiff::SignedDuration::from_hours(step as i64);
        let ranking =
            store.trends.read_ranking(Dimension::Port, times, RankingOrder::Total, 9999, now);
        let port_count: u64 = ranking.unwrap().rows.iter().map(|row| row.totals.epochs).sum();
        assert_eq!(port_count, 100 * published_epochs, "{time}");
        published_epochs
    };
    series.points.into_iter().map(count_epochs).collect()
}

/// Checks every answer of a store with the contents `file`. Returns the percentages of the events
/// and of the hours that it has lost, or `None` if the file is intact.
fn measure_loss(file: &[u8], old_events: &[Event]) -> Option<[usize; 2]> {
    let directory = TempDir::new().unwrap();
    std::fs::write(directory.path().join(Store::FILE_NAME), file).unwrap();
    let store = open_store(&directory);
    store.load_position().unwrap();
    directory.path().join("events-v1.redb.corrupt").exists().then_some(())?;
    let creation_time = Some(get_time(0));
    store.check_for_loss(false, creation_time, get_time(HOUR_COUNT - 1)).unwrap();
    apply_results(&store, RETAINED_HOURS);

    let (events, expected) = (read_events(&store, 0).unwrap(), replay_events(old_events));
    assert_eq!(replay_events(&events), expected);
    let is_kept = |old: &Event| {
        let index = events.binary_search_by_key(&old.id, |event| event.id);
        index.inspect(|&index| assert_eq!(events[index], *old)).is_ok()
    };
    for index in (0..old_events.len()).rev().step_by(50) {
        if let Some(later_events) = read_events(&store, old_events[index].id) {
            assert_eq!(replay_events(old_events[..=index].iter().chain(&later_events)), expected);
        }
    }
    let history = store.addresses.read_history(list_prefixes(0).next().unwrap()).unwrap();
    assert_eq!(history.days.last().unwrap().releases.counts.epoch_count, 24);
    let [hours, days] = [Step::Hour, Step::Day].map(|step| count_trend_epochs(&store, step));
    assert_eq!((&hours[72..], days[3]), (&[1; 24][..], 24), "the ledger has these results");
    assert!(days.iter().zip(hours.chunks(24)).all(|(&day, hours)| day >= hours.iter().sum()));
    let lost_event_count = old_events.iter().filter(|event| !is_kept(event)).count();
    let lost_hour_count = hours.iter().filter(|&&count| count == 0).count();
    Some([100 * lost_event_count / old_events.len(), 100 * lost_hour_count / hours.len()])
}

/// Returns the result of [`measure_loss`] for each page in use.
fn damage_each_page(damage_page: fn(&mut [u8])) -> Vec<[usize; 2]> {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    apply_results(&store, 0..HOUR_COUNT);
    let events = read_events(&store, 0).unwrap();
    drop(store);
    let file = std::fs::read(directory.path().join(Store::FILE_NAME)).unwrap();
    let measure_page = |offset| {
        let mut file = file.clone();
        damage_page(&mut file[offset..][..PAGE_BYTES]);
        measure_loss(&file, &events).inspect(|loss| println!("offset={offset}, loss={loss:?}"))
    };
    (0..file.len()).step_by(PAGE_BYTES).filter_map(measure_page).collect()
}

/// Only the page that names the tables can cost several of them.
fn check_losses(losses: &[[usize; 2]], max_total_loss_count: usize) {
    let count_pages = |is_selected: fn(&[usize; 2]) -> bool| {
        losses.iter().filter(|loss| is_selected(loss)).count()
    };
    assert!(losses.len() > 20, "only {} pages are in use", losses.len());
    let total_loss_count = count_pages(|loss| loss[0] > 0 && loss[1] > 0);
    assert!(total_loss_count <= max_total_loss_count, "one page cost several tables: {losses:?}");
    // The others are the root pages of the events and of the trends.
    let large_loss_count = count_pages(|loss| loss.iter().any(|&percent| percent > 50));
    assert!(large_loss_count <= total_loss_count + 2, "{losses:?}");
}

#[test]
fn inverted_byte_costs_only_the_rows_of_its_page() {
    check_losses(&damage_each_page(|page| page[300] ^= 0xFF), 0);
}

#[test]
fn erased_page_costs_only_its_rows() {
    check_losses(&damage_each_page(|page| page.fill(0)), 1);
}

/// A known issue: no other page has the checksums that prove which of the table's pages are current.
#[test]
#[should_panic(expected = "one page cost most of a table")]
fn erased_root_page_costs_no_intact_rows() {
    let losses = damage_each_page(|page| page.fill(0));
    assert!(losses.iter().flatten().all(|&percent| percent <= 50), "one page cost most of a table");
}

#[test]
fn damaged_page_costs_no_intact_rows_whose_results_the_size_limit_has_deleted() {
    let source = TempDir::new().unwrap();
    for hour in 0..HOUR_COUNT {
        apply_results(&open_store(&source), hour..hour + 1);
    }
    let file = std::fs::read(source.path().join(Store::FILE_NAME)).unwrap();
    let mut lost_hour_counts = Vec::new();
    for first_hour in [HOUR_COUNT - 3, HOUR_COUNT - 1] {
        for offset in (0..file.len()).step_by(PAGE_BYTES) {
            let (directory, mut file) = (TempDir::new().unwrap(), file.clone());
            file[offset + 300] ^= 0xFF;
            std::fs::write(directory.path().join(Store::FILE_NAME), file).unwrap();
            let store = open_store(&directory);
            store.follow_ledger(move || get_epoch(first_hour)..get_epoch(HOUR_COUNT - 1) + 1);
            store.load_position().unwrap();
            if !directory.path().join("events-v1.redb.corrupt").exists() {
                continue;
            }
            store.check_for_loss(false, Some(get_time(0)), get_time(HOUR_COUNT - 1)).unwrap();
            apply_results(&store, first_hour..HOUR_COUNT);
            let hours = count_trend_epochs(&store, Step::Hour);
            assert_eq!(hours.last(), Some(&1), "offset={offset}");
            lost_hour_counts.push(hours[72..].iter().filter(|&&count| count == 0).count());
            let history = store.addresses.read_history(list_prefixes(0).next().unwrap()).unwrap();
            let epoch_count = history.days.last().unwrap().releases.counts.epoch_count;
            assert!(epoch_count == 24 || !history.missing.is_empty(), "offset={offset}");
        }
    }
    // Only the root page of the trends has so many hours.
    let large_loss_count = lost_hour_counts.iter().filter(|&&count| count > 12).count();
    assert!(large_loss_count <= 2 && lost_hour_counts.len() > 20, "{lost_hour_counts:?}");
}

/// A known issue: an extension has no event, so a later `source_expired` can state the earlier expiry.
#[test]
#[should_panic(expected = "the rebuilt log lacks an extension")]
fn rebuilt_event_log_has_the_expiries_of_extended_entries() {
    let directory = TempDir::new().unwrap();
    apply_results(&open_store(&directory), 0..3);
    let database = redb::Database::open(directory.path().join(Store::FILE_NAME)).unwrap();
    let list_entries =
        || Tracker::read_state(&database.begin_read().unwrap()).unwrap().list_entries();
    let (entries, transaction) = (list_entries(), database.begin_write().unwrap());
    rebuild_event_log(&database.begin_read().unwrap(), &transaction, false).unwrap();
    transaction.commit().unwrap();
    assert_eq!(list_entries()[1..], entries[1..]);
    assert_eq!(list_entries()[0], entries[0], "the rebuilt log lacks an extension");
}
