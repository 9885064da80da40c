//! Floods and legitimate surges that differ only in their packet lengths, their flows or their crowd.

use rand::SeedableRng;
use rayon::prelude::*;
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::{TCP, UDP};
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::meter::PortChoice::{Ephemeral, Fixed};
use crate::meter::{Meter, Workload};
use crate::surge_models::{COUNTLESS, GRE, create_workload};
use crate::surges::{count_sources, list_meters};
use crate::traffic::*;

/// Returns the most sources with a vote, and the fewest, among the meters up to `max_interval`.
fn count_listed_sources(workloads: &[Workload], max_interval: u32) -> (usize, usize) {
    let meters = list_meters().filter(|meter| meter.sampling_interval <= max_interval);
    let counts = meters.map(|meter| count_sources(&meter.run_workloads(workloads, 240)).1);
    counts.fold((0, usize::MAX), |(most, fewest), count| (most.max(count), fewest.min(count)))
}

#[test]
#[rustfmt::skip]
fn floods_in_few_flows_or_from_few_senders_are_listed() {
    let create = create_workload;
    let floods = vec![
        ("slow UDP streams", 1000, create(UDP, (Ephemeral, Fixed(30_120)), &[(1, 0, 540..=540)], [500, 1, 1, 250_000])),
        ("slow streams of short packets", 1000, create(UDP, (Ephemeral, Fixed(30_120)), &[(1, 0, 64..=64)], [200, 1, 1, 200_000])),
        ("three UDP streams", 4096, create(UDP, (Ephemeral, Fixed(30_120)), &[(1, 0, 1052..=1052)], [3, 1, 1, 90_000])),
        ("streams of random lengths", 4096, create(UDP, (Ephemeral, Fixed(30_120)), &[(1, 0, 60..=1400)], [40, 1, 1, 200_000])),
        ("slow GRE streams", 1000, create(GRE, (Fixed(0), Fixed(0)), &[(1, 0, 564..=564)], [200, 1, 1, 200_000])),
        ("bare ACKs in four flows", 4096, create(TCP, (Ephemeral, Fixed(443)), &[(1, ACK, 40..=40)], [40, 4, 1, 200_000])),
        ("two SYN-ACK reflectors", 4096, create(TCP, (Fixed(80), Ephemeral), &[(1, SYN | ACK, 44..=44)], [2, COUNTLESS, 1, 200_000])),
        ("a /24 with random ports and lengths", 4096, create(UDP, (Ephemeral, Ephemeral), &[(1, 0, 60..=1400)], [40, COUNTLESS, 256, 200_000])),
        ("a /24 with fixed ports", 1000, create(UDP, (Fixed(40_001), Fixed(30_120)), &[(1, 0, 540..=540)], [12, COUNTLESS, 256, 200_000])),
        ("a /18 with fixed ports", 4096, create(UDP, (Fixed(40_000), Fixed(30_120)), &[(1, 0, 64..=64)], [40, COUNTLESS, 16_384, 200_000])),
    ];
    let find_error = |(name, max_interval, flood): (&str, u32, Workload)| {
        let expected_count = flood.sender_count as usize;
        let (_, fewest) = count_listed_sources(&[Workload { skew: 1.0, ..flood }], max_interval);
        (10 * fewest < 9 * expected_count).then(|| format!("{name}: {fewest} of {expected_count}"))
    };
    assert_eq!(floods.into_par_iter().filter_map(find_error).collect::<Vec<_>>(), [""; 0]);
}

