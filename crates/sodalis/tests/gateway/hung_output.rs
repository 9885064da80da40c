//! Outputs and a data directory on a disk that hangs.

use std::fs::{DirEntry, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::symlink;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::time::Duration;

use nix::fcntl::{OFlag, open};
use nix::sys::stat::Mode;
use sodalis_protocol::Epoch;
use sodalis_sketch::{Attributes, Findings, Kind, Role, Source};

use crate::hanging_store::HANG_MARKER;
use crate::outputs::wait_for_file;
use crate::support::*;

/// Lets a route expire while the disk of three outputs hangs, and calls `inspect` with the path of
/// the loaded routes.
fn inspect_hung_output<T>(inspect: impl FnOnce(&TestGateway, &Path) -> T) -> T {
    let directory = tempfile::TempDir::new().unwrap();
    let [link, new_link, fifo, loaded] =
        ["link", "new", "fifo", "loaded"].map(|name| directory.path().join(name));
    nix::unistd::mkfifo(&fifo, Mode::S_IRWXU).unwrap();
    let descriptors =
        [(); 3].map(|()| open(&fifo, OFlag::O_PATH | OFlag::O_CLOEXEC, Mode::empty()).unwrap());
    let [output, second, third] =
        descriptors.each_ref().map(|descriptor| link.join(descriptor.as_raw_fd().to_string()));
    symlink(directory.path(), &link).unwrap();
    let gateway = TestGateway::start_gateway(&format!(
        "blocklist = {{ enforce = true, outputs = [
            {{ format = 'bird', path = {output:?}, command = ['cp', {output:?}, {loaded:?}] }},
            {{ format = 'bird', path = {second:?} }},
            {{ format = 'bird', path = {third:?} }},
            {{ format = 'bird', path = 'healthy' }},
        ] }}"
    ));
    let epoch = gateway.publish_sources(vec![create_scanner("11.0.0.1")]);
    for path in [Path::new("healthy"), &loaded, &second, &third] {
        wait_for_file(&gateway, path.to_str().unwrap(), |text| text.contains("11.0.0.1"));
    }
    // The outputs' paths now name the FIFO, so a write blocks until that has a reader.
    symlink("/proc/self/fd", &new_link).unwrap();
    std::fs::rename(&new_link, &link).unwrap();

    gateway.set_time(epoch, 600);
    wait_for_file(&gateway, "healthy", |text| !text.contains("11.0.0.1"));
    let outcome = catch_unwind(AssertUnwindSafe(|| inspect(&gateway, &loaded)));
    // The gateway's runtime waits for the blocked write when it is dropped.
    let reader = File::options().read(true).write(true).open(&fifo).unwrap();
    std::fs::remove_file(&link).unwrap();
    drop((gateway, reader));
    outcome.unwrap_or_else(|panic| resume_unwind(panic))
}

#[test]
fn output_whose_disk_hangs_is_reported_and_stops_no_other() {
    inspect_hung_output(|gateway, loaded| {
        wait_until("the status names the hung update", || {
            gateway.fetch_text("/v1/status").contains("the update takes over").then_some(())
        });
        // A documented limit: the command loads the routes from the file that cannot be written.
        assert_contains(&std::fs::read_to_string(loaded).unwrap(), "11.0.0.1");
        let metrics = gateway.fetch_text("/metrics");
        assert!(!metrics.contains("sodalis_blocklist_failed_updates_total 0\n"), "{metrics}");
        gateway.publish_sources(vec![create_scanner("11.0.1.1")]);
        wait_for_file(gateway, "healthy", |text| text.contains("11.0.1.1"));
    });
}

#[test]
#[should_panic(expected = "the expired route stays")]
fn route_expires_while_the_disk_of_its_output_hangs() {
    let routes = inspect_hung_output(|_, loaded| std::fs::read_to_string(loaded).unwrap());
    assert!(!routes.contains("11.0.0.1"), "the expired route stays");
}

#[test]
fn list_and_bans_follow_the_results_while_their_writes_hang() {
    let gateway = TestGateway::start_gateway("blocklist.enforce = true");
    let fifos = ["data/allowlist-v1.json.tmp"].map(|name| gateway.get_path(name));
    fifos.iter().for_each(|fifo| nix::unistd::mkfifo(fifo, Mode::S_IRWXU).unwrap());
    std::thread::scope(|scope| {
        scope.spawn(|| gateway.run_command("allowlist add 11.9.9.9 --reason customer"));
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            for count in 1..=3 {
                gateway.publish_sources(create_scanners(count));
                let stream = gateway.fetch_json("/v1/decisions/stream?startup=true");
                assert_eq!(stream["new"].as_array().unwrap().len(), count as usize);
            }
        }));
        let _readers = fifos.each_ref().map(|fifo| {
            let reader = File::options().read(true).write(true).open(fifo).unwrap();
            _ = std::fs::remove_file(fifo);
            reader
        });
        outcome.unwrap_or_else(|panic| resume_unwind(panic));
    });
}

