//! The round in which the gateways reload their files under faults. A reload excuses nothing.

use std::{fs, thread};

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use toml::Table;

use super::rounds::{Driver, Round, create_faults};
use crate::cluster::{Process, get_expiry_seconds};
use crate::history::FaultKind;
use crate::http::HttpClient;

impl Driver {
    pub(super) fn run_group_and_reload(
        &mut self,
        groups: &[Vec<usize>],
        close_ms: u64,
    ) -> Result<()> {
        let interval_ms = self.choose_interval(Round::Group, close_ms);
        let reload_ms = self.random.random_range(interval_ms.start..=interval_ms.end);
        let indices = self.list_indices(None);
        let full_disk_index = indices.choose(&mut self.random).copied();
        let full_disk_ms = close_ms..reload_ms + self.epoch_ms;
        let mut faults = self.plan_group_fault(groups, interval_ms);
        faults.extend(create_faults(full_disk_index, &[FaultKind::FullDisk], full_disk_ms));
        let gateways: Vec<_> =
            indices.iter().map(|&index| self.processes[index].process.clone()).collect();
        let recorder = self.recorder.clone();
        let reloader = thread::spawn(move || {
            recorder.sleep_until(reload_ms);
            gateways.iter().try_for_each(reload_gateway)
        });
        self.inject_faults(&faults).and(reloader.join().expect("the reloader panicked"))
    }
}

/// Shortens an even `expiry_seconds` by 1 s, or restores an odd one. Either change makes the gateway
/// read all unexpired results again.
fn reload_gateway(gateway: &Process) -> Result<()> {
    let mut config = gateway.load_config()?;
    let seconds = get_expiry_seconds(&config).cast_signed();
    let blocklist = config.entry("blocklist").or_insert(Table::new().into()).as_table_mut();
    let seconds = if seconds % 2 == 0 { seconds - 1 } else { seconds + 1 };
    blocklist.context("blocklist is no table")?.insert("expiry_seconds".into(), seconds.into());
    fs::write(gateway.get_config_path()?, config.to_string())?;
    let result = HttpClient::new(gateway).post_request("/v1/reload");
    result.with_context(|| format!("{} did not reload its file", gateway.name))
}
