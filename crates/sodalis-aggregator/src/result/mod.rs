//! From the shards' findings to the group's endorsement.
//!
//! Evaluators report to the leader. It merges their findings into the result body, makes that
//! durable on several nodes, and commits the endorsement. Meanwhile the body spreads to all other
//! nodes. All triples compute the same findings, so the first report of each shard counts.

mod broadcast;
mod fetch;
mod storage;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_consensus::ReplicaStatus;
use sodalis_ledger::{compress_body, decompress_body};
use sodalis_net::timeouts::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, REPORT_TIMEOUT};
use sodalis_net::{CallError, Router};
use sodalis_protocol::epoch::{GroupState, LocalEndorsement, Record};
use sodalis_protocol::ledger::{AbortReason, compute_body_hash};
use sodalis_protocol::rpc::{Access, Rpc};
use sodalis_protocol::{Digest, Epoch};
use sodalis_sketch::Findings;

use crate::context::{NodeContext, create_peer};
use crate::stages::StageMetrics;
use broadcast::receive_body;
pub use fetch::{BodyFetches, GetEndorsedBody};
use storage::store_body;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardId {
    pub epoch: Epoch,
    pub shard: usize,
}

/// Hands the leader a shard's encoded and compressed findings, which are the only attachment.
///
/// The call stays open until the group has endorsed an outcome, so the evaluator notices a leader's
/// restart.
#[derive(Serialize, Deserialize)]
pub struct ReportFindings(ShardId);

impl Rpc for ReportFindings {
    const METHOD: &'static str = "evaluation.report.v1";
    const ACCESS: Access = Access::OwnParty;
    type Response = ();
}

pub struct ResultCollector {
    context: Arc<NodeContext>,
    stages: StageMetrics,
    /// The findings that have reached this node, by epoch and shard.
    findings: Mutex<BTreeMap<Epoch, BTreeMap<usize, Bytes>>>,
}

fn is_endorsement_pending(state: &GroupState, epoch: Epoch) -> bool {
    let open = state.get_open_epochs().get(&epoch);
    !state.are_shares_obsolete(epoch) && open.is_none_or(|open| open.endorsement.is_none())
}

impl ResultCollector {
    pub fn add_routes(
        context: &Arc<NodeContext>,
        stages: &StageMetrics,
        router: &mut Router,
    ) -> Arc<Self> {
        let (context, stages) = (context.clone(), stages.clone());
        router.add_route_with_attachments(&context, receive_body);
        router.add_route_with_attachments(&context, fetch::serve_endorsed_body);
        let collector = Arc::new(Self { context, stages, findings: Mutex::default() });
        router.add_route_with_attachments(&collector, |collector, _, request, attachments| {
            collector.serve_report(request, attachments).map_ok(|()| ((), Vec::new()))
        });
        collector
    }

    /// Keeps the current leader supplied with `findings` until the group has endorsed an outcome.
    pub async fn report_findings(&self, shard_id: ShardId, findings: &Bytes) {
        let (context, request) = (&self.context, ReportFindings(shard_id));
        // A leader that lost power may return in a new term while the old call is unanswered.
        let get_leadership = |status: &ReplicaStatus| {
            (status.get_leader_node().map(|leader| leader.address.clone()), status.term)
        };
        let report_to_leader = async |address: &Option<String>| {
            let Some(address) = address else { return std::future::pending().await };
            let (peer, attachments) = (create_peer(context.group, address), vec![findings.clone()]);
            context.client.call_with_attachments(&peer, &request, attachments, REPORT_TIMEOUT).await
        };
        let report = async || {
            let mut statuses = context.replica.watch_status();
            loop {
                let leadership = get_leadership(&statuses.borrow());
                tokio::select! {
                    biased;
                    Ok(_) = statuses.wait_for(|status| get_leadership(status) != leadership) => {}
                    result = report_to_leader(&leadership.0) => return result.map(drop),
                }
            }
        };
        self.retry_until_endorsed(shard_id.epoch, &report).await;
    }

