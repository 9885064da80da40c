//! One party's channel alters one message.

use std::collections::BTreeSet;

use crate::test_support::{InterceptedChannel, Workload, evaluate_plaintext, run_session};
use crate::testing::run_parties;
use crate::{MessageKind, MpcError, PartyIndex};

/// What one party sent, before any alteration, and how it ended.
struct Outcome {
    messages: Vec<(PartyIndex, MessageKind, usize)>,
    result: Result<Vec<Vec<u64>>, MpcError>,
}

impl Outcome {
    fn has_sent_opening(&self) -> bool {
        self.messages.iter().any(|&(_, kind, _)| kind >= MessageKind::Opening)
    }
}

/// Applies `alter` to the message of `cheater` that has the index `message_index`.
fn run_tampered(
    workloads: &[Workload],
    cheater: PartyIndex,
    message_index: usize,
    alter: impl Fn(&mut Vec<u8>) + Sync,
) -> [Outcome; 3] {
    run_parties(async |party, inner| {
        let mut messages = Vec::new();
        let intercept = |to, message: &mut Vec<u8>| {
            messages.push((to, MessageKind::parse_header(message).unwrap(), message.len() - 1));
            if party == cheater && messages.len() == message_index + 1 {
                alter(message);
            }
        };
        let result = run_session(party, InterceptedChannel { inner, intercept }, workloads).await;
        Outcome { messages, result }
    })
}

/// Calls `check` with each party and each of its messages: index, recipient, kind, payload length.
fn visit_messages(
    workloads: &[Workload],
    check: impl Fn(PartyIndex, usize, (PartyIndex, MessageKind, usize)),
) {
    for cheater in PartyIndex::ALL {
        let messages = &run_tampered(workloads, cheater, 0, |_| {})[cheater.to_usize()].messages;
        let kinds: BTreeSet<_> = messages.iter().map(|&(_, kind, _)| kind).collect();
        let is_expected = |&kind: &_| kind <= MessageKind::OpeningDigest;
        assert_eq!(kinds, MessageKind::ALL.into_iter().filter(is_expected).collect());
        for (message_index, &message) in messages.iter().enumerate() {
            check(cheater, message_index, message);
        }
    }
}

fn find_third_party(first: PartyIndex, second: PartyIndex) -> PartyIndex {
    PartyIndex::ALL.into_iter().find(|&party| party != first && party != second).unwrap()
}

/// Returns the error of the check that covers byte `offset` of a payload.
fn predict_error(
    cheater: PartyIndex,
    to: PartyIndex,
    kind: MessageKind,
    offset: usize,
) -> MpcError {
    let third = find_third_party(cheater, to);
    match kind {
        MessageKind::Setup if offset < 32 => MpcError::ContextMismatch { peer: cheater },
        MessageKind::Setup | MessageKind::Gate | MessageKind::Proof | MessageKind::Challenges => {
            MpcError::TranscriptMismatch { prover: cheater }
        }
        MessageKind::Report if offset < 32 => MpcError::TranscriptMismatch { prover: third },
        MessageKind::Report => MpcError::InvalidProof { prover: third },
        MessageKind::PaddedOpening
        | MessageKind::PaddedOpeningDigest
        | MessageKind::Opening
        | MessageKind::OpeningDigest => MpcError::OpeningMismatch,
        _ => unreachable!("Boolean circuits send no {kind:?} message"),
    }
}

fn assert_flips_are_detected(workloads: &[Workload], position_count: usize) {
    let expected = evaluate_plaintext(workloads);
    visit_messages(workloads, |cheater, message_index, (to, kind, length)| {
        for position in 0..position_count {
            let bit = (8 * length - 1) * position / (position_count - 1);
            let flip_bit = |message: &mut Vec<u8>| message[1 + bit / 8] ^= 1 << (bit % 8);
            let outcomes = run_tampered(workloads, cheater, message_index, flip_bit);
            let case = format!("{cheater}, message {message_index} ({kind:?}), bit {bit}");

            let get_error =
                |party: PartyIndex| outcomes[party.to_usize()].result.as_ref().expect_err(&case);
            // A wrong key or gate can stop the other honest party first, at a padded opening.
            let error = match get_error(to) {
                error if error.is_retryable() && kind <= MessageKind::Gate => {
                    get_error(find_third_party(cheater, to))
                }
                error => error,
            };
            let expected_error = predict_error(cheater, to, kind, bit / 8);
            // A wrong key or gate also makes the recipient's view of an honest proof or of a padded
            // value inconsistent, and a party may check those first.
            let is_consequence = kind <= MessageKind::Gate
                && (matches!(error, MpcError::InvalidProof { prover } if *prover != cheater)
                    || *error == MpcError::OpeningMismatch);
            assert!(*error == expected_error || is_consequence, "{case}: {error}");
            assert!(!error.is_retryable(), "{case}");

            for honest in [cheater.get_next(), cheater.get_previous()] {
                let outcome = &outcomes[honest.to_usize()];
                assert!(
                    outcome.result.as_ref().ok().is_none_or(|opened| *opened == expected),
                    "{case}"
                );
                let must_abort =
                    kind < MessageKind::Report || (kind < MessageKind::Opening && honest == to);
                assert!(!(must_abort && outcome.has_sent_opening()), "{case}: {honest} opened");
            }
        }
    });
}

#[test]
fn a_flipped_bit_in_any_message_is_detected() {
    assert_flips_are_detected(&[Workload::generate_shallow(24, 200, 1)], 9);
}

#[test]
fn a_flipped_bit_in_any_segment_is_detected() {
    // Two segments, and a second job of another depth.
    assert_flips_are_detected(
        &[Workload::generate_random(8, 320_000, 1), Workload::generate_shallow(8, 9, 2)],
        3,
    );
}

#[test]
fn a_wrong_length_or_kind_is_rejected() {
    let workloads = [Workload::generate_shallow(8, 200, 1)];
    visit_messages(&workloads, |peer, message_index, (to, kind, length)| {
        let assert_error = |alter: &(dyn Fn(&mut Vec<u8>) + Sync), expected: MpcError| {
            let outcomes = run_tampered(&workloads, peer, message_index, alter);
            assert_eq!(outcomes[to.to_usize()].result, Err(expected));
        };
        for received in [0, length - 1, length + 1, 2 * length] {
            let expected = MpcError::UnexpectedLength { peer, kind, expected: length, received };
            assert_error(&|message| message.resize(1 + received, 0), expected);
        }
        let create_error = |received| MpcError::UnexpectedKind { peer, expected: kind, received };
        for other in MessageKind::ALL.into_iter().filter(|&other| other != kind) {
            assert_error(&|message| message[0] = other as u8, create_error(Some(other)));
        }
        assert_error(&|message| message[0] = 0, create_error(None));
        assert_error(&Vec::clear, create_error(None));
    });
}
