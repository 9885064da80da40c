//! From the shards' findings to the group's vote.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_consensus::ReplicaStatus;
use sodalis_ledger::StoreBody;
use sodalis_net::{CallError, Peer};
use sodalis_protocol::epoch::{GroupState, LocalVote, Record, RosterNode};
use sodalis_protocol::ledger::{AbortReason, compute_body_hash};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Digest, Epoch};
use sodalis_sketch::Findings;
use tokio::time::{sleep, timeout};

use super::Evaluation;
use super::messages::{ShardId, get_only_attachment};
use crate::context::{NodeContext, create_peer};
use crate::control::broadcast_body;
use crate::replication::write_copies;
use sodalis_protocol::epoch::rank_nodes_from;

/// An evaluator sends its findings again if the group has not voted after this long.
const VOTE_TIMEOUT: Duration = Duration::from_secs(5);
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A copy of the body is hedged after this delay plus its transfer time at this rate.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(25);
const HEDGE_BYTES_PER_SECOND: f64 = 40e6;

/// Hands the leader a shard's encoded findings, which are the only attachment.
///
/// The call stays open until the group has voted, so the evaluator notices a leader's restart.
#[derive(Serialize, Deserialize)]
pub struct ReportFindings(ShardId);

impl Rpc for ReportFindings {
    const METHOD: &'static str = "evaluation.report.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = ();
}

/// The findings of one epoch that have reached this node, by shard.
#[derive(Default)]
pub struct Collection {
    findings: BTreeMap<usize, Bytes>,
    /// Held by the call that is committing the result.
    commit_lock: Arc<tokio::sync::Mutex<()>>,
}

pub fn is_vote_pending(state: &GroupState, epoch: Epoch) -> bool {
    let open = state.get_open_epochs().get(&epoch);
    !state.are_shares_obsolete(epoch) && open.is_none_or(|open| open.vote.is_none())
}

impl Evaluation {
    /// Keeps the current leader supplied with `findings` until the group has voted.
    pub(super) async fn report_findings(&self, shard_id: ShardId, findings: &Bytes) {
        let mut timer = self.start_timer(shard_id);
        let mut statuses = self.context.replica.watch_status();
        while is_vote_pending(&self.context.replica.get_state(), shard_id.epoch) {
            // A leader that lost power may return in a new term while the old call is unanswered.
            let get_leadership = |status: &ReplicaStatus| (self.find_leader(status), status.term);
            let leadership = get_leadership(&statuses.borrow());
            let report = async {
                if let (Some(peer), _) = &leadership {
                    let (request, attachments) = (ReportFindings(shard_id), vec![findings.clone()]);
                    let client = &self.context.client;
                    let call =
                        client.call_with_attachments(peer, &request, attachments, 3 * VOTE_TIMEOUT);
                    if let Err(error) = call.await {
                        tracing::debug!(?shard_id, %error, "cannot report findings");
                    }
                }
                sleep(RETRY_DELAY).await;
            };
            tokio::select! {
                biased;
                () = self.wait_for_vote(shard_id.epoch) => {}
                Ok(_) = statuses.wait_for(|status| get_leadership(status) != leadership) => {}
                () = report => {}
            }
        }
        timer.finish_stage("collect");
    }

    fn find_leader(&self, status: &ReplicaStatus) -> Option<Peer> {
        Some(create_peer(self.context.group, &status.get_leader_node()?.address))
    }

    async fn wait_for_vote(&self, epoch: Epoch) {
        // The replica outlives this call, so the channel stays open.
        let _ = self
            .context
            .replica
            .watch_state()
            .wait_for(|state| !is_vote_pending(state, epoch))
            .await;
    }

