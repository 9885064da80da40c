//! Converts an event log of format 1 or 2, which has a row for each open event.

use std::collections::BTreeMap;

use anyhow::Result;
use ipnet::IpNet;
use jiff::Timestamp;
use redb::{ReadTransaction, ReadableTable, TableDefinition, WriteTransaction};
use serde::Deserialize;
use sodalis_protocol::Epoch;

use super::compaction::CompactedBatch;
use super::id::EventId;
use super::sources::ReplayedChanges;
use super::storage::{PROGRESS_KEY, read_progress};
use super::{Event, Tracker};
use crate::tables::{
    BATCHES, COMPACTED_BATCHES, METADATA, decode_rows, decompress_text, read_metadata,
};

/// The JSON of each open event.
const OPEN_EVENTS: TableDefinition<EventId, &str> = TableDefinition::new("open_events");
/// Each entry's expiry in Unix seconds, in the order of the prefixes. Format 1 lacks it.
const EXPIRIES_KEY: &str = "expiries";
const COMPACTED_TIME_KEY: &str = "compacted time";
const RESTORED_ID_KEY: &str = "restored id";

/// The fields of the progress that format 3 has elsewhere.
#[derive(Default, Deserialize)]
#[serde(default)]
struct MovedFields {
    /// The `loss_id` of a loss before the log's first event, or 0.
    initial_loss_id: EventId,
    own_sources: BTreeMap<IpNet, Epoch>,
}

/// Ids start from the time of a loss, in microseconds.
fn convert_to_time(loss_id: EventId) -> Result<Timestamp> {
    Ok(Timestamp::from_microsecond(loss_id.try_into()?)?)
}

/// `old` is the state before `transaction`. A new file is left alone.
pub fn convert_format_2(old: &ReadTransaction, transaction: &WriteTransaction) -> Result<()> {
    if !transaction.delete_table(OPEN_EVENTS)? {
        return Ok(());
    }
    let MovedFields { initial_loss_id, own_sources } = read_metadata(old, PROGRESS_KEY)?;
    let (mut progress, batches) = (read_progress(old)?, old.open_table(BATCHES)?);
    progress.deleted_id =
        batches.first()?.map_or(progress.last_id, |(_, batch)| batch.value().0 - 1);
    progress.compaction_id = progress.last_id;
    progress.deleted_millis = read_metadata(old, COMPACTED_TIME_KEY)?;
    progress.imported_id = read_metadata(old, RESTORED_ID_KEY)?;
    if initial_loss_id > 0 {
        progress.losses.push(Timestamp::UNIX_EPOCH..convert_to_time(initial_loss_id)?);
    }
    if progress.loss_id > progress.last_id {
        progress.losses.push(progress.last_time..convert_to_time(progress.loss_id)?);
    } else if (1..=progress.deleted_id).contains(&progress.loss_id) {
        // The batches around this loss are deleted, so the open event before it bounds its start.
        let open_events = old.open_table(OPEN_EVENTS)?;
        let start_time = match open_events.range(..=progress.loss_id)?.next_back() {
            Some(row) => serde_json::from_str::<Event>(row?.1.value())?.time,
            None => Timestamp::UNIX_EPOCH,
        };
        progress.losses.push(start_time..convert_to_time(progress.loss_id)?);
    }
    let mut tracker = Tracker { progress, own_sources, ..Tracker::default() };
    let mut changes = convert_open_events(old, transaction, &tracker)?;
    let mut previous_batch = None;
    for row in batches.iter()? {
        let (last_id, batch) = row?;
        let (last_id, (first_id, millis, lines)) = (last_id.value(), batch.value());
        tracker.progress.retained_count += last_id + 1 - first_id;
        // In these formats, the ids jump only after a loss.
        if let Some((previous_id, previous_millis)) = previous_batch.replace((last_id, millis))
            && previous_id + 1 != first_id
        {
            let start_time = Timestamp::from_millisecond(previous_millis)?;
            let loss = start_time..convert_to_time(first_id - 1)?;
            tracker.progress.losses.extend(Some(loss).filter(|loss| !loss.is_empty()));
        }
        for line in decompress_text(lines)?.lines().filter(|line| line.contains("source_changed")) {
            tracker.replay_source_event(&serde_json::from_str(line)?, &mut changes);
        }
    }
    tracker.apply_replayed_changes(changes);
    if let Some(bytes) = ReadableTable::get(&old.open_table(METADATA)?, EXPIRIES_KEY)? {
        for (entry, second) in tracker.entries.iter_mut().zip(decode_rows(bytes.value())?) {
            entry.expiry_second = second;
        }
    }
    for name in [EXPIRIES_KEY, COMPACTED_TIME_KEY, RESTORED_ID_KEY] {
        transaction.open_table(METADATA)?.remove(name)?;
    }
    (tracker.unstored.has_changed_entries, tracker.unstored.has_changed_own_sources) = (true, true);
    tracker.write_checkpoint(transaction)?;
    tracker.write_changes(transaction, Timestamp::MIN)
}

/// Stores the open events whose batches are deleted, and returns the effect of all open events.
fn convert_open_events(
    old: &ReadTransaction,
    transaction: &WriteTransaction,
    tracker: &Tracker,
) -> Result<ReplayedChanges> {
    let (mut table, mut compacted) =
        (transaction.open_table(COMPACTED_BATCHES)?, CompactedBatch::default());
    let mut changes = ReplayedChanges::new();
    for row in old.open_table(OPEN_EVENTS)?.iter()? {
        let (id, line) = row?;
        tracker.replay_source_event(&serde_json::from_str(line.value())?, &mut changes);
        if id.value() <= tracker.progress.deleted_id {
            compacted.add_event(&mut table, id.value(), line.value())?;
        }
    }
    compacted.write_row(&mut table).map(|()| changes)
}
