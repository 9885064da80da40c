//! Joining the records into which an exporter's timeouts cut a connection to a login service.
//!
//! The first record of a long session looks like a short connection, and its last like a sample of one.

use foldhash::HashMap;

use super::attempt::TrailingWindow;
use crate::address::AddressFamily;
use crate::classify::LOGIN_PACKETS;
use crate::counter::{FamilyObservation, Login, Observation};

/// A record without SYN that has more packets is no sample of a short connection.
const MAX_SAMPLE_PACKETS: u32 = 2;
/// The packet count of a connection that cannot count, or has counted.
const IGNORED_COUNT: u32 = u32::MAX;

/// The host, the server, its port and the source port.
type Key<F> = (<F as AddressFamily>::Host, <F as AddressFamily>::Address, u16, u16);

struct Connection {
    packet_count: u32,
    /// The value of the clock at its latest record.
    time: u32,
}

#[derive(Default)]
pub struct Connections<F: AddressFamily>(HashMap<Key<F>, Connection>);

impl<F: AddressFamily> Connections<F> {
    /// Returns the short connection that `login` is or ends, or `login` if it may be a sample of one.
    /// While `is_full`, it follows no further connection.
    pub fn add_record(
        &mut self,
        mut login: Login<FamilyObservation<F>>,
        time: u32,
        is_full: bool,
    ) -> Option<Login<FamilyObservation<F>>> {
        let Observation { host, destination, port, sampled_packets, .. } = login.observation;
        let key = (host, destination, port, login.source_port);
        let is_short = |packet_count: u32| LOGIN_PACKETS.contains(&packet_count.into());
        let mut packet_count =
            if login.has_large_packets() { IGNORED_COUNT } else { sampled_packets };
        if login.has_start() {
            // Without a duration, nothing shows that a timeout has ended the record.
            let is_whole = login.has_end() || login.observation.duration_millis == 0;
            if is_whole && is_short(packet_count) {
                return Some(login);
            }
            if login.has_end() {
                return None;
            }
        } else if let Some(connection) = self.0.get_mut(&key) {
            packet_count = packet_count.saturating_add(connection.packet_count);
            login.observation.sampled_packets = packet_count;
            let is_counted = login.has_end() && is_short(packet_count);
            packet_count = if is_counted { IGNORED_COUNT } else { packet_count };
            *connection = Connection { packet_count, time };
            return is_counted.then_some(login);
        } else if packet_count <= MAX_SAMPLE_PACKETS {
            return Some(login);
        } else if login.observation.sampling_interval > 1 {
            return None;
        } else {
            packet_count = IGNORED_COUNT;
        }
        if !is_full {
            self.0.insert(key, Connection { packet_count, time });
        }
        None
    }

    pub fn expire_connections(&mut self, window: TrailingWindow) {
        self.0.retain(|_, connection| window.clock - connection.time < window.epoch_count);
        self.0.shrink_to(4 * self.0.len());
    }

    pub fn count_bytes(&self) -> usize {
        self.0.len() * size_of::<(Key<F>, Connection)>()
    }
}
