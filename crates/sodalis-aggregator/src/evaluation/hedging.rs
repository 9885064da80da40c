//! Decides when a call to a counterpart counts as stalled. No I/O.
//!
//! A repeated call helps against a bad link, and adds to an overload. The two differ in which call
//! wins: under overload the first one does, because a relayed one has further to go.

use std::time::Duration;

use parking_lot::Mutex;

const MIN_DELAY: Duration = Duration::from_millis(300);
const MAX_DELAY: Duration = Duration::from_secs(4);
/// Applied for each call that needed no hedge, so the delay settles where few calls get one.
const DECAY_FACTOR: f64 = 0.98;
/// Unanswered bytes add their time at this rate, so a large evaluation is not mistaken for a stall.
const MIN_BYTES_PER_SECOND: f64 = 4e6;

/// Shared by all calls of one node to one group.
pub struct HedgePolicy(Mutex<State>);

struct State {
    base_delay: Duration,
    unanswered_bytes: usize,
}

/// Counts a call's bytes as unanswered until it is dropped.
pub struct PendingCall<'a> {
    policy: &'a HedgePolicy,
    size: usize,
    /// The base delay at the call's start.
    base_delay: Duration,
}

/// Which of a call's attempts was answered.
pub enum Winner {
    FirstAttempt { hedge_count: usize },
    Hedge,
}

impl Default for HedgePolicy {
    fn default() -> Self {
        Self(Mutex::new(State { base_delay: MIN_DELAY, unanswered_bytes: 0 }))
    }
}

impl HedgePolicy {
    pub fn start_call(&self, size: usize) -> PendingCall<'_> {
        let mut state = self.0.lock();
        state.unanswered_bytes += size;
        PendingCall { policy: self, size, base_delay: state.base_delay }
    }

    pub fn compute_delay(&self) -> Duration {
        let State { base_delay, unanswered_bytes } = *self.0.lock();
        base_delay + Duration::from_secs_f64(unanswered_bytes as f64 / MIN_BYTES_PER_SECOND)
    }
}

impl PendingCall<'_> {
    /// Concurrent calls that one stall delayed double the delay only once.
    pub fn finish_call(self, winner: Winner) {
        let delay = &mut self.policy.0.lock().base_delay;
        let new_delay = match winner {
            Winner::FirstAttempt { hedge_count: 0 } => delay.mul_f64(DECAY_FACTOR),
            // One retransmission on a lossy link takes this long.
            Winner::FirstAttempt { hedge_count: 1 } => *delay,
            Winner::FirstAttempt { .. } => (self.base_delay * 2).max(*delay),
            Winner::Hedge => *delay / 2,
        };
        *delay = new_delay.clamp(MIN_DELAY, MAX_DELAY);
    }
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.policy.0.lock().unanswered_bytes -= self.size;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_rises_once_for_each_stall_in_which_hedges_were_useless() {
        let policy = HedgePolicy::default();
        for expected_millis in [600, 1200, 2400, 4000] {
            for call in [(); 10].map(|()| policy.start_call(1000)) {
                call.finish_call(Winner::FirstAttempt { hedge_count: 2 });
            }
            assert_eq!(policy.compute_delay().as_millis(), expected_millis);
        }
        policy.start_call(0).finish_call(Winner::Hedge);
        assert_eq!(policy.compute_delay().as_millis(), 2000);
        (0..100).for_each(|_| {
            policy.start_call(0).finish_call(Winner::FirstAttempt { hedge_count: 0 })
        });
        assert_eq!(policy.compute_delay(), MIN_DELAY);
    }
}
