//! Everything that an evaluation opens.

mod encoded_merge;
mod encoding;
mod version1;
mod version2;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::attributes::OPENED_KIND_MASK;
use crate::{Activity, Attributes, FlagSet, Kind, Measure, Prefix, Role, Service, Vector};

/// An IPv4 /24 or IPv6 /48 that at least `min_reporters` members reported. So many members also
/// reported each kind, host, service, vector and level; a level of 0 means that none qualifies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Source {
    pub prefix: IpNet,
    /// The band of the number of reporters; see [`get_member_band`].
    pub min_members: u16,
    pub kinds: FlagSet<Kind>,
    /// IPv4 /32s or IPv6 /64s, in ascending order.
    pub hosts: Vec<IpNet>,
    /// The roles of each of `hosts`. Empty in [`FindingsFormat::Version1`].
    #[serde(default)]
    pub host_roles: Vec<FlagSet<Role>>,
    pub services: FlagSet<Service>,
    pub vectors: FlagSet<Vector>,
    /// 0 if and only if fewer than `min_reporters` members had room for the source's row.
    pub min_packets: u64,
    pub min_destinations: u64,
    pub min_ports: u64,
    pub min_flooded_destinations: u64,
}

impl Source {
    /// Returns a source without hosts.
    pub fn new(prefix: IpNet, min_members: u16, attributes: Attributes) -> Self {
        Self {
            prefix,
            min_members,
            kinds: FlagSet::from_bits(attributes.get_kinds().to_bits() & OPENED_KIND_MASK),
            hosts: Vec::new(),
            host_roles: Vec::new(),
            services: attributes.get_services(),
            vectors: attributes.get_vectors(),
            min_packets: attributes.get_measure(Measure::Packets),
            min_destinations: attributes.get_measure(Measure::Destinations),
            min_ports: attributes.get_measure(Measure::Ports),
            min_flooded_destinations: attributes.get_measure(Measure::FloodedDestinations),
        }
    }

    /// Appends `host`, which must follow all earlier hosts.
    pub fn add_host(&mut self, host: IpNet, roles: FlagSet<Role>) {
        self.hosts.push(host);
        self.host_roles.push(roles);
        if roles.contains_flag(Role::SlowScanner) {
            self.kinds.insert_flag(Kind::SlowScan);
        }
    }

    fn has_slow_scanner(&self) -> bool {
        self.host_roles.iter().any(|roles| roles.contains_flag(Role::SlowScanner))
    }

    /// Appends `hosts`, each with all roles that the kinds and vectors of `self` imply.
    #[must_use]
    pub fn with_hosts(mut self, hosts: impl IntoIterator<Item = IpNet>) -> Self {
        let roles = self.get_attributes().get_roles();
        hosts.into_iter().for_each(|host| self.add_host(host, roles));
        self
    }

    /// Returns each host with its roles, which are `None` in [`FindingsFormat::Version1`].
    pub fn list_hosts(&self) -> impl Iterator<Item = (IpNet, Option<FlagSet<Role>>)> {
        self.hosts
            .iter()
            .enumerate()
            .map(|(index, &host)| (host, self.host_roles.get(index).copied()))
    }

    /// Returns a copy that has only the hosts for which `is_selected` holds.
    pub fn select_hosts(&self, is_selected: impl Fn(IpNet) -> bool) -> Self {
        let (hosts, roles): (_, Vec<_>) =
            self.list_hosts().filter(|&(host, _)| is_selected(host)).unzip();
        Self { hosts, host_roles: roles.into_iter().flatten().collect(), ..*self }
    }

    fn get_measures(&self) -> impl Iterator<Item = (Measure, u64)> {
        let values = [
            self.min_packets,
            self.min_destinations,
            self.min_ports,
            self.min_flooded_destinations,
        ];
        Measure::ALL.into_iter().zip(values)
    }

    /// The inverse of [`Source::new`].
    pub fn get_attributes(&self) -> Attributes {
        let flags = Attributes::default().with_kinds(self.kinds).with_vectors(self.vectors);
        self.get_measures()
            .fold(flags.with_services(self.services), |attributes, (measure, value)| {
                attributes.with_measure(measure, value)
            })
    }

    fn validate_fields(&self, format: FindingsFormat) -> Result<(), FindingsError> {
        let prefix = self.prefix;
        let expected = if format == FindingsFormat::Version1 { 0 } else { self.hosts.len() };
        if self.host_roles.len() != expected {
            return Err(FindingsError::RoleCount {
                prefix,
                actual: self.host_roles.len(),
                expected,
            });
        }
        if self.kinds.contains_flag(Kind::SlowScan) != self.has_slow_scanner() {
            return Err(FindingsError::SlowScanMismatch { prefix });
        }
        check_prefix("sources", prefix, |source| source.level.is_source())?;
        check_order("hosts", &self.hosts, |&host| host)?;
        for &host in &self.hosts {
            check_prefix("hosts", host, |parsed| parsed.level.is_host() && prefix.contains(&host))?;
        }
        let is_level =
            |measure: Measure, value| value == 0 || measure.get_thresholds().contains(&value);
        match self.get_measures().find(|&(measure, value)| !is_level(measure, value)) {
            Some((measure, value)) => Err(FindingsError::InvalidLevel { prefix, measure, value }),
            None => Ok(()),
        }
    }
}

/// Returns the bands above `min_reporters` that are opened: 5, 10, 20 and so on, up to half of
/// `contributor_count`.
pub fn list_upper_bands(
    contributor_count: usize,
    min_reporters: usize,
) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(5), |band| Some(band * 2))
        .take_while(move |&band| band <= contributor_count / 2)
        .filter(move |&band| band > min_reporters)
}

