//! A whole consortium: real aggregator nodes and gateways.

mod checkers;
mod collection;
pub mod configuration_change;
pub mod false_claims;
pub mod faulty_group;
pub mod group_changes;
pub mod group_faults;
mod history;
pub mod large_groups;
pub mod machine_conditions;
mod options;
mod processes;
mod recovery;
mod reports;
pub mod scenarios;
pub mod targets;
mod traffic;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use sodalis_aggregator::Node;
use sodalis_net::Caller;
use sodalis_protocol::ledger::EpochResult;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Epoch, GroupId, GroupSet, Name, Party, PerGroup};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use self::checkers::{
    SAFETY_CHECKERS, check_completeness, check_latency, check_no_omission, check_progress,
};
use self::history::{Delivery, History};
pub use self::options::{ClusterOptions, ClusterShape, LayoutSize, create_consortium};
use self::processes::{run_gateway, run_node};
use crate::world::{Machine, World};

/// The time that P8 allows a result.
const RESULT_TIMEOUT: Duration = Duration::from_secs(30);

/// A demoted node returns after three good measurements, of which the first needs a whole epoch.
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(45);
/// Under any fault, a party sends at most this many times the bound of a healthy epoch in one epoch.
const MAX_TRAFFIC_FACTOR: f64 = 4.0;

/// A bug in the first member's gateway, which the checkers must notice.
#[derive(Clone, Copy, Debug)]
pub enum PlantedBug {
    /// It also casts the second member's votes.
    DoubleCount,
    /// It also casts its own votes of the previous epoch.
    StaleVote,
    /// It casts no vote, and does not mark itself as partial.
    LostVote,
}

pub struct Cluster {
    pub world: World,
    pub shape: ClusterShape,
    pub groups: GroupSet,
    /// The voters of each group, then its learners.
    pub nodes: PerGroup<Vec<Arc<Machine>>>,
    pub gateways: Vec<Arc<Machine>>,
    /// One for each gateway, or none.
    pub collectors: Vec<Arc<Machine>>,
    shared: Arc<SharedState>,
}

/// What the processes of a cluster share with its scenario.
struct SharedState {
    /// The history at the start of the run.
    consortium: Arc<Consortium>,
    /// Also has the versions of the entries that gateways have shown.
    current_consortium: Mutex<Arc<Consortium>>,
    /// The `consortium.toml` of each machine on which it is not `consortium`.
    installed_consortiums: watch::Sender<BTreeMap<Name, Arc<Consortium>>>,
    history: Mutex<History>,
    founded_groups: Mutex<PerGroup<bool>>,
    running_nodes: Mutex<BTreeMap<Name, Weak<Node>>>,
    node_registries: Mutex<BTreeMap<Name, Weak<Registry>>>,
    planted_bug: Mutex<Option<PlantedBug>>,
}

impl SharedState {
    fn get_installed_consortium(&self, name: &Name) -> Arc<Consortium> {
        self.installed_consortiums.borrow().get(name).unwrap_or(&self.consortium).clone()
    }
}

impl Cluster {
    /// Like [`Self::start_machines`], on machines with the capacity of the reference cluster.
    pub fn start_with_capacity(
        world: &World,
        shape: ClusterShape,
        options: ClusterOptions,
    ) -> Self {
        tracing::warn!(?shape, ?options, "starting the cluster");
        let consortium = options.create_consortium(world, shape.member_count);
        world.set_capacity(options.compute_capacity(&consortium));
        let mut cluster = Self::create_machines(world, shape, consortium);
        cluster.shared.history.lock().has_collectors = options.has_collectors;
        for gateway in cluster.gateways.iter().filter(|_| options.has_collectors) {
            let Caller { party, name: member } = gateway.identity.clone();
            let name = format!("{member}-c1").parse().expect("the name is valid");
            let program = move |process| collection::run_collector(process, member.clone());
            cluster.collectors.push(world.add_machine(party, name, program));
        }
        world.list_machines().iter().for_each(Machine::start_process);
        cluster
    }

