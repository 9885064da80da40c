//! Compares a history with the promises.

mod availability;
mod excuses;
mod gateway_disk;
mod ledger;
mod outages;
mod receipts;
mod run;
mod schedule;
mod sources;
mod submissions;
mod summary;
mod unacknowledged;
mod usage;
mod window_gaps;

use std::fmt;

use anyhow::Result;

use crate::history::Event;
use run::Run;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Promise {
    /// P1: an acknowledged submission is counted once, or its epoch fails.
    Durability,
    /// P2: a result lists exactly its contributors, holds every vote of the full ones, and
    /// marks exactly the faulty ones as partial or as having a window gap.
    Contributors,
    /// P3: whatever is released had 3 reporters in that epoch.
    Threshold,
    /// P4: an epoch with fewer than 5 full contributors is withheld.
    Withholding,
    /// P5: an epoch has one result.
    Uniqueness,
    /// P6: results are whole, in order and without gaps.
    Order,
    /// P8: a result appears within 30 s.
    Latency,
    /// The loss of a minority of each group fails no epoch and leaves out no healthy member.
    Tolerance,
    /// A repaired process or group returns to service by itself.
    Recovery,
}

#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    pub epoch: u64,
    pub description: String,
}

#[derive(Default)]
pub struct Report {
    pub violations: Vec<Violation>,
    /// The epoch and cause of each step in which a round did not reach the state that it tests.
    pub missed_windows: Vec<(u64, String)>,
    /// Prefixes that had to be released, and were.
    pub required_prefix_count: usize,
    /// Prefixes that some contributor reported, and that had to stay secret.
    pub forbidden_prefix_count: usize,
    /// Prefixes for which both answers were right, because a reporter was partial.
    pub uncertain_prefix_count: usize,
    pub verified_receipt_count: usize,
    summary: String,
}

impl Report {
    /// Whether no promise was violated, and every round tested what it was meant to.
    pub fn is_success(&self) -> bool {
        self.violations.is_empty() && self.missed_windows.is_empty()
    }

    fn add_violation(&mut self, promise: Promise, epoch: u64, description: String) {
        self.violations.push(Violation { promise, epoch, description });
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Violation { promise, epoch, description } in &self.violations {
            writeln!(formatter, "VIOLATION {promise:?}, epoch {epoch}: {description}")?;
        }
        for (epoch, cause) in &self.missed_windows {
            writeln!(formatter, "MISSED WINDOW, epoch {epoch}: {cause}")?;
        }
        write!(formatter, "{}", self.summary)?;
        writeln!(
            formatter,
            "prefixes: {} required, {} forbidden, {} uncertain",
            self.required_prefix_count, self.forbidden_prefix_count, self.uncertain_prefix_count
        )?;
        writeln!(formatter, "verified receipts: {}", self.verified_receipt_count)?;
        write!(formatter, "violations: {}", self.violations.len())
    }
}

/// Checks the merged events of all agents and fault injectors.
pub fn check_history(events: &[Event]) -> Result<Report> {
    let run = Run::from_events(events)?;
    let mut report = Report::default();
    ledger::check_entries(&run, &mut report);
    ledger::check_order(&run, &mut report);
    receipts::check_receipts(&run, &mut report);
    submissions::check_submissions(&run, &mut report);
    submissions::check_contributors(&run, &mut report);
    window_gaps::check_window_gaps(&run, &mut report);
    sources::check_sources(&run, &mut report);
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
