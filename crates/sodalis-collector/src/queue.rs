//! A bounded queue of counts, ordered by epoch.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use sodalis_detect::{Counts, PerCountClass};
use sodalis_protocol::Epoch;

/// Charged for each batch, so that the bound also holds for many small ones.
const BATCH_OVERHEAD_BYTES: usize = 1024;

pub fn get_batch_size(counts: &Counts) -> usize {
    counts.get_byte_count() + BATCH_OVERHEAD_BYTES
}

fn get_memory_size(counts: &Counts) -> usize {
    counts.count_memory_bytes() + BATCH_OVERHEAD_BYTES
}

/// When full, it discards its oldest batches.
pub struct BatchQueue {
    /// Keyed by epoch and order of arrival, each with its [`Counts::count_class_bytes`].
    batches: BTreeMap<(Epoch, u64), (Counts, PerCountClass)>,
    pushed_batch_count: u64,
    /// The sum of [`get_memory_size`].
    byte_count: usize,
    max_byte_count: usize,
}

impl BatchQueue {
    pub fn new(max_byte_count: usize) -> Self {
        Self { batches: BTreeMap::new(), pushed_batch_count: 0, byte_count: 0, max_byte_count }
    }

    /// Returns the epoch of each batch that it discarded.
    pub fn push_batch(&mut self, epoch: Epoch, counts: Counts) -> Vec<Epoch> {
        self.pushed_batch_count += 1;
        self.byte_count += get_memory_size(&counts);
        let sizes = counts.count_class_bytes();
        self.batches.insert((epoch, self.pushed_batch_count), (counts, sizes));
        let discard_next = || {
            (self.byte_count > self.max_byte_count)
                .then(|| self.pop_batch(&(Epoch(0)..=Epoch(u64::MAX))))?
        };
        std::iter::from_fn(discard_next).map(|(epoch, _)| epoch).collect()
    }

    /// Removes the oldest batches of `epochs`, until they reach `max_byte_count`.
    pub fn take_batches(
        &mut self,
        epochs: RangeInclusive<Epoch>,
        max_byte_count: usize,
    ) -> Vec<(Epoch, Counts)> {
        let mut byte_count = 0;
        let take_next = || {
            let batch = (byte_count < max_byte_count).then(|| self.pop_batch(&epochs))??;
            byte_count += get_batch_size(&batch.1);
            Some(batch)
        };
        std::iter::from_fn(take_next).collect()
    }

    /// Like [`Self::take_batches`], but stops before a batch that takes the total above `capacity`.
    pub fn take_batches_within(
        &mut self,
        epochs: RangeInclusive<Epoch>,
        max_byte_count: usize,
        capacity: usize,
    ) -> Vec<(Epoch, Counts)> {
        let mut byte_count = 0;
        for (_, (counts, _)) in self.batches.range((*epochs.start(), 0)..) {
            if byte_count >= max_byte_count || byte_count + get_batch_size(counts) > capacity {
                break;
            }
            byte_count += get_batch_size(counts);
        }
        self.take_batches(epochs, byte_count)
    }

    /// Returns the size of the counts from `min_epoch` on.
    pub fn count_bytes(&self, min_epoch: Epoch) -> usize {
        self.batches.range((min_epoch, 0)..).map(|(_, (counts, _))| counts.get_byte_count()).sum()
    }

    /// Returns the parts of [`Self::count_bytes`].
    pub fn count_class_bytes(&self, min_epoch: Epoch) -> PerCountClass {
        let batches = self.batches.range((min_epoch, 0)..);
        batches.fold(PerCountClass::default(), |sum, (_, (_, sizes))| sum + *sizes)
    }

    /// Returns the memory of the counts from `min_epoch` on.
    pub fn count_memory_bytes(&self, min_epoch: Epoch) -> usize {
        self.batches.range((min_epoch, 0)..).map(|(_, (it, _))| it.count_memory_bytes()).sum()
    }

    /// Returns the first epoch from `min_epoch` on that has a batch.
    pub fn find_first_epoch(&self, min_epoch: Epoch) -> Option<Epoch> {
        self.batches.range((min_epoch, 0)..).next().map(|((epoch, _), _)| *epoch)
    }

    /// Discards the batches of all other epochs, and returns their number.
    pub fn retain_epochs(&mut self, epochs: RangeInclusive<Epoch>) -> u64 {
        let initial_count = self.batches.len();
        for (_, (counts, _)) in self.batches.extract_if(.., |key, _| !epochs.contains(&key.0)) {
            self.byte_count -= get_memory_size(&counts);
        }
        (initial_count - self.batches.len()) as u64
    }

    pub fn pop_batch(&mut self, epochs: &RangeInclusive<Epoch>) -> Option<(Epoch, Counts)> {
        let (&key, _) = self.batches.range((*epochs.start(), 0)..).next()?;
        let epoch = Some(key.0).filter(|epoch| epochs.contains(epoch))?;
        let (counts, _) = self.batches.remove(&key)?;
        self.byte_count -= get_memory_size(&counts);
        Some((epoch, counts))
    }
}
