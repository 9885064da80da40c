//! The released prefixes of one level, and the circuits over their rows.

use sodalis_sketch::Level;

use super::bits::gather_bits;
use super::circuits::add_masked_votes;
use super::plan::{Input, Plan, PlanBuilder};
use crate::{Goal, SecretBits, Wire};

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
}

/// Returns the bits at `positions` of each member's vector.
pub(super) fn select_bits(
    vectors: &[SecretBits],
    positions: &[usize],
    component_count: usize,
) -> Vec<SecretBits> {
    let select_vector = |vector: &SecretBits| {
        let mut selected = SecretBits::new_zeroed(component_count, positions.len());
        for component in 0..component_count {
            let source = bytemuck::cast_slice(vector.get_component(component));
            gather_bits(source, positions, selected.get_component_mut(component));
        }
        selected
    };
    vectors.iter().map(select_vector).collect()
}

impl Frontier {
    /// Returns for each member whether it stored the row of the node, where a node has
    /// `cells_per_node` consecutive cells. A row that was not stored reads as arbitrary bits.
    fn add_masks<'a>(&'a self, builder: &mut PlanBuilder<'a>, cells_per_node: usize) -> Vec<Wire> {
        let create_input = |bits| match cells_per_node {
            1 => Input::Column(bits, 0),
            _ => Input::Repeated(bits, cells_per_node),
        };
        let add_mask = |(member, votes)| {
            let vote = builder.add_input(create_input(votes));
            let presence = self.presence.get(member);
            let is_present =
                presence.map_or(Wire::ONE, |bits| builder.add_input(create_input(bits)));
            builder.circuit.and(vote, is_present)
        };
        self.votes.iter().enumerate().map(add_mask).collect()
    }

    /// The outputs tell whether a node's votes reach each of `bands`.
    pub fn plan_bands(&self, bands: &[usize], goal: Goal) -> Plan<'_> {
        let mut builder = PlanBuilder::new(self.nodes.len(), goal);
        let votes: Vec<Wire> =
            self.votes.iter().map(|bits| builder.add_input(Input::Column(bits, 0))).collect();
        let outputs = builder.circuit.compare_counts(&votes, bands);
        builder.build(&outputs)
    }

    /// The outputs tell whether each of the attribute bits `columns` has `min_reporters` votes.
    /// `attributes` has a matrix for each member. It is not read for column 0, the lowest packet
    /// level, for which a stored row itself is the vote.
    pub fn plan_attributes<'a>(
        &'a self,
        attributes: &'a [SecretBits],
        columns: &[usize],
        min_reporters: usize,
        goal: Goal,
    ) -> Plan<'a> {
        let mut builder = PlanBuilder::new(self.nodes.len(), goal);
        let masks = self.add_masks(&mut builder, 1);
        let add_threshold = |&column: &usize| {
            let votes = match column {
                0 => masks.clone(),
                _ => add_masked_votes(&mut builder, attributes, &masks, column),
            };
            builder.circuit.compare_count(&votes, min_reporters)
        };
        let outputs: Vec<Wire> = columns.iter().map(add_threshold).collect();
        builder.build(&outputs)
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
        let masks = self.add_masks(&mut builder, child_count);
        let votes = add_masked_votes(&mut builder, rows, &masks, 0);
        let mut outputs = vec![builder.circuit.compare_count(&votes, min_reporters)];
        if !self.level.get_child().is_some_and(Level::is_host) {
            outputs.extend(votes);
        }
        builder.build(&outputs)
    }
}
