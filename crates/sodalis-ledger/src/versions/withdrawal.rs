//! Withdraws the versions of a process that the consortium has continued without.
//!
//! Its installed file may end in versions that the nodes refused as too late, or a faulty group may
//! have served one while it withheld its signature of a result. The evidence is an entry that
//! three groups signed under an earlier version, so no two groups can cause a withdrawal.

use std::convert::Infallible;

use anyhow::anyhow;
use sodalis_net::{CallError, Client, Peer};
use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::{Consortium, Epoch, Party};
use tokio::time::sleep;

use super::service::GetNextVersions;
use super::{POLL_TIMEOUT, RETRY_INTERVAL, VersionStore};
use crate::service::MAX_ENTRY_COUNT;
use crate::{GetEntries, Ledger, fetch_entries};

impl VersionStore {
    /// Looks for the evidence whenever `ledger` stays at a closed epoch for `RETRY_INTERVAL`.
    pub async fn withdraw_refused_versions(&self, client: &Client, ledger: &Ledger) -> Infallible {
        loop {
            let head = ledger.get_head();
            sleep(RETRY_INTERVAL).await;
            let (known, epoch) = (self.consortium.borrow().clone(), head.next_epoch);
            // Gateways are many, so they ask only for an epoch that must be sealed.
            let delay_millis = match self.party {
                Party::Group(_) => 0,
                Party::Member(_) => known.get_configuration(epoch).timing.max_seal_deadline_ms,
            };
            if known.get_latest().version == 1
                || ledger.get_head() != head
                || self.host.get_unix_millis()
                    < known.get_close_millis(epoch).saturating_add(delay_millis)
            {
                continue;
            }
            // A refused version may name endpoints that do not exist.
            let previous = known.get_configuration(epoch.get_previous().unwrap_or(epoch));
            let peers = Vec::from_iter(known.get_groups().into_iter().flat_map(|group| {
                let addresses =
                    [previous, known.get_latest()].map(|it| &it.groups[group].endpoints);
                (addresses.into_iter().flatten().cloned())
                    .map(move |address| Peer { party: Party::Group(group), address })
            }));
            let peer = &peers[self.host.generate_public_random() as usize % peers.len()];
            // If every honest node has the version, no ledger has the entry.
            let adopted = ledger.find_group_state().and_then(|state| {
                let entry = &state.get_final_epochs().get(&epoch)?.entry;
                is_contradicted(&known, entry).then(|| vec![entry.clone()])
            });
            let entries = match adopted {
                Some(entries) => Ok(entries),
                None => fetch_possible_evidence(client, peer, epoch).await,
            };
            let contradiction =
                entries.iter().flatten().find(|entry| is_contradicted(&known, entry));
            let Some(entry) = contradiction else { continue };
            let completed = fetch_completed_version(client, peer, &known, entry).await;
            if let Err(error) = self.withdraw_versions(entry, completed, ledger).await {
                tracing::warn!("cannot withdraw a refused configuration version: {error:#}");
            }
        }
    }

