//! The calling side.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use sodalis_base::rpc::{Access, Lane, Rpc, decode_message};
use sodalis_base::{GroupId, Party};

use crate::candidates::CallStatistics;
use crate::message::count_bytes;
use crate::paths::{DegradedPath, NodeAddress, PathSelector};
use crate::time::TimeEstimator;
use crate::time_budget::{TimeBudget, run_within_budget};
use crate::timeouts::MAX_OVERLOAD_ALLOWANCE;
use crate::tls::{ExpiredCertificate, TrustClock};
use crate::{Backoff, CallError, Message, Peer, Request};

/// Delivers a request to the [`Router`](crate::Router) of `peer`, privately and authenticated.
///
/// Concurrent calls are unordered. Dropping the future cancels the call: its unsent bytes are
/// discarded, and its handler is dropped unless it has finished.
#[async_trait::async_trait]
pub trait Transport: Send + Sync + 'static {
    async fn send_request(&self, peer: &Peer, request: Request) -> Result<Message, CallError>;

    /// Returns `None` if the transport has no connections of its own.
    fn find_path_selector(&self) -> Option<&PathSelector> {
        None
    }

    /// Returns once the thread that serves the members' small calls has run the tasks that are ready.
    async fn wait_for_member_thread(&self) {}

    /// Returns `None` if the transport verifies no certificates.
    fn find_trust_clock(&self) -> Option<&TrustClock> {
        None
    }

    /// Fails if this process's own certificate has expired by the [`TrustClock`].
    fn check_expiry(&self) -> Result<(), ExpiredCertificate> {
        Ok(())
    }

    /// Returns a random number that is not secret.
    fn draw_jitter_seed(&self) -> u64 {
        0
    }

    /// Returns the budget that the connections to `party` share, if they have one.
    fn find_time_budget(&self, _party: &Party) -> Option<Arc<TimeBudget>> {
        None
    }
}

/// Makes typed calls over a [`Transport`].
#[derive(Clone)]
pub struct Client {
    transport: Arc<dyn Transport>,
    pub(crate) statistics: Arc<Mutex<CallStatistics>>,
}

impl Client {
    pub fn new(transport: Arc<dyn Transport>) -> Self {
        Self { transport, statistics: Arc::default() }
    }

    /// Returns a [`Backoff`] with jitter of its own, which a simulation reproduces.
    pub fn create_backoff(&self, min_delay: Duration, max_delay: Duration) -> Backoff {
        Backoff::new(min_delay, max_delay, self.transport.draw_jitter_seed())
    }

    /// Starts to connect to `peer`, so that the first request does not wait for a handshake. The
    /// connection is kept for [`LINK_IDLE_TIMEOUT`](crate::timeouts::LINK_IDLE_TIMEOUT).
    pub fn prepare_connection(&self, peer: &Peer, lane: Lane) {
        if let Some(paths) = self.transport.find_path_selector() {
            paths.prepare_connection(peer, lane);
        }
    }

    /// Replaces the known nodes of `group`. Only these are reached through tunnels, are asked to
    /// forward one, and get the tunnels that this process forwards.
    pub fn set_group_nodes(&self, group: GroupId, nodes: impl IntoIterator<Item = NodeAddress>) {
        if let Some(paths) = self.transport.find_path_selector() {
            paths.set_group_nodes(group, nodes);
        }
    }

    /// Delays the probes of a large consortium, whose gateways would all probe a busy node at once.
    pub fn set_member_count(&self, member_count: usize) {
        if let Some(paths) = self.transport.find_path_selector() {
            paths.set_member_count(member_count);
        }
    }

    /// Delays the probes of `group`, whose nodes lack CPU time, by `allowance`. A group may have chosen
    /// that value, so it is limited to [`MAX_OVERLOAD_ALLOWANCE`].
    pub fn set_overload_allowance(&self, group: GroupId, allowance: Duration) {
        if let Some(paths) = self.transport.find_path_selector() {
            paths.set_overload_allowance(group, allowance.min(MAX_OVERLOAD_ALLOWANCE));
        }
    }

    /// Returns what callers add to the timeouts and intervals of their polls of `group`.
    pub fn get_overload_allowance(&self, group: GroupId) -> Duration {
        (self.transport.find_path_selector())
            .map_or(Duration::ZERO, |paths| paths.get_overload_allowance(group))
    }

    /// See [`Transport::wait_for_member_thread`].
    pub async fn wait_for_member_thread(&self) {
        self.transport.wait_for_member_thread().await;
    }

