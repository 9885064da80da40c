//! The Raft log. Changes are visible at once, and a background task persists them in batches.
//!
//! A learner acknowledges ordinary entries before they are durable, because no commit counts on
//! it. It becomes a voter only by a membership entry, which makes all earlier entries durable.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use openraft::EntryPayload;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use sodalis_host::Host;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::contents::{Change, Contents, LogSummary};
use super::database::{DATABASE_PATH, Database};
use crate::StateMachine;
use crate::types::{Entry, LogId, NodeId, RaftTypes, Snapshot, Vote};

/// How often a learner persists its entries, and thereby finds a disk that is full or fails.
const DEFERRED_WRITE_INTERVAL: Duration = Duration::from_secs(5);

type Completion = Box<dyn FnOnce(io::Result<()>) + Send>;

enum WriterRequest {
    Write { change: Change, completion: Completion, is_deferrable: bool },
    Close,
}

#[derive(Clone)]
pub struct LogStore {
    node_id: NodeId,
    contents: Arc<Mutex<Contents>>,
    writer: mpsc::UnboundedSender<WriterRequest>,
    /// Of the transaction in progress.
    write_start_time: Arc<Mutex<Option<Instant>>>,
}

impl LogStore {
    /// Returns the store and its writer task, which ends when the database file is closed.
    pub async fn open_on_host<S: StateMachine>(
        host: Arc<dyn Host>,
        node_id: NodeId,
    ) -> io::Result<(Self, JoinHandle<()>)> {
        let disk = host.get_disk();
        let (database, contents) =
            host.run_blocking(move || Database::open_on_disk::<S>(&*disk)).await?;
        let (writer, requests) = mpsc::unbounded_channel();
        let write_start_time = Arc::new(Mutex::new(None));
        let writer_task =
            tokio::spawn(run_writer(host, Arc::new(database), requests, write_start_time.clone()));
        Ok((
            Self { node_id, contents: Arc::new(Mutex::new(contents)), writer, write_start_time },
            writer_task,
        ))
    }

    pub fn find_write_duration(&self) -> Option<Duration> {
        self.write_start_time.lock().map(|time| time.elapsed())
    }

    /// Makes the writer task end after the changes that are already queued.
    pub fn close_database(&self) {
        // The writer has already ended if a write failed.
        let _ = self.writer.send(WriterRequest::Close);
    }

    pub fn summarize_log(&self) -> LogSummary {
        self.contents.lock().summarize_log()
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.contents.lock().get_last_log_id()
    }

    pub fn get_snapshot(&self) -> Option<Snapshot> {
        self.contents.lock().snapshot.clone()
    }

    /// Applies `change`, and waits until it is durable.
    pub async fn write_change(&self, change: Change) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit_change(change, Box::new(|result| drop(sender.send(result))));
        receiver.await.map_err(io::Error::other)?
    }

    fn submit_change(&self, change: Change, completion: Completion) {
        // The lock is held while queueing, so that memory and disk see the same order.
        let mut contents = self.contents.lock();
        if let Change::SaveSnapshot(snapshot) = &change
            && snapshot.meta.last_log_id.as_ref() < contents.get_snapshot_log_id()
        {
            // A newer snapshot was installed while this one was being built.
            return completion(Ok(()));
        }
        let is_deferrable = self.is_deferrable(&change, &contents);
        contents.apply_change(change.clone());
        let queued = self.writer.send(WriterRequest::Write { change, completion, is_deferrable });
        if let Err(mpsc::error::SendError(WriterRequest::Write { completion, .. })) = queued {
            completion(Err(io::Error::other(format!("{DATABASE_PATH} is closed"))));
        }
    }

    /// Returns whether `change` appends ordinary entries to the log of a learner.
    fn is_deferrable(&self, change: &Change, contents: &Contents) -> bool {
        let Change::Append(entries) = change else { return false };
        let membership = contents.summarize_log().membership;
        entries.iter().all(|entry| matches!(entry.payload, EntryPayload::Normal(_)))
            && membership.get_node(&self.node_id).is_some()
            && membership.voter_ids().all(|voter| voter != self.node_id)
    }
}

/// Persists all queued changes in one transaction. Nothing is written after a failure, because
/// that would leave a gap in the log.
async fn run_writer(
    host: Arc<dyn Host>,
    database: Arc<Database>,
    mut receiver: mpsc::UnboundedReceiver<WriterRequest>,
    write_start_time: Arc<Mutex<Option<Instant>>>,
) {
    let (mut requests, mut changes, mut completions) = (Vec::new(), Vec::new(), Vec::new());
    let mut result = Ok(());
    let mut write_time = Instant::now();
    while receiver.recv_many(&mut requests, 1024).await > 0 {
        let mut must_write = false;
        for request in requests.drain(..) {
            match request {
                WriterRequest::Write { change, completion, is_deferrable } => {
                    changes.push(change);
                    completions.push(completion);
                    must_write |= !is_deferrable;
                }
                WriterRequest::Close => {
                    receiver.close();
                    must_write = true;
                }
            }
        }
        if !must_write {
            report_result(&mut completions, &result);
        }
        if must_write || write_time.elapsed() >= DEFERRED_WRITE_INTERVAL {
            let (database, changes) = (database.clone(), std::mem::take(&mut changes));
            if result.is_ok() && !changes.is_empty() {
                *write_start_time.lock() = Some(Instant::now());
                result = host.run_blocking(move || database.write_changes(&changes)).await;
                *write_start_time.lock() = None;
            }
            write_time = Instant::now();
            report_result(&mut completions, &result);
        }
    }
    host.run_blocking(move || drop(database)).await;
}

fn report_result(completions: &mut Vec<Completion>, result: &Result<(), redb::Error>) {
    let convert_error = |error| io::Error::other(format!("cannot write {DATABASE_PATH}: {error}"));
    for completion in completions.drain(..) {
        completion(result.as_ref().map_err(convert_error).copied());
    }
}

impl RaftLogReader<RaftTypes> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let contents = self.contents.lock();
        // `BTreeMap::range` panics if the end precedes the start.
        let entries = contents.entries.range((range.start_bound(), std::ops::Bound::Unbounded));
        let entries = entries.take_while(|(index, _)| range.contains(index));
        Ok(entries.map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents.lock().vote.clone())
    }
}

impl RaftLogStorage<RaftTypes> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<RaftTypes>> {
        let contents = self.contents.lock();
        Ok(LogState {
            last_purged_log_id: contents.last_purged_log_id.clone(),
            last_log_id: contents.get_last_log_id(),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write_change(Change::SaveVote(vote.clone())).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<RaftTypes>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let change = Change::Append(entries.into_iter().collect());
        self.submit_change(change, Box::new(|result| callback.io_completed(result)));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.write_change(Change::Truncate(last_log_id.next_index())).await
    }

    /// Does not wait for the disk, which would stall heartbeats. Later writes are ordered after the
    /// purge and report its failure.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.submit_change(Change::Purge(log_id), Box::new(drop));
        Ok(())
    }
}
