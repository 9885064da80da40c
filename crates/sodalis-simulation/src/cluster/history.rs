//! The record of a run: every signed statement on the network, and what each gateway showed.

use std::collections::{BTreeMap, BTreeSet};

use sodalis_ledger::StoreBody;
use sodalis_net::Message;
use sodalis_protocol::agreement::{Instance, Value, View};
use sodalis_protocol::epoch::StatementSet;
use sodalis_protocol::ledger::{AbortReason, Contributors, Decision, Entry, compute_body_hash};
use sodalis_protocol::member_api::{Submit, SubmitResponse};
use sodalis_protocol::rpc::{Rpc, decode_message};
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::{Consortium, Digest, Epoch, GroupId, GroupSet, Name, Statement};
use sodalis_sketch::Findings;

use crate::world::Exchange;

/// Every distinct value of each key, in order of appearance.
pub struct Variants<K, V>(pub BTreeMap<K, Vec<V>>);

impl<K, V> Default for Variants<K, V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord, V: PartialEq + Clone> Variants<K, V> {
    fn insert_value(&mut self, key: K, value: &V) {
        let values = self.0.entry(key).or_default();
        if !values.contains(value) {
            values.push(value.clone());
        }
    }

    pub fn get_values(&self, key: &K) -> &[V] {
        self.0.get(key).map_or(&[], Vec::as_slice)
    }

    /// Returns a key that has two different values.
    pub fn find_conflict(&self) -> Option<&K> {
        self.0.iter().find(|(_, values)| values.len() > 1).map(|(key, _)| key)
    }
}

/// A result as one gateway showed it.
pub struct Delivery {
    pub entry: Entry,
    pub findings: Option<Findings>,
    /// The true time.
    pub unix_millis: u64,
}

/// The state when the first endorsement for a loss of shares was seen.
pub struct ShareLoss {
    pub unix_millis: u64,
    pub acknowledged_members: BTreeSet<Name>,
    /// Set by `Cluster::classify_share_losses`.
    pub is_permitted: bool,
}

#[derive(Default)]
pub struct History {
    /// The submission ids that a node has answered, by epoch and member.
    pub submissions: Variants<(Epoch, Name), Digest>,
    /// The verdicts of the receipts, by epoch, member and group.
    pub verdicts: Variants<(Epoch, Name, GroupId), Verdict>,
    /// Those of view 0 are the seals and the endorsements.
    pub prepares: Variants<(Instance, View, GroupId), Value>,
    pub commits: Variants<(Instance, View, GroupId), Value>,
    /// The contributors of the manifests that any group has decided.
    pub manifests: Variants<Epoch, Contributors>,
    pub endorsements: Variants<(Epoch, GroupId), Decision>,
    /// The epochs that a group has endorsed aborting for lost shares.
    pub share_losses: BTreeMap<Epoch, ShareLoss>,
    pub approvals: Variants<(Epoch, GroupId), Digest>,
    /// The hashes of the results that any group computed, published or not.
    pub computed_bodies: Variants<Epoch, Digest>,
    /// For each member and each of its gateway's processes, the results in the order shown.
    pub deliveries: BTreeMap<Name, Vec<Vec<Delivery>>>,
    /// The epochs whose submission a member's own faults may have prevented.
    pub disrupted_members: BTreeSet<(Epoch, Name)>,
    pub permanently_disrupted_members: BTreeSet<Name>,
    /// Whether the reports, and so their attributes, came from the detector.
    pub has_collectors: bool,
}

fn decode_request<R: Rpc>(exchange: &Exchange) -> Option<R> {
    let Message { body, .. } = exchange.request;
    (exchange.method == R::METHOD).then(|| decode_message(body).expect("the client encoded it"))
}

fn decode_response<R: Rpc>(exchange: &Exchange) -> Option<R::Response> {
    decode_message(&exchange.response.as_ref().ok()?.body).ok()
}

