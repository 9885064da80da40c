//! How a group endorses an outcome, and how the groups get from their endorsements to one outcome.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::instance::InstanceRules;
use super::{EpochState, LocalEndorsement, Plan, Planner, Record};
use crate::agreement::{
    AgreementRecord, Instance, Prepare, SignedPhase, Subject, ValidValue, Value, ValueRules,
};
use crate::ledger::{AbortReason, Decision, Endorsement, Outcome, find_failure_endorsements};
use crate::quorum::Quorums;
use crate::{Digest, Epoch, GroupId, GroupSet, Signed};

/// How long a group that returns from an outage has to fetch and store a result.
const BODY_FETCH_TIMEOUT_MILLIS: u64 = 10_000;

/// The result bodies, by epoch and hash, for which the leader must commit a [`Record::StoreBody`]. Each
/// comes with the other groups that claim to have it.
pub type MissingBodies = BTreeMap<(Epoch, Digest), GroupSet>;

impl Planner<'_> {
    /// Adds the records that lead to the decided outcome of the closed `epoch`.
    pub(super) fn plan_outcome(&self, epoch: Epoch, plan: &mut Plan) {
        if !self.may_sign_outcome(epoch) {
            return;
        }
        let (instance, open) =
            (Instance { epoch, subject: Subject::Outcome }, plan.get_epoch(epoch));
        let rules = OutcomeRules::new(self, instance, &open);
        let proposed_value = self.plan_instance(instance, &rules, plan);
        if plan.get_epoch(epoch).is_outcome_decided() {
            return;
        }
        if open.endorsement.is_none()
            && let Some(endorsement) = rules.choose_endorsement()
        {
            plan.add_record(Record::Endorsement { epoch, endorsement });
        }
        let statements = self.store.get_instance(instance, self.consortium);
        for value in rules.valid_values.iter().map(|valid| valid.value).chain(proposed_value) {
            if let Some(body_hash) = value.get_body_hash().filter(|_| !rules.is_stored(value)) {
                let holders = self.list_other_groups(epoch).into_iter().filter(|&group| {
                    let prepares = [&statements[group].input, &statements[group].prepare];
                    prepares
                        .into_iter()
                        .flatten()
                        .any(|it| it.phase.0.get_body_hash() == Some(body_hash))
                });
                plan.missing_bodies.insert((epoch, body_hash), holders.collect());
            }
        }
    }

    /// Returns whether the group takes part in the agreement on the outcome of `epoch`.
    ///
    /// It leaves an epoch from before its log to the other groups. Two of three cannot publish a result
    /// that both have endorsed, so it then helps with that result, but never with a failure.
    ///
    /// Until it has accepted a checkpoint, a suspended group helps two groups that are not suspended.
    /// Otherwise one operator's `recovery begin` could stop a ledger that works.
    pub(super) fn may_sign_outcome(&self, epoch: Epoch) -> bool {
        let find_result = |group| {
            let input = self.store.get_statements(epoch, group).outcome.input.as_ref()?;
            input.phase.0.get_manifest_hash().map(|hash| (hash, input.phase.0.get_body_hash()))
        };
        let is_awaited = || match *self.list_other_groups(epoch).as_slice() {
            [first, second] => find_result(first).is_some_and(|it| Some(it) == find_result(second)),
            _ => false,
        };
        let do_others_continue = || {
            let has_signed = |group: &GroupId| {
                let statements = &self.store.get_statements(epoch, *group).outcome;
                statements.input.is_some() || statements.decision.is_some()
            };
            self.list_other_groups(epoch).into_iter().filter(has_signed).count()
                >= self.consortium.get_configuration(epoch).get_quorums().one_honest
        };
        epoch >= self.min_outcome_epoch
            && (!self.state.is_suspended()
                || !self.state.awaits_accepted_checkpoint() && do_others_continue())
            && (self.state.get_recovery().is_logged(epoch) || is_awaited())
    }

    /// Requests the bodies of the recent results that became final without this group, whose
    /// receipts for the contributors wait for them.
    pub(super) fn request_final_bodies(&self, plan: &mut Plan) {
        for (&epoch, state) in plan.state.get_final_epochs() {
            if state.lacks_body
                && !self.is_past_endorsement_deadline(epoch)
                && let Some(body_hash) = state.entry.outcome.get_body_hash()
            {
                let signers = GroupSet::from_iter(state.entry.signatures.keys().copied());
                plan.missing_bodies.insert((epoch, body_hash), signers.without(self.group));
            }
        }
    }
}

