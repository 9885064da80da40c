//! Scans and brute force on used addresses.
//!
//! The rule reads only what a host itself sent. It never asks whether a target answered or has other
//! clients, so it cannot tell a prober which addresses are live. It applies to single hosts, because
//! the many clients of one prefix have many targets together.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use sodalis_flow::protocol::{ICMP, TCP};
use sodalis_sketch::Vector;

use crate::address::AddressFamily;
use crate::classify::{is_peer_to_peer_port, is_service_port};
use crate::counter::Unaligned;
use crate::destinations::DestinationSet;
use crate::noise::SOURCES_PER_ZONE;
use crate::output::Output;
use crate::row::{COUNT_SCALE, Row};
use crate::secret::NoiseKey;
use crate::settings::{Rules, Structure};
use crate::table::Table;
use crate::voter::Voter;

/// The distinct targets or connections from which a host is reported, unless a setting is higher.
pub const MIN_USED_SPACE_TARGETS: u32 = 16;
/// The factor on that count where no record shows whether an attempt succeeded.
const AMBIGUOUS_FACTOR: usize = 3;
/// The factor on that count for the attempts that are kept of a host.
const CAPACITY_FACTOR: usize = AMBIGUOUS_FACTOR + 1;
/// A target with more records than this is being used or monitored, not scanned.
const MAX_RECORDS_PER_TARGET: u8 = 3;
/// An ordinary client has at least one established record for this many SYNs.
const MAX_SYNS_PER_ESTABLISHED_RECORD: u32 = 2;
/// The lifetime of a host's only SYN, if that went to port 443. Most sampled SYNs are such.
const SINGLE_HTTPS_LIFETIME_SECONDS: u32 = 30;
/// Established hosts are matched in batches of this size, so that they may precede their SYNs.
const ESTABLISHED_BATCH_LENGTH: usize = 1 << 18;

