//! How the groups get from their seals to one manifest, and which groups take part.

use std::sync::Arc;

use super::instance::InstanceRules;
use super::{EpochState, Plan, Planner, Record};
use crate::acceptance::AcceptanceCertificate;
use crate::agreement::{
    AgreementRecord, Instance, Prepare, SignedPhase, Subject, ValidValue, Value, ValueRules,
};
use crate::ledger::{Contribution, Manifest};
use crate::{Digest, Epoch, GroupId, GroupSet};

impl Planner<'_> {
    /// Adds the records that lead from the close of `epoch` to the start of its evaluation.
    pub(super) fn plan_manifest(&self, epoch: Epoch, plan: &mut Plan) {
        let open = plan.get_epoch(epoch);
        if open.decided_manifest_hash.is_none() && !open.is_legacy {
            let instance = Instance { epoch, subject: Subject::Manifest };
            self.plan_instance(instance, &ManifestRules::new(self, instance, &open), plan);
        }
        let open = plan.get_epoch(epoch);
        if open.endorsement.is_some() || self.is_past_endorsement_deadline(epoch) {
            return;
        }
        let can_seal = !open.is_sealed && !open.is_legacy && !self.is_fenced(epoch);
        if can_seal && let Some(seal) = self.plan_seal(epoch, &open, &mut plan.arrivals) {
            plan.add_record(seal);
        }
        if open.decided_manifest_hash.is_some()
            && open.manifest.is_none()
            && self.has_free_slot(epoch, &plan.state)
        {
            plan.add_record(Record::Admit { epoch });
        }
    }

    /// Returns whether the group must sign nothing about the manifest of `epoch`.
    ///
    /// Among three groups, every manifest needs all signatures. So one group may ignore its fence
    /// if both others have reported since its restart that they are not fenced: one of them is honest
    /// and remembers what it has signed.
    pub(super) fn is_fenced(&self, epoch: Epoch) -> bool {
        let is_unfenced =
            |group| self.store.find_fence_status(epoch, group, self.state) == Some(false);
        self.state.get_fence().covers(epoch)
            && !(self.needs_all_groups(epoch)
                && self.list_other_groups(epoch).into_iter().all(is_unfenced))
    }

    /// Returns whether two groups are fenced for `epoch`, which leaves no quorum for its manifest, and
    /// every group that could relay an earlier decision has been heard.
    pub(super) fn is_manifest_blocked(&self, epoch: Epoch) -> bool {
        let is_own_fence_confirmed = self.state.get_fence().find_end_epoch() > Some(epoch);
        let has_reported = |group| {
            self.silent_groups.contains(&group)
                || self.store.find_fence_status(epoch, group, self.state).is_some()
        };
        self.list_fenced_others(epoch).len() + usize::from(is_own_fence_confirmed)
            >= self.consortium.get_configuration(epoch).get_quorums().one_honest
            && self.list_other_groups(epoch).into_iter().all(has_reported)
    }

    /// Returns the submissions that `group` has sealed. It does not send a content that this group has.
    pub(super) fn find_seal(&self, epoch: Epoch, group: GroupId) -> Option<&Arc<Manifest>> {
        let hash = self.store.get_statements(epoch, group).find_seal_hash()?;
        let own =
            self.state.get_open_epochs().get(&epoch).and_then(|open| open.manifests.get(&hash));
        own.or_else(|| self.store.find_manifest(epoch, hash))
    }

    fn list_fenced_others(&self, epoch: Epoch) -> GroupSet {
        (self.list_other_groups(epoch).into_iter())
            .filter(|&group| self.store.find_fence_status(epoch, group, self.state) == Some(true))
            .collect()
    }

    /// Returns whether a manifest or a result of `epoch` needs the signature of every group.
    pub(super) fn needs_all_groups(&self, epoch: Epoch) -> bool {
        let configuration = self.consortium.get_configuration(epoch);
        configuration.get_quorums().certificate == configuration.get_groups().len()
    }
}

/// A valid manifest is the union of the seals of a quorum.
struct ManifestRules<'a> {
    planner: &'a Planner<'a>,
    epoch: Epoch,
    open: &'a EpochState,
    /// The union of as many received seals as possible, with its content.
    union: Option<(ValidValue, Arc<Manifest>)>,
}

struct SealUnion<'a> {
    manifest: Arc<Manifest>,
    hash: Digest,
    /// Those of the submissions that only one seal lists. Of two groups that list a submission, one is
    /// honest and has verified its certificate.
    certificates: Vec<&'a Arc<AcceptanceCertificate>>,
}

