//! Real nftables and BIRD against a model of the results, through seeded reloads, moves, restarts
//! and exemptions. `full_disk.rs` and `hung_output.rs` add faults of the disks, and
//! `custom_bouncer.rs` a bouncer.

use std::collections::BTreeSet;
use std::process::Command;

use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::enforcement::start_bird;
use crate::namespace::Namespace;
use crate::outputs::wait_for_file;
use crate::requirements::find_program;
use crate::support::*;

/// Every result releases them.
const PERMANENT_HOSTS: [&str; 2] = ["11.0.0.1", "2a00:1::"];

#[derive(Debug)]
struct Settings {
    is_enforced: bool,
    /// Every tenth epoch has a result.
    expiry_result_count: usize,
    max_script_entries: usize,
    script_name: String,
}

impl Settings {
    fn format_text(&self, gateway: &TestGateway, namespace: &Namespace) -> String {
        let Self { is_enforced, expiry_result_count, max_script_entries, script_name } = self;
        let (directory, nft) =
            (gateway.get_path(""), format!("nsenter --net={} nft", namespace.get_path()));
        let directory = directory.display();
        format!(
            "blocklist = {{ enforce = {is_enforced}, expiry_seconds = {expiry_result_count}00, outputs = [
                {{ format = 'bird', path = 'routes', command = ['birdc', '-s', '{directory}/1.ctl', 'configure'] }},
                {{ format = 'nftables', path = '{script_name}', max_script_entries = {max_script_entries}, command = [
                    'sh', '-c', 'cd {directory} && {nft} -f {script_name} && {nft} list ruleset > ruleset && cat ruleset >> rulesets'] }},
            ] }}"
        )
    }
}

/// Returns the first address of each of the test's hosts that occurs in `text`.
fn list_hosts(text: &str) -> BTreeSet<String> {
    let words = text.split([' ', '\t', '\n', ',', '/']);
    words.filter(|it| it.starts_with("11.") || it.starts_with("2a00:")).map(str::to_owned).collect()
}

/// Returns the hosts in the sets that a rule uses.
fn list_matched_hosts(ruleset: &str) -> BTreeSet<String> {
    let is_used = |set: &&str| ruleset.contains(&format!("@{} ", set.split(' ').next().unwrap()));
    ruleset.split("\tset ").skip(1).filter(is_used).flat_map(list_hosts).collect()
}

fn check_transitions(seed: u64) {
    let programs = find_program("bird").and(find_program("nft")).and(find_program("nsenter"));
    let Some(namespace) = programs.and_then(|_| Namespace::create_isolated()) else { return };
    let hosts = (1..8).flat_map(|index| [format!("11.0.{index}.1"), format!("2a00:1:{index}::")]);
    let (hosts, mut random) = (Vec::from_iter(hosts), StdRng::seed_from_u64(seed));
    let mut settings = Settings {
        is_enforced: true,
        expiry_result_count: 6,
        max_script_entries: 100,
        script_name: "script".into(),
    };
    let mut gateway = TestGateway::start_gateway("");
    gateway.publish_sources(PERMANENT_HOSTS.map(create_scanner).into());
    gateway.reload_settings(&settings.format_text(&gateway, &namespace));
    wait_for_file(&gateway, "routes", |text| !text.is_empty());
    let prelude = format!(
        "include {:?}; flow4 table sodalis_flow4; flow6 table sodalis_flow6;",
        gateway.get_path("routes")
    );
    let _bird = start_bird(&namespace, &gateway.get_path(""), 1, &prelude);
    let list_routes = |gateway: &TestGateway| {
        let mut command = Command::new("birdc");
        command.arg("-s").arg(gateway.get_path("1.ctl")).arg("show route table all");
        capture_output(&mut command).ok().map(|text| list_hosts(&text))
    };
    wait_until("BIRD has started", || list_routes(&gateway));
    wait_for_file(&gateway, "rulesets", |text| text.contains(PERMANENT_HOSTS[0]));
    let (mut results, mut allowlist) = (Vec::<Vec<String>>::new(), BTreeSet::new());
    for step in 0..30 {
        let released =
            hosts.choose_multiple(&mut random, 2).cloned().chain(PERMANENT_HOSTS.map(String::from));
        let released = results.push_mut(released.collect());
        gateway.append_failed_epochs(9);
        gateway.publish_sources(released.iter().map(|host| create_scanner(host)).collect());
        match random.random_range(0..5) {
            0 => settings.is_enforced ^= true,
            1 => settings.expiry_result_count = random.random_range(3..9),
            2 => settings.max_script_entries = *[0, 8, 100].choose(&mut random).unwrap(),
            3 => settings.script_name = format!("script{step}"),
            _ => {
                let host = hosts.choose(&mut random).unwrap().clone();
                let prefix = IpNet::from(host.parse::<std::net::IpAddr>().unwrap());
                gateway.run_command(&format!("allowlist add {prefix} --reason test")).unwrap();
                allowlist.insert(host);
            }
        }
        let text = settings.format_text(&gateway, &namespace);
        if random.random_ratio(1, 3) {
            gateway = gateway.restart_gateway(&text);
        } else {
            gateway.reload_settings(&text);
        }
        let window = results.iter().rev().take(settings.expiry_result_count);
        let expected = &BTreeSet::from_iter(window.flatten().cloned()) - &allowlist;
        let expected_routes = if settings.is_enforced { expected.clone() } else { BTreeSet::new() };
        wait_until(&format!("step {step} leads to {expected:?} under {settings:?}"), || {
            let ruleset = namespace.run_command("nft list ruleset");
            let is_loaded = list_matched_hosts(&ruleset) == expected
                && ruleset.contains(" drop") == settings.is_enforced;
            (is_loaded && list_routes(&gateway)? == expected_routes).then_some(())
        });
    }
    let rulesets = gateway.read_file("rulesets");
    for ruleset in rulesets.split_inclusive("\n}\n").filter(|it| it.ends_with("\n}\n")) {
        let hosts = list_matched_hosts(ruleset);
        assert!(PERMANENT_HOSTS.iter().all(|&host| hosts.contains(host)), "{ruleset}");
    }
}

#[test]
fn nftables_and_bird_equal_the_model_and_never_lose_a_listed_source() {
    (0..2).for_each(check_transitions);
}