    /// Returns the paths from this process that are tunnelled, slow or down.
    pub fn list_degraded_paths(&self) -> Vec<DegradedPath> {
        self.transport.find_path_selector().map_or(Vec::new(), PathSelector::list_degraded_paths)
    }

    /// Gives the [`TrustClock`] the time of `estimator`, if that is confirmed.
    pub fn update_trust_clock(&self, estimator: &TimeEstimator) {
        if let Some(clock) = self.transport.find_trust_clock()
            && let Some(unix_millis) = estimator.find_confirmed_millis()
        {
            clock.set_consortium_time(unix_millis);
        }
    }

    /// Keeps the [`TrustClock`] at or after `unix_millis`, which has provably passed.
    pub fn bound_trust_clock(&self, unix_millis: u64) {
        if let Some(clock) = self.transport.find_trust_clock() {
            clock.set_lower_bound(unix_millis);
        }
    }

    /// See [`Transport::check_expiry`].
    pub fn check_expiry(&self) -> Result<(), ExpiredCertificate> {
        self.transport.check_expiry()
    }

    pub async fn call_rpc<R: Rpc>(
        &self,
        peer: &Peer,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, CallError> {
        self.call_and_map(peer, request, Vec::new(), timeout, |response, _| response).await
    }

    pub async fn call_with_attachments<R: Rpc>(
        &self,
        peer: &Peer,
        request: &R,
        attachments: Vec<Bytes>,
        timeout: Duration,
    ) -> Result<(R::Response, Vec<Bytes>), CallError> {
        self.call_and_map(peer, request, attachments, timeout, |response, parts| (response, parts))
            .await
    }

    /// Runs `work`, whose cost `party` chooses, within the time that its connections may take.
    /// Each poll of `work` should be short, because only a whole poll can be suspended.
    pub async fn run_within_budget<F: Future>(&self, party: &Party, work: F) -> F::Output {
        run_within_budget(self.transport.find_time_budget(party).as_deref(), work).await
    }

    /// `peer` is charged for decoding its response, and for freeing what `map` discards.
    async fn call_and_map<R: Rpc, T>(
        &self,
        peer: &Peer,
        request: &R,
        attachments: Vec<Bytes>,
        timeout: Duration,
        map: impl FnOnce(R::Response, Vec<Bytes>) -> T,
    ) -> Result<T, CallError> {
        let request = Request::encode_rpc(request, attachments, timeout);
        let deadline = request.deadline;
        let call = async {
            let response = self.transport.send_request(peer, request).await?;
            let decode = async move {
                let Message { body, attachments } = check_response_size::<R>(response)?;
                Ok(map(decode_message(&body).map_err(CallError::from_misbehavior)?, attachments))
            };
            self.run_within_budget(&peer.party, decode).await
        };
        let result = tokio::time::timeout_at(deadline, call).await;
        result.map_err(|_| CallError::from_timeout(timeout))?
    }
}

fn check_response_size<R: Rpc>(response: Message) -> Result<Message, CallError> {
    for (part, length, limit) in [
        ("body", response.body.len(), R::MAX_FOREIGN_RESPONSE_BYTES),
        ("attachment", count_bytes(&response.attachments), R::MAX_FOREIGN_ATTACHMENT_BYTES),
    ] {
        if R::ACCESS != Access::OwnParty && length > limit {
            return Err(CallError::Misbehaved(format!(
                "a response {part} of {length} bytes exceeds the limit of {limit}"
            )));
        }
    }
    Ok(response)
}

#[cfg(test)]
mod tests {
    use sodalis_base::GroupId;

    use super::*;
    use crate::testing::Echo;

    struct OversizedResponder;

    #[async_trait::async_trait]
    impl Transport for OversizedResponder {
        async fn send_request(&self, _: &Peer, _: Request) -> Result<Message, CallError> {
            Ok(Message {
                body: vec![0; Echo::MAX_FOREIGN_RESPONSE_BYTES + 1].into(),
                attachments: Vec::new(),
            })
        }
    }

    #[tokio::test]
    async fn oversized_response_body_is_rejected_before_decoding() {
        let peer = Peer { party: Party::Group(GroupId::A), address: "a.invalid:7400".to_owned() };
        let client = Client::new(Arc::new(OversizedResponder));
        let error = client.call_rpc(&peer, &Echo, Duration::from_secs(60)).await.unwrap_err();
        assert!(error.to_string().contains("exceeds the limit"), "{error}");
    }
}
