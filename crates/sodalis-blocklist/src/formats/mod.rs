//! The blocklist as input for other programs. Only prefixes, numbers and fixed names are written,
//! so no text from a peer, an operator or a database reaches a firewall or router.

mod bird;
pub mod crowdsec;
pub mod misp;
pub mod nftables;
mod routeros;

use std::io::{self, Write};
use std::sync::LazyLock;

use ipnet::IpNet;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_detect::get_amplification_vector;
use sodalis_protocol::{Digest, Name};
use sodalis_sketch::Vector;

use crate::{
    Action, Blocklist, BlocklistEntry, BlocklistSettings, BlocklistSummary, Evidence, MispEvent,
    Origin, OutputPolicy,
};

/// Every FlowSpec route repeats the ports, and BIRD refuses a route with over about 1,300.
const MAX_REFLECTION_PORT_COUNT: usize = 128;
const STALE_COMMENT: &str = "# The newest epoch is not published, so sources may be missing.";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    /// One prefix a line, for the entries whose action is `block`.
    Text,
    #[default]
    Json,
    /// RFC 4180, with a header.
    Csv,
    /// One MISP event.
    Misp,
    /// A script for `nft -f`.
    Nftables,
    /// BIRD 2 blackhole routes.
    Bird,
    /// BIRD 2 FlowSpec routes.
    Flowspec,
    /// A script for `/import` on RouterOS 7.
    Routeros,
}

/// What a format needs besides the list.
#[derive(Clone, Copy)]
pub struct FormatContext<'a> {
    pub member: &'a Name,
    pub reflector_bytes_per_second: u32,
    pub expiry_seconds: u64,
    pub now: Timestamp,
}

impl<'a> FormatContext<'a> {
    pub fn new(member: &'a Name, settings: &BlocklistSettings, now: Timestamp) -> Self {
        let BlocklistSettings { reflector_bytes_per_second, expiry_seconds, .. } = *settings;
        Self { member, reflector_bytes_per_second, expiry_seconds, now }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum IpVersion {
    V4 = 4,
    V6 = 6,
}

impl IpVersion {
    const ALL: [Self; 2] = [Self::V4, Self::V6];

    fn matches_prefix(self, prefix: IpNet) -> bool {
        matches!(prefix, IpNet::V4(_)) == (self == Self::V4)
    }

    fn list_blocked(self, blocklist: &Blocklist) -> impl Iterator<Item = &BlocklistEntry> {
        blocklist.list_blocked().filter(move |entry| self.matches_prefix(entry.prefix))
    }

    fn list_reflectors(
        self,
        blocklist: &Blocklist,
        vector: Vector,
    ) -> impl Iterator<Item = &BlocklistEntry> {
        blocklist.entries.iter().filter(move |entry| {
            entry.evidence.vectors.contains_flag(vector) && self.matches_prefix(entry.prefix)
        })
    }
}

/// What distinguishes reflected traffic from a reflector's other traffic.
#[derive(Clone, Copy)]
enum ReflectedTraffic {
    UdpSourcePort(u16),
    /// Fragments other than the first, of any protocol.
    Fragments,
    TcpSynAck,
    TcpReset,
    Icmp,
    /// UDP from the published reflection ports, or from any port if the results name none.
    Udp,
}

static REFLECTED_TRAFFIC: LazyLock<Vec<(Vector, ReflectedTraffic)>> = LazyLock::new(|| {
    let by_port = (0..=u16::MAX).filter_map(|port| {
        Some((get_amplification_vector(port)?, ReflectedTraffic::UdpSourcePort(port)))
    });
    let others = [
        (Vector::Fragment, ReflectedTraffic::Fragments),
        // Most exporters report a fragment as UDP with both ports 0, so such packets count as one.
        (Vector::Fragment, ReflectedTraffic::UdpSourcePort(0)),
        (Vector::SynAck, ReflectedTraffic::TcpSynAck),
        (Vector::TcpReply, ReflectedTraffic::TcpReset),
        (Vector::IcmpReply, ReflectedTraffic::Icmp),
        (Vector::UdpReflection, ReflectedTraffic::Udp),
    ];
    by_port.chain(others).collect()
});

impl Format {
    pub fn get_content_type(self) -> &'static str {
        match self {
            Self::Json | Self::Misp => "application/json",
            Self::Csv => "text/csv; charset=utf-8",
            _ => "text/plain; charset=utf-8",
        }
    }

    /// Returns whether each entry states its expiry. Otherwise it stays until it is withdrawn.
    /// A router that fetches a `routeros` file periodically would renew its timeouts forever.
    pub fn has_expiries(self) -> bool {
        matches!(self, Self::Json | Self::Csv | Self::Nftables)
    }

    /// Returns whether the contents state the time that remains until each expiry.
    pub fn has_timeouts(self) -> bool {
        matches!(self, Self::Nftables | Self::Routeros)
    }

    /// Makes `policy` select only entries that the format writes, so that no other entry counts
    /// towards its `max_entries`. Fails if it names another action.
    pub fn restrict_actions(self, policy: &mut OutputPolicy) -> anyhow::Result<()> {
        let supported: &[Action] = match self {
            Self::Text | Self::Bird | Self::Routeros => &[Action::Block],
            Self::Nftables | Self::Flowspec => &[Action::Block, Action::RateLimit],
            Self::Json | Self::Csv | Self::Misp => return Ok(()),
        };
        if let Some(action) = policy.actions.iter().find(|action| !supported.contains(action)) {
            let format = format!("{self:?}").to_lowercase();
            anyhow::bail!("the format {format} cannot express the action {}", action.get_name());
        }
        if policy.actions.is_empty() {
            policy.actions = supported.to_vec();
        }
        Ok(())
    }

    pub fn write_blocklist(
        self,
        output: &mut impl Write,
        blocklist: &Blocklist,
        context: FormatContext,
    ) -> io::Result<()> {
        match self {
            // The program that loads a plain list could not tell a dry run from enforcement.
            Self::Text if !blocklist.summary.enforce => {
                write_header(output, blocklist)?;
                blocklist
                    .list_blocked()
                    .try_for_each(|entry| writeln!(output, "# {}", entry.prefix))
            }
            Self::Text if blocklist.is_unknown() => writeln!(output, "{STALE_COMMENT}"),
            Self::Text => {
                blocklist.list_blocked().try_for_each(|entry| writeln!(output, "{}", entry.prefix))
            }
            Self::Json => write_json(output, blocklist),
            Self::Csv => write_csv(output, blocklist),
            Self::Misp => MispEvent::write_with_deletions(output, blocklist, &[], context),
            Self::Nftables => nftables::write_script(output, blocklist, context),
            Self::Routeros => routeros::write_script(output, blocklist, context),
            Self::Bird => bird::write_blackhole_routes(output, blocklist),
            Self::Flowspec => bird::write_flowspec_routes(output, blocklist, context),
        }
    }

    /// Returns the contents of a file output. A `text` file of a dry run has only the header.
    /// Unlike an HTTP response, a `text` file needs a comment to say that entries are omitted.
    pub fn render_file(self, blocklist: &Blocklist, context: FormatContext) -> Vec<u8> {
        let mut contents = Vec::new();
        let written = match self {
            Self::Text if !blocklist.summary.enforce => write_header(&mut contents, blocklist),
            Self::Text => write_omissions(&mut contents, blocklist)
                .and_then(|()| self.write_blocklist(&mut contents, blocklist, context)),
            _ => self.write_blocklist(&mut contents, blocklist, context),
        };
        written.expect("a Vec accepts any number of bytes");
        contents
    }

    /// Hashes what a program loads from `contents`, apart from comments and the time. `contents` is
    /// what [`Self::render_file`] returned for `blocklist`.
    pub fn hash_rules(
        self,
        contents: &[u8],
        blocklist: &Blocklist,
        context: FormatContext,
    ) -> Digest {
        let mut rules = match self {
            Self::Nftables | Self::Routeros | Self::Misp => &self
                .render_file(blocklist, FormatContext { now: Timestamp::UNIX_EPOCH, ..context }),
            _ => contents,
        };
        while rules.starts_with(b"#") {
            rules = rules.splitn(2, |&byte| byte == b'\n').nth(1).unwrap_or_default();
        }
        Digest::hash_bytes("sodalis output rules v1", rules)
    }
}

/// Serializes the items of the iterator that a function returns, without collecting them.
struct Sequence<F>(F);

impl<F: Fn() -> I, I: Iterator<Item: Serialize>> Serialize for Sequence<F> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0())
    }
}

