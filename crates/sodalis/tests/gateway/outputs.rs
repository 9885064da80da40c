//! Output files, their policies and commands, and the data formats.

use std::os::fd::AsRawFd;
use std::os::unix::fs::symlink;
use std::sync::Arc;

use serde_json::json;
use sodalis_blocklist::BlocklistSettings;
use sodalis_protocol::testing::TestConsortium;
use sodalis_sketch::{Attributes, Kind, Source, Vector};

use crate::support::*;

#[track_caller]
pub fn wait_for_file(
    gateway: &TestGateway,
    name: &str,
    is_expected: impl Fn(&str) -> bool,
) -> String {
    wait_until(&format!("{name} has the expected contents"), || {
        std::fs::read_to_string(gateway.get_path(name)).ok().filter(|text| is_expected(text))
    })
}

#[test]
fn contradictory_settings_are_refused_with_their_cause() {
    let output = "[[outputs]]\nformat = 'text'\npath = 'list'\n";
    let consortium = TestConsortium::new(20).consortium;
    let check_settings = |text: &str| {
        let settings: BlocklistSettings = toml::from_str(text)?;
        settings
            .validate_fields()
            .and_then(|()| settings.check_member_bands(consortium.get_latest()))
    };
    for (text, expected) in [
        (output.repeat(2), "have the path list"),
        (
            format!("{output}policy.actions = ['rate_limit']"),
            "text cannot express the action rate_limit",
        ),
        (format!("{output}policy.min_members = 7"), "only the bands [3, 5, 10]"),
        ("min_members = 4".to_owned(), "only the bands [3, 5, 10]"),
    ] {
        assert_contains(&format!("{:#}", check_settings(&text).unwrap_err()), expected);
    }
    assert_contains(&check_settings("min_members = 20").unwrap().unwrap(), "selects no source");
    for count in [1, 3, 10] {
        assert_eq!(check_settings(&format!("min_members = {count}")).unwrap(), None);
    }
}

#[test]
fn each_output_has_its_own_policy_and_a_dry_run_file_has_no_entries() {
    let gateway = TestGateway::start_gateway(
        "blocklist.outputs = [
            { format = 'flowspec', path = 'floods', policy = { kinds = ['flood'], max_entries = 2, enforce = true } },
            { format = 'nftables', path = 'all' },
            { format = 'text', path = 'text' },
        ]",
    );
    let with_members = |min_members, source| Source { min_members, ..source };
    gateway.publish_sources(vec![
        with_members(20, create_scanner("11.0.0.1")),
        with_members(20, create_source("11.0.1.1", Attributes::default().with_kind(Kind::Flood))),
        create_flooder("11.0.2.1", &[Vector::Syn]),
        with_members(5, create_flooder("11.0.3.1", &[Vector::Syn])),
        with_members(5, create_flooder("11.0.4.1", &[Vector::Ntp])),
    ]);
    let list_octets = |name| {
        let text = wait_for_file(&gateway, name, |text| !text.contains("may be missing"));
        let octets =
            Vec::from_iter((0..5).filter(|octet| text.contains(&format!("11.0.{octet}.1"))));
        (octets, text.contains("Dry run"))
    };
    assert_eq!(list_octets("floods"), (vec![3, 4], false));
    assert_eq!(list_octets("all"), (vec![0, 2, 3, 4], true));
    assert_eq!(list_octets("text"), (vec![], true));
    assert_eq!(
        gateway.fetch_text("/v1/blocklist?format=text&enforce=true&kind=flood&max_entries=1"),
        "11.0.3.1/32\n"
    );
}

#[test]
fn text_file_loses_expired_entries_while_the_list_is_unknown() {
    let gateway = TestGateway::start_gateway(
        "blocklist = { enforce = true, outputs = [{ format = 'text', path = 'list' }] }",
    );
    let epoch = gateway.publish_sources(vec![create_scanner("11.0.0.1")]);
    wait_for_file(&gateway, "list", |text| text == "11.0.0.1/32\n");
    gateway.set_time(epoch, 600);
    wait_for_file(&gateway, "list", |text| {
        text == "# The newest epoch is not published, so sources may be missing.\n"
    });
}

