use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sodalis_mpc::testing::{list_triple_inputs, run_parties, schedule_events};
use sodalis_mpc::{
    EvaluationParameters, InputEvent, Plaintext, evaluate_shard, merge_plaintext, merge_shard,
};
use sodalis_sketch::{
    Attributes, Findings, Flag, FlagSet, Kind, Layout, LayoutParameters, Measure, Parallelism,
    Port, Prefix, Protocol, Report, Sharing, Sketch, SplitShard, Vector, build_sketch,
    split_sketch,
};

pub struct Consortium {
    pub layout: Layout,
    pub min_reporters: usize,
}

impl Consortium {
    pub fn new(layout_parameters: &LayoutParameters, min_reporters: usize, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        Self { layout: Layout::new(layout_parameters, &rng.random(), seed), min_reporters }
    }

    /// Returns a consortium with the minimal scope, and room for every report of `draw_reports`.
    pub fn with_spare_rows(min_reporters: usize, seed: u64) -> Self {
        let parameters = LayoutParameters {
            ipv4_row_capacity: 256,
            ipv6_row_capacity: 512,
            ipv6_shard_count: 1 + seed as usize % 2,
            ..LayoutParameters::new_minimal()
        };
        Self::new(&parameters, min_reporters, seed)
    }

    pub fn create_parameters(&self, member_count: usize) -> EvaluationParameters {
        EvaluationParameters {
            min_reporters: self.min_reporters,
            member_count,
            context: [1; 32],
            has_idle_time: true,
            parallelism: Parallelism::new(2),
        }
    }

    pub fn build_sketches(&self, reports: &[Report]) -> Vec<Sketch> {
        reports.iter().map(|report| build_sketch(&self.layout, report).0).collect()
    }

    pub fn merge_plaintext(&self, sketches: &[Sketch]) -> Findings {
        let findings = merge_plaintext(&self.layout, sketches, self.min_reporters);
        assert_eq!(Findings::decode_bytes(&findings.encode_bytes()).as_ref(), Ok(&findings));
        findings
    }

    pub fn merge_shard(&self, shard: usize, sketches: &[Sketch]) -> Findings {
        block_on(merge_shard(&mut Plaintext, &self.layout, shard, sketches, self.min_reporters))
            .unwrap()
    }

    /// Returns the plaintext merge, after checking that all three parties compute it on shares.
    pub fn merge_both_ways(&self, sketches: &[Sketch]) -> Findings {
        let split = |(member, sketch)| split_sketch(sketch, Sharing::new(3, member % 3), &[0; 32]);
        let shares: Vec<_> = sketches.iter().enumerate().map(split).collect();
        let expected = self.merge_plaintext(sketches);
        assert_eq!(self.merge_shares(&shares, [0, 1, 2]), expected);
        expected
    }

    /// Returns the findings on which the groups with `group_indices` agree. `shares` is indexed by
    /// member, then by shard.
    pub fn merge_shares(&self, shares: &[Vec<SplitShard>], group_indices: [usize; 3]) -> Findings {
        let mut party_findings = [Vec::new(), Vec::new(), Vec::new()];
        for shard in 0..self.layout.get_shard_count() {
            let outcomes = run_parties(async |party, channel| {
                let inputs = list_triple_inputs(shares, shard, group_indices, party);
                let batches = inputs.chunks(inputs.len().div_ceil(2 + shard));
                let mut steps: Vec<Vec<_>> = batches
                    .map(|batch| batch.iter().cloned().map(InputEvent::Arrival).collect())
                    .collect();
                steps.push(vec![InputEvent::Manifest {
                    manifest_hash: [2; 32],
                    band_contributor_count: inputs.len(),
                    inputs,
                }]);
                let (parameters, events) =
                    (self.create_parameters(shares.len()), schedule_events(steps));
                evaluate_shard(channel, party, &self.layout, shard, &parameters, events).await
            });
            for (findings, outcome) in party_findings.iter_mut().zip(outcomes) {
                findings.push(outcome.unwrap());
            }
        }
        let [first, second, third] = party_findings.map(Findings::merge_shards);
        assert_eq!([&second, &third], [&first; 2]);
        first
    }
}

/// Returns a host in the /24 at `offset` from 11.0.0.0.
pub fn get_ipv4_host(offset: u32, last_octet: u8) -> IpAddr {
    Ipv4Addr::from_bits((11 << 24) + (offset << 8) + u32::from(last_octet)).into()
}

