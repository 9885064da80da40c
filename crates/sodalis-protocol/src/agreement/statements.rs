//! The signed statements of an agreement instance, and the checks of their form and signatures.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::certificate::Certificate;
use super::{Instance, Value, View};
use crate::acceptance::verify_quorum;
use crate::epoch::StatementError;
use crate::{Consortium, Epoch, GroupId, Party, Signed, Statement};

/// The kind and the content of a [`ViewStatement`].
pub trait Phase: Copy + PartialEq + Serialize {
    const CONTEXT: &'static str;
}

/// Supports a value. In view 0, it stands for the group's seal or endorsement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Prepare(pub Value);

/// States that the group has locked a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit(pub Value);

/// States that the group has entered a view, and will lock nothing in an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ViewChange {
    /// The view of the group's newest lock at that time.
    pub lock_view: Option<View>,
}

impl Phase for Prepare {
    const CONTEXT: &'static str = "sodalis prepare v1";
}

impl Phase for Commit {
    const CONTEXT: &'static str = "sodalis commit v1";
}

impl Phase for ViewChange {
    const CONTEXT: &'static str = "sodalis view change v1";
}

/// A group signs at most one for each instance, view and type of `phase`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ViewStatement<P> {
    pub instance: Instance,
    pub group: GroupId,
    pub view: View,
    pub phase: P,
}

pub type SignedPhase<P> = Signed<ViewStatement<P>>;

impl<P: Phase> Statement for ViewStatement<P> {
    const CONTEXT: &'static str = P::CONTEXT;

    fn get_epoch(&self) -> Epoch {
        self.instance.epoch
    }

    fn get_signer(&self) -> Party {
        Party::Group(self.group)
    }
}

impl Certificate {
    /// Checks that a quorum has signed `create_phase(self.value)` in `instance`.
    pub(crate) fn verify_signatures<P: Phase>(
        &self,
        instance: Instance,
        create_phase: fn(Value) -> P,
        consortium: &Consortium,
    ) -> Result<(), StatementError> {
        let Self { view, value, ref signatures } = *self;
        let quorum = value.get_quorum(consortium.get_configuration(instance.epoch).get_quorums());
        Ok(verify_quorum(signatures, quorum, instance.epoch, consortium, |group| ViewStatement {
            instance,
            group,
            view,
            phase: create_phase(value),
        })?)
    }
}

/// A leader's value for a view after the first, with the statements that justify it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    pub view: View,
    pub value: Value,
    /// From a quorum for `value`, in group order.
    pub view_changes: Vec<SignedPhase<ViewChange>>,
    /// A `Prepare` certificate for `value` that is at least as new as every lock in `view_changes`.
    pub lock: Option<Certificate>,
    /// Without a `lock`, the statements of view 0 that make `value` valid, in group order.
    pub inputs: Vec<SignedPhase<Prepare>>,
}

/// One group's current statements in one instance, and the certificates that it relays.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InstanceStatements {
    /// The `Prepare` of view 0.
    pub input: Option<SignedPhase<Prepare>>,
    pub view_change: Option<SignedPhase<ViewChange>>,
    /// It needs no signature, because the transport authenticates its sender and nobody relays it.
    pub proposal: Option<Arc<Proposal>>,
    /// The `Prepare` of the group's current view, unless that is view 0.
    pub prepare: Option<SignedPhase<Prepare>>,
    pub commit: Option<SignedPhase<Commit>>,
    /// The `Prepare` certificate behind `commit`.
    pub lock: Option<Certificate>,
    /// A `Commit` certificate.
    pub decision: Option<Certificate>,
}

impl InstanceStatements {
    pub fn get_view(&self) -> View {
        self.view_change.as_ref().map_or(0, |change| change.view)
    }

    /// Returns a value that never decreases from one of a group's statement sets to the next.
    pub(crate) fn get_progress(&self) -> impl Ord + use<> {
        (
            self.decision.is_some(),
            self.get_view(),
            self.commit.as_ref().map(|commit| commit.view),
            [self.prepare.is_some(), self.proposal.is_some(), self.input.is_some()],
        )
    }

    /// Checks that these are statements of `sender` in `instance`, and verifies every signature that
    /// is not also in `verified`. The planner checks whether a proposal is justified.
    pub(crate) fn verify_signatures(
        &self,
        verified: &Self,
        sender: GroupId,
        instance: Instance,
        consortium: &Consortium,
    ) -> Result<(), StatementError> {
        let verifier = Verifier { sender, instance, consortium };
        if self.input.as_ref().is_some_and(|input| input.view != 0) {
            return Err(StatementError::Misplaced(instance.epoch));
        }
        verifier.verify_own(&self.input, &verified.input)?;
        verifier.verify_own(&self.view_change, &verified.view_change)?;
        verifier.verify_own(&self.prepare, &verified.prepare)?;
        verifier.verify_own(&self.commit, &verified.commit)?;
        if self.lock != verified.lock {
            verifier.verify_certificate(&self.lock, Prepare)?;
        }
        if self.decision != verified.decision {
            verifier.verify_certificate(&self.decision, Commit)?;
        }
        if let Some(proposal) = &self.proposal
            && self.proposal != verified.proposal
        {
            verifier.verify_relayed(&proposal.view_changes, proposal.view)?;
            verifier.verify_relayed(&proposal.inputs, 0)?;
            verifier.verify_certificate(&proposal.lock, Prepare)?;
        }
        Ok(())
    }
}

struct Verifier<'a> {
    sender: GroupId,
    instance: Instance,
    consortium: &'a Consortium,
}

impl Verifier<'_> {
    fn verify_own<P: Phase>(
        &self,
        statement: &Option<SignedPhase<P>>,
        verified: &Option<SignedPhase<P>>,
    ) -> Result<(), StatementError> {
        let Some(signed) = statement.as_ref().filter(|_| statement != verified) else {
            return Ok(());
        };
        if (signed.group, signed.instance) != (self.sender, self.instance) {
            return Err(StatementError::Misplaced(self.instance.epoch));
        }
        Ok(signed.verify_signature(self.consortium)?)
    }

    /// Checks that `statements` are from distinct groups in `view`.
    fn verify_relayed<P: Phase>(
        &self,
        statements: &[SignedPhase<P>],
        view: View,
    ) -> Result<(), StatementError> {
        if !statements.is_sorted_by(|first, second| first.group < second.group)
            || statements.iter().any(|it| (it.instance, it.view) != (self.instance, view))
        {
            return Err(StatementError::Misplaced(self.instance.epoch));
        }
        Ok(statements.iter().try_for_each(|signed| signed.verify_signature(self.consortium))?)
    }

    fn verify_certificate<P: Phase>(
        &self,
        certificate: &Option<Certificate>,
        create_phase: fn(Value) -> P,
    ) -> Result<(), StatementError> {
        let Self { instance, consortium, .. } = *self;
        certificate
            .iter()
            .try_for_each(|it| it.verify_signatures(instance, create_phase, consortium))
    }
}
