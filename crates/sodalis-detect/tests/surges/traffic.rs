//! Turns descriptions of traffic into the packets of connections, streams and exchanges.

use std::net::Ipv4Addr;
use std::ops::{Range, RangeInclusive};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sodalis_flow::protocol::{TCP, UDP};

use crate::meter::{ACK, Burst, FIN, FlowKey, Meter, MeterSettings, PSH, RST, SYN};

const MTU: u32 = 1500;
const IP_HEADER_SIZE: u32 = 20;
/// The times at which a client sends an unanswered SYN.
const SYN_OFFSETS: [f64; 4] = [0.0, 1.0, 3.0, 7.0];

#[derive(Clone, Copy)]
pub enum Hosts {
    /// The first of some consecutive addresses with equal loads, and their number.
    Block([u8; 4], u32),
    /// A first octet, and a number of hosts with equal loads, each in its own /24.
    Scattered(u8, u32),
    /// The same with loads by Zipf's law, as of name servers and web sites.
    Zipf(u8, u32),
    /// 60,000 households, and 100 carrier NAT addresses that carry 30% of the load.
    Consumers,
}

impl Hosts {
    fn draw_address(self, random: &mut SmallRng) -> Ipv4Addr {
        let scatter_index = |octet: u8, index: u32| {
            let [high, low] = (index as u16).wrapping_mul(40_503).to_be_bytes();
            Ipv4Addr::new(octet, high, low, 1 + (index % 250) as u8)
        };
        match self {
            Self::Block(first, count) => {
                (u32::from_be_bytes(first) + random.random_range(0..count)).into()
            }
            Self::Scattered(octet, count) => scatter_index(octet, random.random_range(0..count)),
            Self::Zipf(octet, count) => {
                scatter_index(octet, f64::from(count + 1).powf(random.random()) as u32 - 1)
            }
            Self::Consumers if random.random_bool(0.3) => {
                Ipv4Addr::new(81, 20 * random.random_range(0..10), 7, random.random_range(1..=10))
            }
            Self::Consumers => Self::Scattered(80, 60_000).draw_address(random),
        }
    }
}

pub type Endpoints = (Hosts, RangeInclusive<u16>);
/// Sizes of IP datagrams. Those above the MTU are fragmented.
pub type Sizes = RangeInclusive<u32>;

#[derive(Clone, Copy)]
pub enum Outcome {
    /// A handshake, TLS, a request, this number of full response segments, and a close.
    Completed(u64),
    /// A handshake, TLS and a login, after which the connection is idle.
    KeptOpen,
    /// The server drops 70% of the SYNs. The other connections complete.
    Overloaded,
    Refused,
    Unanswered,
}

/// What one unit of a workload's `amount` is.
#[derive(Clone)]
pub enum Pattern {
    /// A TCP connection from a remote client, each second.
    Inbound(Outcome),
    /// A TCP connection from a local client, each second.
    Outbound(Outcome),
    /// An inbound TCP segment without data and with these flags, each second.
    Segment(u8),
    /// A UDP datagram in each direction, each second. A size of 0 omits the outbound one.
    Exchange { inbound: Sizes, outbound_size: u32 },
    /// A long flow, with each direction's mean datagrams per second and their sizes.
    Stream { protocol: u8, inbound: (f64, Sizes), outbound: (f64, Sizes) },
}

impl Pattern {
    /// Returns an upper bound on the packets of one unit, so that unsampled units can be skipped.
    fn get_max_packet_count(&self) -> u64 {
        match self {
            Self::Inbound(Outcome::Completed(count))
            | Self::Outbound(Outcome::Completed(count)) => 20 + 2 * count,
            Self::Inbound(_) | Self::Outbound(_) => 24,
            Self::Segment(_) => 1,
            Self::Exchange { inbound, .. } => {
                1 + u64::from(inbound.end().div_ceil(MTU - IP_HEADER_SIZE))
            }
            Self::Stream { .. } => u64::MAX,
        }
    }
}

#[derive(Clone)]
pub struct Workload {
    pub remote: Endpoints,
    pub local: Endpoints,
    pub amount: f64,
    pub pattern: Pattern,
}

/// A member's external link.
pub struct Link {
    pub meter: Meter,
    random: SmallRng,
}

impl Link {
    pub fn new(settings: MeterSettings, seed: u64) -> Self {
        Self { meter: Meter::new(settings, !seed), random: SmallRng::seed_from_u64(seed) }
    }

    /// Sends the fraction `scale` of `workload` during `period`. Its load rises linearly in the
    /// first `ramp_seconds`.
    pub fn send_workload(
        &mut self,
        workload: &Workload,
        scale: f64,
        period: Range<f64>,
        ramp_seconds: f64,
    ) {
        let count = match workload.pattern {
            Pattern::Stream { .. } => workload.amount * scale,
            _ => workload.amount * scale * (period.end - period.start),
        };
        let max_packet_count = workload.pattern.get_max_packet_count();
        for _ in 0..count.round() as u64 {
            if !self.meter.skip_packets(max_packet_count) {
                self.send_unit(workload, &period, ramp_seconds);
                self.meter.restart_sampling();
            }
        }
    }

