//! The runbooks that change the configuration of a running consortium.

use std::time::Duration;

use nix::sys::signal::Signal;
use sodalis_host::get_unix_millis;

use super::{CREATE_MEMBER_KEYS, Deployment, INSTALL, Operator};
use crate::support::page::assert_output;
use crate::support::wait_until;

const SIGN: &str = "Sign a proposal";
const SIGN_OFFLINE: &str = "Sign offline";
const ADD_MEMBER: &str = "Add a member";
const REPLACE_OPERATOR: &str = "Replace the operator";
const ADD_GROUP: &str = "Add a fourth group";
const ROTATE: &str = "Rotate a key";
pub(super) const APPROVE: (&str, usize) = ("Approve a new operator", 0);

/// A proposal, as the output of `propose` names it.
pub(super) struct Proposal {
    version: u32,
    pub fingerprint: String,
}

impl Proposal {
    pub(super) fn from_output(output: &str) -> Self {
        let find_value =
            |prefix| output.lines().find_map(|line| line.strip_prefix(prefix)).expect(output);
        let version = find_value("version ").split(',').next().unwrap().parse().unwrap();
        Self { version, fingerprint: find_value("fingerprint ").to_owned() }
    }

    pub(super) fn get_variables(&self) -> [(&str, &str); 1] {
        [("FINGERPRINT", &self.fingerprint)]
    }
}

impl Deployment {
    fn propose_version(&mut self, heading: &'static str, variables: &[(&str, &str)]) -> Proposal {
        let output = self.run_as_operator(self.operators[0], (heading, 0), variables);
        if heading == REPLACE_OPERATOR {
            assert_output(&output, self.guide.get_expected_output((heading, 0)));
        }
        Proposal::from_output(&output)
    }

    pub(super) fn sign_proposal(&mut self, proposal: &Proposal, operator_indices: &[usize]) {
        for &index in operator_indices {
            for step in 0..3 {
                let output = self.run_as_operator(
                    self.operators[index],
                    (SIGN, step),
                    &proposal.get_variables(),
                );
                assert!(output.contains(&proposal.fingerprint), "{output}");
            }
        }
    }

    pub(super) fn sign_offline(&mut self, proposal: &Proposal, signer: Operator) {
        self.run_as_operator(self.operators[0], (SIGN_OFFLINE, 0), &proposal.get_variables());
        self.run_as_operator(signer, (SIGN_OFFLINE, 1), &[]);
        self.run_as_operator(self.operators[0], (SIGN_OFFLINE, 2), &[("GROUP", signer.group)]);
    }

    /// Waits until the ledger has recorded `proposal`, and exports the history.
    pub(super) fn wait_for_record(&mut self, proposal: &Proposal) {
        wait_until("the version is recorded", || {
            self.run_as_operator(self.operators[0], (ADD_MEMBER, 1), &[]);
            (self.read_consortium().get_latest().version == proposal.version).then_some(())
        });
        let status = self.wait_for_status(&format!("version {} is pending", proposal.version));
        assert!(!status.contains("proposal "), "{status}");
    }

    pub(super) fn wait_for_latest_version(&self) {
        let history = self.read_consortium();
        let first_epoch = history.get_latest().first_epoch;
        let remaining_millis =
            history.get_start_millis(first_epoch).saturating_sub(get_unix_millis());
        std::thread::sleep(Duration::from_millis(remaining_millis));
        self.wait_for_all_members(first_epoch);
    }

    pub(super) fn install_history(&mut self, directory: &str) {
        let fingerprint = self.read_consortium().get_latest().compute_hash().to_string();
        self.guide.run_block(directory, INSTALL, &[("FINGERPRINT", &fingerprint)]);
    }

    /// Adds `m6`, which starts its gateway, and `m7`, which is removed again.
    pub(super) fn add_member(&mut self) {
        self.create_member("m6");
        self.guide.run_block("m7", CREATE_MEMBER_KEYS, &[("MEMBER", "m7")]);
        for (heading, member) in [(ADD_MEMBER, "m6"), (ADD_MEMBER, "m7"), ("Remove a member", "m7")]
        {
            let proposal = self.propose_version(heading, &[("MEMBER", member)]);
            self.sign_proposal(&proposal, &[2, 3]);
            self.wait_for_record(&proposal);
        }
        assert!(
            self.read_consortium()
                .get_latest()
                .members
                .keys()
                .map(|it| it.as_str())
                .eq(&self.members)
        );
        self.start_gateway("m6");
    }

