//! Reading the files that users type.

use std::error::Error;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

/// The largest file is a history, of which this is about 250 versions with 5,000 members.
const MAX_FILE_BYTES: u64 = 1 << 30;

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
    let text =
        read_text(path).with_context(|| format!("cannot read {} as UTF-8 text", path.display()))?;
    parse(&text).with_context(|| format!("invalid {}", path.display()))
}

fn read_text(path: &Path) -> anyhow::Result<Zeroizing<String>> {
    let check_size = |byte_count| {
        ensure!(byte_count <= MAX_FILE_BYTES, "it has over {MAX_FILE_BYTES} bytes");
        Ok(byte_count as usize)
    };
    let file = File::open(path)?;
    // A buffer that grew would leave copies of a secret. A pipe has no size.
    let mut text = Zeroizing::new(String::with_capacity(check_size(file.metadata()?.len())?));
    check_size(file.take(MAX_FILE_BYTES + 1).read_to_string(&mut text)? as u64)?;
    Ok(text)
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
    parse_file(path, |text| toml::from_str(text).map_err(|error| TomlError::new(error, text)))
}

/// A parser's error without the text of the line, which may have a secret such as a webhook's URL.
/// Errors reach the log and the API.
#[derive(Debug)]
pub struct TomlError(String);

impl TomlError {
    /// `text` is the parsed document, if `error` has a position.
    pub fn new(mut error: toml::de::Error, text: &str) -> Self {
        let position = error.span().and_then(|span| text.get(..span.start)).map(|preceding| {
            let line = preceding.rsplit('\n').next().unwrap_or_default();
            let line_number = preceding.matches('\n').count() + 1;
            format!("TOML parse error at line {line_number}, column {}: ", line.chars().count() + 1)
        });
        // The error then names the key instead.
        error.set_input(None);
        let mut cause = error.to_string();
        if let Some(rest) = cause.strip_prefix("invalid type: string \"")
            && let Some((_, expectation)) = rest.rsplit_once("\", expected")
        {
            cause = format!("invalid type: string, expected{expectation}");
        }
        let words =
            cause.split_whitespace().map(|it| if it.contains("://") { "<URL>" } else { it });
        Self(position.unwrap_or_default() + &Vec::from_iter(words).join(" "))
    }
}

impl std::fmt::Display for TomlError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl Error for TomlError {}

/// Interprets each relative one of `paths` as relative to the directory of `config_path`.
pub fn resolve_paths<'a>(config_path: &Path, paths: impl IntoIterator<Item = &'a mut PathBuf>) {
    for path in paths {
        *path = config_path.with_file_name(&path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oversized_file_is_refused_before_it_is_parsed() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(MAX_FILE_BYTES + 1).unwrap();
        let error = parse_file(file.path(), |_| Ok::<_, std::fmt::Error>(())).unwrap_err();
        assert!(format!("{error:#}").ends_with("it has over 1073741824 bytes"), "{error:#}");
    }
}
