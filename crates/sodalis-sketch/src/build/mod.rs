//! Builds the shards of a [`Report`], one at a time.

mod baseline;
mod candidates;
mod limit;
mod partition;
mod prefixes;
mod rank;
mod row_selection;
mod solver;
mod tables;
#[cfg(test)]
mod tests;
mod weights;

use std::sync::OnceLock;

use crate::hash::{Hasher, mix_bits};
use crate::layout::{ActivityLayout, FamilyLayout};
use crate::sketch::generate_table_seed;
use crate::{
    ActivityVotes, Attributes, Layout, Level, Parallelism, Prefix, Report, Shard, ShardLayout,
    Sketch, TableSeed, Vote,
};
pub use baseline::CountBaselines;
use candidates::{Candidate, Ranking};
pub use limit::SecretLimits;
use limit::{Limit, Resource};
use partition::{Partition, partition_family};
use rank::{Histogram, Rank};
use row_selection::SharedOrder;
pub use weights::RecentReleases;

/// One epoch counts towards a baseline as if it differed by at most this fraction of the spare capacity.
const MAX_DEVIATION_DIVISOR: usize = 8;

/// What a report lost to the sketch's limits. These counts must stay within the member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Overflow {
    /// Prefixes and ports that got no vote, not counting the descendants of a prefix without a row.
    pub dropped_vote_count: usize,
    /// Sources that kept their vote, but lost their attributes and descendants.
    pub dropped_row_count: usize,
}

/// Encodes `report`, preferring the votes of highest weight where a capacity is exceeded. Prefixes
/// and ports outside the layout's scope are ignored.
pub fn build_sketch(layout: &Layout, report: &Report) -> (Sketch, Overflow) {
    build_sketch_in_parallel(layout, &[report], Parallelism::SEQUENTIAL)
}

/// Returns the same as [`build_sketch`] for the union of `reports`.
pub fn build_sketch_in_parallel(
    layout: &Layout,
    reports: &[&Report],
    parallelism: Parallelism,
) -> (Sketch, Overflow) {
    let builder = SketchBuilder::new(layout, reports, None, parallelism);
    let activity_shard = layout.get_shard_count() - 1;
    let mut shards = parallelism.map_tasks(0..activity_shard, |shard| builder.build_shard(shard));
    shards.push(builder.build_shard(activity_shard));
    (Sketch { shards }, builder.sum_overflow())
}

/// What building one shard has counted.
#[derive(Clone, Default)]
struct ShardCounts {
    overflow: Overflow,
    histograms: Vec<(Level, Histogram)>,
}

/// What the shards of one family share.
#[derive(Clone, Copy)]
struct FamilyContext<'a> {
    layout: &'a FamilyLayout,
    /// The index in the sketch of the family's first shard.
    first_shard: usize,
    secrets: Option<&'a SecretLimits>,
    tie_hasher: Option<Hasher>,
}

impl<'a> FamilyContext<'a> {
    fn new(
        layout: &'a FamilyLayout,
        first_shard: usize,
        secrets: Option<&'a SecretLimits>,
    ) -> Self {
        Self {
            layout,
            first_shard,
            secrets,
            tie_hasher: secrets.map(SecretLimits::create_tie_hasher),
        }
    }

    #[inline]
    fn get_tie_hasher(&self, level: Level) -> Hasher {
        self.tie_hasher.unwrap_or_else(|| self.layout.get_hasher(level))
    }

