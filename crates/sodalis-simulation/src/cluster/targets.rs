//! Runs a cluster under one named fault, and compares its latency with that fault's target.

use std::future::pending;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sodalis_protocol::rpc::Lane;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupId, GroupSet};
use tokio::time::sleep;

use super::group_faults::GroupFault;
use super::{Cluster, ClusterOptions, ClusterShape, LayoutSize};
use crate::faults::{Fault, LinkFault, Slowness};
use crate::world::{Machine, TRAFFIC_PERIOD, World};

const WHOLE_RUN: Duration = Duration::from_secs(86_400);
/// The epochs that a cluster may take to adapt to a lasting fault.
pub const ADAPTATION_EPOCH_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Condition {
    /// No fault, from the first epoch after every process has started.
    ColdStart,
    /// Hypervisors take CPU time from all nodes, and much from one in seven, for minutes at a time.
    StealTime,
    /// One member's link has 15 Mbit/s, so it is always later than the seal.
    LateMember,
    UnreachableMember,
    /// One gateway restarts just after every close.
    RestartedGateway,
    /// One node has 100 Mbit/s.
    SlowNode,
    /// One node has 100 ms of delay.
    DelayedNode,
    /// One node loses 20% of its packets.
    LossyNode,
    /// The same for a leader, from 100 ms before a close.
    LossyLeader,
    LossyFollower,
    /// One node has a tenth of its CPU.
    StarvedNode,
    /// In every epoch, at a random moment between the close and the result.
    KilledLeader,
    PausedLeader,
    IsolatedLeader,
    SilentMemberAndKilledLeader,
    /// Five members cannot reach one group.
    PartitionedMembers,
    /// Two groups cannot reach each other.
    PartitionedGroups,
    /// The links between two groups lose 20% of their packets.
    LossyGroups,
    /// Five members cannot reach group a, and group b withholds the uploads in their tunnels.
    FaultyForwarder,
    /// One of four groups, a primary, from a random moment between a close and its result.
    KilledGroup,
    PausedGroup,
    CutOffGroup,
}

impl Condition {
    /// Returns the target for the first `ADAPTATION_EPOCH_COUNT` epochs, and for the later ones.
    pub fn get_targets(self, member_count: usize) -> [Duration; 2] {
        let millis = match self {
            Self::ColdStart if member_count <= 40 => [1_000; 2],
            Self::ColdStart if member_count <= 400 => [3_000; 2],
            Self::ColdStart => [5_000; 2],
            Self::StealTime => return Self::ColdStart.get_targets(member_count),
            Self::LateMember | Self::UnreachableMember => [4_500, 1_200],
            Self::SlowNode
            | Self::DelayedNode
            | Self::LossyNode
            | Self::LossyLeader
            | Self::LossyFollower
            | Self::StarvedNode => [3_000, 1_300],
            Self::RestartedGateway
            | Self::KilledLeader
            | Self::PausedLeader
            | Self::IsolatedLeader => [2_000; 2],
            Self::SilentMemberAndKilledLeader
            | Self::PartitionedMembers
            | Self::FaultyForwarder => [4_500; 2],
            Self::PartitionedGroups | Self::LossyGroups => [4_000; 2],
            Self::KilledGroup | Self::PausedGroup | Self::CutOffGroup => [3_000, 1_500],
        };
        millis.map(Duration::from_millis)
    }

    fn find_group_fault(self) -> Option<GroupFault> {
        match self {
            Self::KilledGroup => Some(GroupFault::AllNodes(Fault::Kill)),
            Self::PausedGroup => Some(GroupFault::AllNodes(Fault::Pause)),
            Self::CutOffGroup => Some(GroupFault::CutOff),
            _ => None,
        }
    }

