//! The faults that a scenario can inject into one machine, or into the links between machines.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::world::{Conditions, FileSystem, Machine, World};

const HOUR_MILLIS: i64 = 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill,
    PowerLoss,
    /// A power loss between two disk operations of one job.
    PowerLossDuringWrite,
    /// A restart from a backup that is a few seconds old.
    OldDisk,
    EmptyDisk,
    CorruptDisk,
    FullDisk,
    SlowDisk,
    Pause,
    /// Blocks both directions of all links.
    Isolation,
    /// Blocks what the machine sends, or what it receives.
    OneWayIsolation,
    /// Blocks random directions of random links.
    PartialPartition,
    /// Loss, resets and delay.
    LossyNetwork,
    /// The wall clock jumps by an hour, either way, and later back.
    ClockJump,
    /// The same by 3 or 800 days, which is beyond the validity of a certificate.
    DistantClock,
    /// Each job that starts during the fault takes 20 s.
    HungDisk,
    /// Only the listening port is slow, from mild to nearly dead.
    SlowPort,
    /// With a value in the unit of its kind.
    Slow(Slowness, f64),
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Slowness {
    /// In Mbit/s, each way.
    LinkRate,
    /// In milliseconds, each way.
    Delay,
    /// In percent of the packets, each way.
    Loss,
    /// In percent of the CPU that remains.
    Cpu,
    /// In milliseconds for each job.
    Disk,
}

impl Slowness {
    /// Returns the value at `severity`, from 0 for mild to 1 for nearly dead, on a logarithmic scale.
    pub fn interpolate_value(self, severity: f64) -> f64 {
        let (mild, nearly_dead): (f64, f64) = match self {
            Self::LinkRate => (500.0, 0.5),
            Self::Delay => (2.0, 3_000.0),
            Self::Loss => (0.5, 70.0),
            Self::Cpu => (50.0, 0.2),
            Self::Disk => (5.0, 8_000.0),
        };
        (10.0 * mild * (nearly_dead / mild).powf(severity)).round() / 10.0
    }

