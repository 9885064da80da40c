//! The states of the model, and the steps between them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use sodalis_protocol::acceptance::AcceptanceCertificate;
use sodalis_protocol::agreement::{AgreementRecord, Instance, Subject, Value, View};
use sodalis_protocol::epoch::{
    GroupState, LocalEndorsement, Planner, Record, StatementStore, ViewTimers,
};
use sodalis_protocol::ledger::{AbortReason, Manifest};
use sodalis_protocol::restart::FenceRecord;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Digest, Epoch, Gap, GroupId, GroupSet};
use stateright::{Model, Property};

use super::faulty_group::{FaultyMessage, create_abort_endorsement};
use super::group::{HonestGroup, compute_fingerprint};
use super::transcript::{Content, Transcript};
use super::versions::Versions;
use super::{Member, Scenario, Weakening};
use crate::group::{FIRST, ID, create_default_planner};

/// These members are certified in every group from the start. The next one is [`Scenario::member`].
pub const RELIABLE_MEMBER_COUNT: usize = 5;
/// The id of a header with `Gap::Epoch`.
const PARTIAL_ID: Digest = Digest([2; 32]);
pub const BODY_HASH: Digest = Digest([3; 32]);
const FORGED_HASH: Digest = Digest([0; 32]);
/// The times after the close: before the seal deadline, while a group still waits for the certificate
/// of an accepted upload, and after that.
const OFFSETS_MILLIS: [u64; 3] = [1_000, 4_000, 6_000];
/// Longer than every view's timeout.
const LEADERSHIP_MILLIS: u64 = 1 << 20;

pub struct ProtocolModel {
    pub scenario: Scenario,
    pub consortium: Arc<Consortium>,
    /// Every manifest that a group can seal, by epoch and hash.
    pub manifests: BTreeMap<Epoch, BTreeMap<Digest, Arc<Manifest>>>,
    pub versions: Versions,
    /// The result of each [`Step::Plan`], by the fingerprint of its inputs.
    plans: Mutex<HashMap<u64, Arc<HonestGroup>>>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    pub groups: BTreeMap<GroupId, Arc<HonestGroup>>,
    pub transcript: Arc<Transcript>,
    /// The groups whose acceptance a healthy member has.
    acceptances: GroupSet,
    offset_index: usize,
    pub restart_count: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    AdvanceTime,
    UploadShares(GroupId),
    Commit(GroupId, Record),
    /// All voters start from disks that are older than the epochs.
    Restart(GroupId),
    Plan(GroupId, PlannerInput),
}

/// What has reached a group's leader about one instance.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct PlannerInput {
    instance: Instance,
    honest_senders: GroupSet,
    faulty_message: Option<FaultyMessage>,
    has_timer_expired: bool,
}

fn create_certificate(epoch: Epoch, index: usize, id: Digest) -> Arc<AcceptanceCertificate> {
    Arc::new(AcceptanceCertificate {
        epoch,
        member: TestConsortium::get_member_name(index),
        submission_id: id,
        gap: (id == PARTIAL_ID).then_some(Gap::Epoch),
        signatures: BTreeMap::new(),
    })
}

impl ProtocolModel {
    pub fn new(scenario: Scenario) -> Self {
        let member_count = RELIABLE_MEMBER_COUNT + 1;
        let consortium =
            TestConsortium::with_groups(scenario.groups, member_count, |_| {}).consortium;
        let versions = Versions::new(consortium.clone());
        let mut model = Self {
            scenario,
            consortium,
            manifests: BTreeMap::new(),
            versions,
            plans: Mutex::default(),
        };
        let names = Vec::from_iter((0..member_count).map(TestConsortium::get_member_name));
        for epoch in model.list_epochs() {
            let certified = model.list_member_certificates(epoch).into_iter();
            // The last submission has no certificate, because its header has no gap.
            let variants = (certified.map(|it| Some((it.submission_id, it.gap))))
                .chain([None, Some((ID, Some(Gap::Epoch)))]);
            let manifests = variants.map(|variant| {
                let reliable = names[..RELIABLE_MEMBER_COUNT].iter().map(|name| (name, ID, None));
                let variant = variant.map(|(id, gap)| (&names[RELIABLE_MEMBER_COUNT], id, gap));
                let configuration_hash = model.consortium.get_configuration_hash(epoch);
                let manifest = Manifest::from_contributions(
                    epoch,
                    configuration_hash,
                    reliable.chain(variant),
                );
                (manifest.compute_hash(), Arc::new(manifest))
            });
            model.manifests.insert(epoch, manifests.collect());
        }
        model
    }

    pub fn list_epochs(&self) -> impl Iterator<Item = Epoch> + use<> {
        (0..self.scenario.epoch_count).map(|offset| FIRST + offset)
    }

