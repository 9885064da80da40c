//! Which faults excuse a failed epoch or an absent member.

use std::collections::BTreeSet;

use super::outages::count_nodes;
use super::run::Run;
use super::schedule::{get_end_ms, get_group_name, is_overlapping};
use crate::history::{Entry, Fault, FaultKind, Progress};

/// Whether three groups were in service between the epoch's close and its result.
pub fn is_epoch_protected(run: &Run, epoch: u64) -> bool {
    let interval_ms = run.get_close_ms(epoch)..=*run.get_lifetime_ms(epoch).end();
    run.schedule.list_outages(interval_ms).next().is_none()
}

/// The most by which a group's time is ahead of both other groups'.
const MAX_CLOCK_LEAD_MS: u64 = 1000;
/// The interval at which a separate collector asks for the time.
const HEARTBEAT_INTERVAL_MS: u64 = 200;
/// The time in which a restarted node rejoins its group, and confirms the time.
const RESTART_MS: u64 = 3000;
/// A restarted group stays out of the epochs that close until this long after it confirmed the time.
const FENCE_MS: u64 = 3000;

pub fn is_failure_excused(run: &Run, entry: &Entry) -> bool {
    let epoch = entry.epoch;
    let has_outage = !is_epoch_protected(run, epoch);
    let (start_ms, result_ms) = run.get_lifetime_ms(epoch).into_inner();
    match entry.reason.as_ref().and_then(|reason| reason.as_str()) {
        Some("timeout") => {
            let deadline_ms = run.get_close_ms(epoch) + run.consortium.vote_deadline_ms;
            has_outage
                && (result_ms >= deadline_ms - MAX_CLOCK_LEAD_MS || may_be_fenced(run, epoch))
        }
        Some("overload") => has_outage,
        Some("lost_shares") => has_outage || may_lose_shares(run, epoch),
        // A majority with old disks may contradict its endorsements.
        Some("disagreement") => exceeds_fault_limit(run, |fault| {
            fault.kind.loses_data() && is_overlapping(fault, &(start_ms..=result_ms))
        }),
        _ => false,
    }
}

/// Whether most voters of two groups restarted too late to agree on the manifest of `epoch`. Receipts
/// prove that the manifest was decided, and only lost disks can undo that.
fn may_be_fenced(run: &Run, epoch: u64) -> bool {
    let (close_ms, result_ms) = (run.get_close_ms(epoch), *run.get_lifetime_ms(epoch).end());
    let is_restart = |fault: &Fault| {
        fault.kind.stops_process()
            && fault.kind != FaultKind::Pause
            && fault.repair_ms <= result_ms
            && close_ms <= get_end_ms(fault)
    };
    let restarted_groups = run.consortium.groups.values().filter(|group| {
        let is_selected =
            |fault: &Fault| group.voters.contains(&fault.process) && is_restart(fault);
        // The group may have waited for the last of them.
        let is_recent = |fault: &&Fault| {
            is_selected(fault) && close_ms <= fault.repair_ms + RESTART_MS + FENCE_MS
        };
        count_nodes(&run.schedule.node_faults, is_selected) > group.get_fault_limit()
            && run.schedule.node_faults.iter().any(is_recent)
    });
    let mut answers = run.submissions.range((epoch, "")..(epoch + 1, "")).flat_map(|(_, it)| it);
    let is_decided = answers.any(|answer| answer.has_reached(Progress::Secured));
    restarted_groups.count() >= 2
        && (!is_decided || exceeds_fault_limit(run, |it| is_restart(it) && it.kind.loses_data()))
}

/// Returns when a node could serve its shares again. That precedes its health if its group is fenced.
fn get_return_ms(fault: &Fault) -> u64 {
    match fault.kind.stops_process() && !fault.kind.loses_data() {
        true => get_end_ms(fault).min(fault.repair_ms + RESTART_MS),
        false => get_end_ms(fault),
    }
}

/// Whether every node of a group that held a copy of some shares may have lost its data during the
/// epoch, or may still have been unavailable at its result.
pub fn may_lose_shares(run: &Run, epoch: u64) -> bool {
    let (start_ms, result_ms) = run.get_lifetime_ms(epoch).into_inner();
    exceeds_fault_limit(run, |fault| {
        let min_end_ms = if fault.kind.loses_data() { start_ms } else { result_ms };
        fault.kind != FaultKind::ClockJump
            && fault.start_ms <= result_ms
            && get_return_ms(fault) >= min_end_ms
    })
}