    /// Endorses an abort in the background; an earlier endorsement stands.
    pub fn endorse_abort(self: &Arc<Self>, epoch: Epoch, reason: AbortReason) {
        let (collector, endorsement) = (self.clone(), LocalEndorsement::Abort(reason));
        tokio::spawn(async move { collector.commit_endorsement(epoch, endorsement).await });
    }

    async fn commit_endorsement(&self, epoch: Epoch, endorsement: LocalEndorsement) {
        let commit =
            || self.context.commit_record(Record::Endorsement { epoch, endorsement }).map_ok(drop);
        self.retry_until_endorsed(epoch, commit).await;
    }

    /// Repeats `attempt` until it succeeds, or the group has endorsed an outcome of `epoch`.
    async fn retry_until_endorsed<F>(&self, epoch: Epoch, attempt: impl Fn() -> F)
    where
        F: Future<Output = Result<(), CallError>>,
    {
        let mut backoff = self.context.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let retry = async {
            while let Err(error) = attempt().await {
                tracing::debug!(%epoch, %error, "a step towards the endorsement failed");
                backoff.wait_before_retry().await;
            }
        };
        tokio::select! {
            biased;
            () = self.wait_for_endorsement(epoch) => {}
            () = retry => {}
        }
    }

    async fn wait_for_endorsement(&self, epoch: Epoch) {
        self.context
            .wait_for_state(|state| (!is_endorsement_pending(state, epoch)).then_some(()))
            .await;
    }

    /// Any node may commit the result, so a deposed leader does no harm.
    async fn serve_report(
        self: Arc<Self>,
        ReportFindings(ShardId { epoch, shard }): ReportFindings,
        mut attachments: Vec<Bytes>,
    ) -> Result<(), CallError> {
        let shard_count = self.context.create_layout(epoch).get_shard_count();
        let findings = attachments.pop().filter(|_| shard < shard_count).ok_or_else(|| {
            CallError::Invalid(format!("expected the findings of a shard below {shard_count}"))
        })?;
        let findings = decompress_body(findings).map_err(CallError::from_invalid_request)?;
        {
            let (mut epochs, state) = (self.findings.lock(), self.context.replica.get_state());
            epochs.retain(|epoch, _| is_endorsement_pending(&state, *epoch));
            self.context.progress.record_report(epoch, shard, &state);
            let collected = epochs.entry(epoch).or_default();
            if collected.insert(shard, findings).is_none() && collected.len() == shard_count {
                tokio::spawn(self.clone().commit_result(epoch, collected.clone()));
            }
        }
        self.wait_for_endorsement(epoch).await;
        Ok(())
    }

    async fn commit_result(self: Arc<Self>, epoch: Epoch, findings: BTreeMap<usize, Bytes>) {
        let (context, mut timer) = (&self.context, self.stages.start_timer(epoch, "result"));
        let merge = move || merge_findings(findings);
        let (body, body_hash) = match context.host.run_compute(merge).await {
            Ok(merged) => merged,
            Err(error) => {
                tracing::error!(%epoch, %error, "cannot merge the findings; endorsing an abort");
                return self.endorse_abort(epoch, AbortReason::VerificationFailed);
            }
        };
        timer.finish_stage("merge");
        self.retry_until_endorsed(epoch, || store_body(context, epoch, &body)).await;
        timer.finish_stage("store_body");
        self.commit_endorsement(epoch, LocalEndorsement::Publish { body_hash }).await;
        timer.finish_stage("vote");
    }
}

fn merge_findings(findings: BTreeMap<usize, Bytes>) -> anyhow::Result<(Bytes, Digest)> {
    let body = Findings::merge_encoded(&Vec::from_iter(findings.values()))?;
    let body_hash = compute_body_hash(&body);
    Ok((compress_body(body), body_hash))
}
