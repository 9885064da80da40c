//! The epoch protocol, as a state machine without I/O.
//!
//! Each group replicates a [`GroupState`] by applying [`Record`]s from its Raft log. What is
//! committed there leaves the group in a signed [`StatementSet`]. A group's leader collects all
//! groups' statement sets in a [`StatementStore`], and the [`Planner`] turns both into the next records.
//! The groups run the [`agreement`](crate::agreement) twice, for the manifest and for the outcome:
//!
//! ```text
//! Accept* -> Certify* -> Seal -> Agree* -> Admit -> (evaluation) -> Endorsement -> Agree* -> Adopt
//! ```
//!
//! A group never contradicts itself because [`GroupState::apply_record`] is write-once. Statement
//! stores are volatile, and a deposed leader's records are harmless.

mod admission;
mod arrivals;
mod contact;
mod delays;
mod instance;
mod manifest_agreement;
mod node_speed;
mod open_epoch;
mod outcome_agreement;
mod participation;
mod placement;
mod planner;
mod record;
mod roster;
mod sealing;
mod signer;
mod stalls;
mod state;
mod statement_store;
mod statements;
mod timeline;
pub mod version1;
pub mod version2;
mod version_recording;

pub use crate::statement_error::StatementError;
pub use admission::EvaluationQueue;
pub use arrivals::{Arrivals, ArrivalsByEpoch, CertificateAges, UploadingMembers};
pub use contact::{ContactDuration, ContactDurations, WorkingInterval};
pub use delays::{DelayCause, DelayDetector};
pub use instance::ViewTimers;
pub use node_speed::{Measurement, NodeObservation, Round, RoundKind, SpeedHistory};
pub use open_epoch::{Certificates, EpochState, LocalEndorsement};
pub use outcome_agreement::MissingBodies;
pub use participation::Participation;
pub use placement::Placement;
pub use planner::{Plan, Planner};
pub use record::Record;
pub use roster::{MAX_NODE_COUNT, NodeWeights, Resource, Roster, RosterNode};
pub use sealing::{Abstain, Abstention};
pub use signer::StatementSigner;
pub use stalls::{NodeProgress, Stall, StallDetector};
pub use state::{FinalEpoch, GroupState, MAX_OPEN_EPOCH_COUNT};
pub use statement_store::StatementStore;
pub use statements::{EpochStatements, StatementReceipt, StatementSet};
pub use timeline::{GetTimeline, Stage, Timeline, TimelineRecorder};
