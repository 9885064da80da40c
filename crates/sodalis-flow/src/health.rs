//! What a decoder has observed about its exporters.

use std::net::IpAddr;
use std::num::NonZeroU32;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use crate::{Direction, FlowRecord, protocol};

/// Above this interval, a few samples stand for a flood.
pub(crate) const MAX_USUAL_INTERVAL: u32 = 65_536;
const MAX_CLOCK_SKEW_SECONDS: u64 = 60;
/// An exporter with this many ICMP records of type 0, and no others, does not export the type.
const MIN_ZERO_TYPE_COUNT: u64 = 16;
/// Fewer records of flows that two exporters report may be from a change of routes.
const MIN_SHARED_FLOW_COUNT: u64 = 16;
/// No documented active timeout explains a longer record.
pub(crate) const LONG_FLOW_MILLIS: u32 = 65_000;

/// Totals since the decoder first saw an exporter. After about a million records, those that describe
/// a field other than the sampling interval are estimated from a sample of the datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Pod, Zeroable)]
#[repr(C)]
pub struct ExporterCounters {
    pub datagrams: u64,
    pub malformed_datagrams: u64,
    /// Forward jumps of a sequence number, each of which is at least one lost or late datagram.
    pub sequence_gaps: u64,
    /// The highest total of dropped samples that an sFlow agent has reported.
    pub agent_drops: u64,
    pub sets_without_template: u64,
    /// Records that passed the exporter's filters. The following counters are subsets of these.
    pub records: u64,
    pub records_without_interval: u64,
    /// Rows of nfdump's CSV whose counters do not establish one interval.
    pub records_with_uncertain_interval: u64,
    pub records_with_implausible_interval: u64,
    /// Records whose end is before the year 2000, or far from their export.
    pub records_with_implausible_time: u64,
    pub records_without_packets: u64,
    /// Only the rules for UDP need a byte count.
    pub udp_records_without_bytes: u64,
    /// TCP and UDP records, except for fragments.
    pub records_without_ports: u64,
    pub icmp_records_without_type: u64,
    /// Those with type 0 in the destination port, which may be echo replies or lack the type.
    pub icmp_records_with_zero_port: u64,
    pub icmp_records_with_type: u64,
    /// Records without times, of an exporter without an `export_interval`.
    pub records_without_times: u64,
    /// Unfinished flows of any exporter that this one's records have displaced.
    pub evicted_flows: u64,
    /// Templates, domains and sampling options of any exporter that this one's have displaced.
    pub evicted_definitions: u64,
    /// First running totals of flows whose age is unknown.
    pub totals_without_start: u64,
    pub ingress_records: u64,
    pub egress_records: u64,
    /// A lower bound on the records whose flow another exporter reports for the same time.
    pub records_of_shared_flows: u64,
    pub long_records: u64,
    pub tcp_records: u64,
    pub tcp_records_without_flags: u64,
    /// Records that the exporter's filters removed, or whose packets another record has counted.
    pub filtered_records: u64,
    /// Records that were skipped because they state no new packet.
    pub records_without_traffic: u64,
    /// Records whose protocol is absent, or has an unknown name in a text file.
    pub unknown_protocols: u64,
    /// Records and samples that were skipped because they describe no IP packet.
    pub skipped_not_ip: u64,
    /// Samples that were skipped because the sampled header ends before the IP addresses.
    pub skipped_truncated: u64,
    /// Samples that were skipped because their format or link layer is not supported.
    pub skipped_unsupported: u64,
}

/// Why a record or sample yields no [`FlowRecord`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SkipReason {
    NotIp,
    Truncated,
    Unsupported,
}

impl ExporterCounters {
    /// Adds the increase of each counter from `previous` to `current`.
    pub fn add_increase(&mut self, previous: &Self, current: &Self) {
        type Counters = [u64; size_of::<ExporterCounters>() / size_of::<u64>()];
        let [previous, current] = [previous, current].map(bytemuck::cast_ref::<_, Counters>);
        for (index, total) in bytemuck::cast_mut::<_, Counters>(self).iter_mut().enumerate() {
            *total = total.saturating_add(current[index].saturating_sub(previous[index]));
        }
    }

    pub(crate) fn count_skipped(&mut self, reason: SkipReason) {
        *match reason {
            SkipReason::NotIp => &mut self.skipped_not_ip,
            SkipReason::Truncated => &mut self.skipped_truncated,
            SkipReason::Unsupported => &mut self.skipped_unsupported,
        } += 1;
    }

