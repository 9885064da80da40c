//! Checkpoints with real signatures, and groups that start without a log.

use std::collections::BTreeMap;
use std::sync::Arc;

use sodalis_protocol::GroupId::{A, B, C};
use sodalis_protocol::agreement::Value;
use sodalis_protocol::config::{Approvals, Operator, Proposal};
use sodalis_protocol::epoch::Record;
use sodalis_protocol::ledger::{
    AbortReason, Decision, Endorsement, Entry, EntryApproval, EntryError, EpochResult, Outcome,
    UnsignedEntry,
};
use sodalis_protocol::recovery::{
    CertifiedOutcome, Checkpoint, CheckpointError, RecoveryRecord, RecoveryReport,
};
use sodalis_protocol::rpc::{decode_value, encode_value};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, Party, SigningKey};

use crate::group::{
    FIRST, Group, create_groups, exchange_statement_sets, exchange_until, finish_first_epoch,
    has_first_approval, has_first_endorsement, has_first_manifest,
};
use crate::restarts::restart_with_empty_log;

pub fn get_operator_key(group: GroupId) -> SigningKey {
    TestConsortium::get_first_key(&Party::Group(group))
}

pub fn create_failures(consortium: &Consortium, resume_epoch: Epoch) -> Checkpoint {
    Checkpoint { resume_epoch, ..Checkpoint::new(consortium.get_genesis()) }
}

/// Returns the entries of `checkpoint` with the signatures of `keys`, if they form a valid ledger.
pub fn sign_entries(
    checkpoint: &Checkpoint,
    keys: &[SigningKey],
    consortium: &Consortium,
) -> Result<Vec<Entry>, EntryError> {
    let fingerprint = checkpoint.compute_fingerprint(consortium);
    let signatures = keys.iter().map(|key| (key.get_public_key(), key.sign_digest(fingerprint)));
    let entries =
        Vec::from_iter(checkpoint.create_entries(&BTreeMap::from_iter(signatures), consortium));
    let mut head = checkpoint.base;
    entries.iter().try_for_each(|entry| head.advance_to_entry(entry, consortium)).map(|()| entries)
}

/// Returns a version that hands group c to a successor, who has signed it with groups a and b.
pub fn create_handover(consortium: &Consortium) -> Arc<Proposal> {
    let mut configuration = consortium.get_latest().create_successor(FIRST);
    let successor_key = SigningKey::generate_random();
    configuration.replaced_group = Some(C);
    configuration.groups.c.signing_key = successor_key.get_public_key();
    let mut proposal = Proposal::new(configuration);
    [get_operator_key(A), get_operator_key(B), successor_key]
        .iter()
        .for_each(|key| proposal.sign(key));
    Arc::new(proposal)
}

/// Suspends `groups`, and adds their reports to `checkpoint`.
fn add_reports(checkpoint: &mut Checkpoint, groups: &mut [Group]) {
    let consortium = groups[0].consortium.clone();
    let mut try_reports = |groups: &[Group]| {
        let reports = groups.iter().map(|it| (it.id, RecoveryReport::from_state(&it.state)));
        checkpoint.add_reports(reports, consortium.get_start_millis(FIRST + 4), &consortium)
    };
    for index in 0..groups.len() {
        assert_eq!(try_reports(groups), Err(CheckpointError::NotReady(groups[index].id)));
        let record = RecoveryRecord::Suspend { end_epoch: FIRST + 5 };
        groups[index].state.apply_record(Record::Recovery(record));
    }
    try_reports(groups).unwrap();
}

#[test]
fn each_entry_of_a_checkpoint_verifies_alone_and_survives_both_encodings() {
    let consortium = TestConsortium::new(5).consortium;
    for entry_count in 1..=9 {
        let checkpoint = create_failures(&consortium, FIRST + entry_count);
        sign_entries(&checkpoint, &[A, B].map(get_operator_key), &consortium).unwrap_err();
        let entries =
            sign_entries(&checkpoint, &[A, B, C].map(get_operator_key), &consortium).unwrap();
        assert_eq!(entries.len() as u64, entry_count);
        for entry in entries {
            assert_eq!(entry.get_failure_reason(), Some(AbortReason::Checkpoint));
            assert_eq!(decode_value::<Entry>(&encode_value(&entry)).unwrap(), entry);
            let json =
                serde_json::to_string(&EpochResult::new(&entry, Default::default(), &consortium));
            let result: EpochResult = serde_json::from_str(&json.unwrap()).unwrap();
            assert_eq!(result.into_entry(&consortium).unwrap(), entry);
        }
    }
}

