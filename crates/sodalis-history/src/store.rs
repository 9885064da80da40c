//! The store, and the one function through which results change it.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use parking_lot::Mutex;
use redb::WriteTransaction;
use sodalis_blocklist::StoredEntry;
use sodalis_host::Disk;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;

use crate::addresses::DueSegment;
use crate::database::Database;
use crate::events::Tracker;
use crate::tables::{CREATION_TIME_KEY, read_metadata, write_metadata};
use crate::trends::CountedEpochs;
use crate::updates::{EpochUpdate, ListUpdate};
use crate::{
    AddressIndex, EventId, EventLog, OwnFlood, OwnFloodUpdate, OwnReports, Trends, snapshot,
};

pub struct Store {
    pub events: EventLog,
    pub addresses: AddressIndex,
    pub trends: Trends,
    pub(crate) database: Arc<Database>,
    timing: Timing,
    retention: Duration,
    writer: Mutex<Writer>,
}

#[derive(Default)]
struct Writer {
    /// With the database's generation. `None` after a failed write, which discards its changes.
    tracker: Option<(u64, Tracker)>,
    /// The log's last id when this process first read it.
    start_id: Option<EventId>,
    /// The highest id that this process has stored or found stored.
    committed_id: EventId,
}

/// Where the updates continue.
#[derive(Clone, Copy)]
pub struct Position {
    /// Changes when a corrupt file is replaced, after which updates for the old one fail.
    pub generation: u64,
    /// The first epoch whose floods and own sources have not been recorded.
    pub next_epoch: Option<Epoch>,
    /// The first epoch that the announced entries do not cover.
    pub next_listed_epoch: Option<Epoch>,
}

/// What one transaction applies.
#[derive(Clone, Copy)]
pub struct Update<'a> {
    pub generation: u64,
    pub time: Timestamp,
    pub epoch: Option<EpochUpdate<'a>>,
    pub list: Option<ListUpdate<'a>>,
}

/// What one epoch changes in the address history and the trends.
struct HistoryUpdate<'a> {
    epoch: EpochUpdate<'a>,
    /// The earlier epochs, if they must be stored first.
    segment: Option<DueSegment>,
    counted: CountedEpochs,
}

impl Position {
    fn new(Tracker { progress, .. }: &Tracker, generation: u64) -> Self {
        Self {
            generation,
            next_epoch: progress.next_epoch,
            next_listed_epoch: progress.next_listed_epoch,
        }
    }
}

impl Store {
    /// In the data directory. The name dates from when the file had only the events.
    pub const FILE_NAME: &str = crate::database::PATH;

    /// Has the last file that was corrupt.
    pub const CORRUPT_FILE_NAME: &str = crate::database::CORRUPT_PATH;

    pub fn new(disk: Arc<dyn Disk>, timing: Timing, retention: Duration) -> Self {
        let database = Arc::new(Database::new(disk, timing, retention));
        Self {
            events: EventLog { database: database.clone(), assignment_lock: Mutex::default() },
            addresses: AddressIndex::new(database.clone(), timing, retention),
            trends: Trends::new(database.clone(), timing),
            database,
            timing,
            retention,
            writer: Mutex::default(),
        }
    }

    /// Sets where the epochs come from whose results can be read again. The repair of a corrupt file
    /// deletes no intact row of earlier ones. Only the first call counts.
    pub fn follow_ledger(
        &self,
        get_epochs: impl Fn() -> std::ops::Range<Epoch> + Send + Sync + 'static,
    ) {
        self.database.get_ledger_epochs.get_or_init(|| Box::new(get_epochs));
    }

    /// Precedes the first update of each generation. The address history and the trends continue at
    /// [`AddressIndex::get_next_epoch`].
    pub fn load_position(&self) -> Result<Position> {
        self.use_tracker(|tracker, generation| {
            self.addresses.discard_pending_rows()?;
            self.trends.load_end_epoch()?;
            Ok(Position::new(tracker, generation))
        })
    }

    /// Waits until the file of `generation` has been replaced, because it was corrupt. Readers then
    /// fail until an update has the current list.
    pub async fn wait_for_replacement(&self, generation: u64) {
        // The sender lives as long as `self`.
        let _ = self.database.generation.subscribe().wait_for(|&other| other != generation).await;
    }

