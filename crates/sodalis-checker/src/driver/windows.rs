//! Rounds that need a fault inside one window of the epoch protocol.
//!
//! Each holds its window open, and waits for observable state before every step. A step whose
//! condition is not met records a `MissedWindow` event, and the round still repairs its faults.

use std::fs;

use anyhow::{Context, Result};
use nix::sys::signal::Signal;
use serde_json::Value;

use super::process::{wait_until, wait_until_deadline};
use super::result_stall::{BODY_DIRECTORY, ResultStall};
use super::rounds::Driver;
use super::sync_stall::SyncStall;
use crate::cluster::UPLOAD_OFFSET_MS;
use crate::history::{Event, FaultKind};
use crate::http::HttpClient;

/// Appended to a gateway's configuration. The offset exceeds the default seal deadline.
const LATE_UPLOAD_SETTINGS: &str =
    "\n[submission]\nupload_offset_ms = 4500\nallow_late_upload = true\n";
/// How long before the close the processes that must miss the uploads are stopped.
const STOP_LEAD_MS: u64 = 500;
/// The default endorsement deadline of 20 s after the close, less 3 s for the endorsement.
const MAX_EPOCH_DELAY_MS: u64 = 17_000;
const OUTAGE_DURATION_MS: u64 = 1000;
/// The time that two voters without the receipts get for an election: 5 times its default duration.
/// Correct voters hold none, so no state can be awaited.
const ELECTION_INTERVAL_MS: u64 = 4000;

impl Driver {
    /// Has a gateway upload after the manifest of an epoch is decided and before its finalization. A group
    /// endorses the result only once it is durable, so a stall of that sync keeps the epoch open.
    pub(super) fn run_stragglers(&mut self) -> Result<()> {
        let straggler = self.list_indices(None)[0];
        // The restarted gateway needs an epoch to learn the consortium's time.
        let epoch = self.wait_for_target_epoch()? + 2;
        let sync_recorder =
            self.processes[0].sync_recorder.as_ref().context("no --sync-recorder")?;
        let stall = SyncStall::block_syncs(sync_recorder, &format!("{BODY_DIRECTORY}/{epoch}-"))?;
        let process = &mut self.processes[straggler];
        let config_path = process.process.data_dir.with_file_name("config.toml");
        let config = fs::read_to_string(&config_path)?;
        process.start_fault(FaultKind::Restart, &self.recorder)?;
        fs::write(&config_path, config.clone() + LATE_UPLOAD_SETTINGS)?;
        process.start_process()?;

        // A result implies a decided manifest.
        let deadline_ms = self.get_close_ms(epoch) + MAX_EPOCH_DELAY_MS;
        let is_sealed =
            wait_until_deadline(&self.recorder, deadline_ms, || stall.has_blocked_process());
        self.require_condition(epoch, is_sealed, "no node began to sync the result")?;
        let is_early = self.have_state(
            &[straggler],
            epoch,
            &["pending", "secured", "acknowledged", "refused"],
        );
        self.require_condition(epoch, !is_early, "the straggler uploaded before the result")?;
        let is_answered = wait_until_deadline(&self.recorder, deadline_ms, || {
            self.have_state(&[straggler], epoch, &["secured", "acknowledged", "refused"])
        });
        self.require_condition(epoch, is_answered, "the straggler has no verdict on its upload")?;
        let is_open = self.is_epoch_open(epoch);
        self.require_condition(epoch, is_open, "the epoch became final during the sync stall")?;
        drop(stall);
        fs::write(config_path, config)?;
        self.processes[straggler].end_process(Signal::SIGTERM)?;
        self.repair_faults(&[straggler])
    }

    /// Cuts the power of all nodes while acknowledged submissions wait for their result.
    pub(super) fn run_power_loss(&mut self) -> Result<()> {
        let nodes = self.list_groups().concat();
        let epoch = self.wait_for_target_epoch()?;
        let stall = self.wait_for_receipts(epoch)?;
        self.start_faults(&nodes, FaultKind::PowerLoss)?;
        drop(stall);
        self.recorder.sleep_until(self.recorder.get_time_ms() + OUTAGE_DURATION_MS);
        self.repair_faults(&nodes)?;
        self.require_timely_recovery(epoch)
    }