    /// The change also cancels a fully signed proposal that would start later.
    pub(super) fn change_setting(&mut self) {
        let script = "sodalis consortium propose --remove m1 --start-in 200d --sign --config a2/aggregator.toml";
        let distant = Proposal::from_output(&self.guide.try_script("first", script, &[]).unwrap());
        self.sign_proposal(&distant, &[1, 2]);
        self.wait_for_status("signed by: a, b, c\n  it is fully signed");
        let proposal = self.propose_version("Change a setting", &[]);
        self.sign_proposal(&proposal, &[1, 2]);
        self.wait_for_record(&proposal);
        let latest = self.read_consortium().get_latest().clone();
        assert_eq!((latest.min_reporters, latest.members.len()), (4, 6));
    }

    /// Replaces every key of group b, and restarts its nodes while only they have the proposal.
    pub(super) fn rotate_keys(&mut self) {
        let operator = self.operators[1];
        self.guide
            .try_script(operator.directory, "sodalis keys rotate --all --operator", &[])
            .unwrap();
        let error =
            self.guide.try_block(operator.directory, (ROTATE, 1), &[("NODE", "b1")]).unwrap_err();
        assert!(error.contains("b1/keys lacks the proposed signing key"), "{error}");
        self.run_as_operator(operator, (ROTATE, 0), &[]);
        let proposal = Proposal::from_output(&self.run_as_operator(operator, (ROTATE, 1), &[]));
        for number in 1..=3 {
            let directory = format!("second/b{number}");
            self.guide.stop_service(&directory, Signal::SIGTERM);
            self.guide.start_service("aggregator", &directory);
            self.guide.wait_for_text((operator.machine_base + number, 7401), "/healthz", None);
        }
        self.sign_proposal(&proposal, &[0, 3]);
        self.wait_for_record(&proposal);
    }

    pub(super) fn remove_group(&mut self) {
        let proposal = self.propose_version("Remove a group", &[]);
        self.sign_proposal(&proposal, &[1, 3]);
        self.wait_for_record(&proposal);
    }

    /// The removal is refused while group c is down, so its `operator` runs just for that step.
    pub(super) fn remove_group_after_return_of(&mut self, operator: Operator) {
        let error =
            self.guide.try_block("first", ("Remove a group", 0), &[("NODE", "a2")]).unwrap_err();
        assert!(error.contains("group c is not healthy"), "{error}");
        for number in 1..=3 {
            self.guide.start_service("aggregator", &format!("{}/c{number}", operator.directory));
        }
        self.wait_for_healthy_groups();
        self.remove_group();
        self.kill_group(operator);
    }

    pub(super) fn add_group(&mut self) {
        let proposal = self.sign_fourth_group();
        self.admit_operator(ADD_GROUP, self.operators[3], &proposal);
    }

    /// The ledger records no new operator while a retired one is trusted.
    pub(super) fn add_group_too_early(&mut self) {
        let running_operator = self.operators[3];
        let proposal = self.sign_fourth_group();
        self.operators[3] = running_operator;
        self.wait_for_status("it is fully signed");
        // The groups collect each other's signatures every 2 s.
        self.wait_for_all_members(self.get_current_epoch() + 5);
        let status = self.wait_for_status("it is fully signed");
        assert!(!status.contains(&format!("version {} is pending", proposal.version)), "{status}");
    }

    fn sign_fourth_group(&mut self) -> Proposal {
        self.operators[3] = Operator { directory: "fifth", group: "d", machine_base: 50 };
        self.sign_new_operator(ADD_GROUP, self.operators[3], self.operators[2])
    }

