//! The blocklist, events and history after a start with a lost or old disk, and while results lag.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, StatusCode};
use serde_json::{Value, json};
use sodalis_protocol::Epoch;
use sodalis_sketch::Findings;

use crate::events::{fetch_events, wait_for_events};
use crate::outputs::wait_for_file;
use crate::support::*;

const EVENT_FILE: &str = "events-v1.redb";
const WATERMARK_FILE: &str = "last-event-v1.json";
const LISTINGS: [&str; 3] =
    ["source_listed 11.0.0.1/32", "source_listed 11.0.1.1/32", "source_listed 11.0.2.1/32"];

fn create_findings(host: &str) -> Findings {
    Findings { sources: vec![create_scanner(host)], ..Findings::default() }
}

#[derive(Default)]
struct ReceiverState {
    refused_authorization: String,
    /// The `Authorization` and the body of each accepted request.
    requests: Vec<(String, Value)>,
}

struct Receiver {
    server: HttpServer,
    state: Arc<Mutex<ReceiverState>>,
}

impl Receiver {
    fn start_receiver() -> Self {
        let state = Arc::new(Mutex::new(ReceiverState::default()));
        let shared_state = state.clone();
        let receive = async move |headers: HeaderMap, axum::Json(body): axum::Json<Value>| {
            let authorization =
                headers.get("authorization").map_or("none", |value| value.to_str().unwrap());
            let mut state = shared_state.lock().unwrap();
            if authorization == state.refused_authorization {
                return StatusCode::SERVICE_UNAVAILABLE;
            }
            state.requests.push((authorization.to_owned(), body));
            StatusCode::OK
        };
        let router = axum::Router::new().route("/", axum::routing::post(receive));
        Self { server: HttpServer::start_router(router), state }
    }

    fn format_settings(&self) -> String {
        format!("[[webhooks]]\nurl = '{}/'\n", self.server.url)
    }

    /// Waits until the requests with `authorization` lead to the `expected` prefixes.
    #[track_caller]
    fn wait_for_prefixes(&self, authorization: &str, expected: &[&str]) {
        wait_until(&format!("the receiver has {expected:?}"), || {
            let (state, mut prefixes) = (self.state.lock().unwrap(), Vec::new());
            for (_, body) in state.requests.iter().filter(|request| request.0 == authorization) {
                if body["compacted"] == true {
                    prefixes.clear();
                }
                for event in body["events"].as_array().unwrap() {
                    prefixes.retain(|prefix| event["prefix"] != *prefix);
                    prefixes.extend(
                        event["prefix"].as_str().filter(|_| event["type"] != "source_expired"),
                    );
                }
            }
            (prefixes == expected).then_some(())
        });
    }
}

#[test]
fn lost_ledger_removes_no_entry_from_events_bouncers_or_outputs() {
    let settings = "blocklist = { enforce = true, outputs = [{ format = 'text', path = 'list' }] }";
    let gateway = TestGateway::start_gateway(settings);
    let epoch = gateway.publish_sources(create_scanners(2));
    wait_for_events(&gateway, &LISTINGS[..2]);
    let list = wait_for_file(&gateway, "list", |text| text.contains("11.0.1.1"));
    gateway.fetch_json("/v1/decisions/stream?startup=true");

    let gateway = gateway.restart_after_change(settings, Groups::Ahead(epoch + 1), |directory| {
        fs::remove_dir_all(directory.join("ledger")).unwrap();
    });
    assert_eq!(gateway.fetch_response("/v1/decisions/stream").0, 503);
    assert_eq!(gateway.read_file("list"), list);
    gateway.publish_sources(create_scanners(2));
    gateway.publish_sources(create_scanners(3));
    wait_for_events(&gateway, &LISTINGS);
    assert_eq!(gateway.fetch_json("/v1/decisions/stream")["deleted"], json!([]));
}

