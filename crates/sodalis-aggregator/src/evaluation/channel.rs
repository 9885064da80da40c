//! The engine's ordered [`Channel`], built from unordered calls with sequence numbers.
//!
//! Receiving has no timeout, because a counterpart is silent while it waits for uploads. A sender
//! repeats a lost message, and a dead counterpart is replaced through its group's roster.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use sodalis_mpc::{Channel, ChannelError, PartyIndex};
use sodalis_net::CallError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// For each sender. The engine's flow control stays far below it.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// Charged for every message, so that the limit also bounds their number.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;

type QueuedMessage = (Bytes, OwnedSemaphorePermit);

/// Where one group's messages for one attempt are delivered.
#[derive(Clone)]
pub struct ReceiveQueue {
    sender: mpsc::UnboundedSender<(u64, QueuedMessage)>,
    free_bytes: Arc<Semaphore>,
}

/// The engine's state for one counterpart.
struct Link {
    send_queue: mpsc::UnboundedSender<Bytes>,
    received_count: u64,
    arrivals: mpsc::UnboundedReceiver<(u64, QueuedMessage)>,
    early_messages: BTreeMap<u64, QueuedMessage>,
}

pub struct SequencedChannel {
    /// Indexed by party.
    links: [Link; 3],
}

/// The messages that the engine sends, by recipient.
type SendQueues = [Option<mpsc::UnboundedReceiver<Bytes>>; 3];

/// Returns the channel of one attempt, and the other ends of its queues, indexed by party.
pub fn create_channel() -> (SequencedChannel, [ReceiveQueue; 3], SendQueues) {
    let (mut receive_queues, mut send_queues) = (Vec::new(), SendQueues::default());
    let links = std::array::from_fn(|party| {
        let (sender, arrivals) = mpsc::unbounded_channel();
        let free_bytes = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        receive_queues.push(ReceiveQueue { sender, free_bytes });
        let (send_queue, sent_messages) = mpsc::unbounded_channel();
        send_queues[party] = Some(sent_messages);
        Link { send_queue, received_count: 0, arrivals, early_messages: BTreeMap::new() }
    });
    let receive_queues = std::array::from_fn(|party| receive_queues[party].clone());
    (SequencedChannel { links }, receive_queues, send_queues)
}

impl ReceiveQueue {
    /// Waits while the queue is full. A message to a finished engine is discarded.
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
        (self.links[to.to_usize()].send_queue.send(payload))
            .map_err(|_| ChannelError::new("the attempt was abandoned"))
    }

    async fn receive(&mut self, from: PartyIndex) -> Result<Bytes, ChannelError> {
        let link = &mut self.links[from.to_usize()];
        (link.receive_next().await).ok_or_else(|| ChannelError::new("the attempt was abandoned"))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn messages_are_received_in_order_once_and_from_their_sender() {
        let (mut channel, queues, _) = create_channel();
        queues[2].deliver_message(0, "other sender".into()).await.unwrap();
        for (number, text) in
            [(1, "1"), (1, "repeated"), (0, "0"), (0, "repeated"), (2, "2"), (4, "4")]
        {
            queues[1].deliver_message(number, text.into()).await.unwrap();
        }
        for expected in ["0", "1", "2"] {
            assert_eq!(channel.receive(PartyIndex::ALL[1]).await.unwrap(), expected);
        }
        assert!(channel.receive(PartyIndex::ALL[1]).now_or_never().is_none());
    }

    #[tokio::test]
    async fn full_queue_holds_back_only_its_sender_until_the_engine_reads() {
        let (mut channel, queues, _) = create_channel();
        let payload = Bytes::from(vec![0; (1 << 20) - MESSAGE_OVERHEAD_BYTES]);
        for number in 0..128 {
            queues[1].deliver_message(number, payload.clone()).await.unwrap();
        }
        tokio::task::yield_now().await;
        assert!(queues[1].deliver_message(128, payload.clone()).now_or_never().is_none());
        queues[2].deliver_message(0, payload.clone()).await.unwrap();
        channel.receive(PartyIndex::ALL[1]).await.unwrap();
        queues[1].deliver_message(128, payload).await.unwrap();
    }
}
