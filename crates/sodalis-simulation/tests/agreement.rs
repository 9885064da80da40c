//! The agreement among the groups, on real nodes, with a faulty group or restarts from old disks.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rayon::prelude::*;
use sodalis_aggregator::peer_api::DeliverMessages;
use sodalis_mpc::MessageKind;
use sodalis_net::Message;
use sodalis_protocol::epoch::{StatementReceipt, StatementSet};
use sodalis_protocol::liveness::{GroupReport, Turn};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::testing::{TestConsortium, create_roster};
use sodalis_protocol::{GroupId, GroupSet, Party, PerGroup};
use sodalis_simulation::cluster::false_claims::Claim;
use sodalis_simulation::cluster::faulty_group::{Misbehavior, run_misbehaviors};
use sodalis_simulation::cluster::scenarios::start_cluster;
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape, LayoutSize};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::world::{Envelope, Process, alter_body, run_simulation};

fn check_misbehaviors(groups: GroupSet, combinations: &[&[Misbehavior]]) {
    combinations.par_iter().enumerate().for_each(|(seed, misbehaviors)| {
        let report = run_simulation(seed as u64, async |world| {
            world.set_groups(groups);
            run_misbehaviors(start_cluster(&world).await, misbehaviors.to_vec()).await;
        });
        assert_eq!(report.violations, [""; 0], "seed={seed}, {misbehaviors:?}");
    });
}

#[test]
fn faulty_one_of_four_groups_fails_no_epoch_and_excludes_no_member() {
    use Misbehavior::*;
    let [statement_delay, gate_delay] = [450, 1_900].map(Duration::from_millis);
    check_misbehaviors(
        GroupSet::FOUR,
        &[
            &[WithholdAcceptance, WithholdStatements],
            &[DelayAcceptances, DelayStatements(statement_delay), DelayGates(gate_delay)],
            &[WithholdAcceptance, ContradictSeals, ContradictEndorsements],
            &[ClaimLastView, FlipGates, CorruptBodies],
            &[Claim::Reports, Claim::Receipts].map(Falsify),
            &[Claim::Rosters, Claim::Acceptances, Claim::MissingShards].map(Falsify),
        ],
    );
}

#[test]
fn faulty_one_of_three_groups_causes_no_second_result_and_excludes_no_member() {
    use Misbehavior::*;
    check_misbehaviors(
        GroupSet::THREE,
        &[&[WithholdAcceptance, ContradictSeals], &[ContradictEndorsements]],
    );
}

#[test]
#[ignore = "takes some CPU-minutes; see docs/internals/agreement.md"]
fn faulty_one_of_four_groups_fails_no_epoch_of_40_members() {
    Misbehavior::ALL.into_par_iter().enumerate().for_each(|(seed, misbehavior)| {
        let report = run_simulation(seed as u64, async |world| {
            world.set_groups(GroupSet::FOUR);
            let shape = ClusterShape { member_count: 40, ..ClusterShape::SMALLEST };
            let options =
                ClusterOptions { layout_size: LayoutSize::Small, ..ClusterOptions::default() };
            run_misbehaviors(
                Cluster::start_with_capacity(&world, shape, options),
                vec![misbehavior],
            )
            .await;
        });
        println!(
            "{misbehavior:?}: at most {:?}",
            report.durations.iter().map(|(_, latency)| latency).max().unwrap()
        );
        assert_eq!(report.violations, [""; 0], "seed={seed}, {misbehavior:?}");
    });
}

/// [`Misbehavior::FlipGates`] alters every message of the engine, so an attempt ends before its gates, and
/// its faulty group may be the spare. Here a primary alters, delays or withholds only its gates.
#[test]
fn primary_that_flips_delays_or_withholds_its_gates_fails_no_epoch_of_40_members() {
    [(1, 0), (0, 1_900), (0, 60_000)].into_par_iter().for_each(|(error_mask, delay_millis)| {
        let report = run_simulation(0, async |world| {
            world.set_groups(GroupSet::FOUR);
            let shape = ClusterShape { member_count: 40, ..ClusterShape::SMALLEST };
            let options =
                ClusterOptions { layout_size: LayoutSize::Small, ..ClusterOptions::default() };
            let cluster = Cluster::start_with_capacity(&world, shape, options);
            let gate_count = Arc::new(Mutex::new(0));
            let altered_count = gate_count.clone();
            world.set_interceptor(move |envelope, message| {
                let mut delay = Duration::ZERO;
                if envelope.sender.identity.party == Party::Group(GroupId::B)
                    && envelope.method == DeliverMessages::METHOD
                {
                    for payload in &mut message.attachments {
                        if MessageKind::parse_header(payload) == Some(MessageKind::Gate) {
                            let mut bytes = payload.to_vec();
                            bytes[1] ^= error_mask;
                            (*payload, delay) = (bytes.into(), Duration::from_millis(delay_millis));
                            *altered_count.lock() += 1;
                        }
                    }
                }
                delay
            });
            let epochs = TestConsortium::FIRST_EPOCH..TestConsortium::FIRST_EPOCH + 2;
            cluster.check_promises(epochs.clone()).await;
            let latencies = cluster.list_latencies(epochs);
            assert!(latencies.iter().all(|it| it.as_secs() < 10), "latencies={latencies:?}");
            assert!(*gate_count.lock() > 0, "group b has sent no gate");
        });
        assert_eq!(report.violations, [""; 0], "delay_millis={delay_millis}");
    });
}

