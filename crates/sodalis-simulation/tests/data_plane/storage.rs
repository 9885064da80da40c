//! Durability, recovery and deletion of shares.

use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use sodalis_aggregator::peer_api::{DeliverMessages, FetchShares, StoreCopy};
use sodalis_host::Host;
use sodalis_ledger::StoreBody;
use sodalis_net::CallError;
use sodalis_net::timeouts::{SHARE_COPY_HEDGE_DELAY, STALLED_EVALUATION_DELAY};
use sodalis_protocol::GroupId::{self, A, B, C};
use sodalis_protocol::ledger::AbortReason;
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::{GroupSet, Party, Triple};
use sodalis_simulation::faults::Fault;
use sodalis_submitter::Submission;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cluster::{
    Cluster, EPOCH, MEMBER_COUNT, assert_error_contains, run_cluster_test, run_four_group_test,
    run_test_with_voters,
};

const GROUP_A: [&str; 3] = ["a1", "a2", "a3"];

fn block_method(cluster: &Cluster, blocked_method: &'static str) {
    cluster.set_interceptor(move |_, method, _| match method == blocked_method {
        true => Err(CallError::Connection("blocked".into())),
        false => Ok(()),
    });
}

/// Uploads the first `omitted_count` of `submissions` to groups B and C, and the others to all.
async fn submit_some_without_group_a(
    cluster: &Cluster,
    submissions: &[Submission],
    omitted_count: usize,
) {
    let (omitted, others) = submissions.split_at(omitted_count);
    tokio::join!(cluster.submit_all(omitted, &[B, C]), cluster.submit_all(others, &[A, B, C]));
}

/// Returns, for each shard, how many nodes of group A have its first component in a file.
fn count_copies(cluster: &Cluster, submission: &Submission) -> Vec<usize> {
    let contents = GROUP_A.map(|node| {
        let disk = cluster.get_machine(node).get_process().unwrap().get_disk();
        let names = disk.list_directory("shares").unwrap().into_iter();
        Vec::from_iter(names.flat_map(|name| disk.read_file(&format!("shares/{name}")).unwrap()))
    });
    let count_nodes = |blob: &[u8]| {
        contents.iter().filter(|bytes| bytes.windows(blob.len()).any(|it| it == blob)).count()
    };
    submission.components.iter().map(|blobs| count_nodes(&blobs[0])).collect()
}

#[test]
fn healthy_epoch_is_acknowledged_without_a_copy_of_any_share() {
    run_cluster_test(0, 3, async |cluster| {
        block_method(&cluster, StoreCopy::METHOD);
        cluster.submit_all(&cluster.create_submissions(), &GroupSet::THREE).await;
        assert!(cluster.get_state(A).get_head().next_epoch > EPOCH, "the result is not final");
        assert!(GROUP_A.iter().all(|node| cluster.count_share_files(node) == 0));
        cluster.expect_correct_result().await;
    });
}

#[test]
fn acknowledged_shares_of_an_open_epoch_have_two_copies_after_a_power_loss_of_the_group() {
    for seed in 0..5 {
        run_cluster_test(seed, 3, async |cluster| {
            let submissions = cluster.create_submissions();
            block_method(&cluster, DeliverMessages::METHOD);
            let wait_for_receipt = async |submission| {
                let (sender, receipts) = cluster.create_uploader(submission).start_upload(EPOCH);
                sender.send_submission(submission);
                let receipt = receipts.filter(|receipt| ready(receipt.group == A)).next().await;
                assert_eq!(receipt.unwrap().verdict, Verdict::Accepted);
            };
            join_all(submissions.iter().map(wait_for_receipt)).await;
            GROUP_A.iter().for_each(|node| cluster.get_machine(node).cut_power());
            GROUP_A.iter().for_each(|node| cluster.get_machine(node).start_process());
            sleep(Duration::from_millis(100)).await;
            for submission in &submissions {
                assert_eq!(count_copies(&cluster, submission), [2; 4], "seed={seed}");
            }
        });
    }
}

