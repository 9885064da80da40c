//! Compares the blocklist with the member's own reports.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use sodalis_history::ListValue;
use sodalis_protocol::Epoch;

use super::MaterializedViews;
use crate::metrics::add_metric;

/// A report is read this fraction of an epoch after its close. Even at a low priority, that would
/// take the sketch's caches, its written pages, and half of a core with two hardware threads.
const REPORT_DELAY_DIVISOR: u32 = 16;

pub struct ValueMeter {
    pub value: Mutex<ListValue>,
    unreported_gauge: Gauge,
    listed_first_gauge: Gauge,
}

impl ValueMeter {
    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("blocklist");
        Self {
            value: Mutex::default(),
            unreported_gauge: add_metric(
                registry,
                "unreported_entries",
                "Entries that this member never reported",
            ),
            listed_first_gauge: add_metric(
                registry,
                "listed_first_entries",
                "Entries listed before this member reported them",
            ),
        }
    }
}

impl MaterializedViews {
    pub(super) async fn measure_value(&self) -> Infallible {
        let (host, store) = (&self.gateway.host, self.store.clone());
        let epoch_seconds = self.gateway.get_consortium().get_latest().timing.epoch_seconds;
        let retained_count = self.gateway.retention.as_secs() / epoch_seconds;
        let (mut reports, mut versions) =
            (self.intake.watch_reports(), self.blocklist.follow_versions());
        let mut own_reports = self
            .retry_storage_job("read the member's reports", move || store.read_own_reports())
            .await;
        loop {
            let report = tokio::select! {
                Ok(()) = reports.changed() => reports.borrow_and_update().clone(),
                _ = versions.wait_for_next() => None,
            };
            if report.is_some() {
                tokio::time::sleep(Duration::from_secs(epoch_seconds) / REPORT_DELAY_DIVISOR).await;
            }
            let blocklist = self.blocklist.get_blocklist().unwrap_or_default();
            let update = move || {
                if let Some((epoch, report)) = report
                    && let first_retained_epoch = Epoch(epoch.0.saturating_sub(retained_count))
                    && let Err(error) = own_reports.add_report(epoch, &report, first_retained_epoch)
                {
                    tracing::warn!("{error:#}");
                }
                (own_reports.compute_value(&blocklist, epoch_seconds), own_reports)
            };
            let value;
            (value, own_reports) = host.run_blocking(update).await;
            self.value_meter.unreported_gauge.set(value.unreported_count as i64);
            self.value_meter.listed_first_gauge.set(value.listed_first_count as i64);
            *self.value_meter.value.lock() = value;
        }
    }
}
