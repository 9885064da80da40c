use ipnet::IpNet;
use sodalis_blocklist::{Blocklist, BlocklistSettings, Evidence, Listing, PrefixSet};
use sodalis_host::Disk;
use sodalis_sketch::Kind;

use super::*;

fn get_time(seconds: i64) -> Timestamp {
    Timestamp::from_second(1_800_000_000 + seconds).unwrap()
}

fn open_store(directory: &TempDir) -> Store {
    let disk = Arc::new(SystemDisk::open_directory(directory.path()).unwrap());
    Store::new(disk, Timing::default(), Duration::from_secs(86_400))
}

/// Records a list of the hosts whose last octets are in `range`.
fn record_hosts(store: &Store, range: std::ops::Range<u8>, seconds: i64) -> EventId {
    record_evidence(store, range, Evidence::default(), seconds)
}

fn record_evidence(
    store: &Store,
    range: std::ops::Range<u8>,
    evidence: Evidence,
    seconds: i64,
) -> EventId {
    let listings = range.map(|octet| Listing {
        prefix: IpNet::new_assert([11, 0, 0, octet].into(), 32),
        first_epoch: Epoch(1),
        last_epoch: Epoch(1),
        held_epoch_count: 0,
        evidence,
    });
    let (protected, settings) = (PrefixSet::default(), BlocklistSettings::default());
    let blocklist =
        Blocklist::from_listings(listings, std::iter::empty(), &protected, &settings, |_| {
            get_time(0)
        });
    let list = Some(ListUpdate { blocklist: &blocklist, next_epoch: Epoch(2), past_time: None });
    store
        .apply_update(Update {
            generation: store.load_position().unwrap().generation,
            time: get_time(seconds),
            epoch: None,
            list,
        })
        .unwrap()
}

fn create_cursor(after_id: EventId) -> EventCursor {
    EventCursor { after_id, ..EventCursor::default() }
}

fn can_resume(store: &Store, mut cursor: EventCursor) -> bool {
    cursor.advance_past(&store.events.read_batch(cursor.after_id).unwrap())
}

fn read_events(store: &Store, mut after_id: EventId) -> Vec<Event> {
    let mut events = Vec::new();
    while let batch = store.events.read_batch(after_id).unwrap()
        && !batch.lines.is_empty()
    {
        events.extend(batch.lines.lines().map(|line| serde_json::from_str::<Event>(line).unwrap()));
        after_id = batch.last_id;
    }
    events
}

fn write_backup(directory: &TempDir, events: &[Event]) {
    let lines = events.iter().map(|event| serde_json::to_string(event).unwrap() + "\n");
    let path = directory.path().join(EventLog::BACKUP_FILE_NAME);
    std::fs::write(path, String::from_iter(lines)).unwrap();
}

fn can_resume_at(store: &Store, seconds: i64) -> bool {
    store
        .events
        .find_cursor_at(get_time(seconds))
        .unwrap()
        .is_some_and(|cursor| can_resume(store, cursor))
}

#[test]
fn file_of_a_later_format_is_refused_and_kept() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    record_hosts(&store, 0..3, 0);
    let set_format = |transaction: &_| crate::tables::write_metadata(transaction, "format", &4);
    store.database.commit_change(set_format).unwrap();
    drop(store);
    let error = open_store(&directory).events.read_batch(0).err().unwrap();
    assert!(format!("{error:#}").contains("it has format 4"), "{error:#}");
    assert!(!directory.path().join("events-v1.redb.corrupt").exists());
}

#[test]
fn compaction_keeps_the_listing_of_every_current_entry() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    record_hosts(&store, 0..200, 0);
    let compacted_id = record_hosts(&store, 10..210, 10);
    record_hosts(&store, 10..220, 20);
    let all_events = read_events(&store, 0);
    assert_eq!(read_events(&store, all_events[149].id), all_events[150..]);

    store.remove_events_before(get_time(20)).unwrap();
    assert_eq!(store.events.read_batch(0).unwrap().compacted_id, compacted_id);
    let advance_cursor = |cursor: &mut EventCursor| {
        cursor.advance_past(&store.events.read_batch(cursor.after_id).unwrap())
    };
    let mut new_cursor = EventCursor::default();
    assert!((0..4).all(|_| advance_cursor(&mut new_cursor)));
    assert!(!advance_cursor(&mut create_cursor(compacted_id - 1)));
    let is_listing = |event: &&Event| matches!(event.change, Change::SourceListed(_));
    let expected = Vec::from_iter(all_events[10..].iter().filter(is_listing).cloned());
    assert_eq!(read_events(&store, 0), expected);
    for (seconds, expected_count) in [(-5, 210), (10, 20), (11, 10), (20, 10), (21, 0)] {
        let after_id = store.events.find_cursor_at(get_time(seconds)).unwrap().unwrap().after_id;
        assert_eq!(read_events(&store, after_id).len(), expected_count, "seconds={seconds}");
    }
}

