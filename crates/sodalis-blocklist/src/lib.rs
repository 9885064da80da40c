//! The blocklist that follows from the ledger and the member's policy, and its output formats.
//! `docs/operating/blocklist.md` states its rules.

mod allowlist;
mod enrichment;
mod evidence;
mod formats;
mod listing;
mod name_servers;
mod policy;
mod protection;
mod ranking;
mod settings;
mod snapshot;
mod sorted;

pub use allowlist::{
    ALLOWLIST_FILE, AllowlistEntry, AllowlistRequest, MAX_ALLOWLIST_LENGTH, parse_prefix,
    read_allowlist, recover_allowlist, repair_allowlist, write_allowlist,
    write_allowlist_with_copy,
};
pub use enrichment::{Asn, Country, Enrichment, EnrichmentSettings, Origin};
pub use evidence::{Action, Evidence};
pub use formats::crowdsec::{
    BouncerKind, DELETION_RETENTION_SECONDS, Decision, DecisionFilter, DecisionLog, DecisionPage,
    Delivery, MAX_LAPSED_BAN_COUNT, Poll, SentBan,
};
pub use formats::misp::{MispDeletion, MispEvent};
pub use formats::nftables::NftablesDifferences;
pub use formats::{Format, FormatContext, format_address_or_prefix};
pub use listing::{Listing, Listings, StoredEntry};
pub use name_servers::{RootZoneError, parse_root_zone};
pub use policy::{OutputPolicy, Selections};
pub use protection::{
    PrefixSet, Protection, ProtectionReason, canonicalize_prefix, find_overlapping,
    list_protections,
};
pub use settings::{
    BlocklistSettings, OutputSettings, find_unreachable_min_members, list_member_bands,
};
pub use snapshot::{Blocklist, BlocklistEntry, BlocklistSummary};
pub use sorted::{insert_sorted, join_sorted};
