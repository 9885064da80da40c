//! The fault schedules for a whole cluster, each with the progress that it demands.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::SliceRandom;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use sodalis_protocol::testing::TestConsortium;
use tokio::time::{Instant, sleep};

use super::{Cluster, ClusterOptions, ClusterShape, create_consortium};
use crate::faults::{Fault, LinkFault, Slowness, inject_random_faults};
use crate::world::{Machine, World};

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
const FAULT_END_TIME: Duration = Duration::from_secs(25);

/// The faults that take a node away altogether.
pub const NODE_LOSSES: &[Fault] = &[
    Fault::Kill,
    Fault::PowerLoss,
    Fault::PowerLossDuringWrite,
    Fault::OldDisk,
    Fault::EmptyDisk,
    Fault::CorruptDisk,
    Fault::Pause,
    Fault::Isolation,
];

/// The faults under which a node keeps working in part.
pub const NODE_DEGRADATIONS: &[Fault] =
    &[Fault::FullDisk, Fault::SlowDisk, Fault::OneWayIsolation, Fault::ClockJump];

/// The faults that a node's own group may not notice, so that it keeps its shards.
pub const BAD_LINKS: &[Fault] = &[Fault::PartialPartition, Fault::LossyNetwork];

/// The faults under which a node answers its leader, but cannot do its work.
pub const HIDDEN_FAULTS: &[Fault] = &[Fault::DistantClock, Fault::HungDisk, Fault::SlowPort];

/// Starts a cluster of a random shape, and waits until it is healthy.
pub async fn start_cluster(world: &World) -> Cluster {
    start_with_options(world, ClusterShape::draw_shape(world), ClusterOptions::default()).await
}

async fn start_with_options(
    world: &World,
    shape: ClusterShape,
    options: ClusterOptions,
) -> Cluster {
    let cluster = Cluster::start_with_capacity(world, shape, options);
    cluster.wait_for_all_groups().await;
    cluster
}

/// Sleeps until a random moment, most often one between an epoch's upload and its result.
pub(super) async fn sleep_until_critical_moment(cluster: &Cluster) {
    let ranges = [-100..=350, 100..=1_000, 100..=1_000, -1_000..=2_500, 0..=9_999];
    let range = cluster.world.draw_item(&ranges);
    cluster.sleep_until_offset(cluster.world.draw_number(range)).await;
}

pub(super) fn draw_fault_duration(world: &World) -> Duration {
    world.draw_millis(0..=world.draw_item(&[100, 3_000, 25_000]))
}

/// One node of each group at a time has one of `faults`. No epoch fails or leaves out a member.
pub async fn run_node_faults(world: World, faults: &[Fault]) {
    let cluster = start_cluster(&world).await;
    disrupt_one_node_per_group(&cluster, faults, FAULT_END_TIME).await;
    cluster.check_promises(FIRST_EPOCH..cluster.get_current_epoch()).await;
}

/// Starts no fault after `end_time`, and returns when all have ended.
pub(super) async fn disrupt_one_node_per_group(
    cluster: &Cluster,
    faults: &[Fault],
    end_time: Duration,
) {
    let world = &cluster.world;
    let disrupt_group = async |group| {
        while world.get_elapsed_time() < end_time {
            sleep_until_critical_moment(cluster).await;
            let machine = cluster.draw_node(group);
            world.draw_item(faults).inject_into(&machine, draw_fault_duration(world)).await;
            world.record_duration(
                "end of fault to healthy group",
                cluster.wait_for_group(group).await,
            );
            // The node's own health check lags behind that of its leader and peers.
            sleep(Duration::from_secs(3)).await;
        }
    };
    join_all(cluster.groups.into_iter().map(disrupt_group)).await;
}

