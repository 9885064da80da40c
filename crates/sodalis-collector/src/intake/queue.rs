//! A bounded queue of counts, ordered by epoch.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use sodalis_detect::Counts;
use sodalis_protocol::Epoch;

/// Charged for each batch, so that the bound also holds for many small ones.
const BATCH_OVERHEAD_BYTES: usize = 1024;

/// Returns whether counts of `epoch` can still be used in `current_epoch`. Older ones would present
/// a past attack as current. One epoch ahead allows for the error of a collector's clock.
pub(crate) fn is_epoch_usable(epoch: Epoch, current_epoch: Epoch) -> bool {
    epoch.0.abs_diff(current_epoch.0) <= 1
}

fn get_batch_size(counts: &Counts) -> usize {
    counts.get_byte_count() + BATCH_OVERHEAD_BYTES
}

/// When full, it discards its oldest batches.
pub(crate) struct BatchQueue {
    /// Keyed by epoch and order of arrival.
    batches: BTreeMap<(Epoch, u64), Counts>,
    pushed_batch_count: u64,
    byte_count: usize,
    max_byte_count: usize,
    pub discarded_batch_count: u64,
}

impl BatchQueue {
    pub fn new(max_byte_count: usize) -> Self {
        Self {
            batches: BTreeMap::new(),
            pushed_batch_count: 0,
            byte_count: 0,
            max_byte_count,
            discarded_batch_count: 0,
        }
    }

    pub fn push_batch(&mut self, epoch: Epoch, counts: Counts) {
        self.pushed_batch_count += 1;
        self.byte_count += get_batch_size(&counts);
        self.batches.insert((epoch, self.pushed_batch_count), counts);
        while self.byte_count > self.max_byte_count {
            self.pop_batch(&(Epoch(0)..=Epoch(u64::MAX)));
            self.discarded_batch_count += 1;
        }
    }

    /// Removes the oldest batches of `epochs`, until they reach `max_byte_count`.
    pub fn take_batches(
        &mut self,
        epochs: RangeInclusive<Epoch>,
        max_byte_count: usize,
    ) -> Vec<(Epoch, Counts)> {
        let initial_byte_count = self.byte_count;
        let take_next = || {
            (initial_byte_count - self.byte_count < max_byte_count)
                .then(|| self.pop_batch(&epochs))?
        };
        std::iter::from_fn(take_next).collect()
    }

    pub fn get_first_epoch(&self) -> Option<Epoch> {
        self.batches.first_key_value().map(|((epoch, _), _)| *epoch)
    }

    pub fn discard_expired(&mut self, current_epoch: Epoch) {
        let is_expired =
            |key: &(Epoch, u64), _: &mut Counts| !is_epoch_usable(key.0, current_epoch);
        for (_, counts) in self.batches.extract_if(.., is_expired) {
            self.byte_count -= get_batch_size(&counts);
            self.discarded_batch_count += 1;
        }
    }

    fn pop_batch(&mut self, epochs: &RangeInclusive<Epoch>) -> Option<(Epoch, Counts)> {
        let (&key, _) = self.batches.range((*epochs.start(), 0)..).next()?;
        let epoch = Some(key.0).filter(|epoch| epochs.contains(epoch))?;
        let counts = self.batches.remove(&key)?;
        self.byte_count -= get_batch_size(&counts);
        Some((epoch, counts))
    }
}
