//! Group c alters the messages and the inputs of the evaluation.

use std::fs;

use bytes::Bytes;
use rand::Rng;
use sodalis_aggregator::peer_api::{ShardId, ShardRecord};
use sodalis_mpc::MessageKind;
use sodalis_protocol::GroupId;
use sodalis_protocol::ledger::AbortReason;
use sodalis_protocol::submission::compute_share_context;
use sodalis_sketch::ShardLayout;

use crate::fixtures::{
    EngineFault, FaultyEngine, ProxiedGroup, SEED_RANGE, SteppedCluster, TWO_REPORTER_HOST,
    assert_published, flip_bit, list_files, list_node_names,
};
use crate::support::wait_until;

const IPV4_SHARD: usize = 0;
/// A shard opens the density check together with the root, and then the lower levels.
const LOWER_OPENING_INDEX: usize = 1;

const TRANSCRIPT_MISMATCH: &str = "hold different challenges";
const INVALID_PROOF: &str = "the proof of the gates";
const OPENING_MISMATCH: &str = "disagree on the opened component";
const CONTEXT_MISMATCH: &str = "uses another protocol version, layout, batch, manifest or shard";

struct Scenario {
    group: ProxiedGroup,
    stepped: SteppedCluster,
}

impl Scenario {
    fn start_cluster() -> Self {
        let mut stepped = SteppedCluster::start_processes();
        Self { group: ProxiedGroup::replace_processes(&mut stepped.cluster, GroupId::C), stepped }
    }

    /// Runs an epoch with `fault`. Asserts that groups a and b send at most `max_opening_counts`
    /// openings of the shard, and that one of them fails the epoch for one of `causes`.
    fn run_faulty_epoch(
        &mut self,
        fault: EngineFault,
        alter_inputs: impl FnOnce(&mut [[Bytes; 2]]),
        max_opening_counts: [usize; 2],
        causes: &[&str],
    ) {
        eprintln!("fault: {fault:?}");
        let (epoch, submissions) = (self.stepped.epoch, self.stepped.submit_honest_reports());
        let shards = submissions.iter().map(|submission| &submission.components[IPV4_SHARD]);
        let mut inputs: Vec<_> = shards.map(|blobs| [blobs[2].clone(), blobs[0].clone()]).collect();
        alter_inputs(&mut inputs);
        let inputs = (submissions.iter().zip(inputs))
            .map(|(submission, shares)| {
                let (consortium, header) = (&self.stepped.cluster.consortium, &submission.header);
                let context = compute_share_context(consortium, epoch, &header.member);
                submission.descriptors[IPV4_SHARD]
                    .create_shares(&context, IPV4_SHARD, GroupId::C.get_index(), shares.into())
                    .fold_components([0, 1, 2])
            })
            .collect();
        let (consortium, shard_id) =
            (&self.stepped.cluster.consortium, ShardId { epoch, shard: IPV4_SHARD });
        let hash = self.stepped.create_manifest(&submissions).compute_hash();
        let _engine =
            FaultyEngine::start_session(&self.group, consortium, shard_id, hash, inputs, fault);

        self.stepped.close_epoch();

        wait_until("the epoch is final", || {
            let json = self.stepped.cluster.fetch_text("m01", &format!("/v1/epochs/{epoch}"));
            for (sender, limit) in [GroupId::A, GroupId::B].into_iter().zip(max_opening_counts) {
                let count = self.group.count_openings(sender, epoch, Some(IPV4_SHARD));
                assert!(count <= limit, "group {sender} sent {count} openings, limit {limit}");
            }
            json
        });
        let result = self.stepped.take_result();
        let expected_reason = match fault {
            EngineFault::Manifest => AbortReason::Disagreement,
            _ => AbortReason::VerificationFailed,
        };
        assert_eq!(result.reason, Some(expected_reason));
        // An honest group must detect the fault. The entry may cite a group that only followed it.
        let names = [GroupId::A, GroupId::B].into_iter().flat_map(list_node_names);
        let paths = names.map(|name| self.stepped.cluster.get_process_path(&name, "log"));
        let logs = String::from_iter(paths.map(|path| fs::read_to_string(path).unwrap()));
        let lines: Vec<_> = logs.lines().filter(|line| line.contains(&epoch.to_string())).collect();
        let has_cause = lines.iter().any(|line| causes.iter().any(|cause| line.contains(cause)));
        assert!(has_cause, "expected one of the causes {causes:?}, found {lines:?}");
    }
}

