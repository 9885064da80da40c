//! The prefix lengths at which members vote.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Family {
    Ipv4,
    Ipv6,
}

impl Family {
    pub fn from_address(address: IpAddr) -> Self {
        if address.is_ipv4() { Self::Ipv4 } else { Self::Ipv6 }
    }

    /// Returns the family's levels, shortest prefix first.
    pub fn get_levels(self) -> &'static [Level] {
        match self {
            Self::Ipv4 => &Level::ALL[..3],
            Self::Ipv6 => &Level::ALL[3..],
        }
    }
}

/// An address family and a prefix length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Level {
    V4Slash24,
    V4Slash28,
    V4Slash32,
    V6Slash24,
    V6Slash32,
    V6Slash40,
    V6Slash48,
    V6Slash56,
    V6Slash64,
}

impl Level {
    pub const ALL: [Self; 9] = [
        Self::V4Slash24,
        Self::V4Slash28,
        Self::V4Slash32,
        Self::V6Slash24,
        Self::V6Slash32,
        Self::V6Slash40,
        Self::V6Slash48,
        Self::V6Slash56,
        Self::V6Slash64,
    ];

    pub(crate) fn get_family(self) -> Family {
        if self < Self::V6Slash24 { Family::Ipv4 } else { Family::Ipv6 }
    }

    pub fn get_length(self) -> u8 {
        [24, 28, 32, 24, 32, 40, 48, 56, 64][self as usize]
    }

    /// Returns whether the level's prefixes are a result's `sources`, which have attributes.
    pub fn is_source(self) -> bool {
        matches!(self, Self::V4Slash24 | Self::V6Slash48)
    }

    /// Returns whether the level's prefixes are a source's `hosts`, which have no children.
    pub fn is_host(self) -> bool {
        matches!(self, Self::V4Slash32 | Self::V6Slash64)
    }

    pub fn get_parent(self) -> Option<Self> {
        (self.get_length() > 24).then(|| Self::ALL[self as usize - 1])
    }

    pub fn get_child(self) -> Option<Self> {
        (!self.is_host()).then(|| Self::ALL[self as usize + 1])
    }
}

/// A prefix at one of the levels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix {
    pub level: Level,
    /// The leading `level.get_length()` bits of the address, as an integer.
    pub index: u64,
}

impl Prefix {
    /// Returns the prefixes that contain `address`, one per level, shortest first.
    pub fn list_containing(address: IpAddr) -> impl Iterator<Item = Self> {
        let leading_bits = match address {
            IpAddr::V4(address) => u64::from(address.to_bits()) << 32,
            IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
        };
        let levels = Family::from_address(address).get_levels().iter();
        levels.map(move |&level| Self { level, index: leading_bits >> (64 - level.get_length()) })
    }

    /// Returns `None` if `network` has host bits set or its length is not a level.
    pub fn from_network(network: IpNet) -> Option<Self> {
        Self::list_containing(network.addr())
            .find(|prefix| prefix.level.get_length() == network.prefix_len())
            .filter(|_| network.addr() == network.network())
    }

    pub fn to_network(self) -> IpNet {
        let length = self.level.get_length();
        let leading_bits = self.index << (64 - length);
        let address = match self.level.get_family() {
            Family::Ipv4 => Ipv4Addr::from_bits((leading_bits >> 32) as u32).into(),
            Family::Ipv6 => Ipv6Addr::from_bits(u128::from(leading_bits) << 64).into(),
        };
        IpNet::new_assert(address, length)
    }

    /// Returns the prefix at `child_index` among the children of `self`, which must not be a host.
    pub fn get_child(self, child_index: usize) -> Self {
        let level = self.level.get_child().expect("a host has no children");
        let child_bits = level.get_length() - self.level.get_length();
        Self { level, index: self.index << child_bits | child_index as u64 }
    }

    /// Returns the prefix that contains `self` at `level`, which must not be below `self.level`.
    pub fn get_ancestor(self, level: Level) -> Self {
        Self { level, index: self.index >> (self.level.get_length() - level.get_length()) }
    }
}
