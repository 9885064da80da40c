//! Uploads empty sketches in the role of many gateways, so that one machine can load the aggregators
//! of a large consortium. The submissions are built long before their close, and leave in their slots.
//!
//! The cluster comes from `sodalis cluster init`, and only its aggregators run.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use futures::StreamExt;
use futures::future::join_all;
use rayon::prelude::*;
use sodalis_host::{get_unix_millis, parse_file};
use sodalis_ledger::{GetEntries, read_keyring};
use sodalis_net::tls::TlsTransport;
use sodalis_net::{Client, Peer, raise_descriptor_limit};
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::member_api::GetGroupStatus;
use sodalis_protocol::{Consortium, Epoch, GroupId, GroupSet, Party};
use sodalis_sketch::{Report, build_sketch};
use sodalis_submitter::{DEFAULT_NODE_MBIT_PER_SECOND, Submission, UploadSchedule, Uploader};
use tokio::time::sleep;

const FIRST_SLOT: Duration = Duration::from_millis(150);
const MBIT_PER_SECOND: Option<NonZeroU32> = NonZeroU32::new(360);
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
const ENTRY_WAIT_MILLIS: u64 = 15_000;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Parser)]
struct Arguments {
    /// The cluster's directory.
    directory: PathBuf,
    /// The first epoch to submit.
    #[arg(long)]
    first_epoch: u64,
    #[arg(long, default_value_t = 3)]
    epochs: u64,
    /// The number of groups that are called. With fewer than two, no circuit runs [default: all].
    #[arg(long)]
    groups: Option<usize>,
    /// The number of processes that share the members, and so their file descriptors.
    #[arg(long, default_value_t = 1)]
    processes: usize,
    #[arg(long, default_value_t = 0)]
    process_index: usize,
    /// Also polls each group for its status and for the entry, as a gateway does.
    #[arg(long)]
    follow_results: bool,
    /// As in a gateway's `[submission]` table.
    #[arg(long, default_value_t = DEFAULT_NODE_MBIT_PER_SECOND)]
    node_mbit_per_second: NonZeroU32,
}

async fn sleep_until_millis(unix_millis: u64) {
    if let Some(millis @ 1..) = unix_millis.checked_sub(get_unix_millis()) {
        sleep(Duration::from_millis(millis)).await;
    }
}

/// Returns the entry of `epoch`, from the node of `group` at `node_index`.
async fn poll_entry(
    uploader: &Uploader,
    group: GroupId,
    node_index: usize,
    epoch: Epoch,
) -> anyhow::Result<Entry> {
    let (client, party) = (&uploader.client, Party::Group(group));
    let address = uploader.consortium.list_endpoints(group, epoch).remove(0);
    let endpoint = Peer { party: party.clone(), address };
    let nodes = client.call_rpc(&endpoint, &GetGroupStatus, STATUS_TIMEOUT).await?.roster.nodes;
    let peer = Peer { party, address: nodes[node_index % nodes.len()].address.clone() };
    let poll_status = async {
        sleep_until_millis(uploader.consortium.get_close_millis(epoch)).await;
        loop {
            let _ = client.call_rpc(&peer, &GetGroupStatus, STATUS_TIMEOUT).await;
            sleep(STATUS_INTERVAL).await;
        }
    };
    let wait_for_entry = async {
        let request = GetEntries { first_epoch: epoch, wait_millis: ENTRY_WAIT_MILLIS };
        let timeout = Duration::from_millis(ENTRY_WAIT_MILLIS) + STATUS_TIMEOUT;
        loop {
            let batch = client.call_rpc(&peer, &request, timeout).await?;
            if let Some((entry, _)) = batch.entries.into_iter().next() {
                return Ok(entry);
            }
        }
    };
    tokio::select! {
        entry = wait_for_entry => entry,
        never = poll_status => never,
    }
}

