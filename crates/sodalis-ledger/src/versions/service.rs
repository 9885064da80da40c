//! Serves the configuration history, and fetches it from the groups.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, select_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_net::timeouts::ENTRY_RESPONSE_TIMEOUT;
use sodalis_net::{CallError, Client, Peer, Router};
use sodalis_protocol::config::{MAX_PROPOSAL_BYTES, SignedConfiguration};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, GroupSet, Party, PerGroup};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::lost::LedgerExtent;
use super::{RETRY_INTERVAL, SharedHistory, extend_history};
use crate::Ledger;
use crate::service::{GetInventory, Inventory};

const POLL_DURATION: Duration = Duration::from_secs(20);
const POLL_TIMEOUT: Duration = POLL_DURATION.saturating_add(Duration::from_secs(3));

/// Returns [`Consortium::get_next_versions`], after waiting up to [`POLL_DURATION`] for one.
#[derive(Serialize, Deserialize)]
pub(super) struct GetNextVersions {
    pub known_version: u32,
}

impl Rpc for GetNextVersions {
    const METHOD: &'static str = "consortium.get_next_versions.v2";
    const ACCESS: Access = Access::Consortium;
    const LANE: Lane = Lane::LongPoll;
    /// A version, with the entry that records it.
    const MAX_FOREIGN_RESPONSE_BYTES: usize = MAX_PROPOSAL_BYTES + (2 << 20);
    type Response = Vec<SignedConfiguration>;
}

pub(super) fn add_route(
    router: &mut Router,
    history: watch::Receiver<Arc<Consortium>>,
    ledger: Arc<OnceLock<Ledger>>,
) {
    let state = (history, ledger);
    router.add_route(
        &state,
        async |(mut history, ledger), _, GetNextVersions { known_version }| {
            let known = history.wait_for(|known| known.get_latest().version > known_version);
            let Ok(Ok(known)) = timeout(POLL_DURATION, known).await else { return Ok(Vec::new()) };
            // A caller with an empty ledger would take the versions that the other groups have given up.
            if let Some(contradiction) = ledger.get().and_then(Ledger::get_contradiction) {
                return Err(CallError::Unavailable(contradiction));
            }
            Ok(known.get_next_versions(known_version).to_vec())
        },
    );
}

fn get_known_version(history: &SharedHistory) -> u32 {
    history.borrow().get_latest().version
}

pub(super) fn list_endpoint_peers(history: &Consortium, unix_millis: u64) -> Vec<Peer> {
    let epoch = history.get_epoch_at(unix_millis);
    let list_peers = |group| {
        let addresses = history.list_endpoints(group, epoch).into_iter();
        addresses.map(move |address| Peer { party: Party::Group(group), address })
    };
    history.list_groups_from(epoch).into_iter().flat_map(list_peers).collect()
}

/// What a node says about its ledger and its history.
pub struct VersionReport {
    pub peer: Peer,
    /// The first epoch without an entry.
    pub next_epoch: Epoch,
    /// The newest version. No earlier entry records a later one.
    pub version: u32,
}

impl VersionReport {
    pub(crate) fn from_inventory(peer: &Peer, inventory: &Inventory) -> Self {
        Self { peer: peer.clone(), next_epoch: inventory.next_epoch, version: inventory.version }
    }
}

/// Asks for an inventory without entries and bodies, for which `peer` reads no disk.
pub(super) async fn query_report(client: &Client, peer: Peer) -> Option<VersionReport> {
    let request = GetInventory { first_epoch: Epoch(u64::MAX) };
    let inventory = client.call_rpc(&peer, &request, ENTRY_RESPONSE_TIMEOUT).await.ok()?;
    Some(VersionReport::from_inventory(&peer, &inventory))
}

fn are_recorded_from(versions: &[SignedConfiguration], epoch: Epoch) -> bool {
    versions.iter().all(|version| version.find_entry().is_some_and(|entry| entry.epoch >= epoch))
}

/// The hash of the last version that each group has served.
#[derive(Default)]
pub(super) struct VersionOffers(PerGroup<Option<Digest>>);

impl VersionOffers {
    /// Appends the valid `versions` that `group` has served. Unrecorded ones need a second group, because
    /// one group may keep such a version that the others have refused. So do those with an entry within
    /// `extent`, because a checkpoint may have failed that entry.
    pub fn add_offer(
        &mut self,
        group: GroupId,
        versions: &[SignedConfiguration],
        history: &SharedHistory,
        extent: LedgerExtent,
    ) {
        let hash = versions.last().map(|last| last.configuration.compute_hash());
        self.0[group] = hash;
        let is_trusted = are_recorded_from(versions, extent.next_epoch)
            || self.0.iter_by_group().any(|(other, served)| other != group && *served == hash);
        let extend = |known: &Consortium| {
            let extended = known.create_extension(versions)?;
            Ok(if extent.allows_extension(known, &extended) { extended } else { known.clone() })
        };
        if hash.is_some()
            && is_trusted
            && let Err(error) = extend_history(history, extend)
        {
            tracing::debug!(%group, error = error.to_string(), "ignoring a served version");
        }
    }
}

