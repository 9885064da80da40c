//! The sources, subnets and hosts that ordinarily send much of a vector's traffic to the member.

use serde::{Deserialize, Serialize};

use crate::address::AddressFamily;
use crate::flood::baselines::MEMORY_TIME_CONSTANTS;
use crate::flood::bursts::MAX_CONSECUTIVE_BURST_EPOCHS;
use crate::flood::feeds::Coverage;
use crate::flood::rotation::{ROTATION_EPOCHS, Rotation};
use crate::flood::senders::is_spread;
use crate::scan::row::{COUNT_SCALE, Row, sum_counts, sum_estimated_packets};
use crate::scan::sorting::take_group;
use crate::settings::{Rules, Structure};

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
/// A new sender learns nothing while it sends one in this many packets to attacked destinations. One
/// with fewer, to a few prefixes, is a server that has the victim among its clients.
const ATTACK_SHARE_DIVISOR: u64 = 8;

/// The least and the most time constants of a [`Peer::probation_epochs`]. The least applies while the
/// baselines are too young to show whether a light sender was there before.
const PROBATION_TIME_CONSTANTS: [f64; 2] = [4.0 / 3.0, 8.0];
/// Each epoch of the baselines' age adds this many to the least probation.
const PROBATION_EPOCHS_PER_AGE: f64 = 8.0;
/// The epochs of its probation that a peer ends in one epoch outside a rise: while it is light, and
/// once it is heavy and steady. In a rise it ends one while it is light, and otherwise none.
const LIGHT_EPOCH_WEIGHT: u16 = 4;
const STEADY_EPOCH_WEIGHT: u16 = 16;
/// A heavy peer is steady up to this many times its mean count, which a linear rise from zero
/// exceeds for 5 time constants.
const MAX_SETTLED_GROWTH: f32 = 1.25;

/// Returns the probation of a new peer, if the baselines are `age` epochs old.
pub fn count_probation_epochs(age: u32, rules: &Rules) -> u16 {
    let [min, max] = PROBATION_TIME_CONSTANTS.map(|it| it * f64::from(rules.baseline_epochs));
    (min + PROBATION_EPOCHS_PER_AGE * f64::from(age)).min(max) as u16
}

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

/// How the new peers of an epoch start.
#[derive(Clone, Copy)]
pub struct Admission {
    pub probation_epochs: u16,
    /// The `lowest_sender_thresholds` of the previous epoch. The ordinary rows of a peer that was
    /// too light for them are initial, because it could not have been learned.
    pub old_thresholds: (u32, u64),
}

/// What a row's destination says about the row.
#[derive(Clone, Copy)]
pub enum RowClass {
    Ordinary,
    /// It is ordinary as a part of a recurring burst, at its mean rate.
    Burst,
    /// The destination is above its baseline, by no more than a permitted rise explains.
    Rising,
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
    /// The epochs for which it has yet to be light or steady before its usual count follows
    /// [`RowClass::Rising`] rows. The senders of a daily rise were there before it, and those of a
    /// growing flood come with it.
    probation_epochs: u16,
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

    /// Returns whether the peer is a new sender to attacked destinations. Its other `rows` are then
    /// part of the attack too, and would soon excuse it as the peer's usual count.
    fn is_attacking<F: AddressFamily>(
        &self,
        rows: &[Row<F>],
        is_attacked: impl Fn(&Row<F>) -> bool,
        rules: &Rules,
    ) -> bool {
        let attack_rows = Vec::from_iter(rows.iter().copied().filter(is_attacked));
        let count = sum_counts(&attack_rows);
        count > 0
            && (!self.is_usual_count(count)
                || (self.is_heavy_in_new_regions(&attack_rows, rules)
                    && !self.is_rerouted(rows, 1)))
            && (count * ATTACK_SHARE_DIVISOR >= sum_counts(rows) || is_spread(&attack_rows))
    }

