//! Two independent computations in the same rounds.
//!
//! Each branch is a session with its own keys. The protocol is symmetric: for every message that a
//! party sends to one peer, it receives one from the other. So the order in which it sent tells it
//! which branch each incoming message belongs to, and all parties interleave the branches alike.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join;

use super::Session;
use crate::keys::Key;
use crate::{Channel, ChannelError, MpcError, PartyIndex};

/// One branch's messages, indexed by sender.
type Inbox = Arc<Mutex<[VecDeque<Bytes>; 3]>>;

/// A branch's end of its parent's channel. It never wakes a task: the parent polls after each
/// message. It sends at once, so that the transfer overlaps the rest of both branches' step.
pub(crate) struct BranchChannel<'a> {
    send_message: Box<dyn Fn(PartyIndex, Bytes) -> Result<(), ChannelError> + Send + 'a>,
    inbox: Inbox,
}

impl Channel for BranchChannel<'_> {
    fn send(&mut self, to: PartyIndex, message: Bytes) -> Result<(), ChannelError> {
        (self.send_message)(to, message)
    }

    async fn receive(&mut self, from: PartyIndex) -> Result<Bytes, ChannelError> {
        let inbox = &self.inbox;
        let take_message = || inbox.lock().expect(NOT_POISONED)[from.to_usize()].pop_front();
        Ok(poll_fn(|_| take_message().map_or(Poll::Pending, Poll::Ready)).await)
    }
}

const NOT_POISONED: &str = "no code panics while it holds an inbox";

/// What the branches share with their parent, which holds it only while they are not polled.
struct ParentLink<'a, C> {
    channel: &'a mut C,
    /// The inbox and the recipient of each message whose counterpart has not been received.
    sent_messages: VecDeque<(Inbox, PartyIndex)>,
}

impl<C: Channel> Session<C> {
    /// Runs both branches, of which the first gets the prepared cells.
    ///
    /// This ends the session, whose transcripts do not cover the branches' messages.
    pub(crate) async fn finish_in_branches<'a, A, B, F, G>(
        &'a mut self,
        run_first: impl FnOnce(Session<BranchChannel<'a>>) -> F,
        run_second: impl FnOnce(Session<BranchChannel<'a>>) -> G,
    ) -> Result<(A, B), MpcError>
    where
        F: Future<Output = Result<A, MpcError>>,
        G: Future<Output = Result<B, MpcError>>,
    {
        self.begin_operation()?;
        let mut first = Session { supply: self.supply.take(), ..self.create_branch().await? };
        let mut second = self.create_branch().await?;
        let (next, previous) = (self.peers.next, self.peers.previous);
        let link = ParentLink { channel: &mut self.peers.links.0, sent_messages: VecDeque::new() };
        let link = Arc::new(futures::lock::Mutex::new(link));
        for BranchChannel { send_message, inbox } in
            [&mut first.peers.links.0, &mut second.peers.links.0]
        {
            let (link, inbox) = (link.clone(), inbox.clone());
            *send_message = Box::new(move |peer, message| {
                let mut link = link.try_lock().expect("the parent is polling this branch");
                link.sent_messages.push_back((inbox.clone(), peer));
                link.channel.send(peer, message)
            });
        }
        let mut branches = pin!(try_join(run_first(first), run_second(second)));
        loop {
            if let Some(outcome) = branches.as_mut().now_or_never() {
                return outcome;
            }
            let mut link = link.lock().await;
            let (inbox, recipient) =
                link.sent_messages.pop_front().expect("a branch sends before it receives");
            let peer = if recipient == next { previous } else { next };
            let message = link.channel.receive(peer).await;
            let message = message.map_err(|cause| MpcError::Channel { peer, cause })?;
            inbox.lock().expect(NOT_POISONED)[peer.to_usize()].push_back(message);
        }
    }

    /// The branch cannot send until its `send_message` is replaced.
    async fn create_branch<'a>(&mut self) -> Result<Session<BranchChannel<'a>>, MpcError> {
        let send_message = Box::new(|_, _| Err(ChannelError::new("the branch has not started")));
        let channel = BranchChannel { send_message, inbox: Inbox::default() };
        let branch_index = self.take_index();
        let peers = self.peers.create_branch(channel, branch_index).await?;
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
