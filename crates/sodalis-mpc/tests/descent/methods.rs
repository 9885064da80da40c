//! Prepared cells and the linear merge: the same findings, in fewer rounds and bytes.

use bytes::Bytes;
use sodalis_mpc::testing::{MemoryChannel, list_inputs, run_parties, schedule_events};
use sodalis_mpc::{
    Channel, ChannelError, EvaluationParameters, InputEvent, MessageKind, MpcError, PartyIndex,
    evaluate_shard,
};
use sodalis_sketch::{
    Attributes, Findings, InvalidShard, Kind, LayoutParameters, Measure, Report, Sharing, Sketch,
    split_sketch,
};

use crate::oracle::compute_findings;
use crate::support::{Consortium, draw_reports, get_ipv4_host};

const IPV4_SHARD: usize = 0;
const IPV6_SHARD: usize = 1;

/// The IPv4 root is the smallest that is merged linearly.
pub fn create_layout_parameters() -> LayoutParameters {
    LayoutParameters {
        ipv4_scope: "10.0.0.0/7".parse().unwrap(),
        ipv4_shard_count: Some(1),
        ipv4_row_capacity: 256,
        ipv6_row_capacity: 512,
        max_expanded_prefixes: 1 << 16,
        ..LayoutParameters::new_minimal()
    }
}

/// What one party has sent.
#[derive(Default)]
struct Record {
    kinds: Vec<MessageKind>,
    byte_count: usize,
    /// The longest chain of messages that it has received.
    round_count: u8,
}

/// Appends its round to each message.
struct RecordingChannel<'a> {
    channel: MemoryChannel,
    record: &'a mut Record,
    altered_index: Option<usize>,
}

impl Channel for RecordingChannel<'_> {
    fn send(&mut self, to: PartyIndex, message: Bytes) -> Result<(), ChannelError> {
        let mut bytes = [&message[..], &[self.record.round_count + 1]].concat();
        bytes[1] ^= u8::from(self.altered_index == Some(self.record.kinds.len()));
        self.record.kinds.extend(MessageKind::parse_header(&message));
        self.record.byte_count += message.len();
        self.channel.send(to, bytes.into())
    }

    async fn receive(&mut self, from: PartyIndex) -> Result<Bytes, ChannelError> {
        let mut message = self.channel.receive(from).await?;
        self.record.round_count =
            self.record.round_count.max(message.split_off(message.len() - 1)[0]);
        Ok(message)
    }
}

struct Evaluation {
    shard: usize,
    /// Indexed by party.
    has_idle_time: [bool; 3],
    /// Otherwise all shards arrive, and then the events end.
    has_manifest: bool,
    /// The message of party 2 in which a bit is flipped.
    altered_index: Option<usize>,
}

impl Evaluation {
    fn new(shard: usize) -> Self {
        Self { shard, has_idle_time: [true; 3], has_manifest: true, altered_index: None }
    }

    fn record_party(
        &self,
        consortium: &Consortium,
        sketches: &[Sketch],
    ) -> (Result<Findings, MpcError>, Record) {
        let split = |(member, sketch)| split_sketch(sketch, Sharing::new(3, member % 3), &[0; 32]);
        let shares: Vec<_> = sketches.iter().enumerate().map(split).collect();
        let [outcome, ..] = run_parties(async |party, channel| {
            let inputs = list_inputs(&shares, self.shard, party);
            let events = schedule_events(vec![match self.has_manifest {
                true => vec![InputEvent::Manifest {
                    manifest_hash: [2; 32],
                    band_contributor_count: inputs.len(),
                    inputs,
                }],
                false => inputs.into_iter().map(InputEvent::Arrival).collect(),
            }]);
            let has_idle_time = self.has_idle_time[party.to_usize()];
            let parameters = EvaluationParameters {
                has_idle_time,
                ..consortium.create_parameters(sketches.len())
            };
            let mut record = Record::default();
            let altered_index = self.altered_index.filter(|_| party.to_usize() == 2);
            let channel = RecordingChannel { channel, record: &mut record, altered_index };
            (
                evaluate_shard(channel, party, &consortium.layout, self.shard, &parameters, events)
                    .await,
                record,
            )
        });
        outcome
    }
}

