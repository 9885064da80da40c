//! The member m07 sends what no gateway would.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use sodalis_ledger::GetEntries;
use sodalis_net::tls::ServerLimits;
use sodalis_net::{CallError, Client};
use sodalis_protocol::GroupId::{A, B, C};
use sodalis_protocol::member_api::{Submit, UploadShards};
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::{Epoch, GroupId, GroupSet};
use sodalis_submitter::{Submission, SubmissionState};
use tokio::task::JoinSet;

use crate::fixtures::{
    SEED_RANGE, SteppedCluster, TWO_REPORTER_HOST, alter_header, assert_published,
    commit_components, flip_bit, open_transport,
};
use crate::support::{TIMEOUT, wait_until};

/// One vote releases the second of these, and two votes would release the first.
const PROBED_HOSTS: [&str; 2] = ["11.0.1.7", TWO_REPORTER_HOST];

fn create_probing_submission(stepped: &SteppedCluster) -> Submission {
    stepped.get_extra_member().create_submission(stepped.epoch, &PROBED_HOSTS)
}

/// Sends one shard of `submission` to a node of `group` as m07, with `blobs` as its components.
fn upload_shard(
    stepped: &SteppedCluster,
    group: GroupId,
    submission: &Submission,
    shard: usize,
    blobs: Vec<Bytes>,
) -> Result<(), CallError> {
    let (client, peer) =
        (&stepped.get_extra_member().uploader.client, &stepped.list_peers(group)[0]);
    let request =
        UploadShards::for_shard(&submission.header, shard, submission.descriptors[shard].clone());
    stepped.retry_call(|| client.call_with_attachments(peer, &request, blobs.clone(), TIMEOUT))?;
    Ok(())
}

/// Sends the header and the shards of `submission` to a node of `group`, up to the first error.
fn send_submission(
    stepped: &SteppedCluster,
    group: GroupId,
    submission: &Submission,
) -> Result<(), CallError> {
    let client = &stepped.get_extra_member().uploader.client;
    let header = submission.header.clone().into();
    let request = Submit::new(header);
    let is_at_limit = |error: &CallError| error.to_string().contains("other submissions");
    let mut results = (stepped.list_peers(group).into_iter())
        .map(|peer| stepped.retry_call(|| client.call_rpc(&peer, &request, TIMEOUT)));
    results.find(|result| !result.as_ref().is_err_and(is_at_limit)).unwrap()?;
    (0..submission.components.len()).try_for_each(|shard| {
        let blobs = submission.get_shard(shard).select_shares(group.get_index());
        upload_shard(stepped, group, submission, shard, blobs)
    })
}

/// Asserts that each of `groups` refuses `submission` with an error that contains `cause`.
#[track_caller]
fn assert_refused(
    stepped: &SteppedCluster,
    groups: &[GroupId],
    submission: &Submission,
    cause: &str,
) {
    for &group in groups {
        let answer = send_submission(stepped, group, submission);
        let is_refused = answer.as_ref().is_err_and(|error| error.to_string().contains(cause));
        assert!(is_refused, "group {group}: expected {cause:?}, received {answer:?}");
    }
}

/// Asserts that the epoch is published with the honest members and exactly one vote of m07.
#[track_caller]
fn publish_with_one_vote(stepped: &mut SteppedCluster, counted: Submission) {
    let mut submissions = stepped.submit_honest_reports();
    submissions.push(counted);
    assert_published(&stepped.finish_epoch(), &submissions, &[TWO_REPORTER_HOST]);
}

#[test]
fn all_ones_and_random_bytes_are_named_and_count_as_no_votes() {
    let mut stepped = SteppedCluster::start_processes();
    let fillers: [fn(&mut [u8]); 2] = [|shard| shard.fill(0xff), |shard| rand::rng().fill(shard)];
    for fill_shard in fillers {
        let (member, shard_count) = (stepped.get_extra_member(), 3);
        let mut sketch = member.create_sketch(stepped.epoch, &[]);
        (0..shard_count).for_each(|shard| fill_shard(sketch.get_shard_mut(shard)));
        let mut submissions = stepped.submit_honest_reports();
        submissions.push(member.share_sketch(stepped.epoch, &sketch));
        stepped.upload_to_groups(submissions.last().unwrap(), &GroupSet::THREE);

        let result = stepped.finish_epoch();

        assert_published(&result, &submissions, &[]);
        let named = result.invalid_shards.iter().map(|named| (named.member.as_str(), named.shard));
        assert_eq!(
            Vec::from_iter(named),
            Vec::from_iter((0..shard_count).map(|shard| ("m07", shard)))
        );
    }
}

#[test]
fn different_submissions_count_at_most_once() {
    let mut stepped = SteppedCluster::start_processes();
    for group in GroupSet::THREE {
        stepped.upload_to_groups(&create_probing_submission(&stepped), &[group]);
    }
    stepped.publish_honest_epoch();

    let [first, second] = [(); 2].map(|()| create_probing_submission(&stepped));
    stepped.upload_to_groups(&first, &[A, B]);
    stepped.upload_to_groups(&second, &[C]);
    publish_with_one_vote(&mut stepped, first);
    let record = stepped.get_extra_member().upload_submission(&second);
    assert_eq!(record.get_state(), SubmissionState::Refused);
    assert_eq!([A, B].map(|group| record.receipts[&group].verdict), [Verdict::Conflict; 2]);
}

