//! The choice of circuits, from public values only. `journal/linear-merge.md` has the measurements.

use sodalis_sketch::{Layout, ShardLayout};

use crate::Goal;
use crate::linear::{CellSupply, count_word_gates};

/// The prepared cells suffice for one released prefix for every this many rows of a member's table.
const ROWS_PER_PREPARED_PREFIX: usize = 6;

/// A shard's prepared cells then take at most 30 MB of gates and 100 MB of memory.
const MAX_PREPARED_CELL_COUNT: usize = 1 << 19;

/// A word gate for each root cell costs as much as the AND gates of this many members. Those send
/// 64 bits at 64 members, but take less CPU time and overlap the uploads.
const MEMBERS_PER_ROOT_GATE: usize = 96;

/// In all shards of a family. For fewer cells, the linear merge's additional rounds take longer than
/// the bits that it saves.
const MIN_LINEAR_ROOT_CELL_COUNT: usize = 1 << 17;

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

/// Returns whether a whole root is merged linearly, block by block.
pub(super) fn is_root_linear(
    layout: &Layout,
    shard: usize,
    member_count: usize,
    min_reporters: usize,
) -> bool {
    // The last two gates are shared by the cells of a block.
    let is_cheaper =
        |gate_count: usize| member_count >= MEMBERS_PER_ROOT_GATE * (gate_count - 2).max(1);
    let get_family = |shard| match layout.get_shard_layout(shard) {
        ShardLayout::Prefixes(layout, _) => Some(layout.family),
        ShardLayout::Activity(_) => None,
    };
    let shards =
        (0..layout.get_shard_count()).filter(|&other| get_family(other) == get_family(shard));
    shards.count() * layout.get_cell_count(shard) >= MIN_LINEAR_ROOT_CELL_COUNT
        && count_word_gates(min_reporters).is_some_and(is_cheaper)
}

/// Returns whether the linear merge of a compact root takes fewer bits than a Boolean circuit, which
/// has two gates for each member. A cell takes its power sums, and the gates that no block shares.
pub(super) fn is_compact_root_linear(member_count: usize, min_reporters: usize) -> bool {
    let is_cheaper =
        |gate_count: usize| 64 * (min_reporters + (gate_count - 2).max(1)) < 2 * member_count;
    count_word_gates(min_reporters).is_some_and(is_cheaper)
}

/// Returns whether an opened check takes fewer bits than a Boolean circuit on single votes.
pub(super) fn are_cells_linear(member_count: usize, min_reporters: usize) -> bool {
    count_word_gates(min_reporters).is_some_and(|gate_count| 64 * (gate_count + 1) < member_count)
}

/// Likewise for masked rows, whose power sums are gates too, or whose votes are AND gates.
pub(super) fn are_rows_linear(member_count: usize, min_reporters: usize) -> bool {
    let is_cheaper = |gate_count| 64 * (min_reporters + gate_count + 1) < 2 * member_count;
    count_word_gates(min_reporters).is_some_and(is_cheaper)
}

/// Returns the number of cells to prepare for the levels of a shard.
pub(super) fn count_prepared_cells(
    shard: &ShardLayout,
    member_count: usize,
    min_reporters: usize,
) -> usize {
    let ShardLayout::Prefixes(layout, _) = shard else { return 0 };
    if min_reporters != CellSupply::THRESHOLD || member_count < min_reporters {
        return 0;
    }
    MAX_PREPARED_CELL_COUNT
        .min(layout.row_capacity.div_ceil(ROWS_PER_PREPARED_PREFIX) << layout.child_bits)
}
