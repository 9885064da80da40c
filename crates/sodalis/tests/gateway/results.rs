//! The endpoints for results, and access to the API.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use serde_json::Value;
use sodalis_gateway::GatewayConfig;
use sodalis_protocol::ledger::EpochResult;
use sodalis_sketch::{Source, Vector};

use crate::support::*;

#[test]
fn served_results_form_the_signed_chain() {
    let gateway = TestGateway::start_gateway("");
    assert_eq!(gateway.fetch_response("/v1/epochs/latest").0, 404);
    assert_eq!(gateway.fetch_text("/v1/epochs"), "");
    gateway.publish_sources(vec![create_scanner("11.0.0.1")]);
    gateway.fail_epoch();
    let last_epoch = gateway.withhold_epoch();

    let (text, consortium) = (gateway.fetch_text("/v1/epochs"), &gateway.keys.consortium);
    let (lines, mut head) = (Vec::from_iter(text.split_inclusive('\n')), consortium.get_genesis());
    for line in &lines {
        let result: EpochResult = serde_json::from_str(line).unwrap();
        head.advance_to_entry(&result.into_entry(consortium).unwrap(), consortium).unwrap();
    }
    assert_eq!(head.next_epoch, last_epoch + 1);
    assert_eq!(gateway.fetch_text("/v1/epochs/latest"), lines[2]);
    assert_eq!(gateway.fetch_text(&format!("/v1/epochs/{FIRST_EPOCH}")), lines[0]);
    assert_eq!(gateway.fetch_text(&format!("/v1/epochs?after={FIRST_EPOCH}&limit=1")), lines[1]);
    assert_eq!(gateway.fetch_text(&format!("/v1/epochs?after={last_epoch}")), "");
    assert_eq!(gateway.fetch_response(&format!("/v1/epochs/{}", last_epoch + 1)).0, 404);
    assert_eq!(gateway.fetch_response("/v1/epochs/yesterday").0, 400);
}

#[test]
fn every_view_of_a_result_names_its_window_gaps() {
    let gateway = TestGateway::start_gateway("");
    gateway.withhold_epoch();
    for path in ["latest", "latest?summary=true", "latest/sources"] {
        let result = gateway.fetch_json(&format!("/v1/epochs/{path}"));
        assert_eq!(result["partial_contributors"], serde_json::json!(["m02"]), "{path}");
        assert_eq!(result["window_gap_contributors"], serde_json::json!(["m03"]), "{path}");
    }
}

#[test]
fn stream_resumes_after_the_last_event_and_stays_live() {
    let gateway = TestGateway::start_gateway("");
    gateway.fail_epoch();
    gateway.publish_sources(vec![create_scanner("11.0.0.1")]);
    let open_stream = |path, headers| {
        let reader =
            BufReader::new(gateway.send_with_token(path, headers).into_body().into_reader());
        reader.lines().map(Result::unwrap).filter(|line| line.len() > 1)
    };
    let headers = [("Last-Event-ID", &*FIRST_EPOCH.to_string())];
    let (mut resumed, mut live) =
        (open_stream("/v1/stream", &headers), open_stream("/v1/stream?summary=true", &[]));
    assert_eq!(resumed.next().unwrap(), format!("id: {}", FIRST_EPOCH + 1));
    assert_contains(&resumed.next().unwrap(), "11.0.0.1/32");

    let expected = format!("id: {}", gateway.publish_sources(Vec::new()));
    assert_eq!((resumed.next().unwrap(), live.next().unwrap()), (expected.clone(), expected));
    let summary: Value = serde_json::from_str(&live.next().unwrap()["data: ".len()..]).unwrap();
    assert!(summary["status"] == "published" && summary["sources"].is_null(), "{summary}");
}

