//! The byte layout of every shard in one epoch.
//!
//! A shard is its root, then its presence table, row tables and role table. The activity shard is
//! its port cells, then the summary words.
//!
//! A root is either a bitmap with a bit for each cell, or *compact*: a mask with a bit for each word
//! of 64 cells, and a retrieval table of the words that have a vote.

use std::fmt;
use std::ops::Range;

use foldhash::HashSet;

use crate::activity::SummaryWords;
use crate::hash::Hasher;
use crate::ribbon::RIBBON_WIDTH;
use crate::{DensityCheck, Family, LayoutParameters, Level, Port, Prefix, Protocol};

/// A member sets at most one root cell in this many, which lets it vote for 1.1 million IPv4 /24s.
const CELLS_PER_VOTE: usize = 13;
/// A member's IPv6 /48 votes, as a multiple of its IPv6 rows.
const IPV6_SOURCES_PER_ROW: usize = 8;
/// A member's host votes, as a multiple of its rows in one table.
const HOSTS_PER_ROW: usize = 8;
/// At most one in this many rows goes to new sources ahead of their turn.
const ROWS_PER_PRIORITY_ROW: usize = 4;
/// Spare rows come in whole blocks, so a small table has none.
const SPARE_ROWS_PER_BLOCK: usize = 32;

/// The layout of one epoch's sketches. Sizes depend on the parameters only.
#[derive(Clone)]
pub struct Layout {
    pub(crate) families: [FamilyLayout; 2],
    pub(crate) activity: ActivityLayout,
    pub(crate) epoch: u64,
    digest: [u8; 32],
}