/// Returns the `min_members` of a released source that has `reporter_count` votes.
pub fn get_member_band(
    reporter_count: usize,
    contributor_count: usize,
    min_reporters: usize,
) -> u16 {
    let bands = list_upper_bands(contributor_count, min_reporters);
    bands.take_while(|&band| band <= reporter_count).last().unwrap_or(min_reporters) as u16
}

/// A shard that failed the density check or a row check, and counted as no votes from that level on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvalidShard {
    /// The member's index among the epoch's contributors.
    pub contributor_index: usize,
    pub shard: usize,
}

/// The encoding whose hash the groups signed. Its number is the first byte of the encoded findings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "u8", try_from = "u8")]
pub enum FindingsFormat {
    /// It has no host roles and no reflection ports, and its last vector is [`Vector::Gre`].
    Version1 = 1,
    #[default]
    Version2 = 2,
}

impl From<FindingsFormat> for u8 {
    fn from(format: FindingsFormat) -> Self {
        format as u8
    }
}

impl TryFrom<u8> for FindingsFormat {
    type Error = FindingsError;

    fn try_from(version: u8) -> Result<Self, FindingsError> {
        match version {
            1 => Ok(Self::Version1),
            2 => Ok(Self::Version2),
            _ => Err(FindingsError::UnknownVersion(version)),
        }
    }
}

/// The result of one shard or of a whole epoch. Every list is in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    pub format: FindingsFormat,
    pub sources: Vec<Source>,
    /// The opened prefixes that are neither sources nor hosts.
    pub intermediate_prefixes: Vec<IpNet>,
    pub activity: Activity,
    /// Whether [`Activity::incomplete_reports`] is set, a source had fewer than `min_reporters`
    /// rows, or a level exceeded `max_expanded_prefixes`.
    pub truncated: bool,
    pub invalid_shards: Vec<InvalidShard>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FindingsError {
    #[error("{field}[{index}] is repeated or out of ascending order")]
    Unordered { field: &'static str, index: usize },
    #[error("{prefix} is not a valid element of {field}")]
    InvalidPrefix { field: &'static str, prefix: IpNet },
    #[error("source {prefix} has {value} for {measure:?}, which is not a level")]
    InvalidLevel { prefix: IpNet, measure: Measure, value: u64 },
    #[error("source {prefix} has {actual} elements in host_roles, expected {expected}")]
    RoleCount { prefix: IpNet, actual: usize, expected: usize },
    #[error("source {prefix} must have the kind slow_scan if and only if a host is a slow_scanner")]
    SlowScanMismatch { prefix: IpNet },
    #[error("findings of format version 1 cannot have reflection ports or a vector after gre")]
    UnsupportedInVersion1,
    #[error("activity has an unordered or repeated flood, or a value that is not a level")]
    InvalidActivity,
    #[error("the findings have format version {0}, expected 1 or 2")]
    UnknownVersion(u8),
    #[error("the encoded findings are malformed: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("the encoded findings are not in canonical form")]
    NotCanonical,
}

impl Findings {
    /// Combines the findings of distinct shards, in any order.
    pub fn merge_shards(shards: Vec<Self>) -> Self {
        let encoded_shards: Vec<_> = shards.iter().map(Self::encode_bytes).collect();
        let merged =
            Self::merge_encoded(&encoded_shards).and_then(|bytes| Self::decode_bytes(&bytes));
        merged.expect("the findings are valid, and of distinct shards")
    }

    /// Checks that `self` is canonical, so that no other valid value has the same encoding.
    pub fn validate_fields(&self) -> Result<(), FindingsError> {
        check_order("sources", &self.sources, |source| source.prefix)?;
        self.sources.iter().try_for_each(|source| source.validate_fields(self.format))?;
        check_order("intermediate_prefixes", &self.intermediate_prefixes, |&prefix| prefix)?;
        for &network in &self.intermediate_prefixes {
            check_prefix("intermediate_prefixes", network, |prefix| {
                !prefix.level.is_source() && !prefix.level.is_host()
            })?;
        }
        check_order("invalid_shards", &self.invalid_shards, |&shard| shard)?;
        let activity = &self.activity;
        check_order("probed_ports", &activity.probed_ports, |&port| port)?;
        check_order("reflection_ports", &activity.reflection_ports, |&port| port)?;
        let canonical = Activity {
            probed_ports: activity.probed_ports.clone(),
            reflection_ports: activity.reflection_ports.clone(),
            ..Activity::from_summary(activity.to_votes().encode_summary())
        };
        if canonical != *activity {
            return Err(FindingsError::InvalidActivity);
        }
        if self.format == FindingsFormat::Version1 && !version1::can_encode(self) {
            return Err(FindingsError::UnsupportedInVersion1);
        }
        Ok(())
    }
}

fn check_order<T, K: Ord>(
    field: &'static str,
    items: &[T],
    get_key: impl Fn(&T) -> K,
) -> Result<(), FindingsError> {
    match items.windows(2).position(|pair| get_key(&pair[0]) >= get_key(&pair[1])) {
        Some(index) => Err(FindingsError::Unordered { field, index: index + 1 }),
        None => Ok(()),
    }
}

fn check_prefix(
    field: &'static str,
    prefix: IpNet,
    is_allowed: impl Fn(Prefix) -> bool,
) -> Result<(), FindingsError> {
    if Prefix::from_network(prefix).is_some_and(is_allowed) {
        Ok(())
    } else {
        Err(FindingsError::InvalidPrefix { field, prefix })
    }
}
