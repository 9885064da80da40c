//! The attribute votes of a source prefix, and the roles of a host.

use std::ops::{BitOr, BitOrAssign, Range};

use crate::flags::{Flag, FlagSet, define_flags};

define_flags! {
    /// The detection rule that reported a prefix.
    Kind {
        Scan = "scan",
        Flood = "flood",
        /// A scan over `slow_scan_window_seconds`. It is opened only as the [`Role`] of a host, and a
        /// [`crate::Source`] has it if one of its hosts does.
        SlowScan = "slow_scan",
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
        /// TCP with other flags than those of `Syn`, `AckRst` and `SynAck`.
        Tcp = "tcp",
        /// An IP protocol that has no vector of its own.
        OtherProtocol = "other_protocol",
        /// UDP that is reflected from one of [`crate::Activity::reflection_ports`].
        UdpReflection = "udp_reflection",
        /// ICMP errors and echo replies, which answer spoofed packets.
        IcmpReply = "icmp_reply",
        /// TCP resets that answer spoofed packets.
        TcpReply = "tcp_reply",
    }
}

impl Vector {
    /// Returns whether the senders can be ordinary servers that answer spoofed requests.
    pub fn is_reflection(self) -> bool {
        DIRECT_VECTOR_MASK >> self.get_index() & 1 == 0
    }

    /// Returns the role of a host that sends this vector.
    pub fn get_role(self) -> Role {
        if self.is_reflection() { Role::Reflector } else { Role::Flooder }
    }
}

const DIRECT_VECTOR_MASK: u64 = 1 << Vector::Syn as u8
    | 1 << Vector::Icmp as u8
    | 1 << Vector::Udp as u8
    | 1 << Vector::AckRst as u8
    | 1 << Vector::Gre as u8
    | 1 << Vector::Tcp as u8
    | 1 << Vector::OtherProtocol as u8;

define_flags! {
    /// What one host was reported for, as opposed to the other hosts of its /24 or /48.
    Role {
        Scanner = "scanner",
        /// A sender of a direct flood.
        Flooder = "flooder",
        /// A server that floods a victim with answers to spoofed requests.
        Reflector = "reflector",
        SlowScanner = "slow_scanner",
    }
}

impl Role {
    pub fn get_kind(self) -> Kind {
        match self {
            Self::Scanner => Kind::Scan,
            Self::Flooder | Self::Reflector => Kind::Flood,
            Self::SlowScanner => Kind::SlowScan,
        }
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
    /// The kinds that are opened for a source, in [`Attributes::KIND_BITS`].
    pub const OPENED: [Self; 2] = [Self::Scan, Self::Flood];

    /// Returns the bits in the first word of [`Attributes`] that a result shows only for sources of
    /// this kind: the services of a scan, or the vectors of a flood.
    pub fn get_detail_bits(self) -> Range<usize> {
        match self {
            Self::Scan => SERVICE_SHIFT..64,
            Self::Flood => VECTOR_SHIFT..SERVICE_SHIFT,
            Self::SlowScan => 0..0,
        }
    }
}

const POWERS_OF_TEN: [u64; 10] =
    [1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000, 1_000_000_000];
const KIND_SHIFT: usize = 21;
const VECTOR_SHIFT: usize = KIND_SHIFT + Kind::OPENED.len();
pub(crate) const OPENED_KIND_MASK: u64 = (1 << Kind::OPENED.len()) - 1;
/// The bit of [`Kind::SlowScan`] in the extension.
const SLOW_SCAN_SHIFT: usize = Attributes::EXTENSION_VECTOR_BITS.end - 64;
/// The number of vectors in the first word. The others are in the extension.
const WORD_VECTOR_COUNT: usize = 19;
const WORD_VECTOR_MASK: u64 = (1 << WORD_VECTOR_COUNT) - 1;
const SERVICE_SHIFT: usize = VECTOR_SHIFT + WORD_VECTOR_COUNT;
const _: () = assert!(SLOW_SCAN_SHIFT < u8::BITS as usize);
const _: () = assert!(SERVICE_SHIFT + Service::ALL.len() == 64);

/// One member's attribute votes for an IPv4 /24 or an IPv6 /48. `|` is the union of the votes.
///
/// A report holds up to millions of them, so they have no padding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed)]
pub struct Attributes {
    pub(crate) word: u64,
    /// Bits 64 to 71. Those after [`Self::EXTENSION_VECTOR_BITS`] are never opened.
    pub(crate) extension: u8,
}

impl Attributes {
    /// The measures precede these bits, and the details of the kinds follow them.
    pub const KIND_BITS: Range<usize> = KIND_SHIFT..VECTOR_SHIFT;
    pub const EXTENSION_VECTOR_BITS: Range<usize> = 64..64 + Vector::ALL.len() - WORD_VECTOR_COUNT;