    /// Call it half an epoch before the first close that is measured.
    pub async fn inject_into(self, cluster: &Cluster) {
        let (world, nodes, gateway) = (&cluster.world, &cluster.nodes, &cluster.gateways[0]);
        let disrupt_gateway = async |fault: Fault, duration| {
            cluster.exempt_gateway_permanently(gateway);
            fault.inject_into(gateway, duration).await;
        };
        let slow_down_node = async |slowness, value| {
            Fault::Slow(slowness, value)
                .inject_into(&cluster.draw_node(GroupId::A), WHOLE_RUN)
                .await;
        };
        let start_offset_ms = match self {
            Self::KilledLeader | Self::PausedLeader | Self::IsolatedLeader => -1,
            Self::SilentMemberAndKilledLeader | Self::RestartedGateway => -1,
            Self::LossyLeader | Self::LossyFollower => -100,
            _ if self.find_group_fault().is_some() => world.draw_number(-200..1_100),
            _ => world.draw_number(world.draw_item(&[-4_000..0, 0..600])),
        };
        cluster.sleep_until_offset(start_offset_ms).await;
        match self {
            Self::ColdStart => {}
            Self::StealTime => {
                let nodes = cluster.groups.iter().flat_map(|&group| &nodes[group]);
                join_all(nodes.map(|node| vary_steal_time(node))).await;
            }
            Self::LateMember => {
                disrupt_gateway(Fault::Slow(Slowness::LinkRate, 15.0), WHOLE_RUN).await
            }
            Self::UnreachableMember => disrupt_gateway(Fault::Isolation, WHOLE_RUN).await,
            Self::RestartedGateway => loop {
                cluster.sleep_until_offset(50).await;
                disrupt_gateway(Fault::Kill, Duration::from_millis(200)).await;
            },
            Self::SlowNode => slow_down_node(Slowness::LinkRate, 100.0).await,
            // Half of it in each direction.
            Self::DelayedNode => slow_down_node(Slowness::Delay, 50.0).await,
            Self::LossyNode => slow_down_node(Slowness::Loss, 20.0).await,
            Self::LossyLeader | Self::LossyFollower => {
                let node = select_voter(cluster, GroupId::A, self == Self::LossyLeader);
                Fault::Slow(Slowness::Loss, 20.0).inject_into(node, WHOLE_RUN).await
            }
            Self::StarvedNode => slow_down_node(Slowness::Cpu, 10.0).await,
            Self::KilledLeader => disrupt_leaders(cluster, Fault::Kill).await,
            Self::PausedLeader => disrupt_leaders(cluster, Fault::Pause).await,
            Self::IsolatedLeader => disrupt_leaders(cluster, Fault::Isolation).await,
            Self::SilentMemberAndKilledLeader => {
                tokio::join!(
                    disrupt_gateway(Fault::Pause, WHOLE_RUN),
                    disrupt_leaders(cluster, Fault::Kill)
                );
            }
            Self::PartitionedMembers | Self::FaultyForwarder => {
                for node in nodes.b.iter().filter(|_| self == Self::FaultyForwarder) {
                    node.conditions.send_modify(|it| it.withheld_tunnel_lanes = vec![Lane::Bulk]);
                }
                LinkFault::Partition
                    .inject_between(&cluster.gateways[..5], &nodes.a, WHOLE_RUN)
                    .await;
            }
            Self::PartitionedGroups => {
                LinkFault::Partition.inject_between(&nodes.a, &nodes.b, WHOLE_RUN).await
            }
            Self::KilledGroup | Self::PausedGroup | Self::CutOffGroup => {
                let fault = self.find_group_fault().expect("these conditions have one");
                fault.inject_into(cluster, world.draw_item(&GroupSet::THREE), WHOLE_RUN).await
            }
            Self::LossyGroups => {
                LinkFault::Loss(20.0).inject_between(&nodes.a, &nodes.b, WHOLE_RUN).await
            }
        }
    }
}

/// Draws a level that lasts for 10 epochs on average, and a deviation from it for each epoch.
async fn vary_steal_time(machine: &Machine) {
    let world = &machine.world;
    loop {
        let range = if world.draw_number(0..7) == 0 { 0.5..1.0 } else { 0.0..0.2 };
        let level: f64 = world.draw_number(range);
        for _ in 0..world.draw_number(1..20) {
            let steal_ratio = level * world.draw_number(0.6..1.4);
            machine.conditions.send_modify(|conditions| conditions.steal_ratio = steal_ratio);
            sleep(TRAFFIC_PERIOD).await;
        }
    }
}

