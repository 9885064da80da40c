//! A node's judgement of itself and of its group.

use std::sync::Arc;
use std::time::Duration;

use sodalis_net::CallError;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{GroupState, Resource};
use sodalis_protocol::quorum::Quorums;
use sodalis_protocol::{Epoch, GroupId};
use tokio::time::Instant;

use crate::context::NodeContext;

pub async fn record_ledger_progress(context: Arc<NodeContext>) {
    loop {
        *context.ledger_progress_time.lock() = Some(Instant::now());
        context.ledger.wait_for_epoch(context.ledger.get_head().next_epoch).await;
    }
}

/// Logs each epoch that fails while this node leads.
pub async fn log_failed_epochs(context: Arc<NodeContext>) {
    let mut states = context.replica.watch_state();
    let mut next_epoch = states.read_state().get_head().next_epoch;
    while states.changed().await.is_ok() {
        let state = states.read_state();
        for (epoch, final_epoch) in state.get_final_epochs().range(next_epoch..) {
            if let Some(reason) = final_epoch.entry.get_failure_reason()
                && context.replica.get_status().is_leader
            {
                tracing::warn!(
                    "epoch {epoch} failed ({reason}){}",
                    context.describe_missing_groups()
                );
            }
        }
        next_epoch = state.get_head().next_epoch;
    }
}

impl NodeContext {
    /// Succeeds if the node is ready, live and not demoted, its ledger is current, and it knows live
    /// nodes of two other groups.
    pub fn check_health(&self) -> Result<(), CallError> {
        if let Some(contradiction) = self.ledger.get_contradiction() {
            return Err(CallError::Unavailable(contradiction));
        }
        let state = self.get_current_state()?;
        if state.get_head().next_epoch >= self.get_tenure().end_epoch {
            self.check_tenure()?;
        }
        let group_millis = self.get_group_millis()?;
        self.check_freshness()?;
        self.check_readiness().map_err(CallError::from_unavailability)?;
        if self.replica.get_status().leader.is_none() {
            return Err(CallError::from_unavailability("the group has no leader"));
        }
        if !state.get_roster(self.group).list_live_nodes().any(|node| node.name == self.name) {
            return Err(CallError::from_unavailability(
                "the leader does not count this node as live",
            ));
        }
        if let Some(resource) = self.find_slow_resource() {
            return Err(CallError::Unavailable(format!(
                "this node is slow ({resource}), and has no shards until its probes recover"
            )));
        }
        let next_epoch = state.get_head().next_epoch;
        self.check_recovery_state(&state)?;
        if state.get_fence().covers(next_epoch) {
            return Err(CallError::Unavailable(format!(
                "the group has restarted, and is fenced for epoch {next_epoch}{}",
                self.describe_missing_groups()
            )));
        }
        let is_unknown = |group: &GroupId| state.get_roster(*group).list_live_nodes().count() == 0;
        let mut unknown_groups = self.list_other_groups().into_iter().filter(is_unknown);
        let groups = self.list_groups();
        let spare_count = groups.len() - Quorums::new(groups).certificate;
        match unknown_groups.nth(spare_count) {
            Some(group) => Err(CallError::Unavailable(format!("no contact with group {group}"))),
            None => self.check_ledger_time(self.ledger.get_head().next_epoch, group_millis),
        }
    }

    /// Fails if the group is suspended, or leaves the next outcome to the others because its log is new.
    pub(super) fn check_recovery_state(&self, state: &GroupState) -> Result<(), CallError> {
        let next_epoch = state.get_head().next_epoch;
        if state.is_suspended() {
            return Err(CallError::Unavailable(format!(
                "`sodalis recovery` has suspended the group, which waits for a checkpoint from epoch {next_epoch} on"
            )));
        }
        if !state.get_recovery().is_logged(next_epoch) {
            return Err(CallError::Unavailable(format!(
                "the group has started without a log, and waits for the other groups to finalize epoch \
                 {next_epoch}{}; a new consortium needs `sodalis group init`, and several restored \
                 groups need `sodalis recovery`",
                self.describe_missing_groups()
            )));
        }
        Ok(())
    }

    /// Fails if a ledger that continues at `epoch` has an epoch that has not closed, or has stopped at one
    /// that is overdue. A ledger that is catching up passes.
    pub(super) fn check_ledger_time(
        &self,
        epoch: Epoch,
        group_millis: u64,
    ) -> Result<(), CallError> {
        let consortium = self.get_consortium();
        let timing = consortium.get_configuration(epoch).timing;
        // 30 s by default, the time that P8 allows.
        let limit_millis = timing.vote_deadline_ms / 2 * 3;
        let has_stopped = (self.ledger_progress_time.lock())
            .is_some_and(|time| time.elapsed() > Duration::from_millis(limit_millis));
        let cause = if timing.clock == ClockKind::Logical {
            return Ok(());
        } else if has_stopped && group_millis > timing.get_close_millis(epoch) + limit_millis {
            format!("the entry of epoch {epoch} is overdue{}", self.describe_missing_groups())
        } else if epoch > consortium.get_genesis().next_epoch
            && timing.get_start_millis(epoch) > group_millis.saturating_add(limit_millis)
        {
            format!("the ledger continues at epoch {epoch}, which is in the future")
        } else {
            return Ok(());
        };
        Err(CallError::Unavailable(cause))
    }

    /// Returns a clause for each group that does not answer this group's leader.
    fn describe_missing_groups(&self) -> String {
        let groups = self.liveness.get_view().own_report.suspected_groups.into_iter();
        groups.map(|group| format!("; group {group} does not answer")).collect()
    }

    /// Returns why the group has demoted this node, if it has.
    pub fn find_slow_resource(&self) -> Option<Resource> {
        self.replica.get_state().get_roster(self.group).find_node(&self.name)?.slow_resource
    }

    /// Also uses this node's own probes, because a group without a majority cannot change its roster.
    pub fn count_live_nodes(&self) -> usize {
        let state = self.replica.get_state();
        let nodes = state.get_roster(self.group).list_live_nodes();
        nodes.filter(|node| self.probes.find_liveness(&node.name) != Some(false)).count()
    }
}
