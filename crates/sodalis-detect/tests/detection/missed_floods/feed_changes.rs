//! Reloads and restarts that give the same traffic another feed.

use std::net::IpAddr;

use rand::SeedableRng;
use sodalis_detect::Counter;
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::*;

/// Returns the records of an epoch with `packets_per_second` of UDP from random sources to one address.
fn create_light_traffic(packets_per_second: u32, rng: &mut SeededRng) -> Vec<FlowRecord> {
    let (sources, victim) = (parse_prefix("80.0.0.0/5"), parse_address("198.18.1.1"));
    let create_record = |_| create_udp(draw_address(sources, rng), victim, (40_000, 7777), 1, 100);
    (0..packets_per_second / 100).map(create_record).collect()
}

fn create_noiseless_member() -> Member {
    let consortium = DetectionSettings { flood_noise_packets_per_second: 0, ..Default::default() };
    Member::new(&consortium, &create_settings())
}

pub fn add_unrelated_prefix(member: &mut Member) {
    let mut settings = create_settings();
    settings.address_space.push(parse_prefix("78.0.0.0/22"));
    member.counter = Counter::new(&settings.address_space, &settings.unused_space);
}

pub fn replace_exporter(member: &mut Member) {
    member.counter.set_exporter(IpAddr::from([10, 0, 0, 2]));
}

#[test]
fn warm_up_does_not_add_traffic_that_the_baseline_has() {
    let mut rng = SeededRng::seed_from_u64(1);
    for change_feed in [add_unrelated_prefix, replace_exporter] {
        for duration_millis in [0, 60_000] {
            let mut member = create_noiseless_member();
            for index in 0..35 {
                if index == 25 {
                    change_feed(&mut member);
                }
                let records = create_light_traffic(400_000, &mut rng).into_iter();
                let duration_millis = Some(duration_millis);
                let records = records.map(|it| FlowRecord { duration_millis, ..it });
                let rates = run_records(&mut member, records).activity.flood_rates;
                assert!(rates.is_empty(), "index={index} {rates:?}");
            }
            let report = run_records(&mut member, create_light_traffic(700_000, &mut rng));
            let rate = report.activity.flood_rates.get(&Vector::Udp).copied().unwrap_or(0);
            assert!(rate > 290_000, "duration_millis={duration_millis} rate={rate}");
        }
    }
}

#[test]
fn further_exporter_adds_its_traffic_beside_one_that_exports_each_minute() {
    let mut rng = SeededRng::seed_from_u64(1);
    for first_index in 24..30 {
        let mut member = create_noiseless_member();
        for index in 0..60 {
            if index >= first_index {
                add_separate_records(&mut member, create_light_traffic(150_000, &mut rng));
            }
            let records = create_light_traffic(if index % 6 == 0 { 900_000 } else { 0 }, &mut rng);
            let records =
                records.into_iter().map(|it| FlowRecord { duration_millis: Some(60_000), ..it });
            let rates = run_records(&mut member, records).activity.flood_rates;
            assert!(rates.is_empty(), "first_index={first_index} index={index} {rates:?}");
        }
    }
}
