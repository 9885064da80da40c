//! Declares that a node's data directory is from the past, and exports what it needs of a backup.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use sodalis_aggregator::NodeConfig;
use sodalis_host::{Disk, SystemDisk, ignore_not_found, lock_directory, parse_file, write_durably};
use sodalis_ledger::STORED_CONSORTIUM_FILE;
use sodalis_protocol::Consortium;

const LEDGER_DIRECTORY: &str = "ledger";
const TEMPORARY_LEDGER_DIRECTORY: &str = "ledger.tmp";
/// A group without a Raft log knows that it may have forgotten signatures, unlike one with an old log.
const DISCARDED_DIRECTORIES: [&str; 2] = ["raft", "shares"];

pub fn restore_node(config_path: &Path, backup: Option<&Path>) -> anyhow::Result<()> {
    let NodeConfig { name, consortium, data_directory, .. } = NodeConfig::read_file(config_path)?;
    let disk = SystemDisk::open_directory(&data_directory)?;
    let _lock =
        lock_directory(&data_directory).with_context(|| format!("stop node {name} first"))?;
    if let Some(backup) = backup {
        let saved: Consortium = parse_file(&backup.join(STORED_CONSORTIUM_FILE), str::parse)?;
        let installed: Consortium = parse_file(&consortium, str::parse)?;
        (saved.check_consistency(&installed))
            .with_context(|| format!("{} is not a backup of this consortium", backup.display()))?;
        let ledger = data_directory.join(LEDGER_DIRECTORY);
        ensure!(
            !ledger.exists(),
            "{} may have newer results than the backup; omit --backup to keep them, or move it away",
            ledger.display()
        );
        // A node takes the unrecorded versions of its installed file only if it has no stored history.
        if saved.get_latest().version > installed.get_latest().version {
            write_durably(&disk, STORED_CONSORTIUM_FILE, &[saved.encode_file().as_bytes()])?;
        }
        copy_ledger(backup, &data_directory)?;
    }
    for path in DISCARDED_DIRECTORIES.map(|directory| data_directory.join(directory)) {
        ignore_not_found(fs::remove_dir_all(&path))
            .with_context(|| format!("cannot remove {}", path.display()))?;
    }
    disk.sync_path("")?;
    println!("node {name} is restored");
    Ok(())
}

/// Copies the results and the configuration history, which every party has, and nothing else.
pub fn export_backup(backup: &Path, output_directory: &Path) -> anyhow::Result<()> {
    let _lock = lock_directory(backup)?;
    let history: Consortium = parse_file(&backup.join(STORED_CONSORTIUM_FILE), str::parse)?;
    let disk = SystemDisk::open_directory(output_directory)?;
    let output = output_directory.display();
    let is_empty = disk.list_directory("")?.iter().all(|it| it == TEMPORARY_LEDGER_DIRECTORY);
    ensure!(is_empty, "{output} is not empty; expected a directory without other files");
    copy_ledger(backup, output_directory)?;
    write_durably(&disk, STORED_CONSORTIUM_FILE, &[history.encode_file().as_bytes()])?;
    println!("{output} has only the results and the configuration history");
    Ok(())
}

/// The copy gets its name once it is complete, so an interrupted command can be repeated.
fn copy_ledger(backup: &Path, directory: &Path) -> anyhow::Result<()> {
    let (source, temporary_path) =
        (backup.join(LEDGER_DIRECTORY), directory.join(TEMPORARY_LEDGER_DIRECTORY));
    ignore_not_found(fs::remove_dir_all(&temporary_path))?;
    copy_recursively(&source, &temporary_path)
        // Frees the space on a full disk. The first error is the one to report.
        .inspect_err(|_| drop(fs::remove_dir_all(&temporary_path)))
        .with_context(|| format!("cannot copy {}", source.display()))?;
    Ok(fs::rename(temporary_path, directory.join(LEDGER_DIRECTORY))?)
}

fn copy_recursively(source: &Path, destination: &Path) -> std::io::Result<()> {
    if source.is_dir() {
        fs::create_dir(destination)?;
        for entry in fs::read_dir(source)? {
            let name = entry?.file_name();
            copy_recursively(&source.join(&name), &destination.join(&name))?;
        }
    } else {
        fs::copy(source, destination)?;
    }
    fs::File::open(destination)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_copy_leaves_no_ledger_and_can_be_repeated() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [backup, output] = directories.each_ref().map(|directory| directory.path());
        fs::create_dir(backup.join("ledger")).unwrap();
        std::os::unix::fs::symlink("../target", backup.join("ledger/entries.redb")).unwrap();
        copy_ledger(backup, output).unwrap_err();
        assert_eq!(output.read_dir().unwrap().count(), 0);

        // A killed process leaves this.
        fs::create_dir(output.join(TEMPORARY_LEDGER_DIRECTORY)).unwrap();
        fs::write(backup.join("target"), "entries").unwrap();
        copy_ledger(backup, output).unwrap();
        assert_eq!(fs::read_to_string(output.join("ledger/entries.redb")).unwrap(), "entries");
    }
}
