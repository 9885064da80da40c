//! Simulated machines, disks, clocks and network, all driven by one seed on one thread.

mod capacity;
mod disk;
mod file;
mod logging;
mod machine;
mod message_size;
mod network;
mod queueing;
mod task_spans;
mod transmission;
mod withholding;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sodalis_net::{Caller, Message};
use sodalis_protocol::{GroupSet, Name, Party};
use tokio::runtime::{Builder, RngSeed};
use tokio::sync::watch;
use tokio::time::Instant;

pub use capacity::Capacity;
pub use disk::{FileSystem, SimulatedDisk};
pub use machine::{Conditions, Machine, Process};
pub(crate) use network::FRAME_METHOD;
pub use network::{Envelope, Exchange, alter_body};
pub use withholding::Withholding;

/// The true time at the start of every run.
pub const START_UNIX_MILLIS: u64 = 1_800_000_000_000;

/// Between two parties of the reference cluster.
const REFERENCE_ROUND_TRIP_TIME: Duration = Duration::from_millis(20);

/// One epoch of the default length, from a close to the next.
pub const TRAFFIC_PERIOD: Duration = Duration::from_secs(10);

/// What each party has sent, by the index of the [`TRAFFIC_PERIOD`] and by method.
pub type TrafficLog = BTreeMap<(u64, Party), BTreeMap<&'static str, Traffic>>;

#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub call_count: usize,
    /// Requests and responses. A tunnel's bytes count once, for their origin.
    pub byte_count: usize,
}

#[derive(Clone, Copy, Default)]
struct LinkState {
    partition_count: u32,
    loss_probability: f64,
}

type Interceptor = Box<dyn Fn(&Envelope, &mut Message) -> Duration + Send + Sync>;
type Observer = Box<dyn Fn(&Exchange) + Send + Sync>;

#[derive(Clone)]
pub struct World(Arc<WorldState>);

struct WorldState {
    start_time: Instant,
    random: Mutex<StdRng>,
    machines: Mutex<BTreeMap<String, Arc<Machine>>>,
    capacity: OnceLock<Capacity>,
    groups: Mutex<GroupSet>,
    round_trip_time: Mutex<Duration>,
    /// By the indices of the source and the destination.
    links: watch::Sender<BTreeMap<(usize, usize), LinkState>>,
    traffic: Mutex<TrafficLog>,
    announcements: Mutex<message_size::AnnouncementLog>,
    observer: Mutex<Option<Observer>>,
    interceptor: Mutex<Option<Interceptor>>,
    trace: Mutex<DefaultHasher>,
    report: Mutex<RunReport>,
}

/// What one run found.
#[derive(Debug, Default, PartialEq)]
pub struct RunReport {
    pub seed: u64,
    /// Covers the time, source, destination and method of every request.
    pub trace_hash: u64,
    pub violations: Vec<String>,
    /// Named measurements in virtual time.
    pub durations: Vec<(&'static str, Duration)>,
    /// How often each named event occurred, which shows what the run covered.
    pub event_counts: BTreeMap<String, u64>,
    pub maxima: BTreeMap<String, usize>,
}

/// Runs `scenario` in virtual time.
pub fn run_simulation(seed: u64, scenario: impl AsyncFnOnce(World)) -> RunReport {
    logging::enable_logging();
    let runtime = task_spans::inherit_spans(&mut Builder::new_current_thread())
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime)
        .build()
        .expect("a runtime without I/O needs no resources");
    runtime.block_on(async {
        let world = World(Arc::new(WorldState {
            start_time: Instant::now(),
            random: Mutex::new(StdRng::seed_from_u64(seed)),
            machines: Mutex::default(),
            capacity: OnceLock::new(),
            groups: Mutex::new(GroupSet::THREE),
            round_trip_time: Mutex::new(REFERENCE_ROUND_TRIP_TIME),
            links: watch::Sender::default(),
            traffic: Mutex::default(),
            announcements: Mutex::default(),
            observer: Mutex::default(),
            interceptor: Mutex::default(),
            trace: Mutex::default(),
            report: Mutex::new(RunReport { seed, ..RunReport::default() }),
        }));
        tracing::error!(seed, "starting the simulation");
        scenario(world.clone()).await;
        let trace_hash = world.0.trace.lock().finish();
        let report = RunReport { seed, trace_hash, ..std::mem::take(&mut world.0.report.lock()) };
        // Machines, processes and routers refer to each other.
        world.0.observer.lock().take();
        let machines = std::mem::take(&mut *world.0.machines.lock());
        machines.values().for_each(|machine| machine.kill_process());
        tokio::time::sleep(Duration::from_secs(5)).await;
        report
    })
}

