//! Models of legitimate surges and of attacks. Their rates and packet mixes are assumptions.

use sodalis_flow::protocol::{TCP, UDP};

use crate::meter::PortChoice::{self, Ephemeral, Fixed, Rtp};
use crate::meter::{PacketKind, Workload};
use crate::traffic::{ACK, PSH, SYN};

const FIN: u8 = 0x01;
const RST: u8 = 0x04;
pub const GRE: u8 = 47;
const ESP: u8 = 50;
/// So many flows that no two samples share one.
pub const COUNTLESS: u32 = u32::MAX;

const WEB_CLIENT: &[PacketKind] =
    &[(1, SYN, 60..=60), (6, ACK, 52..=52), (3, PSH | ACK, 90..=700), (1, FIN | ACK, 52..=52)];
const RETRYING_CLIENT: &[PacketKind] =
    &[(12, SYN, 60..=60), (3, ACK, 52..=52), (2, PSH | ACK, 90..=700)];
const VIEWER: &[PacketKind] = &[(95, ACK, 52..=52), (5, PSH | ACK, 300..=700)];
const WEB_SERVER: &[PacketKind] = &[
    (2, SYN | ACK, 60..=60),
    (4, ACK, 1500..=1500),
    (4, PSH | ACK, 100..=1500),
    (1, RST, 40..=40),
];
const BARE_ACKS: &[PacketKind] = &[(1, ACK, 52..=52)];
const FULL_SEGMENTS: &[PacketKind] = &[(1, ACK, 1500..=1500)];
const CONVERSATION: &[PacketKind] = &[(1, 0, 60..=120), (1, 0, 1250..=1400)];
const LOOKUPS: &[PacketKind] = &[(7, 0, 90..=400), (3, 0, 600..=1232)];
const SMALL: &[PacketKind] = &[(1, 0, 70..=250)];
const VOICE: &[PacketKind] = &[(1, 0, 200..=200)];
const LARGE: &[PacketKind] = &[(1, 0, 1400..=1400)];

/// `counts` are the senders, the flows of each, the destination addresses, and the packets a second.
pub fn create_workload(
    protocol: u8,
    ports: (PortChoice, PortChoice),
    packets: &'static [PacketKind],
    [sender_count, flows_per_sender, address_count, packets_per_second]: [u32; 4],
) -> Workload {
    Workload {
        first_octet: 64,
        sender_count,
        skew: 1.5,
        address_count,
        protocol,
        ports,
        flows_per_sender,
        packets,
        fragment_count: 0,
        packets_per_second,
        seconds: 60..180,
    }
}