#[test]
fn an_altered_gate_or_proof_fails_the_epoch_before_any_further_opening() {
    let mut scenario = Scenario::start_cluster();
    for opening_count in [0, LOWER_OPENING_INDEX] {
        for (kind, max_opening_counts, causes) in [
            // A wrong gate can reach a padded opening before its proof is checked.
            (
                MessageKind::Gate,
                [opening_count; 2],
                &[TRANSCRIPT_MISMATCH, INVALID_PROOF, OPENING_MISMATCH][..],
            ),
            (MessageKind::Proof, [opening_count; 2], &[TRANSCRIPT_MISMATCH]),
            (MessageKind::Challenges, [opening_count; 2], &[TRANSCRIPT_MISMATCH]),
            // All gates are right, so group a may open them. Only group b gets the false report.
            (MessageKind::Report, [opening_count + 1, opening_count], &[INVALID_PROOF]),
        ] {
            let fault = EngineFault::Message { kind, opening_count };
            scenario.run_faulty_epoch(fault, |_| {}, max_opening_counts, causes);
        }
    }
    // A level has wide gates. Only the message's recipient must stop.
    let opening_count = LOWER_OPENING_INDEX;
    for (kind, max_opening_counts) in [
        (MessageKind::PaddedOpening, [opening_count + 1, opening_count]),
        (MessageKind::PaddedOpeningDigest, [opening_count, opening_count + 1]),
    ] {
        let fault = EngineFault::Message { kind, opening_count };
        scenario.run_faulty_epoch(fault, |_| {}, max_opening_counts, &[OPENING_MISMATCH]);
    }
    scenario.stepped.publish_honest_epoch();
}

/// The other honest group has the right value, and may send the opening that directly follows.
#[test]
fn an_altered_opening_stops_its_recipient() {
    let mut scenario = Scenario::start_cluster();
    for index in [0, LOWER_OPENING_INDEX] {
        for (kind, max_opening_counts) in [
            (MessageKind::Opening, [index + 2, index + 1]),
            (MessageKind::OpeningDigest, [index + 1, index + 2]),
        ] {
            let fault = EngineFault::Message { kind, opening_count: index };
            scenario.run_faulty_epoch(fault, |_| {}, max_opening_counts, &[OPENING_MISMATCH]);
        }
    }
    scenario.stepped.publish_honest_epoch();
}

/// The faulty group skips its own commitment check, and proves its gates on the altered share.
#[test]
fn a_consistently_altered_share_fails_the_epoch_before_it_affects_an_opening() {
    let mut scenario = Scenario::start_cluster();
    let epoch = scenario.stepped.epoch;
    let layout = scenario.stepped.cluster.consortium.get_configuration(epoch).create_layout(epoch);
    let ShardLayout::Prefixes(family, _) = layout.get_shard_layout(IPV4_SHARD) else {
        unreachable!("shard {IPV4_SHARD} holds prefixes");
    };
    let (root_start, root_end) = (SEED_RANGE.start, SEED_RANGE.start + family.cell_count / 8);
    let tables_end = root_start + layout.get_shard_size(IPV4_SHARD);
    for (range, opening_count) in
        [(root_start..root_end, 0), (root_end..tables_end, LOWER_OPENING_INDEX)]
    {
        // The second contributor, m03, sends component 2 explicitly.
        let randomize_range = |inputs: &mut [[Bytes; 2]]| {
            let mut blob = inputs[1][0].to_vec();
            rand::rng().fill(&mut blob[range]);
            inputs[1][0] = blob.into();
        };
        scenario.run_faulty_epoch(
            EngineFault::Inputs,
            randomize_range,
            [opening_count; 2],
            // The altered share can reach a padded opening before the proof is checked.
            &[INVALID_PROOF, OPENING_MISMATCH],
        );
    }
    scenario.stepped.publish_honest_epoch();
}

