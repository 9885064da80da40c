//! Which sources a list keeps when they exceed its `max_entries`. See `journal/full-list.md`.

use std::cmp::Reverse;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use ipnet::IpNet;

use crate::{Listing, join_sorted};

/// Its key is random, so that an attacker cannot choose addresses that lose every tie.
static TIE_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// The fields are compared in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    min_members: u16,
    min_packets: u64,
    is_current: bool,
    /// A free position goes to a source that is still active, which holds it for longer.
    last_epoch: u64,
    hash: u64,
    index: u32,
}

/// Keeps the `max_count` strongest `items`, and returns the number removed. `current` has the
/// prefixes that the previous version of the list kept. Both are in ascending order of prefix.
pub(crate) fn retain_strongest<T>(
    items: &mut Vec<T>,
    max_count: usize,
    current: impl ExactSizeIterator<Item = IpNet>,
    get_listing: impl Fn(&T) -> Listing,
) -> usize {
    let removed_count = items.len().saturating_sub(max_count);
    if removed_count == 0 {
        return 0;
    }
    // Without a previous version, `last_epoch` would select other items in every epoch.
    let has_previous_version = current.len() > 0;
    let pairs = join_sorted(current, items.iter().map(get_listing), |&old| old, |new| new.prefix);
    let mut ranks = Vec::with_capacity(items.len());
    for (old, new) in pairs {
        if let Some(Listing { prefix, last_epoch, evidence, .. }) = new {
            ranks.push(Reverse(Rank {
                min_members: evidence.min_members,
                min_packets: evidence.min_packets,
                is_current: old.is_some(),
                last_epoch: if has_previous_version { last_epoch.0 } else { 0 },
                hash: TIE_HASHER.hash_one(prefix),
                index: ranks.len() as u32,
            }));
        }
    }
    let mut are_kept = vec![false; items.len()];
    for Reverse(rank) in ranks.select_nth_unstable(max_count).0 {
        are_kept[rank.index as usize] = true;
    }
    let mut are_kept = are_kept.into_iter();
    items.retain(|_| are_kept.next() == Some(true));
    items.shrink_to_fit();
    removed_count
}