/// One group loses its links to another group or to some members, or a part of their packets. No
/// epoch fails or leaves out a member.
pub async fn run_partitions(world: World) {
    let cluster = start_cluster(&world).await;
    while world.get_elapsed_time() < FAULT_END_TIME {
        sleep_until_critical_moment(&cluster).await;
        let group = cluster.draw_group();
        let members = &cluster.gateways[..world.draw_number(1..=cluster.gateways.len())];
        let others = world.draw_item(&[&cluster.nodes[cluster.get_next_group(group)], members]);
        let loss = LinkFault::Loss(Slowness::Loss.interpolate_value(world.draw_number(0.0..=1.0)));
        let fault = world.draw_item(&[LinkFault::Partition, loss]);
        fault.inject_between(&cluster.nodes[group], others, draw_fault_duration(&world)).await;
    }
    cluster.check_promises(FIRST_EPOCH..cluster.get_current_epoch()).await;
}

/// Up to two members have faults on their gateways and collectors. Every result is exact, and no
/// epoch fails or leaves out one of the other members.
pub async fn run_gateway_faults(world: World) {
    let shape = ClusterShape { member_count: 7, ..ClusterShape::draw_shape(&world) };
    let options = ClusterOptions { has_collectors: true, ..ClusterOptions::default() };
    let cluster = start_with_options(&world, shape, options).await;
    disrupt_gateways(&cluster, FAULT_END_TIME + Duration::from_secs(10)).await;
    cluster.check_promises(FIRST_EPOCH..cluster.get_current_epoch() + 2).await;
}

/// Starts no fault after `end_time`, and returns when all have ended.
pub(super) async fn disrupt_gateways(cluster: &Cluster, end_time: Duration) {
    let world = &cluster.world;
    let disrupt_gateway = async |gateway: &Arc<Machine>| {
        while world.get_elapsed_time() < end_time {
            sleep_until_critical_moment(cluster).await;
            let (fault, start_epoch) =
                (world.draw_item(&Fault::draw_all_faults(world)), cluster.get_current_epoch());
            let mut machines = world.list_machines();
            machines.retain(|machine| machine.identity.party == gateway.identity.party);
            fault.inject_into(&world.draw_item(&machines), draw_fault_duration(world)).await;
            if fault != Fault::ClockJump {
                // A gateway needs a moment to resume, which may fall into the next epoch.
                sleep(Duration::from_secs(2)).await;
                cluster.exempt_gateway(
                    gateway,
                    Epoch(start_epoch.0 - 1)..cluster.get_current_epoch() + 1,
                );
            }
        }
    };
    let mut gateways = cluster.gateways.clone();
    gateways.shuffle(&mut *world.lock_random());
    join_all(gateways[..world.draw_number(1..=2)].iter().map(disrupt_gateway)).await;
}

/// Two members upload just as the groups seal, so that some groups accept them and others refuse.
pub async fn run_stragglers(world: World) {
    let cluster = start_cluster(&world).await;
    let timing = Timing::default();
    let pause_offset_millis = timing.upload_offset_ms + 100;
    sleep(
        Duration::from_millis(timing.get_epoch_millis() + pause_offset_millis)
            - world.get_elapsed_time(),
    )
    .await;
    let delay_gateway = async |gateway: &Arc<Machine>| {
        let resume_offset_millis = timing.seal_deadline_ms - 300 + world.draw_number(0..300);
        let duration = Duration::from_millis(resume_offset_millis - pause_offset_millis);
        cluster.exempt_gateway(gateway, FIRST_EPOCH..FIRST_EPOCH + 1);
        Fault::Pause.inject_into(gateway, duration).await;
    };
    join_all(cluster.gateways[..2].iter().map(delay_gateway)).await;
    cluster.check_promises(FIRST_EPOCH..FIRST_EPOCH + 2).await;
}

