//! The modelled traffic. The journal's `surge-suite.md` lists the public reports behind it.

use std::ops::RangeInclusive;

use sodalis_flow::protocol::{ICMP, TCP, UDP};

use crate::meter::{ACK, RST, SYN};
use crate::traffic::Hosts::{self, Block, Consumers, Scattered, Zipf};
use crate::traffic::Outcome::{Completed, KeptOpen, Overloaded, Refused, Unanswered};
use crate::traffic::Pattern::{self, Exchange, Inbound, Outbound, Segment, Stream};
use crate::traffic::{Endpoints, Workload};

pub const ADDRESS_SPACE: &str = "77.0.0.0/16";
pub const UNUSED_SPACE: &str = "77.0.192.0/18";
/// The first octet of every attack source, and of no other host.
pub const ATTACK_OCTET: u8 = 45;

const GRE: u8 = 47;
const ESP: u8 = 50;
const EPHEMERAL: RangeInclusive<u16> = 32768..=60999;
const UNPRIVILEGED: RangeInclusive<u16> = 1024..=65535;
/// The target of the attacks. The other two local blocks contain it.
const SERVER: Hosts = Block([77, 0, 9, 9], 1);
const NAT_POOL: Hosts = Block([77, 0, 9, 1], 32);
const SUBSCRIBERS: Hosts = Block([77, 0, 0, 0], 32_768);
const OTHER_HOSTS: Hosts = Block([77, 0, 128, 0], 1024);
/// The first address of a remote provider's servers.
const PROVIDER: [u8; 4] = [86, 1, 2, 10];

#[derive(Clone)]
pub struct Surge {
    pub name: &'static str,
    /// The load before and after the surge, as a fraction of the peak.
    pub baseline_fraction: f64,
    pub ramp_seconds: f64,
    pub peak: Workload,
}

