//! The settings that `hash_version = 2` covers, which releases 0.2.0 and 0.3.0 wrote. These types
//! never change.

use std::collections::BTreeMap;

use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use serde::{Deserialize, Serialize};

use super::layout_key::LayoutKey;
use super::version1::{Group, Member, Timing};
use crate::version2::PerGroup;
use crate::{Digest, Epoch, GroupId, Name};

#[derive(Serialize, Deserialize)]
pub(super) struct Fields {
    hash_version: u32,
    consortium_id: Digest,
    version: u32,
    previous_hash: Digest,
    base_version: Option<u32>,
    first_epoch: Epoch,
    replaced_group: Option<GroupId>,
    monitored_prefix_count: usize,
    min_reporters: usize,
    min_contributors: usize,
    layout_key: LayoutKey,
    timing: Timing,
    layout: Layout,
    detection: Detection,
    groups: PerGroup<Group>,
    members: BTreeMap<Name, Member>,
}

#[derive(Serialize, Deserialize)]
struct Layout {
    ipv4_scope: Ipv4Net,
    ipv6_scope: Option<Ipv6Net>,
    ipv4_shard_count: Option<usize>,
    ipv6_shard_count: usize,
    ipv4_row_capacity: usize,
    ipv6_row_capacity: usize,
    max_expanded_prefixes: usize,
    max_probed_port: u16,
}

#[derive(Serialize, Deserialize)]
struct Detection {
    scan_window_seconds: u32,
    scan_min_probes: u32,
    flood_min_packets_per_second: u64,
    flood_min_sampled_packets: u32,
    scan_min_destinations: u32,
    scan_used_space: bool,
    flood_baseline_seconds: u32,
    flood_noise_packets_per_second: u64,
    flood_min_source_packets_per_second: u64,
    vote_lifetime_seconds: u32,
    vote_repeat_percent: u32,
    allowlist: Vec<IpNet>,
}
