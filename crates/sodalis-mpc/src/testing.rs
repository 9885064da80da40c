//! Three parties in one thread, for tests and benchmarks.

use std::task::Poll;

use bytes::Bytes;
use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use futures::{Stream, StreamExt};
use sodalis_sketch::SplitShard;

use crate::keys::{Key, MaskGenerator};
use crate::{Channel, ChannelError, InputEvent, PartyIndex, ShardInput};

/// One party's end of in-memory links.
pub struct MemoryChannel {
    senders: Vec<UnboundedSender<Bytes>>,
    receivers: Vec<UnboundedReceiver<Bytes>>,
}

impl Channel for MemoryChannel {
    fn send(&mut self, to: PartyIndex, message: Bytes) -> Result<(), ChannelError> {
        // As on a socket, a peer that has stopped is noticed only by a later `receive`.
        let _ = self.senders[to.to_usize()].unbounded_send(message);
        Ok(())
    }

    async fn receive(&mut self, from: PartyIndex) -> Result<Bytes, ChannelError> {
        let message = self.receivers[from.to_usize()].next().await;
        message.ok_or_else(|| ChannelError::new("the peer closed the channel"))
    }
}

/// Returns connected channels, indexed by party.
pub fn connect_parties() -> [MemoryChannel; 3] {
    let mut channels =
        PartyIndex::ALL.map(|_| MemoryChannel { senders: Vec::new(), receivers: Vec::new() });
    for from in 0..3 {
        for to in 0..3 {
            let (sender, receiver) = mpsc::unbounded();
            channels[from].senders.push(sender);
            channels[to].receivers.push(receiver);
        }
    }
    channels
}

/// Runs `run_party` for all three parties on the calling thread, and returns their results.
pub fn run_parties<T>(run_party: impl AsyncFn(PartyIndex, MemoryChannel) -> T) -> [T; 3] {
    let parties = PartyIndex::ALL.into_iter().zip(connect_parties());
    let futures = parties.map(|(party, channel)| run_party(party, channel));
    let mut results = futures::executor::block_on(futures::future::join_all(futures)).into_iter();
    PartyIndex::ALL.map(|_| results.next().expect("each party has a result"))
}

/// Returns the inputs of `party` for `shard`. `shares` is indexed by member, then by shard.
pub fn list_inputs(shares: &[Vec<SplitShard>], shard: usize, party: PartyIndex) -> Vec<ShardInput> {
    list_triple_inputs(shares, shard, [0, 1, 2], party)
}

/// Like [`list_inputs`], for an evaluation by the groups with `group_indices`.
pub fn list_triple_inputs(
    shares: &[Vec<SplitShard>],
    shard: usize,
    group_indices: [usize; 3],
    party: PartyIndex,
) -> Vec<ShardInput> {
    let group_index = group_indices[party.to_usize()];
    let create_input = |split: &SplitShard| {
        let blobs = split.select_shares(group_index);
        let shares = split.descriptor.create_shares(&[0; 32], shard, group_index, blobs);
        shares.fold_components(group_indices)
    };
    shares.iter().map(|shards| create_input(&shards[shard])).collect()
}

/// Returns a stream that is pending once after each of `steps`, and so yields one to each step of
/// [`crate::evaluate_shard`]. A step that has to wait for an event takes the following ones too.
pub fn schedule_events(steps: Vec<Vec<InputEvent>>) -> impl Stream<Item = InputEvent> {
    let mut events = steps.into_iter().flat_map(|step| step.into_iter().map(Some).chain([None]));
    futures::stream::poll_fn(move |context| match events.next() {
        Some(None) => {
            context.waker().wake_by_ref();
            Poll::Pending
        }
        event => Poll::Ready(event.flatten()),
    })
}

/// Returns three random components whose XOR is `words`.
pub fn split_words(words: &[u64]) -> [Vec<u64>; 3] {
    let mut components = [words.to_vec(), vec![0; words.len()], vec![0; words.len()]];
    for index in [1, 2] {
        let stream = MaskGenerator::new(&Key::generate_random());
        stream.add_masks(0, bytemuck::cast_slice_mut(&mut components[0]));
        stream.add_masks(0, bytemuck::cast_slice_mut(&mut components[index]));
    }
    components
}
