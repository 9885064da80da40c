//! The released prefixes of one level, and the circuits over their rows.

use std::ops::Range;

use sodalis_sketch::Level;

use super::bits::{gather_bits, transpose_rows};
use super::plan::{Input, Plan, PlanBuilder};
use crate::{Goal, Kernel, SecretBits, Wire};

/// A released prefix.
#[derive(Clone, Copy)]
pub(super) struct Node {
    /// See [`sodalis_sketch::Prefix::index`].
    pub index: u64,
    /// The position in the findings of the source that this prefix is or lies in, if any.
    pub source: Option<usize>,
}

pub(super) struct Frontier {
    pub level: Level,
    /// In ascending order.
    pub nodes: Vec<Node>,
    /// For each member, its vote for each node.
    pub votes: Vec<SecretBits>,
    /// For each member, its presence bit for each node. Empty if a vote implies a row.
    pub presence: Vec<SecretBits>,
    /// For each member, a word of attributes for each node. Empty until they are needed.
    pub attributes: Vec<SecretBits>,
}

/// Returns the bits at `positions` of each member's vector.
pub(super) fn select_bits(vectors: &[SecretBits], positions: &[usize]) -> Vec<SecretBits> {
    let gather = |words: &[u64], output: &mut [u64]| {
        gather_bits(bytemuck::cast_slice(words), positions, output)
    };
    vectors.iter().map(|vector| vector.map_components(positions.len(), gather)).collect()
}

/// Returns each member's bit in `rows`, ANDed with the member's wire in `masks`.
fn add_masked_votes<'a>(
    builder: &mut PlanBuilder<'a>,
    rows: &'a [SecretBits],
    masks: &[Wire],
) -> Vec<Wire> {
    let add_vote = |(row, &mask)| {
        let bit = builder.add_input(Input::Column(row, 0));
        builder.circuit.and_wires(bit, mask)
    };
    rows.iter().zip(masks).map(add_vote).collect()
}

impl Frontier {
    pub fn new(level: Level, nodes: Vec<Node>, votes: Vec<SecretBits>) -> Self {
        Self { level, nodes, votes, presence: Vec::new(), attributes: Vec::new() }
    }

    /// Returns the frontier of the nodes at `positions`.
    pub fn select_nodes(&self, positions: &[usize]) -> Self {
        let gather = |words: &[u64], output: &mut [u64]| {
            output.iter_mut().zip(positions).for_each(|(word, &position)| *word = words[position]);
        };
        let select_words = |rows: &SecretBits| rows.map_components(64 * positions.len(), gather);
        Self {
            level: self.level,
            nodes: positions.iter().map(|&position| self.nodes[position]).collect(),
            votes: select_bits(&self.votes, positions),
            presence: select_bits(&self.presence, positions),
            attributes: self.attributes.iter().map(select_words).collect(),
        }
    }

    /// Removes the vectors of the member at `position`.
    pub fn remove_member(&mut self, position: usize) {
        for vectors in [&mut self.votes, &mut self.presence, &mut self.attributes] {
            if !vectors.is_empty() {
                vectors.remove(position);
            }
        }
    }

    /// Returns the source of each node, or nothing above the level of the sources.
    pub fn list_sources(&self) -> Vec<usize> {
        self.nodes.iter().filter_map(|node| node.source).collect()
    }

    /// Returns for each member a matrix of the attribute bits `columns`, with a row for each node.
    pub fn transpose_attributes(&self, columns: Range<usize>) -> Vec<SecretBits> {
        let bit_count = columns.len() * self.nodes.len().next_multiple_of(64);
        let transpose = |rows: &[u64], output: &mut [u64]| {
            Kernel::detect_fastest().run_with_features(
                #[inline(always)]
                || transpose_rows(rows, columns.clone(), output),
            );
        };
        self.attributes.iter().map(|rows| rows.map_components(bit_count, transpose)).collect()
    }

    /// Returns for each member whether it stored the row of a cell's node. `create_input` maps the
    /// nodes to the cells. A row that was not stored reads as arbitrary bits.
    fn add_masks<'a>(
        &'a self,
        builder: &mut PlanBuilder<'a>,
        create_input: impl Fn(&'a SecretBits) -> Input<'a>,
    ) -> Vec<Wire> {
        let add_mask = |(member, votes)| {
            let vote = builder.add_input(create_input(votes));
            let presence = self.presence.get(member);
            let is_present =
                presence.map_or(Wire::ONE, |bits| builder.add_input(create_input(bits)));
            builder.circuit.and_wires(vote, is_present)
        };
        self.votes.iter().enumerate().map(add_mask).collect()
    }

    /// The outputs tell whether a node's votes reach each of `bands`.
    pub fn plan_bands(&self, bands: &[usize], goal: Goal) -> Plan<'_> {
        let mut builder = PlanBuilder::new(self.nodes.len(), goal);
        let votes: Vec<Wire> =
            self.votes.iter().map(|bits| builder.add_input(Input::Column(bits, 0))).collect();
        let outputs = builder.circuit.compare_counts(&votes, bands);
        builder.build_plan(&outputs)
    }

    /// The first output tells whether `min_reporters` members stored a node's row. Whether each
    /// member did follows; that must stay secret.
    pub fn plan_row_count(&self, min_reporters: usize, goal: Goal) -> Plan<'_> {
        let mut builder = PlanBuilder::new(self.nodes.len(), goal);
        let mut outputs = self.add_masks(&mut builder, |bits| Input::Column(bits, 0));
        outputs.insert(0, builder.circuit.compare_count(&outputs, min_reporters));
        builder.build_plan(&outputs)
    }

    /// The cells are the bits of `matrices` from [`Self::transpose_attributes`], and the output is
    /// set for those that have `min_reporters` votes.
    pub fn plan_attributes<'a>(
        &'a self,
        matrices: &'a [SecretBits],
        column_count: usize,
        min_reporters: usize,
        goal: Goal,
    ) -> Plan<'a> {
        let mut builder =
            PlanBuilder::new(column_count * self.nodes.len().next_multiple_of(64), goal);
        let masks = self.add_masks(&mut builder, Input::Cycled);
        let votes = add_masked_votes(&mut builder, matrices, &masks);
        let output = builder.circuit.compare_count(&votes, min_reporters);
        builder.build_plan(&[output])
    }

    /// The cells are the children of the nodes. The first output is set for the released ones.
    /// Unless the children are hosts, each member's votes follow; those must stay secret.
    pub fn plan_children<'a>(
        &'a self,
        rows: &'a [SecretBits],
        child_count: usize,
        min_reporters: usize,
        goal: Goal,
    ) -> Plan<'a> {
        let mut builder = PlanBuilder::new(self.nodes.len() * child_count, goal);
        let masks = self.add_masks(&mut builder, |bits| Input::Repeated(bits, child_count));
        let votes = add_masked_votes(&mut builder, rows, &masks);
        let mut outputs = vec![builder.circuit.compare_count(&votes, min_reporters)];
        if !self.level.get_child().is_some_and(Level::is_host) {
            outputs.extend(votes);
        }
        builder.build_plan(&outputs)
    }
}
