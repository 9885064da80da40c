//! The canonical binary form of [`Findings`]: a version byte, then [`Columns`] in postcard.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::{Findings, FindingsError, InvalidShard, Source};
use crate::activity::SummaryWords;
use crate::{Activity, FlagSet, Level, Measure, Port, Prefix, Protocol};

pub(super) const VERSION: u8 = 1;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Columns {
    /// For each level, each prefix's index minus the previous prefix's index.
    pub index_deltas: [Vec<u64>; Level::ALL.len()],
    /// For each source, `min_members` and the bits of [`encode_source`].
    pub sources: Vec<(u16, u128)>,
    pub probed_ports: Vec<(Protocol, u16)>,
    pub activity_summary: SummaryWords,
    pub truncated: bool,
    pub invalid_shards: Vec<InvalidShard>,
}

const KIND_SHIFT: u32 = 24;
/// The first [`LOW_VECTOR_COUNT`] vectors. The others start at bit 64.
const VECTOR_SHIFT: u32 = 26;
const LOW_VECTOR_COUNT: u32 = 16;
const LOW_VECTOR_MASK: u64 = (1 << LOW_VECTOR_COUNT) - 1;
const SERVICE_SHIFT: u32 = VECTOR_SHIFT + LOW_VECTOR_COUNT;

/// Returns the levels and flags of `source`, in a layout that is independent of the sketch's.
fn encode_source(source: &Source) -> u128 {
    let vectors = source.vectors.to_bits();
    let mut low_bits = source.kinds.to_bits() << KIND_SHIFT
        | (vectors & LOW_VECTOR_MASK) << VECTOR_SHIFT
        | source.services.to_bits() << SERVICE_SHIFT;
    for (measure, value) in source.get_measures() {
        low_bits |= measure.get_stored_thermometer().encode_value(value);
    }
    u128::from(vectors >> LOW_VECTOR_COUNT) << 64 | u128::from(low_bits)
}

/// The inverse of [`encode_source`]. Returns a source without hosts.
fn decode_source(prefix: IpNet, min_members: u16, bits: u128) -> Source {
    let (low_bits, high_bits) = (bits as u64, (bits >> 64) as u64);
    let [min_packets, min_destinations, min_ports, min_flooded_destinations] =
        Measure::ALL.map(|measure| measure.get_stored_thermometer().decode_value(low_bits));
    let vectors = low_bits >> VECTOR_SHIFT & LOW_VECTOR_MASK | high_bits << LOW_VECTOR_COUNT;
    Source {
        prefix,
        min_members,
        kinds: FlagSet::from_bits(low_bits >> KIND_SHIFT),
        hosts: Vec::new(),
        services: FlagSet::from_bits(low_bits >> SERVICE_SHIFT),
        vectors: FlagSet::from_bits(vectors),
        min_packets,
        min_destinations,
        min_ports,
        min_flooded_destinations,
    }
}

impl Findings {
    /// Returns the bytes that are hashed, stored and sent. The encoding is injective on the values
    /// that pass [`Findings::validate_fields`].
    pub fn encode_bytes(&self) -> Vec<u8> {
        let ports = self.activity.probed_ports.iter();
        let mut columns = Columns {
            sources: (self.sources.iter())
                .map(|source| (source.min_members, encode_source(source)))
                .collect(),
            probed_ports: ports.map(|port| (port.protocol, port.number)).collect(),
            activity_summary: self.activity.to_votes().encode_summary(),
            truncated: self.truncated,
            invalid_shards: self.invalid_shards.clone(),
            ..Columns::default()
        };
        let networks = (self.sources.iter())
            .flat_map(|source| std::iter::once(&source.prefix).chain(&source.hosts))
            .chain(&self.intermediate_prefixes);
        let mut previous_indices = [0; Level::ALL.len()];
        for Prefix { level, index } in networks.filter_map(|&network| Prefix::from_network(network))
        {
            let previous_index = std::mem::replace(&mut previous_indices[level as usize], index);
            columns.index_deltas[level as usize].push(index.wrapping_sub(previous_index));
        }
        columns.encode_bytes()
    }

