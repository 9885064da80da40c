//! The consortium's settings for the size of the sketch.

use std::net::{Ipv4Addr, Ipv6Addr};

use ipnet::{Ipv4Net, Ipv6Net};
use serde::{Deserialize, Serialize};

const GLOBAL_UNICAST: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::from_bits(0x2000 << 112), 3);
const MAX_SHARD_COUNT: usize = 256;
const MAX_ROW_CAPACITY: usize = 1 << 20;
const MAX_EXPANDED_PREFIXES: usize = 1 << 22;
/// With `MAX_SHARD_COUNT` shards, a /8 leaves 256 root cells to each.
const MIN_SHARD_CELL_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LayoutParameters {
    /// The IPv4 sources that have a root cell. Addresses from 224.0.0.0 up never do.
    pub ipv4_scope: Ipv4Net,
    /// The IPv6 sources that have a root cell; a subnet of 2000::/3.
    pub ipv6_scope: Ipv6Net,
    pub ipv4_shard_count: usize,
    pub ipv6_shard_count: usize,
    /// A member's rows for each of the IPv4 levels /24 and /28, across the shards.
    pub ipv4_row_capacity: usize,
    /// A member's rows for all IPv6 levels together, across the shards.
    pub ipv6_row_capacity: usize,
    /// The released prefixes of one level whose rows are read, across the shards.
    pub max_expanded_prefixes: usize,
    /// The highest port that has a cell in the activity block.
    pub max_probed_port: u16,
}

impl Default for LayoutParameters {
    fn default() -> Self {
        Self {
            ipv4_scope: Ipv4Net::default(),
            ipv6_scope: GLOBAL_UNICAST,
            ipv4_shard_count: 16,
            ipv6_shard_count: 1,
            ipv4_row_capacity: 65_536,
            ipv6_row_capacity: 8_192,
            max_expanded_prefixes: 1 << 18,
            max_probed_port: u16::MAX,
        }
    }
}

/// A value of [`LayoutParameters`] that is out of range.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{name} is {value}, but must be {expected}")]
pub struct LayoutError {
    name: String,
    value: String,
    expected: String,
}

impl LayoutError {
    fn new(name: impl ToString, value: impl ToString, expected: impl ToString) -> Self {
        Self { name: name.to_string(), value: value.to_string(), expected: expected.to_string() }
    }
}

impl LayoutParameters {
    /// Returns a layout of about 12 KB for simulations. It covers 11.0.0.0/12, 2a00::/12 and the
    /// ports below 1024, with 32 rows a table.
    pub fn new_minimal() -> Self {
        Self {
            ipv4_scope: Ipv4Net::new_assert(Ipv4Addr::new(11, 0, 0, 0), 12),
            ipv6_scope: Ipv6Net::new_assert(Ipv6Addr::from_bits(0x2a00 << 112), 12),
            ipv4_shard_count: 2,
            ipv6_shard_count: 1,
            ipv4_row_capacity: 64,
            ipv6_row_capacity: 32,
            max_expanded_prefixes: 256,
            max_probed_port: 1023,
        }
    }

    /// Returns the number of shards: the IPv4 shards, the IPv6 shards and the activity block.
    pub fn get_shard_count(&self) -> usize {
        self.ipv4_shard_count + self.ipv6_shard_count + 1
    }

    pub fn validate_fields(&self) -> Result<(), LayoutError> {
        let (ipv4_scope, ipv6_scope) = (self.ipv4_scope, self.ipv6_scope);
        if ipv4_scope != ipv4_scope.trunc()
            || ipv4_scope.prefix_len() > 16
            || ipv4_scope.addr().octets()[0] >= 224
        {
            let expected = "a network address below 224.0.0.0 with a length of at most 16";
            return Err(LayoutError::new("ipv4_scope", ipv4_scope, expected));
        }
        if ipv6_scope != ipv6_scope.trunc()
            || ipv6_scope.prefix_len() > 16
            || !GLOBAL_UNICAST.contains(&ipv6_scope)
        {
            let expected = "a network address in 2000::/3 with a length of at most 16";
            return Err(LayoutError::new("ipv6_scope", ipv6_scope, expected));
        }
        for (family, root_range, shard_count, row_capacity) in [
            ("ipv4", self.get_ipv4_root_range(), self.ipv4_shard_count, self.ipv4_row_capacity),
            ("ipv6", self.get_ipv6_root_range(), self.ipv6_shard_count, self.ipv6_row_capacity),
        ] {
            let cell_count = (root_range.end - root_range.start) as usize;
            let max_shard_count = MAX_SHARD_COUNT.min(cell_count / MIN_SHARD_CELL_COUNT);
            if !shard_count.is_power_of_two() || shard_count > max_shard_count {
                let expected = format!("a power of two, at most {max_shard_count}");
                return Err(LayoutError::new(
                    format!("{family}_shard_count"),
                    shard_count,
                    expected,
                ));
            }
            for (name, value, max_value) in [
                (format!("{family}_row_capacity"), row_capacity, MAX_ROW_CAPACITY),
                ("max_expanded_prefixes".into(), self.max_expanded_prefixes, MAX_EXPANDED_PREFIXES),
            ] {
                if !(shard_count..=max_value).contains(&value) {
                    let expected =
                        format!("from {family}_shard_count={shard_count} to {max_value}");
                    return Err(LayoutError::new(name, value, expected));
                }
            }
        }
        if self.max_probed_port % 256 != 255 {
            let expected = "one less than a multiple of 256";
            return Err(LayoutError::new("max_probed_port", self.max_probed_port, expected));
        }
        Ok(())
    }

    /// Returns the indices of the IPv4 /24s that have a root cell.
    pub(crate) fn get_ipv4_root_range(&self) -> std::ops::Range<u64> {
        let get_index = |address: Ipv4Addr| u64::from(address.to_bits() >> 8);
        let end = get_index(self.ipv4_scope.broadcast()) + 1;
        get_index(self.ipv4_scope.network())..end.min(224 << 16)
    }

    /// Returns the indices of the IPv6 /24s that have a root cell.
    pub(crate) fn get_ipv6_root_range(&self) -> std::ops::Range<u64> {
        let get_index = |address: Ipv6Addr| (address.to_bits() >> 104) as u64;
        get_index(self.ipv6_scope.network())..get_index(self.ipv6_scope.broadcast()) + 1
    }
}