/// The gates wait until the members have their receipts, and then two groups lose power.
#[test]
fn fenced_groups_publish_the_manifest_that_was_decided_before_their_restart() {
    [GroupSet::THREE, GroupSet::FOUR].into_par_iter().for_each(|groups| {
        let report = run_simulation(0, async |world| {
            world.set_groups(groups);
            let (cluster, epoch) = (
                Cluster::start_machines(&world, ClusterShape::SMALLEST),
                TestConsortium::FIRST_EPOCH,
            );
            world.set_interceptor(|envelope, _| match envelope.method {
                DeliverMessages::METHOD => Duration::from_secs(60),
                _ => Duration::ZERO,
            });
            tokio::time::sleep(Duration::from_millis(14_500)).await;
            for gateway in &cluster.gateways {
                gateway.cut_power();
            }
            world.set_interceptor(|_, _| Duration::ZERO);
            for node in cluster.nodes.a.iter().chain(&cluster.nodes.b) {
                node.cut_power();
                node.start_process();
            }
            let node = cluster.find_node(&cluster.nodes.c[0]).unwrap();
            world
                .wait_until(Duration::from_secs(20), || {
                    node.get_state().get_head().next_epoch > epoch
                })
                .await;
            cluster.gateways.iter().for_each(|gateway| gateway.start_process());
            cluster.check_promises(epoch..epoch + 1).await;
        });
        assert_eq!(report.violations, [""; 0], "groups {groups}");
    });
}

/// Two groups endorse the result, and the epoch stays open until the third returns after 45 s.
#[test]
fn shares_that_have_expired_do_not_count_as_lost() {
    let report = run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(
            &world,
            ClusterShape { learner_count: 1, ..ClusterShape::SMALLEST },
        );
        let (epoch, voters) = (TestConsortium::FIRST_EPOCH, &cluster.nodes.b[..3]);
        world.set_interceptor(|envelope, _| {
            let is_report = envelope.method == "evaluation.report.v1";
            Duration::from_secs(u64::from(
                is_report && envelope.sender.identity.party == Party::Group(GroupId::B),
            ))
        });
        let has_endorsed = || {
            let state = cluster.find_node(&cluster.nodes.a[0]).map(|node| node.get_state());
            state.is_some_and(|it| {
                it.get_open_epochs().get(&epoch).is_some_and(|it| it.endorsement.is_some())
            })
        };
        world.wait_until(Duration::from_secs(15), has_endorsed).await.unwrap();
        let duration = Duration::from_secs(45);
        join_all(voters.iter().map(|voter| Fault::PowerLoss.inject_into(voter, duration))).await;
        let next_epoch = cluster.get_current_epoch() + 1;
        cluster.check_promises(next_epoch..next_epoch + 1).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

/// Expects three complete epochs from four groups, while `alter_message` sees the messages between them.
fn check_altered_messages(
    alter_message: impl Fn(&Envelope, [GroupId; 2], &mut Message) + Send + Sync + 'static,
) {
    let report = run_simulation(0, async |world| {
        world.set_groups(GroupSet::FOUR);
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        world.set_interceptor(move |envelope, message| {
            if let [Party::Group(sender), Party::Group(recipient)] =
                [envelope.sender, envelope.recipient].map(|it| &it.identity.party)
            {
                alter_message(envelope, [*sender, *recipient], message);
            }
            Duration::ZERO
        });
        let first_epoch = TestConsortium::FIRST_EPOCH;
        cluster.check_promises(first_epoch..first_epoch + 3).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

/// Only group a advances its counter. It then adopts turn 1, which names it, while turn 0 names group d.
#[test]
fn group_that_makes_two_others_take_themselves_for_the_spare_fails_no_epoch() {
    check_altered_messages(|envelope, [sender, recipient], message| {
        if (sender, envelope.method, envelope.is_response)
            == (GroupId::B, GroupReport::METHOD, false)
        {
            let is_in_maintenance = recipient == GroupId::A;
            let turn = Turn(is_in_maintenance.into());
            alter_body(message, |report| {
                *report = GroupReport { turn, is_in_maintenance, ..GroupReport::default() }
            });
        }
    });
}

/// Each invented voter has a machine that accepts connections.
#[test]
fn group_that_claims_hundreds_of_voters_causes_bounded_traffic() {
    let report = run_simulation(0, async |world| {
        world.set_groups(GroupSet::FOUR);
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        let mut voters = create_roster(250, &[]).nodes;
        for node in &mut voters {
            node.is_voter = true;
            let program = async |it: Arc<Process>| it.serve_requests(it.create_router());
            world.add_machine(Party::Group(GroupId::D), node.name.clone(), program).start_process();
        }
        world.set_interceptor(move |envelope, message| {
            if envelope.sender.identity.party == Party::Group(GroupId::D)
                && (envelope.method, envelope.is_response) == (StatementSet::METHOD, false)
            {
                alter_body(message, |set: &mut StatementSet| {
                    Arc::make_mut(&mut set.roster).nodes.extend_from_slice(&voters)
                });
            }
            Duration::ZERO
        });
        let first_epoch = TestConsortium::FIRST_EPOCH;
        cluster.check_promises(first_epoch..first_epoch + 2).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
fn group_that_reports_a_conflict_with_every_roster_causes_bounded_traffic() {
    let generations = Mutex::new(PerGroup::<u64>::default());
    check_altered_messages(move |envelope, [sender, recipient], message| {
        match (envelope.method, envelope.is_response) {
            (StatementSet::METHOD, false) => alter_body(message, |set: &mut StatementSet| {
                generations.lock()[sender] = set.roster.generation;
            }),
            (StatementSet::METHOD, true) if sender == GroupId::B => {
                alter_body(message, |receipt: &mut StatementReceipt| {
                    receipt.conflicting_generation = Some(generations.lock()[recipient]);
                })
            }
            _ => {}
        }
    });
}