#[test]
fn reader_of_the_open_events_continues_unless_a_later_event_is_deleted() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    for (end, seconds) in [(200, 0), (201, 10), (202, 20)] {
        record_hosts(&store, 0..end, seconds);
    }
    store.remove_events_before(get_time(10)).unwrap();
    let mut cursor = EventCursor::default();
    assert!(cursor.advance_past(&store.events.read_batch(0).unwrap()));
    record_hosts(&store, 1..202, 30);
    record_hosts(&store, 1..203, 40);
    store.remove_events_before(get_time(30)).unwrap();
    assert!(can_resume(&store, cursor));
    store.remove_events_before(get_time(40)).unwrap();
    assert!(!can_resume(&store, cursor), "the reader has a listing whose expiry is deleted");
}

#[test]
fn corrupt_file_is_replaced_by_a_log_with_higher_ids() {
    let directory = TempDir::new().unwrap();
    let old_id = record_hosts(&open_store(&directory), 0..5, 0);
    std::fs::write(directory.path().join(Store::FILE_NAME), [7; 5000]).unwrap();
    let store = open_store(&directory);
    record_hosts(&store, 0..5, 1);
    assert!(store.events.read_batch(old_id).unwrap().compacted_id > old_id);
    assert_eq!(read_events(&store, 0).len(), 5);
}

/// Also returns the last id that the file has, and the last that it has lost.
fn create_rolled_back_store() -> (TempDir, EventId, EventId) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join(Store::FILE_NAME);
    let kept_id = record_hosts(&open_store(&directory), 0..5, 0);
    let old_file = std::fs::read(&path).unwrap();
    let lost_id = record_hosts(&open_store(&directory), 0..8, 10);
    std::fs::write(&path, old_file).unwrap();
    (directory, kept_id, lost_id)
}

#[test]
fn ids_of_a_lost_state_are_refused_and_never_assigned_again() {
    let (directory, kept_id, lost_id) = create_rolled_back_store();
    let store = open_store(&directory);
    assert!(!can_resume(&store, create_cursor(lost_id)));
    store.check_for_loss(true, None, get_time(20)).unwrap();
    record_hosts(&store, 10..30, 20);
    assert!(read_events(&store, kept_id).iter().all(|event| event.id > lost_id));
    assert!(!can_resume(&store, create_cursor(lost_id)));
    assert!(store.events.find_cursor_at(get_time(15)).unwrap().is_none());
    assert!(can_resume(&store, create_cursor(kept_id)));
    store.remove_events_before(get_time(0)).unwrap();
    assert_eq!(read_events(&store, 0).len(), 30);
}

#[test]
fn rollback_that_nothing_reveals_reuses_no_id() {
    let (directory, kept_id, lost_id) = create_rolled_back_store();
    let store = open_store(&directory);
    record_hosts(&store, 10..30, 20);
    assert!(read_events(&store, kept_id).iter().all(|event| event.id > lost_id));
    for retention_start in [0, 15] {
        store.remove_events_before(get_time(retention_start)).unwrap();
        assert_eq!(
            [kept_id, lost_id].map(|id| can_resume(&store, create_cursor(id))),
            [true, false]
        );
    }
}

#[test]
fn compaction_keeps_the_last_change_of_an_entry_and_alters_no_event() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    let scan = Evidence { kinds: [Kind::Scan].into_iter().collect(), ..Evidence::default() };
    for (evidence, seconds) in [(scan, 0), (Evidence::default(), 10), (scan, 20)] {
        record_evidence(&store, 0..2, evidence, seconds);
    }
    record_evidence(&store, 0..3, scan, 30);
    store.remove_events_before(get_time(30)).unwrap();
    drop(store);
    let store = open_store(&directory);
    record_evidence(&store, 1..3, scan, 40);
    record_evidence(&store, 1..4, scan, 50);
    let events = read_events(&store, 0);
    assert!(
        events.len() == 7 && matches!(events[3].change, Change::SourceChanged(_)),
        "{events:?}"
    );
    store.remove_events_before(get_time(50)).unwrap();
    assert_eq!(read_events(&store, 0), [1, 3, 4, 6].map(|index| events[index].clone()));
}

