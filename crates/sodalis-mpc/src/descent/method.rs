//! The choice of circuits, from public values only. `docs/verification.md` has the measurements.

use sodalis_sketch::{FamilyLayout, ShardLayout};

use crate::Goal;
use crate::linear::{CellSupply, count_word_gates};

/// The prepared cells suffice for one released prefix for every this many rows of a member's table.
const ROWS_PER_PREPARED_PREFIX: usize = 6;

/// Below this, the Boolean root is faster even where it sends more, since it overlaps the uploads.
const MIN_LINEAR_ROOT_MEMBER_COUNT: usize = 96;

/// Returns the goal for circuits that count `vote_count` votes together.
///
/// Below each limit, the bits that the goal adds take less time on a link of 45 MB/s than the rounds
/// of 10 ms that it saves.
pub(super) fn choose_goal(vote_count: usize) -> Goal {
    match vote_count {
        ..0x10_0000 => Goal::FewestRounds,
        0x10_0000..0x80_0000 => Goal::FewRounds,
        _ => Goal::FewBits,
    }
}

/// The kinds of cells whose votes are counted.
#[derive(Clone, Copy)]
pub(super) enum Cells {
    /// A whole root, of which the blocks are opened first.
    RootBlocks,
    /// Some cells of a root.
    RootCells,
    /// Children or attributes.
    MaskedRows,
}

impl Cells {
    /// Returns whether the linear merge sends fewer bits for a cell than a Boolean circuit.
    pub fn is_merged_linearly(self, member_count: usize, min_reporters: usize) -> bool {
        let Some(gate_count) = count_word_gates(min_reporters) else { return false };
        // Opening a check takes one word. The last two gates are shared by the cells of a block.
        match self {
            Self::RootBlocks => {
                member_count >= MIN_LINEAR_ROOT_MEMBER_COUNT.max(96 * (gate_count - 2))
            }
            Self::RootCells => member_count > 64 * (gate_count + 1),
            Self::MaskedRows => 2 * member_count > 64 * (min_reporters + gate_count + 1),
        }
    }
}

/// Returns the number of cells to prepare for the levels of a shard.
pub(super) fn count_prepared_cells(
    shard: &ShardLayout,
    member_count: usize,
    min_reporters: usize,
) -> usize {
    match shard {
        ShardLayout::Prefixes(FamilyLayout { row_capacity, child_bits, .. }, _)
            if min_reporters == CellSupply::THRESHOLD
                && member_count >= min_reporters
                && !Cells::MaskedRows.is_merged_linearly(member_count, min_reporters) =>
        {
            row_capacity.div_ceil(ROWS_PER_PREPARED_PREFIX) << child_bits
        }
        _ => 0,
    }
}
