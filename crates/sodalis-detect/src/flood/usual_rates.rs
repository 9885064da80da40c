//! The rate at which each sender ordinarily sends to the member.

use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;

use super::buckets::Span;
use super::classify::Purpose;
use super::destinations::Surges;
use super::rate_table::RateTable;
use super::row::{FloodRow, FlowKind, compute_mean_packets};
use super::senders::PacketMix;
use crate::address::AddressFamily;
use crate::secret::NoiseKey;
use crate::settings::Rules;

/// A usual rate is forgotten this many times more slowly than it is learned: with a time constant
/// of two days by default. It therefore outlasts a night or an outage.
const MEMORY_TIME_CONSTANTS: f32 = 576.0;
/// The time constants for which a new sender learns nothing from a surge. The senders of a daily
/// rise were there before it, and those of a growing flood come with it.
const PROBATION_TIME_CONSTANTS: u32 = 2;
/// A sender with this many times as much traffic outside surges merely has their target among its clients.
const MIN_ORDINARY_FACTOR: f32 = 7.0;
/// This is added to [`UsualRate::first_epoch`] while all of a sender's rows are those of [`is_probe_like`].
const PROBER_EPOCH_OFFSET: u32 = 1 << 31;

#[derive(Clone, Copy, Default)]
#[repr(C, packed)]
pub struct UsualRate {
    /// The estimated packets of the sender's busy epochs, as of `last_epoch`.
    pub packets: f32,
    /// Both are the low bits of an epoch number.
    pub first_epoch: u32,
    pub last_epoch: u32,
    /// Whether all of it is from a warm-up, which may have seen the start of a flood.
    pub is_provisional: bool,
    /// Whether its connections have carried data in any epoch.
    pub has_carried_data: bool,
    /// Whether it has sent a row of [`is_datagram_answer`] in any epoch.
    pub has_answered: bool,
    /// The samples that it has learned from in `last_epoch`. A full table of rows teaches an epoch in parts.
    pub epoch_samples: u8,
}

/// What the member knows about a sender.
#[derive(Clone, Copy, Default)]
pub struct History {
    /// The usual packets in an epoch, or 0 for an unknown sender.
    pub packets: f32,
    /// Whether it has a usual rate, and has sent more than probes since a time constant ago.
    pub is_established: bool,
    pub has_carried_data: bool,
    /// Whether `packets` is only the highest rate that the table may have dropped for it.
    pub is_upper_bound: bool,
}

impl UsualRate {
    pub fn get_packets(&self, epoch: Epoch, rules: &Rules) -> f32 {
        let age = (epoch.0 as u32).abs_diff(self.last_epoch) as f32;
        self.packets * (-age / (MEMORY_TIME_CONSTANTS * rules.baseline_epochs as f32)).exp()
    }
}

/// Returns whether a scanning bot would send `row` too, so that it shows no use of the member's services.
fn is_probe_like<F: AddressFamily>(row: &FloodRow<F>) -> bool {
    row.purpose == Purpose::Control || row.has_unused_destination()
}

/// Returns whether `row` is a server's answer in another protocol than TCP.
fn is_datagram_answer<F: AddressFamily>(row: &FloodRow<F>) -> bool {
    matches!(row.purpose, Purpose::Amplified | Purpose::Answer | Purpose::Lookup)
        && row.flow_kind != FlowKind::Tcp
}

/// The usual rates of prefixes of one length.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct UsualRates<F: AddressFamily>(RateTable<F>);

/// The epoch from which rates are learned.
#[derive(Clone, Copy)]
pub struct LearningContext<'a> {
    pub epoch: Epoch,
    pub surges: &'a Surges,
    pub noise_key: &'a NoiseKey,
    pub rules: &'a Rules,
}

impl<F: AddressFamily> UsualRates<F> {
    /// Returns the history of the prefix at `index`, which has sent `rows`. If those are `is_initial`, what the
    /// warm-up has learned does not count.
    pub fn get_history(
        &self,
        index: u64,
        rows: &[FloodRow<F>],
        is_initial: bool,
        epoch: Epoch,
        rules: &Rules,
    ) -> History {
        let rate = self.0.get_rate(index).filter(|rate| !(is_initial && rate.is_provisional));
        let history = rate.map_or_else(History::default, |rate| History {
            packets: rate.get_packets(epoch, rules),
            is_established: rate.packets > 0.0
                && (rules.baseline_epochs..PROBER_EPOCH_OFFSET)
                    .contains(&(epoch.0 as u32).wrapping_sub(rate.first_epoch)),
            has_carried_data: rate.has_carried_data,
            is_upper_bound: false,
        });
        let bound = self.0.get_bound(rows.iter().any(is_datagram_answer)).get_packets(epoch, rules);
        History {
            packets: history.packets.max(bound),
            is_upper_bound: bound > history.packets,
            ..history
        }
    }