    fn apply_value(self, value: f64, conditions: &mut Conditions) {
        match self {
            Self::LinkRate => conditions.link_mbit_per_second = Some(value),
            Self::Delay => conditions.network_delay = Duration::from_secs_f64(value / 1000.0),
            Self::Loss => conditions.loss_probability = value / 100.0,
            Self::Cpu => conditions.cpu_competitor_count = (100.0 / value - 1.0).round() as u32,
            Self::Disk => conditions.disk_delay = Duration::from_secs_f64(value / 1000.0),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum LinkFault {
    Partition,
    /// In percent of the packets.
    Loss(f64),
}

impl LinkFault {
    /// Applies the fault to both directions of every link from `left` to `right`, for `duration`.
    pub async fn inject_between(
        self,
        left: &[Arc<Machine>],
        right: &[Arc<Machine>],
        duration: Duration,
    ) {
        let (world, names) = (&left[0].world, [left, right].map(|side| &side[0].identity.name));
        tracing::warn!(fault = ?self, first_machines = ?names, ?duration, "injecting");
        world.count_event("faults");
        let set_active = |is_active: bool| {
            let links = left.iter().flat_map(|a| right.iter().flat_map(move |b| [(a, b), (b, a)]));
            links.for_each(|(source, target)| match self {
                Self::Partition => world.set_link_blocked(source, target, is_active),
                Self::Loss(percent) => {
                    world.set_link_loss(source, target, f64::from(is_active) * percent / 100.0)
                }
            });
        };
        set_active(true);
        sleep(duration).await;
        set_active(false);
    }
}

impl Fault {
    pub const ALL: [Self; 14] = [
        Self::Kill,
        Self::PowerLoss,
        Self::PowerLossDuringWrite,
        Self::OldDisk,
        Self::EmptyDisk,
        Self::CorruptDisk,
        Self::FullDisk,
        Self::SlowDisk,
        Self::Pause,
        Self::Isolation,
        Self::OneWayIsolation,
        Self::PartialPartition,
        Self::LossyNetwork,
        Self::ClockJump,
    ];

    /// Returns each kind of slow fault, with a random severity.
    pub fn draw_slow_faults(world: &World) -> Vec<Self> {
        let kinds = <Slowness as clap::ValueEnum>::value_variants().iter();
        kinds
            .map(|&kind| Self::Slow(kind, kind.interpolate_value(world.draw_number(0.0..=1.0))))
            .collect()
    }

    /// Returns every kind of fault.
    pub fn draw_all_faults(world: &World) -> Vec<Self> {
        Self::ALL.into_iter().chain(Self::draw_slow_faults(world)).collect()
    }

    /// Returns whether the machine forgets data that it had synced.
    pub fn loses_synced_data(self) -> bool {
        matches!(self, Self::OldDisk | Self::EmptyDisk | Self::CorruptDisk)
    }

    /// Applies the fault for `duration`, then ends it. The process is running afterwards.
    pub async fn inject_into(self, machine: &Arc<Machine>, duration: Duration) {
        let index = machine.fault_periods.lock().len();
        machine.fault_periods.lock().push(machine.world.get_unix_millis()..u64::MAX);
        self.apply_and_end(machine, duration).await;
        machine.fault_periods.lock()[index].end = machine.world.get_unix_millis();
    }

    async fn apply_and_end(self, machine: &Arc<Machine>, duration: Duration) {
        let world = &machine.world;
        tracing::warn!(fault = ?self, machine = %machine.identity.name, ?duration, "injecting");
        world.count_event("faults");
        match self {
            Self::Kill => machine.kill_process(),
            Self::PowerLoss => machine.cut_power(),
            Self::PowerLossDuringWrite => {
                machine.file_system.lock().operations_until_crash = Some(world.draw_number(0..30));
                if let Some(process) = machine.get_process() {
                    let _ =
                        tokio::time::timeout(Duration::from_secs(10), process.exited.cancelled())
                            .await;
                }
                machine.cut_power();
            }
            Self::OldDisk => {
                let backup = machine.file_system.lock().take_backup();
                sleep(world.draw_millis(0..=12_000)).await;
                machine.cut_power();
                *machine.file_system.lock() = backup;
            }
            Self::EmptyDisk => {
                machine.cut_power();
                *machine.file_system.lock() = FileSystem::default();
            }
            Self::CorruptDisk => {
                machine.cut_power();
                machine.file_system.lock().corrupt_files(&mut *world.lock_random());
            }
            _ => return self.degrade_machine(machine, duration).await,
        }
        sleep(duration).await;
        machine.start_process();
        tracing::warn!(machine = %machine.identity.name, "restarted");
    }

    /// Applies a fault that leaves the process running.
    async fn degrade_machine(self, machine: &Arc<Machine>, duration: Duration) {
        let world = &machine.world;
        let original = machine.conditions.borrow().clone();
        machine.conditions.send_modify(|conditions| self.degrade_conditions(world, conditions));
        machine.file_system.lock().is_full = self == Self::FullDisk;
        let links = self.draw_blocked_links(machine);
        links.iter().for_each(|(source, target)| world.set_link_blocked(source, target, true));
        sleep(duration).await;
        links.iter().for_each(|(source, target)| world.set_link_blocked(source, target, false));
        machine.file_system.lock().is_full = false;
        machine.conditions.send_replace(original);
        tracing::warn!(machine = %machine.identity.name, "healed");
    }

    fn degrade_conditions(self, world: &World, conditions: &mut Conditions) {
        match self {
            Self::SlowDisk => conditions.disk_delay = world.draw_millis(50..=500),
            Self::Slow(kind, value) => kind.apply_value(value, conditions),
            Self::Pause => conditions.is_paused = true,
            Self::LossyNetwork => {
                conditions.loss_probability = world.draw_number(0.01..0.2);
                conditions.reset_probability = conditions.loss_probability / 20.0;
                conditions.network_delay = world.draw_millis(0..=100);
            }
            Self::ClockJump => {
                conditions.clock_offset_millis += world.draw_item(&[HOUR_MILLIS, -HOUR_MILLIS]);
            }
            Self::DistantClock => {
                conditions.clock_offset_millis += world.draw_item(&[-3, 800]) * 24 * HOUR_MILLIS;
            }
            Self::HungDisk => conditions.disk_delay = Duration::from_secs(20),
            Self::SlowPort => {
                let rate = Slowness::LinkRate.interpolate_value(world.draw_number(0.0..=1.0));
                conditions.port_mbit_per_second = Some(rate);
            }
            _ => {}
        }
    }

    fn draw_blocked_links(self, machine: &Arc<Machine>) -> Vec<(Arc<Machine>, Arc<Machine>)> {
        let world = &machine.world;
        let probabilities = match self {
            Self::Isolation => [1.0, 1.0],
            Self::OneWayIsolation => world.draw_item(&[[1.0, 0.0], [0.0, 1.0]]),
            Self::PartialPartition => [0.3, 0.3],
            _ => return Vec::new(),
        };
        (world.list_machines().into_iter())
            .filter(|other| !Arc::ptr_eq(other, machine))
            .flat_map(|other| {
                [(machine.clone(), other.clone()), (other, machine.clone())]
                    .into_iter()
                    .zip(probabilities)
            })
            .filter_map(|(link, probability)| world.draw_bool(probability).then_some(link))
            .collect()
    }
}

/// Injects overlapping random faults into `machines` for `duration`, and returns when all have
/// ended. At most `max_data_loss_count` machines have lost data without having caught up again.
/// One of `max_gap_seconds` bounds the time between two faults of a machine.
pub async fn inject_random_faults(
    machines: &[Arc<Machine>],
    max_data_loss_count: usize,
    duration: Duration,
    max_gap_seconds: &[u64],
) {
    let world = &machines[0].world;
    let end_time = world.get_elapsed_time() + duration;
    // Each run has its own mix, so that rare combinations are frequent in some runs.
    let mut faults: Vec<_> =
        Fault::draw_all_faults(world).into_iter().filter(|_| world.draw_bool(0.5)).collect();
    faults.push(Fault::PowerLoss);
    let max_gap_millis = world.draw_item(max_gap_seconds) * 1000;
    let machines_with_lost_data = parking_lot::Mutex::new(Vec::<Arc<Machine>>::new());
    let inject_faults = async |machine: &Arc<Machine>| {
        loop {
            let gap = world.draw_millis(0..=max_gap_millis);
            if world.get_elapsed_time() + gap > end_time {
                return;
            }
            sleep(gap).await;
            let fault = world.draw_item(&faults);
            {
                let mut lost = machines_with_lost_data.lock();
                let has_recovered = machine.is_ready() || fault.loses_synced_data();
                lost.retain(|other| !(has_recovered && Arc::ptr_eq(other, machine)));
                if fault.loses_synced_data() {
                    if lost.len() >= max_data_loss_count {
                        continue;
                    }
                    lost.push(machine.clone());
                }
            }
            let max_millis = world.draw_item(&[20, 1_000, 8_000]);
            fault.inject_into(machine, world.draw_millis(0..=max_millis)).await;
        }
    };
    futures::future::join_all(machines.iter().map(inject_faults)).await;
}
