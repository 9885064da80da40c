//! Turns biflows, events and running totals into what detection counts: the new packets of one
//! direction. Only the templates that have such elements take this path.

use super::data::SetContext;
use super::element::Field::{self, *};
use super::element::{ByteLayer, Format};
use super::flow_history::RecordTimes;
use super::flow_table::{FlowTable, MAX_UNTIMED_TOTAL, Reduction, Semantics, Stage};
use super::run::RecordView;
use crate::FlowRecord;
use crate::byte_layers::{ETHERNET_HEADER_BYTES, TAG_BYTES};
use crate::datagram::Output;

/// A template with one of these fields, with running totals or with bytes of another layer than IP, is normalized.
pub(super) const NORMALIZED_FIELDS: [Field; 7] =
    [FirewallEvent, NatEvent, ReversePackets, ReverseBytes, SynCount, PacketLength, PostPackets];

const TCP_SYN: u8 = 0x02;
const TCP_PSH: u8 = 0x08;
const TCP_ACK: u8 = 0x10;
const FLAG_COUNTERS: [(Field, u8); 4] =
    [(FinCount, 0x01), (SynCount, TCP_SYN), (RstCount, 0x04), (AckCount, TCP_ACK)];
/// The value of `firewallEvent` for a packet that created no flow.
const FLOW_DENIED: u64 = 3;
/// The value of `biflowDirection` if the destination is the initiator.
const REVERSE_INITIATOR: u64 = 2;

impl SetContext<'_> {
    /// Appends up to two records for `record`, which was decoded from `view`.
    pub fn normalize_record(
        &self,
        view: RecordView,
        mut record: FlowRecord,
        flows: &mut FlowTable,
        output: &mut Output,
    ) {
        derive_missing_fields(view, &mut record);
        let Some(stage) = read_stage(view, &record) else {
            output.counters.records_without_traffic += 1;
            return;
        };
        if view.get_integer(FirewallEvent) == Some(FLOW_DENIED) {
            record.packets = record.packets.map(|packets| packets.max(1));
            output.records.push(record);
            return;
        }
        let reverse = self.split_biflow(view, &mut record);
        let directions = [(Some(record), Packets, Bytes), (reverse, ReversePackets, ReverseBytes)];
        for (record, packets_field, bytes_field) in directions {
            let Some(mut record) = record else { continue };
            let [has_total_packets, has_total_bytes] =
                [packets_field, bytes_field].map(|f| self.template.get_format(f) == Format::Total);
            let is_event = !matches!(stage, Stage::Active | Stage::Expired);
            if is_event || has_total_packets || has_total_bytes {
                // The events of one flow have different templates, which share only its identity.
                let meter = (!is_event).then(|| {
                    let fields = [StartTime, OutputInterface, ClassOfService, Vlan];
                    let point = (self.key.template_id, record.input_interface, record.direction);
                    (point, record.icmp_type, fields.map(|field| view.get_integer(field)))
                });
                let key = (
                    (self.key.domain, self.key.port, packets_field as u8, meter),
                    (record.src_addr, record.dst_addr, record.src_port, record.dst_port),
                    (record.protocol, view.get_integer(FlowId)),
                );
                let semantics = Semantics { stage, has_total_packets, has_total_bytes };
                let times = self.convert_times(&record, output.arrival_unix_millis);
                let stated_packets = record.packets.unwrap_or(0);
                let reduction = flows.reduce_record(key, semantics, times, &mut record);
                output.counters.evicted_flows += std::mem::take(&mut flows.evicted_count);
                match reduction {
                    Reduction::Resumed if record.packets > Some(MAX_UNTIMED_TOTAL) => {
                        record.scale_to_packets(MAX_UNTIMED_TOTAL);
                        record.duration_millis = Some(0);
                    }
                    Reduction::Repetition => {
                        output.counters.records_without_traffic += 1;
                        continue;
                    }
                    // The total may have accumulated for days before the decoder started.
                    Reduction::First
                        if has_total_packets
                            && (stage == Stage::Active
                                || flows.history.is_restarted && stage == Stage::Updated)
                            && output.is_new_exporter
                            && record.duration_millis.is_none()
                            && record.packets > Some(MAX_UNTIMED_TOTAL) =>
                    {
                        output.counters.totals_without_start += 1;
                        record.scale_to_packets(MAX_UNTIMED_TOTAL);
                        record.duration_millis = Some(0);
                    }
                    _ => {}
                }
                clear_repeated_syn(&mut record, stated_packets);
            }
            self.convert_to_ip_bytes(view, &mut record);
            output.records.push(record);
        }
    }

    fn convert_to_ip_bytes(&self, view: RecordView, record: &mut FlowRecord) {
        match self.template.byte_layer {
            ByteLayer::Ip => {}
            // The bytes are then those of `PostBytes`.
            _ if view.get_integer(Packets) == Some(0)
                && view.get_integer(PostPackets) > Some(0) => {}
            ByteLayer::Payload => record.add_header_bytes(),
            ByteLayer::Link => {
                let has_tag = self.template.has_vlan_tag && view.get_integer(Vlan) > Some(0);
                let stated_bytes = view.get_integer(LinkHeaderLength).filter(|&bytes| bytes > 0);
                let default_bytes = ETHERNET_HEADER_BYTES + TAG_BYTES * u64::from(has_tag);
                record.remove_link_overhead(stated_bytes.unwrap_or(default_bytes));
            }
        }
    }

    fn convert_times(&self, record: &FlowRecord, arrival_unix_millis: u64) -> RecordTimes {
        let age_millis = self.clock.export_unix_millis.saturating_sub(record.end_unix_millis);
        let end_unix_millis = arrival_unix_millis.saturating_sub(age_millis);
        let start_unix_millis =
            record.duration_millis.map(|millis| end_unix_millis.saturating_sub(millis.into()));
        RecordTimes { start_unix_millis, end_unix_millis, arrival_unix_millis }
    }

    /// Returns the reverse direction of a biflow (RFC 5103) or connection, if it has traffic.
    fn split_biflow(&self, view: RecordView, forward: &mut FlowRecord) -> Option<FlowRecord> {
        let is_by_role = |field| self.template.get_format(field) == Format::ByRole;
        let has_roles = is_by_role(ReversePackets) || is_by_role(ReverseBytes);
        if has_roles && !is_by_role(Packets) && !is_by_role(Bytes) {
            // A unidirectional record that also describes its connection.
            return None;
        }
        let mut counters = (view.get_integer(ReversePackets), view.get_integer(ReverseBytes));
        if has_roles && view.get_integer(BiflowDirection) == Some(REVERSE_INITIATOR) {
            (counters, (forward.packets, forward.bytes)) =
                ((forward.packets, forward.bytes), counters);
        }
        let (packets, bytes) = counters;
        let tcp_flags = view.get_integer(ReverseTcpFlags).map(|flags| flags as u8);
        let type_code = view.get_integer(ReverseIcmpTypeCode).filter(|&type_code| type_code != 0);
        let reply = forward.create_reply(packets, bytes);
        let output_interface = view.get_integer(OutputInterface).filter(|&index| index != 0);
        (packets.max(bytes) > Some(0)).then(|| FlowRecord {
            tcp_flags: tcp_flags.or(reply.tcp_flags),
            icmp_type: (reply.icmp_type)
                .map(|echo_reply| type_code.map_or(echo_reply, |type_code| (type_code >> 8) as u8)),
            input_interface: output_interface.map(|index| index as u32).or(forward.input_interface),
            ..reply
        })
    }
}