impl<'a> ManifestRules<'a> {
    fn new(planner: &'a Planner<'a>, instance: Instance, open: &'a EpochState) -> Self {
        let rules = Self { planner, epoch: instance.epoch, open, union: None };
        let statements = planner.store.get_instance(instance, planner.consortium);
        let seals = statements.iter_values().filter_map(|it| it.input.as_ref());
        // One seal may be a faulty group's, with a submission that has no certificate.
        let mut exclusions = [None].into_iter().chain(seals.clone().map(|seal| Some(seal.group)));
        let union = exclusions.find_map(|excluded| {
            let inputs =
                Vec::from_iter(seals.clone().filter(|it| Some(it.group) != excluded).cloned());
            let SealUnion { manifest, hash, .. } = rules.unite_seals(&inputs)?;
            Some((ValidValue { value: Value::Manifest(hash), inputs }, manifest))
        });
        Self { union, ..rules }
    }

    /// Returns `None` if `seals` are no quorum, or if a content or a certificate is missing.
    fn unite_seals(&self, seals: &[SignedPhase<Prepare>]) -> Option<SealUnion<'a>> {
        let quorums = self.planner.consortium.get_configuration(self.epoch).get_quorums();
        if seals.len() < quorums.certificate {
            return None;
        }
        let first_value = seals[0].phase.0;
        let first = self.find_manifest(first_value)?;
        if seals.iter().all(|seal| seal.phase.0 == first_value) {
            let (manifest, hash) = (first.clone(), first_value.get_manifest_hash()?);
            return Some(SealUnion { manifest, hash, certificates: Vec::new() });
        }
        let mut contributions = Vec::new();
        for seal in seals {
            contributions.extend(self.find_manifest(seal.phase.0)?.list_contributions());
        }
        contributions.sort();
        let certificates = (contributions.chunk_by(PartialEq::eq))
            .filter(|equal| equal.len() < quorums.one_honest)
            .map(|equal| self.find_certificate(equal[0]))
            .collect::<Option<_>>()?;
        let union =
            Manifest::from_contributions(self.epoch, first.configuration_hash, contributions);
        Some(SealUnion { hash: union.compute_hash(), manifest: Arc::new(union), certificates })
    }

    /// Returns the content of `value`, unless it is for another configuration version.
    fn find_manifest(&self, value: Value) -> Option<&'a Arc<Manifest>> {
        let (Value::Manifest(hash), Planner { store, consortium, .. }) = (value, self.planner)
        else {
            return None;
        };
        (self.open.manifests.get(&hash).or_else(|| store.find_manifest(self.epoch, hash)))
            .filter(|it| it.configuration_hash == consortium.get_configuration_hash(self.epoch))
    }

    fn find_certificate(
        &self,
        (member, id, gap): Contribution<'_>,
    ) -> Option<&'a Arc<AcceptanceCertificate>> {
        let key = (member.clone(), id);
        (self.open.certificates.get(&key))
            .or_else(|| self.planner.store.find_certificate(self.epoch, &key))
            .filter(|certificate| certificate.gap == gap)
    }
}

impl ValueRules for ManifestRules<'_> {
    fn get_valid_values(&self) -> &[ValidValue] {
        self.union.as_ref().map_or(&[], |(valid, _)| std::slice::from_ref(valid))
    }

    fn is_valid(&self, value: Value, inputs: &[SignedPhase<Prepare>]) -> bool {
        self.unite_seals(inputs).is_some_and(|union| Value::Manifest(union.hash) == value)
    }

    fn is_usable(&self, value: Value) -> bool {
        self.find_manifest(value).is_some()
    }

    fn is_stored(&self, _: Value) -> bool {
        true
    }
}

impl InstanceRules for ManifestRules<'_> {
    fn plan_content(&self, record: &AgreementRecord, plan: &mut Plan) {
        for value in record.list_values() {
            let union = self.union.iter().find(|(valid, _)| valid.value == value);
            if !plan.get_epoch(self.epoch).has_content(value)
                && let Some(manifest) = self.find_manifest(value).or(union.map(|it| &it.1))
            {
                plan.add_record(Record::AddManifest(manifest.clone()));
            }
        }
        let AgreementRecord::Propose(proposal) = record else { return };
        let union = self.unite_seals(&proposal.inputs);
        for certificate in union.into_iter().flat_map(|union| union.certificates).cloned() {
            if !plan.state.is_certified(self.epoch, &certificate.member, certificate.submission_id)
            {
                plan.add_record(Record::Certify { certificate, is_timely: false });
            }
        }
    }

    fn is_participating(&self) -> bool {
        !self.planner.is_fenced(self.epoch)
    }

    fn list_absent_groups(&self) -> GroupSet {
        match self.planner.needs_all_groups(self.epoch) {
            true => GroupSet::default(),
            false => self.planner.list_fenced_others(self.epoch),
        }
    }
}
