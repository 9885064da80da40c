//! Uploads that reach only some groups in time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rayon::prelude::*;
use sodalis_protocol::submission::choose_seed_group;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupId, GroupSet, Triple};
use sodalis_simulation::cluster::{
    Cluster, ClusterOptions, ClusterShape, LayoutSize, create_consortium,
};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::world::{Machine, run_simulation};

/// Runs `test` after two healthy epochs. No epoch may fail or leave out a healthy member.
fn check_cluster(test: impl AsyncFnOnce(&Cluster)) {
    let report = run_simulation(0, async |world| {
        let shape = ClusterShape { member_count: 7, ..ClusterShape::SMALLEST };
        let options = ClusterOptions { layout_size: LayoutSize::Small, has_collectors: false };
        let cluster = Cluster::start_with_capacity(&world, shape, options);
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH + 1).await;
        test(&cluster).await;
        cluster.check_promises(TestConsortium::FIRST_EPOCH..cluster.get_current_epoch()).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

/// One group gets only seeds, which arrive late but in time on a link that is too slow for the other two.
#[test]
fn member_that_is_never_counted_is_not_awaited() {
    (0..3).into_par_iter().for_each(|index| {
        check_cluster(async |cluster| {
            let (gateway, epoch) = (&cluster.gateways[index], cluster.get_current_epoch());
            let seed_group = choose_seed_group(index, Triple::ABC);
            let stall_groups = |groups: &[GroupId]| {
                let nodes = groups.iter().flat_map(|&group| &cluster.nodes[group]);
                let addresses = nodes.map(|node| node.address.clone()).collect();
                gateway.conditions.send_modify(|it| it.stalled_bulk_addresses = addresses);
            };
            cluster.exempt_gateway_permanently(gateway);
            for _ in 0..5 {
                cluster.sleep_until_offset(-100).await;
                stall_groups(&GroupSet::THREE);
                cluster.sleep_until_offset(2_000).await;
                stall_groups(&Triple::ABC.get_peers(seed_group));
            }
            cluster.wait_for_result(epoch + 4).await;
            let latencies = cluster.list_latencies(epoch + 3..epoch + 5);
            let is_prompt = |latency: &Duration| *latency < Duration::from_millis(1_200);
            assert!(latencies.iter().all(is_prompt), "member {index}: {latencies:?}");
        });
    });
}

/// Its uploads end over 2 s after the result that the other members get without it.
#[test]
fn straggler_returns_by_any_upload_that_ends_before_the_seal_deadline() {
    let report = run_simulation(0, async |world| {
        let shape = ClusterShape { member_count: 7, ..ClusterShape::SMALLEST };
        let consortium = create_consortium(&world, 7, |it| it.timing.seal_deadline_ms = 6_000);
        let cluster = Cluster::create_machines(&world, shape, consortium);
        world.list_machines().iter().for_each(|machine| machine.start_process());
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH).await;
        let (gateway, epoch) = (&cluster.gateways[6], cluster.get_current_epoch());
        for stall_millis in [9_000, 9_000, 4_000, 4_000] {
            cluster.sleep_until_offset(-100).await;
            let addresses = cluster.nodes.iter_values().flatten().map(|it| it.address.clone());
            gateway.conditions.send_modify(|it| it.stalled_bulk_addresses = addresses.collect());
            cluster.sleep_until_offset(stall_millis).await;
            gateway.conditions.send_modify(|it| it.stalled_bulk_addresses.clear());
        }
        cluster.wait_for_result(epoch + 3).await;
        let results = cluster.list_results(&cluster.gateways[0]);
        let counts = Vec::from_iter(results[1..5].iter().map(|it| it.contributors.len()));
        assert_eq!(counts, [6, 6, 6, 7]);
    });
    assert_eq!(report.violations, [""; 0]);
}

/// Five members' own links need `majority_millis`, and from the second epoch on, three others never finish.
#[test]
fn slow_minority_beside_a_slow_majority_fails_no_epoch() {
    [4_500, 8_000].into_par_iter().for_each(|majority_millis| {
        let report = run_simulation(0, async |world| {
            world.set_groups(GroupSet::FOUR);
            let shape = ClusterShape { member_count: 8, ..ClusterShape::SMALLEST };
            let cluster = Cluster::start_machines(&world, shape);
            cluster.wait_for_result(TestConsortium::FIRST_EPOCH).await;
            let nodes = cluster.nodes.iter_values().flatten();
            let addresses = Vec::from_iter(nodes.map(|it| it.address.clone()));
            for _ in 0..5 {
                cluster.sleep_until_offset(-100).await;
                for gateway in &cluster.gateways {
                    gateway
                        .conditions
                        .send_modify(|it| it.stalled_bulk_addresses = addresses.clone());
                }
                cluster.sleep_until_offset(majority_millis).await;
                for gateway in &cluster.gateways[..5] {
                    gateway.conditions.send_modify(|it| it.stalled_bulk_addresses.clear());
                }
            }
            let results = cluster.list_results(&cluster.gateways[0]);
            let counts = Vec::from_iter(results[1..].iter().map(|it| it.contributors.len()));
            assert!(
                counts.len() >= 4 && counts.iter().all(|&count| count == 5),
                "majority_millis={majority_millis}: the contributor counts are {counts:?}"
            );
        });
        assert_eq!(report.violations, [""; 0]);
    });
}

/// Delays the shards of each gateway in the next epoch until its offset in `offsets_millis`, and returns
/// the number of that epoch's contributors.
async fn count_delayed_contributors(cluster: &Cluster, offsets_millis: &[u64]) -> usize {
    let nodes = cluster.nodes.iter_values().flatten();
    let addresses = Vec::from_iter(nodes.map(|it| it.address.clone()));
    cluster.sleep_until_offset(-100).await;
    let epoch = cluster.get_current_epoch();
    let delay_upload = async |(gateway, &offset_millis): (&Arc<Machine>, &u64)| {
        gateway.conditions.send_modify(|it| it.stalled_bulk_addresses = addresses.clone());
        tokio::time::sleep(Duration::from_millis(100 + offset_millis)).await;
        gateway.conditions.send_modify(|it| it.stalled_bulk_addresses.clear());
    };
    join_all(cluster.gateways.iter().zip(offsets_millis).map(delay_upload)).await;
    cluster.wait_for_result(epoch).await;
    let results = cluster.list_results(&cluster.gateways[0]);
    results.iter().find(|it| it.epoch == epoch).unwrap().contributors.len()
}

const EIGHT_MEMBERS: ClusterShape = ClusterShape { member_count: 8, ..ClusterShape::SMALLEST };

#[test]
fn new_leader_awaits_the_last_uploads_of_a_load_that_it_saw_as_a_follower() {
    [GroupSet::THREE, GroupSet::FOUR].into_par_iter().for_each(|groups| {
        run_simulation(0, async |world| {
            world.set_groups(groups);
            let cluster = Cluster::start_machines(&world, EIGHT_MEMBERS);
            cluster.wait_for_result(TestConsortium::FIRST_EPOCH).await;
            let kill_leaders = async {
                cluster.sleep_until_offset(-100).await;
                cluster.sleep_until_offset(5_000).await;
                groups.into_iter().for_each(|it| cluster.find_leader(it).unwrap().kill_process());
            };
            let offsets_millis = [4_400, 4_400, 4_400, 4_400, 4_400, 4_400, 7_000, 8_000];
            let (count, ()) =
                tokio::join!(count_delayed_contributors(&cluster, &offsets_millis), kill_leaders);
            assert_eq!(count, 8, "groups={groups}");
        });
    });
}

/// Known issue: only a recent contributor gets the whole wait, because a slow member could otherwise fail epochs.
#[test]
#[should_panic(expected = "the member stays absent")]
fn member_that_was_left_out_under_a_load_returns_with_its_earlier_delay() {
    [(GroupSet::THREE, 1), (GroupSet::THREE, 3), (GroupSet::FOUR, 2)].into_par_iter().for_each(
        |(groups, miss_count)| {
            run_simulation(0, async |world| {
                world.set_groups(groups);
                let cluster = Cluster::start_machines(&world, EIGHT_MEMBERS);
                cluster.wait_for_result(TestConsortium::FIRST_EPOCH).await;
                let count_contributors = async |last_millis| {
                    count_delayed_contributors(
                        &cluster,
                        &[&[4_400; 7][..], &[last_millis]].concat(),
                    )
                    .await
                };
                assert_eq!(
                    count_contributors(6_000).await,
                    8,
                    "groups={groups}: the control fails"
                );
                for _ in 0..miss_count {
                    assert_eq!(count_contributors(9_000).await, 7);
                }
                assert_eq!(
                    count_contributors(6_000).await,
                    8,
                    "groups={groups}, miss_count={miss_count}: the member stays absent"
                );
            });
        },
    );
}

/// The groups have more nodes than shards, and the voters are the first to get none.
#[test]
fn leader_without_shards_awaits_uploads_that_outlast_the_maximum_seal_deadline() {
    run_simulation(0, async |world| {
        let cluster =
            Cluster::start_machines(&world, ClusterShape { learner_count: 6, ..EIGHT_MEMBERS });
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH + 1).await;
        assert_eq!(count_delayed_contributors(&cluster, &[12_000; 8]).await, 8);
    });
}

