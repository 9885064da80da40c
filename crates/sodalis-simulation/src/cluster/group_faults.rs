//! The faults of a whole group that a consortium of four groups tolerates. In each scenario, no epoch
//! may fail or leave out a member.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::SliceRandom;
use sodalis_aggregator::SetMaintenance;
use sodalis_net::Peer;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupId, GroupSet, Party};
use tokio::time::sleep;

use super::scenarios::{
    NODE_LOSSES, draw_fault_duration, sleep_until_critical_moment, start_cluster,
};
use super::{Cluster, RESULT_TIMEOUT};
use crate::faults::{Fault, LinkFault, inject_random_faults};
use crate::world::{Machine, Withholding, World};

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
const FAULT_END_TIME: Duration = Duration::from_secs(35);
/// Exceeds the endorsement deadline, so that the end of a fault rescues no epoch.
const MIN_LASTING_FAULT_DURATION: Duration = Duration::from_secs(35);
/// How much longer than a healthy epoch one may take while the spare is down for maintenance.
const MAX_MAINTENANCE_DELAY: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug)]
pub enum GroupFault {
    /// Every node has this fault at once.
    AllNodes(Fault),
    /// The nodes reach each other, and nobody else.
    CutOff,
    /// All nodes lose power, and start from one backup that is up to 25 s old.
    OldDisks,
    /// One voter is down, while the other nodes start from such a backup.
    OldDisksWithoutVoter,
    /// All wall clocks are wrong by the same amount, from 2 s to an hour either way.
    WrongClocks,
    /// The group delays or drops the calls of some procedures, with some or all other parties.
    Withholding,
    /// The nodes have overlapping faults of every kind, and any number of them may lose data.
    Chaos,
}

/// The faults that take a group away altogether.
pub const GROUP_LOSSES: &[GroupFault] = &[
    GroupFault::AllNodes(Fault::Kill),
    GroupFault::AllNodes(Fault::PowerLoss),
    GroupFault::AllNodes(Fault::EmptyDisk),
    GroupFault::AllNodes(Fault::Pause),
    GroupFault::CutOff,
    GroupFault::OldDisks,
    GroupFault::OldDisksWithoutVoter,
];

impl GroupFault {
    /// Returns the faults under which a group keeps working in part, with random severities.
    pub fn draw_degradations(world: &World) -> Vec<Self> {
        let faults = [Fault::FullDisk, Fault::HungDisk, Fault::LossyNetwork].into_iter();
        let faults = faults.chain(Fault::draw_slow_faults(world));
        faults
            .map(Self::AllNodes)
            .chain([Self::WrongClocks, Self::Chaos, Self::Chaos, Self::Chaos])
            .collect()
    }

    /// Applies the fault for `duration`, then ends it.
    pub async fn inject_into(self, cluster: &Cluster, group: GroupId, duration: Duration) {
        let (world, nodes) = (&cluster.world, &cluster.nodes[group]);
        tracing::warn!(fault = ?self, %group, ?duration, "injecting");
        match self {
            Self::AllNodes(fault) => {
                join_all(nodes.iter().map(|node| fault.inject_into(node, duration))).await;
            }
            Self::CutOff => {
                let mut others = world.list_machines();
                others.retain(|machine| machine.identity.party != Party::Group(group));
                LinkFault::Partition.inject_between(nodes, &others, duration).await;
            }
            Self::OldDisks => {
                roll_back_disks(cluster, nodes.iter()).await;
                sleep(duration).await;
            }
            Self::OldDisksWithoutVoter => {
                let absent_voter = world.draw_item(&nodes[..cluster.shape.voter_count]);
                let others = nodes.iter().filter(|node| node.address != absent_voter.address);
                roll_back_disks(cluster, others.clone()).await;
                absent_voter.cut_power();
                others.for_each(Machine::start_process);
                sleep(duration).await;
            }
            Self::Withholding => {
                let set_withholding = |withholding| {
                    tracing::warn!(?withholding, "changing the withheld calls");
                    nodes.iter().for_each(|node| {
                        node.conditions.send_modify(|it| it.withholding = withholding)
                    });
                };
                set_withholding(Some(draw_withholding(world)));
                sleep(duration + MIN_LASTING_FAULT_DURATION).await;
                set_withholding(None);
            }
            Self::Chaos => {
                inject_random_faults(
                    nodes,
                    nodes.len(),
                    duration + MIN_LASTING_FAULT_DURATION,
                    &[3, 10, 30],
                )
                .await;
            }
            Self::WrongClocks => {
                let set_offset = |millis| {
                    nodes.iter().for_each(|node| {
                        node.conditions.send_modify(|it| it.clock_offset_millis = millis)
                    });
                };
                set_offset(
                    world.draw_item(&[-1, 1]) * world.draw_item(&[2_000, 30_000, 3_600_000]),
                );
                sleep(duration).await;
                set_offset(0);
            }
        }
        nodes.iter().for_each(Machine::start_process);
    }
}

/// Backs up the disks of `nodes`, and cuts their power and restores the backups at a later moment.
async fn roll_back_disks(cluster: &Cluster, nodes: impl Iterator<Item = &Arc<Machine>>) {
    let backups = Vec::from_iter(nodes.map(|node| (node, node.file_system.lock().take_backup())));
    sleep(cluster.world.draw_millis(0..=cluster.world.draw_item(&[0, 15_000]))).await;
    sleep_until_critical_moment(cluster).await;
    tracing::warn!("restoring the backups");
    for (node, backup) in backups {
        node.cut_power();
        *node.file_system.lock() = backup;
    }
}

