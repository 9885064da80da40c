//! Submission checks, durability, retrieval and deletion.

use std::time::Duration;

use futures::future::join_all;
use sodalis_aggregator::peer_api::{
    FetchCommonComponent, Hello, LookUpShares, ShardQuery, StorePart,
};
use sodalis_host::Host;
use sodalis_net::CallError;
use sodalis_protocol::ledger::AbortReason;
use sodalis_protocol::member_api::{GetReceipt, Submit, SubmitResponse, UploadState};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::{Digest, Epoch, GroupId};
use sodalis_submitter::Submission;
use tokio::time::sleep;

use crate::cluster::{Cluster, EPOCH, assert_error_contains, run_cluster_test};

const GROUP_A: [&str; 3] = ["a1", "a2", "a3"];

fn create_query(submission: &Submission, shard: usize) -> ShardQuery {
    ShardQuery { epoch: EPOCH, shard, submission_ids: vec![submission.id] }
}

fn count_files_of_group_a(cluster: &Cluster) -> usize {
    GROUP_A.iter().map(|node| cluster.count_share_files(node)).sum()
}

fn block_evaluation(cluster: &Cluster) {
    cluster.set_interceptor(|_, method, _| match method {
        Hello::METHOD => Err(CallError::from_unavailability("blocked")),
        _ => Ok(()),
    });
}

/// Returns, for each shard, how many running nodes of group A have an intact copy.
async fn count_copies(cluster: &Cluster, submission: &Submission, nodes: &[&str]) -> Vec<usize> {
    let mut counts = vec![0; submission.components.len()];
    for (shard, count) in counts.iter_mut().enumerate() {
        for node in nodes {
            let request = LookUpShares(create_query(submission, shard));
            *count += cluster.call_machine(node, node, &request, Vec::new()).await.unwrap().0.len();
        }
    }
    counts
}

#[test]
fn failed_upload_resumes_without_its_shares_only_on_the_node_that_has_them() {
    run_cluster_test(0, 3, async |cluster| {
        let submission = cluster.create_submission(0, EPOCH);
        let query = GetReceipt { epoch: EPOCH, submission_id: submission.id };
        let get_state =
            async |node| cluster.call_machine("m01", node, &query, Vec::new()).await.unwrap().0;
        let request = Submit { header: submission.header.clone() };
        let resume = async |node| cluster.call_machine("m01", node, &request, Vec::new()).await;
        cluster.set_interceptor(|_, method, _| match method {
            StorePart::METHOD => Err(CallError::from_unavailability("blocked")),
            _ => Ok(()),
        });
        assert_error_contains(cluster.submit_to_node(&submission, "a1").await, "too few durable");
        assert!(matches!(get_state("a1").await, UploadState::Received { has_leader: true }));
        assert_error_contains(resume("a1").await, "too few durable");
        assert_error_contains(resume("a1").await, "resumed an upload less than");
        sleep(Duration::from_millis(200)).await;

        cluster.set_interceptor(|_, _, _| Ok(()));
        assert!(matches!(get_state("a2").await, UploadState::Missing));
        assert_error_contains(resume("a2").await, "received 0 share components");
        let SubmitResponse::Receipt(receipt) = resume("a1").await.unwrap().0 else { panic!() };
        assert_eq!(receipt.verdict, Verdict::Accepted);
        assert!(matches!(get_state("a1").await, UploadState::Answered(_)));
        let copy_counts = count_copies(&cluster, &submission, &GROUP_A).await;
        assert!(copy_counts.iter().all(|&count| count >= 2), "{copy_counts:?}");
    });
}

#[test]
fn invalid_submissions_are_refused_and_not_stored() {
    run_cluster_test(0, 3, async |cluster| {
        let submission = cluster.create_submission(0, EPOCH);
        let (header, blobs) = (&submission.header, submission.list_attachments(GroupId::A));
        let submit = async |caller, header, blobs| {
            cluster.call_machine(caller, "a1", &Submit { header }, blobs).await
        };
        assert_error_contains(submit("m02", header.clone(), blobs.clone()).await, "may not submit");
        assert_error_contains(submit("b1", header.clone(), blobs.clone()).await, "may not call");
        assert_error_contains(
            submit("m01", header.clone(), blobs[1..].to_vec()).await,
            "expected 8",
        );

        let mut changed = header.clone();
        changed.statement.descriptors[0].commitments[2][0] ^= 1;
        assert_error_contains(submit("m01", changed.clone(), blobs.clone()).await, "signature");
        changed.statement.configuration_hash = Digest::default();
        assert_error_contains(submit("m01", changed, blobs.clone()).await, "configuration");

        let mut changed = blobs.clone();
        changed[7] = cluster.create_submission(0, EPOCH).list_attachments(GroupId::A).remove(7);
        assert_error_contains(submit("m01", header.clone(), changed.clone()).await, "commitment");
        changed[0].truncate(100);
        assert_error_contains(submit("m01", header.clone(), changed).await, "has 100 bytes");

        for epoch in [EPOCH + 3, Epoch(u64::MAX)] {
            let early = cluster.create_submission(0, epoch);
            assert_error_contains(cluster.submit_to_node(&early, "a1").await, "not open yet");
        }
        assert_eq!(count_files_of_group_a(&cluster), 0);
    });
}

