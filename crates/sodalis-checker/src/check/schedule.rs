//! What the recorded faults excuse.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::cluster::get_member_name;
use crate::history::{Event, Fault, FaultKind};
use crate::workload::Workload;

/// A time in which a group had lost more than one node.
pub struct Outage {
    pub start_ms: u64,
    /// When the last of the overlapping faults was repaired.
    pub repair_ms: u64,
    /// When at most one node was still unhealthy.
    pub end_ms: u64,
}

pub struct Schedule<'a> {
    pub node_faults: Vec<&'a Fault>,
    pub gateway_faults: Vec<&'a Fault>,
    pub collector_faults: Vec<&'a Fault>,
    pub outages: Vec<Outage>,
}

pub fn get_end_ms(fault: &Fault) -> u64 {
    fault.healthy_ms.unwrap_or(u64::MAX)
}

impl<'a> Schedule<'a> {
    pub fn from_events(events: &'a [Event], workload: &Workload) -> Self {
        let faults = events.iter().filter_map(|event| match event {
            Event::Fault(fault) => Some(fault),
            _ => None,
        });
        let (member_faults, node_faults): (Vec<_>, Vec<_>) = faults.partition(|fault| {
            workload.members.iter().any(|member| member == get_member_name(&fault.process))
        });
        let (gateway_faults, collector_faults) =
            member_faults.into_iter().partition(|fault| workload.members.contains(&fault.process));
        let mut outages: Vec<Outage> = Vec::new();
        let mut intervals = BTreeSet::new();
        for first in &node_faults {
            for second in &node_faults {
                if first.process != second.process
                    && first.process[..1] == second.process[..1]
                    && (first.start_ms..get_end_ms(first)).contains(&second.start_ms)
                {
                    let repair_ms = first.repair_ms.max(second.repair_ms);
                    intervals.insert((
                        second.start_ms,
                        repair_ms,
                        get_end_ms(first).min(get_end_ms(second)),
                    ));
                }
            }
        }
        for (start_ms, repair_ms, end_ms) in intervals {
            match outages.last_mut() {
                Some(outage) if start_ms <= outage.end_ms => {
                    outage.repair_ms = outage.repair_ms.max(repair_ms);
                    outage.end_ms = outage.end_ms.max(end_ms);
                }
                _ => outages.push(Outage { start_ms, repair_ms, end_ms }),
            }
        }
        Self { node_faults, gateway_faults, collector_faults, outages }
    }

    /// Returns the gateway's faults that overlap `interval_ms`, without those that it must mask.
    pub fn list_gateway_faults(
        &self,
        member: &str,
        interval_ms: RangeInclusive<u64>,
    ) -> impl Iterator<Item = &&'a Fault> {
        self.list_member_faults(member, interval_ms).filter(move |fault| fault.process == member)
    }

    /// Like [`Self::list_gateway_faults`], with the faults of the member's separate collectors.
    pub fn list_member_faults(
        &self,
        member: &str,
        interval_ms: RangeInclusive<u64>,
    ) -> impl Iterator<Item = &&'a Fault> {
        self.gateway_faults.iter().chain(&self.collector_faults).filter(move |fault| {
            get_member_name(&fault.process) == member
                && !matches!(fault.kind, FaultKind::ClockJump | FaultKind::GroupPartition)
                && fault.start_ms <= *interval_ms.end()
                && *interval_ms.start() <= get_end_ms(fault)
        })
    }

    pub fn list_faults(&self) -> Vec<&'a Fault> {
        [&self.node_faults[..], &self.gateway_faults, &self.collector_faults].concat()
    }

    pub fn list_outages(&self, interval_ms: RangeInclusive<u64>) -> impl Iterator<Item = &Outage> {
        self.outages.iter().filter(move |outage| {
            outage.start_ms <= *interval_ms.end() && *interval_ms.start() <= outage.end_ms
        })
    }
}
