//! The faults of each round, and their times.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use super::machine_rounds::MACHINE_FAULTS;
use super::new_version::Operators;
use super::plan::{MAX_LEAD_MS, choose_interval_near_close};
use super::process::ManagedProcess;
use crate::history::{FaultKind, Recorder};

pub const PROCESS_FAULTS: [FaultKind; 6] = [
    FaultKind::Kill,
    FaultKind::OldDisk,
    FaultKind::Pause,
    FaultKind::EmptyDisk,
    FaultKind::CorruptDisk,
    FaultKind::Restart,
];
/// Added to the choices for gateways and collectors: a process that keeps its state but misses the
/// close is the one that can move a vote.
pub const DELAY_FAULTS: [FaultKind; 4] =
    [FaultKind::Pause, FaultKind::Pause, FaultKind::Pause, FaultKind::Starvation];
pub const MEMBER_FAULT_COUNT: usize = 2;
const HOUR_MS: i64 = 3_600_000;

/// Faults that overlap. The next round starts when all processes are healthy.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Round {
    /// Kills the leader of each group
    Leaders,
    /// Kills, pauses or damages the disk of one node in each group
    Nodes,
    /// The same, for one gateway
    Gateway,
    /// The same or starvation, around the close, for two gateways or separate collectors. With
    /// `--namespaces`, also any fault of their machines
    Members,
    /// Pauses two gateways across the close, so that they take the late slot
    LateSlot,
    /// Kills all but four gateways for two epochs
    MostGateways,
    /// Kills or pauses all but one node of a group
    Majority,
    /// Kills, stops or pauses each group in turn, which returns with intact, old or empty disks. With
    /// `--namespaces`, also cuts off its site or cuts its power
    Group,
    /// The same, and kills the leader of another group meanwhile
    GroupAndLeader,
    /// The same as `group`, and the other three operators submit a configuration version meanwhile
    GroupAndVersion,
    /// The same as `group`, with the faults of `members` around the same close
    GroupAndMembers,
    /// The same as `group`, with the faults of `node-machines` in the other groups
    GroupAndNodes,
    /// The same as `group`. Every gateway reloads a changed file meanwhile, one of them on a full disk
    GroupAndReload,
    /// All nodes of one group have a slow or lossy link, too little CPU time, a full or corrupt disk, or
    /// wrong clocks. With `--fault-library`, also a slow or hung disk
    DegradedGroup,
    /// Kills, stops or pauses two groups, which keep their disks. With `--namespaces`, also cuts off
    /// their sites or cuts their power
    TwoGroups,
    /// Has one gateway upload after the seal, and stalls the sync of the result until it has an answer
    Stragglers,
    /// Cuts the power of all nodes, between the receipts and the result
    PowerLoss,
    /// In each group, one follower misses the receipts, a second loses its disk, and the leader
    /// restarts last
    LostCopy,
    /// Any fault of the process, disk, power, network or clock of one node in each group
    NodeMachines,
    /// The same, and for one to five gateways
    AllMachines,
    /// Cuts the power of a group, and replaces one of its nodes
    Site,
    /// Cuts the power of all nodes and gateways
    Blackout,
    /// Lets one epoch pass without a fault
    Idle,
    /// Pauses one node in each group, and two gateways or separate collectors, for under 0.9 s around a close
    ShortPauses,
    /// Delays one direction or both of a node's link, and of two gateways' or separate collectors'
    LinkDelays,
    /// Restarts as many with wrong clocks, which are corrected after three to five epochs
    WrongClocks,
    /// The clock of one node in each group is days outside the validity of the certificates
    DistantClocks,
    /// All clocks of two groups are an hour ahead, for three to five epochs
    ClocksAhead,
    /// One node in each group has a slow listening port, a delayed link, or a slow or hung disk
    SlowNodes,
    /// Starts a configuration version while one node in each group and one gateway have full disks
    NewVersion,
}

