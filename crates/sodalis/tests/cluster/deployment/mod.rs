//! Four operators and their members follow the deployment guide, each in its own directory.

mod administration;
mod changes;
mod commands;
mod config_checks;
mod guide;
mod joining;

use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use guide::Guide;
use ipnet::IpNet;
use nix::sys::signal::Signal;
use sodalis_generator::{Exporter, FlowRecord, Format, UdpSink};
use sodalis_host::get_unix_millis;
use sodalis_net::certificates::create_authority;
use sodalis_protocol::ledger::{EpochResult, Status};
use sodalis_protocol::{Consortium, Epoch};
use sodalis_sketch::LayoutParameters;

use crate::support::page::{assert_output, matches_output};
use crate::support::{acquire_cluster_permit, create_command, list_prefixes, wait_until};

const AGREE: &str = "Agree on a configuration";
const REPLACE_NODE: &str = "Replace the node";
const CREATE_MEMBER_KEYS: (&str, usize) = ("Create the member's keys", 0);
const INSTALL: (&str, usize) = ("Install the configuration", 0);
const SHOW_STATUS: (&str, usize) = ("Find a fault", 0);
const JOIN: (&str, usize) = ("Set up a gateway", 0);
const DIAGNOSE: (&str, usize) = ("Send flows", 0);
const MAINTAIN: &str = "Stop a whole group";
const SCANNER: &str = "11.1.2.3";
/// The deadlines are long, so that a loaded machine delays an epoch instead of failing it.
const SETTINGS: &str = "
[timing]
epoch_seconds = 1
upload_offset_ms = 600
seal_deadline_ms = 8000
max_seal_deadline_ms = 10000
vote_deadline_ms = 20000
";

#[derive(Clone, Copy)]
struct Operator {
    directory: &'static str,
    group: &'static str,
    /// Node `n` runs on machine `machine_base + n`.
    machine_base: usize,
}

struct Deployment {
    guide: Guide,
    operators: [Operator; 4],
    members: Vec<String>,
    /// Dropping a sender stops a member's traffic.
    traffic: Vec<mpsc::Sender<()>>,
}

fn get_gateway_machine(member: &str) -> usize {
    100 + member[1..].parse::<usize>().unwrap()
}

