//! Starts of a majority of the voters, which may lose committed records.

use std::ops::Range;

use super::*;

/// Learners get multiples of 8 at once.
const LOST_RECORD: u64 = 8;
const NEW_RECORD: u64 = 16;

async fn restart_machines(group: &RaftGroup, indexes: Range<usize>) {
    let machines = &group.machines[indexes];
    machines.iter().for_each(|machine| machine.cut_power());
    machines.iter().for_each(|machine| machine.start_process());
    let are_ready = || machines.iter().all(|machine| machine.is_ready());
    assert!(group.world.wait_until(ONE_SECOND * 10, are_ready).await.is_some());
}

fn back_up_disks(group: &RaftGroup, count: usize) -> Vec<FileSystem> {
    group.machines[..count].iter().map(|it| it.file_system.lock().take_backup()).collect()
}

fn restore_disks(group: &RaftGroup, backups: Vec<FileSystem>) {
    for (machine, backup) in group.machines.iter().zip(backups) {
        machine.cut_power();
        *machine.file_system.lock() = backup;
    }
}

async fn commit_records(group: &RaftGroup, record: u64, count: usize) {
    for _ in 0..count {
        group.get_replica(0).unwrap().propose_records(vec![record]).await.unwrap();
    }
}

fn assert_only_new_records(group: &RaftGroup) {
    for index in 0..group.machines.len() {
        let history = group.get_replica(index).unwrap().get_state();
        let actual = [LOST_RECORD, NEW_RECORD].map(|record| history.0.contains(&record));
        assert_eq!(actual, [false, true], "seed={}, index={index}", group.world.get_seed());
    }
}

#[test]
fn restarted_voter_waits_for_the_absent_ones_and_loses_nothing() {
    for (voter_count, first_offset) in [(3, 0), (3, 1), (3, 2), (5, 0), (5, 1)] {
        check_group(voter_count, 1, async |group, leader| {
            let get_machine =
                |offset: usize| &group.machines[(leader + first_offset + offset) % voter_count];
            (1..=voter_count / 2).for_each(|offset| get_machine(offset).cut_power());
            sleep(ONE_SECOND).await;
            Fault::PowerLoss.inject_into(get_machine(0), Duration::ZERO).await;
            let is_ready = || get_machine(0).is_ready();
            assert_eq!(group.world.wait_until(ONE_SECOND * 20, is_ready).await, None);
            (1..=voter_count / 2).for_each(|offset| get_machine(offset).start_process());
            assert!(group.world.wait_until(ONE_SECOND * 6, is_ready).await.is_some());
        });
    }
}

/// Only the absent voter still has the record.
#[test]
fn voter_with_an_old_disk_loses_no_record_while_another_is_down() {
    run_simulation(0, async |world| {
        let group = &RaftGroup::new(&world, 3, 0);
        group.check_recovery().await;
        let backups = back_up_disks(group, 1);
        let set_blocked = |is_blocked| {
            for other in [&group.machines[0], &group.machines[2]] {
                world.set_link_blocked(other, &group.machines[1], is_blocked);
                world.set_link_blocked(&group.machines[1], other, is_blocked);
            }
        };
        set_blocked(true);
        sleep(ONE_SECOND * 3).await;
        commit_records(group, LOST_RECORD, 1).await;
        group.machines[2].cut_power();
        restore_disks(group, backups);
        set_blocked(false);
        group.machines[0].start_process();
        sleep(ONE_SECOND * 30).await;
        group.check_recovery().await;
        assert!(group.get_replica(1).unwrap().get_state().0.contains(&LOST_RECORD));
    });
}

#[test]
fn voter_without_a_log_does_not_restart_the_group_without_the_third() {
    check_group(3, 0, async |group, leader| {
        group.machines[leader].cut_power();
        Fault::EmptyDisk.inject_into(&group.machines[(leader + 1) % 3], Duration::ZERO).await;
        sleep(ONE_SECOND * 25).await;
        assert_eq!(group.find_leader(), None);
    });
}

#[test]
fn starting_voter_that_cannot_reach_the_leader_does_not_restart_the_group() {
    check_group(3, 0, async |group, leader| {
        let (voter, replica) =
            (&group.machines[(leader + 1) % 3], group.get_replica(leader).unwrap());
        let term = replica.get_status().term;
        group.world.set_link_blocked(voter, &group.machines[leader], true);
        Fault::Kill.inject_into(voter, Duration::ZERO).await;
        sleep(ONE_SECOND * 15).await;
        group.world.set_link_blocked(voter, &group.machines[leader], false);
        group.check_recovery().await;
        assert_eq!(replica.get_status().term, term);
    });
}

/// The absent voter has a longer log than the two others, from later incarnations.
#[test]
fn majority_with_old_disks_gets_the_records_of_the_absent_voter() {
    for seed in 0..5 {
        run_simulation(seed, async |world| {
            let group = &RaftGroup::new(&world, 3, 0);
            group.check_recovery().await;
            let backups = back_up_disks(group, 2);
            for _ in 0..3 {
                restart_machines(group, 0..3).await;
                commit_records(group, LOST_RECORD, 10).await;
            }
            // The two others may have committed the last record before it was on this voter's disk.
            sleep(ONE_SECOND).await;
            group.machines[2].cut_power();
            restore_disks(group, backups);
            group.machines[..2].iter().for_each(|machine| machine.start_process());
            sleep(ONE_SECOND * 20).await;
            assert_eq!(group.find_leader(), None);
            group.check_recovery().await;
            for index in 0..3 {
                let history = group.get_replica(index).unwrap().get_state();
                assert_eq!(history.0.iter().filter(|it| **it == LOST_RECORD).count(), 30);
            }
        });
    }
}

/// The voters start twice from the same disks, so the same node can win the same election twice.
#[test]
fn learner_that_misses_a_rollback_of_its_voters_discards_the_lost_records() {
    for seed in 0..20 {
        run_simulation(seed, async |world| {
            let group = &RaftGroup::new(&world, 3, 1);
            group.check_recovery().await;
            let backups = back_up_disks(group, 3);
            restart_machines(group, 0..4).await;
            // A learner persists its entries every 5 s.
            sleep(ONE_SECOND * 6).await;
            commit_records(group, LOST_RECORD, 1).await;
            sleep(ONE_SECOND).await;
            group.machines[3].kill_process();
            restore_disks(group, backups);
            restart_machines(group, 0..3).await;
            commit_records(group, NEW_RECORD, 30).await;
            restart_machines(group, 3..4).await;
            assert_only_new_records(group);
        });
    }
}

/// Heartbeats tell the slow voter of commits whose entries it has not received.
#[test]
fn voter_survives_the_loss_of_entries_that_it_knows_only_as_committed() {
    run_simulation(0, async |world| {
        let group = &RaftGroup::new(&world, 3, 0);
        group.check_recovery().await;
        group.get_replica(2).unwrap().transfer_leadership(|_| true).await;
        sleep(ONE_SECOND).await;
        let backups = back_up_disks(group, 2);
        let set_disk_delay =
            |delay| group.machines[2].conditions.send_modify(|it| it.disk_delay = delay);
        set_disk_delay(ONE_SECOND);
        commit_records(group, 1, 1).await;
        commit_records(group, LOST_RECORD, 30).await;
        sleep(ONE_SECOND / 4).await;
        restore_disks(group, backups);
        set_disk_delay(Duration::ZERO);
        restart_machines(group, 0..2).await;
        commit_records(group, NEW_RECORD, 1).await;
        sleep(ONE_SECOND * 2).await;
        assert_only_new_records(group);
    });
}
