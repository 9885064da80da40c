//! The levels below the root: bands, attributes and children of the released prefixes.

use std::cmp::Reverse;
use std::ops::Range;

use sodalis_sketch::{
    Attributes, FamilyLayout, Lookup, Measure, Prefix, SecretBuffer, ShardReader, list_upper_bands,
};

use super::Descent;
use super::bits::{list_set_bits, transpose_rows};
use super::circuits::list_columns;
use super::frontier::{Frontier, Node, select_bits};
use super::plan::{choose_goal, evaluate_plans};
use super::sources::{OpenedSource, PendingAttributes};
use crate::{Backend, MpcError, SecretBits};

/// Attribute bits are evaluated in circuits of this many, which bounds the size of a message.
const COLUMNS_PER_CIRCUIT: usize = 16;

/// What to evaluate for every node of a frontier, in one set of rounds.
#[derive(Default)]
struct Query {
    bands: Vec<usize>,
    /// Ranges of attribute bits, which the next query opens.
    fields: Vec<Range<usize>>,
    has_children: bool,
}

/// The state of the descent through the levels of one shard.
struct LevelDescent<'a, 'b, B> {
    descent: &'a mut Descent<'b, B>,
    layout: &'a FamilyLayout,
    frontier: Frontier,
    sources: Vec<OpenedSource>,
    pending: Option<PendingAttributes>,
}

impl<B: Backend> Descent<'_, B> {
    /// Descends from the released root `cells`. A level without released prefixes takes no rounds.
    pub(super) async fn open_levels(
        &mut self,
        layout: &FamilyLayout,
        shard_index: usize,
        cells: &[usize],
    ) -> Result<(), MpcError> {
        if cells.is_empty() {
            return Ok(());
        }
        let create_node =
            |&cell| Node { index: layout.get_root_index(shard_index, cell), source: None };
        let frontier = Frontier {
            level: layout.get_root_level(),
            nodes: cells.iter().map(create_node).collect(),
            votes: self.read_cells(layout.cell_count, cells),
            presence: Vec::new(),
        };
        let mut levels =
            LevelDescent { descent: self, layout, frontier, sources: Vec::new(), pending: None };
        while !levels.frontier.nodes.is_empty() && !levels.frontier.level.is_host() {
            levels.expand_frontier().await?;
        }
        levels.open_pending().await?;
        levels.record_sources();
        Ok(())
    }
}

impl<B: Backend> LevelDescent<'_, '_, B> {
    /// Opens the rows of the frontier, and replaces it with the released children.
    async fn expand_frontier(&mut self) -> Result<(), MpcError> {
        let level = self.frontier.level;
        let mut query = Query::default();
        if level.is_source() {
            query = self.prepare_sources().await?;
        } else {
            let to_network = |node: &Node| Prefix { level, index: node.index }.to_network();
            self.descent
                .findings
                .intermediate_prefixes
                .extend(self.frontier.nodes.iter().map(to_network));
        }
        if self.frontier.nodes.len() > self.layout.max_expanded_prefixes {
            self.open_pending().await?;
            self.truncate_frontier();
        }
        if self.frontier.nodes.is_empty() {
            return Ok(());
        }
        self.run_query(Query { has_children: true, ..query }).await
    }

    /// Registers the frontier's nodes as sources, and returns what remains to be opened for them.
    /// A large frontier is narrowed first, by opening the cheapest values early.
    async fn prepare_sources(&mut self) -> Result<Query, MpcError> {
        let Descent { contributor_count, min_reporters, .. } = *self.descent;
        self.frontier.presence =
            self.read_vectors(self.frontier.nodes.len(), Lookup::read_presence);
        for node in &mut self.frontier.nodes {
            node.source = Some(self.sources.len());
            let prefix = Prefix { level: self.frontier.level, index: node.index };
            self.sources.push(OpenedSource {
                prefix,
                band: min_reporters,
                attributes: Attributes::default(),
            });
        }
        let mut bands = list_upper_bands(contributor_count, min_reporters).collect();
        let mut fields = Attributes::list_fields();
        let max_node_count = self.layout.max_expanded_prefixes;
        if self.frontier.nodes.len() > self.layout.row_capacity.min(max_node_count) {
            // No member has a row for every node. If fewer than `min_reporters` have one, which
            // the lowest packet level shows, every other attribute and child would open as zero.
            let (bands, fields) = (std::mem::take(&mut bands), vec![Range { start: 0, end: 1 }]);
            self.run_query(Query { bands, fields, has_children: false }).await?;
            self.open_pending().await?;
            let has_rows = |&position: &usize| self.get_packet_level(position) > 0;
            let positions: Vec<usize> = (0..self.frontier.nodes.len()).filter(has_rows).collect();
            self.retain_nodes(&positions);
        }
        if self.frontier.nodes.len() > max_node_count {
            self.run_query(Query { fields: vec![fields.remove(0)], ..Query::default() }).await?;
        }
        Ok(Query { bands, fields, has_children: false })
    }

