//! Every consumer against a model of the signed results, across restarts with old, lost, corrupt and
//! restored stores. `crates/sodalis-simulation/tests/gateway/store.rs` adds power loss and full disks.

use std::collections::BTreeSet;
use std::fs;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use sodalis_history::{Store, save_snapshot};
use sodalis_host::SystemDisk;
use sodalis_sketch::Findings;

use crate::support::*;

const WINDOW_EPOCH_COUNT: usize = 4;
const HOST_COUNT: usize = 12;
const SETTINGS: &str = "blocklist = { enforce = true, expiry_seconds = 40 }";

fn format_host(index: usize) -> String {
    format!("11.0.{index}.1")
}

#[derive(Default)]
struct Consumers {
    last_id: u64,
    event_hosts: BTreeSet<String>,
    /// A bouncer without timeouts.
    banned_hosts: BTreeSet<String>,
}

impl Consumers {
    fn read_changes(&mut self, gateway: &TestGateway) {
        match gateway.fetch_response(&format!("/v1/events?after={}", self.last_id)) {
            (200, text) => text.lines().for_each(|line| self.apply_event(&line.parse().unwrap())),
            (410, _) => (self.last_id, self.event_hosts) = Default::default(),
            (status, text) => assert_eq!(status, 503, "{text}"),
        }
        let headers = [("User-Agent", "crowdsec-custom-bouncer/v0.0.15")];
        let stream: Value = gateway
            .send_with_token("/v1/decisions/stream", &headers)
            .body_mut()
            .read_json()
            .unwrap();
        let list_values = |name: &str| {
            stream[name].as_array().unwrap().iter().map(|it| it["value"].as_str().unwrap())
        };
        list_values("deleted").for_each(|host| _ = self.banned_hosts.remove(host));
        self.banned_hosts.extend(list_values("new").map(str::to_owned));
    }

    fn apply_event(&mut self, event: &Value) {
        let host = event["prefix"].as_str().unwrap().replace("/32", "");
        self.last_id = event["id"].as_u64().unwrap();
        match event["type"] == "source_expired" {
            true => assert!(self.event_hosts.remove(&host), "{event}"),
            false => assert!(self.event_hosts.insert(host), "{event}"),
        }
    }
}

fn fetch_snapshot(gateway: &TestGateway, token: &str) -> Result<Vec<u8>, ureq::Error> {
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let request = agent.post(format!("{}/v1/snapshot", gateway.url)).header("X-Api-Key", token);
    request.send_empty()?.body_mut().read_to_vec()
}

#[test]
fn read_only_token_gets_no_snapshot() {
    let gateway = TestGateway::start_gateway("");
    let result = fetch_snapshot(&gateway, gateway.read_file("data/api-read-token").trim());
    assert!(matches!(result, Err(ureq::Error::StatusCode(403))), "{result:?}");
}

#[test]
fn consumers_equal_the_results_after_every_kind_of_restart() {
    let (mut gateway, mut random) =
        (TestGateway::start_gateway(SETTINGS), StdRng::seed_from_u64(1));
    let (mut results, mut consumers) = (Vec::<Vec<usize>>::new(), Consumers::default());
    let (mut old_file, mut snapshot) = (Vec::new(), Vec::new());
    for step in 0..16 {
        let missed_count = random.random_range(0..7);
        if step > 0 {
            let groups = Groups::Ahead(FIRST_EPOCH + (results.len() + missed_count) as u64);
            gateway = gateway.restart_after_change(SETTINGS, groups, |directory| {
                let path = directory.join(Store::FILE_NAME);
                match step % 5 {
                    1 => old_file = fs::read(path).unwrap(),
                    2 => fs::write(path, &old_file).unwrap(),
                    3 => fs::write(path, [7; 9000]).unwrap(),
                    _ => fs::remove_file(path).unwrap(),
                }
                if step % 5 == 4 {
                    save_snapshot(&snapshot[..], &SystemDisk::open_directory(directory).unwrap())
                        .unwrap();
                }
            });
        }
        for index in 0..missed_count + 3 {
            let released =
                results.push_mut((0..HOST_COUNT).filter(|_| random.random_ratio(1, 6)).collect());
            let sources =
                released.iter().map(|&index| create_scanner(&format_host(index))).collect();
            if index < missed_count {
                gateway.append_findings(&Findings { sources, ..Findings::default() });
                continue;
            }
            gateway.publish_sources(sources);
            let window = results.iter().rev().take(WINDOW_EPOCH_COUNT);
            let expected = BTreeSet::from_iter(window.flatten().copied().map(format_host));
            wait_until(&format!("the consumers have {expected:?} in step {step}"), || {
                consumers.read_changes(&gateway);
                (consumers.event_hosts == expected && consumers.banned_hosts == expected)
                    .then_some(())
            });
        }
        for index in 0..HOST_COUNT {
            let expected_count =
                results.iter().filter(|released| released.contains(&index)).count();
            wait_until(&format!("the history has every release in step {step}"), || {
                let history = gateway.fetch_json(&format!("/v1/history/{}", format_host(index)));
                (history["total"]["epoch_count"].as_u64().unwrap_or(0) == expected_count as u64)
                    .then_some(())
            });
        }
        if step % 5 == 1 {
            snapshot = fetch_snapshot(&gateway, &gateway.token).unwrap();
        }
    }
}