    /// Applies `update` to the announced entries, the events, the withdrawn bans, the address
    /// history, the trends and the position, atomically and durably. Returns the log's last id. It may be
    /// repeated after an error.
    pub fn apply_update(&self, update: Update) -> Result<EventId> {
        let Update { generation, time, epoch, list } = update;
        self.use_tracker(|tracker, _| {
            epoch.inspect(|epoch| tracker.record_epoch(epoch, self.timing, time));
            list.inspect(|list| tracker.record_list(list, time));
            let history = epoch.map_or(Ok(None), |epoch| self.prepare_history(epoch))?;
            if tracker.has_changes() || history.is_some() {
                let retention_start = time.checked_sub(self.retention).unwrap_or(Timestamp::MIN);
                self.commit_history(generation, history, |transaction| {
                    tracker.write_changes(transaction, retention_start)
                })?;
            }
            if list.is_some_and(|list| list.past_time.is_none()) {
                // No replacement can begin while a snapshot is open.
                self.database.read_snapshot(|_| {
                    self.check_generation(generation)?;
                    self.database.is_rebuilding.store(false, Ordering::Relaxed);
                    Ok(())
                })?;
            }
            Ok(tracker.progress.last_id)
        })
    }

    /// Appends the events of the member's own floods. Returns the log's last id.
    pub fn record_own_floods(&self, update: &OwnFloodUpdate, now: Timestamp) -> Result<EventId> {
        self.use_tracker(|tracker, generation| {
            tracker.record_own_floods(update, now);
            if tracker.has_changes() {
                self.commit_in_generation(generation, |transaction| {
                    tracker.write_changes(transaction, Timestamp::MIN)
                })?;
            }
            Ok(tracker.progress.last_id)
        })
    }

    /// Returns the member's floods that have a start event and no end, and their last
    /// [`OwnFloodUpdate::export_epoch_count`].
    pub fn list_own_floods(&self) -> Result<(Vec<OwnFlood>, Option<u64>)> {
        self.use_tracker(|tracker, _| Ok(tracker.list_own_floods()))
    }

    /// Adds `epoch` to only the address history and the trends, which lag after a start.
    pub fn index_epoch(&self, generation: u64, epoch: &EpochUpdate) -> Result<()> {
        let writer = self.writer.lock();
        self.check_generation(generation)?;
        let Some(history) = self.prepare_history(*epoch)? else { return Ok(()) };
        if history.segment.is_some() {
            return self.commit_history(generation, Some(history), |_| Ok(()));
        }
        self.extend_history(history);
        let end_epoch =
            writer.tracker.as_ref().and_then(|(_, tracker)| tracker.progress.next_epoch);
        // Readers get the trends from now on, also with a full disk. The next update repeats the write.
        if end_epoch == Some(epoch.epoch + 1)
            && let Err(error) = self.commit_history(generation, None, |_| Ok(()))
        {
            tracing::warn!("cannot store the newest trends: {error:#}");
        }
        Ok(())
    }

    /// Stores the address history and the trends that are in memory only.
    pub fn save_history(&self, generation: u64) -> Result<()> {
        let _writer = self.writer.lock();
        if let Some(segment) = self.addresses.create_segment()? {
            self.commit_history(generation, None, |it| self.write_history(&segment, it))?;
            self.discard_stored_history();
        }
        Ok(())
    }

    /// Fills a log that has never had an event from [`EventLog::BACKUP_FILE_NAME`], if that exists.
    pub fn import_events(&self, now: Timestamp) -> Result<Position> {
        self.use_tracker(|tracker, generation| {
            tracker.import_backup(&self.database, now)?;
            Ok(Position::new(tracker, generation))
        })
    }

    /// Records that events after the last one may have been served and lost, if `is_loss_suspected`
    /// or if the file is a copy. A copy has another `creation_time` than the stored one.
    ///
    /// Otherwise it returns the period of such events, for [`Self::record_loss`].
    pub fn check_for_loss(
        &self,
        is_loss_suspected: bool,
        creation_time: Option<Timestamp>,
        now: Timestamp,
    ) -> Result<Option<Range<Timestamp>>> {
        self.use_tracker(|tracker, generation| {
            let mut period = Some(tracker.get_loss_start()..now);
            let stored_time: Option<Timestamp> = self
                .database
                .read_snapshot(|snapshot| read_metadata(snapshot, CREATION_TIME_KEY))?;
            if is_loss_suspected || (stored_time.is_some() && stored_time != creation_time) {
                tracing::warn!("the event log may lack events that were served");
                tracker.mark_loss(now);
                period = None;
            } else if stored_time == creation_time {
                return Ok(period);
            }
            self.commit_in_generation(generation, |transaction| {
                write_metadata(transaction, CREATION_TIME_KEY, &creation_time)?;
                tracker.write_changes(transaction, Timestamp::MIN)
            })?;
            Ok(period)
        })
    }

    /// Records a loss that has shown only after [`Self::check_for_loss`].
    pub fn record_loss(&self, period: Range<Timestamp>, now: Timestamp) -> Result<()> {
        self.use_tracker(|tracker, generation| {
            tracing::warn!("the event log may lack events that were served");
            tracker.mark_lost_period(period, now);
            self.commit_in_generation(generation, |transaction| {
                tracker.write_changes(transaction, Timestamp::MIN)
            })
        })
    }

