//! Selects one shard's votes and rows, level by level from the root.

use foldhash::HashMap;

use super::set_bit;
use super::tables::{Row, write_presence_table, write_row_table};
use crate::hash::Hasher;
use crate::layout::FamilyLayout;
use crate::ribbon::Solver;
use crate::{Attributes, Level, Overflow, Prefix, Report, Shard, Vote};

/// The row index of each prefix of one level that has a row.
type RowIndices = HashMap<u64, u32>;

/// Writes `votes`, which all belong to the shard at `shard_index` of the family.
pub(super) fn write_shard(
    layout: &FamilyLayout,
    shard_index: usize,
    votes: &Report,
    shard: &mut Shard,
) -> Overflow {
    let mut builder = ShardBuilder::new(layout, shard_index, shard);
    let mut parent_rows = RowIndices::default();
    for &level in layout.family.get_levels() {
        let first_row = builder.rows.len();
        let candidates = list_candidates(layout, level, votes, &parent_rows);
        builder.add_level(level, candidates, RowReserve::new(layout, level, votes));
        let indices = builder.rows[first_row..].iter().map(|row| row.prefix.index);
        parent_rows = indices.zip(first_row as u32..).collect();
    }
    builder.write_tables()
}

/// A vote whose parent has a row.
#[derive(Clone, Copy)]
struct Candidate {
    /// See [`FamilyLayout::hash_prefix`].
    hash: u64,
    attributes: Attributes,
    weight: u32,
    /// A root cell, or the parent's row index followed by `child_bits` bits.
    cell: u32,
}

impl Candidate {
    /// Ties are broken by a hash that all members share, so that they keep the same prefixes.
    fn get_rank(&self) -> u64 {
        u64::from(!self.weight) << 32 | self.hash & u64::from(u32::MAX)
    }

    fn merge_duplicate(&mut self, duplicate: Self) {
        self.attributes |= duplicate.attributes;
        self.weight = self.weight.max(duplicate.weight);
    }
}

fn list_candidates(
    layout: &FamilyLayout,
    level: Level,
    votes: &Report,
    parent_rows: &RowIndices,
) -> Vec<Candidate> {
    let is_root = level.get_parent().is_none();
    let mut candidates = Vec::with_capacity(if is_root { votes.count_votes(level) } else { 0 });
    for chunk in votes.get_chunks(level) {
        for (position, &index) in chunk.indices.iter().enumerate() {
            let cell = if is_root {
                layout.locate_root(index).map(|(_, cell)| cell as u32)
            } else {
                let child = index as u32 % (1 << layout.child_bits);
                let parent_row = parent_rows.get(&(index >> layout.child_bits));
                parent_row.map(|row| row << layout.child_bits | child)
            };
            if let Some(cell) = cell {
                let Vote { weight, attributes, .. } = chunk.get_vote(position);
                let hash = layout.hash_prefix(Prefix { level, index });
                candidates.push(Candidate { hash, attributes, weight, cell });
            }
        }
    }
    candidates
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
fn select_heaviest(candidates: &mut [Candidate], count: usize) -> usize {
    if candidates.len() > count {
        candidates.select_nth_unstable_by_key(count, Candidate::get_rank);
    }
    count.min(candidates.len())
}

/// The rows that a level leaves to the lower levels of the same table. Without it, scattered IPv6
/// sources could fill the table with /24 and /32 rows, and not even the heaviest would be reported.
#[derive(Clone, Copy)]
struct RowReserve {
    lower_vote_count: usize,
    lower_share: usize,
    own_share: usize,
}

impl RowReserve {
    fn new(layout: &FamilyLayout, level: Level, votes: &Report) -> Self {
        // A missing row above a /48 costs the source; one at or below it costs only detail.
        let get_share = |level| if level < Level::V6Slash48 { 3 } else { 1 };
        let lower_levels = layout.family.get_levels().iter().copied().filter(|&lower| {
            lower > level
                && !lower.is_host()
                && layout.get_table_index(lower) == layout.get_table_index(level)
        });
        Self {
            lower_vote_count: lower_levels.clone().map(|lower| votes.count_votes(lower)).sum(),
            lower_share: lower_levels.map(get_share).sum(),
            own_share: get_share(level),
        }
    }

    fn count_rows(self, capacity: usize) -> usize {
        self.lower_vote_count.min(capacity * self.lower_share / (self.lower_share + self.own_share))
    }
}

struct ShardBuilder<'a> {
    layout: &'a FamilyLayout,
    /// The index among the shards of the family.
    index: usize,
    bytes: &'a mut [u8],
    /// Maps a prefix's hash to its key in this shard's tables.
    key_hasher: Hasher,
    rows: Vec<Row>,
    /// For each table, its remaining capacity and its keys. A row's value is unknown until its
    /// children are added, but whether the row fits depends on the keys alone.
    placements: Vec<(usize, Solver<bool>)>,
    /// The keys of sources that have a vote and no row.
    absent_keys: Vec<u64>,
    overflow: Overflow,
}

