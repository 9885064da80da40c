//! The bands and attributes of the sources.

use std::ops::Range;

use sodalis_sketch::{Attributes, Flag, Kind, Measure, Prefix, Source};

use super::frontier::Frontier;
use super::method::choose_goal;
use super::plan::{Input, Plan, PlanBuilder, evaluate_plans};
use super::releases::CheckColumns;
use crate::bits::list_set_bits;
use crate::circuit::CellMove;
use crate::{Backend, CircuitBuilder, MpcError, SecretBits, Wire};

/// What has been opened about a source so far.
pub(super) struct OpenedSource {
    pub prefix: Prefix,
    pub band: usize,
    pub attributes: Attributes,
}

impl OpenedSource {
    pub fn to_source(&self) -> Source {
        Source::new(self.prefix.to_network(), self.band as u16, self.attributes)
    }
}

/// The attribute bits to open. The discriminant is the number of cells for each source.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AttributeSet {
    /// Bit 0: whether `min_reporters` members stored the row.
    RowCount = 1,
    Packets = 16,
    All = 64,
}

/// What to open for every node of a frontier of sources.
pub(super) struct SourceQuery {
    bands: Vec<usize>,
    attributes: AttributeSet,
    /// Each member's bits for the cells.
    rows: Vec<SecretBits>,
}

fn create_mask(bits: Range<usize>) -> u64 {
    bits.fold(0, |mask, bit| mask | 1 << bit)
}

impl SourceQuery {
    /// `rows` has each member's word of attributes for each node. A row count needs none.
    pub fn new(bands: Vec<usize>, attributes: AttributeSet, rows: &[SecretBits]) -> Self {
        let bit_count = attributes as usize;
        let pack_rows = |words: &[u64], cells: &mut [u64]| {
            for (word, first_cell) in words.iter().zip((0..).step_by(bit_count)) {
                // A stored row is itself the vote for bit 0. Three set components add up to 1.
                let row = (word | 1) & (u64::MAX >> (64 - bit_count));
                cells[first_cell / 64] |= row << (first_cell % 64);
            }
        };
        let pack_member = |rows: &SecretBits| {
            rows.map_components(rows.get_component(0).len() * bit_count, pack_rows)
        };
        Self { bands, attributes, rows: rows.iter().map(pack_member).collect() }
    }

    /// Evaluates and opens the query, and records the answers in `sources`.
    pub async fn open_answers(
        &self,
        backend: &mut impl Backend,
        frontier: &Frontier,
        min_reporters: usize,
        sources: &mut [OpenedSource],
    ) -> Result<(), MpcError> {
        let bit_count = self.attributes as usize;
        let mut checks = None;
        if self.attributes != AttributeSet::RowCount
            && let Some(session) = frontier.choose_linear_merge(backend, min_reporters)
        {
            let words = frontier.merge_rows(session, &self.rows, bit_count, min_reporters).await?;
            checks = Some(CheckColumns::new(&words));
        }
        let plans = [
            self.plan_attributes(frontier, checks.as_ref(), min_reporters),
            self.plan_bands(frontier),
        ];
        let outputs = evaluate_plans(backend, &plans).await?;
        let opened = backend.open(&Vec::from_iter(outputs.iter().flatten())).await?;

        let locate_source =
            |position: usize| frontier.nodes[position].source.expect("every node is a source");
        for cell in list_set_bits(&opened[0]) {
            sources[locate_source(cell / bit_count)].attributes |=
                Attributes::from_bits(1 << (cell % bit_count));
        }
        for (&band, bits) in self.bands.iter().zip(&opened[1..]) {
            list_set_bits(bits).for_each(|position| sources[locate_source(position)].band = band);
        }
        Ok(())
    }

    /// The outputs tell whether a node's votes reach each band.
    fn plan_bands<'a>(&self, frontier: &'a Frontier) -> Plan<'a> {
        let node_count = frontier.nodes.len();
        // The goals that save rounds count the votes separately for each band, with two gates each.
        let goal = choose_goal(2 * self.bands.len() * node_count * frontier.votes.len());
        let mut builder = PlanBuilder::new(node_count, goal);
        let votes: Vec<Wire> =
            frontier.votes.iter().map(|bits| builder.add_input(Input::Column(bits, 0))).collect();
        let outputs = builder.circuit.compare_counts(&votes, &self.bands);
        builder.build_plan(&outputs)
    }

    /// The output is the attribute bits of each node in turn, as the result shows them.
    fn plan_attributes<'a>(
        &'a self,
        frontier: &'a Frontier,
        checks: Option<&'a CheckColumns>,
        min_reporters: usize,
    ) -> Plan<'a> {
        let bit_count = self.attributes as usize;
        let cell_count = frontier.nodes.len() * bit_count;
        let input_count = if checks.is_some() { 64 } else { frontier.votes.len() };
        let mut builder = PlanBuilder::new(cell_count, choose_goal(cell_count * input_count));
        let is_reached = if let Some(checks) = checks {
            checks.add_nonzero_test(&mut builder)
        } else {
            let votes = match self.attributes {
                AttributeSet::RowCount => frontier.add_masks(&mut builder, bit_count),
                _ => frontier.add_masked_votes(&mut builder, &self.rows, bit_count),
            };
            builder.circuit.compare_count(&votes, min_reporters)
        };
        let circuit = &mut builder.circuit;
        let output = match self.attributes {
            AttributeSet::RowCount => is_reached,
            AttributeSet::Packets => {
                fill_measures(circuit, is_reached, &[Measure::Packets], bit_count)
            }
            AttributeSet::All => {
                let measures = fill_measures(circuit, is_reached, &Measure::ALL, bit_count);
                let flags = select_flags(circuit, is_reached);
                circuit.xor_wires(measures, flags)
            }
        };
        builder.build_plan(&[output])
    }
}

/// Returns the levels of `measures`, each ORed with all higher ones, and zero in the other cells.
///
/// A member can vote for a level and not for a lower one. Without this step the opened bits could
/// then have gaps, which the published level would not show.
fn fill_measures(
    circuit: &mut CircuitBuilder,
    is_reached: Wire,
    measures: &[Measure],
    cells_per_node: usize,
) -> Wire {
    let first_cells = u64::MAX / create_mask(0..cells_per_node);
    let max_level_count =
        measures.iter().map(|measure| measure.get_bits().len()).fold(0, usize::max);
    let move_levels = |shift| {
        let fields = measures.iter().map(|measure| measure.get_bits());
        let mask: u64 = fields.map(|bits| create_mask(bits.start..bits.end - shift)).sum();
        circuit.move_cells(is_reached, CellMove { shift, mask: mask * first_cells, spread: 1 })
    };
    let levels: Vec<Wire> = (0..max_level_count).map(move_levels).collect();
    circuit.or_all(&levels)
}

/// Returns the kinds, the services or vectors of each released kind, and zero in the other cells.
fn select_flags(circuit: &mut CircuitBuilder, is_reached: Wire) -> Wire {
    let is_shown = Kind::ALL.iter().fold(Wire::ZERO, |sum, kind| {
        let shift = Attributes::KIND_BITS.start + kind.get_index();
        let spread = 1 << shift | create_mask(kind.get_detail_bits());
        let has_kind = circuit.move_cells(is_reached, CellMove { shift, mask: 1, spread });
        circuit.xor_wires(sum, has_kind)
    });
    circuit.and_wires(is_reached, is_shown)
}
