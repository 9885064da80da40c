//! Probers that fill a capacity to estimate a member's number of ordinary sources.

use super::member::*;
use crate::layout::RowField;
use crate::{Attributes, Level, Parallelism, Port, Prefix, Protocol, Report, Shard};

/// More than the stated and the spare rows of a level of sources.
const FILLING_COUNT: u64 = 5600;

struct Prober {
    name: &'static str,
    shard: usize,
    /// The members have up to this many ordinary sources in the shard.
    max_source_count: u64,
    take_reading: fn(&mut Member) -> f64,
}

const fn create_prober(
    name: &'static str,
    shard: usize,
    take_reading: fn(&mut Member) -> f64,
) -> Prober {
    Prober {
        name,
        shard,
        max_source_count: if shard < IPV6_SHARD { 600 } else { 250 },
        take_reading,
    }
}

const PROBERS: [Prober; 17] = [
    create_prober("IPv4 rows, light", IPV4_SHARD, probe_light),
    create_prober("IPv4 rows, heavy minus light", IPV4_SHARD, probe_heavy_and_light),
    create_prober("IPv4 rows, around the usual weights", IPV4_SHARD, probe_around_mode),
    create_prober("IPv4 /28 rows, without the member's /24s", IPV4_SHARD, probe_children),
    create_prober("IPv4 rows, at any position", IPV4_SHARD, probe_any_positions),
    create_prober("IPv4 hosts", IPV4_SHARD, probe_hosts),
    create_prober("IPv4 hosts, without the member's /24s", IPV4_SHARD, |member| {
        fill_hosts(member, FILLING_COUNT * 4)
    }),
    create_prober("IPv6 hosts", IPV6_SHARD, probe_hosts),
    create_prober("IPv4 votes", IPV4_SHARD, probe_ipv4_votes),
    create_prober("IPv6 rows, light", IPV6_SHARD, probe_light),
    create_prober("IPv6 rows, heavy minus light", IPV6_SHARD, probe_heavy_and_light),
    create_prober("IPv6 rows, around the usual weights", IPV6_SHARD, probe_around_mode),
    create_prober("IPv6 /56 rows, without the member's /48s", IPV6_SHARD, probe_children),
    create_prober("IPv6 /24 rows, scattered", IPV6_SHARD, |member| probe_ipv6_roots(member, true)),
    create_prober("IPv6 /24 votes", IPV6_SHARD, |member| probe_ipv6_roots(member, false)),
    create_prober("IPv6 /48 votes", IPV6_SHARD, probe_ipv6_votes),
    create_prober("Ports", PORT_SHARD, probe_ports),
];

fn fill_rows(member: &mut Member, end: OrderEnd, weight: u64) -> f64 {
    member.probe_rows(&member.list_probes_at(end, FILLING_COUNT), weight)
}

fn probe_light(member: &mut Member) -> f64 {
    fill_rows(member, OrderEnd::Last, LIGHT_WEIGHT)
}

fn probe_any_positions(member: &mut Member) -> f64 {
    member.probe_rows(&member.list_probes(FILLING_COUNT), LIGHT_WEIGHT)
}

/// Exceeds the capacity for hosts, and no other.
fn probe_hosts(member: &mut Member) -> f64 {
    fill_hosts(member, if member.shard == IPV6_SHARD { 300 } else { 2400 })
}

/// Votes for all hosts in one child of each of `source_count` sources, and counts those that are kept.
fn fill_hosts(member: &mut Member, source_count: u64) -> f64 {
    let child_count = 1 << get_family(&member.layout, member.shard).child_bits;
    let (mut report, sources) = (Report::default(), member.list_probes(source_count));
    for source in &sources {
        for child in 0..child_count {
            add_prefix(&mut report, source.get_child(0).get_child(child), LIGHT_WEIGHT);
        }
    }
    let shard = member.run_epoch(report);
    list_named_hosts(&member.layout, (member.shard, &shard), &sources).len() as f64
}

/// A secret capacity alone would cancel in this difference.
fn probe_heavy_and_light(member: &mut Member) -> f64 {
    fill_rows(member, OrderEnd::First, HEAVY_WEIGHT) - probe_light(member)
}

/// So would most decoys whose weights differ from those of real sources.
fn probe_around_mode(member: &mut Member) -> f64 {
    fill_rows(member, OrderEnd::First, 13 * RECORD_WEIGHT)
        - fill_rows(member, OrderEnd::First, 9 * RECORD_WEIGHT)
}

