//! A script for RouterOS 7 that refills an IPv4 and an IPv6 address list.

use std::io::{self, Write};

use super::common::{FormatContext, IpVersion, format_address_or_prefix, write_header};
use crate::Blocklist;
use crate::snapshot::count_remaining_seconds;

const ENFORCED_LIST: &str = "sodalis";
const DRY_RUN_LIST: &str = "sodalis-dry-run";

/// An entry with a timeout is dynamic: it expires without the gateway, and is not written to flash.
pub fn write_script(
    output: &mut impl Write,
    blocklist: &Blocklist,
    context: FormatContext,
) -> io::Result<()> {
    write_header(output, blocklist)?;
    let list = if blocklist.summary.enforce { ENFORCED_LIST } else { DRY_RUN_LIST };
    for (version, menu) in IpVersion::ALL.into_iter().zip(["ip", "ipv6"]) {
        writeln!(output, "/{menu} firewall address-list")?;
        for list in [DRY_RUN_LIST, ENFORCED_LIST] {
            // An entry can expire between `find` and `remove`, and an error would end the import.
            writeln!(
                output,
                ":foreach id in=[find where list=\"{list}\"] do={{ :do {{ remove $id }} on-error={{}} }}"
            )?;
        }
        for entry in version.list_blocked(blocklist) {
            let address = format_address_or_prefix(entry.prefix);
            let seconds = count_remaining_seconds(entry.expires, context.now);
            writeln!(output, "add list={list} address={address} timeout={seconds}s")?;
        }
    }
    Ok(())
}
