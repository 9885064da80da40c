//! A router's metering process: it samples packets and joins them into flow records.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Range;

use super::{IntentTraffic, LabelledSource};
use crate::FlowRecord;
use crate::random::Key;
use crate::record::{ACK, FIN, PSH, SYN};

/// The /16s of a member: servers and customers, further customers, and unused space.
pub(super) const USED: u32 = 0x6440_0000;
pub(super) const CARPET: u32 = 0x6441_0000;
pub(super) const UNUSED: u32 = 0x6442_0000;

/// Returns the address of the /16 at `network` that `key` selects.
pub(super) fn draw_address(network: u32, key: Key) -> IpAddr {
    Ipv4Addr::from(network | key.draw_below(1 << 16)).into()
}

pub(super) fn draw_high_port(key: Key) -> u16 {
    1024 + key.derive_key(0).draw_below(64_512) as u16
}

/// What one member's exporter records of one source in one epoch.
pub(super) struct Meter<'a> {
    traffic: &'a IntentTraffic,
    pub source: &'a LabelledSource,
    pub member_index: u32,
    pub epoch_index: u32,
    /// Advances with each draw.
    key: Key,
    output: &'a mut Vec<FlowRecord>,
}

impl<'a> Meter<'a> {
    pub fn new(
        traffic: &'a IntentTraffic,
        source: &'a LabelledSource,
        member_index: u32,
        epoch_index: u32,
        output: &'a mut Vec<FlowRecord>,
    ) -> Self {
        let key =
            source.key.derive_key(1 << 32 | u64::from(member_index)).derive_key(epoch_index.into());
        Self { traffic, source, member_index, epoch_index, key, output }
    }

    /// Returns the address of the source's host at `index`, modulo 256.
    pub fn get_host(&self, index: u32) -> IpAddr {
        match self.source.prefix.addr() {
            IpAddr::V4(network) => Ipv4Addr::from(network.to_bits() | index & 0xff).into(),
            IpAddr::V6(network) => {
                Ipv6Addr::from(network.to_bits() | u128::from(index & 0xff)).into()
            }
        }
    }

    /// Returns the key at `index` of this source and member, which is the same in every epoch.
    pub fn get_fixed_key(&self, index: u32) -> Key {
        self.source.key.derive_key(2 << 32 | u64::from(self.member_index)).derive_key(index.into())
    }

    /// Returns a rate that is log-uniform among the sources.
    pub fn get_rate(&self, range: Range<f64>) -> f64 {
        self.source.key.derive_key(0).draw_log_uniform(range)
    }

    /// Returns the rate of single packets that leaves `record_count` records in the whole traffic.
    pub fn convert_to_rate(&self, record_count: f64) -> f64 {
        let seconds = IntentTraffic::EPOCH_COUNT * IntentTraffic::EPOCH_SECONDS;
        record_count * f64::from(self.traffic.sampling_interval) / f64::from(seconds)
    }

    pub fn is_sampled(&self) -> bool {
        self.traffic.sampling_interval > 1
    }

    /// Returns the source's own choice among `values`.
    pub fn choose_value<T: Copy>(&self, values: &[T]) -> T {
        values[self.source.key.derive_key(1).draw_below(values.len() as u32) as usize]
    }

    fn draw_key(&mut self) -> Key {
        self.key = self.key.derive_key(0);
        self.key.derive_key(1)
    }

    fn draw_sample_count(&mut self, per_second: f64, epoch_count: u32) -> u32 {
        let seconds = f64::from(epoch_count * IntentTraffic::EPOCH_SECONDS);
        self.draw_key()
            .draw_poisson(per_second * seconds / f64::from(self.traffic.sampling_interval))
    }

    /// Sends packets of which each is a flow of its own.
    pub fn send_packets(&mut self, per_second: f64, create_packet: impl Fn(Key) -> FlowRecord) {
        for _ in 0..self.draw_sample_count(per_second, 1) {
            let record = create_packet(self.draw_key());
            self.output.push(record);
        }
    }

    /// Opens TCP connections, in each of which the client sends `packets`, the first a `create_syn`.
    pub fn send_connections(
        &mut self,
        per_second: f64,
        packets: u32,
        create_syn: impl Fn(Key) -> FlowRecord,
    ) {
        let create_syn = |key: Key| FlowRecord {
            src_port: draw_high_port(key.derive_key(8)),
            ..create_syn(key)
        };
        if self.traffic.sampling_interval == 1 {
            let tcp_flags = SYN | ACK | PSH | FIN;
            return self.send_packets(per_second, |key| FlowRecord {
                tcp_flags,
                packets,
                packet_bytes: 150,
                duration_millis: 3000,
                ..create_syn(key)
            });
        }
        self.send_packets(per_second * f64::from(packets), |key| {
            let (tcp_flags, packet_bytes) = match key.derive_key(9).draw_below(packets) {
                0 => (SYN, 60),
                1 => (ACK | FIN, 52),
                index if index % 2 == 0 => (ACK, 52),
                _ => (ACK | PSH, 260),
            };
            FlowRecord { tcp_flags, packet_bytes, ..create_syn(key) }
        });
    }

    /// Sends one continuous flow of copies of `packet`, which is exported at each active timeout.
    pub fn send_flow(&mut self, per_second: f64, packet: FlowRecord) {
        let epoch_count = self.traffic.active_timeout_epochs;
        let phase = self.get_fixed_key(packet.src_port.into()).draw_below(epoch_count);
        let packets = self.draw_sample_count(per_second, epoch_count);
        if self.epoch_index % epoch_count == phase && packets > 0 {
            // The mean time from the first sample to the last.
            let timeout_millis = epoch_count * IntentTraffic::EPOCH_SECONDS * 1000;
            let duration_millis = timeout_millis - 2 * timeout_millis / (packets + 1);
            self.output.push(FlowRecord { packets, duration_millis, ..packet });
        }
    }
}
