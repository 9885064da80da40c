//! Whatever one party does to one message of a whole descent, no honest party has wrong findings.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::maybe_done;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sodalis_mpc::testing::{MemoryChannel, connect_parties, list_inputs, schedule_events};
use sodalis_mpc::{
    Channel, ChannelError, InputEvent, MessageKind, MpcError, PartyIndex, evaluate_shard,
};
use sodalis_sketch::{
    Findings, LayoutParameters, Report, Sharing, Sketch, SplitShard, split_sketch,
};

use crate::methods::{build_sparse_sketches, create_layout_parameters};
use crate::support::{Consortium, draw_reports};

/// More than the rounds of any descent, so a party that is still pending waits for a lost message.
const MAX_POLL_COUNT: usize = 500;

#[derive(Clone, Copy, Debug)]
enum Fault {
    FlipBit,
    /// Flips two bits at this distance in bytes, which cancel if they have equal weights.
    FlipPair(usize),
    ClearPayload,
    /// Sends the previous message of the same kind instead.
    Replay,
    Drop,
    Duplicate,
}

const FAULTS: [Fault; 7] = [
    Fault::FlipBit,
    Fault::FlipPair(8),
    Fault::FlipPair(16),
    Fault::ClearPayload,
    Fault::Replay,
    Fault::Drop,
    Fault::Duplicate,
];

#[derive(Clone, Copy, Debug)]
struct Injection {
    cheater: PartyIndex,
    message_index: usize,
    fault: Fault,
    seed: u64,
}

struct FaultyChannel<'a> {
    channel: MemoryChannel,
    sent_messages: &'a mut Vec<Bytes>,
    injection: Option<Injection>,
}

impl Channel for FaultyChannel<'_> {
    fn send(&mut self, to: PartyIndex, message: Bytes) -> Result<(), ChannelError> {
        let index = self.sent_messages.len();
        self.sent_messages.push(message.clone());
        let Some(injection) = self.injection.filter(|it| it.message_index == index) else {
            return self.channel.send(to, message);
        };
        let (mut bytes, mut rng) = (message.to_vec(), StdRng::seed_from_u64(injection.seed));
        let (length, mask) = (bytes.len() - 1, 1 << rng.random_range(0..8));
        let offset = rng.random_range(0..length);
        match injection.fault {
            Fault::FlipBit => bytes[1 + offset] ^= mask,
            Fault::FlipPair(distance) => {
                bytes[1 + offset] ^= mask;
                bytes[1 + (offset + distance) % length] ^= mask;
            }
            Fault::ClearPayload => bytes[1..].fill(0),
            Fault::Replay => {
                let earlier = self.sent_messages[..index].iter().rfind(|it| it[0] == message[0]);
                bytes = earlier.unwrap_or(&message).to_vec();
            }
            Fault::Drop => return Ok(()),
            Fault::Duplicate => self.channel.send(to, message)?,
        }
        self.channel.send(to, bytes.into())
    }

    async fn receive(&mut self, from: PartyIndex) -> Result<Bytes, ChannelError> {
        self.channel.receive(from).await
    }
}

/// `None` for a party that waits forever.
type Outcome = Option<Result<Findings, MpcError>>;

struct Scenario<'a> {
    consortium: &'a Consortium,
    shard: usize,
    /// All arrive before the manifest, which has the first `contributor_count`.
    shares: Vec<Vec<SplitShard>>,
    contributor_count: usize,
    expected: Findings,
}

impl<'a> Scenario<'a> {
    fn new(
        consortium: &'a Consortium,
        shard: usize,
        sketches: &[Sketch],
        contributor_count: usize,
    ) -> Self {
        let split = |(member, sketch)| split_sketch(sketch, Sharing::new(3, member % 3), &[0; 32]);
        let shares = sketches.iter().enumerate().map(split).collect();
        let expected = consortium.merge_shard(shard, &sketches[..contributor_count]);
        Self { consortium, shard, shares, contributor_count, expected }
    }

