//! Faults that many nodes have at once: shared cores and wrong clocks.

use std::time::Duration;

use futures::future::join_all;
use sodalis_protocol::GroupId;
use sodalis_protocol::testing::TestConsortium;
use tokio::time::sleep;

use super::{Cluster, ClusterOptions, ClusterShape, LayoutSize};
use crate::faults::{Fault, Slowness};
use crate::world::{Conditions, World};

const FAULT_DURATION: Duration = Duration::from_secs(20);
/// For members only. A group that answers, but accepts nothing, gets each shard four times and then
/// every 4 s. A gateway also searches for a tunnel to each silent node.
const MAX_OUTAGE_TRAFFIC_FACTOR: f64 = 7.0;

async fn start_cluster(world: &World, layout_size: LayoutSize) -> Cluster {
    let options = ClusterOptions { layout_size, has_collectors: false };
    let cluster = Cluster::start_with_capacity(world, ClusterShape::draw_shape(world), options);
    cluster.wait_for_all_groups().await;
    cluster
}

fn modify_groups(cluster: &Cluster, groups: &[GroupId], modify: impl Fn(&mut Conditions)) {
    for node in groups.iter().flat_map(|&group| &cluster.nodes[group]) {
        node.conditions.send_modify(&modify);
    }
}

/// Every node has a half to a ninth of its cores. Around a close, one node in each of two or three
/// groups gets a slow listening port or disk. No epoch fails or leaves out a member.
pub async fn run_shared_cores(world: World) {
    let cluster = start_cluster(&world, LayoutSize::Small).await;
    let competitor_count = world.draw_number(1..=8);
    tracing::warn!(competitor_count, "sharing the cores");
    modify_groups(&cluster, &cluster.groups, |it| it.cpu_competitor_count = competitor_count);
    cluster.wait_for_result(TestConsortium::FIRST_EPOCH).await;
    cluster.sleep_until_offset(world.draw_number(-3_500..400)).await;
    let slow_down_node = async |group: &GroupId| {
        let disk_millis = Slowness::Disk.interpolate_value(world.draw_number(0.0..=1.0));
        let faults = [Fault::SlowPort, Fault::SlowPort, Fault::Slow(Slowness::Disk, disk_millis)];
        world.draw_item(&faults).inject_into(&cluster.draw_node(*group), FAULT_DURATION).await;
    };
    join_all(cluster.groups[world.draw_number(0..=1)..].iter().map(slow_down_node)).await;
    cluster.check_promises(TestConsortium::FIRST_EPOCH..TestConsortium::FIRST_EPOCH + 3).await;
}

/// The nodes of one to three groups have a tenth to a three-thousandth of their cores, for up to a
/// minute. The first epoch to start afterwards is complete.
pub async fn run_starvation(world: World) {
    let cluster = start_cluster(&world, LayoutSize::Minimal).await;
    let groups = &cluster.groups[world.draw_number(0..=2)..];
    let competitor_count = (10.0 * 300_f64.powf(world.draw_number(0.0..=1.0))) as u32;
    sleep(world.draw_millis(0..=10_000)).await;
    tracing::warn!(competitor_count, ?groups, "starving");
    modify_groups(&cluster, groups, |it| it.cpu_competitor_count = competitor_count);
    sleep(world.draw_millis(0..=60_000)).await;
    tracing::warn!("the starvation has ended");
    modify_groups(&cluster, groups, |it| it.cpu_competitor_count = 0);
    let epoch = cluster.get_current_epoch() + 1;
    cluster.check_with_traffic_factor(epoch..epoch + 2, MAX_OUTAGE_TRAFFIC_FACTOR).await;
}

/// The clocks of two groups are 30 s to 12 hours ahead, for up to 40 s. The first epoch to start
/// afterwards is complete.
pub async fn run_clocks_ahead(world: World) {
    let cluster = start_cluster(&world, LayoutSize::Minimal).await;
    let first_group = cluster.get_next_group(cluster.draw_group());
    let groups = [first_group, cluster.get_next_group(first_group)];
    let offset_millis = (30_000.0 * 1440_f64.powf(world.draw_number(0.0..=1.0))) as i64;
    sleep(world.draw_millis(0..=20_000)).await;
    tracing::warn!(offset_millis, ?groups, "stepping the clocks");
    modify_groups(&cluster, &groups, |it| it.clock_offset_millis = offset_millis);
    sleep(world.draw_millis(0..=40_000)).await;
    tracing::warn!("the clocks are corrected");
    modify_groups(&cluster, &groups, |it| it.clock_offset_millis = 0);
    let epoch = cluster.get_current_epoch() + 1;
    cluster.check_with_traffic_factor(epoch..epoch + 2, MAX_OUTAGE_TRAFFIC_FACTOR).await;
}