#[test]
fn reader_resumes_in_a_compacted_log_unless_it_needs_a_deleted_event() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    for (end, seconds) in [(1, 0), (2, 10), (1, 20), (3, 30), (1, 40)] {
        record_hosts(&store, 0..end, seconds);
    }
    store.remove_events_before(get_time(100)).unwrap();
    assert!(can_resume(&store, create_cursor(read_events(&store, 0).last().unwrap().id)));
    record_hosts(&store, 0..2, 200);
    store.remove_events_before(get_time(100)).unwrap();
    let cursor = store.events.find_cursor_at(get_time(150)).unwrap().unwrap();
    assert!(can_resume(&store, cursor));
    assert_eq!(read_events(&store, cursor.after_id).len(), 1);
    assert!(!can_resume(&store, store.events.find_cursor_at(get_time(40)).unwrap().unwrap()));
}

#[test]
fn file_that_is_replaced_while_in_use_gets_every_listing_again() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    let old_id = record_hosts(&store, 0..5, 0);
    store.database.read_snapshot(|_| Err::<(), _>(anyhow::anyhow!("damaged page"))).unwrap_err();
    std::fs::write(directory.path().join(Store::FILE_NAME), [7; 5000]).unwrap();
    assert!(store.events.read_batch(0).is_err(), "the empty log is served");
    record_hosts(&store, 0..6, 1);
    assert_eq!(read_events(&store, 0).len(), 6);
    assert!(store.events.read_batch(0).unwrap().loss_id > old_id);
}

#[test]
fn backup_restores_the_events_and_the_open_listings() {
    let [directory, restored_directory] = [(); 2].map(|()| TempDir::new().unwrap());
    let store = open_store(&directory);
    record_hosts(&store, 0..200, 0);
    let saved_id = record_hosts(&store, 100..250, 10);
    let saved = read_events(&store, 0);
    write_backup(&restored_directory, &saved);
    let lost_id = record_hosts(&store, 0..1, 20);

    let store = open_store(&restored_directory);
    (0..2).for_each(|_| _ = store.import_events(get_time(30)).unwrap());
    assert_eq!(read_events(&store, 0), saved);
    record_hosts(&store, 100..249, 30);
    assert!(
        can_resume(&store, create_cursor(saved_id)) && !can_resume(&store, create_cursor(lost_id))
    );
    store.remove_events_before(get_time(100)).unwrap();
    let events = read_events(&store, 0);
    assert_eq!(events.len(), 149 + 1);
    assert!(events[149].id > lost_id);
}

#[test]
fn saved_event_that_does_not_match_its_checksum_is_not_restored() {
    let [directory, restored_directory] = [(); 2].map(|()| TempDir::new().unwrap());
    let store = open_store(&directory);
    record_hosts(&store, 0..3, 0);
    let (mut saved, mut checksums) = (read_events(&store, 0), LineChecksums::default());
    saved.iter().for_each(|event| checksums.add_line(&serde_json::to_vec(event).unwrap()));
    checksums.write_file(&SystemDisk::open_directory(restored_directory.path()).unwrap()).unwrap();
    saved[0].id ^= 1 << 60;
    write_backup(&restored_directory, &saved);
    let store = open_store(&restored_directory);
    store.import_events(get_time(30)).unwrap();
    assert_eq!(read_events(&store, 0), saved[1..]);
}

#[test]
fn time_in_a_loss_is_refused_after_a_later_loss() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    record_hosts(&store, 0..1, 0);
    for (end, seconds) in [(2, 20), (4, 40)] {
        store.check_for_loss(true, None, get_time(seconds)).unwrap();
        record_hosts(&store, 0..end, seconds);
        record_hosts(&store, 0..end + 1, seconds + 10);
    }
    assert_eq!(
        [-5, 15, 25, 35, 45].map(|seconds| can_resume_at(&store, seconds)),
        [true, false, true, false, true]
    );
}