/// The contents of a shard.
pub enum ShardLayout<'a> {
    /// The shard at this index among the shards of the family.
    Prefixes(&'a FamilyLayout, usize),
    Activity(&'a ActivityLayout),
}

impl Layout {
    /// Derives every hash seed from `layout_key`, and those of the prefixes also from `epoch`.
    ///
    /// # Panics
    ///
    /// If `parameters` fails [`LayoutParameters::validate_fields`].
    pub fn new(parameters: &LayoutParameters, layout_key: &[u8; 32], epoch: u64) -> Self {
        parameters.validate_fields().expect("layout parameters must be validated before use");
        Self::from_valid_fields(parameters, layout_key, epoch)
    }

    /// Accepts any total size.
    pub(crate) fn from_valid_fields(
        parameters: &LayoutParameters,
        layout_key: &[u8; 32],
        epoch: u64,
    ) -> Self {
        let create_family = |family| FamilyLayout::new(family, parameters, layout_key, epoch);
        let encoding =
            postcard::to_allocvec(&(parameters, epoch)).expect("the fields are plain data");
        Self {
            epoch,
            digest: blake3::keyed_hash(layout_key, &encoding).into(),
            families: [Family::Ipv4, Family::Ipv6].map(create_family),
            activity: ActivityLayout { port_count: usize::from(parameters.max_probed_port) + 1 },
        }
    }

    /// Returns a layout in which the `sources` of [`crate::Findings::list_new_sources_without_rows`]
    /// are first in the shared order of rows. If a shard has too many, it takes a sample on which
    /// all members agree. The groups read a sketch of this layout like any other.
    #[must_use]
    pub fn with_priority_sources(mut self, sources: &[Prefix]) -> Self {
        for family in &mut self.families {
            let sources =
                sources.iter().filter(|it| family.family.get_levels().contains(&it.level));
            let get_shard_index = |index| match family.family {
                Family::Ipv4 => Some(family.get_shard_index(family.find_root_offset(index)?)),
                Family::Ipv6 => None,
            };
            let mut ranks = Vec::from_iter(
                sources.map(|&it| (get_shard_index(it.index), family.hash_prefix(it), it.index)),
            );
            ranks.sort_unstable();
            let max_count = family.row_capacity / ROWS_PER_PRIORITY_ROW;
            let shards = ranks.chunk_by(|first, second| first.0 == second.0);
            family.priority_sources =
                shards.flat_map(|ranks| ranks.iter().take(max_count)).map(|it| it.2).collect();
        }
        self
    }

    /// Returns the number of shards: the IPv4 shards, the IPv6 shards and the activity block.
    pub fn get_shard_count(&self) -> usize {
        self.families[0].shard_count + self.families[1].shard_count + 1
    }

    /// Returns a hash of the parameters, the layout key and the epoch.
    pub fn get_digest(&self) -> [u8; 32] {
        self.digest
    }

    /// Returns all shards, those whose evaluation has the most rounds first: IPv6, IPv4, activity.
    pub fn list_upload_order(&self) -> Vec<usize> {
        let (ipv4_end, activity) = (self.families[0].shard_count, self.get_shard_count() - 1);
        (ipv4_end..activity).chain(0..ipv4_end).chain([activity]).collect()
    }

    /// Returns the number of root cells of `shard`.
    pub fn get_cell_count(&self, shard: usize) -> usize {
        match self.get_shard_layout(shard) {
            ShardLayout::Prefixes(family, _) => family.cell_count,
            ShardLayout::Activity(activity) => activity.get_cell_count(),
        }
    }

    /// Returns the check of the bitmap with which `shard` starts: its root, or a compact root's mask.
    pub fn get_density_check(&self, shard: usize) -> DensityCheck {
        let (bit_count, capacity) = match self.get_shard_layout(shard) {
            ShardLayout::Prefixes(family, _) if family.has_compact_root() => (
                count_mask_bits(family.cell_count),
                family.root_vote_capacity + family.spare_root_vote_count,
            ),
            ShardLayout::Prefixes(family, _) => (family.cell_count, family.root_vote_capacity),
            ShardLayout::Activity(it) => (it.get_cell_count(), it.get_vote_capacity()),
        };
        DensityCheck::new(bit_count, capacity, self.get_shard_size(shard))
    }

    /// Returns the size of `shard` in bytes, without its density witness.
    pub fn get_shard_size(&self, shard: usize) -> usize {
        match self.get_shard_layout(shard) {
            ShardLayout::Prefixes(family, _) => family.shard_size,
            ShardLayout::Activity(activity) => activity.get_summary_range().end,
        }
    }

    /// Returns the size of a whole sketch in bytes.
    pub fn get_sketch_size(&self) -> usize {
        (0..self.get_shard_count()).map(|shard| self.get_shard_size(shard)).sum()
    }

    pub fn get_shard_layout(&self, shard: usize) -> ShardLayout<'_> {
        assert!(shard < self.get_shard_count(), "shard {shard} is out of range");
        let [ipv4, ipv6] = &self.families;
        match shard.checked_sub(ipv4.shard_count) {
            None => ShardLayout::Prefixes(ipv4, shard),
            Some(index) if index < ipv6.shard_count => ShardLayout::Prefixes(ipv6, index),
            Some(_) => ShardLayout::Activity(&self.activity),
        }
    }
}

impl fmt::Debug for Layout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Layout({} shards, <redacted seeds>)", self.get_shard_count())
    }
}

/// What a [`crate::Lookup`] reads for each prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowField {
    /// One bit: whether the row of a source is stored.
    Presence,
    /// One bit for each child.
    Children,
    /// The first 64 bits of [`crate::Attributes`], for a source.
    Attributes,
    /// The other 8 bits.
    AttributeExtension,
    /// One byte for a host, whose lowest bits are its [`crate::Role`]s. The table stores four bits.
    Roles,
    /// One byte, for a prefix that is not a source: 0 if its row is stored.
    FingerprintError,
    /// A word of 64 cells of a compact root.
    RootWord,
}

/// Returns the length of the mask of a compact root with `cell_count` cells, in whole words.
fn count_mask_bits(cell_count: usize) -> usize {
    (cell_count / 64).next_multiple_of(64)
}

/// One field of all slots of a retrieval table.
#[derive(Clone, Copy)]
pub(crate) struct Plane {
    offset: usize,
    pub slot_count: usize,
    pub slot_bits: usize,
}

impl Plane {
    /// Has `free_slot_count` slots beyond `key_count`, and at least `RIBBON_WIDTH`.
    fn new(offset: usize, key_count: usize, free_slot_count: usize, slot_bits: usize) -> Self {
        let slot_count = key_count + free_slot_count.max(RIBBON_WIDTH);
        Self { offset, slot_count: slot_count.next_multiple_of(32), slot_bits }
    }

