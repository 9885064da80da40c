//! Root gates start as shards arrive, and nothing is verified or opened without an agreed manifest.

use std::collections::BTreeSet;
use std::sync::Mutex;

use bytes::Bytes;
use futures::StreamExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use sodalis_mpc::testing::{MemoryChannel, list_inputs, run_parties, schedule_events};
use sodalis_mpc::{
    Channel, ChannelError, InputEvent, MessageKind, MpcError, PartyIndex, ShardInput,
    evaluate_shard,
};
use sodalis_sketch::{
    Findings, Layout, LayoutParameters, Sharing, Sketch, SplitShard, split_sketch,
};

use crate::support::{Consortium, draw_reports};

const MEMBER_COUNT: usize = 12;
const SHARD: usize = 0;
/// The kind byte, the context digest and the manifest's digest precede an announcement's ids.
const ANNOUNCED_IDS_OFFSET: usize = 65;

type Steps = Vec<Vec<InputEvent>>;
/// Rewrites the announcement of a step from party 2 to a peer.
type Tampering = fn(PartyIndex, &mut Vec<u8>);

#[derive(Default)]
struct Log {
    sent_messages: Vec<Bytes>,
    /// The number of messages that were sent before this party had the manifest.
    early_count: usize,
}

impl Log {
    fn list_messages(&self, kind: MessageKind) -> Vec<&Bytes> {
        let has_kind = |message: &&Bytes| MessageKind::parse_header(message) == Some(kind);
        self.sent_messages.iter().filter(has_kind).collect()
    }

    /// Returns the index of the first message that could depend on a vote.
    fn find_disclosure(&self) -> Option<usize> {
        let kinds = [
            MessageKind::Report,
            MessageKind::Opening,
            MessageKind::OpeningDigest,
            MessageKind::ConditionalOpening,
            MessageKind::ConditionalOpeningDigest,
        ];
        let mut messages = self.sent_messages.iter();
        messages.position(|message| kinds.contains(&MessageKind::parse_header(message).unwrap()))
    }

    fn count_gate_bytes(&self) -> usize {
        self.list_messages(MessageKind::Gate).iter().map(|message| message.len() - 1).sum()
    }
}

struct LoggedChannel<'a> {
    channel: MemoryChannel,
    log: &'a Mutex<Log>,
    tampering: Option<Tampering>,
}

impl Channel for LoggedChannel<'_> {
    fn send(&mut self, to: PartyIndex, message: Bytes) -> Result<(), ChannelError> {
        self.log.lock().unwrap().sent_messages.push(message.clone());
        let mut bytes = message.to_vec();
        if MessageKind::parse_header(&bytes) == Some(MessageKind::Announcement)
            && bytes.len() >= ANNOUNCED_IDS_OFFSET
        {
            self.tampering.inspect(|rewrite| rewrite(to, &mut bytes));
        }
        self.channel.send(to, bytes.into())
    }

    async fn receive(&mut self, from: PartyIndex) -> Result<Bytes, ChannelError> {
        self.channel.receive(from).await
    }
}

struct Fixture {
    consortium: Consortium,
    /// One for each member, and then a second one for each.
    sketches: Vec<Sketch>,
    shares: Vec<Vec<SplitShard>>,
    tampering: Option<Tampering>,
    /// Replaces the layout at party 2.
    other_layout: Option<Layout>,
}

impl Fixture {
    fn new(min_reporters: usize, seed: u64) -> Self {
        let consortium = Consortium::with_spare_rows(min_reporters, seed);
        let sketches = consortium.build_sketches(&draw_reports(2 * MEMBER_COUNT, seed));
        let split = |(member, sketch)| split_sketch(sketch, Sharing::new(3, member % 3), &[0; 32]);
        let shares = sketches.iter().enumerate().map(split).collect();
        Self { consortium, sketches, shares, tampering: None, other_layout: None }
    }

    /// `list_steps` receives a party's index and its inputs for all `sketches`.
    fn run_steps(
        &self,
        list_steps: impl Fn(usize, &[ShardInput]) -> Steps,
    ) -> [(Result<Findings, MpcError>, Log); 3] {
        let parameters = self.consortium.create_parameters(MEMBER_COUNT);
        run_parties(async |party, channel| {
            let (log, is_faulty) = (Mutex::new(Log::default()), party.to_usize() == 2);
            let steps = list_steps(party.to_usize(), &list_inputs(&self.shares, SHARD, party));
            let events = schedule_events(steps).inspect(|_| {
                let mut log = log.lock().unwrap();
                log.early_count = log.sent_messages.len();
            });
            let tampering = self.tampering.filter(|_| is_faulty);
            let channel = LoggedChannel { channel, log: &log, tampering };
            let layout = self.other_layout.as_ref().filter(|_| is_faulty);
            let layout = layout.unwrap_or(&self.consortium.layout);
            let outcome = evaluate_shard(channel, party, layout, SHARD, &parameters, events).await;
            (outcome, log.into_inner().unwrap())
        })
    }

