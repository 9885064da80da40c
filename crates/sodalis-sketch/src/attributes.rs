//! The 64 attribute votes of a source prefix.

use std::ops::{BitOr, BitOrAssign, Range};

use crate::flags::{Flag, FlagSet, define_flags};

define_flags! {
    /// The detection rule that reported a prefix.
    Kind {
        Scan = "scan",
        Flood = "flood",
    }
}

define_flags! {
    /// A flood's attack vector. `Dns` to `Coap` are UDP amplification protocols.
    Vector {
        Syn = "syn",
        Icmp = "icmp",
        Fragment = "fragment",
        /// UDP that is not reflected.
        Udp = "udp",
        Dns = "dns",
        Ntp = "ntp",
        Ssdp = "ssdp",
        Memcached = "memcached",
        Cldap = "cldap",
        Chargen = "chargen",
        Snmp = "snmp",
        Mdns = "mdns",
        Portmap = "portmap",
        Netbios = "netbios",
        WsDiscovery = "ws_discovery",
        Coap = "coap",
        /// Bare TCP acknowledgements and resets.
        AckRst = "ack_rst",
        /// TCP servers' answers to spoofed SYNs.
        SynAck = "syn_ack",
        Gre = "gre",
    }
}

impl Vector {
    /// Returns whether the senders can be ordinary servers that answer spoofed requests.
    pub fn is_reflection(self) -> bool {
        !matches!(self, Self::Syn | Self::Icmp | Self::Udp | Self::AckRst | Self::Gre)
    }
}

define_flags! {
    /// The service that a probe was addressed to.
    Service {
        Ssh = "ssh",
        Telnet = "telnet",
        Http = "http",
        Https = "https",
        Smb = "smb",
        Rdp = "rdp",
        Vnc = "vnc",
        Ftp = "ftp",
        Mail = "mail",
        Dns = "dns",
        Ntp = "ntp",
        Snmp = "snmp",
        Sip = "sip",
        Ssdp = "ssdp",
        Ldap = "ldap",
        Database = "database",
        Proxy = "proxy",
        Vpn = "vpn",
        /// Remote management of devices, such as TR-069, ADB and Winbox.
        Management = "management",
        /// Industrial control, such as Modbus, S7 and BACnet.
        Industrial = "industrial",
        Icmp = "icmp",
        Other = "other",
    }
}

/// A thermometer code: bit `shift + i` is a vote for "the value is at least `thresholds[i]`".
#[derive(Clone, Copy)]
pub(crate) struct Thermometer {
    pub shift: usize,
    pub thresholds: &'static [u64],
}

impl Thermometer {
    pub fn get_bit_range(self) -> Range<usize> {
        self.shift..self.shift + self.thresholds.len()
    }

    pub fn encode_value(self, value: u64) -> u64 {
        let level = self.thresholds.partition_point(|&threshold| threshold <= value);
        ((1 << level) - 1) << self.shift
    }

    /// Returns the highest threshold whose bit is set in `bits`, or 0.
    pub fn decode_value(self, bits: u64) -> u64 {
        let field = bits >> self.shift & ((1 << self.thresholds.len()) - 1);
        field.checked_ilog2().map_or(0, |level| self.thresholds[level as usize])
    }
}

/// A count that is voted on as a level.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    /// Estimated packets in the epoch: powers of 10 up to 10^8.
    Packets,
    /// Distinct destination addresses: powers of 2 up to 16.
    Destinations,
    /// Distinct destination ports: powers of 2 up to 16.
    Ports,
    /// Distinct flooded destination prefixes: powers of 2 up to 8.
    FloodedDestinations,
}

impl Measure {
    pub const ALL: [Self; 4] =
        [Self::Packets, Self::Destinations, Self::Ports, Self::FloodedDestinations];

