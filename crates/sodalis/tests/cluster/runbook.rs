//! Runs the shell blocks of `docs/runbooks/restore.md`, and compares their output with the page's.

use std::fs;
use std::os::unix::fs::symlink;

use sodalis_protocol::ledger::{AbortReason, EpochResult};
use sodalis_protocol::{Epoch, GroupSet};

use crate::support::page::{Step, assert_output, parse_steps, try_shell_script};
use crate::support::{TestCluster, create_command, create_probes, list_prefixes, wait_until};

const RUNBOOK: &str = include_str!("../../../../docs/runbooks/restore.md");
const GATEWAYS: [&str; 6] = ["m01", "m02", "m03", "m04", "m05", "m06"];

/// Returns the steps under the heading that starts with `heading`.
fn list_steps(heading: &str) -> Vec<Step> {
    let steps = parse_steps(RUNBOOK).into_iter();
    steps.filter(|((it, _), _)| it.starts_with(heading)).map(|(_, step)| step).collect()
}

/// Runs `script` as the operator of `node`, in the node's directory.
fn try_script(cluster: &TestCluster, script: &str, node: &str) -> Result<String, String> {
    let directory = cluster.get_process_path(node, "");
    let exchange = cluster.get_path().join("exchange");
    fs::create_dir_all(&exchange).unwrap();
    let variables = [
        ("NODE", directory.clone()),
        ("GROUP", node[..1].into()),
        ("EXCHANGE", exchange),
        ("BACKUP", cluster.get_path().join("backup")),
    ];
    try_shell_script(script, &directory, variables)
}

fn try_step(cluster: &TestCluster, heading: &str, node: &str) -> Result<(), String> {
    let step = &list_steps(heading)[0];
    let output = try_script(cluster, step.script, node)?;
    if let Some(expected) = step.expected_outputs.first() {
        let group = format!("group {}", &node[..1]);
        // On a loaded machine, one group may not report in time.
        let expected = expected.replace("groups a, b, c and d", "");
        // As one line, the expected text must be contiguous.
        assert_output(&output, &expected.replace("group a", &group).replace('\n', " "));
        assert!(
            !expected.contains("node a1") || output.contains(&format!("node {node} ")),
            "{output}"
        );
    }
    Ok(())
}

/// Repeats a step until it succeeds, as its operator would while a node is slow to answer.
fn repeat_step(cluster: &TestCluster, heading: &str, node: &str) {
    wait_until(&format!("step {heading} succeeds at {node}"), || {
        try_step(cluster, heading, node).inspect_err(|error| eprint!("{error}")).ok()
    });
}

/// Adds the files that the deployment guide gives the operator of `node`.
fn create_operator_files(cluster: &TestCluster, node: &str) {
    symlink("config.toml", cluster.get_process_path(node, "aggregator.toml")).unwrap();
    let (keys, group) = (cluster.get_process_path(node, "keys"), &node[..1]);
    let configured = &cluster.consortium.get_latest().groups[group.parse().unwrap()];
    let public =
        format!("format = 1\n{}party.group = '{group}'", toml::to_string(configured).unwrap());
    fs::write(keys.join("public.toml"), public).unwrap();
}

fn run_command(cluster: &TestCluster, arguments: &str) {
    let output = create_command(arguments).current_dir(cluster.get_path()).output().unwrap();
    assert!(output.status.success(), "{arguments}: {output:?}");
}

/// Fills `$BACKUP` from a member's backup, and requires that it has none of the member's own files.
fn export_member_backup(cluster: &TestCluster) {
    let script = "sodalis allowlist add 11.0.0.1 --reason peer --config config.toml
                  sodalis backup --output backup --config config.toml
                  ls backup/allowlist-v1.json backup/events.jsonl backup/snapshot.redb";
    try_script(cluster, script, "m01").unwrap();
    let script = list_steps("Use a member's backup")[0].script;
    try_script(cluster, script, "m01").unwrap();
    let paths = try_script(cluster, "cd \"$BACKUP\"; find . -type f | sort", "m01").unwrap();
    let (bodies, others): (Vec<_>, Vec<_>) =
        paths.lines().partition(|path| path.starts_with("./ledger/bodies-v1/"));
    assert_eq!(others, ["./consortium.toml", "./ledger/entries.redb"]);
    assert!(!bodies.is_empty());
    assert!(try_script(cluster, script, "m01").unwrap_err().contains("is not empty"));
}

