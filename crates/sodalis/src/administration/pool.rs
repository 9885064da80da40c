//! Reads the groups' pools of proposals, and the members' approvals.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sodalis_protocol::config::{
    Approvals, ListApprovingMembers, ListProposals, Proposal, Signer, merge_proposal,
    select_valid_proposals,
};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::{Configuration, GroupId, GroupSet, Name};

use super::connection::Connection;
use super::differences::describe_start;

/// An endpoint that does not answer delays a command by this time.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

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

/// Prints the recorded versions that have not started, and the proposals.
pub async fn print_pending_versions(connection: &Connection) {
    let history = &*connection.consortium;
    let current_epoch = history.get_epoch_at(sodalis_host::get_unix_millis());
    let versions = Vec::from_iter(history.list_versions_from(current_epoch));
    for (parent, version) in versions.iter().zip(&versions[1..]) {
        println!(
            "version {} is pending, and starts in {}",
            version.version,
            describe_start(version)
        );
        print_approvals(connection, version, parent).await;
    }
    for proposal in fetch_proposals(connection).await {
        print_progress(connection, &proposal).await;
    }
}

/// Prints who has signed and approved `proposal`, and what it still needs.
pub async fn print_progress(connection: &Connection, proposal: &Proposal) {
    let (parent, proposed) = (connection.consortium.get_latest(), &proposal.configuration);
    println!("proposal {} for version {}", proposal.compute_fingerprint(), proposed.version);
    let signers = proposal.list_signers(parent).into_iter().filter(|it| proposal.is_signed_by(it));
    let describe_signer =
        |it: Signer| format!("{}{}", it.group, if it.is_new { " (new)" } else { "" });
    let names = Vec::from_iter(signers.map(describe_signer)).join(", ");
    println!("  signed by: {}", if names.is_empty() { "none" } else { &names });
    match proposal.check_signers(parent) {
        Ok(()) => println!(
            "  it is fully signed, and starts no earlier than {}",
            describe_start(proposed)
        ),
        Err(cause) => println!("  {cause}"),
    }
    print_approvals(connection, proposed, parent).await;
}

async fn print_approvals(connection: &Connection, version: &Configuration, parent: &Configuration) {
    if let Some(missing) = find_missing_approvals(connection, version, parent).await {
        let member_count = version.members.len();
        let names = Vec::from_iter(missing.iter().map(Name::as_str)).join(" ");
        println!(
            "  {} of {member_count} members have approved the new operator (missing: {})",
            member_count - missing.len(),
            if missing.is_empty() { "none" } else { &names }
        );
    }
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
