//! Periodic probes within a group, which yield each node's liveness and condition.
//!
//! The leader probes every node, and often while an epoch is in progress. The others probe only the
//! voters. A probe is a long poll, so a node that crashes fails it at once.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, select_ok};
use serde::{Deserialize, Serialize};
use sodalis_consensus::{GroupNode, ReplicaStatus};
use sodalis_net::timeouts::{
    IDLE_PROBE_INTERVAL, LATE_PROBE_TIMEOUT, LEARNER_PROBE_INTERVAL, MIN_HEDGE_DELAY,
    PREDECESSOR_PROBE_TIMEOUT, PROBE_INTERVAL, PROBE_TIMEOUT,
};
use sodalis_net::{CallError, Caller, Peer};
use sodalis_protocol::Name;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use tokio::time::{Instant, sleep};

use crate::context::{NodeContext, create_peer};
use crate::observations::NodeCondition;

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
    condition: NodeCondition,
}

impl Rpc for Probe {
    const METHOD: &'static str = "group.probe.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::ControlPoll;
    type Response = ProbeResponse;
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
    if let Some(view) = leader_view {
        context.speed.was_epoch_slow.store(view.was_epoch_slow, Ordering::Relaxed);
    }
    if !delay.is_zero() {
        let mut statuses = context.replica.watch_status();
        let mut speeds = context.speed.history.subscribe();
        let mut allowances = context.speed.own_overload_allowance.subscribe();
        tokio::select! {
            biased;
            _ = statuses.wait_for(|status| !status.is_caught_up) => {}
            _ = speeds.changed() => {}
            _ = allowances.changed() => {}
            () = sleep(delay) => if let Some(view) = leader_view {
                context.probes.min_roster_generation.store(view.roster_generation, Ordering::Relaxed);
            },
        }
    }
    let condition = NodeCondition {
        is_caught_up: context.replica.get_status().is_caught_up,
        is_ready: context.check_readiness().is_ok(),
        configuration_version: context.get_consortium().get_latest().version,
        progress: context.progress.create_report(),
        next_stored_epoch: context.ledger.get_next_saved_epoch(),
        speed: context.speed.history.borrow().clone(),
        overload_allowance: *context.speed.own_overload_allowance.borrow(),
        copy_backlog_epochs: context.uploads.list_copy_backlogs(),
    };
    ProbeResponse { name: context.name.clone(), condition }
}

pub async fn probe_nodes(context: Arc<NodeContext>) {
    let mut statuses = context.replica.watch_status();
    let mut other_leader = None;
    loop {
        let ReplicaStatus { members, is_leader, leader, .. } = statuses.borrow_and_update().clone();
        let targets = members.iter().filter(|node| is_leader || node.is_voter);
        let is_target = |name: &Name| targets.clone().any(|node| node.name == *name);
        context.probes.reset_targets(is_target);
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
            _ = join_all(probes), if !members.is_empty() => {}
        }
    }
}

/// Probes are frequent from so early on that a node that hung between epochs is found by the close.
fn compute_leader_interval(context: &NodeContext) -> Duration {
    let duration = context.compute_time_until_close().saturating_sub(PROBE_TIMEOUT);
    duration.clamp(PROBE_INTERVAL + context.get_group_overload_allowance() / 4, IDLE_PROBE_INTERVAL)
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
            was_epoch_slow: context.speed.was_epoch_slow.load(Ordering::Relaxed),
        });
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
                    () = wait_for_early_timeout(context, delay), if is_leader => {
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
        context.probes.record_result(&node.name, response.map(|response| response.condition));
        if context.probes.find_liveness(&node.name) == Some(true) {
            delay = get_interval();
        } else {
            delay = Duration::ZERO;
            sleep(PROBE_INTERVAL).await;
        }
    }
}

/// A slow node's report must cross its own link. So a leader gives up on one node sooner while an
/// epoch is late, but not on several, which would turn an overload into an outage.
async fn wait_for_early_timeout(context: &NodeContext, delay: Duration) {
    sleep(delay + LATE_PROBE_TIMEOUT).await;
    if !context.speed.is_epoch_late.swap(false, Ordering::Relaxed) {
        std::future::pending().await
    }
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
