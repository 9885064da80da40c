//! Simulated probers that measure a member's ordinary traffic against a limit of its detector. The
//! example `limit_probing` uses them too.

use std::iter::once;
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;

use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::{Level, Prefix, Report};

use crate::prober::{Errors, measure_errors};
use crate::traffic::*;

/// The members that are filled have this part of the default memory, and of the traffic.
const SCALE: u32 = 256;
const FIN: u8 = 0x01;

pub struct LimitProber {
    /// What it measures, and how.
    pub name: &'static str,
    /// The secret is uniform between these.
    secret_range: (u32, u32),
    /// The secret's ratio to the simulated count.
    scale: u32,
    run_trial: fn(&mut Member, u32, &mut SeededRng) -> f64,
}

impl LimitProber {
    const fn new(
        name: &'static str,
        secret_range: (u32, u32),
        scale: u32,
        run_trial: fn(&mut Member, u32, &mut SeededRng) -> f64,
    ) -> Self {
        Self { name, secret_range, scale, run_trial }
    }

    pub fn measure_errors(&self, trial_count: u64) -> Errors {
        measure_errors(trial_count, |seed| {
            let mut rng = SeededRng::seed_from_u64(!seed);
            let secret = rng.random_range(self.secret_range.0..self.secret_range.1);
            let mut settings = create_settings();
            settings.address_space.push(parse_prefix("198.19.0.0/16"));
            settings.detection.memory_limit_mib /= self.scale;
            // A prober would change its address, or wait, to evade a held vote. This spares it the time.
            let consortium =
                DetectionSettings { flood_window_seconds: EPOCH_SECONDS, ..Default::default() };
            let mut member = Member::new(&consortium, &settings);
            member.set_noise_seed(seed);
            (secret.into(), [(self.run_trial)(&mut member, secret / self.scale, &mut rng)])
        })
    }
}

/// The probers that must do no better than guessing.
pub const DEFEATED_PROBERS: [LimitProber; 12] = [
    LimitProber::new(
        "SYN records an epoch, by the limit on rows",
        (0, 1_000_000),
        SCALE,
        find_shrink::<false>,
    ),
    LimitProber::new(
        "HTTPS clients in 30 s, by also filling the cache of connections",
        (0, 450_000),
        SCALE,
        fill_cache_and_clients,
    ),
    LimitProber::new(
        "HTTPS clients in 30 s, by the room that they leave",
        (0, 450_000),
        SCALE,
        count_expired_clients,
    ),
    LimitProber::new(
        "Bare ACKs, by an early and a late burst",
        (0, 1_000_000),
        SCALE,
        compare_bursts::<false>,
    ),
    LimitProber::new(
        "HTTPS clients in 30 s, by filling their table",
        (0, 450_000),
        SCALE,
        fill_clients,
    ),
    LimitProber::new("Established records, by their batches", (0, 1_500_000), 1, find_batches),
    LimitProber::new(
        "Recurring clients, by the collisions of a filter",
        (0, 100_000),
        1,
        find_collisions,
    ),
    LimitProber::new(
        "Bare ACKs above the limit, by a flood's first epoch",
        (4_500_000, 9_000_000),
        SCALE,
        find_omissions::<false>,
    ),
    LimitProber::new("A /24's sampled SYNs, by flooding two /24s", (0, 800), 1, flood_two_prefixes),
    LimitProber::new("A /24's sampled SYNs, by a ramp", (1000, 2500), 1, raise_rate),
    LimitProber::new(
        "Senders with a usual rate, by filling their table",
        (0, 250_000),
        SCALE,
        fill_rates,
    ),
    LimitProber::new(
        "NTP answers an epoch, by their part of the full rows",
        (0, 250_000),
        SCALE,
        fill_with_answers,
    ),
];