#[test]
fn failed_command_is_reported_and_repeated_although_the_list_is_unchanged() {
    let directory = tempfile::TempDir::new().unwrap();
    let marker = directory.path().join("marker");
    let output = format!(
        "blocklist.outputs = [{{ format = 'bird', path = 'list', command = ['cat', {marker:?}] }}]"
    );
    let gateway = TestGateway::start_gateway(&output);
    gateway.publish_sources(vec![create_scanner("11.0.0.1")]);
    wait_for_file(&gateway, "list", |text| text.contains("11.0.0.1"));
    let fetch_error = || {
        gateway.fetch_json("/v1/status")["blocklist_outputs"][0]["error"]
            .as_str()
            .map(str::to_owned)
    };
    assert_contains(
        &wait_until("the command has failed", fetch_error),
        "cat ended with exit status: 1",
    );
    assert_contains(
        &gateway.fetch_text("/metrics"),
        "sodalis_blocklist_output_failing{output=\"1\"} 1\n",
    );
    std::fs::write(&marker, "").unwrap();
    wait_until("the command has succeeded", || fetch_error().is_none().then_some(()));
}

#[test]
fn csv_and_misp_state_each_entry_with_its_action() {
    let gateway = TestGateway::start_gateway("blocklist.enforce = true");
    gateway.publish_sources(vec![
        create_scanner("11.0.0.1"),
        create_flooder("2a00:1::1", &[Vector::Dns, Vector::Ntp]),
    ]);
    assert_eq!(
        gateway.fetch_text("/v1/blocklist?format=csv"),
        "prefix,action,enforce,since,expires,min_members,min_packets,kinds,vectors,services,omitted_count\r\n\
         11.0.0.1/32,block,true,2027-01-15T08:00:10Z,2027-01-15T08:10:10Z,3,1000,scan,,telnet,0\r\n\
         2a00:1::/64,rate_limit,true,2027-01-15T08:00:10Z,2027-01-15T08:10:10Z,3,1000,flood,dns ntp,,0\r\n"
    );
    assert_eq!(
        gateway.fetch_text("/v1/epochs/latest/sources.csv?kind=scan").lines().collect::<Vec<_>>()
            [1..],
        ["180000000,11.0.0.0/24,11.0.0.1/32,3,1000,scan,,telnet"]
    );
    let manifest = gateway.fetch_json("/v1/misp/manifest.json");
    let (uuid, summary) = manifest.as_object().unwrap().iter().next().unwrap();
    let event = &gateway.fetch_json(&format!("/v1/misp/{uuid}.json"))["Event"];
    assert_eq!((&event["uuid"], &event["Orgc"]), (&json!(uuid), &summary["Orgc"]));
    let attributes = event["Attribute"].as_array().unwrap().iter();
    assert_eq!(
        Vec::from_iter(
            attributes.map(|attribute| json!([attribute["value"], attribute["to_ids"]]))
        ),
        [json!(["11.0.0.1", true]), json!(["2a00:1::/64", false])]
    );
}

#[test]
fn no_version_turns_an_accepted_min_members_into_an_error() {
    let keys = TestConsortium::with_changes(20, |configuration| configuration.min_reporters = 4);
    let mut consortium = Arc::unwrap_or_clone(keys.consortium);
    let mut configuration = consortium.get_latest().create_successor(FIRST_EPOCH + 100);
    configuration.min_reporters = 3;
    consortium.append_version(TestConsortium::sign_configuration(configuration)).unwrap();
    let check_bands = |min_members, epoch| {
        BlocklistSettings { min_members, ..Default::default() }
            .check_member_bands_at(&consortium, epoch)
    };
    assert_eq!(check_bands(4, FIRST_EPOCH).unwrap(), None);
    assert_contains(
        &check_bands(4, FIRST_EPOCH + 100).unwrap().unwrap(),
        "only the bands [3, 5, 10]",
    );
    check_bands(7, FIRST_EPOCH).unwrap_err();
}

