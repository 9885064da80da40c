//! The outputs with real nftables and BIRD, inside the test's own network namespaces.

use std::net::UdpSocket;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use sodalis_sketch::{Activity, Findings, Vector};
use tempfile::TempDir;

use crate::namespace::Namespace;
use crate::nftables::is_load_complete;
use crate::requirements::find_program;
use crate::routers::set_max_probed_port;
use crate::support::*;

pub const SCANNER: &str = "11.0.1.1";
pub const REFLECTOR: &str = "11.0.2.1";
pub const BYSTANDER: &str = "11.0.3.1";

pub fn publish_attackers(gateway: &TestGateway) {
    gateway.publish_sources(vec![
        create_scanner(SCANNER),
        create_flooder(REFLECTOR, &[Vector::Ntp, Vector::Fragment, Vector::SynAck]),
        create_scanner("2a00:1::1"),
        create_flooder("2a00:2::1", &[Vector::Dns, Vector::Fragment, Vector::SynAck]),
    ]);
}

/// Two namespaces that a veth pair joins.
pub struct Link {
    pub sender: Namespace,
    pub receiver: Namespace,
}

impl Link {
    pub fn create_namespaces() -> Option<Self> {
        let (sender, receiver) = (Namespace::create_isolated()?, Namespace::create_isolated()?);
        sender.run_command(&format!(
            "ip link add wire type veth peer name wire netns {}",
            receiver.get_path()
        ));
        receiver.run_command("ip address add 11.0.0.1/16 dev wire");
        for address in [SCANNER, REFLECTOR, BYSTANDER] {
            sender.run_command(&format!("ip address add {address}/16 dev wire"));
        }
        for namespace in [&sender, &receiver] {
            namespace.run_command("ip link set wire up");
        }
        Some(Self { sender, receiver })
    }

    /// Sends 20 datagrams of 1,000 bytes, and returns how many arrive before a bystander's.
    pub fn count_delivered(&self, source: &str, port: u16) -> usize {
        let socket = self.receiver.run_inside(|| UdpSocket::bind("11.0.0.1:0").unwrap());
        let destination = socket.local_addr().unwrap();
        self.sender.run_inside(|| {
            let sender = UdpSocket::bind((source, port)).unwrap();
            for _ in 0..20 {
                sender.send_to(&[0; 1000], destination).unwrap();
            }
            UdpSocket::bind((BYSTANDER, 0)).unwrap().send_to(b"end", destination).unwrap();
        });
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        std::iter::repeat_with(|| socket.recv(&mut [0; 1000]).unwrap())
            .take_while(|&size| size == 1000)
            .count()
    }

    fn wait_for_ruleset(&self, is_expected: impl Fn(&str) -> bool) {
        wait_until("nftables has the expected rules", || {
            let ruleset = self.receiver.run_command("nft list ruleset");
            (is_load_complete(&ruleset) && is_expected(&ruleset)).then_some(())
        });
    }
}

#[test]
fn nftables_drops_a_listed_host_only_when_enforced() {
    check_nftables_enforcement("", ["2a00:1::/64 timeout", "11.0.2.0/24"]);
}

#[test]
fn nftables_differences_drop_a_listed_host_only_when_enforced() {
    check_nftables_enforcement("max_script_entries = 0", ["2a00:1:: timeout", "11.0.2.0 timeout"]);
}

