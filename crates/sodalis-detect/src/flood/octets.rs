//! The last octets that a spoofer draws. A tool may leave out the same ones in each source, such as 0 and 255.

use super::row::{FloodRow, split_by_prefix};
use crate::address::AddressFamily;

const OCTET_COUNT: usize = 256;
/// The fewest octets that a spoofer is taken to draw, and the hosts that each of them must have.
const MIN_USED_OCTET_COUNT: usize = 64;
const MIN_OCTET_HOST_COUNT: u32 = 8;
/// An octet is unused if it has less than this part of the hosts of those. Real senders explain that many.
const UNUSED_DIVISOR: u32 = 4;

/// The number of last octets that the hosts of a block use.
#[derive(Clone, Copy, PartialEq)]
pub struct UsedOctets(usize);

impl UsedOctets {
    pub const ALL: Self = Self(OCTET_COUNT);

    /// `block` is sorted by host.
    pub fn from_block<F: AddressFamily>(block: &[FloodRow<F>]) -> Self {
        if block.len() < MIN_USED_OCTET_COUNT * MIN_OCTET_HOST_COUNT as usize {
            return Self::ALL;
        }
        let mut host_counts = [0; OCTET_COUNT];
        for rows in split_by_prefix(block, 0) {
            host_counts[rows[0].get_host() as usize % OCTET_COUNT] += 1;
        }
        let used_count = *host_counts.select_nth_unstable(OCTET_COUNT - MIN_USED_OCTET_COUNT).1;
        if used_count < MIN_OCTET_HOST_COUNT {
            return Self::ALL;
        }
        Self(host_counts.iter().filter(|&&count| count * UNUSED_DIVISOR >= used_count).count())
    }

    /// Returns the hosts with a used octet in an aligned range of `size` hosts.
    pub fn count_hosts(self, size: usize) -> usize {
        size.min(size.div_ceil(OCTET_COUNT) * self.0)
    }
}
