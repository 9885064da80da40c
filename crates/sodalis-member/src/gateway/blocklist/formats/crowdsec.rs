//! The response of `/v1/decisions/stream` in CrowdSec's Local API.

use std::collections::BTreeMap;

use ipnet::IpNet;
use jiff::Timestamp;
use serde::Serialize;
use sodalis_protocol::Digest;
use sodalis_sketch::Kind;

use crate::gateway::blocklist::{Blocklist, BlocklistEntry};

#[derive(Serialize)]
pub struct DecisionStream {
    new: Vec<Decision>,
    deleted: Vec<Decision>,
}

#[derive(Serialize)]
struct Decision {
    id: u64,
    origin: &'static str,
    #[serde(rename = "type")]
    remediation: &'static str,
    scope: &'static str,
    value: String,
    duration: String,
    scenario: &'static str,
}

impl Decision {
    fn new(entry: &BlocklistEntry, remaining_seconds: u64) -> Self {
        let prefix = entry.prefix;
        let (scope, value) = match prefix.prefix_len() == prefix.max_prefix_len() {
            true => ("Ip", prefix.addr().to_string()),
            false => ("Range", prefix.to_string()),
        };
        // Stable for a prefix, and exact in clients that parse numbers as doubles.
        let digest = Digest::hash_value("sodalis decision id v1", &prefix);
        let id = digest.0[..6].iter().fold(0, |id, &byte| id << 8 | u64::from(byte));
        let is_flood = entry.kinds.contains_flag(Kind::Flood);
        Self {
            id,
            origin: "sodalis",
            remediation: "ban",
            scope,
            value,
            duration: format!("{remaining_seconds}s"),
            scenario: if is_flood { "sodalis/flood" } else { "sodalis/scan" },
        }
    }
}

impl DecisionStream {
    /// Returns the changes for a bouncer that last received `previous`. A ban that was extended is
    /// sent again.
    pub fn from_difference(previous: &Blocklist, current: &Blocklist, now: Timestamp) -> Self {
        let mut removed = collect_bans(previous);
        let changed = collect_bans(current).into_values().filter(|entry| {
            removed.remove(&entry.prefix).is_none_or(|old| old.expires != entry.expires)
        });
        let new = changed.map(|entry| Decision::new(entry, entry.get_remaining_seconds(now)));
        let new = new.collect();
        Self { new, deleted: removed.into_values().map(|entry| Decision::new(entry, 0)).collect() }
    }
}

/// A bouncer has no dry run and no rate limit, so it gets only enforced blocks.
fn collect_bans(blocklist: &Blocklist) -> BTreeMap<IpNet, &BlocklistEntry> {
    let bans = blocklist.list_blocked().filter(|_| blocklist.summary.enforce);
    bans.map(|entry| (entry.prefix, entry)).collect()
}
