//! The router's side of the outputs: the manual's FRR example with the real FRR, and the RouterOS script.

use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::Arc;

use sodalis_flow::FlowRecord;
use sodalis_sketch::{Activity, Findings, Vector};
use tempfile::TempDir;

use crate::enforcement::{BYSTANDER, Link, REFLECTOR, SCANNER, publish_attackers};
use crate::flood_accuracy::create_flood_record;
use crate::namespace::Namespace;
use crate::requirements::find_program;
use crate::support::*;

/// Returns the first code block of a page in `docs/operating` that contains `marker`.
fn read_example(page: &str, marker: &str) -> String {
    let path = format!("{}/../../docs/operating/{page}", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(path).unwrap();
    let block = text.split("```").skip(1).step_by(2).find(|block| block.contains(marker)).unwrap();
    block.split_once('\n').unwrap().1.to_owned()
}

#[test]
fn frr_example_drops_the_packets_of_listed_sources() {
    let programs = find_program("vtysh").and(find_program("bird")).and(find_program("nft"));
    let Some(link) = programs.and_then(|_| Link::create_namespaces()) else { return };
    let (router, directory) = (&link.receiver, Arc::new(TempDir::new().unwrap()));
    let path = directory.path().display().to_string();
    let outputs = ["bird", "flowspec"].map(|format| {
        format!(
            "[[blocklist.outputs]]\nformat = '{format}'\npath = '{format}.conf'\n\
             command = ['birdc', '-s', '{path}/bird.ctl', 'configure']\n"
        )
    });
    let settings = format!("blocklist.enforce = true\n{}", outputs.concat());
    let mut gateway = TestGateway::start_in(directory.clone(), &settings);
    publish_attackers(&gateway);
    wait_until("both files have the entries", || {
        let read_file = |name| std::fs::read_to_string(gateway.get_path(name)).unwrap_or_default();
        ["bird.conf", "flowspec.conf"]
            .iter()
            .all(|it| read_file(it).contains(SCANNER))
            .then_some(())
    });
    let bird_config = read_example("blocklist.md", "protocol bgp edge")
        .replace("/run/sodalis-gateway", &path)
        .replace("strict bind;", "strict bind; connect delay time 1; connect retry time 1;");
    for (name, contents) in [
        ("sodalis.conf", bird_config),
        ("frr.conf", read_example("router-filters.md", "route-map SODALIS4 permit")),
        ("urpf.nft", read_example("router-filters.md", "table inet urpf").replace("eth0", "wire")),
        ("vtysh.conf", String::new()),
    ] {
        std::fs::write(gateway.get_path(name), contents).unwrap();
    }
    router.run_command("ip address add 10.0.0.1/24 dev wire");
    router.run_command("ip address add 2a00::1/16 dev wire nodad");
    router.run_command(&format!("nft -f {path}/urpf.nft"));
    link.sender.run_command("ip address add 10.0.0.2/24 dev wire");
    for address in ["2a00:1::1", "2a00:3::1"] {
        link.sender.run_command(&format!("ip address add {address}/16 dev wire nodad"));
    }
    assert_eq!(link.count_delivered(SCANNER, 4000), 20);

    // FRR's daemons run as their own user.
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o777)).unwrap();
    let _daemons = ["zebra", "staticd", "bgpd"].map(|name| {
        let options =
            format!("-f /dev/null -P 0 --vty_socket {path} -z {path}/zserv -i {path}/{name}.pid");
        let mut command = Command::new(format!("/usr/lib/frr/{name}"));
        let daemon = router.run_inside(|| Daemon::spawn_command(command.args(options.split(' '))));
        let socket_path = gateway.get_path(&format!("{name}.vty"));
        wait_until("the daemon listens", || socket_path.exists().then_some(()));
        daemon
    });
    let run_vtysh = |option: &str, value: &str| {
        let arguments = ["--vty_socket", &path, "--config_dir", &path, option, value];
        capture_output(Command::new("vtysh").args(arguments)).unwrap()
    };
    run_vtysh("-f", &format!("{path}/frr.conf"));
    let options = format!("-f -c {path}/sodalis.conf -s {path}/bird.ctl");
    let _bird = (link.sender)
        .run_inside(|| Daemon::spawn_command(Command::new("bird").args(options.split(' '))));
    let wait_for_route = |family: &str, prefix: &str, is_expected: bool| {
        wait_until(&format!("the presence of the route to {prefix} is {is_expected}"), || {
            let routes = router.run_command(&format!("ip {family} route show type blackhole"));
            (routes.contains(prefix) == is_expected).then_some(())
        })
    };
    wait_for_route("-4", SCANNER, true);
    wait_for_route("-6", "2a00:1::/64", true);
    assert_eq!(link.count_delivered(SCANNER, 4000), 0);
    assert_eq!(link.count_delivered(REFLECTOR, 4000), 20);
    assert_eq!(link.count_delivered(BYSTANDER, 4000), 20);
    let socket = router.run_inside(|| UdpSocket::bind("[2a00::1]:4000").unwrap());
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    // The first datagram resolves the neighbor, so that only the rule can drop the second.
    for (source, is_delivered) in [("2a00:3::1", true), ("2a00:1::1", false), ("2a00:3::1", true)] {
        let sender = link.sender.run_inside(|| UdpSocket::bind((source, 0)).unwrap());
        sender.send_to(&[0], "[2a00::1]:4000").unwrap();
        if is_delivered {
            assert_eq!(socket.recv_from(&mut [0]).unwrap().1.ip().to_string(), source);
        }
    }

    set_max_probed_port(&mut gateway, u16::MAX);
    // As FlowSpec rules, this list would crash zebra, and its ports would reset the session.
    let scanners = (0..200).map(|index| create_scanner(&format!("12.0.{index}.1")));
    let reflector = create_flooder("11.0.9.1", &[Vector::UdpReflection]);
    gateway.publish_findings(&Findings {
        sources: [reflector].into_iter().chain(scanners).collect(),
        activity: Activity { reflection_ports: (3000..3010).collect(), ..Activity::default() },
        ..Findings::default()
    });
    wait_until("the kernel has the route of each scanner", || {
        let routes = router.run_command("ip -4 route show type blackhole");
        (routes.matches("blackhole 12.0.").count() == 200).then_some(())
    });
    wait_until("BIRD has the FlowSpec rules", || {
        let arguments = ["-s", &format!("{path}/bird.ctl"), "show route table sodalis_flow4"];
        let rules = capture_output(Command::new("birdc").args(arguments)).unwrap();
        rules.contains("src 11.0.9.1/32").then_some(())
    });
    let rules = run_vtysh("-c", "show bgp ipv4 flowspec detail");
    assert!(!rules.contains("Source Address"), "FRR has FlowSpec rules: {rules}");

    gateway.run_command(&format!("allowlist add {SCANNER} --reason customer")).unwrap();
    wait_for_route("-4", SCANNER, false);
    assert_eq!(link.count_delivered(SCANNER, 4000), 20);
}