    /// Returns the values that a result can show for this measure, in ascending order.
    pub fn get_thresholds(self) -> &'static [u64] {
        self.get_stored_thermometer().thresholds
    }

    /// Returns this measure's bits in [`Attributes`]. In a valid value, each implies the lower ones.
    pub fn get_bits(self) -> Range<usize> {
        self.get_thermometer().get_bit_range()
    }

    /// Returns the bit of another field that is also the vote for the threshold 1: a packet has a
    /// destination, and a flood has a flooded destination.
    const fn get_implying_bit(self) -> u64 {
        match self {
            Self::Destinations => 1 << Self::Packets.get_thermometer().shift,
            Self::FloodedDestinations => 1 << (KIND_SHIFT + Kind::Flood as usize),
            Self::Packets | Self::Ports => 0,
        }
    }

    /// Lacks the threshold 1 where [`Self::get_implying_bit`] stands for it.
    const fn get_thermometer(self) -> Thermometer {
        let (shift, thresholds): (usize, &[u64]) = match self {
            Self::Packets => (0, POWERS_OF_TEN.split_at(9).0),
            Self::Destinations => (9, &[2, 4, 8, 16]),
            Self::Ports => (13, &[1, 2, 4, 8, 16]),
            Self::FloodedDestinations => (18, &[2, 4, 8]),
        };
        Thermometer { shift, thresholds }
    }

    /// The code in encoded findings. Ledgers hold it, so it never changes.
    pub(crate) const fn get_stored_thermometer(self) -> Thermometer {
        let (shift, thresholds): (usize, &[u64]) = match self {
            Self::Packets => (0, &POWERS_OF_TEN),
            Self::Destinations => (10, &[1, 2, 4, 8, 16]),
            Self::Ports => (15, &[1, 2, 4, 8, 16]),
            Self::FloodedDestinations => (20, &[1, 2, 4, 8]),
        };
        Thermometer { shift, thresholds }
    }
}

impl Kind {
    /// Returns the bits in [`Attributes`] that a result shows only for sources of this kind: the
    /// services of a scan, or the vectors of a flood.
    pub fn get_detail_bits(self) -> Range<usize> {
        match self {
            Self::Scan => SERVICE_SHIFT..64,
            Self::Flood => VECTOR_SHIFT..SERVICE_SHIFT,
        }
    }
}

const POWERS_OF_TEN: [u64; 10] =
    [1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000, 1_000_000_000];
const KIND_SHIFT: usize = 21;
const VECTOR_SHIFT: usize = KIND_SHIFT + Kind::ALL.len();
const SERVICE_SHIFT: usize = VECTOR_SHIFT + Vector::ALL.len();
const _: () = assert!(SERVICE_SHIFT + Service::ALL.len() == 64);

/// One member's attribute votes for an IPv4 /24 or an IPv6 /48. `|` is the union of the votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Attributes(u64);

impl Attributes {
    /// The measures precede these bits, and the details of the kinds follow them.
    pub const KIND_BITS: Range<usize> = KIND_SHIFT..VECTOR_SHIFT;

    pub fn from_bits(bits: u64) -> Self {
        Self(bits)
    }

    pub fn to_bits(self) -> u64 {
        self.0
    }

    #[must_use]
    pub fn with_kind(self, kind: Kind) -> Self {
        Self(self.0 | 1 << (KIND_SHIFT + kind.get_index()))
    }

    #[must_use]
    pub fn with_kinds(self, kinds: FlagSet<Kind>) -> Self {
        Self(self.0 | kinds.to_bits() << KIND_SHIFT)
    }

    #[must_use]
    pub fn with_vectors(self, vectors: FlagSet<Vector>) -> Self {
        Self(self.0 | vectors.to_bits() << VECTOR_SHIFT)
    }

    #[must_use]
    pub fn with_services(self, services: FlagSet<Service>) -> Self {
        Self(self.0 | services.to_bits() << SERVICE_SHIFT)
    }

    /// Adds a vote for every threshold of `measure` that is at most `value`.
    #[must_use]
    pub fn with_measure(self, measure: Measure, value: u64) -> Self {
        let implied_bit = if value > 0 { measure.get_implying_bit() } else { 0 };
        Self(self.0 | implied_bit | measure.get_thermometer().encode_value(value))
    }

    pub fn get_kinds(self) -> FlagSet<Kind> {
        FlagSet::from_bits(self.0 >> KIND_SHIFT)
    }

    pub fn get_vectors(self) -> FlagSet<Vector> {
        FlagSet::from_bits(self.0 >> VECTOR_SHIFT)
    }

    pub fn get_services(self) -> FlagSet<Service> {
        FlagSet::from_bits(self.0 >> SERVICE_SHIFT)
    }

    /// Returns the highest threshold of `measure` that has a vote, or 0.
    pub fn get_measure(self, measure: Measure) -> u64 {
        let implied_level = u64::from(self.0 & measure.get_implying_bit() != 0);
        measure.get_thermometer().decode_value(self.0).max(implied_level)
    }
}

impl BitOr for Attributes {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Attributes {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}
