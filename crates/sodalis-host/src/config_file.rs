//! Reading the files that users type.

use std::error::Error;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

/// Reads a UTF-8 file and parses it. Errors name `path`.
///
/// `parse` sees LF for each CRLF, so that line endings do not change a signed multi-line string.
pub fn parse_file<T, E: Error + Send + Sync + 'static>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> anyhow::Result<T> {
    parse_exact_text(path, |text| parse(&text.replace("\r\n", "\n")))
}

fn parse_exact_text<T, E: Error + Send + Sync + 'static>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> anyhow::Result<T> {
    let text = std::fs::read_to_string(path)
        .map(Zeroizing::new)
        .with_context(|| format!("cannot read {} as UTF-8 text", path.display()))?;
    parse(&text).with_context(|| format!("invalid {}", path.display()))
}

/// Parses a secret without copying it. Fails if users other than its owner have access to it,
/// unless it has the mode 440, with which an orchestrator mounts a secret for a process's group.
pub fn parse_private_file<T, E: Error + Send + Sync + 'static>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> anyhow::Result<T> {
    let name = path.display();
    let metadata = std::fs::metadata(path).with_context(|| format!("cannot read {name}"))?;
    let mode = metadata.permissions().mode() & 0o777;
    ensure!(
        mode & 0o077 == 0 || mode == 0o440,
        "other users have access to {name} (mode {mode:o}); run chmod 600, or chmod 440 if the process reads it through its group"
    );
    parse_exact_text(path, parse)
}

/// Reads a TOML file. Errors name `path`, the line and the cause.
pub fn read_toml_file<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    parse_file(path, |text| toml::from_str(text))
}

/// Interprets each relative one of `paths` as relative to the directory of `config_path`.
pub fn resolve_paths<'a>(config_path: &Path, paths: impl IntoIterator<Item = &'a mut PathBuf>) {
    for path in paths {
        *path = config_path.with_file_name(&path);
    }
}
