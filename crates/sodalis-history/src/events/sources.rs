//! Derives the source events from the difference between the announced entries and a blocklist.

use std::collections::BTreeMap;

use ipnet::IpNet;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_blocklist::{Action, BlocklistEntry, SentBan, StoredEntry, insert_sorted, join_sorted};
use sodalis_protocol::Epoch;

use super::id::EventId;
use super::{Change, Event, RemovalReason, Tracker};
use crate::ListUpdate;

/// The `listed_id` of an entry that is about to be removed.
const REMOVED: EventId = 0;

/// The fields of an entry on which its later events depend.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct AnnouncedEntry {
    prefix: IpNet,
    action: Action,
    /// The bits of the vectors that its rate limit covers.
    limited_vectors: u32,
    first_epoch: Epoch,
    /// Stored separately, because an extension has no event.
    #[serde(skip)]
    pub expiry_second: i64,
    /// Its open events: `source_listed`, and the last `source_changed` or 0.
    pub listed_id: EventId,
    pub changed_id: EventId,
}

/// The effect of stored events on the announced entries. `None` is a removal.
pub(super) type ReplayedChanges = BTreeMap<IpNet, Option<AnnouncedEntry>>;

impl AnnouncedEntry {
    fn new(entry: &BlocklistEntry, listed_id: EventId, changed_id: EventId) -> Self {
        let BlocklistEntry { prefix, action, first_epoch, evidence, expires, .. } = *entry;
        let limited_vectors =
            if action == Action::RateLimit { evidence.vectors.to_bits() as u32 } else { 0 };
        Self {
            prefix,
            action,
            limited_vectors,
            first_epoch,
            expiry_second: expires.as_second(),
            listed_id,
            changed_id,
        }
    }

    /// Returns the ban that bouncers get for the entry.
    pub fn find_ban(&self, enforce: bool) -> Option<SentBan> {
        let Self { prefix, expiry_second, action, .. } = *self;
        (enforce && action == Action::Block).then_some(SentBan { prefix, expiry_second })
    }
}

impl Tracker {
    /// Format 1 lacks the entries' extensions, so there none expires.
    pub fn list_entries(&self) -> Vec<StoredEntry> {
        let min_expiry = self.progress.next_listed_epoch.map_or(i64::MAX, |_| 0);
        let convert_entry = |&AnnouncedEntry { prefix, first_epoch, expiry_second, .. }: &_| {
            StoredEntry { prefix, first_epoch, expiry_second: expiry_second.max(min_expiry) }
        };
        self.entries.iter().map(convert_entry).collect()
    }

