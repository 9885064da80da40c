//! Asks the other groups for their times.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use sodalis_consensus::ConfirmedClock;
use sodalis_host::Host;
use sodalis_net::timeouts::{CLOCK_POLL_INTERVAL, IDLE_CLOCK_POLL_INTERVAL, PROBE_INTERVAL};
use sodalis_net::{CallError, Caller, Client};
use sodalis_protocol::member_api::GetGroupStatus;
use sodalis_protocol::restart::confirm_time;
use sodalis_protocol::rpc::{Access, Rpc};
use sodalis_protocol::{Consortium, GroupId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::context::{NodeContext, create_peer};

/// Asks a node for the Unix milliseconds of its wall clock. Unlike [`GetGroupStatus`], it needs no
/// majority in that node's group, so all groups can restart at once.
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

/// Returns the clock with which most voters of `own_group` restart while the others are absent.
pub fn create_confirmed_clock(
    own_group: GroupId,
    host: Arc<dyn Host>,
    client: Client,
    consortium: watch::Receiver<Arc<Consortium>>,
) -> ConfirmedClock {
    Arc::new(move || {
        let (client, consortium) = (client.clone(), consortium.borrow().clone());
        query_confirmed_time(own_group, host.get_unix_millis(), client, consortium).boxed()
    })
}

async fn query_confirmed_time(
    own_group: GroupId,
    own_millis: u64,
    client: Client,
    consortium: Arc<Consortium>,
) -> Option<u64> {
    let start_time = Instant::now();
    let get_elapsed_millis = || start_time.elapsed().as_millis() as u64;
    // Returns the node's time at `start_time`.
    let query_node = async |peer| {
        let millis = client.call_rpc(&peer, &GetWallTime, CLOCK_POLL_INTERVAL).await.ok()?;
        millis.checked_sub(get_elapsed_millis())
    };
    let query_group = async |group| {
        let endpoints = consortium.list_endpoints(group, consortium.get_epoch_at(own_millis));
        let queries = endpoints.into_iter().map(|address| query_node(create_peer(group, address)));
        let mut times = Vec::from_iter(join_all(queries).await.into_iter().flatten());
        times.sort_unstable();
        times.get(times.len() / 2).copied()
    };
    let groups = consortium.get_groups();
    let times = join_all(groups.without(own_group).into_iter().map(query_group)).await;
    confirm_time(times.into_iter().flatten().chain([own_millis]), groups)?
        .checked_add(get_elapsed_millis())
}

/// Every voter polls, so that a new leader has samples, and open connections to the other groups.
/// A learner polls after a step of its clock, to learn the time at which to verify certificates.
pub async fn poll_other_groups(context: Arc<NodeContext>) {
    let mut statuses = context.replica.watch_status();
    loop {
        tokio::select! {
            biased;
            status = statuses.wait_for(|it| it.is_voter(&context.name)) => if status.is_err() {
                return;
            },
            () = context.client.wait_for_clock_step() => {}
        }
        let is_limiting =
            context.get_group_millis().is_ok_and(|millis| context.limit_millis(millis) < millis);
        let awaits_confirmation =
            context.replica.get_state().get_fence().find_end_epoch().is_none();
        let is_due = |group: &GroupId| {
            let age = context.clock_limit.find_sample_age(*group);
            is_limiting
                || awaits_confirmation
                || age.is_none_or(|it| it >= IDLE_CLOCK_POLL_INTERVAL)
        };
        let groups = context.list_other_groups().into_iter().filter(is_due);
        let polls = groups.map(|group| poll_group(&context, group));
        let poll_groups = async {
            join_all(polls).await;
            context.clock_limit.finish_poll();
        };
        let interval = if awaits_confirmation { PROBE_INTERVAL } else { CLOCK_POLL_INTERVAL };
        tokio::join!(poll_groups, sleep(interval));
    }
}

async fn poll_group(context: &NodeContext, group: GroupId) {
    let poll_node = async |peer| {
        let (sent_at, wall_millis) = (Instant::now(), context.host.get_unix_millis());
        if let Ok(status) =
            context.client.call_rpc(&peer, &GetGroupStatus, CLOCK_POLL_INTERVAL).await
        {
            context.clock_limit.add_sample(group, status.unix_millis);
            context.client.add_time_sample(&peer.party, status.unix_millis, sent_at, wall_millis);
        }
    };
    join_all(context.list_voters(group).into_iter().map(poll_node)).await;
}
