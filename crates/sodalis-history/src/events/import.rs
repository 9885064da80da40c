//! Restores the events of a backup that has no snapshot.

use anyhow::Result;
use jiff::Timestamp;
use sodalis_host::ignore_not_found;

use super::sources::ReplayedChanges;
use super::tracker::OngoingFlood;
use super::{Change, Event, EventLog, Tracker};
use crate::database::Database;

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
        for (line, number) in bytes.split_inclusive(|byte| *byte == b'\n').zip(1_u64..) {
            match serde_json::from_slice::<Event>(line) {
                Ok(event) if event.id > self.progress.last_id => {
                    self.replay_source_event(&event, &mut changes);
                    self.import_event(&event);
                }
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, "line {number} of {name} is damaged"),
            }
        }
        self.apply_replayed_changes(changes);
        (self.unstored.has_changed_entries, self.unstored.has_changed_own_sources) = (true, true);
        self.unstored.has_changed_own_floods = true;
        self.mark_loss(now);
        database.commit_change(|transaction| self.write_changes(transaction, Timestamp::MIN))
    }

    fn import_event(&mut self, event: &Event) {
        let (progress, &Event { id, time, epoch, .. }) = (&mut self.progress, event);
        if progress.last_id == 0 {
            progress.losses.push(Timestamp::UNIX_EPOCH..time);
        }
        if id != progress.last_id + 1 {
            progress.deleted_millis = progress.deleted_millis.max(time.as_millisecond());
        }
        // The epoch of an own flood may have had no result yet.
        if !matches!(event.change, Change::OwnFloodStarted(_) | Change::OwnFloodEnded(_)) {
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
            Change::OwnFloodEnded(flood) => {
                self.own_floods.remove(&flood.get_key());
            }
            _ => {}
        }
        self.append_event(event);
    }
}
