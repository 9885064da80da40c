//! Uploads, fetches and evaluations with four groups, of which one may be faulty.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rayon::prelude::*;
use sodalis_aggregator::peer_api::{
    CheckShards, DeliverMessages, FetchShares, ForwardShards, Hello, Nonce, SessionId, ShardId,
};
use sodalis_mpc::MessageKind;
use sodalis_net::{CallError, Message};
use sodalis_protocol::GroupId::{self, A, B, C, D};
use sodalis_protocol::member_api::UploadShards;
use sodalis_protocol::rpc::{Rpc, decode_message};
use sodalis_protocol::{Digest, GroupSet, Party, Triple};
use sodalis_simulation::Scenario;
use sodalis_simulation::world::Machine;
use sodalis_sketch::{get_missing_component, list_held_components};
use sodalis_submitter::{SubmissionRecord, SubmissionState, Violation};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, EPOCH, assert_error_contains, run_four_group_test};

const PRIMARIES: [GroupId; 3] = Triple::ABC.get_groups();
/// The time to a result if the other triples start only after the primaries' idle time of 2 s.
const MAX_TAKEOVER_DURATION: Duration = Duration::from_secs(4);

fn get_group(machine: &Machine) -> GroupId {
    let Party::Group(group) = machine.identity.party else {
        unreachable!("only nodes are intercepted")
    };
    group
}

fn flip_bit(bytes: &mut Bytes, byte_index: usize) {
    let mut altered = bytes.to_vec();
    altered[byte_index] ^= 1;
    *bytes = altered.into();
}

/// Returns `request` if it delivers messages of the engine for [`EPOCH`].
fn decode_delivery(method: &str, request: &Message) -> Option<DeliverMessages> {
    let delivery: DeliverMessages =
        (method == DeliverMessages::METHOD).then(|| decode_message(&request.body).unwrap())?;
    (delivery.session_id.shard_id.epoch == EPOCH).then_some(delivery)
}

/// Makes every delivery of the engine's messages from `groups` fail with `error`.
fn block_deliveries(cluster: &Cluster, groups: &[GroupId], error: CallError) {
    let groups = groups.to_vec();
    cluster.set_interceptor(move |machine, method, _| {
        match method == DeliverMessages::METHOD && groups.contains(&get_group(machine)) {
            true => Err(error.clone()),
            false => Ok(()),
        }
    });
}

fn sum_metric(cluster: &Cluster, group: GroupId, name: &str) -> usize {
    let read_value = |number| cluster.read_metric(&format!("{group}{number}"), name);
    (1..=3).map(|number| read_value(number).parse::<usize>().unwrap()).sum()
}

/// Uploads all submissions, and expects the right result within `limit`. No group other than
/// `faulty_group` may replace an evaluator.
async fn expect_takeover(cluster: &Cluster, faulty_group: GroupId, limit: Duration) {
    let list_generations = || {
        let honest_groups = GroupSet::FOUR.without(faulty_group).into_iter();
        Vec::from_iter(honest_groups.map(|it| cluster.get_state(it).get_roster(it).generation))
    };
    let generations = list_generations();
    cluster.start_all_uploads();
    let duration = cluster.expect_correct_result().await;
    assert!(duration < limit, "faulty_group={faulty_group}: the result took {duration:?}");
    assert_eq!(list_generations(), generations, "faulty_group={faulty_group}");
}

#[test]
fn spare_of_a_healthy_epoch_gets_no_shares_and_signs_receipts() {
    run_four_group_test(0, async |cluster| {
        let senders = Arc::new(Mutex::new(BTreeSet::new()));
        let recorded = senders.clone();
        cluster.set_interceptor(move |machine, method, _| {
            if [ForwardShards::METHOD, FetchShares::METHOD, Hello::METHOD].contains(&method) {
                recorded.lock().insert(get_group(machine));
            }
            Ok(())
        });
        cluster.submit_all(&cluster.create_submissions(), &GroupSet::FOUR).await;
        cluster.expect_correct_result().await;
        assert_eq!(*senders.lock(), PRIMARIES.into());
    });
}

