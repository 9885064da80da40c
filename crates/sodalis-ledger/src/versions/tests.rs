//! Which versions a gateway or node accepts from the groups.

use sodalis_base::trust::TrustSource;
use sodalis_host::SystemHost;
use sodalis_net::{CallError, Message, Request, Transport};
use sodalis_protocol::ledger::Outcome;
use sodalis_protocol::rpc::encode_value;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Configuration, Epoch};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::*;

/// Answers every poll with `version` for `serving_groups`, and with no version for the others.
struct MockGroups {
    version: SignedConfiguration,
    serving_groups: &'static [GroupId],
    /// One permit for each response with `version`.
    responses: Semaphore,
}

#[async_trait::async_trait]
impl Transport for MockGroups {
    async fn send_request(&self, peer: &Peer, _: Request) -> Result<Message, CallError> {
        // Without this, a follower that accepts every response would never yield.
        tokio::task::yield_now().await;
        let is_served = self.serving_groups.iter().any(|&group| peer.party == Party::Group(group));
        self.responses.add_permits(is_served.into());
        let body = encode_value(&Vec::from_iter(is_served.then_some(&self.version))).into();
        Ok(Message { body, attachments: Vec::new() })
    }
}

/// Returns whether the gateway of the first member accepts a version 2 with `change` applied.
async fn check_acceptance(
    serving_groups: &'static [GroupId],
    change: impl FnOnce(&mut Configuration),
) -> bool {
    let consortium = (*TestConsortium::new(5).consortium).clone();
    let mut successor = consortium.get_latest().create_successor(TestConsortium::FIRST_EPOCH + 10);
    change(&mut successor);
    let version = TestConsortium::sign_configuration(successor);
    let groups = Arc::new(MockGroups { version, serving_groups, responses: Semaphore::new(0) });

    let data_directory = tempfile::tempdir().unwrap();
    let host = SystemHost::open_directory(data_directory.path()).unwrap();
    let party = Party::Member(TestConsortium::get_member_name(0));
    let store = VersionStore::open_on_host(host.clone(), party, consortium).unwrap();
    let ledger = Ledger::open_on_host(host, store.watch_consortium()).await.unwrap();
    let client = Client::new(groups.clone());
    tokio::select! {
        never = store.follow_groups(&client, &ledger) => match never {},
        _ = groups.responses.acquire_many(2 * serving_groups.len() as u32) => {}
    }
    store.watch_consortium().borrow().get_latest().version == 2
}

#[tokio::test]
async fn gateway_accepts_a_version_only_once_two_groups_serve_it() {
    assert!(!check_acceptance(&[GroupId::C], |_| {}).await);
    assert!(check_acceptance(&[GroupId::A, GroupId::C], |_| {}).await);
}

#[tokio::test]
async fn gateway_refuses_a_new_authority_for_its_own_member_only() {
    for (member_index, is_accepted) in [(0, false), (1, true)] {
        let add_authority = |successor: &mut Configuration| {
            let member = successor.members.get_mut(&TestConsortium::get_member_name(member_index));
            member.unwrap().authorities.push("another authority".to_owned());
        };
        assert_eq!(
            check_acceptance(&sodalis_protocol::GroupSet::THREE, add_authority).await,
            is_accepted
        );
    }
}

/// Serves `version` at `address`, and holds every other poll.
struct MockEndpoint {
    version: SignedConfiguration,
    address: String,
}

#[async_trait::async_trait]
impl Transport for MockEndpoint {
    async fn send_request(&self, peer: &Peer, _: Request) -> Result<Message, CallError> {
        tokio::task::yield_now().await;
        if peer.address != self.address {
            std::future::pending::<()>().await;
        }
        Ok(Message { body: encode_value(&vec![&self.version]).into(), attachments: Vec::new() })
    }
}

#[tokio::test]
async fn node_learns_a_version_from_any_endpoint_of_its_group_before_a_poll_ends() {
    let addresses = ["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"].map(str::to_owned);
    let mut consortium = (*TestConsortium::new(5).consortium).clone();
    let mut second = consortium.get_latest().create_successor(TestConsortium::FIRST_EPOCH + 10);
    second.groups[GroupId::A].endpoints = addresses.to_vec();
    let third = second.create_successor(TestConsortium::FIRST_EPOCH + 20);
    consortium.append_version(TestConsortium::sign_configuration(second)).unwrap();
    let version = TestConsortium::sign_configuration(third);

    for address in addresses {
        let data_directory = tempfile::tempdir().unwrap();
        let host = SystemHost::open_directory(data_directory.path()).unwrap();
        let party = Party::Group(GroupId::A);
        let store = VersionStore::open_on_host(host.clone(), party, consortium.clone()).unwrap();
        let ledger = Ledger::open_on_host(host, store.watch_consortium()).await.unwrap();
        let client = Client::new(Arc::new(MockEndpoint { version: version.clone(), address }));
        let mut changes = store.watch_consortium();
        tokio::select! {
            never = store.follow_groups(&client, &ledger) => match never {},
            _ = timeout(POLL_DURATION, changes.changed()) => {}
        }
        assert_eq!(changes.borrow().get_latest().version, 3);
    }
}

/// Appends a version on `base_version` that starts in `first_epoch`.
fn extend_history(history: &Consortium, base_version: u32, first_epoch: Epoch) -> Consortium {
    let successor = history.get_latest().create_successor(first_epoch);
    let groups = history.find_version(base_version).unwrap().groups.clone();
    let successor = Configuration { base_version: Some(base_version), groups, ..successor };
    let mut extended = history.clone();
    extended.append_version(TestConsortium::sign_configuration(successor)).unwrap();
    extended
}

