//! Circuits together with the data that their inputs read.

use sodalis_sketch::ShardReader;

use crate::bits::repeat_bits;
use crate::{
    Backend, Circuit, CircuitBuilder, Goal, InputRange, Job, MpcError, SecretBits, Session, Wire,
};

/// The bits of one circuit input, one for each cell.
#[derive(Clone, Copy)]
pub(super) enum Input<'a> {
    /// A member's root cells, with a reader for each component.
    Root(&'a [ShardReader<'a>]),
    /// The column at this index of a matrix whose columns are padded to whole words.
    Column(&'a SecretBits, usize),
    /// Each bit, repeated this many times.
    Repeated(&'a SecretBits, usize),
}

impl Input<'_> {
    /// See [`Job::read_input`].
    pub fn read_words(self, cell_count: usize, range: InputRange, output: &mut [u64]) {
        let InputRange { component_index, first_word, .. } = range;
        match self {
            Self::Root(readers) => {
                readers[component_index]
                    .read_bytes(8 * first_word, bytemuck::cast_slice_mut(output));
            }
            Self::Column(bits, column) => {
                let start = column * cell_count.div_ceil(64) + first_word;
                output
                    .copy_from_slice(&bits.get_component(component_index)[start..][..output.len()]);
            }
            Self::Repeated(bits, repeat_count) => {
                repeat_bits(bits.get_component(component_index), repeat_count, first_word, output);
            }
        }
    }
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
        self.inputs[range.input_index].read_words(self.cell_count, range, output);
    }
}

/// Evaluates `plan` without the round of the reports. The next evaluation verifies its gates, and
/// nothing can be opened until then.
pub(super) async fn evaluate_unverified(
    backend: &mut impl Backend,
    plan: Plan<'_>,
) -> Result<Vec<SecretBits>, MpcError> {
    backend.as_session().into_iter().for_each(Session::withhold_reports);
    let outputs = evaluate_plans(backend, &[plan]).await?.remove(0);
    backend.as_session().into_iter().for_each(Session::release_reports);
    Ok(outputs)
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
