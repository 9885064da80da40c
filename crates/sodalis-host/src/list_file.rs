//! Lists of prefixes in text files, and settings files that refer to them.

use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use toml::Value;

use crate::config_file::TomlError;
use crate::{ListKind, read_prefix_list, read_toml_file};

/// The settings whose value may be `{ file = "PATH" }`.
const LIST_KEYS: [&str; 4] = ["address_space", "unused_space", "allowlist", "ignored_destinations"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileReference {
    file: PathBuf,
}

/// Splits an argument of a command at whitespace, commas and semicolons. Ignores quotes, and comments from `#` on.
pub fn split_list(text: &str) -> impl Iterator<Item = &str> {
    let is_separator =
        |character: char| character.is_whitespace() || ",;\"\u{feff}".contains(character);
    (text.split(['\r', '\n']).filter_map(|line| line.split('#').next()))
        .flat_map(move |line| line.split(is_separator))
        .filter(|entry| !entry.is_empty())
}

/// Reads a TOML file of this machine's administrator, and the list files that it names. A file from
/// another party must not name local files, so it is read with [`read_toml_file`].
pub fn read_settings_file<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let original: Value = read_toml_file(path)?;
    let mut expanded = original.clone();
    let describe_error = || format!("invalid {}", path.display());
    expand_lists(&mut expanded, path).with_context(describe_error)?;
    // An error has a line number only if it comes from the text.
    if expanded == original {
        return read_toml_file(path);
    }
    expanded.try_into().map_err(|error| TomlError::new(error, "")).with_context(describe_error)
}

fn expand_lists(value: &mut Value, settings_path: &Path) -> anyhow::Result<()> {
    match value {
        Value::Array(items) => {
            items.iter_mut().try_for_each(|item| expand_lists(item, settings_path))
        }
        Value::Table(table) => table.iter_mut().try_for_each(|(key, value)| {
            if !value.is_table() || !LIST_KEYS.contains(&key.as_str()) {
                return expand_lists(value, settings_path);
            }
            let FileReference { file } = value.clone().try_into().context(key.clone())?;
            let prefixes = read_prefix_list(&settings_path.with_file_name(file), ListKind::Plain)?;
            *value = Vec::from_iter(prefixes.iter().map(ToString::to_string)).into();
            Ok(())
        }),
        _ => Ok(()),
    }
}
