//! The state machine in memory. After a restart it is rebuilt from the snapshot and the log.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::alias::{SnapshotOf, StoredMembershipOf};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder, StoredMembership};
use parking_lot::Mutex;
use sodalis_base::rpc::{decode_message, encode_message};
use tokio::sync::watch;

use super::{Change, LogStore};
use crate::StateMachine;
use crate::incarnation::get_incarnation;
use crate::types::{LogId, RaftTypes, Snapshot, SnapshotMeta};

/// The state that the application sees. It outlives restarts of Raft within the process.
pub struct AppliedState<S> {
    pub state: watch::Sender<Arc<S>>,
    /// The number of log entries that `state` includes.
    pub entry_count: watch::Sender<u64>,
    /// The number of applied entries up to the last one that learners need at once.
    pub urgent_entry_count: watch::Sender<u64>,
    /// The last entry that `state` includes.
    last_log_id: Mutex<Option<LogId>>,
}

impl<S> AppliedState<S> {
    pub fn new(initial_state: Arc<S>) -> Self {
        let [entry_count, urgent_entry_count] = [0; 2].map(watch::Sender::new);
        let state = watch::Sender::new(initial_state);
        Self { state, entry_count, urgent_entry_count, last_log_id: Mutex::default() }
    }

    /// Ignores a state that is not newer, which occurs while the log is replayed.
    fn publish_state(&self, state: &Arc<S>, last_log_id: &Option<LogId>) {
        let entry_count = last_log_id.next_index();
        if entry_count > *self.entry_count.borrow() {
            self.last_log_id.lock().clone_from(last_log_id);
            self.state.send_replace(state.clone());
            self.entry_count.send_replace(entry_count);
        }
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.last_log_id.lock().clone()
    }

    /// Lets the state of another log replace this one.
    pub fn forget_entries(&self) {
        *self.last_log_id.lock() = None;
        self.entry_count.send_replace(0);
    }

    pub async fn wait_until_applied(&self, log_id: &LogId) {
        let mut entry_count = self.entry_count.subscribe();
        // The sender is in `self`, so the channel stays open.
        let _ = entry_count.wait_for(|&count| count > log_id.index).await;
    }
}

#[derive(Clone)]
pub struct StateStore<S> {
    state: Arc<S>,
    meta: SnapshotMeta,
    log_store: LogStore,
    applied: Arc<AppliedState<S>>,
}

impl<S: StateMachine> StateStore<S> {
    pub fn new(initial_state: Arc<S>, log_store: LogStore, applied: Arc<AppliedState<S>>) -> Self {
        Self { state: initial_state, meta: SnapshotMeta::default(), log_store, applied }
    }

    fn publish_state(&self) {
        self.applied.publish_state(&self.state, &self.meta.last_log_id);
    }
}

impl<S: StateMachine> RaftStateMachine<RaftTypes> for StateStore<S> {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogId>, StoredMembershipOf<RaftTypes>)> {
        Ok((self.meta.last_log_id.clone(), self.meta.last_membership.clone()))
    }

    async fn apply<E>(&mut self, mut entries: E) -> io::Result<()>
    where
        E: Stream<Item = io::Result<EntryResponder<RaftTypes>>> + Unpin + Send,
    {
        let (mut responders, mut urgent_entry_count) = (Vec::new(), None);
        while let Some((entry, responder)) = entries.try_next().await? {
            let incarnation = get_incarnation(entry.log_id.leader_id.term);
            let previous_term = self.meta.last_log_id.as_ref().map_or(0, |id| id.leader_id.term);
            if incarnation > get_incarnation(previous_term) {
                Arc::make_mut(&mut self.state).begin_incarnation(incarnation);
            }
            let mut is_urgent = true;
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(encoded) => {
                    let records: Vec<S::Record> =
                        decode_message(&encoded.0).map_err(io::Error::other)?;
                    is_urgent = records.iter().any(S::is_urgent);
                    let state = Arc::make_mut(&mut self.state);
                    records.into_iter().for_each(|record| state.apply(record));
                }
                EntryPayload::Membership(membership) => {
                    self.meta.last_membership =
                        StoredMembership::new(Some(entry.log_id.clone()), membership);
                }
            }
            if is_urgent {
                urgent_entry_count = Some(entry.log_id.index + 1);
            }
            self.meta.last_log_id = Some(entry.log_id);
            responders.extend(responder);
        }
        self.publish_state();
        if let Some(count) = urgent_entry_count {
            self.applied.urgent_entry_count.send_replace(count);
        }
        responders.into_iter().for_each(|responder| responder.send(()));
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, encoded: Bytes) -> io::Result<()> {
        let state = decode_message(&encoded).map_err(io::Error::other)?;
        let snapshot = Snapshot { meta: meta.clone(), state: encoded };
        self.log_store.write_change(Change::SaveSnapshot(snapshot)).await?;
        (self.state, self.meta) = (Arc::new(state), meta.clone());
        self.publish_state();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<RaftTypes, Bytes>>> {
        Ok(self.log_store.get_snapshot().map(Into::into))
    }
}

impl<S: StateMachine> RaftSnapshotBuilder<RaftTypes> for StateStore<S> {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<RaftTypes, Bytes>> {
        let snapshot =
            Snapshot { meta: self.meta.clone(), state: encode_message(&*self.state).into() };
        self.log_store.write_change(Change::SaveSnapshot(snapshot.clone())).await?;
        Ok(snapshot.into())
    }
}
