//! What a faulty group can falsify outside the agreement: its reports, its rosters and its answers to
//! gateways. Each recipient gets its own random claims, which may change over time.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use sodalis_net::Message;
use sodalis_protocol::acceptance::Acceptance;
use sodalis_protocol::epoch::{Roster, StatementSet};
use sodalis_protocol::liveness::{GroupReport, Turn};
use sodalis_protocol::member_api::{GetGroupStatus, GroupStatus, Submit, SubmitResponse};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::submission::{Receipt, SubmissionHeader, Verdict};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Digest, Epoch, Gap, GroupId, GroupSet, Party, Statement};

use crate::world::{Envelope, World, alter_body};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Claim {
    /// Any turn, suspicions, delays and maintenance, to groups and to gateways.
    Reports,
    /// Newer rosters whose nodes are dead, missing, or at other machines' addresses.
    Rosters,
    /// Signed acceptances that precede the shares, or name another submission or gap.
    Acceptances,
    /// Signed receipts with any verdict, which precede the manifest, or the claim that it is too late.
    Receipts,
    /// Every poll is answered at once, with a demand for every shard.
    MissingShards,
}

pub(super) struct Falsifier {
    keys: TestConsortium,
    group: GroupId,
    seed: u64,
    /// How long a recipient gets the same claims.
    period_millis: u64,
    /// The header in each member's last poll.
    headers: Mutex<BTreeMap<Party, SubmissionHeader>>,
    /// The last true one that the group has sent.
    roster: Mutex<Arc<Roster>>,
}

impl Falsifier {
    pub fn new(world: &World, keys: TestConsortium, group: GroupId) -> Self {
        let (seed, (headers, roster)) = (world.get_seed(), Default::default());
        let period_millis = draw_item(&mut StdRng::seed_from_u64(seed), [1, 700, 7_000, u64::MAX]);
        Self { keys, group, seed, period_millis, headers, roster }
    }

    /// Sees a gateway's poll before the group does.
    pub fn receive_poll(&self, claim: Claim, request: &mut Submit) {
        let header = request.header.statement.clone();
        self.headers.lock().insert(Party::Member(header.member.clone()), header);
        if claim == Claim::MissingShards {
            request.wait_millis = 0;
        }
    }

    pub fn alter_message(&self, claim: Claim, envelope: &Envelope, message: &mut Message) {
        let (world, recipient) = (&envelope.sender.world, &envelope.recipient.identity.party);
        let period_index = world.get_elapsed_time().as_millis() as u64 / self.period_millis;
        let key = (self.seed, claim as u8, recipient, period_index);
        let random = &mut StdRng::seed_from_u64(
            BuildHasherDefault::<DefaultHasher>::default().hash_one(key),
        );
        let current_epoch = self.keys.consortium.get_epoch_at(world.get_unix_millis());
        match (claim, envelope.method, envelope.is_response) {
            (Claim::Reports, GroupReport::METHOD, false) => {
                alter_body(message, |report| alter_report(report, current_epoch, random))
            }
            (Claim::Reports, GetGroupStatus::METHOD, true) => {
                alter_body(message, |status: &mut GroupStatus| {
                    alter_report(&mut status.liveness, current_epoch, random);
                    status.silent_groups = status.liveness.suspected_groups;
                })
            }
            (Claim::Rosters, StatementSet::METHOD, false) => {
                alter_body(message, |set: &mut StatementSet| {
                    *self.roster.lock() = set.roster.clone();
                    set.roster = self.forge_roster(world, period_index, random).into();
                })
            }
            (Claim::Rosters, GetGroupStatus::METHOD, true) => {
                alter_body(message, |status: &mut GroupStatus| {
                    status.roster = self.forge_roster(world, period_index, random);
                })
            }
            (Claim::Rosters, Submit::METHOD, true) => alter_body(message, |response| {
                if let SubmitResponse::Pending { roster, .. } = response {
                    *roster = Some(self.forge_roster(world, period_index, random).into());
                }
            }),
            (_, Submit::METHOD, true) => {
                if let Some(header) = self.headers.lock().get(recipient) {
                    alter_body(message, |response| {
                        self.alter_answer(claim, header, response, random)
                    });
                }
            }
            _ => {}
        }
    }

    fn forge_roster(&self, world: &World, period_index: u64, random: &mut StdRng) -> Roster {
        let mut roster = Roster::clone(&self.roster.lock());
        roster.generation += 1 + period_index;
        let mut machines = world.list_machines();
        match random.random_range(0..4) {
            0 => roster.nodes.retain(|_| random.random()),
            1 => roster.nodes.iter_mut().for_each(|node| {
                node.live_since.take_if(|_| random.random());
                node.is_voter = random.random();
            }),
            variant => {
                machines.retain(|it| variant == 2 || it.identity.party == Party::Group(self.group));
                machines.shuffle(random);
                for (node, machine) in roster.nodes.iter_mut().zip(machines) {
                    node.address.clone_from(&machine.address);
                }
            }
        }
        roster
    }

    fn alter_answer(
        &self,
        claim: Claim,
        header: &SubmissionHeader,
        response: &mut SubmitResponse,
        random: &mut StdRng,
    ) {
        let (group, SubmissionHeader { epoch, member, gap, .. }) = (self.group, header.clone());
        let submission_id = header.compute_digest(&self.keys.consortium);
        match (claim, response) {
            (Claim::Receipts, response) => {
                let verdicts = [Verdict::Accepted, Verdict::Late, Verdict::Conflict];
                *response = match verdicts.get(random.random_range(0..=verdicts.len())) {
                    Some(&verdict) => {
                        let receipt = Receipt { epoch, group, member, submission_id, verdict };
                        SubmitResponse::Receipt(self.keys.sign_statement(receipt))
                    }
                    None => SubmitResponse::Expired,
                };
            }
            (Claim::Acceptances, SubmitResponse::Pending { acceptance, is_certified, .. }) => {
                let variants = [
                    (submission_id, gap),
                    (submission_id, Some(Gap::Epoch)),
                    (Digest::default(), gap),
                ];
                let (submission_id, gap) = draw_item(random, variants);
                let statement = Acceptance { epoch, group, member, submission_id, gap };
                (*acceptance, *is_certified) = (Some(self.keys.sign_statement(statement)), true);
            }
            (Claim::MissingShards, SubmitResponse::Pending { missing_shards, .. }) => {
                missing_shards.extend(0..header.shard_ids.len());
            }
            _ => {}
        }
    }
}

fn draw_item<T: Copy, const N: usize>(random: &mut StdRng, items: [T; N]) -> T {
    *items.choose(random).expect("there are items")
}

fn alter_report(report: &mut GroupReport, current_epoch: Epoch, random: &mut StdRng) {
    let Turn(true_turn) = report.turn;
    let turns = [0, true_turn, true_turn + 1, true_turn + 2, true_turn + 3, u64::MAX].map(Turn);
    *report = GroupReport {
        turn: draw_item(random, turns),
        is_in_maintenance: random.random(),
        suspected_groups: GroupSet::FOUR.into_iter().filter(|_| random.random()).collect(),
        delays: (current_epoch.0 - 2..=current_epoch.0)
            .filter_map(|it| {
                Some((Epoch(it), draw_item(random, turns))).filter(|_| random.random())
            })
            .collect(),
    };
}