impl Deployment {
    fn run_as_operator(
        &mut self,
        operator: Operator,
        block: (&'static str, usize),
        variables: &[(&str, &str)],
    ) -> String {
        let hosts = [1, 2, 3].map(|number| self.guide.get_host(operator.machine_base + number));
        let node = format!("{}2", operator.group);
        let own = [
            ("NODE", &*node),
            ("GROUP", operator.group),
            ("HOST1", &hosts[0]),
            ("HOST2", &hosts[1]),
            ("HOST3", &hosts[2]),
        ];
        self.guide.run_block(operator.directory, block, &[&own, variables].concat())
    }

    /// Repeats `block` until it prints what its page shows.
    fn wait_for_output(&mut self, operator: Operator, block: (&'static str, usize)) {
        let expected = self.guide.get_expected_output(block);
        let node = format!("{}2", operator.group);
        wait_until(&format!("{block:?} prints {expected}"), || {
            let output = self.guide.try_block(operator.directory, block, &[("NODE", &node)]);
            output.ok().filter(|output| matches_output(output, expected))
        });
    }

    fn create_member(&mut self, member: &str) {
        self.guide.run_block(member, CREATE_MEMBER_KEYS, &[("MEMBER", member)]);
        self.members.push(member.to_owned());
    }

    fn agree_on_first_version(&mut self) {
        self.run_as_operator(self.operators[0], (AGREE, 0), &[("START_IN", "4s")]);
        let outputs =
            self.operators.map(|operator| self.run_as_operator(operator, (AGREE, 1), &[]));
        let fingerprint = outputs[2].split_whitespace().last().unwrap();
        self.run_as_operator(self.operators[0], (AGREE, 2), &[]);
        for party in self.operators.map(|operator| operator.directory) {
            self.guide.run_block(party, INSTALL, &[("FINGERPRINT", fingerprint)]);
        }
    }

    /// Returns the node's directory.
    fn set_up_node(&mut self, operator: Operator, number: usize) -> String {
        let node = format!("{}{number}", operator.group);
        let host = self.guide.get_host(operator.machine_base + number);
        self.run_as_operator(operator, ("Set up a node", 0), &[("NODE", &node), ("HOST", &host)]);
        format!("{}/{node}", operator.directory)
    }

    fn start_node(&mut self, operator: Operator, number: usize) {
        let directory = self.set_up_node(operator, number);
        self.guide.start_service("aggregator", &directory);
    }

    /// Starts the gateway, and a scanner that probes its monitored sample.
    fn start_gateway(&mut self, member: &str) {
        let host = self.guide.get_host(get_gateway_machine(member));
        let fingerprint = self.read_consortium().get_latest().compute_hash().to_string();
        let variables = [
            ("FINGERPRINT", &*fingerprint),
            ("HOST", &host),
            ("GATEWAY", &host),
            ("ADDRESS_SPACE", "198.18.0.0/16"),
            ("UNUSED_SPACE", "198.18.128.0/17"),
            ("ROUTERS", "127.0.0.0/8"),
            ("ROUTER", "127.0.0.1"),
        ];
        let output = self.guide.run_block(member, JOIN, &variables);
        assert_output(&output, self.guide.get_expected_output(JOIN));
        self.guide.run_block(member, ("Add a collector", 0), &variables);
        self.guide.start_service("gateway", &format!("{member}/gateway"));

        let config =
            fs::read_to_string(self.guide.get_path(member).join("gateway/gateway.toml")).unwrap();
        let config: toml::Table = config.parse().unwrap();
        let sample: Vec<IpNet> = config["unused_space"].clone().try_into().unwrap();
        assert_eq!(sample.len(), 64);
        let scanner: IpAddr = SCANNER.parse().unwrap();
        let probes: Vec<_> = sample
            .iter()
            .map(|prefix| FlowRecord::new_tcp_syn(scanner, prefix.addr(), 23))
            .collect();
        let (sender, receiver) = mpsc::channel();
        self.traffic.push(sender);
        std::thread::spawn(move || {
            while receiver.recv_timeout(Duration::from_millis(100))
                == Err(RecvTimeoutError::Timeout)
            {
                let sink = UdpSink::open_socket(format!("{host}:2055").parse().unwrap()).unwrap();
                // The gateway may not be listening yet.
                let _ = Exporter::new(sink, Format::Ipfix, 1000)
                    .export_records(&probes, get_unix_millis());
            }
        });
    }

    fn read_consortium(&self) -> Consortium {
        fs::read_to_string(self.guide.get_path("exchange/consortium.toml"))
            .unwrap()
            .parse()
            .unwrap()
    }

    fn get_current_epoch(&self) -> Epoch {
        self.read_consortium().get_epoch_at(get_unix_millis())
    }

    fn wait_for_gateway_text(&self, member: &str, path: &str) -> String {
        let token_path = self.guide.get_path(member).join("gateway/data/api-token");
        let token = wait_until("the token exists", || fs::read_to_string(&token_path).ok());
        self.guide.wait_for_text((get_gateway_machine(member), 7480), path, Some(token.trim()))
    }

    fn wait_for_result(&self, epoch: Epoch) -> EpochResult {
        let json = self.wait_for_gateway_text("m1", &format!("/v1/epochs/{epoch}"));
        serde_json::from_str(&json).unwrap()
    }

    /// Returns the first epoch from `epoch` on in which all members report the scanner.
    fn wait_for_all_members(&self, mut epoch: Epoch) -> Epoch {
        let history = self.read_consortium();
        wait_until("all members contribute", || {
            let result = self.wait_for_result(epoch);
            epoch = epoch + 1;
            (result.contributors.len() == history.get_configuration(result.epoch).members.len()
                && list_prefixes(&result) == ["11.1.2.0/24"])
            .then_some(result.epoch)
        })
    }

    fn start_processes() -> Self {
        Self::start_with_settings("")
    }

    /// `settings` has further top-level keys for version 1.
    fn start_with_settings(settings: &str) -> Self {
        let operators =
            [("first", "a", 10), ("second", "b", 20), ("third", "c", 30), ("fourth", "d", 40)].map(
                |(directory, group, machine_base)| Operator { directory, group, machine_base },
            );
        let mut deployment =
            Self { guide: Guide::new(), operators, members: Vec::new(), traffic: Vec::new() };
        for operator in operators {
            deployment.run_as_operator(operator, ("Create keys", 0), &[]);
        }
        let members = ["m1", "m2", "m3", "m4", "m5"];
        members.into_iter().for_each(|member| deployment.create_member(member));
        let layout = toml::to_string(&LayoutParameters::new_minimal()).unwrap();
        fs::write(
            deployment.guide.get_path("first/settings.toml"),
            format!("{settings}{SETTINGS}[layout]\n{layout}"),
        )
        .unwrap();
        deployment.agree_on_first_version();
        for operator in operators {
            (1..=3).for_each(|number| deployment.start_node(operator, number));
            // The group has no leader yet.
            deployment.run_as_operator(operator, ("Set up a node", 1), &[]);
        }
        members.into_iter().for_each(|member| deployment.start_gateway(member));
        deployment
    }

    fn wait_for_status(&mut self, expected: &str) -> String {
        wait_until(expected, || {
            let status = self.guide.try_block("m2", SHOW_STATUS, &[]).ok();
            status.filter(|status| status.contains(expected))
        })
    }

    /// A member's administration machine has neither the data directory nor the later versions.
    fn back_up_with_outdated_history(&self, outdated: &Consortium) {
        let directory = self.guide.get_path("m3/gateway");
        let mut config: toml::Table =
            fs::read_to_string(directory.join("gateway.toml")).unwrap().parse().unwrap();
        config["consortium"] = "outdated.toml".into();
        config["data_directory"] = "absent".into();
        fs::write(directory.join("outdated.toml"), outdated.encode_file()).unwrap();
        fs::write(directory.join("remote.toml"), config.to_string()).unwrap();
        let mut command = create_command("backup --config remote.toml --output backup");
        assert!(command.current_dir(&directory).status().unwrap().success());
        let saved = fs::read_to_string(directory.join("backup/consortium.toml")).unwrap();
        // Two copies of a recorded version may have the signatures of different groups.
        assert_eq!(
            saved.parse::<Consortium>().unwrap().get_latest(),
            self.read_consortium().get_latest()
        );
    }

    /// Replaces the voter `a1`. Unless it `is_lost`, it runs until the voters have changed.
    fn replace_node(&mut self, is_lost: bool) {
        let operator = self.operators[0];
        self.wait_for_output(operator, ("Restart one node", 0));
        if is_lost {
            self.guide.stop_service("first/a1", Signal::SIGKILL);
            self.wait_for_output(operator, ("Find the node", 0));
        } else {
            let output = self.run_as_operator(operator, ("Find the node", 0), &[]);
            assert_eq!(output.matches(" live").count(), 3, "{output}");
        }
        self.start_node(operator, 4);
        self.guide.wait_for_text((operator.machine_base + 4, 7401), "/healthz", None);
        self.run_as_operator(operator, (REPLACE_NODE, 0), &[]);
        if !is_lost {
            self.guide.stop_service("first/a1", Signal::SIGTERM);
        }
        let output = self.run_as_operator(operator, (REPLACE_NODE, 1), &[]);
        assert_output(&output, self.guide.get_expected_output((REPLACE_NODE, 1)));
    }

    /// Stops all nodes of group c. Results, the status and backups do not need them.
    fn maintain_group(&mut self) {
        let (operator, variables) = (self.operators[2], [("NODE", "c1")]);
        let nodes = [1, 2, 3].map(|number| format!("{}/c{number}", operator.directory));
        self.wait_for_healthy_groups();
        let output = self.run_as_operator(operator, (MAINTAIN, 0), &variables);
        assert_output(&output, self.guide.get_expected_output((MAINTAIN, 0)));
        let error = self.guide.try_block("second", (MAINTAIN, 0), &[("NODE", "b1")]).unwrap_err();
        assert!(error.contains("group c is in maintenance"), "{error}");
        nodes.iter().for_each(|node| self.guide.stop_service(node, Signal::SIGTERM));
        self.wait_for_all_members(self.get_current_epoch());
        let status = self.wait_for_status("warning: group c is not healthy");
        assert!(status.contains("the spare is group c"), "{status}");
        self.wait_for_output(operator, (MAINTAIN, 1));
        self.guide.run_block("m2", ("Back up", 0), &[]);
        nodes.iter().for_each(|node| self.guide.start_service("aggregator", node));
        self.wait_for_healthy_groups();
        self.run_as_operator(operator, (MAINTAIN, 2), &variables);
        wait_until("the maintenance has ended", || {
            (!self.wait_for_status("the spare is").contains("maintenance")).then_some(())
        });
    }

    fn wait_for_healthy_groups(&mut self) {
        wait_until("every group is healthy", || {
            (!self.wait_for_status("the spare is").contains("not healthy")).then_some(())
        });
    }

    fn wait_for_releases(&mut self) {
        let release = env!("CARGO_PKG_VERSION");
        self.wait_for_status(&format!("group d: {release}\nrelease of the members: {release}\n"));
        wait_until("the JSON output has the same releases", || {
            let script = "sodalis status --json --config gateway/gateway.toml";
            let output = self.guide.try_script("m2", script, &[]).ok()?;
            let status: serde_json::Value = serde_json::from_str(&output).unwrap();
            assert_eq!(status["is_healthy"], true);
            (status["releases"]["members"]["m1"]["release"] == release
                && status["releases"]["nodes"]["a"]["a1"]["release"] == release
                && status["last_epoch"]["contributors"][0] == "m1")
                .then_some(())
        });
    }

    fn verify_ledger(&self) {
        let results = self.wait_for_gateway_text("m6", "/v1/epochs?after=0");
        fs::write(self.guide.get_path("m6/results.jsonl"), results).unwrap();
        let mut verify =
            create_command("verify results.jsonl --consortium gateway/data/consortium.toml");
        assert!(verify.current_dir(self.guide.get_path("m6")).status().unwrap().success());
    }

    fn assert_keys_are_private(&self) {
        let is_key = |path: &Path| path.extension().is_some_and(|extension| extension == "key");
        let parties = self.operators.iter().map(|operator| operator.directory);
        for party in parties.chain(self.members.iter().map(String::as_str)) {
            let directory = self.guide.get_path(party);
            let foreign_files =
                Guide::read_files(&self.guide.get_path(""), &|path| !path.starts_with(&directory));
            let keys = Guide::read_files(&directory, &is_key);
            assert!(keys.len() >= 4, "{party} has {} key files", keys.len());
            for key in keys {
                let secret = key.split_whitespace().max_by_key(|word| word.len()).unwrap();
                assert!(
                    !foreign_files.iter().any(|file| file.contains(secret)),
                    "a key of {party} left"
                );
            }
        }
    }
}

#[test]
fn guide_deploys_a_consortium_and_records_changes_without_losing_an_epoch() {
    follow_guide(false);
}

#[test]
#[ignore = "extended: waits four times for 160 s, until recorded versions start"]
fn guide_deploys_and_changes_a_consortium_without_losing_an_epoch() {
    follow_guide(true);
}

/// Without `waits_for_versions`, the test ends before the set of operators changes.
fn follow_guide(waits_for_versions: bool) {
    let _permit = acquire_cluster_permit();
    let mut deployment = Deployment::start_processes();
    let first_epoch =
        deployment.wait_for_all_members(deployment.read_consortium().get_genesis().next_epoch);
    let status = deployment.guide.run_block("m2", SHOW_STATUS, &[]);
    assert!(status.contains("group c: leader c"), "{status}");
    wait_until("the diagnosis is that of the guide", || {
        let diagnosis = deployment.guide.run_block("m2", DIAGNOSE, &[]);
        eprint!("{diagnosis}");
        matches_output(&diagnosis, deployment.guide.get_expected_output(DIAGNOSE)).then_some(())
    });
    deployment.wait_for_releases();
    assert_eq!(deployment.guide.receive_notification(), "WATCHDOG_USEC=60000000\nWATCHDOG=1\n");

    let first_version = deployment.read_consortium();
    deployment.add_member();
    deployment.back_up_with_outdated_history(&first_version);
    deployment.replace_node(!waits_for_versions);
    deployment.change_setting();
    deployment.rotate_keys();
    if waits_for_versions {
        deployment.wait_for_latest_version();
    }
    deployment.maintain_group();
    if waits_for_versions {
        deployment.remove_group();
        deployment.wait_for_latest_version();
        deployment.kill_group(deployment.operators[3]);
        deployment.add_group();
        deployment.start_new_group(deployment.operators[3]);
        deployment.replace_group();
        deployment.start_new_group(deployment.operators[2]);
        // Results now need both new operators.
        deployment.kill_group(deployment.operators[1]);
    } else {
        let replaced_operator = deployment.operators[2];
        deployment.replace_group();
        deployment.remove_group_after_return_of(replaced_operator);
        deployment.add_group_too_early();
    }
    deployment.wait_for_all_members(deployment.get_current_epoch());
    for epoch in (first_epoch.0..deployment.get_current_epoch().0).map(Epoch) {
        let result = deployment.wait_for_result(epoch);
        assert_eq!(result.status, Status::Published, "epoch {epoch}: {:?}", result.reason);
        assert_eq!(
            result.contributors.get(4).map(|name| name.as_str()),
            Some("m5"),
            "epoch {epoch}"
        );
    }

    deployment.verify_ledger();
    let mut command = create_command("allowlist add 11.0.0.1 --reason peer --config");
    command.arg(deployment.guide.get_path("m1/gateway/gateway.toml"));
    assert!(command.status().unwrap().success());
    deployment.guide.run_block("m1", ("Back up", 0), &[]);
    let backup = fs::read_dir(deployment.guide.get_path("m1/backup")).unwrap();
    let mut names: Vec<_> = backup.map(|entry| entry.unwrap().file_name()).collect();
    names.sort();
    // Only `add_group_too_early` leaves a proposal that the ledger has not recorded.
    assert_eq!(names.extract_if(.., |name| name == "proposals").count() == 0, waits_for_versions);
    assert_eq!(
        names,
        [
            "alarms-v1",
            "allowlist-v1.json",
            "api-read-token",
            "api-token",
            "consortium.toml",
            "events.jsonl",
            "ledger",
            "line-checksums-v1",
            "outbox-v1",
            "snapshot.redb",
            "submissions-v1"
        ]
    );
    assert!(
        deployment.guide.get_path(&format!("m1/backup/submissions-v1/{first_epoch}.json")).exists()
    );
    deployment.assert_keys_are_private();
    deployment.guide.assert_all_blocks_executed();
}

#[test]
fn operator_refuses_to_sign_a_foreign_key_for_its_group() {
    let mut guide = Guide::new();
    for (party, group) in [("first", "a"), ("second", "b"), ("third", "c"), ("impostor", "c")] {
        let variables = [("GROUP", group), ("HOST1", "x"), ("HOST2", "y"), ("HOST3", "z")];
        guide.run_block(party, ("Create keys", 0), &variables);
    }
    guide.run_block("first", (AGREE, 0), &[("START_IN", "1h")]);
    let error = guide.try_block("third", (AGREE, 1), &[("GROUP", "c")]).unwrap_err();
    assert!(error.contains("not this operator's"), "{error}");
}

/// Creates the keys of the three groups and of member `m1`.
fn create_keys() -> Guide {
    let mut guide = Guide::new();
    for group in ["a", "b", "c"] {
        let [first, second, third] = [1, 2, 3].map(|machine| guide.get_host(machine));
        let variables =
            [("GROUP", group), ("HOST1", &first), ("HOST2", &second), ("HOST3", &third)];
        guide.run_block(group, ("Create keys", 0), &variables);
    }
    guide.run_block("m1", CREATE_MEMBER_KEYS, &[("MEMBER", "m1")]);
    guide
}

/// Returns the output of `compare`, which ends with the fingerprint.
fn assemble_first_version(guide: &mut Guide) -> String {
    guide.run_block("a", (AGREE, 0), &[("START_IN", "60m")]);
    let [comparison, ..] =
        ["a", "b", "c"].map(|group| guide.run_block(group, (AGREE, 1), &[("GROUP", group)]));
    guide.run_block("a", (AGREE, 2), &[]);
    comparison
}

/// Adds the authority that `create_authority` returns to the public file of member `m1`.
fn create_keys_with_added_authority(create_authority: impl FnOnce(&Guide) -> String) -> Guide {
    let guide = create_keys();
    let path = guide.get_path("exchange/m1.public.toml");
    let mut file: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    file["authorities"].as_array_mut().unwrap().push(create_authority(&guide).into());
    fs::write(path, file.to_string()).unwrap();
    guide
}

#[test]
fn member_refuses_to_install_a_foreign_authority_in_its_name() {
    let mut guide =
        create_keys_with_added_authority(|_| create_authority().unwrap().certificate_pem);
    let comparison = assemble_first_version(&mut guide);
    let fingerprint = comparison.split_whitespace().last().unwrap();
    let error = guide.try_block("m1", INSTALL, &[("FINGERPRINT", fingerprint)]).unwrap_err();
    assert!(error.contains("gives member m1 a signing key or authority"), "{error}");
}

#[test]
fn reformatted_copy_of_another_partys_authority_is_refused() {
    let mut guide = create_keys_with_added_authority(|guide| {
        let text = fs::read_to_string(guide.get_path("exchange/b.public.toml")).unwrap();
        let file: toml::Table = text.parse().unwrap();
        file["authorities"][0].as_str().unwrap().replace('\n', "\r\n")
    });
    let error = guide.try_block("a", (AGREE, 0), &[("START_IN", "1h")]).unwrap_err();
    assert!(error.contains("group b and member m1 have certificate authorities"), "{error}");
}