/// The probers of the limit on rows among those, with NTP answers instead of SYN-ACKs.
pub const NTP_PROBERS: [LimitProber; 3] = [
    LimitProber::new(
        "SYN records an epoch, by NTP answers",
        (0, 1_000_000),
        SCALE,
        find_shrink::<true>,
    ),
    LimitProber::new(
        "Bare ACKs, by two bursts with NTP answers",
        (0, 1_000_000),
        SCALE,
        compare_bursts::<true>,
    ),
    LimitProber::new(
        "Bare ACKs above the limit, by NTP answers",
        (4_500_000, 9_000_000),
        SCALE,
        find_omissions::<true>,
    ),
];

/// The probers of the limits in `docs/concepts/privacy.md`, and one that is too slow for a test.
pub const REMAINING_PROBERS: [LimitProber; 5] = [
    SWEEP_PROBER,
    LimitProber::new("HTTPS clients in 30 s, up to 5M", (0, 5_000_000), SCALE, fill_clients),
    LimitProber::new(
        "Bare ACKs, by a flood's first epoch",
        (0, 9_000_000),
        SCALE,
        find_omissions::<false>,
    ),
    LimitProber::new(
        "A /24's sampled SYNs from one /14, by its noise floor",
        (0, 800),
        1,
        find_floor,
    ),
    LimitProber::new(
        "A /24's sampled SYNs, by 65,536 forged sources",
        (0, 800),
        1,
        scatter_sources,
    ),
];

pub const SWEEP_PROBER: LimitProber = LimitProber::new(
    "Bare ACKs, by the sweeps that an eviction interrupts",
    (0, 1_000_000),
    SCALE,
    count_sweeps,
);

/// Returns one host in each of the prober's /24s, which are in different /16s.
fn get_prober(index: u32) -> IpAddr {
    Ipv4Addr::from_bits((45 << 24) + (index << 16) + 1).into()
}

fn count_listed_probers(report: &Report) -> f64 {
    list_sources(report).iter().filter(|source| source.starts_with("45.")).count() as f64
}

fn draw_client(rng: &mut SeededRng) -> IpAddr {
    draw_address(parse_prefix("64.0.0.0/3"), rng)
}

/// Returns an unsampled SYN to port 443 of the used address at `index`.
fn create_attempt(source: IpAddr, index: u8) -> FlowRecord {
    FlowRecord {
        sampling_interval: None,
        ..create_syn(source, get_used_address(source, 1, index), 443)
    }
}

fn create_scan(source: IpAddr) -> impl Iterator<Item = FlowRecord> {
    (0..16).map(move |index| create_attempt(source, index))
}

fn create_established(source: IpAddr) -> FlowRecord {
    FlowRecord { tcp_flags: Some(ACK | PSH), packets: Some(2), ..create_attempt(source, 0) }
}

/// Scans from a new host after every 200 forged ones. The scans are listed until the table is full.
fn fill_clients(member: &mut Member, client_count: u32, rng: &mut SeededRng) -> f64 {
    member.run_epoch((0..client_count).map(|_| create_attempt(draw_client(rng), 0)));
    count_listed_probers(&fill_host_table(member, rng))
}

fn fill_host_table(member: &mut Member, rng: &mut SeededRng) -> Report {
    for index in 0..100 {
        member.add_records(create_scan(get_prober(index)));
        member.add_records((0..200).map(|_| create_attempt(draw_client(rng), 0)));
    }
    member.run_epoch([]).report
}

