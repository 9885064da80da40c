//! Verified results: an entry together with its body.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_ledger::{BodyId, Ledger, LedgerError, decompress_body};
use sodalis_protocol::ledger::{AbortReason, Entry, EpochResult, Status};
use sodalis_protocol::{Digest, Epoch, Name};
use sodalis_sketch::{Findings, FindingsError};
use tokio::time::{sleep, timeout};

use super::{Gateway, ReportSource};

const MAX_LATENCY_COUNT: usize = 8640;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// Each API client's cursor buffers this many entries.
const READ_BATCH_COUNT: usize = 16;
pub(super) const LEDGER_RETRY_DELAY: Duration = Duration::from_secs(1);
pub(super) const CATCH_UP_CHECK_INTERVAL: Duration = Duration::from_millis(20);

pub(super) type ResultSlot = tokio::sync::Mutex<Option<Arc<EpochResult>>>;

/// A result without its findings and signatures.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochSummary {
    pub epoch: Epoch,
    pub start: Timestamp,
    pub status: Status,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<AbortReason>,
    pub contributors: Vec<Name>,
    #[serde(default)]
    pub partial_contributors: Vec<Name>,
    #[serde(default)]
    pub window_gap_contributors: Vec<Name>,
    pub hash: Digest,
    /// From the close until this process had verified the result, if it was running at the close.
    pub latency_ms: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum ResultError {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error("the findings of epoch {0} have not been downloaded yet")]
    MissingBody(Epoch),
    #[error("the findings of epoch {0} are no longer retained")]
    ExpiredBody(Epoch),
    #[error("the findings of epoch {0} are unreadable: {1}")]
    Findings(Epoch, FindingsError),
}

/// Reads a ledger in order.
pub(super) struct EntryCursor {
    ledger: Ledger,
    next_epoch: Epoch,
    buffer: VecDeque<Entry>,
}

impl EntryCursor {
    pub fn new(ledger: &Ledger, next_epoch: Epoch) -> Self {
        Self { ledger: ledger.clone(), next_epoch, buffer: VecDeque::new() }
    }

    pub fn get_next_epoch(&self) -> Epoch {
        self.next_epoch
    }

    /// Returns the next retained entry, or `None` at the head.
    pub async fn read_next(&mut self) -> Result<Option<Entry>, LedgerError> {
        if self.buffer.is_empty() {
            self.buffer = self.ledger.read_entries(self.next_epoch, READ_BATCH_COUNT).await?.into();
        }
        Ok(self.buffer.pop_front().inspect(|entry| self.next_epoch = entry.epoch + 1))
    }

    /// Waits for the next retained entry.
    pub async fn wait_for_next(&mut self) -> Entry {
        loop {
            // An empty ledger has its head at the first epoch, and no entry before it.
            let head_epoch = self.ledger.get_head().next_epoch;
            match self.read_next().await {
                Ok(Some(entry)) => return entry,
                Ok(None) => self.ledger.wait_for_epoch(head_epoch.max(self.next_epoch)).await,
                Err(error) => {
                    tracing::warn!(%error, "cannot read the ledger");
                    sleep(LEDGER_RETRY_DELAY).await;
                }
            }
        }
    }
}

impl Gateway {
    /// Gives `source` each new outcome. It waits for no findings, because the submissions do not either.
    pub(super) async fn report_outcomes(&self, source: &dyn ReportSource) -> Infallible {
        let mut cursor = EntryCursor::new(&self.ledger, self.ledger.get_head().next_epoch);
        loop {
            let entry = cursor.wait_for_next().await;
            let is_disclosed = (self.get_consortium().get_configuration(entry.epoch))
                .may_disclose_result(entry.outcome.get_status());
            source.record_outcome(entry.epoch, is_disclosed);
        }
    }

    /// Records the latency and status of every new result, whether or not a client reads it.
    pub(super) async fn observe_results(&self) -> Infallible {
        let mut cursor = EntryCursor::new(&self.ledger, self.ledger.get_head().next_epoch);
        loop {
            if let Some(newest) = self.ledger.get_head().next_epoch.get_previous() {
                let close_seconds = self.get_consortium().get_close_millis(newest) / 1000;
                self.metrics.last_result_timestamp_seconds.set(close_seconds as i64);
            }
            self.metrics.missing_bodies.set(self.ledger.count_missing_bodies() as i64);
            let entry = cursor.wait_for_next().await;
            self.metrics.count_result(entry.outcome.get_status());
            self.adapt_late_slot(&entry);
            if let Err(error) = self.load_summary(&entry).await {
                tracing::warn!("{error}");
            }
        }
    }

    pub(super) async fn wait_for_catch_up(&self) {
        while self.check_catch_up().is_err() {
            sleep(CATCH_UP_CHECK_INTERVAL).await;
        }
    }

    /// Returns the time since the close of `epoch`, if this process was running then.
    fn find_latency(&self, epoch: Epoch) -> Option<u64> {
        let close_millis = self.get_consortium().get_close_millis(epoch);
        (close_millis >= self.clock.get_origin_millis())
            .then(|| self.clock.get_unix_millis().saturating_sub(close_millis))
    }