impl<'a> ShardBuilder<'a> {
    fn new(layout: &'a FamilyLayout, index: usize, shard: &'a mut Shard) -> Self {
        let slot_counts = layout.tables.iter().map(|table| table[0].1.slot_count);
        let placements =
            slot_counts.map(|slot_count| (layout.row_capacity, Solver::new(slot_count))).collect();
        let (rows, absent_keys, overflow) = Default::default();
        let (key_hasher, bytes) = (Hasher::from_seed(&shard.table_seed), &mut *shard.bytes);
        Self { layout, index, bytes, key_hasher, rows, placements, absent_keys, overflow }
    }

    fn add_level(&mut self, level: Level, mut candidates: Vec<Candidate>, reserve: RowReserve) {
        let layout = self.layout;
        if level.is_host() {
            return self.set_votes(level, &candidates);
        }
        let (cell_count, vote_capacity) = match level.get_parent() {
            None => (layout.cell_count, layout.root_vote_capacity),
            Some(_) => (self.rows.len() << layout.child_bits, layout.source_vote_capacity),
        };
        merge_duplicates(&mut candidates, cell_count);
        let candidate_count = candidates.len();
        let mut vote_count = select_heaviest(&mut candidates, vote_capacity);
        let row_count = self.add_rows(level, &mut candidates[..vote_count], reserve);
        if level.is_source() {
            let absent_candidates = &candidates[row_count..vote_count];
            let hashes = absent_candidates.iter().map(|candidate| candidate.hash);
            self.absent_keys.extend(hashes.map(|hash| self.key_hasher.hash_value(hash)));
            self.overflow.dropped_row_count += vote_count - row_count;
        } else {
            vote_count = row_count;
        }
        self.overflow.dropped_vote_count += candidate_count - vote_count;
        self.set_votes(level, &candidates[..vote_count]);
    }

    /// Adds rows, heaviest first. Moves the candidates that got one to the front, and returns
    /// their number.
    fn add_rows(
        &mut self,
        level: Level,
        candidates: &mut [Candidate],
        reserve: RowReserve,
    ) -> usize {
        let (capacity, solver) = &mut self.placements[self.layout.get_table_index(level)];
        let selected_count = select_heaviest(candidates, *capacity - reserve.count_rows(*capacity));
        candidates[..selected_count].sort_unstable_by_key(Candidate::get_rank);
        let mut row_count = 0;
        for index in 0..selected_count {
            let Candidate { hash, attributes, cell, .. } = candidates[index];
            let key = self.key_hasher.hash_value(hash);
            if solver.insert_equation(key, false) {
                let (cell, child_bits) = (cell as usize, self.layout.child_bits);
                let prefix = match level.get_parent() {
                    None => Prefix { level, index: self.layout.get_root_index(self.index, cell) },
                    Some(_) => {
                        self.rows[cell >> child_bits].prefix.get_child(cell % (1 << child_bits))
                    }
                };
                self.rows.push(Row { prefix, key, children: [0; _], attributes });
                candidates.swap(row_count, index);
                row_count += 1;
            }
        }
        *capacity -= row_count;
        row_count
    }

    fn set_votes(&mut self, level: Level, candidates: &[Candidate]) {
        let child_bits = self.layout.child_bits;
        for cell in candidates.iter().map(|candidate| candidate.cell as usize) {
            match level.get_parent() {
                None => set_bit(self.bytes, cell),
                Some(_) => {
                    set_bit(&mut self.rows[cell >> child_bits].children, cell % (1 << child_bits))
                }
            };
        }
    }

    fn write_tables(mut self) -> Overflow {
        let layout = self.layout;
        for (table_index, table) in layout.tables.iter().enumerate() {
            let is_in_table = |row: &&Row| layout.get_table_index(row.prefix.level) == table_index;
            let rows: Vec<&Row> = self.rows.iter().filter(is_in_table).collect();
            write_row_table(table, &rows, self.bytes);
        }
        self.overflow.dropped_row_count +=
            write_presence_table(layout, self.absent_keys, &self.rows, self.bytes);
        self.overflow
    }
}
