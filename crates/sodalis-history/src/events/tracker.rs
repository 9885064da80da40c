//! Derives events from successive blocklists and results. It does no I/O.

use std::collections::BTreeMap;

use ipnet::IpNet;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_blocklist::{Action, Blocklist, BlocklistEntry, Evidence};
use sodalis_protocol::Epoch;
use sodalis_sketch::{Activity, Flag, Vector};

use super::{Change, Event, EventId, RemovalReason};

/// A flood ends after this many published epochs without it, so that one absent member does not
/// end it and start it again.
const FLOOD_END_EPOCH_COUNT: u32 = 2;
/// A new log's first id is its creation time in these units. So ids keep rising if the file is
/// lost, and a consumer sees the gap.
const IDS_PER_SECOND: u64 = 1_000_000;

/// The state that the events so far have announced.
#[derive(Default)]
pub(super) struct Tracker {
    pub progress: Progress,
    /// The `source_listed` event of each entry, with the entry's current values.
    sources: BTreeMap<IpNet, ListedSource>,
    pub update: Update,
}

struct ListedSource {
    id: EventId,
    time: Timestamp,
    epoch: Epoch,
    entry: BlocklistEntry,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Progress {
    pub last_id: EventId,
    last_time: Timestamp,
    /// The first epoch whose result has not been recorded.
    pub next_epoch: Option<Epoch>,
    floods: BTreeMap<Vector, OngoingFlood>,
    /// The last epoch that released each of the member's own sources.
    own_sources: BTreeMap<IpNet, Epoch>,
}

#[derive(Clone, Serialize, Deserialize)]
struct OngoingFlood {
    id: EventId,
    absent_epoch_count: u32,
}

/// What the log must store. An event is *open* until the event that ends its listing or flood.
#[derive(Default)]
pub(super) struct Update {
    pub events: Vec<Event>,
    pub open_events: Vec<Event>,
    pub closed_ids: Vec<EventId>,
}

impl ListedSource {
    fn to_event(&self) -> Event {
        let Self { id, time, epoch, entry } = *self;
        Event { id, time, epoch, change: Change::SourceListed(entry) }
    }
}

impl Tracker {
    pub fn restore_open_event(&mut self, Event { id, time, epoch, change }: Event) {
        if let Change::SourceListed(entry) = change {
            self.sources.insert(entry.prefix, ListedSource { id, time, epoch, entry });
        }
    }

    pub fn list_first_epochs(&self) -> BTreeMap<IpNet, Epoch> {
        self.sources.iter().map(|(&prefix, source)| (prefix, source.entry.first_epoch)).collect()
    }

    /// Removals come first, so that the announced entries never overlap.
    pub fn record_blocklist(&mut self, blocklist: &Blocklist, now: Timestamp) {
        let is_removed = |&prefix: &IpNet, _: &mut _| {
            blocklist.entries.binary_search_by_key(&prefix, |entry| entry.prefix).is_err()
        };
        for (prefix, source) in Vec::from_iter(self.sources.extract_if(.., is_removed)) {
            let reason = if source.entry.expires <= now {
                RemovalReason::Expired
            } else {
                RemovalReason::Policy
            };
            let epoch = blocklist.summary.epoch.unwrap_or(source.entry.last_epoch);
            self.add_event(epoch, now, Change::SourceExpired { prefix, reason });
            self.update.closed_ids.push(source.id);
        }
        for &entry in &blocklist.entries {
            let epoch = blocklist.summary.epoch.unwrap_or(entry.last_epoch);
            if let Some(source) = self.sources.get_mut(&entry.prefix) {
                let old = std::mem::replace(&mut source.entry, entry);
                let has_other_limits = entry.action == Action::RateLimit
                    && old.evidence.vectors != entry.evidence.vectors;
                if old.action != entry.action || has_other_limits {
                    self.update.open_events.push(source.to_event());
                    self.add_event(epoch, now, Change::SourceChanged(entry));
                }
            } else {
                let Event { id, time, .. } =
                    self.add_event(epoch, now, Change::SourceListed(entry));
                let source = ListedSource { id, time, epoch, entry };
                self.update.open_events.push(source.to_event());
                self.sources.insert(entry.prefix, source);
            }
        }
    }

    /// Takes the `activity` of a published `epoch`.
    pub fn record_floods(&mut self, epoch: Epoch, activity: &Activity, now: Timestamp) {
        for &vector in Vector::ALL {
            let flood = activity.floods.iter().find(|flood| flood.vector == vector);
            let spoofed = activity.spoofed_floods.contains_flag(vector);
            let is_active = flood.is_some() || spoofed;
            if let Some(ongoing) = self.progress.floods.get_mut(&vector) {
                ongoing.absent_epoch_count =
                    if is_active { 0 } else { ongoing.absent_epoch_count + 1 };
                if ongoing.absent_epoch_count >= FLOOD_END_EPOCH_COUNT {
                    self.update.closed_ids.push(ongoing.id);
                    self.progress.floods.remove(&vector);
                    self.add_event(epoch, now, Change::FloodEnded { vector });
                }
            } else if is_active {
                let min_packets_per_second = flood.map_or(0, |flood| flood.min_packets_per_second);
                let change = Change::FloodStarted { vector, min_packets_per_second, spoofed };
                let event = self.add_event(epoch, now, change);
                self.progress
                    .floods
                    .insert(vector, OngoingFlood { id: event.id, absent_epoch_count: 0 });
                self.update.open_events.push(event);
            }
        }
    }

    /// Announces each of `sources` that no epoch since `first_unexpired_epoch` has released.
    pub fn record_own_sources(
        &mut self,
        epoch: Epoch,
        sources: &[(IpNet, Evidence)],
        first_unexpired_epoch: Epoch,
        now: Timestamp,
    ) {
        self.progress.own_sources.retain(|_, last_epoch| *last_epoch >= first_unexpired_epoch);
        for &(prefix, evidence) in sources {
            if self.progress.own_sources.insert(prefix, epoch).is_none() {
                self.add_event(epoch, now, Change::OwnSourceListed { prefix, evidence });
            }
        }
    }

    fn add_event(&mut self, epoch: Epoch, now: Timestamp, change: Change) -> Event {
        let Progress { last_id, last_time, .. } = &mut self.progress;
        if *last_id == 0 {
            *last_id = now.as_second().unsigned_abs() * IDS_PER_SECOND;
        }
        (*last_id, *last_time) = (*last_id + 1, now.max(*last_time));
        self.update.events.push_mut(Event { id: *last_id, time: *last_time, epoch, change }).clone()
    }
}
