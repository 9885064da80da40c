//! The dashboard in headless Chromium. `dashboard/test/scenarios.js` has the assertions.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use sodalis_generator::FlowRecord;
use sodalis_sketch::{Activity, Findings, Flood, Role, Vector};

use crate::blocklist::wait_for_value;
use crate::flood_accuracy::{create_ordinary_record, run_interrupted_flood, run_mixed_floods};
use crate::missed_changes::miss_flood;
use crate::own_floods::{create_shared_flood, run_until_flooded, wait_for_flood_events};
use crate::own_sources::create_own_scanners;
use crate::requirements::{find_program, require_or_skip};
use crate::support::*;
use crate::{enrichment, trends};

/// Starts a gateway with `settings`, lets `prepare` fill it, and runs the browser's `scenario`.
fn run_scenario(scenario: &str, settings: &str, prepare: impl FnOnce(&mut TestGateway)) {
    run_with_restart(scenario, settings, |mut gateway| {
        prepare(&mut gateway);
        gateway
    });
}

/// Like [`run_scenario`], but `prepare` may replace the gateway.
fn run_with_restart(
    scenario: &str,
    settings: &str,
    prepare: impl FnOnce(TestGateway) -> TestGateway,
) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../sodalis-gateway/dashboard");
    let has_packages = directory.join("node_modules").is_dir().then_some(());
    let browser = require_or_skip(has_packages, "`npm ci` in crates/sodalis-gateway/dashboard")
        .and_then(|()| find_program("node"))
        .and_then(|_| find_program("chromium"));
    let Some(browser) = browser else { return };
    let gateway = prepare(TestGateway::start_in(enrichment::create_directory(), settings));

    let mut command = Command::new("node");
    command.arg(directory.join("test/browse.js")).arg(browser).args([
        &gateway.url,
        &gateway.token,
        scenario,
    ]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    for step in BufReader::new(child.stdout.take().unwrap()).lines() {
        match &*step.unwrap() {
            "publish" => drop(gateway.publish_sources(create_scanners(30))),
            "withhold" => drop(gateway.withhold_epoch()),
            "fail" => drop(gateway.fail_epoch()),
            "flood" => run_until_flooded(&gateway, 5, Some(&create_shared_flood(Vector::Syn))),
            "share flood" => drop(gateway.publish_findings(&create_shared_flood(Vector::Ntp))),
            "share flooder" => drop(gateway.publish_findings(&Findings {
                sources: vec![create_flooder("13.0.0.1", &[Vector::Ntp])],
                ..create_shared_flood(Vector::Ntp)
            })),
            "stall" => gateway.set_time(gateway.intake.get_status().epoch.unwrap() + 1, 45),
            "end flood" => run_until_flooded(&gateway, 0, None),
            "count records" => {
                gateway.detect_in_records(&[&[create_ordinary_record()]]);
                gateway.publish_sources(Vec::new());
            }
            "send record" => {
                gateway.send_records(&[FlowRecord { packets: 1, ..create_flood_record() }])
            }
            "wait" => gateway.set_time(FIRST_EPOCH, 3600),
            step => panic!("unknown step {step:?}"),
        }
        writeln!(child.stdin.as_ref().unwrap()).unwrap();
    }
    assert!(child.wait().unwrap().success(), "the scenario {scenario} failed");
}

fn create_flood_record() -> FlowRecord {
    let record = FlowRecord::new_udp([11, 0, 0, 1].into(), [198, 18, 0, 1].into(), 123, 50_000);
    FlowRecord { packets: 1000, ..record }
}

/// Publishes three hosts and a flood, a failed epoch, and then 30 other scanners.
fn publish_three_epochs(gateway: &mut TestGateway) {
    let hosts = ["12.0.0.7/32", "12.0.0.8/32", "12.0.0.9/32"].map(|host| host.parse().unwrap());
    let floods = vec![Flood { vector: Vector::Ntp, min_packets_per_second: 100_000 }];
    gateway.publish_findings(&Findings {
        sources: vec![create_scanner("12.0.0.7").select_hosts(|_| false).with_hosts(hosts)],
        activity: Activity { floods, ..Activity::default() },
        ..Findings::default()
    });
    gateway.fail_epoch();
    gateway.publish_sources(create_scanners(30));
}

