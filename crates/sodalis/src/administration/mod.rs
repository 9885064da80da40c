//! What operators and members do outside the server processes: keys, proposals and queries.

pub mod connection;
pub mod differences;
pub mod group_survey;
pub mod keys;
pub mod maintenance;
pub mod pool;
pub mod prefixes;
pub mod progress;
pub mod proposal;
pub mod recommendations;
pub mod releases;
pub mod sample;
pub mod service_files;
pub mod signatures;
