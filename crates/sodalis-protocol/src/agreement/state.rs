//! What a group replicates about an agreement instance, and the write-once rules that change it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    Certificate, Commit, Instance, InstanceStatements, Phase, Prepare, Proposal, SignedPhase,
    Value, View, ViewChange, ViewStatement,
};
use crate::{GroupId, SignatureError, StatementSigning};

/// A step in an instance. It is stored, so a new variant goes last.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AgreementRecord {
    EnterView(View),
    Propose(Arc<Proposal>),
    Prepare {
        view: View,
        value: Value,
    },
    /// Has a `Prepare` certificate.
    Lock(Certificate),
    /// Has a `Commit` certificate.
    Decide(Certificate),
}

impl AgreementRecord {
    /// Returns the values whose content the group must relay after this record. Its own is the last.
    pub fn list_values(&self) -> Vec<Value> {
        match self {
            Self::EnterView(_) => Vec::new(),
            Self::Propose(proposal) => list_proposal_values(proposal).collect(),
            Self::Prepare { value, .. } => vec![*value],
            Self::Lock(certificate) | Self::Decide(certificate) => vec![certificate.value],
        }
    }
}

fn list_proposal_values(proposal: &Proposal) -> impl Iterator<Item = Value> {
    proposal.inputs.iter().map(|input| input.phase.0).chain([proposal.value])
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AgreementState {
    /// The group's seal or endorsement, which is its `Prepare` for view 0. It may be set in any
    /// view.
    pub input: Option<Value>,
    pub view: View,
    /// What the group reported when it entered `view`.
    pub view_change: ViewChange,
    /// The group's proposal as the leader of `view`.
    pub proposal: Option<Arc<Proposal>>,
    /// The proposed value that the group has prepared in `view`.
    pub prepared: Option<Value>,
    pub lock: Option<Certificate>,
    pub decision: Option<Certificate>,
}

impl AgreementState {
    pub fn get_decided_value(&self) -> Option<Value> {
        self.decision.as_ref().map(|decision| decision.value)
    }

    /// A record that would make the group contradict one of its statements has no effect.
    pub fn apply_record(&mut self, record: AgreementRecord) {
        let lock_view = self.lock.as_ref().map(|lock| lock.view);
        match record {
            _ if self.decision.is_some() => {}
            AgreementRecord::EnterView(view) if view > self.view => {
                (self.view, self.view_change) = (view, ViewChange { lock_view });
                (self.proposal, self.prepared) = (None, None);
            }
            AgreementRecord::Propose(proposal) if proposal.view == self.view => {
                self.proposal.get_or_insert(proposal);
            }
            AgreementRecord::Prepare { view, value } if view == self.view && view > 0 => {
                self.prepared.get_or_insert(value);
            }
            AgreementRecord::Lock(lock)
                if lock.view == self.view && lock_view < Some(self.view) =>
            {
                self.lock = Some(lock);
            }
            // The certificate replaces all statements of later views.
            AgreementRecord::Decide(decision) => {
                *self = Self { input: self.input, decision: Some(decision), ..Self::default() };
            }
            _ => {}
        }
    }

    /// Returns the values whose content another group may need to act on this group's statements.
    pub fn list_values(&self) -> Vec<Value> {
        if let Some(value) = self.get_decided_value() {
            return vec![value];
        }
        let own = [self.input, self.prepared, self.lock.as_ref().map(|lock| lock.value)];
        let proposed = self.proposal.iter().flat_map(|proposal| list_proposal_values(proposal));
        own.into_iter().flatten().chain(proposed).collect()
    }

    /// Returns the statements of `group` for this state, which must be committed.
    pub fn sign_statements(
        &self,
        instance: Instance,
        group: GroupId,
        signer: &impl StatementSigning,
    ) -> Result<InstanceStatements, SignatureError> {
        let Self { input, view, view_change, prepared, ref lock, .. } = *self;
        let context = (instance, group, signer);
        Ok(InstanceStatements {
            input: sign_phase(context, input.map(|value| (0, Prepare(value))))?,
            view_change: sign_phase(context, (view > 0).then_some((view, view_change)))?,
            proposal: self.proposal.clone(),
            prepare: sign_phase(context, prepared.map(|value| (view, Prepare(value))))?,
            commit: sign_phase(context, lock.as_ref().map(|it| (it.view, Commit(it.value))))?,
            lock: lock.clone(),
            decision: self.decision.clone(),
        })
    }
}

fn sign_phase<P: Phase>(
    (instance, group, signer): (Instance, GroupId, &impl StatementSigning),
    content: Option<(View, P)>,
) -> Result<Option<SignedPhase<P>>, SignatureError> {
    let statement = content.map(|(view, phase)| ViewStatement { instance, group, view, phase });
    statement.map(|statement| signer.sign_statement(statement)).transpose()
}
