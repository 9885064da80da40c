//! The outcome of each output's last update, for the status and the metrics.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use jiff::Timestamp;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Serialize;
use sodalis_blocklist::{BlocklistSummary, Format, OutputSettings};

use crate::metrics::add_metric;

#[derive(Clone, Debug, Default, Serialize)]
pub struct OutputHealth {
    format: Format,
    path: PathBuf,
    /// The time of the last successful update, and the list that it wrote.
    updated: Option<Timestamp>,
    blocklist: Option<BlocklistSummary>,
    /// Why the last update failed.
    error: Option<String>,
}

pub struct OutputMonitor {
    /// In the order of the configuration.
    outputs: Mutex<Vec<OutputHealth>>,
    failed_update_count: Counter,
    /// By an output's position in the configuration, from 1.
    failing_gauges: Family<[(&'static str, usize); 1], Gauge>,
}

impl OutputMonitor {
    pub fn new(outputs: &[OutputSettings], registry: &mut Registry) -> Self {
        let monitor = Self {
            outputs: Mutex::default(),
            failed_update_count: add_metric(registry, "failed_updates", "Failed output updates"),
            failing_gauges: add_metric(
                registry,
                "output_failing",
                "Whether an output's last update failed",
            ),
        };
        monitor.set_outputs(outputs);
        monitor
    }

    pub fn list_health(&self) -> Vec<OutputHealth> {
        self.outputs.lock().clone()
    }

    /// An output keeps its health for as long as it keeps its path.
    pub fn set_outputs(&self, settings: &[OutputSettings]) {
        let mut outputs = self.outputs.lock();
        for index in settings.len()..outputs.len() {
            self.failing_gauges.remove(&[("output", index + 1)]);
        }
        let mut old = BTreeMap::from_iter(outputs.drain(..).map(|it| (it.path.clone(), it)));
        for (index, OutputSettings { format, path, .. }) in settings.iter().enumerate() {
            let health = old.remove(path).unwrap_or_default();
            self.set_gauge(index, &health);
            outputs.push(OutputHealth { format: *format, path: path.clone(), ..health });
        }
    }

    pub fn record_update(
        &self,
        path: &Path,
        result: anyhow::Result<BlocklistSummary>,
        now: Timestamp,
    ) {
        let error = result.as_ref().err().map(|error| format!("{error:#}"));
        if error.is_some() {
            tracing::error!(path = path.display().to_string(), error, "blocklist update failed");
            self.failed_update_count.inc();
        }
        let mut outputs = self.outputs.lock();
        if let Some((index, health)) = outputs.iter_mut().enumerate().find(|it| it.1.path == path) {
            health.error = error;
            if let Ok(summary) = result {
                (health.updated, health.blocklist) = (Some(now), Some(summary));
            }
            self.set_gauge(index, health);
        }
    }

    fn set_gauge(&self, index: usize, health: &OutputHealth) {
        self.failing_gauges
            .get_or_create(&[("output", index + 1)])
            .set(health.error.is_some().into());
    }
}
