//! Alertmanager, rsyslog and chat webhooks as receivers.

use std::fs::File;
use std::net::UdpSocket;
use std::process::Command;
use std::sync::{Arc, Mutex};

use serde_json::{Value, json};
use sodalis_sketch::{Findings, Vector};
use tempfile::TempDir;

use crate::events::{fetch_events, wait_for_events};
use crate::own_floods::{create_shared_flood, run_until_flooded, wait_for_flood_events};
use crate::requirements::find_program;
use crate::support::*;

/// Records the JSON bodies that it is sent.
pub struct RecordingServer {
    pub server: HttpServer,
    bodies: Arc<Mutex<Vec<Value>>>,
}

impl RecordingServer {
    pub fn start_server() -> Self {
        let bodies = Arc::new(Mutex::new(Vec::new()));
        let shared_bodies = bodies.clone();
        let receive = async move |axum::Json(body): axum::Json<Value>| {
            shared_bodies.lock().unwrap().push(body);
        };
        let router = axum::Router::new().fallback(axum::routing::post(receive));
        Self { server: HttpServer::start_router(router), bodies }
    }

    #[track_caller]
    pub fn wait_for_bodies(&self, count: usize) -> Vec<Value> {
        wait_until(&format!("the server has {count} requests"), || {
            Some(self.bodies.lock().unwrap().clone()).filter(|bodies| bodies.len() >= count)
        })
    }
}

