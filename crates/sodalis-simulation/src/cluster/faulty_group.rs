//! A group that runs the real node code, but whose messages are withheld, delayed or altered and signed
//! again. It keeps answering probes, so it never counts as silent.

use std::sync::Arc;
use std::time::Duration;

use sodalis_aggregator::peer_api::{DeliverMessages, GetEndorsedBody};
use sodalis_net::Message;
use sodalis_protocol::agreement::{
    Commit, Instance, InstanceStatements, Prepare, Subject, Value, ViewChange, ViewStatement,
};
use sodalis_protocol::epoch::{EpochStatements, StatementSet};
use sodalis_protocol::ledger::{AbortReason, Decision, Endorsement, EntryApproval};
use sodalis_protocol::member_api::{Submit, SubmitResponse};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Digest, Epoch, GroupId, GroupSet, Party};

use super::Cluster;
use super::false_claims::{Claim, Falsifier};
use super::scenarios::start_cluster;
use crate::world::{Envelope, World, alter_body};

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
/// In so many epochs, every group leads view 1 once.
const FAULTY_EPOCH_COUNT: u64 = 4;
const MAX_LATENCY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Misbehavior {
    /// The first member gets no acceptance.
    WithholdAcceptance,
    /// Every answer to a gateway arrives just before it would upload to the spare.
    DelayAcceptances,
    WithholdStatements,
    /// Every statement set arrives this late, which is just within the timeout of a view.
    DelayStatements(Duration),
    /// Each group gets another seal or proposal, which lacks a member or has an invented submission.
    ContradictSeals,
    /// One group gets an abort, and the next an endorsement of a forged result.
    ContradictEndorsements,
    /// The group claims to be in the last view, and to be fenced for ever.
    ClaimLastView,
    DelayGates(Duration),
    FlipGates,
    CorruptBodies,
    Falsify(Claim),
}

impl Misbehavior {
    pub const ALL: [Self; 17] = [
        Self::WithholdAcceptance,
        Self::DelayAcceptances,
        Self::WithholdStatements,
        Self::DelayStatements(Duration::from_millis(450)),
        Self::DelayStatements(Duration::from_millis(900)),
        Self::ContradictSeals,
        Self::ContradictEndorsements,
        Self::ClaimLastView,
        Self::DelayGates(Duration::from_millis(150)),
        Self::DelayGates(Duration::from_millis(1_900)),
        Self::FlipGates,
        Self::CorruptBodies,
        Self::Falsify(Claim::Reports),
        Self::Falsify(Claim::Rosters),
        Self::Falsify(Claim::Acceptances),
        Self::Falsify(Claim::Receipts),
        Self::Falsify(Claim::MissingShards),
    ];
}

struct FaultyGroup {
    keys: TestConsortium,
    group: GroupId,
    /// The groups whose statement sets it changes. The others get the true ones.
    recipients: GroupSet,
    falsifier: Falsifier,
}

impl FaultyGroup {
    /// Returns how long `message` is held back.
    fn alter_message(
        &self,
        misbehavior: Misbehavior,
        envelope: &Envelope,
        message: &mut Message,
    ) -> Duration {
        let recipient = &envelope.recipient.identity.party;
        match (misbehavior, envelope.method, envelope.is_response) {
            (Misbehavior::Falsify(claim), ..) => {
                self.falsifier.alter_message(claim, envelope, message)
            }
            (Misbehavior::WithholdAcceptance, Submit::METHOD, true) => {
                alter_body(message, |response| {
                    if let SubmitResponse::Pending { acceptance, .. } = response {
                        acceptance.take_if(|it| it.member == TestConsortium::get_member_name(0));
                    }
                })
            }
            (Misbehavior::DelayAcceptances, Submit::METHOD, true) => {
                return Duration::from_millis(450);
            }
            (Misbehavior::DelayGates(delay), DeliverMessages::METHOD, false)
            | (Misbehavior::DelayStatements(delay), StatementSet::METHOD, false) => return delay,
            (Misbehavior::FlipGates, DeliverMessages::METHOD, false)
            | (Misbehavior::CorruptBodies, GetEndorsedBody::METHOD, true) => {
                for attachment in &mut message.attachments {
                    let mut bytes = attachment.to_vec();
                    bytes.last_mut().into_iter().for_each(|last| *last ^= 1);
                    *attachment = bytes.into();
                }
            }
            (_, StatementSet::METHOD, false) => {
                if let Party::Group(recipient) = recipient
                    && self.recipients.contains(recipient)
                {
                    alter_body(message, |set| {
                        self.alter_statement_set(misbehavior, recipient.get_index(), set)
                    });
                }
            }
            _ => {}
        }
        Duration::ZERO
    }