/// The wall clock differs from the test's consortium time by days.
#[test]
fn wall_clock_changes_no_event_or_ban_before_the_groups_answer() {
    let gateway = TestGateway::start_gateway("blocklist.enforce = true");
    gateway.publish_sources(create_scanners(2));
    let events = wait_for_events(&gateway, &LISTINGS[..2]);
    let settings = "blocklist = { enforce = true, max_entries = 1 }";
    let gateway = gateway.restart_after_change(settings, Groups::Silent, |_| {});
    assert_eq!(gateway.fetch_response("/v1/decisions/stream").0, 503);
    assert_ne!(gateway.fetch_json("/v1/status")["blocklist"]["stale"], false);
    assert_eq!(fetch_events(&gateway, ""), events);
}

#[test]
fn old_event_log_reuses_no_id_and_makes_its_consumers_start_again() {
    let (receiver, mut old_file) = (Receiver::start_receiver(), Vec::new());
    let settings = receiver.format_settings();
    let gateway = TestGateway::start_gateway(&settings);
    gateway.publish_sources(create_scanners(1));
    receiver.wait_for_prefixes("none", &["11.0.0.1/32"]);
    let gateway = gateway.restart_after_change(&settings, Groups::InStep, |directory| {
        old_file = fs::read(directory.join(EVENT_FILE)).unwrap();
    });
    gateway.publish_sources(create_scanners(2));
    receiver.wait_for_prefixes("none", &["11.0.0.1/32", "11.0.1.1/32"]);
    let lost_id = wait_for_events(&gateway, &LISTINGS[..2])[1]["id"].as_u64().unwrap();

    let settings = format!("detection.allowlist = ['11.0.1.0/24']\n{settings}");
    let gateway = gateway.restart_after_change(&settings, Groups::InStep, |directory| {
        fs::write(directory.join(EVENT_FILE), old_file).unwrap();
    });
    gateway.publish_sources(create_scanners(3));
    let events = wait_for_events(&gateway, &[LISTINGS[0], LISTINGS[2]]);
    assert!(events[1]["id"].as_u64().unwrap() > lost_id, "{events:?}");
    assert_eq!(gateway.fetch_response(&format!("/v1/events?after={lost_id}")).0, 410);
    receiver.wait_for_prefixes("none", &["11.0.0.1/32", "11.0.2.1/32"]);
}

#[test]
fn lost_event_log_is_reported_before_it_has_a_new_event() {
    let receiver = Receiver::start_receiver();
    let gateway = TestGateway::start_gateway(&receiver.format_settings());
    gateway.publish_sources(create_scanners(1));
    receiver.wait_for_prefixes("none", &["11.0.0.1/32"]);
    let lost_id = wait_for_events(&gateway, &LISTINGS[..1])[0]["id"].clone();
    let settings = format!("detection.allowlist = ['11.0.0.0/24']\n{}", receiver.format_settings());
    let gateway = gateway.restart_after_change(&settings, Groups::InStep, |directory| {
        fs::remove_file(directory.join(EVENT_FILE)).unwrap();
    });
    assert_eq!(gateway.fetch_response(&format!("/v1/events?after={lost_id}")).0, 410);
    receiver.wait_for_prefixes("none", &[]);
}

#[test]
fn lost_event_log_is_reported_although_the_ledger_returns_only_later() {
    let receiver = Receiver::start_receiver();
    let gateway = TestGateway::start_gateway(&receiver.format_settings());
    gateway.publish_sources(create_scanners(1));
    receiver.wait_for_prefixes("none", &["11.0.0.1/32"]);
    let settings = format!("detection.allowlist = ['11.0.0.0/24']\n{}", receiver.format_settings());
    let gateway = gateway.restart_after_change(&settings, Groups::InStep, |directory| {
        fs::remove_dir_all(directory).unwrap();
    });
    wait_for_events(&gateway, &[]);
    gateway.publish_sources(create_scanners(2));
    receiver.wait_for_prefixes("none", &["11.0.1.1/32"]);
}

