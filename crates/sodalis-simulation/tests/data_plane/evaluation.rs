//! Failover and aborts during the evaluation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_aggregator::peer_api::{
    CheckShards, DeliverMessages, PublishEntries, ReportFindings, SessionId,
};
use sodalis_ledger::{GetEntries, StoreBody};
use sodalis_mpc::MessageKind;
use sodalis_net::CallError;
use sodalis_protocol::ledger::AbortReason;
use sodalis_protocol::rpc::{Rpc, decode_message};
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::{Digest, GroupSet};

use crate::cluster::{EPOCH, run_cluster_test};

/// The first node of group A that sends `method` for the `occurrence`th time in the group fails.
#[test]
fn node_failure_at_any_stage_delays_the_result_by_about_a_second() {
    let stages = [
        (CheckShards::METHOD, 1),
        (DeliverMessages::METHOD, 1),
        (DeliverMessages::METHOD, 50),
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
            cluster.start_all_uploads();
            let duration = cluster.expect_correct_result().await;
            assert!(*counts.lock() >= occurrence, "seed={seed}: no node failed");
            assert!(duration < Duration::from_millis(2500), "seed={seed}: took {duration:?}");
        });
    }
}

#[test]
fn entry_is_served_before_its_adoption_and_survives_the_loss_of_every_leader() {
    run_cluster_test(0, 4, async |cluster| {
        let leaders = Arc::new(Mutex::new(BTreeSet::new()));
        let (publishers, world) = (leaders.clone(), cluster.world.clone());
        // A leader that has an entry commits nothing more.
        cluster.set_interceptor(move |machine, method, _| {
            if method == PublishEntries::METHOD {
                publishers.lock().insert(machine.identity.name.clone());
            }
            if method == "raft.append.v1" && publishers.lock().contains(&machine.identity.name) {
                return Err(CallError::from_unavailability("the leader is cut off"));
            }
            Ok(())
        });
        cluster.start_all_uploads();
        let request = GetEntries { first_epoch: EPOCH, wait_millis: 10_000 };
        let (batch, _) = cluster.call_machine("m01", "a4", &request, Vec::new()).await.unwrap();
        assert!(
            GroupSet::THREE.iter().all(|&it| cluster.get_state(it).get_final_epochs().is_empty())
        );

        world.wait_until(Duration::from_secs(1), || leaders.lock().len() == 3).await;
        leaders.lock().iter().for_each(|name| cluster.get_machine(name.as_str()).cut_power());
        assert_eq!(cluster.wait_for_entry().await, batch.entries[0].0);
        cluster.expect_correct_result().await;
    });
}

#[test]
fn channel_failure_redoes_only_its_shard() {
    run_cluster_test(0, 3, async |cluster| {
        let attempts = Arc::new(Mutex::new(BTreeMap::<usize, BTreeSet<Digest>>::new()));
        let (recorded, mut has_failed) = (attempts.clone(), false);
        cluster.set_interceptor(move |_, method, request| {
            if method == DeliverMessages::METHOD {
                let DeliverMessages {
                    session_id: SessionId { shard_id, .. },
                    attempt_id,
                    sequence_number,
                } = decode_message(&request.body).unwrap();
                recorded.lock().entry(shard_id.shard).or_default().insert(attempt_id);
                if shard_id.shard == 1
                    && sequence_number >= 20
                    && !std::mem::replace(&mut has_failed, true)
                {
                    return Err(CallError::from_unavailability("overloaded"));
                }
            }
            Ok(())
        });
        cluster.start_all_uploads();
        cluster.expect_correct_result().await;
        assert_eq!(attempts.lock().values().map(BTreeSet::len).collect::<Vec<_>>(), [1, 2, 1, 1]);
    });
}

#[test]
fn node_that_restarts_before_its_roster_changes_redoes_its_shards() {
    run_cluster_test(0, 3, async |cluster| {
        cluster.start_all_uploads();
        tokio::time::sleep(Duration::from_millis(200)).await;
        let machine = cluster.get_machine("b2");
        machine.kill_process();
        machine.start_process();
        assert!(cluster.expect_correct_result().await < Duration::from_secs(4));
    });
}

/// Flips a bit of every message of `kind` from group b, unless the first 32 payload bytes are zero.
fn run_with_altered_messages(kind: MessageKind, expected: AbortReason) {
    run_cluster_test(0, 3, async |cluster| {
        cluster.set_interceptor(move |machine, method, request| {
            for payload in &mut request.attachments {
                if method == DeliverMessages::METHOD
                    && machine.address.starts_with('b')
                    && MessageKind::parse_header(payload) == Some(kind)
                    && payload[1..].iter().take(32).any(|byte| *byte != 0)
                {
                    let mut bytes = payload.to_vec();
                    bytes[1] ^= 1;
                    *payload = bytes.into();
                }
            }
            Ok(())
        });
        let uploads = cluster.start_all_uploads();
        assert_eq!(cluster.wait_for_entry().await.get_failure_reason(), Some(expected));
        for upload in uploads {
            assert!(!upload.await.unwrap().contains(&Verdict::Accepted), "nothing was durable");
        }
    });
}

#[test]
fn altered_gate_message_fails_the_epoch() {
    run_with_altered_messages(MessageKind::Gate, AbortReason::VerificationFailed);
}

#[test]
fn announcement_of_another_manifest_fails_the_epoch() {
    run_with_altered_messages(MessageKind::Announcement, AbortReason::Disagreement);
}

#[test]
fn withheld_epoch_has_early_gates_but_no_report_or_opening() {
    run_cluster_test(0, 3, async |cluster| {
        let kinds = Arc::new(Mutex::new(Vec::new()));
        let recorded = kinds.clone();
        cluster.set_interceptor(move |_, method, request| {
            if method == DeliverMessages::METHOD
                && decode_message::<DeliverMessages>(&request.body)
                    .unwrap()
                    .session_id
                    .shard_id
                    .epoch
                    == EPOCH
            {
                let payloads = request.attachments.iter();
                recorded.lock().extend(payloads.flat_map(|it| MessageKind::parse_header(it)));
            }
            Ok(())
        });
        cluster.submit_all(&cluster.create_submissions()[..4], &GroupSet::THREE).await;
        assert_eq!(cluster.wait_for_entry().await.outcome.get_status().to_string(), "withheld");
        assert!(kinds.lock().contains(&MessageKind::Gate));
        for kind in [MessageKind::Report, MessageKind::Opening, MessageKind::OpeningDigest] {
            assert!(!kinds.lock().contains(&kind), "kind={kind:?}");
        }
    });
}