/// Publishes a result, after which the layout has `port` instead of the tests' default of 1,023.
pub fn set_max_probed_port(gateway: &mut TestGateway, port: u16) {
    let epoch = gateway.publish_sources(Vec::new());
    gateway.add_version(epoch + 1, |it| it.layout.max_probed_port = port);
}

/// Returns the nftables script and the FlowSpec routes for a `udp_reflection` entry.
fn render_reflector_rules(max_probed_port: u16, reflection_ports: Vec<u16>) -> [String; 2] {
    let mut gateway = TestGateway::start_gateway("blocklist.enforce = true");
    set_max_probed_port(&mut gateway, max_probed_port);
    gateway.publish_findings(&Findings {
        sources: vec![create_flooder(REFLECTOR, &[Vector::UdpReflection])],
        activity: Activity { reflection_ports, ..Activity::default() },
        ..Findings::default()
    });
    ["nftables", "flowspec"].map(|it| gateway.fetch_text(&format!("/v1/blocklist?format={it}")))
}

#[test]
fn ports_of_other_vectors_do_not_narrow_the_limit_of_a_udp_reflector() {
    let [script, routes] = render_reflector_rules(u16::MAX, vec![0, 53, 123]);
    assert_contains(&script, "meta l4proto udp");
    assert_contains(&routes, "proto = 17; }");
    let [script, routes] = render_reflector_rules(u16::MAX, vec![123, 3283, 11_211]);
    assert_contains(&script, "udp sport { 3283 }");
    assert_contains(&routes, "proto = 17; sport 3283; }");
}

/// The entry reflects from port 3283, which is above `max_probed_port`, and another flood from port 69.
#[test]
fn udp_reflector_with_an_unnamed_port_stays_limited_beside_a_named_port() {
    let [script, routes] = render_reflector_rules(1023, vec![69]);
    assert_contains(&script, "udp sport { 69, 1024-65535 }");
    assert_contains(&routes, "proto = 17; sport 69, 1024..65535; }");
    if let Some(namespace) =
        find_program("nft").and(find_program("bird")).and_then(|_| Namespace::create_isolated())
    {
        for (command, text) in [("nft -f", script), ("bird -p -c", routes + "router id 1;")] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, text).unwrap();
            namespace.run_command(&format!("{command} {}", file.path().display()));
        }
    }
    let [script, _] = render_reflector_rules(1023, Vec::new());
    assert_contains(&script, "meta l4proto udp");
}

