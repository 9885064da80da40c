//! `sodalis generate`: seeded synthetic flows with ground truth.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, ensure};
use serde::Serialize;
use sodalis_generator::{EpochExport, ExportStatistics, Feed, Findings, Traffic};
use sodalis_host::get_unix_millis;

use crate::local_cluster::{ClusterDirectory, Settings, TrafficArguments, send_feed};

/// The epoch length of a replay.
const REPLAY_EPOCH_SECONDS: u64 = 10;
/// 2027-01-01T00:00:00Z, so that the same options write the same files.
const REPLAY_FIRST_EPOCH: u64 = 179_876_160;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("destination").required(true))]
pub struct Arguments {
    /// Write a replay directory, with its ground truth in truth.jsonl.
    #[arg(long, value_name = "DIR", group = "destination")]
    output: Option<PathBuf>,
    /// Send to every collector of the test cluster in DIR.
    #[arg(long, value_name = "DIR", group = "destination", conflicts_with = "members")]
    cluster: Option<PathBuf>,
    /// Send the records of the first member to this collector.
    #[arg(long, value_name = "IP:PORT", group = "destination")]
    udp: Option<SocketAddr>,
    /// Members of the consortium.
    #[arg(long, value_name = "N", default_value_t = 8)]
    members: usize,
    /// Flow files of each member in a replay directory.
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with_all = ["cluster", "udp"],
          value_parser = clap::value_parser!(u8).range(1..))]
    collectors_per_member: u8,
    /// Epochs to generate.
    #[arg(long, value_name = "N", default_value_t = 3)]
    epochs: u32,
    /// Write the sources that each epoch must release, as JSON lines.
    #[arg(long, value_name = "FILE")]
    truth: Option<PathBuf>,
    #[command(flatten)]
    traffic: TrafficArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut destinations = Vec::new();
    let (mut member_count, mut settings) = (arguments.members, Settings::default());
    settings.timing.epoch_seconds = REPLAY_EPOCH_SECONDS;
    if let Some(directory) = &arguments.cluster {
        let cluster = ClusterDirectory::open_path(directory)?;
        let specification = cluster.get_specification();
        (member_count, settings) = (specification.members.len(), specification.settings.clone());
        let processes = cluster.list_processes(None)?;
        destinations.extend(
            processes.iter().filter_map(|process| Some((process.feed?, process.get_flow_addr()))),
        );
    }
    let first_feed = Feed { member_index: 0, collector_index: 0, collector_count: 1 };
    destinations.extend(arguments.udp.map(|flow_addr| (first_feed, flow_addr)));

    let first_epoch = match arguments.output {
        Some(_) => REPLAY_FIRST_EPOCH,
        None => settings.timing.get_epoch_at(get_unix_millis()).0 + 1,
    };
    let epochs = first_epoch..first_epoch + u64::from(arguments.epochs);
    let traffic = arguments.traffic.create_traffic(member_count, &settings, first_epoch)?;
    let statistics = match &arguments.output {
        Some(directory) => {
            let members_directory = directory.join("members");
            ensure!(!members_directory.exists(), "{} already exists", members_directory.display());
            traffic
                .write_replay_directory(
                    directory,
                    epochs.clone(),
                    arguments.collectors_per_member.into(),
                )
                .with_context(|| format!("cannot write {}", directory.display()))?
        }
        None => send_feeds(&traffic, &destinations, &epochs)?,
    };
    if let Some(path) =
        arguments.truth.or(arguments.output.map(|directory| directory.join("truth.jsonl")))
    {
        write_truth(&traffic, epochs.clone(), &path)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let ExportStatistics { record_count, datagram_count, byte_count } = statistics;
    eprintln!(
        "{record_count} records in {datagram_count} datagrams and {byte_count} bytes, in {} epochs from {first_epoch}",
        arguments.epochs
    );
    Ok(())
}

fn send_feeds(
    traffic: &Traffic,
    destinations: &[(Feed, SocketAddr)],
    epochs: &Range<u64>,
) -> anyhow::Result<ExportStatistics> {
    let exports: Vec<Vec<EpochExport>> = thread::scope(|scope| {
        let senders: Vec<_> = (destinations.iter())
            .map(|&(feed, flow_addr)| {
                scope.spawn(move || send_feed(traffic, feed, flow_addr, epochs.clone()))
            })
            .collect();
        senders
            .into_iter()
            .map(|sender| sender.join().expect("a generator panicked"))
            .collect::<anyhow::Result<_>>()
    })?;
    if let Some(late) = exports.iter().flatten().find(|export| export.is_late) {
        tracing::warn!(
            "epoch {} closed before its records were sent; the ground truth does not hold",
            late.epoch
        );
    }
    Ok(exports.iter().flatten().map(|export| export.statistics).sum())
}

/// Writes the findings of each of `epochs` if every member contributes.
fn write_truth(traffic: &Traffic, epochs: Range<u64>, path: &Path) -> anyhow::Result<()> {
    #[derive(Serialize)]
    struct Line {
        epoch: u64,
        #[serde(flatten)]
        findings: Findings,
    }
    let contributors: Vec<usize> = (0..traffic.get_parameters().member_count).collect();
    let mut writer = BufWriter::new(File::create(path)?);
    for epoch in epochs {
        serde_json::to_writer(
            &mut writer,
            &Line { epoch, findings: traffic.compute_findings(epoch, &contributors) },
        )?;
        writeln!(writer)?;
    }
    Ok(writer.flush()?)
}
