//! A zero-knowledge proof of one layer of word gates, to two verifiers that hold additive shares
//! of its factors and outputs.
//!
//! Output word `j` gets the weight `γ^j` in the extension field, and each product the sum of the
//! weights of its outputs. That leaves one inner product, which a sumcheck halves until one masked
//! product remains. `PROTOCOL.md` has the security argument.

use sodalis_sketch::SecretBuffer;

use super::extension::{
    ElementRow, InnerProduct, WeightedSum, expand_tensor, list_power_factors, multiply_elements,
    scale_row,
};
use super::field::{ROW_LENGTH, WordRow, multiply_rows};
use super::gates::{Components, WordLayer, count_factor_rows};
use crate::kernel::{InstructionSet, Kernel, dispatch};
use crate::proof::{Element, EquationShare};

const LANE_BIT_COUNT: usize = ROW_LENGTH.ilog2() as usize;

/// One row of `u` and the same row of `v`.
type RowPair = [ElementRow; 2];

static ZERO_ROWS: RowPair = [[WordRow::ZERO; 2]; 2];

fn count_index_bits(length: usize) -> usize {
    length.next_power_of_two().ilog2() as usize
}

/// Returns the number of the prover's messages after the first, which is empty. Each has two
/// elements, and each message yields a challenge.
pub(crate) fn count_messages(layer: &WordLayer) -> usize {
    count_index_bits(layer.count_product_rows()) + LANE_BIT_COUNT + 1
}

/// A product's weight is that of its row times that of its lane.
struct ProductWeights {
    rows: Vec<Element>,
    /// The factors of [`expand_tensor`].
    lane_factors: Vec<[Element; 2]>,
}

impl ProductWeights {
    fn new<I: InstructionSet>(isa: I, layer: &WordLayer, gamma: Element) -> Self {
        let block_length = match layer {
            WordLayer::Terms { block_length, .. } => *block_length,
            WordLayer::Masked(_) => 1,
        };
        let bit_count = LANE_BIT_COUNT + count_index_bits(layer.count_output_rows() * block_length);
        let shift = count_index_bits(block_length);
        let mut lane_factors = list_power_factors(isa, gamma, shift, bit_count);
        let output_weights = expand_tensor(isa, &lane_factors.split_off(LANE_BIT_COUNT));
        let mut rows = Vec::with_capacity(layer.count_product_rows());
        match layer {
            WordLayer::Terms { terms, .. } => {
                for (term, weights) in
                    terms.iter().zip(output_weights.chunks(count_factor_rows(terms)))
                {
                    term.iter().for_each(|_| rows.extend_from_slice(weights));
                }
            }
            WordLayer::Masked(layer) => {
                let subset_sums = list_subset_sums(&output_weights[..layer.count_outputs()]);
                for member in 0..layer.locators.count_members() {
                    let powers = layer.locators.list_powers(member).zip(subset_sums.as_chunks().0);
                    let weight = powers
                        .fold(Element::ZERO, |sum, (power, sums)| sum + sum_selected(sums, power));
                    rows.extend(std::iter::repeat_n(weight, layer.count_member_products()));
                }
            }
        }
        Self { rows, lane_factors }
    }
}

/// Returns the 16 subset sums of every four `weights`.
fn list_subset_sums(weights: &[Element]) -> Vec<[Element; 16]> {
    let add_subsets = |weights: &[Element; 4]| {
        let mut sums = [Element::ZERO; 16];
        for subset in 1..16_usize {
            sums[subset] = sums[subset & (subset - 1)] + weights[subset.trailing_zeros() as usize];
        }
        sums
    };
    weights.as_chunks().0.iter().map(add_subsets).collect()
}

/// Returns the sum of the weights at the set bits of the public word `selection`.
fn sum_selected(subset_sums: &[[Element; 16]; 16], selection: u64) -> Element {
    let select_sum = |index: usize| subset_sums[index][(selection >> (4 * index)) as usize % 16];
    (0..16).fold(Element::ZERO, |sum, index| sum + select_sum(index))
}

