//! The collector's half of detection.
//!
//! Whether a destination is flooded depends on the member's total, so a collector cannot apply a
//! threshold. It discards the records that no rule can use and reduces each of the others to an
//! [`Observation`]. That keeps the votes independent of how records are split across collectors.

use std::cell::Cell;
use std::net::IpAddr;
use std::{fmt, mem};

use bytemuck::{Pod, Zeroable};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_flow::protocol::{ICMP, TCP, UDP};
use sodalis_flow::{ExporterId, FlowRecord, OmittedRecords, visit_matching_records};
use sodalis_sketch::{Flag, Vector};

use crate::address::{AddressFamily, Ipv4, Ipv6, RangeSet};
use crate::count::classify::{
    count_packets, is_established, is_probe, is_server_data, is_syn, is_used_space_probe,
};
use crate::count::connection_records::ConnectionRecords;
use crate::flood::classify::{Purpose, classify_record, get_packet_bytes};
use crate::flood::contact_key::ContactKey;
use crate::flood::contacts::{is_voluntary, tag_datagram_contact};
use crate::flood::feeds::{FeedRecorder, FeedRun};
use crate::flood::row::FlowKind;

const _: () = assert!(cfg!(target_endian = "little"), "observations are sent as little-endian");

const IS_PROBE: u8 = 0x80;
const IS_UNUSED: u8 = 0x40;
const PREDATES_EXPORTER: u8 = 0x20;
/// The index of the vector, or this whole mask for none.
const VECTOR_INDEX_MASK: u8 = 0x1f;
const _: () = assert!(Vector::ALL.len() <= VECTOR_INDEX_MASK as usize);
/// The bytes of the record are no multiple of its packets.
const HAS_MIXED_LENGTHS: u8 = 0x80;

/// The IP protocol of each [`Observation::protocol_code`].
pub const CODED_PROTOCOLS: [u8; 4] = [0, TCP, UDP, ICMP];
pub const TCP_CODE: u8 = 1;
const UDP_CODE: u8 = 2;
const ICMP_CODE: u8 = 3;
/// The [`Observation::duration_millis`] of a record that has no times.
const UNKNOWN_DURATION: u32 = u32::MAX;
const MILLIS_PER_DECISECOND: i64 = 100;

/// Single TCP segments of a feed with a lower interval are sampled down to about this one. A source
/// at the default `flood_min_source_packets_per_second` keeps three times the samples that it needs.
const MIN_SEGMENT_SAMPLING_INTERVAL: u32 = 32;

/// Small DNS answers are many, and only senders of thousands a second matter. One short record in this
/// many is kept.
const LOOKUP_STRIDE: u32 = 8;

/// After this many calls, only one in [`INSPECTION_INTERVAL`] looks for servers in unused space,
/// which only a warning needs.
const FULLY_INSPECTED_CALL_COUNT: u64 = 1 << 13;
const INSPECTION_INTERVAL: u64 = 31;

/// One probe or flood-vector record. Its memory layout is its wire format.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Observation<Host, Address> {
    pub host: Host,
    pub destination: Address,
    pub sampled_packets: u32,
    pub sampling_interval: u32,
    duration_millis: u32,
    /// The time of the last packet, after the start of the epoch in which the record arrived.
    end_deciseconds: i16,
    /// The mean length of a packet.
    pub packet_bytes: u16,
    /// For ICMP, it is 1 in a later fragment and otherwise 0.
    pub source_port: u16,
    /// The destination port, of TCP or UDP.
    pub port: u16,
    /// The index in [`CODED_PROTOCOLS`] of TCP or UDP for a record with ports, and of ICMP for
    /// either ICMP version.
    pub protocol_code: u8,
    class: u8,
    /// The index in [`Purpose::ALL`], and [`HAS_MIXED_LENGTHS`].
    purpose_index: u8,
}

pub type FamilyObservation<F> =
    Observation<<F as AddressFamily>::Host, <F as AddressFamily>::Address>;

impl<Host, Address> Observation<Host, Address> {
    pub fn is_unused_space_probe(&self) -> bool {
        self.class & (IS_PROBE | IS_UNUSED) == IS_PROBE | IS_UNUSED
    }

