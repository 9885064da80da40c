//! Who must sign a proposal, how a pool keeps proposals, and what a member's approval covers.

use std::sync::Arc;

use GroupId::{A, B, C, D};
use sodalis_protocol::config::{
    Approvals, MAX_PROPOSAL_BYTES, MAX_PROPOSAL_COUNT, Operator, Proposal, ProposalPool,
    SignedConfiguration, select_valid_proposals,
};
use sodalis_protocol::ledger::{Outcome, UnsignedEntry};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{
    Configuration, Consortium, Digest, Epoch, GroupId, GroupSet, Party, PerGroup, SigningKey,
};

type Change = fn(&mut Configuration);

const EPOCH: Epoch = Epoch(TestConsortium::FIRST_EPOCH.0 + 100);

fn create_parent(groups: GroupSet) -> Configuration {
    TestConsortium::with_groups(groups, 5, |_| {}).consortium.get_latest().clone()
}

fn get_key(group: GroupId) -> SigningKey {
    TestConsortium::get_first_key(&Party::Group(group))
}

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

fn create_proposal(
    parent: &Configuration,
    signers: &[GroupId],
    change: impl FnOnce(&mut Configuration),
) -> Proposal {
    let mut proposal = Proposal::new(parent.create_successor(EPOCH));
    change(&mut proposal.configuration);
    signers.iter().for_each(|&group| proposal.sign(&get_key(group)));
    proposal
}

/// Gives `group` the operator key of `seed`, the signing key of `seed + 1`, and one authority.
fn set_keys(configuration: &mut Configuration, group: GroupId, seed: u8) {
    let mut keys = configuration.groups.a.clone();
    keys.operator_key = Some(create_key(seed).get_public_key());
    keys.signing_key = create_key(seed + 1).get_public_key();
    keys.authorities = vec![format!("authority {seed}")];
    match group {
        D => configuration.groups.d = Some(keys),
        _ => configuration.groups[group] = keys,
    }
}

fn replace_operator(configuration: &mut Configuration) {
    set_keys(configuration, C, 10);
    configuration.replaced_group = Some(C);
}

#[track_caller]
fn assert_refused(proposal: &Proposal, parent: &Configuration, expected_cause: &str) {
    let error = proposal.verify(parent).unwrap_err().to_string();
    assert!(error.contains(expected_cause), "{error}");
}

#[test]
fn proposal_needs_three_current_operators() {
    for groups in [GroupSet::THREE, GroupSet::FOUR] {
        let parent = create_parent(groups);
        for signers in groups.list_triples().map(|triple| triple.get_groups()) {
            create_proposal(&parent, &signers, |_| {}).verify(&parent).unwrap();
            let incomplete = create_proposal(&parent, &signers[1..], |_| {});
            incomplete.verify_incomplete(&parent).unwrap();
            assert_refused(&incomplete, &parent, "2 of the 3 required operators");
            assert!(incomplete.verify_for_checkpoint(&parent).is_err());
        }
    }
}

#[test]
fn three_operators_cannot_change_the_fourth_group() {
    let parent = create_parent(GroupSet::FOUR);
    let changes: [Change; 5] = [
        |it| it.groups[D].operator_key = Some(create_key(10).get_public_key()),
        |it| it.groups[D].signing_key = create_key(10).get_public_key(),
        |it| it.groups[D].authorities.push("foreign".to_owned()),
        |it| it.groups[D].endpoints.push("foreign.invalid:7400".to_owned()),
        |it| it.groups[D].networks.push("192.0.2.0/24".parse().unwrap()),
    ];
    for change in changes {
        let mut proposal = create_proposal(&parent, &[A, B, C], change);
        assert_refused(&proposal, &parent, "changes group d, whose operator has not signed");
        assert!(proposal.verify_for_checkpoint(&parent).is_err());
        proposal.sign(&create_key(10));
        assert_refused(&proposal, &parent, "is not an operator");
        create_proposal(&parent, &[A, B, D], change).verify(&parent).unwrap();
    }
}

#[test]
fn signing_key_signs_no_proposal_once_its_group_has_an_operator_key() {
    let mut parent = create_parent(GroupSet::THREE);
    parent.groups.a.operator_key = Some(create_key(10).get_public_key());
    assert_refused(&create_proposal(&parent, &[A, B, C], |_| {}), &parent, "is not an operator");
    let mut proposal = create_proposal(&parent, &[B, C], |_| {});
    proposal.sign(&create_key(10));
    proposal.verify(&parent).unwrap();
}

