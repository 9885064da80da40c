//! The errors of a ledger.

use sodalis_protocol::config::ConfigurationError;
use sodalis_protocol::ledger::EntryError;
use sodalis_protocol::rpc::DecodeError;
use sodalis_protocol::{Digest, Epoch};

#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    /// The entries before `received` must be appended first.
    #[error("the ledger continues with epoch {expected}, but the entry is for epoch {received}")]
    Gap { expected: Epoch, received: Epoch },
    #[error(transparent)]
    Invalid(#[from] EntryError),
    #[error(transparent)]
    History(#[from] ConfigurationError),
    #[error("the stored ledger has format {0}, which this release cannot read")]
    UnsupportedFormat(u32),
    #[error(
        "the stored ledger belongs to the consortium with fingerprint {stored}, not {configured}; \
         use another data directory"
    )]
    OtherConsortium { stored: Digest, configured: Digest },
    #[error("a stored ledger record is corrupt: {0}")]
    CorruptRecord(#[from] DecodeError),
    #[error("ledger database: {0}")]
    Database(#[from] redb::Error),
    #[error("ledger directory: {0}")]
    Io(#[from] std::io::Error),
}

impl LedgerError {
    /// Returns whether the database file is damaged, as opposed to unavailable or foreign.
    pub(crate) fn is_corruption(&self) -> bool {
        match self {
            Self::CorruptRecord(_) => true,
            Self::Database(error) => sodalis_host::is_database_corruption(error),
            _ => false,
        }
    }
}
