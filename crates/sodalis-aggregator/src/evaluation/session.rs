//! One node's evaluation of one shard, over as many attempts as the three groups need.
//!
//! A session lasts until its epoch is final, also after it has its findings, because another
//! group may lose its evaluator and need the shard redone.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, try_join};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use sodalis_mpc::{
    EvaluationParameters, InputEvent, MessageKind, PartyIndex, ShardInput, evaluate_shard,
};
use sodalis_protocol::ledger::{AbortReason, Manifest};
use sodalis_protocol::{Digest, GroupId, PerGroup};
use tokio::sync::{SetOnce, mpsc, watch};
use tokio::time::sleep;

use super::Evaluation;
use super::channel::{Mailbox, OutgoingMessage, SequencedChannel, create_channel};
use super::courier::Courier;
use super::messages::{DeliverMessage, Hello, ShardId, wait_for_value};
use super::relay::CounterpartCall;
use super::rendezvous::{Attempt, Rendezvous};
use crate::context::NodeContext;
use crate::stages::StageTimer;

/// Bounds the work that another group can cause, and its chances against the verification.
const MAX_ATTEMPTS: usize = 32;
/// A counterpart that starts later sends its own hello, so these delays are rarely waited for.
const MIN_HELLO_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_HELLO_RETRY_DELAY: Duration = Duration::from_millis(1600);

pub struct Session {
    context: Arc<NodeContext>,
    shard_id: ShardId,
    manifest: Arc<Manifest>,
    manifest_hash: Digest,
    couriers: PerGroup<Courier>,
    pub rendezvous: watch::Sender<Rendezvous>,
    /// The id of the latest attempt, and its mailboxes by sender.
    pub mailboxes: watch::Sender<Option<(Digest, PerGroup<Mailbox>)>>,
    inputs: SetOnce<Arc<[ShardInput]>>,
    /// Every attempt has the same inputs, and so the same encoded findings.
    findings: SetOnce<Bytes>,
    /// Set by whatever makes the group vote to abort.
    failure: SetOnce<(AbortReason, String)>,
}

impl Session {
    pub fn new(evaluation: &Evaluation, manifest: Arc<Manifest>, shard: usize) -> Self {
        let context = evaluation.context.clone();
        let couriers = PerGroup::from_fn(|group| {
            Courier::new(context.clone(), group, evaluation.hedge_policies[group].clone())
        });
        let rendezvous = Rendezvous::new(context.group, context.host.generate_public_random());
        Self {
            context,
            couriers,
            shard_id: ShardId { epoch: manifest.epoch, shard },
            manifest_hash: manifest.compute_hash(),
            manifest,
            rendezvous: watch::Sender::new(rendezvous),
            mailboxes: watch::Sender::new(None),
            inputs: SetOnce::new(),
            findings: SetOnce::new(),
            failure: SetOnce::new(),
        }
    }

    /// Runs until it is cancelled, or returns why the group must vote to abort.
    pub async fn run_until_failure(
        self: &Arc<Self>,
        evaluation: &Evaluation,
    ) -> &(AbortReason, String) {
        let [next, previous] = self.context.group.get_others();
        let report_findings = async {
            evaluation.report_findings(self.shard_id, self.findings.wait().await).await;
        };
        let work = async {
            tokio::join!(
                self.greet_counterpart(next),
                self.greet_counterpart(previous),
                join(self.load_inputs(evaluation), self.run_attempts(evaluation)),
                report_findings,
            )
            .0
        };
        tokio::select! {
            biased;
            failure = self.failure.wait() => failure,
            never = work => match never {},
        }
    }

    fn record_failure(&self, reason: AbortReason, cause: impl ToString) {
        // The first failure stands.
        let _ = self.failure.set((reason, cause.to_string()));
    }

    async fn load_inputs(&self, evaluation: &Evaluation) {
        let mut timer = evaluation.start_timer(self.shard_id);
        match evaluation.shares.load_inputs(&self.manifest, self.shard_id.shard).await {
            Ok(inputs) => {
                timer.finish_stage("load");
                let _ = self.inputs.set(inputs.into());
            }
            Err(error) => self.record_failure(AbortReason::LostShares, error),
        }
    }

    pub fn create_hello(&self) -> Hello {
        Hello {
            shard_id: self.shard_id,
            sender: self.context.name.clone(),
            manifest_hash: self.manifest_hash,
            nonce: self.rendezvous.borrow().get_own_nonce(),
        }
    }

    /// No attempt starts with a group that names another manifest.
    pub fn receive_hello(&self, group: GroupId, hello: &Hello) {
        if hello.manifest_hash == self.manifest_hash {
            self.rendezvous
                .send_modify(|state| state.receive_nonce(group, &hello.sender, hello.nonce));
        } else {
            let (received, expected) = (hello.manifest_hash, self.manifest_hash);
            let cause = format!("group {group} committed manifest {received}, expected {expected}");
            self.record_failure(AbortReason::Disagreement, cause);
        }
    }

