//! Limiting the rows of the records that need a baseline, which can be most of a feed.
//!
//! After an epoch above a secret limit, each source gets rows in one epoch of [`ROTATION_EPOCHS`],
//! which is enough to learn its usual count. A limit within the epoch would show a prober the time at
//! which it is reached, and so the member's record rate, whether it is secret or not.

use crate::scan::noise::SOURCES_PER_BLOCK;
use crate::secret::{NoiseKey, SecretLimit};

/// A prime, so that the period of no sender aligns with it.
pub const ROTATION_EPOCHS: u64 = 13;

#[derive(Clone, Copy)]
pub struct Rotation {
    /// The leading records of the epoch that get a row from any source: none, or nearly all rows.
    limit: usize,
    record_count: usize,
    phase: u64,
}

impl Rotation {
    pub fn new(max_row_count: usize) -> Self {
        // The first epoch of a heavy feed then needs no shrink.
        Self { limit: max_row_count / 4 * 3, record_count: 0, phase: 0 }
    }

    /// Returns the next epoch's rotation. It is inactive if `is_warming_up`, because the first usual
    /// counts need rows from every source.
    pub fn create_next(&self, max_row_count: usize, key: &NoiseKey, is_warming_up: bool) -> Self {
        let max_count =
            key.draw_limit(SecretLimit::BaselineRecords, max_row_count / 8..max_row_count / 2);
        let is_active = self.record_count > max_count && !is_warming_up;
        let limit = if is_active { 0 } else { Self::new(max_row_count).limit };
        Self { limit, record_count: 0, phase: (self.phase + 1) % ROTATION_EPOCHS }
    }

    /// Counts a record of `source`, and returns whether it gets a row.
    #[inline(always)]
    pub fn admit_record(&mut self, source: u64) -> bool {
        self.record_count += 1;
        !self.is_active() || self.is_selected(source)
    }

    /// Returns whether the sources that are not selected may lack rows.
    #[inline(always)]
    pub fn is_active(&self) -> bool {
        self.record_count > self.limit
    }

    /// Selects whole blocks, because a noise floor follows from a source's neighbours.
    #[inline(always)]
    pub fn is_selected(&self, source: u64) -> bool {
        let block = source / SOURCES_PER_BLOCK as u64;
        ((block.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * ROTATION_EPOCHS) >> 32 == self.phase
    }
}
