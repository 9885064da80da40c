//! The root cells and the density check.

use std::collections::BTreeMap;

use sodalis_sketch::{DensityCheck, Layout, SecretBuffer, ShardLayout};

use super::arrivals::InputId;
use super::compact_root::CompactRoots;
use super::plan::evaluate_plans;
use super::tally::Tally;
use super::validity::DensityEquations;
use super::{Descent, Member};
use crate::bits::{gather_bits, list_set_bits};
use crate::{Backend, MpcError, SecretBits};

/// How much of the root circuit is evaluated when members are added.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// One layer. More members may follow.
    Open,
    /// One layer. No member follows.
    Closing,
    /// All remaining layers.
    Final,
}

/// The secret results of the gates on the roots of the members so far.
pub(super) struct RootCircuit {
    /// `None` if the root is compact or merged linearly. Its gates must then wait for the manifest.
    tally: Option<Tally>,
    compact_roots: Option<CompactRoots>,
    density_check: DensityCheck,
    /// The hash of each member's density residual.
    residual_hashes: BTreeMap<InputId, SecretBits>,
    is_closed: bool,
}

impl RootCircuit {
    pub fn new(layout: &Layout, shard: usize, min_reporters: usize) -> Self {
        let compact_roots = match layout.get_shard_layout(shard) {
            ShardLayout::Prefixes(family, _) => CompactRoots::new(family),
            ShardLayout::Activity(_) => None,
        };
        Self {
            tally: (compact_roots.is_none())
                .then(|| Tally::new(layout.get_cell_count(shard), min_reporters)),
            compact_roots,
            density_check: layout.get_density_check(shard),
            residual_hashes: BTreeMap::new(),
            is_closed: false,
        }
    }

    /// Leaves the votes to the linear merge, if `is_linear`.
    pub fn with_linear_merge(self, is_linear: bool) -> Self {
        Self { tally: self.tally.filter(|_| !is_linear), ..self }
    }

    /// Returns whether the votes are counted as the members are added.
    pub fn has_tally(&self) -> bool {
        self.tally.is_some()
    }

    /// Returns whether a layer without new members has anything to compute.
    pub fn can_advance(&self, stage: Stage) -> bool {
        self.tally.as_ref().is_some_and(|tally| tally.can_advance(stage))
    }

    /// Returns whether adding the missing ones yields the circuit of exactly `members`.
    pub fn can_complete(&self, members: &[Member]) -> bool {
        let missing_count = self.list_missing(members).len();
        self.residual_hashes.len() + missing_count == members.len()
            && (missing_count == 0 || !self.is_closed)
    }

    pub fn has_remaining_gates(&self, members: &[Member]) -> bool {
        self.residual_hashes.len() < members.len() || self.can_advance(Stage::Final)
    }

    fn list_missing<'a>(&self, members: &'a [Member<'a>]) -> Vec<&'a Member<'a>> {
        members.iter().filter(|member| !self.residual_hashes.contains_key(&member.id)).collect()
    }

    pub async fn add_members<B: Backend>(
        &mut self,
        backend: &mut B,
        members: &[&Member<'_>],
        stage: Stage,
    ) -> Result<(), MpcError> {
        assert!(members.is_empty() || !self.is_closed, "a closed tally cannot count more members");
        self.is_closed = stage != Stage::Open;
        let equations = DensityEquations::read_members::<B>(&self.density_check, members);
        let roots: Vec<_> = members.iter().map(|member| &member.readers[..]).collect();
        let (plan, output_counts) =
            self.tally.as_ref().map(|tally| tally.plan_layers(&roots, stage)).unzip();
        let plans: Vec<_> = [equations.plan_residuals()].into_iter().chain(plan).collect();
        let mut outputs = evaluate_plans(backend, &plans).await?;
        drop(plans);
        if let Some((tally, output_counts)) = self.tally.as_mut().zip(output_counts) {
            tally.store_outputs(&output_counts, outputs.remove(1));
        }
        for (position, member) in members.iter().enumerate() {
            let hash = equations.hash_member(&outputs[0][0], position, member);
            self.residual_hashes.insert(member.id, hash);
            self.compact_roots.iter_mut().for_each(|roots| roots.add_member(member));
        }
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct OpenedRoot {
    /// The released cells.
    pub cells: Vec<usize>,
    /// Each member's votes for them, if they have been read already, as those of a compact root always are.
    pub votes: Option<Vec<SecretBits>>,
}

impl<B: Backend> Descent<'_, B> {
    /// Completes and verifies `root`, removes the members that fail the density check, and returns
    /// the released root cells.
    pub(super) async fn open_root(
        &mut self,
        layout: &Layout,
        mut root: RootCircuit,
    ) -> Result<OpenedRoot, MpcError> {
        self.complete_root(&mut root).await?;
        let hashes: Vec<_> =
            self.members.iter().map(|member| &root.residual_hashes[&member.id]).collect();
        let releases = Vec::from_iter(root.tally.as_ref().map(Tally::get_released_cells));
        let opened = self.open_if_valid(&hashes, &releases).await?;
        if let (Some(roots), ShardLayout::Prefixes(family, _)) =
            (root.compact_roots, layout.get_shard_layout(self.shard))
        {
            return self.open_compact_root(family, roots).await;
        }
        let opened = match opened {
            _ if releases.is_empty() => {
                return self.open_linear_root(layout.get_cell_count(self.shard)).await;
            }
            Ok(opened) => opened,
            Err(_) => {
                let mut root = RootCircuit::new(layout, self.shard, self.min_reporters);
                self.complete_root(&mut root).await?;
                self.backend
                    .open(&Vec::from_iter(root.tally.as_ref().map(Tally::get_released_cells)))
                    .await?
            }
        };
        Ok(OpenedRoot { cells: list_set_bits(&opened[0]).collect(), votes: None })
    }

    async fn complete_root(&mut self, root: &mut RootCircuit) -> Result<(), MpcError> {
        let missing_members = root.list_missing(&self.members);
        root.add_members(self.backend, &missing_members, Stage::Final).await
    }

    /// Returns each member's votes for `cells`.
    pub(super) fn read_cells(&mut self, cell_count: usize, cells: &[usize]) -> Vec<SecretBits> {
        self.read_roots(cell_count, cells, cells.len(), |root, votes| {
            gather_bits(root, cells, votes)
        })
    }

    /// Returns for each member the `bit_count` bits that `gather` writes for each component of its
    /// root, in which only the aligned 128 cells around each of `cells` are valid.
    pub(super) fn read_roots(
        &mut self,
        cell_count: usize,
        cells: &[usize],
        bit_count: usize,
        gather: impl Fn(&[u8], &mut [u64]) + Sync,
    ) -> Vec<SecretBits> {
        self.read_members(cells.len(), bit_count, || {
            let (gather, mut scratch) = (&gather, SecretBuffer::new_zeroed(cell_count / 8));
            move |member: &Member| {
                let mut votes = SecretBits::new_zeroed(B::COMPONENT_COUNT, bit_count);
                for (component, reader) in member.readers.iter().enumerate() {
                    gather(
                        reader.view_cells(cells, &mut scratch),
                        votes.get_component_mut(component),
                    );
                }
                votes
            }
        })
    }
}
