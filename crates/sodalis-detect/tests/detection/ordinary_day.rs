//! A day of ordinary traffic with daily rises, pauses, reroutes, bursty exporters and restarts.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_flow::FlowRecord;
use sodalis_sketch::{Level, Vector};

use crate::flood_traffic::*;
use crate::traffic::*;

const HOUR: u32 = 360;
/// The first epoch of each restart, and the epochs for which the gateway is down.
const RESTARTS: [(u32, u32); 4] = [(6, 1), (HOUR + 200, 0), (7 * HOUR + 20, 30), (15 * HOUR, 270)];
/// A collector is unreachable while the day's second rise starts.
const PARTIAL_EPOCHS: Range<u32> = 17 * HOUR - 100..18 * HOUR;
/// The epochs of each hour, from the second on, in which one service is flooded.
const FLOOD_EPOCHS: Range<u32> = 280..310;
const SCAN_EPOCHS: Range<u32> = 240..300;

/// Senders of one vector to one /24.
struct Service {
    vector: Vector,
    sender_count: u8,
    exporter: u8,
    /// The epochs between the exports of a sender.
    export_epochs: u32,
    /// Whether the senders are exported in different epochs, and not in one flush.
    is_staggered: bool,
    /// The total packets a second in each epoch.
    get_rate: fn(u32) -> f64,
    /// The epoch from which the traffic goes to another /16.
    reroute_epoch: u32,
}

impl Service {
    const fn new(vector: Vector, sender_count: u8, get_rate: fn(u32) -> f64) -> Self {
        let (exporter, export_epochs, reroute_epoch) = (1, 1, u32::MAX);
        Self {
            vector,
            sender_count,
            exporter,
            export_epochs,
            is_staggered: false,
            get_rate,
            reroute_epoch,
        }
    }

    fn get_destination(&self, index: usize, epoch_index: u32) -> IpAddr {
        [198, 18 + u8::from(epoch_index >= self.reroute_epoch), index as u8, 10].into()
    }
}

/// Rises by 22,000 packets a second in each 300 s for 100 minutes, twice a day, and falls as fast.
fn get_daily_rate(epoch_index: u32) -> f64 {
    let time = f64::from(epoch_index % (12 * HOUR)) - f64::from(5 * HOUR);
    10_000.0 + 22_000.0 / 30.0 * time.min(1800.0 - time).clamp(0.0, 600.0)
}

/// Pauses for 5 minutes, 30 minutes and 3 hours.
fn get_paused_fraction(epoch_index: u32) -> f64 {
    let pauses = [HOUR..HOUR + 30, 3 * HOUR..3 * HOUR + 180, 9 * HOUR..12 * HOUR];
    f64::from(!pauses.iter().any(|pause| pause.contains(&epoch_index)))
}

const SERVICES: [Service; 11] = [
    Service::new(Vector::SynAck, 20, get_daily_rate),
    Service::new(Vector::Dns, 5, get_daily_rate),
    Service {
        export_epochs: 6,
        is_staggered: true,
        ..Service::new(Vector::Gre, 30, get_daily_rate)
    },
    Service::new(Vector::SynAck, 1, |index| 40_000.0 * get_paused_fraction(index)),
    Service {
        export_epochs: 6,
        is_staggered: true,
        ..Service::new(Vector::Gre, 30, |index| 300_000.0 * get_paused_fraction(index))
    },
    Service { reroute_epoch: 4 * HOUR, ..Service::new(Vector::Dns, 2, |_| 60_000.0) },
    Service { reroute_epoch: 13 * HOUR, ..Service::new(Vector::Udp, 10, |_| 250_000.0) },
    Service { exporter: 2, export_epochs: 6, ..Service::new(Vector::SynAck, 1, |_| 40_000.0) },
    Service { exporter: 2, export_epochs: 6, ..Service::new(Vector::Gre, 3, |_| 30_000.0) },
    Service {
        exporter: 3,
        export_epochs: 6,
        is_staggered: true,
        ..Service::new(Vector::Gre, 20, |index| 400_000.0 * f64::from(index >= 2 * HOUR + 50))
    },
    Service {
        exporter: 4,
        ..Service::new(Vector::AckRst, 20, |index| 200_000.0 * f64::from(index >= 8 * HOUR))
    },
];

