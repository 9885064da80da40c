//! Members that exceed their rows still name the same hosts, and all of them within 5 minutes.

use std::collections::BTreeSet;

use foldhash::HashMap;

use super::member::*;
use crate::hash::mix_bits;
use crate::{Attributes, Prefix, Report};

const EPOCH_COUNT: usize = 30;

fn list_ancestors(host: &Prefix) -> impl Iterator<Item = Prefix> + use<> {
    Prefix::list_containing(host.to_network().addr())
}

fn list_sources(hosts: &[Prefix]) -> Vec<Prefix> {
    let sources = hosts.iter().flat_map(list_ancestors).filter(|prefix| prefix.level.is_source());
    Vec::from_iter(BTreeSet::from_iter(sources))
}

/// Each member counts a weight of its own for a host, which is the same in every epoch.
fn create_report(member_number: u64, hosts: &[Prefix]) -> Report {
    let mut weights = HashMap::<Prefix, u64>::default();
    for host in hosts {
        let weight = get_ordinary_weight(3 * host.index + member_number);
        list_ancestors(host).for_each(|prefix| *weights.entry(prefix).or_default() += weight);
    }
    let mut report = Report::default();
    for (prefix, weight) in weights {
        report.add_vote(prefix, weight, Attributes::default());
    }
    report
}

/// Returns, after each epoch, the fraction of the active hosts that three members have named together.
/// The active hosts are a range of `all_hosts`, which moves by `churn_count` in each epoch.
fn measure_coverage(shard: usize, all_hosts: &[Prefix], churn_count: usize) -> Vec<f64> {
    let mut members = [0, 1, 2].map(|number| {
        (number, Member::new(Some(create_key(number)), shard, 100 * number).learn_baselines())
    });
    let (mut released, host_count) = (BTreeSet::new(), all_hosts.len() - EPOCH_COUNT * churn_count);
    let run_epoch = |epoch_index: usize| {
        let hosts = &all_hosts[epoch_index * churn_count..][..host_count];
        let sources = list_sources(hosts);
        let [first, second, third] = members.each_mut().map(|(number, member)| {
            let bytes = member.run_epoch(create_report(*number, hosts));
            member.priority_sources = list_sources(&hosts[host_count - churn_count..]);
            BTreeSet::from_iter(list_named_hosts(&member.layout, (shard, &bytes), &sources))
        });
        released.extend(&(&first & &second) & &third);
        hosts.iter().filter(|host| released.contains(*host)).count() as f64 / host_count as f64
    };
    (0..EPOCH_COUNT).map(run_epoch).collect()
}

/// Returns hosts in `hosts_per_source` different children of each of `source_count` sources.
fn list_hosts(shard: usize, source_count: u64, hosts_per_source: usize) -> Vec<Prefix> {
    let sources = Member::new(None, shard, 0).list_probes(source_count);
    let children =
        sources.iter().flat_map(|it| (0..hosts_per_source).map(|child| it.get_child(child)));
    children.map(|child| child.get_child(mix_bits(child.index) as usize % 16)).collect()
}

fn assert_covered(shard: usize, hosts: &[Prefix], churn_count: usize) {
    let coverage = measure_coverage(shard, hosts, churn_count);
    println!("coverage of {} hosts after each epoch: {coverage:.3?}", hosts.len());
    assert!(coverage[coverage.len() - 1] > 0.98);
}

/// One shard has a sixteenth of the hosts.
#[test]
fn million_scattered_hosts_are_named_within_30_epochs() {
    assert_covered(IPV4_SHARD, &list_hosts(IPV4_SHARD, 62_500, 1), 0);
}

#[test]
#[should_panic(expected = "a result names only a part of the hosts")]
fn million_scattered_hosts_are_named_in_their_first_epoch() {
    let coverage = measure_coverage(IPV4_SHARD, &list_hosts(IPV4_SHARD, 62_500, 1), 0);
    assert!(coverage[0] > 0.98, "a result names only a part of the hosts: {}", coverage[0]);
}

#[test]
fn million_hosts_are_named_although_1_percent_change_in_each_epoch() {
    assert_covered(IPV4_SHARD, &list_hosts(IPV4_SHARD, 62_500 + 30 * 625, 1), 625);
}

#[test]
fn million_clustered_hosts_are_named_within_30_epochs() {
    assert_covered(IPV4_SHARD, &list_hosts(IPV4_SHARD, 15_625, 4), 0);
    assert_covered(IPV4_SHARD, &list_hosts(IPV4_SHARD, 3_906, 16), 0);
}

#[test]
fn ipv6_hosts_beyond_the_rows_are_named_within_30_epochs() {
    assert_covered(IPV6_SHARD, &list_hosts(IPV6_SHARD, 40_000, 1), 0);
}

#[test]
fn new_sources_in_one_shard_leave_rows_for_the_other_hosts() {
    let hosts = list_hosts(IPV4_SHARD, 30_000, 1);
    let (old_hosts, new_hosts) = hosts.split_at(20_000);
    let mut member = Member::new(None, IPV4_SHARD, 0);
    member.priority_sources = list_sources(new_hosts);
    let bytes = member.run_epoch(create_report(0, &hosts));
    let named = list_named_hosts(&member.layout, (IPV4_SHARD, &bytes), &list_sources(old_hosts));
    assert!(named.len() > 2000, "{} of about 4,096 rows name an old host", named.len());
}

#[test]
fn new_sources_with_many_children_in_every_epoch_hide_no_other_host() {
    for (shard, new_source_count, child_count) in [
        (IPV4_SHARD, 1024, 2),
        (IPV4_SHARD, 1024, 4),
        (IPV4_SHARD, 2048, 16),
        (IPV6_SHARD, 2048, 16),
        (IPV6_SHARD, 64, 256),
    ] {
        let old_hosts = list_hosts(shard, 20_000, 1);
        let old_sources = list_sources(&old_hosts);
        let mut member = Member::new(Some(create_key(0)), shard, 0);
        let new_sources =
            member.list_probes(20_000 + EPOCH_COUNT as u64 * new_source_count).split_off(20_000);
        let mut named_hosts = BTreeSet::new();
        for new_sources in new_sources.chunks(new_source_count as usize) {
            let children = (new_sources.iter())
                .flat_map(|source| (0..child_count).map(|child| source.get_child(child)));
            let hosts = children.map(|child| child.get_child(0)).chain(old_hosts.iter().copied());
            member.priority_sources = new_sources.to_vec();
            let bytes = member.run_epoch(create_report(0, &Vec::from_iter(hosts)));
            named_hosts.extend(list_named_hosts(&member.layout, (shard, &bytes), &old_sources));
        }
        assert!(
            named_hosts.len() > old_hosts.len() * 98 / 100,
            "shard={shard} child_count={child_count}: {} of {} hosts are named",
            named_hosts.len(),
            old_hosts.len()
        );
    }
}
