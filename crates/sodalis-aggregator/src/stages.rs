//! How long each stage of the data plane takes.
//!
//! Durations go to the `sodalis_stage_seconds` histogram, and with their epoch to the log at
//! `RUST_LOG=sodalis_aggregator::stages=debug`.
//!
//! | Subject | Stages |
//! | --- | --- |
//! | Submission | `upload` (from the close to the header), `check`, `accept`; `replicate` in a stall |
//! | Shard | `manifest` (since the close), `load`, `evaluate`, `collect` |
//! | Result | `merge`, `store_body`, `vote`; all within the shards' `collect` |

use std::time::Duration;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use sodalis_protocol::Epoch;
use tokio::time::Instant;

type StageLabel = [(&'static str, &'static str); 1];

#[derive(Clone)]
pub struct StageMetrics(Family<StageLabel, Histogram>);

/// Measures consecutive stages of one submission, shard or result.
pub struct StageTimer {
    metrics: StageMetrics,
    epoch: Epoch,
    subject: String,
    stage_start: Instant,
}

impl StageMetrics {
    pub fn register_metrics(registry: &mut Registry) -> Self {
        let create_histogram: fn() -> Histogram =
            || Histogram::new(exponential_buckets(0.002, 2.0, 14));
        let family = Family::new_with_constructor(create_histogram);
        registry.register("stage_seconds", "Duration of data plane stages", family.clone());
        Self(family)
    }

    pub fn start_timer(&self, epoch: Epoch, subject: impl ToString) -> StageTimer {
        let (metrics, subject) = (self.clone(), subject.to_string());
        StageTimer { metrics, epoch, subject, stage_start: Instant::now() }
    }
}

impl StageTimer {
    /// Records the time since the previous stage, or since the timer started.
    pub fn finish_stage(&mut self, stage: &'static str) {
        let start = std::mem::replace(&mut self.stage_start, Instant::now());
        self.record_stage(stage, self.stage_start - start);
    }

    /// Records a stage that this timer did not measure.
    pub fn record_stage(&self, stage: &'static str, duration: Duration) {
        self.metrics.0.get_or_create(&[("stage", stage)]).observe(duration.as_secs_f64());
        let (epoch, micros) = (self.epoch.0, duration.as_micros());
        tracing::debug!(epoch, subject = self.subject, stage, micros, "finished a stage");
    }
}
