//! Obtains the shards of a manifest that an evaluator lacks.
//!
//! That happens after a node's loss, and for a contributor that only the other two groups accepted.
//! Three sources run concurrently, and the first one wins: the member's gateway, which resends by
//! itself; the copies in this group; and the other holder of each of this group's two components.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use sodalis_net::timeouts::{
    CATCH_UP_TIMEOUT, FETCH_TIMEOUT, MAX_RETRY_DELAY, MIN_RETRY_DELAY, SHARE_LOSS_TIMEOUT,
    SHARE_RELOAD_TIMEOUT,
};
use sodalis_net::{CallError, Caller};
use sodalis_protocol::epoch::{GroupState, Placement};
use sodalis_protocol::ledger::Manifest;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Epoch, GroupId, Name, Party, Statement, Triple};
use sodalis_sketch::ShardInput;
use tokio::time::{Instant, timeout};

use super::{EpochShares, ShardRecord, ShareStore};
use crate::context::create_peer;

/// A request names members up to this many bytes of one component each, or else a single member.
const MAX_FETCH_BYTES: usize = 8 << 20;
const MAX_FETCH_MEMBER_COUNT: usize = 64;

/// Returns one shard of each named contributor, as far as the node has it.
///
/// A node of the same group gets two attachments for each record. Another group gets the one
/// component that it is also entitled to, and cannot name a component.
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

#[derive(Debug, thiserror::Error)]
#[error("no gateway or group supplies shard {shard} of {missing_count} contributors")]
pub struct LostShares {
    shard: usize,
    missing_count: usize,
}

type FetchResult = Result<(Vec<ShardRecord>, Vec<Bytes>), CallError>;
/// The components from one group that wait for those from the other.
type UnpairedComponents = BTreeMap<Name, (ShardRecord, Bytes)>;

fn compute_batch_size(shares: &EpochShares, shard: usize) -> usize {
    (MAX_FETCH_BYTES / shares.layout.get_shard_size(shard)).clamp(1, MAX_FETCH_MEMBER_COUNT)
}

impl ShareStore {
    /// Returns every contributor's shares of `shard`, in the order of `manifest`.
    pub async fn load_inputs(
        &self,
        shares: &EpochShares,
        manifest: &Manifest,
        shard: usize,
    ) -> Result<Vec<ShardInput>, LostShares> {
        let wait_for_inputs = async {
            let mut inputs = Vec::with_capacity(manifest.contributors.len());
            for (member, id) in &manifest.contributors {
                inputs.push(shares.wait_for_shard(member, *id, shard).await.1.input.clone());
            }
            inputs
        };
        let recovery = Recovery { store: self, shares, manifest, shard };
        tokio::select! {
            biased;
            inputs = wait_for_inputs => Ok(inputs),
            never = recovery.fetch_from_own_group() => match never {},
            error = recovery.fetch_from_other_groups() => Err(error),
        }
    }

    /// Answers only under this group's committed manifest, and only for its contributors.
    pub(super) async fn serve_fetch(
        self: Arc<Self>,
        caller: Caller,
        FetchShares { epoch, shard, members }: FetchShares,
    ) -> FetchResult {
        let own_group = self.context.group;
        let components = match caller.party {
            Party::Group(group) if group == own_group => 0..2,
            Party::Group(group) if group == Triple::ABC.get_peers(own_group)[1] => 0..1,
            Party::Group(_) => 1..2,
            party => return Err(CallError::Unauthorized(format!("{party} is not a group"))),
        };
        let find_manifest =
            |state: &GroupState| state.get_open_epochs().get(&epoch)?.manifest.clone();
        let manifest = (timeout(CATCH_UP_TIMEOUT, self.context.wait_for_state(find_manifest))
            .await)
            .map_err(|_| CallError::Unavailable(format!("epoch {epoch} has no manifest")))?;
        let shares = self.get_epoch_shares(epoch);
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
                blobs.extend_from_slice(&shard.input.shares[components.clone()]);
            }
        }
        Ok((records, blobs))
    }
}

struct Recovery<'a> {
    store: &'a ShareStore,
    shares: &'a EpochShares,
    manifest: &'a Manifest,
    shard: usize,
}