#[test]
fn two_of_three_groups_give_receipts_while_the_third_is_down() {
    run_cluster_test(0, 3, async |cluster| {
        let (submissions, group_c) = (cluster.create_submissions(), ["c1", "c2", "c3"]);
        group_c.iter().for_each(|node| cluster.get_machine(node).kill_process());
        let receipts = timeout(Duration::from_secs(3), cluster.submit_all(&submissions, &[A, B]));
        receipts.await.expect("the receipts wait for group c");
        submissions.iter().for_each(|it| assert_eq!(count_copies(&cluster, it), [2; 4]));
        group_c.iter().for_each(|node| cluster.get_machine(node).start_process());
        cluster.expect_correct_result().await;
    });
}

#[test]
fn one_durable_copy_gets_no_receipt() {
    run_cluster_test(0, 3, async |cluster| {
        cluster.set_interceptor(|_, method, _| match method {
            StoreCopy::METHOD | DeliverMessages::METHOD => {
                Err(CallError::Connection("blocked".into()))
            }
            _ => Ok(()),
        });
        let mut uploads = join_all(cluster.start_all_uploads());
        assert!(timeout(Duration::from_secs(10), &mut uploads).await.is_err());
        let manifest = cluster.get_state(A).get_open_epochs()[&EPOCH].manifest.clone();
        assert_eq!(manifest.unwrap().contributors.len(), MEMBER_COUNT);
        assert!(cluster.count_share_files("a1") > 0);
        for verdicts in uploads.await {
            assert_eq!(verdicts.unwrap(), [], "the final entry does not count the submission");
        }
    });
}

#[test]
fn full_or_stalled_disk_fails_no_submission() {
    run_cluster_test(0, 4, async |cluster| {
        cluster.get_machine("a4").file_system.lock().is_full = true;
        let stalled = cluster.get_machine("b4");
        stalled.conditions.send_modify(|conditions| conditions.disk_delay = Duration::from_secs(5));
        // The receipts cannot follow from a result, so they need the shares' durable copies.
        block_method(&cluster, DeliverMessages::METHOD);
        let start_time = Instant::now();
        cluster.submit_all(&cluster.create_submissions(), &GroupSet::THREE).await;
        let limit = STALLED_EVALUATION_DELAY + SHARE_COPY_HEDGE_DELAY + Duration::from_millis(500);
        assert!(start_time.elapsed() < limit, "the receipts waited for the stalled disk");
        cluster.set_interceptor(|_, _, _| Ok(()));
        cluster.expect_correct_result().await;
    });
}

/// Cuts the power of the evaluators of shard 0 in `groups`, between the manifest and the result.
async fn lose_evaluators(cluster: &Cluster, groups: &[GroupId], are_gateways_lost: bool) {
    block_method(cluster, DeliverMessages::METHOD);
    let uploads = cluster.start_all_uploads();
    sleep(Duration::from_millis(300)).await;
    assert!(cluster.get_state(A).get_open_epochs()[&EPOCH].manifest.is_some());
    uploads.iter().filter(|_| are_gateways_lost).for_each(|upload| upload.abort());
    for &group in groups {
        cluster.get_machine(&cluster.rank_nodes(group, 0)[0]).cut_power();
    }
    cluster.set_interceptor(|_, _, _| Ok(()));
}

#[test]
fn gateways_resend_a_shard_whose_three_evaluators_are_lost() {
    run_cluster_test(0, 3, async |cluster| {
        lose_evaluators(&cluster, &GroupSet::THREE, false).await;
        cluster.expect_correct_result().await;
    });
}

#[test]
fn gateways_resend_a_shard_that_two_groups_lose_five_times() {
    run_cluster_test(0, 3, async |cluster| {
        block_method(&cluster, DeliverMessages::METHOD);
        let _uploads = cluster.start_all_uploads();
        for _ in 0..5 {
            sleep(Duration::from_millis(500)).await;
            let evaluators = [A, B].map(|it| cluster.get_machine(&cluster.rank_nodes(it, 0)[0]));
            evaluators.iter().for_each(|machine| machine.kill_process());
            sleep(Duration::from_millis(200)).await;
            evaluators.iter().for_each(|machine| machine.start_process());
        }
        cluster.set_interceptor(|_, _, _| Ok(()));
        cluster.expect_correct_result().await;
    });
}

