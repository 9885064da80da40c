//! Turning the tallies of one rule into votes at every prefix level.

use std::cmp::Reverse;

use sodalis_flow::protocol::UDP;
use sodalis_sketch::{
    Attributes, FlagSet, Kind, Level, Measure, Port, Prefix, Protocol, Report, Vector,
};

use crate::address::AddressFamily;
use crate::evidence::{Evidence, MAX_LIST_LENGTH, SourceEvidence, retain_heaviest_sources};
use crate::noise::{Depth, Tally};
use crate::row::{COUNT_SCALE, Row, SaturatingSet, Spread};

/// The number of sources below the threshold from which traffic is taken to be spoofed, even if it
/// is too sparse to raise a floor.
pub const MIN_SCATTERED_SOURCE_COUNT: u64 = 1 << 16;

/// The report and evidence of the epoch that is being closed.
#[derive(Default)]
pub struct Output {
    pub report: Report,
    pub evidence: Evidence,
    /// The rank that a source must reach to enter `evidence.sources`.
    min_evidence_rank: Option<(u64, Reverse<Prefix>)>,
    /// The rows of reported scanners for each TCP port, followed by those for each UDP port.
    port_row_counts: Vec<u32>,
    probed_addresses: SaturatingSet<u128>,
}

impl Output {
    /// Adds what the voters of other partitions wrote to `other`.
    pub fn merge_output(&mut self, other: Self) {
        self.report.append_votes(other.report);
        self.evidence.sources.extend(other.evidence.sources);
        self.port_row_counts.resize(self.port_row_counts.len().max(other.port_row_counts.len()), 0);
        for (total, row_count) in self.port_row_counts.iter_mut().zip(other.port_row_counts) {
            *total += row_count;
        }
        self.probed_addresses.merge_values(&other.probed_addresses);
    }

    fn add_source_evidence(&mut self, source: SourceEvidence) {
        let sources = &mut self.evidence.sources;
        sources.push(source);
        if sources.len() == 4 * MAX_LIST_LENGTH {
            retain_heaviest_sources(sources);
            self.min_evidence_rank = (sources.get(MAX_LIST_LENGTH - 1))
                .and_then(|last| Some((last.count, Reverse(Prefix::from_network(last.prefix)?))));
        }
    }

    #[inline]
    fn add_probe<F: AddressFamily>(&mut self, row: &Row<F>) {
        self.probed_addresses.insert_value({ row.destination }.into());
        if row.has_port() {
            if self.port_row_counts.is_empty() {
                self.port_row_counts = vec![0; 2 << 16];
            }
            let index = usize::from(row.get_protocol() == UDP) << 16 | usize::from(row.port);
            self.port_row_counts[index] += 1;
        }
    }

    /// Adds the activity votes for the probes of reported scanners.
    pub fn add_probe_activity(&mut self) {
        let activity = &mut self.report.activity;
        let probed_ports = self.port_row_counts.iter().enumerate().filter(|(_, count)| **count > 0);
        activity.probed_ports.extend(probed_ports.map(|(index, &row_count)| {
            let protocol = if index >> 16 == 0 { Protocol::Tcp } else { Protocol::Udp };
            (Port { protocol, number: index as u16 }, row_count.into())
        }));
        activity.probed_port_count = activity.probed_ports.len() as u64;
        activity.probed_address_count = self.probed_addresses.count_values();
    }
}

/// The total of the tallies in one prefix.
#[derive(Clone, Copy, Default)]
struct Total {
    count: u64,
    /// Whether the prefix has rows in the open epoch.
    is_active: bool,
}

impl Total {
    fn sum_tallies(tallies: &[Tally], min_depth: Depth) -> Self {
        let tallies = tallies.iter().filter(|tally| tally.depth >= min_depth);
        tallies.fold(Self::default(), |total, tally| Self {
            count: total.count + tally.count,
            is_active: total.is_active || !tally.rows.is_empty(),
        })
    }
}

/// A prefix shorter than a source. Only IPv6 has them.
struct Ancestor {
    prefix: Prefix,
    total: Total,
    has_reported_source: bool,
}

/// Applies one threshold to the tallies of one rule, which arrive in ascending order of host.
pub struct Voter<F> {
    /// `None` for the scan rule.
    vector: Option<Vector>,
    threshold: u64,
    light_source_count: u64,
    /// For each level above the sources, the prefix of the latest source.
    open_ancestors: Vec<Ancestor>,
    /// The earlier ancestors that reached the threshold.
    reported_ancestors: Vec<Ancestor>,
    family: std::marker::PhantomData<F>,
}

impl<F: AddressFamily> Voter<F> {
    /// `dropped_source_count` sources were too light to be kept.
    pub fn new(vector: Option<Vector>, threshold: u64, dropped_source_count: u64) -> Self {
        let levels = F::FAMILY.get_levels().iter().take_while(|level| !level.is_source());
        let open_ancestors = levels.map(|&level| Ancestor::new(Prefix { level, index: 0 }));
        Self {
            vector,
            threshold,
            light_source_count: dropped_source_count,
            open_ancestors: open_ancestors.collect(),
            reported_ancestors: Vec::new(),
            family: std::marker::PhantomData,
        }
    }

