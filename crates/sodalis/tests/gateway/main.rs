//! A gateway's API, blocklist and dashboard, with real HTTP clients, nftables, BIRD, CrowdSec's
//! firewall bouncer and Chromium.
//!
//! The gateway is cut off from the groups: each test appends signed entries to its ledger
//! and sets its time.

mod blocklist;
mod bouncers;
#[path = "../common/mod.rs"]
mod common;
mod dashboard;
mod enforcement;
mod events;
mod limits;
mod namespace;
mod outputs;
#[path = "../common/requirements.rs"]
mod requirements;
mod results;
mod servers;
mod stored_formats;
mod support;
