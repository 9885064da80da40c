//! Exporters that flush their cache at a period that does not divide the epoch. Their short records do
//! not show that they follow others, so the records of one flush to a destination count like one
//! record of [`crate::short_timeouts`].

use sodalis_flow::ExporterId;

use foldhash::HashMap;
use sodalis_protocol::Epoch;

use crate::flood::destinations::DestinationKey;

const MAX_EXPORTER_COUNT: usize = 4096;
/// With the table's capacity, about 6 MiB.
const MAX_DESTINATION_COUNT: usize = 50_000;
/// In one epoch. The detector keeps each of these records until the next close.
const MAX_DEFERRED_RECORD_COUNT: usize = 50_000;
/// Datagrams after a shorter silence belong to the same flush.
const MIN_SILENCE_MILLIS: u64 = 1500;
/// The most by which the time between two flushes differs from the period.
const MAX_JITTER_MILLIS: u64 = 1000;
/// The period is measured from this many gaps, so that it follows a small change.
const MAX_GAP_COUNT: usize = 8;
/// An exporter's gaps are forgotten after a silence of this many epochs.
const MAX_SILENCE_EPOCHS: u64 = 4;
/// A period that exceeds a divisor of the epoch by at most this part of it counts as that divisor.
const DIVISOR_TOLERANCE: f64 = 0.04;

/// The latest flushes of an exporter.
struct FlushSeries {
    last_flush_millis: u64,
    last_arrival_millis: u64,
    /// The times between the flushes, oldest first.
    gaps_millis: Vec<u64>,
    /// The result of [`measure_period`] for `gaps_millis`.
    period_millis: Option<u64>,
    /// Consecutive only within a series.
    flush_index: u64,
}

fn is_within_jitter(first_millis: u64, second_millis: u64) -> bool {
    first_millis.abs_diff(second_millis) <= MAX_JITTER_MILLIS
}

/// Returns the mean of the gaps near the median, if those are two or more, and at least half of all.
/// The others are from late or lost flushes.
fn measure_period(gaps_millis: &[u64]) -> Option<u64> {
    let mut gaps = gaps_millis.to_vec();
    gaps.sort_unstable();
    let median_millis = *gaps.get(gaps.len() / 2)?;
    // Times in whole seconds can make the gaps alternate between the period's two neighbours.
    if gaps.len() == 2 || gaps[gaps.len() - 1] - gaps[0] > 2 * MAX_JITTER_MILLIS {
        gaps.retain(|&millis| is_within_jitter(millis, median_millis));
    }
    (gaps.len() >= 2 && 2 * gaps.len() >= gaps_millis.len())
        .then(|| gaps.iter().sum::<u64>() / gaps.len() as u64)
}

impl FlushSeries {
    fn new(arrival_millis: u64, flush_index: u64) -> Self {
        Self {
            last_flush_millis: arrival_millis,
            last_arrival_millis: arrival_millis,
            gaps_millis: Vec::new(),
            period_millis: None,
            flush_index,
        }
    }

    fn add_arrival(&mut self, millis: u64, epoch_millis: u64) {
        let gap_millis = millis.abs_diff(self.last_flush_millis);
        let is_backward = millis < self.last_flush_millis;
        if gap_millis > epoch_millis * if is_backward { 1 } else { MAX_SILENCE_EPOCHS } {
            *self = Self::new(millis, self.flush_index + 2);
        } else if millis.saturating_sub(self.last_arrival_millis) >= MIN_SILENCE_MILLIS {
            self.add_gap(gap_millis);
            self.last_flush_millis = millis;
            self.flush_index += 1;
        }
        self.last_arrival_millis = millis.max(self.last_arrival_millis);
    }

    fn add_gap(&mut self, gap_millis: u64) {
        let is_outlier = |millis| self.period_millis.is_none_or(|it| !is_within_jitter(it, millis));
        // Two equal outliers show a new period. The gaps on either side of a late flush differ.
        let is_new_period = self.gaps_millis.last().is_some_and(|&last_millis| {
            is_within_jitter(last_millis, gap_millis)
                && is_outlier(last_millis)
                && is_outlier(gap_millis)
        });
        let retained_count = if is_new_period { 1 } else { MAX_GAP_COUNT - 1 };
        self.gaps_millis.drain(..self.gaps_millis.len().saturating_sub(retained_count));
        self.gaps_millis.push(gap_millis);
        self.period_millis = measure_period(&self.gaps_millis);
    }

    /// Returns the period, if it has been measured and the latest arrival is part of a flush.
    fn find_period(&self, epoch_millis: u64) -> Option<u64> {
        // Longer periods leave enough epochs empty for `crate::bursts`.
        let max_period_millis =
            (epoch_millis + epoch_millis / 2).saturating_sub(MAX_JITTER_MILLIS / 2);
        let period_millis = self.period_millis.filter(|&millis| {
            millis <= max_period_millis
                && self.last_arrival_millis - self.last_flush_millis < millis
        })?;
        let count = (epoch_millis as f64 * (1.0 + DIVISOR_TOLERANCE)) as u64 / period_millis;
        Some(epoch_millis.checked_div(count).map_or(period_millis, |it| it.min(period_millis)))
    }
}

#[derive(Clone, Copy)]
struct PeriodicFlush {
    exporter: Option<ExporterId>,
    index: u64,
    period_millis: u64,
    epoch_millis: u64,
}

