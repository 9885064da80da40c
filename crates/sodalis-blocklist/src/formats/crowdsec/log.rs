//! The bans that bouncers may hold, from which each poll's changes follow. Times are Unix seconds.

use ipnet::IpNet;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::is_flood;
use crate::{Blocklist, BlocklistEntry, insert_sorted, join_sorted};

/// A change whose delivery is not certain is sent again for this long.
pub(super) const REPEAT_SECONDS: i64 = 30;
/// The firewall bouncer applies this many changes at once, and reads its whole set before the next.
const BOUNCER_BATCH_LENGTH: usize = 200;
/// With the defaults, a longer list has more than a batch of extensions in each poll.
const MAX_SHORT_LIST_LENGTH: usize = 20 * BOUNCER_BATCH_LENGTH;
/// A bouncer without timeouts needs the deletion of an expired ban too. These limits bound how long
/// such a bouncer may be absent.
pub const DELETION_RETENTION_SECONDS: i64 = 3600;
pub const MAX_LAPSED_BAN_COUNT: usize = 1 << 16;
/// The custom bouncer ignores a second deletion, or a second ban, of a value within 10 s, by default.
const DUPLICATE_FILTER_SECONDS: i64 = 15;

/// A ban that an earlier process may have sent to a bouncer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SentBan {
    pub prefix: IpNet,
    pub expiry_second: i64,
}

/// The latest change of each ban that a bouncer may hold.
#[derive(Default)]
pub struct DecisionLog {
    /// In ascending order of prefix.
    pub(super) bans: Vec<Ban>,
    /// The number of updates.
    sequence: u32,
    /// No deletion needs its repetition before this time.
    repetition_second: i64,
    /// When the first deferred extension is due.
    extension_second: Option<i64>,
}

#[derive(Clone, Copy)]
pub(super) struct Ban {
    pub prefix: IpNet,
    pub change: Change,
    pub changed: i64,
    pub is_flood: bool,
    /// The expiry at the time `changed`, which is the earliest that a bouncer holds.
    announced_expiry: i64,
    /// The entry's current expiry, which is the latest that a bouncer holds.
    pub expires: i64,
    /// The log's `sequence` at `change`.
    pub sequence: u32,
    /// The log's `sequence` at the repetition of the deletion, or else 0.
    pub repetition_sequence: u32,
    /// Whether the deletion is still to be repeated, because the custom bouncer may have ignored it.
    needs_second_deletion: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Change {
    Added,
    /// A bouncer may hold an earlier version.
    Replaced,
    Deleted,
    /// Only a bouncer without timeouts may hold an earlier version.
    AddedAgain,
}

/// Returns a number that is evenly distributed over the prefixes, and the same in every process.
fn compute_jitter(prefix: IpNet) -> u8 {
    let bits = match prefix {
        IpNet::V4(prefix) => prefix.addr().to_bits().into(),
        IpNet::V6(prefix) => (prefix.addr().to_bits() >> 64) as u64,
    };
    // Fibonacci hashing.
    bits.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes()[0]
}

impl Ban {
    /// Returns when bouncers need the extension to `expires`, if that is one. It is due once they hold
    /// only 50% to 75% of its remaining time; the fraction varies by prefix to spread the load.
    /// A long list needs fewer extensions, so there it is up to 25%, plus [`REPEAT_SECONDS`].
    fn find_extension_second(&self, expires: i64, is_long_list: bool) -> Option<i64> {
        let (margin, min_share) = if is_long_list { (REPEAT_SECONDS, 0) } else { (0, 512) };
        let share = min_share + i64::from(compute_jitter(self.prefix));
        let held_end = self.announced_expiry - margin;
        // The most seconds `t` before `held_end` with `t * 1024 <= (expires - held_end + t) * share`.
        let lead_seconds = (expires - held_end) * share / (1024 - share);
        let due_second = (held_end - lead_seconds).min(self.announced_expiry - REPEAT_SECONDS);
        (expires > self.announced_expiry && self.change != Change::Deleted).then_some(due_second)
    }

    /// Returns whether bouncers need a new decision for `entry`.
    fn is_outdated(&self, entry: &BlocklistEntry, is_long_list: bool, now: i64) -> bool {
        let expires = entry.expires.as_second();
        self.change == Change::Deleted
            || self.is_flood != is_flood(entry)
            || expires < self.expires
            || self.find_extension_second(expires, is_long_list).is_some_and(|due| due <= now)
    }

    /// Returns whether the ban is deleted, and has timed out in every bouncer that has timeouts.
    pub fn has_lapsed(&self, now: i64) -> bool {
        self.change == Change::Deleted && now - self.expires.max(self.changed) > REPEAT_SECONDS
    }

    fn record_absence(&mut self, sequence: u32, now: i64) {
        if self.change != Change::Deleted {
            (self.change, self.changed, self.sequence) = (Change::Deleted, now, sequence);
            self.needs_second_deletion = true;
        }
    }
}

impl DecisionLog {
    /// Returns the position of a bouncer that has all changes.
    pub fn get_sequence(&self) -> u32 {
        self.sequence
    }

    /// Returns whether [`Self::record_changes`] would extend a ban, although the list is unchanged.
    pub fn is_extension_due(&self, now: Timestamp) -> bool {
        self.extension_second.is_some_and(|second| second <= now.as_second())
    }

