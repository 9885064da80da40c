//! The rounds that need emulated machines.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::rounds::{Driver, PROCESS_FAULTS, PlannedFault, create_faults};
use crate::history::FaultKind;

pub const MACHINE_FAULTS: [FaultKind; 8] = [
    FaultKind::FullDisk,
    FaultKind::PowerLoss,
    FaultKind::Replacement,
    FaultKind::Starvation,
    FaultKind::SlowLink,
    FaultKind::Partition,
    FaultKind::OneWayPartition,
    FaultKind::PacketLoss,
];
const NODE_FAULTS: [FaultKind; 3] =
    [FaultKind::LeaderKill, FaultKind::LeaderKill, FaultKind::ClockJump];
/// Five of 40 are more than a tenth, and so extend the seal deadline.
const GATEWAY_COUNTS: [usize; 6] = [1, 1, 2, 2, 3, 5];

impl Driver {
    /// Chooses one node of each group: its leader in at least a third of the cases.
    pub(super) fn plan_node_machines(
        &mut self,
        groups: &[Vec<usize>],
        interval_ms: Range<u64>,
    ) -> BTreeMap<usize, PlannedFault> {
        let mut faults = BTreeMap::new();
        for nodes in groups {
            let kind = self.choose_kind(&NODE_FAULTS);
            let mut node = nodes.choose(&mut self.random);
            if self.random.random_ratio(1, 3) || kind == FaultKind::LeaderKill {
                node = nodes.iter().find(|&&index| self.processes[index].is_leader());
            }
            faults.extend(create_faults(node.copied(), &[kind], interval_ms.clone()));
        }
        faults
    }

    pub(super) fn plan_gateway_machines(
        &mut self,
        gateways: Vec<usize>,
        interval_ms: Range<u64>,
    ) -> BTreeMap<usize, PlannedFault> {
        let count = *GATEWAY_COUNTS.choose(&mut self.random).expect("the array is not empty");
        let kinds: Vec<_> =
            (0..count).map(|_| self.choose_kind(&[FaultKind::GroupPartition; 2])).collect();
        let gateways = gateways.into_iter().choose_multiple(&mut self.random, count);
        create_faults(gateways, &kinds, interval_ms)
    }

    pub(super) fn plan_site(
        &mut self,
        groups: &[Vec<usize>],
        interval_ms: Range<u64>,
    ) -> BTreeMap<usize, PlannedFault> {
        let nodes = groups.choose(&mut self.random).cloned().unwrap_or_default();
        let mut faults = create_faults(nodes, &[FaultKind::PowerLoss], interval_ms);
        if let Some(fault) = faults.values_mut().choose(&mut self.random) {
            fault.kind = FaultKind::Replacement;
        }
        faults
    }

    /// `role_kinds` apply to only nodes or only gateways.
    fn choose_kind(&mut self, role_kinds: &[FaultKind]) -> FaultKind {
        let kinds = [&PROCESS_FAULTS[..], &MACHINE_FAULTS, role_kinds].concat();
        kinds[self.random.random_range(0..kinds.len())]
    }
}
