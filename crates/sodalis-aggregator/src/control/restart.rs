//! What a leader does after a majority of its voters has started: it bounds the
//! [fence](sodalis_protocol::restart), and fetches the final entries that the group may have forgotten.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{GroupState, Record};
use sodalis_protocol::restart::{Fence, MAX_CONFIRMED_SKEW_MILLIS, confirm_time};
use tokio::sync::watch;

use super::ledger_sync::list_other_nodes;
use crate::context::NodeContext;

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
        let collection = context.ledger.wait_until_current(&context.client, list_peers);
        run_until_next_restart(&context, fence, collection, || {
            _ = collected_fence.send_replace(fence)
        })
        .await;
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