    /// Returns the announced entries in order, unless the store ends before `min_epoch`.
    pub fn list_entries(&self, min_epoch: Epoch) -> Result<Vec<StoredEntry>> {
        self.use_tracker(|tracker, _| {
            let is_recent = tracker.progress.next_epoch >= Some(min_epoch);
            Ok(if is_recent { tracker.list_entries() } else { Vec::new() })
        })
    }

    pub fn read_own_reports(&self) -> Result<OwnReports> {
        OwnReports::read_from_database(self.database.clone())
    }

    /// Writes the state after one transaction, for [`crate::save_snapshot`]. Updates continue.
    pub fn write_snapshot(&self, output: &mut impl Write) -> Result<()> {
        self.database.read_for_client(|snapshot| snapshot::write_snapshot(snapshot, output))?
    }

    #[cfg(test)]
    pub(crate) fn remove_events_before(&self, time: Timestamp) -> Result<()> {
        self.use_tracker(|tracker, _| {
            self.database.commit_change(|transaction| {
                tracker.compact_log(transaction, time)?;
                tracker.write_changes(transaction, time)
            })
        })
    }

    fn write_history(&self, segment: &DueSegment, transaction: &WriteTransaction) -> Result<()> {
        segment.write_segment(transaction)?;
        self.trends.write_pending_totals(transaction)
    }

    /// Returns `None` unless the address history and the trends continue with `epoch`.
    fn prepare_history<'a>(&self, epoch: EpochUpdate<'a>) -> Result<Option<HistoryUpdate<'a>>> {
        if !self.addresses.is_next_epoch(&epoch) {
            return Ok(None);
        }
        let segment = self.addresses.find_due_segment(&epoch)?;
        let counted = self.trends.count_epochs(self.addresses.get_next_epoch(), &epoch)?;
        Ok(Some(HistoryUpdate { epoch, segment, counted }))
    }

    /// Commits `change` together with `history` and the unsaved totals of single results.
    fn commit_history(
        &self,
        generation: u64,
        history: Option<HistoryUpdate>,
        change: impl FnOnce(&WriteTransaction) -> Result<()>,
    ) -> Result<()> {
        self.commit_in_generation(generation, |transaction| {
            self.trends
                .write_unsaved_totals(history.as_ref().map(|it| &it.counted), transaction)?;
            let mut segments = history.iter().flat_map(|history| &history.segment);
            segments.try_for_each(|segment| self.write_history(segment, transaction))?;
            change(transaction)
        })?;
        history.into_iter().for_each(|history| self.extend_history(history));
        self.trends.discard_unsaved_totals();
        Ok(())
    }

    /// The `segment`, if there is one, must have been stored.
    fn extend_history(&self, HistoryUpdate { epoch, segment, counted }: HistoryUpdate) {
        if segment.is_some() {
            self.discard_stored_history();
        }
        self.trends.add_epochs(counted);
        self.addresses.add_epoch(&epoch);
    }

    fn discard_stored_history(&self) {
        self.trends.discard_pending_totals();
        self.addresses.discard_stored_rows();
    }

    fn check_generation(&self, generation: u64) -> Result<()> {
        ensure!(generation == *self.database.generation.borrow(), "the file has been replaced");
        Ok(())
    }

    fn commit_in_generation(
        &self,
        generation: u64,
        change: impl FnOnce(&WriteTransaction) -> Result<()>,
    ) -> Result<()> {
        self.database.commit_change(|transaction| {
            self.check_generation(generation)?;
            change(transaction)
        })
    }

    /// `action` also gets the generation from which the tracker was read.
    fn use_tracker<T>(&self, action: impl FnOnce(&mut Tracker, u64) -> Result<T>) -> Result<T> {
        let writer = &mut *self.writer.lock();
        let (generation, mut tracker) = self.database.read_snapshot(|snapshot| {
            // Any reader may have found the file corrupt, and replaced it.
            let generation = *self.database.generation.borrow();
            let current = writer.tracker.take().filter(|(other, _)| *other == generation);
            current.map_or_else(|| Ok((generation, Tracker::read_state(snapshot)?)), Ok)
        })?;
        let last_id = tracker.progress.last_id;
        tracker.needs_new_ids = last_id <= *writer.start_id.get_or_insert(last_id);
        tracker.committed_id = writer.committed_id;
        let output = action(&mut tracker, generation)?;
        writer.committed_id = writer.committed_id.max(tracker.progress.last_id);
        writer.tracker = Some((generation, tracker));
        Ok(output)
    }
}
