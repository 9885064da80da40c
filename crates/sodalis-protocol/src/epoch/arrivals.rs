//! When a leader saw the certificates of an unsealed epoch arrive. Volatile.
//!
//! An epoch has a *backlog* while more members are missing than its seal may leave out. The end of the
//! backlog measures the load, and the members that are still missing then cannot move it.
//!
//! Nodes that are the bottleneck complete uploads at a constant rate, unless they are still copying shards,
//! or a failover repeats some. Otherwise a minority that falls behind the rate of the majority is slow itself.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Epoch, GroupSet, Name};

/// The members whose header has reached a node, for each epoch that its group has yet to seal.
pub type UploadingMembers = BTreeMap<Epoch, BTreeSet<Name>>;

/// How many milliseconds ago a node applied each certificate of an unsealed epoch, oldest first.
pub type CertificateAges = BTreeMap<Epoch, Vec<u64>>;

/// The arrivals of each closed epoch that the group has yet to seal.
pub type ArrivalsByEpoch = BTreeMap<Epoch, Arrivals>;

/// What a leader sees of an epoch at one instant.
#[derive(Clone, Copy, Debug)]
pub(super) struct ArrivalCounts {
    pub certificate_count: usize,
    pub demoted_node_count: usize,
    pub has_backlog: bool,
    /// The nodes of all groups that are down or demoted.
    pub unusable_node_count: usize,
    pub silent_groups: GroupSet,
    /// Whether shards that have arrived are waiting for their standby copies.
    pub has_copy_backlog: bool,
    /// Whether the gateways may still be about to repeat the uploads that an outage has interrupted.
    pub follows_outage: bool,
}

/// Times are milliseconds after the epoch's close.
#[derive(Clone, Copy, Debug)]
pub struct Arrivals {
    /// `has_backlog` is that of the last event.
    counts: ArrivalCounts,
    /// The last new certificate, demotion or copy backlog.
    pub(super) last_event_millis: Option<u64>,
    /// The last certificate of the backlog, or the last copy backlog, demotion or wait after an outage.
    pub(super) backlog_end_millis: u64,
    /// The last time at which most uploads were incomplete. No minority of the members can move it.
    pub(super) majority_millis: u64,
    /// The lowest mean time per certificate since most uploads have been complete, in microseconds.
    certificate_interval_micros: Option<u64>,
    /// The last time at which the group had a copy backlog.
    copy_backlog_millis: u64,
    /// Whether a node, a group, the quorum or the leader was lost since the close. No member can cause that.
    pub(super) has_failover: bool,
    /// Whether the groups' load has kept many uploads from ending within `max_seal_deadline_ms`.
    pub(super) is_overloaded: bool,
}

impl Arrivals {
    /// The previous leader may have had a backlog, and may just have demoted itself.
    pub(super) fn new(certificate_count: usize, has_new_leader: bool) -> Self {
        let counts = ArrivalCounts {
            certificate_count,
            demoted_node_count: 0,
            has_backlog: true,
            unusable_node_count: usize::MAX,
            silent_groups: GroupSet::FOUR,
            has_copy_backlog: false,
            follows_outage: false,
        };
        Self {
            counts,
            last_event_millis: None,
            backlog_end_millis: 0,
            majority_millis: 0,
            certificate_interval_micros: None,
            copy_backlog_millis: 0,
            has_failover: has_new_leader,
            is_overloaded: false,
        }
    }

    /// Returns the arrivals of a new leader, which saw the certificates at `certificate_millis` as a follower.
    /// Most uploads were incomplete until it had `majority_count` of them.
    pub(super) fn inherit_times(self, certificate_millis: &[u64], majority_count: usize) -> Self {
        let majority_millis = certificate_millis.iter().take(majority_count).max();
        let majority_millis = majority_millis.copied().unwrap_or(0);
        let last_event_millis = certificate_millis.last().copied();
        Self { majority_millis, backlog_end_millis: majority_millis, last_event_millis, ..self }
    }

    /// Returns when the last uploads have had as long again as most have taken.
    pub(super) fn get_load_deadline_millis(&self) -> u64 {
        self.backlog_end_millis.max(self.majority_millis) + self.majority_millis
    }

    /// Returns when the next certificate is due at the highest rate that the majority has had, or after
    /// the group's copies.
    pub(super) fn predict_arrival_millis(&self) -> u64 {
        let count = self.counts.certificate_count as u64 + 1;
        let millis = self.certificate_interval_micros.map_or(0, |micros| micros * count / 1_000);
        millis.max(self.copy_backlog_millis)
    }

    /// Returns when the pause since the last event has taken half of the time until `deadline_ms`.
    pub(super) fn get_pause_limit_millis(&self, deadline_ms: u64) -> u64 {
        self.last_event_millis.unwrap_or(0).midpoint(deadline_ms)
    }

    /// Returns whether most uploads were incomplete at the last observation.
    pub fn is_majority_delayed(&self) -> bool {
        self.majority_millis > 0 && self.certificate_interval_micros.is_none()
    }

    /// Follows [`Self::observe_counts`].
    pub(super) fn observe_majority(&mut self, is_delayed: bool, elapsed_ms: u64) {
        if is_delayed {
            (self.majority_millis, self.certificate_interval_micros) = (elapsed_ms, None);
        } else {
            let micros = (1_000 * elapsed_ms).checked_div(self.counts.certificate_count as u64);
            self.certificate_interval_micros =
                micros.into_iter().chain(self.certificate_interval_micros).min();
        }
    }

    pub(super) fn observe_counts(&mut self, counts: ArrivalCounts, elapsed_ms: u64) {
        let previous = self.counts;
        self.has_failover |= counts.unusable_node_count > previous.unusable_node_count
            || counts.silent_groups.iter().any(|group| !previous.silent_groups.contains(group));
        if counts.follows_outage {
            (self.has_failover, self.backlog_end_millis) = (true, elapsed_ms);
        }
        if counts.has_copy_backlog {
            (self.copy_backlog_millis, self.backlog_end_millis) = (elapsed_ms, elapsed_ms);
            self.last_event_millis = Some(elapsed_ms);
        }
        let has_demotion = counts.demoted_node_count > previous.demoted_node_count;
        if has_demotion || counts.certificate_count > previous.certificate_count {
            (self.counts, self.last_event_millis) = (counts, Some(elapsed_ms));
            if has_demotion || previous.has_backlog {
                self.backlog_end_millis = elapsed_ms;
            }
        }
        let ArrivalCounts { certificate_count, has_backlog, .. } = self.counts;
        self.counts = ArrivalCounts { certificate_count, has_backlog, ..counts };
    }
}
