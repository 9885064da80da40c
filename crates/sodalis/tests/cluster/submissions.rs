//! Late, repeated and acknowledged submissions.

use std::io::Write;

use sodalis_protocol::ledger::Status;
use sodalis_protocol::{Epoch, Triple};
use sodalis_submitter::{Submission, SubmissionState};

use crate::requirements::require_or_skip;
use crate::support::{
    TestCluster, TestMember, create_command, create_probes, format_all, list_prefixes, wait_until,
};

/// What m02 to m06 report. 11.0.2.7 has two reporters and 11.0.3.7 has three.
const REPORTED_HOSTS: [&[&str]; 5] =
    [&["11.0.2.7", "11.0.3.7"], &["11.0.2.7", "11.0.3.7"], &["11.0.3.7"], &[], &[]];

/// Returns a cluster in which only m01 still has its gateway, and the other members.
fn start_with_test_members(member_count: usize) -> (TestCluster, Vec<TestMember>) {
    let mut cluster = TestCluster::start_processes(&format!("--members {member_count}"));
    let members = (2..=member_count)
        .map(|number| TestMember::replace_gateway(&mut cluster, &format!("m{number:02}")))
        .collect();
    (cluster, members)
}

/// Returns an epoch in which a submission of `REPORTED_HOSTS` is acknowledged for each of the
/// first five `members`, and those submissions.
fn submit_until_acknowledged(
    cluster: &TestCluster,
    members: &[TestMember],
) -> (Epoch, Vec<Submission>) {
    let mut epoch = Epoch(0);
    wait_until("five submissions of one epoch are acknowledged", || {
        epoch = cluster.get_current_epoch().max(epoch) + 1;
        let submit = |(member, hosts): (&TestMember, &[&str])| {
            let submission = member.create_submission(epoch, hosts);
            (member.upload_submission(&submission).get_state() == SubmissionState::Acknowledged)
                .then_some(submission)
        };
        // A receipt may wait for the epoch's result, so the uploads must be concurrent.
        let submissions: Option<_> = std::thread::scope(|scope| {
            let inputs = members.iter().zip(REPORTED_HOSTS);
            let threads = Vec::from_iter(inputs.map(|input| scope.spawn(move || submit(input))));
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        Some((epoch, submissions?))
    })
}

#[test]
fn a_repeated_submission_is_counted_once() {
    let (cluster, members) = start_with_test_members(6);
    let (epoch, submissions) =
        wait_until("the repetitions arrive before the epoch is final", || {
            let (epoch, submissions) = submit_until_acknowledged(&cluster, &members);
            let repeated = [(); 2].map(|()| members[0].upload_submission(&submissions[0]));
            let reshared = members[0]
                .upload_submission(&members[0].create_submission(epoch, REPORTED_HOSTS[0]));
            // A group has no receipts for an epoch that became final long ago.
            if repeated.iter().chain([&reshared]).any(|record| record.receipts.len() < 3) {
                return None;
            }
            assert_eq!(repeated[0].get_state(), SubmissionState::Acknowledged);
            assert_eq!(repeated[0].receipts, repeated[1].receipts);
            assert_eq!(reshared.get_state(), SubmissionState::Refused);
            Some((epoch, submissions))
        });

    let result = cluster.wait_for_result(epoch);
    assert_eq!(list_prefixes(&result), ["11.0.3.0/24"]);
    let counted = result.contributors.iter().zip(&result.submission_ids);
    let counted_ids: Vec<_> =
        counted.filter(|(name, _)| name.as_str() == "m02").map(|(_, id)| *id).collect();
    assert_eq!(counted_ids, [submissions[0].id]);
}

#[test]
fn a_submission_after_publication_is_refused_and_changes_nothing() {
    let (cluster, members) = start_with_test_members(7);
    let (epoch, _) = submit_until_acknowledged(&cluster, &members);
    let result = cluster.wait_for_result(epoch);

    let record = members[5].upload_submission(&members[5].create_submission(epoch, &["11.0.2.7"]));

    assert_eq!(record.get_state(), SubmissionState::Refused);
    assert_eq!(list_prefixes(&result), ["11.0.3.0/24"]);
    let next_result = cluster.wait_for_result(epoch + 1);
    assert_eq!(cluster.wait_for_result(epoch), result);
    assert_eq!(next_result.previous_hash, result.hash);
    for result in [result, next_result] {
        assert!(!format_all(result.contributors).contains(&"m07".to_owned()));
    }
}

#[test]
fn a_late_gateway_is_refused_and_its_votes_are_not_counted() {
    let mut cluster = TestCluster::start_processes("--members 6");
    cluster.kill_process("m06");
    let config_path = cluster.get_process_path("m06", "config.toml");
    let mut config = std::fs::File::options().append(true).open(&config_path).unwrap();
    writeln!(config, "\n[submission]\nupload_offset_ms = 3000").unwrap();
    for arguments in ["config check", "gateway --config"] {
        let output = create_command(arguments).arg(&config_path).output().unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && error.contains("seal_deadline_ms = 1800"), "{error}");
    }
    writeln!(config, "allow_late_upload = true").unwrap();
    cluster.restart_process("m06");

    let records = [5, 5, 0].map(|count| create_probes(0, "11.0.2.7", count));
    let result = wait_until("m06 misses an epoch in which it has a third vote", || {
        let late_records = [("m06", create_probes(5, "11.0.2.7", 5))];
        let result = cluster.send_continuously(&late_records, || cluster.publish_records(&records));
        (!format_all(&result.contributors).contains(&"m06".to_owned())).then_some(result)
    });

    assert_eq!((result.status, list_prefixes(&result)), (Status::Published, vec![]));
    let state = wait_until("m06 has an answer", || {
        let json = cluster.fetch_text("m06", &format!("/v1/submissions/{}", result.epoch))?;
        let submission: serde_json::Value = serde_json::from_str(&json).unwrap();
        (submission["state"] != "pending").then(|| submission["state"].clone())
    });
    assert_eq!(state, "refused");
    assert_eq!(cluster.wait_for_result(result.epoch).hash, result.hash);
}

#[test]
fn compute_and_listener_threads_of_a_gateway_rank_equally_below_its_io_threads() {
    /// The index of the nice value in `/proc/PID/stat`.
    const NICE_FIELD: usize = 18;
    let cluster = TestCluster::start_processes("");

    let read_thread = |directory: &std::path::Path| {
        let status = std::fs::read_to_string(directory.join("stat")).ok()?;
        let fields: Vec<_> = status.split(' ').collect();
        Some((
            matches!(fields[1], "(compute)" | "(listener)"),
            fields[NICE_FIELD].parse::<i32>().unwrap(),
        ))
    };
    let (_, own_nice) = read_thread("/proc/self".as_ref()).unwrap();
    let tasks = std::fs::read_dir(format!("/proc/{}/task", cluster.get_process("m01").pid));
    let threads: std::collections::BTreeSet<_> =
        tasks.unwrap().filter_map(|task| read_thread(&task.unwrap().path())).collect();
    // The threads of the API and the blocklist have the lowest priority.
    let expected = [(false, 0), (true, 5), (false, 10)];
    assert_eq!(
        threads,
        expected.map(|(is_compute, offset)| (is_compute, (own_nice + offset).min(19))).into()
    );
}

#[test]
fn io_threads_of_a_gateway_have_a_shorter_time_slice_than_its_other_threads() {
    let read_slice = |directory: &std::path::Path| -> Option<u64> {
        let text = std::fs::read_to_string(directory.join("sched")).ok()?;
        let line = text.lines().find(|line| line.starts_with("se.slice"))?;
        line.rsplit(' ').next()?.parse().ok()
    };
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let version: Vec<u32> = release.split('.').map_while(|part| part.parse().ok()).collect();
    let own_slice = read_slice("/proc/self".as_ref()).filter(|_| version >= vec![6, 12]);
    if require_or_skip(own_slice, "Linux 6.12 with se.slice in /proc/self/sched").is_none() {
        return;
    }
    let cluster = TestCluster::start_processes("");
    let tasks = std::fs::read_dir(format!("/proc/{}/task", cluster.get_process("m01").pid));
    let read_thread = |directory: &std::path::Path| {
        let name = std::fs::read_to_string(directory.join("comm")).ok()?;
        let is_short = read_slice(directory)? == 100_000;
        matches!(name.trim(), "compute" | "listener" | "tokio-rt-worker")
            .then_some((name, is_short))
    };
    let threads: std::collections::BTreeSet<_> =
        tasks.unwrap().filter_map(|task| read_thread(&task.unwrap().path())).collect();
    let expected = [("compute\n", false), ("listener\n", false), ("tokio-rt-worker\n", true)];
    assert_eq!(threads, expected.map(|(name, is_short)| (name.to_owned(), is_short)).into());
}

#[test]
fn leaders_killed_after_acknowledging_lose_nothing() {
    let (mut cluster, members) = start_with_test_members(6);
    let (epoch, submissions) = submit_until_acknowledged(&cluster, &members);

    for leader in Triple::ABC.get_groups().map(|group| members[0].find_leader(group)) {
        cluster.kill_process(&leader);
    }

    let result = cluster.wait_for_result(epoch);
    assert_eq!((result.status, result.reason), (Status::Published, None));
    assert_eq!(list_prefixes(&result), ["11.0.3.0/24"]);
    for submission in submissions {
        assert!(result.submission_ids.contains(&submission.id), "{submission:?} is lost");
    }
}
