//! A group's state and leader, without a network.

use std::ops::Range;
use std::sync::Arc;

use sodalis_protocol::epoch::{
    EvaluationQueue, GroupState, Planner, Record, StatementError, StatementSet, StatementSigner,
    StatementStore,
};
use sodalis_protocol::rpc::encode_value;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, Keyring, Party};

pub const FIRST: Epoch = TestConsortium::FIRST_EPOCH;
pub const SECOND: Epoch = Epoch(FIRST.0 + 1);
pub const ID: Digest = Digest([1; 32]);

pub struct Group {
    pub id: GroupId,
    pub consortium: Arc<Consortium>,
    pub state: GroupState,
    pub store: StatementStore,
    pub keyring: Keyring,
    pub queue: EvaluationQueue,
}

impl Group {
    pub fn new(id: GroupId) -> Self {
        let consortium = TestConsortium::new(20).consortium;
        let state = GroupState::new(consortium.get_genesis());
        let keyring = TestConsortium::get_keyring(&Party::Group(id));
        Self {
            id,
            consortium,
            state,
            store: StatementStore::default(),
            keyring,
            queue: EvaluationQueue::new(),
        }
    }

    /// Returns a group that sealed the first epoch with `member_indexes`.
    pub fn with_first_seal(member_indexes: Range<usize>) -> Self {
        let mut group = Self::new(GroupId::A);
        group.accept_members(FIRST, member_indexes);
        group.state.apply_record(Record::Seal { epoch: FIRST });
        group
    }

    pub fn accept_members(&mut self, epoch: Epoch, member_indexes: Range<usize>) {
        for member in member_indexes.map(TestConsortium::get_member_name) {
            self.state.apply_record(Record::Accept { epoch, member, submission_id: ID, gap: None });
        }
    }

    pub fn create_planner(&self, unix_millis: u64, leadership_millis: u64) -> Planner<'_> {
        let Self { id: group, ref consortium, ref state, ref store, ref queue, .. } = *self;
        Planner {
            group,
            consortium,
            state,
            store,
            unix_millis,
            leadership_millis,
            queue,
            silent_groups: Default::default(),
            min_outcome_epoch: Default::default(),
        }
    }

    pub fn plan_records(&self, unix_millis: u64, leadership_millis: u64) -> Vec<Record> {
        self.create_planner(unix_millis, leadership_millis).plan_records()
    }

    /// Signs at a time at which every version has started.
    pub fn sign_state(&self) -> StatementSet {
        self.sign_state_at(self.consortium.get_latest().first_epoch)
    }

    pub fn sign_state_at(&self, current_epoch: sodalis_protocol::Epoch) -> StatementSet {
        let Self { id, consortium, state, store, keyring, .. } = self;
        let mut statement_set =
            StatementSigner::new(*id).sign_state(state, consortium, keyring).unwrap();
        statement_set.add_inherited_epochs(*id, store, consortium, keyring, current_epoch);
        statement_set
    }

    /// Returns the encoded size of the records.
    pub fn apply_planned_records(&mut self, unix_millis: u64) -> usize {
        let planner = self.create_planner(unix_millis, u64::MAX);
        let records = planner.plan_records();
        self.queue = planner.update_queue();
        let records =
            Vec::from_iter(records.into_iter().map(|full| self.state.abbreviate_record(full)));
        let byte_count = encode_value(&records).len();
        records.into_iter().for_each(|record| self.state.apply_record(record));
        byte_count
    }

    pub fn receive_statement_set(
        &mut self,
        sender: GroupId,
        statement_set: &StatementSet,
    ) -> Result<(), StatementError> {
        self.store.receive_statement_set(sender, statement_set, &self.state, &self.consortium)
    }
}

/// Returns the encoded size of all groups' new records.
pub fn exchange_statement_sets(
    groups: &mut [Group],
    round_count: usize,
    unix_millis: u64,
) -> usize {
    let mut byte_count = 0;
    for _ in 0..round_count {
        let statement_sets: Vec<_> =
            groups.iter().map(|group| (group.id, group.sign_state())).collect();
        for group in groups.iter_mut() {
            for (sender, statement_set) in &statement_sets {
                group.receive_statement_set(*sender, statement_set).unwrap();
            }
            byte_count += group.apply_planned_records(unix_millis);
        }
    }
    byte_count
}
