//! The nodes of a group.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Name, is_network_address};

/// The largest supported group.
pub const MAX_NODE_COUNT: usize = 256;
/// The low bits of a generation, which hold Unix milliseconds.
const TIME_BITS: u32 = 46;

/// A group's nodes as its leader sees them, sorted by name. Shard placement follows it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// Increases with every change; see [`Roster::create_successor`].
    pub generation: u64,
    pub nodes: Vec<RosterNode>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RosterNode {
    pub name: Name,
    /// `host:port`.
    pub address: String,
    pub is_voter: bool,
    /// The epoch since which the node has answered the leader and been caught up, if it is now.
    pub live_since: Option<Epoch>,
}

impl RosterNode {
    pub fn is_live(&self) -> bool {
        self.live_since.is_some()
    }
}

impl Roster {
    /// Returns the roster that supersedes this one, also at the other groups if this group was
    /// rebuilt from nothing or replaced: the generation is the configuration version, then the time.
    pub fn create_successor(
        &self,
        nodes: Vec<RosterNode>,
        configuration_version: u32,
        unix_millis: u64,
    ) -> Self {
        let minimum =
            (u64::from(configuration_version) << TIME_BITS) | (unix_millis % (1 << TIME_BITS));
        Self { generation: minimum.max(self.generation + 1), nodes }
    }

    /// Returns the newest configuration version that the roster's author knew.
    pub fn get_configuration_version(&self) -> u32 {
        (self.generation >> TIME_BITS) as u32
    }

    pub fn list_live_nodes(&self) -> impl Iterator<Item = &RosterNode> + Clone {
        self.nodes.iter().filter(|node| node.is_live())
    }

    /// Returns the nodes that are assigned shards in `epoch`, with their nonzero weights.
    pub fn list_weights(&self, _epoch: Epoch) -> Vec<(&Name, u8)> {
        self.nodes.iter().map(|node| (&node.name, 1)).collect()
    }

    /// Returns whether a roster from another party is within the size limits, and its addresses
    /// are safe to log.
    pub fn is_well_formed(&self) -> bool {
        self.nodes.len() <= MAX_NODE_COUNT
            && self.nodes.iter().all(|node| is_network_address(&node.address))
    }
}
