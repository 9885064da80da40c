//! One set of rounds below the root: its circuits, and the opening of their public outputs.

use std::ops::Range;

use sodalis_sketch::{Attributes, Flag, Kind, RowField};

use super::bits::list_set_bits;
use super::frontier::Frontier;
use super::levels::LevelDescent;
use super::plan::{choose_goal, evaluate_plans};
use super::sources::AttributeBits;
use crate::{Backend, MpcError, SecretBits};

/// What to evaluate for every node of the frontier.
#[derive(Default)]
pub(super) struct Query {
    pub bands: Vec<usize>,
    /// Whether to open if `min_reporters` members stored the row, which is attribute bit 0.
    pub has_row_count: bool,
    /// Other attribute bits.
    pub columns: Range<usize>,
    pub has_children: bool,
}

/// What a query leaves to the next one, whose rounds it shares.
#[derive(Default)]
pub(super) struct DeferredWork {
    /// Thresholds of measures, whose lower levels are not filled yet.
    measures: Option<AttributeBits>,
    /// For each kind, its sources and the attribute bits that only they can have.
    details: Vec<(Frontier, Range<usize>)>,
}

/// The outputs of a query's circuits, still secret.
#[derive(Default)]
struct Answer {
    /// These three are opened.
    attributes: Vec<AttributeBits>,
    bands: Vec<SecretBits>,
    released_children: Option<SecretBits>,
    /// For each member, whether it stored each row, and its vote for each child.
    stored_rows: Option<Vec<SecretBits>>,
    child_votes: Vec<SecretBits>,
    /// The outputs of [`Frontier::plan_row_check`].
    row_residuals: Option<Vec<SecretBits>>,
}

impl<B: Backend> LevelDescent<'_, '_, B> {
    pub(super) async fn finish_deferred_work(&mut self) -> Result<(), MpcError> {
        if self.deferred.measures.is_none() && self.deferred.details.is_empty() {
            return Ok(());
        }
        self.run_query(Query::default()).await
    }

    /// Opens the results of `query` and of the deferred work. If `query` has children, the released
    /// ones become the frontier.
    pub(super) async fn run_query(&mut self, query: Query) -> Result<(), MpcError> {
        let answer = self.evaluate_valid_members(&query).await?;
        let attribute_bits = answer.attributes.iter().flat_map(|bits| &bits.thresholds);
        let values: Vec<_> =
            attribute_bits.chain(&answer.bands).chain(&answer.released_children).collect();
        if values.is_empty() {
            return Ok(());
        }
        let mut opened = self.descent.backend.open(&values).await?.into_iter();

        for bits in &answer.attributes {
            bits.record_opened(&mut opened, &mut self.sources);
        }
        let sources = self.frontier.list_sources();
        for (&band, bits) in query.bands.iter().zip(&mut opened) {
            list_set_bits(&bits).for_each(|cell| self.sources[sources[cell]].band = band);
        }
        if let Some(stored_rows) = answer.stored_rows {
            (self.frontier.votes, self.frontier.presence) = (stored_rows, Vec::new());
        }
        if query.columns.contains(&Attributes::KIND_BITS.start) {
            self.defer_details(&sources);
        }
        if let Some(released_children) = opened.next() {
            self.advance_frontier(&released_children, &answer.child_votes);
        }
        Ok(())
    }

    /// `sources` has the source of each node of the frontier, whose kinds have been opened.
    fn defer_details(&mut self, sources: &[usize]) {
        for &kind in Kind::ALL {
            let has_kind = |&position: &usize| {
                self.sources[sources[position]].attributes.get_kinds().contains_flag(kind)
            };
            let positions: Vec<usize> = (0..sources.len()).filter(has_kind).collect();
            if !positions.is_empty() {
                self.deferred
                    .details
                    .push((self.frontier.select_nodes(&positions), kind.get_detail_bits()));
            }
        }
    }

