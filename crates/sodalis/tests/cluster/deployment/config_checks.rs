//! The start, a reload and `config check` refuse the same files. No group runs.

use std::fs;
use std::time::Duration;

use nix::sys::signal::Signal;

use super::commands::set_up_operators;
use super::guide::{Guide, NODE_DATA_DIRECTORY};
use crate::support::wait_until;

fn assert_refusal(guide: &Guide, party: &str, arguments: &str, cause: &str) {
    let result = guide.try_script(party, &format!("timeout 60 sodalis {arguments}"), &[]);
    assert!(
        result.as_ref().is_err_and(|it| it.contains(cause)),
        "{arguments}, {cause}: {result:?}"
    );
}

#[test]
fn start_reload_and_check_refuse_the_same_gateway_files() {
    let mut guide = set_up_operators();
    let (path, host) = (guide.get_path("m1/gateway/gateway.toml"), guide.get_host(101));
    let valid = fs::read_to_string(&path).unwrap().replace("127.0.0.1:", &format!("{host}:"));
    let create_tokens = "umask 077; echo short > short; echo 0123456789abcdef > token";
    guide.try_script("m1/gateway", create_tokens, &[]).unwrap();
    let without_collector = valid.split("[collector]").next().unwrap();
    let prepend = |lines: &str| format!("{lines}\n{valid}");
    let cases = [
        (valid.replace("198.18.0.0/16", "198.19.0.0/16"), "outside address_space"),
        (prepend("upload_mbit_per_second = 1"), "upload_mbit_per_second is 1"),
        (prepend("submission.upload_offset_ms = 3000"), "upload_offset_ms is 3000"),
        (prepend(&format!("collector_listen = '{host}:7480'")), "are both"),
        (without_collector.to_owned(), "has no collector"),
        (format!("{without_collector}collector.listen = ['192.0.2.1:2055']"), "exporters is empty"),
        (prepend("api_read_token_file = 'short'"), "an API token is one line"),
        (prepend("api_token_file = 'token'\napi_read_token_file = 'token'"), "the same token"),
        (prepend("webhooks = [{ url = 'http://127.0.0.1:1', token_file = 'typo' }]"), "typo"),
        (prepend("blocklist.outputs = [{ format = 'text', path = 'typo/a' }]"), "does not exist"),
        (valid.replace("\"keys\"", "'typo'"), "typo"),
        (valid.replace("\"consortium.toml\"", "'typo.toml'"), "typo.toml"),
    ];
    for (text, cause) in &cases {
        fs::write(&path, text).unwrap();
        assert_refusal(&guide, "m1/gateway", "config check gateway.toml", cause);
        // Without a group, the start waits 10 s for a version that allows the deadline.
        if !cause.starts_with("upload_offset_ms") {
            assert_refusal(&guide, "m1/gateway", "gateway --config gateway.toml", cause);
        }
    }

    fs::write(&path, &valid).unwrap();
    fs::write(path.with_file_name("valid.toml"), &valid).unwrap();
    guide.start_service("gateway", "m1/gateway");
    let reload = "sodalis reload --config valid.toml";
    wait_until("the gateway reloads", || guide.try_script("m1/gateway", reload, &[]).ok());
    for (text, cause) in &cases {
        fs::write(&path, text).unwrap();
        assert_refusal(&guide, "m1/gateway", "reload --config valid.toml", cause);
    }
}

#[test]
fn node_refuses_the_data_directory_of_another_group() {
    let mut guide = set_up_operators();
    let hosts = [1, 2, 3].map(|machine| guide.get_host(machine));
    for (group, node) in [("a", "a1"), ("b", "b1")] {
        let variables = [
            ("GROUP", group),
            ("NODE", node),
            ("HOST", &hosts[0]),
            ("HOST1", &hosts[0]),
            ("HOST2", &hosts[1]),
            ("HOST3", &hosts[2]),
        ];
        guide.run_block(group, ("Set up a node", 0), &variables);
    }
    guide.start_service("aggregator", "a/a1");
    guide.wait_for_text((1, 7401), "/metrics", None);
    guide.stop_service("a/a1", Signal::SIGKILL);
    fs::rename(guide.get_path("a/a1").join(NODE_DATA_DIRECTORY), guide.get_path("b/b1/data"))
        .unwrap();
    for arguments in ["config check aggregator.toml", "aggregator --config aggregator.toml"] {
        assert_refusal(&guide, "b/b1", arguments, "has the data of group a, not of group b");
    }
}

#[test]
fn collector_takes_up_a_renewed_certificate() {
    let mut guide = set_up_operators();
    let host = guide.get_host(1);
    let issue_certificate = "sodalis keys issue edge1 --collector --output edge1/keys";
    guide.try_script("m1", issue_certificate, &[]).unwrap();
    let config = format!(
        "gateway = '{host}:1'\nconsortium = '../consortium.toml'\nkey_directory = 'keys'\n\
         data_directory = 'data'\nhttp_listen = '{host}:7481'\ncollector.listen = ['{host}:2055']"
    );
    fs::write(guide.get_path("m1/edge1/collector.toml"), config).unwrap();
    guide.start_service("collector", "m1/edge1");
    let read_expiry = || {
        let metrics = guide.wait_for_text((1, 7481), "/metrics", None);
        let find_value = |line: &str| {
            line.strip_prefix("sodalis_certificate_expiry_timestamp_seconds ")?.parse::<u64>().ok()
        };
        metrics.lines().find_map(find_value).unwrap()
    };
    let first_expiry = read_expiry();
    // An expiry has whole seconds.
    std::thread::sleep(Duration::from_millis(1100));
    guide.try_script("m1", issue_certificate, &[]).unwrap();
    wait_until("the certificate expires later", || (read_expiry() > first_expiry).then_some(()));
}
