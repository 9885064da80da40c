//! Versions that add group d, remove it, or give a group a new operator.

use std::sync::Arc;

use sodalis_protocol::config::{GroupConfiguration, Proposal};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Configuration, Epoch, GroupId, Name, Party};

use super::Cluster;
use super::processes::run_node;
use crate::world::{Machine, World};

/// The nodes of a new operator are `a11`, `a12` and so on.
const FIRST_NEW_NODE_NUMBER: usize = 11;

impl Cluster {
    /// Records a version that gives `new_group` a new operator, and lacks group d if `removes_d`. The
    /// operators of `signers` sign it, and the first of them submits it. Returns its first epoch.
    pub async fn record_group_change(
        &self,
        new_group: Option<GroupId>,
        removes_d: bool,
        signers: [GroupId; 3],
    ) -> Epoch {
        let parent = self.get_consortium().get_latest().clone();
        let mut configuration = parent.create_successor(self.get_current_epoch());
        new_group.into_iter().for_each(|group| self.set_new_operator(&mut configuration, group));
        configuration.groups.d.take_if(|_| removes_d);
        let mut proposal = Proposal::new(configuration);
        for group in signers {
            let keyring = TestConsortium::get_keyring(&Party::Group(group));
            proposal.sign(
                keyring.find_key(parent.groups[group].signing_key).expect("the key is a test key"),
            );
        }
        if let Some(group) = new_group {
            proposal.sign(&TestConsortium::get_rotated_key(&Party::Group(group)));
        }
        self.submit_proposal(signers[0], proposal).await;
        self.wait_for_version(parent.version + 1).await
    }

    /// Starts the nodes of the new operator of `group`, with empty disks and the current history. They
    /// replace the group's machines in `nodes`, which are returned.
    pub fn start_new_operator(&mut self, group: GroupId) -> Vec<Arc<Machine>> {
        let names = self.list_new_node_names(group);
        let voters = World::map_addresses(&names[..self.shape.voter_count]);
        let machines = Vec::from_iter(names.into_iter().map(|name| {
            let (shared, voters) = (self.shared.clone(), voters.clone());
            let machine = self.world.add_machine(Party::Group(group), name, move |process| {
                run_node(process, voters.clone(), shared.clone())
            });
            machine.conditions.send_modify(|it| it.has_new_operator = true);
            self.install_consortium(&machine, &self.get_consortium());
            machine.start_process();
            machine
        }));
        self.groups = self.groups.with(group);
        match self.nodes.get_mut(group) {
            Some(nodes) => std::mem::replace(nodes, machines),
            None => self.nodes.d.replace(machines).unwrap_or_default(),
        }
    }

    fn set_new_operator(&self, configuration: &mut Configuration, group: GroupId) {
        let voters = self.list_new_node_names(group).into_iter().take(self.shape.voter_count);
        let operator = GroupConfiguration {
            signing_key: TestConsortium::get_rotated_key(&Party::Group(group)).get_public_key(),
            endpoints: voters.map(|name| World::get_address(&name)).collect(),
            ..configuration.groups.a.clone()
        };
        match configuration.groups.get_mut(group) {
            Some(known) => (*known, configuration.replaced_group) = (operator, Some(group)),
            None => configuration.groups.d = Some(operator),
        }
    }

    fn list_new_node_names(&self, group: GroupId) -> Vec<Name> {
        let numbers =
            (FIRST_NEW_NODE_NUMBER..).take(self.shape.voter_count + self.shape.learner_count);
        numbers
            .map(|number| format!("{group}{number}").parse().expect("the name is valid"))
            .collect()
    }
}
