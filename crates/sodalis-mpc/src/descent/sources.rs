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
#[derive(Clone)]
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

/// Bit 0 tells whether `min_reporters` members stored the row.
pub(super) const ROW_COUNT_BITS: Range<usize> = 0..1;
pub(super) const ALL_BITS: Range<usize> = 0..64;

fn create_mask(bits: Range<usize>) -> u64 {
    bits.fold(0, |mask, bit| mask | 1 << bit)
}

/// The votes for some attribute bits of some sources.
pub(super) struct AttributeVotes {
    frontier: Frontier,
    /// Whole measures, apart from [`ROW_COUNT_BITS`]. Only [`ALL_BITS`] may include details of a kind
    /// that has not been released.
    bits: Range<usize>,
    /// The length of `bits`, rounded up to a power of two.
    cells_per_node: usize,
    /// Each member's bits for the cells.
    rows: Vec<SecretBits>,
}

impl AttributeVotes {
    /// `rows` has each member's word of attributes for each node. [`ROW_COUNT_BITS`] needs none.
    pub fn new(frontier: &Frontier, rows: &[SecretBits], bits: Range<usize>) -> Self {
        Self::from_positions(frontier.copy_nodes(), 0..frontier.nodes.len(), rows, bits)
    }

    /// Returns the votes for the services and vectors of the kinds that `sources` have.
    pub fn list_details(
        frontier: &Frontier,
        rows: &[SecretBits],
        sources: &[OpenedSource],
    ) -> Vec<Self> {
        let mut details = Vec::new();
        for &kind in Kind::ALL {
            let has_kind = |&position: &usize| {
                sources[frontier.locate_source(position)].attributes.get_kinds().contains_flag(kind)
            };
            let positions: Vec<usize> = (0..frontier.nodes.len()).filter(has_kind).collect();
            // Two ranges need less padding than one.
            let Range { start, end } = kind.get_detail_bits();
            let middle = start + (1 << (end - start).ilog2());
            for bits in [start..middle, middle..end] {
                if !bits.is_empty() && !positions.is_empty() {
                    let selected = frontier.select_nodes(&positions);
                    details.push(Self::from_positions(
                        selected,
                        positions.iter().copied(),
                        rows,
                        bits,
                    ));
                }
            }
        }
        details
    }

    /// `positions` has the index in `rows` of each node of `frontier`.
    fn from_positions(
        frontier: Frontier,
        positions: impl Iterator<Item = usize> + Clone,
        rows: &[SecretBits],
        bits: Range<usize>,
    ) -> Self {
        let (cells_per_node, mask) = (bits.len().next_power_of_two(), create_mask(bits.clone()));
        let pack_rows = |words: &[u64], cells: &mut [u64]| {
            for (position, first_cell) in positions.clone().zip((0..).step_by(cells_per_node)) {
                // A stored row is itself the vote for bit 0. Three set components add up to 1.
                let row = ((words[position] | 1) & mask) >> bits.start;
                cells[first_cell / 64] |= row << (first_cell % 64);
            }
        };
        let cell_count = frontier.nodes.len() * cells_per_node;
        let rows = rows.iter().map(|rows| rows.map_components(cell_count, pack_rows)).collect();
        Self { frontier, bits, cells_per_node, rows }
    }

