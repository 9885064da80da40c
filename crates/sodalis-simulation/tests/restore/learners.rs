//! Learners that have applied entries which their voters have lost.

use rayon::prelude::*;
use sodalis_protocol::ledger::Status;

use super::*;

#[test]
fn learners_follow_voters_that_start_from_old_disks() {
    (0..12).into_par_iter().for_each(|seed| {
        let (has_lost_election, restarts_learners) = (seed % 2 == 1, seed % 4 >= 2);
        run_simulation(seed, async |world| {
            let shape = ClusterShape { learner_count: 5, ..ClusterShape::SMALLEST };
            let cluster = Cluster::start_machines(&world, shape);
            cluster.wait_for_result(FIRST_EPOCH).await;
            let (voters, learners) = cluster.nodes.a.split_at(shape.voter_count);
            let backups =
                Vec::from_iter(voters.iter().map(|it| it.file_system.lock().take_backup()));
            if has_lost_election {
                let leader = cluster.find_leader(GroupId::A).unwrap();
                leader.kill_process();
                sleep(Duration::from_secs(2)).await;
                leader.start_process();
            }
            cluster.wait_for_result(FIRST_EPOCH + 8).await;
            for (voter, backup) in voters.iter().zip(backups) {
                voter.cut_power();
                *voter.file_system.lock() = backup;
            }
            if restarts_learners {
                learners.iter().for_each(|learner| learner.kill_process());
            }
            cluster.nodes.a.iter().for_each(Machine::start_process);
            let last_epoch = FIRST_EPOCH + 12;
            cluster.wait_for_result(last_epoch).await;
            let results = cluster.list_results(&cluster.gateways[0]);
            for result in results.iter().rev().take(2) {
                assert_eq!(result.status, Status::Published, "seed={seed}");
            }
            assert!(learners.iter().all(|learner| learner.is_ready()), "seed={seed}");
        });
    });
}

/// The voters cannot learn the lost term, so its leader can win it again and repeat its log ids.
#[test]
fn learners_that_start_after_their_restored_voters_follow_them() {
    (0..12).into_par_iter().for_each(|seed| {
        run_simulation(seed, async |world| {
            let shape = ClusterShape { learner_count: 5, ..ClusterShape::SMALLEST };
            let cluster = Cluster::start_machines(&world, shape);
            cluster.wait_for_result(FIRST_EPOCH).await;
            let (voters, learners) = cluster.nodes.a.split_at(shape.voter_count);
            let backups =
                Vec::from_iter(voters.iter().map(|it| it.file_system.lock().take_backup()));
            let leader = cluster.find_leader(GroupId::A).unwrap();
            leader.kill_process();
            sleep(Duration::from_secs(2)).await;
            leader.start_process();
            cluster.wait_for_result(FIRST_EPOCH + 8).await;
            cluster.nodes.a.iter().for_each(|node| node.cut_power());
            for (voter, backup) in voters.iter().zip(backups) {
                *voter.file_system.lock() = backup;
                voter.start_process();
            }
            sleep(Duration::from_secs(5)).await;
            learners.iter().for_each(Machine::start_process);
            cluster.wait_for_result(FIRST_EPOCH + 12).await;
            let results = cluster.list_results(&cluster.gateways[0]);
            for result in results.iter().rev().take(2) {
                assert_eq!(result.status, Status::Published, "seed={seed}");
            }
            assert!(learners.iter().all(|learner| learner.is_ready()), "seed={seed}");
        });
    });
}
