//! One submission's way from its header to a committed `Accept`, and if necessary to two disks.
//!
//! The `Accept` needs each shard in the memory of its evaluator and its standby. The disks are written
//! only once the epoch has stalled; see `journal/second-copy.md`.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use sodalis_net::timeouts::{MAX_RETRY_DELAY, MIN_RETRY_DELAY};
use sodalis_protocol::Digest;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{GroupState, Record, Roster};
use sodalis_protocol::submission::{SubmissionHeader, Verdict};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::checks::ShardCheck;
use super::{BatchQueue, CheckSender, Milestones, RecordProposer};
use crate::context::NodeContext;
use crate::stages::StageTimer;
use crate::store::{EpochShares, wait_until_stalled};

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub enum Phase {
    #[default]
    Receiving,
    /// Every shard has arrived, and the `Accept` is committed unless the manifest was decided first.
    Committed,
    /// Every shard also has its durable copies.
    Durable,
}

#[derive(Default)]
pub struct Progress {
    pub phase: watch::Sender<Phase>,
    /// What the evaluators have reported since the gateway's last poll.
    pub missing_shards: Mutex<BTreeSet<usize>>,
}

/// Dropping it stops the work.
pub struct Acceptance {
    pub submission_id: Digest,
    pub progress: Arc<Progress>,
    _task: AbortOnDropHandle<()>,
}

pub struct AcceptanceTask {
    pub context: Arc<NodeContext>,
    pub milestones: Milestones,
    pub checks: Arc<BatchQueue<CheckSender>>,
    pub records: Arc<BatchQueue<RecordProposer>>,
    pub shares: Arc<EpochShares>,
    pub header: Arc<SubmissionHeader>,
    pub submission_id: Digest,
    pub progress: Arc<Progress>,
}

impl AcceptanceTask {
    pub fn spawn_task(self, timer: StageTimer) -> Acceptance {
        let (submission_id, progress) = (self.submission_id, self.progress.clone());
        let run_until_obsolete = async move {
            tokio::select! {
                biased;
                () = self.accept_submission(timer) => {}
                () = self.wait_until_obsolete() => {}
                () = self.shares.deletion.cancelled() => {}
            }
        };
        let _task = AbortOnDropHandle::new(tokio::spawn(run_until_obsolete));
        Acceptance { submission_id, progress, _task }
    }

    async fn wait_until_obsolete(&self) {
        let (context, epoch) = (&self.context, self.header.epoch);
        self.milestones.wait_until(|state| state.are_shares_obsolete(epoch)).await;
        while context.is_before_seal_deadline(epoch) {
            sleep(MAX_RETRY_DELAY).await;
        }
    }

    async fn accept_submission(&self, mut timer: StageTimer) {
        let context = &self.context;
        let SubmissionHeader { epoch, ref member, .. } = *self.header;
        let generation = self.check_evaluators(false).await;
        timer.finish_stage("check");
        let submission_id = self.submission_id;
        self.wait_for_close().await;
        let record = Record::Accept { epoch, member: member.clone(), submission_id };
        let mut backoff = context.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        // A node that had the header earlier may have committed the record.
        while let state = context.replica.get_state()
            && state.is_accepting(epoch)
            && !state.is_accepted(epoch, member, submission_id)
            && self.records.submit_item((), record.clone()).await.is_err()
        {
            backoff.wait_before_retry().await;
        }
        timer.finish_stage("accept");
        self.progress.phase.send_replace(Phase::Committed);

        let is_needed = |state: &GroupState| {
            state
                .find_verdict(epoch, member, submission_id)
                .is_none_or(|it| it == Verdict::Accepted)
                && !state.are_shares_obsolete(epoch)
        };
        let replicate = async {
            tokio::select! {
                biased;
                () = wait_until_stalled(context, &self.shares) => {}
                never = self.supply_new_evaluators(generation) => match never {},
            }
            self.check_evaluators(true).await;
            timer.finish_stage("replicate");
            self.progress.phase.send_replace(Phase::Durable);
        };
        tokio::select! {
            biased;
            () = self.milestones.wait_until(|state| !is_needed(state)) => {}
            () = replicate => {}
        }
    }

    /// A group signs nothing for an epoch before its close, which keeps the fence after a restart short.
    /// A logical clock has no fence, and advances only after the uploads.
    async fn wait_for_close(&self) {
        let timing = self.context.get_consortium().get_configuration(self.header.epoch).timing;
        let close_millis = timing.get_close_millis(self.header.epoch);
        while let now_millis = self.context.get_group_millis().unwrap_or(0)
            && now_millis < close_millis
            && timing.clock == ClockKind::System
        {
            sleep(Duration::from_millis(close_millis - now_millis).min(MAX_RETRY_DELAY)).await;
        }
    }

    /// A node that takes over a shard needs the header, to match the shares that are sent again.
    async fn supply_new_evaluators(&self, mut generation: u64) -> Infallible {
        loop {
            self.wait_for_roster_change(generation).await;
            generation = self.check_evaluators(false).await;
        }
    }

    async fn wait_for_roster_change(&self, generation: u64) {
        let has_changed =
            |state: &GroupState| state.get_roster(self.context.group).generation != generation;
        self.milestones.wait_until(has_changed).await;
    }

    /// Waits until all evaluators of one roster have confirmed their shards. Returns its generation.
    async fn check_evaluators(&self, must_be_durable: bool) -> u64 {
        loop {
            let roster = self.context.get_own_roster();
            tokio::select! {
                biased;
                () = self.wait_for_roster_change(roster.generation) => {}
                Some(()) = self.check_roster(&roster, must_be_durable) => return roster.generation,
            }
        }
    }

    /// Returns `None` if no node is live.
    async fn check_roster(&self, roster: &Arc<Roster>, must_be_durable: bool) -> Option<()> {
        let rankings = self.shares.get_rankings(self.context.group, roster);
        let check_shards = |address, shards| {
            let check = ShardCheck {
                header: self.header.clone(),
                submission_id: self.submission_id,
                shards,
                must_be_durable,
                waited_millis: 0,
            };
            self.check_node(address, check)
        };
        let evaluators = &rankings.shards_by_address;
        let checks =
            evaluators.iter().map(|(address, shards)| check_shards(address, shards.clone()));
        // A leader must know which uploads have started, and any voter may become it. No acceptance waits for that.
        let idle_voters = roster.nodes.iter().filter(|node| {
            !must_be_durable
                && node.is_voter
                && node.is_usable()
                && !evaluators.contains_key(&node.address)
        });
        let notify_voters = async {
            join_all(idle_voters.map(|node| check_shards(&node.address, Vec::new()))).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            mut answers = join_all(checks) => answers.pop(),
            never = notify_voters => never,
        }
    }

    async fn check_node(&self, address: &str, check: ShardCheck) {
        let mut backoff = self.context.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            match self.checks.run_check(address, &check).await {
                Ok(missing_shards) => {
                    // An outdated report would make the gateway send a shard that has arrived.
                    let mut reported = self.progress.missing_shards.lock();
                    reported.retain(|shard| !check.shards.contains(shard));
                    if missing_shards.is_empty() {
                        return;
                    }
                    reported.extend(missing_shards);
                }
                Err(error) => {
                    tracing::debug!(address, %error, "cannot check a submission's shards");
                    backoff.wait_before_retry().await;
                }
            }
        }
    }
}
