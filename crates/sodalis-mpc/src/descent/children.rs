//! One level of the descent: from released prefixes to their released children.
//!
//! With prepared cells it takes three rounds: the masks' AND gates, the padded votes with the
//! reports, and the opening.

use sodalis_sketch::{FamilyLayout, Flag, FlagSet, Role, RowField};

use super::Descent;
use super::frontier::{Frontier, Node, select_bits};
use super::method::choose_goal;
use super::plan::{Input, Plan, PlanBuilder, evaluate_plans, evaluate_unverified};
use super::releases::Releases;
use crate::{Backend, Goal, MpcError, SecretBits, Wire};

/// The verified outputs of a level's gates.
struct CountedChildren {
    releases: Releases,
    /// Each member's vote for each child, unless the linear merge has only summed them.
    votes: Option<Vec<SecretBits>>,
    /// The outputs of [`Frontier::plan_row_check`].
    residuals: Vec<SecretBits>,
}

impl<B: Backend> Descent<'_, B> {
    /// Returns the released children of `parents`, without the members that fail the row check.
    pub(super) async fn open_children(
        &mut self,
        layout: &FamilyLayout,
        mut parents: Frontier,
    ) -> Result<Frontier, MpcError> {
        let (child_bits, has_row_check) = (layout.child_bits, !parents.level.is_source());
        let (cells, rows, votes) = loop {
            let rows = self.read_field(layout, &parents, RowField::Children);
            let errors = has_row_check
                .then(|| self.read_field(layout, &parents, RowField::FingerprintError));
            let row_check = errors.as_ref().map(|errors| parents.plan_row_check(errors));
            let CountedChildren { releases, votes, residuals } =
                self.count_children(&parents, &rows, 1 << child_bits, row_check).await?;
            let hashes = self.hash_row_residuals(&residuals);
            match self.open_if_valid(&Vec::from_iter(&hashes), &[releases.get_secret()]).await? {
                Ok(opened) => break (releases.list_cells(&opened[0]), rows, votes),
                Err(positions) => {
                    positions.into_iter().for_each(|position| drop(parents.votes.remove(position)))
                }
            }
        };

        let create_child = |&cell: &usize| {
            let parent = parents.nodes[cell >> child_bits];
            Node { index: (parent.index << child_bits) + cell as u64 % (1 << child_bits), ..parent }
        };
        let level = parents.level.get_child().expect("hosts are never expanded");
        let votes = self.select_votes(&parents, &rows, 1 << child_bits, votes, &cells).await?;
        Ok(Frontier::new(level, cells.iter().map(create_child).collect(), votes))
    }

    /// Returns the released bits of `rows`, and each member's votes for them. `rows` has
    /// `row_bit_count` bits for each of `parents`.
    pub(super) async fn open_masked_cells(
        &mut self,
        parents: &Frontier,
        rows: &[SecretBits],
        row_bit_count: usize,
    ) -> Result<(Vec<usize>, Vec<SecretBits>), MpcError> {
        let counted = self.count_children(parents, rows, row_bit_count, None).await?;
        let cells = counted.releases.open_cells(self.backend).await?;
        let votes = self.select_votes(parents, rows, row_bit_count, counted.votes, &cells).await?;
        Ok((cells, votes))
    }

    /// Returns each member's votes for `cells`. Without [`CountedChildren::votes`], it computes them
    /// through [`evaluate_unverified`].
    async fn select_votes(
        &mut self,
        parents: &Frontier,
        rows: &[SecretBits],
        row_bit_count: usize,
        counted_votes: Option<Vec<SecretBits>>,
        cells: &[usize],
    ) -> Result<Vec<SecretBits>, MpcError> {
        if cells.is_empty() {
            return Ok(Vec::new());
        }
        if let Some(votes) = counted_votes {
            return Ok(select_bits(&votes, cells));
        }
        let positions: Vec<usize> = cells.iter().map(|cell| cell / row_bit_count).collect();
        let (masks, rows) = (parents.select_nodes(&positions), select_bits(rows, cells));
        let mut builder = PlanBuilder::new(cells.len(), Goal::FewestBits);
        let votes = masks.add_masked_votes(&mut builder, &rows, 1);
        evaluate_unverified(self.backend, builder.build_plan(&votes)).await
    }

    /// Returns the roles of each of `hosts` that have `min_reporters` votes.
    pub(super) async fn open_roles(
        &mut self,
        layout: &FamilyLayout,
        hosts: &Frontier,
    ) -> Result<Vec<FlagSet<Role>>, MpcError> {
        const ROLE_COUNT: usize = Role::ALL.len();
        let mut roles = vec![FlagSet::default(); hosts.nodes.len()];
        if hosts.nodes.is_empty() {
            return Ok(roles);
        }
        // Each role of each host becomes a node with a row of one bit.
        let locate_cell = |cell| (cell / ROLE_COUNT, 8 * (cell / ROLE_COUNT) + cell % ROLE_COUNT);
        let (positions, bits): (Vec<_>, Vec<_>) =
            (0..ROLE_COUNT * hosts.nodes.len()).map(locate_cell).unzip();
        let rows = select_bits(&self.read_field(layout, hosts, RowField::Roles), &bits);
        let counted = self.count_children(&hosts.select_nodes(&positions), &rows, 1, None).await?;
        for cell in counted.releases.open_cells(self.backend).await? {
            roles[cell / ROLE_COUNT].insert_flag(Role::ALL[cell % ROLE_COUNT]);
        }
        Ok(roles)
    }

    async fn count_children(
        &mut self,
        parents: &Frontier,
        rows: &[SecretBits],
        child_count: usize,
        row_check: Option<Plan<'_>>,
    ) -> Result<CountedChildren, MpcError> {
        let (backend, min_reporters) = (&mut *self.backend, self.min_reporters);
        if let Some(session) = parents.choose_linear_merge(backend, min_reporters) {
            let mut residuals = Vec::new();
            if let Some(plan) = row_check {
                residuals = evaluate_unverified(session, plan).await?;
            }
            let checks = parents.merge_rows(session, rows, child_count, min_reporters).await?;
            let releases = Releases::from_checks(session, checks).await?;
            return Ok(CountedChildren { releases, votes: None, residuals });
        }

        let (member_count, cell_count) = (rows.len(), parents.nodes.len() * child_count);
        let prepared = backend
            .as_session()
            .and_then(|session| session.take_vote_pads(member_count, cell_count));
        let pads = prepared.as_ref().map(|cells| cells.read_pads());
        let mut builder = PlanBuilder::new(cell_count, choose_goal(cell_count * member_count));
        let votes = parents.add_masked_votes(&mut builder, rows, child_count);
        let results = match &pads {
            Some(pads) => {
                let open_padded = |(member, pad)| {
                    let pad = builder.add_input(Input::Column(pad, 0));
                    builder.circuit.open_sum(*votes.get(member).unwrap_or(&Wire::ZERO), pad)
                };
                pads.iter().enumerate().map(open_padded).collect()
            }
            None => vec![builder.circuit.compare_count(&votes, min_reporters)],
        };
        let mut plans = vec![builder.build_plan(&[votes, results].concat())];
        plans.extend(row_check);
        let mut outputs = evaluate_plans(backend, &plans).await?.into_iter();

        let mut votes = outputs.next().expect("each plan has outputs");
        let mut results = votes.split_off(member_count);
        let releases = match prepared {
            Some(cells) => {
                let padded_votes: Vec<_> =
                    results.iter().map(|bits| bits.get_component(0)).collect();
                Releases::from_checks(backend, cells.compute_checks(&padded_votes)).await?
            }
            None => Releases::Bits(results.remove(0)),
        };
        Ok(CountedChildren {
            releases,
            votes: Some(votes),
            residuals: outputs.next().unwrap_or_default(),
        })
    }
}
