//! Packets that one exporter meters twice, on ingress and on egress.
//!
//! A direction alone shows no duplicate, because some traffic may be metered only on egress. So a
//! record is removed only on the evidence of a flow that was exported in both directions.

use std::hash::{BuildHasher, Hash};
use std::net::IpAddr;

use crate::bounded_map::BoundedMap;
use crate::{Direction, FlowRecord};

/// About 14 MiB.
const MAX_ENTRIES: usize = 1 << 18;
/// A meter that sees a flow exports it within the longest documented active timeout.
const MAX_AGE_MILLIS: u64 = crate::health::LONG_FLOW_MILLIS as u64;
/// A record with fewer sampled packets is too imprecise to show a loss between the meters.
const MIN_COMPARED_PACKETS: u32 = 8;

/// The latest record of a flow, an interface or a path.
#[derive(Clone, Copy)]
struct Sighting {
    unix_millis: u64,
    sampling_interval: u32,
    packets: u32,
    direction: Direction,
}

impl Sighting {
    /// Returns whether `other` lacks most of this record's packets.
    fn is_far_larger(&self, other: &Self) -> bool {
        let [own_count, other_count] =
            [self, other].map(|it| u64::from(it.packets) * u64::from(it.sampling_interval));
        self.packets >= MIN_COMPARED_PACKETS && own_count / 2 > other_count
    }
}

#[derive(Hash)]
enum Key {
    /// Holds the direction in which the flow counts.
    Flow(IpAddr, IpAddr, Option<u8>, [Option<u16>; 2]),
    /// Present if a flow from this input interface was exported in both directions.
    Interface(u32),
    /// Present if packets from this input interface to this /24 or /48 are metered on ingress.
    Path(u32, u64, Option<u8>),
}

pub(crate) struct MeterTable {
    /// Keyed by a randomly seeded hash.
    sightings: BoundedMap<u64, Sighting>,
    hasher: foldhash::quality::RandomState,
}

impl MeterTable {
    pub fn new() -> Self {
        Self { sightings: BoundedMap::new(MAX_ENTRIES), hasher: Default::default() }
    }

    /// Returns whether another meter of `exporter` counts the packets of `record`.
    #[inline]
    pub fn check_duplicate(
        &mut self,
        exporter: IpAddr,
        unix_millis: u64,
        record: &FlowRecord,
    ) -> bool {
        let Some(direction) = record.direction.or(record.forward_direction) else { return false };
        let sampling_interval = record.sampling_interval.map_or(1, u32::from);
        let packets = record.packets.unwrap_or(1).try_into().unwrap_or(u32::MAX);
        let new = Sighting { unix_millis, sampling_interval, packets, direction };
        // The two ends of a connection may take turns as the source of its biflows.
        let meter = (exporter, record.direction.is_none());
        let ports = [record.src_port, record.dst_port];
        let flow = Key::Flow(record.src_addr, record.dst_addr, record.protocol, ports);
        let flow = self.hasher.hash_one((meter, flow));
        let prefix = match record.dst_addr {
            IpAddr::V4(address) => u64::from(address.to_bits() >> 8),
            IpAddr::V6(address) => (address.to_bits() >> 80) as u64 | 1 << 48,
        };
        let hashes = record.input_interface.filter(|&index| index != 0).map(|index| {
            [Key::Interface(index), Key::Path(index, prefix, record.protocol)]
                .map(|key| self.hasher.hash_one((meter, key)))
        });
        if let (Direction::Ingress, Some([_, path])) = (direction, hashes) {
            self.store_sighting(path, new);
        }
        let is_duplicate = match (self.find_sighting(flow, unix_millis), hashes) {
            (Some(counted), _) if counted.direction == direction => false,
            (Some(counted), _) => {
                if let Some([interface, _]) = hashes {
                    self.store_sighting(interface, new);
                }
                // The egress meter lacks what a saturated link or a policer has dropped, so a flow
                // moves to the ingress meter unless that samples less.
                let is_ingress = direction == Direction::Ingress;
                if is_ingress && sampling_interval <= counted.sampling_interval {
                    self.store_sighting(flow, new);
                }
                !(is_ingress && new.is_far_larger(&counted))
            }
            // Two samplers rarely select the same short flow. A lower interval shows more scans.
            (None, Some([interface, path])) if direction == Direction::Egress => {
                self.find_sighting(interface, unix_millis).is_some()
                    && (self.find_sighting(path, unix_millis))
                        .is_some_and(|ingress| ingress.sampling_interval <= sampling_interval)
            }
            (None, _) => false,
        };
        if !is_duplicate {
            self.store_sighting(flow, new);
        }
        is_duplicate
    }

    fn find_sighting(&mut self, hash: u64, now_unix_millis: u64) -> Option<Sighting> {
        let sighting = *self.sightings.get_mut(&hash)?;
        (now_unix_millis.abs_diff(sighting.unix_millis) <= MAX_AGE_MILLIS).then_some(sighting)
    }

    fn store_sighting(&mut self, hash: u64, sighting: Sighting) {
        *self.sightings.get_or_insert_with(hash, || sighting) = sighting;
    }
}
