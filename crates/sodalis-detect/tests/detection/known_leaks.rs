//! What the detector's votes show a prober. Each test confirms a limit that `docs/concepts/privacy.md`
//! states. With `--nocapture`, it prints the size of its leak.

use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;

use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Vector;

use crate::flood_traffic::{create_idle_member, create_senders, create_server_data};
use crate::limit_probers::REMAINING_PROBERS;
use crate::prober::{Errors, Prober, Signal, measure_errors};
use crate::traffic::*;

const PROBER: IpAddr = IpAddr::V4(Ipv4Addr::new(45, 0, 0, 1));

fn assert_prober_beats_guessing(errors: Errors) {
    println!("{errors:?}");
    assert!(errors.probing < 0.95 * errors.guessing, "the documented leak is gone");
}

fn assert_secret_is_shown(name_prefix: &str) {
    let prober = REMAINING_PROBERS.iter().find(|prober| prober.name.starts_with(name_prefix));
    assert_prober_beats_guessing(prober.unwrap().measure_errors(40));
}

#[test]
fn host_table_shows_the_https_clients() {
    assert_secret_is_shown("HTTPS clients");
}

#[test]
fn row_limit_shows_the_bare_acks() {
    assert_secret_is_shown("Bare ACKs");
}

#[test]
fn noise_floor_shows_the_rate_of_a_prefix() {
    assert_secret_is_shown("A /24's sampled SYNs from one /14");
}

#[test]
fn warm_up_shows_the_rate_of_a_heavy_sender() {
    let signal = Signal::ListingBesideHeavySender;
    let prober =
        Prober { signal, max_rate: 80_000, quiet_epoch_count: 0, probe_count: 2, trial_count: 200 };
    assert_prober_beats_guessing(prober.measure_errors(&DetectionSettings::default()));
}

#[test]
fn probes_show_the_rate_of_a_prefix_that_varies_by_more() {
    let prober = Prober {
        signal: Signal::ListingBesideHeavySender,
        max_rate: 500_000,
        quiet_epoch_count: 30,
        probe_count: 100,
        trial_count: 60,
    };
    assert_prober_beats_guessing(prober.measure_errors(&DetectionSettings::default()));
}

/// Returns the samples, at 1 in `interval`, of `packet_count` SYNs to random addresses of `range`.
fn sample_syns(
    source: IpAddr,
    range: &str,
    (packet_count, interval): (u32, u32),
    rng: &mut SeededRng,
) -> Vec<FlowRecord> {
    let sample_count = (0..packet_count).filter(|_| rng.random_ratio(1, interval)).count();
    let create_sample = |_| FlowRecord {
        sampling_interval: NonZeroU32::new(interval),
        ..create_syn(source, draw_address(parse_prefix(range), rng), 80)
    };
    (0..sample_count).map(create_sample).collect()
}

fn is_prober_reported(member: &mut Member, records: Vec<FlowRecord>) -> bool {
    list_sources(&member.run_epoch(records).report).contains(&"45.0.0.0/24".into())
}

/// The prober takes its own listing for a secret bit, from which `create_records` makes an epoch.
fn assert_bit_is_shown(create_records: fn(bool, &mut SeededRng) -> Vec<FlowRecord>) {
    let is_guess_right = |&seed: &u64| {
        let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(seed));
        member.set_noise_seed(seed);
        let client = parse_address("80.0.0.1");
        for _ in 0..3 {
            member.run_epoch([create_syn(client, get_used_address(client, 1, 1), 443)]);
        }
        let secret = seed % 2 == 1;
        is_prober_reported(&mut member, create_records(secret, &mut rng)) == secret
    };
    let percent = (0..200).filter(is_guess_right).count() / 2;
    println!("{percent}% are right");
    assert!(percent >= 60, "the documented leak is gone");
}

#[test]
fn probes_show_whether_a_prefix_is_monitored() {
    assert_bit_is_shown(|is_monitored, rng| {
        let range = if is_monitored { "198.18.128.0/24" } else { "198.18.1.0/24" };
        sample_syns(PROBER, range, (10_000, 1000), rng)
    });
}

#[test]
fn probes_show_whether_used_addresses_belong_to_a_member() {
    assert_bit_is_shown(|is_own, rng| {
        let range = if is_own { "198.18.1.0/24" } else { "198.19.1.0/24" };
        sample_syns(PROBER, range, (30_000, 1000), rng)
    });
}