    /// Adds `weight` to each counter that describes a field of `record`.
    pub(crate) fn inspect_record(&mut self, record: &FlowRecord, weight: u64) {
        let [is_tcp, is_udp] = [protocol::TCP, protocol::UDP].map(|n| record.protocol == Some(n));
        let count_if = |condition| if condition { weight } else { 0 };
        self.unknown_protocols += count_if(record.protocol.is_none());
        self.records_without_packets += count_if(record.packets.is_none());
        self.udp_records_without_bytes += count_if(is_udp && record.bytes.unwrap_or(0) == 0);
        self.ingress_records += count_if(record.direction == Some(Direction::Ingress));
        self.egress_records += count_if(record.direction == Some(Direction::Egress));
        self.long_records += count_if(record.duration_millis > Some(LONG_FLOW_MILLIS));
        self.tcp_records += count_if(is_tcp);
        self.tcp_records_without_flags += count_if(is_tcp && record.get_tcp_flags().is_none());
        if !record.is_later_fragment {
            self.records_without_ports +=
                count_if((is_tcp || is_udp) && record.src_port.and(record.dst_port).is_none());
            self.icmp_records_without_type +=
                count_if(record.is_icmp() && record.get_icmp_type().is_none());
            if let Some(icmp_type) = record.get_icmp_type() {
                let is_stated = icmp_type != 0 || record.icmp_type.is_some();
                self.icmp_records_with_type += count_if(is_stated);
                self.icmp_records_with_zero_port += count_if(!is_stated);
            }
        }
    }
}

/// The most useful kind of record that an exporter has sent, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Coverage {
    /// There was no record, or the decoder does not know the member's address space.
    Unknown,
    OtherNetworks,
    /// Tunnels to the member, whose inner packets are not read.
    Tunnels,
    Member,
}

/// The state of one exporter. It is private to the member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExporterHealth {
    /// The source address of its datagrams, or its sFlow agent address. Unspecified for a file
    /// that names no exporter.
    pub address: IpAddr,
    pub counters: ExporterCounters,
    pub last_arrival_unix_millis: u64,
    /// The export time minus the arrival time, of the latest datagram that stated one.
    pub clock_skew_seconds: Option<i64>,
    /// The interval of the latest record, after the exporter's settings.
    pub sampling_interval: Option<NonZeroU32>,
    /// The latest exported interval that was implausible.
    pub implausible_interval: Option<NonZeroU32>,
    /// The latest other exporter that has reported one of its flows.
    pub overlapping_exporter: Option<IpAddr>,
    pub coverage: Coverage,
    pub last_error: Option<String>,
    /// The time from its last record to its last datagram, which may have only templates or counters.
    #[serde(default)]
    pub millis_without_records: u64,
}

impl ExporterHealth {
    pub fn new(address: IpAddr) -> Self {
        Self {
            address,
            counters: ExporterCounters::default(),
            last_arrival_unix_millis: 0,
            clock_skew_seconds: None,
            sampling_interval: None,
            implausible_interval: None,
            overlapping_exporter: None,
            coverage: Coverage::Unknown,
            last_error: None,
            millis_without_records: 0,
        }
    }

    /// Returns when its last flow record arrived, in Unix milliseconds.
    pub fn find_last_record_millis(&self) -> Option<u64> {
        (self.counters.records > 0)
            .then(|| self.last_arrival_unix_millis.saturating_sub(self.millis_without_records))
    }

