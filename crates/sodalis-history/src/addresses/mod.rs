//! An index of results by address, with one row for each day and released host, /24 or /48.
//!
//! The newest epochs are in memory, and are stored as a segment at intervals. The ledger is the
//! write-ahead log: after a restart, or the loss of the file, its results are added again.

mod query;
mod repair;
mod rows;
mod segments;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ipnet::IpNet;
use jiff::Timestamp;
use parking_lot::Mutex;
use redb::{ReadTransaction, WriteTransaction};
use sodalis_blocklist::Evidence;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;

pub use self::query::{AddressHistory, DailyReleases, PrefixReleases, RangeReleases, Releases};
pub(crate) use self::repair::{
    find_day_start, find_first_replaceable_epoch, find_release_end, truncate_history,
};
pub(crate) use self::segments::{SegmentWriter, StoredEvidence};
use crate::database::Database;
use crate::tables::{
    ADDRESS_BLOCKS, EPOCHS_KEY, MISSING_EPOCHS_KEY, read_metadata, write_metadata,
};
use crate::{EpochFindings, EpochUpdate, merge_sorted};
pub use rows::ReleaseCounts;
pub(crate) use rows::widen_to_source;
use rows::{MAX_PENDING_EPOCH_COUNT, Row};

const DAY_MILLIS: u64 = 86_400_000;
const MAX_PENDING_RELEASE_COUNT: usize = 20_000_000;
/// Bounds the rows in memory at 220 MB, plus one result. A million scattered hosts have 2M rows.
const MAX_PENDING_ROW_COUNT: usize = 3_000_000;

pub struct AddressIndex {
    database: Arc<Database>,
    timing: Timing,
    retained_epoch_count: u64,
    pending: Mutex<PendingRows>,
}

/// The epochs that the file lacks. All are of one day.
#[derive(Clone, Default)]
struct PendingRows {
    /// The first epoch that has not been added. Unlike `epochs`, it also passes unpublished ones.
    next_epoch: Epoch,
    epochs: Range<Epoch>,
    rows: Arc<Vec<Row>>,
    release_count: usize,
    missing_epochs: Vec<Range<Epoch>>,
}

/// What the index covers.
struct IndexedEpochs {
    epochs: Range<Epoch>,
    /// The parts of `epochs` whose results were no longer available.
    missing_epochs: Vec<Range<Epoch>>,
}

/// The pending rows, and the metadata of the file once it has them.
pub(crate) struct DueSegment {
    day: u64,
    first_epoch: Epoch,
    rows: Arc<Vec<Row>>,
    first_retained_day: u64,
    stored_epochs: Range<Epoch>,
    missing_epochs: Vec<Range<Epoch>>,
}

impl DueSegment {
    /// Also deletes the days beyond the retention.
    pub fn write_segment(&self, transaction: &WriteTransaction) -> Result<()> {
        write_metadata(transaction, EPOCHS_KEY, &self.stored_epochs)?;
        write_metadata(transaction, MISSING_EPOCHS_KEY, &self.missing_epochs)?;
        transaction
            .open_table(ADDRESS_BLOCKS)?
            .retain_in(..(self.first_retained_day, 0, 0), |_, _| false)?;
        let mut writer = SegmentWriter::new(transaction, self.day, self.first_epoch)?;
        self.rows.iter().try_for_each(|&row| writer.add_row(row))?;
        writer.finish_block()
    }
}

impl PendingRows {
    fn add_missing_epochs(&mut self, epochs: Range<Epoch>) {
        match self.missing_epochs.last_mut() {
            _ if epochs.is_empty() => {}
            Some(last) if last.end == epochs.start => last.end = epochs.end,
            _ => self.missing_epochs.push(epochs),
        }
    }
}

impl AddressIndex {
    pub(crate) fn new(database: Arc<Database>, timing: Timing, retention: Duration) -> Self {
        let retained_epoch_count = retention.as_secs().div_ceil(timing.epoch_seconds);
        Self { database, timing, retained_epoch_count, pending: Mutex::default() }
    }

    /// Returns the first epoch that the index lacks.
    pub fn get_next_epoch(&self) -> Epoch {
        self.pending.lock().next_epoch
    }

