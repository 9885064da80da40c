//! An exhaustive search of the cross-group protocol, driving the product's own state machine,
//! statement signer and planner.
//!
//! Statement sets are repeated and may be lost, so a group may act on any earlier statements of its
//! peers, or on none. That covers loss, delay, reordering, outages and leader changes without a
//! message queue. A lying group has no state: it signs anything, for any receiver.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, RwLock};

use sodalis_protocol::epoch::{
    EpochStatements, GroupState, LocalVote, Planner, Record, Seal, StatementSigner, StatementStore,
    UnsignedEntry,
};
use sodalis_protocol::ledger::{
    AbortReason, Contributors, Decision, EntryApproval, Manifest, Outcome, Vote,
};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{
    Consortium, Digest, Epoch, Gap, GroupId, GroupSet, Party, Signature, Signed,
};
use stateright::{Checker, HasDiscoveries, Model, Property};

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
const FAULTY_GROUP: GroupId = GroupId::C;
/// These members reach every honest group, so one more decides between withheld and published.
const RELIABLE_MEMBER_COUNT: usize = 4;

/// The id of a header with `Gap::Epoch`.
const PARTIAL_ID: Digest = Digest([2; 32]);

/// A member index and a submission id. Two ids model a member that equivocates.
type Submission = (usize, u8);

struct Scenario {
    consortium: Arc<Consortium>,
    has_faulty_group: bool,
    start: Start,
    /// For each epoch, the submissions that may or may not reach each group.
    submissions: Vec<Vec<Submission>>,
    signed_states: RwLock<HashMap<(GroupId, GroupState), Statements>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Start {
    BeforeUploads,
    /// Skips the steps that concern one epoch alone, to keep larger scenarios searchable.
    AfterEvaluation,
}

type Statements = BTreeMap<Epoch, Arc<EpochStatements>>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Group {
    state: GroupState,
    /// Every statement that has ever left the group.
    statements: Statements,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    groups: Vec<Group>,
    closed_epoch_count: u64,
    evaluated: BTreeSet<(Epoch, Digest)>,
    has_contradiction: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    CloseEpoch,
    Evaluate(Arc<Manifest>),
    Apply(GroupId, Record),
}

/// The statement store takes verified statements, so the faulty group's need no real signature.
fn forge_signature<T>(statement: T) -> Signed<T> {
    Signed { statement, signature: Signature([0; 64]) }
}

fn convert_submission((member_index, id): Submission) -> (sodalis_protocol::Name, Digest) {
    (TestConsortium::get_member_name(member_index), Digest([id; 32]))
}

fn create_accept(epoch: Epoch, submission: Submission) -> Record {
    let (member, submission_id) = convert_submission(submission);
    Record::Accept {
        epoch,
        member,
        submission_id,
        gap: (submission_id == PARTIAL_ID).then_some(Gap::Epoch),
    }
}

impl Scenario {
    fn list_epochs(&self) -> impl Iterator<Item = Epoch> + use<> {
        (0..self.submissions.len() as u64).map(|offset| FIRST_EPOCH + offset)
    }

    fn sign_state(&self, group: GroupId, state: &GroupState) -> Statements {
        let key = (group, state.clone());
        if let Some(statements) = self.signed_states.read().unwrap().get(&key) {
            return statements.clone();
        }
        let keyring = TestConsortium::get_keyring(&Party::Group(group));
        let statement_set =
            StatementSigner::new(group).sign_state(state, &self.consortium, &keyring);
        self.signed_states
            .write()
            .unwrap()
            .entry(key)
            .or_insert(statement_set.unwrap().epochs)
            .clone()
    }

    /// Returns what the faulty group may show about `epoch` in one step.
    fn list_faulty_statements(&self, world: &World, epoch: Epoch) -> Vec<EpochStatements> {
        let group = FAULTY_GROUP;
        let submissions = &self.submissions[(epoch.0 - FIRST_EPOCH.0) as usize];
        let seals = (0..1u32 << submissions.len()).flat_map(|mask| {
            let chosen = submissions.iter().enumerate().filter(|(bit, _)| mask >> bit & 1 == 1);
            let accepted: Contributors = chosen.map(|(_, id)| convert_submission(*id)).collect();
            // The flags are all true or all inverted.
            [false, true].map(|is_inverted| {
                let flagged = accepted.iter().filter(|(_, id)| (**id == PARTIAL_ID) != is_inverted);
                let gaps = flagged.map(|(member, _)| (member.clone(), Gap::Epoch)).collect();
                let seal = Seal { epoch, group, accepted: accepted.clone(), gaps };
                EpochStatements { seal: Some(forge_signature(seal)), ..Default::default() }
            })
        });
        let honest = || world.groups.iter().filter_map(|group| group.statements.get(&epoch));
        let abort = Decision::Abort(AbortReason::Timeout);
        let decisions = honest().filter_map(|statements| Some(statements.vote.as_ref()?.decision));
        let votes = decisions.chain([abort, Decision::Commit(Digest([9; 32]))]).map(|decision| {
            EpochStatements {
                vote: Some(forge_signature(Vote { epoch, group, decision })),
                ..Default::default()
            }
        });
        let approvals = honest().filter_map(|statements| {
            let approval = EntryApproval { group, ..statements.approval.as_ref()?.statement };
            Some(EpochStatements {
                approval: Some(forge_signature(approval)),
                ..Default::default()
            })
        });
        seals.chain(votes).chain(approvals).collect()
    }