    /// Describes each observed fault and its remedy.
    pub fn list_warnings(&self) -> Vec<String> {
        let counters = &self.counters;
        let last_error = self.last_error.as_deref().unwrap_or_default();
        let malformed = format!("malformed datagrams; the last error was: {last_error}");
        // Single TCP packets without flags occur in normal traffic.
        let lacks_flags = counters.tcp_records_without_flags > counters.tcp_records / 2;
        let lacks_icmp_types = counters.icmp_records_with_type == 0
            && counters.icmp_records_with_zero_port >= MIN_ZERO_TYPE_COUNT;
        let implausible = format!(
            "records with the implausible sampling interval {}, which detection ignores; set \
             `sampling_interval`",
            self.implausible_interval.map_or(0, u32::from)
        );
        let shared = self.overlapping_exporter.map_or_else(String::new, |other| {
            format!(
                "records of flows that exporter {other} also reports, so packets that pass both \
                 count twice; set `external_interfaces`"
            )
        });
        let count_if = |condition, count| if condition { count } else { 0 };
        let counted_faults = [
            (counters.malformed_datagrams, malformed.as_str()),
            (counters.sequence_gaps, "sequence gaps: datagrams were lost or reordered"),
            (
                counters.agent_drops,
                "samples dropped by the sFlow agent since its start, so rates may be too low; raise \
                 its sampling interval",
            ),
            (
                counters.sets_without_template,
                "data sets skipped for lack of a template; shorten the template refresh interval",
            ),
            (
                counters.records_without_interval,
                "records without a sampling interval count as unsampled, which hides floods if they \
                 are sampled; set `default_sampling_interval`, to 1 if they are not",
            ),
            (
                counters.records_with_uncertain_interval,
                "rows may mix sampling intervals, which nfdump's CSV does not state, so their \
                 sampled packets may be wrong; use a pcap or IPFIX file, or set \
                 `sampling_interval` if the exporter has only one",
            ),
            (counters.records_with_implausible_interval, implausible.as_str()),
            (
                counters.records_with_implausible_time,
                "records with an implausible end time count at their time of export; check the \
                 time fields of the flow record",
            ),
            (
                counters.records_without_packets,
                "records without a packet count stand for one packet each, which hides floods; add \
                 packets to the flow record",
            ),
            (
                counters.udp_records_without_bytes,
                "UDP records without a byte count cannot show amplification floods; add bytes to \
                 the flow record",
            ),
            (
                counters.records_without_ports,
                "TCP or UDP records without ports cannot show services, UDP scans or UDP floods; \
                 add ports to the flow record, or sample longer headers",
            ),
            (
                counters.icmp_records_without_type
                    + count_if(lacks_icmp_types, counters.icmp_records_with_zero_port),
                "ICMP records without a type cannot show ping scans; add the type to the flow \
                 record, or fill in the dp column",
            ),
            (
                counters.records_without_times,
                "records without distinct start and end times are spread over 60 s, which hides short floods; \
                 add both times to the flow record, or set `export_interval`",
            ),
            (
                counters.evicted_flows,
                "unfinished flows evicted from a full flow table, so the rates of small flows are \
                 too low; spread the exporters over more listeners",
            ),
            (
                counters.evicted_definitions,
                "templates or sampling options evicted from a full table; behind a proxy set \
                 `ignore_source_port`, or else spread the exporters over more listeners",
            ),
            (
                counters.totals_without_start,
                "running totals without a start time show no rate until their flow's next record; \
                 add times or delta counters to the flow record",
            ),
            (
                count_if(lacks_flags, counters.tcp_records_without_flags),
                "TCP records without flags cannot show SYN floods; add TCP flags to the flow record",
            ),
            (
                count_if(self.coverage == Coverage::OtherNetworks, counters.records),
                "records, but no record is addressed to `address_space`; check that setting, and \
                 meter inbound traffic before any NAT or tunnel",
            ),
            (
                count_if(self.coverage == Coverage::Tunnels, counters.records),
                "records, but only tunnels are addressed to `address_space`; meter the traffic \
                 after decapsulation",
            ),
            (
                count_if(counters.records == 0, counters.records_without_traffic),
                "records that count no packet, and no others; export flows with their counters",
            ),
            (
                count_if(counters.ingress_records > 0, counters.egress_records),
                "egress records beside ingress records, so packets may count twice; set \
                 `external_interfaces` or `direction`",
            ),
            (
                count_if(
                    counters.records_of_shared_flows >= MIN_SHARED_FLOW_COUNT,
                    counters.records_of_shared_flows,
                ),
                shared.as_str(),
            ),
            (counters.long_records, "records longer than a minute; shorten the active timeout"),
            (
                count_if(counters.records == 0, counters.filtered_records),
                "records filtered and none accepted; check `external_interfaces`, `direction` and \
                 `ignored_destinations`",
            ),
            (
                counters.unknown_protocols,
                "records with an unknown protocol name, or none, match no rule",
            ),
            (counters.skipped_not_ip, "records skipped because they have no IP addresses"),
            (counters.skipped_truncated, "samples skipped because their header is too short"),
            (counters.skipped_unsupported, "samples skipped because their format is unsupported"),
        ];
        let mut warnings: Vec<String> = counted_faults
            .iter()
            .filter(|(count, _)| *count > 0)
            .map(|(count, description)| format!("{count} {description}"))
            .collect();
        if let Some(interval) = self.sampling_interval.filter(|n| n.get() > MAX_USUAL_INTERVAL)
            && self.sampling_interval != self.implausible_interval
        {
            warnings.push(format!(
                "the sampling interval {interval} hides most attacks; lower it, or set \
                 `sampling_interval` if it is implausible"
            ));
        }
        if let Some(skew) =
            self.clock_skew_seconds.filter(|skew| skew.unsigned_abs() > MAX_CLOCK_SKEW_SECONDS)
        {
            warnings.push(format!("the exporter's clock differs by {skew} s from arrival time"));
        }
        warnings
    }
}

/// Datagrams from senders that the policy does not accept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejections {
    pub datagrams: u64,
    pub last_source: Option<IpAddr>,
}
