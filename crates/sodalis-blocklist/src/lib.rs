//! The blocklist that follows from the ledger and the member's policy, and its output formats.
//! `docs/blocklist.md` states its rules.

mod allowlist;
mod formats;
mod listing;
mod protection;
mod settings;
mod snapshot;

pub use allowlist::{
    ALLOWLIST_FILE, AllowlistEntry, AllowlistRequest, MAX_ALLOWLIST_LENGTH, parse_prefix,
    read_allowlist, write_allowlist,
};
pub use formats::Format;
pub use formats::crowdsec::{DecisionLog, DecisionStream};
pub use listing::{Action, Listing, Listings};
pub use protection::{PrefixSet, Protection, ProtectionReason, list_protections};
pub use settings::{BlocklistSettings, OutputSettings};
pub use snapshot::{Blocklist, BlocklistEntry, BlocklistSummary};