impl Recovery<'_> {
    fn is_missing(&self, member: &Name) -> bool {
        self.shares.find_shard(member, self.manifest.contributors[member], self.shard).is_none()
    }

    fn list_missing_batches(&self) -> Vec<Vec<Name>> {
        let members = self.manifest.contributors.keys();
        let missing = Vec::from_iter(members.filter(|member| self.is_missing(member)).cloned());
        missing.chunks(compute_batch_size(self.shares, self.shard)).map(<[_]>::to_vec).collect()
    }

    /// Returns the addresses of the live nodes of `group`, the shard's evaluator first.
    fn rank_addresses(&self, group: GroupId, state: &GroupState) -> Vec<String> {
        let EpochShares { epoch, ref layout, .. } = *self.shares;
        let placement = Placement::new(group, state.get_roster(group), layout, epoch);
        let nodes = placement.rank_nodes(self.shard).into_iter().filter(|node| node.is_live());
        nodes.map(|node| node.address.clone()).collect()
    }

    /// Asks the standby first, and twice as many nodes in each further round.
    async fn fetch_from_own_group(&self) -> Infallible {
        let context = &self.store.context;
        let mut backoff = context.client.create_backoff(MIN_RETRY_DELAY, CATCH_UP_TIMEOUT);
        let mut node_count = 1;
        loop {
            let mut addresses = self.rank_addresses(context.group, &context.replica.get_state());
            addresses.retain(|address| *address != context.address);
            addresses.truncate(node_count);
            node_count = 2 * addresses.len().max(1);
            let fetch_from_node = async |address: String| {
                for members in self.list_missing_batches() {
                    let fetched = self.fetch_shares(context.group, &address, members).await;
                    let Ok((records, blobs)) = fetched else { return };
                    for (record, blobs) in records.iter().zip(blobs.chunks(2)) {
                        self.insert_fetched(record, blobs.to_vec());
                    }
                }
            };
            join_all(addresses.into_iter().map(&fetch_from_node)).await;
            backoff.wait_before_retry().await;
        }
    }

    fn find_evaluator_address(&self, group: GroupId, state: &GroupState) -> Option<String> {
        self.rank_addresses(group, state).into_iter().next()
    }

    /// Returns after [`SHARE_LOSS_TIMEOUT`], once the same two evaluators have answered without the
    /// shares for [`SHARE_RELOAD_TIMEOUT`].
    async fn fetch_from_other_groups(&self) -> LostShares {
        let (context, start_time) = (&self.store.context, Instant::now());
        let find_evaluators = || {
            let state = context.replica.get_state();
            Triple::ABC
                .get_peers(context.group)
                .map(|group| self.find_evaluator_address(group, &state))
        };
        let (mut evaluators, mut first_answer_time) = (find_evaluators(), None);
        let mut backoff = context.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let (mut first_components, mut second_components) = Default::default();
        loop {
            let (mut is_answered, mut missing_count) = (true, 0);
            for members in self.list_missing_batches() {
                let [next, previous] = Triple::ABC.get_peers(context.group);
                let (first_result, second_result) = join(
                    self.fetch_components(previous, &members, &mut first_components),
                    self.fetch_components(next, &members, &mut second_components),
                )
                .await;
                if let Err(error) = first_result.and(second_result) {
                    tracing::debug!(epoch = %self.shares.epoch, %error, "cannot fetch shares");
                    is_answered &= !error.is_retryable();
                }
                for member in &members {
                    if first_components.contains_key(member)
                        && let Some((_, second_blob)) = second_components.remove(member)
                        && let Some((record, first_blob)) = first_components.remove(member)
                    {
                        self.insert_fetched(&record, vec![first_blob, second_blob]);
                    }
                    missing_count += usize::from(self.is_missing(member));
                }
            }
            // Moving the shard would not help, and would restart the timeouts.
            if is_answered && missing_count > 0 {
                context.progress.record_step();
            }
            if !is_answered || evaluators != find_evaluators() {
                (evaluators, first_answer_time) = (find_evaluators(), None);
            } else if first_answer_time.get_or_insert_with(Instant::now).elapsed()
                > SHARE_RELOAD_TIMEOUT
                && start_time.elapsed() > SHARE_LOSS_TIMEOUT
                && missing_count > 0
            {
                return LostShares { shard: self.shard, missing_count };
            }
            backoff.wait_before_retry().await;
        }
    }

    /// Adds to `components` what the evaluator in `group` has of `members`.
    async fn fetch_components(
        &self,
        group: GroupId,
        members: &[Name],
        components: &mut UnpairedComponents,
    ) -> Result<(), CallError> {
        let context = &self.store.context;
        let find_address = |state: &GroupState| self.find_evaluator_address(group, state);
        let address = find_address(&context.replica.get_state())
            .ok_or_else(|| CallError::Unavailable(format!("group {group} has no live node")))?;
        let is_replaced = |state: &GroupState| find_address(state).as_ref() != Some(&address);
        let mut requested = members.to_vec();
        requested.retain(|member| !components.contains_key(member));
        let (records, blobs) = tokio::select! {
            biased;
            fetched = self.fetch_shares(group, &address, requested) => fetched?,
            () = context.wait_for_state(|state| is_replaced(state).then_some(())) => {
                return Err(CallError::Unavailable(format!("{address} has lost the shard")));
            }
        };
        for (record, blob) in records.into_iter().zip(blobs).take(members.len()) {
            if members.contains(&record.header.member) {
                components.insert(record.header.member.clone(), (record, blob));
            }
        }
        Ok(())
    }

    /// Leaves out the members whose shares another source has supplied meanwhile.
    async fn fetch_shares(
        &self,
        group: GroupId,
        address: &str,
        mut members: Vec<Name>,
    ) -> FetchResult {
        members.retain(|member| self.is_missing(member));
        if members.is_empty() {
            return Ok(Default::default());
        }
        let request = FetchShares { epoch: self.shares.epoch, shard: self.shard, members };
        let (client, peer) = (&self.store.context.client, create_peer(group, address));
        client.call_with_attachments(&peer, &request, Vec::new(), FETCH_TIMEOUT).await
    }

    /// Keeps shares that match their header, if that is a contributor's.
    fn insert_fetched(&self, record: &ShardRecord, blobs: Vec<Bytes>) {
        let (epoch, member) = (self.shares.epoch, &record.header.member);
        let id = record.header.compute_digest(&self.store.context.get_consortium());
        if self.manifest.contributors.get(member) != Some(&id) || record.shard != self.shard {
            return tracing::warn!(%epoch, %member, "received unrequested shares");
        }
        match self.store.insert_record(record, blobs) {
            Ok(_) => {
                self.store.recovered_shards.inc();
                self.store.context.progress.record_step();
            }
            Err(error) => tracing::warn!(%epoch, %member, %error, "received invalid shares"),
        }
    }
}
