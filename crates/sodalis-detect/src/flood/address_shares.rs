//! How the traffic of a destination prefix is spread over its addresses.

use foldhash::{HashMap, HashSet};
use sodalis_sketch::{Flag, Vector};

use crate::address::AddressFamily;
use crate::flood::baselines::Baselines;
use crate::flood::destinations::DestinationKey;
use crate::flood::peers::RowClass;
use crate::flood::surges::Surges;
use crate::scan::row::{COUNT_SCALE, Row};
use crate::settings::{Rules, Structure};

/// More rows of one vector are sampled down to about this many.
const MAX_SAMPLED_ROW_COUNT: usize = 1 << 16;
/// A prefix with a baseline below this part of the threshold gets no shares.
const MIN_BASELINE: f64 = 1e-3;

/// Estimated packets by [`AddressFamily::fold_address`].
pub struct Shares(Box<[f64; 256]>);

impl Default for Shares {
    fn default() -> Self {
        Self(Box::new([0.0; 256]))
    }
}

impl Shares {
    /// Returns the part of `total_packets` that each address gets.
    pub fn distribute_packets(&self, total_packets: f64) -> [f64; 256] {
        let sum = self.0.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        self.0.map(|packets| packets / sum * total_packets)
    }

    pub fn add_packets<F: AddressFamily>(&mut self, address: F::Address, packets: f64) {
        self.0[usize::from(F::fold_address(address))] += packets;
    }
}

/// Calls `visit` with a sample of the `row_count` `rows`, and the packets that each stands for.
fn visit_sample<'a, F: AddressFamily>(
    rows: impl Iterator<Item = &'a Row<F>>,
    row_count: usize,
    mut visit: impl FnMut(&Row<F>, f64),
) {
    let (step, mut count) = (COUNT_SCALE * (row_count / MAX_SAMPLED_ROW_COUNT) as u64, 0);
    rows.for_each(|row| {
        count += u64::from(row.count);
        if count >= step && row.count > 0 {
            let remainder = count.checked_rem(step).unwrap_or(0);
            visit(
                row,
                f64::from(row.estimated_packets) * (count - remainder) as f64
                    / f64::from(row.count),
            );
            count = remainder;
        }
    });
}

/// The ordinary shares of the prefixes of one vector. They are learned again after a restart.
#[derive(Default)]
pub struct OrdinaryShares {
    prefixes: HashMap<u64, Shares>,
    /// The prefixes that have been suspicious in every epoch, or `None` before the first.
    unknown_prefixes: Option<HashSet<u64>>,
    is_full: bool,
}

impl OrdinaryShares {
    /// Returns the part of `baseline_packets` that each address of `prefix` gets, if that is known.
    pub fn distribute_baseline(&self, prefix: u64, baseline_packets: f64) -> Option<[f64; 256]> {
        match self.prefixes.get(&prefix) {
            _ if self.unknown_prefixes.as_ref()?.contains(&prefix) => None,
            Some(shares) => Some(shares.distribute_packets(baseline_packets)),
            None => (!self.is_full).then_some([baseline_packets / 256.0; 256]),
        }
    }

    /// Adds the `row_count` `rows` of an epoch, which `baselines` already has.
    pub fn add_epoch<'a, F: AddressFamily>(
        &mut self,
        (rows, row_count): (impl Iterator<Item = &'a Row<F>>, usize),
        vector: Vector,
        surges: &Surges,
        baselines: &Baselines,
        rules: &Rules,
    ) {
        let is_suspicious = |key: DestinationKey| {
            matches!(surges.classify_key(key), RowClass::Suspicious | RowClass::InitialFlood)
        };
        let surging = surges.vectors[vector.get_index()].prefixes.keys();
        (self.unknown_prefixes.get_or_insert_with(|| surging.copied().collect()))
            .retain(|&prefix| is_suspicious((prefix, vector)));
        let min_packets = MIN_BASELINE * rules.get_lowest_flood_packets();
        let is_busy = |prefix| baselines.get_packets((prefix, vector)).sum_used() >= min_packets;
        let retained_fraction = 1.0 - 1.0 / f64::from(rules.baseline_epochs);
        self.prefixes.retain(|&prefix, shares| {
            if !is_suspicious((prefix, vector)) {
                shares.0.iter_mut().for_each(|packets| *packets *= retained_fraction);
            }
            is_busy(prefix)
        });
        let max_count = rules.get_budget_bytes(Structure::Peers) / 2 / size_of::<[f64; 256]>();
        self.is_full = false;
        visit_sample(rows, row_count, |row, packets| {
            let prefix = row.get_destination_prefix();
            if is_suspicious((prefix, vector)) || !is_busy(prefix) {
                return;
            }
            if self.prefixes.len() < max_count || self.prefixes.contains_key(&prefix) {
                self.prefixes.entry(prefix).or_default().add_packets::<F>(row.destination, packets);
            } else {
                self.is_full = true;
            }
        });
    }
}
