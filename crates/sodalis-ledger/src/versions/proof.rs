//! Gives a version that has started to nodes that have lost it, as by the restore of a backup.
//!
//! Such a node takes no version from its file or from one group, and cannot verify the entries under
//! it. An entry that three groups signed under the version proves that the consortium uses it,
//! and one under an earlier version proves the opposite. An entry that only needs the version's keys,
//! such as a failed one, counts as one group's offer.

use std::cmp::Ordering;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use sodalis_net::{Caller, Client, Peer, Router};
use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Consortium, Epoch, Party};
use tokio::sync::watch;
use tokio::time::sleep;

use super::withdrawal::is_contradicted;
use super::{RETRY_INTERVAL, Source, VersionStore};
use crate::Ledger;
use crate::service::MAX_ENTRY_COUNT;

const OFFER_INTERVAL: Duration = Duration::from_secs(2);
const OFFER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Serialize, Deserialize)]
struct VersionProof {
    versions: Vec<SignedConfiguration>,
    /// Its manifest names the last of `versions`. Without any, the node cannot verify it.
    entry: Entry,
}

/// The next proof to verify. A party that sends invalid ones gets at most every second check.
#[derive(Default)]
pub(super) struct ProofSlot {
    pending: Option<(Party, VersionProof)>,
    last_sender: Option<Party>,
}

impl ProofSlot {
    fn insert_proof(&mut self, sender: Party, proof: VersionProof) {
        if self.pending.is_none() || self.last_sender.as_ref() != Some(&sender) {
            self.pending = Some((sender, proof));
        }
    }

    fn take_proof(&mut self) -> Option<VersionProof> {
        let (sender, proof) = self.pending.take()?;
        self.last_sender = Some(sender);
        Some(proof)
    }
}

#[derive(Serialize, Deserialize)]
struct NodePosition {
    /// The node's newest version.
    version: u32,
    /// The end of the node's ledger.
    next_epoch: Epoch,
}

/// Returns the node's position, without waiting for the check of the proof.
#[derive(Serialize, Deserialize)]
struct OfferVersionProof(Option<VersionProof>);

impl Rpc for OfferVersionProof {
    const METHOD: &'static str = "consortium.offer_version_proof.v1";
    const ACCESS: Access = Access::Consortium;
    const LANE: Lane = Lane::Bulk;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 128;
    const MAX_FOREIGN_ATTACHMENT_BYTES: usize = 0;
    type Response = NodePosition;
}

