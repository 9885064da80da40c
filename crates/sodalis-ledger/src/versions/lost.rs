//! Keeps *lost* versions out of a history.
//!
//! A checkpoint fails an entry that none of its signers has. If that entry has recorded a version, the
//! version keeps its valid proof, and a stopped group or an exported file can still supply it. It stays in
//! effect only if a signer's history has it, so the proof alone does not show whether it does.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sodalis_host::{Disk, SystemHost, get_unix_millis, parse_file};
use sodalis_net::tls::TlsTransport;
use sodalis_net::{Client, Peer};
use sodalis_protocol::config::ConfigurationError;
use sodalis_protocol::{Consortium, Epoch, GroupId, GroupSet, Party};
use tokio::sync::watch;
use tokio::time::timeout;

use super::refused::QUERY_TIMEOUT;
use super::service::{GetNextVersions, VersionReport, list_endpoint_peers, query_report};
use super::{STORED_CONSORTIUM_FILE, is_history_discarded};
use crate::entries::EntryStore;
use crate::{Ledger, fetch_entries};

/// The epochs whose entries are final, as far as a process knows.
#[derive(Clone, Copy, Default)]
pub(super) struct LedgerExtent {
    /// The process or an honest group has the version of every earlier entry.
    pub next_epoch: Epoch,
    /// The newest published epoch in the process's ledger.
    pub last_published_epoch: Option<Epoch>,
}

impl LedgerExtent {
    pub fn from_ledger(ledger: Option<&Ledger>) -> Self {
        ledger.map_or_else(Self::default, |ledger| Self {
            next_epoch: ledger.get_head().next_epoch,
            last_published_epoch: ledger.storage.bodies.index.borrow().find_last_referenced_epoch(),
        })
    }

    /// Raises `next_epoch` to an epoch that two groups besides `source` have reached, by `reports`. One of
    /// them is honest, so a version that an earlier entry records has a second source, unless it is lost.
    pub fn add_reports(self, reports: &[VersionReport], source: GroupId) -> Self {
        let find_group_end = |group| {
            let nodes = reports.iter().filter(|report| report.peer.party == Party::Group(group));
            nodes.map(|report| report.next_epoch).max()
        };
        let other_groups = GroupSet::FOUR.without(source).into_iter();
        let mut group_ends = Vec::from_iter(other_groups.filter_map(find_group_end));
        group_ends.sort();
        let confirmed_epoch = group_ends.into_iter().nth_back(1).unwrap_or_default();
        Self { next_epoch: self.next_epoch.max(confirmed_epoch), ..self }
    }

    /// Returns whether the ledger's published entries, which `known` verifies, stay valid under `extended`.
    pub fn allows_extension(self, known: &Consortium, extended: &Consortium) -> bool {
        self.last_published_epoch.is_none_or(|epoch| {
            known.get_configuration_hash(epoch) == extended.get_configuration_hash(epoch)
        })
    }
}

/// Returns `stored` with the further versions of `installed`, unless those would invalidate the newest
/// published entry on `disk`. The ledger must not be open.
pub(super) fn merge_with_stored_history(
    disk: &dyn Disk,
    stored: Consortium,
    installed: &Consortium,
) -> Result<Consortium, ConfigurationError> {
    let merged = stored.merge_file(installed)?;
    if merged != stored
        && let Some(entry) = EntryStore::read_last_published_entry(disk, stored.get_fingerprint())
        && entry.verify_signatures(&stored).is_ok()
        && let Err(error) = entry.verify_signatures(&merged)
    {
        tracing::warn!(
            "ignoring the installed configuration, which contradicts the ledger: {error}"
        );
        return Ok(stored);
    }
    Ok(merged)
}

/// Fails if a start would take a lost version from the file at `installed_path`. Does nothing if a file is
/// invalid, which the start then reports.
pub async fn check_installed_history(
    installed_path: &Path,
    key_directory: &Path,
    data_directory: &Path,
) -> anyhow::Result<()> {
    let Some((stored, own)) = read_changed_history(installed_path, data_directory) else {
        return Ok(());
    };
    let own = Arc::new(own);
    let trust = watch::channel(own.clone()).1;
    let Ok(transport) = TlsTransport::open_with_keys(key_directory, trust, None) else {
        return Ok(());
    };
    let result = check_newest_version(&Client::new(transport), &own, get_unix_millis()).await;
    if let (Err(_), Some(stored)) = (&result, stored) {
        let disk = SystemHost::open_directory(data_directory)?.get_disk();
        if merge_with_stored_history(&*disk, stored, &own)? != *own {
            return Ok(());
        }
    }
    result.with_context(|| format!("cannot use {}", installed_path.display()))
}