    /// Waits until the result of `entry` is complete, and returns its encoded findings, if any.
    pub(super) async fn wait_for_body(&self, entry: &Entry) -> Result<Option<Bytes>, ResultError> {
        self.decompress_stored_body(self.wait_for_stored_body(entry).await?).await
    }

    async fn decompress_stored_body(
        &self,
        body: Option<Bytes>,
    ) -> Result<Option<Bytes>, ResultError> {
        let content = self.host.run_blocking(move || body.map(decompress_body).transpose()).await;
        Ok(content.map_err(LedgerError::from)?)
    }

    pub(super) async fn wait_for_stored_body(
        &self,
        entry: &Entry,
    ) -> Result<Option<Bytes>, ResultError> {
        let mut body = None;
        if let Some(id) = BodyId::from_entry(entry) {
            let received = timeout(BODY_TIMEOUT, self.ledger.wait_for_stored_body(id)).await;
            let received = received.map_err(|_| ResultError::MissingBody(entry.epoch))?;
            body = Some(received.ok_or(ResultError::ExpiredBody(entry.epoch))?);
        }
        let mut latencies = self.latencies.lock();
        if latencies.last_key_value().is_none_or(|(&newest, _)| entry.epoch > newest)
            && let Some(latency_millis) = self.find_latency(entry.epoch)
        {
            self.metrics.result_latency_seconds.observe(latency_millis as f64 / 1000.0);
            latencies.insert(entry.epoch, latency_millis);
            if latencies.len() > MAX_LATENCY_COUNT {
                latencies.pop_first();
            }
        }
        Ok(body)
    }

    /// Summarizes `entry`. For a new result, it first waits until that is complete.
    pub(super) async fn load_summary(&self, entry: &Entry) -> Result<EpochSummary, ResultError> {
        let has_latency = self.latencies.lock().contains_key(&entry.epoch);
        if !has_latency && self.find_latency(entry.epoch).is_some() {
            self.wait_for_stored_body(entry).await?;
        }
        Ok(self.summarize_entry(entry))
    }

    pub(super) fn summarize_entry(&self, entry: &Entry) -> EpochSummary {
        let EpochResult {
            epoch,
            start,
            status,
            reason,
            contributors,
            partial_contributors,
            window_gap_contributors,
            hash,
            ..
        } = EpochResult::new(entry, Findings::default(), &self.get_consortium());
        let latency_ms = self.latencies.lock().get(&epoch).copied();
        EpochSummary {
            epoch,
            start,
            status,
            reason,
            contributors,
            partial_contributors,
            window_gap_contributors,
            hash,
            latency_ms,
        }
    }

    /// Like [`Self::load_result`], but of the findings it decodes only [`Findings::decode_sources`].
    pub(super) async fn load_sources(
        &self,
        entry: &Entry,
        includes_hostless: bool,
    ) -> Result<Arc<EpochResult>, ResultError> {
        let body = self.wait_for_body(entry).await?;
        let decode = move || body.map(|body| Findings::decode_sources(&body, includes_hostless));
        let findings = self.host.run_blocking(decode).await.transpose();
        let findings = findings
            .map_err(|error| ResultError::Findings(entry.epoch, error))?
            .unwrap_or_default();
        Ok(Arc::new(EpochResult::new(entry, findings, &self.get_consortium())))
    }

    /// Waits until the result of `entry` is complete, and decodes it.
    pub(super) async fn load_result(&self, entry: &Entry) -> Result<Arc<EpochResult>, ResultError> {
        let is_older = entry.epoch + 1 < self.ledger.get_head().next_epoch;
        let slot = &self.result_cache[usize::from(is_older)];
        let is_requested = |result: &Arc<EpochResult>| result.epoch == entry.epoch;
        if let Some(result) = slot.lock().await.clone().filter(is_requested) {
            return Ok(result);
        }
        // A missing body must not block the lock, and readers that queue for it hold no body
        // that they can read again without a download.
        let body = self.wait_for_stored_body(entry).await?;
        let unsaved_body = body.filter(|_| self.ledger.get_write_error().is_some());
        // Holding the lock makes concurrent readers of one result share its decoding.
        let mut cached = slot.lock().await;
        if let Some(result) = cached.clone().filter(is_requested) {
            return Ok(result);
        }
        let body = match unsaved_body {
            Some(body) => self.decompress_stored_body(Some(body)).await?,
            None => self.wait_for_body(entry).await?,
        };
        let (entry, consortium, evicted) = (entry.clone(), self.get_consortium(), cached.take());
        // An older result may take 160 MB, and may never be requested again.
        let older_result = self.result_cache[1].try_lock().ok().and_then(|mut slot| slot.take());
        let decode = move || {
            drop((evicted, older_result));
            let findings = body.as_deref().map(Findings::decode_bytes).transpose();
            let findings = findings.map_err(|error| ResultError::Findings(entry.epoch, error));
            findings
                .map(|findings| EpochResult::new(&entry, findings.unwrap_or_default(), &consortium))
        };
        // The caller's blocking pool has its priority; the compute threads are for sketches.
        Ok(cached.insert(Arc::new(self.host.run_blocking(decode).await?)).clone())
    }
}
