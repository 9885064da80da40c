//! Innocent sources that still get votes. The README's known issues list each of them.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZeroU32;

use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::ICMP;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::split_connections::{cover_epoch, create_record};
use crate::traffic::*;
use crate::used_space::FIN;

const INNOCENT: &str = "46.0.0.7";

#[track_caller]
fn assert_no_innocent_vote(member: &mut Member, records: impl IntoIterator<Item = FlowRecord>) {
    let hosts = list_hosts(&run_records(member, records));
    assert!(!hosts.iter().any(|host| host == INNOCENT), "an innocent source has a vote");
}

fn list_addresses(get_address: fn(IpAddr, u8) -> IpAddr) -> impl Iterator<Item = (IpAddr, IpAddr)> {
    let source = parse_address(INNOCENT);
    (0..20).map(move |index| (source, get_address(source, index)))
}

#[test]
#[should_panic(expected = "an innocent source has a vote")]
fn server_that_starts_during_a_flood_of_its_client_is_spared() {
    let flood = create_senders(Vector::Dns, 45, 1, 300_000);
    let server = create_senders(Vector::Dns, 46, 1, 1000);
    assert_no_innocent_vote(&mut create_idle_member(), [flood, server].concat());
}

#[test]
#[should_panic(expected = "an innocent source has a vote")]
fn address_that_is_forged_on_purpose_is_spared() {
    let probes = list_addresses(get_unused_address).map(|(from, to)| create_syn(from, to, 23));
    assert_no_innocent_vote(&mut create_idle_member(), probes);
}

#[test]
#[should_panic(expected = "an innocent source has a vote")]
fn victim_on_an_ephemeral_udp_port_is_spared() {
    let answers = list_addresses(get_unused_address)
        .map(|(from, to)| create_udp(from, to, (64_738, 27_005), 1, 120));
    assert_no_innocent_vote(&mut create_idle_member(), answers);
}

#[test]
#[should_panic(expected = "an innocent source has a vote")]
fn client_whose_servers_fail_or_whose_other_records_are_lost_is_spared() {
    let syns = list_addresses(|source, index| get_used_address(source, 1, index))
        .map(|(from, to)| create_syn(from, to, 443));
    assert_no_innocent_vote(&mut create_idle_member(), syns);
}

#[test]
#[should_panic(expected = "an innocent source has a vote")]
fn steady_server_is_spared_when_its_router_stops_sampling_but_states_the_interval() {
    let (mut member, servers) = (create_member(), create_senders(Vector::Dns, 46, 10, 100));
    (0..60).for_each(|_| _ = run_records(&mut member, servers.clone()));
    assert_eq!(servers[0].sampling_interval, NonZeroU32::new(1000));
    assert_no_innocent_vote(&mut member, create_senders(Vector::Dns, 46, 10, 1000 * 100));
}

#[test]
#[should_panic(expected = "an innocent source has a vote")]
fn monitor_of_dead_addresses_is_spared() {
    let pings = list_addresses(get_unused_address).map(|(from, to)| FlowRecord {
        protocol: Some(ICMP),
        icmp_type: Some(8),
        src_port: None,
        dst_port: None,
        tcp_flags: None,
        ..create_syn(from, to, 0)
    });
    assert_no_innocent_vote(&mut create_idle_member(), pings);
}

/// Each host sends every member one stray packet in 10 minutes on average, to a random address and port.
#[test]
#[should_panic(expected = "a stray host has three votes")]
fn stray_hosts_get_fewer_than_three_votes_among_400_members() {
    let (mut rng, mut vote_counts) = (SeededRng::seed_from_u64(1), BTreeMap::<_, u32>::new());
    for _ in 0..400 {
        let mut member = Member::default();
        for epoch_index in 0..180 {
            let create_stray = |_| {
                let [high, low] = rng.random_range(0..500_u16).to_be_bytes();
                let source = IpAddr::from([45, high, low, 1]);
                let port = [22, 23, 80, 443, 445, 3389][rng.random_range(0..6)];
                create_syn(source, get_unused_address(source, rng.random()), port)
            };
            for host in list_hosts(&member.run_epoch((0..500 / 60).map(create_stray)).report) {
                let count = vote_counts.entry((epoch_index, host)).or_default();
                *count += 1;
                assert!(*count < 3, "a stray host has three votes");
            }
        }
    }
}

/// Returns one record of each of 20 SSH connections, with the packets of the epoch `epoch_index`.
fn create_ssh_records(flags: u8, epoch_index: u64) -> Vec<FlowRecord> {
    let records =
        (0..20).map(|index| cover_epoch(create_record(index, flags | ACK, 15), epoch_index));
    records.map(|record| FlowRecord { src_addr: parse_address(INNOCENT), ..record }).collect()
}

#[test]
#[should_panic(expected = "an innocent source has a vote")]
fn script_with_short_ssh_connections_is_spared() {
    assert_no_innocent_vote(&mut Member::default(), create_ssh_records(SYN | FIN, 0));
}

#[test]
#[should_panic(expected = "an innocent source has a vote")]
fn sessions_whose_middle_records_are_lost_are_spared() {
    let mut member = Member::default();
    member.run_epoch([create_ssh_records(SYN, 0), create_ssh_records(FIN, 2)].concat());
    (0..12).for_each(|_| assert_no_innocent_vote(&mut member, []));
}