    /// Returns the first epoch whose result a restart would have to read from the ledger again.
    pub fn get_first_unsaved_epoch(&self) -> Epoch {
        let pending = self.pending.lock();
        if pending.epochs.is_empty() { pending.next_epoch } else { pending.epochs.start }
    }

    pub(crate) fn is_next_epoch(&self, update: &EpochUpdate) -> bool {
        (update.expected_epoch..=update.epoch).contains(&self.get_next_epoch())
    }

    pub(crate) fn discard_pending_rows(&self) -> Result<()> {
        let epochs: Range<Epoch> =
            self.database.read_snapshot(|snapshot| read_metadata(snapshot, EPOCHS_KEY))?;
        *self.pending.lock() = PendingRows { next_epoch: epochs.end, ..PendingRows::default() };
        Ok(())
    }

    /// Returns the pending rows if they must be stored before `update` is added.
    pub(crate) fn find_due_segment(&self, update: &EpochUpdate) -> Result<Option<DueSegment>> {
        let PendingRows { epochs, rows, release_count, .. } = self.pending.lock().clone();
        // The ledger keeps the pending epochs, also beyond its retention.
        let max_epoch_count = MAX_PENDING_EPOCH_COUNT.min(self.retained_epoch_count / 4);
        let is_due = self.get_day(epochs.start) != self.get_day(update.epoch)
            || epochs.start + max_epoch_count <= update.epoch
            || release_count > MAX_PENDING_RELEASE_COUNT
            || rows.len() > MAX_PENDING_ROW_COUNT;
        if !is_due || !matches!(update.findings, EpochFindings::Published { .. }) {
            return Ok(None);
        }
        self.create_segment()
    }

    /// Returns the pending rows, if there are any.
    pub(crate) fn create_segment(&self) -> Result<Option<DueSegment>> {
        let PendingRows { epochs, rows, missing_epochs, .. } = self.pending.lock().clone();
        if epochs.is_empty() {
            return Ok(None);
        }
        let (stored, mut all_missing): (Range<Epoch>, Vec<Range<Epoch>>) =
            self.database.read_snapshot(|snapshot| {
                Ok((
                    read_metadata(snapshot, EPOCHS_KEY)?,
                    read_metadata(snapshot, MISSING_EPOCHS_KEY)?,
                ))
            })?;
        let first_retained_day =
            self.get_day(Epoch(epochs.end.0.saturating_sub(self.retained_epoch_count)));
        let start_epoch = if stored.is_empty() { epochs.start } else { stored.start };
        let start_epoch =
            start_epoch.max(self.timing.get_epoch_at(first_retained_day * DAY_MILLIS));
        // A commit that has reported an error may have stored them already.
        all_missing.extend(missing_epochs.into_iter().filter(|missing| missing.end > stored.end));
        // Later ones stay pending.
        all_missing.retain(|missing| missing.end <= epochs.end);
        all_missing.retain(|missing| missing.end > start_epoch);
        Ok(Some(DueSegment {
            day: self.get_day(epochs.start),
            first_epoch: epochs.start,
            rows,
            first_retained_day,
            stored_epochs: start_epoch..epochs.end,
            missing_epochs: all_missing,
        }))
    }

    /// Follows the commit of the segment that has the pending rows.
    pub(crate) fn discard_stored_rows(&self) {
        let pending = &mut *self.pending.lock();
        let mut missing_epochs = std::mem::take(&mut pending.missing_epochs);
        missing_epochs.retain(|missing| missing.end > pending.epochs.end);
        *pending =
            PendingRows { next_epoch: pending.next_epoch, missing_epochs, ..Default::default() };
    }

