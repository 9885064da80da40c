//! Full tables, restarts and outages list no innocent sender, and hide no flood.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_detect::{EpochReport, Warning};
use sodalis_flow::FlowRecord;
use sodalis_sketch::Vector;

use super::faults::Fault;
use crate::flood_traffic::*;
use crate::traffic::*;

const VICTIM: IpAddr = IpAddr::V4(Ipv4Addr::new(198, 18, 1, 1));
/// The first octets of the innocent servers and of the attackers.
const INNOCENT: u8 = 46;
const ATTACKER: u8 = 45;
const DEFAULT_FAMILY_LIMIT_MIB: u32 = 1024;

/// Returns hosts of `first_octet`.0.0.0/8 that are too far apart to look spoofed.
fn list_spread_hosts(first_octet: u8, count: u32) -> impl Iterator<Item = IpAddr> + Clone {
    (0..count).map(move |index| [first_octet, index as u8, (index >> 8) as u8 * 16, 7].into())
}

fn get_peer(index: u32) -> IpAddr {
    Ipv4Addr::from_bits((64 << 24) + index.wrapping_mul(0x9e37_79b1) % (1 << 29)).into()
}

fn get_customer(index: u32) -> IpAddr {
    [198, 18, 2 + (index % 100) as u8, 1].into()
}

fn create_client_data(index: u32) -> FlowRecord {
    let syn = create_syn(get_peer(index), get_customer(index), 443);
    FlowRecord { tcp_flags: Some(SYN | ACK | PSH), packets: Some(3), bytes: Some(1800), ..syn }
}

fn create_answers(first_octet: u8, count: u32, port: u16, packets: u64) -> Vec<FlowRecord> {
    let create_record = |source| create_udp(source, VICTIM, (port, 40_000), packets, 150);
    list_spread_hosts(first_octet, count).map(create_record).collect()
}

/// Returns the number of listed innocent hosts, and that of the listed attackers.
fn count_listed(output: &EpochReport) -> [usize; 2] {
    let hosts = list_hosts(&output.report);
    [INNOCENT, ATTACKER]
        .map(|octet| hosts.iter().filter(|host| host.starts_with(&format!("{octet}."))).count())
}

fn has_memory_warning(output: &EpochReport) -> bool {
    output.evidence.warnings.iter().any(|it| matches!(it, Warning::MemoryLimitReached { .. }))
}

/// Runs `epoch_count` epochs of 50 usual time servers and `peer_count` new peers each, and then a flood of
/// reflectors with 2 samples and of SYN flooders. Returns the report of the flood.
fn flood_beside_peers(
    family_limit_mib: u32,
    (epoch_count, peer_count): (u32, u32),
    create_peer_record: fn(u32) -> FlowRecord,
    reflector_samples: u64,
) -> (EpochReport, bool) {
    let (mut member, mut has_warning) = (Member::with_memory_limit(family_limit_mib), false);
    let servers = create_answers(INNOCENT, 50, 123, 1);
    for index in 0..epoch_count {
        member.add_records((index * peer_count..(index + 1) * peer_count).map(create_peer_record));
        has_warning |= has_memory_warning(&member.run_epoch(servers.clone()));
    }
    let bots = (0..20).map(|index| {
        let syns = create_traffic(Vector::Syn, [ATTACKER, index, 1, 1].into(), VICTIM, 5000);
        FlowRecord { bytes: syns.packets.map(|packets| 60 * packets), ..syns }
    });
    member.add_records(bots.chain(create_answers(ATTACKER, 1000, 123, reflector_samples)));
    (member.run_epoch(create_answers(INNOCENT, 50, 123, 2)), has_warning)
}

#[test]
fn usual_servers_are_spared_beside_any_number_of_clients() {
    let (output, has_warning) = flood_beside_peers(8, (30, 8000), create_client_data, 2);
    assert_eq!(count_listed(&output), [0, 1020]);
    assert!(has_warning);
}

#[test]
fn usual_servers_are_spared_if_clients_fill_the_table_of_rows_in_each_epoch() {
    let create_syn = |index| create_syn(get_peer(index), get_customer(index), 443);
    let mut member = Member::with_memory_limit(8);
    for index in 0..30 {
        member.add_records(create_answers(INNOCENT, 50, 123, 1));
        member.run_epoch((index * 100_000..(index + 1) * 100_000).map(create_syn));
    }
    let answers = [create_answers(INNOCENT, 50, 123, 2), create_answers(ATTACKER, 1000, 123, 2)];
    assert_eq!(count_listed(&member.run_epoch(answers.concat())), [0, 1000]);
}

