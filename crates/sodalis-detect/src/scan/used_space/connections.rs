//! Joining the records into which timeouts or a change of DSCP cut a connection to a login service.
//!
//! The first record of a long session looks like a short connection, and its last like a sample of one.

use std::mem;

use foldhash::{HashMap, HashSet};

use crate::address::AddressFamily;
use crate::count::classify::LOGIN_PACKETS;
use crate::count::counter::{FamilyObservation, Login, Observation};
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

/// The records of one kind that have as many packets as the first of them.
#[derive(Clone, Copy, Default)]
struct Copies {
    packet_count: u8,
    record_count: u8,
}

impl Copies {
    fn from_record(is_of_kind: bool, packet_count: u32) -> Self {
        let packet_count = packet_count.try_into().ok().filter(|_| is_of_kind);
        packet_count
            .map_or_else(Self::default, |packet_count| Self { packet_count, record_count: 1 })
    }

    fn add_record(&mut self, record: Self) {
        if self.record_count == 0 {
            *self = record;
        } else if self.packet_count == record.packet_count {
            self.record_count = self.record_count.saturating_add(record.record_count);
        }
    }
}

/// The sum of a connection's records. Their order within an epoch has no effect on it.
struct Connection<F: AddressFamily> {
    /// A record, with SYN if any has it, and with the packet count of all.
    login: Login<FamilyObservation<F>>,
    large_packet_count: u32,
    /// Each exporter that meters the connection sends a first and a last record.
    starts: Copies,
    ends: Copies,
    /// The values of the clock when it became open, and at its latest record.
    start_time: u32,
    time: u32,
    has_ack: bool,
    has_end: bool,
    /// Whether one of its records looks like a whole connection.
    has_whole_record: bool,
    /// Whether its start arrived in a later epoch than its end, so that other records may be pending.
    is_reordered: bool,
    is_counted: bool,
    /// Whether several of its records have SYN, as with cumulative flags.
    has_repeated_start: bool,
    /// Whether one of its records may be lost, so that it may be longer than their sum.
    has_gap: bool,
    /// Whether it has been withheld as an idle connection, which is reported once.
    is_withheld_idle: bool,
}

/// A [`Login`], and how it has arrived.
pub struct Arrival<F: AddressFamily> {
    pub login: Login<FamilyObservation<F>>,
    /// The value of the clock.
    pub time: u32,
    /// Whether its epoch has closed.
    pub is_late: bool,
}

/// The effect of a record on its host's attempts.
pub enum AttemptChange<F: AddressFamily> {
    /// A short connection, or a record that may be a sample of one.
    Add(Login<FamilyObservation<F>>),
    /// A connection that was added, and is no longer short.
    Remove(Login<FamilyObservation<F>>),
}

impl<F: AddressFamily> Connection<F> {
    fn from_record(login: Login<FamilyObservation<F>>, time: u32) -> Self {
        let packet_count = login.observation.sampled_packets;
        let large_packet_count = if login.has_large_packets() { packet_count } else { 0 };
        // One exporter can repeat a single FIN, or cumulative flags.
        let is_last = login.has_end() && !login.has_start() && packet_count > 1;
        let mut connection = Self {
            login,
            large_packet_count,
            starts: Copies::from_record(login.has_start(), packet_count),
            ends: Copies::from_record(is_last, packet_count),
            start_time: time,
            time,
            has_ack: login.has_ack(),
            has_end: login.has_end(),
            has_whole_record: false,
            is_reordered: false,
            is_counted: false,
            has_repeated_start: false,
            has_gap: false,
            is_withheld_idle: false,
        };
        // Without a duration, nothing shows that a timeout has ended the record.
        let is_untimed =
            { login.observation }.get_duration_millis().unwrap_or(0) == 0 && connection.is_short();
        connection.has_whole_record =
            login.has_start() && login.has_ack() && (login.has_end() || is_untimed);
        connection
    }

    fn merge_record(&mut self, record: &Self) {
        let was_open = self.is_open();
        let packet_count = self.get_packet_count().saturating_add(record.get_packet_count());
        self.has_repeated_start |= record.login.has_start() && self.login.has_start();
        if record.login.has_start() && !self.login.has_start() {
            self.is_reordered = self.has_end && self.time < record.time;
            self.login = record.login;
        }
        self.login.observation.sampled_packets = packet_count;
        self.large_packet_count = self.large_packet_count.saturating_add(record.large_packet_count);
        self.starts.add_record(record.starts);
        self.ends.add_record(record.ends);
        self.time = record.time;
        self.has_ack |= record.has_ack;
        self.has_end |= record.has_end;
        self.has_whole_record |= record.has_whole_record;
        self.has_gap |= record.has_gap;
        if !was_open {
            self.start_time = record.time;
        }
    }

