//! Measures a running test cluster under synthetic traffic, and checks every answer.
//!
//! [`measure_host`] runs on each machine and returns a [`Measurement`]. A [`Report`] merges them.

mod agent;
mod check;
mod report;
mod usage;

pub use agent::{Measurement, measure_host};
pub use check::check_result;
pub use report::Report;