#[test]
fn three_of_four_receipts_secure_a_submission() {
    run_four_group_test(0, async |cluster| {
        let submissions = cluster.create_submissions();
        let uploads = submissions.iter().zip([&[A, B, C, D][..], &[A, C, D]].repeat(3));
        let records = join_all(uploads.map(async |(submission, groups)| {
            cluster.create_uploader(submission).upload_to_groups(submission, groups).await
        }))
        .await;
        cluster.expect_correct_result().await;
        assert_eq!(records[0].get_state(), SubmissionState::Acknowledged);
        let stored: SubmissionRecord =
            serde_json::from_str(&serde_json::to_string(&records[1]).unwrap()).unwrap();
        assert_eq!(stored.get_state(), SubmissionState::Secured);

        let entry = cluster.wait_for_entry().await;
        let mut omitted = SubmissionRecord { submission_id: Digest::default(), ..stored };
        assert_eq!(omitted.check_entry(&entry), Err(Violation::AcknowledgedButExcluded));
        omitted.receipts.pop_first();
        assert_eq!(omitted.get_state(), SubmissionState::Pending);
    });
}

/// In both seeds, all groups are so slow that a second running triple would fail every epoch.
#[test]
fn overloaded_groups_start_no_further_triples() {
    [1, 6].into_par_iter().for_each(|seed| {
        for report in Scenario::Overload.run_seeds(seed..seed + 1, GroupSet::FOUR) {
            assert_eq!(report.violations, [""; 0], "seed={seed}");
        }
    });
}

#[test]
fn primary_that_alters_its_messages_only_delays_the_result() {
    use MessageKind::{Announcement, Gate, Opening, Proof};
    let cases = [Announcement, Gate, Proof, Opening].map(|it| PRIMARIES.map(|group| (it, group)));
    cases.as_flattened().par_iter().for_each(|&(kind, faulty_group)| {
        run_four_group_test(0, async |cluster| {
            cluster.set_interceptor(move |machine, method, request| {
                if get_group(machine) == faulty_group && decode_delivery(method, request).is_some()
                {
                    let payloads = request.attachments.iter_mut();
                    payloads
                        .filter(|payload| MessageKind::parse_header(payload) == Some(kind))
                        .for_each(|payload| flip_bit(payload, 1));
                }
                Ok(())
            });
            expect_takeover(&cluster, faulty_group, MAX_TAKEOVER_DURATION).await;
            let count_failures = |triple: Triple| -> usize {
                let name = format!("evaluation_failures_total{{triple=\"{triple}\"}}");
                let honest_groups = GroupSet::FOUR.without(faulty_group).into_iter();
                honest_groups.map(|group| sum_metric(&cluster, group, &name)).sum()
            };
            assert!(count_failures(Triple::ABC) > 0, "kind={kind:?} group={faulty_group}");
            assert_eq!(count_failures(Triple::without(faulty_group)), 0);
        });
    });
}

/// A timeout makes the sender repeat the message, and the other error makes it start a new attempt.
#[test]
fn primary_that_withholds_its_messages_or_restarts_its_attempts_only_delays_the_result() {
    PRIMARIES.into_par_iter().for_each(|faulty_group| {
        for error in [CallError::Timeout(1), CallError::from_unavailability("restart")] {
            run_four_group_test(0, async |cluster| {
                block_deliveries(&cluster, &[faulty_group], error);
                expect_takeover(&cluster, faulty_group, MAX_TAKEOVER_DURATION).await;
            });
        }
    });
}

