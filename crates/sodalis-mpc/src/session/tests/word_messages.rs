//! Every message of word gates, coins, conditional openings and branches: altered, and observed.

use std::collections::BTreeSet;
use std::sync::Mutex;

use super::word_gates::{SharedVectors, run_every_operation};
use crate::keys::Key;
use crate::test_support::{CONTEXT, InterceptedChannel};
use crate::testing::run_parties;
use crate::{MessageKind, MpcError, PartyIndex, Session};

const RESULT_KINDS: [MessageKind; 2] = [MessageKind::Opening, MessageKind::OpeningDigest];

/// The recipient, kind and payload of each message that a party sent, and how it ended.
type Outcome = (Vec<(PartyIndex, MessageKind, Vec<u8>)>, Result<Vec<Vec<u64>>, MpcError>);

/// `create_key` receives a prover and its verifier, and `alter` a sender and its message's index.
fn run_intercepted(
    votes: &SharedVectors,
    context: &[u8; 32],
    create_key: impl Fn(PartyIndex, PartyIndex) -> Key,
    alter: impl Fn(PartyIndex, usize, &mut Vec<u8>) + Sync,
) -> [Outcome; 3] {
    run_parties(async |party, inner| {
        let messages = Mutex::new(Vec::new());
        let intercept = |to, message: &mut Vec<u8>| {
            let mut messages = messages.lock().unwrap();
            messages.push((to, MessageKind::parse_header(message).unwrap(), message[1..].to_vec()));
            alter(party, messages.len() - 1, message);
        };
        let keys = [party.get_previous(), party.get_next()].map(|peer| create_key(party, peer));
        let channel = InterceptedChannel { inner, intercept };
        let mut session = Session::start_with_keys(channel, party, context, keys).unwrap();
        let result = run_every_operation(&mut session, &votes.get_shares(party)).await;
        drop(session);
        (messages.into_inner().unwrap(), result)
    })
}

fn create_fixed_key(prover: PartyIndex, verifier: PartyIndex) -> Key {
    Key::copy_from(&[(3 * prover.to_usize() + verifier.to_usize()) as u8; 32])
}

#[test]
fn an_altered_message_of_any_kind_stops_its_recipient_and_changes_no_result() {
    let votes = SharedVectors::draw_votes(5, 2, |cell| cell % 6);
    let honest_outcomes = run_intercepted(&votes, &CONTEXT, create_fixed_key, |_, _, _| {});
    for (cheater, (messages, expected)) in PartyIndex::ALL.into_iter().zip(honest_outcomes) {
        let kinds: BTreeSet<_> = messages.iter().map(|&(_, kind, _)| kind).collect();
        let is_covered = |kind| kind == MessageKind::Announcement || kinds.contains(&kind);
        assert!(expected.is_ok() && MessageKind::ALL.into_iter().all(is_covered), "{kinds:?}");
        for (index, (to, kind, payload)) in messages.iter().enumerate() {
            // The last two positions append a byte, and change the kind.
            for position in 0..9 {
                let bit = (8 * payload.len() - 1) * position / 6;
                let alter = |party, message_index, message: &mut Vec<u8>| match position {
                    _ if (party, message_index) != (cheater, index) => {}
                    7 => message.push(0),
                    8 => message[0] ^= 1,
                    _ => message[1 + bit / 8] ^= 1 << (bit % 8),
                };
                let outcomes = run_intercepted(&votes, &CONTEXT, create_fixed_key, alter);
                let case = format!("{cheater}, message {index} ({kind:?}), position {position}");
                assert!(outcomes[to.to_usize()].1.is_err(), "{case}");
                let results = [cheater.get_next(), cheater.get_previous()]
                    .map(|honest| &outcomes[honest.to_usize()].1);
                assert!(
                    results.iter().all(|&result| result.is_err() || *result == expected),
                    "{case}"
                );
                let is_failed_check = |result: &Result<_, MpcError>| {
                    result.as_ref().is_err_and(|error| !error.is_retryable())
                };
                assert!(results.into_iter().any(is_failed_check), "{case}");
            }
        }
    }
}

/// Returns each word that `observer` receives or reconstructs, apart from keys and results. Only the
/// two keys that it lacks are random.
fn record_view(votes: &SharedVectors, observer: PartyIndex) -> Vec<u64> {
    let create_key = |prover, verifier| match prover == observer || verifier == observer {
        true => create_fixed_key(prover, verifier),
        false => Key::generate_random(),
    };
    let outcomes = run_intercepted(votes, &CONTEXT, create_key, |_, _, _| {});
    let (mut view, mut padded_values) = (Vec::new(), Vec::new());
    for (messages, _) in outcomes {
        let mut padded_component = Vec::new();
        for (to, kind, payload) in messages {
            let words: Vec<u64> = crate::message::decode_values(&payload);
            if kind == MessageKind::PaddedOpening {
                padded_component.extend(words);
            } else if to == observer && kind != MessageKind::Setup && !RESULT_KINDS.contains(&kind)
            {
                view.extend(words);
            }
        }
        padded_values.resize(padded_component.len(), 0);
        padded_values.iter_mut().zip(padded_component).for_each(|(sum, word)| *sum ^= word);
    }
    [view, padded_values].concat()
}

/// A missing mask repeats a word between runs, and a reused one the XOR of a word's two runs.
#[test]
fn no_received_word_is_predictable_or_shares_its_mask() {
    for observer in PartyIndex::ALL {
        let votes = SharedVectors::draw_votes(5, 2, |_| 2);
        let [first, second] = [(); 2].map(|()| record_view(&votes, observer));
        let differences = first.iter().zip(&second).map(|(first, second)| first ^ second);
        let distinct: BTreeSet<u64> = differences.filter(|&word| word != 0).collect();
        assert!(first.len() > 30_000 && distinct.len() == first.len(), "{observer}");
    }
}

#[test]
fn challenges_depend_on_the_context_and_on_earlier_gates() {
    let record_messages = |votes: &SharedVectors, context: [u8; 32], selected: MessageKind| {
        let [(messages, _), ..] = run_intercepted(votes, &context, create_fixed_key, |_, _, _| {});
        Vec::from_iter(
            messages
                .into_iter()
                .filter(|&(_, kind, _)| kind == selected)
                .map(|(.., payload)| payload[..16].to_vec()),
        )
    };
    let [votes, other_shares] = [(); 2].map(|()| SharedVectors::draw_votes(5, 2, |_| 2));
    let [gates, challenges] = [MessageKind::WordGate, MessageKind::WordChallenges];
    assert_eq!(record_messages(&votes, [1; 32], gates), record_messages(&votes, [2; 32], gates));
    let first_challenges = record_messages(&votes, [1; 32], challenges);
    // The three layers of the prepared cells precede all votes.
    for (votes, context, equal_count) in [(&votes, [2; 32], 0), (&other_shares, [1; 32], 3)] {
        let pairs = first_challenges.iter().zip(record_messages(votes, context, challenges));
        assert_eq!(pairs.filter(|(first, second)| *first == second).count(), equal_count);
    }
}
