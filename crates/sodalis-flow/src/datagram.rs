//! What the decoders of all export protocols have in common.

use serde::{Deserialize, Serialize};

use crate::address_space::AddressSpace;
use crate::selection::Selection;
use crate::templated::Version;
use crate::{ExporterCounters, FlowRecord};

pub(crate) const MAX_EXPORTERS: usize = 16_384;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum ExportProtocol {
    Netflow5,
    Templated(Version),
    Sflow,
}

impl ExportProtocol {
    pub fn identify_datagram(datagram: &[u8]) -> Option<Self> {
        match datagram {
            [0, 5, ..] => Some(Self::Netflow5),
            [0, 9, ..] => Some(Self::Templated(Version::Netflow9)),
            [0, 10, ..] => Some(Self::Templated(Version::Ipfix)),
            [0, 0, 0, 5, ..] => Some(Self::Sflow),
            _ => None,
        }
    }
}

/// Where a protocol decoder puts its results.
pub(crate) struct Output<'a> {
    pub records: &'a mut Vec<FlowRecord>,
    pub counters: &'a mut ExporterCounters,
    pub arrival_unix_millis: u64,
    /// Whether the exporter may still have flows that it has not exported to this decoder.
    pub is_new_exporter: bool,
    pub address_space: Option<&'a AddressSpace>,
    pub selection: Option<Selection<'a>>,
}

/// What a protocol decoder read from the header of a well-formed datagram.
pub(crate) struct DatagramSummary {
    /// The observation domain, engine or sub-agent that numbers its datagrams independently.
    pub stream_id: u32,
    pub sequence_number: u32,
    /// The increment to the next datagram's number, if known.
    pub sequence_increment: Option<u32>,
    pub export_unix_seconds: Option<u32>,
}
