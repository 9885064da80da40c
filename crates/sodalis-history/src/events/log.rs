//! Stores events. Retention compacts the log: an open event outlives it, so a consumer that reads
//! from the start always ends with the whole blocklist.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use ipnet::IpNet;
use jiff::Timestamp;
use parking_lot::Mutex;
use redb::{ReadTransaction, ReadableTable, TableDefinition, WriteTransaction};
use sodalis_blocklist::{Blocklist, BlocklistEntry, Evidence};
use sodalis_host::Disk;
use sodalis_protocol::Epoch;
use sodalis_sketch::Activity;

use super::tracker::{Progress, Tracker, convert_to_id};
use super::{Event, EventBatch, EventCursor, EventId};
use crate::database::{Database, METADATA, compress_bytes, read_metadata, write_metadata};

/// About 40 KB of JSON, which is what one reader holds at a time.
const MAX_BATCH_LENGTH: usize = 128;
/// Bounds the file at about 250 MB when an outbreak replaces the whole list in every epoch.
const MAX_EVENT_COUNT: u64 = 10_000_000;
const PROGRESS_KEY: &str = "progress";
/// [`Tracker::list_expiries`], in postcard and compressed with zstd.
const EXPIRIES_KEY: &str = "expiries";
/// No event that is deleted, or that an imported backup lacks, is later. In Unix milliseconds.
pub(super) const COMPACTED_TIME_KEY: &str = "compacted time";
/// When the file system created the file in which the log was last used.
const CREATION_TIME_KEY: &str = "creation time";
/// The last id from a backup, which may lack any of the earlier ones.
pub(super) const RESTORED_ID_KEY: &str = "restored id";

/// By the last id of a batch: its first id, its time in Unix milliseconds, and its JSON lines
/// compressed with zstd.
const BATCHES: TableDefinition<EventId, (EventId, i64, &[u8])> = TableDefinition::new("batches");
/// The JSON of each open event.
const OPEN_EVENTS: TableDefinition<EventId, &str> = TableDefinition::new("open_events");

pub struct EventLog {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) database: Database,
    /// `None` until it has been read, and after a failed write, which discards its changes.
    tracker: Mutex<Option<Tracker>>,
    /// The highest id that this process has stored or found stored.
    committed_id: AtomicU64,
    /// The highest id that a reader can have from this log: the last one at the start, or one that
    /// it has read since. A higher one comes from a later state of the disk, which is lost.
    served_id: Mutex<Option<EventId>>,
}

