//! For how long a group has been in contact with enough others to complete an epoch.
//!
//! Without a quorum of groups, no member can obtain a certificate, and no group can fetch a result.
//! A deadline that counts only from the close would charge such an outage to them.

use std::ops::Range;

use super::Planner;
use crate::{Epoch, GroupId, GroupSet, PerGroup};

/// For how long another group has been in contact without an interruption, or 0 during one. Volatile.
#[derive(Clone, Copy, Debug, Default)]
pub struct ContactDuration {
    /// Its leader's reports have arrived.
    pub reporting_millis: u64,
    /// Most of its voters have also answered, and have been ready.
    pub working_millis: u64,
    /// Its reports have arrived as often as they do around a close.
    pub steady_millis: u64,
}

pub type ContactDurations = PerGroup<ContactDuration>;

/// An interval in which another group worked, in the sense of [`ContactDuration::working_millis`].
#[derive(Clone, Debug)]
pub struct WorkingInterval {
    pub group: GroupId,
    /// Milliseconds before now, so the range starts at the end of the interval.
    pub age_millis: Range<u64>,
}

/// Returns for how many of the last `window_millis` any `group_count` groups worked at the same time.
fn sum_overlap_millis(
    intervals: &[WorkingInterval],
    group_count: usize,
    window_millis: u64,
) -> u64 {
    let bounds = intervals.iter().flat_map(|it| [it.age_millis.start, it.age_millis.end]);
    let mut bounds = Vec::from_iter(bounds.map(|age_millis| age_millis.min(window_millis)));
    bounds.sort_unstable();
    bounds.dedup();
    let count_groups = |age_millis| {
        let working = intervals.iter().filter(|it| it.age_millis.contains(&age_millis));
        GroupSet::from_iter(working.map(|it| it.group)).len()
    };
    let segments = bounds.windows(2).filter(|it| count_groups(it[0]) >= group_count);
    segments.map(|it| it[1] - it[0]).sum()
}

impl Planner<'_> {
    /// Returns for how many of the last `window_millis` enough groups for a certificate of `epoch` were
    /// available to the members. The groups of that quorum may change. It omits one group, so no single
    /// group can shorten the duration.
    ///
    /// This group counts as available. If it was one of only two groups that were not, then every
    /// manifest also has the seal of a third, which has seen that outage.
    pub(super) fn compute_acceptance_millis(&self, epoch: Epoch, window_millis: u64) -> u64 {
        let configuration = self.consortium.get_configuration(epoch);
        let can_accept = |&group: &GroupId| {
            self.store.find_fence_status(epoch, group, self.state) != Some(true)
                && !self.consortium.is_operator_revoked(group, configuration, self.unix_millis)
        };
        let mut intervals = Vec::new();
        for group in self.list_other_groups(epoch).into_iter().filter(can_accept) {
            let age_millis = 0..self.contact_durations[group].working_millis;
            intervals.push(WorkingInterval { group, age_millis });
            intervals.extend(self.ended_intervals.iter().filter(|it| it.group == group).cloned());
        }
        sum_overlap_millis(&intervals, configuration.get_quorums().acceptance - 1, window_millis)
    }

    /// Returns for how many milliseconds enough groups for a result of `epoch` have had their leaders.
    pub(super) fn compute_agreement_millis(&self, epoch: Epoch) -> u64 {
        let quorum = self.consortium.get_configuration(epoch).get_quorums().certificate;
        let groups = self.list_other_groups(epoch).into_iter();
        let mut durations =
            Vec::from_iter(groups.map(|group| self.contact_durations[group].reporting_millis));
        durations.push(u64::MAX);
        durations.sort_unstable();
        durations.into_iter().nth_back(quorum - 1).unwrap_or(0)
    }
}
