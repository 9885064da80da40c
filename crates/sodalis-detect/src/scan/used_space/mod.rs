//! Scans and brute force on used addresses.
//!
//! The rule reads only what a host itself sent. It never asks whether a target answered or has other
//! clients, so it cannot tell a prober which addresses are live. It applies to single hosts, because
//! the many clients of one prefix have many targets together.

mod attempt;
mod candidate;
mod changes;
mod connections;
mod early_hosts;
mod isolated_syns;
mod metered_connection;
mod short_connection_score;
mod spoofed_range;
mod sweeps;
mod target_sample;
mod version2;

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::mem;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use serde::{Deserialize, Serialize};
use sodalis_flow::protocol::{ICMP, TCP, UDP};
use sodalis_sketch::Vector;

use crate::address::AddressFamily;
use crate::count::classify::{is_login_port, is_used_space_peer_port};
use crate::count::connection_records::{FamilyEndpoints, FamilyLogin, Login};
use crate::count::counter::Unaligned;
use crate::flood::alerts::SpoofedFloods;
use crate::report::output::Output;
use crate::scan::host_filter::HostFilter;
use crate::scan::noise::{Depth, get_zone};
use crate::scan::row::{COUNT_SCALE, Row};
use crate::scan::unused_space::table::{Detail, Table};
use crate::scan::voter::Voter;
use crate::secret::{NoiseKey, SecretLimit};
use crate::settings::{Rules, Structure};
use attempt::{Attempt, AttemptKind, TrailingWindow};
use candidate::{AMBIGUOUS_FACTOR, CAPACITY_FACTOR, Candidate, get_min_attempt_count};
pub use changes::UsedSpaceChanges;
use connections::{Arrival, AttemptChange, Connections};
use early_hosts::EarlyHosts;
use isolated_syns::{IsolatedSyns, is_web_port};
use spoofed_range::{RangeFloors, compute_attempt_floor, has_even_scans};
use sweeps::{SweepLimit, Sweeps};
use target_sample::TargetSample;
pub use version2::UsedSpaceV2;

/// The distinct targets or connections from which a host is reported, unless a setting is higher.
pub const MIN_USED_SPACE_TARGETS: u32 = 16;
/// The lifetime of a client without attempts.
const CLIENT_LIFETIME_SECONDS: u32 = 30;
/// The limit on [`get_https_lifetime`] in a long window.
const MAX_HTTPS_LIFETIME_SECONDS: u32 = 120;
/// The part of the budget that `evicted_rows` may take in addition.
const EVICTED_ROW_DIVISOR: usize = 4;
/// The part of the budget that the cache of `connections` may take in addition.
const CACHE_DIVISOR: usize = 8;
/// The factor on the budget for `early_hosts`. By default it holds 67M IPv4 records, which is above a
/// member's capacity. A sample would make a vote depend on the order of the records.
const EARLY_HOST_FACTOR: usize = 2;

/// The only attempt of a host, in a quarter of the memory of a [`Candidate`].
#[derive(Clone, Copy)]
#[repr(C, packed(2))]
struct FirstSyn<F: AddressFamily> {
    destination: F::Address,
    estimated_packets: u32,
    time: u32,
    port: u16,
    /// Whether the host has had an established record in that epoch or since.
    is_client: bool,
}

impl<F: AddressFamily> FirstSyn<F> {
    fn to_attempt(self, host: F::Host) -> Attempt<F> {
        let row = Row::from_syn(host, self.destination, self.port, self.estimated_packets);
        Attempt::new(row, None, self.time)
    }
}

/// Returns the epochs after which a host's only SYN moves to the [`IsolatedSyns`], if it went to a web
/// port. A host with enough targets in the window has two of them within this time.
fn get_https_lifetime(rules: &Rules) -> u32 {
    let max_gap = (rules.window_epochs - 1) / (MIN_USED_SPACE_TARGETS - 1);
    let [min_lifetime, max_lifetime] = [CLIENT_LIFETIME_SECONDS, MAX_HTTPS_LIFETIME_SECONDS]
        .map(|seconds| seconds.div_ceil(rules.epoch_seconds));
    (max_gap + 1).clamp(min_lifetime, max_lifetime)
}

