//! The levels below the root: bands, attributes and children of the released prefixes.

use std::cmp::Reverse;

use sodalis_sketch::{
    Attributes, FamilyLayout, Lookup, Measure, Prefix, RowField, list_upper_bands,
};

use super::bits::list_set_bits;
use super::frontier::{Frontier, Node, select_bits};
use super::query::{DeferredWork, Query};
use super::sources::OpenedSource;
use super::{Descent, Member};
use crate::{Backend, Kernel, MpcError, SecretBits};

/// The state of the descent through the levels of one shard.
pub(super) struct LevelDescent<'a, 'b, B> {
    pub descent: &'a mut Descent<'b, B>,
    pub layout: &'a FamilyLayout,
    pub frontier: Frontier,
    pub sources: Vec<OpenedSource>,
    pub deferred: DeferredWork,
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
        let nodes = cells.iter().map(create_node).collect();
        let votes = self.read_cells(layout.cell_count, cells);
        let frontier = Frontier::new(layout.get_root_level(), nodes, votes);
        let (sources, deferred) = Default::default();
        let mut levels = LevelDescent { descent: self, layout, frontier, sources, deferred };
        while !levels.frontier.nodes.is_empty() && !levels.frontier.level.is_host() {
            levels.expand_frontier().await?;
        }
        levels.finish_deferred_work().await?;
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
            self.finish_deferred_work().await?;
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
        self.frontier.presence = self.read_field(RowField::Presence);
        for node in &mut self.frontier.nodes {
            node.source = Some(self.sources.len());
            let prefix = Prefix { level: self.frontier.level, index: node.index };
            self.sources.push(OpenedSource {
                prefix,
                band: min_reporters,
                attributes: Attributes::default(),
            });
        }
        let bands = list_upper_bands(contributor_count, min_reporters).collect();
        let mut query = Query { bands, has_row_count: true, ..Query::default() };
        let max_node_count = self.layout.max_expanded_prefixes;
        if self.frontier.nodes.len() > self.layout.row_capacity.min(max_node_count) {
            // No member has a row for every node. If fewer than `min_reporters` have one, which
            // the lowest packet level shows, every other attribute and child would open as zero.
            self.run_query(std::mem::take(&mut query)).await?;
            let has_rows = |&position: &usize| self.get_packet_level(position) > 0;
            let positions: Vec<usize> = (0..self.frontier.nodes.len()).filter(has_rows).collect();
            self.frontier = self.frontier.select_nodes(&positions);
        }
        self.frontier.attributes = self.read_field(RowField::Attributes);
        query.columns = 1..Attributes::KIND_BITS.end;
        if self.frontier.nodes.len() > max_node_count {
            query.columns.start = Measure::Packets.get_bits().end;
            self.run_query(Query { columns: 1..query.columns.start, ..Query::default() }).await?;
        }
        Ok(query)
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
        self.frontier = self.frontier.select_nodes(&positions);
        self.descent.findings.truncated = true;
    }

    pub(super) fn advance_frontier(
        &mut self,
        released_children: &[u64],
        child_votes: &[SecretBits],
    ) {
        let child_bits = self.layout.child_bits;
        let cells: Vec<usize> = list_set_bits(released_children).collect();
        let create_child = |&cell: &usize| {
            let parent = self.frontier.nodes[cell >> child_bits];
            Node { index: (parent.index << child_bits) + cell as u64 % (1 << child_bits), ..parent }
        };
        let level = self.frontier.level.get_child().expect("hosts are never expanded");
        let nodes = cells.iter().map(create_child).collect();
        self.frontier = Frontier::new(level, nodes, select_bits(child_votes, &cells));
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

    /// Returns each member's `field` of the frontier's nodes.
    pub(super) fn read_field(&self, field: RowField) -> Vec<SecretBits> {
        let indices: Vec<u64> = self.frontier.nodes.iter().map(|node| node.index).collect();
        let mut lookup = Lookup::new(self.layout, self.frontier.level, &indices, field);
        let read_member = |member: &Member| {
            let mut vector = SecretBits::new_zeroed(B::COMPONENT_COUNT, lookup.count_bits());
            let outputs = &mut vector.list_components_mut();
            Kernel::detect_fastest().run_with_features(
                #[inline(always)]
                || lookup.read_member(&member.table_seed, &member.readers, outputs),
            );
            vector
        };
        self.descent.members.iter().map(read_member).collect()
    }
}
