//! A consortium under a spoofed SYN flood, with real sources among the noise.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;
use std::net::IpAddr;

use ipnet::IpNet;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_flow::FlowRecord;
use sodalis_sketch::Prefix;

use crate::traffic::*;

const MIN_REPORTERS: usize = 3;
const PROBES_PER_SCANNER: usize = 50;
const PACKETS_PER_FLOODER: usize = 100;

#[derive(Clone, Copy)]
pub struct Scenario {
    pub member_count: usize,
    pub flood_epoch_count: usize,
    pub records_per_epoch: u64,
    /// The range from which spoofed sources are drawn.
    pub spoofed_range: IpNet,
    /// The range from which real sources are drawn.
    pub real_range: IpNet,
    pub floods_unused_space: bool,
    /// Whether real sources may also spread their records over the hosts of their /24 or /48.
    pub has_distributed_sources: bool,
    pub memory_limit_mib: u32,
    pub seed: u64,
}

#[derive(Debug, Default, PartialEq)]
pub struct Outcome {
    /// Released prefixes, at any level, that contain no real source.
    pub false_release_count: usize,
    /// Real sources that were not released, with their host if they have only one.
    pub miss_count: usize,
    pub real_source_count: usize,
    /// The most false votes of one member in one epoch.
    pub max_false_vote_count: usize,
    /// Reports that say that they lack votes.
    pub incomplete_report_count: usize,
}

/// A source that sends to the first [`MIN_REPORTERS`] members in one epoch.
struct RealSource {
    records: Vec<FlowRecord>,
    expected: Vec<Prefix>,
}

impl Scenario {
    /// Runs the flood and one more epoch. In that one, 1,000 innocent hosts of the spoofed range
    /// send one probe to every member, and real scanners send five.
    pub fn run_detection(&self) -> Outcome {
        let mut rng = SeededRng::seed_from_u64(self.seed);
        let mut members: Vec<_> = (0..self.member_count)
            .map(|_| {
                (Member::with_memory_limit(self.memory_limit_mib), SeededRng::from_rng(&mut rng))
            })
            .collect();
        let (mut outcome, mut real_prefixes) = (Outcome::default(), BTreeSet::new());
        for epoch_index in 0..=self.flood_epoch_count {
            let is_flooded = epoch_index < self.flood_epoch_count;
            let sources: Vec<_> =
                (0..40).map(|index| self.create_source(index, is_flooded, &mut rng)).collect();
            let signal: Vec<_> =
                sources.iter().flat_map(|source| &source.records).copied().collect();
            real_prefixes
                .extend(signal.iter().flat_map(|record| Prefix::list_containing(record.src_addr)));
            let strays = self.create_stray_probes(if is_flooded { 0 } else { 1000 }, &mut rng);

            let run_member = |(index, (member, rng)): (usize, &mut (Member, SeededRng))| {
                let signal = if index < MIN_REPORTERS { &signal[..] } else { &[] };
                let noise_count = if is_flooded { self.records_per_epoch } else { 0 };
                let create_noise = |rng: &mut SeededRng| {
                    self.create_flood_record(draw_address(self.spoofed_range, rng), rng)
                };
                let mut records =
                    mix_records([signal, &strays].concat(), noise_count, create_noise, rng);
                // As in a gateway.
                for permille in [875, 100] {
                    member
                        .add_records(records.by_ref().take(noise_count as usize * permille / 1000));
                    member.prepare_close();
                }
                let report = member.run_epoch(records).report;
                (list_votes(&report), usize::from(report.activity.is_incomplete))
            };
            let (votes, incomplete_counts): (Vec<_>, Vec<_>) =
                members.par_iter_mut().enumerate().map(run_member).unzip();
            outcome.incomplete_report_count += incomplete_counts.iter().sum::<usize>();
            outcome.add_epoch(&votes, &sources, &real_prefixes);
        }
        outcome
    }

    fn create_flood_record(&self, source: IpAddr, rng: &mut SeededRng) -> FlowRecord {
        let prefix_index = if self.floods_unused_space { 128 } else { 1 };
        create_syn(source, get_used_address(source, prefix_index, rng.random()), 80)
    }

    /// Alternates scanners and flooders, with one host and with many.
    fn create_source(&self, index: usize, is_flooded: bool, rng: &mut SeededRng) -> RealSource {
        let host = draw_address(self.real_range, rng);
        let mut expected: Vec<_> = Prefix::list_containing(host).collect();
        let record_count = match (is_flooded, index % 2) {
            (false, _) => 5,
            (true, 0) => PROBES_PER_SCANNER,
            (true, _) => PACKETS_PER_FLOODER,
        };
        let mut hosts: Vec<_> = repeat_n(host, record_count).collect();
        if is_flooded && self.has_distributed_sources && index % 4 >= 2 {
            expected.truncate(expected.len() - 2);
            let source = expected.last().unwrap().to_network();
            hosts.fill_with(|| draw_address(source, rng));
        }
        let create_record = |(index, host)| match record_count {
            PACKETS_PER_FLOODER => self.create_flood_record(host, rng),
            _ => create_probe(host, index as u8),
        };
        RealSource { records: hosts.into_iter().enumerate().map(create_record).collect(), expected }
    }

    /// Returns one probe from each of up to `count` sources, of which no two share a /24 or /32.
    fn create_stray_probes(&self, count: usize, rng: &mut SeededRng) -> Vec<FlowRecord> {
        let hosts = (0..count).map(|_| draw_address(self.spoofed_range, rng));
        let hosts: BTreeMap<_, _> =
            hosts.map(|host| (Prefix::list_containing(host).next(), host)).collect();
        hosts.into_values().map(|host| create_probe(host, 1)).collect()
    }
}

impl Outcome {
    fn add_epoch(
        &mut self,
        votes: &[BTreeSet<Prefix>],
        sources: &[RealSource],
        real_prefixes: &BTreeSet<Prefix>,
    ) {
        let mut vote_counts = BTreeMap::<Prefix, usize>::new();
        for member_votes in votes {
            member_votes.iter().for_each(|&prefix| *vote_counts.entry(prefix).or_default() += 1);
            let false_vote_count = member_votes.difference(real_prefixes).count();
            self.max_false_vote_count = self.max_false_vote_count.max(false_vote_count);
        }
        vote_counts.retain(|_, count| *count >= MIN_REPORTERS);
        let is_released = |prefix| vote_counts.contains_key(prefix);
        self.false_release_count +=
            vote_counts.keys().filter(|prefix| !real_prefixes.contains(prefix)).count();
        self.miss_count +=
            sources.iter().filter(|source| !source.expected.iter().all(is_released)).count();
        self.real_source_count += sources.len();
    }
}
