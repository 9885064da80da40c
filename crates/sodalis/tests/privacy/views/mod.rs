//! A group's view does not tell two inputs with the same result apart.
//!
//! The statistical tests together raise a false alarm with a probability below 2e-10; see [`statistics`].

mod leaks;
mod own_floods;
mod recording;
mod statistics;

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;
use sodalis_protocol::ledger::EpochResult;
use sodalis_protocol::member_api::GetGroupStatus;
use sodalis_protocol::{Epoch, GroupId, GroupSet};
use sodalis_submitter::Submission;

use self::leaks::{SeedLeak, create_leaking_submission};
use self::recording::{
    ReceivedView, UploadBaseline, add_changes, measure_disks, measure_monitoring,
};
use self::statistics::{EPOCHS_PER_INPUT, find_separating_features};
use crate::fixtures::{ProxiedGroup, RELEASED_HOSTS, SteppedCluster, assert_published};
use crate::support::{TIMEOUT, TestCluster, TestMember, create_probes, format_all, wait_until};

const PADDING_BYTES_PER_HOST: usize = 64 << 10;
/// The planted leak of each of m02 to m07. The first three cover each explicit component.
const SEED_LEAKS: [Option<SeedLeak>; 6] =
    [None, None, None, Some(SeedLeak::Cancelling), Some(SeedLeak::Reused), Some(SeedLeak::Biased)];

/// In the quiet input, three members report the released hosts and nothing else. In the busy
/// input all six do, and each shares 20 further hosts with one other member.
fn list_hosts(is_busy: bool, member_index: usize) -> Vec<String> {
    let mut hosts = format_all(RELEASED_HOSTS);
    let pair = member_index / 2;
    match is_busy {
        false => hosts.retain(|_| member_index < 3),
        true => {
            hosts.extend((0..18).map(|index| format!("11.{}.{index}.9", pair + 1)));
            hosts.extend([format!("11.0.3.{}", 100 + 16 * pair), format!("2a0{}::", pair + 1)]);
        }
    }
    hosts
}

fn create_submissions(stepped: &SteppedCluster, is_busy: bool) -> Vec<Submission> {
    let create_submission = |(index, member): (usize, &TestMember)| {
        let hosts = list_hosts(is_busy, index);
        let hosts: Vec<_> = hosts.iter().map(String::as_str).collect();
        match SEED_LEAKS[index] {
            None => member.create_submission(stepped.epoch, &hosts),
            Some(leak) => create_leaking_submission(member, stepped.epoch, &hosts, leak),
        }
    };
    stepped.members.iter().enumerate().map(create_submission).collect()
}

/// Submits one of the inputs. It also plants a size that follows traffic: m07 sends node a1 a
/// request with `PADDING_BYTES_PER_HOST` for each of its hosts.
fn submit_input(stepped: &SteppedCluster, is_busy: bool) -> Vec<Submission> {
    let submissions = create_submissions(stepped, is_busy);
    stepped.upload_all_shards_to_primaries(&submissions);
    // The spare gets these shares from m03, m05 and m07, and the others from the primaries.
    if stepped.cluster.consortium.get_groups().contains(&GroupId::D) {
        for (member, submission) in stepped.members.iter().zip(&submissions).skip(1).step_by(2) {
            let upload =
                member.uploader.upload_to_groups_until_certified(submission, &[GroupId::D]);
            assert!(stepped.block_on(upload).has_confirmation(GroupId::D));
        }
    }
    let (client, peer) =
        (&stepped.get_extra_member().uploader.client, &stepped.list_peers(GroupId::A)[0]);
    let padding = vec![vec![0; PADDING_BYTES_PER_HOST * list_hosts(is_busy, 5).len()].into()];
    let call = || client.call_with_attachments(peer, &GetGroupStatus, padding.clone(), TIMEOUT);
    stepped.retry_call(call).unwrap();
    submissions
}

/// Publishes the epoch, and returns all that its evaluation has opened.
fn publish_input(stepped: &mut SteppedCluster, submissions: &[Submission]) -> String {
    let result = stepped.finish_epoch();
    assert_published(&result, submissions, &[]);
    let EpochResult { sources, intermediate_prefixes, activity, truncated, invalid_shards, .. } =
        result;
    format!("{:?}", (sources, intermediate_prefixes, activity, truncated, invalid_shards))
}

#[test]
fn received_bytes_show_only_the_planted_leaks() {
    check_received_bytes(GroupSet::THREE, 4);
}

/// A key or mask that two triples had in common would appear as a repeated block.
#[test]
fn received_bytes_of_all_four_triples_show_only_the_planted_leaks() {
    check_received_bytes(GroupSet::FOUR, 2);
}

/// Closes the epoch, and keeps its outcome undecided until every triple has evaluated it.
fn run_all_triples(stepped: &SteppedCluster, groups: &[ProxiedGroup]) {
    let epoch = stepped.epoch;
    groups.iter().for_each(|group| group.withhold_endorsement(epoch));
    stepped.close_epoch();
    let count_messages =
        |triple| groups.iter().map(|it| it.count_engine_messages(epoch, triple)).sum::<usize>();
    wait_until("every triple has sent as many messages as the first", || {
        let has_result = groups.iter().all(|group| group.has_endorsed(epoch));
        let triples = stepped.cluster.consortium.get_groups().list_triples();
        (has_result && BTreeSet::from_iter(triples.map(count_messages)).len() == 1).then_some(())
    });
    groups.iter().for_each(ProxiedGroup::remove_faults);
}

