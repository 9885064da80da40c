//! Checks and limits of uploads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use sodalis_aggregator::peer_api::ForwardShards;
use sodalis_net::CallError;
use sodalis_protocol::GroupId::A;
use sodalis_protocol::acceptance::AcceptanceCertificate;
use sodalis_protocol::member_api::{Submit, SubmitResponse, UploadShards, UploadedShard};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::submission::{MAX_UPLOADS_PER_EPOCH, SubmissionHeader, Verdict};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Digest, Epoch, Gap, GroupSet, Signed};
use sodalis_submitter::Submission;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, EPOCH, MEMBER_COUNT, assert_error_contains, run_cluster_test};

/// Sends `node` the descriptor of shard 0 of `submission`, and returns the node that has it then.
async fn upload_blobs(
    cluster: &Cluster,
    caller: &str,
    node: &str,
    submission: &Submission,
    blobs: &[Bytes],
) -> Result<String, CallError> {
    let request = UploadShards::for_shard(&submission.header, 0, submission.descriptors[0].clone());
    Ok(cluster.call_machine(caller, node, &request, blobs.to_vec()).await?.0[0].to_string())
}

fn create_long_poll(header: &Signed<SubmissionHeader>) -> Submit {
    Submit { roster_generation: u64::MAX, wait_millis: 1100, ..Submit::new(header.clone().into()) }
}

async fn submit_header(
    cluster: &Cluster,
    caller: &str,
    header: &Signed<SubmissionHeader>,
) -> Result<SubmitResponse, CallError> {
    let request = create_long_poll(header);
    Ok(cluster.call_machine(caller, "a1", &request, Vec::new()).await?.0)
}

#[test]
fn invalid_headers_are_refused() {
    run_cluster_test(0, 3, async |cluster| {
        let mut header = cluster.create_submission(0, EPOCH).header;
        assert_error_contains(submit_header(&cluster, "m02", &header).await, "may not submit");
        assert_error_contains(submit_header(&cluster, "b1", &header).await, "may not call");
        header.statement.shard_ids[0].0[0] ^= 1;
        assert_error_contains(submit_header(&cluster, "m01", &header).await, "signature");
        header.statement.configuration_hash = Digest::default();
        assert_error_contains(submit_header(&cluster, "m01", &header).await, "configuration");
    });
}

#[test]
fn invalid_certificates_are_refused() {
    run_cluster_test(0, 3, async |cluster| {
        let [submission, other] = [0, 0].map(|index| cluster.create_submission(index, EPOCH));
        let keys = TestConsortium::new(MEMBER_COUNT);
        let certify =
            |id| (*keys.create_certificate(EPOCH, (&submission.header.member, id, None))).clone();
        let mut too_small = certify(submission.id);
        too_small.signatures.pop_last();
        for (certificate, expected) in [
            (certify(other.id), "not for the header's submission"),
            (too_small, "needs 2 signatures, but has 1"),
            (
                AcceptanceCertificate { gap: Some(Gap::Epoch), ..certify(submission.id) },
                "signature of group a",
            ),
        ] {
            let request = Submit {
                certificate: Some(certificate.into()),
                ..create_long_poll(&submission.header)
            };
            assert_error_contains(
                cluster.call_machine("m01", "a1", &request, Vec::new()).await,
                expected,
            );
        }
        assert!(
            cluster.get_state(A).get_open_epochs().values().all(|it| it.certificates.is_empty())
        );
    });
}

#[test]
fn early_upload_is_accepted_only_at_the_close() {
    run_cluster_test(0, 3, async |cluster| {
        let (epoch, start_time) = (EPOCH + 1, Instant::now());
        let submission = cluster.create_submission(0, epoch);
        let _upload = cluster.start_upload(&submission, &[A]);
        let is_accepted =
            || cluster.get_state(A).is_accepted(epoch, &submission.header.member, submission.id);
        cluster.world.wait_until(Duration::from_secs(11), is_accepted).await.unwrap();
        assert!(start_time.elapsed() >= Duration::from_millis(9_500), "{:?}", start_time.elapsed());
    });
}

#[test]
fn invalid_shards_are_refused() {
    run_cluster_test(0, 3, async |cluster| {
        let [submission, other] = [0, 0].map(|index| cluster.create_submission(index, EPOCH));
        let upload = async |caller, blobs: &[Bytes]| {
            upload_blobs(&cluster, caller, "a1", &submission, blobs).await
        };
        let blobs = &submission.components[0][..2];
        assert_error_contains(upload("m01", &blobs[..1]).await, "expected 2");
        assert_error_contains(upload("m01", &other.components[0][..2]).await, "commitment");
        assert_error_contains(upload("m04", blobs).await, "commitment");
        let truncated = [blobs[0].slice(..100), blobs[1].clone()];
        assert_error_contains(upload("m01", &truncated).await, "has 100 bytes");
        for epoch in [EPOCH + 3, Epoch(u64::MAX)] {
            let early = cluster.create_submission(0, epoch);
            let result = upload_blobs(&cluster, "m01", "a1", &early, blobs).await;
            assert_error_contains(result, "not open yet");
            assert_error_contains(submit_header(&cluster, "m01", &early.header).await, "not open");
        }
    });
}

