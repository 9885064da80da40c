//! Counts that a collector has shrunk for a full link.

use std::net::IpAddr;
use std::num::NonZeroU32;

use rand::{Rng, SeedableRng};
use sodalis_detect::{ContactKey, PerCountClass, SynCredits};
use sodalis_flow::FlowRecord;

use crate::flood_traffic::{create_member, create_server_data, list_hosts};
use crate::traffic::*;
use crate::used_space::create_scan;

#[test]
fn subsampled_flood_keeps_its_rate_and_its_sources_and_hides_no_scanner() {
    let [(whole_bytes, whole_rate, whole_sources), (bytes, rate, sources)] =
        [1, 16].map(|divisor| {
            let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
            let victim = parse_address("198.18.9.9");
            for _ in 0..20 {
                member.run_epoch([create_syn(parse_address("47.0.0.1"), victim, 80)]);
            }
            let flood = (0..100_000).map(|_| FlowRecord {
                sampling_interval: NonZeroU32::new(100),
                src_port: Some(rng.random_range(32_768..60_000)),
                ..create_syn([46, rng.random_range(0..50), 0, 1].into(), victim, 80)
            });
            let probes = (0..5).map(|index| create_probe(parse_address("44.1.2.3"), index));
            member
                .counter
                .add_records(&Vec::from_iter(flood.chain(probes).chain(create_scan(0..16, 80))));
            let mut counts = member.counter.take_counts();
            let divisors = PerCountClass { scalable: divisor, probes: 1, exemptions: 1 };
            assert_eq!(
                counts.subsample_floods(divisors, &mut SynCredits::default(), &mut rng),
                divisor > 1
            );
            member.detector.add_counts(&counts);
            let report = member.run_epoch([]).report;
            (
                counts.get_byte_count(),
                report.activity.flood_rates.values().sum::<u64>(),
                list_sources(&report),
            )
        });
    assert!(bytes < whole_bytes / 15, "{bytes} of {whole_bytes} bytes");
    assert!(rate.abs_diff(whole_rate) < whole_rate / 10, "{rate}, expected about {whole_rate}");
    assert_eq!((sources.len(), sources), (52, whole_sources));
}

const VICTIM: [u8; 4] = [198, 18, 9, 9];
const REFLECTOR_COUNT: usize = 1500;

/// A member whose unsampled feed passes a full link.
struct FullLink {
    member: Member,
    credits: SynCredits,
    rng: SeededRng,
}

impl FullLink {
    fn new() -> Self {
        Self {
            member: create_member(),
            credits: SynCredits::default(),
            rng: SeededRng::seed_from_u64(1),
        }
    }

    /// Runs an epoch of ten batches, and returns the hosts with a vote. `divisors` are for the scalable
    /// records and for the exemptions.
    fn run_epoch(
        &mut self,
        [scalable, exemptions]: [usize; 2],
        create_batch: impl Fn(u8, &mut SeededRng) -> Vec<FlowRecord>,
    ) -> Vec<String> {
        for index in 0..10 {
            self.member.counter.set_arrival(1000 * u64::from(index));
            let records =
                create_batch(index, &mut self.rng).into_iter().chain([create_server_data()]);
            self.member.counter.add_records(&Vec::from_iter(records.map(|it| FlowRecord {
                sampling_interval:
                    it.sampling_interval.filter(|it| it.get() == 100).or(NonZeroU32::new(1)),
                ..it
            })));
            let (mut counts, divisors) = (
                self.member.counter.take_counts(),
                PerCountClass { scalable, probes: 1, exemptions },
            );
            counts.subsample_floods(divisors, &mut self.credits, &mut self.rng);
            self.member.detector.add_counts(&counts);
        }
        list_hosts(&self.member.run_epoch([]).report)
    }

    fn end_warm_up(&mut self, create_batch: impl Fn(u8, &mut SeededRng) -> Vec<FlowRecord>) {
        (0..12).for_each(|_| _ = self.run_epoch([1, 1], &create_batch));
    }
}

fn create_answer(source: IpAddr, packets: u64, size: u64, rng: &mut SeededRng) -> FlowRecord {
    create_udp(source, VICTIM.into(), (53, rng.random_range(1024..60_000)), packets, size)
}

