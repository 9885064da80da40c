//! Which senders to a flooded destination are listed, and with which vector.

use std::net::IpAddr;

use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_sketch::{Level, Vector};

use crate::flood_traffic::*;
use crate::traffic::*;

/// Returns `count` SYNs to 198.18.1.`address`, from random addresses of `range`.
fn create_spoofed(range: &str, count: u32, address: u8, rng: &mut SeededRng) -> Vec<FlowRecord> {
    let (range, victim) = (parse_prefix(range), [198, 18, 1, address].into());
    (0..count).map(|_| create_syn(draw_address(range, rng), victim, 443)).collect()
}

#[test]
fn syn_flood_spoofed_within_one_prefix_lists_no_address() {
    let (mut rng, victim) = (SeededRng::seed_from_u64(1), parse_address("198.18.1.1"));
    for length in 21..=27 {
        for count in [2000, 5000, 50_000] {
            let flood = create_spoofed(&format!("45.16.0.0/{length}"), count, 1, &mut rng);
            let report = run_records(&mut create_idle_member(), flood.clone());
            assert!(report.activity.flood_rates.contains_key(&Vector::Syn));
            // Sparse noise brings a single address to the threshold by chance, at one member only.
            let max_count = usize::from(count >> (32 - length) < 3) * 2;
            assert!(list_hosts(&report).len() <= max_count, "length={length} count={count}");

            let attacker = create_syn(parse_address("45.16.0.9"), victim, 443);
            let records = flood.into_iter().chain(vec![attacker; count as usize / 10]);
            let hosts = list_hosts(&run_records(&mut create_idle_member(), records));
            assert!(hosts.contains(&"45.16.0.9".into()) && hosts.len() <= 1 + max_count);
        }
    }
}

#[test]
fn spoofed_flood_without_network_and_broadcast_address_lists_no_address() {
    let (mut rng, victim) = (SeededRng::seed_from_u64(1), parse_address("198.18.1.1"));
    for last_host in [30, 62, 126, 254] {
        let sources = (0..4000).map(|_| IpAddr::from([45, 16, 7, rng.random_range(1..=last_host)]));
        let flood = sources.map(|source| create_syn(source, victim, 443));
        let report = run_records(&mut create_idle_member(), flood);
        assert_eq!(list_sources(&report), ["45.16.7.0/24"]);
        assert_eq!(list_hosts(&report).len(), 0, "last_host={last_host}");
    }
}

#[test]
fn hosts_that_fill_a_prefix_unlike_random_addresses_are_listed() {
    let list_flood = |vector, host_count: u8, get_record_count: fn(u8) -> usize, packet_rate| {
        let flood = (0..host_count).flat_map(|host| {
            let (source, victim) = ([45, 16, 7, host].into(), parse_address("198.18.1.1"));
            vec![create_traffic(vector, source, victim, packet_rate); get_record_count(host)]
        });
        list_hosts(&run_records(&mut create_idle_member(), flood)).len()
    };
    assert_eq!(list_flood(Vector::Syn, 100, |_| 20, 100), 100, "a part of a range");
    assert_eq!(list_flood(Vector::Syn, 255, |host| 10 + usize::from(host) / 4, 100), 255, "uneven");
    assert_eq!(list_flood(Vector::Syn, 255, |_| 1, 2000), 255, "flows of many packets");
    assert_eq!(list_flood(Vector::Dns, 200, |_| 20, 100), 200, "reflectors");
}

#[test]
fn new_sender_to_another_address_of_a_spoofed_flood_is_not_listed() {
    // The new sender goes to address 1.
    let list_beside_flood = |targets: &[u8], record_count: u32, ordinary_count| {
        let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
        for _ in 0..30 {
            run_records(&mut member, create_spoofed("80.0.0.0/5", ordinary_count, 1, &mut rng));
        }
        let counts = (0..3).map(|_| {
            let mut records = create_spoofed("80.0.0.0/5", ordinary_count, 1, &mut rng);
            for &target in targets {
                let count = record_count / targets.len() as u32;
                records.extend(create_spoofed("64.0.0.0/3", count, target, &mut rng));
            }
            records.extend(create_senders(Vector::Syn, 46, 1, 2000));
            let report = run_records(&mut member, records);
            assert!(report.activity.flood_rates.contains_key(&Vector::Syn));
            list_sources(&report).len()
        });
        Vec::from_iter(counts)
    };
    // The ordinary traffic of the sender's address has no effect, so a prober cannot measure it.
    for ordinary_count in [0, 200, 800, 4000] {
        for record_count in [3000, 10_000, 100_000] {
            let context = format!("ordinary_count={ordinary_count} record_count={record_count}");
            let list = |targets: &[u8]| list_beside_flood(targets, record_count, ordinary_count);
            assert_eq!(list(&[99]), [0; 3], "{context}");
            assert_eq!(list(&[98, 99, 100]), [0; 3], "{context}");
            assert_eq!(list(&[1, 99]), [1; 3], "{context}");
            assert_eq!(list(&Vec::from_iter(0..=255)), [1; 3], "{context}");
        }
    }
}

