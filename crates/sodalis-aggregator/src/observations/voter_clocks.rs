//! The wall clocks of this group's voters, from which a node derives the group's time.
//!
//! The monotonic clock continues the voters' clocks, and stops while the machine is suspended. So a
//! node whose wall clock gains on it reads the voters' clocks again at once.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_consensus::ReplicaStatus;
use sodalis_net::{ClockSample, LocalTime};
use sodalis_protocol::Name;
use tokio::sync::watch;

/// A probed node's wall clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ClockReading {
    pub unix_millis: u64,
    /// How far `unix_millis` is behind two other groups, if that is far.
    pub lag_millis: u64,
    /// How long the node held the probe before it read `unix_millis`.
    pub hold_duration: Duration,
}

/// A stopped voter's clock is extrapolated, so that it still outvotes another voter's wrong clock.
struct VoterClock {
    sample: ClockSample,
    lag_millis: u64,
    is_down: bool,
}

#[derive(Default)]
pub struct VoterClocks {
    clocks: Mutex<BTreeMap<Name, VoterClock>>,
    /// Asks for a new sample of each voter's clock whose last one may precede a suspension.
    pub requests: watch::Sender<()>,
    /// Signals each new sample of a clock, and each failed probe.
    pub changes: watch::Sender<()>,
}

impl VoterClocks {
    /// Returns the latest time that the clocks of a majority of the voters have passed.
    pub fn compute_majority_millis(&self, status: &ReplicaStatus) -> Option<u64> {
        self.compute_majority_value(status, |clock| clock.sample.bounds.get_passed_millis())
    }

    /// Like [`Self::compute_majority_millis`], with each clock's lag behind the other groups added.
    pub fn compute_corrected_millis(&self, status: &ReplicaStatus) -> Option<u64> {
        self.compute_majority_value(status, |clock| {
            clock.sample.bounds.get_passed_millis().saturating_add(clock.lag_millis)
        })
    }

    /// Returns the least and the greatest value that [`Self::compute_majority_millis`] would have
    /// without delay and drift.
    pub fn compute_majority_range(&self, status: &ReplicaStatus) -> Option<[u64; 2]> {
        let [min, max] = [0, 1].map(|index| {
            self.compute_majority_value(status, |it| it.sample.bounds.get_millis_range()[index])
        });
        Some([min?, max?])
    }

    /// Returns whether [`Self::compute_majority_millis`] may lack a suspension of this machine, and
    /// requests new samples if so. A voter that is down cannot tell a suspension from a step of
    /// `wall_millis`, so its sample stands.
    pub fn refresh_stale_time(&self, status: &ReplicaStatus, wall_millis: u64) -> bool {
        let max_millis =
            self.compute_majority_value(status, |VoterClock { sample, is_down, .. }| {
                let suspended_millis =
                    if *is_down { 0 } else { sample.get_suspended_millis(wall_millis) };
                sample.bounds.get_passed_millis().saturating_add(suspended_millis)
            });
        let is_stale = max_millis > self.compute_majority_millis(status);
        if is_stale {
            self.requests.send_replace(());
        }
        is_stale
    }

    pub fn find_sample(&self, name: &Name) -> Option<ClockSample> {
        Some(self.clocks.lock().get(name)?.sample)
    }

    /// Forgets which nodes are down, and the clocks of the nodes that are no longer probed.
    pub fn reset_targets(&self, is_target: impl Fn(&Name) -> bool) {
        self.clocks.lock().retain(|name, clock| {
            clock.is_down = false;
            is_target(name)
        });
    }

    /// `sent_at` precedes the probe. The response may have waited in a socket during a pause.
    pub fn record_reading(
        &self,
        name: &Name,
        reading: ClockReading,
        sent_at: LocalTime,
        wall_millis: u64,
    ) {
        let ClockReading { unix_millis, lag_millis, hold_duration } = reading;
        let mut clocks = self.clocks.lock();
        let (previous, is_down) = clocks.get(name).map(|it| (it.sample, it.is_down)).unzip();
        let earliest_time = sent_at.add_duration(hold_duration.min(sent_at.instant.elapsed()));
        let sample =
            ClockSample::from_response(previous, [unix_millis; 2], earliest_time, wall_millis);
        clocks.insert(
            name.clone(),
            VoterClock { sample, lag_millis, is_down: is_down == Some(true) },
        );
        self.changes.send_replace(());
    }

    pub fn record_liveness(&self, name: &Name, is_live: bool) {
        if let Some(clock) = self.clocks.lock().get_mut(name) {
            clock.is_down = !is_live;
        }
        self.changes.send_replace(());
    }

    fn compute_majority_value(
        &self,
        status: &ReplicaStatus,
        get_value: impl Fn(&VoterClock) -> u64,
    ) -> Option<u64> {
        let clocks = self.clocks.lock();
        status.find_majority_value(|name| clocks.get(name).map(&get_value))
    }
}

#[cfg(test)]
mod tests {
    use sodalis_net::ClockBounds;
    use sodalis_net::timeouts::IDLE_PROBE_INTERVAL;
    use tokio::time::advance;

    use super::*;

    const START_MILLIS: u64 = 1_800_000_000_000;

    /// Records a response that was read from `clock_millis` after a hold, and is `delay` old.
    async fn probe_voter(clocks: &VoterClocks, clock_millis: u64, delay: Duration) -> ClockBounds {
        let (name, sent_at) = ("a1".parse().unwrap(), LocalTime::new(START_MILLIS));
        advance(IDLE_PROBE_INTERVAL + delay).await;
        let reading = ClockReading {
            unix_millis: clock_millis,
            lag_millis: 0,
            hold_duration: IDLE_PROBE_INTERVAL,
        };
        clocks.record_reading(&name, reading, sent_at, START_MILLIS);
        clocks.find_sample(&name).unwrap().bounds
    }

    #[tokio::test(start_paused = true)]
    async fn response_that_waited_during_a_pause_does_not_delay_the_voters_clock() {
        for pause_millis in [30, 400, 5000] {
            let clocks = VoterClocks::default();
            probe_voter(&clocks, START_MILLIS, Duration::ZERO).await;
            let pause = Duration::from_millis(pause_millis);
            let clock = probe_voter(&clocks, START_MILLIS + 2000, pause).await;
            let error_millis =
                clock.get_passed_millis().abs_diff(START_MILLIS + 2000 + pause_millis);
            assert!(error_millis <= 1, "pause_millis={pause_millis}: error of {error_millis} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn range_covers_a_delayed_first_response_and_follows_a_step() {
        let clocks = VoterClocks::default();
        let clock = probe_voter(&clocks, START_MILLIS, Duration::from_millis(400)).await;
        assert_eq!(clock.get_millis_range(), [START_MILLIS, START_MILLIS + 401]);
        let clock = probe_voter(&clocks, START_MILLIS - 9000, Duration::ZERO).await;
        assert_eq!(clock.get_millis_range(), [START_MILLIS - 9000, START_MILLIS - 8999]);
    }
}