    pub fn contains_prefix(&self, index: u64) -> bool {
        self.0.get_rate(index).is_some()
    }

    /// Raises the rate of the prefix at `index` towards that of its `rows` of the closed epoch, or to
    /// that rate at once if they belong to a warm-up. A flooder that `has_vote` loses its usual rate.
    ///
    /// An epoch's calls must be in ascending order of `index`, and take effect with [`Self::finish_epoch`].
    pub fn learn_rows<'a>(
        &mut self,
        index: u64,
        rows: impl Iterator<Item = &'a FloodRow<F>> + Clone,
        has_vote: bool,
        LearningContext { epoch, surges, rules, .. }: LearningContext,
    ) {
        let Some(span) = rows.clone().map(FloodRow::get_span).reduce(Span::extend_to) else {
            return;
        };
        let [mut ordinary_packets, mut surging_packets] = [0.0; 2];
        for row in rows.clone() {
            let key = row.get_key();
            if surges.covers_row(row)
                && [key, key.to_region::<F>()].iter().any(|it| surges.by_key.contains_key(it))
            {
                surging_packets += row.estimated_packets;
            } else if !row.has_unused_destination() {
                ordinary_packets += row.estimated_packets;
            }
        }
        let is_surging = surging_packets * MIN_ORDINARY_FACTOR > ordinary_packets;
        if has_vote && (is_surging || surging_packets == 0.0) {
            return self.0.queue_update(index, None);
        }
        let now = epoch.0 as u32;
        let first_epoch = now.wrapping_add(PROBER_EPOCH_OFFSET);
        let new_rate = UsualRate { first_epoch, is_provisional: true, ..UsualRate::default() };
        let mut rate = self.0.get_rate(index).unwrap_or(new_rate);
        let samples: f32 = rows.clone().map(|row| row.samples).sum();
        let earlier_samples = if rate.last_epoch == now { rate.epoch_samples } else { 0 };
        rate.epoch_samples = earlier_samples.saturating_add(samples as u8);
        let added_packets = compute_mean_packets(rows.clone());
        let earlier_packets = added_packets * f32::from(earlier_samples) / samples;
        let packets = earlier_packets + added_packets;
        let mut age = now.wrapping_sub(rate.first_epoch);
        if age >= PROBER_EPOCH_OFFSET && !rows.clone().all(is_probe_like) {
            (rate.first_epoch, age) = (now, 0);
        }
        rate.has_answered |= rows.clone().any(is_datagram_answer);
        let probation_epochs = PROBATION_TIME_CONSTANTS.saturating_mul(rules.baseline_epochs);
        let is_initial = rows.clone().any(FloodRow::is_initial);
        rate.is_provisional &= is_initial;
        let weight = if is_initial {
            rate.first_epoch =
                now.wrapping_sub(probation_epochs).wrapping_add(age & PROBER_EPOCH_OFFSET);
            1.0
        } else if age % PROBER_EPOCH_OFFSET < probation_epochs && is_surging {
            0.0
        } else {
            (span.count_epochs() / rules.baseline_epochs as f32).min(1.0)
        };
        let mut usual_packets = rate.get_packets(epoch, rules);
        // If rates are dropped faster than they are learned, a steady sender must not start from 0 each time.
        let bound = self.0.get_bound(rate.has_answered);
        if weight > 0.0 && now.wrapping_sub(bound.last_epoch) <= rules.baseline_epochs / 4 {
            usual_packets = usual_packets.max(bound.packets.min(packets));
        }
        rate.packets =
            usual_packets + weight * (packets - usual_packets.max(earlier_packets)).max(0.0);
        rate.has_carried_data = rate.has_carried_data || PacketMix::from_rows(rows).carries_data;
        rate.last_epoch = now;
        self.0.queue_update(index, Some(rate));
    }

    /// Applies what the epoch has taught, within `max_bytes`. Returns the number of dropped rates.
    pub fn finish_epoch(&mut self, max_bytes: usize, context: LearningContext) -> usize {
        self.0.apply_updates(max_bytes / RateTable::<F>::ENTRY_BYTES, context)
    }
}