impl Round {
    pub fn needs_namespaces(self) -> bool {
        use Round::{AllMachines, Blackout, LinkDelays, NewVersion, NodeMachines, Site};
        matches!(self, NodeMachines | AllMachines | Site | Blackout | LinkDelays | NewVersion)
            || matches!(self, Self::DistantClocks | Self::ClocksAhead | Self::GroupAndVersion)
            || matches!(self, Self::GroupAndNodes | Self::GroupAndReload | Self::DegradedGroup)
    }
}

pub struct PlannedFault {
    pub kind: FaultKind,
    /// From the start until the repair.
    interval_ms: Range<u64>,
}

pub struct Driver {
    pub processes: Vec<ManagedProcess>,
    pub recorder: Arc<Recorder>,
    pub random: StdRng,
    pub epoch_ms: u64,
    pub max_seal_deadline_ms: u64,
    pub max_downtime_ms: u64,
    pub max_offset_ms: u64,
    pub group_names: Vec<&'static str>,
    pub node_fault_count: usize,
    pub group_fault_count: usize,
    pub degraded_group_count: usize,
    pub next_group_index: usize,
    pub operators: Operators,
    pub has_machines: bool,
    pub has_fault_library: bool,
}

impl Driver {
    pub fn run_round(&mut self, round: Round) -> Result<()> {
        let close_ms = self.recorder.get_time_ms().next_multiple_of(self.epoch_ms);
        let gateways = self.list_indices(None);
        let groups = self.list_groups();
        let faults = match round {
            Round::Leaders => {
                let interval_ms = self.choose_interval(round, close_ms);
                create_faults(self.wait_for_leaders()?, &[FaultKind::LeaderKill], interval_ms)
            }
            Round::Nodes => {
                let interval_ms = self.choose_interval(round, close_ms);
                let mut kinds = PROCESS_FAULTS;
                kinds.rotate_left(self.node_fault_count % PROCESS_FAULTS.len());
                self.node_fault_count += groups.len();
                let nodes = groups
                    .into_iter()
                    .filter_map(|nodes| nodes.into_iter().choose(&mut self.random));
                create_faults(nodes, &kinds, interval_ms)
            }
            Round::Gateway => {
                let interval_ms = self.choose_interval(round, close_ms);
                let gateway = gateways.into_iter().choose_multiple(&mut self.random, 1);
                let kind = PROCESS_FAULTS.into_iter().choose_multiple(&mut self.random, 1);
                create_faults(gateway, &kind, interval_ms)
            }
            Round::Members => self.plan_members(self.get_close_after_lead_ms()),
            Round::LateSlot => {
                let close_ms = close_ms + self.epoch_ms;
                let gateways = gateways.into_iter().take(MEMBER_FAULT_COUNT);
                create_faults(gateways, &[FaultKind::Pause], close_ms - 50..close_ms + 450)
            }
            Round::MostGateways => {
                let interval_ms = self.choose_interval(round, close_ms);
                create_faults(gateways.into_iter().skip(4), &[FaultKind::Kill], interval_ms)
            }
            Round::Majority => {
                let interval_ms = self.choose_interval(round, close_ms);
                let nodes = groups.into_iter().choose(&mut self.random).unwrap_or_default();
                let count = nodes.len() - 1;
                let nodes = nodes.into_iter().choose_multiple(&mut self.random, count);
                let kinds = [FaultKind::Kill, FaultKind::Pause];
                let kind = kinds.into_iter().choose_multiple(&mut self.random, 1);
                create_faults(nodes, &kind, interval_ms)
            }
            Round::Group => {
                let interval_ms = self.choose_interval(round, close_ms);
                self.plan_group_fault(&groups, interval_ms)
            }
            Round::GroupAndLeader => self.plan_group_and_leader(&groups, close_ms)?,
            Round::GroupAndVersion => return self.run_group_and_version(&groups, close_ms),
            Round::GroupAndMembers => {
                let close_ms = self.get_close_after_lead_ms();
                let interval_ms = self.choose_interval(Round::Group, close_ms);
                let mut faults = self.plan_group_fault(&groups, interval_ms);
                faults.extend(self.plan_members(close_ms));
                faults
            }
            Round::GroupAndNodes => self.plan_group_and_nodes(&groups, close_ms),
            Round::GroupAndReload => return self.run_group_and_reload(&groups, close_ms),
            Round::DegradedGroup => self.plan_degraded_group(&groups, close_ms),
            Round::TwoGroups => self.plan_two_groups(&groups, close_ms),
            Round::NodeMachines => {
                let interval_ms = self.choose_interval(round, close_ms);
                self.plan_node_machines(&groups, interval_ms)
            }
            Round::AllMachines => {
                let interval_ms = self.choose_interval(round, close_ms);
                let mut faults = self.plan_node_machines(&groups, interval_ms);
                let interval_ms = self.choose_interval(round, close_ms);
                faults.extend(self.plan_gateway_machines(gateways, interval_ms));
                faults
            }
            Round::Site => {
                let interval_ms = self.choose_interval(round, close_ms);
                self.plan_site(&groups, interval_ms)
            }
            Round::Blackout => {
                let interval_ms = self.choose_interval(round, close_ms);
                create_faults(0..self.processes.len(), &[FaultKind::PowerLoss], interval_ms)
            }
            Round::Idle => {
                self.recorder.sleep_until(self.recorder.get_time_ms() + self.epoch_ms);
                return Ok(());
            }
            Round::ShortPauses => self.plan_short_pauses(&groups),
            Round::LinkDelays => self.plan_time_faults(&groups, FaultKind::LinkDelay),
            Round::WrongClocks => {
                let faults = self.plan_time_faults(&groups, FaultKind::ClockJump);
                return self.apply_plan(&faults, |process, _, repair_ms, recorder| {
                    process.restart_with_wrong_clock(repair_ms, recorder)
                });
            }
            Round::DistantClocks => {
                let nodes = self.choose_nodes(&groups);
                create_faults(nodes, &[FaultKind::DistantClock], self.choose_long_interval())
            }
            Round::ClocksAhead => {
                let nodes = groups.into_iter().choose_multiple(&mut self.random, 2).concat();
                let faults =
                    create_faults(nodes, &[FaultKind::ClockJump], self.choose_long_interval());
                return self.apply_plan(&faults, |process, _, repair_ms, recorder| {
                    process.step_clock(HOUR_MS, repair_ms, recorder)
                });
            }
            Round::SlowNodes => self.plan_slow_nodes(&groups),
            Round::NewVersion => return self.run_new_version(&groups),
            Round::Stragglers => return self.run_stragglers(),
            Round::PowerLoss => return self.run_power_loss(),
            Round::LostCopy => return self.run_lost_copy(),
        };
        self.inject_faults(&faults)
    }

