//! A list of hosts in chunks. A vector that doubles would take up to three times their size.

use std::mem;

use crate::address::AddressFamily;

const CHUNK_LENGTH: usize = 1 << 13;

#[derive(Default)]
pub struct EarlyHosts<F: AddressFamily> {
    full_chunks: Vec<Vec<F::Host>>,
    last_chunk: Vec<F::Host>,
}

impl<F: AddressFamily> EarlyHosts<F> {
    #[inline]
    pub fn add_host(&mut self, host: F::Host) {
        if self.last_chunk.len() == CHUNK_LENGTH {
            self.full_chunks
                .push(mem::replace(&mut self.last_chunk, Vec::with_capacity(CHUNK_LENGTH)));
        }
        self.last_chunk.push(host);
    }

    pub fn count_hosts(&self) -> usize {
        self.full_chunks.len() * CHUNK_LENGTH + self.last_chunk.len()
    }

    pub fn list_hosts(&self) -> impl Iterator<Item = &F::Host> {
        self.full_chunks.iter().flatten().chain(&self.last_chunk)
    }
}