#[test]
fn other_groups_supply_a_lost_shard_whose_gateways_are_gone() {
    run_cluster_test(0, 3, async |cluster| {
        lose_evaluators(&cluster, &[B], true).await;
        cluster.expect_correct_result().await;
    });
}

#[test]
fn accepted_shard_survives_its_gateways_and_its_three_evaluators() {
    // With 9 nodes, a standby evaluates no shard.
    for node_count in [3, 9] {
        run_cluster_test(0, node_count, async |cluster| {
            lose_evaluators(&cluster, &GroupSet::THREE, true).await;
            cluster.expect_correct_result().await;
        });
    }
}

#[test]
fn shard_without_any_holder_fails_the_epoch_and_never_changes_the_manifest() {
    run_cluster_test(0, 3, async |cluster| {
        let holders = [A, B].map(|group| cluster.rank_nodes(group, 0)).map(|it| it[..2].to_vec());
        lose_evaluators(&cluster, &[A, B], true).await;
        for machine in holders.iter().flatten().map(|name| cluster.get_machine(name)) {
            machine.kill_process();
            machine.start_process();
        }
        let reason = cluster.wait_for_entry().await.get_failure_reason();
        assert_eq!(reason, Some(AbortReason::LostShares));
    });
}

#[test]
fn shard_is_not_lost_at_the_first_answer_after_a_long_outage() {
    run_cluster_test(0, 3, async |cluster| {
        let (submissions, start_time) = (cluster.create_submissions(), Instant::now());
        // Group A's first fetch passes after 13 s, and group B's just after that.
        let mut first_fetch_time = None;
        cluster.set_interceptor(move |machine, method, _| {
            if method != FetchShares::METHOD {
                return Ok(());
            }
            let is_open = if machine.identity.party == Party::Group(A) {
                start_time.elapsed() > Duration::from_secs(13)
            } else {
                first_fetch_time
                    .is_some_and(|time: Instant| time.elapsed() > Duration::from_millis(300))
            };
            if !is_open {
                return Err(CallError::Connection("blocked".into()));
            }
            first_fetch_time.get_or_insert_with(Instant::now);
            Ok(())
        });
        submit_some_without_group_a(&cluster, &submissions, 1).await;
        // The third node, which has no copy, becomes the evaluator.
        for node in &cluster.rank_nodes(B, 0)[..2] {
            Fault::Kill.inject_into(&cluster.get_machine(node), Duration::from_millis(300)).await;
            sleep(Duration::from_millis(700)).await;
        }
        cluster.expect_correct_result().await;
    });
}

#[test]
fn acknowledged_shares_survive_their_gateways_and_one_node_of_every_group() {
    run_cluster_test(0, 4, async |cluster| {
        block_method(&cluster, DeliverMessages::METHOD);
        cluster.submit_all(&cluster.create_submissions(), &GroupSet::THREE).await;
        for group in GroupSet::THREE {
            cluster.get_machine(&cluster.rank_nodes(group, 0)[0]).cut_power();
        }
        cluster.set_interceptor(|_, _, _| Ok(()));
        cluster.expect_correct_result().await;
    });
}

#[test]
fn acknowledged_shares_survive_two_of_five_voters_of_every_group() {
    run_test_with_voters(0, 5, 5, async |cluster| {
        block_method(&cluster, DeliverMessages::METHOD);
        cluster.submit_all(&cluster.create_submissions(), &GroupSet::THREE).await;
        for nodes in Triple::ABC.get_groups().map(|group| cluster.rank_nodes(group, 0)) {
            nodes[..2].iter().for_each(|node| cluster.get_machine(node).cut_power());
        }
        cluster.set_interceptor(|_, _, _| Ok(()));
        cluster.expect_correct_result().await;
    });
}

