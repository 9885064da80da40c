//! The text output of `sodalis status`.

use sodalis_protocol::{GroupId, Name};

use super::report::{DegradedLinks, EpochReport, GroupReport, StatusReport};

pub fn print_report(report: &StatusReport) {
    for (group, entry) in &report.groups {
        entry.report.iter().for_each(|report| print_group(*group, report));
        entry.error.iter().for_each(|error| println!("group {group}: unreachable: {error}"));
    }
    if let Some(spare) = report.spare {
        println!("the spare is group {spare}");
    }
    println!("{}feature_level {} is in effect", report.releases, report.feature_level);
    report.pending_versions.iter().for_each(|version| print!("{version}"));
    report.proposals.iter().for_each(|proposal| print!("{proposal}"));
    for DegradedLinks { from, to, state } in &report.degraded_links {
        println!("link from {from} to {}: {state}", join_names(to));
    }
    match (&report.last_epoch, &report.last_epoch_error) {
        (Some(epoch), _) => print_epoch(epoch),
        (None, Some(error)) => println!("{error}"),
        (None, None) => println!("no epoch is final yet"),
    }
    for (group, _) in report.groups.iter().filter(|(_, it)| report.is_healthy && !it.is_healthy) {
        println!("warning: group {group} is not healthy, so results stop if another group fails");
    }
}

fn print_group(group: GroupId, report: &GroupReport) {
    println!(
        "group {group}: leader {}, {} of {} nodes live (down: {}), epoch lag {}, configuration version {}",
        join_names(report.leader.as_slice()),
        report.live_nodes.len(),
        report.live_nodes.len() + report.down_nodes.len(),
        join_names(&report.down_nodes),
        report.epoch_lag,
        report.configuration_version,
    );
    for (name, resource) in &report.slow_nodes {
        println!("  node {name} is slow ({resource}), and has no shards");
    }
    for suspected in report.suspected_groups {
        println!("  it gets no answer from group {suspected}");
    }
    if report.is_in_maintenance {
        println!("  it is in maintenance");
    }
    if report.is_fenced {
        println!("  it has just started, and does not yet accept submissions");
    }
    if let Some(timeline) = &report.timeline {
        println!(
            "  its last epoch took {} ms, and waited {} ms for {}",
            timeline.total_ms, timeline.longest_stage_ms, timeline.longest_stage
        );
        print_names("missed its seal", &timeline.missed_members);
        print_names("repeatedly", &timeline.stragglers);
    }
}

fn print_epoch(EpochReport { epoch, status, reason, members }: &EpochReport) {
    let reason = reason.map(|reason| format!(" ({reason})")).unwrap_or_default();
    print!("epoch {epoch}: {status}{reason}");
    let Some(members) = members else { return println!() };
    let contributor_count = members.contributors.len();
    println!(
        ", {contributor_count} of {} members (late: {})",
        contributor_count + members.late_members.len(),
        join_names(&members.late_members)
    );
    print_names(
        "partial, because a collector was down or the gateway restarted",
        &members.partial_contributors,
    );
    print_names(
        "gap in the scan window, after an earlier start or outage",
        &members.window_gap_contributors,
    );
}

/// Prints nothing for an empty list.
fn print_names(label: &str, names: &[Name]) {
    if !names.is_empty() {
        println!("  {label}: {}", join_names(names));
    }
}

fn join_names(names: &[Name]) -> String {
    let names: Vec<_> = names.iter().map(Name::as_str).collect();
    if names.is_empty() { "none".to_owned() } else { names.join(" ") }
}
