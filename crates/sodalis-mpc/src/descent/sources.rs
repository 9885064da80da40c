//! The bands and attributes of the sources.

use std::ops::Range;

use sodalis_sketch::{Attributes, Flag, Kind, Measure, Prefix, Source};

use super::frontier::Frontier;
use super::method::{are_rows_linear, choose_goal};
use super::plan::{Plan, PlanBuilder, evaluate_plans};
use super::releases::CheckColumns;
use crate::bits::{list_set_bits, pack_fields};
use crate::circuit::CellMove;
use crate::{Backend, CircuitBuilder, Goal, MpcError, SecretBits, Wire};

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
/// The other levels of [`Measure::Packets`].
pub(super) const PACKET_BITS: Range<usize> = 1..9;
/// The first word of the attributes.
pub(super) const ALL_BITS: Range<usize> = 0..64;
/// The measures and kinds, in ranges whose lengths are powers of two. A stored row is the vote for
/// bit 0, so that is reached whenever another packet level is.
const UNPADDED_RANGES: [Range<usize>; 5] =
    [ROW_COUNT_BITS, PACKET_BITS, 9..13, 13..21, Attributes::KIND_BITS];

fn create_mask(bits: Range<usize>) -> u64 {
    bits.fold(0, |mask, bit| mask | 1 << bit)
}

/// The votes for some attribute bits of some sources.
pub(super) struct AttributeVotes {
    frontier: Frontier,
    /// It ends with a whole measure, unless it is [`ROW_COUNT_BITS`]. Only [`ALL_BITS`] may include
    /// details of a kind that has not been released.
    bits: Range<usize>,
    /// The length of `bits`, rounded up to a power of two.
    cells_per_node: usize,
    /// Each member's bits for the cells.
    rows: Vec<SecretBits>,
}

impl AttributeVotes {
    pub fn from_row_counts(frontier: &Frontier) -> Self {
        let frontier = frontier.copy_nodes();
        Self { frontier, bits: ROW_COUNT_BITS, cells_per_node: 1, rows: Vec::new() }
    }

    /// Returns the votes for `bits` of all nodes. `rows` has each member's word of attributes for each.
    pub fn list_measures(
        frontier: &Frontier,
        rows: &[SecretBits],
        bits: Range<usize>,
        min_reporters: usize,
    ) -> Vec<Self> {
        let positions = Vec::from_iter(0..frontier.nodes.len());
        let create_votes = |bits| match bits {
            ROW_COUNT_BITS => Self::from_row_counts(frontier),
            _ => Self::from_positions(frontier.copy_nodes(), &positions, rows, bits),
        };
        // The linear merge takes rounds of its own for each range.
        if bits == ALL_BITS || are_rows_linear(rows.len(), min_reporters) {
            return vec![create_votes(bits)];
        }
        let ranges = UNPADDED_RANGES.into_iter().filter(|range| bits.contains(&range.start));
        ranges.map(create_votes).collect()
    }

    /// `rows` has each member's [`PACKET_BITS`] of each node.
    pub fn from_packet_levels(frontier: &Frontier, rows: Vec<SecretBits>) -> Self {
        let (frontier, cells_per_node) = (frontier.copy_nodes(), PACKET_BITS.len());
        Self { frontier, bits: PACKET_BITS, cells_per_node, rows }
    }

    /// Returns the votes for the services and vectors of the kinds that `sources` have.
    fn list_details(
        frontier: &Frontier,
        [rows, extensions]: [&[SecretBits]; 2],
        sources: &[OpenedSource],
        min_reporters: usize,
    ) -> Vec<Self> {
        let (mut details, is_linear) = (Vec::new(), are_rows_linear(rows.len(), min_reporters));
        for kind in Kind::OPENED {
            let has_kind = |&position: &usize| {
                sources[frontier.locate_source(position)].attributes.get_kinds().contains_flag(kind)
            };
            let positions: Vec<usize> = (0..frontier.nodes.len()).filter(has_kind).collect();
            if kind == Kind::Flood && !positions.is_empty() {
                details.push(Self::from_extensions(frontier, &positions, extensions));
            }
            let Range { mut start, end } = kind.get_detail_bits();
            while start < end && !positions.is_empty() {
                // A power of two needs no padding, but the linear merge takes rounds for each range.
                let is_last = start > kind.get_detail_bits().start && is_linear;
                let bits = start..if is_last { end } else { start + (1 << (end - start).ilog2()) };
                start = bits.end;
                let selected = frontier.select_nodes(&positions);
                details.push(Self::from_positions(selected, &positions, rows, bits));
            }
        }
        details
    }

