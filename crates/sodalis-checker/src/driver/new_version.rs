//! The rounds in which the ledger records a configuration version under faults.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use toml::Table;

use super::machine::{create_namespace_command, run_command};
use super::process::wait_until;
use super::rounds::{Driver, Round, create_faults};
use crate::cluster::QUORUM;
use crate::history::{Event, FaultKind};

/// The time for the operators' commands and the version's record, besides two epochs.
const RECORD_DELAY_MS: u64 = 20_000;
/// The longer of these two lies between a version's record and its start.
const MIN_WINDOW_MS: u64 = 160_000;
const MIN_WINDOW_EPOCH_COUNT: u64 = 16;
const HISTORY_FILE_NAME: &str = "consortium.toml";

/// Runs the commands of all operators.
#[derive(Clone)]
pub struct Operators {
    pub binary: PathBuf,
    pub cluster_directory: PathBuf,
}

impl Operators {
    fn read_first_version(&self) -> Result<toml::Value> {
        let history: Table =
            fs::read_to_string(self.cluster_directory.join(HISTORY_FILE_NAME))?.parse()?;
        Ok(history["versions"][0]["configuration"].clone())
    }

    /// Returns the first epoch of the newest version, and exports the history to the file `history`.
    fn export_history(&self, node: &str) -> Result<u64> {
        self.run_on_node(node, "export --output history")?;
        let history: Table = fs::read_to_string(self.cluster_directory.join("history"))?.parse()?;
        let latest = history["versions"].as_array().and_then(|versions| versions.last());
        Ok(latest.context("the history is empty")?["configuration"]["first_epoch"]
            .clone()
            .try_into()?)
    }

    /// Submits a fully signed proposal, which changes no setting, to the group of `node`.
    fn submit_proposal(&self, groups: &[&str], node: &str) -> Result<()> {
        let first_version = self.read_first_version()?;
        self.run_on_node(node, "propose --output proposal")?;
        for group in groups {
            let keys = format!("aggregators/{group}1/keys");
            let public_keys = &first_version["groups"][group];
            write_public_file(&self.cluster_directory.join(&keys), group, public_keys)?;
            self.run_on_node(
                node,
                &format!("sign proposal --keys {keys} --output {group}.signature"),
            )?;
        }
        self.run_on_node(node, &format!("submit proposal {}.signature", groups.join(".signature ")))
    }

    fn run_on_node(&self, node: &str, arguments: &str) -> Result<()> {
        let mut command = create_namespace_command(node);
        command.arg(fs::canonicalize(&self.binary)?);
        command.args(["consortium", "--config", &format!("aggregators/{node}/config.toml")]);
        run_command(command.args(arguments.split(' ')).current_dir(&self.cluster_directory))
    }
}

/// `cluster init` writes no operator's directory, so a node's keys stand in for it.
fn write_public_file(key_directory: &Path, group: &str, public_keys: &toml::Value) -> Result<()> {
    let text = format!("format = 1\n{}party.group = {group:?}\n", toml::to_string(public_keys)?);
    Ok(fs::write(key_directory.join("public.toml"), text)?)
}

impl Driver {
    /// Three other operators submit a proposal during a group's fault. The version starts during a
    /// later round.
    pub(super) fn run_group_and_version(
        &mut self,
        groups: &[Vec<usize>],
        close_ms: u64,
    ) -> Result<()> {
        ensure!(groups.len() > QUORUM, "the round group-and-version needs --groups 4");
        let interval_ms = self.choose_interval(Round::Group, close_ms);
        let submission_ms = self.random.random_range(interval_ms.start..=interval_ms.end);
        let mut signers = self.group_names.clone();
        let faulty_node = format!("{}1", signers.remove(self.next_group_index % groups.len()));
        let node = format!("{}1", signers[self.random.random_range(0..signers.len())]);
        let faults = self.plan_group_fault(groups, interval_ms);
        let previous_first_epoch = self.operators.export_history(&node)?;
        let (operators, recorder) = (self.operators.clone(), self.recorder.clone());
        let publisher = thread::spawn(move || {
            recorder.sleep_until(submission_ms);
            operators.submit_proposal(&signers, &node)
        });
        self.inject_faults(&faults).and(publisher.join().expect("the publisher panicked"))?;
        let is_recorded = wait_until(|| {
            let first_epoch = self.operators.export_history(&faulty_node);
            first_epoch.is_ok_and(|epoch| epoch > previous_first_epoch)
        });
        ensure!(is_recorded, "node {faulty_node} lacks the version of a signed proposal");
        Ok(())
    }

    pub(super) fn run_new_version(&mut self, groups: &[Vec<usize>]) -> Result<()> {
        let gateways = self.list_indices(None);
        let mut indices = self.choose_nodes(groups);
        indices.extend(gateways.choose(&mut self.random));
        let intact_index = groups[0].iter().find(|index| !indices.contains(index));
        let node = self.processes[*intact_index.context("group a has only one node")?]
            .process
            .name
            .clone();
        let (start_ms, epoch_ms) = (self.recorder.get_time_ms(), self.epoch_ms);
        let window_ms = MIN_WINDOW_MS.max(MIN_WINDOW_EPOCH_COUNT * epoch_ms);
        let repair_ms = start_ms + RECORD_DELAY_MS + window_ms + 7 * epoch_ms;
        let faults = create_faults(indices, &[FaultKind::FullDisk], start_ms..repair_ms);
        let (operators, recorder) = (self.operators.clone(), self.recorder.clone());
        let group_names = self.group_names.clone();
        let publisher = thread::spawn(move || {
            recorder.sleep_until(start_ms + 1000);
            operators.submit_proposal(&group_names, &node)?;
            recorder.sleep_until(repair_ms - epoch_ms);
            let version_start_ms = operators.export_history(&node)? * epoch_ms;
            ensure!(version_start_ms > start_ms, "the ledger has not recorded the signed proposal");
            if version_start_ms + 2 * epoch_ms < repair_ms {
                return Ok(());
            }
            let cause = "the disks were repaired before the version's first result".into();
            recorder.record_event(&Event::MissedWindow { epoch: repair_ms / epoch_ms, cause })
        });
        self.inject_faults(&faults).and(publisher.join().expect("the publisher panicked"))
    }
}