#[test]
fn verdicts_are_permanent() {
    run_cluster_test(0, 3, async |cluster| {
        let submissions = cluster.create_submissions();
        cluster.submit_all(&submissions[..5], &["a1", "b1", "c1"]).await;
        let other = cluster.create_submission(0, EPOCH);
        assert_eq!(cluster.submit_to_node(&other, "a2").await, Ok(Verdict::Conflict));
        cluster.wait_for_entry().await;
        cluster.submit_all(&submissions[..5], &GROUP_A).await;
        assert_eq!(cluster.submit_to_node(&submissions[5], "a3").await, Ok(Verdict::Late));
    });
}

#[test]
fn concurrent_submissions_of_one_member_take_bounded_storage() {
    run_cluster_test(0, 3, async |cluster| {
        let submissions: Vec<_> = (0..30).map(|_| cluster.create_submission(0, EPOCH)).collect();
        let verdicts =
            join_all(submissions.iter().map(|one| cluster.submit_to_node(one, "a1"))).await;
        assert!(verdicts.iter().filter(|verdict| **verdict == Ok(Verdict::Accepted)).count() <= 1);
        // Two submissions on each node, and each may come in a second file after a refusal elsewhere.
        assert!(GROUP_A.iter().all(|node| cluster.count_share_files(node) <= 4));
        cluster.submit_all(&[cluster.create_submission(1, EPOCH)], &["a1"]).await;
    });
}

#[test]
fn accepted_shares_have_two_copies_after_a_power_loss_of_the_whole_group() {
    for seed in 0..5 {
        run_cluster_test(seed, 3, async |cluster| {
            let submissions = cluster.create_submissions();
            cluster.submit_all(&submissions[..5], &["a1"]).await;
            GROUP_A.iter().for_each(|node| cluster.get_machine(node).cut_power());
            GROUP_A.iter().for_each(|node| cluster.get_machine(node).start_process());
            sleep(Duration::from_millis(100)).await;
            for submission in &submissions[..5] {
                assert_eq!(
                    count_copies(&cluster, submission, &GROUP_A).await,
                    [2; 4],
                    "seed={seed}"
                );
            }
        });
    }
}

#[test]
fn one_durable_copy_is_not_accepted() {
    run_cluster_test(0, 5, async |cluster| {
        for node in ["a1", "a2", "a3", "a4", "a5"] {
            cluster.get_machine(node).conditions.send_modify(|conditions| {
                conditions.disk_delay = Duration::from_secs(if node == "a4" { 0 } else { 60 });
            });
        }
        let submission = cluster.create_submission(0, EPOCH);
        assert_error_contains(cluster.submit_to_node(&submission, "a4").await, "too few durable");
    });
}

#[test]
fn full_or_stalled_disk_fails_no_submission() {
    run_cluster_test(0, 4, async |cluster| {
        cluster.get_machine("a4").file_system.lock().is_full = true;
        let stalled = cluster.get_machine("b4");
        stalled.conditions.send_modify(|conditions| conditions.disk_delay = Duration::from_secs(5));
        cluster.submit_all(&cluster.create_submissions(), &["a1", "b1", "c1"]).await;
        let duration = cluster.expect_correct_result().await;
        assert!(duration < Duration::from_secs(3), "took {duration:?}");
    });
}

#[test]
fn shares_of_a_long_open_epoch_get_a_third_copy() {
    run_cluster_test(0, 3, async |cluster| {
        block_evaluation(&cluster);
        let submissions = cluster.create_submissions();
        cluster.submit_all(&submissions, &["a1", "b1", "c1"]).await;
        sleep(Duration::from_secs(4)).await;
        assert_eq!(count_copies(&cluster, &submissions[0], &GROUP_A).await, [2; 4]);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(count_copies(&cluster, &submissions[0], &GROUP_A).await, [3; 4]);
    });
}

#[test]
fn lost_copy_is_restored_after_a_roster_change() {
    run_cluster_test(0, 4, async |cluster| {
        let submissions = [cluster.create_submission(0, EPOCH)];
        cluster.submit_all(&submissions, &["a4"]).await;
        cluster.get_machine("a4").cut_power();
        sleep(Duration::from_secs(2)).await;
        let counts = count_copies(&cluster, &submissions[0], &GROUP_A).await;
        assert!(counts.iter().all(|count| *count >= 2), "{counts:?}");
    });
}

