//! Compares the blocklist with the member's own reports.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use sodalis_history::{ListValue, OwnReports};
use sodalis_protocol::Epoch;
use sodalis_sketch::Report;

use super::MaterializedViews;
use crate::metrics::add_metric;

/// A report is read this fraction of an epoch after its close. Even at a low priority, that would
/// take the sketch's caches, its written pages, and half of a core with two hardware threads.
const REPORT_DELAY_DIVISOR: u32 = 16;
/// A disk that hangs must not prevent an exit.
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct ValueMeter {
    pub value: Mutex<ListValue>,
    own_reports: OnceLock<Arc<Mutex<OwnReports>>>,
    unreported_gauge: Gauge,
    listed_first_gauge: Gauge,
}

impl ValueMeter {
    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("blocklist");
        Self {
            value: Mutex::default(),
            own_reports: OnceLock::new(),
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
        let (mut reports, mut versions) =
            (self.intake.watch_reports(), self.blocklist.follow_versions());
        let read = move || store.read_own_reports();
        let own_reports = self.retry_storage_job("read the member's reports", read).await;
        let own_reports = self.value_meter.own_reports.get_or_init(|| Arc::new(own_reports.into()));
        loop {
            let report = tokio::select! {
                Ok(()) = reports.changed() => reports.borrow_and_update().clone(),
                _ = versions.wait_for_next() => None,
            };
            if report.is_some() {
                tokio::time::sleep(Duration::from_secs(epoch_seconds) / REPORT_DELAY_DIVISOR).await;
            }
            let blocklist = self.blocklist.get_blocklist().unwrap_or_default();
            let (own_reports, add_report) = (own_reports.clone(), self.create_report_job(report));
            let update = move || {
                let own_reports = &mut *own_reports.lock();
                add_report(own_reports);
                own_reports.compute_value(&blocklist, epoch_seconds)
            };
            let value = host.run_blocking(update).await;
            self.value_meter.unreported_gauge.set(value.unreported_count as i64);
            self.value_meter.listed_first_gauge.set(value.listed_first_count as i64);
            *self.value_meter.value.lock() = value;
        }
    }

    /// Stores the member's reports before an exit, including one that [`Self::measure_value`] has not read.
    pub(super) async fn save_own_reports(&self) {
        let Some(own_reports) = self.value_meter.own_reports.get().cloned() else { return };
        let add_report = self.create_report_job(self.intake.watch_reports().borrow().clone());
        let save = self.gateway.host.run_blocking(move || {
            let own_reports = &mut *own_reports.lock();
            add_report(own_reports);
            own_reports.save_rows()
        });
        match tokio::time::timeout(SAVE_TIMEOUT, save).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => tracing::warn!("{error:#}"),
            Err(_) => tracing::warn!("cannot save the member's reports within {SAVE_TIMEOUT:?}"),
        }
    }

    /// Returns the blocking job that adds `report`. Adding one twice changes nothing.
    fn create_report_job(
        &self,
        report: Option<(Epoch, Arc<Report>)>,
    ) -> impl FnOnce(&mut OwnReports) + use<> {
        let epoch_seconds = self.gateway.get_consortium().get_latest().timing.epoch_seconds;
        let retained_count = self.gateway.retention.as_secs() / epoch_seconds;
        move |own_reports| {
            if let Some((epoch, report)) = report
                && let first_retained_epoch = Epoch(epoch.0.saturating_sub(retained_count))
                && let Err(error) = own_reports.add_report(epoch, &report, first_retained_epoch)
            {
                tracing::warn!("{error:#}");
            }
        }
    }
}
