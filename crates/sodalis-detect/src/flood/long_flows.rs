//! Spreading a flood-vector record over the epochs that its duration covers.

use std::collections::VecDeque;
use std::mem;

use foldhash::HashMap;
use sodalis_protocol::Epoch;
use sodalis_sketch::Vector;

use crate::address::AddressFamily;
use crate::count::counter::FamilyObservation;
use crate::flood::destinations::{DestinationSet, Destinations};
use crate::scan::row::{COUNT_SCALE, Row};
use crate::settings::{Rules, Structure};

/// The time after its export for which a record contributes.
const MAX_SPREAD_MILLIS: u64 = 60_000;
/// Whole packets cannot state a part of a lighter record.
const MIN_DEFERRED_RECORD_PACKETS: u32 = 8;

/// Returns the most epochs to which one record contributes.
pub fn count_spread_epochs(rules: &Rules) -> u64 {
    MAX_SPREAD_MILLIS.div_ceil(u64::from(rules.epoch_seconds) * 1000)
}

/// The part of a record that belongs to one epoch.
pub struct EpochShare<F: AddressFamily> {
    pub vector: Vector,
    pub row: Row<F>,
    /// The row's estimated packets, without its saturation at 32 bits.
    pub estimated_packets: u64,
    /// Whether later epochs get no part.
    pub is_last: bool,
}

/// Returns the part of `observation` that belongs to the epoch `elapsed_epochs` after its own. A
/// record that is longer than an epoch contributes at its mean rate.
#[inline(always)]
pub fn get_epoch_share<F: AddressFamily>(
    observation: &FamilyObservation<F>,
    elapsed_epochs: u64,
    rules: &Rules,
) -> Option<EpochShare<F>> {
    let vector = observation.get_vector()?;
    if observation.needs_baseline() && !rules.has_baselines() {
        return None;
    }
    let epoch_millis = u64::from(rules.epoch_seconds) * 1000;
    let duration_millis = u64::from(observation.duration_millis);
    let sampled_packets = u64::from(observation.sampled_packets);
    let mut count = sampled_packets * COUNT_SCALE;
    let mut estimated_packets = observation.estimate_packets();
    let mut is_last = true;
    let mut fraction = None;
    if let Some(deferred_fraction) = observation.get_deferred_fraction() {
        fraction =
            Some(*[1.0 - deferred_fraction, deferred_fraction].get(elapsed_epochs as usize)?);
        is_last = elapsed_epochs == 1;
    } else if elapsed_epochs > 0 || duration_millis > epoch_millis {
        let spread_millis = duration_millis.min(MAX_SPREAD_MILLIS.max(epoch_millis));
        let remaining_millis = spread_millis
            .checked_sub(elapsed_epochs.saturating_mul(epoch_millis))
            .filter(|&millis| millis > 0)?;
        is_last = remaining_millis <= epoch_millis;
        fraction = Some(remaining_millis.min(epoch_millis) as f64 / duration_millis as f64);
    }
    if let Some(fraction) = fraction {
        count = (count as f64 * fraction).round() as u64;
        estimated_packets = (estimated_packets as f64 * fraction).round() as u64;
    }
    let row = Row::from_flood(observation, count, estimated_packets);
    Some(EpochShare { vector, row, estimated_packets, is_last })
}

/// The records that contribute to epochs after their own.
#[derive(Default)]
pub struct LongFlows<F: AddressFamily> {
    /// Those of the open epoch.
    open_flows: Vec<FamilyObservation<F>>,
    /// Those of each closed epoch.
    closed_flows: Vec<(Epoch, Vec<FamilyObservation<F>>)>,
    closed_count: usize,
    /// What the flows that were dropped at the memory limit add to the totals of the open epoch, and
    /// of each later one. Only their sources are lost.
    dropped_totals: VecDeque<Destinations>,
}

impl<F: AddressFamily> LongFlows<F> {
    /// Adds a record of the open epoch. Returns whether the memory limit is exceeded.
    #[inline(always)]
    pub fn add_flow(&mut self, observation: FamilyObservation<F>, rules: &Rules) -> bool {
        self.open_flows.push(observation);
        (self.open_flows.len() + self.closed_count) * size_of::<FamilyObservation<F>>()
            > rules.get_budget_bytes(Structure::LongFlows)
    }

    /// Drops the half of the flows that is least likely to carry a vote, and returns its size: those
    /// to destinations that are not `surging` first, and those of the slowest sources among them.
    #[cold]
    pub fn drop_lighter_half(
        &mut self,
        open_epoch: Epoch,
        surging: &DestinationSet,
        rules: &Rules,
    ) -> usize {
        let closed_flows = self.closed_flows.iter().flat_map(|(_, flows)| flows);
        let ranks = rank_flows::<F>(closed_flows.chain(&self.open_flows), surging, rules);
        let dropped_count = ranks.len() / 2;
        let mut sorted_ranks = ranks.clone();
        let (lower_ranks, &mut median, _) = sorted_ranks.select_nth_unstable(dropped_count);
        let mut tie_count = lower_ranks.iter().filter(|&&rank| rank == median).count();
        let mut ranks = ranks.into_iter();
        let epoch_count = count_spread_epochs(rules) as usize;
        let max_total_count = Destinations::get_max_count(rules) / epoch_count;
        self.dropped_totals.resize_with(epoch_count, Destinations::default);
        let closed_flows = self.closed_flows.iter_mut().map(|(epoch, flows)| (*epoch, flows));
        for (epoch, flows) in closed_flows.chain([(open_epoch, &mut self.open_flows)]) {
            let age = open_epoch.0.saturating_sub(epoch.0);
            flows.retain(|observation| {
                let rank = ranks.next().expect("each flow has a rank");
                if rank > median || (rank == median && tie_count == 0) {
                    return true;
                }
                tie_count -= usize::from(rank == median);
                // The share of a record's own epoch was added on its arrival.
                for (elapsed_epochs, totals) in
                    (age..).zip(&mut self.dropped_totals).skip(usize::from(age == 0))
                {
                    let Some(share) = get_epoch_share::<F>(observation, elapsed_epochs, rules)
                    else {
                        break;
                    };
                    totals.add_share(observation, &share, max_total_count, rules);
                }
                false
            });
            flows.shrink_to_fit();
        }
        self.closed_count = self.closed_flows.iter().map(|(_, flows)| flows.len()).sum();
        dropped_count
    }

