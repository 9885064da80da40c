//! Answers other nodes' requests for shares, and limits another group to the common component.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sodalis_net::{CallError, Caller};
use sodalis_protocol::epoch::GroupState;
use sodalis_protocol::ledger::Manifest;
use sodalis_protocol::submission::SubmissionHeader;
use sodalis_protocol::{Epoch, Party};
use tokio::time::timeout;

use super::Shares;
use super::queries::{
    FetchCommonComponent, GatherShares, LookUpShares, PartsById, RebuildShares, Reply,
};

/// How long a request waits for this group to commit the manifest that the caller's group has.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(2);

impl Shares {
    pub(super) async fn serve_look_up(self: Arc<Self>, LookUpShares(query): LookUpShares) -> Reply {
        query.check_size()?;
        Ok(create_reply(self.read_local_parts(&query).await, &[0, 1]))
    }

    pub(super) async fn serve_gather(self: Arc<Self>, GatherShares(query): GatherShares) -> Reply {
        query.check_size()?;
        Ok(create_reply(self.find_in_group(&query).await, &[0, 1]))
    }

    pub(super) async fn serve_rebuild(
        self: Arc<Self>,
        RebuildShares(query): RebuildShares,
    ) -> Reply {
        query.check_size()?;
        Ok(create_reply(self.fetch_from_groups(query).await?, &[0, 1]))
    }

    pub(super) async fn serve_fetch(
        self: Arc<Self>,
        caller: Caller,
        FetchCommonComponent(query): FetchCommonComponent,
    ) -> Reply {
        query.check_size()?;
        let own_group = self.context.group;
        let common_index = match caller.party {
            Party::Group(group) if group == own_group.get_previous() => 0,
            Party::Group(group) if group == own_group.get_next() => 1,
            party => return Err(CallError::Unauthorized(format!("{party} is not another group"))),
        };
        let manifest = self.wait_for_manifest(query.epoch).await?;
        let is_contributor = |id| manifest.contributors.values().any(|listed| listed == id);
        if let Some(id) = query.submission_ids.iter().find(|id| !is_contributor(*id)) {
            let cause = format!("submission {id} is not in the manifest of epoch {}", query.epoch);
            return Err(CallError::Unauthorized(cause));
        }
        Ok(create_reply(self.find_accepted(&query).await, &[common_index]))
    }

    async fn wait_for_manifest(&self, epoch: Epoch) -> Result<Arc<Manifest>, CallError> {
        let find_manifest =
            |state: &GroupState| state.get_open_epochs().get(&epoch)?.manifest.clone();
        let mut states = self.context.replica.watch_state();
        let committed =
            timeout(MANIFEST_TIMEOUT, states.wait_for(|state| find_manifest(state).is_some()));
        (committed.await.ok().and_then(|state| find_manifest(state.as_ref().ok()?)))
            .ok_or_else(|| CallError::Unavailable(format!("epoch {epoch} has no manifest")))
    }
}

/// Lists the headers of `parts`, and of their shares the components at `indices`.
fn create_reply(parts: PartsById, indices: &[usize]) -> (Vec<Arc<SubmissionHeader>>, Vec<Bytes>) {
    let shares = parts.values().flat_map(|part| part.shards.values());
    let blobs =
        shares.flat_map(|shares| indices.iter().map(|&index| shares[index].clone())).collect();
    (parts.into_values().map(|part| part.header).collect(), blobs)
}
