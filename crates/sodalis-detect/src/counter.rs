//! The collector's half of detection.
//!
//! Whether a destination is flooded depends on the member's total, so a collector cannot apply a
//! threshold. It discards the records that no rule can use and reduces each of the others to an
//! [`Observation`]. That keeps the votes independent of how records are split across collectors.

use std::net::IpAddr;
use std::{fmt, mem};

use bytemuck::{Pod, Zeroable};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_flow::protocol::{ICMP, TCP};
use sodalis_flow::{FlowRecord, visit_matching_records};
use sodalis_sketch::{Flag, Vector};

use crate::address::{AddressFamily, Ipv4, Ipv6, RangeSet};
use crate::classify::{count_packets, get_vector, is_established, is_probe};

const _: () = assert!(cfg!(target_endian = "little"), "observations are sent as little-endian");

const IS_PROBE: u8 = 0x80;
const HAS_VECTOR: u8 = 0x40;
const VECTOR_INDEX_MASK: u8 = 0x3f;

/// One probe or flood-vector record. Its memory layout is its wire format.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Observation<Host, Address> {
    pub host: Host,
    pub destination: Address,
    pub sampled_packets: u32,
    pub sampling_interval: u32,
    pub duration_millis: u32,
    /// The destination port, if `protocol` is TCP or UDP.
    pub port: u16,
    /// TCP or UDP for a record with ports, ICMP for either ICMP version, and otherwise 0.
    pub protocol: u8,
    class: u8,
}

pub type FamilyObservation<F> =
    Observation<<F as AddressFamily>::Host, <F as AddressFamily>::Address>;

impl<Host, Address> Observation<Host, Address> {
    pub fn is_probe(&self) -> bool {
        self.class & IS_PROBE != 0
    }

    pub fn get_vector(&self) -> Option<Vector> {
        let vector = Vector::ALL.get(usize::from(self.class & VECTOR_INDEX_MASK));
        vector.copied().filter(|_| self.class & HAS_VECTOR != 0)
    }
}

/// What one collector saw in some interval. Merging is commutative in its effect on the votes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Counts {
    #[serde(with = "pod_bytes")]
    pub(crate) ipv4: Vec<FamilyObservation<Ipv4>>,
    #[serde(with = "pod_bytes")]
    pub(crate) ipv6: Vec<FamilyObservation<Ipv6>>,
    pub(crate) anomalies: Anomalies,
}

/// Counts of the records that point to a fault in the member's configuration or exporters.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Anomalies {
    /// Outbound records whose source is in unused space.
    pub unused_source_count: u64,
    /// The source of one of those records.
    pub unused_source: Option<IpAddr>,
    /// Inbound TCP records without flags.
    pub missing_flags_count: u64,
}

impl Anomalies {
    pub fn merge_anomalies(&mut self, other: Self) {
        self.unused_source_count =
            self.unused_source_count.saturating_add(other.unused_source_count);
        self.unused_source = self.unused_source.max(other.unused_source);
        self.missing_flags_count =
            self.missing_flags_count.saturating_add(other.missing_flags_count);
    }
}

impl Counts {
    pub fn merge_counts(&mut self, other: Self) {
        self.ipv4.extend(other.ipv4);
        self.ipv6.extend(other.ipv6);
        self.anomalies.merge_anomalies(other.anomalies);
    }

    pub fn is_empty(&self) -> bool {
        self.get_byte_count() == 0 && self.anomalies == Anomalies::default()
    }

    /// Returns the serialized size, less a header of under 64 bytes.
    pub fn get_byte_count(&self) -> usize {
        size_of_val(&*self.ipv4) + size_of_val(&*self.ipv6)
    }
}

impl fmt::Debug for Counts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Counts(<redacted>)")
    }
}

/// Reduces the flow records of one collector to [`Counts`].
pub struct Counter {
    ipv4: Space<Ipv4>,
    ipv6: Space<Ipv6>,
    counts: Counts,
}

impl Counter {
    /// `unused_space` is part of the member's address space, whether `address_space` covers it or
    /// not.
    pub fn new(address_space: &[IpNet], unused_space: &[IpNet]) -> Self {
        Self {
            ipv4: Space::new(address_space, unused_space),
            ipv6: Space::new(address_space, unused_space),
            counts: Counts::default(),
        }
    }