#[test]
fn outbreak_is_browsed_while_the_gateway_is_cut_off() {
    run_scenario("browseOutbreak", "", |gateway| {
        let mut sources = create_scanners(1_000_000);
        sources[0] = create_flooder("11.0.0.1", &[Vector::Ntp]);
        sources[1000..].iter_mut().for_each(|source| *source = source.select_hosts(|_| false));
        gateway.publish_sources(sources);
        wait_until("the member detects the flood", || {
            gateway.send_records(&[create_flood_record()]);
            gateway.close_own_epoch();
            gateway.intake.get_status().evidence.flooded_destinations.first().map(drop)
        });
    });
}

#[test]
fn address_has_a_verdict_and_can_be_exempted() {
    run_scenario("lookUpAndExempt", "", publish_three_epochs);
}

#[test]
fn views_survive_reloads_and_work_with_a_keyboard_and_a_phone() {
    run_scenario("navigateViews", "", publish_three_epochs);
}

#[test]
fn failures_are_named_at_the_top_and_the_page_recovers() {
    let output = "{ format = 'text', path = 'list', command = ['false'] }";
    run_scenario(
        "showFailures",
        &format!("blocklist = {{ enforce = true, outputs = [{output}] }}"),
        |gateway| {
            gateway.publish_sources(["11.0.0.1", "45.0.3.4"].map(create_scanner).into());
            gateway.send_records(&[create_flood_record()]);
        },
    );
}

#[test]
fn focused_button_stays_with_its_host_when_the_rows_move() {
    run_scenario("keepFocusOnHost", "", |gateway| {
        gateway.publish_sources(vec![create_scanner("11.0.5.1")]);
    });
}

#[test]
fn replacing_or_very_wide_exemption_needs_consent() {
    run_scenario("confirmRiskyExemptions", "", |gateway| {
        for prefix in ["11.0.0.1", "2a00:1::/64"] {
            gateway.run_command(&format!("allowlist add {prefix} --reason contract")).unwrap();
        }
    });
}

#[test]
fn page_beyond_the_end_of_a_list_becomes_its_last_page() {
    run_scenario("emptyLastPage", "", |gateway| {
        let hosts = (0..30).map(|index| format!("12.0.{index}.1"));
        gateway.publish_sources(hosts.map(|host| create_scanner(&host)).collect());
        for index in 1..=13 {
            gateway.run_command(&format!("allowlist add 11.0.0.{index} --reason test")).unwrap();
        }
    });
}

#[test]
fn table_with_selected_text_keeps_its_own_caption() {
    run_scenario("selectTableText", "", publish_three_epochs);
}

#[test]
fn lookup_without_a_gateway_does_not_show_the_previous_answer() {
    run_scenario("lookUpWithoutGateway", "", publish_three_epochs);
}

#[test]
fn lost_node_and_one_missing_group_of_four_are_warnings() {
    run_scenario("showGroups", "", publish_three_epochs);
}

#[test]
fn first_screen_of_a_phone_and_the_timeline_follow_floods() {
    run_scenario("followFloods", "", |_| {});
}

#[test]
fn own_hosts_are_listed_and_exported() {
    run_scenario("exportOwnHosts", "", |gateway| {
        gateway.publish_sources([create_own_scanners(3), create_scanners(30)].concat());
    });
}

#[test]
fn origins_are_text_and_can_be_searched() {
    run_scenario("searchByOrigin", enrichment::SETTINGS, |it| enrichment::publish_scanners(it));
}

#[test]
fn trends_have_a_ranking_and_a_chart_for_each_subject_and_period() {
    run_scenario("browseTrends", enrichment::SETTINGS, |it| trends::publish_two_hours(it));
}

#[test]
fn failed_reload_is_named_at_the_top() {
    run_scenario("showFailedReload", "", |gateway| {
        gateway.publish_sources(Vec::new());
        gateway.write_settings("[[webhooks]]\nurl = 'http://127.0.0.1/'\ntemplate = '{'");
        let request = ureq::post(format!("{}/v1/reload", gateway.url)).config().proxy(None).build();
        request.header("X-Api-Key", &gateway.token).send_empty().unwrap_err();
    });
}

#[test]
fn slow_scanners_are_marked_and_the_detectable_rate_is_stated() {
    run_scenario("showSlowScans", "", |gateway| {
        gateway.add_version(FIRST_EPOCH + 1, |it| it.detection.slow_scan_window_seconds = 3600);
        gateway.publish_sources(Vec::new());
        let mut source = create_scanner("11.0.0.1");
        source.add_host("11.0.0.2/32".parse().unwrap(), [Role::SlowScanner].into_iter().collect());
        let findings = Findings { sources: vec![source], ..Findings::default() };
        let probe = FlowRecord::new_tcp_syn([11, 0, 0, 2].into(), [198, 18, 128, 1].into(), 23);
        wait_until("the member has a probe in the slow window", || {
            gateway.run_epoch(&[probe], Some(&findings));
            gateway.intake.get_status().evidence.scan_sensitivity.as_ref()?.slow_packets_per_second
        });
    });
}

