//! A Reed-Solomon code over GF(2^16), with the additive FFT on a Cantor basis.
//!
//! The field is GF(2^8)[y] modulo `y² + y + 0x20`. Row `i` of a root is a polynomial's value at
//! point `i`.

use sharing_experiment::{Vector, multiply_bytes};

const POINT_COUNT: usize = 1 << 16;
const ORDER: usize = POINT_COUNT - 1;

/// The low and the high byte of one element for each of 64 members.
pub type Row = [Vector; 2];

/// Returns the 2 x 2 matrix over GF(2^8) that multiplies by `element`.
fn to_matrix(element: u16) -> [u8; 4] {
    let [low, high] = element.to_le_bytes();
    [low, multiply_bytes(high, 0x20), high, low ^ high]
}

fn multiply_elements(left: u16, right: u16) -> u16 {
    let ([a, b, c, d], [low, high]) = (to_matrix(left), right.to_le_bytes());
    let apply = |(x, y)| multiply_bytes(x, low) ^ multiply_bytes(y, high);
    u16::from_le_bytes([(a, b), (c, d)].map(apply))
}

/// The Walsh-Hadamard transform modulo 65,535. At 65,536 entries it is its own inverse.
fn transform_hadamard(values: &mut Vec<u16>) {
    let add = |x: u16, y: u16| x.wrapping_add(y) + u16::from(x.wrapping_add(y) < x);
    let mut output = vec![0; values.len()];
    for _ in 0..values.len().ilog2() {
        let (sums, differences) = output.split_at_mut(values.len() / 2);
        for ((sum, difference), &[x, y]) in
            sums.iter_mut().zip(differences).zip(values.as_chunks().0)
        {
            (*sum, *difference) = (add(x, y), add(x, !y));
        }
        std::mem::swap(values, &mut output);
    }
}

pub struct Code {
    powers: Vec<u16>,
    logarithms: Vec<u16>,
    /// The even points, which are the FFT's factors at every level.
    factors: Vec<u16>,
    factor_matrices: Vec<[u8; 4]>,
    /// The transformed logarithms of the points.
    spectrum: Vec<u16>,
}

impl Code {
    pub fn new() -> Self {
        let list_powers = |base| {
            let get_next =
                |&power: &u16| Some(multiply_elements(power, base)).filter(|&next| next != 1);
            Vec::from_iter(std::iter::successors(Some(1), get_next))
        };
        let powers = (256..).map(list_powers).find(|powers| powers.len() == ORDER).unwrap();
        let mut logarithms = vec![0; POINT_COUNT];
        (0..ORDER).for_each(|index| logarithms[usize::from(powers[index])] = index as u16);

        let mut points = vec![0, 1];
        while points.len() < POINT_COUNT {
            let last = points[points.len() / 2];
            let next = (0..=u16::MAX).find(|&x| multiply_elements(x, x) ^ x == last).unwrap();
            points.extend(points.clone().iter().map(|point| point ^ next));
        }
        let mut spectrum = points.iter().map(|&point| logarithms[usize::from(point)]).collect();
        transform_hadamard(&mut spectrum);
        let factors: Vec<_> = points.into_iter().step_by(2).collect();
        let factor_matrices = factors.iter().copied().map(to_matrix).collect();
        Self { powers: powers.repeat(2), logarithms, factors, factor_matrices, spectrum }
    }

    /// Returns `capacity` coefficients of a polynomial that takes every nonzero value of `rows`, or
    /// `None` if there are more such values. `capacity` must be a power of two.
    pub fn interpolate_rows(&self, rows: &[u16], capacity: usize) -> Option<Vec<u16>> {
        let used_count = rows.iter().filter(|&&row| row != 0).count();
        let spare_count = capacity.checked_sub(used_count)?;
        let mut values = rows.to_vec();
        values.resize(POINT_COUNT, 0);
        let mut is_free: Vec<_> = values.iter().map(|&value| u16::from(value == 0)).collect();
        is_free.iter_mut().filter(|flag| **flag == 1).take(spare_count).for_each(|flag| *flag = 0);

        // `L` vanishes at the free points. These are the logarithms of `L'` there, and else of `L`.
        let mut locator = is_free.clone();
        transform_hadamard(&mut locator);
        for (value, &factor) in locator.iter_mut().zip(&self.spectrum) {
            *value = (u32::from(*value) * u32::from(factor) % ORDER as u32) as u16;
        }
        transform_hadamard(&mut locator);

        // `P·L` is known everywhere, and `P = (P·L)' / L'` at a free point.
        values.iter_mut().zip(&locator).for_each(|(value, &x)| *value = self.scale_by(*value, x));
        self.transform_values::<true>(&mut values);
        let differentiate = |index: usize| {
            let zero_bits = (0..16).filter(|bit| index >> bit & 1 == 0);
            zero_bits.fold(0, |sum, bit| sum ^ values[index | 1 << bit])
        };
        let mut result: Vec<_> = (0..capacity).map(differentiate).collect();
        self.transform_values::<false>(&mut result);
        for (k, value) in result.iter_mut().enumerate() {
            *value = if is_free[k] == 1 { self.scale_by(*value, !locator[k]) } else { rows[k] };
        }
        self.transform_values::<true>(&mut result);
        Some(result)
    }

    fn scale_by(&self, value: u16, logarithm: u16) -> u16 {
        let index = usize::from(self.logarithms[usize::from(value)]) + usize::from(logarithm);
        self.powers[index] * u16::from(value != 0)
    }

    /// Converts coefficients to the values at the first points, or back.
    fn transform_values<const IS_INVERSE: bool>(&self, values: &mut [u16]) {
        for level in 0..values.len().ilog2() {
            let half = if IS_INVERSE { 1 << level } else { values.len() >> (level + 1) };
            for (block, &factor) in values.chunks_mut(2 * half).zip(&self.factors) {
                let logarithm = self.logarithms[usize::from(factor)];
                let multiply = |value| self.scale_by(value, logarithm) * u16::from(factor != 0);
                let (lower, upper) = block.split_at_mut(half);
                for (x, y) in lower.iter_mut().zip(upper) {
                    if IS_INVERSE {
                        *y ^= *x;
                        *x ^= multiply(*y);
                    } else {
                        *x ^= multiply(*y);
                        *y ^= *x;
                    }
                }
            }
        }
    }

    /// Replaces 64 members' coefficients by their values at the points from `block * rows.len()`
    /// on. This is linear, so it works on a component.
    pub fn evaluate_block(&self, rows: &mut [Row], block: usize) {
        let (lower, upper) = rows.split_at_mut(rows.len() / 2);
        let [a, b, c, d] = self.factor_matrices[block].map(Vector::from_byte);
        for (x, y) in lower.iter_mut().zip(upper.iter_mut()) {
            *x = [x[0] ^ (a * y[0]) ^ (b * y[1]), x[1] ^ (c * y[0]) ^ (d * y[1])];
            *y = [x[0] ^ y[0], x[1] ^ y[1]];
        }
        if lower.len() > 1 {
            self.evaluate_block(lower, 2 * block);
            self.evaluate_block(upper, 2 * block + 1);
        }
    }
}
