//! Floods that are spread over a /16 or an IPv6 /32, and ordinary traffic that is spread like them.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_detect::MemberSettings;
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::{Level, Report, Vector};

use crate::flood_traffic::*;
use crate::traffic::*;

const VECTORS: [Vector; 6] =
    [Vector::Syn, Vector::SynAck, Vector::AckRst, Vector::Gre, Vector::Dns, Vector::Udp];
const HOUR: u32 = 360;

/// Traffic to random /24s from 198.18.0.0 on, or to random /48s from 2a0e:: on, 256 in each region.
#[derive(Clone, Debug)]
struct Traffic {
    vector: Vector,
    is_ipv6: bool,
    sources: Range<u16>,
    prefixes: Range<u16>,
    /// Whether a source sends to all `prefixes`, or to one.
    is_spread: bool,
    packets_per_second: u32,
    sampling_interval: u32,
}

impl Traffic {
    fn create_carpet(vector: Vector) -> Self {
        Self {
            vector,
            is_ipv6: false,
            sources: 0..10,
            prefixes: 0..256,
            is_spread: true,
            packets_per_second: 300_000,
            sampling_interval: 1000,
        }
    }

    fn with_rate(&self, packets_per_second: u32) -> Self {
        Self { packets_per_second, ..self.clone() }
    }

    fn draw_records(&self, rng: &mut SeededRng) -> Vec<FlowRecord> {
        let sample_count = self.packets_per_second * EPOCH_SECONDS / self.sampling_interval;
        // A higher interval keeps the records few.
        let factor = 1 + sample_count / 4000;
        let draw_record = |_| {
            let index = rng.random_range(self.sources.clone());
            let source: IpAddr = match self.is_ipv6 {
                true => [0x2a05, index, 0, 0, 0, 0, 0, 1].into(),
                false => [45 + (index >> 8) as u8, index as u8, 0, 7].into(),
            };
            let offset = if self.is_spread { rng.random() } else { index };
            let prefix = self.prefixes.start + offset % self.prefixes.len() as u16;
            let destination = get_destination(prefix, self.is_ipv6);
            let record = create_traffic(self.vector, source, destination, 100);
            let random_port = rng.random_range(32_768..=u16::MAX);
            FlowRecord {
                sampling_interval: NonZeroU32::new(factor * self.sampling_interval),
                src_port: record
                    .src_port
                    .map(|it| if self.vector.is_reflection() { it } else { random_port }),
                ..record
            }
        };
        (0..sample_count / factor).map(draw_record).collect()
    }
}

fn get_destination(prefix: u16, is_ipv6: bool) -> IpAddr {
    match is_ipv6 {
        true => [0x2a0e, prefix >> 8, prefix & 255, 0, 0, 0, 0, 1].into(),
        false => [198, 18 + (prefix >> 8) as u8, prefix as u8, 1].into(),
    }
}

/// A member with 16 regions of each family.
struct Simulation {
    settings: MemberSettings,
    member: Member,
    rng: SeededRng,
    listed_count: usize,
}

impl Simulation {
    fn new(unused_prefixes: Range<u16>) -> Self {
        let list_networks = |prefix, lengths: [u8; 2]| {
            [false, true].map(|is_ipv6| {
                let length = lengths[usize::from(is_ipv6)];
                ipnet::IpNet::new(get_destination(prefix, is_ipv6), length).unwrap().trunc()
            })
        };
        let settings = MemberSettings {
            address_space: (0..16).flat_map(|it| list_networks(it << 8, [16, 32])).collect(),
            unused_space: unused_prefixes.flat_map(|it| list_networks(it, [24, 48])).collect(),
            ..MemberSettings::default()
        };
        let member = Member::new(&DetectionSettings::default(), &settings);
        Self { settings, member, rng: SeededRng::seed_from_u64(1), listed_count: 0 }
    }

    fn create_idle(unused_prefixes: Range<u16>) -> Self {
        let mut simulation = Self::new(unused_prefixes);
        run_idle_epochs(&mut simulation.member, 30);
        simulation
    }

    fn restart_member(&mut self) {
        let saved = postcard::to_stdvec(&self.member.detector.save_window()).unwrap();
        let member = Member::new(&DetectionSettings::default(), &self.settings);
        // The samples of the flood window are not saved.
        self.listed_count = 0;
        self.member = Member { epoch: self.member.epoch, ..member };
        self.member.detector.restore_window(postcard::from_bytes(&saved).unwrap()).unwrap();
    }

    /// Runs an epoch of `traffic`, and returns the number of sources that are reported for a flood.
    fn run_epoch(&mut self, traffic: &[&Traffic]) -> usize {
        let records = traffic.iter().flat_map(|it| it.draw_records(&mut self.rng));
        count_flood_sources(&run_records(&mut self.member, records))
    }

