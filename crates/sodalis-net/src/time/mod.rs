//! Consortium time, which nodes, gateways and collectors estimate from the groups' reports.

mod baseline;
mod bounds;
mod estimator;
mod reading;
#[cfg(test)]
mod tests;

pub use bounds::{ClockBounds, LocalTime};
pub use estimator::{TimeEstimator, TimeReport, TimeRole};
pub use reading::{ClockAccuracy, ClockReading, MAX_TIME_ERROR_MILLIS};