/// Starts an Alertmanager that sends its critical alerts to `pager`. Also returns its URL.
fn start_alertmanager(directory: &TempDir, pager: &RecordingServer) -> (Daemon, String) {
    let config = json!({
        "route": {
            "receiver": "none", "group_by": ["..."], "group_wait": "0s", "group_interval": "1s",
            "routes": [{ "receiver": "pager", "matchers": ["severity=critical"] }],
        },
        "receivers": [
            { "name": "none" },
            { "name": "pager", "webhook_configs": [{ "url": format!("{}/", pager.server.url) }] },
        ],
    });
    std::fs::write(directory.path().join("config.yml"), config.to_string()).unwrap();
    let (mut command, log_path) =
        (Command::new("prometheus-alertmanager"), directory.path().join("log"));
    command.args(["--config.file=config.yml", "--storage.path=data"]);
    command.args(["--web.listen-address=127.0.0.1:0", "--cluster.listen-address="]);
    command.current_dir(directory).stderr(File::create(&log_path).unwrap());
    let daemon = Daemon::spawn_command(&mut command);
    let url = wait_until("Alertmanager listens", || {
        let log = std::fs::read_to_string(&log_path).unwrap();
        let (address, _) = log.split_once(r#""Listening on" address="#)?.1.split_once('\n')?;
        Some(format!("http://{address}"))
    });
    (daemon, url)
}

#[test]
fn alertmanager_pages_once_for_an_own_flood_and_never_for_that_of_others() {
    let Some(_) = find_program("prometheus-alertmanager") else { return };
    let (directory, pager) = (TempDir::new().unwrap(), RecordingServer::start_server());
    let (_alertmanager, url) = start_alertmanager(&directory, &pager);
    let wait_for_alerts = |text: &str| {
        wait_until(&format!("an alert has {text:?}"), || {
            let request = ureq::get(format!("{url}/api/v2/alerts")).config().proxy(None).build();
            let alerts: Vec<Value> = request.call().ok()?.body_mut().read_json().ok()?;
            json!(alerts).to_string().contains(text).then_some(alerts)
        })
    };
    let settings = format!("[[webhooks]]\nformat = 'alertmanager'\nurl = '{url}'");
    let gateway = TestGateway::start_gateway(&settings);

    let create_host = |octet| create_flooder(&format!("45.0.{octet}.1"), &[Vector::Ntp]);
    let sources = (0..152).map(create_host).collect();
    gateway.run_epoch(&[], Some(&Findings { sources, ..create_shared_flood(Vector::Ntp) }));
    let [alert] = wait_for_alerts("report 152 of this member's addresses").try_into().unwrap();
    assert_eq!(alert["labels"]["severity"], "warning");

    run_until_flooded(&gateway, 1, None);
    let page = pager.wait_for_bodies(1).remove(0);
    let expected =
        json!({ "alertname": "SodalisMemberFlooded", "member": "m01", "severity": "critical" });
    assert_eq!(page["commonLabels"], expected);
    let annotations = &page["commonAnnotations"];
    assert_eq!([&annotations["destination"], &annotations["vector"]], ["198.18.0.0/24", "ntp"]);
    assert_contains(annotations["summary"].as_str().unwrap(), " Mpps and ");

    // Neither a restart nor further destinations page again.
    let gateway = gateway.restart_gateway(&settings);
    run_until_flooded(&gateway, 20, None);
    wait_for_alerts("And 12 more.");
    run_until_flooded(&gateway, 0, None);
    let states = pager.wait_for_bodies(2).into_iter().map(|page| page["status"].clone());
    assert_eq!(Vec::from_iter(states), ["firing", "resolved"]);
}

#[test]
fn alert_of_a_flood_that_ends_across_a_restart_is_resolved() {
    let Some(_) = find_program("prometheus-alertmanager") else { return };
    let (directory, pager) = (TempDir::new().unwrap(), RecordingServer::start_server());
    let (_alertmanager, url) = start_alertmanager(&directory, &pager);
    let settings = format!("[[webhooks]]\nformat = 'alertmanager'\nurl = '{url}'");
    let gateway = TestGateway::start_gateway(&settings);
    run_until_flooded(&gateway, 1, None);
    pager.wait_for_bodies(1);
    wait_for_flood_events(&gateway, 1);

    let gateway = gateway.restart_gateway(&settings);
    wait_until("the flood has ended", || {
        gateway.run_epoch(&[], None);
        wait_for_flood_events(&gateway, 1).get(1).map(drop)
    });
    pager.wait_for_bodies(2);
    run_until_flooded(&gateway, 1, None);
    let states = pager.wait_for_bodies(3).into_iter().map(|page| page["status"].clone());
    assert_eq!(Vec::from_iter(states), ["firing", "resolved", "firing"]);
}

#[test]
fn alert_that_has_never_fired_is_not_resolved() {
    let posts = Arc::new(Mutex::new(Vec::new()));
    let shared_posts = posts.clone();
    let receive = async move |body: String| shared_posts.lock().unwrap().push(body);
    let routes = axum::routing::get(async || "[]").post(receive);
    let server = HttpServer::start_router(axum::Router::new().route("/api/v2/alerts", routes));
    let settings = format!("[[webhooks]]\nformat = 'alertmanager'\nurl = '{}'", server.url);
    let gateway = TestGateway::start_gateway(&settings);
    // A process knows every flood after 8 epochs.
    wait_until("the gateway has posted after 12 epochs", || {
        gateway.run_epoch(&[], None);
        (posts.lock().unwrap().len() > 12).then_some(())
    });
    assert_eq!(posts.lock().unwrap().iter().find(|body| *body != "[]"), None);
}

#[test]
fn rsyslog_receives_every_event_with_its_type_and_severity() {
    let Some(_) = find_program("rsyslogd") else { return };
    let directory = TempDir::new().unwrap();
    let path = directory.path().to_str().unwrap();
    let config = format!(
        r#"global(workDirectory="{path}")
        module(load="imtcp")
        input(type="imtcp" address="127.0.0.1" port="0" listenPortFileName="{path}/port")
        template(name="fields" type="string" string="%hostname% %app-name% %pri-text% %msgid% %msg%\n")
        if $app-name == "sodalis" then action(type="omfile" file="{path}/messages" template="fields")"#
    );
    std::fs::write(directory.path().join("config"), config).unwrap();
    let arguments = ["-n", "-f", &format!("{path}/config"), "-i", "NONE"];
    let _rsyslog = Daemon::spawn_command(Command::new("rsyslogd").args(arguments));
    let read_file = |name| std::fs::read_to_string(directory.path().join(name)).ok();
    let port: u16 = wait_until("rsyslog listens", || read_file("port")?.trim().parse().ok());
    let settings = format!("[[webhooks]]\nformat = 'syslog'\nurl = 'tcp://127.0.0.1:{port}'");
    let gateway = TestGateway::start_gateway(&settings);

    gateway.publish_sources(create_scanners(5000));
    run_until_flooded(&gateway, 1, None);
    let messages = wait_until("rsyslog has written every event", || {
        read_file("messages").filter(|text| text.ends_with('\n') && text.lines().count() > 5000)
    });
    let format_message = |line: &str| match line.contains("own_flood_started") {
        true => format!("m01 sodalis daemon.crit own_flood_started {line}"),
        false => format!("m01 sodalis daemon.info source_listed {line}"),
    };
    let mut expected = Vec::from_iter(gateway.fetch_text("/v1/events").lines().map(format_message));
    let mut messages = Vec::from_iter(messages.lines());
    // rsyslog's worker threads may reorder messages.
    messages.sort_unstable();
    expected.sort_unstable();
    assert!(messages == expected, "the first message is {}", messages[0]);
}

#[test]
fn syslog_over_udp_has_one_event_in_each_datagram() {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let url = format!("udp://{}", socket.local_addr().unwrap());
    let gateway =
        TestGateway::start_gateway(&format!("[[webhooks]]\nformat = 'syslog'\nurl = '{url}'"));
    gateway.publish_sources(create_scanners(2));
    for event in
        wait_for_events(&gateway, &["source_listed 11.0.0.1/32", "source_listed 11.0.1.1/32"])
    {
        let mut buffer = [0; 2048];
        let length = socket.recv(&mut buffer).unwrap();
        let text = str::from_utf8(&buffer[..length]).unwrap();
        let (header, message) = text.split_once(" m01 sodalis - source_listed - ").unwrap();
        let time: jiff::Timestamp = header.strip_prefix("<30>1 ").unwrap().parse().unwrap();
        assert_eq!([json!(time), message.parse().unwrap()], [event["time"].clone(), event]);
    }
}

#[test]
fn chat_webhook_gets_sentences_about_own_floods_only() {
    let chat = RecordingServer::start_server();
    let template = r#"{"text": "{{ member }}: {{ text }}"}"#;
    let settings = format!("[[webhooks]]\nurl = '{}/'\ntemplate = '{template}'", chat.server.url);
    let gateway = TestGateway::start_gateway(&settings);
    let findings = Findings { sources: create_scanners(3), ..create_shared_flood(Vector::Syn) };
    gateway.wait_for_receivers();
    run_until_flooded(&gateway, 1, Some(&findings));
    let text = chat.wait_for_bodies(1)[0]["text"].as_str().unwrap().to_owned();
    assert!(text.starts_with("m01: 198.18.0.0/24 is flooded with ntp at "), "{text}");
    assert!(text.ends_with("bit/s. No flood of several members has this vector."), "{text}");
    run_until_flooded(&gateway, 0, Some(&findings));
    let bodies = chat.wait_for_bodies(2);
    assert_contains(bodies[1]["text"].as_str().unwrap(), "flood of 198.18.0.0/24 has ended after");
}

#[test]
fn added_receiver_starts_from_now_and_misses_nothing_afterwards() {
    let server = RecordingServer::start_server();
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(create_scanners(1));
    wait_for_events(&gateway, &["source_listed 11.0.0.1/32"]);

    let settings = format!("[[webhooks]]\nurl = '{}/'\nstart = 'now'", server.server.url);
    gateway.reload_settings(&settings);
    gateway.wait_for_receivers();
    // The next event occurs while the receiver is not configured.
    let gateway = gateway.restart_gateway("");
    gateway.publish_sources(create_scanners(2));
    let gateway = gateway.restart_gateway(&settings);
    let bodies = server.wait_for_bodies(1);
    assert_eq!(bodies[0]["events"], json!(fetch_events(&gateway, "")[1..]));
}

#[test]
fn event_on_which_the_template_fails_is_reported_and_holds_up_no_other() {
    let chat = RecordingServer::start_server();
    // For one prefix, it renders text without quotes.
    let template = r#"[{% for it in events %}{{ "x" if it.prefix == "11.0.1.1/32" }}"{{ it.prefix }}",{% endfor %}0]"#;
    let gateway = TestGateway::start_gateway(&format!(
        "[[webhooks]]\nurl = '{}/'\ntypes = ['source_listed']\ntemplate = '{template}'",
        chat.server.url
    ));
    gateway.wait_for_receivers();
    gateway.publish_sources(create_scanners(3));
    chat.wait_for_bodies(1);
    gateway.publish_sources(create_scanners(4));
    let expected = [json!(["11.0.0.1/32", "11.0.2.1/32", 0]), json!(["11.0.3.1/32", 0])];
    assert_eq!(chat.wait_for_bodies(2), expected);
    let (status, events) = (gateway.fetch_json("/v1/status"), fetch_events(&gateway, ""));
    let error = status["webhooks"][0]["error"].as_str().unwrap();
    assert_contains(error, &format!("event {} was skipped", events[1]["id"]));
}

/// Otherwise a `resolve_timeout` below the length of an epoch would resolve it, and page again.
#[test]
fn firing_alert_is_repeated_between_epochs() {
    let receiver = RecordingServer::start_server();
    let settings =
        format!("[[webhooks]]\nformat = 'alertmanager'\nurl = '{}'", receiver.server.url);
    let gateway = TestGateway::start_gateway(&settings);
    run_until_flooded(&gateway, 1, None);
    // Without an epoch, the state is read only every 30 s, and 8 reads would exceed `TIMEOUT`.
    let count = receiver.wait_for_bodies(0).len() + 8;
    let alert = &receiver.wait_for_bodies(count)[count - 1][0];
    assert_eq!(alert["labels"]["alertname"], "SodalisMemberFlooded");
    assert_eq!(alert.get("endsAt"), None);
}

#[test]
fn template_that_uses_compacted_is_told_of_a_loss_without_later_events() {
    let [consumer, chat] = [(); 2].map(|()| RecordingServer::start_server());
    let format_webhook = |server: &RecordingServer, template| {
        let url = &server.server.url;
        format!(
            "[[webhooks]]\nurl = '{url}/'\ntypes = ['source_listed']\ntemplate = '{template}'\n"
        )
    };
    let settings = format_webhook(&consumer, "[{{ compacted }}, {{ events | length }}]")
        + &format_webhook(&chat, "{{ events | length }}");
    let gateway = TestGateway::start_gateway(&settings);
    gateway.wait_for_receivers();
    gateway.publish_sources(create_scanners(1));
    consumer.wait_for_bodies(1);
    chat.wait_for_bodies(1);
    gateway.append_failed_epochs(70);
    gateway.publish_sources(Vec::new());
    let gateway = gateway.restart_after_change(&settings, Groups::InStep, |directory| {
        std::fs::remove_file(directory.join("events-v1.redb")).unwrap();
    });
    assert_eq!(consumer.wait_for_bodies(2)[1], json!([true, 0]));
    gateway.publish_sources(create_scanners(1));
    assert_eq!(chat.wait_for_bodies(2), [1, 1]);
}