/// Returns the stored history that a start would keep, and its result with the installed file, if that adds a
/// recorded version.
pub(super) fn read_changed_history(
    installed_path: &Path,
    data_directory: &Path,
) -> Option<(Option<Consortium>, Consortium)> {
    let installed = parse_file(installed_path, str::parse).ok()?;
    let stored = parse_file(&data_directory.join(STORED_CONSORTIUM_FILE), str::parse::<Consortium>);
    let stored =
        stored.ok().filter(|_| !is_history_discarded(|name| data_directory.join(name).exists()));
    let own = match &stored {
        Some(stored) => stored.merge_file(&installed).ok().filter(|merged| merged != stored)?,
        None => installed,
    };
    own.has_recorded_version().then_some((stored, own))
}

/// Fails if two groups have passed the entry that records the newest version of `history`, and lack that
/// version. Succeeds without their answers, because a process must be able to start before the groups.
pub async fn check_newest_version(
    client: &Client,
    history: &Consortium,
    unix_millis: u64,
) -> anyhow::Result<()> {
    let Some(entry) = history.get_versions().last().and_then(|it| it.find_entry()) else {
        return Ok(());
    };
    let (version, hash) = (history.get_latest().version, history.get_latest().compute_hash());
    let query_peer = async |peer: Peer| {
        let VersionReport { peer, next_epoch, version: newest_version } =
            query_report(client, peer).await?;
        (next_epoch > entry.epoch).then_some(())?;
        let has_version = newest_version >= version && {
            let request = GetNextVersions { known_version: version - 1 };
            let versions = client.call_rpc(&peer, &request, QUERY_TIMEOUT).await.ok()?;
            versions.first()?.configuration.compute_hash() == hash
        };
        Some((peer.party, has_version))
    };
    let peers = list_endpoint_peers(history, unix_millis);
    let mut queries = FuturesUnordered::from_iter(peers.into_iter().map(query_peer));
    let wait_for_two_groups = async {
        let mut answers = Vec::new();
        loop {
            let Some((party, has_version)) = queries.next().await? else { continue };
            if answers.iter().any(|(other, answer)| *other != party && *answer == has_version) {
                return Some(has_version);
            }
            answers.push((party, has_version));
        }
    };
    ensure!(
        timeout(QUERY_TIMEOUT, wait_for_two_groups).await != Ok(Some(false)),
        "the groups lack its version {version}, because a checkpoint has failed epoch {}, which had \
         recorded it; install the history of a group that has signed that checkpoint",
        entry.epoch
    );
    Ok(())
}

/// Fails if a group has a checkpoint that has replaced the last entry of the closed ledger on `disk`. Such a
/// ledger has lost results, and may have lost versions. Succeeds without the groups' answers.
pub async fn check_last_stored_entry(
    client: &Client,
    disk: &dyn Disk,
    history: &Consortium,
    unix_millis: u64,
) -> anyhow::Result<()> {
    let Some(own) = EntryStore::read_summary(disk, history.get_fingerprint())?.last_entry else {
        return Ok(());
    };
    let has_replacement = async |peer: Peer| {
        let entries = fetch_entries(client, &peer, own.epoch, QUERY_TIMEOUT).await;
        entries.unwrap_or_default().first().is_some_and(|entry| {
            (entry.epoch == own.epoch && entry.hash != own.hash && entry.checkpoint.is_some())
                && entry.verify_signatures(history).is_ok()
        })
    };
    let peers = list_endpoint_peers(history, unix_millis);
    let answers = FuturesUnordered::from_iter(peers.into_iter().map(has_replacement));
    ensure!(
        !answers.any(std::future::ready).await,
        "a checkpoint has replaced its entry of epoch {}",
        own.epoch
    );
    Ok(())
}
