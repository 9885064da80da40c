//! What a total is about, and the numbers that it has.

use serde::{Deserialize, Serialize};
use sodalis_blocklist::Asn;
use sodalis_sketch::{Flag, Port, Protocol, Service, Vector};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dimension {
    Port = 1,
    Service = 2,
    Vector = 3,
    Asn = 4,
}

/// The dimension in the upper half, and a value of it in the lower. The file has these numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Subject(pub(super) u64);

impl Subject {
    /// Its `epochs` are all published ones.
    pub const ALL_SOURCES: Self = Self(0);
    /// Its `epochs` are those that were added while the gateway had a database.
    pub(super) const SOURCES_WITH_ASN: Self = Self(1);

    pub(super) fn new(dimension: Dimension, value: u32) -> Self {
        Self((dimension as u64) << 32 | u64::from(value))
    }

    pub(super) fn get_dimension(self) -> Option<Dimension> {
        let dimensions = [Dimension::Port, Dimension::Service, Dimension::Vector, Dimension::Asn];
        dimensions.into_iter().find(|&dimension| dimension as u64 == self.0 >> 32)
    }

    pub(super) fn find_asn(self) -> Option<u32> {
        (self.get_dimension() == Some(Dimension::Asn)).then_some(self.0 as u32)
    }

    /// Returns the subject whose `epochs` are those in which `dimension` was recorded.
    pub(super) fn get_coverage(dimension: Option<Dimension>) -> Self {
        if dimension == Some(Dimension::Asn) { Self::SOURCES_WITH_ASN } else { Self::ALL_SOURCES }
    }

    /// Returns the value as a query states it, unless only a later release knows it.
    pub(super) fn format_key(self) -> Option<String> {
        let value = self.0 as u32 as usize;
        Some(match self.get_dimension()? {
            Dimension::Port => {
                Port { protocol: *Protocol::ALL.get(value >> 16)?, number: value as u16 }
                    .to_string()
            }
            Dimension::Service => Service::ALL.get(value)?.to_string(),
            Dimension::Vector => Vector::ALL.get(value)?.to_string(),
            Dimension::Asn => value.to_string(),
        })
    }
}

impl From<Port> for Subject {
    fn from(Port { protocol, number }: Port) -> Self {
        Self::new(Dimension::Port, (protocol.get_index() as u32) << 16 | u32::from(number))
    }
}

impl From<Service> for Subject {
    fn from(service: Service) -> Self {
        Self::new(Dimension::Service, service.get_index() as u32)
    }
}

impl From<Vector> for Subject {
    fn from(vector: Vector) -> Self {
        Self::new(Dimension::Vector, vector.get_index() as u32)
    }
}

impl From<Asn> for Subject {
    fn from(asn: Asn) -> Self {
        Self::new(Dimension::Asn, asn.0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// The epochs whose results name the subject.
    pub epochs: u64,
    /// The sum of its sources over those epochs. No result states the sources of a port.
    pub releases: u64,
    pub peak_sources: u64,
    /// The highest flood rate of a vector that several members reached.
    pub peak_packets_per_second: u64,
}

impl Totals {
    pub(super) fn from_result(source_count: u64, peak_packets_per_second: u64) -> Self {
        Self {
            epochs: 1,
            releases: source_count,
            peak_sources: source_count,
            peak_packets_per_second,
        }
    }

    pub(super) fn add_totals(&mut self, other: Self) {
        self.epochs += other.epochs;
        self.releases += other.releases;
        self.peak_sources = self.peak_sources.max(other.peak_sources);
        self.peak_packets_per_second =
            self.peak_packets_per_second.max(other.peak_packets_per_second);
    }

    /// Returns the mean number of sources in an epoch, or for a port the share of the epochs.
    pub fn compute_mean(&self, dimension: Option<Dimension>, published_epochs: u64) -> Option<f64> {
        let sum = if dimension == Some(Dimension::Port) { self.epochs } else { self.releases };
        (published_epochs > 0).then(|| sum as f64 / published_epochs as f64)
    }
}
