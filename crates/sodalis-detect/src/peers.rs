//! The sources that ordinarily send much of a vector's traffic to the member.

use serde::{Deserialize, Serialize};

use crate::address::AddressFamily;
use crate::rotation::{ROTATION_EPOCHS, Rotation};
use crate::row::{Row, sum_counts, sum_estimated_packets};
use crate::settings::{Rules, Structure};
use crate::sorting::take_group;

/// A source becomes a peer in an epoch in which it reaches this part of the flood rule's thresholds.
const PEER_DIVISOR: u64 = 5;
/// A usual count falls this many times more slowly than it rises, which spares a peer that pauses.
const DECAY_DIVISOR: f32 = 4.0;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Peer {
    source: u64,
    /// The moving average of its count in an epoch.
    usual_count: f32,
    /// The regions that it has sent to, modulo 128.
    regions: u128,
}

fn get_region_bit<F: AddressFamily>(row: &Row<F>) -> u128 {
    1 << ((row.get_destination_prefix() >> F::REGION_BITS) % 128)
}

impl Peer {
    pub fn get_usual_count(&self) -> f64 {
        self.usual_count.into()
    }

    pub fn is_new_region<F: AddressFamily>(&self, row: &Row<F>) -> bool {
        self.regions & get_region_bit(row) == 0
    }

    /// Returns whether the `rows` to regions that the source does not usually send to are heavy by
    /// themselves. Its usual count does not excuse those.
    pub fn is_heavy_in_new_regions<F: AddressFamily>(
        &self,
        rows: &[Row<F>],
        rules: &Rules,
    ) -> bool {
        let counts =
            rows.iter().filter(|row| self.is_new_region(row)).map(|row| u64::from(row.count));
        counts.sum::<u64>() >= rules.get_flood_min_count()
    }
}

/// The peers of one vector and partition, in ascending order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Peers(Vec<Peer>);

impl Peers {
    /// Returns the default, which has no usual traffic, if `source` is no peer.
    pub fn get_peer(&self, source: u64) -> Peer {
        let index = self.0.binary_search_by_key(&source, |peer| peer.source);
        index.map(|index| self.0[index]).unwrap_or_default()
    }

    /// Moves the usual counts towards those of the sorted `rows` of an epoch. With a `rotation`, only
    /// the selected sources have all their rows. A row that `is_suspicious` keeps a usual count from
    /// falling, but does not raise it.
    pub fn add_epoch<F: AddressFamily>(
        &mut self,
        rows: &[Row<F>],
        rotation: Option<Rotation>,
        is_suspicious: impl Fn(&Row<F>) -> bool,
        is_warming_up: bool,
        rules: &Rules,
    ) {
        if is_warming_up {
            self.0.clear();
        }
        let rotation = rotation.filter(|_| !is_warming_up);
        let is_selected = |source| rotation.is_none_or(|rotation| rotation.is_selected(source));
        let epoch_weight = if is_warming_up { 1.0 } else { 1.0 / rules.baseline_epochs as f32 };
        let weight = (epoch_weight * rotation.map_or(1.0, |_| ROTATION_EPOCHS as f32)).min(1.0);
        let min_count = rules.get_flood_min_count() / PEER_DIVISOR;
        let add_ordinary_rows = |rows: &[Row<F>], regions: &mut u128| {
            let mut count = 0;
            for row in rows.iter().filter(|row| !is_suspicious(row)) {
                count += u64::from(row.count);
                *regions |= get_region_bit(row);
            }
            count as f32
        };
        let mut remaining_rows = rows;
        for Peer { source, usual_count, regions } in
            self.0.iter_mut().filter(|peer| is_selected(peer.source))
        {
            let rows = take_group(&mut remaining_rows, *source, Row::get_source);
            let count =
                add_ordinary_rows(rows, regions).max(usual_count.min(sum_counts(rows) as f32));
            let change = weight * (count - *usual_count);
            *usual_count += if change < 0.0 { change / DECAY_DIVISOR } else { change };
        }
        let max_peer_count =
            rules.get_budget_bytes(Structure::Peers) / size_of::<Peer>() / F::PARTITION_COUNT;
        let old_peer_count = self.0.len();
        for rows in rows.chunk_by(|a, b| a.get_source() == b.get_source()) {
            let source = rows[0].get_source();
            if sum_counts(rows) >= min_count
                && is_selected(source)
                && sum_estimated_packets(rows) >= rules.flood_min_source_packets / PEER_DIVISOR
                && self.0[..old_peer_count]
                    .binary_search_by_key(&source, |peer| peer.source)
                    .is_err()
            {
                let mut regions = 0;
                let usual_count = weight * add_ordinary_rows(rows, &mut regions);
                self.0.push(Peer { source, usual_count, regions });
            }
        }
        self.0.retain(|peer| peer.usual_count >= 0.9 * epoch_weight * min_count as f32);
        if self.0.len() > max_peer_count {
            self.0.select_nth_unstable_by(max_peer_count, |a, b| {
                b.usual_count.total_cmp(&a.usual_count)
            });
            self.0.truncate(max_peer_count);
        }
        self.0.sort_by_key(|peer| peer.source);
    }
}
