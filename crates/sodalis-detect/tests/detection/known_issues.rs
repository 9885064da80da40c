//! Floods that are missed or misattributed. Each test asserts the promise, and is expected to fail.

use rand::SeedableRng;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::*;

#[test]
#[should_panic(expected = "the flood from the warm-up is missed")]
fn gre_flood_that_runs_in_the_warm_up_is_listed() {
    let flood = create_senders(Vector::Gre, 45, 10, 100_000);
    let is_listed = |mut member| {
        (0..60).any(|_| list_hosts(&run_records(&mut member, flood.clone())).len() == flood.len())
    };
    assert!(is_listed(create_idle_member()));
    assert!(is_listed(create_member()), "the flood from the warm-up is missed");
}

#[test]
#[should_panic(expected = "the flood of former senders is missed")]
fn flood_of_former_senders_that_grows_like_a_daily_rise_is_listed() {
    let mut member = create_idle_member();
    let is_listed = (0..900u64).any(|index| {
        let flood = create_senders(Vector::Syn, 45, 5, 1000 + 100 * index.saturating_sub(200));
        !list_hosts(&run_records(&mut member, flood)).is_empty()
    });
    assert!(is_listed, "the flood of former senders is missed");
}

#[test]
#[should_panic(expected = "a pulse is missed")]
fn pulses_behind_a_flushing_exporter_are_listed() {
    let (mut member, flood) = (create_member(), create_senders(Vector::Dns, 45, 10, 15_000));
    add_separate_records(&mut member, [create_server_data()]);
    run_idle_epochs(&mut member, 30);
    for _ in 0..60 {
        add_separate_records(&mut member, flood.clone());
        assert_eq!(list_hosts(&run_records(&mut member, [])).len(), 10, "a pulse is missed");
        run_idle_epochs(&mut member, 11);
    }
}

#[test]
#[should_panic(expected = "the spoofed addresses are listed")]
fn flood_spoofed_within_16_addresses_lists_none_of_them() {
    let (range, victim) = (parse_prefix("45.16.7.0/28"), parse_address("198.18.1.1"));
    let mut rng = SeededRng::seed_from_u64(1);
    let flood = (0..5000).map(|_| create_syn(draw_address(range, &mut rng), victim, 443));
    let hosts = list_hosts(&run_records(&mut create_idle_member(), flood));
    assert_eq!(hosts.len(), 0, "the spoofed addresses are listed");
}

#[test]
#[should_panic(expected = "the new resolver is listed")]
fn resolver_that_starts_during_a_flood_of_its_client_is_not_listed() {
    let records =
        [create_senders(Vector::Dns, 45, 1, 300_000), create_senders(Vector::Dns, 46, 1, 1000)];
    let hosts = list_hosts(&run_records(&mut create_idle_member(), records.concat()));
    assert_eq!(hosts, ["45.0.0.7"], "the new resolver is listed");
}
