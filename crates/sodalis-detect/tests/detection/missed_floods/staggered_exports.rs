//! Floods on unknown UDP ports behind a router that exports each flow at another time of its interval.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_sketch::{Level, Report, Vector};

use crate::flood_traffic::*;
use crate::traffic::*;

/// Hosts in different /16s that each send one stream from `source_port` to one address.
#[derive(Debug)]
struct Streams {
    first_octet: u8,
    host_count: u8,
    source_port: u16,
    packets_per_second: u64,
    millis: Range<u32>,
    interval_millis: u32,
}

/// Returns the report of each of the 20 epochs that follow a member's warm-up.
fn run_streams(floods: &[Streams], seed: u64) -> Vec<Report> {
    let (mut epochs, mut rng) = (vec![Vec::new(); 20], SeededRng::seed_from_u64(seed));
    for flood @ Streams { millis, interval_millis, .. } in floods {
        for index in 0..flood.host_count {
            let (source, victim) = ([flood.first_octet, index, 0, 7], [198, 18, 1, 1]);
            let ports = (flood.source_port, rng.random_range(10_000..20_000));
            let (mut start, mut length) = (millis.start, rng.random_range(1..=*interval_millis));
            while start < millis.end {
                let end = millis.end.min(start + length);
                let packets = flood.packets_per_second * u64::from(end - start)
                    / (1_000_000 * u64::from(flood.host_count));
                epochs[end as usize / 10_000].push(FlowRecord {
                    duration_millis: Some(end - start),
                    age_millis: 9999 - end % 10_000,
                    ..create_udp(source.into(), victim.into(), ports, packets.max(1), 700)
                });
                (start, length) = (end, *interval_millis);
            }
        }
    }
    let mut member = create_idle_member();
    let run_epoch = |records| {
        member.counter.set_arrival(9999);
        run_records(&mut member, records)
    };
    epochs.into_iter().map(run_epoch).collect()
}

fn list_voted_vectors(reports: &[Report]) -> BTreeSet<Vector> {
    let votes = reports.iter().flat_map(|report| report.get_votes(Level::V4Slash24));
    votes.flat_map(|vote| vote.attributes.get_vectors().iter_flags()).collect()
}

#[test]
fn first_exports_of_reflectors_get_no_vote_for_a_direct_flood() {
    for (host_count, source_port) in [(200, 40_000), (120, 40_000), (50, 7777)] {
        for (seed, start_millis) in (0..10_000).step_by(1300).enumerate() {
            let flood = [Streams {
                first_octet: 45,
                host_count,
                source_port,
                packets_per_second: 1_000_000,
                millis: start_millis..190_000,
                interval_millis: 60_000,
            }];
            let reports = run_streams(&flood, seed as u64);
            assert_eq!(list_voted_vectors(&reports), [Vector::UdpReflection].into(), "{flood:?}");
            assert_eq!(list_hosts(&reports[13]).len(), usize::from(host_count), "{flood:?}");
        }
    }
}

#[test]
fn bots_that_share_a_source_port_get_votes_for_a_direct_flood() {
    for (host_count, interval_millis, end_millis, index) in [
        (30, 5000, 190_000, 2),
        (30, 15_000, 190_000, 3),
        (60, 15_000, 190_000, 4),
        (20, 60_000, 190_000, 12),
        (60, 60_000, 190_000, 12),
        (30, 60_000, 9000, 0),
        (30, 60_000, 25_000, 2),
    ] {
        let flood = [Streams {
            first_octet: 45,
            host_count,
            source_port: 40_000,
            packets_per_second: 1_000_000,
            millis: 0..end_millis,
            interval_millis,
        }];
        let reports = run_streams(&flood, 1);
        assert_eq!(list_voted_vectors(&reports), [Vector::Udp].into(), "{flood:?}");
        assert!(10 * list_hosts(&reports[index]).len() >= 8 * usize::from(host_count), "{flood:?}");
    }
}

#[test]
fn end_of_one_of_two_reflections_adds_no_direct_flood() {
    for interval_millis in [5000, 15_000, 60_000] {
        let create_flood =
            |first_octet, host_count, source_port, packets_per_second, millis| Streams {
                first_octet,
                host_count,
                source_port,
                packets_per_second,
                millis,
                interval_millis,
            };
        let ended = create_flood(45, 30, 8888, 1_500_000, 0..100_000);
        let lasting = create_flood(46, 250, 7777, 400_000, 50_000..190_000);
        let lasting = Streams { interval_millis: 15_000, ..lasting };
        for (index, report) in run_streams(&[ended, lasting], 1).iter().enumerate().skip(9) {
            assert_eq!(
                Vec::from_iter(report.activity.flood_rates.keys()),
                [&Vector::UdpReflection],
                "interval_millis={interval_millis} index={index}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "reflectors have votes for a direct flood")]
fn reflectors_that_join_later_get_no_vote_for_a_direct_flood() {
    let floods = [(45, 0), (46, 30_000), (47, 60_000)].map(|(first_octet, start_millis)| Streams {
        first_octet,
        host_count: 40,
        source_port: 40_000,
        packets_per_second: 400_000,
        millis: start_millis..190_000,
        interval_millis: 5000,
    });
    let vectors = list_voted_vectors(&run_streams(&floods, 1));
    assert!(vectors.contains(&Vector::UdpReflection));
    assert!(!vectors.contains(&Vector::Udp), "reflectors have votes for a direct flood");
}

#[test]
fn bots_that_stop_one_after_the_other_get_votes_for_a_direct_flood() {
    for (host_count, source_port, step_millis) in
        [(30, 40_000, 700), (60, 40_000, 900), (8, 7777, 1000), (12, 7777, 3000)]
    {
        let floods = Vec::from_iter((0..host_count).map(|index| Streams {
            first_octet: 11 + index,
            host_count: 1,
            source_port,
            packets_per_second: 150_000,
            millis: 0..3000 + step_millis * u32::from(index),
            interval_millis: u32::MAX / 2,
        }));
        let reports = run_streams(&floods, 1);
        let hosts = BTreeSet::from_iter(reports[..7].iter().flat_map(list_hosts));
        assert_eq!(hosts.len(), usize::from(host_count), "source_port={source_port}");
        assert_eq!(list_voted_vectors(&reports), [Vector::Udp].into(), "host_count={host_count}");
    }
}
