//! Flow classification, mergeable counts and detection thresholds. No I/O.
//!
//! Each collector runs a [`Counter`], which reduces flow records to [`Counts`] of probes and of
//! flood vectors. The member's [`Detector`] merges the counts of all collectors, keeps the trailing
//! scan window, and closes each epoch into a [`sodalis_sketch::Report`] and the member's private
//! [`Evidence`]. `docs/concepts/detection.md` specifies the rules.

mod address;
mod address_shares;
mod ancestors;
mod baselines;
mod bursts;
mod bystanders;
mod classify;
mod counter;
mod destinations;
mod detector;
mod evidence;
mod feeds;
mod flood_rule;
mod flush_periods;
mod flushes;
mod fragments;
mod host_filter;
mod late_probes;
mod long_flows;
mod noise;
mod open_epoch;
mod output;
mod partition;
mod peers;
mod recurrence;
mod rotation;
mod row;
mod saved_entries;
mod saved_window;
mod scan_rule;
mod secret;
mod senders;
mod settings;
mod short_timeouts;
mod shrink;
mod sorting;
mod source_index;
mod spoofed_hosts;
mod surges;
mod table;
mod targets;
mod tracker;
mod used_space;
mod vote_lifetime;
mod voter;
mod window;
mod window_update;

pub use address::{canonicalize_prefix, list_reserved_prefixes};
pub use classify::{get_amplification_vector, get_service, is_omittable};
pub use counter::{Counter, Counts};
pub use detector::{Detector, EpochReport, PREPARATIONS, Preparation};
pub use evidence::{Evidence, FloodedDestination, NoiseFloor, SourceEvidence, Warning};
pub use saved_window::{EpochLengthMismatch, SavedWindow};
pub use settings::{DestinationOverride, MemberPolicy, MemberSettings, SettingsError};
pub use used_space::MIN_USED_SPACE_TARGETS;
