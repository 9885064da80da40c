//! The information elements that are read, by their numbers in the IANA IPFIX registry. NetFlow v9
//! shares the numbering.

use super::keys::Version;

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
    TcpSourcePort,
    TcpDestinationPort,
    UdpSourcePort,
    UdpDestinationPort,
    TcpFlags,
    SynCount,
    FinCount,
    RstCount,
    AckCount,
    Packets,
    Bytes,
    PostPackets,
    PostBytes,
    PacketLength,
    ReversePackets,
    ReverseBytes,
    ReverseTcpFlags,
    ReverseIcmpTypeCode,
    BiflowDirection,
    FlowId,
    FirewallEvent,
    NatEvent,
    EndReason,
    ClassOfService,
    Vlan,
    InputInterface,
    OutputInterface,
    Direction,
    StartTime,
    EndTime,
    /// The previous occurrence of a repeated end or observation time.
    OtherEndTime,
    Duration,
    SystemInitTime,
    FragmentOffset,
    IcmpType,
    IcmpTypeCode,
    Icmpv6Type,
    Icmpv6TypeCode,
    FrameSection,
    IpSection,
    MplsPayloadSection,
    SectionOffset,
    SectionLength,
    FrameType,
    FrameLength,
    LinkHeaderLength,
    SamplerId,
    SamplingInterval,
    RandomInterval,
    PacketInterval,
    PacketSpace,
    FlowSelector,
    FlowInterval,
    FlowSpace,
    TimeInterval,
    TimeSpace,
    FlowTimeInterval,
    FlowTimeSpace,
    Probability,
    OutputRangeMin,
    OutputRangeMax,
    SelectedRangeMin,
    SelectedRangeMax,
    ObservedPackets,
    SelectedPackets,
    ObservedFlows,
    SelectedFlows,
    SamplingSize,
    SamplingPopulation,
    LineCardId,
    MeteringProcessId,
    TemplateId,
    DomainId,
}

pub(super) const FIELD_COUNT: usize = Field::DomainId as usize + 1;

/// The meaning of a counter, or the encoding of a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Format {
    /// Any other value. As a counter, it covers the time since the flow's previous record.
    #[default]
    Plain,
    /// A counter since the start of the flow.
    Total,
    /// A plain counter of a connection's initiator or responder.
    ByRole,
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
    pub format: Format,
}

/// Element 0 is reserved, so it stands for every element that is not read.
pub(super) const IGNORED_ELEMENT: u16 = 0;

/// Marks the reverse direction of an element (RFC 5103). No IPFIX element has this bit.
pub(super) const REVERSE_BIT: u16 = 0x8000;

/// Returns the element that corresponds to a NetFlow v9 scope type (RFC 3954 section 6.1).
pub(super) fn convert_netflow9_scope(scope_type: u16) -> u16 {
    match scope_type {
        2 => 10,
        3 => 141,
        5 => 145,
        _ => IGNORED_ELEMENT,
    }
}

/// The elements that count a flow's packets and bytes, in order of preference.
const COUNTERS: [(u16, Field, Format); 22] = [
    (2, Field::Packets, Format::Plain),
    (1, Field::Bytes, Format::Plain),
    (86, Field::Packets, Format::Total),
    (85, Field::Bytes, Format::Total),
    (298, Field::Packets, Format::ByRole),
    (231, Field::Bytes, Format::ByRole),
    (299, Field::ReversePackets, Format::ByRole),
    (232, Field::ReverseBytes, Format::ByRole),
    // After a middlebox.
    (172, Field::Packets, Format::Total),
    (171, Field::Bytes, Format::Total),
    // At the link layer.
    (430, Field::Packets, Format::Plain),
    (352, Field::Bytes, Format::Plain),
    (417, Field::Bytes, Format::Plain),
    (431, Field::Packets, Format::Total),
    (353, Field::Bytes, Format::Total),
    (420, Field::Bytes, Format::Total),
    // At the transport layer.
    (402, Field::Packets, Format::Plain),
    (401, Field::Bytes, Format::Plain),
    // In reports of dropped packets.
    (133, Field::Packets, Format::Plain),
    (132, Field::Bytes, Format::Plain),
    (135, Field::Packets, Format::Total),
    (134, Field::Bytes, Format::Total),
];

/// `dot1qVlanId`. Unlike `vlanId`, a value other than 0 shows that the frames have a tag.
pub(super) const VLAN_TAG_ELEMENT: u16 = 243;