    /// Exchanges hellos again whenever the counterpart in `group` or the own nonce changes.
    async fn greet_counterpart(&self, group: GroupId) -> Infallible {
        let find_greeting = |state: &Rendezvous| {
            let (name, address) = state.find_counterpart(group)?;
            Some((name.clone(), address.to_owned(), state.get_own_nonce()))
        };
        loop {
            let greeting = wait_for_value(&self.rendezvous, find_greeting).await;
            let exchange_hellos = async {
                let (name, address, _) = &greeting;
                let mut retry_delay = MIN_HELLO_RETRY_DELAY;
                loop {
                    let hello = self.create_hello();
                    match self.couriers[group]
                        .call_counterpart(address, CounterpartCall::Hello(hello), None)
                        .await
                    {
                        Ok(Some(hello)) if hello.sender == *name => {
                            break self.receive_hello(group, &hello);
                        }
                        _ => sleep(retry_delay).await,
                    }
                    retry_delay = MAX_HELLO_RETRY_DELAY.min(2 * retry_delay);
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
        for _ in 0..MAX_ATTEMPTS {
            let mut timer = evaluation.start_timer(self.shard_id);
            let attempt = wait_for_value(&self.rendezvous, Rendezvous::find_attempt).await;
            timer.finish_stage("hello");
            // A second run under one id could consume the messages of the first.
            if !used_ids.insert(attempt.id) {
                self.rendezvous.send_modify(Rendezvous::replace_own_nonce);
                continue;
            }
            evaluation.attempts.inc();
            let is_superseded =
                |state: &Rendezvous| state.find_attempt().as_ref() != Some(&attempt);
            tokio::select! {
                biased;
                () = wait_for_value(&self.rendezvous, |state| is_superseded(state).then_some(())) => {}
                Err(cause) = self.run_attempt(evaluation, &attempt) => {
                    let ShardId { epoch, shard } = self.shard_id;
                    tracing::info!(%epoch, shard, cause, "an evaluation attempt was interrupted");
                    self.rendezvous.send_modify(Rendezvous::replace_own_nonce);
                }
            }
        }
        self.record_failure(AbortReason::Timeout, format!("{MAX_ATTEMPTS} attempts were started"));
    }

    /// Returns an error if a new attempt is needed.
    async fn run_attempt(
        self: &Arc<Self>,
        evaluation: &Evaluation,
        attempt: &Attempt,
    ) -> Result<(), String> {
        let (channel, mailboxes, outgoing) = create_channel();
        self.mailboxes.send_replace(Some((attempt.id, mailboxes)));
        let run_engine = self.run_engine(evaluation, channel);
        try_join(
            run_engine,
            self.send_messages(attempt, outgoing, evaluation.start_timer(self.shard_id)),
        )
        .await
        .map(drop)
    }

    async fn run_engine(
        self: &Arc<Self>,
        evaluation: &Evaluation,
        channel: SequencedChannel,
    ) -> Result<(), String> {
        let inputs = self.inputs.wait().await.clone();
        let ShardId { epoch, shard } = self.shard_id;
        let parameters = EvaluationParameters {
            min_reporters: self.context.get_consortium().get_configuration(epoch).min_reporters,
            member_count: inputs.len(),
            context: self.manifest_hash.0,
            has_idle_time: false,
            parallelism: sodalis_sketch::Parallelism::new(self.context.host.get_job_thread_count()),
        };
        let manifest =
            InputEvent::Manifest { manifest_hash: self.manifest_hash.0, inputs: inputs.to_vec() };
        let events = futures::stream::iter([manifest]);
        let party = PartyIndex::ALL[self.context.group.get_index()];
        let layout = self.context.create_layout(epoch);
        let (session, mut timer) = (self.clone(), evaluation.start_timer(self.shard_id));
        // The task records its outcome itself, so a new hello cannot discard a failed check.
        let (engine, outcome) = async move {
            match evaluate_shard(channel, party, &layout, shard, &parameters, events).await {
                Ok(findings) => {
                    let _ = session.findings.set(findings.encode_bytes().into());
                    timer.finish_stage("evaluate");
                }
                Err(error) if error.is_retryable() => return Err(error.to_string()),
                Err(error) => session.record_failure(AbortReason::VerificationFailed, error),
            }
            Ok(())
        }
        .remote_handle();
        self.context.host.spawn_compute(Box::pin(engine));
        outcome.await
    }

    /// Returns once the engine has dropped its channel and all its messages are delivered.
    async fn send_messages(
        &self,
        attempt: &Attempt,
        mut outgoing: mpsc::UnboundedReceiver<OutgoingMessage>,
        mut timer: StageTimer,
    ) -> Result<(), String> {
        let send_message = |OutgoingMessage { recipient, sequence_number, payload }| async move {
            let index = usize::from(recipient != self.context.group.get_next());
            let request = CounterpartCall::Message(DeliverMessage {
                shard_id: self.shard_id,
                attempt_id: attempt.id,
                sequence_number,
            });
            let call = self.couriers[recipient].call_counterpart(
                &attempt.addresses[index],
                request,
                Some(payload),
            );
            call.await.map(drop).map_err(|error| format!("group {recipient}: {error}"))
        };
        let messages = stream::poll_fn(|task_context| outgoing.poll_recv(task_context));
        let time_level = |message: &OutgoingMessage| {
            if MessageKind::parse_header(&message.payload) == Some(MessageKind::Opening) {
                timer.finish_stage("level");
            }
        };
        messages.inspect(time_level).map(Ok).try_for_each_concurrent(None, send_message).await
    }
}
