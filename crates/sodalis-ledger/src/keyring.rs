//! Reading a party's signing keys from a key directory.

use std::path::Path;

use anyhow::{Context, ensure};
use sodalis_host::parse_private_file;
use sodalis_protocol::{Keyring, SigningKey};

/// `sodalis cluster init` puts this file into the key directory of each node of a new test cluster. The node
/// founds its group, as `sodalis group init` does, and deletes the file.
pub const FOUNDING_MARKER_FILE: &str = "new-consortium";

/// Reads every `signing*.key` in `key_directory`. Fails if other users have access to one.
pub fn read_keyring(key_directory: &Path) -> anyhow::Result<Keyring> {
    let describe_failure = || format!("cannot list {}", key_directory.display());
    let mut keys = Vec::new();
    for entry in std::fs::read_dir(key_directory).with_context(describe_failure)? {
        let entry = entry.with_context(describe_failure)?;
        let name = entry.file_name();
        if name.to_str().is_some_and(|name| name.starts_with("signing") && name.ends_with(".key")) {
            keys.push(parse_private_file(&entry.path(), str::parse::<SigningKey>)?);
        }
    }
    ensure!(!keys.is_empty(), "{} contains no signing*.key", key_directory.display());
    Ok(Keyring::new(keys))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn signing_key_must_exist_and_be_private() {
        let directory = tempfile::tempdir().unwrap();
        let read_error = || format!("{:#}", read_keyring(directory.path()).err().unwrap());
        assert!(read_error().contains("no signing*.key"));
        let (key, path) = (SigningKey::generate_random(), directory.path().join("signing-2.key"));
        fs::write(&path, key.encode_file().as_bytes()).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o604)).unwrap();
        assert!(read_error().contains("mode 604"));
        fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
        assert!(read_keyring(directory.path()).unwrap().find_key(key.get_public_key()).is_some());
    }
}
