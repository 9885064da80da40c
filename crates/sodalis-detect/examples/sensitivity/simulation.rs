//! Attackers and innocent hosts, seen by a consortium through packet sampling and flow timeouts.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};

use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Level;

use crate::traffic::*;

const MEMBER_COUNT: usize = 40;
const MIN_REPORTERS: usize = 3;
const ATTACKER_COUNT: u32 = 100;
const EPOCH_LENGTH: f64 = EPOCH_SECONDS as f64;
const SCAN_EPOCH_COUNT: u32 = 180;
const FLOOD_EPOCH_COUNT: u32 = 60;
/// Half of them are victims that send backscatter, and half send stray probes.
const INNOCENT_COUNT: u32 = 1000;
/// The packets a second that an innocent host sends to the unused space of each member.
const STRAY_RATE: f64 = 1.0 / 600.0;
const BACKSCATTER_RATE: f64 = 1.0 / 60.0;
/// More sampled probes a second than this change no vote.
const MAX_PROBE_RATE: f64 = 5.0;

/// For each source index, the ends in seconds of the epochs that released it.
pub struct Releases(BTreeMap<u32, Vec<f64>>);

impl Releases {
    /// Adds an epoch in which each member receives the records that `create_records` returns.
    fn run_epoch(
        &mut self,
        members: &mut [Member],
        close_seconds: f64,
        mut create_records: impl FnMut(usize) -> Vec<FlowRecord>,
    ) {
        let mut vote_counts = BTreeMap::<u64, usize>::new();
        for (index, member) in members.iter_mut().enumerate() {
            let votes = list_votes(&member.run_epoch(create_records(index)).report);
            for prefix in votes.iter().filter(|prefix| prefix.level == Level::V4Slash24) {
                *vote_counts.entry(prefix.index).or_default() += 1;
            }
        }
        for (prefix, _) in vote_counts.into_iter().filter(|(_, count)| *count >= MIN_REPORTERS) {
            self.0.entry((prefix as u32 - (64 << 16)) / 256).or_default().push(close_seconds);
        }
    }

    /// Returns the fraction of the attackers that were ever released.
    pub fn get_recall(&self) -> f64 {
        self.0.range(..ATTACKER_COUNT).count() as f64 / f64::from(ATTACKER_COUNT)
    }

    /// Returns the median over all attackers of the seconds from onset to the first release.
    pub fn find_median_delay(&self) -> Option<f64> {
        let attackers = self.0.range(..ATTACKER_COUNT);
        let mut delays: Vec<_> =
            attackers.map(|(&index, ends)| ends[0] - get_onset(index)).collect();
        delays.sort_by(f64::total_cmp);
        delays.get(ATTACKER_COUNT as usize / 2).copied()
    }

    pub fn count_false_listings(&self) -> usize {
        self.0.range(ATTACKER_COUNT..).count()
    }

    /// Returns the fraction of the flood's second half in which an attacker is released.
    pub fn get_flood_coverage(&self) -> f64 {
        let half_seconds = f64::from(FLOOD_EPOCH_COUNT / 2) * EPOCH_LENGTH;
        let epoch_count = self.0.values().flatten().filter(|&&end| end > half_seconds).count();
        epoch_count as f64 / f64::from(ATTACKER_COUNT * FLOOD_EPOCH_COUNT / 2)
    }
}

/// Returns one host in each /16.
fn get_source(index: u32) -> IpAddr {
    Ipv4Addr::from_bits((64 << 24) + (index << 16) + 1).into()
}

/// Spreads the attackers' onsets evenly over the first epoch.
fn get_onset(index: u32) -> f64 {
    f64::from(index % ATTACKER_COUNT) / f64::from(ATTACKER_COUNT) * EPOCH_LENGTH
}

/// The times of the sampled packets of one source at one member.
struct PoissonProcess {
    rate: f64,
    next_seconds: f64,
}

impl PoissonProcess {
    fn new(rate: f64, start_seconds: f64, rng: &mut SeededRng) -> Self {
        Self { rate, next_seconds: start_seconds - rng.random::<f64>().ln() / rate }
    }

    fn count_until(&mut self, end_seconds: f64, rng: &mut SeededRng) -> usize {
        let mut count = 0;
        while self.next_seconds < end_seconds {
            *self = Self::new(self.rate, self.next_seconds, rng);
            count += 1;
        }
        count
    }
}

