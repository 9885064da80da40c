//! Seeds of every scenario. Their number is proportional to the machine's cores.

use std::time::Duration;

use futures::future::join_all;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupId, GroupSet, Party};
use sodalis_simulation::Scenario;
use sodalis_simulation::cluster::configuration_change::create_changed_consortium;
use sodalis_simulation::cluster::targets::{Condition, MeasurementPlan};
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape, LayoutSize};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::world::{Machine, run_simulation};

fn check_scenario(scenario: Scenario, seeds_per_core: u64) {
    let core_count = std::thread::available_parallelism().unwrap().get() as u64;
    for report in scenario.run_seeds(0..seeds_per_core * core_count, GroupSet::THREE) {
        assert_eq!(report.violations, [""; 0], "{scenario:?}, seed={}", report.seed);
    }
}

#[test]
fn raft_group_never_loses_a_committed_record() {
    check_scenario(Scenario::Raft, 2);
}

#[test]
fn loss_of_one_node_in_each_group_fails_no_epoch_and_leaves_out_no_member() {
    check_scenario(Scenario::NodeLoss, 3);
}

#[test]
fn loss_of_one_of_four_groups_fails_no_epoch_and_leaves_out_no_member() {
    check_scenario(Scenario::GroupLoss, 2);
}

#[test]
fn degradation_of_one_of_four_groups_fails_no_epoch() {
    check_scenario(Scenario::GroupDegradation, 1);
}

#[test]
fn loss_of_a_leader_while_one_of_four_groups_is_down_fails_no_epoch() {
    check_scenario(Scenario::GroupAndLeaderLoss, 1);
}

#[test]
fn one_of_four_groups_that_withholds_calls_fails_no_epoch_and_excludes_no_member() {
    check_scenario(Scenario::GroupWithholding, 1);
}

#[test]
fn announced_maintenance_delays_no_result() {
    check_scenario(Scenario::Maintenance, 1);
}

#[test]
fn degraded_node_in_each_group_fails_no_epoch() {
    check_scenario(Scenario::NodeDegradation, 1);
}

#[test]
fn bad_links_of_one_node_in_each_group_fail_no_epoch() {
    check_scenario(Scenario::BadLinks, 1);
}

#[test]
fn slow_node_in_each_group_fails_no_epoch() {
    check_scenario(Scenario::SlowNodes, 1);
}

#[test]
fn node_in_each_group_that_answers_but_cannot_work_fails_no_epoch() {
    check_scenario(Scenario::HiddenFaults, 1);
}

#[test]
fn slow_ports_and_disks_on_shared_cores_fail_no_epoch() {
    check_scenario(Scenario::SharedCores, 1);
}

#[test]
fn first_epoch_after_starvation_is_complete() {
    check_scenario(Scenario::Starvation, 1);
}

#[test]
fn first_epoch_after_two_groups_clocks_were_ahead_is_complete() {
    check_scenario(Scenario::ClocksAhead, 1);
}

#[test]
fn node_in_each_group_that_misses_a_rotation_fails_no_epoch() {
    check_scenario(Scenario::VersionFaults, 1);
}

#[test]
fn rival_proposals_and_empty_disks_fail_no_epoch() {
    check_scenario(Scenario::RivalVersions, 1);
}

#[test]
fn partition_between_two_parties_fails_no_epoch() {
    check_scenario(Scenario::Partitions, 1);
}

#[test]
fn healthy_or_partitioned_cluster_meets_its_latency_target() {
    let plan = MeasurementPlan {
        member_count: 10,
        node_count: 3,
        layout_size: Some(LayoutSize::Small),
        epoch_count: 2,
        link_mbit_per_second: None,
    };
    for condition in [
        Condition::ColdStart,
        Condition::PartitionedMembers,
        Condition::PartitionedGroups,
        Condition::FaultyForwarder,
    ] {
        let report = run_simulation(0, async |world| {
            let latencies = plan.measure_condition(&world, condition).await;
            let [target, _] = condition.get_targets(plan.member_count);
            assert!(
                latencies.iter().all(|latency| *latency <= target),
                "{condition:?}: {latencies:?}"
            );
        });
        assert_eq!(report.violations, [""; 0], "{condition:?}");
    }
}

#[test]
fn gateway_faults_affect_no_other_member() {
    check_scenario(Scenario::GatewayFaults, 1);
}

#[test]
fn configuration_change_under_faults_fails_no_epoch_and_leaves_out_no_member() {
    check_scenario(Scenario::ConfigurationChange, 1);
}

