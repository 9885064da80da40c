//! Deadlines, statement set checks and outage recovery, which the model check abstracts away.

use std::ops::Range;
use std::sync::Arc;

use sodalis_protocol::epoch::{
    EPOCH_WINDOW, GroupState, LocalVote, Planner, Record, Roster, RosterNode, StatementError,
    StatementSet, StatementSigner, StatementStore, UnsignedEntry,
};
use sodalis_protocol::ledger::{AbortReason, Decision, Outcome, Status, Vote};
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, Keyring, Party, SigningKey};

const FIRST: Epoch = TestConsortium::FIRST_EPOCH;
const SECOND: Epoch = Epoch(FIRST.0 + 1);
const ID: Digest = Digest([1; 32]);

struct Group {
    id: GroupId,
    consortium: Arc<Consortium>,
    state: GroupState,
    store: StatementStore,
    keyring: Keyring,
    last_outage_millis: u64,
}

impl Group {
    fn new(id: GroupId) -> Self {
        let consortium = TestConsortium::new(20).consortium;
        let state = GroupState::new(consortium.get_genesis());
        let keyring = TestConsortium::get_keyring(&Party::Group(id));
        Self {
            id,
            consortium,
            state,
            store: StatementStore::default(),
            keyring,
            last_outage_millis: 0,
        }
    }

    /// Returns a group that sealed the first epoch with `member_indexes`.
    fn with_first_seal(member_indexes: Range<usize>) -> Self {
        let mut group = Self::new(GroupId::A);
        group.accept_members(FIRST, member_indexes);
        group.state.apply_record(Record::Seal { epoch: FIRST });
        group
    }

    fn accept_members(&mut self, epoch: Epoch, member_indexes: Range<usize>) {
        for member in member_indexes.map(TestConsortium::get_member_name) {
            self.state.apply_record(Record::Accept { epoch, member, submission_id: ID });
        }
    }

    fn create_planner(&self, unix_millis: u64, leadership_millis: u64) -> Planner<'_> {
        let Self { id: group, ref consortium, ref state, ref store, last_outage_millis, .. } =
            *self;
        Planner {
            group,
            consortium,
            state,
            store,
            unix_millis,
            leadership_millis,
            last_outage_millis,
        }
    }

    fn plan_records(&self, unix_millis: u64, leadership_millis: u64) -> Vec<Record> {
        self.create_planner(unix_millis, leadership_millis).plan_records()
    }

    /// Returns the first multiple of 100 ms after the close at which the second epoch is sealed.
    fn find_seal_offset(&self, elected_at_offset: i64) -> i64 {
        let close_millis = self.consortium.get_close_millis(SECOND);
        let is_sealed = |offset: &i64| {
            let leadership_millis = (offset - elected_at_offset).max(0) as u64;
            let records =
                self.plan_records(close_millis.strict_add_signed(*offset), leadership_millis);
            records.contains(&Record::Seal { epoch: SECOND })
        };
        (-1_000..20_000).step_by(100).find(is_sealed).unwrap()
    }

    fn sign_state(&self) -> StatementSet {
        let Self { id, consortium, state, store, keyring, .. } = self;
        let mut statement_set =
            StatementSigner::new(*id).sign_state(state, consortium, keyring).unwrap();
        statement_set.add_inherited_epochs(*id, store, consortium, keyring).unwrap();
        statement_set
    }

    fn apply_planned_records(&mut self, unix_millis: u64) {
        let planner = self.create_planner(unix_millis, u64::MAX);
        let records = planner.plan_records();
        if planner.is_seal_overdue() {
            self.last_outage_millis = unix_millis;
        }
        for record in records {
            self.state.apply_record(record);
        }
    }

    fn receive_statement_set(
        &mut self,
        sender: GroupId,
        statement_set: &StatementSet,
    ) -> Result<(), StatementError> {
        self.store.receive_statement_set(sender, statement_set, &self.state, &self.consortium)
    }
}

fn exchange_statement_sets(groups: &mut [Group], round_count: usize, unix_millis: u64) {
    for _ in 0..round_count {
        let statement_sets: Vec<_> =
            groups.iter().map(|group| (group.id, group.sign_state())).collect();
        for group in groups.iter_mut() {
            for (sender, statement_set) in &statement_sets {
                group.receive_statement_set(*sender, statement_set).unwrap();
            }
            group.apply_planned_records(unix_millis);
        }
    }
}