    pub fn is_used_space_probe(&self) -> bool {
        self.class & (IS_PROBE | IS_UNUSED) == IS_PROBE
    }

    pub fn has_unused_destination(&self) -> bool {
        self.class & IS_UNUSED != 0
    }

    /// See [`FlowRecord::predates_exporter`].
    pub fn predates_exporter(&self) -> bool {
        self.class & PREDATES_EXPORTER != 0
    }

    /// Returns the result of [`classify_record`].
    pub fn get_flood_class(&self) -> Option<(Vector, Purpose)> {
        let vector = Vector::ALL.get(usize::from(self.class & VECTOR_INDEX_MASK))?;
        Some((*vector, *Purpose::ALL.get(usize::from(self.purpose_index & !HAS_MIXED_LENGTHS))?))
    }

    pub fn has_mixed_lengths(&self) -> bool {
        self.purpose_index & HAS_MIXED_LENGTHS != 0
    }

    pub fn get_flow_kind(&self) -> FlowKind {
        match self.protocol_code {
            TCP_CODE => FlowKind::Tcp,
            UDP_CODE => FlowKind::Udp,
            _ => FlowKind::Portless,
        }
    }

    pub fn get_duration_millis(&self) -> Option<u32> {
        Some(self.duration_millis).filter(|&millis| millis != UNKNOWN_DURATION)
    }

    /// Returns the time of the last packet after the start of the epoch in which the record arrived.
    pub fn get_end_millis(&self) -> i64 {
        i64::from(self.end_deciseconds) * MILLIS_PER_DECISECOND
    }
}

/// `record` arrived `arrival_millis` after the start of its epoch.
#[inline(always)]
fn create_observation<F: AddressFamily>(
    record: &FlowRecord,
    (source, destination): (F::Address, F::Address),
    (class, purpose): (u8, Purpose),
    arrival_millis: u32,
) -> FamilyObservation<F> {
    let (protocol_code, (source_port, port)) = match record.get_ports() {
        Some(ports) => (if record.protocol == Some(TCP) { TCP_CODE } else { UDP_CODE }, ports),
        None if record.is_icmp() => (ICMP_CODE, (record.is_later_fragment.into(), 0)),
        None => (0, (0, 0)),
    };
    let (packets, packet_bytes) = (count_packets(record), get_packet_bytes(record));
    let has_mixed_lengths = record.bytes.unwrap_or(0) != packets.wrapping_mul(packet_bytes.into());
    let end_millis = i64::from(arrival_millis) - i64::from(record.age_millis);
    let end_deciseconds = end_millis.div_euclid(MILLIS_PER_DECISECOND);
    Observation {
        host: F::get_host(source),
        destination,
        sampled_packets: packets.try_into().unwrap_or(u32::MAX),
        sampling_interval: record.sampling_interval.map_or(1, u32::from),
        duration_millis: record.duration_millis.unwrap_or(UNKNOWN_DURATION),
        end_deciseconds: end_deciseconds.clamp(i16::MIN.into(), i16::MAX.into()) as i16,
        packet_bytes,
        source_port,
        port,
        protocol_code,
        class: class | (u8::from(record.predates_exporter) * PREDATES_EXPORTER),
        purpose_index: purpose as u8 | (u8::from(has_mixed_lengths) * HAS_MIXED_LENGTHS),
    }
}

