//! One node's evaluation of one shard, over as many attempts as the three groups need.
//!
//! A session lasts until its epoch is final, also after it has its findings, because another
//! group may lose its evaluator and need the shard redone.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join4, ready, try_join3};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use sodalis_ledger::compress_body;
use sodalis_mpc::{EvaluationParameters, InputEvent, MpcError, PartyIndex, evaluate_shard};
use sodalis_net::CallError;
use sodalis_net::timeouts::{
    COUNTERPART_TIMEOUT, MAX_RETRY_DELAY, MIN_RETRY_DELAY, compute_arrival_interval,
};
use sodalis_protocol::epoch::GroupState;
use sodalis_protocol::ledger::AbortReason;
use sodalis_protocol::rpc::Lane;
use sodalis_protocol::{Digest, GroupId, Name, PerGroup, Triple};
use sodalis_sketch::{Parallelism, ShardInput};
use tokio::sync::{SetOnce, mpsc, watch};

use super::Evaluation;
use super::channel::{ReceiveQueue, SequencedChannel, create_channel};
use super::messages::{DeliverMessages, Hello, ShardId};
use super::rendezvous::{Attempt, Rendezvous};
use crate::context::{NodeContext, create_peer};
use crate::store::{CheckedShard, EpochShares};
use crate::waiting::wait_for_value;

/// Bounds the work that another group can cause, and its chances against the verification.
const MAX_ATTEMPT_COUNT: usize = 32;
const MAX_MESSAGES_PER_CALL: usize = 8;

pub struct Session {
    context: Arc<NodeContext>,
    shard_id: ShardId,
    pub shares: Arc<EpochShares>,
    pub rendezvous: watch::Sender<Rendezvous>,
    /// The id of the latest attempt, and its queues by sender.
    pub receive_queues: watch::Sender<Option<(Digest, PerGroup<ReceiveQueue>)>>,
    /// The hash of the committed manifest, and its contributors' shares.
    inputs: SetOnce<(Digest, Vec<ShardInput>)>,
    /// Every attempt has the same inputs, and so the same encoded findings.
    findings: SetOnce<Bytes>,
    /// Set by whatever makes the group vote to abort.
    failure: SetOnce<(AbortReason, String)>,
}

impl Session {
    pub fn new(context: &Arc<NodeContext>, shares: Arc<EpochShares>, shard: usize) -> Arc<Self> {
        let rendezvous = Rendezvous::new(context.group, context.host.generate_public_random());
        Arc::new(Self {
            context: context.clone(),
            shard_id: ShardId { epoch: shares.epoch, shard },
            shares,
            rendezvous: watch::Sender::new(rendezvous),
            receive_queues: watch::Sender::new(None),
            inputs: SetOnce::new(),
            findings: SetOnce::new(),
            failure: SetOnce::new(),
        })
    }

    /// Runs until it is cancelled, or until a failure has made the group vote to abort.
    pub(super) async fn run_session(self: Arc<Self>, evaluation: Arc<Evaluation>) {
        let [next, previous] = Triple::ABC.get_peers(self.context.group);
        let work = join4(
            self.greet_counterpart(next),
            self.greet_counterpart(previous),
            self.load_inputs_and_report(&evaluation),
            self.run_attempts(&evaluation),
        );
        let &(reason, ref cause) = tokio::select! {
            biased;
            failure = self.failure.wait() => failure,
            (never, ..) = work => match never {},
        };
        let ShardId { epoch, shard } = self.shard_id;
        tracing::error!(%epoch, shard, %reason, cause, "the evaluation failed; voting to abort");
        evaluation.results.vote_to_abort(epoch, reason);
    }

    fn record_failure(&self, reason: AbortReason, cause: impl ToString) {
        // The first failure stands.
        let _ = self.failure.set((reason, cause.to_string()));
    }

