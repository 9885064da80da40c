//! Serves a contributor's components to the evaluators that lack them.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_net::timeouts::CATCH_UP_TIMEOUT;
use sodalis_net::{CallError, Caller};
use sodalis_protocol::epoch::GroupState;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Epoch, GroupId, GroupSet, Name, Party};
use sodalis_sketch::{get_missing_component, list_held_components};
use tokio::time::timeout;

use super::{EpochShares, ShardRecord, ShareStore};

/// A request names members up to this many bytes of explicit components, or else a single member.
const MAX_FETCH_BYTES: usize = 8 << 20;
const MAX_FETCH_MEMBER_COUNT: usize = 64;

/// Returns one shard of each named contributor, as far as the node has it.
///
/// Each record's attachments are the components that both the caller's group and the called group
/// hold. The caller cannot name a component, so it never gets the one that its group lacks.
#[derive(Clone, Serialize, Deserialize)]
pub struct FetchShares {
    pub epoch: Epoch,
    pub shard: usize,
    pub members: Vec<Name>,
}

impl Rpc for FetchShares {
    const METHOD: &'static str = "shares.fetch.v2";
    const ACCESS: Access = Access::Groups;
    const LANE: Lane = Lane::Bulk;
    type Response = Vec<ShardRecord>;
}

pub(super) type FetchResult = Result<(Vec<ShardRecord>, Vec<Bytes>), CallError>;

/// Returns the greatest number of members in one request for `shard`.
pub(super) fn compute_batch_size(shares: &EpochShares, shard: usize) -> usize {
    (MAX_FETCH_BYTES / shares.layout.get_shard_size(shard)).clamp(1, MAX_FETCH_MEMBER_COUNT)
}

/// Returns the components that `server` sends to `caller`, in the order of the attachments.
pub(super) fn list_common_components(
    groups: GroupSet,
    server: GroupId,
    caller: GroupId,
) -> Vec<usize> {
    let missing_component = get_missing_component(groups.len(), caller.get_index());
    let held_components = list_held_components(groups.len(), server.get_index());
    held_components.filter(|&component| component != missing_component).collect()
}

impl ShareStore {
    /// Answers only once the manifest is decided, and only for its contributors.
    pub(super) async fn serve_fetch(
        self: Arc<Self>,
        caller: Caller,
        FetchShares { epoch, shard, members }: FetchShares,
    ) -> FetchResult {
        let find_manifest =
            |state: &GroupState| state.get_open_epochs().get(&epoch)?.manifest.clone();
        let manifest = (timeout(CATCH_UP_TIMEOUT, self.context.wait_for_state(find_manifest))
            .await)
            .map_err(|_| CallError::Unavailable(format!("epoch {epoch} has no manifest")))?;
        let shares = self.get_epoch_shares(epoch);
        let consortium = self.context.get_consortium();
        let components = match caller.party {
            // The transport names the group but not its operator, and only one may get the components.
            Party::Group(group)
                if group != self.context.group
                    && (consortium.has_two_operators(group, epoch)
                        || self.context.retiring_operators.may_be_connected(group)) =>
            {
                return Err(CallError::Unauthorized(format!(
                    "group {group} is changing its operator"
                )));
            }
            Party::Group(group) if shares.groups.contains(&group) => {
                list_common_components(shares.groups, self.context.group, group)
            }
            party => {
                let cause = format!("{party} is not a group in epoch {epoch}");
                return Err(CallError::Unauthorized(cause));
            }
        };
        if shard >= shares.layout.get_shard_count()
            || members.len() > compute_batch_size(&shares, shard)
        {
            let cause = format!("shard {shard} of {} members is out of range", members.len());
            return Err(CallError::Invalid(cause));
        }
        let (mut records, mut blobs) = (Vec::new(), Vec::new());
        for member in members {
            let id = manifest.contributors.get(&member).ok_or_else(|| {
                CallError::Unauthorized(format!("{member} is not in the manifest of epoch {epoch}"))
            })?;
            if let Some((header, shard)) = shares.find_shard(&member, *id, shard) {
                records.push(ShardRecord::new(&header, &shard));
                blobs
                    .extend(shard.shares.select_blobs(|component| components.contains(&component)));
            }
        }
        Ok((records, blobs))
    }
}
