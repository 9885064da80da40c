//! The addresses that are never listed. Anyone can get an address released by spoofing it.

use std::fmt;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
pub use sodalis_detect::canonicalize_prefix;
use sodalis_detect::{MemberSettings, list_reserved_prefixes};
use sodalis_protocol::{Consortium, Epoch};

use super::AllowlistEntry;
use crate::name_servers::{
    PUBLIC_RESOLVERS, ROOT_NAME_SERVERS, TLD_NAME_SERVERS, parse_built_in_list,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProtectionReason {
    OwnAddressSpace,
    /// Added with `sodalis allowlist add`.
    Allowlist,
    /// In `detection.allowlist` of the gateway or the consortium.
    ConfiguredAllowlist,
    /// In a list that `blocklist.exclude_tags` names.
    ExcludedTag,
    AggregatorNetwork,
    RootNameServer,
    TldNameServer,
    PublicResolver,
    ReservedAddress,
}

impl fmt::Display for ProtectionReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::OwnAddressSpace => "this member's address space",
            Self::Allowlist => "the allowlist",
            Self::ConfiguredAllowlist => "detection.allowlist",
            Self::ExcludedTag => "blocklist.exclude_tags",
            Self::AggregatorNetwork => "an aggregator group's network",
            Self::RootNameServer => "a root name server",
            Self::TldNameServer => "a top-level domain's name server",
            Self::PublicResolver => "a public resolver",
            Self::ReservedAddress => "private or reserved addresses",
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Protection {
    pub prefix: IpNet,
    pub reason: ProtectionReason,
}

/// Disjoint prefixes in ascending order.
#[derive(Default)]
pub struct PrefixSet(Vec<IpNet>);

impl PrefixSet {
    pub fn new(prefixes: impl IntoIterator<Item = IpNet>) -> Self {
        let mut prefixes: Vec<_> = prefixes.into_iter().map(|prefix| prefix.trunc()).collect();
        // This sort takes linear time for the long, sorted list of a tag.
        prefixes.sort();
        prefixes.dedup_by(|next, previous| previous.contains(&*next));
        Self(prefixes)
    }

    /// Returns a function that takes prefixes in ascending order, and tells whether each overlaps the set.
    pub fn create_overlap_test(&self) -> impl FnMut(IpNet) -> bool {
        let mut members = self.0.iter().peekable();
        move |prefix| {
            while members.next_if(|member| **member < prefix && !member.contains(&prefix)).is_some()
            {
            }
            members.peek().is_some_and(|&member| *member < prefix || prefix.contains(member))
        }
    }
}

/// Returns the `items` that overlap `range`. Their prefixes must be disjoint and in ascending order.
pub fn find_overlapping<T>(items: &[T], range: IpNet, get_prefix: impl Fn(&T) -> IpNet) -> &[T] {
    let start = items.partition_point(|item| get_prefix(item) < range);
    match start.checked_sub(1).filter(|&index| get_prefix(&items[index]).contains(&range)) {
        Some(index) => &items[index..start],
        None => {
            let inside = items[start..].iter().take_while(|item| range.contains(&get_prefix(item)));
            &items[start..start + inside.count()]
        }
    }
}

/// Covers the version of `consortium` that governs `epoch`, and all later ones: a version protects
/// its prefixes as soon as it is known, and removes a protection only when it starts.
pub fn list_protections(
    member: &MemberSettings,
    consortium: &Consortium,
    epoch: Epoch,
    allowlist: &[AllowlistEntry],
    root_zone: &[IpNet],
) -> Vec<Protection> {
    let governing_version = consortium.get_configuration(epoch).version;
    let (mut networks, mut configured) = (Vec::new(), member.detection.allowlist.clone());
    for configuration in consortium.list_effective_versions() {
        if configuration.version >= governing_version {
            let groups = configuration.groups.iter_by_group();
            networks.extend(groups.flat_map(|(_, group)| &group.networks));
            configured.extend(&configuration.detection.allowlist);
        }
    }
    // An IPv4-mapped network admits no node, and evades the limit on the size of IPv4 networks.
    networks.retain(|&network| canonicalize_prefix(network) == network);
    for prefixes in [&mut networks, &mut configured] {
        prefixes.sort_unstable();
        prefixes.dedup();
    }
    [
        (
            ProtectionReason::OwnAddressSpace,
            [&member.address_space[..], &member.unused_space].concat(),
        ),
        (ProtectionReason::Allowlist, allowlist.iter().map(|entry| entry.prefix).collect()),
        (ProtectionReason::ConfiguredAllowlist, configured),
        (ProtectionReason::AggregatorNetwork, networks),
        (ProtectionReason::RootNameServer, parse_built_in_list(ROOT_NAME_SERVERS)),
        (
            ProtectionReason::TldNameServer,
            [&parse_built_in_list(TLD_NAME_SERVERS), root_zone].concat(),
        ),
        (ProtectionReason::PublicResolver, parse_built_in_list(PUBLIC_RESOLVERS)),
        (ProtectionReason::ReservedAddress, list_reserved_prefixes().collect()),
    ]
    .into_iter()
    .flat_map(|(reason, prefixes)| {
        prefixes
            .into_iter()
            .map(move |prefix| Protection { prefix: canonicalize_prefix(prefix), reason })
    })
    .collect()
}
