//! Arithmetic in GF(2^128) modulo `X^128 + X^7 + X^2 + X + 1`.

use std::ops::Add;

use bytemuck::{Pod, Zeroable};

use crate::kernel::InstructionSet;

/// Bit `k` of the little-endian integer is the coefficient of `X^k`. It may be secret, so it has
/// no `Debug`.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Element(pub [u64; 2]);

impl Element {
    pub const ZERO: Self = Self([0, 0]);
    pub const ONE: Self = Self([1, 0]);
}

impl Add for Element {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self([self.0[0] ^ other.0[0], self.0[1] ^ other.0[1]])
    }
}

/// The unit of vectorized field arithmetic.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct Row(pub [Element; 64]);

impl Row {
    #[inline(always)]
    pub fn as_packed<I: InstructionSet>(&self) -> &[I::Packed] {
        bytemuck::cast_slice(std::slice::from_ref(self))
    }

    #[inline(always)]
    fn as_packed_mut<I: InstructionSet>(&mut self) -> &mut [I::Packed] {
        bytemuck::cast_slice_mut(std::slice::from_mut(self))
    }
}

#[inline(always)]
fn broadcast_element<I: InstructionSet>(element: Element) -> I::Packed {
    let lanes = [element; 4];
    bytemuck::pod_read_unaligned(&bytemuck::bytes_of(&lanes)[..size_of::<I::Packed>()])
}

#[inline(always)]
fn get_lanes<P: Pod>(packed: &P) -> &[Element] {
    bytemuck::cast_slice(std::slice::from_ref(packed))
}

/// Returns `low + X^64 * high`, reduced.
#[inline(always)]
fn add_shifted<I: InstructionSet>(isa: I, low: I::Packed, high: I::Packed) -> I::Packed {
    let overflow = isa.multiply_halves::<0x01>(high, broadcast_element::<I>(Element([0x87, 0])));
    isa.xor_packed(isa.xor_packed(low, isa.shift_half_left(high)), overflow)
}

/// A sum of products in each lane, kept as three unreduced Karatsuba terms.
#[derive(Clone, Copy)]
pub(super) struct ProductSum<I: InstructionSet>([I::Packed; 3]);

impl<I: InstructionSet> ProductSum<I> {
    #[inline(always)]
    pub fn new() -> Self {
        Self(Zeroable::zeroed())
    }

    #[inline(always)]
    pub fn add_product(&mut self, isa: I, left: I::Packed, right: I::Packed) {
        let left_sum = isa.xor_packed(left, isa.swap_halves(left));
        let right_sum = isa.xor_packed(right, isa.swap_halves(right));
        let [low, middle, high] = &mut self.0;
        *low = isa.xor_packed(*low, isa.multiply_halves::<0x00>(left, right));
        *middle = isa.xor_packed(*middle, isa.multiply_halves::<0x00>(left_sum, right_sum));
        *high = isa.xor_packed(*high, isa.multiply_halves::<0x11>(left, right));
    }

    #[inline(always)]
    pub fn reduce_lanes(self, isa: I) -> I::Packed {
        let [low, middle, high] = self.0;
        let middle = isa.xor_packed(middle, isa.xor_packed(low, high));
        add_shifted(isa, low, add_shifted(isa, middle, high))
    }

    #[inline(always)]
    pub fn sum_lanes(self, isa: I) -> Element {
        get_lanes(&self.reduce_lanes(isa)).iter().copied().fold(Element::ZERO, Add::add)
    }
}

#[inline(always)]
fn multiply_packed<I: InstructionSet>(isa: I, left: I::Packed, right: I::Packed) -> I::Packed {
    let mut product = ProductSum::new();
    product.add_product(isa, left, right);
    product.reduce_lanes(isa)
}

/// A factor that is used many times, stored with its multiple by `X^64` to save a reduction.
pub(super) struct Multiplier<I: InstructionSet> {
    factor: I::Packed,
    shifted_factor: I::Packed,
}

