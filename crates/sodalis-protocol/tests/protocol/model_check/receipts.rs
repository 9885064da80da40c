//! Adds acceptances and receipts to the model of the manifest agreement.
//!
//! The member uploads any of its submissions to any group, at any time. The faulty group signs every
//! acceptance and receipt, and every honest group has durable shares as soon as it accepts.

use std::collections::BTreeSet;

use sodalis_protocol::agreement::{Instance, Subject};
use sodalis_protocol::epoch::{GroupState, Record};
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Digest, GroupId, GroupSet, Name};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::model::{ProtocolModel, RELIABLE_MEMBER_COUNT, Step, World};
use super::transcript::Content;
use super::{MANIFEST, Member, Scenario};
use crate::group::FIRST;

const COUNTED: &str = "every decided manifest has a submission with three receipts";
const THREE_GROUPS: Scenario = Scenario { groups: GroupSet::THREE, ..MANIFEST };

/// Returns whether a group gives a receipt for a submission before the manifest is decided.
type ReceiptRule = fn(&GroupState, &Name, Digest) -> bool;

struct ReceiptModel {
    protocol: ProtocolModel,
    gives_early_receipt: ReceiptRule,
    member: Name,
    submission_ids: Vec<Digest>,
}

/// The sets have what the honest groups have ever signed, by submission.
#[derive(Clone, Debug, PartialEq, Hash)]
struct ReceiptWorld {
    world: World,
    acceptances: BTreeSet<(Digest, GroupId)>,
    receipts: BTreeSet<(Digest, GroupId)>,
}

impl ReceiptModel {
    fn has_quorum(&self, signed: &BTreeSet<(Digest, GroupId)>, id: Digest, quorum: usize) -> bool {
        signed.iter().filter(|it| it.0 == id).count()
            >= self.protocol.count_required_signers(quorum)
    }

    /// Returns the submissions with three receipts. The protocol's model hands out the certificates from
    /// the start, so a state has none until the acceptances justify all of those.
    fn list_secured_ids(&self, state: &ReceiptWorld) -> Vec<Digest> {
        let (ids, quorums) =
            (&self.submission_ids, self.protocol.consortium.get_latest().get_quorums());
        let is_reachable =
            ids.iter().all(|&id| self.has_quorum(&state.acceptances, id, quorums.acceptance));
        let is_secured = |&id: &Digest| self.has_quorum(&state.receipts, id, quorums.certificate);
        ids.iter().copied().filter(|id| is_reachable && is_secured(id)).collect()
    }

    /// Returns the member's submission in each manifest that has a `Commit` certificate.
    fn list_counted_ids(&self, world: &World) -> Vec<Option<Digest>> {
        let instance = Instance { epoch: FIRST, subject: Subject::Manifest };
        let decisions =
            self.protocol.list_certificates(world, instance, Content::Commit).into_iter();
        let manifests = decisions
            .map(|(_, it)| &self.protocol.manifests[&FIRST][&it.get_manifest_hash().unwrap()]);
        manifests.map(|manifest| manifest.contributors.get(&self.member).copied()).collect()
    }
}

impl Model for ReceiptModel {
    type State = ReceiptWorld;
    type Action = Step;

    fn init_states(&self) -> Vec<ReceiptWorld> {
        let create_state =
            |world| ReceiptWorld { world, acceptances: [].into(), receipts: [].into() };
        self.protocol.init_states().into_iter().map(create_state).collect()
    }

    fn actions(&self, ReceiptWorld { world, .. }: &ReceiptWorld, steps: &mut Vec<Step>) {
        self.protocol.actions(world, steps);
        for &submission_id in &self.submission_ids {
            let record =
                Record::Accept { epoch: FIRST, member: self.member.clone(), submission_id };
            steps.extend(world.groups.keys().map(|&group| Step::Commit(group, record.clone())));
        }
    }

    fn next_state(&self, state: &ReceiptWorld, step: Step) -> Option<ReceiptWorld> {
        let world = self.protocol.next_state(&state.world, step)?;
        let mut next = ReceiptWorld { world, ..state.clone() };
        for (&group, honest) in &next.world.groups {
            for &id in &self.submission_ids {
                let (state, member) = (&honest.state, &self.member);
                next.acceptances
                    .extend(state.is_accepted(FIRST, member, id).then_some((id, group)));
                let has_receipt = match state.find_verdict(FIRST, member, id) {
                    Some(verdict) => verdict == Verdict::Accepted,
                    None => (self.gives_early_receipt)(state, member, id),
                };
                next.receipts.extend(has_receipt.then_some((id, group)));
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(COUNTED, |model, state| {
                let counted_ids = model.list_counted_ids(&state.world);
                (model.list_secured_ids(state).into_iter())
                    .all(|id| counted_ids.iter().all(|counted| *counted == Some(id)))
            }),
            Property::<Self>::sometimes("a receipt precedes the manifest", |model, state| {
                !state.receipts.is_empty() && model.list_counted_ids(&state.world).is_empty()
            }),
            Property::<Self>::sometimes("a submission is secured and counted", |model, state| {
                !model.list_secured_ids(state).is_empty()
                    && !model.list_counted_ids(&state.world).is_empty()
            }),
        ]
    }
}

fn search_receipts(
    scenario: Scenario,
    gives_early_receipt: ReceiptRule,
) -> impl Checker<ReceiptModel> {
    let protocol = ProtocolModel::new(scenario);
    let certificates = protocol.list_member_certificates(FIRST);
    let submission_ids = certificates.iter().map(|it| it.submission_id).collect();
    let member = TestConsortium::get_member_name(RELIABLE_MEMBER_COUNT);
    let model = ReceiptModel { protocol, gives_early_receipt, member, submission_ids };
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states with receipts in {scenario:?}", checker.unique_state_count());
    checker
}

fn check_receipts(scenario: Scenario) {
    search_receipts(scenario, |state, member, id| {
        state.has_sealed_own_acceptance(FIRST, member, id)
    })
    .assert_properties();
}

#[test]
fn submission_with_the_receipts_of_three_groups_is_in_every_manifest() {
    check_receipts(THREE_GROUPS);
    check_receipts(Scenario { member: Member::Equivocating, ..THREE_GROUPS });
    check_receipts(Scenario { max_view: 0, restart_count: 2, ..THREE_GROUPS });
}

#[test]
#[ignore = "extended: takes some CPU-minutes"]
fn restarts_from_old_disks_drop_no_submission_with_three_receipts() {
    let scenario = Scenario { member: Member::Equivocating, ..THREE_GROUPS };
    check_receipts(Scenario { restart_count: 1, ..scenario });
    check_receipts(Scenario { max_view: 0, restart_count: 2, ..scenario });
}

#[test]
fn weakened_rules_are_caught() {
    let is_accepted: ReceiptRule = |state, member, id| state.is_accepted(FIRST, member, id);
    search_receipts(THREE_GROUPS, is_accepted).assert_any_discovery(COUNTED);
    let is_sealed: ReceiptRule = |state, member, id| {
        let open = &state.get_open_epochs()[&FIRST];
        let hash = open.manifest_agreement.input.and_then(|seal| seal.get_manifest_hash());
        hash.is_some_and(|hash| open.manifests[&hash].contributors.get(member) == Some(&id))
    };
    search_receipts(Scenario { member: Member::Equivocating, ..THREE_GROUPS }, is_sealed)
        .assert_any_discovery(COUNTED);
}
