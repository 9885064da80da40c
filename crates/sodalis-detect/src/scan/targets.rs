//! Telling a scan from retries and backscatter, by the targets that were probed.
//!
//! A scanner tries one port on many addresses, or many ports of one address. A resolver or monitor
//! repeats a few targets. A victim's replies and a peer-to-peer client have a new high port for
//! each address.

use sodalis_flow::protocol::{TCP, UDP};

use crate::address::AddressFamily;
use crate::count::classify::{is_peer_to_peer_port, is_service_port};
use crate::count::counter::CODED_PROTOCOLS;
use crate::scan::row::{COUNT_SCALE, ENOUGH_FOLDED_TARGETS, Row, sum_counts};

/// A port in 16 bits, a protocol code in 2 bits, and a fingerprint of an address.
#[derive(Clone, Copy, PartialEq)]
pub struct Target(pub u64);

/// The ports from this one on are those that have both of its bits.
const FIRST_DYNAMIC_PORT: u16 = 0xc000;
const PORT_BITS: u32 = 18;
const PORT_MASK: u64 = (1 << PORT_BITS) - 1;
/// With the default 68 targets, 5 replies to 16,384 random ports share one with a probability of
/// 10^-11 a reply. Among all replies of a window, some always would.
const HIGH_UDP_CAPACITY_FACTOR: usize = 4;

impl Target {
    pub const BITS: u32 = 47;
    /// Stands for a probe whose target was not kept.
    pub const UNKNOWN: Self = Self(0);
    /// Stands for targets that make a scan by themselves.
    pub const ENOUGH: Self = Self(1);

    /// Returns the target with which `row` counts in a [`TargetSet`].
    #[inline]
    pub fn from_row<F: AddressFamily>(row: &Row<F>) -> Self {
        Self::from_destination(row).randomize_port_if(row.may_be_reply())
    }

    /// Returns the address and the port to which `row` was sent.
    #[inline]
    pub fn from_destination<F: AddressFamily>(row: &Row<F>) -> Self {
        let address: u128 = { row.destination }.into();
        // The low bits are kept as they are, so no two addresses of an IPv4 /3 collide.
        let fingerprint =
            address as u64 ^ mix_bits((address >> 29) as u64 ^ mix_bits((address >> 93) as u64));
        let port = if row.has_port() { row.port } else { 0 };
        let bits =
            fingerprint << PORT_BITS | u64::from(row.get_protocol_code()) << 16 | u64::from(port);
        Self(bits & ((1 << Self::BITS) - 1))
    }

    /// A possible reply counts like one to a random port, which is no part of a pattern.
    #[inline]
    #[must_use]
    pub fn randomize_port_if(self, may_be_reply: bool) -> Self {
        if !may_be_reply {
            return self;
        }
        let key = self.get_address_fingerprint() ^ u64::from(self.get_port()) << 48;
        let port = FIRST_DYNAMIC_PORT | mix_bits(mix_bits(key)) as u16;
        Self(self.0 & !u64::from(u16::MAX) | u64::from(port))
    }

    pub fn get_address_fingerprint(self) -> u64 {
        self.0 >> PORT_BITS
    }

    pub fn get_port(self) -> u16 {
        self.0 as u16
    }

    #[inline]
    pub fn get_protocol(self) -> u8 {
        CODED_PROTOCOLS[(self.0 >> 16) as usize % CODED_PROTOCOLS.len()]
    }
}

#[inline]
fn mix_bits(bits: u64) -> u64 {
    bits.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
}

/// The distinct targets of a prefix, as many as it takes to decide whether they are a scan.
pub struct TargetSet {
    /// The targets that can be neither backscatter nor a stale peer, and whether each has a service
    /// port. They are a scan before they exceed [`Self::get_deliberate_limit`].
    deliberate_targets: Vec<(Target, bool)>,
    /// The targets with an unknown high UDP port, and all UDP targets that follow many of those. A
    /// victim's replies have any number of them, so they have a capacity of their own.
    high_udp_targets: Vec<Target>,
    min_count: u32,
    /// The most targets that fit one of the patterns of a scan.
    pattern_count: u32,
    service_address_count: u32,
    service_port_count: u32,
}

impl TargetSet {
    /// `min_count` is `scan_min_destinations`. With 1, every set is a scan.
    pub fn new(min_count: u32) -> Self {
        Self {
            deliberate_targets: Vec::new(),
            high_udp_targets: Vec::new(),
            min_count,
            pattern_count: 1,
            service_address_count: 0,
            service_port_count: 0,
        }
    }

    #[inline]
    pub fn clear_targets(&mut self) {
        self.deliberate_targets.clear();
        self.high_udp_targets.clear();
        (self.pattern_count, self.service_address_count, self.service_port_count) = (1, 0, 0);
    }

    #[inline]
    pub fn is_scan(&self) -> bool {
        self.pattern_count >= self.min_count
    }

    /// Returns one more than four services on each of the most addresses that are no scan.
    fn get_deliberate_limit(&self) -> usize {
        4 * self.min_count.saturating_sub(1) as usize + 1
    }

    fn get_high_udp_capacity(&self) -> usize {
        HIGH_UDP_CAPACITY_FACTOR * self.get_deliberate_limit()
    }

