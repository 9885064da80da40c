//! How the successor of a lost group helps to close the epochs that its predecessor left open.
//!
//! The successor knows nothing of what its predecessor signed, so it never seals or evaluates such
//! an epoch. The survivors can fail it by themselves, and three survivors can also publish it. Two
//! survivors need the successor for a result. It then signs only what both have signed, so it adds
//! nothing to the statements of an honest survivor.

use std::sync::Arc;

use super::{EPOCH_WINDOW, EpochStatements, Planner, StatementSet};
use crate::agreement::{InstanceStatements, Phase, SignedPhase, Value, ViewStatement};
use crate::ledger::EntryApproval;
use crate::{Consortium, GroupId, Keyring, SigningKey};

impl StatementSet {
    /// Adds the statements of the planner's group about the open epochs before its handover.
    ///
    /// Only a successor's key signs them, because the predecessor may still be running.
    pub fn add_inherited_epochs(&mut self, planner: &Planner<'_>, keyring: &Keyring) {
        let Planner { group, consortium, store, .. } = *planner;
        let inherited = store.list_epochs().filter_map(|(epoch, statements)| {
            let key = (consortium.list_later_handovers(group, epoch))
                .find_map(|handover| keyring.find_key(handover.groups[group].signing_key))?;
            let &[first, second] = planner.list_other_groups(epoch).as_slice() else { return None };
            let successor = Successor { group, key, consortium };
            Some((epoch, successor.countersign_epoch([&statements[first], &statements[second]])?))
        });
        let inherited = inherited.take(EPOCH_WINDOW as usize - self.epochs.len());
        self.epochs.extend(inherited.map(|(epoch, statements)| (epoch, Arc::new(statements))));
    }
}

struct Successor<'a> {
    group: GroupId,
    key: &'a SigningKey,
    consortium: &'a Consortium,
}

impl Successor<'_> {
    /// Returns `None` unless the ledger may be waiting for the successor. Members that have not
    /// installed the handover yet cannot verify an entry with its signature.
    fn countersign_epoch(&self, survivors: [&EpochStatements; 2]) -> Option<EpochStatements> {
        let [first, second] = survivors.map(|survivor| &survivor.outcome);
        let is_result = |value: Value| value != Value::Failure;
        let have_voted = [&first.input, &second.input]
            .iter()
            .all(|input| input.as_ref().is_some_and(|input| is_result(input.phase.0)));
        let certificates = [&first.lock, &first.decision, &second.lock, &second.decision];
        if !have_voted && !certificates.into_iter().flatten().any(|it| is_result(it.value)) {
            return None;
        }
        // Reporting the newer of their locks only restricts the leader further.
        let view_change = (first.view_change.iter().zip(&second.view_change))
            .find(|(first, second)| first.view == second.view)
            .map(|(first, second)| std::cmp::max_by_key(first, second, |it| it.phase.lock_view));
        let outcome = InstanceStatements {
            input: self.countersign_equal(&first.input, &second.input),
            view_change: view_change.map(|change| self.countersign_statement(change)),
            prepare: self.countersign_equal(&first.prepare, &second.prepare),
            commit: self.countersign_equal(&first.commit, &second.commit),
            ..InstanceStatements::default()
        };
        let approval = (survivors[0].approval.iter().zip(&survivors[1].approval))
            .find(|(first, second)| first.entry_hash == second.entry_hash)
            .map(|(approval, _)| EntryApproval { group: self.group, ..approval.statement })
            .map(|approval| self.key.sign_statement(approval, self.consortium));
        Some(EpochStatements { outcome, approval, ..EpochStatements::default() })
    }

    fn countersign_equal<P: Phase>(
        &self,
        first: &Option<SignedPhase<P>>,
        second: &Option<SignedPhase<P>>,
    ) -> Option<SignedPhase<P>> {
        let (first, second) = (first.as_ref()?, second.as_ref()?);
        ((first.view, first.phase) == (second.view, second.phase))
            .then(|| self.countersign_statement(first))
    }

    fn countersign_statement<P: Phase>(&self, signed: &SignedPhase<P>) -> SignedPhase<P> {
        let statement = ViewStatement { group: self.group, ..signed.statement };
        self.key.sign_statement(statement, self.consortium)
    }
}
