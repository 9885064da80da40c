//! An nftables script, which `nft -f` applies as one transaction.
//!
//! It flushes and refills the table, and deletes nothing: unregistering a base chain makes the
//! kernel drop the packets that other programs have queued with NFQUEUE. The counters are named
//! objects, which outlive the rules.

use std::io::{self, Write};

use jiff::Timestamp;

use super::{FormatContext, IpVersion, REFLECTED_TRAFFIC, ReflectedTraffic, write_header};
use crate::snapshot::count_remaining_seconds;
use crate::{Blocklist, BlocklistEntry};

const TABLE: &str = "inet sodalis";
/// Before defragmentation (-400) and connection tracking, so that a flood fills neither table.
const CHAIN_HOOK: &str = "type filter hook prerouting priority -450; policy accept;";

pub fn write_script(
    output: &mut impl Write,
    blocklist: &Blocklist,
    FormatContext { settings, now, .. }: FormatContext,
) -> io::Result<()> {
    write_header(output, blocklist)?;
    writeln!(output, "add table {TABLE}\nadd chain {TABLE} prerouting {{ {CHAIN_HOOK} }}")?;
    writeln!(output, "flush table {TABLE}")?;
    let verdict = if blocklist.summary.enforce { " drop" } else { "" };
    let limit = format!("limit rate over {} bytes/second", settings.reflector_bytes_per_second);
    for version in IpVersion::ALL {
        let (header, fragment_match) = match version {
            IpVersion::V4 => ("ip", "ip frag-off & 0x1fff != 0"),
            IpVersion::V6 => ("ip6", "frag frag-off != 0"),
        };
        let format_rule = |name: &str, condition: &str| {
            format!(
                "add counter {TABLE} {name}\n\
                 add rule {TABLE} prerouting {header} saddr @{name}{condition} counter name {name}{verdict}"
            )
        };
        let name = format!("blocked_v{}", version as u8);
        write_set(output, &name, version, version.list_blocked(blocklist), now)?;
        writeln!(output, "{}", format_rule(&name, ""))?;
        for &(vector, traffic) in &*REFLECTED_TRAFFIC {
            let (label, condition) = match traffic {
                ReflectedTraffic::UdpSourcePort(port) => {
                    (format!("port_{port}"), format!("udp sport {port}"))
                }
                ReflectedTraffic::Fragments => ("fragment".into(), fragment_match.into()),
                ReflectedTraffic::TcpReset => ("tcp_reply".into(), "tcp flags & rst == rst".into()),
                ReflectedTraffic::Icmp => {
                    ("icmp_reply".into(), "meta l4proto { icmp, ipv6-icmp }".into())
                }
                ReflectedTraffic::Udp => ("udp".into(), "meta l4proto udp".into()),
                ReflectedTraffic::TcpSynAck => {
                    ("syn_ack".into(), "tcp flags & (syn | ack) == syn | ack".into())
                }
            };
            let name = format!("reflectors_{label}_v{}", version as u8);
            let reflectors = version.list_reflectors(blocklist, vector);
            if write_set(output, &name, version, reflectors, now)? {
                writeln!(output, "{}", format_rule(&name, &format!(" {condition} {limit}")))?;
            }
        }
    }
    Ok(())
}

/// Replaces a set's elements, and returns whether it has any. Each has a timeout, so that it
/// expires even if the gateway stops.
fn write_set<'a>(
    output: &mut impl Write,
    name: &str,
    version: IpVersion,
    entries: impl Iterator<Item = &'a BlocklistEntry>,
    now: Timestamp,
) -> io::Result<bool> {
    let number = version as u8;
    writeln!(
        output,
        "add set {TABLE} {name} {{ type ipv{number}_addr; flags interval, timeout; }}"
    )?;
    writeln!(output, "flush set {TABLE} {name}")?;
    let mut entries = entries.peekable();
    if entries.peek().is_none() {
        return Ok(false);
    }
    writeln!(output, "add element {TABLE} {name} {{")?;
    for BlocklistEntry { prefix, expires, .. } in entries {
        writeln!(output, "\t{prefix} timeout {}s,", count_remaining_seconds(*expires, now))?;
    }
    writeln!(output, "}}").map(|()| true)
}
