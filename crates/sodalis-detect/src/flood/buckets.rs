//! Traffic by the epoch in which it flowed, whenever its records arrived.

use std::ops::{Add, AddAssign, Mul, RangeInclusive, Sub};

use serde::{Deserialize, Serialize};

/// The resolution of a [`Span`].
pub const TICKS_PER_EPOCH: u32 = 64;

/// Estimated packets and bytes in one epoch.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Volume {
    pub packets: f32,
    pub bytes: f32,
}

impl Volume {
    pub const ZERO: Self = Self { packets: 0.0, bytes: 0.0 };

    #[inline(always)]
    pub fn combine_with(self, other: Self, combine: impl Fn(f32, f32) -> f32) -> Self {
        Self {
            packets: combine(self.packets, other.packets),
            bytes: combine(self.bytes, other.bytes),
        }
    }

    /// Returns the larger of the two fractions of `threshold` that this volume reaches.
    pub fn get_fraction_of(self, threshold: Self) -> f32 {
        (self.packets / threshold.packets).max(self.bytes / threshold.bytes)
    }
}

impl Add for Volume {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_with(other, f32::add)
    }
}

impl AddAssign for Volume {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sub for Volume {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine_with(other, f32::sub)
    }
}

impl Mul<f32> for Volume {
    type Output = Self;

    fn mul(self, factor: f32) -> Self {
        Self { packets: self.packets * factor, bytes: self.bytes * factor }
    }
}

/// When packets flowed, in ticks before the end of the open epoch. `newest` is below `oldest`.
#[derive(Clone, Copy)]
pub struct Span {
    pub newest: u32,
    pub oldest: u32,
}

impl Span {
    pub fn extend_to(self, other: Self) -> Self {
        Self { newest: self.newest.min(other.newest), oldest: self.oldest.max(other.oldest) }
    }

    /// Returns the length in epochs, but at least 1, because a rate is never measured over less.
    pub fn count_epochs(self) -> f32 {
        ((self.oldest - self.newest) as f32 / TICKS_PER_EPOCH as f32).max(1.0)
    }
}

/// One volume for each epoch, newest first.
#[derive(Clone, Default)]
pub struct Buckets {
    /// From the records that arrived in the open epoch.
    arrived: Vec<Volume>,
    /// From the records that arrived earlier.
    earlier: Vec<Volume>,
}

impl Buckets {
    /// Spreads `volume` evenly over `span`. `is_current` is whether it arrived in the open epoch.
    #[inline(always)]
    pub fn add_volume(&mut self, volume: Volume, span: Span, is_current: bool) {
        let buckets = if is_current { &mut self.arrived } else { &mut self.earlier };
        let (first, end) = (span.newest / TICKS_PER_EPOCH, span.oldest.div_ceil(TICKS_PER_EPOCH));
        if buckets.len() < end as usize {
            buckets.resize(end as usize, Volume::ZERO);
        }
        if end == first + 1 {
            return buckets[first as usize] += volume;
        }
        let length = (span.oldest - span.newest) as f32;
        for index in first..end {
            let ticks = span.oldest.min((index + 1) * TICKS_PER_EPOCH)
                - span.newest.max(index * TICKS_PER_EPOCH);
            buckets[index as usize] += volume * (ticks as f32 / length);
        }
    }

    pub fn merge_buckets(&mut self, other: &Self) {
        add_elements(&mut self.arrived, &other.arrived);
        add_elements(&mut self.earlier, &other.earlier);
    }

    /// Combines the volume of each epoch with that by which `other` exceeds `baseline` in it.
    pub fn combine_excess(&mut self, other: &Self, baseline: Volume, combine: fn(f32, f32) -> f32) {
        self.earlier.resize(self.earlier.len().max(other.count_epochs()), Volume::ZERO);
        for (index, volume) in self.earlier.iter_mut().enumerate() {
            let excess = (other.get_total(index) - baseline).combine_with(Volume::ZERO, f32::max);
            *volume = volume.combine_with(excess, combine);
        }
    }

    /// Returns the number of epochs from the open one to the oldest with a volume.
    pub fn count_epochs(&self) -> usize {
        self.arrived.len().max(self.earlier.len())
    }

    /// Returns the highest total among the epochs to which the open epoch's records have added.
    pub fn find_peak(&self) -> Volume {
        self.find_peak_without(&Self::default())
    }