    fn get_shared_order(&self) -> SharedOrder<'a> {
        let tie_hasher = self.get_tie_hasher(self.layout.get_root_level());
        SharedOrder::new(self.layout, tie_hasher, self.layout.epoch)
    }

    #[inline]
    fn create_candidate(&self, level: Level, vote: Vote, cell: usize) -> Candidate {
        let prefix = Prefix { level, index: vote.index };
        let (hash, rank) = (
            self.layout.hash_prefix(prefix),
            Rank::new(vote.weight, self.get_tie_hasher(level).hash_value(vote.index)),
        );
        Candidate { hash, attributes: vote.attributes, rank, cell: cell as u32 }
    }

    fn get_limit(&self, shard_index: usize, level: Level, resource: Resource) -> Limit<'a> {
        let spare_count = match resource {
            Resource::Votes if level.get_parent().is_none() => self.layout.spare_root_vote_count,
            _ => self.layout.spare_row_count,
        };
        let shard = self.first_shard + shard_index;
        Limit { secrets: self.secrets, shard, level, resource, spare_count, selection: None }
    }
}

/// A report, partitioned by shard. Several threads can build its shards at once.
pub struct SketchBuilder {
    layout: Layout,
    /// One for each shard of prefixes.
    partitions: Vec<Partition>,
    /// For each partition, set when its shard is built.
    shard_counts: Vec<OnceLock<ShardCounts>>,
    activity: ActivityVotes,
    ports: Ranking,
    out_of_scope_count: usize,
    secrets: Option<SecretLimits>,
}

impl SketchBuilder {
    /// Partitions the union of `reports`, in which a prefix that several vote for has one vote.
    ///
    /// Without `secrets`, only the stated capacities are used, and a prober that fills one can count
    /// the other votes.
    pub fn new(
        layout: &Layout,
        reports: &[&Report],
        secrets: Option<SecretLimits>,
        parallelism: Parallelism,
    ) -> Self {
        let mut partitions = Vec::new();
        for family in &layout.families {
            let context = FamilyContext::new(family, partitions.len(), secrets.as_ref());
            partitions.extend(partition_family(context, reports, parallelism));
        }
        let mut activity = ActivityVotes::default();
        reports.iter().for_each(|report| activity.add_votes(&report.activity));
        let ports = rank_ports(&layout.activity, partitions.len(), &activity, secrets.as_ref());
        let root_vote_count: usize = reports
            .iter()
            .map(|report| {
                report.count_votes(Level::V4Slash24) + report.count_votes(Level::V6Slash24)
            })
            .sum();
        let in_scope_count: usize = partitions.iter().map(|partition| partition.input_count).sum();
        Self {
            layout: layout.clone(),
            shard_counts: vec![OnceLock::new(); partitions.len()],
            partitions,
            activity,
            ports,
            out_of_scope_count: root_vote_count - in_scope_count,
            secrets,
        }
    }

    /// Returns the number of /24s whose sources get no vote because they are outside `ipv4_scope`
    /// and `ipv6_scope`. The member should be warned of them, and the count must stay within it.
    pub fn count_out_of_scope_sources(&self) -> usize {
        self.out_of_scope_count
    }

    /// Builds `shard` with a fresh table seed. The seed is drawn once: a retry after a failed
    /// insertion would make it depend on the votes.
    ///
    /// # Panics
    ///
    /// If the activity shard, which is last in [`Layout::list_upload_order`] and tells whether any
    /// vote was dropped, is built before all others have been.
    pub fn build_shard(&self, shard: usize) -> Shard {
        self.build_shard_with_seed(shard, generate_table_seed())
    }

    /// For tests. A sender who knows `table_seed` in advance can probe for another source's vote.
    pub fn build_shard_with_seed(&self, index: usize, table_seed: TableSeed) -> Shard {
        let mut shard = Shard::new(&self.layout, index, table_seed);
        match self.layout.get_shard_layout(index) {
            ShardLayout::Prefixes(family, shard_index) => {
                let context =
                    FamilyContext::new(family, index - shard_index, self.secrets.as_ref());
                let counts = prefixes::write_shard(
                    context,
                    shard_index,
                    &self.partitions[index],
                    &mut shard,
                );
                _ = self.shard_counts[index].set(counts);
            }
            ShardLayout::Activity(layout) => {
                let mut votes = self.activity.clone();
                votes.is_incomplete |= self.sum_overflow() != Overflow::default();
                for port in &self.ports.candidates {
                    set_bit(&mut shard.bytes, port.cell as usize);
                }
                let summary = votes.encode_summary().map(u64::to_le_bytes);
                shard.bytes[layout.get_summary_range()].copy_from_slice(summary.as_flattened());
            }
        }
        shard
    }

