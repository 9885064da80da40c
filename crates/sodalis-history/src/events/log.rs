//! Stores events. Retention compacts the log: an open event outlives it, so a consumer that reads
//! from the start always ends with the whole blocklist.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use anyhow::Result;
use ipnet::IpNet;
use jiff::Timestamp;
use parking_lot::Mutex;
use redb::{ReadTransaction, ReadableTable, TableDefinition, WriteTransaction};
use serde::{Deserialize, Serialize};
use sodalis_blocklist::{Blocklist, Evidence};
use sodalis_host::Disk;
use sodalis_protocol::Epoch;
use sodalis_sketch::Activity;

use super::EventId;
use super::tracker::{Progress, Tracker, Update};
use crate::database::{Database, compress_bytes, read_metadata, write_metadata};

/// About 40 KB of JSON, which is what one reader holds at a time.
const MAX_BATCH_LENGTH: usize = 128;
/// Bounds the file at about 250 MB when an outbreak replaces the whole list in every epoch.
const MAX_EVENT_COUNT: u64 = 10_000_000;
const PROGRESS_KEY: &str = "progress";

/// By the last id of a batch: its first id, its time in Unix milliseconds, and its JSON lines
/// compressed with zstd.
const BATCHES: TableDefinition<EventId, (EventId, i64, &[u8])> = TableDefinition::new("batches");
/// The JSON of each open event.
const OPEN_EVENTS: TableDefinition<EventId, &str> = TableDefinition::new("open_events");

pub struct EventLog {
    database: Database,
    /// `None` until it has been read, and after a failed write, which discards its changes.
    tracker: Mutex<Option<Tracker>>,
}

/// Consecutive retained events.
#[derive(Default)]
pub struct EventBatch {
    /// One JSON object a line. Empty at the end of the log.
    pub lines: String,
    /// The id after which the next batch starts.
    pub last_id: EventId,
    /// The log is complete after this id. Up to it, only open events are retained.
    pub compacted_id: EventId,
}

/// A reader's position. The default is the beginning of the log.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct EventCursor {
    pub after_id: EventId,
    /// The `compacted_id` of the last batch, whose effect the reader has already seen.
    pub compacted_id: EventId,
}

impl EventCursor {
    /// Moves past `batch`, which was read after `after_id`. Returns `false` instead if events that
    /// the reader needs have been deleted.
    #[must_use]
    pub fn advance_past(&mut self, batch: &EventBatch) -> bool {
        let is_complete =
            self.after_id == 0 || batch.compacted_id <= self.after_id.max(self.compacted_id);
        if is_complete {
            *self = Self { after_id: batch.last_id, compacted_id: batch.compacted_id };
        }
        is_complete
    }
}