#[test]
fn proof_of_a_checkpoint_is_valid_for_no_other_entry() {
    let consortium = TestConsortium::new(5).consortium;
    let checkpoint = create_failures(&consortium, FIRST + 3);
    let entries = sign_entries(&checkpoint, &[A, B, C].map(get_operator_key), &consortium);
    let last = entries.unwrap().pop().unwrap();
    for (epoch, previous_hash) in [(FIRST + 3, last.hash), (last.epoch, Digest::default())] {
        let hash = UnsignedEntry::new(epoch, previous_hash, Outcome::Failed, None).hash;
        Entry { epoch, previous_hash, hash, ..last.clone() }
            .verify_signatures(&consortium)
            .unwrap_err();
    }
    // Two signatures suffice only if their operators have signed a handover.
    let mut forged = last.clone();
    forged.signatures.remove(&C);
    forged.checkpoint.as_mut().unwrap().replaced_group = Some(C);
    forged.verify_signatures(&consortium).unwrap_err();
    Entry { checkpoint: None, ..last }.verify_signatures(&consortium).unwrap_err();
}

#[test]
fn retired_operator_key_signs_no_epoch_after_its_rotation() {
    let (fixture, new_key) = (TestConsortium::new(5), SigningKey::generate_random());
    let mut rotation = fixture.consortium.get_latest().create_successor(FIRST + 20);
    rotation.groups.a.operator_key = Some(new_key.get_public_key());
    let consortium = fixture.record_version(rotation).consortium;
    let checkpoint = create_failures(&consortium, FIRST + 30);
    let mut keys = Vec::from([A, B, C].map(get_operator_key));
    let error = sign_entries(&checkpoint, &keys, &consortium).unwrap_err();
    assert!(matches!(error, EntryError::SignatureCount { epoch, .. } if epoch == FIRST + 20));
    keys.push(new_key);
    sign_entries(&checkpoint, &keys, &consortium).unwrap();
}

/// Group c has assembled and published the entry, and is lost before the others have its signature.
#[test]
fn handover_keeps_the_result_that_the_lost_group_may_have_published() {
    let mut groups = create_groups::<3>();
    let consortium = groups[0].consortium.clone();
    let unix_millis = consortium.get_close_millis(FIRST) + 5_000;
    let published = finish_first_epoch(&mut create_groups::<3>(), unix_millis);
    exchange_until(&mut groups, unix_millis, has_first_approval);
    let proposal = Some(create_handover(&consortium));
    let mut checkpoint = Checkpoint { proposal, ..create_failures(&consortium, FIRST + 5) };
    let refusal = groups[0].state.check_checkpoint(&checkpoint);
    assert_eq!(refusal, Err(CheckpointError::MissingOutcome(FIRST)));

    add_reports(&mut checkpoint, &mut groups[..2]);
    let resume_millis = consortium.get_start_millis(FIRST + 5);
    checkpoint.verify_contents(resume_millis - 1, &consortium).unwrap_err();
    checkpoint.verify_contents(resume_millis, &consortium).unwrap();
    groups[0].state.check_checkpoint(&checkpoint).unwrap();
    sign_entries(&checkpoint, &[A, C].map(get_operator_key), &consortium).unwrap_err();
    let entries = sign_entries(&checkpoint, &[A, B].map(get_operator_key), &consortium).unwrap();
    assert_eq!(entries[0].hash, published.hash);
    let mut history = Consortium::clone(&consortium);
    history.apply_entry(&entries[4]).unwrap();
    assert_eq!(history.get_latest().replaced_group, Some(C));
    assert_eq!(history.encode_file().parse::<Consortium>().unwrap(), history);
    let json = serde_json::to_string(&checkpoint).unwrap();
    assert_eq!(serde_json::from_str::<Checkpoint>(&json).unwrap(), checkpoint);

    let mut forged = checkpoint.clone();
    forged.outcomes.get_mut(&FIRST).unwrap().decision.signatures.remove(&A);
    assert_eq!(
        forged.verify_contents(resume_millis, &consortium),
        Err(CheckpointError::Certificate(FIRST))
    );
    let unsigned = Arc::make_mut(checkpoint.proposal.as_mut().unwrap());
    unsigned.signatures.remove(&unsigned.configuration.groups.c.signing_key);
    let error = checkpoint.verify_contents(resume_millis, &consortium).unwrap_err().to_string();
    assert!(error.contains("the new operator of group c has not signed"), "{error}");
}

