//! Voters are replaced, and the replaced ones return.

use std::collections::BTreeMap;
use std::future::ready;
use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use sodalis_consensus::{Replica, ReplicaConfig};
use sodalis_protocol::{GroupId, Name, Party};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::raft_group::{History, RaftGroup, create_replica_config};
use sodalis_simulation::world::{Machine, World, run_simulation};
use tokio::time::sleep;

const NEW_MACHINE: &str = "new";

/// Starts an empty node with the third voter's name on another machine.
fn start_replacement(group: &RaftGroup, voters: BTreeMap<Name, String>) -> Arc<Machine> {
    let name = group.machines[2].identity.name.clone();
    start_node(&group.world, NEW_MACHINE, voters, move |config| config.name = name.clone())
}

/// Starts a node on a new machine, which is ready while its replica is caught up.
fn start_node(
    world: &World,
    machine_name: &str,
    voters: BTreeMap<Name, String>,
    change_config: impl Fn(&mut ReplicaConfig) + Send + Sync + 'static,
) -> Arc<Machine> {
    let party = Party::Group(GroupId::A);
    let machine = world.add_machine(party, machine_name.parse().unwrap(), move |process| {
        let mut config = create_replica_config(&process.machine, voters.clone());
        change_config(&mut config);
        async move {
            let (client, mut router) = (process.create_client(), process.create_router());
            let state = History::default();
            let replica = Replica::start_raft(process.clone(), client, &mut router, config, state);
            process.serve_requests(router);
            let replica = replica.unwrap();
            let mut status = replica.watch_status();
            while status.changed().await.is_ok() {
                process.set_ready(status.borrow().is_caught_up);
            }
        }
    });
    machine.start_process();
    machine
}

fn map_addresses(names: &[&str]) -> BTreeMap<Name, String> {
    World::map_addresses(&Vec::from_iter(names.iter().map(|name| name.parse::<Name>().unwrap())))
}

fn check_seeds(test: impl AsyncFn(World)) {
    for seed in 0..6 {
        assert_eq!(run_simulation(seed, &test).violations, [""; 0], "seed={seed}");
    }
}

async fn wait_until_ready(world: &World, machines: &[Arc<Machine>], timeout_seconds: u64) {
    let are_ready = || machines.iter().all(|machine| machine.is_ready());
    let duration = world.wait_until(Duration::from_secs(timeout_seconds), are_ready).await;
    assert!(duration.is_some(), "a node has not caught up");
}

