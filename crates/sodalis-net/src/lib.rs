//! Typed remote procedure calls over mutual TLS.
//!
//! A [`Client`] encodes a request and hands it to a [`Transport`]. The serving side authenticates
//! the [`Caller`] and hands the request to a [`Router`], which authorizes and dispatches it.

pub mod certificates;
mod client;
pub mod http;
mod keyring;
mod listener;
mod message;
mod router;
mod time_budget;
pub mod tls;

pub use client::{Client, Transport};
pub use keyring::read_keyring;
pub use listener::bind_listener;
pub use message::{CallError, Caller, Message, Peer};
pub use router::Router;
pub use time_budget::TimeBudget;
