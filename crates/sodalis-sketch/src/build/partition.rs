//! Divides the votes of one address family among its shards.
//!
//! In an outbreak most /24s get no row. So a first pass ranks them by index and weight alone, and a
//! second one fetches the votes in those that can get a row.

use super::FamilyContext;
use super::limit::Resource;
use super::rank::{CLASS_COUNT, Histogram, Rank};
use super::row_selection::RowSelection;
use crate::layout::FamilyLayout;
use crate::report::Chunk;
use crate::vectorized::{run_vectorized, visit_positions};
use crate::{Level, Parallelism, Report, Vote};

/// The votes of so many chunks are sorted within the second cache level.
const CHUNKS_PER_TASK: usize = 32;

/// A vote for a /24: its 24-bit offset among the /24s in scope, and its weight class.
#[derive(Clone, Copy, Default)]
pub(super) struct RootVote(u32);

impl RootVote {
    #[inline(always)]
    fn get_offset(self) -> u64 {
        u64::from(self.0 >> 8)
    }

    #[inline(always)]
    pub fn get_cell(self, layout: &FamilyLayout) -> usize {
        self.get_offset() as usize >> layout.shard_count.trailing_zeros()
    }

    fn get_class(self) -> u8 {
        self.0 as u8
    }
}

/// Returns `hash_index` of the [`crate::Prefix::index`] of each of `roots`.
pub(super) fn hash_roots(
    layout: &FamilyLayout,
    roots: &[RootVote],
    hash_index: impl Fn(u64) -> u64,
) -> Vec<u64> {
    let mut values = vec![0; roots.len()];
    run_vectorized(
        #[inline(always)]
        || {
            for (range, first_offset) in layout.list_root_ranges() {
                for (index, root) in values.iter_mut().zip(roots) {
                    let distance = root.get_offset().checked_sub(first_offset);
                    *index = distance.map_or(*index, |distance| range.start + distance);
                }
            }
            for value in &mut values {
                *value = hash_index(*value);
            }
        },
    );
    values
}

/// The votes of each level.
pub(super) type RowVotes = [Vec<Vote>; Level::ALL.len()];

/// The votes of one shard.
pub(super) struct Partition {
    /// The distinct /24s that fit the vote capacity. The first `max_row_count` can get a row.
    roots: Vec<RootVote>,
    max_row_count: usize,
    pub root_histogram: Histogram,
    pub max_rank: Rank,
    /// The number of votes for /24s, repeated ones included.
    pub input_count: usize,
    pub dropped_vote_count: usize,
    /// The votes in the /24s that can get a row.
    pub row_votes: RowVotes,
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
    let vote_count = root_chunks.iter().map(|chunk| chunk.weights.len()).sum();
    let parallelism = parallelism.limit_to_elements(vote_count);
    let runs = parallelism
        .map_tasks(root_chunks.chunks(CHUNKS_PER_TASK), |chunks| SortedRoots::new(layout, chunks));
    let mut partitions = parallelism
        .map_tasks(0..layout.shard_count, |shard_index| rank_roots(context, shard_index, &runs));
    drop(runs);

    let filter = RowFilter::new(layout, &partitions);
    let chunks = layout.family.get_levels().iter().map(|&level| (level, list_chunks(level)));
    let chunks = Vec::from_iter(chunks);
    let tasks = Vec::from_iter(chunks.iter().flat_map(|(level, chunks)| {
        parallelism.split_evenly(chunks).map(|chunks| (*level, chunks))
    }));
    let list_votes = |(level, chunks)| (level, filter.list_votes(layout, level, chunks));
    for (level, lists) in parallelism.map_tasks(tasks.into_iter(), list_votes) {
        for (partition, mut votes) in partitions.iter_mut().zip(lists) {
            match &mut partition.row_votes[level as usize] {
                row_votes if row_votes.is_empty() => *row_votes = votes,
                row_votes => row_votes.append(&mut votes),
            }
        }
    }
    partitions
}

/// The votes of some chunks, sorted by shard and then by class. Each such pair is a bucket.
struct SortedRoots {
    roots: Vec<RootVote>,
    /// The start of each bucket. The last one holds the votes that are out of scope.
    starts: Vec<u32>,
}

