//! Configuration versions that the ledger records, and that take effect, while nodes and gateways fail.

use std::sync::Arc;
use std::time::Duration;

use sodalis_net::Peer;
use sodalis_protocol::config::{Proposal, SubmitProposal};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Configuration, Consortium, Epoch, GroupId, Party};
use tokio::time::sleep;

use super::scenarios::{NODE_LOSSES, disrupt_gateways, disrupt_one_node_per_group};
use super::{Cluster, ClusterShape, create_consortium};
use crate::faults::Fault;
use crate::world::{Machine, World};

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
const MAX_SUBMISSION_MILLIS: u64 = 19_000;
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// From the submission of a proposal until a gateway shows its entry.
const RECORDING_TIMEOUT: Duration = Duration::from_secs(40);
const FAULT_DURATION: Duration = Duration::from_secs(30);

impl Cluster {
    /// Adds `proposal` to the pool of `group`, as that group's operator.
    pub async fn submit_proposal(&self, group: GroupId, proposal: Proposal) {
        let (request, start_time) = (SubmitProposal(proposal), tokio::time::Instant::now());
        while start_time.elapsed() < RECORDING_TIMEOUT {
            let node = self.draw_node(group);
            let peer = Peer { party: Party::Group(group), address: node.address.clone() };
            if let Some(client) = node.get_process().map(|process| process.create_client())
                && client.call_rpc(&peer, &request, SUBMISSION_TIMEOUT).await.is_ok()
            {
                return;
            }
            sleep(SUBMISSION_TIMEOUT / 10).await;
        }
        self.world.report_violation("liveness", format_args!("{group} accepts no proposal"));
    }

    /// Waits until the ledger has recorded `version`, and returns that version's first epoch.
    pub async fn wait_for_version(&self, version: u32) -> Epoch {
        let is_recorded = || self.get_consortium().get_latest().version >= version;
        if self.world.wait_until(RECORDING_TIMEOUT, is_recorded).await.is_none() {
            self.world
                .report_violation("liveness", format_args!("version {version} is not recorded"));
        }
        self.get_consortium().find_version(version).map_or(FIRST_EPOCH, |it| it.first_epoch)
    }

    /// Submits `configuration`, with all signatures, to one group. Returns its first epoch once recorded.
    pub async fn record_version(&self, configuration: Configuration) -> Epoch {
        let version = configuration.version;
        self.submit_proposal(self.draw_group(), TestConsortium::sign_proposal(configuration)).await;
        self.wait_for_version(version).await
    }
}

/// Version 2 adds a member, and rotates the key of one party. While it is recorded, and again while it
/// starts, one node of each group at a time is lost, and up to two gateways have faults. No epoch fails or
/// leaves out a healthy member.
pub async fn run_configuration_change(world: World) {
    let shape = ClusterShape::draw_shape(&world);
    let rotated_party = match world.draw_bool(0.5) {
        true => Party::Group(world.draw_item(&world.get_groups())),
        false => Party::Member(TestConsortium::get_member_name(0)),
    };
    let initial = create_consortium(&world, shape.member_count, |_| {});
    let change = create_change(initial.get_latest(), &rotated_party);
    let shape = ClusterShape { member_count: shape.member_count + 1, ..shape };
    let cluster = Cluster::create_machines(&world, shape, initial);
    world.list_machines().iter().for_each(Machine::start_process);
    cluster.wait_for_all_groups().await;

    let record_change = async {
        sleep(world.draw_millis(0..=MAX_SUBMISSION_MILLIS)).await;
        cluster.record_version(change).await
    };
    let inject_faults = async || {
        let end_time = world.get_elapsed_time() + FAULT_DURATION;
        tokio::join!(
            disrupt_one_node_per_group(&cluster, NODE_LOSSES, end_time),
            disrupt_gateways(&cluster, end_time),
        );
    };
    let (first_epoch, ()) = tokio::join!(record_change, inject_faults());
    let new_gateway = cluster.gateways.last().expect("the shape has members");
    cluster.exempt_gateway(new_gateway, FIRST_EPOCH..first_epoch);
    cluster.wait_for_result(Epoch(first_epoch.0 - 2)).await;
    inject_faults().await;
    cluster.check_promises(FIRST_EPOCH..cluster.get_current_epoch() + 2).await;
}

/// While a group's key is rotated, one node of each group lacks the key, takes versions only from its own
/// ledger, or has a full disk. No epoch fails or leaves out a member.
pub async fn run_version_faults(world: World) {
    let shape = ClusterShape::draw_shape(&world);
    let initial = create_consortium(&world, shape.member_count, |_| {});
    let rotated_party = Party::Group(world.draw_item(&world.get_groups()));
    let change = create_change(initial.get_latest(), &rotated_party);
    let cluster = Cluster::create_machines(&world, shape, initial);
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
    world.list_machines().iter().for_each(Machine::start_process);
    cluster.wait_for_all_groups().await;
    full_nodes.iter().for_each(|node| node.file_system.lock().is_full = true);
    sleep(world.draw_millis(0..=MAX_SUBMISSION_MILLIS)).await;
    let first_epoch = cluster.record_version(change).await;
    cluster.check_promises(FIRST_EPOCH..first_epoch + 2).await;
}

/// Two groups get fully signed rival proposals at about the same time, each of which rotates that
/// group's key. Two nodes then lose their disks. One rival is recorded, and no epoch fails or leaves out a member.
pub async fn run_rival_versions(world: World) {
    let cluster = Cluster::start_machines(&world, ClusterShape::draw_shape(&world));
    cluster.wait_for_all_groups().await;
    let first_group = cluster.draw_group();
    let groups = [first_group, cluster.get_next_group(first_group)];
    cluster.sleep_until_offset(-3_000).await;
    let submit_rival = async |group| {
        let change = create_change(cluster.shared.consortium.get_latest(), &Party::Group(group));
        sleep(world.draw_millis(0..=4_000)).await;
        cluster.submit_proposal(group, TestConsortium::sign_proposal(change)).await;
    };
    tokio::join!(submit_rival(groups[0]), submit_rival(groups[1]));
    let first_epoch = cluster.wait_for_version(2).await;
    for group in groups {
        sleep(world.draw_millis(3_000..=13_000)).await;
        Fault::EmptyDisk.inject_into(&cluster.draw_node(group), world.draw_millis(0..=3_000)).await;
        cluster.wait_for_group(group).await;
    }
    cluster.check_promises(FIRST_EPOCH..first_epoch + 1).await;
}

/// Returns the successor of `parent` that adds a member and rotates the key of `rotated_party`.
pub fn create_change(parent: &Configuration, rotated_party: &Party) -> Configuration {
    let mut successor = parent.create_successor(FIRST_EPOCH + 3);
    let enlarged = TestConsortium::new(successor.members.len() + 1).consortium;
    successor.members.clone_from(&enlarged.get_latest().members);
    let signing_key = match rotated_party {
        Party::Group(group) => &mut successor.groups[*group].signing_key,
        Party::Member(name) => {
            &mut successor.members.get_mut(name).expect("the member exists").signing_key
        }
    };
    *signing_key = TestConsortium::get_rotated_key(rotated_party).get_public_key();
    successor
}

/// Returns `initial` with [`create_change`] recorded before the run, so that it starts in the fourth epoch.
pub fn create_changed_consortium(initial: &Consortium, rotated_party: &Party) -> Arc<Consortium> {
    let keys = TestConsortium { consortium: Arc::new(initial.clone()) };
    keys.record_version(create_change(initial.get_latest(), rotated_party)).consortium
}
