//! Entity tags and preconditions (RFC 9110, section 13), and the timestamps of the MISP feed.

use serde_json::Value;
use sodalis_sketch::Vector;

use crate::support::*;

fn fetch_status(gateway: &TestGateway, path: &str, name: &str, value: &str) -> u16 {
    gateway.send_with_token(path, &[(name, value)]).status().as_u16()
}

#[test]
fn entity_tag_matches_until_the_contents_change() {
    for path in ["/v1/blocklist?format=text", "/v1/misp/manifest.json"] {
        let gateway = TestGateway::start_gateway("");
        gateway.publish_sources(create_scanners(1));
        let response = gateway.send_with_token(path, &[]);
        let tag = response.headers()["etag"].to_str().unwrap();
        gateway.publish_sources(Vec::new());
        for (name, value, expected) in [
            ("If-None-Match", tag, 304),
            ("If-None-Match", &format!("\"other\", W/{tag}"), 304),
            ("If-None-Match", "*", 304),
            ("If-None-Match", "\"other\"", 200),
            ("If-Match", tag, 200),
            ("If-Match", "*", 200),
            ("If-Match", &format!("W/{tag}"), 412),
            ("If-Modified-Since", "Fri, 01 Jan 2100 00:00:00 GMT", 200),
        ] {
            assert_eq!(fetch_status(&gateway, path, name, value), expected, "{name}: {value}");
        }
        assert_eq!(gateway.send_with_token(path, &[("If-None-Match", tag)]).headers()["etag"], tag);
        gateway.publish_sources(create_scanners(2));
        assert_eq!(fetch_status(&gateway, path, "If-None-Match", tag), 200);
        assert_eq!(fetch_status(&gateway, path, "If-Match", tag), 412);
    }
}

#[test]
fn failed_precondition_has_no_effect_and_hides_no_error() {
    let gateway = TestGateway::start_gateway("");
    assert_eq!(fetch_status(&gateway, "/v1/blocklist", "If-None-Match", "*"), 503);
    assert_eq!(fetch_status(&gateway, "/v1/status", "If-Match", "\"other\""), 412);
    gateway.run_command("allowlist add 11.0.0.1 --reason customer").unwrap();
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let request = agent.delete(format!("{}/v1/allowlist/11.0.0.1", gateway.url));
    let result = request.header("X-Api-Key", &gateway.token).header("If-Match", "\"other\"").call();
    assert!(matches!(result, Err(ureq::Error::StatusCode(412))), "{result:?}");
    assert_contains(&gateway.fetch_text("/v1/allowlist"), "11.0.0.1");
}

/// Returns the timestamps of the manifest, and then those of the attributes.
fn fetch_misp_timestamps(gateway: &TestGateway) -> Vec<u64> {
    let manifest = gateway.fetch_json("/v1/misp/manifest.json");
    let (uuid, summary) = manifest.as_object().unwrap().iter().next().unwrap();
    let event = &gateway.fetch_json(&format!("/v1/misp/{uuid}.json"))["Event"];
    assert_eq!(event["timestamp"], summary["timestamp"]);
    let objects = [summary].into_iter().chain(event["Attribute"].as_array().unwrap());
    objects.map(|object: &Value| object["timestamp"].as_str().unwrap().parse().unwrap()).collect()
}

#[test]
fn misp_timestamps_advance_exactly_with_a_modification() {
    let gateway = TestGateway::start_gateway("blocklist.min_members = 5");
    let mut sources = create_scanners(3);
    sources.iter_mut().for_each(|source| source.min_members = 5);
    gateway.publish_sources(sources.clone());
    let first = fetch_misp_timestamps(&gateway);
    gateway.publish_sources(Vec::new());
    assert_eq!(fetch_misp_timestamps(&gateway), first);

    // The release below `min_members` changes the action, and not `last_seen`.
    gateway.publish_sources(vec![sources[0].clone(), create_flooder("11.0.1.1", &[Vector::Ntp])]);
    let second = fetch_misp_timestamps(&gateway);
    let are_later = Vec::from_iter(second.iter().zip(&first).map(|(new, old)| new > old));
    assert_eq!(are_later, [true, true, true, false]);
    gateway.run_command("allowlist add 11.0.2.1 --reason customer").unwrap();
    assert!(fetch_misp_timestamps(&gateway)[0] > second[0]);
}

#[test]
fn misp_feed_deletes_the_attributes_that_it_has_served_also_after_a_restart() {
    let fetch_attributes = |gateway: &TestGateway| {
        let manifest = gateway.fetch_json("/v1/misp/manifest.json");
        let uuid = manifest.as_object().unwrap().keys().next().unwrap();
        let event = gateway.fetch_json(&format!("/v1/misp/{uuid}.json"));
        let attributes = event["Event"]["Attribute"].as_array().unwrap().iter();
        Vec::from_iter(
            attributes.map(|it| format!("{} {} {}", it["value"], it["deleted"], it["to_ids"])),
        )
    };
    let gateway = TestGateway::start_gateway("blocklist.enforce = true");
    gateway.publish_sources(create_scanners(2));
    let listed_second = fetch_misp_timestamps(&gateway)[1];
    // No fetch sees the third scanner.
    let epoch = gateway.publish_sources(create_scanners(3));
    for host in ["11.0.0.1", "11.0.2.1"] {
        gateway.run_command(&format!("allowlist add {host} --reason customer")).unwrap();
    }
    gateway.set_time(epoch, 5);
    let gateway = gateway.restart_gateway("blocklist.enforce = true");
    assert_eq!(
        fetch_attributes(&gateway),
        [r#""11.0.1.1" false true"#, r#""11.0.0.1" true false"#]
    );
    let deleted_second = fetch_misp_timestamps(&gateway)[2];
    assert!(deleted_second > listed_second);
    assert!(!gateway.fetch_text("/v1/blocklist?format=misp").contains("11.0.0.1"));

    gateway.run_command("allowlist remove 11.0.0.1").unwrap();
    assert_eq!(
        fetch_attributes(&gateway),
        [r#""11.0.0.1" false true"#, r#""11.0.1.1" false true"#]
    );
    assert!(fetch_misp_timestamps(&gateway)[1] > deleted_second);
}
