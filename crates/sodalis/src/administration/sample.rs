//! The secret sample of a member's unused space that it monitors.
//!
//! Whoever sends probes and reads the results can test whether an address is monitored. With a
//! sample of the same size at every member, that says little about how much space a member uses.

use std::net::IpAddr;

use anyhow::ensure;
use ipnet::IpNet;
use sodalis_protocol::Digest;

/// The most /24s or /48s that one prefix of the unused space may hold.
const MAX_SPLIT_BITS: u8 = 24;

/// Returns the length of the prefixes that are drawn from `prefix`.
fn get_sample_length(prefix: &IpNet) -> u8 {
    prefix.prefix_len().max(if prefix.addr().is_ipv6() { 48 } else { 24 })
}

/// A longer prefix would shrink the sample, and show that the rest of its /24 or /48 is in use.
fn is_whole(prefix: &IpNet) -> bool {
    prefix.prefix_len() <= if prefix.addr().is_ipv6() { 48 } else { 24 }
}

fn count_whole_candidates(prefixes: &[IpNet]) -> u64 {
    (prefixes.iter().filter(|prefix| is_whole(prefix)))
        .map(|prefix| 1 << (get_sample_length(prefix) - prefix.prefix_len()))
        .fold(0, u64::saturating_add)
}

fn split_by_family(prefixes: &[IpNet]) -> impl Iterator<Item = &[IpNet]> {
    prefixes.chunk_by(|a, b| a.addr().is_ipv6() == b.addr().is_ipv6())
}

/// Fails if a sample of `count` prefixes would be all whole ones of `unused_space` in one address family.
pub fn check_sample_size(unused_space: &[IpNet], count: usize) -> anyhow::Result<()> {
    let prefixes = IpNet::aggregate(&unused_space.to_vec());
    for family in split_by_family(&prefixes) {
        let unit = if family[0].addr().is_ipv6() { "IPv6 /48s" } else { "IPv4 /24s" };
        let candidate_count = count_whole_candidates(family);
        ensure!(
            candidate_count > count as u64,
            "the unused space has {candidate_count} {unit} and monitored_prefix_count is {count}, so \
             all of it would be monitored, and probing would show how much there is; list more \
             unused space, omit this address family, have the consortium lower \
             monitored_prefix_count, or accept the disclosure with --allow-whole-space"
        );
    }
    Ok(())
}

/// Returns `count` IPv4 /24s and `count` IPv6 /48s of `unused_space`. If it has fewer, longer prefixes
/// fill up. They follow from the lowest hashes under `seed`, so a repeated call returns the same sample.
pub fn draw_sample(
    unused_space: &[IpNet],
    count: usize,
    seed: Digest,
) -> anyhow::Result<Vec<IpNet>> {
    let prefixes = IpNet::aggregate(&unused_space.to_vec());
    for prefix in &prefixes {
        let min_length = get_sample_length(prefix).saturating_sub(MAX_SPLIT_BITS);
        ensure!(
            prefix.prefix_len() >= min_length,
            "{prefix} is too large; the shortest IPv6 prefix is /{min_length}"
        );
    }
    let mut sample = Vec::new();
    for family in split_by_family(&prefixes) {
        let (whole, partial): (Vec<IpNet>, _) = family.iter().copied().partition(is_whole);
        let whole = draw_from_family(&whole, count, seed);
        if whole.len() < count {
            sample.extend(draw_from_family(&partial, count - whole.len(), seed));
        }
        sample.extend(whole);
    }
    sample.sort();
    Ok(sample)
}

/// Several independent draws from one contiguous range show its extent, and neighbours in scattered
/// space show its density. So the sample has the shape of the space.
fn draw_from_family(prefixes: &[IpNet], count: usize, seed: Digest) -> Vec<IpNet> {
    let get_hash =
        |candidate| Digest::hash_value("sodalis monitored sample v1", &(seed, candidate));
    let mut ranges = Vec::from_iter(prefixes.chunk_by(is_adjacent));
    let blocks = ranges.iter().flat_map(|&range| {
        let start_count = (list_candidates(range).count() + 1).saturating_sub(count);
        let starts = list_candidates(range).take(start_count).enumerate();
        starts.map(move |(index, start)| (get_hash(start), index, range))
    });
    if let Some((_, index, range)) = blocks.min() {
        return list_candidates(range).skip(index).take(count).collect();
    }
    if ranges.len() < count {
        ranges.sort_by_cached_key(|range| list_candidates(range).map(get_hash).min());
        return ranges.into_iter().flat_map(list_candidates).take(count).collect();
    }
    let mut candidates = Vec::from_iter(list_candidates(prefixes));
    candidates.sort_by_cached_key(|&candidate| get_hash(candidate));
    candidates.truncate(count);
    candidates
}

fn list_candidates(prefixes: &[IpNet]) -> impl Iterator<Item = IpNet> {
    prefixes.iter().flat_map(|prefix| prefix.subnets(get_sample_length(prefix))).flatten()
}

