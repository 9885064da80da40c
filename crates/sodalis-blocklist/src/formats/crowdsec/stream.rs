//! The response to one poll of `/v1/decisions/stream`.

use std::io::{self, Write};

use serde::Serialize;

use super::log::{Ban, Change, REPEAT_SECONDS};
use super::{Decision, DecisionFilter, DecisionLog};
use crate::formats::common::Sequence;

/// How a bouncer treats a decision for a value that it already holds. The first two kinds apply
/// `deleted` before `new`; the others may apply them in the opposite order.
#[derive(Clone, Copy, PartialEq)]
pub enum BouncerKind {
    /// It ignores the decision. Its bans time out.
    Firewall,
    /// It runs its script again, which may append a second rule without a timeout. It ignores a
    /// deletion or a ban that repeats one of the last 10 s. So each ban follows a deletion: the
    /// bouncer then ignores both parts of a replacement or neither, and never loses the ban.
    Custom,
    /// It overwrites the earlier decision.
    Other,
}

/// Which changes a bouncer has. The API has no cursor, so this follows from its earlier polls.
/// `sequence` and `second` are the log's position and the time of the previous poll.
#[derive(Clone, Copy, PartialEq)]
pub enum Delivery {
    /// It has just started.
    Startup,
    /// It may have any, from an earlier process.
    Unknown,
    /// It has exactly those up to `sequence`.
    Exact { sequence: u32 },
    /// It has those up to `sequence`, and may have later ones from another connection.
    AtLeast { sequence: u32 },
    /// A proxy has received the previous response, and may have failed to forward it.
    Proxied { sequence: u32, second: i64 },
    /// The previous response may have been lost, or have gone to another bouncer of the same name.
    Unconfirmed { sequence: u32, second: i64 },
}

/// All that a response depends on, besides the log. Equal polls share one response.
#[derive(Clone, PartialEq)]
pub struct Poll {
    pub filter: DecisionFilter,
    pub kind: BouncerKind,
    pub delivery: Delivery,
    /// The time, in Unix seconds.
    pub second: i64,
}

#[derive(Serialize)]
struct Response<New, Deleted> {
    new: New,
    deleted: Deleted,
}

/// The changes that one poll is answered with.
pub struct DecisionChanges {
    poll: Poll,
    bans: Vec<Ban>,
}

impl BouncerKind {
    pub fn from_user_agent(user_agent: &str) -> Self {
        if user_agent.contains("firewall-bouncer") {
            Self::Firewall
        } else if user_agent.contains("custom-bouncer") {
            Self::Custom
        } else {
            Self::Other
        }
    }
}

impl Poll {
    fn needs_change(&self, ban: &Ban) -> bool {
        let is_recent = |second: i64| second - ban.changed <= REPEAT_SECONDS;
        let has_lapsed = ban.has_lapsed(self.second);
        let change_sequence = match self.kind {
            BouncerKind::Custom => ban.sequence.max(ban.repetition_sequence),
            _ => ban.sequence,
        };
        match self.delivery {
            _ if has_lapsed && self.kind == BouncerKind::Firewall => false,
            Delivery::Startup | Delivery::Unknown => true,
            Delivery::Exact { sequence } | Delivery::AtLeast { sequence } => {
                change_sequence > sequence
            }
            // A repeated replacement would unblock its source again, for seconds if there are many.
            Delivery::Proxied { sequence, .. }
                if ban.change == Change::Replaced && self.kind != BouncerKind::Other =>
            {
                ban.sequence > sequence
            }
            Delivery::Proxied { sequence, second } | Delivery::Unconfirmed { sequence, second } => {
                change_sequence > sequence || is_recent(second)
            }
        }
    }

    fn needs_ban(&self, ban: &Ban) -> bool {
        ban.change != Change::Deleted && self.filter.matches_scenario(ban.is_flood)
    }

    fn needs_deletion(&self, ban: &Ban) -> bool {
        match (ban.change, self.kind) {
            (Change::Added, BouncerKind::Custom) => self.needs_ban(ban),
            (Change::Added, _) | (Change::AddedAgain, BouncerKind::Firewall) => false,
            (_, BouncerKind::Other) => !self.needs_ban(ban),
            _ => true,
        }
    }
}

impl DecisionLog {
    /// Returns the changes that the bouncer of `poll` may lack.
    pub fn select_changes(&self, poll: Poll) -> DecisionChanges {
        let is_selected =
            |ban: &&Ban| poll.needs_change(ban) && poll.filter.matches_prefix(ban.prefix);
        DecisionChanges { bans: self.bans.iter().filter(is_selected).copied().collect(), poll }
    }
}

impl DecisionChanges {
    /// Returns the memory that it holds.
    pub fn count_bytes(&self) -> usize {
        size_of_val(&*self.bans)
    }

    pub fn write_json(&self, output: &mut impl Write) -> io::Result<()> {
        let Self { poll, bans } = self;
        let create_ban = |ban: &Ban| {
            Decision::new(
                ban.prefix,
                ban.is_flood,
                (ban.expires - poll.second).max(1).unsigned_abs(),
            )
        };
        let create_deletion = |ban: &Ban| Decision::new(ban.prefix, ban.is_flood, 0);
        let response = Response {
            new: Sequence(|| bans.iter().filter(|ban| poll.needs_ban(ban)).map(create_ban)),
            deleted: Sequence(|| {
                bans.iter().filter(|ban| poll.needs_deletion(ban)).map(create_deletion)
            }),
        };
        Ok(serde_json::to_writer(output, &response)?)
    }
}