/// Tries every history of four versions within six epochs, at every time.
#[test]
fn installed_version_never_changes_a_started_epoch() {
    let epochs = || (0..6).map(|offset| TestConsortium::FIRST_EPOCH + offset);
    let mut histories = vec![(*TestConsortium::new(0).consortium).clone()];
    let mut cancellation_count = 0;
    while let Some(known) = histories.pop() {
        for base in known.get_versions().iter().map(|signed| &signed.configuration) {
            for first_epoch in epochs().filter(|&epoch| epoch > base.first_epoch) {
                let extended = extend_history(&known, base.version, first_epoch);
                let known_version = known.get_latest().version;
                let changed_epoch = extended.find_first_changed_epoch(known_version).unwrap();
                let is_unchanged = |epoch| {
                    known.get_configuration_hash(epoch) == extended.get_configuration_hash(epoch)
                };
                for current_epoch in epochs() {
                    assert_eq!(is_unchanged(current_epoch), current_epoch < changed_epoch);
                    let change = admission::Change {
                        is_installed: false,
                        conflicting_epoch: None,
                        known: &known,
                        extended: &extended,
                        changed_epoch,
                        current_epoch,
                        next_ledger_epoch: current_epoch,
                    };
                    let is_admitted =
                        |source| change.check_admission(&Party::Group(GroupId::A), source).is_ok();
                    assert_eq!(is_admitted(Source::InstalledFile), is_unchanged(current_epoch + 1));
                    let started_version = known.get_configuration(current_epoch).version;
                    assert!(
                        extended.is_effective(started_version) || !is_admitted(Source::OtherGroup)
                    );
                }
                cancellation_count += usize::from(!extended.is_effective(known_version));
                histories.extend((known_version < 3).then_some(extended));
            }
        }
    }
    assert!(cancellation_count > 100, "{cancellation_count}");
}

#[test]
fn one_group_cannot_give_a_withheld_version_to_a_node_whose_ledger_is_behind() {
    let (first_epoch, known) = (TestConsortium::FIRST_EPOCH, TestConsortium::new(5).consortium);
    let changed_epoch = first_epoch + 10;
    let extended = extend_history(&known, 1, changed_epoch);
    for (source, current_offset, ledger_offset, expected) in [
        (Source::OtherGroup, 100, 0, false),
        (Source::OtherGroup, 100, 10, false),
        (Source::OtherGroup, 100, 99, true),
        (Source::OtherGroup, 9, 0, true),
        (Source::TrustedPeers, 100, 0, true),
    ] {
        let change = admission::Change {
            is_installed: false,
            conflicting_epoch: None,
            known: &known,
            extended: &extended,
            changed_epoch,
            current_epoch: first_epoch + current_offset,
            next_ledger_epoch: first_epoch + ledger_offset,
        };
        let result = change.check_admission(&Party::Group(GroupId::A), source);
        assert_eq!(result.is_ok(), expected, "ledger_offset={ledger_offset}: {result:?}");
    }
}

#[tokio::test]
async fn version_that_governs_a_stored_entry_is_never_cancelled() {
    let first_epoch = TestConsortium::FIRST_EPOCH;
    let second = extend_history(&TestConsortium::new(5).consortium, 1, first_epoch + 1);
    let data_directory = tempfile::tempdir().unwrap();
    let host = SystemHost::open_directory(data_directory.path()).unwrap();
    let party = Party::Member(TestConsortium::get_member_name(0));
    let store = VersionStore::open_on_host(host.clone(), party, second.clone()).unwrap();
    let ledger = Ledger::open_on_host(host, store.watch_consortium()).await.unwrap();
    let signer = TestConsortium { consortium: Arc::new(second.clone()) };
    for epoch in [first_epoch, first_epoch + 1] {
        let outcome = Outcome::Published {
            manifest: signer.create_manifest(epoch),
            body_hash: Digest::default(),
        };
        ledger.append_entries(vec![signer.create_entry(ledger.get_head(), outcome)]).await.unwrap();
    }

    let cancelling = extend_history(&second, 1, first_epoch + 9);
    store.offer_installed(&cancelling, &ledger).await;
    assert_eq!(**store.watch_consortium().borrow(), second);
    let restoring = extend_history(&cancelling, 2, first_epoch + 9);
    store.offer_installed(&restoring, &ledger).await;
    assert_eq!(**store.watch_consortium().borrow(), restoring);
}

#[test]
fn cancelled_handover_keeps_earlier_signatures_valid_and_has_no_other_authority() {
    let (first_epoch, party) = (TestConsortium::FIRST_EPOCH, Party::Group(GroupId::C));
    let mut history = (*TestConsortium::new(5).consortium).clone();
    let original_key = history.get_latest().groups.c.signing_key;
    let successor_key = TestConsortium::get_rotated_key(&party);
    let mut handover = history.get_latest().create_successor(first_epoch + 1000);
    handover.replaced_group = Some(GroupId::C);
    handover.groups.c.signing_key = successor_key.get_public_key();
    handover.groups.c.authorities.push("the successor's authority".to_owned());
    let mut signed = TestConsortium::sign_configuration(handover);
    signed.signatures.as_mut().unwrap().c =
        successor_key.sign_digest(signed.configuration.compute_hash());
    history.append_version(signed).unwrap();

    let replaced = extend_history(&history, 1, first_epoch + 10);
    assert_eq!(
        replaced.list_signing_keys(&party, first_epoch + 9),
        history.list_signing_keys(&party, first_epoch + 9)
    );
    assert_eq!(replaced.list_signing_keys(&party, first_epoch + 10), [original_key]);
    assert!(replaced.get_trust_set(0).authorities.is_empty());
}
