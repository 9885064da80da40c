//! Telling a monitor from a scanner, if the host has more targets than its attempts can hold.

use serde::{Deserialize, Serialize};

use super::attempt::{RecordTimes, TrailingWindow};

const SAMPLE_SIZE: usize = 32;
/// Fewer new targets in the sample may be those that replaced an expired one.
const MIN_NEW_TARGET_COUNT: usize = 3;

/// The targets of one host and kind that have the lowest secret hashes, in ascending order. Unlike
/// the latest targets, they stay the same from one round of a monitor to the next.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct TargetSample(Vec<(u32, RecordTimes)>);

impl TargetSample {
    pub const BYTE_COUNT: usize = SAMPLE_SIZE * size_of::<(u32, RecordTimes)>();

    pub fn add_records(&mut self, hash: u32, times: RecordTimes, epoch_count: u32) {
        match self.0.binary_search_by_key(&hash, |target| target.0) {
            Ok(index) => self.0[index].1.add_record(times.latest, epoch_count),
            Err(SAMPLE_SIZE) => {}
            Err(index) => {
                self.0.truncate(SAMPLE_SIZE - 1);
                self.0.insert(index, (hash, times));
            }
        }
    }

    /// Adds a record of a closed epoch, if its target is in the sample.
    pub fn add_late_record(&mut self, hash: u32, time: u32, epoch_count: u32) {
        if let Ok(index) = self.0.binary_search_by_key(&hash, |target| target.0) {
            self.0[index].1.add_late_record(time, epoch_count);
        }
    }

    pub fn skip_epochs(&mut self, time: u32, epoch_count: u32) {
        self.0.iter_mut().for_each(|(_, times)| times.skip_epochs(time, epoch_count));
    }

    /// Returns whether targets remain.
    pub fn expire_targets(&mut self, window: TrailingWindow) -> bool {
        self.0.retain(|(_, times)| times.is_unexpired(window));
        !self.0.is_empty()
    }

    /// Returns whether the host repeats its targets, and about fewer than `count` are not in use.
    pub fn has_fewer_new_targets(&self, count: usize, window: TrailingWindow) -> bool {
        let new_count = self.0.iter().filter(|(_, times)| !times.is_in_use(window)).count();
        let max_hash = self.0.get(SAMPLE_SIZE - 1).map_or(u32::MAX, |target| target.0);
        let sampled_fraction = f64::from(max_hash) / f64::from(u32::MAX);
        new_count < self.0.len()
            && (new_count < MIN_NEW_TARGET_COUNT
                || (new_count as f64) < count as f64 * sampled_fraction)
    }
}
