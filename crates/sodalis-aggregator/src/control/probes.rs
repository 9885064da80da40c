//! Periodic probes within a group, which yield liveness and the group's clock.
//!
//! The leader probes every node, and often while an epoch is in progress. The others probe only the
//! voters, for their clocks. A probe is a long poll, so a node that crashes fails it at once.
//!
//! The monotonic clock continues the voters' clocks, and stops while the machine is suspended. So a
//! node whose wall clock gains on it reads the voters' clocks again at once.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{join, join_all, select_ok};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_consensus::{GroupNode, ReplicaStatus};
use sodalis_net::timeouts::{
    IDLE_PROBE_INTERVAL, LATE_PROBE_TIMEOUT, LEARNER_PROBE_INTERVAL, MIN_HEDGE_DELAY,
    PREDECESSOR_PROBE_TIMEOUT, PROBE_INTERVAL, PROBE_TIMEOUT,
};
use sodalis_net::{CallError, Caller, ClockSample, LocalTime, Peer};
use sodalis_protocol::epoch::{Measurement, NodeObservation, NodeProgress, Round, SpeedHistory};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Epoch, Name};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::clock_limit::ClockLimit;
use super::progress::EvaluationProgress;
use super::readiness::DiskProbe;
use super::stall_reports::StallReports;
use crate::context::{NodeContext, create_peer};