/// The records of one host to one target, or of one connection to a login service.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(bound = "")]
struct Attempt<F: AddressFamily> {
    /// Its counts are those of the latest record's epoch.
    row: Row<F>,
    /// The value of [`UsedSpace::clock`] at the latest record.
    time: u32,
    /// The source port of a login.
    login_port: Option<u16>,
    record_count: u8,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct Candidate<F: AddressFamily> {
    attempts: Vec<Attempt<F>>,
    /// These two counts are halved twice in a window.
    syn_count: u32,
    established_count: u32,
    /// The value of [`UsedSpace::clock`] at which the host is forgotten.
    expiry: u32,
    is_queued: bool,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct UsedSpace<F: AddressFamily> {
    candidates: HashMap<u64, Candidate<F>>,
    /// The epochs that have passed.
    clock: u32,
    attempt_count: usize,
    /// The records that arrived while the table was full.
    #[serde(skip)]
    pub overflow_count: usize,
    /// The hosts that have enough attempts for a vote, and a record in the open epoch.
    #[serde(skip)]
    queued_hosts: Vec<u64>,
    #[serde(skip)]
    established_hosts: Vec<Unaligned<F::Host>>,
    /// The candidates with several SYNs. It spares most established hosts a cache miss.
    #[serde(skip)]
    filter: HostFilter,
}

/// A superset of some hosts, with one bit for each hash value.
struct HostFilter(Vec<u64>);

impl Default for HostFilter {
    fn default() -> Self {
        Self(vec![0; (1 << Self::HASH_BITS) / 64])
    }
}

impl HostFilter {
    const HASH_BITS: u32 = 20;

    fn find_bit(host: u64) -> (usize, u64) {
        let hash = host.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - Self::HASH_BITS);
        (hash as usize / 64, 1 << (hash % 64))
    }

    fn insert_host(&mut self, host: u64) {
        let (index, bit) = Self::find_bit(host);
        self.0[index] |= bit;
    }

    fn may_contain_host(&self, host: u64) -> bool {
        let (index, bit) = Self::find_bit(host);
        self.0[index] & bit != 0
    }
}

fn get_min_attempt_count(rules: &Rules) -> usize {
    MIN_USED_SPACE_TARGETS.max(rules.scan_min_probes).max(rules.scan_min_destinations) as usize
}

/// Returns whether `row` may be part of one of the `spoofed` floods.
#[inline]
pub fn is_spoofed_row<F: AddressFamily>(row: &Row<F>, spoofed: &DestinationSet) -> bool {
    let vector = match row.get_protocol() {
        TCP => Vector::Syn,
        ICMP => Vector::Icmp,
        _ => Vector::Udp,
    };
    spoofed.contains_row(vector, row)
}

impl<F: AddressFamily> UsedSpace<F> {
    /// Adds the `row` of a probe, or of a login from source port `login_port`.
    pub fn add_attempt(&mut self, row: Row<F>, login_port: Option<u16>, rules: &Rules) {
        let (byte_count, budget) =
            (self.estimate_byte_count(), rules.get_budget_bytes(Structure::UsedSpace));
        // HTTPS clients must leave room for the hosts that try other ports.
        let (is_full, admits_host) =
            (byte_count >= budget, byte_count < if row.port == 443 { budget / 2 } else { budget });
        self.overflow_count += usize::from(is_full);
        let is_syn = login_port.is_none() && row.get_protocol() == TCP;
        // A spoofed flood fills the table in its first epoch, and then costs no cache miss.
        if is_syn && !admits_host && !self.filter.may_contain_host(row.get_host()) {
            return;
        }
        let candidate = match admits_host {
            false => self.candidates.get_mut(&row.get_host()),
            true => Some(self.candidates.entry(row.get_host()).or_default()),
        };
        let Some(candidate) = candidate else { return };
        let is_single =
            is_syn && row.port == 443 && candidate.syn_count == 0 && candidate.attempts.is_empty();
        let lifetime = match is_single {
            true => SINGLE_HTTPS_LIFETIME_SECONDS.div_ceil(rules.epoch_seconds),
            false => rules.window_epochs,
        };
        candidate.expiry = self.clock.saturating_add(lifetime);
        candidate.syn_count = candidate.syn_count.saturating_add(is_syn.into());
        if candidate.syn_count > 1 {
            self.filter.insert_host(row.get_host());
        }
        if is_syn && candidate.is_client() {
            return;
        }
        let min_count = get_min_attempt_count(rules);
        let attempt = Attempt { row, time: self.clock, login_port, record_count: 1 };
        let old_count = candidate.attempts.len();
        candidate
            .add_attempt(attempt, if is_full { old_count } else { CAPACITY_FACTOR * min_count });
        self.attempt_count += candidate.attempts.len() - old_count;
        if candidate.attempts.len() >= min_count && !candidate.is_queued {
            candidate.is_queued = true;
            self.queued_hosts.push(row.get_host());
        }
    }

    pub fn add_established_hosts(&mut self, hosts: &[Unaligned<F::Host>]) {
        self.established_hosts.extend_from_slice(hosts);
        if self.established_hosts.len() >= ESTABLISHED_BATCH_LENGTH {
            self.match_established_hosts();
        }
    }

    fn match_established_hosts(&mut self) {
        for Unaligned(host) in self.established_hosts.drain(..) {
            if self.filter.may_contain_host(host.into())
                && let Some(candidate) = self.candidates.get_mut(&host.into())
            {
                candidate.established_count = candidate.established_count.saturating_add(1);
            }
        }
    }

    fn estimate_byte_count(&self) -> usize {
        // The table and the vectors may be half empty.
        let byte_count = self.candidates.len() * size_of::<(u64, Candidate<F>)>()
            + self.attempt_count * size_of::<Attempt<F>>();
        byte_count + byte_count / 2
    }

