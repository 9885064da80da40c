//! The epoch protocol, as a state machine without I/O.
//!
//! Each group replicates a [`GroupState`] by applying [`Record`]s from its Raft log. What is
//! committed there leaves the group in a signed [`StatementSet`]. A group's leader collects the three
//! groups' statement sets in an [`StatementStore`], and the [`Planner`] turns both into the next records:
//!
//! ```text
//! Accept* -> Seal -> (three seals) Manifest -> (evaluation) Vote -> (votes) Finalize -> Adopt
//! ```
//!
//! Safety rests on [`GroupState::apply_record`] alone being write-once. Statement stores are volatile, and a
//! deposed leader's records are harmless.

mod abbreviation;
mod admission;
mod handover;
mod node_speed;
mod placement;
mod planner;
mod record;
mod roster;
mod sealing;
mod stall_report;
mod stalls;
mod state;
mod statement_store;
mod statements;
mod timeline;
pub mod version1;

pub use abbreviation::AbbreviatedRecord;
pub use admission::EvaluationQueue;
pub use node_speed::{Measurement, NodeObservation, Round, RoundKind, SpeedHistory};
pub use placement::Placement;
pub use planner::Planner;
pub use record::{LocalVote, Record, UnsignedEntry};
pub use roster::{MAX_NODE_COUNT, NodeWeights, Resource, Roster, RosterNode};
pub use sealing::{Abstain, Abstention, Participation};
pub use stall_report::ReportStall;
pub use stalls::{NodeProgress, Stall, StallDetector};
pub use state::{EPOCH_WINDOW, EpochState, FinalEpoch, GroupState};
pub use statement_store::StatementStore;
pub use statements::{
    EpochStatements, Seal, StatementError, StatementReceipt, StatementSet, StatementSigner,
};
pub use timeline::{GetTimeline, Stage, Timeline, TimelineRecorder};
