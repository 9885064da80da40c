//! The seeded sources of each epoch, and which members see them.
//!
//! Marker sources belong to one epoch. Every member is in triples, which vanish if its contribution
//! is lost, and in pairs, which appear if it is counted twice. It also sees sources one epoch before
//! two other members do, which appear if its vote is stale. Each source has an IPv4 /24 or an
//! IPv6 /32 of its own.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

/// The default `scan_min_probes`.
pub const SCAN_THRESHOLD: u32 = 5;
/// The default `flood_min_sampled_packets`.
const FLOOD_THRESHOLD: u32 = 10;
/// Twice the default `flood_min_packets_per_second`.
const FLOOD_PACKETS_PER_SECOND: u64 = 200_000;
pub const USED_SPACE_SAMPLING_INTERVAL: u32 = 1000;
/// Unused space has an unsampled feed. At 1 in 1,000, the default scanners' records would stand for
/// 700,000 SYNs a second to one /24, which is a flood.
pub const UNUSED_SPACE_SAMPLING_INTERVAL: u32 = 1;
const MARKERS_PER_EPOCH: u64 = 1 << 10;
/// Marker addresses repeat after 1,024 epochs, which is longer than the scan window.
const ADDRESS_COUNT: u64 = 1 << 20;
pub const MAX_MEMBER_COUNT: usize = 64;
/// The only port that several members see probes to. `scan_min_service_addresses` does not apply to it.
pub const SHARED_PORT: u16 = 80;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    pub seed: u64,
    pub members: Vec<String>,
    pub epoch_ms: u64,
    /// The collectors of each member, the embedded one included.
    pub collector_count: usize,
    /// Scanners that return in every epoch, with Zipf-distributed visibility.
    pub bulk_source_count: u64,
    /// Whether the agent sends [`EdgeProbe`]s, for which its clock must be the consortium's.
    #[serde(default)]
    pub has_edge_probes: bool,
}

/// `SCAN_THRESHOLD` probes that one collector gets directly before or after a close.
#[derive(Clone, Copy)]
pub struct EdgeProbe {
    pub member_index: usize,
    pub collector_index: usize,
    pub address: IpAddr,
    pub is_before_close: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Behavior {
    /// Probes in this epoch, after `previous_probe_count` in the previous one.
    Scan { probe_count: u32, previous_probe_count: u32 },
    /// SYNs to a flooded destination.
    Flood { packet_count: u32 },
    /// SYN-ACKs to unused space.
    Backscatter,
}

impl Behavior {
    /// Returns the kind that a member reports for it under the default detection rules.
    pub fn get_reported_kind(self) -> Option<&'static str> {
        match self {
            Self::Scan { probe_count, previous_probe_count } => (probe_count > 0
                && probe_count + previous_probe_count >= SCAN_THRESHOLD)
                .then_some("scan"),
            Self::Flood { packet_count } => (packet_count >= FLOOD_THRESHOLD).then_some("flood"),
            Self::Backscatter => None,
        }
    }

    pub fn needs_previous_epoch(self) -> bool {
        matches!(self, Self::Scan { probe_count, .. } if probe_count < SCAN_THRESHOLD)
    }
}

/// What one member sees of one source.
#[derive(Clone, Copy)]
pub struct Sighting {
    pub member_index: usize,
    pub address: IpAddr,
    pub port: u16,
    pub behavior: Behavior,
}

const fn create_scan(previous_probe_count: u32, probe_count: u32) -> Behavior {
    Behavior::Scan { probe_count, previous_probe_count }
}

impl Workload {
    pub fn list_sightings(&self, epoch: u64) -> Vec<Sighting> {
        let member_count = self.members.len();
        let mut markers = MarkerBuilder {
            random: StdRng::seed_from_u64(self.seed.rotate_left(32) ^ epoch),
            next_number: epoch * MARKERS_PER_EPOCH,
            member_count,
            sightings: self.list_flooders(),
        };
        let at_threshold = create_scan(0, SCAN_THRESHOLD);
        let below_threshold = create_scan(0, SCAN_THRESHOLD - 1);
        for member_index in 0..member_count {
            for reporter_count in [1, 2, 2, 3, 3, 3, 3, member_index + 1] {
                markers.add_source(member_index, reporter_count, at_threshold);
            }
            // The third member is one probe short.
            markers.add_source(member_index, 3, at_threshold)[0].behavior = below_threshold;
            // The third member's vote belongs to the previous epoch.
            markers.add_source(member_index, 3, at_threshold)[0].behavior =
                create_scan(SCAN_THRESHOLD, 0);
            // Three members see three hosts of one prefix, so no host may be released.
            for (index, sighting) in
                markers.add_source(member_index, 3, at_threshold).iter_mut().enumerate()
            {
                sighting.address = change_host(sighting.address, index as u8 + 1);
            }
            markers.add_source(member_index, 1, at_threshold)[0].port =
                10_000 + member_index as u16;
            markers.add_source(member_index, 3, create_scan(SCAN_THRESHOLD - 2, 2));
        }
        for behavior in [
            below_threshold,
            create_scan(2, SCAN_THRESHOLD - 3),
            Behavior::Flood { packet_count: FLOOD_THRESHOLD - 1 },
            Behavior::Backscatter,
        ] {
            for _ in 0..4 {
                markers.add_source(0, member_count, behavior);
            }
        }
        let MarkerBuilder { mut random, mut sightings, .. } = markers;
        for rank in 0..self.bulk_source_count {
            let visibility = (self.bulk_source_count as f64 / 40.0 / (rank + 1) as f64).min(1.0);
            let address = create_ipv4_address(32, rank);
            for member_index in 0..member_count {
                if random.random_bool(visibility) {
                    let behavior = create_scan(0, SCAN_THRESHOLD + random.random_range(0..3));
                    sightings.push(Sighting { member_index, address, port: SHARED_PORT, behavior });
                }
            }
        }
        sightings
    }

