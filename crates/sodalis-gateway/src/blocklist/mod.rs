//! Keeps a [`sodalis_blocklist::Blocklist`] current, writes its outputs and measures its impact.

mod allowlist;
mod impact;
mod misp_feed;
mod outputs;
mod policy;
mod resumption;
mod selection_file;
mod service;
mod versions;

pub(super) use allowlist::AllowlistError;
pub(super) use impact::BlocklistImpact;
pub(super) use outputs::OutputHealth;
pub use outputs::withdraw_entries;
pub use policy::Policy;
pub(super) use service::{BlocklistService, ListingTarget};
pub(super) use versions::{BlocklistVersion, Readiness};
