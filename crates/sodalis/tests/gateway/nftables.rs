//! The nftables output with long lists, in a container, and beside programs that change the ruleset.

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::Arc;

use sodalis_sketch::{Source, Vector};
use tempfile::TempDir;

use crate::consumers::list_matched_hosts;
use crate::requirements::{find_program, require_or_skip};
use crate::support::*;

/// A network namespace that belongs to a user namespace, as in an unprivileged container.
pub struct Container {
    _process: Daemon,
    /// The shell command that runs `nft` inside.
    pub nft: String,
    pub directory: Arc<TempDir>,
}

impl Container {
    pub fn start_process() -> Option<Self> {
        find_program("nft").and(find_program("nsenter")).and(find_program("unshare"))?;
        let trial = capture_output(Command::new("unshare").args(["-Urn", "true"]));
        require_or_skip(trial.ok(), "user namespaces")?;
        let directory = Arc::new(TempDir::new().unwrap());
        let id_path = directory.path().join("process-id");
        let script = format!("echo $$ > {id_path:?}; exec sleep 600");
        let process =
            Daemon::spawn_command(Command::new("unshare").args(["-Urn", "sh", "-c", &script]));
        let process_id: u32 = wait_until("the container has started", || {
            std::fs::read_to_string(&id_path).ok()?.trim().parse().ok()
        });
        let nft = format!("nsenter --target {process_id} --user --net --preserve-credentials nft");
        Some(Self { _process: process, nft, directory })
    }

    pub fn run_nft(&self, arguments: &str) -> String {
        let command_line = format!("{} {arguments}", self.nft);
        let mut shell = Command::new("sh");
        capture_output(shell.current_dir(self.directory.path()).args(["-c", &command_line]))
            .unwrap()
    }

    /// Returns the gateway's settings. Its command runs `after_load` after each successful load.
    fn format_settings(&self, output_settings: &str, after_load: &str) -> String {
        let directory = self.directory.path().display();
        format!(
            "blocklist.enforce = true
            [[blocklist.outputs]]
            format = 'nftables'
            path = 'rules'
            command = ['sh', '-c', 'cd {directory} && {} -f rules && {after_load}']
            {output_settings}",
            self.nft
        )
    }

    /// Waits until the kernel has a rule, and exactly the addresses of the gateway's entries.
    #[track_caller]
    pub fn wait_for_list(&self, gateway: &TestGateway) {
        let get_address = |text: &str| text.split('/').next().unwrap().to_owned();
        let csv = gateway.fetch_text("/v1/blocklist?format=csv");
        let expected = BTreeSet::from_iter(csv.lines().skip(1).map(get_address));
        wait_until("nftables has the gateway's list", || {
            let ruleset = self.run_nft("list ruleset");
            let words = Vec::from_iter(ruleset.split_whitespace());
            let elements =
                words.windows(2).filter(|pair| pair[1] == "timeout" && pair[0] != "flags");
            let addresses = BTreeSet::from_iter(elements.map(|pair| get_address(pair[0])));
            (addresses == expected && ruleset.contains(" drop") && is_load_complete(&ruleset))
                .then_some(())
        });
    }
}

/// Returns whether a rule uses each set that has elements. None uses a set that is being filled.
pub fn is_load_complete(ruleset: &str) -> bool {
    let mut filled_sets = ruleset.split("\tset ").filter(|set| set.contains(" expires "));
    filled_sets.all(|set| ruleset.contains(&format!("@{} ", set.split(' ').next().unwrap())))
}

#[test]
fn unchanged_script_is_loaded_again_after_a_firewall_reload() {
    let Some(container) = Container::start_process() else { return };
    let settings = container.format_settings("", "true");
    let gateway = TestGateway::start_in(container.directory.clone(), &settings);
    gateway.publish_sources(create_scanners(1));
    container.wait_for_list(&gateway);
    container.run_nft("flush ruleset");
    container.wait_for_list(&gateway);
}

#[test]
fn withdrawn_script_neither_removes_elements_nor_adds_them_again() {
    let Some(container) = Container::start_process() else { return };
    let settings = container.format_settings("", "true");
    let gateway = TestGateway::start_in(container.directory.clone(), &settings);
    gateway.publish_sources(vec![
        create_scanner("11.0.0.1"),
        create_flooder("2a00:1::1", &[Vector::Ntp]),
    ]);
    container.wait_for_list(&gateway);
    let gateway = gateway.restart_after_change(&settings, Groups::InStep, |data_directory| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_sodalis"));
        command.args(["gateway", "--withdraw", "--config"]);
        capture_output(command.arg(data_directory.with_file_name("gateway.toml"))).unwrap();
        container.run_nft("-f rules");
        assert_eq!(container.run_nft("list ruleset").matches(" expires ").count(), 2);
        container.run_nft("flush ruleset");
        container.run_nft("-f rules");
        assert_eq!(container.run_nft("list ruleset"), "", "the script has renewed its elements");
    });
    container.wait_for_list(&gateway);
}

