//! A configuration version that is installed and takes effect while nodes and gateways fail.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::SliceRandom;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Epoch, Party};
use tokio::time::sleep;

use super::scenarios::{NODE_LOSSES, disrupt_gateways, disrupt_one_node_per_group};
use super::{Cluster, ClusterShape, create_consortium};
use crate::faults::Fault;
use crate::world::{Machine, World};

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
/// Starts 30 s into the run.
const CHANGE_EPOCH: Epoch = Epoch(FIRST_EPOCH.0 + 3);
/// A node refuses the file from one epoch before [`CHANGE_EPOCH`].
const MAX_INSTALLATION_MILLIS: u64 = 19_000;
const FAULT_END_TIME: Duration = Duration::from_secs(40);

/// Version 2 adds a member, and rotates the key of one party. One node of each group at a time is
/// lost, and up to two gateways have faults. No epoch fails or leaves out a healthy member.
pub async fn run_configuration_change(world: World) {
    let shape = ClusterShape::draw_shape(&world);
    let rotated_party = match world.draw_bool(0.5) {
        true => Party::Group(world.draw_item(&world.get_groups())),
        false => Party::Member(TestConsortium::get_member_name(0)),
    };
    let initial = create_consortium(&world, shape.member_count, |_| {});
    let changed = create_changed_consortium(&initial, &rotated_party);
    let shape = ClusterShape { member_count: shape.member_count + 1, ..shape };
    let cluster = Cluster::create_machines(&world, shape, changed.clone());
    let new_gateway = cluster.gateways.last().expect("the shape has members");
    cluster.exempt_gateway(new_gateway, FIRST_EPOCH..CHANGE_EPOCH);
    for machine in world.list_machines() {
        if !Arc::ptr_eq(&machine, new_gateway) {
            cluster.install_consortium(&machine, &initial);
        }
        machine.start_process();
    }
    cluster.wait_for_all_groups().await;

    let installers = draw_installers(&cluster, &rotated_party);
    let install_version = async |machine| {
        let time = world.draw_millis(0..=MAX_INSTALLATION_MILLIS);
        sleep(time.saturating_sub(world.get_elapsed_time())).await;
        cluster.install_consortium(machine, &changed);
    };
    tokio::join!(
        join_all(installers.iter().map(Arc::as_ref).map(install_version)),
        disrupt_one_node_per_group(&cluster, NODE_LOSSES, FAULT_END_TIME),
        disrupt_gateways(&cluster, FAULT_END_TIME),
    );
    cluster.check_promises(FIRST_EPOCH..cluster.get_current_epoch() + 2).await;
}

/// While a group's key is rotated, one node of each group lacks the key, ignores new versions, or
/// has a full disk. No epoch fails or leaves out a member.
pub async fn run_version_faults(world: World) {
    let shape = ClusterShape::draw_shape(&world);
    let initial = create_consortium(&world, shape.member_count, |_| {});
    let rotated_party = Party::Group(world.draw_item(&world.get_groups()));
    let changed = create_changed_consortium(&initial, &rotated_party);
    let cluster = Cluster::create_machines(&world, shape, changed.clone());
    let machines = world.list_machines();
    machines.iter().for_each(|machine| cluster.install_consortium(machine, &initial));
    let mut full_nodes = Vec::new();
    for node in cluster.groups.into_iter().map(|group| cluster.draw_node(group)) {
        match world.draw_number(0..3) {
            0 => full_nodes.push(node),
            1 if node.identity.party == rotated_party => {
                node.conditions.send_modify(|it| it.lacks_rotated_key = true);
            }
            _ => node.conditions.send_modify(|it| it.ignores_versions = true),
        }
    }
    machines.iter().for_each(Machine::start_process);
    cluster.wait_for_all_groups().await;
    full_nodes.iter().for_each(|node| node.file_system.lock().is_full = true);
    let time = world.draw_millis(0..=MAX_INSTALLATION_MILLIS);
    sleep(time.saturating_sub(world.get_elapsed_time())).await;
    machines.iter().for_each(|machine| cluster.install_consortium(machine, &changed));
    cluster.check_promises(FIRST_EPOCH..CHANGE_EPOCH + 2).await;
}

/// The nodes of one group install a version too late, and refuse it. They then lose their disks, one
/// at a time. No epoch fails or leaves out a member.
pub async fn run_refused_version(world: World) {
    let cluster = Cluster::start_machines(&world, ClusterShape::draw_shape(&world));
    let group = cluster.draw_group();
    let refused = create_changed_consortium(&cluster.shared.consortium, &Party::Group(group));
    cluster.wait_for_result(CHANGE_EPOCH).await;
    cluster.nodes[group].iter().for_each(|node| cluster.install_consortium(node, &refused));
    for _ in 0..2 {
        sleep(world.draw_millis(3_000..=13_000)).await;
        Fault::EmptyDisk.inject_into(&cluster.draw_node(group), world.draw_millis(0..=3_000)).await;
        cluster.wait_for_group(group).await;
    }
    cluster.check_promises(FIRST_EPOCH..cluster.get_current_epoch() + 1).await;
}

/// Appends a version that adds a member and rotates the key of `rotated_party`.
pub fn create_changed_consortium(initial: &Consortium, rotated_party: &Party) -> Arc<Consortium> {
    let mut successor = initial.get_latest().create_successor(CHANGE_EPOCH);
    let enlarged = TestConsortium::new(successor.members.len() + 1).consortium;
    successor.members.clone_from(&enlarged.get_latest().members);
    let signing_key = match rotated_party {
        Party::Group(group) => &mut successor.groups[*group].signing_key,
        Party::Member(name) => {
            &mut successor.members.get_mut(name).expect("the member exists").signing_key
        }
    };
    *signing_key = TestConsortium::get_rotated_key(rotated_party).get_public_key();
    let mut changed = initial.clone();
    changed
        .append_version(TestConsortium::sign_configuration(successor))
        .expect("the version is valid");
    Arc::new(changed)
}

/// Returns the machines that get the new file: the gateways that must approve the key, one endpoint
/// of each group, and a second one of group a, because the first three may all be down.
fn draw_installers(cluster: &Cluster, rotated_party: &Party) -> Vec<Arc<Machine>> {
    let must_approve = |gateway: &&Arc<Machine>| {
        matches!(rotated_party, Party::Group(_)) || gateway.identity.party == *rotated_party
    };
    let mut installers: Vec<_> = cluster.gateways.iter().filter(must_approve).cloned().collect();
    for (group, count) in cluster.groups.into_iter().zip([2, 1, 1, 1]) {
        let endpoint_count = cluster.shared.consortium.get_latest().groups[group].endpoints.len();
        let mut endpoints = cluster.nodes[group][..endpoint_count].to_vec();
        endpoints.shuffle(&mut *cluster.world.lock_random());
        installers.extend(endpoints.into_iter().take(count));
    }
    installers
}
