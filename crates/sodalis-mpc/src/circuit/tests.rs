//! The circuits against integer arithmetic.

use crate::{CircuitBuilder, Goal};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::index::sample;

use crate::test_support::{GOALS, Workload, build_threshold_circuit, evaluate_plaintext, read_bit};

/// Returns the cell count and inputs: every assignment of few votes, or every count of many.
fn generate_votes(vote_count: usize) -> (usize, Vec<Vec<u64>>) {
    let is_exhaustive = vote_count <= 12;
    let cell_count = if is_exhaustive { 1 << vote_count } else { 2 * (vote_count + 1) };
    let mut rng = StdRng::seed_from_u64(vote_count as u64);
    let mut inputs = vec![vec![0; cell_count.div_ceil(64)]; vote_count];
    for cell in 0..cell_count {
        let voters: Vec<usize> = match is_exhaustive {
            true => (0..vote_count).filter(|voter| cell >> voter & 1 == 1).collect(),
            false => sample(&mut rng, vote_count, cell / 2).into_vec(),
        };
        voters.into_iter().for_each(|voter| inputs[voter][cell / 64] |= 1 << (cell % 64));
    }
    (cell_count, inputs)
}

#[test]
fn threshold_circuits_equal_integer_comparison() {
    let vote_counts = (0..=41).chain([64, 400, 1024]);
    for (vote_count, goal) in vote_counts.flat_map(|count| GOALS.map(|goal| (count, goal))) {
        let thresholds: Vec<usize> =
            (0..=vote_count.min(41) + 2).chain([vote_count / 2 + 1, vote_count, 513]).collect();
        let mut builder = CircuitBuilder::new(goal);
        let votes = builder.add_inputs(vote_count);
        let mut outputs = builder.compare_counts(&votes, &thresholds);
        outputs
            .extend(thresholds.iter().map(|&threshold| builder.compare_count(&votes, threshold)));
        let (cell_count, inputs) = generate_votes(vote_count);
        let workloads = [Workload::new(builder.build_circuit(&outputs), cell_count, inputs)];
        let opened = evaluate_plaintext(&workloads);
        assert_eq!(opened.len(), 2 * thresholds.len());
        for cell in 0..cell_count {
            let count = workloads[0].count_votes(cell);
            for (words, &threshold) in opened.iter().zip(thresholds.iter().cycle()) {
                assert_eq!(
                    read_bit(words, cell),
                    count >= threshold,
                    "{goal:?}, vote_count={vote_count}, threshold={threshold}, count={count}"
                );
            }
        }
    }
}

#[test]
fn threshold_of_three_has_optimal_size_and_depth() {
    for vote_count in (4..=400).step_by(4) {
        let circuit = build_threshold_circuit(vote_count, 3, Goal::FewestBits);
        let expected = (vote_count - 1, vote_count.next_power_of_two().ilog2() as usize);
        assert_eq!((circuit.count_gates(), circuit.get_depth()), expected);
    }
}

#[test]
fn unused_gates_are_removed() {
    let mut builder = CircuitBuilder::default();
    let votes = builder.add_inputs(8);
    builder.compare_count(&votes, 3);
    let output = builder.and_wires(votes[0], votes[1]);
    assert_eq!(builder.build_circuit(&[output]).count_gates(), 1);
}
