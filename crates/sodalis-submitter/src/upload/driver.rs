//! Makes the calls that a [`GroupUpload`] asks for, and feeds it their results.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use sodalis_net::timeouts::{
    CATCH_UP_TIMEOUT, MAX_OVERDUE_POLL_DURATION, MAX_RETRY_DELAY, MIN_POLL_DURATION,
    MIN_RETRY_DELAY, POLL_DURATION_PER_MEMBER, UPLOAD_TIMEOUT, compute_load_allowance,
};
use sodalis_net::{CallError, Peer, RateLimiter};
use sodalis_protocol::acceptance::{Acceptance, AcceptanceCertificate};
use sodalis_protocol::member_api::{Submit, SubmitResponse, UploadShards, UploadedShard};
use sodalis_protocol::submission::{Receipt, SubmissionHeader, Verdict};
use sodalis_protocol::{Epoch, GroupId, Name, Party, Signed, Statement, Triple};
use sodalis_sketch::{Layout, SplitShard};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::state::{Action, GroupUpload};
use super::{UploadProgress, Uploader};

/// Keeps a faulty group that answers every poll at once from occupying this gateway.
const MAX_POLLS_PER_SECOND: f64 = 5.0;
const POLL_BURST_COUNT: f64 = 10.0;
/// For all overdue uploads to one group together, so that an outage of several epochs adds no polls.
const MAX_OVERDUE_POLLS_PER_SECOND: f64 = 2.0;
const OVERDUE_POLL_BURST_COUNT: f64 = 4.0;
const FAILURE_COUNT_FOR_WARNING: u32 = 3;

/// What the gateway hands to an upload.
#[derive(Clone)]
pub enum Input {
    Shards(Vec<(usize, Arc<SplitShard>)>),
    Header(Arc<Signed<SubmissionHeader>>),
}

enum CallResult {
    /// The shards of a call, and the node that has each of them.
    Shards(Vec<usize>, Result<Vec<Name>, CallError>),
    Header(Box<Result<SubmitResponse, CallError>>),
}

/// Cancels its call once other calls have replaced it for all its shards.
struct CallGuard {
    call_index: usize,
    handle: AbortHandle,
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        self.handle.abort();
    }
}

pub struct UploadDriver {
    uploader: Uploader,
    group: GroupId,
    epoch: Epoch,
    primaries: Triple,
    state: GroupUpload,
    shards: BTreeMap<usize, Arc<SplitShard>>,
    header: Option<Arc<Signed<SubmissionHeader>>>,
    poll_limiter: RateLimiter,
    /// Whether the group gets the shares. The spare does so only if the primaries need it.
    sends_shares: bool,
    /// The certificate that the polls carry.
    certificate: Option<Arc<AcceptanceCertificate>>,
    failure_count: u32,
    /// Shared by the drivers of all groups.
    progress: watch::Sender<UploadProgress>,
    header_time: Instant,
    /// When the current poll's wait ends, if the group has nothing to report.
    poll_end_time: Instant,
}

impl UploadDriver {
    pub fn new(
        uploader: Uploader,
        group: GroupId,
        epoch: Epoch,
        layout: Arc<Layout>,
        primaries: Triple,
        progress: watch::Sender<UploadProgress>,
    ) -> Self {
        let endpoints = uploader.consortium.list_endpoints(group, epoch);
        let backoff = uploader.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let state = GroupUpload::new(group, epoch, layout, endpoints, backoff);
        Self {
            uploader,
            group,
            epoch,
            state,
            shards: BTreeMap::new(),
            header: None,
            poll_limiter: RateLimiter::new(MAX_POLLS_PER_SECOND, POLL_BURST_COUNT),
            primaries,
            sends_shares: primaries.contains(group),
            certificate: None,
            failure_count: 0,
            progress,
            header_time: Instant::now(),
            poll_end_time: Instant::now(),
        }
    }

    /// Returns the group's verified receipt. Returns `None` if the epoch has expired, the group
    /// refuses the header for good, or `inputs` ends without one and the shards are delivered.
    pub async fn run_upload(
        mut self,
        inputs: mpsc::UnboundedReceiver<Input>,
    ) -> Option<Signed<Receipt>> {
        let receipt = self.run_calls(inputs).await;
        if receipt.as_ref().is_some_and(|receipt| receipt.verdict == Verdict::Accepted) {
            self.record_certification();
        }
        self.progress.send_modify(|it| it.finished_groups = it.finished_groups.with(self.group));
        receipt
    }