    fn get_packet_count(&self) -> u32 {
        self.login.observation.sampled_packets
    }

    fn is_open(&self) -> bool {
        self.login.has_start() && self.has_ack && !self.is_complete()
    }

    fn is_complete(&self) -> bool {
        self.has_whole_record || self.login.has_start() && self.has_end
    }

    fn is_short(&self) -> bool {
        let packet_count = self.get_packet_count();
        let exporter_count = self.starts.record_count.min(self.ends.record_count).max(1);
        self.has_ack
            && LOGIN_PACKETS.contains(&(u64::from(packet_count) / u64::from(exporter_count)))
            && self.large_packet_count <= packet_count / LARGE_PACKET_DIVISOR
    }

    /// Returns whether `record` is of another connection with the same ports. SYN alone does not show
    /// that, because an exporter may repeat a flow's earlier flags in each of its records.
    fn is_replaced_by(&self, record: &Self) -> bool {
        let is_whole_and_small =
            self.has_whole_record && u64::from(self.get_packet_count()) < *LOGIN_PACKETS.start();
        self.is_complete()
            && record.login.has_start()
            && (self.time < record.time
                || record.has_whole_record && (self.is_counted || is_whole_and_small))
    }

    /// Returns whether it can count without a further record, or a later record could be mistaken for
    /// a sample.
    fn needs_entry(&self) -> bool {
        self.login.may_be_sampled() && !self.has_whole_record
            || self.is_open() && u64::from(self.get_packet_count()) <= *LOGIN_PACKETS.end()
    }

    /// Returns whether only a possible loss keeps it from counting.
    fn is_withheld(&self) -> bool {
        self.has_gap && self.is_complete() && self.is_short()
    }

    /// Returns the connection if it is known to be short, and has not counted.
    fn take_short_login(&mut self) -> Option<Login<FamilyObservation<F>>> {
        (self.is_short() && !self.has_gap && !mem::replace(&mut self.is_counted, true))
            .then_some(self.login)
    }

    fn take_change(&mut self) -> Option<AttemptChange<F>> {
        if !self.is_short() || self.has_gap {
            mem::take(&mut self.is_counted).then_some(AttemptChange::Remove(self.login))
        } else if self.has_whole_record || self.is_complete() && !self.is_reordered {
            self.take_short_login().map(AttemptChange::Add)
        } else {
            None
        }
    }
}

#[derive(Default)]
pub struct Connections<F: AddressFamily> {
    /// The connections that meet [`Connection::needs_entry`]. They share the limit of the hosts.
    entries: HashMap<Key<F>, Connection<F>>,
    /// The others: those without a start or an ACK, and the long and the ended ones. Each SYN of a
    /// scan makes one, so they have a limit of their own, and displace no host.
    cache: HashMap<Key<F>, Connection<F>>,
    /// The value of the clock at the last loss of records.
    loss_time: Option<u32>,
    /// Whether a connection or a sample did not count because of a loss, since the last reset.
    pub has_withheld_login: bool,
}

impl<F: AddressFamily> Connections<F> {
    /// While `is_full`, it follows no further connection that needs an entry. `byte_limit` is that of
    /// the cache.
    pub fn add_record(
        &mut self,
        Arrival { login, time, is_late }: Arrival<F>,
        is_full: bool,
        byte_limit: usize,
        rules: &Rules,
    ) -> Option<AttemptChange<F>> {
        let Observation { host, destination, port, sampled_packets, .. } = login.observation;
        let key = ((host, destination, port), login.source_port);
        let record = Connection { has_gap: is_late, ..Connection::from_record(login, time) };
        let entry = self.entries.remove(&key);
        let admits_entry = !is_full || entry.is_some();
        let known = entry.or_else(|| self.cache.remove(&key));
        let mut connection = match known.filter(|it| !it.is_replaced_by(&record)) {
            Some(mut connection) => {
                connection.merge_record(&record);
                connection
            }
            None if login.has_start() || !login.may_be_sampled() => record,
            None if sampled_packets <= MAX_SAMPLE_PACKETS && !login.has_large_packets() => {
                // Without a stated interval, it may be the rest of a connection whose records are lost.
                let is_withheld = login.observation.sampling_interval == 1
                    && self.loss_time.is_some_and(|it| time - it <= get_idle_epochs(rules));
                self.has_withheld_login |= is_withheld;
                return (!is_withheld).then_some(AttemptChange::Add(login));
            }
            None if login.observation.sampling_interval > 1 => return None,
            None => record,
        };
        let change = connection.take_change();
        self.has_withheld_login |= connection.is_withheld();
        if !connection.needs_entry() {
            self.limit_cache(byte_limit, time, rules);
            self.cache.insert(key, connection);
        } else if admits_entry {
            self.entries.insert(key, connection);
        }
        change
    }