#[test]
fn time_before_a_gap_in_the_backup_is_refused() {
    let [directory, restored_directory] = [(); 2].map(|()| TempDir::new().unwrap());
    let store = open_store(&directory);
    for (end, seconds) in [(1, 0), (2, 10), (1, 20), (2, 30), (3, 40)] {
        record_hosts(&store, 0..end, seconds);
    }
    let mut saved = read_events(&store, 0);
    saved.remove(2);
    write_backup(&restored_directory, &saved);

    let store = open_store(&restored_directory);
    store.import_events(get_time(50)).unwrap();
    for retention_start in [0, 5] {
        store.remove_events_before(get_time(retention_start)).unwrap();
        assert_eq!([8, 15, 35].map(|seconds| can_resume_at(&store, seconds)), [false, false, true]);
    }
}

#[test]
fn time_in_a_loss_of_the_whole_log_is_refused_after_a_later_loss() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    for (end, seconds) in [(1, 20), (3, 40)] {
        store.check_for_loss(true, None, get_time(seconds)).unwrap();
        record_hosts(&store, 0..end, seconds + 2);
        record_hosts(&store, 0..end + 1, seconds + 10);
        let answers = [15, 21, 25].map(|seconds| can_resume_at(&store, seconds));
        assert_eq!(answers, [false, true, true], "after the loss at {seconds} s");
    }
}

#[test]
fn time_in_a_loss_of_the_whole_log_is_refused_after_a_restore() {
    let [directory, restored_directory] = [(); 2].map(|()| TempDir::new().unwrap());
    let store = open_store(&directory);
    store.check_for_loss(true, None, get_time(20)).unwrap();
    record_hosts(&store, 0..1, 22);
    assert!(!can_resume_at(&store, 15));
    write_backup(&restored_directory, &read_events(&store, 0));

    let store = open_store(&restored_directory);
    store.import_events(get_time(40)).unwrap();
    assert!(!can_resume_at(&store, 15), "a time before the loss is accepted");
}

#[test]
fn snapshot_restores_the_events_and_losses_and_only_a_complete_one_replaces_it() {
    let [directory, restored_directory] = [(); 2].map(|()| TempDir::new().unwrap());
    let (store, mut stream) = (open_store(&directory), Vec::new());
    store.check_for_loss(true, None, get_time(20)).unwrap();
    record_hosts(&store, 0..200, 22);
    let saved = read_events(&store, 0);
    store.write_snapshot(&mut stream).unwrap();
    let lost_id = record_hosts(&store, 0..1, 30);
    let disk = SystemDisk::open_directory(restored_directory.path()).unwrap();
    save_snapshot(&stream[..], &disk).unwrap();
    for length in [0, 10, stream.len() / 2, stream.len() - 4] {
        save_snapshot(&stream[..length], &disk).unwrap_err();
    }

    let store = open_store(&restored_directory);
    store.check_for_loss(false, None, get_time(40)).unwrap();
    record_hosts(&store, 0..200, 40);
    assert_eq!(read_events(&store, 0), saved);
    assert_eq!(
        [saved[0].id, lost_id].map(|id| can_resume(&store, create_cursor(id))),
        [true, false]
    );
    assert_eq!([15, 21, 35].map(|seconds| can_resume_at(&store, seconds)), [false, true, false]);
}

/// `sodalis backup` and the gateway may be of different releases.
#[test]
fn snapshot_stream_has_the_encoding_of_release_0_4_0() {
    let directory = TempDir::new().unwrap();
    let disk = SystemDisk::open_directory(directory.path()).unwrap();
    // Table 7, which has the names of the ASes: 64,500 is "name".
    let row =
        [7, 4, 64_500, 4, u32::from_le_bytes(*b"name"), u32::MAX].map(u32::to_le_bytes).concat();
    save_snapshot(&[&3_u32.to_le_bytes()[..], &row].concat()[..], &disk).unwrap();
    let mut stream = Vec::new();
    open_store(&directory).write_snapshot(&mut stream).unwrap();
    assert!(stream.ends_with(&row), "stream={stream:?}");
}