    async fn run_calls(
        &mut self,
        mut inputs: mpsc::UnboundedReceiver<Input>,
    ) -> Option<Signed<Receipt>> {
        let mut calls = FuturesUnordered::new();
        // By shard index. The poll has the key `None`.
        let mut guards = BTreeMap::<Option<usize>, Arc<CallGuard>>::new();
        let mut call_count = 0;
        let (mut new_inputs, mut has_more_inputs) = (Vec::new(), true);
        let mut progress = self.progress.subscribe();
        let mut unreachable_groups = self.uploader.unreachable_groups.subscribe();
        loop {
            self.follow_progress();
            while let Some(action) = self.state.poll_action() {
                let call_index = call_count;
                call_count += 1;
                let (call, handle) = abortable(self.start_call(&action));
                calls.push(call.map_ok(move |result| (call_index, result)));
                let guard = Arc::new(CallGuard { call_index, handle });
                match action {
                    Action::SendShards { shards, .. } => {
                        guards.extend(shards.into_iter().map(|shard| (Some(shard), guard.clone())));
                    }
                    Action::SendHeader { .. } => _ = guards.insert(None, guard),
                }
            }
            // Each input gets its own calls. Otherwise a delay of this task would merge two slots.
            if !new_inputs.is_empty() {
                self.handle_input(new_inputs.remove(0));
                continue;
            }
            if calls.is_empty() && !has_more_inputs {
                return None;
            }
            let start_time = self.find_upload_start_time();
            tokio::select! {
                biased;
                Some(result) = calls.next() => match result {
                    Ok((call_index, CallResult::Shards(shards, result))) => {
                        let is_current = |shard| guards[&Some(shard)].call_index == call_index;
                        self.handle_shard_results(shards, result, is_current);
                    }
                    Ok((_, CallResult::Header(result))) => {
                        if let Some(receipt) = self.handle_response(*result) {
                            return receipt;
                        }
                    }
                    Err(_aborted) => {}
                },
                input_count = inputs.recv_many(&mut new_inputs, usize::MAX), if has_more_inputs => {
                    has_more_inputs = input_count > 0;
                }
                Ok(()) = progress.changed() => {}
                Ok(()) = unreachable_groups.changed() => {}
                () = sleep_until(start_time.unwrap_or_else(Instant::now)), if start_time.is_some() => {}
            }
        }
    }

    /// Ignores the shards that a later call has taken over, for which `is_current` fails.
    fn handle_shard_results(
        &mut self,
        shards: Vec<usize>,
        result: Result<Vec<Name>, CallError>,
        is_current: impl Fn(usize) -> bool,
    ) {
        let result = result.and_then(|holders| match holders.len() == shards.len() {
            true => Ok(holders),
            false => Err(CallError::from_misbehavior("the response has another number of shards")),
        });
        match &result {
            // No driver needs to wake for this change.
            Ok(_) => {
                _ = self.progress.send_if_modified(|progress| {
                    for &shard in &shards {
                        let groups = progress.shard_holders.entry(shard).or_default();
                        *groups = groups.with(self.group);
                    }
                    false
                })
            }
            Err(error) => self.log_failure(error),
        }
        for (index, shard) in shards.into_iter().enumerate().filter(|it| is_current(it.1)) {
            let holder = result.as_ref().map(|holders| holders[index].clone());
            self.state.handle_shard_result(shard, holder.map_err(CallError::clone));
        }
    }

    fn has_acceptance(&self) -> bool {
        self.progress.borrow().acceptances.contains_key(&self.group)
    }

    fn record_certification(&self) {
        if !self.progress.borrow().certified_groups.contains(&self.group) {
            self.progress
                .send_modify(|it| it.certified_groups = it.certified_groups.with(self.group));
        }
    }

    /// Returns when this group, which is the spare, must get the shares.
    fn find_upload_start_time(&self) -> Option<Instant> {
        let unreachable_groups = *self.uploader.unreachable_groups.borrow();
        let is_urgent = unreachable_groups.into_iter().any(|it| self.primaries.contains(it));
        self.progress.borrow().find_spare_upload_time(is_urgent).filter(|_| !self.sends_shares)
    }

    /// Sends a new certificate, and the shares once the spare needs them.
    fn follow_progress(&mut self) {
        if self.find_upload_start_time().is_some_and(|time| time <= Instant::now()) {
            self.sends_shares = true;
            self.state.handle_built_shards(&Vec::from_iter(self.shards.keys().copied()));
            self.state.restart_poll();
        }
        if self.certificate.is_none()
            && let Some(certificate) = &self.progress.borrow().certificate
        {
            self.certificate = Some(certificate.clone());
            self.state.restart_poll();
        }
    }

