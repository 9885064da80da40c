//! The calls between the three evaluators of a shard.
//!
//! A call that arrives before its session or attempt waits in its handler, so the transport's
//! per-party limits bound what a group can make this node hold.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_net::{CallError, Caller};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Digest, Epoch, GroupId, Name, Party};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Evaluation;
use super::rendezvous::Nonce;
use super::session::Session;

/// How long a message waits for this node to reach the state that the caller is in.
const MESSAGE_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// A hello is refused before its sender takes the wait for a bad link.
const HELLO_CATCH_UP_TIMEOUT: Duration = Duration::from_millis(100);
/// Messages are acknowledged at multiples of this interval, so that many acknowledgements share one
/// write and one wake-up. The circuit does not wait for them.
const ACKNOWLEDGEMENT_INTERVAL_MILLIS: u64 = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardId {
    pub epoch: Epoch,
    pub shard: usize,
}

/// Exchanges nonces. The sender's group is the one that the transport authenticated.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    pub shard_id: ShardId,
    pub sender: Name,
    pub manifest_hash: Digest,
    pub nonce: Nonce,
}

impl Rpc for Hello {
    const METHOD: &'static str = "evaluation.hello.v1";
    const ACCESS: Access = Access::Groups;
    type Response = Hello;
}

/// Delivers one message of the engine, which is the only attachment.
#[derive(Clone, Serialize, Deserialize)]
pub struct DeliverMessage {
    pub shard_id: ShardId,
    pub attempt_id: Digest,
    pub sequence_number: u64,
}

impl Rpc for DeliverMessage {
    const METHOD: &'static str = "evaluation.deliver.v1";
    const ACCESS: Access = Access::Groups;
    /// So that one shard's small rounds do not queue behind another's large messages.
    const LANE: Lane = Lane::Control;
    type Response = ();
}

impl Evaluation {
    pub(super) async fn serve_hello(
        self: Arc<Self>,
        caller: Caller,
        hello: Hello,
    ) -> Result<Hello, CallError> {
        let group = self.get_other_group(caller)?;
        limit_waiting(hello.shard_id, HELLO_CATCH_UP_TIMEOUT, async {
            let session = self.wait_for_session(hello.shard_id).await;
            wait_for_value(&session.rendezvous, |rendezvous| {
                rendezvous
                    .find_counterpart(group)
                    .filter(|(name, _)| **name == hello.sender)
                    .map(drop)
            })
            .await;
            session.receive_hello(group, &hello);
            Ok(session.create_hello())
        })
        .await
    }

    pub(super) async fn serve_message(
        self: Arc<Self>,
        caller: Caller,
        request: DeliverMessage,
        attachments: Vec<Bytes>,
    ) -> Result<(), CallError> {
        let group = self.get_other_group(caller)?;
        let payload = get_only_attachment(attachments)?;
        limit_waiting(request.shard_id, MESSAGE_CATCH_UP_TIMEOUT, async {
            let session = self.wait_for_session(request.shard_id).await;
            let mailbox = wait_for_value(&session.mailboxes, |current| {
                let (attempt_id, mailboxes) = current.as_ref()?;
                (*attempt_id == request.attempt_id).then(|| mailboxes[group].clone())
            });
            mailbox.await.deliver_message(request.sequence_number, payload).await
        })
        .await?;
        let phase_millis = self.context.host.get_unix_millis() % ACKNOWLEDGEMENT_INTERVAL_MILLIS;
        sleep(Duration::from_millis(ACKNOWLEDGEMENT_INTERVAL_MILLIS - phase_millis)).await;
        Ok(())
    }

    fn get_other_group(&self, caller: Caller) -> Result<GroupId, CallError> {
        match caller.party {
            Party::Group(group) if group != self.context.group => Ok(group),
            party => Err(CallError::Unauthorized(format!("{party} is not another group"))),
        }
    }

    async fn wait_for_session(&self, shard_id: ShardId) -> Arc<Session> {
        wait_for_value(&self.sessions, |sessions| sessions.get(&shard_id).cloned()).await
    }
}

async fn limit_waiting<T>(
    ShardId { epoch, shard }: ShardId,
    duration: Duration,
    handler: impl Future<Output = Result<T, CallError>>,
) -> Result<T, CallError> {
    timeout(duration, handler).await.map_err(|_| {
        CallError::Unavailable(format!("no matching attempt at shard {shard} of epoch {epoch}"))
    })?
}

pub fn get_only_attachment(attachments: Vec<Bytes>) -> Result<Bytes, CallError> {
    match <[Bytes; 1]>::try_from(attachments) {
        Ok([attachment]) => Ok(attachment),
        Err(all) => Err(CallError::Invalid(format!("expected 1 attachment, got {}", all.len()))),
    }
}

/// Waits until `find_value` returns a value for the contents of `source`.
pub async fn wait_for_value<T, V>(
    source: &watch::Sender<T>,
    find_value: impl Fn(&T) -> Option<V>,
) -> V {
    let mut receiver = source.subscribe();
    loop {
        if let Some(value) = find_value(&receiver.borrow_and_update()) {
            return value;
        }
        receiver.changed().await.expect("`source` is borrowed, so the channel is open");
    }
}
