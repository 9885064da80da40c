//! The collector's half of detection: reducing flow records to what the rules need.

pub mod classify;
pub mod connection_records;
pub mod counter;
pub mod subsampling;
