//! The decisions of CrowdSec's Local API: `/v1/decisions` and `/v1/decisions/stream`.

mod filter;
mod log;
mod page;
mod stream;

use std::io::{self, Write};

use ipnet::IpNet;
use jiff::Timestamp;
use serde::Serialize;
use sodalis_protocol::Digest;
use sodalis_sketch::Kind;

pub use self::filter::DecisionFilter;
pub use self::log::{DELETION_RETENTION_SECONDS, DecisionLog, MAX_LAPSED_BAN_COUNT, SentBan};
pub use self::page::DecisionPage;
pub use self::stream::{BouncerKind, Delivery, Poll};
use super::common::{Sequence, format_address_or_prefix};
use crate::snapshot::count_remaining_seconds;
use crate::{Action, Blocklist, BlocklistEntry};

const ORIGIN: &str = "sodalis";
const REMEDIATION: &str = "ban";

#[derive(Serialize)]
pub struct Decision {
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
    fn new(prefix: IpNet, is_flood: bool, remaining_seconds: u64) -> Self {
        Self {
            id: compute_id(prefix),
            origin: ORIGIN,
            remediation: REMEDIATION,
            scope: get_scope(prefix),
            value: format_address_or_prefix(prefix),
            duration: format!("{remaining_seconds}s"),
            scenario: get_scenario(is_flood),
        }
    }
}

/// It is stable for a prefix, and exact in clients that parse numbers as doubles.
fn compute_id(prefix: IpNet) -> u64 {
    let digest = Digest::hash_value("sodalis decision id v1", &prefix);
    digest.0[..6].iter().fold(0, |id, &byte| id << 8 | u64::from(byte))
}

fn get_scope(prefix: IpNet) -> &'static str {
    if prefix.prefix_len() == prefix.max_prefix_len() { "Ip" } else { "Range" }
}

fn get_scenario(is_flood: bool) -> &'static str {
    if is_flood { "sodalis/flood" } else { "sodalis/scan" }
}

fn is_flood(entry: &BlocklistEntry) -> bool {
    entry.evidence.kinds.contains_flag(Kind::Flood)
}

impl Blocklist {
    /// A bouncer has no dry run and no rate limit, so it gets only enforced blocks.
    fn is_ban(&self, entry: &BlocklistEntry) -> bool {
        self.summary.enforce && entry.action == Action::Block
    }

    /// Writes the JSON of the current bans that `filter` selects. Like CrowdSec, it writes `null` for none.
    pub fn write_decisions(
        &self,
        output: &mut impl Write,
        filter: &DecisionFilter,
        page: DecisionPage,
        now: Timestamp,
    ) -> io::Result<()> {
        let list_bans = || {
            filter.select_by_address(self).filter(|entry| {
                self.is_ban(entry)
                    && filter.matches_prefix(entry.prefix)
                    && filter.matches_scenario(is_flood(entry))
            })
        };
        let create_decision = |entry: BlocklistEntry| {
            Decision::new(
                entry.prefix,
                is_flood(&entry),
                count_remaining_seconds(entry.expires, now),
            )
        };
        if page == DecisionPage::default() {
            return write_sequence(output, || list_bans().map(create_decision));
        }
        let prefixes = page.select_prefixes(list_bans().map(|entry| entry.prefix));
        let list_entries = || prefixes.iter().filter_map(|&prefix| self.find_entry(prefix));
        write_sequence(output, || list_entries().map(create_decision))
    }
}

fn write_sequence<I: Iterator<Item = Decision>>(
    output: &mut impl Write,
    list_decisions: impl Fn() -> I,
) -> io::Result<()> {
    let decisions = list_decisions().next().map(|_| Sequence(&list_decisions));
    Ok(serde_json::to_writer(output, &decisions)?)
}