#[test]
fn seal_does_not_wait_for_a_member_that_missed_the_previous_epoch() {
    let mut group = Group::with_first_seal(0..19);
    group.accept_members(SECOND, 0..19);
    assert_eq!(group.find_seal_offset(-60_000), 0);
}

#[test]
fn seal_waits_for_an_announced_member_until_the_deadline() {
    let mut group = Group::with_first_seal(0..19);
    group.accept_members(SECOND, 0..19);
    let member = TestConsortium::get_member_name(19);
    group.state.apply_record(Record::Announce { epoch: SECOND, member });
    assert_eq!(group.find_seal_offset(-60_000), 3_000);
    assert_eq!(group.find_seal_offset(2_500), 4_000, "a leader change extends the deadline");
    assert_eq!(group.find_seal_offset(9_500), 10_000, "up to the limit");
}

#[test]
fn seal_is_extended_while_more_than_a_tenth_of_the_members_is_missing() {
    let mut group = Group::with_first_seal(0..20);
    group.accept_members(SECOND, 0..17);
    assert_eq!(group.find_seal_offset(-60_000), 10_000);
    group.accept_members(SECOND, 17..18);
    assert_eq!(group.find_seal_offset(-60_000), 3_000);
}

#[test]
fn seal_after_an_outage_waits_for_unannounced_members() {
    let mut group = Group::with_first_seal(0..0);
    group.accept_members(SECOND, 0..6);
    assert_eq!(group.find_seal_offset(-60_000), 3_000);
}

#[test]
fn verdicts_are_permanent() {
    let mut group = Group::with_first_seal(0..1);
    let [punctual, late] = [0, 1].map(TestConsortium::get_member_name);
    group.accept_members(FIRST, 1..2);
    assert_eq!(group.state.find_verdict(FIRST, &punctual, ID), Some(Verdict::Accepted));
    assert_eq!(
        group.state.find_verdict(FIRST, &punctual, Digest([2; 32])),
        Some(Verdict::Conflict)
    );
    assert_eq!(group.state.find_verdict(FIRST, &late, ID), Some(Verdict::Late));
    assert_eq!(group.state.find_verdict(SECOND, &late, ID), None);
}

#[test]
fn statement_set_with_another_groups_or_an_altered_statement_is_rejected() {
    let mut statement_set = Group::with_first_seal(0..5).sign_state();
    let mut receiver = Group::new(GroupId::B);
    assert_eq!(
        receiver.receive_statement_set(GroupId::C, &statement_set),
        Err(StatementError::Misplaced(FIRST))
    );
    let statements = Arc::make_mut(statement_set.epochs.get_mut(&FIRST).unwrap());
    statements.seal.as_mut().unwrap().statement.accepted.pop_first();
    let error = receiver.receive_statement_set(GroupId::A, &statement_set).unwrap_err();
    assert!(matches!(error, StatementError::Signature(_)), "{error}");
    assert_eq!(receiver.store, StatementStore::default());
}

#[test]
fn two_groups_fail_a_long_outage_in_few_rounds() {
    let epoch_count = 2 * EPOCH_WINDOW + 10;
    let mut groups = [GroupId::A, GroupId::B].map(Group::new);
    let consortium = groups[0].consortium.clone();
    let unix_millis = consortium.get_close_millis(FIRST + (epoch_count - 1)) + 20_000;
    exchange_statement_sets(&mut groups, 12, unix_millis);
    let mut head = consortium.get_genesis();
    for state in groups[0].state.get_final_epochs().values() {
        assert_eq!(state.entry.outcome.get_status(), Status::Failed);
        head.advance_to_entry(&state.entry, &consortium).unwrap();
    }
    assert_eq!(head.next_epoch, FIRST + epoch_count);
    assert_eq!(head, groups[1].state.get_head());
}

/// Returns three groups that have accepted every member for the first `epoch_count` epochs.
fn create_accepting_groups(epoch_count: u64) -> [Group; 3] {
    let mut groups = GroupId::ALL.map(Group::new);
    for group in &mut groups {
        (0..epoch_count).for_each(|index| group.accept_members(FIRST + index, 0..20));
    }
    groups
}

