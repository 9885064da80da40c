//! The times in which a group had more faulty nodes than it tolerates.

use std::collections::BTreeSet;

use super::schedule::{get_end_ms, get_group_name};
use crate::history::{Consortium, Fault, FaultKind};

pub struct Outage {
    pub start_ms: u64,
    /// When the last of the overlapping faults was repaired.
    pub repair_ms: u64,
    /// When every group tolerated its remaining unhealthy nodes again.
    pub end_ms: u64,
}

/// Returns the times in which more than `tolerated_count` groups had an outage.
pub fn find_outages(
    node_faults: &[&Fault],
    consortium: &Consortium,
    tolerated_count: usize,
) -> Vec<Outage> {
    let times_ms = node_faults.iter().flat_map(|fault| [fault.start_ms, get_end_ms(fault)]);
    let times_ms = Vec::from_iter(BTreeSet::from_iter(times_ms));
    let mut outages: Vec<Outage> = Vec::new();
    for pair in times_ms.windows(2) {
        let (start_ms, end_ms) = (pair[0], pair[1]);
        let mut faults = node_faults.to_vec();
        faults.retain(|fault| (fault.start_ms..get_end_ms(fault)).contains(&start_ms));
        let causes = list_causes(&faults, consortium);
        let repair_ms = causes.iter().flatten().map(|fault| fault.repair_ms).max();
        let Some(repair_ms) = repair_ms.filter(|_| causes.len() > tolerated_count) else {
            continue;
        };
        match outages.last_mut() {
            Some(outage) if start_ms == outage.end_ms => {
                outage.repair_ms = outage.repair_ms.max(repair_ms);
                outage.end_ms = end_ms;
            }
            _ => outages.push(Outage { start_ms, repair_ms, end_ms }),
        }
    }
    outages
}

/// Returns the simultaneous `faults` of each group that has no healthy majority of voters, or more
/// slow nodes than it may demote. Wrong clocks count only if two groups have them.
fn list_causes<'a>(faults: &[&'a Fault], consortium: &Consortium) -> Vec<Vec<&'a Fault>> {
    let clock_faults = faults.iter().filter(|fault| fault.kind == FaultKind::ClockJump);
    let clock_groups: BTreeSet<_> = clock_faults.map(|fault| get_group_name(fault)).collect();
    let mut causes = Vec::new();
    for (name, group) in &consortium.groups {
        let mut faults = faults.to_vec();
        faults.retain(|fault| {
            get_group_name(fault) == name
                && (fault.kind != FaultKind::ClockJump || clock_groups.len() > 1)
        });
        let voter_count = count_nodes(&faults, |fault| group.voters.contains(&fault.process));
        let slow_count = count_nodes(&faults, |fault| fault.kind.slows_process());
        if voter_count > group.get_fault_limit() || slow_count > group.node_count / 3 {
            causes.push(faults);
        }
    }
    causes
}

/// Counts the distinct nodes that have one of `faults` for which `predicate` holds.
pub fn count_nodes(faults: &[&Fault], predicate: impl Fn(&Fault) -> bool) -> usize {
    let selected = faults.iter().filter(|fault| predicate(fault));
    selected.map(|fault| &fault.process).collect::<BTreeSet<_>>().len()
}