#[test]
fn an_evaluation_for_another_manifest_opens_nothing() {
    let mut scenario = Scenario::start_cluster();
    scenario.run_faulty_epoch(EngineFault::Manifest, |_| {}, [0, 0], &[CONTEXT_MISMATCH]);
    scenario.stepped.publish_honest_epoch();
}

#[test]
fn shares_altered_on_disk_are_replaced_from_the_other_groups() {
    let mut stepped = SteppedCluster::start_processes();
    let submissions = stepped.submit_honest_reports();
    let names = list_node_names(GroupId::C);
    // A certificate does not wait for the disks.
    wait_until("group c has two copies of each submission on its disks", || {
        let directories =
            names.iter().map(|it| stepped.cluster.get_process(it).data_dir.join("shares"));
        let paths = directories.flat_map(|directory| list_files(&directory));
        let files = Vec::from_iter(paths.filter_map(|path| fs::read(path).ok()));
        let has_two_copies = |blob: &[u8]| {
            files.iter().filter(|file| file.windows(blob.len()).any(|it| it == blob)).count() >= 2
        };
        submissions.iter().all(|it| has_two_copies(&it.components[IPV4_SHARD][2])).then_some(())
    });
    names.iter().for_each(|name| stepped.cluster.kill_process(name));
    let mut altered_count = 0;
    for name in &names {
        for path in list_files(&stepped.cluster.get_process(name).data_dir.join("shares")) {
            let mut contents = fs::read(&path).unwrap();
            for blobs in submissions.iter().map(|submission| &submission.components[IPV4_SHARD]) {
                let start = contents.windows(blobs[2].len()).position(|window| window == blobs[2]);
                if let Some(start) = start {
                    contents[start + SEED_RANGE.start] ^= 1;
                    altered_count += 1;
                }
            }
            fs::write(path, contents).unwrap();
        }
    }
    assert!(altered_count >= 2 * submissions.len(), "altered only {altered_count} copies");

    let _group = ProxiedGroup::start_proxy(&stepped.cluster, GroupId::C);

    assert_published(&stepped.finish_epoch(), &submissions, &[]);
}

#[test]
fn an_altered_component_for_a_group_that_lacks_it_is_never_evaluated() {
    let Scenario { group, stepped } = &mut Scenario::start_cluster();
    let submit_without_group_a = |stepped: &SteppedCluster| {
        let mut submissions = stepped.submit_honest_reports();
        let extra =
            stepped.get_extra_member().create_submission(stepped.epoch, &[TWO_REPORTER_HOST]);
        stepped.upload_to_groups(&extra, &[GroupId::B, GroupId::C]);
        submissions.push(extra);
        submissions
    };
    let epoch = stepped.epoch;
    submit_without_group_a(stepped);
    group.add_fault(|_, _: &mut Vec<ShardRecord>, components| {
        components.iter_mut().for_each(|blob| flip_bit(blob, SEED_RANGE.start));
    });

    stepped.fail_epoch(AbortReason::LostShares);

    for sender in [GroupId::A, GroupId::B] {
        assert_eq!(group.count_openings(sender, epoch, None), 0, "group {sender}");
    }
    group.remove_faults();
    let submissions = submit_without_group_a(stepped);
    assert_published(&stepped.finish_epoch(), &submissions, &[TWO_REPORTER_HOST]);
}
