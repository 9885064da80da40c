//! A Raft-replicated state machine that is safe to restart from an old, empty or corrupt disk.
//!
//! Raft itself comes from `openraft`. Raft assumes that a node never forgets a vote or an
//! acknowledged entry, but a node cannot tell a current disk from an old one. So every start of a
//! [`Replica`] begins with the recovery protocol in `recovery.rs`, before the node takes part.

mod batching;
mod clock;
mod config;
mod incarnation;
mod instance;
mod leader;
mod messages;
mod network;
mod node;
mod pacing;
mod recovery;
mod replica;
mod rival_group;
mod runner;
mod service;
mod state_receiver;
mod status;
mod storage;
mod succession;
mod survey;
mod types;

use serde::Serialize;
use serde::de::DeserializeOwned;
use sodalis_base::rpc::{DecodeError, decode_value};

pub use clock::{ScaledClock, ScaledInstant};
pub use config::{ConfigError, MIN_TOLERANT_VOTER_COUNT, ReplicaConfig, Timeouts, VoterLookup};
pub use replica::{ProposeError, Replica};
pub use state_receiver::StateReceiver;
pub use status::{GroupNode, ReplicaStatus};

/// The replicated state. It is cloned once for each batch of records, so keep it small.
pub trait StateMachine: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Record: Clone + Serialize + DeserializeOwned + Send + Sync + 'static;

    /// The leader refuses a node that would make the group larger than this.
    const MAX_NODE_COUNT: usize = usize::MAX;

    /// Applies a committed record, deterministically.
    ///
    /// A proposal that is retried across a leader change may commit twice, also after later
    /// proposals, so a repeated record must have no effect.
    fn apply(&mut self, record: Self::Record);

    /// Precedes the first record after a majority of the voters has started. Their disks may have been
    /// old, so the state may lack committed records. `incarnation` grows with each such start.
    fn begin_incarnation(&mut self, _incarnation: u64) {}

    /// Returns whether learners need `record` as soon as it is committed. They get the others with
    /// the next urgent record, with their own proposal, or within about half a second.
    fn is_urgent(_record: &Self::Record) -> bool {
        true
    }

    /// Decodes a log entry of an earlier storage `format`, which is converted when it is first opened.
    fn decode_old_records(_format: u32, bytes: &[u8]) -> Result<Vec<Self::Record>, DecodeError> {
        decode_value(bytes)
    }

    /// Decodes a snapshot of an earlier storage `format`.
    fn decode_old_state(_format: u32, bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_value(bytes)
    }
}
