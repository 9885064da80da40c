//! The attempts of one host, and whether they are a scan or brute force.

use serde::{Deserialize, Serialize};
use sodalis_flow::protocol::TCP;

use super::MIN_USED_SPACE_TARGETS;
use crate::address::AddressFamily;
use crate::classify::{is_peer_to_peer_port, is_service_port};
use crate::row::Row;
use crate::settings::Rules;

/// The factor on [`get_min_attempt_count`] where no record shows whether an attempt succeeded.
const AMBIGUOUS_FACTOR: usize = 3;
/// The factor on that count for the attempts that are kept of a host.
pub const CAPACITY_FACTOR: usize = AMBIGUOUS_FACTOR + 1;
/// A target with more records than this is being used or monitored, not scanned.
const MAX_RECORDS_PER_TARGET: u8 = 3;
/// An ordinary client has at least one established record for this many SYNs.
const MAX_SYNS_PER_ESTABLISHED_RECORD: u32 = 2;

/// The records of one host to one target, or of one connection to a login service.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Attempt<F: AddressFamily> {
    /// Its counts are those of the latest record's epoch.
    pub row: Row<F>,
    /// The value of the clock at the latest record.
    pub time: u32,
    /// The source port of a login.
    pub login_port: Option<u16>,
    pub record_count: u8,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Candidate<F: AddressFamily> {
    pub attempts: Vec<Attempt<F>>,
    /// These two counts are halved twice in a window.
    pub syn_count: u32,
    pub established_count: u32,
    /// The value of the clock at which the host is forgotten.
    pub expiry: u32,
    pub is_queued: bool,
    /// The value of the clock at its second SYN, from which established records are counted.
    #[serde(skip)]
    pub counting_time: Option<u32>,
}

pub fn get_min_attempt_count(rules: &Rules) -> usize {
    MIN_USED_SPACE_TARGETS.max(rules.scan_min_probes).max(rules.scan_min_destinations) as usize
}

impl<F: AddressFamily> Attempt<F> {
    pub fn is_syn(&self) -> bool {
        self.login_port.is_none() && self.row.get_protocol() == TCP
    }

    fn get_key(&self) -> (F::Address, u16, u8, Option<u16>) {
        (self.row.destination, self.row.port, self.row.get_protocol_code(), self.login_port)
    }
}

impl<F: AddressFamily> Candidate<F> {
    pub fn is_client(&self) -> bool {
        self.established_count > 0
            && self.syn_count / MAX_SYNS_PER_ESTABLISHED_RECORD <= self.established_count
    }

    /// With `capacity` attempts, a new one replaces the oldest.
    pub fn add_attempt(&mut self, mut attempt: Attempt<F>, capacity: usize) {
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

    pub fn is_hostile(&self, rules: &Rules) -> bool {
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
