//! The verifiers. Every step is linear in their shares, so both run the same code.

use bytemuck::{Pod, Zeroable};

use super::field::{
    Element, Row, compute_inner_product, expand_tensor, multiply_elements, multiply_rows,
};
use super::planes::{Group, build_weights, sum_weighted_planes};
use super::points::{LagrangeBasis, SUBFIELD_BASIS};
use super::{GateWeights, generate_masks, list_batches};
use crate::kernel::{InstructionSet, Kernel, dispatch};
use crate::keys::Key;

/// One verifier's shares of the gates' operands and products, and of the proof.
#[derive(Clone, Copy)]
pub(crate) struct VerifierInput<'a> {
    pub operands: [&'a [Group]; 2],
    pub products: &'a [Group],
    pub proof: &'a [Element],
    pub challenges: &'a [Element],
}

/// One verifier's shares of a batch's final equation, `u * v = product`. The factors are masked,
/// so the other verifier may see them.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct EquationShare {
    pub u: Element,
    pub v: Element,
    pub product: Element,
}

/// Returns this verifier's share for each batch. `key` is its key for this proof.
pub(crate) fn compute_equation_shares(
    kernel: Kernel,
    mut input: VerifierInput,
    key: &Key,
) -> Vec<EquationShare> {
    let mut shares = Vec::new();
    for (batch_index, batch) in list_batches(input.products.len()).enumerate() {
        let (proof, challenges);
        (proof, input.proof) = input.proof.split_at(batch.list_message_lengths().sum());
        (challenges, input.challenges) =
            input.challenges.split_at(batch.list_message_lengths().count());
        let batch_input = VerifierInput {
            operands: input.operands.map(|groups| &groups[batch.groups.clone()]),
            products: &input.products[batch.groups],
            proof,
            challenges,
        };
        let masks = generate_masks(key, batch_index);
        shares.push(dispatch!(kernel, |isa| evaluate_batch(isa, &batch_input, masks)));
    }
    shares
}

/// Returns whether every final equation holds in the field of `multiply`.
pub(crate) fn check_equations(
    shares: [&[EquationShare]; 2],
    multiply: impl Fn(Element, Element) -> Element,
) -> bool {
    shares[0].iter().zip(shares[1]).all(|(left, right)| {
        multiply(left.u + right.u, left.v + right.v) == left.product + right.product
    })
}

/// Turns a share of an inner product into one of the final equation's product. `messages` has a
/// pair for each of `challenges`: those of the halvings, then that of the masks.
pub(crate) fn fold_claim(
    mut claim: Element,
    messages: &[Element],
    challenges: &[Element],
    multiply: impl Fn(Element, Element) -> Element,
) -> Element {
    for (index, (&[first, quadratic], &challenge)) in
        messages.as_chunks().0.iter().zip(challenges).enumerate()
    {
        let is_halving = index + 1 < challenges.len();
        let [constant, linear] =
            if is_halving { [first, claim + quadratic] } else { [claim, first] };
        claim = constant + multiply(challenge, linear + multiply(challenge, quadratic));
    }
    claim
}

/// A coefficient for each bit of a batch, as a product of four factors.
struct BitCoefficients<'a> {
    groups: &'a Row,
    blocks: &'a [Element],
    lanes: &'a Row,
    bits: &'a Row,
}

fn evaluate_batch<I: InstructionSet>(
    isa: I,
    input: &VerifierInput,
    [u_mask, v_mask]: [Element; 2],
) -> EquationShare {
    let &[gamma, argument, ref round_challenges @ .., mask_challenge] = input.challenges else {
        unreachable!("a batch has at least 12 challenges");
    };
    let weights = GateWeights::new(isa, gamma);
    let basis = LagrangeBasis::new(isa, argument);
    let (evaluations, messages) = input.proof.split_first_chunk().expect("64 evaluations");

    // Q(argument), from its values at the word points (the gates' products) and at the others.
    let product_coefficients = BitCoefficients {
        groups: &weights.groups,
        blocks: &SUBFIELD_BASIS,
        lanes: &weights.lanes,
        bits: &basis.product[0],
    };
    let claim = sum_bits(isa, input.products, &product_coefficients)
        + compute_inner_product(isa, &Row(*evaluations), &basis.product[1]);

    // The folded u and v. The rounds pair the blocks, then the groups, then the lanes.
    let folds: Vec<_> = round_challenges.iter().map(|&r| [Element::ONE + r, r]).collect();
    let (row_folds, lane_folds) = folds.split_at(folds.len() - 6);
    let (block_folds, group_folds) = row_folds.split_at(3);
    let [blocks, groups, lanes] =
        [block_folds, group_folds, lane_folds].map(|f| expand_tensor(isa, f));
    let u_coefficients = BitCoefficients {
        groups: &multiply_rows(isa, &groups, &weights.groups),
        blocks: &blocks.0[..8],
        lanes: &multiply_rows(isa, &lanes, &weights.lanes),
        bits: &basis.word,
    };
    let v_blocks: [_; 8] =
        std::array::from_fn(|b| multiply_elements(isa, blocks.0[b], SUBFIELD_BASIS[b]));
    let v_coefficients =
        BitCoefficients { groups: &groups, blocks: &v_blocks, lanes: &lanes, bits: &basis.word };
    EquationShare {
        u: sum_bits(isa, input.operands[0], &u_coefficients)
            + multiply_elements(isa, mask_challenge, u_mask),
        v: sum_bits(isa, input.operands[1], &v_coefficients)
            + multiply_elements(isa, mask_challenge, v_mask),
        product: fold_claim(claim, messages, &input.challenges[2..], |left, right| {
            multiply_elements(isa, left, right)
        }),
    }
}

/// Returns the sum of the coefficients of the set bits, in one pass and without storing a vector.
fn sum_bits<I: InstructionSet>(
    isa: I,
    groups: &[Group],
    coefficients: &BitCoefficients,
) -> Element {
    let plane_weights = build_weights(isa, coefficients.bits, coefficients.blocks);
    isa.run(
        #[inline(always)]
        || {
            let [mut group_sums, mut lane_sums] = [Row::zeroed(); 2];
            for (group, sum) in groups.iter().zip(&mut group_sums.0) {
                sum_weighted_planes(isa, group.as_flattened(), &plane_weights, &mut lane_sums);
                *sum = compute_inner_product(isa, &lane_sums, coefficients.lanes);
            }
            compute_inner_product(isa, &group_sums, coefficients.groups)
        },
    )
}
