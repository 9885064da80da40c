//! When an entry records a configuration version, and what a history accepts as the proof.

use std::sync::Arc;

use sodalis_protocol::config::{Proposal, SignedConfiguration};
use sodalis_protocol::epoch::{Record, StatementError};
use sodalis_protocol::ledger::{Entry, EpochResult, Outcome, Status, UnsignedEntry};
use sodalis_protocol::rpc::{decode_value, encode_value};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Configuration, Consortium, Epoch, GroupId, GroupSet, Party};

use crate::group::*;
use crate::model_check::versions::create_rivals;

fn add_proposal(groups: &mut [Group], earliest_epoch: Epoch) {
    let successor = groups[0].consortium.get_latest().create_successor(earliest_epoch);
    let record = Record::AddProposal(TestConsortium::sign_proposal(successor).into());
    groups.iter_mut().for_each(|group| group.state.apply_record(record.clone()));
}

/// Runs the groups until `epoch` is final, and returns the epochs whose entries record a version.
fn finish_epoch(groups: &mut [Group], epoch: Epoch, offset_millis: u64) -> Vec<Epoch> {
    let unix_millis = groups[0].consortium.get_close_millis(epoch) + offset_millis;
    exchange_until(groups, unix_millis, |group| group.state.get_head().next_epoch > epoch);
    let final_epochs = groups[0].state.get_final_epochs().iter();
    final_epochs.filter(|(_, it)| it.entry.proposal.is_some()).map(|(epoch, _)| *epoch).collect()
}

fn create_entry(keys: &TestConsortium, epoch: Epoch, proposal: Arc<Proposal>) -> Entry {
    let outcome = Outcome::Withheld { manifest: keys.create_manifest(epoch) };
    let previous_hash = keys.consortium.get_fingerprint();
    keys.sign_entry(UnsignedEntry::new(epoch, previous_hash, outcome, Some(proposal)))
}

fn apply_entry(history: &Consortium, entry: &Entry) -> Result<Consortium, String> {
    let mut extended = history.clone();
    extended.apply_entry(entry).map(|()| extended).map_err(|error| error.to_string())
}

fn create_handover(parent: &Configuration, group: GroupId, first_epoch: Epoch) -> Configuration {
    let mut handover = parent.create_successor(first_epoch);
    handover.replaced_group = Some(group);
    handover.groups[group].signing_key =
        TestConsortium::get_rotated_key(&Party::Group(group)).get_public_key();
    handover
}

#[test]
fn window_lasts_16_epochs_or_160_seconds() {
    for (epoch_seconds, expected) in [(1, 160), (3, 54), (10, 16), (3600, 16)] {
        let keys = TestConsortium::with_changes(5, |it| it.timing.epoch_seconds = epoch_seconds);
        assert_eq!(keys.consortium.get_window_end(FIRST), FIRST + expected);
    }
}

#[test]
fn proposal_is_recorded_once_and_governs_from_its_earliest_epoch() {
    let mut groups = create_groups::<4>();
    add_proposal(&mut groups, FIRST + 18);
    let recorded = Vec::from_iter((0..4).map(|it| finish_epoch(&mut groups, FIRST + it, 10_000)));
    assert_eq!(recorded[3], [FIRST + 2]);
    assert!(groups.iter().all(|group| group.consortium.get_latest().first_epoch == FIRST + 18));
}

#[test]
fn failed_entry_records_a_version_only_with_three_groups() {
    for group_count in [2, 3] {
        let groups = &mut create_groups::<3>()[..group_count];
        add_proposal(groups, FIRST);
        let entry =
            finish_first_epoch(groups, groups[0].consortium.get_close_millis(FIRST) + 20_000);
        assert_eq!(entry.outcome.get_status(), Status::Failed);
        assert_eq!(
            (entry.signatures.len(), entry.proposal.is_some()),
            (group_count, group_count == 3)
        );
    }
}

