//! The round in which a configuration version is announced and starts while disks are full.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;

use anyhow::Result;
use rand::seq::IndexedRandom;
use toml::Table;

use super::machine::run_command;
use super::rounds::{Driver, create_faults};
use crate::history::{Event, FaultKind};

/// The time from the proposal until the version starts, besides two epochs.
const VERSION_LEAD_MS: u64 = 8000;
const HISTORY_FILE_NAME: &str = "consortium.toml";

/// Runs the commands of all operators.
#[derive(Clone)]
pub struct Operators {
    pub binary: PathBuf,
    pub cluster_directory: PathBuf,
}

impl Operators {
    /// Replaces the history that all processes read. The new version changes no setting.
    fn publish_version(&self, groups: &[&str], lead_ms: u64) -> Result<()> {
        let text = fs::read_to_string(self.cluster_directory.join(HISTORY_FILE_NAME))?;
        let history: Table = text.parse()?;
        self.run_subcommand(&format!("propose --start-in {}s --output proposal", lead_ms / 1000))?;
        for group in groups {
            let keys = format!("aggregators/{group}1/keys");
            let public_keys = &history["versions"][0]["configuration"]["groups"][group];
            write_public_file(&self.cluster_directory.join(&keys), group, public_keys)?;
            self.run_subcommand(&format!(
                "sign proposal --keys {keys} --output {group}.signature"
            ))?;
        }
        let signatures = groups.join(".signature ");
        self.run_subcommand(&format!("assemble proposal {signatures}.signature --output next"))?;
        let get_path = |name| self.cluster_directory.join(name);
        Ok(fs::rename(get_path("next"), get_path(HISTORY_FILE_NAME))?)
    }

    fn run_subcommand(&self, arguments: &str) -> Result<()> {
        let mut command = Command::new(fs::canonicalize(&self.binary)?);
        command.current_dir(&self.cluster_directory).arg("consortium");
        run_command(command.args(arguments.split(' ')))
    }
}

/// `cluster init` writes no operator's directory, so a node's keys stand in for it.
fn write_public_file(key_directory: &Path, group: &str, public_keys: &toml::Value) -> Result<()> {
    let text = format!("format = 1\n{}party.group = {group:?}\n", toml::to_string(public_keys)?);
    Ok(fs::write(key_directory.join("public.toml"), text)?)
}

impl Driver {
    pub(super) fn run_new_version(&mut self, groups: &[Vec<usize>]) -> Result<()> {
        let gateways = self.list_indices(None);
        let mut indices = self.choose_nodes(groups);
        indices.extend(gateways.choose(&mut self.random));
        let start_ms = self.recorder.get_time_ms();
        let lead_ms = VERSION_LEAD_MS + 2 * self.epoch_ms;
        let repair_ms = start_ms + lead_ms + 5 * self.epoch_ms;
        let faults = create_faults(indices, &[FaultKind::FullDisk], start_ms..repair_ms);
        let (operators, recorder) = (self.operators.clone(), self.recorder.clone());
        let (epoch_ms, group_names) = (self.epoch_ms, self.group_names.clone());
        let publisher = thread::spawn(move || {
            recorder.sleep_until(start_ms + 1000);
            operators.publish_version(&group_names, lead_ms)?;
            if recorder.get_time_ms() + lead_ms + 2 * epoch_ms < repair_ms {
                return Ok(());
            }
            let cause = "the disks were repaired before the version's first result".into();
            recorder.record_event(&Event::MissedWindow { epoch: repair_ms / epoch_ms, cause })
        });
        self.inject_faults(&faults).and(publisher.join().expect("the publisher panicked"))
    }
}
