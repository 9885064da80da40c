//! Reassembly of captured export datagrams that were larger than the path MTU.

use std::collections::BTreeMap;
use std::net::IpAddr;

use crate::bounded_map::BoundedMap;
use crate::packet::IpPacket;

const MAX_INCOMPLETE_DATAGRAMS: usize = 256;
const MAX_FRAGMENTS: usize = 64;
const MAX_DATAGRAM_LENGTH: usize = 65_535;
/// A later fragment belongs to another datagram, with a reused identification.
const MAX_DELAY_MILLIS: u64 = 2000;

#[derive(Default)]
struct IncompleteDatagram {
    /// Keyed by offset.
    fragments: BTreeMap<usize, Vec<u8>>,
    /// Known from the last fragment.
    length: Option<usize>,
    first_unix_millis: u64,
}

pub(super) struct Reassembler(BoundedMap<(IpAddr, IpAddr, u32), IncompleteDatagram>);

fn get_key(packet: &IpPacket) -> (IpAddr, IpAddr, u32) {
    (packet.src_addr, packet.dst_addr, packet.fragment.identification)
}

impl Reassembler {
    pub fn new() -> Self {
        Self(BoundedMap::new(MAX_INCOMPLETE_DATAGRAMS))
    }

    /// Returns whether an incomplete datagram already has the fragment `packet`.
    pub fn has_fragment(&mut self, packet: &IpPacket) -> bool {
        let stored = self.0.get_mut(&get_key(packet));
        let stored = stored.and_then(|datagram| datagram.fragments.get(&packet.fragment.offset));
        stored.is_some_and(|payload| payload == packet.payload)
    }

    /// Returns the whole IP payload if `packet` completes it.
    pub fn add_fragment(&mut self, packet: &IpPacket, unix_millis: u64) -> Option<Vec<u8>> {
        let key = get_key(packet);
        let create = || IncompleteDatagram { first_unix_millis: unix_millis, ..Default::default() };
        let datagram = self.0.get_or_insert_with(key, create);
        if unix_millis.abs_diff(datagram.first_unix_millis) > MAX_DELAY_MILLIS {
            *datagram = create();
        }
        datagram.fragments.insert(packet.fragment.offset, packet.payload.to_vec());
        if !packet.fragment.has_more {
            datagram.length = Some(packet.fragment.offset + packet.payload.len());
        }
        let stored_length: usize = datagram.fragments.values().map(Vec::len).sum();
        if datagram.fragments.len() > MAX_FRAGMENTS || stored_length > MAX_DATAGRAM_LENGTH {
            self.0.remove_entry(&key);
            return None;
        }
        if datagram.length != Some(stored_length) {
            return None;
        }
        let payload = datagram.fragments.iter().try_fold(Vec::new(), |mut payload, fragment| {
            let is_contiguous = *fragment.0 == payload.len();
            payload.extend_from_slice(fragment.1);
            is_contiguous.then_some(payload)
        });
        self.0.remove_entry(&key);
        payload
    }
}