/// Whether `predicate` holds for the faults of more nodes than their group tolerates, in so many
/// groups that fewer than three remain.
fn exceeds_fault_limit(run: &Run, predicate: impl Fn(&Fault) -> bool) -> bool {
    let groups = run.consortium.groups.iter().filter(|&(name, group)| {
        let is_selected = |fault: &Fault| get_group_name(fault) == name && predicate(fault);
        count_nodes(&run.schedule.node_faults, is_selected) > group.get_fault_limit()
    });
    groups.count() > run.consortium.get_spare_count()
}

/// Whether the median of the groups' clocks, which every gateway follows, may be wrong or have stepped in `epoch`.
/// A gateway sees a step of the previous epoch at its next poll.
pub fn may_have_wrong_time(run: &Run, epoch: u64) -> bool {
    let first_ms = epoch.saturating_sub(1) * run.workload.epoch_ms;
    let mut faults = run.schedule.node_faults.clone();
    faults.retain(|fault| fault.kind == FaultKind::ClockJump);
    let is_median_wrong = |time_ms| {
        let wrong_groups = run.consortium.groups.values().filter(|group| {
            let is_wrong_voter = |fault: &Fault| {
                group.voters.contains(&fault.process)
                    && (fault.start_ms..=fault.repair_ms).contains(&time_ms)
            };
            count_nodes(&faults, is_wrong_voter) > group.get_fault_limit()
        });
        wrong_groups.count() > 1
    };
    (faults.iter().flat_map(|fault| [[fault.start_ms; 2], [fault.repair_ms, get_end_ms(fault)]]))
        .filter(|&[step_ms, end_ms]| step_ms <= run.get_close_ms(epoch) && first_ms <= end_ms)
        .any(|[step_ms, _]| is_median_wrong(step_ms))
        || is_median_wrong(run.get_close_ms(epoch))
}

/// Whether a wall clock of `member` stepped after its last request for the time before `epoch`. Until the
/// next answer, that looks like a suspension.
pub fn has_unconfirmed_step(run: &Run, member: &str, epoch: u64) -> bool {
    let start_ms = epoch * run.workload.epoch_ms;
    let lead_ms = (run.workload.epoch_ms / 10).max(HEARTBEAT_INTERVAL_MS);
    let interval_ms = start_ms.saturating_sub(lead_ms)..=start_ms;
    (run.schedule.list_member_faults(member, interval_ms.clone()))
        .any(|fault| fault.kind == FaultKind::ClockJump && interval_ms.contains(&fault.repair_ms))
}

/// Whether `member` may be missing from the contributors of `epoch`.
pub fn is_absence_excused(run: &Run, member: &String, epoch: u64) -> bool {
    let close_ms = run.get_close_ms(epoch);
    let result_ms = *run.get_lifetime_ms(epoch).end();
    // The groups do not wait for a member that was absent, so a recovered one may lose one epoch.
    let was_contributor = (run.entries.get(&(epoch - 1)))
        .is_some_and(|variants| variants[0].1.contributors.contains(member));
    let start_ms = if was_contributor { close_ms } else { run.get_close_ms(epoch - 1) };
    // The seal of a group without a majority is later than its deadline.
    let has_outage = !is_epoch_protected(run, epoch);
    let deadline_ms = close_ms + run.consortium.max_seal_deadline_ms;
    let end_ms = if has_outage { result_ms } else { result_ms.min(deadline_ms) };
    let is_gateway_faulty = (run.schedule.list_gateway_faults(member, start_ms..=end_ms))
        .any(|fault| fault.kind != FaultKind::FullDisk);
    // Two seals make a contributor, so the outage of one group alone leaves out no member.
    let faulty_groups: BTreeSet<_> = (run.schedule.node_faults.iter())
        .filter(|fault| is_overlapping(fault, &(close_ms..=result_ms)))
        .map(|fault| get_group_name(fault))
        .collect();
    is_gateway_faulty || has_outage && faulty_groups.len() > 1
}
