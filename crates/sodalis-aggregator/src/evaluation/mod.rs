//! Runs a [`Session`] for each shard that [`Placement`] assigns to this node.
//!
//! Each shard has one evaluator in each group. Their session starts shortly before the epoch's close,
//! so that its keys and preprocessing are ready, and root gates run as the uploads arrive.

mod channel;
mod messages;
mod rendezvous;
mod session;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use sodalis_net::Router;
use sodalis_net::timeouts::SESSION_LEAD_TIME;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{GroupState, Placement};
use sodalis_protocol::{Consortium, Digest, Epoch, GroupSet, PerGroup, Triple};
use sodalis_sketch::{Layout, Parallelism};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

pub use messages::{DeliverMessages, Hello, ShardId};
pub use rendezvous::Nonce;
use session::Session;

use crate::context::NodeContext;
use crate::result::ResultCollector;
use crate::stages::StageMetrics;
use crate::store::ShareStore;

/// An epoch without a manifest gets sessions only while fewer older epochs have them, so early gates
/// take nothing from two admitted epochs of an overloaded group.
const MAX_EARLY_EPOCH_COUNT: usize = 2;

struct Evaluation {
    context: Arc<NodeContext>,
    store: Arc<ShareStore>,
    results: Arc<ResultCollector>,
    sessions: watch::Sender<BTreeMap<ShardId, Arc<Session>>>,
    stages: StageMetrics,
    attempts: Counter,
}

/// Everything that the set of sessions depends on.
#[derive(Default, PartialEq)]
struct Assignment {
    /// With their configuration hashes.
    epochs: Vec<(Epoch, Digest)>,
    roster_generations: [u64; 3],
}

/// Adds the evaluation's procedures and metrics, and starts its task.
pub fn start_evaluation(
    context: &Arc<NodeContext>,
    store: Arc<ShareStore>,
    stages: StageMetrics,
    router: &mut Router,
    registry: &mut Registry,
    tasks: &mut JoinSet<()>,
) {
    let evaluation = Arc::new(Evaluation {
        context: context.clone(),
        store,
        results: ResultCollector::add_routes(context, &stages, router),
        sessions: watch::Sender::default(),
        stages,
        attempts: Counter::default(),
    });
    router.add_route(&evaluation, Evaluation::serve_hello);
    router.add_route_with_attachments(&evaluation, |evaluation, caller, request, payloads| {
        evaluation.serve_messages(caller, request, payloads).map_ok(|()| ((), Vec::new()))
    });
    let help = "Attempts to evaluate a shard; one per shard and epoch without faults";
    registry.register("evaluation_attempts", help, evaluation.attempts.clone());
    tasks.spawn(evaluation.supervise_sessions());
}

impl Evaluation {
    /// Keeps exactly the sessions running that the committed state assigns to this node.
    async fn supervise_sessions(self: Arc<Self>) {
        let mut states = self.context.replica.watch_state();
        let mut statuses = self.context.replica.watch_status();
        let mut consortiums = self.context.consortium.clone();
        let (mut tasks, mut assignment) = (BTreeMap::new(), Assignment::default());
        if statuses.wait_for(|status| status.is_caught_up).await.is_err() {
            return;
        }
        loop {
            let state = states.borrow_and_update().clone();
            let consortium = consortiums.borrow_and_update().clone();
            let epoch_length = Duration::from_secs(consortium.get_latest().timing.epoch_seconds);
            let lead_time = SESSION_LEAD_TIME.min(epoch_length / 2);
            let current = Assignment {
                epochs: self.list_active_epochs(&state, &consortium, lead_time),
                roster_generations: Triple::ABC
                    .get_groups()
                    .map(|group| state.get_roster(group).generation),
            };
            let has_dropped_sessions = self.sessions.send_if_modified(|sessions| {
                let deleted = sessions.extract_if(.., |_, it| it.shares.deletion.is_cancelled());
                deleted.map(|(id, it)| tasks.remove(&(id, it.shares.configuration_hash))).count()
                    > 0
            });
            if has_dropped_sessions || current != assignment {
                assignment = current;
                let sessions = self.assign_sessions(&state, &assignment);
                let mut old_tasks = std::mem::take(&mut tasks);
                for (&shard_id, session) in &sessions {
                    let key = (shard_id, session.shares.configuration_hash);
                    let spawn_task = || {
                        let task = session.clone().run_session(self.clone());
                        AbortOnDropHandle::new(tokio::spawn(task))
                    };
                    tasks.insert(key, old_tasks.remove(&key).unwrap_or_else(spawn_task));
                }
                self.sessions.send_replace(sessions);
            }
            drop(state);
            tokio::select! {
                biased;
                Ok(()) = states.changed() => {}
                Ok(()) = consortiums.changed() => {}
                _ = self.context.ticks.wait_for_tick(lead_time / 4) => {}
            }
        }
    }