#[test]
fn usual_servers_are_spared_beside_any_number_of_heavier_servers() {
    let create_record =
        |index| create_udp(get_peer(index), get_customer(index), (123, 40_000), 2, 76);
    let (output, has_warning) = flood_beside_peers(8, (30, 8000), create_record, 10);
    assert_eq!(count_listed(&output), [0, 1020]);
    assert!(has_warning && output.report.activity.is_incomplete);
}

#[test]
fn forgotten_clients_that_retry_beside_established_ones_are_spared() {
    let mut member = Member::with_memory_limit(8);
    let clients = Vec::from_iter(list_spread_hosts(INNOCENT, 200));
    for index in 0..35 {
        // The table keeps only the first 20 of these clients.
        let connections = clients.iter().zip(0..).map(|(&src_addr, client_index)| FlowRecord {
            src_addr,
            packets: Some(if client_index < 20 { 100 } else { 2 }),
            ..create_client_data(0)
        });
        member.add_records(connections.take(if index < 5 { 200 } else { 20 }));
        member.run_epoch((index * 8000..(index + 1) * 8000).map(create_client_data));
    }
    let retries = clients.into_iter().map(|client| FlowRecord {
        packets: Some(50),
        bytes: Some(3000),
        ..create_syn(client, VICTIM, 443)
    });
    assert_eq!(count_listed(&member.run_epoch(retries)), [0, 0]);
}

#[test]
fn usual_rates_of_two_million_clients_fit_into_the_default_memory() {
    let (output, has_warning) =
        flood_beside_peers(DEFAULT_FAMILY_LIMIT_MIB, (4, 500_000), create_client_data, 2);
    assert_eq!(count_listed(&output), [0, 1020]);
    assert!(!has_warning && !output.report.activity.is_incomplete);
}

#[test]
fn restart_keeps_the_rates_of_light_servers() {
    let unsample = |record| FlowRecord { sampling_interval: NonZeroU32::new(1), ..record };
    let servers = Vec::from_iter(create_answers(INNOCENT, 50, 123, 100).into_iter().map(unsample));
    let mut member = create_member();
    (0..20).for_each(|_| _ = run_records(&mut member, servers.clone()));
    restart_member(&mut member, 1);
    for _ in 0..10 {
        let output =
            member.run_epoch([servers.clone(), create_answers(ATTACKER, 300, 123, 5)].concat());
        assert_eq!(count_listed(&output), [0, 300]);
    }
}

#[test]
fn first_epoch_after_a_long_outage_is_a_warm_up() {
    let (mut member, servers) = (create_idle_member(), create_answers(INNOCENT, 500, 123, 2));
    run_idle_epochs(&mut member, 30);
    restart_member(&mut member, 720);
    member.detector.skip_to_epoch(member.epoch + 1);
    for _ in 0..20 {
        assert_eq!(count_listed(&member.run_epoch(servers.clone())), [0, 0]);
    }
    let flood = create_answers(ATTACKER, 500, 123, 4);
    assert_eq!(count_listed(&member.run_epoch([servers, flood].concat())), [0, 500]);
}

fn create_requests(count: u32, port: u16) -> impl Iterator<Item = FlowRecord> {
    list_spread_hosts(INNOCENT, count).map(move |it| create_udp(VICTIM, it, (40_000, port), 1, 90))
}

const OUTBOUND_KINDS: [fn(u32) -> FlowRecord; 3] = [
    |index| create_syn(get_customer(index), get_peer(index), 443),
    |index| create_udp(get_customer(index), get_peer(index), (40_000, 50_000), 1, 300),
    |index| create_udp(get_customer(index), get_peer(index), (40_000, 53), 1, 80),
];

/// Asks 500 agents, and sends `outbound_count` other records in each of 5 epochs. Returns the report for `answers`.
fn answer_after_outbound_records(
    family_limit_mib: u32,
    outbound_count: u32,
    create_outbound: fn(u32) -> FlowRecord,
    answers: Vec<FlowRecord>,
) -> EpochReport {
    let mut member = Member::with_memory_limit(family_limit_mib);
    run_idle_epochs(&mut member, 4);
    member.add_records(create_requests(500, 161));
    for index in 0..5 {
        member
            .run_epoch((index * outbound_count..(index + 1) * outbound_count).map(create_outbound));
    }
    member.run_epoch(answers)
}

