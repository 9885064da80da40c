//! Flow classification, mergeable counts and detection thresholds. No I/O.
//!
//! Each collector runs a [`Counter`], which reduces flow records to [`Counts`] of probes and of
//! flood vectors. The member's [`Detector`] merges the counts of all collectors, keeps the trailing
//! scan window, and closes each epoch into a [`sodalis_sketch::Report`] and the member's private
//! [`Evidence`]. `docs/concepts/detection.md` specifies the rules.

mod address;
mod count;
mod detector;
mod flood;
mod report;
mod saved_window;
mod scan;
mod secret;
mod settings;
mod window_changes;

pub use address::{canonicalize_prefix, list_reserved_prefixes};
pub use count::classify::{get_service, is_omittable};
pub use count::counter::{Counter, Counts};
pub use count::subsampling::{PerCountClass, SynCredits};
pub use detector::{Detector, EpochReport, PREPARATIONS, Preparation};
pub use flood::MAX_SPACE_COUNT;
pub use flood::classify::get_amplification_vector;
pub use flood::contact_key::ContactKey;
pub use flood::count_flood_input_epochs;
pub use report::evidence::{
    Evidence, FloodTotals, FloodedDestination, NoiseFloor, SourceEvidence, Warning,
};
pub use report::sensitivity::ScanSensitivity;
pub use saved_window::{EpochLengthMismatch, SavedWindow};
pub use scan::used_space::MIN_USED_SPACE_TARGETS;
pub use settings::{DestinationOverride, MemberPolicy, MemberSettings, SettingsError};
pub use window_changes::WindowChanges;