/// Measures the limit on the cache of login connections, as a reference for that on the hosts. The
/// first eviction removes the SYNs of a host's brute force, which is then not listed.
fn fill_cache_and_clients(member: &mut Member, client_count: u32, rng: &mut SeededRng) -> f64 {
    // Fitted to a cache that has an eighth of the hosts' limit.
    const SCANS_PER_LOGIN_HOST: f64 = 1.25;
    member.run_epoch((0..client_count).map(|_| create_attempt(draw_client(rng), 0)));
    let create_logins = |index, tcp_flags, packets| {
        (0..16).map(move |port_index| FlowRecord {
            src_port: Some(30_000 + port_index),
            dst_port: Some(22),
            tcp_flags: Some(tcp_flags),
            packets: Some(packets),
            bytes: Some(150 * packets),
            duration_millis: Some(50 * (packets as u32 - 1)),
            sampling_interval: NonZeroU32::new(1),
            ..create_attempt([46, index, 0, 1].into(), port_index as u8 % 8)
        })
    };
    member.add_records(create_logins(0, SYN, 1));
    for index in 0..100 {
        member.add_records(create_logins(index + 1, SYN, 1));
        member.add_records(create_logins(index, FIN | PSH | ACK, 19));
    }
    let report = fill_host_table(member, rng);
    let sources = list_sources(&report);
    let cached_count = (0..).take_while(|it| sources.contains(&format!("46.{it}.0.0/24"))).count();
    count_listed_probers(&report) - SCANS_PER_LOGIN_HOST * cached_count as f64
}

/// Fills the table with hosts of port 8080, and scans once the refused HTTPS clients have expired.
fn count_expired_clients(member: &mut Member, client_count: u32, rng: &mut SeededRng) -> f64 {
    let to_http = |record| FlowRecord { dst_port: Some(8080), ..record };
    for index in 0..8 {
        member.run_epoch((0..if index == 4 { 20_000 } else { client_count / 3 }).map(|_| {
            let record = create_attempt(draw_client(rng), 0);
            if index == 4 { to_http(record) } else { record }
        }));
    }
    let scans = (0..100).flat_map(|index| create_scan(get_prober(index)));
    count_listed_probers(&member.run_epoch(scans.map(to_http)).report)
}

/// Each host's established records precede its scan by a twentieth of the epoch.
fn find_batches(member: &mut Member, record_count: u32, rng: &mut SeededRng) -> f64 {
    let records =
        Vec::from_iter((0..record_count / 20).map(|_| create_established(draw_client(rng))));
    member.counter.add_records(&records);
    let counts = member.counter.take_counts();
    for index in 0..20 {
        member.add_records([create_established(get_prober(index)); 16]);
        member.detector.add_counts(&counts);
        member.add_records(create_scan(get_prober(index)));
    }
    count_listed_probers(&member.run_epoch([]).report)
}

/// Each host sends one SYN and established records, and scans in the next epoch.
fn find_collisions(member: &mut Member, client_count: u32, rng: &mut SeededRng) -> f64 {
    member.add_records((0..client_count).flat_map(|_| [create_attempt(draw_client(rng), 0); 2]));
    let probers = Vec::from_iter((0..1000).map(|_| draw_address(parse_prefix("45.0.0.0/8"), rng)));
    let create_contact =
        |&host| once(create_attempt(host, 0)).chain([create_established(host); 16]);
    member.run_epoch(probers.iter().flat_map(create_contact));
    let report = member.run_epoch(probers.into_iter().flat_map(create_scan)).report;
    report.count_votes(Level::V4Slash32) as f64
}

fn create_ack(source: IpAddr, prefix_index: u8, packets: u64) -> FlowRecord {
    FlowRecord {
        tcp_flags: Some(ACK),
        packets: Some(packets),
        ..create_syn(source, get_used_address(source, prefix_index, 1), 443)
    }
}

fn draw_acks(count: u32, rng: &mut SeededRng) -> Vec<FlowRecord> {
    (0..count).map(|index| create_ack(draw_client(rng), 2 + index as u8 % 100, 1)).collect()
}

