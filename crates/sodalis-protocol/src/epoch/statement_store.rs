//! The verified statements of all groups, as one node has received them. Volatile.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use super::{Certificates, EpochStatements, GroupState, Roster, StatementError, StatementSet};
use crate::acceptance::AcceptanceCertificate;
use crate::agreement::{Instance, InstanceStatements};
use crate::config::Proposal;
use crate::ledger::{Endorsement, Entry, Manifest};
use crate::restart::Fence;
use crate::{Consortium, Digest, Epoch, GroupId, Name, PerGroup, Signature, Signed};

static NO_STATEMENTS: LazyLock<EpochStatements> = LazyLock::new(EpochStatements::default);

/// Keeps only each group's newest statements, so a faulty group cannot make it grow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StatementStore {
    statements: BTreeMap<Epoch, PerGroup<Arc<EpochStatements>>>,
    certificates: BTreeMap<Epoch, Certificates>,
    entries: BTreeMap<Epoch, Entry>,
    rosters: PerGroup<Arc<Roster>>,
    fence_end_epochs: PerGroup<Option<Epoch>>,
    /// This group's fence when `fence_end_epochs` arrived. A report from before a restart of this group
    /// is void, because its sender may have restarted too.
    own_fence: Fence,
}

impl StatementStore {
    /// Verifies and keeps what `statement_set` adds within the window of `state`, apart from its
    /// `certificates`. The transport must have authenticated `sender`.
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
            }
        }
        self.insert_fence_report(sender, statement_set.fence_end_epoch, state);
        // An entry may be unverifiable only because this node lacks a configuration version, so
        // it does not invalidate the statements beside it.
        if let Some(entry) = &statement_set.last_entry
            && state.get_window(consortium).contains(&entry.epoch)
            && !self.entries.contains_key(&entry.epoch)
            && entry.verify_signatures(consortium).is_ok()
        {
            self.entries.insert(entry.epoch, entry.clone());
        }
        // Nor does one epoch with an unknown key invalidate the others.
        let mut result = Ok(());
        for (&epoch, statements) in statement_set.epochs.range(state.get_window(consortium)) {
            let known = self.get_statements(epoch, sender);
            if *known != **statements {
                let verified = statements.verify_signatures(known, sender, epoch, consortium);
                result = result
                    .and(verified.map(|()| self.insert_statements(sender, epoch, statements)));
            }
        }
        result
    }

    /// Returns those of `certificates` that are for distinct submissions of which neither this store
    /// nor `state` has a certificate.
    pub fn select_new_certificates(
        &self,
        certificates: &[Arc<AcceptanceCertificate>],
        state: &GroupState,
        consortium: &Consortium,
    ) -> Vec<Arc<AcceptanceCertificate>> {
        let mut selected = BTreeSet::new();
        let is_new = |certificate: &&Arc<AcceptanceCertificate>| {
            let AcceptanceCertificate { epoch, ref member, submission_id, .. } = ***certificate;
            let key = (member.clone(), submission_id);
            state.get_window(consortium).contains(&epoch)
                && state.is_accepting(epoch)
                && !state.is_certified(epoch, member, submission_id)
                && self.find_certificate(epoch, &key).is_none()
                && selected.insert((epoch, key))
        };
        certificates.iter().filter(is_new).cloned().collect()
    }

    /// Keeps a verified certificate.
    pub fn insert_certificate(&mut self, certificate: Arc<AcceptanceCertificate>) {
        let key = (certificate.member.clone(), certificate.submission_id);
        self.certificates.entry(certificate.epoch).or_default().insert(key, certificate);
    }

    /// Keeps the [`StatementSet::fence_end_epoch`] that `sender` has just reported.
    pub fn insert_fence_report(
        &mut self,
        sender: GroupId,
        end_epoch: Option<Epoch>,
        state: &GroupState,
    ) {
        if self.own_fence != *state.get_fence() {
            (self.own_fence, self.fence_end_epochs) = (*state.get_fence(), PerGroup::default());
        }
        self.fence_end_epochs[sender] = end_epoch;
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
        self.statements.values_mut().for_each(|known| known[group] = Arc::default());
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
        let known = &mut self.statements.entry(epoch).or_default()[sender];
        if statements.get_progress() >= known.get_progress() {
            *known = statements.clone();
        }
    }

    fn discard_epochs_before(&mut self, epoch: Epoch) {
        self.statements = self.statements.split_off(&epoch);
        self.certificates = self.certificates.split_off(&epoch);
        self.entries = self.entries.split_off(&epoch);
    }

    pub(super) fn get_statements(&self, epoch: Epoch, group: GroupId) -> &EpochStatements {
        self.statements.get(&epoch).map_or(&NO_STATEMENTS, |known| &known[group])
    }

    pub(super) fn get_instance(
        &self,
        Instance { epoch, subject }: Instance,
        consortium: &Consortium,
    ) -> PerGroup<&InstanceStatements> {
        let groups = consortium.get_configuration(epoch).get_groups();
        PerGroup::from_fn(groups, |group| self.get_statements(epoch, group).get_instance(subject))
    }

    pub(super) fn get_roster(&self, group: GroupId) -> &Roster {
        &self.rosters[group]
    }

    pub(super) fn find_entry(&self, epoch: Epoch) -> Option<&Entry> {
        self.entries.get(&epoch)
    }

    pub(super) fn find_manifest(&self, epoch: Epoch, hash: Digest) -> Option<&Arc<Manifest>> {
        self.list_statements(epoch).find_map(|statements| statements.manifests.get(&hash))
    }

    pub(super) fn find_version(&self, epoch: Epoch, fingerprint: Digest) -> Option<&Arc<Proposal>> {
        self.list_statements(epoch).find_map(|statements| statements.versions.get(&fingerprint))
    }

    pub(super) fn find_certificate(
        &self,
        epoch: Epoch,
        key: &(Name, Digest),
    ) -> Option<&Arc<AcceptanceCertificate>> {
        self.certificates.get(&epoch)?.get(key)
    }

    /// Returns whether the other `group` is fenced for `epoch`, if it has reported that since the last
    /// restart in `state`.
    pub(super) fn find_fence_status(
        &self,
        epoch: Epoch,
        group: GroupId,
        state: &GroupState,
    ) -> Option<bool> {
        let end_epoch =
            self.fence_end_epochs[group].filter(|_| self.own_fence == *state.get_fence())?;
        Some(epoch < end_epoch)
    }

    /// Returns all known endorsements in group order. A faulty group may have several.
    pub(super) fn list_endorsements(&self, epoch: Epoch) -> Vec<Signed<Endorsement>> {
        let mut endorsements = Vec::<Signed<Endorsement>>::new();
        for endorsement in self.list_statements(epoch).flat_map(EpochStatements::list_endorsements)
        {
            if endorsements.iter().all(|known| known.statement != endorsement.statement) {
                endorsements.push(endorsement.clone());
            }
        }
        endorsements.sort_by_key(|endorsement| endorsement.group);
        endorsements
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
        self.statements.get(&epoch).into_iter().flat_map(PerGroup::iter_values).map(Arc::as_ref)
    }
}
