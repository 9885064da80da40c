//! The hosts as a saved window of version 2 has them.

use foldhash::HashMap;
use serde::Deserialize;

use super::UsedSpace;
use super::attempt::Attempt;
use super::candidate::Candidate;
use crate::address::AddressFamily;
use crate::scan::row::Row;

#[derive(Deserialize)]
#[serde(bound = "")]
pub struct UsedSpaceV2<F: AddressFamily> {
    candidates: HashMap<u64, CandidateV2<F>>,
    clock: u32,
    attempt_count: usize,
}

#[derive(Deserialize)]
#[serde(bound = "")]
struct CandidateV2<F: AddressFamily> {
    /// The row, latest time, login port and record count of each.
    attempts: Vec<(Row<F>, u32, Option<u16>, u8)>,
    syn_count: u32,
    established_count: u32,
    expiry: u32,
    is_queued: bool,
}

impl<F: AddressFamily> From<UsedSpaceV2<F>> for UsedSpace<F> {
    fn from(UsedSpaceV2 { candidates, clock, attempt_count }: UsedSpaceV2<F>) -> Self {
        let convert_attempt = |(row, time, login_port, record_count)| {
            let mut attempt = Attempt::new(row, login_port, time);
            (1..record_count).for_each(|_| attempt.times.add_record(time, 1));
            attempt
        };
        let convert_candidate = |(host, saved): (u64, CandidateV2<F>)| {
            let CandidateV2 { attempts, syn_count, established_count, expiry, is_queued } = saved;
            let attempts = attempts.into_iter().map(convert_attempt).collect();
            let empty = Candidate::default();
            (host, Candidate { attempts, syn_count, established_count, expiry, is_queued, ..empty })
        };
        let candidates = candidates.into_iter().map(convert_candidate).collect();
        Self { candidates, clock, attempt_count, ..Self::default() }
    }
}
