//! The blocklist that follows from the ledger and the member's policy. `docs/blocklist.md` states
//! its rules.

mod allowlist;
mod formats;
mod impact;
mod listing;
mod outputs;
mod protection;
mod service;
mod settings;
mod snapshot;

pub use allowlist::{ALLOWLIST_FILE, AllowlistEntry, AllowlistRequest, parse_prefix};
pub use formats::Format;
pub(super) use formats::crowdsec::{DecisionLog, DecisionStream};
pub(super) use impact::BlocklistImpact;
pub use listing::Action;
pub(super) use outputs::OutputHealth;
pub use outputs::withdraw_entries;
pub(super) use protection::PrefixSet;
pub use protection::{Protection, ProtectionReason};
pub(super) use service::{AllowlistError, BlocklistService};
pub use settings::{BlocklistSettings, OutputSettings};
pub use snapshot::{Blocklist, BlocklistEntry, BlocklistSummary};
