//! The released prefixes of one level, and the masks of their rows.

use sodalis_sketch::Level;

use super::method::are_rows_linear;
use super::plan::{Input, PlanBuilder, evaluate_unverified};
use crate::bits::gather_bits;
use crate::linear::MaskedRows;
use crate::{Backend, Channel, Goal, MpcError, SecretBits, Session, Wire};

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
pub(super) fn select_bits(vectors: &[SecretBits], positions: &[usize]) -> Vec<SecretBits> {
    let gather = |words: &[u64], output: &mut [u64]| {
        gather_bits(bytemuck::cast_slice(words), positions, output)
    };
    vectors.iter().map(|vector| vector.map_components(positions.len(), gather)).collect()
}

/// Returns the words at `positions` of each member's vector.
pub(super) fn select_words(vectors: &[SecretBits], positions: &[usize]) -> Vec<SecretBits> {
    let gather = |words: &[u64], output: &mut [u64]| {
        output.iter_mut().zip(positions).for_each(|(word, &position)| *word = words[position]);
    };
    vectors.iter().map(|vector| vector.map_components(64 * positions.len(), gather)).collect()
}

impl Frontier {
    pub fn new(level: Level, nodes: Vec<Node>, votes: Vec<SecretBits>) -> Self {
        Self { level, nodes, votes, presence: Vec::new() }
    }

    /// Returns the source of the node at `position`, which must have one.
    pub fn locate_source(&self, position: usize) -> usize {
        self.nodes[position].source.expect("the node is or lies in a source")
    }

    /// Returns the frontier of the nodes at `positions`.
    pub fn select_nodes(&self, positions: &[usize]) -> Self {
        Self {
            level: self.level,
            nodes: positions.iter().map(|&position| self.nodes[position]).collect(),
            votes: select_bits(&self.votes, positions),
            presence: select_bits(&self.presence, positions),
        }
    }

    /// Returns for each member whether it stored the row of a cell's node, which has `cells_per_node`
    /// cells. A row that was not stored reads as arbitrary bits.
    pub fn add_masks<'a>(
        &'a self,
        builder: &mut PlanBuilder<'a>,
        cells_per_node: usize,
    ) -> Vec<Wire> {
        let add_mask = |(member, votes)| {
            let mut add_input = |bits| builder.add_input(Input::Repeated(bits, cells_per_node));
            let vote = add_input(votes);
            let is_present = self.presence.get(member).map_or(Wire::ONE, add_input);
            builder.circuit.and_wires(vote, is_present)
        };
        self.votes.iter().enumerate().map(add_mask).collect()
    }

    /// Returns each member's vote for a cell: its bit in `rows`, if it stored that row.
    pub fn add_masked_votes<'a>(
        &'a self,
        builder: &mut PlanBuilder<'a>,
        rows: &'a [SecretBits],
        row_bit_count: usize,
    ) -> Vec<Wire> {
        let masks = self.add_masks(builder, row_bit_count);
        let add_vote = |(row, mask)| {
            let bit = builder.add_input(Input::Column(row, 0));
            builder.circuit.and_wires(bit, mask)
        };
        rows.iter().zip(masks).map(add_vote).collect()
    }

    /// Replaces the votes with their AND with the presence bits, through [`evaluate_unverified`].
    pub async fn apply_presence(&mut self, backend: &mut impl Backend) -> Result<(), MpcError> {
        if self.presence.is_empty() {
            return Ok(());
        }
        let mut builder = PlanBuilder::new(self.nodes.len(), Goal::FewestBits);
        let masks = self.add_masks(&mut builder, 1);
        let masks = evaluate_unverified(backend, builder.build_plan(&masks)).await?;
        (self.votes, self.presence) = (masks, Vec::new());
        Ok(())
    }

    /// Returns the session, if the backend is one and the rows are to be merged linearly.
    pub fn choose_linear_merge<'a>(
        &self,
        backend: &'a mut impl Backend,
        threshold: usize,
    ) -> Option<&'a mut Session<impl Channel>> {
        backend.as_session().filter(|_| are_rows_linear(self.votes.len(), threshold))
    }

    /// Returns a check for each bit of the nodes' `rows`.
    pub async fn merge_rows(
        &self,
        session: &mut Session<impl Channel>,
        rows: &[SecretBits],
        row_bit_count: usize,
        threshold: usize,
    ) -> Result<SecretBits, MpcError> {
        let mut stored = self.copy_nodes();
        stored.apply_presence(session).await?;
        let rows =
            MaskedRows { masks: &stored.votes, rows, row_count: self.nodes.len(), row_bit_count };
        session.check_rows(rows, threshold).await
    }

    pub fn copy_nodes(&self) -> Self {
        let copy_bits = |bits: &SecretBits| {
            bits.map_components(self.nodes.len(), |words, copy| copy.copy_from_slice(words))
        };
        let [votes, presence] =
            [&self.votes, &self.presence].map(|vectors| vectors.iter().map(copy_bits).collect());
        Self { level: self.level, nodes: self.nodes.clone(), votes, presence }
    }
}
