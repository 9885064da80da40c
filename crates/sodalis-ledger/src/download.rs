//! Copies the peers' ledgers up to a fixed epoch, for a backup.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use sodalis_net::{Client, Peer};
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::Entry;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::follower::Follower;
use crate::ledger::Storage;
use crate::{Ledger, LedgerError};

/// Must exceed the timeouts after which a survey disregards a peer.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error)]
pub enum DownloadError {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error("cannot store the results: {0}")]
    Write(String),
    #[error("{0}; keep this directory, and continue with a new one")]
    Contradiction(String),
    #[error(
        "no progress for {STALL_TIMEOUT:?} at epoch {next_epoch}, with {missing_count} bodies missing"
    )]
    Stalled { next_epoch: Epoch, missing_count: usize },
}

/// What a ledger lacks.
#[derive(Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Omissions {
    /// The ranges of epochs without an entry.
    pub gaps: Vec<Range<Epoch>>,
    /// The ranges of published epochs that have an entry but no body.
    pub bodiless_epochs: Vec<Range<Epoch>>,
}

impl Storage {
    pub fn list_omissions(&self, end_epoch: Epoch) -> Result<Omissions, LedgerError> {
        let mut gaps = self.list_gaps()?;
        gaps.retain(|gap| gap.start < end_epoch);
        let epochs = self.bodies.index.borrow().list_absent_before(end_epoch);
        let runs = epochs.chunk_by(|&previous, &next| previous + 1 == next);
        let bodiless_epochs = runs.map(|run| run[0]..run[0] + run.len() as u64).collect();
        Ok(Omissions { gaps, bodiless_epochs })
    }
}

impl Ledger {
    /// Returns once everything that `peers` have of the epochs before `end_epoch` is verified and
    /// durable. It fetches damaged bodies again.
    pub async fn download_until(
        &self,
        end_epoch: Epoch,
        client: Client,
        peers: Vec<Peer>,
    ) -> Result<Omissions, DownloadError> {
        self.run_job(|storage| storage.bodies.verify_files()).await;
        let (_sender, peers) = watch::channel(peers);
        let mut follower = Follower::new(self, None, client, peers);
        follower.is_backup = true;
        let download = async {
            follower.backfill_entries().await?;
            self.wait_until_complete(end_epoch).await
        };
        tokio::select! {
            biased;
            result = download => result?,
            never = follower.run_tasks() => match never {},
        }
        Ok(self.list_omissions(end_epoch).await?)
    }

    pub async fn list_omissions(&self, end_epoch: Epoch) -> Result<Omissions, LedgerError> {
        self.run_job(move |storage| storage.list_omissions(end_epoch)).await
    }

    /// Verifies and durably stores entries with their bodies. They are in the order of their epochs,
    /// and may lie before the head, or leave gaps.
    pub async fn insert_results(
        &self,
        results: Vec<(Entry, Option<Bytes>)>,
    ) -> Result<(), LedgerError> {
        self.run_job(move |storage| storage.insert_results(results)).await
    }

    async fn wait_until_complete(&self, end_epoch: Epoch) -> Result<(), DownloadError> {
        let mut last_progress = (None, Instant::now());
        loop {
            if let Some(message) = self.get_contradiction() {
                return Err(DownloadError::Contradiction(message));
            }
            if let Some(message) = self.get_write_error() {
                return Err(DownloadError::Write(message));
            }
            // The index has the references of every entry before the head.
            let next_epoch = self.get_head().next_epoch.min(self.get_next_saved_epoch());
            let missing_count = self.storage.bodies.index.borrow().count_unstored_before(end_epoch);
            let progress = Some((next_epoch.min(end_epoch), missing_count));
            if next_epoch >= end_epoch && missing_count == 0 {
                return Ok(());
            } else if progress != last_progress.0 {
                last_progress = (progress, Instant::now());
            } else if last_progress.1.elapsed() > STALL_TIMEOUT {
                return Err(DownloadError::Stalled { next_epoch, missing_count });
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
