//! The procedures on administration machines, whose files have only version 1, after groups have changed.

use std::fs;

use nix::sys::signal::Signal;

use super::changes::{APPROVE, Proposal};
use super::guide::NODE_DATA_DIRECTORY;
use super::{Deployment, Operator};
use crate::support::{acquire_cluster_permit, wait_until};

impl Deployment {
    fn start_and_wait_for_results() -> Self {
        let deployment = Self::start_processes();
        deployment.wait_for_all_members(deployment.read_consortium().get_genesis().next_epoch);
        deployment
    }

    fn try_command(&self, operator: Operator, arguments: &str) -> Result<String, String> {
        let script = format!("sodalis {arguments} --config {}2/aggregator.toml", operator.group);
        self.guide.try_script(operator.directory, &script, &[])
    }

    /// Records a version in which group `index` has only the endpoints on `machine_numbers`, and `networks`.
    fn record_endpoints(&mut self, index: usize, machine_numbers: [usize; 3], networks: &[&str]) {
        let operator = self.operators[index];
        let path = self.guide.get_path(operator.directory).join("keys/public.toml");
        let mut file: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        let endpoints = machine_numbers.map(|it| format!("{}:7400", self.guide.get_host(it)));
        file["endpoints"] = endpoints.to_vec().into();
        file["networks"].as_array_mut().unwrap().extend(networks.iter().map(|&it| it.into()));
        fs::write(path, file.to_string()).unwrap();
        let output = self.try_command(operator, "consortium propose keys/public.toml --sign");
        let proposal = Proposal::from_output(&output.unwrap());
        self.sign_proposal(&proposal, &[2, 3]);
        self.wait_for_record(&proposal);
    }

    fn wait_for_node(&self, operator: Operator, number: usize) {
        self.guide.wait_for_text((operator.machine_base + number, 7401), "/healthz", None);
    }

    /// Moves the voters of group `index` to other addresses, with their data directories.
    fn move_group(&mut self, index: usize, machine_base: usize) {
        self.record_endpoints(index, [1, 2, 3].map(|number| machine_base + number), &[]);
        self.wait_for_healthy_groups();
        self.kill_group(self.operators[index]);
        self.operators[index].machine_base = machine_base;
        (1..=3).for_each(|number| self.start_node(self.operators[index], number));
        (1..=3).for_each(|number| self.wait_for_node(self.operators[index], number));
    }

    /// Proposes `arguments`, with the new operator `signer` and all approvals.
    fn record_operator(&mut self, signer: Operator, arguments: &str) {
        let output =
            self.try_command(self.operators[0], &format!("consortium propose {arguments}"));
        let proposal = Proposal::from_output(&output.unwrap());
        self.sign_offline(&proposal, signer);
        for member in &self.members {
            self.guide.run_block(member, APPROVE, &proposal.get_variables());
        }
        self.wait_for_status(&format!(
            "{} (new)\n  configuration version {}: 0 of the 3 required operators have signed\n  5 of 5",
            signer.group,
            self.read_consortium().get_latest().version + 1
        ));
        self.sign_proposal(&proposal, &[0, 1, 2]);
        self.wait_for_record(&proposal);
    }
}

#[test]
fn commands_take_versions_from_one_group_and_export_none_without_a_group() {
    let _permit = acquire_cluster_permit();
    let mut deployment = Deployment::start_and_wait_for_results();
    let operator = deployment.operators[0];
    deployment.record_endpoints(0, [11, 12, 13], &["127.0.0.1/32"]);
    (1..4).for_each(|index| deployment.kill_group(deployment.operators[index]));

    let export = |deployment: &Deployment| {
        deployment.try_command(operator, "consortium export --output out")
    };
    let output = wait_until("group a answers", || export(&deployment).ok());
    assert!(output.starts_with("version 2,"), "{output}");
    wait_until("a node in the new network passes the check", || {
        let variables = [
            ("NODE", "a4"),
            ("HOST", "127.0.0.1"),
            ("GROUP", "a"),
            ("HOST1", "127.0.0.1"),
            ("HOST2", "127.0.0.1"),
            ("HOST3", "127.0.0.1"),
        ];
        deployment.guide.try_block(operator.directory, ("Set up a node", 0), &variables).ok()
    });
    deployment.kill_group(operator);
    let error = export(&deployment).unwrap_err();
    assert!(error.contains("no group confirms that configuration version 1"), "{error}");
}

#[test]
fn feature_level_is_signed_only_with_an_override_while_a_party_may_lack_it() {
    let _permit = acquire_cluster_permit();
    let mut deployment = Deployment::start_with_settings("feature_level = 1");
    let [operator, .., absent_operator] = deployment.operators;
    deployment.kill_group(absent_operator);
    fs::write(deployment.guide.get_path("first/level.toml"), "feature_level = 2").unwrap();
    let propose = "consortium propose --settings level.toml --output level-proposal.toml";
    deployment.try_command(operator, propose).unwrap();
    let error =
        deployment.try_command(operator, "consortium sign level-proposal.toml").unwrap_err();
    assert!(error.contains("group d (unknown)") && error.contains("--ignore-releases"), "{error}");
    let sign = "consortium sign level-proposal.toml --ignore-releases";
    wait_until("group a takes the signature", || deployment.try_command(operator, sign).ok());
}

/// Waits until `group list` of `operator` satisfies `predicate`.
fn list_nodes(deployment: &Deployment, operator: Operator, predicate: &dyn Fn(&str) -> bool) {
    wait_until("the group has the expected nodes", || {
        deployment.try_command(operator, "group list").ok().filter(|it| predicate(it))
    });
}