/// Returns the part of `window` for which [`IsolatedSyns`] are kept. Their memory is proportional to its
/// ratio to [`get_https_lifetime`], so it is all of a window of up to 1,800 s.
fn limit_isolated_window(window: TrailingWindow, rules: &Rules) -> TrailingWindow {
    let max_count = (MIN_USED_SPACE_TARGETS - 1) * get_https_lifetime(rules);
    TrailingWindow { epoch_count: window.epoch_count.min(max_count), ..window }
}

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct UsedSpace<F: AddressFamily> {
    candidates: HashMap<u64, Candidate<F>>,
    /// The epochs that have passed.
    clock: u32,
    attempt_count: usize,
    /// For each host and kind of which an unexpired attempt was evicted.
    samples: HashMap<(u64, AttemptKind), TargetSample>,
    /// The secret seed of the hashes in `samples`.
    #[serde(skip)]
    sample_seed: u64,
    /// The rows of the open epoch's evicted attempts, which count in the attributes of a vote.
    #[serde(skip)]
    evicted_rows: Table<F>,
    /// Whether folding `evicted_rows` has lost ports or attributes.
    #[serde(skip)]
    has_lost_detail: bool,
    /// The records that arrived while the table was full, and the hosts that it evicted.
    #[serde(skip)]
    pub overflow_count: usize,
    /// The bare segments and HTTPS clients of the open epoch that had no room. Ordinary traffic reaches their
    /// limits, so a mark would show its level.
    #[serde(skip)]
    unmarked_count: usize,
    /// The latest `clock` at which the full table lost an attempt.
    #[serde(skip)]
    overflow_time: Option<u32>,
    /// The hosts that have enough attempts for a vote, and a record in the open epoch.
    #[serde(skip)]
    queued_hosts: Vec<u64>,
    #[serde(skip)]
    first_syns: HashMap<F::Host, FirstSyn<F>>,
    #[serde(skip)]
    isolated_syns: IsolatedSyns<F>,
    #[serde(skip)]
    connections: Connections<F>,
    #[serde(skip)]
    sweeps: Sweeps<F>,
    /// The sources of the epoch's established records that preceded their host's second SYN.
    #[serde(skip)]
    early_hosts: EarlyHosts<F>,
    /// The hosts that got their second SYN in the epoch, and are not credited with `early_hosts` yet.
    #[serde(skip)]
    uncredited_hosts: Vec<u64>,
    /// The candidates. It spares most other hosts a cache miss.
    #[serde(skip)]
    filter: HostFilter,
    /// The byte counts from which no HTTPS client, and no host or attempt at all, is admitted.
    #[serde(skip)]
    limits: [usize; 2],
    /// The byte limit of the cache of `connections`.
    #[serde(skip)]
    cache_limit: usize,
    #[serde(skip)]
    sweep_limit: Option<SweepLimit>,
    /// Whether [`Self::expire_hosts`] has yet to run for the last close.
    #[serde(skip)]
    is_expiry_due: bool,
}

/// Returns whether `row` may be part of one of the `spoofed` floods.
#[inline]
pub fn is_spoofed_row<F: AddressFamily>(row: &Row<F>, spoofed: &SpoofedFloods) -> bool {
    let vectors: &[_] = match row.get_protocol() {
        TCP => &[Vector::Syn, Vector::Tcp],
        ICMP => &[Vector::Icmp],
        UDP => &[Vector::Udp],
        _ => &[Vector::OtherProtocol],
    };
    vectors.iter().any(|&vector| spoofed.contains_flood(row.get_destination_prefix(), vector))
}

impl<F: AddressFamily> UsedSpace<F> {
    /// Sets the limits. HTTPS clients must leave room for the hosts that try other ports. The
    /// difference is constant, so that measuring both limits shows no more than one.
    pub fn draw_limit(&mut self, key: &NoiseKey, rules: &Rules) {
        let budget = rules.get_budget_bytes(Structure::UsedSpace);
        let draw_bytes = |limit| key.draw_varying_limit(limit, self.clock, budget * 3 / 8..budget);
        let limit = draw_bytes(SecretLimit::UsedSpaceBytes);
        self.limits = [limit - budget / 8, limit];
        // A prober can measure this limit, so it must be independent of `limit`.
        self.cache_limit = draw_bytes(SecretLimit::ConnectionCacheBytes) / CACHE_DIVISOR;
        let sweep_range = budget * 3 / 8 / CACHE_DIVISOR..budget / CACHE_DIVISOR;
        self.sweep_limit = Some(SweepLimit::new(key, sweep_range, self.clock));
        self.sample_seed = key.draw_host_words(u32::MAX, 0)[0];
    }

