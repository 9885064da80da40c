//! The sources that recent results released, before the member's allowlists and limits apply.
//!
//! Evidence is kept with the last epoch that stated it, and expires with that epoch. So a listing
//! depends only on the unexpired results, and a restarted gateway computes the same one. A slow
//! scanner can be released only once in each slow scan window, so its evidence expires that much later.

use ipnet::IpNet;
use jiff::Timestamp;
use sodalis_protocol::Epoch;
use sodalis_sketch::{Kind, Source};

use crate::ranking::retain_strongest;
use crate::{BlocklistSettings, Evidence, insert_sorted, join_sorted};

/// Bounds the memory at 256 MiB. It exceeds 60 epochs of 65,536 hosts that never recur.
const MAX_OBSERVATION_COUNT: usize = 4 << 20;

/// What some consecutive results say about a host or prefix.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Listing {
    pub prefix: IpNet,
    /// The epoch since which `prefix` has been listed without interruption.
    pub first_epoch: Epoch,
    pub last_epoch: Epoch,
    /// The epochs from `last_epoch` to the next turn of a slow scanner, or else 0.
    pub held_epoch_count: u32,
    pub evidence: Evidence,
}

/// What a gateway remembers of a blocklist entry across a restart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StoredEntry {
    pub prefix: IpNet,
    pub first_epoch: Epoch,
    /// In Unix seconds.
    pub expiry_second: i64,
}

impl Listing {
    /// Returns whether `prefix` is a /32 or /64, and not a /24 or /48.
    pub fn is_host(&self) -> bool {
        self.prefix.prefix_len() == if self.prefix.addr().is_ipv4() { 32 } else { 64 }
    }

    /// Returns the epoch from whose close `expiry_seconds` count.
    pub fn get_expiring_epoch(&self) -> Epoch {
        self.last_epoch + self.held_epoch_count.into()
    }

    /// Merges observations of one prefix, oldest first. All add their evidence, but one below
    /// `min_members` does not extend the listing.
    fn merge_observations(group: impl Iterator<Item = Self>, min_members: u16) -> Option<Self> {
        group.reduce(|older, newer| {
            let is_extension = newer.evidence.min_members >= min_members
                || older.evidence.min_members < min_members;
            let evidence = older.evidence.merge_with(newer.evidence);
            let (kept, other) = if is_extension { (newer, older) } else { (older, newer) };
            let held_epoch_count = match other.evidence.min_members >= min_members {
                true => other.get_expiring_epoch().0.saturating_sub(kept.last_epoch.0) as u32,
                false => 0,
            };
            Self { evidence, held_epoch_count: held_epoch_count.max(kept.held_epoch_count), ..kept }
        })
    }
}

#[derive(Default)]
pub struct Listings {
    /// Sorted by prefix, then by `last_epoch`. None is implied by a later one of its prefix. Those
    /// below `min_members` are included, because they may show that a source is a reflector.
    observations: Vec<Listing>,
}

impl Listings {
    /// Adds the `sources` of a published `epoch`, which follows all earlier ones, and forgets the
    /// epochs before `first_unexpired_epoch`. `slow_epoch_count` is the length of its slow scan window.
    pub fn add_sources(
        &mut self,
        epoch: Epoch,
        sources: &[Source],
        first_unexpired_epoch: Epoch,
        slow_epoch_count: u32,
        settings: &BlocklistSettings,
    ) {
        let create_listing = |(prefix, evidence), held_epoch_count| Listing {
            prefix,
            first_epoch: epoch,
            last_epoch: epoch,
            held_epoch_count,
            evidence,
        };
        let get_whole = |source: &Source| {
            settings.include_prefixes.then(|| {
                // A block of the prefix would drop the traffic of a reflector in it.
                let has_reflected = Evidence::list_hosts(source).any(|(_, it)| it.has_reflected);
                (source.prefix, Evidence { has_reflected, ..Evidence::from(source) })
            })
        };
        let all =
            sources.iter().flat_map(|it| get_whole(it).into_iter().chain(Evidence::list_hosts(it)));
        let ordinary = all.filter_map(|(prefix, it)| Some((prefix, it.remove_slow_scan()?)));
        self.add_observations(
            ordinary.map(|it| create_listing(it, 0)),
            first_unexpired_epoch,
            settings,
        );

        let marked = sources.iter().filter(|source| source.kinds.contains_flag(Kind::SlowScan));
        let all = marked.flat_map(|it| get_whole(it).into_iter().chain(Evidence::list_hosts(it)));
        let mut slow =
            all.filter_map(|(prefix, it)| Some((prefix, it.select_slow_scan()?))).peekable();
        if slow.peek().is_some() {
            let listings = slow.map(|it| create_listing(it, slow_epoch_count));
            self.add_observations(listings, first_unexpired_epoch, settings);
        }
    }