struct OutcomeRules<'a> {
    planner: &'a Planner<'a>,
    epoch: Epoch,
    open: &'a EpochState,
    /// All known endorsements, those with the most frequent decision first, so that one faulty
    /// group of four does not choose the reason of a failure.
    endorsements: Vec<Signed<Endorsement>>,
    valid_values: Vec<ValidValue>,
}

/// Returns the outcomes that the `endorsements` of distinct groups make valid, with any failure
/// last.
///
/// A result needs an honest group's endorsement. A failure needs the endorsements of all groups but
/// one, of which no two are for the same result. The versions that endorsements carry make no
/// difference.
fn list_valid_outcomes(endorsements: &[SignedPhase<Prepare>], quorums: Quorums) -> Vec<Value> {
    let mut counts = BTreeMap::<Value, usize>::new();
    endorsements.iter().for_each(|endorsement| {
        *counts.entry(endorsement.phase.0.replace_version(None)).or_default() += 1
    });
    let abort_count = counts.remove(&Value::Failure).unwrap_or(0);
    let failure = (abort_count + counts.len() >= quorums.failure).then_some(Value::Failure);
    counts.retain(|_, count| *count >= quorums.one_honest);
    counts.into_keys().chain(failure).collect()
}

impl<'a> OutcomeRules<'a> {
    fn new(planner: &'a Planner<'a>, instance: Instance, open: &'a EpochState) -> Self {
        let epoch = instance.epoch;
        let mut endorsements = planner.store.list_endorsements(epoch);
        let decisions = Vec::from_iter(endorsements.iter().map(|endorsement| endorsement.decision));
        endorsements.sort_by_key(|endorsement| {
            Reverse(decisions.iter().filter(|it| **it == endorsement.decision).count())
        });
        let mut rules = Self { planner, epoch, open, endorsements, valid_values: Vec::new() };
        let statements = planner.store.get_instance(instance, planner.consortium);
        let inputs = Vec::from_iter(statements.iter_values().filter_map(|it| it.input.clone()));
        let version =
            planner.choose_version(planner.state, epoch).map(|it| it.compute_fingerprint());
        // Two of three groups can only decide a failure without a version, so that stays a candidate.
        let add_version = |value: Value| version.map(|_| value.replace_version(version));
        rules.valid_values = (list_valid_outcomes(&inputs, rules.get_quorums()).into_iter())
            .flat_map(|value| add_version(value).into_iter().chain([value]))
            .filter(|&value| rules.is_usable(value))
            .map(|value| ValidValue { value, inputs: inputs.clone() })
            .collect();
        // Under the old rules, another group may have approved the failure after a single abort.
        if open.is_legacy {
            rules.valid_values.reverse();
        } else if rules.is_result_stalled() {
            rules.valid_values.sort_by_key(|valid| valid.value.get_manifest_hash().is_some());
        }
        rules
    }

    /// Returns whether a leader prefers a valid failure, because a group that takes part in the view changes
    /// may be unable to store the result. Each group has then had a view to propose the result, and a quorum
    /// has had the time to fetch it.
    fn is_result_stalled(&self) -> bool {
        let Self { planner, epoch, open, .. } = *self;
        let group_count = planner.consortium.get_configuration(epoch).get_groups().len();
        planner.is_past_endorsement_deadline(epoch)
            && open.outcome_agreement.view as usize > group_count
            && planner.compute_agreement_millis(epoch) >= BODY_FETCH_TIMEOUT_MILLIS
    }

    fn get_quorums(&self) -> Quorums {
        self.planner.consortium.get_configuration(self.epoch).get_quorums()
    }

