//! The consortium's settings for the size of the sketch.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::ops::Range;
use std::str::FromStr;

use ipnet::{Ipv4Net, Ipv6Net};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Family, Layout};

/// The most bytes that the shards of one sketch may have together.
pub const MAX_SKETCH_SIZE: usize = 32 << 20;

/// The leading 12 bits of every block in IANA's registry of IPv6 global unicast assignments.
const ALLOCATED_IPV6_BLOCKS: [u64; 11] =
    [0x200, 0x240, 0x241, 0x260, 0x261, 0x262, 0x263, 0x280, 0x2a0, 0x2a1, 0x2c0];
const GLOBAL_UNICAST: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::from_bits(0x2000 << 112), 3);
const MAX_SHARD_COUNT: usize = 256;
const MAX_ROW_CAPACITY: usize = 1 << 20;
const MAX_EXPANDED_PREFIXES: usize = 1 << 22;
/// With `MAX_SHARD_COUNT` shards, a /8 leaves 256 root cells to each.
const MIN_SHARD_CELL_COUNT: usize = 256;
/// The votes of a compact root then fill at most a quarter of its words, which limits a sweep.
const MIN_CELLS_PER_COMPACT_VOTE: usize = 256;
const MIN_DEFAULT_IPV4_SHARD_COUNT: usize = 16;
/// With fewer rows, chance would fill one shard long before the others.
const MIN_DEFAULT_SHARD_ROW_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LayoutParameters {
    /// The IPv4 sources that have a root cell. Addresses from 224.0.0.0 up never do.
    pub ipv4_scope: Ipv4Net,
    /// The IPv6 sources that have a root cell; a subnet of 2000::/3. The default is the allocated /12s.
    #[serde(deserialize_with = "deserialize_optional_setting")]
    pub ipv6_scope: Option<Ipv6Net>,
    /// The default follows the number of members; see [`Self::adapt_to_members`].
    #[serde(deserialize_with = "deserialize_optional_setting")]
    pub ipv4_shard_count: Option<usize>,
    pub ipv6_shard_count: usize,
    /// A member's rows for each of the IPv4 levels /24 and /28, across the shards.
    pub ipv4_row_capacity: usize,
    /// A member's rows for all IPv6 levels together, across the shards.
    pub ipv6_row_capacity: usize,
    /// The released prefixes of one level whose rows are read, across the shards.
    pub max_expanded_prefixes: usize,
    /// The highest port that has a cell in the activity block.
    pub max_probed_port: u16,
    /// If set, the IPv4 roots are compact, and hold this many votes of a member across the shards.
    ///
    /// That shrinks the roots of an upload from 1.8 MB to 0.4 MB at 32,768 votes. It is off by
    /// default, because a bitmap holds 1.1 million votes, and its gates are fewer. Set it where the
    /// nodes' links limit a large consortium; see `journal/compact-root.md`.
    #[serde(deserialize_with = "deserialize_optional_setting")]
    pub compact_root_votes: Option<usize>,
}

/// Reads `"default"` as `None`, because a proposal cannot remove a key that an earlier version set.
fn deserialize_optional_setting<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    #[derive(Deserialize)]
    #[serde(rename_all = "snake_case")]
    enum Keyword {
        Default,
    }
    #[derive(Deserialize)]
    #[serde(
        untagged,
        expecting = "expected \"default\", a prefix for a scope or a number for a count"
    )]
    enum Setting<T> {
        Keyword(Keyword),
        Value(Option<T>),
    }
    if !input.is_human_readable() {
        return Option::deserialize(input);
    }
    Ok(match Setting::deserialize(input)? {
        Setting::Keyword(Keyword::Default) => None,
        Setting::Value(value) => value,
    })
}

impl Default for LayoutParameters {
    fn default() -> Self {
        Self {
            ipv4_scope: Ipv4Net::default(),
            ipv6_scope: None,
            ipv4_shard_count: None,
            ipv6_shard_count: 1,
            ipv4_row_capacity: 65_536,
            ipv6_row_capacity: 8_192,
            max_expanded_prefixes: 1 << 18,
            max_probed_port: u16::MAX,
            compact_root_votes: None,
        }
    }
}