    /// Speeds up a later record of `host`.
    #[inline(always)]
    pub fn prefetch_host(&self, host: F::Host) {
        self.filter.prefetch_host(host.into());
    }

    /// Adds the `row` of a probe.
    #[inline(always)]
    pub fn add_probe(&mut self, row: Row<F>, rules: &Rules) {
        if row.get_protocol() != TCP || !is_used_space_peer_port(row.port) {
            self.add_attempt(Attempt::new(row, None, self.clock), rules);
        }
    }

    pub fn add_bare_segment(&mut self, segment: FamilyEndpoints<F>, rules: &Rules) {
        let min_count = AMBIGUOUS_FACTOR * get_min_attempt_count(rules);
        let eviction_count = self.sweeps.get_eviction_count();
        let byte_limit = self.sweep_limit.as_mut().map_or(0, |it| it.get_bytes(eviction_count));
        self.unmarked_count += self.sweeps.add_segment(segment, min_count, byte_limit);
    }

    pub fn add_login(&mut self, login: FamilyLogin<F>, rules: &Rules) {
        if let Some(login) = self.join_login(login, false, rules) {
            self.add_login_attempt(login, rules);
        }
    }

    /// Adds `login` to its connection. Returns the short connection or the sample that is to count.
    fn join_login(
        &mut self,
        login: FamilyLogin<F>,
        is_late: bool,
        rules: &Rules,
    ) -> Option<FamilyLogin<F>> {
        let is_full = self.estimate_byte_count() >= self.limits[1];
        let arrival = Arrival { login, time: self.clock, is_late };
        match self.connections.add_record(arrival, is_full, self.cache_limit, rules) {
            Some(AttemptChange::Add(login)) => return Some(login),
            Some(AttemptChange::Remove(login)) => self.remove_login_attempt(login),
            None => self.overflow_count += usize::from(is_full && login.has_ack()),
        }
        None
    }

    /// Adds a record from `age` epochs before the open one. It can only keep a connection from counting.
    pub fn add_late_login(&mut self, login: FamilyLogin<F>, age: u32, rules: &Rules) {
        if let Some(sample) = self.join_login(login, true, rules) {
            let row = Row::from_login(sample);
            self.add_late_record(row, Some(sample.endpoints.source_port), age, rules);
        }
    }

    /// Adds a record from `age` epochs before the open one to a known target, which may put that in use.
    pub fn add_late_record(
        &mut self,
        row: Row<F>,
        login_port: Option<u16>,
        age: u32,
        rules: &Rules,
    ) {
        let (host, Some(time)) = (row.get_host(), self.clock.checked_sub(age)) else { return };
        let Some(candidate) = self.candidates.get_mut(&host) else { return };
        let attempt = Attempt::new(row, login_port, time);
        // Without its late SYNs, a scanner's late established records would make it a client.
        if attempt.is_syn() && !is_used_space_peer_port(row.port) && candidate.syn_count > 1 {
            candidate.syn_count = candidate.syn_count.saturating_add(1);
        }
        let key = attempt.get_key();
        if let Some(known) = candidate.attempts.iter_mut().find(|it| it.get_key() == key) {
            known.times.add_late_record(time, rules.window_epochs);
        }
        if let Some(sample) = self.samples.get_mut(&(host, attempt.kind)) {
            let hash = Self::hash_target(self.sample_seed, &attempt);
            sample.add_late_record(hash, time, rules.window_epochs);
        }
    }

    fn hash_target(sample_seed: u64, attempt: &Attempt<F>) -> u32 {
        FixedState::with_seed(sample_seed).hash_one(attempt.get_key()) as u32
    }

    /// States that the records of the connections that started before the open epoch are missing.
    pub fn record_restart(&mut self) {
        self.connections.restart_time = Some(self.clock);
    }

