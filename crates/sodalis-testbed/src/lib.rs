//! The commands that try Sodalis without a consortium: test clusters, the demo and the benchmark.

mod benchmark;
pub mod commands;
pub mod local_cluster;
