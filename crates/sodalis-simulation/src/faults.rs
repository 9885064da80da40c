//! The faults that a scenario can inject into one machine.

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

    /// Returns whether the machine forgets data that it had synced.
    pub fn loses_synced_data(self) -> bool {
        matches!(self, Self::OldDisk | Self::EmptyDisk | Self::CorruptDisk)
    }

    /// Applies the fault for `duration`, then ends it. The process is running afterwards.
    pub async fn inject_into(self, machine: &Arc<Machine>, duration: Duration) {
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
            Self::Pause => conditions.is_paused = true,
            Self::LossyNetwork => {
                conditions.loss_probability = world.draw_number(0.01..0.2);
                conditions.reset_probability = conditions.loss_probability / 20.0;
                conditions.network_delay = world.draw_millis(0..=100);
            }
            Self::ClockJump => {
                conditions.clock_offset_millis += world.draw_item(&[HOUR_MILLIS, -HOUR_MILLIS]);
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
    let mut faults: Vec<_> = Fault::ALL.into_iter().filter(|_| world.draw_bool(0.5)).collect();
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
