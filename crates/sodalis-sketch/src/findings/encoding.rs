//! The canonical binary form of [`Findings`]: a version byte, then that version's columns in postcard.

use ipnet::IpNet;
use serde::Serialize;

use super::{Findings, FindingsError, FindingsFormat, Source, version1, version2};
use crate::attributes::OPENED_KIND_MASK;
use crate::{FlagSet, Level, Measure, Prefix};

const KIND_SHIFT: u32 = 24;
/// The first [`LOW_VECTOR_COUNT`] vectors. The others start at bit 64.
const VECTOR_SHIFT: u32 = 26;
const LOW_VECTOR_COUNT: u32 = 16;
const LOW_VECTOR_MASK: u64 = (1 << LOW_VECTOR_COUNT) - 1;
const SERVICE_SHIFT: u32 = VECTOR_SHIFT + LOW_VECTOR_COUNT;

/// Returns the levels and flags of `source`, in a layout that is independent of the sketch's.
pub(super) fn encode_source(source: &Source) -> u128 {
    let vectors = source.vectors.to_bits();
    let mut low_bits = (source.kinds.to_bits() & OPENED_KIND_MASK) << KIND_SHIFT
        | (vectors & LOW_VECTOR_MASK) << VECTOR_SHIFT
        | source.services.to_bits() << SERVICE_SHIFT;
    for (measure, value) in source.get_measures() {
        low_bits |= measure.get_stored_thermometer().encode_value(value);
    }
    u128::from(vectors >> LOW_VECTOR_COUNT) << 64 | u128::from(low_bits)
}

/// The inverse of [`encode_source`]. Returns a source without hosts.
pub(super) fn decode_source(prefix: IpNet, min_members: u16, bits: u128) -> Source {
    let (low_bits, high_bits) = (bits as u64, (bits >> 64) as u64);
    let [min_packets, min_destinations, min_ports, min_flooded_destinations] =
        Measure::ALL.map(|measure| measure.get_stored_thermometer().decode_value(low_bits));
    let vectors = low_bits >> VECTOR_SHIFT & LOW_VECTOR_MASK | high_bits << LOW_VECTOR_COUNT;
    Source {
        prefix,
        min_members,
        kinds: FlagSet::from_bits(low_bits >> KIND_SHIFT & OPENED_KIND_MASK),
        hosts: Vec::new(),
        host_roles: Vec::new(),
        services: FlagSet::from_bits(low_bits >> SERVICE_SHIFT),
        vectors: FlagSet::from_bits(vectors),
        min_packets,
        min_destinations,
        min_ports,
        min_flooded_destinations,
    }
}

/// For each level, each prefix's index minus the previous prefix's index.
pub(super) type IndexDeltas = [Vec<u64>; Level::ALL.len()];

/// The `prefixes` of each level must be in ascending order.
pub(super) fn encode_prefixes(prefixes: impl Iterator<Item = Prefix>) -> IndexDeltas {
    let (mut deltas, mut previous_indices) = (IndexDeltas::default(), [0; Level::ALL.len()]);
    for Prefix { level, index } in prefixes {
        let previous_index = std::mem::replace(&mut previous_indices[level as usize], index);
        deltas[level as usize].push(index.wrapping_sub(previous_index));
    }
    deltas
}

/// The inverse of [`encode_prefixes`], for the levels for which `is_included` holds.
pub(super) fn decode_prefixes(
    deltas: &IndexDeltas,
    is_included: fn(Level) -> bool,
) -> impl Iterator<Item = Prefix> {
    Level::ALL.into_iter().filter(move |&level| is_included(level)).flat_map(|level| {
        deltas[level as usize].iter().scan(0u64, move |index, &delta| {
            *index = index.wrapping_add(delta);
            Some(Prefix { level, index: *index })
        })
    })
}

pub(super) fn is_intermediate(level: Level) -> bool {
    !level.is_source() && !level.is_host()
}

#[derive(Serialize)]
#[serde(untagged)]
enum Columns {
    Version1(version1::Columns),
    Version2(version2::Columns),
}

impl Columns {
    fn decode_bytes(bytes: &[u8]) -> Result<Self, FindingsError> {
        let (version, body) = postcard::take_from_bytes::<u8>(bytes)?;
        Ok(match version.try_into()? {
            FindingsFormat::Version1 => Self::Version1(postcard::from_bytes(body)?),
            FindingsFormat::Version2 => Self::Version2(postcard::from_bytes(body)?),
        })
    }