/// The nodes of one or all groups need longer than an epoch to evaluate one, for 100 s. Every result
/// is on time, and from the 40th second on, every 25 s, in whole epochs, have a published epoch.
pub async fn run_overload(world: World) {
    let (epoch_seconds, compute_millis) =
        world.draw_item(&[(2, 1_200..=4_000), (10, 5_500..=6_500)]);
    let compute_time = world.draw_millis(compute_millis);
    let shape = ClusterShape::SMALLEST;
    let consortium = create_consortium(&world, shape.member_count, |configuration| {
        configuration.timing.epoch_seconds = epoch_seconds;
        configuration.first_epoch = configuration.timing.get_epoch_at(world.get_unix_millis());
    });
    let cluster = Cluster::create_machines(&world, shape, consortium);
    world.list_machines().iter().for_each(Machine::start_process);
    let groups = &cluster.groups[..world.draw_item(&[1, cluster.groups.len()])];
    let set_compute_time = |compute_time| {
        for machine in groups.iter().flat_map(|&group| &cluster.nodes[group]) {
            machine.conditions.send_modify(|conditions| conditions.compute_time = compute_time);
        }
    };
    tracing::warn!(epoch_seconds, ?compute_time, ?groups, "overloading");
    let first_epoch = cluster.get_current_epoch();
    set_compute_time(compute_time);
    sleep(Duration::from_secs(100)).await;
    set_compute_time(Duration::ZERO);
    let end_epoch = cluster.get_current_epoch();
    cluster.check_promises(end_epoch..end_epoch + 2).await;
    cluster.check_latency(first_epoch..end_epoch);
    let window_length = 25_u64.div_ceil(epoch_seconds) as usize;
    cluster.check_progress(first_epoch + 40 / epoch_seconds..end_epoch, window_length);
}

/// A majority or all of the voters of one group lose power, and come back.
pub async fn run_majority_loss(world: World) {
    let cluster = start_cluster(&world).await;
    let voter_count = cluster.shape.voter_count;
    let mut voters = cluster.nodes[cluster.draw_group()][..voter_count].to_vec();
    voters.shuffle(&mut *world.lock_random());
    voters.truncate(world.draw_number(voter_count / 2 + 1..=voter_count));
    let duration = world.draw_millis(0..=world.draw_item(&[3_000, 15_000, 60_000]));
    sleep_until_critical_moment(&cluster).await;
    // One of them may also lose its disk.
    let first_fault = world.draw_item(&[Fault::PowerLoss, Fault::EmptyDisk, Fault::CorruptDisk]);
    let faults = std::iter::once(first_fault).chain(std::iter::repeat(Fault::PowerLoss));
    join_all(faults.zip(&voters).map(|(fault, voter)| fault.inject_into(voter, duration))).await;
    check_resumption(&cluster).await;
}

/// The whole consortium is without power for `duration`.
pub async fn run_outage(world: World, duration: Duration) {
    let cluster = start_cluster(&world).await;
    sleep_until_critical_moment(&cluster).await;
    let machines = world.list_machines();
    join_all(machines.iter().map(|machine| Fault::PowerLoss.inject_into(machine, duration))).await;
    check_resumption(&cluster).await;
}

/// Overlapping faults on every machine. Only safety is demanded until they end.
pub async fn run_chaos(world: World) {
    let cluster = Cluster::start_machines(&world, ClusterShape::draw_shape(&world));
    let duration = Duration::from_secs(45);
    let disrupt_group =
        |group| inject_random_faults(&cluster.nodes[group], 1, duration, &[15, 60, 200]);
    tokio::join!(
        join_all(cluster.groups.into_iter().map(disrupt_group)),
        inject_random_faults(&cluster.gateways, cluster.gateways.len(), duration, &[30, 200]),
    );
    check_resumption(&cluster).await;
}

/// Checks that the first epoch to start after the faults is complete and on time.
async fn check_resumption(cluster: &Cluster) {
    let (start_time, interrupted_epoch) = (Instant::now(), cluster.get_current_epoch());
    cluster.wait_for_result(Epoch(interrupted_epoch.0 - 1)).await;
    cluster.world.record_duration("end of faults to cleared backlog", start_time.elapsed());
    cluster.check_promises(interrupted_epoch + 1..interrupted_epoch + 2).await;
}
