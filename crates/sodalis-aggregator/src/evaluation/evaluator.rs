//! One node's work on one shard that all its triples share: the inputs and the findings.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::ready;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use sodalis_mpc::InputEvent;
use sodalis_net::timeouts::compute_arrival_interval;
use sodalis_protocol::epoch::GroupState;
use sodalis_protocol::ledger::AbortReason;
use sodalis_protocol::{Digest, GroupId, Name, Triple};
use sodalis_sketch::GroupShares;
use tokio::sync::SetOnce;

use super::Evaluation;
use super::messages::ShardId;
use crate::context::NodeContext;
use crate::store::{CheckedShard, EpochShares};

struct DecidedInputs {
    manifest_hash: Digest,
    band_contributor_count: usize,
    /// Of the manifest's contributors.
    shares: Vec<GroupShares>,
}

pub struct ShardEvaluator {
    context: Arc<NodeContext>,
    pub shard_id: ShardId,
    pub shares: Arc<EpochShares>,
    inputs: SetOnce<DecidedInputs>,
    /// Every attempt of every triple has the same inputs, and so the same encoded findings.
    pub findings: SetOnce<Bytes>,
    failed_triples: Mutex<BTreeSet<Triple>>,
}

impl ShardEvaluator {
    pub fn new(context: &Arc<NodeContext>, shares: Arc<EpochShares>, shard: usize) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            shard_id: ShardId { epoch: shares.epoch, shard },
            shares,
            inputs: SetOnce::new(),
            findings: SetOnce::new(),
            failed_triples: Mutex::default(),
        })
    }

    pub fn has_inputs(&self) -> bool {
        self.inputs.initialized()
    }

    /// Endorses an abort once every triple with this group has failed. With four groups, one of
    /// those triples excludes the faulty group, which therefore cannot cause the endorsement.
    pub(super) fn record_failure(
        &self,
        evaluation: &Evaluation,
        triple: Triple,
        reason: AbortReason,
        cause: &str,
    ) {
        let mut failed_triples = self.failed_triples.lock();
        failed_triples.insert(triple);
        let mut triples = self.shares.groups.list_triples();
        if triples.all(|it| !it.contains(self.context.group) || failed_triples.contains(&it)) {
            return self.endorse_abort(evaluation, reason, cause);
        }
        let ShardId { epoch, shard } = self.shard_id;
        tracing::error!(%epoch, shard, %triple, %reason, cause, "the evaluation failed in one triple");
        self.context.liveness.report_delay(epoch);
    }

    fn endorse_abort(&self, evaluation: &Evaluation, reason: AbortReason, cause: &str) {
        let ShardId { epoch, shard } = self.shard_id;
        tracing::error!(%epoch, shard, %reason, cause, "the evaluation failed; endorsing an abort");
        evaluation.results.endorse_abort(epoch, reason);
    }

    /// Loads the manifest's inputs, and reports the findings of the first triple that finishes.
    pub(super) async fn load_inputs_and_report(self: Arc<Self>, evaluation: Arc<Evaluation>) {
        let evaluation = &*evaluation;
        let (context, ShardId { epoch, shard }) = (&self.context, self.shard_id);
        let find_manifest = |state: &GroupState| {
            state.get_open_epochs().get(&epoch)?.manifest.clone().filter(|manifest| {
                manifest.configuration_hash == self.shares.configuration_hash
                    && manifest.is_evaluated(&context.get_consortium())
            })
        };
        let manifest = context.wait_for_state(find_manifest).await;
        let mut timer = evaluation.stages.start_timer(epoch, format_args!("shard {shard}"));
        timer.record_stage("manifest", context.compute_time_since_close(epoch).unwrap_or_default());
        match evaluation.store.load_inputs(&self.shares, &manifest, shard).await {
            Ok(shares) => {
                _ = self.inputs.set(DecidedInputs {
                    manifest_hash: manifest.compute_hash(),
                    band_contributor_count: manifest
                        .count_band_contributors(&context.get_consortium()),
                    shares,
                })
            }
            Err(error) => {
                // Nodes and gateways delete their shares after the endorsement deadline.
                let timing = context.get_consortium().get_configuration(epoch).timing;
                let is_overdue = (context.compute_time_since_close(epoch))
                    .is_ok_and(|elapsed| elapsed >= Duration::from_millis(timing.vote_deadline_ms));
                let reason =
                    if is_overdue { AbortReason::Timeout } else { AbortReason::LostShares };
                return self.endorse_abort(evaluation, reason, &error.to_string());
            }
        }
        timer.finish_stage("load");
        let findings = self.findings.wait().await;
        timer.finish_stage("evaluate");
        evaluation.results.report_findings(self.shard_id, findings).await;
        timer.finish_stage("collect");
    }

    /// Returns each shard that has arrived or arrives, until the manifest's inputs are here. The
    /// components are folded for `triple`.
    pub fn stream_inputs(
        self: &Arc<Self>,
        triple: Triple,
    ) -> impl Stream<Item = InputEvent> + use<> {
        // An early input that the manifest omits makes the root start again. So a member that the
        // previous epoch lacked, and that is probably late again, joins only after the manifest.
        let state = self.context.replica.get_state();
        let previous_manifest = (state.get_final_epochs().values().next_back())
            .and_then(|last| last.entry.outcome.get_manifest().cloned());
        let is_expected = move |member: &Name| {
            previous_manifest.as_ref().is_none_or(|it| it.contributors.contains_key(member))
        };
        let group_indices = triple.get_groups().map(GroupId::get_index);
        let fold_shares = move |shares: &GroupShares| shares.fold_components(group_indices);
        let events = stream::unfold(Some((self.clone(), 0..0)), move |position| async move {
            let (evaluator, mut batch) = position?;
            let arrival = tokio::select! {
                biased;
                inputs = evaluator.inputs.wait() => {
                    let manifest = InputEvent::Manifest {
                        manifest_hash: inputs.manifest_hash.0,
                        inputs: inputs.shares.iter().map(fold_shares).collect(),
                        band_contributor_count: inputs.band_contributor_count,
                    };
                    return Some(((None, manifest), None));
                }
                shard = evaluator.take_arrival(&mut batch) => shard,
            };
            let event = InputEvent::Arrival(fold_shares(&arrival.shares));
            Some(((Some(arrival), event), Some((evaluator, batch))))
        });
        events.filter_map(move |(arrival, event)| {
            ready(arrival.is_none_or(|it| is_expected(&it.metadata.member)).then_some(event))
        })
    }

    /// Takes the first of the arrival indices in `batch`. If that is empty, waits for the next batch.
    async fn take_arrival(&self, batch: &mut Range<usize>) -> Arc<CheckedShard> {
        let ShardId { epoch, shard } = self.shard_id;
        let arrival = self.shares.wait_for_arrival(shard, batch.start).await;
        if batch.start == batch.end {
            let member_count = self.context.get_consortium().get_configuration(epoch).members.len();
            self.context.ticks.wait_for_tick(compute_arrival_interval(member_count)).await;
            batch.end = self.shares.count_arrivals(shard);
        }
        batch.start += 1;
        arrival
    }
}
