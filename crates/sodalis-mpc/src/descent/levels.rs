//! The levels below the root: which prefixes are expanded, and in which order.

use std::cmp::Reverse;

use sodalis_sketch::{
    Attributes, FamilyLayout, FlagSet, Lookup, Measure, Prefix, Role, RowField, list_upper_bands,
};

use super::frontier::{Frontier, Node};
use super::root::OpenedRoot;
use super::sources::{
    ALL_BITS, AttributeVotes, BandVotes, OpenedSource, PACKET_BITS, SourceQuery, open_answers,
};
use super::{Descent, Member};
use crate::{Backend, MpcError, SecretBits};

struct OpenedHost {
    prefix: Prefix,
    /// The index in the findings of the source that contains the host.
    source_index: usize,
    roles: FlagSet<Role>,
}

impl<B: Backend> Descent<'_, B> {
    /// Descends from the released root `cells`. A level without released prefixes takes no rounds.
    pub(super) async fn open_levels(
        &mut self,
        layout: &FamilyLayout,
        shard_index: usize,
        OpenedRoot { cells, votes }: OpenedRoot,
    ) -> Result<(), MpcError> {
        if cells.is_empty() {
            return Ok(());
        }
        let create_node =
            |&cell| Node { index: layout.get_root_index(shard_index, cell), source: None };
        let nodes = cells.iter().map(create_node).collect();
        let votes = votes.unwrap_or_else(|| self.read_cells(layout.cell_count, &cells));
        let mut frontier = Frontier::new(layout.get_root_level(), nodes, votes);
        while !frontier.nodes.is_empty() && !frontier.level.is_source() {
            frontier = self.expand_frontier(layout, frontier, &[]).await?;
        }
        if !frontier.nodes.is_empty() {
            self.open_sources(layout, frontier).await?;
        }
        self.findings.intermediate_prefixes.sort();
        Ok(())
    }

    /// Opens and records the bands, attributes and hosts of the nodes of `frontier`.
    async fn open_sources(
        &mut self,
        layout: &FamilyLayout,
        mut frontier: Frontier,
    ) -> Result<(), MpcError> {
        let (min_reporters, mut sources) = (self.min_reporters, Vec::new());
        for node in &mut frontier.nodes {
            node.source = Some(sources.len());
            let prefix = Prefix { level: frontier.level, index: node.index };
            sources.push(OpenedSource {
                prefix,
                band: min_reporters,
                attributes: Attributes::default(),
            });
        }
        let mut presence = self.read_field(layout, &frontier, RowField::Presence);
        let (frontier, query) =
            self.narrow_sources(layout, frontier, &mut presence, &mut sources).await?;
        let hosts = self
            .open_attributes_and_hosts(layout, frontier, &presence, query, &mut sources)
            .await?;

        let findings = &mut self.findings;
        findings.sources = sources.iter().map(OpenedSource::to_source).collect();
        findings.truncated |= findings.sources.iter().any(|source| source.min_packets == 0);
        for OpenedHost { prefix, source_index, roles } in hosts {
            findings.sources[source_index].add_host(prefix.to_network(), roles);
        }
        Ok(())
    }

    /// Returns the sources whose children are read, and what remains to be opened for them.
    ///
    /// A few sources are opened in one step. Of many, the cheapest values are opened first, and select
    /// the others; that applies and clears `presence`.
    async fn narrow_sources(
        &mut self,
        layout: &FamilyLayout,
        mut frontier: Frontier,
        presence: &mut Vec<SecretBits>,
        sources: &mut [OpenedSource],
    ) -> Result<(Frontier, SourceQuery), MpcError> {
        let (min_reporters, max_node_count) = (self.min_reporters, layout.max_expanded_prefixes);
        let bands = list_upper_bands(self.band_contributor_count, min_reporters).collect();
        let mut bands = Some(BandVotes { frontier: frontier.copy_nodes(), bands });
        if frontier.nodes.len() > layout.row_capacity.min(max_node_count >> layout.child_bits) {
            frontier.apply_presence(self.backend, &std::mem::take(presence)).await?;
        }
        if frontier.nodes.len() > layout.row_capacity.min(max_node_count) {
            // No member has a row for every node. If fewer than `min_reporters` have one, which the
            // lowest packet level shows, every other attribute and child would open as zero.
            let votes = [AttributeVotes::from_row_counts(&frontier)];
            open_answers(self.backend, &votes, None, min_reporters, sources).await?;
            let has_rows =
                |&position: &usize| get_packet_level(sources, frontier.nodes[position]) > 0;
            frontier =
                frontier.select_nodes(&Vec::from_iter((0..frontier.nodes.len()).filter(has_rows)));
        }
        let mut bits = ALL_BITS;
        if frontier.nodes.len() > max_node_count {
            bits = PACKET_BITS.end..Attributes::KIND_BITS.end;
            let lookup = frontier.create_lookup(layout, RowField::Attributes);
            let rows = self.run_lookup(&frontier, &lookup.select_byte(PACKET_BITS.start));
            let votes = [AttributeVotes::from_packet_levels(&frontier, rows)];
            open_answers(self.backend, &votes, None, min_reporters, sources).await?;
            frontier = frontier.select_nodes(&self.select_heaviest(layout, &frontier, sources));
        }
        let rows = self.read_field(layout, &frontier, RowField::Attributes);
        if bits == ALL_BITS && frontier.nodes.len() << layout.child_bits > max_node_count {
            // The next level may be truncated, which needs the packet levels.
            bits = 0..0;
            let measure_bits = 0..Attributes::KIND_BITS.end;
            let votes =
                AttributeVotes::list_measures(&frontier, &rows, measure_bits, min_reporters);
            open_answers(self.backend, &votes, bands.take(), min_reporters, sources).await?;
        }
        let extensions = self.read_field(layout, &frontier, RowField::AttributeExtension);
        let query = SourceQuery { frontier: frontier.copy_nodes(), rows, extensions, bits, bands };
        Ok((frontier, query))
    }

    /// Records the answers to `query` in `sources`, and returns the released hosts. In a session, both
    /// take the same rounds. Each applies `presence` itself, so that they repeat no report.
    async fn open_attributes_and_hosts(
        &mut self,
        layout: &FamilyLayout,
        mut frontier: Frontier,
        presence: &[SecretBits],
        query: SourceQuery,
        sources: &mut [OpenedSource],
    ) -> Result<Vec<OpenedHost>, MpcError> {
        let Self { shard, min_reporters, manifest_hash, band_contributor_count, .. } = *self;
        let Some(session) = self.backend.as_session() else {
            query.open_remaining(self.backend, presence, min_reporters, sources).await?;
            frontier.apply_presence(self.backend, presence).await?;
            return self.open_hosts(layout, frontier, sources).await;
        };
        let (members, findings) =
            (std::mem::take(&mut self.members), std::mem::take(&mut self.findings));
        let known_sources = sources.to_vec();
        let open_hosts = |mut branch| async move {
            let backend = &mut branch;
            frontier.apply_presence(backend, presence).await?;
            let mut descent = Descent {
                backend,
                shard,
                min_reporters,
                manifest_hash,
                band_contributor_count,
                members,
                findings,
            };
            Ok((descent.open_hosts(layout, frontier, &known_sources).await?, descent.findings))
        };
        let open_attributes = |mut branch| async move {
            query.open_remaining(&mut branch, presence, min_reporters, sources).await
        };
        let ((hosts, findings), ()) =
            session.finish_in_branches(open_hosts, open_attributes).await?;
        self.findings = findings;
        Ok(hosts)
    }

    async fn open_hosts(
        &mut self,
        layout: &FamilyLayout,
        mut frontier: Frontier,
        sources: &[OpenedSource],
    ) -> Result<Vec<OpenedHost>, MpcError> {
        while !frontier.nodes.is_empty() && !frontier.level.is_host() {
            frontier = self.expand_frontier(layout, frontier, sources).await?;
        }
        let roles = self.open_roles(layout, &frontier).await?;
        let create_host = |(position, roles): (usize, _)| OpenedHost {
            prefix: Prefix { level: frontier.level, index: frontier.nodes[position].index },
            source_index: frontier.locate_source(position),
            roles,
        };
        Ok(roles.into_iter().enumerate().map(create_host).collect())
    }

    /// Records the nodes of `frontier` unless they are sources, and returns their released children.
    async fn expand_frontier(
        &mut self,
        layout: &FamilyLayout,
        mut frontier: Frontier,
        sources: &[OpenedSource],
    ) -> Result<Frontier, MpcError> {
        let level = frontier.level;
        if !level.is_source() {
            let to_network = |node: &Node| Prefix { level, index: node.index }.to_network();
            self.findings.intermediate_prefixes.extend(frontier.nodes.iter().map(to_network));
        }
        if frontier.nodes.len() > layout.max_expanded_prefixes {
            frontier = frontier.select_nodes(&self.select_heaviest(layout, &frontier, sources));
        }
        self.open_children(layout, frontier).await
    }

    /// Marks the findings as truncated. Returns the positions of the `max_expanded_prefixes` nodes of the
    /// highest packet level, with ties broken by the keyed hash.
    fn select_heaviest(
        &mut self,
        layout: &FamilyLayout,
        frontier: &Frontier,
        sources: &[OpenedSource],
    ) -> Vec<usize> {
        let get_rank = |(position, &node): (usize, &Node)| {
            let key = layout.hash_prefix(Prefix { level: frontier.level, index: node.index });
            (Reverse(get_packet_level(sources, node)), key, position)
        };
        let mut ranks: Vec<_> = frontier.nodes.iter().enumerate().map(get_rank).collect();
        let (heaviest, ..) = ranks.select_nth_unstable(layout.max_expanded_prefixes);
        let mut positions: Vec<usize> = heaviest.iter().map(|rank| rank.2).collect();
        positions.sort_unstable();
        self.findings.truncated = true;
        positions
    }

    /// Returns each member's `field` of the nodes of `frontier`.
    pub(super) fn read_field(
        &mut self,
        layout: &FamilyLayout,
        frontier: &Frontier,
        field: RowField,
    ) -> Vec<SecretBits> {
        self.run_lookup(frontier, &frontier.create_lookup(layout, field))
    }

    fn run_lookup(&mut self, frontier: &Frontier, lookup: &Lookup) -> Vec<SecretBits> {
        let bit_count = lookup.count_bits();
        self.read_members(frontier.nodes.len(), bit_count, || {
            let mut lookup = lookup.copy_for_thread();
            move |member: &Member| member.read_values(&mut lookup, bit_count)
        })
    }
}

/// Returns the packet level of the source that `node` is or lies in, or 0.
fn get_packet_level(sources: &[OpenedSource], node: Node) -> u64 {
    node.source.map_or(0, |source| sources[source].attributes.get_measure(Measure::Packets))
}