#[test]
fn events_of_a_backup_are_restored() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(create_scanners(2));
    let (events, text) =
        (wait_for_events(&gateway, &LISTINGS[..2]), gateway.fetch_text("/v1/events"));
    let gateway = gateway.restart_after_change("", Groups::InStep, |directory| {
        fs::remove_file(directory.join(EVENT_FILE)).unwrap();
        fs::write(directory.join("events.jsonl"), text).unwrap();
    });
    gateway.publish_sources(create_scanners(3));
    assert_eq!(wait_for_events(&gateway, &LISTINGS)[..2], events);
}

#[test]
fn damaged_line_of_a_backup_stops_no_events() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(create_scanners(2));
    let (events, text) =
        (wait_for_events(&gateway, &LISTINGS[..2]), gateway.fetch_text("/v1/events"));
    let gateway = gateway.restart_after_change("", Groups::InStep, |directory| {
        fs::remove_file(directory.join(EVENT_FILE)).unwrap();
        fs::write(directory.join("events.jsonl"), text.replacen('\n', "\n{\"id\0\n", 1)).unwrap();
    });
    gateway.publish_sources(create_scanners(3));
    assert_eq!(wait_for_events(&gateway, &LISTINGS)[..2], events);
}

#[test]
fn source_that_expired_while_the_gateway_was_stopped_has_its_events() {
    let settings = "blocklist.expiry_seconds = 30";
    let gateway = TestGateway::start_gateway(settings);
    let epoch = gateway.publish_sources(create_scanners(1));
    wait_for_events(&gateway, &LISTINGS[..1]);
    let gateway = gateway.restart_after_change(settings, Groups::Ahead(epoch + 9), |_| {});
    let sources = create_scanners(2);
    gateway.append_findings(&Findings { sources, ..Findings::default() });
    (0..7).for_each(|_| _ = gateway.append_findings(&create_findings("11.0.0.1")));
    wait_for_events(&gateway, &[LISTINGS[0], LISTINGS[1], "source_expired 11.0.1.1/32"]);
}

#[test]
fn removal_of_an_extended_entry_after_a_restart_has_the_reason_policy() {
    let settings = "blocklist.expiry_seconds = 60";
    let gateway = TestGateway::start_gateway(settings);
    (0..8).for_each(|_| _ = gateway.publish_sources(create_scanners(1)));
    // The new listing shows that the log has the last extension.
    gateway.publish_sources(create_scanners(2));
    wait_for_events(&gateway, &LISTINGS[..2]);
    let gateway =
        gateway.restart_gateway(&format!("{settings}\ndetection.allowlist = ['11.0.0.0/24']"));
    let events =
        wait_for_events(&gateway, &[LISTINGS[0], LISTINGS[1], "source_expired 11.0.0.1/32"]);
    assert_eq!(events[2]["reason"], "policy");
}

#[test]
fn webhooks_with_one_url_keep_their_own_backlogs() {
    let receiver = Receiver::start_receiver();
    let (settings, authorization) = (receiver.format_settings(), format!("Bearer {TOKEN}"));
    let settings = format!("{settings}{settings}token_file = 'token'");
    receiver.state.lock().unwrap().refused_authorization = authorization.clone();
    let gateway = TestGateway::start_gateway(&settings);
    // The second delivery follows the write of the first one's cursor.
    let prefixes = ["11.0.0.1/32", "11.0.1.1/32"];
    for count in [1, 2] {
        gateway.publish_sources(create_scanners(count));
        receiver.wait_for_prefixes("none", &prefixes[..count as usize]);
    }
    let _gateway = gateway.restart_after_change(&settings, Groups::InStep, |_| {
        receiver.state.lock().unwrap().refused_authorization.clear();
    });
    receiver.wait_for_prefixes(&authorization, &prefixes);
}

