//! The shapes that a flood's senders have, and the evidence that each shape needs.
//!
//! The more legitimate traffic shares a shape, the more senders and traffic it takes.

use sodalis_flow::protocol::TCP;
use sodalis_sketch::Vector;

use super::classify::Purpose;
use super::contacts::{hash_peer, hash_server};
use super::partition::EpochContext;
use super::row::{FloodRow, FlowKind, compute_mean_packets, sum_samples};
use super::senders::Sender;
use crate::address::AddressFamily;
use crate::count::classify::is_server_port;

/// The factor by which a sender exceeds its usual rate to be *new*, and the same for a shape of which
/// legitimate senders have much traffic.
pub const MIN_GROWTH: f32 = 4.0;
const MIN_AMBIGUOUS_GROWTH: f32 = 32.0;
/// A sender has many flows from this number on, or from the lower one if few samples share a flow.
const MANY_FLOWS: usize = 100;
const MANY_UNREPEATED_FLOWS: usize = 24;
/// The most by which the mean packet lengths of a flood tool's records differ.
const MAX_UNIFORM_DIFFERENCE_BYTES: u16 = 32;
/// Voice and game packets are shorter than this.
const MIN_SPRAYED_PACKET_BYTES: u16 = 300;
/// A name server answers lookups if one in this many of its packets is a small answer.
const MAX_PACKETS_PER_LOOKUP: f32 = 8.0;
const QUIC_PORT: u16 = 443;

/// The shape of the traffic of one vector from one sender to one target.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Shape {
    /// These four are the traffic of the [`Purpose`] of the same name.
    Control,
    Unserved,
    Amplified,
    Answers,
    /// Small DNS answers to random ports.
    Lookups,
    /// UDP or TCP segments in many flows.
    ManyFlows,
    /// Packets of one length with random ports, or GRE, to many addresses.
    Spray,
    /// UDP or GRE in a few flows.
    Stream,
}

/// What it takes for the senders of one shape to be reported.
pub struct Requirements {
    /// The rate of each sender, in units of `flood_min_source_packets_per_second`.
    min_rate: f32,
    /// The factor by which each sender exceeds its usual rate.
    min_growth: f32,
    /// The samples of each sender, in units of `flood_min_sampled_packets`, if innocent senders have
    /// similar traffic to the same target.
    min_samples_among_innocents: f32,
    pub min_sender_count: u32,
    /// The traffic of all these senders together, in thresholds.
    pub min_load: f32,
}

impl Shape {
    pub fn get_requirements(self) -> Requirements {
        let (min_rate, min_growth, min_samples_among_innocents, min_sender_count, min_load) =
            match self {
                Self::Control => (1.0, MIN_GROWTH, 4.0, 1, 0.25),
                Self::Unserved => (1.0, MIN_GROWTH, 2.0, 6, 0.25),
                Self::Amplified => (0.02, MIN_GROWTH, 2.0, 1, 0.25),
                Self::Answers => (0.02, MIN_GROWTH, 10.0, 6, 0.25),
                Self::Lookups => (100.0, MIN_AMBIGUOUS_GROWTH, 10.0, 1, 2.0),
                Self::ManyFlows => (1.0, MIN_AMBIGUOUS_GROWTH, 5.0, 1, 0.5),
                Self::Spray => (1.0, MIN_AMBIGUOUS_GROWTH, 10.0, 1, 1.0),
                Self::Stream => (30.0, MIN_AMBIGUOUS_GROWTH, 1.0, 6, 1.0),
            };
        Requirements {
            min_rate,
            min_growth,
            min_samples_among_innocents,
            min_sender_count,
            min_load,
        }
    }

    /// Returns whether no legitimate sender has much traffic of this shape.
    pub fn is_unambiguous(self) -> bool {
        matches!(self, Self::Control | Self::Amplified)
    }

    pub fn is_reflection(self) -> bool {
        matches!(self, Self::Amplified | Self::Answers | Self::Lookups)
    }
}

pub enum Verdict {
    /// Too little traffic to tell.
    Unknown,
    /// Legitimate traffic. It raises the requirements for the suspects of this shape and target,
    /// because sampling hides the same signs of innocence in some other senders.
    Innocent(Shape),
    /// Too slow for its shape. A crowd of such senders raises the requirements in the same way.
    Slow(Shape),
    /// `is_certain` is whether it meets those higher requirements.
    Suspect { shape: Shape, is_certain: bool },
}

