//! The response of `/v1/decisions/stream` in CrowdSec's Local API.

use std::collections::BTreeMap;

use ipnet::IpNet;
use jiff::{SignedDuration, Timestamp};
use serde::Serialize;
use sodalis_protocol::Digest;
use sodalis_sketch::Kind;

use crate::snapshot::count_remaining_seconds;
use crate::{Blocklist, BlocklistEntry};

/// A change is sent again for this long. The API has no cursor, so a bouncer would otherwise miss
/// it if a response is lost, or if another bouncer has the same address and `User-Agent`.
const REPEAT_INTERVAL: SignedDuration = SignedDuration::from_secs(30);

/// The latest change of each ban that a bouncer may hold.
#[derive(Default)]
pub struct DecisionLog(BTreeMap<IpNet, Ban>);

struct Ban {
    is_active: bool,
    is_flood: bool,
    expires: Timestamp,
    changed: Timestamp,
}

impl Ban {
    fn from_entry(entry: &BlocklistEntry, now: Timestamp) -> Self {
        let is_flood = entry.kinds.contains_flag(Kind::Flood);
        Self { is_active: true, is_flood, expires: entry.expires, changed: now }
    }
}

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
    fn new(prefix: IpNet, ban: &Ban, now: Timestamp) -> Self {
        let (scope, value) = match prefix.prefix_len() == prefix.max_prefix_len() {
            true => ("Ip", prefix.addr().to_string()),
            false => ("Range", prefix.to_string()),
        };
        // Stable for a prefix, and exact in clients that parse numbers as doubles.
        let digest = Digest::hash_value("sodalis decision id v1", &prefix);
        let id = digest.0[..6].iter().fold(0, |id, &byte| id << 8 | u64::from(byte));
        let remaining_seconds =
            if ban.is_active { count_remaining_seconds(ban.expires, now) } else { 0 };
        Self {
            id,
            origin: "sodalis",
            remediation: "ban",
            scope,
            value,
            duration: format!("{remaining_seconds}s"),
            scenario: if ban.is_flood { "sodalis/flood" } else { "sodalis/scan" },
        }
    }
}

impl DecisionLog {
    /// Records how `current` differs from the previous list. A ban that was extended is a change.
    pub fn record_changes(&mut self, current: &Blocklist, now: Timestamp) {
        // A bouncer has no dry run and no rate limit, so it gets only enforced blocks.
        let bans = current.list_blocked().filter(|_| current.summary.enforce);
        let mut previous = std::mem::take(&mut self.0);
        for entry in bans {
            let is_unchanged = |old: &Ban| old.is_active && old.expires == entry.expires;
            let ban = previous.remove(&entry.prefix).filter(is_unchanged);
            self.0.insert(entry.prefix, ban.unwrap_or_else(|| Ban::from_entry(entry, now)));
        }
        for (prefix, ban) in previous {
            if ban.is_active {
                self.0.insert(prefix, Ban { is_active: false, changed: now, ..ban });
            } else if now.duration_since(ban.expires.max(ban.changed)) <= REPEAT_INTERVAL {
                self.0.insert(prefix, ban);
            }
        }
    }

    /// Returns the changes since [`REPEAT_INTERVAL`] before `last_poll`, or all without one.
    pub fn list_changes(&self, last_poll: Option<Timestamp>, now: Timestamp) -> DecisionStream {
        let is_due = |ban: &Ban| {
            last_poll.is_none_or(|time| time.duration_since(ban.changed) <= REPEAT_INTERVAL)
        };
        let list_decisions = |is_active| {
            let bans = self.0.iter().filter(|(_, ban)| ban.is_active == is_active && is_due(ban));
            bans.map(|(&prefix, ban)| Decision::new(prefix, ban, now)).collect()
        };
        DecisionStream { new: list_decisions(true), deleted: list_decisions(false) }
    }
}
