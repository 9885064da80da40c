//! The rules that find floods and their sources.

pub mod address_shares;
pub mod baselines;
pub mod bursts;
pub mod bystanders;
pub mod destinations;
pub mod feeds;
pub mod flood_rule;
pub mod flush_periods;
pub mod flushes;
pub mod fragments;
pub mod long_flows;
pub mod peers;
pub mod rotation;
pub mod senders;
pub mod short_timeouts;
pub mod spoofed_hosts;
pub mod surges;