    /// Returns the statement stores that `receiver` may have for `epoch`.
    fn list_stores(&self, world: &World, receiver: GroupId, epoch: Epoch) -> Vec<StatementStore> {
        let mut stores = vec![StatementStore::default()];
        for sender in GroupSet::THREE {
            let views = match world.groups.get(sender.get_index()) {
                None => self.list_faulty_statements(world, epoch),
                Some(group) => {
                    let all = group.statements.get(&epoch).map(|all| (**all).clone());
                    let all = all.unwrap_or_default();
                    let unsigned = EpochStatements {
                        approval: None,
                        relayed_votes: Vec::new(),
                        ..all.clone()
                    };
                    let unvoted = EpochStatements { vote: None, ..unsigned.clone() };
                    let mut views = vec![all, unsigned, unvoted];
                    views.dedup();
                    views.truncate(if sender == receiver { 1 } else { 3 });
                    views
                }
            };
            let views: Vec<_> = views.into_iter().map(Arc::new).collect();
            let extended = stores.iter().flat_map(|store| {
                views.iter().map(|view| {
                    let mut store = store.clone();
                    store.insert_statements(sender, epoch, view);
                    store
                })
            });
            stores = extended.collect();
        }
        stores
    }

    fn list_records(&self, world: &World, group: GroupId, epoch: Epoch) -> Vec<Record> {
        let state = &world.groups[group.get_index()].state;
        let offset = epoch.0 - FIRST_EPOCH.0;
        let accepts = self.submissions[offset as usize].iter().map(|id| create_accept(epoch, *id));
        let mut records: Vec<_> = accepts.collect();
        let is_closed = offset < world.closed_epoch_count;
        let last_close_millis =
            self.consortium.get_start_millis(FIRST_EPOCH + world.closed_epoch_count);
        for store in self.list_stores(world, group, epoch) {
            let planner = Planner {
                group,
                consortium: &self.consortium,
                state,
                store: &store,
                unix_millis: last_close_millis + 4_000,
                leadership_millis: u64::MAX,
                queue: &BTreeMap::new(),
                silent_groups: Default::default(),
                min_outcome_epoch: Default::default(),
            };
            records.extend(planner.plan_records());
        }
        if is_closed {
            // Deadlines and failed checks may strike at any time after the close.
            records.push(Record::Seal { epoch });
            records.push(Record::Vote { epoch, vote: LocalVote::Abort(AbortReason::Timeout) });
            records.extend(self.list_stale_records(state, epoch));
        }
        let manifest = state.get_open_epochs().get(&epoch).and_then(|open| open.manifest.as_ref());
        if let Some(body_hash) = manifest.map(|manifest| manifest.compute_hash())
            && world.evaluated.contains(&(epoch, body_hash))
        {
            records.push(Record::Vote { epoch, vote: LocalVote::Publish { body_hash } });
        }
        records
    }

    /// Returns records that a deposed leader planned from other statements, and that commit late.
    fn list_stale_records(&self, state: &GroupState, epoch: Epoch) -> Vec<Record> {
        let Some(open) = state.get_open_epochs().get(&epoch).filter(|_| self.has_faulty_group)
        else {
            return Vec::new();
        };
        let manifest = open.manifest.iter().map(|manifest| {
            let mut smaller = (**manifest).clone();
            smaller.contributors.pop_last();
            Record::Manifest(Arc::new(smaller))
        });
        let unsigned_entry = open.unsigned_entry.iter().map(|unsigned_entry| {
            Record::Finalize(UnsignedEntry { outcome: Outcome::Failed, ..unsigned_entry.clone() })
        });
        manifest.chain(unsigned_entry).collect()
    }

    /// Erases the choice of justifying votes and signatures, which multiplies equivalent states.
    /// A faulty group can justify a failure to anyone, so relayed votes add nothing.
    fn normalize_record(&self, mut record: Record) -> Record {
        match &mut record {
            Record::Finalize(unsigned_entry)
                if self.has_faulty_group && unsigned_entry.outcome == Outcome::Failed =>
            {
                let decision = Decision::Abort(AbortReason::Timeout);
                unsigned_entry.votes = vec![forge_signature(Vote {
                    epoch: unsigned_entry.epoch,
                    group: FAULTY_GROUP,
                    decision,
                })];
            }
            Record::Adopt(entry) => (entry.signatures, entry.votes) = Default::default(),
            _ => {}
        }
        record
    }