#[test]
fn sources_are_filtered_ordered_and_paged() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(vec![
        create_scanner("11.0.0.1"),
        Source { min_members: 5, ..create_scanner("11.0.1.1") },
        create_flooder("11.1.0.1", &[Vector::Ntp]),
        create_scanner("2a00:1::1"),
    ]);
    for (query, expected) in [
        ("search=11.0", &["11.0.0.0/24", "11.0.1.0/24"][..]),
        ("search=11.0.1.200", &["11.0.1.0/24"]),
        ("search=::ffff:11.0.1.0/120", &["11.0.1.0/24"]),
        ("search=2a00:1::9", &["2a00:1::/48"]),
        ("search=12.0.0.0/8", &[]),
        ("kind=flood", &["11.1.0.0/24"]),
        ("vector=dns", &[]),
        ("min_members=5", &["11.0.1.0/24"]),
        ("service=telnet&offset=2", &["2a00:1::/48"]),
        ("order=weight&limit=2", &["11.0.1.0/24", "11.0.0.0/24"]),
    ] {
        let page = gateway.fetch_json(&format!("/v1/epochs/latest/sources?{query}"));
        let prefixes = page["sources"].as_array().unwrap().iter().map(|source| &source["prefix"]);
        assert_eq!(Vec::from_iter(prefixes), expected, "query={query}");
    }
    for query in ["search=x", "limit=1001", "kind=other", "serch=11"] {
        assert_eq!(gateway.fetch_response(&format!("/v1/epochs/latest/sources?{query}")).0, 400);
    }
}

#[test]
fn token_guards_every_documented_path_except_health() {
    let gateway = TestGateway::start_gateway("");
    let description =
        gateway.send_request("/openapi.yaml", &[]).into_body().read_to_string().unwrap();
    let paths = description.lines().filter_map(|line| line.strip_prefix("  /")?.strip_suffix(':'));
    let paths: Vec<_> = paths.map(|path| format!("/{}", path.replace(['{', '}'], ""))).collect();
    assert_eq!(paths.len(), 28);
    for path in &paths {
        let expected = if path == "/healthz" { 200 } else { 401 };
        for headers in [&[][..], &[("Authorization", "Bearer token-for-tests-012345678")]] {
            assert_eq!(gateway.send_request(path, headers).status(), expected, "path={path}");
        }
    }
    let authorization = format!("Bearer {}", gateway.token);
    assert_eq!(
        gateway.send_request("/metrics", &[("Authorization", &authorization)]).status(),
        200
    );
    assert_eq!(gateway.run_command("allowlist list"), Ok(String::new()));
}

#[test]
fn read_only_token_changes_nothing() {
    let gateway = TestGateway::start_gateway("api_read_token_file = 'token'");
    gateway.run_command("allowlist add 11.0.0.1 --reason customer").unwrap();
    for path in ["/metrics", "/v1/status", "/v1/allowlist"] {
        assert_eq!(gateway.send_request(path, &[("X-Api-Key", TOKEN)]).status(), 200);
    }
    let settings = gateway.read_file("gateway.toml").replace("api_read_token", "api_token");
    std::fs::write(gateway.get_path("gateway.toml"), settings).unwrap();
    for arguments in ["add 0.0.0.0/0 --reason all", "remove 11.0.0.1"] {
        let error = gateway.run_command(&format!("allowlist {arguments}")).unwrap_err();
        assert_contains(&error, "this token is read-only");
    }
    assert_eq!(
        gateway.run_command("allowlist list").unwrap(),
        "11.0.0.1/32 (permanent): customer\n"
    );
}

#[test]
fn default_token_is_random_private_and_kept_across_restarts() {
    let gateway = TestGateway::start_gateway("");
    let mode = gateway.get_path("data/api-token").metadata().unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o600);
    let token = gateway.token.clone();
    assert_ne!(TestGateway::start_gateway("").token, token);
    let gateway = gateway.restart_gateway("");
    assert_eq!(gateway.send_request("/v1/status", &[("X-Api-Key", &token)]).status(), 200);

    let gateway = gateway.restart_gateway("api_token_file = \"token\"");
    for (token, expected) in [(token.as_str(), 401), (TOKEN, 200)] {
        assert_eq!(gateway.send_request("/v1/status", &[("X-Api-Key", token)]).status(), expected);
    }
}

#[test]
fn api_without_a_token_is_for_loopback_only() {
    let gateway = TestGateway::start_gateway("allow_unauthenticated_api = true");
    for (host, expected) in [("localhost:80", 200), ("[::1]:80", 200), ("rebound.example", 403)] {
        assert_eq!(gateway.send_request("/v1/status", &[("Host", host)]).status(), expected);
    }
    let path = gateway.get_path("gateway.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    for (invalid_text, expected) in [
        (text.replacen("127.0.0.1", "0.0.0.0", 1), "needs a loopback address"),
        (format!("{text}\napi_token_file = \"token\""), "not both"),
    ] {
        std::fs::write(&path, invalid_text).unwrap();
        assert_contains(&format!("{:#}", GatewayConfig::read_file(&path).unwrap_err()), expected);
    }
}

