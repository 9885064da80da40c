//! Real nftables, BIRD and firewall bouncer against a model of the results, through seeded reloads,
//! moves, restarts and exemptions, also during faults. `custom_bouncer.rs` models the other bouncer.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

use ipnet::IpNet;
use nix::sched::{CloneFlags, unshare};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::bouncers::start_bouncer;
use crate::enforcement::start_bird;
use crate::hanging_store::HANG_MARKER;
use crate::namespace::Namespace;
use crate::outputs::wait_for_file;
use crate::requirements::{find_program, require_or_skip};
use crate::support::*;

/// Every result releases them.
const PERMANENT_HOSTS: [&str; 2] = ["11.0.0.1", "2a00:1::"];

/// What is broken during a transition.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    FullOutputDisk,
    /// The event store cannot be opened after a restart.
    HungStore,
    /// After a restart, the groups have a result that the gateway cannot download.
    Partition,
}

/// A small file system, in a mount namespace of the calling thread and its descendants.
struct OutputDisk(PathBuf);

impl OutputDisk {
    fn mount_at(path: PathBuf) -> Self {
        capture_output(Command::new("mount").args(["-t", "tmpfs", "-osize=4m", "none"]).arg(&path))
            .unwrap();
        Self(path)
    }

    fn fill_disk(&self) {
        let mut file = File::create(self.0.join("filler")).unwrap();
        std::io::copy(&mut std::io::repeat(0), &mut file).unwrap_err();
    }

    fn free_disk(&self) {
        std::fs::remove_file(self.0.join("filler")).unwrap();
    }
}

impl Drop for OutputDisk {
    fn drop(&mut self) {
        _ = capture_output(Command::new("umount").arg("-l").arg(&self.0));
    }
}

/// Ends the hang of the event store also after a panic, because the gateway waits for its threads.
struct StoreHang(PathBuf);

impl Drop for StoreHang {
    fn drop(&mut self) {
        _ = std::fs::remove_file(&self.0);
    }
}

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
                {{ format = 'bird', path = 'outputs/routes', command = ['birdc', '-s', '{directory}/1.ctl', 'configure'] }},
                {{ format = 'nftables', path = 'outputs/{script_name}', max_script_entries = {max_script_entries}, command = [
                    'sh', '-c', 'cd {directory} && {nft} -f outputs/{script_name} && {nft} list table inet sodalis > ruleset && cat ruleset >> rulesets'] }},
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

