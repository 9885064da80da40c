//! The seeded faults of a cluster on separate machines. Every machine computes the same plan.

use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::rounds::{DELAY_FAULTS, PROCESS_FAULTS};
use crate::cluster::{Assignment, list_group_names, list_nodes};
use crate::history::FaultKind;

/// The longest time by which a fault precedes the close that it is aimed at.
pub const MAX_LEAD_MS: u64 = 1500;
/// The time after a repair in which no other process of the same set gets a fault.
const RECOVERY_MS: u64 = 3000;
/// The same for a node that may have been demoted as slow.
const DEMOTION_RECOVERY_MS: u64 = 8000;
/// How many gateways, and how many separate collectors, can have a fault at once.
const MEMBER_SET_COUNTS: [(&str, usize); 2] = [("gateway", 4), ("collector", 3)];
const HOST_FAULTS: [FaultKind; 4] =
    [FaultKind::ClockJump, FaultKind::Partition, FaultKind::OneWayPartition, FaultKind::FullDisk];

pub struct HostFault<'a> {
    pub kind: FaultKind,
    /// For `LeaderKill`, any node of the group.
    pub target: &'a Assignment,
    pub interval_ms: Range<u64>,
    /// The source and destination hosts between which packets are dropped.
    pub cut_links: Vec<(&'a str, &'a str)>,
}

/// Returns the faults within `periods_ms`, in the order of their starts. No group has two at once.
pub fn plan_faults<'a>(
    assignments: &'a [Assignment],
    seed: u64,
    epoch_ms: u64,
    periods_ms: &[Range<u64>],
) -> Vec<HostFault<'a>> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut faults = Vec::new();
    let target_sets = list_target_sets(assignments);
    let sets_by_period = periods_ms
        .iter()
        .flat_map(|period_ms| target_sets.iter().map(move |targets| (period_ms, targets)));
    for (period_ms, targets) in sets_by_period {
        let mut free_ms = period_ms.start;
        while let Some(&target) = targets.choose(&mut random) {
            let close_ms = (free_ms + MAX_LEAD_MS).next_multiple_of(epoch_ms);
            let interval_ms = choose_interval_near_close(&mut random, close_ms, epoch_ms);
            if interval_ms.end > period_ms.end {
                break;
            }
            let kind = choose_kind(&mut random, &target.role);
            let is_demoted = target.role == "aggregator" && kind == FaultKind::Starvation;
            free_ms = interval_ms.end + if is_demoted { DEMOTION_RECOVERY_MS } else { RECOVERY_MS };
            let cut_links = choose_cut_links(&mut random, kind, target, assignments);
            faults.push(HostFault { kind, target, interval_ms, cut_links });
        }
    }
    faults.sort_by_key(|fault| fault.interval_ms.start);
    faults
}

/// Returns a time that starts during the last records, the upload, the evaluation or the
/// endorsement. It ends around the late slot, within the next epoch, or after further closes.
pub fn choose_interval_near_close(random: &mut StdRng, close_ms: u64, epoch_ms: u64) -> Range<u64> {
    let start_ms = match random.random_range(0..4) {
        0 => close_ms - random.random_range(0..MAX_LEAD_MS),
        1 => close_ms - random.random_range(0..500),
        2 => close_ms + random.random_range(0..500),
        _ => close_ms + random.random_range(0..1500),
    };
    let downtime_ms = match random.random_range(0..8) {
        0 => random.random_range(epoch_ms / 2..epoch_ms * 5 / 2),
        1..4 => random.random_range(100..1500),
        _ => random.random_range(0..epoch_ms * 2 / 5),
    };
    start_ms..start_ms + downtime_ms
}

/// Divides the processes into sets that have one fault at a time.
fn list_target_sets(assignments: &[Assignment]) -> Vec<Vec<&Assignment>> {
    let groups = list_group_names(assignments).into_iter();
    let mut sets = Vec::from_iter(groups.map(|group| list_nodes(assignments, group)));
    for (role, set_count) in MEMBER_SET_COUNTS {
        let processes = assignments.iter().filter(|assignment| assignment.role == role);
        sets.extend(
            (0..set_count).map(|index| processes.clone().skip(index).step_by(set_count).collect()),
        );
    }
    sets
}

fn choose_kind(random: &mut StdRng, role: &str) -> FaultKind {
    let mut kinds = [&PROCESS_FAULTS[..], &HOST_FAULTS].concat();
    match role {
        "aggregator" => {
            kinds.extend([FaultKind::LeaderKill, FaultKind::LeaderKill, FaultKind::Starvation]);
        }
        "gateway" => kinds.extend(DELAY_FAULTS.into_iter().chain([FaultKind::GroupPartition])),
        _ => kinds.extend(DELAY_FAULTS),
    }
    kinds[random.random_range(0..kinds.len())]
}

fn choose_cut_links<'a>(
    random: &mut StdRng,
    kind: FaultKind,
    target: &'a Assignment,
    assignments: &'a [Assignment],
) -> Vec<(&'a str, &'a str)> {
    let peers = match kind {
        FaultKind::GroupPartition => {
            let groups = list_group_names(assignments);
            list_nodes(assignments, groups[random.random_range(0..groups.len())])
        }
        FaultKind::Partition | FaultKind::OneWayPartition => {
            assignments.iter().filter(|peer| peer.host != target.host).collect()
        }
        _ => Vec::new(),
    };
    let outbound = peers.iter().map(|peer| (target.host.as_str(), peer.host.as_str()));
    let inbound = outbound.clone().map(|(source, destination)| (destination, source));
    match kind {
        FaultKind::OneWayPartition if random.random() => outbound.collect(),
        FaultKind::OneWayPartition => inbound.collect(),
        _ => outbound.chain(inbound).collect(),
    }
}
