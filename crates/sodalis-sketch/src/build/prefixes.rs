//! Selects one shard's votes and rows, level by level from the root.

use foldhash::HashMap;

use super::candidates::{Candidate, Ranking, select_heaviest};
use super::decoys::Decoys;
use super::partition::Partition;
use super::set_bit;
use super::tables::{Row, write_presence_table, write_row_table};
use crate::hash::Hasher;
use crate::layout::FamilyLayout;
use crate::ribbon::Solver;
use crate::{Level, Overflow, Prefix, Report, Shard, Vote};

/// Writes the shard at `shard_index` of the family.
pub(super) fn write_shard(
    layout: &FamilyLayout,
    shard_index: usize,
    Partition { root, lower_votes }: &Partition,
    decoys: Option<&Decoys>,
    shard: &mut Shard,
) -> Overflow {
    let mut builder = ShardBuilder::new(layout, shard_index, decoys, shard);
    builder.add_level(layout.get_root_level(), root, lower_votes);
    let mut first_parent_row = 0;
    for &level in &layout.family.get_levels()[1..] {
        let indices = builder.rows[first_parent_row..].iter().map(|row| row.prefix.index);
        let parent_rows: HashMap<u64, usize> = indices.zip(first_parent_row..).collect();
        first_parent_row = builder.rows.len();
        let create_candidate = |vote: Vote| {
            let row = parent_rows.get(&(vote.index >> layout.child_bits))?;
            let child = vote.index as usize % (1 << layout.child_bits);
            Some(Candidate::new(layout, level, vote, row << layout.child_bits | child))
        };
        let candidates: Vec<_> =
            lower_votes.get_votes(level).filter_map(create_candidate).collect();
        if level.is_host() {
            builder.set_votes(level, &candidates);
        } else {
            let cell_count = builder.rows.len() << layout.child_bits;
            let ranking = Ranking::new(
                layout,
                candidates,
                cell_count,
                layout.source_vote_capacity,
                |excess| builder.count_spare_rows(level, excess),
            );
            builder.add_level(level, &ranking, lower_votes);
        }
    }
    builder.write_tables()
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
    decoys: Option<&'a Decoys>,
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
    fn new(
        layout: &'a FamilyLayout,
        index: usize,
        decoys: Option<&'a Decoys>,
        shard: &'a mut Shard,
    ) -> Self {
        let slot_counts = layout.tables.iter().map(|table| table[0].1.slot_count);
        let placements =
            slot_counts.map(|slot_count| (layout.row_capacity, Solver::new(slot_count))).collect();
        let (rows, absent_keys, overflow) = Default::default();
        let (key_hasher, bytes) = (Hasher::from_seed(&shard.table_seed), &mut *shard.bytes);
        Self { layout, index, decoys, bytes, key_hasher, rows, placements, absent_keys, overflow }
    }

    fn add_level(&mut self, level: Level, ranking: &Ranking, lower_votes: &Report) {
        let (heaviest, lighter) = ranking.split_at_row_capacity();
        let mut heaviest = heaviest.to_vec();
        let reserve = RowReserve::new(self.layout, level, lower_votes);
        let row_count = self.add_rows(level, &mut heaviest, reserve);
        let (stored, unstored) = heaviest.split_at(row_count);
        self.set_votes(level, stored);
        self.overflow.dropped_vote_count += ranking.dropped_vote_count;
        for candidates in [unstored, lighter] {
            if level.is_source() {
                self.set_votes(level, candidates);
                let hashes = candidates.iter().map(|candidate| candidate.hash);
                self.absent_keys.extend(hashes.map(|hash| self.key_hasher.hash_value(hash)));
                self.overflow.dropped_row_count += candidates.len();
            } else {
                self.overflow.dropped_vote_count += candidates.len();
            }
        }
    }

    /// Adds rows, heaviest first. Moves the candidates that got one to the front, and returns
    /// their number.
    fn add_rows(
        &mut self,
        level: Level,
        candidates: &mut [Candidate],
        reserve: RowReserve,
    ) -> usize {
        let table_index = self.layout.get_table_index(level);
        let capacity = self.placements[table_index].0;
        let regular_count = candidates.len().min(capacity - reserve.count_rows(capacity));
        let ranked_count = select_heaviest(candidates, regular_count + self.layout.spare_row_count);
        candidates[..ranked_count].sort_unstable_by_key(Candidate::get_rank);
        let spare_count = self.count_spare_rows(level, &candidates[regular_count..ranked_count]);
        let (capacity, solver) = &mut self.placements[table_index];
        let mut row_count = 0;
        for index in 0..regular_count + spare_count {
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
        *capacity -= row_count.min(regular_count);
        row_count
    }

    fn count_spare_rows(&self, level: Level, excess: &[Candidate]) -> usize {
        self.decoys.map_or(0, |it| it.count_spare_rows(self.layout, self.index, level, excess))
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
