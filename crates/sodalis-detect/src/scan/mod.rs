//! The rules that find scanners.

mod edit_script;
pub mod host_filter;
pub mod noise;
pub mod partition;
pub mod row;
pub mod slow;
pub mod sorting;
pub mod targets;
pub mod tracker;
pub mod unused_space;
pub mod used_space;
pub mod voter;
