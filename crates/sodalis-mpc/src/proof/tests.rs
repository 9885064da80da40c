//! Completeness, soundness and agreement of the kernels, without a channel.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};

use super::*;
use crate::Kernel;

const GROUP_BIT_COUNT: usize = 8 * size_of::<Group>();

/// Shares of random gates, indexed by verifier.
struct Statement {
    operands: [[SecretBuffer<Group>; 2]; 2],
    products: [SecretBuffer<Group>; 2],
}

fn get_bytes(groups: &[Group]) -> &[u8] {
    bytemuck::cast_slice(groups)
}

impl Statement {
    fn generate_random(group_count: usize, rng: &mut StdRng) -> Self {
        let mut generate_share = || {
            let mut share = SecretBuffer::new_zeroed(group_count);
            rng.fill_bytes(bytemuck::cast_slice_mut(&mut share));
            share
        };
        let operands = [(); 2].map(|()| [(); 2].map(|()| generate_share()));
        let [mut left, right] = [(); 2].map(|()| generate_share());
        for (index, byte) in bytemuck::cast_slice_mut::<_, u8>(&mut left).iter_mut().enumerate() {
            let [x, y] =
                operands.each_ref().map(|[a, b]| get_bytes(a)[index] ^ get_bytes(b)[index]);
            *byte = x & y ^ get_bytes(&right)[index];
        }
        Self { operands, products: [left, right] }
    }

    fn flip_product(&mut self, gate: usize) {
        bytemuck::cast_slice_mut::<_, u8>(&mut self.products[0])[gate / 8] ^= 1 << (gate % 8);
    }

    /// Returns the verdict and all messages. The keys are fixed, so the messages are too.
    fn run_proof(&self, kernel: Kernel) -> (bool, Vec<u8>) {
        let group_count = self.products[0].len();
        let keys = [1, 2].map(|byte| Key::copy_from(&[byte; 32]));
        let start_transcript = || Transcript::new(Key::copy_from(&[3; 32]), &[4; 32], &[5; 32]);
        let input = ProverInput(self.operands.each_ref().map(|[left, right]| [&**left, &**right]));
        let proof = Prover::new().prove_gates(kernel, &input, &keys, start_transcript());
        let challenges = start_transcript().replay_proof(group_count, &proof.padded_messages);
        assert!(
            challenges == proof.challenges && challenges.len() == count_challenges(group_count)
        );
        let pads = generate_pads(&keys[1], count_proof_elements(group_count));
        let [left, right] = [0, 1].map(|verifier| {
            let input = VerifierInput {
                operands: self.operands.each_ref().map(|shares| &*shares[verifier]),
                products: &self.products[verifier],
                proof: [&proof.padded_messages[..], &pads][verifier],
                challenges: &challenges,
            };
            compute_equation_shares(kernel, input, &keys[verifier])
        });
        let messages: [&[u8]; 3] = [
            bytemuck::cast_slice(&proof.padded_messages),
            bytemuck::cast_slice(&left),
            bytemuck::cast_slice(&right),
        ];
        (check_equations([&left, &right], |u, v| multiply_scalars(kernel, u, v)), messages.concat())
    }
}

#[test]
fn every_kernel_accepts_correct_gates_with_the_portable_messages() {
    let mut rng = StdRng::seed_from_u64(1);
    let portable = Kernel::list_supported().last().unwrap();
    for group_count in [1, 2, 3, 5, 8, 37, 64, 65, 131] {
        let statement = Statement::generate_random(group_count, &mut rng);
        let expected = statement.run_proof(portable);
        assert!(expected.0, "group_count={group_count}");
        for kernel in Kernel::list_supported() {
            assert!(statement.run_proof(kernel) == expected, "{kernel}, group_count={group_count}");
        }
    }
}

#[test]
fn one_wrong_product_is_rejected_at_any_index() {
    let mut rng = StdRng::seed_from_u64(2);
    for (group_count, trial_count) in [(1, 200), (3, 50), (67, 20)] {
        let mut statement = Statement::generate_random(group_count, &mut rng);
        let gate_count = group_count * GROUP_BIT_COUNT;
        let random_gates = (0..trial_count).map(|_| rng.random_range(0..gate_count));
        for gate in random_gates.chain([0, gate_count - 1]) {
            statement.flip_product(gate);
            assert!(!statement.run_proof(Kernel::detect_fastest()).0, "gate={gate}");
            statement.flip_product(gate);
        }
    }
}

/// Two errors would cancel if a bit, lane, plane, block or group index did not affect the weight.
#[test]
fn two_wrong_products_do_not_cancel() {
    let mut statement = Statement::generate_random(65, &mut StdRng::seed_from_u64(3));
    statement.flip_product(0);
    for gate in (0..=(64 * GROUP_BIT_COUNT).ilog2()).map(|bit| 1 << bit) {
        statement.flip_product(gate);
        assert!(!statement.run_proof(Kernel::detect_fastest()).0, "gates 0 and {gate}");
        statement.flip_product(gate);
    }
}

#[test]
fn challenges_depend_on_every_input_of_the_transcript() {
    let derive_challenge = |[salt, commitment, digest, first, second]: [u8; 5]| {
        let mut transcript =
            Transcript::new(Key::copy_from(&[salt; 32]), &[commitment; 32], &[digest; 32]);
        transcript.derive_challenge(&[Element([0, first.into()])]);
        transcript.derive_challenge(&[Element([0, second.into()])])
    };
    for index in 0..5 {
        let inputs = std::array::from_fn(|other| u8::from(other == index));
        assert!(derive_challenge(inputs) != derive_challenge([0; 5]), "index={index}");
    }
}

#[test]
fn no_pad_or_mask_is_used_twice() {
    let key = Key::generate_random();
    let mut elements =
        generate_pads(&key, count_proof_elements(3 * MAX_BATCH_GROUP_COUNT)).to_vec();
    elements.extend((0..3).flat_map(|batch_index| generate_masks(&key, batch_index)));
    let distinct: BTreeSet<_> = elements.iter().map(|element| element.0).collect();
    assert_eq!(distinct.len(), elements.len());
}
