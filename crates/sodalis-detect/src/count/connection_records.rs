//! The TCP records that the rules for used space need with their source port.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use sodalis_flow::{ExporterId, FlowRecord};

use super::classify::{find_connection_boundaries, is_bare_segment, is_established, is_login_port};
use super::counter::pod_bytes;
use crate::address::AddressFamily;
use crate::scan::row::Row;

const HAS_START: u8 = 0x01;
const HAS_END: u8 = 0x02;
const HAS_ACK: u8 = 0x04;
const HAS_LARGE_PACKETS: u8 = 0x08;
const MAY_BE_SAMPLED: u8 = 0x10;

/// The largest mean packet of a login attempt.
const MAX_LOGIN_PACKET_BYTES: u64 = 600;

/// The addresses and ports of a TCP record. Its memory layout is its wire format.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Endpoints<Host, Address> {
    pub host: Host,
    pub destination: Address,
    pub port: u16,
    pub source_port: u16,
}

pub type FamilyEndpoints<F> = Endpoints<<F as AddressFamily>::Host, <F as AddressFamily>::Address>;

/// A record to a port for which [`is_login_port`] holds. It is established, or else it is the unsampled
/// start or end of a connection.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Login<Endpoints> {
    pub endpoints: Endpoints,
    pub sampled_packets: u32,
    pub sampling_interval: u32,
    /// The low bits of its end time, by the clock of its exporter.
    pub end_millis: u32,
    pub duration_millis: u32,
    /// A hash of the [`ExporterId`].
    pub exporter: u32,
    flags: u8,
}

pub type FamilyLogin<F> = Login<FamilyEndpoints<F>>;

impl<Endpoints: Copy> Login<Endpoints> {
    pub fn has_start(self) -> bool {
        self.flags & HAS_START != 0
    }

    pub fn has_end(self) -> bool {
        self.flags & HAS_END != 0
    }

    pub fn is_boundary(self) -> bool {
        self.flags & (HAS_START | HAS_END) != 0
    }

    /// Returns `false` if the record states a sampling interval of 1.
    pub fn may_be_sampled(self) -> bool {
        self.flags & MAY_BE_SAMPLED != 0
    }

    pub fn has_ack(self) -> bool {
        self.flags & HAS_ACK != 0
    }

    pub fn has_large_packets(self) -> bool {
        self.flags & HAS_LARGE_PACKETS != 0
    }
}

impl<F: AddressFamily> Row<F> {
    pub fn from_login(login: FamilyLogin<F>) -> Self {
        let Endpoints { host, destination, port, .. } = login.endpoints;
        let estimated_packets = login.sampled_packets.saturating_mul(login.sampling_interval);
        Self::from_syn(host, destination, port, estimated_packets)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct ConnectionRecords<F: AddressFamily> {
    #[serde(with = "pod_bytes")]
    pub logins: Vec<FamilyLogin<F>>,
    /// The records for which [`is_bare_segment`] holds.
    #[serde(with = "pod_bytes")]
    pub bare_segments: Vec<FamilyEndpoints<F>>,
    /// The source and the destination of each established record of a client. Only subsampling needs them.
    #[serde(skip)]
    pub established_pairs: Vec<(F::Host, F::Address)>,
    /// The exporter of the next records.
    #[serde(skip)]
    pub exporter: ExporterId,
}

impl<F: AddressFamily> ConnectionRecords<F> {
    pub fn merge_records(&mut self, other: Self) {
        self.logins.extend(other.logins);
        self.bare_segments.extend(other.bare_segments);
        self.established_pairs.extend(other.established_pairs);
    }

    pub fn get_byte_count(&self) -> usize {
        size_of_val(&*self.logins) + size_of_val(&*self.bare_segments)
    }

    /// Adds the TCP `record` from `source` to `destination`, if a rule needs it.
    #[inline(always)]
    pub fn add_record(
        &mut self,
        record: &FlowRecord,
        (source, destination): (F::Address, F::Address),
    ) {
        let (port, source_port) = (record.dst_port.unwrap_or(0), record.src_port.unwrap_or(0));
        let endpoints = Endpoints { host: F::get_host(source), destination, port, source_port };
        if is_established(record) {
            self.established_pairs.push((F::get_host(source), destination));
        }
        if is_bare_segment(record) {
            self.bare_segments.push(endpoints);
        }
        if !is_login_port(port) {
            return;
        }
        let [has_start, has_end] = find_connection_boundaries(record);
        let may_be_sampled = record.sampling_interval.is_none_or(|it| it.get() > 1);
        if !is_established(record) && (may_be_sampled || !has_start && !has_end) {
            return;
        }
        let packets = record.packets.unwrap_or(1).max(1);
        let has_large_packets =
            record.bytes.is_none_or(|bytes| bytes > packets.saturating_mul(MAX_LOGIN_PACKET_BYTES));
        self.logins.push(Login {
            endpoints,
            sampled_packets: packets.try_into().unwrap_or(u32::MAX),
            sampling_interval: record.sampling_interval.map_or(1, u32::from),
            end_millis: record.end_unix_millis as u32,
            duration_millis: record.duration_millis.unwrap_or(0),
            exporter: (self.exporter.0 >> 32 ^ self.exporter.0) as u32,
            flags: (u8::from(has_start) * HAS_START)
                | (u8::from(has_end) * HAS_END)
                | (u8::from(is_established(record)) * HAS_ACK)
                | (u8::from(has_large_packets) * HAS_LARGE_PACKETS)
                | (u8::from(may_be_sampled) * MAY_BE_SAMPLED),
        });
    }
}
