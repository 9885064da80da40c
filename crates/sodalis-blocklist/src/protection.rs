//! The addresses that are never listed. Anyone can get an address released by spoofing it.

use std::fmt;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_detect::{MemberSettings, list_reserved_prefixes};
use sodalis_protocol::Configuration;

use super::AllowlistEntry;

/// The addresses in IANA's root hints file.
#[rustfmt::skip]
const ROOT_NAME_SERVERS: &[&str] = &[
    "198.41.0.4/32", "2001:503:ba3e::2:30/128",
    "170.247.170.2/32", "2801:1b8:10::b/128",
    "192.33.4.12/32", "2001:500:2::c/128",
    "199.7.91.13/32", "2001:500:2d::d/128",
    "192.203.230.10/32", "2001:500:a8::e/128",
    "192.5.5.241/32", "2001:500:2f::f/128",
    "192.112.36.4/32", "2001:500:12::d0d/128",
    "198.97.190.53/32", "2001:500:1::53/128",
    "192.36.148.17/32", "2001:7fe::53/128",
    "192.58.128.30/32", "2001:503:c27::2:30/128",
    "193.0.14.129/32", "2001:7fd::1/128",
    "199.7.83.42/32", "2001:500:9f::42/128",
    "202.12.27.33/32", "2001:dc3::35/128",
];

/// Google, Cloudflare, Quad9, OpenDNS and AdGuard, one line each.
#[rustfmt::skip]
const PUBLIC_RESOLVERS: &[&str] = &[
    "8.8.8.0/24", "8.8.4.0/24", "2001:4860:4860::/48",
    "1.1.1.0/24", "1.0.0.0/24", "2606:4700:4700::/48",
    "9.9.9.0/24", "149.112.112.0/24", "2620:fe::/48",
    "208.67.222.0/24", "208.67.220.0/24", "2620:119:35::/48", "2620:119:53::/48",
    "94.140.14.0/23", "2a10:50c0::/48",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProtectionReason {
    OwnAddressSpace,
    /// Added with `sodalis allowlist add`.
    Allowlist,
    /// In `detection.allowlist` of the gateway or the consortium.
    ConfiguredAllowlist,
    AggregatorNetwork,
    RootNameServer,
    PublicResolver,
    ReservedAddress,
}

impl fmt::Display for ProtectionReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::OwnAddressSpace => "this member's address space",
            Self::Allowlist => "the allowlist",
            Self::ConfiguredAllowlist => "detection.allowlist",
            Self::AggregatorNetwork => "an aggregator group's network",
            Self::RootNameServer => "a root name server",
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
        prefixes.sort_unstable();
        prefixes.dedup_by(|next, previous| previous.contains(&*next));
        Self(prefixes)
    }

    pub fn overlaps_prefix(&self, prefix: IpNet) -> bool {
        let index = self.0.partition_point(|member| member.broadcast() < prefix.network());
        self.0.get(index).is_some_and(|member| member.network() <= prefix.broadcast())
    }
}

pub fn list_protections(
    member: &MemberSettings,
    configuration: &Configuration,
    allowlist: &[AllowlistEntry],
) -> Vec<Protection> {
    let parse_all = |texts: &[&str]| -> Vec<IpNet> {
        texts.iter().map(|text| text.parse().expect("a valid constant")).collect()
    };
    let networks = configuration.groups.iter_by_group().flat_map(|(_, group)| &group.networks);
    let configured = [&member.detection.allowlist[..], &configuration.detection.allowlist];
    [
        (
            ProtectionReason::OwnAddressSpace,
            [&member.address_space[..], &member.unused_space].concat(),
        ),
        (ProtectionReason::Allowlist, allowlist.iter().map(|entry| entry.prefix).collect()),
        (ProtectionReason::ConfiguredAllowlist, configured.concat()),
        (ProtectionReason::AggregatorNetwork, networks.copied().collect()),
        (ProtectionReason::RootNameServer, parse_all(ROOT_NAME_SERVERS)),
        (ProtectionReason::PublicResolver, parse_all(PUBLIC_RESOLVERS)),
        (ProtectionReason::ReservedAddress, list_reserved_prefixes().collect()),
    ]
    .into_iter()
    .flat_map(|(reason, prefixes)| {
        prefixes.into_iter().map(move |prefix| Protection { prefix, reason })
    })
    .collect()
}
