//! A moving estimate of a latency, as in RFC 6298 but with weights for sparse samples.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub(crate) struct LatencyEstimate {
    mean: Duration,
    deviation: Duration,
}

impl LatencyEstimate {
    pub fn add_sample(previous: Option<Self>, sample: Duration) -> Self {
        previous.map_or(Self { mean: sample, deviation: sample / 4 }, |Self { mean, deviation }| {
            Self {
                mean: (mean * 3 + sample) / 4,
                deviation: (deviation * 3 + mean.abs_diff(sample)) / 4,
            }
        })
    }

    pub fn get_mean(self) -> Duration {
        self.mean
    }

    /// Returns a latency that few samples exceed.
    pub fn get_upper_bound(self) -> Duration {
        self.mean + self.deviation * 4
    }
}
