//! Measures how much of the member's traffic comes from a set of sources, such as its blocklist.

use std::net::IpAddr;
use std::ops::AddAssign;

use ipnet::IpNet;
use serde::{Deserialize, Serialize, Serializer};
use sodalis_flow::{FlowRecord, visit_matching_records};

const FILTER_BITS_PER_PREFIX: usize = 128;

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
    /// The first and last search key of each of `prefixes`, for IPv4 and for IPv6.
    ranges: [Vec<(u128, u128)>; 2],
    /// A bitmap of the leading 24 bits that overlap a prefix, in both families and modulo its
    /// length. It spares most records the search, and is small enough to stay cached.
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
        let bit_count = (prefixes.len() * FILTER_BITS_PER_PREFIX).next_power_of_two();
        let mut filter = vec![0; bit_count.clamp(64, 1 << 24) / 64];
        let mut ranges = [Vec::new(), Vec::new()];
        for prefix in &prefixes {
            let range = (get_search_key(prefix.network()), get_search_key(prefix.broadcast()));
            ranges[usize::from(prefix.addr().is_ipv6())].push(range);
            for key in get_filter_key(prefix.network())..=get_filter_key(prefix.broadcast()) {
                let index = (key / 64) & (filter.len() - 1);
                filter[index] |= 1 << (key % 64);
            }
        }
        Self { prefixes, ranges, filter }
    }
}

fn get_search_key(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

#[inline]
fn get_filter_key(address: IpAddr) -> usize {
    match address {
        IpAddr::V4(address) => address.to_bits() as usize >> 8,
        IpAddr::V6(address) => (address.to_bits() >> 104) as usize,
    }
}

impl WatchedSources {
    /// Returns `false` for most addresses outside the prefixes.
    #[inline]
    fn passes_filter(&self, address: IpAddr) -> bool {
        let key = get_filter_key(address);
        self.filter[(key / 64) & (self.filter.len() - 1)] >> (key % 64) & 1 != 0
    }

    fn search_prefixes(&self, address: IpAddr) -> bool {
        let (ranges, key) = (&self.ranges[usize::from(address.is_ipv6())], get_search_key(address));
        let index = ranges.partition_point(|range| range.1 < key);
        ranges.get(index).is_some_and(|range| range.0 <= key)
    }

    pub(super) fn measure_records(&self, records: &[FlowRecord]) -> TrafficTotals {
        let (packets, bytes) = sum_traffic(records);
        let mut totals = TrafficTotals { packets, bytes, ..Default::default() };
        let is_candidate = |record: &FlowRecord| self.passes_filter(record.src_addr);
        visit_matching_records(records, is_candidate, |record| {
            if self.search_prefixes(record.src_addr) {
                let (watched_packets, watched_bytes) = sum_traffic(std::slice::from_ref(record));
                totals += TrafficTotals { watched_packets, watched_bytes, ..Default::default() };
            }
        });
        totals
    }
}

/// Returns the estimated packets and bytes of `records`.
fn sum_traffic(records: &[FlowRecord]) -> (u64, u64) {
    let (packets, bytes) = records.iter().fold((0, 0), |(packets, bytes), record| {
        let interval = record.sampling_interval.map_or(1, |interval| u128::from(interval.get()));
        let scale = |count: u64| u128::from(count) * interval;
        (packets + scale(record.packets.unwrap_or(1)), bytes + scale(record.bytes.unwrap_or(0)))
    });
    (packets.try_into().unwrap_or(u64::MAX), bytes.try_into().unwrap_or(u64::MAX))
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
