//! An nftables script, which `nft -f` applies as one transaction.

use std::io::{self, Write};

use jiff::Timestamp;

use super::{IpVersion, ReflectedTraffic, list_reflected_traffic, write_header};
use crate::snapshot::count_remaining_seconds;
use crate::{Blocklist, BlocklistEntry, BlocklistSettings};

/// Before defragmentation (-400) and connection tracking, so that a flood fills neither table.
const CHAIN_PRIORITY: i32 = -450;

pub fn write_script(
    output: &mut impl Write,
    blocklist: &Blocklist,
    settings: &BlocklistSettings,
    now: Timestamp,
) -> io::Result<()> {
    write_header(output, blocklist)?;
    // The first line creates the table if necessary, so that the second cannot fail.
    writeln!(output, "table inet sodalis\ndelete table inet sodalis\ntable inet sodalis {{")?;
    let verdict = if settings.enforce { "counter drop" } else { "counter" };
    let limit = format!("limit rate over {} bytes/second", settings.reflector_bytes_per_second);
    let mut rules = Vec::new();
    for version in IpVersion::ALL {
        let (header, fragment_match) = match version {
            IpVersion::V4 => ("ip", "ip protocol udp ip frag-off & 0x1fff != 0"),
            IpVersion::V6 => ("ip6", "frag nexthdr udp frag frag-off != 0"),
        };
        let has_version = |entry: &&BlocklistEntry| version.matches_prefix(entry.prefix);
        let name = format!("blocked_v{}", version as u8);
        write_set(output, &name, version, blocklist.list_blocked().filter(has_version), now)?;
        rules.push(format!("{header} saddr @{name} {verdict}"));
        for (vector, traffic) in list_reflected_traffic() {
            let entries = blocklist.entries.iter().filter(has_version);
            let mut reflectors =
                entries.filter(|entry| entry.vectors.contains_flag(vector)).peekable();
            if reflectors.peek().is_none() {
                continue;
            }
            let (label, condition) = match traffic {
                ReflectedTraffic::UdpSourcePort(port) => {
                    (format!("port_{port}"), format!("udp sport {port}"))
                }
                ReflectedTraffic::Fragments => ("fragment".to_owned(), fragment_match.to_owned()),
            };
            let name = format!("reflectors_{label}_v{}", version as u8);
            write_set(output, &name, version, reflectors, now)?;
            rules.push(format!("{header} saddr @{name} {condition} {limit} {verdict}"));
        }
    }
    writeln!(output, "\tchain prerouting {{")?;
    writeln!(output, "\t\ttype filter hook prerouting priority {CHAIN_PRIORITY}; policy accept;")?;
    rules.iter().try_for_each(|rule| writeln!(output, "\t\t{rule}"))?;
    writeln!(output, "\t}}\n}}")
}

/// Each element has a timeout, so that it expires even if the gateway stops.
fn write_set<'a>(
    output: &mut impl Write,
    name: &str,
    version: IpVersion,
    entries: impl Iterator<Item = &'a BlocklistEntry>,
    now: Timestamp,
) -> io::Result<()> {
    writeln!(output, "\tset {name} {{\n\t\ttype ipv{}_addr", version as u8)?;
    writeln!(output, "\t\tflags interval, timeout")?;
    let mut entries = entries.peekable();
    if entries.peek().is_some() {
        writeln!(output, "\t\telements = {{")?;
        for entry in entries {
            writeln!(
                output,
                "\t\t\t{} timeout {}s,",
                entry.prefix,
                count_remaining_seconds(entry.expires, now)
            )?;
        }
        writeln!(output, "\t\t}}")?;
    }
    writeln!(output, "\t}}")
}
