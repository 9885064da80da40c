//! The sources, subnets and hosts that ordinarily send much of a vector's traffic to the member.

use serde::{Deserialize, Serialize};

use crate::address::AddressFamily;
use crate::baselines::MEMORY_TIME_CONSTANTS;
use crate::bursts::MAX_CONSECUTIVE_BURST_EPOCHS;
use crate::feeds::Coverage;
use crate::rotation::{ROTATION_EPOCHS, Rotation};
use crate::row::{COUNT_SCALE, Row, sum_counts, sum_estimated_packets};
use crate::settings::{Rules, Structure};
use crate::sorting::take_group;

/// Sources, subnets and hosts.
pub const LEVEL_COUNT: usize = 3;
/// A prefix becomes a peer in an epoch in which it reaches this part of the flood rule's thresholds.
const PEER_DIVISOR: u64 = 5;
/// A peer is part of a flood once it sends this many times its usual count.
const MAX_PEER_GROWTH: f64 = 4.0;
/// A count within this factor of another is at the same rate.
const MAX_STEADY_GROWTH: f64 = 1.5;
/// The standard deviations of sampling noise that a peer's count may have on top.
const MAX_PEER_DEVIATIONS: f64 = 4.0;
/// In one time constant, suspicious rows raise a usual count by this part, if they are within
/// [`MAX_PEER_GROWTH`]. That follows a daily rise during a long flood, and no flood's start.
const MAX_SUSPICIOUS_GROWTH: f32 = 1.0 / 12.0;

/// Returns the leading bits of `host` at `level`, which is 0 for its source.
pub fn get_level_index<F: AddressFamily>(host: u64, level: usize) -> u64 {
    host >> ((LEVEL_COUNT - 1 - level) as u32 * F::LEVEL_BITS)
}

fn get_max_deviation(mean_count: f64) -> f64 {
    MAX_PEER_DEVIATIONS * (mean_count * COUNT_SCALE as f64).sqrt()
}

fn is_within_growth(count: f64, mean_count: f64, max_growth: f64) -> bool {
    count <= max_growth * mean_count + get_max_deviation(mean_count)
}

/// What a row's destination says about the row.
#[derive(Clone, Copy)]
pub enum RowClass {
    Ordinary,
    /// It is ordinary as a part of a recurring burst, at its mean rate.
    Burst,
    /// The destination may be flooded.
    Suspicious,
    /// The destination's traffic is initial, and no flood so far.
    Initial,
    InitialFlood,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Peer {
    /// See [`get_level_index`].
    index: u64,
    /// The moving average of its count in an epoch.
    mean_count: f32,
    /// Rises like `mean_count`, and falls [`MEMORY_TIME_CONSTANTS`] times more slowly, so it is the
    /// count of the peer's busy epochs.
    usual_count: f32,
    /// Its highest count of initial rows. It may be part of a flood whose other records are yet to come.
    initial_count: f32,
    /// The regions that it has sent to, modulo 128 and modulo 61. Two regions have both bits in common
    /// only if they are a multiple of 7,808 apart.
    regions: u128,
    other_regions: u64,
    /// If recurring bursts have raised `usual_count`, the consecutive epochs with at least half of it.
    #[serde(skip)]
    burst_epoch_count: Option<u8>,
}

fn get_region_bits<F: AddressFamily>(row: &Row<F>) -> (u128, u64) {
    let region = row.get_destination_prefix() >> F::REGION_BITS;
    (1 << (region % 128), 1 << (region % 61))
}

impl Peer {
    pub fn without_initial_count(self) -> Self {
        Self { initial_count: 0.0, ..self }
    }

    fn get_usual_count(&self) -> f64 {
        self.usual_count.max(self.initial_count).into()
    }

    pub fn is_usual_count(&self, count: u64) -> bool {
        is_within_growth(count as f64, self.get_usual_count(), MAX_PEER_GROWTH)
    }

    /// Returns the part of `count`, the total of `period_epochs`, that is above the peer's mean.
    pub fn get_excess_fraction(&self, count: u64, period_epochs: u32) -> f64 {
        (1.0 - f64::from(self.mean_count) * f64::from(period_epochs) / count as f64).max(0.0)
    }

    /// Returns whether `count`, the total of `period_epochs`, is the former rate after a pause.
    pub fn has_resumed(&self, count: u64, period_epochs: u32) -> bool {
        let mean_count = f64::from(self.mean_count) * f64::from(period_epochs);
        is_within_growth(count as f64, self.get_usual_count(), MAX_STEADY_GROWTH)
            && !is_within_growth(count as f64, mean_count, MAX_STEADY_GROWTH)
    }

