//! The calls between the three evaluators of a shard.
//!
//! A call that arrives before its session or attempt waits in its handler, so the transport's
//! per-party limits bound what a group can make this node hold.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_net::timeouts::{ACKNOWLEDGEMENT_INTERVAL, CATCH_UP_TIMEOUT};
use sodalis_net::{CallError, Caller};
use sodalis_protocol::rpc::{Access, Rpc};
use sodalis_protocol::{Digest, GroupId, Name, Party, Triple};
use tokio::time::timeout;

use super::Evaluation;
use super::rendezvous::Nonce;
use super::session::Session;
pub use crate::result::ShardId;
use crate::waiting::wait_for_value;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionId {
    pub shard_id: ShardId,
    pub triple: Triple,
}

impl SessionId {
    /// Returns the value that binds the engine's keys and proofs to the configuration, the shard and
    /// the triple.
    pub fn compute_context(self, configuration_hash: Digest) -> [u8; 32] {
        Digest::hash_value("sodalis session context v2", &(configuration_hash, self)).0
    }
}

/// Exchanges nonces. The sender's group is the one that the transport authenticated.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    pub session_id: SessionId,
    pub sender: Name,
    /// No attempt starts between nodes that know different versions for the epoch.
    pub configuration_hash: Digest,
    pub nonce: Nonce,
}

impl Rpc for Hello {
    const METHOD: &'static str = "evaluation.hello.v2";
    const ACCESS: Access = Access::Groups;
    type Response = Hello;
}

/// Delivers consecutive messages of the engine, which are the attachments.
#[derive(Clone, Serialize, Deserialize)]
pub struct DeliverMessages {
    pub session_id: SessionId,
    pub attempt_id: Digest,
    /// Of the first attachment.
    pub sequence_number: u64,
}

impl Rpc for DeliverMessages {
    const METHOD: &'static str = "evaluation.deliver.v2";
    const ACCESS: Access = Access::Groups;
    type Response = ();
}

impl Evaluation {
    pub(super) async fn serve_hello(
        self: Arc<Self>,
        caller: Caller,
        hello: Hello,
    ) -> Result<Hello, CallError> {
        let (group, _) = self.authorize_counterpart(caller, hello.session_id.triple)?;
        limit_waiting(hello.session_id, async {
            let find_session = |sessions: &_| {
                find_session(sessions, hello.session_id).filter(|session| {
                    session.evaluator.shares.configuration_hash == hello.configuration_hash
                })
            };
            let session = wait_for_value(&self.sessions, find_session).await;
            wait_for_value(&session.rendezvous, |rendezvous| {
                (*rendezvous.find_counterpart(group)?.0 == hello.sender).then_some(())
            })
            .await;
            session.receive_hello(group, &hello);
            Ok(session.create_hello())
        })
        .await
    }

    pub(super) async fn serve_messages(
        self: Arc<Self>,
        caller: Caller,
        DeliverMessages { session_id, attempt_id, sequence_number }: DeliverMessages,
        payloads: Vec<Bytes>,
    ) -> Result<(), CallError> {
        let (_, position) = self.authorize_counterpart(caller, session_id.triple)?;
        self.context.speed.received_bytes.add_blobs(&payloads);
        limit_waiting(session_id, async {
            let session = wait_for_value(&self.sessions, |all| find_session(all, session_id)).await;
            let queue = wait_for_value(&session.receive_queues, |current| {
                let (current_id, queues) = current.as_ref()?;
                (*current_id == attempt_id).then(|| queues[position].clone())
            })
            .await;
            for (payload, offset) in payloads.into_iter().zip(0..) {
                queue.deliver_message(sequence_number.saturating_add(offset), payload).await?;
            }
            self.context.progress.record_step();
            Ok(())
        })
        .await?;
        // Many responses then share one write and one wake-up. The circuit does not wait for them.
        self.context.ticks.wait_for_tick(ACKNOWLEDGEMENT_INTERVAL).await;
        Ok(())
    }

    /// Returns the caller's group and its position, if it is another group of `triple`.
    fn authorize_counterpart(
        &self,
        Caller { party, .. }: Caller,
        triple: Triple,
    ) -> Result<(GroupId, usize), CallError> {
        if let Party::Group(group) = party
            && group != self.context.group
            && let Some(position) = triple.find_position(group)
        {
            return Ok((group, position));
        }
        Err(CallError::Unauthorized(format!("{party} is not another group of triple {triple}")))
    }
}

fn find_session(
    sessions: &std::collections::BTreeMap<SessionId, Arc<Session>>,
    session_id: SessionId,
) -> Option<Arc<Session>> {
    sessions.get(&session_id).cloned()
}

async fn limit_waiting<T>(
    SessionId { shard_id: ShardId { epoch, shard }, triple }: SessionId,
    handler: impl Future<Output = Result<T, CallError>>,
) -> Result<T, CallError> {
    timeout(CATCH_UP_TIMEOUT, handler).await.map_err(|_| {
        CallError::Unavailable(format!(
            "no matching attempt of triple {triple} at shard {shard} of epoch {epoch}"
        ))
    })?
}
