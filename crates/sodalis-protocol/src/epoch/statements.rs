//! What one group tells the others: signed statements about its committed state.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{EPOCH_WINDOW, EpochState, GroupState, LocalVote, Roster};
use crate::config::MAX_MEMBER_COUNT;
use crate::ledger::{Contributors, Decision, Entry, EntryApproval, Vote};
use crate::rpc::{Access, Rpc};
use crate::{
    Consortium, Epoch, Gaps, GroupId, GroupSet, Keyring, Party, SignatureError, Signed, Statement,
};

/// The submissions that a group accepted for an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seal {
    pub epoch: Epoch,
    pub group: GroupId,
    pub accepted: Contributors,
    /// Of the members in `accepted`.
    pub gaps: Gaps,
}

impl Statement for Seal {
    const CONTEXT: &'static str = "sodalis seal v1";

    fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    fn get_signer(&self) -> Party {
        Party::Group(self.group)
    }
}

/// One group's statements about one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochStatements {
    pub seal: Option<Signed<Seal>>,
    pub vote: Option<Signed<Vote>>,
    pub approval: Option<Signed<EntryApproval>>,
    /// The votes that justify `approval`. They reach a group that their signers did not.
    pub relayed_votes: Vec<Signed<Vote>>,
}

/// All current statements of a group. Each one repeats its predecessors, so any may be lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StatementSet {
    pub roster: Arc<Roster>,
    pub epochs: BTreeMap<Epoch, Arc<EpochStatements>>,
    /// The group's newest ledger entry, which replaces its statements about that epoch.
    pub last_entry: Option<Entry>,
    /// The first epoch that closed after a majority of the group's voters last started. The seal of
    /// an earlier one may lack submissions that the group accepted, if their disks were old.
    pub restart_epoch: Epoch,
}

impl Rpc for StatementSet {
    const METHOD: &'static str = "group.statements.v1";
    const ACCESS: Access = Access::Groups;
    type Response = StatementReceipt;
}

/// Tells the sender of a [`StatementSet`] what to omit from the next one, and where to send it too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementReceipt {
    /// The first epoch that is not final at the receiver.
    pub next_epoch: Epoch,
    pub leader_address: Option<String>,
    /// The generation of another roster of the sender, which the receiver keeps instead of this one.
    pub conflicting_generation: Option<u64>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum StatementError {
    #[error("the statement set's roster or epoch count exceeds the limits")]
    Oversized,
    #[error("the statement set is from configuration version {0}, which this node lacks")]
    UnknownVersion(u32),
    #[error("a statement under epoch {0} is oversized, or names another epoch or group")]
    Misplaced(Epoch),
    #[error(transparent)]
    Signature(#[from] SignatureError),
}

impl StatementSet {
    pub(super) fn check_limits(&self, consortium: &Consortium) -> Result<(), StatementError> {
        if !self.roster.is_well_formed() || self.epochs.len() as u64 > EPOCH_WINDOW {
            return Err(StatementError::Oversized);
        }
        let version = self.roster.get_configuration_version();
        if version > consortium.get_latest().version {
            return Err(StatementError::UnknownVersion(version));
        }
        Ok(())
    }
}

impl EpochStatements {
    /// Checks that `sender` signed these statements about `epoch`, and all relayed votes.
    pub fn verify_signatures(
        &self,
        sender: GroupId,
        epoch: Epoch,
        consortium: &Consortium,
    ) -> Result<(), StatementError> {
        let subjects = [
            self.seal.as_ref().map(|seal| (seal.group, seal.epoch)),
            self.vote.as_ref().map(|vote| (vote.group, vote.epoch)),
            self.approval.as_ref().map(|approval| (approval.group, approval.epoch)),
        ];
        if subjects.into_iter().flatten().any(|subject| subject != (sender, epoch))
            || self
                .seal
                .as_ref()
                .is_some_and(|seal| seal.accepted.len().max(seal.gaps.len()) > MAX_MEMBER_COUNT)
            || self.relayed_votes.len() > GroupSet::THREE.len()
            || self.relayed_votes.iter().any(|vote| vote.epoch != epoch)
        {
            return Err(StatementError::Misplaced(epoch));
        }
        self.seal.iter().try_for_each(|seal| seal.verify_signature(consortium))?;
        self.approval.iter().try_for_each(|approval| approval.verify_signature(consortium))?;
        Ok(self.list_votes().try_for_each(|vote| vote.verify_signature(consortium))?)
    }

    pub(super) fn list_votes(&self) -> impl Iterator<Item = &Signed<Vote>> {
        self.vote.iter().chain(&self.relayed_votes)
    }
}

/// Signs a group's committed state, and signs an epoch again only after it changes.
pub struct StatementSigner {
    group: GroupId,
    cache: BTreeMap<Epoch, (Arc<EpochState>, Arc<EpochStatements>)>,
}

impl StatementSigner {
    pub fn new(group: GroupId) -> Self {
        Self { group, cache: BTreeMap::new() }
    }

    /// Returns the statement set of `state`, which must be committed.
    pub fn sign_state(
        &mut self,
        state: &GroupState,
        consortium: &Consortium,
        keyring: &Keyring,
    ) -> Result<StatementSet, SignatureError> {
        self.cache = self.cache.split_off(&state.get_head().next_epoch);
        for (&epoch, current) in state.get_open_epochs().iter().filter(|(_, open)| open.is_sealed) {
            if self.cache.get(&epoch).is_none_or(|(cached, _)| cached != current) {
                let statements = self.sign_epoch(epoch, current, consortium, keyring)?;
                self.cache.insert(epoch, (current.clone(), Arc::new(statements)));
            }
        }
        Ok(StatementSet {
            roster: state.get_roster(self.group).clone(),
            epochs: self
                .cache
                .iter()
                .map(|(epoch, (_, signed))| (*epoch, signed.clone()))
                .collect(),
            last_entry: state.get_final_epochs().values().last().map(|last| last.entry.clone()),
            ..StatementSet::default()
        })
    }

    fn sign_epoch(
        &self,
        epoch: Epoch,
        state: &EpochState,
        consortium: &Consortium,
        keyring: &Keyring,
    ) -> Result<EpochStatements, SignatureError> {
        let group = self.group;
        // An evaluation completes only after every group has used this seal for its manifest.
        let is_evaluated = matches!(state.vote, Some(LocalVote::Publish { .. }));
        let seal = (!state.is_abandoned() && !is_evaluated).then(|| Seal {
            epoch,
            group,
            accepted: state.accepted.clone(),
            gaps: state.gaps.clone(),
        });
        let decision = match state.vote {
            Some(LocalVote::Abort(reason)) => Some(Decision::Abort(reason)),
            _ => state
                .get_committed_outcome()
                .map(|outcome| Decision::Commit(outcome.compute_hash())),
        };
        let vote = decision.map(|decision| Vote { epoch, group, decision });
        let unsigned_entry = state.unsigned_entry.as_ref();
        let approval = unsigned_entry.map(|unsigned_entry| EntryApproval {
            epoch,
            group,
            entry_hash: unsigned_entry.compute_hash(),
        });
        Ok(EpochStatements {
            seal: seal.map(|seal| keyring.sign_statement(seal, consortium)).transpose()?,
            vote: vote.map(|vote| keyring.sign_statement(vote, consortium)).transpose()?,
            approval: approval
                .map(|approval| keyring.sign_statement(approval, consortium))
                .transpose()?,
            relayed_votes: unsigned_entry
                .map(|unsigned_entry| unsigned_entry.votes.clone())
                .unwrap_or_default(),
        })
    }
}
