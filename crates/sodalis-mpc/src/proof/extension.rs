//! The prover's first message: the product polynomial at the points `[64]` to `[127]`.
//!
//! The value of a word's polynomial at `[64 + i]` is the sum over its set bits `j` of
//! `c / [64 + (i ^ j)]`, for a constant `c`. For a fixed `i % 8`, that is a convolution of the 8
//! planes over XOR of their indices. Splitting it like Karatsuba's multiplication, once for each
//! index bit, takes 27 matrix applications in place of 64.

use bytemuck::Zeroable;

use super::field::{Row, compute_inner_product, multiply_elements};
use super::planes::{Group, Plane, add_groups, sum_weighted_planes};
use super::points::{SUBFIELD_BASIS, invert_byte, multiply_bytes, multiply_points};
use super::{GateWeights, ProverInput};
use crate::kernel::{InstructionSet, transpose_bits};

/// `[term][bit][i % 8]`: the convolution's kernel after the transform of `sum_supersets`, as the
/// argument of `build_matrices`.
const KERNEL_COLUMNS: [[[u8; 16]; 8]; 8] = {
    let scale = multiply_bytes(multiply_points(64, 128), invert_byte(multiply_points(1, 64)));
    let mut coefficients = [0; 64];
    let mut index = 0;
    while index < 64 {
        coefficients[index] = multiply_bytes(scale, invert_byte(64 + index as u8));
        index += 1;
    }
    let mut columns = [[[0; 16]; 8]; 8];
    let mut index = 0;
    while index < 8 * 8 * 8 * 8 {
        let (term, plane, bit, point) = (index >> 9, index >> 6 & 7, index >> 3 & 7, index & 7);
        if plane & term == term {
            columns[term][bit][point] ^= coefficients[8 * plane + (bit ^ point)];
        }
        index += 1;
    }
    columns
};

/// Replaces each value by the sum of those whose indices contain all bits of its own. This
/// transform is its own inverse, and turns a convolution over XOR into one over disjoint subsets.
#[inline(always)]
fn sum_supersets<I: InstructionSet>(isa: I, values: &mut [I::Bytes; 8]) {
    for bit in [1, 2, 4] {
        for index in 0..8 {
            if index & bit == 0 {
                values[index] = isa.xor_bytes(values[index], values[index | bit]);
            }
        }
    }
}

#[inline(always)]
fn read_parts<I: InstructionSet>(block: &[Plane; 8], part: usize) -> [I::Bytes; 8] {
    let mut values = [I::Bytes::zeroed(); 8];
    for index in 0..8 {
        values[index] = block[index].get_part::<I>(part);
    }
    values
}

#[inline(always)]
fn transform_block<I: InstructionSet>(isa: I, block: &[Plane; 8], part: usize) -> [I::Operand; 8] {
    let mut values = read_parts::<I>(block, part);
    sum_supersets(isa, &mut values);
    let mut operands = [I::Operand::zeroed(); 8];
    for index in 0..8 {
        operands[index] = isa.prepare_operand(values[index]);
    }
    operands
}

/// Returns the matrices of the convolution, as `[term][vector]`. Together, the eight vectors hold
/// the values at eight consecutive points, in the layout of `accumulate_products`.
#[inline(always)]
fn build_kernel<I: InstructionSet>(isa: I) -> [[I::Matrix; 16]; 8] {
    let mut kernel = [[I::Matrix::zeroed(); 16]; 8];
    for (matrices, mut columns) in kernel.iter_mut().zip(KERNEL_COLUMNS) {
        for column in columns.iter_mut().filter(|_| I::IS_BIT_SLICED) {
            let mut vectors = std::array::from_fn(|point| [column[point].into()]);
            transpose_bits(&mut vectors);
            column[..8].copy_from_slice(&vectors.map(|[byte]| byte as u8));
        }
        *matrices = isa.build_matrices(&columns);
    }
    kernel
}

