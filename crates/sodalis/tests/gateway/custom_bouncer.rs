//! A model of CrowdSec's custom bouncer, with its duplicate filter, under every transition.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use crate::support::*;

/// Its script appends a rule without a timeout for each ban, and removes one for each deletion.
#[derive(Default)]
struct CustomBouncer {
    agent: Option<ureq::Agent>,
    rules: Vec<String>,
    /// The changes since the last reset, which the bouncer does every 10 s.
    seen_changes: BTreeSet<(&'static str, String)>,
}

impl CustomBouncer {
    fn poll_changes(&mut self, gateway: &TestGateway) {
        let create_agent = || ureq::Agent::config_builder().proxy(None).build().new_agent();
        let request = (self.agent.get_or_insert_with(create_agent))
            .get(format!("{}/v1/decisions/stream", gateway.url))
            .header("X-Api-Key", &gateway.token)
            .header("User-Agent", "crowdsec-custom-bouncer/v0.0.15");
        let stream: Value = request.call().unwrap().body_mut().read_json().unwrap();
        for name in ["deleted", "new"] {
            for decision in stream[name].as_array().unwrap() {
                let value = decision["value"].as_str().unwrap().to_owned();
                if !self.seen_changes.insert((name, value.clone())) {
                    continue;
                }
                if name == "new" {
                    self.rules.push(value);
                } else if let Some(index) = self.rules.iter().position(|rule| *rule == value) {
                    self.rules.remove(index);
                }
            }
        }
        self.rules.sort();
    }
}

#[test]
fn custom_bouncer_never_lacks_a_ban_and_loses_all_in_a_dry_run() {
    let format_settings =
        |enforce| format!("blocklist = {{ enforce = {enforce}, expiry_seconds = 60 }}");
    for seed in 0..4 {
        let (mut gateway, mut bouncer) =
            (TestGateway::start_gateway(&format_settings(true)), CustomBouncer::default());
        let (mut random, mut epoch) = (StdRng::seed_from_u64(seed), FIRST_EPOCH);
        for step in 0..12 {
            let hosts =
                [format!("11.0.{step}.1"), "11.1.0.1".into(), format!("2a00:{}::1", step + 1)];
            epoch =
                gateway.publish_sources(hosts.iter().map(|host| create_scanner(host)).collect());
            bouncer.seen_changes.clear();
            bouncer.poll_changes(&gateway);
            match random.random_range(0..3) {
                0 => bouncer.agent = None,
                1 => {
                    (gateway, bouncer.agent) =
                        (gateway.restart_gateway(&format_settings(true)), None)
                }
                _ => {
                    gateway.reload_settings(&format_settings(false));
                    bouncer.poll_changes(&gateway);
                    gateway.reload_settings(&format_settings(true));
                }
            }
            bouncer.poll_changes(&gateway);
            for prefix in gateway.list_blocked() {
                let count =
                    bouncer.rules.iter().filter(|it| **it == prefix.replace("/32", "")).count();
                assert_eq!(count, 1, "seed={seed} step={step} prefix={prefix}");
            }
        }
        gateway.reload_settings(&format_settings(false));
        bouncer.poll_changes(&gateway);
        gateway.set_time(epoch, 25);
        bouncer.seen_changes.clear();
        bouncer.poll_changes(&gateway);
        assert_eq!(bouncer.rules, [""; 0], "seed={seed}");
    }
}
