//! Data records. They are decoded one field at a time across a whole set, so the template is
//! consulted once for each field, and every loop is a few instructions long.

use std::collections::BTreeSet;
use std::net::IpAddr;

use super::element::Field;
use super::flow_table::FlowTable;
use super::keys::TemplateKey;
use super::options::{DomainOptions, fill_missing_intervals, has_all_intervals};
use super::run::{RecordRun, RecordView};
use super::sampling::{convert_flow_interval, read_stated_intervals, selects_flows};
use super::template::Template;
use super::time::MessageClock;
use crate::address_space::AddressSpace;
use crate::datagram::Output;
use crate::health::SkipReason;
use crate::packet::IpPacket;
use crate::{Direction, FlowRecord, protocol};

/// What the records of one data set have in common.
pub(super) struct SetContext<'a> {
    pub template: &'a Template,
    pub key: TemplateKey,
    pub clock: MessageClock,
    pub system_init_unix_millis: Option<u64>,
    /// The options that supply the sampling intervals, in order of precedence: those of the port
    /// and of the domain, and the same for the samplers of the exporter's other domains.
    pub options: [Option<&'a DomainOptions>; 4],
    /// Whether the domain's only sampler applies to records that name none.
    pub implies_sampler: bool,
    pub allows_inference: bool,
}

impl SetContext<'_> {
    /// Returns the number of records in `body`, or `None` if one is truncated.
    pub fn decode_set(
        &self,
        body: &[u8],
        mut flows: Option<&mut FlowTable>,
        output: &mut Output,
    ) -> Option<u32> {
        let selection = output.selection.as_mut();
        let Some((omitted_count, rows)) = selection.and_then(|it| self.omit_records(body, it))
        else {
            let decode = |run: &RecordRun| self.decode_run(run, flows.as_deref_mut(), output);
            return self.template.visit_runs(body, decode);
        };
        let run = self.template.create_run(&rows);
        let record_count = omitted_count + run.rows.len() as u32;
        if !rows.is_empty() {
            self.decode_run(&run, flows, output);
        }
        output.selection.as_mut()?.state.rows = rows;
        Some(record_count)
    }

    /// Appends the records of `run`, which are normalized if `flows` is present.
    fn decode_run(&self, run: &RecordRun, flows: Option<&mut FlowTable>, output: &mut Output) {
        let first_index = output.records.len();
        append_empty_records(output.records, run.rows.len());
        let records = &mut output.records[first_index..];

        let has_addresses = read_addresses(run, records);
        read_integers(run, records);
        read_icmp_types(run, records);
        self.read_times(run, records);
        self.read_intervals(run, records);

        let mut flows = flows.filter(|_| self.template.needs_normalization);
        let may_select_flows = self.allows_inference
            && (self.template.has_sampling_ratio || self.has_flow_intervals());
        if has_addresses
            && !self.template.has_packet_section
            && flows.is_none()
            && !may_select_flows
        {
            return;
        }
        let flow_intervals = BTreeSet::from_iter(
            self.options.iter().flatten().flat_map(|it| it.list_flow_intervals()),
        );
        // The finished records are appended, and then replace the decoded ones.
        let decoded_range = first_index..output.records.len();
        for (index, view) in decoded_range.clone().zip(run.list_records()) {
            let (mut record, end_index) = (output.records[index], output.records.len());
            match (read_packet_section(view, output.address_space, &mut record), &mut flows) {
                (Err(reason), _) if !has_addresses => output.counters.count_skipped(reason),
                (_, Some(flows)) => self.normalize_record(view, record, flows, output),
                (_, None) => output.records.push(record),
            }
            let is_announced =
                record.sampling_interval.is_some_and(|n| flow_intervals.contains(&n));
            if may_select_flows && (is_announced || selects_flows(view)) {
                output.records[end_index..].iter_mut().for_each(convert_flow_interval);
            }
        }
        output.records.drain(decoded_range);
    }

    /// Returns whether any of the options selects flows instead of packets.
    pub fn has_flow_intervals(&self) -> bool {
        self.options.iter().flatten().any(|options| options.list_flow_intervals().next().is_some())
    }

    pub fn read_intervals(&self, run: &RecordRun, records: &mut [FlowRecord]) {
        read_stated_intervals(run, self.template.has_sampling_ratio, records);
        for options in self.options.iter().flatten() {
            if has_all_intervals(records) {
                return;
            }
            if let interval @ Some(_) = options.find_uniform_interval() {
                return fill_missing_intervals(records, interval);
            }
            options.fill_intervals(run, self.key.template_id, records);
        }
        if self.implies_sampler
            && let Some(options) = self.options[0].or(self.options[1])
        {
            fill_missing_intervals(records, options.find_common_sampler_interval());
        }
    }
}

/// A block copy uses wider and fewer stores than `Vec::resize`, which writes field by field.
fn append_empty_records(records: &mut Vec<FlowRecord>, count: usize) {
    static BLOCK: [FlowRecord; 16] = [FlowRecord::EMPTY; 16];
    for offset in (0..count).step_by(BLOCK.len()) {
        records.extend_from_slice(&BLOCK[..BLOCK.len().min(count - offset)]);
    }
}

/// Stores the last pair that is not all zeros, and returns whether the template has a pair. A
/// template with both families leaves one empty, or describes a tunnel, outer header first.
fn read_addresses(run: &RecordRun, records: &mut [FlowRecord]) -> bool {
    let ipv4 = [Field::SourceIpv4, Field::DestinationIpv4];
    let ipv6 = [Field::SourceIpv6, Field::DestinationIpv6];
    if run.get_offset(Field::SourceIpv4) < run.get_offset(Field::SourceIpv6) {
        let has_ipv4 = read_address_pair::<4>(run, ipv4, false, records);
        read_address_pair::<16>(run, ipv6, has_ipv4, records) || has_ipv4
    } else {
        let has_ipv6 = read_address_pair::<16>(run, ipv6, false, records);
        read_address_pair::<4>(run, ipv4, has_ipv6, records) || has_ipv6
    }
}

