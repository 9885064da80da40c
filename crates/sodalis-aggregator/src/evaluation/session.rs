//! One node's evaluation of one shard in one triple, over as many attempts as its groups need.
//!
//! A session lasts until its epoch's outcome is decided, also after it has its findings, because
//! another group may lose its evaluator and need the shard redone.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join3, try_join3};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use sodalis_ledger::compress_body;
use sodalis_mpc::{EvaluationParameters, MpcError, PartyIndex, evaluate_shard};
use sodalis_net::CallError;
use sodalis_net::timeouts::{COUNTERPART_TIMEOUT, MAX_RETRY_DELAY, MIN_RETRY_DELAY};
use sodalis_protocol::ledger::AbortReason;
use sodalis_protocol::rpc::Lane;
use sodalis_protocol::{Digest, GroupId, Triple};
use tokio::sync::{SetOnce, mpsc, watch};

use super::Evaluation;
use super::channel::{ReceiveQueue, SequencedChannel, create_channel};
use super::evaluator::ShardEvaluator;
use super::messages::{DeliverMessages, Hello, SessionId, ShardId};
use super::rendezvous::{Attempt, Rendezvous};
use crate::context::{NodeContext, create_peer};
use crate::waiting::wait_for_value;

/// Bounds the work that another group can cause in one triple, and its chances against the verification.
const MAX_ATTEMPT_COUNT: usize = 32;
const MAX_MESSAGES_PER_CALL: usize = 8;

pub struct Session {
    context: Arc<NodeContext>,
    pub id: SessionId,
    pub evaluator: Arc<ShardEvaluator>,
    pub rendezvous: watch::Sender<Rendezvous>,
    /// The id of the latest attempt, and its queues by the sender's position in the triple.
    pub receive_queues: watch::Sender<Option<(Digest, [ReceiveQueue; 3])>>,
    /// Set by whatever ends the session.
    failure: SetOnce<(AbortReason, String)>,
}

impl Session {
    /// `triple` must contain the node's group.
    pub fn new(
        context: &Arc<NodeContext>,
        evaluator: Arc<ShardEvaluator>,
        triple: Triple,
    ) -> Arc<Self> {
        let rendezvous =
            Rendezvous::new(triple, context.group, context.host.generate_public_random());
        Arc::new(Self {
            context: context.clone(),
            id: SessionId { shard_id: evaluator.shard_id, triple },
            evaluator,
            rendezvous: watch::Sender::new(rendezvous),
            receive_queues: watch::Sender::new(None),
            failure: SetOnce::new(),
        })
    }

    /// Runs until it is cancelled, a check fails, or it has used all its attempts.
    pub(super) async fn run_session(self: Arc<Self>, evaluation: Arc<Evaluation>) {
        let [next, previous] = self.id.triple.get_peers(self.context.group);
        let work = join3(
            self.greet_counterpart(next),
            self.greet_counterpart(previous),
            self.run_attempts(&evaluation),
        );
        let &(reason, ref cause) = tokio::select! {
            biased;
            failure = self.failure.wait() => failure,
            (never, ..) = work => match never {},
        };
        evaluation.get_failure_counter(self.id.triple).inc();
        self.evaluator.record_failure(&evaluation, self.id.triple, reason, cause);
    }

    fn record_failure(&self, reason: AbortReason, cause: impl ToString) {
        // The first failure stands.
        let _ = self.failure.set((reason, cause.to_string()));
    }

    fn get_position(&self, group: GroupId) -> usize {
        self.id.triple.find_position(group).expect("the triple contains the group")
    }

