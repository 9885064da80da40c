//! The shards of one epoch in this node's memory. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_protocol::epoch::Roster;
use sodalis_protocol::submission::{MAX_UPLOADS_PER_EPOCH, SubmissionHeader};
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, GroupSet, Name};
use sodalis_sketch::Layout;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::CheckedShard;
use super::rankings::ShardRankings;
use crate::waiting::wait_for_value;

/// A shard with the header that commits to it.
pub type SubmittedShard = (Arc<SubmissionHeader>, Arc<CheckedShard>);

/// Each member and each shard index has its own channel, so an arrival wakes only its own waiters.
pub struct EpochShares {
    pub epoch: Epoch,
    pub configuration_hash: Digest,
    pub layout: Layout,
    pub groups: GroupSet,
    members: BTreeMap<Name, watch::Sender<MemberShares>>,
    /// For each shard index, the uploaded shards in the order of their arrival.
    arrivals: Vec<watch::Sender<Vec<Arc<CheckedShard>>>>,
    /// For the last roster of this node's group.
    rankings: Mutex<Option<Arc<ShardRankings>>>,
    last_transfer_time: Mutex<Instant>,
    creation_time: Instant,
    /// Cancelled once the store has dropped the epoch, so that every other holder does too.
    pub deletion: CancellationToken,
    /// Cancelled by then, or once the outcome is decided. Thousands of shards wait for it, and would
    /// wake at every change of the group's state.
    pub(super) obsolescence: CancellationToken,
}

#[derive(Default)]
struct MemberShares {
    /// By submission id, with the time of their first arrival.
    headers: BTreeMap<Digest, (Arc<SubmissionHeader>, Instant)>,
    /// By shard index.
    shards: BTreeMap<usize, Vec<Arc<CheckedShard>>>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Upload,
    /// Another node of this group, which has checked the upload.
    Forward,
    /// A submission that this group has accepted, or that is in its manifest. It does not count against
    /// its member's [`MAX_UPLOADS_PER_EPOCH`].
    Committed,
}

#[derive(Debug, thiserror::Error)]
#[error("{member} already has {MAX_UPLOADS_PER_EPOCH} other uploads of shard {shard}")]
pub struct TooManyUploads {
    member: Name,
    shard: usize,
}

impl MemberShares {
    fn find_shard(&self, submission_id: Digest, shard: usize) -> Option<SubmittedShard> {
        let (header, _) = self.headers.get(&submission_id)?;
        let id = header.shard_ids.get(shard)?;
        let found = self.shards.get(&shard)?.iter().find(|known| known.shares.id == id.0)?;
        Some((header.clone(), found.clone()))
    }
}

impl EpochShares {
    pub fn new(consortium: &Consortium, epoch: Epoch) -> Self {
        let configuration = consortium.get_configuration(epoch);
        let (layout, names) = (configuration.create_layout(epoch), configuration.members.keys());
        let deletion = CancellationToken::new();
        Self {
            epoch,
            configuration_hash: consortium.get_configuration_hash(epoch),
            groups: configuration.get_groups(),
            members: names.map(|name| (name.clone(), watch::Sender::default())).collect(),
            arrivals: (0..layout.get_shard_count()).map(|_| watch::Sender::default()).collect(),
            rankings: Mutex::default(),
            last_transfer_time: Mutex::new(Instant::now()),
            creation_time: Instant::now(),
            obsolescence: deletion.child_token(),
            deletion,
            layout,
        }
    }

    pub fn has_member(&self, member: &Name) -> bool {
        self.members.contains_key(member)
    }

    /// `group` is that of this node, and `roster` belongs to it.
    pub fn get_rankings(&self, group: GroupId, roster: &Arc<Roster>) -> Arc<ShardRankings> {
        let mut rankings = self.rankings.lock();
        rankings.take_if(|known| !Arc::ptr_eq(&known.roster, roster));
        let create_rankings = || ShardRankings::new(group, roster, &self.layout, self.epoch).into();
        rankings.get_or_insert_with(create_rankings).clone()
    }