#[test]
fn not_flooded_needs_a_whole_epoch_and_recent_records() {
    run_scenario("requireFlowRecords", "", |_| {});
}

#[test]
fn routine_changes_displace_no_flood_and_further_ones_can_be_shown() {
    run_scenario("showMoreChanges", "", |gateway| {
        run_until_flooded(gateway, 1, None);
        wait_for_flood_events(gateway, 1);
        for count in 1..=55 {
            gateway.publish_sources(create_scanners(count));
            gateway.wait_for_store();
        }
    });
}

#[test]
fn stop_keeps_the_own_reports_of_its_last_epochs() {
    run_with_restart("countOwnReports", "", |gateway| {
        report_many_sources(&gateway);
        gateway.prepare_exit().unwrap();
        gateway.restart_gateway("")
    });
}

#[test]
fn crash_keeps_the_own_reports_of_its_last_epochs() {
    let gateway = TestGateway::start_gateway("");
    report_many_sources(&gateway);
    let gateway = gateway.restart_gateway("");
    let value = wait_until("the value has the list", || {
        let value = gateway.fetch_json("/v1/status")["blocklist_value"].take();
        (value["entry_count"] == 21_600).then_some(value)
    });
    assert_eq!(value["unreported_count"], 100);
}

/// Reports all but 100 listed sources. With over 10,000 rows, the second epoch does not store all rows.
fn report_many_sources(gateway: &TestGateway) {
    for (sources, expected) in [(0..21_000, [600, 0]), (21_000..21_500, [100, 500])] {
        let records = Vec::from_iter(sources.flat_map(create_probes));
        gateway.detect_in_records(&[&records]);
        gateway.publish_sources(create_scanners(21_600));
        wait_for_value(gateway, serde_json::json!([21_600, expected[0], expected[1]]));
    }
}

/// Returns enough probes of unused space for a report of the scanner at `index` of `create_scanners`.
fn create_probes(index: u32) -> impl Iterator<Item = sodalis_flow::FlowRecord> {
    (1..=8).map(move |octet| sodalis_flow::FlowRecord {
        src_addr: std::net::Ipv4Addr::from_bits((11 << 24) + (index << 8) + 1).into(),
        dst_addr: [198, 18, 128 + octet, octet].into(),
        protocol: Some(6),
        src_port: Some(40_000),
        dst_port: Some(23),
        tcp_flags: Some(2),
        bytes: Some(44),
        ..create_ordinary_record()
    })
}

#[test]
fn shared_flood_is_unknown_without_current_results() {
    run_scenario("loseResultsInFlood", "", |_| {});
}

#[test]
fn link_of_a_current_vector_leaves_an_old_epoch() {
    run_scenario("followVectorLink", "", publish_three_epochs);
}

#[test]
fn first_of_many_failed_epochs_is_named() {
    run_scenario("nameFirstFailedEpoch", "", |gateway| {
        gateway.publish_sources(Vec::new());
        gateway.append_failed_epochs(30);
        gateway.start_health_monitor();
    });
}

#[test]
fn text_has_the_configured_min_reporters() {
    run_scenario("stateMinReporters", "", |gateway| {
        gateway.add_version(FIRST_EPOCH + 1, |it| it.min_reporters = 4);
        gateway.publish_sources(Vec::new());
    });
}

#[test]
fn invalid_trend_key_shows_the_error_of_the_api() {
    run_scenario("openInvalidTrendKey", "", publish_three_epochs);
}

#[test]
fn signing_out_empties_the_header() {
    run_scenario("signOut", "", publish_three_epochs);
}

#[test]
fn changes_during_a_stop_have_their_own_times() {
    run_with_restart("dateMissedChanges", "", |gateway| miss_flood(gateway, ""));
}

#[test]
fn flood_whose_records_stop_is_not_shown_as_ended() {
    run_scenario("showStoppedRecords", "", |gateway| run_interrupted_flood(gateway, |_| false));
}

#[test]
fn rates_and_times_of_floods_are_those_that_were_sent() {
    run_with_restart("showSentFloods", "", run_mixed_floods);
}
