//! P8, the tolerance of a lost minority of each group, and recovery.

use super::excuses::{is_absence_excused, is_failure_excused};
use super::outages::{Outage, find_outages};
use super::report::{Promise, Report};
use super::run::Run;
use crate::history::{Entry, Status};

const RESULT_DEADLINE_MS: u64 = 30_000;
/// The stream resumes within one default epoch of a majority's return.
const RESUMPTION_DEADLINE_MS: u64 = 10_000;

pub fn check_tolerance(run: &Run, report: &mut Report) {
    for entry in run.list_entries() {
        if entry.status == Status::Failed {
            if !is_failure_excused(run, entry) {
                let reason = entry.reason.clone().unwrap_or_default();
                report.add_violation(Promise::Tolerance, entry.epoch, format!("failed: {reason}"));
            }
            continue;
        }
        let absent_members: Vec<_> = (run.workload.members.iter())
            .filter(|member| {
                !entry.contributors.contains(member)
                    && !is_absence_excused(run, member, entry.epoch)
            })
            .collect();
        if !absent_members.is_empty() {
            let description = format!("healthy members are left out: {absent_members:?}");
            report.add_violation(Promise::Tolerance, entry.epoch, description);
        }
    }
}

/// Whether `outage` may stop the ledger. While only one of three groups is down, the others fail
/// each epoch in time, unless they have endorsed a result that needs the third signature.
fn may_stop_ledger(run: &Run, outage: &Outage, double_outages: &[Outage]) -> bool {
    let is_awaited = |entry: &Entry| {
        entry.status != Status::Failed
            && run.get_close_ms(entry.epoch) <= outage.start_ms
            && outage.repair_ms <= *run.get_lifetime_ms(entry.epoch).end()
    };
    let is_within = |other: &Outage| (outage.start_ms..=outage.end_ms).contains(&other.start_ms);
    double_outages.iter().any(is_within) || run.list_entries().any(is_awaited)
}

pub fn check_latency(run: &Run, report: &mut Report) {
    let double_outages = find_outages(&run.schedule.node_faults, run.consortium, 1);
    let blocking_outages: Vec<_> = (run.schedule.outages.iter())
        .filter(|outage| may_stop_ledger(run, outage, &double_outages))
        .collect();
    for epoch in run.epochs.clone() {
        let close_ms = run.get_close_ms(epoch);
        let mut group_deadline_ms = close_ms + RESULT_DEADLINE_MS;
        for outage in &blocking_outages {
            if outage.start_ms <= group_deadline_ms {
                group_deadline_ms =
                    group_deadline_ms.max(outage.repair_ms + RESUMPTION_DEADLINE_MS);
            }
        }
        let late_arrivals = run.workload.members.iter().filter_map(|member| {
            let arrival_ms = *run.arrival_times_ms.get(&(epoch, member))?;
            let faults = run.schedule.list_gateway_faults(member, close_ms..=arrival_ms);
            let deadlines_ms = faults.map(|fault| fault.repair_ms + RESULT_DEADLINE_MS);
            (arrival_ms > deadlines_ms.fold(group_deadline_ms, u64::max))
                .then(|| (arrival_ms - close_ms, member))
        });
        if let Some((latency_ms, member)) = late_arrivals.max() {
            report.add_violation(
                Promise::Latency,
                epoch,
                format!("reached {member} {latency_ms} ms after the close"),
            );
        }
    }
}

pub fn check_recovery(run: &Run, report: &mut Report) {
    let epoch_ms = run.workload.epoch_ms;
    for fault in run.schedule.list_faults() {
        if fault.healthy_ms.is_none() {
            let description =
                format!("{} did not become healthy after {:?}", fault.process, fault.kind);
            report.add_violation(Promise::Recovery, fault.repair_ms / epoch_ms, description);
        }
    }
    for outage in &run.schedule.group_outages {
        let duration_ms = outage.end_ms.saturating_sub(outage.repair_ms);
        if duration_ms > RESUMPTION_DEADLINE_MS {
            let description = format!("a repaired group needed {duration_ms} ms to become healthy");
            report.add_violation(Promise::Recovery, outage.repair_ms / epoch_ms, description);
        }
    }
}
