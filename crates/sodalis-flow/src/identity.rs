//! Tells apart the exporters whose datagrams arrive from one address, as they do behind a relay.

use std::net::{IpAddr, SocketAddr};

use crate::bounded_map::BoundedMap;
use crate::datagram::ExportProtocol;
use crate::sflow;
use crate::templated::Version;

const MAX_STREAMS: usize = 16_384;
/// A source port that has been in use for this long is no socket for a single export.
const MIN_PORT_LIFETIME_MILLIS: u64 = 2000;
/// An exporter that has been silent for longer may return from another source port.
const MAX_PORT_IDLE_MILLIS: u64 = 65_000;

/// Identifies a device or line card that meters packets on its own. The value is a hash that does not
/// change between processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ExporterId(pub u64);

impl From<IpAddr> for ExporterId {
    fn from(address: IpAddr) -> Self {
        let bits = match address.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits(),
        };
        Self(((bits >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ bits as u64)
    }
}

/// The fields that name a datagram's sender. Consecutive datagrams with equal keys have the same
/// [`ExporterId`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct StreamKey {
    /// The ID of the sFlow agent's address, or else of the source address.
    address_id: ExporterId,
    /// The observation domain, engine or sub-agent.
    stream_id: u32,
    protocol: Option<ExportProtocol>,
    pub(crate) port: u16,
}

impl StreamKey {
    #[inline]
    pub fn from_datagram(source: SocketAddr, datagram: &[u8]) -> Self {
        let read_word = |offset| Some(u32::from_be_bytes(*datagram.get(offset..)?.first_chunk()?));
        let protocol = ExportProtocol::identify_datagram(datagram);
        let (agent, stream_id) = match protocol {
            Some(ExportProtocol::Netflow5) => (None, read_word(20).map(|word| word >> 16)),
            Some(ExportProtocol::Templated(Version::Netflow9)) => (None, read_word(16)),
            Some(ExportProtocol::Templated(Version::Ipfix)) => (None, read_word(12)),
            Some(ExportProtocol::Sflow) => {
                (sflow::read_agent_address(datagram), sflow::read_sub_agent_id(datagram))
            }
            None => (None, None),
        };
        Self {
            address_id: agent.unwrap_or(source.ip()).into(),
            stream_id: stream_id.unwrap_or(0),
            protocol,
            port: source.port(),
        }
    }

    fn compute_id(self) -> ExporterId {
        let variant = u64::from(self.port) << 32 | u64::from(self.stream_id);
        ExporterId(self.address_id.0 ^ variant.wrapping_mul(0xd6e8_feb8_6659_fd93))
    }
}

/// Assigns an [`ExporterId`] to each stream.
///
/// A new source port can be a further exporter behind a relay, or a known exporter that has opened
/// another socket. It counts as a further exporter if the stream's earlier port is still in use.
pub(crate) struct IdentityTable {
    /// The ID and the first arrival time of each key.
    ports: BoundedMap<StreamKey, (ExporterId, u64)>,
    /// For each key with port 0, the latest arrival time from a port that is in lasting use.
    last_arrivals: BoundedMap<StreamKey, u64>,
}

impl IdentityTable {
    pub fn new() -> Self {
        Self { ports: BoundedMap::new(MAX_STREAMS), last_arrivals: BoundedMap::new(MAX_STREAMS) }
    }

    pub fn identify_stream(&mut self, key: StreamKey, arrival_millis: u64) -> ExporterId {
        let shared_key = StreamKey { port: 0, ..key };
        let (id, first_millis) = *self.ports.get_or_insert_with(key, || {
            let has_other_port = (self.last_arrivals.get_mut(&shared_key))
                .is_some_and(|millis| arrival_millis.abs_diff(*millis) <= MAX_PORT_IDLE_MILLIS);
            (if has_other_port { key } else { shared_key }.compute_id(), arrival_millis)
        });
        if arrival_millis.abs_diff(first_millis) >= MIN_PORT_LIFETIME_MILLIS {
            *self.last_arrivals.get_or_insert_with(shared_key, || 0) = arrival_millis;
        }
        id
    }
}
