//! Selects the prefixes that get a row when a member has more prefixes than rows.
//!
//! A host is released only if `min_reporters` members keep its rows in the same epoch. Members count
//! different weights for a prefix, so only the heaviest prefixes are selected by weight. The others
//! are selected in an order that all members share: a ring of buckets, whose start moves with the
//! epoch. Sources that were new in the latest result precede the ring, unless they have too many rows.
//! `journal/row-selection.md` has the alternatives, and what the order shows a prober.

use super::limit::{Limit, Resource};
use super::rank::{CLASS_COUNT, Histogram, Rank};
use crate::hash::Hasher;
use crate::{FamilyLayout, Level, Prefix};

pub(super) const BUCKET_COUNT: usize = 256;
/// The low bits of a position, which order the prefixes of one bucket.
const TIE_BITS: u32 = 24;
/// 2^64 divided by the golden ratio. Its multiples cover a ring evenly, whatever their number.
const GOLDEN_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// One in this many rows is assigned by weight. The other rows then cover the most /24s that a member
/// can vote for within 34 epochs.
const ROWS_PER_HEAVY_ROW: usize = 8;
/// A small table still assigns this many of its rows by weight.
const MIN_HEAVY_ROW_COUNT: usize = 256;

/// The order of one epoch. A prefix's *position* is the distance of its bucket from the first one,
/// followed by [`TIE_BITS`] that only the member knows.
#[derive(Clone, Copy)]
pub(super) struct SharedOrder<'a> {
    layout: &'a FamilyLayout,
    tie_hasher: Hasher,
    first_bucket: u8,
    /// Whether the new sources precede the ring.
    pub has_priority: bool,
}

impl<'a> SharedOrder<'a> {
    pub fn new(layout: &'a FamilyLayout, tie_hasher: Hasher, epoch: u64) -> Self {
        Self { layout, tie_hasher, first_bucket: get_first_bucket(epoch), has_priority: true }
    }

    #[inline(always)]
    pub fn get_position(self, prefix_index: u64) -> u32 {
        if self.has_priority && self.layout.priority_sources.contains(&prefix_index) {
            return 0;
        }
        let bucket = self.layout.bucket_hasher.hash_value(prefix_index) as u8;
        // A rank uses the highest bits of this hash, so a cut by rank does not bias the positions.
        let tie = self.tie_hasher.hash_value(prefix_index) as u32 % (1 << TIE_BITS);
        u32::from(bucket.wrapping_sub(self.first_bucket)) << TIE_BITS | tie
    }
}

pub(super) fn get_first_bucket(epoch: u64) -> u8 {
    (epoch.wrapping_mul(GOLDEN_STEP) >> 56) as u8
}

/// Returns how many of a level's `capacity` rows may precede the ring: a quarter to a half of them.
///
/// The limit is secret and fresh, so a prober cannot tell from it whether the member has one
/// particular prefix among those of the new sources.
pub(super) fn draw_priority_limit(limit: Limit, capacity: usize) -> usize {
    let fraction = Limit { resource: Resource::PriorityRows, ..limit }.draw_fresh_fraction();
    (capacity as f64 * (1.0 + fraction) / 4.0) as usize
}

/// Returns the fraction of the ring that precedes `position`.
pub(super) fn get_ring_fraction(position: u32) -> f64 {
    f64::from(position) / f64::from(u32::MAX)
}

/// The prefixes that the row capacities of the levels so far have selected.
#[derive(Clone, Copy)]
pub(super) struct RowSelection {
    /// The prefixes of this many weight classes are selected at any position.
    pub heavy_class_count: usize,
    pub max_position: u32,
    /// A prefix has the position of its ancestor at this level, so that both are selected together.
    pub position_level: Level,
}

impl RowSelection {
    /// Returns a selection of all candidates of `limit.level`, which states the classes that count as
    /// heavy among `capacity` rows. `max_rank` is the cut that the votes in `histogram` have passed.
    pub fn new(limit: Limit, histogram: &Histogram, capacity: usize, max_rank: Rank) -> Self {
        let heavy_capacity = (capacity / ROWS_PER_HEAVY_ROW).max(MIN_HEAVY_ROW_COUNT.min(capacity));
        let heavy_limit = Limit { resource: Resource::HeavyRows, ..limit };
        let cut = heavy_limit.find_cut(histogram, heavy_capacity, max_rank);
        let heavy_class_count =
            if cut.max_rank == Rank::MAX { CLASS_COUNT } else { cut.max_rank.get_class() };
        match limit.selection {
            Some(parents) => Self {
                heavy_class_count: heavy_class_count.min(parents.heavy_class_count),
                ..parents
            },
            None => {
                let mut levels =
                    std::iter::successors(Some(limit.level), |level| level.get_parent());
                let position_level = levels.find(|level| level.is_source()).unwrap_or(limit.level);
                Self { heavy_class_count, max_position: u32::MAX, position_level }
            }
        }
    }

    pub fn is_heavy(self, class: usize) -> bool {
        class < self.heavy_class_count
    }

    pub fn get_position(self, order: SharedOrder, prefix: Prefix) -> u32 {
        order.get_position(prefix.get_ancestor(self.position_level).index)
    }
}