    pub fn add_records(&mut self, records: &[FlowRecord]) {
        let Counts { ipv4, ipv6, anomalies } = &mut self.counts;
        let has_unused_source = |record: &FlowRecord| match record.src_addr {
            IpAddr::V4(source) => self.ipv4.unused.contains_value(source.to_bits()),
            IpAddr::V6(source) => self.ipv6.unused.contains_value(source.to_bits()),
        };
        let is_candidate = |record: &_| has_unused_source(record) | !is_established(record);
        visit_matching_records(records, is_candidate, |record| match record.dst_addr {
            IpAddr::V4(_) => self.ipv4.add_record(record, ipv4, anomalies),
            IpAddr::V6(_) => self.ipv6.add_record(record, ipv6, anomalies),
        });
    }

    /// Returns the size of the counts that [`Self::take_counts`] would return. It grows until then.
    pub fn get_byte_count(&self) -> usize {
        self.counts.get_byte_count()
    }

    /// Returns the counts of the records that were added since the previous call.
    pub fn take_counts(&mut self) -> Counts {
        // The next interval is probably similar, which saves growing the vectors by copying.
        let Counts { ipv4, ipv6, .. } = &self.counts;
        let (ipv4, ipv6) =
            (Vec::with_capacity(ipv4.len() * 9 / 8), Vec::with_capacity(ipv6.len() * 9 / 8));
        mem::replace(&mut self.counts, Counts { ipv4, ipv6, anomalies: Anomalies::default() })
    }
}

/// The member's addresses in one family.
struct Space<F: AddressFamily> {
    all: RangeSet<F::Address>,
    unused: RangeSet<F::Address>,
}

impl<F: AddressFamily> Space<F> {
    fn new(address_space: &[IpNet], unused_space: &[IpNet]) -> Self {
        let all_prefixes = address_space.iter().chain(unused_space).copied();
        Self {
            all: RangeSet::from_prefixes::<F>(all_prefixes, |address| address),
            unused: RangeSet::from_prefixes::<F>(unused_space.iter().copied(), |address| address),
        }
    }

    #[inline(always)]
    fn add_record(
        &self,
        record: &FlowRecord,
        observations: &mut Vec<FamilyObservation<F>>,
        anomalies: &mut Anomalies,
    ) {
        let (Some(source), Some(destination)) =
            (F::from_ip_address(record.src_addr), F::from_ip_address(record.dst_addr))
        else {
            return;
        };
        if !self.all.contains_value(destination) {
            // An inbound record with such a source is merely spoofed.
            if self.unused.contains_value(source) {
                anomalies.unused_source_count += 1;
                anomalies.unused_source = anomalies.unused_source.max(Some(record.src_addr));
            }
            return;
        }
        anomalies.missing_flags_count +=
            u64::from(record.protocol == Some(TCP) && record.get_tcp_flags().is_none());

        let mut class = get_vector(record).map_or(0, |vector| HAS_VECTOR | vector as u8);
        if self.unused.contains_value(destination) && is_probe(record) {
            class |= IS_PROBE;
        }
        if class == 0 {
            return;
        }
        let (protocol, port) = match record.protocol.zip(record.get_ports()) {
            Some((protocol, (_, destination_port))) => (protocol, destination_port),
            None => (if record.is_icmp() { ICMP } else { 0 }, 0),
        };
        observations.push(Observation {
            host: F::get_host(source),
            destination,
            sampled_packets: count_packets(record).try_into().unwrap_or(u32::MAX),
            sampling_interval: record.sampling_interval.map_or(1, u32::from),
            duration_millis: record.duration_millis.unwrap_or(0),
            port,
            protocol,
            class,
        });
    }
}

/// Serializes a vector of unaligned plain values as one byte string.
mod pod_bytes {
    use bytemuck::Pod;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer, T: Pod>(
        values: &[T],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytemuck::cast_slice(values))
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: Pod>(
        deserializer: D,
    ) -> Result<Vec<T>, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        bytemuck::try_cast_slice(bytes)
            .map(<[T]>::to_vec)
            .map_err(|_| D::Error::invalid_length(bytes.len(), &"a whole number of observations"))
    }
}
