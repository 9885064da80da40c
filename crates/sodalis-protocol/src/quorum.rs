//! How many of the groups each decision needs.

use crate::GroupId;

const GROUP_COUNT: usize = GroupId::ALL.len();
const MAX_FAULTY_GROUP_COUNT: usize = 1;

/// The seals that must include a submission for it to contribute.
pub const INCLUSION: usize = MAX_FAULTY_GROUP_COUNT + 1;
/// The equal commit votes, and the signatures, of a published or withheld entry.
pub const RESULT: usize = GROUP_COUNT;
/// The signatures of a failed entry.
pub const FAILURE: usize = GROUP_COUNT - MAX_FAULTY_GROUP_COUNT;

// The honest groups' seals alone include an acknowledged submission.
const _: () = assert!(GROUP_COUNT - MAX_FAULTY_GROUP_COUNT >= INCLUSION);
// The signers of a result and of a failure have an honest group in common.
const _: () = assert!(RESULT + FAILURE - GROUP_COUNT > MAX_FAULTY_GROUP_COUNT);
