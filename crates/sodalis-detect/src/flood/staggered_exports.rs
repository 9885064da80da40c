//! Recognizing that most senders of a new flood have not been exported yet.
//!
//! A router may walk through its cache over a whole export interval. The first records of a flood then all begin with
//! it, and end one after the other.

use super::buckets::Span;
use super::row::{ASSUMED_DURATION_MILLIS, FloodRow};
use crate::address::AddressFamily;
use crate::settings::Rules;

/// The fewest sources that show such a walk.
const MIN_SOURCE_COUNT: usize = 4;
/// On average, their first records end this part of their common span before its end. A steady walk gives a half.
const MIN_END_GAP: f32 = 1.0 / 4.0;
/// That gap is at least this many times the one at the start, because sampling shortens a record equally at both ends.
const MIN_GAP_RATIO: f32 = 3.0;

/// For each source of some rows, the age and the time of those that arrived first.
#[derive(Default)]
pub struct FirstExports {
    exports: Vec<(u8, Span)>,
    last_source: Option<u64>,
}

impl FirstExports {
    /// The rows of one source must be adjacent.
    pub fn add_row<F: AddressFamily>(&mut self, row: &FloodRow<F>) {
        let is_new_source = self.last_source.replace(row.get_source()) != Some(row.get_source());
        match self.exports.last_mut().filter(|_| !is_new_source) {
            None => self.exports.push((row.age, row.get_span())),
            Some((age, span)) if row.age == *age => *span = span.extend_to(row.get_span()),
            Some(export) if row.age > export.0 => *export = (row.age, row.get_span()),
            Some(_) => {}
        }
    }

    pub fn count_sources(&self) -> u32 {
        self.exports.len() as u32
    }

    /// Returns the sources that a whole export interval will show, if such a walk has added any in the open epoch.
    pub fn estimate_final_count(&self, rules: &Rules) -> Option<f32> {
        let spans = self.exports.iter().map(|export| export.1);
        let whole = spans.clone().reduce(Span::extend_to)?;
        let (count, length) = (self.exports.len() as f32, (whole.oldest - whole.newest) as f32);
        let end_gaps: f32 = spans.clone().map(|it| (it.newest - whole.newest) as f32).sum();
        let start_gaps: f32 = spans.map(|it| (whole.oldest - it.oldest) as f32).sum();
        let interval = ASSUMED_DURATION_MILLIS as f32 * rules.ticks_per_milli;
        let is_walk = self.exports.len() >= MIN_SOURCE_COUNT
            && self.exports.iter().any(|export| export.0 == 0)
            && end_gaps >= (MIN_END_GAP * length * count).max(MIN_GAP_RATIO * start_gaps);
        (is_walk && length < interval).then(|| count * interval / length)
    }
}
