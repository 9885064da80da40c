//! Divides the votes of one address family among its shards.
//!
//! In an outbreak most /24s get no row. So a first pass ranks them by index and weight alone, and a
//! second one fetches the votes in those that can get a row.

use super::limit::Resource;
use super::rank::{Histogram, Rank};
use super::{FamilyContext, set_bit};
use crate::layout::FamilyLayout;
use crate::report::Chunk;
use crate::{Level, Parallelism, Prefix, Report};

/// A vote for a /24: its 24-bit index, and its weight class.
#[derive(Clone, Copy)]
pub(super) struct RootVote(u32);

impl RootVote {
    fn new(index: u64, weight: u32) -> Self {
        Self((index as u32) << 8 | Rank::new(weight, 0).get_class() as u32)
    }

    pub fn get_index(self) -> u64 {
        u64::from(self.0 >> 8)
    }

    fn get_class(self) -> u8 {
        self.0 as u8
    }
}

/// The votes of one shard.
pub(super) struct Partition {
    /// The distinct /24s that fit the vote capacity. The first `max_row_count` are the heaviest.
    roots: Vec<RootVote>,
    max_row_count: usize,
    pub root_histogram: Histogram,
    pub max_rank: Rank,
    /// The number of votes for /24s, repeated ones included.
    pub input_count: usize,
    pub dropped_vote_count: usize,
    /// The votes of all levels in the /24s that can get a row.
    pub row_votes: Report,
}

impl Partition {
    pub fn get_roots_without_row(&self) -> &[RootVote] {
        &self.roots[self.max_row_count..]
    }
}

pub(super) fn partition_family(
    context: FamilyContext,
    reports: &[&Report],
    parallelism: Parallelism,
) -> Vec<Partition> {
    let layout = context.layout;
    let list_chunks =
        |level| Vec::from_iter(reports.iter().flat_map(|report| report.get_chunks(level)));
    let root_chunks = list_chunks(layout.get_root_level());
    let vote_count = root_chunks.iter().map(|chunk| chunk.indices.len()).sum();
    let parallelism = parallelism.limit_to_elements(vote_count);
    let lists = parallelism
        .map_tasks(parallelism.split_evenly(&root_chunks), |chunks| list_roots(layout, chunks));
    let mut partitions = parallelism.map_tasks(0..layout.shard_count, |shard_index| {
        let lists = Vec::from_iter(lists.iter().map(|lists| &lists[shard_index][..]));
        rank_roots(context, shard_index, lists.concat())
    });

    let filter = RowFilter::new(layout, &partitions);
    let chunks = layout.family.get_levels().iter().map(|&level| (level, list_chunks(level)));
    let chunks = Vec::from_iter(chunks);
    let tasks = Vec::from_iter(chunks.iter().flat_map(|(level, chunks)| {
        parallelism.split_evenly(chunks).map(|chunks| (*level, chunks))
    }));
    let list_votes = |(level, chunks)| filter.list_votes(layout, level, chunks);
    for reports in parallelism.map_tasks(tasks.into_iter(), list_votes) {
        for (partition, report) in partitions.iter_mut().zip(reports) {
            partition.row_votes.append_votes(report);
        }
    }
    partitions
}

/// Returns the votes of each shard.
fn list_roots(layout: &FamilyLayout, chunks: &[&Chunk]) -> Vec<Vec<RootVote>> {
    let vote_count: usize = chunks.iter().map(|chunk| chunk.indices.len()).sum();
    let create_list = |_| Vec::with_capacity(vote_count / layout.shard_count * 17 / 16);
    let mut lists: Vec<_> = (0..layout.shard_count).map(create_list).collect();
    let mut located_roots = Vec::new();
    for chunk in chunks {
        // In one loop, each load would wait for the hash that gives the previous store its address.
        let locate_root =
            |(&index, &weight)| Some((layout.locate_root(index)?.0, RootVote::new(index, weight)));
        located_roots.extend(chunk.indices.iter().zip(&chunk.weights).filter_map(locate_root));
        located_roots.drain(..).for_each(|(shard_index, root)| lists[shard_index].push(root));
    }
    lists
}

