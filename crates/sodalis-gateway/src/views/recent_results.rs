//! Gives the unexpired results to the blocklist, and then to the statistics.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::EpochResult;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::MaterializedViews;
use crate::blocklist::{ListingTarget, Readiness};
use crate::results::{CATCH_UP_CHECK_INTERVAL, EntryCursor, ResultError};

/// After a start, the groups have this long to answer before the stored results are served without
/// them. It is less than the time for which a request waits for the list.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// The first list waits this long for the event store, which knows since when its entries are listed.
const STORE_TIMEOUT: Duration = Duration::from_secs(3);
/// Older results hold only slow scanners, so the list waits this long for at most this many of them.
/// It is then stale until a rebuild has read them.
const OLD_RESULT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_OLD_RESULT_TIMEOUT_COUNT: u32 = 5;

/// Gives each result whose sources can still be listed to `target`.
struct ListingReader<'a> {
    views: &'a MaterializedViews,
    target: ListingTarget,
    cursor: EntryCursor,
    /// The next epoch of the window. An entry of a later one follows a gap in the ledger.
    next_epoch: Epoch,
    timeout_count: u32,
}

impl<'a> ListingReader<'a> {
    fn new(views: &'a MaterializedViews, target: ListingTarget) -> Self {
        let next_epoch = views.get_window_start();
        let first_epoch = views.blocklist.get_slow_window_start(next_epoch);
        let cursor = EntryCursor::new(&views.gateway.ledger, first_epoch);
        Self { views, target, cursor, next_epoch, timeout_count: 0 }
    }

    /// Decodes only what the blocklist needs: in an outbreak, most sources have no host.
    async fn add_next_result(&mut self) {
        let (views, target, entry) = (self.views, self.target, self.cursor.wait_for_next().await);
        let blocklist = &views.blocklist;
        let load = || {
            let includes_hostless = blocklist.get_next_policy().settings.include_prefixes;
            views.gateway.load_sources(&entry, includes_hostless)
        };
        let window_start = views.get_window_start();
        if entry.epoch < blocklist.get_slow_window_start(window_start) {
            return;
        }
        if entry.epoch < window_start && target == ListingTarget::Current {
            match self.timeout_count < MAX_OLD_RESULT_TIMEOUT_COUNT {
                true => match timeout(OLD_RESULT_TIMEOUT, load()).await {
                    Ok(Ok(result)) => blocklist.add_result(target, result).await,
                    Ok(Err(error)) => {
                        tracing::debug!("slow scanners are missing: {error}");
                        blocklist.skip_epoch(target, entry.epoch).await;
                    }
                    Err(_) => {
                        self.timeout_count += 1;
                        blocklist.skip_epoch(target, entry.epoch).await;
                        blocklist.request_rebuild().await;
                    }
                },
                false => blocklist.skip_epoch(target, entry.epoch).await,
            }
            self.next_epoch = self.next_epoch.max(entry.epoch + 1);
            return;
        }
        if let Some(skipped) = entry.epoch.get_previous().filter(|&it| it >= self.next_epoch) {
            blocklist.skip_epoch(target, skipped).await;
        }
        // The current listings stay in force meanwhile, so their successor also awaits slow scanners.
        let (consumer, slow_epoch_count) = match target {
            ListingTarget::Current => ("the blocklist", 0),
            ListingTarget::Successor => {
                ("the reload of the blocklist", blocklist.count_slow_scan_epochs(entry.epoch))
            }
        };
        match views.wait_in_window(consumer, entry.epoch + slow_epoch_count.into(), load).await {
            Some(result) => blocklist.add_result(target, result).await,
            None => blocklist.skip_epoch(target, entry.epoch).await,
        }
        (self.next_epoch, self.timeout_count) = (self.next_epoch.max(entry.epoch + 1), 0);
    }
}

impl MaterializedViews {
    pub(super) async fn follow_recent_results(&self) -> Infallible {
        let _ = timeout(CATCH_UP_TIMEOUT, self.gateway.wait_for_catch_up()).await;
        let (sender, receiver) = watch::channel(Epoch(0));
        tokio::select! {
            never = self.update_listings(&sender) => never,
            never = self.follow_policies() => never,
            never = self.update_statistics(receiver) => never,
        }
    }

