//! The released prefixes of one level, and the masks of their rows.

use sodalis_sketch::{FamilyLayout, Level, Lookup, RowField};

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
    /// For each member, its vote for each node. Where a vote does not imply a row,
    /// [`Self::apply_presence`] must precede any use of the rows.
    pub votes: Vec<SecretBits>,
}

/// Returns the bits at `positions` of each member's vector.
pub(super) fn select_bits(vectors: &[SecretBits], positions: &[usize]) -> Vec<SecretBits> {
    let gather = |words: &[u64], output: &mut [u64]| {
        gather_bits(bytemuck::cast_slice(words), positions, output)
    };
    vectors.iter().map(|vector| vector.map_components(positions.len(), gather)).collect()
}

impl Frontier {
    pub fn new(level: Level, nodes: Vec<Node>, votes: Vec<SecretBits>) -> Self {
        Self { level, nodes, votes }
    }

    /// Returns the source of the node at `position`, which must have one.
    pub fn locate_source(&self, position: usize) -> usize {
        self.nodes[position].source.expect("the node is or lies in a source")
    }

    pub fn create_lookup(&self, layout: &FamilyLayout, field: RowField) -> Lookup {
        let indices: Vec<u64> = self.nodes.iter().map(|node| node.index).collect();
        Lookup::new(layout, self.level, &indices, field)
    }

    /// Returns the frontier of the nodes at `positions`.
    pub fn select_nodes(&self, positions: &[usize]) -> Self {
        if positions.iter().copied().eq(0..self.nodes.len()) {
            return self.copy_nodes();
        }
        Self {
            level: self.level,
            nodes: positions.iter().map(|&position| self.nodes[position]).collect(),
            votes: select_bits(&self.votes, positions),
        }
    }

    /// Returns each member's vote for a cell: its bit in `rows`, if it stored that row. A row that was
    /// not stored reads as arbitrary bits.
    pub fn add_masked_votes<'a>(
        &'a self,
        builder: &mut PlanBuilder<'a>,
        rows: &'a [SecretBits],
        row_bit_count: usize,
    ) -> Vec<Wire> {
        let add_vote = |(row, votes)| {
            let mask = builder.add_input(Input::Repeated(votes, row_bit_count));
            let bit = builder.add_input(Input::Column(row, 0));
            builder.circuit.and_wires(bit, mask)
        };
        rows.iter().zip(&self.votes).map(add_vote).collect()
    }

    pub fn add_votes<'a>(&'a self, builder: &mut PlanBuilder<'a>) -> Vec<Wire> {
        self.votes.iter().map(|bits| builder.add_input(Input::Column(bits, 0))).collect()
    }

    /// ANDs each vote with its bit in `presence`, through [`evaluate_unverified`], unless that is empty.
    pub async fn apply_presence(
        &mut self,
        backend: &mut impl Backend,
        presence: &[SecretBits],
    ) -> Result<(), MpcError> {
        if presence.is_empty() {
            return Ok(());
        }
        let mut builder = PlanBuilder::new(self.nodes.len(), Goal::FewestBits);
        let masks = self.add_masked_votes(&mut builder, presence, 1);
        self.votes = evaluate_unverified(backend, builder.build_plan(&masks)).await?;
        Ok(())
    }

    /// Returns the session, if the backend is one and the rows are to be merged linearly.
    pub fn choose_linear_merge<'a, B: Backend>(
        &self,
        backend: &'a mut B,
        threshold: usize,
    ) -> Option<&'a mut Session<impl Channel + use<'a, B>>> {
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
        let rows =
            MaskedRows { masks: &self.votes, rows, row_count: self.nodes.len(), row_bit_count };
        session.check_rows(rows, threshold).await
    }

    pub fn copy_nodes(&self) -> Self {
        let copy_bits = |bits: &SecretBits| {
            bits.map_components(self.nodes.len(), |words, copy| copy.copy_from_slice(words))
        };
        Self::new(self.level, self.nodes.clone(), self.votes.iter().map(copy_bits).collect())
    }
}
