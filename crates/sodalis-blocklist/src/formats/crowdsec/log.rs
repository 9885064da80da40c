//! The bans that bouncers may hold, from which each poll's changes follow.

use std::collections::BTreeMap;

use ipnet::IpNet;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use sodalis_protocol::Digest;

use super::{Decision, DecisionFilter, is_flood};
use crate::snapshot::count_remaining_seconds;
use crate::{Blocklist, BlocklistEntry};

/// A change is sent again for this long. The API has no cursor, so a bouncer would otherwise miss
/// it if a response is lost, or if another bouncer has the same address and `User-Agent`.
const REPEAT_INTERVAL: SignedDuration = SignedDuration::from_secs(30);
/// The firewall bouncer applies this many changes at once, and reads its whole set before the next.
const BOUNCER_BATCH_LENGTH: usize = 200;
/// With the defaults, a longer list has more than a batch of extensions in each poll.
const MAX_SHORT_LIST_LENGTH: usize = 20 * BOUNCER_BATCH_LENGTH;

/// The latest change of each ban that a bouncer may hold. It must survive a restart, after which
/// the list may lack bans that were sent before.
#[derive(Default, Serialize, Deserialize)]
pub struct DecisionLog(BTreeMap<IpNet, Ban>);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Ban {
    change: Change,
    #[serde(with = "jiff::fmt::serde::timestamp::second::required")]
    changed: Timestamp,
    is_flood: bool,
    /// The expiry at the time `changed`, which is the earliest that a bouncer holds.
    #[serde(with = "jiff::fmt::serde::timestamp::second::required")]
    announced_expiry: Timestamp,
    /// The entry's current expiry, which is the latest that a bouncer holds.
    #[serde(with = "jiff::fmt::serde::timestamp::second::required")]
    expires: Timestamp,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Change {
    Added,
    /// A bouncer may hold an earlier version.
    Replaced,
    Deleted,
}

/// One request of a bouncer.
pub struct Poll<'a> {
    pub filter: &'a DecisionFilter,
    pub user_agent: &'a str,
    /// `None` requests all bans.
    pub previous_time: Option<Timestamp>,
    /// Whether this bouncer has received the response of `previous_time`.
    pub has_previous_response: bool,
    pub time: Timestamp,
}

#[derive(Default, Serialize)]
pub struct DecisionStream {
    new: Vec<Decision>,
    deleted: Vec<Decision>,
}

impl Ban {
    /// Returns whether bouncers need a new decision for `entry`. An extension is due once they hold
    /// only 50% to 75% of its remaining time; the fraction varies by prefix to spread the load.
    /// A long list needs fewer extensions, so there it is up to 25%, plus [`REPEAT_INTERVAL`].
    fn is_outdated(&self, entry: &BlocklistEntry, is_long_list: bool, now: Timestamp) -> bool {
        let is_extension_due = || {
            let jitter = Digest::hash_value("sodalis ban extension v1", &entry.prefix).0[0];
            let remaining_seconds = count_remaining_seconds(entry.expires, now);
            let (margin, min_share) =
                if is_long_list { (REPEAT_INTERVAL, 0) } else { (SignedDuration::ZERO, 512) };
            count_remaining_seconds(self.announced_expiry, now + margin) * 1024
                <= remaining_seconds * (min_share + u64::from(jitter))
                || self.announced_expiry.duration_since(now) <= REPEAT_INTERVAL
        };
        self.change == Change::Deleted
            || self.is_flood != is_flood(entry)
            || entry.expires < self.expires
            || (entry.expires > self.announced_expiry && is_extension_due())
    }
}

impl DecisionLog {
    /// Records how `current` differs from the previous list. Returns whether the log has changed.
    /// With `may_lack_bans`, a bouncer may hold bans from a later state of the log, which is lost.
    pub fn record_changes(
        &mut self,
        current: &Blocklist,
        may_lack_bans: bool,
        now: Timestamp,
    ) -> bool {
        let mut has_changed = false;
        self.0.retain(|&prefix, ban| {
            let entry = current.find_entry(prefix).filter(|entry| entry.prefix == prefix);
            if ban.change != Change::Deleted && !entry.is_some_and(|entry| current.is_ban(entry)) {
                (ban.change, ban.changed, has_changed) = (Change::Deleted, now, true);
            }
            ban.change != Change::Deleted
                || now.duration_since(ban.expires.max(ban.changed)) <= REPEAT_INTERVAL
        });
        let is_long_list = current.entries.len() > MAX_SHORT_LIST_LENGTH;
        for entry in current.entries.iter().filter(|entry| current.is_ban(entry)) {
            let (previous, expires) = (self.0.get(&entry.prefix).copied(), entry.expires);
            let is_replacement =
                previous.is_some() || (may_lack_bans && entry.first_epoch < entry.last_epoch);
            let ban = match previous {
                Some(ban) if !ban.is_outdated(entry, is_long_list, now) => Ban { expires, ..ban },
                _ => Ban {
                    change: if is_replacement { Change::Replaced } else { Change::Added },
                    changed: now,
                    is_flood: is_flood(entry),
                    announced_expiry: expires,
                    expires,
                },
            };
            has_changed |= self.0.insert(entry.prefix, ban) != Some(ban);
        }
        has_changed
    }

    /// Returns the changes since [`REPEAT_INTERVAL`] before the previous poll, or all without one.
    pub fn list_changes(&self, poll: &Poll) -> DecisionStream {
        // The firewall bouncer ignores a decision for an address that is in its set, and applies
        // `deleted` before `new`. Other bouncers may apply them in the opposite order.
        let needs_deletion_to_replace = poll.user_agent.contains("firewall-bouncer");
        let is_due = |ban: &Ban| {
            poll.previous_time
                .is_none_or(|time| time.duration_since(ban.changed) <= REPEAT_INTERVAL)
        };
        // A repeated replacement unblocks its source again, for seconds if there are many.
        let replacements = self.0.values().filter(|ban| ban.change == Change::Replaced);
        let delivery_time = poll.previous_time.filter(|&time| {
            poll.has_previous_response
                && needs_deletion_to_replace
                && time <= poll.time
                && replacements.filter(|ban| is_due(ban)).count() > BOUNCER_BATCH_LENGTH
        });
        let is_delivered = |ban: &Ban| {
            ban.change == Change::Replaced && delivery_time.is_some_and(|time| ban.changed <= time)
        };
        let mut stream = DecisionStream::default();
        for (&prefix, ban) in &self.0 {
            if !is_due(ban) || is_delivered(ban) || !poll.filter.matches_prefix(prefix) {
                continue;
            }
            let is_new =
                ban.change != Change::Deleted && poll.filter.matches_scenario(ban.is_flood);
            if ban.change != Change::Added && (!is_new || needs_deletion_to_replace) {
                stream.deleted.push(Decision::new(prefix, ban.is_flood, 0));
            }
            if is_new {
                let remaining_seconds = count_remaining_seconds(ban.expires, poll.time);
                stream.new.push(Decision::new(prefix, ban.is_flood, remaining_seconds));
            }
        }
        stream
    }
}
