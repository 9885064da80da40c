//! Estimates consortium time: the median of the groups' reports, continued by the monotonic clock.
//!
//! A report only bounds a group's time, because a path's two delays can differ. The estimate is the
//! wall clock if that lies within the median's bounds, and else the median of the reports' midpoints.
//! One group cannot move it. Two groups can share a wrong time server, so a step needs more evidence.
//! `journal/time-estimator.md` has the reasons for each rule.

use std::collections::BTreeMap;
use std::time::Duration;

use sodalis_base::time::LedgerTime;
use sodalis_base::{GroupId, GroupSet, Party};
use tokio::time::Instant;

use super::baseline::Baseline;
use super::bounds::{ClockBounds, ClockSample, LocalTime};
use super::reading::{ClockAccuracy, ClockReading, MAX_WALL_ERROR_MILLIS};

/// A larger change of the estimate is a step, after which arrival times no longer tell a record's epoch.
const MAX_CORRECTION_MILLIS: u64 = 1_000;
/// The number of groups that confirm a large step, whether the consortium has three or four.
const CONFIRMING_GROUP_COUNT: usize = 3;
/// How long they confirm a large forward step to a node, whose seals and endorsements are
/// permanent.
const STEP_CONFIRMATION_DURATION: Duration = Duration::from_secs(60);
/// One of three groups that is at most this far behind confirms the time of a starting node. So it delays
/// no restart. If all groups restart, two with clocks ahead fail at most this much of the future.
const MAX_START_LAG_MILLIS: u64 = 300_000;
/// A group whose last report is older counts as down. It exceeds the interval of the polls.
const MAX_REPORT_AGE: Duration = Duration::from_secs(12);
/// If the first two groups disagree, the third is awaited until this long after the start.
const TIE_TIMEOUT: Duration = Duration::from_secs(3);
/// The error from rounding the wall clock, the monotonic clock and a report to milliseconds.
const ROUNDING_MILLIS: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TimeRole {
    /// Its wall clock is a part of its group's report, so it is no further evidence.
    Node,
    /// Its wall clock breaks ties between the groups.
    Gateway,
    /// Follows every report of its gateway.
    Collector,
}

/// A response that has just arrived.
pub struct TimeReport {
    pub source: Party,
    /// The source's time was in this range at some instant after `sent_at`.
    pub millis_range: [u64; 2],
    pub sent_at: LocalTime,
}

/// Performs no I/O. Each `wall_millis` is the present time of the caller's wall clock.
pub struct TimeEstimator {
    role: TimeRole,
    origin: Instant,
    /// The estimate for `origin`.
    origin_millis: u64,
    phase: Phase,
    /// Whether the estimate is the wall clock's time, and the bounds confirm it.
    is_wall_clock: bool,
    samples: BTreeMap<Party, ClockSample>,
    /// The samples that no longer count. Each still narrows the next response of its source.
    expired_samples: BTreeMap<Party, ClockSample>,
    /// The estimate from before the steps that some group has not reported.
    baseline: Option<Baseline>,
    /// The groups whose last report agreed with their own confirmed estimate.
    confirmed_groups: GroupSet,
    /// Since when three groups have confirmed a step that the estimate has not followed.
    confirmation_time: Option<Instant>,
    last_step: Option<[u64; 2]>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    /// The estimate is the wall clock, and nothing may be derived from it.
    Unsynchronized,
    /// Only two groups have reported, and they have never agreed.
    Provisional,
    Confirmed,
}

impl TimeEstimator {
    pub fn new(role: TimeRole, wall_millis: u64) -> Self {
        Self {
            role,
            origin: Instant::now(),
            origin_millis: wall_millis,
            phase: Phase::Unsynchronized,
            is_wall_clock: false,
            samples: BTreeMap::new(),
            expired_samples: BTreeMap::new(),
            baseline: None,
            confirmed_groups: GroupSet::default(),
            confirmation_time: None,
            last_step: None,
        }
    }

    /// Updates the estimate. Without `ledger`, it follows every step.
    pub fn add_report(&mut self, report: TimeReport, wall_millis: u64, ledger: Option<LedgerTime>) {
        self.store_sample(report, wall_millis);
        let (phase, millis) = (self.compute_phase(), self.compute_median(wall_millis));
        let is_accepted = phase != Phase::Unsynchronized
            && ledger.is_none_or(|ledger| self.confirm_time(millis, wall_millis, ledger));
        if is_accepted {
            self.move_estimate(millis);
            (self.phase, self.is_wall_clock) = (phase, millis == wall_millis);
        } else if !self.is_synchronized() {
            self.move_estimate(wall_millis);
        }
    }

    /// Records whether `group` claims [`Self::is_confirming`] for its report.
    pub fn set_confirmed(&mut self, group: GroupId, is_confirmed: bool) {
        let groups = self.confirmed_groups;
        self.confirmed_groups =
            if is_confirmed { groups.with(group) } else { groups.without(group) };
    }

