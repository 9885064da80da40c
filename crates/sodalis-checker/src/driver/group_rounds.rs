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
        let nodes = groups[self.next_group_index % groups.len()].clone();
        self.group_fault_count += 1;
        self.next_group_index += usize::from(!self.random.random_ratio(1, SPARE_FAULT_INTERVAL));
        create_faults(nodes, &[kind], interval_ms)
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
