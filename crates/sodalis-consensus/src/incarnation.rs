//! Marks in the log where a majority of the voters started, and committed entries may be missing.
//!
//! The high bits of a Raft term are its *incarnation*, and the low bits count elections. Voters that
//! start together continue in a higher incarnation, so every replica finds the restart at the same
//! entry. The low bits start at a random value. New entries therefore never repeat the log ids of lost
//! ones, and a node that has applied lost entries notices that the leader's log contradicts them.

/// Keeps terms below 2^53, so that metrics represent them exactly.
const ELECTION_BIT_COUNT: u32 = 18;

pub fn get_incarnation(term: u64) -> u64 {
    term >> ELECTION_BIT_COUNT
}

/// Returns a term in the first half of `incarnation`.
pub fn draw_first_term(incarnation: u64, random: u64) -> u64 {
    (incarnation << ELECTION_BIT_COUNT) | (random % (1 << (ELECTION_BIT_COUNT - 1)))
}