    /// States that a fault, which the results show, has removed records of the open epoch.
    pub fn record_fault(&mut self) {
        self.connections.fault_time = Some(self.clock);
    }

    fn remove_login_attempt(&mut self, login: FamilyLogin<F>) {
        let row = Row::<F>::from_login(login);
        let key = Attempt::new(row, Some(login.endpoints.source_port), self.clock).get_key();
        if let Some(candidate) = self.candidates.get_mut(&row.get_host()) {
            candidate.attempts.retain(|attempt| attempt.get_key() != key);
        }
    }

    fn add_login_attempt(&mut self, login: FamilyLogin<F>, rules: &Rules) {
        let row = Row::from_login(login);
        let mut attempt = Attempt::new(row, Some(login.endpoints.source_port), self.clock);
        attempt.has_boundary = login.is_boundary();
        self.add_attempt(attempt, rules);
        let (window, host) = (self.get_window(rules), row.get_host());
        let known = self.filter.may_contain_host(host).then(|| self.candidates.get_mut(&host));
        let Some(candidate) = known.flatten() else { return };
        let Some(&Attempt { times, .. }) = candidate.attempts.last() else { return };
        if login.is_boundary() {
            candidate.short_connection_score.add_boundary();
        } else if !times.is_in_use(window) {
            let Login { sampled_packets, sampling_interval, .. } = login;
            let repeated_count = sampled_packets.saturating_sub(times.has_one_record().into());
            candidate.short_connection_score.add_samples(
                sampled_packets,
                repeated_count,
                sampling_interval,
            );
        }
    }

    #[inline(always)]
    fn add_attempt(&mut self, attempt: Attempt<F>, rules: &Rules) {
        let (byte_count, row) = (self.estimate_byte_count(), attempt.row);
        let (host, window) = (row.get_host(), self.get_window(rules));
        let (is_full, admits_host) =
            (byte_count >= self.limits[1], byte_count < self.limits[usize::from(row.port != 443)]);
        let known = self.filter.may_contain_host(host).then(|| self.candidates.get_mut(&host));
        let candidate = match known.flatten() {
            Some(candidate) => candidate,
            // A spoofed flood fills the table in its first epoch, and then costs no cache miss.
            None if is_full => return self.overflow_count += 1,
            None if !admits_host => return self.unmarked_count += 1,
            None => {
                let first_syn = match self.first_syns.entry(row.host) {
                    Entry::Occupied(entry) => Some(entry.remove().to_attempt(row.host)),
                    Entry::Vacant(entry) if attempt.is_syn() => {
                        let Row { destination, estimated_packets, port, .. } = row;
                        let (time, is_client) = (self.clock, false);
                        let syn =
                            FirstSyn { destination, estimated_packets, time, port, is_client };
                        entry.insert(syn);
                        return;
                    }
                    Entry::Vacant(_) => None,
                };
                self.filter.insert_host(host);
                self.attempt_count += usize::from(first_syn.is_some());
                let (syn_count, attempts) = (first_syn.is_some().into(), Vec::from_iter(first_syn));
                let window = limit_isolated_window(window, rules);
                let isolated_syns = self.isolated_syns.list_fingerprints(host, window);
                let isolated_count = isolated_syns.count().try_into().unwrap_or(u8::MAX);
                let mut candidate =
                    Candidate { attempts, syn_count, isolated_count, ..Default::default() };
                if first_syn.is_some_and(|syn| is_login_port(syn.row.port)) {
                    candidate.short_connection_score.add_boundary();
                }
                self.candidates.entry(host).or_insert(candidate)
            }
        };
        self.overflow_count += usize::from(is_full);
        candidate.expiry = self.clock.saturating_add(rules.window_epochs);
        // A client's SYNs are kept until the close, because it may cease to be one by then.
        if attempt.is_syn() {
            if is_login_port(row.port) {
                candidate.short_connection_score.add_boundary();
            }
            candidate.syn_count = candidate.syn_count.saturating_add(1);
            if candidate.syn_count == 2 {
                self.uncredited_hosts.push(host);
            }
        }
        let min_count = get_min_attempt_count(rules);
        let (old_count, capacity) = (candidate.attempts.len(), CAPACITY_FACTOR * min_count);
        let evicted = candidate.add_attempt(attempt, capacity, is_full, rules.window_epochs);
        let evicted = evicted.filter(|evicted| evicted.times.is_unexpired(window));
        self.attempt_count += candidate.attempts.len() - old_count;
        let max_target_count = candidate.attempts.len() + usize::from(candidate.isolated_count);
        if max_target_count >= min_count && !candidate.is_queued {
            candidate.is_queued = true;
            self.queued_hosts.push(host);
        }
        if old_count >= capacity {
            let seed = self.sample_seed;
            let add_to_sample = |sample: &mut TargetSample, attempt: &Attempt<F>| {
                let hash = Self::hash_target(seed, attempt);
                sample.add_records(hash, attempt.times, rules.window_epochs);
            };
            match (self.samples.entry((host, attempt.kind)), &evicted) {
                (Entry::Occupied(entry), _) => add_to_sample(entry.into_mut(), &attempt),
                (Entry::Vacant(entry), Some(evicted)) if !is_full => {
                    let sample = entry.insert(TargetSample::default());
                    let attempts = candidate.list_kind(attempt.kind).chain([evicted]);
                    attempts.for_each(|attempt| add_to_sample(sample, attempt));
                }
                (Entry::Vacant(_), _) => {}
            }
        }
        let may_be_reported = candidate.is_queued && !(attempt.is_syn() && candidate.is_client());
        if let Some(evicted) =
            evicted.filter(|it| may_be_reported && { it.times.latest } == window.clock)
        {
            self.add_evicted_row(evicted.row, rules);
        }
    }