    /// Returns the packet level of the source that the node at `position` is or lies in, or 0.
    fn get_packet_level(&self, position: usize) -> u64 {
        let source = self.frontier.nodes[position].source;
        source.map_or(0, |source| self.sources[source].attributes.get_measure(Measure::Packets))
    }

    /// Keeps the `max_expanded_prefixes` nodes of the highest packet level, with ties broken by the
    /// keyed hash.
    fn truncate_frontier(&mut self) {
        let Frontier { level, ref nodes, .. } = self.frontier;
        let get_rank = |(position, node): (usize, &Node)| {
            let key = self.layout.hash_prefix(Prefix { level, index: node.index });
            (Reverse(self.get_packet_level(position)), key, position)
        };
        let mut ranks: Vec<_> = nodes.iter().enumerate().map(get_rank).collect();
        let (heaviest, ..) = ranks.select_nth_unstable(self.layout.max_expanded_prefixes);
        let mut positions: Vec<usize> = heaviest.iter().map(|rank| rank.2).collect();
        positions.sort_unstable();
        self.retain_nodes(&positions);
        self.descent.findings.truncated = true;
    }

    fn retain_nodes(&mut self, positions: &[usize]) {
        let frontier = &mut self.frontier;
        frontier.nodes = positions.iter().map(|&position| frontier.nodes[position]).collect();
        frontier.votes = select_bits(&frontier.votes, positions, B::COMPONENT_COUNT);
        frontier.presence = select_bits(&frontier.presence, positions, B::COMPONENT_COUNT);
    }

    async fn open_pending(&mut self) -> Result<(), MpcError> {
        match self.pending {
            Some(_) => self.run_query(Query::default()).await,
            None => Ok(()),
        }
    }

    /// Opens the pending attributes and the bands of `query`, and leaves its fields pending. If it
    /// has children, the released ones become the frontier.
    async fn run_query(&mut self, query: Query) -> Result<(), MpcError> {
        let columns: Vec<usize> = list_columns(&query.fields).collect();
        let mut outputs = self.evaluate_query(&query, &columns).await?;
        let thresholds = outputs.split_off(outputs.len() - columns.len());
        let pending_count = self.pending.as_ref().map_or(0, |pending| pending.thresholds.len());
        let public_count = pending_count + query.bands.len() + usize::from(query.has_children);
        let (public_outputs, child_votes) = outputs.split_at(public_count);
        let public_outputs: Vec<&SecretBits> = public_outputs.iter().collect();
        let mut opened = match public_count {
            0 => Vec::new().into_iter(),
            _ => self.descent.backend.open(&public_outputs).await?.into_iter(),
        };

        if let Some(pending) = self.pending.take() {
            pending.record_opened(&mut opened, &mut self.sources);
        }
        let sources: Vec<usize> =
            self.frontier.nodes.iter().filter_map(|node| node.source).collect();
        for (&band, bits) in query.bands.iter().zip(&mut opened) {
            list_set_bits(&bits).for_each(|cell| self.sources[sources[cell]].band = band);
        }
        if !columns.is_empty() {
            self.pending = Some(PendingAttributes { sources, fields: query.fields, thresholds });
        }
        if let Some(released_children) = opened.next() {
            self.advance_frontier(&released_children, child_votes);
        }
        Ok(())
    }

