//! Merges the proposals that other nodes forward to the leader into few log entries.

use std::convert::Infallible;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sodalis_base::rpc::encode_message;
use sodalis_net::CallError;
use sodalis_net::timeouts::PROPOSAL_BATCH_INTERVAL;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::StateMachine;
use crate::instance::RaftInstance;
use crate::types::{EncodedRecords, LogId};

pub struct QueuedProposal<S: StateMachine> {
    records: Vec<S::Record>,
    reply: oneshot::Sender<Result<LogId, CallError>>,
}

impl<S: StateMachine> RaftInstance<S> {
    pub async fn commit_records(&self, records: EncodedRecords) -> Result<LogId, CallError> {
        Ok(self.raft.client_write(records).await.map_err(CallError::from_unavailability)?.log_id)
    }

    /// Commits `records` in one entry with the proposals that arrive at about the same time.
    pub async fn commit_in_batch(&self, records: Vec<S::Record>) -> Result<LogId, CallError> {
        let (reply, response) = oneshot::channel();
        // If the instance has ended, the proposal is dropped and `response` reports it.
        let _ = self.proposal_queue.send(QueuedProposal { records, reply });
        response.await.map_err(|_| CallError::from_unavailability("the replica is restarting"))?
    }

    pub async fn commit_batches(
        &self,
        mut queue: mpsc::UnboundedReceiver<QueuedProposal<S>>,
    ) -> Infallible {
        let mut commits = FuturesUnordered::new();
        let mut next_batch_time = Instant::now();
        let mut batch = Vec::new();
        loop {
            if !batch.is_empty() && Instant::now() >= next_batch_time {
                commits.push(self.commit_batch(std::mem::take(&mut batch)));
                next_batch_time = Instant::now() + PROPOSAL_BATCH_INTERVAL;
            }
            tokio::select! {
                biased;
                Some(()) = commits.next() => {}
                () = sleep_until(next_batch_time), if !batch.is_empty() => {}
                // The sender is in `self`, so the channel stays open.
                _ = queue.recv_many(&mut batch, usize::MAX) => {}
            }
        }
    }

    async fn commit_batch(&self, batch: Vec<QueuedProposal<S>>) {
        let records: Vec<_> = batch.iter().flat_map(|proposal| &proposal.records).collect();
        let result = self.commit_records(EncodedRecords(encode_message(&records).into())).await;
        for proposal in batch {
            // Fails if the proposer has abandoned the call.
            let _ = proposal.reply.send(result.clone());
        }
    }
}
