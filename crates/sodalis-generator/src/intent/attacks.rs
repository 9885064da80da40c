//! The classes of scans and floods.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Range;

use super::Intent::{Flood, Scan};
use super::meter::{CARPET, Meter, UNUSED, USED, draw_address, draw_high_port};
use super::{IntentTraffic, SourceClass};
use crate::FlowRecord;
use crate::random::Key;
use crate::record::{ACK, GRE, RST, SYN};

/// The records that a scanner leaves at a member in the window. At 1:1000 an unused /16 gets 130 of
/// them from ZMap at 10 Gbit/s.
const SCAN_RECORD_COUNTS: Range<f64> = 20.0..2000.0;
const SCANNED_PORTS: &[u16] = &[22, 23, 80, 443, 445, 3389, 8080, 37_215];
/// The total rate of a flood at a member.
const FLOOD_PACKETS_PER_SECOND: Range<f64> = 200_000.0..2_000_000.0;

pub(super) const SCANS: &[SourceClass] = &[
    SourceClass::new("TCP scan of unused space", Scan, |meter| scan_addresses(meter, UNUSED, 1.0)),
    SourceClass::new("UDP scan of unused space", Scan, |meter| {
        let port = meter.choose_value(&[53, 123, 161, 1900, 5060, 27_015]);
        send_probes(meter, |host, key| {
            FlowRecord::new_udp(host, draw_address(UNUSED, key), 40_000, port)
        });
    }),
    SourceClass::new("Scan of all ports of unused space", Scan, |meter| {
        send_probes(meter, |host, key| {
            FlowRecord::new_tcp_syn(host, draw_address(UNUSED, key), draw_high_port(key))
        });
    }),
    SourceClass::new("TCP scan of used space", Scan, |meter| scan_addresses(meter, USED, 1.0)),
    SourceClass::new("Port scan of a used address", Scan, |meter| {
        let server = draw_address(USED, meter.get_fixed_key(0));
        send_probes(meter, |host, key| FlowRecord::new_tcp_syn(host, server, key.0 as u16));
    }),
    SourceClass {
        is_ipv6: true,
        ..SourceClass::new("IPv6 scan of live hosts", Scan, |meter| {
            let port = meter.choose_value(SCANNED_PORTS);
            send_probes(meter, |host, key| {
                let server = Ipv6Addr::new(0x2001, 0xdb8, key.0 as u16, 0, 0, 0, 0, 1);
                FlowRecord::new_tcp_syn(host, server.into(), port)
            });
        })
    },
    SourceClass::new("SSH or RDP brute force", Scan, |meter| {
        let (host, port, servers) =
            (meter.get_host(1), meter.choose_value(&[22, 3389]), meter.get_fixed_key(0));
        let rate = meter.convert_to_rate(meter.get_rate(SCAN_RECORD_COUNTS));
        let records_per_connection = if meter.is_sampled() { 20.0 } else { 1.0 };
        meter.send_connections(rate / records_per_connection, 20, |key| {
            FlowRecord::new_tcp_syn(host, draw_address(USED, servers.derive_key(key.0 % 20)), port)
        });
    }),
    SourceClass::new("Scan of one member after another", Scan, |meter| {
        if meter.epoch_index / 3 == 10 + meter.member_index {
            scan_addresses(meter, UNUSED, 20.0);
        }
    }),
];

