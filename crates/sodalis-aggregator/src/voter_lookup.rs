//! Asks the other groups for this group's voters, which a node's own file and disk may not know.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use sodalis_consensus::VoterLookup;
use sodalis_ledger::Participant;
use sodalis_net::{Client, Peer, Router};
use sodalis_protocol::rpc::{Access, Rpc};
use sodalis_protocol::{Consortium, GroupId, Name, Party};

use crate::Node;

/// A group that does not answer delays the start of all voters by this time, unless two others do.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(1_500);
/// At most one group is faulty.
const REQUIRED_ANSWER_COUNT: usize = 2;

/// Returns the name and address of each live voter in the last roster of the caller's group.
#[derive(Serialize, Deserialize)]
struct ListOwnVoters;

impl Rpc for ListOwnVoters {
    const METHOD: &'static str = "group.list_own_voters.v1";
    const ACCESS: Access = Access::Groups;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 8 << 10;
    type Response = Vec<(Name, String)>;
}

pub fn add_route(router: &mut Router, node: &Arc<Node>) {
    router.add_route(node, async |node, caller, ListOwnVoters| {
        let Party::Group(group) = caller.party else { return Ok(Vec::new()) };
        let state = node.get_state();
        let voters = state.get_roster(group).list_live_nodes().filter(|it| it.is_voter);
        Ok(voters.map(|it| (it.name.clone(), it.address.clone())).collect())
    });
}

pub fn create_lookup(participant: &Participant, own_group: GroupId) -> VoterLookup {
    let (client, history) = (participant.create_client(), participant.watch_consortium());
    Arc::new(move || query_groups(client.clone(), history.borrow().clone(), own_group).boxed())
}

/// The answers are only hints, because each named node must prove that it belongs to `own_group`.
async fn query_groups(
    client: Client,
    history: Arc<Consortium>,
    own_group: GroupId,
) -> BTreeSet<(Name, String)> {
    let epoch = history.get_epoch_at(sodalis_host::get_unix_millis());
    let queries = FuturesUnordered::new();
    for group in history.list_groups_from(epoch).without(own_group) {
        queries.push(query_group(&client, group, history.list_endpoints(group, epoch)));
    }
    let answers = queries.filter_map(std::future::ready).take(REQUIRED_ANSWER_COUNT);
    answers.concat().await.into_iter().collect()
}

/// Returns the first answer that names a voter. A node that has just started knows none.
async fn query_group(
    client: &Client,
    group: GroupId,
    endpoints: Vec<String>,
) -> Option<Vec<(Name, String)>> {
    let mut calls = FuturesUnordered::from_iter(endpoints.into_iter().map(async |address| {
        let peer = Peer { party: Party::Group(group), address };
        client.call_rpc(&peer, &ListOwnVoters, LOOKUP_TIMEOUT).await
    }));
    let mut answer = None;
    while answer.as_ref().is_none_or(Vec::is_empty)
        && let Some(result) = calls.next().await
    {
        answer = result.ok().or(answer);
    }
    answer
}
