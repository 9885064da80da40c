//! Keeps a leader from contradicting what its group signed before it lost its Raft log.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use sodalis_protocol::Epoch;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{LocalVote, Record};
use sodalis_protocol::ledger::{AbortReason, Outcome};

use super::ledger_sync::list_other_nodes;
use crate::context::NodeContext;

/// Lasts for one leadership.
#[derive(Default)]
pub struct LogLossGuard {
    /// The epochs before it closed before the loss, so the group may have signed anything for them.
    end_epoch: OnceLock<Epoch>,
    is_ledger_current: AtomicBool,
}

impl LogLossGuard {
    /// Waits for the final entries that other processes hold. Never returns.
    pub async fn collect_final_entries(&self, context: &NodeContext) {
        if context.replica.get_log_loss_time().is_some() {
            let head_epoch = || context.ledger.get_head().next_epoch;
            let finalization = async {
                while self.end_epoch.get().is_none_or(|&end_epoch| head_epoch() < end_epoch) {
                    tokio::time::sleep(super::leader::IDLE_TICK).await;
                }
            };
            tokio::select! {
                biased;
                () = finalization => {}
                () = context.ledger.wait_until_current(&context.client, || list_other_nodes(context)) => {}
            }
        }
        self.is_ledger_current.store(true, Ordering::Relaxed);
        std::future::pending().await
    }

    /// Removes or replaces the `planned` records that could contradict a final entry or a receipt.
    /// `unix_millis` is the planner's time.
    pub fn restrict_records(
        &self,
        context: &NodeContext,
        planned: Vec<Record>,
        unix_millis: u64,
    ) -> Vec<Record> {
        let end_epoch = self.find_end_epoch(context, unix_millis).unwrap_or_default();
        let is_final = |epoch| epoch < context.ledger.get_head().next_epoch;
        let is_ledger_current = self.is_ledger_current.load(Ordering::Relaxed);
        let restrict_seal = |epoch, seal| match epoch < end_epoch {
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

    fn find_end_epoch(&self, context: &NodeContext, unix_millis: u64) -> Option<Epoch> {
        let loss_time = context.replica.get_log_loss_time().filter(|_| unix_millis > 0)?;
        Some(*self.end_epoch.get_or_init(|| {
            let consortium = context.get_consortium();
            match consortium.get_latest().timing.clock {
                ClockKind::System => consortium.get_epoch_at(
                    unix_millis.saturating_sub(loss_time.elapsed().as_millis() as u64),
                ),
                // A logical time is stored in the log, and has restarted with it.
                ClockKind::Logical => consortium.get_genesis().next_epoch,
            }
        }))
    }
}
