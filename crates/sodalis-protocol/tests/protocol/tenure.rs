//! Who runs group b, and is trusted for it, around a handover.

use sodalis_base::trust::TrustSource;
use sodalis_protocol::GroupId::{B, C, D};
use sodalis_protocol::config::Proposal;
use sodalis_protocol::ledger::{Outcome, UnsignedEntry};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Configuration, Consortium, Digest, Epoch, GroupSet, Keyring, Party};

const PARTY: Party = Party::Group(B);

/// Returns the history, and the successor's first epoch.
fn record_handover(groups: GroupSet) -> (Consortium, Epoch) {
    let keys =
        TestConsortium::with_groups(groups, 5, |it| it.groups.b.authorities = vec!["old".into()]);
    let mut successor =
        keys.consortium.get_latest().create_successor(TestConsortium::FIRST_EPOCH + 1);
    successor.replaced_group = Some(B);
    successor.groups.b.signing_key = TestConsortium::get_rotated_key(&PARTY).get_public_key();
    successor.groups.b.authorities = vec!["new".into()];
    let mut proposal = TestConsortium::sign_proposal(successor);
    proposal.sign(&TestConsortium::get_rotated_key(&PARTY));
    let entry = UnsignedEntry::new(
        TestConsortium::FIRST_EPOCH,
        Digest::default(),
        Outcome::Failed,
        Some(proposal.into()),
    );
    let mut history = Consortium::clone(&keys.consortium);
    history.apply_entry(&keys.sign_entry(entry)).unwrap();
    let first_epoch = history.get_latest().first_epoch;
    (history, first_epoch)
}

#[test]
fn each_operator_has_only_its_own_epochs_and_authorities() {
    let (history, first_epoch) = record_handover(GroupSet::FOUR);
    let epochs = [Epoch(first_epoch.0 - 1), first_epoch];
    for (key, expected) in [
        (TestConsortium::get_first_key(&PARTY), [true, false]),
        (TestConsortium::get_rotated_key(&PARTY), [false, true]),
    ] {
        let (public_key, keyring) = (key.get_public_key(), Keyring::new([key]));
        let tenure = history.get_tenure(B, &keyring);
        assert_eq!(epochs.map(|it| tenure.contains(it)), expected);
        assert_eq!(epochs.map(|it| tenure.is_active(it)), expected);
        assert_eq!(
            epochs.map(|it| history.list_signing_keys(&PARTY, it).contains(&public_key)),
            expected
        );
        assert_eq!(["old", "new"].map(|it| history.is_own_authority(B, &keyring, it)), expected);
    }
}

/// Known issue: a certificate names the group, and not its operator.
#[test]
#[should_panic(expected = "two operators identify the group")]
fn one_operator_identifies_a_group_while_its_handover_is_pending() {
    let (history, first_epoch) = record_handover(GroupSet::FOUR);
    let authorities = history.get_trust_set(history.get_start_millis(first_epoch) - 1).authorities;
    let authority_count = authorities.iter().filter(|(party, _)| *party == PARTY).count();
    assert!(authority_count <= 1, "two operators identify the group: {authorities:?}");
}

#[test]
fn group_that_no_version_lists_has_no_epoch() {
    let (history, first_epoch) = record_handover(GroupSet::THREE);
    let tenure = history.get_tenure(D, &TestConsortium::get_keyring(&Party::Group(D)));
    assert!(!tenure.contains(first_epoch) && !tenure.is_active(first_epoch));
}

#[test]
fn replaced_operator_of_four_groups_is_revoked_before_the_first_upload_to_its_successor() {
    for (groups, expected_end_millis) in [(GroupSet::FOUR, 5_000), (GroupSet::THREE, 60_000)] {
        let (history, first_epoch) = record_handover(groups);
        let end_millis = history.get_start_millis(first_epoch) + expected_end_millis;
        let list_authorities = |unix_millis| {
            Vec::from_iter(
                history.get_trust_set(unix_millis).authorities.into_iter().map(|it| it.1),
            )
        };
        assert_eq!(list_authorities(end_millis - 1), ["old", "new"]);
        assert_eq!(list_authorities(end_millis), ["new"]);
        let epoch = history.get_epoch_at(end_millis);
        assert!(
            history.has_two_operators(B, Epoch(epoch.0 - 1))
                && !history.has_two_operators(B, epoch)
        );
    }
}

#[test]
fn replaced_operator_is_retiring_until_its_last_epoch_is_final() {
    for groups in [GroupSet::THREE, GroupSet::FOUR] {
        let (history, first_epoch) = record_handover(groups);
        let list_authorities = |next_epoch| {
            let groups = history.list_retiring_groups(next_epoch);
            history.get_group_trust_set(groups, next_epoch).authorities
        };
        assert_eq!(list_authorities(Epoch(first_epoch.0 - 1)), [(PARTY, "old".to_owned())]);
        assert_eq!(list_authorities(first_epoch), []);
        assert_eq!(list_authorities(Epoch(first_epoch.0 - 17)), [], "an outdated ledger");
    }
}

/// The operator that leaves one group may be the one that gets another, and would then have every component.
#[test]
fn new_operator_is_recorded_only_once_no_retired_operator_is_trusted() {
    let fixture = TestConsortium::with_groups(GroupSet::FOUR, 5, |it| {
        it.groups[D].authorities = vec!["old".into()];
    });
    let mut removal =
        fixture.consortium.get_latest().create_successor(TestConsortium::FIRST_EPOCH + 16);
    removal.groups.d = None;
    let histories = [GroupSet::THREE, GroupSet::FOUR].map(|groups| record_handover(groups).0);
    for history in histories.iter().chain([&*fixture.record_version(removal).consortium]) {
        let (parent, first_epoch) = (history.get_latest(), history.get_latest().first_epoch);
        let unchanged = parent.create_successor(first_epoch);
        let (mut handover, mut addition) = (unchanged.clone(), unchanged.clone());
        handover.replaced_group = Some(C);
        let has_spare = addition.groups.d.replace(parent.groups.a.clone()).is_some();
        for epoch in (first_epoch.0 - 15..first_epoch.0 + 9).map(Epoch) {
            let can_record =
                |it: &Configuration| history.can_record(&Proposal::new(it.clone()), epoch);
            let trusted = history.get_trust_set(history.get_start_millis(epoch)).authorities;
            assert!(!can_record(&handover) || trusted.iter().all(|(_, pem)| pem != "old"));
            assert_eq!(can_record(&handover), epoch >= first_epoch + 6, "epoch={epoch}");
            assert!(has_spare || can_record(&addition) == can_record(&handover));
            assert!(can_record(&unchanged));
        }
    }
}
