//! How the successor of a lost group closes the epochs that its predecessor left open.
//!
//! The successor knows nothing of what its predecessor signed, so it never seals or evaluates such
//! an epoch. It countersigns what the other two groups' statements dictate, and otherwise votes to
//! abort. One of those groups may lie, so the successor never helps to fail an epoch whose result
//! an honest predecessor may have signed.

use std::sync::Arc;

use super::{EPOCH_WINDOW, EpochStatements, StatementSet, StatementStore};
use crate::ledger::{AbortReason, Decision, EntryApproval, Vote, find_failure_votes};
use crate::{Consortium, Digest, Epoch, GroupId, Keyring, Signed, Statement};

impl StatementSet {
    /// Adds the statements of `group` about the epochs before its handover that are still open.
    ///
    /// Only a successor's key signs them. The predecessor may still be running, and an abort vote
    /// under its key would be the evidence for failing an epoch whose result it has signed.
    ///
    /// Until the handover starts, members may lack it, and cannot verify an entry with the
    /// successor's signature. So the successor then signs only where the ledger waits for it.
    pub fn add_inherited_epochs(
        &mut self,
        group: GroupId,
        store: &StatementStore,
        consortium: &Consortium,
        keyring: &Keyring,
        current_epoch: Epoch,
    ) {
        let inherited = store.list_epochs_open_elsewhere(group).filter_map(|(epoch, others)| {
            let key = (consortium.list_later_handovers(group, epoch))
                .filter(|handover| handover.first_epoch <= current_epoch || is_awaited(others))
                .find_map(|handover| keyring.find_key(handover.groups[group].signing_key))?;
            Some((epoch, others, key))
        });
        for (epoch, others, key) in inherited.take(EPOCH_WINDOW as usize - self.epochs.len()) {
            let decision = Decision::Abort(AbortReason::LostShares);
            let has_result = others.into_iter().any(|other| find_approved_commit(other).is_some());
            let vote = (!has_result).then_some(Vote { epoch, group, decision });
            let approval = choose_entry(others, consortium).map(|entry_hash| EntryApproval {
                epoch,
                group,
                entry_hash,
            });
            let statements = EpochStatements {
                vote: vote.map(|vote| key.sign_statement(vote, consortium)),
                approval: approval.map(|approval| key.sign_statement(approval, consortium)),
                ..EpochStatements::default()
            };
            self.epochs.insert(epoch, Arc::new(statements));
        }
    }
}

/// Returns whether the two groups can no longer fail the epoch by a timeout of their own.
fn is_awaited(others: [&EpochStatements; 2]) -> bool {
    let has_committed = |other: &EpochStatements| {
        other.vote.as_ref().is_some_and(|vote| !matches!(vote.decision, Decision::Abort(_)))
    };
    others.into_iter().all(has_committed)
        || others.into_iter().any(|other| find_approved_commit(other).is_some())
}

/// Returns the entry that both groups signed, since it may already be valid somewhere. If one
/// signed a result and the other a failure, returns the failure only if a vote against the result
/// is from neither the failure's signer nor a successor: that shows the fault to lie elsewhere.
fn choose_entry([first, second]: [&EpochStatements; 2], consortium: &Consortium) -> Option<Digest> {
    let entry_hash = first.approval.as_ref()?.entry_hash;
    if entry_hash == second.approval.as_ref()?.entry_hash {
        return Some(entry_hash);
    }
    [(first, second), (second, first)].into_iter().find_map(|(failure, result)| {
        let (approval, commit) = (failure.approval.as_ref()?, find_approved_commit(result)?);
        let is_evidence = |vote: &Signed<Vote>| {
            let original_key =
                consortium.get_configuration(vote.epoch).groups[vote.group].signing_key;
            vote.decision != commit
                && vote.group != approval.group
                && original_key.is_valid_signature(vote.compute_digest(consortium), &vote.signature)
        };
        find_failure_votes(&failure.relayed_votes)?
            .iter()
            .any(is_evidence)
            .then_some(approval.entry_hash)
    })
}

/// Returns the decision behind the group's approval, unless it approved a failure or nothing.
fn find_approved_commit(statements: &EpochStatements) -> Option<Decision> {
    let votes = &statements.relayed_votes;
    Some(votes.first()?.decision).filter(|_| find_failure_votes(votes).is_none())
}
