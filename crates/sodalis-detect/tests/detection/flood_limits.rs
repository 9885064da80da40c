//! The limits of the flood rules that `docs/concepts/detection.md` states.

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use sodalis_sketch::Vector;

use crate::flood_traffic::*;
use crate::traffic::*;

#[test]
fn gre_flood_that_runs_in_the_warm_up_is_learned() {
    let flood = create_senders(Vector::Gre, 45, 10, 100_000);
    let is_listed = |mut member| {
        (0..60).any(|_| list_hosts(&run_records(&mut member, flood.clone())).len() == flood.len())
    };
    assert!(is_listed(create_idle_member()));
    assert!(!is_listed(create_member()));
}

#[test]
fn flood_of_former_senders_that_grows_like_a_daily_rise_is_learned() {
    let mut member = create_idle_member();
    let is_listed = (0..900u64).any(|index| {
        let flood = create_senders(Vector::Syn, 45, 5, 1000 + 100 * index.saturating_sub(200));
        !list_hosts(&run_records(&mut member, flood)).is_empty()
    });
    assert!(!is_listed);
}

#[test]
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
fn flood_spoofed_within_16_addresses_lists_them() {
    let (range, victim) = (parse_prefix("45.16.7.0/28"), parse_address("198.18.1.1"));
    let mut rng = SeededRng::seed_from_u64(1);
    let flood = (0..5000).map(|_| create_syn(draw_address(range, &mut rng), victim, 443));
    let hosts = list_hosts(&run_records(&mut create_idle_member(), flood));
    assert_eq!(hosts.len(), 16);
}

#[test]
fn hosts_that_fill_a_subnet_at_equal_rates_look_spoofed() {
    let count_listed_hosts = |host_count: u8| {
        let (mut rng, victim) = (SeededRng::seed_from_u64(1), parse_address("198.18.1.1"));
        let packets = (1..=host_count).cycle().take(4_000_000);
        let samples = packets.filter(|_| rand::Rng::random_ratio(&mut rng, 1, 1000));
        let flood = samples.map(|host| create_syn([45, 16, 7, host].into(), victim, 443));
        list_hosts(&run_records(&mut create_idle_member(), flood)).len()
    };
    assert_eq!(count_listed_hosts(29), 29);
    assert_eq!(count_listed_hosts(30), 0);
}

#[test]
fn server_of_large_answers_that_starts_during_a_flood_of_its_client_is_listed() {
    let records =
        [create_senders(Vector::Dns, 45, 1, 300_000), create_senders(Vector::Dns, 46, 1, 1000)];
    let hosts = list_hosts(&run_records(&mut create_idle_member(), records.concat()));
    assert_eq!(hosts, ["45.0.0.7", "46.0.0.7"]);
}

/// Returns whether any of `source_count` sources is listed within `epoch_count` epochs. `get_rate` maps
/// the seconds since their start to their total packets a second.
fn is_growth_listed(source_count: u8, epoch_count: u32, get_rate: fn(f64) -> f64) -> bool {
    let (mut member, mut rng) = (create_member(), SeededRng::seed_from_u64(1));
    run_idle_epochs(&mut member, 60);
    let samples = create_senders(Vector::Dns, 45, source_count, 100);
    (0..epoch_count).any(|index| {
        let sample_count = get_rate((index * EPOCH_SECONDS).into()) as u32 / 100;
        let records = (0..sample_count).map(|_| *samples.choose(&mut rng).unwrap());
        !list_hosts(&run_records(&mut member, records)).is_empty()
    })
}

#[test]
fn light_sources_that_double_every_10_minutes_are_learned() {
    let is_listed = is_growth_listed(50, 520, |seconds| 500.0 * (seconds / 600.0).exp2());
    assert!(!is_listed);
}

#[test]
fn many_light_sources_that_grow_by_50_packets_a_second_each_second_are_listed() {
    assert!(is_growth_listed(200, 600, |seconds| 50.0 * seconds), "the growing flood is missed");
}

#[test]
fn sources_that_return_at_three_times_their_learned_rate_are_not_listed() {
    let mut member = create_member();
    (0..60).for_each(|_| _ = run_records(&mut member, create_senders(Vector::Dns, 45, 10, 5000)));
    run_idle_epochs(&mut member, 180);
    let report = run_records(&mut member, create_senders(Vector::Dns, 45, 10, 15_000));
    assert_eq!(list_hosts(&report).len(), 0);
}