/// Group b abandons each attempt once it has seen the gates and proofs. A key or mask that two attempts
/// had in common would repeat a block, because their inputs are equal.
#[test]
fn repeated_attempts_and_triples_share_no_masked_block() {
    run_four_group_test(0, async |cluster| {
        let attempts_by_block = Arc::new(Mutex::new(BTreeMap::<[u8; 16], BTreeSet<_>>::new()));
        let recorded = attempts_by_block.clone();
        cluster.set_interceptor(move |machine, method, request| {
            let Some(delivery) = decode_delivery(method, request) else { return Ok(()) };
            for payload in &request.attachments {
                let public_length = match MessageKind::parse_header(payload).unwrap() {
                    MessageKind::Opening if get_group(machine) == B => {
                        return Err(CallError::from_unavailability("restart"));
                    }
                    // These follow from the manifest, the result and the recipient's own components.
                    MessageKind::Announcement
                    | MessageKind::Opening
                    | MessageKind::OpeningDigest => continue,
                    MessageKind::Setup => 1 + 32,
                    _ => 1,
                };
                for block in payload[public_length..].as_chunks().0 {
                    let attempt = (delivery.session_id, delivery.attempt_id);
                    recorded.lock().entry(*block).or_default().insert(attempt);
                }
            }
            Ok(())
        });
        expect_takeover(&cluster, B, MAX_TAKEOVER_DURATION).await;
        let attempts_by_block = attempts_by_block.lock();
        assert!(attempts_by_block.values().all(|attempts| attempts.len() == 1));
        let attempts = BTreeSet::from_iter(attempts_by_block.values().flatten());
        let count_attempts = |triple| {
            attempts.iter().filter(|(it, _)| (it.triple, it.shard_id.shard) == (triple, 0)).count()
        };
        assert!(count_attempts(Triple::ABC) > 2);
        assert!(GroupSet::FOUR.list_triples().all(|triple| count_attempts(triple) > 0));
    });
}

#[test]
fn primary_that_sends_each_message_just_in_time_only_delays_the_result() {
    run_four_group_test(0, async |cluster| {
        let mut first_send_times = BTreeMap::new();
        cluster.set_interceptor(move |machine, method, request| {
            if get_group(machine) == B && method == DeliverMessages::METHOD {
                let entry = first_send_times.entry(request.body.clone());
                if entry.or_insert_with(Instant::now).elapsed().as_millis() < 900 {
                    return Err(CallError::Timeout(1));
                }
            }
            Ok(())
        });
        expect_takeover(&cluster, B, MAX_TAKEOVER_DURATION).await;
    });
}

#[test]
fn spare_replaces_the_altered_components_of_one_group_by_those_of_the_others() {
    PRIMARIES.into_par_iter().for_each(|faulty_group| {
        run_four_group_test(0, async |cluster| {
            block_deliveries(&cluster, &[faulty_group], CallError::Timeout(1));
            cluster.set_response_interceptor(move |server, method, response| {
                if *server == Party::Group(faulty_group) && method == FetchShares::METHOD {
                    response.attachments.iter_mut().for_each(|blob| flip_bit(blob, 40));
                }
            });
            expect_takeover(&cluster, faulty_group, MAX_TAKEOVER_DURATION).await;
            assert_eq!(sum_metric(&cluster, D, "shares_repaired_shards_total"), 24);
        });
    });
}

#[test]
fn primary_that_accepts_no_submission_excludes_no_member() {
    PRIMARIES.into_par_iter().for_each(|faulty_group| {
        run_four_group_test(0, async |cluster| {
            cluster.set_interceptor(move |machine, method, _| {
                match method == CheckShards::METHOD && get_group(machine) == faulty_group {
                    true => Err(CallError::from_unavailability("refused")),
                    false => Ok(()),
                }
            });
            expect_takeover(&cluster, faulty_group, Duration::from_millis(1_800)).await;
        });
    });
}

#[test]
fn primary_that_loses_power_at_any_time_only_delays_the_result() {
    (0..15).into_par_iter().for_each(|seed| {
        run_four_group_test(seed, async |cluster| {
            let faulty_group = PRIMARIES[seed as usize % 3];
            let machines = [1, 2, 3].map(|it| cluster.get_machine(&format!("{faulty_group}{it}")));
            tokio::spawn(async move {
                sleep(Duration::from_millis(17 * seed)).await;
                machines.iter().for_each(|machine| machine.cut_power());
            });
            expect_takeover(&cluster, faulty_group, Duration::from_millis(2_500)).await;
        });
    });
}

