//! When a leader saw the certificates of an unsealed epoch arrive. Volatile.
//!
//! An epoch has a *backlog* while more members are missing than its seal may leave out. The end of the
//! backlog measures the load, and the members that are still missing then cannot move it.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Epoch, Name};

/// The members whose header has reached a node, for each epoch that its group has yet to seal.
pub type UploadingMembers = BTreeMap<Epoch, BTreeSet<Name>>;

/// The arrivals of each closed epoch that the group has yet to seal.
pub type ArrivalsByEpoch = BTreeMap<Epoch, Arrivals>;

/// What a leader sees of an epoch at one instant.
#[derive(Clone, Copy, Debug)]
pub(super) struct ArrivalCounts {
    pub certificate_count: usize,
    pub demoted_node_count: usize,
    pub has_backlog: bool,
}

/// Times are milliseconds after the epoch's close.
#[derive(Clone, Copy, Debug)]
pub struct Arrivals {
    /// `has_backlog` is that of the last event.
    counts: ArrivalCounts,
    /// The last new certificate or demotion.
    pub(super) last_event_millis: Option<u64>,
    /// The last certificate of the backlog, or the last demotion, whose shards the gateways send again.
    pub(super) backlog_end_millis: u64,
    /// The last time at which most uploads were incomplete. No minority of the members can move it.
    pub(super) majority_millis: u64,
    /// Whether the groups' load has kept many uploads from ending within `max_seal_deadline_ms`.
    pub(super) is_overloaded: bool,
}

impl Arrivals {
    /// The previous leader may have had a backlog, and may just have demoted itself.
    pub(super) fn new(certificate_count: usize) -> Self {
        let counts = ArrivalCounts { certificate_count, demoted_node_count: 0, has_backlog: true };
        Self {
            counts,
            last_event_millis: None,
            backlog_end_millis: 0,
            majority_millis: 0,
            is_overloaded: false,
        }
    }

    /// Returns when the last uploads have had as long again as most have taken.
    pub(super) fn get_load_deadline_millis(&self) -> u64 {
        self.backlog_end_millis.max(self.majority_millis) + self.majority_millis
    }

    pub(super) fn observe_counts(&mut self, counts: ArrivalCounts, elapsed_ms: u64) {
        let previous = self.counts;
        let has_demotion = counts.demoted_node_count > previous.demoted_node_count;
        if has_demotion || counts.certificate_count > previous.certificate_count {
            (self.counts, self.last_event_millis) = (counts, Some(elapsed_ms));
            if has_demotion || previous.has_backlog {
                self.backlog_end_millis = elapsed_ms;
            }
        }
        self.counts.demoted_node_count = counts.demoted_node_count;
    }
}
