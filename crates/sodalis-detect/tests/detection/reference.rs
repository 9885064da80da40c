//! Seeded comparison with a direct transcription of the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use sodalis_detect::{Counter, Counts, get_service};
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::{Attributes, Kind, Level, Measure, Prefix, Report, Vector};

use crate::traffic::*;

const WINDOW_EPOCHS: usize = 3;

type Votes = BTreeMap<Prefix, Attributes>;

/// A record, and what the rules make of it.
#[derive(Clone, Copy)]
struct LabelledRecord {
    record: FlowRecord,
    is_probe: bool,
    vector: Option<Vector>,
}

fn get_source_prefix(address: IpAddr) -> Prefix {
    Prefix::list_containing(address).find(|prefix| prefix.level.is_source()).unwrap()
}

/// Draws from few enough addresses that counts near the thresholds arise at every level.
fn draw_record(rng: &mut SeededRng) -> LabelledRecord {
    let mut draw_digit = || rng.random_range(0..8u8).trailing_zeros().min(2) as u8;
    let [a, b, c, d, e, f] = [(); 6].map(|()| draw_digit());
    let source: IpAddr = match rng.random() {
        true => [45 + a, b, c, d << 4 | e].into(),
        false => [0x2a, 1, a, b, c, d, e, f, 0, 0, 0, 0, 0, 0, 0, rng.random()].into(),
    };
    let prefix_index = *[1, 1, 1, 2, 128, 128, 129].choose(rng).unwrap();
    let destination = get_used_address(source, prefix_index, rng.random_range(0..24));
    let port = *[22, 23, 23, 80, rng.random_range(2000..2020)].choose(rng).unwrap();
    let packets = *[1, 1, 1, 2, 7].choose(rng).unwrap();
    let syn = FlowRecord { packets: Some(packets), ..create_syn(source, destination, port) };
    let (mut record, is_probe, vector) = match rng.random_range(0..4) {
        0 => (FlowRecord { tcp_flags: Some(SYN | ACK), ..syn }, false, None),
        1 => (create_udp(source, destination, (123, port), packets, 468), false, Some(Vector::Ntp)),
        _ => (syn, prefix_index >= 128, Some(Vector::Syn)),
    };
    record.sampling_interval = (*[1, 1000, 10_000].choose(rng).unwrap()).try_into().ok();
    LabelledRecord { record, is_probe, vector }
}

fn estimate_packets(record: &FlowRecord) -> u64 {
    record.packets.unwrap() * u64::from(record.sampling_interval.unwrap().get())
}

fn group_by_prefix<'a>(
    records: impl Iterator<Item = &'a LabelledRecord>,
) -> BTreeMap<Prefix, Vec<FlowRecord>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for LabelledRecord { record, .. } in records {
        for prefix in Prefix::list_containing(record.src_addr) {
            groups.entry(prefix).or_default().push(*record);
        }
    }
    groups
}

fn count_distinct<T: Ord>(records: &[FlowRecord], get_value: impl Fn(&FlowRecord) -> T) -> u64 {
    records.iter().map(get_value).collect::<BTreeSet<_>>().len() as u64
}

fn add_vote(votes: &mut Votes, prefix: Prefix, records: &[FlowRecord], attributes: Attributes) {
    let vote = votes.entry(prefix).or_default();
    if prefix.level.is_source() {
        *vote |= attributes
            .with_measure(Measure::Packets, records.iter().map(estimate_packets).sum())
            .with_measure(Measure::Destinations, count_distinct(records, |record| record.dst_addr))
            .with_measure(Measure::Ports, count_distinct(records, |r| (r.protocol, r.dst_port)));
    } else if prefix.level.is_host() {
        *vote = vote.with_kinds(attributes.get_kinds()).with_vectors(attributes.get_vectors());
    }
}

/// Returns the votes for the last of `epochs`.
fn compute_expected_votes(epochs: &[Vec<LabelledRecord>]) -> Votes {
    let (mut votes, records) = (Votes::new(), epochs.last().unwrap());
    let window = epochs.iter().rev().take(WINDOW_EPOCHS).flatten();
    let window_probes = group_by_prefix(window.filter(|labelled| labelled.is_probe));
    for (prefix, probes) in group_by_prefix(records.iter().filter(|labelled| labelled.is_probe)) {
        if window_probes[&prefix].len() >= 5 {
            let services =
                probes.iter().map(|r| get_service(r.protocol.unwrap(), r.dst_port.unwrap()));
            let attributes = Attributes::default().with_kind(Kind::Scan);
            add_vote(&mut votes, prefix, &probes, attributes.with_services(services.collect()));
        }
    }
    let get_destination = |record: &FlowRecord| get_source_prefix(record.dst_addr);
    for vector in [Vector::Syn, Vector::Ntp] {
        let candidates = records.iter().filter(|labelled| labelled.vector == Some(vector));
        let mut totals = BTreeMap::<Prefix, u64>::new();
        for LabelledRecord { record, .. } in candidates.clone() {
            *totals.entry(get_destination(record)).or_default() += estimate_packets(record);
        }
        let flood =
            candidates.filter(|labelled| totals[&get_destination(&labelled.record)] >= 1_000_000);
        for (prefix, records) in group_by_prefix(flood) {
            if records.iter().filter_map(|record| record.packets).sum::<u64>() >= 10 {
                let attributes = Attributes::default()
                    .with_kind(Kind::Flood)
                    .with_vectors([vector].into_iter().collect())
                    .with_measure(
                        Measure::FloodedDestinations,
                        count_distinct(&records, get_destination),
                    );
                add_vote(&mut votes, prefix, &records, attributes);
            }
        }
    }
    votes
}

