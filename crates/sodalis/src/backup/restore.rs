//! Declares that a node's data directory is from the past, and exports what it needs of a backup.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use sodalis_aggregator::NodeConfig;
use sodalis_host::{
    Disk, SystemDisk, get_unix_millis, ignore_not_found, lock_directory, parse_file, write_durably,
};
use sodalis_ledger::{
    Ledger, STORED_CONSORTIUM_FILE, check_last_stored_entry, check_newest_version,
};
use sodalis_net::Client;
use sodalis_net::tls::TlsTransport;
use sodalis_protocol::Consortium;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::proposals::{PROPOSAL_DIRECTORY, list_proposal_directories};

const LEDGER_DIRECTORY: &str = "ledger";
const TEMPORARY_LEDGER_DIRECTORY: &str = "ledger.tmp";
/// A group without a Raft log knows that it may have forgotten signatures, unlike one with an old log.
const DISCARDED_DIRECTORIES: [&str; 2] = ["raft", "shares"];

/// Blocks the thread, which must belong to a Tokio runtime.
pub fn restore_node(config_path: &Path, backup: Option<&Path>) -> anyhow::Result<()> {
    let NodeConfig { name, consortium, key_directory, data_directory, .. } =
        NodeConfig::read_file(config_path)?;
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
        copy_accepted_ledger(backup, &data_directory, &saved, |copy| {
            let comparison = compare_with_groups(copy, &saved, &installed, &key_directory);
            Handle::current()
                .block_on(comparison)
                .with_context(|| describe_contradiction(backup))?;
            // A node takes the unrecorded versions of its installed file only if it has no stored history.
            if saved.get_latest().version > installed.get_latest().version {
                write_durably(&disk, STORED_CONSORTIUM_FILE, &[saved.encode_file().as_bytes()])?;
            }
            Ok(())
        })?;
        for directory in list_proposal_directories(backup)? {
            let directory = directory.display();
            println!("submit the proposal in {directory} again, unless `sodalis status` lists it");
        }
    }
    for path in DISCARDED_DIRECTORIES.map(|directory| data_directory.join(directory)) {
        ignore_not_found(fs::remove_dir_all(&path))
            .with_context(|| format!("cannot remove {}", path.display()))?;
    }
    disk.sync_path("")?;
    println!("node {name} is restored");
    Ok(())
}

/// Fails if the running groups have contradicted the ledger on `disk` or its `saved` history. A backup is
/// marked only if it has been extended since the checkpoint.
async fn compare_with_groups(
    disk: &dyn Disk,
    saved: &Consortium,
    installed: &Consortium,
    key_directory: &Path,
) -> anyhow::Result<()> {
    let trust = watch::channel(Arc::new(installed.clone())).1;
    // The node's start reports invalid keys.
    let Ok(transport) = TlsTransport::open_with_keys(key_directory, trust, None) else {
        return Ok(());
    };
    let (client, unix_millis) = (Client::new(transport), get_unix_millis());
    tokio::try_join!(
        check_last_stored_entry(&client, disk, installed, unix_millis),
        check_newest_version(&client, saved, unix_millis),
    )?;
    Ok(())
}

fn describe_contradiction(backup: &Path) -> String {
    format!("the groups have contradicted the results in {}; take another backup", backup.display())
}

/// Copies the results and the configuration history with its proposals, which every party has, and nothing else.
pub fn export_backup(backup: &Path, output_directory: &Path) -> anyhow::Result<()> {
    let _lock = lock_directory(backup)?;
    let history: Consortium = parse_file(&backup.join(STORED_CONSORTIUM_FILE), str::parse)?;
    let disk = SystemDisk::open_directory(output_directory)?;
    let output = output_directory.display();
    let is_empty = disk.list_directory("")?.iter().all(|it| it == TEMPORARY_LEDGER_DIRECTORY);
    ensure!(is_empty, "{output} is not empty; expected a directory without other files");
    copy_ledger(backup, output_directory, &history)?;
    if !list_proposal_directories(backup)?.is_empty() {
        let [source, copy] = [backup, output_directory].map(|it| it.join(PROPOSAL_DIRECTORY));
        copy_recursively(&source, &copy)?;
    }
    write_durably(&disk, STORED_CONSORTIUM_FILE, &[history.encode_file().as_bytes()])?;
    println!("{output} has only the results and the configuration history");
    Ok(())
}

fn copy_ledger(backup: &Path, directory: &Path, consortium: &Consortium) -> anyhow::Result<()> {
    copy_accepted_ledger(backup, directory, consortium, |_| Ok(()))
}