/// Returns 120,000 packets of a DNS reflection.
fn create_reflection(rng: &mut SeededRng) -> Vec<FlowRecord> {
    let create_record = |index| {
        create_answer(
            [46, (index % REFLECTOR_COUNT) as u8, (index % REFLECTOR_COUNT / 256) as u8, 1].into(),
            4,
            1400,
            rng,
        )
    };
    (0..30_000).map(create_record).collect()
}

fn count_hosts(hosts: &[String], prefix: &str) -> usize {
    hosts.iter().filter(|host| host.starts_with(prefix)).count()
}

#[test]
fn subsampling_lists_no_steady_light_server() {
    let create_answers = |index: u8, rng: &mut SeededRng| {
        let servers = (u16::from(index % 2)..2000).step_by(2);
        let create_record = |it: u16| {
            let source = [45, it as u8, (it >> 8) as u8, 1].into();
            create_answer(source, 1, rng.random_range(560..1200), rng)
        };
        Vec::from_iter(servers.map(create_record))
    };
    for divisor in [8, 32] {
        let mut link = FullLink::new();
        link.end_warm_up(create_answers);
        for epoch_index in 0..7 {
            let hosts = link.run_epoch([divisor, 1], |index, rng| {
                [create_answers(index, rng), create_reflection(rng)].concat()
            });
            let counts = ["45.", "46."].map(|prefix| count_hosts(&hosts, prefix));
            // The first epoch of the flood has too few samples of some reflectors.
            let min_count = REFLECTOR_COUNT - if epoch_index == 0 { 30 } else { 0 };
            assert!(
                counts[0] == 0 && counts[1] >= min_count,
                "divisor={divisor} epoch_index={epoch_index}: {counts:?}"
            );
        }
    }
}

#[test]
fn subsampling_lists_no_server_that_the_member_has_asked() {
    // The bulk of the requests is HTTPS, or else DNS as well.
    for port in [443, 53] {
        let create_requests = |_, rng: &mut SeededRng| {
            let create_record = |_| {
                let peer = [47, rng.random(), rng.random(), 1].into();
                create_udp([198, 19, rng.random(), 1].into(), peer, (50_000, port), 1, 100)
            };
            Vec::from_iter((0..3000).map(create_record))
        };
        let mut link = FullLink::new();
        link.end_warm_up(create_requests);
        for divisor in [8, 32, 128] {
            let hosts = link.run_epoch([8, divisor.into()], |index, rng| {
                let mut records = [create_requests(index, rng), create_reflection(rng)].concat();
                for server in (0..20).map(|it| IpAddr::from([45, 20 * index + it, divisor, 1])) {
                    records.push(create_udp(VICTIM.into(), server, (40_000, 53), 600, 70));
                    records.push(create_answer(server, 600, 1100, rng));
                }
                records
            });
            let counts = ["45.", "46."].map(|prefix| count_hosts(&hosts, prefix));
            // Beside innocent servers, some reflectors need the samples of a second epoch.
            let min_count = if divisor == 8 { 1100 } else { REFLECTOR_COUNT - 10 };
            assert!(
                counts[0] == 0 && counts[1] >= min_count,
                "port={port} divisor={divisor}: {counts:?}"
            );
        }
    }
}

#[test]
fn subsampling_lists_no_client_of_the_flooded_prefix_and_hides_no_scanner() {
    let create_connection = |source: IpAddr, rng: &mut SeededRng| FlowRecord {
        tcp_flags: Some(SYN | ACK | PSH),
        src_port: Some(rng.random_range(32_768..60_000)),
        packets: Some(12),
        bytes: Some(1800),
        ..create_syn(source, VICTIM.into(), 80)
    };
    let [client, scanner] = ["45.7.7.7", "44.7.7.7"].map(parse_address);
    for is_tcp_flood in [false, true] {
        let mut link = FullLink::new();
        link.end_warm_up(|_, _| Vec::new());
        let hosts = link.run_epoch([64, 1], |index, rng| {
            let mut records = match is_tcp_flood {
                false => create_reflection(rng),
                true => (0..30_000)
                    .map(|_| create_connection([46, rng.random(), rng.random(), 1].into(), rng))
                    .collect(),
            };
            for target in [2 * index, 2 * index + 1].map(|it| IpAddr::from([198, 18, 2, it])) {
                records.extend([client, scanner].map(|source| create_syn(source, target, 80)));
            }
            // Beside a flood of another kind, they may also precede the SYNs.
            let count = if is_tcp_flood { 2 } else { 20 * usize::from(index == 0) };
            records.extend((0..count).map(|_| create_connection(client, rng)));
            records
        });
        let counts = ["45.", "44."].map(|prefix| count_hosts(&hosts, prefix));
        assert_eq!(counts, [0, 1], "is_tcp_flood={is_tcp_flood}");
    }
}