    /// Appends the events that turn the announced entries into those of `update`. Removals come
    /// first, so that the announced entries never overlap.
    pub fn record_list(&mut self, update: &ListUpdate, now: Timestamp) {
        let ListUpdate { blocklist, next_epoch, past_time } = *update;
        self.check_committed_id(now);
        if past_time.is_some() && Some(next_epoch) <= self.progress.next_listed_epoch {
            return;
        }
        let list_time = past_time.unwrap_or(now);
        let list_second = list_time.as_second();
        // The source has expired and returned since the announced list.
        let is_interrupted = |old: &AnnouncedEntry, new: &BlocklistEntry| {
            past_time.is_some()
                && old.expiry_second <= list_second
                && new.first_epoch + 1 == next_epoch
        };
        // Its listing has been announced before the missed epochs, and its expiry during them.
        let next_listed_epoch = self.progress.next_listed_epoch;
        let is_repeated = |new: &BlocklistEntry| {
            past_time.is_some() && Some(new.last_epoch) < next_listed_epoch && new.expires <= now
        };
        let get_epoch = |first_epoch| blocklist.summary.epoch.unwrap_or(first_epoch);
        let enforce = blocklist.summary.enforce;
        let (mut entries, mut additions) = (std::mem::take(&mut self.entries), Vec::new());
        for (old, new) in
            join_sorted(&mut entries, &blocklist.entries, |old| old.prefix, |new| new.prefix)
        {
            let continued =
                new.filter(|new| old.as_ref().is_some_and(|old| !is_interrupted(old, new)));
            additions.extend(new.filter(|new| continued.is_none() && !is_repeated(new)));
            match (old, continued) {
                (Some(old), Some(new)) => {
                    self.update_entry(old, new, enforce, get_epoch(new.last_epoch), list_time, now)
                }
                (Some(old), None) => {
                    let has_expired = old.expiry_second <= list_second;
                    let reason =
                        if has_expired { RemovalReason::Expired } else { RemovalReason::Policy };
                    // Format 1 has no expiries.
                    let expiry = Timestamp::from_second(old.expiry_second).ok();
                    self.add_past_event(
                        get_epoch(old.first_epoch),
                        expiry
                            .filter(|_| has_expired && old.expiry_second > 0)
                            .unwrap_or(list_time),
                        now,
                        Change::SourceExpired { prefix: old.prefix, reason },
                    );
                    self.unstored.withdrawn_bans.extend(old.find_ban(self.progress.enforce));
                    (old.listed_id, self.unstored.has_changed_entries) = (REMOVED, true);
                }
                (None, _) => self.unstored.has_changed_entries = true,
            }
        }
        entries.retain(|entry| entry.listed_id != REMOVED);
        let additions = additions.into_iter().map(|entry: &BlocklistEntry| {
            // Otherwise the policy has added it, or it continues a listing that has expired here.
            let is_new_release = Some(entry.first_epoch) >= next_listed_epoch;
            let change_time = if is_new_release { entry.since } else { list_time };
            let (epoch, change) = (get_epoch(entry.last_epoch), Change::SourceListed(*entry));
            AnnouncedEntry::new(entry, self.add_past_event(epoch, change_time, now, change), 0)
        });
        insert_sorted(&mut entries, additions.collect(), |entry| entry.prefix);
        (self.entries, self.progress.enforce) = (entries, enforce);
        self.progress.next_listed_epoch = self.progress.next_listed_epoch.max(Some(next_epoch));
    }

    fn update_entry(
        &mut self,
        old: &mut AnnouncedEntry,
        entry: &BlocklistEntry,
        enforce: bool,
        epoch: Epoch,
        list_time: Timestamp,
        now: Timestamp,
    ) {
        let mut new = AnnouncedEntry::new(entry, old.listed_id, old.changed_id);
        if (old.action, old.limited_vectors) != (new.action, new.limited_vectors) {
            new.changed_id =
                self.add_past_event(epoch, list_time, now, Change::SourceChanged(*entry));
        }
        // Without a second release, only a change of `expiry_seconds` moves the expiry.
        let is_replaced =
            entry.first_epoch == entry.last_epoch && old.expiry_second != new.expiry_second;
        if is_replaced || new.find_ban(enforce).is_none() {
            self.unstored.withdrawn_bans.extend(old.find_ban(self.progress.enforce));
        }
        self.unstored.has_changed_entries |= *old != new;
        *old = new;
    }

    /// Adds the effect of a stored `event` to `changes`.
    pub(super) fn replay_source_event(&self, event: &Event, changes: &mut ReplayedChanges) {
        match &event.change {
            Change::SourceListed(entry) => {
                changes.insert(entry.prefix, Some(AnnouncedEntry::new(entry, event.id, 0)));
            }
            Change::SourceChanged(entry) => {
                let index = self.entries.binary_search_by_key(&entry.prefix, |entry| entry.prefix);
                let old = changes
                    .entry(entry.prefix)
                    .or_insert(index.ok().map(|index| self.entries[index]));
                if let Some(old) = old.as_mut().filter(|old| old.listed_id < event.id) {
                    *old = AnnouncedEntry::new(entry, old.listed_id, event.id);
                }
            }
            Change::SourceExpired { prefix, .. } => {
                changes.insert(*prefix, None);
            }
            _ => {}
        }
    }

    pub(super) fn apply_replayed_changes(&mut self, changes: ReplayedChanges) {
        let mut additions = Vec::new();
        for pair in join_sorted(&mut self.entries, changes, |old| old.prefix, |change| change.0) {
            match pair {
                (Some(old), Some((_, Some(new)))) => *old = new,
                (Some(old), Some((_, None))) => old.listed_id = REMOVED,
                (None, Some((_, new))) => additions.extend(new),
                (_, None) => {}
            }
        }
        self.entries.retain(|entry| entry.listed_id != REMOVED);
        insert_sorted(&mut self.entries, additions, |entry| entry.prefix);
    }
}
