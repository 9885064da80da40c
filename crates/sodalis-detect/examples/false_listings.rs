//! Measures false listings and recall against the number of members and `min_reporters`.
//!
//! `cargo run --release -p sodalis-detect --example false_listings`
//!
//! Each member has a real detector and an unsampled /16 of unused space, and runs for 30 minutes.

#[path = "../tests/detection/traffic.rs"]
mod traffic;

use std::net::{IpAddr, Ipv4Addr};
use std::ops::RangeInclusive;

use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_sketch::Level;
use traffic::*;

const MEMBER_COUNTS: [usize; 7] = [40, 100, 200, 400, 500, 1000, 2000];
const THRESHOLDS: RangeInclusive<u16> = 3..=8;
const EPOCH_COUNT: usize = 180;
const SOURCES_PER_COHORT: usize = 500;
const FIRST_ADDRESS: u32 = 20 << 24;

/// Sources that behave alike. Each sends single SYNs to random unused addresses.
struct Cohort {
    description: &'static str,
    port: u16,
    /// The mean time between two probes to one of the members that a source reaches.
    interval_seconds: f64,
    /// The fraction of the members that a source reaches.
    member_fraction: f64,
}

const COHORTS: [Cohort; 4] = [
    Cohort {
        description: "Innocent: one stray packet to every member in 10 minutes",
        port: 443,
        interval_seconds: 600.0,
        member_fraction: 1.0,
    },
    Cohort {
        description: "Innocent: taken for a scanner in every epoch by one member in 1,000",
        port: 443,
        interval_seconds: 2.0,
        member_fraction: 0.001,
    },
    Cohort {
        description: "Scanner: 300 packets a second to all of IPv4",
        port: 443,
        interval_seconds: 65_536.0 / 300.0,
        member_fraction: 1.0,
    },
    Cohort {
        description: "Scanner: seen in every epoch by one member in 20",
        port: 443,
        interval_seconds: 2.0,
        member_fraction: 0.05,
    },
];

/// Returns the cohort and the address of the source at `index`. Each source has a /16 to itself.
fn get_source(index: usize) -> (&'static Cohort, IpAddr) {
    let address = Ipv4Addr::from_bits(FIRST_ADDRESS + ((index as u32) << 16) + 1);
    (&COHORTS[index / SOURCES_PER_COHORT], address.into())
}

/// Returns the epoch and source index of each vote of one member.
fn list_member_votes(member_index: usize) -> Vec<(usize, usize)> {
    let rng = &mut SeededRng::seed_from_u64(member_index as u64);
    let (mut member, unused_space) = (Member::default(), create_settings().unused_space[0]);
    member.set_noise_seed(rng.random());
    let mut records = vec![Vec::new(); EPOCH_COUNT];
    for (cohort, address) in (0..COHORTS.len() * SOURCES_PER_COHORT).map(get_source) {
        if !rng.random_bool(cohort.member_fraction) {
            continue;
        }
        let mut seconds = 0.0;
        loop {
            seconds -= rng.random::<f64>().ln() * cohort.interval_seconds;
            let Some(records) = records.get_mut(seconds as usize / EPOCH_SECONDS as usize) else {
                break;
            };
            records.push(create_syn(address, draw_address(unused_space, rng), cohort.port));
        }
    }
    let mut votes = Vec::new();
    for (epoch_index, records) in records.into_iter().enumerate() {
        let report = member.run_epoch(records).report;
        let get_index = |index: u64| ((index as u32 - (FIRST_ADDRESS >> 8)) >> 8) as usize;
        votes.extend(
            report.get_votes(Level::V4Slash24).map(|it| (epoch_index, get_index(it.index))),
        );
    }
    votes.sort_unstable();
    votes.dedup();
    votes
}

fn main() {
    let mut vote_counts = vec![[0u16; EPOCH_COUNT]; COHORTS.len() * SOURCES_PER_COHORT];
    // For each number of members, the most votes that each source has had in one epoch.
    let (mut peak_counts, mut first_member) = (Vec::new(), 0);
    for member_count in MEMBER_COUNTS {
        let members = (first_member..member_count).into_par_iter();
        for (epoch_index, index) in members.flat_map(list_member_votes).collect::<Vec<_>>() {
            vote_counts[index][epoch_index] += 1;
        }
        let peaks = vote_counts.iter().map(|counts| counts.iter().copied().fold(0, u16::max));
        peak_counts.push(Vec::from_iter(peaks));
        first_member = member_count;
    }
    for (cohort_index, Cohort { description, .. }) in COHORTS.iter().enumerate() {
        println!("\n{description}. Sources of {SOURCES_PER_COHORT} that are listed:\n");
        println!("| Members |{}", String::from_iter(THRESHOLDS.map(|it| format!(" {it} |"))));
        println!("|{}", " ---: |".repeat(1 + THRESHOLDS.count()));
        for (member_count, peaks) in MEMBER_COUNTS.iter().zip(&peak_counts) {
            let peaks = &peaks[cohort_index * SOURCES_PER_COHORT..][..SOURCES_PER_COHORT];
            let format_cell =
                |threshold| format!(" {} |", peaks.iter().filter(|&&it| it >= threshold).count());
            println!("| {member_count} |{}", String::from_iter(THRESHOLDS.map(format_cell)));
        }
    }
}