/// Replaces the stored findings of `epoch` by a FIFO during `inspect`, so that each read of them hangs.
fn inspect_hung_result(gateway: &TestGateway, epoch: Epoch, inspect: impl FnOnce()) {
    let mut files = gateway.get_path("data/ledger/bodies-v1").read_dir().unwrap().flatten();
    let is_body =
        |file: &DirEntry| file.file_name().to_string_lossy().starts_with(&format!("{epoch}-"));
    let path = files.find(is_body).unwrap().path();
    let [original, fifo] = ["original", "fifo"].map(|name| gateway.get_path(name));
    std::fs::rename(&path, &original).unwrap();
    nix::unistd::mkfifo(&fifo, Mode::S_IRWXU).unwrap();
    symlink(&fifo, &path).unwrap();
    let outcome = catch_unwind(AssertUnwindSafe(inspect));
    std::fs::rename(&original, &path).unwrap();
    // The blocked reads end without data.
    drop(File::options().read(true).write(true).open(&fifo).unwrap());
    outcome.unwrap_or_else(|panic| resume_unwind(panic));
}

/// Publishes more results than the ledger caches, and returns the first epoch.
fn publish_uncached_result(gateway: &TestGateway) -> Epoch {
    let epoch = gateway.publish_sources(create_scanners(1));
    (0..10).for_each(|_| _ = gateway.publish_sources(create_scanners(1)));
    gateway.wait_for_store();
    epoch
}

/// Sends a request, and abandons it after a moment.
fn abandon_request(gateway: &TestGateway, method: &str, path: &str) {
    let config =
        ureq::Agent::config_builder().proxy(None).timeout_global(Some(Duration::from_secs(1)));
    let request =
        ureq::http::Request::builder().method(method).uri(format!("{}{path}", gateway.url));
    let request = request.header("X-Api-Key", &gateway.token).body(()).unwrap();
    let result = config.build().new_agent().run(request);
    assert!(matches!(result, Err(ureq::Error::Timeout(_))), "{path}: {result:?}");
}

#[test]
fn list_follows_the_results_and_the_policy_while_a_reload_waits_for_a_stored_result() {
    let gateway = TestGateway::start_gateway("blocklist.enforce = true");
    inspect_hung_result(&gateway, publish_uncached_result(&gateway), || {
        gateway.write_settings("blocklist.expiry_seconds = 900");
        abandon_request(&gateway, "POST", "/v1/reload");
        gateway.publish_sources(create_scanners(2));
        assert_eq!(gateway.list_blocked(), ["11.0.0.1/32", "11.0.1.1/32"]);
        wait_until("the list is a dry run", || {
            (gateway.fetch_json("/v1/blocklist")["enforce"] == false).then_some(())
        });
    });
}

#[test]
fn firewalls_bouncers_and_reloads_are_served_while_reads_of_a_result_hang() {
    let gateway = TestGateway::start_gateway("blocklist.enforce = true");
    let epoch = publish_uncached_result(&gateway);
    inspect_hung_result(&gateway, epoch, || {
        (0..4).for_each(|_| abandon_request(&gateway, "GET", &format!("/v1/epochs/{epoch}")));
        assert_eq!(gateway.list_blocked(), ["11.0.0.1/32"]);
        for path in ["/v1/decisions", "/v1/decisions/stream?startup=true"] {
            assert_contains(&gateway.fetch_text(path), "11.0.0.1");
        }
        gateway.reload_settings("");
        assert_eq!(gateway.fetch_text("/v1/decisions"), "null");
    });
}

#[test]
fn newest_result_is_served_while_reads_of_an_older_one_hang() {
    let gateway = TestGateway::start_gateway("");
    let epoch = publish_uncached_result(&gateway);
    inspect_hung_result(&gateway, epoch, || {
        (0..4).for_each(|_| abandon_request(&gateway, "GET", &format!("/v1/epochs/{epoch}")));
        let newest_epoch = gateway.publish_sources(create_scanners(2));
        assert_eq!(gateway.fetch_json("/v1/epochs/latest")["epoch"], newest_epoch.0);
    });
}

#[test]
fn first_list_and_its_bans_do_not_wait_for_the_event_store() {
    let settings = "blocklist = { enforce = true, expiry_seconds = 30 }";
    let gateway = TestGateway::start_gateway(settings);
    (0..6).for_each(|_| _ = gateway.publish_sources(create_scanners(1)));
    let entries = gateway.fetch_json("/v1/blocklist")["entries"].take();
    let gateway =
        gateway.restart_after_change(settings, Groups::Ahead(FIRST_EPOCH + 6), |directory| {
            std::fs::write(directory.join(HANG_MARKER), "").unwrap();
        });
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        for path in ["/v1/blocklist", "/v1/decisions/stream?startup=true"] {
            wait_until("the list is served", || gateway.fetch_response(path).1.find("11.0.0.1"));
        }
    }));
    std::fs::remove_file(gateway.get_path("data").join(HANG_MARKER)).unwrap();
    outcome.unwrap_or_else(|panic| resume_unwind(panic));
    wait_until("the entry has its first epoch again", || {
        (gateway.fetch_json("/v1/blocklist")["entries"] == entries).then_some(())
    });
}

