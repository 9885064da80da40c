//! The secret sample of a member's unused space that it monitors.
//!
//! Whoever sends probes and reads the results can test whether an address is monitored. With a
//! sample of the same size at every member, that says little about how much space a member uses.

use std::collections::BinaryHeap;

use anyhow::ensure;
use ipnet::IpNet;
use sodalis_protocol::Digest;

/// The most /24s or /48s that one prefix of the unused space may hold.
const MAX_SPLIT_BITS: u8 = 24;

/// Returns the length of the prefixes that are drawn from `prefix`.
fn get_sample_length(prefix: &IpNet) -> u8 {
    prefix.prefix_len().max(if prefix.addr().is_ipv6() { 48 } else { 24 })
}

/// Fails if a sample of `count` prefixes would be all of `unused_space` in one address family.
pub fn check_sample_size(unused_space: &[IpNet], count: usize) -> anyhow::Result<()> {
    let prefixes = IpNet::aggregate(&unused_space.to_vec());
    for (is_ipv6, unit) in [(false, "IPv4 /24s"), (true, "IPv6 /48s")] {
        let candidate_count = (prefixes.iter().filter(|prefix| prefix.addr().is_ipv6() == is_ipv6))
            .map(|prefix| 1 << (get_sample_length(prefix) - prefix.prefix_len()))
            .fold(0, u64::saturating_add);
        ensure!(
            !(1..=count as u64).contains(&candidate_count),
            "the unused space has {candidate_count} {unit} and monitored_prefix_count is {count}, so \
             all of it would be monitored, and probing would show how much there is; list more \
             unused space, omit this address family, have the consortium lower \
             monitored_prefix_count, or accept the disclosure with --allow-whole-space"
        );
    }
    Ok(())
}

/// Returns `count` IPv4 /24s and `count` IPv6 /48s of `unused_space`, or all if it has fewer.
///
/// They are those with the lowest hashes under `seed`, so a repeated call returns the same sample,
/// and a change of `unused_space` moves as few as possible.
pub fn draw_sample(
    unused_space: &[IpNet],
    count: usize,
    seed: Digest,
) -> anyhow::Result<Vec<IpNet>> {
    let mut samples = [BinaryHeap::new(), BinaryHeap::new()];
    for prefix in IpNet::aggregate(&unused_space.to_vec()) {
        let is_ipv6 = prefix.addr().is_ipv6();
        let length = get_sample_length(&prefix);
        ensure!(
            length - prefix.prefix_len() <= MAX_SPLIT_BITS,
            "{prefix} is too large; the shortest IPv6 prefix is /{}",
            length - MAX_SPLIT_BITS
        );
        let sample = &mut samples[usize::from(is_ipv6)];
        for candidate in prefix.subnets(length)? {
            sample.push((
                Digest::hash_value("sodalis monitored sample v1", &(seed, candidate)),
                candidate,
            ));
            if sample.len() > count {
                sample.pop();
            }
        }
    }
    let mut prefixes: Vec<_> = samples.into_iter().flatten().map(|(_, prefix)| prefix).collect();
    prefixes.sort();
    Ok(prefixes)
}

#[cfg(test)]
mod tests {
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
    fn shrinking_the_space_keeps_the_rest_of_the_sample() {
        let half: IpNet = "198.18.0.0/17".parse().unwrap();
        let shrunk = draw_with_seed(&["198.18.0.0/17"], 1);
        let mut kept = draw_with_seed(&["198.18.0.0/16"], 1)
            .into_iter()
            .filter(|prefix| half.contains(prefix))
            .peekable();
        assert!(kept.peek().is_some());
        assert!(kept.all(|prefix| shrunk.contains(&prefix)));
    }
}
