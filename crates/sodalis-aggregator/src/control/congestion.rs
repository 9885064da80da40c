//! When the uploads of an unsealed epoch fill the group's links, and so delay an earlier epoch's evaluation.

use std::time::Duration;

use sodalis_protocol::epoch::ArrivalsByEpoch;

/// A copy backlog of this length shows that the nodes' links limit the uploads, and not the members'.
const MIN_BACKLOG_DURATION: Duration = Duration::from_secs(1);
/// Two default epochs. A backlog forms only late in an epoch's uploads, so the previous one's counts.
const BACKLOG_LIFETIME: Duration = Duration::from_secs(20);

/// The state of one leader. All times are durations since its election.
#[derive(Default)]
pub struct CongestionDetector {
    observation_time: Duration,
    backlog_start_time: Option<Duration>,
    /// The last time at which a backlog had lasted `MIN_BACKLOG_DURATION`.
    long_backlog_time: Option<Duration>,
}

impl CongestionDetector {
    /// Returns for how long the links have been congested since the previous call.
    pub fn measure_congestion(
        &mut self,
        has_copy_backlog: bool,
        arrivals: &ArrivalsByEpoch,
        now: Duration,
    ) -> Duration {
        self.backlog_start_time = has_copy_backlog.then(|| self.backlog_start_time.unwrap_or(now));
        if self.backlog_start_time.is_some_and(|time| now - time >= MIN_BACKLOG_DURATION) {
            self.long_backlog_time = Some(now);
        }
        let interval = now - std::mem::replace(&mut self.observation_time, now);
        let is_congested = self.long_backlog_time.is_some_and(|time| now - time < BACKLOG_LIFETIME)
            && (has_copy_backlog || arrivals.values().any(|it| it.is_majority_delayed()));
        if is_congested { interval } else { Duration::ZERO }
    }
}