#[test]
fn upload_of_several_shards_is_kept_only_if_all_are_valid_and_distinct() {
    run_cluster_test(0, 3, async |cluster| {
        let submission = cluster.create_submission(0, EPOCH);
        let upload = async |indices: &[usize], blob_indices: &[usize]| {
            let describe_shard = |&index: &usize| UploadedShard {
                index,
                descriptor: submission.descriptors[index].clone(),
            };
            let request = UploadShards {
                shards: indices.iter().map(describe_shard).collect(),
                ..UploadShards::for_shard(&submission.header, 0, Default::default())
            };
            let blobs = blob_indices.iter().flat_map(|&it| submission.components[it][..2].to_vec());
            cluster.call_machine("m01", "a1", &request, blobs.collect()).await.map(|it| it.0)
        };
        assert_error_contains(upload(&[], &[]).await, "of 0 shards");
        assert_error_contains(upload(&[], &[0]).await, "of 0 shards");
        assert_error_contains(upload(&[0, 1, 2], &[0, 1]).await, "4 attachments");
        assert_error_contains(upload(&[0, 0], &[0, 0]).await, "shard 0 is repeated");
        assert_error_contains(upload(&[0, 1], &[0, 0]).await, "commitment");
        sleep(Duration::from_millis(1_300)).await;
        assert_eq!(cluster.read_metric("a1", "shares_stored_submissions"), "0");
        let evaluators = [0, 1, 2].map(|shard| cluster.rank_nodes(A, shard).remove(0));
        // The second call repeats shards that the node has.
        for count in [2, 3] {
            let holders = upload(&[0, 1, 2][..count], &[0, 1, 2][..count]).await.unwrap();
            assert!(holders.iter().map(|name| name.as_str()).eq(&evaluators[..count]));
        }
    });
}

#[test]
fn header_is_not_accepted_on_the_shards_of_another_submission() {
    run_cluster_test(0, 3, async |cluster| {
        let [submission, other] = [0, 0].map(|index| cluster.create_submission(index, EPOCH));
        upload_blobs(&cluster, "m01", "a1", &other, &other.components[0][..2]).await.unwrap();
        submit_header(&cluster, "m01", &submission.header).await.unwrap();
        let response = submit_header(&cluster, "m01", &submission.header).await.unwrap();
        let SubmitResponse::Pending { missing_shards, .. } = response else {
            panic!("{response:?}")
        };
        assert_eq!(missing_shards, (0..submission.components.len()).collect());
        assert!(cluster.get_state(A).get_open_epochs().values().all(|it| it.accepted.is_empty()));
    });
}

#[test]
fn misplaced_shards_are_forwarded_up_to_the_limit_of_their_member() {
    run_cluster_test(0, 3, async |cluster| {
        let forward_count = Arc::new(AtomicUsize::new(0));
        let counter = forward_count.clone();
        cluster.set_interceptor(move |_, method, _| {
            counter.fetch_add(usize::from(method == ForwardShards::METHOD), Ordering::Relaxed);
            Ok(())
        });
        let nodes = cluster.rank_nodes(A, 0);
        for index in 0..8 {
            let submission = cluster.create_submission(0, EPOCH);
            let blobs = &submission.components[0][..2];
            let result = upload_blobs(&cluster, "m01", &nodes[1], &submission, blobs).await;
            match index < MAX_UPLOADS_PER_EPOCH {
                true => assert_eq!(result.as_ref(), Ok(&nodes[0])),
                false => assert_error_contains(result, "other uploads"),
            }
        }
        assert_eq!(forward_count.load(Ordering::Relaxed), MAX_UPLOADS_PER_EPOCH);
        cluster.upload_until_accepted(&cluster.create_submission(1, EPOCH), A).await;
    });
}

#[test]
fn verdicts_are_permanent() {
    run_cluster_test(0, 3, async |cluster| {
        let submissions = cluster.create_submissions();
        cluster.submit_all(&submissions[..5], &GroupSet::THREE).await;
        let other = cluster.create_submission(0, EPOCH);
        assert_eq!(cluster.start_upload(&other, &[A]).await.unwrap(), [Verdict::Conflict]);
        cluster.wait_for_entry().await;
        cluster.submit_all(&submissions[..5], &GroupSet::THREE).await;
        assert_eq!(cluster.start_upload(&submissions[5], &[A]).await.unwrap(), [Verdict::Late]);
    });
}

#[test]
fn long_poll_ends_at_the_accept_once() {
    run_cluster_test(0, 3, async |cluster| {
        let submission = cluster.create_submission(0, EPOCH);
        let _upload = cluster.start_upload(&submission, &[A]);
        let start_time = Instant::now();
        let response = submit_header(&cluster, "m01", &submission.header).await.unwrap();
        assert!(
            matches!(response, SubmitResponse::Pending { acceptance: Some(_), .. }),
            "{response:?}"
        );
        assert!(start_time.elapsed() < Duration::from_millis(200), "{:?}", start_time.elapsed());
        let request = Submit { has_acceptance: true, ..create_long_poll(&submission.header) };
        let (response, _) = cluster.call_machine("m01", "a1", &request, Vec::new()).await.unwrap();
        assert!(
            matches!(response, SubmitResponse::Pending { acceptance: None, .. }),
            "{response:?}"
        );
        assert!(start_time.elapsed() > Duration::from_millis(request.wait_millis));
    });
}

#[test]
fn shard_of_a_decided_epoch_is_refused_for_good() {
    run_cluster_test(0, 3, async |cluster| {
        let submissions = cluster.create_submissions();
        cluster.submit_all(&submissions, &GroupSet::THREE).await;
        sleep(Duration::from_secs(3)).await;
        let blobs = &submissions[0].components[0][..2];
        let error = upload_blobs(&cluster, "m01", "a1", &submissions[0], blobs).await.unwrap_err();
        assert!(!error.is_retryable() && error.to_string().contains("is decided"), "{error}");
    });
}
