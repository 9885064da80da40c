//! A superset of some hosts, with one bit for each hash value.

use crate::scan::sorting::prefetch_line;

pub struct HostFilter(Vec<u64>);

impl Default for HostFilter {
    fn default() -> Self {
        Self(vec![0; (1 << Self::HASH_BITS) / 64])
    }
}

impl HostFilter {
    const HASH_BITS: u32 = 20;

    #[inline]
    fn find_bit(host: u64) -> (usize, u64) {
        let hash = host.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - Self::HASH_BITS);
        (hash as usize / 64, 1 << (hash % 64))
    }

    #[inline]
    pub fn insert_host(&mut self, host: u64) {
        let (index, bit) = Self::find_bit(host);
        self.0[index] |= bit;
    }

    #[inline(always)]
    pub fn prefetch_host(&self, host: u64) {
        prefetch_line(self.0.as_ptr().wrapping_add(Self::find_bit(host).0));
    }

    #[inline]
    pub fn may_contain_host(&self, host: u64) -> bool {
        let (index, bit) = Self::find_bit(host);
        self.0[index] & bit != 0
    }
}

impl FromIterator<u64> for HostFilter {
    fn from_iter<I: IntoIterator<Item = u64>>(hosts: I) -> Self {
        let mut filter = Self::default();
        hosts.into_iter().for_each(|host| filter.insert_host(host));
        filter
    }
}
