//! The member's named prefix lists, indexed so that one search finds all tags of a prefix.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::IpNet;

pub(super) const MAX_TAG_COUNT: usize = TagMask::BITS as usize;

/// Bit `i` stands for the tag at index `i` in the order of their names.
pub(super) type TagMask = u64;
/// Whether the address is IPv6, and its bits.
type Position = (bool, u128);

#[derive(Default)]
pub(super) struct TagIndex {
    /// Aggregated.
    pub lists: BTreeMap<String, Vec<IpNet>>,
    /// Each position at which the tags change, with the tags from there on.
    boundaries: Vec<(Position, TagMask)>,
}

fn get_position(address: IpAddr) -> Position {
    match address {
        IpAddr::V4(address) => (false, address.to_bits().into()),
        IpAddr::V6(address) => (true, address.to_bits()),
    }
}

impl TagIndex {
    pub fn new(mut lists: BTreeMap<String, Vec<IpNet>>) -> Self {
        let mut boundaries = Vec::new();
        for (index, prefixes) in lists.values_mut().enumerate() {
            *prefixes = IpNet::aggregate(prefixes);
            for prefix in prefixes {
                let (is_ipv6, last) = get_position(prefix.broadcast());
                boundaries.push((get_position(prefix.network()), 1 << index));
                boundaries.extend(last.checked_add(1).map(|end| ((is_ipv6, end), 1 << index)));
            }
        }
        boundaries.sort_unstable();
        // The prefixes of a list are disjoint, so each of its boundaries toggles its bit.
        boundaries.dedup_by(|next, previous| {
            let is_same = next.0 == previous.0;
            next.1 ^= previous.1;
            if is_same {
                previous.1 = next.1;
            }
            is_same
        });
        Self { lists, boundaries }
    }

    /// Returns the tags whose lists overlap `prefix`.
    pub fn find_mask(&self, prefix: IpNet) -> TagMask {
        let (first, last) = (get_position(prefix.network()), get_position(prefix.broadcast()));
        let end = self.boundaries.partition_point(|boundary| boundary.0 <= first);
        let overlapping = self.boundaries[end.saturating_sub(1)..].iter();
        overlapping.take_while(|boundary| boundary.0 <= last).fold(0, |mask, it| mask | it.1)
    }

    pub fn list_names(&self, mask: TagMask) -> Vec<String> {
        let names = self.lists.keys().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
        names.map(|(_, name)| name.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_prefix((is_ipv6, first_byte, length): (bool, u8, u8)) -> IpNet {
        let address: IpAddr = match is_ipv6 {
            true => [u16::from(first_byte) << 8; 8].into(),
            false => [first_byte; 4].into(),
        };
        IpNet::new_assert(address, length % 9).trunc()
    }

    proptest! {
        #[test]
        fn prefix_has_the_tags_of_the_lists_that_overlap_it(
            lists: [[(bool, u8, u8); 3]; 4],
            prefix: (bool, u8, u8),
        ) {
            let lists = BTreeMap::from_iter(
                (0..).zip(lists).map(|(index, list)| (index.to_string(), list.map(create_prefix).into())),
            );
            let (index, prefix) = (TagIndex::new(lists.clone()), create_prefix(prefix));
            let overlaps = |other: &IpNet| other.contains(&prefix) || prefix.contains(other);
            let expected = lists.into_iter().filter(|(_, list)| list.iter().any(overlaps));
            let expected = Vec::from_iter(expected.map(|(name, _)| name));
            prop_assert_eq!(index.list_names(index.find_mask(prefix)), expected);
        }
    }
}
