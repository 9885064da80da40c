//! Returns to the results that a follower has skipped, because the only peers that retain them may
//! have been unreachable.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use sodalis_net::Peer;
use sodalis_net::timeouts::MAX_ENTRY_POLL_DURATION;
use sodalis_protocol::Epoch;
use tokio::time::{sleep, timeout};

use crate::follower::Follower;
use crate::survey::ResultPart;
use crate::{Ledger, LedgerError, fetch_entries};

const BACKFILL_INTERVAL: Duration = Duration::from_secs(300);
/// Covers the gateways' uploads after a restore, which start once a node has skipped the same gap.
const REQUESTED_BACKFILL_DELAY: Duration = Duration::from_secs(5);

impl Ledger {
    /// Makes [`Self::follow_peers`] look for the skipped results after `REQUESTED_BACKFILL_DELAY`.
    pub(crate) fn request_backfill(&self) {
        self.storage.backfill_request.notify_one();
    }
}

impl Follower {
    pub(crate) async fn backfill_periodically(&self) -> Infallible {
        loop {
            let request = self.ledger.storage.backfill_request.notified();
            if timeout(BACKFILL_INTERVAL, request).await.is_ok() {
                sleep(REQUESTED_BACKFILL_DELAY).await;
            }
            self.backfill_results().await;
            if self.member.is_some() {
                while self.upload_omitted_results().await.is_none() {
                    sleep(REQUESTED_BACKFILL_DELAY).await;
                }
                // Other gateways may be returning results that this one has found at no node.
                sleep(2 * REQUESTED_BACKFILL_DELAY).await;
                self.backfill_results().await;
            }
        }
    }

    async fn backfill_results(&self) {
        if let Err(error) = self.backfill_entries().await {
            tracing::warn!(%error, "cannot fill the gaps in the ledger");
        }
        self.retry_expired_bodies().await;
    }

    /// Fetches whatever entries the peers have for the gaps within this ledger's retention.
    pub(crate) async fn backfill_entries(&self) -> Result<(), LedgerError> {
        for mut gap in self.ledger.run_job(|storage| storage.list_gaps()).await? {
            'gap: while !gap.is_empty() {
                let survey = self.survey_peers(ResultPart::Entry, gap.start).await;
                let offers = survey.list_offers();
                for (epoch, peer) in offers.into_iter().filter(|(epoch, _)| gap.contains(epoch)) {
                    // Starting at the offered epoch keeps a false offer from skipping true ones.
                    if let Some(next_epoch) = self.backfill_batch(peer, epoch..gap.end).await? {
                        gap.start = next_epoch;
                        continue 'gap;
                    }
                }
                break;
            }
        }
        Ok(())
    }

    /// Stores a batch of `peer` that starts with the first of `epochs`, and returns its end.
    async fn backfill_batch(
        &self,
        peer: &Peer,
        epochs: Range<Epoch>,
    ) -> Result<Option<Epoch>, LedgerError> {
        let batch = fetch_entries(&self.client, peer, epochs.start, MAX_ENTRY_POLL_DURATION).await;
        let mut entries = batch.unwrap_or_default();
        entries.retain(|entry| epochs.contains(&entry.epoch));
        if entries.first().is_none_or(|entry| entry.epoch != epochs.start) {
            return Ok(None);
        }
        self.ledger.run_job(move |storage| storage.insert_earlier_entries(entries)).await
    }

    async fn retry_expired_bodies(&self) {
        let (index, mut first_epoch) = (&self.ledger.storage.bodies.index, Epoch(0));
        let find_expired = |epoch| index.borrow().find_expired(epoch);
        while let Some(id) = find_expired(first_epoch) {
            let survey = self.survey_peers(ResultPart::Body, id.epoch).await;
            let Some(&(offered_epoch, _)) = survey.list_offers().first() else { return };
            if offered_epoch == id.epoch {
                let Some(body) = self.download_offered_body(id, &survey).await else { return };
                self.store_download(id, body).await;
            }
            first_epoch = offered_epoch.max(id.epoch + 1);
        }
    }
}