/// The first header that a byte counter includes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ByteLayer {
    Link,
    Ip,
    /// No header: it counts the payload of TCP or UDP.
    Payload,
}

pub(super) fn get_byte_layer(element: u16) -> ByteLayer {
    match element {
        352 | 353 | 417 | 420 => ByteLayer::Link,
        231 | 401 => ByteLayer::Payload,
        _ => ByteLayer::Ip,
    }
}

pub(super) fn find_usage(element: u16, version: Version) -> Option<Usage> {
    use Field::*;
    use Format::*;

    let ranked = |field, rank| Usage { field, rank, format: Format::default() };
    let only = |field| ranked(field, 0);
    let time = |field, rank, format| Usage { field, rank, format };
    if version == Version::Ipfix && element & REVERSE_BIT != 0 {
        let forward = find_usage(element & !REVERSE_BIT, version)?;
        let field = match forward.field {
            Packets => ReversePackets,
            Bytes => ReverseBytes,
            TcpFlags => ReverseTcpFlags,
            IcmpTypeCode | Icmpv6TypeCode => ReverseIcmpTypeCode,
            _ => return None,
        };
        return Some(Usage { field, ..forward });
    }
    if let Some(rank) = COUNTERS.iter().position(|counter| counter.0 == element) {
        let (_, field, format) = COUNTERS[rank];
        return Some(Usage { field, rank: rank as u8, format });
    }
    Some(match element {
        4 => only(Protocol),
        5 => only(ClassOfService),
        6 => only(TcpFlags),
        7 => only(SourcePort),
        8 => only(SourceIpv4),
        10 => ranked(InputInterface, 0),
        11 => only(DestinationPort),
        12 => only(DestinationIpv4),
        14 => only(OutputInterface),
        21 => time(EndTime, 3, Uptime),
        22 => time(StartTime, 3, Uptime),
        23 => only(PostBytes),
        24 => only(PostPackets),
        // The length of the smallest packet.
        25 => ranked(PacketLength, 1),
        27 => only(SourceIpv6),
        28 => only(DestinationIpv6),
        32 => only(IcmpTypeCode),
        34 => only(SamplingInterval),
        48 | 302 => only(SamplerId),
        50 => only(RandomInterval),
        58 | VLAN_TAG_ELEMENT => only(Vlan),
        61 => only(Direction),
        88 => only(FragmentOffset),
        102 | 409 => only(SectionOffset),
        104 => ranked(FrameSection, 1),
        136 => only(EndReason),
        139 => only(Icmpv6TypeCode),
        141 => only(LineCardId),
        143 => only(MeteringProcessId),
        145 => only(TemplateId),
        148 => only(FlowId),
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
        180 => only(UdpSourcePort),
        181 => only(UdpDestinationPort),
        182 => only(TcpSourcePort),
        183 => only(TcpDestinationPort),
        190 | 224 => only(PacketLength),
        218 => only(SynCount),
        219 => only(FinCount),
        220 => only(RstCount),
        222 => only(AckCount),
        230 => only(NatEvent),
        // Early versions of Cisco ASA use the second number.
        233 | 40_005 => only(FirewallEvent),
        239 => only(BiflowDirection),
        240 => only(LinkHeaderLength),
        252 => ranked(InputInterface, 1),
        305 => only(PacketInterval),
        306 => only(PacketSpace),
        307 => only(TimeInterval),
        308 => only(TimeSpace),
        309 => only(SamplingSize),
        310 => only(SamplingPopulation),
        311 => only(Probability),
        312 => only(FrameLength),
        313 => only(IpSection),
        315 => only(FrameSection),
        317 => only(MplsPayloadSection),
        318 => only(ObservedPackets),
        319 => only(SelectedPackets),
        // The observation time of an event or a packet report.
        322 => time(EndTime, 5, Seconds),
        323 => time(EndTime, 4, Milliseconds),
        324 | 325 => time(EndTime, 4, Ntp),
        329 => only(OutputRangeMin),
        330 => only(OutputRangeMax),
        331 => only(SelectedRangeMin),
        332 => only(SelectedRangeMax),
        390 => only(FlowSelector),
        394 => only(ObservedFlows),
        395 => only(SelectedFlows),
        396 => only(FlowInterval),
        397 => only(FlowSpace),
        398 => only(FlowTimeInterval),
        399 => only(FlowTimeSpace),
        408 => only(FrameType),
        410 => only(SectionLength),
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
            Self::FrameSection | Self::IpSection | Self::MplsPayloadSection => length > 0,
            _ => (1..=8).contains(&length),
        }
    }
}
