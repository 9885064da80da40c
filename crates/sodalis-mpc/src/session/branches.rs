//! Two independent computations in the same rounds.
//!
//! Each branch is a session with its own keys. The protocol is symmetric: for every message that a
//! party sends to one peer, it receives one from the other. So the order in which it sent tells it
//! which branch each incoming message belongs to, and all parties interleave the branches alike.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join;

use super::Session;
use crate::keys::Key;
use crate::{Channel, ChannelError, MpcError, PartyIndex};

#[derive(Default)]
struct Queues {
    outgoing: Vec<(PartyIndex, Bytes)>,
    /// Indexed by sender.
    incoming: [VecDeque<Bytes>; 3],
}

/// A branch's end of its parent's channel. It never wakes a task: the parent polls after each
/// message.
#[derive(Clone, Default)]
pub(crate) struct BranchChannel(Arc<Mutex<Queues>>);

impl BranchChannel {
    fn lock_queues(&self) -> MutexGuard<'_, Queues> {
        self.0.lock().expect("no code panics while it holds the queues")
    }
}

impl Channel for BranchChannel {
    fn send(&mut self, to: PartyIndex, message: Bytes) -> Result<(), ChannelError> {
        self.lock_queues().outgoing.push((to, message));
        Ok(())
    }

    async fn receive(&mut self, from: PartyIndex) -> Result<Bytes, ChannelError> {
        let take_message = || self.lock_queues().incoming[from.to_usize()].pop_front();
        Ok(poll_fn(|_| take_message().map_or(Poll::Pending, Poll::Ready)).await)
    }
}

impl<C: Channel> Session<C> {
    /// Runs both branches, of which the first gets the prepared cells.
    ///
    /// This ends the session, whose transcripts do not cover the branches' messages.
    pub(crate) async fn finish_in_branches<A, B, F, G>(
        &mut self,
        run_first: impl FnOnce(Session<BranchChannel>) -> F,
        run_second: impl FnOnce(Session<BranchChannel>) -> G,
    ) -> Result<(A, B), MpcError>
    where
        F: Future<Output = Result<A, MpcError>>,
        G: Future<Output = Result<B, MpcError>>,
    {
        self.begin_operation()?;
        let channels: [BranchChannel; 2] = Default::default();
        let first =
            Session { supply: self.supply.take(), ..self.create_branch(&channels[0]).await? };
        let second = self.create_branch(&channels[1]).await?;
        let mut branches = pin!(try_join(run_first(first), run_second(second)));
        let (peers, mut expected_messages) = (&mut self.peers, VecDeque::new());
        loop {
            let outcome = branches.as_mut().now_or_never();
            for channel in &channels {
                for (peer, message) in channel.lock_queues().outgoing.drain(..) {
                    peers
                        .links
                        .0
                        .send(peer, message)
                        .map_err(|cause| MpcError::Channel { peer, cause })?;
                    let other_peer = if peer == peers.next { peers.previous } else { peers.next };
                    expected_messages.push_back((channel, other_peer));
                }
            }
            if let Some(outcome) = outcome {
                return outcome;
            }
            let (channel, peer) =
                expected_messages.pop_front().expect("a branch sends before it receives");
            let message = peers.links.0.receive(peer).await;
            let message = message.map_err(|cause| MpcError::Channel { peer, cause })?;
            channel.lock_queues().incoming[peer.to_usize()].push_back(message);
        }
    }

    async fn create_branch(
        &mut self,
        channel: &BranchChannel,
    ) -> Result<Session<BranchChannel>, MpcError> {
        let branch_index = self.take_index();
        let peers = self.peers.create_branch(channel.clone(), branch_index).await?;
        Ok(Session {
            kernel: self.kernel,
            parallelism: self.parallelism,
            coin: self.coin.as_ref().map(|coin| Key::copy_from(coin.expose_bytes())),
            // Each branch verifies the parent's remaining gates itself, before it opens anything.
            reports: self.reports.clone(),
            is_withholding_reports: self.is_withholding_reports,
            sent_digest: self.sent_digest,
            received_digest: self.received_digest,
            ..Session::new(peers)
        })
    }
}