/// `expected_elements` are an IPv6 host and an IPv4 prefix, as `nft` lists them.
fn check_nftables_enforcement(output_settings: &str, expected_elements: [&str; 2]) {
    let Some(link) =
        find_program("nft").and(find_program("nsenter")).and_then(|_| Link::create_namespaces())
    else {
        return;
    };
    let directory = Arc::new(TempDir::new().unwrap());
    let (script, namespace) = (directory.path().join("sodalis.nft"), link.receiver.get_path());
    let settings = format!(
        "blocklist.reflector_bytes_per_second = 2100
        [[blocklist.outputs]]
        format = 'nftables'
        path = {script:?}
        command = ['nsenter', '--net={namespace}', 'nft', '-f', {script:?}]
        {output_settings}"
    );
    let gateway = TestGateway::start_in(directory, &settings);
    publish_attackers(&gateway);
    link.wait_for_ruleset(|rules| rules.contains(SCANNER));
    assert_eq!(link.count_delivered(SCANNER, 4000), 20);
    // A new base chain would make the kernel drop other programs' queued packets.
    let list_handles = || {
        let listing = link.receiver.run_command("nft --handle list chains");
        listing + link.receiver.run_command("nft --handle list ruleset").lines().next().unwrap()
    };
    let handles = list_handles();
    gateway.publish_sources(vec![create_scanner("11.0.9.1")]);
    link.wait_for_ruleset(|rules| rules.contains("11.0.9.1"));
    assert_eq!(list_handles(), handles);
    assert_contains(
        &link.receiver.run_command("nft list counter inet sodalis blocked_v4"),
        "packets 20 ",
    );

    let gateway = gateway.restart_gateway(&format!("blocklist.enforce = true\n{settings}"));
    link.wait_for_ruleset(|rules| rules.contains("drop") && rules.contains(expected_elements[0]));
    assert_eq!(link.count_delivered(SCANNER, 4000), 0);
    assert_eq!(link.count_delivered(REFLECTOR, 4000), 20);
    assert!((1..20).contains(&link.count_delivered(REFLECTOR, 123)));

    gateway.run_command(&format!("allowlist add {SCANNER} --reason customer")).unwrap();
    link.wait_for_ruleset(|rules| !rules.contains(SCANNER));
    assert_eq!(link.count_delivered(SCANNER, 4000), 20);

    // The new intervals overlap the flushed ones.
    let gateway =
        gateway.restart_gateway(&format!("blocklist.include_prefixes = true\n{settings}"));
    link.wait_for_ruleset(|rules| rules.contains(expected_elements[1]) && !rules.contains("drop"));
    assert_eq!(link.count_delivered(REFLECTOR, 123), 20);
    let gateway = gateway.restart_gateway(&format!(
        "blocklist.enforce = true\nblocklist.include_prefixes = true\n{settings}"
    ));
    link.wait_for_ruleset(|rules| rules.contains("drop"));
    // The packets of the dry run have emptied the limit's bucket.
    let count_delivered = || Some(link.count_delivered(REFLECTOR, 123)).filter(|&count| count > 0);
    assert!(wait_until("the limit passes a packet", count_delivered) < 20);
    gateway.run_command("allowlist add 11.0.0.0/16 --reason customer").unwrap();
    link.wait_for_ruleset(|rules| !rules.contains("11.0."));
}

#[test]
fn udp_reflector_is_limited_only_on_the_published_source_ports() {
    let programs = find_program("nft").and(find_program("bird"));
    let Some(link) = programs.and_then(|_| Link::create_namespaces()) else { return };
    let mut gateway = TestGateway::start_gateway(
        "blocklist = { enforce = true, reflector_bytes_per_second = 2100 }",
    );
    set_max_probed_port(&mut gateway, u16::MAX);
    gateway.publish_findings(&Findings {
        sources: vec![create_flooder(REFLECTOR, &[Vector::UdpReflection])],
        activity: Activity { reflection_ports: vec![4500, 27_015], ..Activity::default() },
        ..Findings::default()
    });
    let [script, routes] =
        [("nftables", ""), ("flowspec", "router id 1;")].map(|(format, suffix)| {
            let text = gateway.fetch_text(&format!("/v1/blocklist?format={format}")) + suffix;
            std::fs::write(gateway.get_path(format), text).unwrap();
            gateway.get_path(format).display().to_string()
        });
    link.receiver.run_command(&format!("nft -f {script}"));
    assert_eq!(link.count_delivered(REFLECTOR, 4000), 20);
    assert!((1..20).contains(&link.count_delivered(REFLECTOR, 27_015)));
    link.receiver.run_command(&format!("bird -p -c {routes}"));
    assert_contains(&gateway.read_file("flowspec"), "proto = 17; sport 4500, 27015;");
}

