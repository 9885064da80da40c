//! The epoch protocol, as a state machine without I/O.
//!
//! Each group replicates a [`GroupState`] by applying [`Record`]s from its Raft log. What is
//! committed there leaves the group in a signed [`Bulletin`]. A group's leader collects the three
//! groups' bulletins in an [`Inbox`], and the [`Planner`] turns both into the next records:
//!
//! ```text
//! Accept* -> Seal -> (three seals) Manifest -> (evaluation) Vote -> (votes) Finalize -> Adopt
//! ```
//!
//! Safety rests on [`GroupState::apply_record`] alone being write-once. Inboxes are volatile, and a
//! deposed leader's records are harmless.

mod admission;
mod bulletin;
mod handover;
mod inbox;
mod placement;
mod planner;
mod roster;
mod state;

pub use bulletin::{Bulletin, BulletinError, BulletinWriter, EpochStatements, Seal};
pub use inbox::Inbox;
pub use placement::{Placement, rank_nodes_from};
pub use planner::Planner;
pub use roster::{MAX_NODE_COUNT, Roster, RosterNode};
pub use state::{Ballot, Draft, EPOCH_WINDOW, EpochState, FinalEpoch, GroupState, Record};
