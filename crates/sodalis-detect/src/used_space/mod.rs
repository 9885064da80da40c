//! Scans and brute force on used addresses.
//!
//! The rule reads only what a host itself sent. It never asks whether a target answered or has other
//! clients, so it cannot tell a prober which addresses are live. It applies to single hosts, because
//! the many clients of one prefix have many targets together.

mod candidate;

use std::collections::hash_map::Entry;
use std::mem;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use sodalis_flow::protocol::{ICMP, TCP};
use sodalis_sketch::Vector;

use crate::address::AddressFamily;
use crate::counter::Unaligned;
use crate::destinations::DestinationSet;
use crate::host_filter::HostFilter;
use crate::noise::SOURCES_PER_ZONE;
use crate::output::Output;
use crate::row::{COUNT_SCALE, Row};
use crate::secret::{NoiseKey, SecretLimit};
use crate::settings::{Rules, Structure};
use crate::table::Table;
use crate::voter::Voter;
use candidate::{Attempt, CAPACITY_FACTOR, Candidate, get_min_attempt_count};

/// The distinct targets or connections from which a host is reported, unless a setting is higher.
pub const MIN_USED_SPACE_TARGETS: u32 = 16;
/// The lifetime of a client without attempts, and of a host's only SYN if that went to port 443.
/// Most sampled SYNs are such.
const CLIENT_LIFETIME_SECONDS: u32 = 30;
/// One in this many of the established records that precede their host's second SYN is kept until
/// the close. A stride or a batch that followed the load would show the load to a prober.
const EARLY_RECORD_STRIDE: u32 = 4;

/// The only attempt of a host, in a quarter of the memory of a [`Candidate`].
#[derive(Clone, Copy)]
#[repr(C, packed(2))]
struct FirstSyn<F: AddressFamily> {
    destination: F::Address,
    estimated_packets: u32,
    time: u32,
    port: u16,
}

impl<F: AddressFamily> FirstSyn<F> {
    fn to_attempt(self, host: F::Host) -> Attempt<F> {
        let row = Row::from_syn(host, self.destination, self.port, self.estimated_packets);
        Attempt { row, time: self.time, login_port: None, record_count: 1 }
    }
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
    first_syns: HashMap<F::Host, FirstSyn<F>>,
    /// The sample of [`EARLY_RECORD_STRIDE`] in the open epoch.
    #[serde(skip)]
    early_hosts: Vec<F::Host>,
    #[serde(skip)]
    sample_phase: u32,
    /// The candidates. It spares most other hosts a cache miss.
    #[serde(skip)]
    filter: HostFilter,
    /// The byte counts from which no HTTPS client, and no host or attempt at all, is admitted.
    #[serde(skip)]
    limits: [usize; 2],
    /// Whether [`Self::expire_hosts`] has yet to run for the last close.
    #[serde(skip)]
    is_expiry_due: bool,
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
    /// Sets the limits. HTTPS clients must leave room for the hosts that try other ports. The
    /// difference is constant, so that measuring both limits shows no more than one.
    pub fn draw_limit(&mut self, key: &NoiseKey, rules: &Rules) {
        let budget = rules.get_budget_bytes(Structure::UsedSpace);
        let limit =
            key.draw_varying_limit(SecretLimit::UsedSpaceBytes, self.clock, budget * 3 / 8..budget);
        self.limits = [limit - budget / 8, limit];
    }

    /// Speeds up a later record of `host`.
    #[inline(always)]
    pub fn prefetch_host(&self, host: F::Host) {
        self.filter.prefetch_host(host.into());
    }

    /// Adds the `row` of a probe, or of a login from source port `login_port`.
    #[inline(always)]
    pub fn add_attempt(&mut self, row: Row<F>, login_port: Option<u16>, rules: &Rules) {
        let (byte_count, host) = (self.estimate_byte_count(), row.get_host());
        let (is_full, admits_host) =
            (byte_count >= self.limits[1], byte_count < self.limits[usize::from(row.port != 443)]);
        let attempt = Attempt { row, time: self.clock, login_port, record_count: 1 };
        let known = self.filter.may_contain_host(host).then(|| self.candidates.get_mut(&host));
        let candidate = match known.flatten() {
            Some(candidate) => candidate,
            // A spoofed flood fills the table in its first epoch, and then costs no cache miss.
            None if !admits_host => return self.overflow_count += 1,
            None => {
                let first_syn = match self.first_syns.entry(row.host) {
                    Entry::Occupied(entry) => Some(entry.remove().to_attempt(row.host)),
                    Entry::Vacant(entry) if attempt.is_syn() => {
                        let Row { destination, estimated_packets, port, .. } = row;
                        entry.insert(FirstSyn {
                            destination,
                            estimated_packets,
                            time: self.clock,
                            port,
                        });
                        return;
                    }
                    Entry::Vacant(_) => None,
                };
                self.filter.insert_host(host);
                self.attempt_count += usize::from(first_syn.is_some());
                let (syn_count, attempts) = (first_syn.is_some().into(), Vec::from_iter(first_syn));
                self.candidates.entry(host).or_insert(Candidate {
                    attempts,
                    syn_count,
                    ..Default::default()
                })
            }
        };
        self.overflow_count += usize::from(is_full);
        candidate.expiry = self.clock.saturating_add(rules.window_epochs);
        if attempt.is_syn() {
            candidate.syn_count = candidate.syn_count.saturating_add(1);
            if candidate.syn_count == 2 {
                candidate.counting_time = Some(self.clock);
            }
            if candidate.is_client() {
                return;
            }
        }
        let min_count = get_min_attempt_count(rules);
        let old_count = candidate.attempts.len();
        candidate
            .add_attempt(attempt, if is_full { old_count } else { CAPACITY_FACTOR * min_count });
        self.attempt_count += candidate.attempts.len() - old_count;
        if candidate.attempts.len() >= min_count && !candidate.is_queued {
            candidate.is_queued = true;
            self.queued_hosts.push(host);
        }
    }

