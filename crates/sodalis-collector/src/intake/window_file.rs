//! Keeps the scan window across a restart.
//!
//! A process accepts no counts of the epochs that closed before its start, and of its first epoch
//! none that an earlier process may have received. So a file of any age never repeats a probe.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Context;
use sodalis_detect::SavedWindow;
use sodalis_host::{ignore_not_found, write_durably};
use sodalis_protocol::rpc::decode_value;
use sodalis_protocol::{Digest, Epoch};

use super::Intake;

const PATH: &str = "scan-window-v1";
/// The file is a hash with this context, and then the encoded window.
const HASH_CONTEXT: &str = "sodalis scan window v1";
/// The time from a report to the save, by which the upload has normally ended. A crash before it
/// loses the closed epoch's probes from the window.
const MAX_SAVE_DELAY_MILLIS: u64 = 1000;

/// Allocates the exact size. A vector that doubles would take up to three times that of a full window.
fn encode_window(window: &SavedWindow) -> Vec<u8> {
    postcard::experimental::serialized_size(window)
        .and_then(|byte_count| postcard::to_extend(window, Vec::with_capacity(byte_count)))
        .expect("a window has no fallible serializer")
}

impl Intake {
    /// Loads the window of an earlier process, if it is intact. Call it before the first close.
    pub async fn restore_window(&self) {
        let (host, disk) = (&self.shared.host, self.shared.host.get_disk());
        let bytes = host.run_blocking(move || ignore_not_found(disk.read_file(PATH))).await;
        let Some(bytes) = bytes.transpose() else { return };
        let mut merger = self.shared.merger.clone().lock_owned().await;
        let restore = move || anyhow::Ok(merger.restore_window(decode_file(&bytes?)?)?);
        if let Err(error) = host.run_compute(restore).await {
            tracing::warn!(path = PATH, "the scan window starts empty: {error:#}");
        }
    }

    /// Saves the window after every close, until the future is dropped.
    pub async fn save_window_periodically(&self) -> Infallible {
        let epoch_millis = self.shared.timing.get_epoch_millis();
        let delay_millis = MAX_SAVE_DELAY_MILLIS.min(epoch_millis / 2);
        let mut reports = self.watch_reports();
        loop {
            // The sender lives as long as `self`.
            while reports.changed().await.is_ok() && reports.borrow().is_none() {}
            tokio::time::sleep(Duration::from_millis(delay_millis)).await;
            self.save_window().await;
        }
    }

    /// Saves the window together with the open epoch's probes. No close may follow.
    pub async fn save_final_window(&self) {
        let (shared, epoch) = (&self.shared, self.shared.get_current_epoch());
        let mut merger = shared.lock_merger().await;
        if !merger.is_started() {
            return;
        }
        let batches = shared.queue.lock().take_batches(Epoch(0)..=epoch, usize::MAX);
        let interrupt = move || {
            merger.add_batches(batches);
            merger.interrupt_epoch(epoch);
        };
        shared.host.run_compute(interrupt).await;
        self.save_window().await;
    }

    /// Logs a failure, which costs only the probes since the previous save.
    pub async fn save_window(&self) {
        let (host, disk) = (&self.shared.host, self.shared.host.get_disk());
        let file_guard = self.shared.window_file_lock.clone().lock_owned().await;
        let mut merger = self.shared.merger.clone().lock_owned().await;
        let encode = move || {
            let window = merger.save_window();
            drop(merger);
            let body = encode_window(&window);
            (Digest::hash_bytes(HASH_CONTEXT, &body), body)
        };
        let (hash, body) = host.run_compute(encode).await;
        // The job holds the lock, so that a cancelled caller cannot start a second write.
        let write = move || {
            let _file_guard = file_guard;
            write_durably(&*disk, PATH, &[&hash.0, &body])
        };
        if let Err(error) = host.run_blocking(write).await {
            tracing::warn!(%error, "cannot save the scan window");
        }
    }
}

fn decode_file(bytes: &[u8]) -> anyhow::Result<SavedWindow> {
    let (hash, body) = bytes.split_first_chunk().context("the file is truncated")?;
    anyhow::ensure!(Digest::hash_bytes(HASH_CONTEXT, body).0 == *hash, "the file is corrupt");
    Ok(decode_value(body)?)
}