impl EventLog {
    /// In the data directory.
    pub const FILE_NAME: &str = "events-v1.redb";

    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let database = Database::new(disk.clone(), Self::FILE_NAME, |transaction| {
            transaction.open_table(BATCHES)?;
            transaction.open_table(OPEN_EVENTS).map(drop)
        });
        Self {
            disk,
            database,
            tracker: Mutex::default(),
            committed_id: AtomicU64::new(0),
            served_id: Mutex::default(),
        }
    }

    /// Appends the events that turn the announced entries into those of `blocklist`, which covers
    /// the epochs before `next_epoch`. Like the other functions that append, it returns the log's
    /// last id, and has no effect if it fails.
    pub fn record_blocklist(
        &self,
        blocklist: &Blocklist,
        next_epoch: Epoch,
        now: Timestamp,
    ) -> Result<EventId> {
        self.use_tracker(|tracker| {
            tracker.record_blocklist(blocklist, now);
            let last_id = self.commit_listings(tracker, next_epoch)?;
            self.database.is_replaced.send_replace(false);
            Ok(last_id)
        })
    }

    /// Waits until a corrupt file has been replaced. Readers then fail until [`Self::record_blocklist`].
    pub async fn wait_for_replacement(&self) {
        self.database.wait_for_replacement().await;
    }

    /// Appends the events of an `epoch` that no recorded blocklist has covered. `blocklist` is the
    /// list just after its result.
    pub fn record_missed_epoch(
        &self,
        (epoch, close_time): (Epoch, Timestamp),
        blocklist: &Blocklist,
        now: Timestamp,
    ) -> Result<EventId> {
        self.use_tracker(|tracker| {
            tracker.record_missed_epoch((epoch, close_time), blocklist, now);
            self.commit_listings(tracker, epoch + 1)
        })
    }

    /// Records that events after the last one may have been served and lost. New events get ids
    /// beyond theirs, and readers that have one of them must start again.
    pub fn record_loss(&self, now: Timestamp) -> Result<()> {
        self.use_tracker(|tracker| {
            tracker.mark_loss(now);
            self.commit_update(tracker).map(drop)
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

    /// Returns the first epoch that the recorded blocklists do not cover.
    pub fn find_next_listed_epoch(&self) -> Result<Option<Epoch>> {
        self.use_tracker(|tracker| Ok(tracker.progress.next_listed_epoch))
    }

    /// Takes the time at which the file was created. If the log has stored another one, the file is
    /// a copy, whose original may have had further events, and it records a loss.
    pub fn check_creation_time(&self, creation_time: Timestamp, now: Timestamp) -> Result<()> {
        let stored: Option<Timestamp> =
            self.database.read_snapshot(|snapshot| read_metadata(snapshot, CREATION_TIME_KEY))?;
        match stored {
            Some(time) if time == creation_time => return Ok(()),
            Some(_) => self.record_loss(now)?,
            None => {}
        }
        self.database.commit_change(|transaction| {
            write_metadata(transaction, CREATION_TIME_KEY, &creation_time)
        })
    }

    /// Returns the announced entries, in order.
    pub fn list_entries(&self) -> Result<Vec<BlocklistEntry>> {
        self.use_tracker(|tracker| Ok(tracker.list_entries()))
    }

    /// Returns the first retained events after `after_id`.
    pub fn read_batch(&self, after_id: EventId) -> Result<EventBatch> {
        let served_id = self.load_served_id()?;
        let mut batch = self.database.read_for_client(|snapshot| read_batch(snapshot, after_id))?;
        batch.is_after_lost_event |= after_id > served_id;
        if !batch.is_after_lost_event {
            self.mark_served(batch.last_id);
        }
        Ok(batch)
    }

    /// Returns the log's last id, or 0 if it has never had an event.
    pub fn read_last_id(&self) -> Result<EventId> {
        self.database.read_snapshot(|transaction| Ok(read_progress(transaction)?.last_id))
    }

    /// Returns the position after which every retained event is from `time` or later, or `None`
    /// if events from then may be lost. The log refuses the position if it has deleted events since
    /// `time`, but retains earlier ones.
    pub fn find_cursor_at(&self, time: Timestamp) -> Result<Option<EventCursor>> {
        self.load_served_id()?;
        self.database.read_for_client(|snapshot| {
            let read_next_event = |after_id| {
                let lines = read_batch(snapshot, after_id)?.lines;
                anyhow::Ok(lines.lines().next().map(serde_json::from_str::<Event>).transpose()?)
            };
            let Progress { last_id, loss_id, initial_loss_id, .. } = read_progress(snapshot)?;
            let (mut low, mut high) = (0, last_id);
            while low < high {
                let middle = low.midpoint(high);
                match read_next_event(middle)? {
                    Some(event) if event.time < time => low = event.id,
                    _ => high = middle,
                }
            }
            self.mark_served(low);
            let position = low.max(convert_to_id(time));
            // The ids start from the time of the first event, and of each loss.
            let max_next_id = if low == 0 { loss_id } else { position + 1 };
            let is_in_loss = position < initial_loss_id
                || (position < loss_id
                    && read_next_event(low)?.is_none_or(|event| event.id > max_next_id));
            let compacted_millis: i64 = read_metadata(snapshot, COMPACTED_TIME_KEY)?;
            let compacted_id = match time.as_millisecond() > compacted_millis {
                true => read_batch(snapshot, low)?.compacted_id,
                false => 0,
            };
            Ok((!is_in_loss).then_some(EventCursor { after_id: low, compacted_id, loss_id }))
        })
    }

    /// Deletes the events before `time`, and those beyond [`MAX_EVENT_COUNT`], unless they are open.
    /// The newest batch stays, so that a reader can resume after the last event that it is given.
    pub fn remove_events_before(&self, time: Timestamp) -> Result<()> {
        let stored_millis: i64 =
            self.database.read_snapshot(|snapshot| read_metadata(snapshot, COMPACTED_TIME_KEY))?;
        self.database.commit_change(|transaction| {
            let mut batches = transaction.open_table(BATCHES)?;
            // Ids are not consecutive across a loss, so the events are counted.
            let mut lengths_and_times = Vec::new();
            for row in batches.iter()? {
                let (last_id, value) = row?;
                lengths_and_times.push((last_id.value() + 1 - value.value().0, value.value().1));
            }
            let mut later_count: u64 = lengths_and_times.iter().map(|(length, _)| length).sum();
            let mut compacted_millis = None;
            for (length, millis) in lengths_and_times {
                later_count -= length;
                if later_count == 0
                    || (later_count <= MAX_EVENT_COUNT && millis >= time.as_millisecond())
                {
                    break;
                }
                batches.pop_first()?;
                compacted_millis = Some(millis.max(stored_millis));
            }
            compacted_millis
                .map_or(Ok(()), |millis| write_metadata(transaction, COMPACTED_TIME_KEY, &millis))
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

    /// The first call, which precedes every append, reads it from the file.
    fn load_served_id(&self) -> Result<EventId> {
        let mut served_id = self.served_id.lock();
        let id = served_id.map_or_else(|| self.read_last_id(), Ok)?;
        Ok(*served_id.insert(id))
    }

    fn mark_served(&self, id: EventId) {
        let mut served_id = self.served_id.lock();
        *served_id = served_id.max(Some(id));
    }

    pub(super) fn use_tracker<T>(
        &self,
        action: impl FnOnce(&mut Tracker) -> Result<T>,
    ) -> Result<T> {
        self.load_served_id()?;
        let mut slot = self.tracker.lock();
        // Any reader may have found the file corrupt, and replaced it.
        let stored_id = self.read_last_id()?;
        let is_replaced = *self.database.is_replaced.borrow();
        let current = slot.take().filter(|it| it.progress.last_id == stored_id && !is_replaced);
        let mut tracker = current.map_or_else(|| self.database.read_snapshot(read_tracker), Ok)?;
        let committed_id = self.committed_id.load(Ordering::Relaxed);
        if tracker.progress.last_id < committed_id {
            tracker.progress.loss_id = tracker.progress.loss_id.max(committed_id + 1);
        }
        let output = action(&mut tracker)?;
        self.committed_id.fetch_max(tracker.progress.last_id, Ordering::Relaxed);
        *slot = Some(tracker);
        Ok(output)
    }

    /// Without new events, the next commit stores the position and the extended expiries.
    fn commit_listings(&self, tracker: &mut Tracker, next_epoch: Epoch) -> Result<EventId> {
        let previous_epoch = tracker.progress.next_listed_epoch;
        tracker.progress.next_listed_epoch = previous_epoch.max(Some(next_epoch));
        match tracker.update.events.is_empty() && previous_epoch.is_some() {
            true => Ok(tracker.progress.last_id),
            false => self.commit_update(tracker),
        }
    }

    fn commit_update(&self, tracker: &mut Tracker) -> Result<EventId> {
        self.database.commit_change(|transaction| write_update(transaction, tracker))?;
        Ok(tracker.progress.last_id)
    }
}

fn read_batch(transaction: &ReadTransaction, after_id: EventId) -> Result<EventBatch> {
    let Progress { last_id, loss_id, .. } = read_progress(transaction)?;
    let batches = transaction.open_table(BATCHES)?;
    let deleted_id = batches.first()?.map_or(last_id, |(_, value)| value.value().0 - 1);
    let compacted_id = deleted_id.max(read_metadata(transaction, RESTORED_ID_KEY)?);
    let next_row = batches.range(after_id..)?.next().transpose()?;
    let is_stored = next_row.is_some_and(|(_, value)| value.value().0 <= after_id);
    let is_after_lost_event = after_id > deleted_id && !is_stored;
    let mut batch = EventBatch {
        lines: String::new(),
        last_id: after_id,
        compacted_id,
        loss_id,
        is_after_lost_event,
        snapshot_id: None,
    };
    if after_id < deleted_id {
        let open_events = transaction.open_table(OPEN_EVENTS)?;
        let rows = open_events.range((Excluded(after_id), Included(deleted_id)))?;
        for row in rows.take(MAX_BATCH_LENGTH) {
            let (id, line) = row?;
            batch.lines.extend([line.value(), "\n"]);
            (batch.last_id, batch.snapshot_id) = (id.value(), Some(last_id));
        }
    }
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
}

fn read_progress(transaction: &ReadTransaction) -> Result<Progress> {
    read_metadata(transaction, PROGRESS_KEY)
}

fn read_tracker(transaction: &ReadTransaction) -> Result<Tracker> {
    let mut tracker = Tracker::default();
    tracker.progress = read_progress(transaction)?;
    for row in transaction.open_table(OPEN_EVENTS)?.iter()? {
        tracker.restore_open_event(serde_json::from_str(row?.1.value())?);
    }
    if let Some(bytes) = ReadableTable::get(&transaction.open_table(METADATA)?, EXPIRIES_KEY)? {
        tracker.restore_expiries(postcard::from_bytes(&zstd::decode_all(bytes.value())?)?);
    }
    Ok(tracker)
}

/// Stores the state of `tracker`, and takes its update.
pub(super) fn write_update(transaction: &WriteTransaction, tracker: &mut Tracker) -> Result<()> {
    write_metadata(transaction, PROGRESS_KEY, &tracker.progress)?;
    let expiries = compress_bytes(&postcard::to_stdvec(&tracker.list_expiries())?)?;
    transaction.open_table(METADATA)?.insert(EXPIRIES_KEY, &*expiries)?;
    let update = std::mem::take(&mut tracker.update);
    let mut batches = transaction.open_table(BATCHES)?;
    let runs = update.events.chunk_by(|first, second| first.id + 1 == second.id);
    for events in runs.flat_map(|run| run.chunks(MAX_BATCH_LENGTH)) {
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
    for event in update.open_events {
        open_events.insert(event.id, &*serde_json::to_string(&event)?)?;
    }
    for id in update.closed_ids {
        open_events.remove(id)?;
    }
    Ok(())
}
