//! How a process that has missed versions finds the history that the consortium uses.

use sodalis_base::trust::TrustSource;
use sodalis_host::{SystemHost, get_unix_millis};
use sodalis_net::{CallError, Message, Request, Transport};
use sodalis_protocol::Configuration;
use sodalis_protocol::ledger::Outcome;
use sodalis_protocol::rpc::encode_value;
use sodalis_protocol::testing::TestConsortium;
use tempfile::TempDir;
use tokio::time::timeout;

use super::*;

/// Returns `history` with a further version, which has started.
pub(super) fn extend_history(
    history: &Consortium,
    change: impl FnOnce(&mut Configuration),
) -> Consortium {
    let mut successor = history.get_latest().create_successor(history.get_latest().first_epoch + 9);
    change(&mut successor);
    let mut extended = history.clone();
    extended.append_version(TestConsortium::sign_configuration(successor)).unwrap();
    extended
}

pub(super) fn create_history() -> Consortium {
    (*TestConsortium::with_changes(5, |it| it.first_epoch = Epoch(1000)).consortium).clone()
}

/// Opens the store of a process that has accepted `stored`, and restarts with `installed`.
pub(super) async fn restart_process(
    party: Party,
    stored: &Consortium,
    installed: &Consortium,
) -> (VersionStore, Ledger, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let host = SystemHost::open_directory(directory.path()).unwrap();
    VersionStore::open_on_host(host.clone(), party.clone(), stored.clone()).unwrap();
    let store = VersionStore::open_on_host(host.clone(), party, installed.clone()).unwrap();
    let ledger = Ledger::open_on_host(host, store.watch_consortium()).await.unwrap();
    (store, ledger, directory)
}

/// Serves the newest version of `history` at that version's endpoints of `groups`.
pub(super) struct MockGroups {
    pub history: Consortium,
    pub groups: &'static [GroupId],
}

#[async_trait::async_trait]
impl Transport for MockGroups {
    async fn send_request(&self, peer: &Peer, _: Request) -> Result<Message, CallError> {
        tokio::task::yield_now().await;
        let version = self.history.get_versions().last().unwrap();
        let is_served = self.groups.iter().any(|&group| {
            peer.party == Party::Group(group)
                && version.configuration.groups[group].endpoints.contains(&peer.address)
        });
        let body = encode_value(&Vec::from_iter(is_served.then_some(version))).into();
        Ok(Message { body, attachments: Vec::new() })
    }
}

/// Follows `groups` until `is_done`.
pub(super) async fn follow_until(
    (store, ledger, _): &(VersionStore, Ledger, TempDir),
    groups: MockGroups,
    is_done: impl Fn(&VersionStore) -> bool,
) {
    let client = Client::new(Arc::new(groups));
    let wait = async {
        while !is_done(store) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        never = store.follow_groups(&client, ledger) => match never {},
        waited = timeout(Duration::from_secs(60), wait) => waited.unwrap(),
    }
}

pub(super) fn get_version(store: &VersionStore) -> u32 {
    store.consortium.borrow().get_latest().version
}

#[tokio::test]
async fn installed_file_adds_authorities_only_if_it_extends_the_accepted_history() {
    let first = create_history();
    let second = extend_history(&first, |it| it.groups.a.authorities.push("added".to_owned()));
    let third = extend_history(&second, |it| drop(it.groups.a.authorities.pop()));
    for (stored, installed, expected) in [(&first, &second, true), (&third, &second, false)] {
        let (store, ..) = restart_process(Party::Group(GroupId::A), stored, installed).await;
        let trusted = store.watch_trusted_histories().borrow().get_trust_set(get_unix_millis());
        assert_eq!(trusted.authorities.iter().any(|(_, pem)| pem == "added"), expected);
        assert_eq!(**store.watch_consortium().borrow(), *stored);
    }
}

/// Returns how many revoked authorities of an installed file are trusted in both roles, and how many
/// for servers only.
fn count_revoked_authorities() -> (usize, usize) {
    let first = create_history();
    let set_authority = |history: &Consortium, pem: &str| {
        extend_history(history, |it| {
            it.groups.b.authorities = vec![format!("group {pem}")];
            it.members.values_mut().next().unwrap().authorities = vec![format!("member {pem}")];
        })
    };
    let accepted = set_authority(&set_authority(&first, "revoked"), "current");
    let installed = Arc::new(set_authority(&accepted, "revoked"));
    let trusted =
        TrustedHistories { accepted: accepted.into(), installed }.get_trust_set(get_unix_millis());
    let count_revoked =
        |list: &[(Party, String)]| list.iter().filter(|(_, pem)| pem.ends_with("revoked")).count();
    (count_revoked(&trusted.authorities), count_revoked(&trusted.server_authorities))
}

#[test]
fn installed_file_lets_no_revoked_authority_call_the_process() {
    assert_eq!(count_revoked_authorities(), (0, 2));
}

/// A process that was down during a valid cancellation has the same two histories.
#[test]
#[should_panic(expected = "a revoked authority identifies a server")]
fn refused_file_lets_no_revoked_authority_identify_a_server() {
    assert_eq!(count_revoked_authorities().1, 0, "a revoked authority identifies a server");
}

