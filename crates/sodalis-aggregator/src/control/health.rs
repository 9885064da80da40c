//! A node's judgement of itself and of its group.

use sodalis_net::CallError;
use sodalis_protocol::GroupId;
use sodalis_protocol::epoch::Resource;

use crate::context::NodeContext;

impl NodeContext {
    /// Succeeds if the node is live and not demoted, and knows live nodes of both other groups.
    pub fn check_health(&self) -> Result<(), CallError> {
        if let Some(contradiction) = self.ledger.get_contradiction() {
            return Err(CallError::Unavailable(contradiction));
        }
        let state = self.get_current_state()?;
        self.get_group_millis()?;
        self.check_freshness()?;
        if self.replica.get_status().leader.is_none() {
            return Err(CallError::from_unavailability("the group has no leader"));
        }
        if !state.get_roster(self.group).list_live_nodes().any(|node| node.name == self.name) {
            return Err(CallError::from_unavailability(
                "the leader does not count this node as live",
            ));
        }
        if let Some(resource) = self.find_slow_resource() {
            return Err(CallError::Unavailable(format!(
                "this node is slow ({resource}), and has no shards until its probes recover"
            )));
        }
        let is_unknown = |group: &GroupId| state.get_roster(*group).list_live_nodes().count() == 0;
        match self.group.get_others().into_iter().find(is_unknown) {
            Some(group) => Err(CallError::Unavailable(format!("no contact with group {group}"))),
            None => Ok(()),
        }
    }

    /// Returns why the group has demoted this node, if it has.
    pub fn find_slow_resource(&self) -> Option<Resource> {
        self.replica.get_state().get_roster(self.group).find_node(&self.name)?.slow_resource
    }

    /// Also uses this node's own probes, because a group without a majority cannot change its roster.
    pub fn count_live_nodes(&self) -> usize {
        let state = self.replica.get_state();
        let nodes = state.get_roster(self.group).list_live_nodes();
        nodes.filter(|node| self.probes.find_liveness(&node.name) != Some(false)).count()
    }
}
