//! How a proposed configuration version gets into an outcome, and so into the ledger.
//!
//! A group supports a version only in the first epoch without an entry. It then knows every recorded
//! version, so each decided version is the child of the last one, and the history cannot fork.

use std::sync::Arc;

use super::{GroupState, Plan, Planner, Record};
use crate::config::Proposal;
use crate::{Digest, Epoch};

impl Planner<'_> {
    /// Sets the version that the group's next endorsement carries. The node that completes the
    /// evaluation commits that endorsement, so the choice is committed before.
    pub(super) fn plan_attachment(&self, plan: &mut Plan) {
        let epoch = plan.state.get_head().next_epoch;
        let (open, proposal) = (plan.get_epoch(epoch), self.choose_version(&plan.state, epoch));
        let fingerprint = proposal.map(|proposal| proposal.compute_fingerprint());
        if open.endorsement.is_none() && open.attached_version != fingerprint {
            fingerprint.into_iter().for_each(|it| self.plan_version_content(epoch, it, plan));
            plan.add_record(Record::AttachVersion { epoch, fingerprint });
        }
    }

    /// Returns the fully signed proposal of the group's pool, if the entry of `epoch` should record it.
    pub(super) fn choose_version(
        &self,
        state: &GroupState,
        epoch: Epoch,
    ) -> Option<&Arc<Proposal>> {
        let first_epoch = self.consortium.get_window_end(epoch);
        (self.state.get_proposals().find_signed(self.consortium.get_latest(), first_epoch))
            .filter(|proposal| self.supports_version(state, epoch, proposal))
    }

    /// Returns whether the group supports `proposal` in an outcome that is not locked. It supports none in
    /// an overdue epoch, because that version would govern epochs that have closed.
    pub(super) fn supports_version(
        &self,
        state: &GroupState,
        epoch: Epoch,
        proposal: &Proposal,
    ) -> bool {
        let window = state.get_window(self.consortium);
        window.start == epoch
            && self.consortium.get_epoch_at(self.unix_millis).max(epoch) < window.end
            && state.get_open_epochs().get(&epoch).is_none_or(|open| !open.is_legacy)
            && self.consortium.can_record(proposal, epoch)
    }

    /// Returns the fully signed proposal with `fingerprint`.
    pub(super) fn find_version(&self, epoch: Epoch, fingerprint: Digest) -> Option<&Arc<Proposal>> {
        let pooled = || {
            let parent = self.consortium.get_latest();
            let proposal = self.state.get_proposals().find_signed(parent, Epoch(u64::MAX));
            proposal.filter(|proposal| proposal.compute_fingerprint() == fingerprint)
        };
        (self.state.get_open_epochs().values().find_map(|open| open.versions.get(&fingerprint)))
            .or_else(|| self.store.find_version(epoch, fingerprint))
            .or_else(pooled)
    }

    pub(super) fn plan_version_content(&self, epoch: Epoch, fingerprint: Digest, plan: &mut Plan) {
        if !plan.get_epoch(epoch).versions.contains_key(&fingerprint)
            && let Some(proposal) = self.find_version(epoch, fingerprint)
        {
            plan.add_record(Record::AddVersion { epoch, proposal: proposal.clone() });
        }
    }
}
