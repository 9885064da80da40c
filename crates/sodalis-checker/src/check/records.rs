//! What a gateway tells its own member about a submission: its final state, losses and alarms.

use std::collections::BTreeSet;

use super::report::{Promise, Report};
use super::run::Run;
use crate::history::{Entry, Event, Submission};

/// The causes in `losses` that make a member partial.
const PARTIAL_CAUSES: [&str; 10] = [
    "gateway_started",
    "collector_started",
    "collector_unreachable",
    "slow_link",
    "collector_suspended",
    "clock_stepped",
    "clock_uncertain",
    "template_lost",
    "collector_list_lost",
    "no_collector",
];

pub fn check_records(run: &Run, events: &[Event], report: &mut Report) {
    for (&(epoch, member), answers) in &run.submissions {
        let entry = run.entries.get(&epoch).map(|variants| variants[0].1);
        let state_change = answers.windows(2).find(|pair| {
            let mut faults =
                run.schedule.list_gateway_faults(member, pair[0].time_ms..=pair[1].time_ms);
            pair[0].inclusion.is_some()
                && pair[0].state != pair[1].state
                && !faults.any(|fault| fault.kind.loses_data())
        });
        let problems = [
            state_change.map(|pair| {
                format!("changed from the final {} to {}", pair[0].state, pair[1].state)
            }),
            entry.and_then(|entry| answers.iter().find_map(|it| find_wrong_losses(entry, it))),
        ];
        for problem in problems.into_iter().flatten() {
            let description = format!("the record of {member} {problem}");
            report.add_violation(Promise::Records, epoch, description);
        }
    }
    // No group or member cheats, so no fault excuses an alarm.
    let alarms = events.iter().filter_map(|event| match event {
        Event::Alarm { member, epoch, violation } => Some((*epoch, member, violation)),
        _ => None,
    });
    for (epoch, member, violation) in BTreeSet::from_iter(alarms) {
        report.add_violation(Promise::Records, epoch, format!("{member} raised {violation}"));
    }
}

/// Describes how the losses of a final, counted submission contradict its mark in `entry`, if they do.
fn find_wrong_losses(entry: &Entry, answer: &Submission) -> Option<String> {
    let causes: Vec<_> = answer.losses.as_ref()?.iter().map(|loss| loss.cause.as_str()).collect();
    let is_partial = entry.partial_contributors.contains(&answer.member);
    (answer.inclusion.as_deref() == Some("included")
        && !causes.contains(&"record_lost")
        && causes.iter().any(|cause| PARTIAL_CAUSES.contains(cause)) != is_partial)
        .then(|| format!("has the losses {causes:?}, but partial is {is_partial}"))
}
