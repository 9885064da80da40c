//! An estimate of consortium time, and how wrong it may be.

use serde::{Deserialize, Serialize};

/// A member whose time can be off by more, or has been corrected by more, is partial.
pub const MAX_TIME_ERROR_MILLIS: u64 = 100;
/// Replaces that limit for a wall clock that lies within the bounds, and so is a second source of
/// the same time. An error then needs both a wrong wall clock and a delay of that size.
pub(super) const MAX_WALL_ERROR_MILLIS: u64 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClockAccuracy {
    /// Nothing confirms the time yet, so nothing may be derived from it.
    Unsynchronized,
    /// Records near a close may count in the wrong epoch.
    Uncertain,
    Accurate,
}

impl ClockAccuracy {
    /// Rates `unix_millis` as an estimate of a time within `millis_range`.
    pub(super) fn from_bounds(
        unix_millis: u64,
        millis_range: [u64; 2],
        is_wall_clock: bool,
    ) -> Self {
        let max_error = if is_wall_clock { MAX_WALL_ERROR_MILLIS } else { MAX_TIME_ERROR_MILLIS };
        match millis_range.iter().all(|bound| bound.abs_diff(unix_millis) <= max_error) {
            true => Self::Accurate,
            false => Self::Uncertain,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockReading {
    pub unix_millis: u64,
    pub accuracy: ClockAccuracy,
    /// Whether `unix_millis` may lack a suspension of the machine. No collector gets such a time.
    #[serde(skip)]
    pub is_stale: bool,
}

impl ClockReading {
    /// Returns a reading that is stale, and at best uncertain, if `suspended_millis` exceeds
    /// [`MAX_TIME_ERROR_MILLIS`].
    pub fn new(unix_millis: u64, accuracy: ClockAccuracy, suspended_millis: u64) -> Self {
        let is_stale = suspended_millis > MAX_TIME_ERROR_MILLIS;
        let accuracy = if is_stale { accuracy.min(ClockAccuracy::Uncertain) } else { accuracy };
        Self { unix_millis, accuracy, is_stale }
    }
}

impl From<u64> for ClockReading {
    fn from(unix_millis: u64) -> Self {
        Self::new(unix_millis, ClockAccuracy::Accurate, 0)
    }
}