    /// Returns whether the estimate is confirmed, and agrees with `unix_millis`.
    pub fn is_confirming(&self, unix_millis: u64) -> bool {
        self.find_confirmed_millis().is_some_and(|millis| is_agreeing(millis, unix_millis))
    }

    pub fn get_unix_millis(&self) -> u64 {
        self.origin_millis.saturating_add(self.get_uptime_millis())
    }

    /// Returns the instant at which the estimator was created, and the estimate for that instant.
    pub fn get_origin(&self) -> (Instant, u64) {
        (self.origin, self.origin_millis)
    }

    pub fn is_synchronized(&self) -> bool {
        self.phase != Phase::Unsynchronized
    }

    /// Returns the estimate, once one wrong group cannot have caused it.
    pub fn find_confirmed_millis(&self) -> Option<u64> {
        (self.phase == Phase::Confirmed).then(|| self.get_unix_millis())
    }

    /// Returns the estimates before and after the last step. The synchronization is no step.
    pub fn get_last_step(&self) -> Option<[u64; 2]> {
        self.last_step
    }

    /// Returns the bounds on the time of `group`, and when its last report was requested.
    pub fn find_report(&self, group: GroupId) -> Option<(ClockBounds, Instant)> {
        self.samples.get(&Party::Group(group)).map(|it| (it.bounds, it.sent_at.instant))
    }

    pub fn take_reading(&self, wall_millis: u64) -> ClockReading {
        let unix_millis = self.get_unix_millis();
        if !self.is_synchronized() {
            return ClockReading::new(unix_millis, ClockAccuracy::Unsynchronized, 0);
        }
        let range = self.compute_range(|sample| sample.widen_bounds(wall_millis));
        let accuracy = ClockAccuracy::from_bounds(unix_millis, range, self.is_wall_clock);
        // Two samples that lack a suspension make the median too early.
        let suspensions = self.list_sorted(|sample| sample.get_suspended_millis(wall_millis));
        ClockReading::new(unix_millis, accuracy, suspensions[suspensions.len().saturating_sub(2)])
    }

    /// Returns the time that the reports indicate, even if the estimate does not follow it.
    pub fn compute_median(&self, wall_millis: u64) -> u64 {
        let mut times = self.list_sorted(ClockSample::get_midpoint_millis);
        if times.len().is_multiple_of(2) {
            times.push(match self.role {
                _ if times.is_empty() => return wall_millis,
                _ if self.phase == Phase::Confirmed => self.get_unix_millis(),
                // The earlier time fails no epoch early.
                TimeRole::Node => 0,
                TimeRole::Gateway | TimeRole::Collector => wall_millis,
            });
            times.sort_unstable();
        }
        let median_millis = times[times.len() / 2];
        let [min, max] = self.compute_range(|sample| sample.bounds);
        let is_wall_right = wall_millis.clamp(min, max).abs_diff(wall_millis) <= ROUNDING_MILLIS
            && (self.role != TimeRole::Node || is_agreeing(wall_millis, median_millis));
        if is_wall_right { wall_millis } else { median_millis }
    }

    fn store_sample(&mut self, report: TimeReport, wall_millis: u64) {
        let TimeReport { source, millis_range, sent_at } = report;
        let previous = self.samples.get(&source).copied().or(self.expired_samples.remove(&source));
        let sample = ClockSample::from_response(previous, millis_range, sent_at, wall_millis);
        self.samples.insert(source, sample);
        // The bounds of a fourth group that is down or removed would widen for ever.
        if self.samples.len() > CONFIRMING_GROUP_COUNT {
            let expired = self.samples.extract_if(.., |_, sample| !is_recent(sample)).next();
            self.expired_samples.extend(expired);
        }
    }

    fn compute_phase(&self) -> Phase {
        self.phase.max(match self.list_sorted(ClockSample::get_midpoint_millis)[..] {
            [_] if self.role != TimeRole::Collector => Phase::Unsynchronized,
            [first, second] if !is_agreeing(first, second) => {
                match self.origin.elapsed() < TIE_TIMEOUT {
                    true => Phase::Unsynchronized,
                    false => Phase::Provisional,
                }
            }
            _ => Phase::Confirmed,
        })
    }

