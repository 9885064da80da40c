//! The types with which `openraft` is instantiated.

use std::fmt;

use bytes::Bytes;
use openraft::alias::{EntryOf, LogIdOf, MembershipOf, SnapshotMetaOf, VoteOf};
use openraft::rt::deterministic_rng::DeterministicRng;
use serde::{Deserialize, Serialize};
use sodalis_base::Name;

use crate::clock::ScaledRuntime;
use crate::storage::StateStore;

/// Tokio, with election timeouts drawn from a seed that the host provides.
pub type SeededRuntime = DeterministicRng<ScaledRuntime>;

openraft::declare_raft_types!(
    pub RaftTypes:
        D = EncodedRecords,
        R = (),
        NodeId = NodeId,
        // The node's address.
        Node = String,
        AsyncRuntime = SeededRuntime,
);

pub type Raft<S> = openraft::Raft<RaftTypes, StateStore<S>>;
pub type Entry = EntryOf<RaftTypes>;
pub type LogId = LogIdOf<RaftTypes>;
pub type Membership = MembershipOf<RaftTypes>;
pub type SnapshotMeta = SnapshotMetaOf<RaftTypes>;
pub type Vote = VoteOf<RaftTypes>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub Name);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The binary encoding of the records of one proposal.
#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedRecords(pub Bytes);

impl fmt::Display for EncodedRecords {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes of records", self.0.len())
    }
}

impl fmt::Debug for EncodedRecords {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// The encoded state after a prefix of the log.
#[derive(Clone, Serialize, Deserialize)]
pub struct Snapshot {
    pub meta: SnapshotMeta,
    pub state: Bytes,
}

impl From<Snapshot> for openraft::alias::SnapshotOf<RaftTypes, Bytes> {
    fn from(snapshot: Snapshot) -> Self {
        Self { meta: snapshot.meta, snapshot: snapshot.state }
    }
}
