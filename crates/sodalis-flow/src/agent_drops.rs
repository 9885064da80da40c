//! Samples that an overloaded sFlow agent has dropped, for which the remaining ones stand.
//!
//! `drops` may be the total of the whole agent, and some agents do not measure `sample_pool`. So a
//! data source's drops count only as far as its pool confirms them.

use std::net::IpAddr;

use crate::bounded_map::BoundedMap;
use crate::exporter::MAX_PLAUSIBLE_INTERVAL;

/// About 8 MiB.
const MAX_SOURCES: usize = 1 << 16;
/// The share of drops is that of about this many samples, so no single one stands for a burst.
const MEAN_SAMPLE_COUNT: f64 = 256.0;
/// The samples after an overload are of other traffic, so its drops are added only for this long.
const MAX_DELAY_MILLIS: u64 = 1000;
/// Only the drops of two such windows are pending, even if others follow them.
const WINDOW_MILLIS: u64 = MAX_DELAY_MILLIS / 2;
/// Counters that step back may be those of two samplers, so they are ignored for this long.
const DISORDER_MILLIS: u64 = 60_000;
/// With [`MAX_DELAY_MILLIS`], this keeps a steady sender's 10 s below 4 times its usual rate.
const MAX_FACTOR: f64 = 16.0;

/// The agent, the sub-agent, and the type and index of the data source.
pub(crate) type SourceKey = (IpAddr, u32, [u32; 2]);

/// The fields of a flow sample.
#[derive(Clone, Copy)]
pub(crate) struct SamplerState {
    pub sampling_rate: u32,
    pub sample_pool: u32,
    pub drops: u32,
}

struct Source {
    last: SamplerState,
    /// Decaying sums: the received samples, the stated drops, and the samples that the pool implies.
    sums: [f64; 3],
    /// The drops for which no sample stands yet.
    pending_count: f64,
    /// The drops in the previous and in the current window.
    recent_counts: [f64; 2],
    last_unix_millis: u64,
    last_drop_unix_millis: u64,
    disorder_end_unix_millis: u64,
}

impl Source {
    fn new(last: SamplerState, last_unix_millis: u64) -> Self {
        Self {
            last,
            sums: [0.0; 3],
            pending_count: 0.0,
            recent_counts: [0.0; 2],
            last_unix_millis,
            last_drop_unix_millis: 0,
            disorder_end_unix_millis: 0,
        }
    }
}

pub(crate) struct DropTable(BoundedMap<SourceKey, Source>);

impl DropTable {
    pub fn new() -> Self {
        Self(BoundedMap::new(MAX_SOURCES))
    }

    /// Returns the number of packets for which the sample with the state `new` stands.
    pub fn correct_interval(&mut self, key: SourceKey, new: SamplerState, unix_millis: u64) -> u32 {
        let rate = new.sampling_rate;
        if !(1..MAX_PLAUSIBLE_INTERVAL).contains(&rate) {
            return rate;
        }
        let Some(source) = self.0.get_mut(&key) else {
            self.0.insert_entry(key, Source::new(new, unix_millis));
            return rate;
        };
        let last = std::mem::replace(&mut source.last, new);
        let last_millis = std::mem::replace(&mut source.last_unix_millis, unix_millis);
        let [drop_count, packet_count] =
            [(new.drops, last.drops), (new.sample_pool, last.sample_pool)]
                .map(|(new, last)| f64::from(new.wrapping_sub(last) as i32));
        if drop_count < 0.0 || packet_count < 0.0 || rate != last.sampling_rate {
            // The agent was restarted or reconfigured, or datagrams were reordered.
            *source = Source::new(new, unix_millis);
            source.disorder_end_unix_millis = unix_millis.saturating_add(DISORDER_MILLIS);
        }
        if unix_millis < source.disorder_end_unix_millis {
            return rate;
        }
        // After a gap, such as an outage of the path, only the last part of its drops is recent.
        let gap_millis = unix_millis.abs_diff(last_millis).max(MAX_DELAY_MILLIS);
        let drop_count = drop_count * MAX_DELAY_MILLIS as f64 / gap_millis as f64;
        let [previous_count, current_count] =
            match (unix_millis / WINDOW_MILLIS).abs_diff(last_millis / WINDOW_MILLIS) {
                0 => source.recent_counts,
                1 => [source.recent_counts[1], 0.0],
                _ => [0.0; 2],
            };
        source.recent_counts = [previous_count, current_count + drop_count];
        source.pending_count = source.pending_count.min(previous_count + current_count);
        let increments = [1.0, drop_count, packet_count / f64::from(rate)];
        for (sum, increment) in source.sums.iter_mut().zip(increments) {
            *sum += increment - *sum / MEAN_SAMPLE_COUNT;
        }
        if unix_millis.abs_diff(source.last_drop_unix_millis) > MAX_DELAY_MILLIS {
            source.pending_count = 0.0;
        }
        if drop_count > 0.0 {
            source.pending_count += drop_count;
            source.last_drop_unix_millis = unix_millis;
        }
        let [received, dropped, implied] = source.sums;
        let factor = (implied.min(received + dropped) / received).clamp(1.0, MAX_FACTOR);
        let added_count = source.pending_count.min(factor - 1.0);
        source.pending_count -= added_count;
        ((f64::from(rate) * (1.0 + added_count)).round() as u32).min(MAX_PLAUSIBLE_INTERVAL)
    }
}
