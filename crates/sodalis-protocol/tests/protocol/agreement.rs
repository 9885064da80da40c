//! The agreement's timing and the checks of its signatures, which the model check abstracts away.

use std::sync::Arc;

use sodalis_protocol::agreement::{AgreementRecord, InstanceStatements, Proposal};
use sodalis_protocol::epoch::{LocalEndorsement, Record, StatementSet};
use sodalis_protocol::ledger::{AbortReason, Status};
use sodalis_protocol::{GroupId, GroupSet};

use crate::group::{
    FIRST, Group, ID, create_groups, exchange_statement_sets, exchange_until, finish_first_epoch,
    has_first_manifest,
};

const PUBLISH: LocalEndorsement = LocalEndorsement::Publish { body_hash: ID };

/// Returns four groups that have sealed so many members each, and the close of their epoch.
fn create_sealed_groups(member_counts: [usize; 4]) -> (Vec<Group>, u64) {
    let mut groups = Vec::from(create_groups::<4>());
    for (group, member_count) in groups.iter_mut().zip(member_counts) {
        group.certify_members(FIRST, 0..member_count);
        group.seal_epoch(FIRST);
    }
    let close_millis = groups[0].consortium.get_close_millis(FIRST);
    (groups, close_millis)
}

fn record_endorsements(groups: &mut [Group], endorsement: LocalEndorsement) {
    groups.iter_mut().for_each(|group| {
        group.state.apply_record(Record::Endorsement { epoch: FIRST, endorsement })
    });
}

#[test]
fn any_three_groups_decide_equal_seals_in_two_rounds_and_publish_on_two_endorsements() {
    for absent_index in 0..4 {
        let (mut groups, unix_millis) = create_sealed_groups([20; 4]);
        groups.remove(absent_index);
        assert_eq!(exchange_until(&mut groups, unix_millis, has_first_manifest), 2);
        record_endorsements(&mut groups[..2], PUBLISH);
        assert_eq!(finish_first_epoch(&mut groups, unix_millis).outcome.get_body_hash(), Some(ID));
    }
}

/// Group b leads view 1. A round takes 0.1 s.
#[test]
fn different_seals_wait_for_timeouts_only_if_an_absent_group_is_not_silent() {
    let count_rounds = |is_absent, is_silent: bool| {
        let (mut groups, unix_millis) = create_sealed_groups([17, 18, 19, 20]);
        groups.retain(|group| !(is_absent && group.id == GroupId::B));
        for group in &mut groups {
            group.silent_groups = GroupSet::from_iter(is_silent.then_some(GroupId::B));
        }
        let round_count = exchange_until(&mut groups, unix_millis, has_first_manifest);
        assert_eq!(groups[0].state.find_decided_manifest(FIRST).unwrap().contributors.len(), 20);
        round_count
    };
    assert_eq!([count_rounds(false, false), count_rounds(true, true)], [6, 6]);
    assert_eq!(count_rounds(true, false), 6 + 11);
}

#[test]
fn one_group_cannot_force_a_view_change() {
    let (mut groups, unix_millis) = create_sealed_groups([20; 4]);
    let instance = groups[0].sign_state().epochs[&FIRST].manifest.input.as_ref().unwrap().instance;
    let mut receiver = Group::with_groups(GroupId::D, GroupSet::FOUR);
    for (sender, (view, expected_view)) in groups.iter_mut().zip([(u32::MAX, 0), (7, 7)]) {
        sender
            .state
            .apply_record(Record::Agree { instance, record: AgreementRecord::EnterView(view) });
        receiver.receive_statement_set(sender.id, &sender.sign_state()).unwrap();
        receiver.apply_planned_records(unix_millis);
        assert_eq!(
            receiver.state.get_open_epochs().get(&FIRST).map_or(0, |it| it.manifest_agreement.view),
            expected_view
        );
    }
}

#[test]
fn abort_of_one_of_four_groups_fails_nothing_and_that_of_two_fails_the_epoch() {
    for (abort_count, expected) in [(1, Status::Published), (2, Status::Failed)] {
        let (mut groups, unix_millis) = create_sealed_groups([20; 4]);
        record_endorsements(
            &mut groups[..abort_count],
            LocalEndorsement::Abort(AbortReason::Overload),
        );
        exchange_statement_sets(&mut groups, 30, unix_millis);
        record_endorsements(&mut groups, PUBLISH);
        assert_eq!(finish_first_epoch(&mut groups, unix_millis).outcome.get_status(), expected);
    }
}

#[test]
fn certificate_or_proposal_that_is_too_small_repeated_or_replayed_is_rejected() {
    let (mut groups, unix_millis) = create_sealed_groups([17, 18, 19, 20]);
    exchange_statement_sets(&mut groups, 5, unix_millis);
    let receive_set = |statement_set: &StatementSet| {
        Group::with_groups(GroupId::A, GroupSet::FOUR)
            .receive_statement_set(GroupId::B, statement_set)
    };
    let valid = groups[1].sign_state();
    assert_eq!(receive_set(&valid), Ok(()));
    fn get_proposal(statements: &mut InstanceStatements) -> &mut Proposal {
        Arc::make_mut(statements.proposal.as_mut().unwrap())
    }
    let alterations: [fn(&mut InstanceStatements); 8] = [
        |it| _ = it.lock.as_mut().unwrap().signatures.pop_last(),
        |it| it.lock.as_mut().unwrap().view += 1,
        |it| it.decision = it.lock.clone(),
        |it| it.input = it.prepare.clone(),
        |it| get_proposal(it).view += 4,
        |it| get_proposal(it).view_changes[0] = it.view_change.clone().unwrap(),
        |it| get_proposal(it).inputs[1] = it.prepare.clone().unwrap(),
        |it| get_proposal(it).view_changes[0].statement.phase.lock_view = Some(0),
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut altered = valid.clone();
        alter(&mut Arc::make_mut(altered.epochs.get_mut(&FIRST).unwrap()).manifest);
        assert!(receive_set(&altered).is_err(), "alteration {index}");
    }

    let mut replayed = valid.clone();
    let statements = Arc::make_mut(replayed.epochs.get_mut(&FIRST).unwrap());
    statements.outcome.view_change = statements.manifest.view_change.clone();
    assert!(receive_set(&replayed).is_err());
    let mut uncertified = valid;
    Arc::make_mut(&mut uncertified.certificates[0]).signatures.pop_last();
    assert!(receive_set(&uncertified).is_err());
}