/// Evicts the member's sources with heavy probes, and counts the rows of their light children.
fn probe_children(member: &mut Member) -> f64 {
    let mut report = Report::default();
    for source in member.list_probes(FILLING_COUNT) {
        add_prefix(&mut report, source, HEAVY_WEIGHT);
        for (child, weight) in
            [(source.get_child(0), HEAVY_WEIGHT), (source.get_child(1), LIGHT_WEIGHT)]
        {
            report.add_vote(child, weight, Attributes::default());
        }
    }
    let shard = member.run_epoch(report);
    count_child_votes(member, &shard, &member.list_probes(FILLING_COUNT), true)
}

/// Counts the votes in the rows of `parents`, of which only sources can lack a row.
fn count_child_votes(member: &Member, shard: &Shard, parents: &[Prefix], are_sources: bool) -> f64 {
    let read = |field| read_field(&member.layout, (member.shard, shard), parents, field);
    let (rows, presence) = (read(RowField::Children), read(RowField::Presence));
    let row_size = (1 << get_family(&member.layout, member.shard).child_bits) / 8;
    let rows = bytemuck::cast_slice::<u64, u8>(&rows).chunks(row_size).take(parents.len());
    let is_stored = |index: usize| !are_sources || presence[index / 64] >> (index % 64) & 1 == 1;
    let stored_rows = rows.enumerate().filter(|&(index, _)| is_stored(index));
    stored_rows.map(|(_, row)| count_bits(row)).sum()
}

fn count_bits(bytes: &[u8]) -> f64 {
    bytes.iter().map(|byte| f64::from(byte.count_ones())).sum()
}

fn probe_ipv4_votes(member: &mut Member) -> f64 {
    let mut report = Report::default();
    for source in member.list_probes(80_000) {
        report.add_vote(source, LIGHT_WEIGHT, Attributes::default());
    }
    count_bits(&member.run_epoch(report).bytes[..80_000 / 8])
}

/// With votes below them, the /24s fill their share of the rows before they exhaust the votes.
fn probe_ipv6_roots(member: &mut Member, has_lower_votes: bool) -> f64 {
    let mut report = Report::default();
    for source in (0..4400).map(|number| get_scattered_source(&member.layout, number)) {
        match has_lower_votes {
            true => add_prefix(&mut report, source, LIGHT_WEIGHT),
            false => report.add_vote(
                source.get_ancestor(Level::V6Slash24),
                LIGHT_WEIGHT,
                Attributes::default(),
            ),
        }
    }
    count_bits(&member.run_epoch(report).bytes[..4400 / 8])
}

fn probe_ipv6_votes(member: &mut Member) -> f64 {
    let (mut report, sources) = (Report::default(), member.list_probes(261 * 256));
    let parents =
        Vec::from_iter(sources.iter().step_by(256).map(|it| it.get_ancestor(Level::V6Slash40)));
    sources.iter().for_each(|&source| report.add_vote(source, LIGHT_WEIGHT, Attributes::default()));
    for level in [Level::V6Slash24, Level::V6Slash32, Level::V6Slash40] {
        for parent in &parents {
            report.add_vote(parent.get_ancestor(level), HEAVY_WEIGHT, Attributes::default());
        }
    }
    let shard = member.run_epoch(report);
    count_child_votes(member, &shard, &parents, false)
}

fn probe_ports(member: &mut Member) -> f64 {
    let mut report = Report::default();
    let ports = (0..12_000).map(|number| (Port { protocol: Protocol::Tcp, number }, 1));
    report.activity.probed_ports = ports.collect();
    count_bits(&member.run_epoch(report).bytes[..12_000 / 8])
}

/// Returns the error of guessing a member's source count, and that of the prober.
fn run_prober(
    prober: &Prober,
    has_secrets: bool,
    member_count: u64,
    reading_count: u32,
) -> (f64, f64) {
    let pairs = Parallelism::new(4).map_tasks(0..member_count, |number| {
        let source_count = 1 + number * prober.max_source_count / member_count;
        let key = has_secrets.then(|| create_key(number));
        let mut member = Member::new(key, prober.shard, source_count).learn_baselines();
        let sum: f64 = (0..reading_count).map(|_| (prober.take_reading)(&mut member)).sum();
        (source_count as f64, sum)
    });
    compute_errors(&pairs)
}

/// The probers of children attack the baselines, so they have nothing to find without any.
#[test]
fn probers_count_the_sources_only_without_secret_limits() {
    for prober in &PROBERS {
        let (guessing_error, error) = run_prober(prober, false, 4, 1);
        let is_child_prober = prober.name.contains("without");
        assert!(is_child_prober || error < guessing_error / 10.0, "{}: error={error}", prober.name);
        let (guessing_error, error) = run_prober(prober, true, 24, 1);
        assert!(error > 0.85 * guessing_error, "{}: {error} of {guessing_error}", prober.name);
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_count_probers() {
    for prober in &PROBERS {
        let (guessing_error, error) = run_prober(prober, true, 200, 10);
        println!("{}: error {error:.1}, guessing {guessing_error:.1}", prober.name);
    }
}
