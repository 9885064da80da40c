//! The shapes that a flood's senders have, and the evidence that each shape needs.
//!
//! The more legitimate traffic shares a shape, the more senders and traffic it takes.

use sodalis_sketch::Vector;

use super::classify::Purpose;
use super::profile::{
    Flows, MANY_FLOWS, MIN_FULL_PACKET_BYTES, Profile, Size, get_many_flow_count,
};
use super::row::{FloodRow, sum_samples};
use crate::address::AddressFamily;
use crate::count::classify::FIRST_UNPRIVILEGED_PORT;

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
    /// UDP or TCP segments in many flows to one address.
    ManyFlows,
    /// The same, or GRE, to many addresses.
    Spray,
    /// UDP or GRE in a few flows, whose packets all have this length. The bots of a flood share it.
    Stream(u16),
    /// Any other UDP, or crafted TCP segments, in a few flows that are no bulk transfer.
    OtherStream,
}

/// What it takes for the senders of one shape to be reported.
pub struct Requirements {
    /// The rate of each sender, in units of `flood_min_source_packets_per_second`.
    pub min_rate: f32,
    /// The samples of each sender, in units of `flood_min_sampled_packets`, if innocent senders have
    /// similar traffic to the same target.
    pub certain_samples: f32,
    pub min_sender_count: u32,
    /// The traffic of all these senders together, in thresholds.
    pub min_load: f32,
}

impl Shape {
    pub fn get_requirements(self, vector: Vector) -> Requirements {
        let (min_rate, certain_samples, min_sender_count, min_load) = match (self, vector) {
            (Self::Control, _) => (1.0, 4.0, 1, 0.25),
            (Self::Unserved, _) => (1.0, 2.0, 6, 0.25),
            (Self::Amplified, _) => (0.02, 1.0, 1, 0.25),
            // A service that restarts resets all its connections.
            (Self::Answers, Vector::TcpReply) => (0.02, 10.0, 6, 1.0),
            (Self::Answers, _) => (0.02, 10.0, 6, 0.25),
            (Self::Lookups, _) => (100.0, 10.0, 1, 2.0),
            (Self::ManyFlows, _) => (1.0, 5.0, 1, 0.5),
            (Self::Spray, _) => (1.0, 10.0, 1, 1.0),
            (Self::Stream(..MIN_FULL_PACKET_BYTES), _) => (2.0, 1.0, 3, 1.0),
            (Self::Stream(_), Vector::Gre) => (2.0, 1.0, 6, 1.0),
            (Self::Stream(_), _) => (30.0, 1.0, 6, 1.0),
            (Self::OtherStream, _) => (30.0, 1.0, 24, 1.0),
        };
        Requirements { min_rate, certain_samples, min_sender_count, min_load }
    }

    /// Returns whether no legitimate sender has much traffic of this shape.
    pub fn is_unambiguous(self) -> bool {
        matches!(self, Self::Control | Self::Amplified)
    }

    pub fn is_reflection(self) -> bool {
        matches!(self, Self::Amplified | Self::Answers | Self::Lookups)
    }
}

/// A tunnel's header makes full packets exceed the MTU slightly, so they have one later fragment. A flood
/// that fragments has several.
fn is_fragmenting_tunnel<F: AddressFamily>(rows: &[FloodRow<F>]) -> bool {
    let fragments: f32 = rows.iter().filter(|row| row.is_fragment()).map(|row| row.samples).sum();
    fragments > 0.0 && fragments <= 0.6 * sum_samples(rows)
}

/// Returns the shape of `rows`, and whether their lengths and flows are those of legitimate streams. Returns
/// `None` if no flood with such records can be told from legitimate traffic.
pub fn find_shape<F: AddressFamily>(
    rows: &[FloodRow<F>],
    &Profile { purpose, size, length, port, .. }: &Profile,
    flows: &Flows,
    is_one_address: bool,
) -> Option<(Shape, bool)> {
    let spread = if is_one_address { Shape::ManyFlows } else { Shape::Spray };
    let shape = match purpose {
        Purpose::Control => Shape::Control,
        Purpose::Unserved => Shape::Unserved,
        Purpose::Amplified => Shape::Amplified,
        // Game servers share an unknown port too, but their players have many addresses.
        Purpose::Answer
            if is_one_address || rows[0].get_key().get_vector() != Some(Vector::Udp) =>
        {
            Shape::Answers
        }
        // A resolver sends each query from a new port, and an attacker often forges only one.
        Purpose::Lookup if flows.count as f32 <= (sum_samples(rows) / 2.0).min(4.0) => {
            Shape::Answers
        }
        Purpose::Lookup => Shape::Lookups,
        Purpose::Segment if flows.are_many => {
            // Among a hundred uploads, some segment has PSH.
            let has_uploads =
                size == Size::Full && (rows[0].vector == Vector::Tcp || flows.count < MANY_FLOWS);
            return Some((spread, flows.are_lasting && (has_uploads || !is_one_address)));
        }
        Purpose::Segment if is_one_address && flows.count > 0 => {
            return Some((
                Shape::OtherStream,
                length.is_none() || matches!(size, Size::Header | Size::Full),
            ));
        }
        Purpose::Session if is_one_address && flows.has_many_source_ports => {
            return Some((spread, flows.are_lasting && (length.is_none() || size != Size::Medium)));
        }
        // RTP uses only even ports.
        Purpose::Datagram if flows.are_many && !flows.has_odd_port && port.is_none() => {
            return None;
        }
        Purpose::Datagram if flows.are_many && is_one_address => {
            let is_voice = size == Size::Small || (size < Size::Small && port.is_none());
            return Some((spread, flows.are_lasting && (length.is_none() || is_voice)));
        }
        // Servers and relays send to many addresses too, but from few ports to their clients' ports.
        Purpose::Datagram if flows.are_many => {
            let is_flood = match (flows.are_lasting, length, port) {
                (true, ..) => length.and(port).is_some() && size >= Size::Medium,
                (false, Some(_), Some(_)) => true,
                (false, Some(_), None) => flows.has_many_source_ports || size >= Size::Medium,
                // Resolvers and NAT addresses send requests to many servers of one privileged port.
                (false, None, _) => {
                    flows.has_many_source_ports
                        && port.is_none_or(|it| it >= FIRST_UNPRIVILEGED_PORT)
                }
            };
            return Some((spread, !is_flood));
        }
        Purpose::Datagram if !is_one_address => {
            let addresses = rows.chunk_by(|a, b| ({ a.destination }) == { b.destination });
            let address_count = addresses.count();
            // The few samples of a tunnel hub can go to different addresses too, but their lengths vary.
            let min_count = length
                .map_or(MANY_FLOWS, |_| get_many_flow_count(address_count, sum_samples(rows)));
            (rows[0].vector == Vector::Gre && address_count >= min_count).then_some(spread)?
        }
        Purpose::Datagram if !is_fragmenting_tunnel(rows) => match length {
            Some(length) => Shape::Stream(length),
            None => (rows[0].vector != Vector::Gre && size < Size::Full)
                .then_some(Shape::OtherStream)?,
        },
        _ => return None,
    };
    Some((shape, false))
}