    /// Accepts exactly the byte strings that [`Findings::encode_bytes`] returns for valid findings.
    pub fn decode_bytes(bytes: &[u8]) -> Result<Self, FindingsError> {
        let findings = Columns::decode_bytes(bytes)?.into_findings();
        findings.validate_fields()?;
        if findings.encode_bytes() != bytes {
            return Err(FindingsError::NotCanonical);
        }
        Ok(findings)
    }

    /// Returns the sources of valid encoded findings, without repeating the checks. It expands those
    /// without hosts only if `includes_hostless`.
    pub fn decode_sources(
        bytes: &[u8],
        includes_hostless: bool,
    ) -> Result<Vec<Source>, FindingsError> {
        Ok(Columns::decode_bytes(bytes)?.list_sources(includes_hostless).collect())
    }

    /// Returns the source that contains `host` in valid encoded findings, without expanding the
    /// others. Its `hosts` are `host`, or none.
    pub fn find_encoded_source(bytes: &[u8], host: IpNet) -> Result<Option<Source>, FindingsError> {
        let columns = Columns::decode_bytes(bytes)?;
        let mut sources = columns.list_networks(Level::is_source).zip(&columns.sources);
        let source = sources.find(|(prefix, _)| prefix.contains(&host));
        Ok(source.map(|(prefix, &(min_members, bits))| Source {
            hosts: columns.list_networks(Level::is_host).filter(|&other| other == host).collect(),
            ..decode_source(prefix, min_members, bits)
        }))
    }
}

impl Columns {
    fn encode_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![VERSION]).expect("a Vec accepts any number of bytes")
    }

    pub fn decode_bytes(bytes: &[u8]) -> Result<Self, FindingsError> {
        match postcard::take_from_bytes(bytes)? {
            (VERSION, body) => Ok(postcard::from_bytes(body)?),
            (version, _) => Err(FindingsError::UnknownVersion(version)),
        }
    }

    /// Drops what does not fit together; `decode` detects that by encoding the result again.
    fn into_findings(self) -> Findings {
        let mut sources = Vec::with_capacity(self.sources.len());
        sources.extend(self.list_sources(true));
        let mut intermediate_prefixes: Vec<IpNet> =
            self.list_networks(|level| !level.is_source() && !level.is_host()).collect();
        intermediate_prefixes.sort();
        let ports = self.probed_ports.iter().map(|&(protocol, number)| Port { protocol, number });
        Findings {
            sources,
            intermediate_prefixes,
            activity: Activity::from_summary(self.activity_summary, ports.collect()),
            truncated: self.truncated,
            invalid_shards: self.invalid_shards.clone(),
        }
    }

    fn list_sources(&self, includes_hostless: bool) -> impl Iterator<Item = Source> {
        let mut all_hosts = self.list_networks(Level::is_host).peekable();
        let rows = self.list_networks(Level::is_source).zip(&self.sources);
        rows.filter_map(move |(prefix, &(min_members, bits))| {
            let take_host = || all_hosts.next_if(|host| prefix.contains(host));
            let hosts: Vec<_> = std::iter::from_fn(take_host).collect();
            (includes_hostless || !hosts.is_empty())
                .then(|| Source { hosts, ..decode_source(prefix, min_members, bits) })
        })
    }

    fn list_networks(&self, is_included: fn(Level) -> bool) -> impl Iterator<Item = IpNet> {
        let levels = Level::ALL.into_iter().filter(move |&level| is_included(level));
        levels.flat_map(|level| {
            self.list_indices(level).map(move |index| Prefix { level, index }.to_network())
        })
    }

    pub fn list_indices(&self, level: Level) -> impl Iterator<Item = u64> {
        self.index_deltas[level as usize].iter().scan(0u64, |index, &delta| {
            *index = index.wrapping_add(delta);
            Some(*index)
        })
    }
}
