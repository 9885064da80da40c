//! An nftables script, which `nft -f` applies as one transaction.
//!
//! It flushes and refills the table, and deletes nothing: unregistering a base chain makes the
//! kernel drop the packets that other programs have queued with NFQUEUE. The counters and limits
//! are named objects, which outlive the rules.

mod changes;
mod differences;
mod rules;

use std::fmt::Display;
use std::io::{self, Write};

use jiff::Timestamp;

pub use self::differences::NftablesDifferences;
use self::rules::RULES;
use super::common::{FormatContext, write_header};
use crate::Blocklist;
use crate::snapshot::count_remaining_seconds;

const TABLE: &str = "inet sodalis";
/// Before defragmentation (-400) and connection tracking, so that a flood fills neither table.
const CHAIN_HOOK: &str = "type filter hook prerouting priority -450; policy accept;";

pub fn write_script(
    output: &mut impl Write,
    blocklist: &Blocklist,
    context @ FormatContext { now, .. }: FormatContext,
) -> io::Result<()> {
    write_header(output, blocklist)?;
    writeln!(output, "add table {TABLE}\nadd chain {TABLE} prerouting {{ {CHAIN_HOOK} }}")?;
    writeln!(output, "flush table {TABLE}")?;
    for rule in &*RULES {
        let (name, address_type) = (&rule.name, rule.get_address_type());
        writeln!(
            output,
            "add set {TABLE} {name} {{ type {address_type}; flags interval, timeout; }}"
        )?;
        writeln!(output, "flush set {TABLE} {name}")?;
        let entries = blocklist.entries.iter().filter(|entry| rule.matches_entry(entry));
        let elements = entries.map(|entry| (entry.prefix, entry.expires));
        if write_additions(output, name, elements, now)? || rule.is_blocking() {
            rule.write_rule(output, &format!("@{name}"), &blocklist.summary, context)?;
        }
    }
    Ok(())
}

/// Adds `elements` to a set, and returns whether there are any. Each has a timeout, so that it
/// expires even if the gateway stops.
fn write_additions(
    output: &mut impl Write,
    set_name: &str,
    elements: impl Iterator<Item = (impl Display, Timestamp)>,
    now: Timestamp,
) -> io::Result<bool> {
    let mut elements = elements.peekable();
    if elements.peek().is_none() {
        return Ok(false);
    }
    writeln!(output, "add element {TABLE} {set_name} {{")?;
    for (key, expires) in elements {
        writeln!(output, "\t{key} timeout {}s,", count_remaining_seconds(expires, now))?;
    }
    writeln!(output, "}}").map(|()| true)
}
