//! Tells apart the exporters whose datagrams arrive from one address, as they do behind a relay.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::bounded_map::BoundedMap;
use crate::datagram::ExportProtocol;
use crate::interleaving::{MAX_SEQUENCE_STEP, MAX_SILENCE_MILLIS, Sequences};
use crate::sflow;
use crate::templated::Version;

const MAX_STREAMS: usize = 16_384;
/// A source port that has been in use for this long is no socket for a single export.
const MIN_PORT_LIFETIME_MILLIS: u64 = 2000;
/// An exporter that has been silent for longer may return from another source port.
const MAX_PORT_IDLE_MILLIS: u64 = 65_000;
/// The ports of one stream that a new port can replace.
const MAX_LASTING_PORT_COUNT: usize = 64;
/// A sequence continues on another port within this many datagrams.
const MAX_SKIPPED_DATAGRAM_COUNT: u32 = 4;

/// Identifies a device or line card that meters packets on its own. The value is a hash that does not
/// change between processes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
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

/// The fields that name a datagram's sender. Consecutive datagrams with equal keys, and equal results of
/// [`Self::read_sequence_range`], come from the same exporter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
        let read_word = |offset| read_word(datagram, offset);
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

    /// Returns a value that differs between the interleaved sequences of several exporters.
    #[inline]
    pub fn read_sequence_range(self, datagram: &[u8]) -> u32 {
        self.read_sequence_number(datagram).unwrap_or(0) / MAX_SEQUENCE_STEP
    }

    fn read_sequence_number(self, datagram: &[u8]) -> Option<u32> {
        match self.protocol? {
            ExportProtocol::Netflow5 => read_word(datagram, 16),
            ExportProtocol::Templated(Version::Netflow9) => read_word(datagram, 12),
            ExportProtocol::Templated(Version::Ipfix) => read_word(datagram, 8),
            ExportProtocol::Sflow => sflow::read_sequence_number(datagram),
        }
    }

    fn compute_id(self) -> ExporterId {
        let variant = u64::from(self.port) << 32 | u64::from(self.stream_id);
        ExporterId(self.address_id.0 ^ variant.wrapping_mul(0xd6e8_feb8_6659_fd93))
    }
}

#[inline]
fn read_word(datagram: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*datagram.get(offset..)?.first_chunk()?))
}

/// What is known of the exporter behind one source port.
#[derive(Clone, Copy)]
struct PortState {
    id: ExporterId,
    /// Its first and its latest arrival time.
    first_millis: u64,
    last_millis: u64,
    /// The longest time between two of its datagrams.
    max_gap_millis: u64,
    sequence_number: u32,
    /// The highest step between the sequence numbers of two of its datagrams.
    max_sequence_step: u32,
    /// Whether it may still prove to have replaced another port.
    is_provisional: bool,
}

impl PortState {
    fn is_lasting(&self) -> bool {
        self.last_millis.abs_diff(self.first_millis) >= MIN_PORT_LIFETIME_MILLIS
    }

    fn is_continued_by(&self, sequence_number: u32) -> bool {
        let step = sequence_number.wrapping_sub(self.sequence_number);
        (1..=MAX_SKIPPED_DATAGRAM_COUNT * self.max_sequence_step).contains(&step)
    }

    /// Returns whether it has been silent at `now_millis` for far longer than between its exports.
    fn has_stopped(&self, now_millis: u64) -> bool {
        let timeout_millis = match self.last_millis.abs_diff(self.first_millis) {
            ..MAX_PORT_IDLE_MILLIS => MAX_PORT_IDLE_MILLIS,
            _ => (2 * self.max_gap_millis + MIN_PORT_LIFETIME_MILLIS).min(MAX_PORT_IDLE_MILLIS),
        };
        now_millis.abs_diff(self.last_millis) > timeout_millis
    }
}

/// The ID of each source port that is in lasting use. Without them, the IDs after a restart would depend on the
/// order in which the ports are heard.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedPorts(Vec<(StreamKey, ExporterId)>);

impl SavedPorts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Assigns an [`ExporterId`] to each stream.
///
/// A new source port can be a further exporter behind a relay, or a known exporter that has opened
/// another socket. It takes the ID of an earlier port if it continues that port's sequence, or as soon as that
/// port has stopped. Until then it counts as a further exporter.
pub(crate) struct IdentityTable {
    ports: BoundedMap<StreamKey, PortState>,
    /// For each key with port 0, its ports that have been in lasting use.
    lasting_ports: BoundedMap<StreamKey, VecDeque<u16>>,
    sequences: BoundedMap<StreamKey, Sequences>,
    /// The ports of an earlier process.
    restored_ids: HashMap<StreamKey, ExporterId>,
    /// The ID that the last new port would have got, if it has replaced a port only because that had stopped.
    pub skipped_id: Option<ExporterId>,
}

impl IdentityTable {
    pub fn new() -> Self {
        Self {
            ports: BoundedMap::new(MAX_STREAMS),
            lasting_ports: BoundedMap::new(MAX_STREAMS),
            sequences: BoundedMap::new(MAX_STREAMS),
            restored_ids: HashMap::default(),
            skipped_id: None,
        }
    }

    /// `span` has the first and the last arrival time of this process.
    pub fn save_ports(&self, span: Option<RangeInclusive<u64>>) -> SavedPorts {
        let (first_millis, now_millis) = span.unwrap_or(0..=0).into_inner();
        let is_recent = |millis: u64| now_millis.abs_diff(millis) <= MAX_SILENCE_MILLIS;
        let restored = self.restored_ids.iter().filter(|_| is_recent(first_millis));
        let mut ids = BTreeMap::from_iter(restored.map(|(&key, &id)| (key, id)));
        let ports = self
            .ports
            .iter_entries()
            .filter(|(_, it)| it.is_lasting() && is_recent(it.last_millis));
        ids.extend(ports.map(|(&key, state)| (key, state.id)));
        SavedPorts(ids.into_iter().collect())
    }

