//! The outcome of an epoch: the votes, and the member's private evidence.

pub mod evidence;
pub mod output;
pub mod sensitivity;
pub mod vote_lifetime;