#[test]
fn components_that_do_not_match_their_commitments_are_never_evaluated() {
    let mut stepped = SteppedCluster::start_processes();
    let cause = "does not match its commitment";

    // Group c alone gets a wrong component, and fetches the committed one from the other groups.
    let mut submission = create_probing_submission(&stepped);
    stepped.upload_to_groups(&submission, &[A, B]);
    flip_bit(&mut submission.components[0][2], SEED_RANGE.start);
    assert_refused(&stepped, &[C], &submission, cause);
    publish_with_one_vote(&mut stepped, submission);

    // Both holders of component 2 find its commitment wrong.
    let mut submission = create_probing_submission(&stepped);
    submission.descriptors[0].commitments[2][0] ^= 1;
    alter_header(stepped.get_extra_member(), &mut submission, |_| {});
    stepped.upload_to_groups(&submission, &[A]);
    assert_refused(&stepped, &[B, C], &submission, cause);
    stepped.publish_honest_epoch();
}

#[test]
fn a_submission_of_another_epoch_or_member_or_size_is_refused() {
    let mut stepped = SteppedCluster::start_processes();
    let mut old_submission = create_probing_submission(&stepped);
    stepped.publish_honest_epoch();
    let (member, epoch) = (stepped.get_extra_member(), stepped.epoch);

    let record = member.upload_submission(&old_submission);
    assert_eq!(record.get_state(), SubmissionState::Refused);
    old_submission.header.statement.epoch = epoch;
    assert_refused(&stepped, &GroupSet::THREE, &old_submission, "signature of member m07");
    alter_header(member, &mut old_submission, |_| {});
    assert_refused(&stepped, &GroupSet::THREE, &old_submission, "does not match its commitment");

    let mut foreign = stepped.members[4].create_submission(epoch, &PROBED_HOSTS);
    assert_refused(&stepped, &GroupSet::THREE, &foreign, "member m07 may not submit as m06");
    // m04 sends the same component explicitly as m07, so only the commitments' context differs.
    foreign = stepped.members[2].create_submission(epoch, &PROBED_HOSTS);
    alter_header(member, &mut foreign, |header| header.member = member.name.clone());
    assert_refused(&stepped, &GroupSet::THREE, &foreign, "does not match its commitment");

    let mut oversized = create_probing_submission(&stepped);
    oversized.components[0].iter_mut().for_each(|blob| *blob = blob.repeat(2).into());
    commit_components(member, &mut oversized);
    assert_refused(&stepped, &GroupSet::THREE, &oversized, "bytes, expected");
    oversized.components.push(oversized.components[1].clone());
    oversized.descriptors.push(oversized.descriptors[1].clone());
    alter_header(member, &mut oversized, |_| {});
    assert_refused(&stepped, &GroupSet::THREE, &oversized, "commits to 4 shards");
    let attachment = vec![0; ServerLimits::default().member.max_request_bytes];
    let answer = upload_shard(&stepped, A, &oversized, 0, vec![attachment.into()]);
    assert!(answer.is_err_and(|error| error.to_string().contains("exceeds the limit")));

    stepped.publish_honest_epoch();
}

#[test]
fn a_member_beyond_its_limits_does_not_block_the_others() {
    const REQUESTS_PER_CONNECTION: usize = 10;
    let mut stepped = SteppedCluster::start_processes();
    let limits = ServerLimits::default().member;
    let peers: Vec<_> =
        GroupSet::THREE.into_iter().flat_map(|group| stepped.list_peers(group)).collect();
    let (mut callers, refusals) = (JoinSet::new(), Arc::new(Mutex::new(BTreeSet::new())));
    let context = stepped.get_extra_member().runtime.enter();
    for _ in 0..=limits.max_connections {
        let client = Client::new(open_transport(&stepped.cluster, "m07"));
        for peer in peers.iter().cycle().take(REQUESTS_PER_CONNECTION * peers.len()) {
            let (client, peer, refusals) = (client.clone(), peer.clone(), refusals.clone());
            // The node keeps each request open while it waits for the entry.
            let request = GetEntries { first_epoch: Epoch(u64::MAX), wait_millis: 2000 };
            callers.spawn(async move {
                loop {
                    if let Err(error) = client.call_rpc(&peer, &request, TIMEOUT).await {
                        if error.to_string().contains("requests in flight exceed") {
                            refusals.lock().insert(peer.clone());
                        }
                        tokio::time::sleep(Duration::from_millis(200)).await;
                    }
                }
            });
        }
    }
    drop(context);
    wait_until("every node refuses requests", || {
        (refusals.lock().len() == peers.len()).then_some(())
    });
    wait_until("a node refuses the excess connection", || {
        let log = std::fs::read_to_string(stepped.cluster.get_process_path("a1", "log")).unwrap();
        log.contains("connections exceed this party's limit").then_some(())
    });

    for _ in 0..3 {
        stepped.publish_honest_epoch();
    }
}