#[tokio::test]
async fn installed_file_adds_no_authority_once_the_ledger_contradicts_it() {
    let first = create_history();
    let second = extend_history(&first, |it| it.groups.a.authorities.push("added".to_owned()));
    let process = restart_process(Party::Group(GroupId::A), &first, &second).await;
    let has_authority = |store: &VersionStore| {
        let trusted = store.watch_trusted_histories().borrow().get_trust_set(get_unix_millis());
        trusted.authorities.iter().any(|(_, pem)| pem == "added")
    };
    let (store, ledger, _) = &process;
    let signer = TestConsortium { consortium: Arc::new(first.clone()) };
    while ledger.get_head().next_epoch <= second.get_latest().first_epoch {
        // The first check precedes the first sleep.
        store.distrust_refused_file(ledger).now_or_never();
        assert!(has_authority(store));
        let head = ledger.get_head();
        let outcome = Outcome::Withheld { manifest: signer.create_manifest(head.next_epoch) };
        ledger.append_entries(vec![signer.create_entry(head, outcome)]).await.unwrap();
    }
    let groups = MockGroups { history: first, groups: &[] };
    follow_until(&process, groups, |store| !has_authority(store)).await;
}

#[tokio::test]
async fn node_takes_a_started_version_from_a_group_at_the_endpoints_of_its_installed_file() {
    let first = create_history();
    let second = extend_history(&first, |it| it.groups.c.endpoints = vec!["successor:1".into()]);
    let process = restart_process(Party::Group(GroupId::B), &first, &second).await;
    process.0.offer_installed(&second, &process.1).await;
    assert_eq!(get_version(&process.0), 1);

    let groups = MockGroups { history: second, groups: &[GroupId::C] };
    follow_until(&process, groups, |store| get_version(store) == 2).await;
}

#[tokio::test]
async fn node_without_the_file_takes_a_started_version_only_from_two_groups() {
    let first = create_history();
    let second = extend_history(&first, |_| {});
    let process = restart_process(Party::Group(GroupId::B), &first, &first).await;
    let groups = MockGroups { history: second.clone(), groups: &[GroupId::A] };
    follow_until(&process, groups, |store| {
        store.report.lock().refusal.as_ref().is_some_and(|it| it.contains("only one group"))
    })
    .await;
    assert_eq!(get_version(&process.0), 1);

    let groups = MockGroups { history: second, groups: &[GroupId::A, GroupId::C] };
    follow_until(&process, groups, |store| get_version(store) == 2).await;
}

#[test]
fn endpoints_and_member_count_of_the_governing_version_outlast_a_pending_one() {
    let first = create_history();
    let second = extend_history(&first, |it| {
        it.groups.a.endpoints = vec!["moved:1".into()];
        it.members.pop_last();
    });
    let (old, new) = (first.get_latest(), second.get_latest());
    let both = [&old.groups.a.endpoints[..], &new.groups.a.endpoints].concat();
    assert_eq!(second.list_endpoints(GroupId::A, old.first_epoch), both);
    assert_eq!(second.list_endpoints(GroupId::B, old.first_epoch), old.groups.b.endpoints);
    assert_eq!(second.list_endpoints(GroupId::A, new.first_epoch), ["moved:1"]);
    assert_eq!([old, new].map(|it| second.get_max_member_count(it.first_epoch)), [5, 4]);
}

/// Returns whether a gateway with `known` takes the newest version of `offered` from two groups.
async fn check_gateway_acceptance(known: &Consortium, offered: &Consortium) -> bool {
    let party = Party::Member(TestConsortium::get_member_name(0));
    let (store, ledger, _directory) = restart_process(party, known, known).await;
    store.offer_versions(offered.get_versions(), Source::TrustedPeers, &ledger).await.is_ok()
}

#[tokio::test]
async fn gateway_needs_approval_only_for_networks_with_new_addresses() {
    let set_networks = |history: &Consortium, networks: &[&str]| {
        extend_history(history, |it| {
            it.groups.a.endpoints = vec!["node:1".into()];
            it.groups.a.networks = networks.iter().map(|text| text.parse().unwrap()).collect();
        })
    };
    let known = set_networks(&create_history(), &["192.0.2.0/26", "192.0.2.64/26"]);
    for (network, expected) in [
        ("192.0.2.0/27", true),
        ("192.0.2.0/25", true),
        ("192.0.2.0/24", false),
        ("198.51.100.0/28", false),
    ] {
        let offered = set_networks(&known, &[network]);
        assert_eq!(check_gateway_acceptance(&known, &offered).await, expected, "{network}");
    }
}

#[tokio::test]
async fn gateway_takes_the_cancellation_of_a_key_but_no_return_to_a_retired_one() {
    let first = create_history();
    let rotated_key = TestConsortium::get_rotated_key(&Party::Group(GroupId::B));
    let second =
        extend_history(&first, |it| it.groups.b.signing_key = rotated_key.get_public_key());
    let groups = first.get_latest().groups.clone();
    let cancelling =
        extend_history(&second, |it| (it.base_version, it.groups) = (Some(1), groups.clone()));
    assert!(check_gateway_acceptance(&second, &cancelling).await);

    let mut returning = cancelling.get_versions()[2].configuration.clone();
    returning.base_version = None;
    let mut signed = TestConsortium::sign_configuration(returning);
    signed.signatures.as_mut().unwrap().b =
        rotated_key.sign_digest(signed.configuration.compute_hash());
    let mut offered = second.clone();
    offered.append_version(signed).unwrap();
    assert!(!check_gateway_acceptance(&second, &offered).await);
}
