//! A source prefix, its hosts, and the records that it causes at a member.

use std::iter::repeat_n;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;

use crate::FlowRecord;
use crate::member::Member;
use crate::random::Key;
use crate::record::{ACK, EPHEMERAL_PORT, PSH, RST, SYN, TCP, UDP};

pub(crate) const MAX_HOST_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Behavior {
    /// Up to three hosts, whose rate follows the site's rank.
    Scanner,
    /// One infected host that probes for Telnet.
    Bot,
    /// Up to three hosts, which reach the probe threshold only over several epochs. Most of them
    /// repeat too few targets to be reported.
    SlowScanner,
    /// Sends one probe too few to every member, once in more than a scan window.
    SubthresholdScanner,
    /// Answers spoofed packets that claim to come from unused space.
    BackscatterVictim,
    /// A CDN node, QUIC server or resolver, above the flood threshold by volume.
    ContentServer,
    /// A reflector or a bot that takes part in the floods of one vector.
    Flooder(Vector),
}

impl Behavior {
    pub fn depends_on_scan_window(self) -> bool {
        matches!(self, Self::SlowScanner | Self::SubthresholdScanner)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Vector {
    Syn,
    Dns,
    Ntp,
    Icmp,
    Fragment,
}

impl Vector {
    pub const ALL: [Self; 5] = [Self::Syn, Self::Dns, Self::Ntp, Self::Icmp, Self::Fragment];

    pub fn get_name(self) -> &'static str {
        ["syn", "dns", "ntp", "icmp", "fragment"][self as usize]
    }

    pub fn is_direct(self) -> bool {
        matches!(self, Self::Syn | Self::Icmp)
    }

    pub fn get_reflection_port(self) -> Option<u16> {
        match self {
            Self::Dns => Some(53),
            Self::Ntp => Some(123),
            _ => None,
        }
    }

    /// Returns one packet of this vector to the server at which `member` receives it.
    pub fn create_record(self, source: IpAddr, member: &Member) -> FlowRecord {
        let victim = member.addresses.get_server_address(source.is_ipv6(), self as u32);
        match self {
            Self::Syn => FlowRecord::new_tcp_syn(source, victim, 443),
            Self::Dns => FlowRecord::new_udp(source, victim, 53, EPHEMERAL_PORT),
            Self::Ntp => FlowRecord::new_udp(source, victim, 123, EPHEMERAL_PORT),
            // The rules spare light senders of ordinary pings if still lighter ones form a crowd around them.
            Self::Icmp => {
                FlowRecord { packet_bytes: 128, ..FlowRecord::new_echo_request(source, victim) }
            }
            Self::Fragment => FlowRecord::new_udp(source, victim, 0, 0),
        }
    }
}

/// What a scanner probes for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Target {
    Tcp {
        port: u16,
        service: &'static str,
    },
    Udp {
        port: u16,
        service: &'static str,
    },
    Echo,
    /// Consecutive unregistered TCP ports of one address.
    PortRange,
}

/// The first port of [`Target::PortRange`].
pub(crate) const FIRST_RANGE_PORT: u16 = 38_000;
const TELNET: Target = Target::Tcp { port: 23, service: "telnet" };
/// The target that a scanner alternates with its own, at some members.
pub(crate) const SECOND_TARGET: Target = Target::Tcp { port: 5900, service: "vnc" };
/// In descending order of popularity.
const TARGETS: [Target; 10] = [
    Target::Tcp { port: 22, service: "ssh" },
    Target::Tcp { port: 80, service: "http" },
    TELNET,
    Target::Tcp { port: 443, service: "https" },
    Target::Tcp { port: 445, service: "smb" },
    Target::Echo,
    Target::Tcp { port: 3389, service: "rdp" },
    Target::PortRange,
    Target::Udp { port: 5060, service: "sip" },
    Target::Udp { port: 161, service: "snmp" },
];

/// What one member's exporter reports about one site in one epoch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Observation {
    /// Sampled packets from each host. Each probe is one record of one packet.
    pub packet_counts: [u32; MAX_HOST_COUNT],
    pub has_second_target: bool,
    /// Whether each flood packet has a record of its own, like a spoofed one.
    pub has_record_per_packet: bool,
}

impl Observation {
    pub fn get_packet_count(&self) -> u32 {
        self.packet_counts.iter().sum()
    }

    /// Returns the targets of the hosts in `host_mask`, as a bit for each index modulo 32. A site's
    /// probes go to consecutive targets, from the same first one in every epoch.
    pub fn list_targets(&self, host_mask: [bool; MAX_HOST_COUNT]) -> u32 {
        let (mut targets, mut first_index) = (0, 0);
        for (count, is_inside) in self.packet_counts.into_iter().zip(host_mask) {
            let bits = !u32::MAX.unbounded_shl(count * u32::from(is_inside));
            targets |= bits.rotate_left(first_index);
            first_index += count;
        }
        targets
    }
}

/// An IPv4 /24 or IPv6 /48. No two IPv6 sites share a /24.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Site {
    pub prefix: IpNet,
    pub behavior: Behavior,
    pub key: Key,
}

