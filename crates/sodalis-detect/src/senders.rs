//! Telling the sources of a flood from the other heavy senders to its destination.

use sodalis_sketch::Vector;

use crate::address::AddressFamily;
use crate::classify::MAX_PACKETS_PER_RANDOM_PORT;
use crate::row::{COUNT_SCALE, Row, sum_counts};

/// The rows of a source from which its UDP ports are judged. Few of as many random ports collide.
const MAX_INSPECTED_ROW_COUNT: usize = 1024;
/// A peer is part of a flood once it sends this many times its usual count.
const MAX_PEER_GROWTH: f64 = 4.0;
/// The standard deviations of sampling noise that a peer's count may have on top.
const MAX_PEER_DEVIATIONS: f64 = 4.0;

/// Returns whether tunnels, transfers or media streams have records of `vector`.
pub fn carries_streams(vector: Vector) -> bool {
    matches!(vector, Vector::Udp | Vector::AckRst | Vector::Gre)
}

pub fn is_usual_count(count: f64, usual_count: f64) -> bool {
    let deviation = (usual_count * COUNT_SCALE as f64).sqrt();
    count <= MAX_PEER_GROWTH * usual_count + MAX_PEER_DEVIATIONS * deviation
}

/// What a source that reached the flood rule's thresholds appears to be.
#[derive(Clone, Copy, PartialEq)]
pub enum Sender {
    Flooder,
    /// It is one flow, or like one: part of a flood only if several converge.
    Flow,
    /// An ordinary peer, or a media relay. This fraction of its packets is above its usual count.
    Ordinary(f64),
}

impl Sender {
    /// Judges a source by its `rows` to the surging destinations, and by its `usual_count`.
    /// `is_folded` says that the rows may stand for more targets than they name.
    pub fn from_rows<F: AddressFamily>(
        rows: &[Row<F>],
        vector: Vector,
        usual_count: f64,
        is_folded: bool,
        is_warming_up: bool,
    ) -> Self {
        let count = sum_counts(rows) as f64;
        if is_usual_count(count, usual_count) {
            return Self::Ordinary((1.0 - usual_count / count).max(0.0));
        }
        match vector {
            Vector::Udp => Self::from_udp_rows(rows, is_folded, is_warming_up),
            _ if carries_streams(vector) => Self::Flow,
            _ => Self::Flooder,
        }
    }

    fn from_udp_rows<F: AddressFamily>(
        rows: &[Row<F>],
        is_folded: bool,
        is_warming_up: bool,
    ) -> Self {
        let rows = &rows[..rows.len().min(MAX_INSPECTED_ROW_COUNT)];
        let packet_count = (sum_counts(rows) / COUNT_SCALE) as usize;
        let mut targets: Vec<_> = rows.iter().map(|row| (row.destination, row.port)).collect();
        targets.sort_unstable();
        targets.dedup();
        let address_count = targets.chunk_by(|a, b| a.0 == b.0).count();
        targets.sort_unstable_by_key(|target| target.1);
        let port_count = targets.chunk_by(|a, b| a.1 == b.1).count();
        // Sampled streams repeat their ports even within an epoch, and have few for each address.
        let has_no_repeats = is_folded || 10 * targets.len() >= 9 * packet_count;
        let has_few_repeats =
            is_folded || packet_count <= MAX_PACKETS_PER_RANDOM_PORT as usize * targets.len();
        let is_random = match is_warming_up {
            true => has_no_repeats && port_count >= 8 * address_count,
            false => has_no_repeats || (has_few_repeats && port_count >= 16 * address_count),
        };
        if port_count <= 4 || (address_count <= 2 && !is_random) {
            Self::Flow
        } else if is_random {
            Self::Flooder
        } else {
            Self::Ordinary(1.0)
        }
    }
}

/// The estimated packets that the heavy senders of each kind sent to one destination prefix.
#[derive(Clone, Copy, Default)]
pub struct Attribution {
    pub flood_packets: f64,
    pub flow_packets: f64,
    /// Only those above the senders' usual counts.
    pub ordinary_packets: f64,
    /// The sources of `flow_packets`.
    pub flow_count: u32,
    /// Those of them for which this is the lowest destination prefix of its region.
    pub leading_flow_count: u32,
}

impl Attribution {
    pub fn add_packets(&mut self, sender: Sender, packets: f64, is_leading: bool) {
        match sender {
            Sender::Flooder => self.flood_packets += packets,
            Sender::Ordinary(fraction) => self.ordinary_packets += (fraction * packets).round(),
            Sender::Flow => {
                self.flow_packets += packets;
                self.flow_count += 1;
                self.leading_flow_count += u32::from(is_leading);
            }
        }
    }

    pub fn add_attribution(&mut self, other: Self) {
        self.flood_packets += other.flood_packets;
        self.flow_packets += other.flow_packets;
        self.ordinary_packets += other.ordinary_packets;
        self.flow_count += other.flow_count;
        self.leading_flow_count += other.leading_flow_count;
    }
}
