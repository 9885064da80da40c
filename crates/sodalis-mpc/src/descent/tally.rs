//! The count of each root cell's votes, to which members are added in batches.
//!
//! It is the circuit of [`CircuitBuilder::compare_count`], kept in carry-save form between layers.
//! A layer applies every full adder whose inputs exist, so batches cost no additional gates.

use sodalis_sketch::ShardReader;

use super::plan::{Input, Plan, PlanBuilder};
use super::root::Stage;
use crate::{CircuitBuilder, Goal, SecretBits, Wire};

pub(super) struct Tally {
    cell_count: usize,
    /// The constant that makes `min_reporters` votes carry into the last column, until it is added.
    offset: usize,
    /// The bits of weight `2^i` that are still to be added. Those of the last column are ORed.
    columns: Vec<Vec<SecretBits>>,
}

impl Tally {
    pub fn new(cell_count: usize, min_reporters: usize) -> Self {
        assert!(min_reporters > 0, "min_reporters is 0, which would release every cell");
        let overflow = min_reporters.next_power_of_two();
        let columns = (0..=overflow.ilog2()).map(|_| Vec::new()).collect();
        Self { cell_count, offset: overflow - min_reporters, columns }
    }

    /// Returns whether a layer without new members has anything to compute.
    pub fn can_advance(&self, stage: Stage) -> bool {
        (0..self.columns.len()).any(|index| can_reduce(&self.columns, index, stage))
    }

    /// Plans one layer that adds `roots`, or all remaining layers for [`Stage::Final`]. Also returns
    /// each column's number of outputs, or `None` for a column that the plan leaves alone.
    pub fn plan_layers<'a>(
        &'a self,
        roots: &[&'a [ShardReader<'a>]],
        stage: Stage,
    ) -> (Plan<'a>, Vec<Option<usize>>) {
        let mut builder = PlanBuilder::new(self.cell_count, Goal::FewestBits);
        let mut add_input = |bits| builder.add_input(Input::Column(bits, 0));
        let inputs: Vec<Vec<Wire>> =
            self.columns.iter().map(|column| column.iter().map(&mut add_input).collect()).collect();
        let mut columns = inputs.clone();
        columns[0].extend(roots.iter().map(|readers| builder.add_input(Input::Root(readers))));
        for (index, column) in columns.iter_mut().enumerate() {
            column.extend((self.offset >> index & 1 == 1).then_some(Wire::ONE));
        }
        while add_layer(&mut builder.circuit, &mut columns, stage) && stage == Stage::Final {}
        if stage == Stage::Final && columns.iter().all(Vec::is_empty) {
            columns[inputs.len() - 1].push(Wire::ZERO);
        }
        let changes = columns.iter().zip(&inputs).map(|(new, old)| (new != old).then_some(new));
        let outputs: Vec<Wire> = changes.clone().flatten().flatten().copied().collect();
        (builder.build_plan(&outputs), changes.map(|column| column.map(Vec::len)).collect())
    }

    /// Stores the outputs of the plan from [`Self::plan_layers`].
    pub fn store_outputs(&mut self, output_counts: &[Option<usize>], outputs: Vec<SecretBits>) {
        let mut outputs = outputs.into_iter();
        for (column, &output_count) in self.columns.iter_mut().zip(output_counts) {
            if let Some(output_count) = output_count {
                *column = outputs.by_ref().take(output_count).collect();
            }
        }
        self.offset = 0;
    }

    /// Returns the cells that have `min_reporters` votes, after [`Stage::Final`].
    pub fn get_released_cells(&self) -> &SecretBits {
        &self.columns[self.columns.len() - 1][0]
    }
}

/// Returns whether no further bit can enter the column at `index`.
fn is_closed<T>(columns: &[Vec<T>], index: usize, stage: Stage) -> bool {
    stage != Stage::Open && columns[..index].iter().all(Vec::is_empty)
}

fn can_reduce<T>(columns: &[Vec<T>], index: usize, stage: Stage) -> bool {
    match columns[index].len() {
        length if index == columns.len() - 1 => length >= 2,
        length => length >= 3 || length > 0 && is_closed(columns, index, stage),
    }
}

/// Adds one layer of gates, and returns whether any column changed.
fn add_layer(circuit: &mut CircuitBuilder, columns: &mut [Vec<Wire>], stage: Stage) -> bool {
    let mut is_changed = false;
    // Descending, so that a carry waits for the next layer.
    for index in (0..columns.len()).rev() {
        if !can_reduce(columns, index, stage) {
            continue;
        }
        is_changed = true;
        let mut wires = std::mem::take(&mut columns[index]);
        if index == columns.len() - 1 {
            columns[index] = wires.chunks(2).map(|pair| circuit.or_all(pair)).collect();
            continue;
        }
        let is_open = !is_closed(columns, index, stage);
        if is_open && wires.len().is_multiple_of(2) {
            // A half adder would cost a gate and remove no bit.
            columns[index].extend(wires.pop());
        }
        let (sum, carries) = circuit.add_column(&wires);
        columns[index].extend(is_open.then_some(sum));
        columns[index + 1].extend(carries);
    }
    is_changed
}