    /// Returns whether any upload of `member` has a shard with one of `indices` here.
    pub fn has_any_shard(&self, member: &Name, indices: &BTreeSet<usize>) -> bool {
        let shares = self.members.get(member).map(watch::Sender::borrow);
        shares.is_some_and(|shares| shares.shards.keys().any(|index| indices.contains(index)))
    }

    /// Keeps `shard`, which was checked against this layout. Returns it, or an equal earlier one.
    pub fn insert_shard(
        &self,
        shard: Arc<CheckedShard>,
        origin: Origin,
    ) -> Result<Arc<CheckedShard>, TooManyUploads> {
        let (member, index) = (&shard.metadata.member, shard.metadata.shard);
        let mut result = Ok(shard.clone());
        let is_new = self.members[member].send_if_modified(|shares| {
            let known = shares.shards.entry(index).or_default();
            if let Some(equal) = known.iter().find(|known| known.shares.id == shard.shares.id) {
                result = Ok(equal.clone());
                return false;
            }
            if origin != Origin::Committed && known.len() >= MAX_UPLOADS_PER_EPOCH {
                result = Err(TooManyUploads { member: member.clone(), shard: index });
                return false;
            }
            known.push(shard.clone());
            true
        });
        if is_new && origin != Origin::Committed {
            self.arrivals[index].send_modify(|arrivals| arrivals.push(shard.clone()));
            self.record_transfer();
        }
        result
    }

    /// Keeps `header`, whose digest is `submission_id`. Returns the time of its first arrival.
    pub fn insert_header(&self, submission_id: Digest, header: &Arc<SubmissionHeader>) -> Instant {
        let mut arrival_time = Instant::now();
        if let Some(shares) = self.members.get(&header.member) {
            shares.send_if_modified(|shares| {
                let is_new = !shares.headers.contains_key(&submission_id);
                let entry = shares.headers.entry(submission_id);
                arrival_time = entry.or_insert((header.clone(), arrival_time)).1;
                is_new
            });
        }
        arrival_time
    }

    pub fn find_shard(&self, member: &Name, id: Digest, shard: usize) -> Option<SubmittedShard> {
        self.members.get(member)?.borrow().find_shard(id, shard)
    }

    /// Waits until both the header of submission `id` and its `shard` are here.
    pub async fn wait_for_shard(&self, member: &Name, id: Digest, shard: usize) -> SubmittedShard {
        match self.members.get(member) {
            Some(shares) => wait_for_value(shares, |shares| shares.find_shard(id, shard)).await,
            None => std::future::pending().await,
        }
    }

    /// Like [`Self::wait_for_shard`], for each of `shards`.
    pub async fn wait_for_shards(
        &self,
        member: &Name,
        id: Digest,
        shards: &[usize],
    ) -> Vec<SubmittedShard> {
        let mut arrived = Vec::with_capacity(shards.len());
        for &shard in shards {
            arrived.push(self.wait_for_shard(member, id, shard).await);
        }
        arrived
    }

    /// Waits for the arrival with the number `arrival_index` among those of `shard`.
    pub async fn wait_for_arrival(&self, shard: usize, arrival_index: usize) -> Arc<CheckedShard> {
        wait_for_value(&self.arrivals[shard], |arrivals| arrivals.get(arrival_index).cloned()).await
    }

    pub fn count_arrivals(&self, shard: usize) -> usize {
        self.arrivals[shard].borrow().len()
    }

    pub fn record_transfer(&self) {
        *self.last_transfer_time.lock() = Instant::now();
    }

    /// Returns when an upload or a standby copy last arrived, or a standby confirmed a copy.
    pub fn get_last_transfer_time(&self) -> Instant {
        *self.last_transfer_time.lock()
    }

    pub fn get_age(&self) -> Duration {
        self.creation_time.elapsed()
    }

    pub fn count_submissions(&self) -> usize {
        self.members.values().filter(|shares| !shares.borrow().shards.is_empty()).count()
    }
}
