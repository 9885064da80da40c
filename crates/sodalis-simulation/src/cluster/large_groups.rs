//! Groups with many learners, which start together and fail together.

use rand::seq::SliceRandom;
use sodalis_protocol::testing::TestConsortium;

use super::{Cluster, ClusterShape, create_consortium};
use crate::world::{Machine, World};

/// All nodes start at once. Before the first upload, a third of each group's learners stop for good,
/// whether or not they have joined. No epoch fails or leaves out a member.
pub async fn run_learner_loss(world: World) {
    let learner_count = world.draw_item(&[9, 21, 70]);
    let shape = ClusterShape { learner_count, ..ClusterShape::SMALLEST };
    let consortium = create_consortium(&world, shape.member_count, |configuration| {
        configuration.layout.ipv4_shard_count = Some(16);
    });
    let cluster = Cluster::create_machines(&world, shape, consortium);
    world.list_machines().iter().for_each(Machine::start_process);
    if world.draw_bool(0.5) {
        let start_times = cluster.wait_for_all_groups().await;
        start_times
            .into_iter()
            .for_each(|time| world.record_duration("start to healthy group", time));
        cluster.sleep_until_offset(world.draw_number(-1_000..=490)).await;
    } else {
        tokio::time::sleep(world.draw_millis(500..=3_000)).await;
    }
    let stop_machine = world.draw_item(&[Machine::kill_process, Machine::cut_power]);
    for group in cluster.groups {
        let mut learners = cluster.nodes[group][shape.voter_count..].to_vec();
        learners.shuffle(&mut *world.lock_random());
        learners[..learner_count / 3].iter().for_each(|learner| stop_machine(learner));
    }
    let first_epoch = TestConsortium::FIRST_EPOCH;
    cluster.check_promises(first_epoch..first_epoch + 2).await;
}