impl<I: InstructionSet> Multiplier<I> {
    #[inline(always)]
    pub fn new(isa: I, factor: Element) -> Self {
        let factor = broadcast_element::<I>(factor);
        Self { factor, shifted_factor: add_shifted(isa, Zeroable::zeroed(), factor) }
    }

    #[inline(always)]
    pub fn multiply_packed(&self, isa: I, value: I::Packed) -> I::Packed {
        let low = isa.xor_packed(
            isa.multiply_halves::<0x00>(value, self.factor),
            isa.multiply_halves::<0x01>(value, self.shifted_factor),
        );
        let high = isa.xor_packed(
            isa.multiply_halves::<0x10>(value, self.factor),
            isa.multiply_halves::<0x11>(value, self.shifted_factor),
        );
        add_shifted(isa, low, high)
    }
}

#[inline(always)]
pub(super) fn multiply_elements<I: InstructionSet>(
    isa: I,
    left: Element,
    right: Element,
) -> Element {
    isa.run(
        #[inline(always)]
        || {
            let [left, right] = [broadcast_element::<I>(left), broadcast_element::<I>(right)];
            get_lanes(&multiply_packed(isa, left, right))[0]
        },
    )
}

#[inline(always)]
pub(super) fn scale_row<I: InstructionSet>(isa: I, row: &Row, factor: Element) -> Row {
    isa.run(
        #[inline(always)]
        || {
            let multiplier = Multiplier::new(isa, factor);
            let mut result = *row;
            for value in result.as_packed_mut::<I>() {
                *value = multiplier.multiply_packed(isa, *value);
            }
            result
        },
    )
}

/// Returns the elementwise product.
pub(super) fn multiply_rows<I: InstructionSet>(isa: I, left: &Row, right: &Row) -> Row {
    isa.run(
        #[inline(always)]
        || {
            let mut result = *left;
            for (value, &factor) in
                result.as_packed_mut::<I>().iter_mut().zip(right.as_packed::<I>())
            {
                *value = multiply_packed(isa, *value, factor);
            }
            result
        },
    )
}

#[inline(always)]
pub(super) fn compute_inner_product<I: InstructionSet>(isa: I, left: &Row, right: &Row) -> Element {
    isa.run(
        #[inline(always)]
        || {
            let mut sum = ProductSum::new();
            for (&left, &right) in left.as_packed::<I>().iter().zip(right.as_packed::<I>()) {
                sum.add_product(isa, left, right);
            }
            sum.sum_lanes(isa)
        },
    )
}

/// Returns the row whose element `i` is the product over `k` of `factors[k][bit k of i]`.
/// Elements from `2^factors.len()` on are zero. There are at most 6 factors.
pub(super) fn expand_tensor<I: InstructionSet>(isa: I, factors: &[[Element; 2]]) -> Row {
    isa.run(
        #[inline(always)]
        || {
            let mut row = Row::zeroed();
            row.0[0] = Element::ONE;
            for (bit, &[if_clear, if_set]) in factors.iter().enumerate() {
                for index in 0..1 << bit {
                    row.0[(1 << bit) + index] = multiply_elements(isa, row.0[index], if_set);
                    row.0[index] = multiply_elements(isa, row.0[index], if_clear);
                }
            }
            row
        },
    )
}

/// Returns `base^0` to `base^63`.
pub(super) fn compute_powers<I: InstructionSet>(isa: I, base: Element) -> Row {
    isa.run(
        #[inline(always)]
        || {
            let mut row = Row([Element::ONE; 64]);
            let mut square = base;
            for bit in 0..6 {
                for index in 0..1 << bit {
                    row.0[(1 << bit) + index] = multiply_elements(isa, row.0[index], square);
                }
                square = multiply_elements(isa, square, square);
            }
            row
        },
    )
}