    /// Returns whether `target` was new, and was still needed for the decision.
    #[inline]
    pub fn insert_target(&mut self, target: Target) -> bool {
        let (protocol, port) = (target.get_protocol(), target.0 as u16);
        if self.is_scan() || target == Target::UNKNOWN || is_peer_to_peer_port(port) {
            return false;
        }
        if target == Target::ENOUGH {
            self.pattern_count = self.min_count;
            return true;
        }
        let is_service = is_service_port(protocol, port);
        // Of many replies to random ports, some hit a service port.
        let may_be_reply =
            !is_service || self.high_udp_targets.len() >= self.get_deliberate_limit();
        if protocol == UDP && may_be_reply {
            return self.insert_high_udp_target(target);
        }
        let (mut port_matches, mut tcp_address_matches) = (0, 0);
        let (mut is_repeated, mut has_service_address) = (false, false);
        for &(other, is_service) in &self.deliberate_targets {
            let difference = other.0 ^ target.0;
            let is_same_address = difference <= PORT_MASK;
            is_repeated |= difference == 0;
            port_matches += u32::from(difference & PORT_MASK == 0);
            tcp_address_matches += u32::from(is_same_address & (other.get_protocol() == TCP));
            has_service_address |= is_service & is_same_address;
        }
        if is_repeated {
            return false;
        }
        self.deliberate_targets.push((target, is_service));
        self.service_address_count += u32::from(is_service && !has_service_address);
        self.service_port_count += u32::from(is_service && port_matches == 0);
        let has_limit = self.deliberate_targets.len() == self.get_deliberate_limit();
        let counts = [
            self.service_address_count,
            self.service_port_count,
            port_matches + 1,
            tcp_address_matches + u32::from(protocol == TCP),
            if has_limit { self.min_count } else { 0 },
        ];
        self.pattern_count = counts.into_iter().fold(self.pattern_count, u32::max);
        true
    }

    /// Like [`Self::insert_target`], for rows in the order of their arrival. Unknown high UDP targets
    /// displace the oldest of their kind, so that those hide no later scan.
    #[inline]
    pub fn insert_latest_target(&mut self, target: Target) {
        if self.high_udp_targets.len() == self.get_high_udp_capacity() {
            self.high_udp_targets.drain(..self.get_deliberate_limit());
        }
        self.insert_target(target);
    }

    fn insert_high_udp_target(&mut self, target: Target) -> bool {
        let deliberate_targets = self.deliberate_targets.iter().map(|(other, _)| other);
        let (mut port_matches, mut is_repeated) = (0, false);
        for other in deliberate_targets.chain(&self.high_udp_targets) {
            is_repeated |= *other == target;
            port_matches += u32::from((other.0 ^ target.0) & PORT_MASK == 0);
        }
        if is_repeated || self.high_udp_targets.len() == self.get_high_udp_capacity() {
            return false;
        }
        self.high_udp_targets.push(target);
        self.pattern_count = self.pattern_count.max(port_matches + 1);
        true
    }

    /// Replaces the set by the targets of `rows`. Returns the [`Row::count_folded_targets`] of one
    /// row that stands for all of them.
    #[inline]
    pub fn fold_targets<F: AddressFamily>(&mut self, rows: &[Row<F>]) -> u8 {
        self.clear_targets();
        if rows.get(..self.min_count as usize).is_some_and(is_horizontal_scan) {
            return ENOUGH_FOLDED_TARGETS;
        }
        let mut folded_count = 0;
        for row in rows {
            self.insert_latest_target(Target::from_row(row));
            folded_count += u32::from(row.count_folded_targets());
            if row.count_folded_targets() == ENOUGH_FOLDED_TARGETS
                || self.pattern_count + folded_count >= self.min_count
            {
                return ENOUGH_FOLDED_TARGETS;
            }
        }
        (self.pattern_count - 1 + folded_count).min(u32::from(ENOUGH_FOLDED_TARGETS) - 1) as u8
    }

    /// Like [`Self::fold_targets`], but counts none for a host that retries. Its later probes would
    /// be counted as new targets.
    pub fn fold_unrepeated_targets<F: AddressFamily>(&mut self, rows: &[Row<F>]) -> u8 {
        let folded_count = self.fold_targets(rows);
        let is_retrying = sum_counts(rows) > (u64::from(folded_count) + 1) * COUNT_SCALE;
        if is_retrying && folded_count < ENOUGH_FOLDED_TARGETS { 0 } else { folded_count }
    }
}

/// Returns whether all `rows` have one port and distinct addresses, like those of most scanners.
#[inline]
fn is_horizontal_scan<F: AddressFamily>(rows: &[Row<F>]) -> bool {
    let get_port = |row: &Row<F>| (row.get_protocol_code(), row.port);
    let mut is_scan = rows.first().is_some_and(|row| !is_peer_to_peer_port(row.port));
    for (index, row) in rows.iter().enumerate() {
        is_scan &= get_port(row) == get_port(&rows[0]) && !row.may_be_reply();
        rows[..index]
            .iter()
            .for_each(|other| is_scan &= { other.destination } != { row.destination });
    }
    is_scan
}