    /// Asserts the findings of the first `contributor_count` sketches, and returns the logs.
    fn assert_findings(
        &self,
        contributor_count: usize,
        list_steps: impl Fn(usize, &[ShardInput]) -> Steps,
    ) -> [Log; 3] {
        let expected = self.consortium.merge_shard(SHARD, &self.sketches[..contributor_count]);
        let add_manifest = |party, inputs: &[ShardInput]| {
            [list_steps(party, inputs), vec![create_manifest(1, &inputs[..contributor_count])]]
                .concat()
        };
        self.run_steps(add_manifest).map(|(outcome, log)| {
            assert_eq!(outcome.as_ref(), Ok(&expected));
            assert!(
                log.find_disclosure() > Some(log.early_count),
                "a report preceded the manifest"
            );
            log
        })
    }

    /// Asserts that parties 0 and 1 fail without a report or an opening, and returns their errors.
    fn assert_abort(&self, list_steps: impl Fn(usize, &[ShardInput]) -> Steps) -> [MpcError; 2] {
        let [first, second, _] = self.run_steps(list_steps);
        [first, second].map(|(outcome, log)| {
            assert_eq!(log.find_disclosure(), None);
            outcome.unwrap_err()
        })
    }
}

fn list_arrivals(inputs: &[ShardInput]) -> Vec<InputEvent> {
    inputs.iter().cloned().map(InputEvent::Arrival).collect()
}

fn create_manifest(hash_byte: u8, inputs: &[ShardInput]) -> Vec<InputEvent> {
    vec![InputEvent::Manifest {
        manifest_hash: [hash_byte; 32],
        inputs: inputs.to_vec(),
        band_contributor_count: inputs.len(),
    }]
}

/// Returns steps of `batch_size` arrivals, and enough empty ones to finish their gates.
fn schedule_batches(inputs: &[ShardInput], batch_size: usize) -> Steps {
    inputs.chunks(batch_size).map(list_arrivals).chain(vec![Vec::new(); 8]).collect()
}

fn is_context_mismatch(error: &MpcError) -> bool {
    matches!(error, MpcError::ContextMismatch { .. })
}

#[test]
fn findings_do_not_depend_on_the_order_or_subset_of_arrivals() {
    for seed in 0..150 {
        let contributor_count = MEMBER_COUNT - seed as usize % 3;
        let arrival_count = contributor_count + [0, 0, 0, 1, 9][seed as usize % 5];
        Fixture::new(1 + seed as usize % 7, seed).assert_findings(
            contributor_count,
            |party, inputs| {
                let rng = &mut StdRng::seed_from_u64(3 * seed + party as u64);
                let mut arrivals = list_arrivals(&inputs[..arrival_count]);
                arrivals.push(arrivals[0].clone());
                arrivals.shuffle(rng);
                let mut steps = vec![Vec::new(); rng.random_range(1..16)];
                for arrival in arrivals.into_iter().skip(seed as usize % 2) {
                    let index = rng.random_range(0..steps.len());
                    steps[index].push(arrival);
                }
                steps
            },
        );
    }
}

#[test]
fn early_gates_replace_late_ones_and_add_none() {
    let fixture = Fixture::new(3, 0);
    let [late_log, ..] = fixture.assert_findings(MEMBER_COUNT, |_, _| Vec::new());
    for batch_size in [1, 2, 5, MEMBER_COUNT] {
        let [log, ..] = fixture.assert_findings(MEMBER_COUNT, |_, inputs| {
            schedule_batches(&inputs[..MEMBER_COUNT], batch_size)
        });
        assert_eq!(log.count_gate_bytes(), late_log.count_gate_bytes(), "batch_size={batch_size}");
        // Only the manifest's announcement to each peer is left before the reports.
        assert_eq!(log.find_disclosure(), Some(log.early_count + 2), "batch_size={batch_size}");
    }
}

#[test]
fn gates_of_a_shard_outside_the_manifest_are_discarded_unverified() {
    let fixture = Fixture::new(3, 0);
    let [late_log, ..] = fixture.assert_findings(5, |_, _| Vec::new());
    let [log, ..] = fixture.assert_findings(5, |party, inputs| {
        // The proofs of these gates would fail, because the holders of a component disagree.
        let mut inputs = inputs.to_vec();
        inputs[5].shares = inputs[5 + 3 * party].shares.clone();
        schedule_batches(&inputs[..MEMBER_COUNT], 4)
    });
    assert!(log.count_gate_bytes() > late_log.count_gate_bytes());
    let setups = log.list_messages(MessageKind::Setup);
    let keys: BTreeSet<_> = setups.iter().map(|message| &message[33..65]).collect();
    assert_eq!(keys.len(), 4, "the second attempt needs a fresh key for each peer");
}