impl EventLog {
    /// In the data directory.
    pub const FILE_NAME: &str = "events-v1.redb";

    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let database = Database::new(disk, Self::FILE_NAME, |transaction| {
            transaction.open_table(BATCHES)?;
            transaction.open_table(OPEN_EVENTS).map(drop)
        });
        Self { database, tracker: Mutex::default() }
    }

    /// Appends the events that turn the announced entries into those of `blocklist`. Like
    /// [`Self::record_result`], it returns the log's last id, and has no effect if it fails.
    pub fn record_blocklist(&self, blocklist: &Blocklist, now: Timestamp) -> Result<EventId> {
        self.use_tracker(|tracker| {
            tracker.record_blocklist(blocklist, now);
            match tracker.update.events.is_empty() {
                true => Ok(tracker.progress.last_id),
                false => self.commit_update(tracker),
            }
        })
    }

    /// Appends the events about the floods and `own_sources` of a published `epoch`.
    pub fn record_result(
        &self,
        epoch: Epoch,
        activity: &Activity,
        own_sources: &[(IpNet, Evidence)],
        first_unexpired_epoch: Epoch,
        now: Timestamp,
    ) -> Result<EventId> {
        self.use_tracker(|tracker| {
            tracker.record_floods(epoch, activity, now);
            tracker.record_own_sources(epoch, own_sources, first_unexpired_epoch, now);
            tracker.progress.next_epoch = Some(epoch + 1);
            self.commit_update(tracker)
        })
    }

    /// Returns the epoch after the last one given to [`Self::record_result`].
    pub fn find_next_epoch(&self) -> Result<Option<Epoch>> {
        self.use_tracker(|tracker| Ok(tracker.progress.next_epoch))
    }

    /// Returns the `first_epoch` of each announced entry.
    pub fn list_first_epochs(&self) -> Result<BTreeMap<IpNet, Epoch>> {
        self.use_tracker(|tracker| Ok(tracker.list_first_epochs()))
    }

    /// Returns the first retained events after `after_id`.
    pub fn read_batch(&self, after_id: EventId) -> Result<EventBatch> {
        self.database.read_snapshot(|transaction| {
            let compacted_id = read_compacted_id(transaction)?;
            let mut batch = EventBatch { lines: String::new(), last_id: after_id, compacted_id };
            if after_id < compacted_id {
                let open_events = transaction.open_table(OPEN_EVENTS)?;
                let rows = open_events.range((Excluded(after_id), Included(compacted_id)))?;
                for row in rows.take(MAX_BATCH_LENGTH) {
                    let (id, line) = row?;
                    batch.lines.extend([line.value(), "\n"]);
                    batch.last_id = id.value();
                }
            }
            let batches = transaction.open_table(BATCHES)?;
            if batch.lines.is_empty()
                && let Some(row) = batches.range((Excluded(after_id), Unbounded))?.next()
            {
                let (last_id, value) = row?;
                let (first_id, _, compressed) = value.value();
                let lines = String::from_utf8(zstd::decode_all(compressed)?)?;
                let skipped_count = (after_id + 1).saturating_sub(first_id) as usize;
                batch.lines.extend(lines.split_inclusive('\n').skip(skipped_count));
                batch.last_id = last_id.value();
            }
            Ok(batch)
        })
    }

    /// Returns the log's last id, or 0 if it has never had an event.
    pub fn read_last_id(&self) -> Result<EventId> {
        self.database.read_snapshot(|transaction| Ok(read_progress(transaction)?.last_id))
    }

    /// Returns the id after which every retained event is from `time` or later.
    pub fn find_id_before(&self, time: Timestamp) -> Result<EventId> {
        let (mut low, mut high) = (0, self.read_last_id()?);
        while low < high {
            let middle = low.midpoint(high);
            let lines = self.read_batch(middle)?.lines;
            let next =
                lines.lines().next().map(serde_json::from_str::<super::Event>).transpose()?;
            match next {
                Some(event) if event.time < time => low = event.id,
                _ => high = middle,
            }
        }
        Ok(low)
    }

    /// Deletes the events before `time`, and those beyond [`MAX_EVENT_COUNT`], unless they are open.
    pub fn remove_events_before(&self, time: Timestamp) -> Result<()> {
        let oldest_id = self.read_last_id()?.saturating_sub(MAX_EVENT_COUNT);
        self.database.commit_change(|transaction| {
            let mut batches = transaction.open_table(BATCHES)?;
            while batches.first()?.is_some_and(|(last_id, value)| {
                last_id.value() < oldest_id || value.value().1 < time.as_millisecond()
            }) {
                batches.pop_first()?;
            }
            Ok(())
        })
    }

    /// Returns the position up to which `consumer` has acknowledged events.
    pub fn read_cursor(&self, consumer: &str) -> Result<EventCursor> {
        self.database
            .read_snapshot(|snapshot| read_metadata(snapshot, &format!("cursor {consumer}")))
    }

    pub fn write_cursor(&self, consumer: &str, cursor: EventCursor) -> Result<()> {
        let name = format!("cursor {consumer}");
        self.database.commit_change(|transaction| write_metadata(transaction, &name, &cursor))
    }

    fn use_tracker<T>(&self, action: impl FnOnce(&mut Tracker) -> Result<T>) -> Result<T> {
        let mut slot = self.tracker.lock();
        let mut tracker =
            slot.take().map_or_else(|| self.database.read_snapshot(read_tracker), Ok)?;
        action(&mut tracker).inspect(|_| *slot = Some(tracker))
    }

    fn commit_update(&self, tracker: &mut Tracker) -> Result<EventId> {
        self.database.commit_change(|transaction| {
            write_update(transaction, std::mem::take(&mut tracker.update))?;
            write_metadata(transaction, PROGRESS_KEY, &tracker.progress)?;
            Ok(tracker.progress.last_id)
        })
    }
}

fn read_progress(transaction: &ReadTransaction) -> Result<Progress> {
    read_metadata(transaction, PROGRESS_KEY)
}

fn read_compacted_id(transaction: &ReadTransaction) -> Result<EventId> {
    match transaction.open_table(BATCHES)?.first()? {
        Some((_, value)) => Ok(value.value().0 - 1),
        None => Ok(read_progress(transaction)?.last_id),
    }
}

fn read_tracker(transaction: &ReadTransaction) -> Result<Tracker> {
    let mut tracker = Tracker::default();
    tracker.progress = read_progress(transaction)?;
    for row in transaction.open_table(OPEN_EVENTS)?.iter()? {
        tracker.restore_open_event(serde_json::from_str(row?.1.value())?);
    }
    Ok(tracker)
}