    pub fn create_hello(&self) -> Hello {
        Hello {
            session_id: self.id,
            sender: self.context.name.clone(),
            configuration_hash: self.evaluator.shares.configuration_hash,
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
            let is_repeated = used_ids.len() > 1 && self.evaluator.has_inputs();
            let is_superseded =
                |state: &Rendezvous| state.find_attempt().as_ref() != Some(&attempt);
            tokio::select! {
                biased;
                () = wait_for_value(&self.rendezvous, |state| is_superseded(state).then_some(())) => {}
                Err(cause) = self.run_attempt(evaluation, &attempt, is_repeated) => {
                    let SessionId { shard_id: ShardId { epoch, shard }, triple } = self.id;
                    tracing::info!(%epoch, shard, %triple, cause, "an evaluation attempt was interrupted");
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
        evaluation: &Evaluation,
        attempt: &Attempt,
        is_repeated: bool,
    ) -> Result<(), String> {
        let (channel, receive_queues, mut send_queues) = create_channel();
        self.receive_queues.send_replace(Some((attempt.id, receive_queues)));
        let [to_next, to_previous] = [0, 1].map(|index| {
            let group = self.id.triple.get_peers(self.context.group)[index];
            let queue =
                send_queues[self.get_position(group)].take().expect("the two groups differ");
            self.send_messages(attempt.id, group, &attempt.addresses[index], queue, is_repeated)
        });
        let engine = self.run_engine(evaluation, channel, is_repeated);
        try_join3(engine, to_next, to_previous).await.map(drop)
    }

    async fn run_engine(
        self: &Arc<Self>,
        evaluation: &Evaluation,
        channel: SequencedChannel,
        is_repeated: bool,
    ) -> Result<(), String> {
        let (ShardId { epoch, shard }, consortium) =
            (self.id.shard_id, self.context.get_consortium());
        let configuration = consortium.get_configuration(epoch);
        let parameters = EvaluationParameters {
            min_reporters: configuration.min_reporters,
            member_count: configuration.members.len(),
            context: self.id.compute_context(self.evaluator.shares.configuration_hash),
            has_idle_time: (self.context.get_group_millis())
                .is_ok_and(|now_millis| now_millis < consortium.get_close_millis(epoch)),
            parallelism: evaluation.choose_parallelism(self.id, &self.evaluator.shares.layout),
        };
        let (party, session) =
            (PartyIndex::ALL[self.get_position(self.context.group)], self.clone());
        // The task records its outcome itself, so a new hello cannot discard a failed check.
        let (engine, outcome) = async move {
            let evaluator = &session.evaluator;
            let (layout, events) =
                (&evaluator.shares.layout, evaluator.stream_inputs(session.id.triple));
            match evaluate_shard(channel, party, layout, shard, &parameters, events).await {
                Ok(findings) => _ = evaluator.findings.set(compress_body(findings.encode_bytes())),
                Err(error) if error.is_retryable() => return Err(error.to_string()),
                Err(error @ MpcError::ContextMismatch { .. }) => {
                    session.record_failure(AbortReason::Disagreement, error);
                }
                Err(error) => session.record_failure(AbortReason::VerificationFailed, error),
            }
            Ok(())
        }
        .remote_handle();
        // A faulty group can cause repetitions, so they must not postpone the report of a delay.
        let engine = self.context.progress.computations.monitor_task(engine, !is_repeated);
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
        is_repeated: bool,
    ) -> Result<(), String> {
        let (client, peer) = (&self.context.client, &create_peer(group, address));
        let mut sent_count = 0;
        let send_batch = |payloads: Vec<Bytes>| {
            let request =
                DeliverMessages { session_id: self.id, attempt_id, sequence_number: sent_count };
            sent_count += payloads.len() as u64;
            if !is_repeated {
                self.context.progress.sent_bytes.add_blobs(&payloads);
            }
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
                        Err(error) => return Err(error),
                        Ok(_) => break,
                    }
                    backoff.wait_before_retry().await;
                }
                self.context.speed.delivered_bytes.add_blobs(&payloads);
                Ok(())
            }
        };
        let messages = stream::poll_fn(|task_context| queue.poll_recv(task_context));
        let batches = messages.ready_chunks(MAX_MESSAGES_PER_CALL).map(Ok);
        let sent = batches.try_for_each_concurrent(None, send_batch).await;
        sent.map_err(|error| format!("group {group}: {error}"))
    }
}