/// Returns `sample_count` sampled NTP answers or SYN-ACKs from the prober at `index`. A full table of rows keeps
/// the former longer.
fn create_reflection<const IS_NTP: bool>(index: u32, sample_count: u64) -> FlowRecord {
    if IS_NTP {
        return create_time_answer(get_prober(index), [198, 19, 1, 1], sample_count);
    }
    let syn = create_syn(get_prober(index), [198, 19, 1, 1].into(), 40_000);
    let (packets, bytes) = (Some(sample_count), Some(44 * sample_count));
    FlowRecord { src_port: Some(443), tcp_flags: Some(SYN | ACK), packets, bytes, ..syn }
}

/// Ends the epoch with a flood in which each of 100 probers has one sample. Returns how many are listed,
/// because the table of rows has kept their earlier one.
fn count_retained_samples<const IS_NTP: bool>(member: &mut Member) -> f64 {
    let flood = (0..100).map(|index| create_reflection::<IS_NTP>(index, 1));
    count_listed_probers(
        &member.run_epoch(once(create_reflection::<IS_NTP>(100, 2000)).chain(flood)).report,
    )
}

/// Mixes single samples into a burst at the start of one epoch, and at the end of another.
fn compare_bursts<const IS_NTP: bool>(
    member: &mut Member,
    record_count: u32,
    rng: &mut SeededRng,
) -> f64 {
    let [early, late] = [0, 1].map(|phase| {
        (0..4).for_each(|_| _ = member.run_epoch(draw_acks(record_count, rng)));
        member.add_records(draw_acks(record_count * phase, rng));
        for index in 0..100 {
            member.add_records(
                once(create_reflection::<IS_NTP>(index, 1)).chain(draw_acks(180, rng)),
            );
        }
        member.add_records(draw_acks(record_count * (1 - phase), rng));
        count_retained_samples::<IS_NTP>(member)
    });
    early - late
}

/// Spreads single samples over the epoch.
fn find_omissions<const IS_NTP: bool>(
    member: &mut Member,
    record_count: u32,
    rng: &mut SeededRng,
) -> f64 {
    (0..3).for_each(|_| _ = member.run_epoch(draw_acks(record_count, rng)));
    for index in 0..100 {
        member.add_records(
            once(create_reflection::<IS_NTP>(index, 1)).chain(draw_acks(record_count / 100, rng)),
        );
    }
    count_retained_samples::<IS_NTP>(member)
}

/// Returns `count` sampled SYNs from random addresses of `range` to a /24 of `198.(17 + region).0.0/16`.
fn draw_syns(range: &str, region: u8, count: u32, rng: &mut SeededRng) -> Vec<FlowRecord> {
    let range = parse_prefix(range);
    let sources = (0..count).map(|_| draw_address(range, rng));
    sources.map(|source| create_syn(source, [198, 17 + region, 1, 1].into(), 443)).collect()
}

const CLIENT_RANGE: &str = "80.0.0.0/14";

/// Finds the forged records in the clients' range from which a quiet /24's flood is spoofed, without
/// and with a flood of the clients' /24.
fn flood_two_prefixes(member: &mut Member, sample_count: u32, rng: &mut SeededRng) -> f64 {
    (0..3).for_each(|_| _ = member.run_epoch(draw_syns(CLIENT_RANGE, 2, sample_count, rng)));
    let flood = FlowRecord { packets: Some(2000), ..draw_syns("45.0.0.1/32", 2, 1, rng)[0] };
    let [alone, together] = [None, Some(flood)].map(|flood| {
        let mut limit = 3000;
        for step in [800, 400, 200, 100, 50, 25] {
            member.add_records(draw_syns(CLIENT_RANGE, 2, sample_count, rng));
            member.add_records(draw_syns(CLIENT_RANGE, 1, limit, rng));
            member.add_records(draw_syns("96.0.0.0/6", 1, 5000, rng));
            let is_spoofed = !member.run_epoch(flood).report.activity.spoofed_floods.is_empty();
            limit = if is_spoofed { limit - step } else { limit + step };
        }
        f64::from(limit)
    });
    alone - together
}