    pub fn add_established_hosts(&mut self, hosts: &[Unaligned<F::Host>], rules: &Rules) {
        let max_count = rules.get_budget_bytes(Structure::UsedSpace) / 2 / size_of::<F::Host>();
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
                    continue;
                }
                // A Weyl sequence, so that no period in the records aligns with the stride.
                self.sample_phase = self.sample_phase.wrapping_add(0x9e37_79b9);
                if self.sample_phase < u32::MAX / EARLY_RECORD_STRIDE
                    && self.early_hosts.len() < max_count
                {
                    self.early_hosts.push(host);
                }
            }
        }
    }

    /// Credits the queued hosts that got their second SYN in the open epoch with their earlier records.
    fn match_early_hosts(&mut self) {
        let is_new = |host: &u64| {
            self.candidates
                .get(host)
                .is_some_and(|candidate| candidate.counting_time == Some(self.clock))
        };
        let new_hosts = Vec::from_iter(self.queued_hosts.iter().copied().filter(is_new));
        if !new_hosts.is_empty() {
            let filter = HostFilter::from_iter(new_hosts.iter().copied());
            for host in self.early_hosts.iter().map(|&host| host.into()) {
                if filter.may_contain_host(host)
                    && new_hosts.binary_search(&host).is_ok()
                    && let Some(Candidate { established_count, .. }) =
                        self.candidates.get_mut(&host)
                {
                    *established_count = established_count.saturating_add(EARLY_RECORD_STRIDE);
                }
            }
        }
        self.early_hosts.clear();
    }

    pub fn rebuild_filter(&mut self) {
        self.filter = self.candidates.keys().copied().collect();
    }

    fn estimate_byte_count(&self) -> usize {
        // The tables and the vectors may be half empty.
        let byte_count = self.candidates.len() * size_of::<(u64, Candidate<F>)>()
            + self.first_syns.len() * size_of::<(F::Host, FirstSyn<F>)>()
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
        self.queued_hosts.sort_unstable();
        self.match_early_hosts();
        if skipped_epoch_count > 0 {
            self.skip_epochs(skipped_epoch_count.min(rules.window_epochs));
        }
        let mut rows = Vec::new();
        for host in mem::take(&mut self.queued_hosts) {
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
        self.is_expiry_due = true;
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
        for syn in self.first_syns.values_mut().filter(|syn| syn.time == self.clock) {
            syn.time += epoch_count;
        }
        self.clock += epoch_count;
    }

    /// Returns whether most hosts around `host` have probed too, as in a randomly spoofed range.
    /// The sample is secret and new in each epoch, so that a prober cannot test for a chosen host.
    fn is_in_spoofed_range(&self, host: u64, key: &NoiseKey) -> bool {
        let zone_host_count = (SOURCES_PER_ZONE as u64) << (2 * F::LEVEL_BITS);
        let neighbours =
            key.draw_host_words(self.clock, host).map(|word| host ^ (word % zone_host_count));
        let has_probed = |host: u64| {
            self.candidates.contains_key(&host)
                || F::Host::try_from(host).is_ok_and(|host| self.first_syns.contains_key(&host))
        };
        neighbours.into_iter().filter(|&neighbour| !has_probed(neighbour)).nth(1).is_none()
    }

    /// Forgets the expired hosts, and the records to the `spoofed` destinations of the closed epoch.
    /// At the memory limit, also forgets the hosts with the fewest attempts. It has an effect once
    /// after each close, and must precede the next epoch's first record.
    pub fn expire_hosts(&mut self, spoofed: &DestinationSet, key: &NoiseKey, rules: &Rules) {
        if !mem::take(&mut self.is_expiry_due) {
            return;
        }
        let has_spoofed_flood = [Vector::Syn, Vector::Icmp, Vector::Udp]
            .map(|vector| spoofed.has_vector(vector))
            .contains(&true);
        let is_halving = self.clock.is_multiple_of(rules.window_epochs.div_ceil(2));
        let mut attempt_count = 0;
        let client_lifetime = CLIENT_LIFETIME_SECONDS.div_ceil(rules.epoch_seconds);
        self.first_syns.retain(|&host, syn| {
            self.clock - syn.time
                < if syn.port == 443 { client_lifetime } else { rules.window_epochs }
                && !(has_spoofed_flood && is_spoofed_row(&syn.to_attempt(host).row, spoofed))
        });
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
        let mut min_count = 2;
        self.draw_limit(key, rules);
        while self.estimate_byte_count() >= self.limits[1] {
            self.first_syns.clear();
            self.candidates.retain(|_, candidate| candidate.attempts.len() >= min_count);
            self.attempt_count =
                self.candidates.values().map(|candidate| candidate.attempts.len()).sum();
            min_count *= 2;
        }
        self.first_syns.shrink_to(4 * self.first_syns.len());
        self.rebuild_filter();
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
