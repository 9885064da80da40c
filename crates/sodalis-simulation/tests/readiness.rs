//! A node that answers its leader, but cannot do its work, fails no epoch.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rayon::prelude::*;
use sodalis_protocol::ledger::Status;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Epoch, GroupId, GroupSet, Party};
use sodalis_simulation::cluster::configuration_change::create_changed_consortium;
use sodalis_simulation::cluster::{
    Cluster, ClusterOptions, ClusterShape, LayoutSize, create_consortium,
};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::world::{Machine, World, run_simulation};
use tokio::time::sleep;

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
const DAY_MILLIS: i64 = 86_400_000;
const WHOLE_RUN: Duration = Duration::from_secs(10_000);

/// `test` returns the epochs that must be published on time, with every member.
fn check_cluster(
    start_cluster: impl FnOnce(&World) -> Cluster,
    test: impl AsyncFnOnce(&Cluster) -> Range<Epoch>,
) {
    let report = run_simulation(0, async |world| {
        let cluster = start_cluster(&world);
        cluster.wait_for_result(FIRST_EPOCH).await;
        let epochs = test(&cluster).await;
        cluster.check_promises(epochs).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

fn start_small_cluster(world: &World) -> Cluster {
    Cluster::start_machines(world, ClusterShape::SMALLEST)
}

/// Returns a history whose version 2 rotates the key of group a, from the fourth epoch on.
fn create_rotation() -> Arc<Consortium> {
    create_changed_consortium(&TestConsortium::new(5).consortium, &Party::Group(GroupId::A))
}

/// Starts a cluster with version 1 installed. `prepare` runs before that.
fn start_before_change(
    world: &World,
    final_history: Arc<Consortium>,
    prepare: impl FnOnce(&Cluster),
) -> Cluster {
    let cluster = Cluster::create_machines(world, ClusterShape::SMALLEST, final_history);
    install_everywhere(&cluster, &TestConsortium::new(5).consortium);
    prepare(&cluster);
    world.list_machines().iter().for_each(Machine::start_process);
    cluster
}

fn install_everywhere(cluster: &Cluster, history: &Arc<Consortium>) {
    cluster.world.list_machines().iter().for_each(|it| cluster.install_consortium(it, history));
}

fn find_node(cluster: &Cluster, group: GroupId, is_leader: bool) -> Arc<Machine> {
    let leader = cluster.find_leader(group).unwrap();
    cluster.nodes[group].iter().find(|it| Arc::ptr_eq(it, &leader) == is_leader).unwrap().clone()
}

/// Waits for the next `count` epochs, and returns them.
async fn run_epochs(cluster: &Cluster, count: u64) -> Range<Epoch> {
    let epoch = cluster.get_current_epoch();
    cluster.wait_for_result(epoch + (count - 1)).await;
    epoch..epoch + count
}

/// Tries each node of group a, so that one run has the fault on the leader.
fn check_version_change(set_fault: impl Fn(&Machine) + Sync) {
    (0..3).into_par_iter().for_each(|index| {
        let prepare = |cluster: &Cluster| set_fault(&cluster.nodes.a[index]);
        check_cluster(
            |world| start_before_change(world, create_rotation(), prepare),
            async |cluster| {
                install_everywhere(cluster, &create_rotation());
                let epochs = run_epochs(cluster, 4).await;
                assert!(!cluster.nodes.a[index].is_ready(), "node {index} reports no fault");
                epochs
            },
        );
    });
}

#[test]
fn node_without_the_rotated_key_is_unhealthy_and_fails_no_epoch() {
    check_version_change(|node| node.conditions.send_modify(|it| it.lacks_rotated_key = true));
}

#[test]
fn node_without_the_governing_version_is_unhealthy_and_fails_no_epoch() {
    check_version_change(|node| node.conditions.send_modify(|it| it.ignores_versions = true));
}

#[test]
fn gateway_with_a_full_disk_follows_a_version_and_stores_it_later() {
    check_cluster(
        |world| start_before_change(world, create_rotation(), |_| {}),
        async |cluster| {
            let gateway = &cluster.gateways[0];
            gateway.file_system.lock().is_full = true;
            install_everywhere(cluster, &create_rotation());
            let epochs = run_epochs(cluster, 4).await;
            gateway.file_system.lock().is_full = false;
            sleep(Duration::from_secs(2)).await;
            let stored = sodalis_host::Disk::read_file(&gateway.get_disk(), "consortium.toml");
            assert_eq!(stored.unwrap(), create_rotation().encode_file().as_bytes());
            epochs
        },
    );
}

#[test]
fn node_at_the_address_of_a_dead_one_does_not_answer_for_it() {
    check_cluster(start_small_cluster, async |cluster| {
        let machine = &cluster.nodes.a[0];
        machine.conditions.send_modify(|it| it.node_name = Some("a4".parse().unwrap()));
        Fault::EmptyDisk.inject_into(machine, Duration::from_secs(1)).await;
        cluster.wait_for_group(GroupId::A).await;
        let epochs = run_epochs(cluster, 2).await;
        // The replacement of stalled evaluators would take over 4 s.
        let latencies = cluster.list_latencies(epochs.clone());
        assert!(latencies.iter().all(|it| *it < Duration::from_secs(2)), "{latencies:?}");
        epochs
    });
}

#[test]
fn node_with_a_slow_listening_port_is_demoted() {
    let cases = [(2.0, false), (10.0, false), (10.0, true), (50.0, false)];
    cases.into_par_iter().for_each(|(mbit_per_second, is_leader)| {
        let shape = ClusterShape { member_count: 12, ..ClusterShape::SMALLEST };
        let options = ClusterOptions { layout_size: LayoutSize::Small, has_collectors: false };
        check_cluster(
            |world| Cluster::start_with_capacity(world, shape, options),
            async |cluster| {
                let node = find_node(cluster, GroupId::B, is_leader);
                node.conditions.send_modify(|it| it.port_mbit_per_second = Some(mbit_per_second));
                let epochs = run_epochs(cluster, 2).await;
                assert!(!node.is_ready(), "{mbit_per_second} Mbit/s: the node reports no fault");
                epochs
            },
        );
    });
}

#[test]
fn node_with_a_hung_disk_stays_out_on_busy_cores() {
    [false, true].into_par_iter().for_each(|is_leader| {
        check_cluster(start_small_cluster, async |cluster| {
            for node in &cluster.nodes.a {
                node.conditions.send_modify(|it| it.cpu_competitor_count = 9);
            }
            let node = find_node(cluster, GroupId::A, is_leader);
            node.conditions.send_modify(|it| it.disk_delay = WHOLE_RUN);
            let epochs = run_epochs(cluster, 4).await;
            assert!(!node.is_ready(), "is_leader={is_leader}: the node reports no fault");
            epochs
        });
    });
}

#[test]
fn group_whose_log_writes_hang_is_unhealthy_although_later_writes_succeed() {
    let start_cluster = |world: &World| {
        world.set_groups(GroupSet::FOUR);
        start_small_cluster(world)
    };
    check_cluster(start_cluster, async |cluster| {
        let nodes = cluster.nodes.a.iter();
        let faults =
            nodes.clone().map(|it| Fault::HungDisk.inject_into(it, Duration::from_millis(100)));
        let check = async {
            join_all(faults).await;
            sleep(Duration::from_secs(3)).await;
            assert!(nodes.clone().all(|node| !node.is_ready()));
        };
        tokio::select! {
            biased;
            () = check => {}
            () = cluster.set_maintenance(GroupId::A, false) => panic!("the log accepts records"),
        }
        let epoch = cluster.get_current_epoch() + 2;
        epoch..epoch + 1
    });
}

#[test]
fn node_whose_clock_may_be_outside_the_certificates_is_out_until_it_is_corrected() {
    check_cluster(start_small_cluster, async |cluster| {
        let node = find_node(cluster, GroupId::A, true);
        for offset_days in [-3, 0, 800, 0] {
            node.conditions.send_modify(|it| it.clock_offset_millis = offset_days * DAY_MILLIS);
            run_epochs(cluster, 1).await;
            assert_eq!(node.is_ready(), offset_days == 0, "offset_days={offset_days}");
        }
        FIRST_EPOCH..cluster.get_current_epoch()
    });
}

#[test]
fn evaluator_that_makes_no_progress_loses_its_shards() {
    (0..9).into_par_iter().for_each(|index| {
        check_cluster(start_small_cluster, async |cluster| {
            // No probe shows this: short jobs still end.
            let node = &cluster.nodes[GroupSet::THREE[index / 3]][index % 3];
            node.conditions.send_modify(|it| it.compute_time = WHOLE_RUN);
            let epochs = run_epochs(cluster, 3).await;
            let latencies = cluster.list_latencies(epochs.clone());
            assert!(latencies[2] < Duration::from_secs(2), "node {index}: {latencies:?}");
            epochs
        });
    });
}

#[test]
fn clock_jump_of_two_groups_spends_no_future_epoch() {
    check_cluster(start_small_cluster, async |cluster| {
        for offset_millis in [DAY_MILLIS, 0] {
            for node in cluster.nodes.a.iter().chain(&cluster.nodes.b) {
                node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
            }
            sleep(Duration::from_secs(12)).await;
        }
        run_epochs(cluster, 2).await
    });
}

#[test]
fn group_whose_clocks_are_behind_fails_no_epoch() {
    [-5_000, -30_000, -3_600_000].into_par_iter().for_each(|offset_millis| {
        let shape = ClusterShape { learner_count: 1, ..ClusterShape::SMALLEST };
        check_cluster(
            |world| Cluster::start_machines(world, shape),
            async |cluster| {
                for node in &cluster.nodes.b {
                    node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
                }
                for node in &cluster.nodes.b {
                    Fault::Kill.inject_into(node, Duration::from_secs(1)).await;
                    run_epochs(cluster, 1).await;
                }
                FIRST_EPOCH..run_epochs(cluster, 1).await.end
            },
        );
    });
}

fn get_last_result(cluster: &Cluster) -> (Epoch, Status) {
    let last = cluster.list_results(&cluster.gateways[0]).pop().unwrap();
    (last.epoch, last.status)
}

#[test]
fn group_whose_clocks_are_behind_fails_epochs_on_time_while_another_is_down() {
    run_simulation(0, async |world| {
        let cluster = start_small_cluster(&world);
        cluster.wait_for_result(FIRST_EPOCH).await;
        for node in &cluster.nodes.c {
            node.conditions.send_modify(|it| it.clock_offset_millis = -3_600_000);
        }
        let epoch = run_epochs(&cluster, 2).await.end;
        // Group a is silent at two endorsement deadlines, so the ledger becomes overdue.
        cluster.nodes.b.iter().for_each(|node| node.kill_process());
        sleep(Duration::from_secs(25)).await;
        let pause = |node| Fault::Pause.inject_into(node, Duration::from_secs(18));
        join_all(cluster.nodes.a.iter().map(pause)).await;
        cluster.wait_for_result(epoch + 5).await;
        assert_eq!(get_last_result(&cluster), (epoch + 5, Status::Failed));
    });
}

#[test]
fn group_that_missed_more_than_a_window_of_epochs_rejoins() {
    run_simulation(0, async |world| {
        let cluster = start_small_cluster(&world);
        cluster.wait_for_result(FIRST_EPOCH).await;
        world.list_machines().iter().for_each(|machine| machine.kill_process());
        sleep(Duration::from_secs(5_220)).await;
        let first_machines =
            cluster.nodes.a.iter().chain(&cluster.nodes.b).chain(&cluster.gateways);
        first_machines.for_each(Machine::start_process);
        run_epochs(&cluster, 1).await;
        cluster.nodes.c.iter().for_each(Machine::start_process);
        let epochs = run_epochs(&cluster, 3).await;
        assert_eq!(get_last_result(&cluster), (epochs.start + 2, Status::Published));
    });
}

/// Stops every node for a minute, and starts group b with clocks that are off by `offset_millis`.
fn check_restart_with_clock_offset(offset_millis: i64) {
    check_cluster(start_small_cluster, async |cluster| {
        let list_nodes = || GroupSet::THREE.into_iter().flat_map(|group| &cluster.nodes[group]);
        list_nodes().for_each(|node| node.kill_process());
        for node in &cluster.nodes.b {
            node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
        }
        sleep(Duration::from_secs(60)).await;
        list_nodes().for_each(|node| node.start_process());
        sleep(Duration::from_secs(40)).await;
        run_epochs(cluster, 2).await
    });
}

#[test]
fn results_resume_after_a_power_loss_that_leaves_one_groups_clocks_an_hour_behind() {
    check_restart_with_clock_offset(-3_600_000);
}

#[test]
fn results_resume_after_a_power_loss_that_leaves_one_groups_clocks_within_the_outage() {
    check_restart_with_clock_offset(-45_000);
}

/// Stops every node for `outage`, and starts groups a and b with `offsets_millis`, 8 s before group c.
async fn restart_in_stages(cluster: &Cluster, outage: Duration, offsets_millis: [i64; 2]) {
    GroupSet::THREE.iter().flat_map(|&it| &cluster.nodes[it]).for_each(|node| node.kill_process());
    sleep(outage).await;
    for (group, offset_millis) in GroupSet::THREE.into_iter().zip(offsets_millis) {
        for node in &cluster.nodes[group] {
            node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
            node.start_process();
        }
    }
    sleep(Duration::from_secs(8)).await;
    cluster.nodes.c.iter().for_each(Machine::start_process);
    sleep(Duration::from_secs(40)).await;
}

#[test]
fn group_that_starts_first_with_clocks_behind_keeps_no_other_at_its_time() {
    for (outage_seconds, offset_millis) in [(45, -40_000), (300, -200_000), (45, -3_600_000)] {
        check_cluster(start_small_cluster, async |cluster| {
            restart_in_stages(cluster, Duration::from_secs(outage_seconds), [offset_millis, 0])
                .await;
            run_epochs(cluster, 2).await
        });
    }
}

#[test]
fn two_groups_that_start_first_with_clocks_ahead_spend_no_future_epoch() {
    for outage_seconds in [1, 15, 300] {
        check_cluster(start_small_cluster, async |cluster| {
            restart_in_stages(cluster, Duration::from_secs(outage_seconds), [600_000; 2]).await;
            for node in cluster.nodes.a.iter().chain(&cluster.nodes.b) {
                node.conditions.send_modify(|it| it.clock_offset_millis = 0);
            }
            sleep(Duration::from_secs(40)).await;
            run_epochs(cluster, 2).await
        });
    }
}

#[test]
fn start_with_the_clocks_of_two_groups_ahead_spends_no_future_epoch() {
    check_cluster(start_small_cluster, async |cluster| {
        let list_nodes = || GroupSet::THREE.into_iter().flat_map(|group| &cluster.nodes[group]);
        let set_offset = |offset_millis| {
            for node in cluster.nodes.a.iter().chain(&cluster.nodes.b) {
                node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
            }
        };
        list_nodes().for_each(|node| node.kill_process());
        set_offset(3_600_000);
        list_nodes().for_each(|node| node.start_process());
        sleep(Duration::from_secs(40)).await;
        set_offset(0);
        sleep(Duration::from_secs(40)).await;
        run_epochs(cluster, 2).await
    });
}

#[test]
fn evaluators_without_progress_in_all_three_groups_fail_no_epoch() {
    (0..27).into_par_iter().map(|case| [case / 9, case / 3 % 3, case % 3]).for_each(|indices| {
        check_cluster(start_small_cluster, async |cluster| {
            for (group, index) in GroupSet::THREE.into_iter().zip(indices) {
                cluster.nodes[group][index]
                    .conditions
                    .send_modify(|it| it.compute_time = WHOLE_RUN);
            }
            run_epochs(cluster, 3).await
        });
    });
}

/// No node of group a reaches group b, and their leaders reach only their own groups.
#[test]
fn blocked_links_in_two_groups_fail_no_epoch() {
    [false, true].into_par_iter().for_each(|isolates_leaders| {
        check_cluster(start_small_cluster, async |cluster| {
            let block_links = |node: &Machine, others: &[Arc<Machine>]| {
                for other in others {
                    cluster.world.set_link_blocked(node, other, true);
                    cluster.world.set_link_blocked(other, node, true);
                }
            };
            cluster.nodes.a.iter().for_each(|node| block_links(node, &cluster.nodes.b));
            if isolates_leaders {
                for group in [GroupId::A, GroupId::B] {
                    block_links(&cluster.find_leader(group).unwrap(), &cluster.nodes.c);
                }
            }
            run_epochs(cluster, 3).await
        });
    });
}

#[test]
fn first_epoch_to_close_after_starvation_is_published() {
    [50, 200, 2000].into_par_iter().for_each(|competitor_count| {
        let (shape, options) = (ClusterShape::SMALLEST, ClusterOptions::default());
        check_cluster(
            |world| Cluster::start_with_capacity(world, shape, options),
            async |cluster| {
                let set_competitor_count = |count| {
                    for node in GroupSet::THREE.iter().flat_map(|&group| &cluster.nodes[group]) {
                        node.conditions.send_modify(|it| it.cpu_competitor_count = count);
                    }
                };
                set_competitor_count(competitor_count);
                sleep(Duration::from_secs(64)).await;
                set_competitor_count(0);
                run_epochs(cluster, 2).await
            },
        );
    });
}

/// A known issue: the two voters cannot rule out that one has an old disk.
#[test]
#[should_panic(expected = "failed: Some(Timeout)")]
fn voter_that_restarts_while_another_is_down_fails_no_epoch() {
    check_cluster(start_small_cluster, async |cluster| {
        cluster.nodes.a[2].kill_process();
        Fault::Kill.inject_into(&cluster.nodes.a[1], Duration::from_secs(1)).await;
        run_epochs(cluster, 1).await
    });
}

#[test]
fn node_is_unhealthy_while_its_ledger_is_overdue() {
    check_cluster(start_small_cluster, async |cluster| {
        let others = cluster.nodes.b.iter().chain(&cluster.nodes.c);
        let outage =
            join_all(others.map(|it| Fault::Kill.inject_into(it, Duration::from_secs(60))));
        tokio::join!(outage, async {
            sleep(Duration::from_secs(45)).await;
            assert!(cluster.nodes.a.iter().all(|node| !node.is_ready()));
        });
        cluster.wait_for_group(GroupId::A).await;
        let epoch = cluster.get_current_epoch();
        epoch + 1..epoch + 2
    });
}

#[test]
fn leader_change_after_a_restart_of_all_groups_does_not_repeat_the_refill() {
    run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH + 1).await;
        cluster.sleep_until_offset(-500).await;
        let (epoch, restart_time) = (cluster.get_current_epoch(), tokio::time::Instant::now());
        for node in cluster.nodes.iter_values().flatten() {
            node.kill_process();
            node.start_process();
        }
        sleep(Duration::from_secs(5)).await;
        for group in [GroupId::A, GroupId::B] {
            cluster.find_leader(group).unwrap().kill_process();
        }
        cluster.wait_for_result(epoch).await;
        let duration = restart_time.elapsed();
        assert!(duration < Duration::from_secs(10), "the ledger resumed after {duration:?}");
    });
}

