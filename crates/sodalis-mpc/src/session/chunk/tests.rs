//! A party that cheats consistently: its messages, digests and proof all match its own state.

use super::*;
use crate::Session;
use crate::test_support::{CONTEXT, InterceptedChannel, Workload, evaluate_and_open, run_session};
use crate::testing::{MemoryChannel, run_parties};

/// Evaluates `workload` as one chunk, with one product of layer `layer_index` flipped.
/// `select_bit` maps the layer's bit count to the index of that product.
async fn run_cheater(
    party: PartyIndex,
    channel: MemoryChannel,
    workload: &Workload,
    layer_index: usize,
    select_bit: fn(usize) -> usize,
) -> Result<(), MpcError> {
    let Session { mut peers, kernel, mut prover, .. } = Session::start(channel, party, &CONTEXT)?;
    let read_input = |range, words: &mut [u64]| workload.read_input(Some(party), range, words);
    let job = Job {
        circuit: &workload.circuit,
        cell_count: workload.cell_count,
        read_input: &read_input,
    };
    let mut outputs = job.allocate_outputs(2);
    let mut chunk =
        Chunk::new(kernel, job, 0..job.cell_count.div_ceil(64), 0, peers.context_digest);
    for _ in 0..layer_index {
        assert!(chunk.run_round(&mut peers, &mut prover, &mut outputs).await?.is_continue());
    }
    chunk.receive_round(&mut peers).await?;
    let mut message = chunk.compute_layer(&mut peers).await?;
    let bit_index = select_bit(8 * message.get_payload().len());
    chunk.evaluator.flip_product(layer_index, &mut message, bit_index);
    chunk.send_round(&mut peers, &mut prover, Some(message)).await?;
    while chunk.run_round(&mut peers, &mut prover, &mut outputs).await?.is_continue() {}
    Ok(())
}

/// Runs an honest party, which must abort without sending an opening.
async fn run_until_abort(
    party: PartyIndex,
    inner: MemoryChannel,
    workloads: &[Workload],
) -> MpcError {
    let intercept = |_, message: &mut Vec<u8>| {
        assert!(MessageKind::parse_header(message) < Some(MessageKind::Opening), "{party} opened");
    };
    run_session(party, InterceptedChannel { inner, intercept }, workloads).await.unwrap_err()
}

#[test]
fn both_verifiers_reject_a_flipped_gate_with_an_honest_proof() {
    let bit_selectors: [fn(usize) -> usize; 3] = [|_| 0, |count| count / 3, |count| count - 1];
    for workload in [
        Workload::generate(3, 1, 1),
        Workload::generate(40, 80_000, 2),
        Workload::generate_shallow(40, 100, 3),
    ] {
        let workloads = [workload];
        for cheater in PartyIndex::ALL {
            for layer_index in 0..workloads[0].circuit.get_gate_depth() {
                for select_bit in bit_selectors {
                    run_parties(async |party, channel| {
                        if party != cheater {
                            let error = run_until_abort(party, channel, &workloads).await;
                            return assert_eq!(error, MpcError::InvalidProof { prover: cheater });
                        }
                        // The honest parties' proofs hold, so the cheater's state is consistent.
                        let result =
                            run_cheater(party, channel, &workloads[0], layer_index, select_bit);
                        assert_eq!(result.await, Ok(()));
                    });
                }
            }
        }
    }
}

#[test]
fn a_party_that_alters_its_input_components_is_rejected() {
    let workloads = [Workload::generate(8, 1000, 1)];
    for cheater in PartyIndex::ALL {
        let mut altered = [Workload::generate(8, 1000, 1)];
        altered[0].components.clone_from(&workloads[0].components);
        altered[0].components[5][cheater.to_usize()][3] ^= 1;
        run_parties(async |party, channel| {
            if party == cheater {
                assert!(run_session(party, channel, &altered).await.is_err());
            } else {
                let error = run_until_abort(party, channel, &workloads).await;
                assert!(matches!(error, MpcError::InvalidProof { .. }), "{error}");
            }
        });
    }
}

#[test]
fn challenges_depend_on_the_context_for_equal_keys_and_gate_messages() {
    let workloads = [Workload::generate(3, 1, 1)];
    let record_messages = |context: [u8; 32], kind: MessageKind| {
        run_parties(async |party, inner| {
            let mut messages = Vec::new();
            let intercept = |_, message: &mut Vec<u8>| {
                if MessageKind::parse_header(message) == Some(kind) {
                    messages.push(message.clone());
                }
            };
            let keys = [1, 2].map(|byte| Key::copy_from(&[byte; 32]));
            let channel = InterceptedChannel { inner, intercept };
            let mut session = Session::start_with_keys(channel, party, &context, keys).unwrap();
            evaluate_and_open(&mut session, Some(party), &workloads).await.unwrap();
            drop(session);
            messages
        })
    };
    for (kind, is_equal) in [(MessageKind::Gate, true), (MessageKind::Challenges, false)] {
        let [first, second] = [[1; 32], [2; 32]].map(|context| record_messages(context, kind));
        assert_eq!(first == second, is_equal, "kind={kind:?}");
    }
}
