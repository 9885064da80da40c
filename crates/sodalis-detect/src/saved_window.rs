//! The scan window in a form that is independent of its partitions.

use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;

/// The probes of a member's closed epochs. It has no `Debug`, because they are secret.
#[derive(Serialize, Deserialize)]
pub struct SavedWindow {
    pub(crate) epoch_seconds: u32,
    pub(crate) ipv4: SavedFamily,
    pub(crate) ipv6: SavedFamily,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedFamily {
    /// The low bits of the last closed epoch.
    pub epoch: u32,
    pub last_noisy_epoch: Option<Epoch>,
    /// The entries of one host are newest first.
    pub entries: Vec<SavedEntry>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedEntry {
    pub host: u64,
    /// The epochs from the entry's own to the last closed one.
    pub age: u32,
    pub probe_count: u32,
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the saved window has epoch_seconds = {saved}, expected {expected}")]
pub struct EpochLengthMismatch {
    pub saved: u32,
    pub expected: u32,
}
