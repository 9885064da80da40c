//! Where shares and keys are stored, and for how long.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sodalis_aggregator::peer_api::DeliverMessages;
use sodalis_protocol::ledger::AbortReason;
use sodalis_protocol::{Epoch, GroupId, GroupSet};
use sodalis_submitter::Submission;

use crate::fixtures::{
    ProxiedGroup, SEED_RANGE, SteppedCluster, assert_published, contains_bytes, flip_bit,
    list_files, list_node_names, read_files,
};
use crate::support::{TestCluster, wait_until};

/// Returns the components of `submissions` whose seed, or first explicit bytes, are in any file of
/// `group`, its logs and Raft logs included.
fn list_stored_components(
    cluster: &TestCluster,
    group: GroupId,
    submissions: &[Submission],
) -> Vec<usize> {
    let contents = list_node_names(group)
        .map(|name| read_files(cluster.get_process(&name).data_dir.parent().unwrap()));
    let is_stored = |component: &usize| {
        let mut shards = submissions.iter().flat_map(|submission| &submission.components);
        shards.any(|blobs| {
            contents.iter().any(|bytes| contains_bytes(bytes, &blobs[*component][SEED_RANGE]))
        })
    };
    (0..3).filter(is_stored).collect()
}

#[test]
fn a_group_stores_two_components_and_deletes_them_when_the_epoch_is_final() {
    let mut stepped = SteppedCluster::start_processes();
    let faulty_group = ProxiedGroup::replace_processes(&mut stepped.cluster, GroupId::C);
    for is_failing in [false, true] {
        let mut submissions = stepped.submit_honest_reports();
        for (group, expected) in GroupSet::THREE.into_iter().zip([[0, 1], [1, 2], [0, 2]]) {
            // A certificate does not wait for the disks.
            let stored = wait_until("the group has stored two components", || {
                let stored = list_stored_components(&stepped.cluster, group, &submissions);
                (stored.len() >= 2).then_some(stored)
            });
            assert_eq!(stored, expected);
        }
        let excluded = stepped.get_extra_member().create_submission(stepped.epoch, &[]);
        stepped.upload_to_groups(&excluded, &[GroupId::A]);

        if is_failing {
            // The first message of a session starts with the digest of its context.
            faulty_group
                .add_fault(|_, _: &mut DeliverMessages, payloads| flip_bit(&mut payloads[0], 1));
            stepped.fail_epoch(AbortReason::Disagreement);
        } else {
            assert_published(&stepped.finish_epoch(), &submissions, &[]);
        }

        submissions.push(excluded);
        for group in GroupSet::THREE {
            wait_until(&format!("group {group} has deleted all components"), || {
                list_stored_components(&stepped.cluster, group, &submissions)
                    .is_empty()
                    .then_some(())
            });
        }
    }
}

#[test]
fn a_gateway_deletes_its_outbox_entry_and_keeps_its_files_private() {
    let cluster = TestCluster::start_processes("");
    let data_directory = &cluster.get_process("m01").data_dir;
    let signal_nodes = |signal| {
        for name in ["a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"] {
            kill(Pid::from_raw(cluster.get_process(name).pid as i32), signal).unwrap();
        }
    };
    // Only the shares of a slow upload are stored.
    cluster.wait_for_contributors(5);
    signal_nodes(Signal::SIGSTOP);
    let (epoch, shares) = wait_until("the outbox holds shares", || {
        let mut paths = list_files(&data_directory.join("outbox-v1")).into_iter();
        let path = paths.find(|path| path.extension().is_some_and(|it| it == "shares"))?;
        Some((Epoch(path.file_stem()?.to_str()?.parse().ok()?), fs::read(path).ok()?))
    });

    signal_nodes(Signal::SIGCONT);
    cluster.wait_for_result(epoch);

    let last_seed = &shares[shares.len() - SEED_RANGE.len()..];
    wait_until("the epoch's outbox files and its last seed are on no disk", || {
        let is_of_epoch =
            |path: &std::path::PathBuf| path.file_stem().unwrap() == &*epoch.to_string();
        let has_entry = list_files(&data_directory.join("outbox-v1")).iter().any(is_of_epoch);
        (!has_entry && !contains_bytes(&read_files(cluster.get_path()), last_seed)).then_some(())
    });
    for name in ["a1", "m01"] {
        let process = cluster.get_process(name);
        let mut paths = list_files(&cluster.get_process_path(name, "keys"));
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "key"));
        assert_eq!(paths.len(), 2, "expected a signing key and a TLS key");
        paths.extend(list_files(&process.data_dir).into_iter().chain([process.data_dir.clone()]));
        for path in paths {
            let mode = path.metadata().map_or(0, |metadata| metadata.permissions().mode());
            assert_eq!(mode & 0o077, 0, "{} has mode {mode:o}", path.display());
        }
        let limits = fs::read_to_string(format!("/proc/{}/limits", process.pid)).unwrap();
        let core_limits = limits.lines().find_map(|line| line.strip_prefix("Max core file size"));
        assert_eq!(Vec::from_iter(core_limits.unwrap().split_whitespace()), ["0", "0", "bytes"]);
    }
}
