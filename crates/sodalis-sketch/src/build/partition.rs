//! Divides the votes of one address family among its shards.

use super::candidates::{Candidate, Ranking, select_heaviest};
use super::limit::Resource;
use super::rank::Rank;
use super::{FamilyContext, set_bit};
use crate::layout::FamilyLayout;
use crate::report::Chunk;
use crate::{Level, Parallelism, Prefix, Report};

/// 256 KiB, which stays in a core's cache, and passes 3% of the /24s that have no row by default.
const FILTER_BIT_COUNT: usize = 1 << 21;

/// The votes of one shard.
pub(super) struct Partition {
    /// Its first `max_row_count` candidates are the heaviest, and only they can get a row.
    pub root: Ranking,
    pub max_row_count: usize,
    /// Those of the other levels, without most of the ones whose /24 cannot get a row.
    pub lower_votes: Report,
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
    let mut partitions = rank_roots(context, &root_chunks, vote_count, parallelism);
    let filter = create_row_filter(layout, &partitions);
    for &level in &layout.family.get_levels()[1..] {
        for chunk in list_chunks(level) {
            add_lower_votes(layout, level, chunk, &filter, &mut partitions);
        }
    }
    partitions
}

fn rank_roots(
    context: FamilyContext,
    chunks: &[&Chunk],
    vote_count: usize,
    parallelism: Parallelism,
) -> Vec<Partition> {
    let (layout, level) = (context.layout, context.layout.get_root_level());
    let list_candidates = |chunks: &[&Chunk]| {
        let create_list = |_| Vec::with_capacity(vote_count / layout.shard_count * 17 / 16);
        let mut lists: Vec<_> = (0..layout.shard_count).map(create_list).collect();
        for chunk in chunks {
            for (position, &index) in chunk.indices.iter().enumerate() {
                if let Some((shard_index, cell)) = layout.locate_root(index) {
                    let vote = chunk.get_vote(position);
                    lists[shard_index].push(context.create_candidate(level, vote, cell));
                }
            }
        }
        lists
    };
    let mut outputs = parallelism.map_tasks(parallelism.split_evenly(chunks), list_candidates);
    let take_lists = |shard_index: usize| -> Vec<Vec<Candidate>> {
        outputs.iter_mut().map(|lists| std::mem::take(&mut lists[shard_index])).collect()
    };
    parallelism.map_tasks(
        (0..layout.shard_count).map(take_lists).enumerate(),
        |(shard_index, mut lists)| {
            let mut candidates = lists.pop().unwrap_or_default();
            lists.into_iter().for_each(|list| candidates.extend(list));
            let limit = context.get_limit(shard_index, level, Resource::Votes);
            let mut root = Ranking::new(
                candidates,
                layout.cell_count,
                (limit, layout.root_vote_capacity),
                Rank::MAX,
            );
            let max_row_count =
                root.candidates.len().min(layout.row_capacity + layout.spare_row_count);
            select_heaviest(&mut root.candidates, &root.histogram, max_row_count);
            Partition { root, max_row_count, lower_votes: Report::default() }
        },
    )
}

/// Sets a bit for the low bits of each /24 that can get a row.
fn create_row_filter(layout: &FamilyLayout, partitions: &[Partition]) -> Vec<u8> {
    let mut filter = vec![0; FILTER_BIT_COUNT / 8];
    for (shard_index, partition) in partitions.iter().enumerate() {
        for candidate in &partition.root.candidates[..partition.max_row_count] {
            let root_index = layout.get_root_index(shard_index, candidate.cell as usize);
            set_bit(&mut filter, root_index as usize % FILTER_BIT_COUNT);
        }
    }
    filter
}

fn add_lower_votes(
    layout: &FamilyLayout,
    level: Level,
    chunk: &Chunk,
    filter: &[u8],
    partitions: &mut [Partition],
) {
    let shift = level.get_length() - layout.get_root_level().get_length();
    for (position, &index) in chunk.indices.iter().enumerate() {
        let bit = (index >> shift) as usize % FILTER_BIT_COUNT;
        if filter[bit / 8] >> (bit % 8) & 1 == 1
            && let Some((shard_index, _)) = layout.locate_root(index >> shift)
        {
            let (vote, votes) =
                (chunk.get_vote(position), &mut partitions[shard_index].lower_votes);
            votes.add_vote(Prefix { level, index }, vote.weight.into(), vote.attributes);
        }
    }
}
