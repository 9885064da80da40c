//! Probers that forge the NTP answers of a named host within a flood, and see whether it is spared.
//! The README's known issues list both leaks.

use std::net::IpAddr;

use sodalis_flow::FlowRecord;

use crate::flood_traffic::{create_idle_member, list_hosts, run_records};
use crate::traffic::*;

const SERVER: &str = "45.0.0.7";
const CLIENT: &str = "198.18.1.1";

fn create_answers(source: IpAddr, sample_count: u64) -> FlowRecord {
    create_udp(source, parse_address(CLIENT), (123, 40_000), sample_count, 76)
}

/// Compares a member that has had `record` in each of 60 epochs with one that has not.
fn assert_vote_is_independent_of(record: FlowRecord) {
    let [without_record, with_record] = [None, Some(record)].map(|record| {
        let mut member = create_idle_member();
        (0..60).for_each(|_| _ = run_records(&mut member, record));
        let sources = (0..400_u16).map(|index| [45 + (index >> 8) as u8, index as u8, 0, 7].into());
        let hosts = list_hosts(&run_records(&mut member, sources.map(|it| create_answers(it, 2))));
        assert!(hosts.len() >= 399, "only {} reflectors have a vote", hosts.len());
        hosts.iter().any(|host| host == SERVER)
    });
    assert_eq!(without_record, with_record, "the vote shows the earlier records");
}

#[test]
#[should_panic(expected = "the vote shows the earlier records")]
fn forged_answers_show_no_use_of_a_light_udp_server() {
    assert_vote_is_independent_of(create_answers(parse_address(SERVER), 1));
}

#[test]
#[should_panic(expected = "the vote shows the earlier records")]
fn forged_answers_show_no_outbound_request() {
    let [client, server] = [CLIENT, SERVER].map(parse_address);
    assert_vote_is_independent_of(create_udp(client, server, (40_000, 123), 1, 76));
}
