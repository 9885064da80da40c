//! The blocklist at one moment, after the member's policy.

use std::borrow::Cow;
use std::ops::Range;

use ipnet::IpNet;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;

use crate::ranking::retain_strongest;
use crate::{
    Action, BlocklistSettings, Enrichment, Evidence, Listing, Origin, PrefixSet, join_sorted,
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlocklistEntry {
    pub prefix: IpNet,
    pub action: Action,
    /// The close of `first_epoch`.
    pub since: Timestamp,
    pub expires: Timestamp,
    pub first_epoch: Epoch,
    pub last_epoch: Epoch,
    #[serde(flatten)]
    pub evidence: Evidence,
    /// The evidence may be packets without a handshake, which anyone could have sent in the
    /// source's name. A reflector's responses are its own.
    pub spoofable: bool,
    pub reflector: bool,
    /// `None` without an `[enrichment]` table.
    #[serde(flatten, deserialize_with = "Origin::deserialize_interned")]
    pub origin: Option<&'static Origin>,
    /// When another field or `enforce` last changed, in Unix seconds.
    #[serde(skip)]
    pub modified_second: u32,
    /// The close of `last_epoch`, in Unix seconds.
    #[serde(skip)]
    pub last_seen_second: u32,
}

impl BlocklistEntry {
    /// Origins are interned, so their addresses are compared and their texts are not read.
    fn has_same_content(&self, other: &Self) -> bool {
        let strip_fields = |entry: &Self| Self { modified_second: 0, origin: None, ..*entry };
        self.origin.map(std::ptr::from_ref) == other.origin.map(std::ptr::from_ref)
            && strip_fields(self) == strip_fields(other)
    }

    pub(crate) fn to_listing(self) -> Listing {
        let Self { prefix, first_epoch, last_epoch, evidence, .. } = self;
        Listing { prefix, first_epoch, last_epoch, held_epoch_count: 0, evidence }
    }
}

/// Returns the time until `expires`, rounded up. It is at least 1, since 0 means "never" to nftables.
pub(crate) fn count_remaining_seconds(expires: Timestamp, now: Timestamp) -> u64 {
    let remaining_millis = expires.as_millisecond() - now.as_millisecond();
    remaining_millis.max(1).unsigned_abs().div_ceil(1000)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlocklistSummary {
    /// The newest published epoch.
    pub epoch: Option<Epoch>,
    /// Whether the newest epoch is failed, withheld or overdue, or has too few contributors for
    /// `min_members`, so that sources may be missing.
    pub stale: bool,
    /// The values of `min_members` that only the absences from `epoch` keep its sources from meeting.
    #[serde(skip)]
    pub unreachable_min_members: Range<u16>,
    pub enforce: bool,
    pub entry_count: usize,
    /// Released sources that overlap a protected prefix.
    pub protected_count: usize,
    /// Released sources that did not fit in `max_entries`.
    pub omitted_count: usize,
    /// Entries that an output's policy does not select.
    pub filtered_count: usize,
    /// The UDP source ports of the reflected floods in the unexpired results, in ascending order.
    #[serde(default)]
    pub reflection_ports: Vec<u16>,
    /// The same for the reflected floods that the member itself has had in those epochs.
    #[serde(skip)]
    pub own_reflection_ports: Vec<u16>,
    /// The results cannot name this port or a higher one, because of their `max_probed_port`.
    #[serde(skip)]
    pub first_unprobed_port: Option<u16>,
    /// Whether the entries have an `origin`.
    #[serde(skip)]
    pub has_origins: bool,
    /// When the entries, `enforce` or `omitted_count` last changed, in Unix seconds.
    #[serde(skip)]
    pub modified_second: Option<u32>,
}

impl BlocklistSummary {
    /// Returns the sentence by which a format says that the list is incomplete, if it is.
    pub(crate) fn describe_omissions(&self) -> Option<String> {
        let count = self.omitted_count;
        (count > 0).then(|| format!("{count} entries are omitted because of max_entries."))
    }

    /// Returns whether the sources that meet `min_members` may be missing.
    pub fn is_stale_for(&self, min_members: u16) -> bool {
        self.stale || self.unreachable_min_members.contains(&min_members)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Blocklist {
    #[serde(flatten)]
    pub summary: BlocklistSummary,
    /// In ascending order. They are disjoint, except that a host follows its /24 or /48 if its own
    /// action is stricter.
    pub entries: Vec<BlocklistEntry>,
}

impl Blocklist {
    /// Drops the `listings` that overlap `protected`, the hosts of a prefix whose action is as
    /// strict as theirs, and then the weakest beyond `max_entries`, among which the `current` prefixes
    /// win ties. The summary's `epoch` and `stale` are left to the caller.
    pub fn from_listings(
        listings: impl Iterator<Item = Listing>,
        current: impl ExactSizeIterator<Item = IpNet>,
        protected: &PrefixSet,
        settings: &BlocklistSettings,
        get_close_time: impl Fn(Epoch) -> Timestamp,
    ) -> Self {
        let mut summary = BlocklistSummary { enforce: settings.enforce, ..Default::default() };
        let lifetime = SignedDuration::from_secs(settings.expiry_seconds as i64);
        // Most entries share a few epochs, whose times take longer to compute than the rest of an entry.
        let mut cached_times = [None; 256];
        let mut get_close_and_expiry = |epoch: Epoch| {
            let slot = &mut cached_times[usize::from(epoch.0 as u8)];
            slot.take_if(|(cached_epoch, _)| *cached_epoch != epoch);
            slot.get_or_insert_with(|| {
                let close_time = get_close_time(epoch);
                (epoch, (close_time, close_time.checked_add(lifetime).unwrap_or(Timestamp::MAX)))
            })
            .1
        };
        let mut create_entry =
            |listing @ Listing { prefix, first_epoch, last_epoch, evidence, .. }| {
                let action = evidence.get_action();
                BlocklistEntry {
                    prefix,
                    action,
                    since: get_close_and_expiry(first_epoch).0,
                    expires: get_close_and_expiry(listing.get_expiring_epoch()).1,
                    first_epoch,
                    last_epoch,
                    evidence,
                    spoofable: action != Action::RateLimit,
                    reflector: action == Action::RateLimit,
                    origin: None,
                    modified_second: 0,
                    last_seen_second: get_close_and_expiry(last_epoch).0.as_second() as u32,
                }
            };
        let mut entries: Vec<BlocklistEntry> =
            Vec::with_capacity(listings.size_hint().1.unwrap_or(0));
        let mut is_protected = protected.create_overlap_test();
        let mut enclosing: Option<(IpNet, Action)> = None;
        for listing in listings {
            if is_protected(listing.prefix) {
                summary.protected_count += 1;
                continue;
            }
            let action = listing.evidence.get_action();
            match enclosing.filter(|(prefix, _)| prefix.contains(&listing.prefix)) {
                Some((_, enclosing_action)) if enclosing_action <= action => continue,
                Some(_) => {}
                None => enclosing = Some((listing.prefix, action)),
            }
            entries.push(create_entry(listing));
        }
        summary.omitted_count =
            retain_strongest(&mut entries, settings.max_entries, current, |entry| {
                entry.to_listing()
            });
        summary.entry_count = entries.len();
        Self { summary, entries }
    }

    /// Sets each `origin`. Only the prefixes that are not among the `known` entries are looked up.
    pub fn set_origins(&mut self, enrichment: &Enrichment, known: &[BlocklistEntry]) {
        self.summary.has_origins = enrichment.is_configured();
        if self.summary.has_origins {
            let mut find_origin = enrichment.create_lookup();
            for pair in join_sorted(known, &mut self.entries, |old| old.prefix, |new| new.prefix) {
                if let (old, Some(new)) = pair {
                    new.origin = old.and_then(|old| old.origin).or_else(|| find_origin(new.prefix));
                }
            }
        }
    }

    /// Sets each `modified_second` by a comparison with the `previous` version. Every modification
    /// gets a later value than the one before, also within one second.
    pub fn date_modifications(&mut self, previous: &Self, now: Timestamp) {
        let previous_second = previous.summary.modified_second;
        let second = (now.as_second() as u32).max(previous_second.map_or(0, |second| second + 1));
        // `enforce` decides the `to_ids` of each MISP attribute.
        let has_same_mode = self.summary.enforce == previous.summary.enforce;
        let mut is_modified =
            !has_same_mode || self.summary.omitted_count != previous.summary.omitted_count;
        for pair in
            join_sorted(&previous.entries, &mut self.entries, |old| old.prefix, |new| new.prefix)
        {
            match pair {
                (Some(old), Some(new)) if has_same_mode && old.has_same_content(new) => {
                    new.modified_second = old.modified_second;
                }
                (_, Some(new)) => (new.modified_second, is_modified) = (second, true),
                (_, None) => is_modified = true,
            }
        }
        self.summary.modified_second = previous_second.filter(|_| !is_modified).or(Some(second));
    }

    pub fn list_prefixes(&self) -> impl ExactSizeIterator<Item = IpNet> {
        self.entries.iter().map(|entry| entry.prefix)
    }

    /// Returns whether the list is empty for lack of results, and not because nothing is listed.
    pub fn is_unknown(&self) -> bool {
        let BlocklistSummary { stale, protected_count, filtered_count, .. } = self.summary;
        stale && self.entries.len() + protected_count + filtered_count == 0
    }

    pub fn list_blocked(&self) -> impl Iterator<Item = &BlocklistEntry> {
        self.entries.iter().filter(|entry| entry.action == Action::Block)
    }

    /// Returns the entries that contain `prefix` or lie inside it.
    pub fn find_overlapping(&self, prefix: IpNet) -> Cow<'_, [BlocklistEntry]> {
        let find_among = |entries| crate::find_overlapping(entries, prefix, get_prefix);
        let source_length = if prefix.addr().is_ipv4() { 24 } else { 48 };
        let source = IpNet::new_assert(prefix.addr(), source_length).trunc();
        match self.entries.binary_search_by_key(&source, get_prefix) {
            Ok(index) if prefix.prefix_len() > source_length => {
                let hosts = find_among(&self.entries[index + 1..]);
                [&self.entries[index..=index], hosts].concat().into()
            }
            _ => find_among(&self.entries).into(),
        }
    }

    /// Returns the most specific entry that contains `prefix`.
    pub fn find_entry(&self, prefix: IpNet) -> Option<BlocklistEntry> {
        self.find_overlapping(prefix).iter().rfind(|entry| entry.prefix.contains(&prefix)).copied()
    }
}

fn get_prefix(entry: &BlocklistEntry) -> IpNet {
    entry.prefix
}
