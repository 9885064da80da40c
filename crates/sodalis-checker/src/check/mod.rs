//! Compares a history with the promises.

mod availability;
mod blocklist;
mod excuses;
mod gateway_disk;
mod ledger;
mod outages;
mod receipts;
mod records;
mod report;
mod run;
mod schedule;
mod sources;
mod submissions;
mod summary;
mod unacknowledged;
mod usage;
mod window_gaps;

use anyhow::Result;

use crate::history::Event;
pub use report::{Promise, Report, Violation};
use run::Run;

/// Checks the merged events of all agents and fault injectors.
pub fn check_history(events: &[Event]) -> Result<Report> {
    let run = Run::from_events(events)?;
    let mut report = Report::default();
    ledger::check_entries(&run, &mut report);
    ledger::check_order(&run, &mut report);
    receipts::check_receipts(&run, &mut report);
    submissions::check_submissions(&run, &mut report);
    submissions::check_contributors(&run, &mut report);
    records::check_records(&run, events, &mut report);
    window_gaps::check_window_gaps(&run, &mut report);
    sources::check_sources(&run, &mut report);
    blocklist::check_blocklists(&run, events, &mut report);
    availability::check_tolerance(&run, &mut report);
    availability::check_latency(&run, &mut report);
    availability::check_recovery(&run, &mut report);
    report.violations.sort_by_key(|violation| violation.epoch);
    for event in events {
        if let Event::MissedWindow { epoch, cause } = event {
            report.missed_windows.push((*epoch, cause.clone()));
        }
    }
    for fault in run.schedule.list_faults() {
        let epoch = fault.start_ms / run.workload.epoch_ms;
        if !run.epochs.contains(&epoch) {
            let cause =
                format!("{:?} of {} is outside the checked epochs", fault.kind, fault.process);
            report.missed_windows.push((epoch, cause));
        }
    }
    if report.required_prefix_count == 0 {
        let cause = "no result had to release a prefix, so no lost vote could be detected";
        report.missed_windows.push((*run.epochs.start(), cause.into()));
    }
    report.summary = usage::summarize_usage(events) + &summary::summarize_run(&run);
    Ok(report)
}
