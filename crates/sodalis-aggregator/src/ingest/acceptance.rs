//! One submission's way from its header to a committed `Accept`, and if necessary to two disks.
//!
//! The `Accept` needs each shard in the memory of its evaluator and its standby. The disks are written
//! only once the epoch has stalled; see `journal/second-copy.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use sodalis_net::timeouts::{
    CHECK_TIMEOUT, MAX_RETRY_DELAY, MIN_RETRY_DELAY, compute_check_interval,
};
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{GroupState, Placement, Record, Roster};
use sodalis_protocol::submission::{SubmissionHeader, Verdict};
use sodalis_protocol::{Configuration, Digest};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::{CheckShards, Milestones};
use crate::context::{NodeContext, create_peer};
use crate::stages::StageTimer;
use crate::store::{EpochShares, wait_until_stalled};

/// The longer interval ends within the last quarter's turns, at the default rate of a node's link.
const EARLY_CHECK_INTERVAL_FACTOR: u32 = 5;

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
        context.ticks.wait_for_tick(self.choose_check_interval()).await;
        let generation = self.check_evaluators(false).await;
        timer.finish_stage("check");
        let submission_id = self.submission_id;
        self.wait_for_close().await;
        let record = Record::Accept { epoch, member: member.clone(), submission_id };
        let mut backoff = context.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        while context.replica.get_state().is_accepting(epoch)
            && context.commit_record(record.clone()).await.is_err()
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

    /// Members upload in the order of their names, so the seal waits for the checks of the last
    /// quarter only. A header that is late does not wait at all.
    fn choose_check_interval(&self) -> Duration {
        let (consortium, epoch) = (self.context.get_consortium(), self.header.epoch);
        let Configuration { members, timing, .. } = consortium.get_configuration(epoch);
        let limit = Duration::from_millis(timing.seal_deadline_ms) / 2;
        if !self.context.compute_time_since_close(epoch).is_ok_and(|elapsed| elapsed < limit) {
            return Duration::ZERO;
        }
        let is_early = members.range(&self.header.member..).nth(members.len() / 4).is_some();
        compute_check_interval(members.len())
            * if is_early { EARLY_CHECK_INTERVAL_FACTOR } else { 1 }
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

    /// Returns `None` if a shard has no evaluator.
    async fn check_roster(&self, roster: &Roster, must_be_durable: bool) -> Option<()> {
        let EpochShares { epoch, ref layout, .. } = *self.shares;
        let placement = Placement::new(self.context.group, roster, layout, epoch);
        let mut shards_by_address = BTreeMap::<_, Vec<_>>::new();
        for shard in 0..layout.get_shard_count() {
            let address = placement.find_evaluator(shard)?.address.clone();
            shards_by_address.entry(address).or_default().push(shard);
        }
        let checks = shards_by_address.into_iter().map(|(address, shards)| {
            let (header, submission_id) = (self.header.clone(), self.submission_id);
            self.check_node(address, CheckShards { header, submission_id, shards, must_be_durable })
        });
        join_all(checks).await;
        Some(())
    }

    async fn check_node(&self, address: String, request: CheckShards) {
        let (client, peer) = (&self.context.client, create_peer(self.context.group, address));
        let mut backoff = client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            match client.call_rpc(&peer, &request, CHECK_TIMEOUT).await {
                Ok(missing_shards) => {
                    // An outdated report would make the gateway send a shard that has arrived.
                    let mut reported = self.progress.missing_shards.lock();
                    reported.retain(|shard| !request.shards.contains(shard));
                    if missing_shards.is_empty() {
                        return;
                    }
                    reported.extend(missing_shards);
                }
                Err(error) => {
                    tracing::debug!(peer.address, %error, "cannot check a submission's shards");
                    backoff.wait_before_retry().await;
                }
            }
        }
    }
}
