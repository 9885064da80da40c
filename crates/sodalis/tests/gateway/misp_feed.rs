//! The times and deletions from which a MISP instance learns of changes.

use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use serde_json::Value;
use sodalis_history::Store;
use sodalis_sketch::{Attributes, Kind, Role, Source};

use crate::support::*;

fn fetch_event(gateway: &TestGateway) -> Value {
    let manifest = gateway.fetch_json("/v1/misp/manifest.json");
    let uuid = manifest.as_object().unwrap().keys().next().unwrap();
    gateway.fetch_json(&format!("/v1/misp/{uuid}.json"))["Event"].take()
}

#[test]
fn change_of_enforce_gives_the_event_and_its_attributes_later_timestamps() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(create_scanners(1));
    let get_timestamps = |event: &Value| {
        [event, &event["Attribute"][0]]
            .map(|it| it["timestamp"].as_str().unwrap().parse::<u64>().unwrap())
    };
    for enforce in [true, false] {
        let previous = get_timestamps(&fetch_event(&gateway));
        gateway.reload_settings(&format!("blocklist.enforce = {enforce}"));
        let event = fetch_event(&gateway);
        assert_eq!(event["Attribute"][0]["to_ids"], enforce);
        assert!(
            get_timestamps(&event).into_iter().zip(previous).all(|(new, old)| new > old),
            "{event}"
        );
    }
}

#[test]
fn slow_scanner_was_last_seen_at_its_release() {
    let mut gateway = TestGateway::start_gateway("");
    gateway.add_version(FIRST_EPOCH + 1, |it| it.detection.slow_scan_window_seconds = 3600);
    gateway.publish_sources(Vec::new());
    let attributes = Attributes::default().with_kind(Kind::SlowScan);
    let mut source = Source::new("11.0.0.0/24".parse().unwrap(), 3, attributes);
    source.add_host("11.0.0.1/32".parse().unwrap(), [Role::SlowScanner].into_iter().collect());
    gateway.publish_sources(vec![source]);
    let attribute = &fetch_event(&gateway)["Attribute"][0];
    assert_contains(attribute["comment"].as_str().unwrap(), "until 2027-01-15T09:10");
    assert_eq!(attribute["last_seen"], "2027-01-15T08:00:20Z");
}

#[test]
fn feed_deletes_the_attributes_that_it_served_before_an_old_store_was_restored() {
    let settings = "blocklist = { enforce = true, expiry_seconds = 30 }";
    let (gateway, mut old_file) = (TestGateway::start_gateway(settings), Vec::new());
    gateway.publish_sources(Vec::new());
    let gateway = gateway.restart_after_change(settings, Groups::InStep, |directory| {
        old_file = std::fs::read(directory.join(Store::FILE_NAME)).unwrap();
    });
    gateway.publish_sources(create_scanners(1));
    assert_eq!(fetch_event(&gateway)["Attribute"][0]["to_ids"], true);
    (0..4).for_each(|_| _ = gateway.publish_sources(Vec::new()));
    let gateway = gateway.restart_after_change(settings, Groups::InStep, |directory| {
        std::fs::write(directory.join(Store::FILE_NAME), &old_file).unwrap();
    });
    gateway.publish_sources(Vec::new());
    let attributes = wait_until("the feed has an attribute", || {
        fetch_event(&gateway)["Attribute"].as_array().cloned().filter(|it| !it.is_empty())
    });
    assert_eq!(
        Vec::from_iter(attributes.iter().map(|it| (it["value"].as_str(), it["deleted"].as_bool()))),
        [(Some("11.0.0.1"), Some(true))]
    );
}

/// Serves an attribute while the store cannot be opened, repairs the store, and lets the entry expire.
fn check_deletion_after_store_failure(has_restart: bool) {
    let settings = "blocklist = { enforce = true, expiry_seconds = 30 }";
    let gateway = TestGateway::start_gateway(settings);
    let epoch = gateway.publish_sources(create_scanners(1));
    let [store_path, saved_path] =
        [Store::FILE_NAME, "saved"].map(|name| gateway.get_path("data").join(name));
    let mut gateway = gateway.restart_after_change(settings, Groups::Ahead(epoch + 1), |_| {
        std::fs::rename(&store_path, &saved_path).unwrap();
        std::fs::create_dir(&store_path).unwrap();
    });
    wait_until("the list is served", || gateway.fetch_response("/v1/blocklist").1.find("11.0.0.1"));
    assert_eq!(fetch_event(&gateway)["Attribute"][0]["to_ids"], true);
    // An exchange, so that the gateway never finds the file absent.
    let repair_store = || {
        let flags = RenameFlags::RENAME_EXCHANGE;
        renameat2(AT_FDCWD, &saved_path, AT_FDCWD, &store_path, flags).unwrap();
    };
    match has_restart {
        true => {
            gateway = gateway.restart_after_change(settings, Groups::InStep, |_| repair_store())
        }
        false => repair_store(),
    }
    (0..4).for_each(|_| _ = gateway.publish_sources(Vec::new()));
    wait_until("the feed has the deletion, and the marker is gone", || {
        let attribute = &fetch_event(&gateway)["Attribute"][0];
        let is_deleted = attribute["value"] == "11.0.0.1" && attribute["deleted"] == true;
        (is_deleted && !gateway.get_path("data/misp-unrecorded").exists()).then_some(())
    });
}

#[test]
fn feed_deletes_the_attributes_that_it_served_while_the_store_failed() {
    check_deletion_after_store_failure(false);
}

#[test]
fn feed_deletes_the_attributes_of_a_process_that_ended_while_the_store_failed() {
    check_deletion_after_store_failure(true);
}

/// The member contributes to no epoch meanwhile, so the next process finds no loss of events.
#[test]
fn feed_deletes_the_attributes_of_a_process_that_could_write_nothing() {
    let settings = "blocklist.enforce = true";
    for is_crash in [true, false] {
        let gateway = TestGateway::start_gateway(settings);
        gateway.publish_sources(create_scanners(1));
        gateway.wait_for_store();
        if !is_crash {
            gateway.prepare_exit().unwrap();
        }
        // A disk that hangs during a fetch leaves the same files as the absence of that fetch.
        gateway.set_time(FIRST_EPOCH + 70, 1);
        let gateway = gateway.restart_gateway(settings);
        gateway.append_failed_epochs(70);
        gateway.publish_sources(vec![create_scanner("12.0.0.1")]);
        gateway.fetch_json("/v1/history/11.0.0.1");
        wait_until("the feed has a deletion only after a crash", || {
            let attributes = fetch_event(&gateway)["Attribute"].take();
            let is_deleted =
                attributes[1]["value"] == "11.0.0.1" && attributes[1]["deleted"] == true;
            (is_deleted == is_crash).then_some(())
        });
    }
}
