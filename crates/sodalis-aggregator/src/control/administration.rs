//! An operator's changes to its own group, and its view of a node's links.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sodalis_consensus::ProposeError;
use sodalis_net::paths::DegradedPath;
use sodalis_net::{CallError, Caller};
use sodalis_protocol::Name;
use sodalis_protocol::epoch::Record;
use sodalis_protocol::rpc::{Access, Rpc};

use crate::context::NodeContext;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChangeNodes {
    /// Makes these running nodes the voters, and all others learners.
    SetVoters(BTreeSet<Name>),
    /// Removes a stopped learner.
    Remove(Name),
}

impl Rpc for ChangeNodes {
    const METHOD: &'static str = "group.change_nodes.v1";
    const ACCESS: Access = Access::OwnParty;
    type Response = ();
}

pub async fn change_nodes(
    context: Arc<NodeContext>,
    _: Caller,
    request: ChangeNodes,
) -> Result<(), CallError> {
    let changed = match request {
        ChangeNodes::SetVoters(voters) => context.replica.set_voters(voters).await,
        ChangeNodes::Remove(name) => context.replica.remove_node(name).await,
    };
    changed.map_err(|error| match error {
        ProposeError::Refused(reason) => CallError::Invalid(reason),
        ProposeError::Timeout { .. } => CallError::from_unavailability(error),
    })
}

/// Announces maintenance of the caller's group, which makes it the spare, or ends the announcement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetMaintenance(pub bool);

impl Rpc for SetMaintenance {
    const METHOD: &'static str = "group.set_maintenance.v1";
    const ACCESS: Access = Access::OwnParty;
    type Response = ();
}

pub async fn set_maintenance(
    context: Arc<NodeContext>,
    _: Caller,
    SetMaintenance(is_announced): SetMaintenance,
) -> Result<(), CallError> {
    if is_announced && context.liveness.get_view().get_latest_spare().is_none() {
        return Err(CallError::from_invalid_request(
            "a consortium of three groups has no spare, so every epoch fails while one of them is down",
        ));
    }
    context.commit_record(Record::SetMaintenance(is_announced)).await.map(drop)
}

/// Asks a node for its paths to other nodes that are tunnelled, slow or down.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDegradedPaths;

impl Rpc for ListDegradedPaths {
    const METHOD: &'static str = "group.degraded_paths.v1";
    const ACCESS: Access = Access::Consortium;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 256 << 10;
    type Response = Vec<DegradedPath>;
}

pub async fn list_degraded_paths(
    context: Arc<NodeContext>,
    _: Caller,
    _: ListDegradedPaths,
) -> Result<Vec<DegradedPath>, CallError> {
    Ok(context.client.list_degraded_paths())
}
