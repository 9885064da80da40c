//! Operators submit signatures to their own groups only, and the ledger records the proposal.

use std::time::Duration;

use GroupId::{A, B, C, D};
use sodalis_net::{CallError, Peer};
use sodalis_protocol::config::{MAX_PROPOSAL_COUNT, Proposal, SubmitProposal};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupId, GroupSet, Party};
use sodalis_simulation::cluster::{Cluster, ClusterShape};
use sodalis_simulation::run_seeds;
use sodalis_simulation::world::{Machine, World};
use tokio::time::sleep;

const FIRST_EPOCH: sodalis_protocol::Epoch = TestConsortium::FIRST_EPOCH;
const TIMEOUT: Duration = Duration::from_secs(30);

async fn submit_signature(
    cluster: &Cluster,
    group: GroupId,
    mut proposal: Proposal,
) -> Result<(), CallError> {
    let (party, node) = (Party::Group(group), cluster.draw_node(group));
    proposal.sign(&TestConsortium::get_first_key(&party));
    let (client, peer) = (
        node.get_process().unwrap().create_client(),
        Peer { party, address: node.address.clone() },
    );
    client.call_rpc(&peer, &SubmitProposal(proposal), TIMEOUT).await
}

async fn run_split_signatures(world: World) {
    world.set_groups(GroupSet::FOUR);
    let shape = ClusterShape::draw_shape(&world);
    let consortium =
        TestConsortium::with_groups(GroupSet::FOUR, shape.member_count, |_| {}).consortium;
    let cluster = Cluster::create_machines(&world, shape, consortium.clone());
    world.list_machines().iter().for_each(Machine::start_process);
    cluster.wait_for_all_groups().await;
    let parent = consortium.get_latest().clone();
    let list_pending = |group| {
        let state = cluster.find_node(&cluster.find_leader(group).unwrap()).unwrap().get_state();
        state.get_proposals().list_pending(&parent).to_vec()
    };
    let proposal = Proposal::new(parent.create_successor(FIRST_EPOCH));
    for group in [A, B] {
        submit_signature(&cluster, group, proposal.clone()).await.unwrap();
    }
    let mut invalid = proposal.clone();
    invalid.configuration.min_reporters = 1;
    assert!(matches!(submit_signature(&cluster, D, invalid).await, Err(CallError::Invalid(_))));
    for offset in 1..=3 * MAX_PROPOSAL_COUNT as u64 {
        let rival = Proposal::new(parent.create_successor(FIRST_EPOCH + offset));
        submit_signature(&cluster, D, rival).await.unwrap();
    }

    let restarted = [cluster.nodes[A].clone(), vec![cluster.find_leader(B).unwrap()]].concat();
    restarted.iter().for_each(|node| node.cut_power());
    sleep(Duration::from_secs(1)).await;
    restarted.iter().for_each(|node| node.start_process());
    sleep(TIMEOUT).await;
    cluster.wait_for_all_groups().await;
    assert_eq!([A, B, C, D].map(|group| list_pending(group).len()), [1, 1, 0, MAX_PROPOSAL_COUNT]);

    let first_epoch = cluster.get_current_epoch();
    submit_signature(&cluster, C, proposal.clone()).await.unwrap();
    cluster.wait_for_result(first_epoch + 1).await;
    for group in GroupSet::FOUR {
        assert!(list_pending(group).iter().any(|it| it.verify(&parent).is_ok()), "group {group}");
    }
    let node = cluster.find_node(&cluster.draw_node(D)).unwrap();
    let mut recorded = Vec::new();
    for epoch in [first_epoch, first_epoch + 1] {
        node.get_ledger().wait_for_epoch(epoch).await;
        let entry = node.get_ledger().read_entry(epoch).await.unwrap().unwrap();
        recorded.extend(entry.proposal.map(|it| it.compute_fingerprint()));
    }
    assert_eq!(recorded, [proposal.compute_fingerprint()]);
    cluster.check_promises(first_epoch..first_epoch + 3).await;
}

#[test]
fn signatures_in_three_pools_survive_restarts_and_a_group_that_floods_proposals() {
    for report in run_seeds(0..4, run_split_signatures) {
        assert_eq!(report.violations, [""; 0], "seed={}", report.seed);
    }
}
