//! The verified statements of all three groups, as one node has received them. Volatile.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use super::{EpochStatements, GroupState, Roster, Seal, StatementError, StatementSet};
use crate::ledger::{Entry, Vote};
use crate::{Consortium, Digest, Epoch, GroupId, PerGroup, Signature, Signed, Triple};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StatementStore {
    statements: BTreeMap<Epoch, PerGroup<Arc<EpochStatements>>>,
    entries: BTreeMap<Epoch, Entry>,
    rosters: PerGroup<Arc<Roster>>,
    restart_epochs: PerGroup<Epoch>,
}

impl StatementStore {
    /// Verifies and keeps what `statement set` adds within the window of `state`. The transport must
    /// have authenticated `sender`.
    pub fn receive_statement_set(
        &mut self,
        sender: GroupId,
        statement_set: &StatementSet,
        state: &GroupState,
        consortium: &Consortium,
    ) -> Result<(), StatementError> {
        statement_set.check_limits(consortium)?;
        self.discard_epochs_before(state.get_head().next_epoch);
        match statement_set.roster.generation.cmp(&self.rosters[sender].generation) {
            Ordering::Less => return Ok(()),
            Ordering::Equal => {}
            Ordering::Greater => {
                // The sender may be the successor of the group whose statements are here.
                self.statements.values_mut().for_each(|known| known[sender] = Arc::default());
                self.rosters[sender] = statement_set.roster.clone();
                self.restart_epochs[sender] = Epoch::default();
            }
        }
        self.restart_epochs[sender] = self.restart_epochs[sender].max(statement_set.restart_epoch);
        // An entry may be unverifiable only because this node lacks a configuration version, so
        // it does not invalidate the statements beside it.
        if let Some(entry) = &statement_set.last_entry
            && state.get_window().contains(&entry.epoch)
            && !self.entries.contains_key(&entry.epoch)
            && entry.verify_signatures(consortium).is_ok()
        {
            self.entries.insert(entry.epoch, entry.clone());
        }
        for (&epoch, statements) in statement_set.epochs.range(state.get_window()) {
            if self.statements.get(&epoch).is_none_or(|known| known[sender] != *statements) {
                statements.verify_signatures(sender, epoch, consortium)?;
                self.insert_statements(sender, epoch, statements);
            }
        }
        Ok(())
    }

    /// Returns the highest generation of a known roster of `sender` that `roster` does not supersede.
    pub fn find_conflicting_generation(
        &self,
        sender: GroupId,
        roster: &Roster,
        state: &GroupState,
    ) -> Option<u64> {
        let known = [&self.rosters[sender], state.get_roster(sender)].into_iter();
        let conflicts = known.filter(|it| it.generation >= roster.generation && ***it != *roster);
        conflicts.map(|it| it.generation).max()
    }

    /// Keeps the statements that this node signed itself, for `group`.
    pub fn insert_own_statement_set(&mut self, group: GroupId, statement_set: &StatementSet) {
        self.restart_epochs[group] = statement_set.restart_epoch;
        for (&epoch, statements) in &statement_set.epochs {
            self.insert_statements(group, epoch, statements);
        }
        if let Some(entry) = &statement_set.last_entry {
            self.discard_epochs_before(entry.epoch + 1);
        }
    }

    /// Keeps verified `statements`, unless they come from an older statement set than the known ones.
    pub fn insert_statements(
        &mut self,
        sender: GroupId,
        epoch: Epoch,
        statements: &Arc<EpochStatements>,
    ) {
        let get_progress = |statements: &EpochStatements| {
            (statements.approval.is_some(), statements.vote.is_some())
        };
        let known = &mut self.statements.entry(epoch).or_default()[sender];
        if get_progress(statements) >= get_progress(known) {
            *known = statements.clone();
        }
    }

    fn discard_epochs_before(&mut self, epoch: Epoch) {
        self.statements = self.statements.split_off(&epoch);
        self.entries = self.entries.split_off(&epoch);
    }

    /// Returns the epochs that both groups other than `group` have not finalized.
    pub(super) fn list_epochs_open_elsewhere(
        &self,
        group: GroupId,
    ) -> impl Iterator<Item = (Epoch, [&EpochStatements; 2])> {
        let epochs = self.statements.iter();
        epochs
            .map(move |(epoch, known)| {
                (*epoch, Triple::ABC.get_peers(group).map(|other| &*known[other]))
            })
            .filter(|(_, others)| !others.contains(&&EpochStatements::default()))
    }

    pub(super) fn get_roster(&self, group: GroupId) -> &Roster {
        &self.rosters[group]
    }

    pub(super) fn find_entry(&self, epoch: Epoch) -> Option<&Entry> {
        self.entries.get(&epoch)
    }

    pub(super) fn find_seal(&self, epoch: Epoch, group: GroupId) -> Option<&Seal> {
        Some(&self.statements.get(&epoch)?[group].seal.as_ref()?.statement)
    }

    /// Returns whether the seal of `group` has every submission that it accepted for `epoch`.
    pub(super) fn is_seal_complete(&self, epoch: Epoch, group: GroupId) -> bool {
        epoch >= self.restart_epochs[group]
    }

    /// Returns all known votes in group order. A lying group may have several.
    pub(super) fn list_votes(&self, epoch: Epoch) -> Vec<Signed<Vote>> {
        let statements = self.list_statements(epoch);
        let mut votes: Vec<_> = statements.flat_map(EpochStatements::list_votes).cloned().collect();
        votes.sort_by_key(|vote| vote.group);
        votes.dedup_by_key(|vote| vote.statement);
        votes
    }

    pub(super) fn list_signatures(
        &self,
        epoch: Epoch,
        entry_hash: Digest,
    ) -> impl Iterator<Item = (GroupId, Signature)> {
        self.list_statements(epoch)
            .filter_map(|statements| statements.approval.as_ref())
            .filter(move |approval| approval.entry_hash == entry_hash)
            .map(|approval| (approval.group, approval.signature))
    }

    fn list_statements(&self, epoch: Epoch) -> impl Iterator<Item = &EpochStatements> {
        let groups = self.statements.get(&epoch).into_iter().flat_map(PerGroup::iter_by_group);
        groups.map(|(_, statements)| statements.as_ref())
    }
}
