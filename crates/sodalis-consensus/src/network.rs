//! The calling side of the procedures.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use sodalis_base::rpc::{Rpc, encode_message};
use sodalis_net::timeouts::compute_transfer_allowance;
use sodalis_net::{CallError, Client, Peer};

use crate::clock::ScaledClock;
use crate::messages::{Addressed, InstallSnapshot, LogReport, QueryLog, RequestVote};
use crate::pacing::{Pacer, Pacing};
use crate::types::{NodeId, RaftTypes, Snapshot, Vote};
use crate::{ReplicaConfig, Timeouts};

/// Entries and snapshots get this multiple of the usual time for their bytes, which allows for
/// 0.6 Mbit/s. A retry sends the same bytes, so a node behind a slower link cannot catch up.
const SLOW_LINK_FACTOR: u32 = 64;

type AppendOutcome = Result<AppendResult<RaftTypes>, RPCError<RaftTypes>>;

#[derive(Clone)]
pub struct Network {
    pub client: Client,
    pub config: Arc<ReplicaConfig>,
    pub clock: Arc<ScaledClock>,
    pub pacing: Arc<Pacing>,
    /// The address that each configured voter had for itself at its last start or join.
    pub announced_addresses: Arc<Mutex<BTreeMap<NodeId, String>>>,
}

/// Calls one node of the group.
pub struct NodeClient {
    client: Client,
    node_id: NodeId,
    peer: Peer,
    announced_addresses: Arc<Mutex<BTreeMap<NodeId, String>>>,
    timeouts: Timeouts,
    clock: Arc<ScaledClock>,
}

/// The client through which Raft calls one node.
pub struct RaftClient {
    node: NodeClient,
    pacer: Pacer,
    /// Raft has a separate client for heartbeats, which carry no entry.
    is_for_heartbeats: bool,
}

impl Network {
    pub fn create_client(&self, node_id: &NodeId, address: &str) -> NodeClient {
        NodeClient {
            client: self.client.clone(),
            node_id: node_id.clone(),
            peer: self.config.get_peer(node_id, address),
            announced_addresses: self.announced_addresses.clone(),
            timeouts: self.config.timeouts,
            clock: self.clock.clone(),
        }
    }

    /// Queries the process at exactly `address`, whichever address this node otherwise uses for `node_id`.
    pub async fn query_process(
        &self,
        node_id: &NodeId,
        address: &str,
        timeout: Duration,
    ) -> Option<LogReport> {
        self.call_process(node_id, address, QueryLog { voter: None }, timeout).await
    }

    pub async fn call_process<R>(
        &self,
        node_id: &NodeId,
        address: &str,
        request: R,
        timeout: Duration,
    ) -> Option<<Addressed<R> as Rpc>::Response>
    where
        Addressed<R>: Rpc,
    {
        let peer = Peer { party: self.config.party.clone(), address: address.to_owned() };
        let request = Addressed { recipient: node_id.clone(), request };
        self.client.call_rpc(&peer, &request, timeout).await.ok()
    }

    /// Returns whether a process at `address` works as `node_id`, so that no other may take that name. The
    /// timeout is shorter than that of a starting node's calls.
    pub async fn is_name_in_use(&self, node_id: &NodeId, address: &str) -> bool {
        let report = self.query_process(node_id, address, self.config.timeouts.election / 2).await;
        report.is_some_and(|report| report.is_caught_up)
    }
}

impl RaftNetworkFactory<RaftTypes> for Network {
    type Network = RaftClient;

    async fn new_client(&mut self, target: NodeId, address: &String) -> RaftClient {
        let (node, pacer) =
            (self.create_client(&target, address), self.pacing.create_pacer(&target));
        RaftClient { node, pacer, is_for_heartbeats: false }
    }

    async fn new_heartbeat_client(&mut self, target: NodeId, address: &String) -> RaftClient {
        RaftClient { is_for_heartbeats: true, ..self.new_client(target, address).await }
    }
}

