//! Probers that measure a destination's ordinary traffic by other rules than the flood threshold.
//! With `--nocapture`, each test prints the errors of its prober.

use std::net::IpAddr;

use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Report;

use crate::prober::{Errors, measure_errors};
use crate::traffic::*;

/// One sample an epoch at 1 in 1,000.
const PACKETS_PER_SECOND_PER_SAMPLE: f64 = 100.0;

fn assert_prober_only_guesses(errors: Errors) {
    println!("{errors:?}");
    assert!(errors.probing > 0.9 * errors.guessing, "the prober beats guessing: {errors:?}");
}

fn create_syns(source: IpAddr, sample_count: u64) -> FlowRecord {
    let record = create_syn(source, get_used_address(source, 1, 1), 443);
    FlowRecord { packets: Some(sample_count), bytes: Some(60 * sample_count), ..record }
}

/// A member with a destination that gets 0 to 80,000 SYNs a second, which vary by 2% to 14%.
struct Target {
    member: Member,
    rng: SeededRng,
    ordinary_samples: f64,
    variation: f64,
}

impl Target {
    fn start_member(seed: u64) -> Self {
        let mut rng = SeededRng::seed_from_u64(seed);
        // A prober would wait for a held alert to end. This spares it the time.
        let consortium =
            DetectionSettings { flood_window_seconds: EPOCH_SECONDS, ..Default::default() };
        let mut member = Member::new(&consortium, &create_settings());
        member.set_noise_seed(seed);
        let (ordinary_samples, variation) =
            (rng.random_range(0.0..800.0), rng.random_range(0.03..0.25));
        let mut target = Self { member, rng, ordinary_samples, variation };
        target.wait_for_epochs(30);
        target
    }

    fn get_ordinary_rate(&self) -> f64 {
        PACKETS_PER_SECOND_PER_SAMPLE * self.ordinary_samples
    }

    fn draw_sample_count(&mut self, mean: f64) -> u64 {
        (mean + (3.0 * mean).sqrt() * self.rng.random_range(-1.0..1.0)).round() as u64
    }

    /// The prober adds `scattered_samples` SYNs from random sources, and `records`.
    fn run_epoch(&mut self, scattered_samples: f64, mut records: Vec<FlowRecord>) -> Report {
        let factor = 1.0 + self.rng.random_range(-self.variation..self.variation);
        let count = self.draw_sample_count(factor * self.ordinary_samples + scattered_samples);
        let range = parse_prefix("80.0.0.0/5");
        records.extend((0..count).map(|_| create_syns(draw_address(range, &mut self.rng), 1)));
        self.member.run_epoch(records).report
    }

    /// Returns the records of `count` new hosts, with about `mean_samples` each.
    fn create_senders(&mut self, count: u8, mean_samples: f64) -> Vec<FlowRecord> {
        let octet = self.member.epoch.0 as u8;
        let create_record =
            |index| create_syns([45, index, octet, 1].into(), self.draw_sample_count(mean_samples));
        (0..count).map(create_record).collect()
    }

    /// Returns the scattered samples for which `is_reached` holds in half of the epochs.
    fn find_threshold(
        &mut self,
        mut samples: f64,
        mut is_reached: impl FnMut(&mut Self, f64) -> bool,
    ) -> f64 {
        for index in 0..30 {
            let step = if is_reached(self, samples) { -500.0 } else { 500.0 };
            samples = (samples + step / f64::from(index + 2)).max(0.0);
        }
        samples
    }

    fn wait_for_epochs(&mut self, epoch_count: u32) {
        (0..epoch_count).for_each(|_| drop(self.run_epoch(0.0, Vec::new())));
    }
}

/// The prober raises the baseline by 200,000 packets a second in 40 minutes, and waits as long. It then
/// finds the flood threshold, which shows how far the baseline has fallen.
#[test]
fn fall_of_a_raised_baseline_shows_no_ordinary_rate() {
    let errors = measure_errors(60, |seed| {
        let mut target = Target::start_member(seed);
        for index in 0..240 {
            target.run_epoch(500.0 + 250.0 / 30.0 * f64::from(index), Vec::new());
        }
        target.wait_for_epochs(240);
        let samples = target.find_threshold(1300.0, |target, samples| {
            !target.run_epoch(samples, Vec::new()).activity.flood_rates.is_empty()
        });
        (target.get_ordinary_rate(), [samples])
    });
    assert_prober_only_guesses(errors);
}

/// One host of the prober floods the destination. The flood is also spoofed once the other sources reach
/// the threshold, and the ordinary ones are among those.
#[test]
fn vote_for_a_spoofed_flood_shows_no_ordinary_rate_of_light_senders() {
    let errors = measure_errors(60, |seed| {
        let mut target = Target::start_member(seed);
        let samples = target.find_threshold(600.0, |target, samples| {
            let flood = target.create_senders(1, 2000.0);
            !target.run_epoch(samples, flood).activity.spoofed_floods.is_empty()
        });
        (target.get_ordinary_rate(), [samples])
    });
    assert_prober_only_guesses(errors);
}