    /// Returns each party's outcome, and the messages of party 0.
    fn run_descent(&self, injection: Option<Injection>) -> (Vec<Outcome>, Vec<Bytes>) {
        let parameters = self.consortium.create_parameters(self.shares.len());
        let (mut logs, mut parties) = (<[Vec<Bytes>; 3]>::default(), Vec::new());
        for ((party, channel), sent_messages) in
            PartyIndex::ALL.into_iter().zip(connect_parties()).zip(&mut logs)
        {
            let mut inputs = list_inputs(&self.shares, self.shard, party);
            let mut steps: Vec<Vec<_>> = (inputs.chunks(inputs.len().div_ceil(2)))
                .map(|batch| batch.iter().cloned().map(InputEvent::Arrival).collect())
                .collect();
            inputs.truncate(self.contributor_count);
            steps.push(vec![InputEvent::Manifest {
                manifest_hash: [2; 32],
                band_contributor_count: inputs.len(),
                inputs,
            }]);
            let injection = injection.filter(|it| it.cheater == party);
            let channel = FaultyChannel { channel, sent_messages, injection };
            let (layout, events) = (&self.consortium.layout, schedule_events(steps));
            let descent = evaluate_shard(channel, party, layout, self.shard, &parameters, events);
            parties.push(Box::pin(maybe_done(descent)));
        }
        for _ in 0..MAX_POLL_COUNT {
            parties.iter_mut().for_each(|party| _ = party.now_or_never());
        }
        let outcomes = parties.into_iter().map(|mut party| party.as_mut().take_output()).collect();
        (outcomes, std::mem::take(&mut logs[0]))
    }

    /// Injects each of [`FAULTS`] into each message in turn, and returns the messages' kinds.
    fn assert_no_wrong_findings(&self, rng: &mut StdRng) -> BTreeSet<MessageKind> {
        let (outcomes, messages) = self.run_descent(None);
        assert_eq!(outcomes, vec![Some(Ok(self.expected.clone())); 3]);
        for (message_index, message) in messages.iter().enumerate() {
            for fault in FAULTS {
                let cheater = PartyIndex::ALL[rng.random_range(0..3)];
                let injection = Injection { cheater, message_index, fault, seed: rng.random() };
                let (mut outcomes, _) = self.run_descent(Some(injection));
                outcomes.remove(cheater.to_usize());
                for findings in outcomes.into_iter().flatten().flatten() {
                    assert_eq!(findings, self.expected, "{injection:?}, kind {}", message[0]);
                }
            }
        }
        messages.iter().filter_map(|message| MessageKind::parse_header(message)).collect()
    }
}

/// The IPv4 descent discards its early gates, and removes a member by each of the two checks.
#[test]
fn no_altered_message_of_a_descent_changes_the_findings() {
    let consortium = Consortium::with_spare_rows(3, 0);
    let mut sketches = consortium.build_sketches(&draw_reports(10, 0));
    let rng = &mut StdRng::seed_from_u64(0);
    let kinds = Scenario::new(&consortium, 0, &sketches, 10).assert_no_wrong_findings(rng);
    assert_eq!(kinds, MessageKind::ALL.into());

    sketches[0].get_shard_mut(0).fill(0xff);
    sketches[1].get_shard_mut(0)[consortium.layout.get_cell_count(0) / 8..].fill(0xff);
    let scenario = Scenario::new(&consortium, 0, &sketches, 9);
    assert_eq!(scenario.expected.invalid_shards.len(), 2);
    scenario.assert_no_wrong_findings(rng);
}

/// From 96 members on, a root with a threshold of 3 is merged with two products a cell.
#[test]
fn no_altered_message_of_a_linear_root_changes_the_findings() {
    let parameters = LayoutParameters { ipv4_row_capacity: 4, ..create_layout_parameters() };
    let consortium = Consortium::new(&parameters, 3, 0);
    let sketches = build_sparse_sketches(&consortium, 96);
    let scenario = Scenario::new(&consortium, 0, &sketches, sketches.len());
    assert_eq!(scenario.expected.sources.len(), 1);
    scenario.assert_no_wrong_findings(&mut StdRng::seed_from_u64(0));
}

/// With linear rows, the attributes' branch splits again. Each capacity selects other steps.
#[test]
#[ignore = "takes minutes"]
fn no_altered_message_of_nested_branches_changes_the_findings() {
    let mut reports = vec![Report::default(); 206];
    reports.extend(draw_reports(20, 0));
    for (ipv4_row_capacity, max_expanded_prefixes) in
        [(256, 1 << 16), (256, 16), (4, 256), (256, 2)]
    {
        let parameters = LayoutParameters {
            ipv4_row_capacity,
            max_expanded_prefixes,
            ..LayoutParameters::new_minimal()
        };
        let consortium = Consortium::new(&parameters, 3, 0);
        let sketches = consortium.build_sketches(&reports);
        let scenario = Scenario::new(&consortium, 0, &sketches, reports.len());
        scenario.assert_no_wrong_findings(&mut StdRng::seed_from_u64(0));
    }
}
