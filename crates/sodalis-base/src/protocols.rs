//! The three protocols between processes, each of which has its own version.
//!
//! New fields and calls need no new version. A release increments a version only if its peers must
//! know the difference, and keeps the previous one in the range for as long as it can serve it.

use std::ops::RangeInclusive;

use crate::Party;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// From a member's process to a node.
    Gateway,
    /// From a collector to its gateway.
    Collector,
    /// Between nodes, of one group or of two, and from an operator's commands.
    Group,
}

impl Protocol {
    /// Returns the protocols in which a process of `party` calls others.
    pub fn list_called(party: &Party) -> &'static [Self] {
        match party {
            Party::Member(_) => &[Self::Gateway, Self::Collector],
            Party::Group(_) => &[Self::Group],
        }
    }

    /// Returns the protocols that a process of `party` serves. Each caller has at most one of them.
    pub fn list_served(party: &Party) -> &'static [Self] {
        match party {
            // The check of certificates then refuses a node, with a cause that is not the version.
            Party::Member(_) => &[Self::Collector, Self::Group],
            Party::Group(_) => &[Self::Group, Self::Gateway],
        }
    }

    /// Returns the protocol's name, and the versions that this release supports.
    fn get_versions(self) -> (&'static str, RangeInclusive<u32>) {
        match self {
            Self::Gateway => ("gateway", 1..=1),
            Self::Collector => ("collector", 1..=1),
            Self::Group => ("group", 1..=1),
        }
    }
}

/// Returns the ALPN name of each supported version of `protocols`, the newest version first.
pub fn list_protocol_names(protocols: &[Protocol]) -> impl Iterator<Item = String> {
    protocols.iter().flat_map(|protocol| {
        let (name, versions) = protocol.get_versions();
        versions.rev().map(move |version| format!("sodalis-{name}/{version}"))
    })
}
