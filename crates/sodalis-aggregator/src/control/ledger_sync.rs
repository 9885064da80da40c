//! Synchronizes this node's ledger with the Raft state and with its peers.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use sodalis_ledger::{Ledger, LedgerError};
use sodalis_net::timeouts::MIN_HEDGE_DELAY;
use sodalis_net::{CallError, Caller, Peer};
use sodalis_protocol::epoch::{GroupState, Record};
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Epoch, GroupSet, PerGroup};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::context::NodeContext;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_ADOPTED_ENTRY_COUNT: u64 = 256;

/// Hands a node entries that its group is about to adopt.
#[derive(Clone, Serialize, Deserialize)]
pub struct PublishEntries(Vec<Entry>);

impl Rpc for PublishEntries {
    const METHOD: &'static str = "group.publish_entries.v1";
    const ACCESS: Access = Access::OwnParty;
    type Response = ();
}

/// Lets the live nodes serve the entries in `records` before those commit. An entry is final once it
/// has its signatures, because each signer has committed it. The log makes up for a lost call.
pub fn publish_adopted_entries(context: &NodeContext, records: &[Record]) {
    let next_epoch = context.ledger.get_head().next_epoch;
    let entries = Vec::from_iter(records.iter().filter_map(|record| match record {
        Record::Adopt(entry) if entry.epoch >= next_epoch => Some(entry.clone()),
        _ => None,
    }));
    if entries.is_empty() {
        return;
    }
    let request = Arc::new(PublishEntries(entries.clone()));
    for peer in context.list_live_peers(context.group) {
        let (client, request) = (context.client.clone(), request.clone());
        if peer.address != context.address {
            tokio::spawn(async move { client.call_rpc(&peer, &*request, RETRY_INTERVAL).await });
        }
    }
    tokio::spawn(publish_entries(context.ledger.clone(), entries));
}

pub async fn receive_entries(
    context: Arc<NodeContext>,
    _: Caller,
    PublishEntries(entries): PublishEntries,
) -> Result<(), CallError> {
    tokio::spawn(publish_entries(context.ledger.clone(), entries));
    Ok(())
}

/// Returns whether `entries` are durable.
async fn publish_entries(ledger: Ledger, entries: Vec<Entry>) -> bool {
    let result = ledger.publish_then_save(entries).await;
    match &result {
        // `follow_other_nodes` fills a gap.
        Ok(()) | Err(LedgerError::Gap { .. }) => {}
        Err(error) => tracing::warn!("cannot store final entries: {error}"),
    }
    result.is_ok()
}

/// Copies the entries that the group adopts from the replicated state into the ledger.
pub async fn store_final_entries(context: Arc<NodeContext>) {
    let mut states = context.replica.watch_state();
    loop {
        let state = states.read_state();
        let unstored = state.get_final_epochs().range(context.ledger.get_head().next_epoch..);
        let entries: Vec<_> = unstored.map(|(_, state)| state.entry.clone()).collect();
        if entries.is_empty() {
            if states.changed().await.is_err() {
                return;
            }
            continue;
        }
        if publish_entries(context.ledger.clone(), entries).await {
            continue;
        }
        if let Ok(Err(_)) = timeout(RETRY_INTERVAL, states.changed()).await {
            return;
        }
    }
}

/// Brings the replicated state up to the leader's ledger, which is ahead of it after the group
/// missed epochs that the other groups finalized.
pub async fn adopt_stored_entries(context: &NodeContext) {
    loop {
        let next_epoch = context.replica.get_state().get_head().next_epoch;
        context.ledger.wait_for_epoch(next_epoch).await;
        // The ledger is also ahead while the leader's own `Adopt` commits.
        let is_adopted =
            |state: &GroupState| (state.get_head().next_epoch != next_epoch).then_some(());
        if timeout(MIN_HEDGE_DELAY, context.wait_for_state(is_adopted)).await.is_ok() {
            continue;
        }
        if let Err(error) = adopt_next_entries(context, next_epoch).await {
            tracing::warn!("cannot adopt the stored entries from epoch {next_epoch}: {error}");
            sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Commits one batch of the stored entries that follow `next_epoch`, the head of the replicated state.
/// A new log starts with the last batch.
async fn adopt_next_entries(context: &NodeContext, next_epoch: Epoch) -> anyhow::Result<()> {
    let mut first_epoch = next_epoch;
    if context.replica.get_state().get_final_epochs().is_empty() {
        let end_epoch = context.ledger.get_head().next_epoch;
        first_epoch = first_epoch.max(Epoch(end_epoch.0.saturating_sub(MAX_ADOPTED_ENTRY_COUNT)));
    }
    let entries = context.ledger.read_entries(first_epoch, MAX_ADOPTED_ENTRY_COUNT as usize);
    let mut entries = entries.await?.into_iter();
    let first = entries.next().context("the ledger has no entry at its head")?;
    // Only the history tells which versions the entries of a gap have recorded.
    let version = (first.epoch > next_epoch).then(|| context.get_consortium().get_latest().version);
    let records = version.map(Record::RequireVersion).into_iter().chain([Record::Resume(first)]);
    let records = records.chain(entries.map(Record::Adopt));
    let state = context.replica.propose_records(records.collect()).await?;
    ensure!(state.get_head().next_epoch > next_epoch, "they belong to another chain");
    Ok(())
}

/// Fetches the bodies, and the entries of an absence, from the live nodes of all groups.
pub async fn follow_other_nodes(context: Arc<NodeContext>) {
    let mut states = context.replica.watch_state();
    let get_versions = || {
        let state: &GroupState = &context.replica.get_state();
        let generations =
            PerGroup::from_fn(context.list_groups(), |group| state.get_roster(group).generation);
        (generations, context.get_consortium().get_latest().version)
    };
    let mut versions = get_versions();
    let peers = watch::Sender::new(list_other_nodes(&context));
    register_nodes(&context);
    let update_peers = async {
        while states.changed().await.is_ok() {
            let current_versions = get_versions();
            if std::mem::replace(&mut versions, current_versions) != current_versions {
                peers.send_replace(list_other_nodes(&context));
                register_nodes(&context);
                connect_to_own_group(&context);
            }
        }
    };
    tokio::select! {
        biased;
        () = update_peers => {}
        never = context.ledger.follow_peers(context.client.clone(), peers.subscribe()) => match never {},
    }
}

fn register_nodes(context: &NodeContext) {
    let (state, consortium) = (context.replica.get_state(), context.get_consortium());
    for group in GroupSet::FOUR {
        if !context.list_groups().contains(&group) {
            context.client.set_group_nodes(group, []);
            continue;
        }
        let (roster, own_address) = (state.get_roster(group), Some(context.address.as_str()));
        sodalis_ledger::register_group_nodes(
            &context.client,
            &consortium,
            context.get_wall_epoch(),
            group,
            roster,
            own_address,
        );
    }
}

/// A node's first epoch would otherwise wait for a TLS handshake with every other node.
fn connect_to_own_group(context: &NodeContext) {
    let peers = context.list_live_peers(context.group);
    let others = peers.iter().filter(|peer| peer.address != context.address);
    for peer in others {
        context.client.prepare_connection(peer, Lane::Bulk);
        context.client.prepare_connection(peer, Lane::Control);
    }
}

pub fn list_other_nodes(context: &NodeContext) -> Vec<Peer> {
    let groups = context.list_groups();
    let peers = groups.into_iter().flat_map(|group| context.list_live_peers(group));
    peers.filter(|peer| peer.address != context.address).collect()
}