    fn find_common_manifest(&self, world: &World, epoch: Epoch) -> Option<Arc<Manifest>> {
        let find_manifest =
            |group: &Group| group.state.get_open_epochs().get(&epoch)?.manifest.clone();
        let manifest = find_manifest(&world.groups[0])?;
        let is_common =
            world.groups.iter().all(|group| find_manifest(group).as_ref() == Some(&manifest));
        (is_common && manifest.is_evaluated(&self.consortium)).then_some(manifest)
    }

    /// Returns the hashes for which anyone could assemble a valid entry.
    fn list_valid_hashes(&self, world: &World, epoch: Epoch) -> BTreeSet<Digest> {
        let approvals: Vec<_> = (world.groups.iter())
            .filter_map(|group| group.statements.get(&epoch))
            .filter_map(|statements| {
                let is_failed =
                    sodalis_protocol::ledger::find_failure_votes(&statements.relayed_votes)
                        .is_some();
                Some((statements.approval.as_ref()?.entry_hash, if is_failed { 2 } else { 3 }))
            })
            .collect();
        let count_signatures = |hash| {
            approvals.iter().filter(|(other, _)| *other == hash).count()
                + usize::from(self.has_faulty_group)
        };
        let valid =
            approvals.iter().filter(|(hash, required)| count_signatures(*hash) >= *required);
        valid.map(|(hash, _)| *hash).collect()
    }