    /// Returns the endorsement that is due before the group's own evaluation has a result.
    fn choose_endorsement(&self) -> Option<LocalEndorsement> {
        let Self { planner, epoch, open, .. } = *self;
        let stored_values = self.valid_values.iter().filter(|valid| self.is_stored(valid.value));
        if let Some(body_hash) = stored_values.filter_map(|it| it.value.get_body_hash()).next() {
            return Some(LocalEndorsement::Publish { body_hash });
        }
        if !planner.state.get_recovery().is_logged(epoch) {
            let is_withheld = self.valid_values.first()?.value.get_body_hash().is_none();
            return is_withheld.then_some(LocalEndorsement::Withhold);
        }
        if let Some(reason) = self.find_abort_reason_of_others() {
            return Some(LocalEndorsement::Abort(reason));
        }
        let lacks_quorum = open.decided_manifest_hash.is_none()
            && (open.is_legacy
                || planner.is_manifest_blocked(epoch)
                || planner.is_seal_abandoned(epoch, open));
        if lacks_quorum || planner.is_past_endorsement_deadline(epoch) {
            return Some(LocalEndorsement::Abort(AbortReason::Timeout));
        }
        if planner.are_uploads_shed(epoch, open) {
            return Some(LocalEndorsement::Abort(AbortReason::Overload));
        }
        if !open.find_decided_manifest()?.is_evaluated(planner.consortium) {
            let value =
                Value::Result { manifest_hash: open.decided_manifest_hash?, body_hash: None };
            return self.is_usable(value).then_some(LocalEndorsement::Withhold);
        }
        (open.manifest.is_none() && planner.is_shed(epoch))
            .then_some(LocalEndorsement::Abort(AbortReason::Overload))
    }

    /// Returns a reason if so many other groups have aborted that this group's abort completes a quorum.
    fn find_abort_reason_of_others(&self) -> Option<AbortReason> {
        let mut aborts =
            self.endorsements.iter().filter_map(|endorsement| match endorsement.decision {
                Decision::Abort(reason) if endorsement.group != self.planner.group => {
                    Some((endorsement.group, reason))
                }
                _ => None,
            });
        let group_count = GroupSet::from_iter(aborts.clone().map(|(group, _)| group)).len();
        let (_, reason) = aborts.next()?;
        (group_count + 1 >= self.get_quorums().failure).then_some(reason)
    }
}

impl ValueRules for OutcomeRules<'_> {
    fn get_valid_values(&self) -> &[ValidValue] {
        &self.valid_values
    }

    fn is_valid(&self, value: Value, inputs: &[SignedPhase<Prepare>]) -> bool {
        let Self { planner, epoch, .. } = *self;
        list_valid_outcomes(inputs, self.get_quorums()).contains(&value.replace_version(None))
            && value.get_version_fingerprint().is_none_or(|fingerprint| {
                (planner.find_version(epoch, fingerprint))
                    .is_some_and(|it| planner.supports_version(planner.state, epoch, it))
            })
    }

    fn is_usable(&self, value: Value) -> bool {
        let Some(outcome) = self.open.find_outcome(value) else { return false };
        let version = value.get_version_fingerprint();
        // An entry that an earlier release approved is a permanent lock.
        (self.open.unsigned_entry.as_ref())
            .is_none_or(|it| it.outcome == outcome && version.is_none())
            && version.is_none_or(|it| self.planner.find_version(self.epoch, it).is_some())
            && match &outcome {
                Outcome::Published { manifest, .. } | Outcome::Withheld { manifest } => {
                    manifest.configuration_hash
                        == self.planner.consortium.get_configuration_hash(self.epoch)
                }
                Outcome::Failed => {
                    self.planner.state.get_recovery().is_logged(self.epoch)
                        && (self.open.has_content(Value::Failure)
                            || find_failure_endorsements(&self.endorsements).is_some())
                }
            }
    }

    fn is_stored(&self, value: Value) -> bool {
        value.get_body_hash().is_none_or(|hash| self.open.stored_bodies.contains(&hash))
    }
}

impl InstanceRules for OutcomeRules<'_> {
    fn plan_content(&self, record: &AgreementRecord, plan: &mut Plan) {
        let values = record.list_values();
        if let Some(fingerprint) = values.last().and_then(|value| value.get_version_fingerprint()) {
            self.planner.plan_version_content(self.epoch, fingerprint, plan);
        }
        if values.iter().any(|value| value.replace_version(None) == Value::Failure)
            && !plan.get_epoch(self.epoch).has_content(Value::Failure)
            && let Some(endorsements) = find_failure_endorsements(&self.endorsements)
        {
            plan.add_record(Record::AddFailureEndorsements { epoch: self.epoch, endorsements });
        }
    }

    fn is_participating(&self) -> bool {
        true
    }

    fn list_absent_groups(&self) -> GroupSet {
        GroupSet::default()
    }
}