    pub fn restore_ports(&mut self, saved: SavedPorts) {
        self.restored_ids = saved.0.into_iter().take(MAX_STREAMS).collect();
    }

    pub fn identify_stream(
        &mut self,
        key: StreamKey,
        datagram: &[u8],
        arrival_millis: u64,
    ) -> ExporterId {
        let sequence_number = key.read_sequence_number(datagram).unwrap_or(0);
        let sequences = self.sequences.get_or_insert_with(key, Sequences::default);
        let index = sequences.identify_exporter(sequence_number, arrival_millis);
        let ExporterId(port_id) = self.identify_port(key, sequence_number, arrival_millis);
        ExporterId(port_id ^ u64::from(index).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    fn identify_port(
        &mut self,
        key: StreamKey,
        sequence_number: u32,
        arrival_millis: u64,
    ) -> ExporterId {
        let Some(state) = self.ports.get_mut(&key) else {
            return self.add_port(key, sequence_number, arrival_millis);
        };
        let step =
            sequence_number.wrapping_sub(mem::replace(&mut state.sequence_number, sequence_number));
        if step <= MAX_SEQUENCE_STEP {
            state.max_sequence_step = state.max_sequence_step.max(step);
        }
        let last_millis = mem::replace(&mut state.last_millis, arrival_millis);
        state.max_gap_millis = state.max_gap_millis.max(arrival_millis.abs_diff(last_millis));
        // The other ports are visited at most once a second.
        if last_millis / 1000 == arrival_millis / 1000 {
            return state.id;
        }
        let mut state = *state;
        if state.is_provisional {
            let is_replaced = |it: &PortState| {
                (it.last_millis <= state.first_millis
                    && it.last_millis + MAX_PORT_IDLE_MILLIS >= state.first_millis)
                    && it.has_stopped(arrival_millis)
            };
            if let Some(earlier) = self.take_port(key, is_replaced) {
                let max_gap_millis = earlier.max_gap_millis.max(state.max_gap_millis);
                state = PortState {
                    last_millis: arrival_millis,
                    max_gap_millis,
                    sequence_number,
                    ..earlier
                };
            }
            state.is_provisional &=
                arrival_millis.abs_diff(state.first_millis) <= MAX_PORT_IDLE_MILLIS;
        }
        self.store_port(key, state)
    }

    #[cold]
    fn add_port(
        &mut self,
        key: StreamKey,
        sequence_number: u32,
        arrival_millis: u64,
    ) -> ExporterId {
        let is_recent =
            |it: &PortState| arrival_millis.abs_diff(it.last_millis) <= MAX_PORT_IDLE_MILLIS;
        let is_replaced = |it: &PortState| {
            is_recent(it) && (it.is_continued_by(sequence_number) || it.has_stopped(arrival_millis))
        };
        let restored_id = self.restored_ids.get(&key).copied();
        if restored_id.is_none()
            && let Some(earlier) = self.take_port(key, is_replaced)
        {
            self.skipped_id = (!earlier.is_continued_by(sequence_number)).then(|| key.compute_id());
            let max_gap_millis =
                earlier.max_gap_millis.max(arrival_millis.abs_diff(earlier.last_millis));
            let state = PortState {
                last_millis: arrival_millis,
                max_gap_millis,
                sequence_number,
                ..earlier
            };
            return self.store_port(key, state);
        }
        let has_other_port = self.find_port(key, is_recent).is_some();
        let new_id = if has_other_port { key } else { StreamKey { port: 0, ..key } }.compute_id();
        let state = PortState {
            id: restored_id.unwrap_or(new_id),
            first_millis: arrival_millis,
            last_millis: arrival_millis,
            max_gap_millis: 0,
            sequence_number,
            max_sequence_step: 0,
            is_provisional: has_other_port && restored_id.is_none(),
        };
        self.store_port(key, state)
    }

    fn store_port(&mut self, key: StreamKey, state: PortState) -> ExporterId {
        *self.ports.get_or_insert_with(key, || state) = state;
        if state.is_lasting() {
            let ports =
                self.lasting_ports.get_or_insert_with(StreamKey { port: 0, ..key }, VecDeque::new);
            if !ports.contains(&key.port) {
                ports.truncate(MAX_LASTING_PORT_COUNT - 1);
                ports.push_front(key.port);
            }
        }
        state.id
    }

    /// Returns the most recently used of the other lasting ports of the stream of `key` that `is_matching`.
    fn find_port(
        &mut self,
        key: StreamKey,
        is_matching: impl Fn(&PortState) -> bool,
    ) -> Option<(StreamKey, PortState)> {
        let ports = self.lasting_ports.get_mut(&StreamKey { port: 0, ..key })?;
        let keys =
            ports.iter().filter(|&&port| port != key.port).map(|&port| StreamKey { port, ..key });
        let states = keys.filter_map(|key| Some((key, *self.ports.get_mut(&key)?)));
        states
            .filter(|(_, it)| it.is_lasting() && is_matching(it))
            .max_by_key(|(_, it)| it.last_millis)
    }

    /// Removes and returns the same. If that port returns, it counts as a new one.
    fn take_port(
        &mut self,
        key: StreamKey,
        is_matching: impl Fn(&PortState) -> bool,
    ) -> Option<PortState> {
        let (key, state) = self.find_port(key, is_matching)?;
        self.ports.remove_entry(&key);
        self.restored_ids.remove(&key);
        Some(state)
    }
}
