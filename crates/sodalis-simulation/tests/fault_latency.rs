//! What a slow node, a lost leader or a late member costs, in virtual time on machines with the
//! reference cluster's capacity.

use std::iter::repeat_n;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rayon::prelude::*;
use sodalis_aggregator::peer_api::DeliverMessages;
use sodalis_mpc::MessageKind;
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupId, GroupSet, Party};
use sodalis_simulation::cluster::group_faults::GroupFault;
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape, LayoutSize};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::world::{Conditions, World, run_simulation};

/// Each node has the load that 40 members put on one of 8.
const SHAPE: ClusterShape = ClusterShape { member_count: 15, ..ClusterShape::SMALLEST };

/// Runs `test` after two healthy epochs. No epoch may fail or leave out a healthy member.
fn check_cluster(seed: u64, test: impl AsyncFnOnce(&Cluster)) {
    check_groups(GroupSet::THREE, seed, test);
}

fn check_groups(groups: GroupSet, seed: u64, test: impl AsyncFnOnce(&Cluster)) {
    let report = run_simulation(seed, async |world| {
        world.set_groups(groups);
        let first_epoch = TestConsortium::FIRST_EPOCH;
        let options =
            ClusterOptions { layout_size: LayoutSize::Small, ..ClusterOptions::default() };
        let cluster = Cluster::start_with_capacity(&world, SHAPE, options);
        measure_latencies::<2>(&cluster, "healthy").await;
        test(&cluster).await;
        cluster.check_promises(first_epoch..cluster.get_current_epoch()).await;
    });
    assert_eq!(report.violations, [""; 0], "seed={seed}");
}

/// Returns the milliseconds from each of the next closes until every gateway shows its result.
async fn measure_latencies<const N: usize>(cluster: &Cluster, label: &str) -> [u64; N] {
    let (first_epoch, mut latencies) = (cluster.get_current_epoch(), [0; N]);
    for (epoch, latency) in (0..).map(|index| first_epoch + index).zip(&mut latencies) {
        cluster.wait_for_result(epoch).await;
        *latency = cluster.world.get_unix_millis() - (epoch.0 + 1) * 10_000;
    }
    println!("{label}: {latencies:?} ms");
    latencies
}

#[test]
fn slow_node_delays_only_the_first_epoch_and_recovers() {
    let (healthy, from_millis) = (Conditions::default, Duration::from_millis);
    let slowdowns = [
        ("2 Mbit/s", Conditions { link_mbit_per_second: Some(2.0), ..healthy() }),
        ("10 Mbit/s", Conditions { link_mbit_per_second: Some(10.0), ..healthy() }),
        ("100 Mbit/s", Conditions { link_mbit_per_second: Some(100.0), ..healthy() }),
        ("100 ms of delay", Conditions { network_delay: from_millis(50), ..healthy() }),
        ("20% loss", Conditions { loss_probability: 0.2, ..healthy() }),
        ("a tenth of the CPU", Conditions { cpu_competitor_count: 9, ..healthy() }),
        ("slow disk", Conditions { disk_delay: from_millis(500), ..healthy() }),
    ];
    let cases = slowdowns.iter().flat_map(|slowdown| [(slowdown, false), (slowdown, true)]);
    // Only loss makes the latency depend on the seed.
    let cases = cases.flat_map(|case @ ((_, conditions), is_leader)| {
        repeat_n(case, if is_leader && conditions.loss_probability > 0.0 { 8 } else { 1 })
    });
    Vec::from_iter(cases.zip(0..)).into_par_iter().for_each(
        |(((name, conditions), is_leader), seed)| {
            check_cluster(seed, async |cluster| {
                let label = format!("{name}, is_leader={is_leader}");
                let leader = cluster.find_leader(GroupId::A).unwrap();
                let mut nodes = cluster.nodes.a.iter();
                let node = nodes.find(|node| Arc::ptr_eq(node, &leader) == is_leader).unwrap();
                // The measurement before this close has already ended.
                cluster.sleep_until_offset(-100).await;
                node.conditions.send_replace(conditions.clone());
                let [first, _, third] = measure_latencies(cluster, &label).await;
                assert!(!node.is_ready(), "{label}: the node reports no fault");
                assert!(!Arc::ptr_eq(node, &cluster.find_leader(GroupId::A).unwrap()), "{label}");
                check_limit(first, 3_000);
                check_limit(third, 1_300);
                node.conditions.send_replace(healthy());
                measure_latencies::<1>(cluster, "recovering").await;
                assert!(node.is_ready(), "{label}: the node is still demoted");
            });
        },
    );
}

