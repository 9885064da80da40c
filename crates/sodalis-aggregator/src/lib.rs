//! An aggregator node: share storage, shard evaluation and the epoch protocol.
//!
//! Everything in this crate's logs, metrics and message sizes follows from public values.
//!
//! Each layer imports only those before it: `observations`, `context`, the data plane (`store`,
//! `ingest`, `result` and `evaluation`), `control`, and `node`.

mod config;
mod context;
mod control;
mod evaluation;
mod ingest;
mod node;
mod observations;
mod replicated_state;
mod replication;
mod result;
mod server;
mod stages;
mod store;
mod task_monitor;
mod ticks;
mod voter_lookup;
mod waiting;

pub use config::NodeConfig;
pub use control::{
    AcceptCheckpoint, ApplyCheckpoint, BeginRecovery, ChangeNodes, FoundGroup, ListDegradedPaths,
    ProposeCheckpoint, SetMaintenance,
};
pub use node::{Node, NodeParameters};
pub use server::run_node;

/// The data plane's procedures between nodes.
pub mod peer_api {
    pub use crate::control::{GetWallTime, PublishEntries};
    pub use crate::evaluation::{DeliverMessages, Hello, Nonce, SessionId, ShardId};
    pub use crate::ingest::{CheckShards, ForwardShards};
    pub use crate::result::{GetEndorsedBody, ReportFindings};
    pub use crate::store::{FetchShares, ShardRecord, StoreCopy};
}
