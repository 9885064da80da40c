//! The exchange of statement sets between groups.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sodalis_net::timeouts::{IDLE_STATEMENT_INTERVAL, STATEMENT_INTERVAL, STATEMENT_TIMEOUT};
use sodalis_net::{CallError, Caller, Peer};
use sodalis_protocol::epoch::{StatementReceipt, StatementSet, StatementStore};
use sodalis_protocol::{Party, is_network_address};
use tokio::sync::{Notify, watch};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use crate::context::NodeContext;

/// A set can have thousands of signatures, after an outage or from a faulty group. Verifying them
/// without a pause would delay this node's Raft heartbeats.
const EPOCHS_PER_VERIFICATION: usize = 8;

/// A generation of this group's roster, and that of another one which a recipient has kept instead.
pub type RosterConflict = (u64, u64);

/// Sends every new statement set to all voters of the other groups, so that whichever of them leads
/// next already has it. Repeats it periodically, which replaces retries.
pub async fn send_statement_sets(
    context: &NodeContext,
    mut sets: watch::Receiver<StatementSet>,
    conflicts: &Mutex<Vec<RosterConflict>>,
    conflict_notifier: &Notify,
) {
    let mut calls = FuturesUnordered::new();
    let mut receipts = BTreeMap::<Peer, StatementReceipt>::new();
    loop {
        let (set, send_time) = (sets.borrow_and_update().clone(), Instant::now());
        let recipients = list_recipients(context, &receipts);
        receipts.retain(|peer, _| recipients.contains(peer));
        let mut unconfirmed_count = recipients.len();
        for peer in recipients {
            let mut set = set.clone();
            receipts.get(&peer).into_iter().for_each(|receipt| set.omit_known_parts(receipt));
            calls.push(async move {
                let timeout = STATEMENT_TIMEOUT + context.get_overload_allowance();
                let response = context.client.call_rpc(&peer, &set, timeout).await;
                if let Ok(StatementReceipt { conflicting_generation: Some(known), .. }) = response {
                    conflicts.lock().push((set.roster.generation, known));
                    conflict_notifier.notify_one();
                }
                (response, peer, send_time)
            });
        }
        loop {
            let is_settled = unconfirmed_count == 0
                && set.epochs.is_empty()
                && !context.compute_time_until_close().is_zero()
                && list_recipients(context, &receipts).iter().eq(receipts.keys());
            let interval = if is_settled {
                IDLE_STATEMENT_INTERVAL
            } else {
                STATEMENT_INTERVAL + context.get_group_overload_allowance() / 2
            };
            tokio::select! {
                biased;
                Some((response, peer, call_time)) = calls.next() => if let Ok(receipt) = response {
                    receipts.insert(peer, receipt);
                    unconfirmed_count = unconfirmed_count.saturating_sub((call_time == send_time).into());
                },
                Ok(()) = sets.changed() => break,
                () = sleep_until(send_time + interval) => break,
            }
        }
    }
}

/// Includes the leaders that the voters name, because a group's endpoints may not lead, and its
/// roster may be unknown.
fn list_recipients(
    context: &NodeContext,
    receipts: &BTreeMap<Peer, StatementReceipt>,
) -> BTreeSet<Peer> {
    let voters =
        context.list_other_groups().into_iter().flat_map(|group| context.list_recipients(group));
    let add_leader = |voter: Peer| {
        let address = receipts.get(&voter).and_then(|receipt| receipt.leader_address.clone());
        let address = address.filter(|address| is_network_address(address));
        address
            .map(|address| Peer { party: voter.party.clone(), address })
            .into_iter()
            .chain([voter])
    };
    voters.flat_map(add_leader).collect()
}

pub async fn receive_statement_set(
    (context, store): (Arc<NodeContext>, watch::Sender<StatementStore>),
    caller: Caller,
    set: StatementSet,
) -> Result<StatementReceipt, CallError> {
    let sender = match caller.party {
        Party::Group(sender) if sender != context.group => sender,
        party => return Err(CallError::Unauthorized(format!("{party} is not another group"))),
    };
    let (state, consortium) = (context.get_current_state()?, context.get_consortium());
    receive_certificates(&context, &store, &set).await;
    let mut received = Ok(());
    for part in set.split_by_epochs(EPOCHS_PER_VERIFICATION) {
        // The leader wakes after the last part, so that it plans all epochs in one batch.
        store.send_if_modified(|store| {
            let result = store.receive_statement_set(sender, &part, &state, &consortium);
            received = std::mem::replace(&mut received, Ok(())).and(result);
            false
        });
        if set.epochs.len() > EPOCHS_PER_VERIFICATION {
            yield_now().await;
        }
    }
    store.send_modify(|_| {});
    received
        .inspect_err(|error| tracing::debug!(%sender, %error, "rejected a statement set"))
        .map_err(CallError::from_invalid_request)?;
    let status = context.replica.get_status();
    Ok(StatementReceipt {
        leader_address: status.get_leader_node().map(|leader| leader.address.clone()),
        conflicting_generation: store.borrow().find_conflicting_generation(
            sender,
            &set.roster,
            &state,
        ),
        ..StatementReceipt::from_state(&state)
    })
}

/// Keeps the acceptance certificates of `set` that are new to this node, up to the first invalid one.
/// That may have a key of another configuration version, so the statements still count.
async fn receive_certificates(
    context: &NodeContext,
    store: &watch::Sender<StatementStore>,
    set: &StatementSet,
) {
    let state = context.replica.get_state();
    let certificates = store.borrow().select_new_certificates(
        &set.certificates,
        &state,
        &context.get_consortium(),
    );
    for certificate in certificates {
        if let Err(error) = context.verify_certificate(certificate.clone()).await {
            return tracing::debug!(%error, "another group has sent an invalid certificate");
        }
        // The statements that follow wake the leader.
        store.send_if_modified(|store| {
            store.insert_certificate(certificate);
            false
        });
    }
}
