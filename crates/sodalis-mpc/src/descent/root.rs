//! The root cells and the density check.

use sodalis_sketch::{InvalidShard, SecretBuffer, ShardReader};

use super::Descent;
use super::bits::{gather_bits, get_bit, list_set_bits};
use super::plan::{Input, Plan, PlanBuilder, evaluate_plans};
use crate::{Backend, Goal, MpcError, SecretBits};

/// A shard is invalid if at least `limit` of `sample_count` sampled root cells are set.
#[derive(Clone, Copy)]
struct DensityCheck {
    sample_count: usize,
    limit: usize,
}

impl DensityCheck {
    /// An honest member that has `vote_capacity` votes fails with a probability below 10^-13.
    fn new(cell_count: usize, vote_capacity: usize) -> Self {
        if vote_capacity * 256 <= cell_count {
            // A sparse root needs fewer samples, which saves IPv6 three rounds.
            Self { sample_count: 256, limit: 16 }
        } else {
            Self { sample_count: 2048, limit: 256 }
        }
    }

    /// Draws cells with replacement, and returns them in ascending order.
    fn draw_cells(self, manifest_hash: &[u8; 32], shard: usize, cell_count: usize) -> Vec<usize> {
        let mut hasher = blake3::Hasher::new_derive_key("sodalis density sample v1");
        hasher.update(manifest_hash).update(&(shard as u64).to_le_bytes());
        let mut words = vec![0u64; self.sample_count];
        hasher.finalize_xof().fill(bytemuck::cast_slice_mut(&mut words));
        let mut cells: Vec<usize> =
            words.iter().map(|word| (word % cell_count as u64) as usize).collect();
        cells.sort_unstable();
        cells
    }

    /// The cells are the members, and the output is set for the invalid ones.
    fn plan_check(self, samples: &SecretBits, member_count: usize) -> Plan<'_> {
        let mut builder = PlanBuilder::new(member_count, Goal::FewestRounds);
        let add_sample = |column| builder.add_input(Input::Column(samples, column));
        let votes: Vec<_> = (0..self.sample_count).map(add_sample).collect();
        let is_invalid = builder.circuit.compare_count(&votes, self.limit);
        builder.build_plan(&[is_invalid])
    }
}

impl<B: Backend> Descent<'_, B> {
    /// Removes the members that fail the density check, and returns the released root cells.
    pub(super) async fn open_root(
        &mut self,
        shard: usize,
        cell_count: usize,
        vote_capacity: usize,
    ) -> Result<Vec<usize>, MpcError> {
        let check = DensityCheck::new(cell_count, vote_capacity);
        let cells = check.draw_cells(&self.manifest_hash, shard, cell_count);
        let samples = self.read_samples(cell_count, &cells);
        // The root is evaluated in the rounds of the density check, assuming that all pass.
        let plans = [
            check.plan_check(&samples, self.members.len()),
            plan_root(&self.members, cell_count, self.min_reporters),
        ];
        let mut outputs = evaluate_plans(self.backend, &plans).await?;
        drop(plans);
        let is_invalid = self.backend.open(&[&outputs[0][0]]).await?.remove(0);
        let invalid_indices: Vec<usize> = list_set_bits(&is_invalid).collect();
        let mut root = outputs.remove(1);
        if !invalid_indices.is_empty() {
            for &contributor_index in invalid_indices.iter().rev() {
                self.members.remove(contributor_index);
            }
            let name_shard = |contributor_index| InvalidShard { contributor_index, shard };
            self.findings.invalid_shards = invalid_indices.into_iter().map(name_shard).collect();
            let plans = [plan_root(&self.members, cell_count, self.min_reporters)];
            root = evaluate_plans(self.backend, &plans).await?.remove(0);
        }
        Ok(list_set_bits(&self.backend.open(&[&root[0]]).await?[0]).collect())
    }

    /// Returns each member's votes for `cells`.
    pub(super) fn read_cells(&self, cell_count: usize, cells: &[usize]) -> Vec<SecretBits> {
        let create_votes = |_| SecretBits::new_zeroed(B::COMPONENT_COUNT, cells.len());
        let mut votes: Vec<SecretBits> = (0..self.members.len()).map(create_votes).collect();
        self.visit_cells(cell_count, cells, |member, component, root| {
            gather_bits(root, cells, votes[member].get_component_mut(component));
        });
        votes
    }

    /// Returns a matrix with a column for each of `cells` and a row for each member.
    fn read_samples(&self, cell_count: usize, cells: &[usize]) -> SecretBits {
        let word_count = self.members.len().div_ceil(64);
        let mut samples = SecretBits::new_zeroed(B::COMPONENT_COUNT, cells.len() * word_count * 64);
        self.visit_cells(cell_count, cells, |member, component, root| {
            let words = samples.get_component_mut(component)[member / 64..].iter_mut();
            for (word, &cell) in words.step_by(word_count).zip(cells) {
                *word |= get_bit(root, cell) << (member % 64);
            }
        });
        samples
    }

    /// Calls `visit` with each member index, component index and root, in which only `cells` need be
    /// valid.
    fn visit_cells(
        &self,
        cell_count: usize,
        cells: &[usize],
        mut visit: impl FnMut(usize, usize, &[u8]),
    ) {
        let mut scratch = SecretBuffer::new_zeroed(cell_count / 8);
        for (member, readers) in self.members.iter().enumerate() {
            for (component, reader) in readers.iter().enumerate() {
                visit(member, component, reader.view_cells(cells, &mut scratch));
            }
        }
    }
}

fn plan_root<'a>(
    members: &'a [Vec<ShardReader<'a>>],
    cell_count: usize,
    min_reporters: usize,
) -> Plan<'a> {
    // The density check has about as many rounds, so a shallower root would wait for it.
    let mut builder = PlanBuilder::new(cell_count, Goal::FewestBits);
    let votes: Vec<_> =
        members.iter().map(|readers| builder.add_input(Input::Root(readers))).collect();
    let is_released = builder.circuit.compare_count(&votes, min_reporters);
    builder.build_plan(&[is_released])
}
