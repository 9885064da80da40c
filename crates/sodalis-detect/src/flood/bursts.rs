//! Averaging the traffic that arrives in recurring bursts, from an exporter that flushes its cache
//! periodically. [`crate::flushes`] tells which traffic that is.

use std::collections::VecDeque;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::flood::destinations::{DestinationKey, Packets};
use crate::flood::feeds::MAX_EXPORT_INTERVAL_SECONDS;
use crate::settings::{Rules, Structure};

/// A burst can straddle the end of an epoch.
pub const MAX_BURST_EPOCHS: usize = 2;
/// The bursts of several exporters can follow each other. Traffic that lasts longer is sustained.
pub const MAX_CONSECUTIVE_BURST_EPOCHS: usize = 3;
/// An epoch between two bursts has less than this part of the later one's excess.
const MAX_IDLE_FRACTION: f64 = 1.0 / 4.0;
/// The earlier burst has at least this part of it.
const MIN_BURST_FRACTION: f64 = 1.0 / 2.0;

/// The mean of the epochs since the previous burst, or one epoch that is no recurring burst.
#[derive(Clone, Copy)]
pub struct Period {
    pub mean_packets: Packets,
    pub epoch_count: u32,
}

/// The latest totals, newest first, of the destinations and regions that have surged recently.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BurstHistory(HashMap<DestinationKey, Totals>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Totals {
    packets: VecDeque<Packets>,
    epochs_since_surge: usize,
}

pub fn count_max_period_epochs(rules: &Rules) -> usize {
    MAX_EXPORT_INTERVAL_SECONDS.div_ceil(rules.epoch_seconds) as usize + MAX_BURST_EPOCHS
}

impl BurstHistory {
    /// Returns the period that ends with the `packets` of the open epoch. `noise_factor` scales the
    /// limits, so that they do not measure the ordinary traffic's variance.
    pub fn find_period(
        &self,
        key: DestinationKey,
        packets: Packets,
        baseline_packets: f64,
        noise_factor: f64,
        rules: &Rules,
    ) -> Period {
        let find_recurrence = |Totals { packets: history, .. }: &Totals| {
            let excess = (packets.sum_all() - baseline_packets) * noise_factor;
            let excesses = history.iter().map(|packets| packets.sum_all() - baseline_packets);
            let idle_index = excesses
                .clone()
                .take(MAX_BURST_EPOCHS)
                .position(|it| it < MAX_IDLE_FRACTION * excess)?;
            let is_burst = |it: f64| it >= MIN_BURST_FRACTION * excess;
            let candidates = excesses.clone().take(count_max_period_epochs(rules));
            let burst_index = idle_index + candidates.skip(idle_index).position(is_burst)?;
            let burst_length = excesses.skip(burst_index).take_while(|&it| is_burst(it)).count();
            if burst_length > MAX_CONSECUTIVE_BURST_EPOCHS {
                return None;
            }
            let sum = history.range(..burst_index).fold(packets, |sum, &it| sum.add_packets(it));
            let epoch_count = burst_index as u32 + 1;
            Some(Period { mean_packets: sum.scale_by(1.0 / f64::from(epoch_count)), epoch_count })
        };
        let history = self.0.get(&key).filter(|_| packets.sum_all() > baseline_packets);
        history
            .and_then(find_recurrence)
            .unwrap_or(Period { mean_packets: packets, epoch_count: 1 })
    }

    /// Adds an epoch in which `surging_keys` exceeded their baselines.
    pub fn add_epoch(
        &mut self,
        surging_keys: impl Iterator<Item = DestinationKey>,
        get_packets: impl Fn(DestinationKey) -> Packets,
        rules: &Rules,
    ) {
        let max_period_epochs = count_max_period_epochs(rules);
        let max_length = max_period_epochs + MAX_CONSECUTIVE_BURST_EPOCHS;
        let max_key_count =
            rules.get_budget_bytes(Structure::Peers) / (max_length * size_of::<Packets>());
        for key in surging_keys {
            if self.0.len() < max_key_count || self.0.contains_key(&key) {
                self.0.entry(key).or_default().epochs_since_surge = 0;
            }
        }
        self.0.retain(|&key, totals| {
            totals.packets.truncate(max_length - 1);
            totals.packets.push_front(get_packets(key));
            totals.epochs_since_surge += 1;
            totals.epochs_since_surge <= max_period_epochs
        });
    }
}