/// The flags of a running total may cover its whole flow. So the rest of a long connection, to which
/// `record` was reduced from `stated_packets`, would look like a whole short one. SYN stays if at most
/// [`MAX_UNTIMED_TOTAL`] packets were removed, because their record may have had no flags.
fn clear_repeated_syn(record: &mut FlowRecord, stated_packets: u64) {
    let removed_packets = stated_packets.saturating_sub(record.packets.unwrap_or(0));
    // Without data, the flags may be those of a SYN or SYN-ACK flood.
    if let Some(flags) = record.get_tcp_flags()
        && flags & (TCP_PSH | TCP_ACK) == TCP_PSH | TCP_ACK
        && removed_packets > MAX_UNTIMED_TOTAL
    {
        record.tcp_flags = Some(flags & !TCP_SYN);
    }
}

/// Returns `None` for an event that describes no packet, such as an alert or a NAT's port block.
fn read_stage(view: RecordView, record: &FlowRecord) -> Option<Stage> {
    // The values are those of IANA's registries for the three elements.
    match (view.get_integer(FirewallEvent), view.get_integer(NatEvent)) {
        (Some(1 | FLOW_DENIED), _) | (None | Some(0), Some(1 | 4 | 6)) => Some(Stage::Created),
        (Some(2), _) | (None | Some(0), Some(2 | 5 | 7)) => Some(Stage::Deleted),
        (Some(5), _) => Some(Stage::Updated),
        (Some(1..), _) | (_, Some(1..)) => None,
        (Some(0), _) | (_, Some(0)) if record.packets.is_none() => None,
        _ if matches!(view.get_integer(EndReason), Some(1 | 3..=5)) => Some(Stage::Expired),
        _ => Some(Stage::Active),
    }
}

fn derive_missing_fields(view: RecordView, record: &mut FlowRecord) {
    if record.is_empty() && view.get_integer(PostPackets).is_some() {
        (record.packets, record.bytes) =
            (view.get_integer(PostPackets), view.get_integer(PostBytes));
    }
    let packets = record.packets.unwrap_or(1);
    record.bytes = record.bytes.or_else(|| view.get_integer(PacketLength)?.checked_mul(packets));
    // Without the number of ACKs, every connection would look like a lone SYN.
    if record.tcp_flags.is_none()
        && view.get_integer(SynCount).and(view.get_integer(AckCount)).is_some()
    {
        let counted = FLAG_COUNTERS.iter().filter(|(field, _)| view.get_integer(*field) > Some(0));
        record.tcp_flags = Some(counted.map(|(_, flag)| flag).sum());
    }
}