#[test]
fn udp_reflector_is_limited_on_the_port_from_which_it_floods_this_member() {
    for (named_ports, expected) in
        [(vec![69], "proto = 17; sport 69, 3283; }"), (vec![], "proto = 17; }")]
    {
        let mut gateway = TestGateway::start_gateway("blocklist.enforce = true");
        gateway.add_version(gateway.publish_sources(Vec::new()) + 1, |configuration| {
            configuration.layout.max_probed_port = u16::MAX;
            // The steps of the test's clock would prolong the warm-up of the baselines.
            configuration.detection.flood_baseline_seconds = 0;
        });
        let findings = Findings {
            sources: vec![create_flooder(REFLECTOR, &[Vector::UdpReflection])],
            activity: Activity { reflection_ports: named_ports, ..Activity::default() },
            ..Findings::default()
        };
        let fetch_routes = || gateway.fetch_text("/v1/blocklist?format=flowspec");
        let flood = Vec::from_iter((0..5000).map(|index| FlowRecord {
            src_addr: [11, (index % 100) as u8, 2, 1].into(),
            src_port: Some(3283),
            dst_port: Some(31_000 + index),
            packets: Some(2),
            bytes: Some(2 * 1400),
            ..create_flood_record([1, 1], 1)
        }));
        for (records, failed_count) in [(&flood[..], 0), (&[], 30)] {
            (0..failed_count).for_each(|_| _ = gateway.fail_epoch());
            let report = gateway.detect_in_records(&[records]);
            assert_eq!(report.activity.reflection_ports.contains(&3283), !records.is_empty());
            gateway.publish_findings(&findings);
            assert_contains(&fetch_routes(), expected);
        }
        gateway.append_failed_epochs(70);
        gateway.publish_findings(&findings);
        assert!(!fetch_routes().contains("3283"));
    }
}

/// The entry reflects from port 3283, which neither this member nor enough others report, and another
/// flood from port 69.
#[test]
#[should_panic(expected = "port 3283 is not limited")]
fn udp_reflector_with_a_rarely_reported_port_stays_limited_beside_a_named_port() {
    let [_, routes] = render_reflector_rules(u16::MAX, vec![69]);
    let is_limited = routes.contains("proto = 17; }") || routes.contains("3283");
    assert!(is_limited, "port 3283 is not limited");
}

#[test]
fn flowspec_rule_has_at_most_64_ports() {
    let ports = Vec::from_iter(2000..2100);
    let [_, routes] = render_reflector_rules(u16::MAX, ports.clone());
    let parse_ports = |line: &str| {
        let (list, _) = line.split_once("sport ")?.1.split_once(';')?;
        Some(Vec::from_iter(list.split(", ").map(|port| port.parse::<u16>().unwrap())))
    };
    assert_eq!(
        Vec::from_iter(routes.lines().filter_map(parse_ports)),
        [&ports[..64], &ports[64..]]
    );
}

#[test]
fn routeros_script_refills_both_address_lists_with_the_blocked_entries() {
    let gateway = TestGateway::start_gateway("");
    let epoch = gateway.publish_sources(vec![
        create_scanner("11.0.1.1"),
        create_flooder("11.0.2.1", &[Vector::Ntp]),
        create_scanner("2a00:1::1"),
    ]);
    gateway.set_time(epoch, 20);
    for (is_enforced, list) in [(true, "sodalis"), (false, "sodalis-dry-run")] {
        let script =
            gateway.fetch_text(&format!("/v1/blocklist?format=routeros&enforce={is_enforced}"));
        let mut commands = Vec::new();
        for line in script.lines().filter(|line| !line.starts_with('#')) {
            let (command, timeout) = line.split_once(" timeout=").unwrap_or((line, "580s"));
            let seconds: u64 = timeout.strip_suffix('s').unwrap().parse().unwrap();
            assert!((580 - TIMEOUT.as_secs()..=580).contains(&seconds), "{line}");
            commands.push(command);
        }
        let removals = ["sodalis-dry-run", "sodalis"].map(|list| {
            format!(":foreach id in=[find where list=\"{list}\"] do={{ :do {{ remove $id }} on-error={{}} }}\n")
        });
        let expected = format!(
            "/ip firewall address-list\n{0}add list={list} address=11.0.1.1\n\
             /ipv6 firewall address-list\n{0}add list={list} address=2a00:1::/64",
            removals.concat()
        );
        assert_eq!(commands.join("\n"), expected);
    }
    assert_eq!(gateway.fetch_response("/v1/blocklist?format=routeros&action=rate_limit").0, 400);
}
