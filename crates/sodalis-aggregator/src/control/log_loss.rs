//! Keeps a leader from contradicting what its group signed before it lost its Raft log, or returned
//! to an old one.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use sodalis_protocol::Epoch;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{LocalVote, Record};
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
    is_ledger_current: AtomicBool,
}

impl LogLossGuard {
    pub fn new(process_start_time: Instant) -> Self {
        let (start_millis, loss_epoch, is_ledger_current) = Default::default();
        Self { process_start_time, start_millis, loss_epoch, is_ledger_current }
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
            match context.replica.get_log_loss_time() {
                Some(_) => ledger.wait_until_current(client, || list_other_nodes(context)).await,
                None => ledger.wait_until_level(client, &list_other_nodes(context)).await,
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

    /// Returns the first epoch that closed after both the start of this process and any loss.
    fn get_first_observed_epoch(&self, context: &NodeContext) -> Epoch {
        let start_millis = self.start_millis.get().copied().unwrap_or_default();
        let loss_epoch = self.loss_epoch.get().copied().unwrap_or_default();
        context.get_consortium().get_epoch_at(start_millis).max(loss_epoch)
    }

    /// Removes or replaces the `planned` records that could contradict a final entry or a receipt.
    /// `unix_millis` is the planner's time.
    pub fn restrict_records(
        &self,
        context: &NodeContext,
        planned: Vec<Record>,
        unix_millis: u64,
    ) -> Vec<Record> {
        self.observe_time(context, unix_millis);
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

    /// Converts the times of the start and the loss once, so that no later jump of a clock moves them.
    fn observe_time(&self, context: &NodeContext, unix_millis: u64) {
        let consortium = context.get_consortium();
        // A logical time is stored in the log, and has no relation to durations.
        if unix_millis == 0 || consortium.get_latest().timing.clock == ClockKind::Logical {
            return;
        }
        let convert = |time: Instant| unix_millis.saturating_sub(time.elapsed().as_millis() as u64);
        if let Some(loss_time) = context.replica.get_log_loss_time() {
            self.loss_epoch.get_or_init(|| consortium.get_epoch_at(convert(loss_time)));
        }
        let _ = self.start_millis.set(convert(self.process_start_time));
    }
}