impl NodeClient {
    pub async fn call_node<R>(
        &self,
        request: R,
        timeout: Duration,
    ) -> Result<<Addressed<R> as Rpc>::Response, CallError>
    where
        Addressed<R>: Rpc,
    {
        let request = Addressed { recipient: self.node_id.clone(), request };
        let address = self.announced_addresses.lock().get(&self.node_id).cloned();
        let peer = address.map(|address| Peer { party: self.peer.party.clone(), address });
        let timeout = self.clock.scale_timeout(timeout);
        self.client.call_rpc(peer.as_ref().unwrap_or(&self.peer), &request, timeout).await
    }

    async fn request_vote(
        &self,
        request: VoteRequest<RaftTypes>,
        is_pre_vote: bool,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        let request = RequestVote { request, is_pre_vote };
        self.call_node(request, self.timeouts.get_write_timeout()).await.map_err(convert_error)
    }
}

fn compute_transfer_time(byte_count: usize) -> Duration {
    compute_transfer_allowance(byte_count) * SLOW_LINK_FACTOR
}

/// Reports every failure as unreachable, which makes Raft back off before it retries.
fn convert_error<E: From<Unreachable<RaftTypes>>>(error: CallError) -> E {
    Unreachable::new(&error).into()
}

impl RaftNetworkV2<RaftTypes> for RaftClient {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        _: RPCOption,
    ) -> AppendOutcome {
        let timeouts = self.node.timeouts;
        // Raft sends no further heartbeat until this one returns.
        let timeout = match request.entries.is_empty() {
            true => timeouts.election,
            false => {
                timeouts.get_write_timeout()
                    + compute_transfer_time(encode_message(&request.entries).len())
            }
        };
        let committed_count = request.leader_commit.next_index();
        let result =
            self.node.call_node(request, timeout).await.map_err(convert_error::<RPCError<_>>)?;
        match &result {
            Ok(_) if self.is_for_heartbeats => {
                self.pacer.record_delivery(u64::MAX, timeouts.get_learner_heartbeat_interval());
            }
            Ok(last_log_id) => {
                let entry_count = committed_count.min(last_log_id.next_index());
                self.pacer.record_delivery(entry_count, timeouts.get_learner_entry_interval());
            }
            Err(_) => {}
        }
        Ok(result.map_err(Into::into))
    }

    /// Takes a request from `requests` only when it is due, so that it has all entries until then.
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, AppendOutcome>, RPCError<RaftTypes>>>
    where
        S: Stream<Item = AppendEntriesRequest<RaftTypes>> + Send + Unpin + 'static,
    {
        let responses = stream::unfold(Some((self, requests, option)), async |state| {
            let (client, mut requests, option) = state?;
            client.pacer.wait_until_due().await;
            let request = requests.next().await?;
            let last_entry = request.entries.last().map(|entry| entry.log_id.clone());
            let last_log_id = last_entry.or_else(|| request.prev_log_id.clone());
            let outcome = client.append_entries(request, option.clone()).await;
            let is_acknowledged = matches!(&outcome, Ok(Ok(log_id)) if *log_id == last_log_id);
            // The stream of a heartbeat has one request, and must end without a delay.
            let has_more = is_acknowledged && !client.is_for_heartbeats;
            Some((outcome, has_more.then_some((client, requests, option))))
        });
        future::ok(responses.boxed()).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        self.node.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        self.node.request_vote(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<RaftTypes, Bytes>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        let snapshot = Snapshot { meta: snapshot.meta, state: snapshot.snapshot };
        let timeout = option.soft_ttl() + compute_transfer_time(snapshot.state.len());
        self.node
            .call_node(InstallSnapshot { vote, snapshot }, timeout)
            .await
            .map_err(convert_error)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<RaftTypes>, RPCError<RaftTypes>> {
        self.node
            .call_node(request, self.node.timeouts.get_write_timeout())
            .await
            .map_err(convert_error)
    }
}
