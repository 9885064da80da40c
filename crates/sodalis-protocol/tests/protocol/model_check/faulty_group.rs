//! What the faulty group can send. It has no state, signs anything, and relays any honest statement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sodalis_protocol::agreement::{
    Certificate, Commit, Instance, InstanceStatements, Prepare, Proposal, SignedPhase, Subject,
    Value, View, ViewChange, ViewStatement, get_view_leader,
};
use sodalis_protocol::epoch::EpochStatements;
use sodalis_protocol::ledger::{AbortReason, Decision, Endorsement, EntryApproval};
use sodalis_protocol::{Epoch, GroupId, GroupSet, Signed};

use super::Weakening;
use super::group::{HonestGroup, forge_signature};
use super::model::{ProtocolModel, World};
use super::transcript::Content;

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum FaultyMessage {
    /// Every statement for the value that the receiver could count in its current view.
    Support(Value),
    Lock(View, Value),
    Decision(View, Value),
    /// It has valid signatures, but need not be justified.
    Proposal {
        value: Value,
        lock_views: Vec<Option<View>>,
        lock: Option<(View, Value)>,
        inputs: Vec<Value>,
    },
}

pub fn create_abort_endorsement(epoch: Epoch, group: GroupId) -> Signed<Endorsement> {
    forge_signature(Endorsement { epoch, group, decision: Decision::Abort(AbortReason::Timeout) })
}

/// Returns the contents of one statement, and of two from distinct groups. With the faulty group's own,
/// those are one too few for a quorum of three, and exactly enough.
fn list_selections<T: Copy + Ord>(statements: &[(GroupId, T)]) -> BTreeSet<Vec<T>> {
    let mut selections = BTreeSet::new();
    for &(group, first) in statements {
        let others =
            statements.iter().filter(|&&(other, second)| other != group && first <= second);
        selections.extend(others.map(|&(_, second)| vec![first, second]).chain([vec![first]]));
    }
    selections
}

impl ProtocolModel {
    pub fn list_faulty_messages(
        &self,
        world: &World,
        instance: Instance,
        view: View,
    ) -> Vec<FaultyMessage> {
        let Some(faulty_group) = self.scenario.faulty_group else { return Vec::new() };
        let values = self.list_values(world, instance);
        let locks = self.list_certificates(world, instance, Content::Prepare);
        let decisions = self.list_certificates(world, instance, Content::Commit);
        let mut messages = Vec::from_iter(values.iter().copied().map(FaultyMessage::Support));
        messages.extend(locks.iter().map(|&(view, value)| FaultyMessage::Lock(view, value)));
        messages
            .extend(decisions.iter().map(|&(view, value)| FaultyMessage::Decision(view, value)));
        if view == 0 || get_view_leader(self.scenario.groups, instance.epoch, view) != faulty_group
        {
            return messages;
        }
        let statements = world.transcript.list_statements(instance);
        let view_changes = Vec::from_iter(statements.filter_map(|signed| match signed.content {
            Content::ViewChange { lock_view } if signed.view == view => Some((
                signed.group,
                lock_view.filter(|_| self.scenario.weakening != Some(Weakening::Lock)),
            )),
            _ => None,
        }));
        let mut justifications = Vec::from_iter(locks.iter().map(|&lock| (Some(lock), Vec::new())));
        for honest in list_selections(&world.transcript.list_inputs(instance)) {
            // The rules compare inputs without their versions.
            let own_inputs = values.iter().filter(|it| it.get_version_fingerprint().is_none());
            justifications.extend(own_inputs.map(|&own| (None, [&honest[..], &[own]].concat())));
        }
        for honest in list_selections(&view_changes) {
            for (lock, inputs) in &justifications {
                messages.extend(values.iter().map(|&value| FaultyMessage::Proposal {
                    value,
                    lock_views: [&honest[..], &[None]].concat(),
                    lock: *lock,
                    inputs: inputs.clone(),
                }));
            }
        }
        messages
    }

    pub fn create_faulty_statements(
        &self,
        message: &FaultyMessage,
        group: GroupId,
        instance: Instance,
        receiver: &HonestGroup,
    ) -> EpochStatements {
        let (epoch, open) = (instance.epoch, &receiver.state.get_open_epochs()[&instance.epoch]);
        let view = open.get_agreement(instance.subject).view;
        let certify = |(view, value)| Certificate { view, value, signatures: BTreeMap::new() };
        let mut own = InstanceStatements::default();
        let value = match *message {
            FaultyMessage::Support(value) => {
                own.input = Some(sign_phase(instance, group, 0, Prepare(value)));
                own.view_change = Some(sign_phase(instance, group, view, ViewChange::default()));
                own.prepare = Some(sign_phase(instance, group, view, Prepare(value)));
                own.commit = Some(sign_phase(instance, group, view, Commit(value)));
                value
            }
            FaultyMessage::Lock(view, value) => own.lock.insert(certify((view, value))).value,
            FaultyMessage::Decision(view, value) => {
                own.decision.insert(certify((view, value))).value
            }
            FaultyMessage::Proposal { value, ref lock_views, lock, ref inputs } => {
                let view_changes = lock_views.iter().map(|&lock_view| ViewChange { lock_view });
                own.proposal = Some(Arc::new(Proposal {
                    view,
                    value,
                    view_changes: relay_phases(instance, view, view_changes),
                    lock: lock.map(certify),
                    inputs: relay_phases(instance, 0, inputs.iter().copied().map(Prepare)),
                }));
                value
            }
        };
        if instance.subject == Subject::Manifest {
            let manifests = self.manifests[&epoch].clone();
            return EpochStatements { manifest: own, manifests, ..EpochStatements::default() };
        }
        let approval = (open.unsigned_entry.as_ref())
            .map(|entry| forge_signature(EntryApproval { epoch, group, entry_hash: entry.hash }));
        let endorsement = (value.replace_version(None) == Value::Failure)
            .then(|| create_abort_endorsement(epoch, group));
        let versions = self.versions.by_fingerprint.clone();
        EpochStatements {
            outcome: own,
            versions,
            endorsement,
            approval,
            ..EpochStatements::default()
        }
    }
}

fn sign_phase<P>(instance: Instance, group: GroupId, view: View, phase: P) -> SignedPhase<P> {
    forge_signature(ViewStatement { instance, group, view, phase })
}

/// Assigns `phases` to distinct groups. The planner does not look at which groups those are.
fn relay_phases<P>(
    instance: Instance,
    view: View,
    phases: impl Iterator<Item = P>,
) -> Vec<SignedPhase<P>> {
    phases
        .zip(GroupSet::FOUR)
        .map(|(phase, group)| sign_phase(instance, group, view, phase))
        .collect()
}
