//! A gateway's API, blocklist and dashboard, with real HTTP clients, nftables, BIRD, CrowdSec's
//! firewall bouncer and Chromium.
//!
//! The gateway is cut off from the groups: each test appends signed entries to its ledger
//! and sets its time.

mod api_schema;
mod blocklist;
mod bouncers;
#[path = "../common/mod.rs"]
mod common;
mod conditional_requests;
mod consumers;
mod custom_bouncer;
#[path = "../common/daemon.rs"]
mod daemon;
mod dashboard;
mod enforcement;
mod enrichment;
mod events;
mod faulty_disk;
mod flood_accuracy;
mod full_disk;
mod full_list;
mod hanging_store;
mod http_server;
mod hung_output;
mod limits;
mod measurements;
mod misp_feed;
mod missed_changes;
mod model;
mod namespace;
mod nested_entries;
mod nftables;
mod outputs;
mod own_floods;
mod own_sources;
mod policy_model;
mod receivers;
mod reloads;
#[path = "../common/requirements.rs"]
mod requirements;
mod restarts;
mod results;
mod routers;
mod stored_formats;
mod support;
mod tokens;
mod transition_model;
mod transitions;
mod trends;
#[path = "../common/unit_commands.rs"]
mod unit_commands;
mod webhook_retries;
