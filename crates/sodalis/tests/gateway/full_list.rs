//! The ranking of sources that exceed `max_entries`.

use serde_json::Value;
use sodalis_sketch::Source;

use crate::outputs::wait_for_file;
use crate::support::*;

/// The same limit as a setting, and as a query parameter.
const LIMITS: [(&str, &str); 2] = [("blocklist.max_entries = 100", ""), ("", "&max_entries=100")];

fn fetch_list(gateway: &TestGateway, query: &str) -> String {
    gateway.fetch_text(&format!("/v1/blocklist?format=text&enforce=true{query}"))
}

#[test]
fn heavy_source_stays_listed_during_silent_epochs() {
    for (settings, query) in LIMITS {
        let gateway = TestGateway::start_gateway(settings);
        gateway
            .publish_sources(vec![Source { min_packets: 100_000, ..create_scanner("12.0.0.1") }]);
        gateway.publish_sources(create_scanners(200));
        assert_contains(&fetch_list(&gateway, query), "12.0.0.1/32");
    }
}

#[test]
fn equal_sources_are_selected_from_all_addresses_and_replace_no_entry() {
    for (settings, query) in LIMITS {
        let (gateway, sources) = (TestGateway::start_gateway(settings), create_scanners(1024));
        gateway.publish_sources(sources[..512].to_vec());
        let list = fetch_list(&gateway, query);
        // The mean is 50, and the standard deviation 4.5.
        assert!((20..=80).contains(&list.matches("\n11.1.").count()), "{list}");
        gateway.publish_sources(sources[512..].to_vec());
        assert_eq!(fetch_list(&gateway, query), list);
    }
}

#[test]
fn restart_replaces_no_entry_of_a_full_list() {
    let (settings, sources) = (LIMITS[0].0, create_scanners(400));
    let gateway = TestGateway::start_gateway(settings);
    gateway.publish_sources(sources[..200].to_vec());
    let list = gateway.list_blocked();
    gateway.publish_sources(sources[200..].to_vec());
    wait_until("the entries are stored", || gateway.fetch_text("/v1/events").find(&list[99]));
    assert_eq!(gateway.restart_gateway(settings).list_blocked(), list);
}

#[test]
fn every_format_states_the_number_of_omitted_entries() {
    let gateway = TestGateway::start_gateway(
        "blocklist = { enforce = true, max_entries = 3, outputs = [{ format = 'text', path = 'list' }] }",
    );
    gateway.publish_sources(create_scanners(10));
    let comment = "7 entries are omitted";
    for (format, expected) in [
        ("json", "\"omitted_count\":7"),
        ("csv", ",telnet,7\r\n"),
        ("misp", comment),
        ("nftables", comment),
        ("bird", comment),
        ("flowspec", comment),
    ] {
        assert_contains(&gateway.fetch_text(&format!("/v1/blocklist?format={format}")), expected);
    }
    wait_for_file(&gateway, "list", |text| text.contains(comment));
    let response = gateway.send_with_token("/v1/blocklist?format=text&max_entries=1", &[]);
    assert_eq!(response.headers()["sodalis-omitted"], "9");
    let mut response = gateway.send_with_token("/v1/decisions/stream?startup=true", &[]);
    assert_eq!(response.headers()["sodalis-omitted"], "7");
    assert_eq!(
        response.body_mut().read_json::<Value>().unwrap()["new"].as_array().unwrap().len(),
        3
    );
}

#[test]
fn list_that_is_too_large_to_buffer_is_streamed_whole() {
    let gateway = TestGateway::start_gateway("blocklist.max_entries = 2_000_000");
    gateway.publish_sources(create_scanners(160_000));
    let response = gateway.send_with_token("/v1/blocklist", &[]);
    let entity_tag = response.headers()["etag"].to_str().unwrap().to_owned();
    assert!(!response.headers().contains_key("content-length"));
    let text = std::io::read_to_string(response.into_body().into_reader()).unwrap();
    assert!(text.matches("/32").count() == 160_000 && text.ends_with("}]}\n"));
    let fetch_status =
        || gateway.send_with_token("/v1/blocklist", &[("If-None-Match", &entity_tag)]).status();
    assert_eq!(fetch_status(), 304);
    gateway.run_command("allowlist add 11.0.0.1 --reason customer").unwrap();
    assert_eq!(fetch_status(), 200);
}

#[test]
fn restart_replaces_no_entry_that_a_request_selects() {
    let gateway = TestGateway::start_gateway("blocklist.enforce = true");
    gateway.publish_sources(create_scanners(200));
    let path = "/v1/blocklist?format=text&max_entries=20";
    // Both gateways of this test break ties with one key, so the selection must depend on its past.
    let selection = gateway.fetch_text(path);
    gateway.publish_sources(create_scanners(2000));
    assert_eq!(gateway.fetch_text(path), selection);
    gateway.prepare_exit().unwrap();
    let is_unchanged =
        gateway.restart_gateway("blocklist.enforce = true").fetch_text(path) == selection;
    assert!(is_unchanged, "the restart has exchanged entries");
}

#[test]
fn crash_replaces_no_entry_of_an_output_that_gets_differences() {
    let settings = "[[blocklist.outputs]]\nformat = 'nftables'\npath = 'script'\ncommand = ['true']\n\
                    max_script_entries = 0\npolicy.max_entries = 20";
    let gateway = TestGateway::start_gateway(settings);
    gateway.publish_sources(create_scanners(20));
    wait_for_file(&gateway, "data/selections-v1.json", |text| text.contains("11.0.19.1"));
    gateway.publish_sources(create_scanners(2000));
    wait_for_file(&gateway, "script", |text| text.contains("as differences"));
    let command =
        format!("['sh', '-c', 'cd {} && cat script >> scripts']", gateway.get_path("").display());
    let gateway = gateway.restart_gateway(&settings.replace("['true']", &command));
    let scripts = wait_for_file(&gateway, "scripts", |text| text.contains("add rule"));
    assert!((0..20).all(|index| scripts.contains(&format!("11.0.{index}.1 "))), "{scripts}");
}

#[test]
fn damaged_file_of_selections_does_not_prevent_a_start() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(create_scanners(3));
    let gateway = gateway.restart_after_change("", Groups::InStep, |directory| {
        std::fs::write(directory.join("selections-v1.json"), "[{").unwrap();
    });
    assert_eq!(fetch_list(&gateway, "&max_entries=2").matches("/32").count(), 2);
}
