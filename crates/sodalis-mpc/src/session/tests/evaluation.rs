//! Honest parties.

use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;

use crate::session::pipeline::WINDOW_GATE_COUNT;
use crate::test_support::{
    CONTEXT, GOALS, InterceptedChannel, Workload, build_threshold_circuit, evaluate_and_open,
    evaluate_plaintext, run_session,
};
use crate::testing::run_parties;
use crate::{
    Backend, Channel, ChannelError, CircuitBuilder, Goal, Kernel, MessageKind, MpcError,
    PartyIndex, Session, Wire,
};

fn assert_secure_equals_plaintext(workloads: &[Workload]) {
    let expected = Ok(evaluate_plaintext(workloads));
    for result in run_parties(async |party, channel| run_session(party, channel, workloads).await) {
        assert!(result == expected, "error={:?}", result.err());
    }
}

#[test]
fn jobs_of_different_shapes_equal_plaintext() {
    let shapes =
        [(5, 1), (40, 0), (2, 100), (3, 64), (7, 65), (40, 500_001), (400, 700), (4096, 40)];
    let workloads =
        shapes.map(|(votes, cell_count)| Workload::generate_random(votes, cell_count, 1));
    assert_secure_equals_plaintext(&workloads);
    workloads.chunks(1).for_each(assert_secure_equals_plaintext);
    assert_secure_equals_plaintext(&[]);
}

#[test]
fn wide_gates_equal_plaintext() {
    for goal in GOALS {
        let create_workload = |(vote_count, threshold)| Workload {
            circuit: build_threshold_circuit(vote_count, threshold, goal),
            ..Workload::generate_random(vote_count, 1000, 1)
        };
        let shapes =
            (3..=45).flat_map(|vote_count| [1, 3, 5].map(|threshold| (vote_count, threshold)));
        let workloads: Vec<_> = shapes.chain([(400, 50)]).map(create_workload).collect();
        assert_secure_equals_plaintext(&workloads);
        workloads.chunks(1).for_each(assert_secure_equals_plaintext);
    }
}

#[test]
fn constants_inputs_and_repeated_wires_can_be_outputs() {
    let mut builder = CircuitBuilder::default();
    let inputs = builder.add_inputs(3);
    let product = builder.and_wires(inputs[0], inputs[1]);
    let negation = builder.negate_wire(product);
    let circuit =
        builder.build_circuit(&[Wire::ZERO, Wire::ONE, inputs[2], product, negation, product]);
    let workloads = [Workload::new(circuit, 4, vec![vec![0b1100], vec![0b1010], vec![0b0110]])];
    let expected = [0, 0b1111, 0b0110, 0b1000, 0b0111, 0b1000].map(|word| vec![word]);
    assert_eq!(evaluate_plaintext(&workloads), expected);
    assert_secure_equals_plaintext(&workloads);
}

#[test]
fn parties_with_different_kernels_agree_over_several_levels() {
    let kernels: Vec<Kernel> = Kernel::list_supported().collect();
    let levels = [0, 1, 2].map(|seed| [Workload::generate_random(9, 5000, seed)]);
    let expected = levels.each_ref().map(|level| Ok(evaluate_plaintext(level)));
    run_parties(async |party, channel| {
        let kernel = kernels[party.to_usize() % kernels.len()];
        let mut session =
            Session::start_on_channel(channel, party, &CONTEXT).unwrap().with_kernel(kernel);
        for (level, expected) in levels.iter().zip(&expected) {
            let result = evaluate_and_open(&mut session, Some(party), level).await;
            assert_eq!(result, *expected);
        }
    });
}

#[test]
fn cells_past_the_count_are_not_in_any_opening() {
    let circuit = build_threshold_circuit(3, 3, Goal::FewestBits);
    let workloads = [Workload::new(circuit, 5, vec![vec![u64::MAX]; 3])];
    let results = run_parties(async |party, inner| {
        let intercept = |_, message: &mut Vec<u8>| {
            if MessageKind::parse_header(message) == Some(MessageKind::Opening) {
                assert!(u64::from_le_bytes(message[1..].try_into().unwrap()) < 1 << 5);
            }
        };
        run_session(party, InterceptedChannel { inner, intercept }, &workloads).await
    });
    assert_eq!(results, [(); 3].map(|()| Ok(vec![vec![0b11111]])));
}

