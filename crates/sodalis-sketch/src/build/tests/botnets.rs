//! Members that exceed their rows still name the same hosts, and all of them within 5 minutes.

use std::collections::{BTreeMap, BTreeSet};

use super::member::*;
use crate::hash::mix_bits;
use crate::{Attributes, Prefix, Report};

const EPOCH_COUNT: u64 = 30;

/// Returns the fraction of `hosts` that three members have named together, after each epoch. Each
/// member counts a weight of its own for a host, which is the same in every epoch.
fn measure_coverage(shard: usize, hosts: &[Prefix]) -> Vec<f64> {
    let list_ancestors = |host: &Prefix| Prefix::list_containing(host.to_network().addr());
    let sources = hosts.iter().flat_map(list_ancestors).filter(|prefix| prefix.level.is_source());
    let sources = Vec::from_iter(BTreeSet::from_iter(sources));
    let mut members = [0, 1, 2].map(|number| {
        let mut weights = BTreeMap::<Prefix, u64>::new();
        for host in hosts {
            let weight = get_ordinary_weight(3 * host.index + number);
            list_ancestors(host).for_each(|prefix| *weights.entry(prefix).or_default() += weight);
        }
        let mut report = Report::default();
        for (prefix, weight) in weights {
            report.add_vote(prefix, weight, Attributes::default());
        }
        (Member::new(Some(create_key(number)), shard, 100 * number).learn_baselines(), report)
    });
    let mut released = BTreeSet::new();
    let run_epoch = |_| {
        let [first, second, third] = members.each_mut().map(|(member, report)| {
            let bytes = member.run_epoch(report.clone());
            BTreeSet::from_iter(list_named_hosts(&member.layout, (shard, &bytes), &sources))
        });
        released.extend(&(&first & &second) & &third);
        hosts.iter().filter(|host| released.contains(*host)).count() as f64 / hosts.len() as f64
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

fn assert_covered(shard: usize, hosts: &[Prefix]) {
    let coverage = measure_coverage(shard, hosts);
    println!("coverage of {} hosts after each epoch: {coverage:.3?}", hosts.len());
    assert!(coverage[coverage.len() - 1] > 0.98);
}

/// One shard has a sixteenth of the hosts.
#[test]
fn million_scattered_hosts_are_named_within_30_epochs() {
    assert_covered(IPV4_SHARD, &list_hosts(IPV4_SHARD, 62_500, 1));
}

#[test]
fn million_clustered_hosts_are_named_within_30_epochs() {
    assert_covered(IPV4_SHARD, &list_hosts(IPV4_SHARD, 15_625, 4));
    assert_covered(IPV4_SHARD, &list_hosts(IPV4_SHARD, 3_906, 16));
}

#[test]
fn ipv6_hosts_beyond_the_rows_are_named_within_30_epochs() {
    assert_covered(IPV6_SHARD, &list_hosts(IPV6_SHARD, 40_000, 1));
}