/// Fills the rows between the sources of a later flood. Those before the shrink lose their records.
fn find_shrink<const IS_NTP: bool>(
    member: &mut Member,
    record_count: u32,
    rng: &mut SeededRng,
) -> f64 {
    let mut draw_attempts =
        |count| Vec::from_iter((0..count).map(|_| create_attempt(draw_client(rng), 0)));
    (0..3).for_each(|_| _ = member.run_epoch(draw_attempts(record_count)));
    member.add_records(draw_attempts(record_count));
    for index in 0..100 {
        member.add_records(once(create_reflection::<IS_NTP>(index, 1)).chain(draw_attempts(200)));
    }
    count_retained_samples::<IS_NTP>(member)
}

/// Finds the scattered sources from which a flood of the clients' /24 is spoofed.
fn scatter_sources(member: &mut Member, sample_count: u32, rng: &mut SeededRng) -> f64 {
    (0..3).for_each(|_| _ = member.run_epoch(draw_syns("64.0.0.0/3", 2, sample_count, rng)));
    let bisect = |limit, step| {
        let records = draw_syns("64.0.0.0/3", 2, sample_count + limit, rng);
        let is_spoofed = !member.run_epoch(records).report.activity.spoofed_floods.is_empty();
        if is_spoofed { limit - step } else { limit + step }
    };
    [3200, 1600, 800, 400, 200, 100].into_iter().fold(66_000, bisect).into()
}

/// Floods the /24 from the clients' range, in which some /24s get 10 to 41 further records.
fn find_floor(member: &mut Member, sample_count: u32, rng: &mut SeededRng) -> f64 {
    (0..3).for_each(|_| _ = member.run_epoch(draw_syns(CLIENT_RANGE, 2, sample_count, rng)));
    let mut run_epoch = || {
        member.add_records(draw_syns(CLIENT_RANGE, 2, sample_count + 5000, rng));
        for index in 0..64 {
            let range = format!("80.{}.{}.0/24", index / 16, index % 16 * 16);
            member.add_records(draw_syns(&range, 2, 10 + index / 2, rng));
        }
        list_sources(&member.run_epoch([]).report).len() as f64
    };
    (0..10).map(|_| run_epoch()).sum()
}

/// Follows the rate at which the /24 is flooded for 20 minutes, and so the rise of its baseline.
fn raise_rate(member: &mut Member, sample_count: u32, rng: &mut SeededRng) -> f64 {
    let mut run_epoch = |added_count: u32| {
        let records = draw_syns("64.0.0.0/3", 1, (sample_count + added_count) / 9, rng);
        let records = records.into_iter().map(|record| FlowRecord { packets: Some(9), ..record });
        !member.run_epoch(records).report.activity.flood_rates.is_empty()
    };
    (0..35).for_each(|_| _ = run_epoch(0));
    (0..120).fold(600, |count, _| if run_epoch(count) { count - 150 } else { count + 40 }).into()
}

/// Sends 4 sweeps of 48 targets in each of 10 epochs, each with a quarter of the epoch between its first two
/// probes. An eviction in that time leaves a sweep below the threshold.
fn count_sweeps(member: &mut Member, ack_count: u32, rng: &mut SeededRng) -> f64 {
    let create_ack = |source, index| FlowRecord {
        tcp_flags: Some(ACK),
        bytes: Some(40),
        ..create_attempt(source, index)
    };
    let mut run_epoch = || {
        for prober in (0..4).map(get_prober) {
            let ordinary = (0..ack_count / 4).map(|_| create_ack(draw_client(rng), 0));
            let rest = (1..48).map(|index| create_ack(prober, index));
            member.add_records(once(create_ack(prober, 0)).chain(ordinary).chain(rest));
        }
        count_listed_probers(&member.run_epoch([]).report)
    };
    (0..10).map(|_| run_epoch()).sum()
}