/// One destination's part of the latest flush that had any.
#[derive(Clone, Copy, Default)]
struct FlushTotal {
    flush_index: u64,
    epoch_number: u64,
    /// The time that counts in that epoch or, beyond the epoch's length, in the next one.
    counted_millis: u64,
    packets: u64,
    /// Those of the directly preceding flush.
    previous_packets: u64,
}

impl FlushTotal {
    /// Returns the time that has been deferred to epoch `epoch_number`, or already counts in it.
    fn get_carried_millis(&self, epoch_number: u64, epoch_millis: u64) -> u64 {
        let steady_fraction = (self.previous_packets as f64 / self.packets as f64).min(1.0);
        let elapsed_epochs = epoch_number.wrapping_sub(self.epoch_number);
        remove_undeferred_time(self.counted_millis, epoch_millis, steady_fraction)
            .saturating_sub(elapsed_epochs.saturating_mul(epoch_millis))
    }
}

/// Returns `counted_millis`, of whose excess over `epoch_millis` only `steady_fraction` was deferred.
pub fn remove_undeferred_time(counted_millis: u64, epoch_millis: u64, steady_fraction: f64) -> u64 {
    let excess_millis = counted_millis.saturating_sub(epoch_millis);
    counted_millis - ((1.0 - steady_fraction) * excess_millis as f64) as u64
}

#[derive(Default)]
pub struct FlushPeriods {
    exporters: HashMap<Option<ExporterId>, FlushSeries>,
    totals: HashMap<(Option<ExporterId>, bool, DestinationKey), FlushTotal>,
    /// That of the following records.
    flush: Option<PeriodicFlush>,
    epoch_number: u64,
    deferred_record_count: usize,
}

impl FlushPeriods {
    /// States when the following records of `exporter` arrived, if that is known.
    pub fn set_arrival(
        &mut self,
        exporter: Option<ExporterId>,
        arrival_millis: Option<u64>,
        (epoch, epoch_millis): (Epoch, u64),
    ) {
        self.flush = None;
        let Some(millis) = arrival_millis else { return };
        if std::mem::replace(&mut self.epoch_number, epoch.0) != epoch.0 {
            self.deferred_record_count = 0;
            self.totals.retain(|_, total| total.epoch_number.abs_diff(epoch.0) <= 2);
            let max_silence_millis = MAX_SILENCE_EPOCHS * epoch_millis;
            self.exporters
                .retain(|_, it| it.last_arrival_millis.abs_diff(millis) <= max_silence_millis);
        }
        if self.exporters.len() < MAX_EXPORTER_COUNT || self.exporters.contains_key(&exporter) {
            let series = self.exporters.entry(exporter).or_insert(FlushSeries::new(millis, 0));
            series.add_arrival(millis, epoch_millis);
            self.flush = series.find_period(epoch_millis).map(|period_millis| PeriodicFlush {
                exporter,
                index: series.flush_index,
                period_millis,
                epoch_millis,
            });
        }
    }

    /// A record that is longer than an epoch already counts at its mean rate.
    #[inline(always)]
    pub fn applies_to_duration(&self, duration_millis: u32) -> bool {
        self.flush.as_ref().is_some_and(|flush| u64::from(duration_millis) <= flush.epoch_millis)
    }

    /// Returns the fraction of a record's estimated `packets` that counts in the next epoch, if any.
    #[inline(never)]
    pub fn add_record(&mut self, is_ipv6: bool, key: DestinationKey, packets: u64) -> Option<f64> {
        let PeriodicFlush { exporter, index, period_millis, epoch_millis } = self.flush?;
        let (key, epoch_number) = ((exporter, is_ipv6, key), self.epoch_number);
        if self.totals.len() >= MAX_DESTINATION_COUNT && !self.totals.contains_key(&key) {
            return None;
        }
        let total = self.totals.entry(key).or_default();
        if total.flush_index != index {
            let previous =
                Some(*total).filter(|it| it.flush_index + 1 == index).unwrap_or_default();
            let carried_millis = previous.get_carried_millis(epoch_number, epoch_millis);
            // The next epoch takes no more than its own length.
            let max_carried_millis = epoch_millis + epoch_millis.saturating_sub(period_millis);
            *total = FlushTotal {
                flush_index: index,
                epoch_number,
                counted_millis: carried_millis.min(max_carried_millis) + period_millis,
                packets: 0,
                previous_packets: previous.packets,
            };
        } else if total.epoch_number != epoch_number {
            // The flush spans a close, and its remainder counts in the new epoch.
            let remaining_fraction =
                (1.0 - total.packets as f64 / total.previous_packets as f64).max(0.0);
            let deferred_millis =
                total.get_carried_millis(epoch_number, epoch_millis).min(period_millis);
            let remaining_millis = remaining_fraction * (period_millis - deferred_millis) as f64;
            (total.epoch_number, total.counted_millis) =
                (epoch_number, deferred_millis + remaining_millis as u64);
        }
        // A rise counts at once, so that no flood is found later or split between epochs.
        let steady_packets = total.previous_packets.saturating_sub(total.packets).min(packets);
        total.packets = total.packets.saturating_add(packets);
        let excess_millis = total.counted_millis.saturating_sub(epoch_millis).min(period_millis);
        if steady_packets == 0
            || excess_millis == 0
            || self.deferred_record_count >= MAX_DEFERRED_RECORD_COUNT
        {
            return None;
        }
        self.deferred_record_count += 1;
        Some(steady_packets as f64 / packets as f64 * excess_millis as f64 / period_millis as f64)
    }
}
