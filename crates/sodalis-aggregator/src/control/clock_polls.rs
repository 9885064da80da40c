//! Collects the groups' times for this node's estimator.

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use sodalis_net::time::{ClockAccuracy, LocalTime, TimeReport};
use sodalis_net::timeouts::{
    CLOCK_POLL_INTERVAL, IDLE_CLOCK_POLL_INTERVAL, PROBE_INTERVAL, PROBE_TIMEOUT,
};
use sodalis_net::{CallError, Caller};
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::member_api::GetGroupStatus;
use sodalis_protocol::rpc::{Access, Rpc};
use sodalis_protocol::{GroupId, GroupSet, Party};
use tokio::time::sleep;

use crate::context::{NodeContext, create_peer};

/// Asks a node for the Unix milliseconds of its wall clock. Only nodes of release 0.4.0 call it, when
/// they restart.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetWallTime;

impl Rpc for GetWallTime {
    const METHOD: &'static str = "group.wall_time.v1";
    const ACCESS: Access = Access::Groups;
    type Response = u64;
}

pub async fn get_wall_time(
    context: Arc<NodeContext>,
    _: Caller,
    _: GetWallTime,
) -> Result<u64, CallError> {
    Ok(context.host.get_unix_millis())
}

/// Returns the bounds on the time that the wall clocks of most of this group's voters have passed.
pub async fn measure_group_time(context: &NodeContext) -> Result<[u64; 2], CallError> {
    if context.get_consortium().get_latest().timing.clock == ClockKind::Logical {
        return Ok([context.get_group_millis()?; 2]);
    }
    let timeout = PROBE_TIMEOUT + context.compute_load_allowance();
    let status = context.replica.get_status();
    let queries = status.members.iter().filter(|node| node.is_voter).map(|voter| {
        let (client, peer) = (context.client.clone(), create_peer(context.group, &voter.address));
        let own_host = (voter.name == context.name).then(|| context.host.clone());
        async move {
            match own_host {
                Some(host) => Some(host.get_unix_millis()),
                None => client.call_rpc(&peer, &GetWallTime, timeout).await.ok(),
            }
        }
    });
    let measurement = context.voter_clocks.measure_time(queries, context.get_overload_allowance());
    (measurement.await.map(|bounds| bounds.get_millis_range()))
        .ok_or_else(|| CallError::from_unavailability("a majority of the voters does not answer"))
}

pub async fn poll_group_times(context: Arc<NodeContext>) {
    let _ = context.replica.watch_status().wait_for(|status| !status.members.is_empty()).await;
    join_all(GroupSet::FOUR.into_iter().map(|group| poll_periodically(&context, group))).await;
}

async fn poll_periodically(context: &NodeContext, group: GroupId) {
    loop {
        let wall_millis = context.host.get_unix_millis();
        let accuracy = context.time.lock().take_reading(wall_millis).accuracy;
        let is_urgent = context.find_consortium_millis().is_none()
            || context.replica.get_state().get_fence().find_end_epoch().is_none();
        let age = context.time.lock().find_report(group).map(|(_, sent_at)| sent_at.elapsed());
        let interval = if is_urgent { PROBE_INTERVAL } else { CLOCK_POLL_INTERVAL };
        let next_poll = sleep(interval + context.get_overload_allowance());
        if is_urgent
            || accuracy != ClockAccuracy::Accurate
            || age.is_none_or(|age| age >= IDLE_CLOCK_POLL_INTERVAL)
        {
            poll_group(context, group).await;
        }
        next_poll.await;
    }
}

async fn poll_group(context: &NodeContext, group: GroupId) {
    let sent_at = LocalTime::new(context.host.get_unix_millis());
    let add_report = |millis_range| {
        let heads = [context.replica.get_state().get_head(), context.ledger.get_head()];
        let ledger =
            context.get_consortium().find_ledger_time(heads[0].next_epoch.max(heads[1].next_epoch));
        let report = TimeReport { source: Party::Group(group), millis_range, sent_at };
        context.ledger.bound_trust_clock(&context.client, &context.get_consortium());
        let mut time = context.time.lock();
        time.add_report(report, context.host.get_unix_millis(), ledger);
        context.client.update_trust_clock(&time);
    };
    let poll_voter = async |peer| {
        let timeout = CLOCK_POLL_INTERVAL + context.get_overload_allowance();
        let status = context.client.call_rpc(&peer, &GetGroupStatus, timeout).await;
        status.map(|status| {
            context.time.lock().set_confirmed(group, status.is_time_confirmed);
            add_report(status.get_millis_range());
        })
    };
    if group == context.group {
        let _ = measure_group_time(context).await.map(add_report);
    } else if context.list_other_groups().contains(&group) {
        let mut voters = Vec::from_iter(context.list_voters(group));
        // A voter asks them all, so that it has open connections when it becomes the leader.
        if !context.replica.get_status().is_voter(&context.name) && !voters.is_empty() {
            let index = context.host.generate_public_random() as usize % voters.len();
            voters = vec![voters.swap_remove(index)];
        }
        join_all(voters.into_iter().map(poll_voter)).await;
    }
}
