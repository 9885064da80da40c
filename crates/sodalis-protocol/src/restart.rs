//! The fence, which keeps a restarted group out of the manifests that it may have signed before.
//!
//! After a majority of a group's voters has started, their disks may be old ones, and the group may
//! have forgotten statements that it has sent. Together with a faulty group, it could then decide a
//! second set of contributors for an epoch. A group signs nothing for an epoch before its close, so it
//! is enough to stay out of the epochs that may have closed before the restart.

use serde::{Deserialize, Serialize};

use crate::{Consortium, Epoch, GroupSet};

/// How far the times of the groups that confirm each other may differ.
pub const MAX_CONFIRMED_SKEW_MILLIS: u64 = 1_000;
/// The fence covers the epochs that close within this time after the restart. That allows for a
/// clock that was ahead before the restart, and for a confirmed time that is behind.
pub(crate) const FENCE_MARGIN_MILLIS: u64 = 3_000;

/// A part of the replicated state of a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence {
    /// Identifies the last restart.
    incarnation: u64,
    /// Whether the time of the restart is still unknown, so that every epoch is fenced.
    is_unbounded: bool,
    restart_millis: u64,
    end_epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FenceRecord {
    /// A majority of the voters has started. Every replica derives this record from the Raft log.
    Begin { incarnation: u64, is_state_empty: bool },
    /// Limits the fence of `incarnation` to the epochs before `end_epoch`.
    End { incarnation: u64, restart_millis: u64, end_epoch: Epoch },
}

impl Fence {
    pub fn apply_record(&mut self, record: FenceRecord) {
        match record {
            FenceRecord::Begin { incarnation, .. } => {
                (self.incarnation, self.is_unbounded) = (incarnation, true);
            }
            FenceRecord::End { incarnation, restart_millis, end_epoch } => {
                if self.is_unbounded && incarnation == self.incarnation {
                    (self.is_unbounded, self.restart_millis) = (false, restart_millis);
                    self.end_epoch = self.end_epoch.max(end_epoch);
                }
            }
        }
    }

    /// Returns whether the group must sign no acceptance for `epoch`, and nothing about its manifest.
    pub fn covers(&self, epoch: Epoch) -> bool {
        self.is_unbounded || epoch < self.end_epoch
    }

    /// Returns the first epoch that is not fenced, once the time of the restart is known.
    pub fn find_end_epoch(&self) -> Option<Epoch> {
        (!self.is_unbounded).then_some(self.end_epoch)
    }

    /// Returns the Unix time of the last restart whose time is known, or 0.
    pub fn get_restart_millis(&self) -> u64 {
        self.restart_millis
    }

    /// Returns the record that bounds the fence, if it is unbounded. `restart_millis` must be derived from
    /// [`confirm_time`], and must not precede the first commit after the restart.
    pub fn plan_end(&self, restart_millis: u64, consortium: &Consortium) -> Option<FenceRecord> {
        let end_epoch = consortium.get_epoch_at(restart_millis.saturating_add(FENCE_MARGIN_MILLIS));
        self.create_end(restart_millis, end_epoch)
    }

    /// Returns the record that lifts an unbounded fence. A logical clock needs this, because its time
    /// is stored in the log, and says nothing about a restart.
    pub fn plan_removal(&self) -> Option<FenceRecord> {
        self.create_end(0, Epoch::default())
    }

    fn create_end(&self, restart_millis: u64, end_epoch: Epoch) -> Option<FenceRecord> {
        let incarnation = self.incarnation;
        self.is_unbounded.then_some(FenceRecord::End { incarnation, restart_millis, end_epoch })
    }
}

/// Returns a Unix time that one faulty group can neither advance nor delay by more than the skew.
/// `times` has one value for each of the `groups` that has answered, including the caller's own.
///
/// The caller's own time need not be among those that agree, so a group with wrong clocks can restart.
pub fn confirm_time(times: impl IntoIterator<Item = u64>, groups: GroupSet) -> Option<u64> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    let &[.., second_latest, latest] = &times[..] else { return None };
    match groups.len().checked_sub(times.len())? {
        0 => Some(second_latest),
        1 if latest - second_latest <= MAX_CONFIRMED_SKEW_MILLIS => Some(latest),
        // Two of three answers are right, so their median lies between those.
        1 if times.len() == 3 => Some(second_latest),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestConsortium;

    const EPOCH: Epoch = TestConsortium::FIRST_EPOCH;

    fn begin_fence(fence: &mut Fence, incarnation: u64) {
        fence.apply_record(FenceRecord::Begin { incarnation, is_state_empty: false });
    }

    #[test]
    fn fence_covers_the_epochs_that_close_within_three_seconds_of_the_restart() {
        let consortium = TestConsortium::new(5).consortium;
        for (lead_millis, is_covered) in [(3_000, true), (3_001, false)] {
            let mut fence = Fence::default();
            begin_fence(&mut fence, 1);
            assert!(fence.covers(EPOCH + 1_000));
            let restart_millis = consortium.get_close_millis(EPOCH) - lead_millis;
            fence.apply_record(fence.plan_end(restart_millis, &consortium).unwrap());
            assert_eq!([fence.covers(EPOCH), fence.covers(EPOCH + 1)], [is_covered, false]);
        }
    }

    #[test]
    fn confirmation_from_before_a_restart_does_not_end_its_fence() {
        let consortium = TestConsortium::new(5).consortium;
        let mut fence = Fence::default();
        begin_fence(&mut fence, 1);
        let stale_end = fence.plan_end(consortium.get_start_millis(EPOCH), &consortium).unwrap();
        begin_fence(&mut fence, 2);
        fence.apply_record(stale_end);
        assert_eq!(fence.find_end_epoch(), None);
    }

    #[test]
    fn one_wrong_clock_never_moves_the_confirmed_time() {
        const NOW: u64 = 1_000_000;
        for groups in [GroupSet::THREE, GroupSet::FOUR] {
            let confirm = |right_count, wrong: Option<u64>| {
                confirm_time(std::iter::repeat_n(NOW, right_count).chain(wrong), groups)
            };
            assert_eq!(confirm(groups.len() - 1, None), Some(NOW));
            assert_eq!(confirm(groups.len() - 2, None), None);
            for wrong in [0, NOW - 1_001, NOW + 1_001, u64::MAX] {
                assert_eq!(confirm(groups.len() - 1, Some(wrong)), Some(NOW));
                let expected = (groups == GroupSet::FOUR).then_some(NOW);
                assert_eq!(confirm(groups.len() - 2, Some(wrong)), expected);
                assert_eq!(confirm(groups.len() - 3, Some(wrong)), None);
            }
        }
    }
}
