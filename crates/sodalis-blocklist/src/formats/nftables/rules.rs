//! The rules of the table: for each IP version, one that drops all traffic of its sources, and one
//! that limits each kind of reflected traffic.

use std::io::{self, Write};
use std::sync::LazyLock;

use sodalis_sketch::Vector;

use super::TABLE;
use crate::formats::common::{
    IpVersion, REFLECTED_TRAFFIC, ReflectedTraffic, list_reflection_ports,
};
use crate::{Action, BlocklistEntry, BlocklistSummary, FormatContext};

pub struct Rule {
    /// The name of its counter, and the start of the names of its sets.
    pub name: String,
    pub(super) version: IpVersion,
    /// `None` for the rule that drops all traffic.
    reflection: Option<(Vector, ReflectedTraffic)>,
}

pub static RULES: LazyLock<Vec<Rule>> = LazyLock::new(|| {
    let list_rules = |version| {
        let reflections = [None].into_iter().chain(REFLECTED_TRAFFIC.iter().copied().map(Some));
        reflections.map(move |reflection| Rule::new(version, reflection))
    };
    IpVersion::ALL.into_iter().flat_map(list_rules).collect()
});

impl Rule {
    fn new(version: IpVersion, reflection: Option<(Vector, ReflectedTraffic)>) -> Self {
        let label = match reflection.map(|(_, traffic)| traffic) {
            None => "blocked",
            Some(ReflectedTraffic::UdpSourcePort(port)) => &format!("reflectors_port_{port}"),
            Some(ReflectedTraffic::Fragments) => "reflectors_fragment",
            Some(ReflectedTraffic::TcpSynAck) => "reflectors_syn_ack",
            Some(ReflectedTraffic::TcpReset) => "reflectors_tcp_reply",
            Some(ReflectedTraffic::Icmp) => "reflectors_icmp_reply",
            Some(ReflectedTraffic::Udp) => "reflectors_udp",
        };
        Self { name: format!("{label}_v{}", version as u8), version, reflection }
    }

    pub fn is_blocking(&self) -> bool {
        self.reflection.is_none()
    }

    pub fn get_address_type(&self) -> &'static str {
        if self.version == IpVersion::V4 { "ipv4_addr" } else { "ipv6_addr" }
    }

    pub fn matches_entry(&self, entry: &BlocklistEntry) -> bool {
        self.version.matches_prefix(entry.prefix)
            && match self.reflection {
                None => entry.action == Action::Block,
                Some((vector, _)) => entry.evidence.vectors.contains_flag(vector),
            }
    }

    /// Appends the rule to the chain. `set_lookup` is what follows `ip saddr`, such as `@name`.
    pub fn write_rule(
        &self,
        output: &mut impl Write,
        set_lookup: &str,
        summary: &BlocklistSummary,
        context: FormatContext,
    ) -> io::Result<()> {
        let (name, header) = (&self.name, if self.version == IpVersion::V4 { "ip" } else { "ip6" });
        writeln!(output, "add counter {TABLE} {name}")?;
        let mut condition = String::new();
        if let Some((_, traffic)) = self.reflection {
            // A named limit keeps its bucket when the rule is replaced. The kernel does not update
            // an existing one, so each rate has its own.
            let rate = context.reflector_bytes_per_second;
            writeln!(
                output,
                "add limit {TABLE} {name}_{rate} {{ rate over {rate} bytes/second; }}"
            )?;
            condition =
                format!(" {} limit name {name}_{rate}", self.format_condition(traffic, summary));
        }
        write!(output, "add rule {TABLE} prerouting {header} saddr {set_lookup}{condition}")?;
        writeln!(output, " counter name {name}{}", if summary.enforce { " drop" } else { "" })
    }

    fn format_condition(&self, traffic: ReflectedTraffic, summary: &BlocklistSummary) -> String {
        match (traffic, self.version) {
            (ReflectedTraffic::UdpSourcePort(port), _) => format!("udp sport {port}"),
            (ReflectedTraffic::Fragments, IpVersion::V4) => "ip frag-off & 0x1fff != 0".into(),
            (ReflectedTraffic::Fragments, IpVersion::V6) => "frag frag-off != 0".into(),
            (ReflectedTraffic::TcpSynAck, _) => "tcp flags & (syn | ack) == syn | ack".into(),
            (ReflectedTraffic::TcpReset, _) => "tcp flags & rst == rst".into(),
            (ReflectedTraffic::Icmp, _) => "meta l4proto { icmp, ipv6-icmp }".into(),
            (ReflectedTraffic::Udp, _) => match list_reflection_ports(summary, "-") {
                Some(ports) => format!("udp sport {{ {} }}", ports.join(", ")),
                None => "meta l4proto udp".into(),
            },
        }
    }
}
