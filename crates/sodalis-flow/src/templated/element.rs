//! The information elements that are read, by their numbers in the IANA IPFIX registry. NetFlow v9
//! shares the numbering.

/// A value that the decoder reads. Several elements may supply one field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Field {
    SourceIpv4,
    DestinationIpv4,
    SourceIpv6,
    DestinationIpv6,
    Protocol,
    SourcePort,
    DestinationPort,
    TcpFlags,
    Packets,
    Bytes,
    InputInterface,
    OutputInterface,
    Direction,
    StartTime,
    EndTime,
    Duration,
    SystemInitTime,
    FragmentOffset,
    IcmpType,
    IcmpTypeCode,
    Icmpv6Type,
    Icmpv6TypeCode,
    FrameSection,
    IpSection,
    FrameLength,
    SamplerId,
    SamplingInterval,
    RandomInterval,
    PacketInterval,
    PacketSpace,
    SamplingSize,
    SamplingPopulation,
    LineCardId,
    MeteringProcessId,
    TemplateId,
    DomainId,
}

pub(super) const FIELD_COUNT: usize = Field::DomainId as usize + 1;

/// The encoding of a time element.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum TimeFormat {
    #[default]
    Milliseconds,
    Seconds,
    Microseconds,
    /// A 64-bit NTP timestamp (RFC 7011 section 6.1.9).
    Ntp,
    /// Microseconds before the export time.
    ExportDelta,
    /// Milliseconds since the exporter's start.
    Uptime,
}

/// How an element is used.
#[derive(Clone, Copy)]
pub(super) struct Usage {
    pub field: Field,
    /// Of a template's elements for one field, the last with the lowest rank counts.
    pub rank: u8,
    pub time_format: TimeFormat,
}

/// Element 0 is reserved, so it stands for every element that is not read.
pub(super) const IGNORED_ELEMENT: u16 = 0;

/// Returns the element that corresponds to a NetFlow v9 scope type (RFC 3954 section 6.1).
pub(super) fn convert_netflow9_scope(scope_type: u16) -> u16 {
    match scope_type {
        2 => 10,
        3 => 141,
        5 => 145,
        _ => IGNORED_ELEMENT,
    }
}

pub(super) fn find_usage(element: u16) -> Option<Usage> {
    use Field::*;
    use TimeFormat::*;

    let ranked = |field, rank| Usage { field, rank, time_format: TimeFormat::default() };
    let only = |field| ranked(field, 0);
    let time = |field, rank, time_format| Usage { field, rank, time_format };
    Some(match element {
        1 => ranked(Bytes, 0),
        2 => ranked(Packets, 0),
        4 => only(Protocol),
        6 => only(TcpFlags),
        7 => only(SourcePort),
        8 => only(SourceIpv4),
        10 => ranked(InputInterface, 0),
        11 => only(DestinationPort),
        12 => only(DestinationIpv4),
        14 => only(OutputInterface),
        21 => time(EndTime, 3, Uptime),
        22 => time(StartTime, 3, Uptime),
        27 => only(SourceIpv6),
        28 => only(DestinationIpv6),
        32 => only(IcmpTypeCode),
        34 => only(SamplingInterval),
        48 | 302 => only(SamplerId),
        50 => only(RandomInterval),
        61 => only(Direction),
        85 => ranked(Bytes, 1),
        86 => ranked(Packets, 1),
        88 => only(FragmentOffset),
        139 => only(Icmpv6TypeCode),
        141 => only(LineCardId),
        143 => only(MeteringProcessId),
        145 => only(TemplateId),
        149 => only(DomainId),
        150 => time(StartTime, 2, Seconds),
        151 => time(EndTime, 2, Seconds),
        152 => time(StartTime, 0, Milliseconds),
        153 => time(EndTime, 0, Milliseconds),
        154 | 156 => time(StartTime, 1, Ntp),
        155 | 157 => time(EndTime, 1, Ntp),
        158 => time(StartTime, 1, ExportDelta),
        159 => time(EndTime, 1, ExportDelta),
        160 => only(SystemInitTime),
        161 => time(Duration, 0, Milliseconds),
        162 => time(Duration, 1, Microseconds),
        176 => only(IcmpType),
        178 => only(Icmpv6Type),
        252 => ranked(InputInterface, 1),
        305 => only(PacketInterval),
        306 => only(PacketSpace),
        309 => only(SamplingSize),
        310 => only(SamplingPopulation),
        312 => only(FrameLength),
        313 => only(IpSection),
        315 => only(FrameSection),
        // The observation time of an event or a packet report.
        322 => time(EndTime, 5, Seconds),
        323 => time(EndTime, 4, Milliseconds),
        324 | 325 => time(EndTime, 4, Ntp),
        _ => return None,
    })
}

impl Field {
    /// Returns whether a value of `length` bytes can be read. Integers may have any width
    /// (RFC 7011 section 6.2).
    pub fn accepts_length(self, length: u16) -> bool {
        match self {
            Self::SourceIpv4 | Self::DestinationIpv4 => length == 4,
            Self::SourceIpv6 | Self::DestinationIpv6 => length == 16,
            Self::FrameSection | Self::IpSection => length > 0,
            _ => (1..=8).contains(&length),
        }
    }
}