    pub fn get_range(&self) -> Range<usize> {
        self.offset..self.offset + self.slot_count * self.slot_bits / 8
    }
}

/// The layout that the shards of one address family share. Counts are per shard.
#[derive(Clone)]
pub struct FamilyLayout {
    pub family: Family,
    pub(crate) shard_count: usize,
    pub(crate) shard_size: usize,
    pub cell_count: usize,
    /// A member's rows in one table.
    pub row_capacity: usize,
    /// Further rows for each level, of which a member uses a secret part.
    pub(crate) spare_row_count: usize,
    pub root_vote_capacity: usize,
    pub(crate) spare_root_vote_count: usize,
    pub(crate) source_vote_capacity: usize,
    pub host_capacity: usize,
    pub max_expanded_prefixes: usize,
    /// The number of address bits between two levels.
    pub child_bits: usize,
    /// The table of a compact root, which follows its mask.
    pub(crate) root_words: Option<Plane>,
    pub(crate) presence: Plane,
    pub(crate) roles: Plane,
    pub(crate) tables: Vec<Vec<(RowField, Plane)>>,
    /// The indices of the /24s in scope. Their concatenation is divided among the shards.
    root_ranges: Vec<Range<u64>>,
    shard_hasher: Hasher,
    /// Assigns the prefixes to the buckets of the order in which they get rows.
    pub(crate) bucket_hasher: Hasher,
    pub(crate) epoch: u64,
    /// The indices of the sources that precede all buckets.
    pub(crate) priority_sources: HashSet<u64>,
    level_hashers: Vec<Hasher>,
}

impl FamilyLayout {
    fn new(family: Family, parameters: &LayoutParameters, key: &[u8; 32], epoch: u64) -> Self {
        let child_bits = if family == Family::Ipv4 { 4 } else { 8 };
        let shard_count = parameters.get_shard_count(family);
        let cell_count = parameters.count_root_cells(family) / shard_count;
        let row_capacity = parameters.get_row_capacity(family) / shard_count;
        let compact_capacity = parameters.compact_root_votes.filter(|_| family == Family::Ipv4);
        let max_vote_count =
            compact_capacity.map_or(cell_count / CELLS_PER_VOTE, |count| count / shard_count);
        let (root_vote_capacity, source_vote_capacity) = match family {
            Family::Ipv4 => (max_vote_count, max_vote_count),
            Family::Ipv6 => (max_vote_count.min(row_capacity), row_capacity * IPV6_SOURCES_PER_ROW),
        };
        let children = (RowField::Children, 1 << child_bits);
        let (attributes, fingerprint) =
            ((RowField::Attributes, 64), (RowField::FingerprintError, 8));
        let extension = (RowField::AttributeExtension, 8);
        let table_fields: &[&[_]] = match family {
            Family::Ipv4 => &[&[children, attributes, extension], &[children, fingerprint]],
            Family::Ipv6 => &[&[children, attributes, extension, fingerprint]],
        };
        // As many as the upload's limit of 8.5 MB allows. More shards have more witnesses to send.
        let add_slots = |share: usize| (row_capacity * share / 32).saturating_sub(RIBBON_WIDTH);
        let spare_row_count = match (family, shard_count) {
            (Family::Ipv4, ..=16) => add_slots(11),
            (Family::Ipv4, 32) => add_slots(9),
            (Family::Ipv4, _) => add_slots(7),
            (Family::Ipv6, _) => row_capacity / 16,
        } / SPARE_ROWS_PER_BLOCK
            * SPARE_ROWS_PER_BLOCK;
        let spare_root_vote_count = match compact_capacity {
            Some(_) => spare_row_count.min(root_vote_capacity / 2),
            None => DensityCheck::count_spare_votes(cell_count, root_vote_capacity),
        };
        let root_words = compact_capacity.map(|_| {
            let word_count = root_vote_capacity + spare_root_vote_count;
            Plane::new(count_mask_bits(cell_count) / 8, word_count, word_count / 16, 64)
        });
        let root_size = root_words.map_or(cell_count / 8, |plane| plane.get_range().end);
        let max_source_count =
            source_vote_capacity + root_words.map_or(0, |_| spare_root_vote_count);
        // Presence slots are one bit each, so spare slots are cheap and shorten every insertion.
        let presence = Plane::new(root_size, max_source_count, max_source_count / 4, 1);
        let levels_per_table = (family.get_levels().len() - 1) / table_fields.len();
        let max_row_count = row_capacity + levels_per_table * spare_row_count;
        // A member never uses all spare rows, and those of an IPv4 table are more than it needs free.
        let free_slot_count = if family == Family::Ipv4 { 0 } else { max_row_count / 16 };
        let mut shard_size = presence.get_range().end;
        let mut append_plane = |&(field, slot_bits): &(RowField, usize)| {
            let plane = Plane::new(shard_size, max_row_count, free_slot_count, slot_bits);
            shard_size = plane.get_range().end;
            (field, plane)
        };
        let create_table = |fields: &&[_]| fields.iter().map(&mut append_plane).collect();
        let tables = table_fields.iter().map(create_table).collect();
        let host_capacity = row_capacity * HOSTS_PER_ROW;
        let max_host_count = host_capacity + spare_row_count;
        let roles = Plane::new(shard_size, max_host_count, max_host_count / 16, 4);
        let create_hasher = |label: String| Hasher::new(key, epoch, &label);
        Self {
            family,
            shard_count,
            shard_size: roles.get_range().end,
            cell_count,
            row_capacity,
            spare_row_count,
            root_vote_capacity,
            spare_root_vote_count,
            source_vote_capacity,
            max_expanded_prefixes: parameters.max_expanded_prefixes / shard_count,
            child_bits,
            host_capacity,
            root_words,
            presence,
            roles,
            tables,
            root_ranges: parameters.list_root_ranges(family),
            // If a source changed its shard, a prober could average out the other sources' rows.
            shard_hasher: Hasher::new(key, 0, "shard"),
            bucket_hasher: Hasher::new(key, 0, "bucket"),
            epoch,
            priority_sources: HashSet::default(),
            level_hashers: (0..Level::ALL.len())
                .map(|level| create_hasher(format!("level {level}")))
                .collect(),
        }
    }