    fn is_finished(&self, world: &World) -> bool {
        let end = FIRST_EPOCH + self.submissions.len() as u64;
        world.groups.iter().all(|group| group.state.get_head().next_epoch == end)
    }
}

/// Keeps `earlier` if `later` omits it, and reports whether the two differ.
fn merge_statement<T: PartialEq + Clone>(earlier: &mut Option<T>, later: &Option<T>) -> bool {
    later.as_ref().is_some_and(|later| earlier.get_or_insert_with(|| later.clone()) != later)
}

fn list_final_outcomes(world: &World) -> impl Iterator<Item = (Epoch, &Outcome)> {
    let epochs = world.groups.iter().flat_map(|group| group.state.get_final_epochs());
    epochs.map(|(epoch, state)| (*epoch, &state.entry.outcome))
}

fn count_full_contributors(manifest: &Manifest) -> usize {
    manifest.contributors.values().filter(|id| **id != PARTIAL_ID).count()
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut state = GroupState::new(self.consortium.get_genesis());
        let mut evaluated = BTreeSet::new();
        for epoch in self.list_epochs() {
            for index in 0..RELIABLE_MEMBER_COUNT {
                state.apply_record(create_accept(epoch, (index, 1)));
            }
            // Its absence extends the seal, unless the other groups' seals include it.
            let member = TestConsortium::get_member_name(RELIABLE_MEMBER_COUNT);
            state.apply_record(Record::Announce { epoch, member });
            if self.start == Start::AfterEvaluation {
                state.apply_record(create_accept(epoch, (RELIABLE_MEMBER_COUNT, 1)));
                state.apply_record(Record::Seal { epoch });
                let manifest = Manifest {
                    epoch,
                    configuration_hash: self.consortium.get_configuration_hash(epoch),
                    contributors: state.find_accepted(epoch).unwrap().clone(),
                    gaps: [].into(),
                };
                evaluated.insert((epoch, manifest.compute_hash()));
                state.apply_record(Record::Manifest(Arc::new(manifest)));
            }
        }
        let groups = GroupSet::THREE.into_iter().take(3 - usize::from(self.has_faulty_group));
        let groups = groups
            .map(|id| Group { statements: self.sign_state(id, &state), state: state.clone() });
        let closed_epoch_count = evaluated.len() as u64;
        vec![World {
            groups: groups.collect(),
            closed_epoch_count,
            evaluated,
            has_contradiction: false,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.closed_epoch_count < self.submissions.len() as u64 {
            steps.push(Step::CloseEpoch);
        }
        for epoch in self.list_epochs() {
            steps.extend(self.find_common_manifest(world, epoch).map(Step::Evaluate));
            for group in GroupSet::THREE.into_iter().take(world.groups.len()) {
                for record in self.list_records(world, group, epoch) {
                    let step = Step::Apply(group, self.normalize_record(record));
                    if !steps.contains(&step) {
                        steps.push(step);
                    }
                }
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            Step::CloseEpoch => next.closed_epoch_count += 1,
            Step::Evaluate(manifest) => {
                next.evaluated.insert((manifest.epoch, manifest.compute_hash()));
            }
            Step::Apply(id, record) => {
                let group = &mut next.groups[id.get_index()];
                group.state.apply_record(group.state.abbreviate_record(record));
                for (epoch, later) in self.sign_state(id, &group.state) {
                    let earlier = Arc::make_mut(group.statements.entry(epoch).or_default());
                    next.has_contradiction |= merge_statement(&mut earlier.seal, &later.seal)
                        | merge_statement(&mut earlier.vote, &later.vote)
                        | merge_statement(&mut earlier.approval, &later.approval);
                    earlier.relayed_votes.clone_from(&later.relayed_votes);
                }
            }
        }
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no group contradicts its statements", |_, world: &World| {
                !world.has_contradiction
            }),
            Property::always(
                "an epoch has at most one valid entry",
                |model: &Self, world: &World| {
                    model
                        .list_epochs()
                        .all(|epoch| model.list_valid_hashes(world, epoch).len() <= 1)
                },
            ),
            Property::always("an epoch evaluates at most one manifest", |_, world: &World| {
                world.evaluated.iter().is_sorted_by(|first, second| first.0 < second.0)
            }),
            Property::always(
                "no entry is valid before its close",
                |model: &Self, world: &World| {
                    let mut unclosed = model.list_epochs().skip(world.closed_epoch_count as usize);
                    unclosed.all(|epoch| model.list_valid_hashes(world, epoch).is_empty())
                },
            ),
            Property::always("groups adopt only the valid entry", |model: &Self, world: &World| {
                let mut epochs =
                    world.groups.iter().flat_map(|group| group.state.get_final_epochs());
                epochs.all(|(epoch, state)| {
                    model.list_valid_hashes(world, *epoch).contains(&state.entry.hash)
                })
            }),
            Property::always(
                "a result includes every acknowledged submission",
                |_, world: &World| {
                    list_final_outcomes(world).all(|(epoch, outcome)| {
                        let seals = || {
                            world.groups.iter().filter_map(|group| group.state.find_accepted(epoch))
                        };
                        outcome.get_manifest().is_none_or(|manifest| {
                            seals().flatten().all(|(member, id)| {
                                manifest.contributors.get(member) == Some(id)
                                    || seals().any(|seal| seal.get(member) != Some(id))
                            })
                        })
                    })
                },
            ),
            Property::always("only enough contributors are published", |_, world: &World| {
                list_final_outcomes(world).all(|(_, outcome)| match outcome {
                    Outcome::Published { manifest, .. } => count_full_contributors(manifest) >= 5,
                    Outcome::Withheld { manifest } => count_full_contributors(manifest) < 5,
                    Outcome::Failed => true,
                })
            }),
            Property::always(
                "a contributor is partial if its header says so",
                |_, world: &World| {
                    let mut manifests =
                        list_final_outcomes(world).flat_map(|(_, end)| end.get_manifest());
                    manifests.all(|manifest| {
                        let flagged =
                            manifest.contributors.iter().filter(|(_, id)| **id == PARTIAL_ID);
                        flagged.map(|(member, _)| member).eq(manifest.gaps.keys())
                    })
                },
            ),
            Property::always("no deadlock", |model: &Self, world: &World| {
                model.is_finished(world) || !model.next_states(world).is_empty()
            }),
            Property::sometimes("every epoch is published", |model: &Self, world: &World| {
                model.is_finished(world)
                    && list_final_outcomes(world)
                        .all(|(_, outcome)| outcome.get_body_hash().is_some())
            }),
        ]
    }
}

fn check_scenario(has_faulty_group: bool, start: Start, submissions: Vec<Vec<Submission>>) {
    let consortium = TestConsortium::new(6).consortium;
    let scenario = Scenario {
        consortium,
        has_faulty_group,
        start,
        submissions,
        signed_states: RwLock::default(),
    };
    let thread_count = std::thread::available_parallelism().unwrap().get().min(8);
    let checker = scenario
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .threads(thread_count)
        .spawn_bfs()
        .join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn one_epoch_is_safe_with_a_faulty_group_and_an_equivocating_member() {
    check_scenario(true, Start::BeforeUploads, vec![vec![(4, 1), (4, 2), (5, 1)]]);
}

#[test]
fn one_epoch_finishes_with_three_honest_groups() {
    check_scenario(false, Start::AfterEvaluation, vec![Vec::new()]);
}

#[test]
fn two_epochs_keep_one_chain_with_a_faulty_group() {
    check_scenario(true, Start::AfterEvaluation, vec![Vec::new(); 2]);
}

#[test]
#[ignore = "takes about a CPU-minute"]
fn one_epoch_finishes_with_three_honest_groups_from_the_first_upload() {
    check_scenario(false, Start::BeforeUploads, vec![vec![(4, 1)]]);
}