/// Scanners that draw their targets uniformly from all IPv4 addresses for 30 minutes.
#[derive(Clone)]
pub struct Scan {
    pub packets_per_second: f64,
    pub sampling_interval: u32,
    pub unused_prefix_length: u8,
    /// A probe is exported after its flow's inactive timeout.
    pub timeout_seconds: u32,
    pub settings: DetectionSettings,
}

impl Scan {
    pub fn run_trials(&self) -> Releases {
        let rng = &mut SeededRng::seed_from_u64(1);
        let hit_rate = self.packets_per_second / 2f64.powi(self.unused_prefix_length.into());
        let sources: Vec<_> = (0..ATTACKER_COUNT + INNOCENT_COUNT)
            .map(|index| {
                let probe = create_probe(get_source(index), 1);
                match index {
                    ..ATTACKER_COUNT => (probe, hit_rate),
                    _ if index % 2 == 0 => (probe, STRAY_RATE),
                    _ => (FlowRecord { tcp_flags: Some(SYN | ACK), ..probe }, BACKSCATTER_RATE),
                }
            })
            .collect();
        let (mut members, mut processes) = (Vec::new(), Vec::new());
        for _ in 0..MEMBER_COUNT {
            members.push(Member::new(&self.settings, &create_settings()));
            processes.push(Vec::from_iter((0..).zip(&sources).map(|(index, (_, rate))| {
                let sampled_rate = MAX_PROBE_RATE.min(rate / f64::from(self.sampling_interval));
                PoissonProcess::new(sampled_rate, get_onset(index), rng)
            })));
        }
        let mut releases = Releases(BTreeMap::new());
        let (unused_space, mut target_rng) =
            (create_settings().unused_space[0], SeededRng::seed_from_u64(2));
        for epoch_number in 1..=SCAN_EPOCH_COUNT {
            let close_seconds = f64::from(epoch_number) * EPOCH_LENGTH;
            let exported_seconds = close_seconds - f64::from(self.timeout_seconds);
            releases.run_epoch(&mut members, close_seconds, |member_index| {
                let counts = (processes[member_index].iter_mut())
                    .map(|process| process.count_until(exported_seconds, rng));
                let records = sources.iter().zip(counts);
                records
                    .flat_map(|((record, _), count)| std::iter::repeat_n(*record, count))
                    .map(|record| FlowRecord {
                        dst_addr: draw_address(unused_space, &mut target_rng),
                        ..record
                    })
                    .collect()
            });
        }
        releases
    }
}

/// NTP reflectors that each send one flow to a victim at each of three members for 10 minutes.
pub struct Flood {
    /// The rate of one reflector to one victim.
    pub packets_per_second: f64,
    pub sampling_interval: u32,
    /// A flow is exported after each active timeout.
    pub timeout_seconds: u32,
}

impl Flood {
    pub fn run_trials(&self) -> Releases {
        let rng = &mut SeededRng::seed_from_u64(1);
        let sampled_rate = self.packets_per_second / f64::from(self.sampling_interval);
        let timeout_seconds = f64::from(self.timeout_seconds);
        // A flow enters the exporter's cache with its first sampled packet.
        let mut flows = [(); MIN_REPORTERS].map(|()| {
            let create_process = |index| PoissonProcess::new(sampled_rate, get_onset(index), rng);
            (0..ATTACKER_COUNT).map(create_process).collect::<Vec<_>>()
        });
        let mut members = [(); MIN_REPORTERS].map(|()| Member::default());
        let mut releases = Releases(BTreeMap::new());
        for epoch_number in 1..=FLOOD_EPOCH_COUNT {
            let close_seconds = f64::from(epoch_number) * EPOCH_LENGTH;
            releases.run_epoch(&mut members, close_seconds, |member_index| {
                let mut records = Vec::new();
                for (index, flow) in (0..).zip(&mut flows[member_index]) {
                    let source = get_source(index);
                    while flow.next_seconds + timeout_seconds < close_seconds {
                        let packets = flow.count_until(flow.next_seconds + timeout_seconds, rng);
                        let victim = get_used_address(source, 1, 1);
                        records.push(FlowRecord {
                            sampling_interval: self.sampling_interval.try_into().ok(),
                            duration_millis: Some(self.timeout_seconds * 1000),
                            ..create_udp(source, victim, (123, 80), packets as u64, 468)
                        });
                    }
                }
                records
            });
        }
        releases
    }
}