    /// Returns the reported sources of the flood. Every epoch has the same ones, so that a held vote
    /// adds nothing to a report.
    fn list_flooders(&self) -> Vec<Sighting> {
        let member_count = self.members.len();
        let mut markers = MarkerBuilder {
            random: StdRng::seed_from_u64(self.seed),
            // No epoch has so many markers that it reaches these numbers.
            next_number: MARKERS_PER_EPOCH - 1 - MAX_MEMBER_COUNT as u64,
            member_count,
            sightings: Vec::new(),
        };
        let packet_count =
            (FLOOD_PACKETS_PER_SECOND * self.epoch_ms / 1000) as u32 / USED_SPACE_SAMPLING_INTERVAL;
        markers.add_source(0, member_count, Behavior::Flood { packet_count });
        for member_index in 0..member_count {
            markers.add_source(member_index, 3, Behavior::Flood { packet_count: FLOOD_THRESHOLD });
        }
        markers.sightings
    }

    /// Returns the probes around the close of `epoch`. Three members see each source. If they do so
    /// on one side of the close, a moved vote removes it, and otherwise a moved vote releases it.
    pub fn list_edge_probes(&self, epoch: u64) -> Vec<EdgeProbe> {
        let mut random = StdRng::seed_from_u64(!self.seed.rotate_left(32) ^ epoch);
        let member_count = self.members.len();
        let source_count = if self.has_edge_probes { 4 * member_count } else { 0 };
        let mut probes = Vec::new();
        for source_index in 0..source_count {
            let address = create_ipv4_address(48, epoch * MARKERS_PER_EPOCH + source_index as u64);
            let (first_index, before_count) = (source_index / 4, source_index % 4);
            probes.extend((0..3).map(|offset| EdgeProbe {
                member_index: (first_index + offset) % member_count,
                collector_index: random.random_range(0..self.collector_count),
                address,
                is_before_close: offset < before_count,
            }));
        }
        probes
    }
}

struct MarkerBuilder {
    random: StdRng,
    next_number: u64,
    member_count: usize,
    sightings: Vec<Sighting>,
}

impl MarkerBuilder {
    /// Adds a source that `member_index` and `reporter_count - 1` random other members see.
    fn add_source(
        &mut self,
        member_index: usize,
        reporter_count: usize,
        behavior: Behavior,
    ) -> &mut [Sighting] {
        let is_flood = matches!(behavior, Behavior::Flood { .. });
        let address = if !is_flood && self.random.random_ratio(1, 3) {
            create_ipv6_address(self.next_number)
        } else {
            create_ipv4_address(11, self.next_number)
        };
        self.next_number += 1;
        let others = sample(&mut self.random, self.member_count - 1, reporter_count - 1);
        let offsets = [0].into_iter().chain(others.into_iter().map(|offset| offset + 1));
        let start_index = self.sightings.len();
        self.sightings.extend(offsets.map(|offset| Sighting {
            member_index: (member_index + offset) % self.member_count,
            address,
            port: SHARED_PORT,
            behavior,
        }));
        &mut self.sightings[start_index..]
    }
}

/// A bijection on `0..ADDRESS_COUNT`, because the multiplier is odd.
fn permute_number(number: u64) -> u32 {
    (number.wrapping_mul(0x9e37_79b1) % ADDRESS_COUNT) as u32
}

/// Returns an address in one of the 16 public /8s from `first_octet`.
fn create_ipv4_address(first_octet: u32, number: u64) -> IpAddr {
    Ipv4Addr::from_bits((first_octet << 24) + (permute_number(number) << 8) + 7).into()
}

fn create_ipv6_address(number: u64) -> IpAddr {
    let allocation = u128::from(0x2400_0000 + permute_number(number)) << 96;
    Ipv6Addr::from_bits(allocation | 0x3456_0007 << 64 | 1).into()
}

/// Returns another host (/32 or /64) in the same /28 or /56.
fn change_host(address: IpAddr, offset: u8) -> IpAddr {
    match address {
        IpAddr::V4(address) => Ipv4Addr::from_bits(address.to_bits() + u32::from(offset)).into(),
        IpAddr::V6(address) => {
            Ipv6Addr::from_bits(address.to_bits() + (u128::from(offset) << 64)).into()
        }
    }
}