    /// Any node may commit the result, so a deposed leader does no harm.
    pub(super) async fn serve_report(
        self: Arc<Self>,
        ReportFindings(ShardId { epoch, shard }): ReportFindings,
        attachments: Vec<Bytes>,
    ) -> Result<(), CallError> {
        let findings = get_only_attachment(attachments)?;
        let shard_count = self.context.create_layout(epoch).get_shard_count();
        if shard >= shard_count {
            return Err(CallError::Invalid(format!("shard {shard} is not below {shard_count}")));
        }
        if !is_vote_pending(&self.context.replica.get_state(), epoch) {
            return Ok(());
        }
        let complete_findings = {
            let mut collections = self.collections.lock();
            let Collection { findings: collected, commit_lock } =
                collections.entry(epoch).or_default();
            collected.insert(shard, findings);
            let guard = commit_lock.clone().try_lock_owned().ok();
            guard.filter(|_| collected.len() == shard_count).map(|guard| (collected.clone(), guard))
        };
        match complete_findings {
            Some((findings, _guard)) => self.commit_result(epoch, findings).await,
            None => timeout(VOTE_TIMEOUT, self.wait_for_vote(epoch))
                .await
                .map_err(|_| CallError::Unavailable(format!("epoch {epoch} has no vote yet"))),
        }
    }

    async fn commit_result(
        &self,
        epoch: Epoch,
        findings: BTreeMap<usize, Bytes>,
    ) -> Result<(), CallError> {
        let mut timer = self.stages.start_timer(epoch, "result");
        let (body, body_hash) =
            self.context.host.run_compute(move || merge_findings(&findings)).await?;
        timer.finish_stage("merge");
        self.replicate_body(epoch, body).await?;
        timer.finish_stage("store_body");
        self.context
            .commit_record(Record::Vote { epoch, vote: LocalVote::Publish { body_hash } })
            .await?;
        timer.finish_stage("vote");
        Ok(())
    }

    /// Returns once `body` is durable on two nodes. The other live nodes get it in the background,
    /// so that they can serve it as soon as the entry is final.
    async fn replicate_body(&self, epoch: Epoch, body: Bytes) -> Result<(), CallError> {
        let roster = self.context.replica.get_state().get_roster(self.context.group).clone();
        let own_index = roster.nodes.iter().position(|node| node.name == self.context.name);
        let ranking = rank_nodes_from(&roster, own_index.unwrap_or(0));
        let hedge_delay =
            MIN_HEDGE_DELAY + Duration::from_secs_f64(body.len() as f64 / HEDGE_BYTES_PER_SECOND);
        let store_on_node =
            |node: &RosterNode| store_body(self.context.clone(), node.clone(), epoch, body.clone());
        let contacted_nodes =
            write_copies(vec![ranking], hedge_delay, |node, _| store_on_node(node)).await?;
        let others = roster.list_live_nodes().filter(|node| !contacted_nodes.contains(&node.name));
        let addresses = others.map(|node| node.address.clone()).collect();
        tokio::spawn(broadcast_body(self.context.clone(), epoch, body, addresses));
        Ok(())
    }

    /// Returns once the group has voted; an earlier vote stands.
    pub(super) async fn vote_to_abort(&self, epoch: Epoch, reason: AbortReason) {
        let record = Record::Vote { epoch, vote: LocalVote::Abort(reason) };
        while self.context.commit_record(record.clone()).await.is_err() {
            sleep(RETRY_DELAY).await;
        }
    }
}

fn merge_findings(findings: &BTreeMap<usize, Bytes>) -> Result<(Bytes, Digest), CallError> {
    let body = Findings::merge_encoded(&Vec::from_iter(findings.values()))
        .map_err(CallError::from_invalid_request)?;
    let body_hash = compute_body_hash(&body);
    Ok((body.into(), body_hash))
}

async fn store_body(
    context: Arc<NodeContext>,
    node: RosterNode,
    epoch: Epoch,
    body: Bytes,
) -> Result<(), CallError> {
    if node.name == context.name {
        let write = timeout(STORE_TIMEOUT, context.ledger.store_body(epoch, body)).await;
        return write
            .map_err(CallError::from_unavailability)?
            .map(drop)
            .map_err(CallError::from_unavailability);
    }
    let (peer, request) = (create_peer(context.group, node.address), StoreBody { epoch });
    context.client.call_with_attachments(&peer, &request, vec![body], STORE_TIMEOUT).await.map(drop)
}