/// The distinct flows among some rows.
struct Flows {
    count: usize,
    source_port_count: usize,
    /// The flows for each sample, which is near 1 if ports are random.
    unrepeated_fraction: f32,
    has_odd_port: bool,
}

impl Flows {
    fn from_rows<F: AddressFamily>(rows: &[FloodRow<F>]) -> Self {
        let rows = rows.iter().filter(|row| match row.flow_kind {
            // A server has a flow for each client behind a NAT address.
            FlowKind::Tcp => !is_server_port(TCP, row.source_port),
            kind => kind == FlowKind::Udp,
        });
        let samples: f32 = rows.clone().map(|row| row.samples).sum();
        let mut flows =
            Vec::from_iter(rows.map(|row| (row.source_port, row.port, row.destination)));
        flows.sort_unstable();
        flows.dedup();
        Self {
            count: flows.len(),
            source_port_count: flows.chunk_by(|a, b| a.0 == b.0).count(),
            unrepeated_fraction: flows.len() as f32 / samples,
            has_odd_port: flows.iter().any(|flow| (flow.0 | flow.1) % 2 == 1),
        }
    }

    fn are_many(&self, count: usize) -> bool {
        count >= MANY_FLOWS || (count >= MANY_UNREPEATED_FLOWS && self.unrepeated_fraction >= 0.75)
    }
}

/// Resolvers accept answers of at most 1,232 bytes, which make packets of at most 1,280.
fn is_oversized<F: AddressFamily>(row: &FloodRow<F>) -> bool {
    row.is_fragment() || row.packet_bytes > 1280
}

/// Returns whether the packets of `rows`, except later fragments, all have about one length.
fn has_uniform_length<F: AddressFamily>(rows: &[FloodRow<F>]) -> bool {
    let rows = rows.iter().filter(|row| !row.is_fragment());
    let lengths = rows.map(|row| row.packet_bytes);
    lengths.clone().max().unwrap_or(0) - lengths.min().unwrap_or(0) <= MAX_UNIFORM_DIFFERENCE_BYTES
}

fn find_main_purpose<F: AddressFamily>(rows: &[FloodRow<F>]) -> Purpose {
    let mut packets = [0_f32; Purpose::ALL.len()];
    rows.iter().for_each(|row| packets[row.purpose as usize] += row.estimated_packets);
    packets[Purpose::Lookup as usize] *= MAX_PACKETS_PER_LOOKUP - 1.0;
    let compare_purposes =
        |a: &Purpose, b: &Purpose| packets[*a as usize].total_cmp(&packets[*b as usize]);
    Purpose::ALL.into_iter().max_by(compare_purposes).unwrap_or(Purpose::Connection)
}

/// Servers and relays spread their streams over many addresses too. But their flows last, or they have
/// few source ports, or small packets. A tunnel has few destinations.
fn is_spray<F: AddressFamily>(rows: &[FloodRow<F>], purpose: Purpose, flows: &Flows) -> bool {
    if rows[0].vector == Vector::Gre {
        return rows.chunk_by(|a, b| ({ a.destination }) == { b.destination }).count()
            >= MANY_FLOWS;
    }
    let is_large = purpose == Purpose::Datagram && rows[0].packet_bytes >= MIN_SPRAYED_PACKET_BYTES;
    (is_large || purpose == Purpose::Segment)
        && flows.source_port_count >= MANY_FLOWS
        && flows.unrepeated_fraction >= 0.98
        && has_uniform_length(rows)
}

/// A tunnel's header makes full packets exceed the MTU slightly, so they have one later fragment. A flood
/// that fragments has several.
fn is_fragmenting_tunnel<F: AddressFamily>(rows: &[FloodRow<F>]) -> bool {
    let fragments: f32 = rows.iter().filter(|row| row.is_fragment()).map(|row| row.samples).sum();
    fragments > 0.0 && fragments <= 0.6 * sum_samples(rows)
}

