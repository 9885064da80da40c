//! The root of a large consortium, by the linear merge.
//!
//! It first opens which blocks have a released cell, which follows from the released cells. A block's
//! cells share all gates but the first, so a sparse root takes little more than a word for each cell.

use super::frontier::select_bits;
use super::method::{are_cells_linear, choose_goal};
use super::plan::{Input, PlanBuilder, evaluate_plans};
use super::releases::Releases;
use super::root::OpenedRoot;
use super::{Descent, Member};
use crate::session::CheckJob;
use crate::{Backend, Goal, InputRange, MpcError};

/// A bit for each cell of a block.
type Block = [u8; 4];

const BLOCK_LENGTH: usize = 8 * size_of::<Block>();

impl<B: Backend> Descent<'_, B> {
    /// Returns the released root cells. The backend must be a session.
    pub(super) async fn open_linear_root(
        &mut self,
        cell_count: usize,
    ) -> Result<OpenedRoot, MpcError> {
        let min_reporters = self.min_reporters;
        if self.members.len() < min_reporters {
            return Ok(OpenedRoot::default());
        }
        let roots: Vec<_> =
            self.members.iter().map(|Member { readers, .. }| Input::Root(readers)).collect();
        let releases =
            merge_linearly(self.backend, &roots, cell_count, min_reporters, BLOCK_LENGTH).await?;
        let blocks = releases.open_cells(self.backend).await?;
        if blocks.is_empty() {
            return Ok(OpenedRoot::default());
        }

        let first_cells: Vec<usize> = blocks.iter().map(|block| block * BLOCK_LENGTH).collect();
        let candidate_count = blocks.len() * BLOCK_LENGTH;
        let candidate_votes =
            self.read_roots(cell_count, &first_cells, candidate_count, |root, votes| {
                let (root, votes): (&[Block], &mut [Block]) =
                    (root.as_chunks().0, bytemuck::cast_slice_mut(votes));
                votes.iter_mut().zip(&blocks).for_each(|(votes, &block)| *votes = root[block]);
            });
        let votes: Vec<_> = candidate_votes.iter().map(|bits| Input::Column(bits, 0)).collect();
        let releases = if are_cells_linear(votes.len(), min_reporters) {
            merge_linearly(self.backend, &votes, candidate_count, min_reporters, 1).await?
        } else {
            let goal = choose_goal(candidate_count * votes.len()).min(Goal::FewRounds);
            let mut builder = PlanBuilder::new(candidate_count, goal);
            let wires: Vec<_> = votes.iter().map(|&input| builder.add_input(input)).collect();
            let is_released = builder.circuit.compare_count(&wires, min_reporters);
            let mut outputs =
                evaluate_plans(self.backend, &[builder.build_plan(&[is_released])]).await?;
            Releases::Bits(outputs.remove(0).remove(0))
        };
        let candidates = releases.open_cells(self.backend).await?;
        let locate_cell = |index: &usize| first_cells[index / BLOCK_LENGTH] + index % BLOCK_LENGTH;
        let cells = candidates.iter().map(locate_cell).collect();
        Ok(OpenedRoot { cells, votes: Some(select_bits(&candidate_votes, &candidates)) })
    }
}

/// Returns the blocks that have a cell with `threshold` votes. `votes` has an input for each member.
async fn merge_linearly(
    backend: &mut impl Backend,
    votes: &[Input<'_>],
    cell_count: usize,
    threshold: usize,
    block_length: usize,
) -> Result<Releases, MpcError> {
    let read_input = |range: InputRange, words: &mut [u64]| {
        votes[range.input_index].read_words(cell_count, range, words)
    };
    let job = CheckJob {
        read_votes: &read_input,
        member_count: votes.len(),
        cell_count,
        threshold,
        block_length,
    };
    let session = backend.as_session().expect("only a session has a linear root");
    let checks = session.check_blocks(job).await?;
    Releases::from_checks(session, checks).await
}