    /// Returns the losses of the whole sketch. Panics unless every shard of prefixes has been built.
    pub fn sum_overflow(&self) -> Overflow {
        let mut sum =
            Overflow { dropped_vote_count: self.ports.dropped_vote_count, dropped_row_count: 0 };
        for counts in &self.shard_counts {
            let overflow = counts.get().expect("a shard of prefixes is not built yet").overflow;
            sum.dropped_vote_count += overflow.dropped_vote_count;
            sum.dropped_row_count += overflow.dropped_row_count;
        }
        sum
    }

    /// Returns the baselines for the next epoch. They learn from each shard that was built, unless it
    /// overflowed, or the report is empty as in an outage.
    pub fn compute_next_baselines(&self) -> CountBaselines {
        let Some(secrets) = &self.secrets else { return CountBaselines::default() };
        let mut baselines = CountBaselines::clone(&secrets.baselines);
        if self.partitions.iter().all(|partition| partition.input_count == 0) {
            return baselines;
        }
        for (index, levels) in baselines.shards.iter_mut().enumerate() {
            match self.layout.get_shard_layout(index) {
                ShardLayout::Prefixes(family, _) => {
                    let counts = self.shard_counts[index].get();
                    let counts = counts.filter(|counts| counts.overflow == Overflow::default());
                    for (level, histogram) in counts.iter().flat_map(|counts| &counts.histograms) {
                        levels[*level as usize]
                            .add_epoch(histogram, family.spare_row_count / MAX_DEVIATION_DIVISOR);
                    }
                }
                ShardLayout::Activity(activity) if self.ports.dropped_vote_count == 0 => {
                    levels[0].add_epoch(
                        &self.ports.histogram,
                        activity.count_spare_votes() / MAX_DEVIATION_DIVISOR,
                    );
                }
                ShardLayout::Activity(_) => {}
            }
        }
        baselines
    }
}

/// Returns whether the bit was clear.
#[inline(always)]
fn set_bit(bytes: &mut [u8], index: usize) -> bool {
    let (byte, mask) = (&mut bytes[index / 8], 1 << (index % 8));
    std::mem::replace(byte, *byte | mask) & mask == 0
}

fn rank_ports(
    layout: &ActivityLayout,
    shard: usize,
    votes: &ActivityVotes,
    secrets: Option<&SecretLimits>,
) -> Ranking {
    let tie_hasher = secrets.map(SecretLimits::create_tie_hasher);
    let create_candidate = |(cell, weight): (Option<usize>, u64)| {
        let cell = cell? as u64;
        let hash = tie_hasher.map_or(mix_bits(cell), |hasher| hasher.hash_value(cell));
        let rank = Rank::new(weight.try_into().unwrap_or(u32::MAX), hash);
        Some(Candidate { hash, attributes: Attributes::default(), rank, cell: cell as u32 })
    };
    let probed =
        votes.probed_ports.iter().map(|&(port, weight)| (layout.locate_port(port), weight));
    let reflected =
        votes.reflection_ports.iter().map(|&port| (layout.locate_reflection_port(port), u64::MAX));
    let candidates = probed.chain(reflected).filter_map(create_candidate).collect();
    let (level, spare_count) = (Level::ALL[0], layout.count_spare_votes());
    let limit =
        Limit { secrets, shard, level, resource: Resource::Ports, spare_count, selection: None };
    Ranking::new(
        candidates,
        layout.get_cell_count(),
        (limit, layout.get_vote_capacity()),
        Rank::MAX,
    )
}