#[test]
fn version_that_is_installed_while_the_disk_is_full_is_accepted_afterwards() {
    let initial = TestConsortium::new(5).consortium;
    let changed = create_changed_consortium(&initial, &Party::Group(GroupId::A));
    let report = run_simulation(0, async |world| {
        let cluster = Cluster::create_machines(&world, ClusterShape::SMALLEST, changed.clone());
        let gateway = &cluster.gateways[0];
        cluster.install_consortium(gateway, &initial);
        world.list_machines().iter().for_each(Machine::start_process);
        tokio::time::sleep(Duration::from_secs(2)).await;
        let fault = Fault::FullDisk.inject_into(gateway, Duration::from_secs(3));
        tokio::join!(fault, async { cluster.install_consortium(gateway, &changed) });
        let epoch = changed.get_latest().first_epoch;
        cluster.check_promises(epoch..epoch + 1).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
fn loss_of_a_third_of_the_learners_fails_no_epoch() {
    check_scenario(Scenario::LearnerLoss, 1);
}

#[test]
fn submission_that_races_the_seal_agrees_with_its_receipts() {
    check_scenario(Scenario::Stragglers, 1);
}

#[test]
fn overload_fails_some_epochs_on_time_and_publishes_the_others() {
    check_scenario(Scenario::Overload, 1);
}

#[test]
fn results_resume_within_one_epoch_of_a_majority_returning() {
    check_scenario(Scenario::MajorityLoss, 1);
}

#[test]
fn overlapping_faults_on_every_machine_break_no_promise() {
    check_scenario(Scenario::Chaos, 1);
}

#[test]
fn power_loss_of_every_machine_loses_no_acknowledged_submission() {
    check_scenario(Scenario::Blackout, 1);
}

#[test]
fn results_resume_within_one_epoch_after_an_outage() {
    assert_eq!(Scenario::HourOutage.run_seed(0).violations, [""; 0]);
}

#[test]
fn abstentions_are_not_retried_behind_the_backlog_of_an_outage() {
    for seed in [9_510_000, 9_510_031] {
        assert_eq!(Scenario::HourOutage.run_seed(seed).violations, [""; 0], "seed={seed}");
    }
}

/// An open defect. Frames that wait during an isolation leave in the next period.
#[test]
#[should_panic(expected = "of frames in period 4")]
fn collector_that_is_isolated_across_a_close_stays_within_the_traffic_bound() {
    let report = run_simulation(0, async |world| {
        let options = ClusterOptions { has_collectors: true, ..ClusterOptions::default() };
        let cluster = Cluster::start_with_capacity(&world, ClusterShape::SMALLEST, options);
        cluster.wait_for_result(TestConsortium::FIRST_EPOCH + 2).await;
        let isolate_collector = async |(collector, start_millis): (_, i64)| {
            cluster.sleep_until_offset(start_millis).await;
            Fault::Isolation.inject_into(collector, Duration::from_millis(270)).await;
        };
        let starts_millis = [-260, -220, -180, -150, -120];
        join_all(cluster.collectors.iter().zip(starts_millis).map(isolate_collector)).await;
        cluster.wait_for_result(cluster.get_current_epoch()).await;
        cluster.check_traffic(4.0, 4.0);
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
fn gateway_of_four_groups_with_overlapping_faults_stays_within_the_traffic_bound() {
    let reports = Scenario::Chaos.run_seeds(9_000_848..9_000_849, GroupSet::FOUR);
    assert_eq!(reports[0].violations, [""; 0]);
}

#[test]
fn seed_reproduces_a_run_exactly() {
    for scenario in [Scenario::Raft, Scenario::Chaos] {
        let reports = scenario.run_seeds(100..102, GroupSet::THREE);
        assert_eq!(scenario.run_seed(100), reports[0]);
        assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
    }
}

#[test]
fn clock_jump_of_a_whole_group_spends_no_future_epoch() {
    let report = run_simulation(0, async |world| {
        let cluster = Cluster::start_machines(&world, ClusterShape::SMALLEST);
        for offset_millis in [3_600_000, 0] {
            tokio::time::sleep(Duration::from_secs(3)).await;
            for node in &cluster.nodes[GroupId::A] {
                node.conditions
                    .send_modify(|conditions| conditions.clock_offset_millis = offset_millis);
            }
        }
        let epoch = cluster.get_current_epoch();
        cluster.check_promises(epoch..epoch + 2).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
fn new_consortium_is_healthy_as_soon_as_its_last_group_starts() {
    run_simulation(0, async |world| {
        let shape = ClusterShape::SMALLEST;
        let cluster = Cluster::create_machines(
            &world,
            shape,
            TestConsortium::new(shape.member_count).consortium,
        );
        let early_nodes = || cluster.nodes.a.iter().chain(&cluster.nodes.b);
        early_nodes().for_each(Machine::start_process);
        tokio::time::sleep(Duration::from_secs(30)).await;
        assert!(early_nodes().all(|node| !node.is_ready()));
        cluster.nodes.c.iter().for_each(Machine::start_process);
        assert!(cluster.wait_for_group(GroupId::A).await < Duration::from_secs(2));
    });
}