fn write_update(transaction: &WriteTransaction, update: Update) -> Result<()> {
    let mut batches = transaction.open_table(BATCHES)?;
    for events in update.events.chunks(MAX_BATCH_LENGTH) {
        let mut lines = Vec::new();
        for event in events {
            serde_json::to_writer(&mut lines, event)?;
            lines.push(b'\n');
        }
        let (first, last) = (&events[0], &events[events.len() - 1]);
        batches
            .insert(last.id, (first.id, last.time.as_millisecond(), &*compress_bytes(&lines)?))?;
    }
    let mut open_events = transaction.open_table(OPEN_EVENTS)?;
    for id in update.closed_ids {
        open_events.remove(id)?;
    }
    for event in update.open_events {
        open_events.insert(event.id, &*serde_json::to_string(&event)?)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use sodalis_blocklist::{BlocklistSettings, Listing, PrefixSet};
    use sodalis_host::SystemDisk;
    use tempfile::TempDir;

    use super::*;
    use crate::{Change, Event};

    fn get_time(seconds: i64) -> Timestamp {
        Timestamp::from_second(1_800_000_000 + seconds).unwrap()
    }

    fn open_log(directory: &TempDir) -> EventLog {
        EventLog::new(Arc::new(SystemDisk::open_directory(directory.path()).unwrap()))
    }

    /// Records a list of the hosts whose last octets are in `range`.
    fn record_hosts(log: &EventLog, range: std::ops::Range<u8>, seconds: i64) -> EventId {
        let listings = range.map(|octet| Listing {
            prefix: IpNet::new_assert([11, 0, 0, octet].into(), 32),
            first_epoch: Epoch(1),
            last_epoch: Epoch(1),
            evidence: Evidence::default(),
        });
        let (protected, settings) = (PrefixSet::default(), BlocklistSettings::default());
        let blocklist = Blocklist::from_listings(listings, &protected, &settings, |_| get_time(0));
        log.record_blocklist(&blocklist, get_time(seconds)).unwrap()
    }

    fn read_events(log: &EventLog, mut after_id: EventId) -> Vec<Event> {
        let mut events = Vec::new();
        while let batch = log.read_batch(after_id).unwrap()
            && !batch.lines.is_empty()
        {
            events.extend(
                batch.lines.lines().map(|line| serde_json::from_str::<Event>(line).unwrap()),
            );
            after_id = batch.last_id;
        }
        events
    }

    #[test]
    fn compaction_keeps_the_listing_of_every_current_entry() {
        let directory = TempDir::new().unwrap();
        let log = open_log(&directory);
        record_hosts(&log, 0..200, 0);
        let compacted_id = record_hosts(&log, 10..210, 10);
        record_hosts(&log, 10..220, 20);
        let all_events = read_events(&log, 0);
        assert_eq!(read_events(&log, all_events[149].id), all_events[150..]);

        log.remove_events_before(get_time(20)).unwrap();
        assert_eq!(log.read_batch(0).unwrap().compacted_id, compacted_id);
        let advance_cursor = |cursor: &mut EventCursor| {
            cursor.advance_past(&log.read_batch(cursor.after_id).unwrap())
        };
        let mut new_cursor = EventCursor::default();
        assert!((0..4).all(|_| advance_cursor(&mut new_cursor)));
        assert!(!advance_cursor(&mut EventCursor { after_id: compacted_id - 1, compacted_id: 0 }));
        let is_listing = |event: &&Event| matches!(event.change, Change::SourceListed(_));
        let expected = Vec::from_iter(all_events[10..].iter().filter(is_listing).cloned());
        assert_eq!(read_events(&log, 0), expected);
        for (seconds, expected_count) in [(-5, 210), (10, 20), (11, 10), (20, 10), (21, 0)] {
            let after_id = log.find_id_before(get_time(seconds)).unwrap();
            assert_eq!(read_events(&log, after_id).len(), expected_count, "seconds={seconds}");
        }
    }

    #[test]
    fn corrupt_file_is_replaced_by_a_log_with_higher_ids() {
        let directory = TempDir::new().unwrap();
        let old_id = record_hosts(&open_log(&directory), 0..5, 0);
        std::fs::write(directory.path().join(EventLog::FILE_NAME), [7; 5000]).unwrap();
        let log = open_log(&directory);
        record_hosts(&log, 0..5, 1);
        assert!(log.read_batch(old_id).unwrap().compacted_id > old_id);
        assert_eq!(read_events(&log, 0).len(), 5);
    }
}
