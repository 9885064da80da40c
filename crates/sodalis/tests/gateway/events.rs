//! The event feed and its webhooks.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, StatusCode};
use serde_json::{Value, json};
use sodalis_sketch::{Activity, Findings, Flood, Source, Vector};

use crate::own_floods::create_shared_flood;
use crate::support::*;

pub fn fetch_events(gateway: &TestGateway, query: &str) -> Vec<Value> {
    let text = gateway.fetch_text(&format!("/v1/events?{query}"));
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Returns each event's type, and its prefix or vector.
fn describe_events(events: &[Value]) -> Vec<String> {
    let describe_event = |event: &Value| {
        let subject = event.get("prefix").unwrap_or(&event["vector"]);
        format!("{} {subject}", event["type"]).replace('"', "")
    };
    events.iter().map(describe_event).collect()
}

#[track_caller]
pub fn wait_for_events(gateway: &TestGateway, expected: &[&str]) -> Vec<Value> {
    let events = wait_until(&format!("the log has {expected:?}"), || {
        (gateway.fetch_response("/v1/events").0 != 503).then_some(())?;
        Some(fetch_events(gateway, "")).filter(|events| events.len() >= expected.len())
    });
    assert_eq!(describe_events(&events), expected);
    events
}

/// Reads nothing but events.
#[derive(Default)]
struct Consumer {
    last_id: u64,
    /// Ids are consecutive, except that they jump once at each start of the gateway.
    allowed_jump_count: usize,
    actions: BTreeMap<String, Value>,
}

impl Consumer {
    #[track_caller]
    fn wait_for_equal_list(&mut self, gateway: &TestGateway) {
        wait_until("the events lead to the blocklist", || {
            for event in fetch_events(gateway, &format!("after={}", self.last_id)) {
                let (id, prefix) = (event["id"].as_u64().unwrap(), event["prefix"].to_string());
                if self.last_id > 0 && id != self.last_id + 1 {
                    assert!(id > self.last_id && self.allowed_jump_count > 0, "{event}");
                    self.allowed_jump_count -= 1;
                }
                self.last_id = id;
                let previous = match event["type"] == "source_expired" {
                    true => self.actions.remove(&prefix),
                    false => self.actions.insert(prefix, event["action"].clone()),
                };
                assert_eq!(previous.is_none(), event["type"] == "source_listed", "{event}");
            }
            let blocklist = gateway.fetch_json("/v1/blocklist");
            let entries = blocklist["entries"].as_array().unwrap().iter();
            let expected =
                entries.map(|entry| (entry["prefix"].to_string(), entry["action"].clone()));
            (self.actions == expected.collect()).then_some(())
        });
    }
}

#[test]
fn consumer_ends_with_the_blocklist_through_restarts_failures_and_policy_changes() {
    let settings = "blocklist.expiry_seconds = 55\nblocklist.max_entries = 12";
    let (mut gateway, mut consumer) = (TestGateway::start_gateway(settings), Consumer::default());
    for step in 0..40u32 {
        let create_source = |index: u32| match format!("11.0.{}.1", 1 + (step * 2 + index * 5) % 23)
        {
            host if (step + index).is_multiple_of(7) => create_flooder(&host, &[Vector::Ntp]),
            host => create_scanner(&host),
        };
        let persistent = Source { min_members: 10, ..create_scanner("11.0.0.1") };
        gateway.publish_sources((0..4).map(create_source).chain([persistent]).collect());
        match step {
            5 | 21 => drop(gateway.fail_epoch()),
            9 => drop(gateway.run_command("allowlist add 11.0.8.0/21 --reason test").unwrap()),
            12 | 22 => gateway = gateway.restart_gateway(settings),
            17 => drop(gateway.run_command("allowlist remove 11.0.8.0/21").unwrap()),
            30 => gateway = gateway.restart_gateway("blocklist.max_entries = 3"),
            _ => {}
        }
        consumer.allowed_jump_count += usize::from(matches!(step, 12 | 22 | 30));
        if step.is_multiple_of(3) {
            consumer.wait_for_equal_list(&gateway);
        }
    }
    assert_eq!(consumer.allowed_jump_count, 0, "a start has not changed the ids");
    let events = fetch_events(&gateway, "");
    assert_eq!(events.iter().filter(|event| event["prefix"] == "11.0.0.1/32").count(), 1);
    assert_eq!(gateway.fetch_json("/v1/blocklist")["entries"][0]["first_epoch"], FIRST_EPOCH.0);
    assert_eq!(fetch_events(&gateway.restart_gateway("blocklist.max_entries = 3"), ""), events);
}

#[test]
fn feed_resumes_by_id_or_time_and_reports_a_gap() {
    let gateway = TestGateway::start_gateway("");
    let expected =
        ["source_listed 11.0.0.1/32", "source_listed 11.0.1.1/32", "source_expired 11.0.0.1/32"];
    let epoch = gateway.publish_sources(vec![create_scanner("11.0.0.1")]);
    wait_for_events(&gateway, &expected[..1]);
    // The second entry must outlast the test.
    gateway.append_failed_epochs(30);
    gateway.publish_sources(vec![create_scanner("11.0.1.1")]);
    let first_id = wait_for_events(&gateway, &expected[..2])[0]["id"].to_string();
    let response = gateway.send_with_token("/v1/events/stream", &[("Last-Event-ID", &first_id)]);
    let lines = BufReader::new(response.into_body().into_reader()).lines();

    gateway.set_time(epoch, 600);
    let events = wait_for_events(&gateway, &expected);
    assert_eq!(
        json!([events[0]["epoch"], events[0]["action"], events[2]["reason"]]),
        json!([epoch, "block", "expired"])
    );
    let mut lines = lines.map(Result::unwrap).filter(|line| line.len() > 1);
    for event in &events[1..] {
        assert_eq!(lines.next().unwrap(), format!("id: {}", event["id"]));
        assert_eq!(lines.next().unwrap()["data: ".len()..].parse::<Value>().unwrap(), *event);
    }
    let since = format!("since={}", events[1]["time"].as_str().unwrap());
    assert_eq!(fetch_events(&gateway, &since)[..2], events[1..]);
    for (query, expected_status) in [("after=7", 410), ("since=yesterday", 400), ("afer=0", 400)] {
        assert_eq!(gateway.fetch_response(&format!("/v1/events?{query}")).0, expected_status);
    }
}

#[test]
fn flood_starts_and_ends_once_despite_a_gap_a_failure_and_a_restart() {
    let flood = Flood { vector: Vector::Ntp, min_packets_per_second: 100_000 };
    let activity = Activity { floods: vec![flood], ..Activity::default() };
    let findings = Findings { activity, ..Findings::default() };
    let gateway = TestGateway::start_gateway("");
    gateway.publish_findings(&findings);
    let metrics = gateway.fetch_text("/metrics");
    assert_contains(&metrics, "sodalis_result_flood_packets_per_second{vector=\"ntp\"} 100000\n");
    assert_contains(&metrics, "sodalis_result_contributors 5\n");
    gateway.publish_sources(Vec::new());
    gateway.fail_epoch();
    let gateway = gateway.restart_gateway("");
    gateway.publish_findings(&findings);
    gateway.publish_sources(Vec::new());
    let last_epoch = gateway.publish_sources(Vec::new());
    let events = wait_for_events(&gateway, &["flood_started ntp", "flood_ended ntp"]);
    assert_eq!(events[1]["epoch"], last_epoch.0);
    assert_contains(&gateway.fetch_text("/metrics"), "per_second{vector=\"ntp\"} 0\n");
}

#[test]
fn own_source_alert_names_only_addresses_of_the_member() {
    let gateway = TestGateway::start_gateway("");
    let without_hosts = |host| create_scanner(host).select_hosts(|_| false);
    // The member has 45.1.0.0/25.
    gateway.publish_sources(vec![create_scanner("45.1.0.200")]);
    gateway.publish_sources(vec![without_hosts("45.1.0.200")]);
    assert_eq!(gateway.fetch_json("/v1/status")["own_sources"], json!([]));
    let expected = [
        "source_listed 45.1.0.200/32",
        "own_source_listed 45.0.3.0/24",
        "own_source_listed 45.1.0.7/32",
    ];
    wait_for_events(&gateway, &expected[..1]);
    for _ in 0..2 {
        gateway.publish_sources(vec![create_scanner("45.1.0.7"), without_hosts("45.0.3.4")]);
    }
    wait_for_events(&gateway, &expected);
    assert_contains(
        &gateway.fetch_text("/metrics"),
        "own_source_listed{prefix=\"45.1.0.7/32\"} 1\n",
    );
}

#[test]
fn own_source_count_exceeds_the_limit_of_the_status() {
    let gateway = TestGateway::start_gateway("");
    let hosts = (1..=120).map(|index| format!("45.1.0.{index}/32").parse().unwrap());
    gateway.publish_sources(vec![
        create_scanner("45.1.0.1").select_hosts(|_| false).with_hosts(hosts),
    ]);
    wait_until("the status has 100 own sources", || {
        gateway.fetch_json("/v1/status")["own_sources"].get(99).map(drop)
    });
    assert_contains(&gateway.fetch_text("/metrics"), "sodalis_gateway_own_sources 120\n");
}

/// It takes 10 s, after which the first request has timed out.
#[test]
fn webhook_that_times_out_on_a_full_request_gets_smaller_ones() {
    let received_count = Arc::new(Mutex::new(0));
    let shared_count = received_count.clone();
    let receive = async move |axum::Json(body): axum::Json<Value>| {
        let event_count = body["events"].as_array().unwrap().len();
        if event_count > 600 {
            std::future::pending::<()>().await;
        }
        *shared_count.lock().unwrap() += event_count;
    };
    let router = axum::Router::new().route("/", axum::routing::post(receive));
    let server = HttpServer::start_router(router);
    let gateway = TestGateway::start_gateway(&format!("[[webhooks]]\nurl = '{}/'", server.url));
    gateway.publish_sources(create_scanners(2000));
    wait_until("the receiver has every event", || {
        (*received_count.lock().unwrap() >= 2000).then_some(())
    });
}

#[test]
fn webhook_loses_no_event_to_a_failing_receiver_or_a_restart() {
    let state = Arc::new(Mutex::new((StatusCode::OK, Vec::new())));
    let receive = {
        let state = state.clone();
        async move |headers: HeaderMap, axum::Json(body): axum::Json<Value>| {
            let (status, events) = &mut *state.lock().unwrap();
            if status.is_success() && headers["authorization"] == format!("Bearer {TOKEN}") {
                events.extend(body["events"].as_array().unwrap().clone());
            }
            (*status, [("location", "/")])
        }
    };
    let receiver = HttpServer::start_router(
        axum::Router::new()
            .route("/secret-path", axum::routing::post(receive))
            .route("/", axum::routing::get("")),
    );
    let settings = format!(
        "[[webhooks]]\nurl = '{}/secret-path'\ntoken_file = 'token'\ntypes = ['source_listed']",
        receiver.url
    );
    let wait_for_deliveries = |count| {
        wait_until("the receiver has the events", || {
            Some(state.lock().unwrap().1.clone()).filter(|events| events.len() >= count)
        })
    };
    let gateway = TestGateway::start_gateway(&settings);
    gateway.publish_sources(["11.0.0.1", "45.0.0.1"].map(create_scanner).into());
    wait_for_deliveries(1);

    for (status, host) in [(StatusCode::BAD_GATEWAY, "11.0.1.1"), (StatusCode::FOUND, "11.0.2.1")] {
        state.lock().unwrap().0 = status;
        gateway.publish_sources(vec![create_scanner(host)]);
        let text = wait_until("the status names the failure", || {
            Some(gateway.fetch_text("/v1/status"))
                .filter(|text| text.contains(&format!("answered {status}")))
        });
        assert!(!text.contains("secret-path"));
    }
    assert_contains(
        &gateway.fetch_text("/metrics"),
        "webhook_failing{webhook=\"1 (127.0.0.1)\"} 1\n",
    );
    let _gateway = gateway.restart_gateway(&settings);
    state.lock().unwrap().0 = StatusCode::NO_CONTENT;
    let expected = [0, 1, 2].map(|octet| format!("source_listed 11.0.{octet}.1/32"));
    assert_eq!(describe_events(&wait_for_deliveries(3)), expected);
}

#[test]
fn events_are_filtered_by_type_and_time_and_summarized_in_the_timeline() {
    let gateway = TestGateway::start_gateway("");
    let start_epoch = gateway.publish_findings(&Findings {
        sources: create_scanners(300),
        ..create_shared_flood(Vector::Ntp)
    });
    gateway.wait_for_store();
    gateway.append_failed_epochs(70);
    gateway.publish_sources(Vec::new());
    gateway.wait_for_store();
    let end_epoch = gateway.publish_sources(Vec::new());
    let all_events = wait_until("the flood has ended and the entries have expired", || {
        Some(fetch_events(&gateway, "")).filter(|events| events.len() == 602)
    });
    let floods = fetch_events(&gateway, "type=flood_started,flood_ended");
    assert_eq!(describe_events(&floods), ["flood_started ntp", "flood_ended ntp"]);
    assert_eq!(fetch_events(&gateway, "until=2027-01-15T08:05:00Z"), all_events[..301]);
    assert_eq!(fetch_events(&gateway, "since=2027-01-15T08:05:00Z&type=source_expired").len(), 300);
    assert_eq!(fetch_events(&gateway, "until=2027-01-15T08:05:00Z&type=flood_ended").len(), 0);
    for path in
        ["events?type=flood", "events?until=soon", "events/stream?until=1h", "timeline?seconds=0"]
    {
        assert_eq!(gateway.fetch_response(&format!("/v1/{path}")).0, 400, "{path}");
    }

    // A filtered stream also tells its client to resume after the events that it drops.
    let response = gateway.send_with_token("/v1/events/stream?type=flood_started", &[]);
    let last_line = format!("id: {}", all_events[601]["id"]);
    let lines = BufReader::new(response.into_body().into_reader()).lines().map(Result::unwrap);
    let lines = lines.take_while(|line| *line != last_line);
    assert_eq!(lines.filter(|line| line.starts_with("data:")).count(), 1);

    let timeline = gateway.fetch_json("/v1/timeline?seconds=1800&step_seconds=600");
    let intervals = timeline["intervals"].as_array().unwrap().iter();
    let counts = intervals.map(|it| json!([it["start"], it["listed_count"], it["removed_count"]]));
    let expected = [("07:50", 0, 0), ("08:00", 300, 0), ("08:10", 0, 300)]
        .map(|(time, listed, removed)| json!([format!("2027-01-15T{time}:00Z"), listed, removed]));
    assert_eq!(Vec::from_iter(counts), expected);
    let [start, end] =
        [(&floods[0], start_epoch), (&floods[1], end_epoch)].map(|(event, epoch)| {
            let close_millis = gateway.keys.consortium.get_close_millis(epoch) as i64;
            let close_time = jiff::Timestamp::from_millisecond(close_millis).unwrap();
            let time: jiff::Timestamp = event["time"].as_str().unwrap().parse().unwrap();
            assert!(time >= close_time, "{event}");
            let is_late = time.duration_since(close_time) > jiff::SignedDuration::from_secs(10);
            assert_eq!(event["occurred"], json!(is_late.then_some(close_time)), "{event}");
            event.get("occurred").unwrap_or(&event["time"])
        });
    let period = json!({ "is_own": false, "vector": "ntp", "start": start, "end": end });
    assert_eq!(timeline["floods"], json!([period]));
}
