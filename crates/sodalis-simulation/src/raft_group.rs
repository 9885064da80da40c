//! One Raft group by itself, which replicates a list of numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_consensus::{Replica, ReplicaConfig, StateMachine, Timeouts};
use sodalis_net::Caller;
use sodalis_protocol::{GroupId, Name, Party};
use tokio::time::sleep;

use crate::faults::inject_random_faults;
use crate::world::{Machine, Process, World};

const PARTY: Party = Party::Group(GroupId::A);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);

/// Every committed record, in order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History(pub Vec<u64>);

impl StateMachine for History {
    type Record = u64;

    const MAX_NODE_COUNT: usize = 48;

    fn apply(&mut self, record: u64) {
        self.0.push(record);
    }

    fn is_urgent(record: &u64) -> bool {
        record.is_multiple_of(8)
    }
}

pub struct RaftGroup {
    pub world: World,
    /// The first voters, then the learners.
    pub machines: Vec<Arc<Machine>>,
    observed: Arc<Observations>,
}

#[derive(Default)]
struct Observations {
    /// The replica of each running process.
    replicas: Mutex<BTreeMap<Name, Weak<Replica<History>>>>,
    /// The longest history that any replica has shown.
    longest_history: Mutex<Arc<History>>,
    may_lose_records: AtomicBool,
}

impl RaftGroup {
    /// Adds the machines `n000`, `n001` and so on, without starting them.
    pub fn new(world: &World, voter_count: usize, learner_count: usize) -> Self {
        let names: Vec<Name> = (0..voter_count + learner_count)
            .map(|index| format!("n{index:03}").parse().expect("the name is valid"))
            .collect();
        let voters = World::map_addresses(&names[..voter_count]);
        let observed = Arc::<Observations>::default();
        let add_machine = |name: Name| {
            let (voters, observed) = (voters.clone(), observed.clone());
            world.add_machine(PARTY, name, move |process| {
                run_replica(process, voters.clone(), observed.clone())
            })
        };
        Self {
            world: world.clone(),
            machines: names.into_iter().map(add_machine).collect(),
            observed,
        }
    }

    /// Starts every stopped process, and waits until all have caught up.
    pub async fn start_all(&self) -> Option<Duration> {
        self.machines.iter().for_each(Machine::start_process);
        let are_ready = || self.machines.iter().all(|machine| machine.is_ready());
        self.world.wait_until(RECOVERY_TIMEOUT, are_ready).await
    }

    pub fn get_replica(&self, index: usize) -> Option<Replica<History>> {
        let machine = &self.machines[index];
        machine.get_process()?;
        self.observed.replicas.lock().get(&machine.identity.name)?.upgrade().as_deref().cloned()
    }

    pub fn find_leader(&self) -> Option<usize> {
        (0..self.machines.len())
            .filter_map(|index| Some((self.get_replica(index)?.get_status(), index)))
            .filter(|(status, _)| status.is_leader)
            .max_by_key(|(status, _)| status.term)
            .map(|(_, index)| index)
    }

    pub fn collect_names(&self, indexes: impl IntoIterator<Item = usize>) -> BTreeSet<Name> {
        indexes.into_iter().map(|index| self.machines[index].identity.name.clone()).collect()
    }

    /// Proposes a new number on machine `index`, and returns whether it was acknowledged.
    pub async fn propose_record(&self, index: usize) -> bool {
        let record = self.world.draw_number(0..=u64::MAX);
        let Some(replica) = self.get_replica(index) else { return false };
        let Ok(history) = replica.propose_records(vec![record]).await else { return false };
        if !history.0.iter().rev().any(|&committed| committed == record) {
            self.world.report_violation("read-your-writes", format_args!("{record} is missing"));
        }
        self.observed.check_history(&self.world, history);
        self.world.count_event("acknowledged records");
        true
    }

    async fn propose_continuously(&self) {
        loop {
            sleep(self.world.draw_millis(0..=200)).await;
            self.propose_record(self.world.draw_number(0..self.machines.len())).await;
        }
    }

    /// Moves the voter roles between random machines, and keeps their number.
    async fn change_voters_continuously(&self, voter_count: usize) {
        loop {
            sleep(self.world.draw_millis(0..=5_000)).await;
            let machine_count = self.machines.len();
            let voters = rand::seq::index::sample(
                &mut *self.world.lock_random(),
                machine_count,
                voter_count,
            );
            if let Some(replica) = self.get_replica(self.world.draw_number(0..machine_count)) {
                let result = replica.set_voters(self.collect_names(voters)).await;
                tracing::warn!(?result, "changed the voters");
            }
        }
    }