/// Passes each message to `send_message`, which returns its challenge. `masks` hide the last
/// entries of `u` and `v`.
pub(crate) fn prove_layer(
    kernel: Kernel,
    layer: &WordLayer,
    [u_mask, v_mask]: [Element; 2],
    mut send_message: impl FnMut(&[Element]) -> Element,
) {
    dispatch!(kernel, |isa| {
        let weights = ProductWeights::new(isa, layer, send_message(&[]));
        let mut buffer = load_vectors(isa, layer, &weights);
        let mut rows = &mut *buffer;
        while rows.len() > 1 {
            rows = halve_vectors(isa, rows, &mut send_message);
        }
        for bit in (0..LANE_BIT_COUNT).rev() {
            let mut halves = [0, 1].map(|half| select_lanes(&rows[0], half << bit, 1 << bit));
            rows[0] = halve_vectors(isa, &mut halves, &mut send_message)[0];
        }
        let [u, v] = rows[0].map(|row| Element(row.map(|words| words.0[0])));
        let cross_term = multiply_elements(isa, u, v_mask) + multiply_elements(isa, u_mask, v);
        send_message(&[cross_term, multiply_elements(isa, u_mask, v_mask)]);
    });
}

/// Returns the weighted left factors as `u`, and the right factors as `v`.
fn load_vectors<I: InstructionSet>(
    isa: I,
    layer: &WordLayer,
    weights: &ProductWeights,
) -> SecretBuffer<RowPair> {
    let lanes = expand_tensor(isa, &weights.lane_factors);
    let lanes = [0, 1].map(|power| WordRow(std::array::from_fn(|lane| lanes[lane].0[power])));
    let mut rows = SecretBuffer::<RowPair>::new_zeroed(weights.rows.len());
    let mut products = rows.iter_mut().zip(&weights.rows);
    isa.run(
        #[inline(always)]
        || {
            layer.visit_products(
                isa,
                Components::Sum,
                #[inline(always)]
                |x, y| {
                    let ([u, v], &weight) = products.next().expect("each product has a weight");
                    let weights = scale_row(isa, &lanes, weight);
                    u[0] = multiply_rows(isa, x, &weights[0]);
                    u[1] = multiply_rows(isa, x, &weights[1]);
                    v[0] = *y;
                },
            )
        },
    );
    rows
}

/// Moves `lane_count` lanes to the front, and clears the others.
fn select_lanes(rows: &RowPair, first_lane: usize, lane_count: usize) -> RowPair {
    let mut result = ZERO_ROWS;
    for (result, row) in result.as_flattened_mut().iter_mut().zip(rows.as_flattened()) {
        result.0[..lane_count].copy_from_slice(&row.0[first_lane..][..lane_count]);
    }
    result
}

/// One round of the sumcheck. It pairs neighbouring rows, a missing one being zero.
fn halve_vectors<I: InstructionSet>(
    isa: I,
    rows: &mut [RowPair],
    send_message: impl FnOnce(&[Element]) -> Element,
) -> &mut [RowPair] {
    let pair_count = rows.len().div_ceil(2);
    // An odd row is replaced by the pair's sum. A row without a neighbour is that sum itself.
    let last_index = rows.len() - 1;
    let locate_sum = |pair: usize| last_index.min(2 * pair + 1);
    let message = isa.run(
        #[inline(always)]
        || {
            let (mut constant, mut quadratic) = (InnerProduct::new(), InnerProduct::new());
            for pair in 0..pair_count {
                if let [even, odd, ..] = &mut rows[2 * pair..] {
                    for index in 0..4 {
                        odd.as_flattened_mut()[index] ^= &even.as_flattened()[index];
                    }
                }
                let ([u0, v0], [u_sum, v_sum]) = (&rows[2 * pair], &rows[locate_sum(pair)]);
                constant.add_rows(isa, u0, v0);
                quadratic.add_rows(isa, u_sum, v_sum);
            }
            [constant.sum_lanes(isa), quadratic.sum_lanes(isa)]
        },
    );
    let challenge = send_message(&message);
    isa.run(
        #[inline(always)]
        || {
            for pair in 0..pair_count {
                for side in [0, 1] {
                    let step = scale_row(isa, &rows[locate_sum(pair)][side], challenge);
                    for power in [0, 1] {
                        rows[pair][side][power] = step[power] ^ &rows[2 * pair][side][power];
                    }
                }
            }
        },
    );
    &mut rows[..pair_count]
}