#[test]
fn version_that_is_pending_during_an_outage_governs_no_started_epoch() {
    let mut groups = create_groups::<3>();
    add_proposal(&mut groups, FIRST);
    exchange_statement_sets(&mut groups, 1, 0);
    assert!(groups[0].state.get_open_epochs()[&FIRST].attached_version.is_some());
    // The outage ends at the start of epoch `FIRST + 63`.
    finish_epoch(&mut groups, FIRST + 60, 20_000);
    assert_eq!(finish_epoch(&mut groups, FIRST + 63, 10_000).len(), 1);
    assert!(groups[0].consortium.get_latest().first_epoch > FIRST + 63);
}

#[test]
fn group_signs_only_within_the_window_of_a_complete_history() {
    let mut groups = create_groups::<3>();
    let initial = groups[0].consortium.clone();
    add_proposal(&mut groups, FIRST);
    finish_epoch(&mut groups, FIRST, 10_000);
    let group = &mut groups[0];
    group.seal_epoch(SECOND + 16);
    group.apply_planned_records(initial.get_close_millis(FIRST + 100));
    assert!(group.sign_state().epochs.into_keys().eq((0..16).map(|offset| SECOND + offset)));
    group.consortium = initial;
    assert!(group.sign_state().epochs.is_empty());
}

#[test]
fn statements_with_an_incompletely_signed_version_are_refused() {
    let [mut sender, mut receiver] = [GroupId::A, GroupId::B].map(Group::new);
    add_proposal(std::slice::from_mut(&mut sender), FIRST);
    sender.apply_planned_records(sender.consortium.get_close_millis(FIRST) + 20_000);
    let mut set = sender.sign_state();
    let versions = &mut Arc::make_mut(set.epochs.get_mut(&FIRST).unwrap()).versions;
    Arc::make_mut(versions.values_mut().next().unwrap()).signatures.pop_first();
    assert_eq!(
        receiver.receive_statement_set(sender.id, &set),
        Err(StatementError::InvalidVersion(FIRST))
    );
    receiver.receive_statement_set(sender.id, &sender.sign_state()).unwrap();
}

#[test]
fn entry_with_a_version_survives_every_encoding_and_discloses_no_setting() {
    let keys = TestConsortium::new(5);
    let [proposal, rival] = create_rivals(keys.consortium.get_latest());
    let entry = create_entry(&keys, FIRST, proposal);
    let history = apply_entry(&keys.consortium, &entry).unwrap();
    assert_eq!(decode_value::<Entry>(&encode_value(&entry)).unwrap(), entry);
    assert_eq!(history.encode_file().parse::<Consortium>().unwrap(), history);
    let text =
        serde_json::to_string(&EpochResult::new(&entry, Default::default(), &history)).unwrap();
    assert!(!text.contains("layout_key"), "{text}");
    let result: EpochResult = serde_json::from_str(&text).unwrap();
    assert_eq!(result.clone().into_entry(&history).unwrap(), entry);
    let other = apply_entry(&keys.consortium, &create_entry(&keys, FIRST, rival)).unwrap();
    for history in [&keys.consortium, &other] {
        let error = result.clone().into_entry(history).unwrap_err();
        assert!(error.cause.contains("which the consortium file lacks"), "{error}");
    }
}

