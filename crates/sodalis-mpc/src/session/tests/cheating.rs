//! A party that cheats consistently: its messages, digests and proof all match its own state.

use crate::keys::Key;
use crate::test_support::{CONTEXT, InterceptedChannel, Workload, evaluate_and_open, run_session};
use crate::testing::{MemoryChannel, run_parties};
use crate::{MessageKind, MpcError, PartyIndex, Session};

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
        Workload::generate_random(3, 1, 1),
        Workload::generate_random(40, 120_000, 2),
        Workload::generate_shallow(40, 100, 3),
    ] {
        let workloads = [workload];
        for cheater in PartyIndex::ALL {
            let circuit = &workloads[0].circuit;
            let has_gates = |&index: &usize| !circuit.get_gate_registers(index).is_empty();
            for layer_index in (0..circuit.get_depth()).filter(has_gates) {
                for select_bit in bit_selectors {
                    run_parties(async |party, channel| {
                        if party != cheater {
                            let error = run_until_abort(party, channel, &workloads).await;
                            return assert_eq!(error, MpcError::InvalidProof { prover: cheater });
                        }
                        let mut session =
                            Session::start_on_channel(channel, party, &CONTEXT).unwrap();
                        session.gate_fault = Some((layer_index, select_bit));
                        // The honest parties' proofs hold, so the cheater's state is consistent.
                        let result = evaluate_and_open(&mut session, Some(party), &workloads).await;
                        assert!(result.unwrap_err().is_retryable());
                    });
                }
            }
        }
    }
}

#[test]
fn a_party_that_alters_its_input_components_is_rejected() {
    let workloads = [Workload::generate_random(8, 1000, 1)];
    for cheater in PartyIndex::ALL {
        let mut altered = [Workload::generate_random(8, 1000, 1)];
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
    let workloads = [Workload::generate_random(3, 1, 1)];
    let record_messages = |(context, input_id), kind: MessageKind| {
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
            session.bind_inputs(&[input_id]);
            evaluate_and_open(&mut session, Some(party), &workloads).await.unwrap();
            drop(session);
            messages
        })
    };
    for (kind, is_equal) in [(MessageKind::Gate, true), (MessageKind::Challenges, false)] {
        let expected = record_messages(([1; 32], [1; 32]), kind);
        for other in [([2; 32], [1; 32]), ([1; 32], [2; 32])] {
            assert_eq!(record_messages(other, kind) == expected, is_equal, "kind={kind:?}");
        }
    }
}
