//! The released part of a result, as its JSON shows it, and the comparison with the ground truth.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// What a result releases. It deserializes from a whole result, and ignores the other fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    #[serde(default)]
    pub sources: Vec<Source>,
    #[serde(default)]
    pub intermediate_prefixes: Vec<IpNet>,
    #[serde(default)]
    pub activity: Activity,
}

/// The part of the epoch-wide activity that does not depend on the filler.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    pub probed_ports: BTreeSet<String>,
    pub floods: BTreeSet<Flood>,
    pub reflection_ports: BTreeSet<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Flood {
    pub vector: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub prefix: IpNet,
    pub min_members: usize,
    pub kinds: BTreeSet<String>,
    pub hosts: Vec<IpNet>,
    pub host_roles: Vec<BTreeSet<String>>,
    pub services: BTreeSet<String>,
    pub vectors: BTreeSet<String>,
    pub min_packets: u64,
    pub min_destinations: u64,
    pub min_ports: u64,
    pub min_flooded_destinations: u64,
}

impl Activity {
    fn list_names(&self) -> BTreeSet<String> {
        let floods = self.floods.iter().map(|flood| format!("{} flood", flood.vector));
        let ports = self.reflection_ports.iter().map(|port| format!("reflection from port {port}"));
        self.probed_ports.iter().cloned().chain(floods).chain(ports).collect()
    }
}

impl Source {
    fn list_hosts(&self) -> impl Iterator<Item = (&IpNet, &BTreeSet<String>)> {
        self.hosts.iter().zip(&self.host_roles)
    }

    /// Returns whether `self` has the band of `expected`, and no detail that `expected` lacks.
    fn is_reduction_of(&self, expected: &Self) -> bool {
        self.min_members == expected.min_members
            && self.kinds.is_subset(&expected.kinds)
            && self.hosts.len() == self.host_roles.len()
            && self.list_hosts().all(|host| expected.list_hosts().any(|other| other == host))
            && self.services.is_subset(&expected.services)
            && self.vectors.is_subset(&expected.vectors)
            && self.min_packets <= expected.min_packets
            && self.min_destinations <= expected.min_destinations
            && self.min_ports <= expected.min_ports
            && self.min_flooded_destinations <= expected.min_flooded_destinations
    }
}

/// How much of the detail under a released source a result must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detail {
    Complete,
    /// The members' row tables overflow, which may cost detail but no source.
    Partial,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Difference {
    #[error("source {0} is missing")]
    MissingSource(IpNet),
    #[error("source {0} is released, but is not in the ground truth or is repeated")]
    UnexpectedSource(IpNet),
    #[error("got {actual:?}, expected {expected:?}")]
    WrongSource { actual: Box<Source>, expected: Box<Source> },
    #[error("intermediate prefix {0} is missing")]
    MissingIntermediatePrefix(IpNet),
    #[error("intermediate prefix {0} is released, but is not in the ground truth")]
    UnexpectedIntermediatePrefix(IpNet),
    #[error("activity {0} is missing")]
    MissingActivity(String),
    #[error("activity {0} is released, but is not in the ground truth")]
    UnexpectedActivity(String),
}

impl Findings {
    /// Returns every way in which `self` differs from `expected`.
    pub fn list_differences(&self, expected: &Self, detail: Detail) -> Vec<Difference> {
        let mut differences = Vec::new();
        let mut unmatched: BTreeMap<IpNet, &Source> =
            expected.sources.iter().map(|source| (source.prefix, source)).collect();
        for actual in &self.sources {
            match unmatched.remove(&actual.prefix) {
                None => differences.push(Difference::UnexpectedSource(actual.prefix)),
                Some(expected) if actual == expected => {}
                Some(expected) if detail == Detail::Partial && actual.is_reduction_of(expected) => {
                }
                Some(expected) => differences.push(Difference::WrongSource {
                    actual: Box::new(actual.clone()),
                    expected: Box::new(expected.clone()),
                }),
            }
        }
        differences.extend(unmatched.into_keys().map(Difference::MissingSource));

        let [actual_names, expected_names] =
            [self, expected].map(|findings| findings.activity.list_names());
        differences.extend(
            actual_names.difference(&expected_names).cloned().map(Difference::UnexpectedActivity),
        );
        differences.extend(
            expected_names.difference(&actual_names).cloned().map(Difference::MissingActivity),
        );

        let [actual, expected] = [self, expected].map(|findings| {
            findings.intermediate_prefixes.iter().copied().collect::<BTreeSet<_>>()
        });
        differences.extend(
            actual.difference(&expected).copied().map(Difference::UnexpectedIntermediatePrefix),
        );
        if detail == Detail::Complete {
            differences.extend(
                expected.difference(&actual).copied().map(Difference::MissingIntermediatePrefix),
            );
        }
        differences
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_findings(prefix: &str, hosts: &[&str]) -> Findings {
        let host_roles = vec![BTreeSet::new(); hosts.len()];
        let hosts = hosts.iter().map(|host| host.parse().unwrap()).collect();
        let source =
            Source { prefix: prefix.parse().unwrap(), hosts, host_roles, ..Source::default() };
        Findings { sources: vec![source], ..Findings::default() }
    }

    #[test]
    fn partial_detail_permits_only_missing_detail() {
        let complete = create_findings("11.0.0.0/24", &["11.0.0.1/32"]);
        let reduced = create_findings("11.0.0.0/24", &[]);
        assert_eq!(reduced.list_differences(&complete, Detail::Partial), []);
        assert_eq!(reduced.list_differences(&complete, Detail::Complete).len(), 1);
        assert_eq!(complete.list_differences(&reduced, Detail::Partial).len(), 1);

        let other = create_findings("11.0.1.0/24", &[]);
        let expected = [
            Difference::UnexpectedSource(other.sources[0].prefix),
            Difference::MissingSource(reduced.sources[0].prefix),
        ];
        assert_eq!(other.list_differences(&reduced, Detail::Partial), expected);
    }
}
