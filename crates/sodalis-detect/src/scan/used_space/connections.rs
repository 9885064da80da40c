//! Joining the records into which timeouts or a change of DSCP cut a connection to a login service.
//!
//! The first record of a long session looks like a short connection, and its last like a sample of one. A
//! verdict depends only on the connection's own records and on the member's public faults, so it shows its sender
//! nothing about other losses.

use std::mem;

use foldhash::{HashMap, HashSet};

use super::metered_connection::MeteredConnection;
use crate::address::AddressFamily;
use crate::count::classify::LOGIN_PACKETS;
use crate::count::connection_records::{Endpoints, FamilyEndpoints, FamilyLogin};
use crate::settings::Rules;

/// A record without SYN that has more packets is no sample of a short connection.
const MAX_SAMPLE_PACKETS: u32 = 2;
/// A connection without records for this long is idle. It exceeds an active timeout of 60 s.
const IDLE_TIMEOUT_SECONDS: u32 = 90;
/// The time from one export of a flow to the next, beyond the latter's duration: a pause before its first packet
/// and one after its last, each within the usual inactive timeout of 15 s.
const MAX_EXPORT_SLACK_SECONDS: u32 = 30;
/// Fewer idle connections of a host to one server are taken to be sessions that will resume.
const MIN_IDLE_COUNT: usize = 3;
/// The records of further exporters of one connection are ignored.
const MAX_EXPORTER_COUNT: usize = 4;
/// From this many evictions in one epoch on, single packets go to [`Connections::single_packets`].
const MAX_EVICTION_COUNT: u32 = 4;
/// That table then fits into a processor's cache.
const MAX_SINGLE_PACKET_COUNT: usize = 3500;

struct Connection<F: AddressFamily> {
    /// One of its records, with SYN if any has it.
    login: FamilyLogin<F>,
    /// The sum of the exporter that has counted the most packets, by which the connection is judged.
    largest: MeteredConnection,
    /// The sums of the other exporters, which have metered the same packets.
    others: Box<[MeteredConnection]>,
    /// The values of the clock when it became open, and at its latest record.
    start_time: u32,
    time: u32,
    is_counted: bool,
    /// Whether one of its records has missed the close of its epoch. It then never counts.
    has_late_record: bool,
    /// Whether a restart may have removed its earlier records. It then never counts.
    may_predate_restart: bool,
}

/// A [`FamilyLogin`], and how it has arrived.
pub struct Arrival<F: AddressFamily> {
    pub login: FamilyLogin<F>,
    /// The value of the clock.
    pub time: u32,
    /// Whether its epoch has closed.
    pub is_late: bool,
}

/// The effect of a record on its host's attempts.
pub enum AttemptChange<F: AddressFamily> {
    /// A short connection, or a record that may be a sample of one.
    Add(FamilyLogin<F>),
    /// A connection that was added, and is no longer short.
    Remove(FamilyLogin<F>),
}

impl<F: AddressFamily> Connection<F> {
    fn from_record(login: FamilyLogin<F>, time: u32) -> Self {
        Self {
            login,
            largest: MeteredConnection::from_record(login),
            others: Box::default(),
            start_time: time,
            time,
            is_counted: false,
            has_late_record: false,
            may_predate_restart: false,
        }
    }

    fn add_record(&mut self, Self { login, largest: record, time, .. }: Self) {
        if !self.largest.is_open() {
            self.start_time = time;
        }
        self.time = time;
        if login.has_start() {
            self.login = login;
        }
        let known = (self.others.iter_mut().chain([&mut self.largest]))
            .find(|sum| sum.exporter == record.exporter);
        if let Some(sum) = known {
            sum.add_record(record);
        } else if self.others.len() + 1 < MAX_EXPORTER_COUNT {
            self.others = [&self.others[..], &[record]].concat().into();
        }
        let get_rank = |sum: &MeteredConnection| (sum.packet_count, sum.is_complete());
        for other in &mut self.others {
            if get_rank(other) > get_rank(&self.largest) {
                mem::swap(other, &mut self.largest);
            }
        }
    }

    /// Returns whether `record` is of another connection with the same ports. SYN alone does not show
    /// that, because an exporter may repeat a flow's earlier flags in each of its records.
    fn is_replaced_by(&self, Self { largest: record, time, .. }: &Self) -> bool {
        let mut sums = self.others.iter().chain([&self.largest]);
        sums.find(|sum| sum.exporter == record.exporter).is_some_and(|sum| {
            let is_whole_and_small =
                sum.has_whole_record && u64::from(sum.packet_count) < *LOGIN_PACKETS.start();
            sum.is_complete()
                && record.has_start
                && (self.time < *time
                    || record.has_whole_record && (self.is_counted || is_whole_and_small))
        })
    }

