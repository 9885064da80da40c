//! Derives the blocklist as it was after each epoch that the store has missed, under the current policy.

use std::future::pending;
use std::sync::Arc;

use ipnet::IpNet;
use sodalis_blocklist::{Blocklist, Listings, StoredEntry};
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::{EpochResult, Status};

use super::MaterializedViews;
use crate::results::EntryCursor;

pub(super) struct PastLists<'a> {
    views: &'a MaterializedViews,
    first_missed_epoch: Epoch,
    listings: Listings,
    announced: Vec<StoredEntry>,
    /// Those of the previous list.
    prefixes: Vec<IpNet>,
}

impl<'a> PastLists<'a> {
    /// Reads the earlier results on which the list of `first_missed_epoch` depends.
    pub async fn load_before_epoch(
        views: &'a MaterializedViews,
        first_missed_epoch: Epoch,
    ) -> Self {
        let MaterializedViews { gateway, blocklist: service, .. } = views;
        let store = views.store.clone();
        let announced = views
            .retry_storage_job("read the stored entries", move || store.list_entries(Epoch(0)))
            .await;
        let prefixes = announced.iter().map(|entry| entry.prefix).collect();
        let mut lists =
            Self { views, first_missed_epoch, listings: Listings::default(), announced, prefixes };
        let window_start = service.get_window_start(first_missed_epoch);
        let mut cursor =
            EntryCursor::new(&gateway.ledger, service.get_slow_window_start(window_start));
        while let entry = cursor.wait_for_next().await
            && entry.epoch < first_missed_epoch
        {
            let load =
                || gateway.load_sources(&entry, service.get_policy().settings.include_prefixes);
            if let Some(result) = views.wait_for_result("the event log", load, pending()).await {
                lists.add_result(result).await;
            }
        }
        lists
    }

    /// Takes the results in order. Returns the list just after `result`, if that is a missed and
    /// published one.
    pub async fn derive_list(&mut self, result: Arc<EpochResult>) -> Option<Arc<Blocklist>> {
        let (service, epoch) = (&self.views.blocklist, result.epoch);
        if epoch < self.first_missed_epoch || result.status != Status::Published {
            return None;
        }
        self.add_result(result).await;
        service.restore_into(&mut self.listings, &self.announced);
        let (listings, prefixes) =
            (std::mem::take(&mut self.listings), std::mem::take(&mut self.prefixes));
        let (listings, blocklist) = service.derive_past_list(listings, epoch, prefixes).await;
        (self.listings, self.prefixes) = (listings, blocklist.list_prefixes().collect());
        Some(Arc::new(blocklist))
    }

    async fn add_result(&mut self, result: Arc<EpochResult>) {
        let service = &self.views.blocklist;
        let (policy, window_start) = (service.get_policy(), service.get_window_start(result.epoch));
        let mut listings = std::mem::take(&mut self.listings);
        let slow_epoch_count = service.count_slow_scan_epochs(result.epoch);
        let add_sources = move || {
            listings.add_sources(
                result.epoch,
                &result.sources,
                window_start,
                slow_epoch_count,
                &policy.settings,
            );
            listings
        };
        self.listings = self.views.gateway.host.run_blocking(add_sources).await;
    }
}
