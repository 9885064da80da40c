//! A collector's copy of the collectors that its gateway expects. With it, a gateway that has lost
//! its disk still misses a collector that is down.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sodalis_host::{Host, read_json_file, write_json_file};
use sodalis_protocol::Name;
use tokio::sync::watch;

const PATH: &str = "gateway-collectors-v1.json";
const RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct SavedList {
    collectors: BTreeSet<Name>,
}

pub(crate) struct CollectorList {
    host: Arc<dyn Host>,
    names: watch::Sender<BTreeSet<Name>>,
}

impl CollectorList {
    pub async fn load_file(host: Arc<dyn Host>) -> Self {
        let disk = host.get_disk();
        let read = move || read_json_file::<SavedList>(&*disk, PATH, |_| true);
        let saved = host.run_blocking(read).await.unwrap_or_else(|error| {
            tracing::warn!(%error, "the copy of the gateway's list of collectors starts empty");
            None
        });
        let names = saved.map(|saved| saved.collectors).unwrap_or_default();
        Self { host, names: watch::Sender::new(names) }
    }

    pub fn get_names(&self) -> BTreeSet<Name> {
        self.names.borrow().clone()
    }

    pub fn set_names(&self, names: BTreeSet<Name>) {
        self.names.send_replace(names);
    }

    /// Call it before [`Self::set_names`].
    pub async fn save_changes(&self) -> Infallible {
        let (mut saved_names, mut names) = (self.get_names(), self.names.subscribe());
        loop {
            // The sender lives as long as `self`.
            let _ = names.wait_for(|names| *names != saved_names).await;
            let (list, disk) = (SavedList { collectors: self.get_names() }, self.host.get_disk());
            let write = move || write_json_file(&*disk, PATH, &list).map(|()| list.collectors);
            match self.host.run_blocking(write).await {
                Ok(names) => saved_names = names,
                Err(error) => {
                    tracing::warn!(%error, "cannot save the gateway's list of collectors");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    }
}
