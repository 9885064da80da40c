//! What one party receives is uniform, whatever the inputs are.
//!
//! Everything that the observer knows is held constant: its components and the four keys that it
//! holds. So are the other components. Only the two keys that it lacks vary between runs.

use std::sync::Mutex;

use crate::keys::Key;
use crate::test_support::{
    CONTEXT, InterceptedChannel, Workload, build_threshold_circuit, evaluate_and_open,
    evaluate_plaintext,
};
use crate::testing::run_parties;
use crate::{Goal, MessageKind, PartyIndex, Session};

const RUN_COUNT: usize = 256;

/// Seven standard deviations: a uniform bit exceeds it with a probability below 10^-11.
const MAX_DEVIATION: usize = 7 * RUN_COUNT.isqrt() / 2;

/// Returns five circuits, with two equal pairs, whose 64 cells have no votes or, if `has_votes`, one fewer
/// than the threshold. The components of `observer` are zero.
fn create_workloads(observer: PartyIndex, has_votes: bool) -> [Workload; 5] {
    let (narrow, wide) = ((2, 2, Goal::FewestBits), (20, 3, Goal::FewestRounds));
    [wide, narrow, (8, 3, Goal::FewestBits), narrow, wide].map(|(member_count, threshold, goal)| {
        let vote = |member| vec![if has_votes && member < threshold - 1 { u64::MAX } else { 0 }];
        let circuit = build_threshold_circuit(member_count, threshold, goal);
        let mut workload = Workload::new(circuit, 64, (0..member_count).map(vote).collect());
        for (components, input) in workload.components.iter_mut().zip(&workload.inputs) {
            components.fill(vec![0]);
            components[observer.get_previous().to_usize()].clone_from(input);
        }
        workload
    })
}

/// Returns the payloads that `observer` receives after the setup and before the opening, ordered
/// by sender, and then each word that is opened under a pad, in place of its component. The opening
/// is a function of these and of the result.
///
/// `is_varied` says whether the key that a party gives to a peer is random.
fn record_view(
    observer: PartyIndex,
    workloads: &[Workload],
    is_varied: &impl Fn(PartyIndex, PartyIndex) -> bool,
) -> Vec<Vec<u8>> {
    let payloads = [(); 3].map(|()| Mutex::new(Vec::new()));
    let [first, second, third] = run_parties(async |party, inner| {
        let mut padded_component = Vec::new();
        let intercept = |to, message: &mut Vec<u8>| {
            let kind = MessageKind::parse_header(message).unwrap();
            if kind == MessageKind::PaddedOpening {
                padded_component.extend_from_slice(&message[1..]);
            } else if to == observer && (MessageKind::Gate..MessageKind::Opening).contains(&kind) {
                payloads[party.to_usize()].lock().unwrap().push(message[1..].to_vec());
            }
        };
        let keys =
            [party.get_previous(), party.get_next()].map(|peer| match is_varied(party, peer) {
                true => Key::generate_random(),
                false => Key::copy_from(&[(3 * party.to_usize() + peer.to_usize()) as u8; 32]),
            });
        let channel = InterceptedChannel { inner, intercept };
        let mut session = Session::start_with_keys(channel, party, &CONTEXT, keys).unwrap();
        // A level of one layer has a predictable proof, and messages that depend on few keys. The
        // repetitions show a key or stream that is used twice.
        for level in [&workloads[1..2], &workloads[1..2], workloads, &workloads[..2]] {
            evaluate_and_open(&mut session, Some(party), level).await.unwrap();
        }
        drop(session);
        padded_component
    });
    let padded_values: Vec<u8> =
        (0..first.len()).map(|index| first[index] ^ second[index] ^ third[index]).collect();
    let payloads = payloads.into_iter().flat_map(|payloads| payloads.into_inner().unwrap());
    payloads.chain(padded_values.chunks(8).map(<[u8]>::to_vec)).collect()
}

/// Returns the payload lengths, and the number of bits that are not uniform. Besides the payloads,
/// the XOR of the first words of any two is tested, which a reused mask would bias.
fn measure_view(
    observer: PartyIndex,
    workloads: &[Workload],
    is_varied: impl Fn(PartyIndex, PartyIndex) -> bool,
) -> (Vec<usize>, usize) {
    let mut lengths = Vec::new();
    let mut set_counts = Vec::new();
    for _ in 0..RUN_COUNT {
        let payloads = record_view(observer, workloads, &is_varied);
        lengths = payloads.iter().map(Vec::len).collect();
        let mut bytes = payloads.concat();
        for (index, first) in payloads.iter().enumerate() {
            for second in &payloads[..index] {
                bytes.extend((0..8).map(|offset| first[offset] ^ second[offset]));
            }
        }
        set_counts.resize(bytes.len(), [0usize; 8]);
        for (counts, byte) in set_counts.iter_mut().zip(bytes) {
            (0..8).for_each(|bit| counts[bit] += usize::from(byte >> bit & 1));
        }
    }
    let is_biased = |count: &&usize| count.abs_diff(RUN_COUNT / 2) > MAX_DEVIATION;
    (lengths, set_counts.as_flattened().iter().filter(is_biased).count())
}

#[test]
fn views_are_uniform_for_different_inputs_with_equal_output() {
    for observer in PartyIndex::ALL {
        let inputs = [false, true].map(|has_votes| create_workloads(observer, has_votes));
        assert_eq!(evaluate_plaintext(&inputs[0]), evaluate_plaintext(&inputs[1]));
        let is_hidden = |party, peer| party != observer && peer != observer;
        let [first, second] = inputs.map(|workloads| measure_view(observer, &workloads, is_hidden));
        assert_eq!((first.1, second.1), (0, 0), "biased bits in the view of {observer}");
        assert_eq!(first.0, second.0, "message lengths depend on the input");
    }
}

#[test]
fn the_statistic_detects_either_key_being_predictable() {
    let observer = PartyIndex::ALL[0];
    let workloads = create_workloads(observer, true);
    for owner in [observer.get_next(), observer.get_previous()] {
        let is_varied = |party, peer| party == owner && peer != observer;
        assert!(measure_view(observer, &workloads, is_varied).1 > 0, "only {owner} is random");
    }
}

#[test]
fn every_session_has_fresh_keys() {
    let mut keys = Vec::new();
    for _ in 0..2 {
        let sent_keys = run_parties(async |party, inner| {
            let mut keys = Vec::new();
            let intercept = |_, setup: &mut Vec<u8>| keys.push(setup[33..65].to_vec());
            Session::start_on_channel(InterceptedChannel { inner, intercept }, party, &CONTEXT)
                .unwrap();
            keys
        });
        keys.extend(sent_keys.concat());
    }
    keys.sort();
    keys.dedup();
    assert_eq!(keys.len(), 12);
}