    fn handle_input(&mut self, input: Input) {
        self.state.handle_roster(self.uploader.rosters.lock()[self.group].clone());
        match input {
            Input::Shards(shards) => {
                if self.sends_shares {
                    self.state.handle_built_shards(&Vec::from_iter(shards.iter().map(|it| it.0)));
                }
                self.shards.extend(shards);
            }
            Input::Header(header) => {
                let members = &self.uploader.consortium.get_configuration(self.epoch).members;
                // The spare has nothing to report before the certificate, which replaces this poll.
                let delay =
                    if self.sends_shares { Duration::ZERO } else { self.get_poll_duration() };
                self.state.handle_header(members.range(..header.member.clone()).count(), delay);
                (self.header, self.header_time) = (Some(header), Instant::now());
            }
        }
    }

    fn get_seal_deadline(&self) -> Duration {
        let timing = self.uploader.consortium.get_configuration(self.epoch).timing;
        Duration::from_millis(timing.seal_deadline_ms)
    }

    /// Returns how long a node may hold a poll that the seal waits for.
    fn get_poll_duration(&self) -> Duration {
        let member_count = self.uploader.consortium.get_configuration(self.epoch).members.len();
        let duration = MIN_POLL_DURATION.max(POLL_DURATION_PER_MEMBER * member_count as u32);
        CATCH_UP_TIMEOUT.min(duration + self.get_overload_allowance())
    }

    fn get_overload_allowance(&self) -> Duration {
        self.uploader.client.get_overload_allowance(self.group)
    }

    /// Returns how long a node may hold a poll, and when the poll times out.
    ///
    /// A larger consortium is polled less often, so a group's poll rate is bounded. So is a group that
    /// has done its part, is past its seal deadline, or is overloaded. A timeout moves the header to a node that
    /// repeats its checks, which is urgent only before the `Accept`.
    fn compute_poll_times(&self, response_timeout: Duration) -> (Duration, Duration) {
        let member_count = self.uploader.consortium.get_configuration(self.epoch).members.len();
        let overdue_duration = self.header_time.elapsed().saturating_sub(self.get_seal_deadline());
        let is_certified = self.progress.borrow().certified_groups.contains(&self.group);
        let awaits_others =
            self.certificate.is_none() && (self.has_acceptance() || !self.sends_shares);
        let wait_duration = (MIN_POLL_DURATION * (1 + u32::from(is_certified || awaits_others)))
            .max(self.get_poll_duration())
            .max(MAX_OVERDUE_POLL_DURATION.min(overdue_duration / 2));
        let allowance =
            compute_load_allowance(member_count) / (2 - u32::from(self.has_acceptance()));
        (
            wait_duration,
            wait_duration + response_timeout + allowance + self.get_overload_allowance(),
        )
    }

    /// Returns when the budget allows a poll that is due at `time`, whatever its cause.
    fn charge_poll(&mut self, time: Instant) -> Instant {
        if time < self.header_time + self.get_seal_deadline() || self.get_seal_deadline().is_zero()
        {
            return self.poll_limiter.charge_amount(1.0, Instant::now()).unwrap_or(time).max(time);
        }
        let create_budget =
            || RateLimiter::new(MAX_OVERDUE_POLLS_PER_SECOND, OVERDUE_POLL_BURST_COUNT);
        let mut budgets = self.uploader.overdue_poll_budgets.lock();
        let budget = budgets.entry(self.group).or_insert_with(create_budget);
        budget.charge_amount(1.0, Instant::now()).unwrap_or(time).max(time)
    }

