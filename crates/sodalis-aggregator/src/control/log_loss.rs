//! Keeps a leader from contradicting what its group signed before it lost its Raft log, or returned
//! to an old one.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use sodalis_protocol::Epoch;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{LocalVote, Record, StatementSet};
use sodalis_protocol::ledger::{AbortReason, Outcome};
use tokio::sync::watch;
use tokio::time::Instant;

use super::ledger_sync::list_other_nodes;
use crate::context::NodeContext;

/// The group's times of the starts, in Unix milliseconds, or 0 if there was none.
#[derive(Clone, Copy, Default, PartialEq)]
struct StartTimes {
    process_millis: u64,
    /// When a majority of the voters last started.
    restart_millis: u64,
    /// When a majority last started without a log. The group may have acknowledged anything in the
    /// epochs that had closed.
    loss_millis: u64,
}

impl StartTimes {
    /// Returns the epochs of `process_millis`, `restart_millis` and `loss_millis`.
    fn list_epochs(self, context: &NodeContext) -> [Epoch; 3] {
        let consortium = context.get_consortium();
        [self.process_millis, self.restart_millis, self.loss_millis]
            .map(|millis| consortium.get_epoch_at(millis))
    }
}

/// Lasts for one leadership.
pub struct LogLossGuard {
    process_start_time: Instant,
    restart_time: OnceLock<Option<Instant>>,
    loss_time: OnceLock<Instant>,
    /// `None` until the time is known. Its receivers wake when one of the epochs changes.
    times: watch::Sender<Option<StartTimes>>,
    is_ledger_current: AtomicBool,
}

impl LogLossGuard {
    pub fn new(process_start_time: Instant) -> Self {
        let (restart_time, loss_time, times, is_ledger_current) = Default::default();
        Self { process_start_time, restart_time, loss_time, times, is_ledger_current }
    }

    /// Waits for the final entries that other processes hold, if the group may have signed any
    /// without this node knowing it. Never returns.
    pub async fn collect_final_entries(&self, context: &NodeContext) {
        let mut changes = self.times.subscribe();
        loop {
            let times = *changes.borrow_and_update();
            let collection = async {
                if let Some(times) = times {
                    wait_for_final_entries(context, times).await;
                    self.is_ledger_current.store(true, Ordering::Relaxed);
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                () = collection => {}
            }
        }
    }

    fn get_times(&self) -> StartTimes {
        self.times.borrow().unwrap_or_default()
    }

    pub fn get_restart_millis(&self) -> u64 {
        self.get_times().restart_millis
    }

    /// Marks the seals that may lack accepted submissions, or withholds all until the time is known.
    pub fn restrict_statements(&self, context: &NodeContext, statement_set: &mut StatementSet) {
        [_, statement_set.restart_epoch, _] = self.get_times().list_epochs(context);
        if self.times.borrow().is_none() {
            statement_set.epochs.clear();
        }
    }

    /// Removes or replaces the `planned` records that could contradict a final entry or a receipt.
    pub fn restrict_records(&self, context: &NodeContext, mut planned: Vec<Record>) -> Vec<Record> {
        if context.is_restored() {
            planned.retain(|record| matches!(record, Record::SetRoster { group, .. } if *group != context.group));
        }
        let [process_epoch, restart_epoch, loss_epoch] = self.get_times().list_epochs(context);
        // The first epoch that closed after the starts of both this process and a majority.
        let end_epoch = process_epoch.max(restart_epoch);
        // Only both other groups' times show that this group's clocks have dated a restart too early.
        let is_restart_dated = self.get_restart_millis() == 0
            || context.probes.clock_limit.find_other_millis(context.group).is_some();
        let is_final = |epoch| epoch < context.ledger.get_head().next_epoch;
        let is_ledger_current = self.is_ledger_current.load(Ordering::Relaxed);
        let restrict_seal = |epoch, seal| match epoch < loss_epoch {
            // The seal could lack submissions that the group has acknowledged.
            true => Record::Vote { epoch, vote: LocalVote::Abort(AbortReason::LostShares) },
            false => seal,
        };
        let mut is_entry_withheld = false;
        let restrict_record = |record| match record {
            // It would have no effect, and be proposed again at once.
            Record::Finalize(_) if is_entry_withheld => None,
            Record::Finalize(ref entry)
                if entry.outcome == Outcome::Failed
                    && (is_final(entry.epoch)
                        || (entry.epoch < end_epoch && !is_ledger_current)) =>
            {
                is_entry_withheld = true;
                None
            }
            Record::Vote { epoch, vote: LocalVote::Abort(_) } if is_final(epoch) => None,
            Record::Manifest(_) | Record::SealWithManifest { .. } if !is_restart_dated => None,
            Record::Seal { epoch } => Some(restrict_seal(epoch, record)),
            Record::SealWithManifest { ref manifest, .. } => {
                Some(restrict_seal(manifest.epoch, record))
            }
            record => Some(record),
        };
        planned.into_iter().filter_map(restrict_record).collect()
    }

    /// Dates the starts by the latest time that has been plausible, so that they move with the
    /// correction of a clock that was behind, and with no step back. `unix_millis` is the planner's time.
    pub fn observe_time(&self, context: &NodeContext, unix_millis: u64) {
        // A logical time is stored in the log, and has no relation to durations.
        if context.get_consortium().get_latest().timing.clock == ClockKind::Logical {
            self.times.send_if_modified(|times| times.replace(StartTimes::default()).is_none());
        } else if unix_millis > 0 {
            // The voters' corrected clocks reach the planner later than the other groups' times.
            let lag_millis = context.probes.clock_limit.compute_lag_millis(context, unix_millis);
            let convert = |time: &Instant| {
                (unix_millis + lag_millis).saturating_sub(time.elapsed().as_millis() as u64)
            };
            let restarts = context.replica.get_majority_restarts();
            let restart_time = self.restart_time.get_or_init(|| restarts.last);
            let loss_time = restarts.last_without_log.map(|it| self.loss_time.get_or_init(|| it));
            let old = self.get_times();
            let new = StartTimes {
                process_millis: old.process_millis.max(convert(&self.process_start_time)),
                restart_millis: old.restart_millis.max(restart_time.as_ref().map_or(0, convert)),
                loss_millis: old.loss_millis.max(loss_time.map_or(0, convert)),
            };
            self.times.send_if_modified(|times| {
                let old_epochs = times.replace(new).map(|old| old.list_epochs(context));
                let has_changed = old_epochs != Some(new.list_epochs(context));
                self.is_ledger_current.fetch_and(!has_changed, Ordering::Relaxed);
                has_changed
            });
        }
    }
}

async fn wait_for_final_entries(context: &NodeContext, times: StartTimes) {
    let (ledger, client) = (&context.ledger, &context.client);
    let [process_epoch, restart_epoch, loss_epoch] = times.list_epochs(context);
    let finalization = async {
        if let Some(last_epoch) = process_epoch.max(restart_epoch).get_previous() {
            ledger.wait_for_epoch(last_epoch).await;
        }
    };
    let collection = async {
        let (next_epoch, list_peers) = (ledger.get_head().next_epoch, || list_other_nodes(context));
        if restart_epoch > next_epoch {
            let needs_every_group = loss_epoch > next_epoch;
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
}
