//! A zero-knowledge proof that `x * y = t` for every gate, where two verifiers hold additive
//! shares of the bits `x`, `y` and `t`, and the prover knows all of them.
//!
//! A random linear combination turns the gates into one claim about a polynomial `Q`. Evaluating
//! `Q` at a random argument leaves an inner product over GF(2^128), with one term for 64 gates,
//! and a sumcheck halves that until one masked product remains. `PROTOCOL.md` gives the
//! details and the security argument.

mod extension;
mod field;
mod planes;
mod points;
mod prover;
mod sumcheck;
#[cfg(test)]
mod tests;
mod transcript;
mod verifier;

use std::iter::repeat_n;
use std::ops::Range;

use sodalis_sketch::SecretBuffer;

pub(crate) use field::Element;
pub(crate) use planes::Group;
pub(crate) use prover::{Prover, ProverInput};
pub(crate) use transcript::Transcript;
pub(crate) use verifier::{
    EquationShare, VerifierInput, check_equations, compute_equation_shares, fold_claim,
};

use crate::kernel::{InstructionSet, Kernel, dispatch};
use crate::keys::Key;
use field::{Row, compute_powers, multiply_elements};

/// The group weights of a batch fill at most one row, and its vectors at most 1 MiB.
pub(crate) const MAX_BATCH_GROUP_COUNT: usize = 64;

/// Consecutive groups that are proved together.
struct Batch {
    groups: Range<usize>,
}

impl Batch {
    /// Returns the element count of each of the prover's messages. Each yields one challenge.
    fn list_message_lengths(&self) -> impl Iterator<Item = usize> + use<> {
        let round_count = (512 * self.groups.len()).next_power_of_two().ilog2() as usize;
        [0, 64].into_iter().chain(repeat_n(2, round_count + 1))
    }
}

fn list_batches(group_count: usize) -> impl Iterator<Item = Batch> {
    let starts = (0..group_count).step_by(MAX_BATCH_GROUP_COUNT);
    starts.map(move |start| Batch { groups: start..group_count.min(start + MAX_BATCH_GROUP_COUNT) })
}

pub(crate) fn count_proof_elements(group_count: usize) -> usize {
    list_batches(group_count).flat_map(|batch| batch.list_message_lengths()).sum()
}

pub(crate) fn count_challenges(group_count: usize) -> usize {
    list_batches(group_count).flat_map(|batch| batch.list_message_lengths()).count()
}

pub(crate) fn multiply_scalars(kernel: Kernel, left: Element, right: Element) -> Element {
    dispatch!(kernel, |isa| multiply_elements(isa, left, right))
}

/// Returns the right verifier's share of the proof.
pub(crate) fn generate_pads(right_key: &Key, element_count: usize) -> SecretBuffer<Element> {
    let mut pads = SecretBuffer::new_zeroed(element_count);
    right_key.derive_bytes("pads", 0, bytemuck::cast_slice_mut(&mut pads));
    pads
}

/// Returns one verifier's shares of the masks of the final `u` and `v`.
pub(crate) fn generate_masks(key: &Key, batch_index: usize) -> [Element; 2] {
    let mut masks = [Element::ZERO; 2];
    key.derive_bytes("masks", batch_index, bytemuck::bytes_of_mut(&mut masks));
    masks
}

/// The word in group `g`, block `b` and lane `l` has the weight `γ^(64 g) * ξ^b * γ^l`.
///
/// Errors are bits, and the `ξ^b` are linearly independent over GF(2), so the 8 words that share
/// a power of `γ` cannot cancel. That lets the prover add them up in GF(2^8).
struct GateWeights {
    groups: Row,
    lanes: Row,
}

impl GateWeights {
    fn new<I: InstructionSet>(isa: I, gamma: Element) -> Self {
        let lanes = compute_powers(isa, gamma);
        Self { groups: compute_powers(isa, multiply_elements(isa, lanes.0[63], gamma)), lanes }
    }
}
