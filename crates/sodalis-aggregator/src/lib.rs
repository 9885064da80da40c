//! An aggregator node: share storage, shard evaluation and the epoch protocol.
//!
//! Everything in this crate's logs, metrics and message sizes follows from public values.

mod config;
mod context;
mod control;
mod evaluation;
mod node;
mod replication;
mod server;
mod shares;
mod stages;

pub use config::NodeConfig;
pub use control::ChangeNodes;
pub use node::{Node, NodeParameters};
pub use server::run_node;

/// The data plane's procedures between nodes.
pub mod peer_api {
    pub use crate::evaluation::{DeliverMessage, Hello, Nonce, RelayCall, ReportFindings, ShardId};
    pub use crate::shares::{FetchCommonComponent, LookUpShares, ShardQuery, StorePart};
}
