//! Group c alters its seal, manifest, endorsement and signature.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use sodalis_aggregator::peer_api::DeliverMessages;
use sodalis_gateway::Alarm;
use sodalis_ledger::{BodyOffer, EntryBatch, fetch_entries};
use sodalis_mpc::MessageKind;
use sodalis_net::CallError;
use sodalis_protocol::GroupId::{A, B, C};
use sodalis_protocol::agreement::{Instance, Prepare, Subject, Value, ViewStatement};
use sodalis_protocol::epoch::{EpochStatements, StatementSet};
use sodalis_protocol::ledger::{
    AbortReason, Contributors, Decision, Endorsement, Entry, EntryApproval, Manifest, Outcome,
    Status, UnsignedEntry,
};
use sodalis_protocol::member_api::GetGroupStatus;
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::{Digest, Epoch, GroupId, GroupSet, Party, Signed, Triple};
use sodalis_submitter::Violation;

use crate::fixtures::{ProxiedGroup, Signer, SteppedCluster, TWO_REPORTER_HOST, assert_published};
use crate::support::{TIMEOUT, TestCluster, wait_until};

fn start_with_faulty_group() -> (SteppedCluster, ProxiedGroup) {
    let mut stepped = SteppedCluster::start_processes();
    let group = ProxiedGroup::replace_processes(&mut stepped.cluster, C);
    (stepped, group)
}

/// Applies `alter` to the seal of `epoch` for each recipient, and signs it again.
fn alter_seal(
    group: &ProxiedGroup,
    epoch: Epoch,
    alter: impl Fn(GroupId, &mut Contributors) + Send + 'static,
) {
    group.alter_statements(epoch, move |recipient, statements, signer| {
        if let Some(mut seal) = statements.find_seal().cloned()
            && let Some(input) = &mut statements.manifest.input
        {
            alter(recipient, &mut Arc::make_mut(&mut seal).contributors);
            let phase = Prepare(Value::Manifest(seal.compute_hash()));
            *input = signer.sign_statement(ViewStatement { phase, ..input.statement });
            statements.manifests.insert(seal.compute_hash(), seal);
        }
    });
}

/// Returns an entry with the signature of each group in `signers`.
fn create_entry(
    (epoch, previous_hash): (Epoch, Digest),
    outcome: Outcome,
    signers: &[(GroupId, &Signer)],
) -> Entry {
    let unsigned = UnsignedEntry::new(epoch, previous_hash, outcome, None);
    let hash = unsigned.hash;
    let sign_entry = |&(group, signer): &(GroupId, &Signer)| {
        (group, signer.sign_statement(EntryApproval { epoch, group, entry_hash: hash }).signature)
    };
    let signatures = signers.iter().map(sign_entry).collect();
    unsigned.into_entry(signatures, Vec::new())
}

fn create_empty_outcome(cluster: &TestCluster, epoch: Epoch) -> Outcome {
    let configuration_hash = cluster.consortium.get_configuration_hash(epoch);
    let manifest =
        Manifest { epoch, configuration_hash, contributors: Contributors::new(), gaps: [].into() };
    Outcome::Withheld { manifest: Arc::new(manifest) }
}

#[track_caller]
fn alter_announced_manifest(
    group: &ProxiedGroup,
    alter: impl Fn(&Party, usize, &mut [u8; 32]) + Send + 'static,
) {
    group.add_fault(move |recipient, request: &mut DeliverMessages, payloads| {
        for payload in payloads {
            let mut bytes = payload.to_vec();
            if MessageKind::parse_header(payload) == Some(MessageKind::Announcement)
                && let Some(digest) = bytes[1..].first_chunk_mut().filter(|it| **it != [0; 32])
            {
                alter(recipient, request.session_id.shard_id.shard, digest);
                *payload = bytes.into();
            }
        }
    });
}

fn assert_nothing_opened(group: &ProxiedGroup, epoch: Epoch) {
    assert_eq!([A, B].map(|sender| group.count_openings(sender, epoch, None)), [0, 0]);
}