#[test]
fn slow_node_is_demoted_during_each_of_the_first_two_epochs_after_a_start() {
    let report = run_simulation(0, async |world| {
        let options =
            ClusterOptions { layout_size: LayoutSize::Small, ..ClusterOptions::default() };
        let cluster = Cluster::start_with_capacity(&world, SHAPE, options);
        for node in [&cluster.nodes.a[0], &cluster.nodes.b[0]] {
            cluster.sleep_until_offset(-100).await;
            node.conditions.send_modify(|it| it.link_mbit_per_second = Some(10.0));
            let [latency] = measure_latencies(&cluster, "10 Mbit/s after a start").await;
            check_limit(latency, 3_000);
        }
        cluster.check_promises(TestConsortium::FIRST_EPOCH..cluster.get_current_epoch()).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

#[track_caller]
fn check_limit(latency_ms: u64, limit_ms: u64) {
    assert!(latency_ms <= limit_ms, "the result took {latency_ms} ms, expected at most {limit_ms}");
}

#[test]
fn loss_of_a_leader_at_any_instant_costs_about_a_second() {
    (0..12).into_par_iter().for_each(|seed| {
        let fault = [Fault::Kill, Fault::Pause, Fault::Isolation][seed as usize % 3];
        check_cluster(seed, async |cluster| {
            let (leader, offset_millis) = (cluster.find_leader(GroupId::A).unwrap(), seed * 70);
            let injection = async {
                cluster.sleep_until_offset(offset_millis as i64).await;
                fault.inject_into(&leader, Duration::from_secs(5)).await;
            };
            let label = format!("{fault:?} of the leader at {offset_millis} ms");
            let ([latency], ()) = tokio::join!(measure_latencies(cluster, &label), injection);
            check_limit(latency, if fault == Fault::Kill { 1_600 } else { 2_000 });
        });
    });
}

/// A fault of 0.7 s ends before the manifest is decided, or during the evaluation.
#[test]
fn loss_of_one_of_four_groups_delays_only_the_first_epoch() {
    let [kill, pause, empty_disk] =
        [Fault::Kill, Fault::Pause, Fault::EmptyDisk].map(GroupFault::AllNodes);
    let cases = [
        (kill, 200, 700),
        (empty_disk, 0, 700),
        (kill, 800, 12_000),
        (pause, 200, 12_000),
        (GroupFault::CutOff, 900, 12_000),
    ];
    cases.into_par_iter().for_each(|(fault, offset_millis, duration_millis)| {
        check_groups(GroupSet::FOUR, 0, async |cluster| {
            let injection = async {
                cluster.sleep_until_offset(offset_millis).await;
                fault
                    .inject_into(cluster, GroupId::C, Duration::from_millis(duration_millis))
                    .await;
            };
            let label = format!("{fault:?} at {offset_millis} ms for {duration_millis} ms");
            let ([first, second], ()) = tokio::join!(measure_latencies(cluster, &label), injection);
            check_limit(first, 3_000);
            check_limit(second, 1_500);
        });
    });
}

/// The uploads fill the links for seconds, which must neither demote a node nor start further triples.
/// At half of the sizing guide's rate, they end 4 s after the seal deadline, and no member is left out.
#[test]
#[ignore = "extended: 400 members with the default layout take minutes"]
fn healthy_epoch_of_400_members_is_not_taken_for_a_fault() {
    [(2_000.0, 5_000), (1_000.0, 9_000)].into_par_iter().for_each(|(link_rate, limit_ms)| {
        let report = run_simulation(0, async |world| {
            world.set_groups(GroupSet::FOUR);
            let shape = ClusterShape { member_count: 400, ..SHAPE };
            let options = ClusterOptions { layout_size: LayoutSize::Full, has_collectors: false };
            let cluster = Cluster::start_with_capacity(&world, shape, options);
            for machine in world.list_machines() {
                machine.conditions.send_modify(|it| it.link_mbit_per_second = Some(link_rate));
            }
            let [latency] = measure_latencies(&cluster, &format!("{link_rate} Mbit/s")).await;
            check_limit(latency, limit_ms);
            assert!(world.list_machines().iter().all(|it| it.is_ready()), "link_rate={link_rate}");
            let view = cluster.find_node(&cluster.nodes.a[0]).unwrap().get_liveness();
            assert!(view.own_report.delays.is_empty(), "link_rate={link_rate}");
            let epoch = TestConsortium::FIRST_EPOCH;
            cluster.check_promises(epoch..epoch + 1).await;
            cluster.check_progress(epoch..epoch + 1, 1);
        });
        assert_eq!(report.violations, [""; 0], "link_rate={link_rate}");
    });
}

/// Starts four groups of three nodes, on the links that the sizing guide asks for.
fn start_sized_cluster(world: &World, member_count: usize, layout_size: LayoutSize) -> Cluster {
    world.set_groups(GroupSet::FOUR);
    let (shape, options) = (
        ClusterShape { member_count, ..SHAPE },
        ClusterOptions { layout_size, has_collectors: false },
    );
    let cluster = Cluster::start_with_capacity(world, shape, options);
    for machine in world.list_machines() {
        machine.conditions.send_modify(|it| it.link_mbit_per_second = Some(2_000.0));
    }
    cluster
}

fn check_latency_of_40_members(round_trip_ms: u64, limit_ms: u64) {
    let report = run_simulation(0, async |world| {
        world.set_round_trip_time(Duration::from_millis(round_trip_ms));
        let cluster = start_sized_cluster(&world, 40, LayoutSize::Full);
        let label = format!("round trips of {round_trip_ms} ms");
        let [_, latencies @ ..] = measure_latencies::<4>(&cluster, &label).await;
        check_limit(latencies.into_iter().max().unwrap(), limit_ms);
        cluster.check_promises(TestConsortium::FIRST_EPOCH..cluster.get_current_epoch()).await;
    });
    assert_eq!(report.violations, [""; 0], "round_trip_ms={round_trip_ms}");
}

/// At 150 ms, the epochs take 2,920 to 3,050 ms. See `journal/long-round-trips.md`.
#[test]
#[ignore = "extended: 40 members with the default layout take a minute"]
fn result_of_40_members_is_in_time_at_short_and_long_round_trips() {
    [(20, 1_200), (150, 3_100)]
        .into_par_iter()
        .for_each(|(round_trip_ms, limit_ms)| check_latency_of_40_members(round_trip_ms, limit_ms));
}

/// The design's target, which is missed.
#[test]
#[ignore = "extended: 40 members with the default layout take a minute"]
#[should_panic(expected = "expected at most 3000")]
fn result_of_40_members_takes_at_most_3_seconds_at_round_trips_of_150_ms() {
    check_latency_of_40_members(150, 3_000);
}

/// Group c lets each of its triples compute all gates of the roots, and then withholds its reports.
/// So the other groups do nearly all their work three times. The roots of 200 members have as many
/// gates as those of any larger number, and the simulation charges CPU time by the gates.
fn check_stalling_group<const EPOCH_COUNT: usize>() {
    let report = run_simulation(0, async |world| {
        let cluster = start_sized_cluster(&world, 200, LayoutSize::Large);
        let [latency] = measure_latencies(&cluster, "healthy").await;
        check_limit(latency, 6_000);
        world.set_interceptor(|envelope, message| {
            let is_report = |payload: &Bytes| {
                MessageKind::parse_header(payload) == Some(MessageKind::WordReport)
            };
            let is_withheld = envelope.method == DeliverMessages::METHOD
                && envelope.sender.identity.party == Party::Group(GroupId::C)
                && message.attachments.iter().any(is_report);
            Duration::from_secs(if is_withheld { 60 } else { 0 })
        });
        let check_readiness = async {
            loop {
                let mut nodes = cluster.nodes.a.iter().chain(&cluster.nodes.b);
                assert!(nodes.all(|node| node.is_ready()), "the load has demoted a healthy node");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let latencies: [_; EPOCH_COUNT] = tokio::select! {
            biased;
            latencies = measure_latencies(&cluster, "stalling group") => latencies,
            never = check_readiness => never,
        };
        check_limit(latencies.into_iter().max().unwrap(), 15_000);
        let first_epoch = TestConsortium::FIRST_EPOCH;
        cluster.check_promises(first_epoch..first_epoch + 1 + EPOCH_COUNT as u64).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
#[ignore = "extended: the large layout takes minutes"]
fn group_that_stalls_after_the_root_fails_no_epoch_of_the_large_layout() {
    check_stalling_group::<1>();
}

/// An open defect. Each evaluation outlasts its epoch, so the backlog grows.
#[test]
#[ignore = "extended: the large layout takes minutes"]
#[should_panic(expected = "the load has demoted a healthy node")]
fn group_that_stalls_in_four_epochs_of_the_large_layout_demotes_no_healthy_node() {
    check_stalling_group::<4>();
}

#[test]
fn member_that_is_always_late_delays_only_two_epochs() {
    check_cluster(0, async |cluster| {
        let (gateway, epoch) = (&cluster.gateways[0], cluster.get_current_epoch());
        gateway.conditions.send_modify(|conditions| conditions.link_mbit_per_second = Some(8.0));
        cluster.exempt_gateway(gateway, epoch..epoch + 5);
        let [.., third, fourth] = measure_latencies::<4>(cluster, "late member").await;
        check_limit(third.max(fourth), 1_200);
        gateway.conditions.send_replace(Conditions::default());
        measure_latencies::<2>(cluster, "returning member").await;
    });
}

#[test]
fn leader_that_is_killed_while_a_member_is_awaited_extends_no_seal() {
    [500, 2_950, 3_200, 3_300].into_par_iter().for_each(|offset_millis| {
        check_cluster(0, async |cluster| {
            let (gateway, epoch) = (&cluster.gateways[0], cluster.get_current_epoch());
            gateway
                .conditions
                .send_modify(|conditions| conditions.link_mbit_per_second = Some(8.0));
            cluster.exempt_gateway(gateway, epoch..epoch + 1);
            let injection = async {
                cluster.sleep_until_offset(-100).await;
                cluster.sleep_until_offset(offset_millis).await;
                cluster.find_leader(GroupId::A).unwrap().kill_process();
            };
            let label = format!("late member, and the leader killed at {offset_millis} ms");
            let ([latency], ()) = tokio::join!(measure_latencies(cluster, &label), injection);
            check_limit(latency, 4_200);
        });
    });
}

#[test]
fn five_members_that_cannot_reach_one_group_extend_no_seal() {
    check_cluster(0, async |cluster| {
        cluster.sleep_until_offset(-100).await;
        for gateway in &cluster.gateways[..5] {
            for node in &cluster.nodes.a {
                cluster.world.set_link_blocked(gateway, node, true);
            }
        }
        let latencies = measure_latencies::<3>(cluster, "five members cut off").await;
        check_limit(latencies.into_iter().max().unwrap(), 4_500);
    });
}