#[test]
fn stall_of_one_connection_to_each_of_two_groups_leaves_out_no_member() {
    (0..3).into_par_iter().for_each(|index| {
        check_cluster(async |cluster| {
            let gateway = &cluster.gateways[index];
            let addresses =
                [&cluster.nodes.a, &cluster.nodes.b].map(|it| it[index].address.clone());
            cluster.sleep_until_offset(-100).await;
            gateway.conditions.send_modify(|it| it.stalled_bulk_addresses = addresses.into());
            tokio::time::sleep(Duration::from_millis(3_600)).await;
            gateway.conditions.send_modify(|it| it.stalled_bulk_addresses.clear());
        });
    });
}

/// Returns the violations in an epoch of 30 members, with `link_rate` Mbit/s at each node.
fn list_violations_at_link_rate(link_rate: f64) -> Vec<String> {
    let report = run_simulation(0, async |world| {
        let shape = ClusterShape { member_count: 30, ..ClusterShape::SMALLEST };
        let options = ClusterOptions { layout_size: LayoutSize::Small, has_collectors: false };
        let cluster = Cluster::start_with_capacity(&world, shape, options);
        for node in GroupSet::THREE.iter().flat_map(|&group| &cluster.nodes[group]) {
            node.conditions.send_modify(|it| it.link_mbit_per_second = Some(link_rate));
        }
        let epoch = TestConsortium::FIRST_EPOCH;
        cluster.check_promises(epoch..epoch + 1).await;
    });
    report.violations.into_iter().map(|it| format!("link_rate={link_rate}: {it}")).collect()
}

