//! What the recorded faults excuse.

use std::ops::RangeInclusive;

use super::outages::{Outage, find_outages};
use crate::cluster::get_member_name;
use crate::history::{Consortium, Event, Fault, FaultKind};
use crate::workload::Workload;

pub struct Schedule<'a> {
    pub node_faults: Vec<&'a Fault>,
    pub gateway_faults: Vec<&'a Fault>,
    pub collector_faults: Vec<&'a Fault>,
    /// The times in which fewer than three groups were in service.
    pub outages: Vec<Outage>,
    /// The times in which any group was out of service.
    pub group_outages: Vec<Outage>,
}

pub fn get_end_ms(fault: &Fault) -> u64 {
    fault.healthy_ms.unwrap_or(u64::MAX)
}

pub fn is_overlapping(fault: &Fault, interval_ms: &RangeInclusive<u64>) -> bool {
    fault.start_ms <= *interval_ms.end() && *interval_ms.start() <= get_end_ms(fault)
}

/// Returns the group of the node that has `fault`.
pub fn get_group_name(fault: &Fault) -> &str {
    &fault.process[..1]
}

impl<'a> Schedule<'a> {
    pub fn from_events(events: &'a [Event], workload: &Workload, consortium: &Consortium) -> Self {
        let faults = events.iter().filter_map(|event| match event {
            Event::Fault(fault) => Some(fault),
            _ => None,
        });
        let (member_faults, node_faults): (Vec<_>, Vec<_>) = faults.partition(|fault| {
            workload.members.iter().any(|member| member == get_member_name(&fault.process))
        });
        let (gateway_faults, collector_faults) =
            member_faults.into_iter().partition(|fault| workload.members.contains(&fault.process));
        let outages = find_outages(&node_faults, consortium, consortium.get_spare_count());
        let group_outages = find_outages(&node_faults, consortium, 0);
        Self { node_faults, gateway_faults, collector_faults, outages, group_outages }
    }

    /// Returns the gateway's faults that overlap `interval_ms`, without those that it must mask.
    pub fn list_gateway_faults(
        &self,
        member: &str,
        interval_ms: RangeInclusive<u64>,
    ) -> impl Iterator<Item = &&'a Fault> {
        self.list_member_faults(member, interval_ms)
            .filter(move |fault| fault.process == member && fault.kind != FaultKind::ClockJump)
    }

    /// Like [`Self::list_gateway_faults`], with wrong clocks and the faults of separate collectors,
    /// which may only mark the member.
    pub fn list_member_faults(
        &self,
        member: &str,
        interval_ms: RangeInclusive<u64>,
    ) -> impl Iterator<Item = &&'a Fault> {
        self.gateway_faults.iter().chain(&self.collector_faults).filter(move |fault| {
            get_member_name(&fault.process) == member
                && fault.kind != FaultKind::GroupPartition
                && is_overlapping(fault, &interval_ms)
        })
    }

    /// Whether an outage with wrong clocks overlaps `interval_ms`. Every gateway follows those clocks.
    pub fn has_clock_outage(&self, interval_ms: &RangeInclusive<u64>) -> bool {
        self.node_faults.iter().any(|fault| {
            fault.kind == FaultKind::ClockJump
                && is_overlapping(fault, interval_ms)
                && self.list_outages(fault.start_ms..=fault.repair_ms).next().is_some()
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