    fn alter_statement_set(
        &self,
        misbehavior: Misbehavior,
        variant: usize,
        set: &mut StatementSet,
    ) {
        match misbehavior {
            Misbehavior::WithholdStatements => (set.epochs, set.last_entry) = Default::default(),
            Misbehavior::ClaimLastView => set.fence_end_epoch = Some(Epoch(u64::MAX)),
            _ => {}
        }
        for (&epoch, statements) in &mut set.epochs {
            let statements = Arc::make_mut(statements);
            match misbehavior {
                Misbehavior::ContradictSeals => self.alter_seal(epoch, variant, statements),
                Misbehavior::ContradictEndorsements => {
                    self.alter_endorsement(epoch, variant, statements)
                }
                Misbehavior::ClaimLastView => {
                    [statements.manifest.view_change, statements.outcome.view_change] =
                        [Subject::Manifest, Subject::Outcome].map(|subject| {
                            Some(self.keys.sign_statement(ViewStatement {
                                instance: Instance { epoch, subject },
                                group: self.group,
                                view: u32::MAX,
                                phase: ViewChange::default(),
                            }))
                        });
                }
                _ => {}
            }
        }
    }

    fn alter_seal(&self, epoch: Epoch, variant: usize, statements: &mut EpochStatements) {
        let Some(mut seal) = statements.manifests.values().next().cloned() else { return };
        let (contributors, member) = (
            &mut Arc::make_mut(&mut seal).contributors,
            TestConsortium::get_member_name(variant / 2),
        );
        match variant % 2 {
            0 => contributors.remove(&member),
            _ => contributors.insert(member, Digest::default()),
        };
        let hash = seal.compute_hash();
        statements.manifests.insert(hash, seal);
        self.support_value(
            Instance { epoch, subject: Subject::Manifest },
            Value::Manifest(hash),
            &mut statements.manifest,
        );
    }

    fn alter_endorsement(&self, epoch: Epoch, variant: usize, statements: &mut EpochStatements) {
        let (group, forged_hash) = (self.group, Digest::default());
        let decided_hash =
            statements.manifest.decision.as_ref().and_then(|it| it.value.get_manifest_hash());
        let (value, decision) = match decided_hash.filter(|_| variant % 2 == 1) {
            Some(manifest_hash) => (
                Value::Result { manifest_hash, body_hash: Some(forged_hash) },
                Decision::Commit(forged_hash),
            ),
            None => (Value::Failure, Decision::Abort(AbortReason::Overload)),
        };
        self.support_value(
            Instance { epoch, subject: Subject::Outcome },
            value,
            &mut statements.outcome,
        );
        statements.endorsement =
            Some(self.keys.sign_statement(Endorsement { epoch, group, decision }));
        statements.approval =
            Some(self.keys.sign_statement(EntryApproval { epoch, group, entry_hash: forged_hash }));
    }

    fn support_value(&self, instance: Instance, value: Value, statements: &mut InstanceStatements) {
        let (keys, group, view) = (&self.keys, self.group, statements.get_view());
        [statements.input, statements.prepare] = [0, view].map(|view| {
            Some(keys.sign_statement(ViewStatement {
                instance,
                group,
                view,
                phase: Prepare(value),
            }))
        });
        statements.commit = Some(keys.sign_statement(ViewStatement {
            instance,
            group,
            view,
            phase: Commit(value),
        }));
        statements.proposal.iter_mut().for_each(|proposal| Arc::make_mut(proposal).value = value);
        (statements.lock, statements.decision) = (None, None);
    }
}