    /// Returns the same after subtracting `part` from each epoch.
    pub fn find_peak_without(&self, part: &Self) -> Volume {
        let indices = self.list_arrival_indices();
        let totals = indices.map(|index| self.get_total(index) - part.get_total(index));
        totals.fold(Volume::ZERO, |peak, total| peak.combine_with(total, f32::max))
    }

    /// Returns the index of each epoch to which the open epoch's records have added, newest first.
    pub fn list_arrival_indices(&self) -> impl Iterator<Item = usize> {
        (0..self.arrived.len()).filter(|&index| self.arrived[index].packets > 0.0)
    }

    /// Returns whether a record has added to the open epoch's own bucket.
    pub fn has_arrivals(&self) -> bool {
        self.arrived.first().is_some_and(|volume| volume.packets > 0.0)
    }

    pub fn get_total(&self, index: usize) -> Volume {
        let get_volume = |buckets: &[Volume]| buckets.get(index).copied().unwrap_or_default();
        get_volume(&self.arrived) + get_volume(&self.earlier)
    }

    /// Returns the totals of the epochs from `first_index` on.
    pub fn copy_older_totals(&self, first_index: usize) -> Self {
        let get_volume =
            |index| if index < first_index { Volume::ZERO } else { self.get_total(index) };
        Self { arrived: Vec::new(), earlier: (0..self.count_epochs()).map(get_volume).collect() }
    }

    /// Makes the earlier records older by `epoch_count` epochs.
    pub fn skip_epochs(&mut self, epoch_count: usize) {
        if !self.earlier.is_empty() {
            self.earlier.reserve_exact(epoch_count);
            self.earlier.splice(..0, std::iter::repeat_n(Volume::ZERO, epoch_count));
        }
    }

    /// Opens the next epoch, and removes all but `retained_count` buckets. Returns the removed ones,
    /// oldest first.
    pub fn open_epoch(&mut self, retained_count: usize) -> impl Iterator<Item = Volume> {
        add_elements(&mut self.earlier, &self.arrived);
        self.arrived.clear();
        self.skip_epochs(1);
        self.earlier.drain(retained_count.min(self.earlier.len())..).rev()
    }

    /// Returns whether any closed epoch has more packets or bytes than `limit`.
    pub fn exceeds_volume(&self, limit: Volume) -> bool {
        self.earlier.iter().any(|it| it.packets > limit.packets || it.bytes > limit.bytes)
    }
}

/// How much an ordinary epoch's records add to the bucket of each age, at the high end. If those records
/// are late, a flood's prompt ones exceed this long before their bucket exceeds the baseline.
#[derive(Default)]
pub struct UsualArrivals(pub Vec<Volume>);

impl UsualArrivals {
    pub fn find_excess(&self, buckets: &Buckets, indices: RangeInclusive<usize>) -> Volume {
        let usual = self.0.iter().copied().chain(std::iter::repeat(Volume::ZERO));
        let excesses = buckets.arrived.iter().zip(usual).map(|(&arrived, usual)| arrived - usual);
        let excesses = excesses.take(indices.end().saturating_add(1)).skip(*indices.start());
        excesses.fold(Volume::ZERO, |peak, excess| peak.combine_with(excess, f32::max))
    }

    /// Moves towards the open epoch of `buckets`, with one weight for a rise and another for a fall.
    pub fn learn_arrivals(&mut self, buckets: &Buckets, rise_weight: f32, fall_weight: f32) {
        self.0.resize(self.0.len().max(buckets.arrived.len()), Volume::ZERO);
        let arrived = buckets.arrived.iter().copied().chain(std::iter::repeat(Volume::ZERO));
        for (usual, arrived) in self.0.iter_mut().zip(arrived) {
            *usual = usual.combine_with(arrived, |usual, arrived| {
                usual + (arrived - usual) * if arrived > usual { rise_weight } else { fall_weight }
            });
        }
    }
}

/// Adds each of `values` to the element of `sums` at its index.
pub fn add_elements(sums: &mut Vec<Volume>, values: &[Volume]) {
    sums.resize(sums.len().max(values.len()), Volume::ZERO);
    sums.iter_mut().zip(values).for_each(|(sum, &value)| *sum += value);
}
