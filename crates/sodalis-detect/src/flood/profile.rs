//! The packet lengths, ports and flows of one sender's traffic to one target.

use sodalis_flow::protocol::TCP;
use sodalis_sketch::Family;

use super::buckets::{Span, TICKS_PER_EPOCH};
use super::classify::{MAX_EMPTY_SEGMENT_BYTES, Purpose};
use super::row::{FloodRow, FlowKind};
use crate::address::AddressFamily;
use crate::count::classify::is_server_port;

/// A sender has many flows from this number on, or from the lower one if few samples share a flow.
pub const MANY_FLOWS: usize = 100;
const MANY_UNREPEATED_FLOWS: usize = 12;
/// Flows last if each has this many packets a second, unless they are as many as random ports give.
const MIN_LASTING_FLOW_RATE: f32 = 10.0;
const MAX_LASTING_FLOW_COUNT: f32 = 16_000.0;
/// Samples share flows if they do that as often as this many equal flows would. Random ports give over ten times as many.
const MAX_REPEATED_FLOW_COUNT: f32 = 2000.0;
/// The part of a sender's samples that decides its length or port. The rest may be its ordinary traffic.
const DOMINANT_FRACTION: f32 = 15.0 / 16.0;
/// A name server answers lookups if one in this many of its packets is a small answer.
const MAX_PACKETS_PER_LOOKUP: f32 = 8.0;
/// Bulk transfers fill their packets. QUIC has the shortest full ones.
pub const MIN_FULL_PACKET_BYTES: u16 = 1228;

/// A range of packet lengths.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Size {
    /// At most a TCP header with one short option, or with Ethernet's padding.
    Bare,
    /// At most a TCP header with the options of an operating system.
    Header,
    /// Voice, games and requests.
    Small,
    Medium,
    Full,
}

pub struct Profile {
    /// That of most packets. The other fields describe the rows with this purpose.
    pub purpose: Purpose,
    pub size: Size,
    /// The exact length of nearly all packets, except later fragments.
    pub length: Option<u16>,
    /// Whether the mean lengths of all records differ by at most 32 bytes.
    pub has_similar_lengths: bool,
    /// The destination port of nearly all packets.
    pub port: Option<u16>,
}

impl Profile {
    pub fn from_rows<F: AddressFamily>(rows: &[FloodRow<F>]) -> Self {
        let mut packets = [0_f32; Purpose::ALL.len()];
        rows.iter().for_each(|row| packets[row.purpose as usize] += row.estimated_packets);
        packets[Purpose::Lookup as usize] *= MAX_PACKETS_PER_LOOKUP - 1.0;
        let purpose = Purpose::ALL.into_iter().max_by_key(|&it| packets[it as usize].to_bits());
        let purpose = purpose.unwrap_or(Purpose::Connection);
        let rows = rows.iter().filter(|row| row.purpose == purpose && !row.is_fragment());
        let has_flows = rows.clone().any(|row| row.flow_kind != FlowKind::Folded);
        let rows = rows.filter(|row| !has_flows || row.flow_kind != FlowKind::Folded);
        let length = find_dominant(rows.clone().map(|it| (it.get_exact_length(), it.samples)));
        let bytes: f32 = rows.clone().map(|row| row.samples * f32::from(row.packet_bytes)).sum();
        let mean_length = bytes / rows.clone().map(|row| row.samples).sum::<f32>();
        let max_bare_bytes = if F::FAMILY == Family::Ipv4 { 46 } else { 66 };
        let lengths = rows.clone().map(|row| row.packet_bytes);
        Self {
            purpose,
            size: match length.unwrap_or(mean_length as u16) {
                bytes if (1..=max_bare_bytes).contains(&bytes) => Size::Bare,
                ..=MAX_EMPTY_SEGMENT_BYTES => Size::Header,
                MIN_FULL_PACKET_BYTES.. => Size::Full,
                300.. => Size::Medium,
                _ => Size::Small,
            },
            length,
            has_similar_lengths: lengths.clone().max().unwrap_or(0) - lengths.min().unwrap_or(0)
                <= 32,
            port: find_dominant(rows.map(|row| (Some(row.port), row.samples))),
        }
    }
}