/// Each surge comes from senders that the member has never seen.
#[rustfmt::skip]
pub fn list_surges() -> Vec<(&'static str, Workload)> {
    let add_fragments = |workload| Workload { fragment_count: 1, ..workload };
    let create = create_workload;
    vec![
        ("clients reconnect to CDNs", create(TCP, (Fixed(443), Ephemeral), WEB_SERVER, [16, COUNTLESS, 64, 500_000])),
        ("a NAT address reconnects", create(TCP, (Fixed(443), Ephemeral), WEB_SERVER, [3000, COUNTLESS, 1, 500_000])),
        ("clients reconnect to proxies", create(TCP, (Fixed(8080), Ephemeral), WEB_SERVER, [40, COUNTLESS, 1, 400_000])),
        ("devices reconnect to a broker", create(TCP, (Ephemeral, Fixed(8883)), WEB_CLIENT, [8000, 50, 1, 400_000])),
        ("flash crowd behind NATs", create(TCP, (Ephemeral, Fixed(443)), WEB_CLIENT, [30, COUNTLESS, 1, 600_000])),
        ("overloaded ticket shop", create(TCP, (Ephemeral, Fixed(443)), RETRYING_CLIENT, [200, COUNTLESS, 1, 300_000])),
        ("live stream's viewers", create(TCP, (Ephemeral, Fixed(443)), VIEWER, [100, 300, 1, 500_000])),
        ("ACKs of a software release", create(TCP, (Ephemeral, Fixed(443)), BARE_ACKS, [200, 4, 1, 600_000])),
        ("backups without PSH", create(TCP, (Ephemeral, Fixed(873)), FULL_SEGMENTS, [12, 16, 1, 400_000])),
        ("QUIC flash crowd", create(UDP, (Ephemeral, Fixed(443)), CONVERSATION, [60, 2000, 1, 400_000])),
        ("players join a game server", create(UDP, (Fixed(27_005), Fixed(27_015)), SMALL, [2000, 1, 1, 200_000])),
        ("game servers to a NAT pool", create(UDP, (Fixed(7777), Ephemeral), SMALL, [300, 20, 64, 400_000])),
        ("voice trunks", create(UDP, (Rtp, Rtp), VOICE, [8, 600, 1, 240_000])),
        ("meetings at the full hour", create(UDP, (Fixed(3478), Ephemeral), CONVERSATION, [120, 20, 1, 300_000])),
        ("uploads to a video bridge", create(UDP, (Ephemeral, Fixed(10_000)), LARGE, [1000, 1, 1, 250_000])),
        ("BitTorrent swarm", create(UDP, (Ephemeral, Fixed(40_123)), LARGE, [80, 1, 1, 90_000])),
        ("BitTorrent on its default port", create(UDP, (Fixed(6881), Fixed(40_123)), LARGE, [400, 1, 1, 200_000])),
        ("morning at a VPN gateway", create(UDP, (Fixed(4500), Fixed(4500)), CONVERSATION, [1500, 1, 1, 300_000])),
        ("IPsec tunnels fail over", create(ESP, (Fixed(0), Fixed(0)), LARGE, [20, 1, 1, 400_000])),
        ("fragmenting WireGuard tunnels", add_fragments(create(UDP, (Ephemeral, Fixed(51_820)), LARGE, [20, 1, 1, 300_000]))),
        ("fragmenting GRE tunnels", add_fragments(create(GRE, (Fixed(0), Fixed(0)), LARGE, [20, 1, 1, 400_000]))),
        ("fragmenting VPN clients", add_fragments(create(UDP, (Fixed(4500), Fixed(4500)), LARGE, [2000, 1, 1, 300_000]))),
        ("VXLAN between sites", create(UDP, (Ephemeral, Fixed(4789)), CONVERSATION, [4, 5000, 1, 400_000])),
        ("a resolver's cold start", create(UDP, (Fixed(53), Ephemeral), LOOKUPS, [4000, COUNTLESS, 1, 150_000])),
        ("clients of an NTP server", create(UDP, (Fixed(123), Fixed(123)), &[(1, 0, 76..=76)], [8000, 1, 1, 100_000])),
        ("phones register again", create(UDP, (Fixed(5060), Fixed(5060)), &[(1, 0, 500..=800)], [8000, 1, 1, 100_000])),
    ]
}

/// Each attack lasts 30 s, and goes to the first address of the surges.
#[rustfmt::skip]
pub fn list_attacks() -> Vec<(&'static str, Workload)> {
    let create = |protocol, ports, packets, flows_per_sender| Workload {
        first_octet: 45,
        skew: 1.0,
        seconds: 120..150,
        ..create_workload(protocol, ports, packets, [20, flows_per_sender, 1, 600_000])
    };
    vec![
        ("SYN flood", create(TCP, (Ephemeral, Fixed(443)), &[(1, SYN, 60..=60)], COUNTLESS)),
        ("ACK flood", create(TCP, (Ephemeral, Fixed(443)), BARE_ACKS, COUNTLESS)),
        ("UDP flood", create(UDP, (Ephemeral, Ephemeral), LARGE, COUNTLESS)),
        ("UDP flood in one flow", create(UDP, (Ephemeral, Fixed(30_120)), LARGE, 1)),
        ("DNS reflection", Workload { fragment_count: 2, ..create(UDP, (Fixed(53), Ephemeral), LARGE, COUNTLESS) }),
        ("NTP reflection", create(UDP, (Fixed(123), Fixed(80)), &[(1, 0, 76..=76)], 1)),
        ("SYN-ACK reflection", create(TCP, (Fixed(80), Ephemeral), &[(1, SYN | ACK, 44..=44)], COUNTLESS)),
    ]
}