#[test]
fn labelled_counters_start_at_zero() {
    let metrics = TestGateway::start_gateway("").fetch_text("/metrics");
    assert_contains(&metrics, "sodalis_gateway_results_total{status=\"failed\"} 0\n");
    assert_contains(&metrics, "sodalis_gateway_submissions_total{state=\"refused\"} 0\n");
}

#[test]
fn token_is_accepted_as_a_basic_password_for_reading_only() {
    let gateway = TestGateway::start_gateway("api_token_file = 'token'");
    gateway.publish_sources(create_scanners(1));
    // They encode `firewall:` followed by the token, and by `wrong`.
    let [valid, invalid] =
        ["Basic ZmlyZXdhbGw6dG9rZW4tZm9yLXRlc3RzLTAxMjM0NTY3ODk=", "Basic ZmlyZXdhbGw6d3Jvbmc="];
    let path = "/v1/blocklist?format=text";
    assert_eq!(gateway.send_request(path, &[("Authorization", valid)]).status(), 200);
    for credentials in [invalid, "Basic !", "Basic"] {
        let response = gateway.send_request(path, &[("Authorization", credentials)]);
        assert_eq!(response.status(), 401);
        assert_contains(response.headers()["www-authenticate"].to_str().unwrap(), "Basic realm=");
    }
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let removal = agent.delete(format!("{}/v1/allowlist/11.0.0.1", gateway.url));
    let result = removal.header("Authorization", valid).call();
    assert!(matches!(result, Err(ureq::Error::StatusCode(401))), "{result:?}");
}

#[test]
fn parameter_that_a_path_does_not_support_is_refused_by_name() {
    let gateway = TestGateway::start_gateway("");
    let epoch = gateway.publish_sources(create_scanners(1));
    let paths = format!(
        "status epochs epochs/latest epochs/latest/sources epochs/latest/sources.csv stream events \
         events/stream submissions/{epoch} alarms blocklist blocklist/entries allowlist \
         explain/11.0.0.1 history/11.0.0.1 misp/manifest.json trends trends/top"
    );
    for path in paths.split_whitespace() {
        let (status, body) = gateway.fetch_response(&format!("/v1/{path}?snice=2027-01-15"));
        assert!(status == 400 && body.contains("snice"), "/v1/{path} answered {status}");
    }
    assert_eq!(gateway.fetch_response("/v1/history/11.0.0.1?since=2027-01-15").0, 400);
}

#[test]
fn event_stream_waits_with_status_200_while_the_groups_are_unreachable_after_a_restart() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(create_scanners(1));
    let gateway = gateway.restart_after_change("", Groups::Silent, |_| {});
    let response = gateway.send_with_token("/v1/events/stream?since=2027-01-15T08:00:15Z", &[]);
    assert_eq!(response.status(), 200);
    assert_eq!(response.headers()["content-type"], "text/event-stream");
}

#[test]
fn command_whose_output_is_closed_or_full_ends_without_a_panic() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(create_scanners(1));
    let config = format!("--config={}", gateway.get_path("gateway.toml").display());
    let run_command = |arguments: &[&str], stdout: Stdio| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_sodalis"));
        let output = command.args(arguments).stdout(stdout).output().unwrap();
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    };
    for arguments in [
        &["explain", "11.0.0.1", &config][..],
        &["allowlist", "add", "11.0.0.9", "--reason=audit", &config],
        &["completions", "bash"],
    ] {
        let closed_pipe = std::io::pipe().unwrap().1;
        assert_eq!(run_command(arguments, closed_pipe.into()), (Some(141), String::new()));
        let full_device = std::fs::File::options().write(true).open("/dev/full").unwrap();
        let (exit_code, error) = run_command(arguments, full_device.into());
        assert!(exit_code == Some(1) && error.starts_with("error: cannot write"), "{error}");
    }
}
