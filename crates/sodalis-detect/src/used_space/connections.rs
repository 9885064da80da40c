//! Joining the records into which an exporter's timeouts cut a connection to a login service.
//!
//! The first record of a long session looks like a short connection, and its last like a sample of one.

use std::mem;

use foldhash::{HashMap, HashSet};

use crate::address::AddressFamily;
use crate::classify::LOGIN_PACKETS;
use crate::counter::{FamilyObservation, Login, Observation};
use crate::settings::Rules;

/// A record without SYN that has more packets is no sample of a short connection.
const MAX_SAMPLE_PACKETS: u32 = 2;
/// At most one in this many packets of a short connection is in records of large ones, such as its
/// key exchange. With full-size packets, that gives about the largest mean of a whole record.
const LARGE_PACKET_DIVISOR: u32 = 3;
/// A connection without records for this long is idle. It exceeds an active timeout of 60 s.
const IDLE_TIMEOUT_SECONDS: u32 = 90;
/// Fewer idle connections of a host to one server are taken to be sessions that will resume.
const MIN_IDLE_COUNT: usize = 3;

/// The host, the server, its port and the source port.
type Key<F> = ((<F as AddressFamily>::Host, <F as AddressFamily>::Address, u16), u16);

struct Connection<F: AddressFamily> {
    /// Its first record, with the packet count of all.
    login: Login<FamilyObservation<F>>,
    large_packet_count: u32,
    /// The values of the clock at its first and at its latest record.
    start_time: u32,
    time: u32,
    /// Whether its records have SYN, and neither FIN nor RST.
    is_open: bool,
    /// Whether its records have SYN, and it has not counted.
    may_count: bool,
}

impl<F: AddressFamily> Connection<F> {
    fn from_record(login: Login<FamilyObservation<F>>, time: u32) -> Self {
        let large_packet_count =
            if login.has_large_packets() { login.observation.sampled_packets } else { 0 };
        let (is_open, may_count) = (login.has_start() && !login.has_end(), login.has_start());
        Self { login, large_packet_count, start_time: time, time, is_open, may_count }
    }

    fn append_record(&mut self, record: &Self) {
        let packet_count = self.login.observation.sampled_packets;
        self.login.observation.sampled_packets =
            packet_count.saturating_add(record.login.observation.sampled_packets);
        self.large_packet_count = self.large_packet_count.saturating_add(record.large_packet_count);
        self.time = record.time;
        self.is_open &= !record.login.has_end();
    }

    fn is_short(&self) -> bool {
        let packet_count = self.login.observation.sampled_packets;
        LOGIN_PACKETS.contains(&packet_count.into())
            && self.large_packet_count <= packet_count / LARGE_PACKET_DIVISOR
    }

    /// Returns whether it can still count, or a later record could be mistaken for a sample.
    fn needs_entry(&self) -> bool {
        let packet_count = u64::from(self.login.observation.sampled_packets);
        self.login.may_be_sampled() || self.is_open && packet_count <= *LOGIN_PACKETS.end()
    }

    /// Returns the connection if it is short, and at most once.
    fn take_short_login(&mut self) -> Option<Login<FamilyObservation<F>>> {
        (self.is_short() && mem::take(&mut self.may_count)).then_some(self.login)
    }
}

#[derive(Default)]
pub struct Connections<F: AddressFamily>(HashMap<Key<F>, Connection<F>>);

impl<F: AddressFamily> Connections<F> {
    /// Returns the short connection that `login` is or ends, or `login` if it may be a sample of one.
    /// While `is_full`, it follows no further connection.
    pub fn add_record(
        &mut self,
        login: Login<FamilyObservation<F>>,
        time: u32,
        is_full: bool,
    ) -> Option<Login<FamilyObservation<F>>> {
        let Observation { host, destination, port, sampled_packets, .. } = login.observation;
        let key = ((host, destination, port), login.source_port);
        let mut record = Connection::from_record(login, time);
        if login.has_start() {
            // Without a duration, nothing shows that a timeout has ended the record.
            if login.has_end() || login.observation.duration_millis == 0 && record.is_short() {
                return record.take_short_login();
            }
        } else if let Some(connection) = self.0.get_mut(&key) {
            connection.append_record(&record);
            let short_login = if login.has_end() { connection.take_short_login() } else { None };
            if !connection.needs_entry() {
                self.0.remove(&key);
            }
            return short_login;
        } else if sampled_packets <= MAX_SAMPLE_PACKETS && !login.has_large_packets() {
            return login.may_be_sampled().then_some(login);
        } else if login.observation.sampling_interval > 1 {
            return None;
        }
        if !is_full && record.needs_entry() {
            self.0.insert(key, record);
        }
        None
    }

    /// Returns the short, idle connections to each server to which their host has [`MIN_IDLE_COUNT`] such,
    /// and left another one open in the epoch before `clock`.
    pub fn expire_connections(
        &mut self,
        clock: u32,
        rules: &Rules,
    ) -> Vec<Login<FamilyObservation<F>>> {
        let idle_epochs = IDLE_TIMEOUT_SECONDS.div_ceil(rules.epoch_seconds);
        self.0.retain(|_, it| clock - it.time < rules.window_epochs.max(2 * idle_epochs));
        self.0.shrink_to(4 * self.0.len());
        let new = self.0.iter().filter(|(_, it)| it.is_open && clock - it.start_time == 1);
        let servers: HashSet<_> = new.map(|(&(server, _), _)| server).collect();
        let mut idle = Vec::from_iter(self.0.iter_mut().filter(|((server, _), it)| {
            it.is_open && clock - it.time > idle_epochs && it.is_short() && servers.contains(server)
        }));
        idle.sort_unstable_by_key(|&(key, _)| key);
        idle.chunk_by_mut(|(a, _), (b, _)| a.0 == b.0)
            .filter(|connections| connections.len() >= MIN_IDLE_COUNT)
            .flatten()
            .filter_map(|(_, connection)| connection.take_short_login())
            .collect()
    }

    pub fn retain_hosts(&mut self, is_retained: impl Fn(u64) -> bool) {
        self.0.retain(|&((host, ..), _), _| is_retained(host.into()));
    }

    pub fn count_bytes(&self) -> usize {
        self.0.len() * size_of::<(Key<F>, Connection<F>)>()
    }
}