    /// Starts every process at the start of the consortium's first epoch, with the minimal layout.
    pub fn start_machines(world: &World, shape: ClusterShape) -> Self {
        tracing::warn!(?shape, "starting the cluster");
        let cluster = Self::create_machines(
            world,
            shape,
            create_consortium(world, shape.member_count, |_| {}),
        );
        world.list_machines().iter().for_each(Machine::start_process);
        cluster
    }

    /// Adds the machines, without starting them. `consortium` has the keys of [`TestConsortium`].
    pub fn create_machines(
        world: &World,
        shape: ClusterShape,
        consortium: Arc<Consortium>,
    ) -> Self {
        let groups = consortium.get_groups();
        let shared = Arc::new(SharedState {
            current_consortium: Mutex::new(consortium.clone()),
            consortium,
            installed_consortiums: watch::Sender::default(),
            history: Mutex::default(),
            founded_groups: Mutex::default(),
            node_registries: Mutex::default(),
            running_nodes: Mutex::default(),
            planted_bug: Mutex::default(),
        });
        let nodes = PerGroup::from_fn(groups, |group| {
            let names: Vec<Name> = (1..=shape.voter_count + shape.learner_count)
                .map(|number| format!("{group}{number}").parse().expect("the name is valid"))
                .collect();
            let voters = World::map_addresses(&names[..shape.voter_count]);
            let add_machine = |name| {
                let (shared, voters) = (shared.clone(), voters.clone());
                world.add_machine(Party::Group(group), name, move |process| {
                    run_node(process, voters.clone(), shared.clone())
                })
            };
            names.into_iter().map(add_machine).collect()
        });
        let add_gateway = |name: Name| {
            let shared = shared.clone();
            world.add_machine(Party::Member(name.clone()), name, move |process| {
                run_gateway(process, shared.clone())
            })
        };
        let gateways =
            (0..shape.member_count).map(TestConsortium::get_member_name).map(add_gateway).collect();
        let observer = shared.clone();
        world.set_observer(move |exchange| {
            observer.history.lock().record_exchange(exchange, &observer.consortium)
        });
        Self {
            world: world.clone(),
            shape,
            groups,
            nodes,
            gateways,
            collectors: Vec::new(),
            shared,
        }
    }

    /// Replaces the `consortium.toml` of `machine`, which survives the loss of its data directory.
    pub fn install_consortium(&self, machine: &Machine, consortium: &Arc<Consortium>) {
        self.shared.installed_consortiums.send_modify(|installed| {
            installed.insert(machine.identity.name.clone(), consortium.clone());
        });
    }

    /// Returns the history with every version that the run has recorded so far.
    pub fn get_consortium(&self) -> Arc<Consortium> {
        self.shared.current_consortium.lock().clone()
    }

    pub fn get_current_epoch(&self) -> Epoch {
        self.shared.consortium.get_epoch_at(self.world.get_unix_millis())
    }

    /// Sleeps until the next time that lies `offset_millis` after the close of an epoch.
    pub async fn sleep_until_offset(&self, offset_millis: i64) {
        let epoch_millis = self.shared.consortium.get_latest().timing.get_epoch_millis() as i64;
        let delay_millis =
            (offset_millis - self.world.get_unix_millis() as i64).rem_euclid(epoch_millis);
        sleep(Duration::from_millis(delay_millis as u64)).await;
    }

    pub fn find_leader(&self, group: GroupId) -> Option<Arc<Machine>> {
        let is_leader =
            |machine: &&Arc<Machine>| self.find_node(machine).is_some_and(|node| node.is_leader());
        self.nodes[group].iter().find(is_leader).cloned()
    }

    /// Returns the running process of `machine`.
    pub fn find_node(&self, machine: &Machine) -> Option<Arc<Node>> {
        self.shared.running_nodes.lock().get(&machine.identity.name)?.upgrade()
    }

