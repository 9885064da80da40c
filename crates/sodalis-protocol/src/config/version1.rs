//! The settings that `hash_version = 1` covers, which release 0.1.0 wrote. These types never change.

use std::collections::BTreeMap;

use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use serde::{Deserialize, Serialize};

use super::ClockKind;
use super::layout_key::LayoutKey;
use crate::version2::PerGroup;
use crate::{Digest, Epoch, GroupId, Name, PublicKey};

#[derive(Serialize, Deserialize)]
pub(super) struct Fields {
    consortium_id: Digest,
    version: u32,
    previous_hash: Digest,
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
pub(super) struct Timing {
    clock: ClockKind,
    epoch_seconds: u64,
    upload_offset_ms: u64,
    seal_deadline_ms: u64,
    max_seal_deadline_ms: u64,
    vote_deadline_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Layout {
    ipv4_scope: Ipv4Net,
    ipv6_scope: Ipv6Net,
    ipv4_shard_count: usize,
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
    allowlist: Vec<IpNet>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Group {
    signing_key: PublicKey,
    authorities: Vec<String>,
    endpoints: Vec<String>,
    networks: Vec<IpNet>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Member {
    signing_key: PublicKey,
    authorities: Vec<String>,
}
