//! Shows what a configuration version changes, so that operators and members can confirm it.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use sodalis_protocol::config::Proposal;
use sodalis_protocol::{Configuration, Digest, Party};
use toml::{Table, Value};

use super::keys::PublicFile;

pub fn print_proposal(proposal: &Proposal, parent: Option<&Configuration>) -> anyhow::Result<()> {
    print_differences(&proposal.configuration, parent, true)
}

pub fn print_version(version: &Configuration, known: Option<&Configuration>) -> anyhow::Result<()> {
    print_differences(version, known, false)
}

/// Prints the start of `version`, each value that differs from `parent`, and its fingerprint.
fn print_differences(
    version: &Configuration,
    parent: Option<&Configuration>,
    is_proposal: bool,
) -> anyhow::Result<()> {
    let suffix = if is_proposal && parent.is_some() { " at the earliest" } else { "" };
    println!("version {}, from {}{suffix}", version.version, describe_start(version));
    let new_values = flatten_table(Table::try_from(version)?)?;
    let old_values = flatten_table(parent.map(Table::try_from).transpose()?.unwrap_or_default())?;
    for key in old_values.keys().chain(new_values.keys()).collect::<BTreeSet<_>>() {
        match (old_values.get(key), new_values.get(key)) {
            (old, new) if old == new => {}
            (Some(old), Some(new)) => println!("  ~ {key} = {new} (was {old})"),
            (Some(old), None) => println!("  - {key} = {old}"),
            (None, new) => println!("  + {key} = {}", new.map_or("", String::as_str)),
        }
    }
    for group in parent.into_iter().flat_map(|parent| version.list_new_operators(parent)) {
        println!("group {group} gets a new operator, which every member must approve");
    }
    println!("fingerprint {}", version.compute_hash());
    Ok(())
}

pub fn describe_start(version: &Configuration) -> String {
    let start_millis = version.timing.get_start_millis(version.first_epoch);
    let start =
        i64::try_from(start_millis).ok().and_then(|it| Timestamp::from_millisecond(it).ok());
    format!("epoch {} ({})", version.first_epoch, start.unwrap_or(Timestamp::MAX))
}

/// Returns the values of `file` as [`print_differences`] shows them.
pub fn flatten_public_file(file: &PublicFile) -> anyhow::Result<BTreeMap<String, String>> {
    let mut table = Table::try_from(file)?;
    table.retain(|key, _| !["format", "party"].contains(&key));
    let key = match &file.party {
        Party::Group(group) => format!("groups.{group}"),
        Party::Member(member) => format!("members.{member}"),
    };
    flatten_table(Table::from_iter([(key, table.into())]))
}

/// Returns each value by its dotted key. Certificates and the layout key appear as hashes.
fn flatten_table(table: Table) -> anyhow::Result<BTreeMap<String, String>> {
    let mut pending = Vec::from_iter(table);
    let mut values = BTreeMap::new();
    while let Some((key, value)) = pending.pop() {
        match value {
            Value::Table(table) => pending
                .extend(table.into_iter().map(|(child, value)| (format!("{key}.{child}"), value))),
            _ if [
                "version",
                "hash_version",
                "previous_hash",
                "base_version",
                "first_epoch",
                "replaced_group",
            ]
            .contains(&key.as_str()) => {}
            value if key == "layout_key" || key.ends_with(".authorities") => {
                let hash =
                    Digest::hash_bytes("sodalis displayed value v1", value.to_string().as_bytes());
                values.insert(key, format!("hash {hash:.32}"));
            }
            value => drop(values.insert(key, serde_json::to_string(&value)?)),
        }
    }
    Ok(values)
}
