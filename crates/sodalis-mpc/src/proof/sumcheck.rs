//! The rounds that halve the vectors `u` and `v` of an inner-product claim.

use bytemuck::Zeroable;

use super::field::{Element, Multiplier, ProductSum, Row, multiply_elements, multiply_rows};
use crate::kernel::InstructionSet;

/// One row of `u` and the same row of `v`.
pub(super) type RowPair = [Row; 2];

/// Reduces the sum of `lane_weights[l] * u[r][l] * v[r][l]` to one product, and returns its two
/// factors. `send_message` receives each round's `[q0, q2]` and returns its challenge.
///
/// Each round pairs neighbours, a missing one being zero: first rows, then lanes. Keeping the
/// lanes apart until the rows are folded means that their weights multiply only one row.
pub(super) fn fold_vectors<I: InstructionSet>(
    isa: I,
    rows: &mut [RowPair],
    lane_weights: &Row,
    mut send_message: impl FnMut(&[Element]) -> Element,
) -> [Element; 2] {
    let mut stride = 1;
    while stride < rows.len() {
        let challenge = send_message(&compute_row_message(isa, rows, stride, lane_weights));
        fold_rows(isa, rows, stride, challenge);
        stride *= 2;
    }
    let mut lanes = [multiply_rows(isa, &rows[0][0], lane_weights).0, rows[0][1].0];
    for pair_count in [32, 16, 8, 4, 2, 1] {
        let challenge = send_message(&compute_lane_message(isa, &lanes, pair_count));
        fold_lanes(isa, &mut lanes, pair_count, challenge);
    }
    [lanes[0][0], lanes[1][0]]
}

static ZERO_ROWS: RowPair = [Row([Element::ZERO; 64]); 2];

/// The rows that remain are those at multiples of `stride`.
fn compute_row_message<I: InstructionSet>(
    isa: I,
    rows: &[RowPair],
    stride: usize,
    lane_weights: &Row,
) -> [Element; 2] {
    isa.run(
        #[inline(always)]
        || {
            let weights = lane_weights.as_packed::<I>();
            let mut lane_sums = vec![[ProductSum::<I>::new(); 2]; weights.len()];
            for pair in rows.chunks(2 * stride) {
                let ([u0, v0], [u1, v1]) = (&pair[0], pair.get(stride).unwrap_or(&ZERO_ROWS));
                let [u0, v0, u1, v1] = [u0, v0, u1, v1].map(Row::as_packed::<I>);
                for (index, [constant, quadratic]) in lane_sums.iter_mut().enumerate() {
                    let [u0, v0, u1, v1] = [u0[index], v0[index], u1[index], v1[index]];
                    constant.add_product(isa, u0, v0);
                    quadratic.add_product(isa, isa.xor_packed(u0, u1), isa.xor_packed(v0, v1));
                }
            }
            let mut message = [Element::ZERO; 2];
            for (index, coefficient) in message.iter_mut().enumerate() {
                let mut sum = ProductSum::new();
                for (sums, &weight) in lane_sums.iter().zip(weights) {
                    sum.add_product(isa, sums[index].reduce_lanes(isa), weight);
                }
                *coefficient = sum.sum_lanes(isa);
            }
            message
        },
    )
}

fn fold_rows<I: InstructionSet>(isa: I, rows: &mut [RowPair], stride: usize, challenge: Element) {
    isa.run(
        #[inline(always)]
        || {
            let multiplier = Multiplier::new(isa, challenge);
            for pair in rows.chunks_mut(2 * stride) {
                let (even, rest) = pair.split_at_mut(1);
                let odd = rest.get(stride - 1).unwrap_or(&ZERO_ROWS);
                let even: &mut [I::Packed] = bytemuck::cast_slice_mut(even);
                for (even, &odd) in even.iter_mut().zip(bytemuck::cast_slice(odd)) {
                    let step = multiplier.multiply_packed(isa, isa.xor_packed(*even, odd));
                    *even = isa.xor_packed(*even, step);
                }
            }
        },
    )
}

fn compute_lane_message<I: InstructionSet>(
    isa: I,
    [u, v]: &[[Element; 64]; 2],
    pair_count: usize,
) -> [Element; 2] {
    isa.run(
        #[inline(always)]
        || {
            let [mut constant, mut quadratic] = <[Element; 2]>::zeroed();
            for (&[u0, u1], &[v0, v1]) in
                u.as_chunks().0.iter().zip(v.as_chunks().0).take(pair_count)
            {
                constant = constant + multiply_elements(isa, u0, v0);
                quadratic = quadratic + multiply_elements(isa, u0 + u1, v0 + v1);
            }
            [constant, quadratic]
        },
    )
}

fn fold_lanes<I: InstructionSet>(
    isa: I,
    vectors: &mut [[Element; 64]; 2],
    pair_count: usize,
    challenge: Element,
) {
    isa.run(
        #[inline(always)]
        || {
            for lanes in vectors {
                for index in 0..pair_count {
                    let (even, odd) = (lanes[2 * index], lanes[2 * index + 1]);
                    lanes[index] = even + multiply_elements(isa, challenge, even + odd);
                }
            }
        },
    )
}
