//! Measures how long this node's threads wait for a core, and derives the overload allowance from that.
//!
//! A timeout that an overload makes expire starts an election, a retry, a tunnel or another triple, which
//! adds to the overload. So the allowance lengthens those timeouts, and the intervals of the polls.
//! See `journal/bugs/overload-outlasts-its-cause.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use sodalis_net::timeouts::{MAX_OVERLOAD_ALLOWANCE, compute_load_allowance};
use sodalis_protocol::{Consortium, GroupSet};
use tokio::time::Instant;

use crate::context::NodeContext;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Replaces it between epochs, until a sample exceeds `TOLERATED_DELAY`.
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_millis(600);
/// The median of this many samples counts, so that single pauses of the process do not.
const SAMPLE_COUNT: usize = 5;
/// The ordinary timeouts cover this scheduling delay.
const TOLERATED_DELAY: Duration = Duration::from_millis(40);
/// The number of scheduling delays in the two round trips between a leader's acknowledged heartbeats.
const DELAY_FACTOR: u32 = 8;
/// The allowance is a multiple of this, because each change ends the other nodes' probes early.
const ALLOWANCE_STEP_MILLIS: u64 = 200;
/// Longer than a default epoch, so that the allowance already applies to the next epoch's uploads.
const ALLOWANCE_LIFETIME: Duration = Duration::from_secs(12);

#[derive(Default)]
struct AllowanceEstimator {
    /// The newest first.
    delays: [Duration; SAMPLE_COUNT],
    /// The allowance that each sample within `ALLOWANCE_LIFETIME` has called for.
    allowances: VecDeque<(Instant, Duration)>,
}

impl AllowanceEstimator {
    /// Returns the current allowance.
    fn add_delay(&mut self, delay: Duration) -> Duration {
        self.delays.rotate_right(1);
        self.delays[0] = delay;
        let mut delays = self.delays;
        delays.sort_unstable();
        let excess = delays[SAMPLE_COUNT / 2].saturating_sub(TOLERATED_DELAY);
        let millis =
            ((DELAY_FACTOR * excess).as_millis() as u64).next_multiple_of(ALLOWANCE_STEP_MILLIS);
        self.allowances.retain(|(time, _)| time.elapsed() < ALLOWANCE_LIFETIME);
        self.allowances.push_back((Instant::now(), Duration::from_millis(millis)));
        let allowances = self.allowances.iter().map(|(_, allowance)| *allowance);
        allowances.max().unwrap_or_default().min(MAX_OVERLOAD_ALLOWANCE)
    }
}

/// Returns what the number of members adds to the election timeout, because heartbeats wait behind the
/// uploads in the nodes' links.
pub fn compute_election_allowance(consortium: &Consortium) -> Duration {
    compute_load_allowance(consortium.get_latest().members.len()) / 2
}

pub async fn measure_overload(context: Arc<NodeContext>) {
    let mut estimator = AllowanceEstimator::default();
    // Raft's configuration has this one. Its clock adds the allowance for the members that join later.
    let initial_allowance = compute_election_allowance(&context.get_consortium());
    let mut clock_allowance = Duration::ZERO;
    loop {
        let is_idle = context.compute_time_until_close() > IDLE_SAMPLE_INTERVAL
            && estimator.delays.iter().all(|delay| *delay <= TOLERATED_DELAY);
        let interval = if is_idle { IDLE_SAMPLE_INTERVAL } else { SAMPLE_INTERVAL };
        let due_time = context.ticks.wait_for_tick(interval).await;
        context.client.wait_for_member_thread().await;
        let own_allowance = estimator.add_delay(due_time.elapsed());
        apply_allowance(&context, own_allowance);
        let allowance = context.get_overload_allowance()
            + compute_election_allowance(&context.get_consortium())
                .saturating_sub(initial_allowance);
        if std::mem::replace(&mut clock_allowance, allowance) != allowance {
            context.replica.get_clock().set_overload_allowance(allowance);
        }
    }
}

fn apply_allowance(context: &NodeContext, own_allowance: Duration) {
    let previous_allowance = context.get_overload_allowance();
    (context.speed.own_overload_allowance)
        .send_if_modified(|known| std::mem::replace(known, own_allowance) != own_allowance);
    let group_allowance = context.probes.compute_majority_allowance(&context.replica.get_status());
    *context.speed.group_overload_allowance.lock() = group_allowance.unwrap_or_default();
    let allowance = context.get_overload_allowance();
    if allowance == previous_allowance {
        return;
    }
    GroupSet::FOUR.into_iter().for_each(|it| context.client.set_overload_allowance(it, allowance));
    if previous_allowance.is_zero() {
        tracing::warn!("this node or its group lacks CPU time; lengthening the timeouts");
    } else if allowance.is_zero() {
        tracing::info!("the lack of CPU time has ended");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the allowance after each of `delays_millis`, which are 1 s apart.
    async fn list_allowances_millis(delays_millis: &[u64]) -> Vec<u128> {
        let (mut estimator, mut allowances) = (AllowanceEstimator::default(), Vec::new());
        for &millis in delays_millis {
            allowances.push(estimator.add_delay(Duration::from_millis(millis)).as_millis());
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        allowances
    }

    #[tokio::test(start_paused = true)]
    async fn single_pauses_and_short_delays_give_no_allowance() {
        assert_eq!(list_allowances_millis(&[16_000, 0, 3_000, 40, 40, 40, 40]).await, [0; 7]);
    }

    #[tokio::test(start_paused = true)]
    async fn allowance_follows_repeated_delays_up_to_its_limit_and_expires() {
        assert_eq!(
            list_allowances_millis(&[100, 100, 100, 900, 900, 900]).await,
            [0, 0, 600, 600, 600, 1_600]
        );
        let allowances = list_allowances_millis(&[[100; 3].as_slice(), &[0; 14]].concat()).await;
        assert_eq!(allowances[15..], [600, 0]);
    }
}