#[test]
fn a_seal_cannot_drop_an_acknowledged_member() {
    let (mut stepped, group) = start_with_faulty_group();
    for recipients in [&[A, B][..], &[A], &[B]] {
        alter_seal(&group, stepped.epoch, move |recipient, accepted| {
            if recipients.contains(&recipient) {
                accepted.pop_first();
            }
        });
        // With m07, the epoch would have enough contributors without the dropped member.
        let mut submissions = stepped.submit_honest_reports();
        submissions.push(stepped.get_extra_member().create_submission(stepped.epoch, &[]));
        stepped.upload_to_groups(submissions.last().unwrap(), &GroupSet::THREE);
        assert_published(&stepped.finish_epoch(), &submissions, &[]);
    }
    alter_seal(&group, stepped.epoch, |_, accepted| {
        accepted.values_mut().for_each(|id| *id = Digest::default());
    });
    stepped.publish_honest_epoch();
}

#[test]
fn a_seal_cannot_add_a_member() {
    let (mut stepped, group) = start_with_faulty_group();
    let extra = stepped.get_extra_member().create_submission(stepped.epoch, &[TWO_REPORTER_HOST]);
    stepped.upload_to_groups(&extra, &[C]);
    stepped.publish_honest_epoch();

    alter_seal(&group, stepped.epoch, |_, accepted| {
        accepted.insert("m07".parse().unwrap(), Digest::default());
    });
    stepped.publish_honest_epoch();
}

#[test]
fn different_manifests_are_never_evaluated() {
    let (mut stepped, group) = start_with_faulty_group();

    // Group b lacks the certificate of m07, and group c shows it a seal without that member.
    let epoch = stepped.epoch;
    let mut submissions = stepped.submit_honest_reports();
    let extra = stepped.get_extra_member().create_submission(epoch, &[TWO_REPORTER_HOST]);
    stepped.upload_to_groups(&extra, &[A, C]);
    alter_seal(&group, epoch, |recipient, accepted| {
        if recipient == B {
            accepted.pop_last();
        }
    });
    submissions.push(extra);
    assert_published(&stepped.finish_epoch(), &submissions, &[TWO_REPORTER_HOST]);
    group.remove_faults();

    let epoch = stepped.epoch;
    stepped.submit_honest_reports();
    alter_announced_manifest(&group, |_, _, digest| digest[0] ^= 1);
    stepped.fail_epoch(AbortReason::Disagreement);
    assert_nothing_opened(&group, epoch);
    group.remove_faults();

    stepped.publish_honest_epoch();
}

#[test]
fn an_altered_endorsement_yields_one_entry_at_every_node() {
    let (mut stepped, group) = start_with_faulty_group();
    let other_commit = Decision::Commit(Digest::default());
    for (decision, recipients, reason) in [
        (other_commit, &[A, B][..], AbortReason::Disagreement),
        (Decision::Abort(AbortReason::Timeout), &[A, B], AbortReason::Timeout),
        // Group c signs a failed entry for group a, and its true entry for group b.
        (other_commit, &[A], AbortReason::Disagreement),
    ] {
        let epoch = stepped.epoch;
        let entry_hash =
            UnsignedEntry::new(epoch, stepped.previous_hash, Outcome::Failed, None).hash;
        group.alter_statements(epoch, move |recipient, statements, signer| {
            if let Some(input) = &mut statements.outcome.input
                && recipients.contains(&recipient)
            {
                let phase = Prepare(match decision {
                    Decision::Commit(manifest_hash) => {
                        Value::Result { manifest_hash, body_hash: None }
                    }
                    Decision::Abort(_) => Value::Failure,
                });
                *input = signer.sign_statement(ViewStatement { phase, ..input.statement });
                let approval = EntryApproval { epoch, group: C, entry_hash };
                statements.endorsement =
                    Some(signer.sign_statement(Endorsement { epoch, group: C, decision }));
                statements.approval = Some(signer.sign_statement(approval));
            }
        });
        let submissions = stepped.submit_honest_reports();

        let result = stepped.finish_epoch();

        // Both outcomes are valid once groups a and b have endorsed the result.
        if result.status == Status::Published {
            assert_published(&result, &submissions, &[]);
        } else {
            assert_eq!((result.status, result.reason), (Status::Failed, Some(reason)));
        }
        for peer in [A, B].into_iter().flat_map(|honest| stepped.list_peers(honest)) {
            let entry = wait_until("the node has the entry", || {
                stepped.block_on(fetch_entries(&group.client, &peer, epoch, TIMEOUT)).ok()?.pop()
            });
            assert_eq!(entry.hash, result.hash, "node {}", peer.address);
        }
    }
    stepped.publish_honest_epoch();
}

