//! A leader's probes of the other groups' voters. Each probe carries the group's report.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use sodalis_net::timeouts::{
    IDLE_REPORT_INTERVAL, MIN_RETRY_DELAY, PROBE_INTERVAL, PROBE_TIMEOUT, SESSION_LEAD_TIME,
};
use sodalis_net::{CallError, Caller, Peer};
use sodalis_protocol::liveness::{GroupReport, MAX_DELAY_COUNT};
use sodalis_protocol::{GroupId, GroupSet, Party};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use crate::context::{NodeContext, create_peer};

/// Stores the caller's report, and fails if this node cannot work for its group.
pub async fn receive_report(
    context: Arc<NodeContext>,
    caller: Caller,
    report: GroupReport,
) -> Result<(), CallError> {
    let sender = match caller.party {
        Party::Group(sender) if context.list_other_groups().contains(&sender) => sender,
        party => return Err(CallError::Unauthorized(format!("{party} is not another group"))),
    };
    if report.delays.len() > MAX_DELAY_COUNT {
        return Err(CallError::Invalid(format!("a report has over {MAX_DELAY_COUNT} delays")));
    }
    context.liveness.add_report(sender, report, context.compute_load_allowance());
    // A successor may answer at the addresses of a lost operator before its own first epoch.
    if context.get_current_state()?.get_head().next_epoch < context.get_tenure().end_epoch {
        context.check_tenure()?;
    }
    context.check_freshness()?;
    context.check_readiness().map_err(CallError::from_unavailability)
}

/// Keeps `group` in `suspected_groups` while most of its voters do not answer.
pub async fn probe_group(
    context: &NodeContext,
    group: GroupId,
    suspected_groups: &watch::Sender<GroupSet>,
) -> Infallible {
    let list_peers = || (context.list_recipients(group), list_counted_voters(context, group));
    loop {
        let peers = list_peers();
        let (recipients, voters) = &peers;
        if recipients.is_empty() {
            suspected_groups.send_modify(|groups| *groups = groups.without(group));
        }
        // A suspicion, which may be that of the previous leader, lasts until the voters answer.
        let is_suspected = suspected_groups.borrow().contains(&group);
        let down_peers = Mutex::new(if is_suspected { voters.clone() } else { BTreeSet::new() });
        let record_result = |peer: &Peer, is_down: bool| {
            let mut down_peers = down_peers.lock();
            down_peers.remove(peer);
            down_peers.extend(is_down.then(|| peer.clone()));
            let is_suspected = 2 * down_peers.intersection(voters).count() >= voters.len();
            suspected_groups.send_if_modified(|groups| {
                let new_groups =
                    if is_suspected { groups.with(group) } else { groups.without(group) };
                std::mem::replace(groups, new_groups) != new_groups
            });
        };
        let probes = recipients.iter().map(|peer| probe_voter(context, peer, &record_result));
        let peer_change = async {
            while list_peers() == peers {
                sleep(IDLE_REPORT_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = peer_change => {}
            _ = join_all(probes), if !recipients.is_empty() => {}
        }
    }
}

/// Returns the voters in the roster of `group`, or its configured endpoints while none is known.
fn list_counted_voters(context: &NodeContext, group: GroupId) -> BTreeSet<Peer> {
    let state = context.replica.get_state();
    let voters = state.get_roster(group).nodes.iter().filter(|node| node.is_voter);
    let peers = BTreeSet::from_iter(voters.map(|voter| create_peer(group, &voter.address)));
    if peers.is_empty() { context.list_voters(group) } else { peers }
}

/// Sends the report to `peer` periodically and after each change, and records whether it is down.
async fn probe_voter(
    context: &NodeContext,
    peer: &Peer,
    record_result: &impl Fn(&Peer, bool),
) -> Infallible {
    let mut views = context.liveness.watch_view();
    let mut first_failure_time = None;
    loop {
        let (report, send_time) = (views.borrow_and_update().own_report.clone(), Instant::now());
        let timeout = PROBE_TIMEOUT + context.compute_load_allowance();
        let response = match context.client.call_rpc(peer, &report, timeout).await {
            // One reset on a lossy link is no refusal. A crashed node refuses again at once.
            Err(CallError::Connection(_)) => context.client.call_rpc(peer, &report, timeout).await,
            response => response,
        };
        if let (Ok(()), Party::Group(group)) = (&response, &peer.party) {
            context.liveness.record_round_trip(*group, send_time.elapsed());
        }
        first_failure_time = response.is_err().then(|| first_failure_time.unwrap_or(send_time));
        match response {
            Ok(()) => record_result(peer, false),
            Err(CallError::Connection(_)) => record_result(peer, true),
            Err(_) if first_failure_time.is_some_and(|time| time.elapsed() >= timeout) => {
                record_result(peer, true)
            }
            Err(_) => {}
        }
        // Another group can change the report at will, by changing its own.
        sleep(MIN_RETRY_DELAY).await;
        let idle_duration = context.compute_time_until_close().saturating_sub(SESSION_LEAD_TIME);
        let min_interval = PROBE_INTERVAL + context.get_group_overload_allowance() / 4;
        let due_time = send_time + idle_duration.max(min_interval).min(IDLE_REPORT_INTERVAL);
        let _ = timeout_at(due_time, views.wait_for(|view| view.own_report != report)).await;
    }
}
