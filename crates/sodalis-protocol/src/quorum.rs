//! How many of the groups each decision needs.

use crate::GroupSet;

const MAX_FAULTY_GROUP_COUNT: usize = 1;

/// The numbers of groups that a consortium's decisions need.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorums {
    /// The signatures that certify a manifest or a result.
    pub certificate: usize,
    /// The acceptances that certify a submission.
    pub acceptance: usize,
    /// The signatures that certify a failure.
    pub failure: usize,
    /// The smallest number of groups that always includes an honest one.
    pub one_honest: usize,
}

impl Quorums {
    pub fn new(groups: GroupSet) -> Self {
        let honest_count = groups.len() - MAX_FAULTY_GROUP_COUNT;
        Self {
            certificate: 2 * MAX_FAULTY_GROUP_COUNT + 1,
            acceptance: honest_count,
            failure: honest_count,
            one_honest: MAX_FAULTY_GROUP_COUNT + 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signers_of_a_result_and_of_any_other_outcome_share_an_honest_group() {
        for groups in [GroupSet::THREE, GroupSet::FOUR] {
            let Quorums { certificate, failure, one_honest, .. } = Quorums::new(groups);
            assert!(certificate + certificate.min(failure) - groups.len() >= one_honest);
        }
    }
}
