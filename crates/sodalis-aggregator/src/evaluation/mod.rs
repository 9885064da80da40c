//! Evaluates the shards that are assigned to this node, with a [`Session`] for each running triple.
//!
//! Each shard has one evaluator in each group. The primaries' session starts shortly before the
//! epoch's close, so that its keys and preprocessing are ready, and root gates run as the uploads
//! arrive. With four groups, further triples start if a group is silent or the epoch is delayed.

mod channel;
mod evaluator;
mod messages;
mod rendezvous;
mod session;
mod supervisor;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryFutureExt;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use sodalis_net::Router;
use sodalis_protocol::Triple;
use sodalis_sketch::{Layout, Parallelism};
use tokio::sync::watch;
use tokio::task::JoinSet;

pub use messages::{DeliverMessages, Hello, SessionId, ShardId};
pub use rendezvous::Nonce;
use session::Session;

use crate::context::NodeContext;
use crate::result::ResultCollector;
use crate::stages::StageMetrics;
use crate::store::ShareStore;

pub struct Evaluation {
    context: Arc<NodeContext>,
    store: Arc<ShareStore>,
    results: Arc<ResultCollector>,
    sessions: watch::Sender<BTreeMap<SessionId, Arc<Session>>>,
    stages: StageMetrics,
    attempts: Counter,
    failures: Family<[(&'static str, String); 1], Counter>,
}

/// Adds the evaluation's procedures and metrics, and starts its task.
pub fn start_evaluation(
    context: &Arc<NodeContext>,
    store: Arc<ShareStore>,
    stages: StageMetrics,
    router: &mut Router,
    registry: &mut Registry,
    tasks: &mut JoinSet<()>,
) -> Arc<Evaluation> {
    let evaluation = Arc::new(Evaluation {
        context: context.clone(),
        store,
        results: ResultCollector::add_routes(context, &stages, router),
        sessions: watch::Sender::default(),
        stages,
        attempts: Counter::default(),
        failures: Family::default(),
    });
    router.add_route(&evaluation, Evaluation::serve_hello);
    router.add_route_with_attachments(&evaluation, |evaluation, caller, request, payloads| {
        evaluation.serve_messages(caller, request, payloads).map_ok(|()| ((), Vec::new()))
    });
    let help = "Attempts to evaluate a shard; one per shard and epoch without faults";
    registry.register("evaluation_attempts", help, evaluation.attempts.clone());
    let help = "Shards whose evaluation by a triple ended with a failed check or too many attempts";
    registry.register("evaluation_failures", help, evaluation.failures.clone());
    tasks.spawn(evaluation.clone().supervise_sessions());
    evaluation
}

impl Evaluation {
    pub fn has_inputs(&self, session_id: SessionId) -> bool {
        self.sessions.borrow().get(&session_id).is_some_and(|it| it.evaluator.has_inputs())
    }

    fn get_failure_counter(&self, triple: Triple) -> Counter {
        self.failures.get_or_create(&[("triple", triple.to_string())]).clone()
    }

    /// Returns the threads of `shard_id`. Threads beyond the cores would only add wake-ups.
    fn choose_parallelism(
        &self,
        SessionId { shard_id, triple }: SessionId,
        layout: &Layout,
    ) -> Parallelism {
        let (host, sessions) = (&self.context.host, self.sessions.borrow());
        let shards = (sessions.keys())
            .filter(|it| it.shard_id.epoch == shard_id.epoch && it.triple == triple)
            .map(|it| it.shard_id.shard);
        let core_count = host.get_compute_runtime().metrics().num_workers();
        let thread_count = count_shard_threads(layout, shard_id.shard, shards, core_count);
        Parallelism::new(thread_count.min(host.get_job_thread_count()))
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