    /// Returns the value of the metric `name`, which has no labels, at the running node `machine`.
    pub fn read_node_metric(&self, machine: &Machine, name: &str) -> Option<f64> {
        let registry = self.shared.node_registries.lock().get(&machine.identity.name)?.upgrade()?;
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).ok()?;
        text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    pub fn draw_group(&self) -> GroupId {
        self.world.draw_item(&self.groups)
    }

    /// Returns the group after `group`, or the first one after the last.
    pub fn get_next_group(&self, group: GroupId) -> GroupId {
        self.groups[(group.get_index() + 1) % self.groups.len()]
    }

    /// Returns the leader half of the time, and otherwise any node.
    pub fn draw_node(&self, group: GroupId) -> Arc<Machine> {
        let leader = self.find_leader(group).filter(|_| self.world.draw_bool(0.5));
        leader.unwrap_or_else(|| self.world.draw_item(&self.nodes[group]))
    }

    /// Waits until every node of `group` reports that it is healthy, and returns how long that took.
    pub async fn wait_for_group(&self, group: GroupId) -> Duration {
        let (world, start_time) = (&self.world, Instant::now());
        let list_unhealthy = || self.nodes[group].iter().filter(|machine| !machine.is_ready());
        let is_demoted = |machine: &Arc<Machine>| {
            let name = &machine.identity.name;
            let node = self.find_node(machine);
            node.and_then(|it| it.get_state().get_roster(group).find_node(name)?.slow_resource)
                .is_some()
        };
        if world.wait_until(RESULT_TIMEOUT, || list_unhealthy().all(is_demoted)).await.is_none()
            || world.wait_until(PROMOTION_TIMEOUT, || list_unhealthy().count() == 0).await.is_none()
        {
            world.report_violation("liveness", format_args!("group {group} is unhealthy"));
        }
        start_time.elapsed()
    }

    /// Like [`Self::wait_for_group`], for every group.
    pub async fn wait_for_all_groups(&self) -> Vec<Duration> {
        join_all(self.groups.into_iter().map(|group| self.wait_for_group(group))).await
    }

    /// Exempts `gateway` from contributing to, and promptly showing, `epochs`.
    pub fn exempt_gateway(&self, gateway: &Machine, epochs: Range<Epoch>) {
        let exemptions = (epochs.start.0..epochs.end.0)
            .map(|epoch| (Epoch(epoch), gateway.identity.name.clone()));
        self.shared.history.lock().disrupted_members.extend(exemptions);
    }

    /// Exempts `gateway` from contributing to and showing any epoch, for a fault that never ends.
    pub fn exempt_gateway_permanently(&self, gateway: &Machine) {
        self.shared
            .history
            .lock()
            .permanently_disrupted_members
            .insert(gateway.identity.name.clone());
    }

    /// Applies to the next process of the first gateway.
    pub fn plant_bug(&self, bug: PlantedBug) {
        *self.shared.planted_bug.lock() = Some(bug);
    }

    /// Waits until every gateway has shown `epoch`, for at most the time that P8 allows.
    pub async fn wait_for_result(&self, epoch: Epoch) {
        let close_millis = self.shared.consortium.get_close_millis(epoch);
        sleep(Duration::from_millis(close_millis.saturating_sub(self.world.get_unix_millis())))
            .await;
        let is_shown = || {
            let history = self.shared.history.lock();
            history.deliveries.iter().all(|(member, processes)| {
                let newest = processes.last().and_then(|deliveries| deliveries.last());
                newest.is_some_and(|delivery| delivery.entry.epoch >= epoch)
                    || history.permanently_disrupted_members.contains(member)
            })
        };
        self.world.wait_until(RESULT_TIMEOUT, is_shown).await;
    }

    /// Returns the results that `gateway` has shown, in order.
    pub fn list_results(&self, gateway: &Machine) -> Vec<EpochResult> {
        let history = self.shared.history.lock();
        let deliveries = history.collect_first_deliveries(&gateway.identity.name).into_values();
        let create_result = |Delivery { entry, findings, .. }: &Delivery| {
            EpochResult::new(entry, findings.clone().unwrap_or_default(), &self.get_consortium())
        };
        deliveries.map(create_result).collect()
    }

