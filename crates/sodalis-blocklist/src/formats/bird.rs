//! Static routes for an `include` in a BIRD 2 configuration. They go into tables of their own, so
//! they reach only the BGP sessions that the operator attaches to those tables.

use std::io::{self, Write};

use super::common::{
    IpVersion, REFLECTED_TRAFFIC, ReflectedTraffic, list_reflection_ports, write_header,
};
use crate::{Blocklist, FormatContext};

/// NO_EXPORT (RFC 1997).
const NO_EXPORT: &str = "bgp_community.add((65535, 65281));";
/// BLACKHOLE (RFC 7999).
const BLACKHOLE: &str = "bgp_community.add((65535, 666));";
/// Keeps a FlowSpec rule under 240 bytes. GoBGP ignores a longer one.
const MAX_RULE_PORT_COUNT: usize = 64;

pub fn write_blackhole_routes(output: &mut impl Write, blocklist: &Blocklist) -> io::Result<()> {
    write_header(output, blocklist)?;
    for version in IpVersion::ALL {
        let (channel, name) =
            (format!("ipv{}", version as u8), format!("blackhole{}", version as u8));
        write_protocol_start(
            output,
            blocklist,
            &channel,
            &name,
            &format!("{BLACKHOLE} {NO_EXPORT}"),
        )?;
        for entry in version.list_blocked(blocklist) {
            writeln!(output, "\troute {} blackhole;", entry.prefix)?;
        }
        writeln!(output, "}}")?;
    }
    Ok(())
}

pub fn write_flowspec_routes(
    output: &mut impl Write,
    blocklist: &Blocklist,
    context: FormatContext,
) -> io::Result<()> {
    write_header(output, blocklist)?;
    let (discard, limit) =
        (format_traffic_rate(0), format_traffic_rate(context.reflector_bytes_per_second));
    for version in IpVersion::ALL {
        let channel = format!("flow{}", version as u8);
        write_protocol_start(output, blocklist, &channel, &channel, NO_EXPORT)?;
        for entry in version.list_blocked(blocklist) {
            writeln!(output, "\troute {channel} {{ src {}; }} {discard};", entry.prefix)?;
        }
        for &(vector, traffic) in &*REFLECTED_TRAFFIC {
            let conditions = format_conditions(traffic, version, blocklist);
            for entry in version.list_reflectors(blocklist, vector) {
                let prefix = entry.prefix;
                for condition in &conditions {
                    writeln!(output, "\troute {channel} {{ src {prefix}; {condition} }} {limit};")?;
                }
            }
        }
        writeln!(output, "}}")?;
    }
    Ok(())
}

/// Returns the condition of each FlowSpec rule that a reflector of `traffic` gets.
fn format_conditions(
    traffic: ReflectedTraffic,
    version: IpVersion,
    blocklist: &Blocklist,
) -> Vec<String> {
    let protocol = if version == IpVersion::V4 { "proto" } else { "next header" };
    vec![match traffic {
        ReflectedTraffic::UdpSourcePort(port) => format!("{protocol} = 17; sport = {port};"),
        ReflectedTraffic::Fragments => "fragment is_fragment;".to_owned(),
        ReflectedTraffic::TcpSynAck => format!("{protocol} = 6; tcp flags 0x12/0x12;"),
        ReflectedTraffic::TcpReset => format!("{protocol} = 6; tcp flags 0x4/0x4;"),
        ReflectedTraffic::Icmp if version == IpVersion::V4 => format!("{protocol} = 1;"),
        ReflectedTraffic::Icmp => format!("{protocol} = 58;"),
        ReflectedTraffic::Udp => match list_reflection_ports(&blocklist.summary, "..") {
            Some(ports) => {
                let format_ports =
                    |it: &[String]| format!("{protocol} = 17; sport {};", it.join(", "));
                return ports.chunks(MAX_RULE_PORT_COUNT).map(format_ports).collect();
            }
            None => format!("{protocol} = 17;"),
        },
    }]
}

/// In a dry run the import filter rejects every route, which `show route filtered` still lists.
fn write_protocol_start(
    output: &mut impl Write,
    blocklist: &Blocklist,
    channel: &str,
    name: &str,
    attributes: &str,
) -> io::Result<()> {
    let import = match blocklist.summary.enforce {
        true => format!("import filter {{ {attributes} accept; }};"),
        false => "import none;".to_owned(),
    };
    writeln!(output, "{channel} table sodalis_{name};")?;
    writeln!(output, "protocol static sodalis_{name}_routes {{")?;
    writeln!(output, "\t{channel} {{ table sodalis_{name}; import keep filtered; {import} }};")
}

/// Returns the traffic-rate-bytes action (RFC 8955, section 7.1), whose rate is an IEEE float.
fn format_traffic_rate(bytes_per_second: u32) -> String {
    let rate = (bytes_per_second as f32).to_bits();
    format!("{{ bgp_ext_community.add((generic, 0x80060000, {rate:#010x})); }}")
}
