//! Adjusts a report's weights, so that a sender that overloads a member displaces mainly its own votes.
//!
//! A source with exactly `min_reporters` votes loses its hosts, or its release, if one of those members
//! drops its row or vote. So whoever displaces that source at one member learns that the member reported it.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};

use super::SecretLimits;
use crate::{
    Family, FamilyLayout, Findings, FindingsError, Layout, Level, Parallelism, Prefix, Report,
};

/// A network may have this many votes at a level, including the secret offset, before their weights fall.
const MAX_UNSCALED_COUNT: u32 = 64;
/// The ranges of the two parts of that offset. It hides the member's own votes in the network from a
/// prober that adds votes there, and finds the count at which their weights fall.
const CONSTANT_OFFSET_RANGE: u64 = 32;
const FRESH_OFFSET_RANGE: u64 = 16;

/// In an outbreak, the IPv6 networks with more votes than the first count all get the factor of the second.
const OUTBREAK_COUNTS: [u32; 2] = [512, 4096];

/// Multiplies the weight of a released prefix. A light scanner then outweighs 20,000 records.
const RELEASE_FACTOR: f32 = 4096.0;
/// The epochs for which a release raises a weight.
const RELEASE_EPOCH_COUNT: u64 = 60;
/// About 21,000 IPv4 sources with one host each.
const MAX_RELEASED_PREFIX_COUNT: usize = 1 << 16;
/// In an outbreak, released sources keep at most one in this many of a compact root's votes.
const VOTES_PER_RELEASED_SOURCE: usize = 4;

/// The prefixes that recent results have released, with the first and the last epoch of each. They are public.
#[derive(Clone, Default)]
pub struct RecentReleases {
    epochs: HashMap<Prefix, [u64; 2]>,
    /// The number of those prefixes in each network.
    network_counts: HashMap<(Level, u32), u32>,
    last_epoch: Option<u64>,
    /// Whether the last result shows that sources overload several members. Those must take turns, so they do not
    /// count as released, and their networks get equal factors. Any sender can cause that at three members.
    has_outbreak: bool,
}

impl RecentReleases {
    pub fn has_epoch(&self, epoch: u64) -> bool {
        self.last_epoch >= Some(epoch)
    }

    /// Adds the valid encoded `findings` of `epoch`.
    pub fn add_result(
        &mut self,
        epoch: u64,
        findings: &[u8],
        layout: &Layout,
    ) -> Result<(), FindingsError> {
        let (prefixes, is_incomplete) = Findings::list_sources_and_hosts(findings)?;
        // Beyond a compact root's votes, the members agree on few sources, so the result stays small.
        let is_full = |family: &FamilyLayout| {
            let is_source =
                |it: &&Prefix| it.level.is_source() && it.level.get_family() == family.family;
            family.has_compact_root()
                || prefixes.iter().filter(is_source).count()
                    > family.row_capacity * family.shard_count
        };
        self.has_outbreak = is_incomplete && layout.families.iter().any(is_full);
        for family in layout.families.iter().filter(|it| self.has_outbreak && it.has_compact_root())
        {
            let max_count =
                family.root_vote_capacity * family.shard_count / VOTES_PER_RELEASED_SOURCE;
            retain_oldest_prefixes(&mut self.epochs, family.get_root_level(), max_count);
        }
        self.add_prefixes(epoch, prefixes);
        Ok(())
    }

    /// Adds the new `prefixes` only if they all fit and there is no outbreak, so that a large botnet does not
    /// compete with the earlier releases.
    fn add_prefixes(&mut self, epoch: u64, prefixes: impl IntoIterator<Item = Prefix>) {
        self.epochs.retain(|_, [_, last]| epoch.saturating_sub(*last) < RELEASE_EPOCH_COUNT);
        let mut new_prefixes = HashSet::default();
        let free_count =
            if self.has_outbreak { 0 } else { MAX_RELEASED_PREFIX_COUNT - self.epochs.len() };
        for prefix in prefixes {
            let levels = std::iter::successors(Some(prefix.level), |level| level.get_parent());
            for ancestor in levels.map(|level| prefix.get_ancestor(level)) {
                match self.epochs.get_mut(&ancestor) {
                    Some([_, last]) => *last = epoch,
                    None if new_prefixes.len() <= free_count => _ = new_prefixes.insert(ancestor),
                    None => {}
                }
            }
        }
        if new_prefixes.len() <= free_count {
            self.epochs.extend(new_prefixes.into_iter().map(|prefix| (prefix, [epoch; 2])));
        }
        self.network_counts.clear();
        for &prefix in self.epochs.keys() {
            *self.network_counts.entry(get_network_key(prefix)).or_default() += 1;
        }
        self.last_epoch = Some(epoch);
    }

    /// Only released neighbours lower the factor of a released prefix. A sender could forge the others.
    fn find_factor(&self, prefix: Prefix) -> Option<f32> {
        (self.epochs.contains_key(&prefix))
            .then(|| RELEASE_FACTOR * compute_factor(self.network_counts[&get_network_key(prefix)]))
    }
}

