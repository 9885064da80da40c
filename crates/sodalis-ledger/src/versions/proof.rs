//! Gives a version that has started to nodes that have lost it, as by the restore of a backup.
//!
//! Such a node takes no version from its file or from one group, and cannot verify the entries under
//! it. An entry that all three groups signed under the version proves that the consortium uses it.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use sodalis_net::{Client, Peer, Router};
use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Consortium, GroupId, Party};
use tokio::sync::watch;
use tokio::time::sleep;

use super::withdrawal::is_contradicted;
use super::{RETRY_INTERVAL, Source, VersionStore};
use crate::Ledger;
use crate::service::MAX_ENTRY_COUNT;

const OFFER_INTERVAL: Duration = Duration::from_secs(2);
const OFFER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct VersionProof {
    versions: Vec<SignedConfiguration>,
    /// Its manifest names the last of `versions`, or without any, an earlier version.
    entry: Entry,
}

/// Returns the node's newest version, without waiting for the check of the proof.
#[derive(Serialize, Deserialize)]
struct OfferVersionProof(Option<VersionProof>);

impl Rpc for OfferVersionProof {
    const METHOD: &'static str = "consortium.offer_version_proof.v1";
    const ACCESS: Access = Access::Consortium;
    const LANE: Lane = Lane::Bulk;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 128;
    const MAX_FOREIGN_ATTACHMENT_BYTES: usize = 0;
    type Response = u32;
}

impl VersionProof {
    /// Proves the version of the first entry with a manifest that `known_version` cannot verify.
    async fn create_from_ledger(
        history: &Consortium,
        known_version: u32,
        ledger: &Ledger,
    ) -> Option<Self> {
        let later_versions = history.get_versions().get(known_version as usize..)?;
        let mut first_epoch = history.find_first_changed_epoch(known_version)?;
        loop {
            let entries = ledger.read_entries(first_epoch, MAX_ENTRY_COUNT).await.ok()?;
            first_epoch = entries.last()?.epoch + 1;
            if let Some(entry) = entries.into_iter().find(|it| it.outcome.get_manifest().is_some())
            {
                let version = history.get_configuration(entry.epoch).version;
                let versions =
                    later_versions.iter().filter(|it| it.configuration.version <= version);
                return Some(Self { versions: versions.cloned().collect(), entry });
            }
        }
    }

    /// Returns whether the proof is valid, and extends `known`.
    fn is_valid_extension(&self, known: &Consortium) -> bool {
        let Ok(extended) = known.create_extension(&self.versions) else { return false };
        let manifest = self.entry.outcome.get_manifest();
        extended.get_latest().version > known.get_latest().version
            && manifest.map(|it| it.configuration_hash)
                == extended.find_hash(extended.get_latest().version)
            && self.entry.verify_signatures(&extended).is_ok()
    }
}

impl VersionStore {
    pub(super) fn add_proof_route(&self, router: &mut Router) {
        let state = (self.watch_consortium(), self.offered_proof.clone());
        router.add_route(
            &state,
            async |(consortium, offered_proof): (_, watch::Sender<_>),
                   _,
                   OfferVersionProof(proof)| {
                if proof.is_some() {
                    offered_proof.send_replace(proof);
                }
                Ok(consortium.borrow().get_latest().version)
            },
        );
    }

    /// Checks at most one proof each `RETRY_INTERVAL`, because any party can send invalid ones.
    pub(super) async fn accept_proofs(&self, ledger: &Ledger) -> Infallible {
        let mut proofs = self.offered_proof.subscribe();
        loop {
            // `self` has the sender, so the channel stays open.
            let _ = proofs.changed().await;
            let (proof, known) =
                (proofs.borrow_and_update().clone(), self.consortium.borrow().clone());
            let installed = self.trusted.borrow().find_extension().cloned();
            match proof {
                Some(proof) if proof.is_valid_extension(&known) => {
                    // It reports its own error.
                    let _ = self.offer_versions(&proof.versions, Source::Proof, ledger).await;
                }
                // The installed file cancels a version, and its replacement had not started.
                Some(VersionProof { entry, .. })
                    if installed.is_some_and(|it| !is_contradicted(&it, &entry))
                        && let Err(error) = self.withdraw_versions(&entry, None, ledger).await =>
                {
                    tracing::warn!("cannot withdraw a cancelled configuration version: {error:#}");
                }
                _ => {}
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Looks for endpoints with an older history while `ledger` lacks an epoch that must be sealed.
    pub(super) async fn offer_proofs(&self, client: &Client, ledger: &Ledger) -> Infallible {
        let mut index = 0_usize;
        loop {
            sleep(OFFER_INTERVAL).await;
            let (history, epoch) = (self.consortium.borrow().clone(), ledger.get_head().next_epoch);
            let configuration = history.get_configuration(epoch);
            let sealed_millis = history
                .get_close_millis(epoch)
                .saturating_add(configuration.timing.max_seal_deadline_ms);
            if history.get_latest().version == 1 || self.host.get_unix_millis() < sealed_millis {
                continue;
            }
            let offer_proof = async |group| {
                let endpoints = self.list_endpoints(group);
                let address = endpoints[index % endpoints.len()].clone();
                let peer = Peer { party: Party::Group(group), address };
                let version =
                    client.call_rpc(&peer, &OfferVersionProof(None), OFFER_INTERVAL).await;
                let proof =
                    VersionProof::create_from_ledger(&history, version.ok()?, ledger).await?;
                client.call_rpc(&peer, &OfferVersionProof(Some(proof)), OFFER_TIMEOUT).await.ok()
            };
            join_all(GroupId::ALL.map(offer_proof)).await;
            index += 1;
        }
    }
}