/// A known issue: a process without the checkpoint cannot tell this from an outage of group a.
#[test]
#[should_panic(expected = "a second entry is valid")]
fn replaced_group_and_a_dishonest_operator_sign_no_entry_beside_the_handover() {
    let consortium = TestConsortium::new(5).consortium;
    let proposal = Some(create_handover(&consortium));
    let handover = Checkpoint { proposal, ..create_failures(&consortium, FIRST + 1) };
    let entry =
        sign_entries(&handover, &[A, B].map(get_operator_key), &consortium).unwrap().remove(0);
    let unsigned = UnsignedEntry::new(FIRST, entry.previous_hash, Outcome::Failed, None);
    let (epoch, entry_hash, decision) =
        (FIRST, unsigned.hash, Decision::Abort(AbortReason::Timeout));
    let get_keyring = |group| TestConsortium::get_keyring(&Party::Group(group));
    let signatures = [B, C].map(|group| {
        let approval = EntryApproval { epoch, group, entry_hash };
        (group, get_keyring(group).sign_statement(approval, &consortium).unwrap().signature)
    });
    let abort =
        get_keyring(C).sign_statement(Endorsement { epoch, group: C, decision }, &consortium);
    let rival = unsigned.into_entry(signatures.into(), vec![abort.unwrap()]);
    assert_ne!(rival.hash, entry.hash);
    assert!(rival.verify_signatures(&consortium).is_err(), "a second entry is valid");
}

#[test]
fn two_operators_sign_a_second_checkpoint_only_until_the_successor_starts() {
    let mut history = Consortium::clone(&TestConsortium::new(5).consortium);
    let proposal = Some(create_handover(&history));
    let handover = Checkpoint { proposal, ..create_failures(&history, FIRST + 3) };
    let keys = [A, B].map(get_operator_key);
    let last = sign_entries(&handover, &keys, &history).unwrap().pop().unwrap();
    history.apply_entry(&last).unwrap();
    let first_epoch = history.get_latest().first_epoch;
    let second = Checkpoint { resume_epoch: first_epoch, ..Checkpoint::new(last.get_head()) };
    let last = sign_entries(&second, &keys, &history).unwrap().pop().unwrap();
    let error = sign_entries(&Checkpoint::new(last.get_head()), &keys, &history).unwrap_err();
    assert!(matches!(error, EntryError::SignatureCount { expected: 3, .. }), "{error}");
}

#[test]
fn two_operators_cannot_sign_a_result_that_the_groups_have_not_decided() {
    let mut groups = create_groups::<3>();
    let consortium = groups[0].consortium.clone();
    exchange_until(&mut groups, consortium.get_close_millis(FIRST) + 5_000, has_first_approval);
    let proposal = Some(create_handover(&consortium));
    let mut checkpoint = Checkpoint { proposal, ..create_failures(&consortium, FIRST + 5) };
    add_reports(&mut checkpoint, &mut groups[..2]);
    let keys = [A, B].map(get_operator_key);
    let kept = sign_entries(&checkpoint, &keys, &consortium).unwrap().remove(0);
    let json = serde_json::to_string(&kept.checkpoint).unwrap();
    assert_eq!(kept.checkpoint, serde_json::from_str(&json).unwrap());
    let mut unproven = kept.clone();
    unproven.checkpoint.as_mut().unwrap().decision = None;
    assert!(matches!(
        unproven.verify_signatures(&consortium),
        Err(EntryError::Endorsements { .. })
    ));

    let forgeries: [fn(&mut CertifiedOutcome); 3] = [
        |it| _ = it.decision.signatures.remove(&C),
        |it| {
            let manifest = Arc::make_mut(it.manifest.as_mut().unwrap());
            manifest.contributors.insert(TestConsortium::get_member_name(0), Digest([7; 32]));
        },
        |it| {
            let manifest_hash = it.decision.value.get_manifest_hash().unwrap();
            it.decision.value = Value::Result { manifest_hash, body_hash: Some(Digest([7; 32])) };
        },
    ];
    for forge_outcome in forgeries {
        let mut forged = checkpoint.clone();
        forge_outcome(forged.outcomes.get_mut(&FIRST).unwrap());
        let error = sign_entries(&forged, &keys, &consortium).unwrap_err();
        assert!(matches!(error, EntryError::Endorsements { epoch: FIRST, .. }), "{error}");
    }
}

