//! What one Raft group tolerates, in virtual time.

#[path = "raft/restarts.rs"]
mod restarts;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use sodalis_consensus::{ProposeError, StateMachine};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::raft_group::{History, RaftGroup};
use sodalis_simulation::world::{FileSystem, run_simulation};
use tokio::time::{Instant, sleep};

const ONE_SECOND: Duration = Duration::from_secs(1);

/// Runs `test` on a started group, then checks that all its replicas recover and agree.
fn check_group(voter_count: usize, learner_count: usize, test: impl AsyncFn(&RaftGroup, usize)) {
    for seed in 0..(30 / (voter_count + learner_count)).max(1) as u64 {
        let report = run_simulation(seed, async |world| {
            let group = RaftGroup::new(&world, voter_count, learner_count);
            group.check_recovery().await;
            test(&group, group.find_leader().unwrap()).await;
            group.check_recovery().await;
        });
        assert_eq!(report.violations, [""; 0], "seed={seed}");
    }
}

async fn measure_proposal(group: &RaftGroup, index: usize) -> Duration {
    let start_time = Instant::now();
    assert!(group.propose_record(index).await);
    start_time.elapsed()
}

#[test]
fn follower_applies_a_proposal_without_waiting_for_a_heartbeat() {
    check_group(3, 1, async |group, _| {
        for index in (0..4).cycle().take(40) {
            assert!(measure_proposal(group, index).await < Duration::from_millis(20));
        }
    });
}

#[test]
fn concurrent_proposals_share_their_fsyncs() {
    check_group(3, 0, async |group, leader| {
        let disk_delay = Duration::from_millis(20);
        for machine in &group.machines {
            machine.conditions.send_modify(|conditions| conditions.disk_delay = disk_delay);
        }
        let durations = join_all((0..100).map(|_| measure_proposal(group, leader))).await;
        assert!(durations.iter().all(|duration| *duration < disk_delay * 6), "{durations:?}");
    });
}

#[test]
fn proposal_survives_the_loss_of_the_leader_within_half_a_second() {
    for voter_count in [3, 5] {
        check_group(voter_count, 0, async |group, leader| {
            group.machines[leader].cut_power();
            let duration = measure_proposal(group, (leader + 1) % voter_count).await;
            assert!(duration < ONE_SECOND / 2, "voter_count={voter_count}: {duration:?}");
        });
    }
}

#[test]
fn crash_reports_replace_the_leader_only_if_a_majority_makes_them() {
    check_group(3, 0, async |group, leader| {
        let [first, second] = [1, 2].map(|it| group.get_replica((leader + it) % 3).unwrap());
        let (name, term) = (&group.machines[leader].identity.name, first.get_status().term);
        first.report_crash(name).await;
        sleep(ONE_SECOND * 3).await;
        assert_eq!(group.get_replica(leader).unwrap().get_status().term, term);

        group.machines[leader].kill_process();
        let proposal = measure_proposal(group, (leader + 1) % 3);
        let (duration, ..) =
            tokio::join!(proposal, first.report_crash(name), second.report_crash(name));
        assert!(duration < ONE_SECOND / 8, "{duration:?}");
    });
}

#[test]
fn isolated_leader_resigns_and_cannot_commit() {
    check_group(3, 0, async |group, leader| {
        let isolation = Fault::Isolation.inject_into(&group.machines[leader], ONE_SECOND * 10);
        tokio::join!(biased; isolation, async {
            assert!(!group.propose_record(leader).await);
            assert!(!group.get_replica(leader).unwrap().get_status().is_leader);
        });
    });
}

#[test]
fn returning_follower_does_not_cause_an_election() {
    check_group(3, 0, async |group, leader| {
        let term = group.get_replica(leader).unwrap().get_status().term;
        for fault in [Fault::Isolation, Fault::Pause, Fault::EmptyDisk, Fault::FullDisk] {
            fault.inject_into(&group.machines[(leader + 1) % 3], ONE_SECOND * 3).await;
            group.check_recovery().await;
        }
        assert_eq!(group.get_replica(leader).unwrap().get_status().term, term);
    });
}