#[test]
fn history_refuses_an_altered_record() {
    let keys = TestConsortium::new(5);
    let [proposal, rival] = create_rivals(keys.consortium.get_latest());
    let valid = create_entry(&keys, FIRST, proposal.clone());
    let mut two_groups =
        keys.sign_entry(UnsignedEntry::new(FIRST, ID, Outcome::Failed, Some(proposal.clone())));
    two_groups.signatures.pop_last();
    let mut two_operators = proposal;
    Arc::make_mut(&mut two_operators).signatures.pop_last();
    let later =
        TestConsortium::sign_proposal(keys.consortium.get_latest().create_successor(FIRST + 17));
    for (entry, expected) in [
        (Entry { proposal: Some(rival), ..valid.clone() }, "do not match the hash"),
        (two_groups, "needs 3 signatures"),
        (create_entry(&keys, FIRST, two_operators), "has not signed"),
        (create_entry(&keys, FIRST, later.into()), "cannot record it"),
    ] {
        let error = apply_entry(&keys.consortium, &entry).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    let mut versions = apply_entry(&keys.consortium, &valid).unwrap().get_versions().to_vec();
    versions[1].configuration.first_epoch = FIRST + 17;
    assert!(Consortium::new(versions[1..].to_vec()).is_err());
    assert!(Consortium::new(versions).unwrap_err().to_string().contains("first_epoch must be"));
}

#[test]
fn groups_that_each_sign_the_handover_of_the_other_do_not_fork_the_history() {
    let mut groups = create_groups::<4>();
    let parent = groups[0].consortium.get_latest().clone();
    for (holders, replaced) in groups.chunks_mut(2).zip([GroupId::C, GroupId::A]) {
        let mut proposal = Proposal::new(create_handover(&parent, replaced, FIRST));
        for signer in GroupSet::FOUR.without(replaced) {
            proposal.sign(&TestConsortium::get_first_key(&Party::Group(signer)));
        }
        proposal.sign(&TestConsortium::get_rotated_key(&Party::Group(replaced)));
        let record = Record::AddProposal(proposal.into());
        holders.iter_mut().for_each(|group| group.state.apply_record(record.clone()));
    }
    let recorded = Vec::from_iter((0..4).map(|it| finish_epoch(&mut groups, FIRST + it, 10_000)));
    assert_eq!(recorded[3], [FIRST]);
    let latest = groups[0].consortium.get_latest();
    assert!(groups.iter().all(|group| group.consortium.get_latest() == latest));
    let replaced = latest.replaced_group.unwrap();
    let keys = groups[0].consortium.list_signing_keys(&Party::Group(replaced), FIRST + 15);
    assert_eq!(keys, [parent.groups[replaced].signing_key]);
}

#[test]
fn recorded_version_cancels_a_distant_unrecorded_one_unless_that_is_a_handover() {
    let first = TestConsortium::new(5).consortium;
    let handover = create_handover(first.get_latest(), GroupId::C, FIRST + 1_000);
    let successor_key = TestConsortium::get_rotated_key(&Party::Group(GroupId::C));
    let mut signed_handover = TestConsortium::sign_configuration(handover.clone());
    signed_handover.signatures.as_mut().unwrap().c =
        successor_key.sign_digest(handover.compute_hash());
    let extend_history =
        |version: SignedConfiguration| Arc::new(first.create_extension(&[version]).unwrap());
    let (pending, child) =
        (extend_history(signed_handover), Proposal::new(handover.create_successor(FIRST)));
    assert!(!pending.can_record(&child, FIRST + 984) && pending.can_record(&child, FIRST + 985));

    for (offset, expected) in [(15, vec![1, 2, 3]), (16, vec![1, 3]), (1_000, vec![1, 3])] {
        let pending = first.get_latest().create_successor(FIRST + offset);
        let consortium = extend_history(TestConsortium::sign_configuration(pending.clone()));
        let keys =
            TestConsortium { consortium }.record_version(pending.create_successor(FIRST + 16));
        let history: Consortium = keys.consortium.encode_file().parse().unwrap();
        assert_eq!(
            Vec::from_iter(history.list_effective_versions().map(|it| it.version)),
            expected
        );
        assert_eq!(history.get_configuration(FIRST + 2_000).version, 3);
    }
}

#[test]
fn history_refuses_a_record_with_unverified_fields() {
    let keys = TestConsortium::new(5);
    let [proposal, _] = create_rivals(keys.consortium.get_latest());
    let entry = create_entry(&keys, FIRST, proposal);
    let mut versions = apply_entry(&keys.consortium, &entry).unwrap().get_versions().to_vec();
    Consortium::new(versions.clone()).unwrap();
    // A peer can encode fields that the API does not expose.
    let mut filled = serde_json::to_value(&versions).unwrap();
    filled[1]["record"]["entry"] = serde_json::to_value(&entry).unwrap();
    versions[1].signatures = versions[0].clone().signatures;
    for versions in [versions, serde_json::from_value(filled).unwrap()] {
        let error = Consortium::new(versions).unwrap_err().to_string();
        assert!(error.contains("must be absent"), "{error}");
    }
}
