//! Collecting the votes, the activity and the evidence of an epoch.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use foldhash::HashMap;
use sodalis_flow::protocol::UDP;
use sodalis_sketch::{Attributes, Measure, Port, Prefix, Protocol, Report, Vector};

use crate::address::AddressFamily;
use crate::flood::buckets::Volume;
use crate::report::evidence::{Evidence, MAX_LIST_LENGTH, SourceEvidence, retain_heaviest_sources};
use crate::scan::row::{Row, SaturatingSet};

/// A vote that has not entered a report yet.
#[derive(Clone, Copy)]
pub struct PrefixVote {
    pub prefix: Prefix,
    pub weight: u64,
    pub attributes: Attributes,
}

impl PrefixVote {
    #[inline]
    pub fn new(prefix: Prefix, weight: u64, attributes: Attributes) -> Self {
        Self { prefix, weight, attributes }
    }
}

/// The report and evidence of the epoch that is being closed.
#[derive(Default)]
pub struct Output {
    pub report: Report,
    pub evidence: Evidence,
    /// The traffic of each vector's floods in the closed epoch, and in each one before it.
    pub flood_histories: BTreeMap<Vector, Vec<Volume>>,
    /// The records that were too old to count towards a flood.
    pub expired_record_count: u64,
    /// The rank that a source must reach to enter `evidence.sources`.
    min_evidence_rank: Option<(u64, Reverse<ipnet::IpNet>)>,
    /// The rows of reported scanners for each port.
    port_row_counts: HashMap<Port, u64>,
    probed_addresses: SaturatingSet<u128>,
}

impl Output {
    /// Returns an empty output for a task whose evidence will be merged into this one.
    pub fn create_task_output(&self) -> Self {
        Self { min_evidence_rank: self.min_evidence_rank, ..Self::default() }
    }

    pub fn add_votes(&mut self, votes: &[PrefixVote]) {
        for &PrefixVote { prefix, weight, attributes } in votes {
            self.report.add_vote(prefix, weight, attributes);
        }
    }

    /// Adds what the voters of other partitions wrote to `other`.
    pub fn merge_output(&mut self, other: Self) {
        self.report.append_votes(other.report);
        other.evidence.sources.into_iter().for_each(|source| _ = self.add_source_evidence(source));
        for (port, row_count) in other.port_row_counts {
            *self.port_row_counts.entry(port).or_default() += row_count;
        }
        self.probed_addresses.merge_values(&other.probed_addresses);
    }

    /// Keeps `source` if it is among the heaviest. Returns the attributes of its vote.
    #[inline]
    pub fn add_source_evidence(&mut self, source: SourceEvidence) -> Attributes {
        let attributes = Attributes::default()
            .with_kind(source.kind)
            .with_services(source.services)
            .with_measure(Measure::Packets, source.estimated_packets)
            .with_measure(Measure::Destinations, source.destination_count)
            .with_measure(Measure::Ports, source.port_count);
        let get_rank = |source: &SourceEvidence| (source.count, Reverse(source.prefix));
        let sources = &mut self.evidence.sources;
        if Some(get_rank(&source)) >= self.min_evidence_rank {
            sources.push(source);
        }
        if sources.len() == 4 * MAX_LIST_LENGTH {
            retain_heaviest_sources(sources);
            self.min_evidence_rank = sources.get(MAX_LIST_LENGTH - 1).map(get_rank);
        }
        attributes
    }

    #[inline]
    pub fn add_probes<F: AddressFamily>(&mut self, rows: &[Row<F>]) {
        if !self.probed_addresses.is_saturated() {
            rows.iter()
                .for_each(|row| _ = self.probed_addresses.insert_value({ row.destination }.into()));
        }
        let get_port = |row: &Row<F>| (row.get_protocol_code(), row.port);
        for rows in rows.chunk_by(|a, b| get_port(a) == get_port(b)).filter(|it| it[0].has_port()) {
            let protocol =
                if rows[0].get_protocol() == UDP { Protocol::Udp } else { Protocol::Tcp };
            let port = Port { protocol, number: rows[0].port };
            *self.port_row_counts.entry(port).or_default() += rows.len() as u64;
        }
    }

    /// Adds the activity votes for the probes of reported scanners.
    pub fn add_probe_activity(&mut self) {
        let activity = &mut self.report.activity;
        activity.probed_ports.extend(self.port_row_counts.drain());
        activity.probed_ports.sort_unstable();
        activity.probed_port_count = activity.probed_ports.len() as u64;
        activity.probed_address_count = self.probed_addresses.count_values();
    }
}