/// A named set of shard counts and capacities.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LayoutPreset {
    /// Holds an outbreak of a million /24s, in an upload of less than 8.5 MB.
    Default,
    /// Holds 32,768 /24s, in an upload of less than 3 MB. Its shards of prefixes have similar sizes,
    /// so they load the nodes evenly.
    Large,
}

impl FromStr for LayoutPreset {
    type Err = LayoutError;

    fn from_str(text: &str) -> Result<Self, LayoutError> {
        match text.to_ascii_lowercase().as_str() {
            "default" => Ok(Self::Default),
            "large" => Ok(Self::Large),
            _ => Err(LayoutError::new("the layout", format!("{text:?}"), "default or large")),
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
            ipv6_scope: Some(Ipv6Net::new_assert(Ipv6Addr::from_bits(0x2a00 << 112), 12)),
            ipv4_shard_count: Some(2),
            ipv6_shard_count: 1,
            ipv4_row_capacity: 64,
            ipv6_row_capacity: 32,
            max_expanded_prefixes: 256,
            max_probed_port: 1023,
            compact_root_votes: None,
        }
    }

    /// Replaces the shard counts and the capacities with those of `preset`, and keeps the scope.
    #[must_use]
    pub fn apply_preset(&self, preset: LayoutPreset) -> Self {
        let Self { ipv4_scope, ipv6_scope, max_expanded_prefixes, max_probed_port, .. } = *self;
        let default = Self {
            ipv4_scope,
            ipv6_scope,
            max_expanded_prefixes,
            max_probed_port,
            ..Self::default()
        };
        match preset {
            LayoutPreset::Default => default,
            LayoutPreset::Large => Self {
                ipv4_shard_count: Some(16),
                ipv6_shard_count: 4,
                ipv4_row_capacity: 32_768,
                ipv6_row_capacity: 3_072,
                compact_root_votes: Some(32_768),
                ..default
            },
        }
    }

    /// Sets `ipv4_shard_count`, unless it is configured. More members need more nodes, which smaller
    /// shards load more evenly.
    #[must_use]
    pub fn adapt_to_members(&self, member_count: usize) -> Self {
        let preferred_count = match member_count {
            ..=128 => MIN_DEFAULT_IPV4_SHARD_COUNT,
            129..=512 => 32,
            _ => 64,
        };
        let row_count = (self.ipv4_row_capacity.min(self.max_expanded_prefixes))
            .min(self.compact_root_votes.unwrap_or(usize::MAX));
        let shard_count = preferred_count
            .min(row_count / MIN_DEFAULT_SHARD_ROW_COUNT)
            .min(self.get_max_shard_count(Family::Ipv4))
            .max(MIN_DEFAULT_IPV4_SHARD_COUNT);
        let ipv4_shard_count = self.ipv4_shard_count.or(Some(1 << shard_count.ilog2()));
        Self { ipv4_shard_count, ..self.clone() }
    }