    async fn load_inputs_and_report(&self, evaluation: &Evaluation) {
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
            Ok(inputs) => _ = self.inputs.set((manifest.compute_hash(), inputs)),
            Err(error) => return self.record_failure(AbortReason::LostShares, error),
        }
        timer.finish_stage("load");
        let findings = self.findings.wait().await;
        timer.finish_stage("evaluate");
        evaluation.results.report_findings(self.shard_id, findings).await;
        timer.finish_stage("collect");
    }

    /// Returns each shard that has arrived or arrives, until the manifest's inputs are here.
    fn stream_inputs(self: &Arc<Self>) -> impl Stream<Item = InputEvent> + use<> {
        // An early input that the manifest omits makes the root start again. So a member that the
        // previous epoch lacked, and that is probably late again, joins only after the manifest.
        let state = self.context.replica.get_state();
        let previous_manifest = (state.get_final_epochs().values().next_back())
            .and_then(|last| last.entry.outcome.get_manifest().cloned());
        let is_expected = move |member: &Name| {
            previous_manifest.as_ref().is_none_or(|it| it.contributors.contains_key(member))
        };
        let events = stream::unfold(Some((self.clone(), 0..0)), async |position| {
            let (session, mut batch) = position?;
            let arrival = tokio::select! {
                biased;
                (hash, inputs) = session.inputs.wait() => {
                    let (manifest_hash, inputs) = (hash.0, inputs.clone());
                    return Some(((None, InputEvent::Manifest { manifest_hash, inputs }), None));
                }
                shard = session.take_arrival(&mut batch) => shard,
            };
            let event = InputEvent::Arrival(arrival.input.clone());
            Some(((Some(arrival), event), Some((session, batch))))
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

    pub fn create_hello(&self) -> Hello {
        Hello {
            shard_id: self.shard_id,
            sender: self.context.name.clone(),
            configuration_hash: self.shares.configuration_hash,
            nonce: self.rendezvous.borrow().get_own_nonce(),
        }
    }

    pub fn receive_hello(&self, group: GroupId, hello: &Hello) {
        self.context.progress.record_step();
        self.rendezvous.send_modify(|state| state.receive_nonce(group, &hello.sender, hello.nonce));
    }

    /// Exchanges hellos again whenever the counterpart in `group` or the own nonce changes.
    async fn greet_counterpart(&self, group: GroupId) -> Infallible {
        let client = &self.context.client;
        let find_greeting = |state: &Rendezvous| {
            let (name, address) = state.find_counterpart(group)?;
            Some((name.clone(), create_peer(group, address), state.get_own_nonce()))
        };
        loop {
            let greeting = wait_for_value(&self.rendezvous, find_greeting).await;
            let exchange_hellos = async {
                let (name, peer, _) = &greeting;
                client.prepare_connection(peer, Lane::Bulk);
                let mut backoff = client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                loop {
                    match client.call_rpc(peer, &self.create_hello(), COUNTERPART_TIMEOUT).await {
                        Ok(hello) if hello.sender == *name => {
                            break self.receive_hello(group, &hello);
                        }
                        _ => backoff.wait_before_retry().await,
                    }
                }
                wait_for_value(&self.rendezvous, |state| state.lacks_nonce(group).then_some(()))
                    .await
            };
            let is_outdated = |state: &Rendezvous| find_greeting(state).as_ref() != Some(&greeting);
            tokio::select! {
                biased;
                () = wait_for_value(&self.rendezvous, |state| is_outdated(state).then_some(())) => {}
                () = exchange_hellos => {}
            }
        }
    }

    async fn run_attempts(self: &Arc<Self>, evaluation: &Evaluation) {
        let mut used_ids = BTreeSet::new();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let attempt = wait_for_value(&self.rendezvous, Rendezvous::find_attempt).await;
            // A second run under one id could consume the messages of the first.
            if !used_ids.insert(attempt.id) {
                self.rendezvous.send_modify(Rendezvous::replace_own_nonce);
                continue;
            }
            evaluation.attempts.inc();
            let parallelism = evaluation.choose_parallelism(self.shard_id, &self.shares.layout);
            let is_superseded =
                |state: &Rendezvous| state.find_attempt().as_ref() != Some(&attempt);
            tokio::select! {
                biased;
                () = wait_for_value(&self.rendezvous, |state| is_superseded(state).then_some(())) => {}
                Err(cause) = self.run_attempt(&attempt, parallelism) => {
                    let ShardId { epoch, shard } = self.shard_id;
                    tracing::info!(%epoch, shard, cause, "an evaluation attempt was interrupted");
                    self.rendezvous.send_modify(Rendezvous::replace_own_nonce);
                }
            }
        }
        let cause = format!("{MAX_ATTEMPT_COUNT} attempts were started");
        self.record_failure(AbortReason::Timeout, cause);
    }

    /// Returns an error if a new attempt is needed.
    async fn run_attempt(
        self: &Arc<Self>,
        attempt: &Attempt,
        parallelism: Parallelism,
    ) -> Result<(), String> {
        let (channel, receive_queues, mut send_queues) = create_channel();
        self.receive_queues.send_replace(Some((attempt.id, receive_queues)));
        let [to_next, to_previous] = [0, 1].map(|index| {
            let group = Triple::ABC.get_peers(self.context.group)[index];
            let queue = send_queues[group].take().expect("the two groups differ");
            self.send_messages(attempt.id, group, &attempt.addresses[index], queue)
        });
        try_join3(self.run_engine(channel, parallelism), to_next, to_previous).await.map(drop)
    }

    async fn run_engine(
        self: &Arc<Self>,
        channel: SequencedChannel,
        parallelism: Parallelism,
    ) -> Result<(), String> {
        let (ShardId { epoch, shard }, consortium) = (self.shard_id, self.context.get_consortium());
        let configuration = consortium.get_configuration(epoch);
        let parameters = EvaluationParameters {
            min_reporters: configuration.min_reporters,
            member_count: configuration.members.len(),
            context: self.shard_id.compute_context(self.shares.configuration_hash),
            has_idle_time: (self.context.get_group_millis())
                .is_ok_and(|now_millis| now_millis < consortium.get_close_millis(epoch)),
            parallelism,
        };
        let (party, session) = (PartyIndex::ALL[self.context.group.get_index()], self.clone());
        // The task records its outcome itself, so a new hello cannot discard a failed check.
        let (engine, outcome) = async move {
            let (layout, events) = (&session.shares.layout, session.stream_inputs());
            match evaluate_shard(channel, party, layout, shard, &parameters, events).await {
                Ok(findings) => _ = session.findings.set(compress_body(findings.encode_bytes())),
                Err(error) if error.is_retryable() => return Err(error.to_string()),
                Err(error @ MpcError::ContextMismatch { .. }) => {
                    session.record_failure(AbortReason::Disagreement, error);
                }
                Err(error) => session.record_failure(AbortReason::VerificationFailed, error),
            }
            Ok(())
        }
        .remote_handle();
        let engine = self.context.progress.computations.monitor_task(engine);
        self.context.host.spawn_compute(Box::pin(engine));
        outcome.await
    }

    /// Returns once the engine has dropped its channel and all its messages to `group` are delivered.
    /// Fails if the counterpart is in another attempt.
    async fn send_messages(
        &self,
        attempt_id: Digest,
        group: GroupId,
        address: &str,
        mut queue: mpsc::UnboundedReceiver<Bytes>,
    ) -> Result<(), String> {
        let (client, peer) = (&self.context.client, &create_peer(group, address));
        let mut sent_count = 0;
        let send_batch = |payloads: Vec<Bytes>| {
            let request = DeliverMessages {
                shard_id: self.shard_id,
                attempt_id,
                sequence_number: sent_count,
            };
            sent_count += payloads.len() as u64;
            self.context.progress.record_step();
            async move {
                let mut backoff = client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                let send_request = || {
                    client.call_with_attachments(
                        peer,
                        &request,
                        payloads.clone(),
                        COUNTERPART_TIMEOUT,
                    )
                };
                loop {
                    match send_request().await {
                        Err(CallError::Connection(_) | CallError::Timeout(_)) => {}
                        result => return result.map(drop),
                    }
                    backoff.wait_before_retry().await;
                }
            }
        };
        let messages = stream::poll_fn(|task_context| queue.poll_recv(task_context));
        let batches = messages.ready_chunks(MAX_MESSAGES_PER_CALL).map(Ok);
        let sent = batches.try_for_each_concurrent(None, send_batch).await;
        sent.map_err(|error| format!("group {group}: {error}"))
    }
}