/// Returns the number of receipts.
async fn run_upload(
    uploader: &Uploader,
    submission: Submission,
    groups: &[GroupId],
    node_rate: NonZeroU32,
) -> usize {
    let (consortium, epoch) = (&uploader.consortium, submission.header.epoch);
    let configuration = consortium.get_configuration(epoch);
    for &group in groups {
        let address = configuration.groups[group].endpoints[0].clone();
        let peer = Peer { party: Party::Group(group), address };
        match uploader.client.call_rpc(&peer, &GetGroupStatus, STATUS_TIMEOUT).await {
            Ok(status) => uploader.set_roster(group, status.roster.into()),
            Err(error) => eprintln!("cannot get the roster of group {group}: {error}"),
        }
    }
    let schedule = UploadSchedule::new(configuration, FIRST_SLOT, MBIT_PER_SECOND);
    let (member, node_count) = (&submission.header.member, uploader.count_primary_nodes(epoch));
    let slots = schedule.stagger_slots(configuration, member, node_count, node_rate).slots;
    let close_millis = consortium.get_close_millis(epoch);
    let (mut sender, receipts) = uploader.start_upload_to_groups(epoch, groups);
    let send_parts = async {
        let order = configuration.create_layout(epoch).list_upload_order();
        for due in Vec::from_iter(slots.into_iter().zip(order)).chunk_by(|a, b| a.0 == b.0) {
            sleep_until_millis(close_millis + due[0].0.as_millis() as u64).await;
            sender.send_shards(due.iter().map(|&(_, shard)| (shard, submission.get_shard(shard))));
        }
        sender.send_header(submission.header.clone());
    };
    let end_millis = close_millis + configuration.timing.get_epoch_millis() / 2;
    let receipts = receipts.take_until(sleep_until_millis(end_millis));
    tokio::join!(send_parts, receipts.count()).1
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Arguments {
        directory,
        first_epoch,
        epochs,
        groups,
        process_index,
        processes,
        follow_results,
        node_mbit_per_second,
    } = Arguments::parse();
    raise_descriptor_limit()?;
    let consortium: Arc<Consortium> =
        Arc::new(parse_file(&directory.join("consortium.toml"), str::parse)?);
    let (_sender, consortiums) = tokio::sync::watch::channel(consortium.clone());
    let all_groups = consortium.get_groups().into_iter();
    let groups = GroupSet::from_iter(all_groups.take(groups.unwrap_or(usize::MAX)));
    let names = consortium.get_latest().members.keys().skip(process_index).step_by(processes);
    let mut gateways = Vec::new();
    for name in names {
        let keys = directory.join("gateways").join(name.as_str()).join("keys");
        let transport = TlsTransport::open_with_keys(&keys, consortiums.clone(), MBIT_PER_SECOND)?;
        let uploader = Uploader::new(Client::new(transport), consortium.clone());
        gateways.push((name.clone(), read_keyring(&keys)?, uploader));
    }
    for epoch in (first_epoch..first_epoch + epochs).map(Epoch) {
        let layout = consortium.get_configuration(epoch).create_layout(epoch);
        let (sketch, _) = build_sketch(&layout, &Report::default());
        let submissions = gateways.par_iter().map(|(name, keyring, _)| {
            Submission::from_sketch(&consortium, keyring, name, epoch, &sketch)
        });
        let submissions = submissions.collect::<Result<Vec<_>, _>>()?;
        let (_, _, first_uploader) = &gateways[0];
        let first_entry = poll_entry(first_uploader, GroupId::A, 0, epoch);
        let uploads = gateways.iter().zip(submissions).enumerate();
        let uploads = uploads.map(|(index, ((.., uploader), submission))| {
            for group in groups.into_iter().filter(|_| follow_results) {
                let uploader = uploader.clone();
                tokio::spawn(
                    async move { poll_entry(&uploader, group, index, epoch).await.is_ok() },
                );
            }
            let uploader = uploader.clone();
            tokio::spawn(async move {
                run_upload(&uploader, submission, &groups, node_mbit_per_second).await
            })
        });
        let (receipt_counts, entry) = tokio::join!(join_all(uploads), first_entry);
        let receipt_count: usize = receipt_counts.into_iter().flatten().sum();
        let contributor_count = entry?.outcome.get_manifest().map_or(0, |it| it.contributors.len());
        let millis = get_unix_millis() - consortium.get_close_millis(epoch);
        println!(
            "epoch {epoch}: {contributor_count} contributors, {receipt_count} receipts, {millis} ms after the close"
        );
    }
    Ok(())
}