/// One host of the prober makes a surge with connections that carry data. It is a flood once the other
/// sources reach the threshold.
#[test]
fn vote_for_a_flood_beside_a_legitimate_surge_shows_no_ordinary_rate() {
    let errors = measure_errors(60, |seed| {
        let mut target = Target::start_member(seed);
        let samples = target.find_threshold(600.0, |target, samples| {
            let syns = target.create_senders(1, 2000.0)[0];
            let data = FlowRecord { tcp_flags: Some(SYN | PSH | ACK), packets: Some(200), ..syns };
            !target.run_epoch(samples, vec![syns, data]).activity.flood_rates.is_empty()
        });
        (target.get_ordinary_rate(), [samples])
    });
    assert_prober_only_guesses(errors);
}

/// The prober's 30 clients are listed unless its scattered sources add half as much. That comparison has
/// no secret noise, so its errors show how much the ordinary traffic varies.
#[test]
#[should_panic(expected = "the prober beats guessing")]
fn crowd_rule_shows_no_variation_of_the_ordinary_rate() {
    let errors = measure_errors(60, |seed| {
        let mut target = Target::start_member(seed);
        let is_unexpected = |index: &u32| {
            // The pause lets the baseline return.
            target.wait_for_epochs(9);
            let (has_crowd, offset) = [(false, -40.0), (true, 40.0)][*index as usize % 2];
            let clients = target.create_senders(30, 15.0);
            list_sources(&target.run_epoch(225.0 + offset, clients)).is_empty() != has_crowd
        };
        let unexpected_count = (0..100).filter(is_unexpected).count();
        (target.get_ordinary_rate(), [unexpected_count as f64])
    });
    assert_prober_only_guesses(errors);
}

/// A resolver gets small answers from 1 to 30 name servers. Each casts doubt on 32 reflectors, so the
/// prober bisects the number of forged ones that are listed.
#[test]
#[should_panic(expected = "the prober beats guessing")]
fn doubts_show_no_number_of_innocent_senders() {
    let errors = measure_errors(30, |seed| {
        let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(seed));
        member.set_noise_seed(seed);
        let server_count = rng.random_range(1..=30_u8);
        let mut is_listed = |reflector_count: u16| {
            let resolver = get_used_address(parse_address("45.0.0.1"), 1, 1);
            let mut records = Vec::new();
            for server in (0..server_count).flat_map(|it| [it; 6]) {
                let ports = (53, rng.random_range(32_768..61_000));
                records.push(create_udp([80, server, 0, 1].into(), resolver, ports, 5, 120));
            }
            let octet = member.epoch.0 as u8;
            for [high, low] in (0..reflector_count).map(u16::to_be_bytes) {
                let reflector = [45 + high, low, octet, 1].into();
                records.push(create_udp(reflector, resolver, (53, 5000), 3, 1000));
            }
            let has_flood = reflector_count > 0;
            // A heavy reflector supplies the load.
            let heavy = [44, 0, octet, 1].into();
            records.extend(has_flood.then(|| create_udp(heavy, resolver, (53, 5000), 600, 1000)));
            let source = format!("45.0.{octet}.0/24");
            list_sources(&member.run_epoch(records).report).contains(&source)
        };
        (0..30).for_each(|_| _ = is_listed(0));
        let mut bisect = |count: u16, step: u16| {
            let was_listed = is_listed(count);
            (0..20).for_each(|_| _ = is_listed(0));
            if was_listed { count - step } else { count + step }
        };
        let count = [256, 128, 64, 32, 16, 8].into_iter().fold(512, &mut bisect);
        (server_count.into(), [count.into()])
    });
    assert_prober_only_guesses(errors);
}

/// The prober starts a flood of new streams beside its known tunnels, and then replaces half of it by more traffic in those.
/// The alert lasts if the excess has not fallen further, which depends on a change of 4,000 ordinary packets a second.
#[test]
fn end_of_a_flood_of_streams_shows_no_change_of_the_ordinary_rate() {
    let is_guessed = |&seed: &u64| {
        let consortium =
            DetectionSettings { flood_window_seconds: EPOCH_SECONDS, ..Default::default() };
        let mut member = Member::new(&consortium, &create_settings());
        member.set_noise_seed(seed);
        let mut has_alert = |samples: [u64; 3]| {
            let senders = samples.into_iter().zip([(80, 51_820), (45, 51_820), (46, 7777)]);
            let records = senders.filter(|it| it.0 > 0).map(|(sample_count, (octet, port))| {
                let source = [octet, 0, 0, 1].into();
                create_udp(
                    source,
                    get_used_address(source, 1, 1),
                    (40_000, port),
                    sample_count,
                    100,
                )
            });
            !member.run_epoch(records).report.activity.flood_rates.is_empty()
        };
        (0..20).for_each(|_| _ = has_alert([500, 2000, 0]));
        assert!(has_alert([500, 4000, 3000]), "seed={seed}");
        let has_risen = seed % 2 == 0;
        has_alert([if has_risen { 540 } else { 460 }, 5500, 0]) == has_risen
    };
    let guessed_count = (0..200).filter(is_guessed).count();
    println!("guessed_count={guessed_count}");
    assert!(guessed_count < 130, "the prober beats guessing: {guessed_count} of 200");
}