    fn get_window(&self, rules: &Rules) -> TrailingWindow {
        TrailingWindow { clock: self.clock, epoch_count: rules.window_epochs }
    }

    /// At their limit, halves the rows by the least harmful fold that suffices.
    fn add_evicted_row(&mut self, row: Row<F>, rules: &Rules) {
        let max_row_count = rules.get_budget_bytes(Structure::UsedSpace)
            / EVICTED_ROW_DIVISOR
            / size_of::<Row<F>>();
        self.evicted_rows.add_row(row);
        if self.evicted_rows.count_rows() >= max_row_count {
            for detail in [Detail::Ports, Detail::Spread, Detail::Counts] {
                self.evicted_rows.fold_rows(detail, 1);
                self.has_lost_detail |= detail != Detail::Ports;
                if self.evicted_rows.count_rows() <= max_row_count / 2 {
                    return;
                }
            }
        }
    }

    pub fn add_established_hosts(&mut self, hosts: &[Unaligned<F::Host>], rules: &Rules) {
        let max_count =
            EARLY_HOST_FACTOR * rules.get_budget_bytes(Structure::UsedSpace) / size_of::<F::Host>();
        for hosts in hosts.chunks(u64::BITS as usize) {
            // Without a branch between them, the cache misses of the filter overlap.
            let test_host =
                |&Unaligned(host): &Unaligned<F::Host>| self.filter.may_contain_host(host.into());
            let bits = hosts.iter().rfold(0, |bits, host| bits << 1 | u64::from(test_host(host)));
            for (index, &Unaligned(host)) in hosts.iter().enumerate() {
                if bits >> index & 1 != 0
                    && let Some(candidate) = self.candidates.get_mut(&host.into())
                    && candidate.syn_count > 1
                {
                    candidate.established_count = candidate.established_count.saturating_add(1);
                } else if self.early_hosts.count_hosts() < max_count {
                    self.early_hosts.add_host(host);
                }
            }
        }
    }

    /// Credits the `uncredited_hosts` that meet `is_selected` with their records in `early_hosts`.
    fn match_early_hosts(&mut self, is_selected: impl Fn(&Self, u64) -> bool) {
        let (hosts, others): (Vec<_>, _) =
            self.uncredited_hosts.iter().partition(|&&host| is_selected(self, host));
        self.uncredited_hosts = others;
        if hosts.is_empty() {
            return;
        }
        let filter = HostFilter::from_iter(hosts.iter().copied());
        let mut counts = HashMap::from_iter(hosts.into_iter().map(|host| (host, 0)));
        for host in self.early_hosts.list_hosts().map(|&host| host.into()) {
            if filter.may_contain_host(host) {
                counts.get_mut(&host).into_iter().for_each(|count| *count += 1);
            }
        }
        for (host, count) in counts {
            if let Some(Candidate { established_count, .. }) = self.candidates.get_mut(&host) {
                *established_count = established_count.saturating_add(count);
            }
        }
    }

