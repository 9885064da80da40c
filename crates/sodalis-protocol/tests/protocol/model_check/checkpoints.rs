//! Adds restores and checkpoints to the model of the outcome agreement.
//!
//! A faulty operator may propose any checkpoint whose outcomes have certificates, at any time, and signs
//! all of them. An honest operator signs what its group accepts. No gateway uploads an entry, so an epoch
//! counts as published once anyone could assemble its entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sodalis_protocol::agreement::{Certificate, Instance, Subject};
use sodalis_protocol::config::Proposal;
use sodalis_protocol::epoch::Record;
use sodalis_protocol::ledger::{ChainHead, UnsignedEntry};
use sodalis_protocol::recovery::{CertifiedOutcome, Checkpoint, RecoveryRecord};
use sodalis_protocol::restart::FenceRecord;
use sodalis_protocol::{Digest, Epoch, GroupId, GroupSet};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::model::{ProtocolModel, Step, World};
use super::transcript::Content;
use super::{OUTCOME, SIZES, Scenario};
use crate::group::FIRST;

const UNIQUE: &str = "an epoch has at most one valid entry";
const FAULTY: Scenario = Scenario { max_view: 0, ..OUTCOME };
const HONEST: Scenario = Scenario { faulty_group: None, ..FAULTY };

/// A defect that the model plants, to show that it would find it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    /// An operator signs without its group's check.
    OutcomeCheck,
    /// A group continues the agreement after its operator has signed.
    Suspension,
    /// A group forgets which checkpoint it has accepted.
    RivalCheck,
    /// A restored group takes its old log for a current one.
    Declaration,
}

#[derive(Clone, Copy, Debug)]
struct Disaster {
    restore_count: usize,
    has_checkpoints: bool,
    /// The number of rival versions that a checkpoint may record.
    version_count: u64,
    weakening: Option<Weakening>,
}

const CHECKPOINTS: Disaster =
    Disaster { restore_count: 0, has_checkpoints: true, version_count: 2, weakening: None };
const RESTORE: Disaster = Disaster { restore_count: 1, has_checkpoints: false, ..CHECKPOINTS };

struct RecoveryModel {
    protocol: ProtocolModel,
    disaster: Disaster,
    rival_versions: Vec<Arc<Proposal>>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct RecoveryWorld {
    world: World,
    /// The honest signers of each checkpoint, by the epochs and hashes of its entries.
    signers: BTreeMap<Vec<(Epoch, Digest)>, GroupSet>,
}

#[derive(Clone, Debug, PartialEq)]
enum RecoveryStep {
    Protocol(Box<Step>),
    Restore(GroupId),
    Sign(GroupId, Arc<Checkpoint>),
}

impl RecoveryModel {
    fn get_end_epoch(&self) -> Epoch {
        FIRST + self.protocol.scenario.epoch_count
    }

    /// Returns every checkpoint from `base` until the end of the scenario that passes `verify_contents`.
    fn list_checkpoints(&self, world: &World, base: ChainHead) -> Vec<Checkpoint> {
        let mut checkpoints =
            vec![Checkpoint { resume_epoch: self.get_end_epoch(), ..Checkpoint::new(base) }];
        for epoch in self.protocol.list_epochs().filter(|&epoch| epoch >= base.next_epoch) {
            let (instance, earlier) =
                (Instance { epoch, subject: Subject::Outcome }, checkpoints.clone());
            for (view, value) in self.protocol.list_certificates(world, instance, Content::Commit) {
                let outcome = CertifiedOutcome {
                    decision: Certificate { view, value, signatures: BTreeMap::new() },
                    manifest: (value.get_manifest_hash())
                        .map(|hash| self.protocol.manifests[&epoch][&hash].clone()),
                    proposal: None,
                };
                for mut checkpoint in earlier.clone() {
                    checkpoint.outcomes.insert(epoch, outcome.clone());
                    checkpoints.push(checkpoint);
                }
            }
        }
        checkpoints
    }