    /// Returns whether the root is a mask and a table of words, and not a bit for each cell.
    pub fn has_compact_root(&self) -> bool {
        self.root_words.is_some()
    }

    /// Returns the number of words of 64 cells in the root.
    pub fn count_root_words(&self) -> usize {
        self.cell_count / 64
    }

    pub fn get_root_level(&self) -> Level {
        self.family.get_levels()[0]
    }

    /// Returns the shard of the /24 at `offset` among those in scope.
    ///
    /// Each aligned run of `shard_count` prefixes has one cell in every shard, at a keyed rotation.
    #[inline(always)]
    pub(crate) fn get_shard_index(&self, offset: u64) -> usize {
        let rotation = self.shard_hasher.hash_value(offset >> self.shard_count.trailing_zeros());
        offset.wrapping_add(rotation) as usize & (self.shard_count - 1)
    }

    /// Returns the cell of the /24 `root_index`, which must be in scope.
    #[inline]
    pub(crate) fn get_root_cell(&self, root_index: u64) -> usize {
        let offset = self.find_root_offset(root_index).expect("root_index is in scope");
        (offset >> self.shard_count.trailing_zeros()) as usize
    }

    /// Returns the position of `root_index` among the /24s in scope.
    #[inline(always)]
    pub(crate) fn find_root_offset(&self, root_index: u64) -> Option<u64> {
        let mut offset = 0;
        for range in &self.root_ranges {
            if range.contains(&root_index) {
                return Some(offset + root_index - range.start);
            }
            offset += range.end - range.start;
        }
        None
    }

    /// Returns each range of /24s in scope, with the offset of its first among all of them.
    #[inline(always)]
    pub(crate) fn list_root_ranges(&self) -> impl Iterator<Item = (Range<u64>, u64)> {
        self.root_ranges.iter().scan(0, |offset, range| {
            Some((range.clone(), std::mem::replace(offset, *offset + range.end - range.start)))
        })
    }