    /// In each group, runs a follower that has missed the receipts and a voter that has lost them
    /// without the leader, which holds the only copy.
    pub(super) fn run_lost_copy(&mut self) -> Result<()> {
        let epoch = self.wait_for_target_epoch()?;
        let leaders = self.wait_for_leaders()?;
        let mut followers = self.list_groups();
        followers.iter_mut().for_each(|nodes| nodes.retain(|index| !leaders.contains(index)));
        let stale_nodes: Vec<_> =
            followers.iter().flat_map(|nodes| nodes.first()).copied().collect();
        let empty_nodes: Vec<_> =
            followers.iter().flat_map(|nodes| nodes.get(1)).copied().collect();
        let terms = self.fetch_terms(&leaders);
        self.start_faults_before_close(epoch, &stale_nodes, FaultKind::Kill)?;
        let stall = self.wait_for_receipts(epoch)?;
        let is_term_unchanged = self.fetch_terms(&leaders) == terms;
        self.require_condition(epoch, is_term_unchanged, "a group held an election")?;
        self.start_faults(&leaders, FaultKind::Kill)?;
        self.start_faults(&empty_nodes, FaultKind::EmptyDisk)?;
        drop(stall);
        self.recorder.sleep_until(self.recorder.get_time_ms() + OUTAGE_DURATION_MS);

        let followers = [stale_nodes, empty_nodes].concat();
        let create_client = |&index: &usize| HttpClient::new(&self.processes[index].process);
        let clients: Vec<_> = followers.iter().map(create_client).collect();
        let indices = [followers, leaders.clone()].concat();
        self.run_in_parallel(&indices, |index, process, recorder| {
            if leaders.contains(&index) {
                // The check reports a follower that does not start.
                wait_until(|| clients.iter().all(|client| client.fetch_text("/metrics").is_ok()));
                recorder.sleep_until(recorder.get_time_ms() + ELECTION_INTERVAL_MS);
            }
            process.repair_fault(recorder)
        })?;
        self.require_timely_recovery(epoch)
    }

    /// An epoch that fails at its deadline keeps P1 whether or not the receipts were lost.
    fn require_timely_recovery(&self, epoch: u64) -> Result<()> {
        let is_timely = self.recorder.get_time_ms() < self.get_close_ms(epoch) + MAX_EPOCH_DELAY_MS;
        self.require_condition(
            epoch,
            is_timely,
            "a process was unhealthy near the endorsement deadline",
        )
    }

    /// Returns the index of each group's leader, once every group has exactly one.
    pub(super) fn wait_for_leaders(&self) -> Result<Vec<usize>> {
        let mut leaders = Vec::new();
        let has_leaders = wait_until(|| {
            let find_leader = |mut nodes: Vec<usize>| {
                nodes.retain(|&index| self.processes[index].is_leader());
                nodes.pop().filter(|_| nodes.is_empty())
            };
            leaders = self.list_groups().into_iter().filter_map(find_leader).collect();
            leaders.len() == self.group_names.len()
        });
        let epoch = self.recorder.get_time_ms() / self.epoch_ms;
        self.require_condition(epoch, has_leaders, "a group has no leader")?;
        Ok(leaders)
    }

    /// Returns `STOP_LEAD_MS` before the close of an epoch for which every group expects every
    /// member, because it has accepted them all in the previous one.
    fn wait_for_target_epoch(&self) -> Result<u64> {
        let gateways = self.list_indices(None);
        let mut epoch = 0;
        let is_expected = wait_until(|| {
            epoch = (self.recorder.get_time_ms() + STOP_LEAD_MS) / self.epoch_ms;
            self.recorder.sleep_until(self.get_close_ms(epoch) - STOP_LEAD_MS);
            self.have_state(&gateways, epoch - 1, &["acknowledged"])
        });
        self.require_condition(epoch, is_expected, "no epoch had every member's receipts")?;
        Ok(epoch)
    }

