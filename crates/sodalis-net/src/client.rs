//! The calling side.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use sodalis_base::Party;
use sodalis_base::rpc::{Access, Lane, Rpc, decode_value, encode_value};
use tokio::time::Instant;

use crate::candidates::CallStatistics;
use crate::message::count_bytes;
use crate::time_budget::{TimeBudget, run_within_budget};
use crate::{Backoff, CallError, Message, Peer};

/// A request with more goes on the bulk lane, whatever its procedure. This much fits in TCP's
/// initial window, so it needs no extra round trip on a connection that was idle.
const MAX_CONTROL_ATTACHMENT_BYTES: usize = 14_000;

/// Delivers a request to the [`Router`](crate::Router) of `peer`, privately and authenticated.
///
/// Concurrent calls are unordered. Dropping the future abandons the call, which may still run.
#[async_trait::async_trait]
pub trait Transport: Send + Sync + 'static {
    async fn send_request(
        &self,
        peer: &Peer,
        lane: Lane,
        method: &'static str,
        request: Message,
    ) -> Result<Message, CallError>;

    /// Starts to connect to `peer`, so that the first request does not wait for a handshake.
    fn prepare_connection(&self, _peer: &Peer, _lane: Lane) {}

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

    /// See [`Transport::prepare_connection`].
    pub fn prepare_connection(&self, peer: &Peer, lane: Lane) {
        self.transport.prepare_connection(peer, lane);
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
        let is_bulk = count_bytes(&attachments) > MAX_CONTROL_ATTACHMENT_BYTES;
        let lane = if is_bulk { Lane::Bulk } else { R::LANE };
        let request = Message { body: encode_value(request).into(), attachments };
        let call = async {
            let response = self.transport.send_request(peer, lane, R::METHOD, request).await?;
            let decode = async move {
                let Message { body, attachments } = check_response_size::<R>(response)?;
                Ok(map(decode_value(&body).map_err(CallError::from_misbehavior)?, attachments))
            };
            self.run_within_budget(&peer.party, decode).await
        };
        let result = tokio::time::timeout(timeout, call).await;
        result.map_err(|_| CallError::from_timeout(timeout))?
    }
}

/// Saturates at a day, so that `Duration::MAX` is a valid `timeout`.
pub(crate) fn compute_deadline(timeout: Duration) -> Instant {
    Instant::now() + timeout.min(Duration::from_secs(86_400))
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
        async fn send_request(
            &self,
            _: &Peer,
            _: Lane,
            _: &'static str,
            _: Message,
        ) -> Result<Message, CallError> {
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