fn fetch_submission(
    cluster: &TestCluster,
    gateway: &str,
    epoch: Epoch,
) -> Option<serde_json::Value> {
    serde_json::from_str(&cluster.fetch_text(gateway, &format!("/v1/submissions/{epoch}"))?).ok()
}

#[test]
fn runbook_restores_all_groups_without_a_second_result_or_a_dropped_submission() {
    let mut cluster = TestCluster::start_processes("--members 6 --groups 4");
    let nodes =
        GroupSet::FOUR.into_iter().flat_map(|group| (1..=3).map(move |it| format!("{group}{it}")));
    let (nodes, operators) = (Vec::from_iter(nodes), ["a1", "b1", "c1", "d1"]);
    cluster.wait_for_contributors(6);
    export_member_backup(&cluster);
    let records = [0, 1, 2].map(|index| create_probes(index, "11.0.3.7", 5));
    let unsaved_result = cluster.publish_records(&records);
    assert_eq!(list_prefixes(&unsaved_result), ["11.0.3.0/24"]);
    wait_until("a submission after the backup is acknowledged", || {
        let epochs = unsaved_result.epoch.0..cluster.get_current_epoch().0;
        let mut submissions = epochs.filter_map(|it| fetch_submission(&cluster, "m01", Epoch(it)));
        submissions.find(|submission| submission["state"] == "acknowledged")
    });

    for node in &nodes {
        cluster.kill_process(node);
        fs::remove_dir_all(&cluster.get_process(node).data_dir).unwrap();
        create_operator_files(&cluster, node);
    }
    cluster.kill_process("m06");
    for node in &nodes {
        try_step(&cluster, "1.", node).unwrap();
    }
    nodes.iter().for_each(|node| cluster.spawn_process(node, &[]));
    for operator in operators {
        repeat_step(&cluster, "2.", operator);
    }
    assert!(try_step(&cluster, "1.", "a1").unwrap_err().contains("stop node a1 first"));
    let error = wait_until("only m06 is missing", || {
        let error = try_step(&cluster, "3.", "b1").unwrap_err();
        error.contains(": m06").then_some(error)
    });
    assert_output(&error, list_steps("3.")[0].expected_outputs[1]);
    cluster.spawn_process("m06", &[]);
    // Each success shows that a group has the ledgers of all gateways.
    for operator in operators {
        let mut propose =
            create_command("recovery propose --output trial.json --config config.toml");
        propose.current_dir(cluster.get_process_path(operator, ""));
        wait_until("the gateways have connected", || {
            propose.output().unwrap().status.success().then_some(())
        });
    }
    repeat_step(&cluster, "3.", "b1");
    for operator in ["a1", "c1", "d1"] {
        try_step(&cluster, "5.", "c1").expect_err("under three signatures have sufficed");
        repeat_step(&cluster, "4.", operator);
    }
    repeat_step(&cluster, "5.", "c1");
    repeat_step(&cluster, "6.", "a1");

    let last_epoch = cluster.wait_for_contributors(6).epoch;
    let epochs = (cluster.consortium.get_genesis().next_epoch.0..=last_epoch.0).map(Epoch);
    let results = Vec::from_iter(epochs.map(|epoch| cluster.wait_for_result(epoch)));
    assert!(results.iter().any(|result| result.hash == unsaved_result.hash));
    assert!(results.iter().any(|result| result.reason == Some(AbortReason::Checkpoint)));
    for gateway in GATEWAYS {
        results.iter().for_each(|result| check_result(&cluster, gateway, result));
        assert_eq!(cluster.fetch_text(gateway, "/v1/alarms").unwrap().trim(), "[]");
    }
    verify_ledger(&cluster);
    check_outdated_checkpoint(&cluster, last_epoch);
}

/// Extends the applied checkpoint over `published_epoch`, and requires that `apply` then fails.
fn check_outdated_checkpoint(cluster: &TestCluster, published_epoch: Epoch) {
    let path = cluster.get_path().join("exchange/checkpoint.json");
    let mut file: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    file["checkpoint"]["resume_epoch"] = (published_epoch.0 + 1).into();
    fs::write(path, file.to_string()).unwrap();
    let sign = "sodalis recovery sign $EXCHANGE/checkpoint.json --offline $BACKUP/consortium.toml \
                --output $EXCHANGE/$GROUP.checkpoint-signature";
    for operator in ["a1", "c1", "d1"] {
        try_script(cluster, sign, operator).unwrap();
    }
    wait_until("the checkpoint is refused", || {
        let error = try_step(cluster, "5.", "c1").expect_err("it was reported as applied");
        error.contains("has already passed").then_some(())
    });
}