    /// Returns whether the estimate may move to the median `millis`.
    fn confirm_time(&mut self, millis: u64, wall_millis: u64, ledger: LedgerTime) -> bool {
        let is_near = |other: u64| other.abs_diff(millis) <= ledger.max_step_millis;
        let is_reached = |other: u64| other >= millis || is_near(other);
        let previous_millis = match self.role {
            _ if self.is_synchronized() => self.get_unix_millis(),
            TimeRole::Node => 0,
            TimeRole::Gateway | TimeRole::Collector => wall_millis,
        };
        let is_forward = millis > previous_millis;
        let times = self.list_sorted(ClockSample::get_midpoint_millis);
        let is_starting_node = self.role == TimeRole::Node && self.phase != Phase::Confirmed;
        // A group that has kept running knows the time that the groups had before their clocks stepped.
        let running_times = self.confirmed_groups.into_iter().filter_map(|group| {
            self.samples
                .get(&Party::Group(group))
                .filter(|it| is_recent(it))
                .map(ClockSample::get_midpoint_millis)
        });
        let running_millis = running_times.max();
        let is_refuted = running_millis.is_some_and(|time| !is_reached(time));
        let max_lag_millis = if is_starting_node && !ledger.has_spare && !is_refuted {
            MAX_START_LAG_MILLIS
        } else {
            ledger.max_step_millis
        };
        let confirmations = times.into_iter().filter(|&time| match is_forward {
            // A time before the last final epoch is wrong, so it disputes nothing.
            true => {
                time.saturating_add(max_lag_millis) >= millis
                    || time.saturating_add(ledger.max_step_millis) < ledger.final_millis
            }
            false => time <= millis || is_near(time),
        });
        let has_quorum = confirmations.count() >= CONFIRMING_GROUP_COUNT;
        self.confirmation_time = (has_quorum && !is_near(previous_millis))
            .then(|| self.confirmation_time.unwrap_or_else(Instant::now));

        if self.phase != Phase::Confirmed {
            // Two groups that start with clocks ahead look like two that return from an outage. They
            // are believed once the process has run for as long as that outage lasted, or if one of them
            // has kept running.
            let waited_millis =
                ledger.next_close_millis.saturating_add(2 * self.get_uptime_millis());
            has_quorum
                || running_millis.is_some_and(is_near)
                || !is_refuted && (is_reached(previous_millis) || is_reached(waited_millis))
        } else if self.exceeds_baseline(millis, ledger) && !has_quorum {
            false
        } else if millis.abs_diff(previous_millis) <= MAX_CORRECTION_MILLIS {
            true
        } else if is_near(previous_millis) {
            !self.is_step_disputed(wall_millis)
        } else {
            let needs_wait = is_forward && self.role == TimeRole::Node;
            let has_waited = |since: Instant| since.elapsed() > STEP_CONFIRMATION_DURATION;
            is_near(ledger.next_close_millis)
                || (is_forward && is_reached(ledger.next_close_millis))
                || self.confirmation_time.is_some_and(|since| !needs_wait || has_waited(since))
        }
    }

    /// Updates the baseline, and returns whether the steps to `millis` add up to more than one step may have.
    ///
    /// The ledger follows the estimates, so it confirms such steps only if it is ahead of this one.
    fn exceeds_baseline(&mut self, millis: u64, ledger: LedgerTime) -> bool {
        let estimate_millis = self.get_unix_millis();
        // A group that answers late, or not at all, has not shown a step.
        let has_witness = |baseline: &Baseline| {
            self.samples.values().any(|it| baseline.agrees_with(it.bounds.get_millis_range()))
        };
        let baseline = (self.baseline)
            .filter(|it| has_witness(it) && !it.has_drifted_to(estimate_millis))
            .unwrap_or(Baseline::new(estimate_millis));
        self.baseline = Some(baseline);
        has_witness(&baseline)
            && millis > baseline.get_max_millis().saturating_add(ledger.max_step_millis)
            && ledger.final_millis <= estimate_millis
    }

    /// Returns whether a gateway's wall clock and a running group both agree with the estimate.
    fn is_step_disputed(&self, wall_millis: u64) -> bool {
        let agrees = |millis| is_agreeing(millis, self.get_unix_millis());
        self.role == TimeRole::Gateway
            && agrees(wall_millis)
            && self.samples.values().any(|it| is_recent(it) && agrees(it.get_midpoint_millis()))
    }

    fn move_estimate(&mut self, millis: u64) {
        let uptime_millis = self.get_uptime_millis();
        let previous_millis = self.origin_millis.saturating_add(uptime_millis);
        if self.is_synchronized() && millis.abs_diff(previous_millis) > MAX_CORRECTION_MILLIS {
            (self.last_step, self.confirmation_time) = (Some([previous_millis, millis]), None);
        }
        if millis.abs_diff(previous_millis) >= ROUNDING_MILLIS {
            self.origin_millis = millis.saturating_sub(uptime_millis);
        }
    }

    /// Returns the bounds on the median. Of two or four reports, they span the middle two.
    fn compute_range(&self, get_bounds: impl Fn(&ClockSample) -> ClockBounds) -> [u64; 2] {
        let list_bounds =
            |index: usize| self.list_sorted(|it| get_bounds(it).get_millis_range()[index]);
        let count = self.samples.len();
        [list_bounds(0)[(count - 1) / 2], list_bounds(1)[count / 2]]
    }

    fn list_sorted(&self, get_value: impl Fn(&ClockSample) -> u64) -> Vec<u64> {
        let mut values = Vec::from_iter(self.samples.values().map(get_value));
        values.sort_unstable();
        values
    }

    fn get_uptime_millis(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }
}

fn is_agreeing(first_millis: u64, second_millis: u64) -> bool {
    first_millis.abs_diff(second_millis) <= MAX_WALL_ERROR_MILLIS
}

fn is_recent(sample: &ClockSample) -> bool {
    sample.sent_at.instant.elapsed() < MAX_REPORT_AGE
}