#[test]
fn new_operator_signs_in_addition_to_three_current_ones() {
    let add_group: Change = |it| set_keys(it, D, 10);
    for (groups, change, third_signer) in [
        (GroupSet::THREE, add_group, C),
        (GroupSet::THREE, replace_operator, C),
        (GroupSet::FOUR, replace_operator, D),
    ] {
        let parent = create_parent(groups);
        let without_new = create_proposal(&parent, &[A, B, third_signer], change);
        assert_refused(&without_new, &parent, "the new operator of group");
        let mut proposal = create_proposal(&parent, &[A, B], change);
        proposal.sign(&create_key(10));
        assert_refused(&proposal, &parent, "2 of the 3 required operators");
        let replaces_one_of_three = proposal.configuration.get_groups() == GroupSet::THREE;
        assert_eq!(proposal.verify_for_checkpoint(&parent).is_ok(), replaces_one_of_three);
        proposal.sign(&get_key(third_signer));
        proposal.verify(&parent).unwrap();
    }
}

#[test]
fn three_operators_remove_the_fourth_group() {
    let parent = create_parent(GroupSet::FOUR);
    create_proposal(&parent, &[A, B, C], |it| it.groups.d = None).verify(&parent).unwrap();
}

#[test]
fn version_cannot_both_remove_and_replace_a_group() {
    let parent = create_parent(GroupSet::FOUR);
    let mut proposal = create_proposal(&parent, &[A, B, D], |it| {
        replace_operator(it);
        it.groups.d = None;
    });
    proposal.sign(&create_key(10));
    assert_refused(&proposal, &parent, "both remove group d and replace");
}

#[test]
fn proposal_with_invalid_contents_is_refused() {
    let parent = create_parent(GroupSet::THREE);
    let cases: [(Change, &str); 10] = [
        (|it| it.previous_hash = Digest::default(), "previous_hash"),
        (|it| it.version = 3, "expected version 2"),
        (|it| it.base_version = Some(1), "base_version"),
        (|it| it.min_reporters = 2, "min_reporters"),
        (|it| it.timing.epoch_seconds = 5, "cannot change"),
        (|it| it.replaced_group = Some(D), "the groups are a, b and c"),
        (|it| it.replaced_group = Some(C), "needs its own signing_key"),
        (|it| it.groups.a.operator_key = Some(it.groups.b.signing_key), "listed twice"),
        (|it| it.groups.a.authorities.push("x".repeat(MAX_PROPOSAL_BYTES)), "exceeds the limit"),
        (
            |it| {
                set_keys(it, D, 10);
                it.replaced_group = Some(D);
            },
            "group d is new",
        ),
    ];
    for (change, cause) in cases {
        assert_refused(&create_proposal(&parent, &[A, B, C], change), &parent, cause);
    }
}

#[test]
fn signatures_cover_the_contents_and_differ_from_those_of_a_history_file() {
    let parent = create_parent(GroupSet::THREE);
    let mut edited = create_proposal(&parent, &[A, B, C], |_| {});
    edited.configuration.first_epoch = EPOCH + 1;
    assert_refused(&edited, &parent, "is invalid");

    let keys = PerGroup::from_fn(GroupSet::THREE, get_key);
    let in_file =
        SignedConfiguration::sign_locally(edited.configuration.clone(), keys.map_values(|key| key));
    for (group, signature) in in_file.signatures.unwrap().iter_by_group() {
        edited.signatures.insert(keys[group].get_public_key(), *signature);
    }
    assert_refused(&edited, &parent, "is invalid");
}

#[test]
fn pool_merges_signatures_and_offers_a_proposal_from_its_earliest_epoch() {
    let (parent, mut pool) = (create_parent(GroupSet::FOUR), ProposalPool::default());
    for group in [A, C, D] {
        assert_eq!(pool.find_signed(&parent, EPOCH), None);
        pool.insert(Arc::new(create_proposal(&parent, &[group], |_| {})));
    }
    assert_eq!(pool.find_signed(&parent, Epoch(EPOCH.0 - 1)), None);
    pool.find_signed(&parent, EPOCH).unwrap().verify(&parent).unwrap();
}

#[test]
fn pools_choose_the_same_rival_in_any_order() {
    let parent = create_parent(GroupSet::THREE);
    let rivals = [4, 5]
        .map(|count| Arc::new(create_proposal(&parent, &[A, B, C], |it| it.min_reporters = count)));
    let [first, second] = [[0, 1], [1, 0]].map(|order| {
        let mut pool = ProposalPool::default();
        order.into_iter().for_each(|index| pool.insert(rivals[index].clone()));
        pool.find_signed(&parent, EPOCH).unwrap().clone()
    });
    assert_eq!(first, second);
}

