//! The engine's ordered [`Channel`], built from unordered calls with sequence numbers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sodalis_mpc::{Channel, ChannelError, PartyIndex};
use sodalis_net::CallError;
use sodalis_protocol::{GroupId, PerGroup};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;

/// The last resort: a dead counterpart is normally noticed through its group's roster.
pub const CHANNEL_TIMEOUT: Duration = Duration::from_secs(8);
/// For each sender. The engine's flow control stays far below it.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// Charged for every message, so that the limit also bounds their number.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;

/// A message from the engine.
pub struct OutgoingMessage {
    pub recipient: GroupId,
    pub sequence_number: u64,
    pub payload: Bytes,
}

type QueuedMessage = (Bytes, OwnedSemaphorePermit);

/// Where one group's messages for one attempt are delivered.
#[derive(Clone)]
pub struct Mailbox {
    sender: mpsc::UnboundedSender<(u64, QueuedMessage)>,
    free_bytes: Arc<Semaphore>,
}

/// The engine's state for one counterpart.
struct Link {
    sent_count: u64,
    received_count: u64,
    arrivals: mpsc::UnboundedReceiver<(u64, QueuedMessage)>,
    early_messages: BTreeMap<u64, QueuedMessage>,
}

pub struct SequencedChannel {
    links: PerGroup<Link>,
    outgoing: mpsc::UnboundedSender<OutgoingMessage>,
}

/// Returns the channel of one attempt, its mailboxes by sender, and the messages that it sends.
pub fn create_channel()
-> (SequencedChannel, PerGroup<Mailbox>, mpsc::UnboundedReceiver<OutgoingMessage>) {
    let mut mailboxes = Vec::new();
    let links = PerGroup::from_fn(|_| {
        let (sender, arrivals) = mpsc::unbounded_channel();
        mailboxes.push(Mailbox { sender, free_bytes: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)) });
        Link { sent_count: 0, received_count: 0, arrivals, early_messages: BTreeMap::new() }
    });
    let (outgoing, sent_messages) = mpsc::unbounded_channel();
    let mailboxes = PerGroup::from_fn(|group| mailboxes[group.get_index()].clone());
    (SequencedChannel { links, outgoing }, mailboxes, sent_messages)
}

impl Mailbox {
    /// Waits while the mailbox is full. A message to a finished engine is discarded.
    pub async fn deliver_message(
        &self,
        sequence_number: u64,
        payload: Bytes,
    ) -> Result<(), CallError> {
        let size = payload.len() + MESSAGE_OVERHEAD_BYTES;
        if size > MAX_QUEUED_BYTES {
            return Err(CallError::Invalid(format!("{size} bytes exceed {MAX_QUEUED_BYTES}")));
        }
        let permit = self.free_bytes.clone().acquire_many_owned(size as u32).await;
        let _ = self
            .sender
            .send((sequence_number, (payload, permit.map_err(CallError::from_unavailability)?)));
        Ok(())
    }
}

impl Link {
    /// Of several messages with one sequence number, the first counts.
    async fn receive_next(&mut self) -> Option<Bytes> {
        loop {
            if let Some((payload, _)) = self.early_messages.remove(&self.received_count) {
                self.received_count += 1;
                return Some(payload);
            }
            let (sequence_number, message) = self.arrivals.recv().await?;
            if sequence_number >= self.received_count {
                self.early_messages.entry(sequence_number).or_insert(message);
            }
        }
    }
}

impl Channel for SequencedChannel {
    fn send(&mut self, to: PartyIndex, payload: Bytes) -> Result<(), ChannelError> {
        let recipient = GroupId::ALL[to.to_usize()];
        let sequence_number = self.links[recipient].sent_count;
        self.links[recipient].sent_count += 1;
        (self.outgoing.send(OutgoingMessage { recipient, sequence_number, payload }))
            .map_err(|_| ChannelError::new("the attempt was abandoned"))
    }

    async fn receive(&mut self, from: PartyIndex) -> Result<Bytes, ChannelError> {
        let link = &mut self.links[GroupId::ALL[from.to_usize()]];
        timeout(CHANNEL_TIMEOUT, link.receive_next())
            .await
            .map_err(|_| ChannelError::new(format!("no message for {CHANNEL_TIMEOUT:?}")))?
            .ok_or_else(|| ChannelError::new("the attempt was abandoned"))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn messages_are_received_in_order_once_and_from_their_sender() {
        let (mut channel, mailboxes, _) = create_channel();
        mailboxes.c.deliver_message(0, "other sender".into()).await.unwrap();
        for (number, text) in
            [(1, "1"), (1, "repeated"), (0, "0"), (0, "repeated"), (2, "2"), (4, "4")]
        {
            mailboxes.b.deliver_message(number, text.into()).await.unwrap();
        }
        for expected in ["0", "1", "2"] {
            assert_eq!(channel.receive(PartyIndex::ALL[1]).await.unwrap(), expected);
        }
        assert!(channel.receive(PartyIndex::ALL[1]).await.is_err());
    }

    #[tokio::test]
    async fn full_mailbox_holds_back_only_its_sender_until_the_engine_reads() {
        let (mut channel, mailboxes, _) = create_channel();
        let payload = Bytes::from(vec![0; (1 << 20) - MESSAGE_OVERHEAD_BYTES]);
        for number in 0..128 {
            mailboxes.b.deliver_message(number, payload.clone()).await.unwrap();
        }
        tokio::task::yield_now().await;
        assert!(mailboxes.b.deliver_message(128, payload.clone()).now_or_never().is_none());
        mailboxes.c.deliver_message(0, payload.clone()).await.unwrap();
        channel.receive(PartyIndex::ALL[1]).await.unwrap();
        mailboxes.b.deliver_message(128, payload).await.unwrap();
    }
}
