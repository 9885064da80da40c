//! P2 and P3: every opened prefix against the votes of the listed contributors.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::IpAddr;

use ipnet::IpNet;

use super::report::{Promise, Report};
use super::run::Run;
use crate::history::{Entry, FaultKind, Status};
use crate::workload::{Behavior, SCAN_THRESHOLD, SHARED_PORT, Sighting, Workload};

const MIN_REPORTERS: usize = 3;

/// The members that report a prefix, as bit sets.
#[derive(Default)]
struct Votes {
    /// The full contributors that were sent its records. No fault excuses these votes.
    certain: u64,
    /// Those, and the contributors that may lack some of its records.
    possible: u64,
    kind: &'static str,
}

impl Votes {
    fn get_bounds(&self) -> (usize, usize) {
        (self.certain.count_ones() as usize, self.possible.count_ones() as usize)
    }
}

/// The probes from each IPv6 /24 to each member. Only there can different sources add up.
#[derive(Default)]
struct RootWindow {
    window_ms: u64,
    next_epoch: u64,
    probe_counts: BTreeMap<u64, HashMap<(IpNet, usize), u32>>,
}

impl RootWindow {
    /// Returns the /24s and members with a probe in `epoch`, and a scan's worth in its window.
    fn list_scans(&mut self, workload: &Workload, epoch: u64) -> Vec<(IpNet, usize)> {
        let first_epoch = epoch.saturating_sub(self.window_ms.div_ceil(workload.epoch_ms));
        for next_epoch in self.next_epoch.max(first_epoch + 1)..=epoch + 1 {
            for Sighting { member_index, address, behavior, .. } in
                workload.list_sightings(next_epoch)
            {
                if let Behavior::Scan { probe_count, previous_probe_count } = behavior
                    && address.is_ipv6()
                {
                    let key = (IpNet::new_assert(address, 24).trunc(), member_index);
                    for (epoch, count) in
                        [(next_epoch - 1, previous_probe_count), (next_epoch, probe_count)]
                    {
                        *self.probe_counts.entry(epoch).or_default().entry(key).or_default() +=
                            count;
                    }
                }
            }
        }
        self.next_epoch = epoch + 2;
        let count_probes = |key| -> u32 {
            self.probe_counts
                .range(first_epoch..=epoch)
                .filter_map(|(_, counts)| counts.get(key))
                .sum()
        };
        let current = self.probe_counts.get(&epoch).into_iter().flatten();
        let scans =
            current.filter(|&(key, &count)| count > 0 && count_probes(key) >= SCAN_THRESHOLD);
        scans.map(|(&key, _)| key).collect()
    }
}

pub fn check_sources(run: &Run, report: &mut Report) {
    let next_epoch = run.list_entries().next().map_or(0, |entry| entry.epoch);
    let mut window = RootWindow {
        window_ms: run.consortium.scan_window_ms,
        next_epoch,
        ..RootWindow::default()
    };
    for entry in run.list_entries().filter(|entry| entry.status == Status::Published) {
        let mut votes = compute_votes(run, entry);
        for (prefix, member_index) in window.list_scans(run.workload, entry.epoch) {
            if entry.contributors.contains(&run.workload.members[member_index]) {
                votes.entry(prefix).or_default().possible |= 1 << member_index;
            }
        }
        check_opened_prefixes(entry, &votes, report);
        check_attributes(entry, &votes, report);
    }
}

fn compute_votes(run: &Run, entry: &Entry) -> HashMap<IpNet, Votes> {
    let select_members = |predicate: &dyn Fn(&String) -> bool| -> u64 {
        let members = run.workload.members.iter().enumerate();
        members.filter(|(_, member)| predicate(member)).map(|(index, _)| 1 << index).sum()
    };
    let epoch = entry.epoch;
    let possible = select_members(&|member| entry.contributors.contains(member));
    let certain = select_members(&|member| {
        entry.is_full_contributor(member) && run.is_input_complete(member, epoch)
    });
    let certain_before = select_members(&|member| {
        run.is_window_complete(member, epoch - 1)
            || entry.is_unmarked_contributor(member) && run.is_input_complete(member, epoch - 1)
    });
    let mut votes: HashMap<IpNet, Votes> = HashMap::new();
    for sighting in run.workload.list_sightings(epoch) {
        let member_bit = possible & 1 << sighting.member_index;
        let Some(kind) = sighting.behavior.get_reported_kind().filter(|_| member_bit != 0) else {
            continue;
        };
        let window = if sighting.behavior.needs_previous_epoch() { certain_before } else { !0 };
        for prefix in list_levels(sighting.address) {
            let votes = votes.entry(prefix).or_default();
            votes.possible |= member_bit;
            votes.certain |= member_bit & certain & window;
            votes.kind = kind;
        }
    }
    let timely = select_members(&|member| run.has_timely_edge_probes(member, epoch));
    let late_before = select_members(&|member| !run.has_timely_edge_probes(member, epoch - 1));
    let misdated = select_members(&|member| may_misdate_records(run, entry, member));
    for closing_epoch in [epoch - 1, epoch] {
        for probe in run.workload.list_edge_probes(closing_epoch) {
            let (possible_members, certain_members) =
                match (closing_epoch == epoch, probe.is_before_close) {
                    (true, true) | (false, false) => (possible, certain & timely),
                    (false, true) => (possible & (late_before | misdated), 0),
                    (true, false) => (possible & misdated, 0),
                };
            for prefix in list_levels(probe.address) {
                let votes = votes.entry(prefix).or_default();
                votes.possible |= possible_members & 1 << probe.member_index;
                votes.certain |= certain_members & 1 << probe.member_index;
                votes.kind = "scan";
            }
        }
    }
    votes
}