impl History {
    pub fn record_exchange(&mut self, exchange: &Exchange, consortium: &Consortium) {
        if let Some(Submit { header, .. }) = decode_request(exchange) {
            let key = (header.epoch, header.member.clone());
            self.submissions.insert_value(key, &header.compute_digest(consortium));
            self.record_receipt(decode_response::<Submit>(exchange));
        } else if let Some(statement_set) = decode_request::<StatementSet>(exchange) {
            self.record_statement_set(&statement_set, exchange.server.world.get_unix_millis());
        } else if let Some(StoreBody { epoch }) = decode_request(exchange) {
            self.computed_bodies
                .insert_value(epoch, &compute_body_hash(&exchange.request.attachments[0]));
        }
    }

    fn record_receipt(&mut self, response: Option<SubmitResponse>) {
        if let Some(SubmitResponse::Receipt(receipt)) = response {
            let key = (receipt.epoch, receipt.member.clone(), receipt.group);
            self.verdicts.insert_value(key, &receipt.verdict);
        }
    }

    fn record_statement_set(&mut self, statement_set: &StatementSet, unix_millis: u64) {
        for (&epoch, statements) in &statement_set.epochs {
            for instance in [&statements.manifest, &statements.outcome] {
                for prepare in instance.input.iter().chain(&instance.prepare) {
                    let key = (prepare.instance, prepare.view, prepare.group);
                    self.prepares.insert_value(key, &prepare.phase.0);
                }
                if let Some(commit) = &instance.commit {
                    self.commits.insert_value(
                        (commit.instance, commit.view, commit.group),
                        &commit.phase.0,
                    );
                }
            }
            if let Some(decision) = &statements.manifest.decision
                && let Some(hash) = decision.value.get_manifest_hash()
                && let Some(manifest) = statements.manifests.get(&hash)
            {
                self.manifests.insert_value(epoch, &manifest.contributors);
            }
            if let Some(endorsement) = &statements.endorsement {
                self.endorsements.insert_value((epoch, endorsement.group), &endorsement.decision);
                if endorsement.decision == Decision::Abort(AbortReason::LostShares) {
                    let members =
                        self.deliveries.keys().filter(|member| self.is_acknowledged(epoch, member));
                    let acknowledged_members = members.cloned().collect();
                    let loss = ShareLoss { unix_millis, acknowledged_members, is_permitted: false };
                    self.share_losses.entry(epoch).or_insert(loss);
                }
            }
            if let Some(approval) = &statements.approval {
                self.approvals.insert_value((epoch, approval.group), &approval.entry_hash);
            }
        }
    }

    /// Includes a submission that three of four groups have secured.
    fn is_acknowledged(&self, epoch: Epoch, member: &Name) -> bool {
        let get_verdicts = |group| self.verdicts.get_values(&(epoch, member.clone(), group));
        let has_accepted = |group: &GroupId| get_verdicts(*group).contains(&Verdict::Accepted);
        GroupSet::FOUR.into_iter().filter(has_accepted).count() >= 3
    }

    /// Returns the members that are healthy at least at times.
    pub fn list_working_members(&self) -> impl Iterator<Item = &Name> {
        self.deliveries.keys().filter(|member| !self.permanently_disrupted_members.contains(member))
    }

    pub fn list_deliveries(&self) -> impl Iterator<Item = (&Name, &Delivery)> {
        self.deliveries.iter().flat_map(|(member, processes)| {
            processes.iter().flatten().map(move |delivery| (member, delivery))
        })
    }

    /// Returns when the gateway of `member` first showed each epoch.
    pub fn collect_first_deliveries(&self, member: &Name) -> BTreeMap<Epoch, &Delivery> {
        let deliveries = self.deliveries.get(member).into_iter().flatten().flatten();
        deliveries.rev().map(|delivery| (delivery.entry.epoch, delivery)).collect()
    }

    /// Returns one copy of each different result.
    pub fn list_distinct_results(&self) -> Vec<&Delivery> {
        let deliveries = self.list_deliveries().map(|(_, delivery)| delivery);
        let distinct: BTreeMap<_, _> = deliveries
            .map(|delivery| ((delivery.entry.epoch, delivery.entry.hash), delivery))
            .collect();
        distinct.into_values().collect()
    }
}