/// A FlowSpec route has at most 4,095 bytes, and BIRD refuses a whole file that has a longer one.
#[test]
fn flowspec_output_loads_with_any_number_of_reflection_ports() {
    let Some(bird) = find_program("bird") else { return };
    let mut gateway = TestGateway::start_gateway("blocklist = { enforce = true }");
    set_max_probed_port(&mut gateway, u16::MAX);
    for (port_count, expected) in [(128, "proto = 17; sport 2000, "), (2000, "proto = 17; }")] {
        let reflection_ports = (2000..).step_by(2).take(port_count).collect();
        gateway.publish_findings(&Findings {
            sources: vec![create_flooder(REFLECTOR, &[Vector::UdpReflection])],
            activity: Activity { reflection_ports, ..Activity::default() },
            ..Findings::default()
        });
        let routes = gateway.fetch_text("/v1/blocklist?format=flowspec") + "router id 1;";
        let path = gateway.get_path("flowspec");
        std::fs::write(&path, &routes).unwrap();
        capture_output(Command::new(&bird).args(["-p", "-c"]).arg(path)).unwrap();
        assert_contains(&routes, expected);
    }
}

/// Starts a BIRD process with one BGP session to the other one, over loopback.
pub fn start_bird(namespace: &Namespace, directory: &Path, number: u16, prelude: &str) -> Daemon {
    let other = 3 - number;
    // The channels are those of the manual's example.
    let manual_path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/operating/blocklist.md");
    let manual = std::fs::read_to_string(manual_path).unwrap();
    let direction =
        if number == 1 { "import none; export all;" } else { "import all; export none;" };
    let channels = manual.lines().filter(|line| line.contains("{ table sodalis_"));
    let channels =
        Vec::from_iter(channels.map(|line| line.replace("import none; export all;", direction)));
    let config = format!(
        "router id 127.0.0.{number};\nprotocol device {{}}\n{prelude}
            protocol bgp {{
                local 127.0.0.{number} port {} as 64512;
                neighbor 127.0.0.{other} port {} as 64512;
                connect delay time 1;
                connect retry time 1;
                {}
            }}",
        1790 + number,
        1790 + other,
        channels.join("\n")
    );
    let [config_path, socket_path] =
        ["conf", "ctl"].map(|kind| directory.join(format!("{number}.{kind}")));
    std::fs::write(&config_path, config).unwrap();
    let mut command = Command::new("bird");
    command.arg("-f").arg("-c").arg(config_path).arg("-s").arg(socket_path);
    namespace.run_inside(|| Daemon::spawn_command(&mut command))
}

