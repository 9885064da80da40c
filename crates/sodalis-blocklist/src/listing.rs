//! The sources that recent results released, before the member's allowlists apply.

use std::cmp::Reverse;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;
use sodalis_sketch::{FlagSet, Kind, Service, Source, Vector};

use super::{BlocklistSettings, PrefixSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Block,
    /// The source is a server that an attacker abuses, so only the abused service is limited.
    RateLimit,
    /// The results do not rule out that the source is a reflector, nor name its vector.
    Monitor,
}

/// Everything that the results of one expiry period say about a host or prefix.
#[derive(Clone, Debug, PartialEq)]
pub struct Listing {
    pub prefix: IpNet,
    pub first_epoch: Epoch,
    pub last_epoch: Epoch,
    pub min_members: u16,
    pub min_packets: u64,
    pub kinds: FlagSet<Kind>,
    pub vectors: FlagSet<Vector>,
    pub services: FlagSet<Service>,
}

/// Large amplified responses arrive as fragments, which have no port to name their protocol.
fn is_reflection(vector: Vector) -> bool {
    !matches!(vector, Vector::Syn | Vector::Icmp | Vector::Udp)
}

impl Listing {
    fn new(prefix: IpNet, epoch: Epoch, source: &Source) -> Self {
        let Source { min_members, min_packets, kinds, vectors, services, .. } = *source;
        let (first_epoch, last_epoch) = (epoch, epoch);
        Self { prefix, first_epoch, last_epoch, min_members, min_packets, kinds, vectors, services }
    }

    pub fn get_action(&self) -> Action {
        let has_unnamed_flood = self.kinds.contains_flag(Kind::Flood) && self.vectors.is_empty();
        if self.vectors.iter_flags().any(is_reflection) {
            Action::RateLimit
        } else if self.kinds.is_empty() || has_unnamed_flood {
            Action::Monitor
        } else {
            Action::Block
        }
    }

    /// Flags accumulate, so that a reflector that also scans never becomes a plain block.
    fn merge_newer(&mut self, newer: &Self) {
        self.last_epoch = newer.last_epoch;
        self.min_members = self.min_members.max(newer.min_members);
        self.min_packets = self.min_packets.max(newer.min_packets);
        self.kinds = FlagSet::from_bits(self.kinds.to_bits() | newer.kinds.to_bits());
        self.vectors = FlagSet::from_bits(self.vectors.to_bits() | newer.vectors.to_bits());
        self.services = FlagSet::from_bits(self.services.to_bits() | newer.services.to_bits());
    }
}

/// Listings, sorted by prefix.
#[derive(Default)]
pub struct Listings {
    pub entries: Vec<Listing>,
    /// How many unprotected listings `max_entries` has discarded since the last published epoch.
    pub omitted_count: usize,
}

impl Listings {
    /// Adds the `sources` of a published `epoch`, which follows all earlier ones.
    pub fn add_sources(&mut self, epoch: Epoch, sources: &[Source], settings: &BlocklistSettings) {
        for source in sources.iter().filter(|source| source.min_members >= settings.min_members) {
            let prefixes = settings.include_prefixes.then_some(&source.prefix).into_iter();
            let listings = prefixes.chain(&source.hosts).map(|&p| Listing::new(p, epoch, source));
            self.entries.extend(listings);
        }
        // The sort is stable, and linear for these two sorted runs.
        self.entries.sort_by_key(|listing| listing.prefix);
        self.entries.dedup_by(|newer, older| {
            let is_duplicate = newer.prefix == older.prefix;
            if is_duplicate {
                older.merge_newer(newer);
            }
            is_duplicate
        });
        self.omitted_count = 0;
    }

    /// Keeps the `max_entries` strongest listings outside `protected`. Those inside have a limit of
    /// their own, so that they displace no entry, and are listed if their protection ends.
    pub fn enforce_limit(&mut self, max_entries: usize, protected: &PrefixSet) {
        if self.entries.len() <= max_entries {
            return;
        }
        let is_protected = |listing: &mut Listing| protected.overlaps_prefix(listing.prefix);
        let mut protected_listings = self.entries.extract_if(.., is_protected).collect();
        self.omitted_count += self.entries.len().saturating_sub(max_entries);
        retain_strongest(&mut self.entries, max_entries);
        retain_strongest(&mut protected_listings, max_entries);
        self.entries.extend(protected_listings);
        self.entries.shrink_to_fit();
        self.entries.sort_by_key(|listing| listing.prefix);
    }
}

fn retain_strongest(listings: &mut Vec<Listing>, max_count: usize) {
    if listings.len() > max_count {
        listings.select_nth_unstable_by_key(max_count, |listing| {
            // Among equals, the older listing stays, which avoids churn in the firewall.
            let strength = (listing.min_members, listing.last_epoch, listing.min_packets);
            (Reverse(strength), listing.first_epoch, listing.prefix)
        });
        listings.truncate(max_count);
    }
}
