//! The gateway's metrics. They describe the member's traffic, so they stay with the member.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry};
use sodalis_protocol::Gap;
use sodalis_protocol::GroupId;
use sodalis_protocol::ledger::Status;
use sodalis_sketch::Overflow;
use sodalis_submitter::{SubmissionRecord, SubmissionState};

type Label = [(&'static str, String); 1];

const SECONDS_BUCKETS: [f64; 15] =
    [0.025, 0.05, 0.075, 0.1, 0.2, 0.35, 0.5, 0.75, 1.0, 1.5, 2.0, 3.0, 6.0, 12.0, 30.0];

#[derive(Clone)]
pub(super) struct Metrics {
    submissions: Family<Label, Counter>,
    results: Family<Label, Counter>,
    group_reachable: Family<Label, Gauge>,
    dropped_votes: Counter,
    dropped_rows: Counter,
    pub late_sketches: Counter,
    pub abstentions: Counter,
    partial_submissions: Counter,
    incomplete_submissions: Counter,
    problems: Family<Label, Gauge>,
    pub first_shard_ready_seconds: Histogram,
    pub outbox_errors: Counter,
    pub damaged_files: Counter,
    pub alarms: Gauge,
    pub sketch_ready_seconds: Histogram,
    pub result_latency_seconds: Histogram,
    pub last_result_timestamp_seconds: Gauge,
    pub missing_bodies: Gauge,
    pub clock_skew_seconds: Gauge<f64, AtomicU64>,
}

/// Registers a metric at its default value, and returns a handle to it.
pub(super) fn add_metric<M: Metric + Clone + Default>(
    registry: &mut Registry,
    name: &str,
    help: &str,
) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

fn add_histogram(registry: &mut Registry, name: &str, help: &str) -> Histogram {
    let histogram = Histogram::new(SECONDS_BUCKETS);
    registry.register(name, help, histogram.clone());
    histogram
}

impl Metrics {
    pub fn register_metrics(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("gateway");
        let metrics = Self {
            submissions: add_metric(registry, "submissions", "Submissions by their final state"),
            results: add_metric(registry, "results", "Verified results by status"),
            group_reachable: add_metric(registry, "group_reachable", "Whether a group answers"),
            dropped_votes: add_metric(registry, "dropped_votes", "Votes over a sketch's capacity"),
            dropped_rows: add_metric(registry, "dropped_rows", "Rows over a sketch's capacity"),
            late_sketches: add_metric(registry, "late_sketches", "Sketches that missed a slot"),
            abstentions: add_metric(registry, "abstentions", "Epochs without a submission"),
            partial_submissions: add_metric(
                registry,
                "partial_submissions",
                "Submissions that lack records because of a start or an outage",
            ),
            incomplete_submissions: add_metric(
                registry,
                "incomplete_submissions",
                "Submissions that lack votes because the traffic exceeded a limit",
            ),
            problems: add_metric(registry, "problem", "Whether a problem of this kind exists"),
            first_shard_ready_seconds: add_histogram(
                registry,
                "first_shard_ready_seconds",
                "Time from an epoch's close to the shares of its first shard",
            ),
            outbox_errors: add_metric(registry, "outbox_errors", "Failed writes to the outbox"),
            damaged_files: add_metric(registry, "damaged_files", "Records and alarms set aside"),
            alarms: add_metric(registry, "alarms", "Entries that contradict signed receipts"),
            sketch_ready_seconds: add_histogram(
                registry,
                "sketch_ready_seconds",
                "Time from an epoch's close to its signed submission",
            ),
            result_latency_seconds: add_histogram(
                registry,
                "result_latency_seconds",
                "Time from an epoch's close to its verified result",
            ),
            last_result_timestamp_seconds: add_metric(
                registry,
                "last_result_timestamp_seconds",
                "The close of the newest epoch in the ledger",
            ),
            missing_bodies: add_metric(registry, "missing_bodies", "Results not yet downloaded"),
            clock_skew_seconds: add_metric(
                registry,
                "clock_skew_seconds",
                "The wall clock minus consortium time",
            ),
        };
        // Without a sample of 0, Prometheus's `increase` misses the first increments of a series.
        for status in [Status::Published, Status::Withheld, Status::Failed] {
            metrics.get_result_counter(status);
        }
        for state in [
            SubmissionState::Pending,
            SubmissionState::Secured,
            SubmissionState::Acknowledged,
            SubmissionState::Refused,
        ] {
            metrics.get_submission_counter(state);
        }
        metrics
    }

    fn get_submission_counter(&self, state: SubmissionState) -> Counter {
        self.submissions.get_or_create_owned(&[("state", format!("{state:?}").to_lowercase())])
    }

    fn get_result_counter(&self, status: Status) -> Counter {
        self.results.get_or_create_owned(&[("status", status.to_string())])
    }

    pub fn count_submission(&self, state: SubmissionState) {
        self.get_submission_counter(state).inc();
    }

    pub fn count_result(&self, status: Status) {
        self.get_result_counter(status).inc();
    }

    pub fn set_group_reachable(&self, group: GroupId, is_reachable: bool) {
        self.group_reachable
            .get_or_create(&[("group", group.to_string())])
            .set(is_reachable.into());
    }

    pub fn remove_group(&self, group: GroupId) {
        self.group_reachable.remove(&[("group", group.to_string())]);
    }

    pub fn set_problem(&self, kind: &str, exists: bool) {
        self.problems.get_or_create(&[("kind", kind.to_owned())]).set(exists.into());
    }

    pub fn record_losses(&self, record: &SubmissionRecord, overflow: &Overflow) {
        let mut causes = record.losses.iter().map(|loss| loss.cause);
        self.partial_submissions
            .inc_by(causes.clone().any(|c| c.get_gap() == Some(Gap::Epoch)).into());
        self.incomplete_submissions.inc_by(causes.any(|c| c.depends_on_traffic()).into());
        self.dropped_votes.inc_by(overflow.dropped_vote_count as u64);
        self.dropped_rows.inc_by(overflow.dropped_row_count as u64);
    }
}
