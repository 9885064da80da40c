//! The prover, which knows both components of every operand.

use std::ops::Range;

use bytemuck::Zeroable;
use sodalis_sketch::SecretBuffer;

use super::extension::evaluate_product_polynomial;
use super::field::{Element, multiply_elements};
use super::planes::{Group, add_groups, build_weights, set_block_weights, sum_weighted_planes};
use super::points::{LagrangeBasis, SUBFIELD_BASIS};
use super::sumcheck::{RowPair, fold_vectors};
use super::{GateWeights, MAX_BATCH_GROUP_COUNT, Transcript, count_proof_elements};
use super::{generate_masks, generate_pads, list_batches};
use crate::kernel::{InstructionSet, Kernel, dispatch};
use crate::keys::Key;

/// The gates' operands, as `[side][component]`.
pub(crate) struct ProverInput<'a>(pub [[&'a [Group]; 2]; 2]);

impl ProverInput<'_> {
    pub(super) fn count_groups(&self) -> usize {
        self.0[0][0].len()
    }

    pub(super) fn get_components(&self, side: usize, group_index: usize) -> [&Group; 2] {
        self.0[side].map(|groups| &groups[group_index])
    }

    fn select_groups(&self, range: Range<usize>) -> Self {
        Self(self.0.map(|components| components.map(|groups| &groups[range.clone()])))
    }
}

pub(crate) struct Proof {
    /// For the left verifier. The pads are the right verifier's share.
    pub padded_messages: Vec<Element>,
    /// For the right verifier.
    pub challenges: Vec<Element>,
}

/// Holds the working memory, which all proofs of a session reuse.
pub(crate) struct Prover {
    rows: SecretBuffer<RowPair>,
}

impl Prover {
    pub fn new() -> Self {
        Self { rows: SecretBuffer::new_zeroed(0) }
    }

    /// `keys` are this proof's keys for the left and the right verifier.
    pub fn prove_gates(
        &mut self,
        kernel: Kernel,
        input: &ProverInput,
        [left_key, right_key]: &[Key; 2],
        mut transcript: Transcript,
    ) -> Proof {
        let group_count = input.count_groups();
        let row_count = 8 * group_count.min(MAX_BATCH_GROUP_COUNT);
        if self.rows.len() < row_count {
            self.rows = SecretBuffer::new_zeroed(row_count);
        }
        let pads = generate_pads(right_key, count_proof_elements(group_count));
        let mut padded_messages = Vec::with_capacity(pads.len());
        let mut send_message = |message: &[Element]| {
            let start = padded_messages.len();
            padded_messages.extend(message.iter().zip(&pads[start..]).map(|(&a, &b)| a + b));
            transcript.derive_challenge(&padded_messages[start..])
        };
        for (batch_index, batch) in list_batches(group_count).enumerate() {
            let [left, right] = [left_key, right_key].map(|key| generate_masks(key, batch_index));
            let masks = [left[0] + right[0], left[1] + right[1]];
            let input = input.select_groups(batch.groups);
            let rows = &mut self.rows[..8 * input.count_groups()];
            dispatch!(kernel, |isa| prove_batch(isa, &input, masks, rows, &mut send_message));
        }
        Proof { padded_messages, challenges: transcript.into_challenges() }
    }
}

fn prove_batch<I: InstructionSet>(
    isa: I,
    input: &ProverInput,
    [u_mask, v_mask]: [Element; 2],
    rows: &mut [RowPair],
    mut send_message: impl FnMut(&[Element]) -> Element,
) {
    let weights = GateWeights::new(isa, send_message(&[]));
    let evaluations =
        evaluate_product_polynomial(isa, input, &weights, bytemuck::cast_slice_mut(rows));
    let basis = LagrangeBasis::new(isa, send_message(&evaluations.0));
    evaluate_words(isa, input, &weights, &basis, rows);
    let [u, v] = fold_vectors(isa, rows, &weights.lanes, &mut send_message);
    let cross_term = multiply_elements(isa, u, v_mask) + multiply_elements(isa, u_mask, v);
    send_message(&[cross_term, multiply_elements(isa, u_mask, v_mask)]);
}

/// Evaluates every word's polynomial with `basis`. Group weights go into `u` and block weights
/// into `v`, both as part of the linear map, so that no element is multiplied.
fn evaluate_words<I: InstructionSet>(
    isa: I,
    input: &ProverInput,
    weights: &GateWeights,
    basis: &LagrangeBasis,
    rows: &mut [RowPair],
) {
    let v_weights = build_weights(isa, &basis.word, &SUBFIELD_BASIS);
    isa.run(
        #[inline(always)]
        || {
            let mut u_weights = [Zeroable::zeroed(); 8];
            let mut operand = Group::zeroed();
            for (group_index, rows) in rows.chunks_exact_mut(8).enumerate() {
                set_block_weights(isa, &basis.word, weights.groups.0[group_index], &mut u_weights);
                for side in 0..2 {
                    add_groups(isa, input.get_components(side, group_index), &mut operand);
                    for (block, row) in rows.iter_mut().enumerate() {
                        let weights =
                            if side == 0 { &u_weights } else { &v_weights[8 * block..][..8] };
                        sum_weighted_planes(isa, &operand[block], weights, &mut row[side]);
                    }
                }
            }
        },
    )
}
