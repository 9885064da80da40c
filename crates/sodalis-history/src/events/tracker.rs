//! The state that the events so far have announced, and the numbering of new ones. It does no I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use ipnet::IpNet;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use sodalis_blocklist::{Evidence, SentBan};
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use sodalis_sketch::{Activity, Flag, Vector};

use super::id::EventId;
use super::sources::AnnouncedEntry;
use super::{Change, Event, OwnFlood};
use crate::tables::compress_bytes;
use crate::{EpochFindings, EpochUpdate};

/// About 40 KB of JSON, which is what one reader holds at a time.
pub(super) const MAX_BATCH_LENGTH: usize = 128;
/// A flood ends after this many published epochs without it, so that one absent member does not
/// end it and start it again.
const FLOOD_END_EPOCH_COUNT: u32 = 2;
/// An event that is recorded later than this after its change has the field `occurred`.
const MAX_UNSTATED_DELAY: SignedDuration = SignedDuration::from_secs(10);

/// Returns the id after which a process continues at `time`. No log appends one event a
/// microsecond, so it exceeds every id that has been served, also from a disk that was rolled back.
fn convert_to_id(time: Timestamp) -> EventId {
    time.as_millisecond().unsigned_abs() * 1000
}

#[derive(Default)]
pub(crate) struct Tracker {
    pub progress: Progress,
    /// `progress` as the database has it.
    pub(super) stored_progress: Progress,
    /// In ascending order of prefix.
    pub(super) entries: Vec<AnnouncedEntry>,
    /// The last epoch that released each of the member's own sources.
    pub(super) own_sources: BTreeMap<IpNet, Epoch>,
    /// The member's own ongoing floods, each with the id of its start.
    pub(super) own_floods: BTreeMap<(IpNet, Vector), (EventId, OwnFlood)>,
    pub(super) unstored: UnstoredChanges,
    /// Whether the last event is from an earlier process, which may have served further ones.
    pub needs_new_ids: bool,
    /// The highest id that this process has stored, in this file or in one that it has replaced.
    pub committed_id: EventId,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Progress {
    pub last_id: EventId,
    pub(super) last_time: Timestamp,
    /// An id that precedes all events after the newest loss of events, or 0.
    pub loss_id: EventId,
    /// The periods whose events may have been lost.
    pub(super) losses: Vec<Range<Timestamp>>,
    /// The first epoch that the announced entries do not cover.
    pub next_listed_epoch: Option<Epoch>,
    /// The first epoch whose result has not been recorded.
    pub next_epoch: Option<Epoch>,
    /// Whether bouncers get the announced entries as bans.
    pub(super) enforce: bool,
    pub(super) floods: BTreeMap<Vector, OngoingFlood>,
    /// See [`super::OwnFloodUpdate::export_epoch_count`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) export_epoch_count: Option<u64>,
    pub(super) expiry_base_second: i64,
    /// The last event that the stored entries reflect, and the number of later ones.
    pub(super) checkpoint_id: EventId,
    pub(super) count_since_checkpoint: u64,
    /// The number of events after `deleted_id`.
    pub(super) retained_count: u64,
    /// Of the events up to this id, the log has only those that were open at `compaction_id`.
    pub(super) deleted_id: EventId,
    pub(super) compaction_id: EventId,
    /// No event that is deleted, or that an imported file lacks, is later. In Unix milliseconds.
    pub(super) deleted_millis: i64,
    /// The last id from an imported file, which may lack any of the earlier ones.
    pub(super) imported_id: EventId,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct OngoingFlood {
    pub id: EventId,
    pub absent_epoch_count: u32,
}

#[derive(Default)]
pub(super) struct UnstoredChanges {
    /// The lines of all but the last are compressed.
    pub batches: Vec<Batch>,
    pub withdrawn_bans: Vec<SentBan>,
    pub has_changed_entries: bool,
    pub has_changed_own_sources: bool,
    pub has_changed_own_floods: bool,
}

pub(super) struct Batch {
    pub ids: Range<EventId>,
    pub time: Timestamp,
    pub lines: Vec<u8>,
}

impl UnstoredChanges {
    pub fn compress_last_batch(&mut self) {
        if let Some(batch) = self.batches.last_mut() {
            batch.lines = compress_bytes(&batch.lines).expect("zstd compresses any bytes");
            batch.lines.shrink_to_fit();
        }
    }
}

impl Tracker {
    pub fn has_changes(&self) -> bool {
        self.progress != self.stored_progress
            || self.unstored.has_changed_entries
            || self.unstored.has_changed_own_floods
    }

    pub fn mark_loss(&mut self, now: Timestamp) {
        self.mark_lost_period(self.get_loss_start()..now, now);
    }

    /// Returns the time after which events that follow the last one would have been served.
    pub fn get_loss_start(&self) -> Timestamp {
        if self.progress.last_id == 0 { Timestamp::UNIX_EPOCH } else { self.progress.last_time }
    }

    pub fn mark_lost_period(&mut self, period: Range<Timestamp>, now: Timestamp) {
        let Progress { last_id, loss_id, losses, .. } = &mut self.progress;
        *loss_id = convert_to_id(now).max((*last_id).max(*loss_id).max(self.committed_id) + 1);
        losses.push(period);
    }

    /// Marks a loss if the file lacks events that this process has stored.
    pub(super) fn check_committed_id(&mut self, now: Timestamp) {
        if self.progress.last_id.max(self.progress.loss_id) < self.committed_id {
            self.mark_loss(now);
        }
    }

    /// Records the floods and the member's own sources of an epoch, unless it has been recorded.
    pub fn record_epoch(&mut self, update: &EpochUpdate, timing: Timing, now: Timestamp) {
        self.check_committed_id(now);
        if self.progress.next_epoch <= Some(update.epoch) {
            self.progress.next_epoch = Some(update.epoch + 1);
            if let EpochFindings::Published {
                activity, own_sources, first_unexpired_epoch, ..
            } = update.findings
            {
                let close_millis = timing.get_close_millis(update.epoch) as i64;
                let close_time = Timestamp::from_millisecond(close_millis).unwrap_or(now);
                self.record_floods(update.epoch, activity, close_time, now);
                self.record_own_sources(
                    update.epoch,
                    own_sources,
                    first_unexpired_epoch,
                    close_time,
                    now,
                );
            }
        }
    }

    /// Takes the `activity` of a published `epoch`.
    fn record_floods(
        &mut self,
        epoch: Epoch,
        activity: &Activity,
        close_time: Timestamp,
        now: Timestamp,
    ) {
        for &vector in Vector::ALL {
            let flood = activity.floods.iter().find(|flood| flood.vector == vector);
            let spoofed = activity.spoofed_floods.contains_flag(vector);
            let is_active = flood.is_some() || spoofed;
            if let Some(ongoing) = self.progress.floods.get_mut(&vector) {
                ongoing.absent_epoch_count =
                    if is_active { 0 } else { ongoing.absent_epoch_count + 1 };
                if ongoing.absent_epoch_count >= FLOOD_END_EPOCH_COUNT {
                    self.progress.floods.remove(&vector);
                    self.add_past_event(epoch, close_time, now, Change::FloodEnded { vector });
                }
            } else if is_active {
                let min_packets_per_second = flood.map_or(0, |flood| flood.min_packets_per_second);
                let change = Change::FloodStarted { vector, min_packets_per_second, spoofed };
                let id = self.add_past_event(epoch, close_time, now, change);
                self.progress.floods.insert(vector, OngoingFlood { id, absent_epoch_count: 0 });
            }
        }
    }

    /// Announces each of `sources` that no epoch since `first_unexpired_epoch` has released.
    fn record_own_sources(
        &mut self,
        epoch: Epoch,
        sources: &[(IpNet, Evidence)],
        first_unexpired_epoch: Epoch,
        close_time: Timestamp,
        now: Timestamp,
    ) {
        self.unstored.has_changed_own_sources |= self.own_sources.len() + sources.len() > 0;
        self.own_sources.retain(|_, last_epoch| *last_epoch >= first_unexpired_epoch);
        for &(prefix, evidence) in sources {
            if self.own_sources.insert(prefix, epoch).is_none() {
                self.add_past_event(
                    epoch,
                    close_time,
                    now,
                    Change::OwnSourceListed { prefix, evidence },
                );
            }
        }
    }

    pub(super) fn add_event(&mut self, epoch: Epoch, now: Timestamp, change: Change) -> EventId {
        self.add_past_event(epoch, now, now, change)
    }

    /// Adds the event of a `change` that took effect at `change_time`.
    pub(super) fn add_past_event(
        &mut self,
        epoch: Epoch,
        change_time: Timestamp,
        now: Timestamp,
        change: Change,
    ) -> EventId {
        let occurred =
            (now.duration_since(change_time) > MAX_UNSTATED_DELAY).then_some(change_time);
        let Progress { last_id, last_time, loss_id, .. } = self.progress;
        let min_id = if std::mem::take(&mut self.needs_new_ids) { convert_to_id(now) } else { 0 };
        let id = last_id.max(loss_id).max(min_id) + 1;
        self.append_event(&Event { id, time: now.max(last_time), occurred, epoch, change });
        id
    }

    /// Serializes `event`, whose id exceeds the last one. All readers get these bytes.
    pub(super) fn append_event(&mut self, event: &Event) {
        let (Self { progress, unstored, .. }, &Event { id, time, .. }) = (self, event);
        if progress.last_id == 0 {
            (progress.deleted_id, progress.checkpoint_id) = (id - 1, id - 1);
        }
        (progress.last_id, progress.last_time) = (id, time.max(progress.last_time));
        progress.retained_count += 1;
        progress.count_since_checkpoint += 1;
        let can_extend =
            |batch: &Batch| batch.ids.end == id && id - batch.ids.start < MAX_BATCH_LENGTH as u64;
        if !unstored.batches.last().is_some_and(can_extend) {
            unstored.compress_last_batch();
            unstored.batches.push(Batch { ids: id..id, time, lines: Vec::new() });
        }
        let batch = unstored.batches.last_mut().expect("a batch has been added");
        (batch.ids.end, batch.time) = (id + 1, time);
        serde_json::to_writer(&mut batch.lines, event).expect("an event has only string keys");
        batch.lines.push(b'\n');
    }
}
