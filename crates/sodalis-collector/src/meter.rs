//! Measures how much of the member's traffic comes from a set of sources, such as its blocklist.

use std::net::IpAddr;
use std::ops::AddAssign;

use ipnet::IpNet;
use serde::{Deserialize, Serialize, Serializer};
use sodalis_flow::{FlowRecord, OmittedTotals, visit_matching_records};

/// 10,000 hosts then take 32 KiB, and under 1% of the other addresses pass the filter.
const FILTER_KEYS_PER_WORD: usize = 4;
/// The mean number of IPv4 ranges that one search reads, which is one cache line.
const RANGES_PER_PART: usize = 8;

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
    /// For each of some equal parts of the IPv4 space, the index of the first range that ends in it
    /// or later. It spares the search most of its cache misses.
    ipv4_indexes: Vec<u32>,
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
        let list_keys = |prefix: &IpNet| {
            get_leading_bits(prefix.network()) >> 8..=get_leading_bits(prefix.broadcast()) >> 8
        };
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
        let part_count = (ipv4_ranges.len() / RANGES_PER_PART).next_power_of_two();
        let mut ipv4_indexes = Vec::with_capacity(part_count + 1);
        for (index, &(_, last)) in (0..).zip(&ipv4_ranges) {
            ipv4_indexes.resize(ipv4_indexes.len().max(find_part(last, part_count) + 1), index);
        }
        ipv4_indexes.resize(part_count + 1, ipv4_ranges.len() as u32);
        Self { prefixes, ipv4_ranges, ipv6_ranges, ipv4_indexes, filter }
    }
}

#[inline]
fn get_leading_bits(address: IpAddr) -> u32 {
    match address {
        IpAddr::V4(address) => address.to_bits(),
        IpAddr::V6(address) => (address.to_bits() >> 96) as u32,
    }
}

/// Returns the index of the word of `key`, and its three bits. `word_count` is a power of two.
#[inline]
fn locate_key(key: u32, word_count: usize) -> (usize, u64) {
    let hash = u64::from(key).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mask = 1 << (hash >> 58) | 1 << (hash >> 52 & 63) | 1 << (hash >> 46 & 63);
    ((hash >> 24) as usize & (word_count - 1), mask)
}

fn find_part(address: u32, part_count: usize) -> usize {
    ((u64::from(address) * part_count as u64) >> 32) as usize
}

fn search_ranges<T: Ord>(ranges: &[(T, T)], address: T) -> bool {
    let index = ranges.partition_point(|range| range.1 < address);
    ranges.get(index).is_some_and(|range| range.0 <= address)
}

impl WatchedSources {
    pub fn get_prefixes(&self) -> &[IpNet] {
        &self.prefixes
    }

    /// Returns `false` for most addresses outside the prefixes, given their leading 32 bits.
    #[inline]
    pub(crate) fn passes_filter(&self, leading_bits: u32) -> bool {
        let (index, mask) = locate_key(leading_bits >> 8, self.filter.len());
        self.filter[index] & mask == mask
    }

    fn search_prefixes(&self, address: IpAddr) -> bool {
        match address {
            IpAddr::V4(address) => {
                let part = find_part(address.into(), self.ipv4_indexes.len() - 1);
                let [first, last] = [part, part + 1].map(|part| self.ipv4_indexes[part] as usize);
                let ranges = &self.ipv4_ranges[first..self.ipv4_ranges.len().min(last + 1)];
                search_ranges(ranges, address.into())
            }
            IpAddr::V6(address) => search_ranges(&self.ipv6_ranges, address.into()),
        }
    }

    /// No source of `omitted` may pass the filter.
    pub(super) fn measure_records(
        &self,
        records: &[FlowRecord],
        omitted: OmittedTotals,
    ) -> TrafficTotals {
        // The sums hide the latency of the filter, whose word is often outside the first-level cache.
        let mut sums = [omitted.packets, omitted.bytes];
        let is_candidate = |record: &FlowRecord| {
            add_traffic(&mut sums, record);
            self.passes_filter(get_leading_bits(record.src_addr))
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
        let mut prefixes: Vec<IpNet> = texts.iter().map(|text| text.parse().unwrap()).collect();
        // These divide the search into 16 parts. The last two join, and span two of them.
        let hosts = (0..100_u32).map(|index| IpAddr::V4((index * 0x0200_0001).into()));
        prefixes.extend(hosts.clone().map(IpNet::from).chain("208.0.0.0/4".parse()));
        prefixes.extend(["224.0.0.0/4".parse::<IpNet>().unwrap()]);
        let watched = WatchedSources::from(prefixes.clone());
        let neighbors = "11.0.0.0/21".parse::<IpNet>().unwrap().hosts();
        let others = ["2a00::5", "2a00:0:0:1::", "::", "208.0.0.1", "239.0.0.1", "255.255.255.255"];
        for address in neighbors.chain(hosts).chain(others.map(|text| text.parse().unwrap())) {
            let expected = prefixes.iter().any(|prefix| prefix.contains(&address));
            let totals = watched.measure_records(
                &[FlowRecord { src_addr: address, ..FlowRecord::EMPTY }],
                OmittedTotals::default(),
            );
            assert_eq!((totals.packets, totals.watched_packets), (1, expected.into()), "{address}");
        }
    }
}
