//! Reads from a shard at public positions. Every read is linear over GF(2), so reading from the
//! components of a shard yields the components of what the shard itself yields.

use std::ops::Range;

use crate::keystream::{BLOCK_SIZE, Keystream};
use crate::layout::{ATTRIBUTE_SIZE, FamilyLayout, TableLayout};
use crate::ribbon::{Equation, RIBBON_WIDTH};
use crate::{Family, Level, Prefix, SecretBuffer};

/// A separate call of the cipher takes about as long as expanding this many more bytes.
const BYTES_PER_CIPHER_CALL: usize = 256;

/// A shard, or one component of it. A seed is expanded only where it is read.
pub struct ShardReader<'a>(Contents<'a>);

enum Contents<'a> {
    Explicit(&'a [u8]),
    Seed(Keystream),
}

impl<'a> ShardReader<'a> {
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        Self(Contents::Explicit(bytes))
    }

    pub(crate) fn from_seed(seed: &[u8]) -> Self {
        Self(Contents::Seed(Keystream::new(seed)))
    }

    /// Overwrites `output` with the bytes from `offset` on.
    pub fn read_bytes(&self, offset: usize, output: &mut [u8]) {
        match &self.0 {
            Contents::Explicit(bytes) => output.copy_from_slice(&bytes[offset..][..output.len()]),
            Contents::Seed(keystream) => {
                output.fill(0);
                keystream.xor_into(offset, output);
            }
        }
    }

    /// Returns the root, of which only the bits `cells` need be valid. `scratch` has its length.
    pub fn view_cells<'b>(&'b self, cells: &[usize], scratch: &'b mut [u8]) -> &'b [u8] {
        match &self.0 {
            Contents::Seed(keystream) if cells.len() * BYTES_PER_CIPHER_CALL < scratch.len() => {
                for &cell in cells {
                    let offset = cell / 8 / BLOCK_SIZE * BLOCK_SIZE;
                    let block = &mut scratch[offset..][..BLOCK_SIZE];
                    block.fill(0);
                    keystream.xor_into(offset, block);
                }
                scratch
            }
            _ => self.view_bytes(0..scratch.len(), scratch),
        }
    }

    /// Returns the bytes in `range`, using `scratch` only if they have to be expanded.
    fn view_bytes<'b>(&'b self, range: Range<usize>, scratch: &'b mut [u8]) -> &'b [u8] {
        if let Contents::Explicit(bytes) = self.0 {
            return &bytes[range];
        }
        let output = &mut scratch[..range.len()];
        self.read_bytes(range.start, output);
        output
    }
}

/// The size of the unit in which the slots of several tables are XORed at once.
const LANE_SIZE: usize = 64;
/// The number of slots that are interleaved at a time.
const BATCH_SLOT_COUNT: usize = 4 * RIBBON_WIDTH;

/// What a [`Lookup`] reads for each prefix.
#[derive(Clone, Copy)]
pub enum RowField {
    /// One bit: whether its row is stored.
    Presence,
    /// One bit for each child.
    Children,
    /// One word of [`crate::Attributes`].
    Attributes,
}

/// A look-up of some prefixes of one level.
pub struct Lookup<'a> {
    layout: &'a FamilyLayout,
    table: &'a TableLayout,
    keys: Vec<u64>,
}

impl<'a> Lookup<'a> {
    /// `indices` are the values of [`Prefix::index`].
    pub fn new(layout: &'a FamilyLayout, level: Level, indices: &[u64]) -> Self {
        let keys = indices.iter().map(|&index| layout.hash_prefix(Prefix { level, index }));
        Self { layout, table: &layout.tables[layout.get_table_index(level)], keys: keys.collect() }
    }

    /// Returns the number of bits that [`Self::read_field`] writes to each output.
    pub fn count_bits(&self, field: RowField) -> usize {
        self.keys.len()
            * match field {
                RowField::Presence => 1,
                RowField::Children => 1 << self.layout.child_bits,
                RowField::Attributes => 8 * ATTRIBUTE_SIZE,
            }
    }