    /// Returns the threads of `shard_id`. Threads beyond the cores would only add wake-ups.
    fn choose_parallelism(&self, shard_id: ShardId, layout: &Layout) -> Parallelism {
        let (host, sessions) = (&self.context.host, self.sessions.borrow());
        let shards = sessions.keys().filter(|it| it.epoch == shard_id.epoch).map(|it| it.shard);
        let core_count = host.get_compute_runtime().metrics().num_workers();
        let thread_count = count_shard_threads(layout, shard_id.shard, shards, core_count);
        Parallelism::new(thread_count.min(host.get_job_thread_count()))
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
            consortium.get_epoch_at(now_millis + lead_time.as_millis() as u64);
        let last_open_epoch = state.get_open_epochs().keys().next_back();
        let end = first_distant_epoch.max(last_open_epoch.map_or(Epoch(0), |last| *last + 1));
        let mut epochs = Vec::new();
        for epoch in (state.get_window().start.0..state.get_window().end.min(end).0).map(Epoch) {
            let configuration_hash = consortium.get_configuration_hash(epoch);
            let timing = consortium.get_configuration(epoch).timing;
            let open = state.get_open_epochs().get(&epoch);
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
                        && now_millis.saturating_sub(timing.get_close_millis(epoch))
                            < timing.vote_deadline_ms
                }
            };
            if is_active && !self.context.are_shares_obsolete(state, epoch) {
                epochs.push((epoch, configuration_hash));
            }
        }
        epochs
    }

    /// Returns the sessions that `state` assigns to this node, with their current counterparts.
    fn assign_sessions(
        &self,
        state: &GroupState,
        assignment: &Assignment,
    ) -> BTreeMap<ShardId, Arc<Session>> {
        let (own_group, old_sessions) = (self.context.group, self.sessions.borrow());
        let mut sessions = BTreeMap::new();
        for &(epoch, _) in &assignment.epochs {
            let shares = self.store.get_epoch_shares(epoch);
            let placements = PerGroup::from_fn(GroupSet::THREE, |group| {
                Placement::new(group, state.get_roster(group), &shares.layout, epoch)
            });
            for shard in 0..shares.layout.get_shard_count() {
                let evaluator = placements[own_group].find_evaluator(shard);
                if evaluator.is_none_or(|node| node.name != self.context.name) {
                    continue;
                }
                let shard_id = ShardId { epoch, shard };
                let session = (old_sessions.get(&shard_id).cloned())
                    .filter(|old| old.shares.configuration_hash == shares.configuration_hash)
                    .unwrap_or_else(|| Session::new(&self.context, shares.clone(), shard));
                for group in Triple::ABC.get_peers(own_group) {
                    let node = placements[group].find_evaluator(shard);
                    session.rendezvous.send_if_modified(|state| state.set_counterpart(group, node));
                }
                sessions.insert(shard_id, session);
            }
        }
        sessions
    }
}

/// Divides `core_count` among `shard` and the other `node_shards` by their sizes, and rounds up.
fn count_shard_threads(
    layout: &Layout,
    shard: usize,
    node_shards: impl Iterator<Item = usize>,
    core_count: usize,
) -> usize {
    // A session of another configuration may have a shard that `layout` lacks.
    let others = node_shards.filter(|&other| other != shard && other < layout.get_shard_count());
    let size = layout.get_shard_size(shard);
    (core_count * size)
        .div_ceil(size + others.map(|other| layout.get_shard_size(other)).sum::<usize>())
}

#[cfg(test)]
mod tests {
    use sodalis_sketch::LayoutParameters;

    use super::*;

    #[test]
    fn shards_divide_the_cores_by_their_sizes() {
        let layout = Layout::new(&LayoutParameters::default().adapt_to_members(400), &[0; 32], 0);
        let (ipv4_shard, ipv6_shard) = (0, 32);
        assert_eq!(count_shard_threads(&layout, ipv4_shard, 0..5, 4), 1);
        assert_eq!(count_shard_threads(&layout, ipv4_shard, 0..2, 4), 2);
        assert_eq!(count_shard_threads(&layout, ipv4_shard, 0..0, 4), 4);
        assert_eq!(count_shard_threads(&layout, ipv6_shard, 31..40, 4), 4);
    }
}
