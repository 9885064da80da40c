//! The API tokens that a gateway has generated, which its bouncers and firewalls use.

use std::fs;
use std::path::Path;

use anyhow::Context;
use jiff::Timestamp;
use sodalis_gateway::http::ApiToken;
use sodalis_host::{Disk, ignore_not_found, write_durably};

const TOKEN_FILES: [&str; 2] = ["api-token", "api-read-token"];
/// A token has no checksum, so a changed one may be damaged, or be that of an empty disk.
const REPLACED_DIRECTORY: &str = "replaced-tokens";

/// A token that the configuration names is not in `data_directory`, and is not copied.
pub fn copy_tokens(data_directory: &Path, backup: &dyn Disk) -> anyhow::Result<()> {
    let [full, read_only] = TOKEN_FILES.map(|name| copy_token(data_directory, name, backup));
    full.and(read_only)
}

fn copy_token(data_directory: &Path, name: &str, backup: &dyn Disk) -> anyhow::Result<()> {
    let path = data_directory.join(name);
    let token = ignore_not_found(fs::read_to_string(&path))
        .with_context(|| format!("cannot read {}", path.display()))?;
    let Some(token) = token else { return Ok(()) };
    token.parse::<ApiToken>().with_context(|| format!("{} is damaged", path.display()))?;
    if let Some(saved) = ignore_not_found(backup.read_file(name))?
        && saved != token.as_bytes()
    {
        let replaced_path = format!("{REPLACED_DIRECTORY}/{}-{name}", Timestamp::now());
        backup.create_directory(REPLACED_DIRECTORY)?;
        write_durably(backup, &replaced_path, &[&saved])?;
        println!("{} has changed; the previous one is in {replaced_path}", path.display());
    }
    Ok(write_durably(backup, name, &[token.as_bytes()])?)
}

#[cfg(test)]
mod tests {
    use sodalis_host::SystemDisk;

    use super::*;

    #[test]
    fn damaged_or_new_token_destroys_no_saved_one() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let backup = SystemDisk::open_directory(directories[1].path()).unwrap();
        let copy_contents = |contents: &[u8]| {
            fs::write(directories[0].path().join("api-token"), contents).unwrap();
            copy_tokens(directories[0].path(), &backup)
        };
        let [old_token, new_token] = [[b'a'; 40], [b'b'; 40]];
        copy_contents(&old_token).unwrap();
        for damaged in [&[][..], &[0; 40], &[0xFF; 40]] {
            copy_contents(damaged).unwrap_err();
            assert_eq!(backup.read_file("api-token").unwrap(), old_token);
        }
        (0..2).for_each(|_| copy_contents(&new_token).unwrap());
        let [name] = &backup.list_directory(REPLACED_DIRECTORY).unwrap()[..] else { panic!() };
        assert_eq!(backup.read_file(&format!("{REPLACED_DIRECTORY}/{name}")).unwrap(), old_token);
        assert_eq!(backup.read_file("api-token").unwrap(), new_token);
    }
}