impl Site {
    /// Returns the address of the host at `index`. In half of the sites, hosts 0 and 1 share a
    /// /28 or /56.
    pub fn get_host(&self, index: usize) -> IpAddr {
        let bits = self.key.derive_key(0).0;
        let subnet_offset = if index == 1 && bits & 1 == 0 { 0 } else { index as u64 };
        let subnet = ((bits >> 8) + subnet_offset) % 16;
        let host = ((bits >> 16) + index as u64) % 16;
        match self.prefix.addr() {
            IpAddr::V4(network) => {
                Ipv4Addr::from(network.to_bits() | (subnet << 4 | host) as u32).into()
            }
            IpAddr::V6(network) => {
                Ipv6Addr::from(network.to_bits() | u128::from(subnet << 8 | host) << 64 | 1).into()
            }
        }
    }

    pub fn get_target(&self) -> Target {
        let draw = |index| self.key.derive_key(index).draw_below(TARGETS.len() as u32);
        if self.behavior == Behavior::Bot { TELNET } else { TARGETS[draw(1).min(draw(2)) as usize] }
    }

    /// Returns whether `scan_min_service_addresses` applies to its probes.
    pub fn has_service_port(&self) -> bool {
        matches!(self.get_target(), Target::Tcp { port, .. } | Target::Udp { port, .. } if port != 80 && port != 443)
    }

    /// Appends the records of `observation` at `member`.
    pub fn append_records(
        &self,
        observation: Observation,
        member: &Member,
        epoch_millis: u32,
        output: &mut Vec<FlowRecord>,
    ) {
        let source = self.get_host(0);
        let packets = observation.get_packet_count();
        match self.behavior {
            Behavior::Flooder(vector) if observation.has_record_per_packet => {
                output.extend(repeat_n(vector.create_record(source, member), packets as usize));
            }
            Behavior::Flooder(vector) => {
                let epoch_count = member.active_timeout_epochs as u32;
                output.push(FlowRecord {
                    packets: packets * epoch_count,
                    duration_millis: epoch_millis * epoch_count,
                    ..vector.create_record(source, member)
                });
            }
            Behavior::BackscatterVictim => {
                let indices =
                    (0..packets as u16).map(|offset| offset.wrapping_add(self.key.0 as u16));
                output.extend(indices.map(|index| create_backscatter(source, member, index)));
            }
            Behavior::ContentServer => {
                let variant = self.key.derive_key(1).draw_below(3);
                output.extend(
                    (0..packets).map(|index| create_content(source, member, variant, index)),
                );
            }
            _ => self.append_probes(observation, member, output),
        }
    }

    /// Appends probes to consecutive unused prefixes, or to consecutive ports.
    fn append_probes(
        &self,
        observation: Observation,
        member: &Member,
        output: &mut Vec<FlowRecord>,
    ) {
        let own_target = self.get_target();
        let first_address_index = self.key.0 as u16;
        let mut probe_indices = 0..;
        for (host_index, probe_count) in observation.packet_counts.into_iter().enumerate() {
            let source = self.get_host(host_index);
            output.extend(probe_indices.by_ref().take(probe_count as usize).map(|index: u16| {
                let offset = if own_target == Target::PortRange { 0 } else { index };
                let destination = member
                    .addresses
                    .get_unused_address(source.is_ipv6(), first_address_index.wrapping_add(offset));
                let is_second = observation.has_second_target && index % 2 == 1;
                match if is_second { SECOND_TARGET } else { own_target } {
                    Target::Tcp { port, .. } => FlowRecord::new_tcp_syn(source, destination, port),
                    Target::Udp { port, .. } => FlowRecord {
                        packet_bytes: 120,
                        ..FlowRecord::new_udp(source, destination, EPHEMERAL_PORT, port)
                    },
                    Target::Echo => FlowRecord::new_echo_request(source, destination),
                    Target::PortRange => {
                        FlowRecord::new_tcp_syn(source, destination, FIRST_RANGE_PORT + index)
                    }
                }
            }));
        }
    }
}

/// Returns a SYN-ACK, a reset, an ICMP error or a DNS reply to unused space.
fn create_backscatter(source: IpAddr, member: &Member, index: u16) -> FlowRecord {
    let destination = member.addresses.get_unused_address(source.is_ipv6(), index);
    let tcp =
        FlowRecord { src_port: 80, ..FlowRecord::new_tcp_syn(source, destination, EPHEMERAL_PORT) };
    let unreachable_type = if source.is_ipv4() { 3 } else { 1 };
    match index % 4 {
        0 => FlowRecord { tcp_flags: SYN | ACK, ..tcp },
        1 => FlowRecord { tcp_flags: RST, ..tcp },
        2 => FlowRecord {
            dst_port: unreachable_type << 8,
            ..FlowRecord::new_echo_request(source, destination)
        },
        _ => FlowRecord {
            packet_bytes: 120,
            ..FlowRecord::new_udp(source, destination, 53, EPHEMERAL_PORT)
        },
    }
}

/// Returns a download, a QUIC stream or small DNS replies to one busy prefix of `member`.
fn create_content(source: IpAddr, member: &Member, variant: u32, index: u32) -> FlowRecord {
    let client = member.addresses.get_server_address(source.is_ipv6(), 8 + variant);
    let quic = FlowRecord::new_udp(source, client, 443, 32_768 + (index * 131) as u16 % 28_000);
    let record = match variant {
        0 => FlowRecord { protocol: TCP, tcp_flags: ACK | PSH, packet_bytes: 1500, ..quic },
        1 => quic,
        _ => FlowRecord { protocol: UDP, src_port: 53, packet_bytes: 120, ..quic },
    };
    FlowRecord { packets: 8, ..record }
}