#[test]
fn gates_sent_without_an_answer_stay_within_the_window() {
    let workloads = [Workload::generate_random(400, 3 * WINDOW_GATE_COUNT / 400, 1)];
    let expected = Ok(evaluate_plaintext(&workloads));
    let results = run_parties(async |party, inner| {
        let (clock, mut gate_counts) = (AtomicUsize::new(0), [0; 64]);
        let intercept = |_, message: &mut Vec<u8>| {
            if MessageKind::parse_header(&message[1..]) == Some(MessageKind::Gate) {
                gate_counts[usize::from(message[0])] += 8 * (message.len() - 2);
            }
        };
        let inner = InterceptedChannel { inner, intercept };
        let result = run_session(party, TimedChannel { inner, clock: &clock }, &workloads).await;
        assert!(
            gate_counts.iter().all(|&count| count < WINDOW_GATE_COUNT * 11 / 10),
            "{gate_counts:?}"
        );
        result
    });
    assert!(results.iter().all(|result| *result == expected));
}

/// Delays each message by one unit of a logical clock.
struct TimedChannel<'a, C> {
    inner: C,
    clock: &'a AtomicUsize,
}

impl<C: Channel> Channel for TimedChannel<'_, C> {
    fn send(&mut self, to: PartyIndex, message: Bytes) -> Result<(), ChannelError> {
        let arrival = self.clock.load(Ordering::Relaxed) as u8 + 1;
        self.inner.send(to, [&[arrival], &message[..]].concat().into())
    }

    async fn receive(&mut self, from: PartyIndex) -> Result<Bytes, ChannelError> {
        let message = self.inner.receive(from).await?;
        self.clock.fetch_max(message[0].into(), Ordering::Relaxed);
        Ok(message.slice(1..))
    }
}

fn count_rounds(workloads: &[Workload]) -> [usize; 3] {
    run_parties(async |party, inner| {
        let clock = AtomicUsize::new(0);
        run_session(party, TimedChannel { inner, clock: &clock }, workloads).await.unwrap();
        clock.into_inner()
    })
}

#[test]
fn a_level_takes_two_rounds_more_than_its_depth() {
    let workloads =
        [Workload::generate_random(40, 917_504, 1), Workload::generate_random(8, 100, 2)];
    assert_eq!(count_rounds(&workloads), [workloads[0].circuit.get_depth() + 2; 3]);
}

#[test]
fn each_goal_has_its_documented_bits_and_rounds() {
    let costs = GOALS.map(|goal| {
        let mut builder = CircuitBuilder::new(goal);
        let inputs = builder.add_inputs(80);
        let votes: Vec<_> =
            inputs.chunks(2).map(|pair| builder.and_wires(pair[0], pair[1])).collect();
        let output = builder.compare_count(&votes, 3);
        let circuit = builder.build_circuit(&[output]);
        let padded_counts =
            (0..circuit.get_depth()).map(|layer| circuit.get_opened_registers(layer).len());
        let bit_count = circuit.count_gates() + padded_counts.sum::<usize>();
        // Only a session's first evaluation waits for the keys.
        let other_round_count = 1 + usize::from(circuit.starts_with_random_bits());
        let [round_count, ..] =
            count_rounds(&[Workload { circuit, ..Workload::generate_random(80, 100, 1) }]);
        (bit_count, round_count - other_round_count)
    });
    assert_eq!(costs, [(79, 8), (84, 6), (101, 5), (175, 4)]);
}

#[test]
fn different_contexts_abort_before_any_opening() {
    let results = run_parties(async |party, inner| {
        let intercept = |_, message: &mut Vec<u8>| {
            assert_eq!(MessageKind::parse_header(message), Some(MessageKind::Setup));
        };
        let context = [u8::from(party.to_usize() == 0); 32];
        Session::start_on_channel(InterceptedChannel { inner, intercept }, party, &context)?
            .open(&[])
            .await
    });
    for result in results {
        assert!(matches!(result, Err(MpcError::ContextMismatch { .. })), "{result:?}");
    }
}

#[test]
fn a_closed_channel_is_retryable_and_ends_the_session() {
    let workloads = [Workload::generate_random(5, 64, 1)];
    run_parties(async |party, channel| {
        if party.to_usize() == 0 {
            return;
        }
        let mut session = Session::start_on_channel(channel, party, &CONTEXT).unwrap();
        let error = evaluate_and_open(&mut session, Some(party), &workloads).await.unwrap_err();
        assert!(error.is_retryable(), "{error}");
        assert_eq!(session.open(&[]).await, Err(MpcError::SessionAborted));
        assert_eq!(session.evaluate(&[]).await.unwrap_err(), MpcError::SessionAborted);
    });
}