#[test]
fn bird_announces_and_withdraws_routes() {
    let Some(namespace) = find_program("bird").and_then(|_| Namespace::create_isolated()) else {
        return;
    };
    let directory = Arc::new(TempDir::new().unwrap());
    let path = directory.path().display().to_string();
    let settings = ["bird", "flowspec"].map(|format| {
        let command = format!("['birdc', '-s', '{path}/1.ctl', 'configure']");
        format!("[[blocklist.outputs]]\nformat = '{format}'\npath = '{format}.conf'\ncommand = {command}\n")
    });
    let gateway = TestGateway::start_in(directory.clone(), &settings.concat());
    wait_until("both files exist", || {
        ["bird.conf", "flowspec.conf"]
            .iter()
            .all(|name| gateway.get_path(name).exists())
            .then_some(())
    });
    let includes = format!("include \"{path}/bird.conf\";\ninclude \"{path}/flowspec.conf\";");
    let tables = "ipv4 table sodalis_blackhole4; ipv6 table sodalis_blackhole6;
        flow4 table sodalis_flow4; flow6 table sodalis_flow6;";
    let _routers = [(1, &*includes), (2, tables)]
        .map(|(number, prelude)| start_bird(&namespace, directory.path(), number, prelude));
    let show_routes = |number: u16, options: &str| {
        let (socket, query) =
            (format!("{path}/{number}.ctl"), format!("show route table all {options}"));
        capture_output(Command::new("birdc").args(["-s", &socket, &query])).unwrap_or_default()
    };
    let wait_for_routes = |expected_count: usize| {
        wait_until(&format!("the peer has {expected_count} routes"), || {
            Some(show_routes(2, "all")).filter(|routes| {
                routes.starts_with("BIRD") && routes.matches("Type: BGP").count() == expected_count
            })
        })
    };
    publish_attackers(&gateway);
    wait_until("the dry run's routes are loaded", || {
        (show_routes(1, "filtered").matches(SCANNER).count() == 2).then_some(())
    });
    assert!(!show_routes(1, "").contains(SCANNER));

    let gateway =
        gateway.restart_gateway(&format!("blocklist.enforce = true\n{}", settings.concat()));
    let routes = wait_for_routes(12);
    for expected in [
        "\n11.0.1.1/32 ",
        "\n2a00:1::/64 ",
        "(65535,666) (65535,65281)",
        "flow4 { src 11.0.1.1/32; }",
        "(generic, 0x80060000, 0x0)",
        "flow4 { src 11.0.2.1/32; proto 17; sport 123; }",
        "flow4 { src 11.0.2.1/32; proto 17; sport 0; }",
        "flow4 { src 11.0.2.1/32; fragment is_fragment; }",
        "flow4 { src 11.0.2.1/32; proto 6; tcp flags 0x12/0x12; }",
        "flow6 { src 2a00:2::/64; next header 17; sport 53; }",
        // 1,250,000 as an IEEE float.
        "(generic, 0x80060000, 0x49989680)",
    ] {
        assert_contains(&routes, expected);
    }
    // Epochs that change no route do not reload BIRD, which would enable the protocol again.
    let run_birdc =
        |command: &str| namespace.run_command(&format!("birdc -s {path}/1.ctl {command}"));
    let wait_for_outputs = || {
        wait_until("both outputs have the current list", || {
            let status = gateway.fetch_json("/v1/status");
            let get_version =
                |list: &serde_json::Value| [list["epoch"].clone(), list["stale"].clone()];
            let mut outputs = status["blocklist_outputs"].as_array()?.iter();
            outputs
                .all(|output| {
                    get_version(&output["blocklist"]) == get_version(&status["blocklist"])
                })
                .then_some(())
        })
    };
    wait_for_outputs();
    run_birdc("disable device1");
    gateway.fail_epoch();
    wait_for_outputs();
    publish_attackers(&gateway);
    wait_for_outputs();
    assert_contains(&run_birdc("disable device1"), "already disabled");

    gateway.run_command(&format!("allowlist add {SCANNER} --reason customer")).unwrap();
    assert!(!wait_for_routes(10).contains(SCANNER));
    gateway.set_time(FIRST_EPOCH + 2, 600);
    wait_for_routes(0);

    let gateway =
        gateway.restart_gateway(&format!("blocklist.enforce = true\n{}", settings.concat()));
    gateway.append_failed_epochs(60);
    publish_attackers(&gateway);
    wait_for_routes(10);
    let config_path = gateway.get_path("gateway.toml");
    drop(gateway);
    let mut command = Command::new(env!("CARGO_BIN_EXE_sodalis"));
    capture_output(command.args(["gateway", "--withdraw", "--config"]).arg(config_path)).unwrap();
    wait_for_routes(0);
}

#[test]
fn loading_a_script_does_not_refill_the_rate_limit() {
    let Some(link) = find_program("nft").and_then(|_| Link::create_namespaces()) else { return };
    let gateway = TestGateway::start_gateway(
        "blocklist = { enforce = true, reflector_bytes_per_second = 2100 }",
    );
    publish_attackers(&gateway);
    let script = gateway.get_path("script");
    std::fs::write(&script, gateway.fetch_text("/v1/blocklist?format=nftables")).unwrap();
    let (start_time, mut delivered_count) = (std::time::Instant::now(), 0);
    for _ in 0..10 {
        link.receiver.run_command(&format!("nft -f {}", script.display()));
        delivered_count += link.count_delivered(REFLECTOR, 123);
    }
    // The bucket holds one second's bytes, and a packet has 1,028.
    let max_count = (1.0 + start_time.elapsed().as_secs_f64()) * 2100.0 / 1028.0;
    assert!(
        (1..=max_count as usize).contains(&delivered_count),
        "{delivered_count} of {max_count}"
    );
}