#[test]
#[rustfmt::skip]
fn similar_legitimate_surges_list_nobody() {
    let create = create_workload;
    let add_households = |heavy: Workload| {
        let light = Workload { first_octet: 80, sender_count: 8000, skew: 1.0, ..heavy.clone() };
        vec![Workload { skew: 1.0, ..heavy }, light]
    };
    let surges = vec![
        ("small voice trunks", vec![create(UDP, (Ephemeral, Ephemeral), &[(1, 0, 200..=200)], [400, 15, 1, 200_000])]),
        ("calls to one port", vec![create(UDP, (Ephemeral, Fixed(10_000)), &[(1, 0, 200..=200)], [4, 1000, 1, 200_000])]),
        ("calls to a NAT pool", vec![create(UDP, (Ephemeral, Ephemeral), &[(1, 0, 200..=200)], [8, 800, 64, 320_000])]),
        ("GRE tunnels of 200 branches", vec![create(GRE, (Fixed(0), Fixed(0)), &[(1, 0, 80..=1476)], [200, 1, 1, 400_000])]),
        ("television feeds", vec![create(UDP, (Ephemeral, Fixed(9000)), &[(1, 0, 1360..=1360)], [30, 1, 1, 200_000])]),
        ("retries behind NATs", add_households(create(TCP, (Ephemeral, Fixed(443)), &[(1, SYN, 60..=60)], [200, COUNTLESS, 1, 100_000]))),
        ("resolvers of a new name server", add_households(create(UDP, (Ephemeral, Fixed(53)), &[(1, 0, 70..=110)], [20, COUNTLESS, 1, 150_000]))),
    ];
    let find_error = |(name, surge): (&str, Vec<Workload>)| {
        let (most, _) = count_listed_sources(&surge, u32::MAX);
        (most > 0).then(|| format!("{name}: {most}"))
    };
    assert_eq!(surges.into_par_iter().filter_map(find_error).collect::<Vec<_>>(), [""; 0]);
}

/// Each bot uses nearly every source port, so that every port is shared as those of reflectors are.
#[test]
fn unsampled_flood_with_random_ports_is_direct() {
    let flood = create_workload(
        UDP,
        (Ephemeral, Ephemeral),
        &[(1, 0, 540..=540)],
        [40, COUNTLESS, 1, 200_000],
    );
    let meter = Meter { sampling_interval: 1, flush_millis: 0, seed: 1 };
    let reports = meter.run_workloads(&[Workload { skew: 1.0, seconds: 60..70, ..flood }], 70);
    assert_eq!(count_sources(&reports), (0, 40));
    assert_eq!(Vec::from_iter(reports[6].activity.flood_rates.keys()), [&Vector::Udp]);
    assert_eq!(reports[6].activity.reflection_ports.len(), 0);
}

#[test]
fn spoofed_flood_that_grows_slowly_gives_an_alert() {
    let (range, victim) = (parse_prefix("64.0.0.0/3"), parse_address("198.18.1.1"));
    let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
    // It grows by 100 packets a second in each second.
    let alerts = Vec::from_iter((0..720).map(|index| {
        let flood = (0..10 * index).map(|_| create_syn(draw_address(range, &mut rng), victim, 443));
        !run_records(&mut member, flood).activity.flood_rates.is_empty()
    }));
    assert_eq!(alerts[660..], [true; 60]);
}

#[test]
fn new_resolver_with_the_victim_among_many_clients_is_learned_during_the_flood() {
    let resolver = create_senders(Vector::Dns, 46, 1, 1000)[0];
    let answers =
        (1..=12).map(|index| FlowRecord { dst_addr: [198, 18, index, 1].into(), ..resolver });
    let records = Vec::from_iter(answers.chain(create_senders(Vector::Dns, 45, 1, 300_000)));
    let mut member = create_idle_member();
    for index in 0..60 {
        let hosts = list_hosts(&run_records(&mut member, records.clone()));
        assert!(index < 8 || hosts == ["45.0.0.7"], "index={index}: {hosts:?}");
    }
}

#[test]
fn new_tunnels_beside_a_usual_one_of_the_same_length_are_not_listed() {
    let (mut member, usual) = (create_member(), create_senders(Vector::Gre, 45, 1, 10_000));
    (0..8).for_each(|_| _ = run_records(&mut member, usual.clone()));
    let records = [usual, create_senders(Vector::Gre, 46, 20, 10_000)].concat();
    assert_eq!(list_hosts(&run_records(&mut member, records)), [""; 0]);
}

#[test]
fn warm_up_of_an_added_exporter_is_reported() {
    let mut member = create_idle_member();
    assert!(!member.run_epoch([create_server_data()]).has_warm_up);
    let warm_ups = [(); 3].map(|()| {
        add_separate_records(&mut member, [create_server_data()]);
        member.run_epoch([]).has_warm_up
    });
    assert_eq!(warm_ups, [true, true, false]);
}

#[test]
fn warm_up_is_not_reported_while_the_member_has_no_records() {
    let mut member = create_idle_member();
    add_separate_records(&mut member, [create_server_data()]);
    assert!(member.run_epoch([]).has_warm_up);
    assert!(!member.detector.close_epoch(member.epoch + 1).has_warm_up);
}
