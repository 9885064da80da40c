//! Keeps the sketch's count baselines across a restart. A prober that is present while they are
//! learned again can estimate the member's number of sources.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_host::{read_json_file, write_json_file};

use super::Gateway;

const PATH: &str = "count-baselines-v1.json";
const SAVE_INTERVAL: Duration = Duration::from_secs(60);

/// The write of a cancelled periodic save can still be running at the final save.
static FILE_LOCK: Mutex<()> = Mutex::new(());

impl Gateway {
    /// Loads the baselines of an earlier process, if they are intact. Call it before the first close.
    pub(super) async fn restore_count_baselines(&self) {
        let disk = self.host.get_disk();
        match self.host.run_blocking(move || read_json_file(&*disk, PATH, |_| true)).await {
            Ok(baselines) => *self.count_baselines.lock() = Arc::new(baselines.unwrap_or_default()),
            Err(error) => tracing::warn!(%error, "the count baselines start empty"),
        }
    }

    pub(super) async fn save_count_baselines_periodically(&self) -> Infallible {
        loop {
            tokio::time::sleep(SAVE_INTERVAL).await;
            self.save_count_baselines().await;
        }
    }

    pub(super) async fn save_count_baselines(&self) {
        let (disk, baselines) = (self.host.get_disk(), self.count_baselines.lock().clone());
        let write = move || {
            let _guard = FILE_LOCK.lock();
            write_json_file(&*disk, PATH, &*baselines)
        };
        if let Err(error) = self.host.run_blocking(write).await {
            tracing::warn!(%error, "cannot save the count baselines");
        }
    }
}
