//! Which sources a process takes versions from, and what it keeps across a restart.

use sodalis_base::trust::TrustSource;
use sodalis_host::SystemHost;
use sodalis_protocol::ledger::{Entry, Outcome, UnsignedEntry};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Configuration, Epoch, GroupId, Party};
use tempfile::TempDir;

use super::service::VersionOffers;
use super::*;
use crate::restore::RestoreResults;

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;

fn open_history(directory: &TempDir, installed: &Consortium) -> anyhow::Result<VersionStore> {
    VersionStore::open_on_host(SystemHost::open_directory(directory.path())?, installed.clone())
}

fn add_unrecorded_version(history: &Consortium, version: Configuration) -> Consortium {
    history.create_extension(&[TestConsortium::sign_configuration(version)]).unwrap()
}

/// Returns 20 entries, of which the first records a new key of group a, and the resulting history.
fn create_chain(first: &TestConsortium) -> (Vec<Entry>, Arc<Consortium>) {
    let mut rotation = first.consortium.get_latest().create_successor(FIRST_EPOCH);
    rotation.groups.a.signing_key =
        TestConsortium::get_rotated_key(&Party::Group(GroupId::A)).get_public_key();
    let (proposal, hash) =
        (TestConsortium::sign_proposal(rotation), first.consortium.get_fingerprint());
    let entry = first.sign_entry(UnsignedEntry::new(
        FIRST_EPOCH,
        hash,
        Outcome::Failed,
        Some(proposal.into()),
    ));
    let mut second = TestConsortium { consortium: first.consortium.clone() };
    Arc::make_mut(&mut second.consortium).apply_entry(&entry).unwrap();
    let create_next = |last: &Entry| Some(second.create_entry(last.get_head(), Outcome::Failed));
    (std::iter::successors(Some(entry), create_next).take(20).collect(), second.consortium)
}

#[tokio::test]
async fn ledger_verifies_a_batch_with_its_own_versions_and_reopens_with_them() {
    let (first, directory) = (TestConsortium::new(5), TempDir::new().unwrap());
    let (entries, expected) = create_chain(&first);
    for entries in [entries, Vec::new()] {
        let history = SharedHistory::new(first.consortium.clone());
        let host = SystemHost::open_directory(directory.path()).unwrap();
        let ledger = Ledger::open_on_host(host, history.clone()).await.unwrap();
        ledger.append_entries(entries).await.unwrap();
        assert_eq!(ledger.get_head().next_epoch, FIRST_EPOCH + 20);
        assert_eq!(*history.borrow(), expected);
        let retired_key_entry = first.create_entry(ledger.get_head(), Outcome::Failed);
        ledger.append_entries(vec![retired_key_entry]).await.unwrap_err();
    }
}

#[tokio::test]
async fn upload_adds_no_version_whose_entry_the_ledger_has_failed() {
    let first = TestConsortium::new(5);
    let failure = first.create_entry(first.consortium.get_genesis(), Outcome::Failed);
    for (entries, expected_version) in [(Vec::new(), 2), (vec![failure], 1)] {
        let (history, directory) =
            (SharedHistory::new(first.consortium.clone()), TempDir::new().unwrap());
        let host = SystemHost::open_directory(directory.path()).unwrap();
        let ledger = Ledger::open_on_host(host, history.clone()).await.unwrap();
        ledger.append_entries(entries).await.unwrap();
        let upload = RestoreResults {
            next_epoch: ledger.get_head().next_epoch,
            versions: create_chain(&first).0[..1].to_vec(),
            entries: Vec::new(),
        };
        let member = Party::Member(TestConsortium::get_member_name(0));
        ledger.receive_results(member, upload, Vec::new()).await.unwrap();
        assert_eq!(history.borrow().get_latest().version, expected_version);
    }
}

#[test]
fn recorded_version_needs_one_group_and_an_unrecorded_one_two() {
    let first = TestConsortium::new(5);
    let create_version = |offset| {
        [TestConsortium::sign_configuration(
            first.consortium.get_latest().create_successor(FIRST_EPOCH + offset),
        )]
    };
    let (history, mut offers) =
        (SharedHistory::new(first.consortium.clone()), VersionOffers::default());
    let extent = LedgerExtent { next_epoch: FIRST_EPOCH, last_published_epoch: None };
    for (group, offset, expected) in
        [(GroupId::A, 5, 1), (GroupId::A, 5, 1), (GroupId::B, 6, 1), (GroupId::C, 5, 2)]
    {
        offers.add_offer(group, &create_version(offset), &history, extent);
        assert_eq!(history.borrow().get_latest().version, expected);
    }
    let second = TestConsortium { consortium: history.borrow().clone() };
    let third = second
        .record_version(second.consortium.get_latest().create_successor(FIRST_EPOCH + 30))
        .consortium;
    offers.add_offer(GroupId::B, third.get_next_versions(2), &history, extent);
    assert_eq!(*history.borrow(), third);

    let cancellation = Configuration {
        base_version: Some(1),
        ..third.get_latest().create_successor(FIRST_EPOCH + 40)
    };
    for group in [GroupId::A, GroupId::B] {
        offers.add_offer(
            group,
            &[TestConsortium::sign_configuration(cancellation.clone())],
            &history,
            extent,
        );
    }
    assert_eq!(*history.borrow(), third);
}

