//! A member with ordinary sources, and what a result shows of the probes that it receives.

use std::sync::Arc;

use crate::build::row_selection::SharedOrder;
use crate::hash::mix_bits;
use crate::layout::{FamilyLayout, RowField};
use crate::{
    Attributes, CountBaselines, Layout, LayoutParameters, Level, Lookup, Parallelism, Port, Prefix,
    Protocol, Report, SecretLimits, Shard, ShardLayout, ShardReader, SketchBuilder,
};

pub const IPV4_SHARD: usize = 3;
pub const IPV6_SHARD: usize = 16;
pub const PORT_SHARD: usize = 17;
/// The detector's weight of one record.
pub const RECORD_WEIGHT: u64 = 60;
pub const LIGHT_WEIGHT: u64 = 5 * RECORD_WEIGHT;
pub const HEAVY_WEIGHT: u64 = 1000 * RECORD_WEIGHT;
/// The records of ordinary sources, in about the proportions of the generator's typical traffic.
const RECORD_COUNTS: [u64; 16] = [6, 8, 9, 10, 10, 10, 10, 11, 11, 11, 11, 12, 12, 12, 20, 34];
/// The prober's IPv4 sources have the numbers below this one.
pub const FIRST_ORDINARY_NUMBER: u64 = 100_000;
const LEARNING_EPOCH_COUNT: u64 = 30;

pub fn create_layout(epoch: u64) -> Layout {
    Layout::new(&LayoutParameters::default(), &[1; 32], epoch)
}

pub fn get_family(layout: &Layout, shard: usize) -> &FamilyLayout {
    match layout.get_shard_layout(shard) {
        ShardLayout::Prefixes(family, _) => family,
        ShardLayout::Activity(_) => unreachable!("the activity shard has no prefixes"),
    }
}

/// Returns a /24 of the IPv4 `shard`, or a /48 of the prober's IPv6 /24.
pub fn get_source(layout: &Layout, shard: usize, number: u64) -> Prefix {
    if shard == IPV6_SHARD {
        return Prefix { level: Level::V6Slash48, index: (0x2600_1234 << 16) + number };
    }
    let index = get_family(layout, shard).get_root_index(shard, number as usize);
    Prefix { level: Level::V4Slash24, index }
}

/// Returns a /48 in the IPv6 /24 `number`.
pub fn get_scattered_source(layout: &Layout, number: u64) -> Prefix {
    let root_index = get_family(layout, IPV6_SHARD).get_root_index(0, number as usize);
    Prefix { level: Level::V6Slash48, index: root_index << 24 }
}

/// Votes for the first host of `prefix`.
pub fn add_prefix(report: &mut Report, prefix: Prefix, weight: u64) {
    report.add_host(prefix.to_network().addr(), weight, Attributes::default());
}

pub fn get_ordinary_weight(index: u64) -> u64 {
    RECORD_WEIGHT * RECORD_COUNTS[mix_bits(index) as usize % RECORD_COUNTS.len()]
}

pub fn create_key(number: u64) -> [u8; 32] {
    blake3::hash(&number.to_le_bytes()).into()
}

/// Returns the XOR of the slots of each of `prefixes`, which have one level.
pub fn read_field(
    layout: &Layout,
    shard: (usize, &Shard),
    prefixes: &[Prefix],
    field: RowField,
) -> Vec<u64> {
    let indices = Vec::from_iter(prefixes.iter().map(|prefix| prefix.index));
    let mut lookup = Lookup::new(get_family(layout, shard.0), prefixes[0].level, &indices, field);
    let mut words = vec![0; lookup.count_bits().div_ceil(64)];
    let components = [ShardReader::from_bytes(&shard.1.bytes)];
    lookup.read_member(&shard.1.table_seed, &components, &mut [&mut words]);
    words
}

/// Returns how many of the voted `sources` have a row. A result shows it as `min_packets`.
pub fn count_rows(layout: &Layout, shard: (usize, &Shard), sources: &[Prefix]) -> u32 {
    let words = read_field(layout, shard, sources, RowField::Presence);
    words.iter().map(|word| word.count_ones()).sum()
}

/// Returns the hosts in the voted `sources` that `shard` has a vote for.
pub fn list_named_hosts(
    layout: &Layout,
    shard: (usize, &Shard),
    sources: &[Prefix],
) -> Vec<Prefix> {
    let list_set_bits = |prefixes: &[Prefix], field| {
        let words = if prefixes.is_empty() {
            Vec::new()
        } else {
            read_field(layout, shard, prefixes, field)
        };
        (0..64 * words.len()).filter(move |bit| words[bit / 64] >> (bit % 64) & 1 == 1)
    };
    let child_count = 1 << get_family(layout, shard.0).child_bits;
    let list_children = |parents: Vec<Prefix>| {
        let cells = list_set_bits(&parents, RowField::Children);
        Vec::from_iter(cells.map(|cell| parents[cell / child_count].get_child(cell % child_count)))
    };
    let stored = list_set_bits(sources, RowField::Presence).map(|index| sources[index]);
    list_children(list_children(stored.collect()))
}