#[test]
fn snapshot_with_a_malformed_or_oversized_row_is_refused() {
    let directory = TempDir::new().unwrap();
    let disk = SystemDisk::open_directory(directory.path()).unwrap();
    for index in 0..tables::ALL_TABLES.len() as u32 {
        for (length, expected) in [(4, "cannot store a row"), (u32::MAX, "of 4294967295 bytes")] {
            let numbers = [tables::FORMAT_VERSION, index, length, u32::MAX, 4, u32::MAX, u32::MAX];
            let stream = numbers.map(u32::to_le_bytes).concat();
            let error = save_snapshot(&stream[..], &disk).unwrap_err().to_string();
            assert!(error.contains(expected), "index={index}: {error}");
        }
    }
    assert_eq!(disk.list_directory("").unwrap(), Vec::<String>::new());
}

#[test]
fn loss_in_the_compacted_part_of_format_2_is_still_refused() {
    let [directory, old_directory] = [(); 2].map(|()| TempDir::new().unwrap());
    let store = open_store(&directory);
    record_hosts(&store, 0..1, 0);
    store.check_for_loss(true, None, get_time(20)).unwrap();
    record_hosts(&store, 0..2, 20);
    let last_id = record_hosts(&store, 0..3, 30);
    let events = read_events(&store, 0);

    let disk = SystemDisk::open_directory(old_directory.path()).unwrap();
    let database = disk.open_database(Store::FILE_NAME, &redb::Builder::new()).unwrap();
    let transaction = database.begin_write().unwrap();
    let lines = Vec::from_iter(events.iter().map(|event| serde_json::to_string(event).unwrap()));
    for (event, line) in events.iter().zip(&lines) {
        let open_events = redb::TableDefinition::<EventId, &str>::new("open_events");
        transaction.open_table(open_events).unwrap().insert(event.id, &**line).unwrap();
    }
    let last_line = tables::compress_bytes(format!("{}\n", lines[2]).as_bytes()).unwrap();
    let batch = (last_id, get_time(30).as_millisecond(), &*last_line);
    transaction.open_table(tables::BATCHES).unwrap().insert(last_id, batch).unwrap();
    let progress = serde_json::json!({ "last_id": last_id, "loss_id": events[1].id - 1 });
    tables::write_metadata(&transaction, "progress", &progress).unwrap();
    transaction.commit().unwrap();
    drop(database);

    let store = open_store(&old_directory);
    assert_eq!(read_events(&store, 0), events);
    let has_cursor = |seconds| store.events.find_cursor_at(get_time(seconds)).unwrap().is_some();
    assert_eq!([-5, 10, 25].map(has_cursor), [true, false, true]);
    assert_eq!(record_hosts(&store, 0..3, 40), last_id);
}

#[test]
fn start_of_an_own_flood_survives_compaction_and_a_restore_until_its_end() {
    let flood = OwnFlood {
        destination: "198.18.0.0/24".parse().unwrap(),
        vector: sodalis_sketch::Vector::Ntp,
        first_seen: get_time(0),
        last_seen: get_time(10),
        packets_per_second: 1,
        bits_per_second: 1,
        peak_packets_per_second: 1,
        peak_bits_per_second: 1,
        spoofed: false,
        shared: None,
    };
    let record_floods = |store: &Store, ongoing, ended, is_complete, seconds| {
        let update = OwnFloodUpdate {
            epoch: Epoch(9),
            ongoing,
            ended,
            is_complete,
            export_epoch_count: None,
        };
        store.record_own_floods(&update, get_time(seconds)).unwrap();
        Vec::from_iter(read_events(store, 0).into_iter().map(|event| event.change))
    };
    let (start, end) =
        (Change::OwnFloodStarted(flood), Change::OwnFloodEnded { flood, flows_stopped: false });
    let [directory, restored_directory] = [(); 2].map(|()| TempDir::new().unwrap());
    let store = open_store(&directory);
    // The first flood has ended while the store could not be written.
    let expected = [start.clone(), end, start.clone()];
    assert_eq!(record_floods(&store, vec![flood], vec![(flood, false)], true, 10), expected);
    record_hosts(&store, 0..1, 20);
    store.remove_events_before(get_time(20)).unwrap();
    assert_eq!(read_events(&store, 0)[0].change, start);

    write_backup(&restored_directory, &read_events(&store, 0)[..1]);
    let store = open_store(&restored_directory);
    assert_eq!(store.import_events(get_time(30)).unwrap().next_epoch, None);
    assert_eq!(record_floods(&store, vec![], vec![], false, 40), expected[..1]);
    let end = Change::OwnFloodEnded { flood, flows_stopped: true };
    assert_eq!(record_floods(&store, vec![], vec![], true, 50), [start, end]);
}