/// Returns sketches of which the last three report an IPv4 and an IPv6 host.
pub fn build_sparse_sketches(consortium: &Consortium, member_count: usize) -> Vec<Sketch> {
    let mut reports = vec![Report::default(); member_count];
    for report in &mut reports[member_count - 3..] {
        for host in ["11.2.3.4", "2a01:2:3:4::"] {
            report.add_host(host.parse().unwrap(), 1, Attributes::default().with_kind(Kind::Scan));
        }
    }
    consortium.build_sketches(&reports)
}

#[test]
fn every_combination_of_methods_equals_the_oracle() {
    // From 96 members on the blocks are linear, from 225 the rows, and from 257 the blocks' cells.
    let cases = [(95, 3), (96, 3), (225, 3), (257, 3), (200, 2), (449, 4), (768, 5)];
    for (seed, (member_count, min_reporters)) in (0..).zip(cases) {
        let consortium = Consortium::new(&create_layout_parameters(), min_reporters, seed);
        // Few members report, so many prefixes are just below the threshold.
        let mut reports = vec![Report::default(); member_count - 20];
        reports.extend(draw_reports(20, seed));
        let findings = consortium.merge_both_ways(&consortium.build_sketches(&reports));
        assert_eq!(findings, compute_findings(&reports, min_reporters), "seed={seed}");
        assert_ne!(
            findings.sources,
            compute_findings(&reports, min_reporters - 1).sources,
            "seed={seed}"
        );
    }
}

#[test]
fn linear_merge_truncates_and_removes_members_like_the_plaintext_merge() {
    let parameters = LayoutParameters { max_expanded_prefixes: 16, ..create_layout_parameters() };
    let consortium = Consortium::new(&parameters, 3, 0);
    // The removals leave too few members for linear rows.
    let mut reports = draw_reports(226, 0);
    for (member, report) in reports.iter_mut().enumerate().skip(100) {
        // A vote for one level of packets, without the lower ones.
        let attributes = Attributes::from_bits(1 << (member / 3 % Measure::Packets.get_bits().end));
        report.add_host(get_ipv4_host(5000 + member as u32 / 3, 1), 1, attributes);
    }
    let mut sketches = consortium.build_sketches(&reports);
    let root_size = consortium.layout.get_cell_count(IPV6_SHARD) / 8;
    sketches[7].get_shard_mut(IPV4_SHARD).fill(0xff);
    for sketch in &mut sketches[8..10] {
        sketch.get_shard_mut(IPV6_SHARD)[root_size..].fill(0xff);
    }
    let findings = consortium.merge_both_ways(&sketches);
    let expected = [(7, IPV4_SHARD), (8, IPV6_SHARD), (9, IPV6_SHARD)];
    assert_eq!(
        findings.invalid_shards,
        expected.map(|(contributor_index, shard)| InvalidShard { contributor_index, shard })
    );
    assert!(findings.truncated);
}

#[test]
fn level_with_more_checks_than_fit_in_a_message_equals_the_oracle() {
    let parameters = LayoutParameters { ipv6_row_capacity: 256, ..create_layout_parameters() };
    let consortium = Consortium::new(&parameters, 2, 0);
    let mut reports = vec![Report::default(); 162];
    // 2,106 prefixes have 539,136 children.
    for (member, report) in reports.iter_mut().enumerate() {
        for index in member / 2 * 26..(member / 2 + 1) * 26 {
            let slash_32 = 0x2a00_0000
                + (index << 8)
                + if index.is_multiple_of(26) { 255 } else { member % 2 };
            report.add_host(
                std::net::Ipv6Addr::from_bits((slash_32 as u128) << 96).into(),
                1,
                Attributes::default(),
            );
        }
    }
    let findings = consortium.merge_both_ways(&consortium.build_sketches(&reports));
    assert_eq!((findings.sources.len(), findings), (81, compute_findings(&reports, 2)));
}

#[test]
fn levels_take_19_rounds_for_ipv6_and_10_for_ipv4() {
    let consortium = Consortium::new(&create_layout_parameters(), 3, 0);
    let inputs = [
        consortium.build_sketches(&vec![Report::default(); 40]),
        build_sparse_sketches(&consortium, 40),
    ];
    for (shard, expected) in [(IPV6_SHARD, 19), (IPV4_SHARD, 10)] {
        let [(_, root), (findings, all)] = inputs
            .each_ref()
            .map(|sketches| Evaluation::new(shard).record_party(&consortium, sketches));
        assert_eq!(findings.unwrap().sources[0].hosts.len(), 1);
        assert_eq!(all.round_count - root.round_count, expected, "shard={shard}");
    }
}

