//! The exchange of statement sets between groups.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_net::{CallError, Caller};
use sodalis_protocol::epoch::{StatementSet, StatementSigner, StatementStore};
use sodalis_protocol::rpc::{Access, Rpc};
use sodalis_protocol::{GroupId, Party, PerGroup};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::context::{NodeContext, create_peer};

const RESEND_INTERVAL: Duration = Duration::from_millis(400);
/// Applies to a statement set without an open epoch that every voter has acknowledged.
const IDLE_RESEND_INTERVAL: Duration = Duration::from_secs(4);
const OVERDUE_DELAY: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// For each sender, from one node to its leader.
const MAX_CONCURRENT_RELAYS: usize = 16;
/// A sender's relayed statement sets get the reciprocal of this as their share of one thread.
const RELAY_SHARE_DIVISOR: u32 = 8;

/// Sends every new statement set to all voters of the other groups, so that whichever of them leads
/// next already has it. Repeats it periodically, which replaces retries.
pub async fn send_statement_sets(
    context: &NodeContext,
    mut statement_sets: watch::Receiver<StatementSet>,
) {
    let mut calls = JoinSet::new();
    let mut send_time = Instant::now();
    loop {
        match timeout(RESEND_INTERVAL, statement_sets.changed()).await {
            Ok(Ok(())) => {}
            Ok(Err(_)) => return,
            Err(_) => {
                let results = std::iter::from_fn(|| calls.try_join_next());
                let failure_count = results.filter(|result| !matches!(result, Ok(Ok(())))).count();
                let is_settled = failure_count == 0
                    && calls.is_empty()
                    && statement_sets.borrow().epochs.is_empty();
                if is_settled && send_time.elapsed() < IDLE_RESEND_INTERVAL {
                    continue;
                }
            }
        }
        let statement_set = statement_sets.borrow_and_update().clone();
        start_calls(context, statement_set, &mut calls);
        send_time = Instant::now();
    }
}

/// Sends the statement set from a follower too while an epoch is overdue, because the leader's links to
/// another group may be down.
pub async fn send_overdue_statement_sets(context: Arc<NodeContext>) {
    let (mut writer, mut calls) = (StatementSigner::new(context.group), JoinSet::new());
    loop {
        sleep(context.compute_time_until_close().clamp(OVERDUE_DELAY / 2, IDLE_RESEND_INTERVAL))
            .await;
        let (Ok(state), Ok(now_millis)) = (context.get_current_state(), context.get_group_millis())
        else {
            continue;
        };
        let (consortium, status) = (context.get_consortium(), context.replica.get_status());
        let close_millis = consortium.get_close_millis(state.get_head().next_epoch);
        let is_follower = !status.is_leader
            && status.members.iter().any(|node| node.is_voter && node.name == context.name);
        if is_follower
            && Duration::from_millis(now_millis.saturating_sub(close_millis)) >= OVERDUE_DELAY
            && let Ok(statement_set) =
                writer.sign_state(&state, &consortium, &context.get_keyring())
        {
            start_calls(&context, statement_set, &mut calls);
        }
    }
}

fn start_calls(
    context: &NodeContext,
    statement_set: StatementSet,
    calls: &mut JoinSet<Result<(), CallError>>,
) {
    while calls.try_join_next().is_some() {}
    let statement_set = Arc::new(statement_set);
    for group in context.group.get_others() {
        for address in list_voter_addresses(context, group) {
            let (client, statement_set) = (context.client.clone(), statement_set.clone());
            let peer = create_peer(group, address);
            calls.spawn(async move { client.call_rpc(&peer, &*statement_set, CALL_TIMEOUT).await });
        }
    }
}

/// Includes the configured endpoints, in case all voters that the roster names are gone.
pub fn list_voter_addresses(context: &NodeContext, group: GroupId) -> BTreeSet<String> {
    let state = context.replica.get_state();
    let voters = state.get_roster(group).nodes.iter().filter(|node| node.is_voter);
    let endpoints = context.get_consortium().get_latest().groups[group].endpoints.clone();
    voters.map(|node| node.address.clone()).chain(endpoints).collect()
}

/// Limits relayed statement sets by sender. The transport charges them to this group, so another group
/// could otherwise occupy the leader through all of its followers.
pub struct RelayLimits {
    free_calls: PerGroup<Semaphore>,
    /// Until then, the leader refuses the sender's relayed statement sets. They are repeated anyway.
    resume_times: Mutex<PerGroup<Instant>>,
}

impl Default for RelayLimits {
    fn default() -> Self {
        Self {
            free_calls: PerGroup::from_fn(|_| Semaphore::new(MAX_CONCURRENT_RELAYS)),
            resume_times: Mutex::new(PerGroup::from_fn(|_| Instant::now())),
        }
    }
}

type ReceiverState = (Arc<NodeContext>, watch::Sender<StatementStore>, Arc<RelayLimits>);

pub async fn receive_statement_set(
    (context, store, limits): ReceiverState,
    caller: Caller,
    statement_set: StatementSet,
) -> Result<(), CallError> {
    let sender = match caller.party {
        Party::Group(sender) if sender != context.group => sender,
        party => return Err(CallError::Unauthorized(format!("{party} is not another group"))),
    };
    store_statement_set(&context, &store, sender, &statement_set)?;
    let (state, status) = (context.replica.get_state(), context.replica.get_status());
    let has_news = !statement_set.epochs.is_empty()
        || statement_set.roster.generation > state.get_roster(sender).generation
        || statement_set
            .last_entry
            .as_ref()
            .is_some_and(|last| state.get_window().start <= last.epoch);
    match status.get_leader_node().filter(|leader| has_news && leader.name != context.name) {
        Some(leader) => {
            let _permit =
                limits.free_calls[sender].try_acquire().map_err(CallError::from_unavailability)?;
            let peer = create_peer(context.group, &leader.address);
            context
                .client
                .call_rpc(&peer, &RelayStatementSet { sender, statement_set }, CALL_TIMEOUT)
                .await
        }
        None => Ok(()),
    }
}

/// Passes another group's statement set to this group's leader, which the sender may not reach: its
/// link may be down, or it knows only endpoints that do not lead.
#[derive(Serialize, Deserialize)]
pub struct RelayStatementSet {
    sender: GroupId,
    statement_set: StatementSet,
}

impl Rpc for RelayStatementSet {
    const METHOD: &'static str = "group.relay_statement_set.v1";
    const ACCESS: Access = Access::OwnParty;
    type Response = ();
}

pub async fn receive_relayed_statement_set(
    (context, store, limits): ReceiverState,
    _: Caller,
    RelayStatementSet { sender, statement_set }: RelayStatementSet,
) -> Result<(), CallError> {
    let start = Instant::now();
    if start < limits.resume_times.lock()[sender] {
        return Err(CallError::Unavailable(format!("too many statement sets of group {sender}")));
    }
    let stored = store_statement_set(&context, &store, sender, &statement_set);
    limits.resume_times.lock()[sender] = start + start.elapsed() * RELAY_SHARE_DIVISOR;
    stored
}

fn store_statement_set(
    context: &NodeContext,
    store: &watch::Sender<StatementStore>,
    sender: GroupId,
    statement_set: &StatementSet,
) -> Result<(), CallError> {
    let (state, consortium) = (context.get_current_state()?, context.get_consortium());
    let mut received = Ok(());
    store.send_modify(|store| {
        received = store.receive_statement_set(sender, statement_set, &state, &consortium);
    });
    received.map_err(CallError::from_invalid_request)
}