/// Returns a group whose third voter is down, and that voter's running successor.
async fn replace_lost_voter(world: &World) -> (RaftGroup, Arc<Machine>) {
    let group = RaftGroup::new(world, 3, 0);
    group.check_recovery().await;
    group.machines[2].cut_power();
    let mut voters = map_addresses(&["n000", "n001"]);
    voters.insert("n002".parse().unwrap(), World::get_address(&NEW_MACHINE.parse().unwrap()));
    let successor = start_replacement(&group, voters);
    wait_until_ready(world, std::slice::from_ref(&successor), 10).await;
    (group, successor)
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

#[test]
fn returning_voter_gets_its_name_only_once_its_successor_has_ended() {
    check_seeds(async |world| {
        let (group, successor) = replace_lost_voter(&world).await;
        let lost = &group.machines[2];
        lost.start_process();
        let is_displaced = || lost.is_ready() || !successor.is_ready();
        assert_eq!(world.wait_until(Duration::from_secs(30), is_displaced).await, None);
        // The majority now needs the successor.
        group.machines[1].cut_power();
        assert!(group.propose_record(0).await);
        group.machines[1].start_process();
        wait_until_ready(&world, &group.machines[..2], 10).await;

        successor.cut_power();
        group.check_recovery().await;
    });
}

#[test]
fn voter_whose_name_was_taken_during_a_pause_stops_being_ready() {
    check_seeds(async |world| {
        let (group, successor) = replace_lost_voter(&world).await;
        group.machines[2].start_process();
        Fault::Pause.inject_into(&successor, Duration::from_secs(15)).await;
        assert!(group.machines[2].is_ready());
        sleep(Duration::from_secs(12)).await;
        let is_contested = || successor.is_ready() || !group.machines[2].is_ready();
        assert_eq!(world.wait_until(Duration::from_secs(30), is_contested).await, None);
        group.check_recovery().await;
    });
}

/// Starts three nodes that name each other as the voters, and that can look up those of a [`RaftGroup`].
fn start_former_voters(world: &World) -> [Arc<Machine>; 3] {
    let names = ["former1", "former2", "former3"];
    names.map(|name| {
        start_node(world, name, map_addresses(&names), |config| {
            let voters = map_addresses(&["n000", "n001", "n002"]);
            let look_up_voters = move || ready(voters.clone().into_iter().collect()).boxed();
            config.voter_lookup = Some(Arc::new(look_up_voters));
        })
    })
}

#[test]
fn wiped_former_voters_that_boot_with_their_successors_join_them() {
    // The first successor to boot, and the last.
    for delay_seconds in [[0, 0], [10, 10], [0, 100]] {
        check_seeds(async |world| {
            let group = RaftGroup::new(&world, 3, 0);
            group.check_recovery().await;
            group.machines.iter().for_each(|machine| machine.cut_power());
            let former_voters = start_former_voters(&world);
            sleep(Duration::from_secs(delay_seconds[0])).await;
            group.machines[0].start_process();
            sleep(Duration::from_secs(delay_seconds[1] - delay_seconds[0])).await;
            group.check_recovery().await;
            wait_until_ready(&world, &former_voters, 30).await;
            assert!(group.propose_record(0).await);
            assert_eq!(group.get_replica(0).unwrap().get_status().members.len(), 6);
        });
    }
}

/// Starts former voters in a partition, ends that, and returns them once they have yielded to `group`. This harness has
/// no rosters, so it makes the call of a leader whose roster conflicts.
async fn start_yielding_voters(world: &World, group: &RaftGroup) -> [Arc<Machine>; 3] {
    group.check_recovery().await;
    let former_voters = start_former_voters(world);
    set_partitioned(world, &former_voters, &group.machines, true);
    wait_until_ready(world, &former_voters, 60).await;
    for _ in 0..10 {
        assert!(group.propose_record(0).await);
    }
    set_partitioned(world, &former_voters, &group.machines, false);
    sleep(Duration::from_secs(10)).await;

    let replica = group.get_replica(0).unwrap();
    let (status, candidates) =
        (replica.get_status(), map_addresses(&["former1", "former2", "former3"]));
    // One of them misses the request. If that is their leader, all do.
    for missing_voter in former_voters.chunks(1) {
        if former_voters.iter().all(|machine| machine.is_ready()) {
            set_partitioned(world, missing_voter, &group.machines, true);
            replica.suspend_shorter_group(candidates.clone().into_iter().collect()).await;
            sleep(Duration::from_secs(1)).await;
            set_partitioned(world, missing_voter, &group.machines, false);
        }
    }
    sleep(Duration::from_secs(10)).await;
    let is_any_ready = || former_voters.iter().any(|machine| machine.is_ready());
    let duration = world.wait_until(Duration::from_secs(120), is_any_ready).await;
    assert_eq!(duration, None, "two Raft groups run");
    assert_eq!(replica.get_status().term, status.term, "the successors were disturbed");
    assert_eq!(replica.get_status().members, status.members);
    assert!(group.propose_record(0).await);
    former_voters
}

fn set_partitioned(
    world: &World,
    first: &[Arc<Machine>],
    second: &[Arc<Machine>],
    is_blocked: bool,
) {
    for (first, second) in first.iter().flat_map(|it| repeat(it).zip(second)) {
        world.set_link_blocked(first, second, is_blocked);
    }
}

#[test]
fn former_voters_that_start_in_a_partition_yield_for_as_long_as_the_longer_log_runs() {
    check_seeds(async |world| {
        let group = RaftGroup::new(&world, 3, 0);
        let former_voters = start_yielding_voters(&world, &group).await;
        group.machines.iter().for_each(|machine| machine.cut_power());
        wait_until_ready(&world, &former_voters, 20).await;
    });
}

/// With `has_outage`, the other group first loses its majority for 20 s. `restarted_count` of the yielding voters join it.
fn check_resumption_after_yielding(has_outage: bool, restarted_count: usize) {
    check_seeds(async |world| {
        // Its restart gives the longer log the higher term too.
        let group = RaftGroup::new(&world, 3, 0);
        group.check_recovery().await;
        group.machines.iter().for_each(|machine| machine.cut_power());
        let voters = start_yielding_voters(&world, &group).await;
        if has_outage {
            group.machines[..2].iter().for_each(|machine| machine.cut_power());
            sleep(Duration::from_secs(20)).await;
            assert!(!voters.iter().any(|it| it.is_ready()), "it has resumed beside a rival");
            group.check_recovery().await;
        }
        for voter in &voters[..restarted_count] {
            voter.cut_power();
            voter.start_process();
        }
        sleep(Duration::from_secs(20)).await;
        group.machines.iter().for_each(|machine| machine.cut_power());
        sleep(Duration::from_secs(30)).await;
        assert!(voters.iter().all(|it| it.is_ready()), "the yielding group has not resumed");
    });
}

#[test]
fn yielding_voters_resume_after_an_outage_of_the_other_group() {
    check_resumption_after_yielding(true, 0);
}

#[test]
fn yielding_voters_resume_after_a_restart_of_one() {
    check_resumption_after_yielding(false, 1);
}

#[test]
#[should_panic(expected = "the yielding group has not resumed")]
fn yielding_voters_resume_after_a_restart_of_most() {
    check_resumption_after_yielding(false, 2);
}

#[test]
fn former_voters_join_their_successors_instead_of_starting_a_second_group() {
    for has_old_disks in [false, true] {
        check_seeds(async |world| {
            let group = RaftGroup::new(&world, 3, 0);
            let former_voters = start_former_voters(&world);
            if has_old_disks {
                wait_until_ready(&world, &former_voters, 60).await;
            }
            former_voters.iter().for_each(|machine| machine.cut_power());
            group.check_recovery().await;

            former_voters.iter().for_each(Machine::start_process);
            wait_until_ready(&world, &former_voters, 30).await;
            assert!(group.propose_record(0).await);
            assert_eq!(group.get_replica(0).unwrap().get_status().members.len(), 6);
        });
    }
}

#[test]
fn voters_discard_the_logs_of_another_group() {
    check_seeds(async |world| {
        let group = RaftGroup::new(&world, 3, 0);
        group.check_recovery().await;
        let names = ["other1", "other2", "other3"];
        let voters = names.map(|name| start_node(&world, name, map_addresses(&names), |_| {}));
        for (machine, predecessor) in voters.iter().zip(&group.machines) {
            [machine, predecessor].iter().for_each(|it| it.cut_power());
            *machine.file_system.lock() = predecessor.file_system.lock().take_backup();
            machine.start_process();
        }
        wait_until_ready(&world, &voters, 10).await;
    });
}

#[test]
fn learner_stays_ready_with_the_longest_election_timeout() {
    check_seeds(async |world| {
        let names = ["voter1", "voter2", "voter3", "learner"];
        let machines = names.map(|name| {
            let set_timeout =
                |it: &mut ReplicaConfig| it.timeouts.election = Duration::from_secs(60);
            start_node(&world, name, map_addresses(&names[..3]), set_timeout)
        });
        wait_until_ready(&world, &machines, 600).await;
        let is_restarted = || !machines[3].is_ready();
        assert_eq!(world.wait_until(Duration::from_secs(120), is_restarted).await, None);
    });
}

#[test]
fn voters_start_although_other_groups_name_their_learners_as_voters() {
    check_seeds(async |world| {
        let (voters, learners) = (["v1", "v2", "v3"], ["l1", "l2", "l3", "l4", "l5"]);
        let start_machine = |name: &&str| {
            start_node(&world, name, map_addresses(&voters), move |config| {
                let look_up_voters =
                    move || ready(map_addresses(&learners).into_iter().collect()).boxed();
                config.voter_lookup = Some(Arc::new(look_up_voters));
            })
        };
        let machines = Vec::from_iter(voters.iter().chain(&learners).map(start_machine));
        wait_until_ready(&world, &machines, 60).await;
        machines.iter().for_each(|machine| machine.cut_power());
        machines.iter().for_each(Machine::start_process);
        wait_until_ready(&world, &machines, 10).await;
    });
}