/// Returns a gateway with a slow scanner from the returned epoch, whose other entries have expired.
fn start_with_slow_scanner() -> (TestGateway, Epoch) {
    let mut gateway = TestGateway::start_gateway("blocklist.expiry_seconds = 20");
    gateway.add_version(FIRST_EPOCH + 1, |it| it.detection.slow_scan_window_seconds = 600);
    gateway.publish_sources(Vec::new());
    let attributes = Attributes::default().with_kind(Kind::SlowScan);
    let mut source = Source::new("12.0.0.0/24".parse().unwrap(), 3, attributes);
    source.add_host("12.0.0.1/32".parse().unwrap(), [Role::SlowScanner].into_iter().collect());
    let epoch = gateway.publish_sources(vec![source]);
    publish_uncached_result(&gateway);
    (gateway, epoch)
}

#[test]
fn reload_keeps_the_slow_scanners_of_a_result_that_it_cannot_read() {
    let (gateway, epoch) = start_with_slow_scanner();
    inspect_hung_result(&gateway, epoch, || {
        gateway.write_settings("blocklist.expiry_seconds = 30");
        // Together they outlast the time for which a start waits for an old result.
        (0..4).for_each(|_| abandon_request(&gateway, "POST", "/v1/reload"));
        gateway.publish_sources(create_scanners(2));
        assert_eq!(gateway.list_blocked(), ["11.0.0.1/32", "11.0.1.1/32", "12.0.0.1/32"]);
    });
}

#[test]
fn start_is_stale_without_an_old_result_and_adds_its_slow_scanners_later() {
    let (gateway, epoch) = start_with_slow_scanner();
    let mut body = Vec::new();
    let settings = "blocklist.expiry_seconds = 20";
    let gateway = gateway.restart_after_change(settings, Groups::Ahead(epoch + 12), |directory| {
        let mut files = directory.join("ledger/bodies-v1").read_dir().unwrap().flatten();
        let prefix = format!("{epoch}-");
        let path = files.find(|it| it.file_name().to_string_lossy().starts_with(&prefix));
        body = std::fs::read(path.as_ref().unwrap().path()).unwrap();
        std::fs::remove_file(path.unwrap().path()).unwrap();
    });
    wait_until("the list is served", || gateway.fetch_response("/v1/blocklist").1.find("11.0.0.1"));
    assert_eq!(gateway.fetch_json("/v1/blocklist")["stale"], true);
    let body = sodalis_ledger::decompress_body(body.into()).unwrap();
    gateway.store_findings(epoch, &Findings::decode_bytes(&body).unwrap());
    wait_until("the list is complete", || {
        let blocklist = gateway.fetch_json("/v1/blocklist");
        (blocklist["entry_count"] == 2 && blocklist["stale"] == false).then_some(())
    });
}

#[test]
fn restart_keeps_the_slow_scanners_of_results_beyond_the_retention() {
    let settings = "retention = '1m'\nblocklist.expiry_seconds = 20";
    let gateway = start_with_slow_scanner().0.restart_gateway(settings);
    let expected = gateway.list_blocked();
    assert_eq!(expected, ["11.0.0.1/32", "12.0.0.1/32"]);
    publish_uncached_result(&gateway);
    assert_eq!(gateway.restart_gateway(settings).list_blocked(), expected);
}

#[test]
#[should_panic(expected = "Timeout")]
fn events_are_served_while_reads_of_a_result_hang() {
    let gateway = TestGateway::start_gateway("");
    let epoch = publish_uncached_result(&gateway);
    inspect_hung_result(&gateway, epoch, || {
        (0..4).for_each(|_| abandon_request(&gateway, "GET", &format!("/v1/epochs/{epoch}")));
        let request = ureq::get(format!("{}/v1/events", gateway.url)).config().proxy(None);
        let request = request.timeout_global(Some(Duration::from_secs(5))).build();
        let mut response = request.header("X-Api-Key", &gateway.token).call().unwrap();
        assert_contains(&response.body_mut().read_to_string().unwrap(), "11.0.0.1");
    });
}

#[test]
#[should_panic(expected = "no list is served")]
fn list_is_served_before_a_restarted_gateway_has_read_the_results() {
    let gateway = TestGateway::start_gateway("");
    let epoch = publish_uncached_result(&gateway);
    let gateway = gateway.restart_after_change("", Groups::Ahead(epoch + 11), |directory| {
        // The gateway then waits for a download of this result.
        let mut files = directory.join("ledger/bodies-v1").read_dir().unwrap().flatten();
        let file =
            files.find(|it| it.file_name().to_string_lossy().starts_with(&format!("{epoch}-")));
        std::fs::remove_file(file.unwrap().path()).unwrap();
    });
    assert_eq!(gateway.fetch_response("/v1/blocklist").0, 200, "no list is served");
}