    /// Votes on the sources of `tallies`, whose row indices refer to `rows`.
    pub fn add_block(&mut self, tallies: &[Tally], rows: &[Row<F>], output: &mut Output) {
        for tallies in tallies.chunk_by(|a, b| F::get_source(a.host) == F::get_source(b.host)) {
            let source = Prefix { level: F::SOURCE_LEVEL, index: F::get_source(tallies[0].host) };
            let total = Total::sum_tallies(tallies, Depth::Source);
            let is_reported = self.is_reported(total);
            self.light_source_count += u64::from(total.count < self.threshold);
            self.add_to_ancestors(source, total, is_reported);
            if is_reported {
                let attributes = self.describe_source(source, total, tallies, rows, output);
                output.report.add_vote(source, total.count, attributes);
                self.vote_on_descendants(tallies, &mut output.report);
            }
        }
    }

    /// Counts `tally`, from a block without rows in the open epoch, towards its ancestors.
    #[inline]
    pub fn add_inactive_host(&mut self, tally: &Tally) {
        let source = Prefix { level: F::SOURCE_LEVEL, index: F::get_source(tally.host) };
        self.light_source_count += u64::from(tally.count < self.threshold);
        self.add_to_ancestors(source, Total { count: tally.count, is_active: false }, false);
    }

    /// Votes on the ancestors, and returns the number of sources below the threshold. Scattered
    /// sources add up in every ancestor, so then only those of reported sources get a vote.
    pub fn finish_report(mut self, report: &mut Report) -> u64 {
        let is_scattered = self.is_scattered();
        self.reported_ancestors.append(&mut self.open_ancestors);
        for ancestor in &self.reported_ancestors {
            if ancestor.has_reported_source || (!is_scattered && self.is_reported(ancestor.total)) {
                report.add_vote(ancestor.prefix, ancestor.total.count, Attributes::default());
            }
        }
        self.light_source_count
    }

    fn is_scattered(&self) -> bool {
        self.light_source_count >= MIN_SCATTERED_SOURCE_COUNT
    }

    fn is_reported(&self, total: Total) -> bool {
        total.is_active && total.count >= self.threshold
    }

    #[inline]
    fn add_to_ancestors(&mut self, source: Prefix, total: Total, is_reported: bool) {
        if !is_reported && self.is_scattered() {
            return;
        }
        for index in 0..self.open_ancestors.len() {
            let prefix = source.get_ancestor(self.open_ancestors[index].prefix.level);
            if self.open_ancestors[index].prefix != prefix {
                let closed =
                    std::mem::replace(&mut self.open_ancestors[index], Ancestor::new(prefix));
                if self.is_reported(closed.total) {
                    self.reported_ancestors.push(closed);
                }
            }
            let ancestor = &mut self.open_ancestors[index];
            ancestor.total.count += total.count;
            ancestor.total.is_active |= total.is_active;
            ancestor.has_reported_source |= is_reported;
        }
    }

    fn vote_on_descendants(&self, tallies: &[Tally], report: &mut Report) {
        let [.., subnet_level, host_level] = *F::FAMILY.get_levels() else { return };
        let mut vote_on_level = |level: Level, shift: u32, depth: Depth| {
            for tallies in tallies.chunk_by(|a, b| a.host >> shift == b.host >> shift) {
                let total = Total::sum_tallies(tallies, depth);
                if self.is_reported(total) {
                    let prefix = Prefix { level, index: tallies[0].host >> shift };
                    report.add_vote(prefix, total.count, Attributes::default());
                }
            }
        };
        vote_on_level(subnet_level, F::LEVEL_BITS, Depth::Subnet);
        vote_on_level(host_level, 0, Depth::Host);
    }

    /// Returns the attribute votes for the source's rows in the open epoch, and records its
    /// evidence.
    fn describe_source(
        &self,
        source: Prefix,
        total: Total,
        tallies: &[Tally],
        rows: &[Row<F>],
        output: &mut Output,
    ) -> Attributes {
        let (mut spread, mut estimated_packets) = (Spread::default(), 0);
        let mut flooded_prefixes = SaturatingSet::default();
        for tally in tallies.iter().filter(|tally| tally.depth != Depth::Noise) {
            for row in &rows[tally.get_row_range()] {
                spread.add_row(row);
                estimated_packets += u64::from(row.estimated_packets);
                match self.vector {
                    None => output.add_probe(row),
                    Some(_) => _ = flooded_prefixes.insert_value(row.get_destination_prefix()),
                }
            }
        }
        let (kind, services) = match self.vector {
            None => (Kind::Scan, spread.services),
            Some(_) => (Kind::Flood, FlagSet::default()),
        };
        let (destination_count, port_count) =
            (spread.destinations.count_values(), spread.ports.count_values());
        let count = total.count / COUNT_SCALE;
        if Some((count, Reverse(source))) >= output.min_evidence_rank {
            output.add_source_evidence(SourceEvidence {
                prefix: source.to_network(),
                kind,
                vector: self.vector,
                services,
                count,
                estimated_packets,
                destination_count,
                port_count,
            });
        }
        Attributes::default()
            .with_kind(kind)
            .with_vectors(self.vector.into_iter().collect())
            .with_services(services)
            .with_measure(Measure::Packets, estimated_packets)
            .with_measure(Measure::Destinations, destination_count)
            .with_measure(Measure::Ports, port_count)
            .with_measure(Measure::FloodedDestinations, flooded_prefixes.count_values())
    }
}

impl Ancestor {
    fn new(prefix: Prefix) -> Self {
        Self { prefix, total: Total::default(), has_reported_source: false }
    }
}
