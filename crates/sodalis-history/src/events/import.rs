//! Restores the events of a backup that has no snapshot, and those that a corrupt file has kept.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use ipnet::IpNet;
use jiff::Timestamp;
use redb::{ReadTransaction, ReadableTable, WriteTransaction};
use sodalis_host::ignore_not_found;

use super::sources::ReplayedChanges;
use super::tracker::OngoingFlood;
use super::{Change, Event, EventId, EventLog, LineChecksums, Tracker};
use crate::database::Database;
use crate::tables::{BATCHES, COMPACTED_BATCHES, decompress_text};

/// Derives the announced state again from the events in `snapshot`, which precedes `transaction`.
/// `has_inner_gap` is whether events before the last one are lost.
pub(crate) fn rebuild_event_log(
    snapshot: &ReadTransaction,
    transaction: &WriteTransaction,
    has_inner_gap: bool,
) -> Result<()> {
    let (mut tracker, mut changes) = (Tracker::default(), ReplayedChanges::new());
    let orphan_ids = if has_inner_gap { list_orphan_changes(snapshot)? } else { BTreeSet::new() };
    visit_events(snapshot, |event| {
        if !orphan_ids.contains(&event.id) {
            tracker.import_event(&event, &mut changes);
        }
    })?;
    tracker.complete_import(changes);
    // A reader after the last event may have a lost listing, whose expiry would get no event.
    tracker.progress.imported_id += u64::from(has_inner_gap && tracker.progress.last_id > 0);
    transaction.open_table(COMPACTED_BATCHES)?.retain(|_, _| false)?;
    transaction.open_table(BATCHES)?.retain(|_, _| false)?;
    tracker.write_checkpoint(transaction)?;
    tracker.write_changes(transaction, Timestamp::MIN)
}

/// Returns the ids of the changes whose listing is lost, and which no later event supersedes. A
/// reader would take them for entries, which would never expire.
fn list_orphan_changes(snapshot: &ReadTransaction) -> Result<BTreeSet<EventId>> {
    // `None` is a listed entry.
    let mut entries = BTreeMap::<IpNet, Option<Vec<EventId>>>::new();
    visit_events(snapshot, |Event { id, change, .. }| match change {
        Change::SourceListed(entry) => _ = entries.insert(entry.prefix, None),
        Change::SourceExpired { prefix, .. } => _ = entries.remove(&prefix),
        Change::SourceChanged(entry) => {
            let ids = entries.entry(entry.prefix).or_insert(Some(Vec::new()));
            ids.iter_mut().for_each(|ids| ids.push(id));
        }
        _ => {}
    })?;
    Ok(entries.into_values().flatten().flatten().collect())
}

fn visit_events(snapshot: &ReadTransaction, mut visit: impl FnMut(Event)) -> Result<()> {
    let mut visit_lines = |compressed: &[u8]| {
        for line in decompress_text(compressed)?.lines() {
            visit(serde_json::from_str(line)?);
        }
        anyhow::Ok(())
    };
    let compacted_batches = snapshot.open_table(COMPACTED_BATCHES)?;
    compacted_batches.iter()?.try_for_each(|row| visit_lines(row?.1.value().1))?;
    snapshot.open_table(BATCHES)?.iter()?.try_for_each(|row| visit_lines(row?.1.value().2))
}

impl Tracker {
    /// The file does not say whether events are missing, so all that it lacks count as lost: those
    /// before its first line, after its last, and of damaged lines.
    pub fn import_backup(&mut self, database: &Database, now: Timestamp) -> Result<()> {
        let name = EventLog::BACKUP_FILE_NAME;
        if self.progress.last_id > 0 {
            return Ok(());
        }
        let Some(bytes) = ignore_not_found(database.disk.read_file(name))? else { return Ok(()) };
        let mut changes = ReplayedChanges::new();
        let checksums = LineChecksums::read_file(&*database.disk)?;
        for (line, number) in bytes.split_inclusive(|byte| *byte == b'\n').zip(1..) {
            match serde_json::from_slice::<Event>(line) {
                _ if checksums.is_damaged(number - 1, line) => {
                    tracing::warn!("line {number} of {name} does not match its checksum");
                }
                Ok(event) if event.id > self.progress.last_id => {
                    self.import_event(&event, &mut changes)
                }
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, "line {number} of {name} is damaged"),
            }
        }
        self.complete_import(changes);
        self.mark_loss(now);
        database.commit_change(|transaction| self.write_changes(transaction, Timestamp::MIN))
    }

    fn complete_import(&mut self, changes: ReplayedChanges) {
        self.apply_replayed_changes(changes);
        (self.unstored.has_changed_entries, self.unstored.has_changed_own_sources) = (true, true);
        self.unstored.has_changed_own_floods = true;
        // Without it, any later flood would continue one of a backup, however old that is.
        self.progress.export_epoch_count = (!self.own_floods.is_empty()).then_some(1);
    }

    fn import_event(&mut self, event: &Event, changes: &mut ReplayedChanges) {
        self.replay_source_event(event, changes);
        let (progress, &Event { id, time, epoch, .. }) = (&mut self.progress, event);
        if progress.last_id == 0 {
            progress.losses.push(Timestamp::UNIX_EPOCH..time);
        }
        if id != progress.last_id + 1 {
            progress.deleted_millis = progress.deleted_millis.max(time.as_millisecond());
        }
        // The epoch of an own flood may have had no result yet.
        if !matches!(event.change, Change::OwnFloodStarted(_) | Change::OwnFloodEnded { .. }) {
            progress.next_epoch = progress.next_epoch.max(Some(epoch + 1));
        }
        (progress.next_listed_epoch, progress.imported_id) = (progress.next_epoch, id);
        match event.change {
            Change::FloodStarted { vector, .. } => {
                progress.floods.insert(vector, OngoingFlood { id, absent_epoch_count: 0 });
            }
            Change::FloodEnded { vector } => {
                progress.floods.remove(&vector);
            }
            Change::OwnSourceListed { prefix, .. } => {
                self.own_sources.insert(prefix, epoch);
            }
            Change::OwnFloodStarted(flood) => {
                self.own_floods.insert(flood.get_key(), (id, flood));
            }
            Change::OwnFloodEnded { flood, .. } => {
                self.own_floods.remove(&flood.get_key());
            }
            _ => {}
        }
        self.append_event(event);
    }
}