#[test]
fn webhook_keeps_its_backlog_when_its_neighbours_or_its_token_file_change() {
    let receiver = Receiver::start_receiver();
    let first = format!("{}start = 'now'\n", receiver.format_settings());
    let gateway = TestGateway::start_gateway(&first);
    std::fs::copy(gateway.get_path("token"), gateway.get_path("other-token")).unwrap();
    let [second, edited] = ["token", "other-token"].map(|it| format!("{first}token_file = '{it}'"));
    let (both, authorization) = (format!("{first}{second}"), format!("Bearer {TOKEN}"));
    let prefixes = Vec::from_iter((0..4).map(|index| format!("11.0.{index}.1/32")));
    let prefixes = Vec::from_iter(prefixes.iter().map(String::as_str));
    // The second webhook is new at the first reload, so it lacks the first prefix.
    let steps = [
        (both, "none", &prefixes[..1]),
        (format!("{first}{edited}"), &authorization, &prefixes[1..2]),
        (edited, &authorization, &prefixes[1..3]),
        (second, &authorization, &prefixes[1..]),
    ];
    for ((settings, authorization, expected), count) in steps.into_iter().zip(1..) {
        gateway.wait_for_receivers();
        receiver.state.lock().unwrap().refused_authorization = authorization.to_owned();
        gateway.publish_sources(create_scanners(count));
        gateway.wait_for_store();
        gateway.reload_settings(&settings);
        gateway.wait_for_receivers();
        receiver.state.lock().unwrap().refused_authorization.clear();
        receiver.wait_for_prefixes(authorization, expected);
    }
}

#[test]
fn history_and_trends_survive_a_restart_after_the_size_limit_has_deleted_their_results() {
    let settings = "max_result_bytes = '1 MB'\nblocklist.expiry_seconds = 60";
    let gateway = TestGateway::start_gateway(settings);
    let first_epoch = gateway.publish_sources(vec![create_scanner("12.0.0.1")]);
    // A stored body that no entry names yet fills the limit.
    let filler = gateway.get_path(&format!(
        "data/ledger/bodies-v1/{}-{}",
        first_epoch + 100,
        sodalis_protocol::Digest::default()
    ));
    fs::write(filler, vec![0; 1_000_000]).unwrap();
    (0..9).for_each(|_| _ = gateway.publish_sources(create_scanners(1)));
    // The limit is applied at each start.
    let gateway = gateway.restart_gateway(settings);
    wait_until("the first result is deleted", || {
        (gateway.fetch_response(&format!("/v1/epochs/{first_epoch}")).0 == 404).then_some(())
    });
    let gateway = gateway.restart_gateway(settings);
    let trends = gateway.fetch_json("/v1/trends?since=1d&step=day");
    assert_eq!(trends["points"].as_array().unwrap().last().unwrap()["published_epochs"], 10);
    assert_contains(&gateway.run_command("explain 12.0.0.1").unwrap(), "12.0.0.1/32: first seen");
}

/// It takes 30 s, after which a request for the findings would have failed.
#[test]
fn slow_download_delays_the_list_and_the_history_but_skips_no_epoch() {
    let (gateway, findings) = (TestGateway::start_gateway(""), create_findings("11.0.0.1"));
    let epoch = gateway.append_published(gateway.store_findings(Epoch(0), &findings));
    gateway.append_findings(&create_findings("11.0.1.1"));
    wait_until("the status names the awaited epoch", || {
        gateway.fetch_text("/v1/status").find(&format!("waiting for the findings of epoch {epoch}"))
    });
    gateway.store_findings(epoch, &findings);
    gateway.publish_sources(Vec::new());
    assert_eq!(gateway.list_blocked(), ["11.0.0.1/32", "11.0.1.1/32"]);
    wait_until("the history has the host, and nothing is awaited", || {
        gateway.fetch_json("/v1/history/11.0.0.1")["total"].as_object()?;
        (!gateway.fetch_text("/v1/status").contains("result_awaited")).then_some(())
    });
}

