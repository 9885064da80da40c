//! Selects one shard's votes and rows, level by level from the root.

use foldhash::{HashMap, HashSet};

use super::candidates::{Candidate, Ranking, merge_duplicates};
use super::limit::{Limit, Resource};
use super::partition::{Partition, RowVotes, hash_roots};
use super::rank::Rank;
use super::row_selection::{RowSelection, SharedOrder, draw_priority_limit};
use super::solver::Solver;
use super::tables::{
    Row, write_compact_root, write_presence_table, write_role_table, write_row_table,
};
use super::{FamilyContext, ShardCounts, set_bit};
use crate::hash::Hasher;
use crate::layout::FamilyLayout;
use crate::vectorized::run_vectorized;
use crate::{Level, Prefix, SecretBuffer, Shard, Vote};

/// Writes the shard at `shard_index` of the family.
pub(super) fn write_shard(
    context: FamilyContext,
    shard_index: usize,
    partition: &Partition,
    shard: &mut Shard,
) -> ShardCounts {
    let layout = context.layout;
    let mut builder = ShardBuilder::new(context, shard_index, &partition.row_votes, shard);
    builder.add_roots(partition);
    let mut first_parent_row = 0;
    for &level in &layout.family.get_levels()[1..] {
        let mut candidates = builder.list_candidates(level, first_parent_row);
        first_parent_row = builder.rows.len();
        builder.limit_priority(level, &candidates);
        builder.apply_parent_cut(level, &mut candidates);
        let cell_count = builder.rows.len() << layout.child_bits;
        let limit = builder.get_limit(level, Resource::Votes);
        if level.is_host() {
            let limit = (limit, layout.host_capacity);
            builder.add_hosts(level, Ranking::new(candidates, cell_count, limit, builder.max_rank));
        } else {
            let limit = (limit, layout.source_vote_capacity);
            builder.add_level(level, Ranking::new(candidates, cell_count, limit, builder.max_rank));
        }
    }
    builder.write_tables()
}

struct ShardBuilder<'a> {
    context: FamilyContext<'a>,
    layout: &'a FamilyLayout,
    /// The index among the shards of the family.
    index: usize,
    votes: &'a RowVotes,
    bytes: &'a mut [u8],
    /// The cells of a compact root. Those of a bitmap are set in `bytes`.
    root_cells: Option<SecretBuffer<u64>>,
    /// Maps a prefix's hash to its key in this shard's tables.
    key_hasher: Hasher,
    rows: Vec<Row>,
    /// For each table, its remaining capacity and the equations of its rows.
    placements: Vec<(usize, Solver)>,
    /// The keys of sources that have a vote and no row.
    absent_keys: Vec<u64>,
    /// The lowest cut of the vote capacities so far.
    max_rank: Rank,
    order: SharedOrder<'a>,
    /// Set once a level has exceeded its rows.
    selection: Option<RowSelection>,
    counts: ShardCounts,
}

impl<'a> ShardBuilder<'a> {
    fn new(
        context: FamilyContext<'a>,
        index: usize,
        votes: &'a RowVotes,
        shard: &'a mut Shard,
    ) -> Self {
        let layout = context.layout;
        let slot_counts = layout.tables.iter().map(|table| table[0].1.slot_count);
        let placements =
            slot_counts.map(|slot_count| (layout.row_capacity, Solver::new(slot_count))).collect();
        let (rows, absent_keys, counts) = Default::default();
        let (key_hasher, bytes) = (Hasher::from_seed(&shard.table_seed), &mut *shard.bytes);
        let max_rank = Rank::MAX;
        Self {
            context,
            layout,
            index,
            votes,
            bytes,
            root_cells: (layout.has_compact_root())
                .then(|| SecretBuffer::new_zeroed(layout.count_root_words())),
            key_hasher,
            rows,
            placements,
            absent_keys,
            max_rank,
            order: context.get_shared_order(),
            selection: None,
            counts,
        }
    }

