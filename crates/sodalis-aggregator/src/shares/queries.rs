//! The requests for one shard of many submissions, and their responses.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_net::CallError;
use sodalis_protocol::epoch::GroupState;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::submission::SubmissionHeader;
use sodalis_protocol::{Digest, Epoch};

use super::part::Part;

/// Keeps a response below the transport's limit even if the layout has one IPv4 shard.
pub(super) const MAX_IDS_PER_QUERY: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
pub struct ShardQuery {
    pub epoch: Epoch,
    pub shard: usize,
    pub submission_ids: Vec<Digest>,
}

/// Returns the header of each submission that the node has, and both its components.
#[derive(Serialize, Deserialize)]
pub struct LookUpShares(pub ShardQuery);

impl Rpc for LookUpShares {
    const METHOD: &'static str = "shares.look_up.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = Vec<Arc<SubmissionHeader>>;
}

/// Like [`LookUpShares`], but the called node also asks its peers.
#[derive(Serialize, Deserialize)]
pub struct GatherShares(pub ShardQuery);

impl Rpc for GatherShares {
    const METHOD: &'static str = "shares.gather.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = Vec<Arc<SubmissionHeader>>;
}

/// Like [`LookUpShares`], but the called node fetches the shares from the other groups.
#[derive(Serialize, Deserialize)]
pub struct RebuildShares(pub ShardQuery);

impl Rpc for RebuildShares {
    const METHOD: &'static str = "shares.rebuild.v1";
    const ACCESS: Access = Access::OwnParty;
    const LANE: Lane = Lane::Bulk;
    type Response = Vec<Arc<SubmissionHeader>>;
}

/// Returns the header of each contributor's submission that the group has, and the one component
/// that the caller's group is also entitled to. The caller cannot name a component.
#[derive(Serialize, Deserialize)]
pub struct FetchCommonComponent(pub ShardQuery);

impl Rpc for FetchCommonComponent {
    const METHOD: &'static str = "shares.fetch_common_component.v1";
    const ACCESS: Access = Access::Groups;
    const LANE: Lane = Lane::Bulk;
    type Response = Vec<Arc<SubmissionHeader>>;
}

pub(super) type Reply = Result<(Vec<Arc<SubmissionHeader>>, Vec<Bytes>), CallError>;
pub(super) type PartsById = BTreeMap<Digest, Part>;

impl ShardQuery {
    pub(super) fn retain_ids(&self, predicate: impl Fn(&Digest) -> bool) -> Self {
        let submission_ids = self.submission_ids.iter().copied().filter(predicate).collect();
        Self { submission_ids, ..*self }
    }

    pub(super) fn retain_accepted(&self, state: &GroupState) -> Self {
        let accepted = state.find_accepted(self.epoch).into_iter().flat_map(BTreeMap::values);
        self.retain_ids(|id| accepted.clone().any(|other| other == id))
    }

    pub(super) fn split_batches(&self) -> impl Iterator<Item = Self> {
        let batches = self.submission_ids.chunks(MAX_IDS_PER_QUERY);
        batches.map(|ids| Self { submission_ids: ids.to_vec(), ..*self })
    }

    pub(super) fn check_size(&self) -> Result<(), CallError> {
        match self.submission_ids.len() {
            0..=MAX_IDS_PER_QUERY => Ok(()),
            count => Err(CallError::Invalid(format!("{count} ids exceed {MAX_IDS_PER_QUERY}"))),
        }
    }
}