    /// Adds the votes of the open epoch, which follows `skipped_epoch_count` epochs that were not
    /// closed. Records to the `spoofed` destinations do not count.
    pub fn close_epoch(
        &mut self,
        skipped_epoch_count: u32,
        spoofed: &DestinationSet,
        key: &NoiseKey,
        rules: &Rules,
        output: &mut Output,
    ) {
        self.match_established_hosts();
        if skipped_epoch_count > 0 {
            self.skip_epochs(skipped_epoch_count.min(rules.window_epochs));
        }
        self.queued_hosts.sort_unstable();
        let mut rows = Vec::new();
        for host in std::mem::take(&mut self.queued_hosts) {
            let is_noise = self.is_in_spoofed_range(host, key);
            let Some(candidate) = self.candidates.get_mut(&host) else { continue };
            candidate.is_queued = false;
            candidate.attempts.retain(|attempt| {
                self.clock - attempt.time < rules.window_epochs
                    && !is_spoofed_row(&attempt.row, spoofed)
            });
            if !is_noise && candidate.is_hostile(rules) {
                let attempts =
                    candidate.attempts.iter().filter(|attempt| attempt.time == self.clock);
                rows.extend(attempts.map(|attempt| attempt.row));
            }
        }
        let mut voter = Voter::new(None, COUNT_SCALE, 0);
        Table::from_sorted_rows(rows)
            .visit_blocks(|rows, tallies| voter.add_block(tallies, rows, output, |_| true));
        output.add_votes(&voter.finish_votes());
        self.clock += 1;
    }

    /// Moves the clock, and with it the records of the open epoch, `epoch_count` epochs on.
    fn skip_epochs(&mut self, epoch_count: u32) {
        for candidate in self.candidates.values_mut() {
            let attempts =
                candidate.attempts.iter_mut().filter(|attempt| attempt.time == self.clock);
            let moved_count =
                attempts.map(|attempt| attempt.time += epoch_count).fold(0, |count, ()| count + 1);
            candidate.expiry += if moved_count > 0 { epoch_count } else { 0 };
        }
        self.clock += epoch_count;
    }

    /// Returns whether most hosts around `host` have probed too, as in a randomly spoofed range.
    /// The sample is secret and new in each epoch, so that a prober cannot test for a chosen host.
    fn is_in_spoofed_range(&self, host: u64, key: &NoiseKey) -> bool {
        let zone_host_count = (SOURCES_PER_ZONE as u64) << (2 * F::LEVEL_BITS);
        let neighbours =
            key.draw_host_words(self.clock, host).map(|word| host ^ (word % zone_host_count));
        neighbours
            .iter()
            .filter(|neighbour| !self.candidates.contains_key(neighbour))
            .nth(1)
            .is_none()
    }

    /// Forgets the expired hosts, and the records to the `spoofed` destinations of the closed epoch.
    /// At the memory limit, also forgets the hosts with the fewest attempts.
    pub fn expire_hosts(&mut self, spoofed: &DestinationSet, rules: &Rules) {
        let has_spoofed_flood = [Vector::Syn, Vector::Icmp, Vector::Udp]
            .map(|vector| spoofed.has_vector(vector))
            .contains(&true);
        let is_halving = self.clock.is_multiple_of(rules.window_epochs.div_ceil(2));
        let mut attempt_count = 0;
        self.filter.0.fill(0);
        self.candidates.retain(|&host, candidate| {
            if candidate.expiry <= self.clock {
                return false;
            }
            if candidate.syn_count > 1 {
                self.filter.insert_host(host);
            }
            let is_client = candidate.is_client();
            if is_client || has_spoofed_flood {
                candidate.attempts.retain(|attempt| {
                    !(is_client && attempt.is_syn() || is_spoofed_row(&attempt.row, spoofed))
                });
                candidate.attempts.shrink_to_fit();
            }
            if is_halving {
                candidate.syn_count = candidate.syn_count.div_ceil(2);
                candidate.established_count = candidate.established_count.div_ceil(2);
            }
            attempt_count += candidate.attempts.len();
            !candidate.attempts.is_empty() || (is_client && candidate.syn_count > 1)
        });
        self.attempt_count = attempt_count;
        let mut min_count = 2;
        while self.estimate_byte_count() >= rules.get_budget_bytes(Structure::UsedSpace) {
            self.candidates.retain(|_, candidate| candidate.attempts.len() >= min_count);
            self.attempt_count =
                self.candidates.values().map(|candidate| candidate.attempts.len()).sum();
            min_count *= 2;
        }
    }

