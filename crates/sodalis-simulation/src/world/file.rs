//! A file whose unsynced writes a power loss drops, keeps or tears, sector by sector.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use rand::Rng;

const PAGE_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;

/// Sparse contents. Pages are shared, so that a copy of a disk is cheap.
#[derive(Clone, Default)]
struct Image {
    length: usize,
    pages: BTreeMap<usize, Arc<[u8; PAGE_BYTES]>>,
}

impl Image {
    fn get_page_mut(&mut self, index: usize) -> &mut [u8; PAGE_BYTES] {
        Arc::make_mut(self.pages.entry(index).or_insert_with(|| Arc::new([0; PAGE_BYTES])))
    }

    fn get_page(&self, index: usize) -> &[u8; PAGE_BYTES] {
        self.pages.get(&index).map_or(&[0; PAGE_BYTES], |page| page)
    }

    fn set_length(&mut self, length: usize) {
        self.pages.split_off(&length.div_ceil(PAGE_BYTES));
        if let Some(page) = self.pages.get_mut(&(length / PAGE_BYTES)) {
            Arc::make_mut(page)[length % PAGE_BYTES..].fill(0);
        }
        self.length = length;
    }
}

#[derive(Clone, Default)]
pub struct File {
    current: Image,
    durable: Image,
    dirty_pages: BTreeSet<usize>,
}

impl File {
    pub fn get_length(&self) -> usize {
        self.current.length
    }

    pub fn get_synced_length(&self) -> usize {
        self.durable.length
    }

    pub fn set_length(&mut self, length: usize) {
        let removed_pages = self.current.pages.range(length / PAGE_BYTES..);
        self.dirty_pages.extend(removed_pages.map(|(index, _)| index));
        self.current.set_length(length);
    }

    pub fn read_at(&self, mut offset: usize, mut output: &mut [u8]) -> io::Result<()> {
        if offset + output.len() > self.current.length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        while !output.is_empty() {
            let source = &self.current.get_page(offset / PAGE_BYTES)[offset % PAGE_BYTES..];
            let (chunk, rest) = output.split_at_mut(source.len().min(output.len()));
            chunk.copy_from_slice(&source[..chunk.len()]);
            (offset, output) = (offset + chunk.len(), rest);
        }
        Ok(())
    }

    pub fn write_at(&mut self, mut offset: usize, mut input: &[u8]) {
        self.current.length = self.current.length.max(offset + input.len());
        while !input.is_empty() {
            self.dirty_pages.insert(offset / PAGE_BYTES);
            let target = &mut self.current.get_page_mut(offset / PAGE_BYTES)[offset % PAGE_BYTES..];
            let (chunk, rest) = input.split_at(target.len().min(input.len()));
            target[..chunk.len()].copy_from_slice(chunk);
            (offset, input) = (offset + chunk.len(), rest);
        }
    }

    pub fn sync_contents(&mut self) {
        for index in std::mem::take(&mut self.dirty_pages) {
            match self.current.pages.get(&index) {
                Some(page) => self.durable.pages.insert(index, page.clone()),
                None => self.durable.pages.remove(&index),
            };
        }
        self.durable.length = self.current.length;
    }

    /// Keeps each unsynced sector, and the unsynced length, with `survival_probability`.
    pub fn lose_power(&mut self, survival_probability: f64, random: &mut impl Rng) {
        for index in std::mem::take(&mut self.dirty_pages) {
            let old_sectors = self.durable.get_page_mut(index).chunks_mut(SECTOR_BYTES);
            for (old, new) in old_sectors.zip(self.current.get_page(index).chunks(SECTOR_BYTES)) {
                if random.random_bool(survival_probability) {
                    old.copy_from_slice(new);
                }
            }
        }
        let survivor =
            if random.random_bool(survival_probability) { &self.current } else { &self.durable };
        self.durable.set_length(survivor.length);
        self.current = self.durable.clone();
    }

    /// Durably inverts one byte in each of a few written pages.
    pub fn corrupt_contents(&mut self, random: &mut impl Rng) {
        let indexes: Vec<usize> = self.current.pages.keys().copied().collect();
        for _ in 0..indexes.len().min(random.random_range(1..8)) {
            let offset = indexes[random.random_range(0..indexes.len())] * PAGE_BYTES;
            let offset = offset + random.random_range(0..256.min(self.current.length - offset));
            let mut byte = [0];
            self.read_at(offset, &mut byte).expect("the offset is inside the file");
            self.write_at(offset, &[!byte[0]]);
        }
        self.sync_contents();
    }
}