    /// `update` must pass [`Self::is_next_epoch`].
    pub(crate) fn add_epoch(&self, update: &EpochUpdate) {
        let (pending, epoch) = (&mut *self.pending.lock(), update.epoch);
        let next_epoch = pending.next_epoch;
        pending.next_epoch = epoch + 1;
        pending.add_missing_epochs(next_epoch..epoch);
        let sources = match update.findings {
            EpochFindings::Published { sources, .. } => sources,
            EpochFindings::Unavailable => return pending.add_missing_epochs(epoch..epoch + 1),
            EpochFindings::Absent => return,
        };
        let rows = sources.iter().flat_map(|source| {
            std::iter::once((source.prefix, source.into())).chain(Evidence::list_hosts(source))
        });
        let rows = rows.map(|(prefix, evidence)| {
            (
                prefix,
                ReleaseCounts { first_epoch: epoch, last_epoch: epoch, epoch_count: 1, evidence },
            )
        });
        merge_sorted(Arc::make_mut(&mut pending.rows), rows, ReleaseCounts::merge_newer);
        pending.release_count += sources.len();
        pending.epochs =
            if pending.epochs.is_empty() { epoch } else { pending.epochs.start }..epoch + 1;
    }

    /// Returns hosts and sources that were released since `time`, each with the close of such an
    /// epoch in Unix seconds. A prefix may recur. Beyond `max_count`, the oldest segments are left out.
    pub(crate) fn list_recent_releases(
        &self,
        snapshot: &ReadTransaction,
        time: Timestamp,
        max_count: usize,
    ) -> Result<Vec<(IpNet, i64)>> {
        let min_epoch = self.timing.get_epoch_at(time.as_millisecond().unsigned_abs());
        let pending_rows = self.pending.lock().rows.clone();
        let stored_rows = segments::read_newest_rows(
            snapshot,
            min_epoch,
            max_count.saturating_sub(pending_rows.len()),
        )?;
        let rows = pending_rows
            .iter()
            .chain(&stored_rows)
            .filter(|(_, counts)| counts.last_epoch >= min_epoch);
        let get_close_second = |epoch| (self.timing.get_start_millis(epoch + 1) / 1000) as i64;
        Ok(rows.map(|&(prefix, counts)| (prefix, get_close_second(counts.last_epoch))).collect())
    }

    fn get_day(&self, epoch: Epoch) -> u64 {
        self.timing.get_start_millis(epoch) / DAY_MILLIS
    }

    /// Calls `visit_day` with each day's rows inside `ranges`, from `min_epoch` on. The ranges are
    /// sorted and disjoint.
    fn read_days(
        &self,
        ranges: &[IpNet],
        min_epoch: Epoch,
        mut visit_day: impl FnMut(Vec<Row>),
    ) -> Result<IndexedEpochs> {
        let (pending_epochs, pending_missing, pending_rows) = {
            let pending = self.pending.lock();
            let rows = ranges.iter().flat_map(|range| {
                let start = pending.rows.partition_point(|(prefix, _)| prefix < range);
                pending.rows[start..]
                    .iter()
                    .copied()
                    .take_while(|(prefix, _)| range.contains(prefix))
            });
            let rows = rows.filter(|(_, counts)| counts.last_epoch >= min_epoch);
            (pending.epochs.clone(), pending.missing_epochs.clone(), Vec::from_iter(rows))
        };
        self.database.read_for_client(|transaction| {
            let mut epochs: Range<Epoch> = read_metadata(transaction, EPOCHS_KEY)?;
            // A flush may have stored the pending rows since they were copied.
            let mut pending_rows = (pending_epochs.end > epochs.end).then_some(pending_rows);
            let mut missing_epochs: Vec<Range<Epoch>> =
                read_metadata(transaction, MISSING_EPOCHS_KEY)?;
            if pending_rows.is_some() {
                missing_epochs.extend(pending_missing);
                epochs = if epochs.is_empty() {
                    pending_epochs
                } else {
                    epochs.start..pending_epochs.end
                };
            }
            let last_day = self.get_day(epochs.end.get_previous().unwrap_or_default());
            for day in self.get_day(epochs.start.max(min_epoch.min(epochs.end)))..=last_day {
                let mut rows = segments::read_day(transaction, day, ranges, min_epoch)?;
                if let Some(additions) = pending_rows.take_if(|_| day == last_day) {
                    merge_sorted(&mut rows, additions, ReleaseCounts::merge_newer);
                }
                visit_day(rows);
            }
            missing_epochs.iter_mut().for_each(|missing| {
                *missing = missing.start.max(epochs.start)..missing.end.min(epochs.end)
            });
            missing_epochs.retain(|missing| !missing.is_empty());
            Ok(IndexedEpochs { epochs, missing_epochs })
        })
    }
}