impl Surge {
    /// Returns the surge as listed, and with five times the peak over the same baseline.
    pub fn list_sizes(self) -> [(&'static str, Self); 2] {
        let mut large = self.clone();
        large.peak.amount *= 5.0;
        large.baseline_fraction /= 5.0;
        [("x1", self), ("x5", large)]
    }

    /// Returns the workload outside the surge, in which connections succeed.
    pub fn get_ordinary_workload(&self) -> Workload {
        let pattern = match self.peak.pattern.clone() {
            Inbound(Overloaded | Refused | Unanswered) => Inbound(Completed(10)),
            Outbound(Overloaded | Refused | Unanswered) => Outbound(Completed(10)),
            pattern => pattern,
        };
        Workload { pattern, ..self.peak.clone() }
    }
}

pub struct Attack {
    pub name: &'static str,
    pub source_count: usize,
    pub workload: Workload,
}

fn create_workload(remote: Endpoints, local: Endpoints, amount: u32, pattern: Pattern) -> Workload {
    Workload { remote, local, amount: amount.into(), pattern }
}

/// Returns the traffic that every member has at all times.
pub fn list_background_workloads() -> [Workload; 3] {
    [
        create_workload(
            (Zipf(83, 50_000), 443..=443),
            (SUBSCRIBERS, EPHEMERAL),
            60,
            Outbound(Completed(200)),
        ),
        create_workload(
            (Consumers, EPHEMERAL),
            (OTHER_HOSTS, 443..=443),
            40,
            Inbound(Completed(60)),
        ),
        create_workload(
            (Zipf(84, 5_000), 53..=53),
            (OTHER_HOSTS, UNPRIVILEGED),
            50,
            Exchange { inbound: 90..=700, outbound_size: 80 },
        ),
    ]
}

/// Returns attacks of 200,000 datagrams a second.
pub fn list_attacks() -> [Attack; 5] {
    let create_attack = |name, source_count: u32, source_ports, ports, pattern| Attack {
        name,
        source_count: source_count as usize,
        workload: create_workload(
            (Scattered(ATTACK_OCTET, source_count), source_ports),
            (SERVER, ports),
            200_000,
            pattern,
        ),
    };
    let create_datagrams = |inbound| Exchange { inbound, outbound_size: 0 };
    [
        create_attack("syn_flood", 40, UNPRIVILEGED, 443..=443, Segment(SYN)),
        create_attack("ack_flood", 40, UNPRIVILEGED, 443..=443, Segment(ACK)),
        create_attack("udp_flood", 40, UNPRIVILEGED, UNPRIVILEGED, create_datagrams(540..=540)),
        create_attack("dns_reflection", 100, 53..=53, UNPRIVILEGED, create_datagrams(1300..=3000)),
        create_attack("ntp_reflection", 100, 123..=123, UNPRIVILEGED, create_datagrams(468..=468)),
    ]
}

pub fn list_surges() -> Vec<Surge> {
    vec![
        // The control: a web server with a constant load.
        Surge {
            name: "no_surge",
            baseline_fraction: 1.0,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Consumers, EPHEMERAL),
                (SERVER, 443..=443),
                20,
                Inbound(Completed(40)),
            ),
        },
        // A sale starts at a web shop.
        Surge {
            name: "flash_crowd",
            baseline_fraction: 0.03,
            ramp_seconds: 10.0,
            peak: create_workload(
                (Consumers, EPHEMERAL),
                (SERVER, 443..=443),
                10_000,
                Inbound(Completed(40)),
            ),
        },
        // The shop's listen queue overflows, so clients retransmit their SYNs.
        Surge {
            name: "overloaded_flash_crowd",
            baseline_fraction: 0.03,
            ramp_seconds: 5.0,
            peak: create_workload(
                (Consumers, EPHEMERAL),
                (SERVER, 443..=443),
                15_000,
                Inbound(Overloaded),
            ),
        },
        // Devices return to a message broker that has restarted.
        Surge {
            name: "inbound_reconnection",
            baseline_fraction: 0.01,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Consumers, EPHEMERAL),
                (SERVER, 8883..=8883),
                20_000,
                Inbound(KeptOpen),
            ),
        },
        // The broker's port is closed, and 30,000 devices retry every second.
        Surge {
            name: "inbound_refused_retries",
            baseline_fraction: 0.01,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Consumers, EPHEMERAL),
                (SERVER, 8883..=8883),
                30_000,
                Inbound(Refused),
            ),
        },
        // The broker's host is down.
        Surge {
            name: "inbound_unanswered_retries",
            baseline_fraction: 0.01,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Consumers, EPHEMERAL),
                (SERVER, 8883..=8883),
                10_000,
                Inbound(Unanswered),
            ),
        },
        // Subscribers return to a remote messaging service.
        Surge {
            name: "outbound_reconnection",
            baseline_fraction: 0.02,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 16), 443..=443),
                (SUBSCRIBERS, EPHEMERAL),
                20_000,
                Outbound(KeptOpen),
            ),
        },
        // The same subscribers are behind carrier NAT.
        Surge {
            name: "outbound_reconnection_nat",
            baseline_fraction: 0.02,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 16), 443..=443),
                (NAT_POOL, UNPRIVILEGED),
                20_000,
                Outbound(KeptOpen),
            ),
        },
        // The remote service answers each retry with a reset.
        Surge {
            name: "outbound_refused_retries",
            baseline_fraction: 0.02,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 16), 443..=443),
                (NAT_POOL, UNPRIVILEGED),
                30_000,
                Outbound(Refused),
            ),
        },
        // A CDN's proxies fetch everything from the origin again.
        Surge {
            name: "cdn_cache_purge",
            baseline_fraction: 0.03,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 40), EPHEMERAL),
                (SERVER, 443..=443),
                12_000,
                Inbound(Completed(10)),
            ),
        },
        // The origin is down, and the proxies open a connection for each request.
        Surge {
            name: "cdn_origin_outage",
            baseline_fraction: 0.05,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 40), EPHEMERAL),
                (SERVER, 443..=443),
                5_000,
                Inbound(Unanswered),
            ),
        },
        // A hosted crawler starts.
        Surge {
            name: "web_crawler",
            baseline_fraction: 0.0,
            ramp_seconds: 2.0,
            peak: create_workload(
                (Zipf(83, 50_000), 443..=443),
                (SERVER, EPHEMERAL),
                8_000,
                Outbound(Completed(20)),
            ),
        },
        // A server downloads at 5 Gbit/s.
        Surge {
            name: "speed_test",
            baseline_fraction: 0.0,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 4), 8080..=8080),
                (SERVER, EPHEMERAL),
                16,
                Stream {
                    protocol: TCP,
                    inbound: (26_000.0, 1500..=1500),
                    outbound: (13_000.0, 52..=52),
                },
            ),
        },
        // An upload at 9 Gbit/s draws pure acknowledgements.
        Surge {
            name: "backup_upload",
            baseline_fraction: 0.0,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 8), 443..=443),
                (SERVER, EPHEMERAL),
                32,
                Stream {
                    protocol: TCP,
                    inbound: (12_000.0, 52..=52),
                    outbound: (24_000.0, 1500..=1500),
                },
            ),
        },
        // Clients acknowledge downloads from a mirror.
        Surge {
            name: "software_release",
            baseline_fraction: 0.03,
            ramp_seconds: 10.0,
            peak: create_workload(
                (Consumers, EPHEMERAL),
                (SERVER, 443..=443),
                1_000,
                Stream { protocol: TCP, inbound: (400.0, 52..=64), outbound: (800.0, 1500..=1500) },
            ),
        },
        // A tournament starts on 100 game servers of one host.
        Surge {
            name: "game_server_peak",
            baseline_fraction: 0.05,
            ramp_seconds: 5.0,
            peak: create_workload(
                (Consumers, UNPRIVILEGED),
                (SERVER, 27015..=27114),
                2_000,
                Stream { protocol: UDP, inbound: (128.0, 80..=200), outbound: (128.0, 200..=900) },
            ),
        },
        // Subscribers play on remote servers, with a port for each match.
        Surge {
            name: "game_launch_nat",
            baseline_fraction: 0.05,
            ramp_seconds: 10.0,
            peak: create_workload(
                (Block(PROVIDER, 60), 7000..=9000),
                (NAT_POOL, UNPRIVILEGED),
                4_000,
                Stream { protocol: UDP, inbound: (60.0, 150..=900), outbound: (60.0, 80..=200) },
            ),
        },
        // A carrier's four media gateways deliver 3,000 G.711 calls.
        Surge {
            name: "voice_trunk_peak",
            baseline_fraction: 0.05,
            ramp_seconds: 10.0,
            peak: create_workload(
                (Block(PROVIDER, 4), 10000..=60000),
                (SERVER, 10000..=20000),
                3_000,
                Stream { protocol: UDP, inbound: (50.0, 200..=200), outbound: (50.0, 200..=200) },
            ),
        },
        // The calls move to a standby host.
        Surge {
            name: "voice_trunk_failover",
            baseline_fraction: 0.0,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 4), 10000..=60000),
                (SERVER, 10000..=20000),
                3_000,
                Stream { protocol: UDP, inbound: (50.0, 200..=200), outbound: (50.0, 200..=200) },
            ),
        },
        // Meetings start on the hour, on a bridge with one port.
        Surge {
            name: "video_conference",
            baseline_fraction: 0.05,
            ramp_seconds: 20.0,
            peak: create_workload(
                (Consumers, UNPRIVILEGED),
                (SERVER, 10000..=10000),
                800,
                Stream {
                    protocol: UDP,
                    inbound: (300.0, 700..=1200),
                    outbound: (600.0, 700..=1200),
                },
            ),
        },
        // A media relay uses a port for each participant.
        Surge {
            name: "turn_relay",
            baseline_fraction: 0.05,
            ramp_seconds: 20.0,
            peak: create_workload(
                (Consumers, UNPRIVILEGED),
                (SERVER, 49152..=65535),
                800,
                Stream {
                    protocol: UDP,
                    inbound: (300.0, 700..=1200),
                    outbound: (300.0, 700..=1200),
                },
            ),
        },
        // A host downloads from a swarm over uTP at 2 Gbit/s.
        Surge {
            name: "bittorrent_download",
            baseline_fraction: 0.0,
            ramp_seconds: 10.0,
            peak: create_workload(
                (Scattered(82, 5_000), UNPRIVILEGED),
                (SERVER, 51413..=51413),
                200,
                Stream { protocol: UDP, inbound: (900.0, 1400..=1466), outbound: (300.0, 48..=54) },
            ),
        },
        // A UDP tracker is added to a popular list.
        Surge {
            name: "bittorrent_tracker",
            baseline_fraction: 0.03,
            ramp_seconds: 10.0,
            peak: create_workload(
                (Consumers, UNPRIVILEGED),
                (SERVER, 6969..=6969),
                40_000,
                Exchange { inbound: 44..=126, outbound_size: 168 },
            ),
        },
        // Twelve sites replicate through tunnels whose MTU is too high.
        Surge {
            name: "fragmenting_wireguard",
            baseline_fraction: 0.0,
            ramp_seconds: 2.0,
            peak: create_workload(
                (Scattered(82, 5_000), 51820..=51820),
                (SERVER, 51820..=51820),
                12,
                Stream {
                    protocol: UDP,
                    inbound: (8_000.0, 1560..=1560),
                    outbound: (4_000.0, 124..=124),
                },
            ),
        },
        // Branch offices fail over to a standby ESP concentrator.
        Surge {
            name: "fragmenting_ipsec",
            baseline_fraction: 0.0,
            ramp_seconds: 2.0,
            peak: create_workload(
                (Scattered(82, 5_000), 0..=0),
                (SERVER, 0..=0),
                60,
                Stream {
                    protocol: ESP,
                    inbound: (2_000.0, 1556..=1556),
                    outbound: (1_000.0, 120..=120),
                },
            ),
        },
        // Employees return to an IPsec gateway through NAT.
        Surge {
            name: "remote_access_vpn",
            baseline_fraction: 0.05,
            ramp_seconds: 10.0,
            peak: create_workload(
                (Consumers, UNPRIVILEGED),
                (SERVER, 4500..=4500),
                1_000,
                Stream {
                    protocol: UDP,
                    inbound: (150.0, 120..=1580),
                    outbound: (250.0, 600..=1400),
                },
            ),
        },
        // A scrubbing provider starts to return clean traffic. The replies bypass the tunnels.
        Surge {
            name: "gre_diversion",
            baseline_fraction: 0.0,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Scattered(82, 5_000), 0..=0),
                (SERVER, 0..=0),
                20,
                Stream { protocol: GRE, inbound: (10_000.0, 300..=1476), outbound: (0.0, 0..=0) },
            ),
        },
        // The same, from one /24 that serves all of the provider's customers.
        Surge {
            name: "shared_gre_diversion",
            baseline_fraction: 0.0,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 240), 0..=0),
                (SERVER, 0..=0),
                4,
                Stream { protocol: GRE, inbound: (50_000.0, 300..=1476), outbound: (0.0, 0..=0) },
            ),
        },
        // Players join a host that had no traffic before.
        Surge {
            name: "new_game_server",
            baseline_fraction: 0.0,
            ramp_seconds: 5.0,
            peak: create_workload(
                (Consumers, UNPRIVILEGED),
                (SERVER, 27015..=27114),
                2_000,
                Stream { protocol: UDP, inbound: (128.0, 80..=200), outbound: (128.0, 200..=900) },
            ),
        },
        // One host downloads at 2 Gbit/s over QUIC.
        Surge {
            name: "quic_download",
            baseline_fraction: 0.0,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 4), 443..=443),
                (SERVER, EPHEMERAL),
                8,
                Stream {
                    protocol: UDP,
                    inbound: (23_000.0, 1378..=1378),
                    outbound: (2_300.0, 60..=80),
                },
            ),
        },
        // A restarted load balancer resets the subscribers' idle connections.
        Surge {
            name: "mass_reset",
            baseline_fraction: 0.0,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 16), 443..=443),
                (NAT_POOL, UNPRIVILEGED),
                4_000,
                Segment(RST),
            ),
        },
        // A resolver restarts with an empty cache.
        Surge {
            name: "resolver_cold_start",
            baseline_fraction: 0.05,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Zipf(84, 5_000), 53..=53),
                (SERVER, UNPRIVILEGED),
                30_000,
                Exchange { inbound: 90..=700, outbound_size: 80 },
            ),
        },
        // A standby resolver takes over, and fetches signatures and keys.
        Surge {
            name: "validating_resolver_cold_start",
            baseline_fraction: 0.0,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Zipf(84, 5_000), 53..=53),
                (SERVER, UNPRIVILEGED),
                30_000,
                Exchange { inbound: 300..=1260, outbound_size: 80 },
            ),
        },
        // A validating forwarder with a 4,096-byte buffer refills its cache from a public resolver.
        Surge {
            name: "dns_forwarder_cold_start",
            baseline_fraction: 0.05,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 2), 53..=53),
                (SERVER, UNPRIVILEGED),
                25_000,
                Exchange { inbound: 100..=1700, outbound_size: 80 },
            ),
        },
        // Resolvers repeat their queries after SERVFAIL.
        Surge {
            name: "authoritative_retry_storm",
            baseline_fraction: 0.05,
            ramp_seconds: 2.0,
            peak: create_workload(
                (Zipf(85, 10_000), UNPRIVILEGED),
                (SERVER, 53..=53),
                40_000,
                Exchange { inbound: 70..=100, outbound_size: 85 },
            ),
        },
        // A faulty application multiplies the queries to a pool server by 20.
        Surge {
            name: "ntp_pool_peak",
            baseline_fraction: 0.05,
            ramp_seconds: 10.0,
            peak: create_workload(
                (Consumers, UNPRIVILEGED),
                (SERVER, 123..=123),
                40_000,
                Exchange { inbound: 76..=76, outbound_size: 76 },
            ),
        },
        // Subscribers' devices restart and set their clocks.
        Surge {
            name: "ntp_after_power_outage",
            baseline_fraction: 0.01,
            ramp_seconds: 5.0,
            peak: create_workload(
                (Block(PROVIDER, 4), 123..=123),
                (SUBSCRIBERS, UNPRIVILEGED),
                15_000,
                Exchange { inbound: 76..=76, outbound_size: 76 },
            ),
        },
        // Subscribers behind carrier NAT start a video stream.
        Surge {
            name: "quic_live_event",
            baseline_fraction: 0.05,
            ramp_seconds: 10.0,
            peak: create_workload(
                (Block(PROVIDER, 24), 443..=443),
                (NAT_POOL, UNPRIVILEGED),
                1_500,
                Stream { protocol: UDP, inbound: (450.0, 1278..=1378), outbound: (50.0, 60..=80) },
            ),
        },
        // Clients acknowledge downloads from a QUIC server.
        Surge {
            name: "quic_flash_crowd",
            baseline_fraction: 0.03,
            ramp_seconds: 5.0,
            peak: create_workload(
                (Consumers, UNPRIVILEGED),
                (SERVER, 443..=443),
                5_000,
                Stream { protocol: UDP, inbound: (25.0, 60..=120), outbound: (150.0, 1278..=1378) },
            ),
        },
        // Remote devices log a fault to a collector that never replies.
        Surge {
            name: "syslog_burst",
            baseline_fraction: 0.05,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Scattered(82, 5_000), EPHEMERAL),
                (SERVER, 514..=514),
                100,
                Stream { protocol: UDP, inbound: (800.0, 150..=500), outbound: (0.0, 0..=0) },
            ),
        },
        // Eight encoders start one-way RTP feeds of 50 Mbit/s.
        Surge {
            name: "video_contribution",
            baseline_fraction: 0.0,
            ramp_seconds: 2.0,
            peak: create_workload(
                (Scattered(82, 5_000), EPHEMERAL),
                (SERVER, 5000..=5014),
                8,
                Stream { protocol: UDP, inbound: (4_700.0, 1356..=1356), outbound: (0.0, 0..=0) },
            ),
        },
        // One host runs iperf3 over UDP at 1 Gbit/s.
        Surge {
            name: "udp_throughput_test",
            baseline_fraction: 0.0,
            ramp_seconds: 0.0,
            peak: create_workload(
                (Block(PROVIDER, 1), EPHEMERAL),
                (SERVER, 5201..=5201),
                1,
                Stream { protocol: UDP, inbound: (85_000.0, 1476..=1476), outbound: (0.0, 0..=0) },
            ),
        },
        // The clients of a game measure their latency with echo requests.
        Surge {
            name: "latency_probes",
            baseline_fraction: 0.03,
            ramp_seconds: 5.0,
            peak: create_workload(
                (Scattered(82, 60_000), 0..=0),
                (SERVER, 0x0800..=0x0800),
                20_000,
                Stream { protocol: ICMP, inbound: (1.0, 84..=84), outbound: (1.0, 84..=84) },
            ),
        },
    ]
}
