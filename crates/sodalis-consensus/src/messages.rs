//! The procedures that the nodes of a group call on each other.

use std::collections::BTreeSet;

use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use sodalis_base::Name;
use sodalis_base::rpc::{Access, Lane, Rpc};

use crate::storage::LogSummary;
use crate::types::{EncodedRecords, LogId, NodeId, RaftTypes, Snapshot, Vote};

/// A request with its recipient. A node that took over another node's address refuses it, because
/// it would otherwise count twice towards a majority.
#[derive(Serialize, Deserialize)]
pub struct Addressed<R> {
    pub recipient: NodeId,
    pub request: R,
}

macro_rules! declare_procedure {
    ($method:literal, $lane:ident, $request:ty => $response:ty) => {
        impl Rpc for Addressed<$request> {
            const METHOD: &'static str = $method;
            const ACCESS: Access = Access::OwnParty;
            const LANE: Lane = Lane::$lane;
            type Response = $response;
        }
    };
}

declare_procedure!("raft.append.v1", Control, AppendEntriesRequest<RaftTypes> => StreamAppendResult<RaftTypes>);
declare_procedure!("raft.vote.v1", Control, RequestVote => VoteResponse<RaftTypes>);
declare_procedure!("raft.install_snapshot.v1", Bulk, InstallSnapshot => SnapshotResponse<RaftTypes>);
declare_procedure!("raft.transfer_leader.v1", Control, TransferLeaderRequest<RaftTypes> => TransferLeaderResponse<RaftTypes>);
declare_procedure!("raft.query_log.v1", Control, QueryLog => LogReport);
declare_procedure!("raft.yield_to_rival_group.v1", Control, YieldToRivalGroup => ());
declare_procedure!("raft.execute.v1", Control, Command => CommandOutcome);

#[derive(Serialize, Deserialize)]
pub struct RequestVote {
    pub request: VoteRequest<RaftTypes>,
    pub is_pre_vote: bool,
}

#[derive(Serialize, Deserialize)]
pub struct InstallSnapshot {
    pub vote: Vote,
    pub snapshot: Snapshot,
}

/// The recovery query, which a node answers even before it has recovered itself.
#[derive(Serialize, Deserialize)]
pub struct QueryLog {
    /// The caller, and its address among its own configured voters.
    pub voter: Option<(NodeId, String)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct LogReport {
    pub log: LogSummary,
    pub is_leader: bool,
    pub is_caught_up: bool,
    /// Whether the node is a voter, and has recently heard from a leader or, as the leader, from a
    /// majority. Learners also hear from a leader that has no majority. Only release 0.4.0 reads it.
    pub has_leader: bool,
    pub configured_voters: BTreeSet<Name>,
}

/// Names the voters of a second Raft group of the recipient's party, whose log is longer.
#[derive(Clone, Serialize, Deserialize)]
pub struct YieldToRivalGroup {
    pub voters: BTreeSet<(Name, String)>,
}

/// A request that only the leader executes.
#[derive(Clone, Serialize, Deserialize)]
pub enum Command {
    Propose {
        proposer: NodeId,
        records: EncodedRecords,
    },
    /// Commits a new entry, after which the node is a member with this address.
    Join {
        node_id: NodeId,
        address: String,
        has_log: bool,
    },
    SetVoters(BTreeSet<NodeId>),
    RemoveLearner(NodeId),
}

/// The committed entry, or the reason for a refusal that a retry would not change.
pub type CommandOutcome = Result<LogId, String>;
