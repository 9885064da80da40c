//! Address families as integer types, and sets of addresses.

use std::hash::Hash;
use std::net::IpAddr;

use bytemuck::Pod;
use ipnet::{IpNet, Ipv4Net};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sodalis_sketch::{Family, Level};

pub trait Integer:
    Pod + Send + Sync + Default + Ord + Hash + Into<u128> + Serialize + DeserializeOwned
{
}

impl Integer for u32 {}
impl Integer for u64 {}
impl Integer for u128 {}

/// The integer types and prefix lengths of one address family.
///
/// A *host* is an IPv4 address or an IPv6 /64. A *subnet* is a /28 or /56, and a *source* is a /24
/// or /48. Each is identified by its leading bits.
pub trait AddressFamily: PartialEq + Copy + Default + Send + Sync + 'static {
    type Host: Integer + TryFrom<u64> + Into<u64>;
    type Address: Integer;

    const FAMILY: Family;
    const SOURCE_LEVEL: Level;
    /// The difference in prefix length between consecutive levels.
    const LEVEL_BITS: u32;
    /// The number of independent parts of the state. IPv6 has one, because its levels above the
    /// sources add up several blocks. `journal/close-time.md` compares other IPv4 counts.
    const PARTITION_COUNT: usize;
    /// The difference in length between a destination prefix and its *region*, a /16 or /32.
    const REGION_BITS: u32 = 2 * Self::LEVEL_BITS;
    /// The special-purpose and documentation prefixes of the IANA registry, and non-unicast space.
    const RESERVED_PREFIXES: &[&str];

    /// Returns the leading bits of the /24 or /48 that contains `address`.
    fn get_destination_prefix(address: Self::Address) -> u64;

    /// Returns the XOR of the bytes of `address`. It is injective within an IPv4 /24.
    fn fold_address(address: Self::Address) -> u8 {
        bytemuck::bytes_of(&address).iter().fold(0, |folded, byte| folded ^ byte)
    }

    /// Returns `None` if `address` belongs to the other family.
    fn from_ip_address(address: IpAddr) -> Option<Self::Address>;

    fn get_host(address: Self::Address) -> Self::Host;

    fn get_source(host: u64) -> u64 {
        host >> (2 * Self::LEVEL_BITS)
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Ipv4;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Ipv6;

impl AddressFamily for Ipv4 {
    type Host = u32;
    type Address = u32;

    const FAMILY: Family = Family::Ipv4;
    const SOURCE_LEVEL: Level = Level::V4Slash24;
    const LEVEL_BITS: u32 = 4;
    const PARTITION_COUNT: usize = 512;
    const RESERVED_PREFIXES: &[&str] = &[
        "0.0.0.0/8",
        "10.0.0.0/8",
        "100.64.0.0/10",
        "127.0.0.0/8",
        "169.254.0.0/16",
        "172.16.0.0/12",
        "192.0.0.0/24",
        "192.0.2.0/24",
        "192.88.99.0/24",
        "192.168.0.0/16",
        "198.18.0.0/15",
        "198.51.100.0/24",
        "203.0.113.0/24",
        "224.0.0.0/3",
    ];

    fn get_destination_prefix(address: u32) -> u64 {
        (address >> 8).into()
    }

    fn from_ip_address(address: IpAddr) -> Option<u32> {
        match address {
            IpAddr::V4(address) => Some(address.to_bits()),
            IpAddr::V6(_) => None,
        }
    }

    fn get_host(address: u32) -> u32 {
        address
    }
}

impl AddressFamily for Ipv6 {
    type Host = u64;
    type Address = u128;

    const FAMILY: Family = Family::Ipv6;
    const SOURCE_LEVEL: Level = Level::V6Slash48;
    const LEVEL_BITS: u32 = 8;
    const PARTITION_COUNT: usize = 1;
    const RESERVED_PREFIXES: &[&str] =
        &["::/3", "2001::/23", "2001:db8::/32", "2002::/16", "3fff::/20", "4000::/2", "8000::/1"];

    fn get_destination_prefix(address: u128) -> u64 {
        (address >> 80) as u64
    }

    fn from_ip_address(address: IpAddr) -> Option<u128> {
        match address {
            IpAddr::V4(_) => None,
            IpAddr::V6(address) => Some(address.to_bits()),
        }
    }

    fn get_host(address: u128) -> u64 {
        (address >> 64) as u64
    }
}

/// A set of integers, stored as sorted, disjoint, inclusive ranges.
pub struct RangeSet<T> {
    ranges: Vec<(T, T)>,
    /// Two bits for each value of the leading 16 bits, which spare most lookups the search.
    coverage: Box<[u8; (1 << 16) / 4]>,
}

/// Independent comparisons with this many ranges are quicker than a binary search.
const MAX_SCANNED_RANGE_COUNT: usize = 7;
const IS_COVERED: u8 = 1;
const IS_PARTLY_COVERED: u8 = 2;

impl<T: Copy + Ord + Into<u128>> RangeSet<T> {
    const TRAILING_BITS: usize = 8 * size_of::<T>() - 16;

    /// Returns the union of the `prefixes` of family `F`, with their bounds mapped by `convert`.
    pub fn from_prefixes<F: AddressFamily>(
        prefixes: impl IntoIterator<Item = IpNet>,
        convert: impl Fn(F::Address) -> T,
    ) -> Self {
        let convert = |address| F::from_ip_address(address).map(&convert);
        let get_range = |prefix: IpNet| convert(prefix.network()).zip(convert(prefix.broadcast()));
        let mut ranges: Vec<_> = prefixes.into_iter().filter_map(get_range).collect();
        ranges.sort_unstable();
        ranges.dedup_by(|next, previous| {
            let overlaps = next.0 <= previous.1;
            if overlaps {
                previous.1 = previous.1.max(next.1);
            }
            overlaps
        });
        let mut coverage = Box::new([0; _]);
        for (first, last) in ranges.iter().map(|range| (range.0.into(), range.1.into())) {
            for index in first >> Self::TRAILING_BITS..=last >> Self::TRAILING_BITS {
                let start = index << Self::TRAILING_BITS;
                let is_covered = first <= start && start | ((1 << Self::TRAILING_BITS) - 1) <= last;
                let bits = if is_covered { IS_COVERED } else { IS_PARTLY_COVERED };
                coverage[index as usize / 4] |= bits << (index % 4 * 2);
            }
        }
        Self { ranges, coverage }
    }

    #[inline]
    pub fn contains_value(&self, value: T) -> bool {
        let index = (value.into() >> Self::TRAILING_BITS) as usize;
        let bits = self.coverage[index / 4] >> (index % 4 * 2);
        if bits & IS_PARTLY_COVERED == 0 {
            return bits & IS_COVERED != 0;
        }
        if self.ranges.len() <= MAX_SCANNED_RANGE_COUNT {
            return self
                .ranges
                .iter()
                .fold(false, |is_found, range| is_found | (range.0 <= value) & (value <= range.1));
        }
        let index = self.ranges.partition_point(|range| range.1 < value);
        self.ranges.get(index).is_some_and(|range| range.0 <= value)
    }
}

impl<T: Integer + TryFrom<u64>> RangeSet<T> {
    pub fn contains_host(&self, host: u64) -> bool {
        T::try_from(host).is_ok_and(|host| self.contains_value(host))
    }
}

/// Returns the private, special-purpose and non-unicast prefixes of both families.
pub fn list_reserved_prefixes() -> impl Iterator<Item = IpNet> {
    let texts = Ipv4::RESERVED_PREFIXES.iter().chain(Ipv6::RESERVED_PREFIXES);
    texts.map(|text| text.parse().expect("a valid constant"))
}

/// Returns the IPv4 prefix that an IPv4-mapped `prefix` stands for, and any other one unchanged.
pub fn canonicalize_prefix(prefix: IpNet) -> IpNet {
    match prefix {
        IpNet::V6(mapped) => (mapped.addr().to_ipv4_mapped())
            .zip(mapped.prefix_len().checked_sub(96))
            .map_or(prefix, |(address, length)| Ipv4Net::new_assert(address, length).into()),
        IpNet::V4(_) => prefix,
    }
}

/// Returns the hosts that are never reported: the reserved ones and those in `allowlist`.
pub fn list_excluded_hosts<F: AddressFamily>(allowlist: &[IpNet]) -> RangeSet<F::Host> {
    let prefixes = list_reserved_prefixes().chain(allowlist.iter().copied());
    RangeSet::from_prefixes::<F>(prefixes, F::get_host)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_boundaries<F: AddressFamily>(texts: &[&str], convert: impl Fn(u128) -> IpAddr) {
        let prefixes: Vec<IpNet> = texts.iter().map(|text| text.parse().unwrap()).collect();
        let set = RangeSet::from_prefixes::<F>(prefixes.clone(), |address| address);
        for bound in prefixes.iter().flat_map(|prefix| [prefix.network(), prefix.broadcast()]) {
            let bound: u128 = F::from_ip_address(bound).unwrap().into();
            for address in [-1, 0, 1].map(|offset| convert(bound.wrapping_add_signed(offset))) {
                let expected = prefixes.iter().any(|prefix| prefix.contains(&address));
                assert_eq!(
                    set.contains_value(F::from_ip_address(address).unwrap()),
                    expected,
                    "{address}"
                );
            }
        }
    }

    #[test]
    fn range_set_equals_a_linear_search_at_every_boundary() {
        let ipv4 =
            ["0.0.0.0/32", "9.0.0.0/17", "9.0.128.0/17", "9.2.0.0/15", "9.4.7.0/24", "255.0.0.0/8"];
        check_boundaries::<Ipv4>(&ipv4, |bits| (bits as u32).to_be_bytes().into());
        let ipv6 = ["::/3", "2001:db8::/32", "2002::/16", "8000::/1"];
        check_boundaries::<Ipv6>(&ipv6, |bits| bits.to_be_bytes().into());
    }
}
