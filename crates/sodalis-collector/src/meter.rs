//! Measures how much of the member's traffic comes from a set of sources, such as its blocklist.

use std::net::IpAddr;
use std::ops::AddAssign;

use ipnet::IpNet;
use serde::{Deserialize, Serialize, Serializer};
use sodalis_flow::{FlowRecord, visit_matching_records};

/// 10,000 hosts then take 32 KiB, and under 1% of the other addresses pass the filter.
const FILTER_KEYS_PER_WORD: usize = 4;

/// Estimates from all records: sampled counts multiplied by their sampling intervals.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficTotals {
    pub packets: u64,
    pub bytes: u64,
    /// The part of `packets` whose source is watched.
    pub watched_packets: u64,
    pub watched_bytes: u64,
}

impl AddAssign for TrafficTotals {
    fn add_assign(&mut self, other: Self) {
        self.packets = self.packets.saturating_add(other.packets);
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.watched_packets = self.watched_packets.saturating_add(other.watched_packets);
        self.watched_bytes = self.watched_bytes.saturating_add(other.watched_bytes);
    }
}

/// A set of prefixes that is fast to test against every record.
#[derive(Clone, Deserialize)]
#[serde(from = "Vec<IpNet>")]
pub struct WatchedSources {
    /// Sorted and disjoint.
    prefixes: Vec<IpNet>,
    /// The first and last address of each of `prefixes`.
    ipv4_ranges: Vec<(u32, u32)>,
    ipv6_ranges: Vec<(u128, u128)>,
    /// A blocked Bloom filter of the leading 24 bits that overlap a prefix, in both families. It
    /// spares most records the search, and is small enough to stay cached.
    filter: Vec<u64>,
}

impl Serialize for WatchedSources {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.prefixes.serialize(serializer)
    }
}

impl From<Vec<IpNet>> for WatchedSources {
    fn from(prefixes: Vec<IpNet>) -> Self {
        let prefixes = IpNet::aggregate(&prefixes);
        let list_keys =
            |prefix: &IpNet| get_filter_key(prefix.network())..=get_filter_key(prefix.broadcast());
        let keys = prefixes.iter().flat_map(list_keys);
        let mut filter = vec![0; (keys.clone().count() / FILTER_KEYS_PER_WORD).next_power_of_two()];
        for key in keys {
            let (index, mask) = locate_key(key, filter.len());
            filter[index] |= mask;
        }
        let (mut ipv4_ranges, mut ipv6_ranges) = (Vec::new(), Vec::new());
        for prefix in &prefixes {
            match prefix {
                IpNet::V4(net) => ipv4_ranges.push((net.network().into(), net.broadcast().into())),
                IpNet::V6(net) => ipv6_ranges.push((net.network().into(), net.broadcast().into())),
            }
        }
        Self { prefixes, ipv4_ranges, ipv6_ranges, filter }
    }
}

#[inline]
fn get_filter_key(address: IpAddr) -> u32 {
    match address {
        IpAddr::V4(address) => address.to_bits() >> 8,
        IpAddr::V6(address) => (address.to_bits() >> 104) as u32,
    }
}

/// Returns the index of the word of `key`, and its three bits. `word_count` is a power of two.
#[inline]
fn locate_key(key: u32, word_count: usize) -> (usize, u64) {
    let hash = u64::from(key).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mask = 1 << (hash >> 58) | 1 << (hash >> 52 & 63) | 1 << (hash >> 46 & 63);
    ((hash >> 24) as usize & (word_count - 1), mask)
}

fn search_ranges<T: Ord>(ranges: &[(T, T)], address: T) -> bool {
    let index = ranges.partition_point(|range| range.1 < address);
    ranges.get(index).is_some_and(|range| range.0 <= address)
}

impl WatchedSources {
    /// Returns `false` for most addresses outside the prefixes.
    #[inline]
    fn passes_filter(&self, address: IpAddr) -> bool {
        let (index, mask) = locate_key(get_filter_key(address), self.filter.len());
        self.filter[index] & mask == mask
    }

    fn search_prefixes(&self, address: IpAddr) -> bool {
        match address {
            IpAddr::V4(address) => search_ranges(&self.ipv4_ranges, address.into()),
            IpAddr::V6(address) => search_ranges(&self.ipv6_ranges, address.into()),
        }
    }

    pub(super) fn measure_records(&self, records: &[FlowRecord]) -> TrafficTotals {
        // The sums hide the latency of the filter, whose word is often outside the first-level cache.
        let mut sums = [0, 0];
        let is_candidate = |record: &FlowRecord| {
            add_traffic(&mut sums, record);
            self.passes_filter(record.src_addr)
        };
        let mut watched_sums = [0, 0];
        visit_matching_records(records, is_candidate, |record| {
            if self.search_prefixes(record.src_addr) {
                add_traffic(&mut watched_sums, record);
            }
        });
        let [[packets, bytes], [watched_packets, watched_bytes]] =
            [sums, watched_sums].map(|sums| sums.map(|sum| sum.try_into().unwrap_or(u64::MAX)));
        TrafficTotals { packets, bytes, watched_packets, watched_bytes }
    }
}

/// Adds the estimated packets and bytes of `record` to `sums`.
#[inline(always)]
fn add_traffic(sums: &mut [u128; 2], record: &FlowRecord) {
    let interval = u128::from(record.sampling_interval.map_or(1, u32::from));
    sums[0] += u128::from(record.packets.unwrap_or(1)) * interval;
    sums[1] += u128::from(record.bytes.unwrap_or(0)) * interval;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn membership_equals_a_linear_search() {
        let texts = ["11.0.1.7/32", "11.0.2.9/23", "11.0.2.0/28", "2a00::/64", "255.255.255.0/24"];
        let prefixes: Vec<IpNet> = texts.iter().map(|text| text.parse().unwrap()).collect();
        let watched = WatchedSources::from(prefixes.clone());
        let neighbors = "11.0.0.0/21".parse::<IpNet>().unwrap().hosts();
        let others = ["2a00::5", "2a00:0:0:1::", "::", "255.255.255.255"];
        for address in neighbors.chain(others.map(|text| text.parse().unwrap())) {
            let expected = prefixes.iter().any(|prefix| prefix.contains(&address));
            let totals =
                watched.measure_records(&[FlowRecord { src_addr: address, ..FlowRecord::EMPTY }]);
            assert_eq!((totals.packets, totals.watched_packets), (1, expected.into()), "{address}");
        }
    }
}
