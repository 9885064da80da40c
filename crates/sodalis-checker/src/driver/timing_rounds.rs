//! The rounds whose faults can move a vote, or leave a node running without doing its work.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::rounds::{Driver, MEMBER_FAULT_COUNT, PlannedFault, create_faults};
use crate::history::FaultKind;

const SHORT_PAUSE_MS: Range<u64> = 50..900;
const SLOW_NODE_FAULTS: [FaultKind; 5] = [
    FaultKind::SlowPort,
    FaultKind::SlowPort,
    FaultKind::SlowDisk,
    FaultKind::HungDisk,
    FaultKind::LinkDelay,
];

impl Driver {
    /// Each pause starts between its longest duration before a close and the end of the uploads.
    pub(super) fn plan_short_pauses(
        &mut self,
        groups: &[Vec<usize>],
    ) -> BTreeMap<usize, PlannedFault> {
        let now_ms = self.recorder.get_time_ms();
        let close_ms = (now_ms + SHORT_PAUSE_MS.end).next_multiple_of(self.epoch_ms);
        let mut faults = BTreeMap::new();
        for index in [self.choose_nodes(groups), self.choose_member_processes()].concat() {
            let start_ms = self.random.random_range(close_ms - SHORT_PAUSE_MS.end..close_ms + 300);
            let interval_ms = start_ms..start_ms + self.random.random_range(SHORT_PAUSE_MS);
            faults.extend(create_faults([index], &[FaultKind::Pause], interval_ms));
        }
        faults
    }

    /// Applies `kind` to one node and to `MEMBER_FAULT_COUNT` gateways or separate collectors.
    pub(super) fn plan_time_faults(
        &mut self,
        groups: &[Vec<usize>],
        kind: FaultKind,
    ) -> BTreeMap<usize, PlannedFault> {
        let mut indices = self.choose_member_processes();
        indices.extend(self.choose_nodes(groups).choose(&mut self.random));
        let create_fault = |index| create_faults([index], &[kind], self.choose_long_interval());
        indices.into_iter().flat_map(create_fault).collect()
    }

    pub(super) fn plan_slow_nodes(
        &mut self,
        groups: &[Vec<usize>],
    ) -> BTreeMap<usize, PlannedFault> {
        let kinds: Vec<_> =
            SLOW_NODE_FAULTS.choose_multiple(&mut self.random, groups.len()).copied().collect();
        create_faults(self.choose_nodes(groups), &kinds, self.choose_long_interval())
    }

    /// Chooses one node of each group: its leader in at least a third of the cases.
    pub(super) fn choose_nodes(&mut self, groups: &[Vec<usize>]) -> Vec<usize> {
        let choose_node = |nodes: &Vec<usize>| {
            let node = nodes.choose(&mut self.random);
            let is_leader_chosen = self.random.random_ratio(1, 3);
            let mut leaders = nodes.iter().filter(|&&index| self.processes[index].is_leader());
            if is_leader_chosen { leaders.next().or(node) } else { node }.copied()
        };
        groups.iter().filter_map(choose_node).collect()
    }

    pub(super) fn choose_member_processes(&mut self) -> Vec<usize> {
        (0..self.processes.len())
            .filter(|&index| self.processes[index].process.group.is_none())
            .choose_multiple(&mut self.random, MEMBER_FAULT_COUNT)
    }

    /// Returns a time that starts within an epoch from now, and lasts for three to five epochs.
    pub(super) fn choose_long_interval(&mut self) -> Range<u64> {
        let start_ms = self.recorder.get_time_ms() + self.random.random_range(0..self.epoch_ms);
        start_ms..start_ms + self.random.random_range(3 * self.epoch_ms..5 * self.epoch_ms)
    }
}