    pub fn is_new_region<F: AddressFamily>(&self, row: &Row<F>) -> bool {
        let (bit, other_bit) = get_region_bits(row);
        self.regions & bit == 0 || self.other_regions & other_bit == 0
    }

    fn add_region<F: AddressFamily>(&mut self, row: &Row<F>) {
        let (bit, other_bit) = get_region_bits(row);
        (self.regions, self.other_regions) = (self.regions | bit, self.other_regions | other_bit);
    }

    fn sum_new_region_counts<F: AddressFamily>(&self, rows: &[Row<F>]) -> u64 {
        rows.iter().filter(|row| self.is_new_region(row)).map(|row| u64::from(row.count)).sum()
    }

    /// Returns whether the `rows` to regions that the peer does not usually send to are heavy by
    /// themselves. Its usual count does not excuse those, unless it [`Self::is_rerouted`].
    pub fn is_heavy_in_new_regions<F: AddressFamily>(
        &self,
        rows: &[Row<F>],
        rules: &Rules,
    ) -> bool {
        self.sum_new_region_counts(rows) >= rules.get_flood_min_count()
    }

    /// Returns whether the usual regions lack at least half of what the new ones get. `all_rows` are
    /// the peer's rows to any destination.
    pub fn is_rerouted<F: AddressFamily>(&self, all_rows: &[Row<F>], period_epochs: u32) -> bool {
        let new_count = self.sum_new_region_counts(all_rows) as f64;
        let mean_count = f64::from(self.mean_count) * f64::from(period_epochs);
        let missing_count = mean_count - (sum_counts(all_rows) as f64 - new_count);
        missing_count >= (new_count / 2.0).max(get_max_deviation(mean_count).min(mean_count / 2.0))
    }

    fn add_rows<F: AddressFamily>(
        &mut self,
        rows: &[Row<F>],
        classify_row: impl Fn(&Row<F>) -> RowClass,
        weight: f32,
        coverage: Coverage,
    ) {
        let mut counts = [0; 5];
        for row in rows {
            let class = classify_row(row);
            counts[class as usize] += u64::from(row.count);
            if matches!(class, RowClass::Ordinary | RowClass::Burst | RowClass::Initial) {
                self.add_region(row);
            }
        }
        let [steady, burst, suspicious, initial, initial_flood] = counts.map(|count| count as f32);
        let ordinary = steady + burst;
        let total = ordinary + suspicious + initial + initial_flood;
        // A suspicious row keeps the mean from falling, but does not raise it.
        let change = (ordinary + initial).max(self.mean_count.min(total)) - self.mean_count;
        if change > 0.0 || coverage == Coverage::Whole {
            self.mean_count += weight * change;
        }
        let retained_fraction = 1.0 - weight / MEMORY_TIME_CONSTANTS as f32;
        self.initial_count *= retained_fraction;
        if initial_flood > 0.0 {
            self.initial_count = 0.0;
        } else if initial > 0.0 {
            self.initial_count = self.initial_count.max(ordinary + initial);
            self.mean_count = self.mean_count.max(ordinary + initial);
        }
        let usual_count = self.get_usual_count() as f32;
        self.usual_count = if ordinary > self.usual_count {
            self.usual_count + weight * (ordinary - self.usual_count)
        } else if suspicious > 0.0 && total > usual_count && self.is_usual_count(total as u64) {
            usual_count + weight * MAX_SUSPICIOUS_GROWTH * usual_count
        } else {
            self.usual_count * retained_fraction
        };
        if burst > MAX_STEADY_GROWTH as f32 * usual_count {
            self.burst_epoch_count.get_or_insert(0);
        }
        self.track_burst_length(total);
    }

