//! Samples the memory, descriptors and disk of a process from outside.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;

use crate::cluster::Process;
use crate::history::{Event, Recorder, Usage};

/// Not a multiple of the epoch, so that the samples cover all of its phases.
const USAGE_INTERVAL_MS: u64 = 7000;
const STOP_POLL_INTERVAL_MS: u64 = 100;

/// Records the usage of `process`, whose current id `get_pid` returns, until `stop_file` exists.
pub fn record_usage(
    process: &Process,
    get_pid: impl Fn() -> i32,
    stop_file: &Path,
    recorder: &Recorder,
) -> Result<()> {
    let mut sample_ms = 0;
    while !stop_file.exists() {
        let time_ms = recorder.get_time_ms();
        if time_ms >= sample_ms + USAGE_INTERVAL_MS {
            sample_ms = time_ms;
            if let Some(usage) = sample_usage(process, get_pid(), time_ms) {
                recorder.record_event(&Event::Usage(usage))?;
            }
        }
        recorder.sleep_until(time_ms + STOP_POLL_INTERVAL_MS);
    }
    Ok(())
}

/// Returns `None` if `pid` has ended.
fn sample_usage(process: &Process, pid: i32, time_ms: u64) -> Option<Usage> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let resident_text = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    let entries = fs::read_dir(&process.data_dir).ok()?.flatten();
    Some(Usage {
        time_ms,
        process: process.name.clone(),
        pid,
        resident_kib: resident_text.split_whitespace().next()?.parse().ok()?,
        descriptor_count: fs::read_dir(format!("/proc/{pid}/fd")).ok()?.count() as u64,
        disk_kib: entries
            .map(|entry| (entry.file_name().display().to_string(), measure_kib(&entry.path())))
            .collect(),
    })
}

/// Returns the allocated size of `path` and all below it, without files that vanish meanwhile.
fn measure_kib(path: &Path) -> u64 {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    fs::symlink_metadata(path).map_or(0, |metadata| metadata.blocks() / 2)
        + entries.map(|entry| measure_kib(&entry.path())).sum::<u64>()
}