#[test]
fn member_that_sends_each_party_another_shard_fails_no_proof() {
    let logs = Fixture::new(3, 0).assert_findings(MEMBER_COUNT, |party, inputs| {
        let mut arrivals = inputs[..MEMBER_COUNT].to_vec();
        arrivals[0] = inputs[[0, MEMBER_COUNT, MEMBER_COUNT + 3][party]].clone();
        schedule_batches(&arrivals, 3)
    });
    assert_eq!(logs[0].list_messages(MessageKind::Setup).len(), 2, "the root was computed again");
}

#[test]
fn nothing_is_verified_without_the_same_manifest_at_all_parties() {
    let list_last_steps = |inputs: &[ShardInput]| {
        let mut reordered = inputs.to_vec();
        reordered.swap(0, 1);
        [
            create_manifest(1, inputs),
            create_manifest(2, inputs),
            create_manifest(1, &inputs[1..]),
            create_manifest(1, &reordered),
            Vec::new(),
        ]
    };
    for case in 1..5 {
        let errors = Fixture::new(3, 0).assert_abort(|party, inputs| {
            let inputs = &inputs[..MEMBER_COUNT];
            let last_step = list_last_steps(inputs)[if party == 2 { case } else { 0 }].clone();
            [schedule_batches(inputs, 4), vec![last_step]].concat()
        });
        assert!(errors.iter().all(|error| is_context_mismatch(error) == (case < 4)), "{errors:?}");
    }
}

#[test]
fn party_with_another_layout_is_refused_in_the_setup() {
    let parameters = LayoutParameters::new_minimal();
    let other_parameters = LayoutParameters { max_expanded_prefixes: 512, ..parameters.clone() };
    for (other_parameters, key, epoch) in
        [(&other_parameters, 1, 1), (&parameters, 2, 1), (&parameters, 1, 2)]
    {
        let mut fixture = Fixture::new(3, 0);
        fixture.consortium.layout = Layout::new(&parameters, &[1; 32], 1);
        fixture.other_layout = Some(Layout::new(other_parameters, &[key; 32], epoch));
        let errors = fixture.assert_abort(|_, _| vec![create_manifest(1, &[])]);
        assert!(errors.iter().all(is_context_mismatch), "{errors:?}");
    }
}

/// Party 2 makes its peers compute the same gates, on different members' shards.
#[test]
fn peers_that_are_told_of_different_arrivals_send_no_report() {
    let keep_one_id: Tampering = |to, message| {
        if message.len() == ANNOUNCED_IDS_OFFSET + 64 {
            let start = ANNOUNCED_IDS_OFFSET + 32 * to.to_usize();
            message.drain(start..start + 32);
        }
    };
    let fixture = Fixture { tampering: Some(keep_one_id), ..Fixture::new(3, 0) };
    let errors = fixture.assert_abort(|_, inputs| {
        // Only one of the last two fits, so that party 2's own batch has the size of the others.
        let mut steps = schedule_batches(&inputs[..=MEMBER_COUNT], MEMBER_COUNT - 1);
        steps.push(create_manifest(1, &inputs[..MEMBER_COUNT]));
        steps
    });
    assert!(errors.iter().all(is_context_mismatch), "{errors:?}");
}

#[test]
fn peer_that_is_not_told_of_the_manifest_keeps_the_other_from_reporting() {
    let hide_manifest: Tampering = |to, message| {
        if to.to_usize() == 1 {
            message[33..ANNOUNCED_IDS_OFFSET].fill(0);
        }
    };
    let fixture = Fixture { tampering: Some(hide_manifest), ..Fixture::new(3, 0) };
    let errors = fixture.assert_abort(|_, inputs| {
        vec![[list_arrivals(&inputs[5..10]), create_manifest(1, &inputs[..5])].concat()]
    });
    assert!(errors.iter().all(is_context_mismatch), "{errors:?}");
}

#[test]
fn malformed_or_oversized_announcement_is_refused() {
    let cases: [Tampering; 3] = [
        |_, message| message.push(0),
        |_, message| message.truncate(33),
        |_, message| message.extend([7; 32 * (2 * MEMBER_COUNT + 1)]),
    ];
    for tampering in cases {
        let fixture = Fixture { tampering: Some(tampering), ..Fixture::new(3, 0) };
        for error in fixture.assert_abort(|_, inputs| vec![create_manifest(1, &inputs[..5])]) {
            assert_eq!(error, MpcError::InvalidAnnouncement { peer: PartyIndex::ALL[2] });
        }
    }
}

#[test]
fn member_that_uploads_twice_discards_the_early_gates_of_all_members() {
    let [once, twice] = [0, MEMBER_COUNT].map(|first_upload_index| {
        let [log, ..] = Fixture::new(3, 0).assert_findings(MEMBER_COUNT, |_, inputs| {
            let mut arrivals = inputs[..MEMBER_COUNT].to_vec();
            arrivals[0] = inputs[first_upload_index].clone();
            schedule_batches(&arrivals, 3)
        });
        log.count_gate_bytes()
    });
    // The waste exceeds the member's own share of the gates, and at most doubles them.
    let expected = once + once / MEMBER_COUNT + 1..=2 * once;
    assert!(expected.contains(&twice), "expected {expected:?} gate bytes, found {twice}");
}