fn rank_roots(context: FamilyContext, shard_index: usize, mut roots: Vec<RootVote>) -> Partition {
    let (layout, input_count) = (context.layout, roots.len());
    radsort::sort_by_key(&mut roots, |root| root.get_class());
    // The heaviest vote for a /24 is now its first.
    let mut cells = vec![0; layout.cell_count.div_ceil(8)];
    roots.retain(|root| set_bit(&mut cells, layout.get_root_cell(root.get_index())));
    let find_end = |class| roots.partition_point(|root| usize::from(root.get_class()) <= class);
    let histogram = Histogram::from_cumulative_counts(find_end);

    let limit = context.get_limit(shard_index, layout.get_root_level(), Resource::Votes);
    let cut = limit.find_cut(&histogram, layout.root_vote_capacity, Rank::MAX);
    let dropped_vote_count = roots.len() - cut.kept_count;
    select_heaviest(context, &mut roots, cut.kept_count);
    roots.truncate(cut.kept_count);
    let max_row_count = roots.len().min(layout.row_capacity + layout.spare_row_count);
    select_heaviest(context, &mut roots, max_row_count);
    Partition {
        roots,
        max_row_count,
        root_histogram: histogram.keep_heaviest(cut.kept_count),
        max_rank: cut.max_rank,
        input_count,
        dropped_vote_count,
        row_votes: Report::default(),
    }
}

/// Moves the `count` votes of lowest rank to the front of `roots`, which stay sorted by class.
fn select_heaviest(context: FamilyContext, roots: &mut [RootVote], count: usize) {
    let Some(class) = roots.get(count).map(|root| root.get_class()) else { return };
    let start = roots.partition_point(|root| root.get_class() < class);
    let end = roots.partition_point(|root| root.get_class() <= class);
    let level = context.layout.get_root_level();
    let create_key = |root: &RootVote| {
        context.hash_tie(Prefix { level, index: root.get_index() }) >> 32 << 32 | u64::from(root.0)
    };
    let mut keys = Vec::from_iter(roots[start..end].iter().map(create_key));
    keys.select_nth_unstable(count - start);
    roots[start..end].iter_mut().zip(keys).for_each(|(root, key)| *root = RootVote(key as u32));
}

/// A bit for each /24, from the first in scope on, that is set if it can get a row.
struct RowFilter {
    first_index: u64,
    bytes: Vec<u8>,
}

impl RowFilter {
    fn new(layout: &FamilyLayout, partitions: &[Partition]) -> Self {
        let range = layout.get_root_span();
        let mut bytes = vec![0; (range.end - range.start).div_ceil(8) as usize];
        for root in partitions.iter().flat_map(|it| &it.roots[..it.max_row_count]) {
            set_bit(&mut bytes, (root.get_index() - range.start) as usize);
        }
        Self { first_index: range.start, bytes }
    }

    #[inline]
    fn contains_root(&self, root_index: u64) -> bool {
        let bit = root_index.wrapping_sub(self.first_index) as usize;
        self.bytes.get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1)
    }

    /// Returns, for each shard, the votes of `chunks` that pass.
    fn list_votes(&self, layout: &FamilyLayout, level: Level, chunks: &[&Chunk]) -> Vec<Report> {
        let shift = level.get_length() - layout.get_root_level().get_length();
        let mut reports = vec![Report::default(); layout.shard_count];
        for chunk in chunks {
            let list_positions = |(indices, first_position): (&[u64], usize)| {
                // Which votes pass is unpredictable, so this loop has no branch on it.
                let add_bit = |mask: u64, (position, &index): (usize, &u64)| {
                    mask | u64::from(self.contains_root(index >> shift)) << position
                };
                let mut mask = indices.iter().enumerate().fold(0, add_bit);
                (0..mask.count_ones()).map(move |_| {
                    let position = first_position + mask.trailing_zeros() as usize;
                    mask &= mask - 1;
                    position
                })
            };
            let positions =
                chunk.indices.chunks(64).zip((0..).step_by(64)).flat_map(list_positions);
            for vote in positions.map(|position| chunk.get_vote(position)) {
                let (shard_index, _) =
                    layout.locate_root(vote.index >> shift).expect("it has a row");
                let prefix = Prefix { level, index: vote.index };
                reports[shard_index].add_vote(prefix, vote.weight.into(), vote.attributes);
            }
        }
        reports
    }
}