    /// Moves the part of a record that ends within `epoch` to the end of its flow's next record, if that
    /// has arrived and so fills `epoch` by itself. Otherwise an active timeout that is no multiple of
    /// the epoch would give some epochs up to twice the flow's rate.
    fn defer_overlaps(&mut self, epoch: Epoch, rules: &Rules) {
        let epoch_millis = u64::from(rules.epoch_seconds) * 1000;
        let is_divisible = |flow: &FamilyObservation<F>| {
            flow.sampled_packets >= MIN_DEFERRED_RECORD_PACKETS
                && u64::from(flow.duration_millis) < MAX_SPREAD_MILLIS
                && flow.get_deferred_fraction().is_none()
        };
        let get_key = |flow: &FamilyObservation<F>| {
            (flow.host, flow.destination, flow.port, flow.get_vector(), flow.sampling_interval)
        };
        let mut successors = HashMap::<_, Vec<&mut FamilyObservation<F>>>::default();
        for flow in self.open_flows.iter_mut().filter(|flow| is_divisible(flow)) {
            successors.entry(get_key(flow)).or_default().push(flow);
        }
        for (first_epoch, flows) in self.closed_flows.iter_mut().filter(|it| it.0 < epoch) {
            let elapsed_millis = (epoch.0 - first_epoch.0).saturating_mul(epoch_millis);
            flows.retain(|flow| {
                let overlap_millis = u64::from(flow.duration_millis).saturating_sub(elapsed_millis);
                if !is_divisible(flow) || !(1..epoch_millis).contains(&overlap_millis) {
                    return true;
                }
                let Some(next) = successors.get_mut(&get_key(flow)).and_then(Vec::pop) else {
                    return true;
                };
                let count_packets = |flow: &FamilyObservation<F>, millis: u64| {
                    f64::from(flow.sampled_packets) * millis as f64
                        / f64::from(flow.duration_millis)
                };
                let rest_millis = u64::from(next.duration_millis) - epoch_millis;
                let rate = (count_packets(flow, overlap_millis) + count_packets(next, rest_millis))
                    / (overlap_millis + rest_millis) as f64;
                next.duration_millis += overlap_millis as u32;
                next.sampled_packets = (rate * f64::from(next.duration_millis)).round() as u32;
                false
            });
        }
    }

    /// Closes the open epoch as `epoch`, after `skipped_count` epochs without a close. `add_share` gets
    /// each earlier flow with its age in epochs, and returns whether it lasts. Returns the totals of the
    /// dropped flows in `epoch`.
    pub fn close_epoch(
        &mut self,
        epoch: Epoch,
        skipped_count: u64,
        rules: &Rules,
        mut add_share: impl FnMut(&FamilyObservation<F>, u64) -> bool,
    ) -> Destinations {
        self.defer_overlaps(epoch, rules);
        self.closed_flows.retain_mut(|(first_epoch, flows)| {
            let elapsed_epochs = epoch.0.wrapping_sub(first_epoch.0);
            flows.retain(|flow| elapsed_epochs == 0 || add_share(flow, elapsed_epochs));
            flows.shrink_to(2 * flows.len());
            !flows.is_empty()
        });
        self.closed_flows.push((epoch, mem::take(&mut self.open_flows)));
        self.closed_count = self.closed_flows.iter().map(|(_, flows)| flows.len()).sum();
        self.dropped_totals.drain(..skipped_count.min(self.dropped_totals.len() as u64) as usize);
        self.dropped_totals.pop_front().unwrap_or_default()
    }
}

/// Returns a rank for each of `flows`: whether its destination is `surging`, and then its source's rate.
fn rank_flows<'a, F: AddressFamily>(
    flows: impl Iterator<Item = &'a FamilyObservation<F>> + Clone,
    surging: &DestinationSet,
    rules: &Rules,
) -> Vec<u32> {
    // Sources that share a counter rank too high, which only keeps them longer.
    let mut source_counts = vec![0u32; flows.clone().count().next_power_of_two()];
    let (mask, surging_bit) = (source_counts.len() - 1, 1 << 31);
    let find_counter = |share: &EpochShare<F>| {
        let key = share.row.get_source() ^ (share.vector as u64) << 56;
        (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize & mask
    };
    let shares = flows.map(|flow| get_epoch_share::<F>(flow, 0, rules));
    for share in shares.clone().flatten() {
        let count = &mut source_counts[find_counter(&share)];
        *count = count.saturating_add(share.row.count).min(surging_bit - 1);
    }
    let get_rank = |share: EpochShare<F>| {
        let is_surging = surging.contains_row(share.vector, &share.row);
        source_counts[find_counter(&share)] | if is_surging { surging_bit } else { 0 }
    };
    shares.map(|share| share.map_or(0, get_rank)).collect()
}