#[test]
fn text_over_http_has_only_comments_in_a_dry_run() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(create_scanners(1));
    let text = gateway.fetch_text("/v1/blocklist?format=text");
    assert!(text.lines().all(|line| line.starts_with('#')), "{text}");
    assert_contains(&text, "# 11.0.0.1/32\n");
}

/// No file can be created in `/proc/self/fd`, as on a full disk, but its files can be written.
#[test]
fn output_that_cannot_be_replaced_still_loses_its_expired_entries() {
    let directory = tempfile::TempDir::new().unwrap();
    let [link, path] = ["link", "list"].map(|name| directory.path().join(name));
    let file = std::fs::File::create(&path).unwrap();
    let output = link.join(file.as_raw_fd().to_string());
    symlink(directory.path(), &link).unwrap();
    let gateway = TestGateway::start_gateway(&format!(
        "blocklist = {{ enforce = true, outputs = [{{ format = 'text', path = {output:?} }}] }}"
    ));
    let epoch = gateway.publish_sources(vec![create_scanner("11.0.0.1")]);
    (0..30).for_each(|_| _ = gateway.publish_sources(vec![create_scanner("11.0.1.1")]));
    let text = wait_for_file(&gateway, output.to_str().unwrap(), |text| text.lines().count() == 2);
    std::fs::write(&path, text).unwrap();
    symlink("/proc/self/fd", directory.path().join("new")).unwrap();
    std::fs::rename(directory.path().join("new"), &link).unwrap();

    gateway.set_time(epoch, 600);
    wait_for_file(&gateway, path.to_str().unwrap(), |text| {
        !text.contains("11.0.0.1") && text.starts_with("11.0.1.1")
    });
    wait_until("the failure is reported", || {
        gateway.fetch_text("/v1/status").find("cannot write the file")
    });
}

#[test]
fn nftables_file_that_cannot_be_replaced_still_loses_an_exempt_source() {
    let directory = tempfile::TempDir::new().unwrap();
    let [path, loaded] = ["rules", "loaded"].map(|name| directory.path().join(name));
    let file = std::fs::File::create(&path).unwrap();
    // No temporary file can be created in this directory.
    let output = format!("/proc/self/fd/{}", file.as_raw_fd());
    let gateway = TestGateway::start_gateway(&format!(
        "[[blocklist.outputs]]\nformat = 'nftables'\npath = {output:?}\ncommand = ['cp', {path:?}, {loaded:?}]"
    ));
    gateway.publish_sources(create_scanners(2));
    gateway.run_command("allowlist add 11.0.0.1 --reason customer").unwrap();
    wait_for_file(&gateway, loaded.to_str().unwrap(), |text| {
        text.contains("11.0.1.1") && !text.contains("11.0.0.1")
    });
}

#[test]
fn withdrawal_ignores_errors_outside_the_blocklist_table() {
    let directory = tempfile::TempDir::new().unwrap();
    let [config_path, output_path] =
        ["gateway.toml", "list"].map(|name| directory.path().join(name));
    let config = "member = 'm01'\naddress_space = { file = 'missing' }\nretentoin = '1d'
        blocklist.outputs = [{ format = 'bird', path = 'list' }]";
    std::fs::write(&config_path, config).unwrap();
    std::fs::write(&output_path, "route 11.0.0.1/32 blackhole;").unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_sodalis"));
    capture_output(command.args(["gateway", "--withdraw", "--config"]).arg(config_path)).unwrap();
    assert!(!std::fs::read_to_string(output_path).unwrap().contains("11.0.0.1"));
}

