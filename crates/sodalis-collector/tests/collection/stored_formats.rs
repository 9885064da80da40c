//! The intake restores the files of each release. See `fixtures/README.md`.

use std::fs;
use std::path::Path;

use sodalis_collector::CountSink;
use sodalis_intake::RemovalError;

use crate::support::*;
use crate::window_file::{
    CHANGES_DIRECTORY, SCANNER, SPACE_FILE, WINDOW_FILE, count_restored_probes, save_address_spaces,
};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");
const CHANGES_FILE: &str = "scan-window-changes/001";
const EARLIER_PREFIX: &str = "10.1.0.0/24";
const COLLECTOR_FILE: &str = "collectors-v1.json";
const COLLECTOR_COPY_FILE: &str = "gateway-collectors-v1.json";

#[tokio::test]
async fn intake_restores_the_fixture_of_every_release() {
    let paths = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
    let releases: Vec<_> = paths.filter(|path| path.is_dir()).collect();
    assert!(!releases.is_empty());
    for release in releases {
        let read_fixture = |name| fs::read(release.join("intake").join(name)).unwrap();
        let (mut gateway, window) = (TestGateway::start_gateway(), read_fixture(WINDOW_FILE));
        if release.join("intake").join(CHANGES_DIRECTORY).exists() {
            let disk = gateway.host.get_disk();
            disk.create_directory(CHANGES_DIRECTORY).unwrap();
            disk.write_file(CHANGES_FILE, &[&read_fixture(CHANGES_FILE)]).unwrap();
        }
        let probe_count = count_restored_probes(&mut gateway, &window, FIRST_EPOCH + 1).await;
        assert_eq!(probe_count, 3, "{release:?}");

        if release.join("intake").join(SPACE_FILE).exists() {
            gateway.host.get_disk().write_file(SPACE_FILE, &[&read_fixture(SPACE_FILE)]).unwrap();
            gateway.intake.restore_address_spaces().await;
            let text = String::from_utf8(save_address_spaces(&gateway).await).unwrap();
            assert!(text.contains(EARLIER_PREFIX), "{release:?}");
        }
        if !release.ends_with("0.1.0") {
            let disk = gateway.host.get_disk();
            disk.write_file(COLLECTOR_FILE, &[&read_fixture(COLLECTOR_FILE)]).unwrap();
            gateway.intake.restore_collectors().await;
            let name = "edge".parse().unwrap();
            let removal = gateway.intake.remove_collector(&name);
            assert_eq!(removal, Err(RemovalError::Running(name)), "{release:?}");

            // A gateway with an empty disk gets the list from a collector's copy.
            let gateway = TestGateway::start_gateway();
            let disk = gateway.host.get_disk();
            disk.write_file(COLLECTOR_COPY_FILE, &[&read_fixture(COLLECTOR_COPY_FILE)]).unwrap();
            let _connection = gateway.connect_uplink().await;
            let collectors = gateway.intake.get_status().collectors;
            let names: Vec<_> = collectors.iter().map(|it| it.name.as_str()).collect();
            assert_eq!(names, ["absent", "edge"], "{release:?}");
        }
    }
}

#[tokio::test]
#[ignore = "writes this version's fixture, unless it exists"]
async fn write_fixture() {
    let directory = Path::new(FIXTURES).join(env!("CARGO_PKG_VERSION")).join("intake");
    if directory.exists() {
        return;
    }
    let gateway = TestGateway::start_gateway();
    gateway.intake.save_window().await;
    gateway.intake.push_counts(FIRST_EPOCH, count_probes(SCANNER, 3));
    gateway.close_epoch(FIRST_EPOCH).await;
    gateway.intake.save_window().await;
    gateway.intake.require_collectors(["absent".parse().unwrap()].into());
    let _connection = gateway.connect_uplink().await;
    let disk = gateway.host.get_disk();
    wait_until("the copy is saved", || disk.read_file(COLLECTOR_COPY_FILE).is_ok()).await;
    gateway.intake.save_collectors().await.unwrap();
    let mut member = get_member_settings();
    member.address_space.push(EARLIER_PREFIX.parse().unwrap());
    gateway.intake.update_member(member).unwrap();
    save_address_spaces(&gateway).await;
    fs::create_dir_all(directory.join(CHANGES_DIRECTORY)).unwrap();
    for name in [WINDOW_FILE, CHANGES_FILE, COLLECTOR_FILE, COLLECTOR_COPY_FILE, SPACE_FILE] {
        fs::write(directory.join(name), disk.read_file(name).unwrap()).unwrap();
    }
}
