//! The commands that try Sodalis without a consortium: test clusters, the demo, the benchmark, and
//! the replay and evaluation of recorded flows.

mod benchmark;
pub mod commands;
mod local_cluster;
mod recording;
mod replay;

pub use local_cluster::bind_to_supervisor;