    pub fn list_instances(&self) -> impl Iterator<Item = Instance> {
        let subjects = self.scenario.subjects;
        self.list_epochs()
            .flat_map(move |epoch| subjects.iter().map(move |&subject| Instance { epoch, subject }))
    }

    /// Returns the close of the last epoch.
    pub fn get_close_millis(&self) -> u64 {
        self.consortium.get_start_millis(FIRST + self.scenario.epoch_count)
    }

    /// Returns the certificates that [`Scenario::member`] can obtain.
    pub fn list_member_certificates(&self, epoch: Epoch) -> Vec<Arc<AcceptanceCertificate>> {
        let ids: &[Digest] = match self.scenario.member {
            Member::Absent => &[],
            Member::Healthy | Member::Late => &[ID],
            Member::Equivocating => &[ID, PARTIAL_ID],
        };
        ids.iter().map(|&id| create_certificate(epoch, RELIABLE_MEMBER_COUNT, id)).collect()
    }

    /// Returns the values that the faulty group signs for.
    pub fn list_values(&self, world: &World, Instance { epoch, subject }: Instance) -> Vec<Value> {
        if subject == Subject::Manifest {
            return self.manifests[&epoch].keys().copied().map(Value::Manifest).collect();
        }
        let find_hash = |group: &Arc<HonestGroup>| {
            group.state.get_open_epochs().get(&epoch)?.decided_manifest_hash
        };
        let results =
            world.groups.values().find_map(find_hash).into_iter().flat_map(|manifest_hash| {
                [BODY_HASH, FORGED_HASH]
                    .map(|hash| Value::Result { manifest_hash, body_hash: Some(hash) })
            });
        let fingerprints =
            self.versions.by_fingerprint.keys().filter(|_| !self.scenario.pools.is_empty());
        let add_versions = |value: Value| {
            fingerprints.clone().map(move |&it| value.replace_version(Some(it))).chain([value])
        };
        results.chain([Value::Failure]).flat_map(add_versions).collect()
    }

    /// Returns how many honest signatures complete a certificate that needs `quorum`.
    pub fn count_required_signers(&self, quorum: usize) -> usize {
        quorum
            - usize::from(self.scenario.faulty_group.is_some())
            - usize::from(self.scenario.weakening == Some(Weakening::Quorum))
    }

    /// Returns the views and values for which anyone can assemble a certificate of one phase.
    pub fn list_certificates(
        &self,
        world: &World,
        instance: Instance,
        create_content: fn(Value) -> Content,
    ) -> BTreeSet<(View, Value)> {
        let quorums = self.consortium.get_latest().get_quorums();
        let certified = world.transcript.list_statements(instance).filter_map(|signed| {
            let (Content::Prepare(value) | Content::Commit(value)) = signed.content else {
                return None;
            };
            let is_certified = signed.content == create_content(value)
                && world.transcript.count_signers(signed)
                    >= self.count_required_signers(value.get_quorum(quorums));
            is_certified.then_some((signed.view, value))
        });
        certified.collect()
    }

    fn create_initial_state(&self, id: GroupId) -> GroupState {
        let mut state = GroupState::new(self.consortium.get_genesis());
        for &(_, index) in self.scenario.pools.iter().filter(|(group, _)| *group == id) {
            state.apply_record(Record::AddProposal(self.versions.rivals[index].clone()));
        }
        for epoch in self.list_epochs() {
            for certificate in
                (0..RELIABLE_MEMBER_COUNT).map(|it| create_certificate(epoch, it, ID))
            {
                state.apply_record(Record::Certify { certificate, is_timely: true });
            }
            let member = TestConsortium::get_member_name(RELIABLE_MEMBER_COUNT);
            state.apply_record(Record::Announce { epoch, member });
            if !self.scenario.subjects.contains(&Subject::Manifest) {
                let manifest =
                    self.manifests[&epoch].values().min_by_key(|it| it.contributors.len());
                let keys = TestConsortium { consortium: self.consortium.clone() };
                keys.decide_manifest(&mut state, manifest.unwrap().clone());
            }
        }
        state
    }

    fn list_member_steps(&self, world: &World, steps: &mut Vec<Step>) {
        let is_healthy = self.scenario.member == Member::Healthy;
        // The faulty group withholds its acceptance, so a healthy member needs all honest ones.
        let has_certificate = !is_healthy || world.acceptances.len() == world.groups.len();
        let mut is_delivered = has_certificate;
        for (&id, group) in &world.groups {
            if is_healthy && !world.acceptances.contains(&id) {
                steps.push(Step::UploadShares(id));
            }
            let certificates = self.list_epochs().flat_map(|it| self.list_member_certificates(it));
            for certificate in
                certificates.filter(|it| has_certificate && !group.state.is_sealed(it.epoch))
            {
                is_delivered &=
                    group.state.is_certified(certificate.epoch, &certificate.member, ID);
                steps.push(Step::Commit(id, Record::Certify { certificate, is_timely: true }));
            }
        }
        // A healthy member reaches the two honest primaries before the seal deadline. If its certificate
        // needs an upload to the spare, that may take 2 s more.
        let is_timely = is_delivered || world.groups.len() > 2 && world.acceptances.len() >= 2;
        if [is_timely, is_delivered, false][world.offset_index] {
            steps.push(Step::AdvanceTime);
        }
    }