/// Returns an epoch in which `server` sends `syn_ack_count` sampled SYN-ACKs and `data_count` records of data.
fn create_answers(server: IpAddr, counts: [usize; 2], rng: &mut SeededRng) -> Vec<FlowRecord> {
    let flags = [vec![SYN | ACK; counts[0]], vec![ACK | PSH; counts[1]]].concat();
    let create_record = |flags| FlowRecord {
        dst_port: Some(rng.random_range(32_768..61_000)),
        tcp_flags: Some(flags),
        ..create_traffic(Vector::SynAck, server, get_used_address(server, 1, rng.random()), 100)
    };
    flags.into_iter().map(create_record).collect()
}

#[test]
fn new_server_that_answers_many_connections_is_not_listed() {
    for (server_count, counts) in
        [(1, [400, 400]), (1, [3000, 2000]), (20, [50, 200]), (250, [2, 6])]
    {
        let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
        for index in 0..200 {
            let servers = (0..server_count).map(|index| IpAddr::from([46, index, 0, 7]));
            let records = servers.flat_map(|server| create_answers(server, counts, &mut rng));
            let report = run_records(&mut member, records);
            assert_eq!(list_sources(&report), [""; 0], "{counts:?} index={index}");
        }
    }
}

#[test]
fn forged_syn_acks_do_not_measure_the_records_of_a_server() {
    let record_counts = Vec::from_iter((1..=20).map(|index| 200 * index));
    let (mut squared_error, mut squared_guessing_error) = (0.0, 0.0);
    for (index, &record_count) in (0..).zip(&record_counts) {
        let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(1));
        let server = IpAddr::from([46, index, 0, 7]);
        // The forged SYN-ACKs grow by a tenth in each epoch, until the server is listed.
        let listed_count =
            (0..40).map(|step| (300.0 * 1.1_f64.powi(step)) as usize).find(|&count| {
                let mut records = create_answers(server, [count, record_count], &mut rng);
                for reflector in 0..8 {
                    records.extend(create_answers(
                        [45, reflector, 0, 7].into(),
                        [200, 0],
                        &mut rng,
                    ));
                }
                list_hosts(&run_records(&mut member, records)).contains(&server.to_string())
            });
        let estimate = listed_count.map_or(2100.0, |count| count as f64 / 6.0);
        squared_error += (estimate - record_count as f64).powi(2);
        squared_guessing_error += (2100.0 - record_count as f64).powi(2);
    }
    let [error, guessing_error] = [squared_error, squared_guessing_error]
        .map(|sum| (sum / record_counts.len() as f64).sqrt());
    assert!(
        error > 0.85 * guessing_error,
        "the prober beats guessing: error={error:.0}, guessing_error={guessing_error:.0}"
    );
}

/// Returns the vectors in the votes for a flood of which two thirds of the packets are later fragments. The
/// blocklist only limits the reflected traffic of a source with a reflection vector.
fn list_fragmented_vectors(vector: Vector) -> Vec<Vector> {
    let flood = create_senders(vector, 45, 10, 100_000).into_iter().flat_map(|first| {
        let later = FlowRecord { src_port: None, dst_port: None, tcp_flags: None, ..first };
        let later = FlowRecord { is_later_fragment: true, ..later };
        [first, later, later]
    });
    let output = create_idle_member().run_epoch(flood);
    assert_eq!(list_hosts(&output.report).len(), 10);
    let votes = output.report.get_votes(Level::V4Slash24);
    let mut vectors =
        Vec::from_iter(votes.flat_map(|vote| vote.attributes.get_vectors().iter_flags()));
    vectors.extend(output.evidence.sources.iter().filter_map(|source| source.vector));
    vectors.sort_unstable();
    vectors.dedup();
    vectors
}

#[test]
fn senders_of_a_fragmented_gre_flood_are_no_reflectors() {
    assert_eq!(list_fragmented_vectors(Vector::Gre), [Vector::Gre]);
}

#[test]
fn senders_of_a_fragmented_tcp_flood_are_no_reflectors() {
    assert_eq!(list_fragmented_vectors(Vector::Syn), [Vector::Syn]);
}

#[test]
fn only_reflected_udp_keeps_its_fragments() {
    assert_eq!(list_fragmented_vectors(Vector::Udp), [Vector::Udp]);
    assert_eq!(list_fragmented_vectors(Vector::Dns), [Vector::Fragment, Vector::Dns]);
}
