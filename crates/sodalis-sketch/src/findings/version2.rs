//! The columns of format version 2.
//!
//! The bits of a host's address are stored once: a host is an offset in its source, and the /28 or
//! /56 that contains a host is implied.

use serde::{Deserialize, Serialize};

use super::encoding::{
    IndexDeltas, decode_prefixes, decode_source, encode_prefixes, encode_source, is_intermediate,
};
use super::{Findings, FindingsFormat, InvalidShard, Source};
use crate::activity::SummaryWords;
use crate::{Activity, FlagSet, Kind, Level, Port, Prefix, Protocol};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Columns {
    /// The sources, and the result of [`toggle_host_parents`] for the intermediate prefixes.
    pub index_deltas: IndexDeltas,
    /// For each source, `min_members`, the bits of [`encode_source`], and the number of its hosts.
    pub sources: Vec<(u16, u128, u32)>,
    /// For each host, its big-endian offset in its source, in [`get_offset_size`] bytes.
    pub host_offsets: Vec<u8>,
    /// For each host, the bits of its roles.
    pub host_roles: Vec<u8>,
    pub trailer: Trailer,
}

/// The findings that name no source.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Trailer {
    probed_ports: Vec<(Protocol, u16)>,
    reflection_ports: Vec<u16>,
    activity_summary: SummaryWords,
    truncated: bool,
    invalid_shards: Vec<InvalidShard>,
}

impl Trailer {
    /// Adds the trailer of another shard. At most one shard has ports.
    pub fn add_shard(&mut self, other: Self) {
        self.probed_ports.extend(other.probed_ports);
        self.reflection_ports.extend(other.reflection_ports);
        for (word, other_word) in self.activity_summary.iter_mut().zip(other.activity_summary) {
            *word |= other_word;
        }
        self.truncated |= other.truncated;
        self.invalid_shards.extend(other.invalid_shards);
        self.invalid_shards.sort();
    }
}

/// Returns the number of bytes by which a host is longer than a source of `source_level`.
pub(super) fn get_offset_size(source_level: Level) -> usize {
    if source_level == Level::V4Slash24 { 1 } else { 2 }
}

fn list_host_prefixes(source: &Source) -> impl Iterator<Item = Prefix> {
    source.hosts.iter().copied().filter_map(Prefix::from_network)
}

/// Returns the sorted symmetric difference of `prefixes` and the parents of the hosts of `sources`.
/// Applying it twice restores `prefixes`.
fn toggle_host_parents(prefixes: impl Iterator<Item = Prefix>, sources: &[Source]) -> Vec<Prefix> {
    let get_parent = |host: Prefix| Some(host.get_ancestor(host.level.get_parent()?));
    let mut union =
        Vec::from_iter(sources.iter().flat_map(list_host_prefixes).filter_map(get_parent));
    union.dedup();
    union.extend(prefixes);
    union.sort();
    let runs = union.chunk_by(|first, second| first == second);
    runs.filter(|run| run.len() == 1).map(|run| run[0]).collect()
}

impl Columns {
    pub fn new(findings: &Findings) -> Self {
        let Findings { sources, activity, .. } = findings;
        let (mut host_offsets, mut host_roles) = (Vec::new(), Vec::new());
        let source_prefixes = sources.iter().filter_map(|source| {
            let prefix = Prefix::from_network(source.prefix)?;
            for host in list_host_prefixes(source) {
                host_offsets.extend(&host.index.to_be_bytes()[8 - get_offset_size(prefix.level)..]);
            }
            host_roles.extend(source.host_roles.iter().map(|roles| roles.to_bits() as u8));
            Some(prefix)
        });
        let intermediate = findings.intermediate_prefixes.iter().copied();
        let toggled = toggle_host_parents(intermediate.filter_map(Prefix::from_network), sources);
        let ports = activity.probed_ports.iter();
        Self {
            index_deltas: encode_prefixes(source_prefixes.chain(toggled)),
            sources: (sources.iter())
                .map(|source| {
                    (source.min_members, encode_source(source), source.hosts.len() as u32)
                })
                .collect(),
            host_offsets,
            host_roles,
            trailer: Trailer {
                probed_ports: ports.map(|port| (port.protocol, port.number)).collect(),
                reflection_ports: activity.reflection_ports.clone(),
                activity_summary: activity.to_votes().encode_summary(),
                truncated: findings.truncated,
                invalid_shards: findings.invalid_shards.clone(),
            },
        }
    }

    pub fn has_incomplete_reports(&self) -> bool {
        Activity::from_summary(self.trailer.activity_summary).incomplete_reports
    }

    pub fn into_reflection_ports(self) -> Vec<u16> {
        self.trailer.reflection_ports
    }

    pub fn into_findings(self) -> Findings {
        let mut sources = Vec::with_capacity(self.sources.len());
        sources.extend(self.list_sources(|_, _| true));
        let toggled = decode_prefixes(&self.index_deltas, is_intermediate);
        let prefixes = toggle_host_parents(toggled, &sources).into_iter();
        let mut intermediate_prefixes = Vec::from_iter(prefixes.map(Prefix::to_network));
        intermediate_prefixes.sort();
        let Trailer { probed_ports, reflection_ports, activity_summary, truncated, invalid_shards } =
            self.trailer;
        let ports = probed_ports.into_iter().map(|(protocol, number)| Port { protocol, number });
        Findings {
            format: FindingsFormat::Version2,
            sources,
            intermediate_prefixes,
            activity: Activity {
                probed_ports: ports.collect(),
                reflection_ports,
                ..Activity::from_summary(activity_summary)
            },
            truncated,
            invalid_shards,
        }
    }

    pub fn list_sources(
        &self,
        is_included: impl Fn(Prefix, usize) -> bool,
    ) -> impl Iterator<Item = Source> {
        let (mut remaining_offsets, mut remaining_roles) = (&*self.host_offsets, &*self.host_roles);
        let rows = decode_prefixes(&self.index_deltas, Level::is_source).zip(&self.sources);
        rows.filter_map(move |(prefix, &(min_members, bits, host_count))| {
            let (host_count, offset_size) = (host_count as usize, get_offset_size(prefix.level));
            let offsets = remaining_offsets.split_off(..host_count * offset_size)?;
            let roles = remaining_roles.split_off(..host_count)?;
            let level = prefix.level.get_child()?.get_child()?;
            let decode_host = |offset: &[u8]| {
                let index =
                    offset.iter().fold(prefix.index, |index, &byte| index << 8 | u64::from(byte));
                Prefix { level, index }.to_network()
            };
            is_included(prefix, host_count).then(|| {
                let mut source = Source {
                    hosts: offsets.chunks(offset_size).map(decode_host).collect(),
                    host_roles: roles.iter().map(|&bits| FlagSet::from_bits(bits.into())).collect(),
                    ..decode_source(prefix.to_network(), min_members, bits)
                };
                if source.has_slow_scanner() {
                    source.kinds.insert_flag(Kind::SlowScan);
                }
                source
            })
        })
    }
}
