//! What a node does while it leads its group: publish the statement set and propose due records.

use std::sync::Arc;
use std::time::Duration;

use sodalis_consensus::ReplicaStatus;
use sodalis_protocol::Epoch;
use sodalis_protocol::epoch::{
    EvaluationQueue, GroupState, Planner, Record, RosterNode, StatementSet, StatementSigner,
    StatementStore,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::clock_limit::ClockLimit;
use super::ledger_sync::adopt_stored_entries;
use super::statements::send_statement_sets;
use crate::context::NodeContext;

/// The resolution of deadlines. Everything else reacts to events.
const TICK: Duration = Duration::from_millis(50);
/// How often the clock, the keys and the membership are checked while no closed epoch is open.
const IDLE_TICK: Duration = Duration::from_millis(500);
/// How many final epochs keep their seal, so that a late member still gets a signed answer.
const RETAINED_FINAL_EPOCH_COUNT: u64 = 16;

pub async fn lead_group(context: Arc<NodeContext>, store: watch::Sender<StatementStore>) {
    let mut status = context.replica.watch_status();
    // Outlives a leadership, so that a leader that briefly lost its majority can act at once.
    let clock_limit = ClockLimit::default();
    while status.wait_for(|status| status.is_leader).await.is_ok() {
        tracing::info!("leading group {}", context.group);
        let statement_set = watch::Sender::new(StatementSet::default());
        tokio::select! {
            biased;
            _ = status.wait_for(|status| !status.is_leader) => {}
            () = send_statement_sets(&context, statement_set.subscribe()) => {}
            () = adopt_stored_entries(&context) => {}
            () = clock_limit.poll_other_groups(&context) => {}
            () = propose_records(&context, &store, &statement_set, &clock_limit) => {}
        }
    }
}

async fn propose_records(
    context: &NodeContext,
    store: &watch::Sender<StatementStore>,
    statement_set: &watch::Sender<StatementSet>,
    clock_limit: &ClockLimit,
) {
    let elected_at = Instant::now();
    let mut writer = StatementSigner::new(context.group);
    let mut states = context.replica.watch_state();
    let mut store_changes = store.subscribe();
    let mut last_error = None;
    let mut queue = EvaluationQueue::new();
    loop {
        let state = states.borrow_and_update().clone();
        let consortium = context.get_consortium();
        let keyring = context.get_keyring();
        let written = writer.sign_state(&state, &consortium, &keyring).and_then(|mut own| {
            own.add_inherited_epochs(context.group, &store.borrow(), &consortium, &keyring)?;
            Ok(own)
        });
        match written {
            Ok(current) if current == *statement_set.borrow() => {}
            Ok(current) => {
                statement_set.send_replace(current.clone());
                store.send_modify(|store| store.insert_own_statement_set(context.group, &current));
            }
            Err(error) if last_error.as_ref() == Some(&error) => {}
            Err(error) => tracing::error!("cannot sign: {}", last_error.insert(error)),
        }
        let mut records = Vec::new();
        if let Ok(unix_millis) = context.get_group_millis() {
            let status = context.replica.get_status();
            records.extend(plan_roster(context, &state, &status, unix_millis));
            records.extend(plan_compaction(context, &state, &status));
            let planner = Planner {
                group: context.group,
                consortium: &consortium,
                state: &state,
                store: &store_changes.borrow_and_update(),
                unix_millis: clock_limit.limit_millis(context, unix_millis),
                leadership_millis: elected_at.elapsed().as_millis() as u64,
                queue: &queue,
            };
            let planned = planner.plan_records().into_iter();
            records.extend(planned.map(|record| state.abbreviate_record(record)));
            queue = planner.update_queue();
        } else {
            store_changes.mark_unchanged();
        }
        if !records.is_empty()
            && let Err(error) = context.replica.propose_records(records).await
        {
            tracing::warn!("cannot commit the next epoch records: {error}");
        }
        tokio::select! {
            biased;
            Ok(()) = states.changed() => {}
            Ok(()) = store_changes.changed() => {}
            () = context.probes.liveness_change.notified() => {}
            () = sleep(context.compute_time_until_close().clamp(TICK, IDLE_TICK)) => {}
        }
    }
}

fn plan_roster(
    context: &NodeContext,
    state: &GroupState,
    status: &ReplicaStatus,
    unix_millis: u64,
) -> Option<Record> {
    let committed = state.get_roster(context.group);
    let current_epoch = context.get_consortium().get_epoch_at(unix_millis);
    let nodes = status.members.iter().map(|node| {
        let known = committed.list_live_nodes().find(|known| known.name == node.name);
        let is_live = context.probes.find_liveness(&node.name).unwrap_or(known.is_some());
        RosterNode {
            name: node.name.clone(),
            address: node.address.clone(),
            is_voter: node.is_voter,
            slow_resource: None,
            live_since: is_live
                .then(|| known.and_then(|known| known.live_since).unwrap_or(current_epoch)),
        }
    });
    let nodes: Vec<_> = nodes.collect();
    // The planner raises the version of an existing roster.
    let version = if committed.nodes.is_empty() {
        context.get_consortium().get_latest().version
    } else {
        committed.get_configuration_version()
    };
    (nodes != committed.nodes).then(|| Record::SetRoster {
        group: context.group,
        roster: committed.create_successor(nodes, version, unix_millis),
    })
}

fn plan_compaction(
    context: &NodeContext,
    state: &GroupState,
    status: &ReplicaStatus,
) -> Option<Record> {
    let retained = Epoch(state.get_head().next_epoch.0.saturating_sub(RETAINED_FINAL_EPOCH_COUNT));
    let epoch = context.probes.compute_majority_stored_epoch(status)?.min(retained);
    (*state.get_final_epochs().keys().next()? < epoch).then_some(Record::Compact { epoch })
}
