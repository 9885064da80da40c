//! The rule for scans of unused space.

pub mod ancestors;
pub mod late_probes;
pub mod open_epoch;
pub mod recurrence;
pub mod saved_entries;
pub mod scan_rule;
pub mod service_scan;
pub mod shrink;
pub mod source_index;
pub mod table;
pub mod window;
pub mod window_update;