#[test]
fn history_answers_only_once_it_has_caught_up() {
    let (gateway, findings) = (TestGateway::start_gateway(""), create_findings("11.0.0.1"));
    let epoch = gateway.publish_findings(&findings);
    let gateway = gateway.restart_after_change("", Groups::Ahead(epoch + 1), |directory| {
        for body in fs::read_dir(directory.join("ledger/bodies-v1")).unwrap() {
            fs::remove_file(body.unwrap().path()).unwrap();
        }
    });
    assert_eq!(gateway.fetch_response("/v1/history/11.0.0.1").0, 503);
    gateway.store_findings(epoch, &findings);
    let history = wait_until("the history answers", || {
        let (status, body) = gateway.fetch_response("/v1/history/11.0.0.1");
        (status == 200).then_some(body)
    });
    assert_contains(&history, "11.0.0.1/32");
}

/// Restores an old event log with `restore_file`, after a process that served an event and
/// contributed to no epoch.
fn check_ids_after_idle_process(restore_file: fn(&Path, Vec<u8>)) {
    let (gateway, mut old_file) = (TestGateway::start_gateway(""), Vec::new());
    gateway.publish_sources(create_scanners(2));
    wait_for_events(&gateway, &LISTINGS[..2]);
    let gateway = gateway.restart_after_change(
        "detection.allowlist = ['11.0.0.0/24']",
        Groups::InStep,
        |directory| {
            old_file = fs::read(directory.join(EVENT_FILE)).unwrap();
        },
    );
    let lost = wait_for_events(&gateway, &[LISTINGS[0], LISTINGS[1], "source_expired 11.0.0.1/32"]);
    let gateway = gateway.restart_after_change(
        "detection.allowlist = ['11.0.1.0/24']",
        Groups::InStep,
        |directory| {
            restore_file(&directory.join(EVENT_FILE), old_file);
        },
    );
    let new = wait_for_events(&gateway, &[LISTINGS[0], LISTINGS[1], "source_expired 11.0.1.1/32"]);
    assert_ne!(lost[2]["id"], new[2]["id"], "one id names two events");
    assert_eq!(gateway.fetch_response(&format!("/v1/events?after={}", lost[2]["id"])).0, 410);
}

#[test]
fn copy_of_an_old_event_log_reuses_no_id_of_an_idle_process() {
    check_ids_after_idle_process(|path, contents| {
        fs::remove_file(path).unwrap();
        fs::write(path, contents).unwrap();
    });
}

#[test]
fn rolled_back_event_log_reuses_no_id_of_an_idle_process() {
    check_ids_after_idle_process(|path, contents| fs::write(path, contents).unwrap());
}

/// Rolls the files `names` back with `restore_file`, after a process that served an event and
/// contributed to no epoch. `restore_file` gets the file, its old contents and a link to its old inode.
fn check_rollback_is_reported(names: &[&str], restore_file: fn(&Path, &[u8], &Path)) {
    let (receiver, mut old_files) = (Receiver::start_receiver(), Vec::new());
    let settings = format!("detection.allowlist = ['11.0.1.0/24']\n{}", receiver.format_settings());
    let gateway = TestGateway::start_gateway(&settings);
    gateway.publish_sources(create_scanners(2));
    receiver.wait_for_prefixes("none", &["11.0.0.1/32"]);
    let gateway =
        gateway.restart_after_change(&receiver.format_settings(), Groups::InStep, |directory| {
            for path in names.iter().map(|name| directory.join(name)) {
                fs::hard_link(&path, path.with_extension("link")).unwrap();
                old_files.push((fs::read(&path).unwrap(), path));
            }
        });
    receiver.wait_for_prefixes("none", &["11.0.0.1/32", "11.0.1.1/32"]);
    let count_notices = || {
        let requests = &receiver.state.lock().unwrap().requests;
        requests.iter().filter(|(_, body)| body["compacted"] == true).count()
    };
    assert_eq!(count_notices(), 0, "a plain restart is reported as a loss");
    let gateway = gateway.restart_after_change(&settings, Groups::InStep, |_| {
        for (contents, path) in &old_files {
            restore_file(path, contents, &path.with_extension("link"));
        }
    });
    gateway.publish_sources(create_scanners(3));
    wait_until("the receiver has the next event", || {
        let requests = &receiver.state.lock().unwrap().requests;
        requests.iter().find_map(|(_, body)| body.to_string().find("11.0.2.1/32"))
    });
    assert!(count_notices() > 0, "the webhook is not told of the rollback");
    receiver.wait_for_prefixes("none", &["11.0.0.1/32", "11.0.2.1/32"]);
}