async fn start_four_groups(world: &World) -> Cluster {
    world.set_groups(GroupSet::FOUR);
    start_cluster(world).await
}

impl Cluster {
    /// Waits until `group` is healthy and no open epoch is fenced, so that another group may fail.
    pub async fn wait_until_unfenced(&self, group: GroupId) {
        self.wait_for_group(group).await;
        let min_epoch = self.get_current_epoch();
        let is_unfenced = |machine: &Arc<Machine>| {
            let state = self.find_node(machine).map(|node| node.get_state());
            state.is_some_and(|state| {
                let next_epoch = state.get_head().next_epoch;
                next_epoch >= min_epoch && !state.get_fence().covers(next_epoch)
            })
        };
        if self
            .world
            .wait_until(RESULT_TIMEOUT, || self.nodes[group].iter().all(is_unfenced))
            .await
            .is_none()
        {
            self.world
                .report_violation("liveness", format_args!("group {group} stays behind or fenced"));
        }
        // A node's own health check lags behind that of its leader and peers.
        sleep(Duration::from_secs(3)).await;
        self.wait_for_group(group).await;
    }

    /// Makes the call of `sodalis group maintenance`.
    pub async fn set_maintenance(&self, group: GroupId, is_announced: bool) {
        let node = self.draw_node(group);
        let client = node.get_process().expect("the group is running").create_client();
        let peer = Peer { party: Party::Group(group), address: node.address.clone() };
        if let Err(error) =
            client.call_rpc(&peer, &SetMaintenance(is_announced), RESULT_TIMEOUT).await
        {
            self.world.report_violation("maintenance", error);
        }
    }
}

/// One group at a time has one of `faults`.
pub async fn run_group_faults(world: World, faults: &[GroupFault]) {
    let cluster = start_four_groups(&world).await;
    while world.get_elapsed_time() < FAULT_END_TIME {
        sleep_until_critical_moment(&cluster).await;
        let group = cluster.draw_group();
        world.draw_item(faults).inject_into(&cluster, group, draw_fault_duration(&world)).await;
        cluster.wait_until_unfenced(group).await;
    }
    cluster.check_promises(FIRST_EPOCH..cluster.get_current_epoch() + 1).await;
}

/// While one group is down, another loses its leader.
pub async fn run_group_and_leader_loss(world: World) {
    let cluster = start_four_groups(&world).await;
    let mut groups = cluster.groups.to_vec();
    groups.shuffle(&mut *world.lock_random());
    let faults = [Fault::Kill, Fault::PowerLoss, Fault::Pause].map(GroupFault::AllNodes);
    sleep_until_critical_moment(&cluster).await;
    let group_loss = world.draw_item(&faults).inject_into(&cluster, groups[0], FAULT_END_TIME);
    let leader_loss = async {
        sleep_until_critical_moment(&cluster).await;
        let leader = cluster.find_leader(groups[1]).unwrap_or_else(|| cluster.draw_node(groups[1]));
        world.draw_item(NODE_LOSSES).inject_into(&leader, draw_fault_duration(&world)).await;
    };
    tokio::join!(group_loss, leader_loss);
    cluster.check_promises(FIRST_EPOCH..cluster.get_current_epoch() + 1).await;
}

/// A group announces maintenance, stops at any moment after the next result, and returns. No result is
/// delayed by that.
pub async fn run_maintenance(world: World) {
    let cluster = start_four_groups(&world).await;
    cluster.wait_for_result(FIRST_EPOCH).await;
    sleep(world.draw_millis(0..=10_000)).await;
    let group = cluster.draw_group();
    cluster.set_maintenance(group, true).await;
    cluster.wait_for_result(cluster.get_current_epoch()).await;
    let first_epoch = cluster.get_current_epoch();
    sleep_until_critical_moment(&cluster).await;
    let fault = GroupFault::AllNodes(world.draw_item(&[Fault::Kill, Fault::PowerLoss]));
    fault.inject_into(&cluster, group, draw_fault_duration(&world)).await;
    cluster.wait_until_unfenced(group).await;
    for node in world.list_machines().iter().filter_map(|machine| cluster.find_node(machine)) {
        let spare = node.get_liveness().get_latest_spare();
        if spare != Some(group) {
            world.report_violation(
                "maintenance",
                format_args!("the spare is {spare:?}, not {group}"),
            );
        }
    }
    cluster.set_maintenance(group, false).await;
    let end_epoch = cluster.get_current_epoch() + 1;
    cluster.check_promises(FIRST_EPOCH..end_epoch).await;
    let [healthy, slowest] = [FIRST_EPOCH..first_epoch, first_epoch..end_epoch]
        .map(|epochs| cluster.list_latencies(epochs).into_iter().max().unwrap_or_default());
    if slowest > healthy + MAX_MAINTENANCE_DELAY {
        world.report_violation(
            "maintenance",
            format_args!("a result took {slowest:?}, against {healthy:?} before"),
        );
    }
}

fn draw_withholding(world: &World) -> Withholding {
    Withholding {
        seed: world.draw_number(0..=u64::MAX),
        percentage: world.draw_item(&[10, 25, 50]),
        is_selective: world.draw_bool(0.5),
        delay: Duration::from_millis(world.draw_item(&[150, 450, 1_800, 3_800, 60_000, 60_000])),
    }
}
