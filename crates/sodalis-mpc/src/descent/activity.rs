//! The activity block.

use sodalis_sketch::{Activity, ActivityLayout, ShardReader, SummaryWords};
use zeroize::Zeroizing;

use super::Descent;
use super::plan::{Input, PlanBuilder, evaluate_plans};
use super::thermometer::fill_fields;
use crate::bits::get_bit;
use crate::{Backend, Goal, MpcError, SecretBits, Wire};

const SUMMARY_SIZE: usize = size_of::<SummaryWords>();

impl<B: Backend> Descent<'_, B> {
    /// Opens the summary, as a single cell with one input for each member and bit.
    pub(super) async fn open_activity(
        &mut self,
        layout: &ActivityLayout,
        port_cells: &[usize],
    ) -> Result<(), MpcError> {
        let summaries: Vec<_> =
            self.members.iter().map(|member| read_summary(layout, &member.readers)).collect();
        let fields = Activity::list_summary_fields();
        let columns = fields.iter().cloned().flatten();
        let mut builder = PlanBuilder::new(1, Goal::FewRounds);
        let add_threshold = |column| {
            let votes: Vec<Wire> = summaries
                .iter()
                .map(|bits| builder.add_input(Input::Column(bits, column)))
                .collect();
            builder.circuit.compare_count(&votes, self.min_reporters)
        };
        let mut wires: Vec<Wire> = columns.clone().map(add_threshold).collect();
        fill_fields(&mut builder.circuit, &fields, &mut wires);
        let outputs = evaluate_plans(self.backend, &[builder.build_plan(&wires)]).await?.remove(0);
        let opened = self.backend.open(&outputs.iter().collect::<Vec<_>>()).await?;
        let mut words = SummaryWords::default();
        for (column, bits) in columns.zip(opened) {
            words[column / 64] |= bits[0] << (column % 64);
        }
        let (probed_ports, reflection_ports) = layout.list_ports(port_cells);
        self.findings.activity =
            Activity { probed_ports, reflection_ports, ..Activity::from_summary(words) };
        self.findings.truncated |= self.findings.activity.incomplete_reports;
        Ok(())
    }
}

/// Returns a matrix of one row, with a column for each bit of the summary.
fn read_summary(layout: &ActivityLayout, readers: &[ShardReader]) -> SecretBits {
    let mut matrix = SecretBits::new_zeroed(readers.len(), SUMMARY_SIZE * 8 * 64);
    for (component, reader) in readers.iter().enumerate() {
        let mut bytes = Zeroizing::new([0; SUMMARY_SIZE]);
        reader.read_bytes(layout.get_summary_range().start, &mut *bytes);
        for (column, word) in matrix.get_component_mut(component).iter_mut().enumerate() {
            *word = get_bit(&*bytes, column);
        }
    }
    matrix
}