/// Keeps the `max_count` prefixes of `level` whose first release is earliest. A botnet that has grown slowly
/// is younger than most scanners.
fn retain_oldest_prefixes(epochs: &mut HashMap<Prefix, [u64; 2]>, level: Level, max_count: usize) {
    let entries = epochs.iter().filter(|(prefix, _)| prefix.level == level);
    let mut entries = Vec::from_iter(entries.map(|(&prefix, &[first, _])| (first, prefix)));
    entries.sort_unstable();
    entries.iter().skip(max_count).for_each(|(_, prefix)| _ = epochs.remove(prefix));
}

/// Returns the length of the networks whose votes are counted together. One holder rarely has more.
fn get_network_length(family: Family) -> u8 {
    match family {
        Family::Ipv4 => 12,
        Family::Ipv6 => 29,
    }
}

fn get_network_key(Prefix { level, index }: Prefix) -> (Level, u32) {
    let shift = level.get_length().saturating_sub(get_network_length(level.get_family()));
    (level, (index >> shift) as u32)
}

impl Report {
    /// Lowers the weights in networks with many votes, and raises those of `releases`. The weights only
    /// decide what is dropped beyond a capacity.
    pub fn adjust_weights(
        self: &mut Arc<Self>,
        releases: &RecentReleases,
        secrets: &SecretLimits,
        parallelism: Parallelism,
    ) {
        let levels = Vec::from_iter(Arc::make_mut(self).list_levels_mut());
        parallelism.map_tasks(levels.into_iter(), |(level, chunks)| {
            let network_length = get_network_length(level.get_family());
            let get_network = |high_word: &u32| high_word >> (32 - network_length);
            // The votes of one network are mostly consecutive.
            let is_same_network = |a: &u32, b: &u32| get_network(a) == get_network(b);
            let mut counts = HashMap::<u32, u32>::default();
            // IPv4 sources that overload a member are forged or bots, so they can be scattered anyway.
            let is_paused = releases.has_outbreak && level.get_family() == Family::Ipv4;
            if level.get_length() > network_length && !is_paused {
                for run in chunks.iter().flat_map(|it| it.high_words.chunk_by(is_same_network)) {
                    *counts.entry(get_network(&run[0])).or_default() += run.len() as u32;
                }
            }
            let factors = compute_factors(level, counts, releases.has_outbreak, secrets);
            for chunk in chunks {
                let mut end = 0;
                for run in chunk.high_words.chunk_by(is_same_network) {
                    let factor = factors.get(&get_network(&run[0])).copied().unwrap_or(1.0);
                    for position in end..end + run.len() {
                        let prefix = Prefix { level, index: chunk.get_index(position) };
                        let factor = releases.find_factor(prefix).unwrap_or(factor);
                        let weight = &mut chunk.weights[position];
                        *weight = (f64::from(*weight) * f64::from(factor)) as u32;
                    }
                    end += run.len();
                }
            }
        });
    }
}

/// Returns the factor of a network with `count` votes. It falls with the square, so the traffic that
/// displaces other networks' votes grows with the cube.
fn compute_factor(count: u32) -> f32 {
    (MAX_UNSCALED_COUNT as f32 / count as f32).min(1.0).powi(2)
}

/// Returns the factor of each network whose weights fall.
fn compute_factors(
    level: Level,
    counts: HashMap<u32, u32>,
    has_outbreak: bool,
    secrets: &SecretLimits,
) -> HashMap<u32, f32> {
    let [constant, fresh] = secrets.create_network_hashers();
    let find_factor = |(network, count): (u32, u32)| {
        let key = (level as u64) << 32 | u64::from(network);
        let offset = constant.hash_value(key) % CONSTANT_OFFSET_RANGE
            + fresh.hash_value(key) % FRESH_OFFSET_RANGE;
        let (count, [min_count, equal_count]) =
            (count.saturating_add(offset as u32), OUTBREAK_COUNTS);
        let factor =
            compute_factor(if has_outbreak && count > min_count { equal_count } else { count });
        (factor < 1.0).then_some((network, factor))
    };
    counts.into_iter().filter_map(find_factor).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_sources(indices: std::ops::Range<u64>) -> impl Iterator<Item = Prefix> {
        indices.map(|index| Prefix { level: Level::V4Slash24, index })
    }

    #[test]
    fn oversized_result_renews_the_earlier_releases_and_adds_none() {
        let mut releases = RecentReleases::default();
        releases.add_prefixes(0, list_sources(0..20));
        releases.add_prefixes(RELEASE_EPOCH_COUNT - 1, list_sources(10..1_000_000));
        assert_eq!(releases.epochs.len(), 20);
        releases.add_prefixes(RELEASE_EPOCH_COUNT, []);
        assert_eq!(HashSet::from_iter(releases.epochs.into_keys()), list_sources(10..20).collect());
    }
}