    /// Returns the outputs for the pending attributes, the bands, the children and `columns`.
    async fn evaluate_query(
        &mut self,
        query: &Query,
        columns: &[usize],
    ) -> Result<Vec<SecretBits>, MpcError> {
        let (frontier, min_reporters) = (&self.frontier, self.descent.min_reporters);
        let child_count = 1 << self.layout.child_bits;
        let is_row_read = columns.iter().any(|&column| column > 0);
        let attributes = if is_row_read { self.read_attribute_columns() } else { Vec::new() };
        let child_rows = (query.has_children)
            .then(|| self.read_vectors(frontier.nodes.len() * child_count, Lookup::read_children));

        let threshold_count =
            query.bands.len() + columns.len() + usize::from(query.has_children) * child_count;
        let goal = choose_goal(frontier.nodes.len() * threshold_count * self.descent.members.len());
        let mut plans: Vec<_> = self.pending.iter().map(PendingAttributes::plan_opening).collect();
        if !query.bands.is_empty() {
            plans.push(frontier.plan_bands(&query.bands, goal));
        }
        if let Some(rows) = &child_rows {
            plans.push(frontier.plan_children(rows, child_count, min_reporters, goal));
        }
        for columns in columns.chunks(COLUMNS_PER_CIRCUIT) {
            plans.push(frontier.plan_attributes(&attributes, columns, min_reporters, goal));
        }
        Ok(evaluate_plans(self.descent.backend, &plans).await?.into_iter().flatten().collect())
    }

    fn advance_frontier(&mut self, released_children: &[u64], child_votes: &[SecretBits]) {
        let child_bits = self.layout.child_bits;
        let cells: Vec<usize> = list_set_bits(released_children).collect();
        let create_child = |&cell: &usize| {
            let parent = self.frontier.nodes[cell >> child_bits];
            Node { index: (parent.index << child_bits) + cell as u64 % (1 << child_bits), ..parent }
        };
        self.frontier = Frontier {
            level: self.frontier.level.get_child().expect("hosts are never expanded"),
            nodes: cells.iter().map(create_child).collect(),
            votes: select_bits(child_votes, &cells, B::COMPONENT_COUNT),
            presence: Vec::new(),
        };
    }

    /// Moves the sources to the findings. The frontier is empty or consists of hosts.
    fn record_sources(self) {
        let findings = &mut self.descent.findings;
        findings.sources = self.sources.iter().map(OpenedSource::to_source).collect();
        findings.truncated |= findings.sources.iter().any(|source| source.min_packets == 0);
        findings.intermediate_prefixes.sort();
        for Node { index, source } in self.frontier.nodes {
            let host = Prefix { level: self.frontier.level, index }.to_network();
            findings.sources[source.expect("every host lies in a source")].hosts.push(host);
        }
    }

    /// Returns for each member a vector of `bit_count` bits, which `read` fills for the frontier.
    fn read_vectors<'l>(
        &'l self,
        bit_count: usize,
        read: impl Fn(&Lookup<'l>, &[&ShardReader], &mut [&mut [u64]]),
    ) -> Vec<SecretBits> {
        let indices: Vec<u64> = self.frontier.nodes.iter().map(|node| node.index).collect();
        let lookup = Lookup::new(self.layout, self.frontier.level, &indices);
        let members = &self.descent.members;
        let create_vector = |_| SecretBits::new_zeroed(B::COMPONENT_COUNT, bit_count);
        let mut vectors: Vec<SecretBits> = members.iter().map(create_vector).collect();
        for component in 0..B::COMPONENT_COUNT {
            let readers: Vec<_> = members.iter().map(|readers| &readers[component]).collect();
            let outputs = vectors.iter_mut().map(|vector| vector.get_component_mut(component));
            read(&lookup, &readers, &mut outputs.collect::<Vec<_>>());
        }
        vectors
    }

    /// Returns for each member a matrix with a row for each node and 64 columns.
    fn read_attribute_columns(&self) -> Vec<SecretBits> {
        let word_count = self.frontier.nodes.len().next_multiple_of(64);
        self.read_vectors(64 * word_count, |lookup, readers, outputs| {
            lookup.read_attributes(readers, outputs);
            let mut rows = SecretBuffer::new_zeroed(word_count);
            for output in outputs {
                rows.copy_from_slice(output);
                transpose_rows(&mut rows, output);
            }
        })
    }
}