/// The nodes' links need 4 to 8 s for all uploads, and the seal deadline is 3 s.
#[test]
fn uploads_that_outlast_the_seal_deadline_leave_out_no_member() {
    let link_rates = [85.0, 100.0, 115.0, 150.0];
    let violations = link_rates.into_par_iter().flat_map_iter(list_violations_at_link_rate);
    assert_eq!(violations.collect::<Vec<_>>(), [""; 0]);
}

/// The nodes' links need over 10 s for all uploads.
#[test]
fn uploads_that_outlast_the_maximum_seal_deadline_leave_out_no_member() {
    let link_rates = [66.0, 70.0, 74.0];
    let violations = link_rates.into_par_iter().flat_map_iter(list_violations_at_link_rate);
    assert_eq!(violations.collect::<Vec<_>>(), [""; 0]);
}

/// Runs `test` on 12 members, with `link_rate` Mbit/s at each node. Every epoch must have all of them or fail.
fn check_slow_links(seed: u64, groups: GroupSet, link_rate: f64, test: impl AsyncFnOnce(&Cluster)) {
    let report = run_simulation(seed, async |world| {
        world.set_groups(groups);
        let shape = ClusterShape { member_count: 12, ..ClusterShape::SMALLEST };
        let options = ClusterOptions { layout_size: LayoutSize::Small, has_collectors: false };
        let cluster = Cluster::start_with_capacity(&world, shape, options);
        for node in cluster.nodes.iter_values().flatten() {
            node.conditions.send_modify(|it| it.link_mbit_per_second = Some(link_rate));
        }
        test(&cluster).await;
        cluster.check_no_member_is_omitted();
    });
    assert_eq!(report.violations, [""; 0], "seed={seed}, link_rate={link_rate}");
}

#[test]
fn links_that_need_over_an_epoch_for_the_uploads_carry_every_second_epoch() {
    [26.0, 26.5, 27.0, 27.5, 28.0, 28.5].into_par_iter().for_each(|link_rate| {
        check_slow_links(0, GroupSet::THREE, link_rate, async |cluster| {
            let epochs = TestConsortium::FIRST_EPOCH..TestConsortium::FIRST_EPOCH + 4;
            cluster.wait_for_result(epochs.end).await;
            cluster.check_progress(epochs.clone(), 2);
            cluster.check_latency(epochs);
        });
    });
}

/// Known issue: each evaluation shares the links with the next epoch's uploads.
#[test]
#[should_panic(expected = "none of the 1 epochs")]
fn links_that_need_an_epoch_for_the_uploads_carry_every_epoch() {
    check_slow_links(0, GroupSet::THREE, 26.0, async |cluster| {
        let epochs = TestConsortium::FIRST_EPOCH..TestConsortium::FIRST_EPOCH + 2;
        cluster.wait_for_result(epochs.end).await;
        cluster.check_progress(epochs, 1);
    });
}

