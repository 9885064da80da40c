//! The hash-chained, signed ledger: one [`Entry`] per epoch.

mod endorsement;
mod entry;
mod json;
mod outcome;

pub use endorsement::{AbortReason, Decision, Endorsement, find_failure_endorsements};
pub use entry::{ChainHead, Entry, EntryApproval, EntryError, UnsignedEntry};
pub use json::{EpochResult, InvalidShardName, RecordedVersion, ResultError};
pub(crate) use outcome::BasicManifest;
pub use outcome::{
    BodyHasher, Contribution, Contributors, Manifest, Outcome, Status, compute_body_hash,
};
