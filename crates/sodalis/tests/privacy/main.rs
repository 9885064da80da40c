//! Faulty groups, faulty members and what each party can observe, on clusters of running processes.
//!
//! The product has no switch for any fault. A faulty group runs the product's nodes in this
//! process, behind a proxy that alters their messages.

mod authorization;
#[allow(dead_code, reason = "other targets use the rest")]
#[path = "../common/mod.rs"]
mod common;
#[path = "../common/daemon.rs"]
mod daemon;
mod documented_limits;
mod faulty_evaluation;
mod faulty_members;
mod faulty_statements;
mod fixtures;
mod port_limits;
mod secrets;
#[allow(dead_code, unused_imports, reason = "the `cluster` target uses the rest")]
#[path = "../cluster/support/mod.rs"]
mod support;
mod views;