    /// A usual count that was learned from bursts falls to their mean once the peer sustains it.
    /// Otherwise the pulses of a flood would excuse any later flood at their peak rate.
    fn track_burst_length(&mut self, count: f32) {
        let Some(epoch_count) = &mut self.burst_epoch_count else { return };
        *epoch_count = if count >= self.usual_count / 2.0 { *epoch_count + 1 } else { 0 };
        if usize::from(*epoch_count) > MAX_CONSECUTIVE_BURST_EPOCHS {
            self.usual_count = self.usual_count.min(self.mean_count);
            self.burst_epoch_count = None;
        }
    }
}

/// The peers of one vector and partition, by level and in ascending order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Peers([Vec<Peer>; LEVEL_COUNT]);

/// [`Peers`] in version 2 of the saved window: the source, usual count and regions of each.
#[derive(Deserialize)]
pub struct PeersV2(Vec<(u64, f32, u128)>);

impl From<PeersV2> for Peers {
    fn from(saved: PeersV2) -> Self {
        let convert_peer = |(index, usual_count, regions)| Peer {
            index,
            mean_count: usual_count,
            usual_count,
            initial_count: 0.0,
            regions,
            other_regions: u64::MAX,
            burst_epoch_count: None,
        };
        Self([saved.0.into_iter().map(convert_peer).collect(), Vec::new(), Vec::new()])
    }
}

impl Peers {
    pub fn find_peer(&self, level: usize, index: u64) -> Option<Peer> {
        let peers = &self.0[level];
        peers.binary_search_by_key(&index, |peer| peer.index).ok().map(|position| peers[position])
    }

    /// Adds the initial `row` to the counts of its source, subnet and host.
    pub fn add_initial_row<F: AddressFamily>(&mut self, row: &Row<F>) {
        for (level, peers) in self.0.iter_mut().enumerate() {
            let index = get_level_index::<F>(row.get_host(), level);
            let position = peers.partition_point(|peer| peer.index < index);
            if peers.get(position).is_none_or(|peer| peer.index != index) {
                peers.insert(position, Peer { index, ..Peer::default() });
            }
            peers[position].initial_count += row.count as f32;
            peers[position].add_region(row);
        }
    }

    /// Moves the counts towards those of the sorted `rows` of an epoch. With a `rotation`, only the
    /// selected sources have all their rows.
    pub fn add_epoch<F: AddressFamily>(
        &mut self,
        rows: &[Row<F>],
        rotation: Option<Rotation>,
        classify_row: impl Fn(&Row<F>) -> RowClass + Copy,
        coverage: Coverage,
        rules: &Rules,
    ) {
        let epoch_weight = 1.0 / rules.baseline_epochs as f32;
        let weight = (epoch_weight * rotation.map_or(1.0, |_| ROTATION_EPOCHS as f32)).min(1.0);
        let min_count = rules.get_flood_min_count() / PEER_DIVISOR;
        let is_heavy = |rows: &&[Row<F>]| {
            sum_counts(rows) >= min_count
                && sum_estimated_packets(rows) >= rules.flood_min_source_packets / PEER_DIVISOR
        };
        let max_source_count =
            rules.get_budget_bytes(Structure::Peers) / size_of::<Peer>() / F::PARTITION_COUNT;
        for (level, peers) in self.0.iter_mut().enumerate() {
            let get_index = |row: &Row<F>| get_level_index::<F>(row.get_host(), level);
            // The rows of a source that is not selected are a lower bound, and only seed its counts.
            let add_rows = |peer: &mut Peer, rows: &[Row<F>]| {
                let source = peer.index >> (level as u32 * F::LEVEL_BITS);
                let is_selected = rotation.is_none_or(|rotation| rotation.is_selected(source));
                peer.add_rows(rows, classify_row, if is_selected { weight } else { 0.0 }, coverage);
            };
            let mut remaining_rows = rows;
            for peer in &mut *peers {
                add_rows(peer, take_group(&mut remaining_rows, peer.index, get_index));
            }
            let old_peer_count = peers.len();
            for rows in rows.chunk_by(|a, b| get_index(a) == get_index(b)).filter(is_heavy) {
                let index = get_index(&rows[0]);
                if peers[..old_peer_count].binary_search_by_key(&index, |peer| peer.index).is_err()
                {
                    let mut peer = Peer { index, ..Peer::default() };
                    add_rows(&mut peer, rows);
                    peers.push(peer);
                }
            }
            peers.retain(|peer| {
                peer.mean_count >= 0.9 * epoch_weight * min_count as f32
                    || peer.get_usual_count() >= min_count as f64 * 1.5
            });
            let max_count = if level == 0 { max_source_count } else { max_source_count / 2 };
            if peers.len() > max_count {
                // The first epoch of a peer then ranks with the usual count of one that has paused.
                let get_rank = |peer: &Peer| peer.usual_count + peer.mean_count / epoch_weight;
                peers.select_nth_unstable_by(max_count, |a, b| get_rank(b).total_cmp(&get_rank(a)));
                peers.truncate(max_count);
            }
            peers.sort_by_key(|peer| peer.index);
        }
    }
}
