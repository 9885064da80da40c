//! Data records. They are decoded one field at a time across a whole set, so the template is
//! consulted once for each field, and every loop is a few instructions long.

use std::net::IpAddr;

use super::element::Field;
use super::options::{DomainOptions, read_stated_intervals};
use super::run::{RecordRun, RecordView};
use super::template::Template;
use super::time::MessageClock;
use crate::decoder::Output;
use crate::health::SkipReason;
use crate::packet::IpPacket;
use crate::{Direction, FlowRecord, protocol};

/// What the records of one data set have in common.
pub(super) struct SetContext<'a> {
    pub template: &'a Template,
    pub template_id: u16,
    pub clock: MessageClock,
    pub system_init_unix_millis: Option<u64>,
    /// The options that supply the sampling intervals.
    pub options: Option<&'a DomainOptions>,
}

impl SetContext<'_> {
    pub fn decode_run(&self, run: &RecordRun, output: &mut Output) {
        let first_index = output.records.len();
        output.records.resize(first_index + run.rows.len(), FlowRecord::EMPTY);
        let records = &mut output.records[first_index..];

        let has_addresses = read_addresses(run, records);
        read_integers(run, records);
        read_icmp_types(run, records);
        self.read_times(run, records);
        read_stated_intervals(run, records);
        if let Some(options) = self.options {
            options.fill_intervals(run, self.template_id, records);
        }

        if !has_addresses || run.has_field(Field::FrameSection) || run.has_field(Field::IpSection) {
            let mut views = run.list_records();
            let skipped = output.records.extract_if(first_index.., |record| {
                let result = views.next().map(|view| read_packet_section(view, record));
                let reason = result.and_then(Result::err).filter(|_| !has_addresses);
                reason.inspect(|&reason| output.counters.count_skipped(reason)).is_some()
            });
            skipped.for_each(drop);
        }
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
        }
    }
    true
}

fn read_integers(run: &RecordRun, records: &mut [FlowRecord]) {
    use Field::*;
    run.copy_integers(Protocol, records, |record, value| record.protocol = Some(value as u8));
    run.copy_integers(SourcePort, records, |record, port| record.src_port = Some(port as u16));
    run.copy_integers(DestinationPort, records, |record, port| record.dst_port = Some(port as u16));
    run.copy_integers(TcpFlags, records, |record, flags| record.tcp_flags = Some(flags as u8));
    run.copy_integers(Packets, records, |record, count| record.packets = Some(count));
    run.copy_integers(Bytes, records, |record, count| record.bytes = Some(count));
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
const DIRECTIONS: [Direction; 2] = [Direction::Ingress, Direction::Egress];

fn read_icmp_types(run: &RecordRun, records: &mut [FlowRecord]) {
    // A combined type and code of 0 may mean that the exporter uses the destination port instead.
    // NetFlow v9 has only the IPv4 element, and uses it for both families.
    for field in [Field::IcmpTypeCode, Field::Icmpv6TypeCode] {
        run.copy_integers(field, records, |record, type_code| {
            if type_code != 0 && record.is_icmp() {
                record.icmp_type = Some((type_code >> 8) as u8);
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
fn read_packet_section(view: RecordView, record: &mut FlowRecord) -> Result<(), SkipReason> {
    let packet = match view.get_bytes(Field::FrameSection) {
        Some(frame) => IpPacket::parse_ethernet(frame)?,
        None => IpPacket::parse_ip(view.get_bytes(Field::IpSection).ok_or(SkipReason::NotIp)?)?,
    };
    packet.fill_record(record);
    record.bytes = view.get_integer(Field::FrameLength).or(record.bytes);
    Ok(())
}