/// Returns a deployment in which a4 to a6 have replaced a1 to a3, whose data directories are deleted.
fn replace_all_voters() -> Deployment {
    let mut deployment = Deployment::start_and_wait_for_results();
    let operator = deployment.operators[0];
    (4..=6).for_each(|number| deployment.start_node(operator, number));
    (4..=6).for_each(|number| deployment.wait_for_node(operator, number));
    deployment.record_endpoints(0, [14, 15, 16], &[]);
    let error = deployment.try_command(operator, "group set-voters a4 a5 a6 a6").unwrap_err();
    assert!(error.contains("a voter is named twice"), "{error}");
    deployment.try_command(operator, "group set-voters a4 a5 a6").unwrap();
    list_nodes(&deployment, operator, &|it| {
        it.contains("leader") && it.matches("learner").count() == 3
    });
    deployment.kill_group(operator);
    let error = deployment.try_command(operator, "group remove a11").unwrap_err();
    assert!(error.contains("group a has no node a11"), "{error}");
    for name in ["a1", "a2", "a3"] {
        deployment.try_command(operator, &format!("group remove {name}")).unwrap();
        let directory = deployment.guide.get_path(&format!("first/{name}"));
        fs::remove_dir_all(directory.join(NODE_DATA_DIRECTORY)).unwrap();
    }
    list_nodes(&deployment, operator, &|it| it.contains("leader") && it.lines().count() == 3);
    deployment.wait_for_all_members(deployment.get_current_epoch());
    deployment
}

#[test]
fn group_is_found_at_its_new_voters_by_commands_and_by_its_wiped_former_voters() {
    let _permit = acquire_cluster_permit();
    let mut deployment = replace_all_voters();
    let operator = deployment.operators[0];
    (1..=3).for_each(|number| deployment.start_node(operator, number));
    list_nodes(&deployment, operator, &|it| it.matches(" live").count() == 6);
}

#[test]
fn one_of_two_raft_groups_yields_until_the_operator_stops_the_other() {
    let _permit = acquire_cluster_permit();
    let mut deployment = replace_all_voters();
    let operator = deployment.operators[0];
    let signal_successors = |deployment: &Deployment, signal| {
        (4..=6).for_each(|it| deployment.guide.signal_service(&format!("first/a{it}"), signal));
    };
    signal_successors(&deployment, Signal::SIGSTOP);
    (1..=3).for_each(|number| deployment.start_node(operator, number));
    (1..=3).for_each(|number| deployment.wait_for_node(operator, number));
    signal_successors(&deployment, Signal::SIGCONT);
    // Either log can be the longer one.
    let has_yielded = |number| {
        let path = deployment.guide.get_path(&format!("first/a{number}/log"));
        fs::read_to_string(path).unwrap().contains("stop one of the two")
    };
    let mut other_numbers = wait_until("the nodes of one group yield", || {
        let groups = [(1..=3, 4..=6), (4..=6, 1..=3)];
        groups
            .into_iter()
            .find_map(|(mut numbers, others)| numbers.all(has_yielded).then_some(others))
    });
    deployment.wait_for_all_members(deployment.get_current_epoch());
    assert!(!other_numbers.any(has_yielded), "both groups have yielded");
    deployment.kill_group(operator);
    list_nodes(&deployment, operator, &|it| it.contains("leader") && it.contains("a4"));
    deployment.wait_for_healthy_groups();
    deployment.wait_for_all_members(deployment.get_current_epoch());
}

#[test]
#[ignore = "extended: waits three times for 160 s, until recorded versions start"]
fn procedures_work_after_a_returning_fourth_group_moved_groups_and_a_replaced_operator() {
    let _permit = acquire_cluster_permit();
    let mut deployment = Deployment::start_and_wait_for_results();
    let [.., predecessor, fourth] = deployment.operators;
    deployment.move_group(0, 70);
    deployment.move_group(1, 80);
    deployment.wait_for_healthy_groups();
    deployment.remove_group();
    deployment.wait_for_latest_version();
    deployment.kill_group(fourth);
    // The ledger records no new operator for 60 s after a removal.
    deployment.wait_for_all_members(deployment.get_current_epoch() + 45);

    // It returns with its keys and its data directories.
    deployment.record_operator(fourth, "$EXCHANGE/d.public.toml");
    deployment.install_history(fourth.directory);
    (1..=3).for_each(|number| deployment.start_node(fourth, number));
    let successor = Operator { directory: "sixth", group: "c", machine_base: 60 };
    deployment.run_as_operator(successor, ("Create keys", 0), &[]);
    deployment.record_operator(successor, "$EXCHANGE/c.public.toml --replace-group c");
    deployment.install_history(successor.directory);
    deployment.operators[2] = successor;
    deployment.start_new_group(successor);
    deployment.kill_group(predecessor);
    deployment.wait_for_healthy_groups();

    deployment.maintain_group();
    let operator = deployment.operators[0];
    let output = deployment.try_command(operator, "group maintenance start").unwrap();
    assert!(output.contains("group a is the spare"), "{output}");
    deployment.try_command(operator, "group maintenance end").unwrap();
    deployment.add_member();
    deployment.replace_node(true);
    deployment.change_setting();
    deployment.rotate_keys();
    deployment.try_command(operator, "backup --output backup").unwrap();
    let error = deployment.try_command(operator, "recovery begin").unwrap_err();
    assert!(error.contains("nothing to recover"), "{error}");
    deployment.guide.stop_service("first/a4", Signal::SIGTERM);
    deployment.guide.start_service("aggregator", "first/a4");
    deployment.wait_for_node(operator, 4);
    deployment.wait_for_latest_version();
    deployment.remove_group();
    deployment.verify_ledger();
}
