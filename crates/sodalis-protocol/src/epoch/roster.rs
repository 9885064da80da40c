//! The nodes of a group.

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroU8;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Name, is_network_address};

/// The largest supported group.
pub const MAX_NODE_COUNT: usize = sodalis_base::MAX_NODE_COUNT;
/// A group has up to 7 voters, and both the old and the new ones while they change. The other groups
/// send every statement and probe to each of them.
const MAX_VOTER_COUNT: usize = 14;
/// The most entries of [`Roster::weights`].
pub(super) const MAX_WEIGHT_CHANGE_COUNT: usize = 4;
/// The low bits of a generation, which hold Unix milliseconds.
const TIME_BITS: u32 = 46;

/// Each node's relative share of the shards. A node without an entry has none.
pub type NodeWeights = BTreeMap<Name, NonZeroU8>;

/// A group's nodes as its leader sees them, sorted by name. Shard placement follows it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// Increases with every change; see [`Roster::create_successor`].
    pub generation: u64,
    pub nodes: Vec<RosterNode>,
    /// The weights, by the first epoch to which they apply. A change is committed before that
    /// epoch closes. Without any, all nodes have the same weight.
    pub weights: BTreeMap<Epoch, NodeWeights>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RosterNode {
    pub name: Name,
    /// `host:port`.
    pub address: String,
    pub is_voter: bool,
    /// The epoch since which the node has answered the leader and been ready, if it is now. The node
    /// is the last choice for the shards of earlier epochs, so a [stall](super::Stall) raises it too.
    pub live_since: Option<Epoch>,
    /// Why the node is demoted, if it is. It then evaluates shards only if no other node can.
    pub slow_resource: Option<Resource>,
}

/// What a group measures about each of its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Resource {
    /// The mean round-trip time, which delay and packet loss raise.
    LinkDelay,
    LinkRate,
    Cpu,
    Disk,
}

impl Resource {
    pub const ALL: [Self; 4] = [Self::LinkDelay, Self::LinkRate, Self::Cpu, Self::Disk];
}

impl fmt::Display for Resource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(["link_delay", "link_rate", "cpu", "disk"][*self as usize])
    }
}

impl RosterNode {
    pub fn is_live(&self) -> bool {
        self.live_since.is_some()
    }

    /// Returns whether the node is live and not demoted.
    pub fn is_usable(&self) -> bool {
        self.is_live() && self.slow_resource.is_none()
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
        Self { generation: minimum.max(self.generation + 1), nodes, weights: self.weights.clone() }
    }

    /// Returns a copy with a new generation, if this one precedes the group's restart at
    /// `restart_millis`. The other groups may know a newer one, and then ignore the group.
    pub fn renew_after_restart(&self, restart_millis: u64, unix_millis: u64) -> Option<Self> {
        let version = self.get_configuration_version();
        let restart_generation =
            Self::default().create_successor(Vec::new(), version, restart_millis).generation;
        (!self.nodes.is_empty() && self.generation < restart_generation).then(|| {
            self.create_successor(self.nodes.clone(), version, unix_millis.max(restart_millis))
        })
    }

    /// Returns a copy that supersedes `generation`, which another group has from this group's lost log.
    ///
    /// That group may be faulty, so it can change no version, nor make later generations overflow into one.
    pub fn renew_after_conflict(&self, generation: u64) -> Option<Self> {
        let half_range = 1 << (TIME_BITS - 1);
        let is_valid = (self.generation..=self.generation | (half_range - 1)).contains(&generation)
            && generation & half_range == 0;
        (is_valid && !self.nodes.is_empty())
            .then(|| Self { generation: generation + 1, ..self.clone() })
    }

    /// Returns the newest configuration version that the roster's author knew.
    pub fn get_configuration_version(&self) -> u32 {
        (self.generation >> TIME_BITS) as u32
    }

    pub fn find_node(&self, name: &Name) -> Option<&RosterNode> {
        self.nodes.iter().find(|node| node.name == *name)
    }

    pub fn list_live_nodes(&self) -> impl Iterator<Item = &RosterNode> + Clone {
        self.nodes.iter().filter(|node| node.is_live())
    }

    /// Returns the nodes that are assigned shards in `epoch`, with their nonzero weights.
    pub fn list_weights(&self, epoch: Epoch) -> Vec<(&Name, u8)> {
        match self.weights.range(..=epoch).next_back().or(self.weights.first_key_value()) {
            Some((_, weights)) => {
                weights.iter().map(|(name, weight)| (name, weight.get())).collect()
            }
            None => self.nodes.iter().map(|node| (&node.name, 1)).collect(),
        }
    }

    /// Returns whether a roster from another party is within the size limits, and its addresses
    /// are safe to log.
    pub fn is_well_formed(&self) -> bool {
        self.nodes.len() <= MAX_NODE_COUNT
            && self.nodes.iter().filter(|node| node.is_voter).count() <= MAX_VOTER_COUNT
            && self.weights.len() <= MAX_WEIGHT_CHANGE_COUNT
            && self.weights.values().all(|weights| weights.len() <= MAX_NODE_COUNT)
            && self.nodes.iter().all(|node| is_network_address(&node.address))
    }
}
