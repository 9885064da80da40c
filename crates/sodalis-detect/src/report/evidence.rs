//! What a member learns about its own traffic in one epoch. It never leaves the member.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::mem::discriminant;
use std::net::IpAddr;

use ipnet::IpNet;
use serde::Serialize;
use sodalis_protocol::Epoch;
use sodalis_sketch::{FlagSet, Kind, Service, Vector};

use crate::report::sensitivity::ScanSensitivity;
use crate::scan::noise::RaisedZones;
use crate::scan::row::COUNT_SCALE;
use crate::settings::MAX_PACKET_AGE_SECONDS;

/// The length at which the lists of [`Evidence`] are cut.
pub(crate) const MAX_LIST_LENGTH: usize = 1000;

/// The reasons for one epoch's votes.
#[derive(Clone, Default, PartialEq, Serialize)]
pub struct Evidence {
    /// Probe records from reportable sources.
    pub probe_count: u64,
    /// The 1,000 heaviest reported sources, heaviest first, with one entry for each rule.
    pub sources: Vec<SourceEvidence>,
    /// The 1,000 heaviest floods, heaviest first.
    pub flooded_destinations: Vec<FloodedDestination>,
    /// The other floods.
    #[serde(skip)]
    pub lighter_floods: Vec<FloodedDestination>,
    #[serde(skip)]
    pub flood_totals: FloodTotals,
    /// The epoch's [`crate::Counts::list_feeds`] with their packets. The caller of the detector adds them.
    #[serde(skip)]
    pub feeds: BTreeMap<u64, f32>,
    /// The last epoch that was not closed, or in which a collector began to lose records. The caller adds it too.
    #[serde(skip)]
    pub interrupted_epoch: Epoch,
    /// The thresholds that spoofed traffic raised.
    pub noise_floors: Vec<NoiseFloor>,
    pub warnings: Vec<Warning>,
    /// `None` until the member has received an IPv4 probe of its unused space.
    pub scan_sensitivity: Option<ScanSensitivity>,
}

impl Evidence {
    /// Returns the warnings of a kind that the `previous` epoch did not have.
    pub fn list_new_warnings(&self, previous: &Self) -> impl Iterator<Item = &Warning> {
        self.warnings.iter().filter(|&warning| {
            previous.warnings.iter().all(|known| discriminant(known) != discriminant(warning))
        })
    }

    /// Records the raised `zones` of a flood `vector`, or else of the scan rule.
    pub(crate) fn add_noise_floor(&mut self, vector: Option<Vector>, zones: RaisedZones) {
        if zones.source_count > 0 {
            self.noise_floors.push(NoiseFloor {
                kind: vector.map_or(Kind::Scan, |_| Kind::Flood),
                vector,
                prefix_count: zones.source_count,
                max_threshold: zones.max_floor.div_ceil(COUNT_SCALE),
            });
        }
    }
}

impl fmt::Debug for Evidence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Evidence(<redacted>)")
    }
}

/// Why one rule reported a /24 or /48.
#[derive(Clone, PartialEq, Serialize)]
pub struct SourceEvidence {
    pub prefix: IpNet,
    pub kind: Kind,
    pub vector: Option<Vector>,
    pub services: FlagSet<Service>,
    /// The count that reached the threshold: sampled flood packets in the flood window, or a lower
    /// bound on the probes in the scan window.
    pub count: u64,
    pub estimated_packets: u64,
    /// Distinct destination addresses, saturating at 16.
    pub destination_count: u64,
    /// Distinct destination ports, saturating at 16.
    pub port_count: u64,
}

/// A /24 or /48 of the member that one vector flooded, or a /16 or /32 under carpet bombing.
#[derive(Clone, PartialEq, Serialize)]
pub struct FloodedDestination {
    pub prefix: IpNet,
    pub vector: Vector,
    /// The rate above the baseline, with the noise of the threshold.
    pub packets_per_second: u64,
    /// The rate above the baseline.
    pub bits_per_second: u64,
    /// Whether the sources look random.
    pub spoofed: bool,
    /// The newest epoch in which records of the flood arrived. It stays in the list for the flood window.
    pub last_epoch: Epoch,
    /// The first and the last epoch in which the packets of those records flowed.
    #[serde(skip)]
    pub flow_epochs: [Epoch; 2],
}

/// The highest rates that all of a member's floods reached at the same time, in the flood window.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct FloodTotals {
    pub packets_per_second: u64,
    pub bits_per_second: u64,
}

/// A threshold that was raised above the noise of randomly spoofed sources.
#[derive(Clone, PartialEq, Serialize)]
pub struct NoiseFloor {
    pub kind: Kind,
    pub vector: Option<Vector>,
    /// The /24s or /48s whose threshold was raised.
    pub prefix_count: u64,
    /// The highest raised threshold, in probes or sampled packets.
    pub max_threshold: u64,
}

/// A condition that the member's operator should act on.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(tag = "warning", rename_all = "snake_case")]
pub enum Warning {
    UnusedSpaceOriginatesTraffic { record_count: u64, source: IpAddr },
    MissingTcpFlags { record_count: u64 },
    MemoryLimitReached { dropped_entry_count: u64 },
    RecordsTooOld { record_count: u64 },
}

impl fmt::Display for Warning {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::UnusedSpaceOriginatesTraffic { record_count, source } => write!(
                formatter,
                "{record_count} outbound records have a source in unused_space, such as {source}; \
                 the peers of a host in unused_space can be reported as scanners"
            ),
            Self::MissingTcpFlags { record_count } => write!(
                formatter,
                "{record_count} TCP records have no flags; probes are inferred from their ports, \
                 and SYN floods are not detected"
            ),
            Self::MemoryLimitReached { dropped_entry_count } => write!(
                formatter,
                "memory_limit_mib was reached and {dropped_entry_count} of the lightest entries \
                 were dropped; counts are lower bounds"
            ),
            Self::RecordsTooOld { record_count } => write!(
                formatter,
                "{record_count} records ended over {MAX_PACKET_AGE_SECONDS} s before their export, \
                 and count towards no flood; check the exporters' inactive timeouts and clocks"
            ),
        }
    }
}

/// Sorts `sources` heaviest first and cuts the list at its limit.
pub(crate) fn retain_heaviest_sources(sources: &mut Vec<SourceEvidence>) {
    sources.sort_by_key(|source| (source.prefix, source.vector, Reverse(source.count)));
    sources.dedup_by_key(|source| (source.prefix, source.vector));
    sources.sort_by_key(|source| Reverse(source.count));
    sources.truncate(MAX_LIST_LENGTH);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_warning_is_not_new_when_its_count_changes() {
        let create_evidence = |warnings| Evidence { warnings, ..Evidence::default() };
        let limit = Warning::MemoryLimitReached { dropped_entry_count: 1 };
        let previous = create_evidence(vec![Warning::MissingTcpFlags { record_count: 1 }]);
        let current = create_evidence(vec![Warning::MissingTcpFlags { record_count: 2 }, limit]);
        assert!(current.list_new_warnings(&previous).eq([&limit]));
    }
}