/// Returns the ports of [`ReflectedTraffic::Udp`], separated by commas, if there are 1 to
/// [`MAX_REFLECTION_PORT_COUNT`].
fn join_reflection_ports(summary: &BlocklistSummary) -> Option<String> {
    let ports = Vec::from_iter(summary.reflection_ports.iter().map(u16::to_string));
    (1..=MAX_REFLECTION_PORT_COUNT).contains(&ports.len()).then(|| ports.join(", "))
}

fn write_json(output: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *output, value)?;
    writeln!(output)
}

fn write_csv(output: &mut impl Write, blocklist: &Blocklist) -> io::Result<()> {
    write!(output, "prefix,action,enforce,since,expires,{},omitted_count", Evidence::CSV_HEADER)?;
    if blocklist.summary.has_origins {
        write!(output, ",{}", Origin::CSV_HEADER)?;
    }
    write!(output, "\r\n")?;
    let enforce = blocklist.summary.enforce;
    for BlocklistEntry { prefix, action, since, expires, evidence, origin, .. } in
        &blocklist.entries
    {
        write!(output, "{prefix},{},{enforce},{since},{expires},", action.get_name())?;
        evidence.write_csv_columns(output)?;
        write!(output, ",{}", blocklist.summary.omitted_count)?;
        origin.map_or(Ok(()), |origin| origin.write_csv_columns(output))?;
        write!(output, "\r\n")?;
    }
    Ok(())
}

/// Writes the `#` comment that starts a firewall or router configuration.
fn write_header(output: &mut impl Write, blocklist: &Blocklist) -> io::Result<()> {
    writeln!(output, "# Generated by Sodalis.")?;
    if blocklist.summary.stale {
        writeln!(output, "{STALE_COMMENT}")?;
    }
    if !blocklist.summary.enforce {
        writeln!(output, "# Dry run: nothing is dropped until blocklist.enforce is true.")?;
    }
    write_omissions(output, blocklist)
}

fn write_omissions(output: &mut impl Write, blocklist: &Blocklist) -> io::Result<()> {
    blocklist.summary.describe_omissions().map_or(Ok(()), |text| writeln!(output, "# {text}"))
}

/// Returns `prefix`, without its length if it is one address.
pub fn format_address_or_prefix(prefix: IpNet) -> String {
    if prefix == prefix.addr().into() { prefix.addr().to_string() } else { prefix.to_string() }
}

#[cfg(test)]
mod tests {
    use sodalis_sketch::Flag;

    use super::*;

    #[test]
    fn exactly_the_reflection_vectors_have_a_rate_limit_rule() {
        for &vector in Vector::ALL {
            let has_rule = REFLECTED_TRAFFIC.iter().any(|&(other, _)| other == vector);
            assert_eq!(has_rule, vector.is_reflection(), "vector={vector}");
        }
    }
}
