//! Serves the configuration history, and fetches it from the groups.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::select_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_net::timeouts::ENTRY_RESPONSE_TIMEOUT;
use sodalis_net::{CallError, Client, Peer, Router};
use sodalis_protocol::config::{MAX_PROPOSAL_BYTES, SignedConfiguration};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, GroupSet, Party, PerGroup};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{RETRY_INTERVAL, SharedHistory, extend_history};
use crate::Ledger;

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

/// The hash of the last version that each group has served.
#[derive(Default)]
pub(super) struct VersionOffers(PerGroup<Option<Digest>>);

impl VersionOffers {
    /// Appends the valid `versions` that `group` has served. Unrecorded ones need a second group, because
    /// one group may keep such a version that the others have refused. So do those with an entry before
    /// `next_epoch`, the head of this process's ledger, because a checkpoint has failed that entry.
    pub fn add_offer(
        &mut self,
        group: GroupId,
        versions: &[SignedConfiguration],
        history: &SharedHistory,
        next_epoch: Epoch,
    ) {
        let hash = versions.last().map(|last| last.configuration.compute_hash());
        self.0[group] = hash;
        let is_ahead_of_ledger = |version: &SignedConfiguration| {
            version.find_entry().is_some_and(|entry| entry.epoch >= next_epoch)
        };
        let is_trusted = versions.iter().all(is_ahead_of_ledger)
            || self.0.iter_by_group().any(|(other, served)| other != group && *served == hash);
        if hash.is_some()
            && is_trusted
            && let Err(error) = extend_history(history, |known| known.create_extension(versions))
        {
            tracing::debug!(%group, error = error.to_string(), "ignoring a served version");
        }
    }
}

/// Waits for new versions at each group's endpoints, one endpoint at a time. `get_next_epoch` returns the
/// head of this process's ledger, or epoch 0 without one.
pub async fn poll_versions(
    client: &Client,
    history: &SharedHistory,
    get_unix_millis: impl Fn() -> u64,
    get_next_epoch: impl Fn() -> Epoch,
) -> Infallible {
    let offers = Mutex::new(VersionOffers::default());
    let add_offer = |group, versions: &[SignedConfiguration]| {
        offers.lock().add_offer(group, versions, history, get_next_epoch());
    };
    let poll = |group| Box::pin(poll_group(client, group, history, &add_offer, &get_unix_millis));
    select_all(GroupSet::FOUR.into_iter().map(poll)).await.0
}

async fn poll_group(
    client: &Client,
    group: GroupId,
    history: &SharedHistory,
    add_offer: &impl Fn(GroupId, &[SignedConfiguration]),
    get_unix_millis: &impl Fn() -> u64,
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
        let response = tokio::select! {
            biased;
            _ = changes.changed() => continue,
            response = client.call_rpc(&peer, &request, POLL_TIMEOUT) => response,
        };
        add_offer(group, &response.unwrap_or_default());
        if get_known_version(history) == request.known_version {
            endpoint_index = endpoint_index.wrapping_add(1);
            sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Returns `Some` once `history` has `version`, which `peer` has reported. See [`poll_versions`] for `next_epoch`.
pub async fn fetch_recorded_versions(
    client: &Client,
    peer: &Peer,
    history: &SharedHistory,
    version: u32,
    next_epoch: Epoch,
) -> Option<()> {
    let Party::Group(group) = peer.party else { return None };
    while let known_version = get_known_version(history)
        && known_version < version
    {
        let request = GetNextVersions { known_version };
        let versions = client.call_rpc(peer, &request, ENTRY_RESPONSE_TIMEOUT).await.ok()?;
        VersionOffers::default().add_offer(group, &versions, history, next_epoch);
        (get_known_version(history) > known_version).then_some(())?;
    }
    Some(())
}
