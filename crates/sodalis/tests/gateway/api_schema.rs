//! The API's responses against its OpenAPI description, and its handling of extreme numbers.

use std::path::Path;
use std::process::Command;

use sodalis_sketch::Vector;

use crate::events::fetch_events;
use crate::requirements::require_or_skip;
use crate::support::*;

/// Returns a gateway with every kind of result, blocklist entry and exemption.
fn start_with_results() -> TestGateway {
    let gateway = TestGateway::start_gateway("blocklist.enforce = true");
    gateway.run_command("allowlist add 11.9.0.0/16 --reason peer").unwrap();
    gateway.withhold_epoch();
    gateway.fail_epoch();
    gateway.publish_sources(vec![
        create_scanner("11.0.0.1"),
        create_flooder("11.0.1.1", &[Vector::Ntp]),
        create_flooder("11.0.2.1", &[]),
        create_scanner("45.0.0.7"),
        create_scanner("2a00:1::1"),
    ]);
    wait_until("the sources have events", || fetch_events(&gateway, "").pop());
    gateway
}

#[test]
#[ignore = "extended: needs the Python environment that `.ci/run check_scripts` creates"]
fn responses_match_the_openapi_description() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let python = Some(root.join("target/python/bin/python")).filter(|path| path.exists());
    let Some(python) = require_or_skip(python, "target/python") else { return };
    let gateway = start_with_results();
    let mut command = Command::new(python);
    command.arg(root.join("scripts/check-openapi.py")).arg(&gateway.url).arg("11.0.0.1");
    capture_output(command.env("SODALIS_API_TOKEN", &gateway.token))
        .unwrap_or_else(|it| panic!("{it}"));
}

#[test]
fn extreme_numbers_cause_no_server_error_and_select_no_earlier_item() {
    let gateway = start_with_results();
    let templates = [
        "/v1/epochs?summary=true&limit=1&after=N",
        "/v1/epochs?summary=true&after=N&limit=N",
        "/v1/epochs/N",
        "/v1/epochs/N/sources",
        "/v1/epochs/latest/sources?offset=N",
        "/v1/submissions/N",
        "/v1/events?after=N",
        "/v1/events?since=N",
        "/v1/blocklist?max_entries=N",
        "/v1/blocklist/entries?offset=N",
        "/v1/explain/11.0.0.1?epochs=N",
    ];
    let numbers: [i128; 9] = [
        -1,
        0,
        1 << 32,
        253_402_207_200,
        (1 << 63) - 1,
        1 << 63,
        (1 << 64) - 2,
        (1 << 64) - 1,
        1 << 64,
    ];
    for template in templates {
        for number in numbers {
            let path = template.replace('N', &number.to_string());
            let (status, body) = gateway.fetch_response(&path);
            assert!(status < 500, "{path}: {status} {body}");
            let is_future = number >= 1 << 32 && template.starts_with("/v1/epochs?");
            assert!(!is_future || status != 200 || body.is_empty(), "{path}: {body}");
        }
    }
}