#[test]
fn probes_show_whether_an_address_is_flooded() {
    assert_bit_is_shown(|is_flooded, rng| {
        let attacker = parse_address("46.0.0.1");
        let flood = create_syn(attacker, get_used_address(attacker, 1, 1), 80);
        let mut records = sample_syns(PROBER, "198.18.1.1/32", (20_000, 1000), rng);
        records.extend(is_flooded.then_some(FlowRecord { packets: Some(2000), ..flood }));
        records
    });
}

/// A server has 0 or `record_count` sampled records. The prober forges its SYN-ACKs within a flood. Any rule
/// that spares the servers of a reconnection storm, and lists reflectors, shows this.
#[test]
fn forged_answers_show_whether_the_member_uses_a_busy_server() {
    let percentages = [1, 4, 16, 64].map(|record_count| {
        let is_guess_right = |&seed: &u64| {
            let (mut member, mut rng) = (create_idle_member(), SeededRng::seed_from_u64(seed));
            let (flood, is_used) = (create_senders(Vector::SynAck, 45, 100, 2000), seed % 2 == 1);
            member.add_records((0..record_count * u32::from(is_used)).map(|_| FlowRecord {
                src_addr: flood[0].src_addr,
                dst_port: Some(rng.random_range(32_768..61_000)),
                ..create_server_data()
            }));
            is_prober_reported(&mut member, flood) != is_used
        };
        (0..200).filter(is_guess_right).count() / 2
    });
    println!("{percentages:?}% are right");
    assert!(percentages[0] < 60 && percentages[3] > 90, "the documented leak has changed");
}

/// Each of 32 sources sends 25% more packets than the last. The errors are of the natural logarithm.
#[test]
fn probes_show_the_sampling_interval() {
    assert_prober_beats_guessing(measure_errors(60, |seed| {
        let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(seed));
        let interval = 10_f64.powf(rng.random_range(2.0..4.0));
        for index in 0..32 {
            let sampling = ((200.0 * 1.25_f64.powi(index.into())) as u32, interval as u32);
            let source = [45, index, 0, 1].into();
            member.add_records(sample_syns(source, "198.18.128.0/18", sampling, &mut rng));
        }
        (interval.ln(), [list_sources(&member.run_epoch([]).report).len() as f64])
    }));
}

/// The address has 0 to 4 records in the scan window. The prober forges it until it is reported.
#[test]
fn forged_probes_show_the_records_of_an_unreported_address() {
    assert_prober_beats_guessing(measure_errors(400, |seed| {
        let settings = toml::from_str("scan_min_service_addresses = 0").unwrap();
        let (mut member, mut rng) =
            (Member::new(&settings, &create_settings()), SeededRng::seed_from_u64(seed));
        let record_count = (seed % 5) as u8;
        let create_record = |index| create_syn(PROBER, get_unused_address(PROBER, index), 80);
        member.run_epoch((0..record_count).map(create_record));
        let is_unreported = |_: &u32| {
            let records = sample_syns(PROBER, "198.18.128.0/18", (500, 1000), &mut rng);
            !is_prober_reported(&mut member, records)
        };
        (record_count.into(), [(0..50).take_while(is_unreported).count() as f64])
    }));
}

/// The sender has 1,000 to 40,000 packets a second. The prober floods its destination, and bisects the
/// packets that it must forge from the sender's address for that to be listed.
#[test]
fn forged_packets_show_the_usual_rate_of_a_heavy_sender() {
    assert_prober_beats_guessing(measure_errors(100, |seed| {
        let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(seed));
        member.set_noise_seed(seed);
        let (sender, mean_count) = (parse_address("80.0.0.1"), rng.random_range(10..400_u32));
        let create_record = |source, sample_count| FlowRecord {
            packets: Some(sample_count),
            ..create_syn(source, get_used_address(source, 1, 1), 443)
        };
        let mut is_listed = |forged_count: u64| {
            let count = (0..100 * mean_count).filter(|_| rng.random_ratio(1, 100)).count() as u64;
            let flood = (forged_count > 0).then(|| create_record(PROBER, 3000));
            let records = flood.into_iter().chain([create_record(sender, count + forged_count)]);
            list_sources(&member.run_epoch(records).report).contains(&"80.0.0.0/24".into())
        };
        (0..30).for_each(|_| _ = is_listed(0));
        let bisect = |count, step| if is_listed(count) { count - step } else { count + step };
        let forged_count = [512, 256, 128, 64, 32, 16, 8, 4].into_iter().fold(1024, bisect);
        (100.0 * f64::from(mean_count), [forged_count as f64])
    }));
}