    /// Records how `current` differs from the previous list.
    pub fn record_changes(&mut self, current: &Blocklist, now: Timestamp) {
        (self.sequence, self.repetition_second) = (self.sequence + 1, i64::MIN);
        let (sequence, now, mut additions) = (self.sequence, now.as_second(), Vec::new());
        let is_long_list = current.entries.len() > MAX_SHORT_LIST_LENGTH;
        let create_ban = |entry: &BlocklistEntry, change| Ban {
            prefix: entry.prefix,
            change,
            changed: now,
            is_flood: is_flood(entry),
            announced_expiry: entry.expires.as_second(),
            expires: entry.expires.as_second(),
            sequence,
            repetition_sequence: 0,
            needs_second_deletion: false,
        };
        let entries = current.entries.iter().filter(|entry| current.is_ban(entry));
        for pair in join_sorted(&mut self.bans, entries, |ban| ban.prefix, |entry| entry.prefix) {
            // An earlier process may have sent the ban before its last extension.
            let may_be_held =
                sequence == 1 && pair.1.is_some_and(|it| it.first_epoch < it.last_epoch);
            match pair {
                (Some(ban), Some(entry)) if ban.is_outdated(entry, is_long_list, now) => {
                    let change =
                        if ban.has_lapsed(now) { Change::AddedAgain } else { Change::Replaced };
                    *ban = create_ban(entry, change);
                }
                (Some(ban), Some(entry)) => ban.expires = entry.expires.as_second(),
                (Some(ban), None) => ban.record_absence(sequence, now),
                (None, entry) => {
                    let change = if may_be_held { Change::Replaced } else { Change::Added };
                    additions.extend(entry.map(|entry| create_ban(entry, change)));
                }
            }
        }
        let find_due_second = |ban: &Ban| ban.find_extension_second(ban.expires, is_long_list);
        self.extension_second = self.bans.iter().filter_map(find_due_second).min();
        self.remove_old_deletions(now);
        insert_sorted(&mut self.bans, additions, |ban| ban.prefix);
    }

    /// Deletes or replaces those of `sent_bans` that the recorded list does not have.
    pub fn correct_sent_bans(&mut self, mut sent_bans: Vec<SentBan>, now: Timestamp) {
        (self.sequence, self.repetition_second) = (self.sequence + 1, i64::MIN);
        let (sequence, now, mut additions) = (self.sequence, now.as_second(), Vec::new());
        sent_bans.sort_unstable_by_key(|sent| (sent.prefix, -sent.expiry_second));
        let groups = sent_bans.chunk_by(|first, second| first.prefix == second.prefix);
        for pair in join_sorted(&mut self.bans, groups, |ban| ban.prefix, |group| group[0].prefix) {
            match pair {
                (Some(ban), Some(group)) if ban.change == Change::Added => {
                    if let Some(sent) = group.iter().find(|sent| sent.expiry_second != ban.expires)
                    {
                        let has_lapsed = now - sent.expiry_second > REPEAT_SECONDS;
                        ban.change = if has_lapsed { Change::AddedAgain } else { Change::Replaced };
                        (ban.changed, ban.sequence) = (now, sequence);
                    }
                }
                (None, Some(&[SentBan { prefix, expiry_second }, ..])) => additions.push(Ban {
                    prefix,
                    change: Change::Deleted,
                    // A ban that expired long ago has lapsed, and is still retained.
                    changed: expiry_second.clamp(now - 2 * REPEAT_SECONDS, now),
                    is_flood: false,
                    announced_expiry: expiry_second,
                    expires: expiry_second,
                    sequence,
                    repetition_sequence: 0,
                    needs_second_deletion: now - expiry_second <= REPEAT_SECONDS,
                }),
                _ => {}
            }
        }
        insert_sorted(&mut self.bans, additions, |ban| ban.prefix);
    }

    /// Repeats each deletion for the custom bouncer once its duplicate filter has forgotten the value.
    pub fn repeat_deletions(&mut self, now: Timestamp) {
        let (sequence, now) = (self.sequence + 1, now.as_second());
        if now < self.repetition_second {
            return;
        }
        self.repetition_second = i64::MAX;
        for ban in self.bans.iter_mut().filter(|ban| ban.needs_second_deletion) {
            let due_second = ban.changed + DUPLICATE_FILTER_SECONDS;
            if now < due_second {
                self.repetition_second = self.repetition_second.min(due_second);
            } else {
                (ban.needs_second_deletion, ban.repetition_sequence) = (false, sequence);
                self.sequence = sequence;
            }
        }
    }

    fn remove_old_deletions(&mut self, now: i64) {
        let lapsed_bans = self.bans.iter().filter(|ban| ban.has_lapsed(now));
        let mut times = Vec::from_iter(lapsed_bans.map(|ban| ban.changed));
        let mut cutoff = now - DELETION_RETENTION_SECONDS;
        if let Some(index) = times.len().checked_sub(MAX_LAPSED_BAN_COUNT + 1) {
            cutoff = cutoff.max(*times.select_nth_unstable(index).1);
        }
        self.bans.retain(|ban| !ban.has_lapsed(now) || ban.changed > cutoff);
    }
}