#[test]
fn a_statement_without_a_valid_signature_is_refused() {
    let (mut stepped, group) = start_with_faulty_group();
    let (epoch, signer) = (stepped.epoch, &group.signer);
    let endorsement =
        Endorsement { epoch, group: C, decision: Decision::Abort(AbortReason::Timeout) };
    let signature = signer.sign_statement(endorsement).signature;
    let instance = Instance { epoch, subject: Subject::Manifest };
    let seal = ViewStatement {
        instance,
        group: C,
        view: 0,
        phase: Prepare(Value::Manifest(Digest::default())),
    };
    let approval = EntryApproval { epoch, group: C, entry_hash: Digest::default() };
    let other_endorsement =
        Endorsement { decision: Decision::Commit(Digest::default()), ..endorsement };
    let mut forgeries: [EpochStatements; 5] = Default::default();
    forgeries[0].manifest.input = Some(Signed { statement: seal, signature });
    forgeries[1].endorsement = Some(Signed { statement: other_endorsement, signature });
    forgeries[2].approval = Some(Signed { statement: approval, signature });
    forgeries[3].failure_endorsements =
        vec![Signed { statement: Endorsement { group: A, ..endorsement }, signature }];
    // A valid endorsement, replayed from another epoch.
    forgeries[4].endorsement =
        Some(signer.sign_statement(Endorsement { epoch: epoch + 1, ..endorsement }));

    let own_node = &stepped.list_peers(C)[0];
    let fetch_roster = || {
        stepped
            .retry_call(|| group.client.call_rpc(own_node, &GetGroupStatus, TIMEOUT))
            .unwrap()
            .roster
    };
    for (index, statements) in forgeries.into_iter().enumerate() {
        let epochs = BTreeMap::from([(epoch, Arc::new(statements))]);
        for peer in [A, B].into_iter().flat_map(|honest| stepped.list_peers(honest)) {
            // A node ignores a statement set with an outdated roster.
            let answer = wait_until("the roster is stable during the call", || {
                let roster = Arc::new(fetch_roster());
                let statement_set =
                    StatementSet { roster, epochs: epochs.clone(), ..Default::default() };
                let answer =
                    stepped.retry_call(|| group.client.call_rpc(&peer, &statement_set, TIMEOUT));
                (fetch_roster() == *statement_set.roster).then_some(answer)
            });
            assert!(matches!(answer, Err(CallError::Invalid(_))), "forgery {index}: {answer:?}");
        }
    }
    stepped.publish_honest_epoch();
}

