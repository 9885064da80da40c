//! The blocklist as input for other programs. Only prefixes, numbers and fixed names are written,
//! so no text from a peer, an operator or a database reaches a firewall or router.

mod bird;
mod common;
pub mod crowdsec;
mod format;
pub mod misp;
pub mod nftables;
mod routeros;

use std::io::{self, Write};

use jiff::Timestamp;
use sodalis_protocol::Digest;

use crate::{Action, Blocklist, BlocklistEntry, Evidence, MispEvent, Origin, OutputPolicy};
pub use common::{FormatContext, format_address_or_prefix};
use common::{STALE_COMMENT, write_header, write_json, write_omissions};
pub use format::Format;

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

#[cfg(test)]
mod tests {
    use sodalis_sketch::Vector;

    use super::common::REFLECTED_TRAFFIC;
    use sodalis_sketch::Flag;

    #[test]
    fn exactly_the_reflection_vectors_have_a_rate_limit_rule() {
        for &vector in Vector::ALL {
            let has_rule = REFLECTED_TRAFFIC.iter().any(|&(other, _)| other == vector);
            assert_eq!(has_rule, vector.is_reflection(), "vector={vector}");
        }
    }
}
