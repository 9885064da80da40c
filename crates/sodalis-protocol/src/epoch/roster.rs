//! The nodes of a group.

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroU8;

use serde::{Deserialize, Serialize};

use crate::{Consortium, Epoch, Name, is_network_address};

/// The largest supported group.
pub const MAX_NODE_COUNT: usize = sodalis_base::MAX_NODE_COUNT;
/// A group has up to 7 voters, and both the old and the new ones while they change. The other groups
/// send every statement and probe to each of them.
const MAX_VOTER_COUNT: usize = 14;
/// The most entries of [`Roster::weights`].
pub(super) const MAX_WEIGHT_CHANGE_COUNT: usize = 4;
/// Exceeds the generations of release 0.3.0, whose high bits held the configuration version.
const MIN_GENERATION: u64 = 1 << 60;
/// Exceeds every time in Unix milliseconds.
const GENERATION_LIMIT_STEP: u64 = 1 << 46;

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
    /// rebuilt from nothing, because the generation follows the time.
    pub fn create_successor(&self, nodes: Vec<RosterNode>, unix_millis: u64) -> Self {
        let generation = get_generation_at(unix_millis).max(self.generation + 1);
        Self { generation, nodes, weights: self.weights.clone() }
    }

    /// Returns a copy with a new generation, if this one precedes the group's restart at
    /// `restart_millis`. The other groups may know a newer one, and then ignore the group.
    pub fn renew_after_restart(&self, restart_millis: u64, unix_millis: u64) -> Option<Self> {
        (!self.nodes.is_empty() && self.generation < get_generation_at(restart_millis))
            .then(|| self.create_successor(self.nodes.clone(), unix_millis.max(restart_millis)))
    }

    /// Returns a copy that supersedes `generation`, which another group has from this group's lost log or
    /// from its predecessor. That group may be faulty, so it must leave room for later generations.
    pub fn renew_after_conflict(&self, generation: u64, consortium: &Consortium) -> Option<Self> {
        let limit = Self::get_max_generation(consortium) - GENERATION_LIMIT_STEP / 2;
        ((self.generation..limit).contains(&generation) && !self.nodes.is_empty())
            .then(|| Self { generation: generation + 1, ..self.clone() })
    }

    /// Returns the highest generation that other groups accept. Each version raises it, so a new operator
    /// can supersede every roster of its predecessor.
    pub fn get_max_generation(consortium: &Consortium) -> u64 {
        MIN_GENERATION + GENERATION_LIMIT_STEP * u64::from(consortium.get_latest().version)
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

fn get_generation_at(unix_millis: u64) -> u64 {
    MIN_GENERATION + unix_millis % (GENERATION_LIMIT_STEP / 2)
}