    pub(super) fn replace_group(&mut self) {
        self.kill_group(self.operators[2]);
        self.operators[2] = Operator { directory: "sixth", group: "c", machine_base: 60 };
        let proposal =
            self.sign_new_operator(REPLACE_OPERATOR, self.operators[2], self.operators[3]);
        self.admit_operator(REPLACE_OPERATOR, self.operators[2], &proposal);
    }

    /// Returns the fully signed proposal, which all members but `m6` have approved.
    fn sign_new_operator(
        &mut self,
        heading: &'static str,
        operator: Operator,
        offline_signer: Operator,
    ) -> Proposal {
        self.run_as_operator(operator, ("Create keys", 0), &[]);
        let proposal = self.propose_version(heading, &[]);
        self.sign_offline(&proposal, operator);
        let variables = [("FINGERPRINT", &*proposal.fingerprint), ("NODE", "a2")];
        let error = self.guide.try_block("first", (SIGN, 2), &variables).unwrap_err();
        assert!(error.contains("only 0 members have approved"), "{error}");
        for member in &self.members[..5] {
            self.guide.run_block(member, APPROVE, &variables);
        }
        self.wait_for_status("5 of 6 members have approved the new operator (missing: m6)");
        if heading == REPLACE_OPERATOR {
            self.wait_for_output(self.operators[0], (heading, 1));
        }
        self.sign_proposal(&proposal, &[0, 1]);
        self.sign_offline(&proposal, offline_signer);
        proposal
    }

    /// Member `m6` approves only after the ledger has recorded the version.
    fn admit_operator(&mut self, heading: &'static str, operator: Operator, proposal: &Proposal) {
        self.wait_for_record(proposal);
        if heading == REPLACE_OPERATOR {
            self.wait_for_output(self.operators[0], (heading, 2));
        }
        self.install_history(operator.directory);
        self.set_up_node(operator, 1);
        let has_problem = |deployment: &Self, member| {
            deployment.wait_for_gateway_text(member, "/v1/status").contains("operator_unapproved")
        };
        wait_until("m6 reports the new operator", || has_problem(self, "m6").then_some(()));
        assert!(!has_problem(self, "m2"));
        self.guide.run_block("m6", APPROVE, &[("FINGERPRINT", &proposal.fingerprint)]);
        wait_until("m6 has read its approval", || (!has_problem(self, "m6")).then_some(()));
        self.wait_for_status("6 of 6 members have approved");
    }

    pub(super) fn start_new_group(&mut self, operator: Operator) {
        (1..=3).for_each(|number| self.start_node(operator, number));
        self.wait_for_latest_version();
        self.wait_for_healthy_groups();
    }

    pub(super) fn kill_group(&mut self, Operator { directory, group, .. }: Operator) {
        for number in 1..=3 {
            self.guide.stop_service(&format!("{directory}/{group}{number}"), Signal::SIGKILL);
        }
    }
}

#[test]
fn gateway_with_an_empty_disk_fetches_the_version_that_its_settings_need() {
    let _permit = crate::support::acquire_cluster_permit();
    let mut deployment = Deployment::start_processes();
    deployment.wait_for_all_members(deployment.read_consortium().get_genesis().next_epoch);
    let script = "printf 'min_reporters = 4\\ntiming.seal_deadline_ms = 10000\\n' > change.toml
        sodalis consortium propose --settings change.toml --sign --config a2/aggregator.toml";
    let proposal =
        Proposal::from_output(&deployment.guide.try_script("first", script, &[]).unwrap());
    deployment.sign_proposal(&proposal, &[2, 3]);
    deployment.wait_for_record(&proposal);

    for (member, setting) in
        [("m2", "submission.upload_offset_ms = 8500"), ("m3", "blocklist.min_members = 4")]
    {
        let directory = format!("{member}/gateway");
        deployment.guide.stop_service(&directory, Signal::SIGTERM);
        let path = deployment.guide.get_path(&directory);
        let config = std::fs::read_to_string(path.join("gateway.toml")).unwrap();
        std::fs::write(path.join("gateway.toml"), format!("{setting}\n{config}")).unwrap();
        std::fs::remove_dir_all(path.join("data")).unwrap();
        deployment.guide.start_service("gateway", &directory);
        deployment.wait_for_gateway_text(member, "/v1/epochs/latest");
    }
}
