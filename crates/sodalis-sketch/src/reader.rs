//! Reads from a shard at public positions. Every read is linear over GF(2), so reading from the
//! components of a shard yields the components of what the shard itself yields.

use std::ops::Range;

use crate::keystream::{BLOCK_SIZE, Keystream, xor_bytes};

/// A separate call of the cipher takes about as long as expanding this many more bytes.
const BYTES_PER_CIPHER_CALL: usize = 256;

/// A shard, or the XOR of some of its components. A seed is expanded only where it is read.
pub struct ShardReader<'a> {
    first: Contents<'a>,
    /// The components that each read XORs into `first`.
    folded: Vec<Contents<'a>>,
}

enum Contents<'a> {
    Explicit(&'a [u8]),
    Seed(Keystream),
}

impl<'a> ShardReader<'a> {
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        Self { first: Contents::Explicit(bytes), folded: Vec::new() }
    }

    pub(crate) fn from_keystream(keystream: Keystream) -> Self {
        Self { first: Contents::Seed(keystream), folded: Vec::new() }
    }

    /// Returns a reader of the XOR of `self` and `other`.
    pub(crate) fn fold_component(mut self, other: Self) -> Self {
        self.folded.push(other.first);
        self.folded.extend(other.folded);
        self
    }

    /// Overwrites `output` with the bytes from `offset` on.
    pub fn read_bytes(&self, offset: usize, output: &mut [u8]) {
        match &self.first {
            Contents::Explicit(bytes) => output.copy_from_slice(&bytes[offset..][..output.len()]),
            Contents::Seed(keystream) => keystream.write_bytes(offset, output),
        }
        for contents in &self.folded {
            match contents {
                Contents::Explicit(bytes) => xor_bytes(output, &bytes[offset..]),
                Contents::Seed(keystream) => keystream.xor_into(offset, output),
            }
        }
    }

    /// Returns the root, of which only the bits `cells` need be valid. `scratch` has its length.
    pub fn view_cells<'b>(&'b self, cells: &[usize], scratch: &'b mut [u8]) -> &'b [u8] {
        let offsets = cells.iter().map(|cell| cell / 8 / BLOCK_SIZE * BLOCK_SIZE);
        self.view_windows(0..scratch.len(), offsets, BLOCK_SIZE, scratch)
    }

    /// Returns the bytes in `range`, of which only `window_size` from each of `offsets` need be valid.
    /// It uses `scratch` only if they have to be expanded.
    pub(crate) fn view_windows<'b>(
        &'b self,
        range: Range<usize>,
        offsets: impl ExactSizeIterator<Item = usize>,
        window_size: usize,
        scratch: &'b mut [u8],
    ) -> &'b [u8] {
        if let Contents::Explicit(bytes) = self.first
            && self.folded.is_empty()
        {
            return &bytes[range];
        }
        let output = &mut scratch[..range.len()];
        if offsets.len() * (window_size + BYTES_PER_CIPHER_CALL) < range.len() {
            for offset in offsets {
                self.read_bytes(range.start + offset, &mut output[offset..][..window_size]);
            }
        } else {
            self.read_bytes(range.start, output);
        }
        output
    }
}
