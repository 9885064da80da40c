//! Configurations with `hash_version = 1`, which release 0.1.0 wrote. These types never change.
//!
//! Their hash covers only the settings of that release, and every later setting has its default.

use std::collections::BTreeMap;

use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};

use super::{ClockKind, Configuration, LayoutKey};
use crate::{Digest, Epoch, GroupId, Name, PerGroup, PublicKey};

pub(super) fn get_hash_version() -> u32 {
    1
}

/// Returns `None` if `configuration` has another `hash_version`, or a value that this hash would
/// not cover.
pub(super) fn compute_hash(configuration: &Configuration) -> Option<Digest> {
    Some(Digest::hash_value("sodalis configuration v1", &select_fields(configuration)?))
}

/// Omits the later settings from a text file, so that it stays valid if their defaults change.
pub(super) fn serialize_signed_fields<S: Serializer>(
    configuration: &Configuration,
    output: S,
) -> Result<S::Ok, S::Error> {
    match select_fields(configuration).filter(|_| output.is_human_readable()) {
        Some(fields) => fields.serialize(output),
        None => configuration.serialize(output),
    }
}

fn select_fields(configuration: &Configuration) -> Option<Fields> {
    if configuration.hash_version != get_hash_version() {
        return None;
    }
    let fields: Fields = convert_by_field_name(configuration)?;
    (convert_by_field_name(&fields).as_ref() == Some(configuration)).then_some(fields)
}

fn convert_by_field_name<T: DeserializeOwned>(value: &impl Serialize) -> Option<T> {
    toml::Value::try_from(value).ok()?.try_into().ok()
}

#[derive(Serialize, Deserialize)]
struct Fields {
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
struct Timing {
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
struct Group {
    signing_key: PublicKey,
    authorities: Vec<String>,
    endpoints: Vec<String>,
    networks: Vec<IpNet>,
}

#[derive(Serialize, Deserialize)]
struct Member {
    signing_key: PublicKey,
    authorities: Vec<String>,
}