    /// Stops trusting the parties of the installed file once the last entry of `ledger` contradicts
    /// that file. It may cancel the version that has revoked an authority.
    pub(super) async fn distrust_refused_file(&self, ledger: &Ledger) -> Infallible {
        loop {
            let last_epoch = ledger.get_head().next_epoch.get_previous();
            let has_extension = self.trusted.borrow().find_extension().is_some();
            if let Some(epoch) = last_epoch.filter(|_| has_extension)
                && let Ok(Some(entry)) = ledger.read_entry(epoch).await
            {
                let trusted = self.trusted.borrow().clone();
                if trusted.find_extension().is_some_and(|file| is_contradicted(file, &entry)) {
                    self.set_installed(trusted.accepted.clone());
                }
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Does nothing unless `entry` is valid under an earlier state of the history only, to which
    /// `completed` may add the signatures of an abandoned version.
    pub(super) async fn withdraw_versions(
        &self,
        entry: &Entry,
        completed: Option<SignedConfiguration>,
        ledger: &Ledger,
    ) -> anyhow::Result<()> {
        let _guard = self.append_lock.lock().await;
        let known = self.consortium.borrow().clone();
        let signed = known.create_extension(completed.as_slice())?;
        let Some(earlier) = find_earlier_history(&signed, entry) else { return Ok(()) };
        let changed_epoch = known.find_first_changed_epoch(earlier.get_latest().version);
        self.replace_history(earlier, changed_epoch.unwrap_or(entry.epoch), ledger).await??;
        // The entry refuses the versions, which other nodes may still serve.
        *self.withdrawal_entry.lock() = Some(entry.clone());
        let _ = ledger.publish_then_save(vec![entry.clone()]).await;
        let cause = anyhow!("the consortium has continued without it in epoch {}", entry.epoch);
        self.report_refusal(known.get_latest().version, &cause);
        Ok(())
    }
}

/// Returns `peer`'s entries from `first_epoch` on, or its newest ones if a whole batch has failed.
/// Failed entries prove nothing, and a ledger with a refused key cannot advance over them.
async fn fetch_possible_evidence(
    client: &Client,
    peer: &Peer,
    first_epoch: Epoch,
) -> Result<Vec<Entry>, CallError> {
    let request = GetEntries { first_epoch, wait_millis: 0 };
    let batch = client.call_rpc(peer, &request, POLL_TIMEOUT).await?;
    let entries = Vec::from_iter(batch.entries.into_iter().take(MAX_ENTRY_COUNT).map(|it| it.0));
    let recent_epoch = Epoch(batch.next_epoch.0.saturating_sub(MAX_ENTRY_COUNT as u64));
    if recent_epoch > first_epoch && entries.iter().all(|it| it.outcome.get_manifest().is_none()) {
        return fetch_entries(client, peer, recent_epoch, POLL_TIMEOUT).await;
    }
    Ok(entries)
}

/// Returns the copy that `peer` has of the version of `entry`, if `known` has it as abandoned. Its last
/// signer may have completed it, and no history may end in it without the signatures.
async fn fetch_completed_version(
    client: &Client,
    peer: &Peer,
    known: &Consortium,
    entry: &Entry,
) -> Option<SignedConfiguration> {
    let hash = entry.outcome.get_manifest()?.configuration_hash;
    let abandoned = known.get_versions().iter().find(|it| {
        it.signatures.is_none() && known.find_hash(it.configuration.version) == Some(hash)
    })?;
    let known_version = abandoned.configuration.version - 1;
    let request = GetNextVersions { known_version, known_hash: known.find_hash(known_version) };
    let versions = client.call_rpc(peer, &request, POLL_TIMEOUT).await.ok()?;
    versions.into_iter().find(|it| it.configuration == abandoned.configuration)
}

pub(super) fn is_contradicted(history: &Consortium, entry: &Entry) -> bool {
    let expected_hash = history.get_configuration_hash(entry.epoch);
    entry.outcome.get_manifest().is_some_and(|it| it.configuration_hash != expected_hash)
}

/// Returns the longest prefix of `known` under which `entry` is valid, if it contradicts `known`.
pub(super) fn find_earlier_history(known: &Consortium, entry: &Entry) -> Option<Consortium> {
    let (versions, hash) = (known.get_versions(), entry.outcome.get_manifest()?.configuration_hash);
    // Building a prefix verifies its signatures, which a peer must not cause with any hash.
    let index = versions.iter().position(|it| it.configuration.compute_hash() == hash)?;
    (index + 1..versions.len())
        .rev()
        .filter(|_| is_contradicted(known, entry))
        .filter_map(|count| Consortium::new(versions[..count].to_vec()).ok())
        .find(|earlier| entry.verify_signatures(earlier).is_ok())
}