#[test]
fn group_without_a_contributor_fetches_it_from_the_other_two() {
    run_cluster_test(0, 3, async |cluster| {
        let submissions = cluster.create_submissions();
        submit_some_without_group_a(&cluster, &submissions, 3).await;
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
    for corrupt_groups in [&[A][..], &[A, B]] {
        run_cluster_test(0, 3, async |cluster| {
            let submissions = cluster.create_submissions();
            block_method(&cluster, DeliverMessages::METHOD);
            cluster.submit_all(&submissions, &[A, B]).await;
            corrupt_groups.iter().for_each(|group| corrupt_shares(&cluster, *group));
            cluster.set_interceptor(|_, _, _| Ok(()));
            submissions.iter().for_each(|submission| drop(cluster.start_upload(submission, &[C])));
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
        block_method(&cluster, DeliverMessages::METHOD);
        let (submissions, evaluator) = (cluster.create_submissions(), &cluster.rank_nodes(A, 1)[0]);
        let fetch = async |caller, member: &str| {
            let members = vec![member.parse().unwrap()];
            let request = FetchShares { epoch: EPOCH, shard: 1, members };
            let response = cluster.call_machine(caller, evaluator, &request, Vec::new()).await;
            response.map(|(_, blobs)| blobs)
        };
        submissions[..5].iter().for_each(|it| drop(cluster.start_upload(it, &GroupSet::THREE)));
        cluster.start_upload(&submissions[5], &[A]);
        assert_error_contains(fetch("b1", "m01").await, "no manifest");
        sleep(Duration::from_secs(8)).await;

        let components = &submissions[0].components[1];
        assert_eq!(fetch("b1", "m01").await.unwrap(), [components[1].clone()]);
        assert_eq!(fetch("c1", "m01").await.unwrap(), [components[0].clone()]);
        assert_error_contains(fetch("b1", "m06").await, "not in the manifest");
        assert_error_contains(fetch("m01", "m01").await, "not authorized");
    });
}

#[test]
fn shares_are_deleted_once_the_epoch_is_final_also_after_a_restart() {
    run_cluster_test(0, 3, async |cluster| {
        let submissions = cluster.create_submissions();
        cluster.submit_all(&submissions[..5], &GroupSet::THREE).await;
        let machine = cluster.get_machine("a3");
        machine.get_process().unwrap().get_disk().write_file("shares/torn", &[b"sodalis"]).unwrap();
        machine.kill_process();
        cluster.wait_for_entry().await;
        assert!(cluster.count_share_files("a3") >= 2, "expected shares and the torn file");
        machine.start_process();
        sleep(Duration::from_secs(3)).await;
        assert!(GROUP_A.iter().all(|node| cluster.count_share_files(node) == 0));
    });
}

#[test]
fn copies_share_few_writes_on_a_slow_disk() {
    run_cluster_test(0, 3, async |cluster| {
        let slow = cluster.get_machine("a3");
        slow.conditions.send_modify(|conditions| conditions.disk_delay = Duration::from_millis(50));
        let submissions = cluster.create_submissions();
        block_method(&cluster, DeliverMessages::METHOD);
        let uploads =
            submissions.iter().cycle().take(30).map(|it| cluster.start_upload(it, &[A, B, C]));
        for verdicts in join_all(uploads).await {
            assert_eq!(verdicts.unwrap(), [Verdict::Accepted; 3]);
        }
        assert!((1..=2).contains(&cluster.count_share_files("a3")));
    });
}

#[test]
fn node_without_a_majority_deletes_the_shares_of_an_epoch_that_has_ended() {
    // A node that is cut off from the other groups too never gets the entry.
    for (is_isolated, delay_seconds) in [(false, 22), (true, 45)] {
        run_cluster_test(0, 3, async |cluster| {
            cluster.upload_until_accepted(&cluster.create_submission(0, EPOCH), A).await;
            sleep(Duration::from_millis(1_200)).await;
            assert!(cluster.count_share_files("a1") > 0);
            let mut machines = cluster.world.list_machines();
            machines.retain(|it| is_isolated || it.identity.party == Party::Group(A));
            machines[1..].iter().for_each(|machine| machine.kill_process());
            sleep(Duration::from_secs(delay_seconds)).await;
            assert_eq!(cluster.count_share_files("a1"), 0, "is_isolated={is_isolated}");
            assert_eq!(cluster.read_metric("a1", "shares_stored_submissions"), "0");
        });
    }
}

#[test]
fn restarts_do_not_extend_the_lifetime_of_shares() {
    for (is_isolated, step_millis) in [(false, 0), (true, 0), (false, -3_600_000)] {
        run_cluster_test(0, 3, async |cluster| {
            cluster.upload_until_accepted(&cluster.create_submission(0, EPOCH), A).await;
            sleep(Duration::from_millis(1_200)).await;
            assert!(cluster.count_share_files("a1") > 0);
            let mut machines = cluster.world.list_machines();
            machines.retain(|it| is_isolated || it.identity.party != Party::Group(A));
            machines.iter().for_each(|machine| machine.kill_process());
            let machine = cluster.get_machine("a1");
            machine.conditions.send_modify(|it| it.clock_offset_millis = step_millis);
            for _ in 0..4 {
                machine.kill_process();
                machine.start_process();
                sleep(Duration::from_secs(12)).await;
            }
            let file_count = cluster.count_share_files("a1");
            assert_eq!(file_count, 0, "is_isolated={is_isolated}, step_millis={step_millis}");
        });
    }
}

#[test]
fn restart_with_a_stepped_clock_keeps_the_shares_of_an_open_epoch() {
    for step_millis in [-3_600_000, 3_600_000] {
        run_cluster_test(0, 3, async |cluster| {
            cluster.upload_until_accepted(&cluster.create_submission(0, EPOCH), A).await;
            sleep(Duration::from_millis(1_200)).await;
            let mut machines = cluster.world.list_machines();
            machines.retain(|it| it.identity.party != Party::Group(A));
            machines.iter().for_each(|machine| machine.kill_process());
            let (machine, file_count) =
                (cluster.get_machine("a1"), cluster.count_share_files("a1"));
            machine.kill_process();
            machine.conditions.send_modify(|it| it.clock_offset_millis = step_millis);
            machine.start_process();
            sleep(Duration::from_secs(10)).await;
            assert!(file_count > 0 && cluster.count_share_files("a1") >= file_count);
        });
    }
}

/// Two of three groups that have endorsed a result can neither certify it nor justify a failure.
#[test]
fn group_that_stops_after_two_endorsements_delays_the_result_only_among_three_groups() {
    let stop_group_c = async |cluster: &Cluster| {
        cluster.set_interceptor(|machine, method, _| {
            let is_blocked =
                method == StoreBody::METHOD && machine.identity.party == Party::Group(C);
            if is_blocked { Err(CallError::Connection("blocked".into())) } else { Ok(()) }
        });
        let _uploads = cluster.start_all_uploads();
        sleep(Duration::from_secs(2)).await;
        ["c1", "c2"].iter().for_each(|node| cluster.get_machine(node).kill_process());
    };
    run_four_group_test(0, async |cluster| {
        stop_group_c(&cluster).await;
        cluster.expect_correct_result().await;
    });
    run_cluster_test(0, 3, async |cluster| {
        stop_group_c(&cluster).await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(cluster.get_state(A).get_head().next_epoch, EPOCH);
        cluster.set_interceptor(|_, _, _| Ok(()));
        ["c1", "c2"].iter().for_each(|node| cluster.get_machine(node).start_process());
        cluster.expect_correct_result().await;
    });
}

#[test]
fn epoch_that_waits_behind_a_stalled_one_is_published() {
    run_cluster_test(0, 3, async |cluster| {
        let start_time = Instant::now();
        cluster.set_interceptor(move |machine, method, _| {
            let is_blocked = method == StoreBody::METHOD
                && machine.identity.party == Party::Group(C)
                && start_time.elapsed() < Duration::from_millis(18_500);
            if is_blocked { Err(CallError::Connection("blocked".into())) } else { Ok(()) }
        });
        let _uploads = cluster.start_all_uploads();
        sleep(Duration::from_secs(10)).await;
        let submissions = (0..MEMBER_COUNT).map(|it| cluster.create_submission(it, EPOCH + 1));
        cluster.submit_all(&Vec::from_iter(submissions), &GroupSet::THREE).await;
        sleep_until(start_time + Duration::from_secs(25)).await;
        let state = cluster.get_state(C);
        for epoch in [EPOCH, EPOCH + 1] {
            assert_eq!(state.get_final_epochs()[&epoch].entry.get_failure_reason(), None);
        }
    });
}
