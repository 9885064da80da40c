//! Keeps the selections with `max_entries` across a restart, so that it exchanges none of their entries.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use sodalis_blocklist::Selections;
use sodalis_host::{Host, ignore_not_found, write_without_sync};
use tokio::time::{sleep, timeout};

use super::BlocklistService;

const PATH: &str = "selections-v1.json";
const SAVE_INTERVAL: Duration = Duration::from_secs(2);
const FINAL_SAVE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn read_selections(host: &Arc<dyn Host>) -> Selections {
    let disk = host.get_disk();
    let read = move || -> io::Result<Selections> {
        match ignore_not_found(disk.read_file(PATH))? {
            Some(bytes) => Ok(Selections::decode_json(&bytes)?),
            None => Ok(Selections::default()),
        }
    };
    host.run_blocking(read).await.unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read {PATH}, so a selection may exchange entries of equal strength");
        Selections::default()
    })
}

impl BlocklistService {
    pub(super) async fn save_selections_periodically(&self) -> Infallible {
        let mut has_failed = false;
        loop {
            sleep(SAVE_INTERVAL).await;
            let result = self.save_changed_selections().await;
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!(%error, "cannot write {PATH}");
            }
            has_failed = result.is_err();
        }
    }

    pub async fn save_final_selections(&self) {
        let result = timeout(FINAL_SAVE_TIMEOUT, self.save_changed_selections()).await;
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            tracing::warn!(%error, "cannot write {PATH}");
        }
    }

    async fn save_changed_selections(&self) -> io::Result<()> {
        let mut saved_count = self.saved_selection_change_count.clone().lock_owned().await;
        let (selections, disk) = (self.selections.clone(), self.gateway.host.get_disk());
        let change_count = selections.get_change_count();
        if change_count == *saved_count {
            return Ok(());
        }
        let write = move || {
            write_without_sync(&*disk, PATH, &[&selections.encode_json()])?;
            *saved_count = change_count;
            Ok(())
        };
        self.gateway.host.run_blocking(write).await
    }
}