#[test]
fn pool_is_bounded_and_drops_the_rivals_of_a_recorded_version() {
    let (parent, mut pool) = (create_parent(GroupSet::THREE), ProposalPool::default());
    let create_rival = |offset| {
        Arc::new(create_proposal(&parent, &[A, B, C], |it| it.first_epoch = EPOCH + offset))
    };
    let rivals = Vec::from_iter((0..20).map(create_rival));
    rivals.iter().for_each(|rival| pool.insert(rival.clone()));
    assert_eq!(pool.list_pending(&parent), &rivals[20 - MAX_PROPOSAL_COUNT..]);

    let recorded = &rivals[0].configuration;
    assert_eq!(pool.find_signed(recorded, EPOCH + 100), None);
    let next = Arc::new(create_proposal(recorded, &[], |_| {}));
    pool.insert(next.clone());
    pool.insert(rivals[1].clone());
    assert_eq!(pool.list_pending(recorded), [next]);
}

#[test]
fn response_of_a_faulty_group_yields_only_a_bounded_number_of_valid_proposals() {
    let parent = create_parent(GroupSet::FOUR);
    let mut forged = create_proposal(&parent, &[D], |_| {});
    let signature = *forged.signatures.values().next().unwrap();
    forged.signatures.extend([A, B].map(|group| (get_key(group).get_public_key(), signature)));
    let valid =
        (1..100).map(|offset| create_proposal(&parent, &[D], |it| it.first_epoch = EPOCH + offset));
    let response = Vec::from_iter([forged].into_iter().chain(valid).map(Arc::new));
    assert_eq!(select_valid_proposals(response.clone(), &parent), response[1..MAX_PROPOSAL_COUNT]);
}

/// Returns a history in which a rotates its keys, c gets a successor, and that successor rotates.
fn create_history_with_successor() -> Consortium {
    let mut keys = TestConsortium::with_groups(GroupSet::FOUR, 5, |_| {});
    let steps: [(Change, &[u8]); 3] = [
        (|it| set_keys(it, A, 20), &[]),
        (replace_operator, &[20, 10]),
        (|it| set_keys(it, C, 30), &[10]),
    ];
    for (index, (change, key_seeds)) in (0..).zip(steps) {
        let signers: &[_] = if index == 0 { &[A, B, D] } else { &[B, D] };
        let mut proposal = create_proposal(keys.consortium.get_latest(), signers, change);
        key_seeds.iter().for_each(|&seed| proposal.sign(&create_key(seed)));
        let entry = UnsignedEntry::new(
            EPOCH + index,
            Digest::default(),
            Outcome::Failed,
            Some(proposal.into()),
        );
        let entry = keys.sign_entry(entry);
        Arc::make_mut(&mut keys.consortium).apply_entry(&entry).unwrap();
    }
    Arc::unwrap_or_clone(keys.consortium)
}

#[test]
fn approval_covers_the_later_keys_of_an_operator_and_not_its_successor() {
    let history = create_history_with_successor();
    let get_version = |version| history.find_version(version).unwrap();
    let list_unapproved = |approvals: &Approvals| {
        [1, 2, 3, 4].map(|version| {
            let unapproved = approvals.list_unapproved(&history, get_version(version));
            Vec::from_iter(
                unapproved.into_iter().map(|(group, introduction)| (group, introduction.version)),
            )
        })
    };
    let list_covered = |approvals: &Approvals| {
        [(A, 20), (C, 20), (C, 10), (C, 30)].map(|(group, seed)| {
            approvals.covers_authority(&history, group, &format!("authority {seed}"))
        })
    };
    let mut approvals = Approvals::from_version(get_version(1), None);
    // An approval holds only for the group that it names.
    approvals.0.insert(Operator { group: D, key: create_key(10).get_public_key() });
    assert_eq!(list_unapproved(&approvals), [vec![], vec![], vec![(C, 3)], vec![(C, 3)]]);
    assert_eq!(list_covered(&approvals), [true, false, false, false]);

    let successor = Approvals::from_version(get_version(3), Some(get_version(2)));
    approvals.0.extend(&successor.0);
    assert!(list_unapproved(&approvals).iter().all(Vec::is_empty));
    assert_eq!(list_covered(&approvals), [true, false, true, true]);

    let all = Approvals::from_history(&history);
    assert_eq!(all.select_pending(&history, get_version(2).first_epoch), successor);
    assert_eq!(all.select_pending(&history, get_version(3).first_epoch), Approvals::default());
    // The predecessor can return, and its approval then counts again.
    let mut predecessor = Approvals::from_version(get_version(1), None);
    predecessor.0.retain(|operator| operator.group == C);
    for version in [2, 3] {
        assert_eq!(all.select_retired(&history, get_version(version).first_epoch), predecessor);
    }
}