    fn add_rows<F: AddressFamily>(
        &mut self,
        rows: &[Row<F>],
        classify_row: impl Fn(&Row<F>) -> RowClass,
        (weight, epoch_count): (f32, u16),
        coverage: Coverage,
        rules: &Rules,
    ) {
        let is_heavy = sum_counts(rows) >= rules.get_flood_min_count()
            && sum_estimated_packets(rows) >= rules.flood_min_source_packets;
        let is_on_probation = self.probation_epochs > 0;
        let mut counts = [0; 6];
        for row in rows {
            let class = match classify_row(row) {
                RowClass::Rising if !is_on_probation => RowClass::Ordinary,
                RowClass::Rising if is_heavy => RowClass::Suspicious,
                class => class,
            };
            counts[class as usize] += u64::from(row.count);
            if !matches!(class, RowClass::Suspicious | RowClass::InitialFlood) {
                self.add_region(row);
            }
        }
        let [steady, burst, rising, suspicious, initial, initial_flood] =
            counts.map(|count| count as f32);
        let ordinary = steady + burst;
        let total = ordinary + rising + suspicious + initial + initial_flood;
        // A suspicious row keeps the mean from falling, but does not raise it.
        let change =
            (ordinary + rising + initial).max(self.mean_count.min(total)) - self.mean_count;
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
            self.probation_epochs = 0;
        }
        let usual_count = self.get_usual_count() as f32;
        self.usual_count = if ordinary > self.usual_count {
            self.usual_count + weight * (ordinary - self.usual_count)
        } else if suspicious > 0.0
            && !is_on_probation
            && total > usual_count
            && self.is_usual_count(total as u64)
        {
            usual_count + weight * MAX_SUSPICIOUS_GROWTH * usual_count
        } else {
            self.usual_count * retained_fraction
        };
        if burst > MAX_STEADY_GROWTH as f32 * usual_count {
            self.burst_epoch_count.get_or_insert(0);
        }
        self.track_burst_length(total);
        let is_settled = total <= MAX_SETTLED_GROWTH * self.mean_count;
        let epoch_weight = match (is_heavy, rising + suspicious > 0.0) {
            (true, false) if is_settled => STEADY_EPOCH_WEIGHT,
            (true, _) => 0,
            (false, false) if total > 0.0 => LIGHT_EPOCH_WEIGHT,
            (false, _) => 1,
        };
        self.shorten_probation(epoch_weight * epoch_count);
    }

    fn shorten_probation(&mut self, epoch_count: u16) {
        if (1..=epoch_count).contains(&self.probation_epochs) {
            self.usual_count = self.usual_count.max(self.mean_count);
        }
        self.probation_epochs = self.probation_epochs.saturating_sub(epoch_count);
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
            probation_epochs: 0,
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
            peers[position].probation_epochs = 0;
            peers[position].add_region(row);
        }
    }

    /// Moves the counts towards those of the sorted `rows` of an epoch. With a `rotation`, only the
    /// selected sources have all their rows.
    pub fn add_epoch<F: AddressFamily>(
        &mut self,
        rows: &[Row<F>],
        rotation: Option<Rotation>,
        (classify_row, is_attacked): (impl Fn(&Row<F>) -> RowClass, impl Fn(&Row<F>) -> bool),
        coverage: Coverage,
        Admission { probation_epochs, old_thresholds }: Admission,
        rules: &Rules,
    ) {
        let epoch_weight = 1.0 / rules.baseline_epochs as f32;
        let epoch_count = rotation.map_or(1, |_| ROTATION_EPOCHS as u16);
        let weight = (epoch_weight * f32::from(epoch_count)).min(1.0);
        let get_min_count =
            |sampled_packets| u64::from(sampled_packets) * COUNT_SCALE / PEER_DIVISOR;
        let is_admitted = |rows: &[Row<F>], (sampled_packets, packets): (u32, u64)| {
            sum_counts(rows) >= get_min_count(sampled_packets)
                && sum_estimated_packets(rows) >= packets / PEER_DIVISOR
        };
        let is_heavy = |rows: &&[Row<F>]| is_admitted(rows, rules.lowest_sender_thresholds);
        let min_count = get_min_count(rules.lowest_sender_thresholds.0);
        let max_source_count =
            rules.get_budget_bytes(Structure::Peers) / size_of::<Peer>() / F::PARTITION_COUNT;
        for (level, peers) in self.0.iter_mut().enumerate() {
            let get_index = |row: &Row<F>| get_level_index::<F>(row.get_host(), level);
            // The rows of a source that is not selected are a lower bound, and only seed its counts.
            let add_rows = |peer: &mut Peer, rows: &[Row<F>], is_initial: bool| {
                let is_attacking = peer.is_attacking(rows, &is_attacked, rules);
                let classify_row = |row: &Row<F>| match classify_row(row) {
                    RowClass::Ordinary if is_initial => RowClass::Initial,
                    RowClass::Ordinary | RowClass::Burst | RowClass::Rising if is_attacking => {
                        RowClass::Suspicious
                    }
                    class => class,
                };
                let source = peer.index >> (level as u32 * F::LEVEL_BITS);
                let is_selected = rotation.is_none_or(|rotation| rotation.is_selected(source));
                let weights = if is_selected { (weight, epoch_count) } else { (0.0, 0) };
                peer.add_rows(rows, classify_row, weights, coverage, rules);
            };
            let mut remaining_rows = rows;
            for peer in &mut *peers {
                add_rows(peer, take_group(&mut remaining_rows, peer.index, get_index), false);
            }
            let old_peer_count = peers.len();
            for rows in rows.chunk_by(|a, b| get_index(a) == get_index(b)).filter(is_heavy) {
                let index = get_index(&rows[0]);
                if peers[..old_peer_count].binary_search_by_key(&index, |peer| peer.index).is_err()
                {
                    let mut peer = Peer { index, probation_epochs, ..Peer::default() };
                    add_rows(&mut peer, rows, !is_admitted(rows, old_thresholds));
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