    /// Checks that every replica catches up, commits, and ends with the whole history.
    pub async fn check_recovery(&self) {
        if self.start_all().await.is_none() {
            return self.world.report_violation("liveness", "a replica has not caught up");
        }
        for index in 0..self.machines.len() {
            if !self.propose_record(index).await {
                self.world
                    .report_violation("liveness", format_args!("machine {index} cannot commit"));
            }
        }
    }
}

impl Observations {
    /// Checks that of any two histories ever shown, one is a prefix of the other.
    fn check_history(&self, world: &World, history: Arc<History>) {
        if self.may_lose_records.load(Ordering::Relaxed) {
            return;
        }
        let mut longest = self.longest_history.lock();
        let common_length = longest.0.len().min(history.0.len());
        if longest.0[..common_length] != history.0[..common_length] {
            world.report_violation("agreement", "a committed record was lost or replaced");
            *longest = history;
        } else if history.0.len() > common_length {
            *longest = history;
        }
    }
}

pub fn create_replica_config(machine: &Machine, voters: BTreeMap<Name, String>) -> ReplicaConfig {
    let Caller { party, name } = machine.identity.clone();
    ReplicaConfig {
        party,
        name,
        address: machine.address.clone(),
        voters,
        voter_lookup: None,
        timeouts: Timeouts::default(),
    }
}

async fn run_replica(
    process: Arc<Process>,
    voters: BTreeMap<Name, String>,
    observed: Arc<Observations>,
) {
    let machine = &process.machine;
    let config = create_replica_config(machine, voters);
    let length_at_start = observed.longest_history.lock().0.len();
    let mut router = process.create_router();
    let replica = Replica::start_raft(
        process.clone(),
        process.create_client(),
        &mut router,
        config,
        History::default(),
    )
    .expect("the configuration is valid");
    process.serve_requests(router);
    let replica = Arc::new(replica);
    observed.replicas.lock().insert(machine.identity.name.clone(), Arc::downgrade(&replica));

    let (mut state, mut status) = (replica.watch_state(), replica.watch_status());
    loop {
        let history = state.read_state();
        let is_caught_up = status.borrow_and_update().is_caught_up;
        if is_caught_up && history.0.len() < length_at_start {
            machine.world.report_violation("catch-up", "a caught-up replica lacks earlier records");
        }
        process.set_ready(is_caught_up);
        observed.check_history(&machine.world, history);
        tokio::select! {
            _ = state.changed() => {}
            _ = status.changed() => {}
        }
    }
}

/// Random faults on every machine from the first start on, under load and membership changes.
pub async fn run_raft_scenario(world: World) {
    let voter_count = world.draw_item(&[3, 3, 5]);
    let group = RaftGroup::new(&world, voter_count, world.draw_number(0..=2));
    let changes_voters = world.draw_bool(0.5);
    group.machines.iter().for_each(Machine::start_process);
    tokio::select! {
        () = inject_random_faults(&group.machines, voter_count / 2, Duration::from_secs(60), &[3, 10, 40]) => {}
        _ = futures::future::join_all((0..4).map(|_| group.propose_continuously())) => {}
        () = group.change_voters_continuously(voter_count), if changes_voters => {}
    }
    group.check_recovery().await;
}

/// Any number of machines lose data. Records may be lost,
/// but all replicas must agree and commit again afterwards.
pub async fn run_raft_data_loss(world: World) {
    let group = RaftGroup::new(&world, world.draw_item(&[3, 3, 5]), world.draw_number(0..=2));
    group.observed.may_lose_records.store(true, Ordering::Relaxed);
    group.machines.iter().for_each(Machine::start_process);
    tokio::select! {
        () = inject_random_faults(&group.machines, usize::MAX, Duration::from_secs(60), &[3, 10, 40]) => {}
        _ = futures::future::join_all((0..4).map(|_| group.propose_continuously())) => {}
    }
    sleep(RECOVERY_TIMEOUT).await;
    group.observed.may_lose_records.store(false, Ordering::Relaxed);
    group.check_recovery().await;
}
