//! Assembles a node from its parts, without touching sockets or configuration files.

use std::sync::Arc;
use std::time::Duration;

use prometheus_client::registry::Registry;
use sodalis_consensus::{Replica, ReplicaConfig};
use sodalis_host::Host;
use sodalis_ledger::{Ledger, SharedHistory};
use sodalis_net::time::{TimeEstimator, TimeRole};
use sodalis_net::{CallError, Client, Router};
use sodalis_protocol::epoch::GroupState;
use sodalis_protocol::liveness::LivenessView;
use sodalis_protocol::{Keyring, Party, TrustSet};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::context::NodeContext;
use crate::control::{compute_election_allowance, found_when_available, start_control_plane};
use crate::evaluation::{Evaluation, SessionId, start_evaluation};
use crate::ingest::start_ingest;
use crate::observations::Liveness;
use crate::replicated_state::ReplicatedState;
use crate::stages::StageMetrics;
use crate::store::start_store;
use crate::ticks::TickClock;

pub struct NodeParameters {
    pub host: Arc<dyn Host>,
    pub client: Client,
    pub keyring: watch::Receiver<Keyring>,
    pub consortium: SharedHistory,
    /// Also gives the node's group, name and address.
    pub replica: ReplicaConfig,
    /// How long results are kept.
    pub retention: Duration,
}

/// A running node. Dropping it stops its tasks.
pub struct Node {
    context: Arc<NodeContext>,
    evaluation: Arc<Evaluation>,
    _tasks: JoinSet<()>,
}

impl Node {
    /// Adds the node's procedures to `router` and its metrics to `registry`, and starts it.
    pub async fn start_services(
        parameters: NodeParameters,
        router: &mut Router,
        registry: &mut Registry,
    ) -> anyhow::Result<Self> {
        let NodeParameters { host, client, keyring, consortium, mut replica, retention } =
            parameters;
        let Party::Group(group) = replica.party else {
            anyhow::bail!("{} is not an aggregator group", replica.party);
        };
        let (name, address) = (replica.name.clone(), replica.address.clone());
        let ledger = Ledger::open_on_host(host.clone(), consortium.clone()).await?;
        let consortium = consortium.subscribe();
        ledger.enable_write_behind();
        ledger.bound_trust_clock(&client, &consortium.borrow());
        ledger.add_routes(router);
        let initial_state = ReplicatedState(GroupState::new(consortium.borrow().get_genesis()));
        replica.timeouts.election += compute_election_allowance(&consortium.borrow());
        let replica =
            Replica::start_raft(host.clone(), client.clone(), router, replica, initial_state)?;
        let liveness = Liveness::new(consortium.borrow().get_groups());
        let context = Arc::new(NodeContext {
            group,
            name,
            address,
            time: TimeEstimator::new(TimeRole::Node, host.get_unix_millis()).into(),
            ticks: TickClock::new(host.get_unix_millis()),
            host,
            client,
            keyring,
            consortium,
            replica,
            ledger: ledger.clone(),
            liveness,
            probes: Default::default(),
            retiring_operators: Default::default(),
            voter_clocks: Default::default(),
            speed: Default::default(),
            disk_probe: Default::default(),
            progress: Default::default(),
            uploads: Default::default(),
            ledger_progress_time: Default::default(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(async move { match ledger.enforce_retention(retention).await {} });
        start_control_plane(&context, router, registry, &mut tasks);
        let stages = StageMetrics::register_metrics(registry);
        let store = start_store(&context, router, registry, &mut tasks).await?;
        start_ingest(&context, &store, &stages, router, &mut tasks);
        let evaluation = start_evaluation(&context, store, stages, router, registry, &mut tasks);
        Ok(Self { context, evaluation, _tasks: tasks })
    }

    /// Declares the consortium new, as [`FoundGroup`](crate::FoundGroup) does, once the group has a leader.
    pub async fn found_group(&self) {
        found_when_available(&self.context).await;
    }

    /// Returns the committed state that this node has applied.
    pub fn get_state(&self) -> GroupState {
        self.context.replica.get_state().0.clone()
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.context.ledger
    }

    pub fn get_liveness(&self) -> Arc<LivenessView> {
        self.context.liveness.get_view()
    }

    /// Returns whether this node runs `session_id`, and has loaded the shares of its manifest.
    pub fn has_inputs(&self, session_id: SessionId) -> bool {
        self.evaluation.has_inputs(session_id)
    }

    /// Returns the operators that the node's transport must trust beyond the end of their tenure.
    pub fn watch_retiring_trust(&self) -> watch::Receiver<TrustSet> {
        self.context.retiring_operators.trust.subscribe()
    }

    pub fn is_leader(&self) -> bool {
        self.context.replica.get_status().is_leader
    }

    /// Succeeds if the node is live in its group, and knows live nodes of two other groups.
    pub fn check_health(&self) -> Result<(), CallError> {
        self.context.check_health()
    }

    /// Hands over the leadership, if this node has it, and leaves the group's live nodes.
    pub async fn shut_down(&self) {
        self.context.replica.shut_down().await;
    }
}
