//! Keeps the address index current, and compares the blocklist with the member's own reports.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use sodalis_history::{AddressIndex, ListValue, OwnReports};
use sodalis_protocol::Epoch;
use tokio::sync::watch;

use super::Frontend;
use crate::Gateway;
use crate::metrics::add_metric;
use crate::results::EntryCursor;

/// A report is read this fraction of an epoch after its close. Even at a low priority, that would
/// take the sketch's caches, its written pages, and half of a core with two hardware threads.
const REPORT_DELAY_DIVISOR: u32 = 16;

pub struct History {
    pub addresses: Arc<AddressIndex>,
    /// Whether `addresses` has reached the newest epoch of this process's first blocklist.
    pub is_loaded: watch::Sender<bool>,
    pub value: Mutex<ListValue>,
    unreported_gauge: Gauge,
    listed_first_gauge: Gauge,
}

impl History {
    pub fn new(gateway: &Gateway, registry: &mut Registry) -> Self {
        let timing = gateway.get_consortium().get_latest().timing;
        let registry = registry.sub_registry_with_prefix("blocklist");
        Self {
            addresses: Arc::new(AddressIndex::new(
                gateway.host.get_disk(),
                timing,
                gateway.retention.as_secs(),
            )),
            is_loaded: watch::Sender::new(false),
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

impl Frontend {
    pub(super) async fn index_results(&self) -> Infallible {
        loop {
            self.index_until_replacement().await;
            self.history.is_loaded.send_replace(false);
        }
    }

    async fn index_until_replacement(&self) {
        let index = self.history.addresses.clone();
        let next_epoch = self
            .retry_storage_job("read the address history", move || index.read_next_epoch())
            .await;
        // After a start, both decode old results, one at a time. Enforcement goes first.
        let listed_epoch = self.blocklist.wait_for_blocklist().await.summary.epoch;
        let mut cursor = EntryCursor::new(self.gateway.get_ledger(), next_epoch);
        loop {
            self.history.is_loaded.send_replace(listed_epoch < Some(cursor.get_next_epoch()));
            let (result, skipped) = tokio::select! {
                biased;
                () = self.history.addresses.wait_for_replacement() => return,
                next = self.wait_for_published(&mut cursor, "the address history") => next,
            };
            let index = self.history.addresses.clone();
            let add_sources = move || index.add_sources(result.epoch, &result.sources, skipped);
            self.retry_storage_job("extend the address history", add_sources).await;
        }
    }

    pub(super) async fn measure_value(&self) -> Infallible {
        let (host, disk) = (&self.gateway.host, self.gateway.host.get_disk());
        let epoch_seconds = self.gateway.get_consortium().get_latest().timing.epoch_seconds;
        let retained_count = self.gateway.retention.as_secs() / epoch_seconds;
        let (mut reports, mut versions) =
            (self.intake.watch_reports(), self.blocklist.follow_versions());
        let mut own_reports = host.run_blocking(|| OwnReports::read_file(disk)).await;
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
            self.history.unreported_gauge.set(value.unreported_count as i64);
            self.history.listed_first_gauge.set(value.listed_first_count as i64);
            *self.history.value.lock() = value;
        }
    }
}
