//! What must hold in every state of the model.

use std::collections::BTreeSet;

use sodalis_protocol::agreement::{Instance, Subject, Value};
use sodalis_protocol::ledger::{Manifest, Outcome, UnsignedEntry};
use sodalis_protocol::{Digest, Epoch, GroupSet};
use stateright::Property;

use super::Member;
use super::model::{BODY_HASH, ProtocolModel, RELIABLE_MEMBER_COUNT, World};
use super::transcript::Content;

pub const UNIQUE: &str = "an instance decides at most one value";
pub const INCLUDES_HEALTHY: &str = "a healthy member contributes";

pub fn list_properties() -> Vec<Property<ProtocolModel>> {
    let always = Property::<ProtocolModel>::always;
    vec![
        always(UNIQUE, |model, world| {
            model.list_instances().all(|instance| model.list_decisions(world, instance).len() <= 1)
        }),
        always("a group that keeps its log never contradicts itself", |_, world| {
            world.restart_count > 0 || !world.transcript.has_contradiction()
        }),
        always("a group decides only what a quorum has committed", |model, world| {
            model.list_instances().all(|instance| {
                (list_known_decisions(world, instance).flatten())
                    .all(|value| model.list_decisions(world, instance).contains(&value))
            })
        }),
        always(INCLUDES_HEALTHY, |model, world| {
            model.scenario.member != Member::Healthy
                || model.list_manifests(world).all(has_last_member)
        }),
        always("a member in two honest seals contributes", |model, world| {
            model.list_manifests(world).all(|decided| {
                let instance = Instance { epoch: decided.epoch, subject: Subject::Manifest };
                let mut seals = world.transcript.list_inputs(instance);
                seals.retain(|&(_, seal)| has_last_member(model.get_manifest(decided.epoch, seal)));
                has_last_member(decided)
                    || GroupSet::from_iter(seals.iter().map(|it| it.0)).len() < 2
            })
        }),
        always("every contribution has a certificate", |model, world| {
            model.list_manifests(world).all(|decided| {
                let certificates = model.list_member_certificates(decided.epoch);
                (decided.list_contributions().skip(RELIABLE_MEMBER_COUNT)).all(|(_, id, gap)| {
                    certificates.iter().any(|it| (it.submission_id, it.gap) == (id, gap))
                })
            })
        }),
        always("an honest group has computed a decided result", |model, world| {
            (model.list_instances().flat_map(|instance| model.list_decisions(world, instance)))
                .all(|value| value.get_body_hash().is_none_or(|hash| hash == BODY_HASH))
        }),
        always("one of four groups cannot fail an epoch", |model, world| {
            model.scenario.has_timeouts
                || model.scenario.groups == GroupSet::THREE
                || (model.list_instances()).all(|instance| {
                    model
                        .list_decisions(world, instance)
                        .iter()
                        .all(|it| it.get_manifest_hash().is_some())
                })
        }),
        always(
            "a group approves only the chain of decided outcomes",
            ProtocolModel::are_approvals_chained,
        ),
        always("the decided versions form one history", |model, world| {
            model.versions.find_history(model.list_decided_versions(world)).is_some()
        }),
        Property::sometimes(
            "the last pooled proposal is decided",
            |model: &ProtocolModel, world| {
                let decided = model.list_decided_versions(world);
                model.scenario.pools.last().is_none_or(|&(_, index)| {
                    decided.iter().any(|(_, it)| {
                        model.versions.by_fingerprint[it] == model.versions.rivals[index]
                    })
                })
            },
        ),
        Property::sometimes(
            "all groups decide, in the last view",
            |model: &ProtocolModel, world| {
                model.list_instances().all(|instance| {
                    let certificates = model.list_certificates(world, instance, Content::Commit);
                    list_known_decisions(world, instance)
                        .all(|value| value.is_some_and(|it| it != Value::Failure))
                        && certificates.iter().all(|(view, _)| *view == model.scenario.max_view)
                })
            },
        ),
    ]
}

fn has_last_member(manifest: &Manifest) -> bool {
    manifest.contributors.len() > RELIABLE_MEMBER_COUNT
}

/// Returns each honest group's decision, unless its epoch is final there.
fn list_known_decisions(world: &World, instance: Instance) -> impl Iterator<Item = Option<Value>> {
    let states =
        world.groups.values().filter_map(move |it| it.state.get_open_epochs().get(&instance.epoch));
    states.map(move |open| open.get_agreement(instance.subject).get_decided_value())
}

impl ProtocolModel {
    /// Returns the values for which anyone can assemble a `Commit` certificate.
    fn list_decisions(&self, world: &World, instance: Instance) -> BTreeSet<Value> {
        self.list_certificates(world, instance, Content::Commit)
            .into_iter()
            .map(|it| it.1)
            .collect()
    }

    fn list_decided_versions(&self, world: &World) -> Vec<(Epoch, Digest)> {
        let list_versions = |epoch| {
            let values = self.list_decisions(world, Instance { epoch, subject: Subject::Outcome });
            values.into_iter().filter_map(move |it| Some((epoch, it.get_version_fingerprint()?)))
        };
        self.list_epochs().flat_map(list_versions).collect()
    }

    fn get_manifest(&self, epoch: Epoch, value: Value) -> &Manifest {
        &self.manifests[&epoch][&value.get_manifest_hash().unwrap()]
    }

    fn list_manifests(&self, world: &World) -> impl Iterator<Item = &Manifest> {
        self.list_epochs().flat_map(move |epoch| {
            let values = self.list_decisions(world, Instance { epoch, subject: Subject::Manifest });
            values.into_iter().map(move |value| self.get_manifest(epoch, value))
        })
    }

    fn are_approvals_chained(&self, world: &World) -> bool {
        let mut expected_hash = Some(self.consortium.get_genesis().hash);
        self.list_epochs().all(|epoch| {
            let instance = Instance { epoch, subject: Subject::Outcome };
            let decision = self.list_decisions(world, instance).pop_first();
            let fingerprint = decision.and_then(Value::get_version_fingerprint);
            let proposal = fingerprint.map(|it| self.versions.by_fingerprint[&it].clone());
            let outcome = decision.map(|value| {
                value.get_body_hash().map_or(Outcome::Failed, |body_hash| Outcome::Published {
                    manifest: self.get_manifest(epoch, value).clone().into(),
                    body_hash,
                })
            });
            expected_hash = (expected_hash.zip(outcome)).map(|(previous_hash, outcome)| {
                UnsignedEntry::new(epoch, previous_hash, outcome, proposal).hash
            });
            world.transcript.list_statements(instance).all(|signed| match signed.content {
                Content::Approval(hash) => Some(hash) == expected_hash,
                _ => true,
            })
        })
    }
}
