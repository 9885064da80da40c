//! Telling the sources of a flood from the other heavy senders to its destination.

use sodalis_sketch::Vector;

use crate::address::AddressFamily;
use crate::count::classify::MAX_PACKETS_PER_RANDOM_PORT;
use crate::scan::row::{COUNT_SCALE, Row, sum_counts};

/// The rows of a source from which its UDP ports are judged. Few of as many random ports collide.
const MAX_INSPECTED_ROW_COUNT: usize = 1024;
/// A UDP sender with at most this many destination ports is a [`Sender::Flow`].
pub const MAX_FLOW_PORT_COUNT: usize = 4;
/// The tunnels or transfers of one source go to at most this many destination prefixes.
const MAX_FLOW_PREFIX_COUNT: usize = 4;

/// Returns whether tunnels, transfers or media streams have records of `vector`.
pub fn carries_streams(vector: Vector) -> bool {
    matches!(vector, Vector::Udp | Vector::AckRst | Vector::Gre)
}

/// Returns whether the source addresses of a flood of `vector` can be forged, unlike reflectors'.
pub fn can_be_spoofed(vector: Vector) -> bool {
    !vector.is_reflection() || vector == Vector::Fragment
}

/// Returns whether `rows` go to more than [`MAX_FLOW_PREFIX_COUNT`] destination prefixes.
pub fn is_spread<F: AddressFamily>(rows: &[Row<F>]) -> bool {
    let (mut prefixes, mut count) = ([0; MAX_FLOW_PREFIX_COUNT + 1], 0);
    rows.iter().map(Row::get_destination_prefix).any(|prefix| {
        prefixes[count] = prefix;
        count += usize::from(!prefixes[..count].contains(&prefix));
        count > MAX_FLOW_PREFIX_COUNT
    })
}

/// What a source that reached the flood rule's thresholds appears to be.
#[derive(Clone, Copy, PartialEq)]
pub enum Sender {
    Flooder,
    /// It is one flow, or like one: part of a flood only if several converge.
    Flow,
    /// An ordinary peer, or a media relay. This fraction of its packets is above its mean count.
    Ordinary(f64),
    /// The same for a peer that is back at its former rate, or was rerouted.
    Resumed(f64),
}

impl Sender {
    /// Judges a new sender by its `rows` to the surging destinations.
    /// `is_folded` says that the rows may stand for more targets than they name.
    pub fn from_rows<F: AddressFamily>(
        rows: &[Row<F>],
        vector: Vector,
        is_folded: bool,
        is_warming_up: bool,
    ) -> Self {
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
        if port_count <= MAX_FLOW_PORT_COUNT || (address_count <= 2 && !is_random) {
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
    /// The part of `flow_packets` whose sources exceed [`MAX_FLOW_PREFIX_COUNT`].
    pub spread_flow_packets: f64,
    /// Only those above the senders' mean counts.
    pub ordinary_packets: f64,
    /// The part of `ordinary_packets` that is from a [`Sender::Resumed`].
    pub resumed_packets: f64,
    /// The sources of `flood_packets`.
    pub flooder_count: u32,
    /// The sources of `flow_packets`.
    pub flow_count: u32,
    /// Those of them for which this is the lowest destination prefix of its region.
    pub leading_flow_count: u32,
}

impl Attribution {
    pub fn add_packets(&mut self, sender: Sender, packets: f64, is_leading: bool, is_spread: bool) {
        match sender {
            Sender::Flooder => {
                self.flood_packets += packets;
                self.flooder_count += 1;
            }
            Sender::Ordinary(fraction) => self.ordinary_packets += (fraction * packets).round(),
            Sender::Resumed(fraction) => {
                self.ordinary_packets += (fraction * packets).round();
                self.resumed_packets += (fraction * packets).round();
            }
            Sender::Flow => {
                self.flow_packets += packets;
                self.spread_flow_packets += if is_spread { packets } else { 0.0 };
                self.flow_count += 1;
                self.leading_flow_count += u32::from(is_leading);
            }
        }
    }

    /// Returns the mean over `epoch_count` epochs.
    pub fn divide_packets(self, epoch_count: u32) -> Self {
        let divisor = f64::from(epoch_count);
        Self {
            flood_packets: self.flood_packets / divisor,
            flow_packets: self.flow_packets / divisor,
            spread_flow_packets: self.spread_flow_packets / divisor,
            ordinary_packets: self.ordinary_packets / divisor,
            resumed_packets: self.resumed_packets / divisor,
            ..self
        }
    }

    pub fn add_attribution(&mut self, other: Self) {
        self.resumed_packets += other.resumed_packets;
        self.flood_packets += other.flood_packets;
        self.flow_packets += other.flow_packets;
        self.spread_flow_packets += other.spread_flow_packets;
        self.ordinary_packets += other.ordinary_packets;
        self.flooder_count += other.flooder_count;
        self.flow_count += other.flow_count;
        self.leading_flow_count += other.leading_flow_count;
    }
}
