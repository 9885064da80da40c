//! Restores the events that `sodalis backup` has saved.

use anyhow::Result;
use jiff::Timestamp;
use sodalis_host::ignore_not_found;

use super::log::{COMPACTED_TIME_KEY, RESTORED_ID_KEY, write_update};
use super::{Event, EventLog};
use crate::database::write_metadata;

/// Bounds the memory of the decoded events.
const CHUNK_LENGTH: usize = 1 << 16;

impl EventLog {
    /// In a backup, and so in a data directory that was restored from one.
    pub const BACKUP_FILE_NAME: &str = "events.jsonl";

    /// Fills a log that has never had an event from [`Self::BACKUP_FILE_NAME`], if that exists.
    /// Later events, and those of damaged lines, count as lost. It has no effect if it fails.
    pub fn import_backup(&self, now: Timestamp) -> Result<()> {
        self.use_tracker(|tracker| {
            if tracker.progress.last_id > 0 {
                return Ok(());
            }
            let Some(bytes) = ignore_not_found(self.disk.read_file(Self::BACKUP_FILE_NAME))? else {
                return Ok(());
            };
            self.database.commit_change(|transaction| {
                let mut gap_millis = 0;
                for (index, line) in bytes.split_inclusive(|byte| *byte == b'\n').enumerate() {
                    match serde_json::from_slice::<Event>(line) {
                        Ok(event) => {
                            if event.id.saturating_sub(tracker.progress.last_id) != 1 {
                                gap_millis = event.time.as_millisecond().max(gap_millis);
                            }
                            tracker.import_event(event);
                        }
                        Err(error) => {
                            let (number, name) = (index + 1, Self::BACKUP_FILE_NAME);
                            tracing::warn!(%error, "line {number} of {name} is damaged");
                        }
                    }
                    if tracker.update.events.len() == CHUNK_LENGTH {
                        write_update(transaction, tracker)?;
                    }
                }
                tracker.mark_loss(now);
                write_update(transaction, tracker)?;
                write_metadata(transaction, COMPACTED_TIME_KEY, &gap_millis)?;
                write_metadata(transaction, RESTORED_ID_KEY, &tracker.progress.last_id)
            })
        })
    }
}
