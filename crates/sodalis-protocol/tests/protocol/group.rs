//! A group's state and leader, without a network.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use sodalis_protocol::epoch::{
    ArrivalsByEpoch, ContactDuration, EvaluationQueue, GroupState, Planner, Record, StatementError,
    StatementReceipt, StatementSet, StatementSigner, StatementStore, UploadingMembers, ViewTimers,
};
use sodalis_protocol::ledger::{Entry, Manifest};
use sodalis_protocol::rpc::encode_value;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{
    Consortium, Digest, Epoch, Gap, GroupId, GroupSet, Keyring, Party, PerGroup,
};

pub const FIRST: Epoch = TestConsortium::FIRST_EPOCH;
pub const SECOND: Epoch = Epoch(FIRST.0 + 1);
pub const ID: Digest = Digest([1; 32]);
/// How far the leaders' monotonic clocks advance with each exchange of statement sets.
const ROUND_MILLIS: u64 = 100;

pub fn create_default_planner<'a>(
    group: GroupId,
    consortium: &'a Consortium,
    state: &'a GroupState,
    store: &'a StatementStore,
) -> Planner<'a> {
    Planner {
        group,
        consortium,
        state,
        store,
        unix_millis: 0,
        leadership_millis: 0,
        arrivals: const { &ArrivalsByEpoch::new() },
        uploading_members: const { &UploadingMembers::new() },
        certificate_ages: const { &std::collections::BTreeMap::new() },
        copy_backlog_epochs: const { &BTreeSet::new() },
        catch_up_millis: 0,
        overload_allowance_millis: 0,
        queue: const { &EvaluationQueue::new() },
        view_timers: const { &ViewTimers::new() },
        silent_groups: GroupSet::default(),
        ended_intervals: &[],
        contact_durations: PerGroup::from_fn(GroupSet::FOUR, |_| ContactDuration {
            reporting_millis: u64::MAX,
            working_millis: u64::MAX,
            steady_millis: u64::MAX,
        }),
        tenure: sodalis_protocol::config::Tenure::UNLIMITED,
        min_outcome_epoch: Epoch(0),
    }
}

pub struct Group {
    pub id: GroupId,
    pub consortium: Arc<Consortium>,
    pub state: GroupState,
    pub store: StatementStore,
    pub keyring: Keyring,
    pub queue: EvaluationQueue,
    pub view_timers: ViewTimers,
    pub silent_groups: GroupSet,
    pub leadership_millis: u64,
}

/// Returns the three or four groups of a consortium.
pub fn create_groups<const COUNT: usize>() -> [Group; COUNT] {
    let groups = GroupSet::with_count(COUNT).unwrap();
    std::array::from_fn(|index| Group::with_groups(groups[index], groups))
}

impl Group {
    /// Returns one of three groups.
    pub fn new(id: GroupId) -> Self {
        Self::with_groups(id, GroupSet::THREE)
    }

    pub fn with_groups(id: GroupId, groups: GroupSet) -> Self {
        Self::with_consortium(id, TestConsortium::with_groups(groups, 20, |_| {}).consortium)
    }

    pub fn with_consortium(id: GroupId, consortium: Arc<Consortium>) -> Self {
        Self {
            id,
            state: GroupState::new(consortium.get_genesis()),
            consortium,
            store: StatementStore::default(),
            keyring: TestConsortium::get_keyring(&Party::Group(id)),
            queue: EvaluationQueue::new(),
            view_timers: ViewTimers::new(),
            silent_groups: GroupSet::default(),
            leadership_millis: 60_000,
        }
    }

    /// Returns a group that sealed the first epoch with `member_indexes`.
    pub fn with_first_seal(member_indexes: Range<usize>) -> Self {
        let mut group = Self::new(GroupId::A);
        group.certify_members(FIRST, member_indexes);
        group.seal_epoch(FIRST);
        group
    }

    pub fn seal_epoch(&mut self, epoch: Epoch) {
        let configuration_hash = self.consortium.get_configuration_hash(epoch);
        self.state.apply_record(Record::Seal(Manifest::from_contributions(
            epoch,
            configuration_hash,
            [],
        )));
    }

    pub fn certify_members(&mut self, epoch: Epoch, member_indexes: Range<usize>) {
        member_indexes.for_each(|index| self.certify_submission(epoch, index, ID, None));
    }

    pub fn certify_submission(&mut self, epoch: Epoch, index: usize, id: Digest, gap: Option<Gap>) {
        let keys = TestConsortium { consortium: self.consortium.clone() };
        let certificate =
            keys.create_certificate(epoch, (&TestConsortium::get_member_name(index), id, gap));
        self.state.apply_record(Record::Certify { certificate, is_timely: true });
    }

