//! Probers that forge the NTP answers of a named host within a flood, and see whether it is spared.
//! The README's known issues list the leaks that are expected failures.

use std::net::IpAddr;

use sodalis_detect::ContactKey;
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;

use crate::flood_traffic::{create_idle_member, list_hosts, run_idle_epochs, run_records};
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

/// Returns whether `source` gets a vote within a flood, after the member has asked `NAMED_PEER`.
fn has_vote_after_request(key: ContactKey, source: &str) -> bool {
    let mut settings = create_settings();
    settings.address_space.push(parse_prefix("2a01:0:1::/48"));
    let mut member = Member::new(&DetectionSettings::default(), &settings);
    member.counter.set_contact_key(key);
    member.detector.set_contact_key(key);
    member.detector.update_settings(&DetectionSettings::default(), &settings);
    let [client, peer, source] = ["2a01:0:1::1", NAMED_PEER, source].map(parse_address);
    run_idle_epochs(&mut member, 4);
    run_records(&mut member, [create_udp(client, peer, (40_000, 123), 1, 96)]);
    let reflectors = (0..400).map(|index| [0x2a03, index, 0, 0, 0, 0, 0, 7].into());
    let answers = reflectors.chain([source]).map(|it| create_udp(it, client, (123, 40_000), 2, 96));
    let votes = list_votes(&run_records(&mut member, answers));
    assert!(votes.len() >= 400, "only {} prefixes have a vote", votes.len());
    votes.iter().any(|it| it.to_network().prefix_len() == 64 && it.to_network().contains(&source))
}

const NAMED_PEER: &str = "2a02:7:0:b::1";

/// A search of the prober's /32 has found this address, whose public hash is that of the peer.
#[test]
fn own_address_of_a_prober_shows_no_request_to_a_named_peer() {
    const COLLIDING_ADDRESS: &str = "2a0f:5678:1207:a3fe::1";
    assert!(!has_vote_after_request(ContactKey::default(), COLLIDING_ADDRESS));
    let key = ContactKey::generate_key();
    assert!(has_vote_after_request(key, COLLIDING_ADDRESS), "the vote shows the request");
    assert!(!has_vote_after_request(key, NAMED_PEER), "the peer itself is not spared");
}
