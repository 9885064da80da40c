//! The destinations and vectors whose traffic is added up.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_sketch::{Flag, Prefix, Vector};

use super::light_senders::LightSenders;
use crate::address::AddressFamily;

const VECTOR_MASK: u64 = 0x3f;
/// The key of a prefix or region has its [`LightSenders`], if any, from this bit on.
const LIGHT_SENDERS_SHIFT: u32 = 62;
/// These bits mark the ordinary level of a region among the saved baselines.
const LEVEL_BITS: u64 = 3 << LIGHT_SENDERS_SHIFT;

/// The leading bits of a /24 or /48, or of a *region*: a /16 or /32.
#[derive(Clone, Copy, PartialEq)]
pub enum Destination {
    /// A prefix, and [`AddressFamily::fold_address`] of one of its addresses.
    Address(u64, u8),
    Prefix(u64),
    Region(u64),
}

impl Destination {
    pub fn to_network<F: AddressFamily>(self) -> IpNet {
        let (index, shift) = match self {
            Self::Address(index, _) | Self::Prefix(index) => (index, 0),
            Self::Region(index) => (index << F::REGION_BITS, F::REGION_BITS as u8),
        };
        let first = Prefix { level: F::SOURCE_LEVEL, index }.to_network();
        IpNet::new_assert(first.addr(), first.prefix_len() - shift)
    }
}

/// A destination and a vector. Small DNS answers have no vector, so that they are counted apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TrafficKey(pub u64);

impl TrafficKey {
    #[inline(always)]
    pub fn new(destination: Destination, vector: Option<Vector>) -> Self {
        let (index, tag) = match destination {
            Destination::Address(prefix, address) => (prefix << u8::BITS | u64::from(address), 0),
            Destination::Prefix(index) => (index, 1),
            Destination::Region(index) => (index, 2),
        };
        Self(index << 8 | tag << 6 | vector.map_or(VECTOR_MASK, |it| it.get_index() as u64))
    }

    pub fn get_destination(self) -> Destination {
        let index_mask = (1 << (LIGHT_SENDERS_SHIFT - 8)) - 1;
        match (self.0 >> 8, self.0 >> 6 & 3) {
            (index, 0) => Destination::Address(index >> u8::BITS, index as u8),
            (index, 1) => Destination::Prefix(index & index_mask),
            (index, _) => Destination::Region(index & index_mask),
        }
    }

    pub fn is_region(self) -> bool {
        matches!(self.get_destination(), Destination::Region(_))
    }

    /// Returns whether it is the key of all traffic to a region, and not of a part.
    pub fn is_whole_region(self) -> bool {
        self.is_region() && self.0 >> LIGHT_SENDERS_SHIFT == 0
    }

    /// Returns the key under which the ordinary level of this region is saved.
    pub fn to_level(self) -> Self {
        Self(self.0 | LEVEL_BITS)
    }

    /// The inverse of [`Self::to_level`].
    pub fn find_level_region(self) -> Option<Self> {
        (self.is_region() && self.0 & LEVEL_BITS == LEVEL_BITS)
            .then_some(Self(self.0 & !LEVEL_BITS))
    }

    /// Returns whether it is the key of all traffic to a prefix, and not of a part.
    pub fn is_whole_prefix(self) -> bool {
        matches!(self.get_destination(), Destination::Prefix(_))
            && self.0 >> LIGHT_SENDERS_SHIFT == 0
    }

    pub fn get_vector(self) -> Option<Vector> {
        Vector::ALL.get((self.0 & VECTOR_MASK) as usize).copied()
    }

    /// Returns the key of the part of a prefix's or region's traffic that comes from `senders`.
    pub fn to_part(self, senders: LightSenders) -> Self {
        Self(self.0 | (senders as u64) << LIGHT_SENDERS_SHIFT)
    }

    /// Returns the key of the same vector for the prefix of an address.
    pub fn to_prefix(self) -> Self {
        match self.get_destination() {
            Destination::Address(index, _) => {
                Self::new(Destination::Prefix(index), self.get_vector())
            }
            _ => self,
        }
    }

    /// Returns the key of the same vector for the region of the destination.
    #[inline(always)]
    pub fn to_region<F: AddressFamily>(self) -> Self {
        match self.get_destination() {
            Destination::Address(index, _) | Destination::Prefix(index) => {
                Self::new(Destination::Region(index >> F::REGION_BITS), self.get_vector())
            }
            Destination::Region(_) => self,
        }
    }
}
