//! Floods of a /16 or /32 whose sources cannot be named.

use std::net::IpAddr;

use rand::{Rng, SeedableRng};
use sodalis_detect::DestinationOverride;
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::*;

/// Returns the records of an epoch with `packets_per_second` from random sources to `prefix_count` prefixes.
pub fn create_spoofed_flood(
    (vector, sources): (Vector, &str),
    packets_per_second: u64,
    prefix_count: u8,
    rng: &mut SeededRng,
) -> Vec<FlowRecord> {
    let sources = parse_prefix(sources);
    let create_record = |_| {
        let source = draw_address(sources, rng);
        let destination = get_used_address(source, rng.random_range(0..prefix_count), 1);
        FlowRecord { bytes: Some(60), ..create_traffic(vector, source, destination, 100) }
    };
    (0..packets_per_second / 100).map(create_record).collect()
}

pub const SPOOFED_SYNS: (Vector, &str) = (Vector::Syn, "64.0.0.0/3");

#[test]
fn spoofed_flood_of_a_region_gets_an_alert_and_is_not_learned() {
    let mut rng = SeededRng::seed_from_u64(1);
    for (kind, region) in [
        (SPOOFED_SYNS, "198.18.0.0/16"),
        ((Vector::Udp, "64.0.0.0/3"), "198.18.0.0/16"),
        ((Vector::Syn, "2a00::/12"), "2001:db8::/32"),
    ] {
        let mut member = create_idle_member();
        for index in 0..45 {
            let output = member.run_epoch(create_spoofed_flood(kind, 400_000, 120, &mut rng));
            let [flood] = &output.evidence.flooded_destinations[..] else {
                panic!("{kind:?} index={index}: expected one flooded destination");
            };
            assert_eq!((flood.prefix, flood.spoofed), (parse_prefix(region), true));
            let rate = flood.packets_per_second;
            assert!((300_000..500_000).contains(&rate), "{kind:?} index={index} rate={rate}");
        }
        run_idle_epochs(&mut member, 20);
        let bots = create_spoofed_flood(kind, 2000, 1, &mut rng).into_iter().flat_map(|bot| {
            (0..100).map(move |index| FlowRecord {
                dst_addr: get_used_address(bot.src_addr, index, 1),
                src_port: Some(41_001 + u16::from(index)),
                ..bot
            })
        });
        assert_eq!(list_sources(&run_records(&mut member, bots)).len(), 20, "{kind:?}");
    }
}

#[test]
fn daily_rise_of_a_large_region_gets_no_alert() {
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    for index in 0..100 {
        let records = create_spoofed_flood(SPOOFED_SYNS, 10_000 + 3000 * index, 120, &mut rng);
        assert!(run_records(&mut member, records).activity.flood_rates.is_empty(), "{index}");
    }
}

#[test]
fn surge_of_single_prefixes_is_no_flood_of_their_region() {
    let (mut settings, mut rng) = (create_settings(), SeededRng::seed_from_u64(1));
    let prefix = parse_prefix("198.18.0.0/22");
    settings.detection.overrides =
        vec![DestinationOverride { prefix, flood_min_packets_per_second: 2_000_000 }];
    let mut member = Member::new(&DetectionSettings::default(), &settings);
    run_idle_epochs(&mut member, 4);
    for index in 0..30 {
        let mut records = create_spoofed_flood(SPOOFED_SYNS, 400_000, 4, &mut rng);
        let flood = create_spoofed_flood(SPOOFED_SYNS, 100_000, 1, &mut rng).into_iter();
        let dst_addr = IpAddr::from([198, 18, 9, 1]);
        records.extend(flood.map(|it| FlowRecord { dst_addr, ..it }).filter(|_| index < 15));
        let floods = member.run_epoch(records).evidence.flooded_destinations;
        assert!(floods.iter().all(|it| it.prefix.prefix_len() == 24), "index={index}");
    }
}

#[test]
fn sampling_error_of_a_steady_region_gets_no_alert() {
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    for index in 0..60 {
        let records = create_spoofed_flood(SPOOFED_SYNS, 2_000_000, 120, &mut rng).into_iter();
        let sampling_interval = std::num::NonZeroU32::new(16_384);
        let samples =
            records.filter(|_| rng.random()).map(|it| FlowRecord { sampling_interval, ..it });
        let floods = member.run_epoch(samples).evidence.flooded_destinations;
        assert!(floods.iter().all(|it| it.prefix.prefix_len() == 24), "index={index}");
    }
}

#[test]
fn alert_of_a_region_ends_with_its_flood_during_a_daily_rise() {
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    for index in 0..150 {
        let is_flooded = (80..110).contains(&index);
        let rate = 100_000 + 4000 * index + 300_000 * u64::from(is_flooded);
        let report =
            run_records(&mut member, create_spoofed_flood(SPOOFED_SYNS, rate, 120, &mut rng));
        let has_alert = !report.activity.flood_rates.is_empty();
        assert!(has_alert == is_flooded || (110..120).contains(&index), "index={index}");
    }
}

/// The allowance does not depend on the rate, so a tenth of the records suffices. They vary with the standard
/// error of 100,000 samples a second.
#[test]
#[should_panic(expected = "sampling error raises an alert")]
fn sampling_error_of_a_very_busy_region_gets_no_alert() {
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    for _ in 0..100 {
        let added_count: u64 = (0..12).map(|_| rng.random_range(0..1000)).sum();
        let records =
            create_spoofed_flood(SPOOFED_SYNS, 100 * (94_000 + added_count), 120, &mut rng);
        let floods = member.run_epoch(records).evidence.flooded_destinations;
        assert!(
            floods.iter().all(|it| it.prefix.prefix_len() == 24),
            "sampling error raises an alert"
        );
    }
}
