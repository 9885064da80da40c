//! An operator's changes to its own group, and its view of a node's links.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sodalis_consensus::ProposeError;
use sodalis_net::paths::DegradedPath;
use sodalis_net::{CallError, Caller};
use sodalis_protocol::Name;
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