    /// Returns a copy of the hosts with several attempts, without the open epoch's queue.
    pub fn save_hosts(&self) -> Self {
        let candidates =
            self.candidates.iter().filter(|(_, candidate)| candidate.attempts.len() > 1);
        let candidates: HashMap<_, _> = candidates
            .map(|(&host, candidate)| (host, Candidate { is_queued: false, ..candidate.clone() }))
            .collect();
        let attempt_count = candidates.values().map(|candidate| candidate.attempts.len()).sum();
        // The attempts of the open epoch become those of a closed one.
        Self { candidates, clock: self.clock + 1, attempt_count, ..Self::default() }
    }
}

impl<F: AddressFamily> Attempt<F> {
    fn is_syn(&self) -> bool {
        self.login_port.is_none() && self.row.get_protocol() == TCP
    }

    fn get_key(&self) -> (F::Address, u16, u8, Option<u16>) {
        (self.row.destination, self.row.port, self.row.get_protocol_code(), self.login_port)
    }
}

impl<F: AddressFamily> Candidate<F> {
    fn is_client(&self) -> bool {
        self.established_count > 0
            && self.syn_count / MAX_SYNS_PER_ESTABLISHED_RECORD <= self.established_count
    }

    /// With `capacity` attempts, a new one replaces the oldest.
    fn add_attempt(&mut self, mut attempt: Attempt<F>, capacity: usize) {
        let index = self.attempts.iter().position(|other| other.get_key() == attempt.get_key());
        let replaced = match index {
            Some(index) => {
                attempt.record_count = self.attempts[index].record_count.saturating_add(1);
                self.attempts.remove(index)
            }
            None if self.attempts.len() < capacity.max(1) => {
                self.attempts.reserve_exact(usize::from(self.attempts.is_empty()));
                return self.attempts.push(attempt);
            }
            None => self.attempts.remove(0),
        };
        if replaced.time == attempt.time {
            attempt.row.add_counts(&replaced.row);
        }
        self.attempts.push(attempt);
    }

    fn is_hostile(&self, rules: &Rules) -> bool {
        let min_count = get_min_attempt_count(rules);
        let fresh =
            self.attempts.iter().filter(|attempt| attempt.record_count <= MAX_RECORDS_PER_TARGET);
        let syns = fresh
            .clone()
            .filter(|attempt| attempt.is_syn() && !is_peer_to_peer_port(attempt.row.port));
        let get_address = |attempt: &Attempt<F>| attempt.row.destination;
        if !self.is_client()
            && (syns.clone().filter(|syn| is_service_port(TCP, syn.row.port)).count() >= min_count
                || count_values(syns.clone().map(|syn| syn.row.port)).most_frequent >= min_count
                || count_values(syns.map(get_address)).most_frequent >= min_count)
        {
            return true;
        }
        let logins = fresh.clone().filter(|attempt| attempt.login_port.is_some());
        let has_many_servers = || {
            count_values(logins.clone().map(get_address)).distinct
                >= rules.scan_min_destinations as usize
        };
        (logins.clone().count() >= min_count && has_many_servers())
            || fresh.filter(|attempt| !attempt.is_syn()).count() >= AMBIGUOUS_FACTOR * min_count
    }
}

struct ValueCounts {
    distinct: usize,
    /// The occurrences of the most frequent value.
    most_frequent: usize,
}

fn count_values<T: Ord>(values: impl Iterator<Item = T>) -> ValueCounts {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let lengths = values.chunk_by(T::eq).map(<[T]>::len);
    ValueCounts { distinct: lengths.clone().count(), most_frequent: lengths.max().unwrap_or(0) }
}