/// Group a misses the start of a version that rotates its own key, or another group's.
#[test]
fn group_that_was_down_during_a_key_rotation_replaces_the_next_lost_group() {
    [GroupId::A, GroupId::B].into_par_iter().for_each(|rotated_group| {
        run_simulation(0, async |world| {
            world.set_groups(GroupSet::FOUR);
            let shape = ClusterShape::SMALLEST;
            let initial = create_consortium(&world, shape.member_count, |_| {});
            let changed = create_changed_consortium(&initial, &Party::Group(rotated_group));
            let change_epoch = changed.get_latest().first_epoch;
            let shape = ClusterShape { member_count: shape.member_count + 1, ..shape };
            let cluster = Cluster::create_machines(&world, shape, changed);
            cluster.exempt_gateway(cluster.gateways.last().unwrap(), FIRST_EPOCH..change_epoch);
            let set_ignores_versions = |ignores_versions| {
                for node in &cluster.nodes.a {
                    node.conditions.send_modify(|it| it.ignores_versions = ignores_versions);
                }
            };
            cluster.nodes.a.iter().for_each(|node| cluster.install_consortium(node, &initial));
            set_ignores_versions(true);
            world.list_machines().iter().for_each(Machine::start_process);
            cluster.wait_for_result(FIRST_EPOCH).await;
            cluster.nodes.a.iter().for_each(|node| node.kill_process());
            cluster.wait_for_result(change_epoch + 1).await;
            set_ignores_versions(false);
            cluster.nodes.a.iter().for_each(Machine::start_process);
            cluster.wait_until_unfenced(GroupId::A).await;
            cluster.nodes.c.iter().for_each(|node| node.kill_process());
            cluster.wait_for_result(cluster.get_current_epoch() + 1).await;
            cluster.nodes.c.iter().for_each(Machine::start_process);
            cluster.check_promises(FIRST_EPOCH..cluster.get_current_epoch() + 1).await;
        });
    });
}

/// `SodalisClockSkew` reads this metric.
#[test]
fn nodes_of_a_group_whose_clocks_are_all_wrong_report_their_skew() {
    for offset_millis in [-30_000, 30_000] {
        run_simulation(0, async |world| {
            let cluster = start_small_cluster(&world);
            cluster.wait_for_result(FIRST_EPOCH).await;
            for node in &cluster.nodes.b {
                node.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
            }
            run_epochs(&cluster, 2).await;
            for (nodes, expected_millis) in
                [(&cluster.nodes.a, 0), (&cluster.nodes.b, offset_millis)]
            {
                for node in nodes {
                    let skew = cluster.read_node_metric(node, "clock_skew_seconds").unwrap();
                    let error_seconds = skew - expected_millis as f64 / 1000.0;
                    assert!(error_seconds.abs() < 0.5, "offset_millis={offset_millis}: {skew}");
                }
            }
        });
    }
}
