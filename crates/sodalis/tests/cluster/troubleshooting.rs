//! Runs the commands of the runbooks for failing epochs, an absent member and a wrongly blocked
//! address, and compares their output with the pages.

use std::fs;
use std::os::unix::fs::symlink;

use nix::sys::signal::Signal;
use sodalis_protocol::Epoch;
use sodalis_sketch::LayoutParameters;

use crate::requirements::find_program;
use crate::support::page::{matches_output, parse_steps, try_shell_script};
use crate::support::{TestCluster, create_probes, wait_until};

const FAILING_EPOCHS: &str = include_str!("../../../../docs/runbooks/failing-epochs.md");
const ABSENT_MEMBER: &str = include_str!("../../../../docs/runbooks/absent-member.md");
const WRONG_BLOCK: &str = include_str!("../../../../docs/runbooks/wrongly-blocked-address.md");
const ADDRESS: &str = "11.0.3.7";
/// With the default endorsement deadline, epochs fail 20 s after a group has stopped.
const SETTINGS: &str = "
timing = { epoch_seconds = 1, upload_offset_ms = 600, seal_deadline_ms = 1800, max_seal_deadline_ms = 2300 }
detection.scan_window_seconds = 1
";

/// Repeats a step of `page` at `process` until it prints what the page shows. Returns whether it succeeded.
fn wait_for_step(
    cluster: &TestCluster,
    (page, heading, index): (&'static str, &'static str, usize),
    process: &str,
    epoch: Epoch,
) -> bool {
    let step = &parse_steps(page)[&(heading, index)];
    let variables = [
        ("NODE", ".".to_owned()),
        ("CONFIG", "config.toml".to_owned()),
        ("API", format!("http://{}", cluster.get_process(process).http_addr)),
        ("TOKEN", "unused-on-loopback".to_owned()),
        ("ADDRESS", ADDRESS.to_owned()),
        ("EPOCH", epoch.to_string()),
    ];
    let directory = cluster.get_process_path(process, "");
    wait_until(&format!("{} prints {}", step.script, step.expected_outputs[0]), || {
        let result = try_shell_script(step.script, &directory, variables.clone());
        let (Ok(output) | Err(output)) = &result;
        eprint!("{output}");
        matches_output(output, step.expected_outputs[0]).then_some(result.is_ok())
    })
}

#[test]
fn runbook_finds_the_group_that_fails_epochs() {
    let mut cluster =
        TestCluster::start_with_settings(SETTINGS, &LayoutParameters::new_minimal(), "");
    let (nodes, epoch) = (["c1", "c2", "c3"], cluster.wait_for_contributors(5).epoch);
    symlink("config.toml", cluster.get_process_path("a1", "aggregator.toml")).unwrap();
    cluster.kill_between_epochs(&nodes);
    assert!(!wait_for_step(&cluster, (FAILING_EPOCHS, "Find the cause", 0), "a1", epoch));
    nodes.iter().for_each(|node| cluster.spawn_process(node, &[]));
    wait_until("the consortium is healthy", || {
        wait_for_step(&cluster, (FAILING_EPOCHS, "Check the recovery", 0), "a1", epoch)
            .then_some(())
    });
}

#[test]
fn runbook_finds_an_absent_member_and_its_late_upload() {
    if find_program("curl").and(find_program("jq")).is_none() {
        return;
    }
    let mut cluster = TestCluster::start_processes("--members 6");
    cluster.wait_for_contributors(6);
    let config_path = cluster.get_process_path("m06", "config.toml");
    let original = fs::read_to_string(&config_path).unwrap();
    let mut config: toml::Table = original.parse().unwrap();
    let late_upload = toml::toml! { upload_offset_ms = 5000 allow_late_upload = true };
    config.insert("submission".to_owned(), late_upload.into());
    let restart_gateway = |cluster: &mut TestCluster, config: &str| {
        cluster.stop_process("m06", Signal::SIGTERM);
        fs::write(&config_path, config).unwrap();
        cluster.restart_process("m06");
    };
    restart_gateway(&mut cluster, &config.to_string());
    let epoch = wait_until("m06 has a submission that a result lacks", || {
        let epoch = cluster.wait_for_contributors(5).epoch;
        cluster.wait_for_result(epoch + 6);
        let submission = cluster.fetch_text("m06", &format!("/v1/submissions/{epoch}"))?;
        submission.contains("excluded").then_some(epoch)
    });
    wait_for_step(&cluster, (ABSENT_MEMBER, "Find the member", 0), "m01", epoch);
    for index in 0..2 {
        assert!(wait_for_step(&cluster, (ABSENT_MEMBER, "Find the cause", index), "m06", epoch));
    }
    restart_gateway(&mut cluster, &original);
    wait_for_step(&cluster, (ABSENT_MEMBER, "Check the result", 0), "m06", epoch);
}

#[test]
fn runbook_unblocks_an_address() {
    let cluster = TestCluster::start_processes("");
    cluster.wait_for_contributors(5);
    let records = [0, 1, 2].map(|index| create_probes(index, ADDRESS, 5));
    let epoch = cluster.publish_records(&records).epoch;
    for (heading, index) in (0..3).map(|it| ("Unblock the address", it)).chain([("Follow up", 0)]) {
        assert!(wait_for_step(&cluster, (WRONG_BLOCK, heading, index), "m01", epoch));
    }
}