    /// Adds `listings` of one epoch, which are in ascending order of prefix.
    fn add_observations(
        &mut self,
        listings: impl Iterator<Item = Listing>,
        first_unexpired_epoch: Epoch,
        settings: &BlocklistSettings,
    ) {
        let (observations, mut additions, mut index) = (&mut self.observations, Vec::new(), 0);
        // Memory is reserved only for new observations, since most replace an implied one.
        let mut implied_indexes = Vec::new();
        for mut new @ Listing { prefix, evidence, .. } in listings {
            index += observations[index..].iter().take_while(|old| old.prefix < prefix).count();
            let start_index = index;
            while let Some(old) = observations.get(index).filter(|old| old.prefix == prefix) {
                if old.get_expiring_epoch() >= first_unexpired_epoch
                    && old.evidence.min_members >= settings.min_members
                {
                    new.first_epoch = old.first_epoch;
                }
                if evidence.merge_with(old.evidence) == evidence
                    && old.get_expiring_epoch() <= new.get_expiring_epoch()
                {
                    implied_indexes.push(index);
                }
                index += 1;
            }
            match implied_indexes.pop_if(|last| index > start_index && *last + 1 == index) {
                Some(last_index) => observations[last_index] = new,
                None => additions.push(new),
            }
        }
        let (mut implied_indexes, mut indexes) = (implied_indexes.into_iter().peekable(), 0..);
        observations.retain(|old| {
            let index = indexes.next();
            implied_indexes.next_if(|&implied| Some(implied) == index).is_none()
                && old.get_expiring_epoch() >= first_unexpired_epoch
        });
        insert_sorted(observations, additions, |listing| listing.prefix);
        if observations.len() > MAX_OBSERVATION_COUNT {
            // Merged evidence expires late, which never turns a reflector into a block.
            let mut listings = self.merge_unexpired(Epoch(0), settings.min_members).collect();
            retain_strongest(
                &mut listings,
                MAX_OBSERVATION_COUNT / 2,
                std::iter::empty(),
                |&listing| listing,
            );
            self.observations = listings;
        }
    }

    /// Returns one listing a prefix, in ascending order, from the epochs since `first_epoch`.
    pub fn list_unexpired(
        &self,
        first_epoch: Epoch,
        min_members: u16,
    ) -> impl Iterator<Item = Listing> {
        let listings = self.merge_unexpired(first_epoch, min_members);
        listings.filter(move |listing| listing.evidence.min_members >= min_members)
    }

    fn merge_unexpired(
        &self,
        first_epoch: Epoch,
        min_members: u16,
    ) -> impl Iterator<Item = Listing> {
        let groups = self.observations.chunk_by(|first, second| first.prefix == second.prefix);
        groups.filter_map(move |group| {
            let unexpired =
                group.iter().filter(|listing| listing.get_expiring_epoch() >= first_epoch);
            Listing::merge_observations(unexpired.copied(), min_members)
        })
    }

    /// Returns the first epoch from `first_epoch` on whose expiry removes evidence.
    pub fn find_next_expiring_epoch(&self, first_epoch: Epoch) -> Option<Epoch> {
        let epochs = self.observations.iter().map(Listing::get_expiring_epoch);
        epochs.filter(|&epoch| epoch >= first_epoch).min()
    }

    /// Moves each `first_epoch` back to the one that the prefix had among the sorted `entries` before
    /// a restart, unless that entry had expired by then.
    pub fn restore_first_epochs(
        &mut self,
        entries: &[StoredEntry],
        get_close_time: impl Fn(Epoch) -> Timestamp,
    ) {
        let groups = self.observations.chunk_by_mut(|first, second| first.prefix == second.prefix);
        for pair in join_sorted(groups, entries, |group| group[0].prefix, |entry| entry.prefix) {
            let (Some(group), Some(entry)) = pair else { continue };
            for listing in group {
                if get_close_time(listing.first_epoch).as_second() < entry.expiry_second {
                    listing.first_epoch = listing.first_epoch.min(entry.first_epoch);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use sodalis_sketch::Attributes;

    use super::*;

    const WINDOW_EPOCH_COUNT: u64 = 4;
    const SLOW_EPOCH_COUNT: u32 = 3;

    fn list_after_epochs(results: &[Vec<Source>], start_index: usize) -> Vec<(IpNet, Evidence)> {
        let settings = BlocklistSettings { include_prefixes: true, ..Default::default() };
        let (mut listings, mut first_epoch) = (Listings::default(), Epoch(0));
        for (sources, epoch) in results.iter().zip(0u64..).skip(start_index) {
            first_epoch = Epoch((epoch + 1).saturating_sub(WINDOW_EPOCH_COUNT));
            listings.add_sources(Epoch(epoch), sources, first_epoch, SLOW_EPOCH_COUNT, &settings);
        }
        // The clock has expired one more epoch.
        listings.list_unexpired(first_epoch + 1, 3).map(|l| (l.prefix, l.evidence)).collect()
    }

    proptest! {
        #[test]
        fn listings_depend_only_on_the_unexpired_epochs(epochs: [[Option<(u128, u128, u8)>; 3]; 12]) {
            let create_source = |(source, index): (Option<(u128, u128, u8)>, u8)| {
                let (bits, mask, host) = source?;
                let prefix = IpNet::new_assert([11, 0, index, 0].into(), 24);
                let host = IpNet::new_assert([11, 0, index, host % 2].into(), 32);
                let attributes = Attributes::from_bits(bits & mask);
                let mut source = Source::new(prefix, 3, attributes);
                source.add_host(host, attributes.get_roles());
                Some(source)
            };
            let results: [Vec<_>; _] =
                epochs.map(|sources| sources.into_iter().zip(0..).filter_map(create_source).collect());
            prop_assert_eq!(list_after_epochs(&results, 0), list_after_epochs(&results, 6));
            let remove_slow_scans = |source: Source| {
                let kinds = source.kinds.iter_flags().filter(|&it| it != Kind::SlowScan).collect();
                let (hosts, ordinary) = (source.hosts.clone(), Source { kinds, ..source });
                ordinary.select_hosts(|_| false).with_hosts(hosts)
            };
            let results = results.map(|it| it.into_iter().map(remove_slow_scans).collect());
            prop_assert_eq!(list_after_epochs(&results, 0), list_after_epochs(&results, 9));
        }
    }
}