#[test]
fn refused_file_lets_no_revoked_authority_identify_a_server() {
    let first =
        TestConsortium::with_changes(5, |it| it.groups.a.authorities = vec!["revoked".into()]);
    let mut revocation = first.consortium.get_latest().create_successor(FIRST_EPOCH + 1);
    revocation.groups.a.authorities.clear();
    let stored = add_unrecorded_version(&first.consortium, revocation.clone());
    let groups = first.consortium.get_latest().groups.clone();
    let cancellation = Configuration {
        base_version: Some(1),
        groups,
        ..revocation.create_successor(FIRST_EPOCH + 1)
    };
    let (refused, directory) =
        (add_unrecorded_version(&stored, cancellation), TempDir::new().unwrap());
    for installed in [&stored, &refused] {
        let store = open_history(&directory, installed).unwrap();
        store.merge_installed_file(&refused);
        let trusted =
            store.history.borrow().get_trust_set(stored.get_close_millis(FIRST_EPOCH + 10));
        assert_eq!(trusted.authorities, []);
    }
}

/// Known issue: a collector opens its history without the groups, and then only extends it.
#[test]
#[should_panic(expected = "the refused version stays")]
fn collector_with_an_empty_directory_takes_its_gateways_version_instead_of_a_refused_one() {
    let (first, directory) = (TestConsortium::new(5), TempDir::new().unwrap());
    let refused = first.consortium.get_latest().create_successor(FIRST_EPOCH + 5);
    let store = open_history(&directory, &add_unrecorded_version(&first.consortium, refused));
    let (history, (_, expected)) = (store.unwrap().get_history(), create_chain(&first));
    extend_history(&history, |known| known.create_extension(expected.get_versions()))
        .expect("the refused version stays");
    assert_eq!(*history.borrow(), expected);
}

#[test]
fn start_checks_the_installed_file_if_it_discards_the_same_stored_history() {
    let (directory, (_, history)) =
        (TempDir::new().unwrap(), create_chain(&TestConsortium::new(5)));
    let installed_path = directory.path().join("installed.toml");
    std::fs::write(&installed_path, history.encode_file()).unwrap();
    open_history(&directory, &history).unwrap();
    assert_eq!(lost::read_changed_history(&installed_path, directory.path()), None);
    std::fs::write(directory.path().join(CONTRADICTION_FILE), "").unwrap();
    let expected = Some((None, Consortium::clone(&history)));
    assert_eq!(lost::read_changed_history(&installed_path, directory.path()), expected);
}

#[test]
fn installed_file_adds_recorded_versions_and_must_not_contradict_one() {
    let (first, directory) = (TestConsortium::new(5), TempDir::new().unwrap());
    let (_, second) = create_chain(&first);
    open_history(&directory, &first.consortium).unwrap();
    assert_eq!(*open_history(&directory, &second).unwrap().history.borrow(), second);

    let (directory, rival) =
        (TempDir::new().unwrap(), first.consortium.get_latest().create_successor(FIRST_EPOCH + 16));
    for installed in [
        &second,
        &first.consortium,
        &add_unrecorded_version(&first.consortium, rival.clone()).into(),
    ] {
        assert_eq!(*open_history(&directory, installed).unwrap().history.borrow(), second);
    }
    for installed in [first.record_version(rival), TestConsortium::new(6)] {
        let error = open_history(&directory, &installed.consortium).err().unwrap();
        assert!(error.to_string().contains("contradicts version"), "{error}");
    }
}

#[test]
fn tools_ignore_a_contradicted_history_that_the_next_start_discards() {
    let (directory, first) = (TempDir::new().unwrap(), TestConsortium::new(5));
    let (get_path, (_, stored)) = (|name| directory.path().join(name), create_chain(&first));
    open_history(&directory, &stored).unwrap();
    std::fs::write(get_path("installed.toml"), first.consortium.encode_file()).unwrap();
    let read_version = || {
        read_history(&get_path("installed.toml"), directory.path()).unwrap().get_latest().version
    };
    assert_eq!(read_version(), 2);
    std::fs::write(get_path(CONTRADICTION_FILE), "").unwrap();
    std::fs::create_dir(get_path("ledger")).unwrap();
    assert_eq!(read_version(), 2);
    std::fs::remove_dir(get_path("ledger")).unwrap();
    assert_eq!(read_version(), 1);
    let started = open_history(&directory, &first.consortium).unwrap();
    assert_eq!(started.get_history().borrow().get_latest().version, 1);
}
