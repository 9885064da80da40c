//! Obtains the shards of a manifest that an evaluator lacks.
//!
//! That happens after a node's loss, for a contributor that only the other groups accepted, and when
//! the spare takes over. Three kinds of source run concurrently, and the first one wins: the
//! member's gateway, which resends by itself; the copies in this group; and every other holder of
//! each of this group's components.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::convert::Infallible;
use std::ops::Range;

use anyhow::ensure;
use bytes::Bytes;
use futures::future::{join_all, select_all};
use parking_lot::Mutex;
use sodalis_net::CallError;
use sodalis_net::timeouts::{
    CATCH_UP_TIMEOUT, FETCH_TIMEOUT, MAX_RETRY_DELAY, MIN_RETRY_DELAY, SHARE_LOSS_TIMEOUT,
    SHARE_RELOAD_TIMEOUT,
};
use sodalis_protocol::epoch::{GroupState, Placement};
use sodalis_protocol::ledger::Manifest;
use sodalis_protocol::submission::choose_seed_group;
use sodalis_protocol::{GroupId, GroupSet, Name, Statement, Triple};
use sodalis_sketch::{GroupShares, list_held_components};
use tokio::time::Instant;

use super::fetch::{FetchResult, compute_batch_size, list_common_components};
use super::{EpochShares, FetchShares, ShardRecord, ShareStore};
use crate::context::create_peer;

/// So that the third of the members for which a group is the second choice has its own request.
const MIN_BATCH_COUNT: usize = 3;

#[derive(Debug, thiserror::Error)]
#[error("no gateway or group supplies shard {shard} of {missing_count} contributors")]
pub struct LostShares {
    shard: usize,
    missing_count: usize,
}

impl ShareStore {
    /// Returns every contributor's shares of `shard`, in the order of `manifest`.
    pub async fn load_inputs(
        &self,
        shares: &EpochShares,
        manifest: &Manifest,
        shard: usize,
    ) -> Result<Vec<GroupShares>, LostShares> {
        let wait_for_inputs = async {
            let mut inputs = Vec::with_capacity(manifest.contributors.len());
            for (member, id) in &manifest.contributors {
                inputs.push(shares.wait_for_shard(member, *id, shard).await.1.shares.clone());
            }
            inputs
        };
        let (components, answer_periods) = Default::default();
        let recovery =
            Recovery { store: self, shares, manifest, shard, components, answer_periods };
        tokio::select! {
            biased;
            inputs = wait_for_inputs => Ok(inputs),
            never = recovery.fetch_from_own_group() => match never {},
            error = recovery.fetch_from_other_groups() => Err(error),
        }
    }
}

struct Recovery<'a> {
    store: &'a ShareStore,
    shares: &'a EpochShares,
    manifest: &'a Manifest,
    shard: usize,
    /// For each member whose shares are incomplete, the checked blobs by component index.
    components: Mutex<BTreeMap<Name, BTreeMap<usize, Bytes>>>,
    /// For each other group, the period in which its current evaluator has answered every request.
    answer_periods: Mutex<BTreeMap<GroupId, Range<Instant>>>,
}

