//! The result of a [`Placement`] for every shard, which a node looks up for each shard of each member.

use std::collections::BTreeMap;
use std::sync::Arc;

use sodalis_protocol::epoch::{Placement, Roster, RosterNode};
use sodalis_protocol::{Epoch, GroupId};
use sodalis_sketch::Layout;

pub struct ShardRankings {
    pub roster: Arc<Roster>,
    /// By shard: the live nodes, as indices in the roster, in the order in which they take it.
    node_indices: Vec<Vec<usize>>,
    /// By the address of their evaluator. It is empty if no node is live.
    pub shards_by_address: BTreeMap<String, Vec<usize>>,
}

impl ShardRankings {
    pub fn new(group: GroupId, roster: &Arc<Roster>, layout: &Layout, epoch: Epoch) -> Self {
        let placement = Placement::new(group, roster, layout, epoch);
        let indices = BTreeMap::from_iter(roster.nodes.iter().map(|node| &node.name).zip(0..));
        let (mut node_indices, mut shards_by_address) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for shard in 0..layout.get_shard_count() {
            let mut nodes = placement.rank_nodes(shard);
            nodes.retain(|node| node.is_live());
            if let Some(evaluator) = nodes.first() {
                shards_by_address.entry(evaluator.address.clone()).or_default().push(shard);
            }
            node_indices.push(nodes.iter().map(|node| indices[&node.name]).collect());
        }
        Self { roster: roster.clone(), node_indices, shards_by_address }
    }

    /// Returns the evaluator of `shard`, then its standby, and then the other live nodes.
    pub fn list_live_nodes(&self, shard: usize) -> impl Iterator<Item = &RosterNode> {
        self.node_indices.get(shard).into_iter().flatten().map(|&index| &self.roster.nodes[index])
    }

    pub fn find_evaluator(&self, shard: usize) -> Option<&RosterNode> {
        self.list_live_nodes(shard).next()
    }
}