    fn send_unit(&mut self, workload: &Workload, period: &Range<f64>, ramp_seconds: f64) {
        let [remote, local] = [&workload.remote, &workload.local].map(|(hosts, ports)| {
            (hosts.draw_address(&mut self.random), self.random.random_range(ports.clone()))
        });
        let key = FlowKey { protocol: TCP, remote, local, is_outbound: false };
        let start = period.start + ramp_seconds * self.random.random::<f64>();
        let time = self.random.random_range(period.clone());
        match workload.pattern.clone() {
            Pattern::Stream { protocol, inbound, outbound } => {
                let key = FlowKey { protocol, ..key };
                self.send_stream(key, inbound, start..period.end);
                self.send_stream(key.reverse_direction(), outbound, start..period.end);
            }
            _ if time < start => {}
            Pattern::Inbound(outcome) => self.send_connection(key, time, outcome),
            Pattern::Outbound(outcome) => {
                self.send_connection(key.reverse_direction(), time, outcome)
            }
            Pattern::Segment(flags) => {
                self.meter.add_flow(key, [Burst::from_packet(time, 40, flags)])
            }
            Pattern::Exchange { inbound, outbound_size } => {
                let (key, size) =
                    (FlowKey { protocol: UDP, ..key }, self.random.random_range(inbound));
                self.send_datagrams(key, &[Burst::from_packet(time, size, 0)]);
                if outbound_size > 0 {
                    let time = if is_from_client(key) { time } else { time - 0.03 };
                    self.send_datagrams(
                        key.reverse_direction(),
                        &[Burst::from_packet(time, outbound_size, 0)],
                    );
                }
            }
        }
    }

    /// Fragments the datagrams that exceed the MTU. Later fragments form a flow without ports.
    fn send_datagrams(&mut self, key: FlowKey, bursts: &[Burst]) {
        self.meter.add_flow(
            key,
            bursts.iter().map(|it| Burst { packet_size: it.packet_size.min(MTU), ..*it }),
        );
        let fragments = bursts.iter().filter(|burst| burst.packet_size > MTU).map(|burst| {
            let remaining_size = burst.packet_size - MTU;
            let fragment_count = remaining_size.div_ceil(MTU - IP_HEADER_SIZE);
            Burst {
                packet_count: burst.packet_count * u64::from(fragment_count),
                packet_size: IP_HEADER_SIZE + remaining_size / fragment_count,
                ..*burst
            }
        });
        self.meter.add_flow(
            FlowKey { remote: (key.remote.0, 0), local: (key.local.0, 0), ..key },
            fragments,
        );
    }

    /// Sends one direction of a stream, whose rate varies by 20% from second to second.
    fn send_stream(&mut self, key: FlowKey, (rate, sizes): (f64, Sizes), period: Range<f64>) {
        let mut bursts = Vec::new();
        let mut flags = 0;
        if key.protocol == TCP {
            bursts.push(Burst::from_packet(
                period.start,
                60,
                if is_from_client(key) { SYN } else { SYN | ACK },
            ));
            bursts.push(Burst::from_packet(period.start, 570, PSH | ACK));
            flags = if *sizes.end() > 64 { PSH | ACK } else { ACK };
        }
        for second in 0..(period.end - period.start) as u32 {
            bursts.push(Burst {
                start: period.start + f64::from(second),
                duration: 1.0,
                packet_count: (rate * self.random.random_range(0.8..1.2)
                    + self.random.random::<f64>()) as u64,
                packet_size: self.random.random_range(sizes.clone()),
                flags,
            });
        }
        if key.protocol == TCP {
            bursts.push(Burst::from_packet(period.end, 52, FIN | ACK));
        }
        self.send_datagrams(key, &bursts);
    }

    /// Sends both directions of a TCP connection. `key` is the direction from the client.
    fn send_connection(&mut self, key: FlowKey, start: f64, outcome: Outcome) {
        let answered_index = match outcome {
            Outcome::Unanswered => None,
            Outcome::Overloaded => (0..SYN_OFFSETS.len()).find(|_| self.random.random_bool(0.3)),
            _ => Some(0),
        };
        let offsets = &SYN_OFFSETS[..answered_index.map_or(SYN_OFFSETS.len(), |index| index + 1)];
        let syns = offsets.iter().map(|offset| Burst::from_packet(start + offset, 60, SYN));
        let Some(answered_index) = answered_index else { return self.meter.add_flow(key, syns) };
        let round_trip = self.random.random_range(0.01..0.12);
        let create_burst = |(round, packet_count, packet_size, flags): (u8, u64, u32, u8)| Burst {
            start: start + SYN_OFFSETS[answered_index] + f64::from(round) * round_trip,
            duration: round_trip,
            packet_count,
            packet_size,
            flags,
        };
        let (segment_count, close_count) = match outcome {
            Outcome::Refused => {
                self.meter.add_flow(key, syns);
                return self
                    .meter
                    .add_flow(key.reverse_direction(), [create_burst((0, 1, 40, RST | ACK))]);
            }
            Outcome::Completed(segment_count) => (segment_count, 1),
            Outcome::KeptOpen => (0, 0),
            Outcome::Overloaded | Outcome::Unanswered => (2, 1),
        };
        let client_bursts = [
            (1, 1, 52, ACK),
            (1, 1, 570, PSH | ACK),
            (2, 2, 52, ACK),
            (3, 2, 300, PSH | ACK),
            (5, 1 + segment_count / 2, 52, ACK),
            (6, close_count, 52, FIN | ACK),
            (7, close_count, 52, ACK),
        ];
        let server_bursts = [
            (0, 1, 60, SYN | ACK),
            (1, 1, 52, ACK),
            (1, 3, 1400, PSH | ACK),
            (4, segment_count, MTU, ACK),
            (5, 1, 400, PSH | ACK),
            (6, close_count, 52, FIN | ACK),
        ];
        self.meter.add_flow(key, syns.chain(client_bursts.map(create_burst)));
        self.meter.add_flow(key.reverse_direction(), server_bursts.map(create_burst));
    }
}

/// The client is the side with the higher port.
fn is_from_client(key: FlowKey) -> bool {
    (key.remote.1 > key.local.1) != key.is_outbound
}
