//! The columns of format version 1, which the ledgers of 0.1.0 to 0.3.0 hold.

use serde::{Deserialize, Serialize};

use super::encoding::{
    IndexDeltas, decode_prefixes, decode_source, encode_prefixes, encode_source, is_intermediate,
};
use super::{Findings, FindingsFormat, InvalidShard, Source};
use crate::{Activity, Level, Port, Prefix, Protocol, Vector};

#[derive(Serialize, Deserialize)]
pub(super) struct Columns {
    /// Every source, host and intermediate prefix.
    pub index_deltas: IndexDeltas,
    /// For each source, `min_members` and the bits of [`encode_source`].
    pub sources: Vec<(u16, u128)>,
    probed_ports: Vec<(Protocol, u16)>,
    activity_summary: [u64; 3],
    truncated: bool,
    invalid_shards: Vec<InvalidShard>,
}

/// Returns whether `findings` has only the ports and vectors of this version.
pub(super) fn can_encode(findings: &Findings) -> bool {
    let mut vectors = findings.sources.iter().flat_map(|source| source.vectors.iter_flags());
    findings.activity.reflection_ports.is_empty()
        && findings.activity.to_votes().encode_summary()[3] == 0
        && vectors.all(|vector| vector <= Vector::Gre)
}

impl Columns {
    pub fn new(findings: &Findings) -> Self {
        let networks = (findings.sources.iter())
            .flat_map(|source| std::iter::once(&source.prefix).chain(&source.hosts))
            .chain(&findings.intermediate_prefixes);
        let ports = findings.activity.probed_ports.iter();
        let [activity_summary @ .., _] = findings.activity.to_votes().encode_summary();
        Self {
            index_deltas: encode_prefixes(networks.copied().filter_map(Prefix::from_network)),
            sources: (findings.sources.iter())
                .map(|source| (source.min_members, encode_source(source)))
                .collect(),
            probed_ports: ports.map(|port| (port.protocol, port.number)).collect(),
            activity_summary,
            truncated: findings.truncated,
            invalid_shards: findings.invalid_shards.clone(),
        }
    }

    pub fn into_findings(self) -> Findings {
        let mut sources = Vec::with_capacity(self.sources.len());
        sources.extend(self.list_sources(|_, _| true));
        let prefixes = decode_prefixes(&self.index_deltas, is_intermediate);
        let mut intermediate_prefixes = Vec::from_iter(prefixes.map(Prefix::to_network));
        intermediate_prefixes.sort();
        let ports = self.probed_ports.iter().map(|&(protocol, number)| Port { protocol, number });
        let [first, second, third] = self.activity_summary;
        Findings {
            format: FindingsFormat::Version1,
            sources,
            intermediate_prefixes,
            activity: Activity {
                probed_ports: ports.collect(),
                ..Activity::from_summary([first, second, third, 0])
            },
            truncated: self.truncated,
            invalid_shards: self.invalid_shards,
        }
    }

    pub fn list_sources(
        &self,
        is_included: impl Fn(Prefix, usize) -> bool,
    ) -> impl Iterator<Item = Source> {
        let hosts = decode_prefixes(&self.index_deltas, Level::is_host);
        let mut remaining_hosts = hosts.map(Prefix::to_network).peekable();
        let rows = decode_prefixes(&self.index_deltas, Level::is_source).zip(&self.sources);
        rows.filter_map(move |(prefix, &(min_members, bits))| {
            let network = prefix.to_network();
            let take_host = || remaining_hosts.next_if(|host| network.contains(host));
            let hosts: Vec<_> = std::iter::from_fn(take_host).collect();
            is_included(prefix, hosts.len())
                .then(|| Source { hosts, ..decode_source(network, min_members, bits) })
        })
    }
}
