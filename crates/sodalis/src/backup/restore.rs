//! Declares that a node's data directory is from the past.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use sodalis_aggregator::NodeConfig;
use sodalis_host::{SystemHost, ignore_not_found, lock_directory, parse_file};
use sodalis_ledger::STORED_CONSORTIUM_FILE;
use sodalis_protocol::Consortium;

const LEDGER_DIRECTORY: &str = "ledger";
/// A group without a Raft log knows that it may have forgotten signatures, unlike one with an old log.
const DISCARDED_DIRECTORIES: [&str; 2] = ["raft", "shares"];

pub fn restore_node(config_path: &Path, backup: Option<&Path>) -> anyhow::Result<()> {
    let NodeConfig { name, consortium, data_directory, .. } = NodeConfig::read_file(config_path)?;
    let host = SystemHost::open_directory(&data_directory)?;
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
        let is_saved_newer = saved.get_latest().version > installed.get_latest().version;
        for path in
            is_saved_newer.then_some(STORED_CONSORTIUM_FILE).into_iter().chain([LEDGER_DIRECTORY])
        {
            copy_recursively(&backup.join(path), &data_directory.join(path))
                .with_context(|| format!("cannot copy {}", backup.join(path).display()))?;
        }
    }
    for path in DISCARDED_DIRECTORIES.map(|directory| data_directory.join(directory)) {
        ignore_not_found(fs::remove_dir_all(&path))
            .with_context(|| format!("cannot remove {}", path.display()))?;
    }
    host.get_disk().sync_path("")?;
    println!("node {name} is restored");
    Ok(())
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
