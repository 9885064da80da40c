//! Builds a [`Sketch`] from a [`Report`], level by level from the root.

use std::cmp::Reverse;

use foldhash::HashMap;

use crate::layout::{ATTRIBUTE_SIZE, ActivityLayout, FamilyLayout, TableLayout};
use crate::report::Chunk;
use crate::ribbon::Solver;
use crate::{ActivityVotes, Attributes, Layout, Level, Parallelism, Prefix, Report, Sketch, Vote};

/// The size of the votes for the 256 children of an IPv6 prefix.
const MAX_CHILDREN_SIZE: usize = 32;

/// The chunks of a report that one task turns into candidates.
const CHUNKS_PER_TASK: usize = 16;

/// What a report lost to the sketch's capacities. These counts must stay within the member.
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

/// Returns the same as [`build_sketch`] for the union of `reports`, in which a prefix that several
/// of them vote for has one vote.
pub fn build_sketch_in_parallel(
    layout: &Layout,
    reports: &[&Report],
    parallelism: Parallelism,
) -> (Sketch, Overflow) {
    let mut sketch = Sketch::new(layout);
    let mut overflow = Overflow::default();
    let mut shards = sketch.shards.iter_mut();
    for family in &layout.families {
        let builders = shards.by_ref().take(family.shard_count).enumerate();
        let builders = builders.map(|(index, bytes)| ShardBuilder::new(family, index, bytes));
        build_family(family, reports, builders.collect(), parallelism, &mut overflow);
    }
    let activity_shard = shards.next().expect("the last shard is the activity block");
    let mut activity = ActivityVotes::default();
    reports.iter().for_each(|report| activity.add_votes(&report.activity));
    build_activity(&layout.activity, activity, activity_shard, &mut overflow);
    (sketch, overflow)
}

fn count_votes(reports: &[&Report], level: Level) -> usize {
    reports.iter().map(|report| report.count_votes(level)).sum()
}

/// The shard index and row index of each prefix of one level that has a row.
type RowIndices = HashMap<u64, (u32, u32)>;

fn build_family(
    layout: &FamilyLayout,
    reports: &[&Report],
    mut shards: Vec<ShardBuilder>,
    parallelism: Parallelism,
    overflow: &mut Overflow,
) {
    let levels = layout.family.get_levels();
    let vote_count = levels.iter().map(|&level| count_votes(reports, level)).sum();
    let parallelism = parallelism.limit_to_elements(vote_count);
    let mut row_indices = RowIndices::default();
    for &level in levels {
        let tasks =
            reports.iter().flat_map(|report| report.get_chunks(level).chunks(CHUNKS_PER_TASK));
        let tasks: Vec<_> = tasks.collect();
        let candidates = parallelism.map_tasks(tasks.into_iter(), |chunks| {
            list_candidates(layout, level, chunks, &row_indices)
        });
        let reserve = RowReserve::new(layout, level, reports);
        let first_rows = parallelism.map_tasks(shards.iter_mut(), |shard| {
            let parts: Vec<_> = candidates.iter().map(|lists| &lists[shard.index][..]).collect();
            let first_row = shard.rows.len();
            shard.add_level(level, parts.concat(), reserve);
            first_row
        });
        row_indices.clear();
        for (shard, first_row) in shards.iter().zip(first_rows) {
            let rows = shard.rows.iter().enumerate().skip(first_row);
            row_indices.extend(
                rows.map(|(index, row)| (row.prefix.index, (shard.index as u32, index as u32))),
            );
        }
    }
    for shard_overflow in parallelism.map_tasks(shards.into_iter(), ShardBuilder::write_tables) {
        overflow.dropped_vote_count += shard_overflow.dropped_vote_count;
        overflow.dropped_row_count += shard_overflow.dropped_row_count;
    }
}

