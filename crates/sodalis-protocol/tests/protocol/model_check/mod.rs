//! Searches the protocol between the groups, on the product's own state machine, signer and planner.
//!
//! Statement sets are repeated and may be lost, so in each step a leader acts on the statements of any
//! subset of the honest groups, and on any message of the faulty group. That group relays every
//! certificate that old statements allow, and any timer may expire at any time.
//!
//! Small scenarios are searched exhaustively. Random walks cover whole epochs with more views, and also
//! check that the honest groups can finish from where a walk ends.

mod checkpoints;
mod faulty_group;
mod group;
mod handovers;
mod liveness;
mod model;
mod properties;
mod receipts;
mod transcript;
pub mod versions;
mod window_walk;

use sodalis_protocol::agreement::{Subject, View};
use sodalis_protocol::{GroupId, GroupSet};
use stateright::{Checker, Expectation, HasDiscoveries, Model};

use group::compute_fingerprint;
use model::ProtocolModel;
use properties::{INCLUDES_HEALTHY, UNIQUE};

const SIZES: [GroupSet; 2] = [GroupSet::THREE, GroupSet::FOUR];

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    groups: GroupSet,
    /// Group b leads view 1 of the first epoch, and group c view 2.
    faulty_group: Option<GroupId>,
    epoch_count: u64,
    /// Without `Subject::Manifest`, the search starts with decided manifests.
    subjects: &'static [Subject],
    member: Member,
    max_view: View,
    /// Whether an honest group may abort at any time.
    has_timeouts: bool,
    restart_count: usize,
    /// The groups whose pools have a proposal, each with its index among two rivals. If there is any, the
    /// faulty group has both.
    pools: &'static [(GroupId, usize)],
    weakening: Option<Weakening>,
}

/// The behavior of the one member that is not certified everywhere from the start.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Member {
    Absent,
    Healthy,
    /// Its certificate may or may not reach each group before the seal.
    Late,
    /// It is late, and has certificates for two submissions.
    Equivocating,
}

/// A defect that the model plants, to show that it would find it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    /// A certificate with one signature too few passes the verification.
    Quorum,
    /// A `ViewChange` reports no lock.
    Lock,
    /// A restart begins no fence.
    Fence,
    /// A group does not wait for the certificate of an upload that it has accepted.
    CertificateWait,
}

const MANIFEST: Scenario = Scenario {
    groups: GroupSet::FOUR,
    faulty_group: Some(GroupId::B),
    epoch_count: 1,
    subjects: &[Subject::Manifest],
    member: Member::Late,
    max_view: 1,
    has_timeouts: false,
    restart_count: 0,
    pools: &[],
    weakening: None,
};
const OUTCOME: Scenario = Scenario {
    subjects: &[Subject::Outcome],
    member: Member::Absent,
    has_timeouts: true,
    ..MANIFEST
};
const TWO_EPOCHS: Scenario = Scenario { epoch_count: 2, max_view: 0, ..OUTCOME };
const ONE_POOL: &[(GroupId, usize)] = &[(GroupId::A, 0)];
const RIVAL_POOLS: &[(GroupId, usize)] = &[(GroupId::D, 0), (GroupId::C, 1), (GroupId::A, 0)];
const EQUAL_POOLS: &[(GroupId, usize)] = &[(GroupId::D, 0), (GroupId::C, 0), (GroupId::A, 0)];
const HEALTHY_MEMBER: Scenario = Scenario { member: Member::Healthy, ..MANIFEST };

/// Among three groups, a second manifest needs the restart of both honest ones.
fn create_restart_scenario(groups: GroupSet) -> Scenario {
    let restart_count = if groups == GroupSet::THREE { 2 } else { 1 };
    Scenario { groups, restart_count, max_view: 0, ..MANIFEST }
}

fn search_scenario(scenario: Scenario, goal: HasDiscoveries) -> impl Checker<ProtocolModel> {
    let checker = ProtocolModel::new(scenario).checker().finish_when(goal).spawn_dfs().join();
    println!("{} states in {scenario:?}", checker.unique_state_count());
    checker
}

fn check_scenario(scenario: Scenario) {
    search_scenario(scenario, HasDiscoveries::AnyFailures).assert_properties();
}

fn expect_violation(scenario: Scenario, weakening: Weakening, property: &'static str) {
    let scenario = Scenario { weakening: Some(weakening), ..scenario };
    search_scenario(scenario, HasDiscoveries::AnyOf([property].into()))
        .assert_any_discovery(property);
}

#[test]
fn groups_decide_one_manifest_of_certified_submissions() {
    SIZES.into_iter().for_each(|groups| check_scenario(Scenario { groups, ..MANIFEST }));
    // Among four groups, a member cannot obtain two certificates.
    check_scenario(Scenario { groups: GroupSet::THREE, member: Member::Equivocating, ..MANIFEST });
}

#[test]
fn faulty_group_cannot_exclude_a_healthy_member() {
    check_scenario(Scenario { groups: GroupSet::THREE, ..HEALTHY_MEMBER });
    check_scenario(Scenario { max_view: 0, ..HEALTHY_MEMBER });
}

#[test]
fn groups_decide_one_genuine_outcome() {
    check_scenario(Scenario { groups: GroupSet::THREE, ..OUTCOME });
    check_scenario(Scenario { max_view: 0, ..OUTCOME });
}

#[test]
fn one_of_four_groups_cannot_fail_an_epoch() {
    check_scenario(Scenario { has_timeouts: false, ..OUTCOME });
}

#[test]
fn restart_from_old_disks_decides_no_second_manifest() {
    SIZES.into_iter().for_each(|groups| check_scenario(create_restart_scenario(groups)));
}