#[test]
fn no_group_obtains_its_missing_component_or_the_shares_of_a_non_contributor() {
    run_four_group_test(0, async |cluster| {
        // No triple finishes, so the epoch stays open and the spare fetches its components.
        block_deliveries(&cluster, &GroupSet::FOUR, CallError::Timeout(1));
        let submissions = cluster.create_submissions();
        let fetch_blobs = async |caller: GroupId, server: GroupId, member: &str| {
            let request =
                FetchShares { epoch: EPOCH, shard: 1, members: vec![member.parse().unwrap()] };
            let (client, server) = (format!("{caller}1"), &cluster.rank_nodes(server, 1)[0]);
            cluster.call_machine(&client, server, &request, Vec::new()).await.map(|it| it.1)
        };
        submissions[..4].iter().for_each(|it| drop(cluster.start_upload(it, &GroupSet::FOUR)));
        cluster.start_upload(&submissions[5], &[A, B]);
        assert_error_contains(fetch_blobs(D, A, "m01").await, "no manifest");
        cluster.start_upload(&submissions[4], &GroupSet::FOUR);
        let has_fetched = || sum_metric(&cluster, D, "shares_repaired_shards_total") == 20;
        cluster.world.wait_until(Duration::from_secs(15), has_fetched).await;

        for (caller, server) in
            GroupSet::FOUR.into_iter().flat_map(|it| [A, B, C, D].map(|other| (it, other)))
        {
            let missing_component = get_missing_component(4, caller.get_index());
            let expected = list_held_components(4, server.get_index())
                .filter(|&component| component != missing_component)
                .map(|component| submissions[0].components[1][component].clone());
            let blobs = fetch_blobs(caller, server, "m01").await.unwrap();
            assert!(blobs.into_iter().eq(expected), "caller={caller} server={server}");
            assert_error_contains(fetch_blobs(caller, server, "m06").await, "not in the manifest");
        }
    });
}

/// Results of two triples for different inputs of one member could be subtracted.
#[test]
fn member_cannot_give_the_spare_another_input_than_the_primaries() {
    run_four_group_test(0, async |cluster| {
        block_deliveries(&cluster, &[A], CallError::Timeout(1));
        let (submissions, other) =
            (cluster.create_submissions(), cluster.create_submission(0, EPOCH));
        for blob_index in 0..3 {
            let shard = submissions[0].get_shard(0);
            let mut blobs = shard.select_shares(D.get_index());
            flip_bit(&mut blobs[blob_index], 40);
            let request = UploadShards::for_shard(&other.header, 0, shard.descriptor);
            assert_error_contains(
                cluster.call_machine("m01", "d1", &request, blobs).await,
                "commitment",
            );
        }
        // The spare accepts a valid second submission, and must evaluate the certified one instead.
        cluster.start_upload(&other, &[D]);
        sleep(Duration::from_millis(300)).await;
        assert!(cluster.get_state(D).is_accepted(EPOCH, &other.header.member, other.id));
        submissions.iter().for_each(|it| drop(cluster.start_upload(it, &GroupSet::FOUR)));
        cluster.expect_correct_result().await;
        assert_eq!(sum_metric(&cluster, D, "shares_repaired_shards_total"), 24);
    });
}

#[test]
fn group_can_neither_join_another_triple_nor_start_one() {
    run_four_group_test(0, async |cluster| {
        let send_hello = async |triple| {
            let sender = &cluster.rank_nodes(D, 0)[0];
            let hello = Hello {
                session_id: SessionId { shard_id: ShardId { epoch: EPOCH, shard: 0 }, triple },
                sender: sender.parse().unwrap(),
                configuration_hash: cluster.consortium.get_configuration_hash(EPOCH),
                nonce: Nonce { session: 1, generation: 0 },
            };
            cluster.call_machine(sender, &cluster.rank_nodes(A, 0)[0], &hello, Vec::new()).await
        };
        assert_error_contains(send_hello(Triple::ABC).await, "not another group of triple abc");
        assert_error_contains(send_hello(Triple::without(B)).await, "no matching attempt");
    });
}
