//! Durable storage and replication of verified ledger entries, their bodies, and the configuration
//! history that they are verified against.
//!
//! Every aggregator node and every gateway has a [`Ledger`]. Entries carry their own proof, so a
//! ledger trusts neither its peers nor its callers, and whatever it loses can be fetched again.

mod backfill;
mod bodies;
mod body_fetcher;
mod certificate;
mod compression;
mod directory_owner;
mod download;
mod entries;
mod error;
mod follower;
mod keyring;
mod ledger;
mod node_directory;
mod participant;
mod releases;
mod restore;
mod restore_state;
mod retention;
mod service;
mod size_limit;
mod survey;
mod time_bound;
mod versions;

pub use bodies::BodyId;
pub use body_fetcher::verify_body;
pub use certificate::follow_certificate;
pub use compression::{compress_body, decompress_body};
pub use download::{DownloadError, Omissions};
pub use error::LedgerError;
pub use keyring::{FOUNDING_MARKER_FILE, read_keyring};
pub use ledger::Ledger;
pub use node_directory::register_group_nodes;
pub use participant::Participant;
pub use releases::{check_release, wait_for_unsupported_version};
pub use retention::{InvalidRetention, Retention};
pub use service::{BodyOffer, EntryBatch, GetBody, GetEntries, PollBody, StoreBody, fetch_entries};
pub use size_limit::{RetentionStatus, SizeLimit};
pub use versions::{
    STORED_CONSORTIUM_FILE, SharedHistory, VersionReport, VersionStore, check_installed_history,
    check_last_stored_entry, check_newest_version, extend_history, fetch_recorded_versions,
    poll_versions, read_history, replace_refused_history,
};
