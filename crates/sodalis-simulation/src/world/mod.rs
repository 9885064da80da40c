//! Simulated machines, disks, clocks and network, all driven by one seed on one thread.

mod disk;
mod file;
mod machine;
mod network;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sodalis_net::Caller;
use sodalis_protocol::{Name, Party};
use tokio::runtime::{Builder, RngSeed};
use tokio::sync::watch;
use tokio::time::Instant;

pub use disk::FileSystem;
pub use machine::{Conditions, Machine, Process};
pub use network::Exchange;

/// The true time at the start of every run.
pub const START_UNIX_MILLIS: u64 = 1_800_000_000_000;

type Observer = Box<dyn Fn(&Exchange) + Send + Sync>;

#[derive(Clone)]
pub struct World(Arc<WorldState>);

struct WorldState {
    start_time: Instant,
    random: Mutex<StdRng>,
    machines: Mutex<BTreeMap<String, Arc<Machine>>>,
    /// For each source and destination address, the number of partitions that block the link.
    blocked_links: watch::Sender<BTreeMap<(String, String), u32>>,
    observer: Mutex<Option<Observer>>,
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
}

/// Runs `scenario` in virtual time.
pub fn run_simulation(seed: u64, scenario: impl AsyncFnOnce(World)) -> RunReport {
    let runtime = Builder::new_current_thread()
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
            blocked_links: watch::Sender::default(),
            observer: Mutex::default(),
            trace: Mutex::default(),
            report: Mutex::default(),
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
            core: tokio::sync::Mutex::default(),
            program: Box::new(move |process| program(process).boxed()),
            process: Mutex::default(),
        });
        self.0.machines.lock().insert(machine.address.clone(), machine.clone());
        machine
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

    /// Blocks or reopens one direction of a link. Overlapping partitions are counted.
    pub fn set_link_blocked(&self, source: &Machine, destination: &Machine, is_blocked: bool) {
        self.0.blocked_links.send_modify(|links| {
            let count =
                links.entry((source.address.clone(), destination.address.clone())).or_default();
            *count = if is_blocked { *count + 1 } else { *count - 1 };
            links.retain(|_, count| *count > 0);
        });
    }

    fn is_link_blocked(&self, source: &Machine, destination: &Machine) -> bool {
        let links = self.0.blocked_links.borrow();
        !links.is_empty()
            && links.contains_key(&(source.address.clone(), destination.address.clone()))
    }

    async fn wait_until_link_is_open(&self, source: &Machine, destination: &Machine) {
        let link = (source.address.clone(), destination.address.clone());
        let _ = self.0.blocked_links.subscribe().wait_for(|links| !links.contains_key(&link)).await;
    }

    /// Calls `observer` for every answered request.
    pub fn set_observer(&self, observer: impl Fn(&Exchange) + Send + Sync + 'static) {
        *self.0.observer.lock() = Some(Box::new(observer));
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

    pub fn record_duration(&self, name: &'static str, duration: Duration) {
        self.0.report.lock().durations.push((name, duration));
    }
}