    /// Reads the unexpired results again whenever a reloaded policy needs other listings, or an old
    /// result was skipped.
    async fn follow_policies(&self) -> Infallible {
        let mut is_rebuilding = false;
        loop {
            is_rebuilding = tokio::select! {
                biased;
                () = self.blocklist.apply_policies_until_rebuild() => true,
                () = self.rebuild_listings(), if is_rebuilding => false,
            };
        }
    }

    async fn rebuild_listings(&self) {
        let mut reader = ListingReader::new(self, ListingTarget::Successor);
        while reader.cursor.get_next_epoch() < self.gateway.ledger.get_head().next_epoch
            || !self.blocklist.adopt_successor().await
        {
            reader.add_next_result().await;
        }
    }

    /// `first_unlisted_epoch` follows the published list.
    async fn update_listings(&self, first_unlisted_epoch: &watch::Sender<Epoch>) -> Infallible {
        let mut reader = ListingReader::new(self, ListingTarget::Current);
        loop {
            self.publish_listings(reader.cursor.get_next_epoch(), first_unlisted_epoch).await;
            reader.add_next_result().await;
        }
    }

    async fn update_statistics(
        &self,
        mut first_unlisted_epoch: watch::Receiver<Epoch>,
    ) -> Infallible {
        let mut cursor = EntryCursor::new(&self.gateway.ledger, self.get_window_start());
        loop {
            let entry = cursor.wait_for_next().await;
            // The sender lives as long as this future.
            let _ = first_unlisted_epoch.wait_for(|&epoch| epoch > entry.epoch).await;
            let load = || self.gateway.load_result(&entry);
            if entry.epoch >= self.get_window_start()
                && let Some(result) = self.wait_in_window("the dashboard", entry.epoch, load).await
            {
                self.own_floods.add_result(&result);
                self.own_sources.add_result(&result, self.blocklist.get_window_start(entry.epoch));
                self.timeline.add_result(
                    self.gateway.summarize_entry(&entry),
                    &result,
                    &self.gateway,
                );
            }
        }
    }

    /// Returns what the list covers once it has all epochs before `next_epoch`.
    fn find_readiness(&self, next_epoch: Epoch) -> Readiness {
        let gateway = &self.gateway;
        // The head is read last, because it may move until the catch-up ends.
        let is_caught_up = gateway.check_catch_up().is_ok() && gateway.clock.is_synchronized();
        if next_epoch < gateway.ledger.get_head().next_epoch {
            Readiness::Loading
        } else if is_caught_up {
            Readiness::Confirmed
        } else if gateway.check_groups().is_some() {
            Readiness::Local
        } else {
            Readiness::Loading
        }
    }

    /// Publishes the list of the epochs before `next_epoch`, unless the ledger has later ones. Until
    /// the list is confirmed, it waits for either the confirmation or the next entry.
    async fn publish_listings(
        &self,
        next_epoch: Epoch,
        first_unlisted_epoch: &watch::Sender<Epoch>,
    ) {
        let mut published = Readiness::Loading;
        while next_epoch >= self.gateway.ledger.get_head().next_epoch {
            if self.blocklist.is_confirmed() {
                published = Readiness::Confirmed;
                self.blocklist.publish_results(published).await;
            } else if let readiness = self.find_readiness(next_epoch)
                && readiness > published
            {
                published = readiness;
                if !self.blocklist.is_restoration_delayed() {
                    match timeout(STORE_TIMEOUT, self.read_previous_entries()).await {
                        Ok(entries) => self.blocklist.restore_first_epochs(&entries).await,
                        Err(_) => self.blocklist.delay_restoration(),
                    }
                }
                self.blocklist.publish_results(published).await;
            }
            first_unlisted_epoch.send_replace(next_epoch);
            if published == Readiness::Confirmed {
                return;
            }
            sleep(CATCH_UP_CHECK_INTERVAL).await;
        }
    }

    /// Like [`Self::wait_for_result`], for as long as the sources that expire with `epoch` can be listed.
    async fn wait_in_window<F: Future<Output = Result<Arc<EpochResult>, ResultError>>>(
        &self,
        consumer: &'static str,
        epoch: Epoch,
        load: impl Fn() -> F,
    ) -> Option<Arc<EpochResult>> {
        let end_epoch = epoch + self.blocklist.get_window_epoch_count();
        let expiry = self.gateway.ledger.wait_for_epoch(end_epoch);
        self.wait_for_result(consumer, load, expiry).await
    }
}
