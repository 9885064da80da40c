//! Tests of the `sodalis` binary on clusters of running processes.

mod alerts;
mod benchmark;
mod collectors;
#[path = "../common/mod.rs"]
mod common;
#[path = "../common/daemon.rs"]
mod daemon;
mod demo;
mod deployment;
mod exporters;
mod lifecycle;
mod long_faults;
mod manual;
mod member_faults;
mod refused_version;
mod reloads;
mod replay;
#[path = "../common/requirements.rs"]
mod requirements;
mod restore;
mod runbook;
mod service_unit;
mod submissions;
mod support;
mod thresholds;
mod troubleshooting;
#[path = "../common/unit_commands.rs"]
mod unit_commands;
mod verify;
