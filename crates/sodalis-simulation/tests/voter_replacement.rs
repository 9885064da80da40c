//! A stopped group resumes with an empty node under its missing voter's name.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sodalis_consensus::{Replica, ReplicaConfig};
use sodalis_protocol::Name;
use sodalis_simulation::faults::Fault;
use sodalis_simulation::raft_group::{History, RaftGroup, create_replica_config};
use sodalis_simulation::world::{Machine, World, run_simulation};
use tokio::time::sleep;

const NEW_MACHINE: &str = "new";

/// Starts an empty node with the third voter's name on another machine.
fn start_replacement(group: &RaftGroup, voters: BTreeMap<Name, String>) -> Arc<Machine> {
    let (lost, machine_name) = (group.machines[2].identity.clone(), NEW_MACHINE.parse().unwrap());
    let replacement = group.world.add_machine(lost.party, machine_name, move |process| {
        let config = create_replica_config(&process.machine, voters.clone());
        let config = ReplicaConfig { name: lost.name.clone(), ..config };
        async move {
            let (client, mut router) = (process.create_client(), process.create_router());
            let state = History::default();
            let replica = Replica::start_raft(process.clone(), client, &mut router, config, state);
            process.serve_requests(router);
            let replica = replica.unwrap();
            replica.watch_status().wait_for(|status| status.is_caught_up).await.unwrap();
            process.set_ready(true);
            process.exited.cancelled().await;
        }
    });
    replacement.start_process();
    replacement
}

#[test]
fn running_voters_find_the_replacement_at_a_new_address() {
    for seed in 0..6 {
        let report = run_simulation(seed, async |world| {
            let group = RaftGroup::new(&world, 3, 0);
            group.check_recovery().await;
            group.machines[2].cut_power();
            Fault::Kill.inject_into(&group.machines[1], Duration::ZERO).await;
            sleep(Duration::from_secs(3)).await;
            assert!(!group.machines[1].is_ready());

            let mut voters =
                World::map_addresses(&Vec::<Name>::from_iter(group.collect_names(0..2)));
            voters.insert(
                group.machines[2].identity.name.clone(),
                World::get_address(&NEW_MACHINE.parse().unwrap()),
            );
            let replacement = start_replacement(&group, voters);
            let is_ready = || replacement.is_ready() && group.machines[1].is_ready();
            let duration = world.wait_until(Duration::from_secs(10), is_ready).await;
            assert!(duration.is_some(), "seed={seed}: the group has not resumed");
            assert!(group.propose_record(1).await);
        });
        assert_eq!(report.violations, [""; 0], "seed={seed}");
    }
}

#[test]
fn former_voter_joins_again_at_a_new_address() {
    for seed in 0..6 {
        let report = run_simulation(seed, async |world| {
            let group = RaftGroup::new(&world, 3, 1);
            group.check_recovery().await;
            let (replica, voters) = (group.get_replica(0).unwrap(), group.collect_names([0, 1, 3]));
            replica.set_voters(voters.clone()).await.unwrap();
            group.machines[2].cut_power();
            replica.remove_node(group.machines[2].identity.name.clone()).await.unwrap();
            let replacement =
                start_replacement(&group, World::map_addresses(&Vec::from_iter(voters)));
            let duration =
                world.wait_until(Duration::from_secs(10), || replacement.is_ready()).await;
            assert!(duration.is_some(), "seed={seed}: the node has not caught up");
            replica.set_voters(group.collect_names(0..3)).await.unwrap();
            group.machines[1].cut_power();
            assert!(group.propose_record(0).await);
        });
        assert_eq!(report.violations, [""; 0], "seed={seed}");
    }
}