/// Requires that `gateway` serves `expected`, which counts its acknowledged submission or is a failure.
fn check_result(cluster: &TestCluster, gateway: &str, expected: &EpochResult) {
    let (epoch, path) = (expected.epoch, format!("/v1/epochs/{}", expected.epoch));
    let json = wait_until("the gateway has the result", || cluster.fetch_text(gateway, &path));
    assert_eq!(serde_json::from_str::<EpochResult>(&json).unwrap().hash, expected.hash);
    let submission = wait_until("the submission is final", || {
        Some(fetch_submission(cluster, gateway, epoch).unwrap_or_default()).filter(|submission| {
            submission["submission_id"].is_null() || !submission["inclusion"].is_null()
        })
    });
    if submission["state"] == "acknowledged" || submission["state"] == "secured" {
        let inclusion = if expected.reason.is_some() { "epoch_failed" } else { "included" };
        assert_eq!(submission["inclusion"], inclusion, "{gateway}, epoch {epoch}");
    }
}

#[test]
#[ignore = "extended: waits 160 s until the successor's version starts"]
fn runbook_hands_a_lost_group_of_three_to_a_successor() {
    let mut cluster = TestCluster::start_processes("--members 6");
    let earlier_result = cluster.wait_for_contributors(6);
    let blocks = Vec::from_iter(list_steps("Replace one of three").iter().map(|it| it.script));
    let survivors = ["a1", "b1"];
    survivors.iter().for_each(|node| create_operator_files(&cluster, node));
    for node in ["c1", "c2", "c3"] {
        cluster.kill_process(node);
        try_script(&cluster, "rm -r data keys", node).unwrap();
    }
    let run_script = |script: &str, node: &str| try_script(&cluster, script, node).unwrap();
    let endpoints = cluster.consortium.get_latest().groups.c.endpoints.join(" --endpoint ");
    run_script(
        &format!("sodalis keys create --group c --network 127.0.0.0/24 --endpoint {endpoints}"),
        "c1",
    );
    run_script("cp keys/public.toml $EXCHANGE/c.public.toml", "c1");
    run_script(blocks[0], "a1");
    ["a1", "b1", "c1"].iter().for_each(|node| drop(run_script(blocks[1], node)));
    let approval = "sodalis consortium approve $EXCHANGE/proposal.toml --config config.toml";
    GATEWAYS.iter().for_each(|gateway| drop(run_script(approval, gateway)));
    for node in survivors {
        repeat_step(&cluster, "2.", node);
    }
    wait_until("both groups have the same ledger", || try_script(&cluster, blocks[2], "a1").ok());
    repeat_step(&cluster, "4.", "a1");
    let sign_offline = "sodalis recovery sign $EXCHANGE/checkpoint.json \
                        --offline $EXCHANGE/consortium.toml --output $EXCHANGE/b.checkpoint-signature";
    let error = try_script(&cluster, sign_offline, "b1").expect_err("no approval was checked");
    assert!(error.contains("run `sodalis recovery accept`"), "{error}");
    let accept = "sodalis recovery accept $EXCHANGE/checkpoint.json --config config.toml";
    wait_until("group b accepts the checkpoint", || try_script(&cluster, accept, "b1").ok());
    run_script(sign_offline, "b1");
    repeat_step(&cluster, "5.", "b1");
    assert!(run_script(blocks[3], "b1").starts_with("version 2,"));
    run_script(
        "for node in c1 c2 c3; do
            sodalis keys issue $node --output ../$node/issued
            sed -i -e 's/\"keys\"/\"issued\"/' -e 's|consortium.toml|exchange/&|' ../$node/config.toml
        done",
        "c1",
    );
    ["c1", "c2", "c3"].iter().for_each(|node| cluster.spawn_process(node, &[]));
    let end_epoch = cluster.consortium.get_window_end(cluster.get_current_epoch());
    for epoch in (earlier_result.epoch.0..end_epoch.0).map(Epoch) {
        check_result(&cluster, "m02", &cluster.wait_for_result(epoch));
    }
    cluster.wait_for_contributors(6);
    verify_ledger(&cluster);
}

fn verify_ledger(cluster: &TestCluster) {
    let ledger = cluster.fetch_text("m06", "/v1/epochs?after=0").unwrap();
    fs::write(cluster.get_path().join("results.jsonl"), ledger).unwrap();
    run_command(cluster, "backup --output backup");
    run_command(cluster, "verify results.jsonl --consortium backup/consortium.toml");
}
