//! The dashboard in headless Chromium, at 1M sources.

use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;
use std::process::Command;

use ipnet::IpNet;
use sodalis_generator::FlowRecord;
use sodalis_sketch::{Source, Vector};

use crate::requirements::{find_program, require_or_skip};
use crate::support::*;

#[test]
fn dashboard_works_in_a_browser_while_cut_off() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../sodalis-gateway/dashboard");
    let has_packages = directory.join("node_modules").is_dir().then_some(());
    let browser = require_or_skip(has_packages, "`npm ci` in crates/sodalis-gateway/dashboard")
        .and_then(|()| find_program("node"))
        .and_then(|_| find_program("chromium"));
    let Some(browser) = browser else { return };

    let gateway = TestGateway::start_gateway("api_token_file = \"token\"");
    gateway.fail_epoch();
    let scanner = Source { hosts: Vec::new(), ..create_scanner("11.0.0.1") };
    let scanners = (1..1_000_000).map(|index| {
        let address = IpAddr::from(Ipv4Addr::from_bits((11 << 24) + (index << 8)));
        Source { prefix: IpNet::new_assert(address, 24), ..scanner.clone() }
    });
    gateway.publish_sources(scanners.chain([create_flooder("11.0.0.1", &[Vector::Ntp])]).collect());
    let flood = FlowRecord::new_udp([11, 0, 0, 1].into(), [198, 18, 0, 1].into(), 123, 50_000);
    wait_until("the member detects the flood", || {
        gateway.send_records(&[FlowRecord { packets: 1000, ..flood }]);
        gateway.close_own_epoch();
        gateway.intake.get_status().evidence.flooded_destinations.first().map(drop)
    });

    let mut command = Command::new("node");
    command.arg(directory.join("test/browse.js")).arg(browser).args([&gateway.url, TOKEN]);
    capture_output(&mut command).unwrap_or_else(|error| panic!("{error}"));
}
