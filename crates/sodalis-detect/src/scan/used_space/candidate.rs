//! The attempts of one host, and whether they are a scan or brute force.

use serde::{Deserialize, Serialize};

use super::MIN_USED_SPACE_TARGETS;
use super::attempt::{Attempt, AttemptKind, MAX_RECORDS_PER_TARGET, TrailingWindow};
use super::isolated_syns::{IsolatedSyns, is_web_port};
use super::short_connection_score::ShortConnectionScore;
use crate::address::AddressFamily;
use crate::settings::Rules;

/// The factor on [`get_min_attempt_count`] where no record shows whether an attempt succeeded.
pub const AMBIGUOUS_FACTOR: usize = 3;
/// The factor on that count for the attempts of each kind that are kept of a host.
pub const CAPACITY_FACTOR: usize = AMBIGUOUS_FACTOR + 1;
/// An ordinary client has at least one established record for this many SYNs.
const MAX_SYNS_PER_ESTABLISHED_RECORD: u32 = 2;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Candidate<F: AddressFamily> {
    /// Oldest first.
    pub attempts: Vec<Attempt<F>>,
    /// These two counts are halved twice in a window.
    pub syn_count: u32,
    pub established_count: u32,
    pub short_connection_score: ShortConnectionScore,
    /// The value of the clock at which the host is forgotten.
    pub expiry: u32,
    pub is_queued: bool,
    /// An upper bound on its [`IsolatedSyns`].
    #[serde(skip)]
    pub isolated_count: u8,
}

pub fn get_min_attempt_count(rules: &Rules) -> usize {
    MIN_USED_SPACE_TARGETS.max(rules.scan_min_probes).max(rules.scan_min_destinations) as usize
}

impl<F: AddressFamily> Candidate<F> {
    pub fn is_client(&self) -> bool {
        self.established_count > 0
            && self.syn_count / MAX_SYNS_PER_ESTABLISHED_RECORD <= self.established_count
    }

    /// With `capacity` attempts of its kind, or if `is_full`, a new one replaces the oldest of that
    /// kind, which is returned.
    pub fn add_attempt(
        &mut self,
        mut attempt: Attempt<F>,
        capacity: usize,
        is_full: bool,
        epoch_count: u32,
    ) -> Option<Attempt<F>> {
        let (key, time) = (attempt.get_key(), attempt.times.latest);
        let mut evicted = None;
        if let Some(index) = self.attempts.iter().position(|other| other.get_key() == key) {
            let earlier = self.attempts.remove(index);
            if { earlier.times.latest } == time {
                attempt.row.add_counts(&earlier.row);
            }
            attempt.has_boundary |= earlier.has_boundary;
            attempt.times = earlier.times;
            attempt.times.add_record(time, epoch_count);
        } else if is_full || self.list_kind(attempt.kind).nth(capacity - 1).is_some() {
            let index = self.attempts.iter().position(|other| other.kind == attempt.kind);
            evicted = index.map(|index| self.attempts.remove(index));
        }
        self.attempts.reserve_exact(usize::from(self.attempts.is_empty()));
        self.attempts.push(attempt);
        evicted
    }

    pub fn list_kind(&self, kind: AttemptKind) -> impl Iterator<Item = &Attempt<F>> + Clone {
        self.attempts.iter().filter(move |attempt| attempt.kind == kind)
    }

    /// Returns the addresses that it has tried in the open epoch, unless some of them may have been evicted.
    pub fn count_open_addresses(&self, window: TrailingWindow, rules: &Rules) -> Option<usize> {
        let attempts = self.attempts.iter().filter(|it| { it.times.latest } == window.clock);
        (attempts.clone().count() < CAPACITY_FACTOR * get_min_attempt_count(rules))
            .then(|| count_values(attempts.map(|it| it.row.destination)).distinct)
    }

    /// Returns the targets of `host` that are not in use, and that only `syns` has.
    pub fn count_isolated_targets(
        &self,
        syns: &IsolatedSyns<F>,
        host: u64,
        window: TrailingWindow,
    ) -> usize {
        if self.isolated_count == 0 {
            return 0;
        }
        let mut fingerprints = Vec::from_iter(syns.list_fingerprints(host, window));
        for attempt in self.list_kind(AttemptKind::ServiceSyn).filter(|it| is_web_port(it.row.port))
        {
            let fingerprint = syns.compute_fingerprint(attempt.row.destination, attempt.row.port);
            fingerprints.retain(|&other| other != fingerprint);
        }
        fingerprints.sort_unstable();
        fingerprints.chunk_by(u16::eq).filter(|syns| syns.len() <= MAX_RECORDS_PER_TARGET).count()
    }

    /// `has_fewer_targets` returns whether fewer than the given number of a kind's targets are not in
    /// use, although the attempts show no such thing.
    pub fn is_hostile(
        &self,
        isolated_count: usize,
        window: TrailingWindow,
        rules: &Rules,
        has_fewer_targets: impl Fn(AttemptKind, usize) -> bool,
    ) -> bool {
        let min_count = get_min_attempt_count(rules);
        let list_targets = |kind, required_count| {
            let is_counted = !has_fewer_targets(kind, required_count);
            self.list_kind(kind).filter(move |it| is_counted && !it.times.is_in_use(window))
        };
        let get_address = |attempt: &Attempt<F>| attempt.row.destination;
        let [service_syns, other_syns, logins] =
            [AttemptKind::ServiceSyn, AttemptKind::OtherSyn, AttemptKind::Login]
                .map(|kind| list_targets(kind, min_count));
        if !self.is_client()
            && (service_syns.clone().count() + isolated_count >= min_count
                || count_values(other_syns.clone().map(|syn| syn.row.port)).most_frequent
                    >= min_count
                || count_values(service_syns.chain(other_syns).map(get_address)).most_frequent
                    >= min_count)
        {
            return true;
        }
        let ambiguous_count = AMBIGUOUS_FACTOR * min_count;
        let min_server_count = rules.scan_min_destinations as usize;
        let has_short_connections = self.short_connection_score.has_short_connections();
        let logins = logins.filter(|login| has_short_connections || login.has_boundary);
        let has_many_servers =
            count_values(logins.clone().map(get_address)).distinct >= min_server_count;
        logins.count() >= if has_many_servers { min_count } else { ambiguous_count }
            || list_targets(AttemptKind::Request, ambiguous_count).count() >= ambiguous_count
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
