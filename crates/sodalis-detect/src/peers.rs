//! The sources that ordinarily send much of a vector's traffic to the member.

use serde::{Deserialize, Serialize};

use crate::address::AddressFamily;
use crate::row::{Row, sum_counts, sum_estimated_packets};
use crate::settings::{Rules, Structure};
use crate::sorting::take_group;

/// A source becomes a peer in an epoch in which it reaches this part of the flood rule's thresholds.
const PEER_DIVISOR: u64 = 5;
/// A usual count falls this many times more slowly than it rises, which spares a peer that pauses.
const DECAY_DIVISOR: f32 = 4.0;

/// The peers of one vector and partition, in ascending order, each with the moving average of its
/// count in an epoch.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Peers(Vec<(u64, f32)>);

impl Peers {
    pub fn get_usual_count(&self, source: u64) -> f64 {
        let index = self.0.binary_search_by_key(&source, |peer| peer.0);
        index.map_or(0.0, |index| self.0[index].1.into())
    }

    /// Moves the usual counts towards those of the sorted `rows` of an epoch, times `scale`. A row
    /// that `is_suspicious` keeps a usual count from falling, but does not raise it.
    pub fn add_epoch<F: AddressFamily>(
        &mut self,
        rows: &[Row<F>],
        scale: f32,
        is_suspicious: impl Fn(&Row<F>) -> bool,
        is_warming_up: bool,
        rules: &Rules,
    ) {
        if is_warming_up {
            self.0.clear();
        }
        let weight = if is_warming_up { 1.0 } else { 1.0 / rules.baseline_epochs as f32 };
        let min_count = rules.get_flood_min_count() / PEER_DIVISOR;
        let sum_ordinary = |rows: &[Row<F>]| {
            scale
                * rows
                    .iter()
                    .filter(|row| !is_suspicious(row))
                    .map(|row| u64::from(row.count))
                    .sum::<u64>() as f32
        };
        let mut remaining_rows = rows;
        for (source, usual_count) in &mut self.0 {
            let rows = take_group(&mut remaining_rows, *source, Row::get_source);
            let count = sum_ordinary(rows).max(usual_count.min(scale * sum_counts(rows) as f32));
            let change = weight * (count - *usual_count);
            *usual_count += if change < 0.0 { change / DECAY_DIVISOR } else { change };
        }
        let max_peer_count =
            rules.get_budget_bytes(Structure::Peers) / size_of::<(u64, f32)>() / F::PARTITION_COUNT;
        let old_peer_count = self.0.len();
        for rows in rows.chunk_by(|a, b| a.get_source() == b.get_source()) {
            let source = rows[0].get_source();
            if sum_counts(rows) >= min_count
                && scale * sum_estimated_packets(rows) as f32
                    >= (rules.flood_min_source_packets / PEER_DIVISOR) as f32
                && self.0[..old_peer_count].binary_search_by_key(&source, |peer| peer.0).is_err()
            {
                self.0.push((source, weight * sum_ordinary(rows)));
            }
        }
        self.0.retain(|peer| peer.1 >= 0.9 * weight * min_count as f32);
        if self.0.len() > max_peer_count {
            self.0.select_nth_unstable_by(max_peer_count, |a, b| b.1.total_cmp(&a.1));
            self.0.truncate(max_peer_count);
        }
        self.0.sort_by_key(|peer| peer.0);
    }
}
