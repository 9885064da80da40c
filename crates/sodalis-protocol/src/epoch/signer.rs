//! Turns a group's committed state into its [`StatementSet`].

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{EpochState, EpochStatements, LocalEndorsement, Planner, StatementSet};
use crate::acceptance::AcceptanceCertificate;
use crate::agreement::{Instance, Subject, Value};
use crate::ledger::{Decision, Endorsement, EntryApproval};
use crate::{Digest, Epoch, GroupId, SignatureError, StatementSigning};

/// Signs an epoch again only after its state has changed.
#[derive(Default)]
pub struct StatementSigner {
    cache: BTreeMap<Epoch, (SigningInput, Arc<EpochStatements>)>,
}

#[derive(PartialEq)]
struct SigningInput {
    open: Arc<EpochState>,
    /// Another version may have other keys.
    configuration_hash: Digest,
    signs_manifest: bool,
    signs_outcome: bool,
}

impl StatementSigner {
    /// Returns the statement set for the committed state of `planner`.
    pub fn sign_state(
        &mut self,
        planner: &Planner<'_>,
        keys: &impl StatementSigning,
    ) -> Result<StatementSet, SignatureError> {
        let Planner { group, state, .. } = *planner;
        self.cache = self.cache.split_off(&state.get_head().next_epoch);
        let mut set = StatementSet {
            roster: state.get_roster(group).clone(),
            last_entry: state.get_final_epochs().values().last().map(|last| last.entry.clone()),
            fence_end_epoch: state.get_fence().find_end_epoch(),
            ..StatementSet::default()
        };
        for (&epoch, open) in state.get_open_epochs().range(state.get_window(planner.consortium)) {
            let input = SigningInput {
                open: open.clone(),
                configuration_hash: planner.consortium.get_configuration_hash(epoch),
                signs_manifest: !planner.is_fenced(epoch),
                signs_outcome: planner.may_sign_outcome(epoch),
            };
            if self.cache.get(&epoch).is_none_or(|(cached, _)| *cached != input) {
                let statements = Arc::new(sign_epoch(group, epoch, &input, keys)?);
                self.cache.insert(epoch, (input, statements));
            }
            let statements = &self.cache[&epoch].1;
            if **statements != EpochStatements::default() {
                set.certificates
                    .extend(list_disputed_certificates(planner, epoch, open, statements));
                set.epochs.insert(epoch, statements.clone());
            }
        }
        Ok(set)
    }
}

fn sign_epoch(
    group: GroupId,
    epoch: Epoch,
    SigningInput { open, configuration_hash, signs_manifest, signs_outcome }: &SigningInput,
    keys: &impl StatementSigning,
) -> Result<EpochStatements, SignatureError> {
    let sign_instance = |subject| {
        open.get_agreement(subject).sign_statements(Instance { epoch, subject }, group, keys)
    };
    let mut statements = EpochStatements::default();
    // The certificates of a replaced version may not verify, and would invalidate the other statements.
    if open.manifests.values().all(|manifest| manifest.configuration_hash == *configuration_hash) {
        if *signs_manifest {
            statements.manifest = sign_instance(Subject::Manifest)?;
        }
        // A fenced group still relays a decision, which needs no new signature.
        statements.manifest.decision.clone_from(&open.manifest_agreement.decision);
        statements.manifests = (open.manifest_agreement.list_values().into_iter())
            .filter_map(Value::get_manifest_hash)
            .filter_map(|hash| Some((hash, open.manifests.get(&hash)?.clone())))
            .collect();
    }
    if *signs_outcome {
        let decision = match open.endorsement {
            Some(LocalEndorsement::Abort(reason)) => Some(Decision::Abort(reason)),
            _ => (open.outcome_agreement.input.and_then(|value| open.find_outcome(value)))
                .map(|outcome| Decision::Commit(outcome.compute_hash())),
        };
        let endorsement = decision.map(|decision| Endorsement { epoch, group, decision });
        let entry = open.unsigned_entry.as_ref();
        let approval = entry.map(|entry| EntryApproval { epoch, group, entry_hash: entry.hash });
        statements.outcome = sign_instance(Subject::Outcome)?;
        statements.endorsement =
            endorsement.map(|endorsement| keys.sign_statement(endorsement)).transpose()?;
        statements.versions = (open.outcome_agreement.list_values().into_iter())
            .filter_map(|it| Some((it.get_version_fingerprint()?, open.find_version(it)?.clone())))
            .collect();
        statements.failure_endorsements.clone_from(&open.failure_endorsements);
        statements.approval = approval.map(|approval| keys.sign_statement(approval)).transpose()?;
    }
    Ok(statements)
}

/// Returns the certificates of the submissions that one of the manifests in `statements` lists, and
/// another of them, or another group's seal, does not.
fn list_disputed_certificates(
    planner: &Planner<'_>,
    epoch: Epoch,
    open: &EpochState,
    statements: &EpochStatements,
) -> Vec<Arc<AcceptanceCertificate>> {
    let others = planner.list_other_groups(epoch).into_iter();
    let other_seals = others.filter_map(|group| planner.find_seal(epoch, group));
    let mut manifests = Vec::from_iter(statements.manifests.values().chain(other_seals));
    manifests.dedup();
    if open.decided_manifest_hash.is_some() || manifests.len() < 2 {
        return Vec::new();
    }
    let disputed = open.certificates.iter().filter(|((member, id), _)| {
        statements.manifests.values().any(|sent| sent.contributors.get(member) == Some(id))
            && manifests.iter().any(|known| known.contributors.get(member) != Some(id))
    });
    disputed.map(|(_, certificate)| certificate.clone()).collect()
}