    /// States that records of the epoch at `time` are lost. A connection without a whole record
    /// then never counts, unless it has counted in an earlier epoch. Returns those that have counted in this one.
    pub fn record_loss(&mut self, time: u32) -> Vec<Login<FamilyObservation<F>>> {
        self.loss_time = Some(time);
        let mut logins = Vec::new();
        for connection in self.entries.values_mut().chain(self.cache.values_mut()) {
            // The packets after a FIN often have a record of their own, which shows no longer connection.
            let is_whole = connection.has_whole_record
                && !connection.has_repeated_start
                && connection.login.has_end() == connection.has_end;
            let has_counted_earlier = connection.is_counted && connection.time < time;
            if !is_whole && !has_counted_earlier {
                connection.has_gap = true;
                logins.extend(mem::take(&mut connection.is_counted).then_some(connection.login));
            }
        }
        logins
    }

    pub fn clear_tables(&mut self) {
        (self.entries, self.cache) = Default::default();
    }

    /// At `byte_limit`, evicts the idle connections, and then the smallest until at most half remain.
    /// Without the records of a large one, its other records could add up to a short connection.
    fn limit_cache(&mut self, byte_limit: usize, time: u32, rules: &Rules) {
        let max_count = byte_limit / size_of::<(Key<F>, Connection<F>)>();
        if self.cache.len() < max_count {
            return;
        }
        let (idle_epochs, mut min_packet_count) = (get_idle_epochs(rules), 1_u64);
        while self.cache.len() > max_count / 2 {
            self.cache.retain(|_, it| {
                time - it.time <= idle_epochs
                    && u64::from(it.get_packet_count()) >= min_packet_count
            });
            min_packet_count *= 2;
        }
    }

    /// Returns the short, idle connections that were reordered, and those to each server to which their
    /// host has [`MIN_IDLE_COUNT`] open ones, and left another one open in the epoch before `clock`.
    pub fn expire_connections(
        &mut self,
        clock: u32,
        rules: &Rules,
    ) -> Vec<Login<FamilyObservation<F>>> {
        let idle_epochs = get_idle_epochs(rules);
        let is_idle = |it: &Connection<F>| clock - it.time > idle_epochs;
        for table in [&mut self.entries, &mut self.cache] {
            table.retain(|_, it| clock - it.time < rules.window_epochs.max(2 * idle_epochs));
            table.shrink_to(4 * table.len());
        }
        let new = self.entries.iter().filter(|(_, it)| it.is_open() && clock - it.start_time == 1);
        let servers: HashSet<_> = new.map(|(&(server, _), _)| server).collect();
        let mut idle = Vec::from_iter(self.entries.iter_mut().filter(|((server, _), it)| {
            it.is_open() && is_idle(it) && it.is_short() && servers.contains(server)
        }));
        idle.sort_unstable_by_key(|&(key, _)| key);
        let mut logins = Vec::from_iter(
            idle.chunk_by_mut(|(a, _), (b, _)| a.0 == b.0)
                .filter(|connections| connections.len() >= MIN_IDLE_COUNT)
                .flatten()
                .filter_map(|(_, it)| {
                    self.has_withheld_login |=
                        it.has_gap && !mem::replace(&mut it.is_withheld_idle, true);
                    it.take_short_login()
                }),
        );
        let all = self.entries.iter_mut().chain(&mut self.cache);
        let mut reordered =
            Vec::from_iter(all.filter(|(_, it)| it.is_reordered && !it.is_counted && is_idle(it)));
        reordered.sort_unstable_by_key(|&(key, _)| key);
        logins.extend(reordered.into_iter().filter_map(|(_, it)| it.take_short_login()));
        logins
    }

    pub fn retain_hosts(&mut self, is_retained: impl Fn(u64) -> bool) {
        for table in [&mut self.entries, &mut self.cache] {
            table.retain(|&((host, ..), _), _| is_retained(host.into()));
        }
    }

    /// Excludes the cache.
    pub fn count_bytes(&self) -> usize {
        self.entries.len() * size_of::<(Key<F>, Connection<F>)>()
    }
}

fn get_idle_epochs(rules: &Rules) -> u32 {
    IDLE_TIMEOUT_SECONDS.div_ceil(rules.epoch_seconds)
}
