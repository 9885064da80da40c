//! GF(2^128), as polynomials over GF(2^8) modulo `t^16 + t^3 + t + 6`.

use std::array::from_fn;
use std::iter::Sum;
use std::ops::{Add, Mul};

use sharing_experiment::Vector;

/// 64 elements, with one vector for each coefficient. A scalar has the same element in all lanes.
#[derive(Clone, Copy)]
pub struct Elements(pub [Vector; 16]);

impl Elements {
    pub const ZERO: Self = Self([Vector::ZERO; 16]);

    pub fn from_byte(byte: u8) -> Self {
        Self(from_fn(|index| Vector::from_byte(if index == 0 { byte } else { 0 })))
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(from_fn(|index| Vector::from_byte(bytes[index])))
    }

    pub fn get_lane(&self, lane: usize) -> [u8; 16] {
        from_fn(|index| self.0[index].to_bytes()[lane])
    }

    pub fn sum_lanes(self) -> Self {
        Self(self.0.map(|vector| Vector::from_byte(vector.to_bytes().iter().fold(0, |a, b| a ^ b))))
    }

    #[inline(always)]
    pub fn scale_by(self, factor: u8) -> Self {
        Self(from_fn(|index| self.0[index] * Vector::from_byte(factor)))
    }
}

impl Add for Elements {
    type Output = Self;
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(from_fn(|index| self.0[index] ^ other.0[index]))
    }
}

impl Sum for Elements {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::ZERO, Add::add)
    }
}

impl Mul for Elements {
    type Output = Self;
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        let mut product = [Vector::ZERO; 16];
        for &factor in self.0.iter().rev() {
            let top = product[15];
            for index in (1..16).rev() {
                product[index] = product[index - 1] ^ (factor * other.0[index]);
            }
            product[0] = (top * Vector::from_byte(6)) ^ (factor * other.0[0]);
            product[1] ^= top;
            product[3] ^= top;
        }
        Self(product)
    }
}

/// All factors of the modulus have degrees that divide 16, and not all divide 8.
#[test]
fn the_modulus_is_irreducible() {
    let t = Elements::from_bytes(&256u128.to_le_bytes());
    let square = |count| (0..count).fold(t, |x, _| x * x).get_lane(0);
    assert_eq!(square(128), t.get_lane(0));
    assert_ne!(square(64), t.get_lane(0));
}