    fn start_call(&mut self, action: &Action) -> BoxFuture<'static, CallResult> {
        let (Action::SendShards { ref address, delay, .. }
        | Action::SendHeader { ref address, delay, .. }) = *action;
        let mut start_time = Instant::now() + delay;
        let peer = Peer { party: Party::Group(self.group), address: address.clone() };
        let (client, roster_generation) =
            (self.uploader.client.clone(), self.state.get_roster().generation);
        let call = match *action {
            Action::SendShards { ref shards, is_relayed, .. } => {
                let describe_shard = |&index: &usize| UploadedShard {
                    index,
                    descriptor: self.shards[&index].descriptor.clone(),
                };
                let request = UploadShards {
                    epoch: self.epoch,
                    configuration_hash: self.uploader.consortium.get_configuration_hash(self.epoch),
                    shards: shards.iter().map(describe_shard).collect(),
                    // A node forwards a shard that was routed by an older roster.
                    roster_generation: if is_relayed { 0 } else { roster_generation },
                };
                let select_blobs = |shard| self.shards[shard].select_shares(self.group.get_index());
                let (blobs, shards) =
                    (shards.iter().flat_map(select_blobs).collect(), shards.clone());
                async move {
                    let call = client.call_with_attachments(&peer, &request, blobs, UPLOAD_TIMEOUT);
                    CallResult::Shards(shards, call.await.map(|(holders, _)| holders))
                }
                .boxed()
            }
            Action::SendHeader { response_timeout, .. } => {
                let header = self.header.clone().expect("a poll follows the header");
                let (wait_duration, timeout) = self.compute_poll_times(response_timeout);
                let is_urgent = self.state.has_waiting_shards();
                let wait_millis = if is_urgent { 0 } else { wait_duration.as_millis() as u64 };
                start_time = self.charge_poll(start_time);
                self.poll_end_time = start_time + Duration::from_millis(wait_millis);
                let request = Submit {
                    header,
                    certificate: self.certificate.clone(),
                    has_shares: self.sends_shares,
                    has_acceptance: self.has_acceptance(),
                    roster_generation,
                    wait_millis,
                };
                async move {
                    CallResult::Header(client.call_rpc(&peer, &request, timeout).await.into())
                }
                .boxed()
            }
        };
        if start_time <= Instant::now() {
            call
        } else {
            sleep_until(start_time).then(|()| call).boxed()
        }
    }

    /// Returns the outcome of the upload, once it has one.
    fn handle_response(
        &mut self,
        result: Result<SubmitResponse, CallError>,
    ) -> Option<Option<Signed<Receipt>>> {
        match result.and_then(|response| self.check_response(response)) {
            Ok(SubmitResponse::Receipt(receipt)) => Some(Some(receipt)),
            Ok(SubmitResponse::Expired) => Some(None),
            Ok(SubmitResponse::Pending { missing_shards, roster, acceptance, is_certified }) => {
                let is_new_acceptance = acceptance.is_some() && !self.has_acceptance();
                if let Some(acceptance) = acceptance {
                    let consortium = &self.uploader.consortium;
                    let allowance = self.uploader.get_common_overload_allowance(self.epoch);
                    self.progress
                        .send_modify(|it| it.add_acceptance(acceptance, consortium, allowance));
                    self.state.handle_acceptance();
                }
                if is_certified {
                    self.record_certification();
                }
                // A faulty group must not speed up the polls by answering at once. The certificate
                // normally follows an acceptance, and then replaces the next poll.
                let is_urgent = roster.is_some() || self.certificate.is_some() && is_new_acceptance;
                let delay =
                    if is_urgent { Duration::ZERO } else { self.poll_end_time - Instant::now() };
                roster.into_iter().for_each(|new| self.uploader.set_roster(self.group, new));
                // The gateway's status polls may have brought a newer one.
                let roster = Some(self.uploader.rosters.lock()[self.group].clone());
                self.state.handle_progress(&missing_shards, roster, delay);
                None
            }
            Err(error) => {
                self.log_failure(&error);
                let is_retried = self.state.handle_header_error(&error);
                if self.sends_shares && self.state.is_group_unreachable() {
                    self.progress.send_modify(|it| it.schedule_spare_upload(Instant::now()));
                }
                (!is_retried).then_some(None)
            }
        }
    }

    fn check_response(&self, response: SubmitResponse) -> Result<SubmitResponse, CallError> {
        let consortium = &self.uploader.consortium;
        match (&response, &self.header) {
            (SubmitResponse::Receipt(receipt), Some(header)) => {
                let expected = Receipt {
                    epoch: self.epoch,
                    group: self.group,
                    member: header.member.clone(),
                    submission_id: header.compute_digest(consortium),
                    verdict: receipt.verdict,
                };
                if receipt.statement != expected {
                    let cause = "the receipt is for another submission or group";
                    return Err(CallError::from_misbehavior(cause));
                }
                receipt.verify_signature(consortium).map_err(CallError::from_misbehavior)?;
            }
            (SubmitResponse::Pending { roster: Some(roster), .. }, _)
                if !roster.is_well_formed() =>
            {
                return Err(CallError::from_misbehavior("the roster is malformed"));
            }
            (SubmitResponse::Pending { acceptance: Some(acceptance), .. }, Some(header)) => {
                let expected = Acceptance {
                    epoch: self.epoch,
                    group: self.group,
                    member: header.member.clone(),
                    submission_id: header.compute_digest(consortium),
                    gap: header.gap,
                };
                if acceptance.statement != expected {
                    let cause = "the acceptance is for another submission or group";
                    return Err(CallError::from_misbehavior(cause));
                }
                acceptance.verify_signature(consortium).map_err(CallError::from_misbehavior)?;
            }
            _ => {}
        }
        Ok(response)
    }

    fn log_failure(&mut self, error: &CallError) {
        // A refusal, which may repeat for every shard, is logged at once and only once.
        let min_count = if error.is_retryable() { 0 } else { FAILURE_COUNT_FOR_WARNING };
        self.failure_count = (self.failure_count + 1).max(min_count);
        let (epoch, group) = (self.epoch.0, self.group);
        if self.failure_count == FAILURE_COUNT_FOR_WARNING {
            tracing::warn!(epoch, %group, %error, "an upload is failing");
        } else {
            tracing::debug!(epoch, %group, %error, "a call of an upload failed");
        }
    }
}