impl Recovery<'_> {
    fn is_missing(&self, member: &Name) -> bool {
        self.shares.find_shard(member, self.manifest.contributors[member], self.shard).is_none()
    }

    fn list_missing_members(&self) -> impl Iterator<Item = &Name> {
        self.manifest.contributors.keys().filter(|member| self.is_missing(member))
    }

    fn lacks_component(&self, member: &Name, component: usize) -> bool {
        self.components.lock().get(member).is_none_or(|known| !known.contains_key(&component))
    }

    /// Returns the components with which `group` answers this group's requests.
    fn list_offered_components(&self, group: GroupId) -> Vec<usize> {
        list_common_components(self.shares.groups, group, self.store.context.group)
    }

    /// Returns the members of which `group` may have a component that this node lacks.
    ///
    /// Two primaries hold each explicit component, and each is asked last for the half that the other
    /// is asked for first. The spare thus receives few of them twice, and waits for neither group.
    fn list_missing_batches(&self, group: GroupId) -> Vec<Vec<Name>> {
        let offered = self.list_offered_components(group);
        let is_needed = |member: &&Name| offered.iter().any(|&it| self.lacks_component(member, it));
        let mut missing = Vec::from_iter(self.list_missing_members().filter(is_needed).cloned());
        let mut batch_size = compute_batch_size(self.shares, self.shard);
        let primaries = Triple::without(self.store.context.group);
        if self.shares.groups == GroupSet::FOUR && primaries.contains(group) {
            let consortium = self.store.context.get_consortium();
            let members =
                Vec::from_iter(consortium.get_configuration(self.shares.epoch).members.keys());
            missing.sort_by_cached_key(|member| {
                let index = members.partition_point(|other| *other < member);
                let is_second_choice =
                    choose_seed_group(index, primaries) == primaries.get_peers(group)[0];
                is_second_choice.then_some(Reverse(index))
            });
            batch_size = batch_size.min(members.len().div_ceil(MIN_BATCH_COUNT));
        }
        missing.chunks(batch_size).map(<[_]>::to_vec).collect()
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
            join_all(addresses.iter().map(|it| self.fetch_from_node(context.group, it))).await;
            backoff.wait_before_retry().await;
        }
    }

    fn find_evaluator_address(&self, group: GroupId, state: &GroupState) -> Option<String> {
        self.rank_addresses(group, state).into_iter().next()
    }

    /// Asks each group independently, so that one that does not answer delays nothing.
    async fn fetch_from_other_groups(&self) -> LostShares {
        let other_groups = self.shares.groups.without(self.store.context.group).into_iter();
        select_all(other_groups.map(|group| Box::pin(self.fetch_from_group(group)))).await.0
    }

    /// Returns after [`SHARE_LOSS_TIMEOUT`], once the same evaluator of every other group has
    /// answered without the shares for [`SHARE_RELOAD_TIMEOUT`].
    async fn fetch_from_group(&self, group: GroupId) -> LostShares {
        let (context, start_time) = (&self.store.context, Instant::now());
        let mut backoff = context.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let find_address = |state: &GroupState| self.find_evaluator_address(group, state);
        loop {
            self.answer_periods.lock().remove(&group);
            let address = context.wait_for_state(find_address).await;
            let is_replaced = |state: &GroupState| find_address(state).as_ref() != Some(&address);
            let fetch_until_lost = async {
                loop {
                    let result = self.fetch_from_node(group, &address).await;
                    self.record_answer(group, result);
                    if let Some(loss) = self.check_for_loss(start_time) {
                        return loss;
                    }
                    backoff.wait_before_retry().await;
                }
            };
            tokio::select! {
                biased;
                () = context.wait_for_state(|state| is_replaced(state).then_some(())) => {}
                loss = fetch_until_lost => return loss,
            }
        }
    }

    fn record_answer(&self, group: GroupId, result: Result<(), CallError>) {
        let mut answer_periods = self.answer_periods.lock();
        let now = Instant::now();
        answer_periods.entry(group).or_insert(now..now).end = now;
        if let Err(error) = result {
            tracing::debug!(epoch = %self.shares.epoch, %group, %error, "cannot fetch shares");
            if error.is_retryable() {
                answer_periods.remove(&group);
            }
        }
    }

    /// Counts the other groups' answers as progress, until they show that the shares are lost.
    fn check_for_loss(&self, start_time: Instant) -> Option<LostShares> {
        let (periods, missing_count) =
            (self.answer_periods.lock(), self.list_missing_members().count());
        let recent_periods = periods.values().filter(|it| it.end.elapsed() < CATCH_UP_TIMEOUT);
        if missing_count == 0 || recent_periods.count() + 1 < self.shares.groups.len() {
            return None;
        }
        // Moving the shard would not help, and would restart the timeouts.
        self.store.context.progress.record_step();
        let is_lost = periods.values().all(|period| {
            period.end - start_time > SHARE_LOSS_TIMEOUT
                && period.end - period.start > SHARE_RELOAD_TIMEOUT
        });
        is_lost.then_some(LostShares { shard: self.shard, missing_count })
    }

    /// Keeps what the node at `address` in `group` has of the missing components.
    async fn fetch_from_node(&self, group: GroupId, address: &str) -> Result<(), CallError> {
        let components = self.list_offered_components(group);
        for members in self.list_missing_batches(group) {
            let member_count = members.len();
            let (records, blobs) = self.fetch_shares(group, address, members).await?;
            let shards = records.iter().zip(blobs.chunks_exact(components.len()));
            for (record, blobs) in shards.take(member_count) {
                if let Err(error) = self.insert_components(record, &components, blobs) {
                    let (epoch, member) = (self.shares.epoch, &record.header.member);
                    tracing::warn!(%epoch, %group, %member, %error, "received invalid shares");
                }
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

    /// Checks `blobs` against the commitments of a contributor, and keeps them. Stores the shard once
    /// all of this group's components are known.
    fn insert_components(
        &self,
        record: &ShardRecord,
        components: &[usize],
        blobs: &[Bytes],
    ) -> anyhow::Result<()> {
        let (context, member) = (&self.store.context, &record.header.member);
        let consortium = context.get_consortium();
        let id = record.header.compute_digest(&consortium);
        ensure!(
            self.manifest.contributors.get(member) == Some(&id) && record.shard == self.shard,
            "shard {} of submission {id} was not requested",
            record.shard
        );
        if !self.is_missing(member) {
            return Ok(());
        }
        let position = record.check_descriptor(&consortium)?.get_position(&consortium, self.shares);
        let mut components_by_member = self.components.lock();
        let known = components_by_member.entry(member.clone()).or_default();
        for (&component, blob) in components.iter().zip(blobs) {
            if let Entry::Vacant(entry) = known.entry(component) {
                record.descriptor.check_component(&position, component, blob)?;
                entry.insert(blob.clone());
            }
        }
        let own_components = list_held_components(position.group_count, context.group.get_index());
        if let Some(blobs) = own_components.map(|it| known.get(&it).cloned()).collect() {
            components_by_member.remove(member);
            self.store.insert_record(record, blobs)?;
            self.store.recovered_shards.inc();
            context.progress.record_step();
        }
        Ok(())
    }
}
