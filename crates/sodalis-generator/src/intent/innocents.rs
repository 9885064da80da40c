//! The classes of innocent sources that resemble attackers. Their rates are assumptions.

use super::Intent::Innocent;
use super::SourceClass;
use super::attacks::{Victim, create_gre};
use super::meter::{Meter, UNUSED, USED, draw_address, draw_high_port};
use crate::FlowRecord;
use crate::random::Key;
use crate::record::{ACK, RST, SYN};

pub(super) const CLASSES: &[SourceClass] = &[
    SourceClass::new("Crawler or mail server", Innocent, send_busy_client),
    SourceClass::new("Client of dead addresses", Innocent, send_stale_client),
    SourceClass::new("NAT pool", Innocent, send_nat_pool),
    SourceClass::new("Resolver", Innocent, send_resolver),
    SourceClass::new("Media relay", Innocent, send_media),
    SourceClass::new("Game server", Innocent, send_game),
    SourceClass::new("Peer-to-peer client", Innocent, send_peer_to_peer),
    SourceClass::new("Monitor", Innocent, send_monitor),
    SourceClass::new("Tunnel", Innocent, send_tunnel),
    SourceClass::new("Backscatter", Innocent, send_backscatter),
    SourceClass::new("Client or server of a flooded host", Innocent, send_bystander),
];

/// Returns a function that maps any key to one of `count` fixed ones.
fn create_pool(meter: &Meter, count: u32) -> impl Fn(Key) -> Key + use<> {
    let pool_key = meter.get_fixed_key(0);
    move |key| pool_key.derive_key(key.draw_below(count).into())
}

/// Connects to thousands of servers, and a fifth of its attempts fail.
fn send_busy_client(meter: &mut Meter) {
    let (host, port, rate) =
        (meter.get_host(1), meter.choose_value(&[25, 80, 443]), meter.get_rate(0.1..100.0));
    let create_syn = |key| FlowRecord::new_tcp_syn(host, draw_address(USED, key), port);
    meter.send_packets(rate / 4.0, create_syn);
    meter.send_connections(rate, 12, create_syn);
}

fn send_stale_client(meter: &mut Meter) {
    let (host, pool) = (meter.get_host(1), create_pool(meter, meter.choose_value(&[1, 2, 4])));
    let rate = meter.convert_to_rate(meter.get_rate(10.0..1000.0));
    meter.send_packets(rate, |key| {
        FlowRecord::new_tcp_syn(host, draw_address(UNUSED, pool(key)), 443)
    });
}

/// Many clients, of which some have stale addresses and some reach a flooded server.
fn send_nat_pool(meter: &mut Meter) {
    let (rate, stale_pool) = (meter.get_rate(0.02..2.0), create_pool(meter, 4));
    for index in 0..32 {
        let host = meter.get_host(index);
        let create_syn = |server| FlowRecord::new_tcp_syn(host, server, 443);
        meter.send_connections(rate, 20, |key| create_syn(draw_address(USED, key)));
        meter.send_packets(rate / 20.0, |key| create_syn(draw_address(UNUSED, stale_pool(key))));
        meter.send_packets(rate / 2.0, |_| create_syn(Victim::Syn.get_address()));
    }
}

/// Asks many name servers, and a few lame delegations.
fn send_resolver(meter: &mut Meter) {
    let (host, pool) = (meter.get_host(1), create_pool(meter, 3));
    let create_query = |server, key| FlowRecord {
        packet_bytes: 80,
        ..FlowRecord::new_udp(host, server, draw_high_port(key), 53)
    };
    meter
        .send_packets(meter.get_rate(1.0..100.0), |key| create_query(draw_address(USED, key), key));
    let retry_rate = meter.convert_to_rate(meter.get_rate(10.0..1000.0));
    meter.send_packets(retry_rate, |key| create_query(draw_address(UNUSED, pool(key)), key));
}

/// Streams of 50 packets a second to a NAT pool, which shares its /24 with a flood's victim.
fn send_media(meter: &mut Meter) {
    for index in 0..meter.get_rate(10.0..3000.0) as u32 {
        let key = meter.get_fixed_key(index);
        let client =
            std::net::Ipv4Addr::from(USED | (Victim::Udp as u32) << 8 | key.draw_below(250));
        let (host, source_port) = (meter.get_host(key.0 as u32), 50_000 + index as u16);
        meter.send_flow(
            50.0,
            FlowRecord::new_udp(host, client.into(), source_port, draw_high_port(key)),
        );
    }
}