    /// Returns the indices from the first /24 in scope to the last.
    pub(crate) fn get_root_span(&self) -> Range<u64> {
        self.root_ranges[0].start..self.root_ranges[self.root_ranges.len() - 1].end
    }

    /// Returns the [`Prefix::index`] of a root cell.
    pub fn get_root_index(&self, shard_index: usize, cell: usize) -> u64 {
        let rotation = self.shard_hasher.hash_value(cell as u64) as usize;
        let low_bits = shard_index.wrapping_sub(rotation) & (self.shard_count - 1);
        let mut offset = (cell * self.shard_count + low_bits) as u64;
        for range in &self.root_ranges {
            match offset.checked_sub(range.end - range.start) {
                Some(remainder) => offset = remainder,
                None => return range.start + offset,
            }
        }
        panic!("cell {cell} is not below cell_count = {}", self.cell_count)
    }

    /// Returns a hash that all members share. A table seed turns it into a key.
    #[inline(always)]
    pub fn hash_prefix(&self, prefix: Prefix) -> u64 {
        self.get_hasher(prefix.level).hash_value(prefix.index)
    }

    /// Returns the hasher of [`Self::hash_prefix`].
    #[inline(always)]
    pub(crate) fn get_hasher(&self, level: Level) -> Hasher {
        self.level_hashers[level as usize]
    }

    /// Returns the index in `tables` of the table that holds the rows of `level`.
    pub(crate) fn get_table_index(&self, level: Level) -> usize {
        usize::from(level == Level::V4Slash28)
    }

    pub(crate) fn get_plane(&self, level: Level, field: RowField) -> Plane {
        let table = self.tables[self.get_table_index(level)].iter().copied();
        let mut planes =
            table.chain([(RowField::Presence, self.presence), (RowField::Roles, self.roles)]);
        planes.find(|&(other, _)| other == field).expect("the level's rows have the field").1
    }
}

/// The layout of the activity shard, whose root cells are the probed TCP ports, the probed UDP ports
/// and the reflection ports.
#[derive(Clone)]
pub struct ActivityLayout {
    /// The number of ports of each protocol that have a cell.
    port_count: usize,
}

impl ActivityLayout {
    pub fn get_cell_count(&self) -> usize {
        self.count_probed_cells() + self.port_count.next_multiple_of(64)
    }

    fn count_probed_cells(&self) -> usize {
        2 * self.port_count
    }

    pub fn get_vote_capacity(&self) -> usize {
        self.count_probed_cells() / CELLS_PER_VOTE
    }

    pub(crate) fn count_spare_votes(&self) -> usize {
        DensityCheck::count_spare_votes(self.get_cell_count(), self.get_vote_capacity())
    }

    pub fn get_summary_range(&self) -> Range<usize> {
        let offset = self.get_cell_count() / 8;
        offset..offset + size_of::<SummaryWords>()
    }

    pub(crate) fn locate_port(&self, port: Port) -> Option<usize> {
        let number = usize::from(port.number);
        (number < self.port_count).then(|| port.protocol as usize * self.port_count + number)
    }

    pub(crate) fn locate_reflection_port(&self, number: u16) -> Option<usize> {
        let number = usize::from(number);
        (number < self.port_count).then(|| self.count_probed_cells() + number)
    }

    /// Returns the probed ports and the reflection ports of the ascending root `cells`.
    pub fn list_ports(&self, cells: &[usize]) -> (Vec<Port>, Vec<u16>) {
        let probed_cell_count = self.count_probed_cells();
        let (probed_cells, reflection_cells) =
            cells.split_at(cells.partition_point(|&cell| cell < probed_cell_count));
        let get_probed_port = |&cell: &usize| {
            let protocol = if cell < self.port_count { Protocol::Tcp } else { Protocol::Udp };
            Port { protocol, number: (cell % self.port_count) as u16 }
        };
        (
            probed_cells.iter().map(get_probed_port).collect(),
            reflection_cells.iter().map(|cell| (cell - probed_cell_count) as u16).collect(),
        )
    }
}