#[test]
fn a_further_member_adds_no_traffic_for_root_cells() {
    let parameters =
        LayoutParameters { ipv4_scope: "8.0.0.0/6".parse().unwrap(), ..create_layout_parameters() };
    let consortia = [create_layout_parameters(), parameters]
        .map(|parameters| Consortium::new(&parameters, 3, 0));
    for member_count in [100, 1000] {
        let [small, large] = consortia.each_ref().map(|consortium| {
            let sketches = build_sparse_sketches(consortium, member_count);
            let (findings, record) =
                Evaluation::new(IPV4_SHARD).record_party(consortium, &sketches);
            assert_eq!(findings.unwrap().sources.len(), 1);
            record.byte_count
        });
        let bits_per_cell = 8 * (large - small) / consortia[0].layout.get_cell_count(IPV4_SHARD);
        assert!((70..74).contains(&bits_per_cell), "{member_count} members: {bits_per_cell} bits");
    }
}

#[test]
fn no_cells_are_prepared_if_one_party_starts_late() {
    let consortium = Consortium::new(&create_layout_parameters(), 3, 0);
    let sketches = build_sparse_sketches(&consortium, 5);
    for late_party in 0..3 {
        let has_idle_time = [0, 1, 2].map(|party| party != late_party);
        let evaluation = Evaluation { has_idle_time, ..Evaluation::new(IPV6_SHARD) };
        let (findings, record) = evaluation.record_party(&consortium, &sketches);
        assert_eq!(findings.unwrap().sources.len(), 1);
        assert!(!record.kinds.contains(&MessageKind::WordGate), "late_party={late_party}");
    }
}

#[test]
fn the_coin_that_selects_the_locators_waits_for_the_manifest() {
    let consortium = Consortium::new(&create_layout_parameters(), 3, 0);
    // The slots have a coin of their own, which does not say which member gets which locator.
    for (member_count, early_coin_count) in [(40, 1), (300, 0)] {
        let sketches = build_sparse_sketches(&consortium, member_count);
        for has_manifest in [false, true] {
            let evaluation = Evaluation { has_manifest, ..Evaluation::new(IPV4_SHARD) };
            let (findings, record) = evaluation.record_party(&consortium, &sketches);
            assert_eq!(findings.err(), (!has_manifest).then_some(MpcError::MissingManifest));
            let coin_count = record.kinds.iter().filter(|&&kind| kind == MessageKind::Coin).count();
            assert_eq!(
                coin_count,
                early_coin_count + usize::from(has_manifest),
                "{member_count} members"
            );
        }
    }
}

/// Wrong challenges affect nothing but a report, so they pass unless that proof is verified.
#[test]
fn no_proof_is_left_unverified_when_the_descent_branches() {
    let parameters = LayoutParameters {
        ipv4_scope: "11.0.0.0/12".parse().unwrap(),
        ..create_layout_parameters()
    };
    let consortium = Consortium::new(&parameters, 3, 0);
    // Both linear rows and more sources than a member has rows defer the reports of some gates.
    let mut report = Report::default();
    (0..300).for_each(|offset| report.add_host(get_ipv4_host(offset, 1), 1, Attributes::default()));
    for (shard, sketches) in [
        (IPV6_SHARD, build_sparse_sketches(&consortium, 225)),
        (IPV4_SHARD, consortium.build_sketches(&vec![report; 3])),
    ] {
        let (_, record) = Evaluation::new(shard).record_party(&consortium, &sketches);
        for (index, kind) in record.kinds.into_iter().enumerate() {
            if matches!(kind, MessageKind::Challenges | MessageKind::WordChallenges) {
                let evaluation =
                    Evaluation { altered_index: Some(index), ..Evaluation::new(shard) };
                let expected = MpcError::TranscriptMismatch { prover: PartyIndex::ALL[2] };
                let (outcome, _) = evaluation.record_party(&consortium, &sketches);
                assert_eq!(outcome.err(), Some(expected), "shard {shard}, message {index}");
            }
        }
    }
}