    fn get_limit(&self, level: Level, resource: Resource) -> Limit<'a> {
        Limit { selection: self.selection, ..self.context.get_limit(self.index, level, resource) }
    }

    fn get_root_cells_mut(&mut self) -> &mut [u8] {
        match &mut self.root_cells {
            Some(words) => bytemuck::cast_slice_mut(words),
            None => self.bytes,
        }
    }

    /// Returns the votes of `level` whose parents are among the rows from `first_parent_row` on.
    fn list_candidates(&self, level: Level, first_parent_row: usize) -> Vec<Candidate> {
        let indices = self.rows[first_parent_row..].iter().map(|row| row.prefix.index);
        let parent_rows: HashMap<u64, usize> = indices.zip(first_parent_row..).collect();
        let child_bits = self.layout.child_bits;
        let create_candidate = |vote: Vote| {
            let row = *parent_rows.get(&(vote.index >> child_bits))?;
            let cell = (row << child_bits) + vote.index as usize % (1 << child_bits);
            Some(self.context.create_candidate(level, vote, cell))
        };
        let votes = &self.votes[level as usize];
        let mut candidates = Vec::with_capacity(votes.len());
        votes.iter().copied().filter_map(create_candidate).for_each(|it| candidates.push(it));
        candidates
    }

    /// Returns the new sources to their turn in the ring if they have too many `candidates`. Otherwise
    /// a few of them with many children could take all rows of `level`, in every epoch.
    fn limit_priority(&mut self, level: Level, candidates: &[Candidate]) {
        let (layout, sources) = (self.layout, &self.layout.priority_sources);
        let mut levels = std::iter::once(level).chain(level.get_parent());
        let source_level = levels.find(|level| level.is_source());
        let Some(source_level) = source_level.filter(|_| !sources.is_empty()) else { return };
        let is_new = |candidate: &&Candidate| {
            sources.contains(&self.get_prefix(level, candidate).get_ancestor(source_level).index)
        };
        let cells = HashSet::from_iter(candidates.iter().filter(is_new).map(|it| it.cell));
        let table_capacity = self.placements[layout.get_table_index(level)].0;
        let capacity = table_capacity / (1 + self.list_lower_levels(level).len());
        self.order.has_priority &=
            cells.len() <= draw_priority_limit(self.get_limit(level, Resource::Rows), capacity);
    }

    /// Returns the levels below `level` whose rows are in its table.
    fn list_lower_levels(&self, level: Level) -> Vec<Level> {
        let table_index = self.layout.get_table_index(level);
        let is_lower = |&lower: &Level| {
            lower > level && !lower.is_host() && self.layout.get_table_index(lower) == table_index
        };
        self.layout.family.get_levels().iter().copied().filter(is_lower).collect()
    }

    /// Leaves exactly the candidates up to the parents' cut, which is the part of the baseline that
    /// applies. Otherwise a prober could evict the member's parents, and measure the children's baseline.
    fn apply_parent_cut(&mut self, level: Level, candidates: &mut Vec<Candidate>) {
        let count = candidates.len();
        candidates.retain_mut(|candidate| {
            let parent_rank = self.rows[candidate.cell as usize >> self.layout.child_bits].rank;
            let is_lighter = candidate.rank.get_class() > parent_rank.get_class();
            if !is_lighter {
                candidate.rank = parent_rank;
            }
            let is_selected = |selection: RowSelection| {
                selection.is_heavy(candidate.rank.get_class())
                    || self.get_position(selection, level, candidate) <= selection.max_position
            };
            (!is_lighter || candidate.rank <= self.max_rank)
                && self.selection.is_none_or(is_selected)
        });
        self.counts.overflow.dropped_vote_count += count - candidates.len();
    }

    fn add_roots(&mut self, partition: &Partition) {
        let (layout, level) = (self.layout, self.layout.get_root_level());
        let create_candidate = |vote: Vote| {
            self.context.create_candidate(level, vote, layout.get_root_cell(vote.index))
        };
        let mut candidates =
            self.votes[level as usize].iter().copied().map(create_candidate).collect();
        merge_duplicates(&mut candidates, layout.cell_count);
        let Partition { max_rank, dropped_vote_count, .. } = *partition;
        let histogram = partition.root_histogram.clone();
        self.add_level(level, Ranking { candidates, histogram, max_rank, dropped_vote_count });

        let roots = partition.get_roots_without_row();
        if level.is_source() {
            let cells = self.get_root_cells_mut();
            roots.iter().for_each(|root| _ = set_bit(cells, root.get_cell(layout)));
        }
        let hasher = layout.get_hasher(level);
        self.add_absent_rows(level, hash_roots(layout, roots, move |it| hasher.hash_value(it)));
    }

    fn add_level(&mut self, level: Level, mut ranking: Ranking) {
        let kept_count = self.allocate_rows(level, &mut ranking);
        let Ranking { mut candidates, histogram, dropped_vote_count, .. } = ranking;
        let row_count = self.add_rows(level, &mut candidates[..kept_count]);
        self.set_votes(
            level,
            if level.is_source() { &candidates } else { &candidates[..row_count] },
        );
        self.add_absent_rows(level, candidates[row_count..].iter().map(|it| it.hash).collect());
        self.counts.histograms.push((level, histogram));
        self.counts.overflow.dropped_vote_count += dropped_vote_count;
    }

    /// A host whose roles cannot be stored gets no vote, because they would read as noise.
    fn add_hosts(&mut self, level: Level, ranking: Ranking) {
        let Ranking { candidates: mut hosts, histogram, dropped_vote_count, .. } = ranking;
        let count = write_role_table(self.layout.roles, &mut hosts, self.key_hasher, self.bytes);
        self.set_votes(level, &hosts[..count]);
        self.counts.histograms.push((level, histogram));
        self.counts.overflow.dropped_vote_count += dropped_vote_count + hosts.len() - count;
    }

    /// Without its row a source keeps its vote, and any other prefix loses it.
    fn add_absent_rows(&mut self, level: Level, mut hashes: Vec<u64>) {
        if !level.is_source() {
            return self.counts.overflow.dropped_vote_count += hashes.len();
        }
        self.counts.overflow.dropped_row_count += hashes.len();
        let key_hasher = self.key_hasher;
        run_vectorized(
            #[inline(always)]
            || {
                for hash in &mut hashes {
                    *hash = key_hasher.hash_value(*hash);
                }
            },
        );
        hashes.append(&mut self.absent_keys);
        self.absent_keys = hashes;
    }

    /// Moves the candidates that get a row to the front, takes them from the table's capacity, and
    /// returns their number.
    fn allocate_rows(&mut self, level: Level, ranking: &mut Ranking) -> usize {
        let table_index = self.layout.get_table_index(level);
        let lower_levels = self.list_lower_levels(level);
        let (limit, count) =
            (self.get_limit(level, Resource::Rows), ranking.histogram.sum_counts());
        let table_capacity = self.placements[table_index].0;
        let capacity = table_capacity - self.count_reserved_rows(level, &lower_levels, count);
        if !lower_levels.is_empty() {
            self.placements[table_index].0 -=
                limit.count_regular(count, ranking.max_rank).min(capacity);
        }
        self.max_rank = ranking.max_rank;
        if count <= capacity { count } else { self.select_rows(limit, capacity, ranking) }
    }

    /// Sorts the candidates, the heavy ones first and then by position. Returns how many fit `limit`.
    fn select_rows(&mut self, limit: Limit, capacity: usize, ranking: &mut Ranking) -> usize {
        let Ranking { candidates, histogram, .. } = ranking;
        let selection = RowSelection::new(limit, histogram, capacity, self.max_rank);
        let find_position = |candidate: &Candidate| {
            let is_heavy = selection.is_heavy(candidate.rank.get_class());
            (!is_heavy).then(|| self.get_position(selection, limit.level, candidate))
        };
        // The descendants of one prefix have its position. Their hashes change with the epoch.
        candidates.sort_by_cached_key(|candidate| (find_position(candidate), candidate.hash));
        let positions = Vec::from_iter(candidates.iter().filter_map(find_position));
        let heavy_count = candidates.len() - positions.len();
        let light_count =
            limit.count_kept_positions(selection, heavy_count, &positions, capacity, self.max_rank);
        if heavy_count + light_count < histogram.sum_counts() {
            let max_position = positions[..light_count].last().copied().unwrap_or(0);
            self.selection = Some(RowSelection { max_position, ..selection });
        }
        heavy_count + light_count
    }

    fn get_prefix(&self, level: Level, candidate: &Candidate) -> Prefix {
        let (cell, child_bits) = (candidate.cell as usize, self.layout.child_bits);
        match level.get_parent() {
            None => Prefix { level, index: self.layout.get_root_index(self.index, cell) },
            Some(_) => self.rows[cell >> child_bits].prefix.get_child(cell % (1 << child_bits)),
        }
    }

    fn get_position(&self, selection: RowSelection, level: Level, candidate: &Candidate) -> u32 {
        selection.get_position(self.order, self.get_prefix(level, candidate))
    }

    /// Returns the rows that `level`, with `count` candidates, leaves to the `lower_levels` of its
    /// table. Without them, scattered IPv6 sources could fill the table with /24 and /32 rows, and
    /// not even the heaviest would be reported.
    fn count_reserved_rows(&self, level: Level, lower_levels: &[Level], count: usize) -> usize {
        // A missing row above a /48 costs the source; one at or below it costs only detail.
        let get_share = |&level: &Level| if level < Level::V6Slash48 { 3 } else { 1 };
        let lower_share: usize = lower_levels.iter().map(get_share).sum();
        let capacity = self.placements[self.layout.get_table_index(level)].0;
        let max_count = capacity * lower_share / (lower_share + get_share(&level));
        if count + max_count <= capacity {
            return max_count;
        }
        let count_regular_rows = |&lower: &Level| {
            let mut indices = HashSet::default();
            for vote in &self.votes[lower as usize] {
                if indices.insert(vote.index)
                    && indices.len() >= max_count + self.layout.spare_row_count
                {
                    break;
                }
            }
            self.get_limit(lower, Resource::Rows).count_regular(indices.len(), Rank::MAX)
        };
        lower_levels.iter().map(count_regular_rows).sum::<usize>().min(max_count)
    }

    /// Adds the rows that fit. Moves the candidates that got one to the front, and returns
    /// their number.
    fn add_rows(&mut self, level: Level, candidates: &mut [Candidate]) -> usize {
        let key_hasher = self.key_hasher;
        let get_key = |candidate: &Candidate| key_hasher.hash_value(candidate.hash);
        let solver = &mut self.placements[self.layout.get_table_index(level)].1;
        let row_count = solver.insert_heaviest(candidates, get_key, Candidate::get_sort_key);
        self.rows.reserve(row_count);
        for candidate @ &Candidate { attributes, rank, .. } in &candidates[..row_count] {
            let (prefix, key) = (self.get_prefix(level, candidate), get_key(candidate));
            self.rows.push(Row { prefix, key, children: [0; _], attributes, rank });
        }
        row_count
    }

    fn set_votes(&mut self, level: Level, candidates: &[Candidate]) {
        let child_bits = self.layout.child_bits;
        for cell in candidates.iter().map(|candidate| candidate.cell as usize) {
            match level.get_parent() {
                None => set_bit(self.get_root_cells_mut(), cell),
                Some(_) => {
                    set_bit(&mut self.rows[cell >> child_bits].children, cell % (1 << child_bits))
                }
            };
        }
    }

    fn write_tables(mut self) -> ShardCounts {
        let layout = self.layout;
        if let Some((plane, cells)) = layout.root_words.zip(self.root_cells) {
            self.counts.overflow.dropped_vote_count +=
                write_compact_root(plane, &cells, self.key_hasher, self.bytes);
        }
        for (table_index, table) in layout.tables.iter().enumerate() {
            let is_in_table = |row: &&Row| layout.get_table_index(row.prefix.level) == table_index;
            let rows: Vec<&Row> = self.rows.iter().filter(is_in_table).collect();
            write_row_table(table, &self.placements[table_index].1, &rows, self.bytes);
        }
        self.counts.overflow.dropped_row_count +=
            write_presence_table(layout, self.absent_keys, &self.rows, self.bytes);
        self.counts
    }
}
