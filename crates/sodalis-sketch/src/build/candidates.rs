//! Ranks the votes of one level of one shard.

use foldhash::HashMap;

use super::limit::{Cut, Limit};
use super::rank::{Histogram, Rank};
use super::set_bit;
use crate::Attributes;

/// A vote whose parent has a row.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    /// See [`crate::FamilyLayout::hash_prefix`].
    pub hash: u64,
    pub attributes: Attributes,
    pub rank: Rank,
    /// A root cell, or the parent's row index followed by `child_bits` bits.
    pub cell: u32,
}

impl Candidate {
    fn merge_duplicate(&mut self, duplicate: Self) {
        self.attributes |= duplicate.attributes;
        self.rank = self.rank.min(duplicate.rank);
    }

    /// Siblings can have the same rank.
    pub fn get_sort_key(&self) -> (Rank, u32) {
        (self.rank, self.hash as u32)
    }
}

/// The distinct candidates that fit the vote capacity.
pub(super) struct Ranking {
    /// For a root, only those that can get a row.
    pub candidates: Vec<Candidate>,
    pub histogram: Histogram,
    pub max_rank: Rank,
    pub dropped_vote_count: usize,
}

impl Ranking {
    /// `max_rank` is the cut of the parents.
    pub fn new(
        mut candidates: Vec<Candidate>,
        cell_count: usize,
        (limit, vote_capacity): (Limit, usize),
        max_rank: Rank,
    ) -> Self {
        merge_duplicates(&mut candidates, cell_count);
        let histogram = Histogram::from_ranks(candidates.iter().map(|candidate| candidate.rank));
        let Cut { kept_count, max_rank } = limit.find_cut(&histogram, vote_capacity, max_rank);
        let dropped_vote_count = candidates.len() - kept_count;
        select_heaviest(&mut candidates, &histogram, kept_count);
        candidates.truncate(kept_count);
        let histogram = histogram.keep_heaviest(kept_count);
        Self { candidates, histogram, max_rank, dropped_vote_count }
    }
}

/// Merges the candidates that have the same cell.
pub(super) fn merge_duplicates(candidates: &mut Vec<Candidate>, cell_count: usize) {
    let mut seen_cells = vec![0; cell_count.div_ceil(8)];
    let is_repeated =
        |candidate: &mut Candidate| !set_bit(&mut seen_cells, candidate.cell as usize);
    let mut duplicates = HashMap::default();
    for duplicate in candidates.extract_if(.., is_repeated) {
        duplicates.entry(duplicate.cell).or_insert(duplicate).merge_duplicate(duplicate);
    }
    if duplicates.is_empty() {
        return;
    }
    for candidate in candidates {
        if let Some(&duplicate) = duplicates.get(&candidate.cell) {
            candidate.merge_duplicate(duplicate);
        }
    }
}

/// Moves the `count` candidates of lowest rank to the front. `histogram` is that of `candidates`.
fn select_heaviest(candidates: &mut [Candidate], histogram: &Histogram, count: usize) {
    if candidates.len() <= count {
        return;
    }
    let kept_counts = histogram.keep_heaviest(count + 1).0;
    let class = kept_counts.iter().rposition(|&count| count > 0).expect("there are candidates");
    // Selecting among the ranks of one class first moves a fraction of the bytes.
    let ranks = candidates.iter().map(|candidate| candidate.rank);
    let mut ranks: Vec<Rank> = ranks.filter(|rank| rank.get_class() == class).collect();
    let (max_rank, mut end) = (*ranks.select_nth_unstable(kept_counts[class] as usize - 1).1, 0);
    for index in 0..candidates.len() {
        if candidates[index].rank <= max_rank {
            candidates.swap(end, index);
            end += 1;
        }
    }
    candidates[..end].select_nth_unstable_by_key(count, Candidate::get_sort_key);
}
