//! Decides which records a group's leader proposes next.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{
    EpochState, EvaluationQueue, GroupState, LocalVote, Record, StatementStore, UnsignedEntry,
};
use crate::ledger::{
    AbortReason, ChainHead, Contributors, Entry, Manifest, Outcome, compute_entry_hash,
    find_failure_votes,
};
use crate::{Consortium, Epoch, Gaps, GroupId, GroupSet, Triple};

/// A leader's view at one instant.
pub struct Planner<'a> {
    pub group: GroupId,
    pub consortium: &'a Consortium,
    /// The committed state.
    pub state: &'a GroupState,
    /// The statements of all three groups, this one included.
    pub store: &'a StatementStore,
    /// The time that a majority of the group's voters' clocks has passed, or an earlier one, or 0.
    /// Neither one fast clock nor another group can advance it.
    pub unix_millis: u64,
    /// How long this node has been the leader.
    pub leadership_millis: u64,
    /// The result of the last [`Self::update_queue`] of this leader.
    pub queue: &'a EvaluationQueue,
    /// The groups that two groups report as not answering.
    pub silent_groups: crate::GroupSet,
    /// The outcomes of earlier epochs may be final, although `state` lacks them.
    pub min_outcome_epoch: Epoch,
}

impl Planner<'_> {
    /// Returns every record that is due, in the order in which they apply.
    ///
    /// The one record that it never returns is the vote that ends an evaluation.
    pub fn plan_records(&self) -> Vec<Record> {
        let mut records = self.plan_rosters();
        records.extend(self.plan_new_version());
        let mut head = self.state.get_head();
        while let Some(entry) = self.find_valid_entry(head) {
            head = entry.get_head();
            records.push(Record::Adopt(entry));
        }
        // Applying records to a copy lets one batch finalize a run of failed epochs.
        let mut planned_state = self.state.clone();
        records.iter().for_each(|record| planned_state.apply_record(record.clone()));
        for epoch in self.list_closed_epochs(&planned_state) {
            if let Some(record) = self.plan_epoch(epoch, &planned_state) {
                planned_state.apply_record(record.clone());
                records.push(record);
            }
        }
        records
    }

    /// Returns the epochs in the window of `state` that have closed.
    pub(super) fn list_closed_epochs(
        &self,
        state: &GroupState,
    ) -> impl Iterator<Item = Epoch> + use<> {
        let window = state.get_window();
        let end_epoch = window.end.min(self.consortium.get_epoch_at(self.unix_millis));
        (window.start.0..end_epoch.0).map(Epoch)
    }

    /// Returns the records that update the other groups' rosters.
    pub fn plan_rosters(&self) -> Vec<Record> {
        let is_newer = |group: &GroupId| {
            self.store.get_roster(*group).generation > self.state.get_roster(*group).generation
        };
        (Triple::ABC.get_peers(self.group).into_iter().filter(is_newer))
            .map(|group| Record::SetRoster { group, roster: self.store.get_roster(group).clone() })
            .collect()
    }

    /// Records a new configuration version in the group's roster, and aborts the epochs that have
    /// already started under it.
    ///
    /// The group that signs a version last decides when it spreads. Just before a close, it could
    /// let chosen gateways learn of it in time, and the other submissions would be refused.
    ///
    /// The roster never drops a version. So it waits while the group has committed a result under the
    /// previous one: the last signer can still complete that, and all nodes then withdraw the version.
    fn plan_new_version(&self) -> Vec<Record> {
        let roster = self.state.get_roster(self.group);
        let known_version = roster.get_configuration_version();
        let latest_version = self.consortium.get_latest().version;
        if roster.nodes.is_empty() || known_version >= latest_version || self.unix_millis == 0 {
            return Vec::new();
        }
        let changed_epoch = self.consortium.find_first_changed_epoch(known_version);
        let window = self.state.get_window();
        let end_epoch = window.end.min(self.consortium.get_epoch_at(self.unix_millis) + 1);
        let vote = LocalVote::Abort(AbortReason::LateConfiguration);
        let roster =
            roster.create_successor(roster.nodes.clone(), latest_version, self.unix_millis);
        let has_committed = self
            .state
            .list_conflicting_epochs(self.consortium)
            .any(|(_, open)| open.vote.is_some());
        let open_epochs = self.state.get_open_epochs();
        ((window.start.0..end_epoch.0).map(Epoch))
            .filter(|&epoch| changed_epoch.is_some_and(|changed_epoch| epoch >= changed_epoch))
            .filter(|epoch| open_epochs.get(epoch).is_none_or(|open| open.vote.is_none()))
            .map(|epoch| Record::Vote { epoch, vote })
            .chain((!has_committed).then_some(Record::SetRoster { group: self.group, roster }))
            .collect()
    }

    /// Returns the entry after `head`, received whole or assembled from signatures.
    fn find_valid_entry(&self, head: ChainHead) -> Option<Entry> {
        let ChainHead { next_epoch: epoch, hash: previous_hash } = head;
        if let Some(entry) = self.store.find_entry(epoch) {
            return head.check_successor(entry).is_ok().then(|| entry.clone());
        }
        let assemble_entry = |outcome: Outcome, votes| {
            let hash = compute_entry_hash(epoch, previous_hash, &outcome);
            let signature_count =
                outcome.get_signature_count(self.consortium.get_latest().get_quorums());
            let signatures: BTreeMap<_, _> =
                self.store.list_signatures(epoch, hash).take(signature_count).collect();
            (signatures.len() == signature_count).then_some(Entry {
                epoch,
                previous_hash,
                outcome,
                hash,
                signatures,
                votes,
            })
        };
        (self.state.find_committed_outcome(epoch))
            .and_then(|outcome| assemble_entry(outcome, Vec::new()))
            .or_else(|| {
                assemble_entry(Outcome::Failed, find_failure_votes(&self.store.list_votes(epoch))?)
            })
    }

    /// Returns the next record of a closed epoch.
    fn plan_epoch(&self, epoch: Epoch, planned_state: &GroupState) -> Option<Record> {
        let state = planned_state.get_open_epochs().get(&epoch).cloned().unwrap_or_default();
        let is_inherited = self.consortium.list_later_handovers(self.group, epoch).next().is_some();
        if state.unsigned_entry.is_some() || is_inherited || epoch < self.min_outcome_epoch {
            return None;
        }
        if let Some(unsigned_entry) = self.plan_unsigned_entry(epoch, &state, planned_state) {
            return Some(Record::Finalize(unsigned_entry));
        }
        if state.vote.is_some() {
            return None;
        }
        let configuration = self.consortium.get_configuration(epoch);
        let create_abort = |reason| Record::Vote { epoch, vote: LocalVote::Abort(reason) };
        if self.get_millis_since_close(epoch) >= configuration.timing.vote_deadline_ms {
            return Some(create_abort(AbortReason::Timeout));
        }
        if let Some(manifest) = &state.manifest {
            return (!manifest.is_evaluated(self.consortium))
                .then_some(Record::Vote { epoch, vote: LocalVote::Withhold });
        }
        let has_free_slot = self.has_free_slot(epoch, planned_state);
        if !state.is_sealed {
            self.plan_seal(epoch, &state, has_free_slot)
        } else if has_free_slot {
            let manifest = self.build_manifest(epoch, &state)?;
            Some(match self.may_omit_acknowledged_member(&manifest, &state) {
                // The reason of the outage's other epochs, because usually nothing is lost.
                true => create_abort(AbortReason::Timeout),
                false => Record::Manifest(manifest),
            })
        } else {
            self.is_shed(epoch).then(|| create_abort(AbortReason::Overload))
        }
    }

    /// Takes the submissions on whose id and `gap` at least two seals agree, so that no single
    /// group can drop an acknowledged member, add one, or change its gap.
    pub(super) fn build_manifest(&self, epoch: Epoch, own: &EpochState) -> Option<Arc<Manifest>> {
        let [first, second] = Triple::ABC.get_peers(self.group).map(|group| {
            self.store.find_seal(epoch, group).map(|seal| (&seal.accepted, &seal.gaps))
        });
        let seals = [(&own.accepted, &own.gaps), first?, second?];
        let mut submissions = Vec::new();
        for (accepted, gaps) in seals {
            submissions.extend(accepted.iter().map(|(name, id)| (name, id, gaps.get(name))));
        }
        submissions.sort();
        let (mut contributors, mut gaps) = (Contributors::new(), Gaps::new());
        for equal in submissions
            .chunk_by(PartialEq::eq)
            .filter(|equal| equal.len() >= self.consortium.get_latest().get_quorums().one_honest)
        {
            let (member, id, gap) = equal[0];
            contributors.insert(member.clone(), *id);
            gaps.extend(gap.map(|gap| (member.clone(), *gap)));
        }
        let configuration_hash = self.consortium.get_configuration_hash(epoch);
        Some(Arc::new(Manifest { epoch, configuration_hash, contributors, gaps }))
    }

    /// An acknowledged member is in every complete seal. So only the restart of two or three groups
    /// can make this true. See `journal/bug-acknowledged-but-excluded.md`.
    pub(super) fn may_omit_acknowledged_member(
        &self,
        manifest: &Manifest,
        own: &EpochState,
    ) -> bool {
        let epoch = manifest.epoch;
        let may_have_accepted = |group, member| {
            let accepted = match group == self.group {
                true => Some(&own.accepted),
                false => self.store.find_seal(epoch, group).map(|seal| &seal.accepted),
            };
            !self.store.is_seal_complete(epoch, group)
                || accepted.is_none_or(|accepted| accepted.contains_key(member))
        };
        let has_incomplete_seals = GroupSet::THREE
            .iter()
            .filter(|&&group| self.store.is_seal_complete(epoch, group))
            .count()
            < self.consortium.get_latest().get_quorums().one_honest;
        let members = self.consortium.get_configuration(epoch).members.keys();
        has_incomplete_seals
            && (members.filter(|&member| !manifest.contributors.contains_key(member)))
                .any(|member| GroupSet::THREE.iter().all(|&group| may_have_accepted(group, member)))
    }

    /// Any abort or disagreement justifies a failed entry, and three equal commits a result.
    fn plan_unsigned_entry(
        &self,
        epoch: Epoch,
        state: &EpochState,
        planned_state: &GroupState,
    ) -> Option<UnsignedEntry> {
        let previous_hash = planned_state.find_previous_hash(epoch)?;
        let votes = self.store.list_votes(epoch);
        if let Some(votes) = find_failure_votes(&votes) {
            return Some(UnsignedEntry { epoch, previous_hash, outcome: Outcome::Failed, votes });
        }
        // The votes are equal commits here, so there is at most one per group.
        let outcome = state
            .get_committed_outcome()
            .filter(|_| votes.len() == self.consortium.get_latest().get_quorums().certificate)?;
        Some(UnsignedEntry { epoch, previous_hash, outcome, votes })
    }

    pub(super) fn get_millis_since_close(&self, epoch: Epoch) -> u64 {
        self.unix_millis.saturating_sub(self.consortium.get_close_millis(epoch))
    }
}