/// Returns whether the template has both `fields`.
fn read_address_pair<const N: usize>(
    run: &RecordRun,
    fields: [Field; 2],
    skips_zeros: bool,
    records: &mut [FlowRecord],
) -> bool
where
    IpAddr: From<[u8; N]>,
{
    let columns = run.list_values::<N>(fields[0]).zip(run.list_values::<N>(fields[1]));
    let Some((sources, destinations)) = columns else { return false };
    for ((source, destination), record) in sources.zip(destinations).zip(records) {
        if !skips_zeros || source != [0; N] || destination != [0; N] {
            (record.src_addr, record.dst_addr) = (source.into(), destination.into());
            // Some exporters use one template for both families, with IPv4-mapped addresses.
            if N == 16 && source[..4] == [0; 4] {
                let pair = (record.src_addr.to_canonical(), record.dst_addr.to_canonical());
                if pair.0.is_ipv4() && pair.1.is_ipv4() {
                    (record.src_addr, record.dst_addr) = pair;
                }
            }
        }
    }
    true
}

fn read_integers(run: &RecordRun, records: &mut [FlowRecord]) {
    use Field::*;
    run.copy_integers(Protocol, records, |record, value| record.protocol = Some(value as u8));
    for (number, source_field, destination_field) in [
        (protocol::TCP, TcpSourcePort, TcpDestinationPort),
        (protocol::UDP, UdpSourcePort, UdpDestinationPort),
    ] {
        if run.has_field(destination_field) {
            for (view, record) in run.list_records().zip(&mut *records) {
                if record.protocol == Some(number) {
                    [record.src_port, record.dst_port] = [source_field, destination_field]
                        .map(|field| view.get_integer(field).map(|port| port as u16));
                }
            }
        }
    }
    run.copy_integers(SourcePort, records, |record, port| record.src_port = Some(port as u16));
    run.copy_integers(DestinationPort, records, |record, port| record.dst_port = Some(port as u16));
    run.copy_integers(TcpFlags, records, |record, flags| record.tcp_flags = Some(flags as u8));
    let select_field = |field, other| if run.has_field(field) { field } else { other };
    run.copy_integers(select_field(Packets, PostPackets), records, |record, count| {
        record.packets = Some(count)
    });
    run.copy_integers(select_field(Bytes, PostBytes), records, |record, count| {
        record.bytes = Some(count)
    });
    run.copy_integers(FragmentOffset, records, |record, offset| {
        record.is_later_fragment = offset & 0x1fff != 0;
    });
    run.copy_integers(InputInterface, records, |record, index| {
        record.input_interface = Some(index as u32);
    });
    let mut direction_bits = 0;
    run.copy_integers(Direction, records, |record, value| {
        record.direction = DIRECTIONS.get(value as usize).copied();
        direction_bits |= value;
    });
    if direction_bits != 0 {
        run.copy_integers(OutputInterface, records, |record, index| {
            record.verify_direction(index as u32);
        });
    }
}

/// Indexed by the value of `flowDirection`.
pub(super) const DIRECTIONS: [Direction; 2] = [Direction::Ingress, Direction::Egress];

fn read_icmp_types(run: &RecordRun, records: &mut [FlowRecord]) {
    // A combined type and code of 0 may mean that the exporter uses the destination port, if it has one.
    // NetFlow v9 has only the IPv4 element, and uses it for both families.
    for field in [Field::IcmpTypeCode, Field::Icmpv6TypeCode] {
        run.copy_integers(field, records, |record, type_code| {
            if type_code != 0 && record.is_icmp() {
                record.icmp_type = Some((type_code >> 8) as u8);
            } else if record.protocol == Some(protocol::ICMP) && record.dst_port.is_none() {
                record.icmp_type.get_or_insert(0);
            }
        });
    }
    for (field, number) in
        [(Field::IcmpType, protocol::ICMP), (Field::Icmpv6Type, protocol::ICMPV6)]
    {
        run.copy_integers(field, records, |record, icmp_type| {
            if record.protocol == Some(number) {
                record.icmp_type = Some(icmp_type as u8);
            }
        });
    }
}

/// Reads the sampled header of a packet report (RFC 5477, RFC 7133).
fn read_packet_section(
    view: RecordView,
    space: Option<&AddressSpace>,
    record: &mut FlowRecord,
) -> Result<(), SkipReason> {
    const ETHERNET_FRAME: u64 = 1;
    if view.get_integer(Field::SectionOffset) > Some(0)
        || view.get_integer(Field::FrameType) > Some(ETHERNET_FRAME)
    {
        return Err(SkipReason::Unsupported);
    }
    // A section of fixed length is padded.
    let length = view.get_integer(Field::SectionLength).filter(|&length| length > 0);
    let get_section = |field| {
        let section = view.get_bytes(field)?;
        length.and_then(|length| section.get(..length as usize)).or(Some(section))
    };
    let packet = (get_section(Field::FrameSection).map(IpPacket::parse_ethernet))
        .or_else(|| get_section(Field::IpSection).map(IpPacket::parse_ip))
        .or_else(|| get_section(Field::MplsPayloadSection).map(IpPacket::parse_mpls_payload))
        .ok_or(SkipReason::NotIp)??;
    if record.packets <= Some(1) {
        record.bytes = view.get_integer(Field::FrameLength).or(record.bytes);
        record.bytes = record.bytes.or(view.get_integer(Field::PacketLength));
    }
    packet.fill_record(space, record)
}
