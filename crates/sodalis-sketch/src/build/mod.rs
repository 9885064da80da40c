//! Builds the shards of a [`Report`], one at a time.

mod candidates;
mod decoys;
mod partition;
mod prefixes;
mod tables;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::sync::OnceLock;

use crate::layout::ActivityLayout;
use crate::sketch::generate_table_seed;
use crate::{
    ActivityVotes, Layout, Level, Parallelism, Report, Shard, ShardLayout, Sketch, TableSeed,
};
use decoys::Decoys;
use partition::{Partition, partition_family};

/// What a report lost to the sketch's limits. These counts must stay within the member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Overflow {
    /// Prefixes and ports that got no vote, not counting the descendants of a prefix without a row.
    pub dropped_vote_count: usize,
    /// Sources that kept their vote, but lost their attributes and descendants.
    pub dropped_row_count: usize,
}

/// Encodes `report`, keeping the votes of highest weight where a capacity is exceeded. Prefixes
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
    let builder = SketchBuilder::new(layout, reports, parallelism);
    let activity_shard = layout.get_shard_count() - 1;
    let mut shards = parallelism.map_tasks(0..activity_shard, |shard| builder.build_shard(shard));
    shards.push(builder.build_shard(activity_shard));
    (Sketch { shards }, builder.sum_overflow())
}

/// A report, partitioned by shard. Several threads can build its shards at once.
pub struct SketchBuilder {
    layout: Layout,
    /// One for each shard of prefixes.
    partitions: Vec<Partition>,
    /// For each partition, set when its shard is built.
    overflows: Vec<OnceLock<Overflow>>,
    activity: ActivityVotes,
    out_of_scope_count: usize,
    decoys: Option<Decoys>,
}

impl SketchBuilder {
    /// Partitions the union of `reports`, in which a prefix that several vote for has one vote.
    pub fn new(layout: &Layout, reports: &[&Report], parallelism: Parallelism) -> Self {
        let partition_votes = |family| partition_family(family, reports, parallelism);
        let mut activity = ActivityVotes::default();
        reports.iter().for_each(|report| activity.add_votes(&report.activity));
        let partitions: Vec<_> = layout.families.iter().flat_map(partition_votes).collect();
        let overflows = vec![OnceLock::new(); partitions.len()];
        let root_vote_count: usize = reports
            .iter()
            .map(|report| {
                report.count_votes(Level::V4Slash24) + report.count_votes(Level::V6Slash24)
            })
            .sum();
        let in_scope_count: usize =
            partitions.iter().map(|partition| partition.root.input_count).sum();
        let out_of_scope_count = root_vote_count - in_scope_count;
        Self {
            layout: layout.clone(),
            partitions,
            overflows,
            activity,
            out_of_scope_count,
            decoys: None,
        }
    }

    /// Uses a secret part of the spare rows. `member_key` must be secret, and the same in every
    /// epoch. Without this call, a prober that fills a table can count the other rows.
    #[must_use]
    pub fn with_decoys(self, member_key: &[u8; 32]) -> Self {
        Self { decoys: Some(Decoys::new(member_key, &self.layout)), ..self }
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
                let (partition, decoys) = (&self.partitions[index], self.decoys.as_ref());
                let overflow =
                    prefixes::write_shard(family, shard_index, partition, decoys, &mut shard);
                _ = self.overflows[index].set(overflow);
            }
            ShardLayout::Activity(layout) => {
                let mut votes = self.activity.clone();
                votes.is_incomplete |= self.sum_overflow() != Overflow::default();
                set_port_votes(layout, &votes, &mut shard.bytes);
                let summary = votes.encode_summary().map(u64::to_le_bytes);
                shard.bytes[layout.get_summary_range()].copy_from_slice(summary.as_flattened());
            }
        }
        shard
    }

    /// Returns the losses of the whole sketch. Panics unless every shard of prefixes has been built.
    pub fn sum_overflow(&self) -> Overflow {
        let layout = &self.layout.activity;
        let mut cells = vec![0; layout.get_cell_count() / 8];
        let dropped_vote_count = set_port_votes(layout, &self.activity, &mut cells);
        let mut sum = Overflow { dropped_vote_count, dropped_row_count: 0 };
        for overflow in &self.overflows {
            let overflow = overflow.get().expect("a shard of prefixes is not built yet");
            sum.dropped_vote_count += overflow.dropped_vote_count;
            sum.dropped_row_count += overflow.dropped_row_count;
        }
        sum
    }
}

/// Returns whether the bit was clear.
fn set_bit(bytes: &mut [u8], index: usize) -> bool {
    let (byte, mask) = (&mut bytes[index / 8], 1 << (index % 8));
    std::mem::replace(byte, *byte | mask) & mask == 0
}

/// Sets the cells of the heaviest ports, and returns the number of votes that did not fit.
fn set_port_votes(layout: &ActivityLayout, votes: &ActivityVotes, cells: &mut [u8]) -> usize {
    let mut ports: Vec<(Reverse<u64>, usize)> = (votes.probed_ports.iter())
        .filter_map(|&(port, weight)| Some((Reverse(weight), layout.locate_port(port)?)))
        .collect();
    ports.sort_unstable();
    let (mut remaining_capacity, mut dropped_vote_count) = (layout.get_vote_capacity(), 0);
    for (_, cell) in ports {
        if remaining_capacity == 0 {
            dropped_vote_count += 1;
        } else if set_bit(cells, cell) {
            remaining_capacity -= 1;
        }
    }
    dropped_vote_count
}