    pub fn from_bits(bits: u128) -> Self {
        Self { word: bits as u64, extension: (bits >> 64) as u8 }
    }

    pub fn to_bits(self) -> u128 {
        u128::from(self.extension) << 64 | u128::from(self.word)
    }

    fn with_word_bits(self, bits: u64) -> Self {
        Self { word: self.word | bits, ..self }
    }

    #[must_use]
    pub fn with_kind(self, kind: Kind) -> Self {
        self.with_kinds(FlagSet::from_bits(1 << kind.get_index()))
    }

    #[must_use]
    pub fn with_kinds(self, kinds: FlagSet<Kind>) -> Self {
        self | Self {
            word: (kinds.to_bits() & OPENED_KIND_MASK) << KIND_SHIFT,
            extension: u8::from(kinds.contains_flag(Kind::SlowScan)) << SLOW_SCAN_SHIFT,
        }
    }

    #[must_use]
    pub fn with_vectors(self, vectors: FlagSet<Vector>) -> Self {
        self | Self {
            word: (vectors.to_bits() & WORD_VECTOR_MASK) << VECTOR_SHIFT,
            extension: (vectors.to_bits() >> WORD_VECTOR_COUNT) as u8,
        }
    }

    #[must_use]
    pub fn with_services(self, services: FlagSet<Service>) -> Self {
        self.with_word_bits(services.to_bits() << SERVICE_SHIFT)
    }

    /// Adds a vote for every threshold of `measure` that is at most `value`.
    #[must_use]
    pub fn with_measure(self, measure: Measure, value: u64) -> Self {
        let implied_bit = if value > 0 { measure.get_implying_bit() } else { 0 };
        self.with_word_bits(implied_bit | measure.get_thermometer().encode_value(value))
    }

    pub fn get_kinds(self) -> FlagSet<Kind> {
        let slow_scan_bit =
            u64::from(self.extension >> SLOW_SCAN_SHIFT & 1) << Kind::SlowScan as u8;
        FlagSet::from_bits(self.word >> KIND_SHIFT & OPENED_KIND_MASK | slow_scan_bit)
    }

    pub fn get_vectors(self) -> FlagSet<Vector> {
        let high_bits = u64::from(self.extension) << WORD_VECTOR_COUNT;
        FlagSet::from_bits(self.word >> VECTOR_SHIFT & WORD_VECTOR_MASK | high_bits)
    }

    pub fn get_services(self) -> FlagSet<Service> {
        FlagSet::from_bits(self.word >> SERVICE_SHIFT)
    }

    /// Returns the highest threshold of `measure` that has a vote, or 0.
    pub fn get_measure(self, measure: Measure) -> u64 {
        let implied_level = u64::from(self.word & measure.get_implying_bit() != 0);
        measure.get_thermometer().decode_value(self.word).max(implied_level)
    }

    /// Returns the roles of a host that has these attributes. They are all that the sketch keeps
    /// of a host's attributes.
    pub fn get_roles(self) -> FlagSet<Role> {
        let vectors = self.get_vectors().to_bits();
        let roles = [
            (Role::Scanner, self.get_kinds().contains_flag(Kind::Scan)),
            (Role::Flooder, vectors & DIRECT_VECTOR_MASK != 0),
            (Role::Reflector, vectors & !DIRECT_VECTOR_MASK != 0),
            (Role::SlowScanner, self.get_kinds().contains_flag(Kind::SlowScan)),
        ];
        roles.into_iter().filter_map(|(role, is_present)| is_present.then_some(role)).collect()
    }
}

impl BitOr for Attributes {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self { word: self.word | other.word, extension: self.extension | other.extension }
    }
}

impl BitOrAssign for Attributes {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}
