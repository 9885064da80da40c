//! The calling side.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sodalis_protocol::rpc::{Access, Lane, Rpc, decode_value, encode_value};

use crate::{CallError, Message, Peer};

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
}

/// Makes typed calls over a [`Transport`].
#[derive(Clone)]
pub struct Client(Arc<dyn Transport>);

impl Client {
    pub fn new(transport: Arc<dyn Transport>) -> Self {
        Self(transport)
    }

    /// See [`Transport::prepare_connection`].
    pub fn prepare_connection(&self, peer: &Peer, lane: Lane) {
        self.0.prepare_connection(peer, lane);
    }

    pub async fn call_rpc<R: Rpc>(
        &self,
        peer: &Peer,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, CallError> {
        Ok(self.call_with_attachments(peer, request, Vec::new(), timeout).await?.0)
    }

    pub async fn call_with_attachments<R: Rpc>(
        &self,
        peer: &Peer,
        request: &R,
        attachments: Vec<Bytes>,
        timeout: Duration,
    ) -> Result<(R::Response, Vec<Bytes>), CallError> {
        let attached_bytes: usize = attachments.iter().map(Bytes::len).sum();
        let lane = if attached_bytes > MAX_CONTROL_ATTACHMENT_BYTES { Lane::Bulk } else { R::LANE };
        let request = Message { body: encode_value(request).into(), attachments };
        let call = self.0.send_request(peer, lane, R::METHOD, request);
        let response = tokio::time::timeout(timeout, call)
            .await
            .map_err(|_| CallError::Timeout(timeout.as_millis() as u64))??;
        let (length, limit) = (response.body.len(), R::MAX_FOREIGN_RESPONSE_BYTES);
        if R::ACCESS != Access::OwnParty && length > limit {
            return Err(CallError::Invalid(format!(
                "a response body of {length} bytes exceeds the limit of {limit}"
            )));
        }
        Ok((
            decode_value(&response.body).map_err(CallError::from_invalid_request)?,
            response.attachments,
        ))
    }
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::member_api::GetGroupStatus;
    use sodalis_protocol::{GroupId, Party};

    use super::*;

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
                body: vec![0; GetGroupStatus::MAX_FOREIGN_RESPONSE_BYTES + 1].into(),
                attachments: Vec::new(),
            })
        }
    }

    #[tokio::test]
    async fn oversized_response_body_is_rejected_before_decoding() {
        let peer = Peer { party: Party::Group(GroupId::A), address: "a.invalid:7400".to_owned() };
        let client = Client::new(Arc::new(OversizedResponder));
        let error =
            client.call_rpc(&peer, &GetGroupStatus, Duration::from_secs(60)).await.unwrap_err();
        assert!(error.to_string().contains("exceeds the limit"), "{error}");
    }
}
