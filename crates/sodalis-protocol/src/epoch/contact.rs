//! For how long a group has been in contact with enough others to complete an epoch.
//!
//! Without a quorum of groups, no member can obtain a certificate, and no group can fetch a result.
//! A deadline that counts only from the close would charge such an outage to them.

use super::Planner;
use crate::{Epoch, GroupId, PerGroup};

/// For how long another group has been in contact without an interruption, or 0 during one. Volatile.
#[derive(Clone, Copy, Debug, Default)]
pub struct ContactDuration {
    /// Its leader's reports have arrived.
    pub reporting_millis: u64,
    /// Most of its voters have also answered, and have been ready.
    pub working_millis: u64,
}

pub type ContactDurations = PerGroup<ContactDuration>;

impl Planner<'_> {
    /// Returns for how many milliseconds enough groups for a certificate of `epoch` have been available
    /// to the members. That quorum omits one group, so no single group can shorten the duration.
    ///
    /// This group counts as available. If it was one of only two groups that were not, then every
    /// manifest also has the seal of a third, which has seen that outage.
    pub(super) fn compute_acceptance_millis(&self, epoch: Epoch) -> u64 {
        let configuration = self.consortium.get_configuration(epoch);
        let can_accept = |group| {
            self.store.find_fence_status(epoch, group, self.state) != Some(true)
                && !self.consortium.is_operator_revoked(group, configuration, self.unix_millis)
        };
        self.compute_quorum_millis(epoch, configuration.get_quorums().acceptance, |group| {
            can_accept(group).then_some(self.contact_durations[group].working_millis)
        })
    }

    /// Returns for how many milliseconds enough groups for a result of `epoch` have had their leaders.
    pub(super) fn compute_agreement_millis(&self, epoch: Epoch) -> u64 {
        let quorum = self.consortium.get_configuration(epoch).get_quorums().certificate;
        self.compute_quorum_millis(epoch, quorum, |group| {
            Some(self.contact_durations[group].reporting_millis)
        })
    }

    /// Returns the longest duration that a `quorum` with this group has, by `find_millis` of the others.
    fn compute_quorum_millis(
        &self,
        epoch: Epoch,
        quorum: usize,
        find_millis: impl Fn(GroupId) -> Option<u64>,
    ) -> u64 {
        let groups = self.list_other_groups(epoch).into_iter();
        let mut durations = Vec::from_iter(groups.filter_map(find_millis));
        durations.push(u64::MAX);
        durations.sort_unstable();
        durations.into_iter().nth_back(quorum - 1).unwrap_or(0)
    }
}