    /// Returns once every submission of `epoch` has three receipts, with the stall that keeps it open.
    fn wait_for_receipts(&self, epoch: u64) -> Result<ResultStall> {
        // The stall of emulated machines would also block the previous result.
        self.recorder.sleep_until(self.get_close_ms(epoch));
        let stall = ResultStall::block_result(&self.processes, epoch)?;
        let gateways = self.list_indices(None);
        let deadline_ms = self.get_close_ms(epoch) + self.max_seal_deadline_ms - OUTAGE_DURATION_MS;
        let is_acknowledged = wait_until_deadline(&self.recorder, deadline_ms, || {
            self.have_state(&gateways, epoch, &["secured", "acknowledged"])
        });
        self.require_condition(epoch, is_acknowledged, "a submission was not acknowledged")?;
        // Among three groups, receipts can precede the manifest, without which a restart fails the epoch.
        let has_result =
            wait_until_deadline(&self.recorder, deadline_ms, || !stall.awaits_result());
        self.require_condition(epoch, has_result, "no node began to sync the result")?;
        self.require_condition(epoch, self.is_epoch_open(epoch), "the epoch became final early")?;
        Ok(stall)
    }

    fn start_faults_before_close(
        &mut self,
        epoch: u64,
        indices: &[usize],
        kind: FaultKind,
    ) -> Result<()> {
        self.start_faults(indices, kind)?;
        let is_timely = self.recorder.get_time_ms() < self.get_close_ms(epoch) + UPLOAD_OFFSET_MS;
        self.require_condition(epoch, is_timely, "a process was still running at the upload offset")
    }

    fn start_faults(&mut self, indices: &[usize], kind: FaultKind) -> Result<()> {
        self.run_in_parallel(indices, |_, process, recorder| process.start_fault(kind, recorder))
    }

    fn repair_faults(&mut self, indices: &[usize]) -> Result<()> {
        self.run_in_parallel(indices, |_, process, recorder| process.repair_fault(recorder))
    }

    /// Whether each of `gateways` shows its submission for `epoch` in one of `states`.
    fn have_state(&self, gateways: &[usize], epoch: u64, states: &[&str]) -> bool {
        gateways.iter().all(|&index| {
            let text = self.processes[index].client.fetch_text(&format!("/v1/submissions/{epoch}"));
            let answer = text.ok().and_then(|text| serde_json::from_str::<Value>(&text).ok());
            answer.is_some_and(|answer| states.iter().any(|state| answer["state"] == *state))
        })
    }

    /// Whether some node answers, and none has a final entry for `epoch`.
    fn is_epoch_open(&self, epoch: u64) -> bool {
        let nodes = self.list_groups().into_iter().flatten();
        let next_epochs = nodes.filter_map(|index| {
            self.processes[index].client.fetch_metrics(["sodalis_group_next_epoch"]).ok()
        });
        // An absent metric reads as 0.
        next_epochs.max().is_some_and(|[next_epoch]| (1..=epoch).contains(&next_epoch))
    }

    fn fetch_terms(&self, nodes: &[usize]) -> Vec<Option<[u64; 1]>> {
        let fetch_term =
            |&index: &usize| self.processes[index].client.fetch_metrics(["sodalis_raft_term"]).ok();
        nodes.iter().map(fetch_term).collect()
    }

    fn get_close_ms(&self, epoch: u64) -> u64 {
        (epoch + 1) * self.epoch_ms
    }

    /// Records a missed window with `cause` unless `is_met`.
    fn require_condition(&self, epoch: u64, is_met: bool, cause: &str) -> Result<()> {
        if is_met {
            return Ok(());
        }
        self.recorder.record_event(&Event::MissedWindow { epoch, cause: cause.to_owned() })
    }
}