#[test]
fn list_beyond_the_netlink_buffer_of_a_container_follows_additions_exemptions_and_expiries() {
    let Some(container) = Container::start_process() else { return };
    let settings = container.format_settings("", "true");
    let gateway = TestGateway::start_in(container.directory.clone(), &settings);
    let create_reflector =
        |index| create_flooder(&format!("2a00:1:{index:x}::1"), &[Vector::Dns, Vector::Fragment]);
    let first_epoch = gateway.publish_sources((0..3000).map(create_reflector).collect());
    container.wait_for_list(&gateway);
    gateway.append_failed_epochs(20);
    let second_epoch = gateway.publish_sources(create_scanners(9000));
    gateway.run_command("allowlist add 2a00:1::/37 --reason customer").unwrap();
    container.wait_for_list(&gateway);
    gateway.append_failed_epochs(20);
    gateway.publish_sources(vec![create_scanner("12.0.0.1")]);

    for (epoch, expected_count) in [(first_epoch, 9001), (second_epoch, 1)] {
        gateway.set_time(epoch, 600);
        wait_until("the epoch's entries have expired", || {
            let status = gateway.fetch_json("/v1/status");
            (status["blocklist"]["entry_count"] == expected_count).then_some(())
        });
        container.wait_for_list(&gateway);
    }
    // Differences for the previous list also omit the expired entries, and can precede this script.
    wait_until("the file has the complete script", || {
        gateway.read_file("rules").contains("12.0.0.1/32 timeout").then_some(())
    });
    container.wait_for_list(&gateway);
    assert_contains(&gateway.fetch_text("/metrics"), "blocklist_failed_updates_total 0\n");
}

#[test]
fn differences_are_small_and_any_loss_of_the_loaded_state_is_repaired() {
    let Some(container) = Container::start_process() else { return };
    let settings = container.format_settings("max_script_entries = 0", "cat rules >> scripts");
    let gateway = TestGateway::start_in(container.directory.clone(), &settings);
    gateway.publish_sources(create_scanners(100));
    container.wait_for_list(&gateway);
    let saved_ruleset = format!("flush ruleset\n{}", container.run_nft("list ruleset"));
    std::fs::write(gateway.get_path("saved"), saved_ruleset).unwrap();
    // Publishing a result would step the test's clock, after which the whole list is loaded.
    for arguments in
        ["add 11.0.0.0/20 --reason audit", "remove 11.0.0.0/20", "add 11.0.0.1 --reason audit"]
    {
        gateway.run_command(&format!("allowlist {arguments}")).unwrap();
        container.wait_for_list(&gateway);
    }
    assert_eq!(gateway.read_file("scripts").matches("11.0.50.1").count(), 1);

    for arguments in [
        "flush set inet sodalis blocked_v4_32_a",
        "flush table inet sodalis",
        "flush ruleset",
        "-f saved",
    ] {
        container.run_nft(arguments);
        container.wait_for_list(&gateway);
    }
}

#[test]
fn previous_list_stays_in_force_while_a_restarted_gateway_loads_differences() {
    let Some(container) = Container::start_process() else { return };
    let record_ruleset = format!("{} list ruleset >> rulesets", container.nft);
    let settings = container.format_settings("max_script_entries = 0", &record_ruleset);
    let gateway = TestGateway::start_in(container.directory.clone(), &settings);
    gateway.publish_sources(create_scanners(1));
    container.wait_for_list(&gateway);
    let gateway = gateway.restart_gateway(&settings);
    let rulesets = wait_until("the rules use the other generation of sets", || {
        Some(gateway.read_file("rulesets")).filter(|text| text.contains("@blocked_v4_32_b"))
    });
    let is_blocked = |ruleset: &&str| {
        ruleset.split("set ").skip(1).any(|set| {
            let name = set.split(' ').next().unwrap();
            set.contains("11.0.0.1") && ruleset.contains(&format!("@{name} "))
        })
    };
    let mut later_rulesets = rulesets.split("table inet").skip_while(|it| !is_blocked(it));
    assert_eq!(later_rulesets.find(|ruleset| !is_blocked(ruleset)), None);
}