    pub(super) fn inject_faults(&mut self, faults: &BTreeMap<usize, PlannedFault>) -> Result<()> {
        self.apply_plan(faults, ManagedProcess::inject_fault)
    }

    /// Calls `inject` at the start of each fault, with its kind and the time of its repair.
    fn apply_plan(
        &mut self,
        faults: &BTreeMap<usize, PlannedFault>,
        inject: impl Fn(&mut ManagedProcess, FaultKind, u64, &Recorder) -> Result<()> + Sync,
    ) -> Result<()> {
        let indices: Vec<_> = faults.keys().copied().collect();
        self.run_in_parallel(&indices, |index, process, recorder| {
            let PlannedFault { kind, interval_ms } = &faults[&index];
            recorder.sleep_until(interval_ms.start);
            inject(process, *kind, interval_ms.end, recorder)
        })
    }

    /// Calls `action` for each process in `indices`, on a thread of its own.
    pub(super) fn run_in_parallel(
        &mut self,
        indices: &[usize],
        action: impl Fn(usize, &mut ManagedProcess, &Recorder) -> Result<()> + Sync,
    ) -> Result<()> {
        let (action, recorder) = (&action, &*self.recorder);
        thread::scope(|scope| {
            let threads: Vec<_> = (self.processes.iter_mut().enumerate())
                .filter(|(index, _)| indices.contains(index))
                .map(|(index, process)| {
                    scope.spawn(move || {
                        action(index, process, recorder).with_context(|| {
                            format!("cannot inject a fault into {}", process.process.name)
                        })
                    })
                })
                .collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("fault thread panicked"))
        })
    }

    /// Returns the first close that a fault can still precede by `MAX_LEAD_MS`.
    fn get_close_after_lead_ms(&self) -> u64 {
        (self.recorder.get_time_ms() + MAX_LEAD_MS).next_multiple_of(self.epoch_ms)
    }

    fn plan_members(&mut self, close_ms: u64) -> BTreeMap<usize, PlannedFault> {
        let machine_faults: &[_] = if self.has_machines { &MACHINE_FAULTS } else { &[] };
        let kinds = [&PROCESS_FAULTS[..], &DELAY_FAULTS, machine_faults].concat();
        let indices = self.choose_member_processes();
        let plan_fault = |index| {
            let kind = kinds[self.random.random_range(0..kinds.len())];
            let interval_ms = choose_interval_near_close(&mut self.random, close_ms, self.epoch_ms);
            (index, PlannedFault { kind, interval_ms })
        };
        indices.into_iter().map(plan_fault).collect()
    }

    /// Most faults hit the upload, the seal, the evaluation or the endorsement, which follow the
    /// close.
    pub(super) fn choose_interval(&mut self, round: Round, close_ms: u64) -> Range<u64> {
        let offset_range_ms =
            if self.random.random_ratio(3, 4) { 100..self.max_offset_ms } else { 0..self.epoch_ms };
        let start_ms = close_ms + self.random.random_range(offset_range_ms);
        let downtime_ms = match round {
            Round::MostGateways => 2 * self.epoch_ms,
            Round::Majority => 6 * self.random.random_range(0..=self.max_downtime_ms),
            // These faults last through the next close.
            Round::NodeMachines | Round::AllMachines if self.random.random_ratio(1, 6) => {
                self.epoch_ms + self.random.random_range(0..=self.max_downtime_ms)
            }
            Round::Group if self.random.random_ratio(1, 3) => {
                self.epoch_ms + self.random.random_range(0..=self.max_downtime_ms)
            }
            _ => self.random.random_range(0..=self.max_downtime_ms),
        };
        start_ms..start_ms + downtime_ms
    }

    /// Returns the indices of the nodes of each group.
    pub(super) fn list_groups(&self) -> Vec<Vec<usize>> {
        self.group_names.iter().map(|group| self.list_indices(Some(group))).collect()
    }

    /// Returns the indices of the nodes of `group`, or else of the gateways.
    pub(super) fn list_indices(&self, group: Option<&str>) -> Vec<usize> {
        let is_selected = |&index: &usize| {
            let process = &self.processes[index].process;
            process.group.as_deref() == group && process.role != "collector"
        };
        (0..self.processes.len()).filter(is_selected).collect()
    }
}

/// Assigns `kinds` to the processes in rotation.
pub fn create_faults(
    process_indices: impl IntoIterator<Item = usize>,
    kinds: &[FaultKind],
    interval_ms: Range<u64>,
) -> BTreeMap<usize, PlannedFault> {
    let create_fault =
        |(index, &kind)| (index, PlannedFault { kind, interval_ms: interval_ms.clone() });
    process_indices.into_iter().zip(kinds.iter().cycle()).map(create_fault).collect()
}
