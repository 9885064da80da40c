//! Circuits together with the data that their inputs read.

use sodalis_sketch::ShardReader;

use super::bits::{cycle_words, repeat_bits};
use crate::{Backend, Circuit, CircuitBuilder, Goal, InputRange, Job, MpcError, SecretBits, Wire};

/// Returns the goal for circuits that share their rounds and count `vote_count` votes together.
///
/// Below each limit, the bits that the goal adds take less time on a link of 45 MB/s than the rounds
/// of 10 ms that it saves.
pub(super) fn choose_goal(vote_count: usize) -> Goal {
    match vote_count {
        ..0x10_0000 => Goal::FewestRounds,
        0x10_0000..0x80_0000 => Goal::FewRounds,
        _ => Goal::FewBits,
    }
}

/// The bits of one circuit input, one for each cell.
#[derive(Clone, Copy)]
pub(super) enum Input<'a> {
    /// A member's root cells, with a reader for each component.
    Root(&'a [ShardReader<'a>]),
    /// The column at this index of a matrix whose columns are padded to whole words.
    Column(&'a SecretBits, usize),
    /// Each bit, repeated this many times.
    Repeated(&'a SecretBits, usize),
    /// All words, repeated for as long as there are cells.
    Cycled(&'a SecretBits),
}

pub(super) struct PlanBuilder<'a> {
    pub circuit: CircuitBuilder,
    inputs: Vec<Input<'a>>,
    cell_count: usize,
}

impl<'a> PlanBuilder<'a> {
    pub fn new(cell_count: usize, goal: Goal) -> Self {
        Self { circuit: CircuitBuilder::new(goal), inputs: Vec::new(), cell_count }
    }

    pub fn add_input(&mut self, input: Input<'a>) -> Wire {
        self.inputs.push(input);
        self.circuit.add_input()
    }

    pub fn build_plan(self, outputs: &[Wire]) -> Plan<'a> {
        Plan {
            circuit: self.circuit.build_circuit(outputs),
            inputs: self.inputs,
            cell_count: self.cell_count,
        }
    }
}

/// A [`Job`] that owns its circuit.
pub(super) struct Plan<'a> {
    circuit: Circuit,
    inputs: Vec<Input<'a>>,
    cell_count: usize,
}

impl Plan<'_> {
    fn read_input(&self, range: InputRange, output: &mut [u64]) {
        let InputRange { input_index, component_index, first_word } = range;
        match self.inputs[input_index] {
            Input::Root(readers) => {
                readers[component_index]
                    .read_bytes(8 * first_word, bytemuck::cast_slice_mut(output));
            }
            Input::Column(bits, column) => {
                let start = column * self.cell_count.div_ceil(64) + first_word;
                output
                    .copy_from_slice(&bits.get_component(component_index)[start..][..output.len()]);
            }
            Input::Repeated(bits, repeat_count) => {
                repeat_bits(bits.get_component(component_index), repeat_count, first_word, output);
            }
            Input::Cycled(bits) => {
                cycle_words(bits.get_component(component_index), first_word, output)
            }
        }
    }
}

/// Evaluates `plans` in the same rounds, and returns the secret outputs of each.
pub(super) async fn evaluate_plans(
    backend: &mut impl Backend,
    plans: &[Plan<'_>],
) -> Result<Vec<Vec<SecretBits>>, MpcError> {
    let readers: Vec<_> = (plans.iter())
        .map(|plan| |range: InputRange, output: &mut [u64]| plan.read_input(range, output))
        .collect();
    let jobs: Vec<Job> = (plans.iter().zip(&readers))
        .map(|(plan, read_input)| Job {
            circuit: &plan.circuit,
            cell_count: plan.cell_count,
            read_input,
        })
        .collect();
    backend.evaluate(&jobs).await
}
