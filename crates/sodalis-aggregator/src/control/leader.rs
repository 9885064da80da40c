//! What a node does while it leads its group: publish the statement set and propose due records.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_consensus::ReplicaStatus;
use sodalis_protocol::agreement::AgreementRecord;
use sodalis_protocol::epoch::{
    ArrivalsByEpoch, EvaluationQueue, GroupState, Planner, Record, Roster, RosterNode,
    StallDetector, StatementSet, StatementSigner, StatementStore, Timeline, TimelineRecorder,
    ViewTimers,
};
use sodalis_protocol::restart::Fence;
use sodalis_protocol::{Epoch, Name};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::congestion::CongestionDetector;
use super::ledger_sync::{adopt_stored_entries, publish_adopted_entries};
use super::progress::{compute_stall_timeout, detect_delays, detect_stalls};
use super::proposals::collect_signatures;
use super::restart::{LedgerRefill, plan_fence_end};
use super::statements::{RosterConflict, send_statement_sets};
use crate::context::NodeContext;
use crate::result::BodyFetches;

/// The resolution of deadlines. Everything else reacts to events.
const TICK: Duration = Duration::from_millis(50);
/// How often the clock, the keys and the membership are checked while no closed epoch is open.
const IDLE_TICK: Duration = Duration::from_millis(500);
/// Each renewed roster is sent at once, and a faulty group can answer each with another conflict.
const MIN_ROSTER_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// How many final epochs keep their seal, so that a late member still gets a signed answer.
const RETAINED_FINAL_EPOCH_COUNT: u64 = 16;

pub async fn lead_group(
    context: Arc<NodeContext>,
    store: watch::Sender<StatementStore>,
    last_timeline: watch::Sender<Option<Timeline>>,
    collected_fence: watch::Sender<Fence>,
) {
    let mut status = context.replica.watch_status();
    while status.wait_for(|status| status.is_leader).await.is_ok() {
        let term = status.borrow().term;
        tracing::info!("leading group {}", context.group);
        let statement_set = watch::Sender::new(StatementSet::default());
        let (refill, conflicts) = (LedgerRefill::default(), Mutex::default());
        let conflict_notifier = Notify::new();
        tokio::select! {
            biased;
            _ = status.wait_for(|status| !status.is_leader || status.term != term) => {}
            () = hand_over_if_unusable(&context) => {}
            () = send_statement_sets(&context, statement_set.subscribe(), &conflicts, &conflict_notifier) => {}
            () = suspend_rival_groups(&context, &conflict_notifier) => {}
            () = adopt_stored_entries(&context) => {}
            () = collect_signatures(&context) => {}
            () = refill.refill_after_restarts(&context, &collected_fence) => {}
            () = propose_records(&context, &store, &statement_set, &refill, &conflicts, &last_timeline) => {}
        }
    }
}

/// Another group that keeps a different roster of this one may have it from a second Raft group.
async fn suspend_rival_groups(context: &NodeContext, conflict_notifier: &Notify) {
    loop {
        conflict_notifier.notified().await;
        context.replica.suspend_shorter_group(context.replica.look_up_voters().await).await;
        sleep(MIN_ROSTER_RENEWAL_INTERVAL).await;
    }
}

/// Asks another voter to take over whenever this node is demoted or not ready. It waits for no
/// commit, which takes long on a slow link.
async fn hand_over_if_unusable(context: &NodeContext) {
    let mut observation_changes = context.probes.observation_changes.subscribe();
    loop {
        let (committed, consortium) = (context.get_own_roster(), context.get_consortium());
        let observations = context.probes.list_observations(&context.replica.get_status());
        let planned = (context.get_group_millis().ok())
            .and_then(|millis| committed.plan_successor(&observations, &consortium, millis));
        let roster = planned.as_ref().unwrap_or(&committed);
        let is_eligible = |name: &Name| roster.find_node(name).is_some_and(RosterNode::is_usable);
        // If no node is ready, all stay live.
        let is_unusable = |own: &RosterNode| {
            own.slow_resource.is_some() || !own.is_live() && context.check_readiness().is_err()
        };
        if roster.find_node(&context.name).is_some_and(is_unusable)
            && context.replica.transfer_leadership(is_eligible).await
        {
            tracing::warn!("this node is slow or not ready; transferring the leadership");
            sleep(2 * TICK).await;
        } else {
            let _ = timeout(IDLE_TICK, observation_changes.changed()).await;
        }
    }
}