impl World {
    pub fn map_addresses(names: &[Name]) -> BTreeMap<Name, String> {
        names.iter().map(|name| (name.clone(), Self::get_address(name))).collect()
    }

    /// Returns the address of the machine `name`. It is only a key in the simulated network.
    pub fn get_address(name: &Name) -> String {
        format!("{name}.invalid:7400")
    }

    /// Adds a machine with an empty disk, on which `program` is not yet running.
    pub fn add_machine<F: Future<Output = ()> + Send + 'static>(
        &self,
        party: Party,
        name: Name,
        program: impl Fn(Arc<Process>) -> F + Send + Sync + 'static,
    ) -> Arc<Machine> {
        let machine = Arc::new(Machine {
            world: self.clone(),
            address: Self::get_address(&name),
            identity: Caller { party, name },
            file_system: Arc::default(),
            conditions: watch::Sender::default(),
            index: self.0.machines.lock().len(),
            queues: Mutex::default(),
            fault_periods: Mutex::default(),
            core: tokio::sync::Mutex::default(),
            port: tokio::sync::Mutex::default(),
            program: Box::new(move |process| program(process).boxed()),
            process: Mutex::default(),
        });
        self.0.machines.lock().insert(machine.address.clone(), machine.clone());
        machine
    }

    /// Sets the groups of the cluster that is started next. The default is three.
    pub fn set_groups(&self, groups: GroupSet) {
        *self.0.groups.lock() = groups;
    }

    pub fn get_groups(&self) -> GroupSet {
        *self.0.groups.lock()
    }

    pub fn list_machines(&self) -> Vec<Arc<Machine>> {
        self.0.machines.lock().values().cloned().collect()
    }

    fn find_machine(&self, address: &str) -> Option<Arc<Machine>> {
        self.0.machines.lock().get(address).cloned()
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.0.start_time.elapsed()
    }

    /// Returns the true time, from which each machine's clock is offset.
    pub fn get_unix_millis(&self) -> u64 {
        START_UNIX_MILLIS + self.get_elapsed_time().as_millis() as u64
    }

    /// Polls `condition` until it holds, and returns how long that took.
    pub async fn wait_until(
        &self,
        timeout: Duration,
        mut condition: impl FnMut() -> bool,
    ) -> Option<Duration> {
        let start_time = Instant::now();
        while !condition() {
            if start_time.elapsed() > timeout {
                return None;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Some(start_time.elapsed())
    }

    pub fn lock_random(&self) -> MutexGuard<'_, StdRng> {
        self.0.random.lock()
    }

    pub fn draw_number<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.lock_random().random_range(range)
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.lock_random().random_bool(probability)
    }

    pub fn draw_millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.draw_number(range))
    }

    /// Panics if `items` is empty.
    pub fn draw_item<T: Clone>(&self, items: &[T]) -> T {
        items.choose(&mut *self.lock_random()).expect("cannot draw from an empty list").clone()
    }

    /// Gives every machine `capacity`. Call it once, before the first message.
    pub fn set_capacity(&self, capacity: Capacity) {
        self.0.capacity.set(capacity).expect("the capacity was already in use");
    }

    pub fn get_capacity(&self) -> &Capacity {
        self.0.capacity.get_or_init(Capacity::default)
    }

    /// Sets the round-trip time between machines of different parties.
    pub fn set_round_trip_time(&self, round_trip_time: Duration) {
        *self.0.round_trip_time.lock() = round_trip_time;
    }

    fn get_round_trip_time(&self) -> Duration {
        *self.0.round_trip_time.lock()
    }

    /// Blocks or reopens one direction of a link. Overlapping partitions are counted.
    pub fn set_link_blocked(&self, source: &Machine, destination: &Machine, is_blocked: bool) {
        self.modify_link(source, destination, |link| match is_blocked {
            true => link.partition_count += 1,
            false => link.partition_count -= 1,
        });
    }

    /// Sets the share of the packets that one direction of a link loses.
    pub fn set_link_loss(&self, source: &Machine, destination: &Machine, probability: f64) {
        self.modify_link(source, destination, |link| link.loss_probability = probability);
    }

    fn modify_link(
        &self,
        source: &Machine,
        destination: &Machine,
        modify: impl FnOnce(&mut LinkState),
    ) {
        let key = (source.index, destination.index);
        self.0.links.send_modify(|links| modify(links.entry(key).or_default()));
    }

    fn get_link_state(&self, source: &Machine, destination: &Machine) -> LinkState {
        self.0.links.borrow().get(&(source.index, destination.index)).copied().unwrap_or_default()
    }

    async fn wait_until_link_is_open(&self, source: &Machine, destination: &Machine) {
        while self.get_link_state(source, destination).partition_count > 0 {
            let _ = self.0.links.subscribe().changed().await;
        }
    }

    fn count_traffic(
        &self,
        sender: &Machine,
        method: &'static str,
        call_count: usize,
        byte_count: usize,
    ) {
        let period_index = self.get_elapsed_time().as_secs() / TRAFFIC_PERIOD.as_secs();
        let mut traffic = self.0.traffic.lock();
        let by_method = traffic.entry((period_index, sender.identity.party.clone())).or_default();
        let total = by_method.entry(method).or_default();
        total.call_count += call_count;
        total.byte_count += byte_count;
    }

    pub fn get_traffic(&self) -> TrafficLog {
        self.0.traffic.lock().clone()
    }

    /// Calls `observer` for every answered request.
    pub fn set_observer(&self, observer: impl Fn(&Exchange) + Send + Sync + 'static) {
        *self.0.observer.lock() = Some(Box::new(observer));
    }

    /// Lets `interceptor` change every message before it leaves, and return how long it is held back.
    /// The observer sees the original.
    pub fn set_interceptor(
        &self,
        interceptor: impl Fn(&Envelope, &mut Message) -> Duration + Send + Sync + 'static,
    ) {
        *self.0.interceptor.lock() = Some(Box::new(interceptor));
    }

    async fn intercept_message(&self, envelope: Envelope<'_>, mut message: Message) -> Message {
        let delay = self.0.interceptor.lock().as_ref().map(|it| it(&envelope, &mut message));
        if let Some(delay) = delay.filter(|delay| !delay.is_zero()) {
            tokio::time::sleep(delay).await;
        }
        message
    }

    fn observe_exchange(&self, exchange: &Exchange) {
        if let Some(observer) = &*self.0.observer.lock() {
            observer(exchange);
        }
    }

    fn record_event(&self, event: &impl Hash) {
        (self.get_elapsed_time(), event).hash(&mut *self.0.trace.lock());
    }

    /// Records that the system broke `promise`, which fails the run.
    pub fn report_violation(&self, promise: &str, description: impl std::fmt::Display) {
        let violation = format!("{promise} at {:?}: {description}", self.get_elapsed_time());
        tracing::error!(violation);
        self.0.report.lock().violations.push(violation);
    }

    pub fn count_event(&self, name: impl ToString) {
        *self.0.report.lock().event_counts.entry(name.to_string()).or_default() += 1;
    }

    pub fn record_maximum(&self, name: String, value: usize) {
        let mut report = self.0.report.lock();
        let maximum = report.maxima.entry(name).or_default();
        *maximum = value.max(*maximum);
    }

    pub fn get_seed(&self) -> u64 {
        self.0.report.lock().seed
    }

    pub fn record_duration(&self, name: &'static str, duration: Duration) {
        self.0.report.lock().durations.push((name, duration));
    }
}
