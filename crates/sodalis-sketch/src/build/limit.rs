//! Decides where a capacity cuts the candidates, without showing a prober how many are the member's own.
//!
//! A prober sees which of its own prefixes were kept. So each stated capacity has spare rows or votes,
//! of which the member uses its baseline, plus secret noise. The room that is left to the prober is
//! then the stated capacity, the noise, and the distance of the member's votes from their baseline.
//! `journal/spare-capacity.md` has the attack that each term answers.

use std::sync::Arc;

use zeroize::Zeroizing;

use super::baseline::{Baseline, CountBaselines};
use super::rank::{CLASS_COUNT, Histogram, Rank};
use super::row_selection::{BUCKET_COUNT, RowSelection, get_first_bucket, get_ring_fraction};
use crate::hash::Hasher;
use crate::{Layout, Level};

/// The noise drifts at the periods of 4, 16, ... 65,536 epochs, so that no window averages it out.
const DRIFT_PERIOD_COUNT: u32 = 8;

// Standard deviations, as fractions of the noise's range.
/// Of the noise that is drawn for each epoch and shard.
const FRESH_DEVIATION: f64 = 1.0 / 16.0;
/// The maximum of two secret ones, which hide the variances that the member's own votes add.
const MAX_MASKING_DEVIATION: f64 = 1.0 / 8.0;
/// Of each period's drift that all shards share, which resembles a change of the member's traffic.
const SHARED_DRIFT_DEVIATION: f64 = 1.0 / 20.0;
/// Of each period's drift in one class of one shard, which resembles a few sources.
const CLASS_DRIFT_DEVIATION: f64 = 1.0 / 64.0;

/// The noise on the ring of the shared order is linear between this many points.
const RING_POINT_COUNT: usize = CLASS_COUNT;

/// A member's secrets for one epoch. It has no `Debug`.
pub struct SecretLimits {
    member_key: Zeroizing<[u8; 32]>,
    epoch: u64,
    pub(super) baselines: Arc<CountBaselines>,
}

#[derive(Clone, Copy)]
pub(super) enum Resource {
    Votes,
    Rows,
    /// Their baseline has the index of the first level.
    Ports,
    /// The rows that are assigned by weight.
    HeavyRows,
    /// The rows that new sources get ahead of their turn.
    PriorityRows,
}

/// One capacity of one shard.
#[derive(Clone, Copy)]
pub(super) struct Limit<'a> {
    /// Without secrets, no spare capacity is used.
    pub secrets: Option<&'a SecretLimits>,
    pub shard: usize,
    pub level: Level,
    pub resource: Resource,
    pub spare_count: usize,
    /// Set if an earlier level exceeded its rows, which has removed the other candidates.
    pub selection: Option<RowSelection>,
}

/// The candidates that a [`Limit`] keeps.
#[derive(Clone, Copy)]
pub(super) struct Cut {
    pub kept_count: usize,
    /// The nominal rank of the cut, which is not that of any candidate.
    pub max_rank: Rank,
}

/// The spare capacity that is used, as a function of the rank.
struct SpareCounts {
    /// The value before each class, and after the last.
    boundaries: [f64; CLASS_COUNT + 1],
    /// For each class, the scale of the noise of a cut inside it.
    split_noise: [f64; CLASS_COUNT + 1],
}

impl SecretLimits {
    /// `member_key` must be secret, and the same in every epoch.
    pub fn new(layout: &Layout, member_key: &[u8; 32], baselines: Arc<CountBaselines>) -> Self {
        let shard_counts = layout.families.each_ref().map(|family| family.shard_count);
        let baselines = if baselines.has_shard_counts(shard_counts) {
            baselines
        } else {
            Arc::new(baselines.redistribute_shards(shard_counts))
        };
        Self::from_parts(member_key, layout.epoch, baselines)
    }

    pub(super) fn from_parts(
        member_key: &[u8; 32],
        epoch: u64,
        baselines: Arc<CountBaselines>,
    ) -> Self {
        Self { member_key: Zeroizing::new(*member_key), epoch, baselines }
    }

    /// A prober that knew the order of ties could compare the cuts before and after one source.
    pub(super) fn create_tie_hasher(&self) -> Hasher {
        Hasher::new(&self.member_key, self.epoch, "ties")
    }

    /// Returns a hasher of networks that is the same in every epoch, and a fresh one.
    pub(super) fn create_network_hashers(&self) -> [Hasher; 2] {
        [(0, "constant network offset"), (self.epoch, "fresh network offset")]
            .map(|(epoch, label)| Hasher::new(&self.member_key, epoch, label))
    }
}

