//! When a node measures its speed.
//!
//! All nodes of a group measure at the same times: before each close, and while an epoch is late.
//! Load that they share then lengthens all their results. A demoted node also measures in between.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use sodalis_net::timeouts::TOLERATED_STALL;
use sodalis_protocol::config::{ClockKind, Timing};
use sodalis_protocol::epoch::{GroupState, Measurement, Round, RoundKind};
use tokio::time::{Instant, sleep, sleep_until};

use super::speed::Meter;
use crate::context::NodeContext;

const MIN_MEASUREMENT_INTERVAL_MILLIS: u64 = 3_000;
const DEMOTED_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(1_500);
/// An epoch is late after this, and after 1.25 times the median of the recent epochs' durations.
const MIN_LATE_OFFSET: Duration = Duration::from_millis(900);
/// After a faster epoch, no node is short of CPU time, so the next round does not load the cores.
const SLOW_EPOCH_DURATION: Duration = Duration::from_millis(1_200);
/// A starting node assumes an earlier epoch of 1 s and this many load allowances: 2.8 s for 400 members.
const INITIAL_ALLOWANCE_FACTOR: u32 = 3;
/// Where such epochs are usual, only one round in this many loads the cores.
const CPU_LOAD_INTERVAL_ROUNDS: u64 = 6;
const RECENT_EPOCH_COUNT: usize = 3;
/// A loaded transfer's timeout is 2.5 times its limit, which leaves room for this and its round trips.
const MAX_CONTENTION_GROWTH: f64 = 1.4;

pub async fn measure_periodically(context: Arc<NodeContext>) {
    let timing = context.get_consortium().get_latest().timing;
    if timing.clock == ClockKind::Logical {
        return;
    }
    let meter = Meter::new(&context);
    tokio::join!(
        biased;
        meter.record_stalls(),
        measure_each_epoch(&context, &meter, timing),
        measure_while_demoted(&context, &meter),
    );
}

async fn measure_each_epoch(context: &NodeContext, meter: &Meter<'_>, timing: Timing) {
    // Longer than the quarter of an epoch by which new weights must precede a close.
    let lead_millis = timing.get_epoch_millis() / 3;
    let lead = Duration::from_millis(lead_millis);
    let epochs_per_round = MIN_MEASUREMENT_INTERVAL_MILLIS.div_ceil(timing.get_epoch_millis());
    let mut epoch_durations = VecDeque::from([
        Duration::from_secs(1) + INITIAL_ALLOWANCE_FACTOR * context.compute_load_allowance()
    ]);
    loop {
        let Ok(now_millis) = context.get_group_millis() else {
            sleep(lead).await;
            continue;
        };
        let epoch = timing.get_epoch_at(now_millis.saturating_add(lead_millis / 2));
        let close_millis = timing.get_close_millis(epoch);
        let close_time = Instant::now() + Duration::from_millis(close_millis - now_millis);
        if epoch.0.is_multiple_of(epochs_per_round) {
            sleep_until(close_time - lead).await;
            let kind = choose_round_kind(context);
            let round = Round { kind, unix_millis: now_millis.max(close_millis - lead_millis) };
            run_round(context, meter, round).await;
        }
        sleep_until(close_time).await;
        let late_rounds = async {
            let mut offset = compute_late_offset(&epoch_durations);
            sleep_until(close_time + offset).await;
            context.speed.is_epoch_late.store(true, Ordering::Relaxed);
            loop {
                let unix_millis = close_millis + offset.as_millis() as u64;
                // If most voters lack CPU time, the results would be noise, and a demotion more work.
                if context.get_group_overload_allowance().is_zero() {
                    run_round(context, meter, Round { kind: RoundKind::DuringEpoch, unix_millis })
                        .await;
                }
                offset *= 3;
                sleep_until(close_time + offset).await;
            }
        };
        tokio::select! {
            biased;
            () = context.wait_for_state(|state| (state.get_head().next_epoch > epoch).then_some(())) => {}
            () = sleep_until(close_time + 2 * lead) => {}
            never = late_rounds => never,
        }
        context.speed.is_epoch_late.store(false, Ordering::Relaxed);
        let usual_duration = Some(compute_late_offset(&epoch_durations))
            .filter(|_| !(epoch.0 + 1).is_multiple_of(CPU_LOAD_INTERVAL_ROUNDS * epochs_per_round));
        let was_epoch_slow =
            close_time.elapsed() > SLOW_EPOCH_DURATION.max(usual_duration.unwrap_or_default());
        context.speed.was_epoch_slow.store(was_epoch_slow, Ordering::Relaxed);
        epoch_durations.push_front(close_time.elapsed());
        epoch_durations.truncate(RECENT_EPOCH_COUNT);
    }
}

/// Takes the lower median, so that one slow epoch does not postpone the rounds of the next.
fn compute_late_offset(epoch_durations: &VecDeque<Duration>) -> Duration {
    let mut sorted = Vec::from(epoch_durations.clone());
    sorted.sort_unstable();
    MIN_LATE_OFFSET.max(sorted[(sorted.len() - 1) / 2] * 5 / 4)
}

fn choose_round_kind(context: &NodeContext) -> RoundKind {
    let has_demotion = context.get_own_roster().nodes.iter().any(|it| it.slow_resource.is_some());
    if context.compute_time_until_close().is_zero() {
        RoundKind::DuringEpoch
    } else if has_demotion || context.speed.was_epoch_slow.load(Ordering::Relaxed) {
        RoundKind::WithCpuLoad
    } else {
        RoundKind::Routine
    }
}

async fn measure_while_demoted(context: &NodeContext, meter: &Meter<'_>) {
    loop {
        let find_demotion = |state: &GroupState| {
            state.get_roster(context.group).find_node(&context.name)?.slow_resource
        };
        context.wait_for_state(find_demotion).await;
        sleep(DEMOTED_MEASUREMENT_INTERVAL).await;
        if context.find_slow_resource().is_some()
            && let Ok(unix_millis) = context.get_group_millis()
        {
            run_round(context, meter, Round { kind: RoundKind::Recovery, unix_millis }).await;
        }
    }
}

async fn run_round(context: &NodeContext, meter: &Meter<'_>, round: Round) {
    let (start_time, generation) = (Instant::now(), context.get_own_roster().generation);
    let timeout_factor = meter.get_timeout_factor();
    let mut measurement = meter.measure_resources(round.kind).await;
    // A lossy link can pass by chance, but then one of the probes has stalled.
    let has_passed = |first: Measurement| Measurement(first.0.map(|it| it * 2 / 3)).is_acceptable();
    // The timeouts may have been too short for the contention that this round has found.
    let is_cut_short = |first: Measurement| {
        first.compute_contention_factor() > timeout_factor * MAX_CONTENTION_GROWTH
    };
    if round.kind == RoundKind::DuringEpoch
        && measurement.is_none_or(|first| has_passed(first) || is_cut_short(first))
        && start_time.elapsed() > TOLERATED_STALL
    {
        // A new roster sends shards again, which would slow the probes of the healthy nodes.
        let is_undisturbed = || context.get_own_roster().generation == generation;
        // Another node's demotion may be waiting for this result.
        if let Some(first) = measurement.filter(|it| it.is_acceptable() || is_undisturbed()) {
            context.speed.add_measurement(round, first);
        }
        measurement = meter.measure_resources(round.kind).await.filter(|_| is_undisturbed());
    }
    if let Some(measurement) = measurement {
        context.speed.add_measurement(round, measurement);
    }
}
