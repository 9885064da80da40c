//! Extends a backup with the data that only a gateway has. Nothing intact in it is ever lost.

pub mod allowlist;
pub mod events;
pub mod records;
pub mod restore;
pub mod results;
pub mod tokens;
