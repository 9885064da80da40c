//! A reader's position in the event log, and whether the log can continue from it.

use serde::{Deserialize, Serialize};

use super::id::EventId;

/// Consecutive retained events.
#[derive(Default)]
pub struct EventBatch {
    /// One JSON object a line. Empty at the end of the log.
    pub lines: String,
    /// The id after which the next batch starts.
    pub last_id: EventId,
    /// The log is complete after this id.
    pub compacted_id: EventId,
    /// The id that precedes the first event after the newest loss of events, or 0.
    pub loss_id: EventId,
    /// Whether the requested id is of an event that this log has lost.
    pub is_after_lost_event: bool,
    /// For a batch from the compacted part, the log's last id, at which its events were all open.
    pub snapshot_id: Option<EventId>,
}

/// A reader's position. The default is the beginning of the log.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct EventCursor {
    pub after_id: EventId,
    /// The reader has already seen the effect of the events up to this id on those that it has read.
    pub compacted_id: EventId,
    /// The `loss_id` of the last batch.
    #[serde(default)]
    pub loss_id: EventId,
}

impl EventCursor {
    /// Moves past `batch`, which was read after `after_id`. Returns `false` instead if events that
    /// the reader needs have been deleted, or if it has events that the log has lost.
    #[must_use]
    pub fn advance_past(&mut self, batch: &EventBatch) -> bool {
        let EventBatch { last_id, compacted_id, loss_id, .. } = *batch;
        let is_complete = !batch.is_after_lost_event
            && (self.after_id == 0 || compacted_id <= self.after_id.max(self.compacted_id));
        let compacted_id = match batch.snapshot_id {
            Some(snapshot_id) if self.after_id == 0 => snapshot_id.max(compacted_id),
            Some(_) => compacted_id.max(self.compacted_id),
            None => compacted_id,
        };
        if is_complete {
            *self = Self { after_id: last_id, compacted_id, loss_id };
        }
        is_complete
    }
}
