//! The promises, and the outcome of a check.

use std::fmt;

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
    /// A gateway's record of a submission is final with its result, explains a partial mark, and
    /// raises no false alarm.
    Records,
    /// A gateway's blocklist and events have exactly the hosts of the unexpired results.
    Blocklist,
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
    pub checked_list_count: usize,
    pub summary: String,
}

impl Report {
    /// Whether no promise was violated, and every round tested what it was meant to.
    pub fn is_success(&self) -> bool {
        self.violations.is_empty() && self.missed_windows.is_empty()
    }

    pub(super) fn add_violation(&mut self, promise: Promise, epoch: u64, description: String) {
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
        writeln!(formatter, "checked blocklists: {}", self.checked_list_count)?;
        write!(formatter, "violations: {}", self.violations.len())
    }
}
