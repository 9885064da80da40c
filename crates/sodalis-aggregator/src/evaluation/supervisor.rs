//! Keeps exactly the sessions running that the committed state and the groups' liveness assign to
//! this node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use sodalis_net::timeouts::SESSION_LEAD_TIME;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{GroupState, Placement};
use sodalis_protocol::{Consortium, Digest, Epoch, PerGroup, Triple};
use tokio_util::task::AbortOnDropHandle;

use super::evaluator::ShardEvaluator;
use super::session::Session;
use super::{Evaluation, SessionId};
use crate::store::EpochShares;

/// An epoch without a manifest gets sessions only while fewer older epochs have them, so early gates
/// take nothing from two admitted epochs of an overloaded group.
const MAX_EARLY_EPOCH_COUNT: usize = 2;
/// Nor does it get sessions while an evaluation has used more than `vote_deadline_ms` divided by this.
/// That evaluation may need all cores to meet its deadline, and the later epoch may be shed anyway.
const LATE_EVALUATION_DIVISOR: u64 = 4;

/// This node's work on one epoch. Dropping it stops the work.
struct EpochTasks {
    shares: Arc<EpochShares>,
    /// The triples with this node's group that are running.
    triples: BTreeSet<Triple>,
    /// Of the rosters from which `shards` was derived.
    roster_generations: PerGroup<u64>,
    shards: BTreeMap<usize, ShardTasks>,
}

struct ShardTasks {
    evaluator: Arc<ShardEvaluator>,
    sessions: BTreeMap<Triple, (Arc<Session>, AbortOnDropHandle<()>)>,
    _task: AbortOnDropHandle<()>,
}

fn spawn_task(task: impl Future<Output = ()> + Send + 'static) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(task))
}

impl EpochTasks {
    fn new(evaluation: &Arc<Evaluation>, epoch: Epoch) -> Self {
        Self {
            shares: evaluation.store.get_epoch_shares(epoch),
            triples: BTreeSet::new(),
            roster_generations: PerGroup::default(),
            shards: BTreeMap::new(),
        }
    }

    /// Starts `triples`, and follows the rosters in `state`. Returns whether anything has changed.
    ///
    /// Once the manifest is decided, a running triple continues even if `triples` lacks it. Before
    /// that it stops, so that a change of the spare does not double the work.
    /// A group that is in no triple gets no evaluators, and so fetches no shares.
    fn assign_sessions(
        &mut self,
        evaluation: &Arc<Evaluation>,
        state: &GroupState,
        triples: impl Iterator<Item = Triple>,
    ) -> bool {
        let (context, shares) = (&evaluation.context, &self.shares);
        let mut triples = BTreeSet::from_iter(triples.filter(|it| it.contains(context.group)));
        if state.get_open_epochs().get(&shares.epoch).is_some_and(|open| open.manifest.is_some()) {
            triples.extend(&self.triples);
        }
        let generations = PerGroup::from_fn(shares.groups, |it| state.get_roster(it).generation);
        if triples == self.triples && generations == self.roster_generations {
            return false;
        }
        (self.triples, self.roster_generations) = (triples, generations);
        let placements = PerGroup::from_fn(shares.groups, |group| {
            Placement::new(group, state.get_roster(group), &shares.layout, shares.epoch)
        });
        for shard in 0..shares.layout.get_shard_count() {
            let own_node = placements[context.group].find_evaluator(shard);
            if self.triples.is_empty() || own_node.is_none_or(|node| node.name != context.name) {
                self.shards.remove(&shard);
                continue;
            }
            let ShardTasks { evaluator, sessions, .. } =
                self.shards.entry(shard).or_insert_with(|| {
                    let evaluator = ShardEvaluator::new(context, shares.clone(), shard);
                    let _task =
                        spawn_task(evaluator.clone().load_inputs_and_report(evaluation.clone()));
                    ShardTasks { evaluator, sessions: BTreeMap::new(), _task }
                });
            sessions.retain(|triple, _| self.triples.contains(triple));
            for &triple in &self.triples {
                let (session, _) = sessions.entry(triple).or_insert_with(|| {
                    let session = Session::new(context, evaluator.clone(), triple);
                    (session.clone(), spawn_task(session.run_session(evaluation.clone())))
                });
                for group in triple.get_peers(context.group) {
                    let node = placements[group].find_evaluator(shard);
                    session.rendezvous.send_if_modified(|state| state.set_counterpart(group, node));
                }
            }
        }
        true
    }

    fn list_sessions(&self) -> impl Iterator<Item = (SessionId, Arc<Session>)> {
        let sessions = self.shards.values().flat_map(|shard| shard.sessions.values());
        sessions.map(|(session, _)| (session.id, session.clone()))
    }
}