/// The kernel can expire an element between the `add` and the `delete` of one script.
#[test]
fn difference_that_is_refused_once_is_repeated_without_loading_the_whole_list() {
    let Some(container) = Container::start_process() else { return };
    let refusal =
        "&& if test -e refuse; then rm refuse; echo No such file or directory; exit 1; fi &&";
    let settings = (container.format_settings("max_script_entries = 0", "cat rules >> scripts"))
        .replacen("&&", refusal, 1);
    let gateway = TestGateway::start_in(container.directory.clone(), &settings);
    gateway.publish_sources(create_scanners(100));
    container.wait_for_list(&gateway);
    std::fs::write(gateway.get_path("refuse"), "").unwrap();
    gateway.run_command("allowlist add 11.0.0.1 --reason audit").unwrap();
    wait_until("a script is refused", || (!gateway.get_path("refuse").exists()).then_some(()));
    gateway.run_command("allowlist add 11.0.1.1 --reason audit").unwrap();
    container.wait_for_list(&gateway);
    assert_eq!(gateway.read_file("scripts").matches("11.0.50.1").count(), 1);
}

#[test]
fn elements_of_a_long_list_last_until_their_expiry_after_an_exit() {
    let Some(container) = Container::start_process() else { return };
    let settings = container.format_settings("max_script_entries = 0", "true");
    let gateway = TestGateway::start_in(container.directory.clone(), &settings);
    gateway.publish_sources(create_scanners(100));
    container.wait_for_list(&gateway);
    gateway.reload_settings(&format!("blocklist.expiry_seconds = 7200\n{settings}"));
    gateway.prepare_exit().unwrap();
    // The output's task still runs in this test, and may interrupt the renewal and then repeat it.
    wait_until("no element expires early", || {
        let ruleset = container.run_nft("list ruleset");
        (ruleset.matches(" timeout 1h").count() == 100 && is_load_complete(&ruleset)).then_some(())
    });
}

#[test]
#[should_panic(expected = "elements expire early")]
fn elements_of_a_long_list_last_until_their_expiry_after_a_crash() {
    let Some(container) = Container::start_process() else { panic!("elements expire early") };
    let settings = container.format_settings("max_script_entries = 0", "true");
    let gateway = TestGateway::start_in(container.directory.clone(), &settings);
    gateway.publish_sources(create_scanners(100));
    container.wait_for_list(&gateway);
    gateway.reload_settings(&format!("blocklist.expiry_seconds = 7200\n{settings}"));
    gateway.run_command("allowlist add 11.0.0.1 --reason audit").unwrap();
    container.wait_for_list(&gateway);
    drop(gateway);
    let count = container.run_nft("list ruleset").matches(" timeout 1h").count();
    assert_eq!(count, 99, "elements expire early");
}

#[test]
fn source_whose_action_changes_has_a_rule_after_every_difference() {
    let Some(container) = Container::start_process() else { return };
    let record_ruleset = format!("{} list ruleset >> rulesets", container.nft);
    let settings = container.format_settings("max_script_entries = 0", &record_ruleset);
    let format_settings = |seconds| format!("blocklist.expiry_seconds = {seconds}\n{settings}");
    let gateway = TestGateway::start_in(container.directory.clone(), &format_settings(7200));
    let scanners = create_scanners(9000);
    let create_reflector =
        |it: &Source| create_flooder(&it.hosts[0].addr().to_string(), &[Vector::Ntp]);
    gateway.publish_sources(scanners.iter().map(create_reflector).collect());
    gateway.append_failed_epochs(100);
    gateway.publish_sources(scanners);
    wait_until("the kernel has the last result", || {
        let ruleset = container.run_nft("list ruleset");
        (is_load_complete(&ruleset) && ruleset.matches(" timeout 1h59m").count() == 9000)
            .then_some(())
    });
    // The result that calls them reflectors expires, so all move to another set.
    std::fs::remove_file(gateway.get_path("rulesets")).unwrap();
    gateway.reload_settings(&format_settings(600));
    wait_until("all are blocked", || {
        let ruleset = container.run_nft("list ruleset");
        (ruleset.contains("@blocked_v4_32")
            && ruleset.matches(" expires ").count() == 9000
            && !ruleset.contains("@reflectors"))
        .then_some(())
    });
    let rulesets = gateway.read_file("rulesets");
    for ruleset in rulesets
        .split_inclusive("\n}\n")
        .filter(|it| it.starts_with("table") && it.ends_with("\n}\n"))
    {
        assert_eq!(list_matched_hosts(ruleset).len(), 9000);
    }
}