    /// Returns whether it can count without a further record, or a later record could be mistaken for
    /// a sample.
    fn needs_entry(&self) -> bool {
        self.login.may_be_sampled() && !self.largest.has_whole_record
            || self.largest.is_open()
                && u64::from(self.largest.packet_count) <= *LOGIN_PACKETS.end()
    }

    fn can_count(&self) -> bool {
        self.largest.is_short() && !self.has_late_record && !self.may_predate_restart
    }

    /// Returns the connection as one record, if it is short and has not counted.
    fn take_short_login(&mut self) -> Option<FamilyLogin<F>> {
        self.login.sampled_packets = self.largest.packet_count;
        (self.can_count() && !mem::replace(&mut self.is_counted, true)).then_some(self.login)
    }

    fn take_change(&mut self) -> Option<AttemptChange<F>> {
        if !self.can_count() {
            mem::take(&mut self.is_counted).then_some(AttemptChange::Remove(self.login))
        } else if self.largest.is_complete() && !self.largest.has_gap() {
            self.take_short_login().map(AttemptChange::Add)
        } else {
            None
        }
    }
}

#[derive(Default)]
pub struct Connections<F: AddressFamily> {
    /// The connections that meet [`Connection::needs_entry`]. They share the limit of the hosts.
    entries: HashMap<FamilyEndpoints<F>, Connection<F>>,
    /// The others: those without a start or an ACK, and the long and the ended ones. Each SYN of a
    /// scan makes one, so they have a limit of their own, and displace no host.
    cache: HashMap<FamilyEndpoints<F>, Connection<F>>,
    /// The latest connections of one packet, while a flood of those would evict them from `cache` at once.
    single_packets: HashMap<FamilyEndpoints<F>, Connection<F>>,
    /// The evictions from `cache` at `eviction_time`.
    eviction_count: u32,
    /// The value of the clock at a restart, which has removed the earlier records of all connections.
    pub restart_time: Option<u32>,
    /// Whether an epoch has been closed since the restart.
    has_closed_epoch: bool,
    /// The value of the clock in the latest epoch in which a public fault has removed records.
    pub fault_time: Option<u32>,
    /// The value of the clock when a connection that was not idle last had no room.
    eviction_time: Option<u32>,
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
        let (key, record) = (login.endpoints, Connection::from_record(login, time));
        let entry = remove_connection(&mut self.entries, &key);
        let admits_entry = !is_full || entry.is_some();
        let known = (entry.or_else(|| remove_connection(&mut self.cache, &key)))
            .or_else(|| remove_connection(&mut self.single_packets, &key));
        let mut connection = match known.filter(|it| !it.is_replaced_by(&record)) {
            Some(mut connection) => {
                connection.add_record(record);
                connection
            }
            None if self.may_predate_restart(login, time, rules) => {
                Connection { may_predate_restart: true, ..record }
            }
            None if login.has_start() || !login.may_be_sampled() => record,
            None if login.sampled_packets <= MAX_SAMPLE_PACKETS && !login.has_large_packets() => {
                // Without a stated interval, it may be the rest of a connection from before a restart.
                let may_be_rest =
                    login.sampling_interval == 1 && is_recent(self.restart_time, time, rules);
                return (!may_be_rest).then_some(AttemptChange::Add(login));
            }
            None if login.sampling_interval > 1 => return None,
            None => record,
        };
        connection.has_late_record |= is_late;
        let change = connection.take_change();
        let is_flooded =
            self.eviction_time == Some(time) && self.eviction_count >= MAX_EVICTION_COUNT;
        if !connection.needs_entry() && is_flooded && connection.largest.packet_count == 1 {
            if self.single_packets.len() >= MAX_SINGLE_PACKET_COUNT {
                self.single_packets.clear();
            }
            self.single_packets.insert(key, connection);
        } else if !connection.needs_entry() {
            self.limit_cache(byte_limit, time, rules);
            self.cache.insert(key, connection);
        } else if admits_entry {
            self.entries.insert(key, connection);
        }
        change
    }

    /// Returns whether `login`, which has arrived at `time`, may continue a flow that was exported before the
    /// restart. If the exporter repeats a flow's earlier flags, such a record has SYN and ACK.
    fn may_predate_restart(&self, login: FamilyLogin<F>, time: u32, rules: &Rules) -> bool {
        let max_seconds = login.duration_millis.div_ceil(1000) + MAX_EXPORT_SLACK_SECONDS;
        let is_within_interval =
            |restart_time| time - restart_time <= max_seconds.div_ceil(rules.epoch_seconds);
        login.has_start() && login.has_ack() && self.restart_time.is_some_and(is_within_interval)
    }

    /// Returns whether a record at `time` could belong to a connection that was evicted from the cache.
    pub fn lacks_evicted_connections(&self, time: u32, rules: &Rules) -> bool {
        is_recent(self.eviction_time, time, rules)
    }

    pub fn clear_tables(&mut self) {
        (self.entries, self.cache, self.single_packets) = Default::default();
    }

    /// At `byte_limit`, evicts the idle connections, and then the smallest until at most half remain.
    /// Without the records of a large one, its other records could add up to a short connection.
    fn limit_cache(&mut self, byte_limit: usize, time: u32, rules: &Rules) {
        let max_count = byte_limit / size_of::<(FamilyEndpoints<F>, Connection<F>)>();
        if self.cache.len() < max_count {
            return;
        }
        self.cache.retain(|_, it| is_recent(Some(it.time), time, rules));
        let mut min_packet_count = 1_u64;
        while self.cache.len() > max_count / 2 {
            min_packet_count *= 2;
            self.cache.retain(|_, it| u64::from(it.largest.packet_count) >= min_packet_count);
            let is_same_epoch = self.eviction_time.replace(time) == Some(time);
            self.eviction_count = if is_same_epoch { self.eviction_count + 1 } else { 1 };
        }
    }

    /// Returns the short connections that count because they are idle: the complete ones whose gap no record
    /// has filled, and those to each server to which their host has [`MIN_IDLE_COUNT`] open ones, and left
    /// another one open in the epoch before `clock`. It omits those whose missing records a fault may have removed.
    pub fn expire_connections(&mut self, clock: u32, rules: &Rules) -> Vec<FamilyLogin<F>> {
        // The first close has moved the clock past the epochs in which the process was down.
        if !mem::replace(&mut self.has_closed_epoch, true) {
            self.restart_time = self.restart_time.map(|_| clock - 1);
        }
        let fault_time = self.fault_time;
        let follows_faults = |it: &Connection<F>| fault_time < Some(it.start_time);
        let is_idle = |it: &Connection<F>| !is_recent(Some(it.time), clock, rules);
        for table in [&mut self.entries, &mut self.cache, &mut self.single_packets] {
            table.retain(|_, it| {
                clock - it.time < rules.window_epochs.max(2 * get_idle_epochs(rules))
            });
            table.shrink_to(4 * table.len());
        }
        let get_server = |key: &FamilyEndpoints<F>| Endpoints { source_port: 0, ..*key };
        let new = self
            .entries
            .iter()
            .filter(|(_, it)| it.largest.is_open() && clock - it.start_time == 1);
        let servers: HashSet<_> = new.map(|(key, _)| get_server(key)).collect();
        let mut open = Vec::from_iter(self.entries.iter_mut().filter(|(key, it)| {
            it.largest.is_open()
                && is_idle(it)
                && follows_faults(it)
                && it.largest.is_short()
                && servers.contains(&get_server(key))
        }));
        open.sort_unstable_by_key(|&(key, _)| key);
        let mut logins = Vec::from_iter(
            open.chunk_by_mut(|(a, _), (b, _)| get_server(a) == get_server(b))
                .filter(|connections| connections.len() >= MIN_IDLE_COUNT)
                .flatten()
                .filter_map(|(_, it)| it.take_short_login()),
        );
        let all = self.entries.values_mut().chain(self.cache.values_mut());
        let complete =
            all.filter(|it| is_idle(it) && it.largest.is_complete() && follows_faults(it));
        logins.extend(complete.filter_map(Connection::take_short_login));
        logins.sort_unstable_by_key(|login| login.endpoints);
        logins
    }

    pub fn retain_hosts(&mut self, is_retained: impl Fn(u64) -> bool) {
        for table in [&mut self.entries, &mut self.cache, &mut self.single_packets] {
            table.retain(|key, _| is_retained({ key.host }.into()));
        }
    }

    /// Excludes the cache.
    pub fn count_bytes(&self) -> usize {
        self.entries.len() * size_of::<(FamilyEndpoints<F>, Connection<F>)>()
    }
}

/// Unlike [`HashMap::remove`], it hashes no key for an empty `table`.
#[inline]
fn remove_connection<F: AddressFamily>(
    table: &mut HashMap<FamilyEndpoints<F>, Connection<F>>,
    key: &FamilyEndpoints<F>,
) -> Option<Connection<F>> {
    if table.is_empty() { None } else { table.remove(key) }
}

fn get_idle_epochs(rules: &Rules) -> u32 {
    IDLE_TIMEOUT_SECONDS.div_ceil(rules.epoch_seconds)
}

/// Returns whether `event_time` is at most the idle timeout before `time`.
fn is_recent(event_time: Option<u32>, time: u32, rules: &Rules) -> bool {
    event_time.is_some_and(|event_time| time - event_time <= get_idle_epochs(rules))
}