/// Returns `None` if only legitimate traffic looks like `rows`, or a flood cannot be told from it.
fn find_shape<F: AddressFamily>(rows: &[FloodRow<F>], is_one_address: bool) -> Option<Shape> {
    let purpose = find_main_purpose(rows);
    let flows = match purpose {
        Purpose::Control => return Some(Shape::Control),
        Purpose::Unserved => return Some(Shape::Unserved),
        Purpose::Amplified => return Some(Shape::Amplified),
        // Game servers share an unknown port too, but their players have many addresses.
        Purpose::Answer
            if !is_one_address && rows[0].get_key().get_vector() == Some(Vector::Udp) =>
        {
            return None;
        }
        Purpose::Answer => return Some(Shape::Answers),
        Purpose::Connection => return None,
        _ => Flows::from_rows(rows),
    };
    match purpose {
        // A resolver sends each query from a new port, and an attacker often forges only one.
        Purpose::Lookup if flows.count <= 4 && flows.unrepeated_fraction <= 0.5 => {
            Some(Shape::Answers)
        }
        Purpose::Lookup => Some(Shape::Lookups),
        _ if !is_one_address => is_spray(rows, purpose, &flows).then_some(Shape::Spray),
        Purpose::Segment => flows.are_many(flows.count).then_some(Shape::ManyFlows),
        Purpose::Session => flows.are_many(flows.source_port_count).then_some(Shape::ManyFlows),
        // A voice trunk has many flows, but RTP uses only even ports.
        _ if flows.are_many(flows.count) => flows.has_odd_port.then_some(Shape::ManyFlows),
        _ => (!is_fragmenting_tunnel(rows)).then_some(Shape::Stream),
    }
}

/// Judges the `rows` of one vector from `sender` to one target, which may be one address.
pub fn judge_rows<F: AddressFamily>(
    rows: &[FloodRow<F>],
    sender: &Sender,
    is_one_address: bool,
    context: &EpochContext<F>,
) -> Verdict {
    let EpochContext { rules, contacts, .. } = context;
    let (first, samples) = (&rows[0], sum_samples(rows));
    let is_segment = first.purpose == Purpose::Segment;
    let is_conversation = (is_segment && sender.has_mixed_flags)
        || ((is_segment || (first.purpose, first.port) == (Purpose::Datagram, QUIC_PORT))
            && !has_uniform_length(rows));
    let shape = match find_shape(rows, is_one_address) {
        Some(shape) if sender.is_host || shape.is_unambiguous() => shape,
        None if is_conversation => return Verdict::Innocent(Shape::ManyFlows),
        _ => return Verdict::Unknown,
    };
    let is_server = matches!(first.vector, Vector::SynAck | Vector::TcpReply)
        && contacts.contains_contact(hash_server(first.get_host()));
    let is_solicited = |row: &FloodRow<F>| {
        contacts.contains_contact(hash_peer(row.get_host(), row.get_destination_prefix()))
    };
    if sender.carries_data
        || is_conversation
        || is_server
        || (shape != Shape::Control && rows.iter().any(is_solicited))
    {
        return Verdict::Innocent(if shape == Shape::Lookups { Shape::Amplified } else { shape });
    }

    let requirements = shape.get_requirements();
    let min_samples = match shape.is_reflection() && shape != Shape::Lookups {
        true => rules.get_reflector_min_samples(),
        false => rules.get_direct_min_samples(),
    };
    let (packets, min_packets) =
        (compute_mean_packets(rows), requirements.min_rate * rules.flood_min_source_packets);
    // No growth makes an established sender a suspect for what legitimate senders do in a surge.
    let is_new = sender.growth > requirements.min_growth
        && !(sender.is_established && requirements.min_growth == MIN_AMBIGUOUS_GROWTH);
    if samples < min_samples && shape != Shape::Lookups {
        Verdict::Unknown
    } else if samples >= min_samples && packets >= min_packets && is_new {
        let is_certain = match shape {
            Shape::Stream => packets >= 4.0 * min_packets,
            _ => {
                samples >= requirements.min_samples_among_innocents * rules.get_direct_min_samples()
                    && !sender.has_mixed_flags
                    && (shape != Shape::Amplified
                        || has_uniform_length(rows)
                        || rows.iter().all(is_oversized))
            }
        };
        Verdict::Suspect { shape, is_certain }
    } else {
        match shape {
            // The target is a resolver, and some of its answers are large.
            Shape::Lookups => Verdict::Innocent(Shape::Amplified),
            // The target receives streams, and some of them are fast.
            Shape::Stream if packets < min_packets => Verdict::Slow(Shape::Stream),
            Shape::Stream => Verdict::Innocent(Shape::Stream),
            _ => Verdict::Unknown,
        }
    }
}