#[test]
fn group_without_a_contributor_fetches_it_from_the_other_two() {
    run_cluster_test(0, 3, async |cluster| {
        let submissions = cluster.create_submissions();
        cluster.submit_all(&submissions[3..], &["a1"]).await;
        cluster.submit_all(&submissions, &["b1", "c1"]).await;
        cluster.expect_correct_result().await;
    });
}

/// Inverts the last 1,000 bytes of every share file of `group`, and restarts its nodes.
fn corrupt_shares(cluster: &Cluster, group: GroupId) {
    for number in 1..=3 {
        let machine = cluster.get_machine(&format!("{group}{number}"));
        let disk = machine.get_process().unwrap().get_disk();
        for name in disk.list_directory("shares").unwrap() {
            let path = format!("shares/{name}");
            let mut contents = disk.read_file(&path).unwrap();
            contents.iter_mut().rev().take(1000).for_each(|byte| *byte ^= 0xff);
            disk.write_file(&path, &[&contents]).unwrap();
        }
        machine.kill_process();
        machine.start_process();
    }
}

#[test]
fn corrupt_shares_are_refetched_or_fail_the_epoch() {
    for corrupt_groups in [&[GroupId::A][..], &[GroupId::A, GroupId::B]] {
        run_cluster_test(0, 3, async |cluster| {
            let submissions = cluster.create_submissions();
            cluster.submit_all(&submissions, &["a1", "b1"]).await;
            corrupt_groups.iter().for_each(|group| corrupt_shares(&cluster, *group));
            cluster.submit_all(&submissions, &["c1"]).await;
            if corrupt_groups.len() == 1 {
                cluster.expect_correct_result().await;
            } else {
                let reason = cluster.wait_for_entry().await.get_failure_reason();
                assert_eq!(reason, Some(AbortReason::LostShares));
            }
        });
    }
}

#[test]
fn another_group_gets_only_the_common_component_of_a_contributor() {
    run_cluster_test(0, 3, async |cluster| {
        block_evaluation(&cluster);
        let submissions = cluster.create_submissions();
        let fetch = async |caller, submission| {
            let request = FetchCommonComponent(create_query(submission, 1));
            cluster.call_machine(caller, "a1", &request, Vec::new()).await.map(|(_, blobs)| blobs)
        };
        cluster.submit_all(&submissions[..5], &["a1", "b1", "c1"]).await;
        assert_error_contains(fetch("b1", &submissions[0]).await, "no manifest");
        cluster.submit_all(&submissions[5..], &["a1"]).await;
        sleep(Duration::from_secs(8)).await;

        let components = &submissions[0].components[1];
        assert_eq!(fetch("b1", &submissions[0]).await.unwrap(), [components[1].clone()]);
        assert_eq!(fetch("c1", &submissions[0]).await.unwrap(), [components[0].clone()]);
        assert_error_contains(fetch("b1", &submissions[5]).await, "not in the manifest");
        assert_error_contains(fetch("m01", &submissions[0]).await, "not authorized");
        for caller in ["b1", "m01"] {
            let request = LookUpShares(create_query(&submissions[0], 1));
            let result = cluster.call_machine(caller, "a1", &request, Vec::new()).await;
            assert_error_contains(result, "not authorized");
        }
    });
}

#[test]
fn shares_and_orphans_are_deleted_once_the_epoch_is_final_also_after_a_restart() {
    run_cluster_test(0, 3, async |cluster| {
        let (submissions, orphan) =
            (cluster.create_submissions(), cluster.create_submission(0, EPOCH));
        let _ = tokio::join!(
            cluster.submit_to_node(&submissions[0], "a1"),
            cluster.submit_to_node(&orphan, "a3")
        );
        let machine = cluster.get_machine("a3");
        machine.get_process().unwrap().get_disk().write_file("shares/torn", &[b"sodalis"]).unwrap();
        machine.kill_process();
        cluster.submit_all(&submissions[1..], &["a1", "b1", "c1"]).await;
        cluster.wait_for_entry().await;
        assert!(cluster.count_share_files("a3") >= 2, "expected the orphan and the torn file");
        machine.start_process();
        sleep(Duration::from_secs(3)).await;
        assert_eq!(count_files_of_group_a(&cluster), 0);
        assert_eq!(count_copies(&cluster, &submissions[1], &GROUP_A).await, [0; 4]);
    });
}

#[test]
fn uploads_and_their_retries_share_one_write_on_a_slow_disk() {
    run_cluster_test(0, 4, async |cluster| {
        block_evaluation(&cluster);
        let slow = cluster.get_machine("a4");
        slow.conditions
            .send_modify(|conditions| conditions.disk_delay = Duration::from_millis(300));
        let submissions = cluster.create_submissions();
        cluster.submit_all(&submissions, &["a4"; 10]).await;
        assert_eq!(cluster.count_share_files("a4"), 1);
    });
}