/// Draws a host of the minimal scope. Few values are drawn at each level, so prefixes are shared.
fn draw_host(rng: &mut StdRng) -> IpAddr {
    if rng.random_bool(0.6) {
        return get_ipv4_host(
            rng.random_range(0..16) * 273,
            *[0, 1, 15, 16, 255].choose(rng).unwrap(),
        );
    }
    let mut octets = [0; 16];
    octets[..8].fill_with(|| *[0, 0, 0, 77, 255].choose(rng).unwrap());
    (octets[0], octets[1]) = (0x2a, octets[1] % 16);
    Ipv6Addr::from(octets).into()
}

fn draw_attributes(rng: &mut StdRng) -> Attributes {
    let flags = Attributes::default()
        .with_kinds(FlagSet::from_bits(rng.random()))
        .with_vectors(FlagSet::from_bits(rng.random::<u64>() & rng.random::<u64>()))
        .with_services(FlagSet::from_bits(rng.random::<u64>() & rng.random::<u64>()));
    // The circuit hides the other vectors without a flood, but the later ones need an honest member.
    let has_later_vector = flags.get_vectors().iter_flags().any(|vector| vector > Vector::Gre);
    let flags = if has_later_vector { flags.with_kind(Kind::Flood) } else { flags };
    Measure::ALL.into_iter().fold(flags, |attributes, measure| {
        let bit_count = if measure == Measure::Packets { 32 } else { 5 };
        attributes.with_measure(measure, draw_magnitude(rng, bit_count))
    })
}

fn draw_magnitude(rng: &mut StdRng, bit_count: u32) -> u64 {
    rng.random_range(0..1 << bit_count) >> rng.random_range(0..bit_count)
}

/// Draws reports of very different sizes over hosts of very different popularity. Some votes are
/// repeated, and some lack an ancestor.
pub fn draw_reports(member_count: usize, seed: u64) -> Vec<Report> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let hosts: Vec<IpAddr> = (0..60).map(|_| draw_host(rng)).collect();
    let draw_report = |_| {
        let mut report = Report::default();
        let size = rng.random_range(0.0..4.0);
        for (rank, &host) in hosts.iter().enumerate() {
            if rng.random::<f64>() < size / (rank + 1) as f64 {
                let (weight, attributes) = (draw_magnitude(rng, 20), draw_attributes(rng));
                for prefix in Prefix::list_containing(host).filter(|_| rng.random_bool(0.95)) {
                    report.add_vote(prefix, weight, attributes);
                }
            }
        }
        let activity = &mut report.activity;
        for _ in 0..rng.random_range(0..12) {
            let protocol = *Protocol::ALL.choose(rng).unwrap();
            let number = *[0, 22, 23, 445, 1023].choose(rng).unwrap();
            activity.probed_ports.push((Port { protocol, number }, draw_magnitude(rng, 10)));
            activity.reflection_ports.push(*[0, 19, 31].choose(rng).unwrap());
            activity.flood_rates.insert(*Vector::ALL.choose(rng).unwrap(), draw_magnitude(rng, 30));
        }
        activity.spoofed_floods = FlagSet::from_bits(rng.random::<u64>() & rng.random::<u64>());
        activity.flooded_destination_count = draw_magnitude(rng, 8);
        activity.probed_port_count = draw_magnitude(rng, 18);
        activity.probed_address_count = draw_magnitude(rng, 6);
        activity.is_incomplete = activity.probed_address_count > 16;
        report
    };
    (0..member_count).map(draw_report).collect()
}

/// Asserts that everything in `smaller` is in `larger`, at the same or a higher level.
pub fn assert_contained(smaller: &Findings, larger: &Findings, context: &str) {
    for source in &smaller.sources {
        let position = larger.sources.binary_search_by_key(&source.prefix, |other| other.prefix);
        let other = &larger.sources[position.unwrap_or_else(|_| panic!("{context}: {source:?}"))];
        let is_contained = source.hosts.iter().all(|host| other.hosts.contains(host))
            && source.kinds.iter_flags().all(|kind| other.kinds.contains_flag(kind))
            && source.services.iter_flags().all(|service| other.services.contains_flag(service))
            && source.vectors.iter_flags().all(|vector| other.vectors.contains_flag(vector))
            && source.min_packets <= other.min_packets
            && source.min_destinations <= other.min_destinations
            && source.min_ports <= other.min_ports
            && source.min_flooded_destinations <= other.min_flooded_destinations;
        assert!(is_contained, "{context}: {source:?} exceeds {other:?}");
    }
    for prefix in &smaller.intermediate_prefixes {
        assert!(larger.intermediate_prefixes.binary_search(prefix).is_ok(), "{context}: {prefix}");
    }
    for port in &smaller.activity.probed_ports {
        assert!(larger.activity.probed_ports.contains(port), "{context}: {port}");
    }
}