    pub fn validate_fields(&self) -> Result<(), LayoutError> {
        let ipv4_scope = self.ipv4_scope;
        if ipv4_scope != ipv4_scope.trunc()
            || ipv4_scope.prefix_len() > 16
            || ipv4_scope.addr().octets()[0] >= 224
        {
            let expected = "a network address below 224.0.0.0 with a length of at most 16";
            return Err(LayoutError::new("ipv4_scope", ipv4_scope, expected));
        }
        if let Some(ipv6_scope) = self.ipv6_scope
            && (ipv6_scope != ipv6_scope.trunc()
                || ipv6_scope.prefix_len() > 16
                || !GLOBAL_UNICAST.contains(&ipv6_scope))
        {
            let expected = "a network address in 2000::/3 with a length of at most 16";
            return Err(LayoutError::new("ipv6_scope", ipv6_scope, expected));
        }
        for (family, name) in [(Family::Ipv4, "ipv4"), (Family::Ipv6, "ipv6")] {
            let (shard_count, row_capacity) =
                (self.get_shard_count(family), self.get_row_capacity(family));
            let max_shard_count = self.get_max_shard_count(family);
            if !shard_count.is_power_of_two() || shard_count > max_shard_count {
                let expected = format!("a power of two, at most {max_shard_count}");
                return Err(LayoutError::new(format!("{name}_shard_count"), shard_count, expected));
            }
            for (field, value, max_value) in [
                (format!("{name}_row_capacity"), row_capacity, MAX_ROW_CAPACITY),
                ("max_expanded_prefixes".into(), self.max_expanded_prefixes, MAX_EXPANDED_PREFIXES),
            ] {
                if !(shard_count..=max_value).contains(&value) {
                    let expected = format!("from {name}_shard_count={shard_count} to {max_value}");
                    return Err(LayoutError::new(field, value, expected));
                }
            }
        }
        let shard_count = self.get_shard_count(Family::Ipv4);
        let max_vote_count = self.count_root_cells(Family::Ipv4) / MIN_CELLS_PER_COMPACT_VOTE;
        if let Some(vote_count) = self.compact_root_votes
            && !(shard_count..=max_vote_count).contains(&vote_count)
        {
            let expected = format!("from ipv4_shard_count={shard_count} to {max_vote_count}");
            return Err(LayoutError::new("compact_root_votes", vote_count, expected));
        }
        if self.max_probed_port % 256 != 255 {
            let expected = "one less than a multiple of 256";
            return Err(LayoutError::new("max_probed_port", self.max_probed_port, expected));
        }
        Ok(())
    }

    /// Applies [`MAX_SKETCH_SIZE`] to parameters that passed [`Self::validate_fields`].
    pub fn check_sketch_size(&self) -> Result<(), LayoutError> {
        let size = Layout::from_valid_fields(self, &[0; 32], 0).get_sketch_size();
        if size > MAX_SKETCH_SIZE {
            let name = "the sketch size for ipv4_row_capacity and ipv6_row_capacity";
            let expected = format!("at most {MAX_SKETCH_SIZE} bytes");
            return Err(LayoutError::new(name, format!("{size} bytes"), expected));
        }
        Ok(())
    }

    pub(crate) fn get_shard_count(&self, family: Family) -> usize {
        match family {
            Family::Ipv4 => self.ipv4_shard_count.unwrap_or(MIN_DEFAULT_IPV4_SHARD_COUNT),
            Family::Ipv6 => self.ipv6_shard_count,
        }
    }

    pub(crate) fn get_row_capacity(&self, family: Family) -> usize {
        match family {
            Family::Ipv4 => self.ipv4_row_capacity,
            Family::Ipv6 => self.ipv6_row_capacity,
        }
    }

    /// Returns the most shards that each get a multiple of `MIN_SHARD_CELL_COUNT` root cells.
    fn get_max_shard_count(&self, family: Family) -> usize {
        let block_count = self.count_root_cells(family) / MIN_SHARD_CELL_COUNT;
        MAX_SHARD_COUNT.min(1 << block_count.trailing_zeros())
    }

    pub(crate) fn count_root_cells(&self, family: Family) -> usize {
        self.list_root_ranges(family).into_iter().map(Iterator::count).sum()
    }

    /// Returns the indices of the /24s that have a root cell, in ascending order.
    pub(crate) fn list_root_ranges(&self, family: Family) -> Vec<Range<u64>> {
        let range = match (family, self.ipv6_scope) {
            (Family::Ipv4, _) => {
                let get_index = |address: Ipv4Addr| u64::from(address.to_bits() >> 8);
                let end = get_index(self.ipv4_scope.broadcast()) + 1;
                get_index(self.ipv4_scope.network())..end.min(224 << 16)
            }
            (Family::Ipv6, Some(scope)) => {
                let get_index = |address: Ipv6Addr| (address.to_bits() >> 104) as u64;
                get_index(scope.network())..get_index(scope.broadcast()) + 1
            }
            (Family::Ipv6, None) => {
                return ALLOCATED_IPV6_BLOCKS.map(|block| block << 12..(block + 1) << 12).into();
            }
        };
        vec![range]
    }
}