/// One of four groups has up to three random misbehaviors.
pub async fn run_faulty_group(world: World) {
    world.set_groups(GroupSet::FOUR);
    let misbehaviors = (0..world.draw_number(1..=3)).map(|_| world.draw_item(&Misbehavior::ALL));
    let misbehaviors = Vec::from_iter(misbehaviors);
    run_misbehaviors(start_cluster(&world).await, misbehaviors).await;
}

/// With four groups, every epoch must be complete within 10 s. With three, an epoch may fail, but none
/// may lack a healthy member.
pub async fn run_misbehaviors(cluster: Cluster, misbehaviors: Vec<Misbehavior>) {
    let world = &cluster.world;
    let group = cluster.draw_group();
    let recipients = cluster.groups.without(cluster.draw_group());
    // A member that shows its certificate to one group only makes the seals differ, which needs a leader.
    let certified_group = world.draw_bool(0.5).then(|| Party::Group(cluster.draw_group()));
    let last_gateway = cluster.gateways.last().expect("a cluster has members");
    let faulty_epochs = FIRST_EPOCH..FIRST_EPOCH + FAULTY_EPOCH_COUNT;
    if certified_group.is_some() {
        cluster.exempt_gateway(last_gateway, faulty_epochs.clone());
    }
    tracing::warn!(%group, %recipients, ?misbehaviors, ?certified_group, "injecting");
    let (keys, last_member) = (
        TestConsortium { consortium: cluster.shared.consortium.clone() },
        last_gateway.identity.party.clone(),
    );
    let falsifier =
        Falsifier::new(world, TestConsortium { consortium: keys.consortium.clone() }, group);
    let (faulty_group, checks_latency) =
        (FaultyGroup { keys, group, recipients, falsifier }, certified_group.is_none());
    world.set_interceptor(move |envelope, message| {
        let [sender, recipient] =
            [envelope.sender, envelope.recipient].map(|it| &it.identity.party);
        if *sender == last_member
            && envelope.method == Submit::METHOD
            && certified_group.as_ref().is_some_and(|it| it != recipient)
        {
            alter_body(message, |request: &mut Submit| request.certificate = None);
        }
        for misbehavior in &misbehaviors {
            if let Misbehavior::Falsify(claim) = *misbehavior
                && (recipient, envelope.method) == (&Party::Group(group), Submit::METHOD)
            {
                alter_body(message, |request| faulty_group.falsifier.receive_poll(claim, request));
            }
        }
        (misbehaviors.iter().filter(|_| *sender == Party::Group(group) && sender != recipient))
            .map(|&misbehavior| faulty_group.alter_message(misbehavior, envelope, message))
            .fold(Duration::ZERO, Duration::max)
    });
    cluster.wait_for_result(FIRST_EPOCH + (FAULTY_EPOCH_COUNT - 1)).await;
    world.set_interceptor(|_, _| Duration::ZERO);
    if cluster.groups == GroupSet::THREE {
        return check_recovery(&cluster).await;
    }
    cluster.check_promises(faulty_epochs.clone()).await;
    let latencies = cluster.list_latencies(faulty_epochs);
    if checks_latency && latencies.iter().any(|latency| *latency > MAX_LATENCY) {
        world.report_violation("latency", format_args!("the results took {latencies:?}"));
    }
}

/// Checks that no result so far lacks a healthy member, and that complete epochs follow.
async fn check_recovery(cluster: &Cluster) {
    let healthy_epoch = cluster.get_current_epoch() + 2;
    cluster.check_promises(healthy_epoch..healthy_epoch + 1).await;
    for result in cluster.list_results(&cluster.gateways[0]).iter().filter(|it| it.reason.is_none())
    {
        let epochs = result.epoch..result.epoch + 1;
        cluster
            .run_checker("completeness", |history, _| super::check_completeness(history, epochs));
    }
}
