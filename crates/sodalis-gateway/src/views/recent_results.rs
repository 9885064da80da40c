//! Gives the unexpired results to the blocklist, and then to the statistics.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::{Entry, EpochResult};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::MaterializedViews;
use crate::blocklist::Readiness;
use crate::results::{CATCH_UP_CHECK_INTERVAL, EntryCursor, ResultError};

/// After a start, the groups have this long to answer before the stored results are served without
/// them. It is less than the time for which a request waits for the list.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// Older results hold only slow scanners, so the list waits this long for at most this many of them.
const OLD_RESULT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_OLD_RESULT_TIMEOUT_COUNT: u32 = 5;

impl MaterializedViews {
    pub(super) async fn follow_recent_results(&self) -> Infallible {
        let _ = timeout(CATCH_UP_TIMEOUT, self.gateway.wait_for_catch_up()).await;
        let (sender, receiver) = watch::channel(Epoch(0));
        tokio::select! {
            never = self.follow_policies(&sender) => never,
            never = self.update_statistics(receiver) => never,
        }
    }

    /// Reads the unexpired results again whenever a reloaded policy needs other listings.
    async fn follow_policies(&self, first_unlisted_epoch: &watch::Sender<Epoch>) -> Infallible {
        loop {
            tokio::select! {
                biased;
                () = self.blocklist.apply_policies_until_rebuild() => {}
                never = self.update_listings(first_unlisted_epoch) => return never,
            }
        }
    }

    /// Decodes only what the blocklist needs: in an outbreak, most sources have no host.
    /// `first_unlisted_epoch` follows the published list.
    async fn update_listings(&self, first_unlisted_epoch: &watch::Sender<Epoch>) -> Infallible {
        let mut next_epoch = self.get_window_start();
        let first_epoch = self.blocklist.get_slow_window_start(next_epoch);
        let (mut cursor, mut timeout_count) =
            (EntryCursor::new(&self.gateway.ledger, first_epoch), 0);
        loop {
            self.publish_listings(cursor.get_next_epoch(), first_unlisted_epoch).await;
            let entry = cursor.wait_for_next().await;
            let load = || {
                self.gateway.load_sources(
                    &entry,
                    self.blocklist.get_next_policy().settings.include_prefixes,
                )
            };
            let window_start = self.get_window_start();
            if entry.epoch < window_start {
                if entry.epoch >= self.blocklist.get_slow_window_start(window_start)
                    && timeout_count < MAX_OLD_RESULT_TIMEOUT_COUNT
                {
                    match timeout(OLD_RESULT_TIMEOUT, load()).await {
                        Ok(Ok(result)) => {
                            self.blocklist.add_result(result).await;
                            next_epoch = next_epoch.max(entry.epoch + 1);
                        }
                        Ok(Err(error)) => tracing::debug!("slow scanners are missing: {error}"),
                        Err(_) => timeout_count += 1,
                    }
                }
                continue;
            }
            if let Some(skipped) = entry.epoch.get_previous().filter(|&epoch| epoch >= next_epoch) {
                self.blocklist.skip_epoch(skipped).await;
            }
            match self.wait_in_window("the blocklist", &entry, load).await {
                Some(result) => self.blocklist.add_result(result).await,
                None => self.blocklist.skip_epoch(entry.epoch).await,
            }
            (next_epoch, timeout_count) = (entry.epoch + 1, 0);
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
                && let Some(result) = self.wait_in_window("the dashboard", &entry, load).await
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
                self.blocklist.restore_first_epochs(&self.read_previous_entries().await).await;
                self.blocklist.publish_results(published).await;
            }
            first_unlisted_epoch.send_replace(next_epoch);
            if published == Readiness::Confirmed {
                return;
            }
            sleep(CATCH_UP_CHECK_INTERVAL).await;
        }
    }

    /// Like [`Self::wait_for_result`], for as long as the sources of `entry` can be listed.
    async fn wait_in_window<F: Future<Output = Result<Arc<EpochResult>, ResultError>>>(
        &self,
        consumer: &'static str,
        entry: &Entry,
        load: impl Fn() -> F,
    ) -> Option<Arc<EpochResult>> {
        let end_epoch = entry.epoch + self.blocklist.get_window_epoch_count();
        let expiry = self.gateway.ledger.wait_for_epoch(end_epoch);
        self.wait_for_result(consumer, load, expiry).await
    }
}