/// Known issue: the spare must receive every share.
#[test]
#[should_panic(expected = "none of the 1 epochs")]
fn loss_of_a_primary_during_long_uploads_fails_no_epoch() {
    for offset_millis in [4_000, 6_000, 2_000] {
        check_slow_links(0, GroupSet::FOUR, 36.0, async |cluster| {
            cluster.wait_for_result(TestConsortium::FIRST_EPOCH).await;
            cluster.sleep_until_offset(-100).await;
            let epoch = cluster.get_current_epoch();
            cluster.sleep_until_offset(offset_millis).await;
            cluster.nodes.b.iter().for_each(|node| node.kill_process());
            cluster.wait_for_result(epoch + 1).await;
            cluster.check_progress(epoch..epoch + 2, 1);
        });
    }
}

/// Known issue: a member that has sent the lost primary's components in full must send them to the spare.
#[test]
#[should_panic(expected = "the member without a reserve is left out")]
fn loss_of_a_primary_leaves_out_no_member_whose_link_has_no_reserve() {
    for index in 0..3 {
        run_simulation(0, async |world| {
            world.set_groups(GroupSet::FOUR);
            let shape = ClusterShape { member_count: 7, ..ClusterShape::SMALLEST };
            let options = ClusterOptions { layout_size: LayoutSize::Small, has_collectors: false };
            let cluster = Cluster::start_with_capacity(&world, shape, options);
            let gateway = &cluster.gateways[index];
            gateway.conditions.send_modify(|it| it.link_mbit_per_second = Some(26.0));
            let count_contributors = async |epoch| {
                cluster.wait_for_result(epoch).await;
                let results = cluster.list_results(&cluster.gateways[6]);
                results.iter().find(|it| it.epoch == epoch).unwrap().contributors.len()
            };
            let epoch = TestConsortium::FIRST_EPOCH + 1;
            assert_eq!(count_contributors(epoch).await, 7, "index={index}: the control fails");
            cluster.sleep_until_offset(-100).await;
            cluster.sleep_until_offset(1_500).await;
            cluster.nodes.b.iter().for_each(|node| node.kill_process());
            let count = count_contributors(epoch + 1).await;
            assert_eq!(count, 7, "index={index}: the member without a reserve is left out");
        });
    }
}

fn check_losses_of_a_primary(seed: u64) {
    [2_000, 3_000, 4_000].into_par_iter().for_each(|offset_millis| {
        check_slow_links(seed, GroupSet::FOUR, 44.0, async |cluster| {
            cluster.wait_for_result(TestConsortium::FIRST_EPOCH).await;
            let epoch = cluster.get_current_epoch();
            cluster.sleep_until_offset(offset_millis).await;
            cluster.nodes.b.iter().for_each(|node| node.kill_process());
            cluster.wait_for_result(epoch + 1).await;
            cluster.check_latency(epoch..epoch + 2);
        });
    });
}

#[test]
fn loss_of_a_primary_during_long_uploads_leaves_out_no_member() {
    check_losses_of_a_primary(0);
}

#[test]
#[ignore = "extended: 48 runs"]
fn loss_of_a_primary_during_long_uploads_leaves_out_no_member_with_other_seeds() {
    (1..=16).into_par_iter().for_each(check_losses_of_a_primary);
}

/// A leader's short restart changes no roster, so only a report of its missing shards gets them sent again.
#[test]
fn restart_of_each_leader_during_the_uploads_leaves_out_no_member() {
    let list_violations = |offset_millis: i64| {
        let report = run_simulation(0, async |world| {
            let shape = ClusterShape { member_count: 7, learner_count: 1, voter_count: 3 };
            let cluster = Cluster::start_with_capacity(&world, shape, ClusterOptions::default());
            cluster.wait_for_result(TestConsortium::FIRST_EPOCH).await;
            let epoch = cluster.get_current_epoch();
            cluster.sleep_until_offset(offset_millis).await;
            let restart_node = async |group| {
                let leader = cluster.find_leader(group).unwrap();
                Fault::Kill.inject_into(&leader, Duration::from_millis(20)).await;
            };
            join_all(GroupSet::THREE.into_iter().map(restart_node)).await;
            cluster.check_promises(epoch..epoch + 1).await;
        });
        report.violations.into_iter().map(move |it| format!("offset_millis={offset_millis}: {it}"))
    };
    let offsets = (0..20).into_par_iter().map(|index| 250 + 2 * index);
    assert_eq!(offsets.flat_map_iter(list_violations).collect::<Vec<_>>(), [""; 0]);
}