/// Returns for each `k` one vector of a transformed block's values at the eight points from
/// `[64 + 8 * k]` on.
#[inline(always)]
fn extend_block<I: InstructionSet>(
    isa: I,
    block: &[I::Operand; 8],
    kernel: &[[I::Matrix; 16]; 8],
    vector: usize,
) -> [I::Bytes; 8] {
    let mut values = [I::Bytes::zeroed(); 8];
    for index in 0..8 {
        for term in 0..8 {
            if index & term == 0 {
                let image = isa.apply_matrix(&kernel[term][vector], &block[index]);
                values[index | term] = isa.xor_bytes(values[index | term], image);
            }
        }
    }
    sum_supersets(isa, &mut values);
    values
}

#[inline(always)]
fn accumulate_part<I: InstructionSet>(
    isa: I,
    sums: &mut [Plane; 8],
    part: usize,
    [left, right]: [&[I::Bytes; 8]; 2],
) {
    let result = isa.accumulate_products(&read_parts::<I>(sums, part), left, right);
    for index in 0..8 {
        sums[index].set_part::<I>(part, result[index]);
    }
}

/// Returns `Q([64])` to `Q([127])`. `products` is scratch space for 64 planes a group, plus 64.
pub(super) fn evaluate_product_polynomial<I: InstructionSet>(
    isa: I,
    input: &ProverInput,
    weights: &GateWeights,
    products: &mut [Plane],
) -> Row {
    let group_count = input.count_groups();
    // An odd stride spreads the 64 points over the cache sets.
    let stride = group_count | 1;
    isa.run(
        #[inline(always)]
        || {
            let kernel = build_kernel(isa);
            let mut operands = [Group::zeroed(); 2];
            let mut values = [[[I::Bytes::zeroed(); 8]; 8]; 2];
            for group_index in 0..group_count {
                for (side, operand) in operands.iter_mut().enumerate() {
                    add_groups(isa, input.get_components(side, group_index), operand);
                }
                let mut sums = [[Plane::zeroed(); 8]; 8];
                // Horner's rule gives block `b` the weight `ξ^b`.
                for block in (0..8).rev() {
                    for part in 0..Plane::count_parts::<I>() {
                        for side in 0..2 {
                            let next_group =
                                input.get_components(side, (group_index + 1).min(group_count - 1));
                            let transformed = transform_block(isa, &operands[side][block], part);
                            for vector in 0..8 {
                                isa.prefetch_line(&next_group[0][7 - block][vector]);
                                isa.prefetch_line(&next_group[1][7 - block][vector]);
                                let extended = extend_block(isa, &transformed, &kernel, vector);
                                for high_point in 0..8 {
                                    values[side][high_point][vector] = extended[high_point];
                                }
                            }
                        }
                        for (high_point, sums) in sums.iter_mut().enumerate() {
                            let factors = [&values[0][high_point], &values[1][high_point]];
                            accumulate_part(isa, sums, part, factors);
                        }
                    }
                }
                for (high_point, sums) in sums.iter_mut().enumerate() {
                    if I::IS_BIT_SLICED {
                        transpose_bits::<8>(bytemuck::cast_mut(sums));
                    }
                    for low_point in 0..8 {
                        products[(8 * high_point + low_point) * stride + group_index] =
                            sums[low_point];
                    }
                }
            }
        },
    );
    isa.run(
        #[inline(always)]
        || {
            let mut group_weights = Vec::with_capacity(group_count);
            for &weight in &weights.groups.0[..group_count] {
                let mut columns = SUBFIELD_BASIS;
                for column in &mut columns {
                    *column = multiply_elements(isa, *column, weight);
                }
                group_weights.push(isa.build_matrices(bytemuck::cast_ref(&columns)));
            }
            let [mut evaluations, mut lanes] = [Row::zeroed(); 2];
            for (evaluation, planes) in evaluations.0.iter_mut().zip(products.chunks(stride)) {
                sum_weighted_planes(isa, &planes[..group_count], &group_weights, &mut lanes);
                *evaluation = compute_inner_product(isa, &lanes, &weights.lanes);
            }
            evaluations
        },
    )
}