    /// Writes `field` of the prefixes, in order, to one output for each reader. The value of a prefix
    /// that was not stored is arbitrary.
    ///
    /// It is inlined, so that it uses the vector instructions that the caller enables.
    #[inline(always)]
    pub fn read_field(
        &self,
        field: RowField,
        readers: &[&ShardReader],
        outputs: &mut [&mut [u64]],
    ) {
        match (field, self.layout.family) {
            (RowField::Presence, _) => self.read_presence(readers, outputs),
            (RowField::Children, Family::Ipv4) => self.read_row_bytes::<2>(0, readers, outputs),
            (RowField::Children, Family::Ipv6) => self.read_row_bytes::<32>(0, readers, outputs),
            (RowField::Attributes, _) => {
                self.read_row_bytes::<ATTRIBUTE_SIZE>(
                    self.layout.get_children_size(),
                    readers,
                    outputs,
                );
            }
        }
    }

    #[inline(always)]
    fn read_presence(&self, readers: &[&ShardReader], outputs: &mut [&mut [u64]]) {
        let table = &self.layout.presence;
        let equations: Vec<_> = self.list_equations(table).map(Equation::align_to_words).collect();
        let mut buffer = SecretBuffer::<u64>::new_zeroed(table.slot_count / 64 + 1);
        let (slots, range) = (&mut *buffer, table.get_range());
        for (reader, output) in readers.iter().zip(outputs) {
            reader.read_bytes(range.start, &mut bytemuck::cast_slice_mut(slots)[..range.len()]);
            for (word, equations) in output.iter_mut().zip(equations.chunks(64)) {
                let mut bits = 0;
                for equation in equations.iter().rev() {
                    bits = bits << 1 | u64::from(equation.read_bit(slots));
                }
                *word = bits;
            }
        }
    }

    fn list_equations(&self, table: &TableLayout) -> impl Iterator<Item = Equation> {
        self.keys.iter().map(|&key| Equation::new(key, table.slot_count))
    }

    /// Reads `SIZE` bytes of each row. The fields of `LANE_SIZE / SIZE` tables are interleaved
    /// first, so that one pass over an equation reads them all.
    #[inline(always)]
    fn read_row_bytes<const SIZE: usize>(
        &self,
        field_offset: usize,
        readers: &[&ShardReader],
        outputs: &mut [&mut [u64]],
    ) {
        let (slot_count, slot_size) = (self.table.slot_count, self.table.slot_bits / 8);
        let mut equations: Vec<_> = self.list_equations(self.table).zip(0usize..).collect();
        equations.sort_unstable_by_key(|(equation, _)| equation.start);
        let mut lane_buffer = SecretBuffer::<[u64; LANE_SIZE / 8]>::new_zeroed(slot_count);
        let lanes = &mut *lane_buffer;
        let mut scratch = SecretBuffer::new_zeroed(BATCH_SLOT_COUNT * slot_size);
        let group_size = LANE_SIZE / SIZE;
        for (readers, outputs) in readers.chunks(group_size).zip(outputs.chunks_mut(group_size)) {
            let mut interleaved_end = 0;
            for (position, &(equation, index)) in equations.iter().enumerate() {
                if equation.start + RIBBON_WIDTH > interleaved_end {
                    // Covers as many equations as fit in a batch, and skips the unread slots.
                    let start = equation.start.max(interleaved_end);
                    let ends =
                        equations[position..].iter().map(|(next, _)| next.start + RIBBON_WIDTH);
                    interleaved_end = ends
                        .take_while(|&end| end <= start + BATCH_SLOT_COUNT)
                        .fold(start, usize::max);
                    let [first_byte, end_byte] =
                        [start, interleaved_end].map(|slot| self.table.offset + slot * slot_size);
                    for (reader_index, reader) in readers.iter().enumerate() {
                        let slots = reader.view_bytes(first_byte..end_byte, &mut scratch);
                        for (lane, slot) in
                            lanes[start..].iter_mut().zip(slots.chunks_exact(slot_size))
                        {
                            bytemuck::bytes_of_mut(lane)[reader_index * SIZE..][..SIZE]
                                .copy_from_slice(&slot[field_offset..][..SIZE]);
                        }
                    }
                }
                let sum = equation.read_words(lanes);
                let (fields, _) = bytemuck::bytes_of(&sum).as_chunks::<SIZE>();
                for (output, field) in outputs.iter_mut().zip(fields) {
                    bytemuck::cast_slice_mut::<u64, u8>(output)[index * SIZE..][..SIZE]
                        .copy_from_slice(field);
                }
            }
        }
    }
}