#[test]
fn two_epochs_keep_one_chain() {
    check_scenario(Scenario { groups: GroupSet::THREE, ..TWO_EPOCHS });
}

#[test]
fn proposal_that_one_group_knows_gives_one_outcome() {
    let scenario = Scenario { pools: ONE_POOL, has_timeouts: false, ..OUTCOME };
    check_scenario(Scenario { groups: GroupSet::THREE, ..scenario });
}

#[test]
fn rival_proposals_give_one_outcome() {
    check_scenario(Scenario { groups: GroupSet::THREE, pools: RIVAL_POOLS, ..OUTCOME });
    check_scenario(Scenario { max_view: 0, pools: RIVAL_POOLS, ..OUTCOME });
}

#[test]
fn two_epochs_record_one_version() {
    check_scenario(Scenario { groups: GroupSet::THREE, pools: EQUAL_POOLS, ..TWO_EPOCHS });
}

#[test]
#[ignore = "takes some CPU-minutes; see docs/internals/development.md"]
fn proposal_that_one_of_four_groups_knows_fails_no_epoch() {
    check_scenario(Scenario { pools: ONE_POOL, has_timeouts: false, ..OUTCOME });
}

#[test]
fn weakened_rules_are_caught() {
    for groups in SIZES {
        expect_violation(Scenario { groups, ..MANIFEST }, Weakening::Quorum, UNIQUE);
        expect_violation(Scenario { groups, ..OUTCOME }, Weakening::Quorum, UNIQUE);
        expect_violation(Scenario { groups, ..MANIFEST }, Weakening::Lock, UNIQUE);
        expect_violation(Scenario { groups, ..OUTCOME }, Weakening::Lock, UNIQUE);
        expect_violation(create_restart_scenario(groups), Weakening::Fence, UNIQUE);
    }
    expect_violation(HEALTHY_MEMBER, Weakening::CertificateWait, INCLUDES_HEALTHY);
}

/// Takes a random number of random steps through two whole epochs, without and with proposed versions.
fn check_random_walk(seed: u64) {
    [0, 1 + seed as usize % 3].into_iter().for_each(|it| check_walk_with_pools(seed, it));
}

fn check_walk_with_pools(seed: u64, pool_index: usize) {
    let mut draws = (0..).map(|index: u64| compute_fingerprint(&(seed, index)) as usize);
    let mut draw_index = |count: usize| draws.next().unwrap() % count;
    let groups = SIZES[draw_index(SIZES.len())];
    let faulty_group = groups.get(draw_index(groups.len() + 1)).copied();
    let scenario = Scenario {
        groups,
        faulty_group,
        epoch_count: 2,
        subjects: &[Subject::Manifest, Subject::Outcome],
        member: Member::Equivocating,
        max_view: 1 + draw_index(3) as View,
        has_timeouts: draw_index(3) == 0,
        // Old disks and a faulty group are two faults, which can give an epoch two outcomes.
        restart_count: if faulty_group.is_none() { draw_index(2) } else { 0 },
        pools: [&[], ONE_POOL, RIVAL_POOLS, EQUAL_POOLS][pool_index],
        weakening: None,
    };
    let model = ProtocolModel::new(scenario);
    let mut world = model.init_states().remove(0);
    for _ in 0..draw_index(120) {
        let mut steps = Vec::new();
        model.actions(&world, &mut steps);
        let next = (0..steps.len())
            .find_map(|_| model.next_state(&world, steps.swap_remove(draw_index(steps.len()))));
        let Some(next) = next else { break };
        world = next;
        for property in model.properties().iter().filter(|it| it.expectation == Expectation::Always)
        {
            assert!(
                (property.condition)(&model, &world),
                "seed={seed} violates {:?} in {scenario:?}",
                property.name
            );
        }
    }
    // Among three groups, a faulty one can stall the ledger.
    if groups == GroupSet::FOUR || faulty_group.is_none() {
        let impairments = model.list_impairments(&world);
        for impaired in [None, impairments[draw_index(impairments.len())]] {
            assert!(
                model.can_finish(&world, impaired),
                "seed={seed}: the ledger stalls with {impaired:?} in {scenario:?}"
            );
        }
    }
}

#[test]
fn no_impairment_of_one_group_stalls_the_ledger() {
    for (groups, faulty_group) in [(SIZES[0], None), (SIZES[1], None), (SIZES[1], Some(GroupId::B))]
    {
        let subjects = &[Subject::Manifest, Subject::Outcome];
        let model = ProtocolModel::new(Scenario { groups, faulty_group, subjects, ..TWO_EPOCHS });
        let world = model.init_states().remove(0);
        for impaired in model.list_impairments(&world) {
            assert!(model.can_finish(&world, impaired), "{impaired:?} in {:?}", model.scenario);
        }
    }
}

#[test]
fn random_walks_are_safe_and_can_finish() {
    (0..300).for_each(check_random_walk);
}

#[test]
#[ignore = "takes some CPU-minutes; see docs/internals/development.md"]
fn many_random_walks_are_safe_and_can_finish() {
    (300..20_000).for_each(check_random_walk);
}

#[test]
#[ignore = "takes some CPU-minutes; see docs/internals/development.md"]
fn large_scenarios_are_safe() {
    let three_views = Scenario {
        groups: GroupSet::THREE,
        faulty_group: Some(GroupId::C),
        max_view: 2,
        ..MANIFEST
    };
    [three_views, HEALTHY_MEMBER, OUTCOME, Scenario { has_timeouts: false, ..TWO_EPOCHS }]
        .into_iter()
        .for_each(check_scenario);
}
