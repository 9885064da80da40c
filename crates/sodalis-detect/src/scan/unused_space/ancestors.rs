//! The scan rule at the IPv6 levels above the sources, for sources that are no scan by themselves.
//!
//! Randomly spoofed sources and clients that retry have one target each, and would add up in every
//! ancestor of their range. So only a host or source counts that has more targets than noise explains.

use foldhash::HashSet;
use sodalis_protocol::Epoch;
use sodalis_sketch::{Attributes, Prefix};

use crate::address::AddressFamily;
use crate::report::output::PrefixVote;
use crate::scan::noise::{
    SOURCES_PER_BLOCK, SOURCES_PER_ZONE, compute_recurrence_floor, compute_source_floor, get_block,
    get_zone,
};
use crate::scan::row::{COUNT_SCALE, SaturatingSet};
use crate::scan::targets::{Target, TargetSet};
use crate::scan::unused_space::window::Entry;
use crate::settings::Rules;

/// Among the millions of sources of a spoofed ancestor a few stand out by chance, with under a
/// thousandth of its probes.
const MAX_HOSTS_PER_COUNTED_PROBE: usize = 64;

/// Adds to `votes` the ancestors that it lacks. `entries` are those of the window that ends with `epoch`.
pub fn add_ancestor_votes<F: AddressFamily>(
    entries: &[Entry<F>],
    epoch: Epoch,
    rules: &Rules,
    votes: &mut Vec<PrefixVote>,
) {
    let mut counted_entries = Vec::new();
    for block in
        entries.chunk_by(|a, b| get_block::<F>(a.get_host()) == get_block::<F>(b.get_host()))
    {
        select_counted_entries(block, &mut counted_entries);
    }
    let reported_prefixes = HashSet::from_iter(votes.iter().map(|vote| vote.prefix));
    let mut targets = TargetSet::new(rules.scan_min_destinations);
    for &level in F::FAMILY.get_levels().iter().take_while(|level| !level.is_source()) {
        let get_prefix = |entry: &Entry<F>| {
            Prefix { level: F::SOURCE_LEVEL, index: entry.get_source() }.get_ancestor(level)
        };
        for counted in counted_entries.chunk_by(|a, b| get_prefix(a) == get_prefix(b)) {
            let prefix = get_prefix(&counted[0]);
            let probe_count: u64 = counted.iter().map(Entry::count_probes).sum();
            if probe_count < rules.scan_min_probes.into()
                || counted.iter().all(|entry| entry.get_age(epoch) > 0)
                || reported_prefixes.contains(&prefix)
            {
                continue;
            }
            targets.clear_targets();
            counted.iter().for_each(|entry| targets.insert_latest_target(entry.get_target()));
            let entries = &entries[entries.partition_point(|entry| get_prefix(entry) < prefix)..];
            let entries = &entries[..entries.partition_point(|entry| get_prefix(entry) == prefix)];
            let max_host_count = MAX_HOSTS_PER_COUNTED_PROBE * probe_count as usize;
            if targets.is_scan() && list_hosts(entries).nth(max_host_count).is_none() {
                let weight = probe_count * COUNT_SCALE;
                votes.push(PrefixVote::new(prefix, weight, Attributes::default()));
            }
        }
    }
}

fn list_hosts<F: AddressFamily>(entries: &[Entry<F>]) -> impl Iterator<Item = &[Entry<F>]> {
    entries.chunk_by(|a, b| a.get_host() == b.get_host())
}

/// Appends the entries of the hosts and sources of `block` that stand out from the others.
fn select_counted_entries<F: AddressFamily>(block: &[Entry<F>], output: &mut Vec<Entry<F>>) {
    let mut block_host_count = None;
    for zone in block.chunk_by(|a, b| get_zone::<F>(a.get_host()) == get_zone::<F>(b.get_host())) {
        let mut zone_host_count = None;
        for source in zone.chunk_by(|a, b| a.get_source() == b.get_source()) {
            let target_count = count_targets(source);
            if target_count < 2 {
                continue;
            }
            let block_count = *block_host_count.get_or_insert_with(|| list_hosts(block).count());
            let zone_count = *zone_host_count.get_or_insert_with(|| list_hosts(zone).count());
            let own_count = list_hosts(source).count();
            let mean = f64::max(
                (block_count - own_count + 1) as f64 / SOURCES_PER_BLOCK as f64,
                (zone_count - own_count) as f64 / (SOURCES_PER_ZONE - 1) as f64,
            );
            let host_floor = match target_count >= compute_source_floor(mean) {
                true => 1,
                false => compute_recurrence_floor::<F>(
                    zone_count.max(block_count / SOURCES_PER_ZONE),
                    SOURCES_PER_ZONE,
                ),
            };
            let hosts = list_hosts(source).filter(|host| count_targets(host) >= host_floor);
            output.extend(hosts.flatten().filter(|entry| !entry.is_provisional()));
        }
    }
}

/// Returns the distinct targets of `entries` that are not provisional, where each probe of a scan is one.
fn count_targets<F: AddressFamily>(entries: &[Entry<F>]) -> u64 {
    let (mut targets, mut scan_probe_count) = (SaturatingSet::default(), 0);
    for entry in entries.iter().filter(|entry| !entry.is_provisional()) {
        match entry.get_target() {
            Target::ENOUGH => scan_probe_count += entry.count_probes(),
            target => _ = targets.insert_value(target.0),
        }
    }
    targets.count_values() + scan_probe_count
}