#[test]
fn asked_servers_are_spared_beside_any_outbound_traffic() {
    for (kind_index, create_outbound) in OUTBOUND_KINDS.into_iter().enumerate() {
        let run = |answers| answer_after_outbound_records(8, 10_000, create_outbound, answers);
        let output = run(create_answers(INNOCENT, 500, 161, 5));
        assert_eq!(count_listed(&output), [0, 0], "kind_index={kind_index}");
        // Only other requests to reflection protocols displace those to the agents.
        assert_eq!(output.report.activity.is_incomplete, kind_index == 2);
        assert_eq!(has_memory_warning(&output), kind_index == 2);
        let output = run(create_answers(ATTACKER, 2000, 161, 5));
        assert_eq!(count_listed(&output), [0, 2000], "kind_index={kind_index}");
    }
}

#[test]
#[ignore = "extended: sends 300M records"]
fn asked_servers_are_spared_at_two_million_outbound_records_a_second() {
    for create_outbound in OUTBOUND_KINDS {
        let answers = create_answers(INNOCENT, 500, 161, 5);
        let output = answer_after_outbound_records(
            DEFAULT_FAMILY_LIMIT_MIB,
            20_000_000,
            create_outbound,
            answers,
        );
        assert_eq!(count_listed(&output), [0, 0]);
    }
}

#[test]
fn servers_that_were_asked_before_a_restart_are_spared() {
    let mut member = create_member();
    run_idle_epochs(&mut member, 30);
    member.run_epoch(create_requests(500, 161));
    restart_member(&mut member, 1);
    let mut run_epoch = |answers: Vec<FlowRecord>, duration_millis| {
        let answers = answers.into_iter().map(|it| FlowRecord { duration_millis, ..it });
        count_listed(&member.run_epoch(answers.chain((0..10).map(OUTBOUND_KINDS[0]))))
    };
    (0..3).for_each(|_| _ = run_epoch(Vec::new(), None));
    assert_eq!(run_epoch(create_answers(INNOCENT, 500, 161, 25), Some(50_000)), [0, 0]);
    assert_eq!(run_epoch(create_answers(ATTACKER, 500, 123, 15), Some(0)), [0, 500]);
}

#[test]
fn servers_that_were_asked_during_an_outage_of_the_collector_are_spared() {
    for (outage_count, keeps_outbound_records) in [(3, false), (40, false), (3, true)] {
        let mut member = create_member();
        let list_outbound = || (0..10).map(OUTBOUND_KINDS[0]);
        (0..30).for_each(|_| _ = run_records(&mut member, list_outbound()));
        for _ in 0..outage_count {
            member.add_records(list_outbound().filter(|_| keeps_outbound_records));
            member.detector.record_fault();
            member.run_epoch([]);
        }
        let mut run_epoch = |answers: Vec<FlowRecord>, duration_millis| {
            let answers = answers.into_iter().map(|it| FlowRecord { duration_millis, ..it });
            count_listed(&member.run_epoch(answers.chain(list_outbound())))
        };
        // A member that has its requests of that time lists the same answers.
        let expected_count = if keeps_outbound_records { 500 } else { 0 };
        let counts = run_epoch(create_answers(INNOCENT, 500, 161, 15), Some(30_000));
        assert_eq!(counts, [expected_count, 0], "outage_count={outage_count}");
        assert_eq!(run_epoch(create_answers(ATTACKER, 500, 123, 15), Some(0))[1], 500);
    }
}

#[test]
fn lasting_outage_of_the_outbound_records_hides_no_later_flood() {
    let mut member = create_member();
    (0..30).for_each(|_| _ = run_records(&mut member, (0..10).map(OUTBOUND_KINDS[0])));
    for _ in 0..33 {
        member.detector.record_fault();
        run_records(&mut member, []);
    }
    member.detector.record_fault();
    assert_eq!(count_listed(&member.run_epoch(create_answers(ATTACKER, 500, 123, 15))), [0, 500]);
}