#[derive(Clone, Copy)]
pub enum OrderEnd {
    First,
    Last,
}

pub struct Member {
    /// Without a key, it uses no spare capacity.
    pub key: Option<[u8; 32]>,
    pub baselines: Arc<CountBaselines>,
    pub layout: Layout,
    pub shard: usize,
    /// Its ordinary sources or ports in `shard`.
    pub source_count: u64,
    pub priority_sources: Vec<Prefix>,
}

impl Member {
    pub fn new(key: Option<[u8; 32]>, shard: usize, source_count: u64) -> Self {
        Self {
            key,
            baselines: Arc::default(),
            layout: create_layout(1 << 27),
            shard,
            source_count,
            priority_sources: Vec::new(),
        }
    }

    pub fn learn_baselines(mut self) -> Self {
        for _ in 0..if self.key.is_some() { LEARNING_EPOCH_COUNT } else { 0 } {
            self.run_epoch(Report::default());
        }
        self
    }

    pub fn create_secrets(&self) -> Option<SecretLimits> {
        self.key.map(|key| SecretLimits::new(&self.layout, &key, self.baselines.clone()))
    }

    /// Adds the ordinary votes to `report`, and returns the shard, whose layout is `self.layout`.
    pub fn run_epoch(&mut self, mut report: Report) -> Shard {
        self.layout =
            create_layout(self.layout.epoch + 1).with_priority_sources(&self.priority_sources);
        let layout = &self.layout;
        for index in 0..self.source_count {
            let weight = get_ordinary_weight(index);
            if self.shard == PORT_SHARD {
                let port = Port { protocol: Protocol::Udp, number: index as u16 };
                report.activity.probed_ports.push((port, weight));
                add_prefix(&mut report, get_source(layout, 0, 0), weight);
            } else if self.shard == IPV6_SHARD {
                add_prefix(&mut report, get_scattered_source(layout, 40_000 + index), weight);
            } else {
                let source = get_source(layout, self.shard, FIRST_ORDINARY_NUMBER + index);
                add_prefix(&mut report, source, weight);
            }
        }
        let builder =
            SketchBuilder::new(layout, &[&report], self.create_secrets(), Parallelism::SEQUENTIAL);
        if self.shard == PORT_SHARD {
            (0..PORT_SHARD).for_each(|shard| drop(builder.build_shard_with_seed(shard, [1; 16])));
        }
        let shard = builder.build_shard_with_seed(self.shard, [1; 16]);
        self.baselines = Arc::new(builder.compute_next_baselines());
        shard
    }

    /// Returns how many of `sources` get a row in the next epoch.
    pub fn probe_rows(&mut self, sources: &[Prefix], weight: u64) -> f64 {
        let mut report = Report::default();
        sources.iter().for_each(|&source| add_prefix(&mut report, source, weight));
        let shard = self.run_epoch(report);
        count_rows(&self.layout, (self.shard, &shard), sources).into()
    }

    /// Returns the probes that are at one `end` of the next epoch's order of rows.
    pub fn list_probes_at(&self, end: OrderEnd, count: u64) -> Vec<Prefix> {
        let family = get_family(&self.layout, self.shard);
        let order = SharedOrder::new(family, family.bucket_hasher, self.layout.epoch + 1);
        let numbers = match self.shard {
            IPV6_SHARD => 0..1 << 16,
            _ => 2 * FIRST_ORDINARY_NUMBER..family.cell_count as u64,
        };
        let mut probes = Vec::from_iter(numbers.map(|it| get_source(&self.layout, self.shard, it)));
        probes.select_nth_unstable_by_key(count as usize, |probe| match end {
            OrderEnd::First => order.get_position(probe.index),
            OrderEnd::Last => !order.get_position(probe.index),
        });
        probes.truncate(count as usize);
        probes
    }

    pub fn list_probes(&self, count: u64) -> Vec<Prefix> {
        (0..count).map(|number| get_source(&self.layout, self.shard, number)).collect()
    }
}

/// Returns the deviation of the first values of `pairs`, and that of the errors of their best
/// linear estimate from the second ones.
pub fn compute_errors(pairs: &[(f64, f64)]) -> (f64, f64) {
    let average = |get: &dyn Fn(f64, f64) -> f64| {
        pairs.iter().map(|&(secret, reading)| get(secret, reading)).sum::<f64>()
            / pairs.len() as f64
    };
    let (secret_mean, reading_mean) =
        (average(&|secret, _| secret), average(&|_, reading| reading));
    let variance = average(&|secret, _| (secret - secret_mean).powi(2));
    let covariance = average(&|secret, reading| (secret - secret_mean) * (reading - reading_mean));
    let reading_variance = average(&|_, reading| (reading - reading_mean).powi(2)).max(1e-9);
    (variance.sqrt(), (variance - covariance.powi(2) / reading_variance).max(0.0).sqrt())
}