impl Evaluation {
    pub(super) async fn supervise_sessions(self: Arc<Self>) {
        let mut states = self.context.replica.watch_state();
        let mut statuses = self.context.replica.watch_status();
        let mut consortiums = self.context.consortium.clone();
        let mut views = self.context.liveness.watch_view();
        let mut epochs = BTreeMap::<Epoch, EpochTasks>::new();
        let mut known_groups = None;
        if statuses.wait_for(|status| status.is_caught_up).await.is_err() {
            return;
        }
        loop {
            let state = states.read_state();
            let consortium = consortiums.borrow_and_update().clone();
            let view = views.borrow_and_update().clone();
            let groups = consortium.list_groups_from(state.get_head().next_epoch);
            if known_groups.replace(groups) != Some(groups) {
                // A counter that starts at 1 would show no increase.
                groups.list_triples().for_each(|triple| drop(self.get_failure_counter(triple)));
            }
            let epoch_length = Duration::from_secs(consortium.get_latest().timing.epoch_seconds);
            let lead_time = SESSION_LEAD_TIME.min(epoch_length / 2);
            let active_epochs = self.list_active_epochs(&state, &consortium, lead_time);
            let is_obsolete = |epoch: &Epoch, EpochTasks { shares, .. }: &mut EpochTasks| {
                shares.deletion.is_cancelled()
                    || !active_epochs.contains(&(*epoch, shares.configuration_hash))
            };
            let mut has_changed = epochs.extract_if(.., is_obsolete).count() > 0;
            for (epoch, _) in active_epochs {
                let tasks = epochs.entry(epoch).or_insert_with(|| EpochTasks::new(&self, epoch));
                // The leader's view may be older or newer than this node's history.
                let groups = tasks.shares.groups;
                let triples = view
                    .list_running_triples(epoch)
                    .filter(|it| groups.list_triples().any(|known| known == *it));
                has_changed |= tasks.assign_sessions(&self, &state, triples);
            }
            if has_changed {
                let sessions = epochs.values().flat_map(EpochTasks::list_sessions);
                self.sessions.send_replace(sessions.collect());
            }
            drop(state);
            tokio::select! {
                biased;
                Ok(()) = states.changed() => {}
                Ok(()) = consortiums.changed() => {}
                Ok(()) = views.changed() => {}
                _ = self.context.ticks.wait_for_tick(lead_time / 4) => {}
            }
        }
    }

    /// Returns the epochs with a manifest to evaluate, and those that are about to get one.
    fn list_active_epochs(
        &self,
        state: &GroupState,
        consortium: &Consortium,
        lead_time: Duration,
    ) -> Vec<(Epoch, Digest)> {
        let now_millis = self.context.get_group_millis().unwrap_or(0);
        let first_distant_epoch =
            consortium.get_epoch_at(now_millis.saturating_add(lead_time.as_millis() as u64));
        let last_open_epoch = state.get_open_epochs().keys().next_back();
        let end = first_distant_epoch.max(last_open_epoch.map_or(Epoch(0), |last| *last + 1));
        let (mut epochs, mut has_late_evaluation) = (Vec::new(), false);
        let window = state.get_window(consortium);
        for epoch in (window.start.0..window.end.min(end).0).map(Epoch) {
            let configuration_hash = consortium.get_configuration_hash(epoch);
            let timing = consortium.get_configuration(epoch).timing;
            let open = state.get_open_epochs().get(&epoch);
            let elapsed_millis = now_millis.saturating_sub(timing.get_close_millis(epoch));
            let is_active = match open.and_then(|open| open.manifest.as_ref()) {
                // A node that lacks the manifest's version would apply the wrong thresholds.
                Some(manifest) => {
                    manifest.configuration_hash == configuration_hash
                        && manifest.is_evaluated(consortium)
                }
                // On a logical clock, the seal is at the close.
                None => {
                    timing.clock == ClockKind::System
                        && epoch < first_distant_epoch
                        && epochs.len() < MAX_EARLY_EPOCH_COUNT
                        && !has_late_evaluation
                        && elapsed_millis < timing.vote_deadline_ms
                }
            };
            if is_active
                && self.context.get_tenure().contains(epoch)
                && !self.context.are_shares_obsolete(state, epoch)
            {
                epochs.push((epoch, configuration_hash));
                has_late_evaluation |= open
                    .is_some_and(|it| it.manifest.is_some() && it.endorsement.is_none())
                    && elapsed_millis > timing.vote_deadline_ms / LATE_EVALUATION_DIVISOR;
            }
        }
        epochs
    }
}