#[test]
fn lasting_fault_beside_a_router_that_exports_each_minute_hides_no_later_flood() {
    let mut member = create_member();
    let mut run_epoch = |index: u32, answer_count| {
        let answers = create_answers(ATTACKER, answer_count, 123, 30).into_iter();
        let answers = answers.map(|it| FlowRecord { duration_millis: Some(60_000), ..it });
        let outbound = (0..10).map(OUTBOUND_KINDS[0]).filter(|_| index.is_multiple_of(6));
        member.add_records(answers.chain(outbound).chain([create_server_data()]));
        (index >= 20).then(|| member.detector.record_fault());
        count_listed(&member.run_epoch([]))
    };
    (0..48).for_each(|index| _ = run_epoch(index, 0));
    assert_eq!(run_epoch(48, 500), [0, 500]);
}

/// Each seed draws the servers' rate and sampling, the ordinary peers, the memory, and the time and length of a fault.
#[test]
fn no_fault_lists_a_usual_server() {
    for seed in 0..64 {
        let mut rng = SeededRng::seed_from_u64(seed);
        let sampling_interval = NonZeroU32::new(10_u32.pow(rng.random_range(0..4)));
        let servers = create_answers(INNOCENT, 50, 123, rng.random_range(2..40));
        let servers =
            Vec::from_iter(servers.into_iter().map(|it| FlowRecord { sampling_interval, ..it }));
        let mut family_limit_mib = 4 << rng.random_range(0..6);
        let (peer_count, fault_index) = (rng.random_range(0..3000), rng.random_range(20..36));
        let mut member = Member::with_memory_limit(family_limit_mib);
        let mut listed_counts = BTreeSet::new();
        for index in 0..40 {
            if index == fault_index {
                let skipped_count = [0, 3, 30, 170][rng.random_range(0..4)];
                match seed % 3 {
                    _ if seed >= 48 => Fault::Reload.apply_fault(&mut member, family_limit_mib),
                    0 => Fault::Restart(skipped_count).apply_fault(&mut member, family_limit_mib),
                    1 => Fault::Outage(skipped_count).apply_fault(&mut member, family_limit_mib),
                    _ => {
                        family_limit_mib = 4;
                        let mut settings = create_settings();
                        settings.detection.memory_limit_mib = 2 * family_limit_mib;
                        member.detector.update_settings(&Default::default(), &settings);
                    }
                }
            }
            member.add_records(
                (index * peer_count..(index + 1) * peer_count).map(create_client_data),
            );
            let flood = create_answers(ATTACKER, if index < 30 { 0 } else { 300 }, 123, 10);
            listed_counts
                .insert(count_listed(&member.run_epoch([servers.clone(), flood].concat())));
        }
        assert_eq!(listed_counts, [[0, 0], [0, 300]].into(), "seed={seed}");
    }
}

/// Returns the innocent hosts and the attackers that are listed when a flood of `vector` hits the destination of 10
/// steady senders, each with at least `min_samples` in an epoch. Clients with `client_samples` fill the table of rows.
fn flood_steady_senders(
    (vector, min_samples): (Vector, u32),
    client_samples: u64,
    (family_limit_mib, fault): (u32, Fault),
    seed: u64,
) -> [usize; 2] {
    let (mut member, mut rng) =
        (Member::with_memory_limit(family_limit_mib), SeededRng::seed_from_u64(seed));
    let (fault_index, mut counts) = (rng.random_range(25..34), [0, 0]);
    let create_sample = |source| create_traffic(vector, source, VICTIM, 100);
    run_idle_epochs(&mut member, 4);
    for index in 0..34 {
        if index == fault_index {
            fault.apply_fault(&mut member, family_limit_mib);
        }
        let client_count = if index < 30 { 12_000 } else { 0 };
        let mut records = Vec::from_iter((0..client_count).map(|index| FlowRecord {
            packets: Some(client_samples),
            sampling_interval: None,
            ..create_client_data(index)
        }));
        for sender in list_spread_hosts(INNOCENT, 10) {
            let sample_count = min_samples + rng.random_range(0..2);
            records.extend((0..sample_count).map(|_| create_sample(sender)));
        }
        if index >= 30 {
            records.extend(create_senders(vector, ATTACKER, 30, 10_000));
        }
        records.iter_mut().for_each(|it| it.age_millis = rng.random_range(0..10_000));
        records.shuffle(&mut rng);
        let listed = count_listed(&member.run_epoch(records));
        counts = [0, 1].map(|index| counts[index].max(listed[index]));
    }
    counts
}