    fn list_instance_steps(
        &self,
        world: &World,
        group: &HonestGroup,
        instance: Instance,
        steps: &mut Vec<Step>,
    ) {
        let (id, epoch) = (group.id, instance.epoch);
        let Some(open) = group.state.get_open_epochs().get(&epoch) else { return };
        let agreement = open.get_agreement(instance.subject);
        if instance.subject == Subject::Manifest && agreement.decision.is_some() {
            return;
        }
        if instance.subject == Subject::Outcome
            && open.endorsement.is_none()
            && agreement.decision.is_none()
        {
            let result =
                open.manifest.as_ref().map(|_| LocalEndorsement::Publish { body_hash: BODY_HASH });
            let abort =
                self.scenario.has_timeouts.then_some(LocalEndorsement::Abort(AbortReason::Timeout));
            let endorsements = result.into_iter().chain(abort);
            steps.extend(
                endorsements.map(|endorsement| {
                    Step::Commit(id, Record::Endorsement { epoch, endorsement })
                }),
            );
        }
        let mut add_plan = |honest_senders, faulty_message, has_timer_expired| {
            steps.push(Step::Plan(
                id,
                PlannerInput { instance, honest_senders, faulty_message, has_timer_expired },
            ));
        };
        let mut subsets = vec![GroupSet::default()];
        for &other in world.groups.keys().filter(|&&other| other != id) {
            subsets.extend(subsets.clone().into_iter().map(|subset| subset.with(other)));
        }
        for message in self.list_faulty_messages(world, instance, agreement.view) {
            // Certificates and proposals take effect without any other group's statements.
            let count =
                if matches!(message, FaultyMessage::Support(_)) { subsets.len() } else { 1 };
            subsets[..count]
                .iter()
                .for_each(|&subset| add_plan(subset, Some(message.clone()), false));
        }
        subsets.iter().for_each(|&subset| add_plan(subset, None, false));
        add_plan(GroupSet::default(), None, true);
    }

    /// Returns a store with every group's fence report. The faulty group claims to have no fence.
    fn create_store(&self, world: &World, state: &GroupState) -> StatementStore {
        let mut store = StatementStore::default();
        for id in self.scenario.groups {
            let end_epoch =
                world.groups.get(&id).map_or(Some(FIRST), |it| it.statement_set.fence_end_epoch);
            store.insert_fence_report(id, end_epoch, state);
        }
        store
    }

    fn sign_state(&self, world: &World, id: GroupId, state: GroupState) -> Arc<HonestGroup> {
        let store = self.create_store(world, &state);
        let history = self.versions.get_history(&state);
        HonestGroup::sign_state(id, state, &store, &history)
    }

    fn run_planner(
        &self,
        world: &World,
        group: &Arc<HonestGroup>,
        input: &PlannerInput,
    ) -> Arc<HonestGroup> {
        let PlannerInput { instance, honest_senders, ref faulty_message, has_timer_expired } =
            *input;
        let (epoch, mut store) = (instance.epoch, self.create_store(world, &group.state));
        for sender in honest_senders.with(group.id) {
            world.groups[&sender].send_statements(group, &mut store);
        }
        self.list_member_certificates(epoch)
            .into_iter()
            .for_each(|it| store.insert_certificate(it));
        if let Some((message, sender)) = faulty_message.as_ref().zip(self.scenario.faulty_group) {
            let statements = self.create_faulty_statements(message, sender, instance, group);
            store.insert_statements(sender, epoch, &Arc::new(statements));
        }
        let view = group.state.get_open_epochs()[&epoch].get_agreement(instance.subject).view;
        let has_outcome = self.scenario.subjects.contains(&Subject::Outcome);
        let mut plan = Planner {
            unix_millis: self.get_close_millis() + OFFSETS_MILLIS[world.offset_index],
            leadership_millis: LEADERSHIP_MILLIS,
            view_timers: &ViewTimers::from_iter(has_timer_expired.then_some(((instance, view), 0))),
            tenure: sodalis_protocol::config::Tenure::UNLIMITED,
            min_outcome_epoch: if has_outcome { FIRST } else { Epoch(u64::MAX) },
            ..create_default_planner(
                group.id,
                &self.versions.get_history(&group.state),
                &group.state,
                &store,
            )
        }
        .create_plan();
        for record in &mut plan.records {
            match (record, self.scenario.faulty_group) {
                (Record::Agree { record: AgreementRecord::EnterView(view), .. }, _)
                    if *view > self.scenario.max_view =>
                {
                    return group.clone();
                }
                // The faulty group can show its abort to anyone, so the choice of endorsements adds
                // nothing.
                (Record::AddFailureEndorsements { epoch, endorsements }, Some(faulty_group)) => {
                    *endorsements = vec![create_abort_endorsement(*epoch, faulty_group)];
                }
                _ => {}
            }
        }
        let bodies = plan.missing_bodies.into_keys();
        plan.records
            .extend(bodies.map(|(epoch, body_hash)| Record::StoreBody { epoch, body_hash }));
        if plan.records.is_empty() {
            return group.clone();
        }
        self.sign_state(world, group.id, group.apply_records(plan.records))
    }

