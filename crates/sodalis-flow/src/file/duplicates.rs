//! Copies of an export datagram in a capture: on a second interface, to a second collector, or
//! forwarded by the first.

use std::hash::BuildHasher;
use std::net::SocketAddr;

use super::framing::has_sequence_number;
use crate::bounded_map::BoundedMap;

const MAX_DATAGRAMS: usize = 1 << 16;
const MAX_DELAY_MILLIS: u64 = 2000;

/// Where and when a datagram was captured.
#[derive(Clone, Copy)]
pub(super) struct Transmission {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    /// The identification of the IP packet.
    pub packet_id: u32,
    pub unix_millis: u64,
    /// Whether the capture is of all interfaces, as a Linux cooked one is.
    pub has_all_interfaces: bool,
}

pub(super) struct DuplicateFilter {
    /// Each recent datagram by its hash, and whether it had records.
    datagrams: BoundedMap<u64, (Transmission, bool)>,
    hasher: foldhash::quality::RandomState,
}

impl DuplicateFilter {
    pub fn new() -> Self {
        Self { datagrams: BoundedMap::new(MAX_DATAGRAMS), hasher: Default::default() }
    }

    /// Calls `decode`, which returns whether there were records, unless `datagram` is a copy.
    pub fn decode_once(
        &mut self,
        new: Transmission,
        datagram: &[u8],
        decode: impl FnOnce() -> bool,
    ) {
        let hash = self.hasher.hash_one(datagram);
        let is_copy = self.datagrams.get_mut(&hash).is_some_and(|&mut (old, has_records)| {
            // Two exporters can send equal templates, but not equal records.
            let is_forwarded =
                new.source.ip() == old.destination.ip() && !new.source.ip().is_loopback();
            let is_related = match new.destination == old.destination {
                // An exporter that does not number its datagrams may repeat one.
                true => {
                    (new.source, new.packet_id) == (old.source, old.packet_id)
                        && (new.has_all_interfaces || has_sequence_number(datagram))
                }
                false => new.source == old.source || is_forwarded || has_records,
            };
            is_related && new.unix_millis.abs_diff(old.unix_millis) <= MAX_DELAY_MILLIS
        });
        if !is_copy {
            self.datagrams.insert_entry(hash, (new, decode()));
        }
    }
}
