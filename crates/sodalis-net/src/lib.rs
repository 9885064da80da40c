//! Typed remote procedure calls over mutual TLS.
//!
//! A [`Client`] encodes a request and hands it to a [`Transport`]. The serving side authenticates
//! the [`Caller`] and hands the request to a [`Router`], which authorizes and dispatches it.

mod backoff;
mod candidates;
#[cfg(feature = "catalog")]
pub mod catalog;
pub mod certificates;
mod client;
pub mod http;
mod latency;
pub mod limits;
mod listener;
mod message;
pub mod paths;
mod rate_limiter;
mod router;
#[cfg(test)]
mod testing;
pub mod time;
mod time_budget;
pub mod timeouts;
pub mod tls;

pub use backoff::Backoff;
pub use candidates::AnyResponse;
pub use client::{Client, Transport};
pub use listener::{bind_listener, raise_descriptor_limit};
pub use message::{CallError, Caller, ConnectionFailure, ErrorClass, Message, Peer, Request};
pub use rate_limiter::RateLimiter;
pub use router::Router;
pub use time_budget::TimeBudget;
