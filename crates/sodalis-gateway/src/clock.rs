//! Shares the gateway's [`TimeEstimator`] between its tasks, and lets them sleep in consortium time.

use std::time::Duration;

use jiff::Timestamp;
use sodalis_net::time::{ClockReading, TimeEstimator, TimeReport, TimeRole};
use sodalis_protocol::liveness::find_second_highest;
use sodalis_protocol::{GroupSet, LedgerTime};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

#[derive(Clone)]
pub struct SharedClock(watch::Sender<TimeEstimator>);

impl SharedClock {
    pub(super) fn new(wall_millis: u64) -> Self {
        Self(watch::Sender::new(TimeEstimator::new(TimeRole::Gateway, wall_millis)))
    }

    pub fn add_report(&self, report: TimeReport, wall_millis: u64, ledger: Option<LedgerTime>) {
        self.0.send_modify(|estimator| estimator.add_report(report, wall_millis, ledger));
    }

    pub(super) fn get_estimator(&self) -> watch::Ref<'_, TimeEstimator> {
        self.0.borrow()
    }

    pub fn get_unix_millis(&self) -> u64 {
        self.get_estimator().get_unix_millis()
    }

    /// Returns the consortium time at which this clock was created.
    pub fn get_origin_millis(&self) -> u64 {
        self.get_estimator().get_origin().1
    }

    pub fn take_reading(&self, wall_millis: u64) -> ClockReading {
        self.get_estimator().take_reading(wall_millis)
    }

    pub fn is_synchronized(&self) -> bool {
        self.get_estimator().is_synchronized()
    }

    /// Returns the instant at which consortium time reaches `unix_millis`. Unlike the present
    /// instant plus the remaining milliseconds, it does not depend on when it is called.
    pub(super) fn convert_to_instant(&self, unix_millis: u64) -> Instant {
        let (origin, origin_millis) = self.get_estimator().get_origin();
        origin + Duration::from_millis(unix_millis.saturating_sub(origin_millis))
    }

    pub async fn wait_until_synchronized(&self) {
        // The sender lives as long as `self`.
        let _ = self.0.subscribe().wait_for(TimeEstimator::is_synchronized).await;
    }

    /// Waits until two groups have answered requests from `earliest_time` or later.
    pub(super) async fn wait_for_reports(&self, earliest_time: Instant) {
        let has_reports = |estimator: &TimeEstimator| {
            let reports = GroupSet::FOUR.into_iter().filter_map(|it| estimator.find_report(it));
            find_second_highest(reports.map(|(_, sent_at)| sent_at)) >= Some(earliest_time)
        };
        let _ = self.0.subscribe().wait_for(has_reports).await;
    }

    /// Returns the latest time that two groups have certainly reached.
    pub(super) fn find_reached_millis(&self) -> Option<u64> {
        let estimator = self.get_estimator();
        let reports = GroupSet::FOUR.into_iter().filter_map(|group| estimator.find_report(group));
        find_second_highest(reports.map(|(bounds, _)| bounds.get_millis_range()[0]))
    }

    /// Returns the latest time that one of the groups with a report from `earliest_time` or later has certainly reached.
    pub(super) fn find_highest_reported_millis(&self, earliest_time: Instant) -> Option<u64> {
        let estimator = self.get_estimator();
        let reports = GroupSet::FOUR.into_iter().filter_map(|group| estimator.find_report(group));
        let reports = reports.filter(|&(_, sent_at)| sent_at >= earliest_time);
        reports.map(|(bounds, _)| bounds.get_millis_range()[0]).max()
    }

    /// Waits until `is_done` holds for the current time, or the time reaches `unix_millis`.
    pub async fn sleep_until_or(&self, unix_millis: u64, is_done: impl Fn(u64) -> bool) {
        let mut changes = self.0.subscribe();
        loop {
            let now_millis = self.get_unix_millis();
            if now_millis >= unix_millis || is_done(now_millis) {
                return;
            }
            let remaining = Duration::from_millis(unix_millis - now_millis);
            let _ = timeout(remaining, changes.changed()).await;
        }
    }

    pub async fn sleep_until(&self, unix_millis: u64) {
        self.sleep_until_or(unix_millis, |_| false).await;
    }
}

/// Saturates at the year 9999.
pub(super) fn convert_to_timestamp(unix_millis: u64) -> Timestamp {
    let millis = i64::try_from(unix_millis).unwrap_or(i64::MAX);
    Timestamp::from_millisecond(millis).unwrap_or(Timestamp::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MILLIS: u64 = 1_800_000_000_000;

    #[tokio::test(start_paused = true)]
    async fn instant_of_a_time_does_not_depend_on_the_fraction_of_the_present_millisecond() {
        let (clock, origin) = (SharedClock::new(NOW_MILLIS), Instant::now());
        for _ in 0..5 {
            let instant = clock.convert_to_instant(NOW_MILLIS + 500);
            assert_eq!(instant - origin, Duration::from_millis(500));
            tokio::time::advance(Duration::from_micros(300)).await;
        }
    }
}
