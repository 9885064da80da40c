//! The figures of a run: coverage, latency and recovery times.

use std::collections::BTreeMap;

use super::excuses::is_epoch_protected;
use super::run::Run;
use super::schedule::is_overlapping;
use super::unacknowledged::is_unacknowledged_loss;
use crate::history::Status;

pub fn summarize_run(run: &Run) -> String {
    let mut lines = Vec::new();
    for (role, faults) in [
        ("node", &run.schedule.node_faults),
        ("gateway", &run.schedule.gateway_faults),
        ("collector", &run.schedule.collector_faults),
    ] {
        let mut recovery_times_ms: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for fault in faults {
            let duration_ms =
                fault.healthy_ms.map(|time_ms| time_ms.saturating_sub(fault.repair_ms));
            recovery_times_ms.entry(fault.kind).or_default().extend(duration_ms);
        }
        for (kind, durations_ms) in recovery_times_ms {
            lines.push(format!(
                "{role} {kind:?}, repair to healthy: {}",
                describe_durations(durations_ms)
            ));
        }
        lines.push(format!("{role} faults: {}", faults.len()));
    }
    lines.push(format!("sets of overlapping faults: {}", count_fault_sets(run)));
    let in_flight_faults = run.schedule.node_faults.iter().filter(|fault| {
        let epoch = fault.start_ms / run.workload.epoch_ms - 1;
        fault.start_ms < *run.get_lifetime_ms(epoch).end()
    });
    lines.push(format!("node faults between a close and its result: {}", in_flight_faults.count()));
    lines.push(format!("times with a group out of service: {}", run.schedule.group_outages.len()));
    let resumption_times_ms = run.schedule.outages.iter().filter_map(|outage| {
        let published = run.list_entries().filter(|entry| entry.status == Status::Published);
        let mut arrivals_ms = published.map(|entry| *run.get_lifetime_ms(entry.epoch).end());
        arrivals_ms.find_map(|arrival_ms| arrival_ms.checked_sub(outage.repair_ms))
    });
    lines.push(format!(
        "group outages, repair to published result: {}",
        describe_durations(resumption_times_ms.collect())
    ));

    let mut status_counts: BTreeMap<Status, usize> = BTreeMap::new();
    let mut latencies_ms = Vec::new();
    let (mut healthy_count, mut included_count, mut certain_count) = (0, 0, 0);
    for entry in run.list_entries() {
        let epoch = entry.epoch;
        *status_counts.entry(entry.status).or_default() += 1;
        if !is_epoch_protected(run, epoch) {
            continue;
        }
        for member in
            run.workload.members.iter().filter(|member| run.is_member_healthy(member, epoch))
        {
            healthy_count += 1;
            included_count += usize::from(entry.contributors.contains(member));
            certain_count += usize::from(run.is_input_complete(member, epoch));
            let close_ms = run.get_close_ms(epoch);
            if let Some(&arrival_ms) = run.arrival_times_ms.get(&(epoch, member))
                && run.schedule.list_gateway_faults(member, close_ms..=arrival_ms).next().is_none()
            {
                latencies_ms.push(arrival_ms.saturating_sub(close_ms));
            }
        }
    }
    let record_count: u64 =
        run.traffic.values().flatten().map(|traffic| traffic.record_count).sum();
    lines.push(format!("epochs {:?}: {status_counts:?}", run.epochs));
    let excused_epochs = run.epochs.clone().filter(|&epoch| is_unacknowledged_loss(run, epoch));
    lines.push(format!("epochs that lost unacknowledged shares: {}", excused_epochs.count()));
    lines.extend(describe_coverage(run));
    lines.push(describe_faulty_members(run));
    lines.push(format!("records sent: {record_count}"));
    lines.push(format!(
        "healthy members outside group outages: {healthy_count} member-epochs, {included_count} included, {certain_count} with complete input"
    ));
    lines.push(format!("their close to result: {}", describe_durations(latencies_ms)));
    lines.join("\n") + "\n"
}

/// Counts the epochs that faults hit, those without any mark, and the edge probes that were on time.
fn describe_coverage(run: &Run) -> [String; 3] {
    let (faults, members) = (run.schedule.list_faults(), &run.workload.members);
    let published = run.list_entries().filter(|entry| entry.status == Status::Published);
    let faulty_entries = published.filter(|entry| {
        let interval_ms = run.get_lifetime_ms(entry.epoch);
        faults.iter().any(|fault| is_overlapping(fault, &interval_ms))
    });
    let entries: Vec<_> = run.list_entries().collect();
    let unmarked_entries = (entries.iter().rev())
        .take_while(|entry| members.iter().all(|member| entry.is_unmarked_contributor(member)));
    let traffic = run.traffic.values().flatten();
    let late_count = traffic.clone().filter(|traffic| traffic.has_late_edge_probes).count();
    [
        format!("published epochs with a fault: {}", faulty_entries.count()),
        format!("epochs since the last absence or mark: {}", unmarked_entries.count()),
        format!("collector-epochs with late edge probes: {late_count} of {}", traffic.count()),
    ]
}

fn describe_faulty_members(run: &Run) -> String {
    let (mut full_count, mut partial_count, mut absent_count) = (0, 0, 0);
    for entry in run.list_entries().filter(|entry| entry.status == Status::Published) {
        let members = run.workload.members.iter();
        for member in members.filter(|member| !run.is_member_healthy(member, entry.epoch)) {
            full_count += usize::from(entry.is_full_contributor(member));
            partial_count += usize::from(entry.partial_contributors.contains(member));
            absent_count += usize::from(!entry.contributors.contains(member));
        }
    }
    format!(
        "faulty members in published epochs: {full_count} full, {partial_count} partial, {absent_count} absent"
    )
}

/// Counts overlapping faults once. A power loss of all machines is one set, but a fault of each process.
fn count_fault_sets(run: &Run) -> usize {
    let mut faults = run.schedule.list_faults();
    faults.sort_by_key(|fault| fault.start_ms);
    let (mut set_count, mut end_ms) = (0, 0);
    for fault in faults {
        set_count += usize::from(fault.start_ms > end_ms);
        end_ms = end_ms.max(fault.repair_ms);
    }
    set_count
}

fn describe_durations(mut durations_ms: Vec<u64>) -> String {
    durations_ms.sort_unstable();
    let count = durations_ms.len();
    if count == 0 {
        return "no samples".into();
    }
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| durations_ms[(count * percent).div_ceil(100) - 1]);
    format!("{count} samples, p50 {p50} ms, p99 {p99} ms, max {max} ms")
}