/// What one collector saw in some interval. Merging is commutative in its effect on the counts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Counts {
    pub(crate) ipv4: FamilyCounts<Ipv4>,
    pub(crate) ipv6: FamilyCounts<Ipv6>,
    /// The feeds of the observations, in their order.
    #[serde(with = "pod_bytes")]
    pub(crate) feed_runs: Vec<FeedRun>,
    pub(crate) anomalies: Anomalies,
    /// Tells quiet destinations from a feed that is down.
    pub(crate) has_records: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct FamilyCounts<F: AddressFamily> {
    #[serde(with = "pod_bytes")]
    pub observations: Vec<FamilyObservation<F>>,
    pub connections: ConnectionRecords<F>,
    /// The source of each established TCP record of a client, and of some of the servers'.
    #[serde(with = "pod_bytes")]
    pub established_hosts: Vec<Unaligned<F::Host>>,
    /// See [`crate::flood::contacts`].
    #[serde(with = "pod_bytes")]
    pub contacts: Vec<Unaligned<u32>>,
    /// Those of `contacts` that are neither TCP nor QUIC, each with a bit for its kind.
    #[serde(default, with = "pod_bytes")]
    pub datagram_contacts: Vec<Unaligned<u32>>,
    /// Whether `contacts` are those of [`ContactKey::create_untagged`]. A collector of release 0.4.0 omits this field.
    #[serde(default = "return_true")]
    pub has_untagged_contacts: bool,
    /// Whether subsampling has removed contacts from each of those two lists.
    #[serde(default)]
    pub has_sampled_contacts: [bool; 2],
    /// The [`get_prefix_bit`](super::subsampling::get_prefix_bit) of each destination with subsampled observations.
    #[serde(default)]
    pub subsampled_prefix_bits: u64,
}

fn return_true() -> bool {
    true
}

impl<F: AddressFamily> FamilyCounts<F> {
    fn merge_counts(&mut self, other: Self) {
        self.contacts.extend(other.contacts);
        self.datagram_contacts.extend(other.datagram_contacts);
        self.has_sampled_contacts =
            [0, 1].map(|it| self.has_sampled_contacts[it] | other.has_sampled_contacts[it]);
        self.has_untagged_contacts |= other.has_untagged_contacts;
        self.subsampled_prefix_bits |= other.subsampled_prefix_bits;
        self.observations.extend(other.observations);
        self.connections.merge_records(other.connections);
        self.established_hosts.extend(other.established_hosts);
    }

    fn get_byte_count(&self) -> usize {
        size_of_val(&*self.observations)
            + self.connections.get_byte_count()
            + size_of_val(&*self.established_hosts)
            + size_of_val(&*self.contacts)
            + size_of_val(&*self.datagram_contacts)
    }

    #[inline(always)]
    fn add_server(&mut self, source: F::Address, key: &ContactKey) {
        self.established_hosts.push(Unaligned(F::get_host(source)));
        self.contacts.push(Unaligned(key.hash_server(F::get_host(source).into())));
    }

    /// The next interval is probably similar, so its vectors get a capacity that saves copying.
    fn take_counts(&mut self) -> Self {
        let next = Self {
            observations: Vec::with_capacity(self.observations.len() * 9 / 8),
            connections: ConnectionRecords {
                exporter: self.connections.exporter,
                ..Default::default()
            },
            contacts: Vec::with_capacity(self.contacts.len() * 9 / 8),
            datagram_contacts: Vec::new(),
            has_untagged_contacts: false,
            has_sampled_contacts: [false; 2],
            subsampled_prefix_bits: 0,
            established_hosts: Vec::with_capacity(self.established_hosts.len() * 9 / 8),
        };
        mem::replace(self, next)
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Unaligned<T>(pub T);

/// Counts of the records that point to a fault in the member's configuration or exporters.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Anomalies {
    /// A lower bound on the outbound records whose source is in unused space.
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
        self.ipv4.merge_counts(other.ipv4);
        self.ipv6.merge_counts(other.ipv6);
        self.feed_runs.extend(other.feed_runs);
        self.has_records |= other.has_records;
        self.anomalies.merge_anomalies(other.anomalies);
    }

    #[inline(always)]
    fn add_server(&mut self, source: IpAddr, key: &ContactKey) {
        match source {
            IpAddr::V4(source) => self.ipv4.add_server(source.to_bits(), key),
            IpAddr::V6(source) => self.ipv6.add_server(source.to_bits(), key),
        }
    }

    /// Gives the records of each [`Counter::get_feed_id`] a separate warm-up for each
    /// value that `get_variant` returns for that ID.
    pub fn split_feeds(&mut self, get_variant: impl Fn(u64) -> u64) {
        self.feed_runs.iter_mut().for_each(|run| run.split_feed(&get_variant));
    }

    /// Returns an ID for each exporter with records, and whether any of those counts towards a flood.
    /// An ID may repeat.
    pub fn list_feeds(&self) -> impl Iterator<Item = (u64, bool)> {
        let runs = self.feed_runs.iter().filter(|_| self.has_records);
        // The lowest bit is not part of the ID.
        runs.map(|&FeedRun { feed, observation_counts }| (feed >> 1, observation_counts != [0, 0]))
    }

