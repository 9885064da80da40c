//! Collecting the votes, the activity and the evidence of an epoch.

use std::cmp::Reverse;

use sodalis_flow::protocol::UDP;
use sodalis_sketch::{Attributes, Port, Prefix, Protocol, Report};

use crate::address::AddressFamily;
use crate::evidence::{Evidence, MAX_LIST_LENGTH, SourceEvidence, retain_heaviest_sources};
use crate::row::{Row, SaturatingSet};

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
    /// The rank that a source must reach to enter `evidence.sources`.
    pub min_evidence_rank: Option<(u64, Reverse<Prefix>)>,
    /// The rows of reported scanners for each TCP port, followed by those for each UDP port.
    port_row_counts: Vec<u32>,
    probed_addresses: SaturatingSet<u128>,
}

impl Output {
    pub fn add_votes(&mut self, votes: &[PrefixVote]) {
        for &PrefixVote { prefix, weight, attributes } in votes {
            self.report.add_vote(prefix, weight, attributes);
        }
    }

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

    pub fn add_source_evidence(&mut self, source: SourceEvidence) {
        let sources = &mut self.evidence.sources;
        sources.push(source);
        if sources.len() == 4 * MAX_LIST_LENGTH {
            retain_heaviest_sources(sources);
            self.min_evidence_rank = (sources.get(MAX_LIST_LENGTH - 1))
                .and_then(|last| Some((last.count, Reverse(Prefix::from_network(last.prefix)?))));
        }
    }

    #[inline]
    pub fn add_probe<F: AddressFamily>(&mut self, row: &Row<F>) {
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
