//! P2 and P3: every opened prefix against the votes of the listed contributors.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;

use ipnet::IpNet;

use super::run::Run;
use super::{Promise, Report};
use crate::history::{Entry, FaultKind, Status};
use crate::workload::SHARED_PORT;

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

pub fn check_sources(run: &Run, report: &mut Report) {
    for entry in run.list_entries().filter(|entry| entry.status == Status::Published) {
        let votes = compute_votes(run, entry);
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
    let compute_band = |vote_count: usize| {
        let limit = vote_count.min(entry.contributors.len() / 2);
        [40, 20, 10, 5].into_iter().find(|&band| band <= limit).unwrap_or(MIN_REPORTERS)
    };
    let wrong_source = entry.sources.iter().find_map(|source| {
        let votes = votes.get(&source.prefix)?;
        let (lower_bound, upper_bound) = votes.get_bounds();
        let is_right = (compute_band(lower_bound)..=compute_band(upper_bound))
            .contains(&source.min_members)
            && source.kinds == [votes.kind]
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