    /// A change of the `expected` count may take a flood window, in which samples add up or votes are held.
    fn assert_listed_count(&mut self, traffic: &[&Traffic], epoch_count: u32, expected: usize) {
        let previous = std::mem::replace(&mut self.listed_count, expected);
        for _ in (1..WINDOW_EPOCHS).filter(|_| previous != expected) {
            assert!(self.run_epoch(traffic) <= previous.max(expected), "{traffic:?}");
        }
        for index in 0..epoch_count {
            let count = self.run_epoch(traffic);
            assert!(count >= expected, "sources are missed: index={index} {count} {traffic:?}");
            assert_eq!(count, expected, "index={index} {traffic:?}");
        }
    }
}

fn count_flood_sources(report: &Report) -> usize {
    let levels = Level::ALL.into_iter().filter(|level| level.is_source());
    let votes = levels.flat_map(|level| report.get_votes(level));
    votes.filter(|vote| !vote.attributes.get_vectors().is_empty()).count()
}

/// Calls `check` with a carpet bombing of each vector and family.
fn check_carpets(check: impl Fn(Traffic) + Sync) {
    VECTORS.into_par_iter().for_each(|vector| {
        for is_ipv6 in [false, true] {
            check(Traffic { is_ipv6, ..Traffic::create_carpet(vector) });
        }
    });
}

#[test]
fn packets_to_unused_space_hide_no_carpet_bombing() {
    check_carpets(|carpet| {
        for (used_count, packets_per_second, sampling_interval) in [
            (192, 400_000, 4096),
            (128, 2_000_000, 1000),
            (16, 5_000_000, 1),
            (16, 10_000_000, 100),
        ] {
            let carpet = Traffic { packets_per_second, sampling_interval, ..carpet.clone() };
            Simulation::create_idle(used_count..256).assert_listed_count(&[&carpet], 90, 10);
        }
    });
}

#[test]
fn packets_to_an_unflooded_region_hide_no_flood() {
    check_carpets(|carpet| {
        for (prefixes, unused_prefixes, other_rate) in [
            (0..256, 0..0, 70_000),
            (0..128, 0..0, 70_000),
            (0..1, 0..0, 70_000),
            (0..256, 240..512, 5_000_000),
        ] {
            let other = Traffic { prefixes: prefixes.end..512, ..carpet.with_rate(other_rate) };
            let flood = Traffic { prefixes, ..carpet.with_rate(200_000) };
            Simulation::create_idle(unused_prefixes).assert_listed_count(&[&flood, &other], 90, 10);
        }
    });
}

#[test]
fn constant_carpet_bombing_stays_listed_and_excuses_no_later_flood() {
    check_carpets(|carpet| {
        for (packets_per_second, sampling_interval) in [(200_000, 4096), (3_000_000, 100)] {
            let carpet = Traffic { packets_per_second, sampling_interval, ..carpet.clone() };
            let mut simulation = Simulation::create_idle(0..0);
            simulation.assert_listed_count(&[&carpet], HOUR / 2, 10);
            simulation.restart_member();
            simulation.assert_listed_count(&[&carpet], HOUR / 2, 10);
            simulation.assert_listed_count(&[], 10, 0);
            simulation.assert_listed_count(&[&Traffic { prefixes: 0..1, ..carpet }], 3, 10);
        }
    });
}

#[test]
fn carpet_bombing_that_varies_and_pauses_stays_listed() {
    check_carpets(|carpet| {
        let mut simulation = Simulation::create_idle(0..0);
        for _ in 0..5 {
            simulation.assert_listed_count(&[&carpet.with_rate(1_000_000)], 30, 10);
            simulation.assert_listed_count(&[&carpet], 30, 10);
            simulation.assert_listed_count(&[], 10, 0);
            simulation.assert_listed_count(&[&carpet], 10, 10);
        }
    });
}

#[test]
fn epochs_below_the_noisy_threshold_teach_no_usual_rate() {
    check_carpets(|carpet| {
        let mut simulation = Simulation::create_idle(0..0);
        (0..120).for_each(|_| _ = simulation.run_epoch(&[&carpet.with_rate(120_000)]));
        simulation.assert_listed_count(&[&carpet.with_rate(220_000)], 10, 10);
    });
}

#[test]
fn carpet_bombing_by_mostly_light_reflectors_stays_listed() {
    let heavy = Traffic::create_carpet(Vector::Dns).with_rate(60_000);
    let light = Traffic { sources: 256..10_000, ..heavy.with_rate(240_000) };
    let mut simulation = Simulation::create_idle(0..0);
    for index in 0..HOUR {
        // A light reflector has 1.5 samples in a window, so about half of them have had two in the last.
        let count = simulation.run_epoch(&[&heavy, &light]);
        assert!(
            count >= if index < 2 * WINDOW_EPOCHS { 10 } else { 5000 },
            "index={index}: {count}"
        );
    }
}

