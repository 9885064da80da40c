//! Keeps an epoch open after its receipts: a group endorses a result only once it has stored it.

use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

use super::machine::run_command;
use super::process::ManagedProcess;
use super::sync_stall::SyncStall;

/// The directory of the result bodies, in a node's data directory.
pub(super) const BODY_DIRECTORY: &str = "ledger/bodies-v1";

/// No node can store a result until this is dropped.
pub(super) struct ResultStall {
    sync_stall: Option<SyncStall>,
    /// Emulated machines do not preload the sync recorder, so their directories are made immutable.
    immutable_directories: Vec<PathBuf>,
}

impl ResultStall {
    pub fn block_result(processes: &[ManagedProcess], epoch: u64) -> Result<Self> {
        if let Some(recorder) = &processes[0].sync_recorder {
            let stall = SyncStall::block_syncs(recorder, &format!("{BODY_DIRECTORY}/{epoch}-"))?;
            return Ok(Self { sync_stall: Some(stall), immutable_directories: Vec::new() });
        }
        let nodes = processes.iter().filter(|managed| managed.process.group.is_some());
        let directories =
            Vec::from_iter(nodes.map(|node| node.process.data_dir.join(BODY_DIRECTORY)));
        run_command(Command::new("chattr").arg("+i").args(&directories))?;
        Ok(Self { sync_stall: None, immutable_directories: directories })
    }

    /// Returns whether no node has tried to store the result yet. Emulated machines do not show that.
    pub fn awaits_result(&self) -> bool {
        self.sync_stall.as_ref().is_some_and(|stall| !stall.has_blocked_process())
    }
}

impl Drop for ResultStall {
    fn drop(&mut self) {
        if !self.immutable_directories.is_empty()
            && let Err(error) =
                run_command(Command::new("chattr").arg("-i").args(&self.immutable_directories))
        {
            eprintln!("the nodes still cannot store results: {error:#}");
        }
    }
}
