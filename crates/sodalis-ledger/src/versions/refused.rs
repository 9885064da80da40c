//! Replaces a history that ends in an unrecorded version which the groups have refused.
//!
//! Only release 0.3.0 and earlier ones wrote such files. A process's history never shrinks while it runs,
//! so this precedes its start.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sodalis_host::{SystemHost, get_unix_millis, lock_directory};
use sodalis_net::tls::TlsTransport;
use sodalis_net::{Client, Peer};
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::member_api::GetGroupStatus;
use sodalis_protocol::{Consortium, Epoch};
use tokio::sync::watch;
use tokio::time::timeout;

use super::service::{GetNextVersions, list_endpoint_peers};
use super::{read_history, write_history};
use crate::fetch_entries;

/// The longest delay of a start while no group answers.
pub(super) const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// Stores the groups' history in `data_directory`, if their ledger proves that they have refused a version
/// of the process's own. Does nothing if a file is invalid, which the start then reports.
pub async fn replace_refused_history(
    installed_path: &Path,
    key_directory: &Path,
    data_directory: &Path,
) -> anyhow::Result<()> {
    let own = match read_history(installed_path, data_directory) {
        Ok(own) if own.get_latest().version > 1 && !own.has_recorded_version() => Arc::new(own),
        _ => return Ok(()),
    };
    // Only the authorities of the own history count, because retired ones could serve an earlier history.
    let trust = watch::channel(own.clone()).1;
    let Ok(transport) = TlsTransport::open_with_keys(key_directory, trust, None) else {
        return Ok(());
    };
    let client = Client::new(transport);
    if let Ok(Some(history)) = timeout(QUERY_TIMEOUT, find_replacement(&client, &own)).await {
        tracing::warn!(
            "the groups have refused configuration version {}; using their history instead",
            own.get_latest().version
        );
        let host = SystemHost::open_directory(data_directory)?;
        let _lock = lock_directory(data_directory)?;
        write_history(&*host, &history)?;
    }
    Ok(())
}

/// Returns the history that two groups serve, if it verifies their newest entries and `own` does not.
async fn find_replacement(client: &Client, own: &Consortium) -> Option<Consortium> {
    let mut queries = FuturesUnordered::new();
    for peer in list_endpoint_peers(own, get_unix_millis()) {
        queries.push(async move { Some((fetch_newest_entry(client, &peer).await?, peer)) });
    }
    let mut offers = Vec::new();
    while let Some(answer) = queries.next().await {
        let Some(((entry, version), peer)) = answer else { continue };
        if entry.verify_signatures(own).is_ok() {
            return None;
        }
        let Some(history) = fetch_history(client, &peer, own, version).await else { continue };
        let is_extension =
            version >= own.get_latest().version && own.check_consistency(&history).is_ok();
        if !is_extension && entry.verify_signatures(&history).is_ok() {
            let hash = history.get_latest().compute_hash();
            if offers.iter().any(|(party, offered)| *party != peer.party && *offered == hash) {
                return Some(history);
            }
            offers.push((peer.party, hash));
        }
    }
    None
}

/// Returns one of the newest entries of `peer`, and the number of its newest version.
async fn fetch_newest_entry(client: &Client, peer: &Peer) -> Option<(Entry, u32)> {
    let status = client.call_rpc(peer, &GetGroupStatus, QUERY_TIMEOUT).await.ok()?;
    // The node may store the newest entry a moment after it reports it.
    let first_epoch = Epoch(status.head.next_epoch.0.saturating_sub(2));
    let entry = fetch_entries(client, peer, first_epoch, QUERY_TIMEOUT).await.ok()?.pop()?;
    Some((entry, status.configuration_version))
}

/// Returns the history of `peer` up to `version`, which begins with the first version of `own`.
async fn fetch_history(
    client: &Client,
    peer: &Peer,
    own: &Consortium,
    version: u32,
) -> Option<Consortium> {
    let mut history = Consortium::new(own.get_versions()[..1].to_vec()).ok()?;
    while let known_version = history.get_latest().version
        && known_version < version
    {
        let request = GetNextVersions { known_version };
        let versions = client.call_rpc(peer, &request, QUERY_TIMEOUT).await.ok()?;
        history = history.create_extension(&versions).ok()?;
        (history.get_latest().version > known_version).then_some(())?;
    }
    Some(history)
}