async fn propose_records(
    context: &Arc<NodeContext>,
    store: &watch::Sender<StatementStore>,
    statement_set: &watch::Sender<StatementSet>,
    refill: &LedgerRefill,
    conflicts: &Mutex<Vec<RosterConflict>>,
    last_timeline: &watch::Sender<Option<Timeline>>,
) {
    let elected_at = Instant::now();
    // An overload lengthens the views of the agreement like the timeouts of Raft.
    let clock = context.replica.get_clock();
    let scaled_election_time = clock.get_time();
    let mut signer = StatementSigner::default();
    let mut states = context.replica.watch_state();
    let mut store_changes = store.subscribe();
    let mut last_error = None;
    let mut recorder = TimelineRecorder::default();
    last_timeline.send_replace(None);
    let mut observation_changes = context.probes.observation_changes.subscribe();
    let mut views = context.liveness.watch_view();
    let mut queue = EvaluationQueue::new();
    let mut view_timers = ViewTimers::new();
    let mut arrivals = ArrivalsByEpoch::new();
    let mut catch_up_millis = 0;
    let mut body_fetches = BodyFetches::default();
    let mut stalls = StallDetector::default();
    let mut delay_detectors = Default::default();
    let mut congestion = CongestionDetector::default();
    let mut next_renewal_time = Duration::ZERO;
    loop {
        let state = states.read_state();
        let consortium = context.get_consortium();
        let keyring = context.get_keyring();
        let times = context
            .get_group_millis()
            .ok()
            .map(|unix_millis| (unix_millis, context.find_consortium_millis().unwrap_or(0)));
        let (fence, silent_groups) = (state.get_fence(), views.borrow_and_update().silent_groups);
        let ended_intervals = context.liveness.list_ended_intervals();
        let uploading_members = context.uploads.get_members();
        let certificate_ages =
            context.uploads.list_certificate_ages(|epoch| !arrivals.contains_key(epoch));
        let copy_backlog_epochs = context.probes.list_copy_backlogs();
        let planner = Planner {
            group: context.group,
            consortium: &consortium,
            state: &state,
            store: &StatementStore::default(),
            unix_millis: times.map_or(0, |(_, consortium_millis)| consortium_millis),
            leadership_millis: clock.compute_age(scaled_election_time).as_millis() as u64,
            arrivals: &arrivals,
            uploading_members: &uploading_members,
            certificate_ages: &certificate_ages,
            copy_backlog_epochs: &copy_backlog_epochs,
            catch_up_millis,
            overload_allowance_millis: context.get_group_overload_allowance().as_millis() as u64,
            queue: &EvaluationQueue::new(),
            view_timers: &view_timers,
            silent_groups,
            contact_durations: context.liveness.list_contact_durations(),
            ended_intervals: &ended_intervals,
            tenure: context.get_tenure(),
            min_outcome_epoch: refill.get_min_outcome_epoch(context),
        };
        store.send_if_modified(|store| {
            let planner = Planner { store, ..planner };
            match signer.sign_state(&planner, &(&keyring, &*consortium)) {
                Ok(current) => {
                    if current != *statement_set.borrow() {
                        store.insert_own_statement_set(context.group, &current);
                        statement_set.send_replace(current);
                    }
                }
                Err(error) if last_error.as_ref() == Some(&error) => {}
                Err(error) => tracing::error!("cannot sign: {}", last_error.insert(error)),
            }
            // The only receiver is this loop, which plans with the new statements next.
            false
        });
        let mut records = Vec::new();
        // Conflicts accumulate meanwhile, so that a faulty group's cannot displace an honest group's.
        let conflicts = match elected_at.elapsed() >= next_renewal_time {
            true => std::mem::take(&mut *conflicts.lock()),
            false => Vec::new(),
        };
        if let Some((unix_millis, consortium_millis)) = times {
            let status = context.replica.get_status();
            // The first roster precedes any contact with another group.
            let roster_millis =
                if consortium_millis == 0 { unix_millis } else { consortium_millis };
            let (mut observations, now) =
                (context.probes.list_observations(&status), elected_at.elapsed());
            detect_stalls(context, &state, &mut stalls, &mut observations, now);
            let congestion_duration =
                congestion.measure_congestion(!copy_backlog_epochs.is_empty(), &arrivals, now);
            detect_delays(context, &state, &mut delay_detectors, congestion_duration, now);
            // Epochs that wait behind a stalled one, on idle nodes, are no overload.
            if stalls.compute_idle_duration(now) > compute_stall_timeout(context) / 2 {
                queue.clear();
            }
            let committed = state.get_roster(context.group);
            let renewed_roster = (conflicts.into_iter())
                .filter(|&(sent, _)| sent == committed.generation)
                .filter_map(|(_, known)| committed.renew_after_conflict(known, &consortium))
                .max_by_key(|roster| roster.generation);
            if renewed_roster.is_some() {
                next_renewal_time = now + MIN_ROSTER_RENEWAL_INTERVAL;
            }
            let roster = renewed_roster
                .or_else(|| committed.plan_successor(&observations, &consortium, roster_millis))
                .or_else(|| {
                    committed.renew_after_restart(fence.get_restart_millis(), roster_millis)
                });
            roster.iter().for_each(|roster| log_node_changes(committed, roster));
            records.extend(roster.map(|roster| Record::SetRoster { group: context.group, roster }));
            records.extend(plan_compaction(context, &state, &status));
            records.extend(plan_fence_end(context, &state, consortium_millis, now));
            let planner =
                Planner { store: &store_changes.borrow_and_update(), queue: &queue, ..planner };
            if consortium_millis > 0
                && let Some(timeline) = recorder.observe_planner(&planner)
            {
                tracing::debug!(epoch = %timeline.epoch, stages = ?timeline.stage_millis, "final");
                last_timeline.send_replace(Some(timeline));
            }
            let plan = planner.create_plan();
            (queue, view_timers, arrivals, catch_up_millis) =
                (planner.update_queue(), plan.view_timers, plan.arrivals, plan.catch_up_millis);
            body_fetches.update_tasks(context, &plan.missing_bodies);
            log_view_changes(&plan.records);
            publish_adopted_entries(context, &plan.records);
            records.extend(plan.records.into_iter().map(|it| state.abbreviate_record(it)));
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
            Ok(()) = observation_changes.changed() => {}
            Ok(()) = views.changed() => {}
            () = sleep(context.compute_time_until_close().clamp(TICK, IDLE_TICK)) => {}
        }
    }
}

fn log_view_changes(records: &[Record]) {
    for record in records {
        if let Record::Agree { instance, record: AgreementRecord::EnterView(view) } = record {
            tracing::info!(epoch = %instance.epoch, subject = ?instance.subject, view, "entering a later view");
        }
    }
}

fn log_node_changes(committed: &Roster, planned: &Roster) {
    let get_condition = |node: &RosterNode| (node.is_live(), node.slow_resource);
    for node in &planned.nodes {
        match get_condition(node) {
            condition if committed.find_node(&node.name).map(get_condition) == Some(condition) => {}
            (false, _) => tracing::info!("node {} is down or not ready", node.name),
            (true, Some(resource)) => tracing::warn!("node {} is slow ({resource})", node.name),
            (true, None) => tracing::info!("node {} is live", node.name),
        }
    }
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
