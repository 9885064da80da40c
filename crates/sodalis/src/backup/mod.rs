//! Extends a backup with the data that the ledger lacks. Nothing intact in it is ever lost.

pub mod allowlist;
pub mod events;
pub mod proposals;
pub mod records;
pub mod restore;
pub mod results;
pub mod tokens;