impl SortedRoots {
    fn new(layout: &FamilyLayout, chunks: &[&Chunk]) -> Self {
        let vote_count = chunks.iter().map(|chunk| chunk.weights.len()).sum();
        let last_bucket = layout.shard_count * CLASS_COUNT;
        // Each has a bucket in its high half, and a `RootVote` in its low half.
        let mut entries = vec![u64::MAX; vote_count];
        let mut remaining_entries = &mut entries[..];
        for chunk in chunks {
            let entries = remaining_entries.split_off_mut(..chunk.weights.len()).expect("they fit");
            run_vectorized(
                #[inline(always)]
                || locate_votes(layout, chunk, entries),
            );
        }
        let mut starts = vec![0; last_bucket + 1];
        entries.iter().for_each(|entry| starts[(entry >> 32) as usize] += 1);
        let mut end = 0;
        for start in &mut starts {
            end += *start;
            *start = end;
        }
        let mut roots = vec![RootVote::default(); vote_count];
        for entry in entries {
            let start = &mut starts[(entry >> 32) as usize];
            *start -= 1;
            roots[*start as usize] = RootVote(entry as u32);
        }
        Self { roots, starts }
    }

    fn get_roots(&self, first_bucket: usize, bucket_count: usize) -> &[RootVote] {
        let [start, end] = [0, bucket_count].map(|it| self.starts[first_bucket + it] as usize);
        &self.roots[start..end]
    }
}

/// Writes the entries of [`SortedRoots::new`], which must be `u64::MAX` at first.
#[inline(always)]
fn locate_votes(layout: &FamilyLayout, chunk: &Chunk, entries: &mut [u64]) {
    for (range, first_offset) in layout.list_root_ranges() {
        for (offset, &word) in entries.iter_mut().zip(&chunk.high_words) {
            let distance = u64::from(word >> 8).wrapping_sub(range.start);
            *offset =
                if distance < range.end - range.start { first_offset + distance } else { *offset };
        }
    }
    for (entry, &weight) in entries.iter_mut().zip(&chunk.weights) {
        let (offset, class) = (*entry, Rank::new(weight, 0).get_class());
        let bucket = layout.get_shard_index(offset) * CLASS_COUNT + class;
        let bucket = if offset == u64::MAX { layout.shard_count * CLASS_COUNT } else { bucket };
        *entry = (bucket as u64) << 32 | u64::from((offset as u32) << 8) | class as u64;
    }
}

fn rank_roots(context: FamilyContext, shard_index: usize, runs: &[SortedRoots]) -> Partition {
    let (layout, first_bucket) = (context.layout, shard_index * CLASS_COUNT);
    let input_count = runs.iter().map(|run| run.get_roots(first_bucket, CLASS_COUNT).len()).sum();
    let (mut roots, mut count) = (vec![RootVote::default(); input_count], 0);
    let mut cells = vec![0u64; layout.cell_count.div_ceil(64)];
    let mut histogram = Histogram([0; CLASS_COUNT]);
    run_vectorized(
        #[inline(always)]
        || {
            // The heaviest vote for a /24 is its first.
            for (class, class_count) in histogram.0.iter_mut().enumerate() {
                let old_count = count;
                for run in runs {
                    count += copy_new_roots(
                        layout,
                        run.get_roots(first_bucket + class, 1),
                        &mut cells,
                        &mut roots[count..],
                    );
                }
                *class_count = (count - old_count) as u32;
            }
        },
    );
    roots.truncate(count);

    let limit = context.get_limit(shard_index, layout.get_root_level(), Resource::Votes);
    let cut = limit.find_cut(&histogram, layout.root_vote_capacity, Rank::MAX);
    let dropped_vote_count = roots.len() - cut.kept_count;
    select_heaviest(context, &mut roots, cut.kept_count);
    roots.truncate(cut.kept_count);
    let max_row_count = roots.len().min(layout.row_capacity + layout.spare_row_count);
    let root_histogram = histogram.keep_heaviest(cut.kept_count);
    if max_row_count < roots.len() {
        // Only IPv4 has more root votes than rows, and its roots have a table of their own.
        let limit = context.get_limit(shard_index, layout.get_root_level(), Resource::Rows);
        let selection =
            RowSelection::new(limit, &root_histogram, layout.row_capacity, cut.max_rank);
        let heavy_count = roots.partition_point(|root| selection.is_heavy(root.get_class().into()));
        let (order, light_roots) = (context.get_shared_order(), &mut roots[heavy_count..]);
        select_lowest(layout, light_roots, max_row_count - heavy_count, |it| {
            order.get_position(it)
        });
    }
    Partition {
        roots,
        max_row_count,
        root_histogram,
        max_rank: cut.max_rank,
        input_count,
        dropped_vote_count,
        row_votes: RowVotes::default(),
    }
}

