//! Keeps a leader from contradicting what its group signed before it lost its Raft log, or returned
//! to an old one.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use sodalis_protocol::Epoch;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{LocalVote, Record, StatementSet};
use sodalis_protocol::ledger::{AbortReason, Outcome};
use tokio::sync::SetOnce;
use tokio::time::Instant;

use super::ledger_sync::list_other_nodes;
use crate::context::NodeContext;

/// Lasts for one leadership.
pub struct LogLossGuard {
    process_start_time: Instant,
    /// The group's time at the start of this process.
    start_millis: SetOnce<u64>,
    /// The epochs before it closed before the loss, so the group may have acknowledged anything.
    loss_epoch: OnceLock<Epoch>,
    /// The group's time when a majority of its voters last started, or 0.
    restart_millis: OnceLock<u64>,
    is_ledger_current: AtomicBool,
}

impl LogLossGuard {
    pub fn new(process_start_time: Instant) -> Self {
        let (start_millis, loss_epoch, restart_millis, is_ledger_current) = Default::default();
        Self { process_start_time, start_millis, loss_epoch, restart_millis, is_ledger_current }
    }

    /// Waits for the final entries that other processes hold, if the group may have signed any
    /// without this node knowing it. Never returns.
    pub async fn collect_final_entries(&self, context: &NodeContext) {
        let (ledger, client) = (&context.ledger, &context.client);
        self.start_millis.wait().await;
        let finalization = async {
            if let Some(last_epoch) = self.get_first_observed_epoch(context).get_previous() {
                ledger.wait_for_epoch(last_epoch).await;
            }
        };
        let collection = async {
            let (next_epoch, list_peers) =
                (ledger.get_head().next_epoch, || list_other_nodes(context));
            if self.get_restart_epoch(context) > next_epoch {
                let needs_every_group = self.loss_epoch.get().is_some_and(|&it| it > next_epoch);
                ledger.wait_until_current(client, list_peers, needs_every_group).await;
                // An upload may take longer than that wait.
                let end_epoch = context.probes.stall_reports.get_longest_ledger_end();
                ledger.wait_for_offered_entries(end_epoch).await;
            } else {
                ledger.wait_until_level(client, &list_peers()).await;
            }
        };
        tokio::select! {
            biased;
            () = finalization => {}
            () = collection => {}
        }
        self.is_ledger_current.store(true, Ordering::Relaxed);
        std::future::pending().await
    }

    /// Returns the first epoch that closed after the starts of both this process and a majority.
    fn get_first_observed_epoch(&self, context: &NodeContext) -> Epoch {
        let start_millis = self.start_millis.get().copied().unwrap_or_default();
        context.get_consortium().get_epoch_at(start_millis).max(self.get_restart_epoch(context))
    }

    pub fn get_restart_millis(&self) -> u64 {
        self.restart_millis.get().copied().unwrap_or_default()
    }

    fn get_restart_epoch(&self, context: &NodeContext) -> Epoch {
        context.get_consortium().get_epoch_at(self.get_restart_millis())
    }

    /// Marks the seals that may lack accepted submissions, or withholds all until the time is known.
    pub fn restrict_statements(&self, context: &NodeContext, statement_set: &mut StatementSet) {
        statement_set.restart_epoch = self.get_restart_epoch(context);
        if self.restart_millis.get().is_none() {
            statement_set.epochs.clear();
        }
    }

    /// Removes or replaces the `planned` records that could contradict a final entry or a receipt.
    pub fn restrict_records(&self, context: &NodeContext, mut planned: Vec<Record>) -> Vec<Record> {
        if context.is_restored() {
            planned.retain(|record| matches!(record, Record::SetRoster { group, .. } if *group != context.group));
        }
        let loss_epoch = self.loss_epoch.get().copied().unwrap_or_default();
        let end_epoch = self.get_first_observed_epoch(context);
        let is_final = |epoch| epoch < context.ledger.get_head().next_epoch;
        let is_ledger_current = self.is_ledger_current.load(Ordering::Relaxed);
        let restrict_seal = |epoch, seal| match epoch < loss_epoch {
            // The seal could lack submissions that the group has acknowledged.
            true => Record::Vote { epoch, vote: LocalVote::Abort(AbortReason::LostShares) },
            false => seal,
        };
        let restrict_record = |record| match record {
            Record::Finalize(ref entry)
                if entry.outcome == Outcome::Failed
                    && (is_final(entry.epoch)
                        || (entry.epoch < end_epoch && !is_ledger_current)) =>
            {
                None
            }
            Record::Vote { epoch, vote: LocalVote::Abort(_) } if is_final(epoch) => None,
            Record::Seal { epoch } => Some(restrict_seal(epoch, record)),
            Record::SealWithManifest { ref manifest, .. } => {
                Some(restrict_seal(manifest.epoch, record))
            }
            record => Some(record),
        };
        planned.into_iter().filter_map(restrict_record).collect()
    }

    /// Converts the times of the starts once, so that no later jump of a clock moves them.
    /// `unix_millis` is the planner's time.
    pub fn observe_time(&self, context: &NodeContext, unix_millis: u64) {
        let consortium = context.get_consortium();
        // A logical time is stored in the log, and has no relation to durations.
        if consortium.get_latest().timing.clock == ClockKind::Logical {
            self.restart_millis.get_or_init(|| 0);
        } else if unix_millis > 0 {
            let convert =
                |time: Instant| unix_millis.saturating_sub(time.elapsed().as_millis() as u64);
            let restarts = context.replica.get_majority_restarts();
            if let Some(loss_time) = restarts.last_without_log {
                self.loss_epoch.get_or_init(|| consortium.get_epoch_at(convert(loss_time)));
            }
            self.restart_millis.get_or_init(|| restarts.last.map_or(0, convert));
            let _ = self.start_millis.set(convert(self.process_start_time));
        }
    }
}