    pub fn is_empty(&self) -> bool {
        !self.has_records
    }

    /// Returns the serialized size, less a header of under 128 bytes, which has the first feed.
    pub fn get_byte_count(&self) -> usize {
        self.ipv4.get_byte_count()
            + self.ipv6.get_byte_count()
            + size_of_val(self.feed_runs.get(1..).unwrap_or_default())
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
    feed_recorder: FeedRecorder,
    arrival_millis: u32,
    call_count: u64,
}

impl Counter {
    /// `unused_space` is part of the member's address space, whether `address_space` covers it or
    /// not.
    pub fn new(address_space: &[IpNet], unused_space: &[IpNet]) -> Self {
        Self {
            ipv4: Space::new(address_space, unused_space),
            ipv6: Space::new(address_space, unused_space),
            counts: Counts::default(),
            feed_recorder: FeedRecorder::new(address_space, unused_space),
            arrival_millis: 0,
            call_count: 0,
        }
    }

    /// The detector needs the same `key`.
    pub fn set_contact_key(&mut self, key: ContactKey) {
        (self.ipv4.contact_key, self.ipv6.contact_key) = (key, key);
    }

    /// States that the following records are from `exporter`. A new one gets a warm-up of its own.
    pub fn set_exporter(&mut self, exporter: impl Into<ExporterId>) {
        let exporter = exporter.into();
        self.counts.ipv4.connections.exporter = exporter;
        self.counts.ipv6.connections.exporter = exporter;
        self.feed_recorder.set_exporter(exporter);
    }

    /// Returns the ID of the current exporter for [`Counts::split_feeds`].
    pub fn get_feed_id(&self) -> u64 {
        self.feed_recorder.get_feed_id()
    }

    /// States that the following records arrived `arrival_millis` after the start of their epoch.
    pub fn set_arrival(&mut self, arrival_millis: u64) {
        self.arrival_millis = arrival_millis.try_into().unwrap_or(u32::MAX);
    }

    /// Returns counts that start the current exporter's warm-up without a record. `has_interval` is whether
    /// its records state their sampling interval.
    pub fn create_empty_counts(&self, has_interval: bool) -> Counts {
        Counts {
            feed_runs: vec![self.feed_recorder.create_empty_run(has_interval)],
            ..Counts::default()
        }
    }

    pub fn add_records(&mut self, records: &[FlowRecord]) {
        self.add_selected_records(records, &OmittedRecords::default());
    }

    /// Adds `records`, and `omitted`, whose keys all meet [`crate::is_omittable`].
    pub fn add_selected_records(&mut self, records: &[FlowRecord], omitted: &OmittedRecords) {
        let (has_omitted, key) = (omitted.totals.record_count > 0, self.ipv4.contact_key);
        omitted.tcp_sources.iter().for_each(|&source| self.counts.add_server(source, &key));
        let Counts { ipv4, ipv6, feed_runs, anomalies, has_records } = &mut self.counts;
        let old_counts = [ipv4.observations.len(), ipv6.observations.len()];
        *has_records |= has_omitted || !records.is_empty();
        self.call_count += 1;
        // Beside omitted records, the servers in `records` are a sample already.
        if has_omitted
            || self.call_count < FULLY_INSPECTED_CALL_COUNT
            || self.call_count.is_multiple_of(INSPECTION_INTERVAL)
        {
            for record in records.iter().filter(|record| is_server_data(record)) {
                match record.dst_addr {
                    IpAddr::V4(_) => self.ipv4.add_outbound_record(record, anomalies),
                    IpAddr::V6(_) => self.ipv6.add_outbound_record(record, anomalies),
                }
            }
        }
        visit_matching_records(
            records,
            |record| !is_server_data(record),
            |record| match record.dst_addr {
                IpAddr::V4(_) => self.ipv4.add_record(record, ipv4, anomalies, self.arrival_millis),
                IpAddr::V6(_) => self.ipv6.add_record(record, ipv6, anomalies, self.arrival_millis),
            },
        );
        for record in &omitted.outbound_records {
            self.ipv4.add_contact(record, ipv4);
            self.ipv6.add_contact(record, ipv6);
        }
        if has_omitted || !records.is_empty() {
            let has_interval = records.last().map_or(omitted.totals.has_intervals(), |record| {
                record.sampling_interval.is_some()
            });
            let counts = [ipv4.observations.len(), ipv6.observations.len()];
            let added_counts = [0, 1].map(|family| (counts[family] - old_counts[family]) as u32);
            self.feed_recorder.add_run(feed_runs, has_interval, added_counts);
        }
        // Servers send most records, so a sample shows that their connections succeed.
        let is_sampled = |record: &FlowRecord| {
            let bytes = record.bytes.unwrap_or(0) as u32;
            OmittedRecords::is_sampled(record.dst_port.unwrap_or(0), bytes)
        };
        visit_matching_records(records, is_sampled, |record| {
            if is_established(record) & is_server_data(record) {
                self.counts.add_server(record.src_addr, &key);
            }
        });
    }