/// Returns a host in one of the detector's 127 partitions. Each `index` has another /24.
fn get_partition_host(partition: u32, index: u32) -> IpAddr {
    let block = (96_u32 << 8).next_multiple_of(127) + partition + 127 * (index % 64);
    Ipv4Addr::from_bits((block << 16) + index / 64 * 256 + 1).into()
}

/// Returns the number of partitions whose host with index 0 has a vote.
fn count_listed_markers(report: &Report) -> f64 {
    let votes = list_votes(report);
    let has_vote = |&partition: &u32| {
        Prefix::list_containing(get_partition_host(partition, 0)).all(|it| votes.contains(&it))
    };
    (0..127).filter(has_vote).count() as f64
}

fn create_time_answer(source: IpAddr, destination: [u8; 4], sample_count: u64) -> FlowRecord {
    create_udp(source, destination.into(), (123, 40_000), sample_count, 468)
}

/// Gives each partition another number of senders. Those that overflow spare a light reflector.
fn fill_rates(member: &mut Member, sender_count: u32, rng: &mut SeededRng) -> f64 {
    let unsample = |record| FlowRecord { sampling_interval: None, ..record };
    let create_usual = |source| unsample(create_time_answer(source, [198, 18, 1, 1], 20));
    member.run_epoch((0..sender_count).map(|_| create_usual(draw_client(rng))));
    let own_hosts =
        (0..127).flat_map(|it| (1..=it).map(move |index| get_partition_host(it, index)));
    member.run_epoch(own_hosts.map(create_usual));
    (0..3).for_each(|_| _ = member.run_epoch([create_established(get_prober(1))]));
    let markers = (0..127)
        .map(|it| unsample(create_time_answer(get_partition_host(it, 0), [198, 19, 1, 1], 40)));
    let flood = create_time_answer(get_prober(0), [198, 19, 1, 1], 2000);
    count_listed_markers(&member.run_epoch(markers.chain([flood])).report)
}

/// Returns a different number of hosts in each partition, up to `max_count`.
fn list_graded_hosts(max_count: u32) -> impl Iterator<Item = IpAddr> {
    (0..127).flat_map(move |it| {
        (1..=it * max_count / 127).map(move |index| get_partition_host(it, index))
    })
}

/// Returns four unsampled datagrams, which the table of rows drops in its third round.
fn create_filler(source: IpAddr, rng: &mut SeededRng) -> FlowRecord {
    let destination = get_used_address(source, rng.random_range(0..100), 1);
    FlowRecord {
        sampling_interval: None,
        ..create_udp(source, destination, (40_000, 7777), 4, 100)
    }
}

/// Fills the table of rows until its third round, and lets the gateway's preparation empty it.
fn raise_pressure(member: &mut Member, rng: &mut SeededRng) {
    member.add_records((0..22_000).map(|_| create_filler(draw_client(rng), rng)));
    (0..2).for_each(|_| member.prepare_close());
}

/// Gives each partition one answer and another number of other rows. The answer's sender is listed in the following
/// flood if the table has kept it.
fn fill_with_answers(member: &mut Member, answer_count: u32, rng: &mut SeededRng) -> f64 {
    (0..3).for_each(|_| _ = member.run_epoch([create_established(get_prober(1))]));
    raise_pressure(member, rng);
    let create_light = |source| FlowRecord {
        sampling_interval: NonZeroU32::new(10),
        ..create_time_answer(source, [198, 19, 1, 1], 1)
    };
    let markers = || (0..127).map(|it| create_light(get_partition_host(it, 0)));
    let answers = (0..answer_count).map(|_| create_light(draw_client(rng)));
    member.add_records(answers.chain(markers()));
    member.add_records(list_graded_hosts(60).map(|host| create_filler(host, rng)));
    member.prepare_close();
    let flood = create_time_answer(get_prober(0), [198, 19, 1, 1], 2000);
    count_listed_markers(&member.run_epoch(once(flood).chain(markers())).report)
}
