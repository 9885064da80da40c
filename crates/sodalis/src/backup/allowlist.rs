//! The allowlist, without which a gateway blocks what it protects.

use std::path::Path;

use anyhow::{Context, bail};
use jiff::Timestamp;
use sodalis_blocklist::{ALLOWLIST_FILE, AllowlistEntry, read_allowlist, write_allowlist};
use sodalis_host::{Disk, SystemDisk, write_durably};

/// Has each saved allowlist that a later one replaced without containing it.
const REPLACED_DIRECTORY: &str = "replaced-allowlists";

/// Returns whether `data_directory` has an allowlist. A file of format 1 has no checksum, so it is
/// compared with the result of `query_gateway`, which is empty unless the gateway runs.
pub fn copy_allowlist(
    data_directory: &Path,
    backup: &dyn Disk,
    query_gateway: impl FnOnce() -> Vec<AllowlistEntry>,
) -> anyhow::Result<bool> {
    let path = data_directory.join(ALLOWLIST_FILE);
    if !path.try_exists().with_context(|| format!("cannot read {}", path.display()))? {
        return Ok(false);
    }
    let source = SystemDisk::open_directory(data_directory)?;
    // An entry that is added or removed meanwhile is in one of the two reads.
    let (earlier_entries, served_entries) = (read_allowlist(&source)?, query_gateway());
    let entries = read_allowlist(&source)?;
    let is_stored = |entry: &_| entries.contains(entry) || earlier_entries.contains(entry);
    if let Some(entry) = served_entries.iter().find(|entry| !is_stored(entry)) {
        bail!("{} is damaged: it lacks the gateway's entry for {}", path.display(), entry.prefix);
    }
    // A gateway that has lost its disk looks like one whose entries were removed.
    if let Ok(saved_entries) = read_allowlist(backup)
        && !saved_entries.iter().all(|entry| entries.contains(entry))
    {
        let replaced_path = format!("{REPLACED_DIRECTORY}/{}.json", Timestamp::now());
        backup.create_directory(REPLACED_DIRECTORY)?;
        write_durably(backup, &replaced_path, &[&backup.read_file(ALLOWLIST_FILE)?])?;
    }
    write_allowlist(backup, &entries)?;
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn create_entries(prefix: &str) -> Vec<AllowlistEntry> {
        let (prefix, reason) = (prefix.parse().unwrap(), "peer".to_owned());
        vec![AllowlistEntry { prefix, reason, added: Timestamp::UNIX_EPOCH, expires: None }]
    }

    #[test]
    fn saved_entries_survive_a_damaged_and_a_replaced_allowlist() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [source, backup] =
            directories.each_ref().map(|it| SystemDisk::open_directory(it.path()).unwrap());
        let copy =
            |served: &[_]| copy_allowlist(directories[0].path(), &backup, || served.to_vec());
        let (entries, other_entries) =
            (create_entries("11.0.0.0/24"), create_entries("11.0.1.0/24"));
        write_allowlist(&source, &entries).unwrap();
        assert!(copy(&entries).unwrap());

        source.write_file(ALLOWLIST_FILE, &[&[0; 100]]).unwrap();
        assert!(copy(&[]).is_err());
        write_allowlist(&source, &other_entries).unwrap();
        assert!(copy(&entries).unwrap_err().to_string().contains("is damaged"));
        assert_eq!(read_allowlist(&backup).unwrap(), entries);

        assert!(copy(&other_entries).unwrap());
        assert_eq!(read_allowlist(&backup).unwrap(), other_entries);
        let mut files = fs::read_dir(directories[1].path().join(REPLACED_DIRECTORY)).unwrap();
        let replaced_path = files.next().unwrap().unwrap().path();
        fs::copy(replaced_path, directories[0].path().join(ALLOWLIST_FILE)).unwrap();
        assert_eq!(read_allowlist(&source).unwrap(), entries);
    }
}