    /// Returns the size of the counts that [`Self::take_counts`] would return. It grows until then.
    pub fn get_byte_count(&self) -> usize {
        self.counts.get_byte_count()
    }

    /// Returns the counts of the records that were added since the previous call.
    pub fn take_counts(&mut self) -> Counts {
        self.counts.ipv4.has_untagged_contacts = self.ipv4.contact_key.is_untagged;
        self.counts.ipv6.has_untagged_contacts = self.ipv6.contact_key.is_untagged;
        let (ipv4, ipv6) = (self.counts.ipv4.take_counts(), self.counts.ipv6.take_counts());
        let anomalies = mem::take(&mut self.counts.anomalies);
        let feed_runs = mem::take(&mut self.counts.feed_runs);
        let has_records = mem::take(&mut self.counts.has_records);
        Counts { ipv4, ipv6, feed_runs, anomalies, has_records }
    }
}

/// The member's addresses in one family.
struct Space<F: AddressFamily> {
    all: RangeSet<F::Address>,
    unused: RangeSet<F::Address>,
    contact_key: ContactKey,
    /// Selects the single TCP segments and DNS answers that are kept.
    segment_phase: Cell<u32>,
    /// The latest destination of a SYN that is the member's, and its [`IS_UNUSED`] bit.
    last_syn_target: Cell<Option<(F::Address, u8)>>,
}

impl<F: AddressFamily> Space<F> {
    fn new(address_space: &[IpNet], unused_space: &[IpNet]) -> Self {
        let all_prefixes = address_space.iter().chain(unused_space).copied();
        Self {
            all: RangeSet::from_prefixes::<F>(all_prefixes, |address| address),
            unused: RangeSet::from_prefixes::<F>(unused_space.iter().copied(), |address| address),
            contact_key: ContactKey::default(),
            segment_phase: Cell::new(0),
            last_syn_target: Cell::new(None),
        }
    }

    /// Counts `record` if it leaves unused space. An inbound record with such a source is merely spoofed.
    #[inline(always)]
    fn add_outbound_record(&self, record: &FlowRecord, anomalies: &mut Anomalies) {
        if F::from_ip_address(record.src_addr)
            .is_some_and(|source| self.unused.contains_value(source))
            && F::from_ip_address(record.dst_addr)
                .is_some_and(|address| !self.all.contains_value(address))
        {
            anomalies.unused_source_count += 1;
            anomalies.unused_source = anomalies.unused_source.max(Some(record.src_addr));
        }
    }

    /// Adds the contact of `record`, if it is a request or data that leaves the member.
    fn add_contact(&self, record: &FlowRecord, counts: &mut FamilyCounts<F>) {
        if let Some(source) = F::from_ip_address(record.src_addr)
            && let Some(destination) = F::from_ip_address(record.dst_addr)
            && self.all.contains_value(source)
            && !self.all.contains_value(destination)
            && is_voluntary(record)
        {
            let (host, prefix) = (F::get_host(destination), F::get_destination_prefix(source));
            let contact = self.contact_key.hash_peer(host.into(), prefix);
            counts.contacts.push(Unaligned(contact));
            counts.datagram_contacts.extend(tag_datagram_contact(record, contact).map(Unaligned));
        }
    }

