//! Keeps a process from starting on another party's Raft state, shares or receipts.
//!
//! The owner is in the name of a file, such as `owner-group-a`, so that damaged contents prevent no start.

use std::path::Path;

use anyhow::bail;
use sodalis_host::Disk;
use sodalis_protocol::Party;

const FILE_PREFIX: &str = "owner-";

fn get_file_name(party: &Party) -> String {
    format!("{FILE_PREFIX}{party}").replace(' ', "-")
}

/// Fails if a process of another party than `party` has used `data_directory`. An absent or unreadable
/// directory passes, because a configuration file can be checked on another machine.
pub(crate) fn check_directory_owner(data_directory: &Path, party: &Party) -> anyhow::Result<()> {
    for entry in data_directory.read_dir().into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if let Some(owner) = name.strip_prefix(FILE_PREFIX)
            && name != get_file_name(party)
        {
            bail!(
                "{} has the data of {}, not of {party}; correct the party or data_directory in \
                 the configuration file",
                data_directory.display(),
                owner.replacen('-', " ", 1)
            );
        }
    }
    Ok(())
}

/// Only logs an error, because a process must also start on a full disk.
pub(crate) fn record_directory_owner(disk: &dyn Disk, party: &Party) {
    let name = get_file_name(party);
    if disk.read_file_size(&name).is_err()
        && let Err(error) = disk.write_file(&name, &[format!("{party}\n").as_bytes()])
    {
        tracing::warn!("cannot write {name} in the data directory: {error}");
    }
}