fn add_services(member: &mut Member, epoch_index: u32, rng: &mut SeededRng) {
    for (index, service) in SERVICES.iter().enumerate() {
        let Service { vector, export_epochs, is_staggered, .. } = *service;
        let rate = (service.get_rate)(epoch_index) * rng.random_range(0.95..1.05);
        let is_due = |sender: &u8| {
            let phase = if is_staggered { u32::from(*sender) } else { 3 };
            rate > 0.0 && (epoch_index + phase).is_multiple_of(export_epochs)
        };
        let create_record = |sender| {
            let mean = rate * f64::from(export_epochs) / f64::from(service.sender_count) / 100.0;
            let packets = mean + (3.0 * mean).sqrt() * rng.random_range(-1.0..1.0);
            let source = [46 + index as u8, sender, 0, 7].into();
            FlowRecord {
                packets: Some(packets.max(1.0) as u64),
                bytes: Some(packets.max(1.0) as u64 * 550),
                duration_millis: Some(export_epochs * 10_000),
                ..create_traffic(vector, source, service.get_destination(index, epoch_index), 0)
            }
        };
        member.counter.set_exporter(std::net::IpAddr::from([10, 0, 0, service.exporter]));
        member.add_records((0..service.sender_count).filter(is_due).map(create_record));
    }
}

/// Returns the flood of `epoch_index`, which has other sources and another victim in each hour.
fn create_flood(epoch_index: u32, seed: u64) -> Vec<FlowRecord> {
    let hour = epoch_index / HOUR;
    if hour == 0 || !FLOOD_EPOCHS.contains(&(epoch_index % HOUR)) {
        return Vec::new();
    }
    let index = (hour as usize + seed as usize) % SERVICES.len();
    let (vector, victim) =
        (SERVICES[index].vector, SERVICES[index].get_destination(index, epoch_index));
    // A few flows of ACKs are no flood.
    let vector = if vector == Vector::AckRst { Vector::Syn } else { vector };
    (0..20)
        .map(|bot| create_traffic(vector, [45, hour as u8, bot, 1].into(), victim, 20_000))
        .collect()
}

/// Returns the probes of `epoch_index`: in each hour, another host scans unused space for 10 minutes.
fn create_scan(epoch_index: u32) -> Vec<FlowRecord> {
    let scanner = [44, (epoch_index / HOUR) as u8, 0, 1].into();
    let is_active = SCAN_EPOCHS.contains(&(epoch_index % HOUR));
    let indices = (0..5).filter(|_| is_active).map(|offset| (5 * epoch_index + offset) as u8);
    indices.map(|index| create_probe(scanner, index)).collect()
}

fn check_day(seed: u64) {
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(seed));
    member.set_noise_seed(seed);
    let mut start_index = 0;
    for epoch_index in 0..24 * HOUR {
        if let Some((_, length)) = RESTARTS.iter().find(|restart| restart.0 == epoch_index) {
            restart_member(&mut member, (*length).into());
            start_index = epoch_index + length;
        }
        if epoch_index < start_index {
            continue;
        }
        add_services(&mut member, epoch_index, &mut rng);
        let attacks = [create_flood(epoch_index, seed), create_scan(epoch_index)].concat();
        let held = create_flood(epoch_index.saturating_sub(WINDOW_EPOCHS - 1), seed);
        let attackers =
            BTreeSet::from_iter(attacks.iter().chain(&held).map(|record| record.src_addr));
        member.counter.set_exporter(std::net::IpAddr::from([10, 0, 0, 1]));
        member.add_records(attacks);
        if epoch_index == start_index || PARTIAL_EPOCHS.contains(&epoch_index) {
            member.detector.exclude_from_baselines();
        }
        let report = member.run_epoch([]).report;
        let hosts = list_votes(&report).into_iter().filter(|it| it.level == Level::V4Slash32);
        assert_eq!(
            BTreeSet::from_iter(hosts.map(|prefix| prefix.to_network().addr())),
            attackers,
            "seed={seed} epoch_index={epoch_index}"
        );
        assert_eq!(
            list_sources(&report).len(),
            attackers.len(),
            "seed={seed} epoch_index={epoch_index}"
        );
    }
}

#[test]
fn ordinary_day_lists_only_the_floods_and_scans_that_are_added_to_it() {
    (0..3).into_par_iter().for_each(check_day);
}
