//! What results say about a source, and the action that follows from it.

use std::io::{self, Write};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_sketch::{Flag, FlagSet, Kind, Role, Service, Source, Vector};

/// A stricter action is less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Block,
    /// The source is a server that an attacker abuses, so only the abused service is limited.
    RateLimit,
    /// The results do not rule out that the source is a reflector, nor name its vector.
    Monitor,
}

impl Action {
    pub const ALL: [Self; 3] = [Self::Block, Self::RateLimit, Self::Monitor];

    /// Returns the name used in JSON.
    pub fn get_name(self) -> &'static str {
        ["block", "rate_limit", "monitor"][self as usize]
    }
}

/// The union of the flags, and the highest levels, that some results state for a source or host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    pub min_members: u16,
    pub min_packets: u64,
    pub kinds: FlagSet<Kind>,
    pub vectors: FlagSet<Vector>,
    pub services: FlagSet<Service>,
    /// Whether a result has given the host the role of a reflector, also without naming its vector.
    #[serde(skip)]
    pub has_reflected: bool,
}

impl From<&Source> for Evidence {
    fn from(source: &Source) -> Self {
        let Source { min_members, min_packets, kinds, vectors, services, .. } = *source;
        Self { min_members, min_packets, kinds, vectors, services, has_reflected: false }
    }
}

impl Evidence {
    pub const CSV_HEADER: &str = "min_members,min_packets,kinds,vectors,services";

    /// Writes the columns of [`Self::CSV_HEADER`]. No field can contain a comma or a quote, or
    /// start a spreadsheet formula.
    pub fn write_csv_columns(&self, output: &mut impl Write) -> io::Result<()> {
        let (kinds, vectors, services) =
            (join_names(self.kinds), join_names(self.vectors), join_names(self.services));
        write!(output, "{},{},{kinds},{vectors},{services}", self.min_members, self.min_packets)
    }

    #[must_use]
    pub fn merge_with(self, other: Self) -> Self {
        fn unite_flags<F: Flag>(first: FlagSet<F>, second: FlagSet<F>) -> FlagSet<F> {
            FlagSet::from_bits(first.to_bits() | second.to_bits())
        }
        Self {
            min_members: self.min_members.max(other.min_members),
            min_packets: self.min_packets.max(other.min_packets),
            kinds: unite_flags(self.kinds, other.kinds),
            vectors: unite_flags(self.vectors, other.vectors),
            services: unite_flags(self.services, other.services),
            has_reflected: self.has_reflected || other.has_reflected,
        }
    }

    /// Returns the part of a source's evidence that applies to one of its hosts, which has `roles`.
    /// The levels stay those of the whole source.
    #[must_use]
    pub fn restrict_to_roles(self, roles: FlagSet<Role>) -> Self {
        let vectors = self.vectors.iter_flags();
        Self {
            kinds: roles.iter_flags().map(Role::get_kind).collect(),
            vectors: match vectors.filter(|it| roles.contains_flag(it.get_role())).collect() {
                vectors if has_reflection(vectors) || !roles.contains_flag(Role::Reflector) => {
                    vectors
                }
                // The members named different reflection vectors. With only its direct vectors,
                // this reflector would be blocked.
                _ => FlagSet::default(),
            },
            services: if roles.iter_flags().any(|role| role.get_kind() != Kind::Flood) {
                self.services
            } else {
                FlagSet::default()
            },
            has_reflected: roles.contains_flag(Role::Reflector),
            ..self
        }
    }

    /// Returns the evidence of the other rules than that for slow scans, unless there is only that.
    pub(crate) fn remove_slow_scan(self) -> Option<Self> {
        if !self.kinds.contains_flag(Kind::SlowScan) {
            return Some(self);
        }
        let kinds = FlagSet::from_iter(self.kinds.iter_flags().filter(|&it| it != Kind::SlowScan));
        (!kinds.is_empty()).then_some(Self { kinds, ..self })
    }

    /// Returns the evidence of the rule for slow scans, if there is any.
    pub(crate) fn select_slow_scan(self) -> Option<Self> {
        let (kinds, vectors) = (FlagSet::from_iter([Kind::SlowScan]), FlagSet::default());
        self.kinds.contains_flag(Kind::SlowScan).then_some(Self {
            kinds,
            vectors,
            has_reflected: false,
            ..self
        })
    }