pub(super) const FLOODS: &[SourceClass] = &[
    SourceClass::new("SYN flood", Flood, |meter| {
        send_tcp_flood(meter, Victim::Syn, SYN, FLOOD_PACKETS_PER_SECOND)
    }),
    SourceClass::new("SYN flood of 50,000 packets/s", Flood, |meter| {
        send_tcp_flood(meter, Victim::Quiet, SYN, 50_000.0..50_001.0);
    }),
    SourceClass::new("ACK flood", Flood, |meter| {
        send_tcp_flood(meter, Victim::Ack, ACK, FLOOD_PACKETS_PER_SECOND)
    }),
    SourceClass::new("RST flood", Flood, |meter| {
        send_tcp_flood(meter, Victim::Rst, RST, FLOOD_PACKETS_PER_SECOND)
    }),
    SourceClass::new("SYN-ACK reflection", Flood, |meter| {
        let syn = FlowRecord::new_tcp_syn(meter.get_host(1), Victim::SynAck.get_address(), 40_000);
        send_flood(meter, FlowRecord { src_port: 443, tcp_flags: SYN | ACK, ..syn });
    }),
    SourceClass::new("DNS amplification", Flood, |meter| {
        send_flood(
            meter,
            FlowRecord::new_udp(meter.get_host(1), Victim::Dns.get_address(), 53, 4444),
        );
    }),
    SourceClass::new("GRE flood", Flood, |meter| {
        send_flood(meter, create_gre(meter.get_host(1), Victim::Gre.get_address()))
    }),
    SourceClass::new("UDP flood on one port", Flood, |meter| {
        let (source_port, port) =
            (draw_high_port(meter.get_fixed_key(0)), meter.choose_value(&[80, 443, 27_015]));
        send_flood(
            meter,
            FlowRecord::new_udp(
                meter.get_host(1),
                Victim::UdpPort.get_address(),
                source_port,
                port,
            ),
        );
    }),
    SourceClass::new("UDP flood on random ports", Flood, |meter| {
        // Each packet is a record, so this flood is short and slow.
        if meter.epoch_index == IntentTraffic::FLOOD_EPOCHS.start {
            let (host, victim) = (meter.get_host(1), Victim::Udp.get_address());
            let rate = get_flood_rate(meter, 170_000.0..200_000.0);
            meter.send_packets(rate, |key| {
                FlowRecord::new_udp(host, victim, 40_000, draw_high_port(key))
            });
        }
    }),
    SourceClass::new("Carpet bombing", Flood, |meter| {
        let rate = get_flood_rate(meter, FLOOD_PACKETS_PER_SECOND) / 256.0;
        for index in 0..256 {
            let victim = Ipv4Addr::from(CARPET | index << 8 | 7).into();
            meter.send_flow(rate, FlowRecord::new_udp(meter.get_host(1), victim, 123, 4444));
        }
    }),
];

/// The servers that are flooded, each in a /24 of its own.
#[derive(Clone, Copy)]
pub(super) enum Victim {
    Syn,
    Quiet,
    Ack,
    Rst,
    SynAck,
    Dns,
    Gre,
    UdpPort,
    Udp,
}

impl Victim {
    /// Returns another address of the victim's /24.
    pub fn get_neighbour(self) -> IpAddr {
        Ipv4Addr::from(USED | (self as u32) << 8 | 11).into()
    }

    pub fn get_address(self) -> IpAddr {
        Ipv4Addr::from(USED | (self as u32) << 8 | 10).into()
    }
}

pub(super) fn create_gre(source: IpAddr, destination: IpAddr) -> FlowRecord {
    FlowRecord { protocol: GRE, ..FlowRecord::new_udp(source, destination, 0, 0) }
}

fn send_probes(meter: &mut Meter, create_probe: impl Fn(IpAddr, Key) -> FlowRecord) {
    let (host, rate) =
        (meter.get_host(1), meter.convert_to_rate(meter.get_rate(SCAN_RECORD_COUNTS)));
    meter.send_packets(rate, |key| create_probe(host, key));
}

/// Scans one port of the /16 at `network`, at `speed` times the usual rate.
fn scan_addresses(meter: &mut Meter, network: u32, speed: f64) {
    let (host, port) = (meter.get_host(1), meter.choose_value(SCANNED_PORTS));
    let rate = speed * meter.convert_to_rate(meter.get_rate(SCAN_RECORD_COUNTS));
    meter.send_packets(rate, |key| FlowRecord::new_tcp_syn(host, draw_address(network, key), port));
}

/// Returns the source's part of a flood whose total rate is in `totals`, or 0 outside the flood.
fn get_flood_rate(meter: &Meter, totals: Range<f64>) -> f64 {
    let total = meter.source.class_key.derive_key(0).draw_log_uniform(totals);
    let is_active = IntentTraffic::FLOOD_EPOCHS.contains(&meter.epoch_index);
    // The parts differ by a factor of 10, and their mean is 1.
    let part = meter.get_rate(0.256..2.56) / f64::from(IntentTraffic::SOURCES_PER_CLASS);
    f64::from(is_active) * total * part
}

fn send_flood(meter: &mut Meter, packet: FlowRecord) {
    meter.send_flow(get_flood_rate(meter, FLOOD_PACKETS_PER_SECOND), packet);
}

fn send_tcp_flood(meter: &mut Meter, victim: Victim, tcp_flags: u8, totals: Range<f64>) {
    const FLOW_COUNT: u32 = 128;
    let rate = get_flood_rate(meter, totals) / f64::from(FLOW_COUNT);
    let syn = FlowRecord::new_tcp_syn(meter.get_host(1), victim.get_address(), 443);
    for index in 0..FLOW_COUNT {
        meter.send_flow(
            rate,
            FlowRecord { src_port: draw_high_port(meter.get_fixed_key(index)), tcp_flags, ..syn },
        );
    }
}
