//! Reads from a shard at public positions. Every read is linear over GF(2), so reading from the
//! components of a shard yields the components of what the shard itself yields.

use std::ops::Range;

use crate::keystream::{BLOCK_SIZE, Keystream};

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

    pub(crate) fn from_keystream(keystream: Keystream) -> Self {
        Self(Contents::Seed(keystream))
    }

    /// Overwrites `output` with the bytes from `offset` on.
    pub fn read_bytes(&self, offset: usize, output: &mut [u8]) {
        match &self.0 {
            Contents::Explicit(bytes) => output.copy_from_slice(&bytes[offset..][..output.len()]),
            Contents::Seed(keystream) => keystream.write_bytes(offset, output),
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
        if let Contents::Explicit(bytes) = self.0 {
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
