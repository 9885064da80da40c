//! When a group stops waiting for submissions. See `journal/stragglers.md`.
//!
//! Every input is from the group's own log, so no other group can shorten the wait for a member.
//! The exception is a member that both other seals include, which the same record makes a
//! contributor.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{EpochState, GroupState, Planner, Record};
use crate::config::ClockKind;
use crate::rpc::{Access, Rpc};
use crate::{Consortium, Epoch, GroupId, Name, Party, Signed, Statement, count_partial_members};

/// A member that missed this many seals without a timely upload between them is a straggler.
const STRAGGLER_MISS_COUNT: usize = 2;
/// A new leader waits for `seal_deadline_ms` divided by this, while nodes repeat their `Accept`s.
const NEW_LEADER_DELAY_DIVISOR: u64 = 10;

/// A member's statement that it will not submit for `epoch`. It never removes a submission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abstention {
    pub epoch: Epoch,
    pub member: Name,
}

impl Statement for Abstention {
    const CONTEXT: &'static str = "sodalis abstention v1";

    fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    fn get_signer(&self) -> Party {
        Party::Member(self.member.clone())
    }
}

/// Tells any node that its group need not wait for the calling member in one epoch. The group does
/// wait for it in the next one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abstain(pub Signed<Abstention>);

impl Rpc for Abstain {
    const METHOD: &'static str = "group.abstain.v1";
    const ACCESS: Access = Access::Members;
    type Response = ();
}

/// What a group knows about the members of an epoch, apart from the accepted submissions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Participation {
    pub announced: BTreeSet<Name>,
    pub abstained: BTreeSet<Name>,
    /// Members whose upload completed within `seal_deadline_ms`, but after the seal.
    pub refused: BTreeSet<Name>,
    /// Whether the group sealed by its own decision. An abort, which any group can cause, seals too.
    pub has_own_seal: bool,
}

/// Returns how many of `member_count` members may be missing without an extension of the deadline,
/// and how many stragglers a group does not wait for.
fn get_tolerated_count(member_count: usize) -> usize {
    (member_count / 10).max(2)
}

impl GroupState {
    fn has_timely_upload(&self, epoch: Epoch, member: &Name) -> bool {
        self.find_accepted(epoch).is_some_and(|accepted| accepted.contains_key(member))
            || self.find_participation(epoch).is_some_and(|known| known.refused.contains(member))
    }

    /// Returns whether an epoch that closes a vote deadline before `epoch` is still unsealed. The
    /// leader seals only at a plausible time, so this bounds the time of every node whose clocks are ahead.
    pub fn is_far_past_seals(&self, group: GroupId, epoch: Epoch, consortium: &Consortium) -> bool {
        let timing = consortium.get_configuration(epoch).timing;
        let unix_millis = timing.get_close_millis(epoch).saturating_sub(timing.vote_deadline_ms);
        // A group does not seal the epochs that it inherits.
        let is_unsealed = |earlier| {
            !self.is_sealed(earlier)
                && consortium.list_later_handovers(group, earlier).next().is_none()
        };
        timing.clock == ClockKind::System
            && timing.get_epoch_at(unix_millis).get_previous().is_some_and(is_unsealed)
    }

    /// Returns whether `member` announced itself for `epoch`, or was active in the previous one.
    pub fn is_expected(&self, epoch: Epoch, member: &Name) -> bool {
        let was_active = |epoch| {
            self.has_timely_upload(epoch, member)
                || self
                    .find_participation(epoch)
                    .is_some_and(|known| known.abstained.contains(member))
        };
        epoch.get_previous().is_some_and(was_active)
            || self.find_participation(epoch).is_some_and(|known| known.announced.contains(member))
    }

    /// Returns whether the group sealed `epoch` by its own decision, although it expected `member`.
    pub fn has_missed_seal(&self, epoch: Epoch, member: &Name) -> bool {
        !self.has_timely_upload(epoch, member)
            && (self.find_participation(epoch))
                .is_some_and(|known| known.has_own_seal && !known.abstained.contains(member))
            && self.is_expected(epoch, member)
    }

    /// Returns whether `member` missed two of the retained seals between its last timely upload and
    /// `epoch`. A gateway that is down misses only one, because it is not expected after that.
    pub fn is_straggler(&self, epoch: Epoch, member: &Name) -> bool {
        std::iter::successors(epoch.get_previous(), |later| later.get_previous())
            .take_while(|&epoch| self.find_participation(epoch).is_some())
            .take_while(|&epoch| !self.has_timely_upload(epoch, member))
            .filter(|&epoch| self.has_missed_seal(epoch, member))
            .nth(STRAGGLER_MISS_COUNT - 1)
            .is_some()
    }
}

impl Planner<'_> {
    /// Returns the record that seals the closed `epoch`, if it is due.
    pub(super) fn plan_seal(
        &self,
        epoch: Epoch,
        open: &EpochState,
        has_free_slot: bool,
    ) -> Option<Record> {
        let seal = Some(Record::Seal { epoch });
        // The previous seal decides who is expected.
        let Some(previous) = epoch.get_previous().filter(|epoch| self.state.is_sealed(*epoch))
        else {
            return seal.filter(|_| epoch == Epoch(0));
        };
        let configuration = self.consortium.get_configuration(epoch);
        let (timing, elapsed_ms) = (configuration.timing, self.get_millis_since_close(epoch));
        if open.accepted.len() == configuration.members.len()
            || elapsed_ms >= timing.max_seal_deadline_ms
        {
            return seal;
        }
        let missing = configuration.members.keys().filter(|&name| {
            !open.accepted.contains_key(name)
                && !open.participation.abstained.contains(name)
                && self.state.is_expected(epoch, name)
        });
        let has_enough_contributors = open.accepted.len() - count_partial_members(&open.gaps)
            >= configuration.min_contributors;
        let tolerated_count = match has_enough_contributors {
            true => get_tolerated_count(configuration.members.len()),
            false => 0,
        };
        let are_few_missing = || missing.clone().nth(tolerated_count).is_none();
        // After a start, an outage or an abort, absence from the previous epoch says nothing.
        let is_expectation_reliable =
            self.state.find_participation(previous).is_some_and(|known| known.has_own_seal)
                && (self.state.find_accepted(previous))
                    .is_some_and(|accepted| accepted.len() >= configuration.min_contributors);
        if has_enough_contributors
            && is_expectation_reliable
            && missing.clone().all(|name| self.state.is_straggler(epoch, name))
            && are_few_missing()
        {
            return seal;
        }
        if elapsed_ms < timing.seal_deadline_ms
            || self.leadership_millis < timing.seal_deadline_ms / NEW_LEADER_DELAY_DIVISOR
        {
            return None;
        }
        if are_few_missing() {
            return seal;
        }
        let manifest = self.build_manifest(epoch, open).filter(|manifest| {
            has_free_slot && !self.may_omit_acknowledged_member(manifest, open)
        })?;
        let mut excluded = missing.filter(|name| !manifest.contributors.contains_key(name));
        let accepted_count = open.accepted.len();
        (excluded.nth(tolerated_count).is_none())
            .then_some(Record::SealWithManifest { manifest, accepted_count })
    }
}