#[test]
fn files_that_are_overwritten_in_place_are_reported_as_a_loss() {
    for names in [&[EVENT_FILE][..], &[EVENT_FILE, WATERMARK_FILE]] {
        check_rollback_is_reported(names, |path, contents, _| fs::write(path, contents).unwrap());
    }
}

/// A known issue: a snapshot of the block device restores the inodes too, so the disk equals that
/// after a plain stop.
#[test]
#[should_panic(expected = "the webhook is not told of the rollback")]
fn rollback_of_the_block_device_is_reported_as_a_loss() {
    check_rollback_is_reported(&[EVENT_FILE, WATERMARK_FILE], |path, contents, old_inode| {
        fs::write(old_inode, contents).unwrap();
        fs::rename(old_inode, path).unwrap();
    });
}

#[test]
fn damaged_allowlist_is_replaced_by_its_copy() {
    let gateway = TestGateway::start_gateway("");
    gateway.run_command("allowlist add 11.0.0.1 --reason customer").unwrap();
    let (entries, path) = (gateway.fetch_json("/v1/allowlist"), "data/allowlist-v1.json");
    let contents = gateway.read_file(path);
    fs::write(gateway.get_path(path), contents.replace("11.0.0.1", "11.0.0.3")).unwrap();
    let gateway = gateway.restart_gateway("");
    assert_eq!((gateway.fetch_json("/v1/allowlist"), gateway.read_file(path)), (entries, contents));
}

#[test]
fn repair_of_the_allowlist_is_repeated_until_it_succeeds() {
    let gateway = TestGateway::start_gateway("");
    gateway.run_command("allowlist add 11.0.0.1 --reason customer").unwrap();
    let path = "data/allowlist-v1.json";
    let (contents, temporary_path) =
        (gateway.read_file(path), gateway.get_path(&format!("{path}.tmp")));
    fs::write(gateway.get_path(path), contents.replace("11.0.0.1", "11.0.0.3")).unwrap();
    // As on a full disk, the temporary file cannot be written.
    fs::create_dir(&temporary_path).unwrap();
    let gateway = gateway.restart_gateway("");
    assert_ne!(gateway.read_file(path), contents);
    fs::remove_dir(temporary_path).unwrap();
    wait_for_file(&gateway, path, |text| text == contents);
}

#[test]
fn result_lists_and_streams_wait_for_the_catch_up() {
    let gateway = TestGateway::start_gateway("");
    let epoch = gateway.publish_sources(Vec::new());
    let gateway = gateway.restart_after_change("", Groups::Ahead(epoch + 4), |_| {});
    gateway.set_time(epoch + 3, 1);
    let mut stream = gateway.send_with_token("/v1/stream?summary=true&limit=1", &[]);
    assert_eq!(gateway.fetch_response(&format!("/v1/epochs?after={epoch}")).0, 503);
    gateway.fetch_text(&format!("/v1/epochs?after={}&limit=1", epoch.0 - 1));
    // The time stays after the request, as in a real catch-up.
    gateway.append_failed_epochs(3);
    wait_until("the ledger has caught up", || {
        (gateway.fetch_response("/v1/epochs/latest").0 == 200).then_some(())
    });
    gateway.append_failed_epochs(1);
    assert_contains(&stream.body_mut().read_to_string().unwrap(), &format!("id: {}\n", epoch + 4));
}