#[test]
fn an_entry_that_only_one_group_signed_is_never_adopted() {
    let (mut stepped, group) = start_with_faulty_group();
    for claimed_signers in [&[C][..], &[A, B, C]] {
        let (head, outcome) = (
            (stepped.epoch, stepped.previous_hash),
            create_empty_outcome(&stepped.cluster, stepped.epoch),
        );
        let mut entry = create_entry(head, outcome, &[(C, &group.signer)]);
        let signature = entry.signatures[&C];
        entry.signatures = claimed_signers.iter().map(|signer| (*signer, signature)).collect();
        let (offered_entry, is_served) = (entry.clone(), Arc::new(AtomicBool::new(false)));
        group.add_fault(move |_, statement_set: &mut StatementSet, _| {
            statement_set.last_entry = Some(offered_entry.clone());
        });
        let served_flag = is_served.clone();
        group.add_fault(move |recipient, batch: &mut EntryBatch, bodies| {
            let entries = vec![(entry.clone(), BodyOffer::None)];
            (*batch, *bodies) = (EntryBatch { entries, next_epoch: entry.epoch + 1 }, Vec::new());
            served_flag.fetch_or(matches!(recipient, Party::Member(_)), Ordering::Relaxed);
        });
        let submissions = stepped.submit_honest_reports();
        wait_until("m01 has received the entry", || {
            is_served.load(Ordering::Relaxed).then_some(())
        });
        group.remove_faults();

        assert_published(&stepped.finish_epoch(), &submissions, &[]);
    }
}

/// All three groups collude here, since no fewer can sign such an entry.
#[test]
fn a_valid_entry_that_omits_an_acknowledged_submission_raises_an_alarm() {
    let mut cluster = TestCluster::start_processes("");
    let group = ProxiedGroup::replace_processes(&mut cluster, C);
    let signers = Triple::ABC.get_groups().map(|group| Signer::load_keys(&cluster, group));
    let signers: Vec<_> = GroupSet::THREE.into_iter().zip(&signers).collect();
    let fetch_json = |path: &str| -> Option<serde_json::Value> {
        serde_json::from_str(&cluster.fetch_text("m01", path)?).ok()
    };
    let entry = wait_until("an acknowledged submission is omitted", || {
        let epoch = cluster.get_current_epoch() + 2;
        group.withhold_endorsement(epoch);
        let is_in_time = cluster.get_current_epoch() <= epoch;
        let previous_hash = cluster.wait_for_result(epoch.get_previous()?).hash;
        let state = wait_until("m01 has an answer or has skipped the epoch", || {
            let Some(mut record) = fetch_json(&format!("/v1/submissions/{epoch}")) else {
                return (cluster.get_current_epoch() > epoch + 5).then_some(None);
            };
            // The epochs just after the restart of group c fail, and their submissions stay pending.
            let is_settled = record["state"] != "pending" || !record["inclusion"].is_null();
            is_settled.then(|| Some(record["state"].take()))
        });
        if !is_in_time || state.is_none_or(|state| state != "acknowledged") {
            group.remove_faults();
            return None;
        }
        Some(create_entry((epoch, previous_hash), create_empty_outcome(&cluster, epoch), &signers))
    });
    assert_eq!(fetch_json("/v1/alarms").unwrap(), serde_json::json!([]));

    let offered_entry = entry.clone();
    group.add_fault(move |_, statement_set: &mut StatementSet, _| {
        statement_set.last_entry = Some(offered_entry.clone());
    });

    assert_eq!(cluster.wait_for_result(entry.epoch).status, Status::Withheld);
    let alarm = wait_until("m01 has an alarm", || fetch_json("/v1/alarms")?.get(0).cloned());
    let alarm: Alarm = serde_json::from_value(alarm).unwrap();
    assert_eq!(alarm.violation, Violation::AcknowledgedButExcluded);
    assert_eq!(alarm.entry, entry);
    assert_eq!(alarm.entry.verify_signatures(&cluster.consortium), Ok(()));
    assert_eq!(alarm.submission.receipts.len(), 3);
    for receipt in alarm.submission.receipts.values() {
        assert_eq!(receipt.verify_signature(&cluster.consortium), Ok(()));
        assert_eq!((receipt.epoch, receipt.member.as_str()), (entry.epoch, "m01"));
        assert_eq!(receipt.verdict, Verdict::Accepted);
    }
    assert!(cluster.fetch_text("m01", "/metrics").unwrap().contains("alarms 1\n"));
}
