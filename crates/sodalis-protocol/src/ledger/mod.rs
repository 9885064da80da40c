//! The hash-chained, signed ledger: one [`Entry`] per epoch.

mod entry;
mod json;
mod outcome;
mod vote;

pub use entry::{ChainHead, Entry, EntryApproval, EntryError, UnsignedEntry};
pub use json::{EpochResult, InvalidShardName, RecordedVersion, ResultError};
pub(crate) use outcome::BasicManifest;
pub use outcome::{
    BodyHasher, Contribution, Contributors, Manifest, Outcome, Status, compute_body_hash,
};
pub use vote::{AbortReason, Decision, Vote, find_failure_votes};
