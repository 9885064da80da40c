//! A black-box check of the promises, written from the documentation alone.
//!
//! An [`agent`] sends a seeded [`workload`] to gateways and records a [`history`] of their answers.
//! The [`driver`] injects faults into a local cluster meanwhile, and [`check`] compares the merged
//! history with each promise.

pub mod agent;
pub mod check;
mod cluster;
pub mod driver;
pub mod history;
mod http;
pub mod ipfix;
pub mod records;
pub mod workload;
