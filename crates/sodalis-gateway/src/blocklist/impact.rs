//! How much of the member's own traffic comes from blocked sources. In a dry run, it is the traffic
//! that enforcement would have dropped.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use serde::Serialize;
use sodalis_collector::TrafficTotals;

use super::BlocklistService;
use crate::metrics::add_metric;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_COUNT: usize = 600;

/// Estimates from all flow records, scaled by their sampling intervals.
#[derive(Clone, Copy, Serialize)]
pub struct BlocklistImpact {
    /// The length of the period, which ends now.
    seconds: u64,
    packets: u64,
    bytes: u64,
    /// The part of `packets` whose source had the action `block` when it arrived.
    blocked_packets: u64,
    blocked_bytes: u64,
}

pub(super) struct ImpactMeter {
    samples: Mutex<VecDeque<TrafficTotals>>,
    packets: Counter,
    bytes: Counter,
    blocked_packets: Counter,
    blocked_bytes: Counter,
}

impl ImpactMeter {
    pub fn register_metrics(registry: &mut Registry) -> Self {
        Self {
            samples: Mutex::default(),
            packets: add_metric(registry, "observed_packets", "Estimated packets in all flows"),
            bytes: add_metric(registry, "observed_bytes", "Estimated bytes in all flows"),
            blocked_packets: add_metric(registry, "blocked_packets", "Those of blocked sources"),
            blocked_bytes: add_metric(registry, "blocked_bytes", "Those of blocked sources"),
        }
    }

    fn add_sample(&self, sample: TrafficTotals) {
        self.packets.inc_by(sample.packets);
        self.bytes.inc_by(sample.bytes);
        self.blocked_packets.inc_by(sample.watched_packets);
        self.blocked_bytes.inc_by(sample.watched_bytes);
        let mut samples = self.samples.lock();
        if samples.len() == MAX_SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back(sample);
    }
}

impl BlocklistService {
    pub fn compute_impact(&self) -> BlocklistImpact {
        let (samples, mut totals) = (self.impact.samples.lock(), TrafficTotals::default());
        samples.iter().for_each(|&sample| totals += sample);
        BlocklistImpact {
            seconds: samples.len() as u64 * SAMPLE_INTERVAL.as_secs(),
            packets: totals.packets,
            bytes: totals.bytes,
            blocked_packets: totals.watched_packets,
            blocked_bytes: totals.watched_bytes,
        }
    }

    pub async fn measure_impact(&self) -> Infallible {
        let take_samples = async {
            let mut interval = tokio::time::interval(SAMPLE_INTERVAL);
            loop {
                interval.tick().await;
                self.impact.add_sample(self.intake.take_traffic());
            }
        };
        tokio::select! {
            never = take_samples => never,
            never = self.update_watched_sources() => never,
        }
    }

    async fn update_watched_sources(&self) -> Infallible {
        let mut versions = self.follow_versions();
        loop {
            let (blocklist, intake) = (versions.wait_for_next().await, self.intake.clone());
            let update = move || {
                intake.set_watched_sources(blocklist.list_blocked().map(|it| it.prefix).collect());
            };
            self.gateway.host.run_blocking(update).await;
        }
    }
}