/// Rises by a third of the threshold in each 300 s for two hours.
fn get_daily_rate(epoch_index: u32) -> u32 {
    500_000 + 1100 * epoch_index.saturating_sub(HOUR / 2).min(2 * HOUR)
}

#[test]
fn daily_rise_of_a_whole_region_by_two_thresholds_in_300_seconds_lists_nobody() {
    check_carpets(|traffic| {
        let mut simulation = Simulation::new(0..0);
        for index in 0..2 * HOUR {
            let rate = 6 * get_daily_rate(index);
            let ordinary = Traffic { sources: 0..50, ..traffic.with_rate(rate) };
            simulation.assert_listed_count(&[&ordinary], 1, 0);
        }
    });
}

#[test]
fn daily_rise_of_a_whole_region_lists_only_the_carpet_bombing_within_it() {
    check_carpets(|carpet| {
        let mut simulation = Simulation::new(0..0);
        for index in 0..4 * HOUR {
            let ordinary = Traffic { sources: 256..300, ..carpet.with_rate(get_daily_rate(index)) };
            match (HOUR..2 * HOUR).contains(&index) {
                true => simulation.assert_listed_count(&[&ordinary, &carpet], 1, 10),
                false => simulation.assert_listed_count(&[&ordinary], 1, 0),
            }
        }
    });
}

#[test]
fn daily_rise_of_new_tunnels_prolongs_no_carpet_bombing() {
    let (carpet, mut simulation) = (Traffic::create_carpet(Vector::Gre), Simulation::new(0..0));
    for index in 0..4 * HOUR {
        let rate = get_daily_rate(index);
        let sources = 256..256 + (rate / 5000) as u16;
        let tunnels = Traffic { sources, is_spread: false, ..carpet.with_rate(rate) };
        match (HOUR..2 * HOUR).contains(&index) {
            true => simulation.assert_listed_count(&[&tunnels, &carpet], 1, 10),
            false => simulation.assert_listed_count(&[&tunnels], 1, 0),
        }
    }
}

#[test]
fn pause_and_reroute_of_a_region_after_a_carpet_bombing_list_nobody() {
    check_carpets(|carpet| {
        let ordinary = Traffic { sources: 256..276, ..carpet.clone() };
        let mut simulation = Simulation::new(0..0);
        simulation.assert_listed_count(&[&ordinary], 100, 0);
        simulation.assert_listed_count(&[&ordinary, &carpet], 90, 10);
        simulation.assert_listed_count(&[], 60, 0);
        simulation.assert_listed_count(&[&ordinary], 150, 0);
        simulation.assert_listed_count(&[&ordinary, &carpet], 90, 10);
        simulation.assert_listed_count(&[&Traffic { prefixes: 256..512, ..ordinary }], 100, 0);
    });
}

#[test]
fn carpet_bombing_behind_a_flushing_exporter_lists_only_its_sources_in_each_flush() {
    check_carpets(|carpet| {
        let carpet = carpet.with_rate(6 * carpet.packets_per_second);
        let ordinary = Traffic { sources: 256..276, ..carpet.clone() };
        let mut simulation = Simulation::new(128..256);
        for index in 0..90 {
            let mut records = ordinary.draw_records(&mut simulation.rng);
            let is_attacked = (30..60).contains(&index);
            if is_attacked {
                records.extend(carpet.with_rate(3_600_000).draw_records(&mut simulation.rng));
            }
            records
                .iter_mut()
                .for_each(|it| it.age_millis = simulation.rng.random_range(1..=60_000));
            add_separate_records(&mut simulation.member, records);
            let count = simulation.run_epoch(&[]);
            assert_eq!(count, 10 * usize::from(is_attacked), "index={index} {carpet:?}");
            (1..WINDOW_EPOCHS).for_each(|_| assert_eq!(simulation.run_epoch(&[]), count));
        }
    });
}

#[test]
fn sources_that_send_nine_tenths_to_unflooded_prefixes_stay_listed() {
    let flood = Traffic { prefixes: 0..1, ..Traffic::create_carpet(Vector::Dns) };
    let other = Traffic { prefixes: 1..256, ..flood.with_rate(2_700_000) };
    Simulation::create_idle(1..256).assert_listed_count(&[&flood, &other], 90, 10);
}

#[test]
fn gre_senders_with_one_destination_each_are_taken_for_tunnels() {
    let carpet =
        Traffic { sources: 0..100, is_spread: false, ..Traffic::create_carpet(Vector::Gre) };
    Simulation::create_idle(0..0).assert_listed_count(&[&carpet], 90, 0);
}

#[test]
fn carpet_bombing_that_grows_like_the_daily_rise_of_a_region_is_learned() {
    let carpet = Traffic::create_carpet(Vector::Dns);
    let mut simulation = Simulation::create_idle(0..0);
    (0..300).for_each(|index| _ = simulation.run_epoch(&[&carpet.with_rate(1000 * index)]));
    simulation.assert_listed_count(&[&carpet], 1, 0);
}