    /// Evaluates `query` and the deferred work, and again without any member that fails the row check.
    async fn evaluate_valid_members(&mut self, query: &Query) -> Result<Answer, MpcError> {
        let mut deferred = std::mem::take(&mut self.deferred);
        loop {
            let answer = self.evaluate_query(query, &deferred).await?;
            let Some(residuals) = &answer.row_residuals else { return Ok(answer) };
            let invalid_positions = self.descent.check_rows(residuals).await?;
            if invalid_positions.is_empty() {
                return Ok(answer);
            }
            for position in invalid_positions {
                self.frontier.remove_member(position);
                deferred.details.iter_mut().for_each(|(nodes, _)| nodes.remove_member(position));
            }
        }
    }

    async fn evaluate_query(
        &mut self,
        query: &Query,
        DeferredWork { measures, details }: &DeferredWork,
    ) -> Result<Answer, MpcError> {
        let (frontier, min_reporters) = (&self.frontier, self.descent.min_reporters);
        let own_columns = (!query.columns.is_empty()).then_some((frontier, &query.columns));
        let attribute_queries: Vec<_> =
            (details.iter().map(|(frontier, columns)| (frontier, columns)))
                .chain(own_columns)
                .map(|(frontier, columns)| {
                    (frontier, columns.clone(), frontier.transpose_attributes(columns.clone()))
                })
                .collect();
        let child_count = usize::from(query.has_children) << self.layout.child_bits;
        let child_rows = (query.has_children).then(|| self.read_field(RowField::Children));
        let fingerprint_errors = (query.has_children && !frontier.level.is_source())
            .then(|| self.read_field(RowField::FingerprintError));

        let attribute_cell_count: usize = attribute_queries
            .iter()
            .map(|(frontier, columns, _)| frontier.nodes.len() * columns.len())
            .sum();
        let cells_per_node = query.bands.len() + usize::from(query.has_row_count) + child_count;
        let cell_count = attribute_cell_count + frontier.nodes.len() * cells_per_node;
        let goal = choose_goal(cell_count * self.descent.members.len());
        let mut plans: Vec<_> = measures.iter().map(AttributeBits::plan_filling).collect();
        for (frontier, columns, matrices) in &attribute_queries {
            plans.push(frontier.plan_attributes(matrices, columns.len(), min_reporters, goal));
        }
        plans.extend((!query.bands.is_empty()).then(|| frontier.plan_bands(&query.bands, goal)));
        plans.extend(query.has_row_count.then(|| frontier.plan_row_count(min_reporters, goal)));
        plans.extend(
            child_rows
                .as_ref()
                .map(|rows| frontier.plan_children(rows, child_count, min_reporters, goal)),
        );
        plans.extend(fingerprint_errors.as_ref().map(|errors| frontier.plan_row_check(errors)));
        let mut outputs = evaluate_plans(self.descent.backend, &plans).await?.into_iter();
        drop(plans);

        let mut take_outputs = || outputs.next().expect("each plan has outputs");
        let mut answer = Answer::default();
        answer.attributes.extend(measures.as_ref().map(|bits| AttributeBits {
            thresholds: take_outputs(),
            sources: bits.sources.clone(),
            ..*bits
        }));
        for (frontier, columns, _) in attribute_queries {
            let mut bits = AttributeBits::from_matrix(
                frontier.list_sources(),
                columns.start,
                &take_outputs()[0],
            );
            answer.attributes.push(bits.split_off_flags());
            if !bits.thresholds.is_empty() {
                self.deferred.measures = Some(bits);
            }
        }
        if !query.bands.is_empty() {
            answer.bands = take_outputs();
        }
        if query.has_row_count {
            let mut thresholds = take_outputs();
            answer.stored_rows = Some(thresholds.split_off(1));
            answer.attributes.push(AttributeBits {
                sources: frontier.list_sources(),
                first_column: 0,
                thresholds,
            });
        }
        if query.has_children {
            answer.child_votes = take_outputs();
            answer.released_children = Some(answer.child_votes.remove(0));
        }
        answer.row_residuals = fingerprint_errors.map(|_| take_outputs());
        Ok(answer)
    }
}
