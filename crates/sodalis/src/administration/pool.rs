//! Reads the groups' pools of proposals, and the members' approvals.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use sodalis_protocol::config::{
    Approvals, ListApprovingMembers, ListProposals, Proposal, merge_proposal,
    select_valid_proposals,
};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::{Configuration, GroupId, GroupSet, Name};

use super::connection::{Connection, QUERY_TIMEOUT};

/// Returns the valid proposals of all groups, each with all signatures that any group has.
pub async fn fetch_proposals(connection: &Connection) -> Vec<Arc<Proposal>> {
    let mut merged = Vec::new();
    for (_, response) in query_endpoints(connection, &ListProposals::default()).await {
        let valid = select_valid_proposals(
            response.unwrap_or_default(),
            connection.consortium.get_latest(),
        );
        valid.into_iter().for_each(|proposal| merge_proposal(&mut merged, proposal));
    }
    merged
}

/// Returns the members that have not approved the new operators of `version`, if it has any.
pub async fn find_missing_approvals(
    connection: &Connection,
    version: &Configuration,
    parent: &Configuration,
) -> Option<Vec<Name>> {
    let required =
        Some(Approvals::from_version(version, Some(parent))).filter(|it| !it.0.is_empty())?;
    let mut witnesses =
        BTreeMap::from_iter(version.members.keys().map(|name| (name.clone(), GroupSet::default())));
    for (group, members) in query_endpoints(connection, &ListApprovingMembers(required)).await {
        for member in members {
            witnesses.entry(member).and_modify(|groups| *groups = groups.with(group));
        }
    }
    // One group could otherwise invent approvals.
    witnesses.retain(|_, groups| groups.len() < parent.get_quorums().one_honest);
    Some(witnesses.into_keys().collect())
}

/// Asks every endpoint, because one node may lag behind its group, or may just have restarted.
async fn query_endpoints<R: Rpc>(
    connection: &Connection,
    request: &R,
) -> Vec<(GroupId, R::Response)> {
    let queries = connection.consortium.get_groups().into_iter().flat_map(|group| {
        connection.list_endpoints(group).into_iter().map(move |peer| async move {
            Some((group, connection.client.call_rpc(&peer, request, QUERY_TIMEOUT).await.ok()?))
        })
    });
    join_all(queries).await.into_iter().flatten().collect()
}
