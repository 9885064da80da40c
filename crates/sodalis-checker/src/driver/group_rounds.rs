//! The rounds in which a whole group fails.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::rounds::{Driver, PlannedFault, Round, create_faults};
use crate::history::FaultKind;

const GROUP_FAULTS: [FaultKind; 5] = [
    FaultKind::Kill,
    FaultKind::Pause,
    FaultKind::EmptyDisk,
    FaultKind::OldDisk,
    FaultKind::Restart,
];
/// The further faults of emulated machines.
const SITE_FAULTS: [FaultKind; 2] = [FaultKind::SitePartition, FaultKind::PowerLoss];
/// The faults of a group that keeps its data, of which the last two need emulated machines.
const INTACT_GROUP_FAULTS: [FaultKind; 5] = [
    FaultKind::Kill,
    FaultKind::Pause,
    FaultKind::Restart,
    FaultKind::SitePartition,
    FaultKind::PowerLoss,
];
const DEGRADATION_FAULTS: [FaultKind; 8] = [
    FaultKind::SlowLink,
    FaultKind::ClockJump,
    FaultKind::PacketLoss,
    FaultKind::FullDisk,
    FaultKind::LinkDelay,
    FaultKind::OneWayPartition,
    FaultKind::Starvation,
    FaultKind::CorruptDisk,
];
/// The further faults of `--fault-library`.
const SYNC_FAULTS: [FaultKind; 2] = [FaultKind::SlowDisk, FaultKind::HungDisk];
/// A group that has failed becomes the spare, so one round in this many repeats the previous group.
const SPARE_FAULT_INTERVAL: u32 = 5;

impl Driver {
    /// Gives every node of the next group the next kind of fault.
    pub(super) fn plan_group_fault(
        &mut self,
        groups: &[Vec<usize>],
        interval_ms: Range<u64>,
    ) -> BTreeMap<usize, PlannedFault> {
        let site_faults: &[_] = if self.has_machines { &SITE_FAULTS } else { &[] };
        let kinds = [&GROUP_FAULTS[..], site_faults].concat();
        let kind = kinds[self.group_fault_count % kinds.len()];
        self.group_fault_count += 1;
        create_faults(self.choose_next_group(groups), &[kind], interval_ms)
    }

    fn choose_next_group(&mut self, groups: &[Vec<usize>]) -> Vec<usize> {
        let nodes = groups[self.next_group_index % groups.len()].clone();
        self.next_group_index += usize::from(!self.random.random_ratio(1, SPARE_FAULT_INTERVAL));
        nodes
    }

    /// The fault lasts through at least one close.
    pub(super) fn plan_degraded_group(
        &mut self,
        groups: &[Vec<usize>],
        close_ms: u64,
    ) -> BTreeMap<usize, PlannedFault> {
        let sync_faults: &[_] = if self.has_fault_library { &SYNC_FAULTS } else { &[] };
        let kinds = [&DEGRADATION_FAULTS[..], sync_faults].concat();
        let kind = kinds[self.degraded_group_count % kinds.len()];
        self.degraded_group_count += 1;
        let Range { start, end } = self.choose_interval(Round::Group, close_ms);
        create_faults(self.choose_next_group(groups), &[kind], start..end + self.epoch_ms)
    }

    pub(super) fn plan_two_groups(
        &mut self,
        groups: &[Vec<usize>],
        close_ms: u64,
    ) -> BTreeMap<usize, PlannedFault> {
        let machine_kind_count = if self.has_machines { 0 } else { SITE_FAULTS.len() };
        let kinds = &INTACT_GROUP_FAULTS[..INTACT_GROUP_FAULTS.len() - machine_kind_count];
        let mut faults = BTreeMap::new();
        for nodes in groups.iter().choose_multiple(&mut self.random, 2) {
            let kind = kinds[self.random.random_range(0..kinds.len())];
            let interval_ms = self.choose_interval(Round::Group, close_ms);
            faults.extend(create_faults(nodes.clone(), &[kind], interval_ms));
        }
        faults
    }

    pub(super) fn plan_group_and_nodes(
        &mut self,
        groups: &[Vec<usize>],
        close_ms: u64,
    ) -> BTreeMap<usize, PlannedFault> {
        let node_ms = self.choose_interval(Round::NodeMachines, close_ms);
        let group_ms = self.choose_interval(Round::Group, close_ms);
        let group_ms = group_ms.start..group_ms.end.max(node_ms.end);
        let mut faults = self.plan_node_machines(groups, node_ms);
        faults.extend(self.plan_group_fault(groups, group_ms));
        faults
    }

    /// Kills another group's leader after the same close as the group's fault, or after the next.
    /// The group stays down until the leader is restarted.
    pub(super) fn plan_group_and_leader(
        &mut self,
        groups: &[Vec<usize>],
        close_ms: u64,
    ) -> Result<BTreeMap<usize, PlannedFault>> {
        let leader_close_ms = close_ms + self.epoch_ms * self.random.random_range(0..2);
        let leader_ms = self.choose_interval(Round::Leaders, leader_close_ms);
        let group_ms = self.choose_interval(Round::Group, close_ms);
        let mut faults =
            self.plan_group_fault(groups, group_ms.start..group_ms.end.max(leader_ms.end));
        let leaders = self.wait_for_leaders()?.into_iter();
        let leader = leaders.filter(|index| !faults.contains_key(index)).choose(&mut self.random);
        faults.extend(create_faults(leader, &[FaultKind::LeaderKill], leader_ms));
        Ok(faults)
    }
}