/// With `has_faults`, each transition meets a [`Fault`], and the firewall bouncer runs too.
fn check_transitions(namespace: &Namespace, seed: u64, has_faults: bool) {
    let hosts = (1..8).flat_map(|index| [format!("11.0.{index}.1"), format!("2a00:1:{index}::")]);
    let (hosts, mut random) = (Vec::from_iter(hosts), StdRng::seed_from_u64(seed));
    let mut settings = Settings {
        is_enforced: true,
        expiry_result_count: 6,
        max_script_entries: 100,
        script_name: "script".into(),
    };
    let mut gateway = TestGateway::start_gateway("");
    std::fs::create_dir(gateway.get_path("outputs")).unwrap();
    let disk = has_faults.then(|| OutputDisk::mount_at(gateway.get_path("outputs")));
    gateway.publish_sources(PERMANENT_HOSTS.map(create_scanner).into());
    gateway.reload_settings(&settings.format_text(&gateway, namespace));
    wait_for_file(&gateway, "outputs/routes", |text| !text.is_empty());
    let prelude = format!(
        "include {:?}; flow4 table sodalis_flow4; flow6 table sodalis_flow6;",
        gateway.get_path("outputs/routes")
    );
    let _bird = start_bird(namespace, &gateway.get_path(""), 1, &prelude);
    let list_routes = |gateway: &TestGateway| {
        let mut command = Command::new("birdc");
        command.arg("-s").arg(gateway.get_path("1.ctl")).arg("show route table all");
        capture_output(&mut command).ok().map(|text| list_hosts(&text))
    };
    wait_until("BIRD has started", || list_routes(&gateway));
    wait_for_file(&gateway, "rulesets", |text| text.contains(PERMANENT_HOSTS[0]));
    let (mut results, mut allowlist) = (Vec::<Vec<String>>::new(), BTreeSet::new());
    let _bouncer = has_faults.then(|| start_bouncer(&gateway));
    let faults = [Fault::FullOutputDisk, Fault::HungStore, Fault::Partition];
    for step in 0..if has_faults { 12 } else { 30 } {
        let released =
            hosts.choose_multiple(&mut random, 2).cloned().chain(PERMANENT_HOSTS.map(String::from));
        let released = results.push_mut(released.collect());
        gateway.append_failed_epochs(9);
        let epoch =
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
        let text = settings.format_text(&gateway, namespace);
        let is_restart = random.random_ratio(1, 3);
        let fault = has_faults.then(|| faults[step % faults.len()]);
        let window = results.iter().rev().take(settings.expiry_result_count);
        let expected = &BTreeSet::from_iter(window.flatten().cloned()) - &allowlist;
        let expected_bans = if settings.is_enforced { expected.clone() } else { BTreeSet::new() };
        let description =
            format!("step {step} with {fault:?} leads to {expected:?} under {settings:?}");
        let has_expected_bans = || {
            let rulesets =
                ["ip", "ip6"].map(|it| namespace.run_command(&format!("nft list ruleset {it}")));
            list_hosts(&rulesets.concat()) == expected_bans
        };
        let wait_for_model = |gateway: &TestGateway| {
            wait_until(&description, || {
                let ruleset = namespace.run_command("nft list table inet sodalis");
                let is_loaded = list_matched_hosts(&ruleset) == expected
                    && ruleset.contains(" drop") == settings.is_enforced
                    && (!has_faults || has_expected_bans());
                (is_loaded && list_routes(gateway)? == expected_bans).then_some(())
            })
        };
        let apply_settings = |gateway: TestGateway| {
            if is_restart {
                return gateway.restart_gateway(&text);
            }
            gateway.reload_settings(&text);
            gateway
        };
        match (fault, &disk) {
            (Some(Fault::FullOutputDisk), Some(disk)) => {
                disk.fill_disk();
                gateway = apply_settings(gateway);
                // Additions need space, but removals do not.
                wait_until(&description, || {
                    list_routes(&gateway)?.is_subset(&expected_bans).then_some(())
                });
                disk.free_disk();
            }
            (Some(Fault::HungStore), _) => {
                let hang = StoreHang(gateway.get_path("data").join(HANG_MARKER));
                let start_hang = |_: &Path| std::fs::write(&hang.0, "").unwrap();
                gateway = gateway.restart_after_change(&text, Groups::Ahead(epoch + 1), start_hang);
                wait_until(&description, || {
                    (list_routes(&gateway)? == expected_bans).then_some(())
                });
            }
            // A dry run would empty the sets while the list is unknown.
            (Some(Fault::Partition), _) if settings.is_enforced => {
                gateway = gateway.restart_after_change(&text, Groups::Ahead(epoch + 2), |_| {});
                assert_eq!(gateway.fetch_response("/v1/decisions/stream").0, 503);
                gateway = gateway.restart_gateway(&text);
            }
            _ => gateway = apply_settings(gateway),
        }
        wait_for_model(&gateway);
    }
    let rulesets = gateway.read_file("rulesets");
    for ruleset in rulesets.split_inclusive("\n}\n").filter(|it| it.ends_with("\n}\n")) {
        let hosts = list_matched_hosts(ruleset);
        assert!(PERMANENT_HOSTS.iter().all(|&host| hosts.contains(host)), "{ruleset}");
    }
}

fn create_namespace() -> Option<Namespace> {
    find_program("bird").and(find_program("nft")).and(find_program("nsenter"))?;
    Namespace::create_isolated()
}

#[test]
fn nftables_and_bird_equal_the_model_and_never_lose_a_listed_source() {
    for seed in 0..2 {
        let Some(namespace) = create_namespace() else { return };
        check_transitions(&namespace, seed, false);
    }
}

#[test]
fn nftables_bird_and_bouncer_equal_the_model_after_transitions_during_faults() {
    let programs = find_program("crowdsec-firewall-bouncer").and(find_program("mount"));
    let Some(namespace) = programs.and_then(|_| create_namespace()) else { return };
    namespace.run_inside(|| {
        let isolation = unshare(CloneFlags::CLONE_NEWNS).ok().and_then(|()| {
            capture_output(Command::new("mount").args(["--make-rprivate", "/"])).ok()
        });
        if require_or_skip(isolation, "mount namespaces").is_some() {
            check_transitions(&namespace, 0, true);
        }
    });
}