/// A known issue. A gateway cannot tell a new approval of that operator from the one that it never
/// deleted, and two such returns could then replace each other.
#[test]
#[should_panic(expected = "Approvals { received: 0, expected: 4 }")]
fn checkpoint_counts_the_approvals_of_an_operator_that_returns_with_its_earlier_key() {
    let mut history = Arc::unwrap_or_clone(TestConsortium::new(5).consortium);
    let (first_operator, mut approvals) =
        (history.get_latest().groups.c.clone(), Approvals::from_history(&history));
    let successor_key = SigningKey::from_seed([10; 32]);
    let mut handover = history.get_latest().create_successor(FIRST + 1);
    handover.replaced_group = Some(C);
    handover.groups.c.signing_key = SigningKey::from_seed([11; 32]).get_public_key();
    handover.groups.c.operator_key = Some(successor_key.get_public_key());
    handover.groups.c.authorities = vec!["authority of the successor".into()];
    let mut proposal = Proposal::new(handover);
    [get_operator_key(A), get_operator_key(B), successor_key]
        .iter()
        .for_each(|it| proposal.sign(it));
    let proposal = Some(Arc::new(proposal));
    let checkpoint = Checkpoint { proposal, ..create_failures(&history, FIRST + 1) };
    for entry in sign_entries(&checkpoint, &[A, B].map(get_operator_key), &history).unwrap() {
        history.apply_entry(&entry).unwrap();
    }
    approvals.0.extend(Approvals::from_history(&history).0);

    let mut version = history.get_latest().create_successor(FIRST + 300);
    (version.replaced_group, version.groups.c) = (Some(C), first_operator);
    let proposal = Some(Arc::new(Proposal::new(version)));
    let report = approvals.select_pending(&history, FIRST + 200);
    let reports = (0..5).map(|index| (TestConsortium::get_member_name(index), report.clone()));
    let checkpoint = Checkpoint { proposal, ..Checkpoint::new(history.get_genesis()) };
    checkpoint.check_approvals(&reports.collect(), &history).unwrap();
}

/// Group b checks the replacement of c, and later group c that of b. An honest member only adds approvals,
/// and the first member reports whatever each group needs.
#[test]
fn members_approve_at_most_one_of_two_mutual_replacements() {
    for member_count in 5..=8 {
        let consortium = TestConsortium::new(member_count).consortium;
        let key = SigningKey::generate_random().get_public_key();
        let is_approved = |group: GroupId, reports: &[&[GroupId]]| {
            let mut version = consortium.get_latest().create_successor(FIRST);
            (version.replaced_group, version.groups[group].signing_key) = (Some(group), key);
            let proposal = Some(Arc::new(Proposal::new(version)));
            let faulty_report = [group];
            let approvals =
                [&faulty_report[..]].into_iter().chain(reports.iter().copied()).map(|groups| {
                    Approvals(groups.iter().map(|&group| Operator { group, key }).collect())
                });
            let reports = (0..).map(TestConsortium::get_member_name).zip(approvals).collect();
            let checkpoint = Checkpoint { proposal, ..Checkpoint::new(consortium.get_genesis()) };
            checkpoint.check_approvals(&reports, &consortium).is_ok()
        };
        let honest_count = member_count - 1;
        assert!(is_approved(C, &vec![&[C][..]; honest_count - 1]), "one absent member blocks it");
        for first_count in 0..=honest_count {
            let earlier = vec![&[C][..]; first_count];
            let later = [vec![&[B, C][..]; first_count], vec![&[B]; honest_count - first_count]];
            assert!(
                !is_approved(C, &earlier) || !is_approved(B, &later.concat()),
                "member_count={member_count}, first_count={first_count}"
            );
        }
    }
}

#[test]
fn group_accepts_a_second_checkpoint_only_if_it_extends_the_first_or_an_entry_refutes_that() {
    let mut group = Group::new(A);
    let (fixture, consortium) =
        (TestConsortium { consortium: group.consortium.clone() }, &group.consortium);
    let handover = |_| Checkpoint {
        proposal: Some(create_handover(consortium)),
        ..create_failures(consortium, FIRST + 6)
    };
    let [first, rival] = [1, 2].map(handover);
    for (checkpoint, is_accepted) in [
        (create_failures(consortium, FIRST + 3), true),
        (create_failures(consortium, FIRST + 2), false),
        (first.clone(), true),
        (rival, false),
        (create_failures(consortium, FIRST + 9), false),
        (first, true),
    ] {
        let record = RecoveryRecord::Accept(checkpoint.clone().into());
        group.state.apply_record(Record::Recovery(record));
        assert_eq!(group.state.get_recovery().has_accepted(&checkpoint), is_accepted);
    }
    let outcome = Outcome::Withheld { manifest: fixture.create_manifest(FIRST) };
    let uploaded = fixture.create_entry(consortium.get_genesis(), outcome);
    group.state.apply_record(Record::Adopt(uploaded.clone()));
    group.state.check_checkpoint(&Checkpoint::new(uploaded.get_head())).unwrap();
}

