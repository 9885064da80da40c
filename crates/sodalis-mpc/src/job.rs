//! A circuit together with the cells that it is applied to.

use std::ops::Range;

use crate::{Circuit, SecretBits};

/// The words that [`Job::read_input`] must produce. Cell `c` is bit `c % 64` of word `c / 64`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputRange {
    /// The circuit input, numbered in the order in which the builder added them.
    pub input_index: usize,
    /// Below [`crate::Backend::COMPONENT_COUNT`]. For party `i`, 0 is component `i` and 1 is `i + 1`.
    pub component_index: usize,
    pub first_word: usize,
}

/// One circuit, applied to each of `cell_count` cells.
#[derive(Clone, Copy)]
pub struct Job<'a> {
    pub circuit: &'a Circuit,
    pub cell_count: usize,
    /// Overwrites the whole slice with input words. It is called once for each chunk, input and
    /// component, so an input never has to be in memory at once.
    ///
    /// Bits past `cell_count` do not affect the outputs, but both holders of a component must
    /// produce the same ones.
    pub read_input: &'a (dyn Fn(InputRange, &mut [u64]) + Sync),
}

/// The number of AND gates and live wires, times cells, that a chunk aims for.
const CHUNK_BIT_COUNT: usize = 1 << 20;

/// Narrower chunks would spend their time in instruction dispatch and in `read_input` calls.
const MIN_CHUNK_WORD_COUNT: usize = 128;

impl Job<'_> {
    /// Splits the job's words into chunks of nearly equal size, which are evaluated independently.
    pub(crate) fn split_chunks(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let word_count = self.cell_count.div_ceil(64);
        let bits_per_cell = self.circuit.count_gates().max(self.circuit.count_registers()).max(1);
        let max_length = (CHUNK_BIT_COUNT / 64 / bits_per_cell).max(MIN_CHUNK_WORD_COUNT);
        let chunk_count = word_count.div_ceil(max_length).max(1);
        // Whole cache lines keep registers aligned, and chunks at AES block boundaries.
        let length = word_count.div_ceil(chunk_count).next_multiple_of(8).max(8);
        (0..word_count).step_by(length).map(move |start| start..word_count.min(start + length))
    }

    pub(crate) fn allocate_outputs(&self, component_count: usize) -> Vec<SecretBits> {
        let allocate_output = |_| SecretBits::new_zeroed(component_count, self.cell_count);
        (0..self.circuit.count_outputs()).map(allocate_output).collect()
    }
}
