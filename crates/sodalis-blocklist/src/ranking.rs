//! Which sources a list keeps when they exceed its `max_entries`. See `journal/full-list.md`.

use std::cmp::Reverse;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use ipnet::IpNet;

use crate::Listing;

/// Its key is random, so that an attacker cannot choose addresses that lose every tie.
static TIE_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// The fields are compared in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    min_members: u16,
    min_packets: u64,
    is_current: bool,
    /// A change of `include_prefixes` replaces hosts by their prefixes, or the reverse.
    overlaps_current: bool,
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
    let (current, mut next_index) = (Vec::from_iter(current), 0);
    let mut ranks = Vec::with_capacity(items.len());
    for Listing { prefix, last_epoch, evidence, .. } in items.iter().map(get_listing) {
        next_index += current[next_index..].iter().take_while(|&&old| old < prefix).count();
        let mut neighbors = current[next_index.saturating_sub(1)..].iter().take(2);
        ranks.push(Reverse(Rank {
            min_members: evidence.min_members,
            min_packets: evidence.min_packets,
            is_current: current.get(next_index) == Some(&prefix),
            overlaps_current: neighbors.any(|old| old.contains(&prefix) || prefix.contains(old)),
            last_epoch: if has_previous_version { last_epoch.0 } else { 0 },
            hash: TIE_HASHER.hash_one(prefix),
            index: ranks.len() as u32,
        }));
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

#[cfg(test)]
mod tests {
    use sodalis_protocol::Epoch;
    use sodalis_sketch::{Attributes, Source};

    use super::*;

    fn list_prefixes(length: u8) -> Vec<IpNet> {
        let create_prefix = |index| IpNet::new_assert([45, index, 1, 1].into(), length).trunc();
        (0..200).map(create_prefix).collect()
    }

    #[test]
    fn full_list_keeps_its_sources_when_hosts_and_prefixes_replace_each_other() {
        let create_listing = |&prefix: &IpNet| Listing {
            prefix,
            first_epoch: Epoch(1),
            last_epoch: Epoch(1),
            held_epoch_count: 0,
            evidence: (&Source::new(prefix, 3, Attributes::default())).into(),
        };
        for (old_length, new_length) in [(32, 24), (24, 32)] {
            let current = list_prefixes(old_length).into_iter().step_by(4);
            let mut prefixes = list_prefixes(new_length);
            let expected = Vec::from_iter(prefixes.iter().copied().step_by(4));
            retain_strongest(&mut prefixes, expected.len(), current, create_listing);
            assert_eq!(prefixes, expected, "new_length={new_length}");
        }
    }
}