    /// The output is the attribute bits of each node in turn, as the result shows them.
    fn plan_attributes<'a>(
        &'a self,
        checks: Option<&'a CheckColumns>,
        min_reporters: usize,
    ) -> Plan<'a> {
        let cell_count = self.frontier.nodes.len() * self.cells_per_node;
        let input_count = if checks.is_some() { 64 } else { self.frontier.votes.len() };
        let mut builder = PlanBuilder::new(cell_count, choose_goal(cell_count * input_count));
        let is_reached = if let Some(checks) = checks {
            checks.add_nonzero_test(&mut builder)
        } else {
            let votes = match self.bits {
                ROW_COUNT_BITS => self.frontier.add_masks(&mut builder, 1),
                _ => self.frontier.add_masked_votes(&mut builder, &self.rows, self.cells_per_node),
            };
            builder.circuit.compare_count(&votes, min_reporters)
        };
        let circuit = &mut builder.circuit;
        let measures = self.fill_measures(circuit, is_reached);
        let flags = match self.bits {
            ALL_BITS => select_flags(circuit, is_reached),
            _ => {
                self.move_bits(circuit, is_reached, 0, create_mask(Attributes::KIND_BITS.start..64))
            }
        };
        let output = circuit.xor_wires(measures, flags);
        builder.build_plan(&[output])
    }

    /// Returns the levels of the measures, each ORed with all higher ones, and zero in the other cells.
    ///
    /// A member can vote for a level and not for a lower one. Without this step the opened bits could
    /// then have gaps, which the published level would not show.
    fn fill_measures(&self, circuit: &mut CircuitBuilder, is_reached: Wire) -> Wire {
        let move_levels = |shift| {
            let masks = Measure::ALL
                .map(Measure::get_bits)
                .map(|bits| create_mask(bits.start + shift..bits.end));
            self.move_bits(circuit, is_reached, shift, masks.iter().sum())
        };
        let levels: Vec<Wire> =
            (0..self.bits.len()).map(move_levels).filter(|&wire| wire != Wire::ZERO).collect();
        circuit.or_all(&levels)
    }

    /// Moves each node's attribute bits in `mask` down by `shift`, and clears the others.
    fn move_bits(&self, circuit: &mut CircuitBuilder, wire: Wire, shift: usize, mask: u64) -> Wire {
        let first_cells = u64::MAX / create_mask(0..self.cells_per_node);
        match (mask & create_mask(self.bits.clone())) >> (self.bits.start + shift) {
            0 => Wire::ZERO,
            mask => {
                circuit.move_cells(wire, CellMove { shift, mask: mask * first_cells, spread: 1 })
            }
        }
    }
}

/// What to open in the same rounds.
pub(super) struct SourceQuery {
    pub attributes: Vec<AttributeVotes>,
    /// For the sources of the first of `attributes`.
    pub bands: Vec<usize>,
}

impl SourceQuery {
    pub fn new(attributes: AttributeVotes, bands: Vec<usize>) -> Self {
        Self { attributes: vec![attributes], bands }
    }

    /// Evaluates and opens the query, and records the answers in `sources`.
    pub async fn open_answers(
        self,
        backend: &mut impl Backend,
        min_reporters: usize,
        sources: &mut [OpenedSource],
    ) -> Result<(), MpcError> {
        let Some(AttributeVotes { frontier, bits, .. }) = self.attributes.first() else {
            return Ok(());
        };
        let mut checks = Vec::new();
        if *bits != ROW_COUNT_BITS
            && let Some(session) = frontier.choose_linear_merge(backend, min_reporters)
        {
            for AttributeVotes { frontier, cells_per_node, rows, .. } in &self.attributes {
                let words =
                    frontier.merge_rows(session, rows, *cells_per_node, min_reporters).await?;
                checks.push(CheckColumns::new(&words));
            }
        }
        let mut plans = vec![plan_bands(frontier, &self.bands)];
        for (index, votes) in self.attributes.iter().enumerate() {
            plans.push(votes.plan_attributes(checks.get(index), min_reporters));
        }
        let outputs = evaluate_plans(backend, &plans).await?;
        let opened = backend.open(&Vec::from_iter(outputs.iter().flatten())).await?;

        for (&band, bits) in self.bands.iter().zip(&opened) {
            list_set_bits(bits)
                .for_each(|position| sources[frontier.locate_source(position)].band = band);
        }
        for (votes, cells) in self.attributes.iter().zip(&opened[self.bands.len()..]) {
            for cell in list_set_bits(cells) {
                let bit = votes.bits.start + cell % votes.cells_per_node;
                let source = votes.frontier.locate_source(cell / votes.cells_per_node);
                sources[source].attributes |= Attributes::from_bits(1 << bit);
            }
        }
        Ok(())
    }
}

/// The outputs tell whether a node's votes reach each of `bands`.
fn plan_bands<'a>(frontier: &'a Frontier, bands: &[usize]) -> Plan<'a> {
    let node_count = frontier.nodes.len();
    // The goals that save rounds count the votes separately for each band, with two gates each.
    let goal = choose_goal(2 * bands.len() * node_count * frontier.votes.len());
    let mut builder = PlanBuilder::new(node_count, goal);
    let votes: Vec<Wire> =
        frontier.votes.iter().map(|bits| builder.add_input(Input::Column(bits, 0))).collect();
    let outputs = builder.circuit.compare_counts(&votes, bands);
    builder.build_plan(&outputs)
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
