//! Whether this node's disk works.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_host::Host;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const DISK_PROBE_PATH: &str = "disk-probe";
/// A disk whose probe has not ended after this long counts as hung, not as slow.
const DISK_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const DISK_RETRY_INTERVAL: Duration = Duration::from_secs(1);
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum DiskError {
    #[error("a disk write has not ended after {} s", DISK_WRITE_TIMEOUT.as_secs())]
    Hung,
    #[error("the disk fails: {0}")]
    Failed(String),
}

/// Writes to the disk, one probe at a time, so that a hung disk blocks one thread.
#[derive(Clone, Default)]
pub struct DiskProbe {
    write_lock: Arc<tokio::sync::Mutex<()>>,
    /// Of the write in progress.
    start_time: Arc<Mutex<Option<Instant>>>,
    /// Of the last write.
    error: watch::Sender<Option<String>>,
}

impl DiskProbe {
    /// Writes and syncs one byte in a new file, because a full disk still has the block of an old one.
    /// A write that has started ends even if the caller is cancelled.
    pub async fn write_probe(&self, host: &Arc<dyn Host>) {
        let guard = self.write_lock.clone().lock_owned().await;
        *self.start_time.lock() = Some(Instant::now());
        let (probe, disk) = (self.clone(), host.get_disk());
        let write = host.run_blocking(move || {
            let _guard = guard;
            let written = (disk.write_file(DISK_PROBE_PATH, &[&[0]]))
                .and_then(|()| disk.sync_path(DISK_PROBE_PATH))
                .and_then(|()| disk.remove_file(DISK_PROBE_PATH));
            probe.error.send_replace(written.err().map(|error| error.to_string()));
            *probe.start_time.lock() = None;
        });
        write.await;
    }

    /// Lets a node return soon after its disk is repaired. Measurements are up to an epoch apart.
    pub async fn retry_failed_writes(self, host: Arc<dyn Host>) {
        while self.error.subscribe().wait_for(Option::is_some).await.is_ok() {
            sleep(DISK_RETRY_INTERVAL).await;
            self.write_probe(&host).await;
        }
    }

    /// A write to the Raft log, which has taken `log_write_duration`, can hang although probes pass.
    pub fn check_disk(&self, log_write_duration: Option<Duration>) -> Result<(), DiskError> {
        let probe_duration = self.start_time.lock().map(|time| time.elapsed());
        if probe_duration.max(log_write_duration) > Some(DISK_WRITE_TIMEOUT) {
            return Err(DiskError::Hung);
        }
        self.error.borrow().clone().map_or(Ok(()), |error| Err(DiskError::Failed(error)))
    }
}