/// Sends to the same port of each player. A match starts every two minutes.
fn send_game(meter: &mut Meter) {
    for index in 0..meter.get_rate(2.0..200.0) as u32 {
        let player = draw_address(USED, meter.get_fixed_key(meter.epoch_index / 12 * 1000 + index));
        meter.send_flow(64.0, FlowRecord::new_udp(meter.get_host(1), player, 27_015, 27_005));
    }
}

/// Contacts live and stale peers, on random ports and on the default one.
fn send_peer_to_peer(meter: &mut Meter) {
    let (host, rate) = (meter.get_host(1), meter.convert_to_rate(meter.get_rate(10.0..500.0)));
    let draw_port = |key: Key| if key.draw_bernoulli(0.3) { 6881 } else { draw_high_port(key) };
    for network in [USED, UNUSED] {
        meter.send_packets(rate, |key| {
            FlowRecord::new_udp(host, draw_address(network, key), 51_413, draw_port(key))
        });
    }
    let create_syn =
        |network, key| FlowRecord::new_tcp_syn(host, draw_address(network, key), draw_port(key));
    let stale_pool = create_pool(meter, 10);
    meter.send_packets(rate, |key| create_syn(USED, key));
    meter.send_packets(rate / 4.0, |key| create_syn(UNUSED, stale_pool(key)));
}

/// Pings and connects to up to 30 hosts, of which three are gone.
fn send_monitor(meter: &mut Meter) {
    let (host, rate) = (meter.get_host(1), meter.get_rate(0.1..10.0));
    let (live_pool, dead_pool) =
        (create_pool(meter, meter.choose_value(&[2, 8, 27])), create_pool(meter, 3));
    meter.send_packets(rate, |key| {
        FlowRecord::new_echo_request(host, draw_address(USED, live_pool(key)))
    });
    meter.send_packets(rate, |key| {
        FlowRecord::new_echo_request(host, draw_address(UNUSED, dead_pool(key)))
    });
    for port in [22, 80, 443] {
        let create_syn =
            |network, key| FlowRecord::new_tcp_syn(host, draw_address(network, key), port);
        meter.send_connections(rate / 10.0, 6, |key| create_syn(USED, live_pool(key)));
        meter.send_packets(rate, |key| create_syn(UNUSED, dead_pool(key)));
    }
}

/// A GRE or VXLAN tunnel to a flooded prefix, whose rate doubles for a while.
fn send_tunnel(meter: &mut Meter) {
    let host = meter.get_host(1);
    let vxlan = FlowRecord::new_udp(host, Victim::UdpPort.get_neighbour(), 49_152, 4789);
    let packet = meter.choose_value(&[create_gre(host, Victim::Gre.get_neighbour()), vxlan]);
    let factor = if (20..40).contains(&meter.epoch_index) { 2.0 } else { 1.0 };
    meter.send_flow(factor * meter.get_rate(100.0..150_000.0), packet);
}

/// A victim's answers to a randomly spoofed flood.
fn send_backscatter(meter: &mut Meter) {
    let (host, rate) = (meter.get_host(1), meter.convert_to_rate(meter.get_rate(10.0..10_000.0)));
    let syn = FlowRecord { src_port: 25_565, ..FlowRecord::new_tcp_syn(host, host, 0) };
    let reply = meter.choose_value(&[
        FlowRecord::new_udp(host, host, 30_120, 0),
        FlowRecord { tcp_flags: SYN | ACK, ..syn },
        FlowRecord { tcp_flags: RST | ACK, ..syn },
    ]);
    for network in [USED, UNUSED] {
        meter.send_packets(rate, |key| FlowRecord {
            dst_addr: draw_address(network, key),
            dst_port: key.0 as u16,
            ..reply
        });
    }
}

/// An ordinary peer of a victim, with packets like the flood's. A client's connections fail only
/// during the flood.
fn send_bystander(meter: &mut Meter) {
    let host = meter.get_host(1);
    let create_tcp = |victim: Victim, tcp_flags| FlowRecord {
        tcp_flags,
        ..FlowRecord::new_tcp_syn(host, victim.get_address(), 443)
    };
    let client_rate = meter.get_rate(0.1..20.0);
    match super::IntentTraffic::FLOOD_EPOCHS.contains(&meter.epoch_index) {
        true => meter.send_packets(3.0 * client_rate, |_| create_tcp(Victim::Syn, SYN)),
        false => meter.send_connections(client_rate, 12, |_| create_tcp(Victim::Syn, SYN)),
    }
    let packet = meter.choose_value(&[
        create_tcp(Victim::Ack, ACK),
        create_tcp(Victim::SynAck, SYN | ACK),
        FlowRecord::new_udp(host, Victim::Dns.get_address(), 53, 40_000),
    ]);
    meter.send_flow(meter.get_rate(1.0..5000.0), packet);
}