fn list_failure_reasons(group: &Group) -> Vec<Option<AbortReason>> {
    group.state.get_final_epochs().values().map(|last| last.entry.get_failure_reason()).collect()
}

#[test]
fn overloaded_groups_evaluate_one_epoch_at_a_time_and_shed_those_that_wait() {
    let mut groups = create_accepting_groups(4);
    let close_millis = groups[0].consortium.get_close_millis(FIRST);
    let mut list_evaluated_indexes = |offset_millis: u64| -> Vec<u64> {
        exchange_statement_sets(&mut groups, 8, close_millis + offset_millis);
        let open_epochs = groups[0].state.get_open_epochs().iter();
        let evaluated = open_epochs.filter(|(_, open)| open.manifest.is_some());
        evaluated.map(|(epoch, _)| epoch.0 - FIRST.0).collect()
    };
    assert_eq!(list_evaluated_indexes(11_000), [0, 1]);
    assert_eq!(list_evaluated_indexes(21_000), [1]);
    assert_eq!(list_evaluated_indexes(25_000), [1]);
    assert_eq!(list_evaluated_indexes(31_000), [3]);
    let expected = [AbortReason::Overload, AbortReason::Timeout, AbortReason::Overload];
    assert_eq!(list_failure_reasons(&groups[0]), expected.map(Some));
}

#[test]
fn outage_of_one_group_does_not_count_as_overload() {
    let mut groups = create_accepting_groups(3);
    let close_millis = groups[0].consortium.get_close_millis(FIRST);
    exchange_statement_sets(&mut groups, 4, close_millis + 1_000);
    exchange_statement_sets(&mut groups[..2], 8, close_millis + 21_000);
    exchange_statement_sets(&mut groups, 8, close_millis + 27_000);
    assert_eq!(list_failure_reasons(&groups[0]), [Some(AbortReason::Timeout)]);
    let open_epochs = groups[0].state.get_open_epochs().values();
    assert_eq!(open_epochs.filter(|open| open.manifest.is_some()).count(), 2);
}

#[test]
fn backlog_at_the_end_of_an_outage_does_not_count_as_overload() {
    let mut groups = create_accepting_groups(3);
    let close_millis = groups[0].consortium.get_close_millis(FIRST);
    exchange_statement_sets(&mut groups[..2], 8, close_millis + 18_000);
    for offset_millis in [18_400, 20_000, 25_000] {
        exchange_statement_sets(&mut groups, 8, close_millis + offset_millis);
    }
    assert_eq!(list_failure_reasons(&groups[0]), [Some(AbortReason::Timeout)]);
    let open_epochs = groups[0].state.get_open_epochs().values();
    assert_eq!(open_epochs.filter(|open| open.manifest.is_some()).count(), 2);
}

#[test]
fn group_aborts_the_epochs_that_started_before_it_knew_their_version() {
    for (offset_millis, expected_epochs) in [(-1, vec![]), (0, vec![SECOND]), (9_999, vec![SECOND])]
    {
        let mut group = Group::new(GroupId::A);
        let (name, address) = ("a1".parse().unwrap(), "a1.invalid:7400".to_owned());
        let node = RosterNode { name, address, is_voter: true, live_since: Some(FIRST) };
        let roster = Roster::default().create_successor(vec![node], 1, 0);
        group.state.apply_record(Record::SetRoster { group: GroupId::A, roster });
        let version = group.consortium.get_latest().create_successor(SECOND);
        let consortium = Arc::make_mut(&mut group.consortium);
        consortium.append_version(TestConsortium::sign_configuration(version)).unwrap();

        let start_millis = consortium.get_start_millis(SECOND);
        group.apply_planned_records(start_millis.strict_add_signed(offset_millis));
        group.apply_planned_records(start_millis + 11_000);
        let mut open_epochs = group.state.get_open_epochs().clone();
        let abort = Some(LocalVote::Abort(AbortReason::LateConfiguration));
        open_epochs.retain(|_, open| open.vote == abort);
        assert_eq!(Vec::from_iter(open_epochs.into_keys()), expected_epochs, "{offset_millis} ms");
    }
}

