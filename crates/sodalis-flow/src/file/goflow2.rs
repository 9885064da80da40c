//! The JSON lines of goflow2, with the field names of versions 1 and 2.

use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;

use serde::Deserialize;
use serde_json::Value;

use super::source::{Input, RecordSource};
use super::text::{LineReader, parse_address, parse_protocol, parse_time};
use crate::byte_layers::{ETHERNET_HEADER_BYTES, TAG_BYTES};
use crate::health::SkipReason;
use crate::{Decoder, FlowRecord};

/// goflow2 writes 0 or an empty string for a field that the export lacks.
#[derive(Deserialize)]
#[serde(expecting = "a goflow2 JSON object")]
struct Message {
    /// A name, or its number in goflow2's schema.
    #[serde(rename = "type", alias = "Type", default)]
    flow_type: Value,
    #[serde(alias = "SrcAddr")]
    src_addr: String,
    #[serde(alias = "DstAddr")]
    dst_addr: String,
    #[serde(alias = "SamplerAddress")]
    sampler_address: Option<String>,
    #[serde(alias = "Proto")]
    proto: Value,
    #[serde(alias = "SrcPort")]
    src_port: Option<u16>,
    #[serde(alias = "DstPort")]
    dst_port: Option<u16>,
    #[serde(alias = "TcpFlags", alias = "TCPFlags")]
    tcp_flags: Option<u16>,
    #[serde(alias = "IcmpType")]
    icmp_type: Option<u8>,
    #[serde(alias = "FragmentOffset")]
    fragment_offset: Option<u32>,
    #[serde(alias = "Packets")]
    packets: Option<u64>,
    #[serde(alias = "Bytes")]
    bytes: Option<u64>,
    #[serde(alias = "SamplingRate")]
    sampling_rate: Option<u32>,
    #[serde(alias = "InIf")]
    in_if: Option<u32>,
    /// A mapping file can change the types of these four fields.
    #[serde(alias = "SrcMac", default)]
    src_mac: Value,
    #[serde(alias = "VlanId", default)]
    vlan_id: Value,
    #[serde(alias = "MplsLabel", default)]
    mpls_label: Value,
    #[serde(rename = "MPLSCount", alias = "MplsCount", default)]
    mpls_count: Value,
    time_flow_start_ns: Option<Value>,
    time_flow_end_ns: Option<Value>,
    time_received_ns: Option<Value>,
    #[serde(rename = "TimeFlowStart")]
    start_seconds: Option<u32>,
    #[serde(rename = "TimeFlowEnd")]
    end_seconds: Option<u32>,
    #[serde(rename = "TimeReceived")]
    received_seconds: Option<u32>,
}

pub(super) struct Goflow2Source(LineReader);

impl Goflow2Source {
    pub fn new(input: Input) -> Self {
        Self(LineReader::new(input))
    }
}

impl RecordSource for Goflow2Source {
    fn read_unit(
        &mut self,
        decoder: &mut Decoder,
        records: &mut Vec<FlowRecord>,
    ) -> Result<bool, String> {
        self.0.parse_line(|line| {
            if line.trim().is_empty() {
                return Ok(());
            }
            let message: Message = serde_json::from_str(line).map_err(|error| {
                let cause = error.to_string().replace(" at line 1 column", " at column");
                format!("{cause}; expected one goflow2 JSON object on each line")
            })?;
            let exporter = message.sampler_address.as_deref().and_then(parse_address);
            let exporter = exporter.unwrap_or(IpAddr::V4(Ipv4Addr::UNSPECIFIED));
            let is_sflow = message.flow_type == "SFLOW_5" || message.flow_type == 1;
            let received = convert_time(&message.time_received_ns, message.received_seconds)?;
            let mut record = message.convert_to_record()?.ok_or(SkipReason::NotIp);
            if let Ok(record) = &mut record
                && is_sflow
                && decoder.allows_inference()
                && let Some(header_bytes) = message.count_link_bytes()
            {
                record.remove_link_overhead(header_bytes);
            }
            decoder.admit_record(exporter, is_sflow, received, record, records);
            Ok(())
        })
    }
}

impl Message {
    /// Returns the length of the link headers in the `bytes` of an sFlow sample.
    fn count_link_bytes(&self) -> Option<u64> {
        // A sample without an Ethernet header states the IP length.
        if self.src_mac == "00:00:00:00:00:00" || self.src_mac == 0 {
            return None;
        }
        let label_count = self.mpls_label.as_array().map(|labels| labels.len() as u64);
        let label_count = label_count.max(self.mpls_count.as_u64()).unwrap_or(0);
        let tag_count =
            label_count.min(u8::MAX.into()) + u64::from(self.vlan_id.as_u64() > Some(0));
        Some(ETHERNET_HEADER_BYTES + TAG_BYTES * tag_count)
    }

    /// Returns `None` for a sample of a frame without an IP packet.
    fn convert_to_record(&self) -> Result<Option<FlowRecord>, String> {
        if self.src_addr.is_empty() && self.dst_addr.is_empty() {
            return Ok(None);
        }
        let parse_field = |name, text: &str| {
            parse_address(text.trim())
                .ok_or_else(|| format!("{name} {text:?} is not an IP address"))
        };
        let start = convert_time(&self.time_flow_start_ns, self.start_seconds)?;
        let end = convert_time(&self.time_flow_end_ns, self.end_seconds)?;
        let received = convert_time(&self.time_received_ns, self.received_seconds)?;
        Ok(Some(FlowRecord {
            src_addr: parse_field("src_addr", &self.src_addr)?,
            dst_addr: parse_field("dst_addr", &self.dst_addr)?,
            protocol: match &self.proto {
                Value::String(name) => parse_protocol(name.trim())?,
                number => Some(u8::deserialize(number).map_err(|error| format!("proto: {error}"))?),
            },
            src_port: self.src_port,
            dst_port: self.dst_port,
            tcp_flags: self.tcp_flags.map(|flags| flags as u8),
            // For NetFlow v5 the type stays in the destination port.
            icmp_type: self.icmp_type.filter(|&icmp_type| icmp_type != 0),
            // Up to version 1.3.4, the field includes the IP flags.
            is_later_fragment: self.fragment_offset.is_some_and(|offset| offset & 0x1fff != 0),
            packets: self.packets.filter(|&packets| packets != 0),
            bytes: self.bytes.filter(|&bytes| bytes != 0),
            sampling_interval: self.sampling_rate.and_then(NonZeroU32::new),
            duration_millis: start
                .zip(end)
                .and_then(|(start, end)| end.checked_sub(start)?.try_into().ok()),
            end_unix_millis: end.or(received).ok_or("no time_flow_end_ns or time_received_ns")?,
            input_interface: self.in_if,
            lacks_times: end.is_none(),
            ..FlowRecord::EMPTY
        }))
    }
}

/// Returns Unix milliseconds. A mapping file can make goflow2 render nanoseconds as a date.
fn convert_time(nanos: &Option<Value>, seconds: Option<u32>) -> Result<Option<u64>, String> {
    let Some(value) = nanos else {
        return Ok(seconds
            .filter(|&seconds| seconds != 0)
            .map(|seconds| u64::from(seconds) * 1000));
    };
    // jq before version 1.7 rewrites large integers as floating-point numbers.
    let nanos = value.as_u64().or_else(|| value.as_f64().map(|nanos| nanos as u64));
    let millis = nanos.map(|nanos| nanos / 1_000_000).or_else(|| parse_time(value.as_str()?));
    let millis = millis.ok_or_else(|| format!("time {value} is not nanoseconds or RFC 3339"))?;
    Ok((millis != 0).then_some(millis))
}
