//! The unit of per-source state, and the distinct values among several rows.

use serde::{Deserialize, Serialize};
use sodalis_flow::protocol::{TCP, UDP};
use sodalis_sketch::{FlagSet, Service};

use crate::address::AddressFamily;
use crate::count::classify::{get_service, may_be_udp_reply};
use crate::count::counter::{CODED_PROTOCOLS, FamilyObservation, TCP_CODE};

/// Counts are fixed-point numbers with this denominator. Saved windows hold them.
pub const COUNT_SCALE: u64 = 60;

/// The value at which distinct destinations and ports saturate: the highest level in the sketch.
const MAX_DISTINCT_COUNT: usize = 16;

/// The packets from which a record without a duration is one sample, multiplied by its sampling interval.
const MIN_SCALED_PACKET_COUNT: u32 = 64;

const PROTOCOL_CODE_MASK: u8 = 0x03;
const HAS_SEVERAL_PACKETS: u8 = 0x04;
const FOLDED_TARGETS_SHIFT: u32 = 3;
/// As a count of folded targets, it means that they are enough for a scan.
pub const ENOUGH_FOLDED_TARGETS: u8 = u8::MAX >> FOLDED_TARGETS_SHIFT;

/// The traffic from one host to one destination address and port, under one rule.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(bound = "")]
#[repr(C, packed(4))]
pub struct Row<F: AddressFamily> {
    pub host: F::Host,
    pub destination: F::Address,
    /// Probe records, times [`COUNT_SCALE`].
    pub count: u32,
    pub estimated_packets: u32,
    pub port: u16,
    /// The observation's protocol code, [`HAS_SEVERAL_PACKETS`] and the count of folded targets.
    flags: u8,
    /// 0 if all its probes meet [`may_be_udp_reply`]. Only probes of unused space can.
    request_marker: u8,
}

impl<F: AddressFamily> Row<F> {
    #[inline(always)]
    pub fn from_probe(probe: &FamilyObservation<F>) -> Self {
        let packets = probe.sampled_packets.saturating_mul(probe.sampling_interval);
        // No client retries so often within a millisecond.
        let is_scaled_sample = probe.sampling_interval == 1
            && probe.sampled_packets >= MIN_SCALED_PACKET_COUNT
            && probe.get_duration_millis() == Some(0);
        let flags = (probe.protocol_code & PROTOCOL_CODE_MASK)
            | (u8::from(probe.sampled_packets > 1 && !is_scaled_sample) * HAS_SEVERAL_PACKETS);
        let row =
            Self { flags, ..Self::from_syn(probe.host, probe.destination, probe.port, packets) };
        let may_be_reply =
            row.get_protocol() == UDP && may_be_udp_reply(probe.source_port, probe.port);
        Self { request_marker: u8::from(!may_be_reply), ..row }
    }

    /// Returns the row of one TCP probe that stands for `packets`.
    #[inline(always)]
    pub fn from_syn(host: F::Host, destination: F::Address, port: u16, packets: u32) -> Self {
        let (count, flags) = (COUNT_SCALE as u32, TCP_CODE);
        Self {
            host,
            destination,
            count,
            estimated_packets: packets,
            port,
            flags,
            request_marker: 1,
        }
    }

    pub fn get_host(&self) -> u64 {
        { self.host }.into()
    }

    pub fn get_source(&self) -> u64 {
        F::get_source(self.get_host())
    }

    pub fn get_destination_prefix(&self) -> u64 {
        F::get_destination_prefix(self.destination)
    }

    pub fn get_protocol(&self) -> u8 {
        CODED_PROTOCOLS[usize::from(self.get_protocol_code())]
    }

    pub fn get_protocol_code(&self) -> u8 {
        self.flags & PROTOCOL_CODE_MASK
    }

    /// Returns how many other targets the rows had that were folded into this one.
    pub fn count_folded_targets(&self) -> u8 {
        self.flags >> FOLDED_TARGETS_SHIFT
    }

    pub fn set_folded_targets(&mut self, count: u8) {
        self.flags =
            self.flags & (PROTOCOL_CODE_MASK | HAS_SEVERAL_PACKETS) | count << FOLDED_TARGETS_SHIFT;
    }

    /// Returns whether none of its records has more than one sampled packet.
    pub fn is_single_packet(&self) -> bool {
        self.flags & HAS_SEVERAL_PACKETS == 0
    }

    pub fn may_be_reply(&self) -> bool {
        self.request_marker == 0
    }

    pub fn has_port(&self) -> bool {
        matches!(self.get_protocol(), TCP | UDP)
    }

    pub fn add_counts(&mut self, other: &Self) {
        self.flags |= other.flags & HAS_SEVERAL_PACKETS;
        self.request_marker |= other.request_marker;
        self.count = self.count.saturating_add(other.count);
        self.estimated_packets = self.estimated_packets.saturating_add(other.estimated_packets);
    }
}

pub fn sum_counts<F: AddressFamily>(rows: &[Row<F>]) -> u64 {
    rows.iter().map(|row| u64::from(row.count)).sum()
}

/// A set that ignores insertions once it has [`MAX_DISTINCT_COUNT`] values.
#[derive(Default)]
pub struct SaturatingSet<T> {
    values: [T; MAX_DISTINCT_COUNT],
    length: usize,
    /// One bit for the hash of each value, so that most new values need no search.
    filter: u64,
}

impl<T: Copy + Eq + Into<u128>> SaturatingSet<T> {
    /// Returns whether the set grew.
    #[inline]
    pub fn insert_value(&mut self, value: T) -> bool {
        let bit = 1 << ((value.into() as u32).wrapping_mul(0x9e37_79b1) >> 26);
        let is_new = !self.is_saturated()
            && (self.filter & bit == 0 || !self.values[..self.length].contains(&value));
        if is_new {
            self.values[self.length] = value;
            self.length += 1;
            self.filter |= bit;
        }
        is_new
    }

    pub fn merge_values(&mut self, other: &Self) {
        other.values[..other.length].iter().for_each(|&value| _ = self.insert_value(value));
    }

    pub fn is_saturated(&self) -> bool {
        self.length == MAX_DISTINCT_COUNT
    }

    pub fn count_values(&self) -> u64 {
        self.length as u64
    }
}

/// The distinct values among some rows, as far as attribute votes can tell them apart.
#[derive(Default)]
pub struct Spread<F: AddressFamily> {
    pub destinations: SaturatingSet<F::Address>,
    pub ports: SaturatingSet<u32>,
    pub services: FlagSet<Service>,
    previous_port: Option<u32>,
}

impl<F: AddressFamily> Spread<F> {
    /// Returns whether `row` changed the spread.
    #[inline]
    pub fn add_row(&mut self, row: &Row<F>) -> bool {
        let mut has_changed = self.destinations.insert_value(row.destination);
        let port = u32::from(row.get_protocol()) << 16 | u32::from(row.port);
        if self.previous_port.replace(port) != Some(port) {
            let service = get_service(row.get_protocol(), row.port);
            has_changed |= !self.services.contains_flag(service);
            has_changed |= row.has_port() && self.ports.insert_value(port);
            self.services.insert_flag(service);
        }
        has_changed
    }
}