    /// Returns the votes for the vectors in the `extensions` of the nodes at `positions`.
    fn from_extensions(
        frontier: &Frontier,
        positions: &[usize],
        extensions: &[SecretBits],
    ) -> Self {
        let bits = Attributes::EXTENSION_VECTOR_BITS;
        let (cells_per_node, mask) = (bits.len().next_power_of_two(), create_mask(0..bits.len()));
        let pack_rows = |words: &[u64], cells: &mut [u64]| {
            let extensions: &[u8] = bytemuck::cast_slice(words);
            for (&position, cell) in positions.iter().zip((0..).step_by(cells_per_node)) {
                cells[cell / 64] |= (u64::from(extensions[position]) & mask) << (cell % 64);
            }
        };
        let cell_count = positions.len() * cells_per_node;
        let rows = extensions.iter().map(|it| it.map_components(cell_count, pack_rows)).collect();
        Self { frontier: frontier.select_nodes(positions), bits, cells_per_node, rows }
    }

    /// `positions` has the index in `rows` of each node of `frontier`.
    fn from_positions(
        frontier: Frontier,
        positions: &[usize],
        rows: &[SecretBits],
        bits: Range<usize>,
    ) -> Self {
        let (cells_per_node, mask) = (bits.len().next_power_of_two(), create_mask(bits.clone()));
        let pack_rows = |words: &[u64], cells: &mut [u64]| {
            // A stored row is itself the vote for bit 0. Three set components add up to 1.
            let select_field = |word| ((word | 1) & mask) >> bits.start;
            pack_fields(words, positions, cells_per_node, select_field, cells);
        };
        let cell_count = frontier.nodes.len() * cells_per_node;
        let rows = rows.iter().map(|rows| rows.map_components(cell_count, pack_rows)).collect();
        Self { frontier, bits, cells_per_node, rows }
    }

    fn count_cells(&self) -> usize {
        self.frontier.nodes.len() * self.cells_per_node
    }

    /// The output is the attribute bits of each node in turn, as the result shows them.
    fn plan_attributes<'a>(
        &'a self,
        checks: Option<&'a CheckColumns>,
        min_reporters: usize,
        goal: Goal,
    ) -> Plan<'a> {
        let mut builder = PlanBuilder::new(self.count_cells(), goal);
        let is_reached = if let Some(checks) = checks {
            checks.add_nonzero_test(&mut builder)
        } else {
            let votes = match self.bits {
                ROW_COUNT_BITS => self.frontier.add_votes(&mut builder),
                _ => self.frontier.add_masked_votes(&mut builder, &self.rows, self.cells_per_node),
            };
            builder.circuit.compare_count(&votes, min_reporters)
        };
        if self.bits == Attributes::EXTENSION_VECTOR_BITS {
            return builder.build_plan(&[is_reached]);
        }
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

/// The votes of all sources, and the counts with which they are compared.
pub(super) struct BandVotes {
    pub frontier: Frontier,
    pub bands: Vec<usize>,
}

/// What is opened while the hosts are.
pub(super) struct SourceQuery {
    pub frontier: Frontier,
    /// Each member's word of attributes for each node.
    pub rows: Vec<SecretBits>,
    /// Each member's 8 further bits of attributes for each node.
    pub extensions: Vec<SecretBits>,
    /// Unless this is [`ALL_BITS`], the details of the released kinds follow in a second step.
    pub bits: Range<usize>,
    pub bands: Option<BandVotes>,
}

impl SourceQuery {
    /// This may end a session.
    pub async fn open_remaining(
        mut self,
        backend: &mut impl Backend,
        presence: &[SecretBits],
        min_reporters: usize,
        sources: &mut [OpenedSource],
    ) -> Result<(), MpcError> {
        if self.bands.is_some()
            && let Some(session) = self.frontier.choose_linear_merge(backend, min_reporters)
        {
            // In a shared evaluation, the bands' adders would wait for the attributes' word gates.
            let (bands, mut banded) = (self.bands.take(), sources.to_vec());
            let attributed = &mut *sources;
            let open_attributes = |mut branch| async move {
                self.open_steps(&mut branch, presence, min_reporters, attributed).await
            };
            let open_bands = |mut branch| async move {
                open_answers(&mut branch, &[], bands, min_reporters, &mut banded)
                    .await
                    .map(|()| banded)
            };
            let ((), banded) = session.finish_in_branches(open_attributes, open_bands).await?;
            sources.iter_mut().zip(banded).for_each(|(source, banded)| source.band = banded.band);
            return Ok(());
        }
        self.open_steps(backend, presence, min_reporters, sources).await
    }