#[test]
fn no_memory_limit_or_fault_lists_a_steady_sender_of_any_vector() {
    let check_seed = |seed| {
        let mut rng = SeededRng::seed_from_u64(seed);
        let senders =
            ([Vector::Syn, Vector::SynAck, Vector::Dns][seed as usize % 3], rng.random_range(2..6));
        let (client_samples, fault) = (rng.random_range(1..10), Fault::draw_fault(&mut rng));
        let limit_mib = [2, 4, 1024][rng.random_range(0..3)];
        let counts = flood_steady_senders(senders, client_samples, (limit_mib, fault), seed);
        (counts != [0, 30]).then(|| {
            format!("seed={seed} {senders:?} client_samples={client_samples} limit_mib={limit_mib} {fault:?}: {counts:?}")
        })
    };
    let failures: Vec<_> = (0..18).into_par_iter().filter_map(check_seed).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn single_samples_that_a_full_table_drops_are_counted_in_the_warning() {
    let mut member = Member::with_memory_limit(4);
    let records = (0..50_000).map(|index| FlowRecord {
        sampling_interval: None,
        ..create_udp(get_peer(index), get_customer(index), (40_000, 7777), 1, 100)
    });
    let warnings = member.run_epoch(records).evidence.warnings;
    let [Warning::MemoryLimitReached { dropped_entry_count }] = warnings[..] else {
        panic!("expected one warning about the memory limit");
    };
    // The table holds at most 21,845 rows.
    assert!(
        (28_155..=50_000).contains(&dropped_entry_count),
        "dropped_entry_count={dropped_entry_count}"
    );
}

/// Returns the most that are listed among 50 light servers that start in `first_index`, when a reflection of the same
/// kind starts in `flood_index`.
fn count_listed_light_servers(first_index: u32, flood_index: u32) -> usize {
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    let run_epoch = |index| {
        let mut records = Vec::new();
        for server in list_spread_hosts(INNOCENT, 50 * u32::from(index >= first_index)) {
            let answer = create_traffic(Vector::SynAck, server, VICTIM, 100);
            records.extend(std::iter::repeat_n(answer, rng.random_range(1..3)));
        }
        records.extend(create_senders(
            Vector::SynAck,
            ATTACKER,
            30 * u8::from(index >= flood_index),
            10_000,
        ));
        records.iter_mut().for_each(|it| it.age_millis = rng.random_range(0..10_000));
        member.add_records([create_server_data()]);
        count_listed(&member.run_epoch(records))[0]
    };
    (0..flood_index + 6).map(run_epoch).max().unwrap()
}

#[test]
fn light_servers_that_ran_in_the_warm_up_or_for_15_minutes_are_spared() {
    assert_eq!([count_listed_light_servers(0, 30), count_listed_light_servers(4, 94)], [0, 0]);
}

#[test]
#[should_panic(expected = "an innocent source has a vote")]
fn light_servers_that_began_4_minutes_before_a_reflection_are_spared() {
    assert_eq!(count_listed_light_servers(4, 30), 0, "an innocent source has a vote");
}

/// Returns the hosts that are listed among 20 bots, and among 500 reflectors beside 12 asked servers, after
/// `contact_count` outbound records of other /24s. A table of UDP contacts has 3,584 entries.
fn count_listed_after_overflow(
    contact_count: u32,
    create_outbound: fn(u32) -> FlowRecord,
) -> [[usize; 2]; 2] {
    let bots = list_spread_hosts(ATTACKER, 20).zip(0..).flat_map(|(bot, bot_index)| {
        (0..200).map(move |index: u16| {
            let ports = (10_000 + 200 * bot_index + index, 20_000 + 97 * index);
            create_udp(bot, VICTIM, ports, 1, (100 + 6 * index).into())
        })
    });
    let answers = [create_answers(INNOCENT, 12, 161, 5), create_answers(ATTACKER, 500, 161, 5)];
    [bots.collect(), answers.concat()].map(|records| {
        count_listed(&answer_after_outbound_records(8, contact_count / 5, create_outbound, records))
    })
}

fn assert_attackers_are_listed(contact_count: u32) {
    for create_outbound in OUTBOUND_KINDS {
        let counts @ [[_, bot_count], [innocent_count, reflector_count]] =
            count_listed_after_overflow(contact_count, create_outbound);
        assert_eq!(innocent_count, 0, "contact_count={contact_count}");
        assert!(
            bot_count >= 19 && reflector_count >= 480,
            "missed attackers: {counts:?}, contact_count={contact_count}"
        );
    }
}

#[test]
fn contacts_of_other_prefixes_hide_no_attackers() {
    [0, 5000, 16_000, 20_000].into_iter().for_each(assert_attackers_are_listed);
}

#[test]
#[should_panic(expected = "missed attackers")]
fn contacts_that_saturate_the_filter_hide_no_attackers() {
    assert_attackers_are_listed(500_000);
}

/// A prober could otherwise choose an address that the filter matches only if it has a named peer.
#[test]
fn false_positives_of_a_full_table_of_peers_depend_on_the_secret() {
    let list_spared_hosts = |noise_seed| {
        let mut member = Member::with_memory_limit(8);
        member.set_noise_seed(noise_seed);
        run_idle_epochs(&mut member, 4);
        member.add_records(create_requests(12, 161).chain((0..40_000).map(OUTBOUND_KINDS[2])));
        let answers =
            [create_answers(INNOCENT, 12, 161, 5), create_answers(ATTACKER, 4000, 161, 5)];
        let listed = BTreeSet::from_iter(list_hosts(&member.run_epoch(answers.concat()).report));
        let attackers = list_spread_hosts(ATTACKER, 4000).map(|host| host.to_string());
        BTreeSet::from_iter(attackers.filter(|host| !listed.contains(host)))
    };
    let [first, second] = [1, 2].map(list_spared_hosts);
    let (count, shared_count) = (first.len(), first.intersection(&second).count());
    assert!(count >= 20 && shared_count < count / 2, "count={count} shared_count={shared_count}");
}

/// Returns the listed hosts in each of 20 epochs of `records`, beside contacts that saturate every table.
fn count_listed_beside_saturated_tables(records: &[FlowRecord]) -> Vec<[usize; 2]> {
    let mut member = Member::with_memory_limit(8);
    let list_contacts = |epoch_index: u32| {
        let indices = epoch_index * 20_000..(epoch_index + 1) * 20_000;
        let server_data = |index| FlowRecord {
            src_addr: get_peer(index),
            dst_port: Some(index as u16 | 0x8000),
            ..create_server_data()
        };
        indices.flat_map(move |index| {
            let data = (0..8).map(move |offset| server_data(8 * index + offset));
            OUTBOUND_KINDS.map(|create_outbound| create_outbound(index)).into_iter().chain(data)
        })
    };
    (0..10).for_each(|index| _ = member.run_epoch(list_contacts(index)));
    let run_epoch = |index| {
        member.add_records(list_contacts(index));
        count_listed(&member.run_epoch(records.to_vec()))
    };
    (10..30).map(run_epoch).collect()
}

#[test]
fn saturated_contacts_do_not_delay_a_flood_that_no_peer_would_send() {
    let bots = list_spread_hosts(ATTACKER, 20).zip(0..).flat_map(|(bot, bot_index)| {
        (0..200).map(move |index: u16| {
            let ports = (10_000 + 200 * bot_index + index, 20_000 + 97 * index);
            create_udp(bot, VICTIM, ports, 1, (100 + 6 * index).into())
        })
    });
    let reflectors =
        list_spread_hosts(ATTACKER, 20).map(|it| create_udp(it, VICTIM, (53, 40_000), 8, 1400));
    for records in [Vec::from_iter(bots), reflectors.collect()] {
        assert_eq!(count_listed_beside_saturated_tables(&records)[0], [0, 20]);
    }
}

#[test]
fn lasting_flood_is_listed_beside_saturated_contacts_and_asked_servers_are_not() {
    let syn_acks = |octet, count| create_senders(Vector::SynAck, octet, count, 5000);
    let snmp_answers = |octet, count: u8| create_answers(octet, count.into(), 161, 50);
    let syns = list_spread_hosts(INNOCENT, 12).map(|server| create_syn(VICTIM, server, 443));
    for records in [
        [syn_acks(ATTACKER, 30), syn_acks(INNOCENT, 12), syns.collect()],
        [
            snmp_answers(ATTACKER, 30),
            snmp_answers(INNOCENT, 12),
            create_requests(12, 161).collect(),
        ],
    ] {
        let counts = count_listed_beside_saturated_tables(&records.concat());
        assert!(counts.iter().all(|it| it[0] == 0) && counts[19] == [0, 30], "{counts:?}");
    }
}
