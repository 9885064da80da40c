//! Measures a running test cluster under synthetic traffic, and checks every answer.
//!
//! [`measure_host`] runs on each machine and returns a [`Measurement`]. A [`Report`] merges them.

mod agent;
mod check;
mod faults;
mod report;
mod usage;

pub use agent::{Measurement, measure_host};
pub use check::check_result;
pub use faults::FaultArguments;
pub use report::Report;
