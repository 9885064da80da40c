//! Keeps the expected collectors across a restart, so that one that does not return is missed.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sodalis_host::{read_json_file, write_json_file};
use sodalis_protocol::Name;

use super::Intake;
use super::collectors::CollectorTable;

const PATH: &str = "collectors-v1.json";
const RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedCollectors {
    collectors: BTreeSet<Name>,
    #[serde(default)]
    removed_collectors: BTreeSet<Name>,
    /// Whether any process of this gateway has received a flow record.
    pub has_records: bool,
}

impl SavedCollectors {
    fn apply_table(&self, table: &CollectorTable) -> Self {
        let has_records = self.has_records || table.has_records;
        let removed_collectors = table.removed_names.clone();
        Self { collectors: table.list_remote_names(), removed_collectors, has_records }
    }
}

impl Intake {
    /// Expects the separate collectors `names`, and at least one. Unlike the file and
    /// the collectors' copies, the configuration survives the loss of all data directories.
    pub fn require_collectors(&self, names: BTreeSet<Name>) {
        self.shared.collectors.send_modify(|table| {
            table.has_listener = true;
            table.expect_collectors(names);
        });
    }

    /// Expects the collectors of an earlier process. Call it before [`Self::save_collectors`].
    pub async fn restore_collectors(&self) {
        let (host, disk) = (&self.shared.host, self.shared.host.get_disk());
        let read = move || read_json_file::<SavedCollectors>(&*disk, PATH, |_| true);
        match host.run_blocking(read).await {
            Ok(saved) => {
                let saved = saved.unwrap_or_default();
                self.shared.collectors.send_modify(|table| {
                    table.expect_collectors(saved.collectors.clone());
                    table.removed_names.clone_from(&saved.removed_collectors);
                });
                *self.shared.saved_collectors.lock() = saved;
            }
            Err(error) => tracing::error!(%error, "only the collectors' copies of the list remain"),
        }
    }

    /// Waits until the expected collectors differ from the file, and writes it.
    pub async fn save_collectors(&self) -> io::Result<()> {
        let (shared, disk) = (&self.shared, self.shared.host.get_disk());
        let (saved, mut table) =
            (shared.saved_collectors.lock().clone(), shared.collectors.subscribe());
        // The sender lives as long as `self`.
        let _ = table.wait_for(|table| saved.apply_table(table) != saved).await;
        let current = saved.apply_table(&table.borrow());
        let write = move || write_json_file(&*disk, PATH, &current).map(|()| current);
        *shared.saved_collectors.lock() = shared.host.run_blocking(write).await?;
        Ok(())
    }

    pub async fn save_collectors_continuously(&self) -> Infallible {
        loop {
            if let Err(error) = self.save_collectors().await {
                tracing::warn!(%error, "cannot save the list of collectors");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}
