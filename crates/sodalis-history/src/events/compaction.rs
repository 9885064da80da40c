//! Deletes old events. An event is *open* while a current listing or flood depends on it. Open events
//! are kept unchanged, so a consumer that reads from the start always ends with the whole blocklist.

use anyhow::Result;
use jiff::Timestamp;
use redb::{ReadableTable, Table, WriteTransaction};

use super::Tracker;
use super::id::EventId;
use super::tracker::MAX_BATCH_LENGTH;
use crate::tables::{
    BATCHES, COMPACTED_BATCHES, compress_bytes, decode_rows, decompress_text, encode_rows,
};

/// Bounds the events at about 250 MB.
const MAX_EVENT_COUNT: u64 = 10_000_000;
/// A compaction reads all open events. So it starts only once a limit is exceeded by this much.
const EXCESS_MILLIS: i64 = 30_000;
const EXCESS_EVENT_COUNT: u64 = MAX_EVENT_COUNT / 50;

type CompactedTable<'a> = Table<'a, EventId, (&'static [u8], &'static [u8])>;

/// A row of [`COMPACTED_BATCHES`] that is being filled.
#[derive(Default)]
pub(super) struct CompactedBatch {
    ids: Vec<EventId>,
    lines: String,
}

impl CompactedBatch {
    /// Takes events in ascending order. [`Self::write_row`] must follow the last.
    pub fn add_event(&mut self, table: &mut CompactedTable, id: EventId, line: &str) -> Result<()> {
        self.ids.push(id);
        self.lines.extend([line, "\n"]);
        if self.ids.len() == MAX_BATCH_LENGTH { self.write_row(table) } else { Ok(()) }
    }

    pub fn write_row(&mut self, table: &mut CompactedTable) -> Result<()> {
        let Self { ids, lines } = std::mem::take(self);
        if let Some(last_id) = ids.last() {
            table.insert(last_id, (&*encode_rows(&ids)?, &*compress_bytes(lines.as_bytes())?))?;
        }
        Ok(())
    }
}

impl Tracker {
    pub(super) fn is_compaction_due(
        &self,
        transaction: &WriteTransaction,
        time: Timestamp,
    ) -> Result<bool> {
        Ok(transaction.open_table(BATCHES)?.first()?.is_some_and(|(last_id, batch)| {
            last_id.value() < self.progress.last_id
                && (batch.value().1 + EXCESS_MILLIS < time.as_millisecond()
                    || self.progress.retained_count > MAX_EVENT_COUNT + EXCESS_EVENT_COUNT)
        }))
    }

    /// Deletes the events before `time`, and those beyond [`MAX_EVENT_COUNT`], unless they are open.
    /// The newest batch stays, so that a reader can resume after the last event that it is given.
    pub fn compact_log(&mut self, transaction: &WriteTransaction, time: Timestamp) -> Result<()> {
        let (mut batches, newest_id) = (transaction.open_table(BATCHES)?, self.progress.last_id);
        let open_ids = self.list_open_ids();
        let is_open = |id: &EventId| open_ids.binary_search(id).is_ok();
        let (mut table, mut compacted) =
            (transaction.open_table(COMPACTED_BATCHES)?, CompactedBatch::default());
        remove_closed_events(&mut table, is_open)?;
        let progress = &mut self.progress;
        for row in batches.range(..newest_id)? {
            let (last_id, batch) = row?;
            let (last_id, (first_id, millis, lines)) = (last_id.value(), batch.value());
            let later_count = progress.retained_count - (last_id + 1 - first_id);
            if later_count <= MAX_EVENT_COUNT && millis >= time.as_millisecond() {
                break;
            }
            if (first_id..=last_id).any(|id| is_open(&id)) {
                for (id, line) in
                    (first_id..).zip(decompress_text(lines)?.lines()).filter(|(id, _)| is_open(id))
                {
                    compacted.add_event(&mut table, id, line)?;
                }
            }
            (progress.retained_count, progress.deleted_id) = (later_count, last_id);
            progress.deleted_millis = progress.deleted_millis.max(millis);
        }
        progress.compaction_id = newest_id;
        batches.retain_in(..=progress.deleted_id, |_, _| false)?;
        compacted.write_row(&mut table)
    }

    fn list_open_ids(&self) -> Vec<EventId> {
        let source_ids = self.entries.iter().flat_map(|entry| [entry.listed_id, entry.changed_id]);
        let flood_ids = self.progress.floods.values().map(|flood| flood.id);
        let flood_ids = flood_ids.chain(self.own_floods.values().map(|&(id, _)| id));
        let mut ids = Vec::from_iter(source_ids.filter(|&id| id != 0).chain(flood_ids));
        ids.sort_unstable();
        ids
    }
}

/// Rewrites only the rows that have an event which has been closed since the previous compaction.
fn remove_closed_events(
    table: &mut CompactedTable,
    is_open: impl Fn(&EventId) -> bool,
) -> Result<()> {
    let mut changed_rows = Vec::new();
    for row in table.iter()? {
        let (key, value) = row?;
        let ids: Vec<EventId> = decode_rows(value.value().0)?;
        if !ids.iter().all(&is_open) {
            changed_rows.push((key.value(), ids, value.value().1.to_vec()));
        }
    }
    for (key, ids, lines) in changed_rows {
        table.remove(key)?;
        let mut remainder = CompactedBatch::default();
        for (&id, line) in
            ids.iter().zip(decompress_text(&lines)?.lines()).filter(|(id, _)| is_open(id))
        {
            remainder.add_event(table, id, line)?;
        }
        remainder.write_row(table)?;
    }
    Ok(())
}
