//! What the noise floors need to know about the records that a full table has dropped.
//!
//! The table drops light hosts, so the remaining ones are the luckiest of a spoofed range.

use std::mem;

use crate::settings::Rules;

/// The IPv4 blocks of one table differ modulo this. IPv6 blocks may share a counter, which overstates noise.
pub const BLOCK_COUNTER_COUNT: usize = 1024;

/// The dropped samples from one block to surging destinations.
#[derive(Clone, Copy, Default)]
pub struct DroppedSamples {
    pub block: f32,
    /// Those of each source of the range from which they came, which may be a small part of the block.
    pub source: f32,
}

/// The samples of one block that one shrink has dropped.
#[derive(Clone, Copy, Default)]
pub struct BlockDrop {
    samples: f32,
    /// The pairs of samples from one source and different rows.
    pair_count: f32,
}

impl BlockDrop {
    /// Adds a row with `samples`, whose source has already lost `source_samples`.
    #[inline(always)]
    pub fn add_row(&mut self, samples: f32, source_samples: f32) {
        self.pair_count += samples * source_samples.min(self.samples);
        self.samples += samples;
    }
}

/// Each drop counts for one to two flood windows, so for at least as long as its records would have.
#[derive(Default)]
pub struct DroppedRecords {
    /// The current generation and the previous one. Each is empty, or has an element for each block counter.
    generations: [Vec<DroppedSamples>; 2],
    /// The epochs since the current generation was empty.
    age: u32,
}

impl DroppedRecords {
    pub fn add_drops(&mut self, drops: &[BlockDrop; BLOCK_COUNTER_COUNT]) {
        for (index, drop) in drops.iter().enumerate().filter(|(_, it)| it.samples > 0.0) {
            self.generations[0].resize(BLOCK_COUNTER_COUNT, DroppedSamples::default());
            let total = &mut self.generations[0][index];
            total.block += drop.samples;
            // Each sample of a uniform range shares its source with the mean number of others.
            total.source += 2.0 * drop.pair_count / drop.samples;
        }
    }

    pub fn get_samples(&self, block: u64) -> DroppedSamples {
        let index = block as usize % BLOCK_COUNTER_COUNT;
        let parts = self.generations.iter().filter_map(|generation| generation.get(index));
        parts.fold(DroppedSamples::default(), |sum, part| DroppedSamples {
            block: sum.block + part.block,
            source: sum.source + part.source,
        })
    }

    pub fn open_epoch(&mut self, rules: &Rules) {
        self.age += 1;
        if self.age >= rules.flood_window_epochs {
            let [current, previous] = &mut self.generations;
            (*previous, self.age) = (mem::take(current), 0);
        }
        if rules.flood_window_epochs <= 1 {
            self.generations = Default::default();
        }
    }
}