async fn disrupt_leaders(cluster: &Cluster, fault: Fault) {
    loop {
        cluster.sleep_until_offset(cluster.world.draw_number(0..1_000)).await;
        let group = cluster.draw_group();
        let leader = cluster.find_leader(group).unwrap_or_else(|| cluster.draw_node(group));
        fault.inject_into(&leader, Duration::from_secs(4)).await;
    }
}

fn select_voter(cluster: &Cluster, group: GroupId, is_leader: bool) -> &Arc<Machine> {
    let leader = cluster.find_leader(group).unwrap_or_else(|| cluster.draw_node(group));
    let mut nodes = cluster.nodes[group].iter();
    nodes.find(|node| Arc::ptr_eq(node, &leader) == is_leader).expect("a group has three nodes")
}

/// Slows down one node of each group for the rest of the run: its leader, or else another voter.
pub async fn slow_down_groups(cluster: &Cluster, fault: Fault, is_leader: bool) {
    cluster.sleep_until_offset(cluster.world.draw_number(-4_000..600)).await;
    let nodes = cluster.groups.into_iter().map(|group| select_voter(cluster, group, is_leader));
    join_all(nodes.map(|node| fault.inject_into(node, WHOLE_RUN))).await;
}

/// The cluster and the length of a measurement.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct MeasurementPlan {
    #[arg(long = "members", default_value_t = 40)]
    pub member_count: usize,
    #[arg(long = "nodes-per-group", default_value_t = 8, value_parser = clap::value_parser!(u16).range(3..))]
    pub node_count: u16,
    /// The default is small, or full above 64 members: a small layout overstates the linear merge.
    #[arg(long = "layout")]
    pub layout_size: Option<LayoutSize>,
    #[arg(long = "epochs", default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    pub epoch_count: u64,
    /// The rate of every link. The default is the reference cluster's 580.
    #[arg(long)]
    pub link_mbit_per_second: Option<NonZeroU32>,
}

impl MeasurementPlan {
    /// Returns each epoch's time to its slowest healthy gateway, and checks all promises.
    pub async fn measure_condition(self, world: &World, condition: Condition) -> Vec<Duration> {
        if condition.find_group_fault().is_some() {
            world.set_groups(GroupSet::FOUR);
        }
        let is_healthy = condition == Condition::ColdStart;
        self.measure_latencies(world, is_healthy, async |it| condition.inject_into(it).await).await
    }

    /// Unless `is_healthy`, one healthy epoch precedes `inject_fault` and the measurement.
    pub async fn measure_latencies(
        self,
        world: &World,
        is_healthy: bool,
        inject_fault: impl AsyncFnOnce(&Cluster),
    ) -> Vec<Duration> {
        let Self { member_count, node_count, layout_size, epoch_count, .. } = self;
        let shape = ClusterShape {
            voter_count: 3,
            learner_count: usize::from(node_count) - 3,
            member_count,
        };
        let default_size = if member_count > 64 { LayoutSize::Full } else { LayoutSize::Small };
        let layout_size = layout_size.unwrap_or(default_size);
        let options = ClusterOptions { layout_size, ..ClusterOptions::default() };
        let cluster = Cluster::start_with_capacity(world, shape, options);
        let link_rate = self.link_mbit_per_second.map(|rate| rate.get().into());
        for machine in world.list_machines() {
            machine.conditions.send_modify(|it| it.link_mbit_per_second = link_rate);
        }
        let first_epoch = TestConsortium::FIRST_EPOCH + u64::from(!is_healthy);
        let epochs = first_epoch..first_epoch + epoch_count;
        let fault = async {
            sleep(Duration::from_secs(15)).await;
            inject_fault(&cluster).await;
            pending().await
        };
        tokio::select! {
            () = cluster.check_promises(epochs.clone()) => {}
            () = fault => {}
        }
        if is_healthy {
            cluster.check_traffic(1.0, 1.0);
        }
        cluster.list_latencies(epochs)
    }
}
