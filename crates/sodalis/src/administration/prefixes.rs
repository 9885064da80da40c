//! A list of prefixes on the command line.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use ipnet::IpNet;
use sodalis_blocklist::parse_prefix;
use sodalis_host::{read_list_file, split_list};

#[derive(clap::Args)]
pub struct PrefixArguments {
    /// Addresses or prefixes
    #[arg(value_name = "PREFIX", required_unless_present = "file")]
    prefixes: Vec<String>,
    /// A text file of addresses or prefixes, in which # starts a comment
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
}

impl PrefixArguments {
    /// Fails unless all prefixes are valid, and there is at least one.
    pub fn read_prefixes(&self) -> anyhow::Result<Vec<IpNet>> {
        let entries = self.prefixes.iter().flat_map(|argument| split_list(argument));
        let mut prefixes = entries.map(parse_prefix).collect::<Result<Vec<_>, _>>()?;
        if let Some(path) = &self.file {
            for entry in read_list_file(path)? {
                prefixes.push(
                    parse_prefix(&entry).with_context(|| format!("invalid {}", path.display()))?,
                );
            }
        }
        ensure!(!prefixes.is_empty(), "the list has no prefix");
        Ok(prefixes)
    }
}