    /// Runs until `healthy_epochs` are shown, and checks the safety of the whole run. Those epochs
    /// must also be on time, not failed, and include every healthy member.
    pub async fn check_promises(&self, healthy_epochs: Range<Epoch>) {
        self.check_with_traffic_factor(healthy_epochs, MAX_TRAFFIC_FACTOR).await;
    }

    async fn check_with_traffic_factor(&self, healthy_epochs: Range<Epoch>, member_factor: f64) {
        self.wait_for_result(Epoch(healthy_epochs.end.0 - 1)).await;
        self.classify_share_losses();
        for (promise, check) in SAFETY_CHECKERS {
            self.run_checker(promise, check);
        }
        self.check_traffic(MAX_TRAFFIC_FACTOR, member_factor);
        let epochs = healthy_epochs.clone();
        self.run_checker("completeness", |history, _| check_completeness(history, epochs));
        self.check_latency(healthy_epochs);
        for delivery in self.shared.history.lock().list_distinct_results() {
            self.world.count_event(format_args!("{} epochs", delivery.entry.outcome.get_status()));
        }
    }

    /// Checks and records the time from the close of each of `epochs` to each healthy gateway.
    pub fn check_latency(&self, epochs: Range<Epoch>) {
        self.run_checker("P8", |history, consortium| {
            for latency in check_latency(history, consortium, epochs)? {
                self.world.record_duration("close to result", latency);
            }
            Ok(())
        });
    }

    /// Returns the time from each close to the slowest healthy gateway, at most what P8 allows.
    pub fn list_latencies(&self, epochs: Range<Epoch>) -> Vec<Duration> {
        let history = self.shared.history.lock();
        let find_latency = |epoch| {
            check_latency(&history, &self.shared.consortium, epoch..epoch + 1)
                .ok()?
                .into_iter()
                .max()
        };
        (epochs.start.0..epochs.end.0)
            .map(|it| find_latency(Epoch(it)).unwrap_or(RESULT_TIMEOUT))
            .collect()
    }

    /// Checks that each `window_length` consecutive ones of `epochs` include a published one.
    pub fn check_progress(&self, epochs: Range<Epoch>, window_length: usize) {
        self.run_checker("progress", |history, _| check_progress(history, epochs, window_length));
    }

    /// Checks that each epoch so far has failed, or has every healthy member.
    pub fn check_no_member_is_omitted(&self) {
        self.run_checker("completeness", |history, _| check_no_omission(history));
    }

    /// Until its acknowledgement, a submission is only in memory and at its gateway. Its loss breaks P1
    /// unless both a node and that gateway had a fault. It never excuses a failed healthy epoch.
    fn classify_share_losses(&self) {
        let History { share_losses, manifests, .. } = &mut *self.shared.history.lock();
        for (&epoch, loss) in share_losses {
            let period = self.shared.consortium.get_close_millis(epoch)..loss.unix_millis;
            let is_contributor = |member: &Name| {
                manifests.get_values(&epoch).iter().any(|manifest| manifest.contains_key(member))
            };
            let mut nodes = self.nodes.iter_by_group().flat_map(|(_, nodes)| nodes);
            loss.is_permitted = nodes.any(|node| node.had_fault_during(&period))
                && self.gateways.iter().any(|gateway| {
                    let member = &gateway.identity.name;
                    gateway.had_fault_during(&period)
                        && is_contributor(member)
                        && !loss.acknowledged_members.contains(member)
                });
            self.world.count_event("epochs with lost shares");
        }
    }

    fn run_checker(
        &self,
        promise: &str,
        check: impl FnOnce(&History, &Consortium) -> Result<(), String>,
    ) {
        if let Err(violation) = check(&self.shared.history.lock(), &self.get_consortium()) {
            self.world.report_violation(promise, violation);
        }
    }
}