    async fn open_steps(
        self,
        backend: &mut impl Backend,
        presence: &[SecretBits],
        min_reporters: usize,
        sources: &mut [OpenedSource],
    ) -> Result<(), MpcError> {
        let Self { mut frontier, rows, extensions, bits, bands } = self;
        frontier.apply_presence(backend, presence).await?;
        let mut votes = Vec::new();
        if !bits.is_empty() && !frontier.nodes.is_empty() {
            votes = AttributeVotes::list_measures(&frontier, &rows, bits.clone(), min_reporters);
            if bits == ALL_BITS {
                let positions = Vec::from_iter(0..frontier.nodes.len());
                votes.push(AttributeVotes::from_extensions(&frontier, &positions, &extensions));
            }
        }
        open_answers(backend, &votes, bands, min_reporters, sources).await?;
        if bits != ALL_BITS {
            let details = AttributeVotes::list_details(
                &frontier,
                [&rows, &extensions],
                sources,
                min_reporters,
            );
            drop((votes, rows, extensions));
            open_answers(backend, &details, None, min_reporters, sources).await?;
        }
        Ok(())
    }
}

/// Evaluates and opens `attributes` and `bands` in the same rounds, and records them in `sources`.
pub(super) async fn open_answers(
    backend: &mut impl Backend,
    attributes: &[AttributeVotes],
    bands: Option<BandVotes>,
    min_reporters: usize,
    sources: &mut [OpenedSource],
) -> Result<(), MpcError> {
    let mut checks = Vec::new();
    for AttributeVotes { frontier, bits, cells_per_node, rows } in attributes {
        if *bits != ROW_COUNT_BITS
            && let Some(session) = frontier.choose_linear_merge(backend, min_reporters)
        {
            let words = frontier.merge_rows(session, rows, *cells_per_node, min_reporters).await?;
            checks.push(CheckColumns::new(&words));
        }
    }
    let mut plans = Vec::from_iter(bands.as_ref().map(plan_bands));
    // The plans share their rounds, so none gains from a goal of its own.
    let count_inputs = |votes: &AttributeVotes| {
        votes.count_cells() * if checks.is_empty() { votes.frontier.votes.len() } else { 64 }
    };
    let goal = choose_goal(attributes.iter().map(count_inputs).sum());
    for (index, votes) in attributes.iter().enumerate() {
        plans.push(votes.plan_attributes(checks.get(index), min_reporters, goal));
    }
    if plans.is_empty() {
        return Ok(());
    }
    let outputs = evaluate_plans(backend, &plans).await?;
    let mut opened = backend.open(&Vec::from_iter(outputs.iter().flatten())).await?.into_iter();

    if let Some(BandVotes { frontier, bands }) = &bands {
        for (&band, bits) in bands.iter().zip(&mut opened) {
            list_set_bits(&bits)
                .for_each(|position| sources[frontier.locate_source(position)].band = band);
        }
    }
    for (votes, cells) in attributes.iter().zip(opened) {
        for cell in list_set_bits(&cells) {
            let bit = votes.bits.start + (cell & (votes.cells_per_node - 1));
            let source = votes.frontier.locate_source(cell >> votes.cells_per_node.ilog2());
            sources[source].attributes |= Attributes::from_bits(1 << bit);
        }
    }
    Ok(())
}

/// The outputs tell whether a node's votes reach each of `bands`.
fn plan_bands(BandVotes { frontier, bands }: &BandVotes) -> Plan<'_> {
    let node_count = frontier.nodes.len();
    // The goals that save rounds count the votes separately for each band, with two gates each.
    let goal = choose_goal(2 * bands.len() * node_count * frontier.votes.len());
    let mut builder = PlanBuilder::new(node_count, goal);
    let votes = frontier.add_votes(&mut builder);
    let outputs = builder.circuit.compare_counts(&votes, bands);
    builder.build_plan(&outputs)
}

/// Returns the kinds, the services or vectors of each released kind, and zero in the other cells.
fn select_flags(circuit: &mut CircuitBuilder, is_reached: Wire) -> Wire {
    let is_shown = Kind::OPENED.iter().fold(Wire::ZERO, |sum, kind| {
        let shift = Attributes::KIND_BITS.start + kind.get_index();
        let spread = 1 << shift | create_mask(kind.get_detail_bits());
        let has_kind = circuit.move_cells(is_reached, CellMove { shift, mask: 1, spread });
        circuit.xor_wires(sum, has_kind)
    });
    circuit.and_wires(is_reached, is_shown)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unpadded_ranges_cover_whole_measures_and_the_kinds() {
        assert!(UNPADDED_RANGES.into_iter().flatten().eq(0..Attributes::KIND_BITS.end));
        assert_eq!(PACKET_BITS.end, Measure::Packets.get_bits().end);
        for bits in &UNPADDED_RANGES[2..] {
            let is_boundary = Measure::ALL.iter().any(|it| it.get_bits().end == bits.start);
            assert!(is_boundary && bits.len().is_power_of_two(), "bits={bits:?}");
        }
    }
}