#[test]
fn dry_run_or_exemption_reaches_nftables_although_the_list_is_unknown() {
    let output = "blocklist.outputs = [{ format = 'nftables', path = 'rules' }]";
    for is_enforced in [false, true] {
        let gateway = TestGateway::start_gateway(&format!("blocklist.enforce = true\n{output}"));
        gateway.publish_sources(create_scanners(1));
        wait_for_file(&gateway, "rules", |text| text.contains("11.0.0.1"));
        let settings = format!("blocklist.enforce = {is_enforced}\n{output}");
        let gateway = gateway.restart_after_change(&settings, Groups::Silent, |directory| {
            fs::remove_dir_all(directory.join("ledger")).unwrap();
        });
        if is_enforced {
            gateway.run_command("allowlist add 11.0.0.1 --reason customer").unwrap();
        }
        wait_for_file(&gateway, "rules", |text| !text.contains("11.0.0.1"));
    }
}

/// Restarts `gateway`, which empties its caches, and then damages every page of `file_name`.
fn damage_open_database(gateway: TestGateway, file_name: &str) -> TestGateway {
    let gateway = gateway.restart_gateway("retention = '1000s'");
    wait_until("the history is loaded", || {
        (gateway.fetch_response("/v1/history/13.0.0.1").0 == 200).then_some(())
    });
    let path = gateway.get_path(&format!("data/{file_name}"));
    let file = fs::File::options().write(true).open(path).unwrap();
    for offset in (4096..file.metadata().unwrap().len()).step_by(4096) {
        file.write_all_at(b"damage", offset + 20).unwrap();
    }
    gateway
}

/// Requests `path` until the gateway has replaced `file_name`, and then answers. Every answer with
/// status 200 must have `expected`.
fn wait_for_rebuild(gateway: &TestGateway, file_name: &str, path: &str, expected: &str) {
    wait_until("the database is rebuilt", || {
        let is_replaced = gateway.get_path(&format!("data/{file_name}.corrupt")).exists();
        let (status, body) = gateway.fetch_response(path);
        assert!(status == 503 || body.contains(expected), "{status}: {body}");
        (is_replaced && status == 200).then_some(())
    });
    let is_reported = || gateway.fetch_text("/v1/status").contains("store_damaged");
    wait_until("the status reports the damage", || is_reported().then_some(()));
    fs::remove_file(gateway.get_path(&format!("data/{file_name}.corrupt"))).unwrap();
    wait_until("the report ends", || (!is_reported()).then_some(()));
}

#[test]
fn history_that_is_damaged_while_in_use_is_rebuilt() {
    let gateway = TestGateway::start_gateway("retention = '1000s'");
    // Their rows fill several pages.
    let scanners = (0..20_000_u32).map(|index| {
        create_scanner(&format!(
            "11.{}.{}.{}",
            index >> 8,
            index & 255,
            index * index % 65_521 % 256
        ))
    });
    let epoch = gateway.publish_sources(scanners.collect());
    (0..30).for_each(|_| _ = gateway.publish_sources(Vec::new()));
    wait_until("the history has the last epoch", || {
        gateway.publish_sources(vec![create_scanner("13.0.0.1")]);
        gateway.fetch_response("/v1/history/13.0.0.1").1.find("last_epoch")
    });
    let gateway = damage_open_database(gateway, EVENT_FILE);
    let expected = format!("\"first_epoch\":{epoch}");
    wait_for_rebuild(&gateway, EVENT_FILE, "/v1/history/11.40.0.0/24", &expected);
}