fn create_dns_requests(_: u8, rng: &mut SeededRng) -> Vec<FlowRecord> {
    let create_record = |_| {
        let server = [47, rng.random(), rng.random(), 1].into();
        create_udp([198, 19, 0, 1].into(), server, (50_000, 53), 1, 70)
    };
    (0..3000).map(create_record).collect()
}

/// Returns the listed reflectors of a flood that begins `gap_count` epochs after requests were sampled by `divisor`.
/// A resolver could have requested its answers.
fn count_reflectors_after_sampled_requests(
    reflector_count: u16,
    divisor: usize,
    gap_count: usize,
) -> usize {
    let mut link = FullLink::new();
    link.end_warm_up(create_dns_requests);
    link.run_epoch([1, divisor], create_dns_requests);
    (0..gap_count).for_each(|_| _ = link.run_epoch([1, 1], create_dns_requests));
    let hosts = link.run_epoch([1, 1], |index, rng| {
        let mut records = create_dns_requests(index, rng);
        for source in (0..reflector_count).map(|it| [46, it as u8, (it >> 8) as u8, 1].into()) {
            let packets = 300_000 / u64::from(reflector_count);
            records.push(create_answer(source, packets, rng.random_range(700..1100), rng));
        }
        records
    });
    count_hosts(&hosts, "46.")
}

#[test]
fn sampled_requests_hide_no_later_reflection() {
    assert_eq!(count_reflectors_after_sampled_requests(40, 16, 1), 40);
}

#[test]
fn votes_do_not_show_by_how_much_requests_were_sampled() {
    for reflector_count in [40, 400, 4000] {
        let [light, heavy] =
            [2, 128].map(|it| count_reflectors_after_sampled_requests(reflector_count, it, 0));
        assert_eq!(light, heavy, "reflector_count={reflector_count}");
    }
}

#[test]
#[should_panic(expected = "sampled requests hide a reflection")]
fn sampled_requests_hide_no_concurrent_reflection() {
    let count = count_reflectors_after_sampled_requests(40, 16, 0);
    assert_eq!(count, 40, "sampled requests hide a reflection");
}

#[test]
fn subsampling_of_one_prefix_hides_no_known_reflector_of_another() {
    let create_answers = |size, rng: &mut SeededRng| {
        let create_record = |index: u16| FlowRecord {
            dst_addr: [198, 18, 10, 9].into(),
            sampling_interval: NonZeroU32::new(100),
            ..create_answer([45, index as u8, (index >> 8) as u8, 1].into(), 1, size, rng)
        };
        Vec::from_iter((0..1000).map(create_record))
    };
    let [whole_count, count] = [1, 4].map(|divisor| {
        let mut link = FullLink::new();
        link.end_warm_up(|_, _| Vec::new());
        link.run_epoch([1, 1], |index, rng| {
            Vec::from_iter(create_answers(700, rng).into_iter().filter(|_| index == 0))
        });
        let hosts = link.run_epoch([divisor, 1], |index, rng| {
            let answers = create_answers(1400, rng).into_iter().filter(|_| index < 3);
            create_reflection(rng).into_iter().chain(answers).collect()
        });
        count_hosts(&hosts, "45.")
    });
    assert_eq!([whole_count, count], [1000; 2]);
}

#[test]
fn contacts_of_release_0_4_0_spare_the_servers_that_the_member_has_asked() {
    let mut link = FullLink::new();
    link.member.counter.set_contact_key(ContactKey::create_untagged());
    link.end_warm_up(create_dns_requests);
    let hosts = link.run_epoch([1, 1], |index, rng| {
        let server = IpAddr::from([45, index, 0, 1]);
        let request = create_udp(VICTIM.into(), server, (40_000, 53), 600, 70);
        [vec![request, create_answer(server, 600, 1100, rng)], create_reflection(rng)].concat()
    });
    assert_eq!(["45.", "46."].map(|prefix| count_hosts(&hosts, prefix)), [0, REFLECTOR_COUNT]);
}