    fn mark_first_syns_of_clients(&mut self) {
        let filter = HostFilter::from_iter(self.first_syns.keys().map(|&host| host.into()));
        for host in
            self.early_hosts.list_hosts().filter(|&&host| filter.may_contain_host(host.into()))
        {
            self.first_syns.get_mut(host).into_iter().for_each(|syn| syn.is_client = true);
        }
    }

    pub fn retain_hosts(&mut self, is_retained: impl Fn(u64) -> bool) {
        self.candidates.retain(|&host, _| is_retained(host));
        self.first_syns.retain(|&host, _| is_retained(host.into()));
        self.sweeps.retain_hosts(&is_retained);
        self.connections.retain_hosts(is_retained);
    }

    pub fn rebuild_filter(&mut self) {
        self.filter = self.candidates.keys().copied().collect();
    }

    fn estimate_byte_count(&self) -> usize {
        // The tables and the vectors may be half empty.
        let byte_count = self.candidates.len() * size_of::<(u64, Candidate<F>)>()
            + self.first_syns.len() * size_of::<(F::Host, FirstSyn<F>)>()
            + self.connections.count_bytes()
            + self.samples.len() * TargetSample::BYTE_COUNT
            + self.attempt_count * size_of::<Attempt<F>>();
        byte_count + byte_count / 2
    }

    /// Adds the votes of the open epoch, which follows `skipped_epoch_count` epochs that were not
    /// closed. Records to the `spoofed` destinations do not count.
    pub fn close_epoch(
        &mut self,
        skipped_epoch_count: u32,
        spoofed: &SpoofedFloods,
        key: &NoiseKey,
        rules: &Rules,
        output: &mut Output,
    ) {
        self.queued_hosts.sort_unstable();
        // The other hosts can wait until the report has been sent.
        self.match_early_hosts(|this, host| {
            this.candidates.get(&host).is_some_and(|it| it.is_queued && !it.is_client())
        });
        if skipped_epoch_count > 0 {
            self.skip_epochs(skipped_epoch_count.min(rules.window_epochs));
        }
        let (window, mut hosts) = (self.get_window(rules), mem::take(&mut self.queued_hosts));
        let (syns, isolated_window) = (&self.isolated_syns, limit_isolated_window(window, rules));
        hosts.retain(|&host| {
            let Some(candidate) = self.candidates.get_mut(&host) else { return false };
            candidate.is_queued = false;
            candidate.attempts.retain(|attempt| {
                attempt.times.is_unexpired(window) && !is_spoofed_row(&attempt.row, spoofed)
            });
            let isolated_count = candidate.count_isolated_targets(syns, host, isolated_window);
            candidate.is_hostile(isolated_count, window, rules, |kind, count| {
                let sample = self.samples.get(&(host, kind));
                sample.is_some_and(|sample| sample.has_fewer_new_targets(count, window))
            })
        });
        let mut zone_floor = None;
        hosts.retain(|&host| {
            let (zone, count_attempts) =
                (get_zone::<F>(host), |host| self.count_attempts(host, window));
            zone_floor.take_if(|&mut (known_zone, _)| known_zone != zone);
            let (_, floor) = *zone_floor.get_or_insert_with(|| {
                // The sample is secret and new in each epoch, so that a prober cannot test for a host.
                let seed = key.draw_host_words(window.clock, zone);
                (zone, compute_attempt_floor::<F>(zone, seed, count_attempts))
            });
            count_attempts(host) >= floor
        });
        let mut table = mem::take(&mut self.evicted_rows);
        let mut floors = RangeFloors::new(|host| self.count_attempts(host, window));
        let count_addresses =
            |host| self.candidates.get(&host)?.count_open_addresses(window, rules);
        let mut depths = HashMap::from_iter(hosts.iter().map(|&host| {
            let depth = floors.find_depth::<F>(host);
            let is_real = depth == Depth::Host || has_even_scans(host, count_addresses);
            (host, if is_real { Depth::Host } else { depth })
        }));
        table.retain_rows(|row| {
            hosts.binary_search(&row.get_host()).is_ok() && !is_spoofed_row(row, spoofed)
        });
        for attempt in hosts.iter().flat_map(|host| &self.candidates[host].attempts) {
            if { attempt.times.latest } == self.clock {
                table.add_row(attempt.row);
            }
        }
        let min_sweep_count = AMBIGUOUS_FACTOR * get_min_attempt_count(rules);
        for (key, depth) in self.sweeps.list_scans(min_sweep_count) {
            depths.entry(key.0.into()).and_modify(|it| *it = depth.max(*it)).or_insert(depth);
            self.sweeps.list_rows(key).for_each(|row| table.add_row(row));
        }
        table.retain_rows(|row| depths[&row.get_host()] > Depth::Noise);
        table.sort_rows();
        let mut voter = Voter::new(COUNT_SCALE, 0);
        table.visit_blocks(|rows, tallies| {
            tallies.iter_mut().for_each(|tally| tally.depth = depths[&tally.host]);
            voter.add_block(tallies, rows, output, |_| true);
        });
        output.add_votes(&voter.finish_votes());
        // The mark depends only on the secret limits, and not on which hosts were refused.
        self.overflow_time = (self.overflow_count > 0).then_some(self.clock).or(self.overflow_time);
        self.overflow_count += mem::take(&mut self.unmarked_count);
        output.report.activity.is_incomplete |= mem::take(&mut self.has_lost_detail)
            || self.overflow_time.is_some_and(|time| self.clock - time < rules.window_epochs)
            || self.connections.lacks_evicted_connections(self.clock, rules);
        self.clock += 1;
        self.is_expiry_due = true;
    }