fn check_received_bytes(group_ids: GroupSet, epochs_per_input: usize) {
    let mut stepped = SteppedCluster::start_with_groups(group_ids);
    let start_proxy = |group| ProxiedGroup::replace_processes(&mut stepped.cluster, group);
    let groups = Vec::from_iter(group_ids.into_iter().map(start_proxy));
    ProxiedGroup::delay_engines_until_inputs_are_loaded(&groups);
    let mut views = Vec::from_iter(groups.iter().map(|_| ReceivedView::default()));
    let mut results = BTreeSet::new();
    for is_busy in [false, true].repeat(epochs_per_input) {
        let (epoch, submissions) = (stepped.epoch, submit_input(&stepped, is_busy));
        run_all_triples(&stepped, &groups);
        results.insert(publish_input(&mut stepped, &submissions));
        let layout = stepped.cluster.consortium.get_configuration(epoch).create_layout(epoch);
        for (group, view) in groups.iter().zip(&mut views) {
            view.add_epoch(epoch, &layout, &group.take_received_messages());
        }
    }

    assert_eq!(results.len(), 1, "the inputs' results differ: {results:?}");
    let planted_sizes = [&["member m07: group.status.v1"][..], &[], &[], &[]];
    for ((group, view), planted_sizes) in group_ids.into_iter().zip(views).zip(planted_sizes) {
        assert!(view.count_positions() > 100, "group {group} recorded too few messages");
        assert_eq!(view.list_varying_sizes(), planted_sizes, "group {group}");
        let planted_senders = &["member m05", "member m06", "member m07"][..];
        let expected =
            if group == GroupId::D { &["member m05", "member m07"] } else { planted_senders };
        assert_eq!(view.list_biased_senders(), expected, "group {group}");
    }
}

#[test]
fn disks_logs_and_metrics_show_only_the_planted_leak() {
    let mut stepped = SteppedCluster::start_processes();
    let mut inputs = [false, true].repeat(EPOCHS_PER_INPUT);
    inputs.shuffle(&mut rand::rng());
    let (mut features, mut results) = ([Vec::new(), Vec::new()], BTreeSet::new());
    let mut previous = measure_monitoring(&stepped.cluster);
    for is_busy in inputs {
        let submissions = submit_input(&stepped, is_busy);
        let mut current = measure_disks(&stepped.cluster);
        results.insert(publish_input(&mut stepped, &submissions));
        current.extend(measure_monitoring(&stepped.cluster));
        features[usize::from(is_busy)].push(add_changes(&current, &previous));
        previous = current;
    }

    assert_eq!(results.len(), 1, "the inputs' results differ: {results:?}");
    let planted = ["change of a1: sodalis_network_received_bytes_total"];
    assert_eq!(find_separating_features(&features), planted);
}

/// Load can only delay an upload, so this test asserts no upper bound on its start.
#[test]
fn gateways_upload_the_same_sizes_and_never_early_whatever_their_traffic() {
    let mut cluster = TestCluster::start_processes("");
    let group = ProxiedGroup::replace_processes(&mut cluster, GroupId::C);
    let mut sizes = BTreeMap::<_, BTreeSet<_>>::new();
    // The idle members' requests come first, so they are the baseline of the busy members'.
    let mut baseline = UploadBaseline::default();
    for source_count in [0, 50] {
        let create_records = |(index, name)| {
            let sources = (0..source_count).map(|number| format!("11.1.{number}.9"));
            (name, sources.flat_map(|source| create_probes(index, &source, 20)).collect())
        };
        let names = ["m01", "m02", "m03", "m04", "m05"];
        let records: Vec<_> = names.into_iter().enumerate().map(create_records).collect();
        let first_epoch = cluster.get_current_epoch() + 1;
        let wait_for_sources = || {
            wait_until("an epoch releases every source", || {
                (cluster.wait_for_contributors(5).sources.len() == source_count).then_some(())
            });
        };
        cluster.send_continuously(&records, || (0..2).for_each(|_| wait_for_sources()));

        let mut delays = BTreeMap::<(Epoch, _), i64>::new();
        for received in group.take_received_messages() {
            baseline.assert_request_length(&received);
            for (epoch, shard, blobs) in received.list_shards() {
                let lengths: Vec<_> = blobs.iter().map(|blob| blob.len()).collect();
                let key = (received.sender.clone(), shard.index);
                sizes.entry(key).or_default().insert(lengths);
                let close_millis = cluster.consortium.get_close_millis(epoch);
                let delay = received.unix_millis as i64 - close_millis as i64;
                delays.entry((epoch, received.sender.clone())).or_insert(delay);
            }
        }
        delays.retain(|(epoch, _), _| *epoch >= first_epoch);
        let mut delays = Vec::from_iter(delays.into_values());
        delays.sort_unstable();
        // A gateway's estimate of the consortium's time has an error of up to half a round trip.
        let earliest_millis = cluster.consortium.get_latest().timing.upload_offset_ms as i64 / 2;
        assert!(delays[delays.len() / 2] >= earliest_millis, "delays after the close: {delays:?}");
    }
    let layout = cluster.consortium.get_latest().create_layout(Epoch(0));
    assert_eq!(sizes.len(), 5 * layout.get_shard_count());
    assert!(sizes.values().all(|sizes| sizes.len() == 1), "upload sizes: {sizes:?}");
}
