//! Failover and aborts during the evaluation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_aggregator::peer_api::{DeliverMessage, Hello, ReportFindings};
use sodalis_ledger::StoreBody;
use sodalis_mpc::MessageKind;
use sodalis_net::CallError;
use sodalis_protocol::Digest;
use sodalis_protocol::ledger::AbortReason;
use sodalis_protocol::rpc::{Rpc, decode_value, encode_value};

use crate::cluster::{Cluster, run_cluster_test};

async fn submit_all_members(cluster: &Cluster) {
    cluster.submit_all(&cluster.create_submissions(), &["a1", "b2", "c3"]).await;
}

/// The first node of group A that sends `method` for the `occurrence`th time in the group fails.
#[test]
fn node_failure_at_any_stage_delays_the_result_by_about_a_second() {
    let stages = [
        (Hello::METHOD, 1),
        (DeliverMessage::METHOD, 1),
        (DeliverMessage::METHOD, 100),
        (ReportFindings::METHOD, 1),
        (ReportFindings::METHOD, 4),
        (StoreBody::METHOD, 1),
    ];
    for (seed, (failing_method, occurrence)) in (0..12).zip(stages.into_iter().cycle()) {
        let (is_power_loss, node_count) = (seed < 6, 3 + (seed + seed / 6) as usize % 2);
        run_cluster_test(seed, node_count, async |cluster| {
            let counts = Arc::new(Mutex::new(0));
            let count = counts.clone();
            cluster.set_interceptor(move |machine, method, _| {
                if method != failing_method || !machine.address.starts_with('a') {
                    return Ok(());
                }
                *count.lock() += 1;
                if *count.lock() != occurrence {
                    return Ok(());
                }
                if is_power_loss {
                    machine.cut_power()
                } else {
                    machine.kill_process()
                }
                Err(CallError::from_unavailability("the sender has failed"))
            });
            submit_all_members(&cluster).await;
            let duration = cluster.expect_correct_result().await;
            assert!(*counts.lock() >= occurrence, "seed={seed}: no node failed");
            assert!(duration < Duration::from_millis(2500), "seed={seed}: took {duration:?}");
        });
    }
}

#[test]
fn channel_failure_redoes_only_its_shard() {
    run_cluster_test(0, 3, async |cluster| {
        let attempts = Arc::new(Mutex::new(BTreeMap::<usize, BTreeSet<Digest>>::new()));
        let (recorded, mut has_failed) = (attempts.clone(), false);
        cluster.set_interceptor(move |_, method, request| {
            if method == DeliverMessage::METHOD {
                let DeliverMessage { shard_id, attempt_id, sequence_number } =
                    decode_value(&request.body).unwrap();
                recorded.lock().entry(shard_id.shard).or_default().insert(attempt_id);
                if (shard_id.shard, sequence_number) == (1, 20)
                    && !std::mem::replace(&mut has_failed, true)
                {
                    return Err(CallError::from_unavailability("overloaded"));
                }
            }
            Ok(())
        });
        submit_all_members(&cluster).await;
        cluster.expect_correct_result().await;
        assert_eq!(attempts.lock().values().map(BTreeSet::len).collect::<Vec<_>>(), [1, 2, 1, 1]);
    });
}

#[test]
fn node_that_restarts_before_its_roster_changes_redoes_its_shards() {
    run_cluster_test(0, 3, async |cluster| {
        submit_all_members(&cluster).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        let machine = cluster.get_machine("b2");
        machine.kill_process();
        machine.start_process();
        assert!(cluster.expect_correct_result().await < Duration::from_secs(4));
    });
}

#[test]
fn altered_gate_message_fails_the_epoch_and_deletes_the_shares() {
    run_cluster_test(0, 3, async |cluster| {
        cluster.set_interceptor(|machine, method, request| {
            if method == DeliverMessage::METHOD
                && machine.address.starts_with('b')
                && MessageKind::parse_header(&request.attachments[0]) == Some(MessageKind::Gate)
            {
                let mut payload = request.attachments[0].to_vec();
                payload[1] ^= 1;
                request.attachments[0] = payload.into();
            }
            Ok(())
        });
        submit_all_members(&cluster).await;
        let reason = cluster.wait_for_entry().await.get_failure_reason();
        assert_eq!(reason, Some(AbortReason::VerificationFailed));
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert!(["a1", "b2", "c3"].iter().all(|node| cluster.count_share_files(node) == 0));
    });
}

#[test]
fn hello_with_another_manifest_fails_the_epoch() {
    run_cluster_test(0, 3, async |cluster| {
        cluster.set_interceptor(|machine, method, request| {
            if method == Hello::METHOD && machine.address.starts_with('b') {
                let hello = Hello {
                    manifest_hash: Digest::default(),
                    ..decode_value(&request.body).unwrap()
                };
                request.body = encode_value(&hello).into();
            }
            Ok(())
        });
        submit_all_members(&cluster).await;
        let reason = cluster.wait_for_entry().await.get_failure_reason();
        assert_eq!(reason, Some(AbortReason::Disagreement));
    });
}

#[test]
fn withheld_epoch_is_not_evaluated() {
    run_cluster_test(0, 3, async |cluster| {
        cluster.set_interceptor(|_, method, _| {
            assert_ne!(method, Hello::METHOD);
            Ok(())
        });
        cluster.submit_all(&cluster.create_submissions()[..4], &["a1", "b1", "c1"]).await;
        assert_eq!(cluster.wait_for_entry().await.outcome.get_status().to_string(), "withheld");
    });
}