/// One verifier's shares of a layer's statement and proof.
pub(crate) struct VerifierInput<'a> {
    pub layer: &'a WordLayer<'a>,
    /// The component of the factors that this verifier holds with the prover.
    pub component_index: usize,
    pub outputs: &'a [WordRow],
    pub proof: &'a [Element],
    pub challenges: &'a [Element],
    pub masks: [Element; 2],
}

pub(crate) fn compute_equation_share(kernel: Kernel, input: &VerifierInput) -> EquationShare {
    dispatch!(kernel, |isa| evaluate_proof(isa, input))
}

fn evaluate_proof<I: InstructionSet>(isa: I, input: &VerifierInput) -> EquationShare {
    let &VerifierInput { layer, component_index, masks: [u_mask, v_mask], .. } = input;
    let &[gamma, ref round_challenges @ .., mask_challenge] = input.challenges else {
        unreachable!("a proof has at least 8 challenges");
    };
    let multiply = |left, right| multiply_elements(isa, left, right);
    let weights = ProductWeights::new(isa, layer, gamma);
    let claim = compute_claim(isa, input, gamma, &weights);

    // The rounds pair the rows from the lowest index bit up, then the lanes from the highest down.
    let mut folds: Vec<_> = round_challenges.iter().map(|&r| [Element::ONE + r, r]).collect();
    let mut lane_folds = folds.split_off(folds.len() - LANE_BIT_COUNT);
    lane_folds.reverse();
    let mut coefficients = expand_tensor(isa, &folds).into_iter().zip(&weights.rows);
    let [mut u, mut v] = [WeightedSum::new(), WeightedSum::new()];
    isa.run(
        #[inline(always)]
        || {
            layer.visit_products(
                isa,
                Components::One(component_index),
                #[inline(always)]
                |x, y| {
                    let (fold, &weight) = coefficients.next().expect("each product has a weight");
                    u.add_row(isa, x, multiply_elements(isa, fold, weight));
                    v.add_row(isa, y, fold);
                },
            )
        },
    );
    let v = v.sum_lanes(isa, &expand_tensor(isa, &lane_folds));
    let lane_weights = weights.lane_factors.as_flattened();
    for (coefficient, &weight) in lane_folds.as_flattened_mut().iter_mut().zip(lane_weights) {
        *coefficient = multiply(*coefficient, weight);
    }
    EquationShare {
        u: u.sum_lanes(isa, &expand_tensor(isa, &lane_folds)) + multiply(mask_challenge, u_mask),
        v: v + multiply(mask_challenge, v_mask),
        product: crate::proof::fold_claim(claim, input.proof, &input.challenges[1..], multiply),
    }
}

/// Returns this verifier's share of the weighted sum of the prover's products.
fn compute_claim<I: InstructionSet>(
    isa: I,
    &VerifierInput { layer, component_index, outputs, .. }: &VerifierInput,
    gamma: Element,
    weights: &ProductWeights,
) -> Element {
    let bit_count = LANE_BIT_COUNT + count_index_bits(outputs.len());
    let factors = list_power_factors(isa, gamma, 0, bit_count);
    let [lanes, rows] =
        <[_; 2]>::from(factors.split_at(LANE_BIT_COUNT)).map(|factors| expand_tensor(isa, factors));
    let mut claim = WeightedSum::new();
    isa.run(
        #[inline(always)]
        || {
            for (output, weight) in outputs.iter().zip(rows) {
                claim.add_row(isa, output, weight);
            }
            // The left verifier removes what the prover has added to its message.
            if let (WordLayer::Masked(layer), 1) = (layer, component_index) {
                let product_count = layer.count_member_products();
                layer.visit_common_products(
                    isa,
                    #[inline(always)]
                    |member, row| claim.add_row(isa, row, weights.rows[member * product_count]),
                );
            }
        },
    );
    claim.sum_lanes(isa, &lanes)
}
