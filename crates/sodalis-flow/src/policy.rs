//! Which exporters are accepted, and how their records are corrected and filtered.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;

use ipnet::IpNet;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::address_space::AddressSpace;
use crate::{Direction, ExporterId, FlowRecord};

/// The longest supported active timeout. A shorter default would turn steady flows into bursts.
const DEFAULT_EXPORT_INTERVAL_SECONDS: u32 = 60;
const MAX_EXPORT_INTERVAL_SECONDS: u32 = 1800;

/// Which observation point of a packet counts. A record without a direction always counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DirectionFilter {
    Ingress,
    Egress,
    Any,
}

/// One `[[exporters]]` table of a configuration file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExporterSettings {
    /// The address or prefix from which datagrams arrive, or an sFlow agent address.
    #[serde(deserialize_with = "deserialize_address_or_prefix")]
    pub address: IpNet,
    /// Replaces the exported interval.
    pub sampling_interval: Option<NonZeroU32>,
    /// Applies while the export states no interval.
    pub default_sampling_interval: Option<NonZeroU32>,
    /// The seconds of traffic that a record without times covers: the exporter's active timeout, or the
    /// period at which it flushes its cache.
    #[serde(default, deserialize_with = "deserialize_export_interval")]
    pub export_interval: Option<u32>,
    /// If not empty, only records with one of these input interface indexes count.
    #[serde(default)]
    pub external_interfaces: Vec<u32>,
    /// Defaults to `ingress` with `external_interfaces`, and to `any` without.
    pub direction: Option<DirectionFilter>,
    /// Destinations that another feed covers.
    #[serde(default)]
    pub ignored_destinations: Vec<IpNet>,
    /// Shares templates between source ports, for a proxy or NAT that changes them.
    #[serde(default)]
    pub ignore_source_port: bool,
}

fn deserialize_address_or_prefix<'de, D: Deserializer<'de>>(input: D) -> Result<IpNet, D::Error> {
    let text = String::deserialize(input)?;
    let prefix = text.trim().parse().or_else(|_| text.trim().parse::<IpAddr>().map(IpNet::from));
    prefix.map_err(|_| D::Error::custom(format!("{text:?} is not an IP address or prefix")))
}

fn deserialize_export_interval<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<u32>, D::Error> {
    match Option::deserialize(input)? {
        Some(seconds) if !(1..=MAX_EXPORT_INTERVAL_SECONDS).contains(&seconds) => {
            Err(D::Error::custom(format!(
                "export_interval is {seconds}, expected 1 to {MAX_EXPORT_INTERVAL_SECONDS} seconds"
            )))
        }
        seconds => Ok(seconds),
    }
}

impl ExporterSettings {
    pub(crate) fn get_export_interval_millis(&self) -> u32 {
        self.export_interval.unwrap_or(DEFAULT_EXPORT_INTERVAL_SECONDS).saturating_mul(1000)
    }

    /// Returns a hash of the settings that change the rates of the exporter's traffic, or 0 if it has none. It does
    /// not change between processes.
    pub(crate) fn hash_rate_settings(&self) -> u64 {
        let intervals = [self.sampling_interval, self.default_sampling_interval];
        let words = (intervals.into_iter().map(|it| it.map_or(0, u32::from)))
            .chain([
                self.export_interval.unwrap_or(0),
                self.direction.map_or(0, |it| it as u32 + 1),
            ])
            .chain(self.external_interfaces.iter().map(|index| index.wrapping_add(1)))
            .map(u64::from);
        let prefixes = (self.ignored_destinations.iter())
            .map(|it| ExporterId::from(it.addr()).0 << 8 | u64::from(it.prefix_len()));
        words
            .chain(prefixes)
            .fold(0, |hash, word| (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29))
    }

    pub(crate) fn corrects_records(&self) -> bool {
        self.sampling_interval.or(self.default_sampling_interval).is_some()
    }

    #[inline]
    pub(crate) fn correct_interval(&self, exported: Option<NonZeroU32>) -> Option<NonZeroU32> {
        self.sampling_interval.or(exported).or(self.default_sampling_interval)
    }