/// With 20% loss each way, a probe and this many more are all late once in 200 times.
const HEDGED_PROBE_COUNT: u32 = 3;
/// After a failed probe, more probes would only keep a nearly dead node in the roster.
const UNHEDGED_DURATION: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub struct Probe {
    /// How long the node delays its response, unless it stops being caught up or measures its speed.
    delay: Duration,
    leader_view: Option<LeaderView>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LeaderView {
    roster_generation: u64,
    was_epoch_slow: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ProbeResponse {
    /// Another node may have taken over the address of the probed one.
    name: Name,
    unix_millis: u64,
    /// How far `unix_millis` is behind both other groups, if that is far.
    clock_lag_millis: u64,
    /// How long the node held the probe before it read `unix_millis`.
    hold_duration: Duration,
    is_caught_up: bool,
    is_ready: bool,
    configuration_version: u32,
    progress: NodeProgress,
    /// The first epoch that the node's ledger lacks.
    next_stored_epoch: Epoch,
    speed: SpeedHistory,
}

impl ProbeResponse {
    /// `sent_at` precedes the probe. The response may have waited in a socket during a pause.
    fn create_sample(
        &self,
        previous: Option<ClockSample>,
        sent_at: LocalTime,
        wall_millis: u64,
    ) -> ClockSample {
        let earliest_time = sent_at.add_duration(self.hold_duration.min(sent_at.instant.elapsed()));
        ClockSample::from_response(previous, [self.unix_millis; 2], earliest_time, wall_millis)
    }
}

impl Rpc for Probe {
    const METHOD: &'static str = "group.probe.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::ControlPoll;
    type Response = ProbeResponse;
}

#[derive(Default)]
struct Observation {
    /// Unknown until the first probe since the membership or the leadership changed.
    is_live: Option<bool>,
    /// Outlives a failure: a stopped voter's clock is extrapolated, so that it still outvotes
    /// another voter's wrong clock.
    last_response: Option<(ProbeResponse, ClockSample)>,
}

/// The latest probe result of each node.
#[derive(Default)]
pub struct Probes {
    observations: Mutex<BTreeMap<Name, Observation>>,
    /// Signals a change of any node's liveness, readiness or speed.
    pub observation_changes: watch::Sender<()>,
    /// Asks for a new sample of each voter's clock whose last one may precede a suspension.
    clock_requests: watch::Sender<()>,
    /// Signals each new sample of a clock, and each failed probe.
    clock_changes: watch::Sender<()>,
    /// Whether the epoch in progress has taken longer than usual, until a probe times out early.
    pub is_epoch_late: AtomicBool,
    /// Of the last epoch. The leader's value replaces it, so that all nodes run the same round.
    pub was_epoch_slow: AtomicBool,
    /// The generation of a roster that this node has had at least `PROBE_INTERVAL` to apply.
    pub min_roster_generation: AtomicU64,
    pub own_speed: watch::Sender<SpeedHistory>,
    pub clock_limit: ClockLimit,
    pub stall_reports: StallReports,
    pub disk: DiskProbe,
    pub progress: EvaluationProgress,
    /// When this node's ledger last grew, or the node started.
    pub ledger_progress_time: Mutex<Option<Instant>>,
    /// When this node last told another group that its own is new or restored.
    pub empty_state_time: Mutex<Option<Instant>>,
    /// When this node first found that its group is restored.
    pub restore_time: OnceLock<Instant>,
}

impl Probes {
    /// Returns whether `name` answered its last probe and has caught up; `None` before the first.
    pub fn find_liveness(&self, name: &Name) -> Option<bool> {
        self.observations.lock().get(name)?.is_live
    }

    pub fn add_measurement(&self, round: Round, measurement: Measurement) {
        tracing::debug!(?round.kind, ?measurement, "measured link delay, link rate, CPU and disk");
        self.own_speed.send_modify(|speed| speed.add_measurement(round, measurement));
    }

    /// A node that is not ready counts as down, unless a common cause has left no ready one.
    pub fn list_observations(&self, status: &ReplicaStatus) -> Vec<NodeObservation> {
        let observations = self.observations.lock();
        let has_ready_node = observations.values().any(|observation| {
            observation.is_live != Some(false)
                && observation.last_response.as_ref().is_some_and(|(last, _)| last.is_ready)
        });
        let observe_node = |GroupNode { name, address, is_voter }| {
            let observation = observations.get(&name);
            let response = observation.and_then(|observation| observation.last_response.as_ref());
            let is_excluded = has_ready_node && response.is_some_and(|(last, _)| !last.is_ready);
            let is_live = observation.and_then(|it| Some(it.is_live? && !is_excluded));
            let speed = response.map(|(response, _)| response.speed.clone()).unwrap_or_default();
            NodeObservation { name, address, is_voter, is_live, speed, stall: None }
        };
        status.members.iter().cloned().map(observe_node).collect()
    }

    pub fn list_progress_reports(&self) -> BTreeMap<Name, NodeProgress> {
        let find_report = |(name, observation): (&Name, &Observation)| {
            Some((name.clone(), observation.last_response.as_ref()?.0.progress))
        };
        self.observations.lock().iter().filter_map(find_report).collect()
    }

    /// Returns whether so many voters failed their last probe that the rest are no majority.
    pub fn is_majority_down(&self, status: &ReplicaStatus) -> bool {
        let voters = status.members.iter().filter(|node| node.is_voter);
        let down_voters =
            voters.clone().filter(|voter| self.find_liveness(&voter.name) == Some(false));
        2 * down_voters.count() >= voters.count()
    }

    /// Returns the latest time that the clocks of a majority of the voters have passed.
    pub fn compute_majority_millis(&self, status: &ReplicaStatus) -> Option<u64> {
        self.compute_majority_value(status, |_, clock| clock.bounds.get_passed_millis())
    }

    /// Like [`Self::compute_majority_millis`], with each clock's lag behind the other groups added.
    pub fn compute_corrected_millis(&self, status: &ReplicaStatus) -> Option<u64> {
        self.compute_majority_value(status, |response, clock| {
            clock.bounds.get_passed_millis().saturating_add(response.clock_lag_millis)
        })
    }

    /// Returns the least and the greatest value that [`Self::compute_majority_millis`] would have
    /// without delay and drift.
    pub fn compute_majority_range(&self, status: &ReplicaStatus) -> Option<[u64; 2]> {
        let [min, max] = [0, 1].map(|index| {
            self.compute_majority_value(status, |_, clock| clock.bounds.get_millis_range()[index])
        });
        Some([min?, max?])
    }

    /// Returns whether [`Self::compute_majority_millis`] may lack a suspension of this machine. A voter
    /// that is down cannot tell that from a step of `wall_millis`, so its sample stands.
    fn is_time_stale(&self, status: &ReplicaStatus, wall_millis: u64) -> bool {
        let max_millis = self.compute_majority_observation(status, |observation| {
            let (_, clock) = observation.last_response.as_ref()?;
            let is_up = observation.is_live != Some(false);
            let suspended_millis = if is_up { clock.get_suspended_millis(wall_millis) } else { 0 };
            Some(clock.bounds.get_passed_millis().saturating_add(suspended_millis))
        });
        max_millis > self.compute_majority_millis(status)
    }

    /// Requests new samples of the voters' clocks if the time is stale, and returns whether it is.
    pub fn refresh_stale_time(&self, status: &ReplicaStatus, wall_millis: u64) -> bool {
        let is_stale = self.is_time_stale(status, wall_millis);
        if is_stale {
            self.clock_requests.send_replace(());
        }
        is_stale
    }

    /// Returns the epoch before which a majority of the voters has stored every entry.
    pub fn compute_majority_stored_epoch(&self, status: &ReplicaStatus) -> Option<Epoch> {
        self.compute_majority_value(status, |response, _| response.next_stored_epoch)
    }

    /// Returns the newest configuration version that a majority of the voters has.
    pub fn compute_majority_version(&self, status: &ReplicaStatus) -> Option<u32> {
        self.compute_majority_value(status, |response, _| response.configuration_version)
    }

    /// A slow node's report must cross its own link. So a leader gives up on one node sooner while an
    /// epoch is late, but not on several, which would turn an overload into an outage.
    async fn wait_for_early_timeout(&self, delay: Duration) {
        sleep(delay + LATE_PROBE_TIMEOUT).await;
        if !self.is_epoch_late.swap(false, Ordering::Relaxed) {
            std::future::pending().await
        }
    }

    /// `sent_at` precedes the probe that `response` answers.
    fn record_response(
        &self,
        name: &Name,
        response: Option<ProbeResponse>,
        sent_at: LocalTime,
        wall_millis: u64,
    ) {
        let mut observations = self.observations.lock();
        let observation = observations.entry(name.clone()).or_default();
        let is_live = response.as_ref().is_some_and(|response| response.is_caught_up);
        let last = observation.last_response.as_ref().map(|(last, _)| (last.is_ready, &last.speed));
        if observation.is_live.replace(is_live) != Some(is_live)
            || response.as_ref().is_some_and(|it| Some((it.is_ready, &it.speed)) != last)
        {
            self.observation_changes.send_replace(());
        }
        if let Some(response) = response {
            let previous = observation.last_response.as_ref().map(|(_, clock)| *clock);
            let clock = response.create_sample(previous, sent_at, wall_millis);
            observation.last_response = Some((response, clock));
        }
        self.clock_changes.send_replace(());
    }

    /// Like [`Self::record_response`] for the clock alone. A periodic probe may have overtaken `response`.
    fn record_clock(
        &self,
        name: &Name,
        response: &ProbeResponse,
        sent_at: LocalTime,
        wall_millis: u64,
    ) {
        let mut observations = self.observations.lock();
        if let Some((last, clock)) =
            observations.get_mut(name).and_then(|it| it.last_response.as_mut())
        {
            *clock = response.create_sample(Some(*clock), sent_at, wall_millis);
            last.clock_lag_millis = response.clock_lag_millis;
            self.clock_changes.send_replace(());
        }
    }

    fn find_clock(&self, name: &Name) -> Option<ClockSample> {
        Some(self.observations.lock().get(name)?.last_response.as_ref()?.1)
    }

    /// Returns the largest value that a majority of the voters has reached.
    fn compute_majority_value<T: Ord + Copy>(
        &self,
        status: &ReplicaStatus,
        get_value: impl Fn(&ProbeResponse, &ClockSample) -> T,
    ) -> Option<T> {
        self.compute_majority_observation(status, |observation| {
            observation.last_response.as_ref().map(|(response, clock)| get_value(response, clock))
        })
    }

    fn compute_majority_observation<T: Ord + Copy>(
        &self,
        status: &ReplicaStatus,
        find_value: impl Fn(&Observation) -> Option<T>,
    ) -> Option<T> {
        let observations = self.observations.lock();
        let voters = status.members.iter().filter(|node| node.is_voter);
        let voter_count = voters.clone().count();
        let mut values: Vec<T> =
            voters.filter_map(|voter| find_value(observations.get(&voter.name)?)).collect();
        values.sort_unstable_by(|first, second| second.cmp(first));
        values.get(voter_count / 2).copied()
    }
}

pub async fn answer_probe(
    context: Arc<NodeContext>,
    _: Caller,
    probe: Probe,
) -> Result<ProbeResponse, CallError> {
    Ok(create_response(&context, probe).await)
}

async fn create_response(
    context: &NodeContext,
    Probe { delay, leader_view }: Probe,
) -> ProbeResponse {
    let start_time = Instant::now();
    if let Some(view) = leader_view {
        context.probes.was_epoch_slow.store(view.was_epoch_slow, Ordering::Relaxed);
    }
    if !delay.is_zero() {
        let mut statuses = context.replica.watch_status();
        let mut speeds = context.probes.own_speed.subscribe();
        tokio::select! {
            biased;
            _ = statuses.wait_for(|status| !status.is_caught_up) => {}
            _ = speeds.changed() => {}
            () = sleep(delay) => if let Some(view) = leader_view {
                context.probes.min_roster_generation.store(view.roster_generation, Ordering::Relaxed);
            },
        }
    }
    let unix_millis = context.host.get_unix_millis();
    ProbeResponse {
        name: context.name.clone(),
        hold_duration: start_time.elapsed(),
        unix_millis,
        clock_lag_millis: context.probes.clock_limit.compute_lag_millis(context, unix_millis),
        is_caught_up: context.replica.get_status().is_caught_up,
        is_ready: context.check_readiness().is_ok(),
        configuration_version: context.get_consortium().get_latest().version,
        progress: context.probes.progress.create_report(),
        next_stored_epoch: context.ledger.get_next_saved_epoch(),
        speed: context.probes.own_speed.borrow().clone(),
    }
}

pub async fn probe_nodes(context: Arc<NodeContext>) {
    let mut statuses = context.replica.watch_status();
    let mut other_leader = None;
    loop {
        let ReplicaStatus { members, is_leader, leader, .. } = statuses.borrow_and_update().clone();
        let targets = members.iter().filter(|node| is_leader || node.is_voter);
        context.probes.observations.lock().retain(|name, observation| {
            observation.is_live = None;
            targets.clone().any(|node| node.name == *name)
        });
        let is_voter = members.iter().any(|node| node.is_voter && node.name == context.name);
        let get_interval = || match (is_leader, is_voter) {
            (true, _) => compute_leader_interval(&context),
            (false, true) => IDLE_PROBE_INTERVAL,
            (false, false) => LEARNER_PROBE_INTERVAL,
        };
        let predecessor = other_leader.take().filter(|_| is_leader);
        let probes = targets.map(|node| {
            let is_predecessor = predecessor.as_ref() == Some(&node.name);
            probe_node(
                &context,
                node,
                get_interval,
                if is_predecessor { PREDECESSOR_PROBE_TIMEOUT } else { PROBE_TIMEOUT },
            )
        });
        let voters = members.iter().filter(|node| node.is_voter);
        let refreshes = voters.map(|voter| refresh_clock(&context, voter));
        let mut note_leader = |leader: &Option<Name>| {
            if leader.as_ref().is_some_and(|name| *name != context.name) {
                other_leader.clone_from(leader);
            }
        };
        note_leader(&leader);
        let change = statuses.wait_for(|status| {
            note_leader(&status.leader);
            status.members != members || status.is_leader != is_leader
        });
        tokio::select! {
            biased;
            changed = change => if changed.is_err() {
                return;
            },
            _ = join(join_all(probes), join_all(refreshes)), if !members.is_empty() => {}
        }
    }
}

/// Probes are frequent from so early on that a node that hung between epochs is found by the close.
fn compute_leader_interval(context: &NodeContext) -> Duration {
    let duration = context.compute_time_until_close().saturating_sub(PROBE_TIMEOUT);
    duration.clamp(PROBE_INTERVAL, IDLE_PROBE_INTERVAL)
}

async fn probe_node(
    context: &NodeContext,
    node: &GroupNode,
    get_interval: impl Fn() -> Duration,
    first_timeout: Duration,
) -> Infallible {
    let peer = create_peer(context.group, &node.address);
    let (mut delay, mut timeout) = (Duration::ZERO, first_timeout);
    let mut failure_time = None;
    loop {
        let is_leader = context.replica.get_status().is_leader;
        let leader_view = is_leader.then(|| LeaderView {
            roster_generation: context.get_own_roster().generation,
            was_epoch_slow: context.probes.was_epoch_slow.load(Ordering::Relaxed),
        });
        let sent_at = LocalTime::new(context.host.get_unix_millis());
        let response = if node.name == context.name {
            Some(create_response(context, Probe { delay, leader_view }).await)
        } else {
            // A lost packet on the leader's own link must not take a healthy node's shards away.
            let is_hedged = is_leader
                && context.probes.find_liveness(&node.name) == Some(true)
                && failure_time.is_none_or(|time: Instant| time.elapsed() > UNHEDGED_DURATION);
            let send_probe = async |delay| {
                let probe = Probe { delay, leader_view };
                let delay = delay + context.compute_load_allowance();
                tokio::select! {
                    biased;
                    response = context.client.call_rpc(&peer, &probe, delay + timeout) => response,
                    response = repeat_overdue_probe(context, &peer, delay + MIN_HEDGE_DELAY),
                        if is_hedged => Ok(response),
                    () = context.probes.wait_for_early_timeout(delay), if is_leader => {
                        Err(CallError::from_unavailability("the probe is late"))
                    }
                }
            };
            let response = match send_probe(delay).await {
                // One reset on a lossy link must not move shards. A crashed node refuses at once.
                Err(CallError::Connection(_)) => send_probe(Duration::ZERO).await,
                response => response,
            };
            if matches!(response, Err(CallError::Connection(_))) {
                context.replica.report_crash(&node.name).await;
            }
            response.ok().filter(|response| response.name == node.name)
        };
        timeout = PROBE_TIMEOUT;
        failure_time = response.is_none().then(Instant::now).or(failure_time);
        context.probes.record_response(
            &node.name,
            response,
            sent_at,
            context.host.get_unix_millis(),
        );
        if context.probes.find_liveness(&node.name) == Some(true) {
            delay = get_interval();
        } else {
            delay = Duration::ZERO;
            sleep(PROBE_INTERVAL).await;
        }
    }
}

/// Serves [`Probes::refresh_stale_time`] beside the periodic probe, which `voter` holds for seconds.
async fn refresh_clock(context: &NodeContext, voter: &GroupNode) {
    let NodeContext { probes, host, .. } = context;
    let peer = create_peer(context.group, &voter.address);
    let mut requests = probes.clock_requests.subscribe();
    while requests.changed().await.is_ok() {
        let sent_at = LocalTime::new(host.get_unix_millis());
        let clock = probes.find_clock(&voter.name);
        if clock.is_none_or(|clock| clock.get_suspended_millis(sent_at.wall_millis) == 0) {
            continue;
        }
        let response = if voter.name == context.name {
            Some(create_response(context, Probe { delay: Duration::ZERO, leader_view: None }).await)
        } else {
            timeout(PROBE_TIMEOUT, repeat_overdue_probe(context, &peer, Duration::ZERO)).await.ok()
        };
        if let Some(response) = response.filter(|response| response.name == voter.name) {
            probes.record_clock(&voter.name, &response, sent_at, host.get_unix_millis());
        }
    }
}

/// Waits until the group's time includes any suspension of this machine.
pub async fn wait_for_current_time(context: &NodeContext) -> Result<(), CallError> {
    let mut changes = context.probes.clock_changes.subscribe();
    let deadline = Instant::now() + PROBE_TIMEOUT;
    while context
        .probes
        .refresh_stale_time(&context.replica.get_status(), context.host.get_unix_millis())
    {
        if Instant::now() >= deadline {
            return Err(CallError::from_unavailability(
                "the voters have not answered since a suspension or a step of the wall clock",
            ));
        }
        // A gain at the limit of detection can vanish by rounding, and then causes no probe.
        let _ = timeout(MIN_HEDGE_DELAY, changes.changed()).await;
    }
    Ok(())
}

/// Returns the first response to a few probes, the first of which is sent after `delay`.
pub(super) async fn repeat_overdue_probe(
    context: &NodeContext,
    peer: &Peer,
    delay: Duration,
) -> ProbeResponse {
    let send_probe = async |index| {
        sleep(delay + MIN_HEDGE_DELAY * index).await;
        let probe = Probe { delay: Duration::ZERO, leader_view: None };
        context.client.call_rpc(peer, &probe, PROBE_TIMEOUT).await
    };
    match select_ok((0..HEDGED_PROBE_COUNT).map(|index| Box::pin(send_probe(index)))).await {
        Ok((response, _)) => response,
        Err(_) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use sodalis_net::ClockBounds;
    use tokio::time::advance;

    use super::*;

    const START_MILLIS: u64 = 1_800_000_000_000;

    /// Records a response that was read from `clock_millis` after a hold, and is `delay` old.
    async fn probe_voter(probes: &Probes, clock_millis: u64, delay: Duration) -> ClockBounds {
        let (name, sent_at) = ("a1".parse().unwrap(), LocalTime::new(START_MILLIS));
        advance(IDLE_PROBE_INTERVAL + delay).await;
        let response = ProbeResponse {
            name: "a1".parse().unwrap(),
            clock_lag_millis: 0,
            is_ready: true,
            configuration_version: 1,
            progress: NodeProgress::default(),
            unix_millis: clock_millis,
            hold_duration: IDLE_PROBE_INTERVAL,
            is_caught_up: true,
            next_stored_epoch: Epoch(0),
            speed: SpeedHistory::default(),
        };
        probes.record_response(&name, Some(response), sent_at, START_MILLIS);
        probes.find_clock(&name).unwrap().bounds
    }

    #[tokio::test(start_paused = true)]
    async fn response_that_waited_during_a_pause_does_not_delay_the_voters_clock() {
        for pause_millis in [30, 400, 5000] {
            let probes = Probes::default();
            probe_voter(&probes, START_MILLIS, Duration::ZERO).await;
            let pause = Duration::from_millis(pause_millis);
            let clock = probe_voter(&probes, START_MILLIS + 2000, pause).await;
            let error_millis =
                clock.get_passed_millis().abs_diff(START_MILLIS + 2000 + pause_millis);
            assert!(error_millis <= 1, "pause_millis={pause_millis}: error of {error_millis} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn range_covers_a_delayed_first_response_and_follows_a_step() {
        let probes = Probes::default();
        let clock = probe_voter(&probes, START_MILLIS, Duration::from_millis(400)).await;
        assert_eq!(clock.get_millis_range(), [START_MILLIS, START_MILLIS + 401]);
        let clock = probe_voter(&probes, START_MILLIS - 9000, Duration::ZERO).await;
        assert_eq!(clock.get_millis_range(), [START_MILLIS - 9000, START_MILLIS - 8999]);
    }
}