fn is_adjacent(first: &IpNet, second: &IpNet) -> bool {
    let get_bits = |address| match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    };
    get_bits(second.network()) - get_bits(first.broadcast()) == 1
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn draw_with_seed(unused_space: &[&str], seed: u8) -> Vec<IpNet> {
        let unused_space: Vec<IpNet> =
            unused_space.iter().map(|text| text.parse().unwrap()).collect();
        draw_sample(&unused_space, 8, Digest([seed; 32])).unwrap()
    }

    #[test]
    fn sample_has_a_fixed_size_and_depends_on_the_seed() {
        let space = ["198.18.0.0/16", "2001:db8::/36"];
        let sample = draw_with_seed(&space, 1);
        assert_eq!(
            sample.iter().map(IpNet::prefix_len).collect::<Vec<_>>(),
            [[24; 8], [48; 8]].concat()
        );
        assert_eq!(sample, draw_with_seed(&space, 1));
        assert_ne!(sample, draw_with_seed(&space, 2));
        assert_eq!(draw_with_seed(&["198.18.0.0/23", "198.18.9.0/26"], 1).len(), 3);
    }

    #[test]
    fn prefixes_longer_than_24_neither_shrink_the_sample_nor_count_towards_its_size() {
        let create_space = |whole_count| {
            let lengths = (0..100).map(|index| (index, if index < whole_count { 24 } else { 26 }));
            Vec::from_iter(lengths.map(|(index, length)| {
                IpNet::new_assert(Ipv4Addr::new(198, 18, 2 * index, 0).into(), length)
            }))
        };
        let count_whole_prefixes = |space: &[IpNet]| {
            let sample = draw_sample(space, 8, Digest([1; 32])).unwrap();
            (sample.len(), sample.iter().filter(|prefix| prefix.prefix_len() == 24).count())
        };
        assert_eq!(count_whole_prefixes(&create_space(9)), (8, 8));
        assert_eq!(count_whole_prefixes(&create_space(3)), (8, 3));
        check_sample_size(&create_space(9), 8).unwrap();
        let error = check_sample_size(&create_space(3), 8).unwrap_err().to_string();
        assert!(error.contains("has 3 IPv4 /24s"), "{error}");
    }

    /// Returns the indices in 198.16.0.0/14 of the 8 /24s that are drawn from those at `indices`.
    fn draw_indices(indices: impl Iterator<Item = u32>, seed: u8) -> Vec<u32> {
        let create_prefix = |index: u32| {
            IpNet::new_assert(Ipv4Addr::from_bits(0xc610_0000 + (index << 8)).into(), 24)
        };
        let sample =
            draw_sample(&Vec::from_iter(indices.map(create_prefix)), 8, Digest([seed; 32]));
        let get_index = |prefix| (0..1024).find(|&index| create_prefix(index) == prefix).unwrap();
        sample.unwrap().into_iter().map(get_index).collect()
    }

    #[test]
    fn sample_of_a_range_has_the_same_extent_whatever_its_size() {
        for (seed, length) in (1..).zip([8, 9, 177, 359, 582]) {
            let indices = (301..301 + length).chain((0..20).map(|index| 3 * index));
            let sample = draw_indices(indices, seed);
            assert_eq!(sample, Vec::from_iter(sample[0]..sample[0] + 8), "length={length}");
        }
    }

    #[test]
    fn sample_of_a_few_short_ranges_shows_no_more_ranges_than_it_needs() {
        for range_count in 2..8 {
            let sample = draw_indices((0..range_count * 100).filter(|index| index % 100 < 5), 1);
            assert_eq!((sample.len(), sample.chunk_by(|a, b| a + 1 == *b).count()), (8, 2));
        }
    }

    #[test]
    fn sample_of_scattered_space_is_spread_and_keeps_its_prefixes_when_the_space_shrinks() {
        let list_indices = |end| (0..end).filter(|index| index % 3 > 0);
        let (whole, shrunk) =
            (draw_indices(list_indices(1024), 1), draw_indices(list_indices(512), 1));
        assert!(whole[0] < 512 && whole[7] >= 512, "{whole:?}");
        assert!(whole.iter().all(|index| *index >= 512 || shrunk.contains(index)));
    }

    /// A documented limit. Every third /24 of an extent of 256 to 4,096 is unused, and probes find the sample.
    #[test]
    fn sample_of_scattered_space_shows_its_extent() {
        let compute_relative_error = |seed: u8| {
            let extent = 256 * u32::from(seed);
            let create_prefix =
                |index| IpNet::new_assert(Ipv4Addr::from_bits(index << 8).into(), 24);
            let space = Vec::from_iter((0..extent).step_by(3).map(create_prefix));
            let sample = draw_sample(&space, 64, Digest([seed; 32])).unwrap();
            let [first, last] = [0, 63].map(|index| space.binary_search(&sample[index]).unwrap());
            (1.0 - (3 * (last - first)) as f64 / f64::from(extent)).abs()
        };
        let error = (1..=16).map(compute_relative_error).sum::<f64>() / 16.0;
        assert!(error <= 0.25, "the sample hides the extent of scattered space: error={error:.3}");
    }
}
