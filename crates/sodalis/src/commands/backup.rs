//! `sodalis backup`.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::join_all;
use serde::de::IgnoredAny;
use sodalis_blocklist::ALLOWLIST_FILE;
use sodalis_gateway::GatewayConfig;
use sodalis_host::{IfExists, write_private_file};
use sodalis_host::{SystemHost, create_directory_durably, ignore_not_found};
use sodalis_ledger::{Ledger, STORED_CONSORTIUM_FILE};
use sodalis_net::Peer;
use sodalis_protocol::{Epoch, GroupId, Party};
use tempfile::NamedTempFile;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use ureq::http::Method;

use crate::administration::connection::{Connection, ConnectionArguments};
use crate::gateway_client::send_request;

/// A gateway's receipts of final epochs, and its alarms, which exist nowhere else.
const RECORD_DIRECTORIES: [&str; 2] = ["submissions-v1", "alarms-v1"];
const EVENT_FILE: &str = "events.jsonl";
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The backup; an earlier one in this directory is extended
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
}

/// Downloads the results instead of copying files, so the backup is verified and consistent, and
/// cannot contain a share.
#[tokio::main]
pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config_path = arguments.connection.find_config_path()?;
    let connection = Connection::open_with_config(&config_path)?;
    copy_allowlist(&connection.data_directory, &arguments.output)?;
    for name in RECORD_DIRECTORIES {
        let (source, destination) =
            (connection.data_directory.join(name), arguments.output.join(name));
        copy_records(&source, &destination)
            .with_context(|| format!("cannot copy {}", source.display()))?;
    }
    let answers = join_all(GroupId::ALL.map(|group| connection.query_group(group))).await;
    let (peers, statuses): (Vec<Peer>, Vec<_>) = answers.into_iter().flatten().unzip();
    let mut heads: Vec<_> = statuses.iter().map(|status| status.head.next_epoch).collect();
    heads.sort();
    // The median, so that no single group decides where the backup ends.
    let end_epoch = *heads.get(heads.len().saturating_sub(1) / 2).context("no group answers")?;

    let host = SystemHost::open_directory(&arguments.output)?;
    let ledger =
        Ledger::open_on_host(host, watch::channel(connection.consortium.clone()).1).await?;
    let history = connection.consortium.encode_file();
    write_private_file(
        &arguments.output.join(STORED_CONSORTIUM_FILE),
        &history,
        IfExists::Replace,
    )?;
    let (_sender, peers) = watch::channel(peers);
    tokio::select! {
        never = ledger.follow_peers(connection.client.clone(), peers) => match never {},
        completed = wait_until_complete(&ledger, end_epoch) => completed?,
    }
    println!("{} has the results before epoch {end_epoch}", arguments.output.display());
    if matches!(connection.transport.get_identity().party, Party::Member(_)) {
        // The results of a stopped or remote gateway can still be saved.
        match download_events(&config_path, &arguments.output) {
            Ok(()) => println!("{} has the events in {EVENT_FILE}", arguments.output.display()),
            Err(error) => println!("no events are copied: {error:#}"),
        }
    }
    Ok(())
}

/// A gateway's allowlist exists nowhere else, and without it the gateway blocks what it protects.
fn copy_allowlist(data_directory: &Path, output_directory: &Path) -> anyhow::Result<()> {
    let path = data_directory.join(ALLOWLIST_FILE);
    let allowlist = ignore_not_found(fs::read_to_string(&path));
    match allowlist.with_context(|| format!("cannot read {}", path.display()))? {
        Some(text) => {
            write_private_file(&output_directory.join(ALLOWLIST_FILE), &text, IfExists::Replace)?;
            println!("{} has the allowlist", output_directory.display());
        }
        None => println!("no allowlist is copied, because {} does not exist", path.display()),
    }
    Ok(())
}

/// Saves the retained events for reading. No gateway restores them, because it would then reuse
/// the ids that it has served since.
fn download_events(config_path: &Path, output_directory: &Path) -> anyhow::Result<()> {
    let config = GatewayConfig::read_file(config_path)?;
    let mut events = send_request(&config, Method::GET, "/v1/events", None::<&()>)?.into_reader();
    let mut file = NamedTempFile::new_in(output_directory)?;
    std::io::copy(&mut events, &mut file)?;
    file.as_file().sync_all()?;
    file.persist(output_directory.join(EVENT_FILE))?;
    Ok(())
}

/// Copies the intact JSON files of `source` that differ from those in `destination`.
fn copy_records(source: &Path, destination: &Path) -> anyhow::Result<()> {
    let Some(entries) = ignore_not_found(source.read_dir())? else { return Ok(()) };
    create_directory_durably(destination)?;
    for entry in entries {
        let name = entry?.file_name();
        let (path, copy_path) = (source.join(&name), destination.join(&name));
        // The gateway may delete a file meanwhile.
        if path.extension() == Some("json".as_ref())
            && let Some(bytes) = ignore_not_found(fs::read(&path))?
            && fs::read(&copy_path).ok().as_ref() != Some(&bytes)
            && serde_json::from_slice::<IgnoredAny>(&bytes).is_ok()
        {
            let mut file = NamedTempFile::new_in(destination)?;
            file.write_all(&bytes)?;
            file.persist(copy_path)?;
        }
    }
    // A week has 60,480 receipts, too many to sync one by one.
    Ok(nix::unistd::syncfs(File::open(destination)?)?)
}

async fn wait_until_complete(ledger: &Ledger, end_epoch: Epoch) -> anyhow::Result<()> {
    let mut last_progress = (None, Instant::now());
    loop {
        let (next_epoch, missing_count) =
            (ledger.get_head().next_epoch, ledger.count_missing_bodies());
        let progress = Some((next_epoch.min(end_epoch), missing_count));
        if next_epoch >= end_epoch && missing_count == 0 {
            return Ok(());
        } else if progress != last_progress.0 {
            last_progress = (progress, Instant::now());
        } else if last_progress.1.elapsed() > STALL_TIMEOUT {
            bail!(
                "no progress for {STALL_TIMEOUT:?} at epoch {next_epoch}, with {missing_count} bodies missing"
            );
        }
        sleep(POLL_INTERVAL).await;
    }
}