    /// Moves the clock, and with it the records of the open epoch, `epoch_count` epochs on.
    fn skip_epochs(&mut self, epoch_count: u32) {
        let time = self.clock;
        for candidate in self.candidates.values_mut() {
            if candidate.attempts.last().is_some_and(|last| { last.times.latest } == time) {
                candidate.expiry += epoch_count;
                let attempts = candidate.attempts.iter_mut();
                attempts.for_each(|it| it.times.skip_epochs(time, epoch_count));
            }
        }
        self.samples.values_mut().for_each(|sample| sample.skip_epochs(time, epoch_count));
        for syn in self.first_syns.values_mut().filter(|syn| syn.time == time) {
            syn.time += epoch_count;
        }
        self.clock += epoch_count;
    }

    fn count_attempts(&self, host: u64, window: TrailingWindow) -> usize {
        match self.candidates.get(&host) {
            Some(candidate) => {
                candidate.attempts.iter().filter(|it| it.times.is_unexpired(window)).count()
            }
            None => {
                F::Host::try_from(host).is_ok_and(|it| self.first_syns.contains_key(&it)).into()
            }
        }
    }

    /// Forgets the expired hosts, and the records to the `spoofed` destinations of the closed epoch.
    /// At the memory limit, also forgets the hosts with the fewest attempts. It has an effect once
    /// after each close, and must precede the next epoch's first record.
    pub fn expire_hosts(&mut self, spoofed: &SpoofedFloods, key: &NoiseKey, rules: &Rules) {
        if !mem::take(&mut self.is_expiry_due) {
            return;
        }
        self.match_early_hosts(|_, _| true);
        self.mark_first_syns_of_clients();
        (self.early_hosts, self.sweeps) = Default::default();
        let has_spoofed_flood = !spoofed.get_vectors().is_empty();
        let is_halving = self.clock.is_multiple_of(rules.window_epochs.div_ceil(2));
        let mut attempt_count = 0;
        let client_lifetime = CLIENT_LIFETIME_SECONDS.div_ceil(rules.epoch_seconds);
        let (https_lifetime, window) = (get_https_lifetime(rules), self.get_window(rules));
        let idle_logins = self.connections.expire_connections(self.clock, rules);
        let mut isolated_syns = Vec::new();
        self.first_syns.retain(|&host, syn| {
            if has_spoofed_flood && is_spoofed_row(&syn.to_attempt(host).row, spoofed) {
                return false;
            }
            let lifetime = if is_web_port(syn.port) { https_lifetime } else { rules.window_epochs };
            let is_expired = self.clock - syn.time >= lifetime;
            if is_expired && is_web_port(syn.port) && !syn.is_client {
                isolated_syns.push((host, syn.destination, syn.port, syn.time));
            }
            !is_expired
        });
        let isolated_window = limit_isolated_window(window, rules);
        self.isolated_syns.update_syns(isolated_syns, isolated_window, self.sample_seed);
        self.candidates.retain(|_, candidate| {
            if candidate.expiry <= self.clock {
                return false;
            }
            let is_client = candidate.is_client();
            if is_client || has_spoofed_flood {
                candidate.attempts.retain(|attempt| {
                    !(is_client && attempt.is_syn() || is_spoofed_row(&attempt.row, spoofed))
                });
                candidate.attempts.shrink_to_fit();
            }
            candidate.short_connection_score.limit_score();
            if is_halving {
                candidate.syn_count = candidate.syn_count.div_ceil(2);
                candidate.established_count = candidate.established_count.div_ceil(2);
            }
            if candidate.attempts.is_empty() {
                candidate.expiry = candidate.expiry.min(self.clock + client_lifetime);
            }
            attempt_count += candidate.attempts.len();
            !candidate.attempts.is_empty() || (is_client && candidate.syn_count > 1)
        });
        self.attempt_count = attempt_count;
        let capacity = CAPACITY_FACTOR * get_min_attempt_count(rules);
        self.samples.retain(|&(host, kind), sample| {
            let attempts = self.candidates.get(&host).into_iter().flat_map(|it| it.list_kind(kind));
            let unexpired_count = attempts.filter(|it| it.times.is_unexpired(window)).count();
            unexpired_count >= capacity && sample.expire_targets(window)
        });
        let mut min_count = 2;
        self.draw_limit(key, rules);
        while self.estimate_byte_count() >= self.limits[1] {
            let host_count = self.first_syns.len() + self.candidates.len();
            self.first_syns.clear();
            self.connections.clear_tables();
            if min_count == 2 {
                self.remove_spoofed_hosts(window);
            }
            self.candidates.retain(|_, candidate| candidate.attempts.len() >= min_count);
            self.overflow_count += host_count - self.candidates.len();
            self.samples.retain(|(host, _), _| self.candidates.contains_key(host));
            self.attempt_count =
                self.candidates.values().map(|candidate| candidate.attempts.len()).sum();
            min_count *= 2;
        }
        self.first_syns.shrink_to(4 * self.first_syns.len());
        self.rebuild_filter();
        idle_logins.into_iter().for_each(|login| self.add_login_attempt(login, rules));
    }

