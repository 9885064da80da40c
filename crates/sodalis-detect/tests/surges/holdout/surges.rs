//! The holdout's legitimate surges.

use sodalis_flow::protocol::{ICMP, TCP, UDP};

use super::{EPHEMERAL, HOSTED_SERVERS, NAT_POOL, SERVER, UNPRIVILEGED};
use crate::catalog::{self, Surge};
use crate::meter::{ACK, FIN, SYN};
use crate::traffic::Hosts::{Block, Consumers, Scattered, Zipf};
use crate::traffic::Outcome::{Completed, Refused, Unanswered};
use crate::traffic::Pattern::{Exchange, Inbound, Outbound, Segment, Stream};
use crate::traffic::Workload;

/// The first address of a remote provider's servers.
const PROVIDER: [u8; 4] = [87, 40, 6, 20];

/// Returns the first catalog's control, `no_surge`, and the holdout's surges.
pub fn list_surges() -> Vec<Surge> {
    let create_exchange = |inbound, outbound_size| Exchange { inbound, outbound_size };
    let create_stream = |protocol, inbound, outbound| Stream { protocol, inbound, outbound };
    // Name, baseline fraction, ramp in seconds, remote and local endpoints, amount and pattern.
    #[rustfmt::skip]
    let rows = [
        // The gossip of a blockchain's validators rises to 2 Gbit/s at one of them.
        ("validator_gossip", 0.05, 5.0, (Scattered(82, 2_000), 8000..=8001), (SERVER, 8000..=8000),
            2_000, create_stream(UDP, (140.0, 500..=1260), (30.0, 160..=1260))),
        // A validator starts. Its peers forward blocks in proportion to their stake, unanswered.
        ("validator_start", 0.0, 20.0, (Zipf(82, 1_500), 8000..=8020), (SERVER, 8002..=8002),
            25_000, create_exchange(1231..=1256, 0)),
        // An office behind one address joins a company meeting on a provider's relays.
        ("office_meeting", 0.05, 30.0, (Block(PROVIDER, 60), 3478..=3481), (SERVER, UNPRIVILEGED),
            600, create_stream(UDP, (250.0, 300..=1200), (50.0, 100..=250))),
        // Subscribers behind carrier NAT return to a cloud gaming service, at 30 Mbit/s each.
        ("cloud_gaming", 0.05, 30.0, (Block(PROVIDER, 500), 49003..=49006), (NAT_POOL, UNPRIVILEGED),
            150, create_stream(UDP, (3_000.0, 1100..=1400), (150.0, 80..=160))),
        // A statistics site queries all servers of a game.
        ("game_server_census", 0.0, 0.0, (Scattered(82, 8_000), 27015..=27015), (SERVER, EPHEMERAL),
            12_000, create_exchange(130..=1200, 57)),
        // A search engine starts to index the BitTorrent DHT.
        ("dht_indexer", 0.0, 20.0, (Consumers, 6881..=6881), (SERVER, 6881..=6881),
            20_000, create_exchange(300..=520, 130)),
        // A standby monitoring host takes over, and receives echo replies.
        ("ping_monitor", 0.0, 5.0, (Scattered(82, 4_000), 0x0800..=0x0800), (SERVER, 0..=0),
            8_000, create_stream(ICMP, (2.0, 84..=84), (2.0, 84..=84))),
        // Routers answer a topology measurement with "time exceeded". The probes are not modelled.
        ("traceroute_survey", 0.0, 0.0, (Zipf(82, 20_000), 0..=0), (SERVER, 0x0b00..=0x0b00),
            4_000, create_stream(ICMP, (5.0, 56..=168), (0.0, 0..=0))),
        // A poller walks the tables of 600 managed routers.
        ("snmp_polling", 0.02, 0.0, (Scattered(82, 600), 161..=161), (SERVER, EPHEMERAL),
            600, create_stream(UDP, (30.0, 700..=1472), (30.0, 80..=110))),
        // A mail filter drains its queue, and queries a blocklist's name servers.
        ("blocklist_lookups", 0.03, 0.0, (Scattered(84, 20), 53..=53), (SERVER, UNPRIVILEGED),
            15_000, create_exchange(100..=220, 90)),
        // Browsers discover their addresses when a peer-assisted broadcast starts.
        ("stun_server_peak", 0.04, 10.0, (Consumers, UNPRIVILEGED), (SERVER, 3478..=3478),
            30_000, create_exchange(48..=56, 108)),
        // Telephones register again after their registrar has restarted.
        ("sip_registration", 0.03, 0.0, (Consumers, 5060..=5060), (SERVER, 5060..=5060),
            15_000, create_exchange(550..=950, 520)),
        // Branch routers repeat IKE handshakes, whose certificates are fragmented.
        ("ike_renegotiation", 0.01, 0.0, (Scattered(82, 8_000), 500..=500), (SERVER, 500..=500),
            5_000, create_exchange(400..=2600, 480)),
        // Clients send padded Initial packets to a restarted QUIC server, which answers with Retry.
        ("quic_reconnection", 0.02, 0.0, (Consumers, UNPRIVILEGED), (SERVER, 443..=443),
            25_000, create_exchange(1228..=1378, 140)),
        // A monitoring service moves its customers' flow exports to a new collector.
        ("flow_collector_move", 0.0, 30.0, (Zipf(82, 200), EPHEMERAL), (SERVER, 2055..=2055),
            400, create_stream(UDP, (80.0, 1300..=1492), (0.0, 0..=0))),
        // Virtual machines migrate between data centres over VXLAN, at 4 Gbit/s.
        ("vxlan_migration", 0.0, 2.0, (Block(PROVIDER, 4), 49152..=65535), (SERVER, 4789..=4789),
            8, create_stream(UDP, (42_000.0, 1500..=1500), (6_000.0, 102..=102))),
        // A wholesale carrier moves subscribers to a standby L2TP server. Inbound is their upload.
        ("l2tp_failover", 0.0, 30.0, (Block(PROVIDER, 12), 1701..=1701), (SERVER, 1701..=1701),
            24, create_stream(UDP, (6_000.0, 110..=420), (16_000.0, 1100..=1500))),
        // Cameras at 80 sports grounds start SRT feeds, which are acknowledged every 10 ms.
        ("srt_ingest", 0.05, 20.0, (Scattered(82, 5_000), UNPRIVILEGED), (SERVER, 9000..=9000),
            80, create_stream(UDP, (950.0, 1360..=1360), (100.0, 72..=72))),
        // A studio delivers files at 3 Gbit/s with a UDP protocol that only reports losses.
        ("udp_file_transfer", 0.0, 3.0, (Block(PROVIDER, 2), EPHEMERAL), (SERVER, 33001..=33001),
            4, create_stream(UDP, (62_000.0, 1492..=1492), (150.0, 60..=120))),
        // Peers of a mesh VPN probe random ports to traverse carrier NAT.
        ("nat_hole_punching", 0.02, 0.0, (Scattered(82, 300), 41641..=41641), (NAT_POOL, UNPRIVILEGED),
            3_000, create_exchange(152..=152, 152)),
        // Subscribers fetch a game's update in chunks of 1 MB, whose segments lack PSH.
        ("game_update", 0.03, 20.0, (Block(PROVIDER, 30), 80..=80), (NAT_POOL, UNPRIVILEGED),
            1_000, Outbound(Completed(700))),
        // Backup clients all start to upload on the hour.
        ("scheduled_uploads", 0.02, 3.0, (Consumers, EPHEMERAL), (SERVER, 22..=22),
            300, create_stream(TCP, (1_500.0, 1500..=1500), (750.0, 52..=52))),
        // An exchange's WebSocket feeds send many small messages when prices move.
        ("market_data_burst", 0.1, 0.0, (Block(PROVIDER, 8), 9443..=9443), (SERVER, EPHEMERAL),
            200, create_stream(TCP, (600.0, 100..=300), (300.0, 52..=52))),
        // Players join an event of a game that uses TCP.
        ("tcp_game_event", 0.05, 20.0, (Consumers, EPHEMERAL), (SERVER, 25565..=25565),
            2_500, create_stream(TCP, (50.0, 54..=95), (80.0, 100..=900))),
        // Two mirrors fetch small files by passive FTP, with a new port for each file.
        ("passive_ftp_mirror", 0.0, 0.0, (Block(PROVIDER, 2), EPHEMERAL), (SERVER, 20000..=30000),
            300, Inbound(Completed(8))),
        // A mailing service delivers a campaign to hosted mail servers.
        ("newsletter_delivery", 0.01, 5.0, (Block(PROVIDER, 64), EPHEMERAL), (HOSTED_SERVERS, 25..=25),
            800, Inbound(Completed(0))),
        // An uptime service repeats its checks, because a room of servers has lost power.
        ("uptime_check_retries", 0.2, 20.0, (Scattered(82, 12), EPHEMERAL), (HOSTED_SERVERS, 443..=443),
            90, Inbound(Unanswered)),
        // After an upgrade, the nodes of a blockchain dial 16 former peers from their databases.
        ("stale_peer_dialing", 0.0, 10.0, (Scattered(82, 400), EPHEMERAL), (NAT_POOL, 30303..=30303),
            40, Inbound(Refused)),
        // A push service closes idle connections whose NAT state is lost, and retransmits its FINs.
        ("push_service_drain", 0.01, 0.0, (Block(PROVIDER, 100), 5223..=5223), (NAT_POOL, UNPRIVILEGED),
            8_000, Segment(FIN | ACK)),
        // A remote game host answers a SYN flood whose random sources include the member's /16.
        ("victim_backscatter", 0.0, 0.0, (Block(PROVIDER, 1), 25565..=25565),
            (Block([77, 0, 0, 0], 65_536), UNPRIVILEGED), 150, Segment(SYN | ACK)),
    ];
    let surges =
        rows.map(|(name, baseline_fraction, ramp_seconds, remote, local, amount, pattern)| {
            let peak = Workload { remote, local, amount: f64::from(amount), pattern };
            Surge { name, baseline_fraction, ramp_seconds, peak }
        });
    catalog::list_surges().into_iter().filter(|it| it.name == "no_surge").chain(surges).collect()
}
