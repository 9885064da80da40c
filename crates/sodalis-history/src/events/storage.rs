//! Reads and writes a [`Tracker`]. The events are the write-ahead log of the announced entries: a
//! checkpoint is written only after a number of events that is proportional to its size.

use std::ops::Bound::{Excluded, Unbounded};

use anyhow::Result;
use jiff::Timestamp;
use redb::{ReadTransaction, ReadableTable, WriteTransaction};
use sodalis_blocklist::SentBan;

use super::Tracker;
use super::sources::ReplayedChanges;
use super::tracker::{Batch, Progress, UnstoredChanges};
use crate::tables::{
    BATCHES, decompress_text, read_metadata, read_sequence, write_metadata, write_sequence,
};
use crate::withdrawn_bans::write_withdrawn_bans;

pub(super) const PROGRESS_KEY: &str = "progress";
const CHECKPOINT_SEQUENCE: &str = "entries";
/// Each current entry's expiry, in seconds after [`Progress::expiry_base_second`].
const EXPIRY_SEQUENCE: &str = "expiries";
const OWN_SOURCE_SEQUENCE: &str = "own sources";
const OWN_FLOOD_SEQUENCE: &str = "own floods";
const MIN_EVENTS_PER_CHECKPOINT: usize = 4096;

pub(crate) fn read_progress(snapshot: &ReadTransaction) -> Result<Progress> {
    read_metadata(snapshot, PROGRESS_KEY)
}

impl Tracker {
    pub fn read_state(snapshot: &ReadTransaction) -> Result<Self> {
        let (progress, entries) =
            (read_progress(snapshot)?, read_sequence(snapshot, CHECKPOINT_SEQUENCE)?);
        let mut tracker =
            Self { stored_progress: progress.clone(), progress, entries, ..Self::default() };
        tracker.own_sources = read_sequence(snapshot, OWN_SOURCE_SEQUENCE)?.into_iter().collect();
        tracker.own_floods = read_sequence(snapshot, OWN_FLOOD_SEQUENCE)?.into_iter().collect();
        let (batches, mut changes) = (snapshot.open_table(BATCHES)?, ReplayedChanges::new());
        for batch in
            ReadableTable::range(&batches, (Excluded(tracker.progress.checkpoint_id), Unbounded))?
        {
            for line in decompress_text(batch?.1.value().2)?.lines() {
                tracker.replay_source_event(&serde_json::from_str(line)?, &mut changes);
            }
        }
        tracker.apply_replayed_changes(changes);
        let offsets: Vec<i64> = read_sequence(snapshot, EXPIRY_SEQUENCE)?;
        for (entry, offset) in tracker.entries.iter_mut().zip(offsets) {
            entry.expiry_second = tracker.progress.expiry_base_second + offset;
        }
        Ok(tracker)
    }

    pub fn read_announced_bans(snapshot: &ReadTransaction) -> Result<Vec<SentBan>> {
        if !read_progress(snapshot)?.enforce {
            return Ok(Vec::new());
        }
        Ok(Self::read_state(snapshot)?
            .entries
            .iter()
            .filter_map(|entry| entry.find_ban(true))
            .collect())
    }

    pub fn has_loss_since(snapshot: &ReadTransaction, time: Timestamp) -> Result<bool> {
        Ok(read_progress(snapshot)?.losses.iter().any(|loss| loss.end > time))
    }

    /// Stores the changes since the previous call, and deletes the events before `retention_start`.
    pub fn write_changes(
        &mut self,
        transaction: &WriteTransaction,
        retention_start: Timestamp,
    ) -> Result<()> {
        self.unstored.compress_last_batch();
        let UnstoredChanges {
            batches,
            withdrawn_bans,
            has_changed_entries,
            has_changed_own_sources,
            has_changed_own_floods,
        } = std::mem::take(&mut self.unstored);
        for Batch { ids, time, lines } in batches {
            transaction
                .open_table(BATCHES)?
                .insert(ids.end - 1, (ids.start, time.as_millisecond(), &*lines))?;
        }
        write_withdrawn_bans(
            transaction,
            &withdrawn_bans,
            self.progress.last_id,
            self.progress.last_time,
        )?;
        if has_changed_entries {
            let expiries = self.entries.iter().map(|entry| entry.expiry_second);
            let base_second = expiries.clone().max().unwrap_or_default();
            write_sequence(
                transaction,
                EXPIRY_SEQUENCE,
                expiries.map(|second| second - base_second),
            )?;
            self.progress.expiry_base_second = base_second;
        }
        if has_changed_own_sources {
            write_sequence(transaction, OWN_SOURCE_SEQUENCE, self.own_sources.iter())?;
        }
        if has_changed_own_floods {
            write_sequence(transaction, OWN_FLOOD_SEQUENCE, self.own_floods.iter())?;
        }
        if self.is_compaction_due(transaction, retention_start)? {
            self.compact_log(transaction, retention_start)?;
        }
        let max_event_count = MIN_EVENTS_PER_CHECKPOINT.max(self.entries.len() / 2) as u64;
        if self.progress.count_since_checkpoint > max_event_count
            || self.progress.checkpoint_id < self.progress.deleted_id
        {
            self.write_checkpoint(transaction)?;
        }
        self.stored_progress.clone_from(&self.progress);
        write_metadata(transaction, PROGRESS_KEY, &self.progress)
    }

    pub(super) fn write_checkpoint(&mut self, transaction: &WriteTransaction) -> Result<()> {
        (self.progress.checkpoint_id, self.progress.count_since_checkpoint) =
            (self.progress.last_id, 0);
        write_sequence(transaction, CHECKPOINT_SEQUENCE, self.entries.iter())
    }
}
