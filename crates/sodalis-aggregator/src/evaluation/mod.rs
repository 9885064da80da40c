//! Evaluates the shards of every committed manifest, and casts the group's vote.
//!
//! Each shard has one evaluator in each group, which [`Placement`] derives from the rosters. An
//! evaluator runs a [`Session`] with its two counterparts and reports the findings to its leader.
//! The leader merges them, makes the body durable and commits the vote.

mod channel;
mod courier;
mod hedging;
mod messages;
mod relay;
mod rendezvous;
mod result;
mod session;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::TryFutureExt;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use sodalis_net::Router;
use sodalis_protocol::epoch::GroupState;
use sodalis_protocol::ledger::Manifest;
use sodalis_protocol::{Epoch, PerGroup};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use hedging::HedgePolicy;
pub use messages::{DeliverMessage, Hello, ShardId};
pub use relay::RelayCall;
use relay::RelayQuota;
pub use rendezvous::Nonce;
pub use result::ReportFindings;
use result::{Collection, is_vote_pending};
use session::Session;

use crate::context::NodeContext;
use crate::shares::Shares;
use crate::stages::{StageMetrics, StageTimer};
use sodalis_protocol::epoch::Placement;

struct Evaluation {
    context: Arc<NodeContext>,
    shares: Arc<Shares>,
    sessions: watch::Sender<BTreeMap<ShardId, Arc<Session>>>,
    collections: Mutex<BTreeMap<Epoch, Collection>>,
    /// Open epochs for which a session failed. This node takes no further part in them.
    failed_epochs: watch::Sender<BTreeSet<Epoch>>,
    hedge_policies: PerGroup<Arc<HedgePolicy>>,
    relay_quota: RelayQuota,
    stages: StageMetrics,
    attempts: Counter,
}

/// Adds the evaluation's procedures and metrics, and starts its task.
pub fn start_evaluation(
    context: &Arc<NodeContext>,
    shares: Arc<Shares>,
    stages: StageMetrics,
    router: &mut Router,
    registry: &mut Registry,
    tasks: &mut JoinSet<()>,
) {
    let evaluation = Arc::new(Evaluation {
        context: context.clone(),
        shares,
        sessions: watch::Sender::default(),
        collections: Mutex::default(),
        failed_epochs: watch::Sender::default(),
        hedge_policies: PerGroup::default(),
        relay_quota: RelayQuota::new(),
        stages,
        attempts: Counter::default(),
    });
    router.add_route(&evaluation, Evaluation::serve_hello);
    router.add_route_with_attachments(&evaluation, |evaluation, caller, request, attachments| {
        evaluation.serve_message(caller, request, attachments).map_ok(|()| ((), Vec::new()))
    });
    router.add_route_with_attachments(&evaluation, |evaluation, _, request, attachments| {
        evaluation.serve_report(request, attachments).map_ok(|()| ((), Vec::new()))
    });
    router.add_route_with_attachments(&evaluation, |evaluation, caller, request, attachments| {
        evaluation.serve_relay(caller, request, attachments).map_ok(|hello| (hello, Vec::new()))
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
        let mut failed_epochs = self.failed_epochs.subscribe();
        let mut tasks = BTreeMap::new();
        if statuses.wait_for(|status| status.is_caught_up).await.is_err() {
            return;
        }
        loop {
            let state = states.borrow_and_update().clone();
            self.collections.lock().retain(|epoch, _| is_vote_pending(&state, *epoch));
            self.failed_epochs.send_if_modified(|epochs| {
                epochs.retain(|epoch| !state.are_shares_obsolete(*epoch));
                false
            });

            let sessions = self.assign_sessions(&state);
            tasks.retain(|shard_id, _| sessions.contains_key(shard_id));
            for (&shard_id, session) in &sessions {
                tasks.entry(shard_id).or_insert_with(|| {
                    AbortOnDropHandle::new(tokio::spawn(
                        self.clone().run_session(shard_id, session.clone()),
                    ))
                });
            }
            self.sessions.send_replace(sessions);

            tokio::select! {
                biased;
                Ok(()) = states.changed() => {}
                Ok(()) = consortiums.changed() => {}
                Ok(()) = failed_epochs.changed() => {}
            }
        }
    }

    /// Returns the sessions that `state` assigns to this node, with their current counterparts.
    fn assign_sessions(&self, state: &GroupState) -> BTreeMap<ShardId, Arc<Session>> {
        let own_group = self.context.group;
        let mut sessions = BTreeMap::new();
        let open_epochs = state.get_open_epochs().values().filter(|open| !open.is_abandoned());
        for manifest in open_epochs.filter_map(|open| open.manifest.as_ref()) {
            if !self.is_evaluable(manifest) {
                continue;
            }
            let layout = self.context.create_layout(manifest.epoch);
            let placements = PerGroup::from_fn(|group| {
                Placement::new(group, state.get_roster(group), &layout, manifest.epoch)
            });
            for shard in 0..layout.get_shard_count() {
                let evaluator = placements[own_group].find_evaluator(shard);
                if evaluator.is_none_or(|node| node.name != self.context.name) {
                    continue;
                }
                let shard_id = ShardId { epoch: manifest.epoch, shard };
                let session = self
                    .sessions
                    .borrow()
                    .get(&shard_id)
                    .cloned()
                    .unwrap_or_else(|| Arc::new(Session::new(self, manifest.clone(), shard)));
                for group in own_group.get_others() {
                    let node = placements[group].find_evaluator(shard);
                    session.rendezvous.send_if_modified(|state| state.set_counterpart(group, node));
                }
                sessions.insert(shard_id, session);
            }
        }
        sessions
    }

    /// A node that lacks the manifest's configuration version would apply the wrong thresholds.
    fn is_evaluable(&self, manifest: &Manifest) -> bool {
        let (consortium, epoch) = (self.context.get_consortium(), manifest.epoch);
        manifest.configuration_hash == consortium.get_configuration_hash(epoch)
            && manifest.is_evaluated(&consortium)
            && !self.failed_epochs.borrow().contains(&epoch)
    }

    async fn run_session(
        self: Arc<Self>,
        ShardId { epoch, shard }: ShardId,
        session: Arc<Session>,
    ) {
        let &(reason, ref cause) = session.run_until_failure(&self).await;
        tracing::error!(%epoch, shard, %reason, cause, "the evaluation failed; voting to abort");
        if self.failed_epochs.send_if_modified(|epochs| epochs.insert(epoch)) {
            // Detached, because the supervisor now cancels this task.
            tokio::spawn(async move { self.vote_to_abort(epoch, reason).await });
        }
    }

    fn start_timer(&self, ShardId { epoch, shard }: ShardId) -> StageTimer {
        self.stages.start_timer(epoch, format_args!("shard {shard}"))
    }
}