/// Whether `entry` marks `member` as partial, while one of its clocks was wrong. A right clock
/// misdates no record under any other fault.
fn may_misdate_records(run: &Run, entry: &Entry, member: &String) -> bool {
    let mut faults = run.schedule.list_member_faults(member, run.get_lifetime_ms(entry.epoch));
    entry.partial_contributors.contains(member)
        && faults.any(|fault| fault.kind == FaultKind::ClockJump)
}

fn list_levels(address: IpAddr) -> impl Iterator<Item = IpNet> {
    let lengths: &[u8] = if address.is_ipv4() { &[24, 28, 32] } else { &[24, 32, 40, 48, 56, 64] };
    lengths.iter().map(move |&length| IpNet::new_assert(address, length).trunc())
}

fn check_opened_prefixes(entry: &Entry, votes: &HashMap<IpNet, Votes>, report: &mut Report) {
    let sources =
        entry.sources.iter().flat_map(|source| source.hosts.iter().chain([&source.prefix]));
    let mut opened = HashSet::new();
    let (mut leaked, mut missing) = (Vec::new(), Vec::new());
    for prefix in sources.chain(&entry.intermediate_prefixes) {
        let (_, upper_bound) = votes.get(prefix).map_or((0, 0), Votes::get_bounds);
        if !opened.insert(prefix) || upper_bound < MIN_REPORTERS {
            leaked.push(format!("{prefix} with at most {upper_bound} reporters"));
        }
    }
    for (prefix, votes) in votes {
        match votes.get_bounds() {
            (MIN_REPORTERS.., _) if opened.contains(prefix) => report.required_prefix_count += 1,
            (MIN_REPORTERS.., _) => {
                missing.push(format!("{prefix} from members {:#b}", votes.certain))
            }
            (_, MIN_REPORTERS..) => report.uncertain_prefix_count += 1,
            _ => report.forbidden_prefix_count += 1,
        }
    }
    let shared_port = format!("tcp/{SHARED_PORT}");
    leaked.extend(entry.activity.probed_ports.iter().filter(|port| **port != shared_port).cloned());
    for (promise, verb, items) in
        [(Promise::Threshold, "released", leaked), (Promise::Contributors, "omitted", missing)]
    {
        if let Some(example) = items.iter().min() {
            report.add_violation(
                promise,
                entry.epoch,
                format!("{} wrongly {verb}, such as {example}", items.len()),
            );
        }
    }
}

fn check_attributes(entry: &Entry, votes: &HashMap<IpNet, Votes>, report: &mut Report) {
    let full_count = entry.contributors.iter().filter(|it| entry.is_full_contributor(it)).count();
    let compute_band = |vote_count: usize| {
        let limit = vote_count.min(full_count / 2);
        [40, 20, 10, 5].into_iter().find(|&band| band <= limit).unwrap_or(MIN_REPORTERS)
    };
    let wrong_source = entry.sources.iter().find_map(|source| {
        let votes = votes.get(&source.prefix)?;
        let (lower_bound, upper_bound) = votes.get_bounds();
        let role = if votes.kind == "flood" { "flooder" } else { "scanner" };
        let is_right = (compute_band(lower_bound)..=compute_band(upper_bound))
            .contains(&source.min_members)
            && source.kinds == [votes.kind]
            && source.host_roles == vec![[role]; source.hosts.len()]
            && source.hosts.iter().all(|host| source.prefix.contains(host));
        (!is_right).then(|| {
            format!("{source:?} had {lower_bound} to {upper_bound} {} reports", votes.kind)
        })
    });
    if let Some(description) = wrong_source {
        report.add_violation(Promise::Contributors, entry.epoch, description);
    }
    if entry.truncated || !entry.invalid_shards.is_empty() {
        let description = format!(
            "truncated is {}, invalid_shards is {:?}",
            entry.truncated, entry.invalid_shards
        );
        report.add_violation(Promise::Contributors, entry.epoch, description);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_below_the_threshold_add_up_in_their_ipv6_root() {
        let workload = Workload {
            seed: 1,
            members: (1..=7).map(|number| format!("m{number:02}")).collect(),
            epoch_ms: 2000,
            collector_count: 2,
            bulk_source_count: 0,
            has_edge_probes: false,
        };
        let first_epoch = 899_717_774;
        let mut window =
            RootWindow { window_ms: 600_000, next_epoch: first_epoch, ..RootWindow::default() };
        let has_root_without_reported_source = |epoch| {
            let mut sightings = workload.list_sightings(epoch);
            sightings.retain(|sighting| sighting.behavior.get_reported_kind().is_some());
            let scans = window.list_scans(&workload, epoch);
            scans.iter().map(|scan| scan.0).any(|root| {
                scans.iter().filter(|scan| scan.0 == root).count() >= MIN_REPORTERS
                    && !sightings.iter().any(|sighting| root.contains(&sighting.address))
            })
        };
        assert!((first_epoch..first_epoch + 300).any(has_root_without_reported_source));
    }
}