    pub fn create_planner(&self, unix_millis: u64, leadership_millis: u64) -> Planner<'_> {
        let Self { ref queue, ref view_timers, silent_groups, .. } = *self;
        let planner = create_default_planner(self.id, &self.consortium, &self.state, &self.store);
        Planner { unix_millis, leadership_millis, queue, view_timers, silent_groups, ..planner }
    }

    pub fn plan_records(&self, unix_millis: u64, leadership_millis: u64) -> Vec<Record> {
        self.create_planner(unix_millis, leadership_millis).create_plan().records
    }

    pub fn sign_state(&self) -> StatementSet {
        let (planner, keys) = (self.create_planner(0, 0), (&self.keyring, &*self.consortium));
        StatementSigner::default().sign_state(&planner, &keys).unwrap()
    }

    /// Also fetches the missing bodies at once, and extends the history as a ledger does.
    /// Returns the encoded size of the records.
    pub fn apply_planned_records(&mut self, unix_millis: u64) -> usize {
        self.leadership_millis += ROUND_MILLIS;
        let planner = self.create_planner(unix_millis, self.leadership_millis);
        let plan = planner.create_plan();
        (self.queue, self.view_timers) = (planner.update_queue(), plan.view_timers);
        let bodies = (plan.missing_bodies.into_keys())
            .map(|(epoch, body_hash)| Record::StoreBody { epoch, body_hash });
        let records = plan.records.into_iter().map(|full| self.state.abbreviate_record(full));
        let records = Vec::from_iter(records.chain(bodies));
        let byte_count = encode_value(&records).len();
        records.into_iter().for_each(|record| self.state.apply_record(record));
        let entries = self.state.get_final_epochs().values().map(|it| &it.entry);
        for entry in entries.filter(|entry| entry.proposal.is_some()) {
            Arc::make_mut(&mut self.consortium).apply_entry(entry).unwrap();
        }
        byte_count
    }

    pub fn receive_statement_set(
        &mut self,
        sender: GroupId,
        statement_set: &StatementSet,
    ) -> Result<(), StatementError> {
        for certificate in self.store.select_new_certificates(
            &statement_set.certificates,
            &self.state,
            &self.consortium,
        ) {
            certificate.verify_signatures(&self.consortium)?;
            self.store.insert_certificate(certificate);
        }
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
                match *sender == group.id {
                    true => group.store.insert_own_statement_set(*sender, statement_set),
                    false => {
                        let mut statement_set = statement_set.clone();
                        statement_set.omit_known_parts(&StatementReceipt::from_state(&group.state));
                        group.receive_statement_set(*sender, &statement_set).unwrap();
                    }
                }
            }
            byte_count += group.apply_planned_records(unix_millis);
        }
    }
    byte_count
}

/// Exchanges statement sets until every group meets `condition`. Returns the number of rounds.
#[track_caller]
pub fn exchange_until(
    groups: &mut [Group],
    unix_millis: u64,
    condition: impl Fn(&Group) -> bool,
) -> usize {
    for round_count in 0..100 {
        if groups.iter().all(&condition) {
            return round_count;
        }
        exchange_statement_sets(groups, 1, unix_millis);
    }
    panic!("the groups have stopped making progress");
}

pub fn has_first_manifest(group: &Group) -> bool {
    group.state.find_decided_manifest(FIRST).is_some()
}

pub fn has_first_endorsement(group: &Group) -> bool {
    group.state.get_open_epochs().get(&FIRST).is_some_and(|open| open.endorsement.is_some())
}

pub fn has_first_approval(group: &Group) -> bool {
    group.state.get_open_epochs().get(&FIRST).is_some_and(|open| open.unsigned_entry.is_some())
}

/// Runs the groups until the first epoch is final, and returns its verified entry.
#[track_caller]
pub fn finish_first_epoch(groups: &mut [Group], unix_millis: u64) -> Entry {
    exchange_until(groups, unix_millis, |group| group.state.get_head().next_epoch > FIRST);
    let entries =
        Vec::from_iter(groups.iter().map(|it| &it.state.get_final_epochs()[&FIRST].entry));
    for entry in &entries {
        let consortium = &groups[0].consortium;
        consortium.get_genesis().advance_to_entry(entry, consortium).unwrap();
        assert_eq!(entry.hash, entries[0].hash);
    }
    entries[0].clone()
}
