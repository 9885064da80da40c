//! What a leader does after a majority of its voters has started: it bounds the
//! [fence](sodalis_protocol::restart), and fetches the final entries that the group may have forgotten.

use std::collections::BTreeSet;
use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{GroupState, Record};
use sodalis_protocol::member_api::GetGroupStatus;
use sodalis_protocol::restart::{Fence, MAX_CONFIRMED_SKEW_MILLIS, confirm_time};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::ledger_sync::list_other_nodes;
use super::recovery::query_nodes;
use crate::context::NodeContext;

/// A gateway that connects later may not finish its upload within the first wait for the ledger.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(3);
const WITNESS_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the record that bounds the fence of `state`, once the time is confirmed. `consortium_millis` is
/// the planner's time. `leadership_duration` is the time since this node has led the current
/// incarnation, before which the group's earlier statements were committed.
pub fn plan_fence_end(
    context: &NodeContext,
    state: &GroupState,
    consortium_millis: u64,
    leadership_duration: Duration,
) -> Option<Record> {
    let (fence, consortium) = (state.get_fence(), context.get_consortium());
    if consortium.get_latest().timing.clock == ClockKind::Logical {
        return fence.plan_removal().map(Record::Fence);
    }
    let groups =
        consortium.get_configuration(consortium.get_epoch_at(consortium_millis)).get_groups();
    let times = groups.into_iter().filter_map(|group| context.find_reported_millis(group));
    let confirmed_millis = confirm_time(times, groups)?;
    // The fence is permanent, so two groups whose clocks are far ahead must not extend it.
    if confirmed_millis.saturating_sub(consortium_millis) > 2 * MAX_CONFIRMED_SKEW_MILLIS {
        return None;
    }
    let restart_millis = confirmed_millis.saturating_sub(leadership_duration.as_millis() as u64);
    fence.plan_end(restart_millis, &consortium).map(Record::Fence)
}

/// Keeps the group from signing a second outcome for a fenced epoch that is final elsewhere. Each
/// leader refills its own ledger.
#[derive(Default)]
pub struct LedgerRefill {
    completed_fence: Mutex<Fence>,
}

impl LedgerRefill {
    /// Returns the first epoch about whose outcome the group may sign statements. During the refill
    /// there is none: the group may lack a version with new keys, and a certificate with an outdated key
    /// would stay in its log.
    pub fn get_min_outcome_epoch(&self, context: &NodeContext) -> Epoch {
        let fence = *context.replica.get_state().get_fence();
        match *self.completed_fence.lock() == fence {
            true => context.ledger.get_head().next_epoch,
            false => Epoch(u64::MAX),
        }
    }

    /// Completes the refill after each restart, once [`collect_final_entries`] has sent its fence to
    /// `collected_fence`. Never returns.
    pub async fn refill_after_restarts(
        &self,
        context: &NodeContext,
        collected_fence: &watch::Sender<Fence>,
    ) {
        let NodeContext { ledger, client, .. } = context;
        loop {
            let fence = wait_for_bounded_fence(context).await;
            let refill = async {
                if *collected_fence.borrow() == fence {
                    // This node may have been cut off while it was a follower.
                    ledger.wait_until_level(client, &list_other_nodes(context)).await;
                }
                drop(collected_fence.subscribe().wait_for(|collected| *collected == fence).await);
            };
            run_until_next_restart(context, fence, refill, || *self.completed_fence.lock() = fence)
                .await;
        }
    }
}

/// After each restart, waits until the ledger has every entry that another process holds. Every node
/// does so, because a new leader would otherwise repeat its predecessor's wait. Never returns.
pub async fn collect_final_entries(
    context: Arc<NodeContext>,
    collected_fence: watch::Sender<Fence>,
) {
    loop {
        let fence = wait_for_bounded_fence(&context).await;
        let list_peers = || list_other_nodes(&context);
        let wait_until_current = || context.ledger.wait_until_current(&context.client, list_peers);
        let collection = async {
            let (has_witnesses, ()) = tokio::join!(biased;
                timeout(WITNESS_TIMEOUT, wait_for_witnesses(&context)),
                wait_until_current(),
            );
            if has_witnesses.is_err() {
                tracing::warn!(
                    "several groups have restarted, so the epochs before that stay open until \
                     min_contributors gateways are connected; a consortium that has never \
                     published a result also continues after `sodalis group init`"
                );
                wait_for_witnesses(&context).await;
                wait_until_current().await;
            }
        };
        run_until_next_restart(&context, fence, collection, || {
            _ = collected_fence.send_replace(fence)
        })
        .await;
    }
}

/// Waits for running processes that would have the results which this group's disks may lack.
async fn wait_for_witnesses(context: &NodeContext) {
    // A new consortium must start without gateways. Its disks cannot prove that it still is new.
    let is_founded = |state: &GroupState| state.get_recovery().is_founded_since_restart();
    tokio::select! {
        biased;
        () = context.wait_for_state(|state| is_founded(state).then_some(())) => {}
        () = wait_for_unfenced_groups(context) => {}
        () = wait_for_gateways(context) => {}
    }
}

/// With all but two groups unfenced, every set of signers has at least one of them.
async fn wait_for_unfenced_groups(context: &NodeContext) {
    let wait_for_group = async |group| {
        loop {
            let query_voter = async |peer| {
                let status = context.client.call_rpc(&peer, &GetGroupStatus, WITNESS_TIMEOUT).await;
                status.is_ok_and(|status| !status.is_fenced)
            };
            let answers = FuturesUnordered::from_iter(
                context.list_voters(group).into_iter().map(query_voter),
            );
            if answers.any(ready).await {
                return;
            }
            sleep(WITNESS_POLL_INTERVAL).await;
        }
    };
    let groups = context.list_other_groups();
    let waits = FuturesUnordered::from_iter(groups.into_iter().map(wait_for_group));
    waits.take(groups.len().saturating_sub(1)).count().await;
}

/// No epoch is published with fewer gateways, so the wait delays only failed and withheld ones.
async fn wait_for_gateways(context: &NodeContext) {
    let mut members = BTreeSet::new();
    loop {
        let reports = query_nodes(context, context.group).await;
        members.extend(reports.into_iter().flat_map(|(_, epochs)| epochs.into_keys()));
        let consortium = context.get_consortium();
        let configuration = consortium.get_configuration(context.ledger.get_head().next_epoch);
        if members.len() >= configuration.min_contributors {
            return;
        }
        sleep(WITNESS_POLL_INTERVAL).await;
    }
}

async fn wait_for_bounded_fence(context: &NodeContext) -> Fence {
    context
        .wait_for_state(|state| state.get_fence().find_end_epoch().map(|_| *state.get_fence()))
        .await
}

/// Calls `complete` once `task` has ended or the ledger has passed `fence`, and returns when the fence changes.
async fn run_until_next_restart(
    context: &NodeContext,
    fence: Fence,
    task: impl Future<Output = ()>,
    complete: impl FnOnce(),
) {
    let completion = async {
        if let Some(last_epoch) = fence.find_end_epoch().and_then(Epoch::get_previous) {
            tokio::select! {
                biased;
                () = context.ledger.wait_for_epoch(last_epoch) => {}
                () = task => {}
            }
        }
        complete();
        pending().await
    };
    tokio::select! {
        biased;
        () = context.wait_for_state(|state| (*state.get_fence() != fence).then_some(())) => {}
        () = completion => {}
    }
}