    /// Forgets all hosts that do not stand out from their range. If only the lighter ones went, the others would.
    fn remove_spoofed_hosts(&mut self, window: TrailingWindow) {
        let heavy = self.candidates.iter().filter(|(_, it)| it.attempts.len() > 1);
        let mut hosts = Vec::from_iter(heavy.map(|(&host, _)| host));
        hosts.sort_unstable();
        let mut floors = RangeFloors::new(|host| self.count_attempts(host, window));
        hosts.retain(|&host| floors.find_depth::<F>(host) < Depth::Host);
        hosts.iter().for_each(|host| _ = self.candidates.remove(host));
    }

    /// Returns a copy of the clients and of the hosts with several attempts, without the open epoch's queue.
    pub fn save_hosts(&self) -> Self {
        let candidates =
            self.candidates.iter().filter(|(_, it)| it.attempts.len() > 1 || it.is_client());
        let candidates: HashMap<_, _> = candidates
            .map(|(&host, candidate)| (host, Candidate { is_queued: false, ..candidate.clone() }))
            .collect();
        let attempt_count = candidates.values().map(|candidate| candidate.attempts.len()).sum();
        // The attempts of the open epoch become those of a closed one.
        let (clock, samples) = (self.clock + 1, self.samples.clone());
        Self { candidates, clock, attempt_count, samples, ..Self::default() }
    }
}
