//! Reads the stored events.

use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use anyhow::Result;
use jiff::Timestamp;
use parking_lot::Mutex;
use redb::{ReadTransaction, ReadableTable};

use super::id::EventId;
use super::storage::read_progress;
use super::tracker::Progress;
use super::{Event, EventBatch, EventCursor};
use crate::database::Database;
use crate::tables::{BATCHES, COMPACTED_BATCHES, decode_rows, decompress_text};

pub struct EventLog {
    pub(crate) database: Arc<Database>,
    /// Serializes [`Self::assign_cursors`], which every consumer of a set calls.
    pub(crate) assignment_lock: Mutex<()>,
}

impl EventLog {
    /// The events of a backup, as JSON lines.
    pub const BACKUP_FILE_NAME: &str = "events.jsonl";

    /// Returns the first retained events after `after_id`.
    pub fn read_batch(&self, after_id: EventId) -> Result<EventBatch> {
        self.database.read_for_client(|snapshot| read_batch(snapshot, after_id))
    }

    /// Returns the log's last id, or 0 if it has never had an event.
    pub fn read_last_id(&self) -> Result<EventId> {
        self.database.read_snapshot(|snapshot| Ok(read_progress(snapshot)?.last_id))
    }

    /// Returns the position after which every retained event is from `time` or later, or `None`
    /// if events from then may be lost. The log refuses the position if it has deleted events since
    /// `time`, but retains earlier ones.
    pub fn find_cursor_at(&self, time: Timestamp) -> Result<Option<EventCursor>> {
        self.database.read_for_client(|snapshot| {
            let Progress { last_id, loss_id, losses, deleted_millis, .. } =
                read_progress(snapshot)?;
            if losses.iter().any(|loss| loss.start < time && time < loss.end) {
                return Ok(None);
            }
            let (mut low, mut high) = (0, last_id);
            while low < high {
                let middle = low.midpoint(high);
                let lines = read_batch(snapshot, middle)?.lines;
                match lines.lines().next().map(serde_json::from_str::<Event>).transpose()? {
                    Some(event) if event.time < time => low = event.id,
                    _ => high = middle,
                }
            }
            let compacted_id = match time.as_millisecond() > deleted_millis {
                true => read_batch(snapshot, low)?.compacted_id,
                false => 0,
            };
            Ok(Some(EventCursor { after_id: low, compacted_id, loss_id }))
        })
    }

    /// Returns the position after the last event.
    pub fn find_end_cursor(&self) -> Result<EventCursor> {
        let Progress { last_id, loss_id, .. } = self.database.read_snapshot(read_progress)?;
        Ok(EventCursor { after_id: last_id, compacted_id: last_id, loss_id })
    }
}

fn read_batch(snapshot: &ReadTransaction, after_id: EventId) -> Result<EventBatch> {
    let Progress { loss_id, deleted_id, compaction_id, imported_id, .. } = read_progress(snapshot)?;
    let (batches, later_ids) = (snapshot.open_table(BATCHES)?, (Excluded(after_id), Unbounded));
    let next_row = ReadableTable::range(&batches, after_id..)?.next().transpose()?;
    let is_stored = next_row.is_some_and(|(_, value)| value.value().0 <= after_id);
    let mut batch = EventBatch {
        lines: String::new(),
        last_id: after_id,
        compacted_id: deleted_id.max(imported_id),
        loss_id,
        is_after_lost_event: after_id > deleted_id && !is_stored,
        snapshot_id: None,
    };
    let skip_lines = |compressed: &[u8], count| {
        let mut lines = decompress_text(compressed)?;
        lines.drain(..lines.split_inclusive('\n').take(count).map(str::len).sum::<usize>());
        anyhow::Ok(lines)
    };
    if let Some(row) = snapshot.open_table(COMPACTED_BATCHES)?.range(later_ids)?.next() {
        let (last_id, value) = row?;
        let (ids, lines) = value.value();
        let skipped_count = decode_rows::<EventId>(ids)?.partition_point(|&id| id <= after_id);
        (batch.lines, batch.last_id) = (skip_lines(lines, skipped_count)?, last_id.value());
        batch.snapshot_id = Some(compaction_id);
    } else if let Some(row) = batches.range(later_ids)?.next() {
        let (last_id, value) = row?;
        let (first_id, _, lines) = value.value();
        let skipped_count = (after_id + 1).saturating_sub(first_id) as usize;
        (batch.lines, batch.last_id) = (skip_lines(lines, skipped_count)?, last_id.value());
    }
    Ok(batch)
}
