//! The order in which candidates are kept when a capacity is exceeded.

/// Weights are rounded down to 4 significant bits.
pub(super) const CLASS_COUNT: usize = 240;
const TIE_BITS: u32 = 24;

/// A weight class, heaviest first, and then a uniform value that breaks ties. The lowest rank is kept.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank(u32);

impl Rank {
    pub const MAX: Self = Self(((CLASS_COUNT as u32) << TIE_BITS) - 1);

    #[inline(always)]
    pub fn new(weight: u32, tie_hash: u64) -> Self {
        let shift = (weight | 8).ilog2() - 3;
        let class = CLASS_COUNT as u32 - 1 - (8 * shift + (weight >> shift));
        Self(class << TIE_BITS | (tie_hash >> (64 - TIE_BITS)) as u32)
    }

    /// Returns the rank that `fraction`, from 0 to 1, of the candidates of `class` precede on average.
    pub fn from_fraction(class: usize, fraction: f64) -> Self {
        let tie = (fraction * f64::from(1 << TIE_BITS)) as u32;
        Self((class as u32) << TIE_BITS | tie.min((1 << TIE_BITS) - 1))
    }

    #[inline(always)]
    pub fn get_class(self) -> usize {
        (self.0 >> TIE_BITS) as usize
    }

    /// The inverse of [`Self::from_fraction`].
    pub fn get_fraction(self) -> f64 {
        f64::from(self.0 % (1 << TIE_BITS) + 1) / f64::from(1 << TIE_BITS)
    }
}

/// The number of candidates in each weight class.
#[derive(Clone)]
pub(super) struct Histogram(pub [u32; CLASS_COUNT]);

impl Histogram {
    pub fn from_ranks(ranks: impl Iterator<Item = Rank>) -> Self {
        let mut counts = [0; CLASS_COUNT];
        ranks.for_each(|rank| counts[rank.get_class()] += 1);
        Self(counts)
    }

    pub fn sum_counts(&self) -> usize {
        self.0.iter().map(|&count| count as usize).sum()
    }

    /// Returns the histogram of the `count` lowest ranks.
    pub fn keep_heaviest(&self, count: usize) -> Self {
        let mut remaining_count = count as u32;
        Self(self.0.map(|class_count| {
            let kept_count = class_count.min(remaining_count);
            remaining_count -= kept_count;
            kept_count
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weight_that_is_an_eighth_higher_has_a_lower_rank() {
        for weight in (0..5000).chain([1 << 20, u32::MAX / 9 * 8 - 1]) {
            let higher_weight = weight + weight / 8 + 1;
            assert!(Rank::new(higher_weight, u64::MAX) < Rank::new(weight, 0), "weight={weight}");
        }
        assert!(Rank::new(0, u64::MAX) == Rank::MAX && Rank::new(u32::MAX, 0) == Rank(0));
    }
}