#[test]
fn graceful_shutdown_hands_over_without_an_election_timeout() {
    check_group(3, 0, async |group, leader| {
        let start_time = Instant::now();
        let replica = group.get_replica(leader).unwrap();
        replica.shut_down().await;
        assert!(!replica.get_status().is_caught_up);
        group.machines[leader].kill_process();
        assert!(group.propose_record((leader + 1) % 3).await);
        assert!(start_time.elapsed() < Duration::from_millis(200));
    });
}

#[test]
fn new_group_waits_for_every_voter() {
    let report = run_simulation(0, async |world| {
        let group = RaftGroup::new(&world, 3, 0);
        group.machines[..2].iter().for_each(|machine| machine.start_process());
        sleep(ONE_SECOND * 10).await;
        assert!(!group.propose_record(0).await);
        group.check_recovery().await;
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
fn power_loss_of_all_voters_loses_nothing_even_with_a_minority_of_empty_disks() {
    for voter_count in [3, 5] {
        check_group(voter_count, 0, async |group, leader| {
            group.machines.iter().for_each(|machine| machine.cut_power());
            for offset in 0..voter_count / 2 {
                *group.machines[(leader + offset) % voter_count].file_system.lock() =
                    FileSystem::default();
            }
        });
    }
}

/// The leader and one follower commit a record, and then only the silent leader still has it.
#[test]
fn voter_with_an_old_or_empty_disk_does_not_elect_a_lagging_voter() {
    for is_empty in [false, true] {
        check_group(3, 0, async |group, leader| {
            let [holder, forgetful, lagging] =
                [0, 1, 2].map(|offset| &group.machines[(leader + offset) % 3]);
            let backup = forgetful.file_system.lock().take_backup();
            group.world.set_link_blocked(holder, lagging, true);
            assert!(group.propose_record(leader).await);
            holder.cut_power();
            forgetful.cut_power();
            *forgetful.file_system.lock() = if is_empty { FileSystem::default() } else { backup };
            forgetful.start_process();
            sleep(ONE_SECOND * 25).await;
            assert!(!forgetful.is_ready());
            assert_eq!(group.find_leader(), None);
            group.world.set_link_blocked(holder, lagging, false);
        });
    }
}

#[test]
fn one_of_five_voters_restarts_while_another_is_down() {
    check_group(5, 0, async |group, leader| {
        group.machines[(leader + 1) % 5].cut_power();
        Fault::EmptyDisk.inject_into(&group.machines[leader], Duration::ZERO).await;
        let is_ready = || group.machines[leader].is_ready();
        assert!(group.world.wait_until(ONE_SECOND * 3, is_ready).await.is_some());
    });
}

#[test]
fn one_of_three_voters_restarts_after_a_dead_one_has_left_the_voters() {
    check_group(3, 0, async |group, leader| {
        group.machines[(leader + 1) % 3].cut_power();
        let voters = group.collect_names([leader, (leader + 2) % 3]);
        group.get_replica(leader).unwrap().set_voters(voters).await.unwrap();
        Fault::EmptyDisk.inject_into(&group.machines[leader], Duration::ZERO).await;
        let is_ready = || group.machines[leader].is_ready();
        assert!(group.world.wait_until(ONE_SECOND * 3, is_ready).await.is_some());
    });
}

#[test]
fn running_voters_are_not_reduced_to_fewer_than_three() {
    check_group(3, 0, async |group, leader| {
        for voter_count in [1, 2] {
            let voters = group.collect_names(0..voter_count);
            let refusal = group.get_replica(leader).unwrap().set_voters(voters).await;
            let expected = format!("the voter count would be {voter_count}");
            assert!(refusal.unwrap_err().to_string().contains(&expected));
        }
    });
}

#[test]
fn empty_node_catches_up_from_a_snapshot() {
    check_group(3, 0, async |group, leader| {
        for _ in 0..15 {
            join_all((0..100).map(|_| measure_proposal(group, leader))).await;
        }
        Fault::EmptyDisk.inject_into(&group.machines[leader], ONE_SECOND).await;
    });
}

#[test]
fn empty_node_catches_up_over_a_link_that_needs_seconds_for_the_snapshot() {
    let report = run_simulation(0, async |world| {
        let group = RaftGroup::new(&world, 3, 0);
        group.check_recovery().await;
        let leader = group.find_leader().unwrap();
        let replica = group.get_replica(leader).unwrap();
        // The state grows to 1.5 MB, which takes 6 s at 2 Mbit/s.
        for _ in 0..1500 {
            replica.propose_records(vec![u64::MAX; 100]).await.unwrap();
        }
        let follower = &group.machines[(leader + 1) % 3];
        follower.conditions.send_modify(|it| it.link_mbit_per_second = Some(2.0));
        Fault::EmptyDisk.inject_into(follower, ONE_SECOND).await;
        sleep(30 * ONE_SECOND).await;
        let state = group.get_replica((leader + 1) % 3).unwrap().get_state();
        assert_eq!(state.0.len(), replica.get_state().0.len());
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
fn full_disk_on_every_voter_is_survived_without_a_restart() {
    check_group(3, 0, async |group, leader| {
        group.machines.iter().for_each(|machine| machine.file_system.lock().is_full = true);
        assert!(!group.propose_record(leader).await);
        group.machines.iter().for_each(|machine| machine.file_system.lock().is_full = false);
    });
}

#[test]
fn group_elects_a_leader_when_every_fsync_takes_longer_than_the_election_timeout() {
    check_group(3, 0, async |group, leader| {
        for machine in &group.machines {
            machine.conditions.send_modify(|conditions| conditions.disk_delay = ONE_SECOND / 2);
        }
        group.machines[leader].cut_power();
        let has_leader = || group.find_leader().is_some();
        assert!(group.world.wait_until(ONE_SECOND * 15, has_leader).await.is_some());
        assert!(group.propose_record((leader + 1) % 3).await);
    });
}

#[test]
fn all_voters_are_replaced_without_a_failed_proposal() {
    check_group(3, 3, async |group, _| {
        let replica = group.get_replica(5).unwrap();
        let first_voter = group.machines[0].identity.name.clone();
        let refusal = replica.remove_node(first_voter).await;
        assert!(matches!(refusal, Err(ProposeError::Refused(_))), "{refusal:?}");

        replica.set_voters(group.collect_names(3..6)).await.unwrap();
        sleep(Duration::from_millis(200)).await;
        for machine in &group.machines[..3] {
            machine.kill_process();
            replica.remove_node(machine.identity.name.clone()).await.unwrap();
            assert!(measure_proposal(group, 4).await < Duration::from_millis(100));
        }
        assert_eq!(replica.get_status().members.len(), 3);
        let refusal = replica.set_voters(group.collect_names(2..5)).await;
        assert!(matches!(refusal, Err(ProposeError::Refused(_))), "{refusal:?}");
    });
}

#[test]
fn learner_gets_entries_that_are_not_urgent_in_few_calls_and_within_a_second() {
    check_group(3, 1, async |group, leader| {
        let (call_count, learner) = (Arc::new(AtomicUsize::new(0)), &group.machines[3]);
        let (counter, address) = (call_count.clone(), learner.address.clone());
        group.world.set_observer(move |exchange| {
            counter.fetch_add(usize::from(exchange.server.address == address), Ordering::Relaxed);
        });
        let replica = group.get_replica(leader).unwrap();
        for index in 0..100 {
            replica.propose_records(vec![8 * index + 1]).await.unwrap();
            sleep(Duration::from_millis(10)).await;
        }
        sleep(ONE_SECOND).await;
        let get_last_record = || group.get_replica(3).unwrap().get_state().0.last().copied();
        assert_eq!(get_last_record(), Some(793));
        assert!(call_count.load(Ordering::Relaxed) < 12, "{call_count:?}");

        replica.propose_records(vec![801]).await.unwrap();
        replica.propose_records(vec![808]).await.unwrap();
        sleep(Duration::from_millis(10)).await;
        assert_eq!(get_last_record(), Some(808));
    });
}

/// The learners acknowledge the record before they persist it.
#[test]
fn promoted_learners_keep_earlier_entries_through_a_power_loss() {
    check_group(3, 3, async |group, leader| {
        let replica = group.get_replica(leader).unwrap();
        replica.propose_records(vec![8]).await.unwrap();
        replica.set_voters(group.collect_names(3..6)).await.unwrap();
        sleep(Duration::from_millis(200)).await;
        group.machines.iter().for_each(|machine| machine.cut_power());
        group.machines[3..].iter().for_each(|machine| machine.start_process());
        sleep(ONE_SECOND * 10).await;
        assert!(group.propose_record(4).await);
        assert!(group.get_replica(4).unwrap().get_state().0.contains(&8));
    });
}

#[test]
fn thirty_learners_join_at_once_and_follow() {
    check_group(5, 30, async |group, leader| {
        assert_eq!(group.get_replica(leader).unwrap().get_status().members.len(), 35);
    });
}

/// One membership change for each learner would take 30 fsyncs of the leader in a row.
#[test]
fn learners_that_start_together_share_membership_changes() {
    let report = run_simulation(0, async |world| {
        let group = RaftGroup::new(&world, 3, 30);
        for voter in &group.machines[..3] {
            voter.conditions.send_modify(|conditions| conditions.disk_delay = ONE_SECOND / 10);
        }
        let start_duration = group.start_all().await.unwrap();
        assert!(start_duration < ONE_SECOND * 3, "{start_duration:?}");
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
fn stalls_of_250_ms_cause_no_election() {
    check_group(3, 0, async |group, leader| {
        let get_term = || group.get_replica(leader).unwrap().get_status().term;
        let term = get_term();
        for machine in group.machines.iter().cycle().take(12) {
            Fault::Pause.inject_into(machine, ONE_SECOND / 4).await;
            sleep(group.world.draw_millis(100..=300)).await;
        }
        assert_eq!(get_term(), term);
    });
}

#[test]
fn leader_completes_a_change_of_the_voters_that_its_caller_abandoned() {
    check_group(3, 2, async |group, leader| {
        let set_disk_delay = |delay| {
            for machine in &group.machines[3..] {
                machine.conditions.send_modify(|conditions| conditions.disk_delay = delay);
            }
        };
        set_disk_delay(ONE_SECOND * 8);
        let result = group.get_replica(leader).unwrap().set_voters(group.collect_names(2..5)).await;
        assert!(matches!(result, Err(ProposeError::Timeout { .. })), "{result:?}");
        set_disk_delay(Duration::ZERO);
        sleep(ONE_SECOND * 15).await;
        group.machines[..2].iter().for_each(|machine| machine.kill_process());
        assert!(group.propose_record(2).await);
    });
}

#[test]
fn node_beyond_the_size_limit_cannot_join() {
    run_simulation(0, async |world| {
        let group = RaftGroup::new(&world, 3, History::MAX_NODE_COUNT - 2);
        group.machines.iter().for_each(|machine| machine.start_process());
        sleep(ONE_SECOND * 5).await;
        let ready_count = group.machines.iter().filter(|machine| machine.is_ready()).count();
        assert_eq!(ready_count, History::MAX_NODE_COUNT);
        assert!(group.propose_record(0).await);
    });
}