fn replace_group_c(groups: &mut [Group; 3]) {
    let mut consortium = (*groups[0].consortium).clone();
    let successor_key = SigningKey::generate_random();
    let mut handover = consortium.get_latest().create_successor(FIRST + 5);
    handover.replaced_group = Some(GroupId::C);
    handover.groups.c.signing_key = successor_key.get_public_key();
    let mut signed = TestConsortium::sign_configuration(handover);
    signed.signatures.c = successor_key.sign_digest(signed.configuration.compute_hash());
    consortium.append_version(signed).unwrap();
    groups[2] = Group { keyring: Keyring::new([successor_key]), ..Group::new(GroupId::C) };
    groups.iter_mut().for_each(|group| group.consortium = Arc::new(consortium.clone()));
}

/// Loses group c after all three voted to commit the first epoch, and returns that epoch's status
/// after the handover. The vote of c reaches the other groups only if `is_vote_delivered`.
fn hand_over_open_epoch(is_vote_delivered: bool) -> Status {
    let mut groups = GroupId::ALL.map(Group::new);
    let unix_millis = groups[0].consortium.get_close_millis(FIRST) + 5_000;
    exchange_statement_sets(&mut groups, 3, unix_millis);
    exchange_statement_sets(&mut groups[..2 + usize::from(is_vote_delivered)], 1, unix_millis);
    exchange_statement_sets(&mut groups[..2], 5, unix_millis);
    assert_eq!(groups[0].state.get_head().next_epoch, FIRST, "two groups wait for the third");

    replace_group_c(&mut groups);
    let consortium = groups[0].consortium.clone();
    exchange_statement_sets(&mut groups, 6, unix_millis);

    assert!(groups.iter().all(|group| group.state.get_head() == groups[0].state.get_head()));
    let entry = &groups[2].state.get_final_epochs()[&FIRST].entry;
    consortium.get_genesis().advance_to_entry(entry, &consortium).unwrap();
    entry.outcome.get_status()
}

#[test]
fn handover_keeps_the_entry_that_both_groups_signed_and_otherwise_fails_the_epoch() {
    assert_eq!(hand_over_open_epoch(true), Status::Withheld);
    assert_eq!(hand_over_open_epoch(false), Status::Failed);
}

/// Group a signs the result of the first epoch, and group b a failure that an abort vote of
/// `aborting_group` justifies. Returns whether the successor of group c countersigns the failure.
fn hand_over_disputed_epoch(aborting_group: GroupId, is_signed_by_successor: bool) -> bool {
    let mut groups = GroupId::ALL.map(Group::new);
    let unix_millis = groups[0].consortium.get_close_millis(FIRST) + 5_000;
    exchange_statement_sets(&mut groups, 3, unix_millis);
    let unsigned_state = groups[1].state.clone();
    exchange_statement_sets(&mut groups, 1, unix_millis);
    let original_keyring = groups[aborting_group.get_index()].keyring.clone();
    replace_group_c(&mut groups);

    let keyring = if is_signed_by_successor { &groups[2].keyring } else { &original_keyring };
    let decision = Decision::Abort(AbortReason::Timeout);
    let vote = Vote { epoch: FIRST, group: aborting_group, decision };
    let votes = vec![keyring.sign_statement(vote, &groups[1].consortium).unwrap()];
    let previous_hash = unsigned_state.get_head().hash;
    let unsigned_entry =
        UnsignedEntry { epoch: FIRST, previous_hash, outcome: Outcome::Failed, votes };
    groups[1].state = unsigned_state;
    groups[1].state.apply_record(Record::Finalize(unsigned_entry.clone()));

    for sender in [GroupId::A, GroupId::B] {
        let statement_set = groups[sender.get_index()].sign_state();
        groups[2].receive_statement_set(sender, &statement_set).unwrap();
    }
    let statements = groups[2].sign_state().epochs[&FIRST].clone();
    assert_eq!(statements.vote, None, "an abort vote would justify a failure");
    statements
        .approval
        .as_ref()
        .is_some_and(|approval| approval.entry_hash == unsigned_entry.compute_hash())
}

#[test]
fn successor_fails_a_signed_result_only_if_its_predecessor_equivocated() {
    assert!(hand_over_disputed_epoch(GroupId::C, false));
    assert!(!hand_over_disputed_epoch(GroupId::B, false));
    assert!(!hand_over_disputed_epoch(GroupId::C, true));
}
