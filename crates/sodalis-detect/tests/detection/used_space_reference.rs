//! Seeded comparison of the rule for used space with a transcription of the manual.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::ICMP;

use crate::traffic::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    ServiceSyn,
    OtherSyn,
    PeerSyn,
    Login,
    Ping,
    Amplification,
    Connection,
    ServerData,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Target {
    kind: Kind,
    address_index: u8,
    /// Selects the destination port, or the source port of a login.
    port_index: u16,
}

impl Target {
    fn create_record(self, host: IpAddr) -> FlowRecord {
        let destination = get_used_address(host, 1, self.address_index);
        let create_tcp = |ports: (u16, u16), flags, packets| FlowRecord {
            src_port: Some(ports.0),
            tcp_flags: Some(flags),
            packets: Some(packets),
            ..create_syn(host, destination, ports.1)
        };
        let (udp, high_port) =
            (create_udp(host, destination, (40_000, 161), 1, 60), 45_000 + self.port_index);
        let record = match self.kind {
            Kind::ServiceSyn => create_tcp((40_000, 80 + self.port_index), SYN, 1),
            Kind::OtherSyn => create_tcp((40_000, high_port), SYN, 1),
            Kind::PeerSyn => create_tcp((40_000, 6881), SYN, 1),
            Kind::Login => create_tcp((high_port, 22), SYN | ACK | PSH, 20),
            Kind::Connection => create_tcp((high_port, 443), SYN | ACK | PSH, 20),
            Kind::ServerData => create_tcp((443, high_port), ACK | PSH, 20),
            Kind::Amplification => udp,
            Kind::Ping => FlowRecord {
                protocol: Some(ICMP),
                src_port: Some(0),
                dst_port: Some(8 << 8),
                ..udp
            },
        };
        FlowRecord { sampling_interval: None, ..record }
    }
}

/// No kind gets more targets than a host keeps.
fn draw_targets(kinds: &[Kind], rng: &mut SeededRng) -> Vec<Target> {
    let (mut targets, kind_count) = (Vec::new(), rng.random_range(1..=4));
    for &kind in kinds.choose_multiple(rng, kind_count) {
        let (address_count, mut port_count) =
            *[(1, 200), (4, 200), (6, 3), (32, 1), (32, 2)].choose(rng).unwrap();
        if matches!(kind, Kind::Ping | Kind::Amplification | Kind::PeerSyn) {
            port_count = 1;
        }
        let max_count = *[12, 30, 60].choose(rng).unwrap();
        for index in 0..rng.random_range(1..=max_count) {
            let address_index = match kind {
                Kind::Ping | Kind::Amplification => index % 32,
                _ => rng.random_range(0..address_count),
            };
            let target =
                Target { kind, address_index, port_index: rng.random_range(0..port_count) };
            targets.extend(vec![target; *[1, 1, 1, 1, 1, 1, 2, 4].choose(rng).unwrap()]);
        }
    }
    targets
}

fn is_hostile(records: &[Target]) -> bool {
    let mut record_counts = BTreeMap::<Target, usize>::new();
    records.iter().for_each(|&target| *record_counts.entry(target).or_default() += 1);
    record_counts.retain(|_, count| *count <= 3);
    let list_targets = |kinds: &[Kind]| {
        Vec::from_iter(record_counts.keys().copied().filter(|it| kinds.contains(&it.kind)))
    };
    let count_records =
        |kinds: &[Kind]| records.iter().filter(|it| kinds.contains(&it.kind)).count();
    let syn_kinds = [Kind::ServiceSyn, Kind::OtherSyn];
    let is_client =
        count_records(&syn_kinds) / 2 <= count_records(&[Kind::Login, Kind::Connection]);
    let (syns, logins) = (list_targets(&syn_kinds), list_targets(&[Kind::Login]));
    let is_scan = list_targets(&[Kind::ServiceSyn]).len() >= 16
        || syns.iter().any(|syn| {
            let has_port = |it: &&Target| (it.kind, it.port_index) == (syn.kind, syn.port_index);
            syns.iter().filter(has_port).count() >= 16
                || syns.iter().filter(|it| it.address_index == syn.address_index).count() >= 16
        });
    let server_count = BTreeSet::from_iter(logins.iter().map(|login| login.address_index)).len();
    (is_scan && !is_client)
        || logins.len() >= if server_count >= 5 { 16 } else { 48 }
        || list_targets(&[Kind::Ping, Kind::Amplification]).len() >= 48
}

fn draw_hosts(kinds: &[Kind], rng: &mut SeededRng) -> Vec<(IpAddr, Vec<Target>)> {
    Vec::from_iter((0..4000u16).map(|index| {
        let [high, low] = index.to_be_bytes();
        let ipv6 = IpAddr::from([0x2a01, index, 0, 0, 0, 0, 0, 1]);
        (
            if index % 4 == 0 { ipv6 } else { [20 + high, low, 0, 1].into() },
            draw_targets(kinds, rng),
        )
    }))
}

/// Sends the `records` in a random order and in batches of random sizes. Returns the reported hosts.
fn run_epoch(
    member: &mut Member,
    mut records: Vec<FlowRecord>,
    rng: &mut SeededRng,
) -> BTreeSet<IpAddr> {
    records.shuffle(rng);
    records.chunks(rng.random_range(1..200)).for_each(|batch| member.add_records(batch.to_vec()));
    let votes = list_votes(&member.run_epoch([]).report).into_iter();
    votes
        .filter(|it| it.level.is_host())
        .map(|it| it.to_network().hosts().nth(1).unwrap_or(it.to_network().addr()))
        .collect()
}

const KINDS: [Kind; 8] = [
    Kind::ServiceSyn,
    Kind::OtherSyn,
    Kind::PeerSyn,
    Kind::Login,
    Kind::Ping,
    Kind::Amplification,
    Kind::Connection,
    Kind::ServerData,
];

#[test]
fn votes_follow_the_rule_for_mixed_protocols_in_any_order() {
    let mut rng = SeededRng::seed_from_u64(1);
    // Only a sample of a server's records counts.
    let hosts = draw_hosts(&KINDS[..7], &mut rng);
    let expected = BTreeSet::from_iter(hosts.iter().filter(|it| is_hostile(&it.1)).map(|it| it.0));
    assert!((400..3000).contains(&expected.len()), "{} hosts are hostile", expected.len());
    for _ in 0..3 {
        let records =
            hosts.iter().flat_map(|(host, it)| it.iter().map(|it| it.create_record(*host)));
        let reported = run_epoch(&mut Member::default(), records.collect(), &mut rng);
        for (host, targets) in &hosts {
            assert_eq!(reported.contains(host), expected.contains(host), "{targets:?}");
        }
    }
}

#[test]
fn votes_of_later_epochs_do_not_depend_on_the_order() {
    let mut rng = SeededRng::seed_from_u64(2);
    let mut hosts = draw_hosts(&KINDS, &mut rng);
    hosts.iter_mut().for_each(|(_, targets)| targets.shuffle(&mut rng));
    let mut members = [(); 2].map(|()| Member::default());
    for epoch_index in 0..4 {
        let records = Vec::from_iter(hosts.iter().flat_map(|(host, targets)| {
            targets.iter().skip(epoch_index).step_by(4).map(|it| it.create_record(*host))
        }));
        let [first, second] = members.each_mut().map(|it| run_epoch(it, records.clone(), &mut rng));
        assert_eq!(first.symmetric_difference(&second).count(), 0, "epoch_index={epoch_index}");
        assert!(epoch_index == 0 || !first.is_empty());
    }
}
