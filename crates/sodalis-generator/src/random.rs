//! Stateless pseudorandomness, so that any part of the traffic can be computed on its own.

use std::f64::consts::TAU;
use std::ops::Range;

/// A position in a tree of independent pseudorandom values. Not cryptographic.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Key(pub u64);

impl Key {
    /// Returns the child `index`, with the SplitMix64 finalizer.
    #[inline]
    pub fn derive_key(self, index: u64) -> Self {
        let mut value = self.0.wrapping_add((index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        Self(value ^ (value >> 31))
    }

    /// Returns an integer in `0..bound`, from the high 32 bits.
    #[inline]
    pub fn draw_below(self, bound: u32) -> u32 {
        (((self.0 >> 32) * u64::from(bound)) >> 32) as u32
    }

    /// Returns true with `probability`, from the low 32 bits.
    #[inline]
    pub fn draw_bernoulli(self, probability: f64) -> bool {
        f64::from(self.0 as u32) < probability * (1u64 << 32) as f64
    }

    /// Returns a value in (0, 1].
    fn draw_fraction(self) -> f64 {
        ((self.0 >> 11) + 1) as f64 / (1u64 << 53) as f64
    }

    pub fn draw_log_uniform(self, range: Range<f64>) -> f64 {
        range.start * (range.end / range.start).powf(self.draw_fraction())
    }

    /// Uses the normal approximation for a `mean` above 50.
    pub fn draw_poisson(self, mean: f64) -> u32 {
        let draw = |index| self.derive_key(index).draw_fraction();
        if mean > 50.0 {
            let normal = (-2.0 * draw(0).ln()).sqrt() * (TAU * draw(1)).cos();
            return (mean + normal * mean.sqrt()).round() as u32;
        }
        let mut time = 0.0;
        let arrivals = (0..).take_while(|&index| {
            time -= draw(index).ln();
            time < mean
        });
        arrivals.count() as u32
    }

    /// Maps `index` through a bijection of `0..bound`, by cycle walking.
    #[inline]
    pub fn permute_index(self, mut index: u32, bound: u32) -> u32 {
        let bits = bound.next_power_of_two().ilog2();
        let mask = (1 << bits) - 1;
        loop {
            for round_key in [self.0 as u32, (self.0 >> 32) as u32, 0] {
                index = (index ^ round_key).wrapping_mul(0x2c1b_3c6d) & mask;
                index ^= index >> bits.div_ceil(2);
            }
            if index < bound {
                return index;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permute_index_is_a_bijection() {
        for bound in [2, 3, 1000, 4096, 70_001] {
            let key = Key(7).derive_key(bound.into());
            let mut images: Vec<u32> =
                (0..bound).map(|index| key.permute_index(index, bound)).collect();
            images.sort_unstable();
            assert!(images.into_iter().eq(0..bound), "bound={bound}");
        }
    }
}
