//! Every statement that an honest group has ever signed. The faulty group knows all of them.

use std::collections::BTreeSet;

use sodalis_protocol::agreement::{Instance, Subject, Value, View};
use sodalis_protocol::{Digest, GroupId, GroupSet};

use super::group::HonestGroup;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Content {
    Prepare(Value),
    Commit(Value),
    ViewChange { lock_view: Option<View> },
    Approval(Digest),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SignedContent {
    pub instance: Instance,
    pub view: View,
    pub group: GroupId,
    pub content: Content,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Transcript(BTreeSet<SignedContent>);

impl Transcript {
    pub fn record_statements(&mut self, signer: &HonestGroup) {
        for (&epoch, statements) in &signer.statement_set.epochs {
            let approval =
                statements.approval.as_ref().map(|it| (0, Content::Approval(it.entry_hash)));
            for subject in [Subject::Manifest, Subject::Outcome] {
                let (instance, own) =
                    (Instance { epoch, subject }, statements.get_instance(subject));
                let contents = [
                    own.input.as_ref().map(|it| (it.view, Content::Prepare(it.phase.0))),
                    own.prepare.as_ref().map(|it| (it.view, Content::Prepare(it.phase.0))),
                    own.commit.as_ref().map(|it| (it.view, Content::Commit(it.phase.0))),
                    (own.view_change.as_ref())
                        .map(|it| (it.view, Content::ViewChange { lock_view: it.phase.lock_view })),
                    approval.filter(|_| subject == Subject::Outcome),
                ];
                for (view, content) in contents.into_iter().flatten() {
                    self.0.insert(SignedContent { instance, view, group: signer.id, content });
                }
            }
        }
    }

    pub fn list_statements(
        &self,
        instance: Instance,
    ) -> impl Iterator<Item = &SignedContent> + Clone {
        self.0.iter().filter(move |signed| signed.instance == instance)
    }

    /// Returns how many honest groups have signed the same as `signed`.
    pub fn count_signers(&self, signed: &SignedContent) -> usize {
        let equal = (self.list_statements(signed.instance))
            .filter(|other| (other.view, other.content) == (signed.view, signed.content));
        GroupSet::from_iter(equal.map(|other| other.group)).len()
    }

    /// Returns the seals or the endorsements.
    pub fn list_inputs(&self, instance: Instance) -> Vec<(GroupId, Value)> {
        let find_input = |signed: &SignedContent| match signed.content {
            Content::Prepare(value) if signed.view == 0 => Some((signed.group, value)),
            _ => None,
        };
        self.list_statements(instance).filter_map(find_input).collect()
    }

    pub fn has_contradiction(&self) -> bool {
        let get_slot = |it: &SignedContent| {
            (it.instance, it.view, it.group, std::mem::discriminant(&it.content))
        };
        self.0
            .iter()
            .zip(self.0.iter().skip(1))
            .any(|(first, next)| get_slot(first) == get_slot(next))
    }
}