/// Waits for new versions at each group's endpoints, one endpoint at a time. `ledger` is that of this process.
pub async fn poll_versions(
    client: &Client,
    history: &SharedHistory,
    get_unix_millis: impl Fn() -> u64,
    ledger: Option<&Ledger>,
) -> Infallible {
    let offers = Mutex::new(VersionOffers::default());
    let poll =
        |group| Box::pin(poll_group(client, group, history, &offers, &get_unix_millis, ledger));
    select_all(GroupSet::FOUR.into_iter().map(poll)).await.0
}

async fn poll_group(
    client: &Client,
    group: GroupId,
    history: &SharedHistory,
    offers: &Mutex<VersionOffers>,
    get_unix_millis: &impl Fn() -> u64,
    ledger: Option<&Ledger>,
) -> Infallible {
    let (mut changes, mut endpoint_index) = (history.subscribe(), get_unix_millis() as usize);
    loop {
        let known = changes.borrow_and_update().clone();
        let endpoints = known.list_endpoints(group, known.get_epoch_at(get_unix_millis()));
        let Some(index) = endpoint_index.checked_rem(endpoints.len()) else {
            // `history` is a sender, so the channel stays open.
            let _ = changes.changed().await;
            continue;
        };
        let peer = Peer { party: Party::Group(group), address: endpoints[index].clone() };
        let request = GetNextVersions { known_version: known.get_latest().version };
        let take_versions = async {
            let versions = client.call_rpc(&peer, &request, POLL_TIMEOUT).await.unwrap_or_default();
            // The other groups' ledgers may have reached any epoch, so this needs a second offer.
            let extent =
                LedgerExtent { next_epoch: Epoch(u64::MAX), ..LedgerExtent::from_ledger(ledger) };
            offers.lock().add_offer(group, &versions, history, extent);
            sleep(RETRY_INTERVAL).await;
            if !versions.is_empty()
                && are_recorded_from(&versions, LedgerExtent::from_ledger(ledger).next_epoch)
                && known.create_extension(&versions).is_ok_and(|extended| extended != *known)
            {
                let mut peers = list_endpoint_peers(&known, get_unix_millis());
                peers.retain(|other| other.party != peer.party);
                let answers = join_all(peers.into_iter().map(|it| query_report(client, it))).await;
                let reports = Vec::from_iter(answers.into_iter().flatten());
                let get_extent = || LedgerExtent::from_ledger(ledger);
                offers.lock().add_offer(
                    group,
                    &versions,
                    history,
                    get_extent().add_reports(&reports, group),
                );
                // The other groups' polls may be waiting at hung nodes.
                let get_extent = || LedgerExtent { next_epoch: Epoch(u64::MAX), ..get_extent() };
                fetch_from_peers(client, &reports, history, get_extent).await;
            }
        };
        tokio::select! {
            biased;
            _ = changes.changed() => {}
            () = take_versions => {}
        }
        if get_known_version(history) == request.known_version {
            endpoint_index = endpoint_index.wrapping_add(1);
        }
    }
}

/// Takes the versions that the peers of `reports` have, as far as they serve them.
pub(crate) async fn fetch_reported_versions(
    client: &Client,
    reports: &[VersionReport],
    ledger: &Ledger,
) {
    let get_extent = || LedgerExtent::from_ledger(Some(ledger));
    fetch_from_peers(client, reports, &ledger.storage.consortium, get_extent).await;
}

/// Takes the versions that the peers of `reports` have, for a `history` without a ledger. Unless
/// `has_all_reports`, further groups may have passed any epoch, so each version needs two groups.
pub async fn fetch_recorded_versions(
    client: &Client,
    reports: &[VersionReport],
    history: &SharedHistory,
    has_all_reports: bool,
) {
    let next_epoch = Epoch(if has_all_reports { 0 } else { u64::MAX });
    let get_extent = || LedgerExtent { next_epoch, last_published_epoch: None };
    fetch_from_peers(client, reports, history, get_extent).await;
}

async fn fetch_from_peers(
    client: &Client,
    reports: &[VersionReport],
    history: &SharedHistory,
    get_extent: impl Fn() -> LedgerExtent,
) {
    loop {
        let request = GetNextVersions { known_version: get_known_version(history) };
        let (mut responses, request) = (FuturesUnordered::new(), &request);
        for VersionReport { peer, version, .. } in reports {
            if let Party::Group(group) = peer.party
                && *version > request.known_version
            {
                let call = client.call_rpc(peer, request, ENTRY_RESPONSE_TIMEOUT);
                responses.push(async move { (group, call.await) });
            }
        }
        let mut offers = VersionOffers::default();
        while get_known_version(history) == request.known_version {
            let Some((group, response)) = responses.next().await else { return };
            let Ok(versions) = response else { continue };
            offers.add_offer(group, &versions, history, get_extent().add_reports(reports, group));
        }
    }
}