    fn plan_with_cache(
        &self,
        world: &World,
        id: GroupId,
        input: &PlannerInput,
    ) -> Arc<HonestGroup> {
        let groups = Vec::from_iter(world.groups.values().map(|group| {
            let is_heard = input.honest_senders.with(id).contains(&group.id);
            (group.statement_set.fence_end_epoch, is_heard.then_some(group))
        }));
        let (key, mut plans) = (
            compute_fingerprint(&(id, groups, world.offset_index, input)),
            self.plans.lock().unwrap(),
        );
        if let Some(known) = plans.get(&key) {
            return known.clone();
        }
        // Equal groups share their memory.
        let next = self.run_planner(world, &world.groups[&id], input);
        let next = plans.entry(compute_fingerprint(&next)).or_insert(next).clone();
        plans.insert(key, next.clone());
        next
    }

    fn restart_group(&self, id: GroupId) -> GroupState {
        let mut state = self.create_initial_state(id);
        if self.scenario.weakening != Some(Weakening::Fence) {
            state.apply_record(Record::Fence(FenceRecord::Begin {
                incarnation: 1,
                is_state_empty: false,
            }));
            let end = state.get_fence().plan_end(self.get_close_millis(), &self.consortium);
            state.apply_record(Record::Fence(end.unwrap()));
        }
        state
    }
}

impl Model for ProtocolModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let Scenario { groups, faulty_group, member, .. } = self.scenario;
        let store = StatementStore::default();
        let groups = (groups.into_iter().filter(|&id| Some(id) != faulty_group)).map(|id| {
            (
                id,
                HonestGroup::sign_state(
                    id,
                    self.create_initial_state(id),
                    &store,
                    &self.consortium,
                ),
            )
        });
        vec![World {
            groups: groups.collect(),
            transcript: Arc::default(),
            acceptances: GroupSet::default(),
            offset_index: if member == Member::Healthy { 0 } else { OFFSETS_MILLIS.len() - 1 },
            restart_count: 0,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        self.list_member_steps(world, steps);
        for group in world.groups.values() {
            self.list_instances()
                .for_each(|instance| self.list_instance_steps(world, group, instance, steps));
            if world.restart_count < self.scenario.restart_count
                && !group.statement_set.epochs.is_empty()
            {
                steps.push(Step::Restart(group.id));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let World { mut acceptances, offset_index, mut restart_count, .. } = *world;
        let group = match step {
            Step::AdvanceTime => {
                return Some(World { offset_index: offset_index + 1, ..world.clone() });
            }
            Step::UploadShares(id) => {
                let member = TestConsortium::get_member_name(RELIABLE_MEMBER_COUNT);
                let accept =
                    Record::Accept { epoch: FIRST, member: member.clone(), submission_id: ID };
                let state = world.groups[&id].apply_records([accept]);
                acceptances =
                    state.is_accepted(FIRST, &member, ID).then(|| acceptances.with(id))?;
                if self.scenario.weakening == Some(Weakening::CertificateWait) {
                    return Some(World { acceptances, ..world.clone() });
                }
                self.sign_state(world, id, state)
            }
            Step::Commit(id, record) => {
                self.sign_state(world, id, world.groups[&id].apply_records([record]))
            }
            Step::Restart(id) => {
                restart_count += 1;
                self.sign_state(world, id, self.restart_group(id))
            }
            Step::Plan(id, input) => self.plan_with_cache(world, id, &input),
        };
        if group == world.groups[&group.id] {
            return None;
        }
        let mut next = World { acceptances, restart_count, ..world.clone() };
        Arc::make_mut(&mut next.transcript).record_statements(&group);
        next.groups.insert(group.id, group);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        super::properties::list_properties()
    }
}