    pub(crate) fn filters_records(&self) -> bool {
        !self.external_interfaces.is_empty()
            || !self.ignored_destinations.is_empty()
            || self.direction.is_some()
    }

    pub(crate) fn accepts_record(&self, record: &FlowRecord) -> bool {
        self.accepts_interface(record.input_interface)
            && self.accepts_direction(record.direction)
            && !self.ignored_destinations.iter().any(|prefix| prefix.contains(&record.dst_addr))
    }

    #[inline]
    pub(crate) fn accepts_interface(&self, input_interface: Option<u32>) -> bool {
        let interfaces = &self.external_interfaces;
        interfaces.is_empty() || input_interface.is_some_and(|id| interfaces.contains(&id))
    }

    #[inline]
    pub(crate) fn accepts_direction(&self, direction: Option<Direction>) -> bool {
        let rejected_direction = match self.direction {
            Some(DirectionFilter::Ingress) => Some(Direction::Egress),
            Some(DirectionFilter::Egress) => Some(Direction::Ingress),
            Some(DirectionFilter::Any) => None,
            None => (!self.external_interfaces.is_empty()).then_some(Direction::Egress),
        };
        direction.is_none() || direction != rejected_direction
    }
}

/// The settings of all exporters. The default accepts any exporter and changes no record.
#[derive(Clone, Debug)]
pub struct ExporterPolicy {
    /// Longest prefix first.
    exporters: Vec<Arc<ExporterSettings>>,
    accepts_unlisted: bool,
    /// Whether records are prepared for detection, or else returned as exported. Inference takes
    /// templates and intervals from other messages, and normalizes biflows, events and totals.
    pub(crate) allows_inference: bool,
    pub(crate) address_space: Option<AddressSpace>,
}

impl Default for ExporterPolicy {
    fn default() -> Self {
        Self {
            exporters: Vec::new(),
            accepts_unlisted: true,
            allows_inference: false,
            address_space: None,
        }
    }
}

impl ExporterPolicy {
    /// Accepts only `exporters`, or only loopback addresses if the list is empty. The longest
    /// matching prefix selects an exporter's settings.
    pub fn new(mut exporters: Vec<ExporterSettings>) -> Self {
        exporters.sort_by_key(|settings| std::cmp::Reverse(settings.address.prefix_len()));
        let exporters = exporters.into_iter().map(Arc::new).collect();
        Self { exporters, accepts_unlisted: false, allows_inference: true, ..Self::default() }
    }

    /// Makes the decoder read the packets inside the member's tunnels, and warn about an exporter
    /// that has no record addressed to `prefixes`.
    pub fn with_address_space(self, prefixes: Vec<IpNet>) -> Self {
        Self { address_space: Some(AddressSpace::new(prefixes)), ..self }
    }

    pub(crate) fn replace_exporters(&mut self, exporters: Vec<ExporterSettings>) {
        self.exporters = Self::new(exporters).exporters;
    }

    pub(crate) fn accept_unlisted(self) -> Self {
        Self { accepts_unlisted: true, ..self }
    }

    /// Returns the settings of `exporter` when it sends from `source`, or `None` if `source` is
    /// not accepted. The two differ only for sFlow, which names its agent.
    pub(crate) fn find_settings(
        &self,
        source: IpAddr,
        exporter: IpAddr,
    ) -> Option<Arc<ExporterSettings>> {
        let find = |address| self.exporters.iter().find(|entry| entry.address.contains(&address));
        let is_accepted = self.accepts_unlisted
            || find(source).is_some()
            || (self.exporters.is_empty() && source.is_loopback());
        // Of two equally long prefixes, the agent's applies.
        let matches = [find(source), find(exporter)].into_iter().flatten();
        let longest = matches.max_by_key(|entry| {
            std::cmp::Reverse(entry.address.max_prefix_len() - entry.address.prefix_len())
        });
        is_accepted.then(|| longest.cloned().unwrap_or_default())
    }
}