/// Returns the value that has [`DOMINANT_FRACTION`] of the weight of `values`.
fn find_dominant(values: impl Iterator<Item = (Option<u16>, f32)> + Clone) -> Option<u16> {
    // The majority vote of Boyer and Moore.
    let (candidate, _) = values.clone().fold((None, 0.0), |(candidate, lead), (value, weight)| {
        let lead: f32 = if value == candidate { lead + weight } else { lead - weight };
        (if lead < 0.0 { value } else { candidate }, lead.abs())
    });
    let margins =
        values.map(|(it, weight)| weight * (f32::from(it == candidate) - DOMINANT_FRACTION));
    candidate.filter(|_| margins.sum::<f32>() >= 0.0)
}

/// Returns the number from which flows are many, for a sender with `flow_count` among its `samples`.
pub fn get_many_flow_count(flow_count: usize, samples: f32) -> usize {
    if flow_count as f32 >= 0.75 * samples { MANY_UNREPEATED_FLOWS } else { MANY_FLOWS }
}

/// The distinct flows among some rows.
#[derive(Default)]
pub struct Flows {
    pub count: usize,
    pub are_many: bool,
    pub has_many_source_ports: bool,
    pub has_odd_port: bool,
    /// Whether they are streams. Random ports give nearly every packet a flow of its own.
    pub are_lasting: bool,
    /// Whether they are fewer than random ports give, and may be streams within the sampling error.
    pub are_repeated: bool,
    /// The estimated packets a second of each flow.
    pub flow_rate: f32,
    /// The pairs of samples that would share a flow, if each flow had one packet a second.
    pub expected_pairs: f32,
}

impl Flows {
    pub fn from_rows<F: AddressFamily>(rows: &[FloodRow<F>], epoch_seconds: u32) -> Self {
        let rows = rows.iter().filter(|row| match row.flow_kind {
            // A server has a flow for each client behind a NAT address.
            FlowKind::Tcp => !is_server_port(TCP, row.source_port),
            kind => kind == FlowKind::Udp,
        });
        let ticks = match rows.clone().map(FloodRow::get_span).reduce(Span::extend_to) {
            Some(span) if span.oldest - span.newest > 1 => span.oldest - span.newest,
            // Some exporters give all records of an export one time.
            _ => TICKS_PER_EPOCH,
        };
        let seconds = ticks as f32 * epoch_seconds as f32 / TICKS_PER_EPOCH as f32;
        let packets: f32 = rows.clone().map(|row| row.estimated_packets).sum();
        let mut flows =
            Vec::from_iter(rows.map(|it| ((it.source_port, it.get_flow()), it.samples)));
        flows.sort_unstable_by_key(|flow| flow.0);
        flows.dedup_by(|flow, kept| (flow.0 == kept.0).then(|| kept.1 += flow.1).is_some());
        let samples: f32 = flows.iter().map(|flow| flow.1).sum();
        let pairs: f32 = flows.iter().map(|flow| flow.1 * (flow.1 - 1.0).max(0.0) / 2.0).sum();
        let expected_pairs = samples * samples / packets.max(1.0) * seconds / 2.0;
        let min_count = get_many_flow_count(flows.len(), samples);
        Self {
            count: flows.len(),
            are_many: flows.len() >= min_count,
            has_many_source_ports: flows.chunk_by(|a, b| a.0.0 == b.0.0).count() >= min_count,
            has_odd_port: flows.iter().any(|((_, flow), _)| (flow.1 | flow.2) % 2 == 1),
            are_lasting: pairs > MIN_LASTING_FLOW_RATE * expected_pairs
                && pairs * MAX_LASTING_FLOW_COUNT > samples * samples / 2.0,
            are_repeated: pairs * MAX_REPEATED_FLOW_COUNT > samples * samples / 2.0
                && (pairs.sqrt() + 2.0).powi(2) > MIN_LASTING_FLOW_RATE * expected_pairs,
            flow_rate: pairs / expected_pairs,
            expected_pairs,
        }
    }
}