/// The copy gets its name once it is complete and verified, and `accept_copy` has succeeded. So an interrupted command can be
/// repeated. A node would replace a damaged ledger by an empty one, and a checkpoint fail its results.
fn copy_accepted_ledger(
    backup: &Path,
    directory: &Path,
    consortium: &Consortium,
    accept_copy: impl FnOnce(&dyn Disk) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    ensure!(!Ledger::is_marked_contradicted(backup)?, describe_contradiction(backup));
    let (source, temporary_directory) =
        (backup.join(LEDGER_DIRECTORY), directory.join(TEMPORARY_LEDGER_DIRECTORY));
    ignore_not_found(fs::remove_dir_all(&temporary_directory))?;
    let copy_and_verify = || {
        let disk = SystemDisk::open_directory(&temporary_directory)?;
        let copy = temporary_directory.join(LEDGER_DIRECTORY);
        (copy_recursively(&source, &copy))
            .with_context(|| format!("cannot copy {}", source.display()))?;
        let damaged_epochs = Ledger::verify_stored_files(&disk, consortium)
            .with_context(|| format!("{} is unusable; take another backup", source.display()))?;
        for epoch in damaged_epochs {
            println!(
                "the findings of epoch {epoch} are damaged; only other processes can supply them"
            );
        }
        accept_copy(&disk)?;
        anyhow::Ok(fs::rename(copy, directory.join(LEDGER_DIRECTORY))?)
    };
    // The removal frees the space on a full disk. The first error is the one to report.
    copy_and_verify().and(fs::remove_dir_all(&temporary_directory).map_err(Into::into))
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
    use sodalis_host::SystemHost;
    use sodalis_protocol::ledger::Outcome;
    use sodalis_protocol::testing::TestConsortium;

    use super::*;

    const ENTRY_FILE: &str = "ledger/entries.redb";

    /// Returns the hash of the only entry.
    async fn create_backup(keys: &TestConsortium, directory: &Path) -> [u8; 32] {
        let host = SystemHost::open_directory(directory).unwrap();
        let history = watch::Sender::new(keys.consortium.clone());
        let ledger = Ledger::open_on_host(host, history).await.unwrap();
        let entry = keys.create_entry(keys.consortium.get_genesis(), Outcome::Failed);
        ledger.append_entries(vec![entry.clone()]).await.unwrap();
        entry.hash.0
    }

    #[tokio::test]
    async fn failed_copy_leaves_no_ledger_and_can_be_repeated() {
        let (keys, directories) =
            (TestConsortium::new(5), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let [backup, output] = directories.each_ref().map(|directory| directory.path());
        create_backup(&keys, backup).await;
        std::os::unix::fs::symlink("../target", backup.join("ledger/link")).unwrap();
        copy_ledger(backup, output, &keys.consortium).unwrap_err();
        assert_eq!(output.read_dir().unwrap().count(), 0);

        // A killed process leaves this.
        fs::create_dir(output.join(TEMPORARY_LEDGER_DIRECTORY)).unwrap();
        fs::write(backup.join("target"), "entries").unwrap();
        copy_ledger(backup, output, &keys.consortium).unwrap();
        assert_eq!(fs::read_to_string(output.join("ledger/link")).unwrap(), "entries");
        assert_eq!(output.read_dir().unwrap().count(), 1);
    }

    #[tokio::test]
    async fn contradicted_backup_is_refused() {
        let (keys, directories) =
            (TestConsortium::new(5), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let [backup, output] = directories.each_ref().map(|directory| directory.path());
        create_backup(&keys, backup).await;
        fs::write(backup.join("contradiction.txt"), "").unwrap();
        let error = copy_ledger(backup, output, &keys.consortium).unwrap_err();
        assert!(error.to_string().contains("have contradicted"), "{error:#}");
    }

    #[tokio::test]
    async fn backup_with_damaged_entries_is_refused() {
        let (keys, directories) =
            (TestConsortium::new(5), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let [backup, output] = directories.each_ref().map(|directory| directory.path());
        let hash = create_backup(&keys, backup).await;
        let mut bytes = fs::read(backup.join(ENTRY_FILE)).unwrap();
        let offset = bytes.windows(hash.len()).position(|window| window == hash).unwrap();
        bytes[offset] ^= 1;
        for contents in [&bytes[..], &[]] {
            fs::write(backup.join(ENTRY_FILE), contents).unwrap();
            let error = copy_ledger(backup, output, &keys.consortium).unwrap_err();
            assert!(error.to_string().contains("is unusable"), "{error:#}");
            assert_eq!(output.read_dir().unwrap().count(), 0);
        }
    }
}