pub fn collect_votes(report: &Report) -> Votes {
    let mut votes = Votes::new();
    for level in Level::ALL {
        for vote in report.get_votes(level) {
            *votes.entry(Prefix { level, index: vote.index }).or_default() |= vote.attributes;
        }
    }
    votes
}

/// Splits `records` among up to 4 collectors, whose counts are serialized and partly merged.
fn split_records(records: &[LabelledRecord], rng: &mut SeededRng) -> Vec<Counts> {
    let settings = create_settings();
    let mut counters: Vec<_> = (0..rng.random_range(1..=4))
        .map(|_| Counter::new(&settings.address_space, &settings.unused_space))
        .collect();
    for labelled in records {
        let index = rng.random_range(0..counters.len());
        counters[index].add_records(&[labelled.record]);
    }
    let transmit = |counter: &mut Counter| -> Counts {
        postcard::from_bytes(&postcard::to_stdvec(&counter.take_counts()).unwrap()).unwrap()
    };
    let mut counts: Vec<_> = counters.iter_mut().map(transmit).collect();
    counts.shuffle(rng);
    if counts.len() > 2 {
        let last = counts.pop().unwrap();
        counts[0].merge_counts(last);
    }
    counts
}

fn check_seed(seed: u64, max_record_count: usize, memory_limit_mib: u32) -> Votes {
    let mut rng = SeededRng::seed_from_u64(seed);
    let scan_window_seconds = WINDOW_EPOCHS as u32 * EPOCH_SECONDS;
    let consortium = DetectionSettings { scan_window_seconds, ..DetectionSettings::create_plain() };
    let mut settings = create_settings();
    settings.detection.memory_limit_mib = memory_limit_mib;
    let mut member = Member::new(&consortium, &settings);
    let (mut epochs, mut all_votes) = (Vec::<Vec<_>>::new(), Votes::new());
    for epoch_index in 0..6 {
        let record_count = rng.random_range(0..=max_record_count) >> rng.random_range(0..3);
        epochs.push((0..record_count).map(|_| draw_record(&mut rng)).collect());
        for counts in split_records(&epochs[epoch_index], &mut rng) {
            member.detector.add_counts(&counts);
            if rng.random_bool(0.5) {
                member.prepare_close();
            } else if epoch_index % 2 == 1 {
                member.detector.update_prepared_votes(member.epoch + 1);
            }
        }
        let votes = collect_votes(&member.run_epoch([]).report);
        let expected = compute_expected_votes(&epochs);
        for prefix in votes.keys().chain(expected.keys()) {
            let network = prefix.to_network();
            assert_eq!(
                votes.get(prefix),
                expected.get(prefix),
                "seed={seed} epoch={epoch_index} {network}"
            );
        }
        all_votes.extend(votes);
    }
    all_votes
}

#[test]
fn votes_equal_the_reference_however_records_are_split() {
    let votes: Vec<_> = (0..30).flat_map(|seed| check_seed(seed, 4000, 1024)).collect();
    for level in Level::ALL {
        assert!(votes.iter().any(|(prefix, _)| prefix.level == level), "no vote at {level:?}");
    }
    for vector in [Vector::Syn, Vector::Ntp] {
        assert!(
            votes.iter().any(|(_, vote)| vote.get_vectors().contains_flag(vector)),
            "no {vector}"
        );
    }
}

#[test]
fn votes_equal_the_reference_after_rows_are_merged_and_folded() {
    check_seed(1, 400_000, 48);
}

#[test]
fn arbitrary_counts_do_not_panic() {
    for seed in 0..20 {
        let mut rng = SeededRng::seed_from_u64(seed);
        let mut draw_bytes = |length| -> Vec<u8> {
            (0..length).map(|_| *[0, 0x2a, 0xff, rng.random()].choose(&mut rng).unwrap()).collect()
        };
        let families = [[31, 33, 12, 4, 4, 4], [47, 49, 28, 8, 4, 4]].map(|sizes| {
            let prefix_bits = u64::from_le_bytes(draw_bytes(8).try_into().unwrap());
            (
                sizes.map(|size| draw_bytes(size * 3000)),
                [seed % 2 == 1, seed % 3 == 1, seed % 5 == 1],
                prefix_bits,
            )
        });
        let flags = [0u8, 0, 0, 1];
        let encoded = postcard::to_stdvec(&(families, draw_bytes(16 * 3000), flags));
        let counts: Counts = postcard::from_bytes(&encoded.unwrap()).unwrap();
        let mut member = Member::with_memory_limit(4);
        for _ in 0..3 {
            (0..20).for_each(|_| member.detector.add_counts(&counts));
            assert!(!list_votes(&member.run_epoch([]).report).is_empty(), "seed={seed}");
        }
    }
    let truncated = postcard::to_stdvec(&(vec![0u8; 23], [0u8; 11])).unwrap();
    assert!(postcard::from_bytes::<Counts>(&truncated).is_err());
}
