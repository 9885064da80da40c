//! The blocklist at one moment, after the member's policy.

use ipnet::IpNet;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;
use sodalis_sketch::{FlagSet, Kind, Service, Vector};

use super::listing::Listing;
use super::{Action, PrefixSet};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlocklistEntry {
    pub prefix: IpNet,
    pub action: Action,
    pub expires: Timestamp,
    pub first_epoch: Epoch,
    pub last_epoch: Epoch,
    pub min_members: u16,
    pub kinds: FlagSet<Kind>,
    pub vectors: FlagSet<Vector>,
    pub services: FlagSet<Service>,
    /// The evidence is packets without a handshake, which anyone could have sent in the source's
    /// name. A reflector's responses are its own.
    pub spoofable: bool,
    pub reflector: bool,
}

impl BlocklistEntry {
    fn new(listing: &Listing, expires: Timestamp) -> Self {
        let Listing {
            prefix, first_epoch, last_epoch, min_members, kinds, vectors, services, ..
        } = *listing;
        let action = listing.get_action();
        let reflector = action == Action::RateLimit;
        Self {
            prefix,
            action,
            expires,
            first_epoch,
            last_epoch,
            min_members,
            kinds,
            vectors,
            services,
            spoofable: !reflector,
            reflector,
        }
    }
}

/// Returns the time until `expires`, rounded up. It is at least 1, since 0 means "never" to nftables.
pub fn count_remaining_seconds(expires: Timestamp, now: Timestamp) -> u64 {
    let remaining_millis = expires.as_millisecond() - now.as_millisecond();
    remaining_millis.max(1).unsigned_abs().div_ceil(1000)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlocklistSummary {
    /// The newest published epoch.
    pub epoch: Option<Epoch>,
    /// Whether the newest epoch is failed, withheld or overdue, so that sources may be missing.
    pub stale: bool,
    pub enforce: bool,
    pub entry_count: usize,
    /// Released sources that overlap a protected prefix.
    pub protected_count: usize,
    /// Released sources that did not fit in `max_entries`.
    pub omitted_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Blocklist {
    #[serde(flatten)]
    pub summary: BlocklistSummary,
    /// Disjoint, in ascending order.
    pub entries: Vec<BlocklistEntry>,
}

impl Blocklist {
    /// Takes listings with their expiry. Drops those that overlap `protected`, and the hosts of a
    /// prefix that remains.
    pub fn from_listings<'a>(
        mut summary: BlocklistSummary,
        listings: impl Iterator<Item = (&'a Listing, Timestamp)>,
        protected: &PrefixSet,
    ) -> Self {
        let mut entries: Vec<BlocklistEntry> = Vec::new();
        for (listing, expires) in listings {
            if protected.overlaps_prefix(listing.prefix) {
                summary.protected_count += 1;
            } else if entries.last().is_none_or(|last| !last.prefix.contains(&listing.prefix)) {
                entries.push(BlocklistEntry::new(listing, expires));
            }
        }
        summary.entry_count = entries.len();
        Self { summary, entries }
    }

    /// Returns whether the list is empty for lack of results, and not because nothing is listed.
    pub fn is_unknown(&self) -> bool {
        self.summary.stale && self.entries.is_empty() && self.summary.protected_count == 0
    }

    pub fn list_blocked(&self) -> impl Iterator<Item = &BlocklistEntry> {
        self.entries.iter().filter(|entry| entry.action == Action::Block)
    }

    pub fn find_entry(&self, prefix: IpNet) -> Option<&BlocklistEntry> {
        let index = self.entries.partition_point(|entry| entry.prefix <= prefix).checked_sub(1)?;
        Some(&self.entries[index]).filter(|entry| entry.prefix.contains(&prefix))
    }
}
