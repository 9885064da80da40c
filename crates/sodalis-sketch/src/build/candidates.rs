//! Ranks the votes of one level of one shard.

use foldhash::HashMap;

use super::set_bit;
use crate::layout::FamilyLayout;
use crate::{Attributes, Level, Prefix, Vote};

/// A vote whose parent has a row.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    /// See [`FamilyLayout::hash_prefix`].
    pub hash: u64,
    pub attributes: Attributes,
    pub weight: u32,
    /// A root cell, or the parent's row index followed by `child_bits` bits.
    pub cell: u32,
}

impl Candidate {
    #[inline]
    pub fn new(layout: &FamilyLayout, level: Level, vote: Vote, cell: usize) -> Self {
        let hash = layout.hash_prefix(Prefix { level, index: vote.index });
        Self { hash, attributes: vote.attributes, weight: vote.weight, cell: cell as u32 }
    }

    /// Ties are broken by a hash that all members share, so that they keep the same prefixes.
    pub fn get_rank(&self) -> u64 {
        u64::from(!self.weight) << 32 | self.hash & u64::from(u32::MAX)
    }

    fn merge_duplicate(&mut self, duplicate: Self) {
        self.attributes |= duplicate.attributes;
        self.weight = self.weight.max(duplicate.weight);
    }
}

/// The distinct candidates that fit the vote capacity. Those that can get a row come first.
pub(super) struct Ranking {
    candidates: Vec<Candidate>,
    max_row_count: usize,
    /// The number of votes that were ranked, repeated ones included.
    pub input_count: usize,
    pub dropped_vote_count: usize,
}

impl Ranking {
    /// `count_spare_votes` gets the best candidates beyond `vote_capacity`, sorted by rank.
    pub fn new(
        layout: &FamilyLayout,
        mut candidates: Vec<Candidate>,
        cell_count: usize,
        vote_capacity: usize,
        count_spare_votes: impl Fn(&[Candidate]) -> usize,
    ) -> Self {
        let input_count = candidates.len();
        merge_duplicates(&mut candidates, cell_count);
        let max_count = select_heaviest(&mut candidates, vote_capacity + layout.spare_row_count);
        let regular_count = select_heaviest(&mut candidates[..max_count], vote_capacity);
        let excess = &mut candidates[regular_count..max_count];
        excess.sort_unstable_by_key(Candidate::get_rank);
        let vote_count = regular_count + count_spare_votes(excess);
        let dropped_vote_count = candidates.len() - vote_count;
        candidates.truncate(vote_count);
        let max_row_count =
            select_heaviest(&mut candidates, layout.row_capacity + layout.spare_row_count);
        Self { candidates, max_row_count, input_count, dropped_vote_count }
    }

    /// Returns the candidates that can get a row, and the others.
    pub fn split_at_row_capacity(&self) -> (&[Candidate], &[Candidate]) {
        self.candidates.split_at(self.max_row_count)
    }
}

/// Merges the candidates that have the same cell.
fn merge_duplicates(candidates: &mut Vec<Candidate>, cell_count: usize) {
    let mut seen_cells = vec![0; cell_count.div_ceil(8)];
    let is_repeated =
        |candidate: &mut Candidate| !set_bit(&mut seen_cells, candidate.cell as usize);
    let mut duplicates = HashMap::default();
    for duplicate in candidates.extract_if(.., is_repeated) {
        duplicates.entry(duplicate.cell).or_insert(duplicate).merge_duplicate(duplicate);
    }
    for candidate in candidates {
        if let Some(&duplicate) = duplicates.get(&candidate.cell) {
            candidate.merge_duplicate(duplicate);
        }
    }
}

/// Moves the `count` best-ranked candidates to the front, and returns how many there are.
pub(super) fn select_heaviest(candidates: &mut [Candidate], count: usize) -> usize {
    if candidates.len() <= count {
        return candidates.len();
    }
    // Selecting among the ranks first moves a third of the bytes.
    let mut ranks: Vec<u64> = candidates.iter().map(Candidate::get_rank).collect();
    let (max_rank, mut end) = (*ranks.select_nth_unstable(count).1, 0);
    for index in 0..candidates.len() {
        if candidates[index].get_rank() <= max_rank {
            candidates.swap(end, index);
            end += 1;
        }
    }
    candidates[..end].select_nth_unstable_by_key(count, Candidate::get_rank);
    count
}
