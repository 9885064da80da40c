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

/// Returns the id from which a log starts at `time`, or continues after a loss. No log appends one
/// event a microsecond, so it exceeds every id that has been served.
pub(super) fn convert_to_id(time: Timestamp) -> EventId {
    time.as_millisecond().unsigned_abs() * 1000
}

fn find_entry(blocklist: &Blocklist, prefix: IpNet) -> Option<&BlocklistEntry> {
    blocklist.find_entry(prefix).filter(|entry| entry.prefix == prefix)
}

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
    /// The id that precedes the first event after the newest loss of events, or 0.
    #[serde(default)]
    pub loss_id: EventId,
    /// The `loss_id` of a loss before the log's first event, or 0.
    #[serde(default)]
    pub initial_loss_id: EventId,
    /// The first epoch that the announced entries do not cover.
    pub next_listed_epoch: Option<Epoch>,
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

    /// Returns the announced entries in order. Format 1 lacks their extensions, so there none expires.
    pub fn list_entries(&self) -> Vec<BlocklistEntry> {
        let min_expiry = self.progress.next_listed_epoch.map_or(Timestamp::MAX, |_| Timestamp::MIN);
        let entries = self.sources.values().map(|source| source.entry);
        entries.map(|it| BlocklistEntry { expires: it.expires.max(min_expiry), ..it }).collect()
    }

    /// Returns each entry's expiry in Unix seconds, in the order of the prefixes. An extension has
    /// no event, so the open events lack it.
    pub fn list_expiries(&self) -> Vec<i64> {
        self.sources.values().map(|source| source.entry.expires.as_second()).collect()
    }

    pub fn restore_expiries(&mut self, expiries: Vec<i64>) {
        for (source, seconds) in self.sources.values_mut().zip(expiries) {
            source.entry.expires = Timestamp::from_second(seconds).unwrap_or(source.entry.expires);
        }
    }

    pub fn mark_loss(&mut self, now: Timestamp) {
        let Progress { last_id, loss_id, initial_loss_id, .. } = &mut self.progress;
        *loss_id = convert_to_id(now).max((*last_id).max(*loss_id) + 1);
        if *last_id == 0 {
            *initial_loss_id = *loss_id;
        }
    }

    /// Appends an `event` of an earlier log, unless it repeats an id.
    pub fn import_event(&mut self, event: Event) {
        let Event { id, time, epoch, .. } = event;
        if id <= self.progress.last_id {
            return;
        }
        let progress = &mut self.progress;
        (progress.last_id, progress.last_time) = (id, time.max(progress.last_time));
        progress.next_epoch = progress.next_epoch.max(Some(epoch + 1));
        progress.next_listed_epoch = progress.next_epoch;
        let closed_id = match event.change {
            Change::SourceListed(entry) => {
                self.update.open_events.push(event.clone());
                let source = ListedSource { id, time, epoch, entry };
                self.sources.insert(entry.prefix, source).map(|source| source.id)
            }
            Change::SourceChanged(entry) => {
                if let Some(source) = self.sources.get_mut(&entry.prefix) {
                    source.entry = entry;
                    self.update.open_events.push(source.to_event());
                }
                None
            }
            Change::SourceExpired { prefix, .. } => {
                self.sources.remove(&prefix).map(|source| source.id)
            }
            Change::FloodStarted { vector, .. } => {
                self.update.open_events.push(event.clone());
                let flood = OngoingFlood { id, absent_epoch_count: 0 };
                progress.floods.insert(vector, flood).map(|flood| flood.id)
            }
            Change::FloodEnded { vector } => progress.floods.remove(&vector).map(|flood| flood.id),
            Change::OwnSourceListed { prefix, .. } => {
                progress.own_sources.insert(prefix, epoch);
                None
            }
        };
        self.update.closed_ids.extend(closed_id);
        self.update.events.push(event);
    }

    pub fn record_blocklist(&mut self, blocklist: &Blocklist, now: Timestamp) {
        self.apply_blocklist(blocklist, now, now);
    }

    /// Takes the `blocklist` of `list_time`. Removals come first, so that the announced entries
    /// never overlap.
    fn apply_blocklist(&mut self, blocklist: &Blocklist, list_time: Timestamp, now: Timestamp) {
        let is_removed = |entry: &BlocklistEntry| find_entry(blocklist, entry.prefix).is_none();
        self.remove_sources(is_removed, blocklist.summary.epoch, list_time, now);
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
                self.add_source(entry, epoch, now);
            }
        }
    }

    /// Takes the `blocklist` as it was at `close_time`, just after the result of `epoch`.
    pub fn record_missed_epoch(
        &mut self,
        (epoch, close_time): (Epoch, Timestamp),
        blocklist: &Blocklist,
        now: Timestamp,
    ) {
        let is_interrupted = |old: &BlocklistEntry| {
            old.expires <= close_time
                && find_entry(blocklist, old.prefix).is_none_or(|new| new.first_epoch == epoch)
        };
        self.remove_sources(is_interrupted, Some(epoch), close_time, now);
        self.apply_blocklist(blocklist, close_time, now);
    }

    fn add_source(&mut self, entry: BlocklistEntry, epoch: Epoch, now: Timestamp) {
        let Event { id, time, .. } = self.add_event(epoch, now, Change::SourceListed(entry));
        let source = ListedSource { id, time, epoch, entry };
        self.update.open_events.push(source.to_event());
        self.sources.insert(entry.prefix, source);
    }

    fn remove_sources(
        &mut self,
        is_removed: impl Fn(&BlocklistEntry) -> bool,
        epoch: Option<Epoch>,
        list_time: Timestamp,
        now: Timestamp,
    ) {
        let removed = self.sources.extract_if(.., |_, source| is_removed(&source.entry));
        for (prefix, source) in Vec::from_iter(removed) {
            let reason = if source.entry.expires <= list_time {
                RemovalReason::Expired
            } else {
                RemovalReason::Policy
            };
            let epoch = epoch.unwrap_or(source.entry.last_epoch);
            self.add_event(epoch, now, Change::SourceExpired { prefix, reason });
            self.update.closed_ids.push(source.id);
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
        let Progress { last_id, last_time, loss_id, .. } = &mut self.progress;
        if *last_id == 0 {
            *last_id = convert_to_id(now);
        }
        (*last_id, *last_time) = ((*last_id).max(*loss_id) + 1, now.max(*last_time));
        self.update.events.push_mut(Event { id: *last_id, time: *last_time, epoch, change }).clone()
    }
}