    /// Returns each host of `source` with its own evidence. In a result of format version 1, which
    /// has no roles, that is the evidence of the whole source.
    pub fn list_hosts(source: &Source) -> impl Iterator<Item = (IpNet, Self)> {
        let evidence = Self::from(source);
        source.list_hosts().map(move |(host, roles)| {
            (host, roles.map_or(evidence, |roles| evidence.restrict_to_roles(roles)))
        })
    }

    pub fn get_action(&self) -> Action {
        let has_unnamed_flood = self.kinds.contains_flag(Kind::Flood) && self.vectors.is_empty();
        if has_reflection(self.vectors) {
            Action::RateLimit
        } else if self.kinds.is_empty() || has_unnamed_flood || self.has_reflected {
            Action::Monitor
        } else {
            Action::Block
        }
    }

    /// Returns the names of the services, vectors and kinds, such as `telnet scan`.
    pub fn format_flags(&self) -> String {
        let names = [join_names(self.services), join_names(self.vectors), join_names(self.kinds)];
        Vec::from_iter(names.into_iter().filter(|names| !names.is_empty())).join(" ")
    }
}

fn has_reflection(vectors: FlagSet<Vector>) -> bool {
    vectors.iter_flags().any(Vector::is_reflection)
}

/// Returns the names of `flags`, separated by spaces.
fn join_names<F: Flag>(flags: FlagSet<F>) -> String {
    Vec::from_iter(flags.iter_flags().map(F::get_name)).join(" ")
}

#[cfg(test)]
mod tests {
    use sodalis_sketch::Attributes;

    use super::*;

    /// Returns the action and the flags of a host with `roles`, in a /24 that scans Telnet and sends
    /// floods of `vectors`.
    fn describe_host(vectors: &[Vector], roles: &[Role]) -> (Action, String) {
        let attributes = (Attributes::default().with_kind(Kind::Scan).with_kind(Kind::Flood))
            .with_services([Service::Telnet].into_iter().collect())
            .with_vectors(vectors.iter().copied().collect());
        let mut source = Source::new("11.0.0.0/24".parse().unwrap(), 3, attributes);
        source.add_host("11.0.0.1/32".parse().unwrap(), roles.iter().copied().collect());
        let (_, evidence) = Evidence::list_hosts(&source).next().unwrap();
        (evidence.get_action(), evidence.format_flags())
    }

    #[test]
    fn host_has_only_the_evidence_of_its_own_roles() {
        for (roles, action, flags) in [
            (&[Role::Scanner][..], Action::Block, "telnet scan"),
            (&[Role::SlowScanner], Action::Block, "telnet slow_scan"),
            (&[Role::Flooder], Action::Block, "syn flood"),
            (&[Role::Reflector], Action::RateLimit, "ntp flood"),
            (&[Role::Scanner, Role::Flooder], Action::Block, "telnet syn scan flood"),
            (&[], Action::Monitor, ""),
        ] {
            assert_eq!(describe_host(&[Vector::Syn, Vector::Ntp], roles), (action, flags.into()));
        }
    }

    #[test]
    fn reflector_without_an_agreed_vector_is_not_blocked() {
        let (action, _) = describe_host(&[Vector::Syn], &[Role::Flooder, Role::Reflector]);
        assert_eq!(action, Action::Monitor);
    }

    #[test]
    fn direct_flood_in_another_epoch_does_not_get_such_a_reflector_blocked() {
        let (kinds, vectors) =
            (FlagSet::from_iter([Kind::Flood]), FlagSet::from_iter([Vector::Syn]));
        let source = Evidence { kinds, vectors, ..Evidence::default() };
        let [reflector, flooder] = [Role::Reflector, Role::Flooder]
            .map(|role| source.restrict_to_roles(FlagSet::from_iter([role])));
        assert_eq!(flooder.get_action(), Action::Block);
        for merged in [reflector.merge_with(flooder), flooder.merge_with(reflector)] {
            assert_eq!(merged.get_action(), Action::Monitor);
        }
    }
}
