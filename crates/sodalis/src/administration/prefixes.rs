//! A list of prefixes on the command line.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ipnet::IpNet;
use sodalis_blocklist::parse_prefix;
use sodalis_host::{ListKind, is_mask, read_prefix_list, split_list};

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
        let mut prefixes = Vec::new();
        for argument in &self.prefixes {
            prefixes.extend(parse_list(argument)?);
        }
        if let Some(path) = &self.file {
            prefixes.extend(read_file(path)?);
        }
        ensure!(!prefixes.is_empty(), "the list has no prefix");
        Ok(prefixes)
    }
}

/// Returns the distinct prefixes of the option `name`. Each of its `values` is a list, or a file's path.
pub fn read_prefix_option(name: &str, values: &[String]) -> anyhow::Result<Vec<IpNet>> {
    let mut prefixes = BTreeSet::new();
    for value in values {
        let list = match parse_list(value) {
            Err(_) if Path::new(value).exists() => read_file(Path::new(value)),
            list => list.context("it is neither a file nor a list of prefixes"),
        };
        prefixes.extend(list.with_context(|| format!("invalid {name}"))?);
    }
    ensure!(!prefixes.is_empty(), "{name} has no prefix");
    Ok(Vec::from_iter(prefixes))
}

fn parse_list(text: &str) -> anyhow::Result<Vec<IpNet>> {
    let parse_word = |word: &str| {
        ensure!(!word.parse().is_ok_and(is_mask), "{word} is a mask; write ADDRESS/LENGTH");
        parse_prefix(word)
    };
    split_list(text).map(parse_word).collect()
}

fn read_file(path: &Path) -> anyhow::Result<Vec<IpNet>> {
    let prefixes = read_prefix_list(path, ListKind::Plain)?;
    let prefixes = prefixes.iter().map(|prefix| parse_prefix(&prefix.to_string()));
    prefixes.collect::<Result<_, _>>().with_context(|| format!("invalid {}", path.display()))
}