    fn list_approved_entries(&self, world: &World) -> BTreeSet<(Epoch, Digest)> {
        let (consortium, transcript) = (&self.protocol.consortium, &world.transcript);
        let is_approved = |entry: &UnsignedEntry| {
            let quorum = entry.get_signature_count(consortium.get_latest().get_quorums());
            let instance = Instance { epoch: entry.epoch, subject: Subject::Outcome };
            let statements = transcript.list_statements(instance);
            statements.filter(|it| it.content == Content::Approval(entry.hash)).count()
                >= self.protocol.count_required_signers(quorum)
        };
        let chains = self.list_checkpoints(world, consortium.get_genesis());
        let entries = chains.iter().flat_map(Checkpoint::list_unsigned_entries);
        entries.filter(is_approved).map(|entry| (entry.epoch, entry.hash)).collect()
    }

    fn list_checkpoint_entries(&self, state: &RecoveryWorld) -> BTreeSet<(Epoch, Digest)> {
        let signer_count = self.protocol.count_required_signers(3);
        let complete = state.signers.iter().filter(|(_, signers)| signers.len() >= signer_count);
        complete.flat_map(|(entries, _)| entries.clone()).collect()
    }

    fn take_steps(&self, world: &World, steps: impl IntoIterator<Item = Step>) -> World {
        (steps.into_iter()).fold(world.clone(), |world, step| {
            self.protocol.next_state(&world, step).unwrap_or(world)
        })
    }
}

impl Model for RecoveryModel {
    type State = RecoveryWorld;
    type Action = RecoveryStep;

    fn init_states(&self) -> Vec<RecoveryWorld> {
        let worlds = self.protocol.init_states().into_iter();
        worlds.map(|world| RecoveryWorld { world, signers: BTreeMap::new() }).collect()
    }

    fn actions(&self, RecoveryWorld { world, .. }: &RecoveryWorld, steps: &mut Vec<RecoveryStep>) {
        let mut protocol_steps = Vec::new();
        self.protocol.actions(world, &mut protocol_steps);
        steps.extend(protocol_steps.into_iter().map(|step| RecoveryStep::Protocol(step.into())));
        for (&id, group) in &world.groups {
            if world.restart_count < self.disaster.restore_count {
                steps.push(RecoveryStep::Restore(id));
            }
            let base = group.state.get_head();
            if self.disaster.has_checkpoints && base.next_epoch < self.get_end_epoch() {
                let mut checkpoints = self.list_checkpoints(world, base);
                let failures = checkpoints[0].clone();
                let rivals = self.rival_versions.iter().cloned().map(Some);
                checkpoints
                    .extend(rivals.map(|proposal| Checkpoint { proposal, ..failures.clone() }));
                let checkpoints = checkpoints.into_iter();
                steps.extend(checkpoints.map(|it| RecoveryStep::Sign(id, Arc::new(it))));
            }
        }
    }