/// Copies the `roots` whose bits in `cells` are clear, sets those, and returns their number.
#[inline(always)]
fn copy_new_roots(
    layout: &FamilyLayout,
    roots: &[RootVote],
    cells: &mut [u64],
    output: &mut [RootVote],
) -> usize {
    let mut count = 0;
    for &root in roots {
        let cell = root.get_cell(layout);
        let word = &mut cells[cell / 64];
        output[count] = root;
        count += (!*word >> (cell % 64) & 1) as usize;
        *word |= 1 << (cell % 64);
    }
    count
}

/// Moves the `count` votes of lowest rank to the front of `roots`, which stay sorted by class.
fn select_heaviest(context: FamilyContext, roots: &mut [RootVote], count: usize) {
    let Some(class) = roots.get(count).map(|root| root.get_class()) else { return };
    let start = roots.partition_point(|root| root.get_class() < class);
    let end = roots.partition_point(|root| root.get_class() <= class);
    let hasher = context.get_tie_hasher(context.layout.get_root_level());
    let get_key = |index| (hasher.hash_value(index) >> 32) as u32;
    select_lowest(context.layout, &mut roots[start..end], count - start, get_key);
}

/// Moves the `count` votes whose prefix indices have the lowest keys to the front of `roots`.
fn select_lowest(
    layout: &FamilyLayout,
    roots: &mut [RootVote],
    count: usize,
    get_key: impl Fn(u64) -> u32,
) {
    let mut keys = hash_roots(layout, roots, |index| u64::from(get_key(index)) << 32);
    keys.iter_mut().zip(&*roots).for_each(|(key, root)| *key |= u64::from(root.0));
    keys.select_nth_unstable(count);
    roots.iter_mut().zip(keys).for_each(|(root, key)| *root = RootVote(key as u32));
}

/// A bit for each /24 that is set if it can get a row.
struct RowFilter {
    /// The index of the first /24 in scope, which has the first bit.
    first_index: u32,
    words: Vec<u32>,
    max_row_count: usize,
}

impl RowFilter {
    fn new(layout: &FamilyLayout, partitions: &[Partition]) -> Self {
        let range = layout.get_root_span();
        let mut words = vec![0u32; (range.end - range.start).div_ceil(32) as usize];
        for Partition { roots, max_row_count, .. } in partitions {
            for bit in hash_roots(layout, &roots[..*max_row_count], |index| index - range.start) {
                words[bit as usize / 32] |= 1 << (bit % 32);
            }
        }
        let max_row_count = partitions.iter().map(|it| it.max_row_count).max().unwrap_or(0);
        Self { first_index: range.start as u32, words, max_row_count }
    }

    /// Returns, for each shard, the votes of `chunks` that pass.
    fn list_votes(&self, layout: &FamilyLayout, level: Level, chunks: &[&Chunk]) -> Vec<Vec<Vote>> {
        let shift = level.get_length() - layout.get_root_level().get_length();
        let create_list = |_| Vec::with_capacity(self.max_row_count * 9 / 8);
        let mut lists = Vec::from_iter((0..layout.shard_count).map(create_list));
        run_vectorized(
            #[inline(always)]
            || {
                let (words, first_index) = (&self.words[..], self.first_index);
                let is_passed = move |high_word: u32| {
                    let bit = (high_word >> 8).wrapping_sub(first_index);
                    words.get((bit / 32) as usize).copied().unwrap_or(0) >> (bit % 32) & 1 == 1
                };
                let (mut positions, mut votes) = (Vec::new(), Vec::new());
                for chunk in chunks {
                    visit_positions(&chunk.high_words, is_passed, |position| {
                        positions.push(position)
                    });
                    // These loads miss the cache, and overlap only in a short loop.
                    votes.extend(positions.drain(..).map(|position| chunk.get_vote(position)));
                    for vote in votes.drain(..) {
                        if let Some(offset) = layout.find_root_offset(vote.index >> shift) {
                            lists[layout.get_shard_index(offset)].push(vote);
                        }
                    }
                }
            },
        );
        lists
    }
}
