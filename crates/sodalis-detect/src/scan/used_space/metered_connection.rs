//! The sum of the records that one exporter has sent of one connection to a login service.

use crate::count::classify::LOGIN_PACKETS;
use crate::count::connection_records::Login;

/// At most one in this many packets of a short connection is in records of large ones, such as its
/// key exchange. With full-size packets, that gives about the largest mean of a whole record.
const LARGE_PACKET_DIVISOR: u32 = 3;
/// Records that leave no more time than this uncovered lack no other record. It allows for a server's delay
/// after a wrong password, and for times that are converted from uptimes.
const MAX_PAUSE_MILLIS: u32 = 4000;
/// OpenSSH closes a connection that has not logged in after 120 s. If a longer one has a gap, it is a session
/// that lacks a record.
const MAX_LOGIN_MILLIS: u32 = 130_000;

/// The order of the records has no effect on the sum.
#[derive(Clone, Copy)]
pub struct MeteredConnection {
    pub exporter: u32,
    pub packet_count: u32,
    large_packet_count: u32,
    /// The first and the last packet, in the wrapping time of [`Login::end_millis`].
    start_millis: u32,
    end_millis: u32,
    /// The sum of the records' durations.
    covered_millis: u32,
    pub has_start: bool,
    has_end: bool,
    has_ack: bool,
    /// Whether one of its records looks like a whole connection.
    pub has_whole_record: bool,
}

impl MeteredConnection {
    pub fn from_record<Endpoints: Copy>(login: Login<Endpoints>) -> Self {
        let Login { sampled_packets, end_millis, duration_millis, exporter, .. } = login;
        let mut connection = Self {
            exporter,
            packet_count: sampled_packets,
            large_packet_count: if login.has_large_packets() { sampled_packets } else { 0 },
            start_millis: end_millis.wrapping_sub(duration_millis),
            end_millis,
            covered_millis: duration_millis,
            has_start: login.has_start(),
            has_end: login.has_end(),
            has_ack: login.has_ack(),
            has_whole_record: false,
        };
        // Without a duration, nothing shows that a timeout has ended the record.
        let is_instant = duration_millis == 0 && connection.is_short();
        connection.has_whole_record =
            login.has_start() && login.has_ack() && (login.has_end() || is_instant);
        connection
    }

    pub fn add_record(&mut self, record: Self) {
        let is_earlier = |first: u32, second: u32| first.wrapping_sub(second).cast_signed() < 0;
        if is_earlier(record.start_millis, self.start_millis) {
            self.start_millis = record.start_millis;
        }
        if is_earlier(self.end_millis, record.end_millis) {
            self.end_millis = record.end_millis;
        }
        self.covered_millis = self.covered_millis.saturating_add(record.covered_millis);
        self.packet_count = self.packet_count.saturating_add(record.packet_count);
        self.large_packet_count = self.large_packet_count.saturating_add(record.large_packet_count);
        self.has_start |= record.has_start;
        self.has_end |= record.has_end;
        self.has_ack |= record.has_ack;
        self.has_whole_record |= record.has_whole_record;
    }

    pub fn is_open(&self) -> bool {
        self.has_start && self.has_ack && !self.is_complete()
    }

    pub fn is_complete(&self) -> bool {
        self.has_whole_record || self.has_start && self.has_end
    }

    fn get_span_millis(&self) -> u32 {
        self.end_millis.wrapping_sub(self.start_millis)
    }

    /// Returns whether a record that has not arrived could lie between the others.
    pub fn has_gap(&self) -> bool {
        !self.has_whole_record
            && self.get_span_millis().saturating_sub(self.covered_millis) > MAX_PAUSE_MILLIS
    }

    /// Returns whether it has the size of a connection with a few failed logins.
    pub fn is_short(&self) -> bool {
        self.has_ack
            && LOGIN_PACKETS.contains(&self.packet_count.into())
            && self.large_packet_count <= self.packet_count / LARGE_PACKET_DIVISOR
            && !(self.has_gap() && self.get_span_millis() > MAX_LOGIN_MILLIS)
    }
}