/// The faulty group b can assemble the result's entry. It shows group c its endorsement of that
/// result, and then every statement of a failure.
#[test]
fn group_without_a_log_and_a_faulty_one_cannot_fail_a_signed_result() {
    let mut groups = create_groups::<3>();
    let close_millis = groups[0].consortium.get_close_millis(FIRST);
    exchange_until(&mut groups, close_millis + 5_000, has_first_approval);
    let [honest_set, result_set] = [0, 1].map(|index| groups[index].sign_state());
    restart_with_empty_log(&mut groups[2]);
    groups[2].receive_statement_set(A, &honest_set).unwrap();
    let mut aborting_groups = [B, C].map(Group::new);
    while !has_first_approval(&aborting_groups[0]) {
        exchange_statement_sets(&mut aborting_groups, 1, close_millis + 20_000);
        let mut faulty_set = aborting_groups[0].sign_state();
        let statements = Arc::make_mut(faulty_set.epochs.get_mut(&FIRST).unwrap());
        statements.outcome.input.clone_from(&result_set.epochs[&FIRST].outcome.input);
        groups[2].receive_statement_set(B, &faulty_set).unwrap();
        exchange_statement_sets(&mut groups[2..], 2, close_millis + 20_000);
    }
    let approvals = [&groups[2].sign_state(), &honest_set]
        .map(|set| set.epochs[&FIRST].approval.as_ref().unwrap().entry_hash);
    assert_eq!(approvals[0], approvals[1]);
}

/// A known issue: group c cannot tell this from its return during an evaluation. It is cut off from
/// group a after its vote for the manifest, and the faulty group b has two states.
#[test]
#[should_panic(expected = "the epoch has two entries")]
fn group_without_a_log_and_a_faulty_one_complete_no_result_for_a_failed_epoch() {
    let mut groups = create_groups::<3>();
    let close_millis = groups[0].consortium.get_close_millis(FIRST);
    let round_count =
        exchange_until(&mut create_groups::<3>(), close_millis + 5_000, has_first_manifest);
    exchange_statement_sets(&mut groups, round_count - 1, close_millis + 5_000);
    let [mut honest, mut faulty, isolated] = groups;
    for group in [&mut honest, &mut faulty] {
        group.receive_statement_set(C, &isolated.sign_state()).unwrap();
    }
    let mut endorsing_groups = [honest, faulty];
    exchange_until(&mut endorsing_groups, close_millis + 5_000, has_first_endorsement);
    let mut aborting_groups = [Group::new(B), isolated];
    let failure = finish_first_epoch(&mut aborting_groups, close_millis + 20_000);
    assert_eq!(failure.outcome, Outcome::Failed);
    let ([honest, faulty], [_, mut restored]) = (endorsing_groups, aborting_groups);
    restart_with_empty_log(&mut restored);
    let mut groups = [honest, faulty, restored];
    exchange_statement_sets(&mut groups, 40, close_millis + 25_000);
    let second = groups[0].state.get_final_epochs().get(&FIRST);
    assert!(second.is_none_or(|it| it.entry.hash == failure.hash), "the epoch has two entries");
}

#[test]
fn two_groups_without_a_log_sign_nothing_about_an_earlier_epoch() {
    for mut groups in [create_groups::<3>().into(), Vec::from(create_groups::<4>())] {
        let unix_millis = groups[0].consortium.get_close_millis(FIRST) + 25_000;
        groups[..2].iter_mut().for_each(restart_with_empty_log);
        for _ in 0..40 {
            exchange_statement_sets(&mut groups, 1, unix_millis);
            assert!(groups[..2].iter().all(|it| !it.sign_state().epochs.contains_key(&FIRST)));
        }
        assert!(groups[2].sign_state().epochs[&FIRST].endorsement.is_some());
    }
}