/// A vote that is in scope and whose parent has a row.
#[derive(Clone, Copy)]
struct Candidate {
    key: u64,
    attributes: Attributes,
    weight: u32,
    /// A root cell, or the parent's row index followed by `child_bits` bits.
    cell: u32,
}

impl Candidate {
    /// Ties are broken by a hash that all members share, so that they keep the same prefixes. The
    /// high bits of `key` select its slots, and ranking by them would crowd one end of the table.
    fn get_rank(&self) -> u64 {
        u64::from(!self.weight) << 32 | self.key & u64::from(u32::MAX)
    }

    fn merge_duplicate(&mut self, duplicate: Self) {
        self.attributes |= duplicate.attributes;
        self.weight = self.weight.max(duplicate.weight);
    }
}

/// Returns the candidates of each shard.
fn list_candidates(
    layout: &FamilyLayout,
    level: Level,
    chunks: &[Chunk],
    parent_rows: &RowIndices,
) -> Vec<Vec<Candidate>> {
    let is_root = level.get_parent().is_none();
    let vote_count: usize = chunks.iter().map(|chunk| chunk.indices.len()).sum();
    let expected_count = if is_root { vote_count / layout.shard_count * 9 / 8 } else { 0 };
    let mut candidates: Vec<_> =
        (0..layout.shard_count).map(|_| Vec::with_capacity(expected_count)).collect();
    for chunk in chunks {
        for (position, &index) in chunk.indices.iter().enumerate() {
            let location = if is_root {
                layout.locate_root(index)
            } else {
                let child = index as usize % (1 << layout.child_bits);
                let parent = parent_rows.get(&(index >> layout.child_bits));
                parent.map(|&(shard, row)| {
                    (shard as usize, (row as usize) << layout.child_bits | child)
                })
            };
            if let Some((shard_index, cell)) = location {
                let Vote { weight, attributes, .. } = chunk.get_vote(position);
                candidates[shard_index].push(Candidate {
                    key: layout.hash_prefix(Prefix { level, index }),
                    attributes,
                    weight,
                    cell: cell as u32,
                });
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

/// Returns whether the bit was clear.
fn set_bit(bytes: &mut [u8], index: usize) -> bool {
    let (byte, mask) = (&mut bytes[index / 8], 1 << (index % 8));
    std::mem::replace(byte, *byte | mask) & mask == 0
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
    fn new(layout: &FamilyLayout, level: Level, reports: &[&Report]) -> Self {
        // A missing row above a /48 costs the source; one at or below it costs only detail.
        let get_share = |level| if level < Level::V6Slash48 { 3 } else { 1 };
        let lower_levels = layout.family.get_levels().iter().copied().filter(|&lower| {
            lower > level
                && !lower.is_host()
                && layout.get_table_index(lower) == layout.get_table_index(level)
        });
        Self {
            lower_vote_count: lower_levels.clone().map(|lower| count_votes(reports, lower)).sum(),
            lower_share: lower_levels.map(get_share).sum(),
            own_share: get_share(level),
        }
    }

    fn count_rows(self, capacity: usize) -> usize {
        self.lower_vote_count.min(capacity * self.lower_share / (self.lower_share + self.own_share))
    }
}

struct Row {
    prefix: Prefix,
    key: u64,
    children: [u8; MAX_CHILDREN_SIZE],
    attributes: Attributes,
}

impl Row {
    /// Returns the votes for `children_size * 8` children, the attributes, and zeros.
    fn encode_bytes(&self, children_size: usize) -> [u8; 3 * size_of::<u128>()] {
        let mut value = [0; _];
        value[..MAX_CHILDREN_SIZE].copy_from_slice(&self.children);
        value[children_size..][..ATTRIBUTE_SIZE]
            .copy_from_slice(&self.attributes.to_bits().to_le_bytes());
        value
    }
}

struct ShardBuilder<'a> {
    layout: &'a FamilyLayout,
    /// The index among the shards of the family.
    index: usize,
    bytes: &'a mut [u8],
    rows: Vec<Row>,
    /// For each table, its remaining capacity and its keys. A row's value is unknown until its
    /// children are added, but whether the row fits depends on the keys alone.
    placements: Vec<(usize, Solver<bool>)>,
    /// The keys of sources that have a vote and no row.
    absent_keys: Vec<u64>,
    overflow: Overflow,
}

impl<'a> ShardBuilder<'a> {
    fn new(layout: &'a FamilyLayout, index: usize, bytes: &'a mut [u8]) -> Self {
        let create_placement =
            |table: &TableLayout| (layout.row_capacity, Solver::new(table.slot_count));
        let placements = layout.tables.iter().map(create_placement).collect();
        let (rows, absent_keys, overflow) = Default::default();
        Self { layout, index, bytes, rows, placements, absent_keys, overflow }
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
            self.absent_keys.extend(absent_candidates.iter().map(|candidate| candidate.key));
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
            let Candidate { key, attributes, cell, .. } = candidates[index];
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
            write_row_table(layout, table, &rows, &mut self.bytes[table.get_range()]);
        }

        if self.absent_keys.is_empty() {
            self.bytes[layout.presence.get_range()].fill(u8::MAX);
            return self.overflow;
        }
        // Equations with value 0 cannot contradict each other. With those first, a failed
        // insertion can hide a row, but never makes an absent row read as present.
        let mut solver = Solver::new(layout.presence.slot_count);
        // The solution does not depend on their order, and ascending slots stay in the cache.
        radsort::sort_by_key(&mut self.absent_keys, |key| (key >> 56) as u8);
        self.absent_keys.iter().for_each(|&key| _ = solver.insert_equation(key, false));
        let rows = self.rows.iter().filter(|row| row.prefix.level.is_source());
        self.overflow.dropped_row_count +=
            rows.filter(|row| !solver.insert_equation(row.key, true)).count();
        solver.solve_bits(&mut self.bytes[layout.presence.get_range()]);
        self.overflow
    }
}

/// Solves for 16 bytes of every slot at a time.
fn write_row_table(layout: &FamilyLayout, table: &TableLayout, rows: &[&Row], bytes: &mut [u8]) {
    let slot_size = table.slot_bits / 8;
    for (word_index, start) in (0..slot_size).step_by(size_of::<u128>()).enumerate() {
        let columns = start..slot_size.min(start + size_of::<u128>());
        let mut solver = Solver::new(table.slot_count);
        for row in rows {
            let word = row.encode_bytes(layout.get_children_size()).as_chunks().0[word_index];
            let is_inserted = solver.insert_equation(row.key, u128::from_le_bytes(word));
            assert!(is_inserted, "add_rows kept only linearly independent keys");
        }
        for (slot, solution) in bytes.chunks_exact_mut(slot_size).zip(solver.solve_words()) {
            slot[columns.clone()].copy_from_slice(&solution.to_le_bytes()[..columns.len()]);
        }
    }
}

/// `overflow` has the losses of all other shards.
fn build_activity(
    layout: &ActivityLayout,
    mut votes: ActivityVotes,
    bytes: &mut [u8],
    overflow: &mut Overflow,
) {
    let mut ports: Vec<(Reverse<u64>, usize)> = (votes.probed_ports.iter())
        .filter_map(|&(port, weight)| Some((Reverse(weight), layout.locate_port(port)?)))
        .collect();
    ports.sort_unstable();
    let mut remaining_capacity = layout.get_vote_capacity();
    for (_, cell) in ports {
        if remaining_capacity == 0 {
            overflow.dropped_vote_count += 1;
        } else if set_bit(bytes, cell) {
            remaining_capacity -= 1;
        }
    }
    votes.is_incomplete |= *overflow != Overflow::default();
    let summary = votes.encode_summary().map(u64::to_le_bytes);
    bytes[layout.get_summary_range()].copy_from_slice(summary.as_flattened());
}