    /// Returns each source with the bits of [`encode_source`], in ascending order.
    fn list_source_bits(&self) -> impl Iterator<Item = (Prefix, u128)> {
        let (deltas, bits): (_, Box<dyn Iterator<Item = u128>>) = match self {
            Self::Version1(it) => (&it.index_deltas, Box::new(it.sources.iter().map(|row| row.1))),
            Self::Version2(it) => (&it.index_deltas, Box::new(it.sources.iter().map(|row| row.1))),
        };
        decode_prefixes(deltas, Level::is_source).zip(bits)
    }

    /// Expands only the sources for which `is_included` holds, given their prefix and host count.
    fn list_sources(&self, is_included: impl Fn(Prefix, usize) -> bool) -> Vec<Source> {
        match self {
            Self::Version1(columns) => columns.list_sources(is_included).collect(),
            Self::Version2(columns) => columns.list_sources(is_included).collect(),
        }
    }
}

impl Findings {
    /// Returns the bytes that are hashed, stored and sent. The encoding is injective on the values
    /// that pass [`Findings::validate_fields`].
    pub fn encode_bytes(&self) -> Vec<u8> {
        let columns = match self.format {
            FindingsFormat::Version1 => Columns::Version1(version1::Columns::new(self)),
            FindingsFormat::Version2 => Columns::Version2(version2::Columns::new(self)),
        };
        postcard::to_allocvec(&(self.format, columns)).expect("a Vec accepts any number of bytes")
    }

    /// Accepts exactly the byte strings that [`Findings::encode_bytes`] returns for valid findings.
    pub fn decode_bytes(bytes: &[u8]) -> Result<Self, FindingsError> {
        // Columns that do not fit together lose data here, which encoding them again detects.
        let findings = match Columns::decode_bytes(bytes)? {
            Columns::Version1(columns) => columns.into_findings(),
            Columns::Version2(columns) => columns.into_findings(),
        };
        findings.validate_fields()?;
        if findings.encode_bytes() != bytes {
            return Err(FindingsError::NotCanonical);
        }
        Ok(findings)
    }

    /// Returns the sources and the reflection ports of valid encoded findings, without repeating the
    /// checks. It expands the sources without hosts only if `includes_hostless`.
    pub fn decode_sources(bytes: &[u8], includes_hostless: bool) -> Result<Self, FindingsError> {
        let columns = Columns::decode_bytes(bytes)?;
        let sources = columns.list_sources(|_, host_count| includes_hostless || host_count > 0);
        let mut findings = Self { sources, ..Self::default() };
        if let Columns::Version2(columns) = columns {
            findings.activity.reflection_ports = columns.into_reflection_ports();
        }
        Ok(findings)
    }

    /// Returns the prefixes of the sources and of the hosts in valid encoded findings, and `incomplete_reports`.
    pub(crate) fn list_sources_and_hosts(
        bytes: &[u8],
    ) -> Result<(Vec<Prefix>, bool), FindingsError> {
        let columns = Columns::decode_bytes(bytes)?;
        let sources = columns.list_sources(|_, host_count| host_count > 0);
        let hosts = sources.into_iter().flat_map(|it| it.hosts).filter_map(Prefix::from_network);
        let prefixes = columns.list_source_bits().map(|(prefix, _)| prefix).chain(hosts).collect();
        Ok((prefixes, matches!(&columns, Columns::Version2(it) if it.has_incomplete_reports())))
    }

    /// Returns the sources that the valid encoded findings `latest` have, and `previous` lack, and for
    /// which too few members had a row.
    pub fn list_new_sources_without_rows(
        previous: &[u8],
        latest: &[u8],
    ) -> Result<Vec<Prefix>, FindingsError> {
        let (previous, latest) = (Columns::decode_bytes(previous)?, Columns::decode_bytes(latest)?);
        let mut previous_prefixes =
            previous.list_source_bits().map(|(prefix, _)| prefix).peekable();
        let is_selected = |&(prefix, bits): &(Prefix, u128)| {
            while previous_prefixes.next_if(|&other| other < prefix).is_some() {}
            bits == 0 && previous_prefixes.peek() != Some(&prefix)
        };
        Ok(latest.list_source_bits().filter(is_selected).map(|(prefix, _)| prefix).collect())
    }

    /// Returns the source that contains `host` in valid encoded findings, without expanding the
    /// others. Its `hosts` are `host`, or none.
    pub fn find_encoded_source(bytes: &[u8], host: IpNet) -> Result<Option<Source>, FindingsError> {
        let columns = Columns::decode_bytes(bytes)?;
        let sources = columns.list_sources(|prefix, _| prefix.to_network().contains(&host));
        Ok(sources.first().map(|source| source.select_hosts(|other| other == host)))
    }
}