impl Limit<'_> {
    /// Keeps at least `capacity` of the candidates, and at most `spare_count` more. `max_rank` is the
    /// cut of an earlier limit, which has removed the candidates beyond it.
    pub fn find_cut(&self, histogram: &Histogram, capacity: usize, max_rank: Rank) -> Cut {
        let uncut = Cut { kept_count: histogram.sum_counts(), max_rank };
        if uncut.kept_count <= capacity {
            return uncut;
        }
        let (spare, mut room) = (self.compute_spare_counts(), capacity as f64);
        for (class, &count) in histogram.0[..=max_rank.get_class()].iter().enumerate() {
            let extent = if class == max_rank.get_class() { max_rank.get_fraction() } else { 1.0 };
            let start_room = room + spare.boundaries[class];
            let demand =
                f64::from(count) - (spare.interpolate(class, extent) - spare.boundaries[class]);
            if demand > start_room {
                let fraction = start_room / demand;
                let split_noise = spare.split_noise[class] * (fraction * (1.0 - fraction)).sqrt();
                let spare_count = spare.interpolate(class, fraction * extent) + split_noise;
                let kept_count = capacity + (spare_count as usize).min(self.spare_count);
                let heavier_count = (capacity as f64 - room) as usize;
                return Cut {
                    kept_count: kept_count.clamp(heavier_count, heavier_count + count as usize),
                    max_rank: Rank::from_fraction(class, fraction * extent).min(max_rank),
                };
            }
            room -= f64::from(count);
        }
        uncut
    }

    /// Returns how many of the candidates that are not heavy in `selection` get a row, given their
    /// ascending `positions`. With the heavy ones, they are at least `capacity`, and at most
    /// `spare_count` more.
    pub fn count_kept_positions(
        &self,
        selection: RowSelection,
        heavy_count: usize,
        positions: &[u32],
        capacity: usize,
        max_rank: Rank,
    ) -> usize {
        let spare = Limit { selection: None, ..*self }.compute_spare_counts();
        let heavy_spare = spare.boundaries[selection.heavy_class_count];
        let light_spare =
            spare.interpolate(max_rank.get_class(), max_rank.get_fraction()) - heavy_spare;
        let get_ring_noise = self.draw_ring_noise();
        let is_kept = |&(index, &position): &(usize, &u32)| {
            let fraction = get_ring_fraction(position);
            let spare_count = heavy_spare + fraction * light_spare + get_ring_noise(fraction);
            heavy_count + index < capacity + (spare_count as usize).min(self.spare_count)
        };
        positions.iter().enumerate().take_while(is_kept).count()
    }

    /// Returns how many of `count` candidates up to `max_rank` the spare capacity does not cover.
    pub fn count_regular(&self, count: usize, max_rank: Rank) -> usize {
        if count == 0 {
            return 0;
        }
        let spare = self.compute_spare_counts();
        count.saturating_sub(
            spare.interpolate(max_rank.get_class(), max_rank.get_fraction()) as usize
        )
    }

    /// Returns a value from 0 to 1 that is uniform in each epoch and shard, or 0 without secrets.
    pub fn draw_fresh_fraction(&self) -> f64 {
        self.secrets.map_or(0.0, |secrets| {
            self.draw_uniform(secrets, "fresh fraction", [self.shard as u64, secrets.epoch])[0]
        })
    }

    fn compute_spare_counts(&self) -> SpareCounts {
        let Some(secrets) = self.secrets.filter(|_| self.spare_count > 0) else {
            return SpareCounts { boundaries: [0.0; _], split_noise: [0.0; _] };
        };
        let mut spare = self.add_noise_to_baseline(secrets);
        if let Some(RowSelection { heavy_class_count, max_position, .. }) = self.selection {
            // Only this fraction of the member's own light votes is left, so of their baseline too.
            let fraction = get_ring_fraction(max_position);
            let (heavy_spare, noise) =
                (spare.boundaries[heavy_class_count], self.draw_ring_noise()(fraction));
            for boundary in &mut spare.boundaries[heavy_class_count..] {
                *boundary = heavy_spare + fraction * (*boundary - heavy_spare);
            }
            let max_spare = self.spare_count as f64;
            spare.boundaries = spare.boundaries.map(|it| (it + noise).clamp(0.0, max_spare));
        }
        spare
    }

    /// Returns the noise for each fraction of the ring, from this epoch's first bucket on.
    ///
    /// A prober knows every prefix's bucket, and can move the cut from one bucket to the next. The
    /// noise resembles further sources in the buckets, and drifts, so that it does not average out.
    fn draw_ring_noise(&self) -> impl Fn(f64) -> f64 + use<> {
        let (mut points, mut start) = ([0.0; RING_POINT_COUNT], 0.0);
        if let Some(secrets) = self.secrets {
            let (shard, noise_range) = (self.shard as u64, self.spare_count as f64 / 3.0);
            let offsets = self.draw_drift(secrets, "ring offsets", shard);
            // The unevenness of the member's own sources would show their number, so a random walk
            // of secret variance is added to it.
            let steps = &self.draw_drift(secrets, "ring steps", shard)[..RING_POINT_COUNT];
            let mean_step = steps.iter().sum::<f64>() / RING_POINT_COUNT as f64;
            let step_variance = self.draw_uniform(secrets, "ring variance", [0, 0])[0]
                / f64::from(RING_POINT_COUNT as u32 * DRIFT_PERIOD_COUNT);
            let mut walk = 0.0;
            for ((point, offset), step) in points.iter_mut().zip(offsets).zip(steps) {
                walk += MAX_MASKING_DEVIATION * step_variance.sqrt() * (step - mean_step);
                *point = noise_range * (walk + CLASS_DRIFT_DEVIATION * offset);
            }
            start = f64::from(get_first_bucket(secrets.epoch)) / BUCKET_COUNT as f64;
        }
        let interpolate = move |fraction: f64| {
            let point = (start + fraction) * RING_POINT_COUNT as f64;
            let [left, right] = [0, 1].map(|it| points[(point as usize + it) % RING_POINT_COUNT]);
            left + point.fract() * (right - left)
        };
        move |fraction| interpolate(fraction) - interpolate(0.0)
    }

    /// The noise takes a third of the spare capacity, and the baseline a secret part of the rest.
    fn add_noise_to_baseline(&self, secrets: &SecretLimits) -> SpareCounts {
        let baseline: &Baseline = &secrets.baselines.shards[self.shard][self.level as usize];
        let (epoch, shard) = (secrets.epoch, self.shard as u64);
        let draw = |label, first, second| self.draw_uniform(secrets, label, [first, second]);
        let [cap_fraction, variance_fraction, ..] = draw("constants", 0, 0);
        let noise_range = self.spare_count as f64 / 3.0;
        let max_baseline = noise_range * (1.5 + cap_fraction / 2.0);
        let total = baseline.get_cumulative_count(CLASS_COUNT - 1);

        let fresh = self.draw_normal(secrets, "fresh", [shard, epoch]);
        let shared_drift = self.draw_drift(secrets, "shared drift", 0);
        let class_drift = self.draw_drift(secrets, "class drift", shard);
        let (mut count, mut walk) = (0.0, 0.0);
        let boundaries = std::array::from_fn(|index| {
            let previous_count = count;
            count = index.checked_sub(1).map_or(0.0, |class| baseline.get_cumulative_count(class));
            walk +=
                ((count - previous_count).max(0.0) / total.max(1.0)).sqrt() * shared_drift[index];
            let masking_variance = variance_fraction * count / total.max(1.0);
            let noise = FRESH_DEVIATION * fresh[0]
                + MAX_MASKING_DEVIATION * masking_variance.sqrt() * fresh[1]
                + SHARED_DRIFT_DEVIATION * walk
                + CLASS_DRIFT_DEVIATION * class_drift[index];
            // A clamp would give the extreme values a probability, and so an exact reference.
            let bounded_noise = noise_range * (1.0 + (2.0 * noise).tanh()) / 2.0;
            count * max_baseline / total.max(max_baseline) + bounded_noise
        });
        let split_noise = draw("split variance", 0, 0)
            .map(|variance| noise_range * MAX_MASKING_DEVIATION * variance.sqrt() * fresh[2]);
        SpareCounts { boundaries, split_noise }
    }

    /// Returns sums over the periods of standard normal values, each interpolated between its draws.
    fn draw_drift(
        &self,
        secrets: &SecretLimits,
        label: &str,
        stream: u64,
    ) -> [f64; CLASS_COUNT + 1] {
        let mut sums = [0.0; _];
        for period in (1..=DRIFT_PERIOD_COUNT).map(|exponent| 4u64.pow(exponent)) {
            let (step, phase) =
                (secrets.epoch / period, (secrets.epoch % period) as f64 / period as f64);
            for (step, weight) in [(step, 1.0 - phase), (step + 1, phase)] {
                let values = self.draw_normal(secrets, label, [stream << 32 | period, step]);
                sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += weight * value);
            }
        }
        sums
    }

    /// Returns approximately standard normal values: each is a sum of four uniform bytes.
    fn draw_normal(
        &self,
        secrets: &SecretLimits,
        label: &str,
        indices: [u64; 2],
    ) -> [f64; CLASS_COUNT + 1] {
        let sum_bytes = |bytes: [u8; 4]| bytes.map(f64::from).iter().sum::<f64>();
        self.draw_bytes(secrets, label, indices).map(|bytes| (sum_bytes(bytes) - 510.0) / 147.8)
    }

    fn draw_uniform(
        &self,
        secrets: &SecretLimits,
        label: &str,
        indices: [u64; 2],
    ) -> [f64; CLASS_COUNT + 1] {
        let convert = |bytes| f64::from(u32::from_le_bytes(bytes)) / f64::from(u32::MAX);
        self.draw_bytes(secrets, label, indices).map(convert)
    }

    /// Limits have independent values, or a prober could cancel one's noise with another's.
    fn draw_bytes(
        &self,
        secrets: &SecretLimits,
        label: &str,
        indices: [u64; 2],
    ) -> [[u8; 4]; CLASS_COUNT + 1] {
        let mut bytes = [[0; 4]; _];
        blake3::Hasher::new_keyed(&secrets.member_key)
            .update(&[self.level as u8, self.resource as u8])
            .update(indices.map(u64::to_le_bytes).as_flattened())
            .update(label.as_bytes())
            .finalize_xof()
            .fill(bytes.as_flattened_mut());
        bytes
    }
}

impl SpareCounts {
    fn interpolate(&self, class: usize, fraction: f64) -> f64 {
        self.boundaries[class] * (1.0 - fraction) + self.boundaries[class + 1] * fraction
    }
}
