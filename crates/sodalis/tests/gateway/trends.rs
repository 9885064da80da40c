//! `/v1/trends` and `sodalis report`.

use std::process::Command;

use serde_json::{Value, json};
use sodalis_sketch::{Activity, Findings, Flood, Vector};

use crate::enrichment::{SETTINGS, create_directory};
use crate::requirements::find_program;
use crate::support::*;

/// The first epoch starts this hour.
const FIRST_HOUR: &str = "2027-01-15T08:00:00Z";
const SECOND_HOUR: &str = "2027-01-15T09:00:00Z";

/// In the second hour, AS64501 joins the scanners, and an NTP flood starts.
pub fn publish_two_hours(gateway: &TestGateway) {
    let mut findings = Findings { sources: create_scanners(2), ..Findings::default() };
    findings.activity.probed_ports = vec!["tcp/23".parse().unwrap()];
    gateway.publish_findings(&findings);
    gateway.append_failed_epochs(359);
    findings.sources = create_scanners(4);
    findings.sources.push(create_flooder("2a00:1::1", &[Vector::Ntp]));
    let floods = vec![Flood { vector: Vector::Ntp, min_packets_per_second: 1_000_000 }];
    gateway.publish_findings(&findings);
    findings.activity = Activity { floods, ..Activity::default() };
    gateway.publish_findings(&findings);
    wait_until("the trends have every result", || {
        let (_, body) = gateway.fetch_response("/v1/trends/top?by=port");
        body.contains("\"published_epochs\":3").then_some(())
    });
}

fn start_with_two_hours() -> TestGateway {
    let gateway = TestGateway::start_in(create_directory(), SETTINGS);
    publish_two_hours(&gateway);
    gateway
}

fn select_fields(rows: &Value, names: &[&str]) -> Value {
    let rows = rows.as_array().unwrap().iter();
    rows.map(|row| Value::from_iter(names.iter().map(|&name| row[name].clone()))).collect()
}

#[test]
fn series_and_rankings_state_the_totals_before_and_after_a_restart() {
    let mut gateway = start_with_two_hours();
    for _ in 0..2 {
        for (query, expected) in [
            ("", json!([[1, 1, 2, 2, 0], [2, 2, 10, 5, 0]])),
            ("step=day", json!([[3, 3, 12, 5, 0]])),
            ("port=tcp/23", json!([[1, 1, 0, 0, 0], [2, 1, 0, 0, 0]])),
            ("service=telnet", json!([[1, 1, 2, 2, 0], [2, 2, 8, 4, 0]])),
            ("vector=ntp", json!([[1, 0, 0, 0, 0], [2, 2, 2, 1, 1_000_000]])),
            ("asn=AS64500&until=2027-01-15T09:00Z", json!([[1, 1, 2, 2, 0]])),
        ] {
            let series = gateway.fetch_json(&format!("/v1/trends?since={FIRST_HOUR}&{query}"));
            let names = [
                "published_epochs",
                "epochs",
                "releases",
                "peak_sources",
                "peak_packets_per_second",
            ];
            assert_eq!(select_fields(&series["points"], &names), expected, "{query}");
        }
        let ranking =
            gateway.fetch_json(&format!("/v1/trends/top?by=asn&since={SECOND_HOUR}&limit=1"));
        let rows = select_fields(&ranking["rows"], &["key", "name", "releases"]);
        assert_eq!(rows, json!([["64500", "Example Net", 6]]));
        assert_eq!(ranking["rows"][0]["previous"]["releases"], 2);
        gateway = gateway.restart_gateway(SETTINGS);
    }
    for (query, expected) in [
        ("?port=23", "expected a port such as"),
        ("?port=tcp/23&asn=1", "at most one of"),
        ("?since=1d&until=2d", "expected a time before until"),
        ("?since=yesterday", "expected a time with an offset"),
        ("/top?by=asn&limit=1001", "exceeds 1000"),
    ] {
        let (status, body) = gateway.fetch_response(&format!("/v1/trends{query}"));
        assert!(status == 400 && body.contains(expected), "{query}: {status} {body}");
    }
}

#[test]
fn report_shows_the_changes_in_a_browser_with_names_as_text() {
    let Some(chromium) = find_program("chromium") else { return };
    let gateway = start_with_two_hours();
    let path = gateway.get_path("report.html").display().to_string();
    let error = gateway.run_command(&format!("report --since 9d --until 8d --output {path}"));
    assert_contains(&error.unwrap_err(), "has no published result from");
    gateway.run_command(&format!("report --since {SECOND_HOUR} --output {path}")).unwrap();
    let options = format!(
        "{} {} --headless --no-sandbox --disable-gpu --disable-background-networking \
         --disable-component-update --host-resolver-rules=MAP\t*\t~NOTFOUND --user-data-dir={path}.profile \
         --dump-dom file://{path}",
        TIMEOUT.as_secs(),
        chromium.display()
    );
    let arguments = options.split(' ').map(|argument| argument.replace('\t', " "));
    let page = capture_output(Command::new("timeout").args(arguments)).unwrap();
    for expected in [
        "Scanners of <b>telnet</b> rose from 2 to 4 on average.",
        "<td>ntp</td><td>1</td><td>1</td><td>≥ 1,000,000</td><td>0</td><td class=\"rise\">new</td>",
        "<td>tcp/23</td><td>50%</td><td>100%</td><td class=\"\">-50%</td>",
        "AS64501 <bdi>=cmd|\"A\", &lt;script&gt;alert(1)&lt;/script&gt; /system reboot</bdi>",
    ] {
        assert_contains(&page, expected);
    }
    assert!(["<script", "src=", "href=", "url("].iter().all(|it| !page.contains(it)), "{page}");
}
