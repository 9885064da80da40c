//! What a leader does after a majority of its voters has started: it bounds the
//! [fence](sodalis_protocol::restart), and fetches the final entries that the group may have forgotten.

use std::future::pending;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{GroupState, Record};
use sodalis_protocol::restart::{Fence, MAX_CONFIRMED_SKEW_MILLIS, confirm_time};

use super::ledger_sync::list_other_nodes;
use crate::context::NodeContext;

/// Returns the record that bounds the fence of `state`, once the time is confirmed. `limited_millis` is
/// the planner's time. `leadership_duration` is the time since this node has led the current
/// incarnation, before which the group's earlier statements were committed.
pub fn plan_fence_end(
    context: &NodeContext,
    state: &GroupState,
    limited_millis: u64,
    leadership_duration: Duration,
) -> Option<Record> {
    let (fence, consortium) = (state.get_fence(), context.get_consortium());
    if consortium.get_latest().timing.clock == ClockKind::Logical {
        return fence.plan_removal().map(Record::Fence);
    }
    let own_millis = context.voter_clocks.compute_majority_millis(&context.replica.get_status())?;
    let times = context.clock_limit.list_other_millis().into_iter().chain([own_millis]);
    let confirmed_millis = confirm_time(times, consortium.get_groups())?;
    // The fence is permanent, so two groups whose clocks are far ahead must not extend it.
    let plausible_millis = limited_millis + context.compute_lag_millis(limited_millis);
    if confirmed_millis.saturating_sub(plausible_millis) > 2 * MAX_CONFIRMED_SKEW_MILLIS {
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

    /// Refills the ledger after each restart. Never returns.
    pub async fn refill_after_restarts(&self, context: &NodeContext) {
        loop {
            let find_bounded =
                |it: &GroupState| Some((*it.get_fence(), it.get_fence().find_end_epoch()?));
            let (fence, end_epoch) = context.wait_for_state(find_bounded).await;
            let refill = async {
                wait_for_final_entries(context, fence, end_epoch).await;
                *self.completed_fence.lock() = fence;
                pending().await
            };
            tokio::select! {
                biased;
                () = context.wait_for_state(|state| (*state.get_fence() != fence).then_some(())) => {}
                () = refill => {}
            }
        }
    }
}

/// Waits until the ledger reaches `end_epoch`, or has every entry that another process holds.
async fn wait_for_final_entries(context: &NodeContext, fence: Fence, end_epoch: Epoch) {
    let NodeContext { ledger, client, stall_reports, .. } = context;
    let Some(last_epoch) = end_epoch.get_previous() else { return };
    let collection = async {
        let list_peers = || list_other_nodes(context);
        ledger.wait_until_current(client, list_peers, fence.follows_empty_state()).await;
        // An upload may take longer than that wait.
        ledger.wait_for_offered_entries(stall_reports.get_longest_ledger_end()).await;
    };
    tokio::select! {
        biased;
        () = ledger.wait_for_epoch(last_epoch) => {}
        () = collection => {}
    }
}
