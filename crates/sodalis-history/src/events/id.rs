//! The position of an event in the log.

/// Increasing, consecutive within one run of the gateway, and below 2^53. 0 precedes every event.
pub type EventId = u64;