impl VersionProof {
    /// Returns what a node at `position` needs to verify the entries of `ledger`.
    async fn create_from_ledger(
        history: &Consortium,
        position: NodePosition,
        ledger: &Ledger,
    ) -> Option<Self> {
        let list_versions = |known_version: u32, entry: &Entry| {
            let version = history.get_configuration(entry.epoch).version;
            let versions = history.get_versions()[..version as usize].iter();
            versions.skip(known_version as usize).cloned().collect()
        };
        match position.version.cmp(&history.get_latest().version) {
            Ordering::Equal => None,
            Ordering::Less => {
                let first_epoch = history.find_first_changed_epoch(position.version)?;
                if let Some(entry) = find_entry_with_manifest(ledger, first_epoch).await {
                    return Some(Self { versions: list_versions(position.version, &entry), entry });
                }
                let entry = ledger.read_entries(position.next_epoch, 1).await.ok()?.pop()?;
                Some(Self { versions: Vec::new(), entry })
            }
            Ordering::Greater => {
                let entry = find_entry_with_manifest(ledger, position.next_epoch).await?;
                // The node may have the entry's version as abandoned, without its signatures.
                let previous_version = history.get_configuration(entry.epoch).version - 1;
                Some(Self { versions: list_versions(previous_version, &entry), entry })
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

async fn find_entry_with_manifest(ledger: &Ledger, mut first_epoch: Epoch) -> Option<Entry> {
    loop {
        let entries = ledger.read_entries(first_epoch, MAX_ENTRY_COUNT).await.ok()?;
        first_epoch = entries.last()?.epoch + 1;
        if let Some(entry) = entries.into_iter().find(|it| it.outcome.get_manifest().is_some()) {
            return Some(entry);
        }
    }
}

/// Returns the shortest prefix of `installed` with the keys of `entry`, if `known` lacks them. Only a
/// group can sign with such a key, so that group uses these versions.
fn find_versions_with_keys<'a>(
    known: &Consortium,
    installed: &'a Consortium,
    entry: &Entry,
) -> Option<&'a [SignedConfiguration]> {
    entry.verify_signatures(known).err()?;
    let mut extended = known.clone();
    while let [.., last] = installed.get_next_versions(extended.get_latest().version) {
        let versions = &installed.get_versions()[..last.configuration.version as usize];
        extended = extended.create_extension(versions).ok()?;
        if entry.verify_signatures(&extended).is_ok() {
            return Some(versions);
        }
    }
    None
}

impl VersionStore {
    pub(super) fn add_proof_route(&self, router: &mut Router) {
        let state = (self.watch_consortium(), self.offered_proof.clone(), self.ledger.clone());
        router.add_route(
            &state,
            async |(consortium, offered_proof, ledger): (
                _,
                watch::Sender<ProofSlot>,
                Arc<OnceLock<Ledger>>,
            ),
                   caller: Caller,
                   OfferVersionProof(proof)| {
                if let Some(proof) = proof {
                    offered_proof.send_modify(|slot| slot.insert_proof(caller.party, proof));
                }
                let next_epoch = ledger.get().map_or(Epoch(0), |it| it.get_head().next_epoch);
                Ok(NodePosition { version: consortium.borrow().get_latest().version, next_epoch })
            },
        );
    }

    /// Checks at most one proof each `RETRY_INTERVAL`, because any party can send invalid ones.
    pub(super) async fn accept_proofs(&self, ledger: &Ledger) -> Infallible {
        let mut proofs = self.offered_proof.subscribe();
        loop {
            // `self` has the sender, so the channel stays open.
            let _ = proofs.changed().await;
            let mut proof = None;
            self.offered_proof.send_if_modified(|slot| {
                proof = slot.take_proof();
                false
            });
            if let Some(proof) = proof {
                self.accept_proof(proof, ledger).await;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn accept_proof(&self, proof: VersionProof, ledger: &Ledger) {
        let known = self.consortium.borrow().clone();
        let installed = self.trusted.borrow().find_extension().cloned();
        // `offer_versions` reports its own error.
        if proof.is_valid_extension(&known) {
            let _ = self.offer_versions(&proof.versions, Source::Proof, ledger).await;
        } else if is_contradicted(&known, &proof.entry) {
            let completed = (proof.versions.into_iter().last()).filter(|it| {
                known.find_version(it.configuration.version) == Some(&it.configuration)
            });
            if let Err(error) = self.withdraw_versions(&proof.entry, completed, ledger).await {
                tracing::warn!("cannot withdraw an unused configuration version: {error:#}");
            }
        } else if let Some(installed) = &installed
            && let Some(versions) = find_versions_with_keys(&known, installed, &proof.entry)
        {
            let _ = self.offer_versions(versions, Source::OtherGroup, ledger).await;
        }
    }

    /// Looks for endpoints with another history in each group that may lack the last entry of `ledger`,
    /// and in all groups while `ledger` lacks an epoch that must be sealed.
    pub(super) async fn offer_proofs(&self, client: &Client, ledger: &Ledger) -> Infallible {
        let mut index = 0_usize;
        loop {
            sleep(OFFER_INTERVAL).await;
            let (history, epoch) = (self.consortium.borrow().clone(), ledger.get_head().next_epoch);
            let configuration = history.get_configuration(epoch);
            let sealed_millis = history
                .get_close_millis(epoch)
                .saturating_add(configuration.timing.max_seal_deadline_ms);
            let is_only_version =
                history.get_latest().version == 1 && self.refused_version.get() == 0;
            if is_only_version {
                continue;
            }
            let is_late = self.host.get_unix_millis() >= sealed_millis;
            let groups = history
                .get_groups()
                .into_iter()
                .filter(|&it| is_late || !ledger.is_group_level(it));
            let offer_proof = async |group| {
                let endpoints = self.list_endpoints(group);
                let address = endpoints[index % endpoints.len()].clone();
                let peer = Peer { party: Party::Group(group), address };
                let position =
                    client.call_rpc(&peer, &OfferVersionProof(None), OFFER_INTERVAL).await;
                let proof =
                    VersionProof::create_from_ledger(&history, position.ok()?, ledger).await?;
                client.call_rpc(&peer, &OfferVersionProof(Some(proof)), OFFER_TIMEOUT).await.ok()
            };
            join_all(groups.map(offer_proof)).await;
            index += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::ledger::Outcome;
    use sodalis_protocol::testing::TestConsortium;

    use super::*;

    #[test]
    fn party_that_repeats_its_proofs_cannot_displace_those_of_others() {
        let fixture = TestConsortium::new(5);
        let entry = fixture.create_entry(fixture.consortium.get_genesis(), Outcome::Failed);
        let mut slot = ProofSlot::default();
        let mut check_next_proof = || {
            for index in [0, 1, 0] {
                let entry = Entry { epoch: Epoch(index as u64), ..entry.clone() };
                let sender = Party::Member(TestConsortium::get_member_name(index));
                slot.insert_proof(sender, VersionProof { versions: Vec::new(), entry });
            }
            slot.take_proof().unwrap().entry.epoch.0
        };
        assert_eq!([(); 4].map(|()| check_next_proof()), [0, 1, 0, 1]);
    }
}