#[test]
fn running_gateway_loads_its_routes_again_after_a_withdrawal() {
    let directory = tempfile::TempDir::new().unwrap();
    let [path, loaded] = ["routes", "loaded"].map(|name| directory.path().join(name));
    let gateway = TestGateway::start_gateway(&format!(
        "[[blocklist.outputs]]\nformat = 'bird'\npath = {path:?}\ncommand = ['cp', {path:?}, {loaded:?}]"
    ));
    let publish_route = || {
        let epoch = gateway.publish_sources(create_scanners(1));
        wait_until("the output has the result", || {
            let status = gateway.fetch_json("/v1/status");
            (status["blocklist_outputs"][0]["blocklist"]["epoch"] == epoch.0).then_some(())
        });
        assert_contains(&std::fs::read_to_string(&loaded).unwrap(), "11.0.0.1");
    };
    publish_route();
    gateway.run_command("gateway --withdraw").unwrap();
    assert!(!std::fs::read_to_string(&loaded).unwrap().contains("11.0.0.1"));
    publish_route();
}

#[test]
fn explain_names_the_outputs_that_enforce_an_entry_in_a_dry_run() {
    let gateway = TestGateway::start_gateway(
        "blocklist.outputs = [
            { format = 'text', path = 'counted' },
            { format = 'text', path = 'enforced', policy = { enforce = true, kinds = ['scan'] } },
        ]",
    );
    let flooder = create_flooder("11.0.1.1", &[Vector::Syn]);
    gateway.publish_sources(vec![create_scanner("11.0.0.1"), flooder]);
    let text = gateway.run_command("explain 11.0.0.1").unwrap();
    assert_contains(&text, &format!("by the output {}.", gateway.get_path("enforced").display()));
    assert!(!text.contains("dry run") && !text.contains("counted"), "{text}");
    assert_contains(&gateway.run_command("explain 11.0.1.1").unwrap(), "This is a dry run");
}

#[test]
fn list_is_stale_while_an_absence_removes_the_band_of_its_min_members() {
    for (min_members, is_stale) in [(3, false), (5, true)] {
        let mut gateway =
            TestGateway::start_gateway(&format!("blocklist.min_members = {min_members}"));
        let members = TestConsortium::new(10).consortium.get_latest().members.clone();
        gateway.add_version(FIRST_EPOCH + 1, |configuration| configuration.members = members);
        let source = Source { min_members: 5, ..create_scanner("11.0.0.1") };
        (0..2).for_each(|_| _ = gateway.publish_sources(vec![source.clone()]));
        let fetch_staleness = || {
            ["/v1/blocklist", "/v1/blocklist?min_members=5"]
                .map(|path| gateway.fetch_json(path)["stale"].clone())
        };
        assert_eq!(fetch_staleness(), [false, false]);
        gateway.publish_absence();
        assert_eq!(fetch_staleness(), [is_stale, true]);
        gateway.publish_sources(Vec::new());
        assert_eq!(fetch_staleness(), [false, false]);
    }
}

#[test]
fn enforcement_without_a_root_zone_is_a_reported_problem() {
    let directory = tempfile::TempDir::new().unwrap();
    let zone_path = directory.path().join("root.zone");
    std::fs::write(&zone_path, "a.nic.example. A 11.0.0.53").unwrap();
    let output = "{ format = 'text', path = 'list', policy.enforce = true }";
    for (settings, is_reported) in [
        (String::new(), false),
        ("blocklist.enforce = true".to_owned(), true),
        (format!("blocklist.outputs = [{output}]"), true),
        (format!("blocklist = {{ enforce = true, root_zone_file = {zone_path:?} }}"), false),
    ] {
        let status = TestGateway::start_gateway(&settings).fetch_text("/v1/status");
        assert_eq!(status.contains("root_zone_missing"), is_reported, "settings={settings}");
    }
}

#[test]
#[should_panic(expected = "no rule drops the probes")]
fn scanner_that_has_also_reflected_is_still_filtered() {
    let gateway = TestGateway::start_gateway("blocklist.enforce = true");
    gateway.publish_sources(vec![create_flooder("11.0.0.1", &[Vector::Ntp])]);
    gateway.publish_sources(create_scanners(1));
    let routes = gateway.fetch_text("/v1/blocklist?format=flowspec");
    let has_rule = routes.lines().any(|it| it.contains("11.0.0.1") && !it.contains("sport = 123"));
    assert!(has_rule, "no rule drops the probes");
}