    fn next_state(&self, state: &RecoveryWorld, step: RecoveryStep) -> Option<RecoveryWorld> {
        let (mut signers, weakening) = (state.signers.clone(), self.disaster.weakening);
        let end_epoch = self.get_end_epoch();
        let world = match step {
            RecoveryStep::Protocol(step) => self.protocol.next_state(&state.world, *step)?,
            RecoveryStep::Restore(id) => {
                let (incarnation, is_state_empty) = (2, weakening != Some(Weakening::Declaration));
                let fence = [
                    FenceRecord::Begin { incarnation, is_state_empty },
                    FenceRecord::End { incarnation, restart_millis: 0, end_epoch },
                ];
                let commits = fence.map(|record| Step::Commit(id, Record::Fence(record)));
                self.take_steps(&state.world, [Step::Restart(id)].into_iter().chain(commits))
            }
            RecoveryStep::Sign(id, checkpoint) => {
                if weakening != Some(Weakening::OutcomeCheck) {
                    state.world.groups[&id].state.check_checkpoint(&checkpoint).ok()?;
                }
                let entries = checkpoint.list_unsigned_entries();
                let groups = signers.entry(entries.map(|it| (it.epoch, it.hash)).collect());
                let groups = groups.or_default();
                *groups = groups.with(id);
                let record = match weakening {
                    Some(Weakening::Suspension) => None,
                    Some(Weakening::RivalCheck) => Some(RecoveryRecord::Suspend { end_epoch }),
                    _ => Some(RecoveryRecord::Accept(checkpoint)),
                };
                self.take_steps(
                    &state.world,
                    record.map(|it| Step::Commit(id, Record::Recovery(it))),
                )
            }
        };
        Some(RecoveryWorld { world, signers })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(UNIQUE, |model, state| {
                let entries = &model.list_approved_entries(&state.world)
                    | &model.list_checkpoint_entries(state);
                entries.iter().is_sorted_by(|first, second| first.0 < second.0)
            }),
            Property::<Self>::sometimes(
                "a checkpoint or a restore follows an entry",
                |model, state| {
                    let mut entries = model.list_approved_entries(&state.world);
                    if model.disaster.has_checkpoints {
                        entries = &entries & &model.list_checkpoint_entries(state);
                    }
                    !entries.is_empty() && state.world.restart_count == model.disaster.restore_count
                },
            ),
        ]
    }
}

fn search_disaster(scenario: Scenario, disaster: Disaster) -> impl Checker<RecoveryModel> {
    let protocol = ProtocolModel::new(scenario);
    let create_version =
        |epoch| Proposal::new(protocol.consortium.get_latest().create_successor(epoch));
    let rival_versions = (0..disaster.version_count)
        .map(|offset| Arc::new(create_version(FIRST + offset)))
        .collect();
    let model = RecoveryModel { protocol, disaster, rival_versions };
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states in {disaster:?}, {scenario:?}", checker.unique_state_count());
    checker
}

#[test]
fn faulty_operator_gets_no_checkpoint_that_contradicts_an_entry_or_another_checkpoint() {
    for scenario in [
        Scenario { has_timeouts: false, ..FAULTY },
        Scenario { groups: GroupSet::THREE, ..OUTCOME },
    ] {
        search_disaster(scenario, CHECKPOINTS).assert_properties();
    }
}

#[test]
fn restored_groups_and_a_faulty_one_of_four_sign_no_second_entry() {
    let disaster = Disaster { restore_count: 3, ..RESTORE };
    search_disaster(FAULTY, disaster).assert_properties();
}

#[test]
fn checkpoint_keeps_the_outcomes_of_the_only_intact_group_of_three() {
    let scenario = Scenario { groups: GroupSet::THREE, has_timeouts: false, ..HONEST };
    search_disaster(scenario, Disaster { restore_count: 2, version_count: 0, ..CHECKPOINTS })
        .assert_properties();
}

#[test]
fn weakened_rules_are_caught() {
    for groups in SIZES {
        for weakening in [Weakening::OutcomeCheck, Weakening::Suspension, Weakening::RivalCheck] {
            let scenario = Scenario { groups, has_timeouts: false, ..FAULTY };
            search_disaster(scenario, Disaster { weakening: Some(weakening), ..CHECKPOINTS })
                .assert_any_discovery(UNIQUE);
        }
    }
    let weakening = Some(Weakening::Declaration);
    search_disaster(FAULTY, Disaster { weakening, ..RESTORE }).assert_any_discovery(UNIQUE);
}

#[test]
#[ignore = "takes some CPU-minutes; see docs/internals/development.md"]
fn large_scenarios_are_safe() {
    search_disaster(FAULTY, CHECKPOINTS).assert_properties();
    let scenario =
        Scenario { groups: GroupSet::THREE, epoch_count: 2, has_timeouts: false, ..FAULTY };
    search_disaster(scenario, CHECKPOINTS).assert_properties();
    let scenario = Scenario { groups: GroupSet::THREE, ..HONEST };
    search_disaster(scenario, Disaster { restore_count: 2, version_count: 1, ..CHECKPOINTS })
        .assert_properties();
}
