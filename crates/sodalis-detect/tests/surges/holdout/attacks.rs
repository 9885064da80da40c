//! The holdout's attacks, which differ in vector, rate and number of sources.

use sodalis_flow::protocol::{ICMP, UDP};

use super::{HOSTED_SERVERS, SERVER, UNPRIVILEGED};
use crate::catalog::{ATTACK_OCTET, Attack};
use crate::meter::{ACK, PSH, SYN};
use crate::traffic::Hosts::{Scattered, Zipf};
use crate::traffic::Pattern::{Exchange, Segment, Stream};
use crate::traffic::{Hosts, Workload};

const GRE: u8 = 47;

pub fn list_attacks() -> Vec<Attack> {
    let create_datagrams = |inbound| Exchange { inbound, outbound_size: 0 };
    let create_stream = |protocol, inbound| Stream { protocol, inbound, outbound: (0.0, 0..=0) };
    let [uniform, skewed]: [fn(u8, u32) -> Hosts; 2] = [Scattered, Zipf];
    // Name, distribution and number of sources, source ports, target, amount and pattern. Streams
    // draw their sources at random, so there are ten for each source.
    #[rustfmt::skip]
    let rows = [
        ("cldap_reflection", uniform, 300, 389..=389, (SERVER, UNPRIVILEGED),
            80_000, create_datagrams(2600..=3100)),
        ("ssdp_reflection", uniform, 1_000, 1900..=1900, (SERVER, 80..=80),
            400_000, create_datagrams(290..=400)),
        ("memcached_reflection", skewed, 30, 11211..=11211, (SERVER, 443..=443),
            300_000, create_datagrams(1428..=1428)),
        ("dvr_reflection", uniform, 200, 37810..=37810, (SERVER, UNPRIVILEGED),
            90_000, create_datagrams(700..=800)),
        ("syn_ack_reflection", uniform, 200, 443..=443, (SERVER, UNPRIVILEGED),
            200_000, Segment(SYN | ACK)),
        ("dns_carpet_bombing", uniform, 200, 53..=53, (HOSTED_SERVERS, UNPRIVILEGED),
            300_000, create_datagrams(1200..=1480)),
        ("skewed_syn_flood", skewed, 50, UNPRIVILEGED, (SERVER, 80..=80),
            120_000, Segment(SYN)),
        ("psh_ack_flood", uniform, 150, UNPRIVILEGED, (SERVER, 443..=443),
            250_000, Segment(PSH | ACK)),
        ("game_query_flood", uniform, 150, UNPRIVILEGED, (SERVER, 27015..=27015),
            150_000, create_datagrams(53..=53)),
        ("quic_initial_flood", uniform, 100, UNPRIVILEGED, (SERVER, 443..=443),
            120_000, create_datagrams(1228..=1280)),
        ("fixed_socket_udp_flood", uniform, 20, UNPRIVILEGED, (SERVER, 30120..=30120),
            200, create_stream(UDP, (400.0, 1428..=1428))),
        ("echo_flood", uniform, 60, 0..=0, (SERVER, 0x0800..=0x0800),
            600, create_stream(ICMP, (200.0, 1028..=1028))),
        ("gre_flood", uniform, 100, 0..=0, (SERVER, 0..=0),
            1_000, create_stream(GRE, (250.0, 564..=564))),
    ];
    Vec::from(rows.map(|(name, create_hosts, source_count, ports, local, amount, pattern)| {
        let remote = (create_hosts(ATTACK_OCTET, source_count), ports);
        let workload = Workload { remote, local, amount: f64::from(amount), pattern };
        Attack { name, source_count: source_count as usize, workload }
    }))
}