    /// Returns the [`IS_UNUSED`] bit of `destination`, if that is the member's.
    #[inline(always)]
    fn find_syn_space(&self, destination: F::Address) -> Option<u8> {
        if let Some((_, space)) = self.last_syn_target.get().filter(|last| last.0 == destination) {
            return Some(space);
        }
        let space = if self.unused.contains_value(destination) { IS_UNUSED } else { 0 };
        (space != 0 || self.all.contains_value(destination)).then(|| {
            self.last_syn_target.set(Some((destination, space)));
            space
        })
    }

    #[inline(always)]
    fn add_record(
        &self,
        record: &FlowRecord,
        counts: &mut FamilyCounts<F>,
        anomalies: &mut Anomalies,
        arrival_millis: u32,
    ) {
        let (Some(source), Some(destination)) =
            (F::from_ip_address(record.src_addr), F::from_ip_address(record.dst_addr))
        else {
            return;
        };
        let addresses = (source, destination);
        // A shortcut for the records of an outbreak and of most spoofed floods.
        if is_syn(record)
            && let Some(space) = self.find_syn_space(destination)
        {
            if space != IS_UNUSED {
                counts.connections.add_record(record, addresses);
            }
            let class = (Vector::Syn as u8 | IS_PROBE | space, Purpose::Control);
            let observation = create_observation::<F>(record, addresses, class, arrival_millis);
            return counts.observations.push(observation);
        }
        if !self.all.contains_value(destination) {
            self.add_contact(record, counts);
            return self.add_outbound_record(record, anomalies);
        }
        anomalies.missing_flags_count +=
            u64::from(record.protocol == Some(TCP) && record.get_tcp_flags().is_none());

        let is_established = is_established(record) && !record.is_later_fragment;
        if is_established {
            counts.established_hosts.push(Unaligned(F::get_host(source)));
        }
        let is_unused = self.unused.contains_value(destination);
        let is_segment = record.protocol == Some(TCP) && !record.is_later_fragment;
        if is_established || (is_segment && !is_unused) {
            counts.connections.add_record(record, addresses);
        }
        let is_unused_space_probe = is_unused && is_probe(record);
        let flood_class = classify_record(record);
        let stride = match (flood_class, count_packets(record)) {
            _ if is_unused_space_probe => 1,
            (Some((_, Purpose::Lookup)), ..=4) => LOOKUP_STRIDE,
            (_, 1) if is_established => {
                let interval = record.sampling_interval.map_or(1, u32::from);
                (MIN_SEGMENT_SAMPLING_INTERVAL >> interval.ilog2()).max(1)
            }
            _ => 1,
        };
        if stride > 1 {
            // A Weyl sequence, so that no period in the records aligns with the stride.
            self.segment_phase.update(|phase| phase.wrapping_add(0x9e37_79b9));
            if u64::from(self.segment_phase.get()) * u64::from(stride) >= 1 << 32 {
                return;
            }
        }
        let mut class = flood_class.map_or(VECTOR_INDEX_MASK, |(vector, _)| vector as u8);
        if is_unused {
            class |= IS_UNUSED | if is_unused_space_probe { IS_PROBE } else { 0 };
        } else if !is_established && is_used_space_probe(record) {
            class |= IS_PROBE;
        }
        if class & !IS_UNUSED != VECTOR_INDEX_MASK {
            let class = (class, flood_class.map_or(Purpose::Connection, |(_, purpose)| purpose));
            let mut observation = create_observation::<F>(record, addresses, class, arrival_millis);
            observation.sampling_interval = observation.sampling_interval.saturating_mul(stride);
            counts.observations.push(observation);
        }
    }
}

/// Serializes a vector of unaligned plain values as one byte string.
pub(super) mod pod_bytes {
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
        // A vector is only cast if its capacity is a whole number of values too.
        let bytes = serde_bytes::ByteBuf::deserialize(deserializer)?.into_boxed_slice();
        bytemuck::allocation::try_cast_slice_box(bytes).map(Vec::from).map_err(|(_, bytes)| {
            D::Error::invalid_length(bytes.len(), &"a whole number of observations")
        })
    }
}
